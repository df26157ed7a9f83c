//! `log recover`, and what the other commands make of a log that has lost entries.

mod rig;

use std::{fs, path::Path, time::Duration};

use blindnotary_log_client::{LogClient, WallClock};
use blindnotary_net::Credentials;
use blindnotary_trust::{Attestation, Entry, Role, SessionId, SigningKey, Trust, canonical};
use rig::{NOTARY, PATIENCE, Ran, Stage, adopt_everywhere, blindnotary, until};
use serde_json::{Value, json};
use testbed::{Archiver, Route, copy_folder, link::Direction};
use tokio::time::Instant;

const REPLICAS: [&str; 3] = ["replica-0", "replica-1", "replica-2"];

fn run(stage: &Stage, line: &str) -> Ran {
    blindnotary(stage.cluster.dir(), &format!("{line} --json"))
}

fn log(stage: &Stage, line: &str) -> Ran {
    run(stage, &format!("log {line} --config client.toml"))
}

fn recover(stage: &Stage, line: &str) -> Ran {
    run(stage, &format!("log recover --dir . {line}"))
}

/// The numbers of commitments and of attestations that a run has recovered.
fn counts(report: &Value) -> [u64; 2] {
    ["recovered_commitments", "recovered_attestations"].map(|name| report[name].as_u64().unwrap())
}

fn now() -> String {
    blindnotary_notary::status::spell_time(WallClock::default().now_ms() + 1000)
}

async fn prove(stage: &Stage, file: &str) -> Attestation {
    let proved = stage.proved().await;
    fs::write(stage.cluster.path(file), &proved.proof).unwrap();
    proved.capture.attestation
}

/// Stops the fleet once each replica has every entry, and copies their folders to `NAME-0` and so on.
async fn stop_and_copy(stage: &mut Stage, name: &str) {
    if stage.cluster.is_running(NOTARY) {
        stage.cluster.kill(NOTARY).unwrap();
    }
    until("all hold every entry", async || {
        let audit = log(stage, &format!("audit --state audit-{name}"));
        let Some(audit) = audit.lines().pop().filter(|_| audit.code == 0) else { return false };
        audit["replicas"].as_array().unwrap().iter().all(|it| it["entries"] == audit["entries"])
    })
    .await;
    REPLICAS.iter().for_each(|replica| stage.cluster.kill(replica).unwrap());
    for (seat, replica) in REPLICAS.iter().enumerate() {
        let copy = stage.cluster.path(&format!("{name}-{seat}"));
        copy_folder(&stage.cluster.node(replica).data_dir, &copy).unwrap();
    }
}

fn roll_back(stage: &Stage, name: &str, seats: std::ops::Range<usize>) {
    for seat in seats {
        let copy = stage.cluster.path(&format!("{name}-{seat}"));
        copy_folder(&copy, &stage.cluster.node(REPLICAS[seat]).data_dir).unwrap();
    }
}

async fn start_log(stage: &mut Stage) {
    REPLICAS.iter().for_each(|replica| stage.cluster.restart(replica).unwrap());
    for replica in REPLICAS {
        stage.until_ready(replica).await;
    }
}

async fn start_notary(stage: &mut Stage) {
    stage.cluster.restart(NOTARY).unwrap();
    stage.until_ready(NOTARY).await;
}

/// A fleet that runs, with the copies `backup-N` of its log.
async fn backed_up() -> Stage {
    let mut stage = Stage::new(1, &[]);
    stage.until_ready(NOTARY).await;
    stop_and_copy(&mut stage, "backup").await;
    start_log(&mut stage).await;
    start_notary(&mut stage).await;
    stage
}

/// Restores the log from a copy, and leaves the notary stopped. What the log held is then in `lost-N`.
async fn restore(stage: &mut Stage, copy: &str) {
    stop_and_copy(stage, "lost").await;
    adopt_everywhere(&stage.cluster, &stage.cluster.path(copy), &[]);
    start_log(stage).await;
}

/// Every disk goes back at once, which no replica can notice. The notary stays stopped.
async fn lose_unnoticed(stage: &mut Stage, copies: &str) {
    stop_and_copy(stage, "unnoticed").await;
    roll_back(stage, copies, 0..3);
    start_log(stage).await;
}

