//! A login's count of lost sessions, from one run of the command to the next.

use std::{
    fs::{self, File},
    path::PathBuf,
    process::{Child, Command, Stdio},
    time::{Duration, SystemTime},
};

use blindnotary_client::Budget;

use crate::{
    rig::{BINARY, LOSSES, Stage, until},
    sharing::add_query,
};

const CUT: &str = "/api/accounts?cut=9";

impl Stage {
    fn keeping_losses() -> Self {
        let mut stage = Self::new(1, &[]);
        stage.keeps_losses = true;
        stage
    }

    fn stored_losses(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.cluster.path(LOSSES)).into_iter().flatten();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// Starts a command whose page takes minutes, and waits until the bank has its request.
    async fn start_slow_proof(&self) -> Child {
        let requests = self.bank.exchanges().len();
        let child = Command::new(BINARY)
            .args(["prove", &self.bank.url("/api/accounts?delay_ms=200000"), "-b", &self.login.cookie])
            .args(["--cacert", "ca.pem", "--resolve", &self.bank.resolve()])
            .args(["--reveal", "body", "-o", "slow.proof"])
            .env("XDG_STATE_HOME", self.cluster.dir())
            .current_dir(self.cluster.dir())
            .stderr(Stdio::null())
            .spawn();
        until("the request", async || self.bank.exchanges().len() > requests).await;
        child.unwrap()
    }
}

#[test]
fn a_login_keeps_its_count_in_the_next_process() {
    let mut stage = Stage::keeping_losses();
    for party in ["server", "server", "server", "local"] {
        assert_eq!(stage.prove(CUT, &[]).failed(1, party)["advice"], "log_in_again");
    }
    assert_eq!(stage.bank.exchanges().len(), Budget::LIMIT as usize, "a spent login gets no session");

    let spent = std::mem::replace(&mut stage.login, stage.bank.login());
    assert!(stage.prove("/api/accounts", &[]).ok()["advice"].is_null());
    assert_eq!(stage.stored_losses().len(), 3, "only a loss leaves a file");

    let yesterday = SystemTime::now() - Duration::from_secs(25 * 60 * 60);
    for path in stage.stored_losses() {
        File::options().write(true).open(path).unwrap().set_modified(yesterday).unwrap();
    }
    stage.login = spent;
    stage.prove("/api/accounts", &[]).ok();
    assert!(stage.stored_losses().is_empty());
}

