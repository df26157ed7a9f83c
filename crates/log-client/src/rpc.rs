//! Requests and replies over one TLS connection, many at a time.
//!
//! A frame holds a version byte, a call number and a message, in postcard. Frames that are ready together leave
//! in one write. A replica that knows of an epoch opens each connection with a [`Greeting`], so a caller knows the
//! epoch of every reply.

pub(crate) mod pages;

use std::{
    collections::HashMap,
    future::ready,
    io,
    pin::pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use blindnotary_net::{Connector, read_frame, tls, write_frame};
use blindnotary_trust::{Certificate, Role, RootKey, canonical};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader},
    sync::{mpsc, oneshot},
    task::{AbortHandle, JoinSet, coop::unconstrained, yield_now},
    time::{Instant, sleep, timeout},
};

use crate::{
    backoff::Backoff,
    epochs::{
        EpochMemory, Greeting, Known,
        rosters::{Rank, rank},
    },
    platform,
    protocol::{
        message::{Outside, Peering, Reply, Request},
        status::State,
    },
    round_trip::RoundTrip,
};

const VERSION: u8 = 1;
/// The largest reply, and the largest request between replicas.
pub const MAX_FRAME: usize = 16 << 20;
/// The largest request from anyone but a replica. A replica hangs up at a larger one, so no caller sends it.
pub const MAX_REQUEST: usize = 4096;
/// The most calls in progress on one connection.
pub const MAX_CALLS: usize = 4096;
/// From this round trip on, it pays to have several exchanges under way.
pub const FAR_MS: u32 = 8;
pub const HANDSHAKE_TIME: Duration = Duration::from_secs(2);
/// How long a connection may be silent, or leave a reply unread.
const IDLE_TIME: Duration = Duration::from_secs(30);
const BUFFER: usize = 16 * 1024;

pub fn unexpected() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the replica's reply doesn't fit the request")
}

fn closed() -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "the connection closed")
}

pub fn encode(number: u64, message: &impl Serialize) -> Vec<u8> {
    canonical::encode(&(VERSION, number, message))
}

/// A request's frame, if a replica would read it. One that is too large costs its own call, and not the connection.
fn request_frame<P: Peering>(number: u64, request: &Request<P>) -> io::Result<Vec<u8>> {
    let frame = encode(number, request);
    if frame.len() > P::MAX_REQUEST {
        let why =
            format!("the request has {} bytes, and the log reads at most {}", frame.len(), P::MAX_REQUEST);
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, why));
    }
    Ok(frame)
}

pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<(u64, T)> {
    let invalid = |why: String| io::Error::new(io::ErrorKind::InvalidData, why);
    match frame.split_first() {
        Some((&VERSION, rest)) => {
            postcard::from_bytes(rest).map_err(|error| invalid(format!("bad message: {error}")))
        }
        Some((version, _)) => Err(invalid(format!("the peer speaks version {version}, not {VERSION}"))),
        None => Err(invalid("empty message".into())),
    }
}

async fn send_all(mut stream: impl AsyncWrite + Unpin, mut queue: mpsc::Receiver<Vec<u8>>) -> io::Result<()> {
    let mut unsent = Unsent::default();
    while let Some(frame) = queue.recv().await {
        unsent.add(&frame);
        // Other tasks may be about to queue frames too. Letting those run first saves a packet for each.
        yield_now().await;
        while unsent.has_room()
            && let Ok(frame) = queue.try_recv()
        {
            unsent.add(&frame);
        }
        unsent.send(&mut stream).await?;
    }
    Ok(())
}

/// Sends the frame that comes before all replies. A replica that knows only epoch 0 sends none.
pub async fn greet(stream: &mut (impl AsyncWrite + Unpin), greeting: &Greeting) -> io::Result<()> {
    if *greeting == Greeting::default() {
        return Ok(());
    }
    let frame = encode(u64::MAX, &<Reply>::Greeting(Arc::new(greeting.clone())));
    timeout(HANDSHAKE_TIME, write_frame(stream, &frame)).await?
}

