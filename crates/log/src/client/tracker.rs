//! Keeps track of which replica leads.
//!
//! While the leader answers, only it is polled. As soon as it fails to, all replicas are, and the first to report
//! that it is committing takes its place. A paused or cut-off leader thus costs no time-out of an append.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use blindnotary_net::Connector;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, timeout},
};

use crate::{
    State, Status,
    protocol::{Reply, Request},
    rpc::{Remote, unexpected},
};

const POLL: Duration = Duration::from_millis(400);
const SEARCH: Duration = Duration::from_millis(50);
/// Often enough to keep a follower's connection open for the day that it leads.
const KEEP_WARM: Duration = Duration::from_secs(10);
/// A leader that takes longer than this over a poll is in doubt.
const SLOW: Duration = Duration::from_millis(400);
const PATIENCE: Duration = Duration::from_secs(2);

/// The latest word from a leader.
pub(super) struct Contact {
    pub status: Status,
    pub at: Instant,
}

#[derive(Default)]
pub(super) struct Tracker {
    /// Changes only when another replica takes over.
    pub leader: watch::Sender<Option<Arc<Remote>>>,
    pub contact: Mutex<Option<Contact>>,
    /// The last thing that went wrong with each address, for error messages.
    troubles: Mutex<BTreeMap<String, String>>,
    /// False while the leader is in doubt, or unknown.
    settled: watch::Sender<bool>,
    /// The addresses that replicas name for the seats, which may be newer than the configured ones.
    named: watch::Sender<Vec<String>>,
}

impl Tracker {
    /// Polls the replicas until dropped.
    pub async fn run(self: Arc<Self>, connector: Connector, configured: Vec<String>) {
        let (mut tasks, mut named) = (JoinSet::new(), self.named.subscribe());
        let mut polled: HashMap<String, AbortHandle> = HashMap::new();
        loop {
            let wanted = [&configured[..], &named.borrow_and_update()].concat();
            for (address, task) in polled.extract_if(|address, _| !wanted.contains(address)) {
                task.abort();
                // It may have been the leader's.
                self.suspect();
                self.troubles.lock().remove(&address);
            }
            for address in wanted {
                let remote = Arc::new(Remote::new(connector.clone(), vec![address.clone()]));
                polled
                    .entry(address.clone())
                    .or_insert_with(|| tasks.spawn(self.clone().poll(address, remote)));
            }
            while tasks.try_join_next().is_some() {}
            // Followers may name different addresses, and each change dials anew and so brings another answer.
            sleep(POLL).await;
            named.changed().await.ok();
        }
    }

    /// Starts a search at once, because the leader has failed a request.
    pub fn suspect(&self) {
        self.settled.send_if_modified(|settled| std::mem::replace(settled, false));
    }

    pub fn troubles(&self) -> String {
        let troubles: Vec<_> =
            self.troubles.lock().iter().map(|(address, why)| format!("{address}: {why}")).collect();
        if troubles.is_empty() { "no replica has answered".into() } else { troubles.join("; ") }
    }

    fn leads(&self, remote: &Arc<Remote>) -> bool {
        self.leader.borrow().as_ref().is_some_and(|leader| Arc::ptr_eq(leader, remote))
    }

    async fn poll(self: Arc<Self>, address: String, remote: Arc<Remote>) {
        let mut settled = self.settled.subscribe();
        loop {
            let mut call = std::pin::pin!(remote.call(&Request::Status, PATIENCE));
            let reply = match timeout(SLOW, &mut call).await {
                Ok(reply) => reply,
                Err(_) => {
                    self.leads(&remote).then(|| self.suspect());
                    call.await
                }
            };
            let outcome = match reply {
                Ok(Reply::Status(status)) => self.consider(&remote, status).map_err(String::from),
                Ok(_) => Err(unexpected().to_string()),
                Err(error) => Err(error.to_string()),
            };
            if outcome.is_err() && self.leads(&remote) {
                self.suspect();
            }
            match outcome {
                Ok(()) => self.troubles.lock().remove(&address),
                Err(why) => self.troubles.lock().insert(address.clone(), why),
            };
            if !*settled.borrow() {
                sleep(SEARCH).await;
            }
            let pause = if self.leads(&remote) { POLL } else { KEEP_WARM };
            timeout(pause, settled.wait_for(|settled| !settled)).await.ok();
        }
    }

