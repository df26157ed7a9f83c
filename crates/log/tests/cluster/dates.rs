//! A commitment that may be logged only until a time.

use std::sync::atomic::Ordering::Relaxed;

use blindnotary_log_client::Refusal;
use blindnotary_log_client::protocol::level;
use blindnotary_log_client::protocol::message::{Outside, Reply, Request};
use blindnotary_trust::{Entry, SessionId, canonical};

use crate::harness::{CLIENTS, Cluster, Notary, deadline, try_to_ask_raw, until};

/// Longer than a test on a busy machine takes, and shorter than a session id's life.
const TOLERANCE_MS: u64 = 300_000;

/// Waits until the notary has heard that this is the level of all replicas.
async fn await_level(notary: &Notary, level: u8) {
    until("the level", async || (notary.log.status(deadline()).await.ok()?.level == level).then_some(()))
        .await;
}

/// Logs a commitment by the dated request, which the notary sends only once its poll has shown the level.
async fn commit_in_time(notary: &Notary) -> SessionId {
    let session = notary.session(0);
    let commit =
        async || notary.log.commit_until(session, [1; 32], last_ms(session), deadline()).await.unwrap();
    until("the log judges dates", commit).await;
    session
}

fn last_ms(session: SessionId) -> u64 {
    session.time_ms() + TOLERANCE_MS
}

/// To a notary, a pause of its machine is a leap of every other clock.
fn leap(cluster: &Cluster) {
    cluster.nodes.iter().for_each(|node| _ = node.skew.fetch_add(TOLERANCE_MS as i64 + 1000, Relaxed));
}

async fn await_time(notary: &Notary, time_ms: u64) {
    until("the leap", async || (notary.log.fresh_time_ms(deadline()).await.ok()? > time_ms).then_some(()))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commitment_that_comes_too_late_leaves_its_session_free_for_another() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    commit_in_time(&notary).await;
    let session = notary.session(0);
    leap(&cluster);
    await_time(&notary, last_ms(session)).await;
    assert!(notary.log.commit_until(session, [1; 32], last_ms(session), deadline()).await.unwrap().is_none());
    let later_ms = last_ms(session) + TOLERANCE_MS;
    assert!(notary.log.commit_until(session, [2; 32], later_ms, deadline()).await.unwrap().is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commitment_whose_answer_was_lost_gets_its_receipt_however_late_it_is_repeated() {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    commit_in_time(&notary).await;
    let session = notary.session(0);
    let leader = cluster.await_leader().await;
    let size = notary.log.status(deadline()).await.unwrap().size;
    (0..3).for_each(|seat| cluster.cut(seat, CLIENTS));
    let lose_the_answer = async {
        until("it is logged", async || {
            (cluster.reader(leader).status().await.ok()?.size > size).then_some(())
        })
        .await;
        cluster.crash(leader);
        leap(&cluster);
        let has_leapt = async || {
            let status = cluster.reader((leader + 1) % 3).status().await.ok()?;
            (status.time_ms > last_ms(session)).then_some(())
        };
        until("log time has leapt", has_leapt).await;
        cluster.heal();
    };
    let (logged, ()) = tokio::join!(
        notary.log.commit_until(session, [1; 32], last_ms(session), deadline()),
        lose_the_answer
    );
    assert_eq!(logged.unwrap().map(|logged| logged.index()), Some(size));
}

/// A seat that the leader has never heard counts as one of the release before.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_batch_holds_a_date_while_a_replica_may_be_too_old_to_read_it() {
    let mut cluster = Cluster::start(5).await;
    let notary = cluster.notary().await;
    let earlier = commit_in_time(&notary).await;
    cluster.crash(4);
    for seat in 0..4 {
        cluster.crash(seat);
        cluster.boot(seat);
        until("it serves", async || cluster.state(seat).await?.serves().then_some(())).await;
    }
    await_level(&notary, level::OLDEST).await;
    let ask = async |session| {
        let entry = Entry::Commitment { session, digest: [1; 32] };
        let signature = notary.credentials.identity().sign_request_until(&entry, last_ms(session));
        let request = Request::<Outside>::AppendSigned(entry, signature.into());
        until("the leader's answer", async || {
            let leader = &cluster.addresses[cluster.await_leader().await];
            let reply = try_to_ask_raw(leader, &notary.credentials, &request).await.ok()??;
            canonical::decode::<Reply>(&reply).ok().filter(|reply| !matches!(reply, Reply::Retry(_)))
        })
        .await
    };
    let session = notary.session(0);
    assert!(matches!(ask(session).await, Reply::Refused(Refusal::Outdated)));
    assert!(matches!(ask(earlier).await, Reply::Receipt(_)));
    assert!(notary.log.commit_until(session, [1; 32], last_ms(session), deadline()).await.unwrap().is_none());
    notary.log.commit(session, [2; 32], deadline()).await.unwrap();

    cluster.boot(4);
    await_level(&notary, level::CURRENT).await;
    commit_in_time(&notary).await;
}
