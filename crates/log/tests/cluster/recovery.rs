//! Restarts with good, old and empty disks.

use std::{
    sync::{atomic::Ordering::Relaxed, mpsc},
    time::Duration,
};

use blindnotary_log::{Replica, ReplicaError};
use blindnotary_log_client::{LogClient, State, WallClock};
use blindnotary_trust::{Entry, Trust};
use testbed::Call;
use tokio::{task::block_in_place, time::timeout_at};

use crate::{
    failover::Traffic,
    harness::{Cluster, a_while, deadline, free_address, until},
};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_returns_after_a_power_cut_and_without_one_of_five_on_the_operators_word() {
    let mut cluster = Cluster::start(5).await;
    let notary = cluster.notary().await;
    let traffic = Traffic::across_losses(&notary, 1);
    for lose_leader in [false, true] {
        notary.issue(5).await;
        let seats = cluster.seats().await;
        seats.iter().for_each(|&seat| cluster.crash(seat));
        seats[usize::from(lose_leader)..].iter().for_each(|&seat| cluster.boot(seat));
        if lose_leader {
            notary.expect_halt().await;
            cluster.declare_gone(&seats[..1]).await;
        }
    }
    notary.in_touch().await.issue(1).await;
    cluster.verify(&traffic.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_disk_in_turn_is_emptied_and_rejoins() {
    let mut cluster = Cluster::start(3).await;
    let traffic = Traffic::start(&cluster.notary().await);
    for seat in cluster.seats().await {
        cluster.wipe(seat);
        cluster.boot(seat);
        cluster.await_leader().await;
    }
    cluster.verify(&traffic.finish().await).await;
}

/// A seat changes hands in two steps, and between them the old voters must still be a quorum. An operator
/// who took the next replica down as soon as this one was ready would halt the log.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_emptied_replica_is_ready_only_when_it_can_stand_in_for_another() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [_, emptied, other] = cluster.seats().await[..] else { unreachable!() };
    // Each step then takes that replica's round trip, so a claim made before the last step is seen in time.
    cluster.move_away(other, Duration::from_millis(300));
    cluster.wipe(emptied);
    cluster.boot(emptied);
    until("it is ready", async || cluster.state(emptied).await.filter(|state| state.serves())).await;

    cluster.isolate(other);
    let issued = notary.issue(1).await;
    cluster.heal();
    cluster.verify(&issued).await;
}

/// The cut comes just before the request that begins the swap, so the first step is made and can't be committed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_halfway_through_a_swap_halts_the_log_and_the_swap_ends_once_it_heals() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let issued = notary.issue(1).await;
    let [first, emptied, second] = cluster.seats().await[..] else { unreachable!() };
    cluster.wipe(emptied);
    for seat in [first, second] {
        let missed =
            async || (!cluster.reader(seat).status().await.ok()?.members[emptied].alive).then_some(());
        until("the last holder is missed", missed).await;
    }
    let joins = hold_joins(&cluster, emptied, [first, second]);
    cluster.boot(emptied);
    let next_join = async || {
        until("it asks a leader for its seat", async || {
            let join = joins.try_recv().ok()?;
            (cluster.state(join.to).await? == State::Leader).then_some(join)
        })
        .await
    };
    // One request makes it a learner, unless the leader stalls just then.
    until("a request is granted", async || {
        next_join().await.pass.send(()).unwrap();
        let learns = async || cluster.state(emptied).await.filter(|&state| state == State::Learner);
        timeout_at(a_while(), until("it is a learner", learns)).await.ok()
    })
    .await;

    let join = next_join().await;
    cluster.isolate(if join.to == first { second } else { first });
    join.pass.send(()).unwrap();
    // With all later requests lost, it gets its seat only if the swap did begin.
    drop(joins);
    let ready = until("it is ready", async || cluster.state(emptied).await.filter(|state| state.serves()));
    tokio::select! {
        state = ready => panic!("it is a {state:?} halfway through the swap"),
        () = notary.expect_halt() => {}
    }
    cluster.heal();
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

/// A learner's last entries are usually passed over, since they may never have been committed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_does_not_go_on_without_an_entry_that_only_a_learner_has_kept() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    for seat in 0..2 {
        cluster.back_up(seat);
        cluster.boot(seat);
        cluster.await_leader().await;
    }
    cluster.wipe(2);
    let joins = hold_joins(&cluster, 2, [0, 1]);
    cluster.boot(2);
    until("a request is granted", async || {
        let join = joins.try_recv().ok()?;
        (cluster.state(join.to).await? == State::Leader).then_some(())?;
        join.pass.send(()).unwrap();
        let learns = async || cluster.state(2).await.filter(|&state| state == State::Learner);
        timeout_at(a_while(), until("it is a learner", learns)).await.ok()
    })
    .await;
    drop(joins);
    let issued = notary.issue(1).await;
    let journal = cluster.nodes[2].config.data_dir.join("batches/0000000000");
    let session = issued[0].session.to_bytes();
    let holds = || std::fs::read(&journal).unwrap().windows(session.len()).any(|window| window == session);
    until("the learner has it", async || holds().then_some(())).await;

    cluster.crash(2);
    (0..2).for_each(|seat| cluster.roll_back(seat));
    (0..3).for_each(|seat| cluster.boot(seat));
    notary.expect_halt().await;
    assert!(holds());
}

