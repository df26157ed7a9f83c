//! Several pages: of one list or of several requests, in one session or apart.

use blindnotary_template::shape::Pick;

use super::*;
use crate::Pages;

/// The pick of each row of these bodies.
fn every_row(bodies: &[&str]) -> Vec<Pick> {
    let rows = |(page, body): (usize, &&str)| {
        Vec::from_iter(body.match_indices('{').skip(1).map(|(offset, _)| Pick { page, offset }))
    };
    bodies.iter().enumerate().flat_map(rows).collect()
}

impl Loan {
    fn pages(&self) -> Pages<'_> {
        let mut pages = Pages::new(&self.template).unwrap();
        for (group, capture) in &self.sessions {
            pages.add_session(group, &capture.recording).unwrap();
            pages.learn(group, &mut self.values.clone()).unwrap();
        }
        pages
    }
}

#[test]
fn pages_are_wanted_whether_or_not_the_tests_are_met() {
    let mut loan = Loan::new(&income());
    assert_eq!(loan.fetch(&[0], &page(&statement("c-17", &[(1, 5000), (2, -40)]))).pages().wanted(), Some(1));
    assert_eq!(reason(loan.proof()), "next_page");
    assert_eq!(loan.fetch(&[1], &page(&statement("c-17", &[(3, 4000)]))).pages().wanted(), Some(2));
    let report = loan.prove().unwrap().report().unwrap();
    assert_eq!(report.at_least["pay"], "9000");
    assert_eq!(
        Vec::from_iter(report.sessions.iter().map(|it| &*it.request.target)),
        ["/tx?page=1", "/tx?page=2"]
    );
}

#[test]
fn only_a_list_that_has_ended_tells_a_borrower_that_they_do_not_qualify() {
    let mut loan = Loan::new(&income());
    loan.fetch(&[0], &page(&statement("c-17", &[(1, 5000)])))
        .fetch(&[1], &page(&statement("c-17", &[(2, 1)])));
    for (rows, expected) in [(&[][..], "unmet"), (&[(3, 1)], "next_page")] {
        assert_eq!(loan.fetch(&[2], &page(&statement("c-17", rows))).pages().wanted(), None);
        let error = loan.proof().unwrap_err();
        assert_eq!((error.reason, error.mismatch), (Some(expected), None));
        loan.sessions.pop();
    }
}

#[test]
fn pages_of_one_list_share_a_session_and_their_order_changes_nothing() {
    let mut loan = Loan::new(&income());
    let [one, two] = [(1, 5000), (2, 4000)].map(|row| page(&statement("c-17", &[row])));
    let findings = [one.clone() + &two, two + &one].map(|responses| {
        loan.sessions.clear();
        loan.fetch(&[0, 1], &responses).prove().unwrap().report().unwrap().findings
    });
    assert_eq!(findings[0], findings[1]);
}

#[test]
fn pages_whose_order_would_matter_share_no_session() {
    let mut shows_rows = income();
    shows_rows["fields"]["tx"]["show"] = true.into();
    let mut loan = Loan::new(&shows_rows);
    let [one, two] = [(1, 5000), (2, 4000)].map(|row| page(&statement("c-17", &[row])));
    assert_eq!(reason(loan.fetch(&[0, 1], &(one.clone() + &two)).lie(|_| {})), "pipelining");
    loan.only(&one).fetch(&[1], &two).assert_valid();

    let alike = |key: &str, scheme: &str| {
        let mut requests = [("/savings", "balance", "{saved}"), ("/loan", key, "{owed}")]
            .map(|(path, key, field)| request(path, json!({"customer": "{owner}", key: field})));
        requests[0]["headers"]["Authorization"] = format!("{scheme} {{{{token}}}}").into();
        let mut loan = Loan::new(&json!({"version": 3, "link": "owner", "requests": requests, "fields": {
            "owner": {"type": "id", "pattern": "[0-9]+"},
            "saved": {"type": "amount", "like": "1234", "at_least": "5000"},
            "owed": {"type": "amount", "like": "1234", "at_most": "100"}}}));
        let pages = [("balance", 9000), (key, 10)]
            .map(|(key, it)| page(&json!({"customer": 17, key: it}).to_string()));
        loan.fetch(&[0, 1], &pages.concat()).lie(|_| {})
    };
    assert!(alike("debt", "Bearer").unwrap().is_valid());
    assert_eq!(reason(alike("balance", "Bearer")), "pipelining");
    assert_eq!(reason(alike("debt", "Negotiate")), "pipelining");
}

