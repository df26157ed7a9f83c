//! No secret is shown or tested, and the borrower agrees to each test and each shown text.

use super::*;
use crate::ConsentKind;

#[test]
fn each_test_and_each_shown_text_needs_consent() {
    let mut loan = Loan::new(&funds());
    let (_, preview) = loan.only(&page(FUNDED)).disclose(&reviewed()).unwrap();
    let items = Vec::from_iter(preview.needs_consent().iter().map(|item| (item.kind, item.text.as_str())));
    assert!(items.contains(&(ConsentKind::Text, "Ann Archer")), "{items:?}");
    assert!(items.contains(&(ConsentKind::Test, "funds is at least 5000.00")), "{items:?}");
    let capture = loan.capture();
    let without = |left_out: &str| {
        let agree = items.iter().map(|(_, text)| text.to_string()).filter(|text| text != left_out).collect();
        capture.disclose(&Choices { agree, ..Choices::default() })
    };
    items.iter().for_each(|(_, text)| assert_eq!(reason(without(text)), "consent"));
    assert!(without("").is_ok());
}

#[test]
fn a_secret_is_neither_shown_tested_nor_named() {
    let outcome = |skeleton: Value, field: Value, body: Value| {
        let mut loan = Loan::new(
            &json!({"version": 3, "requests": [request("/me", skeleton)], "fields": {"it": field}}),
        );
        loan.only(&page_with("Set-Cookie: fresh=Hq7Wd2Ls9Xb4Nc6Vm1Kp; Secure\r\n", &body.to_string())).proof()
    };
    let (shown, guess) =
        (json!({"type": "text", "show": true}), json!({"type": "word", "take": ["Z*", "a*"]}));
    let one = || json!({"a": "{it}"});
    for (skeleton, field, body, words) in [
        (one(), &shown, json!({"a": format!("Bearer {TOKEN}")}), "show the value of the hole token"),
        (one(), &shown, json!({"a": "Hq7Wd2Ls9Xb4Nc6Vm1Kp"}), "show the value of the cookie fresh"),
        (one(), &guess, json!({"a": TOKEN}), "test the value of the hole token"),
        (one(), &shown, json!({"a": "Zoe", TOKEN: 1}), "show the value of the hole token"),
    ] {
        refused(outcome(skeleton, field.clone(), body), Kind::Credential, words);
    }
    let whole = outcome(json!({"a": "{it}", "b": TOKEN}), shown, json!({"a": "Zoe", "b": TOKEN}));
    assert_eq!(reason(whole), "unmet", "as for a wrong guess");
    let beside = outcome(json!({"a": "{it}", "b": "{any}"}), guess, json!({"a": "Zoe", "b": TOKEN}));
    assert!(!contains(&beside.unwrap(), TOKEN));
}

