//! Restores into other seats or onto other hosts, after which the earlier history must not go on.

mod rig;

use std::fs;

use rig::{NOTARY, Ran, Stage, on_replica, until};

const FIRST: [&str; 3] = ["replica-0", "replica-1", "replica-2"];
const ADDED: [&str; 2] = ["replica-3", "replica-4"];

fn run(stage: &Stage, line: &str) -> Ran {
    stage.run(&Vec::from_iter(line.split(' ')))
}

/// A fleet that has stopped, with the proof `first.proof` and a backup in `copy`.
async fn stopped() -> Stage {
    let mut stage = Stage::new(1, &[]);
    fs::write(stage.cluster.path("first.proof"), stage.proved().await.proof).unwrap();
    until("a backup", async || run(&stage, "log backup copy --config client.toml").code == 0).await;
    [NOTARY].iter().chain(&FIRST).for_each(|name| stage.cluster.kill(name).unwrap());
    stage
}

/// Enrolls a host for `seat`, which has no data folder and doesn't run.
fn add_host(stage: &mut Stage, name: &str, seat: u8) {
    stage.cluster.add_replica(name, seat).unwrap();
    stage.cluster.kill(name).unwrap();
}

fn hand_out_key(stage: &Stage, roster: &serde_json::Value, seat: usize) {
    let host = stage.cluster.node(FIRST[seat]).config().parent().unwrap().to_owned();
    for file in fs::read_dir(stage.cluster.path(&format!("rosters/{roster}/seat-{seat}"))).unwrap() {
        let file = file.unwrap();
        fs::copy(file.path(), host.join(file.file_name())).unwrap();
    }
}

/// Makes the next roster, and gives the first hosts that stay their keys.
fn reseat(stage: &mut Stage, count: u8) {
    let roster = run(stage, &format!("log seats {count} --dir . --offline")).ok()["roster"].take();
    (0..FIRST.len().min(count.into())).for_each(|seat| hand_out_key(stage, &roster, seat));
    (3..count).zip(ADDED).for_each(|(seat, name)| add_host(stage, name, seat));
}

/// Puts the copy on these hosts, and asks the root to sign for them.
fn restore(stage: &Stage, hosts: &[&str]) -> Ran {
    for name in hosts {
        let node = stage.cluster.node(name);
        testbed::copy_folder(&stage.cluster.path("copy"), &node.data_dir).unwrap();
        on_replica(&stage.cluster, node, "--describe", &format!("{name}.json")).ok();
    }
    run(stage, &format!("restore --dir . {}.json", hosts.join(".json ")))
}

fn adopt(stage: &Stage, hosts: &[&str]) {
    for name in hosts {
        on_replica(&stage.cluster, stage.cluster.node(name), "--adopt", "epochs/1.toml").ok();
    }
}

/// The command exits with 1 if the host has a key of another roster too.
fn retire(stage: &Stage, name: &str) {
    run(stage, &format!("revoke --dir . --name {name} --retired --offline"));
}

/// Starts the hosts, gives up the seats that have none, and finds the first proof.
async fn resume(stage: &mut Stage, hosts: &[&str], gone: &str) {
    hosts.iter().for_each(|name| stage.cluster.restart(name).unwrap());
    if !gone.is_empty() {
        let line = format!("log declare-gone --dir . {gone}");
        until("the word is taken", async || run(stage, &line).code == 0).await;
    }
    until("the proof is found", async || run(stage, "log check first.proof --config client.toml").code == 0)
        .await;
}

#[tokio::test]
async fn a_restore_into_more_seats_needs_a_majority_of_the_earlier_ones_too() {
    let mut stage = stopped().await;
    reseat(&mut stage, 5);
    restore(&stage, &["replica-2", "replica-3", "replica-4"]).refused(1, "replica-0, replica-1. For 1 more");
    let hosts = ["replica-1", "replica-2", "replica-3", "replica-4"];
    assert_eq!(restore(&stage, &hosts).ok()["epoch"], 1, "the refusal used no number");
    adopt(&stage, &hosts);
    resume(&mut stage, &[&FIRST[..], &ADDED].concat(), "").await;
}

#[tokio::test]
async fn a_retired_key_counts_for_its_seat() {
    let mut stage = stopped().await;
    reseat(&mut stage, 5);
    retire(&stage, "replica-0");
    let hosts = ["replica-2", "replica-3", "replica-4"];
    restore(&stage, &hosts).ok();
    adopt(&stage, &hosts);
    resume(&mut stage, &hosts, "--seat 0 --seat 1").await;
}

