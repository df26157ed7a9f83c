//! Connections through relays that fail, on a paused clock.

use std::{
    cell::Cell,
    future::pending,
    io,
    pin::Pin,
    rc::Rc,
    task::{Context, Poll},
    time::Duration,
};

use blindnotary_decisions::{Error, Kind, Party, choice::Memory};
use blindnotary_tls::{self as tls, Roots};
use blindnotary_wire::HEARTBEAT;
use futures::{AsyncRead, AsyncWrite};
use tokio::time::Instant;

use super::{Server, Target, crowd::Crowd, survey::Surveys};
use crate::{
    Platform,
    platform::{LastMessage, Pump, relays::Relays},
};

const SECOND: Duration = Duration::from_secs(1);
/// How long the bank takes to answer.
const ANSWER: Duration = Duration::from_secs(30);

/// A platform whose relays are `ws://sound`, `ws://down`, `ws://hung`, `ws://full`, `ws://restarts`,
/// `ws://freezes` once it carries bytes, and `ws://curt`, whose bank hangs up on every hello.
struct Relayed {
    origin: Instant,
    relays: Rc<Relays>,
    /// How long a connection's first bytes are held back.
    held_for: Duration,
    from_notaries: fn(Duration) -> Option<LastMessage>,
    dials: Cell<usize>,
}

struct Stream {
    url: String,
    relays: Rc<Relays>,
    sent: Instant,
    left: Cell<Option<Duration>>,
}

impl Relayed {
    fn new(relays: &[&str]) -> Self {
        let relays =
            Relays::new(relays.iter().map(|name| format!("ws://{name}")).collect(), Memory::default());
        Self {
            origin: Instant::now(),
            relays: relays.into(),
            held_for: Duration::ZERO,
            from_notaries: |_| None,
            dials: Cell::default(),
        }
    }

    async fn connect(&self) -> Result<Server<'_, Self>, Error> {
        let (name, roots) = ("bank.test".parse().unwrap(), Roots::default());
        let target = Target {
            name: &name,
            port: 443,
            roots: &roots,
            intermediates: &[],
            only_tls13: false,
            named_mode: None,
            hello: Default::default(),
        };
        Ok(Server::new(self, target.connect(self, Crowd::default().enter(self).await.0).await?))
    }

    async fn fetch(&self) -> Result<usize, Error> {
        self.connect().await?.receive().await.map(<[_]>::len)
    }
}

impl Platform for Relayed {
    type Stream = Stream;
    type Route = String;

    async fn dial_notary(&self, _: &str) -> io::Result<Stream> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn locate_server(&self, _: &str, _: u16) -> io::Result<String> {
        let open = async |url: String| match &*url {
            "ws://down" => Err(stopped()),
            "ws://hung" => pending().await,
            "ws://full" => Err(full()),
            "ws://restarts" if self.now() < 20 * SECOND => Err(full()),
            "ws://restarts" if self.now() < 25 * SECOND => Err(stopped()),
            _ => Ok(url),
        };
        self.relays.open(self, open).await.map_err(io::Error::other)
    }

    async fn dial_server(&self, url: String) -> io::Result<Stream> {
        self.dials.update(|dials| dials + 1);
        Ok(Stream {
            url,
            relays: self.relays.clone(),
            sent: Instant::now() + self.held_for,
            left: Cell::default(),
        })
    }

    fn relay_messages(&self, server: &Stream) -> Option<u64> {
        let beats = server.sent.elapsed().div_duration_f64(HEARTBEAT) as u64;
        Some(if server.url == "ws://sound" { 1 + beats } else { 1 })
    }

    fn has_sent(&self, server: &Stream) -> bool {
        server.sent <= Instant::now()
    }

    fn last_from_notaries(&self) -> Option<LastMessage> {
        (self.from_notaries)(self.now())
    }

    fn has_other_relay(&self) -> bool {
        self.relays.are_several()
    }

    fn leave_relay(&self, server: &Stream) {
        server.left.set(Some(self.now()));
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }

    fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    fn wall_clock(&self) -> Duration {
        self.now()
    }

    fn spawn(&self, _: Pump<Stream>) {}

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        work()
    }
}

