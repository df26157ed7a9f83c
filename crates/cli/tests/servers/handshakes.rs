//! Handshakes and certificates. `probe` must foretell what `prove` does.

use serde_json::json;

use crate::rig::Stage;

/// For each bank's flags, a fact that `probe` must report, and then a proof.
pub fn assert_all_prove(cases: &[(&str, &str, serde_json::Value)]) {
    let mut stage = Stage::simulated(1, &[]);
    for (flags, fact, value) in cases {
        stage.change_bank(flags);
        assert_eq!(&stage.probe().ok()[fact], value, "{flags}");
        assert_eq!(stage.bank.request_bytes(), 0);
        assert_eq!(stage.assert_proves("/api/accounts", &[]), 1, "{flags}");
    }
}

/// For each bank's flags, the words in which both commands must blame the server, before any request.
pub fn assert_all_refused(cases: &[(&str, &str)]) {
    let mut stage = Stage::simulated(1, &[]);
    for (flags, words) in cases {
        stage.change_bank(flags);
        assert_eq!(stage.probe().refused(1, words)["party"], "server");
        assert_eq!(stage.prove("/api/accounts", &[]).refused(1, words)["party"], "server");
        assert_eq!(stage.bank.request_bytes(), 0, "{flags}");
    }
}

#[test]
fn a_server_that_caches_tls_12_sessions_gets_tls_13_if_it_has_that() {
    assert_all_prove(&[
        ("--also-tls13 --session-cache --tickets", "version", json!("TLS 1.3")),
        ("--also-tls13 --tickets", "version", json!("TLS 1.2")),
        ("--session-cache --tickets", "version", json!("TLS 1.2")),
        ("--also-tls13 --session-cache --only aes256", "suite", json!("TLS_AES_256_GCM_SHA384")),
    ]);
}

#[test]
fn extended_master_secret_required_or_unknown() {
    assert_all_prove(&[
        ("--extended-master required", "extended_master", json!(true)),
        ("--extended-master unknown", "extended_master", json!(false)),
    ]);
}

#[test]
fn a_server_that_has_only_p384() {
    assert_all_prove(&[
        ("--only p384", "group", json!("P-384")),
        ("--only p384 --key p256", "group", json!("P-384")),
        ("--only p384,aes256 --key p384", "group", json!("P-384")),
        ("--only p384,tls13", "group", json!("P-384")),
    ]);
}

#[test]
fn a_probe_says_that_it_cannot_see_a_renegotiation() {
    assert_all_prove(&[
        ("--key p256", "unchecked", json!(["renegotiation"])),
        ("--only tls13", "unchecked", json!([])),
    ]);
}

#[test]
fn an_optional_client_certificate() {
    assert_all_prove(&[("--client-certificate optional", "asks_for_certificate", json!(true))]);
}

#[test]
fn split_or_packed_messages_a_staple_a_ticket_and_a_long_chain() {
    assert_all_prove(&[
        ("--staple", "ocsp_staple", json!(true)),
        ("--tickets", "alpn", json!(true)),
        ("--handshake-record 1 --staple --tickets", "notarizable", json!(true)),
        ("--handshake-record 700 --warn", "notarizable", json!(true)),
        ("--chain large", "notarizable", json!(true)),
    ]);
}

#[test]
fn chains_of_every_shape() {
    assert_all_prove(&[
        ("--chain out-of-order", "certificates", json!(3)),
        ("--chain cross-signed", "certificates", json!(3)),
        ("--chain with-root", "certificates", json!(3)),
        ("--chain self-signed", "certificates", json!(1)),
        ("--chain wildcard --host www.harbor.test", "server", json!("www.harbor.test")),
        ("--host 127.0.0.1", "server", json!("127.0.0.1")),
    ]);
}

#[test]
fn rsa_of_every_size_and_scheme() {
    assert_all_prove(&[
        ("--signature pkcs1-sha256 --authority-key rsa2048", "signature", json!("RSA PKCS#1 with SHA-256")),
        ("--signature pkcs1-sha384 --key rsa3072", "signature", json!("RSA PKCS#1 with SHA-384")),
        ("--signature pkcs1-sha512 --key rsa4096", "signature", json!("RSA PKCS#1 with SHA-512")),
        ("--signature pss-sha256 --key rsa4096", "signature", json!("RSA-PSS with SHA-256")),
        ("--signature pss-sha384 --authority-key rsa2048", "signature", json!("RSA-PSS with SHA-384")),
        ("--signature pss-sha512 --authority-key rsa2048", "signature", json!("RSA-PSS with SHA-512")),
    ]);
}

#[test]
fn elliptic_curve_certificates() {
    assert_all_prove(&[
        ("--key p256", "signature", json!("ECDSA with SHA-256")),
        ("--key p384 --authority-key p384", "signature", json!("ECDSA with SHA-384")),
        ("--key ed25519", "signature", json!("Ed25519")),
    ]);
}

#[test]
fn a_bad_certificate_stops_the_prover_before_the_request() {
    assert_all_refused(&[
        ("--chain expired", "has expired"),
        ("--chain not-yet-valid", "not valid yet"),
        ("--chain wrong-name", "not valid for the name harbor.test"),
        ("--chain unknown-root", "trusted root"),
        ("--chain signed-by-leaf", "not an authority"),
    ]);
}

#[test]
fn the_verifier_applies_its_own_name_and_roots() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--chain wildcard --host www.harbor.test");
    stage.assert_proves("/api/accounts", &[]);
    stage.verify_as("www.harbor.test", &[]).refused(1, "trusted root");
    // The certificate covers this name too, but the session was not with it.
    stage.verify_as("pay.harbor.test", &["--cacert", "ca.pem"]).refused(1, "server");
}

#[test]
fn a_refusal_names_what_the_server_lacks() {
    assert_all_refused(&[
        ("--only chacha20 --key p256", "it chooses ECDHE-ECDSA with ChaCha20"),
        ("--only http2", "lacks HTTP/1.1"),
        (
            "--only close-notify",
            "refused a hello for TLS 1.2 with P-256 and AES-128-GCM: it sent the alert close_notify",
        ),
        ("--only close", "refused a hello for TLS 1.2 with P-256 and AES-128-GCM: it closed"),
        ("--client-certificate required", "requires a client certificate"),
    ]);
}

#[test]
fn probe_explains_bad_input_and_a_port_without_tls() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stage = Stage::simulated(1, &[]);
    let url = format!("https://{}/", listener.local_addr().unwrap());
    let server = std::thread::spawn(move || {
        let (mut socket, _) = listener.accept().unwrap();
        std::io::Write::write_all(&mut socket, b"HTTP/1.1 400 Bad Request\r\n\r\n").unwrap();
        socket
    });
    stage.probe_url(&url).refused(1, "does not speak TLS");
    server.join().unwrap();
    stage.run(&["probe", "http://harbor.test/"]).refused(2, "only https");
    stage.write("ca.pem", "not a certificate");
    stage.probe_url(&url).refused(1, "holds no PEM certificate");
}