/// Answers requests of at most `limit` bytes, `calls` at a time, until the connection fails.
///
/// Each answer runs up to its first wait before the next begins, so Raft gets a leader's appends in order. One that needs
/// no wait is written by this task, with no queue between: waking a task costs more than most answers do.
pub async fn serve<P: Peering, F>(
    stream: impl AsyncRead + AsyncWrite,
    limit: usize,
    calls: usize,
    mut answer: impl FnMut(Request<P>) -> F,
) -> io::Result<()>
where
    F: Future<Output = Reply<P>> + Send + 'static,
{
    let (reader, mut writer) = tokio::io::split(stream);
    let mut frames =
        pin!(stream::unfold(BufReader::with_capacity(BUFFER, reader), |mut reader| async move {
            Some((read_frame(&mut reader, limit).await, reader))
        }));
    let mut idle = pin!(sleep(IDLE_TIME));
    let mut waiting = JoinSet::<Vec<u8>>::new();
    let mut unsent = Unsent::default();
    loop {
        let takes_more = waiting.len() < calls;
        let fits = unsent.has_room();
        tokio::select! {
            biased;
            Some(reply) = waiting.join_next(), if fits => reply.iter().for_each(|reply| unsent.add(reply)),
            Some(frame) = frames.next(), if fits && takes_more => {
                let (number, request) = decode(&frame?.ok_or_else(closed)?)?;
                let mut reply = Box::pin(answer(request));
                match unconstrained(&mut reply).now_or_never() {
                    Some(reply) => unsent.add(&encode(number, &reply)),
                    None => drop(waiting.spawn(reply.map(move |reply| encode(number, &reply)))),
                }
            }
            () = ready(()), if !unsent.0.is_empty() => {
                // A checkpoint releases many calls at once. Letting those run first saves a packet for each.
                if fits && !waiting.is_empty() {
                    yield_now().await;
                }
                while unsent.has_room() && let Some(reply) = waiting.try_join_next() {
                    reply.iter().for_each(|reply| unsent.add(reply));
                }
                unsent.send(&mut writer).await?;
            }
            () = &mut idle, if takes_more => return Err(io::ErrorKind::TimedOut.into()),
        }
        idle.as_mut().reset(Instant::now() + IDLE_TIME);
    }
}

/// Frames that leave in one write. An idle connection keeps no buffer for them.
#[derive(Default)]
struct Unsent(Vec<u8>);

impl Unsent {
    fn has_room(&self) -> bool {
        self.0.len() < BUFFER
    }

    fn add(&mut self, frame: &[u8]) {
        self.0.reserve(frame.len() + 4);
        self.0.extend((frame.len() as u32).to_be_bytes());
        self.0.extend(frame);
    }

    async fn send(&mut self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        let write = async {
            stream.write_all(&std::mem::take(&mut self.0)).await?;
            stream.flush().await
        };
        timeout(IDLE_TIME, write).await?
    }
}

/// Dials replicas without credentials.
pub(crate) fn anonymous(root: RootKey) -> Connector {
    Connector::new(tls::client_config(root, Role::Replica))
}

type Filter = Arc<dyn Fn(&Certificate) -> bool + Send + Sync>;

/// A replica to call. It is dialled on first use, and again after a failure.
pub struct Remote<P: Peering = Outside> {
    connector: Connector,
    /// Tried in turn.
    addresses: Vec<String>,
    turn: AtomicUsize,
    accepts: Filter,
    epochs: Option<EpochMemory>,
    /// Whether a reply from a history that has ended is an error.
    is_strict: bool,
    /// Whoever holds this drives the attempt. One who gives up leaves it to the next in line: a long line of callers
    /// who each began anew, with little of their patience left, would never get through a handshake.
    dialling: tokio::sync::Mutex<Option<Attempt<P>>>,
    connection: Mutex<Option<Arc<Connection<P>>>>,
    /// How many connections it has opened.
    opened: AtomicU64,
    /// Where the latest connection went, and who answered there.
    reached: Mutex<Option<(String, Certificate)>>,
    /// The greeting on the connection that the latest reply came by.
    greeting: Mutex<Option<Arc<Greeting>>>,
    round_trip: Mutex<RoundTrip>,
    backoff: Option<Arc<Backoff>>,
    /// Whether the last attempt to connect found nothing listening.
    pub refused: AtomicBool,
    /// Whether the replica has named pages of revocations on the latest connection.
    has_pages: AtomicBool,
}