#[test]
fn two_customers_or_two_logins_cannot_pool_their_pages() {
    let mut loan = Loan::new(&income());
    let first = statement("c-17", &[(1, 5000)]);
    let mut pool = |customer: &str, token: &str| {
        let second = statement(customer, &[(2, 4000)]);
        loan.values.set("token", TOKEN);
        loan.only(&page(&first)).values.set("token", token);
        loan.fetch(&[1], &page(&second)).lie(|plan| plan.picks[0] = every_row(&[&first, &second]))
    };
    assert!(pool("c-17", TOKEN).unwrap().is_valid());
    refused(pool("c-18", TOKEN), Kind::Disclosure, UNPROVED);
    refused(pool("c-17", &TOKEN.replace('Z', "Y")), Kind::Disclosure, UNPROVED);
}

#[test]
fn no_page_is_left_out_fetched_twice_or_taken_from_another_loan() {
    let mut loan = Loan::new(&income());
    let [one, two] = [(1, 9000), (2, 4000)].map(|row| page(&statement("c-17", &[row])));
    loan.fetch(&[0], &one).fetch(&[1], &two);
    refused(loan.lie(|plan| plan.claim.sessions[1].requests = vec![2]), Kind::Format, "left out");
    refused(loan.lie(|plan| plan.claim.sessions[1].requests = vec![0]), Kind::Format, "more often");
    loan.only(&one).fetch_with(&[1], &two, |it| it.binding.text = Some("loan 8".to_owned()));
    refused(loan.lie(|_| {}), Kind::Statement, "different texts");
    loan.only(&one).fetch_with(&[1], &two, |it| it.binding.template = None);
    refused(loan.lie(|_| {}), Kind::Statement, "wasn't made for this template");
}

#[test]
fn a_hole_with_a_fields_name_has_that_fields_value() {
    let mut account = request("/accounts/{{number}}", json!({"customer": "{owner}"}));
    account["no_uploads"] = true.into();
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner",
        "requests": [request("/me", json!({"customer": "{owner}", "checking": "{number}"})), account],
        "fields": {"owner": {"type": "id", "pattern": "[0-9]+"}, "number": {"type": "id"}}}));
    loan.fetch(&[0], &page(r#"{"customer":17,"checking":"A-100"}"#));
    loan.sessions[0].1.recording.learn(&loan.template, &[0], &mut loan.values).unwrap();
    assert_eq!(loan.values.get("number"), Some("A-100"));
    loan.fetch(&[1], &page(r#"{"customer":17}"#)).assert_valid();
    loan.sessions.pop();
    loan.values.set("number", "A-101");
    refused(loan.fetch(&[1], &page(r#"{"customer":17}"#)).lie(|_| {}), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_whole_list_follows_its_cursors_to_the_end() {
    let mut template = income();
    let request = &mut template["requests"][0];
    request["url"] = "https://harbor.test/debts".into();
    request["pages"] =
        json!({"most": 3, "cursor": "next", "url": "https://harbor.test/debts?after={{next}}"});
    request["json"]["next"] = "{next}".into();
    request["lists"]["/rows"] = json!({"take": "all", "most": 3, "end": {"cursor": true}});
    template["fields"]["pay"] = json!({"type": "amount", "like": "1234", "sum_at_most": "1000"});
    let mut loan = Loan::new(&template);
    let debts = |id, next: &str| {
        page(&statement("c-17", &[(id, 400)]).replacen('{', &format!("{{\"next\":{next},"), 1))
    };
    assert_eq!(loan.fetch(&[0], &debts(1, "\"a+b=\"")).pages().wanted(), Some(1));
    refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);

    let mut values = loan.values.clone();
    loan.pages().set_cursor(1, &mut values);
    assert_eq!(values.get("next"), Some("a%2Bb%3D"));
    loan.values = values;
    loan.fetch(&[1], &debts(2, "null")).assert_valid();

    // The borrower jumps to the last page.
    loan.sessions.pop();
    loan.values.set("next", "z%2Bz%3D");
    refused(loan.fetch(&[1], &debts(9, "null")).lie(|_| {}), Kind::Disclosure, UNPROVED);

    // In one session, each page must still give the cursor that the next request has sent.
    template["fields"]["pay"]["sum_at_most"] = "1200".into();
    let shared = |template: &serde_json::Value, last: &str| {
        let mut loan = Loan::new(template);
        loan.values.set_for_page("next", 1, "b");
        loan.values.set_for_page("next", 2, last);
        loan.fetch(&[0], &debts(1, "\"b\"")).fetch(&[1, 2], &(debts(2, "\"c\"") + &debts(3, "null")));
        loan
    };
    assert_eq!(reason(shared(&template, "c").proof()), "pipelining");
    template["requests"][0]["pages"]["stable"] = true.into();
    shared(&template, "c").assert_valid();
    refused(shared(&template, "z").lie(|_| {}), Kind::Disclosure, UNPROVED);
}
