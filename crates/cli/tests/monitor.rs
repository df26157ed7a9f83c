//! `log monitor`, and `log check --witnesses`, as real processes.

mod rig;

use std::{
    fs::{self, File},
    net::SocketAddr,
    process::{Child, Command},
};

use blindnotary_trust::{Checkpoint, SecretKey};
use rig::{NOTARY, PATIENCE, Ran, Stage, adopt_everywhere, on_replica, until};
use signed_note::{Note, StandardVerifier, VerifierList};
use testbed::{copy_folder, free_address, roll_back_disk};

const REPLICAS: [&str; 3] = ["replica-0", "replica-1", "replica-2"];

/// A process that serves HTTP, and is killed when this is dropped.
struct Server {
    child: Child,
    http: SocketAddr,
}

impl Drop for Server {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

impl Server {
    fn monitor(stage: &Stage, flags: &[&str]) -> Self {
        let http = free_address();
        let log = File::options().create(true).append(true).open(stage.cluster.path("monitor.log")).unwrap();
        let mut command = stage.cluster.command();
        command.args(["log", "monitor", "--config", "client.toml", "--state", "monitor", "--http"]);
        Self { child: command.arg(http.to_string()).args(flags).stderr(log).spawn().unwrap(), http }
    }

    /// The body of a page, or nothing unless it is served.
    fn get(&self, path: &str) -> String {
        let reply =
            String::from_utf8(testbed::http_get(self.http, path, PATIENCE).unwrap_or_default()).unwrap();
        let parts = reply.split_once("\r\n\r\n").filter(|(head, _)| &head[9..12] == "200");
        parts.map_or(String::new(), |(_, body)| body.into())
    }

    fn metric(&self, name: &str) -> Option<f64> {
        let prefix = format!("blindnotary_monitor_{name} ");
        self.get("/metrics").lines().find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
    }

    fn finds(&self, kind: &str) -> bool {
        self.metric(&format!("finding{{kind=\"{kind}\"}}")) == Some(1.0)
    }