/// A connection that is being opened.
struct Attempt<P: Peering> {
    turn: usize,
    begun: Instant,
    outcome: BoxFuture<'static, io::Result<Connection<P>>>,
}

struct Connection<P: Peering> {
    /// What the replica showed in the handshake.
    certificate: Certificate,
    requests: mpsc::Sender<Vec<u8>>,
    calls: Arc<Calls<P>>,
    next: AtomicU64,
    /// The epochs that the replica has been told of on this connection.
    told: Mutex<Known>,
    /// The same for the rosters.
    shown: Mutex<Rank>,
    task: AbortHandle,
}

struct Calls<P: Peering> {
    /// `None` once the connection has ended.
    waiting: Mutex<Option<HashMap<u64, oneshot::Sender<Reply<P>>>>>,
    heard: Mutex<Instant>,
    greeting: OnceLock<Arc<Greeting>>,
}

impl<P: Peering> Remote<P> {
    pub fn new(connector: Connector, addresses: Vec<String>) -> Self {
        let (turn, dialling, connection, reached, round_trip, refused) = Default::default();
        Self {
            connector,
            addresses,
            turn,
            accepts: Arc::new(|_| true),
            epochs: None,
            is_strict: false,
            greeting: Mutex::default(),
            dialling,
            connection,
            opened: AtomicU64::new(0),
            reached,
            round_trip,
            backoff: None,
            refused,
            has_pages: AtomicBool::new(false),
        }
    }

    /// Narrows down which of the fleet's replicas may answer. `accepts` is asked again before each call.
    pub fn accepting(self, accepts: impl Fn(&Certificate) -> bool + Send + Sync + 'static) -> Self {
        Self { accepts: Arc::new(accepts), ..self }
    }

    /// Dials less often while handshakes fail, as a caller must that is one of thousands.
    pub(crate) fn backing_off(self) -> Self {
        Self { backoff: Some(Arc::default()), ..self }
    }

    /// Adds the epochs that the replica knows to `epochs`, and tells it of those that it lacks.
    pub fn sharing(self, epochs: EpochMemory) -> Self {
        Self { epochs: Some(epochs), ..self }
    }

    /// [Shares](Self::sharing) the epochs, and takes no reply from a history that they have ended.
    pub fn following(self, epochs: EpochMemory) -> Self {
        Self { is_strict: true, ..self.sharing(epochs) }
    }

    /// The same replica on a connection of its own, beginning with the address that this one has found to work.
    pub fn another<Q: Peering>(&self) -> Remote<Q> {
        let fresh = Remote::new(self.connector.clone(), self.addresses.clone());
        Remote {
            turn: self.turn.load(Relaxed).into(),
            accepts: self.accepts.clone(),
            epochs: self.epochs.clone(),
            is_strict: self.is_strict,
            ..fresh
        }
    }

    /// Turns to the next address, if there is another.
    pub fn move_on(&self) {
        if self.addresses.len() > 1 {
            self.turn.fetch_add(1, Relaxed);
            self.connection.lock().take();
        }
    }

    pub async fn call(&self, request: &Request<P>, patience: Duration) -> io::Result<Reply<P>> {
        let connection = self.connect().await?;
        self.epochs.iter().for_each(|epochs| connection.show_roster(epochs));
        let begun = Instant::now();
        let reply = timeout(patience, connection.call(request)).await.unwrap_or_else(|_| {
            // After a partition, a new connection works sooner than TCP's next retransmission.
            if *connection.calls.heard.lock() <= begun {
                connection.close();
            }
            Err(io::Error::new(io::ErrorKind::TimedOut, "the replica didn't answer in time"))
        })?;
        self.backoff.iter().for_each(|backoff| backoff.reset());
        *self.greeting.lock() = connection.calls.greeting.get().cloned();
        let Some(epochs) = &self.epochs else { return Ok(reply) };
        connection.tell(epochs, patience).await;
        // That a replica waits is no word on the log, and the operator needs to hear it.
        let is_no_word = match &reply {
            Reply::Status(status) | Reply::Paged(status, ..) => status.state == State::Recovering,
            Reply::ShortStatus(status) => {
                status.state == State::Recovering && request.takes_pages().is_some()
            }
            other => matches!(other, Reply::Needs(_) | Reply::Page(_)),
        };
        if self.is_strict && !is_no_word {
            let epoch = connection.calls.greeting.get().and_then(|greeting| greeting.epoch());
            epochs.check(epoch).map_err(io::Error::other)?;
        }
        Ok(reply)
    }

