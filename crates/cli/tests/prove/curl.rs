//! Cookie files, redirects and odd responses, which read as they do in curl.

use std::{
    io::{Read, Write},
    net::TcpListener,
    sync::Arc,
    thread,
};

use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};

use crate::rig::Stage;

pub const BODY: [&str; 2] = ["--reveal", "body"];

#[test]
fn a_cookie_file_that_gives_no_cookie_is_an_error_that_says_why() {
    let stage = Stage::new(1, &[]);
    for (text, cause) in [
        ("", "holds no cookie"),
        ("# Netscape HTTP Cookie File\n", "holds no cookie"),
        ("harbor.test\tFALSE\t/\tTRUE\t1600000000\tsession\t1\n", "expired"),
        ("harbor.test\tFALSE\t/other\tTRUE\t0\tsession\t1\n", "other paths"),
        (".harbor.test\tFALSE\t/\tTRUE\t0\tsession\t1\n", "other hosts"),
        ("[{\"name\":\"session\",\"value\":\"a=\"}]", "JSON"),
    ] {
        stage.write("cookies.txt", text);
        let url =
            if cause == "other hosts" { stage.bank.api_url("/v2/me") } else { stage.bank.url("/account") };
        stage.prove_url(&url, &[&BODY[..], &["-b", "cookies.txt"]].concat(), "").refused(2, cause);
    }
    stage.write("headers.txt", "\r\n");
    stage.prove("/account", &["-H", "@headers.txt"]).refused(2, "holds no header");
    assert!(stage.bank.client_randoms().is_empty());
}

impl Stage {
    /// A server with the bank's certificate that gives these answers in turn, and none to a rehearsal. Returns its URL without a path.
    #[expect(deprecated, reason = "ring lacks post-quantum key exchange, which TLS 1.2 cannot use anyway")]
    pub fn canned(&self, answers: &[&[u8]]) -> String {
        let identity = self.bank.identity();
        let chain =
            CertificateDer::pem_slice_iter(identity.chain_pem.as_bytes()).map(Result::unwrap).collect();
        let key = PrivateKeyDer::from_pem_slice(identity.key_pem.as_bytes()).unwrap();
        let config =
            rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let config = config.with_protocol_versions(&[&rustls::version::TLS12]).unwrap();
        let config = Arc::new(config.with_no_client_auth().with_single_cert(chain, key).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}:{}", self.bank.host(), listener.local_addr().unwrap().port());
        let mut answers: Vec<_> = answers.iter().rev().map(|answer| answer.to_vec()).collect();
        thread::spawn(move || {
            for socket in listener.incoming() {
                let connection = rustls::ServerConnection::new(config.clone()).unwrap();
                let mut stream = rustls::StreamOwned::new(connection, socket.unwrap());
                let mut request = [0; 1 << 14];
                if matches!(stream.read(&mut request), Ok(1..)) && !request.starts_with(b"HEAD / ") {
                    stream.write_all(&answers.pop().unwrap()).unwrap();
                    stream.conn.send_close_notify();
                    stream.flush().unwrap();
                }
            }
        });
        url
    }
}

#[test]
fn a_sloppy_response_gives_its_field() {
    let stage = Stage::new(1, &[]);
    let answer =
        b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nX-Frame-Options : DENY\r\nHttpOnly;Secure\r\n\
        Content-Encoding: none\r\nTransfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n\
        15\r\n{\"a\":\"b\",\"balance\":7}\r\n0\r\n\r\n\r\n<!-- cached -->";
    stage.prove_url(&stage.canned(&[answer]), &["--reveal", "/balance"], "").ok();
    assert_eq!(stage.field("/balance"), "7");
}

#[test]
fn an_answer_that_is_not_the_page_is_explained() {
    let stage = Stage::new(1, &[]);
    let unchanged = b"HTTP/1.1 304 Not Modified\r\nETag: \"v1\"\r\n\r\n";
    let form = b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<!doctype html><title>Sign in</title><form></form>";
    let url = stage.canned(&[unchanged, unchanged, form, b"HTTP/1.1 401 Unauthorized\r\n\r\n"]);
    let prove = |selector| stage.prove_url(&url, &["-H", "If-None-Match: \"v1\"", "--reveal", selector], "");
    assert!(prove("body").stderr.contains("without the If-None-Match"));
    assert_eq!(prove("/balance").refused(1, "without the If-None-Match")["advice"], "fix_input");
    assert_eq!(prove("/balance").refused(1, "may be the login page")["advice"], "log_in_again");
    assert_eq!(prove("/balance").refused(1, "login may have expired")["advice"], "log_in_again");
}

#[test]
fn a_token_that_a_redirect_puts_in_the_path_is_not_shown() {
    let stage = Stage::new(1, &[]);
    let page = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{\"balance\":7}";
    let prove = |typed: &str, location: &str, flags: &[&str]| {
        let redirect = format!("HTTP/1.1 302 Found\r\nLocation: {location}\r\nContent-Length: 0\r\n\r\n");
        let url = stage.canned(&[redirect.as_bytes(), page]) + typed;
        stage.prove_url(&url, &[&["-L", "--reveal", "/balance"], flags].concat(), "")
    };
    let token = "9f86d081884c7d659a2feaa0";
    for location in [format!("/s/{token}/accounts"), format!("/accounts;jsessionid={token}")] {
        let ran = prove("/", &location, &["--keep", "page.capture"]);
        let again = stage.run(&["disclose", "page.capture", "--reveal", "/balance", "-o", "page.proof"]);
        again.refused(1, "--show-credential path");
        assert_eq!(ran.refused(1, "--show-credential path")["kind"], "credential");
        assert!(!ran.stderr.contains(token));
    }
    prove("/", &format!("/s/{token}"), &["--show-credential", "path"]).ok();
    assert!(prove("/", &format!("/accounts?ticket={token}"), &[]).code == 0 && !stage.proof_holds(token));
    prove(&format!("/old/{token}"), &format!("/online-banking-accounts/{token}"), &["-b", "sid=hush"])
        .refused(1, "--show-credential path");
}

#[test]
fn a_redirect_sends_no_request_again_unless_it_is_repeatable() {
    let stage = Stage::new(1, &[]);
    let prove = |status: u16, flags: &[&str]| {
        let redirect = format!("HTTP/1.1 {status} Moved\r\nLocation: /next\r\nContent-Length: 0\r\n\r\n");
        let page = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
        stage.prove_url(
            &stage.canned(&[redirect.as_bytes(), page]),
            &[&["-L", "-d", "a=1"], flags].concat(),
            "",
        )
    };
    for (status, method) in [(307, "POST"), (308, "POST"), (302, "PUT")] {
        let error = prove(status, &["-X", method]).refused(1, "a second time");
        assert_eq!([&error["kind"], &error["advice"]], ["redirect", "check_outcome"]);
    }
    assert_eq!(prove(307, &["--repeatable"]).ok()["redirects"], 1);
    assert_eq!(prove(302, &[]).ok()["redirects"], 1);
}