impl AsyncRead for Stream {
    /// It needs no waker, since a connection with a relay is read at every glance.
    fn poll_read(self: Pin<&mut Self>, _: &mut Context<'_>, _: &mut [u8]) -> Poll<io::Result<usize>> {
        match self.left.get() {
            Some(now) => Poll::Ready(Err(io::Error::other(self.relays.lost(&self.url, stopped(), now)))),
            None if self.url == "ws://sound" && self.sent.elapsed() >= ANSWER => Poll::Ready(Ok(1)),
            None if self.url == "ws://curt" => Poll::Ready(Ok(0)),
            None => Poll::Pending,
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_close(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

fn stopped() -> Error {
    Error::new(Kind::Unreachable, Party::Relay, "it stopped answering").transient()
}

#[tokio::test(start_paused = true)]
async fn a_slow_bank_behind_a_relay_that_beats_is_waited_for_even_if_the_first_bytes_are_held_back() {
    for held_for in [Duration::ZERO, 12 * SECOND] {
        assert_eq!(Relayed { held_for, ..Relayed::new(&["sound"]) }.fetch().await.unwrap(), 1);
    }
}

fn full() -> Error {
    Error::new("busy", Party::Relay, "it is full").transient()
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_refuses_is_asked_for_a_minute_and_one_that_is_down_only_once() {
    assert!(Relayed::new(&["down", "restarts"]).connect().await.is_ok());
    for (relay, kind, seconds) in [("full", "busy", 55..=61), ("down", "unreachable", 0..=0)] {
        let platform = Relayed::new(&[relay]);
        assert_eq!(platform.fetch().await.unwrap_err().kind(), kind);
        assert!(seconds.contains(&platform.now().as_secs()), "{:?}", platform.now());
    }
}

async fn failed_survey(platform: &Relayed) -> Error {
    let (name, roots) = ("bank.test".parse().unwrap(), Roots::default());
    let target = Target {
        name: &name,
        port: 443,
        roots: &roots,
        intermediates: &[],
        only_tls13: false,
        named_mode: None,
        hello: Default::default(),
    };
    Surveys::default().terms(platform, target).await.unwrap_err()
}

#[tokio::test(start_paused = true)]
async fn a_survey_that_waits_for_a_relay_does_not_blame_the_bank() {
    let error = failed_survey(&Relayed::new(&["full"])).await;
    assert_eq!((error.kind(), error.party()), ("busy", Party::Relay));
}

#[tokio::test(start_paused = true)]
async fn a_second_survey_repeats_only_its_first_hello_at_a_bank_that_refuses_by_hanging_up() {
    const INQUIRIES: usize = 8;
    let platform = Relayed::new(&["curt"]);
    assert_eq!(failed_survey(&platform).await.party(), Party::Server);
    assert_eq!(platform.dials.get(), 2 * INQUIRIES + 1);
}

#[tokio::test(start_paused = true)]
async fn a_hang_up_at_a_bank_that_has_answered_is_waited_out_unless_its_terms_are_in_doubt() {
    for (in_doubt, expected) in [(true, 1), (false, 3)] {
        let (platform, crowd) = (Relayed::new(&["curt"]), Crowd::default());
        crowd.enter(&platform).await.0.note_answer();
        let mut tries = crowd.enter(&platform).await.1;
        let (mut hang_up, mut redials) = (Ok(Err::<(), _>(tls::Error::Refused(Default::default(), None))), 0);
        while tries.after(&mut hang_up, in_doubt).await.is_some() {
            redials += 1;
        }
        assert_eq!(redials, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn the_only_relays_failure_is_never_the_banks() {
    for relay in ["down", "hung", "freezes"] {
        let error = Relayed::new(&[relay]).fetch().await.unwrap_err();
        assert_eq!(
            (error.cause(), error.party(), error.retry_after().is_some()),
            (Kind::Unreachable, Party::Relay, true)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_is_down_hung_or_freezes_gives_way_to_the_next() {
    for relay in ["down", "hung"] {
        let platform = Relayed::new(&[relay, "sound"]);
        assert!(platform.fetch().await.is_ok() && platform.now() < ANSWER + SECOND / 4);
    }
    let platform = Relayed::new(&["freezes", "sound"]);
    assert_eq!(platform.fetch().await.unwrap_err().cause(), Kind::RelayLost);
    assert!(platform.fetch().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn of_relays_that_have_all_failed_the_one_that_failed_last_is_tried_last() {
    let platform = Relayed::new(&["freezes", "sound"]);
    platform.relays.lost("ws://sound", stopped(), platform.now());
    assert_eq!(platform.fetch().await.unwrap_err().cause(), Kind::RelayLost);
    assert!(platform.fetch().await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_frozen_relay_gets_nine_seconds_if_the_link_may_be_clogged_or_no_session_can_follow() {
    type Heard = fn(Duration) -> Option<LastMessage>;
    let none: Heard = |_| None;
    let heartbeats: Heard = |at| Some(LastMessage { bytes: 30, at });
    let bulk: Heard = |at| Some(LastMessage { bytes: 16_000, at });
    let silence: Heard = |_| Some(LastMessage { bytes: 30, at: Duration::ZERO });
    for (from_notaries, is_last, ms) in [
        (none, false, 1250),
        (heartbeats, false, 1250),
        (bulk, false, 9000),
        (silence, false, 9000),
        (heartbeats, true, 9000),
    ] {
        let platform = Relayed { from_notaries, ..Relayed::new(&["freezes", "sound"]) };
        let mut server = platform.connect().await.unwrap();
        if is_last {
            server.becomes_irreplaceable();
        }
        assert_eq!(server.receive().await.unwrap_err().cause(), Kind::RelayLost);
        assert_eq!(platform.now().as_millis(), ms);
    }
}

#[tokio::test(start_paused = true)]
async fn a_post_waits_for_a_heartbeat_and_longer_if_it_has_no_other_way() {
    for (relays, may_retry, is_heard, ms) in [
        (&["sound"][..], true, true, 250),
        (&["freezes", "sound"], true, false, 1250),
        (&["freezes", "sound"], false, false, 9000),
        (&["freezes"], true, false, 9000),
    ] {
        let platform = Relayed::new(relays);
        let heard = platform.connect().await.unwrap().hear_relay(may_retry).await;
        assert_eq!((heard.is_ok(), platform.now().as_millis()), (is_heard, ms));
    }
}
