//! Entries that every disk has forgotten, and that a notary which ran on remembers, or an archive.

use std::{sync::atomic::Ordering::Relaxed, time::Instant};

use blindnotary_log_client::{EpochMemory, LogClient, Reader, Signed, Status, WallClock};
use blindnotary_log_tools::{Archiver, Reminder, Source};
use blindnotary_net::Credentials;
use blindnotary_trust::{
    Checkpoint, Cosignatures, Entry, Identity, Origin, Role, Root, Scope, SecretKey, SessionId,
};
use tokio::task::block_in_place;

use crate::{
    forgotten::{revert, snapshot, snapshotted_log},
    harness::{Cluster, Notary, ask_raw, deadline, until},
    restore::{power_cut, restore},
};

/// The number of the request that shows a checkpoint.
const CONFIRMED: u8 = 30;
/// And of the one that also says how old it is.
const CONFIRMED_AGO: u8 = 39;

fn roll_all_back(cluster: &mut Cluster) {
    power_cut(cluster, |cluster| (0..3).for_each(|seat| revert(cluster, "first", seat)));
}

async fn await_alarms(cluster: &Cluster) {
    for seat in 0..cluster.nodes.len() {
        let is_raised = async || cluster.reader(seat).needs().await.ok().filter(|needs| needs.is_rolled_back);
        until("it has noticed", is_raised).await;
        let file = cluster.nodes[seat].config.data_dir.join("lacked");
        until("it has kept the checkpoint", async || file.exists().then_some(())).await;
        let (code, text) = cluster.get(seat, "/readyz");
        assert!(code == 503 && String::from_utf8(text).unwrap().contains("Restore the log"));
        assert_eq!(cluster.metric(seat, "keeps_lost_entries"), 1.0);
    }
}

/// Returns once the replica has judged `signed`, and says whether it has stopped.
async fn is_stopped_by(cluster: &Cluster, seat: usize, caller: &Credentials, signed: &Signed) -> bool {
    let reader = cluster.reader(seat);
    ask_raw(reader.address(), caller, (CONFIRMED, signed)).await.unwrap();
    reader.needs().await.unwrap().is_rolled_back
}

