//! What a node's regular poll costs.

use std::time::{Duration, Instant};

use blindnotary_trust::{Entry, Revocation, Role, Scope, canonical::encode};

use crate::harness::{Cluster, ask_raw, deadline, until};

/// The bytes of a replica's answer to a poll by a caller that has the revocations in `known`.
async fn poll(cluster: &Cluster, known: &[Revocation], seeks_leader: bool) -> Vec<u8> {
    const POLL: u8 = 29;
    let hash = known.iter().fold([0; 32], |hash, next| tlog_tiles::record_hash(&encode(&(hash, next))).0);
    let caller = cluster.root.enroll("caller", Role::Notary, None).unwrap().into();
    let request = (POLL, known.len(), hash, seeks_leader.then_some(0u64));
    ask_raw(&cluster.addresses[0], &caller, request).await.unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_poll_brings_only_the_revocations_that_its_caller_lacks() {
    let cluster = Cluster::start(1).await;
    let notary = cluster.notary().await;
    let retired = ["a", "b", "c"].map(|name| {
        let former = cluster.root.enroll(name, Role::Notary, None).unwrap();
        cluster.root.revoke(former.certificate(), Scope::Retired)
    });
    for revocation in &retired {
        notary.log.append(&Entry::Revocation(Box::new(revocation.clone())), deadline()).await.unwrap();
    }
    let sent = async |known| {
        let reply = poll(&cluster, known, false).await;
        retired
            .each_ref()
            .map(|it| encode(&it.signature))
            .map(|it| reply.windows(it.len()).any(|at| at == it))
    };
    until("it lists all three", async || (sent(&[]).await == [true; 3]).then_some(())).await;
    assert_eq!(sent(&retired[..2]).await, [false, false, true]);
    assert_eq!(sent(&retired[1..]).await, [true; 3], "a caller with another list gets the whole one");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_that_cannot_lead_holds_a_seekers_poll_for_a_second() {
    let mut cluster = Cluster::start(3).await;
    (0..3).for_each(|seat| cluster.crash(seat));
    cluster.boot(0);
    until("it answers", async || cluster.state(0).await).await;
    let asked = Instant::now();
    poll(&cluster, &[], true).await;
    // A slow machine only makes it longer.
    assert!(asked.elapsed() >= Duration::from_secs(1));
}

/// Its client asks so if a detour has answered before the replica itself, and would never give up on a refusal.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_only_the_last_release_asks_is_answered() {
    const STATUS_UNLESS: u8 = 16;
    const KEY_DIGESTS: u8 = 28;
    const STATUS: u8 = 2;
    const NOTED: u8 = 18;
    let cluster = Cluster::start(1).await;
    cluster.await_leader().await;
    let (caller, _) = cluster.node("caller", Role::Notary);
    let last = cluster.root.revoke(caller.certificate(), Scope::Retired).signature;
    let kind = |reply: Option<Vec<u8>>| reply.unwrap()[0];
    assert_eq!(kind(ask_raw(&cluster.addresses[0], &caller, (STATUS_UNLESS, 1u64, last)).await), STATUS);
    assert_eq!(kind(ask_raw(&cluster.addresses[0], &caller, KEY_DIGESTS).await), NOTED);
}
