//! `prove --budget FILE`: one login's count of lost sessions, across runs, crashes and runs side by side.

use std::{
    fs,
    process::{Command, Stdio},
};

use crate::rig::{BINARY, Stage, until};

const BUDGET: [&str; 2] = ["--budget", "login.budget"];
const CUT: &str = "/api/accounts?cut=9";

fn stored(stage: &Stage) -> String {
    fs::read_to_string(stage.cluster.path("login.budget")).unwrap()
}

/// A run that is left to the caller to wait for.
fn command(stage: &Stage, path: &str, proof: &str) -> Command {
    let mut command = Command::new(BINARY);
    testbed::clock::impose(&mut command).args([
        "prove",
        &stage.bank.url(path),
        "-b",
        &stage.login.cookie,
        "--reveal",
        "body",
        "-o",
        proof,
    ]);
    command
        .args(["--cacert", "ca.pem", "--resolve", &stage.bank.resolve(), "--secrets", "random"])
        .args(BUDGET);
    command.current_dir(stage.cluster.dir()).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

#[test]
fn a_login_keeps_its_count_in_the_next_process() {
    let stage = Stage::simulated(1, &[]);
    for advice in ["retry", "retry", "log_in_again"] {
        assert_eq!(stage.prove(CUT, &BUDGET).failed(1, "server")["advice"], advice);
    }
    assert_eq!(stage.prove("/api/accounts", &BUDGET).failed(1, "local")["kind"], "login_spent");
    assert_eq!(
        (stage.bank.exchanges().len(), &*stored(&stage)),
        (3, "blindnotary budget 1: sessions lost: 3\n")
    );
    stage.prove("/api/accounts", &["--budget", "next.budget"]).ok();
}

#[test]
fn a_pin_is_sent_once_and_the_cookie_beside_it_may_go_on() {
    let stage = Stage::simulated(1, &[]);
    let flags = [&BUDGET[..], &["-b", &stage.login.cookie, "--reveal-query", "cut"]].concat();
    let url = stage.bank.url("/api/accounts?cut=9&q=4821");
    assert_eq!(stage.prove_url(&url, &flags, "").failed(1, "server")["advice"], "log_in_again");
    assert_eq!(stage.prove_url(&url, &flags, "").failed(1, "local")["kind"], "login_spent");
    assert_eq!(stage.bank.exchanges().len(), 1);
    let report = stage.prove("/api/accounts", &BUDGET).ok();
    assert!(report["sessions_lost"] == 1 && report["advice"].is_null(), "{report}");
    assert!(stored(&stage).ends_with(": 1\n"));
}

#[test]
#[should_panic(expected = "the next run knows nothing of the loss")]
fn known_issue_a_caller_who_keeps_no_count_and_ignores_the_advice_lifts_the_bound() {
    let stage = Stage::simulated(1, &[]);
    let prove = || stage.prove_url(&stage.bank.url(CUT), &["-b", &stage.login.cookie], "");
    assert_eq!(prove().failed(1, "server")["advice"], "log_in_again");
    prove().json(1);
    assert_eq!(stage.bank.exchanges().len(), 1, "the next run knows nothing of the loss");
}

#[test]
fn a_template_counts_in_the_same_file() {
    let stage = Stage::simulated(1, &[]);
    stage.write_template(serde_json::json!({}));
    let token = format!("token={}", stage.login.token);
    let flags = [&BUDGET[..], &["--var", &token]].concat();
    stage.prove_template(&flags).ok();
    for _ in 0..3 {
        stage.prove(CUT, &BUDGET).failed(1, "server");
    }
    assert_eq!(stage.prove_template(&flags).failed(1, "local")["kind"], "login_spent");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_is_killed_has_counted_its_session_and_frees_the_file() {
    let stage = Stage::simulated(1, &[]);
    let mut run = command(&stage, "/api/accounts?delay_ms=50000", "first.proof").spawn().unwrap();
    until("the request", async || !stage.bank.exchanges().is_empty()).await;
    let waiting = stage.prove("/api/accounts", &[&BUDGET[..], &["-m", "0.5"]].concat());
    assert_eq!(waiting.refused(1, "waiting for another run")["advice"], "retry");
    run.kill().unwrap();
    run.wait().unwrap();
    assert!(stored(&stage).ends_with(": 1\n"));
    assert_eq!(stage.prove("/api/accounts", &BUDGET).ok()["sessions_lost"], 1);
}

#[test]
fn runs_side_by_side_cannot_overdraw_it() {
    let stage = Stage::simulated(1, &[]);
    let runs =
        Vec::from_iter((0..5).map(|run| command(&stage, CUT, &format!("{run}.proof")).spawn().unwrap()));
    for mut run in runs {
        assert_eq!(run.wait().unwrap().code(), Some(1));
    }
    assert_eq!(stage.bank.exchanges().len(), 3);
}

#[test]
fn a_file_that_is_no_budget_is_refused_before_anything_is_sent_and_left_as_it_is() {
    let stage = Stage::simulated(1, &[]);
    for text in
        ["notes", "blindnotary budget 1: sessions lost: 9\n", "blindnotary budget 1: sessions lost: 0\n\n"]
    {
        stage.write("login.budget", text);
        stage.prove("/api/accounts", &BUDGET).refused(1, "it holds something else");
        assert_eq!(stored(&stage), text);
    }
    stage.prove("/api/accounts", &["--budget", "page.proof"]).refused(2, "named twice");
    stage.prove("/api/accounts", &["--budget", "nowhere/login.budget"]).refused(1, "can't write");
    #[cfg(unix)]
    stage.prove("/api/accounts", &["--budget", "/dev/null"]).refused(1, "isn't an ordinary file");
    assert!(stage.bank.client_randoms().is_empty());
    stage.write("login.budget", "");
    stage.prove("/api/accounts", &BUDGET).ok();
}
