//! The entry that notes a loss, and who may log a lost entry again.

use blindnotary_log_client::{LogError, Refusal};

use blindnotary_trust::{Entry, Loss, LossCause, LostEntry, Role};

use crate::{
    harness::{Cluster, deadline},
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
