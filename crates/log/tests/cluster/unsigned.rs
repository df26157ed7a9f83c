//! Logs that release 0.4.0 restored, with no record from the root, and the folders from before that.

use std::fs;

use blindnotary_trust::{Attestation, canonical};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    harness::{Cluster, until},
    histories::{ENDED, assert_waits, await_halt, mount},
    restore::{backed_up_log, power_cut, restore},
};

/// The times at which the seats adopted a copy, for two restores.
const FIRST_MS: u64 = 1_700_000_000_000;
const SECOND_MS: u64 = FIRST_MS + 60_000;

fn tokens(adopted_ms: u64) -> Vec<(u8, u64)> {
    Vec::from_iter((0..3).map(|seat| (seat, adopted_ms << 20)))
}

/// Gives a stopped seat's folder the label that release 0.4.0 wrote after a restore with these tokens.
fn label_as_restored(cluster: &Cluster, seat: usize, tokens: &[(u8, u64)]) {
    let root = cluster.root.key();
    let tokens = Vec::from_iter(tokens.iter().map(|&(seat, token)| [seat.into(), token]));
    let label = format!(
        "version = 3\nroot = \"{root}\"\nid = {seat}\n[history.restored]\ncopy = 7\ntokens = {tokens:?}\n"
    );
    fs::write(cluster.nodes[seat].config.data_dir.join("replica.toml"), label).unwrap();
}

/// A history as that release stored it outside a label.
fn record(history: impl serde::Serialize) -> Vec<u8> {
    let body = canonical::encode(&history);
    [&(body.len() as u32).to_le_bytes()[..], &xxh3_64(&body).to_le_bytes(), &body].concat()
}

/// Leaves the note of that release's `--adopt` beside a seat's key.
fn note_adoption(cluster: &Cluster, seat: usize, adopted_ms: u64) {
    let config = &cluster.nodes[seat].config;
    let place = config.data_dir.canonicalize().unwrap();
    let name = format!("adopted-{:016x}", xxh3_64(place.as_os_str().as_encoded_bytes()));
    fs::write(config.credentials.join(name), record((1u8, 7u64, adopted_ms << 20))).unwrap();
}

/// A stopped log of three that was restored at [`SECOND_MS`], and all that it holds. Its earlier folders are kept as
/// `lost`, and come from a restore themselves if `was_restored_before`.
async fn restored_log(was_restored_before: bool) -> (Cluster, Vec<Attestation>) {
    let (mut cluster, kept) = backed_up_log(3).await;
    cluster.await_leader().await;
    power_cut(&mut cluster, |cluster| {
        for (seat, folder) in cluster.nodes.iter().map(|node| &node.config.data_dir).enumerate() {
            was_restored_before.then(|| label_as_restored(cluster, seat, &tokens(FIRST_MS)));
            testbed::copy_folder(folder, &folder.with_extension("lost")).unwrap();
            label_as_restored(cluster, seat, &tokens(SECOND_MS));
        }
    });
    let issued = [kept, cluster.notary().await.issue(1).await].concat();
    cluster.verify(&issued).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    (cluster, issued)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_that_the_last_release_restored_serves_unless_that_had_ended_it() {
    let (mut cluster, kept) = backed_up_log(3).await;
    cluster.await_leader().await;
    power_cut(&mut cluster, |cluster| {
        label_as_restored(cluster, 1, &[(1, 5), (2, 6)]);
        label_as_restored(cluster, 2, &[(0, 4), (2, 6)]);
    });
    // Seat 0 took part in that restore, and its folder is from before.
    cluster.declare_gone(&[0]).await;
    let issued = [kept, cluster.notary().await.issue(1).await].concat();
    cluster.verify(&issued).await;
    assert!(cluster.nodes[0].config.data_dir.join("forked").exists(), "the first history took part");

    power_cut(&mut cluster, |cluster| {
        cluster.nodes.iter().for_each(|node| fs::write(node.config.data_dir.join("superseded"), "").unwrap());
    });
    await_halt(&cluster, 3, ENDED).await;
    cluster.back_up(1);
    restore(&mut cluster, 1, 0..3).await;
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volumes_that_return_to_the_hosts_of_an_unsigned_restore_wait() {
    for was_restored_before in [false, true] {
        let (mut cluster, issued) = restored_log(was_restored_before).await;
        power_cut(&mut cluster, |cluster| {
            (0..3).for_each(|seat| note_adoption(cluster, seat, SECOND_MS));
            mount(cluster, 3, "restored", Some("lost"));
        });
        assert_waits(&cluster).await;
        await_halt(&cluster, 3, "from before this host's last --adopt").await;
        assert!(cluster.survey().await.waiting_advice().is_none());
        power_cut(&mut cluster, |cluster| mount(cluster, 3, "lost", Some("restored")));
        cluster.verify(&issued).await;
    }
}

/// One host adopted a copy by mistake, and has its own folder back. The root's restores take no notice of such notes.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_note_of_an_unsigned_restore_that_never_began_holds_nothing_up() {
    let (mut cluster, issued) = backed_up_log(3).await;
    cluster.await_leader().await;
    cluster.crash(0);
    note_adoption(&cluster, 0, FIRST_MS);
    cluster.boot(0);
    cluster.await_leader().await;
    // Its receipt shows that the seat's swap is committed.
    let issued = [issued, cluster.notary().await.issue(1).await].concat();
    cluster.verify(&issued).await;
    power_cut(&mut cluster, |_| ());
    cluster.verify(&issued).await;

    (0..3).for_each(|seat| note_adoption(&cluster, seat, SECOND_MS));
    cluster.back_up(1);
    restore(&mut cluster, 1, 0..3).await;
    cluster.verify(&issued).await;
}

/// Two whole hosts are back, so no note tells on them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hosts_from_before_an_unsigned_restore_ask_for_no_word_against_it() {
    for was_restored_before in [false, true] {
        let (mut cluster, _) = restored_log(was_restored_before).await;
        power_cut(&mut cluster, |cluster| mount(cluster, 2, "restored", Some("lost")));
        await_halt(&cluster, 2, ENDED).await;
        until("neither asks for the word", async || {
            let survey = cluster.survey().await;
            (survey.needs().filter(|needs| needs.seat < 2 && needs.missing.is_empty()).count() == 2)
                .then_some(())
        })
        .await;
    }
}

