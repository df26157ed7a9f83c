//! The entry that notes a loss, and who may log a lost entry again.

use blindnotary_log::{LogError, Refusal, WallClock};
use blindnotary_trust::{Entry, Loss, LossCause, LostEntry, Role};

use crate::{
    harness::{Cluster, deadline, until},
    peers::stand_in,
    restore::{backed_up_log, restore},
};

fn refused<T: std::fmt::Debug>(outcome: Result<T, LogError>) -> Refusal {
    match outcome {
        Err(LogError::Refused(refusal)) => refusal,
        other => panic!("{other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restored_log_gives_a_session_whose_commitment_it_lost_no_second_one() {
    let (mut cluster, kept) = backed_up_log(3).await;
    let notary = cluster.notary().await;
    let lost = notary.issue(1).await.remove(0);
    restore(&mut cluster, 0, 0..3).await;
    // It is on its way before the log has a leader.
    let notary = notary.restarted(&cluster);
    assert_eq!(refused(notary.log.commit(lost.session, [9; 32], deadline()).await), Refusal::OutsideWindow);
    let issued = cluster.notary().await.issue(1).await;

    let (_, operator) = cluster.node("operator", Role::Operator);
    let [interval] = operator.lost_intervals(deadline()).await.unwrap()[..] else { panic!("not one loss") };
    assert!((interval.since_ms..=interval.until_ms).contains(&lost.session.time_ms()));
    let entries = LostEntry::both_of(&lost).map(|it| cluster.root.recover(it));
    assert_eq!(refused(notary.log.recover(&entries[0], deadline()).await), Refusal::NotYours);
    for recovered in &entries {
        operator.recover(recovered, deadline()).await.unwrap();
    }
    assert_eq!(refused(notary.log.commit(lost.session, [9; 32], deadline()).await), Refusal::Conflict);
    assert_eq!(operator.attestation(lost.session, deadline()).await, Ok(None));

    // Later leaders note no second loss, and a replica that copies the log comes to the same verdicts.
    let leader = cluster.await_leader().await;
    cluster.wipe(leader);
    cluster.boot(leader);
    cluster.verify(&[kept, issued, cluster.notary().await.issue(1).await].concat()).await;
    assert_eq!(operator.lost_intervals(deadline()).await.unwrap(), [interval]);
}

/// Answers greetings for a stopped `seat`, as a recovering replica of release 0.4.0 does. Returns once each of `hearers`
/// has taken that in.
async fn greet_as_0_4_0(cluster: &Cluster, seat: usize, hearers: usize) -> impl Sized + use<> {
    let (none, empty_roster, recovering) = (0u8, [0u8; 3], 0u8);
    let health = (4u8, "0.4.0", recovering, none, 0u64, true, none);
    let hello = (seat, 1u64, WallClock::default().now_ms(), empty_roster, none, true, health);
    let (task, mut greeters) = stand_in(cluster, seat, (9u8, 2u8, hello));
    // A replica greets again only once it has dealt with the last answer.
    let mut counts = vec![0; hearers];
    while counts.iter().any(|count| *count < 2) {
        let greeter = tokio::time::timeout_at(deadline(), greeters.recv()).await.unwrap();
        counts[usize::from(greeter.unwrap())] += 1;
    }
    task
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_session_gets_no_second_commitment_while_the_gone_seat_answers_as_release_0_4_0() {
    let mut cluster = Cluster::start(3).await;
    (0..2).for_each(|seat| cluster.back_up(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    let notary = cluster.notary().await;
    let lost = notary.issue(1).await.remove(0);
    cluster.crash(2);
    (0..2).for_each(|seat| cluster.roll_back(seat));
    (0..2).for_each(|seat| cluster.boot(seat));
    let _older = greet_as_0_4_0(&cluster, 2, 2).await;
    cluster.declare_gone(&[2]).await;
    let notary = notary.restarted(&cluster);
    assert_eq!(refused(notary.log.commit(lost.session, [9; 32], deadline()).await), Refusal::OutsideWindow);
    cluster.verify(&cluster.notary().await.issue(1).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_word_is_refused_until_every_seat_that_goes_on_is_upgraded() {
    let (mut cluster, issued) = backed_up_log(5).await;
    cluster.await_leader().await;
    (0..5).for_each(|seat| cluster.crash(seat));
    (0..3).for_each(|seat| cluster.boot(seat));
    let older = greet_as_0_4_0(&cluster, 3, 3).await;
    let (survey, word) = cluster.sign_gone(&[4]).await;
    let refusal = survey.deliver(&word).await.unwrap_err().to_string();
    assert!(refusal.contains("upgrade the replica in seat 3"), "{refusal}");
    drop(older);
    let address = cluster.nodes[3].config.listen;
    until("its port is free", async || std::net::TcpListener::bind(address).ok()).await;
    cluster.boot(3);
    let is_taken = async || {
        let (survey, word) = cluster.sign_gone(&[4]).await;
        survey.deliver(&word).await.ok().map(|_| (survey, word))
    };
    let (survey, word) = until("one takes the word", is_taken).await;
    let is_needless =
        async || survey.deliver(&word).await.err().filter(|it| !it.to_string().contains("upgrade"));
    until("all have gone on", is_needless).await;
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "release 0.4.0 can't note a loss")]
async fn known_issue_no_seat_can_be_declared_gone_beside_release_0_4_0() {
    let (mut cluster, _) = backed_up_log(5).await;
    cluster.await_leader().await;
    (0..5).for_each(|seat| cluster.crash(seat));
    (0..3).for_each(|seat| cluster.boot(seat));
    let _older = greet_as_0_4_0(&cluster, 3, 3).await;
    cluster.declare_gone(&[4]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nobody_appends_a_loss_or_a_recovered_entry_as_an_ordinary_one() {
    let cluster = Cluster::start(1).await;
    let notary = cluster.notary().await;
    let (_, operator) = cluster.node("operator", Role::Operator);
    let lost = LostEntry { session: notary.session(0), digest: [1; 32], signed: None };
    let loss = Loss { cause: LossCause::Restore { epoch: 1 }, from_ms: 0, to_ms: 1 };
    for entry in [Entry::Loss(loss), Entry::Recovered(Box::new(cluster.root.recover(lost.clone())))] {
        for log in [&notary.log, &operator] {
            assert_eq!(refused(log.append(&entry, deadline()).await), Refusal::NotYours);
        }
    }
    let mut recovered = cluster.root.recover(lost);
    operator.recover(&recovered, deadline()).await.unwrap();
    recovered.lost.session = notary.session(0);
    assert_eq!(refused(operator.recover(&recovered, deadline()).await), Refusal::BadSignature);
}

/// The leader can't tell the silent seat from one that runs release 0.4.0.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_log_that_has_noted_no_loss_recovers_nothing_until_every_replica_can_read_that() {
    let mut cluster = Cluster::start(5).await;
    let lost = LostEntry { session: cluster.notary().await.session(0), digest: [1; 32], signed: None };
    let recovered = cluster.root.recover(lost);
    cluster.crash(4);
    for seat in 0..4 {
        cluster.await_leader().await;
        cluster.crash(seat);
        cluster.boot(seat);
    }
    let (_, operator) = cluster.node("operator", Role::Operator);
    assert_eq!(refused(operator.recover(&recovered, deadline()).await), Refusal::Outdated);
    cluster.boot(4);
    until("it is recovered", async || operator.recover(&recovered, deadline()).await.ok()).await;
    cluster.verify(&[]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_session_that_was_dated_ahead_gets_no_second_commitment() {
    let mut cluster = crate::forgotten::snapshotted_log().await;
    let notary = cluster.notary().await;
    let session = notary.session(4900);
    notary.log.commit(session, [1; 32], deadline()).await.unwrap();
    (0..3).for_each(|seat| cluster.crash(seat));
    for seat in 0..2 {
        crate::forgotten::revert(&cluster, "first", seat);
        cluster.boot(seat);
    }
    cluster.declare_gone(&[2]).await;
    let second = notary.log.commit(session, [2; 32], deadline()).await.map(drop);
    assert_eq!(second, Err(LogError::Refused(Refusal::OutsideWindow)));
}
