//! Whatever fails last, the advice follows from what has left and what was lost.

use std::{fs::File, process::Command};

use serde_json::{Value, json};

use crate::{
    rig::{BALANCE, BINARY, Ran, Stage},
    sharing::add_query,
    tap::{Fate, tap},
};

const POST: [&str; 3] = ["-d", "month=3", "--reveal-request-body"];

#[track_caller]
fn assert_advises(ran: &Ran, advice: &str) -> Value {
    let error = ran.json(1)["error"].take();
    assert_eq!(error["advice"], advice, "{error}");
    assert_eq!(error["retry_after_ms"].is_null(), advice != "retry", "{error}");
    assert!(advice == "retry" || !ran.stderr.contains("again later"), "{error}");
    error
}

impl Stage {
    /// Proves the balance with the caller's own `-o`.
    fn prove_to(&self, path: &str, flags: &[&str]) -> Ran {
        let (url, resolve) = (self.bank.url(path), self.bank.resolve());
        let own = ["prove", &url, "--cacert", "ca.pem", "--resolve", &resolve, "--reveal", BALANCE];
        self.run(&[&own[..], &["-b", &self.login.cookie], flags].concat())
    }
}

#[test]
fn another_requests_answer_does_not_hide_one_that_must_not_be_sent_twice() {
    let stage = Stage::without_pipelining(1);
    for (status, if_repeatable) in
        [(302, "log_in_again"), (401, "log_in_again"), (404, "fix_input"), (503, "retry")]
    {
        for (repeatable, advice) in [(false, "check_outcome"), (true, if_repeatable)] {
            stage.write_changed_template(|template| {
                template["requests"][0]["repeatable"] = repeatable.into();
                add_query(template, 1, &format!("status={status}"));
            });
            assert_advises(&stage.prove_template(&["--var", &stage.token_flag()]), advice);
        }
    }
}

#[test]
fn an_earlier_error_status_does_not_hide_a_session_that_was_lost() {
    let stage = Stage::without_pipelining(1);
    let customer = format!("customer={}", stage.login.customer);
    for (repeatable, advice) in [(false, "check_outcome"), (true, "log_in_again")] {
        stage.write_changed_template(|template| {
            // Once the first page is refused, the second request no longer leaves.
            add_query(template, 0, "delay_ms=8000&status=503");
            add_query(template, 1, "delay_ms=10000&cut=9");
            template["requests"][1]["repeatable"] = repeatable.into();
        });
        // The customer's id could be a PIN, and a session that hides one runs only when no other does.
        let flags = ["--var", &stage.token_flag(), "--var", &customer, "--secrets", "random"];
        assert_advises(&stage.prove_template(&flags), advice);
    }
}

#[test]
fn a_trial_that_fails_after_a_request_that_must_not_be_sent_twice_says_so() {
    let stage = Stage::simulated(1, &[]);
    let resolve = format!("*:{}:127.0.0.1", stage.bank.addr().port());
    for (repeatable, is_advised) in [(false, true), (true, false)] {
        let request = |path: &str, key: &str, repeatable: bool| {
            serde_json::json!({"url": stage.bank.api_url(path), "headers": {"Authorization": "Bearer {{token}}"},
                "repeatable": repeatable, "content_type": "application/json", "json": {key: "{owner}"}})
        };
        let requests =
            [request("/v2/me", "id", repeatable), request("/v2/statement?cut=9", "customer", true)];
        let template = serde_json::json!({"version": 4, "link": "owner", "requests": requests, "fields": {"owner": {"type": "id", "pattern": "c-[0-9]{10}"}}});
        stage.write("template.json", &template.to_string());
        let (token, host) = (stage.token_flag(), "harbor.test");
        let own = ["template", "try", "template.json", "--cacert", "ca.pem", "--resolve", &resolve];
        let ran = stage.run(&[&own[..], &["--var", &token, "--allow", host, "--allow", "reads"]].concat());
        let error = ran.json(1)["error"].take();
        assert_eq!(error["advice"] == "check_outcome", is_advised, "{error}");
    }
}

#[test]
fn a_post_whose_own_answer_gives_no_proof_is_not_to_be_sent_again() {
    let stage = Stage::simulated(1, &[]);
    for (path, flags) in [
        ("/api/accounts?status=504", &["-f"][..]),
        ("/api/accounts?status=504", &["--reveal", "/absent"]),
        ("/redirect", &["--reveal", BALANCE]),
        ("/api/accounts", &["--reveal", "/absent"]),
        ("/api/accounts", &["--reveal", "/absent", "--keep", "/dev/full"]),
    ] {
        assert_advises(&stage.prove(path, &[&POST, flags].concat()), "check_outcome");
    }
}

