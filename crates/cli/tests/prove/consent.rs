//! How a borrower agrees to what a proof shows, with the command.

use serde_json::json;

use crate::rig::Stage;

const TOKEN: &str = "4be0643f1d98573b97cdca98a65347dd";

/// A stage that has kept the capture of a page with a token, and the refusal to prove it.
fn refused() -> (Stage, String) {
    let stage = Stage::new(1, &[]);
    let page = format!("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{{\"ref\":\"{TOKEN}\"}}");
    let url = stage.canned(&[page.as_bytes()]);
    let error = stage.prove_url(&url, &["--reveal", "/ref", "--keep", "page.capture"], "").refused(1, TOKEN);
    assert_eq!(error["kind"], "credential");
    (stage, error["message"].as_str().unwrap().to_owned())
}

#[test]
fn a_refusal_says_how_to_agree_without_another_fetch() {
    let (stage, message) = refused();
    let (digest, rest) = message.split_once("--agree ").unwrap().1.split_once(' ').unwrap();
    assert!(rest.starts_with("to `blindnotary disclose page.capture`"), "{message}");
    let disclose = |flags: &[&str]| {
        stage.run(&[&["disclose", "page.capture", "--reveal", "/ref", "-o", "page.proof"], flags].concat())
    };
    disclose(&["--agree", "0123456789abcdef"]).refused(1, digest);
    assert!(!stage.cluster.path("page.proof").exists());
    for flags in [&["--agree", digest][..], &["--agree", TOKEN], &["--will-review"]] {
        assert_eq!(disclose(flags).ok()["needs_consent"][0]["text"], TOKEN);
    }
    assert_eq!(stage.field("/ref"), TOKEN);
}

#[test]
#[cfg(target_os = "linux")]
fn at_a_terminal_only_a_yes_is_consent() {
    let (stage, _) = refused();
    for (answer, agrees) in [("", false), ("no", false), ("y", true)] {
        let line = format!(
            "{} disclose page.capture --reveal /ref -o page.proof",
            env!("CARGO_BIN_EXE_blindnotary")
        );
        stage.write("answer", &format!("{answer}\n"));
        // `script` gives the command a terminal.
        let mut script = std::process::Command::new("script");
        script.args(["-qec", &line, "/dev/null"]).current_dir(stage.cluster.path(""));
        let ran = script.stdin(std::fs::File::open(stage.cluster.path("answer")).unwrap()).output().unwrap();
        assert!(String::from_utf8_lossy(&ran.stdout).contains("Write the proof?"));
        assert_eq!([ran.status.success(), stage.cluster.path("page.proof").exists()], [agrees; 2]);
    }
}

#[test]
fn typing_a_date_is_consent_to_show_it_and_typing_anything_else_is_not() {
    let stage = Stage::new(1, &[]);
    let url = format!("https://api.harbor.test:{}/v2/me?since={{{{since}}}}", stage.bank.addr().port());
    let request = json!({"url": url, "headers": {"Authorization": "Bearer {{token}}"}});
    let mut template = crate::template::showing_name(request);
    template["holes"] = json!({"since": {"shown": true}});
    stage.write("template.json", &template.to_string());
    let token = stage.token_flag();
    let reviewed = stage.prove_template(&["--var", &token, "--var", "since=2026-09-01"]).ok();
    let items = reviewed["needs_consent"].as_array().unwrap();
    assert!(items.iter().any(|item| item["text"] == "2026-09-01"), "{reviewed}");
    // That covers all that the template itself shows, but no other date.
    let agreed = Vec::from_iter(items.iter().flat_map(|item| ["--agree", item["text"].as_str().unwrap()]));
    let prove =
        |since| stage.prove_template_unagreed(&[&["--var", &token, "--var", since], &agreed[..]].concat());
    prove("since=2026-10-01").ok();
    prove("since=482156").refused(1, "value for since: \"482156\"");
}

#[test]
fn a_proof_that_another_run_would_not_give_again_is_set_aside() {
    let stage = Stage::new(1, &[]);
    let is_set_aside = |body: &str, flags: &[&str]| {
        let page = format!("HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{body}");
        let url = stage.canned(&[page.as_bytes()]);
        let error = stage.prove_url(&url, &[&["--reveal", "/ref"], flags].concat(), "").refused(1, "--agree");
        let [aside, proof] = ["page.proof.unagreed", "page.proof"].map(|name| stage.cluster.path(name));
        assert!(!proof.exists());
        assert_eq!(
            error["message"].as_str().unwrap().contains("`mv page.proof.unagreed page.proof`"),
            aside.exists()
        );
        std::fs::rename(aside, proof).is_ok()
    };
    let with_flag = r#"{"overdrawn":true,"ref":"A"}"#;
    assert!(!is_set_aside(with_flag, &[]));
    assert!(is_set_aside(with_flag, &["-d", "a=1"]));
    std::fs::remove_file(stage.cluster.path("page.proof")).unwrap();
    assert!(is_set_aside(&format!(r#"{{"ref":"{TOKEN}"}}"#), &[]));
    assert_eq!(stage.field("/ref"), TOKEN);
}

#[test]
fn one_refusal_names_every_sent_value_that_the_page_repeats() {
    let stage = Stage::new(1, &[]);
    let page = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n[\"America/Los_Angeles\",\"online-banking-web\"]";
    let prove = |more: &[&str]| {
        let flags = ["--reveal", "body", "-b", "zone=America/Los_Angeles", "-H", "X-App: online-banking-web"];
        stage.prove_url(&stage.canned(&[page]), &[&flags, more].concat(), "")
    };
    let error = prove(&[]).refused(1, "--show-credential");
    let advice = error["message"].as_str().unwrap().split_once(", add ").unwrap().1;
    prove(&Vec::from_iter(advice.split(' '))).ok();
}

#[test]
fn a_post_whose_shown_body_has_a_secret_is_refused_before_it_is_sent() {
    let stage = Stage::new(1, &[]);
    let url = stage.canned(&[b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{\"ref\":\"A\"}"]);
    let flags = ["--reveal", "/ref", "--reveal-request-body", "-d", &format!("id={TOKEN}")];
    let error = stage.prove_url(&url, &flags, "").refused(1, "--show-credential id");
    assert_eq!(error["advice"], "fix_input");
    stage.prove_url(&url, &[&flags[..], &["--show-credential", "id"]].concat(), "").ok();
}

#[test]
fn a_part_of_a_page_needs_consent_to_its_layout_and_a_whole_page_does_not() {
    let stage = Stage::simulated(1, &[]);
    let (url, resolve) = (stage.bank.url("/api/accounts"), stage.bank.resolve());
    let cookies = format!("lang=en; {}; theme=dark", stage.login.cookie);
    let prove = |flags: &[&str]| {
        let own = ["prove", &url, "--json", "--cacert", "ca.pem", "--resolve", &resolve, "-b", &cookies];
        crate::rig::Ran::as_typed(stage.cluster.dir(), &[&own[..], &["-o", "page.proof"], flags].concat(), "")
    };
    prove(&["--reveal", "/name"]).refused(1, "the length of each hidden value");
    assert!(!stage.cluster.path("page.proof").exists());
    prove(&["--reveal", "/name", "--agree", "layout"]).ok();
    assert_eq!(prove(&["--reveal", "body"]).ok()["needs_consent"], serde_json::json!([]));
}
