//! The log as notaries and commands use it.

pub(crate) mod gone;
mod listed;
mod lost;
pub(crate) mod reader;
mod rhythm;
mod rivals;
mod route;
mod seats;
mod tracker;

use std::{collections::HashSet, io, sync::Arc, time::Duration};

use blindnotary_net::Credentials;
use blindnotary_trust::{
    Attestation, Certificate, Checkpoint, Cosignatures, Digest, Entry, KeyCertificate, KeyId,
    LoggedCommitment, Receipt, ReceiptVerifier, Revocation, Role, SessionId,
};
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use parking_lot::Mutex;
use route::Route;
use tokio::{
    sync::Semaphore,
    task::AbortHandle,
    time::{Instant, sleep, timeout, timeout_at},
};
use tracker::Tracker;

use crate::{
    backoff::jittered,
    epochs::EpochMemory,
    error::LogError,
    protocol::{
        demand::{Demand, TENANTS_PER_REQUEST, TenantTag},
        level,
        load::{Load, NotaryLoad, Pool, Sampled, Sender},
        mark::Mark,
        message::{Obstacle, Reply, Request},
        status::{State, Status},
    },
    rpc::anonymous,
    rules::Refusal,
};

/// How long the log counts as reachable after a leader's last answer: longer than an election takes.
const REACHABLE: Duration = Duration::from_secs(2);
/// Long enough for slow disks. The polls notice a leader that is lost.
const PATIENCE: Duration = Duration::from_secs(25);
const RETRY: Duration = Duration::from_millis(50);
const LONGEST_RETRY: Duration = Duration::from_millis(500);
/// The most requests under way at once. A backlog waits here, in order, where it costs the leader nothing.
const WINDOW: usize = 256;

/// A handle on the log. Clones share one connection to each replica, and calls that are ready together share a write.
///
/// Every call finds the leader by itself, and repeats its request until it has an answer or its deadline passes.
#[derive(Clone)]
pub struct LogClient(Arc<Inner>);

struct Inner {
    tracker: Arc<Tracker>,
    tracking: AbortHandle,
    window: Semaphore,
    credentials: Option<Credentials>,
    /// Tells this process's reports from those of another with the same key.
    process: u64,
    verifier: Mutex<ReceiptVerifier>,
    unsigned_since: Mutex<Option<Instant>>,
    /// The configured addresses.
    replicas: Vec<String>,
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.tracking.abort();
    }
}

impl LogClient {
    /// Starts looking for the leader among `replicas` (`HOST:PORT`), as the node that holds `credentials`.
    /// Must be called inside a Tokio runtime. It knows only of the epochs that it sees while it runs.
    pub fn connect(replicas: &[String], credentials: &Credentials) -> Self {
        Self::connect_with(replicas, credentials, credentials.root().into())
    }

    /// Like [`connect`](Self::connect), for a caller that remembers the log's epochs.
    pub fn connect_with(replicas: &[String], credentials: &Credentials, epochs: EpochMemory) -> Self {
        Self::new(replicas, epochs, Some(credentials))
    }

    /// A client for a caller that only reads. `fleet` is a root key, or the epochs that were seen under it.
    pub fn anonymous(replicas: &[String], fleet: impl Into<EpochMemory>) -> Self {
        Self::new(replicas, fleet.into(), None)
    }

    fn new(replicas: &[String], epochs: EpochMemory, credentials: Option<&Credentials>) -> Self {
        let root = epochs.root();
        let connector = credentials.map_or_else(|| anonymous(root), |it| it.connector(Role::Replica));
        let tracker = Arc::new(Tracker::new(epochs));
        let tracking = tokio::spawn(tracker.clone().run(connector, replicas.to_vec())).abort_handle();
        Self(Arc::new(Inner {
            tracker,
            tracking,
            credentials: credentials.cloned(),
            process: rand::random(),
            replicas: replicas.to_vec(),
            window: Semaphore::new(WINDOW),
            unsigned_since: Mutex::default(),
            verifier: Mutex::new(ReceiptVerifier::new(root)),
        }))
    }

    /// Appends `entry`, and returns its verified receipt. If it is logged already, the receipt is for that index.
    pub async fn append(&self, entry: &Entry, deadline: Instant) -> Result<Receipt, LogError> {
        self.append_with(self.request_for(entry.clone()), entry, deadline).await
    }

