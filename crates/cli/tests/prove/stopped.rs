//! A run that is killed or interrupted keeps what it can't fetch again.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Child, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::{
    rig::{BALANCE, Stage, until},
    tap::{Fate, tap},
};

impl Stage {
    fn start_proving(&self, flags: &[&str]) -> Child {
        let mut command = self.cluster.command();
        command.args(["prove", "--json", "-o", "page.proof", "--cacert", "ca.pem", "--secrets", "random"]);
        command.args(["--resolve", &format!("*:{}:127.0.0.1", self.bank.addr().port())]).args(flags);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    }

    fn start_post(&self, path: &str, flags: &[&str]) -> Child {
        let post = [&self.bank.url(path), "-b", &self.login.cookie, "-d", "a=1", "--reveal", "body"];
        self.start_proving(&[&post, flags].concat())
    }

    /// A run that has taken its first interrupt while the bank delays its answer.
    async fn interrupted_post(&self, delay_ms: u32) -> Child {
        let mut run = self.start_post(&format!("/api/accounts?delay_ms={delay_ms}"), &[]);
        until("the request", async || !self.bank.exchanges().is_empty()).await;
        interrupt(&run);
        let mut notes = BufReader::new(run.stderr.as_mut().unwrap()).lines();
        assert!(notes.any(|note| note.unwrap().contains("Interrupt once more")));
        run
    }

    /// Kills a run once the log has its attestation, which never reaches it. Returns the capture that it left.
    async fn kill_before_the_attestation(&self, start: impl FnOnce(&[&str]) -> Child) -> String {
        let folder = self.cluster.path("blindnotary");
        // The capture must be there before the last message leaves. From then on the run hears no notary.
        let lossy = tap(self.notary(0), move |chunk| {
            let mut files = fs::read_dir(&folder).into_iter().flatten().flatten();
            let is_kept = files.any(|file| file.path().extension().is_some_and(|it| it == "capture"));
            if is_kept && !chunk.from_client { Fate::Lose } else { Fate::Pass }
        });
        let mut run = start(&["--notary", &lossy]);
        until("the attestation", async || self.entries().iter().any(|it| it["kind"] == "attestation")).await;
        run.kill().unwrap();
        assert!(!run.wait().unwrap().success());
        let [capture] = &self.captures()[..] else { panic!("nothing is left of the request") };
        capture.to_str().unwrap().to_owned()
    }
}

fn interrupt(run: &Child) {
    kill_process(Pid::from_child(run), Signal::INT).unwrap();
}

fn report_of(run: Child) -> Value {
    serde_json::from_slice(&run.wait_with_output().unwrap().stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_post_that_is_killed_before_its_attestation_comes_is_proved_from_the_log() {
    let stage = Stage::simulated(1, &[]);
    let capture = stage.kill_before_the_attestation(|flags| stage.start_post("/api/accounts", flags)).await;
    let disclose = ["disclose", &capture, "-o", "page.proof", "--reveal", BALANCE];
    stage.run(&disclose).ok();
    stage.assert_balance_proved();
    assert_eq!(stage.bank.exchanges().len(), 1);

    let other = Stage::new(1, &[]);
    other.run(&disclose).refused(1, "the log has no attestation");
    let whole = fs::read(&capture).unwrap();
    fs::write(&capture, &whole[..whole.len() - 1]).unwrap();
    stage.run(&disclose).refused(1, "damaged");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_templates_killed_run_is_proved_from_the_log_under_its_template() {
    let stage = Stage::simulated(1, &[]);
    let headers = json!({ "Authorization": "Bearer {{token}}" });
    let request = json!({ "url": stage.bank.api_url("/v2/me"), "headers": headers, "repeatable": false });
    stage.write("template.json", &crate::template::showing_name(request).to_string());
    let token = stage.token_flag();
    let template = ["--template", "template.json", "--bind", "loan 7", "--var", &token, "--will-review"];
    let allowed = ["--allow", harbor::HOST, "--allow", "GET api.harbor.test/v2/me"];
    let start = |flags: &[&str]| stage.start_proving(&[&template[..], &allowed, flags].concat());
    let capture = stage.kill_before_the_attestation(start).await;
    stage.run(&["disclose", &capture, "-o", "page.proof", "--will-review"]).ok();
    assert_eq!(stage.verify_template(&["--inspect"]).ok()["fields"]["name"], *stage.login.name);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupt_ends_the_wait_for_a_silent_bank_and_keeps_the_page() {
    let mut stage = Stage::new(1, &[]);
    stage.change_bank("--key p256 --ignore-close --pipelined drop");
    let run = stage.start_post("/api/accounts", &[]);
    until("the request", async || !stage.bank.exchanges().is_empty()).await;
    interrupt(&run);
    let report = report_of(run);
    assert_eq!([&report["error"]["kind"], &report["error"]["advice"]], ["interrupted", "check_outcome"]);
    let capture = report["capture"].as_str().expect("the capture is lost");
    stage.run(&["disclose", capture, "--config", "absent", "-o", "page.proof", "--reveal", BALANCE]).ok();
    stage.assert_balance_proved();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_signal_that_a_launcher_passes_on_and_a_closed_terminal_lose_nothing() {
    let stage = Stage::simulated(1, &[]);
    let run = stage.interrupted_post(3000).await;
    interrupt(&run);
    kill_process(Pid::from_child(&run), Signal::HUP).unwrap();
    assert!(report_of(run)["capture"].is_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_interrupt_waits_for_nothing() {
    let stage = Stage::simulated(1, &[]);
    let run = stage.interrupted_post(50_000).await;
    // One within a second of the first is taken for its echo.
    testbed::clock::sleep(std::time::Duration::from_millis(1100)).await;
    interrupt(&run);
    let report = report_of(run);
    assert_eq!((&report["error"]["kind"], stage.captures().len()), (&json!("interrupted"), 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupt_before_the_request_sends_nothing() {
    let stage = Stage::new(1, &[]);
    let (dialled, dial) = std::sync::mpsc::channel();
    let silent = tap(stage.notary(0), move |_| dialled.send(()).map_or(Fate::Cut, |()| Fate::Lose));
    let run = stage.start_post("/api/accounts", &["--notary", &silent]);
    dial.recv().unwrap();
    interrupt(&run);
    assert_eq!(report_of(run)["error"]["kind"], "interrupted");
    assert!(stage.bank.exchanges().is_empty() && stage.captures().is_empty());
}
