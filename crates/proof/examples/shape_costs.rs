//! Times the making and the verifying of templates' proofs, and prints a table. An argument picks rows by their start.

#[path = "../tests/fixture/mod.rs"]
mod fixture;
mod timing;

use std::time::Instant;

use anstream::println;
use blindnotary_proof::{Binding, Policy, Template, TemplateCapture, Values, verify};
use fixture::{World, data, ok, reviewed};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;
use timing::timed;

const INCOME: &str = r#"{"version": 4, "holes": {"token": "random"},
    "requests": [{
        "url": "https://harbor.test/tx", "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/json",
        "json": {"name": "{holder}", "customer": "{owner}", "currency": "USD", "balance": "{value}",
            "rows": [{"id": "{tx}", "on": "{day}", "code": "{kind}", "amount": "{pay}", "memo": "{value}"}]},
        "lists": {"/rows": {"take": "some", "most": 16, "distinct": "tx"}}}],
    "fields": {
        "holder": {"type": "name", "show": true}, "owner": {"type": "id"}, "tx": {"type": "id"},
        "day": {"type": "date", "like": "2026-12-31", "from": "2026-10-01", "utc_offset": "+00:00"},
        "kind": {"type": "word", "take": ["SALARY", "PAYROLL*"]},
        "pay": {"type": "amount", "like": "1234.56", "sum_at_least": "9000"}}}"#;

const BALANCE: &str = r#"{"version": 4, "holes": {"token": "random"},
    "requests": [{
        "url": "https://harbor.test/tx", "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/json",
        "json": {"name": "{holder}", "customer": "{value}", "currency": "USD", "balance": "{funds}",
            "rows": [{"id": "{value}", "on": "{value}", "code": "{value}", "amount": "{value}", "memo": "{value}"}, "{more}"]}}],
    "fields": {
        "holder": {"type": "name", "show": true},
        "funds": {"type": "amount", "like": "1234.56", "at_least": "5000"}}}"#;

const DOCUMENT: &str = r#"{"version": 4, "holes": {"token": "random"}, "fields": {},
    "requests": [{
        "url": "https://harbor.test/statement", "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "application/pdf", "document": "Statement"}]}"#;

const FUNDS: &str = r#"{"version": 3, "holes": {"token": "random"},
    "requests": [{
        "url": "https://harbor.test/home", "headers": {"Authorization": "Bearer {{token}}"},
        "content_type": "text/html",
        "markup": [{"row": "<span class='who'>{holder}</span>"},
            {"heading": "Checking and savings", "columns": ["Account", "Balance"], "take": "one",
             "row": "<tr class='account'><td>{any tags}</td><td class='balance'>{funds}</td></tr>"}]}],
    "fields": {
        "holder": {"type": "name", "show": true},
        "funds": {"type": "amount", "like": "$1,234.56", "at_least": "5000"}}}"#;

fn statement(rows: u32) -> Vec<u8> {
    let row = |number: u32| {
        let (code, amount) = if number % 10 == 9 { ("SALARY", 2500.25) } else { ("CARD", -42.17) };
        json!({"id": format!("t{number:07}"), "on": "2026-11-05", "code": code, "amount": amount, "memo": "Pier Street Grocery 0417"})
    };
    let rows = Vec::from_iter((0..rows).map(row));
    let page = json!({"name": "Ann Lee", "customer": "c-0047511080", "currency": "USD", "balance": 8200.25, "rows": rows});
    ok("Content-Type: application/json\r\n", page.to_string().as_bytes())
}

fn home() -> Vec<u8> {
    let offer =
        "<div class='card'><a href='/offers/17'>Rates &amp; offers</a><p>See what is new.</p></div>\n";
    let page = format!(
        "<html><body><span class=who>Ann Lee</span>{}<h2>Checking and savings</h2><table><tr><th>Account</th>\
         <th>Balance</th></tr><tr class=account><td>Main</td><td class=balance>$8,200.50</td></tr></table></body></html>",
        offer.repeat(199_500 / offer.len())
    );
    ok("Content-Type: text/html\r\n", page.as_bytes())
}

/// A PDF of 3 MB, most of which is as random as a compressed scan.
fn document(headers: &str) -> Vec<u8> {
    let mut file = b"%PDF-1.4\n".to_vec();
    file.extend(rand::random_iter::<u8>().take(3_000_000));
    ok(&format!("Content-Type: application/pdf\r\n{headers}"), &file)
}

fn main() {
    let filter = std::env::args().nth(1).unwrap_or_default();
    let world = World::new();
    let mut values = Values::default();
    values.set("token", &Alphanumeric.sample_string(&mut rand::rng(), 1940));
    println!("| Page | Proof, KB | Compiling, ms | Making, first time, ms | Making, ms | Verifying, ms |");
    println!("|---|--:|--:|--:|--:|--:|");
    let cases = [
        ("A balance in JSON", BALANCE, statement(328)),
        ("Income in JSON", INCOME, statement(328)),
        ("Income in a short list", INCOME, statement(40)),
        ("Income in a long list", INCOME, statement(2000)),
        ("HTML", FUNDS, home()),
        ("A document by its key", DOCUMENT, document("")),
        ("A document beside a cookie", DOCUMENT, document("Set-Cookie: seen=1\r\n")),
    ];
    for (name, text, response) in cases.into_iter().filter(|(name, ..)| name.starts_with(&filter)) {
        let (template, compiling) =
            timed(|| Template::parse(text).inspect(|it| it.check_rules().unwrap()).unwrap());
        let policy = Policy::template(world.trust.clone(), template.clone(), "loan-7");
        let policy = Policy { roots: world.roots.clone(), allow_open_template: true, ..policy };
        let mut recording =
            world.script(&template.fill(0, &values).unwrap(), response.chunks(1 << 14).map(data)).recording;
        recording.binding = Binding::for_template("loan-7", template.hash());
        recording.statement.binding = recording.binding.digest();
        let capture = TemplateCapture {
            captures: vec![world.attest(recording)],
            groups: template.separate_groups(),
            template,
        };

        let make = || capture.disclose(&reviewed()).unwrap().0;
        let start = Instant::now();
        make();
        let first = start.elapsed().as_millis();
        let (proof, making) = timed(make);
        let (verified, verifying) = timed(|| verify(&proof, &policy, world.now_ms).unwrap());
        assert!(verified.is_valid());
        let [page, proof] = [response.len(), proof.len()].map(|len| len.div_ceil(1000));
        println!("| {name}, {page} KB | {proof} | {compiling:.0} | {first} | {making:.0} | {verifying:.0} |");
    }
}