#[test]
fn a_post_calls_for_a_new_login_only_if_a_session_was_lost() {
    let stage = Stage::simulated(1, &[]);
    let lossy = stage.failing_after_request(0, Fate::Cut);
    for (flags, is_lost) in [(["--reveal", "/absent"], false), (["--notary", &lossy], true)] {
        let error =
            assert_advises(&stage.prove("/api/accounts", &[&POST[..], &flags].concat()), "check_outcome");
        assert_eq!(error.to_string().contains("log in afresh"), is_lost, "{error}");
    }
}

#[test]
fn no_flag_is_advised_that_a_templates_guessable_hole_overrules() {
    let stage = Stage::without_pipelining(1);
    stage.write_changed_template(|template| template["holes"]["token"] = "guessable".into());
    let lossy = stage.failing_after_request(0, Fate::Cut);
    let ran = stage.prove_template(&["--var", &stage.token_flag(), "--notary", &lossy]);
    let error = assert_advises(&ran, "log_in_again").to_string();
    assert!(error.contains("guessable secret") && !error.contains("--secrets"), "{error}");
}

#[test]
fn a_templates_post_is_sent_again_only_on_the_borrowers_word() {
    let stage = Stage::simulated(2, &[]);
    let request = json!({"method": "POST", "url": stage.bank.url("/api/accounts"), "body": "a=1",
        "repeatable": true, "headers": {"Cookie": "session={{session}}"}});
    stage.write("template.json", &crate::template::showing_name(request).to_string());
    let post = format!("POST {}/api/accounts", harbor::HOST);
    let prove = |more: &[&str]| {
        let [lossy, sound] = [stage.failing_after_request(0, Fate::Cut), stage.notary(1).to_string()];
        let own = ["--var", &stage.login.cookie, "--allow", &post, "--notary", &lossy, "--notary", &sound];
        stage.prove_template(&[&own, more].concat())
    };
    assert_advises(&prove(&[]), "check_outcome");
    assert_eq!(stage.bank.exchanges().len(), 1);
    prove(&["--allow", "repeats"]).ok();
    assert_eq!(stage.bank.exchanges().len(), 3);
}