#[tokio::test]
async fn a_lenders_proof_brings_its_entries_back_and_every_command_says_so() {
    let mut stage = backed_up().await;
    // Its attestations have a key digest too.
    stage.change_bank("--key p256 --only tls13");
    let lost = prove(&stage, "page.proof").await;
    assert_eq!(log(&stage, "check page.proof").ok()["sessions"][0]["recovered"], false);
    restore(&mut stage, "backup-0").await;
    log(&stage, "check page.proof").refused(1, "log recover");

    recover(&stage, "page.proof --root-key elsewhere.key").refused(1, "the root key is not here");
    let report = recover(&stage, "page.proof page.proof").ok();
    assert_eq!((counts(&report), &report["dates_moved"]), ([1, 1], &json!(false)));
    let again = recover(&stage, "page.proof").ok();
    assert_eq!((counts(&again), &again["already_logged"]), ([0, 0], &json!(2)));

    let checked = log(&stage, "check page.proof").ok()["sessions"][0].take();
    assert_eq!(checked["recovered"], true);
    let said = blindnotary(stage.cluster.dir(), "log check page.proof --config client.toml").stdout;
    assert!(said.contains("was lost, and has been recovered"), "{said}");
    assert_eq!(stage.kinds(lost.session), ["recovered_commitment", "recovered_attestation"]);
    let listed = log(&stage, "list --notary notary-0").ok();
    assert_eq!([&listed["kind"], &listed["index"]], [&json!("recovered_attestation"), &checked["index"]]);
    assert!(listed["admitted"].is_string() && listed["former_index"] == lost.receipt.index, "{listed}");
    let kinds = log(&stage, "audit").ok()["kinds"].take();
    assert_eq!(
        ["loss", "recovered_commitment", "recovered_attestation"].map(|kind| kinds[kind] == 1),
        [true; 3]
    );
    stage.verify(&[]).ok();

    // What was recovered can be lost, and recovered, once more.
    stop_and_copy(&mut stage, "twice").await;
    adopt_everywhere(&stage.cluster, &stage.cluster.path("backup-0"), &["--abandon", "1"]);
    start_log(&mut stage).await;
    assert_eq!(counts(&recover(&stage, "twice-0 --unconfirmed").ok()), [1, 1]);
    assert_eq!(log(&stage, "list --notary notary-0").ok()["former_index"], lost.receipt.index);
}

#[tokio::test]
async fn an_archive_gives_the_attestations_after_a_lost_piece_whose_key_only_its_beginning_has() {
    let mut stage = backed_up().await;
    for name in ["before.proof", "within.proof", "after.proof"] {
        prove(&stage, name).await;
        log(&stage, "backup archive").ok();
    }
    let pieces = stage.cluster.path("archive/tails/founded");
    fs::remove_file(pieces.join(&testbed::list_folder(&pieces).unwrap()[1])).unwrap();
    restore(&mut stage, "backup-0").await;
    let report = recover(&stage, "archive").json(1);
    assert_eq!(counts(&report), [2, 2], "{report}");
    log(&stage, "check before.proof").ok();
    log(&stage, "check after.proof").ok();
    log(&stage, "check within.proof").json(1);
}

#[tokio::test]
async fn a_folder_brings_back_its_sessions_and_its_revocations() {
    let mut stage = backed_up().await;
    // Its attestations have a key digest too.
    stage.change_bank("--key p256 --only tls13");
    let first_day = fs::read_to_string(stage.cluster.path("trust.json")).unwrap();
    for file in ["one.proof", "two.proof"] {
        prove(&stage, file).await;
    }
    run(&stage, "revoke --dir . --name notary-0 --retired").ok();
    restore(&mut stage, "backup-0").await;
    stage.write("trust.json", &first_day);

    let running = stage.cluster.node(REPLICAS[0]).data_dir.clone();
    recover(&stage, running.to_str().unwrap()).refused(1, "another process");
    recover(&stage, "client.toml").refused(1, "client.toml");
    assert_eq!(counts(&recover(&stage, "backup-1").ok()), [0, 0]);
    let report = recover(&stage, "certificates lost-0 --unconfirmed").json(1);
    assert!(counts(&report) == [2, 2] && report.to_string().contains("certificates: it holds no log"));
    assert_eq!(counts(&recover(&stage, "lost-1 one.proof").ok()), [0, 0]);
    ["one", "two"].iter().for_each(|name| _ = log(&stage, &format!("check {name}.proof")).ok());
    assert!(fs::read_to_string(stage.cluster.path("trust.json")).unwrap().contains(NOTARY));
    assert_eq!(log(&stage, "audit").ok()["kinds"]["revocation"], 1);
}

#[tokio::test]
async fn a_session_from_outside_the_lost_interval_is_taken_only_if_the_root_declares_its_time() {
    let mut stage = backed_up().await;
    prove(&stage, "inside.proof").await;
    restore(&mut stage, "backup-0").await;
    start_notary(&mut stage).await;
    stop_and_copy(&mut stage, "restored").await;
    start_log(&mut stage).await;
    start_notary(&mut stage).await;
    prove(&stage, "after.proof").await;
    // While the log holds it, its date doesn't matter.
    assert_eq!(recover(&stage, "after.proof").ok()["already_logged"], 2);
    lose_unnoticed(&mut stage, "restored").await;

    let both = recover(&stage, "after.proof inside.proof");
    both.refused(1, "--until");
    assert_eq!((counts(&both.json(1)), &both.json(1)["outside"]), ([1, 1], &json!(2)));
    recover(&stage, "unnoticed-0").refused(1, "--until");
    log(&stage, "check after.proof").failed(1, "log");
    recover(&stage, "after.proof --until 2001-01-01").refused(2, "before it begins");
    assert_eq!(counts(&recover(&stage, &format!("after.proof --until {}", now())).ok()), [1, 1]);
    log(&stage, "check after.proof").ok();
}

#[tokio::test]
async fn a_revocation_that_voids_a_proof_keeps_it_out() {
    let mut stage = backed_up().await;
    let lost = prove(&stage, "page.proof").await;
    restore(&mut stage, "backup-0").await;
    let first_day = fs::read_to_string(stage.cluster.path("trust.json")).unwrap();
    // A replica's revocation counts too, and so does one that the log lacks.
    let signer = lost.receipt.cosignatures[0].replica.name();
    run(&stage, &format!("revoke --dir . --name {signer} --compromised-since always --offline")).ok();
    assert_eq!(recover(&stage, "page.proof").json(1)["revoked"], 2);
    assert!(stage.kinds(lost.session).is_empty());

    stage.write("trust.json", &first_day);
    run(&stage, "revoke --dir . --name notary-0 --compromised-since always --offline").ok();
    assert_eq!(recover(&stage, "lost-0").json(1)["revoked"], 2);
    assert!(stage.kinds(lost.session).is_empty());
}

