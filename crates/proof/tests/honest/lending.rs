//! What a lender requires and sees, and what a borrower keeps.

use std::time::Duration;

use blindnotary_proof::*;
use blindnotary_trust::testing::Fleet;
use serde_json::json;

use crate::fixture::*;

#[test]
fn a_proof_is_made_and_checked_before_its_attestation_exists() {
    let world = World::new();
    let Capture { recording, attestation, .. } = world.fetch("/api/accounts");
    let checked = || {
        Draft::of_page(Default::default(), &recording, &reveal(&["/name"]))
            .unwrap()
            .check(&world.roots)
            .unwrap()
    };
    let (proof, verified) = checked().attach(&[attestation], &world.policy().trust).unwrap();
    assert_eq!(world.verify(&proof).unwrap().to_string(), verified.to_string());
    refused(
        checked().attach(&[world.fetch("/").attestation], &world.policy().trust),
        Kind::Attestation,
        "another statement",
    );
}

#[test]
fn a_capture_gives_different_proofs_and_notices_damage() {
    let world = World::new();
    let bytes = world.fetch("/api/accounts").to_bytes();
    let capture = Capture::from_bytes(&bytes).unwrap();
    assert_eq!(world.field(&capture, "/name").unwrap(), world.login.name);
    assert_eq!(world.field(&capture, "/accounts/1/balance").unwrap(), world.login.savings);
    let proof = || capture.disclose(&reveal(&["/name"])).unwrap().0;
    assert_ne!(proof(), proof(), "each proof has fresh randomness");

    for at in 0..bytes.len() {
        let mut damaged = bytes.to_vec();
        damaged[at] ^= 1;
        refused(Capture::from_bytes(&damaged), Kind::Format, "capture");
        refused(Capture::from_bytes(&bytes[..at]), Kind::Format, "capture");
    }
    refused(world.verify(&bytes), Kind::Format, "isn't a blindnotary proof");
}

#[test]
fn a_proof_holds_neither_the_login_nor_a_key_that_opens_it() {
    let world = World::new();
    let connection = world.connect();
    let mut records = connection.collector.records().to_vec();
    let response = ok("Set-Cookie: hush\r\nETag: \"tag\"\r\n", b"page");
    records.extend(connection.keys.server_cipher().seal(data(b"").0, 1, &response));
    let capture = world.record(&connection, GET.as_bytes(), records);
    for (selector, server_key, etag) in
        [("body", false, true), ("bytes:0-1", false, false), ("response", true, true)]
    {
        let (proof, view) = capture.disclose(&reveal(&[selector])).unwrap();
        assert!(!contains(&proof, "s3cr3t") && !contains(&proof, connection.keys.client_key.as_bytes()));
        assert_eq!(contains(&proof, connection.keys.server_key.as_bytes()), server_key);
        assert_eq!(view.hides_part_of_response(), !server_key);
        assert_eq!(get(&view, "header:set-cookie").is_ok(), server_key);
        assert_eq!(get(&view, "header:etag").is_ok(), etag);
    }
}

#[test]
fn the_lender_names_the_fleet_the_server_and_its_authority() {
    let world = World::new();
    let (proof, _) = world.fetch("/").disclose(&Disclosure::body()).unwrap();
    let of = |server| Policy {
        roots: world.roots.clone(),
        ..Policy::inspect(world.trust.clone(), server).unwrap()
    };
    assert_eq!(verify(&proof, &of("HARBOR.test"), 0).unwrap().server(), "harbor.test");
    refused(verify(&proof, &of("other.test"), 0), Kind::Policy, "not of other.test");
    let strangers = Policy { trust: vec![Fleet::new().trust()], ..world.policy() };
    refused(verify(&proof, &strangers, 0), Kind::Attestation, "fails");
    let mozilla = Policy { roots: Roots::default(), ..world.policy() };
    refused(verify(&proof, &mozilla, 0), Kind::Handshake, "certificate");
}

