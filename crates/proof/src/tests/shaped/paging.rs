//! Several pages: of one list or of several requests, in one session or apart.

use blindnotary_template::shape::Pick;

use super::{known_issues::html, *};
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
fn a_borrower_is_told_if_the_pages_length_is_why_a_list_is_not_read_on() {
    let mut loan = Loan::new(&income());
    loan.fetch(&[0], &page(&statement("c-17", &[(1, 5000)])));
    for is_too_long in [false, true] {
        let mut pages = loan.pages();
        pages.stop(1, is_too_long);
        let error = pages.check().unwrap_err();
        assert_eq!((error.reason, error.to_string().contains("2 MiB")), (Some("next_page"), is_too_long));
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
    crate::learn_from_session(&loan.sessions[0].1.recording, &loan.template, &[0], &mut loan.values).unwrap();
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

#[test]
fn no_bound_decides_whether_fetching_goes_on_after_a_skipped_row_with_an_odd_list() {
    let response = page(r#"{"funds":7,"rows":[{"kind":"FEE","parts":[{"sum":null}]}]}"#);
    for inner in [json!({"take": "one"}), json!({"take": "all", "most": 2, "end": {"fewer_than": 9}})] {
        for bound in ["5", "9"] {
            let skeleton =
                json!({"funds": "{funds}", "rows": [{"kind": "{kind}", "parts": [{"sum": "{sum}"}]}]});
            let mut request = request("/", skeleton);
            request["lists"] = json!({"/rows": {"take": "all", "least": 0, "most": 2, "end": {"fewer_than": 9}}, "/rows/0/parts": inner});
            let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": {
                "funds": {"type": "amount", "like": "1234", "at_least": bound},
                "kind": {"type": "word", "take": ["PAY"], "skip": ["FEE"]},
                "sum": {"type": "amount", "like": "1234"}}}));
            loan.only(&response);
            crate::learn_from_session(&loan.sessions[0].1.recording, &loan.template, &[0], &mut loan.values)
                .unwrap();
            assert_eq!(loan.proof().err().map(|error| error.mismatch), (bound == "9").then_some(None));
        }
    }
}

#[test]
fn no_word_decides_whether_the_next_page_is_wanted_or_what_is_reported() {
    let skeleton =
        json!({"customer": "{owner}", "next": "{next}", "rows": [{"kind": "{kind}", "z": "{planted}"}]});
    let mut request = request("/tx", skeleton);
    request["pages"] = json!({"most": 2, "cursor": "next", "url": "https://harbor.test/tx?after={{next}}"});
    request["lists"] = json!({"/rows": {"take": "all", "most": 3, "end": {"cursor": true}}});
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner", "requests": [request], "fields": {
        "owner": {"type": "id", "pattern": "[0-9]+"}, "planted": {"type": "name"},
        "kind": {"type": "word", "take": ["BET", "2", "41*"], "skip": ["PAY"]}}}));
    let mut outcome = |row: Value| {
        loan.only(&page(&json!({"customer": 17, "next": "b", "rows": [row]}).to_string()));
        (loan.pages().wanted(), loan.proof().unwrap_err().mismatch)
    };
    for rows in [
        ["PAY", "BET", "NEW"].map(|kind| json!({"kind": kind})),
        [2, 4100, 4200].map(|kind| json!({"kind": kind, "z": "Ann"})),
    ] {
        let [first, others @ ..] = rows.map(&mut outcome);
        assert_eq!(first.0, Some(1));
        assert_eq!(others, [first.clone(), first]);
    }
}

