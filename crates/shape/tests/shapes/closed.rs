//! Closed JSON: whatever a page has beyond its skeleton is a change, which the readers refuse until it is named.

use std::collections::BTreeSet;

use blindnotary_shape::{Fault, NewName, Shape, Unmet};
use serde_json::{Value, json};

use crate::support::*;

const JSON: &str = "/requests/0/json";

fn text(skeleton: Value) -> Value {
    json!({"version": 4, "requests": [{"json": skeleton}],
        "fields": {"funds": {"type": "amount", "like": "1234.56", "at_least": "5000"}}})
}

fn account() -> Rig {
    Rig::new(text(json!({
        "balance": "{funds}", "currency": "USD", "memo": "{value}", "lien": null, "frozen": false, "loans": [],
        "tags": ["{value}", "{more}"], "rates": {"{value}": "{value}"}, "menu": "{skip}",
        "branch": {"{or}": [null, "{absent}", {"name": "{value}", "closed": false}]},
        "offers": [{"id": "{value}", "taken": false}, "{more}"]})))
}

fn page() -> Value {
    json!({"balance": 8200.5, "currency": "USD", "memo": "rent", "lien": null, "frozen": false, "loans": [],
        "tags": ["a", 2, null], "rates": {"EUR": 0.9}, "menu": {"any": [{"thing": 1}]},
        "branch": {"name": "Quay", "closed": false}, "offers": [{"id": 1, "taken": false}, {"id": 2}]})
}

/// The page with another value at `pointer`, or without that key.
fn with(pointer: &str, value: Option<Value>) -> String {
    let mut page = page();
    let (outer, key) = pointer.rsplit_once('/').unwrap();
    match (page.pointer_mut(outer).unwrap(), value) {
        (Value::Object(members), None) => drop(members.remove(key)),
        (Value::Object(members), Some(value)) => drop(members.insert(key.into(), value)),
        (items, value) => items[key.parse::<usize>().unwrap()] = value.unwrap(),
    }
    page.to_string()
}

fn names(all: &[(&str, &str)]) -> BTreeSet<NewName> {
    all.iter()
        .map(|(place, name)| NewName { place: format!("{JSON}{place}"), name: name.to_string() })
        .collect()
}

fn ignoring(rig: &Rig, names: &BTreeSet<NewName>) -> Rig {
    let shape = rig.shape.ignoring(names).unwrap();
    Rig { text: rig.text.clone(), compiled: shape.compile().unwrap(), shape, may_respell: false }
}

#[test]
fn pages_that_the_skeleton_describes_need_no_change() {
    let rig = account();
    rig.accepts(&page().to_string());
    for (pointer, value) in [
        ("/memo", None),
        ("/memo", Some(json!(null))),
        ("/memo", Some(json!("[{\"loan\": 9}]"))),
        ("/tags", Some(json!([]))),
        ("/rates", Some(json!({}))),
        ("/menu", Some(json!(7))),
        ("/branch", None),
        ("/branch", Some(json!(null))),
        ("/branch/name", None),
    ] {
        rig.accepts(&with(pointer, value));
    }
    assert_eq!(rig.shape.skipped_values(), [format!("{JSON}/menu")]);
}

