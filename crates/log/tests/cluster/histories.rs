//! Folders and hosts of a history that a restore has ended come back, and meet the restored one or don't.

use std::{fs, time::Duration};

use blindnotary_log::ReplicaError;
use blindnotary_log_client::{EpochMemory, LogClient, Reader, State, Survey};
use blindnotary_log_tools::Description;
use blindnotary_trust::{Attestation, Epoch, EpochStart, Root, SecretKey};
use testbed::copy_folder;

use crate::{
    harness::{Cluster, a_while, deadline, until},
    peers::stand_in,
    remembered::{archive, remind_until},
    restore::{
        adopt, adopt_as, backed_up_log, is_kept_aside, power_cut, put_backup, restore, run_ahead, sign,
        sign_for,
    },
};

/// Takes away the folders of the first `seats` under the name `out`, and puts those named `back` in their place.
pub fn mount(cluster: &Cluster, seats: usize, out: &str, back: Option<&str>) {
    for folder in cluster.nodes[..seats].iter().map(|node| &node.config.data_dir) {
        fs::rename(folder, folder.with_extension(out)).unwrap();
        back.inspect(|back| fs::rename(folder.with_extension(back), folder).unwrap());
    }
}

/// As if each replica's key had been installed on another host, which has seen no epoch.
fn change_hosts(cluster: &Cluster) {
    cluster.nodes.iter().for_each(|node| _ = fs::remove_dir_all(node.config.credentials.join("epochs")));
}

pub async fn assert_waits(cluster: &Cluster) {
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    assert!(log.ready(a_while()).await.is_err(), "a history that has ended went on");
}

/// A log that has lost the folders of the first `seats` and been restored, and all that it has confirmed and kept.
async fn restored_without(seats: usize) -> (Cluster, Vec<Attestation>) {
    let (mut cluster, kept) = backed_up_log(5).await;
    cluster.await_leader().await;
    (0..5).for_each(|seat| cluster.crash(seat));
    mount(&cluster, seats, "lost", None);
    restore(&mut cluster, 0, 0..5).await;
    let issued = [kept, cluster.notary().await.issue(2).await].concat();
    cluster.verify(&issued).await;
    (cluster, issued)
}

/// Stops every replica, and starts the first `seats` on the folders that they had lost.
fn bring_back(cluster: &mut Cluster, seats: usize) {
    (0..5).for_each(|seat| cluster.crash(seat));
    mount(cluster, seats, "restored", Some("lost"));
    (0..seats).for_each(|seat| cluster.boot(seat));
}

/// Waits until each of the first `seats` has stopped serving, and says this in `/readyz`.
pub async fn await_halt(cluster: &Cluster, seats: usize, why: &str) {
    for seat in 0..seats {
        until("it says why it waits", async || {
            cluster.state(seat).await.filter(|state| *state == State::Recovering)?;
            let address = cluster.nodes[seat].config.http?;
            let reply = testbed::http_get(address, "/readyz", Duration::from_secs(60)).ok()?;
            String::from_utf8_lossy(&reply).contains(why).then_some(())
        })
        .await;
    }
}

pub const ENDED: &str = "a later restore has ended this folder's history";

/// Three volumes drop away, the log is restored without them, and a reboot mounts them again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn original_folders_that_return_after_a_restore_do_not_undo_it() {
    for was_restored_before in [false, true] {
        let (mut cluster, kept) = backed_up_log(5).await;
        if was_restored_before {
            restore(&mut cluster, 0, 0..5).await;
        }
        run_ahead(&mut cluster).await;
        (0..5).for_each(|seat| cluster.crash(seat));
        mount(&cluster, 3, "lost", None);
        restore(&mut cluster, 0, 0..5).await;
        let issued = [kept, cluster.notary().await.issue(2).await].concat();
        cluster.verify(&issued).await;

        power_cut(&mut cluster, |cluster| {
            change_hosts(cluster);
            mount(cluster, 3, "restored", Some("lost"));
        });
        assert_waits(&cluster).await;
        await_halt(&cluster, 3, ENDED).await;
        power_cut(&mut cluster, |cluster| mount(cluster, 3, "lost", Some("restored")));
        cluster.verify(&issued).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volumes_that_return_to_the_hosts_of_a_restore_wait_though_no_restored_replica_runs() {
    for seats in [4, 5] {
        let (mut cluster, issued) = restored_without(seats).await;
        bring_back(&mut cluster, seats);
        assert_waits(&cluster).await;
        await_halt(&cluster, seats, ENDED).await;
        power_cut(&mut cluster, |cluster| mount(cluster, seats, "lost", Some("restored")));
        cluster.verify(&issued).await;
    }
}

/// Each restored volume is attached to a new host, which then gets an earlier one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_remembers_an_epoch_that_only_its_data_folder_had_seen() {
    let (mut cluster, _) = restored_without(5).await;
    power_cut(&mut cluster, |cluster| change_hosts(cluster));
    cluster.await_leader().await;
    bring_back(&mut cluster, 5);
    assert_waits(&cluster).await;
    await_halt(&cluster, 5, ENDED).await;
}