#[test]
fn a_pin_beside_a_login_and_a_templates_token_keep_their_counts_too() {
    let stage = Stage::keeping_losses();
    let with_pin = || stage.prove(CUT, &["-H", "X-Pin: 1234"]);
    with_pin().failed(1, "server");
    assert_eq!(with_pin().failed(1, "local")["kind"], "login_spent");

    stage.write_changed_template(|template| add_query(template, 1, "cut=9"));
    let run = || stage.prove_template(&["--var", &stage.token_flag()]).json(1)["error"]["kind"].take();
    assert!((0..=Budget::LIMIT).any(|_| run() == "login_spent"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_under_way_counts_only_once_its_process_is_killed() {
    let stage = Stage::keeping_losses();
    let mut running = Vec::new();
    for _ in 0..Budget::LIMIT {
        running.push(stage.start_slow_proof().await);
    }
    let beside = stage.prove("/api/accounts", &[]);
    for mut child in running {
        child.kill().unwrap();
        child.wait().unwrap();
    }
    assert!(beside.ok()["advice"].is_null());
    assert_eq!(stage.prove("/api/accounts", &[]).failed(1, "local")["kind"], "login_spent");
}

#[test]
fn no_hash_of_a_password_is_stored_nor_one_that_a_fresh_login_would_have() {
    let stage = Stage::keeping_losses();
    let random = "Zq81kd0Pw7Lm3Xv9Tb5Rc2";
    for flags in [
        ["-u", &format!("ann:{random}")],
        ["-H", &format!("X-Password: {random}")],
        ["-H", &format!("X-Api-Key: {random}")],
        ["-b", &format!("device_token={random}; sid=4711")],
        ["-b", &format!("device={random}; who=4711")],
        ["-b", &format!("device_token={random}; CFTOKEN=4711")],
        ["-H", &format!("X-Device-Token: {random}")],
        // `annabel.lee:Pässwort-1987` in Latin-1, and then `annabel.lee|1234` with and without its padding.
        ["-H", "Authorization: Basic YW5uYWJlbC5sZWU6UORzc3dvcnQtMTk4Nw=="],
        ["-b", "auth=YW5uYWJlbC5sZWV8MTIzNA%3D%3D"],
        ["-H", "X-Auth-Token: YW5uYWJlbC5sZWV8MTIzNA"],
        ["-H", "Authorization: ann42:Hunter2go4it1987"],
        ["-H", "Authorization: Basic\tYW5uYWJlbC5sZWU6aHVudGVyMjIK"],
        // With the line's end that `echo` adds, and then `ann:Пароль-Секрет` in Windows-1251.
        ["-H", "X-Auth-Token: YW5uYWJlbC5sZWU6aHVudGVyMjIK"],
        ["-H", "Authorization: Basic YW5uOs/g8O7r/C3R5erw5fI="],
    ] {
        stage.prove_url(&stage.bank.url(CUT), &flags, "").failed(1, "server");
        assert!(stage.stored_losses().is_empty(), "{flags:?}");
    }
    let beside_a_key = ["-H", &format!("Authorization: Bearer {random}"), "-H", "X-OTP: 123456"];
    stage.prove_url(&stage.bank.url(CUT), &beside_a_key, "").failed(1, "server");
    assert!(stage.stored_losses().is_empty());
}

#[test]
fn a_login_in_a_cookie_keeps_its_count_while_another_cookie_changes() {
    let stage = Stage::keeping_losses();
    let mut runs = (0..).map(|run| stage.prove(CUT, &["-b", &format!("__cf_bm=Zq81kd0Pw7Lm3Xv9Tb5Rc{run}")]));
    runs.nth(2).unwrap().failed(1, "server");
    assert_eq!(runs.next().unwrap().refused(1, LOSSES)["kind"], "login_spent");
}

#[test]
fn a_fresh_login_beside_a_lasting_token_starts_from_zero() {
    let stage = Stage::keeping_losses();
    let random = "Zq81kd0Pw7Lm3Xv9Tb5Rc2";
    let (cookie, bearer) = (format!("Cookie: token={random}"), format!("Authorization: Bearer {random}"));
    for run in 0..=Budget::LIMIT {
        for (lasting, own) in
            [(&cookie, format!("SSO={run}{random}")), (&bearer, format!("who=Hk29fj3Lq8Z{run}"))]
        {
            stage.prove_url(&stage.bank.url(CUT), &["-H", lasting, "-b", &own], "").failed(1, "server");
        }
    }
}

/// A notary on the bank's link could hide a wrong guess behind such an answer.
#[test]
fn a_loss_after_the_request_is_kept_though_its_advice_is_to_give_up() {
    let stage = Stage::keeping_losses();
    let url = stage.canned(&[b"HTTP/1.1 200 OK\r\nContent-Length: x\r\n\r\n"]);
    let error = stage.prove_url(&url, &["-b", &stage.login.cookie], "").failed(1, "server");
    assert_eq!((error["advice"].as_str(), stage.stored_losses().len()), (Some("give_up"), 1));
}

/// In TLS 1.3 the certificate comes after the key exchange has begun.
#[test]
fn a_certificate_that_fails_is_not_held_against_the_next_run() {
    let mut stage = Stage::keeping_losses();
    stage.write("old-ca.pem", stage.bank.ca_pem());
    stage.change_bank("--key p256 --only tls13");
    let (url, resolve) = (stage.bank.url("/api/accounts"), stage.bank.resolve());
    let flags = ["prove", &url, "-b", &stage.login.cookie, "--resolve", &resolve, "--cacert", "old-ca.pem"];
    for _ in 0..Budget::LIMIT {
        let ran = stage.run(&[&flags[..], &["--reveal", "body", "-o", "page.proof"]].concat());
        assert_ne!(ran.failed(1, "server")["advice"], "log_in_again");
    }
    assert!(stage.prove("/api/accounts", &[]).ok()["advice"].is_null());
}

#[test]
fn a_borrower_with_no_folder_to_write_in_gets_a_proof() {
    let stage = Stage::keeping_losses();
    stage.write("blindnotary", "");
    stage.prove("/api/accounts", &[]).ok();
}

#[test]
#[should_panic(expected = "a spent password gets no session")]
fn known_issue_a_password_keeps_its_count_in_the_next_process() {
    let stage = Stage::keeping_losses();
    for _ in 0..2 {
        stage.prove_url(&stage.bank.url(CUT), &["-u", "ann:hunter2"], "").json(1);
    }
    assert_eq!(stage.bank.exchanges().len(), 1, "a spent password gets no session");
}

/// Spring Session's cookie is a UUID in Base64, which is text as a password is.
#[test]
#[should_panic(expected = "its loss is stored")]
fn known_issue_a_login_that_is_text_in_base64_keeps_its_count_in_the_next_process() {
    let stage = Stage::keeping_losses();
    let cookie = "SESSION=MTIzZTQ1NjctZTg5Yi0xMmQzLWE0NTYtNDI2NjE0MTc0MDAw";
    stage.prove_url(&stage.bank.url(CUT), &["-b", cookie], "").failed(1, "server");
    assert_eq!(stage.stored_losses().len(), 1, "its loss is stored");
}

/// Express signs its cookie under the prefix `s:`, so it looks like `USER:PASSWORD`.
#[test]
#[should_panic(expected = "its loss is stored")]
fn known_issue_a_login_with_a_colon_keeps_its_count_in_the_next_process() {
    let stage = Stage::keeping_losses();
    let cookie = "connect.sid=s%3A9f86d081884c7d659a2feaa0c55ad015";
    stage.prove_url(&stage.bank.url(CUT), &["-b", cookie], "").failed(1, "server");
    assert_eq!(stage.stored_losses().len(), 1, "its loss is stored");
}
