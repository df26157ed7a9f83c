//! When the bank changes its page: the verdict `changed`, amendments, and reports of a mismatch.

use blindnotary_template::shape::NewName;
use blindnotary_trust::SecretKey;

use super::*;
use crate::{Amendment, ConsentKind, Mismatch};

#[test]
fn a_new_key_is_named_with_consent_and_an_amendment_makes_the_same_proof_valid() {
    let author = SecretKey::generate();
    let mut loan = Loan::new(&funds());
    loan.template = loan.template.signed(&author);
    loan.only(&page(&FUNDED.replacen('{', r#"{"tier":"platinum","#, 1)));
    let (proof, preview) = loan.disclose(&reviewed()).unwrap();
    let (names, others): (Vec<_>, Vec<_>) =
        preview.needs_consent().iter().partition(|it| it.kind == ConsentKind::Extra);
    assert_eq!(Vec::from_iter(names.iter().map(|item| &item.text)), ["tier at /requests/0/json"]);
    let agree = others.iter().map(|item| item.text.clone()).collect();
    refused(loan.disclose(&Choices { agree, ..Choices::default() }), Kind::Credential, "tier");
    assert!(!contains(&proof, "platinum"));

    let with = |amendments| verify(&proof, &Policy { amendments, ..loan.policy() }, loan.world.now_ms);
    assert_eq!(reason(with(Vec::new())), "changed");
    let inspected = verify(&proof, &Policy { inspect: true, ..loan.policy() }, loan.world.now_ms).unwrap();
    let report = inspected.report().unwrap();
    assert_eq!((report.valid, &*report.ignored[0].name), (None, "tier"));

    let new = |name: &str| [NewName { place: report.ignored[0].place.clone(), name: name.to_owned() }];
    let file = Amendment::sign(&loan.template, new("tier"), &author).to_json();
    assert!(with(vec![Amendment::parse(&format!("\u{feff}{file}")).unwrap()]).unwrap().is_valid());
    let other_name = Amendment::sign(&loan.template, new("side"), &author);
    assert_eq!(reason(with(vec![other_name.clone()])), "changed");
    for forged in [
        Amendment::parse(&other_name.to_json().replace("side", "tier")).unwrap(),
        Amendment::sign(&loan.template, new("tier"), &SecretKey::generate()),
        Amendment::sign(&Template::parse(&income().to_string()).unwrap(), new("tier"), &author),
    ] {
        assert_eq!(reason(with(vec![forged])), "amendment");
    }
}

#[test]
fn a_new_key_cannot_go_unnamed() {
    let mut loan = Loan::new(&funds());
    loan.only(&page(&FUNDED.replacen('{', r#"{"side":"DEBIT","#, 1)));
    refused(loan.lie(|_| {}), Kind::Disclosure, UNPROVED);
    let harmless = NewName { place: "/requests/0/json".to_owned(), name: "tier".to_owned() };
    refused(loan.lie(|plan| plan.claim.ignored.push(harmless)), Kind::Disclosure, UNPROVED);
}

#[test]
fn a_mismatch_is_reported_by_its_place_and_kind_and_a_failed_test_is_not() {
    let mut loan = Loan::new(&funds());
    let template = hex::encode(loan.template.signed_hash());
    let report = |place: &str, kind: &str| Some([&template, place, kind].map(str::to_owned));
    let parts = |it: Box<Mismatch>| [it.template, it.place, it.kind];
    let mut mismatch = |from: &str, to: &str| {
        loan.only(&page(&FUNDED.replace(from, to))).proof().unwrap_err().mismatch.map(parts)
    };
    assert_eq!(mismatch("balance", "saldo"), report("/requests/0/json/balance", "missing"));
    assert_eq!(mismatch("8200.50", "\"8.200,50\""), report("/requests/0/json/balance", "type"));
    assert_eq!(mismatch("8200", "12"), None);
    let moved = loan.only(&page(FUNDED).replace("200 OK", "404 Not Found")).proof().unwrap_err();
    assert_eq!(moved.mismatch.map(parts), report("/requests/0/status", "status"));
}

#[test]
fn a_report_is_the_same_whether_or_not_a_bound_is_met() {
    let mut template = funds();
    let later = request("/more", json!({"of": "{owner}", "plan": "basic"}));
    template["requests"].as_array_mut().unwrap().push(later);
    template["link"] = "owner".into();
    template["fields"]["owner"]["pattern"] = "c-[0-9]+".into();
    let outcome = |balance: &str, key: &str| {
        let mut loan = Loan::new(&template);
        loan.fetch(&[0], &page(&FUNDED.replace("8200", balance)));
        // The second page is fetched in either case.
        crate::learn_from_session(&loan.sessions[0].1.recording, &loan.template, &[0], &mut loan.values)
            .unwrap();
        loan.fetch(&[1], &page(&json!({"of": "c-17", key: "basic"}).to_string())).proof()
    };
    let [rich, poor] = ["8200", "12"].map(|balance| outcome(balance, "tier").unwrap_err().mismatch);
    assert_eq!(rich, poor);
    assert_eq!(rich.unwrap().place, "/requests/1/json/plan");
    assert!(outcome("8200", "plan").is_ok());
    assert_eq!(reason(outcome("12", "plan")), "unmet");
}

#[test]
fn a_report_is_the_same_whatever_the_constants_words_and_rows_before_it() {
    let skeleton = json!({"plan": "basic", "rows": [{"kind": "{kind}"}], "z": "{planted}"});
    let mut request = request("/", skeleton);
    request["head"] = json!({"X-Tier": "low"});
    request["lists"] = json!({"/rows": {"take": "all", "most": 1, "end": {"fewer_than": 2}}});
    let fields = json!({"kind": {"type": "word", "take": ["BET"]}, "planted": {"type": "name"}});
    let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": fields}));
    let mut outcome = |(tier, plan, kind, count): (&str, &str, &str, usize), planted: Value| {
        let body = json!({"plan": plan, "rows": vec![json!({"kind": kind}); count], "z": planted});
        loan.only(&page_with(&format!("X-Tier: {tier}\r\n"), &body.to_string())).proof()
    };
    assert!(outcome(("low", "basic", "BET", 1), json!("Ann")).is_ok());
    let report = outcome(("low", "basic", "BET", 1), json!(0)).unwrap_err().mismatch.unwrap();
    assert!(report.place.ends_with("/z") && report.tells.contains("plan"), "{report:?}");
    for other in [
        ("top", "basic", "BET", 1),
        ("low", "gold", "BET", 1),
        ("low", "basic", "PAY", 1),
        ("low", "basic", "BET", 2),
    ] {
        assert_eq!(outcome(other, json!(0)).unwrap_err().mismatch.unwrap(), report);
        assert_eq!(outcome(other, json!("Ann")).unwrap_err().mismatch, None);
    }
}

#[test]
fn there_is_no_report_if_a_bound_picks_the_next_request() {
    let mut list = request("/", json!({"me": "{owner}", "rows": [{"no": "{number}", "sum": "{funds}"}]}));
    list["lists"] = json!({"/rows": {"take": "one"}});
    let mut account = request("/accounts/{{number}}", json!({"me": "{owner}"}));
    account["no_uploads"] = true.into();
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner", "requests": [list, account], "fields": {
        "owner": {"type": "id", "pattern": "[0-9]+"}, "number": {"type": "id"},
        "funds": {"type": "amount", "like": "1234", "at_least": "5"}}}));
    loan.fetch(&[0], &page(r#"{"me":17,"rows":[{"no":1,"sum":4},{"no":2,"sum":6}]}"#));
    crate::learn_from_session(&loan.sessions[0].1.recording, &loan.template, &[0], &mut loan.values).unwrap();
    loan.fetch(&[1], &page(r#"{"me":17}"#)).assert_valid();
    loan.sessions.pop();
    let error = loan.fetch(&[1], &page("{}")).proof().unwrap_err();
    assert_eq!((error.reason, error.mismatch), (Some("changed"), None));
}

#[test]
fn a_shortfall_names_its_condition_even_beside_a_row_of_another_currency() {
    let fields = json!({"funds": {"type": "amount", "like": "1234", "at_least": "5000", "label": "Balance"}});
    let mut of_json = request("/", json!([{"unit": "USD", "sum": "{funds}"}]));
    of_json["lists"] = json!({"": {"take": "one"}});
    let of_html = json!({"url": "https://harbor.test/", "content_type": "text/html",
        "markup": [{"row": "<tr><td>{funds}</td><td>USD</td></tr>"}]});
    let html = b"<tr><td>10</td><td>USD</td></tr><tr><td>90000</td><td>EUR</td></tr></html>";
    for (request, response, words) in [
        (
            &of_json,
            page(r#"[{"sum":10,"unit":"USD"},{"sum":90000,"unit":"EUR"}]"#),
            "Balance is at least 5000",
        ),
        (&of_json, page(r#"[{"sum":90000,"unit":"EUR"}]"#), r#"unit is "USD""#),
        (
            &of_html,
            String::from_utf8(ok("Content-Type: text/html\r\n", html)).unwrap(),
            "Balance is at least 5000",
        ),
    ] {
        let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": fields}));
        let error = loan.only(&response).proof().unwrap_err();
        assert!(error.to_string().contains(words), "{error}");
        assert_eq!((error.reason, error.mismatch), (Some("unmet"), None));
    }
}

#[test]
fn an_odd_row_that_a_proof_could_leave_out_is_not_reported_when_a_bound_fails() {
    let mut request = request("/", json!({"sum": "{funds}", "cards": [{"holds": [{"on": "{planted}"}]}]}));
    request["lists"] = json!({"/cards": {"take": "some", "most": 1},
        "/cards/0/holds": {"take": "one"}});
    let fields =
        json!({"planted": {"type": "name"}, "funds": {"type": "amount", "like": "1234", "at_least": "5000"}});
    let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": fields}));
    let mut outcome = |sum: u32, cards: &Value| {
        loan.only(&page(&json!({"sum": sum, "cards": cards}).to_string())).proof().err().map(|it| it.mismatch)
    };
    let (mixed, odd) = (json!([{"holds": [{"on": "Ann"}]}, {"holds": [{}]}]), json!([{"holds": [{}]}]));
    assert_eq!([outcome(8200, &mixed), outcome(12, &mixed)], [None, Some(None)]);
    assert_eq!(outcome(8200, &odd).unwrap().unwrap(), outcome(12, &odd).unwrap().unwrap());
}
