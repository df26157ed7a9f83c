//! Stock servers that demand more than most: AES-256, a browser's hello or a long request, or what no session has.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::mpsc,
    thread,
    time::Duration,
};

use rand::{
    SeedableRng,
    distr::{Alphanumeric, SampleString},
    rngs::StdRng,
};
use serde_json::{Value, json};

use super::{
    AES256, ECDSA, RSA, assert_proves, assert_refused, identity, page, serve,
    stock::{APACHE, CADDY, GNUTLS, HAPROXY, JAVA, NGINX, NODE, OPENSSL, Recipe, Server},
};
use crate::rig::{Ran, Stage};

const LOGIN: &str = "session=9f2c41d87be04a63a5d1c07e38b6f924";

/// Writes a template of the server's page, whose request has these further `keys`.
fn write_template(stage: &Stage, server: &Server, keys: &Value) {
    let mut request = json!({
        "url": server.url("/page.json"),
        "headers": {"Cookie": "session={{session}}"},
        "allow_no_alpn": true,
        "no_uploads": true,
        "content_type": "application/json",
        "json": {"number": "{skip}", "balance": "{balance}", "history": "{skip}"},
    });
    request.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    let fields = json!({"balance": {"type": "amount", "like": "1234.56", "show": true}});
    stage.write("t.json", &json!({"version": 4, "fields": fields, "requests": [request]}).to_string());
}

/// Proves that template, and returns what the lender learns of the session's TLS.
fn assert_template(stage: &Stage, server: &Server, keys: &Value, cookies: &str) -> Value {
    write_template(stage, server, keys);
    let template = ["--template", "t.json", "--bind", "loan 7"];
    let written = std::fs::read_to_string(stage.cluster.path("t.json")).unwrap();
    let names = blindnotary_client::request_names(&blindnotary_client::Template::parse(&written).unwrap());
    let flags = [&template[..], &["-b", cookies, "--allow", &names[0], "--will-review"]].concat();
    stage.prove_url(keys["url"].as_str().unwrap_or(&server.url("/page.json")), &flags, "").ok();
    let verify = ["verify", "page.proof", "--trust", "trust.json", "--cacert", "ca.pem"];
    let mut report = stage.run(&[&verify[..], &template].concat()).ok();
    assert_eq!(report["fields"]["balance"], "1200.50");
    report["tls"].take()
}