/// All three earlier hosts serve, and then the third seat's restored folder comes back.
async fn earlier_hosts_meet_a_restored_replica() -> (Cluster, Vec<Attestation>) {
    let (mut cluster, issued) = restored_log(true).await;
    power_cut(&mut cluster, |cluster| mount(cluster, 3, "restored", Some("lost")));
    cluster.await_leader().await;
    cluster.crash(2);
    let third = cluster.nodes[2].config.data_dir.clone();
    testbed::copy_folder(&third.with_extension("restored"), &third).unwrap();
    cluster.boot(2);
    until("it runs", async || cluster.state(2).await).await;
    (cluster, issued)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn hosts_from_before_an_unsigned_restore_displace_none_of_its_folders() {
    let (mut cluster, issued) = earlier_hosts_meet_a_restored_replica().await;
    await_halt(&cluster, 2, ENDED).await;
    assert_waits(&cluster).await;
    assert!(!cluster.nodes[2].config.data_dir.join("forked").exists(), "the restored history gave way");
    cluster.back_up(2);
    restore(&mut cluster, 2, 0..3).await;
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_hosts_that_serve_stop_for_good_when_they_hear_of_an_unsigned_restore() {
    let (mut cluster, issued) = earlier_hosts_meet_a_restored_replica().await;
    await_halt(&cluster, 2, ENDED).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    await_halt(&cluster, 2, ENDED).await;
    power_cut(&mut cluster, |cluster| mount(cluster, 2, "lost", Some("restored")));
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_from_before_an_unsigned_restore_stops_none_of_its_replicas() {
    let (mut cluster, issued) = restored_log(true).await;
    power_cut(&mut cluster, |_| ());
    cluster.await_leader().await;
    cluster.crash(0);
    mount(&cluster, 1, "restored", Some("lost"));
    cluster.boot(0);
    cluster.verify(&[issued, cluster.notary().await.issue(1).await].concat()).await;
    assert!(cluster.nodes[0].config.data_dir.join("forked").exists());
}

/// The restored folders were put back with `cp`, which left the file of the earlier ones.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_file_that_ended_an_earlier_history_does_not_end_the_one_that_it_names() {
    let (mut cluster, issued) = restored_log(false).await;
    power_cut(&mut cluster, |cluster| {
        let heard = record((2u8, 7u64, tokens(SECOND_MS)));
        cluster
            .nodes
            .iter()
            .for_each(|node| fs::write(node.config.data_dir.join("superseded"), &heard).unwrap());
    });
    cluster.verify(&issued).await;
    power_cut(&mut cluster, |cluster| {
        (0..3).for_each(|seat| label_as_restored(cluster, seat, &tokens(FIRST_MS)));
    });
    await_halt(&cluster, 3, ENDED).await;
}
