//! The command's flags, files, output and exit codes.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    sync::{Arc, Mutex},
};

use crate::{
    rig::{BALANCE, Stage, blindnotary},
    tap::{Fate, tap},
};

/// Each costs a borrower its link's delay, so a change that adds one should have to say so here.
/// A flight that both parties send at once counts as one here, though it takes half of one.
const MOST_ROUND_TRIPS: u64 = 36;

#[test]
fn the_demo_proves_a_balance_and_refuses_a_forgery() {
    let report = blindnotary(".", "demo --json").ok();
    assert_eq!((&report["valid"], &report["forgery_valid"]), (&true.into(), &false.into()));
}

#[test]
fn the_demo_tells_its_story_on_one_screen() {
    let ran = blindnotary(".", "demo");
    let printed = ran.stdout + &ran.stderr;
    assert!(ran.code == 0 && printed.lines().count() <= 32, "{printed}");
    for words in ["The proof is valid.", r#"holder = "Ann Archer""#, "the proof was changed"] {
        assert!(printed.contains(words), "{printed}");
    }
    let all = blindnotary(".", "demo --verbose");
    assert!(
        all.stdout.contains("Attested by") && all.stderr.contains("Needs consent: how"),
        "{}",
        all.stderr
    );
}

#[test]
fn the_report_counts_what_crossed_the_link_and_the_preview_hides_the_login() {
    let stage = Stage::new(1, &[]);
    let seen = Arc::new(Mutex::new([0, 0]));
    let counts = seen.clone();
    let notary = tap(stage.notary(0), move |chunk| {
        counts.lock().unwrap()[usize::from(chunk.from_client)] += chunk.length as u64;
        Fate::Pass
    });
    let padding = format!("X-Padding: {}", "x".repeat(1800));
    let ran = stage.prove("/api/accounts", &["--notary", &notary, "-H", &padding, "--reveal", BALANCE]);
    assert!(ran.stderr.contains(&stage.login.balance) && !ran.stderr.contains(&stage.login.name));
    let report = ran.ok();
    for (name, seen) in ["bytes_down", "bytes_up"].into_iter().zip(*seen.lock().unwrap()) {
        assert!(report[name].as_u64().unwrap().abs_diff(seen) < seen / 100, "{name}: {report}, {seen}");
    }
    assert!(report["round_trips"].as_u64().unwrap() <= MOST_ROUND_TRIPS, "{report}");
    assert_eq!(stage.verify(&[]).ok()["session"], report["session"]);
}

#[test]
fn a_mistyped_selector_still_leaves_a_private_capture() {
    let stage = Stage::new(1, &[]);
    stage.prove("/api/accounts", &["--reveal", "/balanse", "--keep", "page.capture"]).failed(1, "local");
    assert_eq!(fs::metadata(stage.cluster.path("page.capture")).unwrap().permissions().mode() & 0o777, 0o600);
    stage.run(&["disclose", "page.capture", "--reveal", BALANCE, "-o", "page.proof"]).ok();
    stage.assert_balance_proved();
}

#[test]
fn redirects_are_plain_and_followed_only_on_the_same_host() {
    let stage = Stage::new(1, &[]);
    let ran = stage.prove("/redirect?to=/api/accounts", &[]);
    assert!(ran.stderr.contains("proves a 302 answer"));
    assert_eq!(ran.ok()["status"], 302);
    assert_eq!(stage.prove("/redirect?to=/api/accounts", &["-f"]).failed(1, "server")["kind"], "status");
    let missed = stage.prove("/redirect?to=/api/accounts", &["--reveal", BALANCE]);
    assert_eq!(missed.stderr.matches("answered with status 302").count(), 1, "{}", missed.stderr);
    assert_eq!(missed.failed(1, "server")["kind"], "status");

    assert_eq!(stage.prove("/redirect?to=/api/accounts", &["-L"]).ok()["redirects"], 1);
    stage.assert_balance_proved();
    let elsewhere = format!("/redirect?to=https://localhost:{}/", stage.bank.addr().port());
    assert_eq!(stage.prove(&elsewhere, &["-L"]).failed(1, "server")["kind"], "redirect");

    // As in curl, a jar keeps the cookie that the login sets.
    stage.prove_url(&stage.bank.url("/login"), &["-L", "-b", "", "-d", "user=ann"], "").ok();
    let page = stage.verify(&["--get", "#balance"]).ok();
    assert_eq!((&page["request"]["method"], &page["request"]["target"]), (&"GET".into(), &"/account".into()));
}

#[test]
fn a_login_may_come_from_standard_input_and_an_expired_one_is_named() {
    let stage = Stage::new(1, &[]);
    let url = stage.bank.url("/api/accounts");
    let (name, value) = stage.login.cookie.split_once('=').unwrap();
    let jar = format!(
        "#HttpOnly_harbor.test\tFALSE\t/\tTRUE\t0\t{name}\t{value}\r\nother.test\tFALSE\t/\tTRUE\t0\tx\ty\r\n"
    );
    for (flags, stdin) in [(["-H", "@-"], format!("\r\nCookie: {name}={value}\r\n")), (["-b", "-"], jar)] {
        stage.prove_url(&url, &flags, &stdin).ok();
        stage.assert_balance_proved();
        let request = String::from_utf8(stage.bank.exchanges().pop().unwrap().request).unwrap();
        assert!(request.contains(&format!("\r\nCookie: {name}={value}\r\n")));
    }
    let error = stage.prove_url(&url, &["--reveal", BALANCE], "").failed(1, "server");
    assert!(error["message"].as_str().unwrap().contains("401"), "{error}");
}

#[test]
fn bad_input_fails_before_the_bank_is_dialled() {
    let stage = Stage::new(1, &[]);
    let long = format!("X: {}", "x".repeat(33_000));
    stage.write("login.txt", "Set-Cookie: a=1");
    for flags in [
        &["-H", "X: 1\r\nHost: other.test"][..],
        &["-H", "Host: other.test"],
        &["-H", &long],
        &["--keep", "client.toml"],
        &["--keep", "ca.pem"],
        &["--keep", "login.txt", "-b", "login.txt"],
        &["--keep", "login.txt", "-d", "@login.txt"],
        &["--reveal", "balance"],
        &["--reveal-query", "absent"],
        &["--notary", "nowhere"],
        &["--insecure"],
    ] {
        stage.prove("/api/accounts", flags).failed(2, "local");
    }
    for flags in [["--keep", "absent/page.capture"], ["--config", "trust.json"], ["-b", "absent.txt"]] {
        stage.prove("/api/accounts", &flags).failed(1, "local");
    }
    let error = stage.prove("/api/accounts", &["--config", "absent.toml"]).failed(1, "local");
    assert!(error["message"].as_str().unwrap().contains("--config names it"), "{error}");

    assert!(stage.bank.client_randoms().is_empty());

    let other_root = blindnotary_trust::SecretKey::generate().public().to_string();
    let mut bad_ticket = stage.config.clone();
    let mut other_fleet = stage.config.clone();
    bad_ticket.ticket = "none".into();
    other_fleet.root = other_root;
    for (config, kind) in [(bad_ticket, "ticket_invalid"), (other_fleet, "untrusted_notary")] {
        stage.write("other.toml", &config.to_toml());
        let error = stage.prove("/api/accounts", &["--config", "other.toml"]).failed(1, "notary");
        assert!(error["kind"] == kind && error["retry_after_ms"].is_null(), "{error}");
    }
    assert!(stage.bank.client_randoms().len() <= 2, "more than a survey for each");
}
