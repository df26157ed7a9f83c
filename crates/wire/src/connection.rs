//! Frames over a byte stream.
//!
//! Both parties send megabytes at the same moment, and then compute. So a send never waits: it hands
//! the stream what it will take, on the caller's thread, and queues the rest for the [`Pump`]. It polls
//! the stream with the pump's waker, so the socket wakes the pump and the session never has to; a
//! task woken by the session could sit behind the session's own arithmetic.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;
use std::{io, mem};

use futures::io::{AsyncRead, AsyncWrite};

use crate::outbox::Outbox;
use crate::{
    Abort, Frame, FrameError, HEADER_LEN, HEARTBEAT, Header, Link, LinkError, MAX_FRAME, Message, Run,
};

/// How much [`Connection::watch`] keeps for a session that isn't reading.
pub const MAX_READ_AHEAD: usize = 64 << 20;
/// What keeping a frame costs, besides its bytes.
const FRAME_OVERHEAD: usize = 128;
/// How many frames one poll may pass over before it lets other tasks run.
const FRAMES_PER_POLL: usize = 64;
/// A borrower answers one in this many heartbeats.
const ANSWER_EVERY: u32 = 8;
/// A borrower acknowledges protocol frames in steps of this many bytes. Buffers and proxies on the way can hold
/// megabytes, so only this tells a notary how fast its bytes really arrive.
pub const ACK_STEP: u64 = 128 * 1024;

/// Which end of the connection this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// Answers some of the heartbeats that it reads, to show that it is still there, and acknowledges bulk.
    Borrower,
    /// Takes a heartbeat for a fault, unless it answers one of its own.
    Notary,
}

/// Why a connection is of no more use. The text completes a sentence about the peer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// The peer ended the session, and said why.
    #[error("it ended the session: {0}")]
    Aborted(Abort),
    /// The stream ended.
    #[error("it closed the connection")]
    Closed,
    /// The stream failed.
    #[error("the connection failed: {0}")]
    Broken(io::ErrorKind),
    /// The peer's bytes made no sense.
    #[error(transparent)]
    Frame(#[from] FrameError),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::Closed,
            kind => Self::Broken(kind),
        }
    }
}

/// What has crossed a connection, not counting the overhead of the stream below.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes that the stream has taken.
    pub sent: u64,
    /// Bytes waiting for the stream to take them.
    pub queued: u64,
    /// On a notary's side, the bytes of protocol frames that the borrower has acknowledged.
    pub delivered: u64,
    /// Bytes read.
    pub received: u64,
    /// How often a receive followed a send: an upper bound on the round trips waited for.
    pub round_trips: u32,
    /// Whether a reader is waiting for the peer right now.
    pub waiting: bool,
    /// Whether the last heartbeat said that the notary can't reach the log.
    pub lacks_log: bool,
    /// On a borrower's side, how many heartbeats have been read.
    pub heartbeats: u32,
    /// Whether the borrower has [asked to stay](Frame::Stay), and has no answer yet.
    pub awaits_stay: bool,
}

/// One end of a connection. Clones share it, and it closes when the last is dropped.
///
/// Any clone may send. Only one may receive or watch at a time. Every future here can be dropped
/// without losing bytes.
pub struct Connection<S> {
    state: Arc<Mutex<State<S>>>,
}

impl<S> Clone for Connection<S> {
    fn clone(&self) -> Self {
        Self { state: self.state.clone() }
    }
}

/// Moves a [`Connection`]'s bytes while its session can't. Spawn it, or poll it beside the session. It ends when
/// the connection is dropped.
#[must_use = "without its pump, a connection stalls once the stream is full"]
pub struct Pump<S> {
    state: Weak<Mutex<State<S>>>,
}

struct State<S> {
    stream: S,
    side: Side,
    traffic: Traffic,
    fault: Option<Fault>,
    /// The notary's heartbeats that the borrower hasn't answered.
    unanswered: u32,
    /// The bytes of protocol frames that a borrower has read and not yet acknowledged.
    unacknowledged: u64,
    /// When it last sent the acknowledgements that it had gathered, if it gathers them.
    gathered: Option<Duration>,
    /// Whether the peer has sent its padding.
    is_padded: bool,
    /// Whether the borrower has ever asked to stay, and the notary's task that waits for that.
    has_asked_to_stay: bool,
    host: Waker,

    pump: Waker,
    outbox: Outbox,
    unflushed: bool,
    writable: bool,
    sent_since_receive: bool,

    /// The header of the frame being read, once it is whole.
    header: Option<Header>,
    /// That frame's payload, or else its header, and how much of it has arrived.
    partial: Vec<u8>,
    filled: usize,
    /// Frames that `watch` has read, each with its cost.
    inbox: VecDeque<(Frame, usize)>,
    inbox_bytes: usize,
}

