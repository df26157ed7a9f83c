//! `log seats`, with real processes.

mod rig;

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use blindnotary_log_client::LogClient;
use blindnotary_net::{Credentials, FleetDir};
use blindnotary_trust::{Entry, Role, SessionId};
use rig::{PATIENCE, Ran, Stage, adopt_everywhere, blindnotary, until};
use serde_json::json;
use tokio::{sync::watch, time::Instant};

const FIRST: [&str; 3] = ["replica-0", "replica-1", "replica-2"];
const ADDED: [&str; 2] = ["replica-3", "replica-4"];

fn run(stage: &Stage, line: &str) -> Ran {
    stage.run(&Vec::from_iter(line.split(' ')))
}

fn seats(stage: &Stage, flags: &str) -> Ran {
    run(stage, &format!("log seats --dir . {flags}"))
}

fn host(stage: &Stage, name: &str) -> PathBuf {
    stage.cluster.node(name).config().parent().unwrap().into()
}

fn key_files(stage: &Stage, name: &str) -> Vec<String> {
    let names =
        fs::read_dir(host(stage, name)).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.ends_with(".key")).collect()
}

fn hand_out_key(stage: &Stage, roster: u32, seat: usize) {
    for file in fs::read_dir(stage.cluster.path(&format!("rosters/{roster}/seat-{seat}"))).unwrap().flatten()
    {
        fs::copy(file.path(), host(stage, FIRST[seat]).join(file.file_name())).unwrap();
    }
}

/// Restarts the first three replicas in turn, each with its key in `roster`.
async fn install_keys(stage: &mut Stage, roster: u32) {
    for (seat, name) in FIRST.into_iter().enumerate() {
        hand_out_key(stage, roster, seat);
        stage.cluster.terminate(name).unwrap();
        stage.cluster.wait_for_exit(name).unwrap();
        stage.cluster.restart(name).unwrap();
        until("it serves", async || stage.cluster.node(name).is_ready()).await;
    }
}

/// Runs the command, which stops after one step each time, until it is done.
async fn complete(stage: &Stage, count: u8) {
    until("the seats have changed", async || {
        let ran = seats(stage, &format!("{count} --wait 0"));
        ran.code != 75 && ran.ok()["unerased"] == json!([])
    })
    .await;
}

async fn prepare_five(stage: &mut Stage) {
    seats(stage, "5").refused(75, "Enroll a replica with --seat 3");
    (3..).zip(ADDED).for_each(|(seat, name)| stage.cluster.add_replica(name, seat).unwrap());
    seats(stage, "5 --wait 0").refused(75, "hasn't been started with its key for roster 1");
    install_keys(stage, 1).await;
}

/// Proves a page through one notary, and saves that as `file`. It is verified with the first day's root key alone.
async fn prove(stage: &mut Stage, notary: usize, file: &str) {
    until("the notary serves", async || stage.cluster.node(&format!("notary-{notary}")).is_ready()).await;
    stage.config.notaries = vec![stage.notary(notary).to_string()];
    fs::write(stage.cluster.path(file), stage.proved().await.proof).unwrap();
}

async fn check(stage: &Stage, file: &str) {
    let ask = || stage.run(&["log", "check", file, "--config", "client.toml"]);
    until("the log answers", async || Some(ask()).filter(|ran| ran.code != 75).map(|ran| ran.ok()).is_some())
        .await;
}

