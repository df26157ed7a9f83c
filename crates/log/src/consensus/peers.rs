//! The other replicas: where they are, and what each said last.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use blindnotary_log_client::{
    EpochMemory, Refusal, WallClock,
    epochs::Greeting,
    protocol::{
        counters, level,
        poll::Cursor,
        status::{Seat, State, Status},
    },
    revoked::Shunned,
    rpc::{FAR_MS, Remote, unexpected},
};
use blindnotary_net::Connector;
use blindnotary_trust::{Certificate, Epoch};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    lineage::{Lineage, Outsider},
    reach::{OwnReach, Reach},
    starts::{Register, Starts},
};
use crate::{
    judge::History,
    protocol::{
        Replicas, Reply, Request,
        peer::{Health, Hello, PeerReply, PeerRequest, RaftRequest},
    },
    raft::{
        plan::{self, Plan},
        types::{LeaderId, Members, RaftId, Vote},
    },
    store::{folder::Folder, ledger::Ledger},
};

/// How long after its last answer a replica counts as alive.
pub(crate) const ALIVE: Duration = Duration::from_secs(1);

pub(crate) struct Peers {
    own: RaftId,
    pub lineage: Lineage,
    epoch: Option<Epoch>,
    /// The epochs that this replica has seen.
    pub epochs: EpochMemory,
    /// Whether it has heard that a restore by release 0.4.0 has ended its history.
    is_superseded: bool,
    pub register: Arc<Mutex<Register>>,
    pub reach: Arc<OwnReach>,
    /// Stolen keys whose revocations the log may lack.
    pub shunned: Arc<Mutex<Shunned>>,
    connector: Connector,
    /// The configuration file's address for each seat.
    configured: Vec<String>,
    ledger: Arc<Ledger>,
    clock: WallClock,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    /// The newest membership that anyone has shown. It serves to find replicas, never to count them.
    members: Members,
    links: HashMap<RaftId, Arc<Peer>>,
    heard: HashMap<RaftId, Heard>,
    /// When each seat last asked something of this replica.
    callers: HashMap<u8, Instant>,
    /// Where a seat has said that it is, while no leader could put that in the membership.
    moved: HashMap<u8, String>,
    /// The passes as they were when this replica's latest candidacy began.
    term: Option<(Vote, HashMap<RaftId, u64>)>,
}

struct Heard {
    pass: u64,
    clock_ms: u64,
    health: Health,
    at: Instant,
}

/// A connection to whoever holds a seat.
pub(crate) struct Peer {
    pub id: RaftId,
    remote: Remote<Replicas>,
    /// This replica's own, as are the next three.
    lineage: Lineage,
    reach: Arc<OwnReach>,
    register: Arc<Mutex<Register>>,
    clock: WallClock,
    /// When it last said that it has another.
    outsider: Mutex<Option<(Outsider, Instant)>>,
}

impl Peer {
    /// Asks what any client could.
    pub async fn ask(&self, request: Request, patience: Duration) -> io::Result<Reply> {
        self.remote.call(&request, patience).await
    }

    /// Its status, which may lack revocations. A long list of those would take longer than `patience` on a narrow link.
    pub async fn status(&self, patience: Duration) -> io::Result<Status> {
        match self.ask(Request::paged_status(Cursor::default()), patience).await? {
            Reply::Status(status) | Reply::Paged(status, ..) => Ok(status),
            _ => Err(unexpected()),
        }
    }

    /// Its status with every revocation, whose pages may take longer than `patience`.
    pub async fn whole_status(&self, patience: Duration) -> io::Result<Status> {
        match self.remote.call_paged(&Request::Status, patience, false).await? {
            Reply::Status(status) => Ok(status),
            _ => Err(unexpected()),
        }
    }

    pub async fn call(&self, request: PeerRequest, patience: Duration) -> io::Result<PeerReply> {
        self.unwrap(self.ask(self.introduce(request), patience).await?)
    }

