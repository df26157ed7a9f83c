//! A bank whose first response hands out the credentials that its second request needs.

use super::{links::TLS_13, *};

fn single_page() -> Value {
    json!({"version": 1, "link": "session", "link_by_login": true, "requests": [{
        "url": "https://harbor.test/boot",
        "headers": {"Cookie": "S={{session}}"},
        "fields": {
            "name": {"select": "/name"},
            "bearer": {"select": "/bearer", "equals": "{{token}}"},
            "guard": {"select": "/guard", "equals": "{{csrf}}"}
        }
    }, {
        "url": "https://harbor.test/money",
        "headers": {"Authorization": "Bearer {{token}}", "X-Csrf": "{{csrf}}", "Cookie": "S={{session}}"},
        "fields": {"balance": {"select": "/balance", "at_least": "5000"}}
    }]})
}

fn visit([token, csrf, session]: [&str; 3]) -> Loan {
    let mut loan = Loan::new(single_page());
    let headers = format!("Authorization: Bearer «{token}»\r\nX-Csrf: «{csrf}»\r\nCookie: S=«{session}»\r\n");
    loan.fetch(get(
        "/boot",
        "Cookie: S=«s-ann»\r\n",
        r#"{"name":"Ann","bearer":"«t-ann»","guard":"«c-ann»"}"#,
    ));
    loan.fetch(get("/money", &headers, r#"{"balance":«9000»}"#));
    loan
}

#[test]
fn each_credential_must_be_the_one_that_the_bank_gave() {
    let own = ["t-ann", "c-ann", "s-ann"];
    let mut loan = visit(own);
    let proof = loan.honest_proof(&reviewed()).unwrap();
    assert!(!own.iter().any(|secret| contains(&proof, secret)));
    assert_eq!(report(verify(&proof, &loan.policy(), loan.world.now_ms))["fields"]["name"], "Ann");
    assert!(visit(own).lie().is_ok());
    for mixed in [["t-bob", "c-ann", "s-ann"], ["t-ann", "c-bob", "s-ann"], ["t-ann", "c-ann", "s-bob"]] {
        refused(visit(mixed).lie(), Kind::Disclosure, UNPROVED);
    }
}

/// The borrower chooses each session's version of TLS, and only TLS 1.3 hides a client's certificate.
#[test]
fn a_credential_is_not_tied_by_a_session_that_may_have_had_a_certificate() {
    let mut template = single_page();
    template["link"] = json!("customer");
    template["requests"][0]["fields"]["id"] = json!({"select": "/id", "equals": "{{customer}}"});
    template["requests"][1]["headers"].as_object_mut().unwrap().remove("Cookie");
    let prove = |flags| {
        let (first, second) = (World::in_mode(TLS_13, flags), World::new());
        let authorities = format!("{}{}", first.bank.ca_pem(), second.bank.ca_pem());
        let mut loan = Loan { world: first, ..Loan::new(template.clone()) };
        let body = r#"{"name":"Ann","id":"«7»","bearer":"«t»","guard":"«c»"}"#;
        loan.fetch(get("/boot", "Cookie: S=«s-ann»\r\n", body));
        loan.world.bank = second.bank;
        loan.world.mode = second.mode;
        loan.world.roots = crate::Roots::from_pem(authorities.as_bytes()).unwrap();
        loan.fetch(get("/money", "Authorization: Bearer «t»\r\nX-Csrf: «c»\r\n", r#"{"balance":«9000»}"#))
            .lie()
    };
    assert!(prove("--only tls13").is_ok());
    refused(prove("--only tls13 --client-certificate optional"), Kind::Policy, "asked for a certificate");
}

#[test]
fn a_credential_is_tied_only_if_one_login_was_handed_it() {
    let mistakes = |change: &dyn Fn(&mut Value)| {
        let mut template = single_page();
        change(&mut template);
        let checked = Template::parse(&template.to_string()).and_then(|template| template.check_rules());
        checked.err().map_or(String::new(), |mistakes| mistakes.to_string())
    };
    let by_customer = |it: &mut Value| {
        it["link"] = json!("customer");
        it["requests"][0]["fields"]["id"] = json!({"select": "/id", "equals": "{{customer}}"});
        it["requests"][1]["headers"].as_object_mut().unwrap().remove("Cookie");
    };
    assert_eq!([mistakes(&|_| {}), mistakes(&by_customer)], ["", ""]);
    let untied: [&dyn Fn(&mut Value); 6] = [
        &|it| it["requests"][1]["headers"]["X-Other"] = json!("{{other}}"),
        &|it| it["requests"][0]["fields"]["bearer"]["any"] = json!(true),
        &|it| it["requests"][0]["headers"]["Authorization"] = json!("Bearer {{token}}"),
        &|it| it["requests"][1]["fields"]["echo"] = it["requests"][0]["fields"]["bearer"].take(),
        &|it| {
            by_customer(it);
            it["requests"][0]["headers"]["X-Other"] = json!("{{other}}");
        },
        &|it| {
            by_customer(it);
            it["requests"][0]["optional_cookies"] = json!(["sid"]);
        },
    ];
    for change in untied {
        let mistakes = mistakes(&|it| {
            change(it);
            it["requests"][0]["fields"].as_object_mut().unwrap().retain(|_, field| !field.is_null());
        });
        assert!(mistakes.contains("requests[1]: the link doesn't tie"), "{mistakes}");
    }
    assert!(mistakes(&|it| it["link_by_login"] = json!(false)).contains("link_by_login"));
    assert!(mistakes(&|it| it["requests"][1]["url"] = json!("https://other.test/")).contains("can't link"));
}