    /// Sends `request` ahead of every later call, and waits for no reply.
    pub async fn send(&self, request: &Request<P>) -> io::Result<()> {
        let connection = self.connect().await?;
        let frame = request_frame(connection.next.fetch_add(1, Relaxed), request)?;
        connection.requests.send(frame).await.map_err(|_| closed())
    }

    /// Connects if need be, and gives a number that no other connection of this remote has.
    pub async fn connection_number(&self) -> io::Result<u64> {
        self.connect().await.map(|_| self.opened.load(Relaxed))
    }

    /// What the replica that gave the latest reply had said first.
    pub fn greeting(&self) -> Option<Arc<Greeting>> {
        self.greeting.lock().clone()
    }

    /// A call that the replica answers at once, and that so measures the way to it.
    pub async fn probe(&self, request: &Request<P>, patience: Duration) -> io::Result<Reply<P>> {
        let timed = async {
            self.connect().await?;
            let begun = Instant::now();
            let reply = self.call(request, patience).await?;
            self.round_trip.lock().record(begun.elapsed());
            Ok(reply)
        };
        timed.await.inspect_err(|_| *self.round_trip.lock() = RoundTrip::default())
    }

    /// `None` if the last [`probe`](Self::probe) failed.
    pub fn round_trip_ms(&self) -> Option<u32> {
        self.round_trip.lock().millis()
    }

    /// The certificate of the replica that answers, verified under the root.
    pub async fn certificate(&self) -> io::Result<Certificate> {
        Ok(self.connect().await?.certificate.clone())
    }

    /// The address at which a replica last answered, and its certificate.
    pub fn reached(&self) -> Option<(String, Certificate)> {
        self.reached.lock().clone()
    }

    pub fn dials(&self, address: &str) -> bool {
        self.addresses.iter().any(|own| own == address)
    }

    fn current(&self) -> Option<Arc<Connection<P>>> {
        let connection = self.connection.lock().clone()?;
        let is_open = connection.calls.waiting.lock().is_some();
        (is_open && (self.accepts)(&connection.certificate)).then_some(connection)
    }

    fn address(&self, turn: usize) -> Option<String> {
        self.addresses.get(turn % self.addresses.len().max(1)).cloned()
    }

    /// The turn is spent first, so that an attempt which fails or takes too long leads on to the next address.
    fn attempt(&self) -> Attempt<P> {
        let turn = self.turn.fetch_add(1, Relaxed);
        let address = self.address(turn);
        let (connector, accepts, epochs, backoff) =
            (self.connector.clone(), self.accepts.clone(), self.epochs.clone(), self.backoff.clone());
        let outcome = async move {
            let socket = platform::dial(&address.ok_or_else(closed)?).await?;
            backoff.iter().for_each(|backoff| backoff.begin_handshake());
            let (mut stream, certificate) = connector.secure(socket).await?;
            if !accepts(&certificate) {
                // A host that went back to before a change of seats has its retired key again, and may hear of that from nobody else.
                if let Some(proof) = epochs.as_ref().and_then(|epochs| epochs.rosters().proof())
                    && certificate.roster() < proof.cosignatures.roster()
                {
                    write_frame(&mut stream, &encode(0, &Request::<P>::Roster(proof))).await?;
                    read_frame(&mut stream, MAX_FRAME).await?;
                }
                return Err(io::Error::other(format!(
                    "{} is revoked or in another seat",
                    certificate.name()
                )));
            }
            backoff.iter().for_each(|backoff| backoff.finish_handshake());
            Ok(Connection::open(stream, certificate, epochs))
        };
        Attempt { turn, begun: Instant::now(), outcome: outcome.boxed() }
    }