    /// Adds this replica's lineage and the claims that it knows, if either says anything.
    fn introduce(&self, request: PeerRequest) -> Request {
        let starts = match &request {
            PeerRequest::Raft { message, .. } => match &**message {
                RaftRequest::Vote(request) => self.register.lock().shown_for(&request.vote),
                _ => self.register.lock().shown(),
            },
            _ if request.bears_on_quorum() => self.register.lock().shown(),
            _ if self.lineage == Lineage::Founded => return Request::Peer(request),
            _ => Starts::default(),
        };
        match request.bears_on_quorum().then(|| self.reach.now()).filter(|reach| *reach != Reach::default()) {
            Some(reach) => Request::Reseated((reach, self.lineage.clone(), starts, request)),
            None => Request::Introduced((self.lineage.clone(), starts, request)),
        }
    }

    /// Asks for its [`Hello`], which also measures the way to it.
    pub async fn greet(&self, patience: Duration) -> io::Result<Hello> {
        let request = self.introduce(PeerRequest::Hello);
        match self.unwrap(self.remote.probe(&request, patience).await?)? {
            PeerReply::Hello(hello) if hello.health.level < level::OLDEST => {
                Err(io::Error::other(Refusal::Outdated))
            }
            PeerReply::Hello(hello) if hello.id.seat() == self.id.seat() => Ok(hello),
            _ => Err(unexpected()),
        }
    }

    pub fn round_trip_ms(&self) -> Option<u32> {
        self.remote.round_trip_ms()
    }

    /// The certificate that it last showed.
    pub fn certificate(&self) -> Option<Certificate> {
        self.remote.reached().map(|(_, certificate)| certificate)
    }

    /// Whether the last attempt to connect found nothing listening.
    pub fn refuses(&self) -> bool {
        self.remote.refused.load(Relaxed)
    }

    /// What it has lately said of its lineage, if that is another.
    pub fn outsider(&self) -> Option<Outsider> {
        self.outsider.lock().clone().filter(|(_, at)| at.elapsed() < ALIVE).map(|(outsider, _)| outsider)
    }

    /// What it said of the epochs, before its latest reply.
    pub fn greeting(&self) -> Option<Arc<Greeting>> {
        self.remote.greeting()
    }

    pub fn is_far(&self) -> bool {
        self.round_trip_ms() >= Some(FAR_MS)
    }

    fn unwrap(&self, reply: Reply) -> io::Result<PeerReply> {
        if let Reply::Peer(reply) = &reply {
            counters::check(reply.highest_count(), self.clock.now_ms()).map_err(io::Error::other)?;
        }
        match reply {
            Reply::Peer(reply) => match *reply {
                PeerReply::Declined(why) => Err(io::Error::other(why)),
                PeerReply::Outsider(outsider) => {
                    *self.outsider.lock() = Some((outsider.clone(), Instant::now()));
                    Err(io::Error::other(outsider))
                }
                PeerReply::Behind(starts) => {
                    self.register.lock().learn(&starts);
                    Err(io::Error::other("it knows of a start that this replica had missed"))
                }
                PeerReply::Roster(proof) => {
                    self.reach.epochs.rosters().note(&proof.checkpoint, &proof.cosignatures);
                    Err(io::Error::other("it knows of a change of seats that this replica had missed"))
                }
                PeerReply::Stranger => {
                    self.remote.move_on();
                    Err(io::Error::other("another data folder answers at its address"))
                }
                reply => Ok(reply),
            },
            Reply::Retry(obstacle) => Err(io::Error::other(obstacle)),
            Reply::Refused(refusal) => Err(io::Error::other(refusal)),
            _ => Err(unexpected()),
        }
    }
}

impl Peers {
    pub fn new(
        folder: &Folder,
        epochs: EpochMemory,
        connector: Connector,
        configured: Vec<String>,
        clock: WallClock,
    ) -> Self {
        let log = folder.raft_log.clone();
        let last_term = move || log.last().map_or(0, |last| last.leader_id.term);
        let mut register = Register::new(folder.id, folder.starts.clone(), last_term);
        register.note_copy(&folder.copy_ids);
        Self {
            own: folder.id,
            lineage: folder.lineage.clone(),
            epoch: folder.epoch().cloned(),
            reach: Arc::new(OwnReach::new(epochs.clone())),
            shunned: Arc::default(),
            epochs,
            is_superseded: folder.is_superseded,
            register: Arc::new(Mutex::new(register)),
            connector,
            configured,
            ledger: folder.ledger.clone(),
            clock,
            known: Mutex::default(),
        }
    }

