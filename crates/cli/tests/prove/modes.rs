//! Templates and prepared sessions with servers that lack the cheapest mode, or its usual hello.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};

use blindnotary_client::{Request, Template, Tokio};
use serde_json::json;

use crate::rig::{Stage, whole_body};
use crate::tap::{Fate, rewriting_tap};

#[test]
fn a_template_links_two_sessions_in_each_suite_with_no_wasted_set_up() {
    let mut stage = Stage::simulated(1, &[]);
    for (flags, sessions) in [("--only tls13,x25519 --tickets --padding 9", 2.0), ("--only aes256", 4.0)] {
        stage.change_bank(&format!("{flags} --pipelined close"));
        stage.write_template(json!({}));
        stage.prove_template(&["--var", &stage.token_flag()]).ok();
        assert_eq!(stage.verify_template(&[]).ok()["fields"]["holder"], *stage.login.name);
        assert_eq!(stage.metric("admitted"), sessions);
    }
}

#[test]
fn a_bank_with_both_versions_is_reached_over_tls13_where_the_lender_requires_it() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--also-tls13");
    stage.prove("/api/accounts", &[]).ok();
    stage.verify(&["--require-tls13"]).refused(1, "TLS 1.3 is required");
    stage.prove("/api/accounts", &["--tlsv1.3"]).ok();
    assert_eq!(stage.verify(&["--require-tls13"]).ok()["tls"]["version"], "TLS 1.3");

    let template = crate::template::showing_name(json!({
        "url": stage.bank.api_url("/v2/me"),
        "headers": { "Authorization": "Bearer {{token}}" },
        "require_tls13": true
    }));
    stage.write("template.json", &template.to_string());
    stage.prove_template(&["--var", &stage.token_flag()]).ok();
    assert_eq!(stage.verify_template(&["--inspect"]).ok()["tls"]["version"], "TLS 1.3");
    assert_eq!(stage.metric("admitted"), 3.0);

    stage.change_bank("");
    stage.prove("/api/accounts", &["--tlsv1.3"]).refused(1, "TLS 1.3");
}

#[test]
fn a_bank_that_has_only_a_hybrid_group_needs_a_browsers_hello_and_a_new_template_says_so() {
    let mut stage = Stage::simulated(1, &[]);
    for (flags, suite) in [("--tickets", "AES-128"), ("--only aes256", "AES-256")] {
        stage.change_bank(&format!("--only tls13,hybrid {flags}"));
        assert_eq!(stage.probe().ok()["hello"], "browser");
        let resolve = format!("*:{}:127.0.0.1", stage.bank.addr().port());
        let (url, path) = (stage.bank.url("/"), format!("{suite}.json"));
        stage.run(&["template", "new", "-o", &path, "--cacert", "ca.pem", "--resolve", &resolve, &url]).ok();
        let drafted: serde_json::Value =
            serde_json::from_slice(&std::fs::read(stage.cluster.path(&path)).unwrap()).unwrap();
        let [hello, tls] = ["hello", "tls"].map(|key| &drafted["requests"][0][key]);
        assert_eq!([hello, tls], ["browser", &format!("TLS 1.3 with X25519MLKEM768 and {suite}-GCM")]);

        let mut request = json!({ "url": stage.bank.api_url("/v2/me"), "headers": { "Authorization": "Bearer {{token}}" } });
        let prove = |request: &serde_json::Value| {
            stage.write("template.json", &crate::template::showing_name(request.clone()).to_string());
            stage.prove_template(&["--var", &stage.token_flag()])
        };
        prove(&request).refused(1, "refused a hello");
        for (key, value) in [("hello", hello), ("tls", tls)] {
            request[key] = value.clone();
            prove(&request).ok();
            assert_eq!(stage.verify_template(&["--inspect"]).ok()["fields"]["name"], *stage.login.name);
        }
    }
}