#[tokio::test]
async fn a_restore_into_fewer_seats_waits_until_those_that_leave_are_no_quorum() {
    let mut stage = stopped().await;
    reseat(&mut stage, 1);
    restore(&stage, &FIRST[..1]).refused(1, "replica-1, replica-2");
    retire(&stage, "replica-2");
    restore(&stage, &FIRST[..1]).ok();
    adopt(&stage, &FIRST[..1]);
    resume(&mut stage, &FIRST[..1], "").await;
}

#[tokio::test]
async fn a_log_that_lost_every_host_is_restored_once_most_of_their_keys_are_retired() {
    let mut stage = stopped().await;
    let heirs = ["heir-0", "heir-1", "heir-2"];
    (0..).zip(heirs).for_each(|(seat, name)| add_host(&mut stage, name, seat));
    restore(&stage, &heirs).refused(1, "For 2 more");
    retire(&stage, "replica-0");
    restore(&stage, &heirs).refused(1, "replica-1, replica-2. For 1 more");
    retire(&stage, "replica-1");
    restore(&stage, &heirs).ok();
}

/// The log may have gone on in a roster of which the copy knows nothing.
#[tokio::test]
async fn a_roster_between_the_copys_and_the_restores_must_lose_its_quorum_too() {
    let mut stage = stopped().await;
    reseat(&mut stage, 5);
    reseat(&mut stage, 3);
    restore(&stage, &FIRST[..2]).refused(1, "replica-3, replica-4, seat-2-roster-1");
    restore(&stage, &FIRST).ok();
}

/// The hosts erase their first keys when the first restore begins, and nobody retires those.
#[tokio::test]
async fn a_roster_from_before_the_copys_holds_up_no_restore() {
    let mut stage = stopped().await;
    reseat(&mut stage, 2);
    restore(&stage, &FIRST[..2]).ok();
    adopt(&stage, &FIRST[..2]);
    resume(&mut stage, &FIRST[..2], "").await;
    fs::remove_dir_all(stage.cluster.path("copy")).unwrap();
    until("a backup", async || run(&stage, "log backup copy --config client.toml").code == 0).await;
    for name in &FIRST[..2] {
        let key = stage.cluster.node(name).config().with_file_name("identity.key");
        until("the first key is erased", async || !key.exists()).await;
    }
    FIRST[..2].iter().for_each(|name| stage.cluster.kill(name).unwrap());
    assert_eq!(restore(&stage, &FIRST[..2]).ok()["epoch"], 2);
}

/// The plan in such a folder names the restore's roster, though the earlier one may still sign.
#[tokio::test]
async fn a_copy_that_adopted_a_restore_which_never_began_hides_no_roster() {
    let mut stage = stopped().await;
    reseat(&mut stage, 5);
    restore(&stage, &["replica-1", "replica-2", "replica-3"]).ok();
    adopt(&stage, &["replica-3"]);
    testbed::copy_folder(&stage.cluster.node("replica-3").data_dir, &stage.cluster.path("copy")).unwrap();
    restore(&stage, &["replica-2", "replica-3", "replica-4"]).refused(1, "replica-0, replica-1");
}

#[tokio::test]
async fn no_seat_is_declared_gone_beside_a_signed_restore_until_that_is_given_up() {
    let mut stage = stopped().await;
    let own = stage.cluster.node(FIRST[1]).data_dir.clone();
    testbed::copy_folder(&own, &own.with_extension("own")).unwrap();
    restore(&stage, &FIRST[1..]).ok();
    adopt(&stage, &FIRST[2..]);
    testbed::copy_folder(&own.with_extension("own"), &own).unwrap();
    FIRST[..2].iter().for_each(|name| stage.cluster.restart(name).unwrap());
    for name in &FIRST[..2] {
        until("it waits", async || stage.get(name, "/readyz").contains("waits for seat 2,")).await;
    }
    let declare = |stage: &Stage, flags: &str| run(stage, &format!("log declare-gone --dir . {flags}"));
    for flags in ["--seat 2", "--seat 2 --describe", "--seat 2 --abandon 2"] {
        declare(&stage, flags).refused(1, "pass --abandon 1");
    }
    stage.write("gone.json", &declare(&stage, "--seat 2 --describe --abandon 1").ok().to_string());
    declare(&stage, "--sign gone.json").refused(1, "epoch 1 has been signed");
    stage.write("word.json", &declare(&stage, "--sign gone.json --abandon 1").ok().to_string());
    declare(&stage, "--deliver word.json").refused(1, "epoch 1 has been signed");

    stage.cluster.restart(FIRST[2]).unwrap();
    until("it pledges", async || stage.get(FIRST[2], "/readyz").contains("adopt the same epoch")).await;
    declare(&stage, "--deliver word.json --abandon 1").refused(1, "seat 2 has adopted epoch 1");
    stage.cluster.kill(FIRST[2]).unwrap();
    resume(&mut stage, &[], "--seat 2 --abandon 1").await;
}