/// A request for a seat, held on its way. Dropping this loses it.
struct HeldJoin {
    to: usize,
    pass: mpsc::Sender<()>,
}

fn hold_joins(cluster: &Cluster, from: usize, others: [usize; 2]) -> mpsc::Receiver<HeldJoin> {
    let (hold, held) = mpsc::channel();
    for to in others {
        let hold = hold.clone();
        cluster.guard(from, to, move |call| {
            if call != Call::Join {
                return false;
            }
            let (pass, passed) = mpsc::channel();
            hold.send(HeldJoin { to, pass }).ok();
            block_in_place(|| passed.recv().is_err())
        });
    }
    held
}

/// Without the recovery rule, the two replicas that lack the entry would elect each other and overwrite it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_disk_does_not_help_to_forget_an_entry() {
    for seats in [3, 5] {
        let mut cluster = Cluster::start(seats).await;
        let notary = cluster.notary().await;
        let forgetful = cluster.seats().await[1];
        cluster.back_up(forgetful);
        cluster.boot(forgetful);
        let others: Vec<_> = cluster.seats().await.into_iter().filter(|&seat| seat != forgetful).collect();
        let (holders, ignorant) = others.split_at(seats / 2);
        ignorant.iter().for_each(|&seat| cluster.isolate(seat));
        let issued = notary.issue(1).await;

        holders.iter().for_each(|&seat| cluster.crash(seat));
        cluster.crash(forgetful);
        // The whole disk, so that the replica doesn't know.
        let backup = cluster.path(&format!("backup-{forgetful}"));
        testbed::roll_back_disk(&backup, &cluster.nodes[forgetful].config.data_dir).unwrap();
        // What the links held back must not arrive either.
        ignorant.iter().for_each(|&seat| cluster.crash(seat));
        cluster.heal();
        ignorant.iter().chain([&forgetful]).for_each(|&seat| cluster.boot(seat));
        notary.expect_halt().await;
        assert_eq!(cluster.state(forgetful).await, Some(State::Recovering));

        holders.iter().for_each(|&seat| cluster.boot(seat));
        cluster.verify(&[issued, notary.issue(1).await].concat()).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_good_disk_outweighs_two_old_ones() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    for seat in 0..2 {
        cluster.back_up(seat);
        cluster.boot(seat);
        cluster.await_leader().await;
    }
    let issued = notary.issue(3).await;
    cluster.verify(&issued).await;
    cluster.crash(2);
    (0..2).for_each(|seat| cluster.roll_back(seat));
    (0..3).for_each(|seat| cluster.boot(seat));
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn emptied_disks_start_no_second_history_and_a_copy_restores_the_first() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let issued = notary.issue(3).await;
    cluster.verify(&issued).await;
    (0..2).for_each(|seat| cluster.wipe(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    assert!(
        LogClient::anonymous(&cluster.addresses[..2], cluster.root.key()).ready(a_while()).await.is_err()
    );
    cluster.back_up(2);
    cluster.wipe(2);
    cluster.boot(2);
    notary.expect_halt().await;

    for seat in 0..3 {
        cluster.crash(seat);
        let config = &cluster.nodes[seat].config;
        testbed::copy_folder(&cluster.path("backup-2"), &config.data_dir).unwrap();
        assert_eq!(Replica::open(config, WallClock::default()).await.is_ok(), seat == 2);
        assert!(blindnotary_log::create(config).is_err());
    }
    crate::restore::restore(&mut cluster, 2, 0..3).await;
    cluster.verify(&[issued, notary.in_touch().await.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn old_and_empty_disks_catch_up_after_rafts_log_is_compacted() {
    let mut cluster = Cluster::start(5).await;
    let notary = cluster.notary().await;
    let seats = cluster.seats().await;
    let mut issued = notary.issue(10).await;
    cluster.crash(seats[1]);
    cluster.wipe(seats[2]);
    // One at a time, each append is a Raft entry: more of them than Raft keeps.
    issued.extend(notary.issue(2600).await);
    let traffic = Traffic::start(&notary);
    seats[1..3].iter().for_each(|&seat| cluster.boot(seat));
    cluster.await_leader().await;
    issued.extend(traffic.finish().await);
    // The empty one copied at least a chunk of entries by itself. The other was sent a snapshot.
    assert!((0..5).any(|seat| cluster.bytes_fetched(seat, seats[2]) > 4096 * 64));

    // Now they are needed for the quorum, and all restart from their snapshots.
    seats.iter().for_each(|&seat| cluster.crash(seat));
    seats[1..].iter().for_each(|&seat| cluster.boot(seat));
    cluster.declare_gone(&seats[..1]).await;
    cluster.await_leader().await;
    cluster.crash(seats[4]);
    let oldest = notary.log.attestation(issued[0].session, deadline()).await.unwrap().unwrap();
    oldest.verify(&Trust::new(cluster.root.key())).unwrap();
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revoked_replicas_stop_and_new_keys_at_new_addresses_take_their_seats() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let mut trust = Trust::new(cluster.root.key());
    let mut issued = notary.issue(1).await;
    for (round, rank) in [1, 0].into_iter().enumerate() {
        let seat = cluster.seats().await[rank];
        let from_index = notary.log.status(deadline()).await.unwrap().size;
        let revocation = cluster.root.revoke(
            cluster.nodes[seat].credentials.certificate(),
            blindnotary_trust::Scope::FromIndex(from_index),
        );
        trust.add_revocation(revocation.clone()).unwrap();
        notary.log.append(&Entry::Revocation(Box::new(revocation)), deadline()).await.unwrap();
        issued.extend(notary.issue(3).await);
        let exit = cluster.nodes[seat].process.take().unwrap().exit(false).await;
        assert!(matches!(exit, Err(ReplicaError::Revoked)), "{exit:?}");

        let listen = free_address();
        let mut replicas = cluster.nodes[seat].config.replicas.clone();
        replicas[seat] = listen.to_string();
        cluster.nodes[seat] = cluster.new_replica(&format!("new-{round}"), seat, listen, replicas);
        cluster.boot(seat);
        cluster.await_leader().await;
        issued.extend(notary.issue(1).await);
    }
    for attestation in &issued {
        attestation.verify(&trust).unwrap();
    }
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newcomer_waits_until_the_seats_holder_has_stopped() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [leader, seat, _] = cluster.seats().await[..] else { unreachable!() };
    let listen = free_address();
    let mut replicas = cluster.nodes[seat].config.replicas.clone();
    replicas[seat] = listen.to_string();
    let newcomer = cluster.new_replica("newcomer", seat, listen, replicas);
    let holder = std::mem::replace(&mut cluster.nodes[seat], newcomer);
    let asked = cluster.count_calls(seat, leader, Call::Join);
    cluster.boot(seat);
    // It asks again only after an answer, and three answers would have seated it.
    until("it has asked often", async || (asked.load(Relaxed) > 20).then_some(())).await;
    assert_eq!(until("it answers", async || cluster.state(seat).await).await, State::Recovering);
    drop(holder);
    cluster.verify(&notary.issue(1).await).await;
}

/// Its uncommitted entries become the others' floor, and its term is one that they shut out.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_outlives_its_followers_is_elected_anew() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let issued = notary.issue(1).await;
    let seats = cluster.seats().await;
    seats[1..].iter().for_each(|&seat| cluster.crash(seat));
    notary.expect_halt().await;
    seats[1..].iter().for_each(|&seat| cluster.boot(seat));
    cluster.verify(&[issued, notary.issue(1).await].concat()).await;
}
