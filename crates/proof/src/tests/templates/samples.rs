//! The pages behind the stored proofs of format 4.

use blindnotary_template::Values;

use super::*;
use crate::tests::stored::sample;

const HTML: &str = "<!doctype html><html><head><meta charset=utf-8></head><body>\
    <header><a href='/logout?t=9f86'>Log out</a></header>\
    <aside><p>Saldo m&ouml;glich&#x3A; <b id=x0>$6,000.00</b> &#x434;&#1086; 5</p>\
    <p>Счёт <img src=card.png alt=''> № 7: <b id=x1>$7,000.00</b> <a href=/more>Details</a></p>\
    <table><tr><td>CD</td><td id=x2>8000</td><td>руб.</td></tr></table><p>R$ <b id=x3>9000</b> kr per year</p>\
    <dl id=k><dt>Fee</dt><dd>$5.00</dd><dt>Rate</dt><dd>2%</dd></dl></aside>\
    <main><h1 id=who>Ann Lee</h1><p>Balance: <b id=a>$5,200<sup>.50</sup></b> as of today</p>\
    <p>Solde crédité&nbsp;: <b id=b>6000</b>&nbsp;руб.</p><div class=table-responsive><table id=loans class=table>\
    <thead><tr><th>Loan</th><th>Owed</th><th></th></tr></thead><tbody>\
    <tr data-id=1><td><a href='/loan/1'>Car ••1234</a></td><td class=owed>$1,200.00</td><td>USD</td></tr>\
    <tr data-id=2><td><a href='/loan/2'>Card ••5678</a></td><td class=owed>$300.00</td><td>USD</td></tr>\
    <tr class=repaid><th>Boat</th><td colspan=2>Repaid</td></tr>\
    </tbody></table></div><p>Showing 3 of 3</p></main></body></html>";

fn loans() -> Value {
    let loan = |state, closed: Option<&str>, mine, owed| json!({"closed": closed, "mine": mine, "owed": owed, "state": state, "unit": "USD"});
    let paid = loan("PAID", Some("2026-01-05"), true, 0);
    json!([
        loan("OPEN", None, true, 400),
        paid,
        loan("OPEN", None, true, 500),
        loan("LATE", None, false, 900),
        paid
    ])
}

/// Each sample's name, and the response to each request of its template.
fn responses() -> Vec<(&'static str, Vec<String>)> {
    let cached = |body: Value| {
        let headers = "OK\r\nX-Cache: MISS from edge\r\nLink: </a.js>; rel=preload\r\n";
        vec![json_page(&body.to_string()).replacen("OK\r\n", headers, 1)]
    };
    let meta = json!({"next": null, "self": "/loans?size=5", "total": 5});
    let rows = vec![json!({"memo": "coffee", "sum": 4}); 50];
    let linked = [r#"{"name":"Ann","id":"c-47110"}"#, r#"{"balance":9000,"owner":"c-47110"}"#].map(json_page);
    vec![
        ("v4-selectors/html-1", vec![page("text/html", HTML)]),
        ("v4-selectors/html-2", vec![page("text/html", HTML)]),
        (
            "v4-neighbours/list",
            cached(json!({"loans": loans(), "meta": meta, "more": false, "who": {"name": "Ann"}})),
        ),
        (
            "v4-neighbours/funds",
            cached(
                json!({"cash": [6000, "CR"], "by": {"USD": 7}, "ids": {"main": 1, "next": 2}, "rows": rows}),
            ),
        ),
        ("v4-links/link-1", linked.to_vec()),
        ("v4-links/link-2", linked.to_vec()),
    ]
}

#[test]
fn each_samples_template_proves_its_pages() {
    let world = World::new();
    for (name, responses) in responses() {
        let template = Template::parse(str::from_utf8(&sample(&format!("{name}.json"))).unwrap()).unwrap();
        let mut values = Values::default();
        [("token", "ann"), ("session", "sid")].iter().for_each(|(name, value)| values.set(name, value));
        let captures = responses.iter().enumerate().map(|(index, response)| {
            let mut recording = world.exchange(template.fill(index, &values).unwrap(), response).recording;
            recording.binding = Binding::for_template(LOAN, template.hash());
            recording.statement.binding = recording.binding.digest();
            world.attest(recording)
        });
        let capture =
            TemplateCapture { captures: captures.collect(), groups: template.separate_groups(), template };
        let (proof, _) = capture.disclose(&reviewed()).unwrap_or_else(|error| panic!("{name}: {error}"));
        assert_eq!(world.verify(&proof).err(), None, "{name}");
    }
}