#[test]
fn each_change_is_named_and_then_allows_only_itself() {
    let rig = account();
    let changes = [
        ("/lien", Some(json!({"owed": 9000})), "/lien", "{skip}"),
        ("/frozen", Some(json!(true)), "/frozen", "true"),
        ("/frozen", Some(json!(null)), "/frozen", "null"),
        ("/frozen", Some(json!(-1)), "/frozen", "{value}"),
        ("/hold", Some(json!("N")), "", "hold:{value}"),
        ("/frozen", None, "/frozen", "{absent}"),
        ("/loans", Some(json!([{"owed": 9000}])), "/loans", "{skip}"),
        ("/tags", Some(json!("none")), "/tags", "{value}"),
        ("/memo", Some(json!([])), "/memo", "[]"),
        ("/tags/1", Some(json!({"overdrawn": true})), "/tags/0", "{skip}"),
        ("/rates/EUR", Some(json!([1])), "/rates/{value}", "{skip}"),
        ("/branch", Some(json!(true)), "/branch", "true"),
        ("/branch/closed", Some(json!(true)), "/branch/{or}/2/closed", "true"),
        ("/branch/closed", None, "/branch/{or}/2/closed", "{absent}"),
        ("/offers/1/taken", Some(json!(true)), "/offers/0/taken", "true"),
        ("/offers/0/owed", Some(json!(9000)), "/offers/0", "owed:{value}"),
        ("/hold", Some(json!(null)), "", "hold:null"),
        ("/hold", Some(json!(false)), "", "hold:false"),
        ("/hold", Some(json!([])), "", "hold:[]"),
        ("/a: b", Some(json!({})), "", "a: b:{skip}"),
    ];
    for (index, (pointer, value, place, name)) in changes.iter().enumerate() {
        let named = names(&[(place, name)]);
        assert_eq!(rig.verdict(&with(pointer, value.clone())), Err(Unmet::NewNames(named.clone())));
        let amended = ignoring(&rig, &named);
        amended.accepts(&page().to_string());
        for (other, (pointer, value, ..)) in changes.iter().enumerate() {
            let verdict = amended.verdict(&with(pointer, value.clone()));
            assert_eq!(verdict.is_ok(), other == index, "{name} at {place}, for {pointer}: {verdict:?}");
        }
    }
}