/// The notary plays a thief who has its old key, and a log of their own. The folder's test has the honest twin, whose
/// notary is retired after the proof.
#[tokio::test]
async fn a_proof_by_a_key_that_was_retired_before_the_loss_is_refused() {
    let mut stage = backed_up().await;
    run(&stage, "revoke --dir . --name notary-0 --retired").ok();
    lose_unnoticed(&mut stage, "backup").await;
    start_notary(&mut stage).await;
    let forged = prove(&stage, "page.proof").await;
    restore(&mut stage, "unnoticed-0").await;
    recover(&stage, "page.proof").refused(1, "revoked");
    recover(&stage, &format!("lost-0 --until {}", now())).refused(1, "revoked");
    assert!(stage.kinds(forged.session).is_empty());
}

#[tokio::test]
async fn a_proof_whose_notary_retired_after_an_unnoticed_loss_is_taken_if_the_root_declares_its_time() {
    let mut stage = backed_up().await;
    prove(&stage, "page.proof").await;
    lose_unnoticed(&mut stage, "backup").await;
    run(&stage, "revoke --dir . --name notary-0 --retired").ok();
    restore(&mut stage, "lost-0").await;
    recover(&stage, "page.proof").refused(1, "revoked");
    assert_eq!(counts(&recover(&stage, "page.proof --since 2001-01-01").ok()), [1, 1]);
    log(&stage, "check page.proof").ok();
}

/// A link in a circle can't be listed by any user, whereas a folder without permissions can by root.
#[tokio::test]
async fn a_recovery_fails_if_a_folder_of_entries_that_were_set_aside_cannot_be_listed() {
    let stage = backed_up().await;
    recover(&stage, "backup-0").ok();
    for name in ["forked", "lost", "damaged", "overwritten", "unchecked"] {
        let folder = stage.cluster.path("backup-0").join(name);
        std::os::unix::fs::symlink(name, &folder).unwrap();
        recover(&stage, "backup-0").refused(1, name);
        fs::remove_file(folder).unwrap();
    }
}

/// The test writes what a deposed leader's folder may hold: the same attestation at another index, under a key that was
/// then retired.
#[tokio::test]
async fn a_restored_copy_that_holds_a_proof_elsewhere_and_under_another_key_accuses_nobody() {
    let mut stage = backed_up().await;
    let Entry::Attestation { session, digest, signature, .. } = prove(&stage, "page.proof").await.entry()
    else {
        panic!("a proof has an attestation");
    };
    lose_unnoticed(&mut stage, "backup").await;
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let (client, key) =
        (LogClient::connect(&stage.config.replicas, &notary), SigningKey::generate(notary.identity()));
    for entry in [
        Entry::KeyRegistered(key.certificate().clone().into()),
        Entry::Commitment { session, digest },
        key.attest_with(session, digest, signature.key_digest),
    ] {
        client.append(&entry, Instant::now() + PATIENCE).await.unwrap();
    }
    // Without a noted loss, that is a fork.
    log(&stage, "check page.proof").refused(1, "two histories");
    restore(&mut stage, "lost-0").await;
    assert_eq!(recover(&stage, "page.proof").ok()["already_logged"], 2);
    log(&stage, "check page.proof").ok();
    assert!(REPLICAS.iter().all(|it| stage.get(it, "/metrics").contains("recovery_conflicts_total 0\n")));
}

/// Only a loss that nobody noted lets a notary commit twice.
#[tokio::test]
async fn a_second_digest_raises_an_alarm_and_holds_up_no_other_proof() {
    let mut stage = backed_up().await;
    let twice = prove(&stage, "twice.proof").await;
    prove(&stage, "once.proof").await;
    lose_unnoticed(&mut stage, "backup").await;
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let client = LogClient::connect(&stage.config.replicas, &notary);
    client.commit(twice.session, [9; 32], Instant::now() + PATIENCE).await.unwrap();

    recover(&stage, "once.proof").refused(1, "the log has noted no loss");
    recover(&stage, "once.proof --since 2001-01-01").refused(2, "both --since and --until");
    let both = recover(&stage, &format!("twice.proof once.proof --since 2001-01-01 --until {}", now()));
    assert_eq!(both.failed(1, "notary")["kind"], "conflict");
    assert_eq!((counts(&both.json(1)), &both.json(1)["conflicts"]), ([1, 1], &json!([twice.session])));
    assert_eq!(stage.kinds(twice.session), ["commitment"]);
    let is_alarmed =
        |replica: &&str| !stage.get(replica, "/metrics").contains("recovery_conflicts_total 0\n");
    assert!(REPLICAS.iter().any(is_alarmed));
    log(&stage, "check once.proof").ok();
}