#[test]
fn a_template_that_names_its_banks_mode_spares_the_survey_and_outlives_that_mode() {
    let mut stage = Stage::simulated(1, &[]);
    let mut prove = |bank: &str, mode: Option<&str>| {
        stage.change_bank(bank);
        let hellos = Arc::new(Mutex::new(0));
        let seen = hellos.clone();
        let tap = rewriting_tap(stage.bank.addr(), move |chunk, bytes| {
            *seen.lock().unwrap() +=
                u32::from(chunk.from_client && bytes.len() > 43 && (bytes[0], bytes[5]) == (22, 1));
            Fate::Pass
        });
        let port = tap.rsplit(':').next().unwrap();
        let url = format!("https://api.{}:{port}/v2/me", harbor::HOST);
        let mut request = json!({ "url": url, "headers": { "Authorization": "Bearer {{token}}" } });
        mode.inspect(|&mode| request["tls"] = mode.into());
        stage.write("template.json", &crate::template::showing_name(request).to_string());
        stage
            .prove_template(&["--var", &stage.token_flag(), "--resolve", &format!("*:{port}:127.0.0.1")])
            .ok();
        assert_eq!(stage.verify_template(&["--inspect"]).ok()["fields"]["name"], *stage.login.name);
        *hellos.lock().unwrap()
    };
    let mode = "TLS 1.2 with P-256 and AES-256-GCM";
    assert_eq!(prove("--key p256 --only aes256", Some(mode)), 1);
    assert!(prove("--key p256 --only aes256", None) > 1);
    for changed in ["--only tls13,x25519", "--only tls13"] {
        prove(changed, Some(mode));
    }
    prove("", Some("TLS 1.3 with P-256 and AES-128-GCM"));

    let parse = |more: serde_json::Value, version: u8| {
        let mut request = json!({ "url": "https://bank.test/me", "tls": mode });
        request.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
        let mut template = crate::template::showing_name(request);
        template["version"] = version.into();
        Template::parse(&template.to_string()).map(drop).map_err(|mistakes| mistakes.to_string())
    };
    assert_eq!(parse(json!({}), 4), Ok(()));
    assert!(parse(json!({ "tls": "TLS 1.1" }), 4).unwrap_err().contains("expected one of"));
    assert!(parse(json!({ "hello": "chrome" }), 4).unwrap_err().contains("expected one of"));
    let hello = json!({ "hello": "browser", "json": { "name": "{name}" } });
    assert!(parse(hello, 3).unwrap_err().contains("hello needs"));
    assert!(parse(json!({ "require_tls13": true }), 4).unwrap_err().contains("rules this mode out"));
    assert!(parse(json!({ "json": { "name": "{name}" } }), 3).unwrap_err().contains("tls needs"));
}

/// As a server does whose certificate is on P-384.
#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_session_whose_hello_is_refused_sends_a_wider_one_with_a_fresh_random() {
    const ONLY_P256: &[u8] = &[0, 10, 0, 4, 0, 2, 0, 23];
    let stage = Stage::simulated(1, &[]);
    let randoms = Arc::new(Mutex::new(Vec::new()));
    let seen = randoms.clone();
    let bank = rewriting_tap(stage.bank.addr(), move |chunk, bytes| {
        if !(chunk.from_client && bytes.len() > 43 && (bytes[0], bytes[5]) == (22, 1)) {
            return Fate::Pass;
        }
        seen.lock().unwrap().push(bytes[11..43].to_vec());
        if memchr::memmem::find(bytes, ONLY_P256).is_some() { Fate::Cut } else { Fate::Pass }
    });
    let bank: std::net::SocketAddr = bank.parse().unwrap();
    let platform = Tokio::default().resolve(harbor::HOST, bank.port(), vec![bank.ip()]);
    let client = stage.client_on(platform);
    let request = Request::new(&format!("https://{}:{}/blocked", harbor::HOST, bank.port())).unwrap();
    let prepared = client.prepare(1024).await.unwrap();
    client.prove_prepared(prepared, &request, &whole_body()).await.unwrap();

    assert_eq!(stage.metric("admitted"), 1.0);
    let randoms = randoms.lock().unwrap();
    // The session's three, of which one repeats the dial that was dropped, the survey's two rounds, and the home page after the 403.
    assert_eq!([randoms.len(), randoms.iter().collect::<HashSet<_>>().len()], [3 + 1 + 3 + 1; 2]);
}

#[test]
fn the_flag_for_tls13_holds_for_a_template_too() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --also-tls13");
    stage.write_template(json!({}));
    for (flags, code) in [(&[][..], 1), (&["--tlsv1.3"], 0)] {
        stage.prove_template(&[&["--var", &stage.token_flag()], flags].concat()).ok();
        assert_eq!(stage.verify_template(&["--require-tls13"]).code, code);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_session_serves_a_post_that_holds_its_marker_back() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    let client = stage.client();
    let prepared = client.prepare(4096).await.unwrap();
    let proved = client.prove_prepared(prepared, &stage.request().body("a=1"), &whole_body()).await.unwrap();
    assert!(proved.capture.recording.statement.request_cut().is_some());
    assert_eq!(stage.metric("admitted"), 1.0);
}
