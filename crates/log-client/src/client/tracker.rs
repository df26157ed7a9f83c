//! Keeps track of which replica leads.
//!
//! While the leader answers, only it is polled. As soon as it fails to, all replicas are, and the first to report
//! that it is committing takes its place. A paused or cut-off leader thus costs no time-out of an append. A replica
//! that doesn't lead holds such a poll for about a second, so a search adds little to its load.
//!
//! One that stands for election, or has only just won, gets the appends already, so that they travel with its first batch.
//!
//! The search also asks for the leader through each follower, in case only the direct way is broken. Requests
//! then take that detour, until the leader answers promptly again.
//!
//! A replica is not heard once any other has shown its revocation, or an epoch that has ended its history.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use blindnotary_net::Connector;
use blindnotary_trust::{Certificate, MAX_REPLICAS, Revocation};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    task::{AbortHandle, JoinSet},
    time::{Instant, sleep, timeout},
};

use super::{
    rhythm::{POLL, Rhythm},
    route::{Confirmed, PATIENCE, Route},
};
use crate::{
    backoff::jittered,
    epochs::EpochMemory,
    protocol::status::{State, Status},
    revoked::Revoked,
    rpc::{FAR_MS, Remote},
};

const SEARCH: Duration = Duration::from_millis(50);
/// Often enough to keep a follower's connection open for the day that it leads, and to know how far away it is.
const KEEP_WARM: Duration = Duration::from_secs(5);
/// A leader that takes longer than this over a poll is in doubt.
const SLOW: Duration = Duration::from_millis(400);
/// The time between two tries of a detour, through any followers. Each costs the leader too.
const DETOURS: Duration = Duration::from_millis(300);

/// The latest word from a leader.
pub(super) struct Contact {
    pub status: Status,
    pub at: Instant,
}

impl Contact {
    /// Log time at `then`, carried forward by the monotonic clock.
    pub fn time_ms(&self, then: Instant) -> u64 {
        self.status.time_ms.saturating_add(then.saturating_duration_since(self.at).as_millis() as u64)
    }
}

/// A status, which the replica gave at some time between the two instants.
pub(super) struct Polled {
    status: Status,
    asked: Instant,
    read: Instant,
}

impl Polled {
    fn took(&self) -> Duration {
        self.read - self.asked
    }

    /// The reply may have waited while this process stood still. So log time goes on from `last`, as far as it could be so.
    fn into_contact(self, last: Option<&Contact>) -> Contact {
        let least = self.status.time_ms;
        let most = least.saturating_add(self.took().as_millis() as u64);
        let time_ms = last.map_or(least, |last| last.time_ms(self.read).clamp(least, most));
        Contact { status: Status { time_ms, ..self.status }, at: self.read }
    }
}

/// What the replica at one address last said of itself.
struct Sighting {
    seat: u8,
    round_trip_ms: Option<u32>,
    /// Whether it is a follower that answers [`Request::AwaitReceipt`].
    gives_receipts: bool,
    remote: Arc<Remote>,
}

pub(super) struct Tracker {
    pub epochs: EpochMemory,
    pub confirmed: Confirmed,
    pub rhythm: Rhythm,
    revoked: Mutex<Revoked>,
    /// The seats that have answered since the start.
    heard: watch::Sender<BTreeSet<u8>>,
    /// Changes only when another replica takes over, or another way to it.
    pub leader: watch::Sender<Option<Arc<Route>>>,
    sightings: Mutex<BTreeMap<String, Sighting>>,
    /// The direct way and the detour through each address, unless its last poll got no answer.
    ways: Mutex<BTreeMap<String, [Arc<Route>; 2]>>,
    pub contact: Mutex<Option<Contact>>,
    /// The last thing that went wrong with each address, for error messages.
    troubles: Mutex<BTreeMap<String, String>>,
    /// False while the leader is in doubt, or unknown.
    leader_known: watch::Sender<bool>,
    /// The latest term in which a replica was seen taking over.
    newest_term: AtomicU64,
    /// The addresses that replicas name for the seats, which may be newer than the configured ones.
    named: watch::Sender<Vec<String>>,
    /// Held by the detour whose turn it is.
    detour_turn: tokio::sync::Mutex<()>,
}