#[tokio::test]
async fn what_only_a_seat_that_was_declared_gone_held_is_recovered_when_it_returns() {
    let mut stage = backed_up().await;
    let lost = prove(&stage, "page.proof").await;
    stop_and_copy(&mut stage, "outage").await;
    roll_back(&stage, "backup", 0..2);
    REPLICAS[..2].iter().for_each(|replica| stage.cluster.restart(replica).unwrap());
    until("the word is taken", async || run(&stage, "log declare-gone --dir . --seat 2").code == 0).await;
    start_notary(&mut stage).await;
    prove(&stage, "later.proof").await;
    log(&stage, "check page.proof").failed(1, "log");
    let losses = Vec::from_iter(stage.entries().into_iter().filter(|entry| entry["kind"] == "loss"));
    assert!(losses.len() == 1 && losses[0]["cause"]["seat_gone"]["seat"] == 2, "{losses:?}");

    stage.cluster.restart(REPLICAS[2]).unwrap();
    stage.until_ready(REPLICAS[2]).await;
    let keeps =
        async || stage.get(REPLICAS[2], "/metrics").contains("\nblindnotary_log_keeps_lost_entries 1");
    until("it has set the entries aside", keeps).await;
    let kept = ["forked", "lost"].map(|name| stage.cluster.node(REPLICAS[2]).data_dir.join(name));
    let kept = kept.iter().find(|folder| folder.exists()).unwrap();
    // A copy of the whole data folder is a source of what lies aside in it, too.
    stop_and_copy(&mut stage, "returned").await;
    start_log(&mut stage).await;
    assert_eq!(counts(&recover(&stage, "returned-2 --unconfirmed").ok()), [1, 1]);
    let again = recover(&stage, kept.to_str().unwrap()).ok();
    assert!(counts(&again) == [0, 0] && again["already_logged"].as_u64() >= Some(2), "{again}");
    assert_eq!(stage.kinds(lost.session), ["recovered_commitment", "recovered_attestation"]);
    log(&stage, "check page.proof").ok();
    log(&stage, "audit").ok();
}

#[tokio::test]
async fn a_restored_log_has_a_new_origin_and_new_addresses_and_the_first_days_trust_verifies_its_proofs() {
    let mut stage = backed_up().await;
    let get = |stage: &Stage, path: &str| {
        let reply = testbed::http_get(stage.cluster.node(REPLICAS[0]).http, path, PATIENCE);
        String::from_utf8_lossy(&reply.unwrap()).into_owned()
    };
    let first = log(&stage, "keys").ok();
    assert_eq!(first["prefix"], "");
    until("it has a tile", async || get(&stage, "/tile/0/000.p/1").contains("immutable")).await;
    restore(&mut stage, "backup-0").await;
    start_notary(&mut stage).await;
    assert_eq!(prove(&stage, "page.proof").await.receipt.cosignatures.origin.epoch(), 1);
    stage.verify(&[]).ok();

    let second = log(&stage, "keys").ok();
    let [before, origin, prefix] =
        [&first["origin"], &second["origin"], &second["prefix"]].map(|it| it.as_str().unwrap());
    assert!(prefix.starts_with("/epoch/1-") && origin == format!("{before}{prefix}"), "{second}");
    assert!(second["keys"][0]["key"].as_str().unwrap().starts_with(&format!("{origin}+")));
    let is_served =
        async || get(&stage, &format!("{prefix}/checkpoint")).contains(&format!("\r\n\r\n{origin}\n"));
    until("it has a checkpoint", is_served).await;
    for other in ["/checkpoint", "/tile/0/000.p/1", "/epoch/1-00/tile/0/000.p/1"] {
        let reply = get(&stage, other);
        assert!(reply.contains(" 404 ") && reply.contains("no-store") && reply.contains(prefix), "{reply}");
    }
    assert!(get(&stage, &format!("{prefix}/tile/0/000.p/1")).contains("immutable"));
}

#[tokio::test]
async fn a_notary_that_ran_on_stops_a_log_whose_disks_all_went_back_and_status_names_the_remedy() {
    let mut stage = backed_up().await;
    let since = blindnotary_notary::status::spell_time(WallClock::default().now_ms() - 60_000);
    prove(&stage, "page.proof").await;
    REPLICAS.iter().for_each(|replica| stage.cluster.kill(replica).unwrap());
    roll_back(&stage, "backup", 0..3);
    REPLICAS.iter().for_each(|replica| stage.cluster.restart(replica).unwrap());
    for replica in REPLICAS {
        until("it has noticed", async || stage.get(replica, "/readyz").contains("were rolled back")).await;
    }
    run(&stage, "status --dir .")
        .refused(75, "Restore the log from the copy that `blindnotary replica --compare`");

    REPLICAS.iter().for_each(|replica| stage.cluster.kill(replica).unwrap());
    let copy = stage.cluster.path("stopped");
    copy_folder(&stage.cluster.node(REPLICAS[0]).data_dir, &copy).unwrap();
    adopt_everywhere(&stage.cluster, &copy, &[]);
    start_log(&mut stage).await;
    assert_eq!(counts(&recover(&stage, &format!("page.proof --since {since}")).ok()), [1, 1]);
    assert_eq!(log(&stage, "check page.proof").ok()["sessions"][0]["recovered"], true);
}

