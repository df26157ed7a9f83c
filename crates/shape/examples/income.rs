//! Measures compiling, reading, proving and verifying an income of 32 KB.
//!
//! Run it with `RAYON_NUM_THREADS=1 cargo run --profile quick -p blindnotary-shape --example income`.

mod measure;

use std::error::Error;

use anstream::println;
use blindnotary_shape::{Page, Shape, public_headers};
use blindnotary_zk::relation::{HeadStart, Relation};
use serde_json::{Value, json};

use crate::measure::{KEY, hide, least};

fn main() -> Result<(), Box<dyn Error>> {
    let page = include_str!("../../../docs/spec/shapes.md");
    let example =
        page.split("```").nth(1).and_then(|block| block.strip_prefix("json")).ok_or("no example")?;
    let mut shape: Value = serde_json::from_str(example)?;
    measure("the specification's example", &shape)?;
    for key in 0..60_u64 {
        let key = format!("{:012x}", key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16);
        shape["requests"][0]["json"]["rows"][0][key] = json!("{any}");
    }
    measure("with 60 more keys in a row", &shape)
}

fn measure(title: &str, text: &Value) -> Result<(), Box<dyn Error>> {
    let head = format!(
        "HTTP/1.1 200 OK\r\nDate: Thu, 31 Dec 2026 10:00:00 GMT\r\nContent-Type: application/json\r\n\
         Content-Length: 32768\r\nConnection: close\r\nCache-Control: no-cache, no-store, must-revalidate\r\n\
         Set-Cookie: {}\r\n\r\n",
        "x".repeat(600)
    );
    let body = body();
    let page = Page { head: head.as_bytes(), body: body.as_bytes(), cursor: &[] };
    let shape = Shape::parse(&text.to_string())?;
    let (compiled, compiling) = least(|| shape.compile())?;
    let (picks, picking) = least(|| shape.pick(&[vec![page]]))?;
    let shown = compiled.shown(&shape.read(&[vec![page]], &picks)?);
    let claim =
        compiled.claim(&[vec![public_headers(page.head).ok_or("malformed head")?]], &shown, u64::MAX)?;
    let states = Vec::from_iter(claim.reading.readers.iter().map(|reader| reader.states()));

    let mut relation = Relation::new();
    let mut head = hide(&mut relation, &[page.head, page.body].concat());
    let body = head.split_off(page.head.len());
    relation.read(claim.reading, compiled.texts(vec![vec![Page { head, body, cursor: Vec::new() }]]))?;
    let (proof, proving) =
        least(|| relation.prove_picking(&mut HeadStart::default(), &[&KEY], &picks, &[0; 32]))?;
    let ((), verifying) = least(|| relation.verify(&[0; 32], &proof))?;
    println!("{title}: {states:?} states, compiled in {compiling:.0?}, picked in {picking:.0?}");
    println!("  {} KB, proved in {proving:.0?}, verified in {verifying:.0?}", proof.len() / 1000);
    Ok(())
}

fn body() -> String {
    let row = |row: usize| {
        let (code, amount) = if row.is_multiple_of(20) { ("PAYROLL ACME", 1500.25) } else { ("CARD", -9.5) };
        let on = format!("2026-10-{:02}", 1 + row % 28);
        json!({"id": format!("t0-{row}"), "on": on, "code": code, "amount": amount, "memo": "Café, \"No. 1\""})
    };
    let rows = Vec::from_iter((0..360).map(row));
    let body =
        json!({"name": "Zoë Marsh", "customer": "c-40017", "currency": "USD", "rows": rows}).to_string();
    " ".repeat(32_768 - body.len()) + &body
}