    async fn append_with(
        &self,
        request: Request,
        entry: &Entry,
        deadline: Instant,
    ) -> Result<Receipt, LogError> {
        self.ask(request, deadline, |reply| match reply {
            Reply::Receipt(receipt) if self.covers(&receipt, entry) => Some(receipt),
            _ => None,
        })
        .await
    }

    /// Registers a strict key of the calling notary, which has registered `earlier` others. If the log knows of more, this
    /// fails with [`Refusal::Conflict`]. So a request that outlives its process can't land after its successor's.
    pub async fn register(
        &self,
        key: &KeyCertificate,
        earlier: u64,
        deadline: Instant,
    ) -> Result<(), LogError> {
        let entry = Entry::KeyRegistered(key.clone().into());
        let signature = self.0.credentials.as_ref().ok_or(Refusal::NotYours)?.identity().sign_request(&entry);
        self.ask(Request::RegisterAfter(earlier, key.clone().into(), signature.into()), deadline, |reply| {
            matches!(reply, Reply::Receipt(receipt) if self.covers(&receipt, &entry)).then_some(())
        })
        .await
    }

    /// The request to append `entry`, which is signed unless the entry speaks for itself.
    fn request_for(&self, entry: Entry) -> Request {
        let needs_signature = match &entry {
            Entry::Commitment { .. } | Entry::KeyRetired { .. } | Entry::TimeReset { .. } => true,
            Entry::KeyRegistered(key) => key.strict_identity().is_some(),
            _ => false,
        };
        let signer = self.0.credentials.as_ref().filter(|_| needs_signature);
        match signer.map(|it| it.identity().sign_request(&entry)) {
            Some(signature) => Request::AppendSigned(entry, signature.into()),
            None => Request::Append(entry),
        }
    }

    /// Appends a session's commitment.
    pub async fn commit(
        &self,
        session: SessionId,
        digest: Digest,
        deadline: Instant,
    ) -> Result<LoggedCommitment, LogError> {
        self.commit_with(self.request_for(Entry::Commitment { session, digest }), session, digest, deadline)
            .await
    }

    /// Like [`commit`](Self::commit), unless log time is past `until_ms` at the entry's place in the log. Gives `None` if the
    /// entry isn't logged for that reason or for its session's window, or since some replica may be unable to judge that.
    pub async fn commit_until(
        &self,
        session: SessionId,
        digest: Digest,
        until_ms: u64,
        deadline: Instant,
    ) -> Result<Option<LoggedCommitment>, LogError> {
        let commit = |request| self.commit_with(request, session, digest, deadline);
        self.dated(Entry::Commitment { session, digest }, until_ms, commit).await
    }

    /// [`commit_until`](Self::commit_until), for a caller that wants the commitment's receipt.
    pub async fn append_until(
        &self,
        entry: &Entry,
        until_ms: u64,
        deadline: Instant,
    ) -> Result<Option<Receipt>, LogError> {
        self.dated(entry.clone(), until_ms, |request| self.append_with(request, entry, deadline)).await
    }