#[tokio::test]
async fn an_archiver_stops_a_log_whose_disks_all_went_back_though_it_has_restarted_with_the_notary() {
    let mut stage = backed_up().await;
    let size = prove(&stage, "page.proof").await.receipt.index + 1;
    let follow = |stage: &Stage| Archiver::start(&stage.cluster, stage.cluster.command(), "archive").unwrap();
    follow(&stage).await_size(size).unwrap();
    lose_unnoticed(&mut stage, "backup").await;
    let _archiver = follow(&stage);
    for replica in REPLICAS {
        until("it has noticed", async || stage.get(replica, "/readyz").contains("were rolled back")).await;
    }
}

#[tokio::test]
async fn one_backup_of_a_running_log_restores_it_and_a_later_one_gives_back_the_rest() {
    let mut stage = Stage::new(1, &[]);
    prove(&stage, "early.proof").await;
    let early = log(&stage, "backup early").ok();
    assert_eq!(early["copied"], early["entries"]);
    copy_folder(&stage.cluster.path("early"), &stage.cluster.path("late")).unwrap();
    prove(&stage, "late.proof").await;
    let late = log(&stage, "backup late").ok();
    assert_eq!(late["copied"], late["entries"].as_u64().unwrap() - early["entries"].as_u64().unwrap());

    restore(&mut stage, "early").await;
    assert_eq!(log(&stage, "check early.proof").ok()["sessions"][0]["recovered"], false);
    // The lost history stays beside the new one.
    assert_eq!(log(&stage, "backup late").ok()["epoch"], 1);
    assert_eq!(counts(&recover(&stage, "late").ok()), [1, 1]);
    start_notary(&mut stage).await;
    prove(&stage, "new.proof").await;
}

/// Has each replica reach each other one by a route of its own, from its next start. Gives the routes with their two seats.
fn route_replicas(stage: &Stage) -> Vec<([usize; 2], Route)> {
    let mut routes = Vec::new();
    for (from, replica) in REPLICAS.iter().enumerate() {
        let file = stage.cluster.node(replica).config();
        let mut config: toml::Table = fs::read_to_string(file).unwrap().parse().unwrap();
        for to in (0..3).filter(|to| *to != from) {
            let route = Route::new(config["replicas"][to].as_str().unwrap().parse().unwrap()).unwrap();
            config["replicas"][to] = route.addr().to_string().into();
            routes.push(([from, to], route));
        }
        fs::write(file, config.to_string()).unwrap();
    }
    routes
}

fn isolate(routes: &[([usize; 2], Route)], seat: Option<usize>) {
    for (seats, route) in routes {
        for direction in [Direction::Up, Direction::Down] {
            route.link().block(direction, seat.is_some_and(|seat| seats.contains(&seat)));
        }
    }
}

fn file_has(path: &Path, bytes: &[u8]) -> bool {
    fs::read(path).is_ok_and(|file| file.windows(bytes.len()).any(|window| window == bytes))
}

/// Cuts the leader off, and has it alone write a new session's commitment, or its attestation if there is a `key`. Gives its
/// seat and that session.
async fn write_unconfirmed(
    stage: &Stage,
    routes: &[([usize; 2], Route)],
    notary: &Credentials,
    digest: [u8; 32],
    key: Option<&SigningKey>,
) -> (usize, SessionId) {
    let mint = || SessionId::mint(WallClock::default().now_ms(), notary.certificate().node_id());
    let mut written = None;
    until("a leader has written it before it notices the cut", async || {
        isolate(routes, None);
        let client = LogClient::connect(&stage.config.replicas, notary);
        let committed = mint();
        client.commit(committed, digest, Instant::now() + PATIENCE).await.unwrap();
        let leader = client.status(Instant::now() + PATIENCE).await.unwrap().seat.into();
        isolate(routes, Some(leader));
        let session = if key.is_some() { committed } else { mint() };
        let entry = key.map_or(Entry::Commitment { session, digest }, |key| key.attest(session, digest));
        client.append(&entry, Instant::now() + Duration::from_millis(200)).await.ok();
        written = Some((leader, session));
        let journal = |seat: usize| stage.cluster.node(REPLICAS[seat]).data_dir.join("batches/0000000000");
        (0..3).all(|seat| file_has(&journal(seat), &canonical::encode(&entry)) == (seat == leader))
    })
    .await;
    written.unwrap()
}

