//! Lists of every form: inside rows, by identifier, of lists, inside strings, and over several pages.

use blindnotary_shape::{Escapes, Fault, Fields, Page, Shown, Value};
use serde_json::json;

use crate::generate::mutate;
use crate::support::{CONTEXT, HEAD, Rig, Rng, at, parse, prove, relation};

fn spellings<'a>(fields: &'a Fields, name: &str) -> Vec<&'a str> {
    fields[name].iter().map(|found| found.spelling.as_str()).collect()
}

fn sum_at_least(least: &str) -> serde_json::Value {
    json!({"type": "amount", "like": "1234", "sum_at_least": least})
}

#[test]
fn payments_are_found_in_the_one_account_that_has_enough() {
    let rig = Rig::new(json!({
        "requests": [{
            "json": [{"type": "checking", "tx": [{"id": "{tx}", "sum": "{pay}"}]}],
            "lists": {"": {"take": "some", "most": 1}, "/0/tx": {"take": "some", "most": 3, "distinct": "tx"}}}],
        "fields": {"tx": {"type": "id"}, "pay": sum_at_least("100")}}));
    let page = r#"[{"type":"checking","tx":[{"id":1,"sum":90}]}, {"tx":[{"id":2,"sum":500}],"type":"loan"},
        {"tx":[{"id":3,"sum":50},7,{"id":4,"sum":50}],"type":"checking"}, {"type":"checking","tx":[]}]"#;
    assert_eq!(spellings(&rig.accepts(page), "tx"), ["3", "4"]);
    rig.refuses(&page.replace(r#""id":4"#, r#""id":3"#), "/fields/pay", Fault::Total);
    rig.vary(page);
}

#[test]
fn each_account_gives_one_of_its_balances() {
    let rig = Rig::new(json!({
        "requests": [{
            "json": [{"id": "{account}", "balances": [{"type": "booked", "sum": "{funds}"}]}],
            "lists": {"": {"take": "some", "most": 2, "distinct": "account"}, "/0/balances": {"take": "one"}}}],
        "fields": {"account": {"type": "id"}, "funds": sum_at_least("100")}}));
    let page = r#"[{"id":1,"balances":[{"type":"limit","sum":900},{"type":"booked","sum":60},{"type":"booked","sum":59}]},
        {"id":2,"balances":[]}, {"balances":[{"sum":40,"type":"booked"},0],"id":3}]"#;
    assert_eq!(spellings(&rig.accepts(page), "funds"), ["60", "40"]);
    let twice = r#"[^{"id":1,"balances":[^{"type":"booked","sum":60},^{"type":"booked","sum":59}]}]"#;
    assert_eq!(rig.marked(twice), Err(at("/requests/0/lists/~10~1balances", Fault::TooManyRows)));
    rig.refuses(&page.replace("40", "39"), "/fields/funds", Fault::Total);
    rig.vary(page);
}

#[test]
fn a_cap_covers_every_row_of_every_day() {
    let mut text = json!({
        "requests": [{
            "json": [{"more": false, "tx": [["{kind}", "{any}", "{bet}"]]}],
            "lists": {"": {"take": "all", "least": 0, "most": 4, "end": {"fewer_than": 9}},
                      "/0/tx": {"take": "all", "least": 0, "most": 4, "end": {"flag": "/0/more"}}}}],
        "fields": {"kind": {"type": "word", "take": ["7995"], "skip": ["5411", "null"]},
                   "bet": {"type": "amount", "like": "1234", "sum_at_most": "100"}}});
    let rig = Rig::new(text.clone());
    let page = r#"[{"more":false,"tx":[[7995,"a",60],[null,[],"x"]]},{"tx":[[5411,0,9],["7995",{},40]],"more":false}]"#;
    assert_eq!(spellings(&rig.accepts(page), "bet"), ["60", "40"]);
    assert!(matches!(rig.verdict(&page.replace("5411", "5412")), Err(blindnotary_shape::Unmet::NewNames(_))));
    rig.refuses(&page.replace("40", "41"), "/fields/bet", Fault::Total);
    rig.refuses(&page.replace(",40", ",40,1"), "/requests/0/json/0/tx/0", Fault::Differs);
    rig.vary(page);

    text["requests"][0]["lists"][""] = json!({"take": "some", "most": 4});
    assert!(parse(&text).unwrap_err().cause.contains("any list around it"));
}

