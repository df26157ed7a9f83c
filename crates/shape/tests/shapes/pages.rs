//! Pages that must be refused, each beside an honest twin.

use blindnotary_shape::{Fault, MAX_TEXT, NewName, Unmet, Value};
use serde_json::json;

use crate::support::Rig;

const PAGE: &str = "/requests/0/json";
const LIST: &str = "/requests/0/lists/~1rows";

/// All debts together are at most 10,000.
fn debts(holder: serde_json::Value) -> Rig {
    Rig::new(json!({
        "requests": [{
            "json": {"holder": holder, "rows": [{"owed": "{debt}"}], "ads": "{any}"},
            "lists": {"/rows": {"take": "all", "least": 0, "most": 8, "end": {"fewer_than": 50}}}}],
        "fields": {"holder": {"type": "name"}, "debt": {"type": "amount", "like": "1234", "sum_at_most": "10000"}}}))
}

/// All bets together are at most 100.
fn bets(end: serde_json::Value, more: serde_json::Value) -> Rig {
    Rig::new(json!({
        "requests": [{
            "json": {"more": more, "rows": [{"kind": "{kind}", "amount": "{bet}", "holds": []}]},
            "lists": {"/rows": {"take": "all", "least": 0, "most": 4, "end": end}}}],
        "fields": {
            "kind": {"type": "word", "take": ["CASINO"], "skip": ["SHOP"]},
            "bet": {"type": "amount", "like": "1234", "sum_at_most": "100"}}}))
}