/// A leader that is cut off writes a commitment, which the next leader confirms. Then both holders go back.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_entry_whose_last_copy_is_a_deposed_leaders_outlives_the_next_leader() {
    let mut stage = Stage::new(1, &[]);
    stop_and_copy(&mut stage, "first").await;
    let routes = route_replicas(&stage);
    start_log(&mut stage).await;
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let mint = || SessionId::mint(WallClock::default().now_ms(), notary.certificate().node_id());
    let addresses = stage.config.replicas.clone();
    let commit = async |session: SessionId| {
        let client = LogClient::connect(&addresses, &notary);
        client.commit(session, [7; 32], Instant::now() + PATIENCE).await.unwrap();
        client
    };
    let folders = REPLICAS.map(|replica| stage.cluster.node(replica).data_dir.clone());
    let (deposed, session) = write_unconfirmed(&stage, &routes, &notary, [7; 32], None).await;
    stage.cluster.kill(REPLICAS[deposed]).unwrap();
    commit(mint()).await;
    let holders = || (0..3).filter(|seat| *seat != deposed);
    for seat in holders() {
        stage.cluster.pause_together(&[REPLICAS[seat]]).unwrap();
        copy_folder(&folders[seat], &stage.cluster.path(&format!("backup-{seat}"))).unwrap();
        stage.cluster.resume(REPLICAS[seat]).unwrap();
    }
    commit(session).await;
    for seat in holders() {
        stage.cluster.kill(REPLICAS[seat]).unwrap();
        roll_back(&stage, "backup", seat..seat + 1);
    }
    isolate(&routes, None);
    start_log(&mut stage).await;
    stop_and_copy(&mut stage, "later").await;
    start_log(&mut stage).await;
    assert!(stage.kinds(session).is_empty());

    // Any change of leader may leave such an entry. So it raises no alarm, and fails no recovery of another time.
    assert!(stage.get(REPLICAS[deposed], "/metrics").contains("\nblindnotary_log_keeps_lost_entries 0"));
    assert_eq!(counts(&recover(&stage, &format!("later-{deposed}")).ok()), [0, 0]);
    let kept = recover(&stage, &format!("later-{deposed} --since 2001-01-01 --until {}", now())).ok();
    assert!(kept["unneeded"].as_u64() > Some(0), "{kept}");
    let overwritten =
        blindnotary_log::read_lost(&stage.cluster.path(&format!("later-{deposed}/overwritten")));
    assert!(overwritten.unwrap().contains(&Entry::Commitment { session, digest: [7; 32] }));
}

/// A notary has a second digest refused for a session that gave a proof, and damage then wipes out the first.
#[tokio::test]
async fn a_damaged_folder_gives_no_refused_attestation_and_still_gives_an_honest_one() {
    let mut stage = backed_up().await;
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let (client, key) =
        (LogClient::connect(&stage.config.replicas, &notary), SigningKey::generate(notary.identity()));
    let append = async |entry: Entry| client.append(&entry, Instant::now() + PATIENCE).await;
    append(Entry::KeyRegistered(key.certificate().clone().into())).await.unwrap();
    let Entry::Attestation { session, digest, .. } = prove(&stage, "page.proof").await.entry() else {
        panic!("a proof has an attestation");
    };
    append(Entry::Commitment { session, digest: [9; 32] }).await.unwrap_err();
    append(key.attest(session, [9; 32])).await.unwrap_err();
    // By its date, the damage may hide a rival of this one too.
    let honest = SessionId::mint(session.time_ms(), session.node());
    append(Entry::Commitment { session: honest, digest: [7; 32] }).await.unwrap();
    append(key.attest(honest, [7; 32])).await.unwrap();
    drop(client);
    restore(&mut stage, "backup-0").await;

    // On a slow machine a snapshot may have covered these batches.
    copy_folder(&stage.cluster.path("backup-0/entries"), &stage.cluster.path("lost-0/entries")).unwrap();
    let journal = stage.cluster.path("lost-0/batches/0000000000");
    let (mut bytes, first) = (fs::read(&journal).unwrap(), [session.to_bytes(), digest].concat());
    while let Some(at) = bytes.windows(64).position(|window| window == first) {
        bytes[at..at + 64].fill(0);
    }
    fs::write(journal, bytes).unwrap();
    recover(&stage, "lost-0 --unconfirmed").refused(1, "from proofs");
    assert_eq!(stage.kinds(session), [""; 0], "the refused entries are left out");
    assert_eq!(stage.kinds(honest), ["recovered_commitment", "recovered_attestation"]);
    assert_eq!(counts(&recover(&stage, "page.proof").ok()), [1, 1]);
    log(&stage, "check page.proof").ok();
}

#[tokio::test]
async fn a_folder_without_its_mark_gives_its_entries_and_is_not_called_complete() {
    let mut stage = backed_up().await;
    prove(&stage, "page.proof").await;
    restore(&mut stage, "backup-0").await;
    fs::remove_file(stage.cluster.path("lost-0/confirmed")).unwrap();
    let unmarked = recover(&stage, "lost-0 --unconfirmed");
    unmarked.refused(1, "lost-0/confirmed");
    assert_eq!(counts(&unmarked.json(1)), [1, 1]);
    recover(&stage, "lost-1").ok();
}

/// The digest for which a cheating notary got its receipt.
const CONFIRMED: [u8; 32] = [7; 32];

/// A notary gives a leader that is cut off one digest, and the next leader another. A restore then loses the session.
///
/// Leaves the first leader's folder in `deposed`, and those that confirmed the second digest in `lost-N`.
async fn lose_a_session_with_two_digests() -> (Stage, SessionId, impl Sized) {
    let mut stage = Stage::new(1, &[]);
    stop_and_copy(&mut stage, "backup").await;
    let routes = route_replicas(&stage);
    start_log(&mut stage).await;
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let (deposed, session) = write_unconfirmed(&stage, &routes, &notary, [9; 32], None).await;
    REPLICAS.iter().for_each(|replica| stage.cluster.kill(replica).unwrap());
    copy_folder(&stage.cluster.node(REPLICAS[deposed]).data_dir, &stage.cluster.path("deposed")).unwrap();

    roll_back(&stage, "backup", 0..3);
    isolate(&routes, None);
    start_log(&mut stage).await;
    let client = LogClient::connect(&stage.config.replicas, &notary);
    let receipt = client
        .append(&Entry::Commitment { session, digest: CONFIRMED }, Instant::now() + PATIENCE)
        .await
        .unwrap();
    drop(client);
    for replica in REPLICAS {
        let seen = stage.cluster.node(replica).data_dir.join("seen");
        until("it knows that to be confirmed", async || file_has(&seen, &receipt.checkpoint.root)).await;
    }
    restore(&mut stage, "backup-0").await;
    (stage, session, routes)
}

