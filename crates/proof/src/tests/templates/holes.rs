//! The request is the template's, and no hole leaves its place.

use super::*;

const BODY: &str = r#"{"query":"{balance}","variables":{"csrf":"«tok»","page":«1»}}"#;

fn loan() -> Loan {
    Loan::new(json!({"version": 1, "holes": {"day": {"shown": true}}, "requests": [{
        "method": "POST",
        "url": "https://harbor.test/c/{{customer}}/a?on={{day}}&t={{ticket}}",
        "headers": {"Authorization": "Bearer {{token}}", "Content-Type": "application/json", "Cookie": "S={{session}}"},
        "optional_cookies": ["bot_*"],
        "body": r#"{"query":"{balance}","variables":{"csrf":"{{csrf}}","page":{{page}}}}"#,
        "fields": {"balance": {"select": "/balance"}}
    }]}))
}

/// The honest exchange, with one replacement in its request.
fn exchange(from: &str, to: &str) -> Exchange {
    let body = BODY.replace(from, to);
    let head = format!(
        "POST /c/«ann»/a?on=2027-01-05&t=«tic» HTTP/1.1\r\nHost: harbor.test\r\nAuthorization: Bearer «e.y.J»\r\n\
         Content-Type: application/json\r\nCookie: S=«sid»; bot_1=«human»\r\nContent-Length: {}\r\n{END}",
        marked(&body).0.len()
    );
    (head.replace(from, to) + &body, json_page(r#"{"balance":12}"#))
}

#[test]
fn the_templates_request_passes_with_its_holes_hidden() {
    let mut loan = loan();
    assert!(loan.fetch(exchange("; bot_1=«human»", "")).lie().is_ok());
    let proof = loan.fetch(exchange("ann", "ann-7")).honest_proof(&reviewed()).unwrap();
    assert!(["ann-7", "e.y.J", "human"].iter().all(|secret| !contains(&proof, secret)));
    let report = report(verify(&proof, &loan.policy(), loan.world.now_ms));
    assert_eq!((&report["valid"], &report["fields"]), (&json!(true), &json!({"balance": "12"})));
    assert_eq!(report["holes"], json!({"day": "2027-01-05"}));
    assert_eq!(report["request"]["target"], "/c/⟦5 hidden⟧/a?on=2027-01-05&t=⟦3 hidden⟧");
}

#[test]
fn a_hidden_value_cannot_leave_its_place() {
    let mut loan = loan();
    for (from, to) in [
        ("ann", "ann/../bob"),
        ("ann", ".."),
        ("ann", "ann%2F..%2Fbob"),
        ("ann", "echo?x="),
        ("ann", "ann;v=2"),
        ("ann", "ann\\bob"),
        ("«tic»", "«tic&account=2»"),
        ("«tic»", "«tic;account=2»"),
        ("«tic»", "«tic%26account=2»"),
        ("«tic»", "«tic#»"),
        ("e.y.J", "e.y.J\r\nX-Forwarded-Uri: /echo"),
        ("e.y.J", "ann, Bearer bob"),
        ("sid", "sid; account=2"),
        ("sid", "sid,account=2"),
        ("human", "human; S=bob"),
        ("«tok»", r#"«x"},"query":"{balance:limit}","v":{"a":"»"#),
        ("«tok»", r"«x\»"),
        ("«tok»", "«é»"),
        ("«1»", r#"«1,"account":2»"#),
        ("«1»", "«null»"),
    ] {
        refused(loan.fetch(exchange(from, to)).lie(), Kind::Disclosure, UNPROVED);
    }
}

#[test]
fn nothing_else_of_the_request_is_the_borrowers_to_choose() {
    let mut loan = loan();
    for (from, to) in [
        ("POST", "PUT"),
        ("/a?", "/b?"),
        ("/a?", "/«a»?"),
        ("/c/«ann»", "/«c/ann»"),
        ("«ann»", ""),
        ("«ann»", "a«nn»"),
        ("2027-01-05", "2027&account=2"),
        ("2027-01-05", "«2027»"),
        ("«tic»", "«tic»&account=2"),
        ("Host: harbor.test", "Host: harbor.test:8443"),
        ("Content-Type", "Accept-Charset: utf-16le\r\nContent-Type"),
        ("application/json", "text/plain"),
        ("Content-Length: ", "Content-Length: 1"),
        ("close", "keep-alive"),
        ("{balance}", "{balance:limit}"),
        ("{balance}", "{«b:limit»}"),
        ("«1»}}", "«1»}}GET / HTTP/1.1\r\n\r\n"),
        ("«1»}}", "«1»}}« »"),
    ] {
        refused(loan.fetch(exchange(from, to)).lie(), Kind::Request, "");
    }
    refused(loan.fetch(exchange("/a?", "/b?")).prove(), Kind::Request, NOT_THE_TEMPLATES);
    for cookie in ["S", "account", "xbot_1", "bot_%3B"] {
        refused(loan.fetch(exchange("bot_1", cookie)).lie(), Kind::Request, "doesn't allow");
    }
}

#[test]
fn another_status_or_a_range_is_not_the_page() {
    let mut loan = of_fields(json!({"balance": {"select": "/balance"}}));
    for (status, words) in
        [("422 Echo", "status 422"), ("200 OK\r\nContent-Range: «bytes 9-20/99»", "Content-Range")]
    {
        let (request, response) = get("/", "", r#"{"balance":999999}"#);
        refused(loan.fetch((request, response.replace("200 OK", status))).lie(), Kind::Response, words);
    }
}

#[test]
fn the_proof_must_be_of_the_lenders_own_template_and_loan() {
    let exchange = || get("/", "", r#"{"balance":«6000»}"#);
    let bounded = |least: &str| of_fields(json!({"balance": {"select": "/balance", "at_least": least}}));
    let mut loan = bounded("5000");
    let proof = loan.fetch(exchange()).lying_proof();
    let judge = |policy: Policy, hours: u64| verify(&proof, &policy, loan.world.now_ms + hours * 3_600_000);
    assert!(judge(loan.policy(), 24).is_ok());
    refused(judge(loan.policy(), 25), Kind::Policy, "old");
    refused(
        judge(Policy { form: bounded("9000").policy().form, ..loan.policy() }, 0),
        Kind::Policy,
        "another template, or from this one before or after a change",
    );
    refused(judge(Policy { bind: Some("loan 8".to_owned()), ..loan.policy() }, 0), Kind::Policy, "bound to");
    refused(judge(Policy { bind: None, ..loan.policy() }, 0), Kind::Policy, "--bind");
    let form = Policy::url(loan.world.trust.clone(), "https://harbor.test/").unwrap().form;
    refused(judge(Policy { form, ..loan.policy() }, 0), Kind::Policy, "--template");
    assert!(!judge(loan.world.policy(), 0).unwrap().is_valid());

    let (plain, _) =
        loan.fetch(exchange()).sessions.remove(0).0.disclose(&at_least("/balance=5000")).unwrap();
    refused(verify(&plain, &loan.policy(), loan.world.now_ms), Kind::Policy, "wasn't made from a template");
    for template in [None, Some([7; 32])] {
        loan.fetch_with(exchange(), |recording| recording.binding.template = template);
        refused(loan.lie(), Kind::Statement, "wasn't made for this template");
    }
}

#[test]
fn a_pin_only_adds_to_the_chains_validation() {
    let exchange = || get("/", "", r#"{"a":1}"#);
    let mut loan = of_fields(json!({"a": {"select": "/a"}}));
    let leaf = loan.fetch(exchange()).prove().unwrap().certificate().unwrap();
    let mut pinned = |certificate: Value| {
        let request = json!({"url": "https://harbor.test/", "certificate": certificate, "fields": {"a": {"select": "/a"}}});
        loan.template = Template::parse(&json!({"version": 1, "requests": [request]}).to_string()).unwrap();
        let proof = loan.fetch(exchange()).lying_proof();
        let strangers = Policy { roots: crate::Roots::default(), ..loan.policy() };
        refused(verify(&proof, &strangers, loan.world.now_ms), Kind::Handshake, "trusted root");
        verify(&proof, &loan.policy(), loan.world.now_ms)
    };
    assert!(pinned(json!({"names": leaf.names, "keys": [leaf.key]})).is_ok());
    refused(pinned(json!({"names": ["harbor.test"]})), Kind::Policy, "not for exactly");
    refused(pinned(json!({"keys": ["11".repeat(32)]})), Kind::Policy, "pinned");
}

#[test]
fn a_field_that_echoes_a_hole_is_refused() {
    let mut loan = loan();
    let echo = || (exchange("e.y.J", "0123456789abcdef").0, json_page(r#"{"balance":"0123456789abcdef"}"#));
    refused(loan.fetch(echo()).prove(), Kind::Credential, "--show-credential token");
    let choices = Choices { show_credentials: vec!["token".to_owned()], ..reviewed() };
    assert!(loan.fetch(echo()).honest_proof(&choices).is_ok());
}

#[test]
fn a_template_cannot_have_a_login_shown() {
    for (query, header, value, is_login) in [
        ("", "Authorization", "Bearer {{v}}", true),
        ("", "Cookie", "S={{v}}", true),
        ("", "X-Api", "{{v}}", true),
        ("?access_token={{v}}", "A", "b", true),
        ("?since={{v}}", "A", "b", false),
    ] {
        let mut loan = Loan::new(json!({"version": 1, "holes": {"v": {"shown": true}}, "requests": [{
            "url": format!("https://harbor.test/{query}"), "headers": {header: value}, "fields": {"a": {"select": "/a"}}
        }]}));
        let login = if is_login { "q7Hx2LmZ9vKp4RtW" } else { "2026-10-01" };
        let filled = |text: String| text.replace("{{v}}", login);
        let exchange =
            get(&filled(format!("/{query}")), &filled(format!("{header}: {value}\r\n")), r#"{"a":1}"#);
        match loan.fetch(exchange).prove() {
            proved if is_login => refused(proved, Kind::Credential, "--show-credential v"),
            proved => assert_eq!(report(proved)["holes"]["v"], login),
        }
    }
}