/// A bet, and then purchases.
fn spending(more: &str, bet: u32, rows: usize) -> String {
    let shops = r#",{"amount":null,"kind":"SHOP"}"#.repeat(rows - 1);
    format!(r#"{{"rows":[{{"amount":{bet},"holds":[],"kind":"CASINO"}}{shops}],"more":{more}}}"#)
}

#[test]
fn an_error_after_the_json_is_not_hidden() {
    let rig = debts(json!("{holder}"));
    let page = r#"{"holder":"Ann Lee","rows":[]}"#;
    rig.accepts(&format!("\u{feff}{page}\n"));
    for after in ["<br /><b>Fatal error</b>: Uncaught PDOException: timeout", "{}", ",", "\0"] {
        rig.refuses(&format!("{page}{after}"), PAGE, Fault::NotJson);
    }
    rig.refuses(&format!("Warning: {page}"), PAGE, Fault::NotJson);
    rig.refuses(r#"{"holder":"Ann Lee","rows":[],"ads":[Warning: timeout]}"#, PAGE, Fault::NotJson);
    (0..page.len()).for_each(|len| rig.refuses(&page[..len], PAGE, Fault::NotJson));
}

#[test]
fn only_a_declared_guard_may_stand_around_the_json() {
    for guard in [")]}',\n{json}", "/*APP%{json}%APP*/"] {
        let rig = Rig::new(
            json!({"requests": [{"guard": guard, "json": ["{id}"], "lists": {"": {"take": "one"}}}],
                                  "fields": {"id": {"type": "id"}}}),
        );
        let page = format!(" {} ", guard.replace("{json}", "[null,7]"));
        assert_eq!(rig.accepts(&page)["id"][0].spelling, "7");
        for other in ["[7]".to_owned(), format!("{} {}", &page[..2], &page[2..]), format!("{page}!")] {
            assert!(rig.verdict(&other).is_err());
            let pick = blindnotary_shape::Pick { page: 0, offset: other.find('7').unwrap() };
            assert!(rig.read(&[other.as_bytes()], &[pick]).is_err());
        }
    }
}

#[test]
fn a_placeholder_does_not_pass_for_a_holder() {
    let page = |holder: &str| format!(r#"{{"holder":{holder},"rows":[]}}"#);
    let rig = debts(json!("{holder}"));
    assert_eq!(
        rig.accepts(&page(r#""Ann Lee, 3rd""#))["holder"][0].value,
        Value::Text("Ann Lee, 3rd".into())
    );
    for placeholder in ["false", "0", "null", r#""-""#, r#""""#, r#""\u200b""#, "\"\u{200b}\"", "\"—\""] {
        rig.refuses(&page(placeholder), "/requests/0/json/holder", Fault::Type);
    }
    let rig = debts(json!({"name": "{holder}"}));
    rig.accepts(&page(r#"{"name":"Ann Lee"}"#));
    rig.refuses(&page("null"), "/requests/0/json/holder", Fault::Differs);
    rig.refuses(&page("false"), "/requests/0/json/holder", Fault::Differs);
    rig.refuses(&page("{}"), "/requests/0/json/holder/name", Fault::Missing);
    rig.refuses(&page(r#"{"name":null}"#), "/requests/0/json/holder/name", Fault::Type);
}

#[test]
fn a_full_page_proves_no_total() {
    for size in [20, 101, 1000] {
        let rig = bets(json!({"fewer_than": size}), json!("{any}"));
        rig.accepts(&spending("0", 100, size - 1));
        rig.refuses(&spending("0", 100, size), LIST, Fault::NoEnd);
        rig.refuses(&spending("0", 101, 3), "/fields/bet", Fault::Total);
    }
}

#[test]
fn a_flag_or_a_count_shows_a_lists_end() {
    let rig = bets(json!({"flag": "/more"}), json!(false));
    rig.accepts(&spending("false", 100, 200));
    rig.refuses(&spending("true", 100, 200), "/requests/0/json/more", Fault::Differs);

    let rig = bets(json!({"count": "/more"}), json!("{any}"));
    rig.accepts(r#"{"more":0,"rows":[]}"#);
    rig.accepts(&spending("500", 100, 500));
    rig.refuses(&spending("21", 100, 20), LIST, Fault::NoEnd);
    rig.refuses(&spending("19", 100, 20), LIST, Fault::NoEnd);
    rig.refuses(&spending("501", 100, 501), LIST, Fault::TooManyRows);
    rig.refuses(&spending("null", 100, 1), "/requests/0/json/more", Fault::Differs);
}

#[test]
fn a_row_with_an_unlisted_word_is_neither_taken_nor_skipped() {
    let rig = bets(json!({"flag": "/more"}), json!(false));
    let new = NewName { place: "/fields/kind".into(), name: "POKER".into() };
    assert_eq!(
        rig.verdict(&spending("false", 1, 2).replace("CASINO", "POKER")),
        Err(Unmet::NewNames([new].into()))
    );
}

#[test]
fn one_account_listed_twice_counts_once() {
    let rig = Rig::new(json!({
        "requests": [{
            "json": {"rows": [{"id": "{account}", "balance": "{funds}"}]},
            "lists": {"/rows": {"take": "some", "most": 4, "distinct": "account"}}}],
        "fields": {"account": {"type": "id"}, "funds": {"type": "amount", "like": "1234", "sum_at_least": "5000"}}}));
    let page =
        |id: &str| format!(r#"{{"rows":[{{"id":"10024711","balance":3000}},{{"balance":3000,"id":{id}}}]}}"#);
    assert_eq!(rig.accepts(&page(r#""10024712""#))["funds"].len(), 2);
    for id in [r#""10024711""#, "10024711", r#""1002471\u0031""#] {
        rig.refuses(&page(id), "/fields/funds", Fault::Total);
    }
}

#[test]
fn only_a_free_key_may_be_repeated() {
    let rig = debts(json!("{holder}"));
    rig.accepts(r#"{"ads":1,"holder":"Ann","rows":[{"owed":1}],"ads":2}"#);
    rig.refuses(
        r#"{"holder":"Ann","rows":[],"rows":[{"owed":1}]}"#,
        "/requests/0/json/rows",
        Fault::Repeated,
    );
    let owed = "/requests/0/json/rows/0/owed";
    rig.refuses(r#"{"holder":"Ann","rows":[{"owed":1,"ow\u0065d":99999}]}"#, owed, Fault::Repeated);
    rig.accepts(r#"{"holder":"Ann","rows":[{"ow\u0065d":1}]}"#);
}

#[test]
fn new_keys_are_named_only_if_all_else_holds() {
    let rig = debts(json!("{holder}"));
    let page =
        |owed: u32| format!(r#"{{"holder":"Ann","promo":{{"a":1}},"rows":[{{"side":"D","owed":{owed}}}]}}"#);
    let keys = [(PAGE, "promo"), ("/requests/0/json/rows/0", "side")];
    let keys = keys.map(|(place, name)| NewName { place: place.into(), name: name.into() });
    assert_eq!(rig.verdict(&page(10_000)), Err(Unmet::NewNames(keys.into())));
    rig.refuses(&page(10_001), "/fields/debt", Fault::Total);
}

#[test]
fn a_row_with_a_new_key_is_picked_only_if_no_other_will_do() {
    let rig = Rig::new(json!({
        "requests": [{"json": [{"sum": "{funds}"}], "lists": {"": {"take": "some", "most": 1}}}],
        "fields": {"funds": {"type": "amount", "like": "1234", "at_least": "5"}}}));
    assert_eq!(rig.accepts(r#"[{"sum":9,"new":0},7,{"sum":5}]"#)["funds"][0].value, Value::Amount(5));
    assert!(matches!(rig.verdict(r#"[{"sum":9,"new":0},{"sum":4}]"#), Err(Unmet::NewNames(_))));
    rig.refuses(r#"[{"sum":4},{"old":{"sum":9}}]"#, "/requests/0/lists/", Fault::NoRow);
}

#[test]
fn pages_have_limits() {
    let rig = debts(json!("{holder}"));
    let nested =
        |depth| format!(r#"{{"holder":"Ann","rows":[],"ads":{}{}}}"#, "[".repeat(depth), "]".repeat(depth));
    rig.accepts(&nested(63));
    rig.refuses(&nested(64), PAGE, Fault::TooDeep);
    assert_eq!(rig.read(&[nested(100_000).as_bytes()], &[]), Err(crate::support::at(PAGE, Fault::TooDeep)));
    let rows = |count| format!(r#"{{"holder":"Ann","rows":[{}]}}"#, vec![r#"{"owed":1}"#; count].join(","));
    rig.accepts(&rows(8));
    rig.refuses(&rows(9), LIST, Fault::TooManyRows);
    assert_eq!(rig.pick(&[&vec![b' '; MAX_TEXT + 1]]), Err(Unmet::TooLong));
    assert_eq!(rig.pick(&[]), Err(Unmet::Pages));
    assert_eq!(rig.pick(&[b"{}", b"{}"]), Err(Unmet::Pages));
}

#[test]
fn a_word_that_the_author_spelled_otherwise_hides_no_bet() {
    let rig = bets(json!({"flag": "/more"}), json!(false));
    let of = |kind, bet| spending("false", bet, 2).replace("CASINO", kind);
    assert!(matches!(rig.verdict(&of("Casino", 5000)), Err(Unmet::NewNames(_))));
    let mut shape = rig.text.clone();
    shape["fields"]["kind"]["take"] = json!(["PRE\u{302}T"]);
    let rig = Rig::new(shape);
    for kind in ["PR\u{ca}T", "PRE\u{302}T"] {
        assert!(matches!(rig.verdict(&of(kind, 5000)), Err(Unmet::At { fault: Fault::Total, .. })));
        rig.accepts(&of(kind, 20));
    }
}
