//! Servers that have only TLS 1.3, only AES-256 or only X25519.

use std::collections::HashSet;

use blindnotary_client::Options;
use serde_json::json;

use crate::handshakes::{assert_all_prove, assert_all_refused};
use crate::rig::{BALANCE, Stage, whole_body};

/// The bank's flags, and the version, the suite and the group that they leave.
const MODES: [(&str, &str, &str, &str); 6] = [
    ("--only x25519", "TLS 1.2", "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256", "X25519"),
    ("--only aes256", "TLS 1.2", "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384", "P-256"),
    ("--only aes256,x25519", "TLS 1.2", "TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384", "X25519"),
    ("--only tls13", "TLS 1.3", "TLS_AES_128_GCM_SHA256", "P-256"),
    ("--only tls13,x25519", "TLS 1.3", "TLS_AES_128_GCM_SHA256", "X25519"),
    ("--only tls13,aes256", "TLS 1.3", "TLS_AES_256_GCM_SHA384", "P-256"),
];

fn tls13_stage(flags: &str) -> Stage {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank(&format!("--key p256 --only tls13,x25519 {flags}"));
    stage
}

#[test]
fn every_mode_is_found_and_proves_a_body_a_field_a_threshold_and_a_whole_response() {
    let mut stage = Stage::simulated(1, &[]);
    for (flags, version, suite, group) in MODES {
        stage.change_bank(flags);
        let report = stage.probe().ok();
        assert_eq!([&report["version"], &report["suite"], &report["group"]], [version, suite, group]);
        assert_eq!(stage.assert_proves("/api/accounts?size=40000", &[]), 1, "{flags}");

        stage.prove("/account?record=100", &["--reveal", "#balance", "--keep", "page.capture"]).ok();
        assert!(stage.field("#balance").contains(&stage.login.balance[stage.login.balance.len() - 3..]));
        stage.prove("/api/accounts", &["--at-least", &format!("{BALANCE}=1")]).ok();
        stage.verify(&["--at-least", &format!("{BALANCE}=1")]).ok();
        assert!(!stage.proof_holds(&stage.login.balance));

        let all = ["--reveal", "response", "--show-credential", "visit"];
        stage.run(&[&["disclose", "page.capture", "-o", "page.proof"], &all[..]].concat()).ok();
        assert_eq!(stage.verified_body().0, 200);

        let randoms = stage.bank.client_randoms();
        assert_eq!(randoms.iter().collect::<HashSet<_>>().len(), randoms.len(), "a random was sent twice");
    }
}

#[test]
fn no_diagnostic_hello_repeats_a_random() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--only chacha20");
    stage.probe().refused(1, "ChaCha20");
    let randoms = stage.bank.client_randoms();
    assert!(randoms.len() > 4 && randoms.iter().collect::<HashSet<_>>().len() == randoms.len());
}

#[test]
fn certificates_of_every_kind() {
    assert_all_prove(&[
        ("--only tls13 --key p256", "signature", json!("ECDSA with SHA-256")),
        ("--only tls13 --key p384 --staple", "ocsp_staple", json!(true)),
        ("--only tls13 --key ed25519 --chain large", "signature", json!("Ed25519")),
        ("--only tls13 --signature pss-sha384 --warn", "signature", json!("RSA-PSS with SHA-384")),
        ("--only tls13 --client-certificate optional", "asks_for_certificate", json!(true)),
        ("--only tls13 --host 127.0.0.1 --handshake-record 1", "server", json!("127.0.0.1")),
        ("--only aes256,x25519 --key p384 --tickets", "signature", json!("ECDSA with SHA-384")),
        ("--only aes256 --key p256 --client-certificate optional", "asks_for_certificate", json!(true)),
    ]);
}

#[test]
fn a_server_that_will_not_do_is_explained() {
    assert_all_refused(&[
        ("--only tls13 --chain expired", "has expired"),
        ("--only tls13 --chain wrong-name", "not valid for the name harbor.test"),
        ("--only tls13 --chain unknown-root", "trusted root"),
        ("--only tls13 --client-certificate required", "requires a client certificate"),
        ("--only tls13,http2", "lacks HTTP/1.1"),
    ]);
}

#[test]
fn tickets_at_any_moment_and_padding_stay_out_of_the_page() {
    let stage = tls13_stage("--early-tickets 1 --tickets --padding 300");
    for style in
        ["tickets=3&pause_ms=1", "record=7&size=1", "size=50000&framing=close", "framing=chunked&end=fin"]
    {
        assert_eq!(stage.assert_proves(&format!("/api/accounts?{style}"), &[]), 1, "{style}");
        assert!(!stage.proof_holds("harbor-ticket"));
    }
}