    async fn dated<T, F: Future<Output = Result<T, LogError>>>(
        &self,
        entry: Entry,
        until_ms: u64,
        send: impl FnOnce(Request) -> F,
    ) -> Result<Option<T>, LogError> {
        if !self.all_speak(level::DATED) {
            return Ok(None);
        }
        let identity = self.0.credentials.as_ref().ok_or(Refusal::NotYours)?.identity();
        let signature = identity.sign_request_until(&entry, until_ms).into();
        match send(Request::AppendSigned(entry, signature)).await {
            Err(LogError::Refused(Refusal::OutsideWindow | Refusal::Outdated)) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    async fn commit_with(
        &self,
        request: Request,
        session: SessionId,
        digest: Digest,
        deadline: Instant,
    ) -> Result<LoggedCommitment, LogError> {
        self.ask(request, deadline, |reply| match reply {
            Reply::Receipt(receipt) if self.is_current(&receipt) => {
                let logged = self.0.verifier.lock().commitment(session, digest, &receipt).ok();
                logged.inspect(|_| self.0.tracker.confirmed.note(&receipt))
            }
            _ => None,
        })
        .await
    }

    /// The logged attestation of a session of any age, with a new, verified receipt.
    pub async fn attestation(
        &self,
        session: SessionId,
        deadline: Instant,
    ) -> Result<Option<Attestation>, LogError> {
        self.ask(Request::Lookup(session), deadline, |reply| {
            self.found(reply).filter(|found| found.as_ref().is_none_or(|it| it.session == session))
        })
        .await
    }

    /// The attested session with the latest date, by a verified receipt. That none is later is the leader's word.
    pub async fn latest_session(&self, deadline: Instant) -> Result<Option<SessionId>, LogError> {
        self.ask(Request::LookupLatest, deadline, |reply| {
            let Reply::Found(found) = reply else { return None };
            let Some((entry, _, receipt)) = found.as_deref() else { return Some(None) };
            let Entry::Attestation { session, .. } = *entry.original() else { return None };
            self.covers(receipt, entry).then_some(Some(session))
        })
        .await
    }

    /// Whether the leader can prove that `tree` has `entry` at `index`. The caller vouches for `tree`.
    pub async fn proves(
        &self,
        entry: &Entry,
        index: u64,
        tree: Checkpoint,
        deadline: Instant,
    ) -> Result<bool, LogError> {
        let path_in = |reply| if let Reply::Path(path) = reply { Some(path) } else { None };
        let path = self.ask(Request::Path { index, size: tree.size }, deadline, path_in).await?;
        let receipt = |path| Receipt { index, path, checkpoint: tree, cosignatures: Cosignatures::default() };
        Ok(path.is_some_and(|path| receipt(path).verify_inclusion(entry).is_ok()))
    }

    /// The answer to a lookup, unless it is invalid.
    fn found(&self, reply: Reply) -> Option<Option<Attestation>> {
        let Reply::Found(found) = reply else { return None };
        let Some(found) = found else { return Some(None) };
        let (entry, key, receipt) = *found;
        let attestation = Attestation::new(&entry, key, receipt).ok()?;
        self.covers(&attestation.receipt, &entry).then_some(Some(attestation))
    }

    /// The calling notary's keys that are not retired, among the last 256 that it registered.
    pub async fn active_keys(&self, deadline: Instant) -> Result<Vec<KeyId>, LogError> {
        self.ask(
            Request::ActiveKeys,
            deadline,
            |reply| if let Reply::Keys(keys) = reply { Some(keys) } else { None },
        )
        .await
    }

    /// How many signing keys the calling notary has ever registered.
    pub async fn keys_registered(&self, deadline: Instant) -> Result<u64, LogError> {
        self.ask(Request::KeysRegistered, deadline, |reply| {
            if let Reply::Count(count) = reply { Some(count) } else { None }
        })
        .await
    }

    /// The names of the notaries that have an active key and are not revoked. The caller needs a certificate.
    pub async fn keyholders(&self, deadline: Instant) -> Result<Vec<String>, LogError> {
        self.ask(Request::Keyholders, deadline, |reply| {
            if let Reply::Names(names) = reply { Some(names) } else { None }
        })
        .await
    }

    /// Reports the load of a caller that serves no pool of borrowers, such as a relay.
    pub async fn report(&self, load: Load, deadline: Instant) -> Result<(), LogError> {
        self.ask(Request::Report(load, true, self.sender()), deadline, notaries).await.map(drop)
    }

    /// Reports the calling notary's load. It returns a random sample of up to 16 notaries that accept sessions and
    /// speak its protocol, three quarters of them from its own region.
    pub async fn report_in(
        &self,
        pool: Pool,
        load: Load,
        deadline: Instant,
    ) -> Result<Vec<Sampled>, LogError> {
        self.ask(Request::ReportInPool(load, self.sender(), pool), deadline, |reply| {
            let Reply::Sample(sample) = reply else { return None };
            Some(sample.into_iter().map(Arc::unwrap_or_clone).collect())
        })
        .await
    }

    /// Reports who has come to the calling notary, and returns the tenants that are over their share of the fleet, in order.
    pub async fn report_demand(
        &self,
        report: Vec<(TenantTag, Demand)>,
        deadline: Instant,
    ) -> Result<Arc<[TenantTag]>, LogError> {
        if !self.all_speak(level::DIVIDING) {
            return Ok(Arc::default());
        }
        let heavy = |reply| if let Reply::Heavy(tenants) = reply { Some(tenants) } else { None };
        // An empty report is a request too, for the sake of its answer.
        let mut parts = report.chunks(TENANTS_PER_REQUEST);
        let last = parts.next_back().unwrap_or_default();
        let asked = parts.chain([last]).map(|part| self.ask(Request::Demand(part.to_vec()), deadline, heavy));
        Ok(try_join_all(asked).await?.pop().unwrap_or_default())
    }

    /// Shows the leader a mark of the calling notary's, and returns the latest of its life. There is none while some replica
    /// may be of a release that keeps no marks.
    pub async fn mark(&self, mark: Mark, deadline: Instant) -> Result<Option<Mark>, LogError> {
        if !self.all_speak(level::MARKING) {
            return Ok(None);
        }
        let latest = |reply| if let Reply::Mark(latest) = reply { Some(latest) } else { None };
        self.ask(Request::Mark(mark), deadline, latest).await.map(Some)
    }

    /// Whether every replica is known to speak this level of the protocol.
    fn all_speak(&self, level: u8) -> bool {
        self.0.tracker.contact.lock().as_ref().is_some_and(|contact| contact.status.level >= level)
    }

    fn sender(&self) -> Sender {
        Sender { process: self.0.process, round_trips_ms: self.0.tracker.round_trips_ms() }
    }

    /// Every notary and relay that has reported in the last 3 seconds, by name.
    pub async fn notaries(&self, deadline: Instant) -> Result<Vec<NotaryLoad>, LogError> {
        self.ask(Request::Notaries, deadline, notaries).await
    }

    /// The leader's status.
    pub async fn status(&self, deadline: Instant) -> Result<Status, LogError> {
        self.ask(Request::Status, deadline, |reply| self.leaders_status(reply)).await
    }

    /// The leader's status, in which a seat is alive only if it has answered since this call. That takes a second
    /// if a replica is silent.
    pub async fn census(&self, deadline: Instant) -> Result<Status, LogError> {
        let with_holders = |reply| {
            let Reply::Holders(mut status, holders) = reply else { return None };
            for (seat, holder) in status.members.iter_mut().zip(holders) {
                seat.holder = holder;
            }
            self.leaders_status(Reply::Status(status))
        };
        self.ask(Request::Holders, deadline, with_holders).await
    }

    /// Up to 4,096 of the signing keys that were registered before the index `end` and aren't retired, and the log's size
    /// if that is less than `end`. The caller must be an operator.
    pub async fn unretired_keys(&self, end: u64, deadline: Instant) -> Result<(Vec<KeyId>, u64), LogError> {
        self.ask(Request::UnretiredKeys(end), deadline, |reply| {
            if let Reply::UnretiredKeys(size, keys) = reply { Some((keys, size)) } else { None }
        })
        .await
    }

    fn leaders_status(&self, reply: Reply) -> Option<Status> {
        let Reply::Status(status) = reply else { return None };
        self.0.tracker.learn(&status.revocations, status.size);
        (status.state == State::Leader).then_some(status)
    }

    /// The unrevoked notaries that ever registered a key as `name`, and the relays and replicas that go by it now.
    pub async fn namesakes(&self, name: &str, deadline: Instant) -> Result<Vec<Certificate>, LogError> {
        self.ask(Request::Namesakes(name.into()), deadline, |reply| {
            if let Reply::Namesakes(found) = reply { Some(found) } else { None }
        })
        .await
    }

    /// Waits until the log takes appends.
    pub async fn ready(&self, deadline: Instant) -> Result<(), LogError> {
        self.status(deadline).await.map(drop)
    }

    /// Log time, carried forward by the monotonic clock. `None` until a leader has answered.
    pub fn now_ms(&self) -> Option<u64> {
        self.0.tracker.contact.lock().as_ref().map(|contact| contact.time_ms(Instant::now()))
    }

    /// Log time by the leader's word after this call, which owes nothing to this machine's clocks.
    pub async fn fresh_time_ms(&self, deadline: Instant) -> Result<u64, LogError> {
        let request = self.0.tracker.leader.borrow().as_ref().map_or(Request::Status, |it| it.short_status());
        let time_of = |reply| match reply {
            Reply::Status(status) | Reply::ShortStatus(status) => {
                (status.state == State::Leader || status.taking_over).then_some(status.time_ms)
            }
            _ => None,
        };
        let time_ms = self.ask(request, deadline, time_of).await?;
        if self.now_ms().is_some_and(|own_ms| time_ms.abs_diff(own_ms) > REACHABLE.as_millis() as u64) {
            // The last poll is older than it seems, or log time has been reset, so the next is due.
            self.0.tracker.suspect();
        }
        Ok(time_ms)
    }

    /// Whether a leader that commits has answered in the last 2 seconds.
    pub fn is_reachable(&self) -> bool {
        self.0.tracker.contact.lock().as_ref().is_some_and(|contact| contact.at.elapsed() < REACHABLE)
    }

    /// The leader's term, while the log [is reachable](Self::is_reachable).
    pub fn term(&self) -> Option<u64> {
        let contact = self.0.tracker.contact.lock();
        contact.as_ref().filter(|contact| contact.at.elapsed() < REACHABLE).map(|contact| contact.status.term)
    }

    /// Whether the log has for 2 seconds had too few seats that can sign. It may commit all the same, since a replica votes
    /// even without a key of the signing roster. Those seconds count from the first call that finds it so.
    pub fn lacks_signers(&self) -> bool {
        let lacks =
            self.0.tracker.contact.lock().as_ref().is_some_and(|contact| contact.status.lacks_signers());
        let mut since = self.0.unsigned_since.lock();
        *since = lacks.then(|| since.unwrap_or_else(Instant::now));
        since.is_some_and(|since| since.elapsed() >= REACHABLE)
    }

    /// Why the log isn't reachable.
    pub fn lost(&self) -> LogError {
        LogError::Unavailable(format!("found no leader ({})", self.0.tracker.troubles()))
    }

    /// What each replica that answers within `patience` needs from the operator. It takes no leader.
    pub async fn survey(&self, patience: Duration) -> gone::Survey {
        gone::Survey::take(&self.0.replicas, &self.0.tracker.epochs, patience).await
    }

    /// Waits a few seconds at most for the replicas' names to be looked up, if they have never been.
    pub async fn await_names(&self) {
        crate::platform::await_names(&self.0.replicas).await;
    }

    /// Whether any replica has shown the root's revocation of `node`. `false` is up to date only while the log
    /// [is reachable](Self::is_reachable).
    pub fn is_revoked(&self, node: &Certificate) -> bool {
        self.0.tracker.is_revoked(node)
    }

    /// Whether `node` is revoked, by the leader's word after this call.
    pub async fn check_revoked(&self, node: &Certificate, deadline: Instant) -> Result<bool, LogError> {
        if !self.is_revoked(node) {
            self.status(deadline).await?;
        }
        Ok(self.is_revoked(node))
    }

    /// Stops hearing the replicas that `revocations` bar from every entry, before the log has those.
    pub fn shun(&self, revocations: &[Revocation]) {
        self.0.tracker.learn(revocations, 0);
    }

    /// Shows `revocations` of stolen keys to each replica, which stops hearing those keys without waiting for the log. Says
    /// whether that was news to any.
    pub async fn have_shunned(&self, revocations: &[Revocation]) -> bool {
        let show = async |[direct, _]: &[Arc<Route>; 2]| {
            let mut is_news = false;
            for request in revocations.iter().map(|it| Request::Shun(it.clone().into())) {
                if !direct.has_answered() {
                    break;
                }
                let Ok(reply) = direct.remote.call(&request, route::PATIENCE).await else { break };
                is_news |= matches!(reply, Reply::Count(1));
            }
            is_news
        };
        join_all(self.0.tracker.ways().iter().map(show)).await.contains(&true)
    }

    fn covers(&self, receipt: &Receipt, entry: &Entry) -> bool {
        let is_valid = self.is_current(receipt) && self.0.verifier.lock().verify(receipt, entry).is_ok();
        if is_valid {
            self.0.tracker.confirmed.note(receipt);
        }
        is_valid
    }

    fn is_current(&self, receipt: &Receipt) -> bool {
        self.0.tracker.epochs.signs_now(&receipt.checkpoint, &receipt.cosignatures)
    }

    /// While a far leader works on a session's append, asks a near follower for the same receipt. That spares the
    /// signatures their way through the leader. If the follower fails, the leader's answer still comes.
    async fn receipt_from_nearby(&self, leader: &Route, request: &Request) -> Option<Reply> {
        let entry = request.session_entry()?;
        self.0.tracker.nearer_than(leader)?.call(&Request::AwaitReceipt(entry.clone()), PATIENCE).await.ok()
    }

    /// The reply on `route`. One that no quorum has signed fails if the other seats contradict it.
    async fn call(&self, route: &Arc<Route>, request: &Request, deadline: Instant) -> io::Result<Reply> {
        let reply = route.call(request, PATIENCE).await?;
        let is_routine = matches!(
            request,
            Request::Report(..)
                | Request::ReportInPool(..)
                | Request::Demand(_)
                | Request::Mark(_)
                | Request::Poll(_)
        );
        // Seats that are silent mustn't cost the caller its answer.
        let patience = || route::PATIENCE.min(deadline.saturating_duration_since(Instant::now()) / 2);
        match reply {
            Reply::Receipt(_) | Reply::Found(Some(_)) | Reply::Retry(_) => Ok(reply),
            _ if is_routine => Ok(reply),
            Reply::Refused(refusal) if route.detour => {
                let others = timeout(patience(), Box::pin(self.ask_around(route, request, refusal)));
                Ok(others.await.unwrap_or(reply))
            }
            _ => match timeout(patience(), Box::pin(self.0.tracker.is_outvoted(route))).await {
                Ok(true) => Err(io::Error::other(rivals::OUTVOTED)),
                _ => Ok(reply),
            },
        }
    }

    /// Sends `request` through the other seats, since the follower on `detour` may have made `refusal` up. Returns once one
    /// gives a result, or two agree in a refusal.
    async fn ask_around(&self, detour: &Route, request: &Request, refusal: Refusal) -> Reply {
        let tracker = &self.0.tracker;
        let ask = |[_, other]: [Arc<Route>; 2]| async move {
            tracker.ask(&other, false).await?;
            other.call(request, PATIENCE).await
        };
        loop {
            let mut replies = FuturesUnordered::from_iter(tracker.ways_beside(detour).into_iter().map(ask));
            let mut refusals = HashSet::from([refusal]);
            while let Some(reply) = replies.next().await {
                match reply {
                    Ok(Reply::Refused(other)) if refusals.insert(other) => {}
                    Ok(Reply::Retry(_)) | Err(_) => {}
                    Ok(reply) => return reply,
                }
            }
            sleep(jittered(LONGEST_RETRY)).await;
        }
    }

    /// Sends `request` to each leader in turn, until `accept` takes a reply.
    async fn ask<T>(
        &self,
        request: Request,
        deadline: Instant,
        accept: impl Fn(Reply) -> Option<T>,
    ) -> Result<T, LogError> {
        let tracker = &self.0.tracker;
        tracker.rhythm.note(&request);
        let mut leaders = tracker.leader.subscribe();
        let mut trouble = None;
        let attempts = async {
            let _place = self.0.window.acquire().await;
            let mut pause = RETRY;
            loop {
                let Some(leader) = leaders.borrow_and_update().clone() else {
                    leaders.changed().await.ok();
                    continue;
                };
                let nearby = async { accept(self.receipt_from_nearby(&leader, &request).await?) };
                let reply = tokio::select! {
                    reply = self.call(&leader, &request, deadline) => reply,
                    Some(value) = nearby => return Ok(value),
                    _ = leaders.changed() => continue,
                };
                let why = match reply {
                    _ if tracker.is_shut(&leader) => "the replica that answered is revoked".into(),
                    Ok(Reply::Refused(refusal)) => return Err(refusal.into()),
                    Ok(Reply::Retry(obstacle @ (Obstacle::Busy | Obstacle::NewLeader))) => {
                        trouble = Some(obstacle.to_string());
                        sleep(jittered(pause)).await;
                        pause = LONGEST_RETRY.min(2 * pause);
                        continue;
                    }
                    Ok(Reply::Retry(obstacle)) => obstacle.to_string(),
                    Ok(reply) => match accept(reply) {
                        Some(value) => return Ok(value),
                        None => "the last reply was no leader's valid answer".into(),
                    },
                    Err(error) if error.kind() == io::ErrorKind::FileTooLarge => {
                        return Err(LogError::Unavailable(error.to_string()));
                    }
                    Err(error) => error.to_string(),
                };
                trouble = Some(why);
                tracker.suspect();
                timeout(jittered(pause), leaders.changed()).await.ok();
                pause = LONGEST_RETRY.min(2 * pause);
            }
        };
        let needs_pages =
            matches!(request, Request::Status | Request::Holders) || tracker.contact.lock().is_none();
        let outcome = {
            let attempts = std::pin::pin!(attempts);
            match needs_pages {
                true => tracker.epochs.pages().until(deadline, attempts).await,
                false => timeout_at(deadline, attempts).await.ok(),
            }
        };
        // Nobody relies on a roster's first receipt before a restart would remember that roster.
        timeout_at(deadline, tracker.epochs.rosters().save()).await.ok();
        outcome.unwrap_or_else(|| {
            let why = trouble.unwrap_or_else(|| "the leader didn't answer in time".into());
            Err(if self.is_reachable() { LogError::Unavailable(why) } else { self.lost() })
        })
    }
}

fn notaries(reply: Reply) -> Option<Vec<NotaryLoad>> {
    if let Reply::Notaries(notaries) = reply { Some(notaries) } else { None }
}