/// Appends without a break, and notes each session with its index and the size of its receipt's quorum.
async fn load(
    log: LogClient,
    notary: Credentials,
    receipts: Arc<watch::Sender<Vec<(SessionId, u64, usize)>>>,
) {
    log.ready(Instant::now() + PATIENCE).await.unwrap();
    loop {
        let session = SessionId::mint(log.now_ms().unwrap(), notary.certificate().node_id());
        let entry = Entry::Commitment { session, digest: [1; 32] };
        let receipt = log.append(&entry, Instant::now() + PATIENCE).await.unwrap();
        receipts.send_modify(|all| all.push((session, receipt.index, receipt.cosignatures.len())));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn three_seats_become_five_and_three_again_under_load_and_every_notary_follows() {
    let mut stage = Stage::new(2, &[]);
    assert_eq!(seats(&stage, "3").ok()["roster"], 0);
    stage.run(&["enroll", "--dir", ".", "--role", "notary", "--name", "load", "--addr", "127.0.0.1:1"]).ok();
    let notary = Credentials::load(&stage.cluster.path("nodes/load"), Role::Notary).unwrap();
    let receipts = Arc::new(watch::Sender::default());
    let loading =
        tokio::spawn(load(LogClient::connect(&stage.config.replicas, &notary), notary, receipts.clone()));
    let quorum_is = async |size| {
        until("it is signed", async || {
            receipts.borrow().last().is_some_and(|last: &(_, _, _)| last.2 == size)
        })
        .await
    };
    prove(&mut stage, 0, "0.proof").await;
    quorum_is(2).await;
    stage.cluster.kill("notary-1").unwrap();

    prepare_five(&mut stage).await;
    complete(&stage, 5).await;
    quorum_is(3).await;
    for keys in FIRST.map(|name| key_files(&stage, name)) {
        assert!(matches!(&keys[..], [key] if key.starts_with("roster-1-")), "{keys:?}");
    }
    // Two of the first three may now be lost, though the notaries list no others.
    until("all serve", async || ADDED.iter().all(|name| stage.cluster.node(name).is_ready())).await;
    FIRST[..2].iter().for_each(|name| stage.cluster.kill(name).unwrap());
    stage.cluster.restart("notary-1").unwrap();
    prove(&mut stage, 1, "1.proof").await;
    prove(&mut stage, 0, "2.proof").await;
    FIRST[..2].iter().for_each(|name| stage.cluster.restart(name).unwrap());

    // The way back needs the root key once, and no network then.
    assert_eq!(seats(&stage, "3 --offline").ok()["roster"], 2);
    fs::remove_file(stage.cluster.path("root.key")).unwrap();
    install_keys(&mut stage, 2).await;
    complete(&stage, 3).await;
    for name in ADDED {
        stage.cluster.wait_for_exit(name).unwrap();
        assert!(stage.log_of(name).contains("no longer has this seat"));
    }
    prove(&mut stage, 1, "3.proof").await;
    quorum_is(2).await;

    assert!(!loading.is_finished());
    loading.abort();
    let receipts = receipts.borrow().clone();
    let dump = stage.run(&["log", "dump", "--config", "client.toml"]).lines();
    assert!(receipts.iter().all(|(session, index, _)| dump[*index as usize]["session"] == json!(session)));
    assert_eq!(
        Vec::from_iter(dump.iter().filter(|it| it["kind"] == "reseat").map(|it| &it["seats"])),
        [5, 3]
    );
    stage.run(&["log", "audit", "--config", "client.toml"]).ok();
    assert_eq!(stage.run(&["log", "keys", "--config", "client.toml"]).ok()["prefix"], "", "it is one tree");
    stage.write("first.json", &stage.trust.to_json());
    for file in ["0.proof", "1.proof", "2.proof", "3.proof"] {
        check(&stage, file).await;
        for trust in ["first.json", "trust.json"] {
            stage
                .run(&[
                    "verify",
                    file,
                    "--trust",
                    trust,
                    "--cacert",
                    "ca.pem",
                    "--inspect",
                    "--server",
                    stage.bank.host(),
                ])
                .ok();
        }
    }
}

/// Makes `later.proof` under five seats. Then only the first three hosts come back, as they were before the change.
async fn roll_back_first_hosts() -> Stage {
    let mut stage = Stage::new(1, &[]);
    let folders = FIRST.map(|name| [host(&stage, name), stage.cluster.node(name).data_dir.clone()]).concat();
    stage.cluster.pause_together(&FIRST).unwrap();
    folders.iter().for_each(|folder| testbed::copy_folder(folder, &folder.with_extension("old")).unwrap());
    FIRST.iter().for_each(|name| stage.cluster.resume(name).unwrap());
    prepare_five(&mut stage).await;
    complete(&stage, 5).await;
    // An added seat must then hold the proof's entries.
    stage.cluster.kill(FIRST[0]).unwrap();
    prove(&mut stage, 0, "later.proof").await;

    ["notary-0"].iter().chain(&FIRST[1..]).chain(&ADDED).for_each(|name| stage.cluster.kill(name).unwrap());
    for folder in &folders {
        testbed::copy_folder(folder, &folder.with_extension("new")).unwrap();
        testbed::roll_back_disk(&folder.with_extension("old"), folder).unwrap();
    }
    // Nothing tells these three of the change, so they go on by themselves, in a later term.
    FIRST.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    until("they serve", async || FIRST.iter().all(|name| stage.cluster.node(name).is_ready())).await;
    stage
}

/// These hosts hold the same bytes as after a power cut on the first day, from which they must come back by themselves.
#[tokio::test]
#[should_panic(expected = "a former roster confirms nothing")]
async fn known_issue_hosts_that_all_went_back_to_before_a_change_serve_a_caller_that_never_saw_it() {
    let stage = roll_back_first_hosts().await;
    let notary = Credentials::load(&host(&stage, "notary-0"), Role::Notary).unwrap();
    let log = LogClient::connect(&stage.config.replicas, &notary);
    log.ready(Instant::now() + PATIENCE).await.unwrap();
    let session = SessionId::mint(log.now_ms().unwrap(), notary.certificate().node_id());
    let receipt =
        log.append(&Entry::Commitment { session, digest: [1; 32] }, Instant::now() + PATIENCE).await;
    assert!(receipt.is_err(), "a former roster confirms nothing");
}

#[tokio::test]
async fn an_entry_outlasts_the_first_three_hosts_going_back_to_before_the_change() {
    let mut stage = roll_back_first_hosts().await;
    stage.cluster.restart("notary-0").unwrap();
    for name in FIRST {
        until("the notary has told it", async || stage.get(name, "/readyz").contains("no key for roster 1"))
            .await;
    }
    for name in FIRST {
        let files = fs::read_dir(host(&stage, name).with_extension("new")).unwrap().flatten();
        for file in files.filter(|file| file.file_name().to_string_lossy().starts_with("roster-1-")) {
            fs::copy(file.path(), host(&stage, name).join(file.file_name())).unwrap();
        }
        stage.cluster.restart(name).unwrap();
    }
    until("they wait", async || stage.get(FIRST[0], "/readyz").contains("waits for seats 3 and 4")).await;
    ADDED.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    check(&stage, "later.proof").await;
    prove(&mut stage, 0, "last.proof").await;
}

#[tokio::test]
async fn a_copy_from_before_a_change_restores_the_log_into_the_new_seats() {
    let mut stage = Stage::new(1, &[]);
    stage.cluster.kill(FIRST[2]).unwrap();
    prove(&mut stage, 0, "first.proof").await;
    let copy = stage.cluster.path("copy");
    ["notary-0"].iter().chain(&FIRST[..2]).for_each(|name| stage.cluster.kill(name).unwrap());
    testbed::copy_folder(&stage.cluster.node(FIRST[0]).data_dir, &copy).unwrap();

    seats(&stage, "5 --offline").ok();
    (0..3).for_each(|seat| hand_out_key(&stage, 1, seat));
    for (seat, name) in (3..).zip(ADDED) {
        stage.cluster.add_replica(name, seat).unwrap();
        stage.cluster.kill(name).unwrap();
    }
    adopt_everywhere(&stage.cluster, &copy, &[]);
    stage.cluster.restart_all().unwrap();
    complete(&stage, 5).await;
    assert_eq!(stage.run(&["log", "keys", "--config", "client.toml"]).ok()["quorum"], 3);
    check(&stage, "first.proof").await;
    prove(&mut stage, 0, "last.proof").await;
}

/// Changes to five seats, stops everything, and puts back the data folders that the first three had before.
async fn roll_back_first_folders(returns_to_three: bool) -> Stage {
    let mut stage = Stage::new(1, &[]);
    let folders = FIRST.map(|name| stage.cluster.node(name).data_dir.clone());
    stage.cluster.pause_together(&FIRST).unwrap();
    folders.iter().for_each(|folder| testbed::copy_folder(folder, &folder.with_extension("old")).unwrap());
    FIRST.iter().for_each(|name| stage.cluster.resume(name).unwrap());
    prepare_five(&mut stage).await;
    complete(&stage, 5).await;
    if returns_to_three {
        seats(&stage, "3 --offline").ok();
        install_keys(&mut stage, 2).await;
        complete(&stage, 3).await;
    } else {
        // An added seat must then hold the proof's entries.
        stage.cluster.kill(FIRST[0]).unwrap();
    }
    prove(&mut stage, 0, "lost.proof").await;
    let running = if returns_to_three { FIRST.to_vec() } else { [&FIRST[1..], &ADDED].concat() };
    ["notary-0"].iter().chain(&running).for_each(|name| stage.cluster.kill(name).unwrap());
    folders.iter().for_each(|folder| testbed::roll_back_disk(&folder.with_extension("old"), folder).unwrap());
    FIRST.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    stage
}

#[tokio::test]
async fn a_log_whose_folders_all_went_back_across_two_changes_stops_though_no_notary_ran_on() {
    let stage = roll_back_first_folders(true).await;
    for name in FIRST {
        until("it stops", async || stage.log_of(name).contains("were rolled back. Restore the log")).await;
        assert!(!stage.cluster.node(name).is_ready());
    }
}

#[tokio::test]
async fn added_seats_that_were_declared_gone_count_in_the_status_and_bring_their_entries_back() {
    let mut stage = roll_back_first_folders(false).await;
    until("they serve on the operator's word", async || {
        run(&stage, "log declare-gone --dir . --seat 3 --seat 4");
        FIRST.iter().all(|name| stage.cluster.node(name).is_ready())
    })
    .await;
    assert!(FIRST.iter().any(|name| stage.log_of(name).contains("on the operator's word")));
    stage.cluster.restart("notary-0").unwrap();
    prove(&mut stage, 0, "next.proof").await;
    // Two of these three could commit, but a receipt needs three of the five.
    until("none can be spared", async || {
        run(&stage, "log safe-to-stop --config client.toml --seat 0").stdout.contains("not_safe")
    })
    .await;

    ADDED.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    complete(&stage, 5).await;
    until("all serve", async || ADDED.iter().all(|name| stage.cluster.node(name).is_ready())).await;
    until("the proof is back", async || {
        let kept = ADDED.map(|name| ["forked", "lost"].map(|it| stage.cluster.node(name).data_dir.join(it)));
        for folder in kept.iter().flatten().filter(|folder| folder.exists()) {
            stage.run(&["log", "recover", "--dir", ".", folder.to_str().unwrap(), "--unconfirmed"]);
        }
        run(&stage, "log check lost.proof --config client.toml").code == 0
    })
    .await;
    check(&stage, "next.proof").await;
}

#[tokio::test]
async fn a_folder_from_before_a_change_completes_no_rival_roster_and_learns_every_seat() {
    let mut stage = Stage::new(1, &[]);
    for part in ["certificates", "operator"] {
        testbed::copy_folder(&stage.cluster.path(part), &stage.cluster.path("stale").join(part)).unwrap();
    }
    for file in ["fleet.toml", "trust.json"] {
        fs::copy(stage.cluster.path(file), stage.cluster.path("stale").join(file)).unwrap();
    }
    assert_eq!(run(&stage, "log seats 5 --dir stale --root-key root.key --offline").ok()["roster"], 1);
    prepare_five(&mut stage).await;
    complete(&stage, 5).await;

    let change = fs::read_to_string(stage.cluster.path("stale/rosters/1/change.json")).unwrap();
    let change: serde_json::Value = serde_json::from_str(&change).unwrap();
    let rival = serde_json::from_str(&change["record"].to_string()).unwrap();
    let operator = Credentials::load(&stage.cluster.path("operator"), Role::Operator).unwrap();
    let log = LogClient::connect(&stage.config.replicas, &operator);
    let why = log.reseat(&rival, Instant::now() + PATIENCE).await.unwrap().unwrap();
    assert!(why.contains("from another change"), "{why}");
    // Its keys would overwrite none that is in use.
    let live = key_files(&stage, FIRST[0]).remove(0);
    assert!(!stage.cluster.path("stale/rosters/1/seat-0").join(live).exists());

    let trust = || fs::read(stage.cluster.path("stale/trust.json")).unwrap();
    let before = trust();
    until("the folder has heard the log", async || {
        let ran = run(&stage, "log seats 5 --dir stale --wait 0");
        assert_ne!(ran.code, 0);
        let listed = FleetDir::load(&stage.cluster.path("stale")).unwrap().replicas.len();
        listed == 5 && ran.stdout.contains("the root key is not here")
    })
    .await;
    run(&stage, "log seats 5 --dir stale --root-key root.key --wait 0").refused(75, "its key for roster 2");
    assert_eq!(trust(), before);
    assert!((0..5).all(|seat| stage.cluster.path(&format!("stale/rosters/2/seat-{seat}")).exists()));

    // The name by which the operator knows a host is no longer that of its key.
    let revoke = |name| run(&stage, &format!("revoke --dir . --compromised-since always --name {name}"));
    revoke("replica-0").refused(1, "revoke --name seat-0-roster-1");
    for name in ["seat-0-roster-1", "replica-0"] {
        until("it is revoked", async || revoke(name).code == 0).await;
    }
}

#[tokio::test]
async fn emptied_replicas_find_the_added_seats_that_their_configuration_lacks() {
    let mut stage = Stage::new(1, &[]);
    let added = ["replica-3", "replica-4", "replica-5", "replica-6"];
    seats(&stage, "7 --offline").ok();
    (3..).zip(added).for_each(|(seat, name)| stage.cluster.add_replica(name, seat).unwrap());
    install_keys(&mut stage, 1).await;
    complete(&stage, 7).await;
    until("all serve", async || added.iter().all(|name| stage.cluster.node(name).is_ready())).await;
    FIRST.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    for name in FIRST {
        fs::remove_dir_all(&stage.cluster.node(name).data_dir).unwrap();
        stage.cluster.restart(name).unwrap();
    }
    until("they serve", async || FIRST.iter().all(|name| stage.cluster.node(name).is_ready())).await;
}

#[tokio::test]
async fn a_log_that_does_not_answer_is_not_said_to_have_its_seats() {
    let mut stage = Stage::new(1, &[]);
    FIRST.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    seats(&stage, "3").failed(75, "log");
    assert_eq!(seats(&stage, "3 --offline").ok()["complete"], false);
}

#[tokio::test]
async fn before_the_new_keys_sign_each_answer_goes_by_the_old_ones() {
    let mut stage = Stage::new(1, &[]);
    let keys = async |stage: &Stage| {
        let mut ran = None;
        until("the keys", async || ran.insert(run(stage, "log keys --config client.toml")).code != 75).await;
        ran.unwrap().ok()
    };
    let before = keys(&stage).await;
    prepare_five(&mut stage).await;
    assert_eq!(keys(&stage).await, before);

    let may_stop = |seat: u8| run(&stage, &format!("log safe-to-stop --config client.toml --seat {seat}"));
    until("the old key is revoked", async || {
        run(&stage, "revoke --dir . --name replica-0 --compromised-since always").code == 1
    })
    .await;
    until("its seat is missed", async || may_stop(1).stdout.contains("seat 0 has no key that signs")).await;
    until("its own seat can be spared", async || may_stop(0).code == 0).await;
    until("the next retirement is refused", async || {
        let ran = run(&stage, "revoke --dir . --name replica-1 --retired");
        assert_eq!(ran.code, 75, "{}", ran.stdout);
        ran.stdout.contains("would stall")
    })
    .await;

    // The other two still commit, but only one of them signs.
    stage.cluster.kill(FIRST[2]).unwrap();
    until("they have a leader", async || run(&stage, "status --dir .").stdout.contains(r#""margin":-1"#))
        .await;
    until("the notary reports to it, and admits nobody", async || {
        let status = run(&stage, "status --dir .");
        status.code == 0 && status.ok()["notaries"][0]["state"] == "starting"
    })
    .await;
    stage.cluster.restart(FIRST[2]).unwrap();
    complete(&stage, 5).await;
    assert_eq!(keys(&stage).await["quorum"], 3);
}

#[tokio::test]
#[should_panic(expected = "seat 0 has no key that signs")]
async fn known_issue_three_seats_can_spare_none_if_one_is_replaced_during_a_change() {
    let mut stage = Stage::new(1, &[]);
    seats(&stage, "5").refused(75, "Enroll a replica with --seat 3");
    stage.cluster.kill(FIRST[0]).unwrap();
    stage.cluster.add_replica("heir", 0).unwrap();
    let mut answer = None;
    until("the heir has caught up", async || {
        let ran = answer.insert(run(&stage, "log safe-to-stop --config client.toml --seat 1"));
        ran.code == 0 || ran.stdout.contains("no key that signs")
    })
    .await;
    answer.unwrap().ok();
}

#[tokio::test]
async fn a_machine_that_never_saw_a_restore_begin_signs_a_change_that_completes() {
    let mut stage = Stage::new(1, &[]);
    FIRST.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    let copy = stage.cluster.path("copy");
    testbed::copy_folder(&stage.cluster.node(FIRST[0]).data_dir, &copy).unwrap();
    adopt_everywhere(&stage.cluster, &copy, &[]);
    let vault = tempfile::tempdir().unwrap();
    copy_fleet(stage.cluster.dir(), vault.path());
    testbed::copy_folder(&stage.cluster.path("epochs"), &vault.path().join("epochs")).unwrap();
    stage.cluster.restart_all().unwrap();
    until("they serve", async || FIRST.iter().all(|name| stage.cluster.node(name).is_ready())).await;

    fs::remove_file(stage.cluster.path("root.key")).unwrap();
    blindnotary(&vault, "log seats 2 --dir . --offline --json").ok();
    for part in ["rosters", "certificates"] {
        testbed::copy_folder(&vault.path().join(part), &stage.cluster.path(part)).unwrap();
    }
    for (seat, name) in FIRST[..2].iter().enumerate() {
        hand_out_key(&stage, 1, seat);
        stage.cluster.restart(name).unwrap();
    }
    complete(&stage, 2).await;
}

/// Copies what the root key's commands need of an operator's folder.
fn copy_fleet(from: &Path, to: &Path) {
    testbed::copy_folder(&from.join("certificates"), &to.join("certificates")).unwrap();
    for file in ["fleet.toml", "trust.json", ".published.json", "root.key"] {
        fs::copy(from.join(file), to.join(file)).ok();
    }
}

#[tokio::test]
async fn a_folder_from_before_a_change_restores_the_log_into_no_rival_roster() {
    let mut stage = Stage::new(1, &[]);
    let old = tempfile::tempdir().unwrap();
    copy_fleet(stage.cluster.dir(), old.path());
    prepare_five(&mut stage).await;
    complete(&stage, 5).await;
    until("a backup", async || run(&stage, "log backup backup --config client.toml").code == 0).await;
    FIRST.iter().chain(&ADDED).for_each(|name| stage.cluster.kill(name).unwrap());

    // On a machine that has never heard of the change, only the copy can tell.
    let there = |line: &str| blindnotary(&old, &format!("{line} --json"));
    let describe = |name: &str| {
        there(&format!("enroll --dir . --role replica --seat 0 --name {name}")).ok();
        testbed::copy_folder(&stage.cluster.path("backup"), &old.path().join(format!("nodes/{name}/data")))
            .unwrap();
        there(&format!("replica --config nodes/{name}/node.toml --describe copy.json"))
    };
    let stale = stage.cluster.path("stale");
    copy_fleet(old.path(), &stale);
    assert_eq!(there("log seats 1 --dir . --offline").ok()["roster"], 1);
    describe("rival").refused(1, "--after 1");
    for _ in 0..2 {
        assert_eq!(there("log seats 1 --dir . --offline --after 1").ok()["roster"], 2);
    }
    describe("heir").ok();

    // The machine that published the change remembers it, whatever the folder and the copy are from.
    let described = old.path().join("copy.json");
    stage.run(&["restore", "--dir", "stale", described.to_str().unwrap()]).refused(1, "lenders would refuse");
    assert_eq!(run(&stage, "log seats 5 --dir stale --offline").ok()["roster"], 2);
}

#[tokio::test]
async fn a_log_of_one_seat_grows_though_the_added_replica_restarts_just_before_it_would_vote() {
    let options = testbed::Options { notaries: 1, replicas: 1, ..Default::default() };
    let mut cluster = testbed::Cluster::start(rig::BINARY, &options).unwrap();
    let dir = cluster.dir().to_owned();
    blindnotary(&dir, "log seats 2 --dir . --offline --json").ok();
    for file in fs::read_dir(dir.join("rosters/1/seat-0")).unwrap().flatten() {
        fs::copy(file.path(), dir.join("nodes/replica-0").join(file.file_name())).unwrap();
    }
    cluster.restart(FIRST[0]).unwrap();
    cluster.add_replica(FIRST[1], 1).unwrap();
    let change = std::thread::spawn(move || blindnotary(&dir, "log seats 2 --dir . --wait 100 --json"));
    // The second step notes that the roster has begun, and the third needs the added replica's answer.
    let lines = cluster.node(FIRST[0]).log.clone();
    until("the second step", async || {
        fs::read_to_string(&lines).unwrap().matches("changing the log's seats").count() > 1
    })
    .await;
    cluster.kill(FIRST[1]).unwrap();
    until("the log stalls", async || !cluster.node(FIRST[0]).is_ready() || change.is_finished()).await;
    cluster.restart(FIRST[1]).unwrap();
    until("both serve", async || FIRST[..2].iter().all(|name| cluster.node(name).is_ready())).await;
    change.join().unwrap();
    until("it is complete", async || blindnotary(cluster.dir(), "log seats 2 --dir .").code == 0).await;
}

#[tokio::test]
async fn revocations_during_a_change_reckon_with_the_roster_that_still_signs() {
    let stage = Stage::new(1, &[]);
    for seat in 0..2 {
        run(&stage, &format!("enroll --dir . --role replica --seat {seat} --name former-{seat}")).ok();
        run(&stage, &format!("revoke --dir . --name former-{seat} --retired --offline")).ok();
    }
    seats(&stage, "5 --offline").ok();
    for seat in 3..5 {
        run(
            &stage,
            &format!(
                "enroll --dir . --role replica --seat {seat} --name added-{seat} --addr {}",
                testbed::free_address()
            ),
        )
        .ok();
    }
    until("they are published", async || run(&stage, "revoke --dir . --publish").code == 0).await;
    assert!(fs::read_to_string(stage.cluster.path("trust.json")).unwrap().contains("shut_out"));
    run(&stage, "revoke --dir . --name seat-2-roster-1 --compromised-since always --offline")
        .refused(1, "--name replica-2");
}

#[tokio::test]
async fn a_change_retires_the_key_of_a_host_that_is_down_though_the_folder_is_from_before_it() {
    let mut stage = Stage::new(1, &[]);
    let [certificates, backup] = ["certificates", "backup"].map(|name| stage.cluster.path(name));
    testbed::copy_folder(&certificates, &backup).unwrap();
    stage.cluster.add_replica("heir", 2).unwrap();
    stage.cluster.kill("heir").unwrap();
    testbed::copy_folder(&backup, &certificates).unwrap();
    seats(&stage, "2 --offline").ok();
    assert!(fs::read_to_string(stage.cluster.path("rosters/1/change.json")).unwrap().contains("heir"));
}

/// Each of the three that are left must restart for its new key, and is then a third seat down.
#[tokio::test]
#[should_panic(expected = "a restart for the new key halts the log")]
async fn known_issue_shrinking_away_from_two_dead_seats_halts_the_log() {
    let mut stage = Stage::new(1, &[]);
    prepare_five(&mut stage).await;
    complete(&stage, 5).await;
    seats(&stage, "3 --offline").ok();
    ADDED.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    hand_out_key(&stage, 2, 0);
    stage.cluster.restart(FIRST[0]).unwrap();
    let serves = || stage.cluster.node(FIRST[0]).is_ready();
    until("it settles", async || {
        serves() || stage.get(FIRST[0], "/readyz").contains("waits for seats 3 and 4")
    })
    .await;
    assert!(serves(), "a restart for the new key halts the log");
}
