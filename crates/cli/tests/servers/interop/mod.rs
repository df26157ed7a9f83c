//! Proofs from stock servers. These need the programs that `.ci/interop` installs.

mod reach;
mod sharing;
mod stock;

use std::fs;

use harbor::Identity;
use serde_json::Value;

use crate::rig::Stage;
use stock::{APACHE, CADDY, GNUTLS, HAPROXY, JAVA, NGINX, NODE, OPENSSL, Recipe, Server};

const RSA: &str = "--key rsa2048 --authority-key rsa2048";
const ECDSA: &str = "--key p256 --authority-key p384";
const P384: &str = "--key p384 --authority-key p384";

fn identity(flags: &str) -> Identity {
    Identity::make(&flags.parse().unwrap()).unwrap()
}

/// Longer than two records.
fn page() -> String {
    format!(r#"{{"number":"HS-private","balance":1200.50,"history":[{}0]}}"#, "-12.34,".repeat(5000))
}

/// Starts a server whose authority the stage's borrower and lender trust.
fn serve(stage: &Stage, recipe: &Recipe, identity: &Identity, settings: &str) -> Server {
    // A failed test shows this.
    eprintln!("the server is now: {} with {settings}", recipe.command);
    stage.write("ca.pem", &identity.ca_pem);
    recipe.start(identity, settings, &page())
}

/// Proves the whole page and then one field of it, and returns what `probe` said.
fn assert_proves(stage: &Stage, recipe: &Recipe, identity: &Identity, settings: &str) -> Value {
    let server = serve(stage, recipe, identity, settings);
    let url = server.url(if settings.contains("-HTTP") { "/response" } else { "/page.json" });
    let report = stage.probe_url(&url).ok();

    stage.prove_url(&url, &["-b", "session=planted-secret"], "").ok();
    assert!(stage.verified_body() == (200, page().into()));
    assert!(!stage.proof_holds("planted-secret"));

    stage.prove_url(&url, &["--reveal", "/balance"], "").ok();
    assert_eq!(stage.field("/balance"), "1200.50");
    assert!(!stage.proof_holds("HS-private"));
    report
}

/// Proves with each kind of chain in settings that give TLS 1.2, and in each of the others with RSA, or with
/// each kind if they are about the version.
fn assert_interoperates(recipe: &Recipe, tls12: &str, others: &[(&str, &str, Value)]) {
    let stage = Stage::new(1, &[]);
    for (flags, suite) in [(RSA, "_RSA"), (ECDSA, "_ECDSA"), (P384, "_ECDSA")] {
        let report = assert_proves(&stage, recipe, &identity(flags), tls12);
        assert!(report["suite"].as_str().unwrap().contains(suite));
    }
    for (settings, fact, value) in others {
        let chains = if *fact == "version" { &[RSA, ECDSA, P384][..] } else { &[RSA] };
        for flags in chains {
            assert_eq!(&assert_proves(&stage, recipe, &identity(flags), settings)[fact], value, "{settings}");
        }
    }
}

/// Proves from a server that has only TLS 1.3, only AES-256 or only X25519, and that mixes them.
fn assert_hardened(
    recipe: &Recipe,
    [tls13, aes256, x25519, tls12]: [&str; 4],
    join: impl Fn(&str, &str) -> String,
) {
    let stage = Stage::new(1, &[]);
    for (flags, settings, facts) in [
        (RSA, tls13.to_owned(), &["TLS 1.3"][..]),
        (P384, join(tls13, x25519), &["TLS 1.3", "X25519"]),
        (RSA, aes256.to_owned(), &["TLS 1.2", "AES_256"]),
        (ECDSA, aes256.to_owned(), &["TLS 1.2", "AES_256"]),
        (RSA, join(tls12, x25519), &["TLS 1.2", "AES_128", "X25519"]),
        (RSA, join(aes256, x25519), &["TLS 1.2", "AES_256", "X25519"]),
    ] {
        let report = assert_proves(&stage, recipe, &identity(flags), &settings).to_string();
        assert!(facts.iter().all(|fact| report.contains(fact)), "{settings}: {report}");
    }
}

/// In these default settings the server caches TLS 1.2 sessions, and has TLS 1.3.
fn cached(default: &str) -> (&str, &str, Value) {
    (default, "version", "TLS 1.3".into())
}

fn spaced(first: &str, second: &str) -> String {
    format!("{first} {second}")
}

fn on_two_lines(first: &str, second: &str) -> String {
    format!("{first}\n{second}")
}

const AES256: &str = "ECDHE-RSA-AES256-GCM-SHA384:ECDHE-ECDSA-AES256-GCM-SHA384";

fn assert_refused(recipe: &Recipe, cases: &[(&str, &str)]) {
    let stage = Stage::new(1, &[]);
    for (settings, words) in cases {
        let server = serve(&stage, recipe, &identity(RSA), settings);
        stage.probe_url(&server.url("/")).refused(1, words);
    }
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn nginx() {
    assert_interoperates(
        &NGINX,
        "",
        &[
            ("ssl_verify_client optional_no_ca;", "asks_for_certificate", true.into()),
            (
                "ssl_prefer_server_ciphers on; ssl_ecdh_curve secp384r1:prime256v1;",
                "notarizable",
                true.into(),
            ),
            ("ssl_buffer_size 1400; ssl_session_tickets off;", "alpn", true.into()),
            ("ssl_conf_command Options -ExtendedMasterSecret;", "extended_master", false.into()),
            ("ssl_ecdh_curve secp384r1;", "group", "P-384".into()),
            ("ssl_protocols TLSv1.3; ssl_ecdh_curve secp384r1;", "group", "P-384".into()),
            ("ssl_protocols TLSv1.3; ssl_ecdh_curve prime256v1;", "group", "P-256".into()),
            ("ssl_protocols TLSv1.3; ssl_verify_client optional_no_ca;", "asks_for_certificate", true.into()),
        ],
    );
    let aes256 = format!("ssl_protocols TLSv1.2; ssl_ciphers {AES256};");
    assert_hardened(&NGINX, ["ssl_protocols TLSv1.3;", &aes256, "ssl_ecdh_curve X25519;", ""], spaced);
    assert_refused(&NGINX, &[("ssl_ecdh_curve secp521r1;", "P-521")]);
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_p384_certificate_on_a_server_that_prefers_that_curve() {
    let settings =
        "ssl_protocols TLSv1.2; ssl_prefer_server_ciphers on; ssl_ecdh_curve secp384r1:prime256v1;";
    let stage = Stage::new(1, &[]);
    assert_eq!(assert_proves(&stage, &NGINX, &identity(P384), settings)["group"], "P-384");
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn apache() {
    assert_interoperates(
        &APACHE,
        "",
        &[("SSLVerifyClient optional_no_ca", "asks_for_certificate", true.into())],
    );
    let aes256 = format!("SSLProtocol TLSv1.2\nSSLCipherSuite {AES256}");
    assert_hardened(
        &APACHE,
        ["SSLProtocol TLSv1.3", &aes256, "SSLOpenSSLConfCmd Curves X25519", ""],
        on_two_lines,
    );
    let required = "SSLVerifyClient require\nSSLCACertificateFile ca.pem";
    assert_refused(
        &APACHE,
        &[
            (required, "client certificate"),
            (&on_two_lines(required, "SSLProtocol TLSv1.3"), "client certificate"),
        ],
    );
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn haproxy() {
    assert_interoperates(
        &HAPROXY,
        "ssl-max-ver TLSv1.2",
        &[cached(""), ("ssl-max-ver TLSv1.2 strict-sni no-tls-tickets", "alpn", true.into())],
    );
    let aes256 = format!("ssl-max-ver TLSv1.2 ciphers {AES256}");
    assert_hardened(
        &HAPROXY,
        ["ssl-min-ver TLSv1.3", &aes256, "curves X25519", "ssl-max-ver TLSv1.2"],
        spaced,
    );
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn caddy() {
    assert_interoperates(&CADDY, "", &[]);
    let aes256 = "protocols tls1.2 tls1.2\nciphers TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384 TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384";
    assert_hardened(&CADDY, ["protocols tls1.3", aes256, "curves x25519", ""], on_two_lines);
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn gnutls() {
    assert_interoperates(
        &GNUTLS,
        "--priority NORMAL:-VERS-TLS1.3",
        &[cached(""), ("--priority NORMAL:-VERS-TLS1.3:%NO_SESSION_HASH", "extended_master", false.into())],
    );
    assert_hardened(
        &GNUTLS,
        [
            "--priority NORMAL:-VERS-ALL:+VERS-TLS1.3",
            "--priority NORMAL:-VERS-TLS1.3:-CIPHER-ALL:+AES-256-GCM",
            "--priority NORMAL:-GROUP-ALL:+GROUP-X25519",
            "--priority NORMAL:-VERS-TLS1.3",
        ],
        |first, second| first.to_owned() + &second["--priority NORMAL".len()..],
    );
    assert_refused(
        &GNUTLS,
        &[
            ("--priority NORMAL:-VERS-TLS1.3:%DISABLE_SAFE_RENEGOTIATION", "secure renegotiation"),
            ("--priority NORMAL:-VERS-ALL:+VERS-TLS1.1", "only TLS 1.1"),
            ("--priority NORMAL:-VERS-TLS1.3:-KX-ALL:+RSA", "RSA key transport"),
        ],
    );
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn openssl() {
    assert_interoperates(
        &OPENSSL,
        "-WWW -tls1_2",
        &[
            cached("-WWW"),
            ("-WWW -no_cache", "version", "TLS 1.2".into()),
            (
                "-HTTP -tls1_2 -max_send_frag 512 -sigalgs RSA+SHA512",
                "signature",
                "RSA PKCS#1 with SHA-512".into(),
            ),
            ("-HTTP -tls1_2 -verify 1", "asks_for_certificate", true.into()),
            (
                "-HTTP -tls1_3 -num_tickets 5 -record_padding 512 -max_send_frag 512",
                "version",
                "TLS 1.3".into(),
            ),
        ],
    );
    let aes256 = format!("-WWW -tls1_2 -cipher {AES256}");
    assert_hardened(&OPENSSL, ["-WWW -tls1_3", &aes256, "-WWW -groups X25519", "-tls1_2"], spaced);
    assert_refused(&OPENSSL, &[("-WWW -tls1_2 -cipher ECDHE-RSA-AES128-SHA", "AES-128-CBC")]);
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn java() {
    // The JDK's HttpsServer takes its versions and suites from the client's defaults.
    let tls12 = "-Djdk.tls.client.protocols=TLSv1.2";
    let legacy = spaced(tls12, "-Djdk.tls.useExtendedMasterSecret=false");
    assert_interoperates(&JAVA, tls12, &[cached(""), (&legacy, "extended_master", false.into())]);
    let aes256 = "-Djdk.tls.client.cipherSuites=TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384";
    assert_hardened(
        &JAVA,
        ["-Djdk.tls.client.protocols=TLSv1.3", &spaced(tls12, aes256), "-Djdk.tls.namedGroups=x25519", tls12],
        spaced,
    );
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn node() {
    let optional = "maxVersion: 'TLSv1.2', requestCert: true, rejectUnauthorized: false";
    assert_interoperates(
        &NODE,
        "maxVersion: 'TLSv1.2'",
        &[cached(""), (optional, "asks_for_certificate", true.into())],
    );
    let aes256 = format!("maxVersion: 'TLSv1.2', ciphers: '{AES256}',");
    assert_hardened(
        &NODE,
        ["minVersion: 'TLSv1.3',", &aes256, "ecdhCurve: 'X25519',", "maxVersion: 'TLSv1.2',"],
        spaced,
    );
}

/// The test bank's authority can't sign certificates with PSS.
#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_chain_that_openssl_signed_with_pss() {
    let dir = tempfile::tempdir().unwrap();
    let request = "req -x509 -newkey rsa:2048 -nodes -sha384 -sigopt rsa_padding_mode:pss -sigopt rsa_pss_saltlen:digest";
    stock::openssl(dir.path(), &format!("{request} -subj /CN=root -keyout root.key -out ca.pem"));
    let leaf =
        "-addext subjectAltName=DNS:harbor.test -addext basicConstraints=CA:FALSE -CA ca.pem -CAkey root.key";
    stock::openssl(dir.path(), &format!("{request} -subj /CN=bank -keyout key.pem -out own.pem {leaf}"));
    let [ca_pem, own, key_pem] =
        ["ca.pem", "own.pem", "key.pem"].map(|name| fs::read_to_string(dir.path().join(name)).unwrap());
    let identity = Identity { chain_pem: own + &ca_pem, ca_pem, key_pem };
    assert_eq!(assert_proves(&Stage::new(1, &[]), &NGINX, &identity, "")["certificates"], 2);
}

/// No stock web server asks for a cookie, so this one only completes the handshake.
#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_hello_retry_request_for_a_cookie() {
    let stage = Stage::new(1, &[]);
    let server = serve(&stage, &OPENSSL, &identity(RSA), "-tls1_3 -stateless");
    stage.probe_url(&server.url("/")).refused(1, "the server completes a handshake, but gives no answer");
}
