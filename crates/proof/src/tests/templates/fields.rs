//! Bounds, constants, and fields with no match or several.

use super::*;

fn page_of(body: &str) -> Exchange {
    get("/", "", body)
}

fn checking(more: Value) -> Loan {
    let mut field = json!({"select": "$.accounts[?@.type=='CHECKING'].balance", "amount": "$1,234.56", "at_least": "5000"});
    field.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    of_fields(json!({"balance": field}))
}

fn accounts(rows: &[(&str, &str)]) -> Exchange {
    let rows = rows.iter().map(|(kind, balance)| format!(r#"{{"type":"{kind}","balance":"«{balance}»"}}"#));
    page_of(&format!(r#"{{"accounts":[{}]}}"#, rows.collect::<Vec<_>>().join(",")))
}

#[test]
fn a_bound_is_proved_with_the_amount_hidden() {
    let mut loan = checking(json!({"at_most": "20000", "label": "In checking"}));
    let proof = loan
        .fetch(accounts(&[("SAVINGS", "$1.00"), ("CHECKING", "$12,345.67")]))
        .honest_proof(&reviewed())
        .unwrap();
    assert!(!contains(&proof, "12,345") && !contains(&proof, "SAVINGS"));
    let verified = verify(&proof, &loan.policy(), loan.world.now_ms);
    assert!(verified.as_ref().unwrap().to_string().contains("At least  \"In checking\" >= 5000"));
    let report = report(verified);
    assert_eq!(
        [&report["at_least"], &report["at_most"]],
        [&json!({"balance": "5000"}), &json!({"balance": "20000"})]
    );
    assert_eq!([&report["fields"], &report["labels"]], [&json!({}), &json!({"balance": "In checking"})]);
}

#[test]
fn an_amount_must_be_spelled_like_the_example_and_be_within_its_bounds() {
    let mut loan = checking(json!({"at_most": "20000"}));
    assert!(loan.fetch(accounts(&[("CHECKING", "$5,000.00")])).lie().is_ok());
    for (balance, reason) in [
        ("$4,999.99", "unmet"),
        ("$20,000.01", "unmet"),
        ("-$9,000.00", "unmet"),
        ("($9,000.00)", "spelling"),
        ("$9,000.00 DR", "spelling"),
        ("$9.000,00", "spelling"),
        ("¥9,000.00", "spelling"),
        ("900000", "spelling"),
    ] {
        refused(loan.fetch(accounts(&[("CHECKING", balance)])).lie(), Kind::Disclosure, UNPROVED);
        let error = loan.fetch(accounts(&[("CHECKING", balance)])).prove().err().unwrap();
        assert_eq!(
            (error.reason, error.field.as_deref()),
            (Some(reason), Some("balance")),
            "{balance}: {error}"
        );
    }
}

#[test]
fn a_negative_amount_meets_an_upper_bound_only_if_the_template_allows() {
    let debt =
        |field: Value| of_fields(json!({"debt": field})).fetch(page_of(r#"{"debt":"«-$9,000.00»"}"#)).lie();
    let mut field = json!({"select": "/debt", "amount": "$1,234.56", "at_most": "100"});
    refused(debt(field.clone()), Kind::Disclosure, UNPROVED);
    field["negative"] = json!("-$1,234.56");
    assert!(debt(field).is_ok());
}

#[test]
fn a_second_match_cannot_be_hidden() {
    let mut loan = checking(json!({}));
    let two = accounts(&[("CHECKING", "$9,000.00"), ("CHECKING", "-$8,000.00")]);
    refused(loan.fetch(two.clone()).prove(), Kind::Selector, "two matches");
    refused(loan.fetch(two).lie(), Kind::Selector, "two matches");
    for rest in [r#",{"type":"«CHECKING»","balance":"«-1»"}]}"#, r#"«,{"type":"CHECKING","balance":"-1"}»]}"#]
    {
        let body = format!(r#"{{"accounts":[{{"type":"CHECKING","balance":"«$9,000.00»"}}{rest}"#);
        assert!(loan.fetch(page_of(&body)).lie().is_err(), "{rest}");
    }
}

#[test]
fn any_takes_one_match_and_all_takes_every_one() {
    let mixed = || accounts(&[("CHECKING", "$1.00"), ("CHECKING", "$9,000.00")]);
    let mut any = checking(json!({"any": true}));
    assert!(any.fetch(mixed()).prove().is_ok());
    refused(any.fetch(mixed()).lie(), Kind::Disclosure, UNPROVED);
    let mut all = checking(json!({"all": true}));
    assert!(all.fetch(accounts(&[("CHECKING", "$6,000.00"), ("CHECKING", "$9,000.00")])).prove().is_ok());
    refused(all.fetch(mixed()).lie(), Kind::Disclosure, UNPROVED);

    let mut shown = of_fields(
        json!({"one": {"select": "$.a[*]", "any": true}, "each": {"select": "$.b[*]", "all": true}}),
    );
    shown.fetch(page_of(r#"{"a":["first","second"],"b":[1,2]}"#));
    assert_eq!(shown.capture().candidates("one").unwrap(), ["first", "second"]);
    let proof = shown.honest_proof(&Choices { picks: [("one".to_owned(), 1)].into(), ..reviewed() }).unwrap();
    assert!(!contains(&proof, "first"));
    assert_eq!(
        report(verify(&proof, &shown.policy(), shown.world.now_ms))["fields"],
        json!({"one": "second", "each": ["1", "2"]})
    );
}

#[test]
fn absence_needs_its_container_and_meets_no_bound() {
    let mut loans = of_fields(json!({
        "loans": {"select": "$.loans[*].name", "all": true},
        "note": {"select": "/info/note", "optional": true},
        "tag": {"select": "header:x-tag", "optional": true}
    }));
    let fields = &report(loans.fetch(page_of(r#"{"loans":[],"info":{"a":1}}"#)).prove())["fields"];
    assert_eq!(fields, &json!({"loans": [], "note": null, "tag": null}));
    refused(loans.fetch(page_of(r#"{"error":"log in"}"#)).lie(), Kind::Selector, "matches nothing");
    for body in [r#"{"loans":[«{"name":"car"}»],"info":{}}"#, r#"{"loans":[],"info":{"«note»":"late"}}"#]
    {
        assert!(loans.fetch(page_of(body)).lie().is_err(), "{body}");
    }
    for quantity in ["optional", "all"] {
        let mut loan = checking(json!({quantity: true}));
        refused(loan.fetch(accounts(&[("SAVINGS", "$9,000.00")])).lie(), Kind::Selector, "matches nothing");
    }
}

#[test]
fn a_constant_must_be_what_the_page_says() {
    let mut loan = of_fields(json!({"currency": {"select": "/currency", "equals": "USD"}}));
    assert_eq!(
        report(loan.fetch(page_of(r#"{"currency":"USD"}"#)).prove())["equals"],
        json!({"currency": "USD"})
    );
    refused(loan.fetch(page_of(r#"{"currency":"JPY"}"#)).lie(), Kind::Selector, "not \"USD\"");
    refused(loan.fetch(page_of(r#"{"currency":"«JPY»"}"#)).lie(), Kind::Disclosure, "hides a byte");
}

#[test]
fn a_shown_amount_must_be_spelled_like_its_example() {
    let mut loan = of_fields(json!({"balance": {"select": "/balance", "amount": "$1,234.56"}}));
    let verified = loan.fetch(page_of(r#"{"balance":"$9,000.00"}"#)).lie().unwrap();
    assert_eq!(verified.field("balance").unwrap(), ["$9,000.00"]);
    refused(loan.fetch(page_of(r#"{"balance":"$9,000.00 DR"}"#)).lie(), Kind::Selector, "isn't spelled like");
}

#[test]
fn an_html_page_gives_a_bound_and_a_hidden_hole() {
    let mut loan = Loan::new(
        json!({"version": 1, "requests": [{"url": "https://harbor.test/{{id}}", "fields": {
            "balance": {"select": "css:tr.checking > td:nth-child(2)", "amount": "$1,234.56", "at_least": "5000"},
            "owner": {"select": "css:input[name=owner] >> @value", "equals": "{{id}}"}
        }}]}),
    );
    let html = |owner: &str, balance: &str| {
        let row = format!("<table><tr class=checking><td>Checking</td><td>«{balance}»</td></tr></table>");
        (
            get("/«c-4711»", "", "").0,
            page("text/html", &format!("<input name=owner value=\"«{owner}»\">{row}")),
        )
    };
    let proof = loan.fetch(html("c-4711", "$6,000.00")).honest_proof(&reviewed()).unwrap();
    assert!(
        verify(&proof, &loan.policy(), loan.world.now_ms).is_ok()
            && !contains(&proof, "4711")
            && !contains(&proof, "6,000")
    );
    assert!(loan.fetch(html("c-4711", "$6,000.00")).lie().is_ok());
    for (owner, balance) in [("c-4712", "$6,000.00"), ("c-4711", "$4,000.00")] {
        refused(loan.fetch(html(owner, balance)).lie(), Kind::Disclosure, UNPROVED);
    }
}
