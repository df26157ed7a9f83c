//! What a node's regular poll costs.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use blindnotary_log_client::{EpochMemory, LogClient, Reader, Status, protocol::poll::PAGE};
use blindnotary_log_tools::{Archiver, Source};
use blindnotary_net::{Credentials, read_frame, tls::Clients, write_frame};
use blindnotary_trust::{Entry, Revocation, Role, Scope, SecretKey, canonical::encode};
use futures::{StreamExt, stream};
use testbed::{Route, link::Direction};
use tokio::{io::split, net::TcpStream, sync::Mutex, task::JoinSet};

use crate::harness::{CLIENTS, Cluster, ask_raw, deadline, free_address, until};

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

async fn revoke(cluster: &Cluster, log: &LogClient, count: usize) {
    let revoke = async |_| {
        let revocation = cluster.root.sign_revocation("pod", SecretKey::generate().public(), Scope::Retired);
        log.append(&Entry::Revocation(revocation.unwrap().into()), deadline()).await.unwrap();
    };
    stream::iter(0..count).for_each_concurrent(256, revoke).await;
}

/// A log of three seats, and its revocations, which fill this many pages and begin another.
async fn log_with_pages(pages: usize) -> (Cluster, Vec<Revocation>) {
    let cluster = Cluster::start(3).await;
    let (_, log) = cluster.node("operator", Role::Operator);
    revoke(&cluster, &log, pages * PAGE + 3).await;
    let mut all = Vec::new();
    for seat in 0..3 {
        let whole = |status: &Status| status.revocations.len() == pages * PAGE + 3;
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
async fn an_archiver_fetches_no_revocation_twice_and_still_hears_of_new_ones() {
    let (cluster, all) = log_with_pages(1).await;
    let (_, log) = cluster.node("operator", Role::Operator);
    revoke(&cluster, &log, PAGE / 2).await;
    let archiver = Archiver::new(cluster.path("archive").to_str().unwrap(), cluster.root.key()).unwrap();
    drop(log);
    let (epochs, leader) = (EpochMemory::from(cluster.root.key()), cluster.await_leader().await);
    // A way of its own, by which no other client's bytes go.
    let way = Route::new(cluster.nodes[leader].config.listen).unwrap();
    let reader = || Reader::new(&way.addr().to_string(), &epochs);
    let sources = [Source::named(reader())];
    until("it has them all", async || {
        reader().status().await.ok().filter(|it| it.revocations.len() == all.len() + PAGE / 2)
    })
    .await;
    archiver.step(&sources).await.unwrap();
    let before = way.link().bytes(Direction::Down);
    archiver.step(&sources).await.unwrap();
    assert!(way.link().bytes(Direction::Down) - before < encode(&all).len() as u64 / 4);

    revoke(&cluster, &cluster.node("operator", Role::Operator).1, 2).await;
    let is_whole = |status: &Status| status.revocations.len() == all.len() + PAGE / 2 + 2;
    let short = until("it has the new ones", async || reader().status().await.ok().filter(is_whole)).await;
    assert!(short.revocations == cluster.reader(leader).status().await.unwrap().revocations);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn revocations_are_agreed_on_only_by_a_quorum() {
    let (mut cluster, all) = log_with_pages(1).await;
    let log = LogClient::anonymous(&cluster.addresses, cluster.root.key());
    until("a quorum lists them", async || (log.agreed_revocations().await == all).then_some(())).await;
    (1..3).for_each(|seat| cluster.crash(seat));
    assert_eq!(log.agreed_revocations().await, []);
}

/// Carries a connection to the replica that has the key `own`, but holds back for good a reply that is longer than two pages, with all that
/// follows it. So does a link on which that reply takes longer than a poll may.
async fn carry_short_replies(
    socket: TcpStream,
    own: Credentials,
    caller: Credentials,
    address: String,
) -> Option<()> {
    let (near, _) = own.acceptor(Clients::Anyone).accept(socket).await.ok()?;
    let (far, _) = caller.connector(Role::Replica).connect(&address).await.ok()?;
    let ((mut near_in, mut near_out), (mut far_in, mut far_out)) = (split(near), split(far));
    let replies = async {
        while let Ok(Some(reply)) = read_frame(&mut far_in, 2 * PAGE * 110).await {
            write_frame(&mut near_out, &reply).await.ok()?;
        }
        std::future::pending().await
    };
    tokio::select! {
        _ = tokio::io::copy(&mut near_in, &mut far_out) => None,
        ended = replies => ended,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_node_gets_more_new_revocations_than_one_reply_could_bring_in_time() {
    let mut cluster = Cluster::enroll(1).await;
    let (front, is_open) = (free_address(), Arc::new(AtomicBool::new(true)));
    // The node dials the address that the replica names, too.
    cluster.nodes[0].config.replicas[0] = front.to_string();
    blindnotary_log::create(&cluster.nodes[0].config).unwrap();
    cluster.boot(0);
    let (own, address) = (cluster.nodes[0].credentials.clone(), cluster.nodes[0].config.listen.to_string());
    let (listener, flag) = (blindnotary_net::listen(front).unwrap(), is_open.clone());
    let connections = Arc::new(Mutex::new(JoinSet::new()));
    let carried = connections.clone();
    tokio::spawn(async move {
        loop {
            let (socket, _) = blindnotary_net::accept(&listener).await;
            let mut carried = carried.lock().await;
            if flag.load(SeqCst) {
                carried.spawn(carry_short_replies(socket, own.clone(), own.clone(), address.clone()));
            }
        }
    });
    let node = LogClient::anonymous(&[front.to_string()], cluster.root.key());
    until("the node polls", async || node.now_ms()).await;

    // No poll comes between these revocations.
    is_open.store(false, SeqCst);
    connections.lock().await.shutdown().await;
    let (last, log) = cluster.node("operator", Role::Operator);
    revoke(&cluster, &log, 3 * PAGE).await;
    let revocation = cluster.root.revoke(last.certificate(), Scope::Retired);
    log.append(&Entry::Revocation(revocation.into()), deadline()).await.unwrap();
    is_open.store(true, SeqCst);
    until("it has the last", async || {
        (node.is_revoked(last.certificate()) && node.is_reachable()).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_rejoins_though_the_whole_list_could_not_reach_it_in_time() {
    let (mut cluster, _) = log_with_pages(3).await;
    let far = cluster.seats().await[1];
    cluster.crash(far);
    for seat in (0..3).filter(|seat| *seat != far) {
        // It would also try the address that clients dial.
        cluster.cut(CLIENTS, seat);
        let front = free_address();
        cluster.nodes[far].config.replicas[seat] = front.to_string();
        let [own, caller] = [seat, far].map(|seat| cluster.nodes[seat].credentials.clone());
        let (listener, address) =
            (blindnotary_net::listen(front).unwrap(), cluster.reader(seat).address().to_owned());
        tokio::spawn(async move {
            loop {
                let (socket, _) = blindnotary_net::accept(&listener).await;
                tokio::spawn(carry_short_replies(socket, own.clone(), caller.clone(), address.clone()));
            }
        });
    }
    cluster.boot(far);
    cluster.await_leader().await;
}
