//! Responses that aren't the bank's own page, and pages that hold a login.

use super::*;

/// A template for a document that the borrower chooses, with more keys for its request.
fn of_document(more: Value) -> Loan {
    let mut request = json!({"url": "https://harbor.test/{{id}}", "fields": {"a": {"select": "/a"}}});
    request.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    Loan::new(json!({"version": 1, "requests": [request]}))
}

fn document(headers: &str) -> Exchange {
    let response = format!("HTTP/1.1 200 OK\r\n{headers}\r\nContent-Length: 7\r\n\r\n{{\"a\":1}}");
    (get("/«7»", "", "").0, response)
}

#[test]
fn a_response_has_the_expected_type_and_is_no_attachment() {
    let disposed =
        |how| format!("Content-Type: application/json\r\nContent-Disposition: {how}; filename=«ann»");
    for (more, headers, problem) in [
        (json!({}), "Content-Type: application/hal+json; charset=utf-8", None),
        (json!({}), "Content-Type: text/plain", Some("content_type")),
        (json!({"content_type": "text/plain"}), "Content-Type: text/plain", None),
        (json!({"content_type": "text/plain"}), "Content-Type: application/json", Some("content_type")),
        (json!({}), &disposed("inline"), None),
        (json!({}), &disposed("attachment"), Some("attachment")),
        (json!({"attachment": true}), &disposed("attachment"), None),
    ] {
        let mut loan = of_document(more);
        let [honest, lying] = [loan.fetch(document(headers)).prove(), loan.fetch(document(headers)).lie()];
        match problem {
            Some(words) => {
                refused(honest, Kind::Response, words);
                refused(lying, Kind::Policy, words);
            }
            None => assert!(lying.is_ok() && !honest.unwrap().to_string().contains("ann")),
        }
    }
    let mut loan = of_document(json!({}));
    let proof = loan.fetch(document(&disposed("«attachment»"))).lying_proof();
    refused(verify(&proof, &loan.policy(), loan.world.now_ms), Kind::Policy, "attachment");
    let inspected = loan.world.verify(&proof);
    assert_eq!(report(inspected)["chosen"], json!({"id": "a segment of the path /{{id}}"}));
}

#[test]
fn a_strict_template_lets_the_borrower_name_a_document_only_on_its_authors_word() {
    let strict = |loan: Loan| {
        Loan::new({
            let mut template: Value = serde_json::from_str(&loan.template.to_json()).unwrap();
            template["version"] = json!(2);
            template
        })
    };
    let upload = || document("Content-Type: application/json");
    refused(strict(of_document(json!({}))).fetch(upload()).lie(), Kind::Policy, "no_uploads");
    assert!(strict(of_document(json!({"no_uploads": true}))).fetch(upload()).lie().is_ok());
    let mut by_customer: Value = serde_json::from_str(&strict(links::by_field()).template.to_json()).unwrap();
    by_customer["requests"][1]["url"] = json!("https://harbor.test/money/{{customer}}");
    by_customer["requests"][1]["refuses_others"] = json!(true);
    by_customer["holes"] = json!({"customer": {"alphabet": "0-9", "length": 8}});
    assert!(Loan::new(by_customer.clone()).template.check_rules().is_ok());
    by_customer["requests"][0]["fields"]["id"]["any"] = json!(true);
    assert!(Loan::new(by_customer).template.check_rules().is_err());
    for (header, is_safe) in [("X-Document", false), ("X-CSRF-Token", true), ("User-Agent", true)] {
        let request =
            json!({"url": "harbor.test/", "headers": {header: "{{h}}"}, "fields": {"a": {"select": "/a"}}});
        let template = Template::parse(&json!({"version": 2, "requests": [request]}).to_string()).unwrap();
        assert_eq!(template.check_rules().is_ok(), is_safe);
    }
}

