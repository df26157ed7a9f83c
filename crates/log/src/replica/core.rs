//! What a replica's tasks share, and what follows from it alone.

use std::{
    fmt::Display,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use blindnotary_log_client::{
    EpochMemory, WallClock,
    protocol::{
        level,
        message::Obstacle,
        status::{Seat, State, Status},
    },
    rpc::FAR_MS,
};
use blindnotary_net::Credentials;
use blindnotary_trust::{Digest, Epoch, Role};
use openraft::{Instant as _, RaftMetrics, ServerState, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    checkpoints::Checkpoints,
    clock::{self, Timekeeper},
    lag::Lag,
    leadership::Fitness,
    metrics::Metrics,
    rollback::Rollback,
    word::Waiting,
};
use crate::{
    consensus::{
        gate::Gate,
        lineage::{Lineage, Outsider},
        peers::Peers,
        settings::Raft,
        tempo::Tempo,
    },
    error::ReplicaError,
    judge::History,
    keyring::Keyring,
    protocol::peer::{Health, Standing, Testimony},
    raft::{
        plan::{self, Plan},
        types::{LogId, Members, RaftId, Types, Vote},
    },
    store::{
        files::damage,
        folder::{Flaw, Folder},
        ledger::Ledger,
        machine::Progress,
        seen::Seen,
        stamp::Provenance,
    },
};

/// A leader commits at least five times a second. A replica that has applied nothing for this long has none.
pub(super) const FRESH: Duration = Duration::from_millis(1500);
/// A leader owns up sooner, by the time its followers may be electing another, so that its clients look around.
pub(super) const LEADER_FRESH: Duration = Duration::from_millis(700);
/// A follower that is further behind can't stand in for another without a stall.
const MAX_LAG: Duration = Duration::from_secs(1);
/// A replica is not ready while a job on its disk has taken longer. A leader goes on from memory, and hands over.
const DISK_STUCK: Duration = Duration::from_secs(2);
/// Beyond this it takes no more work, so that nothing queues up without end.
const DISK_HUNG: Duration = Duration::from_secs(10);
/// How long a batch may take to be committed, or a checkpoint to be signed.
pub(super) const PATIENCE: Duration = Duration::from_secs(4);

/// Why a replica can't go on as it is.
pub(super) enum Halt {
    Exit(ReplicaError),
    /// What its data folder holds must not be used.
    Flawed(Flaw, String),
    /// Its log went on from before a change of seats. It sets that aside, and keeps its Raft id.
    Rewind,
    /// Another process has claimed its Raft id, or it has heard of an epoch. It recovers anew, if it can.
    Superseded,
    /// It starts again with this lineage, and under a new Raft id if it `renames`.
    Relabel {
        lineage: Lineage,
        renames: bool,
    },
}

impl Halt {
    pub fn storage(error: impl Display) -> Self {
        match damage(&error) {
            Some(why) => Self::Flawed(Flaw::Damaged, why),
            None => Self::Exit(ReplicaError::Storage(error.to_string())),
        }
    }
}

pub(super) struct Core {
    pub id: RaftId,
    /// The id that its folder had until this process found it to be a copy.
    pub former_id: OnceLock<RaftId>,
    /// The record of the epoch that its folder is in, which is fixed while it runs. Epoch 0 has none.
    pub epoch: Option<Epoch>,
    /// The seats whose pledges began that epoch. Others may have adopted the copy too.
    pub pledged_seats: Vec<u8>,
    /// Whether its folder still waits for an epoch that this host's replica has already been in.
    pub missed_beginning: bool,
    /// The newest key on its `keyring`.
    pub credentials: Credentials,
    pub keyring: Arc<Keyring>,
    pub clock: WallClock,
    pub ledger: Arc<Ledger>,
    pub peers: Arc<Peers>,
    pub metrics: Arc<Metrics>,
    pub tempo: Arc<Tempo>,
    /// Raft starts only once recovery has learned which votes this replica may have cast.
    pub raft: OnceLock<Raft>,
    /// What the disk held at the start.
    pub found: Testimony,
    /// How its folder came to be here.
    pub provenance: Provenance,
    /// Whether damaged contents lay aside in its folder at the start.
    pub has_set_aside: bool,
    /// The largest tree that its folder had seen committed before the start.
    pub seen: Option<Seen>,
    pub waiting: Mutex<Waiting>,
    pub gate: Mutex<Gate<Vote, Option<LogId>>>,
    /// The size of its ledger at the moment when it caught up.
    pub caught_up: OnceLock<u64>,
    pub progress: watch::Receiver<Progress>,
    pub checkpoints: Checkpoints,
    pub rollback: Rollback,
    pub lag: Mutex<Lag<Option<LogId>>>,
    pub fitness: Mutex<Fitness>,
    /// Set while it finds out whether the log can spare it for a rebuild. It then shows itself as lagging.
    pub is_leaving: AtomicBool,
    /// Set once the damaged contents have been compared with the log. Any that are left may hold lost entries.
    pub has_judged_damaged: AtomicBool,
    /// Once this is set, the replica answers nothing.
    pub halted: watch::Sender<Option<Halt>>,
    pub timekeeper: Mutex<Timekeeper>,
}

impl Core {
    pub fn new(
        keyring: Keyring,
        addresses: Vec<String>,
        (folder, epochs): (&Folder, EpochMemory),
        found: Testimony,
        provenance: Provenance,
        clock: WallClock,
        metrics: Arc<Metrics>,
    ) -> Self {
        let credentials = keyring.newest.clone();
        let connector = credentials.connector(Role::Replica);
        let peers = Peers::new(folder, epochs, connector, addresses, clock.clone());
        peers.learn_members(&found.members);
        metrics.wait_for(&[], credentials.certificate().cluster().replicas);
        Self {
            id: folder.id,
            former_id: OnceLock::new(),
            epoch: folder.epoch().cloned(),
            pledged_seats: folder.record.iter().flat_map(|record| record.seats()).collect(),
            missed_beginning: folder.missed_beginning,
            credentials,
            keyring: Arc::new(keyring),
            clock,
            ledger: folder.ledger.clone(),
            peers: Arc::new(peers),
            metrics,
            tempo: Arc::new(Tempo::new(folder.raft_log.clone())),
            raft: OnceLock::new(),
            found,
            provenance,
            has_set_aside: folder.has_set_aside,
            seen: folder.seen,
            waiting: Mutex::new(Waiting::new()),
            is_leaving: AtomicBool::new(false),
            has_judged_damaged: AtomicBool::new(false),
            gate: Mutex::new(Gate::new(rand::random())),
            caught_up: OnceLock::new(),
            progress: folder.machine.progress(),
            checkpoints: Checkpoints::default(),
            rollback: Rollback::default(),
            lag: Mutex::default(),
            fitness: Mutex::default(),
            halted: watch::Sender::default(),
            timekeeper: Mutex::default(),
        }
    }

    /// The number of its epoch: 0 unless the root has signed a restore, and that has begun.
    pub fn epoch_number(&self) -> u32 {
        self.epoch.as_ref().filter(|_| self.peers.lineage.has_begun()).map_or(0, |epoch| epoch.number)
    }

    pub fn raft(&self) -> Result<&Raft, Obstacle> {
        self.raft.get().ok_or(Obstacle::Recovering)
    }

    pub fn inspect<T>(&self, read: impl FnOnce(&RaftMetrics<Types>) -> T) -> Option<T> {
        Some(read(&self.raft.get()?.metrics().borrow_watched()))
    }

    /// Whether it is Raft's leader, which is not yet [`State::Leader`].
    pub fn is_elected(&self) -> bool {
        self.raft().is_ok_and(Raft::is_leader)
    }

    /// The replica that it takes for Raft's leader.
    pub fn leader(&self) -> Option<RaftId> {
        self.inspect(|raft| raft.current_leader)?
    }

    /// Whether it is asking for votes, or is Raft's leader and has yet to apply a batch of its own.
    pub fn is_taking_over(&self) -> bool {
        let maker = self.progress.borrow().last_batch.map(|id| id.leader_id);
        let is_new = |raft: &RaftMetrics<Types>| {
            raft.state.is_candidate() || raft.state.is_leader() && maker != Some(raft.vote.leader_id)
        };
        self.caught_up.get().is_some() && self.inspect(is_new) == Some(true)
    }

    /// Whether it leads, and a quorum has answered something that it sent less than `age` ago.
    pub fn is_heeded(&self, age: Duration) -> bool {
        let answered = self.inspect(|raft| raft.last_quorum_acked).flatten();
        // Raft goes by its latest members, committed or not.
        self.other_voters().is_empty() || answered.is_some_and(|sent| sent.into_inner().elapsed() < age)
    }

    pub fn other_voters(&self) -> Vec<RaftId> {
        self.inspect(|raft| raft.membership_config.voter_ids().filter(|&id| id != self.id).collect())
            .unwrap_or_default()
    }

    /// The members by its own log, committed or not.
    pub fn members(&self) -> Arc<Members> {
        self.inspect(|raft| raft.membership_config.clone())
            .unwrap_or_else(|| self.found.members.clone().into())
    }

    /// The number of the roster that signs what it has applied.
    pub fn signing_roster(&self) -> u32 {
        Plan::of(&self.progress.borrow().members).seats.roster
    }

    /// The key with which it signs checkpoints now, unless it has none, or that is revoked. The key that it shows on
    /// connections may be of a roster that has yet to begin.
    pub fn signing_key(&self) -> Option<Credentials> {
        let key = self.keyring.key(self.signing_roster().max(self.peers.epochs.seats().roster));
        key.filter(|key| !self.ledger.is_revoked(key.certificate().key()))
    }

    /// A majority of the seats. Raft counts its votes by itself.
    pub fn quorum(&self) -> usize {
        self.seat_count() / 2 + 1
    }

    fn seat_count(&self) -> usize {
        let counts =
            [plan::seat_count(&self.progress.borrow().members), plan::seat_count(&self.found.members)];
        let seats = counts.into_iter().find(|count| *count > 0);
        usize::from(seats.unwrap_or(self.credentials.certificate().cluster().replicas))
    }

    /// The round trip to a quorum, if it is long enough to be worth overlapping.
    pub fn far_quorum(&self) -> Option<Duration> {
        let round_trip_ms = self.peers.round_trip_ms(self.quorum() - 1).filter(|ms| *ms >= FAR_MS)?;
        Some(Duration::from_millis(round_trip_ms.into()))
    }

    /// Whether the log has committed something lately, as far as this replica can see.
    pub fn is_fresh(&self) -> bool {
        self.progress.borrow().at.is_some_and(|at| at.elapsed() < self.tempo.stretch(FRESH))
    }

    pub fn is_disk_stuck(&self) -> bool {
        self.ledger.jobs.longest_wait() > self.tempo.stretch(DISK_STUCK)
    }

    pub fn is_disk_hung(&self) -> bool {
        self.ledger.jobs.longest_wait() > self.tempo.stretch(DISK_HUNG)
    }

    fn lag(&self) -> Duration {
        let applied = self.progress.borrow().applied;
        self.lag.lock().lately(applied)
    }

    pub fn state(&self) -> State {
        if self.caught_up.get().is_none() {
            return State::Recovering;
        }
        let fresh = self.is_fresh();
        let lagging = self.lag() > MAX_LAG || self.is_disk_stuck();
        // Until it has applied a batch of its own, a new leader may lack entries, and its log time may be old.
        let (last_batch, at) = {
            let progress = self.progress.borrow();
            (progress.last_batch, progress.at)
        };
        let halting = self.fitness.lock().unsigned
            || at.is_some_and(|at| at.elapsed() > self.tempo.stretch(LEADER_FRESH));
        let can_sign = self.signing_key().is_some();
        let state = self.inspect(|raft| match raft.state {
            _ if !fresh => State::Stalled,
            _ if self.is_leaving.load(SeqCst) => State::Lagging,
            ServerState::Leader if halting => State::Stalled,
            ServerState::Leader if last_batch.is_some_and(|id| id.leader_id == raft.vote.leader_id) => {
                State::Leader
            }
            // Halfway through a swap the old voters must still agree, so the log can't yet spare another.
            _ if !raft.membership_config.get_joint_config().iter().all(|set| set.contains(&self.id)) => {
                State::Learner
            }
            _ if !can_sign => State::Learner,
            _ if lagging => State::Lagging,
            _ => State::Follower,
        });
        state.unwrap_or(State::Recovering)
    }

    pub fn health(&self) -> Health {
        let applied = self.progress.borrow().applied;
        Health {
            level: level::CURRENT,
            version: blindnotary_net::VERSION.into(),
            state: self.state(),
            applied,
            lag_ms: self.lag().as_millis() as u64,
            fit: self.fitness.lock().is_fit(),
            quorum_ms: self.peers.round_trip_ms(self.quorum() - 1),
        }
    }

    /// Whether others answer, and none sees commits.
    pub fn is_log_halted(&self) -> bool {
        let healths = self.peers.others().into_iter().filter_map(|peer| self.peers.health(peer.id));
        healths.map(|health| health.state.is_current()).max() == Some(false)
    }

    pub fn seats(&self) -> Vec<Seat> {
        self.peers.seats(&self.health())
    }

    /// Its status, with the revocations left out.
    pub fn status(&self) -> Status {
        self.status_like(None)
    }

    /// Its [status](Self::status), but with the seats and the level of an `earlier` one in the same state. Those are
    /// most of the work, and are only what the other replicas last said.
    pub fn status_like(&self, earlier: Option<&Status>) -> Status {
        // Raft goes on, so that the others can judge too. But to a client this is no leader.
        let state = if self.rollback.is_noticed() { State::Stalled } else { self.state() };
        let (members, level) = match earlier.filter(|earlier| earlier.state == state) {
            Some(earlier) => (earlier.members.clone(), earlier.level),
            None => (self.peers.seats(&Health { state, ..self.health() }), self.peers.common_level()),
        };
        let (size, logged_ms, at) = {
            let progress = self.progress.borrow();
            (progress.head.checkpoint.size, progress.head.time_ms, progress.at)
        };
        let is_recovering = self.caught_up.get().is_none();
        let clock_ms = if is_recovering { self.clock.now_ms() } else { self.agreed_time(self.clocks()) };
        Status {
            name: self.credentials.certificate().name().into(),
            seat: self.id.seat(),
            state,
            size,
            time_ms: match state {
                State::Leader => clock_ms.max(logged_ms),
                _ => clock::carried_forward(logged_ms, at),
            },
            term: self.inspect(|raft| raft.current_term).unwrap_or(0),
            members,
            revocations: Vec::new(),
            clock_ms,
            level,
            taking_over: self.is_taking_over(),
        }
    }

    /// The time for a batch made now, unless this replica can't tell it.
    pub fn batch_time(&self) -> Option<u64> {
        let clocks = self.clocks();
        let time_ms = self.agreed_time(clocks.clone());
        (!clock::may_be_stale(&clocks, self.quorum(), time_ms)).then_some(time_ms)
    }

    /// Whether a quorum's clocks are all before `time_ms`. `None` if too few are known.
    pub fn are_clocks_before(&self, time_ms: u64) -> Option<bool> {
        let clocks = self.clocks();
        let before = clocks.iter().filter(|&&clock| clock < time_ms).count();
        (clocks.len() >= self.quorum()).then_some(before >= self.quorum())
    }

    /// What each live replica's clock reads.
    fn clocks(&self) -> Vec<u64> {
        let mut clocks = self.peers.clocks();
        clocks.push(self.clock.now_ms());
        clocks
    }

    /// Their median, or log time carried on if they are too few.
    fn agreed_time(&self, clocks: Vec<u64>) -> u64 {
        // Until it has caught up, it knows only the time of its snapshot.
        let (seats, has_caught_up) = (self.seat_count(), self.caught_up.get().is_some());
        let logged = {
            let progress = self.progress.borrow();
            clock::carried_forward(progress.head.time_ms, progress.at)
        };
        let mut timekeeper = self.timekeeper.lock();
        if seats == 2 && has_caught_up {
            timekeeper.resume_pair(&clocks, logged);
        }
        timekeeper.propose(clocks, seats / 2 + 1, logged)
    }

    /// How far this replica's Raft has come. `None` if that has stopped.
    pub async fn testimony(&self) -> Option<Testimony> {
        let Ok(raft) = self.raft() else { return Some(self.found.clone()) };
        let id = self.id;
        let read = raft.with_raft_state(move |state| Testimony {
            id,
            vote: *state.vote_ref(),
            last: state.log_ids.last().copied(),
            members: state.membership_state.effective().as_ref().clone(),
        });
        read.await.ok()
    }

    /// What its testimony is worth.
    pub fn standing(&self) -> Standing {
        // A rebuilt folder has a new family of ids, and replaces the damaged one once any of those has a vote.
        let has_voted = self.found.members.voter_ids().any(|id| id.is_akin_to(self.id));
        match self.provenance {
            _ if self.caught_up.get().is_some() => Standing::Original,
            _ if self.has_set_aside && !has_voted => Standing::SetAside,
            Provenance::Replaced => Standing::SetAside,
            Provenance::Original => Standing::Original,
            Provenance::Copied | Provenance::Unknown => Standing::Doubtful,
        }
    }

    /// What it tells a replica of another lineage.
    pub fn to_outsiders(&self) -> Outsider {
        Outsider {
            lineage: self.peers.lineage.clone(),
            serves: self.state().serves(),
            is_empty: self.found.last.is_none() && self.raft().is_err(),
            has_set_aside: self.standing() == Standing::SetAside,
        }
    }

    /// The first reason counts.
    pub fn halt(&self, why: Halt) {
        self.halted.send_if_modified(|halted| halted.is_none() && halted.replace(why).is_none());
    }

    /// Halts the replica: one that can't trust its disk must not answer.
    pub fn fail(&self, error: io::Error) -> Obstacle {
        self.halt(Halt::storage(error));
        Obstacle::Stopping
    }

    /// Works on the ledger, off the async threads. Damage fails only this work, and is left to [`repair`](super::repair).
    pub async fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Ledger) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Obstacle> {
        self.ledger.run(read).await.map_err(|error| match damage(&error) {
            Some(_) => Obstacle::Recovering,
            None => self.fail(error),
        })
    }

    /// The hash of this replica's first `size` entries.
    pub async fn root_at(&self, size: u64) -> Result<Digest, Obstacle> {
        match self.ledger.recent_root(size) {
            Some(root) => Ok(root),
            None => self.read(move |ledger| ledger.root_at(size)).await,
        }
    }
}