#[test]
fn a_status_or_a_write_that_fails_the_command_keeps_the_advice() {
    let stage = Stage::simulated(2, &[]);
    assert_advises(&stage.prove("/absent", &["-f"]), "fix_input");
    assert_advises(&stage.prove_to("/api/accounts", &["-o", "/dev/full"]), "fix_input");
    assert_advises(&stage.prove("/api/accounts", &["-b", "absent.txt"]), "fix_input");

    let [lossy, sound] = [stage.failing_after_request(0, Fate::Cut), stage.notary(1).to_string()];
    let after_a_loss = |flag: &[&'static str]| [&["--notary", &lossy, "--notary", &sound], flag].concat();
    assert_advises(&stage.prove("/absent", &after_a_loss(&["-f"])), "log_in_again");
    assert_advises(&stage.prove_to("/api/accounts", &after_a_loss(&["-o", "/dev/full"])), "log_in_again");
}

#[test]
fn a_success_advises_a_new_login_only_if_a_session_was_lost_after_its_key_exchange() {
    let stage = Stage::simulated(1, &[]);
    for advice in [None, Some("log_in_again")] {
        // The only notary loses its first session, in the set-up or once the request has left.
        let (bank, before, mut lost) = (stage.bank.clone(), stage.bank.exchanges().len(), None);
        let mut sent = 0;
        let notary = tap(stage.notary(0), move |chunk| {
            // Flights cross, so turns vary. This many bytes are past the admission, and short of the notary's trees.
            sent += if chunk.from_client { 0 } else { chunk.length };
            let is_due = if advice.is_some() { bank.exchanges().len() > before } else { sent > 16_000 };
            if is_due && *lost.get_or_insert(chunk.connection) == chunk.connection {
                Fate::Cut
            } else {
                Fate::Pass
            }
        });
        let report = stage.prove("/api/accounts", &["--notary", &notary]).ok();
        assert_eq!((report["advice"].as_str(), &report["attempts"]), (advice, &json!(2)), "{report}");
        assert_eq!(report["setbacks"].to_string().contains("set-up"), advice.is_none(), "{report}");
    }
}

#[test]
fn a_file_that_cannot_be_written_does_not_lose_the_other() {
    let stage = Stage::simulated(1, &[]);
    let post = |files: [&str; 4]| stage.prove_to("/api/accounts", &[&POST[..], &files].concat());
    assert_advises(&post(["-o", "page.proof", "--keep", "/dev/full"]), "check_outcome");
    stage.assert_balance_proved();
    assert_advises(&post(["-o", "/dev/full", "--keep", "page.capture"]), "check_outcome");
    stage.run(&["disclose", "page.capture", "--reveal", BALANCE, "-o", "page.proof"]).ok();
}

#[test]
fn a_misspelt_pick_or_an_impossible_output_is_noticed_before_anything_is_sent() {
    let stage = Stage::simulated(1, &[]);
    stage.write_template(json!({}));
    stage.prove_template(&["--var", &stage.token_flag(), "--pick", "holdr=2"]).refused(2, "holdr");
    for output in ["proofs/", "proofs/.", "trust.json/", &"long".repeat(100)] {
        assert_advises(&stage.prove_to("/api/accounts", &["-o", output]), "fix_input");
    }
    assert!(stage.bank.client_randoms().is_empty());
}

#[test]
fn a_file_on_standard_input_is_not_overwritten() {
    let stage = Stage::simulated(1, &[]);
    stage.write("login.txt", &stage.login.cookie);
    for (output, code) in [("login.txt", 2), ("page.proof", 0), ("page.proof", 0)] {
        let ran = Command::new(BINARY)
            .args(["prove", &stage.bank.url("/api/accounts"), "--resolve", &stage.bank.resolve()])
            .args(["--cacert", "ca.pem", "--reveal", BALANCE, "--agree", "layout", "-b", "-", "-o", output])
            .current_dir(stage.cluster.dir())
            .env("XDG_STATE_HOME", stage.cluster.dir())
            .stdin(File::open(stage.cluster.path("login.txt")).unwrap())
            .output();
        assert_eq!(ran.unwrap().status.code(), Some(code), "{output}");
    }
}

#[test]
fn a_post_outwaits_an_interim_answer_or_a_long_pause() {
    let stage = Stage::simulated(1, &[]);
    stage.assert_proves("/api/accounts?interim=100&pause_ms=12000", &POST);
    assert_eq!(stage.bank.exchanges().len(), 1);
}

#[test]
fn a_whole_post_is_proved_though_the_server_closes_before_the_markers_answer() {
    let mut stage = Stage::simulated(1, &[]);
    for version in ["", "--only tls13"] {
        stage.change_bank(&format!("--key p256 --ignore-close {version}"));
        for style in ["end=notify", "framing=chunked&end=notify", "framing=chunked&end=fin"] {
            stage.assert_proves(&format!("/api/accounts?{style}"), &POST);
            assert!(stage.bank.exchanges().pop().unwrap().request.windows(10).any(|it| it == b"keep-alive"));
            assert_advises(&stage.prove(&format!("/api/accounts?{style}&cut=1"), &POST), "check_outcome");
        }
    }
}

#[test]
fn a_post_that_ends_in_a_hidden_field_is_proved_though_the_server_hangs_up() {
    let mut stage = Stage::simulated(1, &[]);
    stage.change_bank("--key p256 --ignore-close");
    let request = json!({
        "url": stage.bank.api_url("/v2/me?end=fin"),
        "headers": { "Authorization": "Bearer {{token}}" },
        "repeatable": false,
        "json": { "id": "{skip}", "name": "{name}", "email": "{skip}", "visit": "{visit}" }
    });
    let mut template = crate::template::showing_name(request);
    template["fields"]["visit"] = json!({ "type": "id" });
    stage.write("template.json", &template.to_string());
    stage.prove_template(&["--var", &stage.token_flag()]).ok();
    let page = String::from_utf8(stage.bank.exchanges().pop().unwrap().body).unwrap();
    assert!(page.rsplit(',').next().unwrap().contains("visit"), "{page}");
}

#[test]
fn a_part_of_a_page_is_refused_with_advice_that_a_borrower_can_follow() {
    let stage = Stage::new(1, &[]);
    stage.prove("/api/accounts", &["--reveal", "/name"]).ok();
    let url = stage.bank.url("/api/accounts");
    let verify = ["verify", "page.proof", "--trust", "trust.json", "--cacert", "ca.pem", "--url", &url];
    stage.run(&verify).refused(1, "Ask for the whole body, or for a proof under a template.");
}