#[test]
fn no_total_decides_whether_pages_that_a_new_key_made_alike_go_apart() {
    let mut template = income();
    template["requests"][0]["url"] = "https://harbor.test/tx".into();
    template["requests"][0]["pages"] = 1.into();
    template["requests"].as_array_mut().unwrap().push(request("/me", json!({"customer": "{owner}"})));
    for (me, may_share) in [(r#"{"customer":"c-17"}"#, true), (r#"{"customer":"c-17","rows":[]}"#, false)] {
        for rows in [&[(1, 9000)][..], &[(1, 10)], &[]] {
            let mut loan = Loan::new(&template);
            loan.fetch(&[0, 1], &(page(&statement("c-17", rows)) + &page(me)));
            assert_eq!(loan.pages().may_share(&[0, 1]), may_share, "{me} {rows:?}");
        }
    }
}

/// Requests for these paths, whose pages have the link in each row. The fields of the nth end in its number.
fn linked_by_rows(paths: &[&str]) -> Value {
    let mut template = json!({"version": 3, "link": "owner", "requests": [],
        "fields": {"owner": {"type": "id", "pattern": "[0-9]+"}}});
    for (index, path) in paths.iter().enumerate() {
        let name = format!("sum{index}");
        let mut request = request(path, json!([{"of": "{owner}", "sum": format!("{{{name}}}")}]));
        request["lists"] = json!({"": {"take": "some", "most": 1}});
        request["no_uploads"] = true.into();
        template["requests"].as_array_mut().unwrap().push(request);
        template["fields"][name] = json!({"type": "amount", "like": "1234", "at_least": "50"});
    }
    template
}

fn rows_of(owners: &[u32]) -> String {
    Value::from_iter(owners.iter().map(|owner| json!({"of": owner, "sum": 70}))).to_string()
}

#[test]
fn joint_lists_give_the_rows_of_the_one_owner_whom_they_all_have() {
    let fetched = |owners: [&[u32]; 3]| {
        let mut loan = Loan::new(&linked_by_rows(&["/a", "/b", "/c"]));
        for (index, owners) in owners.into_iter().enumerate() {
            loan.fetch(&[index], &page(&rows_of(owners)));
        }
        loan
    };
    let first_rows = |plan: &mut Plan| plan.picks[0] = (0..3).map(|page| Pick { page, offset: 1 }).collect();
    assert!(fetched([&[17]; 3]).lie(first_rows).unwrap().is_valid());
    for stranger in 0..3 {
        let loan = fetched([0, 1, 2].map(|index| if index == stranger { &[18][..] } else { &[17] }));
        refused(loan.lie(first_rows), Kind::Disclosure, UNPROVED);
        assert_eq!(reason(loan.proof()), "link");
    }
    fetched([&[16, 17], &[17, 18], &[15, 17]]).assert_valid();
}

#[test]
fn a_link_in_rows_fills_its_hole_whatever_the_rows_tests_say() {
    let mut template = linked_by_rows(&["/a?page={{page}}", "/of/{{owner}}"]);
    template["requests"][0]["pages"] = 2.into();
    template["requests"][1]["refuses_others"] = true.into();
    let short = |owner| rows_of(&[owner]).replace("70", "1");
    for bodies in [
        [short(17), short(17)],
        [rows_of(&[17]), short(18)],
        [short(18), rows_of(&[17])],
        [rows_of(&[17]), rows_of(&[18])],
    ] {
        let mut loan = Loan::new(&template);
        loan.fetch(&[0, 2], &bodies.each_ref().map(|it| page(it)).concat());
        let mut values = loan.values.clone();
        loan.pages().learn(&[0, 2], &mut values).unwrap();
        assert_eq!(values.get("owner"), Some("17"), "{bodies:?}");
    }
}

#[test]
fn answers_to_stable_cursors_that_are_swapped_or_repeated_hide_no_page() {
    let mut template = income();
    let request = &mut template["requests"][0];
    request["url"] = "https://harbor.test/debts".into();
    request["pages"] = json!({"most": 3, "cursor": "next", "stable": true, "url": "https://harbor.test/debts?after={{next}}"});
    request["json"]["next"] = "{next}".into();
    request["lists"]["/rows"] = json!({"take": "all", "most": 3, "end": {"cursor": true}});
    template["fields"]["pay"] = json!({"type": "amount", "like": "1234", "sum_at_most": "1000"});
    let answer = |cursor: &str| {
        let (id, next) =
            [(1, json!("1")), (2, json!("2")), (3, Value::Null)][cursor.parse::<usize>().unwrap()].clone();
        page(&json!({"customer": "c-17", "next": next, "rows": [{"id": id, "amount": 1}]}).to_string())
    };
    for sent in [["1", "2"], ["2", "1"], ["1", "1"], ["2", "2"]] {
        for answered in BTreeSet::from([[0, 1], [1, 0], [0, 0], [1, 1]].map(|it| it.map(|at| sent[at]))) {
            let mut loan = Loan::new(&template);
            (1..).zip(sent).for_each(|(page, cursor)| loan.values.set_for_page("next", page, cursor));
            loan.fetch(&[0], &answer("0")).fetch(&[1, 2], &answered.map(answer).concat());
            assert_eq!(
                loan.lie(|_| {}).is_ok(),
                [sent, answered] == [["1", "2"]; 2],
                "{sent:?} {answered:?}"
            );
        }
    }
}

#[test]
fn no_word_decides_the_paging_by_which_unit_gets_a_row() {
    let request = json!({"url": "https://harbor.test/?page={{page}}", "pages": 2, "content_type": "text/html",
        "markup": [{"row": "<p><b>{kind}</b></p>"}, {"row": "<b>Total</b>"},
            {"row": "<i>{owner}</i>", "take": "some", "most": 1}]});
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner", "requests": [request], "fields": {
        "owner": {"type": "id", "pattern": "[0-9]+"}, "kind": {"type": "word", "take": ["BET"]}}}));
    for kind in ["BET", "PAY"] {
        let body = format!("<p><b>Total</b></p><p><b>{kind}</b></p><i>17</i></html>");
        loan.only(str::from_utf8(&ok("Content-Type: text/html\r\n", body.as_bytes())).unwrap());
        assert_eq!(loan.pages().wanted(), Some(1));
        assert_eq!(loan.proof().err().map(|error| error.mismatch), (kind == "PAY").then_some(None));
    }
}