/// The digest of the session's commitment in the log.
async fn committed(stage: &Stage, session: SessionId) -> Option<[u8; 32]> {
    let operator = blindnotary_net::FleetDir::load(stage.cluster.dir()).unwrap().operator().unwrap();
    let client = LogClient::connect(&stage.config.replicas, &operator);
    match client.find(session, false, Instant::now() + PATIENCE).await.unwrap()? {
        (Entry::Recovered(recovered), _) => Some(recovered.lost.digest),
        (other, _) => panic!("{other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_digest_that_one_folder_saw_confirmed_comes_before_a_deposed_leaders() {
    let (stage, session, _routes) = lose_a_session_with_two_digests().await;
    assert_eq!(recover(&stage, "deposed lost-0").failed(1, "notary")["kind"], "conflict");
    assert_eq!(committed(&stage, session).await, Some(CONFIRMED));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_of_two_digests_is_taken_until_a_source_shows_which_was_confirmed() {
    let (stage, session, _routes) = lose_a_session_with_two_digests().await;
    // A power cut can take this file.
    fs::remove_file(stage.cluster.path("lost-0/seen")).unwrap();
    assert_eq!(recover(&stage, "deposed lost-0").json(1)["conflicts"], json!([session]));
    assert_eq!(committed(&stage, session).await, None);
    recover(&stage, "lost-0 lost-1").ok();
    assert_eq!(committed(&stage, session).await, Some(CONFIRMED));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_leaders_folder_alone_gives_no_commitment_that_lacks_an_attestation() {
    let (stage, session, _routes) = lose_a_session_with_two_digests().await;
    for line in ["deposed", "deposed --unconfirmed"] {
        recover(&stage, line).ok();
        assert_eq!(committed(&stage, session).await, None);
    }
    recover(&stage, "lost-0").ok();
    assert_eq!(committed(&stage, session).await.unwrap(), CONFIRMED, "the confirmed digest comes back");
}

/// A fleet whose log has lost the proof `page.proof`, which the folder `lost-0` holds and doesn't know to be confirmed.
async fn lose_a_proof_in_the_last_batches() -> (Stage, SessionId) {
    let mut stage = backed_up().await;
    let session = prove(&stage, "page.proof").await.session;
    restore(&mut stage, "backup-0").await;
    // A power cut can take this file. On a slow machine a snapshot may have covered the batches.
    fs::remove_file(stage.cluster.path("lost-0/seen")).ok();
    copy_folder(&stage.cluster.path("backup-0/entries"), &stage.cluster.path("lost-0/entries")).unwrap();
    let asked = recover(&stage, "lost-0");
    asked.refused(1, &session.to_string());
    assert_eq!((counts(&asked.json(1)), &asked.json(1)["unconfirmed"]), ([0, 0], &json!([session])));
    assert!(stage.kinds(session).is_empty());
    (stage, session)
}

#[tokio::test]
async fn an_unconfirmed_attestation_is_taken_from_its_proof() {
    let (stage, _) = lose_a_proof_in_the_last_batches().await;
    assert_eq!(counts(&recover(&stage, "lost-0 page.proof").ok()), [1, 1]);
    recover(&stage, "lost-0").ok();
}

#[tokio::test]
async fn an_unconfirmed_attestation_is_taken_with_its_commitment_if_the_operator_asks() {
    let (stage, session) = lose_a_proof_in_the_last_batches().await;
    recover(&stage, "lost-0 --unconfirmed").ok();
    assert_eq!(stage.kinds(session), ["recovered_commitment", "recovered_attestation"]);
    log(&stage, "check page.proof").ok();
}

/// The notary has signed two digests for one session. The first is in a folder that doesn't know it to be confirmed.
#[tokio::test]
#[should_panic(expected = "the confirmed digest comes back")]
async fn known_issue_an_unconfirmed_attestation_that_was_taken_keeps_the_confirmed_one_out() {
    let mut stage = backed_up().await;
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    stop_and_copy(&mut stage, "backup").await;
    let key = SigningKey::generate_strict(notary.identity());
    let mut session = None;
    for (digest, name) in [([9; 32], "false"), (CONFIRMED, "true")] {
        roll_back(&stage, "backup", 0..3);
        start_log(&mut stage).await;
        let mint = || SessionId::mint(WallClock::default().now_ms(), notary.certificate().node_id());
        let (client, session) =
            (LogClient::connect(&stage.config.replicas, &notary), *session.get_or_insert_with(mint));
        let registration = Entry::KeyRegistered(key.certificate().clone().into());
        for entry in [registration, Entry::Commitment { session, digest }, key.attest(session, digest)] {
            client.append(&entry, Instant::now() + PATIENCE).await.unwrap();
        }
        drop(client);
        stop_and_copy(&mut stage, name).await;
    }
    fs::remove_file(stage.cluster.path("false-0/seen")).ok();
    copy_folder(&stage.cluster.path("backup-0/entries"), &stage.cluster.path("false-0/entries")).unwrap();
    adopt_everywhere(&stage.cluster, &stage.cluster.path("backup-0"), &[]);
    start_log(&mut stage).await;

    assert_eq!(counts(&recover(&stage, "false-0 --unconfirmed").ok()), [1, 1]);
    recover(&stage, "true-0 --unconfirmed");
    assert_eq!(committed(&stage, session.unwrap()).await, Some(CONFIRMED), "the confirmed digest comes back");
}

/// Whether a retired replica's date still refuses a session, once that is recovered from a list that a replica kept.
///
/// The restored log has the retirement, and the list's own history has it unless it `is_forgotten`.
async fn is_refused_after_recovery_from_a_list(is_forgotten: bool, is_of_earlier_release: bool) -> bool {
    let mut stage = Stage::new(1, &[]);
    let retire = async |stage: &Stage| {
        run(stage, "enroll --dir . --role replica --seat 0 --name former").ok();
        run(stage, "revoke --dir . --name former --retired --offline").ok();
        until("it is published", async || run(stage, "revoke --dir . --publish").code == 0).await;
    };
    if !is_forgotten {
        retire(&stage).await;
    }
    stop_and_copy(&mut stage, "backup").await;
    let routes = route_replicas(&stage);
    start_log(&mut stage).await;
    let notary = Credentials::load(&stage.cluster.path("nodes/notary-0"), Role::Notary).unwrap();
    let (addresses, key) = (stage.config.replicas.clone(), SigningKey::generate(notary.identity()));
    let append = async |entry: Entry| {
        LogClient::connect(&addresses, &notary).append(&entry, Instant::now() + PATIENCE).await.unwrap();
    };
    append(Entry::KeyRegistered(key.certificate().clone().into())).await;
    let (deposed, session) = write_unconfirmed(&stage, &routes, &notary, [7; 32], Some(&key)).await;
    stage.cluster.kill(REPLICAS[deposed]).unwrap();
    append(Entry::KeyRetired { key_id: key.id() }).await;
    isolate(&routes, None);
    stage.cluster.restart(REPLICAS[deposed]).unwrap();
    stage.until_ready(REPLICAS[deposed]).await;
    lose_unnoticed(&mut stage, "backup").await;
    append(Entry::Commitment { session, digest: [7; 32] }).await;
    if is_forgotten {
        retire(&stage).await;
    }
    restore(&mut stage, "lost-0").await;

    // In place of a wait of hours before the session, the retirement is dated that much earlier.
    let trust = || Trust::from_json(&fs::read_to_string(stage.cluster.path("trust.json")).unwrap()).unwrap();
    let mut early = trust();
    early.retain_shut_out(&[].into());
    early.date_shut_out(&[early.revocations()[0].key].into(), session.time_ms() - 5 * 3_600_000);
    stage.write("trust.json", &early.to_json());
    let lists = format!("unnoticed-{deposed}/overwritten");
    for list in fs::read_dir(stage.cluster.path(&lists)).unwrap().flatten().filter(|_| is_of_earlier_release)
    {
        // Such a list has only its first record.
        let bytes = fs::read(list.path()).unwrap();
        fs::write(list.path(), &bytes[..12 + u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize])
            .unwrap();
    }
    let recovered = recover(&stage, &format!("{lists} --unconfirmed"));
    if is_of_earlier_release {
        recovered.refused(1, &session.to_string());
        assert_eq!(recovered.json(1)["undated"], json!([session]));
    } else {
        recovered.ok();
    }
    assert_eq!(stage.kinds(session), ["commitment", "recovered_attestation"]);
    trust().allow_for(session, |_| true)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_list_whose_history_lacked_a_retirement_moves_that_replicas_date() {
    assert!(!is_refused_after_recovery_from_a_list(true, false).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_list_whose_history_knew_of_a_retirement_leaves_that_replicas_date() {
    assert!(is_refused_after_recovery_from_a_list(false, false).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_releases_list_moves_no_date_and_names_the_proofs_that_a_date_may_refuse() {
    assert!(is_refused_after_recovery_from_a_list(true, true).await);
}

/// Without its snapshot, a folder can't tell who signed either.
#[tokio::test]
async fn a_source_without_signers_asks_for_no_proof_that_was_named_or_that_no_date_refuses() {
    let mut stage = backed_up().await;
    let session = prove(&stage, "page.proof").await.session;
    restore(&mut stage, "backup-0").await;
    fs::write(stage.cluster.path("lost-0/entries/snapshot"), "torn").unwrap();
    let undated = |stage: &Stage, line: &str| recover(stage, line).json(1)["undated"].take();
    assert_eq!(undated(&stage, "lost-0 --unconfirmed"), json!([]));

    // Such a folder leaves the date of a later roster as it is.
    let mut trust = Trust::from_json(&fs::read_to_string(stage.cluster.path("trust.json")).unwrap()).unwrap();
    trust.note_roster(blindnotary_trust::Roster::draw(1), session.time_ms() - 5 * 3_600_000);
    stage.write("trust.json", &trust.to_json());
    assert_eq!(undated(&stage, "lost-0 --unconfirmed"), json!([session]));
    assert_eq!(undated(&stage, "lost-0 page.proof --unconfirmed"), json!([]));
}
