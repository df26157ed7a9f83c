//! What stands beside a field in JSON: each refusal of a prover and of a verifier, and its honest twin.

use super::*;

fn fetched(version: u32, fields: &Value, neighbours: &Value, body: &str) -> Loan {
    let request = json!({"url": "https://harbor.test/", "fields": fields, "neighbours": neighbours});
    let mut loan = Loan::new(json!({"version": version, "requests": [request]}));
    let content_type = if body.starts_with('<') { "text/html" } else { "application/json" };
    loan.fetch((get("/", "", "").0, page(content_type, body)));
    loan
}

/// Checks that `honest` pages prove, and that for each of `misleading` the prover refuses with these words, and so
/// does the verifier when the page is disclosed.
fn judge(fields: Value, neighbours: Value, honest: &[&str], misleading: &[(&str, &str)]) {
    for body in honest {
        fetched(2, &fields, &neighbours, body).prove().unwrap_or_else(|error| panic!("{body}: {error}"));
    }
    for (body, words) in misleading {
        refused(fetched(2, &fields, &neighbours, body).prove(), Kind::Selector, words);
        refused(fetched(2, &fields, &neighbours, body).lie(), Kind::Selector, words);
    }
}

/// The body as the lender sees it.
fn disclosed(mut loan: Loan) -> String {
    String::from_utf8_lossy(&loan.prove().unwrap().views[0].body.text.bytes).replace('\0', "_")
}

pub(super) fn debt() -> Value {
    json!({"debt": {"select": "$.loans[*].owed", "sum": true, "at_most": "1000"}})
}

