//! The specification's example, from its text to a verified proof.

use blindnotary_shape::{ClaimError, Edition, Fault, Shown, Value};
use serde_json::json;

use crate::support::{CONTEXT, Rig, at, plain, prove, relation};

pub fn example() -> serde_json::Value {
    let page = include_str!("../../../../docs/spec/shapes.md");
    serde_json::from_str(page.split("```").nth(1).unwrap().strip_prefix("json").unwrap()).unwrap()
}

/// A page with a payment of 1,500.25 among every so many rows.
fn statement(page: usize, customer: &str, rows: usize, every: usize) -> String {
    let row = |row: usize| {
        let (code, amount) =
            if row.is_multiple_of(every) { ("PAYROLL ACME", 1500.25) } else { ("CARD", -9.5) };
        let on = format!("2026-{}-{:02}", 10 + page % 3, 1 + row % 28);
        json!({"id": format!("t{page}-{row}"), "on": on, "code": code, "amount": amount, "memo": "Café, \"No. 1\""})
    };
    let rows: Vec<_> = (0..rows).map(row).collect();
    json!({"name": "Zoë Marsh", "customer": customer, "currency": "USD", "links": {"next": null}, "rows": rows})
        .to_string()
}

fn holder(name: &str) -> Shown {
    [("holder".into(), vec![name.into()])].into()
}

#[test]
fn income_over_three_pages_is_proved_and_verified() {
    let rig = Rig::new(example());
    let pages = [0, 1, 2].map(|page| statement(page, "c-40017", 50, 20));
    let pages = [plain(&pages.each_ref().map(String::as_bytes))];
    let texts = rig.compiled.texts(pages.to_vec());
    let picks = rig.shape.pick(&pages).unwrap();
    assert_eq!(picks.len(), 6);
    let shown = rig.compiled.shown(&rig.shape.read(&pages, &picks).unwrap());
    assert_eq!(shown, holder("Zoë Marsh"));

    let claim = rig.claim(&pages, &shown).unwrap();
    assert_eq!(claim.shown["holder"][0].value, Value::Text("Zoë Marsh".into()));
    let honest = relation(claim, &texts);
    let proof = prove(&honest, &picks).unwrap();
    honest.verify(&CONTEXT, &proof).unwrap();
    assert!(prove(&honest, &picks[1..]).is_none());

    let renamed = relation(rig.claim(&pages, &holder("Zoë Walsh")).unwrap(), &texts);
    assert!(renamed.verify(&CONTEXT, &proof).is_err());
    let mut higher = example();
    higher["fields"]["pay"]["sum_at_least"] = json!("9001.51");
    let higher = relation(Rig::new(higher).claim(&pages, &shown).unwrap(), &texts);
    assert!(higher.verify(&CONTEXT, &proof).is_err());
}

#[test]
fn pages_must_be_one_customers_and_not_repeat_each_other() {
    let mut text = example();
    text["fields"]["holder"]["show"] = json!(false);
    let rig = Rig::new(text);
    let [first, second, others] =
        [(0, "c-40017"), (1, "c-40017"), (1, "c-40018")].map(|(at, id)| statement(at, id, 3, 1));
    let picks = rig.pick(&[first.as_bytes(), second.as_bytes()]).unwrap();
    let read = |next: &str| rig.read(&[first.as_bytes(), next.as_bytes()], &picks).map(|_| ());
    assert_eq!(read(&second), Ok(()));
    assert_eq!(read(&others), Err(at("/fields/owner", Fault::Varies)));
    assert_eq!(read(&first), Err(at("/requests/0/lists/~1rows", Fault::SameRow)));
}

#[test]
fn two_requests_are_linked_and_show_dates_and_amounts() {
    let text = json!({
        "link": "owner",
        "requests": [
            {"json": {"id": "{owner}", "since": "{since}"}},
            {"json": {"of": "{owner}", "count": "{any}", "loans": [{"owed": "{debt}"}]},
             "lists": {"/loans": {"take": "all", "most": 3, "end": {"count": "/count"}}}}],
        "fields": {
            "owner": {"type": "id", "pattern": "[A-Za-z0-9/&-]+"},
            "since": {"type": "date", "like": "31 Dec 2026", "show": true},
            "debt": {"type": "amount", "like": "1.234,56 €", "show": true}}});
    let rig = Rig::new(text);
    let profile = br#"{"id":7,"since":"2 Nov 2019"}"#;
    let loans = br#"{"loans":[{"owed":"1.200 \u20ac"},{"owed":"0,5 \u20ac"}],"count":2,"of":"7"}"#;
    let pages = [plain(&[profile]), plain(&[loans])];
    let texts = |profile| rig.compiled.texts(vec![plain(&[profile]), plain(&[loans])]);
    let mut shown = rig.compiled.shown(&rig.honest(&pages).unwrap());
    let claim = rig.claim(&pages, &shown).unwrap();
    assert_eq!(claim.shown["debt"][0].value, Value::Amount(120_000));
    let honest = relation(claim.clone(), &texts(profile));
    honest.verify(&CONTEXT, &prove(&honest, &[]).unwrap()).unwrap();

    assert!(prove(&relation(claim, &texts(br#"{"id":8,"since":"2 Nov 2019"}"#)), &[]).is_none());
    shown.get_mut("debt").unwrap().pop();
    assert!(prove(&relation(rig.claim(&pages, &shown).unwrap(), &texts(profile)), &[]).is_none());
}

#[test]
fn a_claim_needs_the_shapes_pages_and_shown_fields() {
    let rig = Rig::new(example());
    let error = |counts: &[usize], shown: &Shown| {
        rig.claim(&Vec::from_iter(counts.iter().map(|&count| plain(&[b""]).repeat(count))), shown)
            .unwrap_err()
    };
    for counts in [&[][..], &[0], &[7], &[1, 1]] {
        assert_eq!(error(counts, &holder("Ann")), ClaimError::Pages);
    }
    assert_eq!(error(&[1], &Shown::new()), ClaimError::Fields);
    for values in [&[][..], &["Ann", "Ann"], &["-"], &["A\"n"], &["A\nn"]] {
        let shown = [("holder".into(), values.iter().map(|&it| it.into()).collect())].into();
        assert_eq!(error(&[2], &shown), ClaimError::Values("holder".into()));
    }
}

/// Stored proofs will verify only while these stay the same.
#[test]
fn the_examples_readers_are_the_same_everywhere() {
    let readers = |edition: Edition| {
        let shape = blindnotary_markup::parse_as(&example().to_string(), edition).unwrap();
        let rig = Rig { compiled: shape.compile().unwrap(), shape, text: example(), may_respell: false };
        let readers = rig.claim(&[plain(&[b""])], &holder("Ann")).unwrap().reading.readers;
        Vec::from_iter(readers.iter().map(|it| format!("{} {}", it.states(), hex::encode(&it.digest()[..8]))))
    };
    assert_eq!(readers(Edition::V5), ["1129 b61e453cd0cd01f8", "426 75f05d164b36e254"]);
    assert_eq!(readers(Edition::V6), ["1343 0faaec22ff7ec5c3", "426 75f05d164b36e254"]);
}