    /// Whether a restore is known to have ended this replica's history. It must then never serve in that again.
    pub fn is_outdated(&self) -> bool {
        self.is_superseded || self.epochs.check(self.epoch.as_ref()).is_err()
    }

    /// The connection shared by all small messages to `id`.
    pub fn shared(&self, id: RaftId) -> Arc<Peer> {
        let mut known = self.known.lock();
        if let Some(peer) = known.links.get(&id) {
            return peer.clone();
        }
        let peer = Arc::new(self.link(id, &known));
        known.links.insert(id, peer.clone());
        peer
    }

    /// Returns once `peer` is no longer the [shared](Self::shared) connection, as after a change of members. No greeting
    /// goes by it then, so nothing would show that it is dead.
    pub async fn await_replaced(&self, peer: &Arc<Peer>) {
        loop {
            sleep(ALIVE).await;
            if !self.known.lock().links.get(&peer.id).is_some_and(|shared| Arc::ptr_eq(shared, peer)) {
                return;
            }
        }
    }

    /// A connection of its own, for bulk that must not delay heartbeats.
    pub fn separate(&self, id: RaftId) -> Peer {
        self.peer(id, self.shared(id).remote.another())
    }

    fn peer(&self, id: RaftId, remote: Remote<Replicas>) -> Peer {
        Peer {
            id,
            remote,
            lineage: self.lineage.clone(),
            register: self.register.clone(),
            reach: self.reach.clone(),
            clock: self.clock.clone(),
            outsider: Mutex::default(),
        }
    }

    fn link(&self, id: RaftId, known: &Known) -> Peer {
        let configured = self.configured.get(usize::from(id.seat())).cloned();
        let advertised = known.members.get_node(&id).and_then(|member| member.address.clone());
        let moved = known.moved.get(&id.seat()).cloned();
        let mut addresses: Vec<_> = configured.into_iter().chain(advertised).chain(moved).collect();
        addresses.dedup();
        let (ledger, shunned) = (self.ledger.clone(), self.shunned.clone());
        let is_revoked = move |key| ledger.is_revoked(key) || shunned.lock().contains(key);
        let remote = Remote::new(self.connector.clone(), addresses).sharing(self.epochs.clone()).accepting(
            move |certificate| certificate.seat() == Some(id.seat()) && !is_revoked(certificate.key()),
        );
        self.peer(id, remote)
    }

    /// Every member outside this replica's seat, and any seat that its members have missed. With no members yet, every
    /// other seat.
    pub fn others(&self) -> Vec<Arc<Peer>> {
        let mut ids: Vec<_> = self.known.lock().members.nodes().map(|(id, _)| *id).collect();
        let seats =
            self.epochs.seats().count.max(if ids.is_empty() { self.configured.len() as u8 } else { 0 });
        let unknown = Vec::from_iter((0..seats).filter(|seat| ids.iter().all(|id| id.seat() != *seat)));
        ids.extend(unknown.into_iter().map(RaftId::founder));
        ids.into_iter().filter(|id| id.seat() != self.own.seat()).map(|id| self.shared(id)).collect()
    }

    /// Sends `request` to all other replicas, and returns the first reply that isn't a refusal.
    pub async fn ask_any(&self, request: PeerRequest, patience: Duration) -> Result<PeerReply, String> {
        let ask = |peer: Arc<Peer>| {
            let request = request.clone();
            async move {
                peer.call(request, patience).await.map_err(|why| format!("seat {}: {why}", peer.id.seat()))
            }
        };
        let mut replies: FuturesUnordered<_> = self.others().into_iter().map(ask).collect();
        let mut refusals = Vec::new();
        let first = async {
            loop {
                match replies.next().await? {
                    Ok(reply) => return Some(reply),
                    Err(why) => refusals.push(why),
                }
            }
        };
        timeout(patience, first).await.ok().flatten().ok_or_else(|| refusals.join("; "))
    }

    pub fn members(&self) -> Members {
        self.known.lock().members.clone()
    }

    pub fn learn_members(&self, members: &Members) {
        self.settle_members(members, None);
    }

