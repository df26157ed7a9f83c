//! Bounds on a sum, on an empty list and on a long one, and the rarer spellings of amounts.

use super::{lists::fetched, *};

/// A sum with these further keys, over a JSON list of these values.
fn summed(mut field: Value, values: &str) -> Loan {
    field["select"] = json!("$.all[*]");
    field["sum"] = json!(true);
    fetched(json!({"a": field}), &format!(r#"{{"all":[{values}]}}"#))
}

#[test]
fn two_small_accounts_meet_a_bound_unseen() {
    let mut loan = summed(json!({"at_least": "5000"}), "3141.59,2718");
    let proof = loan.honest_proof(&reviewed()).unwrap();
    assert!(!contains(&proof, "3141") && !contains(&proof, "2718"));
    let report = report(verify(&proof, &loan.policy(), loan.world.now_ms));
    assert_eq!(report["findings"][0]["text"], "a is at least 5000 (the total of 2 on this page)");
}

#[test]
fn a_total_is_exact_in_every_spelling() {
    for (amount, negative, values, total) in [
        ("", "-1234.56", r#"0.1,0.2,"7",-0.005"#, "7.2950"),
        ("123456", "-123456", "100,-1", "0.99"),
        ("$1,234.56", "($1,234.56)", r#""$1,000.00","($0.01)","-$1.00","$\u22122.00""#, "996.99"),
        ("1.234,56 €", "1.234,56 € S", r#""1.000,50\u00a0\u20ac","−0,25 €","1,00 € S""#, "999.25"),
        ("1,234.56 CR", "1,234.56 DR", r#""1,25,000.00 CR","\u200e5.00 DR""#, "124995"),
    ] {
        let bounded = |least: &str, most: &str| {
            let mut field = json!({"at_least": least, "at_most": most, "negative": negative});
            field
                .as_object_mut()
                .unwrap()
                .extend((!amount.is_empty()).then(|| ("amount".into(), json!(amount))));
            summed(field, values).prove()
        };
        bounded(total, total).unwrap_or_else(|error| panic!("{values}: {error}"));
        let more = format!("{total}{}0001", if total.contains('.') { "" } else { "." });
        refused(bounded(&more, "999999"), Kind::Selector, "in total: the amount is less");
        refused(bounded("0", "0.5"), Kind::Selector, "in total: the amount is more");
    }
    let html = "<ul id=l><li>&#36;3,000.00<li> &minus;$1<sup>.50</sup> </ul>";
    let field =
        |least| json!({"a": {"select": "css:#l li", "sum": true, "amount": "$1,234.56", "at_least": least}});
    assert!(fetched(field("2998.50"), html).prove().is_ok());
    refused(fetched(field("2998.51"), html).prove(), Kind::Selector, "less than");
}

#[test]
fn nothing_that_is_hidden_changes_a_total() {
    let least = || json!({"at_least": "5000"});
    assert!(summed(least(), "«3000»,«2000».«5»").lie().is_ok());
    for values in ["«3000»,«1999»", "«6000»,«-1001»", "«3000»,«20.00»", "«1e000»,«4000»", "«4999»,«true»"]
    {
        refused(summed(least(), values).lie(), Kind::Disclosure, UNPROVED);
    }
    refused(summed(least(), "«3000,3000»").lie(), Kind::Disclosure, UNPROVED);
    let dollars = || json!({"at_least": "5000", "amount": "$1,234.56"});
    for values in [r#""«\u00241.00»""#, r#""«\u2212$9,000.00»""#, r#""\u2212«$9,000.00»""#, r#""«$900,000»""#]
    {
        refused(summed(dollars(), values).lie(), Kind::Disclosure, UNPROVED);
    }
    refused(summed(dollars(), r#""\«u00241.00»""#).lie(), Kind::Selector, "escape");
    // A space after the decimals would count as one more of them.
    let debts = json!({"a": {"select": "css:#l li >> @x", "sum": true, "at_most": "5"}});
    refused(fetched(debts, "<ul id=l><li x='«9».«5 »'></ul>").lie(), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_sum_refuses_what_it_could_misread() {
    let most = || json!({"at_most": "10000"});
    refused(summed(most(), "8000,9000").prove(), Kind::Selector, "more than 10000");
    refused(summed(most(), "18000,-9000").prove(), Kind::Selector, "negative example");
    refused(summed(most(), "«18000»,«-9000»").lie(), Kind::Disclosure, UNPROVED);
    refused(summed(most(), "1.2E7").prove(), Kind::Selector, "exponent");
    refused(summed(most(), r#""12.000""#).prove(), Kind::Selector, "two ways");
    refused(summed(most(), "1,null").prove(), Kind::Selector, "isn't spelled");
    let unmarked = json!({"at_least": "5", "amount": "1,234.56 CR", "negative": "1,234.56"});
    refused(summed(unmarked, r#""9.00""#).prove(), Kind::Selector, "isn't spelled");
    let nested = json!({"a": {"select": "css:#l .n", "sum": true, "at_least": "5", "sign_inside": true}});
    refused(fetched(nested, "<p id=l><b class=n><b class=n>3</b></b></p>").prove(), Kind::Selector, "twice");
}

#[test]
fn no_loans_meet_an_upper_bound_if_their_list_is_there() {
    let total = json!({"debt": {"select": "$.loans[*].owed", "sum": true, "at_most": "10000"}});
    let each =
        json!({"debt": {"select": "$.loans[*].owed", "all": true, "optional": true, "at_most": "10000"}});
    for (fields, scope) in [(total, "the total of 0 on this page"), (each, "the list is empty on this page")]
    {
        let proved = |body| fetched(fields.clone(), body).prove();
        assert_eq!(report(proved(r#"{"loans":[]}"#))["findings"][0]["scope"], scope);
        refused(proved(r#"{"error":"log in"}"#), Kind::Selector, "matches nothing");
        refused(proved(r#"{"loans":[{"owed":1},{"due":99999}]}"#), Kind::Selector, "isn't as the selector");
        refused(proved(r#"{"loans":[],"next":"/2"}"#), Kind::Selector, "next one");
    }
    refused(summed(json!({"at_least": "1"}), "").prove(), Kind::Selector, "matches nothing");
}

#[test]
fn thousands_of_rows_meet_a_bound_or_a_total() {
    let row =
        |row| json!({"kind": if row % 2 == 0 { "PAY" } else { "FEE" }, "n": format!("{}.25", 100 + row)});
    let body = json!({"rows": Vec::from_iter((0..2000).map(row))}).to_string();
    let fields = json!({
        "each": {"select": "$.rows[*].n", "all": true, "at_least": "100", "at_most": "10000"},
        "pay": {"select": "$.rows[?@.kind=='PAY'].n", "sum": true, "at_least": "1099250"}
    });
    assert_eq!(
        report(fetched(fields, &body).prove())["findings"][2]["scope"],
        "the total of 1000 on this page"
    );
    let too_many = vec!["1"; blindnotary_page::amount::MAX_TERMS + 1].join(",");
    refused(summed(json!({"at_least": "1"}), &too_many).prove(), Kind::TooLarge, "at most 10000 amounts");
}

#[test]
fn marks_and_twos_are_read_only_where_they_change_nothing() {
    let bounded = |amount, text: &str| {
        fetched(
            json!({"a": {"select": "#b", "amount": amount, "at_least": "5000"}}),
            &format!("<p id=b>{text}</p>"),
        )
    };
    for (amount, text) in [
        ("1,234.56 ₪", "&lrm;6,200.00&nbsp;&rlm;₪"),
        ("1 234,56", "&#x200e;6 200,00"),
        ("$1,234.56", "$1,25,000.00"),
        ("$1,234.56", "$12,34,56,789.00"),
    ] {
        let text = text.replace('₪', "&#8362;");
        bounded(amount, &text).prove().unwrap_or_else(|error| panic!("{text}: {error}"));
    }
    for (amount, text) in [
        ("1,234.56", "6,&rlm;200.00"),
        ("1,234.56", "&#x202e;6,200.00"),
        ("1 234,56", "&rlm;6 200,00"),
        ("1,234.56", "125,00,000.00"),
        ("1,234.56", "1,250,00,000.00"),
        ("1,234.56", "1,25,000,000.00"),
        ("1,235", "1,25,00"),
    ] {
        refused(bounded(amount, text).prove(), Kind::Selector, "");
    }
    for text in ["&rlm;«-6,200.00»", "&rlm;«6,&rlm;200.00»", "«-1»,«25»,«000.00»"] {
        refused(bounded("1,234.56", text).lie(), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn a_direction_mark_does_not_part_an_amount_from_a_sign_beside_it() {
    let beside = |line: String| {
        let page = format!("<meta charset=utf-8><p>{line}</p>");
        fetched(json!({"a": {"select": "#b", "at_least": "5"}}), &page).prove().is_ok()
    };
    for mark in ["&lrm;", "&rlm;", "&#8206;", "&#x200f;", "\u{200e}", "\u{200f}"] {
        let signed =
            ["-~@", "~-~@", "~~-~~~~@", "@~-", "@~-~", "(~@~)", "@~ ~DR", "@ ~DR~", "@~ ~-~", "Now: ~-~ ~@"];
        let is_read = |line: &&str| beside(line.replace('~', mark).replace('@', "<b id=b>6</b>"));
        assert_eq!(Vec::from_iter(signed.into_iter().filter(is_read)), [""; 0], "{mark}");
        assert!(["Now: ~@", "~@~"].iter().all(is_read), "{mark}");
    }
}

#[test]
fn a_script_is_read_if_it_is_one_assignment() {
    let of = |script: &str| {
        fetched(json!({"a": {"select": "#s >> /holder"}}), &format!("<script id=s>{script}</script>"))
    };
    for script in
        [r#"window.STATE = {"holder":"Mira","mail":"m@example"};"#, "\n const $s={\"holder\":\"Mira\"}\n"]
    {
        let mut loan = of(script);
        let proof = loan.honest_proof(&reviewed()).unwrap();
        assert!(!contains(&proof, "m@example"));
        assert_eq!(report(verify(&proof, &loan.policy(), loan.world.now_ms))["fields"]["a"], "Mira");
    }
    for script in [
        r#"S = {"holder":"Bo"}; S.holder = "Mira";"#,
        r#"S = {"holder":"Bo"} && {"holder":"Mira"}"#,
        r#"S == {"holder":"Bo"}"#,
        r#"if (0) S = {"holder":"Bo"}"#,
        r#"S = {"holder":"Bo","holder":"Mira"}"#,
    ] {
        refused(of(script).prove(), Kind::Selector, "");
    }
    refused(of(r#"S = {"holder":"Bo"}«; S = 0»;"#).lie(), Kind::Selector, "isn't JSON");
}