#[test]
fn the_certificate_is_judged_at_the_attested_time() {
    let world = World::new();
    let mut capture = world.fetch("/");
    let (proof, _) = capture.disclose(&Disclosure::body()).unwrap();
    assert!(verify(&proof, &world.policy(), u64::MAX).is_ok());

    let mut connection = world.connect();
    let later = World { now_ms: world.now_ms + 100 * 365 * 86_400_000, ..world };
    connection.session = later.fleet.session(later.now_ms);
    let mut records = connection.collector.records().to_vec();
    records.extend(connection.keys.server_cipher().seal(data(b"").0, 1, &ok("", b"")));
    capture = later.record(&connection, GET.as_bytes(), records);
    refused(later.prove(&capture, &Disclosure::body()), Kind::Handshake, "expired");
}

#[test]
fn binding_and_age_stop_a_proof_from_being_reused() {
    let world = World { bind: Some("loan 4711".to_owned()), ..World::new() };
    let (proof, _) = world.fetch("/").disclose(&Disclosure::body()).unwrap();
    let bound =
        |bind: Option<&str>| verify(&proof, &Policy { bind: bind.map(Into::into), ..world.policy() }, 0);
    assert_eq!(bound(None).unwrap().bind(), Some("loan 4711"));
    assert!(bound(Some("loan 4711")).is_ok());
    refused(bound(Some("loan 471")), Kind::Policy, "bound to \"loan 4711\"");

    let max_age = MaxAge::Limit(Duration::from_secs(60));
    let aged = |ms| verify(&proof, &Policy { max_age, ..world.policy() }, world.now_ms + ms);
    assert!(aged(60_000).is_ok());
    refused(aged(60_001), Kind::Policy, "old");

    let world = World { bind: None, ..world };
    let (proof, _) = world.fetch("/").disclose(&Disclosure::body()).unwrap();
    refused(
        verify(&proof, &Policy { bind: Some("loan 1".to_owned()), ..world.policy() }, 0),
        Kind::Policy,
        "bound to nothing",
    );
    let world = World { bind: Some(String::new()), ..world };
    let (proof, _) = world.fetch("/").disclose(&Disclosure::body()).unwrap();
    refused(
        verify(&proof, &Policy { bind: Some(String::new()), ..world.policy() }, 0),
        Kind::Usage,
        "is empty",
    );
    assert!(verify(&proof, &Policy { bind: None, ..world.policy() }, 0).is_ok());
    let digest = || Binding::new(Some("loan 4711".to_owned())).digest();
    assert_ne!(digest(), digest(), "the notary could test guesses");
}

#[test]
fn a_request_body_is_hidden_unless_it_is_revealed() {
    let world = World::new();
    let request = "POST /q HTTP/1.1\r\nHost: harbor.test\r\nContent-Length: 12\r\n\r\npin=hush\r\n\r\n";
    let capture = world.exchange(request, ok("", b"12"));
    let (proof, _) = capture.disclose(&Disclosure::body()).unwrap();
    assert!(!contains(&proof, "hush") && world.verify(&proof).unwrap().hides_request_body());
    let shown = world.prove(&capture, &Disclosure { reveal_request_body: true, ..reveal(&["body"]) });
    assert!(shown.unwrap().to_string().contains("  | pin=hush\n"));
}