/// A stopped log of one seat. Its folder is described there and on two added seats, which adopt the restore.
async fn one_seat_restored_into_three() -> Stage {
    let mut stage = stopped().await;
    reseat(&mut stage, 1);
    FIRST[1..].iter().for_each(|name| retire(&stage, name));
    restore(&stage, &FIRST[..1]).ok();
    adopt(&stage, &FIRST[..1]);
    resume(&mut stage, &FIRST[..1], "").await;
    stage.cluster.kill(FIRST[0]).unwrap();
    testbed::copy_folder(&stage.cluster.node(FIRST[0]).data_dir, &stage.cluster.path("copy")).unwrap();

    let roster = run(&stage, "log seats 3 --dir . --offline").ok()["roster"].take();
    hand_out_key(&stage, &roster, 0);
    (1..).zip(ADDED).for_each(|(seat, name)| add_host(&mut stage, name, seat));
    ["seat-1-roster-2", "seat-2-roster-2"].iter().for_each(|name| retire(&stage, name));
    restore(&stage, &[FIRST[0], ADDED[0], ADDED[1]]).ok();
    for name in ADDED {
        on_replica(&stage.cluster, stage.cluster.node(name), "--adopt", "epochs/2.toml").ok();
    }
    stage
}

/// The added seats can begin the epoch by themselves, which would drop whatever the first had confirmed meanwhile.
#[tokio::test]
async fn a_described_host_starts_only_once_it_has_adopted() {
    let mut stage = one_seat_restored_into_three().await;
    let node = stage.cluster.node(FIRST[0]).clone();
    stage.cluster.restart(FIRST[0]).unwrap();
    until("it is refused", async || {
        assert!(!node.is_ready(), "the earlier history goes on");
        stage.log_of(FIRST[0]).contains("was described for a restore")
    })
    .await;
    stage.cluster.wait_for_exit(FIRST[0]).unwrap();

    on_replica(&stage.cluster, &node, "--adopt", "epochs/2.toml").ok();
    resume(&mut stage, &[FIRST[0], ADDED[0], ADDED[1]], "").await;
}

#[tokio::test]
async fn a_restore_that_is_given_up_leaves_the_earlier_log_and_a_folder_that_cannot_adopt() {
    let mut stage = one_seat_restored_into_three().await;
    let node = stage.cluster.node(FIRST[0]).clone();
    ADDED.iter().for_each(|name| fs::remove_dir_all(&stage.cluster.node(name).data_dir).unwrap());
    fs::remove_file(node.data_dir.join("nonce")).unwrap();
    on_replica(&stage.cluster, &node, "--adopt", "epochs/2.toml").refused(1, "signed for other folders");
    resume(&mut stage, &FIRST[..1], "").await;
}

#[tokio::test]
async fn a_host_that_has_erased_its_earlier_key_still_counts_for_that_key() {
    let mut stage = stopped().await;
    reseat(&mut stage, 5);
    for name in FIRST {
        fs::remove_file(stage.cluster.node(name).config().with_file_name("identity.key")).unwrap();
    }
    restore(&stage, &["replica-2", "replica-3", "replica-4"]).refused(1, "replica-0, replica-1. For 1 more");
    restore(&stage, &[&FIRST[..], &ADDED].concat()).ok();
}

#[tokio::test]
async fn a_change_of_seats_needs_every_certificate_and_leaves_no_key_of_a_run_that_was_cut_off() {
    let stage = stopped().await;
    let (damaged, abandoned) = (
        stage.cluster.path("certificates/replica-2.cert"),
        stage.cluster.path("rosters/1/seat-0/roster-1-0.key"),
    );
    let sound = fs::read(&damaged).unwrap();
    fs::write(&damaged, &sound[..10]).unwrap();
    run(&stage, "log seats 5 --dir . --offline").refused(1, "replica-2.cert");
    fs::write(damaged, sound).unwrap();
    blindnotary_net::disk::write_key(&abandoned, &blindnotary_trust::SecretKey::generate()).unwrap();
    run(&stage, "log seats 5 --dir . --offline").ok();
    assert_eq!((abandoned.exists(), fs::read_dir(abandoned.parent().unwrap()).unwrap().count()), (false, 2));
}
