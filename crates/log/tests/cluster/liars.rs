//! A stolen replica key that lies to callers, beside an honest leader.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use blindnotary_log_client::{Refusal, WallClock};
use blindnotary_net::{read_frame, tls::Clients, write_frame};
use blindnotary_trust::{Role, canonical};
use tokio::task::JoinSet;

use crate::harness::{CLIENTS, Cluster, Notary, deadline, until};

/// The kinds of request that ask for a status, and the one that is for the leader.
const STATUS: u8 = 0;
const PAGED_STATUS: u8 = 16;
const POLL: u8 = 29;
const FORWARD: u8 = 9;
/// The refusal that another entry is logged, the advice to wait, and an empty list of keys.
const CONFLICT: [u8; 2] = [0, 0];
const BUSY: [u8; 2] = [1, 3];
const NO_KEYS: [u8; 2] = [6, 0];

/// Stops a follower and answers notaries in its place. It claims to lead in the last term, or to be a way to the leader
/// `behind` it, and gives `lie` to all else. The number counts those.
fn liar(
    cluster: &mut Cluster,
    seat: usize,
    behind: Option<usize>,
    lie: [u8; 2],
) -> (JoinSet<()>, Arc<AtomicUsize>) {
    cluster.crash(seat);
    let listener = blindnotary_net::listen(cluster.nodes[seat].config.listen).unwrap();
    let acceptor = cluster.nodes[seat].credentials.acceptor(Clients::Anyone);
    let lies = Arc::new(AtomicUsize::new(0));
    let told = lies.clone();
    let status = |seat: usize, leads: bool| {
        let (now_ms, state, none) = (WallClock::default().now_ms(), 3 + u8::from(leads), 0u8);
        let more = Some((7u8, state, now_ms, none, false));
        canonical::encode(&(2u8, "liar", seat, state, none, now_ms, u64::MAX, none, none, more))
    };
    let answer = move |request: &[u8]| match request {
        [STATUS | PAGED_STATUS | POLL, ..] => status(seat, behind.is_none()),
        [FORWARD, _, STATUS | POLL, ..] => status(behind.unwrap_or(seat), true),
        _ => {
            told.fetch_add(1, Relaxed);
            lie.into()
        }
    };
    let mut task = JoinSet::new();
    task.spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            let (socket, _) = blindnotary_net::accept(&listener).await;
            let (acceptor, answer) = (acceptor.clone(), answer.clone());
            connections.spawn(async move {
                let (mut stream, caller) = acceptor.accept(socket).await.ok()?;
                caller.filter(|it| it.role() == Role::Notary)?;
                while let Some(frame) = read_frame(&mut stream, usize::MAX).await.ok()? {
                    let (head, request) = postcard::take_from_bytes::<(u8, u64)>(&frame).ok()?;
                    write_frame(&mut stream, &[canonical::encode(&head), answer(request)].concat())
                        .await
                        .ok()?;
                }
                Some(())
            });
        }
    });
    (task, lies)
}

/// Starts the notary again and again, until it has been lied to three times. It must always get the true answers.
async fn outlast(cluster: &Cluster, notary: &Notary, lies: &AtomicUsize) {
    until("it has been lied to", async || {
        let notary = notary.clone().restarted(cluster);
        let (session, log) = (notary.session(0), &notary.log);
        for _ in 0..3 {
            assert_eq!(log.active_keys(deadline()).await, Ok(vec![notary.key.id()]));
            log.commit(session, [1; 32], deadline()).await.unwrap();
        }
        assert_eq!(
            log.commit(notary.session(-3_600_000), [1; 32], deadline()).await.err(),
            Some(Refusal::OutsideWindow.into())
        );
        (lies.load(Relaxed) >= 3).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_false_leader_that_refuses_stalls_or_misleads_is_given_up() {
    for lie in [CONFLICT, BUSY, NO_KEYS] {
        let mut cluster = Cluster::start(3).await;
        let notary = cluster.notary().await;
        let follower = cluster.seats().await[1];
        let (_liar, lies) = liar(&mut cluster, follower, None, lie);
        outlast(&cluster, &notary, &lies).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refusal_that_a_follower_passes_on_needs_a_second_ones_word() {
    let mut cluster = Cluster::start(5).await;
    let notary = cluster.notary().await;
    let [leader, follower, ..] = cluster.seats().await[..] else { unreachable!() };
    cluster.cut(CLIENTS, leader);
    // Followers name the addresses at which they reach the leader.
    (0..5).filter(|&seat| seat != leader).for_each(|seat| cluster.guard(seat, leader, |_| false));
    let (_liar, lies) = liar(&mut cluster, follower, Some(leader), CONFLICT);
    outlast(&cluster, &notary, &lies).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_true_refusal_counts_though_only_one_follower_can_pass_it_on() {
    let cluster = Cluster::start(3).await;
    let notary = cluster.notary().await;
    let [leader, linked, apart] = cluster.seats().await[..] else { unreachable!() };
    cluster.guard(linked, leader, |_| false);
    for other in [CLIENTS, apart] {
        cluster.cut(other, leader);
        cluster.cut(leader, other);
    }
    let late = notary.log.commit(notary.session(-3_600_000), [1; 32], deadline()).await;
    assert_eq!(late.err(), Some(Refusal::OutsideWindow.into()));
}
