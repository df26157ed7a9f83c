//! How responses are cut into records, timed and ended.

use crate::rig::Stage;

#[test]
fn framing_decides_completeness_however_the_connection_ends() {
    let stage = Stage::simulated(1, &[]);
    for framing in ["length", "chunked"] {
        for end in ["notify", "fin", "alert", "reset", "open"] {
            assert!(stage.assert_proves(&format!("/api/accounts?framing={framing}&end={end}"), &[]) <= 2);
        }
    }
}

#[test]
fn a_body_that_only_the_close_delimits_needs_close_notify() {
    let stage = Stage::new(1, &[]);
    stage.assert_proves("/api/accounts?framing=close", &[]);
    for end in ["fin", "alert", "reset"] {
        let outcome = stage.prove(&format!("/api/accounts?framing=close&end={end}"), &[]);
        assert_eq!(outcome.failed(1, "server")["kind"], "truncated");
    }
}

#[test]
fn twenty_seconds_to_the_first_byte() {
    assert_eq!(Stage::simulated(1, &[]).assert_proves("/api/accounts?delay_ms=20000", &[]), 1);
}

#[test]
fn a_pause_of_five_seconds_inside_the_body() {
    std::thread::scope(|scope| {
        for style in ["framing=length", "framing=chunked", "framing=close", "framing=chunked&end=open"] {
            let stage = Stage::simulated(1, &[]);
            let path = format!("/api/accounts?pause_ms=5000&{style}");
            scope.spawn(move || assert!(stage.assert_proves(&path, &[]) <= 2, "{style}"));
        }
    });
}

#[test]
fn a_post_waits_through_a_pause_and_is_sent_once() {
    let stage = Stage::simulated(1, &[]);
    stage.assert_proves("/api/accounts?pause_ms=5000", &["-d", "month=12", "--reveal-request-body"]);
    assert_eq!(stage.bank.exchanges().len(), 1);
}

#[test]
fn a_cut_body_or_a_wrong_tag_is_never_a_proof() {
    let stage = Stage::new(1, &[]);
    for (style, kind) in [
        ("cut=1", "truncated"),
        ("cut=100&end=fin", "truncated"),
        ("cut=100&end=reset", "truncated"),
        ("cut=2&framing=chunked", "truncated"),
        ("cut=5&framing=chunked", "truncated"),
        ("cut=99999", "truncated"),
        ("bad_tag=true", "tag"),
        ("bad_tag=true&record=100", "tag"),
    ] {
        // Not even of a field that arrived whole.
        let outcome = stage.prove(&format!("/api/accounts?{style}"), &["--reveal", "/name"]);
        assert_eq!(outcome.failed(1, "server")["kind"], kind, "{style}");
    }
}

#[test]
fn records_of_every_size_and_bodies_on_each_side_of_an_edge() {
    let stage = Stage::new(1, &[]);
    stage.assert_proves("/api/accounts?record=1", &[]);
    stage.assert_proves("/api/accounts?record=1&framing=chunked&chunk=1&size=400", &[]);
    for record in [1400, 16384] {
        stage.assert_proves(&format!("/api/accounts?record={record}&size={}", 2 * record), &[]);
        let edge = 2 * record - (stage.bank.exchanges().pop().unwrap().response_len - 2 * record);
        for size in edge - 1..=edge + 1 {
            stage.assert_proves(&format!("/api/accounts?record={record}&size={size}"), &[]);
        }
    }
}

#[test]
fn interim_responses_come_before_the_final_one() {
    let stage = Stage::new(1, &[]);
    for status in [100, 103] {
        stage.assert_proves(&format!("/api/accounts?interim={status}"), &[]);
        assert_eq!(stage.field("/accounts/0/balance"), stage.login.balance);
    }
}

#[test]
fn a_redirect_a_block_or_a_lapsed_login_is_not_mistaken_for_the_page() {
    let stage = Stage::new(1, &[]);
    for (path, status) in [("/redirect", 302), ("/blocked", 403), ("/account", 302), ("/api/accounts", 401)] {
        let proved = stage.prove_url(&stage.bank.url(path), &["-b", "session=lapsed"], "");
        proved.ok();
        assert!(proved.stderr.contains(&status.to_string()), "{path}: {}", proved.stderr);
        assert_eq!(stage.verified_body().0, status);
    }
    // The redirect leads to the login form, which has no balance.
    stage.prove_url(&stage.bank.url("/account"), &["-L", "--reveal", "#balance"], "").refused(1, "#balance");
}

