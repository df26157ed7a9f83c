//! A virtual machine that is rolled back with its memory.
//!
//! No test can do that to a process. But one that has acknowledged batches and then gone back is in the same state as one
//! that never saw them, while a proxy with its key acknowledged them.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use blindnotary_net::{Credentials, read_frame, tls::Clients, write_frame};
use blindnotary_trust::{Entry, Role, canonical};
use tokio::{io::split, net::TcpStream, sync::Mutex, task::JoinSet, time::Instant};

use crate::harness::{Cluster, free_address, until};

/// The reply of a follower that has stored the batches of `request`, if that is a leader's.
fn acknowledge(request: &[u8]) -> Option<Vec<u8>> {
    /// The version, the call's number, the kind of request, the lineage and the claims.
    type Head = (u8, u64, u8, u8, Vec<(u64, u64, u64)>);
    /// The kind of peer's request, the receiver, the pass, the kind of message, the leader, the batch before, and a count.
    type Append = (u8, u64, Option<u64>, u8, (u64, u64, bool), Option<(u64, u64, u64)>, u64);
    let ((version, call, 20, 0, _), (1, _, _, 0, (term, leader, _), Some(before), count)) =
        postcard::from_bytes::<(Head, Append)>(request).ok()?
    else {
        return None;
    };
    let last = if count == 0 { before } else { (term, leader, before.2 + count) };
    Some(canonical::encode(&(version, call, 9u8, 3u8, Some(last))))
}

/// Carries a replica's connection to seat 2 at `address`, but answers a leader itself while it `forgets`.
async fn carry(
    socket: TcpStream,
    keys: Vec<Credentials>,
    address: String,
    forgets: Arc<AtomicBool>,
) -> Option<()> {
    let (near, caller) = keys[2].acceptor(Clients::Anyone).accept(socket).await.ok()?;
    let (far, _) =
        keys[usize::from(caller?.seat()?)].connector(Role::Replica).connect(&address).await.ok()?;
    let ((mut near_in, near_out), (mut far_in, mut far_out)) = (split(near), split(far));
    let near_out = Mutex::new(near_out);
    let requests = async {
        loop {
            let request = read_frame(&mut near_in, usize::MAX).await.ok()??;
            match acknowledge(&request).filter(|_| forgets.load(SeqCst)) {
                Some(reply) => write_frame(&mut *near_out.lock().await, &reply).await.ok()?,
                None => write_frame(&mut far_out, &request).await.ok()?,
            }
        }
    };
    let replies = async {
        loop {
            let reply = read_frame(&mut far_in, usize::MAX).await.ok()??;
            write_frame(&mut *near_out.lock().await, &reply).await.ok()?;
        }
    };
    tokio::select! {
        ended = requests => ended,
        ended = replies => ended,
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "a committed entry stays in the log")]
async fn known_issue_a_follower_that_goes_back_with_its_memory_helps_to_lose_an_entry() {
    let mut cluster = Cluster::enroll(3).await;
    let (front, forgets) = (free_address(), Arc::new(AtomicBool::new(false)));
    let (listener, flag) = (blindnotary_net::listen(front).unwrap(), forgets.clone());
    let keys = Vec::from_iter(cluster.nodes.iter().map(|node| node.credentials.clone()));
    let address = cluster.nodes[2].config.listen.to_string();
    tokio::spawn(async move {
        let mut connections = JoinSet::new();
        loop {
            let (socket, _) = blindnotary_net::accept(&listener).await;
            connections.spawn(carry(socket, keys.clone(), address.clone(), flag.clone()));
        }
    });
    cluster.nodes[..2].iter_mut().for_each(|node| node.config.replicas[2] = front.to_string());
    for seat in 0..3 {
        blindnotary_log::create(&cluster.nodes[seat].config).unwrap();
        cluster.boot(seat);
    }
    let notary = cluster.notary().await;
    let (leader, entry) = until("only the leader and the proxy have acknowledged an entry", async || {
        forgets.store(false, SeqCst);
        cluster.heal();
        let leader = cluster.await_leader().await;
        if leader == 2 {
            cluster.nodes[2].process.take().unwrap().exit(true).await.unwrap();
            cluster.boot(2);
            return None;
        }
        notary.issue(1).await;
        forgets.store(true, SeqCst);
        cluster.isolate(1 - leader);
        let session = notary.session(0);
        let entry = Entry::Commitment { session, digest: [1; 32] };
        notary.log.commit(session, [1; 32], Instant::now() + Duration::from_millis(500)).await.ok();
        let journal = fs::read(cluster.nodes[2].config.data_dir.join("batches/0000000000")).unwrap();
        let is_forgotten = !journal.windows(32).any(|window| window == session.to_bytes());
        let is_committed = cluster.reader(leader).entries(0, u64::MAX).await.ok()?.contains(&entry);
        (is_forgotten && is_committed).then_some((leader, entry))
    })
    .await;
    cluster.crash(leader);
    // This drops what the leader had sent to the other follower.
    cluster.route(leader, 1 - leader).reroute(Duration::ZERO).unwrap();
    forgets.store(false, SeqCst);
    cluster.heal();
    cluster.verify(&notary.restarted(&cluster).issue(1).await).await;
    let entries = cluster.reader(2).entries(0, u64::MAX).await.unwrap();
    assert!(entries.contains(&entry), "a committed entry stays in the log");
}