impl<S> Drop for State<S> {
    fn drop(&mut self) {
        self.pump.wake_by_ref();
    }
}

fn lock<S>(state: &Mutex<State<S>>) -> MutexGuard<'_, State<S>> {
    state.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<S: AsyncRead + AsyncWrite + Unpin> State<S> {
    /// A failed write isn't reported here. The peer may have said why it left, and the next read
    /// finds either that or the end of the stream.
    fn push(&mut self, bytes: Vec<u8>) {
        if !self.writable || bytes.is_empty() {
            return;
        }
        self.outbox.push(bytes);
        self.drain();
    }

    /// Hands the stream what it will take now, and leaves the rest to the pump.
    fn drain(&mut self) {
        let pump = self.pump.clone();
        let _ = self.poll_drain(&mut Context::from_waker(&pump));
    }

    fn send(&mut self, frame: Frame) {
        self.sent_since_receive = true;
        self.push(frame.encode());
    }

    /// Acknowledges every whole step, in one write.
    fn acknowledge(&mut self) {
        let steps = self.unacknowledged / ACK_STEP;
        self.unacknowledged %= ACK_STEP;
        self.push(Frame::Ack.encode().repeat(steps as usize));
    }

    fn poll_drain(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        if ready!(self.poll_write_all(cx)).is_err() {
            self.writable = false;
            self.unflushed = false;
            self.outbox = Outbox::default();
        }
        Poll::Ready(())
    }

    fn poll_write_all(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Some(bytes) = self.outbox.front() {
            let taken = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
            if taken == 0 {
                return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
            }
            self.unflushed = true;
            self.traffic.sent += taken as u64;
            self.outbox.advance(taken);
        }
        if self.unflushed {
            ready!(Pin::new(&mut self.stream).poll_flush(cx))?;
            self.unflushed = false;
        }
        Poll::Ready(Ok(()))
    }

    /// Reads one frame, and its length, from the stream.
    fn poll_read_frame(&mut self, cx: &mut Context<'_>) -> Poll<Result<(Frame, usize), Fault>> {
        loop {
            self.partial.resize(self.header.map_or(HEADER_LEN, Header::payload_len), 0);
            while self.filled < self.partial.len() {
                match ready!(Pin::new(&mut self.stream).poll_read(cx, &mut self.partial[self.filled..]))? {
                    0 => return Poll::Ready(Err(Fault::Closed)),
                    read => {
                        self.filled += read;
                        self.traffic.received += read as u64;
                    }
                }
            }
            self.filled = 0;
            let bytes = mem::take(&mut self.partial);
            match self.header.take() {
                Some(header) => {
                    return Poll::Ready(Ok((Frame::decode(header, bytes)?, header.payload_len())));
                }
                None => self.header = Some(Header::parse([bytes[0], bytes[1], bytes[2], bytes[3]])?),
            }
        }
    }

    /// Reads until the inbox has a frame or, to `watch`, for as long as the connection lasts.
    fn poll_fill(&mut self, cx: &mut Context<'_>, watch: bool) -> Poll<Result<(), Fault>> {
        self.traffic.waiting = false;
        for _ in 0..FRAMES_PER_POLL {
            if !watch && !self.inbox.is_empty() {
                return Poll::Ready(Ok(()));
            }
            if let Some(fault) = &self.fault {
                return Poll::Ready(Err(fault.clone()));
            }
            let Poll::Ready(read) = self.poll_read_frame(cx) else {
                self.traffic.waiting = true;
                return Poll::Pending;
            };
            self.fault = read.and_then(|(frame, len)| self.keep(frame, len + FRAME_OVERHEAD)).err();
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    fn keep(&mut self, frame: Frame, cost: usize) -> Result<(), Fault> {
        if let (Frame::Protocol(bytes), Side::Borrower) = (&frame, self.side) {
            self.unacknowledged += bytes.len() as u64;
            if self.gathered.is_none() {
                self.acknowledge();
            }
        }
        match frame {
            Frame::Ack
                if self.side == Side::Notary && self.traffic.delivered + ACK_STEP <= self.traffic.sent =>
            {
                self.traffic.delivered += ACK_STEP;
                Ok(())
            }
            Frame::Ack => Err(FrameError::Malformed("an acknowledgement of bytes that weren't sent").into()),
            Frame::Heartbeat | Frame::NoLog if self.side == Side::Borrower => {
                self.traffic.lacks_log = matches!(frame, Frame::NoLog);
                self.traffic.heartbeats = self.traffic.heartbeats.wrapping_add(1);
                self.unanswered = (self.unanswered + 1) % ANSWER_EVERY;
                if self.unanswered == 0 {
                    self.push(Frame::Heartbeat.encode());
                }
                Ok(())
            }
            Frame::Heartbeat | Frame::NoLog => {
                let rest = self.unanswered.checked_sub(ANSWER_EVERY);
                self.unanswered = rest.ok_or(FrameError::Malformed("a heartbeat"))?;
                Ok(())
            }
            Frame::Padding if mem::replace(&mut self.is_padded, true) => {
                Err(FrameError::Malformed("more padding").into())
            }
            Frame::Padding => Ok(()),
            Frame::Stay if self.side == Side::Borrower && mem::take(&mut self.traffic.awaits_stay) => Ok(()),
            Frame::Stay if self.side == Side::Notary && !mem::replace(&mut self.has_asked_to_stay, true) => {
                self.traffic.awaits_stay = true;
                self.host.wake_by_ref();
                Ok(())
            }
            Frame::Stay => Err(FrameError::Malformed("a request to stay out of turn").into()),
            Frame::Message(Message::Abort(abort)) => Err(Fault::Aborted(abort)),
            _ if self.inbox_bytes + cost > MAX_READ_AHEAD => {
                Err(FrameError::Malformed("more than any session needs").into())
            }
            frame => {
                self.inbox_bytes += cost;
                self.inbox.push_back((frame, cost));
                Ok(())
            }
        }
    }

    fn poll_receive(&mut self, cx: &mut Context<'_>) -> Poll<Result<Frame, Fault>> {
        loop {
            if let Some((frame, cost)) = self.inbox.pop_front() {
                self.inbox_bytes -= cost;
                self.traffic.round_trips += u32::from(mem::take(&mut self.sent_since_receive));
                return Poll::Ready(Ok(frame));
            }
            ready!(self.poll_fill(cx, false))?;
        }
    }
}

/// Clears `waiting` when a reader's future is dropped.
struct WaitingReader<'a, S>(&'a Mutex<State<S>>);

impl<S> Drop for WaitingReader<'_, S> {
    fn drop(&mut self) {
        lock(self.0).traffic.waiting = false;
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Connection<S> {
    /// Takes over a stream. Under TCP, set `TCP_NODELAY` first.
    pub fn new(stream: S, side: Side) -> (Self, Pump<S>) {
        let state = Arc::new(Mutex::new(State {
            stream,
            side,
            traffic: Traffic::default(),
            fault: None,
            unanswered: 0,
            unacknowledged: 0,
            gathered: None,
            is_padded: false,
            has_asked_to_stay: false,
            host: Waker::noop().clone(),
            pump: Waker::noop().clone(),
            outbox: Outbox::default(),
            unflushed: false,
            writable: true,
            sent_since_receive: false,
            header: None,
            partial: Vec::new(),
            filled: 0,
            inbox: VecDeque::new(),
            inbox_bytes: 0,
        }));
        let pump = Pump { state: Arc::downgrade(&state) };
        (Self { state }, pump)
    }

    /// Sends a message without waiting. If the stream has failed, the next receive says so.
    pub fn send_message(&self, message: Message) {
        lock(&self.state).send(Frame::Message(message));
    }

    /// Sends this end's [padding](Frame::Padding). Call it once at most.
    pub fn pad(&self) {
        lock(&self.state).push(Frame::Padding.encode());
    }

    /// For a borrower: [asks to stay](Frame::Stay), unless it has before.
    pub fn ask_to_stay(&self) {
        let mut state = lock(&self.state);
        if !mem::replace(&mut state.has_asked_to_stay, true) {
            state.traffic.awaits_stay = true;
            state.push(Frame::Stay.encode());
        }
    }

    /// For a notary: returns once another reader has found such a request, which is yet to be [granted](Self::grant_stay).
    pub async fn wish_to_stay(&self) {
        poll_fn(|cx| {
            let mut state = lock(&self.state);
            state.host.clone_from(cx.waker());
            if state.traffic.awaits_stay { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }

    /// Answers that request.
    pub fn grant_stay(&self) {
        let mut state = lock(&self.state);
        state.traffic.awaits_stay = false;
        state.push(Frame::Stay.encode());
    }

    /// The next message. An abort from the peer is a fault, and so is a protocol frame.
    pub async fn recv_message(&self) -> Result<Message, Fault> {
        match self.receive().await? {
            Frame::Message(message) => Ok(message),
            _ => Err(self.fail(FrameError::Malformed("a protocol frame in place of a message").into())),
        }
    }

    /// Reads on while the session waits for something else, such as the server, and returns when the
    /// connection fails. What arrives is kept for the session, up to [`MAX_READ_AHEAD`].
    pub async fn watch(&self) -> Fault {
        let reading = WaitingReader(&self.state);
        loop {
            if let Err(fault) = poll_fn(|cx| lock(reading.0).poll_fill(cx, true)).await {
                return fault;
            }
        }
    }

    /// Sends a heartbeat, unless a frame is on its way and the last heartbeat said the same.
    pub fn heartbeat(&self) {
        self.beat(Frame::Heartbeat);
    }

    /// Like [`heartbeat`](Self::heartbeat), for a notary that can't reach the log.
    pub fn heartbeat_without_log(&self) {
        self.beat(Frame::NoLog);
    }

    fn beat(&self, frame: Frame) {
        let mut state = lock(&self.state);
        let lacks_log = matches!(frame, Frame::NoLog);
        let is_news = mem::replace(&mut state.traffic.lacks_log, lacks_log) != lacks_log;
        if is_news || (state.outbox.len() == 0 && !state.unflushed) {
            state.unanswered = state.unanswered.saturating_add(1);
            state.push(frame.encode());
        }
    }

    /// Tells a borrower's connection the time, by any clock. From the first call on, acknowledgements leave only
    /// in these calls, and at most once a [`HEARTBEAT`], because each write wakes the notary. Keep calling while
    /// anything reads.
    pub fn gather_acks(&self, now: Duration) {
        let mut state = lock(&self.state);
        let last = *state.gathered.get_or_insert(now);
        if state.unacknowledged >= ACK_STEP && now >= last + HEARTBEAT {
            state.gathered = Some(now);
            state.acknowledge();
        }
    }

    /// Drops every queued frame that hasn't begun to leave, and tells the peer why the session ends.
    pub fn abort(&self, why: Abort) {
        let mut state = lock(&self.state);
        state.outbox.keep_begun();
        state.send(Frame::Message(Message::Abort(why)));
    }

    /// Writes everything queued and closes this direction. It waits for the peer, so give it a deadline.
    pub async fn close(&self) {
        poll_fn(|cx| {
            let mut state = lock(&self.state);
            state.writable = false;
            ready!(state.poll_drain(cx));
            Pin::new(&mut state.stream).poll_close(cx).map(drop)
        })
        .await
    }

    /// Reads and forgets whatever the peer still sends, until it closes too.
    pub async fn discard(&self) {
        poll_fn(|cx| {
            let mut state = lock(&self.state);
            match ready!(Pin::new(&mut state.stream).poll_read(cx, &mut [0; 16 * 1024])) {
                Ok(1..) => cx.waker().wake_by_ref(),
                Ok(0) | Err(_) => return Poll::Ready(()),
            }
            Poll::Pending
        })
        .await
    }

    /// Why the connection failed, if it has: the cause behind a session's [`LinkError`].
    pub fn fault(&self) -> Option<Fault> {
        lock(&self.state).fault.clone()
    }

    /// The counts so far.
    pub fn traffic(&self) -> Traffic {
        let state = lock(&self.state);
        Traffic { queued: state.outbox.len(), ..state.traffic }
    }

    /// Lends out the stream, to be tuned. Reading or writing it would tear a frame.
    pub fn with_stream<T>(&self, tune: impl FnOnce(&mut S) -> T) -> T {
        tune(&mut lock(&self.state).stream)
    }

    async fn receive(&self) -> Result<Frame, Fault> {
        let reading = WaitingReader(&self.state);
        poll_fn(|cx| lock(reading.0).poll_receive(cx)).await
    }

    /// Records a fault, and returns the first one recorded.
    fn fail(&self, fault: Fault) -> Fault {
        lock(&self.state).fault.get_or_insert(fault).clone()
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Link for Connection<S> {
    async fn send(&mut self, frame: Vec<u8>) -> Result<(), LinkError> {
        if frame.is_empty() || frame.len() > MAX_FRAME {
            return Err(LinkError(format!("a frame of {} bytes can't be sent", frame.len())));
        }
        lock(&self.state).send(Frame::Protocol(frame));
        Ok(())
    }

    async fn send_runs(&mut self, runs: Vec<Run>) -> Result<(), LinkError> {
        let mut state = lock(&self.state);
        if state.writable {
            state.sent_since_receive = true;
            runs.into_iter().for_each(|run| state.outbox.push_run(run));
            state.drain();
        }
        Ok(())
    }

    async fn recv(&mut self) -> Result<Vec<u8>, LinkError> {
        let fault = match self.receive().await {
            Ok(Frame::Protocol(frame)) => return Ok(frame),
            Ok(_) => self.fail(FrameError::Malformed("a message in place of a protocol frame").into()),
            Err(fault) => fault,
        };
        Err(LinkError(fault.to_string()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Future for Pump<S> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<()> {
        let Some(shared) = self.state.upgrade() else { return Poll::Ready(()) };
        let mut state = lock(&shared);
        state.pump.clone_from(cx.waker());
        // A connection that is closing drains itself.
        if state.writable {
            let _ = state.poll_drain(cx);
        }
        Poll::Pending
    }
}
