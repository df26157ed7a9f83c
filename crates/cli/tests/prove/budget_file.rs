//! One login's count of lost sessions, in the state folder or in `--budget FILE`, across runs, crashes and runs side by side.

use std::{
    fs,
    process::{Command, Stdio},
    time::{Duration, SystemTime},
};

use crate::rig::{BINARY, Stage, until};

const BUDGET: [&str; 2] = ["--budget", "login.budget"];
const COUNTS: &str = "blindnotary/lost-sessions";
const CUT: &str = "/api/accounts?cut=9";

fn stored(stage: &Stage) -> String {
    fs::read_to_string(stage.cluster.path("login.budget")).unwrap()
}

/// A run that is left to the caller to wait for.
fn command(stage: &Stage, path: &str, proof: &str, flags: &[&str]) -> Command {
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
        .args(flags)
        .env("XDG_STATE_HOME", stage.cluster.dir());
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
fn a_login_is_counted_unasked_whatever_changes_beside_it() {
    let mut stage = counting();
    let prove = |stage: &Stage, path: &str, tracker: char, flags: &[&str]| {
        let cookies =
            format!("{}; lang=en; theme=dark; t=Hq7Wd2Ls9Xb4Nc6Vm1Kp8Tz{tracker}", stage.login.cookie);
        stage.prove_url(&stage.bank.url(path), &[&["-b", &cookies], flags].concat(), "")
    };
    prove(&stage, "/api/accounts", 'a', &[]).ok();
    assert_eq!(counts(&stage), [""; 0], "a login that lost nothing leaves no trace");
    assert_eq!(prove(&stage, CUT, 'a', &[]).failed(1, "server")["advice"], "log_in_again");
    for (tracker, flags) in [('a', &[][..]), ('b', &[]), ('a', &["--new-login"])] {
        assert_eq!(prove(&stage, "/api/accounts", tracker, flags).failed(1, "local")["kind"], "login_spent");
    }
    assert_eq!(stage.bank.exchanges().len(), 2);

    stage.login = stage.bank.login();
    prove(&stage, "/api/accounts", 'c', &[]).ok();
    prove(&stage, "/api/accounts", 'a', &[]).refused(1, "add --new-login");
    prove(&stage, "/api/accounts", 'a', &["--new-login"]).ok();
    prove(&stage, "/api/accounts", 'a', &[]).ok();
}

#[test]
fn a_count_that_a_login_only_inherits_neither_spreads_nor_lasts_longer() {
    let stage = counting();
    stage.prove(CUT, &[]).failed(1, "server");
    let [count] = &counts(&stage)[..] else { panic!("{:?}", counts(&stage)) };
    let written = || stage.cluster.path(COUNTS).join(count).metadata().unwrap().modified().unwrap();
    let before = written();
    let other = ["-b", "t=Hq7Wd2Ls9Xb4Nc6Vm1Kp8TzRf3Gy5"];
    assert_eq!(stage.prove("/api/accounts", &other).ok()["sessions_lost"], 1);
    assert_eq!((counts(&stage), written()), (vec![count.clone()], before));
    stage.prove(CUT, &other).failed(1, "server");
    assert_ne!(written(), before, "a loss of its own is stored");
}

#[test]
fn a_long_login_of_words_is_counted_under_its_host() {
    let stage = counting();
    let phrase = format!("X-Passphrase: {}", "correct horse battery staple ".repeat(4).trim());
    let kind = || {
        stage
            .prove_url(&stage.bank.url("/login?cut=9"), &["-H", &phrase, "--reveal-query", "cut"], "")
            .json(1)["error"]["kind"]
            .take()
    };
    assert_eq!([kind(), kind()], ["truncated", "login_spent"]);
}

#[test]
#[should_panic(expected = "the PIN got another guess")]
fn known_issue_a_pin_is_counted_though_the_only_token_beside_it_changes_at_each_run() {
    let stage = counting();
    let kinds = ['a', 'b'].map(|tracker| {
        let cookies = format!("pin=4821; t=Hq7Wd2Ls9Xb4Nc6Vm1Kp8Tz{tracker}");
        stage.prove_url(&stage.bank.url("/login?cut=9"), &["-b", &cookies], "").json(1)["error"]["kind"]
            .take()
    });
    assert_eq!(kinds[0], "truncated");
    assert_eq!(kinds[1], "login_spent", "the PIN got another guess");
}

fn counting() -> Stage {
    Stage { keeps_counts: true, ..Stage::simulated(1, &[]) }
}

/// The names of the files in the state folder.
fn counts(stage: &Stage) -> Vec<String> {
    let files = fs::read_dir(stage.cluster.path(COUNTS)).unwrap();
    files.map(|it| it.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn a_password_is_counted_for_a_day_under_its_host_alone() {
    let stage = counting();
    let prove = |password: &str, flags: &[&str]| {
        let flags = [&["-u", password], flags].concat();
        stage.prove_url(&stage.bank.url(CUT), &flags, "").json(1)["error"]["kind"] != "login_spent"
    };
    assert!(prove("ann:q7Hx2LmZ9vKp4RtW8nYc3BdF", &[]));
    let [count] = &counts(&stage)[..] else { panic!("{:?}", counts(&stage)) };
    assert!(!prove("ann:hunter22", &[]));
    assert!(prove("ann:hunter22", &["--new-login"]));
    assert_eq!(counts(&stage), [&**count], "no password leaves a mark of its own");

    let file = fs::File::options().write(true).open(stage.cluster.path(COUNTS).join(count)).unwrap();
    for (hours, is_sent) in [(23, false), (25, true)] {
        file.set_modified(SystemTime::now() - Duration::from_secs(hours * 3600)).unwrap();
        assert_eq!(prove("ann:hunter22", &[]), is_sent);
    }
}

#[test]
fn nothing_is_sent_unless_it_can_be_counted() {
    let stage = Stage::simulated(1, &[]);
    stage.write("blindnotary", "no folder can be made here");
    stage.prove("/api/accounts", &[]).refused(1, "Set XDG_STATE_HOME");
    assert!(stage.bank.client_randoms().is_empty());
    stage.prove("/api/accounts", &BUDGET).ok();
    stage.prove_url(&stage.bank.url("/login"), &["--will-review"], "").ok();
}

#[test]
fn a_template_is_counted_unasked() {
    let stage = counting();
    stage.write_template(serde_json::json!({}));
    let bearer = format!("Authorization: Bearer {}", stage.login.token);
    for _ in 0..3 {
        stage.prove(CUT, &["-H", &bearer]).failed(1, "server");
    }
    let prove = |token: &str| stage.prove_template(&["--var", &format!("token={token}")]);
    assert_eq!(prove(&stage.login.token).failed(1, "local")["kind"], "login_spent");
    prove(&stage.bank.login().token).ok();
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
    let mut run = command(&stage, "/api/accounts?delay_ms=50000", "first.proof", &BUDGET).spawn().unwrap();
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
    for flags in [&BUDGET[..], &[]] {
        let stage = Stage::simulated(1, &[]);
        let spawn = |run| command(&stage, CUT, &format!("{run}.proof"), flags).spawn().unwrap();
        for mut run in Vec::from_iter((0..5).map(spawn)) {
            assert_eq!(run.wait().unwrap().code(), Some(1));
        }
        assert_eq!(stage.bank.exchanges().len(), 3);
    }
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
