//! Times the making and the verifying of a proof of income in format 5, and prints a table.

#[path = "../tests/fixture/mod.rs"]
mod fixture;
mod timing;

use anstream::println;
use blindnotary_proof::{Policy, Template, Values, verify};
use fixture::{World, reviewed};
use serde_json::json;
use timing::timed;

const TEMPLATE: &str = r#"{"version": 3, "holes": {"token": "random"},
    "requests": [{
        "url": "https://harbor.test/tx", "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/json",
        "json": {"name": "{holder}", "customer": "{owner}", "currency": "USD", "links": "{any}",
            "rows": [{"id": "{tx}", "on": "{day}", "code": "{kind}", "amount": "{pay}", "memo": "{any}"}]},
        "lists": {"/rows": {"take": "some", "most": 16, "distinct": "tx"}}}],
    "fields": {
        "holder": {"type": "name", "show": true}, "owner": {"type": "id"}, "tx": {"type": "id"},
        "day": {"type": "date", "like": "2026-12-31", "from": "2026-10-01"},
        "kind": {"type": "word", "take": ["SALARY", "PAYROLL*"]},
        "pay": {"type": "amount", "like": "1234.56", "sum_at_least": "9000"}}}"#;

fn main() {
    let world = World::new();
    let (template, compiling) =
        timed(|| Template::parse(TEMPLATE).inspect(|it| it.check_rules().unwrap()).unwrap());
    let policy = Policy::template(world.trust.clone(), template.clone(), "loan-7");
    let policy = Policy { roots: world.roots.clone(), ..policy };
    let mut values = Values::default();
    values.set("token", &"x".repeat(1940));
    println!("The request has {} bytes.", template.fill(0, &values).unwrap().len());
    println!("Compiling the template takes {compiling:.0} ms, once on each side.\n");
    println!("| Page, KB | Proof, KB | Making, ms | Verifying, ms |\n|--:|--:|--:|--:|");
    for rows in [40, 328, 2000] {
        let row = |number: u32| {
            let (code, amount) = if number % 10 == 9 { ("SALARY", 2500.25) } else { ("CARD", -42.17) };
            json!({"id": format!("t{number:07}"), "on": "2026-11-05", "code": code, "amount": amount, "memo": "Pier Street Grocery 0417"})
        };
        let rows = Vec::from_iter((0..rows).map(row));
        let pages = [json!({"name": "Ann Lee", "customer": "c-0047511080", "currency": "USD", "rows": rows})
            .to_string()];
        let capture = world.follow(template.clone(), values.clone(), &pages);
        let (proof, making) = timed(|| capture.disclose(&reviewed()).unwrap().0);
        let (verified, verifying) = timed(|| verify(&proof, &policy, world.now_ms).unwrap());
        assert_eq!(verified.field("holder").unwrap(), ["Ann Lee"]);
        let [page_kb, proof_kb] = [pages[0].len(), proof.len()].map(|len| len.div_ceil(1000));
        println!("| {page_kb} | {proof_kb} | {making:.0} | {verifying:.0} |");
    }
}