    /// Makes a proof, and waits until the monitor has seen it, and serves a checkpoint that covers it.
    async fn sees_a_proof(&self, stage: &Stage) {
        let proved = stage.proved().await;
        fs::write(stage.cluster.path("last.proof"), &proved.proof).unwrap();
        let covers = |name| self.metric(name) > Some(proved.verified.log_index() as f64);
        until("a checkpoint", async || covers("entries") && covers("witnessed_entries")).await;
    }
}

fn stop_fleet(stage: &mut Stage) {
    [NOTARY].iter().chain(&REPLICAS).for_each(|name| stage.cluster.kill(name).unwrap());
}

fn snapshot(stage: &Stage) {
    for data in REPLICAS.map(|name| &stage.cluster.node(name).data_dir) {
        copy_folder(data, &data.with_extension("old")).unwrap();
    }
}

/// Every disk goes back, and the notary forgets its receipts, so nobody but a monitor can tell.
fn roll_back(stage: &mut Stage) {
    stop_fleet(stage);
    for data in REPLICAS.map(|name| &stage.cluster.node(name).data_dir) {
        roll_back_disk(&data.with_extension("old"), data).unwrap();
    }
}

/// The data folder of the replica whose log is longest.
fn best_copy(stage: &Stage, extension: &str) -> std::path::PathBuf {
    let copies = REPLICAS.map(|name| stage.cluster.node(name).data_dir.with_extension(extension));
    let config = stage.cluster.node(REPLICAS[0]).config().to_str().unwrap();
    let flags = [
        &["replica", "--config", config, "--compare"][..],
        &copies.each_ref().map(|it| it.to_str().unwrap()),
    ];
    let (chosen, copy) = (stage.run(&flags.concat()).ok(), stage.cluster.path("chosen"));
    copy_folder(chosen["best"].as_str().unwrap_or_else(|| panic!("{chosen}")).as_ref(), &copy).unwrap();
    copy
}

fn findings(stage: &Stage) -> String {
    let files = fs::read_dir(stage.cluster.path("monitor/findings")).into_iter().flatten();
    files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect()
}

fn check(stage: &Stage, monitor: SocketAddr) -> Ran {
    let witnessed = ["--witnesses", "witnesses.toml", "--monitor", &format!("http://{monitor}")];
    stage.run(&[&["log", "check", "last.proof", "--config", "client.toml"], &witnessed[..]].concat())
}

#[tokio::test]
async fn outages_are_no_finding_and_a_rollback_is_one_until_its_file_is_moved() {
    let mut stage = Stage::new(1, &[]);
    let mut monitor = Server::monitor(&stage, &[]);
    monitor.sees_a_proof(&stage).await;
    let verifiers =
        VerifierList::new(vec![Box::new(StandardVerifier::new(monitor.get("/key").trim()).unwrap())]);
    let (own, replicas) =
        Note::from_bytes(monitor.get("/checkpoint").as_bytes()).unwrap().verify(&verifiers).unwrap();
    assert_eq!((own.len(), replicas.len(), &*monitor.get("/readyz")), (1, 2, "ready\n"));
    let second = stage.run(&["log", "monitor", "--config", "client.toml", "--state", "monitor"]);
    assert_eq!(second.failed(1, "local")["kind"], "audit_state");

    stage.cluster.pause(REPLICAS[0]).unwrap();
    stage.until_ready(NOTARY).await;
    monitor.sees_a_proof(&stage).await;
    stop_fleet(&mut stage);
    snapshot(&stage);
    stage.cluster.restart_all().unwrap();
    monitor.sees_a_proof(&stage).await;
    assert_eq!(findings(&stage), "");

    roll_back(&mut stage);
    REPLICAS.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    until("the rollback is reported", async || monitor.finds("rollback")).await;
    assert!(findings(&stage).contains("and now a quorum holds") && !monitor.finds("fork"));

    // With the log gone, only the file can tell a restarted monitor of it.
    drop(monitor);
    REPLICAS.iter().for_each(|name| stage.cluster.kill(name).unwrap());
    monitor = Server::monitor(&stage, &[]);
    until("it is still reported", async || monitor.finds("rollback")).await;
    fs::remove_dir_all(stage.cluster.path("monitor/findings")).unwrap();
    until("it is withdrawn", async || monitor.metric("finding{kind=\"rollback\"}") == Some(0.0)).await;
}

#[tokio::test]
async fn a_fork_behind_a_stopped_monitor_is_reported_and_never_signed() {
    let mut stage = Stage::new(1, &[]);
    stop_fleet(&mut stage);
    snapshot(&stage);
    stage.cluster.restart_all().unwrap();
    Server::monitor(&stage, &[]).sees_a_proof(&stage).await;
    roll_back(&mut stage);
    stage.cluster.restart_all().unwrap();
    for _ in 0..2 {
        stage.proved().await;
    }
    let monitor = Server::monitor(&stage, &[]);
    until("both parts report it", async || monitor.finds("fork") && monitor.finds("invalid")).await;
    assert!(findings(&stage).contains("are not those that a quorum signed"), "{}", findings(&stage));
    assert_eq!(monitor.get("/checkpoint"), "");
    fs::write(stage.cluster.path("last.proof"), stage.proved().await.proof).unwrap();
    stage.write(
        "witnesses.toml",
        &format!("version = 1\n[[witness]]\nkey = {:?}", SecretKey::generate().witness_key("w")),
    );
    check(&stage, monitor.http).refused(1, "the log is not in order");

    // A replica may have lagged at the first look. The finding comes back when its file is gone.
    let file = stage.cluster.path("monitor/findings/fork.txt");
    until("all three replicas are named", async || {
        let Ok(text) = fs::read_to_string(&file) else { return false };
        fs::remove_file(&file).unwrap();
        let why = text.lines().next().unwrap();
        why.matches("127.0.0.1:").count() == 3 && why.ends_with("seats that give the earlier one: 0")
    })
    .await;
}

#[tokio::test]
async fn an_archive_that_lacks_a_piece_passes_no_audit_and_no_monitor_until_it_is_mended() {
    let stage = Stage::new(1, &[]);
    let log = |args: &[&str]| stage.run(&[&["log"], args, &["--config", "client.toml"]].concat());
    for _ in 0..3 {
        stage.proved().await;
        log(&["backup", "archive"]).ok();
    }
    let audits: [&[&str]; 3] = [
        &["audit", "--archive", "archive", "--state", "resumed"],
        &["audit", "--archive", "archive"],
        &["audit", "--archive", "archive", "--archive-only"],
    ];
    audits.iter().for_each(|audit| _ = log(audit).ok());

    let pieces = fs::read_dir(stage.cluster.path("archive/tails/founded")).unwrap();
    let mut pieces = Vec::from_iter(pieces.map(|piece| piece.unwrap().path()));
    pieces.sort();
    fs::remove_file(&pieces[1]).unwrap();
    let damage = format!("{} follows entries that are missing", pieces[2].file_name().unwrap().display());
    for audit in audits {
        log(audit).refused(1, &damage);
    }
    let _monitor = Server::monitor(&stage, &["--archive", "archive"]);
    let is_logged = |words| fs::read_to_string(stage.cluster.path("monitor.log")).unwrap().contains(words);
    until("the monitor names the damage", async || is_logged(&*damage)).await;

    log(&["backup", "archive", "--check"]).ok();
    audits.iter().for_each(|audit| _ = log(audit).ok());
    until("the monitor is content", async || is_logged("the archive has caught up")).await;
}

#[tokio::test]
async fn it_follows_a_restore_and_reports_only_one_that_loses_entries() {
    let mut stage = Stage::new(1, &[]);
    let monitor = Server::monitor(&stage, &[]);
    monitor.sees_a_proof(&stage).await;
    stop_fleet(&mut stage);
    snapshot(&stage);
    let copy = best_copy(&stage, "old");
    for (epoch, flags) in [(1, &[][..]), (2, &["--abandon", "1"])] {
        assert_eq!(findings(&stage), "");
        adopt_everywhere(&stage.cluster, &copy, flags);
        stage.cluster.restart_all().unwrap();
        let origin = format!("/epoch/{epoch}-");
        until("the new origin", async || monitor.get("/checkpoint").contains(&origin)).await;
        monitor.sees_a_proof(&stage).await;
        assert!(monitor.get("/key").contains(&origin));
        stop_fleet(&mut stage);
    }
    assert!(monitor.finds("rollback") || monitor.finds("fork"));
    fs::remove_dir_all(stage.cluster.path("monitor/findings")).unwrap();
    stage.cluster.restart_all().unwrap();
    monitor.sees_a_proof(&stage).await;
    assert_eq!(findings(&stage), "");
}

#[tokio::test]
async fn an_archive_serves_an_audit_shows_a_stall_and_remembers_for_a_new_monitor() {
    let mut stage = Stage::new(1, &[]);
    stop_fleet(&mut stage);
    snapshot(&stage);
    stage.cluster.restart_all().unwrap();
    let log =
        |stage: &Stage, args: &[&str]| stage.run(&[&["log"], args, &["--config", "client.toml"]].concat());
    stage.proved().await;
    log(&stage, &["audit", "--archive", "archive"]).refused(75, "the archive");
    log(&stage, &["backup", "archive"]).ok();
    let monitor = Server::monitor(&stage, &["--archive", "archive"]);
    monitor.sees_a_proof(&stage).await;
    assert_eq!(log(&stage, &["audit", "--archive", "archive"]).ok()["kinds"]["attestation"], 2);
    let is_logged = |words| fs::read_to_string(stage.cluster.path("monitor.log")).unwrap().contains(words);
    until("the stall is logged", async || is_logged("the archive has stalled")).await;
    assert!(monitor.metric("archive_lag_seconds") > Some(5.0));
    log(&stage, &["backup", "archive"]).ok();
    until("its end is", async || is_logged("the archive has caught up")).await;
    assert_eq!(findings(&stage), "");

    drop(monitor);
    fs::remove_dir_all(stage.cluster.path("monitor")).unwrap();
    roll_back(&mut stage);
    for is_resumed in [false, true] {
        let audit =
            log(&stage, &["audit", "--archive", "archive", "--archive-only", "--state", "alone"]).ok();
        assert_eq!((&audit["kinds"]["attestation"], audit["resumed_at"] != 0), (&2.into(), is_resumed));
    }
    REPLICAS.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    for name in REPLICAS {
        stage.until_ready(name).await;
    }
    log(&stage, &["audit", "--archive", "archive", "--state", "new"]).refused(1, "and now a quorum holds");
    let monitor = Server::monitor(&stage, &["--archive", "archive"]);
    until("the rollback is reported", async || monitor.finds("rollback")).await;

    // The archive's checkpoint holds the log even once that is the longer.
    drop(monitor);
    fs::remove_dir_all(stage.cluster.path("monitor")).unwrap();
    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
    for _ in 0..4 {
        stage.proved().await;
    }
    let monitor = Server::monitor(&stage, &["--archive", "archive"]);
    until("the fork is reported", async || {
        monitor.finds("fork") && monitor.metric("audited_entries") > Some(8.0)
    })
    .await;
    assert_eq!(monitor.get("/checkpoint"), "");
}

#[tokio::test]
async fn a_monitor_reports_a_rollback_that_only_an_audits_entries_show_in_a_log_that_once_had_a_loss() {
    let mut stage = Stage::new(1, &[]);
    stop_fleet(&mut stage);
    snapshot(&stage);
    adopt_everywhere(&stage.cluster, &best_copy(&stage, "old"), &[]);
    stage.cluster.restart_all().unwrap();
    stage.proved().await;
    stop_fleet(&mut stage);
    snapshot(&stage);
    stage.cluster.restart_all().unwrap();
    stage.proved().await;
    let audit = |stage: &Stage| stage.run(&["log", "audit", "--config", "client.toml", "--state", "monitor"]);
    audit(&stage).ok();
    roll_back(&mut stage);
    // Release 0.6.0's audit kept no checkpoint.
    fs::remove_file(stage.cluster.path("monitor/seen")).unwrap();
    REPLICAS.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    let monitor = Server::monitor(&stage, &[]);
    until("it is reported", async || monitor.finds("invalid")).await;
    drop(monitor);
    fs::remove_dir_all(stage.cluster.path("monitor/findings")).unwrap();
    audit(&stage).refused(1, "the log has shrunk");
}

/// Restores the log from `copy`, and starts the fleet.
async fn restore_from(stage: &mut Stage, copy: &str) {
    stop_fleet(stage);
    REPLICAS.iter().for_each(|name| fs::remove_dir_all(&stage.cluster.node(name).data_dir).unwrap());
    adopt_everywhere(&stage.cluster, &stage.cluster.path(copy), &[]);
    stage.cluster.restart_all().unwrap();
    stage.until_ready(NOTARY).await;
}

#[tokio::test]
async fn an_audit_reports_once_a_history_that_was_lost_between_two_looks_with_replicas_or_without() {
    let mut stage = Stage::new(1, &[]);
    let log = |stage: &Stage, line: &str| {
        stage.run(&Vec::from_iter(format!("log {line} --config client.toml").split(' ')))
    };
    let audit = |stage: &Stage, flags: &str| log(stage, &format!("audit --archive archive --state {flags}"));
    let folders = ["live", "alone --archive-only"];
    stage.proved().await;
    log(&stage, "backup archive").ok();
    folders.iter().for_each(|folder| _ = audit(&stage, folder).ok());
    log(&stage, "audit --state unarchived").ok();

    restore_from(&mut stage, "archive").await;
    log(&stage, "backup early").ok();
    stage.proved().await;
    log(&stage, "backup archive").ok();
    audit(&stage, "within --archive-only").ok();
    restore_from(&mut stage, "early").await;
    ["late", "ahead"].iter().for_each(|name| _ = log(&stage, &format!("audit --state {name}")).ok());
    // An archive that lags shows no loss.
    audit(&stage, "ahead --archive-only").refused(75, "a later checkpoint");
    log(&stage, "backup archive").ok();

    for folder in folders.into_iter().chain(["unarchived", "within --archive-only"]) {
        let name = folder.split(' ').next().unwrap();
        audit(&stage, folder).refused(1, "has noted a loss");
        audit(&stage, &format!("{name} --archive-only")).refused(1, "This finding stands");
        fs::remove_dir_all(stage.cluster.path(name).join("findings")).unwrap();
        audit(&stage, folder).ok();
    }
    // These first looked after the loss.
    for folder in ["late", "new", "new", "new-alone --archive-only", "new-alone --archive-only"] {
        audit(&stage, folder).ok();
    }
}

#[tokio::test]
async fn an_audits_folder_without_checkpoints_excuses_only_the_histories_before_its_entries() {
    let mut stage = Stage::new(1, &[]);
    let log = |stage: &Stage, line: &str| {
        stage.run(&Vec::from_iter(format!("log {line} --config client.toml").split(' ')))
    };
    // Release 0.6.0 left the same, but for this file.
    let audit_as_before = |stage: &Stage, folder: &str| {
        log(stage, &format!("audit --state {folder}")).ok();
        fs::remove_file(stage.cluster.path(folder).join("seen")).unwrap();
    };
    ["before", "unarchived"].iter().for_each(|folder| audit_as_before(&stage, folder));
    log(&stage, "backup early").ok();
    stage.proved().await;
    log(&stage, "backup archive").ok();
    restore_from(&mut stage, "early").await;
    log(&stage, "backup archive").ok();
    audit_as_before(&stage, "after");
    log(&stage, "audit --state unarchived").ok();

    for folder in ["before", "unarchived"] {
        log(&stage, &format!("audit --archive archive --state {folder}")).refused(1, "has noted a loss");
    }
    log(&stage, "audit --archive archive --state after").ok();
}

#[tokio::test]
async fn it_reports_a_restore_into_fewer_seats_than_signed_what_that_has_lost() {
    let mut stage = Stage::new(1, &[]);
    let run = |stage: &Stage, line: &str| stage.run(&Vec::from_iter(line.split(' ')));
    run(&stage, "log backup copy --config client.toml").ok();
    let monitor = Server::monitor(&stage, &[]);
    // The restored log stays shorter than these.
    stage.proved().await;
    monitor.sees_a_proof(&stage).await;
    stop_fleet(&mut stage);
    run(&stage, "log seats 1 --dir . --offline").ok();
    let heir = stage.cluster.node(REPLICAS[0]).clone();
    for key in fs::read_dir(stage.cluster.path("rosters/1/seat-0")).unwrap().flatten() {
        fs::copy(key.path(), heir.config().with_file_name(key.file_name())).unwrap();
    }
    run(&stage, "revoke --dir . --name replica-2 --retired --offline");
    copy_folder(&stage.cluster.path("copy"), &heir.data_dir).unwrap();
    on_replica(&stage.cluster, &heir, "--describe", "copy.json").ok();
    run(&stage, "restore --dir . copy.json").ok();
    on_replica(&stage.cluster, &heir, "--adopt", "epochs/1.toml").ok();
    stage.cluster.restart(REPLICAS[0]).unwrap();
    until("the new origin", async || monitor.get("/checkpoint").contains("/epoch/1-")).await;
    assert!(findings(&stage).contains("has noted a loss"), "{}", findings(&stage));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_check_takes_only_a_witnessed_tree_that_holds_the_proof() {
    let stage = Stage::new(1, &[]);
    let proved = stage.proved().await;
    fs::write(stage.cluster.path("last.proof"), &proved.proof).unwrap();
    let (witness, receipt) = (SecretKey::generate(), &proved.capture.attestation.receipt);
    stage.write("witnesses.toml", &format!("version = 1\n[[witness]]\nkey = {:?}", witness.witness_key("w")));
    let check_with = |signer: &SecretKey, tree: Checkpoint| {
        let text = tree.text(receipt.cosignatures[0].replica.cluster(), receipt.cosignatures.origin);
        let note = format!("{text}\n{}", signer.cosign("w", 1, &text));
        let listener = blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(blindnotary_net::http::serve(listener, axum::Router::new().fallback(async || note)));
        check(&stage, address)
    };
    let tree = receipt.checkpoint;
    assert_eq!(check_with(&witness, tree).ok()["sessions"][0]["witnessed"]["by"][0], "w");
    check_with(&witness, Checkpoint { root: [0; 32], ..tree }).refused(1, "two histories");
    check_with(&witness, Checkpoint { size: u64::MAX, ..tree }).refused(1, "two histories");
    check_with(&SecretKey::generate(), tree).refused(75, "0 of the 1 witnesses");
}

#[tokio::test]
#[ignore = "needs aics-witness, which .ci/interop installs"]
async fn an_outside_witness_signs_what_the_monitor_submits() {
    let mut stage = Stage::new(1, &[]);
    let folder = stage.cluster.path("witness");
    fs::create_dir(&folder).unwrap();
    let command = |args: &[&str]| {
        let mut command = Command::new("aics-witness");
        command.current_dir(&folder).args(args);
        command
    };
    let run = |args: &[&str]| {
        let output = command(args).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    };
    let http = free_address();
    let key = run(&["init", "--name", "witness.localhost/w1", "--listen", &http.to_string()]);
    let serve = || Server { child: command(&["serve"]).spawn().unwrap(), http };
    stage.write(
        "witnesses.toml",
        &format!("version = 1\n[[witness]]\nkey = {:?}\nurl = \"http://{http}\"", key.trim()),
    );
    let (flags, failing) =
        (["--witnesses", "witnesses.toml"], "witness_failing{witness=\"witness.localhost/w1\"}");
    stop_fleet(&mut stage);
    snapshot(&stage);
    stage.cluster.restart_all().unwrap();

    let (witness, monitor) = (serve(), Server::monitor(&stage, &flags));
    until("it is turned away", async || monitor.metric(failing) == Some(1.0)).await;
    assert_eq!(monitor.get("/checkpoint"), "");
    let own = monitor.get("/key");
    run(&["add-log", "--origin", own.split('+').next().unwrap(), "--vkey", own.trim()]);
    drop(witness);
    let _witness = serve();
    for _ in 0..2 {
        monitor.sees_a_proof(&stage).await;
    }
    assert_eq!(check(&stage, monitor.http).ok()["sessions"][0]["witnessed"]["by"][0], "witness.localhost/w1");
    drop(monitor);
    // It must now learn from the witness how far that has come.
    Server::monitor(&stage, &flags).sees_a_proof(&stage).await;

    // A monitor that has forgotten all but its key signs a fork, and the witness doesn't.
    roll_back(&mut stage);
    stage.cluster.restart_all().unwrap();
    for _ in 0..5 {
        fs::write(stage.cluster.path("last.proof"), stage.proved().await.proof).unwrap();
    }
    for name in ["monitor/seen", "monitor/audited"] {
        fs::remove_file(stage.cluster.path(name)).unwrap();
    }
    let monitor = Server::monitor(&stage, &flags);
    let logged = || fs::read_to_string(stage.cluster.path("monitor.log")).unwrap();
    until("it is refused", async || logged().contains("it has signed another history")).await;
    check(&stage, monitor.http).refused(75, "no witnessed checkpoint");
}
