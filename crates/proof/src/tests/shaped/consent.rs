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
    let (shown, guess) = (json!({"type": "text", "show": true}), json!({"type": "word", "take": ["Z*"]}));
    let one = || json!({"a": "{it}"});
    for (skeleton, field, body, words) in [
        (one(), &shown, json!({"a": format!("Bearer {TOKEN}")}), "show the value of the hole token"),
        (one(), &shown, json!({"a": "Hq7Wd2Ls9Xb4Nc6Vm1Kp"}), "show the value of the cookie fresh"),
        (one(), &guess, json!({"a": TOKEN}), "test the value of the hole token"),
        (
            json!({"a": "{it}", "b": TOKEN}),
            &shown,
            json!({"a": "Zoe", "b": TOKEN}),
            "test the value of the hole",
        ),
        (one(), &shown, json!({"a": "Zoe", TOKEN: 1}), "show the value of the hole token"),
    ] {
        refused(outcome(skeleton, field.clone(), body), Kind::Credential, words);
    }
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