#[test]
fn a_server_that_lets_only_browsers_in_is_told_from_one_that_refuses_a_login() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --browsers-only");
    assert_eq!(stage.probe().refused(1, "refuses this program")["kind"], "client_refused");
    for flags in [&["--reveal", "/name"][..], &["--fail"]] {
        assert_eq!(stage.prove("/api/accounts", flags).failed(1, "server")["kind"], "client_refused");
    }
    assert!(stage.prove("/api/accounts", &[]).stderr.contains("refuses this program"));
    let home = stage.bank.exchanges().pop().unwrap().request;
    assert!(home.starts_with(b"GET / ") && !String::from_utf8_lossy(&home).contains("Cookie"));

    // This client gets the home page, so its 403 may be the login's.
    let browser = ["-A", "Mozilla/5.0", "--fail"];
    assert_eq!(stage.prove("/blocked", &browser).failed(1, "server")["kind"], "status");
    stage.prove("/api/accounts", &browser).ok();
}

#[test]
fn a_redirect_is_followed_with_a_new_session_on_the_same_host_only() {
    let stage = Stage::new(1, &[]);
    stage.assert_proves("/redirect?to=/account", &["-L"]);
    assert_eq!(stage.field("#balance"), stage.login.balance);
    let exchanges = stage.bank.exchanges();
    assert_ne!(exchanges[0].client_random, exchanges.last().unwrap().client_random);

    let other = harbor::Bank::start("--host 127.0.0.1".parse().unwrap()).unwrap();
    stage.prove(&format!("/redirect?to={}", other.url("/account")), &["-L"]).refused(1, "same host");
    assert!(other.client_randoms().is_empty());
}

#[test]
#[should_panic(expected = "the login is blamed")]
fn known_issue_a_bot_filter_that_spares_the_home_page_is_blamed_on_the_login() {
    let error = Stage::new(1, &[]).prove("/blocked", &["--fail"]).failed(1, "server");
    assert_eq!(error["kind"], "client_refused", "the login is blamed");
}

/// Probes a server that agrees to HTTP/1.1 in its handshake, gives `answer` to a connection's first bytes, and closes.
fn probe_of(stage: &Stage, answer: fn(&[u8]) -> &'static [u8]) -> crate::rig::Ran {
    use std::io::{Read, Write};

    let own = rcgen::generate_simple_self_signed(["bank.test".to_owned()]).unwrap();
    stage.write("ca.pem", &own.cert.pem());
    let key = own.signing_key.serialize_der().try_into().unwrap();
    #[allow(deprecated, reason = "the product is built with ring")]
    let config = rustls::ServerConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let mut config = config.with_single_cert(vec![own.cert.der().clone()], key).unwrap();
    config.alpn_protocols = vec![b"http/1.1".into()];
    let config = std::sync::Arc::new(config);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("https://bank.test:{}/accounts", listener.local_addr().unwrap().port());
    let serve = move |socket| {
        let mut stream = rustls::StreamOwned::new(rustls::ServerConnection::new(config).unwrap(), socket);
        let mut request = [0; 1024];
        let len = stream.read(&mut request)?;
        stream.write_all(answer(&request[..len]))?;
        stream.conn.send_close_notify();
        stream.flush()
    };
    std::thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let serve = serve.clone();
            std::thread::spawn(move || serve(socket));
        }
    });
    stage.probe_url(&url)
}

#[test]
fn probe_passes_only_a_server_that_answers_in_http_1() {
    const SETTINGS: &[u8] = &[0, 0, 0, 4, 0, 0, 0, 0, 0];
    const PAGE: &[u8] = b"HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n";
    let stage = Stage::simulated(1, &[]);
    probe_of(&stage, |first| if first.starts_with(b"PRI ") { SETTINGS } else { b"" })
        .refused(1, "only in HTTP/2");
    probe_of(&stage, |_| SETTINGS).refused(1, "answers in HTTP/2");
    probe_of(&stage, |_| b"HTTP/1.1 505 No\r\nContent-Length: 0\r\n\r\n").refused(1, "lacks HTTP/1.1");
    probe_of(&stage, |_| b"* BAD no such command\r\n").refused(1, "no answer in HTTP/1.1");
    probe_of(&stage, |_| PAGE).ok();
    probe_of(&stage, |first| if first.starts_with(b"GET /accounts ") { PAGE } else { b"" }).ok();
}