#[test]
fn half_a_surrogate_pair_is_no_key_that_a_change_can_name() {
    let rig = Rig::new(text(json!({"balance": "{funds}"})));
    let page = |key: &str| format!(r#"{{"balance":9000,"{key}":1}}"#);
    rig.refuses(&page(r"\ud83c"), JSON, Fault::Differs);
    for key in [r"\ud83c\udf89", r"\ufffd"] {
        let Err(Unmet::NewNames(named)) = rig.verdict(&page(key)) else { panic!("{key} is no change") };
        ignoring(&rig, &named).accepts(&page(key));
    }
}

#[test]
fn a_missing_object_is_a_change_though_it_has_keys_that_must_be_there() {
    let rig =
        Rig::new(text(json!({"balance": "{funds}", "summary": {"loans": []}, "pair": [{"lien": null}]})));
    let whole = r#"{"balance":9000,"summary":{"loans":[]},"pair":[{"lien":null}]}"#;
    let bare = r#"{"balance":9000}"#;
    let named = names(&[("/summary", "{absent}"), ("/pair", "{absent}")]);
    assert_eq!(rig.verdict(bare), Err(Unmet::NewNames(named.clone())));
    let amended = ignoring(&rig, &named);
    amended.accepts(bare);
    amended.accepts(whole);
    assert!(amended.verdict(&whole.replace("[]", "[9]")).is_err());
}

#[test]
fn an_object_needs_its_keys_though_something_else_may_stand_in_its_place() {
    let row = json!({"owed": "{debt}", "summary": {"loans": [], "liens": {"open": false}}});
    let rig = Rig::new(json!({"version": 4, "requests": [{"json": {"more": false, "rows": [row]},
        "lists": {"/rows": {"take": "all", "most": 4, "end": {"flag": "/more"}}}}],
        "fields": {"debt": {"type": "amount", "like": "1234.56", "sum_at_most": "100"}}}));
    let whole = r#","summary":{"loans":[],"liens":{"open":false}}"#;
    let page = |first: &str, last: &str| {
        format!(r#"{{"more":false,"rows":[{{"owed":1{first}}},{{"owed":2{last}}}]}}"#)
    };
    for (name, other) in [("null", r#","summary":null"#), ("{absent}", "")] {
        let amended = ignoring(&rig, &names(&[("/rows/0/summary", name)]));
        for (first, last) in [(whole, other), (other, whole), (other, other), (whole, whole)] {
            amended.accepts(&page(first, last));
        }
        for (gone, place) in [(r#""loans":[],"#, "loans"), (r#""open":false"#, "liens/open")] {
            let named = names(&[(&format!("/rows/0/summary/{place}"), "{absent}")]);
            for beside in [whole, other] {
                let verdict = amended.verdict(&page(beside, &whole.replace(gone, "")));
                assert_eq!(verdict, Err(Unmet::NewNames(named.clone())));
            }
        }
    }
}

#[test]
fn changes_of_one_place_add_up() {
    let offers = json!([{"taken": true}, {"taken": null}, {"new": 1}, {"new": []}, {"new": {}}, 7, [1]]);
    let page = with("/offers", Some(offers));
    let rig = account();
    let Err(Unmet::NewNames(named)) = rig.verdict(&page) else { panic!("the page has changes") };
    assert_eq!(named.len(), 7);
    ignoring(&rig, &named).accepts(&page);
}

#[test]
fn a_field_or_a_test_that_fails_is_no_change_and_no_name_loosens_it() {
    let rig = account();
    rig.refuses(&with("/currency", Some(json!("EUR"))), &format!("{JSON}/currency"), Fault::Differs);
    rig.refuses(&with("/balance", None), &format!("{JSON}/balance"), Fault::Missing);
    for sort in ["null", "{value}", "{skip}", "{absent}"] {
        for (place, name) in [
            ("", sort.to_owned()),
            ("/balance", sort.to_owned()),
            ("/currency", sort.to_owned()),
            ("", format!("balance:{sort}")),
            ("", format!("currency:{sort}")),
            ("/nowhere", sort.to_owned()),
        ] {
            assert!(rig.shape.ignoring(&names(&[(place, &name)])).is_err(), "{name} at {place}");
        }
    }
    assert!(rig.shape.ignoring(&names(&[("", "hold")])).is_err(), "a new key says what it holds");
}

fn debts(end: Value) -> Rig {
    Rig::new(json!({"version": 4, "requests": [{
        "json": {"name": "{holder}", "more": false, "count": "{value}",
            "rows": [{"owed": "{debt}", "closed": false}]},
        "lists": {"/rows": {"take": "all", "most": 4, "end": end}}}],
        "fields": {"holder": {"type": "name"}, "debt": {"type": "amount", "like": "1234.56", "sum_at_most": "100"}}}))
}

#[test]
fn the_flag_that_ends_a_list_is_a_test() {
    let page =
        |more| format!(r#"{{"name":"Ada","more":{more},"count":1,"rows":[{{"owed":9,"closed":false}}]}}"#);
    let rig = debts(json!({"flag": "/more"}));
    rig.accepts(&page("false"));
    rig.refuses(&page("true"), &format!("{JSON}/more"), Fault::Differs);
    assert!(rig.shape.ignoring(&names(&[("/more", "true")])).is_err());
    assert!(rig.shape.ignoring(&names(&[("", "more:{absent}")])).is_err());

    let counted = debts(json!({"count": "/count"}));
    counted.accepts(&page("false"));
    assert_eq!(counted.verdict(&page("true")), Err(Unmet::NewNames(names(&[("/more", "true")]))));
    assert!(counted.shape.ignoring(&names(&[("/count", "{skip}")])).is_err());
}

#[test]
fn a_borrower_picks_a_row_without_changes_if_there_is_one() {
    let mut text = text(json!({"rows": [{"balance": "{funds}", "closed": false}]}));
    text["requests"][0]["lists"] = json!({"/rows": {"take": "one"}});
    let rig = Rig::new(text);
    let closed = r#"{"balance":9000,"closed":true}"#;
    assert_eq!(
        rig.verdict(&format!(r#"{{"rows":[{closed}]}}"#)),
        Err(Unmet::NewNames(names(&[("/rows/0/closed", "true")])))
    );
    let fields = rig.accepts(&format!(r#"{{"rows":[{closed},{{"balance":7000,"closed":false}}]}}"#));
    assert_eq!(fields["funds"][0].spelling, "7000");
}

#[test]
fn json_in_a_string_is_closed_too() {
    let rig = Rig::new(text(json!({"d": {"{json}": {
        "balance": "{funds}", "memo": "{value}", "lien": {"{or}": [null, false, ["{value}", "{more}"]]}}}})));
    let page = |lien: Value| json!({"d": json!({"balance": 9000, "memo": "a\"b", "lien": lien}).to_string()});
    for lien in [json!(null), json!(false), json!(["a", 1])] {
        rig.accepts(&page(lien).to_string());
    }
    let named = names(&[("/d/{json}/lien", "{skip}")]);
    assert_eq!(rig.verdict(&page(json!({"owed": 1})).to_string()), Err(Unmet::NewNames(named)));
}

/// `Rig::read` fails if the compiled readers and the interpreter disagree.
#[test]
fn nothing_that_is_put_into_a_page_passes_unless_the_skeleton_has_room_for_it() {
    let rig = account();
    let rng = &mut Rng::new(4);
    let pointers = ["", "/tags", "/rates", "/branch", "/offers", "/offers/0", "/offers/1", "/loans"];
    for _ in 0..2000 {
        let mut page = page();
        let added =
            [json!({"owed": 9000}), json!([9000]), json!([[]]), json!({"a": {}})][rng.below(4)].clone();
        match page.pointer_mut(rng.choose(&pointers)).unwrap() {
            Value::Array(items) => items.insert(rng.below(items.len() + 1), added),
            Value::Object(members) => {
                let known = Vec::from_iter(members.keys().filter(|it| *it != "menu").cloned());
                let key = known.get(rng.below(known.len() + 1)).cloned().unwrap_or("new".into());
                // These two lists take plain values, and that object any key.
                let is_described =
                    key == "tags" && added == json!([9000]) || key == "rates" && added["owed"] == 9000;
                members.insert(key, if is_described { json!([[]]) } else { added });
            }
            _ => unreachable!(),
        }
        assert!(rig.read(&[page.to_string().as_bytes()], &[]).is_err(), "{page}");
    }
}

#[test]
fn the_readers_agree_with_the_interpreter_on_near_misses() {
    let rig =
        Rig::new(text(json!({"balance": "{funds}", "a": {"{or}": [null, true, ["{value}", "{more}"]]},
        "b": [{"c": {"{or}": [false, "{absent}"]}}, "{more}"], "d": {"{value}": []}})));
    rig.vary(r#"{"balance":9000,"a":null,"b":[{"c":false},{}],"d":{"e":[],"f":[]}}"#);
    rig.vary(r#"{"a":["x",1],"balance":9000,"b":[],"d":{}}"#);
}

#[test]
fn a_mistake_in_a_closed_skeleton_is_named() {
    for (value, cause) in [
        (json!("{any}"), "has no {any}"),
        (json!(["{value}", "{value}", "{more}"]), "only item"),
        (json!(["{more}"]), "only item"),
        (json!(["{funds}", "{more}"]), "can be read"),
        (json!({"{or}": [null, {"a": "{funds}"}]}), "can be read"),
        (json!({"{or}": [null, "{value}"]}), "already allows"),
        (json!({"{or}": [[], ["{value}"]]}), "one list"),
        (json!({"{or}": ["USD"]}), "an option is"),
        (json!({"{or}": ["{absent}"]}), "besides {absent}"),
        (json!("{absent}"), "expected {value}"),
    ] {
        let error = parse(&text(json!({"balance": "{funds}", "it": value}))).unwrap_err();
        assert!(error.cause.contains(cause), "{value}: {error}");
    }
    let open =
        r#"{"requests": [{"content_type": "application/json", "json": {"a": "{value}"}}], "fields": {}}"#;
    assert!(Shape::parse(open).is_err(), "an earlier version has no such mark");
}

#[test]
fn a_cursor_that_is_not_proved_is_one_value_or_else_unread() {
    let mut text = text(json!({"balance": "{funds}", "next": "{after}"}));
    text["requests"][0]["cursor"] = "after".into();
    let rig = Rig::new(text.clone());
    rig.accepts(r#"{"balance":9000,"next":"a"}"#);
    rig.refuses(r#"{"balance":9000,"next":{"owed":9}}"#, &format!("{JSON}/next"), Fault::Differs);
    text.as_object_mut().unwrap().remove("version");
    assert!(rig.shape.unread().is_none() && parse(&text).unwrap().unread().is_some());
}