#[test]
fn page_text_cannot_imitate_a_gap_or_a_verdict() {
    let world = World { bind: Some("x\nStatus    200".to_owned()), ..World::new() };
    let page = "{\"a = 9\":\"⟦9 hidden⟧\\u001b[2J\\nStatus    200\u{202e}\u{2028}\",\n\"b\":1}";
    let response =
        String::from_utf8(ok("Content-Type: text/json\r\nServer: \x1b[1m\r\n", page.as_bytes())).unwrap();
    let capture = world.exchange(GET, response.replace("200 OK", "403 OK\x1b[A"));
    let shown = world.prove(&capture, &reveal(&["body", "/a = 9"])).unwrap().to_string();
    assert_eq!(shown.matches(" hidden⟧").count(), 1, "only the cookie is hidden: {shown}");
    assert!(shown.matches('⟦').count() == 4 && shown.matches("Status⟦4 spaces⟧200").count() == 3, "{shown}");
    assert!(!shown.contains(['\x1b', '\r', '\u{202e}', '\u{2028}']), "{shown}");
    let statuses: Vec<_> = shown.lines().filter(|line| line.starts_with("Status")).collect();
    assert_eq!(statuses, ["Status    403  NOT THE PAGE: the server answered with an error"]);
    assert!(shown.contains("\nField     \"/a = 9\" = \"\\u{27e6}9 hidden"), "{shown}");
    assert_eq!(escape("Zoe\u{308}'s \"口座\" खाता\u{200b}"), "Zoe\u{308}'s \"口座\" खाता\\u{200b}");
    assert_eq!(escape("a\u{34f}\u{3164}\u{fe0f}\u{2800}"), r"a\u{34f}\u{3164}\u{fe0f}\u{2800}");
}

#[test]
fn a_login_page_is_not_mistaken_for_the_account() {
    let world = World::new();
    refused(world.field(&world.fetch("/blocked"), "#balance"), Kind::Selector, "answered with status 403");
    let redirect = world.prove(&world.fetch("/redirect?to=/login"), &Disclosure::body()).unwrap();
    assert!(redirect.to_string().contains("Status    302  NOT THE PAGE"));
}

#[test]
fn the_report_tells_gaps_from_text() {
    let world = World::new();
    let verified = world.prove(&world.page("text/json", "[1,22,333]"), &reveal(&["/1"])).unwrap();
    let report = serde_json::to_value(verified.report().unwrap()).unwrap();
    assert_eq!(report["fields"], json!({"/1": "22"}));
    assert_eq!(
        report["response"]["body"],
        json!([{"text": "["}, {"hidden": 1}, {"text": ",22,"}, {"hidden": 3}, {"text": "]"}])
    );
    assert_eq!(
        report["request"]["headers"][1],
        json!({"name": "Cookie", "value": [{"text": "token="}, {"hidden": 6}]})
    );
    assert_eq!(
        (&report["genuine"], &report["status"], &report["log_index"]),
        (&json!(true), &json!(200), &json!(1))
    );
    assert_eq!(report["session"], verified.session().to_string());
    assert_eq!(report.get("valid"), None, "an inspection is never valid");
    refused(get(&verified, "/0"), Kind::Selector, "/0: ");
}

#[test]
fn a_threshold_that_a_disclosed_number_meets_is_reported() {
    let world = World::new();
    let capture = world.page("application/json", r#"{"balance": 1200}"#);
    let (proof, _) = capture.disclose(&reveal(&["/balance"])).unwrap();
    let meeting = |threshold: &str| {
        verify(&proof, &Policy { at_least: vec![threshold.parse().unwrap()], ..world.policy() }, 0)
    };
    assert_eq!(meeting("/balance=1000").unwrap().report().unwrap().at_least["/balance"], "1000");
    refused(meeting("/balance=1201"), Kind::Policy, "/balance");
}

#[test]
fn the_report_gives_the_age_of_the_trust_file() {
    let world = World::new();
    let (proof, _) = world.fetch("/").disclose(&Disclosure::body()).unwrap();
    assert!(world.verify(&proof).unwrap().trust().is_none());
    let policy = Policy { trust: vec![world.trust.clone().issued_at(1_800_000_000_000)], ..world.policy() };
    let report = verify(&proof, &policy, 1_800_000_005_000).unwrap().report().unwrap();
    assert_eq!(json!(report.trust), json!({"issued": "2027-01-15T08:00:00Z", "age_ms": 5000}));
}
