//! A healthy log: receipts, rules, who may ask what, and soft state.

use std::{
    collections::{BTreeSet, HashMap},
    sync::atomic::Ordering::Relaxed,
};

use blindnotary_log_client::{Load, LogClient, LogError, MAX_DETAIL_LEN, Pool, Refusal, WallClock};
use blindnotary_trust::{Entry, Role, SigningKey, Trust};
use futures::future::join_all;
use testbed::Call;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::harness::{Cluster, Notary, deadline, until};

const DAY: i64 = 86_400_000;

async fn refusal(log: &LogClient, entry: &Entry) -> Refusal {
    match log.append(entry, deadline()).await {
        Err(LogError::Refused(refusal)) => refusal,
        other => panic!("not refused: {other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn attestations_verify_and_can_be_looked_up() {
    for seats in [1, 3, 5] {
        let cluster = Cluster::start(seats).await;
        let notary = cluster.notary().await;
        let trust = Trust::new(cluster.root.key());
        let issued = join_all((0..50).map(|_| notary.issue(4))).await.concat();
        let anyone = LogClient::anonymous(&cluster.addresses, cluster.root.key());
        for attestation in &issued {
            let found = anyone.attestation(attestation.session, deadline()).await.unwrap().unwrap();
            assert_eq!(found.verify(&trust).unwrap(), attestation.verify(&trust).unwrap());
        }
        assert_eq!(anyone.attestation(notary.session(0), deadline()).await, Ok(None));
        cluster.verify(&issued).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn of_racing_digests_one_wins_and_repeats_share_its_index() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let session = notary.session(0);
    let outcomes = join_all((0..40).map(|n| notary.log.commit(session, [n % 4; 32], deadline()))).await;
    let won: Vec<_> = outcomes.iter().flatten().map(|logged| (logged.index(), logged.digest())).collect();
    assert_eq!(won, [won[0]; 10]);
    assert_eq!(
        outcomes.iter().filter(|lost| matches!(lost, Err(LogError::Refused(Refusal::Conflict)))).count(),
        30
    );
    assert_eq!(notary.log.status(deadline()).await.unwrap().size, 2);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn callers_append_only_what_is_theirs() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let other = cluster.notary().await;
    let anyone = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    let (_, operator) = cluster.node("operator", Role::Operator);
    let next = SigningKey::generate_strict(notary.credentials.identity());
    let commitment = Entry::Commitment { session: notary.session(0), digest: [1; 32] };
    let registration = Entry::KeyRegistered(Box::new(next.certificate().clone()));
    let retirement = Entry::KeyRetired { key_id: notary.key.id() };
    for entry in [&commitment, &registration, &retirement] {
        assert_eq!(refusal(&anyone, entry).await, Refusal::NotYours);
        assert_eq!(refusal(&other.log, entry).await, Refusal::NotYours);
    }
    assert_eq!(refusal(&operator, &commitment).await, Refusal::NotYours);
    assert_eq!(operator.report(Load::default(), deadline()).await, Err(Refusal::NotYours.into()));

    notary.log.append(&registration, deadline()).await.unwrap();
    assert_eq!(notary.log.active_keys(deadline()).await.unwrap(), [next.id(), notary.key.id()]);
    operator.append(&retirement, deadline()).await.unwrap();
    assert_eq!(notary.log.active_keys(deadline()).await.unwrap(), [next.id()]);
    assert_eq!(notary.try_issue(deadline()).await, Err(Refusal::KeyNotActive.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_revoked_notary_is_shut_out() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let other = cluster.notary().await;
    let issued = notary.issue(1).await;
    let revocation = cluster.root.revoke(
        notary.credentials.certificate(),
        blindnotary_trust::Scope::FromIndex(issued[0].receipt.index + 1),
    );
    other.log.append(&Entry::Revocation(Box::new(revocation)), deadline()).await.unwrap();
    assert_eq!(notary.try_issue(deadline()).await, Err(Refusal::Revoked.into()));
    assert_eq!(notary.log.report(Load::default(), deadline()).await, Err(Refusal::Revoked.into()));
    until("clients know", async || other.log.is_revoked(notary.credentials.certificate()).then_some(()))
        .await;
    cluster.verify(&[issued, other.issue(1).await].concat()).await;
}

/// Each case has its own log, since another's last wrong reading could linger and make two wrong clocks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_wrong_clock_does_not_move_log_time() {
    // With two replicas left there is no middle clock.
    for running in [3, 2] {
        join_all((0..running).map(|rank| set_one_clock_wrong(running, rank))).await;
    }
}

/// The leader has rank 0.
async fn set_one_clock_wrong(running: usize, rank: usize) {
    let mut cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let seats = cluster.seats().await;
    seats[running..].iter().for_each(|&seat| cluster.crash(seat));
    for skew in [DAY, 0, -DAY, 0] {
        cluster.nodes[seats[rank]].skew.store(skew, Relaxed);
        expect_true_time(&notary, &format!("{rank} of {running} at {skew}")).await;
    }
}

/// A clock that has been put right must count as right again, or the next wrong one would make two.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clocks_that_go_wrong_in_turn_do_not_move_log_time() {
    let mut cluster = Cluster::start(3).await;
    let routes = (0..3).flat_map(|from| (0..3).map(move |to| (from, to))).filter(|(from, to)| from != to);
    let hellos: HashMap<_, _> =
        routes.map(|(from, to)| ((from, to), cluster.count_calls(from, to, Call::Hello))).collect();
    let notary = cluster.notary().await;
    let seats = cluster.seats().await;
    for running in [3, 2] {
        let (live, crashed) = seats.split_at(running);
        crashed.iter().for_each(|&seat| cluster.crash(seat));
        for (seat, skew) in live.iter().flat_map(|&seat| [DAY, 0, -DAY, 0].map(|skew| (seat, skew))) {
            cluster.nodes[seat].skew.store(skew, Relaxed);
            // A replica asks again only once it has the answer, or has waited longer than a reading lasts.
            for &other in live.iter().filter(|&&other| other != seat) {
                let asked = &hellos[&(other, seat)];
                let before = asked.load(Relaxed);
                until("the clock has been read", async || (asked.load(Relaxed) >= before + 2).then_some(()))
                    .await;
            }
            expect_true_time(&notary, &format!("seat {seat} of {live:?} at {skew}")).await;
        }
    }
}

/// Checks that log time moves on, that it is right, and that the log issues.
async fn expect_true_time(notary: &Notary, case: &str) {
    let before = notary.log.status(deadline()).await.unwrap().time_ms;
    let moved =
        async || Some(notary.log.status(deadline()).await.ok()?.time_ms).filter(|&now| now > before + 600);
    let now = until("log time moves on", moved).await;
    assert!(now.abs_diff(WallClock::default().now_ms()) < 600_000, "{case}");
    notary.issue(1).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn notaries_are_sampled_while_they_report() {
    let cluster = Cluster::start(1).await;
    let notaries: Vec<_> = (0..40).map(|n| cluster.node(&format!("notary-{n:02}"), Role::Notary).1).collect();
    let load = |n: usize| Load {
        address: format!("host:{n}"),
        accepting: n >= 10,
        detail: vec![1],
        ..Load::default()
    };
    let mut seen = BTreeSet::new();
    until("every accepting notary has been sampled", async || {
        for sample in join_all(
            notaries
                .iter()
                .enumerate()
                .map(|(n, log)| log.report_in(Pool { protocol: 1, region: None }, load(n), deadline())),
        )
        .await
        {
            let sample = sample.unwrap();
            assert!(sample.len() <= 16 && sample.iter().all(|notary| notary.load.accepting));
            seen.extend(sample.into_iter().map(|notary| notary.name));
        }
        let all = notaries[0].notaries(deadline()).await.unwrap();
        (seen.len() == 30 && all.into_iter().map(|notary| notary.load).eq((0..40).map(load))).then_some(())
    })
    .await;
    until("they expire", async || notaries[0].notaries(deadline()).await.unwrap().is_empty().then_some(()))
        .await;
    let large = Load { detail: vec![0; MAX_DETAIL_LEN + 1], ..Load::default() };
    assert_eq!(notaries[0].report(large, deadline()).await, Err(Refusal::TooLarge.into()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_notary_hears_of_a_tenant_that_floods_two_others_and_a_relay_has_no_say() {
    let cluster = Cluster::start(1).await;
    let [(_, first), (_, second), (_, other)] =
        ["first", "second", "other"].map(|name| cluster.node(name, Role::Notary));
    let report = |tenant, came| vec![(tenant, blindnotary_log_client::Demand { came, served: 100 })];
    until("the third notary knows the heavy tenant", async || {
        for flooded in [&first, &second] {
            flooded.report_demand(report(7, 900), deadline()).await.unwrap();
        }
        (*other.report_demand(report(8, 100), deadline()).await.unwrap() == [7]).then_some(())
    })
    .await;
    let (_, relay) = cluster.node("relay", Role::Relay);
    let refused = async || relay.report_demand(report(8, 900), deadline()).await.err();
    assert_eq!(until("the relay is heard", refused).await, Refusal::NotYours.into());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn malformed_frames_close_only_their_connection() {
    let cluster = Cluster::start(1).await;
    let notary = cluster.notary().await;
    let frames: [&[u8]; 4] = [&[0, 0, 0, 0], &[0, 0, 0, 3, 9, 0, 0], &[0, 0, 0, 3, 1, 0, 99], &[255; 4]];
    for frame in frames {
        let (mut stream, _) =
            notary.credentials.connector(Role::Replica).connect(&cluster.addresses[0]).await.unwrap();
        stream.write_all(frame).await.unwrap();
        stream.flush().await.unwrap();
        assert!(!matches!(stream.read(&mut [0]).await, Ok(1)), "{frame:?} was answered");
    }
    cluster.verify(&notary.issue(1).await).await;
}
