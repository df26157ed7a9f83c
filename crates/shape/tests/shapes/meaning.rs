//! Lists and values mean what their author reads in them.

use blindnotary_shape::{Edition, Fault, Shape};
use serde_json::{Value, json};

use crate::support::{CONTEXT, Rig, parse, plain, prove, relation};

/// Checks which pages meet `shape`. Format 5's readers accept the first that doesn't, so they must leave a doubt.
#[track_caller]
fn judge(mut shape: Value, honest: &[&str], others: &[&str]) {
    shape["requests"][0]["content_type"] = "application/json".into();
    let older = blindnotary_markup::parse_as(&shape.to_string(), Edition::V5).unwrap();
    older.pick(&[plain(&[others[0].as_bytes()])]).unwrap();
    assert!(!older.doubts().is_empty());
    let rig = Rig::new(shape);
    honest.iter().for_each(|page| drop(rig.accepts(page)));
    others.iter().for_each(|page| assert!(rig.verdict(page).is_err(), "{page}"));
}

fn all() -> Value {
    json!({"take": "all", "most": 4, "end": {"fewer_than": 9}})
}

/// A page with `first`, and a list of all values of this field.
fn listing(first: &str, field: Value) -> Value {
    let mut fields = json!({"it": field});
    if first == "{holder}" {
        fields["holder"] = json!({"type": "name"});
    }
    json!({"requests": [{"json": [first, [["{it}"]]], "lists": {"/1": all()}}], "fields": fields})
}

#[test]
fn all_needs_all_around_it_and_an_outer_row() {
    let mut shape = json!({"requests": [{"json": [[["{late}"]]], "lists": {"": all(), "/0": all()}}],
        "fields": {"late": {"type": "amount", "like": "1234", "at_most": "30"}}});
    judge(shape.clone(), &["[[]]", "[[[3]],[]]"], &["[]", "[[[120]],[]]"]);
    for outer in [json!({"take": "one"}), json!({"take": "some", "most": 2})] {
        shape["requests"][0]["lists"][""] = outer;
        assert!(parse(&shape).unwrap_err().cause.contains("in every list around it"));
    }
}