fn refusal(outcome: Result<Description, ReplicaError>) -> String {
    match outcome {
        Err(ReplicaError::Epoch(why)) => why,
        other => panic!("{other:?}"),
    }
}

/// No host remembers the restore, and the operator uses its file again, with copies from each of its steps.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_epochs_file_works_once_even_on_hosts_that_remember_nothing() {
    let (mut cluster, kept) = backed_up_log(3).await;
    let folders = Vec::from_iter(cluster.nodes.iter().map(|node| node.config.data_dir.clone()));
    let keep = |name| folders.iter().for_each(|it| copy_folder(it, &it.with_extension(name)).unwrap());
    (0..3).for_each(|seat| cluster.crash(seat));
    put_backup(&cluster, 0, 0..3);
    keep("plain");
    let epoch = sign_for(&cluster, 0..3).await;
    keep("described");
    for seat in 0..3 {
        blindnotary_log_tools::describe(&cluster.nodes[seat].config).await.unwrap();
        adopt_as(&cluster, seat, &epoch).await.expect("to describe a folder again does no harm");
    }
    keep("adopted");
    (0..3).for_each(|seat| cluster.boot(seat));
    let issued = [kept, cluster.notary().await.issue(1).await].concat();
    (0..3).for_each(|seat| cluster.crash(seat));
    assert!(folders.iter().all(|folder| !folder.join("nonce").exists()));
    keep("restored");
    for step in ["plain", "described", "adopted"] {
        change_hosts(&cluster);
        for (seat, folder) in folders.iter().enumerate() {
            copy_folder(&folder.with_extension(step), folder).unwrap();
            assert!(refusal(adopt_as(&cluster, seat, &epoch).await).contains("signed for other folders"));
        }
    }
    power_cut(&mut cluster, |cluster| mount(cluster, 3, "refused", Some("restored")));
    cluster.verify(&issued).await;
}

/// The fifth seat might know of a restore. The word that it is gone comes from an operator, who does.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn four_earlier_hosts_that_hear_nothing_of_a_restore_wait_and_four_restored_ones_can_go_on() {
    let (mut cluster, issued) = restored_without(4).await;
    let operator = EpochMemory::from(cluster.root.key());
    Reader::up_to_date(&cluster.addresses, &operator).await.unwrap();
    (0..5).for_each(|seat| cluster.crash(seat));
    change_hosts(&cluster);
    bring_back(&mut cluster, 4);
    cluster.sign_gone(&[4]).await;
    assert_waits(&cluster).await;
    Survey::take(&cluster.addresses[..4], &operator, Duration::from_secs(30)).await;
    await_halt(&cluster, 4, ENDED).await;

    (0..4).for_each(|seat| cluster.crash(seat));
    mount(&cluster, 4, "lost", Some("restored"));
    (0..4).for_each(|seat| cluster.boot(seat));
    cluster.declare_gone(&[4]).await;
    cluster.verify(&issued).await;
}

