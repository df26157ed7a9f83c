//! Pages with no id in common, which one login ties to one customer.

use blindnotary_tls::{Group, Mode, Suite};

use super::*;

const ME: &str = r#"{"name":"Ann Archer"}"#;
const FUNDS: &str = r#"{"balance":8200.50}"#;

fn name_and_funds() -> Value {
    json!({"version": 4, "link_by_login": true,
        "requests": [request("/me", json!({"name": "{holder}"})), request("/funds", json!({"balance": "{funds}"}))],
        "fields": {"holder": {"type": "name", "show": true},
            "funds": {"type": "amount", "like": "1234.56", "at_least": "5000"}}})
}

fn statements(months: usize) -> Value {
    let request = |month| {
        json!({"url": format!("https://harbor.test/{month}.pdf"), "headers": {"Authorization": "Bearer {{token}}"},
            "content_type": "application/pdf", "document": format!("Month {month}")})
    };
    json!({"version": 4, "link_by_login": true, "requests": Vec::from_iter((1..=months).map(request))})
}

fn statement(month: usize) -> String {
    let file = format!("%PDF-1.4\n% Ann Archer, month {month}\n%%EOF\n");
    String::from_utf8(ok("Content-Type: application/pdf\r\nCache-Control: no-store\r\n", file.as_bytes()))
        .unwrap()
}

#[test]
fn one_login_ties_a_name_to_a_balance_and_two_do_not() {
    let mut loan = Loan::new(&name_and_funds());
    let verified = loan.fetch(&[0], &page(ME)).fetch(&[1], &page(FUNDS)).prove().unwrap();
    assert!(verified.is_valid() && verified.cautions()[0].starts_with("Only one login ties these pages"));

    loan.only(&page(ME)).values.set("token", &TOKEN.to_lowercase());
    refused(loan.fetch(&[1], &page(FUNDS)).lie(|_| {}), Kind::Disclosure, UNPROVED);
}

/// Between the two requests, the borrower has switched to a firm for which they act.
#[test]
#[should_panic(expected = "two customers' pages are paired")]
fn known_issue_one_login_that_switches_to_another_customer_pairs_their_pages() {
    let mut loan = Loan::new(&name_and_funds());
    let of_firm = r#"{"balance":900000.00}"#;
    let proved = loan.fetch(&[0], &page(ME)).fetch(&[1], &page(of_firm)).prove();
    assert!(proved.is_err(), "two customers' pages are paired");
}

#[test]
fn twenty_four_statements_share_a_session_and_none_counts_twice() {
    let all = Vec::from_iter(0..24);
    let mut loan = Loan::new(&statements(24));
    let report =
        loan.fetch(&all, &String::from_iter((1..=24).map(statement))).prove().unwrap().report().unwrap();
    assert_eq!(
        (report.valid, report.documents.len(), &*report.documents[23].label),
        (Some(true), 24, "Month 24")
    );

    let mut loan = Loan::new(&statements(2));
    assert_eq!(reason(loan.fetch(&[0, 1], &statement(1).repeat(2)).proof()), "document");
    refused(loan.lie(|_| {}), Kind::Policy, "the same file as another");
}

