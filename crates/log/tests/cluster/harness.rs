//! Replicas on real sockets and disks, each in a runtime of its own so that it can be stopped dead.

use std::{
    fs,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use blindnotary_log::{Replica, ReplicaConfig, ReplicaError};
use blindnotary_log_client::{LogClient, LogError, Reader, State, Survey, WallClock};
use blindnotary_net::Credentials;
use blindnotary_trust::{Attestation, Entry, GoneWord, Role, Root, SecretKey, SessionId, SigningKey};
use tempfile::TempDir;
pub use testbed::free_address;
use testbed::{Call, Route, copy_folder, link::Direction};
use tokio::{
    sync::{Semaphore, SemaphorePermit, oneshot},
    time::{Instant, sleep},
};

/// A limit for things that must happen, generous enough for a loaded machine.
pub fn deadline() -> Instant {
    Instant::now() + Duration::from_secs(90)
}

/// How long to watch for something that must not happen: longer than a recovery and an election together.
pub fn a_while() -> Instant {
    Instant::now() + Duration::from_secs(5)
}

/// Polls until `probe` gives a value.
pub async fn until<T>(what: &str, mut probe: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = deadline();
    loop {
        if let Some(value) = probe().await {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        sleep(Duration::from_millis(25)).await;
    }
}

/// One replica's thread. Dropping this is a crash.
pub struct Process {
    /// `true` asks for a graceful stop.
    stop: Option<oneshot::Sender<bool>>,
    thread: Option<thread::JoinHandle<Result<(), ReplicaError>>>,
}

impl Process {
    pub fn start(config: ReplicaConfig, clock: WallClock) -> Self {
        let (stop, told) = oneshot::channel();
        let thread = thread::spawn(move || {
            let runtime =
                tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
            runtime.block_on(async {
                let (terminate, terminated) = oneshot::channel();
                let crash = async {
                    if told.await == Ok(true) {
                        terminate.send(()).ok();
                        std::future::pending().await
                    }
                };
                tokio::select! {
                    biased;
                    () = crash => Ok(()),
                    result = async { Replica::open(&config, clock).await?.run(async { terminated.await.unwrap_or(()) }).await } => result,
                }
            })
        });
        Self { stop: Some(stop), thread: Some(thread) }
    }

    /// Waits for the replica to stop by itself, or after asking it to.
    pub async fn exit(mut self, ask: bool) -> Result<(), ReplicaError> {
        self.stop.take_if(|_| ask).map(|stop| stop.send(true));
        until("the replica exits", async || self.thread.as_ref()?.is_finished().then_some(())).await;
        self.thread.take().unwrap().join().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.stop = None;
        match self.thread.take().map(thread::JoinHandle::join) {
            None | Some(Ok(Ok(()))) => {}
            Some(outcome) if thread::panicking() => eprintln!("a replica had stopped by itself: {outcome:?}"),
            Some(outcome) => panic!("a replica had stopped by itself: {outcome:?}"),
        }
    }
}

pub struct Node {
    pub config: ReplicaConfig,
    pub credentials: Credentials,
    pub process: Option<Process>,
    /// Added to its clock, in milliseconds.
    pub skew: Arc<AtomicI64>,
}

impl Node {
    pub fn clock(&self) -> WallClock {
        let (system, skew) = (WallClock::default(), self.skew.clone());
        WallClock::new(move || system.now_ms().saturating_add_signed(skew.load(Relaxed)))
    }
}

/// Stands for the clients in [`Cluster::cut`].
pub const CLIENTS: usize = usize::MAX;

pub struct Cluster {
    pub nodes: Vec<Node>,
    pub root: Root,
    /// The addresses that clients dial.
    pub addresses: Vec<String>,
    /// Who dials whom, through what.
    links: Vec<(usize, usize, Route)>,
    dir: TempDir,
    _turn: SemaphorePermit<'static>,
}

impl Cluster {
    /// Founds a log, and waits until all its replicas serve.
    pub async fn start(seats: usize) -> Self {
        let mut cluster = Self::enroll(seats).await;
        for seat in 0..seats {
            blindnotary_log::create(&cluster.nodes[seat].config).unwrap();
            cluster.boot(seat);
        }
        cluster.await_leader().await;
        cluster
    }

    /// Keys and configuration only.
    pub async fn enroll(seats: usize) -> Self {
        static RUNNING: Semaphore = Semaphore::const_new(6);
        let _turn = RUNNING.acquire().await.unwrap();
        blindnotary_net::raise_open_file_limit();
        if let Ok(filter) = std::env::var("BLINDNOTARY_LOG") {
            use tracing_subscriber::{filter::Targets, prelude::*};
            let lines = tracing_subscriber::fmt::layer().with_test_writer();
            tracing_subscriber::registry()
                .with(lines)
                .with(filter.parse::<Targets>().unwrap())
                .try_init()
                .ok();
        }
        let root = Root::new(SecretKey::generate(), "test", seats as u8).unwrap();
        let listen: Vec<_> = (0..seats).map(|_| free_address()).collect();
        let mut links = Vec::new();
        let mut route = |from, to: usize| {
            let route = Route::new(listen[to]).unwrap();
            let address = route.addr().to_string();
            links.push((from, to, route));
            address
        };
        let addresses: Vec<_> = (0..seats).map(|to| route(CLIENTS, to)).collect();
        let mut routes = |from| {
            (0..seats).map(|to| if to == from { addresses[to].clone() } else { route(from, to) }).collect()
        };
        let routes: Vec<Vec<_>> = (0..seats).map(&mut routes).collect();
        let mut cluster =
            Self { nodes: Vec::new(), root, addresses, links, dir: tempfile::tempdir().unwrap(), _turn };
        for (seat, routes) in routes.into_iter().enumerate() {
            let node = cluster.new_replica(&format!("replica-{seat}"), seat, listen[seat], routes);
            cluster.nodes.push(node);
        }
        cluster
    }

    pub fn new_replica(&self, name: &str, seat: usize, listen: SocketAddr, replicas: Vec<String>) -> Node {
        let credentials = Credentials::from(self.root.enroll(name, Role::Replica, Some(seat as u8)).unwrap());
        credentials.save(&self.path(name)).unwrap();
        let mut config = ReplicaConfig::new(self.path(name), self.path(name).join("data"), listen, replicas);
        config.http = Some(free_address());
        Node { config, credentials, process: None, skew: Arc::default() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn boot(&mut self, seat: usize) {
        let node = &mut self.nodes[seat];
        let clock = node.clock();
        assert!(node.process.replace(Process::start(node.config.clone(), clock)).is_none());
    }

    pub fn crash(&mut self, seat: usize) {
        self.nodes[seat].process = None;
    }

    pub fn wipe(&mut self, seat: usize) {
        self.crash(seat);
        fs::remove_dir_all(&self.nodes[seat].config.data_dir).unwrap();
    }

    /// Crashes the replica, and copies its disk.
    pub fn back_up(&mut self, seat: usize) {
        self.crash(seat);
        copy_folder(&self.nodes[seat].config.data_dir, &self.path(&format!("backup-{seat}"))).unwrap();
    }

    /// Crashes the replica, and puts its old disk back.
    pub fn roll_back(&mut self, seat: usize) {
        self.crash(seat);
        copy_folder(&self.path(&format!("backup-{seat}")), &self.nodes[seat].config.data_dir).unwrap();
    }

    /// Holds back all that `from` sends to `to`, on connections that either opened.
    pub fn cut(&self, from: usize, to: usize) {
        for (dialler, listener, route) in &self.links {
            if (*dialler, *listener) == (from, to) {
                route.link().block(Direction::Up, true);
            } else if (*listener, *dialler) == (from, to) {
                route.link().block(Direction::Down, true);
            }
        }
    }

    /// The way of the connections that `from` opens to `to`.
    pub fn route(&self, from: usize, to: usize) -> &Route {
        self.links
            .iter()
            .find_map(|(dialler, listener, route)| ((*dialler, *listener) == (from, to)).then_some(route))
            .unwrap()
    }

    /// Keeps the route to these two replicas alone, and loses the requests that `loses` picks.
    pub fn guard(&self, from: usize, to: usize, loses: impl Fn(Call) -> bool + Send + Sync + 'static) {
        let route = self.route(from, to);
        let [from, to] = [from, to].map(|seat| self.nodes[seat].credentials.clone());
        route.guard(testbed::Guard { from, to, loses: Box::new(loses) }).unwrap();
    }

    /// Guards the route, and counts the requests of one kind on it.
    pub fn count_calls(&self, from: usize, to: usize, kind: Call) -> Arc<AtomicUsize> {
        let count = Arc::new(AtomicUsize::new(0));
        let counter = count.clone();
        self.guard(from, to, move |call| {
            counter.fetch_add(usize::from(call == kind), Relaxed);
            false
        });
        count
    }

    /// Puts `seat` this far from everyone else.
    pub fn move_away(&self, seat: usize, round_trip: Duration) {
        let own = self.links.iter().filter(|(dialler, listener, _)| [*dialler, *listener].contains(&seat));
        own.for_each(|(.., route)| route.reroute(round_trip).unwrap());
    }

    /// The status code and the body that the replica's HTTP port gives.
    pub fn get(&self, seat: usize, path: &str) -> (u16, Vec<u8>) {
        let mut reply =
            testbed::http_get(self.nodes[seat].config.http.unwrap(), path, Duration::from_secs(120)).unwrap();
        let body = reply.windows(4).position(|window| window == b"\r\n\r\n").unwrap() + 4;
        (str::from_utf8(&reply[9..12]).unwrap().parse().unwrap(), reply.split_off(body))
    }

    pub fn metric(&self, seat: usize, name: &str) -> f64 {
        let text = String::from_utf8(self.get(seat, "/metrics").1).unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix(&format!("blindnotary_log_{name} ")));
        value.unwrap_or_else(|| panic!("no {name} in {text}")).parse().unwrap()
    }

    /// How much `from` has sent to `to`, on connections that `to` opened.
    pub fn bytes_fetched(&self, from: usize, to: usize) -> u64 {
        let links = self.links.iter().filter(|(dialler, listener, ..)| (*listener, *dialler) == (from, to));
        links.map(|(_, _, route)| route.link().bytes(Direction::Down)).sum()
    }

    /// Cuts `seat` off from the other replicas, both ways.
    pub fn isolate(&self, seat: usize) {
        for other in 0..self.nodes.len() {
            self.cut(seat, other);
            self.cut(other, seat);
        }
    }

    pub fn heal(&self) {
        for (_, _, route) in &self.links {
            route.link().block(Direction::Up, false);
            route.link().block(Direction::Down, false);
        }
    }

    /// Reads the replica directly, whatever is cut.
    pub fn reader(&self, seat: usize) -> Reader {
        Reader::new(&self.nodes[seat].config.listen.to_string(), self.root.key())
    }

    pub async fn state(&self, seat: usize) -> Option<State> {
        Some(self.reader(seat).status().await.ok()?.state)
    }

    fn running(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&seat| self.nodes[seat].process.is_some()).collect()
    }

    /// Waits until one running replica leads and all the others follow it with a vote, and returns the leader.
    pub async fn await_leader(&self) -> usize {
        until("all replicas serve", async || {
            let mut leaders = Vec::new();
            for seat in self.running() {
                match self.state(seat).await? {
                    State::Leader => leaders.push(seat),
                    State::Follower => {}
                    _ => return None,
                }
            }
            leaders.pop().filter(|_| leaders.is_empty())
        })
        .await
    }

    /// The leader's seat, followed by the other running ones.
    pub async fn seats(&self) -> Vec<usize> {
        let leader = self.await_leader().await;
        [leader].into_iter().chain(self.running().into_iter().filter(|&seat| seat != leader)).collect()
    }

    pub fn node(&self, name: &str, role: Role) -> (Credentials, LogClient) {
        let credentials = Credentials::from(self.root.enroll(name, role, None).unwrap());
        let log = LogClient::connect(&self.addresses, &credentials);
        (credentials, log)
    }

    /// What the replicas need from the operator, asked directly, whatever is cut.
    pub async fn survey(&self) -> Survey {
        let addresses: Vec<_> =
            self.running().into_iter().map(|seat| self.reader(seat).address().to_owned()).collect();
        Survey::take(&addresses, self.root.key(), Duration::from_secs(30)).await
    }

    /// Waits until every running replica answers and the log waits for just these seats, and signs the word for that.
    pub async fn sign_gone(&self, seats: &[usize]) -> (Survey, GoneWord) {
        let seats: Vec<_> = seats.iter().map(|&seat| seat as u8).collect();
        until("the log waits for those seats", async || {
            let survey = Some(self.survey().await).filter(|it| it.needs().count() == self.running().len())?;
            let word = self.root.declare_gone(survey.propose(&seats, WallClock::default().now_ms()).ok()?);
            Some((survey, word))
        })
        .await
    }

    /// Gives the operator's word, as `log declare-gone` does, once the log waits for just these seats.
    pub async fn declare_gone(&self, seats: &[usize]) {
        let (survey, word) = self.sign_gone(seats).await;
        survey.deliver(&word).await.unwrap();
    }

    /// A notary with a registered key.
    pub async fn notary(&self) -> Notary {
        let (credentials, log) = self.node("notary", Role::Notary);
        let key = Arc::new(SigningKey::generate_strict(credentials.identity()));
        log.append(&Entry::KeyRegistered(Box::new(key.certificate().clone())), deadline()).await.unwrap();
        // A replica that is taking over gives receipts before the client has heard the time from it.
        until("the notary knows log time", async || log.now_ms()).await;
        Notary { credentials, log, key }
    }

    /// Checks that every running replica holds each of `issued` at its index, and that the audit passes.
    pub async fn verify(&self, issued: &[Attestation]) {
        self.await_leader().await;
        let size = issued.iter().map(|attestation| attestation.receipt.index + 1).max().unwrap_or(0);
        let mut addresses = Vec::new();
        for reader in self.running().into_iter().map(|seat| self.reader(seat)) {
            until("it catches up", async || {
                reader.heads().await.ok()?.1.filter(|signed| signed.checkpoint.size >= size)
            })
            .await;
            let mut entries = Vec::new();
            while (entries.len() as u64) < size {
                let more = reader.entries(entries.len() as u64, size).await.unwrap();
                assert!(!more.is_empty(), "{} has only {} entries", reader.address(), entries.len());
                entries.extend(more);
            }
            for attestation in issued {
                assert_eq!(entries[attestation.receipt.index as usize], attestation.entry());
            }
            addresses.push(reader.address().to_owned());
        }
        let audit = blindnotary_log_tools::audit(&addresses, self.root.key(), |_, _| ()).await.unwrap();
        assert!(audit.replicas.iter().all(|(_, checked)| checked.is_ok()), "{audit:?}");
    }
}

#[derive(Clone)]
pub struct Notary {
    pub credentials: Credentials,
    pub log: LogClient,
    pub key: Arc<SigningKey>,
}

/// Sends one request, given as the values that encode it, and returns the reply's bytes if one comes.
pub async fn ask_raw(address: &str, caller: &Credentials, request: impl serde::Serialize) -> Option<Vec<u8>> {
    try_to_ask_raw(address, caller, request).await.unwrap()
}

/// The same, for a replica that may be restarting.
pub async fn try_to_ask_raw(
    address: &str,
    caller: &Credentials,
    request: impl serde::Serialize,
) -> std::io::Result<Option<Vec<u8>>> {
    let (mut stream, _) = caller.connector(Role::Replica).connect(address).await?;
    let frame = blindnotary_trust::canonical::encode(&(1u8, 0u64, request));
    blindnotary_net::write_frame(&mut stream, &frame).await?;
    let reply = blindnotary_net::read_frame(&mut stream, usize::MAX).await;
    Ok(reply.ok().flatten().map(|mut reply| reply.split_off(2)))
}

impl Notary {
    /// The same notary with a new client, which remembers nothing of the log.
    pub fn restarted(self, cluster: &Cluster) -> Self {
        Self { log: LogClient::connect(&cluster.addresses, &self.credentials), ..self }
    }

    /// A session admitted `offset_ms` from now, by log time if it knows that.
    pub fn session(&self, offset_ms: i64) -> SessionId {
        let now = self.log.now_ms().unwrap_or_else(|| WallClock::default().now_ms());
        SessionId::mint(now.saturating_add_signed(offset_ms), self.credentials.certificate().node_id())
    }

    pub async fn try_issue(&self, deadline: Instant) -> Result<Attestation, LogError> {
        let session = self.session(0);
        let logged = self.log.commit(session, session.to_bytes(), deadline).await?;
        let entry = self.key.attest(session, logged.digest());
        let receipt = self.log.append(&entry, deadline).await?;
        Ok(Attestation::new(&entry, self.key.certificate().clone(), receipt).unwrap())
    }

    /// Issues `count` attestations, one after another.
    pub async fn issue(&self, count: usize) -> Vec<Attestation> {
        let mut issued = Vec::new();
        for _ in 0..count {
            issued.push(self.try_issue(deadline()).await.unwrap());
        }
        issued
    }

    /// Waits until the log serves and this notary knows its time, as a real one does before it admits a session. After a
    /// loss, the log takes no earlier one.
    pub async fn in_touch(&self) -> &Self {
        let time_ms = self.log.status(deadline()).await.unwrap().time_ms;
        while self.log.now_ms() < Some(time_ms) {
            sleep(Duration::from_millis(5)).await;
        }
        self
    }

    /// Checks that nothing gets logged for a while.
    pub async fn expect_halt(&self) {
        let outcome = self.try_issue(a_while()).await;
        assert!(matches!(outcome, Err(LogError::Unavailable(_))), "{outcome:?}");
    }
}