#[test]
fn a_short_value_is_a_secret_if_the_template_declares_it() {
    let outcome = |secret: &str| {
        let mut request = request("/me?pin={{pin}}", json!({"a": "{it}"}));
        request["no_uploads"] = true.into();
        let mut loan = Loan::new(&json!({"version": 3, "holes": {"pin": secret}, "requests": [request],
            "fields": {"it": {"type": "text", "show": true}}}));
        loan.values.set("pin", "4821");
        loan.only(&page(r#"{"a":"4821"}"#)).disclose(&reviewed())
    };
    refused(outcome("guessable"), Kind::Credential, "show the value of the hole pin");
    assert!(outcome("public").unwrap().1.needs_consent().iter().any(|item| item.text == "4821"));
}

#[test]
fn no_part_of_a_shape_can_change_without_a_change_in_the_consent() {
    let padding = "k".repeat(250);
    let skeleton = json!({&padding: "{any}", padding + "2": "{any}", "rows": [{"owed": "{debt}", "no": "{tx}"}], "z": "{any}"});
    let mut request = request("/", skeleton);
    request["lists"] = json!({"/rows": {"take": "all", "most": 2, "end": {"fewer_than": 7}}});
    let fields = json!({"tx": {"type": "id", "pattern": "[0-9]+", "longest": 9},
        "debt": {"type": "amount", "like": "1234.5", "negative": "(1234.5)"}});
    let template = json!({"version": 3, "requests": [request], "fields": fields}).to_string();
    let consent = |from: &str, to: &str| {
        let mut loan = Loan::new(&template.replace(from, to).parse().unwrap());
        let response = page(&r#"{"rows":[{"owed":12,"no":3}]}"#.replace(from, to));
        loan.only(&response).disclose(&reviewed()).unwrap().1.needs_consent().to_vec()
    };
    for (from, to, words) in [
        ("owed", "overdue", "overdue: "),
        (r#""z""#, r#""zone""#, "zone: …"),
        ("1234.5", "1234.56", r#"is spelled like "1234.56""#),
        ("(1234.5)", "1234.5 DR", r#""1234.5 DR" below zero"#),
        (":9", ":1", "has at most 1 bytes"),
        ("[0-9]+", "[0-4]", r#"has the pattern "[0-4]""#),
        (":7", ":6", "fewer_than: 6"),
    ] {
        let items = consent(from, to);
        assert!(items.iter().any(|item| item.text.contains(words)), "{words}: {items:#?}");
    }
}

#[test]
fn a_right_guess_at_a_secret_fails_as_a_wrong_one_does() {
    let of_json = |field: Value| {
        let template =
            json!({"version": 3, "requests": [request("/", json!({"a": "{it}"}))], "fields": {"it": field}});
        Loan::new(&template).only(&page(&json!({"a": TOKEN}).to_string())).proof().unwrap_err()
    };
    let [right, wrong] = ["Z*", "Y*"].map(|guess| of_json(json!({"type": "word", "take": [guess]})));
    assert_eq!(
        (right.kind, right.reason, right.field, right.mismatch),
        (wrong.kind, wrong.reason, wrong.field, None)
    );

    let [right, wrong] = ["Z", "Y"].map(|guess| {
        let request = json!({"url": "https://harbor.test/", "headers": {"Authorization": "Bearer {{token}}"},
            "content_type": "text/html", "markup": [{"row": format!("<p>{guess}{{any}}</p>")}, {"row": "<b>{it}</b>"}]});
        let response = ok("Content-Type: text/html\r\n", format!("<p>{TOKEN}</p></html>").as_bytes());
        let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": {"it": {"type": "name"}}}));
        let report = loan.only(str::from_utf8(&response).unwrap()).proof().unwrap_err().mismatch.unwrap();
        let early = loan.sessions[0].1.recording.learn(&loan.template, &[0], &mut loan.values).unwrap_err();
        (report.place, report.kind, early.mismatch.unwrap().place)
    });
    assert_eq!(right, wrong);
}

#[test]
fn a_trial_refuses_a_field_that_holds_the_login() {
    let mut loan = Loan::new(&funds());
    let mut problems = |name: &str| {
        loan.only(&page(&FUNDED.replace("Ann Archer", name)));
        let mut pages = crate::shaped::Pages::new(&loan.template).unwrap();
        pages.add_session(&[0], &loan.sessions[0].1.recording).unwrap();
        pages.trial(None).problems.concat()
    };
    assert!(problems(TOKEN).contains("show the value of the hole token"));
    assert_eq!(problems("Ann Archer"), "");
}

#[test]
#[should_panic(expected = "Credential")]
fn known_issue_an_error_confirms_a_guess_at_an_escaped_secret() {
    let body =
        format!(r#"{{"a":"{}"}}"#, String::from_iter(TOKEN.bytes().map(|byte| format!("\\u{byte:04x}"))));
    let [right, wrong] = ["Z*", "Y*"].map(|guess| {
        let template = json!({"version": 3, "requests": [request("/", json!({"a": "{it}"}))],
            "fields": {"it": {"type": "word", "take": [guess]}}});
        Loan::new(&template).only(&page(&body)).proof().unwrap_err().kind
    });
    assert_eq!(right, wrong);
}