/// Every host from before the restore is back, so they serve until someone tells them.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_caller_that_has_seen_a_restore_believes_no_earlier_host_and_stops_them_for_good() {
    let (mut cluster, issued) = restored_without(5).await;
    let last = issued.last().unwrap();
    let (root, state) = (cluster.root.key(), cluster.path("caller"));
    let memory = || EpochMemory::open(root, [state.clone()]);
    let found =
        LogClient::anonymous(&cluster.addresses, memory()).attestation(last.session, deadline()).await;
    assert_eq!(found.unwrap().unwrap().entry(), last.entry());

    (0..5).for_each(|seat| cluster.crash(seat));
    change_hosts(&cluster);
    bring_back(&mut cluster, 5);
    let leader = cluster.await_leader().await;
    let refusal = Reader::new(&cluster.addresses[leader], memory()).heads().await.unwrap_err().to_string();
    assert!(refusal.contains("is in epoch 0 of the log, and a restore has since begun epoch 1"), "{refusal}");
    await_halt(&cluster, 5, ENDED).await;
    let log = LogClient::anonymous(&cluster.addresses, memory());
    assert!(log.attestation(last.session, a_while()).await.is_err());
    drop(log);

    // One that remembers is enough.
    power_cut(&mut cluster, |cluster| {
        change_hosts(cluster);
        cluster.nodes[1..]
            .iter()
            .for_each(|node| fs::remove_dir_all(node.config.data_dir.join("epochs")).unwrap());
    });
    await_halt(&cluster, 5, ENDED).await;
    power_cut(&mut cluster, |cluster| mount(cluster, 5, "lost", Some("restored")));
    cluster.verify(&issued).await;
    assert!(Reader::up_to_date(&cluster.addresses, memory()).await.is_ok());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_notary_logs_nothing_with_earlier_hosts_and_goes_on_with_the_restored_ones() {
    let (mut cluster, issued) = restored_without(5).await;
    let notary = cluster.notary().await;
    (0..5).for_each(|seat| cluster.crash(seat));
    change_hosts(&cluster);
    bring_back(&mut cluster, 5);
    notary.expect_halt().await;
    await_halt(&cluster, 5, ENDED).await;
    power_cut(&mut cluster, |cluster| mount(cluster, 5, "lost", Some("restored")));
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_hosts_stop_at_an_archiver_that_knows_of_the_restore_only_from_its_archive() {
    let (mut cluster, _) = restored_without(5).await;
    archive(&cluster).await;
    (0..5).for_each(|seat| cluster.crash(seat));
    change_hosts(&cluster);
    bring_back(&mut cluster, 5);
    cluster.await_leader().await;
    remind_until(&cluster, await_halt(&cluster, 5, ENDED)).await;
}

/// Nothing that runs has seen the restore, and every seat has answered.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a confirmed attestation is lost")]
async fn known_issue_all_earlier_hosts_serve_a_caller_that_has_never_seen_the_restore() {
    let (mut cluster, issued) = restored_without(5).await;
    (0..5).for_each(|seat| cluster.crash(seat));
    change_hosts(&cluster);
    bring_back(&mut cluster, 5);
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    let found = log.attestation(issued.last().unwrap().session, deadline()).await;
    assert!(!matches!(found, Ok(None)), "a confirmed attestation is lost");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn earlier_hosts_that_serve_stop_at_one_restored_replica_and_the_root_can_keep_their_history() {
    let (mut cluster, _) = restored_without(5).await;
    (0..5).for_each(|seat| cluster.crash(seat));
    change_hosts(&cluster);
    bring_back(&mut cluster, 5);
    let issued = cluster.notary().await.issue(2).await;
    cluster.verify(&issued).await;
    cluster.crash(4);
    let fifth = cluster.nodes[4].config.data_dir.clone();
    copy_folder(&fifth.with_extension("restored"), &fifth).unwrap();
    cluster.boot(4);
    await_halt(&cluster, 4, ENDED).await;
    assert!(!fifth.join("forked").exists(), "the restored history gave way");

    cluster.back_up(0);
    adopt(&mut cluster, 0, 0..4).await;
    (0..5).for_each(|seat| cluster.boot(seat));
    cluster.verify(&issued).await;
    assert!(fifth.join("forked").exists());
}

/// The stray's epoch was signed by a clock that was two hours ahead, and no other host has heard of it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_from_an_abandoned_restore_is_turned_away_by_the_one_that_followed() {
    let (mut cluster, kept) = backed_up_log(5).await;
    cluster.nodes.iter().for_each(|node| node.skew.store(7_200_000, std::sync::atomic::Ordering::Relaxed));
    restore(&mut cluster, 0, 0..5).await;
    let abandoned = cluster.notary().await.issue(1).await;
    cluster.verify(&abandoned).await;
    cluster.back_up(4);
    (0..4).for_each(|seat| cluster.crash(seat));
    cluster.nodes.iter().for_each(|node| node.skew.store(0, std::sync::atomic::Ordering::Relaxed));
    change_hosts(&cluster);
    restore(&mut cluster, 0, 0..5).await;
    let notary = cluster.notary().await;
    cluster.await_leader().await;
    cluster.roll_back(4);
    change_hosts(&cluster);
    cluster.boot(4);
    until("the stray gives way", async || is_kept_aside(&cluster, 4, &abandoned[0]).then_some(())).await;
    cluster.verify(&[kept, notary.issue(1).await].concat()).await;
}

/// Two seats of five adopt an epoch, and the operator thinks better of it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_epoch_that_never_began_stops_no_replica_and_no_caller() {
    let (mut cluster, kept) = backed_up_log(5).await;
    let notary = cluster.notary().await;
    let issued = [kept, notary.issue(1).await].concat();
    cluster.verify(&issued).await;
    for seat in [0, 1] {
        cluster.crash(seat);
        copy_folder(&cluster.path("backup-0"), &cluster.nodes[seat].config.data_dir).unwrap();
    }
    let epoch = sign_for(&cluster, 0..2).await;
    for seat in [0, 1] {
        blindnotary_log_tools::adopt(&cluster.nodes[seat].config, &epoch).await.unwrap();
    }
    (0..2).for_each(|seat| cluster.boot(seat));
    let issued = [issued, notary.issue(1).await].concat();
    cluster.verify(&issued).await;
    assert!(is_kept_aside(&cluster, 0, &issued[0]));
    power_cut(&mut cluster, |_| ());
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn volumes_of_an_attempt_that_was_never_started_undo_no_restore() {
    let (mut cluster, _) = backed_up_log(5).await;
    adopt(&mut cluster, 0, 0..5).await;
    mount(&cluster, 5, "lost", None);
    restore(&mut cluster, 0, 0..5).await;
    cluster.await_leader().await;
    bring_back(&mut cluster, 5);
    await_halt(&cluster, 5, ENDED).await;
    assert_waits(&cluster).await;
}

/// The same number as `epoch` has, signed a moment later for the folder of `seat`.
async fn sign_again(cluster: &Cluster, seat: usize, epoch: &Epoch) -> Epoch {
    let mut restore = *epoch.restore().unwrap();
    restore.signed_ms += 1;
    let copy = blindnotary_log_tools::describe(&cluster.nodes[seat].config).await.unwrap();
    cluster.root.sign_restore(epoch.number, restore, vec![copy.folder]).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_records_with_one_number_halt_the_log_until_a_higher_one_is_signed() {
    let (mut cluster, kept) = backed_up_log(3).await;
    let first = adopt(&mut cluster, 0, 0..3).await;
    (0..3).for_each(|seat| cluster.boot(seat));
    let notary = cluster.notary().await;
    let issued = [kept, notary.issue(1).await].concat();
    cluster.verify(&issued).await;
    cluster.crash(2);
    fs::remove_dir_all(cluster.nodes[2].config.credentials.join("epochs")).unwrap();
    put_backup(&cluster, 0, 2..3);
    adopt_as(&cluster, 2, &sign_again(&cluster, 2, &first).await).await.unwrap();
    cluster.boot(2);
    let why = "the root has signed two epochs with one number";
    await_halt(&cluster, 3, why).await;
    notary.expect_halt().await;

    // It lasts without the second record's host, and nothing was set aside.
    (0..3).for_each(|seat| cluster.crash(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    await_halt(&cluster, 2, why).await;
    assert!(cluster.nodes.iter().all(|node| !node.config.data_dir.join("forked").exists()));
    cluster.back_up(1);
    restore(&mut cluster, 1, 0..3).await;
    cluster.verify(&[issued, notary.in_touch().await.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_host_adopts_an_epoch_once_and_only_with_its_copy_and_never_an_earlier_one() {
    let (mut cluster, kept) = backed_up_log(1).await;
    cluster.notary().await;
    let config = cluster.nodes[0].config.clone();
    cluster.crash(0);
    let of_a_longer_copy = sign(&cluster, 0).await;
    put_backup(&cluster, 0, 0..1);
    assert!(refusal(adopt_as(&cluster, 0, &of_a_longer_copy).await).contains("signed for another copy"));
    let [earlier, epoch] = [sign(&cluster, 0).await, sign(&cluster, 0).await];
    let stranger = Root::new(SecretKey::generate(), "test", 1).unwrap();
    let foreign = stranger.sign_restore(9, *epoch.restore().unwrap(), epoch.folders().into()).unwrap();
    let start =
        EpochStart::RestoreInto { restore: *epoch.restore().unwrap(), folders: epoch.folders().repeat(2) };
    let widened = Epoch { start, ..epoch.clone() };
    for forged in [foreign, widened] {
        assert!(refusal(adopt_as(&cluster, 0, &forged).await).contains("root didn't sign"));
    }

    adopt_as(&cluster, 0, &epoch).await.unwrap();
    blindnotary_log_tools::adopt(&config, &epoch).await.expect("a run that was cut off may be repeated");
    cluster.boot(0);
    let issued = [kept, cluster.notary().await.issue(1).await].concat();
    cluster.crash(0);
    mount(&cluster, 1, "restored", None);
    put_backup(&cluster, 0, 0..1);
    for spent in [&epoch, &earlier, &sign_again(&cluster, 0, &epoch).await] {
        assert!(refusal(adopt_as(&cluster, 0, spent).await).contains("has seen epoch 3 already"));
    }
    mount(&cluster, 1, "refused", Some("restored"));
    cluster.boot(0);
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_folder_whose_description_is_withdrawn_serves_on() {
    let (mut cluster, issued) = backed_up_log(3).await;
    cluster.await_leader().await;
    (0..3).for_each(|seat| cluster.crash(seat));
    for seat in 0..3 {
        sign(&cluster, seat).await;
        fs::remove_file(cluster.nodes[seat].config.data_dir.join("nonce")).unwrap();
        cluster.boot(seat);
    }
    cluster.verify(&issued).await;
    assert!(cluster.nodes.iter().all(|node| !node.config.data_dir.join("forked").exists()));
}

/// The thief answers greetings as a replica of a later history would, and then leaves the seat to its true holder.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_that_a_stolen_key_makes_up_halts_nothing_in_a_signed_epoch() {
    let (mut cluster, _) = backed_up_log(3).await;
    restore(&mut cluster, 0, 0..3).await;
    cluster.await_leader().await;
    outlasts_made_up_restores(cluster, &[0, 1, 2]).await;
}

/// A replica of epoch 0 must believe one that says it holds a restore by release 0.4.0, and no other claim.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_epoch_or_a_rumour_that_a_stolen_key_makes_up_halts_nothing() {
    outlasts_made_up_restores(Cluster::start(3).await, &[0, 2]).await;
}

async fn outlasts_made_up_restores(mut cluster: Cluster, claims: &[u8]) {
    let notary = cluster.notary().await;
    cluster.crash(2);
    let token = cluster.nodes[0].clock().now_ms() << 20;
    let (peer, outsider, superseded, restored, epoch) = (9u8, 14u8, 16u8, 2u8, 4u8);
    let unsigned = (restored, 0u64, 2u8, [(1u8, token), (2, token)]);
    for claim in claims {
        let (mut thief, mut asked) = match claim {
            0 => stand_in(&cluster, 2, (peer, superseded, unsigned)),
            1 => stand_in(&cluster, 2, (peer, outsider, unsigned, true, false, false)),
            _ => stand_in(&cluster, 2, (peer, outsider, epoch, 7u32, [1u8; 16], true, false, false)),
        };
        let mut greetings = [0; 2];
        while greetings.iter().any(|count| *count < 4) {
            let seat = tokio::time::timeout_at(deadline(), asked.recv()).await.expect("a replica has ended");
            greetings[usize::from(seat.unwrap())] += 1;
        }
        notary.issue(1).await;
        thief.shutdown().await;
    }
    power_cut(&mut cluster, |_| ());
    cluster.verify(&notary.issue(1).await).await;
}