#[test]
fn tickets_and_early_data_work_in_aes_256_too() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank(
        "--key p256 --only tls13,aes256 --early-tickets 1 --early-hints --tickets --padding 300",
    );
    assert_eq!(stage.assert_proves("/api/accounts?tickets=3&pause_ms=1", &[]), 1);
    assert!(stage.proof_holds("103 Early Hints") && !stage.proof_holds("harbor-ticket"));
}

#[test]
fn data_before_the_clients_finished_is_part_of_the_response() {
    let stage = tls13_stage("--early-tickets 1 --early-hints --tickets");
    assert_eq!(stage.assert_proves("/api/accounts", &[]), 1);
    assert!(stage.proof_holds("103 Early Hints"));
}

/// Nothing comes after the request, and the connection stays open, so the silence must count from what
/// came before it.
#[test]
fn a_whole_response_before_the_clients_finished_is_not_waited_for_again() {
    let stage = tls13_stage("--early-page");
    assert_eq!(stage.prove("/api/accounts?delay_ms=600000", &[]).ok()["attempts"], 1);
    assert_eq!(stage.verified_body(), (200, b"[1,2]".to_vec()));
}

/// TLS gives no sign that a request arrived.
fn verdict_on_a_page_that_was_sent_unasked() -> crate::rig::Ran {
    let stage = tls13_stage("--early-page");
    let url = stage.bank.url("/rates.csv?delay_ms=600000");
    stage.prove_url(&url, &["--reveal-query", "delay_ms"], "").ok();
    stage.run(&["verify", "page.proof", "--trust", "trust.json", "--cacert", "ca.pem", "--url", &url])
}

#[test]
fn the_report_on_a_page_that_was_sent_unasked_says_that_it_may_have_been() {
    let report = verdict_on_a_page_that_was_sent_unasked().ok();
    assert!(report["cautions"].to_string().contains("can send a page unasked"));
}

#[test]
#[should_panic(expected = "a page that was sent unasked is valid")]
fn known_issue_a_page_that_was_sent_unasked_is_valid_by_its_url() {
    assert_ne!(verdict_on_a_page_that_was_sent_unasked().code, 0, "a page that was sent unasked is valid");
}

/// What comes ahead of the request passes for tickets, and the server closes with no other data.
#[test]
fn a_post_whose_page_passed_for_tickets_is_still_proved() {
    let stage = tls13_stage("--early-page --tickets");
    assert_eq!(stage.prove("/api/accounts?cut=1000000", &["--data", "a=1"]).ok()["attempts"], 1);
    assert_eq!(stage.verified_body(), (200, b"[1,2]".to_vec()));
}

/// A brief silence would end the response, and the request would go twice.
#[test]
fn tickets_after_the_request_do_not_start_the_silence() {
    let stage = tls13_stage("--tickets");
    assert_eq!(stage.assert_proves("/api/accounts?tickets=4&delay_ms=2500&size=1&end=open", &[]), 1);
    assert_eq!(stage.bank.exchanges().len(), 1);
}

#[test]
fn responses_that_end_badly_are_refused_for_their_reason() {
    let stage = tls13_stage("");
    for (style, words) in [
        ("key_update=true", "KeyUpdate"),
        ("bad_tag=true", "wrong tag"),
        ("cut=10", "cut its response short by 10 bytes"),
        ("framing=close&end=fin", "nothing to show that its response was complete"),
    ] {
        assert_eq!(stage.prove(&format!("/api/accounts?{style}"), &[]).refused(1, words)["party"], "server");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_is_set_up_for_the_servers_mode_and_for_no_other() {
    let mut stage = tls13_stage("");
    let client = stage.client();
    let options: Options = whole_body();
    let prepared = client.prepare_for(stage.bank.host(), stage.bank.addr().port(), 1024).await.unwrap();
    let proved = client.prove_prepared(prepared, &stage.request(), &options).await.unwrap();
    assert_eq!(proved.stats.attempts, 1);
    let hellos = stage.bank.client_randoms().len();
    client.prove(&stage.request(), &options).await.unwrap();
    assert_eq!(stage.bank.client_randoms().len(), hellos + 1, "the client forgot the server's mode");
    assert_eq!(stage.metric("admitted"), 2.0);

    // A session that was prepared blindly is replaced, at no cost to the login.
    stage.change_bank("--only aes256");
    let client = stage.client();
    let prepared = client.prepare(1024).await.unwrap();
    let proved = client.prove_prepared(prepared, &stage.request(), &options).await.unwrap();
    assert_eq!((proved.stats.attempts, client.budget(&stage.request()).spent()), (1, 0));
}

#[test]
fn a_line_break_before_the_status_is_not_taken_for_silence() {
    let stage = tls13_stage("--linger");
    stage.prove("/api/accounts?blank_line=true", &[]).refused(1, "isn't HTTP/1");
    stage.assert_proves("/api/accounts", &[]);
}
