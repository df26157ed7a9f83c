//! A notary whose own clock and the log's time disagree.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use blindnotary_log::{Load, LogClient, REPORT_INTERVAL, Replica, ReplicaConfig, WallClock};
use blindnotary_net::{Credentials, disk};
use blindnotary_trust::{Entry, Role, Root, Scope, SessionId, SigningKey, Trust};
use blindnotary_wire::Reason;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::borrower::{Borrower, dial};
use crate::rig::{NOTARY, PATIENCE, Stage, blindnotary, until};

const HOUR_MS: i64 = 3_600_000;

fn clock(skew_ms: &Arc<AtomicI64>) -> WallClock {
    let (system, skew_ms) = (WallClock::default(), skew_ms.clone());
    WallClock::new(move || system.now_ms().saturating_add_signed(skew_ms.load(Relaxed)))
}

/// Moves the replicas into this process, where they read `clock`.
async fn run_replicas(stage: &mut Stage, clock: &WallClock) -> JoinSet<()> {
    stage.until_ready(NOTARY).await;
    let mut tasks = JoinSet::new();
    for name in ["replica-0", "replica-1", "replica-2"] {
        stage.cluster.kill(name).unwrap();
        let config = ReplicaConfig::load(stage.cluster.node(name).config()).unwrap();
        let replica = Replica::open(&config, clock.clone()).await.unwrap();
        tasks.spawn(async { replica.run(std::future::pending()).await.unwrap() });
    }
    stage.proved().await;
    tasks
}

/// Asks for sessions until the notary refuses them for the time's sake. It must misdate none meanwhile.
async fn until_it_doubts(stage: &Stage) {
    until("it doubts the time", async || {
        let doubts = stage.get(NOTARY, "/readyz").ends_with("\r\n\r\nclock\n");
        match Borrower::ask(dial(stage).await, &stage.config.ticket).await {
            Ok(admitted) => assert!(!doubts && is_true(admitted.id.time_ms()), "a session is misdated"),
            Err(refusal) => assert_eq!(refusal.reason, Reason::LogUnavailable),
        }
        doubts
    })
    .await;
}