fn try_template(stage: &Stage, server: &Server) -> Ran {
    let resolve = format!("*:{}:127.0.0.1", server.addr().port());
    stage.run(&[
        "template",
        "try",
        "t.json",
        "--var",
        LOGIN,
        "--allow",
        harbor::HOST,
        "--allow",
        "reads",
        "--cacert",
        "ca.pem",
        "--resolve",
        &resolve,
    ])
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_server_that_has_only_aes256_and_caches_its_sessions() {
    let stage = Stage::new(1, &[]);
    let nginx = format!(
        "ssl_protocols TLSv1.2 TLSv1.3; ssl_ciphers {AES256}; ssl_conf_command Ciphersuites TLS_AES_256_GCM_SHA384;
         ssl_session_cache shared:S:1m; ssl_session_tickets off;"
    );
    for (recipe, settings) in [
        (&NGINX, &*nginx),
        (&HAPROXY, "ssl-min-ver TLSv1.3 ciphersuites TLS_AES_256_GCM_SHA384 curves secp384r1"),
        (&GNUTLS, "--priority NORMAL:-CIPHER-ALL:+AES-256-GCM"),
        (&OPENSSL, "-WWW -tls1_3 -ciphersuites TLS_AES_256_GCM_SHA384 -groups P-256"),
        (&JAVA, "-Djdk.tls.client.cipherSuites=TLS_AES_256_GCM_SHA384"),
    ] {
        assert_eq!(
            assert_proves(&stage, recipe, &identity(RSA), settings)["suite"],
            "TLS_AES_256_GCM_SHA384"
        );
    }
    let server = serve(&stage, &NGINX, &identity(ECDSA), &nginx);
    assert_eq!(assert_template(&stage, &server, &json!({}), LOGIN)["version"], "TLS 1.3");
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn stock_servers_take_a_browsers_hello_in_either_version() {
    let stage = Stage::new(1, &[]);
    for (recipe, settings, version) in [
        (&NGINX, "ssl_protocols TLSv1.2 TLSv1.3;", "TLS 1.3"),
        (&NGINX, "ssl_protocols TLSv1.3; ssl_ecdh_curve secp384r1;", "TLS 1.3"),
        (
            &NGINX,
            "ssl_protocols TLSv1.2; ssl_prefer_server_ciphers on; ssl_ciphers CHACHA20:AESGCM;",
            "TLS 1.2",
        ),
        (&APACHE, "", "TLS 1.3"),
        (&HAPROXY, "ssl-max-ver TLSv1.2", "TLS 1.2"),
        (&CADDY, "", "TLS 1.3"),
        (&JAVA, "", "TLS 1.3"),
        (&JAVA, "-Djdk.tls.client.protocols=TLSv1.2", "TLS 1.2"),
        (&NODE, "", "TLS 1.3"),
    ] {
        let server = serve(&stage, recipe, &identity(ECDSA), settings);
        assert_eq!(assert_template(&stage, &server, &json!({"hello": "browser"}), LOGIN)["version"], version);
    }
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn openssl_with_only_x25519mlkem768() {
    let (stage, mut recipe) = (Stage::new(1, &[]), OPENSSL);
    recipe.command = "openssl-mlkem s_server -accept 127.0.0.1:{port} -cert chain.pem -cert_chain above.pem -key key.pem \
                      -HTTP -tls1_3 -groups X25519MLKEM768 {settings}";
    for suite in ["TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"] {
        let server = serve(&stage, &recipe, &identity(ECDSA), &format!("-ciphersuites {suite}"));
        let report = stage.probe_url(&server.url("/response")).ok();
        assert_eq!(
            [&report["hello"], &report["group"], &report["suite"]],
            ["browser", "X25519MLKEM768", suite]
        );
        assert_template(&stage, &server, &json!({"url": server.url("/response"), "hello": "browser"}), LOGIN);
    }
}

/// It refuses a hello with fewer than three suites, as no browser's has. `{settings}` may refuse more.
const FILTER: Recipe = Recipe::new(
    "haproxy -db -f haproxy.cfg",
    "haproxy.cfg",
    "global
         tune.bufsize 65536
         tune.ssl.capture-buffer-size 512
         maxconn 100
     frontend bank
         mode http
         timeout client 60s
         bind 127.0.0.1:{port} ssl crt identity.pem alpn h2,http/1.1
         http-request deny if { ssl_fc_cipherlist_bin,length lt 6 }
         {settings}
         http-request return status 200 content-type application/json file page.json\n",
);

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn an_author_is_told_of_a_filter_on_the_hello_and_the_template_then_passes_it() {
    let stage = Stage::new(1, &[]);
    let server = serve(&stage, &FILTER, &identity(RSA), "");
    assert_eq!(stage.probe_url(&server.url("/")).ok()["hello"], "browser_one_suite");

    // Here only a request with the login can tell. HAProxy prefers AES-256, which would double the download.
    let server =
        serve(&stage, &FILTER, &identity(RSA), "http-request deny unless { req.cook(session) -m found }");
    let keys = json!({"hello": "browser_one_suite", "tls": "TLS 1.3 with X25519 and AES-128-GCM"});
    write_template(&stage, &server, &json!({}));
    try_template(&stage, &server)
        .refused(1, "set \"hello\": \"browser_one_suite\" and \"tls\": \"TLS 1.3 with X25519 and AES-128");
    for keys in [
        json!({"hello": "browser"}),
        json!({"hello": "browser", "tls": "TLS 1.2 with P-256 and AES-128-GCM"}),
        keys,
    ] {
        assert_template(&stage, &server, &keys, LOGIN);
        try_template(&stage, &server).ok();
    }

    let whole_list = "http-request deny unless { ssl_fc_cipherlist_hex -m sub 130113021303 }";
    let server = serve(&stage, &FILTER, &identity(RSA), whole_list);
    assert_template(
        &stage,
        &server,
        &json!({"hello": "browser", "tls": "TLS 1.3 with X25519 and AES-256-GCM"}),
        LOGIN,
    );

    let server = serve(&stage, &HAPROXY, &identity(RSA), "");
    assert_eq!(stage.probe_url(&server.url("/")).ok()["hello"], "plain");
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_probe_names_a_server_that_has_only_http2_or_only_chacha20() {
    assert_refused(&HAPROXY, &[("alpn h2 proto h2", "HTTP/2")]);
    let chacha20 = "ssl_ciphers ECDHE-RSA-CHACHA20-POLY1305; ssl_conf_command Ciphersuites TLS_CHACHA20_POLY1305_SHA256;";
    for versions in ["TLSv1.2", "TLSv1.3", "TLSv1.2 TLSv1.3"] {
        assert_refused(&NGINX, &[(&format!("ssl_protocols {versions}; {chacha20}"), "ChaCha20")]);
    }
    let cached = format!("-WWW -cipher {AES256} -ciphersuites TLS_CHACHA20_POLY1305_SHA256");
    assert_refused(&OPENSSL, &[("-WWW -alpn h2", "HTTP/2"), (&cached, "caches its TLS 1.2 sessions")]);
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_login_in_18_or_31_kb_of_cookies() {
    let stage = Stage::new(1, &[]);
    for (parts, version) in [(9, "TLSv1.2"), (16, "TLSv1.3")] {
        let value = |part: usize| Alphanumeric.sample_string(&mut StdRng::seed_from_u64(part as u64), 1980);
        let with = |value: &dyn Fn(usize) -> String| {
            String::from_iter((0..parts).map(|part| format!("; part{part}={}", value(part))))
        };
        let (last, cookies) = (parts - 1, LOGIN.to_owned() + &with(&value));
        let settings = format!(
            "ssl_protocols {version}; large_client_header_buffers 4 64k;
             if ($cookie_part{last} != {}) {{ return 403; }}",
            value(last)
        );
        let server = serve(&stage, &NGINX, &identity(ECDSA), &settings);
        let holes = with(&|part| format!("{{{{part{part}}}}}"));
        assert_template(
            &stage,
            &server,
            &json!({"headers": {"Cookie": "session={{session}}".to_owned() + &holes}}),
            &cookies,
        );
        assert!(!stage.proof_holds(&value(0)[..16]) && !stage.proof_holds(&value(last)[..16]));
        stage.prove_url(&server.url("/page.json"), &["-b", &cookies], "").ok();
        assert!(stage.verified_body() == (200, page().into()));
    }
}

#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_long_post_is_proved_if_its_body_fits_a_record_and_the_server_answers_two_requests() {
    let stage = Stage::new(1, &[]);
    let [body, too_long] = [2500, 4000].map(|count| format!("a={}", "query".repeat(count)));
    let flags = ["-d", &body, "-b", LOGIN, "-H", &format!("X-Context: {}", "x".repeat(6000))];
    let server = serve(&stage, &NODE, &identity(ECDSA), "");
    stage.prove_url(&server.url("/page.json"), &flags, "").ok();
    assert!(stage.verified_body() == (200, page().into()));
    stage.prove_url(&server.url("/page.json"), &["-d", &too_long], "").refused(2, "body fewer than 16384");
    let server = serve(&stage, &NGINX, &identity(ECDSA), "keepalive_timeout 0;");
    stage.prove_url(&server.url("/page.json"), &flags, "").refused(1, "doesn't answer a second request");
}

/// Answers at once, and never closes first. It writes the answers to all the whole requests that it has together, so
/// a proxy puts them in one record. It says how many requests each connection with a POST had when its client left.
fn answer_together(mut stream: TcpStream, left: &mpsc::Sender<usize>) -> io::Result<()> {
    stream.set_read_timeout(Some(Duration::from_secs(40)))?;
    let mut reader = BufReader::new(stream.try_clone()?);
    let (mut answers, mut requests) = (String::new(), Vec::new());
    while !reader.fill_buf()?.is_empty() {
        let head =
            Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
        let length = head.iter().find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok());
        reader.read_exact(&mut vec![0; length.unwrap_or(0)])?;
        let is_post = head[0].starts_with("POST");
        let body = if is_post { page() } else { String::new() };
        answers += &format!(
            "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        requests.push(is_post);
        if !reader.buffer().ends_with(b"\r\n\r\n") {
            stream.write_all(std::mem::take(&mut answers).as_bytes())?;
        }
    }
    if requests.contains(&true) {
        left.send(requests.len()).unwrap();
    }
    Ok(())
}

/// A borrower that waited out its 60 s of silence would be dropped after 40, and the origin would report nothing.
#[test]
#[ignore = "needs stock servers; .ci/interop runs it"]
fn a_post_behind_haproxy_in_tcp_mode_ends_with_the_markers_answer() {
    let proxy = Recipe::new(
        "haproxy -db -f haproxy.cfg",
        "haproxy.cfg",
        "global
             maxconn 100
         listen bank
             mode tcp
             timeout client 90s
             timeout server 90s
             timeout connect 5s
             bind 127.0.0.1:{port} ssl crt identity.pem alpn http/1.1 {settings}\n",
    );
    let (stage, listener) = (Stage::new(1, &[]), TcpListener::bind("127.0.0.1:0").unwrap());
    let (origin, (left, leavings)) = (listener.local_addr().unwrap(), mpsc::channel());
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let left = left.clone();
            thread::spawn(move || answer_together(stream, &left));
        }
    });
    for version in ["ssl-max-ver TLSv1.2", "ssl-min-ver TLSv1.3"] {
        let server = serve(&stage, &proxy, &identity(ECDSA), &format!("{version}\n server origin {origin}"));
        stage.prove_url(&server.url("/page.json"), &["-d", "a=1", "-b", LOGIN], "").ok();
        assert!(stage.verified_body() == (200, page().into()));
        assert_eq!(leavings.recv_timeout(Duration::from_secs(30)), Ok(2));
    }
}