    async fn connect(&self) -> io::Result<Arc<Connection<P>>> {
        if let Some(connection) = self.current() {
            return Ok(connection);
        }
        let dial = async {
            let mut dialling = self.dialling.lock().await;
            if let Some(connection) = self.current() {
                return Ok(connection);
            }
            dialling.take_if(|attempt| attempt.begun.elapsed() >= HANDSHAKE_TIME);
            if let (None, Some(backoff)) = (&*dialling, &self.backoff) {
                backoff.pause().await;
            }
            let attempt = dialling.get_or_insert_with(|| self.attempt());
            let (turn, outcome) = (attempt.turn, attempt.outcome.as_mut().await);
            *dialling = None;
            let refused =
                outcome.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
            self.refused.store(refused, Relaxed);
            let connection = Arc::new(outcome?);
            self.turn.store(turn, Relaxed);
            self.opened.fetch_add(1, Relaxed);
            self.has_pages.store(false, Relaxed);
            *self.reached.lock() = self.address(turn).zip(Some(connection.certificate.clone()));
            Ok(self.connection.lock().insert(connection).clone())
        };
        let late =
            |_| io::Error::new(io::ErrorKind::TimedOut, "the replica didn't accept a connection in time");
        timeout(HANDSHAKE_TIME, dial).await.map_err(late)?
    }
}

impl<P: Peering> Connection<P> {
    fn open(
        stream: impl AsyncRead + AsyncWrite + Send + 'static,
        certificate: Certificate,
        epochs: Option<EpochMemory>,
    ) -> Self {
        let (requests, queue) = mpsc::channel(MAX_CALLS);
        let calls = Arc::new(Calls {
            waiting: Mutex::new(Some(HashMap::new())),
            heard: Mutex::new(Instant::now()),
            greeting: OnceLock::new(),
        });
        let shared = calls.clone();
        let task = tokio::spawn(async move {
            let (reader, writer) = tokio::io::split(stream);
            let Err(error) = (tokio::select! {
                result = shared.deliver(BufReader::with_capacity(BUFFER, reader), epochs) => result,
                result = send_all(writer, queue) => result,
            }) else {
                return;
            };
            tracing::debug!(%error, "a connection to a replica ended");
            shared.waiting.lock().take();
        });
        Self {
            certificate,
            requests,
            calls,
            next: AtomicU64::new(0),
            told: Mutex::default(),
            shown: Mutex::default(),
            task: task.abort_handle(),
        }
    }

    async fn call(&self, request: &Request<P>) -> io::Result<Reply<P>> {
        struct Forget<'a, P: Peering>(&'a Calls<P>, u64);
        impl<P: Peering> Drop for Forget<'_, P> {
            fn drop(&mut self) {
                self.0.take(self.1);
            }
        }
        let number = self.next.fetch_add(1, Relaxed);
        let (sender, reply) = oneshot::channel();
        self.calls.waiting.lock().as_mut().ok_or_else(closed)?.insert(number, sender);
        let _if_cancelled = Forget(&self.calls, number);
        self.requests.send(request_frame(number, request)?).await.map_err(|_| closed())?;
        reply.await.map_err(|_| closed())
    }

    /// Tells the replica, once, of epochs that it hasn't shown. It stops if they end its history.
    async fn tell(&self, epochs: &EpochMemory, patience: Duration) {
        let is_lacking = self.calls.greeting.get().is_none_or(|greeting| epochs.is_news_to(&greeting.known));
        let known = {
            let mut told = self.told.lock();
            if !(is_lacking && epochs.is_news_to(&told)) {
                return;
            }
            *told = epochs.known();
            told.clone()
        };
        timeout(patience.min(HANDSHAKE_TIME), Box::pin(self.call(&Request::Epochs(known.into())))).await.ok();
    }

    /// Shows the replica each roster's proof once, ahead of the next request. Nobody waits for the reply.
    fn show_roster(&self, epochs: &EpochMemory) {
        let Some(proof) = epochs.rosters().proof() else { return };
        let (latest, mut shown) = (rank(&proof.cosignatures), self.shown.lock());
        let frame = || request_frame(self.next.fetch_add(1, Relaxed), &Request::<P>::Roster(proof));
        if *shown < latest && frame().is_ok_and(|frame| self.requests.try_send(frame).is_ok()) {
            *shown = latest;
        }
    }

    fn close(&self) {
        self.task.abort();
        self.calls.waiting.lock().take();
    }
}