fn is_true(time_ms: u64) -> bool {
    time_ms.abs_diff(WallClock::default().now_ms()) < PATIENCE.as_millis() as u64
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_session_is_admitted_while_the_replicas_clocks_have_taken_log_time_ahead() {
    let mut stage = Stage::new(2, &[]);
    let skew_ms = Arc::default();
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    skew_ms.store(2 * HOUR_MS, Relaxed);
    until_it_doubts(&stage).await;

    // Log time stays ahead, and a notary that starts meanwhile knows nothing of the jump.
    skew_ms.store(0, Relaxed);
    stage.cluster.restart(NOTARY).unwrap();
    until("it listens", async || !stage.get(NOTARY, "/readyz").is_empty()).await;
    until_it_doubts(&stage).await;

    until("log time is reset", async || stage.run(&["log", "reset-time", "--dir", "."]).code == 0).await;
    stage.until_ready(NOTARY).await;
    assert!(is_true(stage.proved().await.capture.attestation.session.time_ms()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn former_replicas_are_dated_by_the_latest_proof_whatever_the_clocks_once_said() {
    publish_after_a_proof_dated_ahead(Lost::Nothing).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn former_replicas_are_dated_by_the_proof_of_a_notary_that_the_folder_lacks() {
    publish_after_a_proof_dated_ahead(Lost::Certificates).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[should_panic(expected = "not dated by the proof")]
async fn known_issue_former_replicas_are_dated_before_a_proof_that_the_log_has_lost() {
    publish_after_a_proof_dated_ahead(Lost::Proof).await;
}

/// What a backup lacks.
#[derive(PartialEq)]
enum Lost {
    Nothing,
    Certificates,
    Proof,
}

/// One of the two keys was first dated by a clock that was a year ahead.
async fn publish_after_a_proof_dated_ahead(lost: Lost) {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::default();
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let log = LogClient::connect(&stage.config.replicas, &notary);
    skew_ms.store(5 * HOUR_MS, Relaxed);
    until("log time is ahead", async || log.now_ms().is_some_and(|now_ms| !is_true(now_ms))).await;
    let (key, deadline) = (SigningKey::generate(notary.identity()), Instant::now() + PATIENCE);
    log.append(&Entry::KeyRegistered(Box::new(key.certificate().clone())), deadline).await.unwrap();
    let session = SessionId::mint(log.now_ms().unwrap(), notary.certificate().node_id());
    log.commit(session, [1; 32], deadline).await.unwrap();
    if lost != Lost::Proof {
        log.append(&key.attest(session, [1; 32]), deadline).await.unwrap();
    }
    skew_ms.store(0, Relaxed);
    until("log time is reset", async || stage.run(&["log", "reset-time", "--dir", "."]).code == 0).await;

    let root =
        Root::new(disk::read_key(&stage.cluster.path("root.key")).unwrap(), "local-cluster", 3).unwrap();
    let former =
        [0, 1].map(|seat| root.enroll(&format!("former-{seat}"), Role::Replica, Some(seat)).unwrap());
    let former = former.each_ref().map(|replica| replica.certificate());
    let dated = |both_ms: &[u64]| {
        let mut trust = Trust::new(root.key());
        trust.add_revocations(former.map(|replica| root.revoke(replica, Scope::Retired))).unwrap();
        former
            .iter()
            .zip(both_ms)
            .for_each(|(it, &time_ms)| trust.date_shut_out(&[it.key()].into(), time_ms));
        trust
    };
    for revocation in dated(&[]).revocations() {
        log.append(&Entry::Revocation(Box::new(revocation.clone())), Instant::now() + PATIENCE)
            .await
            .unwrap();
    }
    stage.write("trust.json", &dated(&[session.time_ms() + 365 * 86_400_000]).to_json());
    if lost == Lost::Certificates {
        let files =
            std::fs::read_dir(stage.cluster.path("certificates")).unwrap().map(|it| it.unwrap().path());
        let of_notaries: Vec<_> =
            files.filter(|path| path.file_name().unwrap().to_str().unwrap().contains("notary")).collect();
        assert!(!of_notaries.is_empty());
        of_notaries.iter().for_each(|path| std::fs::remove_file(path).unwrap());
    }
    until("it is published", async || stage.run(&["revoke", "--dir", ".", "--publish"]).code == 0).await;
    let published =
        Trust::from_json(&std::fs::read_to_string(stage.cluster.path("trust.json")).unwrap()).unwrap();
    assert_eq!(published.issued_at(0), dated(&[session.time_ms(); 2]).issued_at(0), "not dated by the proof");
}

/// Here the machine's clock plays the wrong one, and all the others are three minutes ahead of it.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_notary_with_a_wrong_clock_serves_if_most_others_agree_with_the_log() {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::default();
    let agreed = clock(&skew_ms);
    let mut tasks = run_replicas(&mut stage, &agreed).await;
    skew_ms.store(HOUR_MS / 20, Relaxed);
    until_it_doubts(&stage).await;

    let root =
        Root::new(disk::read_key(&stage.cluster.path("root.key")).unwrap(), "local-cluster", 3).unwrap();
    let log = |name| {
        let credentials = Credentials::from(root.enroll(name, Role::Notary, None).unwrap());
        LogClient::connect(&stage.config.replicas, &credentials)
    };
    let own = report_of_the_notary(&log("reader")).await;
    let mut join = |name| {
        let (other, own, agreed) = (log(name), own.clone(), agreed.clone());
        let mut report: serde_json::Value = serde_json::from_slice(&own.detail).unwrap();
        tasks.spawn(async move {
            loop {
                report["clock_ms"] = agreed.now_ms().into();
                let load = Load { detail: report.to_string().into(), accepting: false, ..own.clone() };
                other.report(load, Instant::now() + PATIENCE).await.unwrap();
                sleep(REPORT_INTERVAL).await;
            }
        });
    };
    // One against one is no majority. The notary reads the others' clocks every 5 s.
    join("second");
    sleep(7 * REPORT_INTERVAL).await;
    until_it_doubts(&stage).await;
    let status = || blindnotary(stage.cluster.dir(), "status --dir .").stdout;
    until("status says why", async || status().contains("clock differs")).await;
    join("third");
    stage.until_ready(NOTARY).await;
    Borrower::admit(&stage).await;
}

/// The one notary's report.
async fn report_of_the_notary(log: &LogClient) -> Load {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(notary) = log.notaries(deadline).await.unwrap().pop() {
            return notary.load;
        }
        sleep(REPORT_INTERVAL / 10).await;
    }
}