#[test]
fn an_absent_header_needs_a_field_that_marks_the_real_page() {
    let late = json!({"select": "header:X-Overdue", "optional": true});
    let page = || document("Content-Type: application/json");
    let mut alone = of_document(json!({"fields": {"late": late}}));
    refused(alone.fetch(page()).lie(), Kind::Policy, "only the real page has");
    let mut marked = of_document(json!({"fields": {"late": late, "a": {"select": "/a"}}}));
    assert!(marked.fetch(page()).prove().is_ok());
}

#[test]
fn a_hidden_cookie_holds_no_second_cookie() {
    let mut loan = of_document(json!({"headers": {"Cookie": "S={{s}}"}, "optional_cookies": ["o"]}));
    let with = |cookies: &str| get("/«7»", &format!("Cookie: {cookies}\r\n"), r#"{"a":1}"#);
    assert!(loan.fetch(with("S=«YQ»==; o=«YWI»=")).lie().is_ok());
    assert!(loan.fetch(with("S=YQ==; o=YWI=")).prove().is_ok());
    for cookies in ["S=«mode=demo»", "S=«a»; o=«mode=demo»"] {
        refused(loan.fetch(with(cookies)).lie(), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn a_code_is_shown_only_with_the_borrowers_consent() {
    const UUID: &str = "123e4567-e89b-12d3-a456-426614174000";
    let prove = |field: Value, body: &Value, choices: &Choices| {
        let request =
            json!({"url": "https://harbor.test/", "headers": {"Cookie": "S={{s}}"}, "fields": {"a": field}});
        let mut loan = Loan::new(json!({"version": 1, "requests": [request]}));
        loan.fetch(get("/", "Cookie: S=s%3A00000000-7c1f-49d2-b803-95ae6d21f4c7.sig\r\n", &body.to_string()));
        loan.disclose(choices).map(|(_, contents)| contents)
    };
    let unasked = Choices::default();
    let reviewed = reviewed();
    for code in [
        UUID,
        "kqzvxmwpnrtbjhgfdslcaeiy",
        "839201746509182736450192837",
        "k7Qx 9Lm2 ZpVw 4Rt8",
        "k7Qx9/Lm2Zp.Vw4Rt8N",
    ] {
        let rows = json!({"select": "$.rows[*]", "all": true, "partial": true});
        for (field, body) in [
            (json!({"select": "/u"}), json!({"u": code})),
            (rows, json!({"rows": ["Rent", format!("Payout {code} today")]})),
        ] {
            refused(prove(field.clone(), &body, &unasked), Kind::Credential, code);
            let shown = prove(field, &body, &reviewed).unwrap();
            let first = &shown.needs_consent()[0];
            assert_eq!((first.kind, &*first.text), (crate::ConsentKind::Code, code));
        }
    }
    let skipping = json!({"select": "$[?@.t != 'x'].n", "all": true, "partial": true, "shows_skipped": true});
    let skipping = |kept: &str| {
        let mut field = skipping.clone();
        field["select"] = json!(format!("$[?@.t != '{kept}'].n"));
        prove(field, &json!([{"t": UUID, "n": 1}, {"t": "x", "n": 2}]), &reviewed)
    };
    let is_code = |item: &crate::ConsentItem| item.kind == crate::ConsentKind::Code;
    assert!(!skipping(UUID).unwrap().needs_consent().iter().any(is_code), "the lender wrote that one");

    let by_path = |path: &str, body: Value, choices| prove(json!({"select": path}), &body, choices);
    for name in ["Alexandra.Richardson", "alexandra.richardson77@example.com"] {
        let shown = by_path("/user", json!({"sessionUser": name, "user": name}), &reviewed).unwrap();
        assert!(!shown.needs_consent().iter().any(is_code));
    }
    let in_cookie = json!({"id": "00000000-7c1f-49d2-b803-95ae6d21f4c7"});
    refused(by_path("/id", in_cookie, &reviewed), Kind::Credential, "--show-credential s");
}

#[test]
fn a_shown_hole_takes_no_token_from_the_page() {
    let request =
        json!({"url": "https://harbor.test/", "fields": {"a": {"select": "/a", "equals": "{{h}}"}}});
    let mut loan = Loan::new(json!({"version": 1, "holes": {"h": {"shown": true}}, "requests": [request]}));
    let mut prove = |text: &str| loan.fetch(get("/", "", &json!({"a": text}).to_string())).prove();
    refused(prove("q7Xk2LmZp9Rt4VwYb8Nc3"), Kind::Credential, "a code");
    assert!(prove("customer-0123456789").is_ok());
}

#[test]
fn a_token_that_the_page_hands_out_is_not_shown() {
    let loan = |selectors: &[&str], body: &str| {
        let field = |select| json!({"select": select, "members": "any"});
        let fields = selectors.iter().enumerate().map(|(name, it)| (name.to_string(), field(it)));
        let request = json!({
            "url": "https://harbor.test/", "headers": {"Authorization": "Bearer {{token}}"},
            "fields": serde_json::Map::from_iter(fields), "fragment": true, "neighbours": {"/*": "any"}
        });
        let mut loan = Loan::new(json!({"version": 2, "requests": [request]}));
        loan.fetch(get("/", "Authorization: Bearer ann-token-0123456789\r\n", body));
        loan
    };
    for (selectors, body) in [
        (&["/u"][..], r#"{"u":{"refresh_token":"refresh-0123456789"}}"#),
        (&["/u/sessionId"], r#"{"u":{"sessionId":"123e4567-e89b-12d3-a456-426614174000"}}"#),
        (&["/t"], r#"{"t":"eyJhIjoxfQ.eyJiIjoyfQ.c2ln"}"#),
        (&["/u"], r#"{"u":["9f86d081884c7d659a2f"]}"#),
        (&["/u"], r#"{"u":["9F86D081884C7D659A2FEAA0C55AD015"]}"#),
        (&["/u"], r#"{"u":["q7Xk-2LmZp9_Rt4VwYb8-Nc3"]}"#),
        (&["/u"], r#"{"u":["JBSW7DPE4PK3PXPM2ZQ6W5LT"]}"#),
        (&["/u"], r#"{"u":"q7Xk2LmZp9Rt4VwYb8Nc3"}"#),
        (&["/u"], r#"{"u":"/sso?t=q7Xk2LmZp9Rt4VwYb8Nc3"}"#),
        (&["/u"], r#"{"u":"var s = {a: 'q7Xk2LmZp9Rt4VwYb8Nc3'}"}"#),
        (&["/u"], r#"{"u":"Bearer q7Xk2LmZp9Rt4VwYb8Nc3"}"#),
        (&["body"], r#"<input name="token" value="0000-1111-2222-3333">"#),
        (&["bytes:0-16", "bytes:17-28"], r#"{"t":"ann-token-0123456789"}"#),
        (&["bytes:6-15", "bytes:16-26"], r#"{"t":"9f86d081884c7d659a2f"}"#),
    ] {
        refused(loan(selectors, body).honest_proof(&Choices::default()), Kind::Credential, "the proof");
    }
    let prove = |selectors: &[&str], body: &str| loan(selectors, body).prove();
    let honest = r#"{"name":"Ann","token":"ann-token-0123456789","u":{"iban":"GB29NWBK60161331926819",
        "sessionExpires":"2027-01-05T13:26:33.000Z","id":"4711",
        "token":null,"availableBalanceAmount":5}}"#;
    assert!(prove(&["/name", "/u"], honest).is_ok() && prove(&["bytes:0-13"], honest).is_ok());
    for text in [
        "MT84MALT011000012345MTLCAST001S",
        "JPMorganChaseBankNA",
        "2027-01-05T13:26:33.000Z",
        "/v2/accounts/1/statements/2026/12",
    ] {
        assert!(prove(&["/u"], &json!({"u": text}).to_string()).is_ok(), "{text}");
    }
}