#[test]
fn a_cursor_comes_from_the_script_that_has_the_constants() {
    let request = json!({"url": "https://harbor.test/", "content_type": "text/html", "no_uploads": true,
        "pages": {"most": 2, "cursor": "next", "url": "https://harbor.test/?after={{next}}"},
        "markup": [{"row": "<script>{json}</script>", "json": {"list": "pay", "of": "{owner}", "next": "{next}"}}]});
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner", "requests": [request],
        "fields": {"owner": {"type": "id", "pattern": "[0-9]+"}}}));
    let script = |list| format!("<script>{}</script>", json!({"list": list, "of": 17, "next": list}));
    let body = script("news") + &script("pay") + "</html>";
    loan.only(str::from_utf8(&ok("Content-Type: text/html\r\n", body.as_bytes())).unwrap());
    let mut values = Values::default();
    loan.pages().set_cursor(1, &mut values);
    assert_eq!(values.get("next"), Some("pay"));
}

#[test]
fn no_bound_decides_whose_cursor_is_followed() {
    let skeleton = json!({"list": "pay", "of": "{owner}", "funds": "{funds}", "next": "{next}"});
    let request = json!({"url": "https://harbor.test/", "content_type": "text/html", "no_uploads": true,
        "pages": {"most": 2, "cursor": "next", "url": "https://harbor.test/?after={{next}}"},
        "markup": [{"row": "<script>{json}</script>", "json": skeleton}]});
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner", "requests": [request], "fields": {
        "owner": {"type": "id", "pattern": "[0-9]+"},
        "funds": {"type": "amount", "like": "1234", "at_least": "50"}}}));
    let script = |list: &str, funds: u32, next: &str| {
        format!("<script>{}</script>", json!({"list": list, "of": 17, "funds": funds, "next": next}))
    };
    for (first, followed) in [("news", "b"), ("pay", "a")] {
        for funds in [70, 30] {
            loan.only(&html("", &(script(first, 10, "a") + &script("pay", funds, "b"))));
            let mut values = Values::default();
            loan.pages().set_cursor(1, &mut values);
            assert_eq!(values.get("next"), Some(followed), "{funds} after {first}");
        }
    }
}

#[test]
#[should_panic(expected = "the traffic tells the plan")]
fn known_issue_a_test_that_tells_two_scripts_apart_decides_on_the_next_page() {
    let skeleton = json!({"plan": "gold", "of": "{owner}", "next": "{next}", "rows": [{"id": "{tx}", "amount": "{pay}"}]});
    let lists = &income()["requests"][0]["lists"];
    let mut template = income();
    template["requests"][0] = json!({"url": "https://harbor.test/tx", "content_type": "text/html",
        "pages": {"most": 3, "cursor": "next", "url": "https://harbor.test/tx?c={{next}}"},
        "markup": [{"row": "<script>{json}</script>", "json": skeleton, "lists": lists}]});
    let mut loan = Loan::new(&template);
    let script = |plan: &str, next: Option<&str>| {
        format!(
            "<script>{}</script>",
            json!({"plan": plan, "of": "c-17", "next": next, "rows": [{"id": 1, "amount": 5}]})
        )
    };
    let mut wanted =
        |plan| loan.only(&html("", &(script("iron", None) + &script(plan, Some("b"))))).pages().wanted();
    assert_eq!(wanted("gold"), wanted("iron"), "the traffic tells the plan");
}

#[test]
#[should_panic(expected = "more than 2097152 bytes together")]
fn known_issue_a_list_whose_pages_pass_two_mebibytes_gives_no_proof() {
    let mut loan = Loan::new(&income());
    for (index, id) in [(0, 1), (1, 2)] {
        let padded = statement("c-17", &[(id, 5000)]).replacen('[', &(" ".repeat(1 << 20) + "["), 1);
        loan.fetch(&[index], &page(&padded));
    }
    loan.pages().check().unwrap();
}

#[test]
fn a_row_that_says_that_a_page_is_empty_ends_its_list() {
    let mut template = income();
    let row = "<tr><td>{owner}</td><td>{tx}</td><td>{pay}</td></tr>";
    template["requests"] = json!([{"url": "https://harbor.test/tx?page={{page}}", "pages": 2,
        "content_type": "text/html", "markup": [{"row": row, "take": "some", "most": 3, "distinct": "tx"}]}]);
    let ending_with = |last: &str| {
        let first = known_issues::html("", "<tr><td>c-17</td><td>1</td><td>5000</td></tr>");
        reason(Loan::new(&template).fetch(&[0], &first).fetch(&[1], &known_issues::html("", last)).proof())
    };
    assert_eq!(ending_with("<p>No payments</p>"), "unmet");
    assert_eq!(ending_with("<tr><td>No payments</td></tr>"), "unmet", "the list has ended");
}