impl Tracker {
    pub fn new(epochs: impl Into<EpochMemory>) -> Self {
        let epochs = epochs.into();
        let (heard, leader, sightings, contact, troubles, leader_known, newest_term, named) =
            Default::default();
        let revoked = Mutex::new(Revoked::new(epochs.root()));
        Self {
            epochs,
            confirmed: Confirmed::default(),
            rhythm: Rhythm::default(),
            revoked,
            heard,
            leader,
            sightings,
            ways: Mutex::default(),
            contact,
            troubles,
            leader_known,
            newest_term,
            named,
            detour_turn: tokio::sync::Mutex::default(),
        }
    }

    /// Takes the revocations that are in force in a log of `size` entries.
    pub fn learn(&self, revocations: &[Revocation], size: u64) {
        if self.revoked.lock().learn(revocations, size) {
            // A replica that is now revoked may have claimed any term.
            self.newest_term.store(0, Relaxed);
        }
        if self.leader.borrow().as_ref().is_some_and(|leader| self.is_shut(leader)) {
            self.suspect();
        }
    }

    pub fn is_revoked(&self, node: &Certificate) -> bool {
        node.chain().any(|key| self.revoked.lock().contains(key))
    }

    /// Whether the replica at the end of `route` is revoked.
    pub fn is_shut(&self, route: &Route) -> bool {
        route.replica().is_some_and(|replica| self.is_revoked(&replica))
    }