#[test]
fn a_member_that_the_author_never_saw_is_refused_by_name() {
    judge(
        debt(),
        json!({"/id": "any", "/loans/*/no": "any", "/links/self": "any"}),
        &[
            r#"{"id":7,"loans":[{"no":1,"owed":5},{"owed":6}],"links":{"self":"/"}}"#,
            r#"{"loans":[],"links":null}"#,
        ],
        &[
            (r#"{"loans":[],"error":"timeout"}"#, "/error"),
            (r#"{"loans":[{"owed":5},{"owed":6,"unit":"k"}]}"#, "/loans/*/unit"),
            (r#"{"loans":[],"links":{"self":"/","later":"/2"}}"#, "/links/later"),
            (r#"{"loans":[],"links":"/2"}"#, "/links"),
            (r#"{"loans":[],"links":[{"self":"/"}]}"#, "/links/*"),
            (r#"{"loans":[],"links/self":1}"#, "/links~1self"),
        ],
    );
    let hiding = r#"{"«no»":"«timeout»","loans":[]}"#;
    refused(fetched(2, &debt(), &json!({"/id": "any"}), hiding).lie(), Kind::Disclosure, "hides the key");
}

#[test]
fn a_neighbour_keeps_to_its_listed_values() {
    let neighbours = json!({"/more": [false], "/errors": [[], null], "/page/total": {"count": "/loans"}});
    judge(
        debt(),
        neighbours.clone(),
        &[
            r#"{"loans":[{"owed":5}],"more":false,"errors":[ ],"page":{"total":1}}"#,
            r#"{"page":{"total":"0"},"m\u006fre":false,"loans":[]}"#,
        ],
        &[
            (r#"{"loans":[],"more":true,"page":{"total":0}}"#, "/more is none of [false]"),
            (r#"{"loans":[],"more":"false","page":{"total":0}}"#, "/more is none"),
            (r#"{"loans":[],"more":false,"more":true,"page":{"total":0}}"#, "/more is none"),
            (r#"{"loans":[],"more":false,"errors":[1],"page":{"total":0}}"#, "/errors is none"),
            (r#"{"loans":[],"more":false,"page":{"total":3}}"#, "/page/total isn't 0"),
            (r#"{"loans":[],"page":{"total":0}}"#, "nothing at /more"),
            (r#"{"loans":[],"more":false,"page":null}"#, "nothing at /page/total"),
        ],
    );
    let hiding = r#"{"loans":[],"more":«12345»,"page":{"total":0}}"#;
    refused(fetched(2, &debt(), &neighbours, hiding).lie(), Kind::Selector, "/more is none");
}

#[test]
fn a_renamed_value_proves_no_absence() {
    let fields = json!({"fees": {"select": "$.rows[?@.kind=='FEE'].sum", "all": true}});
    let kinds = json!({"/rows/*/kind": ["FEE", "PAY", "ATM", "Prêt"], "/rows/~others": "any"});
    let honest = r#"{"rows":[{"kind":"PAY","sum":1,"memo":"x"},{"kind":"ATM"}]}"#;
    let escaped = r#"{"rows":[{"kind":"Pr\u00eat"},{"kind":"Prêt"},{"kind":"FEE","sum":2}]}"#;
    let renamed = [(r#"{"rows":[{"kind":"CHG"}]}"#, "is none"), (r#"{"rows":[{"kind":null}]}"#, "is none")];
    judge(fields.clone(), kinds.clone(), &[honest, escaped], &renamed);
    judge(fields.clone(), json!({}), &[], &[(honest, "/rows/*/kind")]);
    let hiding = r#"{"rows":[{"kind":"«CHG»"}]}"#;
    refused(fetched(2, &fields, &kinds, hiding).lie(), Kind::Disclosure, UNPROVED);
    let seen = disclosed(fetched(2, &fields, &kinds, honest));
    assert_eq!(seen, r#"{"rows":[{"kind":"___","___":_,"____":"_"},{"kind":"___"}]}"#);
    let told = report(fetched(2, &fields, &kinds, honest).prove())["also_shown"].to_string();
    assert!(told.contains("/rows/*/kind is one of"), "{told}");
}

#[test]
fn a_renamed_value_passes_no_test_of_inequality() {
    let fields = json!({"funds": {"select": "$[?@.side!='DEBIT'].sum", "at_least": "5"}});
    let renamed = [(r#"[{"side":"DR","sum":9}]"#, "/*/side is none")];
    judge(fields, json!({"/*/side": ["CREDIT", "DEBIT"]}), &[r#"[{"side":"CREDIT","sum":9}]"#], &renamed);
}

#[test]
fn only_a_test_of_the_fields_own_row_accounts_for_a_member() {
    let fields = json!({
        "cash": {"select": "$.all[?@.kind=='CASH'].sum.value", "at_least": "5"},
        "fund": {"select": "$.all[?@.kind=='FUND' && @.sum.unit=='USD'].sum.value", "at_least": "5"}
    });
    let page = |unit| {
        json!({"all": [{"kind": "CASH", "sum": {"value": 9, "unit": unit}}, {"kind": "FUND", "sum": {"value": 9, "unit": "USD"}}]})
            .to_string()
    };
    judge(fields.clone(), json!({}), &[], &[(&page("MXN"), "/all/*/sum/unit")]);
    judge(fields, json!({"/all/*/sum/unit": ["USD"]}), &[&page("USD")], &[(&page("MXN"), "is none")]);
}

#[test]
fn rows_that_are_not_meant_are_neither_judged_nor_shown() {
    let body = r#"{"all":[{"sum":9,"unit":"USD"},{"sum":1,"unit":"MXN","note":0}]}"#;
    for field in [json!({"select": "$.all[*].sum", "any": true}), json!({"select": "/all/0/sum"})] {
        let seen = disclosed(fetched(
            2,
            &json!({"a": field}),
            &json!({"/all/*/unit": ["USD"], "/all/~others": "any"}),
            body,
        ));
        assert!(seen.contains("USD") && !seen.contains("MXN") && !seen.contains("note"), "{seen}");
    }
}

#[test]
fn a_wildcard_hides_keys_but_covers_neither_a_named_one_nor_a_lists_neighbour() {
    let fields = json!({"a": {"select": "/by/main"}});
    let neighbours = json!({"/by/*": "any", "/by/late": [false, null]});
    let seen = disclosed(fetched(2, &fields, &neighbours, r#"{"by":{"4711":2,"main":1,"0815":3}}"#));
    assert!(!seen.contains("4711") && !seen.contains("0815"), "{seen}");
    let hiding = r#"{"by":{"«late»":«true»,"main":1}}"#;
    refused(fetched(2, &fields, &neighbours, hiding).lie(), Kind::Disclosure, UNPROVED);
    judge(debt(), json!({"/*": "any"}), &[], &[(r#"{"loans":[],"more":true}"#, "/more")]);
}

#[test]
fn a_long_neighbour_keeps_its_punctuation_hidden_and_hides_no_member() {
    let fields = json!({"a": {"select": "/sum"}});
    let neighbours = json!({"/rows": "any"});
    let rows = vec![r#"{"memo":"]\"}","n":[1]}"#; 100].join(",");
    let seen = disclosed(fetched(2, &fields, &neighbours, &format!(r#"{{"sum":1,"rows":[{rows}]}}"#)));
    assert_eq!(seen, format!(r#"{{"sum":1,"rows":[{}]}}"#, "_".repeat(rows.len())));
    let hiding = format!(r#"{{"sum":1,"rows":[«{rows}],"debit":[1»]}}"#);
    refused(fetched(2, &fields, &neighbours, &hiding).lie(), Kind::Disclosure, UNPROVED);
}

#[test]
fn the_other_items_of_an_array_are_neighbours_of_one_that_is_taken_by_its_index() {
    let cell = json!({"a": {"select": "$.rows[*][-1]", "all": true, "at_least": "5"}});
    let debit = r#"{"rows":[["May","CR",6],["June","DR",6]]}"#;
    judge(cell.clone(), json!({}), &[], &[(debit, "/rows/*/0, /rows/*/1")]);
    let decided = json!({"/rows/*/1": ["CR"], "/rows/*/*": "any"});
    let misleading = [(debit, "/rows/*/1 is none"), (r#"{"rows":[[6]]}"#, "nothing at /rows/*/1")];
    judge(cell, decided, &[r#"{"rows":[[ "May", "CR", 6 ]]}"#], &misleading);

    let filtered = json!({"a": {"select": "$[?@[0]=='FEE'][1]", "all": true}});
    let misleading = [(r#"[["CHG",1]]"#, "/*/0 is none")];
    judge(
        filtered,
        json!({"/*/0": ["FEE", "PAY"], "/~others": "any"}),
        &[r#"[["PAY",1,2],["FEE",1]]"#],
        &misleading,
    );

    let first = json!({"a": {"select": "$[0][*]", "all": true}});
    let misleading = [(r#"[[1],{"more":true}]"#, "/1/more is none"), (r#"[[1],{"more":false},{}]"#, "/2")];
    judge(first, json!({"/1/more": [false]}), &[r#"[[1],{"more":false}]"#], &misleading);
}

#[test]
fn json_inside_a_string_or_html_has_neighbours_too() {
    let in_string = |unit| json!({"data": json!({"sum": 9, "unit": unit}).to_string()}).to_string();
    let neighbours = json!({"/data >> /unit": ["USD", "EUR"]});
    let fields = json!({"a": {"select": "/data >> /sum"}});
    judge(fields, neighbours, &[&in_string("EUR")], &[(&in_string("MXN"), "/data >> /unit is none")]);
    let in_html = |rest| format!("<p id=s data-x='{{&quot;sum&quot;:9{rest}}}'></p></html>");
    let fields = json!({"a": {"select": "#s >> @data-x >> /sum"}});
    let misleading = [(&*in_html(r#","debit":1"#), "#s >> @data-x >> /debit")];
    judge(fields, json!({"#s >> @data-x >> /id": "any"}), &[&in_html(r#","id":1"#)], &misleading);
}

#[test]
fn only_version_2_calls_a_list_whole() {
    let scope = |version| {
        report(fetched(version, &debt(), &json!({}), r#"{"loans":[]}"#).prove())["findings"][0]["scope"]
            .clone()
    };
    assert_eq!([scope(1), scope(2)], ["the total of 0 on this page", "the total of 0"]);
}

#[test]
fn a_filter_on_a_word_skips_no_row_for_a_value_of_another_kind() {
    let total = |test| json!({"a": {"select": format!("$[?@.s{test}].owed"), "sum": true, "at_most": "9"}});
    let others = || json!({"/~others": "any"});
    let row = |value| format!(r#"[{{"s":{value},"owed":1}}]"#);
    for (test, honest, misleading) in [
        ("==true", &["true", "false"][..], &["null", "1000"][..]),
        ("==null", &["null", "\"May\"", "5", "[1]"], &["\"\"", "false", "0", "{}", "[]"]),
    ] {
        honest.iter().for_each(|value| judge(total(test), others(), &[&row(value)], &[]));
        misleading.iter().for_each(|value| judge(total(test), others(), &[], &[(&row(value), "/*/s")]));
    }
    judge(total("==true"), json!({"/~others": "any", "/*/s": [true, false, null]}), &[&row(&"null")], &[]);
    refused(fetched(2, &total("==true"), &others(), &row(&"«1000»")).lie(), Kind::Disclosure, UNPROVED);
    refused(fetched(2, &total("==null"), &others(), &row(&"«false»")).lie(), Kind::Disclosure, UNPROVED);
    judge(total("!=null"), others(), &[], &[(&row(&"\"DR\""), "/*/s")]);
    judge(
        total("!=null"),
        json!({"/~others": "any", "/*/s": ["CR", null]}),
        &[&row(&"\"CR\""), &row(&"null")],
        &[],
    );
}

#[test]
fn the_keys_of_rows_need_a_decision() {
    let summed = json!({"a": {"select": "$.by.*", "sum": true, "item": "/~keys", "at_least": "5"}});
    for fields in [summed, json!({"a": {"select": "$.by.*", "any": true, "at_least": "5"}})] {
        let (dollars, yen) = (r#"{"by":{"USD":6}}"#, r#"{"by":{"JPY":6}}"#);
        judge(
            fields.clone(),
            json!({}),
            &[],
            &[(dollars, if fields["a"]["any"] == true { "/by/~keys" } else { "\"item\"" })],
        );
        judge(fields, json!({"/by/~keys": ["USD"]}), &[dollars], &[(yen, "/by/~keys is none")]);
    }
}

#[test]
fn an_object_and_an_array_do_not_stand_in_for_each_other() {
    let (array, object) = (r#"{"loans":[]}"#, r#"{"loans":{ }}"#);
    judge(debt(), json!({}), &[array], &[(object, "/loans/~keys")]);
    let (keyed, unkeyed) = (r#"{"loans":{"USD":{"owed":1}}}"#, r#"{"loans":[{"owed":1}]}"#);
    judge(debt(), json!({"/loans/~keys": "any"}), &[array, object, keyed, unkeyed], &[]);
    judge(debt(), json!({"/loans/~keys": ["USD"]}), &[array, object, keyed], &[(unkeyed, "an array there")]);
    let nested = json!({"a": {"select": "$[*].parts[*]", "sum": true, "at_most": "9"}});
    let misleading = [(r#"[{"parts":[1]},{"parts":{}}]"#, "/*/parts/~keys")];
    judge(nested, json!({}), &[r#"[{"parts":[1]},{"parts":[]}]"#], &misleading);
}

#[test]
fn a_container_beside_an_indexed_scalar_is_a_neighbour() {
    let misleading = [(r#"[6,{"side":"DR"}]"#, "/1/side is none"), (r#"[6,{"side":"CR"},["DR"]]"#, "/2")];
    judge(json!({"a": {"select": "/0"}}), json!({"/1/side": ["CR"]}), &[r#"[6,{"side":"CR"}]"#], &misleading);
}

#[test]
fn with_no_row_of_a_kind_there_is_nothing_in_its_lists() {
    let fields = json!({"a": {"select": "$[?@.k=='LOAN'].parts[*]", "sum": true, "at_most": "9"}});
    let misleading = [
        (r#"[{"k":"LOAN"}]"#, "has no"),
        (r#"[{"k":"LOAN","parts":null}]"#, "has no"),
        (r#"[{"k":"L"}]"#, "is none"),
    ];
    judge(
        fields,
        json!({"/*/k": ["LOAN", "CASH"], "/~others": "any"}),
        &[r#"[{"k":"CASH"}]"#, "[]"],
        &misleading,
    );
}

#[test]
fn a_column_that_is_taken_by_its_position_is_held_in_that_position() {
    for (select, column, cell, place) in [
        ("$.rows[*][1]", "@", "@", "/columns/1"),
        ("$.rows[*][-2]", "@", "@", "/columns/1"),
        ("$.rows[*][1].v", r#"{"name":@}"#, r#"{"v":@}"#, "/columns/1/name"),
    ] {
        let of = |names: [&str; 3], cells: [u32; 3]| {
            let columns = names.map(|name| column.replace('@', &format!("{name:?}"))).join(",");
            let cells = cells.map(|amount| cell.replace('@', &amount.to_string())).join(",");
            format!(r#"{{"columns":[{columns}],"rows":[[{cells}]]}}"#)
        };
        let (own, moved) = (of(["no", "owed", "paid"], [1, 5, 9]), of(["no", "paid", "owed"], [1, 5, 50000]));
        let fields = json!({"a": {"select": select, "sum": true, "at_most": "900"}});
        let mut neighbours = json!({place: ["owed"], place.replace('1', "*"): ["no", "owed", "paid"]});
        let free: &[&str] = if cell == "@" { &["/rows/*/0", "/rows/*/2"] } else { &["/rows/*/~others"] };
        free.iter().for_each(|&other| neighbours[other] = json!("any"));
        judge(fields, neighbours, &[&own], &[(&moved, place)]);
    }
}

#[test]
fn a_row_that_no_field_means_needs_the_authors_word() {
    let row = |name, value| format!(r#"{{"name":"{name}","value":"{value}"}}"#);
    let [balance, dollars, pesos, debit] =
        [("balance", "9"), ("unit", "USD"), ("unit", "MXN"), ("side", "DR")]
            .map(|(name, value)| row(name, value));
    let page = |rows: &[&str]| format!("[{}]", rows.join(","));
    let funds = json!({"select": "$[?@.name=='balance'].value", "at_least": "5"});
    let alone = json!({"a": funds});
    judge(alone.clone(), json!({}), &[&page(&[&balance])], &[(&page(&[&balance, &pesos]), "/~others")]);
    judge(alone.clone(), json!({"/~others": "any"}), &[&page(&[&debit, &balance])], &[]);
    let named = json!({"/~others": "any", "/*/name": ["balance", "unit"]});
    judge(alone, named, &[&page(&[&balance, &dollars])], &[(&page(&[&balance, &debit]), "/*/name is none")]);

    let both = json!({"a": funds, "b": {"select": "$[?@.name=='unit'].value", "equals": "USD"}});
    let misleading = [(&*page(&[&balance, &dollars, &debit]), "allows none at /~others")];
    judge(both.clone(), json!({"/~others": [null]}), &[&page(&[&dollars, &balance])], &misleading);
    let hiding = page(&[&balance, &dollars, r#"{"name":"«side»","value":"«DR»"}"#]);
    refused(fetched(2, &both, &json!({}), &hiding).lie(), Kind::Selector, "/~others");

    let split = r#"[{"sum":9},{"unit":"MXN"}]"#;
    for field in [json!({"select": "/0/sum"}), json!({"select": "$[*].sum", "any": true})] {
        judge(json!({"a": field}), json!({}), &[r#"[{"sum":9}]"#], &[(split, "/~others")]);
    }
    let picked = json!({"a": {"select": "$[*].value", "any": true, "at_least": "5"}});
    let beside_unit = [(&*page(&[&balance, &pesos]), "/~others")];
    judge(picked, json!({"/*/name": ["balance"]}), &[&page(&[&balance])], &beside_unit);
    let held = [(split, "/1/unit is none")];
    judge(
        json!({"a": {"select": "/0/sum"}}),
        json!({"/1/unit": ["USD"]}),
        &[r#"[{"sum":9},{"unit":"USD"}]"#],
        &held,
    );
}

#[test]
fn nothing_is_absent_from_an_empty_object_but_on_the_authors_word() {
    let fields = json!({"a": {"select": "/who/overdraft", "optional": true}});
    let (real, empty) = (r#"{"who":{"id":7}}"#, r#"{"who":{ }}"#);
    judge(fields.clone(), json!({"/who/id": "any"}), &[real], &[(empty, "/who/~empty")]);
    judge(fields.clone(), json!({"/who/id": "any", "/who/~empty": "any"}), &[real, empty], &[]);
}

#[test]
fn a_list_whose_items_are_held_to_something_has_items() {
    let page = |rest: &str| format!(r#"{{"loans":[]{rest}}}"#);
    let emptied = [r#","from":[]"#, r#","from":{}"#, r#","from":null"#, ""].map(page);
    let emptied = emptied.each_ref().map(String::as_str);
    let honest = page(r#","from":[{"state":"ok"}]"#);
    judge(debt(), json!({"/from/*/state": ["ok"]}), &[&honest], &emptied.map(|it| (it, "/from")));
    judge(
        debt(),
        json!({"/from/*": ["ok"]}),
        &[&page(r#","from":["ok"]"#)],
        &emptied.map(|it| (it, "/from")),
    );
    judge(debt(), json!({"/from/*/state": ["ok"], "/from/~empty": "any"}), &emptied, &[]);
    judge(debt(), json!({"/from/*/id": "any", "/loans/*/unit": ["USD"]}), &emptied, &[]);
    let none_down = json!({"a": {"select": "$.from[?@.state=='down'].id", "optional": true}});
    let mut decided = json!({"/loans": "any", "/from/*/state": ["ok", "down"], "/from/~others": "any"});
    judge(none_down.clone(), decided.clone(), &[&honest], &[(emptied[0], "/from/~empty")]);
    decided["/from/~empty"] = json!("any");
    judge(none_down, decided, &[&honest, emptied[0]], &[]);
    let nested = json!({"/loans/*/checks/*": [true]});
    let unchecked =
        [(r#"{"loans":[{"owed":1,"checks":[]}]}"#, "~empty"), (r#"{"loans":[{"owed":1}]}"#, "nothing at")];
    judge(debt(), nested, &[&page(""), r#"{"loans":[{"owed":1,"checks":[true]}]}"#], &unchecked);
}

#[test]
fn an_upper_bound_on_one_match_says_or_proves_that_it_is_the_only_one() {
    let debt = |more: &str| json!({"a": {"select": "$.loans[*].owed", "at_most": "9", more: true}});
    let (alone, paged) = (r#"{"loans":[{"owed":1}]}"#, r#"{"loans":[{"owed":1}],"next":"/2"}"#);
    let only = json!({"a": {"select": "$.loans[*].owed", "at_most": "9"}});
    let unread = (r#"{"loans":[{"owed":1},{"id":2}]}"#, "has no");
    judge(only.clone(), json!({"/loans/*/id": "any"}), &[alone], &[(paged, "next one"), unread]);
    let open = json!({"/next": "any"});
    for (version, fields, body, scope) in [
        (2, only.clone(), alone, "the only match"),
        (2, json!({"a": {"select": "/loans/0/owed", "at_most": "9"}}), alone, "one item, by its position"),
        (1, only, paged, "the only match on this page"),
        (2, debt("partial"), paged, "the only match, in a list that may go on"),
        (2, debt("any"), paged, "1 of 1, picked by the borrower, in a list that may go on"),
    ] {
        let open = if version == 2 { open.clone() } else { json!({}) };
        assert_eq!(report(fetched(version, &fields, &open, body).prove())["findings"][0]["scope"], scope);
    }
}

#[test]
fn a_last_item_a_missing_one_and_a_lone_row_need_the_whole_list() {
    let (none, one) = (r#"{"rows":[]"#, r#"{"rows":[{"a":1}]"#);
    for (field, start) in [
        (json!({"select": "$.rows[-1].a", "at_least": "1"}), one),
        (json!({"select": "/rows/0", "optional": true}), none),
        (json!({"select": "$.rows[*].a", "equals": "1"}), one),
    ] {
        let fields = json!({"a": field, "id": {"select": "/id"}});
        let [whole, paged] = ["null", "\"/2\""].map(|next| format!(r#"{start},"id":7,"next":{next}}}"#));
        judge(fields.clone(), json!({"/next": [null]}), &[&whole], &[(&paged, "/next is none")]);
        judge(fields, json!({}), &[], &[(&paged, "next one")]);
    }
}

#[test]
fn a_proof_of_version_1_says_what_its_template_leaves_untested() {
    let cautions =
        |version, fields| fetched(version, &fields, &json!({}), r#"{"a":9}"#).prove().unwrap().cautions();
    let bound = json!({"a": {"select": "/a", "at_least": "5"}});
    assert!(cautions(1, bound.clone()).concat().contains("version 1"));
    for others in [cautions(2, bound), cautions(1, json!({"a": {"select": "/a"}}))] {
        assert!(matches!(&others[..], [only] if only.contains("its selectors don't name")), "{others:?}");
    }
}

#[test]
fn a_null_on_the_way_to_a_tested_place_counts_as_its_value() {
    let fields =
        json!({"a": {"select": "$.loans[?@.status.code=='OPEN'].owed", "sum": true, "at_most": "1000"}});
    let of = |row: &str| format!(r#"{{"loans":[{{"status":{{"code":"OPEN"}},"owed":1}},{row}]}}"#);
    let decided = |codes: Value| json!({"/loans/*/status/code": codes, "/loans/~others": "any"});
    let [repaid, lost, unknown] =
        [r#"{"status":{"code":"PAID"}}"#, "null", r#"{"status":null,"owed":9999}"#].map(of);
    let words = "/loans/*/status/code is none";
    judge(fields.clone(), decided(json!(["OPEN", "PAID"])), &[&repaid], &[(&lost, words), (&unknown, words)]);
    judge(fields, decided(json!(["OPEN", "PAID", null])), &[&unknown], &[]);
}

#[test]
fn the_default_pick_is_a_row_that_meets_all_of_the_template() {
    let fields = json!({"a": {"select": "$.all[*].n", "any": true, "at_least": "5"}});
    let neighbours = json!({"/all/*/unit": ["USD"], "/all/~others": "any"});
    let of = |unit: &str| {
        format!(r#"{{"all":[{{"n":9,"unit":"EUR"}},{{"n":1,"unit":"USD"}},{{"n":9,"unit":"{unit}"}}]}}"#)
    };
    assert!(fetched(2, &fields, &neighbours, &of("USD")).prove().is_ok());
    refused(fetched(2, &fields, &neighbours, &of("MXN")).prove(), Kind::Selector, "/all/*/unit");
    let first = Choices { picks: [("a".to_owned(), 0)].into(), ..Choices::default() };
    assert!(fetched(2, &fields, &neighbours, &of("USD")).honest_proof(&first).is_err());
}

#[test]
fn a_decision_holds_wherever_it_stands_in_what_the_fields_read() {
    let least = |select: &str| json!({"a": {"select": select, "at_least": "5"}});
    let shown =
        |select: &str| json!({"a": {"select": select, "all": select.contains('*'), "members": "any"}});
    let rows = r#"{"r":[{"n":6,"c":"USD"}]}"#;
    for (fields, neighbours, page) in [
        (least("/r/0/n"), json!({"/r/0/c": ["USD"], "/r/*/c": ["USD", "MXN"]}), rows),
        (least("$.r[*].n"), json!({"/r/0/c": ["USD"], "/r/*/c": "any"}), rows),
        (least("/r/0/0"), json!({"/r/0/1": ["USD"], "/r/*/1": "any"}), r#"{"r":[[6,"USD"]]}"#),
        (
            least("$.r[?@.k=='sum'].v"),
            json!({"/r/1/v": ["USD"], "/r/~others": "any"}),
            r#"{"r":[{"k":"sum","v":6},{"k":"unit","v":"USD"}]}"#,
        ),
        (
            least("$.r.*.n"),
            json!({"/r/car/c": ["USD"], "/r/*/c": "any", "/r/~keys": "any"}),
            r#"{"r":{"car":{"n":6,"c":"USD"}}}"#,
        ),
        (
            least("/r/0/in/n"),
            json!({"/r/0/in/c": ["USD"], "/r/*/in/c": "any"}),
            r#"{"r":[{"in":{"n":6,"c":"USD"}}]}"#,
        ),
        (least("/r/n"), json!({"/r/~keys": ["n", "USD"], "/r/*": "any"}), r#"{"r":{"n":6,"USD":1}}"#),
        (shown("/r"), json!({"/r/*/c": ["USD"]}), rows),
        (shown("/r/0"), json!({"/r/*/c": ["USD"]}), rows),
        (shown("$.r[*]"), json!({"/r/*/c": ["USD"]}), rows),
        (shown("$.r[*]"), json!({"/r/*": ["USD"]}), r#"{"r":["USD"]}"#),
    ] {
        judge(fields, neighbours, &[page], &[(&page.replace("USD", "MXN"), "is none of")]);
    }
    let neighbours = json!({"/r/1/c": ["USD"], "/r/*/c": "any"});
    judge(least("$.r[*].n"), neighbours, &[], &[(rows, "nothing at /r/1/c")]);
}

#[test]
fn a_long_neighbour_keeps_to_the_grammar_and_hides_all_but_one_deep_bracket() {
    let (fields, neighbours) = (json!({"a": {"select": "/a"}}), json!({"/z": "any"}));
    let of = |item: &str| format!(r#"{{"a":1,"z":[{}{item}]}}"#, "0,".repeat(600));
    for (item, brackets) in [("[[[1]]]", 1), ("[[[[[[1]]]]]]", 2), ("[[[[[[[1]]]]]]]", 8)] {
        assert_eq!(disclosed(fetched(2, &fields, &neighbours, &of(item))).matches('[').count(), brackets);
    }
    judge(fields.clone(), neighbours.clone(), &[], &[(&of("[1,]"), "isn't JSON")]);
    let hiding = of("[1,]»").replacen('[', "[«", 1);
    refused(fetched(2, &fields, &neighbours, &hiding).lie(), Kind::Disclosure, "doesn't establish");
}

#[test]
fn a_decision_about_json_that_no_field_reads_is_refused() {
    let page = r#"{"n":6,"meta":"{\"c\":\"USD\"}"}"#;
    let mut fields = json!({"a": {"select": "/n", "at_least": "5"}});
    let neighbours = json!({"/meta": "any", "/meta >> /c": ["USD"]});
    judge(fields.clone(), neighbours.clone(), &[], &[(page, "no field searches the JSON at /meta >> /c")]);
    fields["b"] = json!({"select": "/meta >> /c"});
    judge(fields, neighbours, &[page], &[(&page.replace("USD", "MXN"), "is none of")]);
    let fields = json!({"a": {"select": "$.r[*].d >> /n", "sum": true, "at_most": "5"}});
    judge(fields, json!({"/r/*/d >> /c": ["USD"]}), &[r#"{"r":[]}"#], &[]);
    // A field that finds no JSON to search excuses only the decisions about its own.
    let fields = json!({"a": {"select": "$.r[*].d >> /n", "sum": true, "at_most": "5"}});
    let neighbours = json!({"/meta": "any", "/meta >> /c": ["USD"]});
    judge(fields, neighbours, &[], &[(r#"{"r":[],"meta":"{}"}"#, "no field searches the JSON at /meta")]);
    let body = |decision| fetched(2, &json!({"a": {"select": "body"}}), &json!({"/more": decision}), "{}");
    assert!(
        body(json!([false])).template.check_rules().unwrap_err().to_string().contains("would go unchecked")
    );
    assert!(body(json!("any")).template.check_rules().is_ok());
}

#[test]
fn an_empty_list_is_refused_wherever_the_author_refuses_it() {
    let [none, one] = [r#"{"loans":[]}"#, r#"{"loans":[{"owed":5}]}"#];
    for field in [
        json!({"sum": true, "at_most": "9"}),
        json!({"all": true, "optional": true, "at_most": "9"}),
        json!({"all": true, "optional": true}),
    ] {
        let mut fields = json!({"a": field});
        fields["a"]["select"] = json!("$.loans[*].owed");
        judge(fields.clone(), json!({"/loans/~empty": [null]}), &[one], &[(none, "/loans/~empty")]);
        judge(fields, json!({"/loans/~empty": "any"}), &[one, none], &[]);
    }
    let neighbours = json!({"/from/*": "any", "/from/~empty": [null]});
    let of = |from: &str| format!(r#"{{"loans":[]{from}}}"#);
    let empty = [r#","from":[]"#, r#","from":{}"#, r#","from":null"#, ""].map(of);
    judge(
        debt(),
        neighbours,
        &[&of(r#","from":[1]"#)],
        &empty.each_ref().map(|it| (&it[..], "/from/~empty")),
    );
}

#[test]
fn of_rows_that_can_be_shown_only_the_picked_one_is_held_to_the_decisions() {
    let fields = json!({"a": {"select": "$.r[*]", "any": true, "members": "any"}});
    let neighbours = json!({"/r/*/c": ["USD"], "/r/~others": "any"});
    let [mixed, pesos] = [r#"{"r":[{"c":"MXN"},{"c":"USD"}]}"#, r#"{"r":[{"c":"MXN"},{"c":"MXN"}]}"#];
    judge(fields.clone(), neighbours.clone(), &[mixed], &[(pesos, "is none of")]);
    refused(fetched(2, &fields, &neighbours, mixed).lie(), Kind::Selector, "is none of");
}

#[test]
fn a_members_own_place_leaves_the_decisions_under_a_wildcard_in_force() {
    let shown = |select: &str| json!({"a": {"select": select, "members": "any"}});
    let least = |select: &str| json!({"a": {"select": select, "at_least": "5"}});
    let mut two = shown("/r");
    two["b"] = json!({"select": "/r/0/k"});
    let mut filtered = shown("/r");
    filtered["b"] = json!({"select": "$.r[?@.k==1].k"});
    let rows = r#"{"r":[{"k":1,"c":"EUR"},{"k":2,"c":"USD"}]}"#;
    let either = json!({"/r/*/c": ["USD", "EUR"], "/r/~others": "any"});
    for (fields, neighbours, page) in [
        (shown("/r"), json!({"/r/*/c": ["USD"], "/r/0/k": [1]}), r#"{"r":[{"k":1,"c":"USD"}]}"#),
        (least("/r/x/n"), json!({"/r/*/c": ["USD"], "/r/x/c": "any"}), r#"{"r":{"x":{"n":6,"c":"USD"}}}"#),
        (least("/r/x/n"), json!({"/r/*/c": ["USD"], "/r/x/*": "any"}), r#"{"r":{"x":{"n":6,"c":"USD"}}}"#),
        (least("/n"), json!({"/r/*/c": ["USD"], "/r/0/*": "any"}), r#"{"n":6,"r":[{"c":"USD"}]}"#),
        (shown("/r/0"), json!({"/r/*": ["USD"]}), r#"{"r":["USD"]}"#),
        (two, either.clone(), rows),
        (filtered, either, rows),
    ] {
        judge(fields, neighbours, &[page], &[(&page.replace("USD", "MXN"), "is none of")]);
    }
    judge(least("$.r[*].n"), json!({"/r/*": [null, {}]}), &[], &[(r#"{"r":[{"n":6}]}"#, "is none of")]);
    // A decision at the member itself is the author's word that it is no item like the others.
    let neighbours = json!({"/r/*/c": ["USD"], "/r/id": "any"});
    judge(least("/n"), neighbours, &[r#"{"n":6,"r":{"id":7,"x":{"c":"USD"}}}"#], &[]);
    let request = json!({"url": "https://harbor.test/", "fields": least("/n"), "neighbours": {"/r/-1/c": ["USD", null]}});
    let negative = Template::parse(&json!({"version": 2, "requests": [request]}).to_string());
    assert!(negative.unwrap_err().to_string().contains("from the end"));
}

#[test]
fn a_count_is_of_the_list_in_its_own_json() {
    let (one, two, cut) = (r#"{"n":1,"l":[5]}"#, r#"{"n":2,"l":[5,6]}"#, r#"{"n":2,"l":[5]}"#);
    let of = |rows: [&str; 2]| json!({"rows": rows}).to_string();
    let fields = json!({"a": {"select": "$.rows[*] >> $.l[*]", "sum": true, "at_most": "99"}});
    judge(
        fields.clone(),
        json!({"/rows/* >> /n": {"count": "/rows/* >> /l"}}),
        &[&of([two, two]), &of([one, two]), &of([two, one])],
        &[(&of([cut, two]), "isn't 1"), (&of([two, cut]), "isn't 1")],
    );
    let total = |rows: &[&str]| json!({"n": 2, "rows": rows}).to_string();
    judge(
        fields,
        json!({"/n": {"count": "/rows/* >> /l"}, "/rows/* >> /n": "any"}),
        &[&total(&[two])],
        &[(&total(&[one, two]), "more than once")],
    );
}

#[test]
fn a_header_counts_no_list_that_has_several_lengths() {
    let fields = json!({"a": {"select": "$.rows[*] >> $[*]", "sum": true, "at_most": "99"}});
    let neighbours = json!({"header:x-total": {"count": "/rows/* >> "}});
    let request = json!({"url": "https://harbor.test/", "fields": fields, "neighbours": neighbours});
    let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
    let mut prove = |rows: &[&str]| {
        let (request, response) = get("/", "", &json!({"rows": rows}).to_string());
        loan.fetch((request, response.replacen("\r\n", "\r\nX-Total: 2\r\n", 1))).prove()
    };
    prove(&["[5,6]"]).unwrap();
    refused(prove(&["[5]", "[5,6]"]), Kind::Selector, "header:x-total");
}
