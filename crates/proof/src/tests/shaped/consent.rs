//! No secret is shown or tested, and the borrower agrees to each test and each shown text.

use base64::{Engine, prelude::BASE64_STANDARD};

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
        let late = loan.only(str::from_utf8(&response).unwrap()).proof().unwrap_err();
        let early = crate::learn_from_session(&loan.sessions[0].1.recording, &loan.template, &[0], &mut loan.values).unwrap_err();
        format!("{late:?} {early:?}")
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
fn no_error_confirms_a_guess_at_a_secret_that_the_page_respells() {
    let each = |spell: fn(u8) -> String| String::from_iter(TOKEN.bytes().map(spell));
    for (spelling, start) in [
        (each(|byte| format!("\\u{byte:04x}")), "Z*"),
        (TOKEN.replacen('x', "\\u0078", 1), "Z*"),
        (TOKEN.replacen('x', "x ", 1), "Z*"),
        (TOKEN.to_lowercase(), "z*"),
        (each(|byte| format!("%{byte:02X}")), "%5A*"),
        (hex::encode(TOKEN), "5a*"),
        (BASE64_STANDARD.encode(TOKEN), "Wm*"),
    ] {
        let outcome = |guess: &str, a: &str| {
            let request = request("/", json!({"a": "{it}", "b": "{any}"}));
            let fields = json!({"it": {"type": "word", "take": [guess]}});
            let mut loan = Loan::new(&json!({"version": 3, "requests": [request], "fields": fields}));
            let proof = loan.only(&page(&format!(r#"{{"a":"{a}","b":"\"{spelling}\""}}"#))).proof();
            proof.map(drop).map_err(|error| (error.kind, error.reason, error.mismatch))
        };
        let refused = Err((Kind::Credential, None, None));
        assert_eq!(outcome(start, &spelling), refused, "{spelling}");
        assert_eq!(outcome("Y*", &spelling), refused, "{spelling}");
        assert_eq!(outcome("Y*", "No"), Err((Kind::Selector, Some("unmet"), None)));
        assert_eq!(outcome("Y*", "Yes"), Ok(()));
    }
}

/// The error of a borrower whose first page has the login, of which a row guesses the start, and whose `second` fails.
fn error_of_two_pages(guess: &str, second: &str) -> (Kind, Option<String>) {
    let mut first = request("/", Value::Null);
    first.as_object_mut().unwrap().remove("json");
    first["content_type"] = "text/html".into();
    first["markup"] = json!([{"row": format!("<p>{guess}{{any}}</p>")}, {"row": "<b>{owner}</b>"}]);
    let mut loan = Loan::new(&json!({"version": 3, "link": "owner",
        "requests": [first, request("/more", json!({"of": "{owner}"}))],
        "fields": {"owner": {"type": "id", "pattern": "[0-9]+"}}}));
    let html = ok("Content-Type: text/html\r\n", format!("<p>{TOKEN}</p><b>17</b></html>").as_bytes());
    loan.fetch(&[0], str::from_utf8(&html).unwrap()).fetch(&[1], second);
    let mut pages = crate::Pages::new(&loan.template).unwrap();
    let learned = loan.sessions.iter().try_for_each(|(group, capture)| {
        pages.add_session(group, &capture.recording)?;
        pages.learn(group, &mut loan.values.clone())
    });
    let error = learned.unwrap_err();
    (error.kind, error.mismatch.map(|report| report.place))
}

#[test]
fn a_guess_at_a_secret_does_not_decide_which_page_is_reported() {
    for second in [page("{}"), page("{}").replace("200 OK", "404 Not Found")] {
        assert_eq!(error_of_two_pages("Z", &second), error_of_two_pages("Y", &second));
        assert!(error_of_two_pages("", &second).1.unwrap().starts_with("/requests/1"));
    }
}

#[test]
fn no_error_confirms_a_guess_by_a_text_of_markup() {
    for wrong in ["a", "1", "Y"] {
        assert_eq!(error_of_two_pages(wrong, &page("{}")), error_of_two_pages("Z", &page("{}")));
    }
}

#[test]
fn a_pattern_may_say_what_kind_of_id_a_secret_is_but_may_not_spell_it() {
    let outcome = |pattern: &str, id: &str| {
        let fields = json!({"it": {"type": "id", "pattern": pattern}});
        let template =
            json!({"version": 3, "requests": [request("/", json!({"a": "{it}"}))], "fields": fields});
        let response = page_with(&format!("Set-Cookie: user={id}\r\n"), &json!({"a": id}).to_string());
        Loan::new(&template).only(&response).proof()
    };
    for guess in ["Zk3x[!-~]+", "[N-Z][!-~]+", "[A-Z][!-~]+", "[A-Z2-9a-z]+", TOKEN] {
        assert!(outcome(guess, TOKEN).is_err(), "{guess}");
    }
    for guess in ["correct-horse-[a-z0-9]+", "correct-house-[a-z0-9]+"] {
        refused(
            outcome(guess, "correct-horse-k3x9v7m2"),
            Kind::Credential,
            "test the value of the cookie user",
        );
    }
    let uuid = "3f2a9c1e-77b0-4d5e-9a10-c4e8b2d6f031";
    for (form, id) in [
        ("[0-9a-f-]{36}", uuid),
        ("[0-9a-f]{8}-[0-9a-f-]{27}", uuid),
        ("cus_[A-Za-z0-9]{14}", "cus_N4s8Ke2Lq0Zx7B"),
        ("[0-9]{16}", "9131955227004418"),
    ] {
        assert!(outcome(form, id).is_ok(), "{form}");
    }
}

#[test]
fn no_word_of_a_long_test_is_cut_from_the_consent() {
    let words = Vec::from_iter((0..8).map(|it| format!("{it}{}", "x".repeat(99))).chain(["CASINO".into()]));
    let fields = json!({"it": {"type": "word", "take": words}});
    let mut loan =
        Loan::new(&json!({"version": 3, "requests": [request("/", json!({"a": "{it}"}))], "fields": fields}));
    let (_, contents) = loan.only(&page(r#"{"a":"CASINO"}"#)).disclose(&reviewed()).unwrap();
    assert!(contents.needs_consent().iter().any(|item| item.text.contains("CASINO")));
}
