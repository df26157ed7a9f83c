//! What happens when a bank's pages change.

use std::collections::BTreeSet;

use blindnotary_shape::{Fault, NewName, Page, Shown, Spot, Unmet};
use serde_json::json;

use crate::support::{Rig, plain};

fn bets(list: serde_json::Value, kind: serde_json::Value) -> Rig {
    Rig::new(json!({
        "requests": [{"json": {"rows": [{"kind": "{kind}", "on": "{day}", "memo": "{any}"}]}, "lists": {"/rows": list}}],
        "fields": {"kind": kind, "day": {"type": "date", "like": "2026-12-31"}}}))
}

fn all_bets() -> Rig {
    let kind = json!({"type": "word", "take": ["Café*"], "skip": ["SHOP"]});
    bets(json!({"take": "all", "least": 0, "most": 4, "end": {"fewer_than": 9}}), kind)
}

fn names<const N: usize>(names: [(&str, &str); N]) -> BTreeSet<NewName> {
    names.map(|(place, name)| NewName { place: place.into(), name: name.into() }).into()
}

const ROW: &str = "/requests/0/json/rows/0";

#[test]
fn pages_are_read_exactly_if_all_their_new_names_are_ignored() {
    let rig = all_bets();
    let head = b"HTTP/1.1 200\nContent-Type: application/json\nContent-Language: de\n\n";
    let body =
        br#"{"{a}":1,"rows":[{"kind":"Cafe\u0301 1","on":"2026-1-1","side":"D"},{"kind":"P*","tag":[]}]}"#;
    let pages = [vec![Page::<&[u8]> { head, body, cursor: b"" }]];
    let new = names([
        ("/fields/kind", "P*"),
        ("/requests/0/head/content-language", "de"),
        ("/requests/0/json", "{a}"),
        (ROW, "side"),
        (ROW, "tag"),
    ]);
    assert_eq!(rig.honest(&pages), Err(Unmet::NewNames(new.clone())));

    let ignoring = |names: &BTreeSet<NewName>| {
        let shape = rig.shape.ignoring(names).unwrap();
        Rig { compiled: shape.compile().unwrap(), shape, text: rig.text.clone(), may_respell: false }
    };
    let amended = ignoring(&new);
    assert_eq!(amended.honest(&pages).unwrap()["day"].len(), 1);
    assert!(matches!(amended.verdict(r#"{"rows":[{"kind":"POKER"}]}"#), Err(Unmet::NewNames(_))));
    let picks = amended.shape.pick(&pages).unwrap();
    for name in new.iter().map(|name| BTreeSet::from([name.clone()])) {
        assert_eq!(ignoring(&(&new - &name)).compare(&pages, &picks), Err(Unmet::NewNames(name)));
    }
    let readers = |rig: &Rig| rig.claim(&pages, &Shown::new()).unwrap().reading.readers;
    assert_eq!(readers(&ignoring(&BTreeSet::new())), readers(&rig));
}

#[test]
fn nothing_that_the_shape_knows_can_be_ignored() {
    let shape = all_bets().shape;
    for name in [
        (ROW, "on"),
        (ROW, "memo"),
        (ROW, &"k".repeat(129)),
        ("/fields/kind", "Café Royal"),
        ("/fields/kind", "Cafe\u{301}"),
        ("/fields/day", "today"),
        ("/requests/0/content_type", "text/html"),
        ("/requests/0/head/content-disposition", "attachment"),
        ("/requests/0/json/rows", "0"),
    ] {
        assert!(shape.ignoring(&names([name])).is_err(), "{name:?}");
    }
    let shape = bets(json!({"take": "some", "most": 1}), json!({"type": "word", "take": ["PAY"]})).shape;
    assert!(shape.ignoring(&names([("/fields/kind", "LOAN")])).is_err());
    all_bets().refuses(
        &format!(r#"{{"rows":[],"{}":0}}"#, "k".repeat(129)),
        "/requests",
        Fault::TooManyNames,
    );
}

#[test]
fn a_mismatch_names_its_cause_and_its_spot_but_no_text() {
    let shape = bets(json!({"take": "some", "most": 1}), json!({"type": "word", "take": ["PAY"]})).shape;
    let cause = |marked: &str| {
        let body = marked.replace('^', "");
        let pages = [plain(&[body.as_bytes()])];
        let unmet = shape.cause(&pages, shape.pick(&pages).unwrap_err());
        assert!(!format!("{unmet:?}").contains("SECRET"));
        let Unmet::At { place, spot, .. } = &unmet else { panic!("{unmet}") };
        assert_eq!(
            *spot,
            marked.find('^').map(|offset| Spot { page: 0, in_head: false, offset }),
            "{marked}"
        );
        format!("{} {}", unmet.kind(), place.replace(ROW, ""))
    };
    assert_eq!(cause(r#"{"rows":[7,{"kind":"PAY","on":^"SECRET"}]}"#), "type /on");
    assert_eq!(
        cause(r#"{"rows":[{"kind":"SHOP","on":^"1/2/26"},{"kind":"PAY","on":"1/2/26"}]}"#),
        "type /on"
    );
    assert_eq!(cause(r#"{"rows":[{"kind":"PAY","SECRET":"2026-1-1"^}]}"#), "missing /on");
    assert_eq!(cause(r#"{"rows":[7,{"kind":"SECRET","on":"2026-1-1"}]}"#), "no_row /requests/0/lists/~1rows");
    assert_eq!(cause("\u{feff}{\"rows\":\n[]}\n ^SECRET"), "not_json /requests/0/json");
}

#[test]
fn fields_are_described_for_consent() {
    let shape = Rig::new(crate::income::example()).shape;
    let tested = shape.fields().filter(|field| field.is_tested()).map(|field| field.sentence);
    let claims = [
        ("day is on or after 2026-10-01 and not in the future", "kind and pay"),
        (r#"kind is "SALARY" or "PAYROLL*""#, "day and pay"),
        ("pay totals at least 9000.00", "day and kind"),
    ];
    assert_eq!(
        Vec::from_iter(tested),
        claims
            .map(|(it, others)| format!("{it}, in 1 to 16 rows, each with its own tx, shared with {others}"))
    );
    assert_eq!(shape.constants(), [("/requests/0/json/currency".into(), "\"USD\"".into())]);
}