#[test]
fn an_object_lists_rows_by_identifier() {
    let rig = Rig::new(json!({
        "requests": [{"json": {"n": "{any}", "by": {"{account}": {"sum": "{funds}"}}, "rates": {"{any}": "{rate}"}},
                      "lists": {"/by": {"take": "all", "least": 0, "most": 4, "distinct": "account", "end": {"count": "/n"}},
                                "/rates": {"take": "some", "most": 1}}}],
        "fields": {"account": {"type": "id"}, "funds": sum_at_least("100"), "rate": {"type": "id"}}}));
    let page = r#"{"by": {"a/1": {"sum": 50}, "a\/2": {"sum": 50}}, "n": 2, "rates": {"x": [1], "y": 5}}"#;
    assert_eq!(rig.accepts(page)["account"][1].value, Value::Text("a/2".into()));
    assert!(rig.marked(&page.replace(r#""y""#, r#"^"y""#)).is_ok());
    assert!(rig.marked(&page.replace(r#""y""#, r#"7: 1, ^"y""#)).is_err());
    rig.refuses(&page.replace("/2", "/1"), "/requests/0/lists/~1by", Fault::SameRow);
    rig.vary(page);
}

#[test]
fn json_goes_on_inside_a_string() {
    let mut text = json!({
        "requests": [{"json": {"d": {"{json}": {"who": "{holder}", "x": "{any}", "rows": [{"id": "{tx}", "sum": "{pay}"}]}}},
                      "lists": {"/d/{json}/rows": {"take": "some", "most": 2, "distinct": "tx"}}}],
        "fields": {"holder": {"type": "name"}, "tx": {"type": "id"}, "pay": sum_at_least("100")}});
    let inner = "{\"x\": [\"]\\\"\\\\\", {\"é\": 1}],\n\"rows\": [{\"sum\": 60, \"id\": \"a\\/1\"}, \"no\", \
                 {\"id\": 2, \"sum\": \"40\"}], \"who\": \"Zo\\u00eb \\\"Z\\\\\"} ";
    let page = json!({"d": inner}).to_string().replace('é', "\\u00e9");
    let rig = Rig::new(text.clone());
    assert_eq!(rig.accepts(&page)["holder"][0].value, Value::Text("Zoë \"Z\\".into()));
    rig.accepts(&page.replace(r#"\"no\""#, r#"\u005b\u0022],\u005C\"\u0022]"#));
    rig.refuses(&page.replace("} ", "} 1"), "/requests/0/json/d/{json}", Fault::NotJson);
    rig.refuses(&page.replace("60", r"\u002d60"), "/fields/pay", Fault::Total);
    rig.vary(&page);

    ["holder", "tx", "pay"].iter().for_each(|name| text["fields"][name]["show"] = json!(true));
    Rig::new(text).accepts(&page);
}

#[test]
fn several_rows_are_shown_each_with_all_its_fields() {
    let rig = Rig::new(json!({
        "requests": [{"json": [{"iban": "{iban}", "sum": "{funds}", "holders": ["{holder}"]}],
                      "lists": {"": {"take": "some", "least": 2, "most": 4, "distinct": "iban"}, "/0/holders": {"take": "one"}}}],
        "fields": {"iban": {"type": "id", "show": true}, "holder": {"type": "name", "show": true},
                   "funds": {"type": "amount", "like": "1234", "at_least": "1"}}}));
    let row = |iban: &str, sum: u8| json!({"iban": iban, "sum": sum, "holders": [null, "Ann O'Neil-Smith 3rd", "Bo"]});
    let fields =
        rig.accepts(&json!([row("DE 1", 5), row("DE 2", 0), row("DE 3", 9), row("DE 4", 1)]).to_string());
    assert_eq!(spellings(&fields, "iban"), ["DE 1", "DE 3", "DE 4"]);
    assert_eq!(spellings(&fields, "holder"), ["Ann O'Neil-Smith 3rd"; 3]);
    rig.refuses(&json!([row("DE 1", 5), row("DE 1", 5)]).to_string(), "/requests/0/lists/", Fault::NoRow);
}

#[test]
fn a_row_may_hold_forty_keys() {
    let mut row: serde_json::Value = (0..40).map(|key| (format!("key{key}"), json!(key))).collect();
    let page = json!([row]).to_string();
    row["key7"] = json!("{id}");
    let lists = json!({"": {"take": "some", "most": 2}});
    let rig =
        Rig::new(json!({"requests": [{"json": [row], "lists": lists}], "fields": {"id": {"type": "id"}}}));
    rig.accepts(&page);
    rig.refuses(&page.replace(r#""key39":39"#, r#""key38":38"#), "/requests/0/lists/", Fault::NoRow);
}

#[test]
fn income_below_zero_is_summed_over_different_days() {
    let mut text = json!({
        "requests": [{"json": [["{day}", "{pay}"]], "lists": {"": {"take": "some", "most": 2, "distinct": "day"}}}],
        "fields": {"day": {"type": "date", "like": "12/31/2026 *"},
                   "pay": {"type": "amount", "like": "1234", "at_most": "0", "sum_at_most": "-100"}}});
    let rig = Rig::new(text.clone());
    let page = r#"[["1/5/2026 9:00",-1],["1/5/2026 9:00",-50],["11/5/2026 9:00",-50]]"#;
    assert_eq!(spellings(&rig.accepts(page), "pay"), ["-50"; 2]);
    rig.refuses(&page.replace("11/5/2026 9", r"01\/05/2026 10"), "/fields/pay", Fault::Total);

    text["fields"]["pay"] = sum_at_least("-100");
    assert!(parse(&text).unwrap_err().cause.contains("leave rows out"));
}

#[test]
fn rows_without_fields_are_counted_too() {
    let rig = Rig::new(json!({
        "requests": [{"json": [{"{any}": "{bet}"}],
                      "lists": {"": {"take": "all", "least": 0, "most": 9, "end": {"fewer_than": 3}},
                                "/0": {"take": "all", "least": 0, "most": 4, "end": {"fewer_than": 9}}}}],
        "fields": {"bet": {"type": "amount", "like": "1234", "sum_at_most": "100"}}}));
    rig.vary(r#"[{"a":1},[]]"#);
    rig.refuses(r#"[{"a":1},[],{}]"#, "/requests/0/lists/", Fault::NoEnd);
}

/// All debts on up to three pages total at most 100.
pub fn paged(end: serde_json::Value, more: serde_json::Value) -> Rig {
    Rig::new(json!({
        "link": "owner",
        "requests": [{"pages": 3, "cursor": "next", "cursor_longest": 24,
                      "json": {"of": "{owner}", "next": "{next}", "more": more, "rows": [{"owed": "{debt}"}]},
                      "lists": {"/rows": {"take": "all", "least": 0, "most": 4, "end": end}}}],
        "fields": {"owner": {"type": "id", "pattern": "[A-Za-z0-9/&-]+"}, "debt": {"type": "amount", "like": "1234", "sum_at_most": "100"}}}))
}

/// Each page is what its request sent as a cursor, and its body.
pub fn chain<'a>(pages: &[(&'a str, &'a str)]) -> [Vec<Page<&'a [u8]>>; 1] {
    [pages
        .iter()
        .map(|(sent, body)| Page { head: HEAD, body: body.as_bytes(), cursor: sent.as_bytes() })
        .collect()]
}

#[test]
fn cursors_leave_no_page_out() {
    let list = "/requests/0/lists/~1rows";
    for (end, held, [more, no_more], last_cursor, place) in [
        (json!({"cursor": true}), json!("{any}"), ["0", "0"], "", "/requests/0/cursor"),
        (json!({"flag": "/more"}), json!(false), ["true", "false"], r#""next":"z","#, list),
        (json!({"count": "/more"}), json!("{any}"), ["3", "3"], r#""next":null,"#, list),
    ] {
        let rig = paged(end, held);
        let body =
            |next: &str, more: &str| format!(r#"{{"of":7,{next}"more":{more},"rows":[{{"owed":30}}]}}"#);
        let bodies =
            [body(r#""next":"a+\u003d","#, more), body(r#""next":2,"#, more), body(last_cursor, no_more)];
        let [first, second, third] = [("", &*bodies[0]), ("a%2b%3D", &bodies[1]), ("2", &bodies[2])];
        let pages = chain(&[first, second, third]);
        let cursors = pages[0].iter().map(|page| rig.shape.peek(0, page).unwrap().cursor);
        assert_eq!(Vec::from_iter(cursors), [Some("a+=".into()), Some("2".into()), None]);
        assert_eq!(rig.honest(&pages).unwrap()["debt"].len(), 3);
        let relation = relation(rig.claim(&pages, &Shown::new()).unwrap(), &rig.compiled.texts(pages.into()));
        relation.verify(&CONTEXT, &prove(&relation, &[]).unwrap()).unwrap();

        let unchained = Err(at("/requests/0/cursor", Fault::Cursor));
        assert_eq!(rig.honest(&chain(&[first, third])), unchained);
        assert_eq!(rig.honest(&chain(&[first, ("a+=", second.1), third])), unchained);
        assert_eq!(rig.honest(&chain(&[first, second])), Err(at(place, Fault::NoEnd)));
        assert_eq!(rig.honest(&chain(&[first])), Err(at(place, Fault::NoEnd)));
    }
}

#[test]
fn a_cursor_may_stand_in_an_address_and_a_last_page_may_have_null_for_its_rows() {
    let strict = paged(json!({"cursor": true}), json!("{any}"));
    let last = r#"{"of":7,"next":null,"rows":null}"#;
    strict.refuses(last, "/requests/0/json/rows", Fault::Differs);
    let mut text = strict.text;
    text["requests"][0]["json"]["next"] = json!("?p%5Bafter%5D={next}");
    text["requests"][0]["lists"]["/rows"]["or_null"] = json!(true);
    let rig = Rig::new(text);
    rig.vary(last);

    let read = |sent: &str, address: &str| {
        rig.honest(&chain(&[("", &format!(r#"{{"of":7,"rows":[],"next":"{address}"}}"#)), (sent, last)]))
    };
    let address = r"\/tx?xp%5Bafter%5D=1&p&\u0026p%5Bafter%5D=a\/%3d\u0026p%5Ba=2";
    assert!(read("a%2F=", address).is_ok());
    assert_eq!(read("1", address), Err(at("/requests/0/cursor", Fault::Cursor)));
    assert_eq!(read("2", "?p%5Bafter%5D=1&p%5Bafter%5D=2"), Err(at("/requests/0/cursor", Fault::Cursor)));
    assert_eq!(read("a/=", &format!("{address}000000")), Err(at("/requests/0/json/next", Fault::TooWide)));
    rig.refuses(&last.replacen("null", r#""/tx?page=2""#, 1), "/requests/0/json/next", Fault::Type);
    let rng = &mut Rng::new(0);
    let is_accepted = |_: &usize| {
        let mut varied = address.as_bytes().to_vec();
        mutate(rng, &mut varied);
        read("a/=", &String::from_utf8_lossy(&varied)).is_ok()
    };
    assert!((100..900).contains(&(0..1000).filter(is_accepted).count()));
}

#[test]
fn a_single_page_without_a_cursor_is_proved_with_a_hole_tied_to_its_id() {
    let rig = paged(json!({"cursor": true}), json!("{any}"));
    let pages = chain(&[("", r#"{"of":"c\/7","next":"","rows":[]}"#)]);
    let is_proved = |hole: &[u8]| {
        let mut claim = rig.claim(&pages, &Shown::new()).unwrap();
        rig.compiled.tie(&mut claim, "owner", Escapes::Url).unwrap();
        let relation = relation(claim, &[rig.compiled.texts(pages.to_vec()), vec![hole]].concat());
        prove(&relation, &[]).is_some_and(|proof| relation.verify(&CONTEXT, &proof).is_ok())
    };
    assert!(is_proved(b"c%2F7") && !is_proved(b"c%2F8"));
}

#[test]
fn a_quote_that_is_spelled_by_its_number_hides_no_key_in_a_name() {
    let rig = Rig::new(json!({"requests": [{"json": {"{json}": {"name": "{holder}"}}}],
                              "fields": {"holder": {"type": "name"}}}));
    let read = |name: &str| rig.read(&[format!(r#""{{\"name\":\"{name}\"}}""#).as_bytes()], &[]);
    for honest in [r"Zo\u00eb O\u0027Neil \u005b", r#"Al \\\"Bo\\\" \\u0022"#, r"Al \\\\u0022"] {
        assert!(read(honest).is_ok(), "{honest}");
    }
    for other in [r"Al\u0022,\u0022role\u0022:\u0022payee", r"Al\u005C", r"Al\u005c\u005c"] {
        assert!(read(other).is_err(), "{other}");
    }
}

#[test]
fn nothing_goes_unread_in_a_list_of_all() {
    let rig = Rig::new(json!({
        "requests": [{
            "json": {"loans": [{"state": "{state}", "owed": "{debt}"}]},
            "lists": {"/loans": {"take": "all", "least": 0, "most": 2, "end": {"fewer_than": 9}}}}],
        "fields": {"state": {"type": "word", "take": ["open"], "skip": ["paid"]},
                   "debt": {"type": "amount", "like": "1234", "sum_at_most": "100"}}}));
    rig.accepts(r#"{"loans":[]}"#);
    rig.accepts(r#"{"loans":[{"state":"paid","owed":900},{"state":"open","owed":5}]}"#);
    for loans in [
        "[#]",
        "[[#]]",
        "[900]",
        r#"["$L5"]"#,
        "[null]",
        "[{}]",
        r#"[{"loan":#}]"#,
        r#"[{"owed":900}]"#,
        r#"[{"state":"open","due":900}]"#,
        r#"[{"state":"paid","state":"open","owed":900}]"#,
        r#"[{"state":"open","owed":5,"parts":[#]}]"#,
        "#",
        "null",
        r#"[],"loans":[#]"#,
        r#"[],"late":[#]"#,
        r#"[]}{"loans":[#]"#,
    ] {
        let page = format!(r#"{{"loans":{}}}"#, loans.replace('#', r#"{"state":"open","owed":900}"#));
        assert!(rig.verdict(&page).is_err() && rig.marked(&page).is_err(), "{page}");
        for (before, after) in (0..page.len()).map(|pick| page.split_at(pick)) {
            assert!(rig.marked(&format!("{before}^{after}")).is_err(), "{before}^{after}");
        }
    }
}

#[test]
fn nothing_is_said_of_all_rows_if_the_borrower_picks_in_an_outer_or_inner_list() {
    let all = json!({"take": "all", "least": 0, "most": 4, "end": {"fewer_than": 9}});
    let [one, some] = [json!({"take": "one"}), json!({"take": "some", "most": 2})];
    let said = |outer, inner, test: &str| {
        let shape = parse(&json!({
            "requests": [{"json": [{"loans": [{"owed": "{debt}"}]}], "lists": {"": outer, "/0/loans": inner}}],
            "fields": {"debt": {"type": "amount", "like": "1234", test: "100"}}}));
        shape.map(|shape| shape.fields().next().unwrap().sentence)
    };
    for (outer, inner) in [(&all, &one), (&one, &all), (&some, &all)] {
        assert!(said(outer, inner, "sum_at_most").unwrap_err().cause.contains("leave rows out"));
    }
    assert_eq!(said(&all, &one, "at_most").unwrap(), "debt is at most 100, in 0 to 4 rows");
    let total = said(&all, &all, "sum_at_most").unwrap();
    assert_eq!(total, "debt totals at most 100, in all rows, which are 0 to 4");
}