fn made_up(signers: [&Identity; 2], origin: Origin) -> Signed {
    let checkpoint = Checkpoint { size: 1000, root: [7; 32] };
    let signers = signers.map(|signer| checkpoint.sign(signer, origin));
    Signed { checkpoint, cosignatures: Cosignatures::new(origin, signers.into()) }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_that_has_lost_a_receipt_gives_no_other_until_it_is_restored() {
    let mut cluster = snapshotted_log().await;
    let notary = cluster.notary().await;
    notary.issue(2).await;
    roll_all_back(&mut cluster);
    await_alarms(&cluster).await;

    // No process is left that saw the receipt, and only one folder has kept its checkpoint.
    let notary = notary.restarted(&cluster);
    power_cut(&mut cluster, |cluster| {
        for node in &cluster.nodes[1..] {
            std::fs::remove_file(node.config.data_dir.join("lacked")).unwrap();
        }
    });
    await_alarms(&cluster).await;
    notary.expect_halt().await;

    cluster.back_up(0);
    restore(&mut cluster, 0, 0..3).await;
    cluster.verify(&cluster.notary().await.in_touch().await.issue(1).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_append_that_waits_out_the_rollback_gets_no_second_commitment() {
    let mut cluster = snapshotted_log().await;
    let notary = cluster.notary().await;
    let session = notary.issue(1).await[0].session;
    roll_all_back(&mut cluster);
    tokio::select! {
        second = notary.log.commit(session, [2; 32], deadline()) => panic!("{:?}", second.map(drop)),
        () = await_alarms(&cluster) => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_that_returns_after_the_tree_has_outgrown_its_receipt_stops_the_log() {
    let mut cluster = snapshotted_log().await;
    // It stands still while nothing drives its runtime. Cutting its links wouldn't do, since it learns of others.
    let own = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let away = block_in_place(|| own.block_on(cluster.notary()));
    block_in_place(|| own.block_on(away.issue(1)));
    roll_all_back(&mut cluster);
    cluster.notary().await.issue(3).await;
    block_in_place(|| {
        own.block_on(await_alarms(&cluster));
        drop((away, own));
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rollback_to_before_the_word_that_a_seat_is_gone_is_noticed() {
    let mut cluster = snapshotted_log().await;
    cluster.await_leader().await;
    (0..3).for_each(|seat| cluster.crash(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    cluster.declare_gone(&[2]).await;
    let _has_a_receipt = cluster.notary().await;
    roll_all_back(&mut cluster);
    await_alarms(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_receipt_that_the_operator_has_given_up_stops_nothing() {
    let mut cluster = snapshotted_log().await;
    let notary = cluster.notary().await;
    cluster.verify(&notary.issue(1).await).await;
    power_cut(&mut cluster, |cluster| snapshot(cluster, "backup"));
    let goes_on = async |cluster: &Cluster, notary: &Notary| {
        cluster.await_leader().await;
        cluster.verify(&notary.in_touch().await.issue(3).await).await;
    };
    goes_on(&cluster, &notary).await;

    (0..3).for_each(|seat| cluster.crash(seat));
    for seat in 0..2 {
        revert(&cluster, "backup", seat);
        cluster.boot(seat);
    }
    cluster.declare_gone(&[2]).await;
    goes_on(&cluster, &notary).await;
    restore(&mut cluster, 0, 0..3).await;
    goes_on(&cluster, &notary).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_deposed_leader_that_lacks_a_checkpoint_catches_up_and_raises_no_alarm() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let deposed = cluster.await_leader().await;
    cluster.isolate(deposed);
    let receipt = notary.issue(2).await.remove(1).receipt;
    let signed = Signed { checkpoint: receipt.checkpoint, cosignatures: receipt.cosignatures };
    let heal = async {
        notary.issue(20).await;
        cluster.heal();
    };
    assert!(!tokio::join!(is_stopped_by(&cluster, deposed, &notary.credentials, &signed), heal).0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_quorum_of_this_epochs_keys_with_one_in_good_standing_stops_the_log() {
    let cluster = Cluster::start(3).await;
    let Notary { credentials, log, .. } = cluster.notary().await;
    let [first, second] = [0, 1].map(|seat| cluster.nodes[seat].credentials.identity());
    let retired = [0, 1].map(|seat| cluster.root.enroll("retired", Role::Replica, Some(seat)).unwrap());
    for key in &retired {
        let revocation = cluster.root.revoke(key.certificate(), Scope::Retired);
        log.append(&Entry::Revocation(revocation.into()), deadline()).await.unwrap();
    }
    let other_root = Root::new(SecretKey::generate(), "test", 3).unwrap();
    let strangers = [0, 1].map(|seat| other_root.enroll("stranger", Role::Replica, Some(seat)).unwrap());
    let genuine = made_up([first, second], Origin::Founded);
    let altered = Signed { checkpoint: Checkpoint { size: 999, ..genuine.checkpoint }, ..genuine.clone() };
    let later = made_up([first, second], Origin::Resumed { epoch: 1, id: [0; 8] });
    let by_others =
        [[first, first], retired.each_ref(), [credentials.identity(), first], strangers.each_ref()];
    for signed in by_others.map(|signers| made_up(signers, Origin::Founded)).iter().chain([&altered, &later])
    {
        for seat in 0..3 {
            cluster.reader(seat).show(signed).await;
            assert!(!is_stopped_by(&cluster, seat, &credentials, signed).await, "{signed:?}");
        }
    }
    assert!(is_stopped_by(&cluster, 0, &credentials, &genuine).await);
}

/// Has a notary get receipts and then stand still, while `meanwhile` loses those. The log must stop once it runs again.
async fn is_noticed_after(cluster: &mut Cluster, meanwhile: impl AsyncFnOnce(&mut Cluster)) {
    let own = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let away = block_in_place(|| own.block_on(cluster.notary()));
    block_in_place(|| own.block_on(async { away.in_touch().await.issue(1).await }));
    meanwhile(cluster).await;
    block_in_place(move || {
        own.block_on(async {
            tokio::select! {
                biased;
                issued = away.try_issue(deadline()) => panic!("{:?}", issued.map(drop)),
                () = await_alarms(cluster) => {}
            }
        });
        drop((away, own));
    });
}

/// Cuts the power, declares seat 2 gone, logs a session, and brings the seat back.
async fn go_on_by_a_word(cluster: &mut Cluster) {
    cluster.await_leader().await;
    (0..3).for_each(|seat| cluster.crash(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    cluster.declare_gone(&[2]).await;
    let issued = cluster.notary().await.in_touch().await.issue(1).await;
    cluster.boot(2);
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rollback_that_undoes_only_the_later_of_two_declarations_is_noticed() {
    let mut cluster = snapshotted_log().await;
    go_on_by_a_word(&mut cluster).await;
    power_cut(&mut cluster, |cluster| snapshot(cluster, "first"));
    go_on_by_a_word(&mut cluster).await;
    is_noticed_after(&mut cluster, async |cluster| roll_all_back(cluster)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_is_if_the_earlier_was_dated_ahead_whether_or_not_the_reset_of_log_time_is_lost_too() {
    for is_reset_lost in [false, true] {
        let mut cluster = snapshotted_log().await;
        let set_clocks =
            |cluster: &Cluster, ms| cluster.nodes.iter().for_each(|it| it.skew.store(ms, Relaxed));
        set_clocks(&cluster, 7_200_000);
        go_on_by_a_word(&mut cluster).await;
        if is_reset_lost {
            power_cut(&mut cluster, |cluster| snapshot(cluster, "first"));
        }
        set_clocks(&cluster, 0);
        let (_, log) = cluster.node("operator", Role::Operator);
        until("log time is reset", async || {
            let Status { time_ms, clock_ms, .. } = log.status(deadline()).await.ok()?;
            if time_ms < WallClock::default().now_ms() + 3_600_000 {
                return Some(());
            }
            log.append(&Entry::TimeReset { from_ms: time_ms, to_ms: clock_ms }, deadline()).await.ok();
            None
        })
        .await;
        drop(log);
        if !is_reset_lost {
            power_cut(&mut cluster, |cluster| snapshot(cluster, "first"));
        }
        go_on_by_a_word(&mut cluster).await;
        let shown = cluster.reader(cluster.await_leader().await).signed().await.unwrap();
        let (caller, signed_at) = (cluster.node("caller", Role::Notary).0, Instant::now());
        roll_all_back(&mut cluster);
        cluster.await_leader().await;
        let age_ms = signed_at.elapsed().as_millis() as u64;
        ask_raw(cluster.reader(0).address(), &caller, (CONFIRMED_AGO, shown, age_ms)).await.unwrap();
        await_alarms(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archiver_stops_a_rollback_that_undoes_a_later_declaration_but_none_that_a_later_one_follows() {
    for is_given_up in [false, true] {
        let mut cluster = snapshotted_log().await;
        go_on_by_a_word(&mut cluster).await;
        power_cut(&mut cluster, |cluster| snapshot(cluster, "first"));
        go_on_by_a_word(&mut cluster).await;
        // This history is longer than the next will be at its declaration, so only its date tells them apart.
        let last = cluster.notary().await.in_touch().await.issue(5).await.remove(4);
        archive(&cluster).await;
        roll_all_back(&mut cluster);
        if is_given_up {
            go_on_by_a_word(&mut cluster).await;
            let mut misdated = last.entry();
            if let Entry::Attestation { session, .. } = &mut misdated {
                *session = cluster.notary().await.session(0);
            }
            for (seat, entry) in [last.entry(), misdated].iter().enumerate() {
                cluster.reader(seat).show_dated(entry, &last.receipt).await;
                assert!(!cluster.reader(seat).needs().await.unwrap().is_rolled_back);
            }
            // By this one clock, the declaration lies in the future.
            cluster.nodes[0].skew.store(-600_000, Relaxed);
            cluster.reader(0).show_dated(&last.entry(), &last.receipt).await;
            assert!(!cluster.reader(0).needs().await.unwrap().is_rolled_back);
        } else {
            remind_until(&cluster, await_alarms(&cluster)).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_checkpoint_stops_the_log_though_one_of_its_signers_has_been_revoked_since() {
    let cluster = Cluster::start(3).await;
    let Notary { credentials, log, .. } = cluster.notary().await;
    let replaced = cluster.root.enroll("replaced", Role::Replica, Some(1)).unwrap();
    let revocation = cluster.root.revoke(replaced.certificate(), Scope::Retired);
    log.append(&Entry::Revocation(revocation.into()), deadline()).await.unwrap();
    let signed = made_up([cluster.nodes[0].credentials.identity(), &replaced], Origin::Founded);
    assert!(is_stopped_by(&cluster, 0, &credentials, &signed).await);
}

/// Its connections have ended, and no call of its own has failed on them. With one seat, it dials the same leader again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_that_slept_through_a_rollback_gets_no_receipt() {
    let mut cluster = Cluster::start(1).await;
    power_cut(&mut cluster, |cluster| snapshot(cluster, "first"));
    let roll_back = async |cluster: &mut Cluster| {
        power_cut(cluster, |cluster| revert(cluster, "first", 0));
        cluster.notary().await.issue(3).await;
    };
    is_noticed_after(&mut cluster, roll_back).await;
}

fn archiver(cluster: &Cluster) -> Archiver {
    Archiver::new(cluster.path("archive").to_str().unwrap(), cluster.root.key()).unwrap()
}

pub async fn archive(cluster: &Cluster) {
    let leader = cluster.reader(cluster.await_leader().await);
    archiver(cluster).step(&[Source::named(leader)]).await.unwrap();
}

/// Has an archiver that has just started, on a new host, remind the replicas until `done` is.
pub async fn remind_until<T>(cluster: &Cluster, done: impl Future<Output = T>) -> T {
    let (archiver, epochs) = (archiver(cluster), EpochMemory::from(cluster.root.key()));
    let replicas = Vec::from_iter(cluster.addresses.iter().map(|address| Reader::new(address, &epochs)));
    let reminder = Reminder::new(&archiver, &epochs);
    reminder.read().await.unwrap();
    let remind = async {
        loop {
            reminder.remind(&replicas).await;
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        outcome = done => outcome,
        () = remind => unreachable!(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archiver_stops_a_log_that_went_back_though_no_notary_ran_on() {
    for is_declared in [false, true] {
        let mut cluster = snapshotted_log().await;
        if is_declared {
            cluster.await_leader().await;
            (0..3).for_each(|seat| cluster.crash(seat));
            (0..2).for_each(|seat| cluster.boot(seat));
            cluster.declare_gone(&[2]).await;
        }
        cluster.notary().await.in_touch().await.issue(1).await;
        archive(&cluster).await;
        roll_all_back(&mut cluster);
        remind_until(&cluster, await_alarms(&cluster)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archiver_stops_no_log_that_has_restarted_or_whose_loss_the_operator_has_signed() {
    let mut cluster = snapshotted_log().await;
    let goes_on = async |cluster: &Cluster| {
        let issue = async {
            cluster.await_leader().await;
            cluster.verify(&cluster.notary().await.in_touch().await.issue(3).await).await;
        };
        remind_until(cluster, issue).await;
        archive(cluster).await;
    };
    goes_on(&cluster).await;
    power_cut(&mut cluster, |cluster| snapshot(cluster, "backup"));
    goes_on(&cluster).await;

    (0..3).for_each(|seat| cluster.crash(seat));
    for seat in 0..2 {
        revert(&cluster, "backup", seat);
        cluster.boot(seat);
    }
    remind_until(&cluster, cluster.declare_gone(&[2])).await;
    goes_on(&cluster).await;
    restore(&mut cluster, 0, 0..3).await;
    goes_on(&cluster).await;
}

/// Whether the log has the attestation of `session`, or says that it can't tell.
async fn may_have(cluster: &Cluster, session: SessionId) -> bool {
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    !matches!(log.attestation(session, deadline()).await, Ok(None))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the log has the attestation, or has stopped")]
async fn known_issue_without_an_archiver_a_log_that_went_back_with_its_notaries_goes_on() {
    let mut cluster = snapshotted_log().await;
    let session = cluster.notary().await.issue(1).await[0].session;
    roll_all_back(&mut cluster);
    assert!(may_have(&cluster, session).await, "the log has the attestation, or has stopped");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "the restored log has every attestation")]
async fn known_issue_a_restore_lacks_an_attestation_that_no_copy_holds() {
    let mut cluster = snapshotted_log().await;
    let session = cluster.notary().await.issue(1).await[0].session;
    restore(&mut cluster, 0, 0..3).await;
    assert!(may_have(&cluster, session).await, "the restored log has every attestation");
}