    /// Takes `members` if they are later. If they are from its own log, in which it sees `leader` commit, they also replace
    /// any that claim to be that leader's or a later one's. Those may be made up, and nothing would ever outrank them.
    pub fn settle_members(&self, members: &Members, leader: Option<LeaderId>) {
        let rank = |members: &Members| (self.begun_roster(members), *members.log_id());
        let known = &mut *self.known.lock();
        let is_unproven = is_since(&known.members, leader) && rank(members).0 == rank(&known.members).0;
        if rank(members) > rank(&known.members) || is_unproven && *members != known.members {
            known.links.retain(|id, _| members.get_node(id) == known.members.get_node(id));
            known.heard.retain(|id, heard| members.get_node(id).is_some() || heard.at.elapsed() < ALIVE);
            known.members = members.clone();
        }
    }

    /// It ranks `members` ahead of their id. A roster that went on after all its disks had forgotten its successor has the
    /// later terms.
    fn begun_roster(&self, members: &Members) -> u32 {
        Plan::of(members).seats.roster.min(self.epochs.seats().roster)
    }

    /// `leader` is the one under which this replica serves, if it does.
    pub fn learn(&self, hello: &Hello, leader: Option<LeaderId>) {
        if !is_since(&hello.members, leader)
            || self.begun_roster(&hello.members) > self.begun_roster(&self.members())
        {
            self.learn_members(&hello.members);
        }
        let heard = Heard {
            pass: hello.pass,
            clock_ms: hello.clock_ms,
            health: hello.health.clone(),
            at: Instant::now(),
        };
        self.known.lock().heard.insert(hello.id, heard);
    }

    /// Whether the configuration or the membership says where `id` is.
    pub fn has_address(&self, id: RaftId) -> bool {
        let is_listed =
            self.known.lock().members.get_node(&id).is_some_and(|member| member.address.is_some());
        is_listed || usize::from(id.seat()) < self.configured.len()
    }

    /// Also tries `address` for a seat that answers nowhere else.
    pub fn learn_address(&self, seat: u8, address: &str) {
        let known = &mut *self.known.lock();
        if !known.heard.iter().any(|(id, heard)| id.seat() == seat && heard.at.elapsed() < ALIVE) {
            known.moved.insert(seat, address.into());
            known.links.retain(|id, peer| id.seat() != seat || peer.remote.dials(address));
        }
    }

    pub fn note_call(&self, seat: u8) {
        self.known.lock().callers.insert(seat, Instant::now());
    }

    /// Whether `seat` has asked something of this replica less than `age` ago.
    pub fn has_called(&self, seat: u8, age: Duration) -> bool {
        self.known.lock().callers.get(&seat).is_some_and(|at| at.elapsed() < age)
    }

    /// How many other seats have asked something of this replica less than `age` ago.
    pub fn callers_within(&self, age: Duration) -> usize {
        let known = self.known.lock();
        known.callers.iter().filter(|(seat, at)| **seat != self.own.seat() && at.elapsed() < age).count()
    }

    pub fn learn_pass(&self, id: RaftId, pass: u64) {
        if let Some(heard) = self.known.lock().heard.get_mut(&id) {
            heard.pass = pass;
        }
    }

    /// Returns once `id` shows another pass than now, as it does after a start.
    pub async fn await_new_pass(&self, id: RaftId) {
        let pass = || self.known.lock().heard.get(&id).map(|heard| heard.pass);
        let first = pass();
        while pass() == first {
            sleep(ALIVE / 4).await;
        }
    }

    /// The pass to show `id` under `vote`. The first call for a vote fixes all of its passes.
    pub fn pass_for(&self, id: RaftId, vote: &Vote) -> Option<u64> {
        let known = &mut *self.known.lock();
        if known.term.as_ref().is_none_or(|(begun, _)| begun.leader_id < vote.leader_id) {
            known.term = Some((*vote, known.heard.iter().map(|(id, heard)| (*id, heard.pass)).collect()));
        }
        let (begun, passes) = known.term.as_ref()?;
        passes.get(&id).copied().filter(|_| begun.leader_id == vote.leader_id)
    }

    /// Whether the configuration file gives `address` for the seat of `id`.
    pub fn is_configured(&self, id: RaftId, address: &str) -> bool {
        self.configured.get(usize::from(id.seat())).is_some_and(|configured| configured == address)
    }

