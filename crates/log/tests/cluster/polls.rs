//! What a node's regular poll costs.

use std::time::{Duration, Instant};

use blindnotary_log_client::{EpochMemory, LogClient, Reader, protocol::poll::PAGE};
use blindnotary_trust::{Entry, Revocation, Role, Scope, SecretKey, canonical::encode};
use futures::{StreamExt, stream};

use crate::harness::{CLIENTS, Cluster, ask_raw, deadline, until};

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

/// A log of three seats, and its revocations, which fill this many pages and begin another.
async fn log_with_pages(pages: usize) -> (Cluster, Vec<Revocation>) {
    let cluster = Cluster::start(3).await;
    let (_, log) = cluster.node("operator", Role::Operator);
    let revoke = async |_| {
        let revocation = cluster.root.sign_revocation("pod", SecretKey::generate().public(), Scope::Retired);
        log.append(&Entry::Revocation(revocation.unwrap().into()), deadline()).await.unwrap();
    };
    stream::iter(0..pages * PAGE + 3).for_each_concurrent(256, revoke).await;
    let mut all = Vec::new();
    for seat in 0..3 {
        let whole = |status: &blindnotary_log_client::Status| status.revocations.len() == pages * PAGE + 3;
        all = until("it has them all", async || cluster.reader(seat).status().await.ok().filter(whole))
            .await
            .revocations;
    }
    (cluster, all)
}

fn fetched(cluster: &Cluster) -> usize {
    (0..3).map(|seat| cluster.bytes_fetched(seat, CLIENTS) as usize).sum()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_list_of_revocations_is_fetched_once_for_all_replicas_and_questions() {
    let (cluster, all) = log_with_pages(6).await;
    let (before, epochs) = (fetched(&cluster), EpochMemory::from(cluster.root.key()));
    let log = LogClient::anonymous(&cluster.addresses, &epochs);
    for address in &cluster.addresses {
        assert!(log.status(deadline()).await.unwrap().revocations == all);
        assert!(Reader::new(address, &epochs).status().await.unwrap().revocations == all);
    }
    let census = log.census(deadline()).await.unwrap();
    assert!(census.revocations == all && census.members.iter().any(|seat| seat.holder.is_some()));
    // Whole lists would make ten. On a busy machine a page may be asked for again, or a status come by a detour.
    assert!(fetched(&cluster) - before < 6 * encode(&all).len());

    const STATUS: u8 = 0;
    let whole = ask_raw(&cluster.addresses[0], &cluster.nodes[1].credentials, STATUS).await.unwrap();
    assert!(whole.len() > encode(&all).len(), "an earlier release gets the whole list");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a backup of a log that hasn't grown fetches no list")]
async fn known_issue_each_step_of_an_archiver_fetches_every_revocation_again() {
    let (cluster, all) = log_with_pages(1).await;
    let archiver =
        blindnotary_log_tools::Archiver::new(cluster.path("archive").to_str().unwrap(), cluster.root.key());
    let sources =
        [blindnotary_log_tools::Source::named(Reader::new(&cluster.addresses[0], cluster.root.key()))];
    let archiver = archiver.unwrap();
    archiver.step(&sources).await.unwrap();
    let before = fetched(&cluster);
    archiver.step(&sources).await.unwrap();
    assert!(
        fetched(&cluster) - before < encode(&all).len(),
        "a backup of a log that hasn't grown fetches no list"
    );
}