    /// Polls the replicas until dropped.
    pub async fn run(self: Arc<Self>, connector: Connector, configured: Vec<String>) {
        let mut tasks = JoinSet::new();
        let mut named = self.named.subscribe();
        let mut polled: HashMap<String, AbortHandle> = HashMap::new();
        loop {
            let wanted = [&configured[..], &named.borrow_and_update()].concat();
            for (address, task) in polled.extract_if(|address, _| !wanted.contains(address)) {
                task.abort();
                // Until it has ended it may still take its route for the leader's, which nobody would poll again.
                while !task.is_finished() {
                    tasks.join_next().await;
                }
                // It may have been the leader's.
                self.suspect();
                self.troubles.lock().remove(&address);
                self.sightings.lock().remove(&address);
                self.ways.lock().remove(&address);
            }
            for address in wanted {
                // The tracker holds its remotes.
                let tracker = Arc::downgrade(&self);
                let remote = Remote::new(connector.clone(), vec![address.clone()])
                    .backing_off()
                    .following(self.epochs.clone())
                    .accepting(move |replica| tracker.upgrade().is_some_and(|it| !it.is_revoked(replica)));
                let remote = Arc::new(remote);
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
        self.leader_known.send_if_modified(|known| std::mem::replace(known, false));
    }

    pub fn is_in_doubt(&self) -> bool {
        !*self.leader_known.borrow()
    }

    /// The direct way to each replica that may answer, and the detour through it.
    pub fn ways(&self) -> Vec<[Arc<Route>; 2]> {
        self.ways.lock().values().cloned().collect()
    }

    /// The [ways](Self::ways) that aren't known to go to the same seat as `route`.
    pub fn ways_beside(&self, route: &Route) -> Vec<[Arc<Route>; 2]> {
        let seat = route.seat();
        self.ways().into_iter().filter(|[direct, _]| direct.seat() != seat).collect()
    }

    pub fn troubles(&self) -> String {
        let troubles: Vec<_> =
            self.troubles.lock().iter().map(|(address, why)| format!("{address}: {why}")).collect();
        if troubles.is_empty() { "no replica has answered".into() } else { troubles.join("; ") }
    }

    /// The round trip to each seat that answers.
    pub fn round_trips_ms(&self) -> Vec<(u8, u32)> {
        self.sightings.lock().values().filter_map(|seen| Some((seen.seat, seen.round_trip_ms?))).collect()
    }

    /// The nearest follower that gives receipts, if it is well nearer than the replica at the end of `leader`.
    pub fn nearer_than(&self, leader: &Route) -> Option<Arc<Remote>> {
        let worthwhile_ms = leader.remote.round_trip_ms()?.checked_sub(FAR_MS)?;
        let sightings = self.sightings.lock();
        let followers = sightings.values().filter(|seen| seen.gives_receipts);
        let (round_trip_ms, nearest) =
            followers.filter_map(|seen| Some((seen.round_trip_ms?, seen))).min_by_key(|(ms, _)| *ms)?;
        (round_trip_ms <= worthwhile_ms).then(|| nearest.remote.clone())
    }

    fn leads(&self, route: &Arc<Route>) -> bool {
        self.leader.borrow().as_ref().is_some_and(|leader| Arc::ptr_eq(leader, route))
    }

    fn is_on_detour(&self) -> bool {
        self.leader.borrow().as_ref().is_some_and(|leader| leader.detour)
    }

    /// Lists the ways through `address` at once, so that no other replica's answer comes before that.
    fn poll(self: Arc<Self>, address: String, remote: Arc<Remote>) -> impl Future<Output = ()> {
        let ways = Route::both(remote, &self.confirmed);
        self.ways.lock().insert(address.clone(), ways.clone());
        async move {
            let forwards = watch::Sender::new(false);
            tokio::join!(
                self.poll_directly(&address, &ways, &forwards),
                self.poll_through(ways[1].clone(), &forwards)
            );
        }
    }

    /// `forwards` is told whether the replica would pass requests on.
    async fn poll_directly(&self, address: &str, ways: &[Arc<Route>; 2], forwards: &watch::Sender<bool>) {
        let route = ways[0].clone();
        let mut first = true;
        loop {
            let asked = Instant::now();
            let polled = self.ask(&route, self.is_in_doubt()).await;
            match polled {
                Ok(_) => self.ways.lock().insert(address.into(), ways.clone()),
                Err(_) => self.ways.lock().remove(address),
            };
            if polled.is_ok() && std::mem::take(&mut first) {
                self.await_quorum(&route).await;
            }
            match &polled {
                Ok(Polled { status, .. }) => {
                    let seen = Sighting {
                        seat: status.seat,
                        round_trip_ms: route.remote.round_trip_ms(),
                        gives_receipts: status.state == State::Follower,
                        remote: route.remote.clone(),
                    };
                    self.sightings.lock().insert(address.into(), seen)
                }
                Err(_) => self.sightings.lock().remove(address),
            };
            let state = polled.as_ref().map(|polled| polled.status.state);
            forwards.send_replace(state.is_ok_and(|state| state.is_current() && state != State::Leader));
            let polled = self.vetted(&route, polled).await;
            let has_failed = polled.is_err();
            let outcome = self.note_status(&route, polled);
            // Two seats claim to lead, and the one with the later term may have made that up.
            if outcome.is_ok()
                && let Some(rival) = self.rival_of(&route)
            {
                self.is_outvoted(&rival).await;
            }
            match outcome {
                Ok(()) => self.troubles.lock().remove(address),
                Err(why) => self.troubles.lock().insert(address.into(), why),
            };
            if has_failed {
                sleep(jittered(2 * SEARCH)).await;
            }
            if self.leads(&route) && !self.is_in_doubt() {
                let mut known = self.leader_known.subscribe();
                tokio::select! {
                    biased;
                    () = self.rhythm.next_poll(asked) => {}
                    _ = known.wait_for(|known| !known) => {}
                }
            } else {
                self.pause(if self.leads(&route) || self.is_on_detour() { POLL } else { KEEP_WARM }).await;
            }
        }
    }

    async fn poll_through(&self, route: Arc<Route>, forwards: &watch::Sender<bool>) {
        loop {
            self.pause(if self.leads(&route) { POLL } else { KEEP_WARM }).await;
            let ask = async {
                let polled = self.ask(&route, self.is_in_doubt()).await;
                self.note_status(&route, self.vetted(&route, polled).await).ok()
            };
            if self.leads(&route) {
                ask.await;
                continue;
            }
            forwards.subscribe().wait_for(|forwards| *forwards).await.ok();
            let is_wanted = || *forwards.borrow() && self.is_in_doubt();
            let turn = self.detour_turn.lock().await;
            if is_wanted() {
                // The direct way gets a head start, and a longer one if the leader's process seems to be gone.
                let is_gone = self.leader.borrow().as_ref().is_some_and(|it| it.remote.refused.load(Relaxed));
                sleep(if is_gone { DETOURS } else { SEARCH }).await;
            }
            if is_wanted() {
                let pass_on = async {
                    sleep(jittered(DETOURS)).await;
                    drop(turn);
                };
                tokio::join!(ask, pass_on);
            }
        }
    }

    /// Gives the other replicas a moment to show that the one which has answered on `route` is revoked.
    async fn await_quorum(&self, route: &Route) {
        let Some((_, replica)) = route.remote.reached() else { return };
        self.heard.send_modify(|seats| seats.extend(replica.seat()));
        let quorum = replica.cluster().quorum();
        timeout(SLOW, self.heard.subscribe().wait_for(|seats| seats.len() >= quorum)).await.ok();
    }

    /// Waits for `longest`, but only briefly while the leader is in doubt.
    async fn pause(&self, longest: Duration) {
        if !*self.leader_known.borrow() {
            sleep(SEARCH).await;
        }
        timeout(longest, self.leader_known.subscribe().wait_for(|known| !known)).await.ok();
    }

    async fn vetted(&self, route: &Arc<Route>, polled: io::Result<Polled>) -> io::Result<Polled> {
        let polled = polled?;
        self.vet(route, &polled.status).await.map(|()| polled)
    }

    /// The status at the end of `route`. If the caller `seeks` the leader, any other replica takes its time.
    pub async fn ask(&self, route: &Arc<Route>, seeks: bool) -> io::Result<Polled> {
        let asked = Instant::now();
        let mut call = std::pin::pin!(route.status(seeks));
        let status = match timeout(SLOW, &mut call).await {
            Ok(status) => status,
            Err(_) => {
                self.leads(route).then(|| self.suspect());
                call.await
            }
        }?;
        let read = Instant::now();
        self.learn(&status.revocations, status.size);
        Ok(Polled { status, asked, read })
    }

    /// Takes `route` if it leads to the leader, and doubts it if it was thought to and doesn't.
    fn note_status(&self, route: &Arc<Route>, polled: io::Result<Polled>) -> Result<(), String> {
        let outcome = polled.map_err(|error| error.to_string());
        let outcome = outcome.and_then(|polled| Ok(self.consider(route, polled)?));
        if outcome.is_err() && self.leads(route) {
            self.suspect();
        }
        outcome
    }

    fn consider(&self, route: &Arc<Route>, polled: Polled) -> Result<(), &'static str> {
        if self.is_shut(route) {
            return Err("revoked");
        }
        // A timeout lets a reply through that is ready when the process wakes.
        if polled.took() > PATIENCE {
            return Err("answered too late");
        }
        let (status, prompt) = (&polled.status, polled.took() <= SLOW);
        let mut contact = self.contact.lock();
        let in_doubt = !*self.leader_known.borrow();
        // A follower's list counts only while there is no leader to ask: the leader may be at a new address.
        if status.state == State::Leader || status.state == State::Follower && in_doubt {
            // An added seat has no address until it has joined.
            let located =
                status.members.iter().take(MAX_REPLICAS.into()).filter(|seat| !seat.address.is_empty());
            let addresses: Vec<_> = located.map(|seat| seat.address.clone()).collect();
            if *self.named.borrow() != addresses {
                self.named.send_replace(addresses);
            }
        }
        let newer = contact.as_ref().is_none_or(|last| status.term > last.status.term);
        // The search goes on, and the log doesn't count as reachable, until it has committed.
        if status.taking_over
            && !route.detour
            && in_doubt
            && newer
            && self.newest_term.fetch_max(status.term, Relaxed) < status.term
        {
            self.leader.send_replace(Some(route.clone()));
        }
        match status.state {
            State::Leader => {}
            State::Recovering => return Err("recovering"),
            State::Stalled => return Err("sees no quorum"),
            State::Learner | State::Follower | State::Lagging => return Err("not the leader"),
        }
        // A deposed leader may not know it yet, and the present one may answer at two addresses.
        // A detour's term is only its follower's word.
        let shorter = prompt && !route.detour && self.is_on_detour();
        if self.leads(route) || in_doubt || newer || shorter {
            *contact = Some(polled.into_contact(contact.as_ref()));
            if !self.leads(route) {
                self.leader.send_replace(Some(route.clone()));
            }
            self.leader_known.send_if_modified(|known| !std::mem::replace(known, true));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;

    use blindnotary_net::{Credentials, tls::Clients};
    use blindnotary_trust::testing::Fleet;
    use tokio::net::TcpListener;

    use super::*;
    use crate::{
        protocol::{
            message::{Outside, Reply},
            status::Seat,
        },
        rpc,
    };

    /// That of a follower that has no leader, and names one address.
    fn following(names: String) -> Status {
        Status {
            name: "follower".into(),
            seat: 0,
            state: State::Follower,
            size: 0,
            time_ms: 0,
            term: 1,
            members: vec![Seat { address: names, alive: true, ..Seat::default() }],
            revocations: Vec::new(),
            clock_ms: 0,
            level: crate::protocol::level::CURRENT,
            taking_over: false,
        }
    }

    async fn answer(listener: TcpListener, credentials: Credentials, status: Status, dials: Arc<AtomicU32>) {
        while let Ok((socket, _)) = listener.accept().await {
            dials.fetch_add(1, Relaxed);
            let acceptor = credentials.acceptor(Clients::Anyone);
            let status = status.clone();
            tokio::spawn(async move {
                let (stream, _) = acceptor.accept(socket).await?;
                rpc::serve::<Outside, _>(stream, 4096, 1, |_| {
                    std::future::ready(Reply::Status(status.clone()))
                })
                .await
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
            let status = following(addresses[names].clone());
            tokio::spawn(answer(listener, replica.into(), status, dials.clone()));
        }
        let begun = Instant::now();
        tokio::spawn(
            Arc::new(Tracker::new(root.key())).run(rpc::anonymous(root.key()), addresses[..1].to_vec()),
        );
        while dials.load(Relaxed) < 2 {
            assert!(begun.elapsed() < Duration::from_secs(90), "a named address was never dialled");
            sleep(SEARCH).await;
        }
        sleep(4 * POLL).await;
        // A slow machine only makes for fewer.
        let dials = dials.load(Relaxed);
        let allowed = 3.0 + begun.elapsed().div_duration_f64(POLL);
        assert!(f64::from(dials) <= allowed, "{dials} dials in {:?}", begun.elapsed());
    }

    #[tokio::test]
    async fn a_replica_that_turns_out_every_handshake_is_dialled_ever_less_often() {
        let root = Fleet::new().root.key();
        let listener = blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let begun = Instant::now();
        tokio::spawn(Arc::new(Tracker::new(root)).run(rpc::anonymous(root), vec![address]));
        for _ in 0..6 {
            timeout(Duration::from_secs(90), listener.accept()).await.unwrap().unwrap();
        }
        // The least that five pauses add up to. A slow machine only makes them longer.
        assert!(begun.elapsed() >= Duration::from_millis(125 + 250 + 3 * 500));
    }

    #[test]
    fn a_leader_that_answers_at_an_address_which_is_just_being_dropped_is_sought_anew() {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let _context = runtime.enter();
        let Fleet { root, replicas, .. } = Fleet::new();
        let leader = Credentials::from(replicas.into_iter().next().unwrap());
        let [old, new] = [(); 2].map(|()| blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap());
        let [old_address, new_address] = [&old, &new].map(|at| at.local_addr().unwrap().to_string());
        let status = Status { state: State::Leader, ..following(new_address.clone()) };
        let begun = Instant::now();
        let until = |what: &str, done: &dyn Fn() -> bool| {
            while !done() {
                assert!(begun.elapsed() < Duration::from_secs(90), "never seen: {what}");
                std::thread::sleep(SEARCH);
            }
        };
        let tracker = Arc::new(Tracker::new(root.key()));
        tracker.named.send_replace(vec![old_address.clone()]);
        // The poll of the old address stops here with the leader's answer in hand, as a busy thread might.
        let held = tracker.contact.lock();
        tokio::spawn(answer(old, leader.clone(), status.clone(), Arc::default()));
        tokio::spawn(tracker.clone().run(rpc::anonymous(root.key()), Vec::new()));
        until("an answer", &|| tracker.sightings.lock().contains_key(&old_address));
        // The empty tasks wake the other worker, in case the one that is held up was the last to watch the timers.
        for _ in 0..4 {
            tracker.named.send_replace(vec![new_address.clone()]);
            tokio::spawn(async {});
            std::thread::sleep(POLL);
        }
        drop(held);
        until("a leader", &|| tracker.leader.borrow().is_some());
        let first = tracker.contact.lock().as_ref().unwrap().at;

        tokio::spawn(answer(new, leader, status, Arc::default()));
        until("its next word", &|| tracker.contact.lock().as_ref().is_some_and(|contact| contact.at > first));
    }

    #[tokio::test(start_paused = true)]
    async fn a_reply_that_waited_out_a_pause_sets_no_time_back() {
        let root = Fleet::new().root.key();
        let remote = Remote::new(rpc::anonymous(root), Vec::new()).into();
        let [route, _] = Route::both(remote, &Confirmed::default());
        let tracker = Tracker::new(root);
        let hear = async |time_ms, pause_ms| {
            let status = Status { state: State::Leader, time_ms, ..following(String::new()) };
            let asked = Instant::now();
            tokio::time::advance(Duration::from_millis(pause_ms)).await;
            tracker.consider(&route, Polled { status, asked, read: Instant::now() }).ok();
            let contact = tracker.contact.lock();
            contact.as_ref().map(|contact| (contact.time_ms(Instant::now()), contact.at.elapsed().as_secs()))
        };
        assert_eq!(hear(3000, 7000).await, None);
        assert_eq!(hear(10_000, 0).await, Some((10_000, 0)));
        assert_eq!(hear(10_000, 1500).await, Some((11_500, 0)));
        assert_eq!(hear(11_500, 7000).await, Some((18_500, 7)));
        // An operator has reset log time.
        assert_eq!(hear(5000, 0).await, Some((5000, 0)));
    }

    #[test]
    fn the_latest_replica_to_take_over_gets_requests_while_the_search_goes_on() {
        let root = Fleet::new().root.key();
        let connector = rpc::anonymous(root);
        let [[first, _], [second, _]] = [(); 2]
            .map(|()| Route::both(Remote::new(connector.clone(), Vec::new()).into(), &Confirmed::default()));
        let tracker = Tracker::new(root);
        let hear = |route, term, state, taking_over| {
            let status = Status { term, state, taking_over, ..following(String::new()) };
            tracker.consider(route, Polled { status, asked: Instant::now(), read: Instant::now() }).is_ok()
        };
        assert!(!hear(&first, 2, State::Follower, false) && !tracker.leads(&first));
        assert!(!hear(&first, 2, State::Follower, true) && tracker.leads(&first));
        assert!(!hear(&second, 3, State::Stalled, true) && tracker.leads(&second));
        assert!(!hear(&first, 2, State::Follower, true) && tracker.leads(&second));
        assert!(tracker.contact.lock().is_none() && !*tracker.leader_known.borrow());

        assert!(hear(&second, 3, State::Leader, false) && *tracker.leader_known.borrow());
        assert!(!hear(&first, 4, State::Follower, true) && tracker.leads(&second));
    }
}