#[test]
fn each_listed_statement_is_fetched_by_its_own_id() {
    let mut template = statements(1);
    let mut file = template["requests"][0].take();
    file["url"] = "https://harbor.test/statements/{{id}}".into();
    (file["pages"], file["no_uploads"]) = (json!({"most": 3, "each": "id"}), true.into());
    let mut list = request("/statements", json!([{"id": "{id}"}]));
    list["lists"] = json!({"": {"take": "all", "most": 3, "distinct": "id", "end": {"fewer_than": 4}}});
    (template["requests"], template["fields"]) =
        (json!([list, file]), json!({"id": {"type": "id", "show": true}}));
    let fetching = |ids: &[&str]| {
        let mut loan = Loan::new(&template);
        loan.fetch(&[0], &page(r#"[{"id":"jan"},{"id":"feb"}]"#));
        for (page, id) in ids.iter().enumerate() {
            loan.values.set("id", id);
            loan.fetch(&[page + 1], &statement(page));
        }
        loan
    };
    assert_eq!(fetching(&["jan", "feb"]).prove().unwrap().report().unwrap().documents.len(), 2);
    for (ids, kind, words) in [
        (&["jan", "strangers"][..], Kind::Disclosure, UNPROVED),
        (&["jan"], Kind::Selector, "needs its document"),
        (&["jan", "feb", "strangers"], Kind::Selector, "needs its document"),
    ] {
        let loan = fetching(ids);
        refused(loan.submit(&loan.plan()), kind, words);
    }
    // A borrower picks the rows of such a list, so it ends no series.
    template["requests"][0]["lists"][""] = json!({"take": "some", "most": 3, "distinct": "id"});
    let mut loan = Loan::new(&template);
    loan.fetch(&[0], &page(r#"[{"id":"jan"}]"#)).values.set("id", "jan");
    assert_eq!(reason(loan.fetch(&[1], &statement(0)).proof()), "partial");
    template["fields"]["id"]["show"] = false.into();
    assert!(Template::parse(&template.to_string()).is_err_and(|it| it.to_string().contains("a shown id")));
}

#[test]
fn a_statement_that_does_not_show_its_end_shares_no_session() {
    let responses = statement(1).replace("%%EOF", "%%...") + &statement(2);
    assert_eq!(reason(Loan::new(&statements(2)).fetch(&[0, 1], &responses).proof()), "pipelining");
}

#[test]
fn no_second_value_of_the_borrowers_can_choose_another_customer() {
    let mistakes = |change: &dyn Fn(&mut Value)| {
        let mut template = name_and_funds();
        template["requests"][1]["no_uploads"] = true.into();
        change(&mut template);
        let checked = Template::parse(&template.to_string()).and_then(|it| it.check_rules());
        checked.err().map(|it| it.to_string()).unwrap_or_default()
    };
    let second = |it: &mut Value, key: &str, value: Value| it["requests"][1][key] = value;
    let by_id = |it: &mut Value| second(it, "url", "https://harbor.test/funds/{{id}}".into());
    let given_by = |it: &mut Value, request: usize| {
        it["requests"][request]["json"]["id"] = "{id}".into();
        it["fields"]["id"] = json!({"type": "id"});
    };
    let both = json!({"Authorization": "Bearer {{token}}", "Cookie": "sid={{sid}}"});
    type Change<'a> = &'a dyn Fn(&mut Value);
    let cases: [(Change, &str); 11] = [
        (&|it| second(it, "optional_cookies", json!(["theme"])), "an optional cookie"),
        (&|it| second(it, "url", "https://api.harbor.test/funds".into()), "one server"),
        (&|it| second(it, "headers", json!({"Authorization": "Bearer {{other}}"})), "must send the login"),
        (&|it| second(it, "headers", json!({"X-Ignored": "{{token}}"})), "must send the login"),
        (&|it| (0..2).for_each(|at| it["requests"][at]["headers"] = both.clone()), "another person's login"),
        (&|it| it["holes"] = json!({"token": {"fresh": true}}), "needs the login"),
        (&by_id, "another person's login"),
        // The page may only echo it.
        (&|it| _ = (by_id(it), given_by(it, 1)), "another person's login"),
        (&|it| it["link_by_login"] = false.into(), "several pages need a `link`"),
        (&|it| _ = (by_id(it), given_by(it, 0)), ""),
        (&|it| _ = (by_id(it), second(it, "refuses_others", true.into())), ""),
    ];
    for (change, words) in cases {
        let found = mistakes(change);
        assert!(found.contains(words) && found.is_empty() == words.is_empty(), "{words}: {found}");
    }
}

#[test]
fn a_series_that_stops_early_is_valid_only_if_its_template_says_partial() {
    let mut template = statements(1);
    template["requests"][0]["url"] = "https://harbor.test/statement?month={{page}}".into();
    template["requests"][0]["pages"] = 2.into();
    let mut loan = Loan::new(&template);
    let has_caution =
        |verified: Verified| verified.cautions().first().is_some_and(|it| it.contains("of up to 2"));
    loan.fetch(&[0], &statement(1));
    assert_eq!(reason(loan.verify(&loan.forge(&loan.blind_plan()))), "partial");
    assert!(!has_caution(loan.fetch(&[1], &statement(2)).prove().unwrap()));

    template["requests"][0]["partial"] = true.into();
    let mut loan = Loan::new(&template);
    loan.fetch(&[0], &statement(1));
    assert!(has_caution(loan.submit(&loan.plan()).unwrap()));
}

#[test]
fn a_login_ties_nothing_where_a_certificate_may_have_gone_along() {
    let mode = Mode { suite: Suite::Tls13Aes128, group: Group::P256 };
    let asking = |template: &Value| Loan {
        world: World::in_mode(mode, "--only tls13 --client-certificate optional"),
        ..Loan::new(template)
    };
    let mut loan = asking(&name_and_funds());
    refused(
        loan.fetch(&[0], &page(ME)).fetch(&[1], &page(FUNDS)).prove(),
        Kind::Policy,
        "asked for a certificate",
    );
    let mut loan = asking(&statements(2));
    assert_eq!(reason(loan.fetch(&[0, 1], &(statement(1) + &statement(2))).prove()), "certificate");
    asking(&statements(1)).only(&statement(1)).assert_valid();
}

#[test]
fn a_memo_that_spells_the_end_of_a_pdf_ends_no_statement() {
    let file = |text: &str| {
        let body = format!("%PDF-1.4\n({text})\n%%EOF\n");
        String::from_utf8(ok("Content-Type: application/pdf\r\nCache-Control: no-store\r\n", body.as_bytes()))
            .unwrap()
    };
    // A bank that counts characters sends these very bytes if the rest is a part of the memo.
    let accents = file(&"é".repeat(200));
    for (group, responses) in [(&[0, 1][..], accents.clone() + &statement(2)), (&[0], accents)] {
        let mut template = statements(group.len());
        let mut loan = Loan::new(&template);
        assert_eq!(reason(loan.fetch(group, &responses).proof()), "end");
        template["requests"][0]["length_counts_bytes"] = true.into();
        let mut vouched = Loan::new(&template);
        vouched.fetch(group, &responses).assert_valid();

        // A changed prover overlooks the doubt, as it would under the other template.
        let strict = std::mem::replace(&mut loan.template, vouched.template);
        let mut plan = loan.blind_plan();
        (plan.claim.template, loan.template) = (strict.to_json(), strict);
        assert_eq!(reason(loan.submit(&plan)), "end");
    }
    Loan::new(&statements(2)).fetch(&[0, 1], &(file("Zoë Müller") + &statement(2))).assert_valid();
}

/// A proof can't hold the bank's answer that there is no further file.
#[test]
#[should_panic(expected = "an honest short series gets no proof")]
fn known_issue_a_short_series_with_no_list_needs_partial() {
    let mut template = statements(1);
    template["requests"][0]["url"] = "https://harbor.test/statement?month={{page}}".into();
    template["requests"][0]["pages"] = 3.into();
    let mut loan = Loan::new(&template);
    loan.fetch(&[0], &statement(1)).fetch(&[1], "HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\n\r\n");
    assert!(loan.proof().is_ok(), "an honest short series gets no proof");
}