    pub fn is_alive(&self, id: RaftId) -> bool {
        id == self.own || self.known.lock().heard.get(&id).is_some_and(|heard| heard.at.elapsed() < ALIVE)
    }

    /// Whether a folder that is [akin](RaftId::is_akin_to) to `id` is alive.
    pub fn has_live_kin(&self, id: RaftId) -> bool {
        let is_live_kin =
            |(other, heard): (&RaftId, &Heard)| other.is_akin_to(id) && heard.at.elapsed() < ALIVE;
        self.own.is_akin_to(id) || self.known.lock().heard.iter().any(is_live_kin)
    }

    /// Whether `seat` has lately said that it recovers, under any Raft id.
    pub fn is_recovering(&self, seat: u8) -> bool {
        let recovers = |heard: &Heard| heard.at.elapsed() < ALIVE && heard.health.state == State::Recovering;
        self.known.lock().heard.iter().any(|(id, heard)| id.seat() == seat && recovers(heard))
    }

    /// How `id` said it was doing, if it is alive.
    pub fn health(&self, id: RaftId) -> Option<Health> {
        self.health_within(id, ALIVE)
    }

    /// How `id` said it was doing, if that was less than `age` ago.
    pub fn health_within(&self, id: RaftId, age: Duration) -> Option<Health> {
        let known = self.known.lock();
        known.heard.get(&id).filter(|heard| heard.at.elapsed() < age).map(|heard| heard.health.clone())
    }

    /// The lowest level that any replica showed when it was last heard. One that never was may have the oldest.
    pub fn common_level(&self) -> u8 {
        let level = |peer: &Arc<Peer>| {
            self.known.lock().heard.get(&peer.id).map_or(level::OLDEST, |heard| heard.health.level)
        };
        self.others().iter().map(level).fold(level::CURRENT, u8::min)
    }

    /// The round trip within which `count` other replicas answer.
    pub fn round_trip_ms(&self, count: usize) -> Option<u32> {
        let mut times: Vec<_> =
            self.others().iter().filter_map(|peer| peer.remote.round_trip_ms()).chain([0]).collect();
        times.sort_unstable();
        times.get(count).copied()
    }

    /// The other seats that have lately answered a greeting, under any Raft id.
    pub fn live_seats(&self) -> Vec<u8> {
        let known = self.known.lock();
        known.heard.iter().filter(|(_, heard)| heard.at.elapsed() < ALIVE).map(|(id, _)| id.seat()).collect()
    }

    /// What the clock of each other live seat reads now.
    pub fn clocks(&self) -> Vec<u64> {
        let known = self.known.lock();
        let live = known.heard.iter().filter(|(_, heard)| heard.at.elapsed() < ALIVE);
        let by_seat: HashMap<_, _> = live
            .map(|(id, heard)| {
                (id.seat(), heard.clock_ms.saturating_add(heard.at.elapsed().as_millis() as u64))
            })
            .collect();
        by_seat.into_values().collect()
    }

    /// Every seat, given this replica's `own` health.
    pub fn seats(&self, own: &Health) -> Vec<Seat> {
        let members = self.members();
        let seat = |seat: usize| {
            let holder = plan::holder(&members, seat as u8);
            // The membership's address may be from before a restore or a move.
            let address = holder.filter(|id| *id != self.own).and_then(|id| {
                let reached = self.shared(id).remote.reached().map(|(address, _)| address);
                reached.or_else(|| members.get_node(&id)?.address.clone())
            });
            let health =
                holder.and_then(|id| if id == self.own { Some(own.clone()) } else { self.health(id) });
            Health::to_seat(
                health.as_ref(),
                address.or_else(|| self.configured.get(seat).cloned()).unwrap_or_default(),
            )
        };
        // A receipt needs the added seats as soon as their roster signs, which is before they vote.
        let count = plan::seat_count(&members).max(plan::Plan::of(&members).seats.count);
        let count = Some(count.into()).filter(|count| *count > 0);
        (0..count.unwrap_or(self.configured.len())).map(seat).collect()
    }
}

/// Whether `leader` or a later one is said to have logged `members`.
fn is_since(members: &Members, leader: Option<LeaderId>) -> bool {
    members.log_id().zip(leader).is_some_and(|(id, leader)| id.leader_id >= leader)
}