impl<P: Peering> Drop for Connection<P> {
    fn drop(&mut self) {
        self.close();
    }
}

impl<P: Peering> Calls<P> {
    fn take(&self, number: u64) -> Option<oneshot::Sender<Reply<P>>> {
        self.waiting.lock().as_mut()?.remove(&number)
    }

    async fn deliver(
        &self,
        mut stream: impl AsyncRead + Unpin,
        epochs: Option<EpochMemory>,
    ) -> io::Result<()> {
        loop {
            let frame = timeout(IDLE_TIME, read_frame(&mut stream, MAX_FRAME)).await??;
            let (number, reply) = decode(&frame.ok_or_else(closed)?)?;
            *self.heard.lock() = Instant::now();
            let Reply::Greeting(greeting) = reply else {
                self.take(number).map(|caller| caller.send(reply).is_ok());
                continue;
            };
            self.greeting.set(greeting.clone()).map_err(|_| unexpected())?;
            // No reply is delivered until its epoch is on the disk.
            if let Some(epochs) = &epochs {
                epochs.learn(&greeting.records()).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_net::{Credentials, tls::Clients};
    use blindnotary_trust::testing::Fleet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn ready_answers_pass_those_that_wait_until_every_place_is_taken_and_silence_ends_it() {
        let (mut caller, replica) = tokio::io::duplex(64);
        let served = tokio::spawn(serve::<Outside, _>(replica, 64, 2, |request| async move {
            if let Request::Read(seconds) = request {
                sleep(Duration::from_secs(seconds)).await;
            }
            Reply::Names(vec!["x".repeat(BUFFER / 2)])
        }));
        let requests: [Request; 5] =
            [Request::Read(50), Request::Status, Request::Read(40), Request::Status, Request::Status];
        for (number, request) in (0..).zip(&requests) {
            write_frame(&mut caller, &encode(number, request)).await.unwrap();
        }
        let (begun, mut replies) = (Instant::now(), Vec::new());
        while let Some(frame) = read_frame(&mut caller, MAX_FRAME).await.unwrap() {
            replies.push((decode::<Reply>(&frame).unwrap().0, begun.elapsed().as_secs()));
        }
        assert_eq!(replies, [(1, 0), (2, 40), (3, 40), (4, 40), (0, 50)]);
        assert_eq!(served.await.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    /// The listener reads nothing at first, so the last bytes wait in the sender's kernel, as they do during a cut.
    #[tokio::test]
    async fn what_a_caller_left_unsent_never_arrives() {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};

        let listener = blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let mut caller = platform::dial(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let (mut replica, _) = listener.accept().await.unwrap();
        let mut written = 0;
        while let Ok(count) = timeout(Duration::from_millis(200), caller.write(&[0; 1 << 16])).await {
            written += count.unwrap();
        }
        drop(caller);
        let mut arrived = Vec::new();
        replica.read_to_end(&mut arrived).await.ok();
        assert!(arrived.len() < written);
    }

    #[tokio::test]
    async fn callers_who_each_give_up_before_a_handshake_ends_get_through_one_together() {
        let Fleet { root, replicas, .. } = Fleet::new();
        let acceptor = Credentials::from(replicas.into_iter().next().unwrap()).acceptor(Clients::Anyone);
        let listener = blindnotary_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
        let route = testbed::Route::new(listener.local_addr().unwrap()).unwrap();
        route.reroute(Duration::from_millis(200)).unwrap();
        tokio::spawn(async move {
            let mut open = Vec::new();
            while let Ok((socket, _)) = listener.accept().await {
                open.push(acceptor.accept(socket).await);
            }
        });
        let remote = <Remote>::new(anonymous(root.key()), vec![route.addr().to_string()]);
        let begun = Instant::now();
        while !matches!(timeout(Duration::from_millis(50), remote.certificate()).await, Ok(Ok(_))) {
            assert!(begun.elapsed() < Duration::from_secs(90), "no attempt was ever finished");
        }
    }
}
