//! A notary whose own clock and the log's time disagree.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;

use blindnotary_client::{LoginSignal, Secrets, Template, TemplateOptions, Values};
use blindnotary_log::{Replica, ReplicaConfig};
use blindnotary_log_client::protocol::level;
use blindnotary_log_client::{Load, LogClient, REPORT_INTERVAL, WallClock};
use blindnotary_net::{Credentials, disk};
use blindnotary_trust::{Entry, Role, Root, Scope, SessionId, SigningKey, Trust};
use blindnotary_wire::{Abort, Fault, Phase, Reason};
use serde_json::Value;
use tokio::sync::watch;
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{Instant, sleep, timeout};

use crate::borrower::{Borrower, dial};
use crate::rig::{NOTARY, PATIENCE, Stage, blindnotary, until, whole_body};

const HOUR_MS: i64 = 3_600_000;
pub const REPLICAS: [&str; 3] = ["replica-0", "replica-1", "replica-2"];

fn clock(skew_ms: &Arc<AtomicI64>) -> WallClock {
    let (system, skew_ms) = (WallClock::default(), skew_ms.clone());
    WallClock::new(move || system.now_ms().saturating_add_signed(skew_ms.load(Relaxed)))
}

/// Moves the replicas into this process, where they read `clock`.
async fn run_replicas(stage: &mut Stage, clock: &WallClock) -> JoinSet<()> {
    run_replicas_with(stage, clock, |_| std::future::pending()).await
}