    fn consider(&self, remote: &Arc<Remote>, status: Status) -> Result<(), &'static str> {
        let mut contact = self.contact.lock();
        let in_doubt = !*self.settled.borrow();
        // A follower's list counts only while there is no leader to ask: the leader may be at a new address.
        if status.state == State::Leader || status.state == State::Follower && in_doubt {
            let addresses: Vec<_> = status.members.iter().map(|seat| seat.address.clone()).collect();
            if *self.named.borrow() != addresses {
                self.named.send_replace(addresses);
            }
        }
        match status.state {
            State::Leader => {}
            State::Recovering => return Err("recovering"),
            State::Stalled => return Err("sees no quorum"),
            State::Learner | State::Follower => return Err("not the leader"),
        }
        // A deposed leader may not know it yet, and the present one may answer at two addresses.
        let newer = contact.as_ref().is_none_or(|last| status.term > last.status.term);
        if self.leads(remote) || in_doubt || newer {
            *contact = Some(Contact { status, at: Instant::now() });
            self.settled.send_if_modified(|settled| !std::mem::replace(settled, true));
            if !self.leads(remote) {
                self.leader.send_replace(Some(remote.clone()));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use blindnotary_net::{Credentials, tls::Clients};
    use blindnotary_trust::testing::Fleet;
    use tokio::net::TcpListener;

    use super::*;
    use crate::{Seat, rpc};

    /// Answers as a follower that has no leader, and names one address.
    async fn follow(listener: TcpListener, credentials: Credentials, names: String, dials: Arc<AtomicU32>) {
        let status = Status {
            name: "follower".into(),
            seat: 0,
            state: State::Follower,
            size: 0,
            time_ms: 0,
            term: 1,
            members: vec![Seat { address: names, alive: true }],
            revocations: Vec::new(),
        };
        while let Ok((socket, _)) = listener.accept().await {
            dials.fetch_add(1, Relaxed);
            let (acceptor, status) = (credentials.acceptor(Clients::Anyone), status.clone());
            tokio::spawn(async move {
                let (stream, _) = acceptor.accept(socket).await?;
                rpc::serve(stream, 4096, 1, |_| std::future::ready(Reply::Status(status.clone()))).await
            });
        }
    }

    #[tokio::test]
    async fn followers_that_name_each_other_cause_no_storm_of_dials() {
        let Fleet { root, replicas, .. } = Fleet::new();
        let listeners = [(); 3].map(|()| blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap());
        let addresses = listeners.each_ref().map(|listener| listener.local_addr().unwrap().to_string());
        let dials = Arc::new(AtomicU32::new(0));
        for ((listener, replica), names) in listeners.into_iter().zip(replicas).zip([1, 2, 1]) {
            tokio::spawn(follow(listener, replica.into(), addresses[names].clone(), dials.clone()));
        }
        let begun = Instant::now();
        tokio::spawn(
            Arc::new(Tracker::default()).run(super::super::anonymous(root.key()), addresses[..1].to_vec()),
        );
        while dials.load(Relaxed) < 2 {
            assert!(begun.elapsed() < Duration::from_secs(90), "a named address was never dialled");
            sleep(SEARCH).await;
        }
        sleep(4 * POLL).await;
        // A slow machine only makes for fewer.
        let (dials, allowed) = (dials.load(Relaxed), 3.0 + begun.elapsed().div_duration_f64(POLL));
        assert!(f64::from(dials) <= allowed, "{dials} dials in {:?}", begun.elapsed());
    }
}
