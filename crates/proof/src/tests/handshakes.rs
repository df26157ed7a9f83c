//! Genuine proofs whose handshakes fall short of what a lender requires.

use blindnotary_tls::Mode;
use serde_json::{Value, json};

use super::{fixture::*, stored::sample};
use crate::{Disclosure, Kind, Policy, Roots, Statement, Verified, error::Result, old::claim::Claim, verify};

const URL: &str = "https://harbor.test/page";

/// Verifies under `options`, with `more` laid over them.
fn judged(proof: &[u8], mut options: Value, more: Value, now_ms: u64) -> Result<Verified> {
    options.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    verify(proof, &Policy::from_options(&serde_json::from_value(options).unwrap())?, now_ms)
}

fn at_url(world: &World, more: Value) -> Result<Verified> {
    let (proof, _) = world.page("application/json", "[1]").disclose(&Disclosure::body())?;
    assert!(world.verify(&proof).is_ok(), "an auditor opens it");
    let options = json!({"trust": world.trust.to_json(), "cacert": world.bank.ca_pem(), "url": URL});
    judged(&proof, options, more, world.now_ms)
}

fn stored(version: &str, name: &str, more: Value) -> Result<Verified> {
    let text = |name: &str| String::from_utf8(sample(&format!("{version}/{name}"))).unwrap();
    let mut options =
        json!({"trust": text("trust.json"), "cacert": text("ca.pem"), "bind": "loan-1042", "maxAge": "any"});
    // Earlier releases hid both.
    if more.get("url").is_some() {
        options["allowHeaders"] = json!(["Cookie", "User-Agent"]);
    }
    judged(&sample(&format!("{version}/{name}")), options, more, 0)
}

#[test]
fn a_server_that_never_agreed_to_http_is_refused_unless_the_lender_allows_it() {
    for (mode, flags) in [(Mode::default(), ""), (Mode::ALL[4], "--only tls13")] {
        let silent = World::in_mode(mode, &format!("{flags} --no-alpn"));
        refused(at_url(&silent, json!({})), Kind::Policy, "didn't agree to HTTP/1.1");
        let report = at_url(&silent, json!({"allowNoAlpn": true})).unwrap().report().unwrap();
        assert!(!report.first.tls.unwrap().alpn && report.cautions.concat().contains("didn't agree"));
        assert!(
            !at_url(&World::in_mode(mode, flags), json!({})).unwrap().cautions().concat().contains("agree")
        );
    }
}

#[test]
fn a_templates_key_is_not_ignored_without_a_template() {
    refused(at_url(&World::new(), json!({"templateKeys": ["any"]})), Kind::Usage, "only with a template");
}

#[test]
fn a_lender_can_require_tls_13() {
    let required = || json!({"requireTls13": true});
    refused(at_url(&World::new(), required()), Kind::Policy, "TLS 1.3 is required");
    let verified = at_url(&World::in_mode(Mode::ALL[4], "--only tls13"), required()).unwrap();
    assert_eq!(verified.tls().unwrap().version, "TLS 1.3");
}

#[test]
fn a_ticket_is_reported_in_a_statement_of_version_2_and_refused_in_one_of_version_3() {
    let template = String::from_utf8(sample("v2/template.json")).unwrap();
    let old = stored("v2", "template.proof", json!({"template": template, "allowV1Template": true})).unwrap();
    assert!(
        old.is_valid() && old.tls().unwrap().asked_for_ticket && old.cautions().concat().contains("ticket")
    );
    let strict = json!({"template": template, "refuseTlsTickets": true});
    refused(stored("v2", "template.proof", strict), Kind::Policy, "ticket");
    assert!(at_url(&World::in_mode(Mode::default(), "--tickets"), json!({"refuseTlsTickets": true})).is_ok());

    let mut transcript = Claim::parse(&sample("v2/aes256.proof")).unwrap().claim.transcripts()[0].clone();
    let roots = Roots::from_pem(&sample("v2/ca.pem")).unwrap();
    assert!(transcript.check_handshake("api.harbor.test", &roots).is_ok());
    let Statement::V2(timed) = transcript.statement else { panic!("another version") };
    transcript.statement = Statement::V3(timed);
    refused(transcript.check_handshake("api.harbor.test", &roots), Kind::Handshake, "ticket");
}

#[test]
fn a_cached_session_that_could_have_used_tls_13_is_reported_in_version_3_and_refused_in_version_4() {
    let opened =
        stored("v3-cached", "page.proof", json!({"server": "harbor.test", "inspect": true})).unwrap();
    let url = format!("https://{}{}", opened.host(), opened.target());
    let old = stored("v3-cached", "page.proof", json!({"url": url})).unwrap();
    assert!(old.is_valid() && old.cautions().concat().contains("caches TLS 1.2 sessions"));
    let strict = json!({"url": url, "refuseTlsTickets": true});
    refused(stored("v3-cached", "page.proof", strict), Kind::Policy, "caches TLS 1.2 sessions");

    let mut transcript =
        Claim::parse(&sample("v3-cached/page.proof")).unwrap().claim.transcripts()[0].clone();
    let roots = Roots::from_pem(&sample("v3-cached/ca.pem")).unwrap();
    let Statement::V3(timed) = transcript.statement else { panic!("another version") };
    transcript.statement = Statement::V4(timed);
    refused(transcript.check_handshake("harbor.test", &roots), Kind::Handshake, "has TLS 1.3");
}

#[test]
fn a_server_that_has_only_tls_12_is_valid_and_its_cache_is_reported() {
    let cached = World::in_mode(Mode::default(), "--session-cache");
    assert!(at_url(&cached, json!({})).unwrap().cautions().concat().contains("caches TLS 1.2 sessions"));
    refused(at_url(&cached, json!({"refuseTlsTickets": true})), Kind::Policy, "caches TLS 1.2 sessions");
    let uncached = World::in_mode(Mode::default(), "--also-tls13");
    assert!(
        !at_url(&uncached, json!({"refuseTlsTickets": true})).unwrap().cautions().concat().contains("TLS")
    );
}

#[test]
fn a_statement_cannot_pass_as_the_version_that_allows_a_ticket() {
    let world = World::new();
    let mut capture = world.exchange(GET, ok("", b"1"));
    as_version_2(&mut capture.recording);
    refused(world.prove(&capture, &Disclosure::body()), Kind::Attestation, "another statement");
}

#[test]
fn a_session_of_the_first_release_is_valid_only_when_asked_for() {
    let opened = stored("v1", "page.proof", json!({"server": "harbor.test", "inspect": true})).unwrap();
    let url = format!("https://{}{}", opened.host(), opened.target());
    refused(stored("v1", "page.proof", json!({"url": url})), Kind::Policy, "--allow-v1-sessions");
    let allowing = json!({"url": url, "allowV1Sessions": true, "allowV1Template": true});
    assert!(stored("v1", "page.proof", allowing).unwrap().is_valid());
}

#[test]
fn only_an_auditor_opens_a_proof_under_an_authority_whose_key_is_not_for_certificates() {
    let mut world = World::in_mode(Mode::default(), "--chain wrong-key-usage");
    let strict = world.roots.clone();
    world.roots = strict.ignoring_key_usage();
    refused(at_url(&world, json!({})), Kind::Handshake, "not for signing certificates");
    let (proof, _) = world.page("application/json", "1").disclose(&Disclosure::body()).unwrap();
    assert!(World { roots: strict, ..world }.verify(&proof).is_ok());
}