/// `prepare` may change a replica's settings, and gives the signal at which it stops.
async fn run_replicas_with<Stop: Future<Output = ()> + Send + 'static>(
    stage: &mut Stage,
    clock: &WallClock,
    prepare: impl Fn(&mut ReplicaConfig) -> Stop,
) -> JoinSet<()> {
    // A founder that is killed before it has joined would leave the log waiting for its seat.
    for name in REPLICAS.into_iter().chain([NOTARY]) {
        stage.until_ready(name).await;
    }
    let mut tasks = JoinSet::new();
    for name in REPLICAS {
        stage.cluster.kill(name).unwrap();
        let mut config = ReplicaConfig::load(stage.cluster.node(name).config()).unwrap();
        let stop = prepare(&mut config);
        let replica = Replica::open(&config, clock.clone()).await.unwrap();
        tasks.spawn(async { replica.run(stop).await.unwrap() });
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

/// A lone notary must take such a leap for a pause of its machine, as the tests below have it do.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn two_notaries_stop_for_a_leap_of_under_a_minute() {
    let mut stage = Stage::new(2, &[]);
    let skew_ms = Arc::default();
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    skew_ms.store(30_000, Relaxed);
    until("it doubts the time", async || stage.get(NOTARY, "/readyz").ends_with("\r\n\r\nclock\n")).await;
    skew_ms.store(0, Relaxed);
    until("log time is reset", async || stage.run(&["log", "reset-time", "--dir", "."]).code == 0).await;
    stage.until_ready(NOTARY).await;
    stage.proved().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_post_is_not_sent_through_a_session_that_was_prepared_before_log_time_was_reset() {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::new(AtomicI64::new(0));
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    pause_the_machine(&stage, &skew_ms, 50_000).await;
    stage.proved().await;
    let client = stage.client();
    let prepared = client.prepare(1024).await.unwrap();
    skew_ms.store(0, Relaxed);
    until("log time is reset", async || {
        stage.run(&["log", "reset-time", "--dir", "."]).json(0)["reset"] == true
    })
    .await;
    stage.proved().await;
    stage.until_a_session_ends_for_the_log().await;
    let request = stage.request().body("a=1").secrets(Secrets::Guessable);
    let proved = client.prove_prepared(prepared, &request, &whole_body()).await.unwrap();
    assert!(is_true(proved.capture.attestation.session.time_ms()) && proved.stats.sessions_lost == 0);
}

/// The notary is far from the log, so a borrower reaches it before the news does.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reset_of_log_time_costs_a_new_session_no_login_and_a_prepared_one_is_warned_before_it_ends() {
    let mut stage = Stage::new(1, &[]);
    let network = stage.insert_network();
    let skew_ms = Arc::new(AtomicI64::new(0));
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    network.move_away(NOTARY, Duration::from_millis(600)).unwrap();
    pause_the_machine(&stage, &skew_ms, 50_000).await;
    stage.proved().await;
    let mut early = Borrower::admit(&stage).await;
    let _prepared = early.prepare().await;
    let link = early.link.clone();
    let ending = tokio::spawn(async move { link.watch().await });
    skew_ms.store(0, Relaxed);
    let reset = async || stage.run(&["log", "reset-time", "--dir", "."]).json(0)["reset"] == true;
    until("log time is reset", reset).await;
    let request = stage.request().body("a=1").secrets(Secrets::Guessable);
    let proved = stage.client().prove(&request, &whole_body()).await.unwrap();
    assert!(is_true(proved.capture.attestation.session.time_ms()) && proved.stats.sessions_lost == 0);
    assert_eq!(ending.await.unwrap(), Fault::Aborted(Abort::LogUnavailable(Phase::Prepared)));
    assert!(early.link.traffic().lacks_log, "its last heartbeat gave no warning");
    block_in_place(|| drop(network));
}

pub fn notarys_log(stage: &Stage) -> LogClient {
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    LogClient::connect(&stage.config.replicas, &notary)
}

/// To a notary, a pause of its machine is a leap of every other clock.
async fn pause_the_machine(stage: &Stage, skew_ms: &AtomicI64, pause_ms: i64) {
    let log = notarys_log(stage);
    let log_ms = async || log.status(Instant::now() + PATIENCE).await.unwrap().time_ms;
    let before_ms = log_ms().await;
    skew_ms.fetch_add(pause_ms, Relaxed);
    until("log time has leapt", async || log_ms().await >= before_ms.saturating_add_signed(pause_ms)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_session_outlasts_a_leap_of_log_time_and_its_commitment_is_not_backdated() {
    for pause_ms in [9_000, 75_000] {
        let mut stage = Stage::new(1, &[]);
        let skew_ms = Arc::default();
        let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
        commit_after_a_pause(&stage, &skew_ms, pause_ms).await;
    }
}

/// A seat that the leader has never heard counts as one of the release before, which can't judge a commitment's time.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_commitment_is_not_backdated_beside_a_replica_that_may_be_old() {
    let mut stage = Stage::with_replicas(5, 1, &[], Vec::new());
    let [names @ .., unheard] = [0, 1, 2, 3, 4].map(|seat| format!("replica-{seat}"));
    for name in names.iter().chain([&unheard]) {
        stage.until_ready(name).await;
    }
    stage.cluster.kill(&unheard).unwrap();
    let (skew_ms, mut replicas) = (Arc::default(), JoinSet::new());
    for name in &names {
        stage.cluster.kill(name).unwrap();
        let config = ReplicaConfig::load(stage.cluster.node(name).config()).unwrap();
        replicas.spawn(Replica::open(&config, clock(&skew_ms)).await.unwrap().run(std::future::pending()));
        stage.until_ready(name).await;
    }
    // A notary that starts now has heard of no other level.
    stage.cluster.restart(NOTARY).unwrap();
    stage.proved().await;
    assert!(notarys_log(&stage).status(Instant::now() + PATIENCE).await.unwrap().level < level::DATED);
    commit_after_a_pause(&stage, &skew_ms, 75_000).await;
}

async fn commit_after_a_pause(stage: &Stage, skew_ms: &Arc<AtomicI64>, pause_ms: i64) {
    let mut borrower = Borrower::admit(stage).await;
    let mut fetched = borrower.fetch(stage).await;
    pause_the_machine(stage, skew_ms, pause_ms).await;
    let true_ms = clock(skew_ms).now_ms();
    let mut released = borrower.commit_honestly(&mut fetched).await.expect("the session is lost");
    let (sent_ms, committed_ms) = released.statement.times().unwrap().into_inner();
    assert!(sent_ms < true_ms - pause_ms as u64 / 2, "the request is dated after the leap");
    assert!(committed_ms + 30_000 >= true_ms, "it is {} ms early", true_ms - committed_ms);
    borrower.attestation(&mut released).await;
    assert_eq!(borrower.link.fault(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_post_is_proved_though_log_time_leaps_while_the_bank_answers() {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::default();
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    let post = blindnotary_client::Request::new(&stage.bank.url("/api/accounts?delay_ms=8000")).unwrap();
    let post = post.header("Cookie", &stage.login.cookie).unwrap().body("a=1");
    let (client, shown, earlier) = (stage.client(), whole_body(), stage.bank.exchanges().len());
    let leap = async {
        until("the POST", async || stage.bank.exchanges().len() > earlier).await;
        pause_the_machine(&stage, &skew_ms, 45_000).await;
    };
    tokio::join!(client.prove(&post, &shown), leap).0.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_post_is_proved_and_sent_once_though_log_time_leaps_before_its_session_is_confirmed() {
    post_before_the_session_is_confirmed(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_ready_session_tags_no_post_before_it_is_confirmed() {
    post_before_the_session_is_confirmed(true).await;
}

/// The notary is cut off from the log until the leap, so the leader's first answer about the session shows the leap.
async fn post_before_the_session_is_confirmed(is_ready: bool) {
    let mut stage = Stage::new(1, &[]);
    let network = stage.insert_network();
    let skew_ms = Arc::default();
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    let post = blindnotary_client::Request::new(&stage.bank.url("/api/accounts?delay_ms=3000")).unwrap();
    let post = post.header("Cookie", &stage.login.cookie).unwrap().body("a=1").secrets(Secrets::Random);
    let is_post = |exchange: &&harbor::Exchange| exchange.request.starts_with(b"POST");
    let posts = || stage.bank.exchanges().iter().filter(is_post).count();
    let (ready, signal, shown) = (watch::Sender::new(false), LoginSignal::default(), whole_body());
    let mut becomes_ready = ready.subscribe();
    let client =
        stage.client().on_progress(move |it| ready.send_modify(|ready| *ready |= it.step() == "ready"));
    let proving = async {
        if !is_ready {
            return client.prove(&post, &shown).await;
        }
        signal.submitted();
        let login = async {
            _ = timeout(Duration::from_secs(3), becomes_ready.wait_for(|&ready| ready)).await;
            Ok(post.clone())
        };
        client.prove_after_login(&post, 1024, &signal, login, &shown).await
    };

    network.part(|from, to| from == NOTARY || to == NOTARY);
    let leap = async {
        // Time enough for a session that doesn't wait for the leader. A busy machine only makes this test milder.
        _ = timeout(Duration::from_secs(4), until("the POST", async || posts() > 0)).await;
        pause_the_machine(&stage, &skew_ms, 20_000).await;
        network.heal();
    };
    let proved = tokio::join!(proving, leap).0;
    block_in_place(|| drop(network));
    proved.unwrap();
    assert_eq!(posts(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_phase_is_timed_once_though_the_commitment_is_postdated() {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::default();
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    let samples = |phase| stage.metric(&format!("phase_seconds_count{{phase=\"{phase}\"}}"));
    let mut borrower = Borrower::admit(&stage).await;
    let fetched = borrower.fetch(&stage).await;
    let before = ["commit", "attest"].map(samples);
    pause_the_machine(&stage, &skew_ms, 45_000).await;
    borrower.finish(fetched).await;
    assert_eq!(["commit", "attest"].map(samples), before.map(|count| count + 1.0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_post_is_kept_if_a_leap_of_log_time_takes_it_out_of_its_templates_minute() {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::default();
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    let port = stage.bank.addr().port();
    let text =
        include_str!("../prove/template.json").replace("api.harbor.test", &format!("api.harbor.test:{port}"));
    let mut template: Value = serde_json::from_str(&text.replace("/v2/me", "/v2/me?delay_ms=8000")).unwrap();
    template["requests"][0]["repeatable"] = false.into();
    let template = Template::parse(&template.to_string()).unwrap();
    let mut options = TemplateOptions { bind: "loan 7".into(), ..TemplateOptions::default() };
    (options.choices.allow, options.choices.will_review) =
        (blindnotary_client::request_names(&template), true);
    options.choices.allow.push(harbor::HOST.into());
    let mut values = Values::default();
    values.set("token", &stage.login.token);
    let client = stage.client_on(stage.platform().resolve("*", port, vec![[127, 0, 0, 1].into()]));
    let (client, earlier) = (client.retry_for(Duration::from_secs(1)), stage.bank.exchanges().len());
    let leap = async {
        until("the first request", async || stage.bank.exchanges().len() > earlier).await;
        pause_the_machine(&stage, &skew_ms, 75_000).await;
    };
    let proving = client.prove_template(&template, async { Ok(values.into()) }, &options);
    let error = tokio::join!(proving, leap).0.map(drop).unwrap_err();
    let capture = error.template_capture().unwrap_or_else(|| panic!("the POST is lost: {error}"));
    assert_eq!(capture.groups[0], [0]);
    assert_eq!(capture.captures[0].disclose(&whole_body().disclosure).unwrap().1.status(), 200);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_notary_whose_machine_has_just_woken_backdates_no_proof() {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::default();
    let _replicas = run_replicas(&mut stage, &clock(&skew_ms)).await;
    // Its next poll may come before the hello, so it gets several chances to be wrong.
    for _ in 0..5 {
        pause_the_machine(&stage, &skew_ms, 10_000).await;
        let began_ms = clock(&skew_ms).now_ms();
        let mut proved = None;
        until("a proof", async || {
            proved = stage.client().prove(&stage.request(), &whole_body()).await.ok();
            proved.is_some()
        })
        .await;
        let dated_ms = proved.unwrap().capture.attestation.session.time_ms();
        assert!(dated_ms + 5000 >= began_ms, "it is {} ms early", began_ms - dated_ms);
    }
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
async fn former_replicas_are_dated_by_the_proof_of_a_stopped_notary_that_the_folder_lacks() {
    publish_after_a_proof_dated_ahead(Lost::StoppedNotary).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn former_replicas_stay_dated_by_a_proof_that_the_log_has_lost_since() {
    publish_after_a_proof_dated_ahead(Lost::Proof { was_seen: true }).await;
}

/// Nothing that the fleet still has shows that its clocks were ever ahead, so the root's holder must say so.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn recovering_a_proof_that_the_log_lost_unseen_moves_the_dates_of_former_replicas() {
    publish_after_a_proof_dated_ahead(Lost::Proof { was_seen: false }).await;
}

/// Every disk goes back to before a replica's retirement, and a proof is made hours after that date. The log is then
/// restored from a copy that has the retirement.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn recovering_a_folder_that_never_had_a_replicas_retirement_moves_that_replicas_date() {
    let mut stage = Stage::new(1, &[]);
    stage.cluster.kill(NOTARY).unwrap();
    let folders = REPLICAS.map(|name| stage.cluster.node(name).data_dir.with_extension("copy"));
    for (name, copy) in REPLICAS.iter().zip(&folders) {
        stage.cluster.kill(name).unwrap();
        testbed::copy_folder(&stage.cluster.node(name).data_dir, copy).unwrap();
    }
    REPLICAS.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    let root =
        Root::new(disk::read_key(&stage.cluster.path("root.key")).unwrap(), "local-cluster", 3).unwrap();
    let former = root.enroll("former", Role::Replica, Some(0)).unwrap();
    let mut trust = Trust::new(root.key());
    trust.add_revocations([root.revoke(former.certificate(), Scope::Retired)]).unwrap();
    stage.write("trust.json", &trust.to_json());
    publish(&stage).await;
    let first = blindnotary_log_client::Reader::new(&stage.config.replicas[0], root.key());
    until("seat 0 has it", async || first.status().await.is_ok_and(|it| !it.revocations.is_empty())).await;

    let (skew_ms, running) = (Arc::default(), watch::Sender::new(()));
    REPLICAS.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    let mut replicas = JoinSet::new();
    for (name, copy) in REPLICAS.iter().zip(&folders) {
        let mut config = ReplicaConfig::load(stage.cluster.node(name).config()).unwrap();
        config.data_dir = copy.clone();
        let (replica, mut running) =
            (Replica::open(&config, clock(&skew_ms)).await.unwrap(), running.subscribe());
        replicas.spawn(replica.run(async move { running.changed().await.unwrap_or_default() }));
    }
    let notary = Credentials::from(root.enroll("other", Role::Notary, None).unwrap());
    let log = LogClient::connect(&stage.config.replicas, &notary);
    skew_ms.store(5 * HOUR_MS, Relaxed);
    until("log time is ahead", async || log.now_ms().is_some_and(|now_ms| !is_true(now_ms))).await;
    let key = SigningKey::generate(notary.identity());
    let (session, deadline) =
        (SessionId::mint(log.now_ms().unwrap(), notary.certificate().node_id()), Instant::now() + PATIENCE);
    log.append(&Entry::KeyRegistered(key.certificate().clone().into()), deadline).await.unwrap();
    log.append(&Entry::Commitment { session, digest: [1; 32] }, deadline).await.unwrap();
    log.append(&key.attest(session, [1; 32]), deadline).await.unwrap();
    drop((log, running));
    replicas.join_all().await;
    restore_the_log(&mut stage);

    assert!(publish(&stage).await.allow_for(session, |_| true), "its date refuses the session at first");
    let until = blindnotary_notary::status::spell_time(session.time_ms() + 1000);
    let folders = folders.each_ref().map(|folder| folder.to_str().unwrap());
    stage
        .run(&[&["log", "recover", "--dir", ".", "--until", &until, "--unconfirmed"], &folders[..]].concat())
        .ok();
    assert!(!publish(&stage).await.allow_for(session, |_| true), "its date still refuses the session");
}

/// What a backup lacks.
#[derive(PartialEq)]
enum Lost {
    Nothing,
    Certificates,
    /// The certificate of the proof's notary, which has no active key.
    StoppedNotary,
    /// The log is restored, after a `revoke --publish` has seen the proof or before.
    Proof {
        was_seen: bool,
    },
}

/// One of the two keys was first dated by a clock that was a year ahead.
async fn publish_after_a_proof_dated_ahead(lost: Lost) {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::default();
    let running = watch::Sender::new(());
    // They run on copies, so that their own folders are backups from before the proof.
    let on_a_copy = |config: &mut ReplicaConfig| {
        let copy = config.data_dir.with_extension("copy");
        testbed::copy_folder(&config.data_dir, &copy).unwrap();
        config.data_dir = copy;
        let mut running = running.subscribe();
        async move { running.changed().await.unwrap_or_default() }
    };
    let replicas = run_replicas_with(&mut stage, &clock(&skew_ms), on_a_copy).await;
    let root =
        Root::new(disk::read_key(&stage.cluster.path("root.key")).unwrap(), "local-cluster", 3).unwrap();
    let notary = match lost {
        Lost::StoppedNotary => root.enroll("stopped", Role::Notary, None).unwrap().into(),
        _ => Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap(),
    };
    let log = LogClient::connect(&stage.config.replicas, &notary);
    let append = async |entry| log.append(&entry, Instant::now() + PATIENCE).await.unwrap();
    skew_ms.store(5 * HOUR_MS, Relaxed);
    until("log time is ahead", async || log.now_ms().is_some_and(|now_ms| !is_true(now_ms))).await;
    let key = SigningKey::generate(notary.identity());
    append(Entry::KeyRegistered(Box::new(key.certificate().clone()))).await;
    let session = SessionId::mint(log.now_ms().unwrap(), notary.certificate().node_id());
    append(Entry::Commitment { session, digest: [1; 32] }).await;
    append(key.attest(session, [1; 32])).await;
    append(Entry::KeyRetired { key_id: key.id() }).await;
    skew_ms.store(0, Relaxed);
    until("log time is reset", async || stage.run(&["log", "reset-time", "--dir", "."]).code == 0).await;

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
        append(Entry::Revocation(Box::new(revocation.clone()))).await;
    }
    drop(log);
    stage.write("trust.json", &dated(&[session.time_ms() + 365 * 86_400_000]).to_json());
    match lost {
        Lost::Nothing | Lost::StoppedNotary => {}
        Lost::Certificates => std::fs::remove_file(stage.cluster.path("certificates/notary-0.cert")).unwrap(),
        Lost::Proof { was_seen } => {
            if was_seen {
                publish(&stage).await;
            }
            stage.cluster.kill(NOTARY).unwrap();
            drop(running);
            replicas.join_all().await;
            restore_the_log(&mut stage);
            let log = LogClient::connect(&stage.config.replicas, &notary);
            assert!(log.attestation(session, Instant::now() + PATIENCE).await.unwrap().is_none());
            if !was_seen {
                recover_ahead(&stage, session).await;
            }
        }
    }
    let [published, expected] = [publish(&stage).await, dated(&[session.time_ms(); 2])]
        .map(|trust| serde_json::from_str::<serde_json::Value>(&trust.to_json()).unwrap());
    assert_eq!(published["revocations"], expected["revocations"]);
    assert_eq!(published["shut_out"], expected["shut_out"], "not dated by the proof");
}

/// Recovers `session`, which is dated after the restore, from the folders that the replicas had run on.
async fn recover_ahead(stage: &Stage, session: SessionId) {
    let folders = REPLICAS.map(|name| stage.cluster.node(name).data_dir.with_extension("copy"));
    let folders = folders.each_ref().map(|folder| folder.to_str().unwrap());
    let recover = |flags: &[&str]| {
        stage.run(&[&["log", "recover", "--dir", ".", "--unconfirmed"], &folders[..], flags].concat())
    };
    let dates = async || {
        serde_json::from_str::<serde_json::Value>(&publish(stage).await.to_json()).unwrap()["shut_out"].take()
    };
    let early = dates().await;
    recover(&[]).refused(1, "--until");
    assert_eq!(dates().await, early);
    let until = blindnotary_notary::status::spell_time(session.time_ms() + 1000);
    assert_eq!(recover(&["--until", &until]).ok()["dates_moved"], true);
    stage.run(&["log", "audit", "--config", "client.toml"]).ok();
}

async fn publish(stage: &Stage) -> Trust {
    until("it is published", async || stage.run(&["revoke", "--dir", ".", "--publish"]).code == 0).await;
    Trust::from_json(&std::fs::read_to_string(stage.cluster.path("trust.json")).unwrap()).unwrap()
}

/// The borrower answers heartbeats, so no deadline would end its session for minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_drain_waits_for_a_session_that_outlasts_an_outage_and_for_none_that_a_restore_has_doomed() {
    for is_restored in [true, false] {
        let mut stage = Stage::new(1, &[]);
        for name in REPLICAS {
            stage.until_ready(name).await;
        }
        let mut borrower = Borrower::admit(&stage).await;
        let fetched = borrower.fetch(&stage).await;
        let link = borrower.link.clone();
        let ending = tokio::spawn(async move { link.watch().await });
        stage.cluster.terminate(NOTARY).unwrap();
        REPLICAS.iter().for_each(|name| stage.cluster.kill(name).unwrap());
        until("the notary misses the log", async || borrower.link.traffic().lacks_log).await;
        if is_restored {
            block_in_place(|| restore_the_log(&mut stage));
            let fault = timeout(PATIENCE, ending).await.expect("the session goes on").unwrap();
            assert_eq!(fault, Fault::Aborted(Abort::LogUnavailable(Phase::Response)));
        } else {
            REPLICAS.iter().for_each(|name| stage.cluster.restart(name).unwrap());
            until("the notary has the log", async || !borrower.link.traffic().lacks_log).await;
            ending.abort();
            _ = ending.await;
            borrower.finish(fetched).await.verify(&stage.trust).unwrap();
        }
        drop(borrower);
        stage.cluster.wait_for_exit(NOTARY).unwrap();
    }
}

/// Starts every replica's own process on the first one's folder.
fn restore_the_log(stage: &mut Stage) {
    let backup = stage.cluster.path("backup");
    testbed::copy_folder(&stage.cluster.node(REPLICAS[0]).data_dir, &backup).unwrap();
    crate::rig::adopt_everywhere(&stage.cluster, &backup, &[]);
    REPLICAS.iter().for_each(|name| stage.cluster.restart(name).unwrap());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_notary_with_a_wrong_clock_serves_if_most_others_agree_with_the_log() {
    assert_eq!(serve_though_all_others_are_ahead(HOUR_MS / 20).await, 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_notary_renews_the_logs_word_once_log_time_has_moved_on() {
    assert_eq!(serve_though_all_others_are_ahead(8 * HOUR_MS).await, 2);
}

/// Here the machine's clock plays the wrong one. Gives the number of the log's words that the notary stands.
async fn serve_though_all_others_are_ahead(lead_ms: i64) -> usize {
    let mut stage = Stage::new(1, &[]);
    let skew_ms = Arc::default();
    let agreed = clock(&skew_ms);
    let mut tasks = run_replicas(&mut stage, &agreed).await;
    skew_ms.store(lead_ms, Relaxed);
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
    // An append that timed out is made again, so entries count by the hour.
    let dates = stage.entries().into_iter().filter(|entry| entry["kind"] == "standing");
    let dates = dates.map(|entry| entry["id"].as_str().unwrap().parse::<SessionId>().unwrap().time_ms());
    Vec::from_iter(dates).chunk_by(|one, next| one.abs_diff(*next) < HOUR_MS as u64).count()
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