#[test]
fn a_lower_bound_needs_a_row_and_an_empty_list_needs_its_customer() {
    let (empty, small) = (r#"["Ann",[]]"#, r#"["Ann",[[3]]]"#);
    let funds = json!({"type": "amount", "like": "1234", "at_least": "5000", "at_most": "9000"});
    judge(listing("{holder}", funds), &[r#"["Ann",[[6000]]]"#], &[empty, small]);
    let day = json!({"type": "date", "like": "20261231", "from": "2027-01-01"});
    judge(listing("{holder}", day), &[r#"["Ann",[[20270101]]]"#], &[empty]);

    let debt = json!({"type": "amount", "like": "1234", "at_least": "0", "sum_at_most": "1000"});
    Rig::new(listing("{holder}", debt.clone())).accepts(empty);
    let mut nobodys = listing("{any}", debt);
    judge(nobodys.clone(), &[small], &[empty]);
    nobodys["requests"][0]["lists"]["/1"]["least"] = 0.into();
    Rig::new(nobodys).accepts(empty);
}

fn single(field: Value) -> Value {
    json!({"requests": [{"json": ["{it}"]}], "fields": {"it": field}})
}

#[test]
fn a_short_year_passes_a_test_only_from_1970_to_2049() {
    let shape = |test: &str| single(json!({"type": "date", "like": "12/31/26", test: "2027-01-01"}));
    judge(
        shape("from"),
        &[r#"["06/30/32"]"#, r#"["12/31/49"]"#],
        &[r#"["06/30/98"]"#, r#"["01/01/50"]"#, r#"["06/30/08"]"#],
    );
    let until = Rig::new(shape("to"));
    for page in [r#"["06/30/98"]"#, r#"["01/01/70"]"#, r#"["02/29/00"]"#, r#"["02/29/96"]"#] {
        until.accepts(page);
    }
    assert!(until.verdict(r#"["12/31/69"]"#).is_err());
}

#[test]
fn decimals_that_are_cut_off_count_against_the_claim() {
    let amount = |test: &str, bound: &str| json!({"type": "amount", "like": "1234.56*", test: bound});
    judge(single(amount("at_most", "0.30")), &["[0.2971]", "[0.3000]"], &["[0.3099]", "[0.3000001]"]);
    judge(single(amount("at_least", "0")), &["[0.001]", "[-0.000]"], &["[-0.001]"]);
    let total = listing("{holder}", amount("sum_at_most", "1"));
    judge(total, &[r#"["Ann",[[0.499],[0.499]]]"#], &[r#"["Ann",[[0.509],[0.499]]]"#]);
}

#[test]
fn a_short_month_may_have_four_letters() {
    let day = json!({"type": "date", "like": "31 Dec 2026", "from": "2026-06-01", "show": true});
    let rig = Rig::new(single(day));
    for month in ["Sep", "Sept", "June", "July"] {
        rig.accepts(&format!(r#"["24 {month} 2026"]"#));
    }
    let mut shape = listing("{holder}", json!({"type": "date", "like": "31 Dec 2026"}));
    shape["requests"][0]["lists"]["/1"]["distinct"] = "it".into();
    assert!(Rig::new(shape).verdict(r#"["Ann",[["24 Sep 2026"],["24 Sept 2026"]]]"#).is_err());
}

#[test]
fn a_time_may_touch_a_day_and_no_example_is_below_zero() {
    Rig::new(single(json!({"type": "date", "like": "20261231*", "from": "2026-10-01"})))
        .accepts(r#"["20261024120000[-5:EST]"]"#);
    let parses = |like: &str| parse(&single(json!({"type": "amount", "like": like}))).is_ok();
    assert_eq!(["–1234.56", "1234.56-", "1.234,- kr"].map(parses), [false, false, true]);
}

#[test]
fn a_total_is_too_little_only_if_every_row_could_be_read() {
    let rig = Rig::new(
        json!({"requests": [{"json": [["{day}", "{pay}"]], "lists": {"": {"take": "some", "most": 3, "distinct": "day"}}}],
        "fields": {"day": {"type": "date", "like": "31 Dec 2026"}, "pay": {"type": "amount", "like": "1234", "sum_at_least": "9"}}}),
    );
    let cause = |row: &str| {
        let page = format!(r#"[["24 Oct 2026",5],{row}]"#);
        let pages = [plain(&[page.as_bytes()])];
        rig.shape.cause(&pages, rig.shape.pick(&pages).unwrap_err()).kind()
    };
    assert_eq!(
        [r#"["24 Okt 2026",5]"#, r#"["24 Nov 2026",1]"#, r#"["24 Nov 2026",null]"#].map(cause),
        ["unread", "total", "total"]
    );
}

#[test]
fn a_strings_json_gives_the_values_that_plain_json_gives() {
    for (mut field, value) in [
        (json!({"type": "name"}), "Ann Archer"),
        (json!({"type": "word", "take": ["Open"]}), "Open"),
        (json!({"type": "amount", "like": "1234.56"}), "1234.50"),
        (json!({"type": "date", "like": "2026-12-31"}), "2026-10-01"),
        (json!({"type": "date", "like": "1798675200000"}), "1798675200000"),
    ] {
        for (show, is_inner_first) in [(true, true), (true, false), (false, true)] {
            field["show"] = show.into();
            let (skeleton, page) = (json!(["{it}", "{owner}"]), json!([value, "17"]).to_string());
            let mut both = [(json!([{"{json}": skeleton}]), json!([page]).to_string()), (skeleton, page)];
            both.rotate_left(usize::from(!is_inner_first));
            let rig = Rig::new(
                json!({"link": "owner", "requests": both.each_ref().map(|it| json!({"json": it.0})),
                "fields": {"it": field, "owner": {"type": "id", "pattern": "[0-9]+", "show": show}}}),
            );
            let pages = both.each_ref().map(|it| plain(&[it.1.as_bytes()]));
            let fields = rig.honest(&pages).unwrap();
            assert_eq!(fields["it"][0].spelling, value);
            let relation = relation(
                rig.claim(&pages, &rig.compiled.shown(&fields)).unwrap(),
                &rig.compiled.texts(pages.to_vec()),
            );
            relation.verify(&CONTEXT, &prove(&relation, &[]).unwrap()).unwrap();
        }
    }
}

/// The rig fails a page that only the interpreter accepts, for which a prover's error would have no place.
#[test]
fn the_interpreter_refuses_the_spellings_that_no_reader_follows() {
    let plain = Rig::new(single(json!({"type": "amount", "like": "1234"})));
    plain.refuses(r#"["1\u0032"]"#, "/requests/0/json/0", Fault::Type);
    let quoted = Rig::new(json!({"fields": {"it": {"type": "name"}}, "requests": [{"cursor": "next",
        "json": [{"{json}": {"next": "{next}", "rows": ["{it}"]}}],
        "lists": {"/0/{json}/rows": {"take": "all", "most": 1, "end": {"cursor": true}}}}]}));
    let page = r#"["{\"next\":null,\"rows\":[\"Ann\"]}"]"#;
    quoted.accepts(page);
    quoted.refuses(&page.replace(r#"rows\""#, r"rows\u0022"), "/requests/0/json/0/{json}", Fault::Differs);
    quoted.refuses(
        &page.replace(r#"Ann\""#, r"Ann\u0022"),
        "/requests/0/json/0/{json}/rows/0",
        Fault::Differs,
    );
    quoted.refuses(&page.replace("null", r#"\"\""#), "/requests/0/json/0/{json}/next", Fault::Type);
}

fn payments(outer: Value) -> Rig {
    Rig::new(
        json!({"fields": {"tx": {"type": "id"}, "pay": {"type": "amount", "like": "1234", "sum_at_least": "9"}},
        "requests": [{"json": [[["{tx}", "{pay}"]]], "lists": {"": outer, "/0": {"take": "some", "most": 2, "distinct": "tx"}}}]}),
    )
}

#[test]
fn the_outer_row_is_picked_whose_inner_rows_qualify() {
    payments(json!({"take": "one"})).accepts("[[[1,2],[2,2]],[[3,9]]]");
}

#[test]
fn two_outer_rows_qualify_though_neither_is_the_best() {
    let mut shape = payments(json!({"take": "some", "most": 2})).text;
    shape["requests"][0]["lists"]["/0"]["most"] = 4.into();
    let rig = Rig::new(shape);
    let page = "[[[1,3],[2,3]],^[^[1,3],^[3,2]],^[^[2,3],^[4,2]]]";
    rig.marked(page).unwrap();
    assert!(rig.pick(&[page.replace('^', "").as_bytes()]).is_ok(), "a choice that exists was missed");
}

#[test]
fn a_row_in_another_currency_is_no_unread_row_in_any_order_of_its_keys() {
    let rig = Rig::new(
        json!({"requests": [{"json": [{"in": "USD", "has": "{funds}"}], "lists": {"": {"take": "one"}}}],
        "fields": {"funds": {"type": "amount", "like": "$1234", "at_least": "9"}}}),
    );
    let cause = |row: &str| {
        let page = format!(r#"[{{"in":"USD","has":"$5"}},{row}]"#);
        let pages = [plain(&[page.as_bytes()])];
        rig.shape.cause(&pages, rig.shape.pick(&pages).unwrap_err()).kind()
    };
    let rows = [r#"{"has":"€50","in":"EUR"}"#, r#"{"in":"EUR","has":"€50"}"#, r#"{"has":"€50","in":"USD"}"#];
    assert_eq!(rows.map(cause), ["no_row", "no_row", "unread"]);
}

#[test]
fn no_other_text_can_be_shown_for_an_escape_in_a_strings_json() {
    let rig = Rig::new(json!({"fields": {"it": {"type": "name", "show": true}},
        "requests": [{"json": [{"{json}": ["{it}"]}]}]}));
    for texts in [[r#"A\\\"b"#, "A\u{722}b"], [r"A\\\/b", "A\u{72f}b"]] {
        for (own, stated) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let page = format!(r#"["[\"{}\"]"]"#, texts[own]);
            let pages = vec![plain(&[page.as_bytes()])];
            let claim =
                rig.claim(&pages, &[("it".to_owned(), vec![texts[stated].to_owned()])].into()).unwrap();
            let holds = claim.reading.interpret(&rig.compiled.texts(pages), &[]).is_ok();
            assert_eq!(holds, own == stated, "{page} as {}", texts[stated]);
        }
    }
}

#[test]
fn a_link_is_no_mask_and_no_repeated_digit() {
    let rig = Rig::new(json!({"link": "it", "fields": {"it": {"type": "id", "pattern": "[0-9A-Za-z*-]+"}},
        "requests": [{"json": ["{it}"]}]}));
    for shared in ["99999999", r#""0000-0000""#, r#""4111XXXX1111""#, r#""4111xx\u0078x1111""#, r#""*1234""#]
    {
        rig.refuses(&format!("[{shared}]"), "/fields/it", Fault::Masked);
    }
    for own in ["99999998", "111", r#""Maxx-xx1""#, r#""ann""#] {
        rig.accepts(&format!("[{own}]"));
    }
}

/// Whether two requests are linked by `id`, after checking that the readers agree with the interpreter.
fn links(field: serde_json::Value, id: &str) -> bool {
    let rig = Rig::new(json!({"link": "it", "fields": {"it": field},
        "requests": [{"json": ["{it}"]}, {"json": ["{it}"]}]}));
    let page = json!([id]).to_string();
    let pages = vec![plain(&[page.as_bytes()]); 2];
    let claim = rig.claim(&pages, &Default::default()).unwrap();
    let is_read = rig.shape.read(&pages, &[]).is_ok();
    assert_eq!(claim.reading.interpret(&rig.compiled.texts(pages), &[]).is_ok(), is_read, "{id}");
    is_read
}

#[test]
fn no_word_and_no_placeholder_with_a_prefix_links_two_requests() {
    let loose = json!({"type": "id", "pattern": "[0-9A-Za-z#/_-]+"});
    for shared in
        ["unknown", "N/A", "null", "0", "c-000", "c-0000000000", "c-9999999999", "XXX-XX-1234", "####1234"]
    {
        assert!(!links(loose.clone(), shared), "{shared}");
    }
    for own in ["c-0000000001", "c-9999999998", "7", "carla77", "#1234"] {
        assert!(links(loose.clone(), own), "{own}");
    }
}

#[test]
fn a_link_that_can_pair_nobody_may_repeat_one_digit() {
    assert!(links(json!({"type": "id", "pattern": "c-[0-9]+", "unique": true}), "c-1111"));
    assert!(!links(json!({"type": "id", "pattern": "c-[0-9]+"}), "c-1111"));
}

#[test]
fn a_link_needs_no_digit_if_it_is_a_code_or_is_declared_unique() {
    let code = json!({"type": "id", "pattern": "cus_[0-9A-Za-z]{14}"});
    assert!(links(code.clone(), "cus_NffrFeUfNVqHib"));
    assert!(!links(code, "cus_00000000000000"));
    assert!(links(json!({"type": "id", "pattern": "[a-z]+", "unique": true}), "ann"));

    let words = json!({"link": "it", "fields": {"it": {"type": "id", "pattern": "[a-z]+"}},
        "requests": vec![json!({"content_type": "application/json", "json": ["{it}"]}); 2]});
    assert!(Shape::parse(&words.to_string()).unwrap().check_link().unwrap_err().cause.contains("unique"));
}

#[test]
fn a_total_between_two_bounds_needs_distinct_rows() {
    let request = json!({"content_type": "application/json", "json": ["{it}"],
        "lists": {"": {"take": "all", "most": 4, "end": {"fewer_than": 9}}}});
    let parse = |least: &str| {
        let field = json!({"type": "amount", "like": "1234", "sum_at_least": least, "sum_at_most": "20000"});
        Shape::parse(&json!({"requests": [request], "fields": {"it": field}}).to_string())
    };
    assert!(parse("9000").unwrap_err().cause.contains("distinct"));
    parse("-9000").unwrap();
}
