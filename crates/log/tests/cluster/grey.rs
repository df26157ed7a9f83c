//! Replicas that are alive and of little use: far, behind, unheard or unsigned.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use blindnotary_log_client::{Load, LogClient, LogError, REPORT_INTERVAL, Refusal, State, WallClock};
use blindnotary_trust::{Entry, Role};
use futures::future::join_all;
use testbed::Call;
use tokio::{io::AsyncReadExt, net::TcpStream, task::JoinSet, time::sleep};

use crate::{
    failover::Traffic,
    harness::{CLIENTS, Cluster, a_while, deadline, until},
};

const FAR: Duration = Duration::from_millis(150);

/// Each append is a batch of its own here, and a round trip's worth of them is far more than the 64 that one
/// message used to hold. The follower is then as far behind as the test is long.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_far_follower_keeps_up() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let far = cluster.seats().await[2];
    cluster.move_away(far, 2 * FAR);
    cluster.await_leader().await;
    let issued = join_all((0..3).map(|_| notary.issue(1500))).await.concat();
    let size = cluster.reader(far).status().await.unwrap().size;
    assert!(size > issued.len() as u64, "it has {size} of {} entries", 2 * issued.len());
    cluster.verify(&issued).await;
}

/// Every request for a signature is lost, so only those that came with the acknowledgements can make a receipt.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_far_follower_that_completes_a_quorum_signs_unasked() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    (0..3).for_each(|seat| cluster.move_away(seat, FAR));
    for (from, to) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)] {
        cluster.guard(from, to, |call| call == Call::Cosign);
    }
    // The leader must first have measured the way.
    let issued = until("a session has both receipts", async || notary.try_issue(a_while()).await.ok()).await;
    cluster.verify(&[issued]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_is_behind_says_so_and_no_other_is_safe_to_stop() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [leader, near, behind] = cluster.seats().await[..] else { unreachable!() };
    let safe = |seat| cluster.get(seat, "/safe-to-stop").0 == 200;
    until("any may stop", async || [leader, near, behind].into_iter().all(safe).then_some(())).await;

    // It hears of commits at once, and gets them late.
    cluster.route(leader, behind).reroute(Duration::from_millis(900)).unwrap();
    let traffic = Traffic::start(&notary);
    let status = until("the leader knows", async || {
        let status = notary.log.status(deadline()).await.ok()?;
        (status.members[behind].state == Some(State::Lagging)).then_some(status)
    })
    .await;
    assert!(status.members[behind].lag_ms > Some(1000) && status.members[near].version.is_some());
    assert_eq!(
        (status.margin(), status.can_spare(near as u8), status.can_spare(behind as u8)),
        (0, false, true)
    );
    until("it says so itself", async || {
        cluster.get(behind, "/readyz").1.starts_with(b"lagging").then_some(())
    })
    .await;
    until("its metrics say so", async || (cluster.metric(behind, "lag_seconds") > 1.0).then_some(())).await;
    until("the other follower must stay", async || (!safe(near)).then_some(())).await;
    cluster.route(leader, behind).reroute(Duration::ZERO).unwrap();
    cluster.verify(&traffic.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_notaries_cannot_hear_is_reached_through_a_follower() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let stranger = cluster.notary().await;
    let traffic = Traffic::start(&notary);
    let seats = cluster.seats().await;
    seats[1..].iter().for_each(|&other| cluster.guard(other, seats[0], |_| false));
    cluster.cut(seats[0], CLIENTS);
    let issued = notary.issue(3).await;
    assert!(seats[1..].iter().any(|&seat| cluster.metric(seat, "forwarded_requests_total") > 0.0));

    // The leader still knows who is asking.
    let commitment = Entry::Commitment { session: notary.session(0), digest: [1; 32] };
    let anyone = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    for log in [&stranger.log, &anyone] {
        assert_eq!(log.append(&commitment, deadline()).await, Err(Refusal::NotYours.into()));
    }
    assert!(anyone.attestation(issued[0].session, deadline()).await.unwrap().is_some());

    cluster.heal();
    let forwarded =
        || seats.iter().map(|&seat| cluster.metric(seat, "forwarded_requests_total")).sum::<f64>();
    until("requests go directly again", async || {
        let before = forwarded();
        notary.issue(1).await;
        (forwarded() == before).then_some(())
    })
    .await;
    cluster.verify(&[issued, traffic.finish().await].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_gets_no_cosignatures_hands_over() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seats = cluster.seats().await;
    let handovers = || cluster.metric(seats[0], "handovers_total{reason=\"Cosignatures\"}");
    assert_eq!(handovers(), 0.0);
    seats[1..].iter().for_each(|&other| cluster.guard(seats[0], other, |call| call == Call::Cosign));
    let issued = notary.issue(3).await;
    assert!(handovers() > 0.0);
    cluster.verify(&issued).await;
}

/// After an outage the clocks are hours ahead of the last entry. A leader that carried log time on from there
/// would let a thief date a session before the theft.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_knows_no_other_clock_takes_no_session_from_before_an_outage() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seats = cluster.seats().await;
    seats[1..].iter().for_each(|&other| cluster.guard(seats[0], other, |call| call == Call::Hello));
    until("it knows none", async || (cluster.metric(seats[0], "replicas_alive") == 1.0).then_some(())).await;
    notary.issue(1).await;

    let backdated = notary.session(0);
    cluster.nodes.iter().for_each(|node| node.skew.store(7_200_000, Relaxed));
    let is_ahead = async |seat: usize| {
        let status = cluster.reader(seat).status().await.ok()?;
        (status.clock_ms > backdated.time_ms() + 3_600_000).then_some(())
    };
    until("the others know the time", async || is_ahead(seats[1]).await.and(is_ahead(seats[2]).await)).await;
    let outcome = notary.log.commit(backdated, [1; 32], deadline()).await;
    assert_eq!(outcome.err(), Some(Refusal::OutsideWindow.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_is_far_from_the_notaries_hands_over() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let far = cluster.await_leader().await;
    cluster.route(CLIENTS, far).reroute(FAR).unwrap();
    let mut reporting = JoinSet::new();
    let log = notary.log.clone();
    reporting.spawn(async move {
        while log.report(Load::default(), deadline()).await.is_ok() {
            sleep(REPORT_INTERVAL).await;
        }
    });
    let traffic = Traffic::start(&notary);
    until("another leads", async || (cluster.await_leader().await != far).then_some(())).await;
    assert!(cluster.metric(far, "handovers_total{reason=\"Distance\"}") > 0.0);
    cluster.verify(&traffic.finish().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connections_keep_nobody_out_and_are_bounded() {
    let cluster = Cluster::start(1).await;
    let issued = cluster.notary().await.issue(1).await;
    let address = cluster.nodes[0].config.listen.to_string();
    let anonymous = blindnotary_net::Connector::new(blindnotary_net::tls::client_config(
        cluster.root.key(),
        Role::Replica,
    ));
    let (notary, _) = cluster.node("hoarder", Role::Notary);
    for connector in [anonymous, notary.connector(Role::Replica)] {
        let mut closed = JoinSet::new();
        for _ in 0..100 {
            let (mut stream, _) = connector.connect(&address).await.unwrap();
            closed.spawn(async move { stream.read(&mut [0]).await.ok() });
        }
        cluster.verify(&issued).await;
        for _ in 0..100 - 64 {
            tokio::time::timeout(Duration::from_secs(20), closed.join_next())
                .await
                .expect("too many stay open");
        }
    }
    let mut unfinished = Vec::new();
    for _ in 0..300 {
        unfinished.push(TcpStream::connect(&address).await.unwrap());
    }
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_operator_brings_back_a_log_time_that_jumped_ahead() {
    const YEAR_MS: u64 = 365 * 86_400_000;
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let (_, operator) = cluster.node("operator", Role::Operator);
    let is_ahead = |time_ms: u64| time_ms > WallClock::default().now_ms() + YEAR_MS / 2;
    let reset = async |to_ms| {
        let from_ms = operator.status(deadline()).await.unwrap().time_ms;
        let entry = Entry::TimeReset { from_ms, to_ms };
        assert_eq!(notary.log.append(&entry, deadline()).await, Err(Refusal::NotYours.into()));
        operator.append(&entry, deadline()).await.unwrap();
        operator.status(deadline()).await.unwrap().time_ms
    };
    let open = notary.session(0);
    notary.log.commit(open, [1; 32], deadline()).await.unwrap();
    cluster.nodes.iter().for_each(|node| node.skew.store(YEAR_MS as i64, Relaxed));
    until("log time jumps", async || is_ahead(notary.log.now_ms()?).then_some(())).await;
    until("every clock is known", async || {
        is_ahead(operator.status(deadline()).await.ok()?.clock_ms).then_some(())
    })
    .await;
    let mut issued = notary.issue(300).await;
    assert!(is_ahead(reset(0).await), "it went back further than the clocks");

    cluster.nodes.iter().for_each(|node| node.skew.store(0, Relaxed));
    let status = until("the clocks are right", async || {
        operator.status(deadline()).await.ok().filter(|status| !is_ahead(status.clock_ms))
    })
    .await;
    assert!(is_ahead(status.time_ms));
    assert!(!is_ahead(reset(status.clock_ms).await));
    until("the notary knows", async || (!is_ahead(notary.log.now_ms()?)).then_some(())).await;
    notary.log.append(&notary.key.attest(open, [1; 32]), deadline()).await.unwrap();
    issued.extend(notary.issue(300).await);

    // Sessions of both eras stay unique, also for replicas that start from a snapshot.
    (0..3).for_each(|seat| cluster.crash(seat));
    (0..3).for_each(|seat| cluster.boot(seat));
    for session in [open, issued[0].session] {
        assert_eq!(
            notary.log.commit(session, [2; 32], deadline()).await.err(),
            Some(LogError::Refused(Refusal::Conflict))
        );
    }
    cluster.verify(&issued).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_log_tells_of_keys_twins_and_relays() {
    let cluster = Cluster::start(1).await;
    let notary = cluster.notary().await;
    let (_, relay) = cluster.node("relay", Role::Relay);
    let successor = blindnotary_trust::SigningKey::generate_strict(notary.credentials.identity());
    let thief = LogClient::connect(&cluster.addresses, &notary.credentials);
    thief.append(&Entry::KeyRegistered(Box::new(successor.certificate().clone())), deadline()).await.unwrap();
    assert_eq!(notary.log.keys_registered(deadline()).await, Ok(2));

    let load = |address: &str| Load { address: address.into(), accepting: true, ..Load::default() };
    let all = until("the twin shows", async || {
        notary.log.report(load("home:1"), deadline()).await.unwrap();
        thief.report(load("away:1"), deadline()).await.unwrap();
        relay.report(load("relay:1"), deadline()).await.unwrap();
        Some(relay.notaries(deadline()).await.unwrap()).filter(|all| all.len() == 2 && all[0].twin.is_some())
    })
    .await;
    assert_eq!((all[0].twin.as_deref(), all[1].role), (Some("home:1"), Role::Relay));

    for key_id in [notary.key.id(), successor.id()] {
        assert_eq!(relay.keyholders(deadline()).await.unwrap(), ["notary"]);
        notary.log.append(&Entry::KeyRetired { key_id }, deadline()).await.unwrap();
    }
    assert_eq!(relay.keyholders(deadline()).await, Ok(Vec::new()));
}

/// The commitment is logged just behind the revocation, while the follower that is asked for its receipt knows of neither.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_near_follower_gives_no_receipt_to_a_notary_whose_revocation_came_first() {
    let cluster = Cluster::start(3).await;
    let leader = cluster.await_leader().await;
    cluster.move_away(leader, FAR);
    let [revoked, honest] = [cluster.notary().await, cluster.notary().await];
    let issued = [revoked.issue(2).await, honest.issue(2).await].concat();
    let from = blindnotary_trust::Scope::FromIndex(issued[3].receipt.index + 1);
    let revocation = cluster.root.revoke(revoked.credentials.certificate(), from);
    let revocation = Entry::Revocation(Box::new(revocation));
    // The follower answers first, then.
    cluster.cut(leader, CLIENTS);
    // One client sends the two in order. Any node may hand in a revocation, its own included.
    let (_, refused, granted) = tokio::join!(
        biased;
        revoked.log.append(&revocation, deadline()),
        revoked.log.commit(revoked.session(0), [1; 32], deadline()),
        honest.log.commit(honest.session(0), [1; 32], deadline()),
    );
    assert_eq!(refused.map(drop), Err(Refusal::Revoked.into()));
    granted.unwrap();
}
