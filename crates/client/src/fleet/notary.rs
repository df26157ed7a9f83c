//! The connection to one notary: dialling it, and noticing when it fails.

use std::{
    future::poll_fn,
    io,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    task::Poll,
    time::Duration,
};

use blindnotary_decisions::{
    Error, Kind, Party,
    choice::Reply,
    machine::Health,
    pulse::{DIAL, DOUBT, GLANCE, Pulse},
};
use blindnotary_net::tls;
use blindnotary_session::{
    VERSION,
    borrower::{self, Failure},
};
use blindnotary_transport::{
    Platform,
    platform::{
        dialling::DialError,
        meter::{Meter, Metered},
        race, within,
    },
};
use blindnotary_trust::{Certificate, RootKey, SessionId, Standing};
use blindnotary_wire::{self as wire, Abort, Connection, Fault, FrameError, Load, Message, Reason, Side};
use futures::FutureExt;
use futures_rustls::client::TlsStream;
use parking_lot::Mutex;

use super::access::Access;

/// How long a server is kept waiting for the request, from the connection on. A bank allows 30 s.
const SERVERS_WAIT: Duration = Duration::from_secs(28);
/// How long a session that another could replace waits for its notary to find the log again.
const NO_LOG: Duration = Duration::from_secs(10);
/// How long a notary holds a session while the log is away: the lifetime of its id.
const LONGEST_HOLD: Duration = Duration::from_secs(15 * 60);
/// A connection that is made sooner than this may end at a proxy.
const NEARBY: Duration = Duration::from_millis(20);
/// How far a session's time may be from this machine's: more than a wrong time zone explains.
const MAX_SKEW_HOURS: u64 = 24;

/// A wait on a notary: what errors call it, and its deadline.
///
/// The notary's own deadlines are shorter. These end a wait on one that only sends heartbeats.
#[derive(Clone, Copy)]
pub struct Phase {
    name: &'static str,
    deadline: Duration,
    /// Whether its steps download much.
    has_bulk: bool,
    /// Whether it is part of a session, whose set-up would be lost with the notary.
    is_admitted: bool,
    /// How long it may last at a notary that lacks the log.
    without_log: Duration,
}

impl Phase {
    pub const ADMISSION: Self = Self { is_admitted: false, ..Self::new("admission", 10) };
    pub const SETUP: Self = Self { has_bulk: true, ..Self::new("the set-up", 300) };
    pub const HANDSHAKE: Self = Self { has_bulk: true, ..Self::new("the handshake", 35) };
    /// The dial may wait for relays, or for the client's other connections to end.
    pub const DIAL: Self = Self::new("the handshake", 120);
    pub const RESPONSE: Self = Self::new("the wait for the page", 600);
    pub const BEFORE_KEYS: Self = Self { without_log: NO_LOG, ..Self::HANDSHAKE };
    pub const COMMITMENT: Self = Self { without_log: NO_LOG, ..Self::new("the commitment", 20) };
    pub const ATTESTATION: Self = Self { without_log: NO_LOG, ..Self::new("the attestation", 20) };
    pub const LOOKUP: Self = Self { is_admitted: false, ..Self::new("a lookup", 10) };

    const fn new(name: &'static str, seconds: u64) -> Self {
        let deadline = Duration::from_secs(seconds);
        Self { name, deadline, has_bulk: false, is_admitted: true, without_log: Duration::MAX }
    }

    /// This phase, for a page that can be fetched again if it is `repeatable`. Any other is worth an outage of the log.
    pub fn for_page(self, repeatable: bool) -> Self {
        if repeatable { self } else { Self { deadline: LONGEST_HOLD, without_log: Duration::MAX, ..self } }
    }
}

/// Counts one fetch's dials that have yet to be answered. Clones share the count.
#[derive(Clone, Default)]
pub struct Dials(Arc<AtomicUsize>);

/// Lasts as long as one of them.
struct Dialling<'a>(&'a Dials);

impl Dials {
    fn begin(&self) -> Dialling<'_> {
        self.0.fetch_add(1, Relaxed);
        Dialling(self)
    }
}

impl Drop for Dialling<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

/// A notary that has proved its name and sent its greeting.
pub struct Notary<P: Platform> {
    pub address: String,
    /// The name in its certificate.
    pub name: String,
    /// From dialling to the greeting: two round trips.
    pub dial_time: Duration,
    /// The shorter of the two, since a loss or a pause seldom holds up both.
    pub round_trip: Duration,
    pub link: Connection<TlsStream<Metered<P::Stream>>>,
    /// By how much to stretch the silence that is put up with.
    pub patience: u32,
    /// Whether it showed the log's recent word. Otherwise it may be a thief, and is told nothing.
    pub stands: bool,
    pulse: Mutex<Pulse>,
    irreplaceable: AtomicBool,
    dials: Dials,
    platform: Arc<P>,
}

impl<P: Platform> Notary<P> {
    /// Connects to `address`, at an IP address that is `allowed`, and reads the greeting.
    pub async fn dial(
        platform: &Arc<P>,
        Access { connector, revoked, trust, .. }: &Access,
        (meters, dials): ([&Arc<Meter>; 2], &Dials),
        address: &str,
        allowed: impl Fn(Option<IpAddr>) -> bool,
    ) -> Result<(Self, Reply), DialError> {
        let failure = |kind: Kind, worth_retrying, cause: &dyn std::fmt::Display| DialError {
            error: Error::new(kind, Party::Notary, format!("can't reach the notary at {address}: {cause}")),
            worth_retrying,
        };
        let unreachable = |cause: &dyn std::fmt::Display, worth_retrying| {
            let DialError { error, .. } = failure(Kind::Unreachable, worth_retrying, cause);
            DialError { error: error.transient(), worth_retrying }
        };
        let other_version = |cause: &dyn std::fmt::Display| {
            failure(
                Kind::Version,
                false,
                &format_args!(
                    "{cause}; list notaries of this program's release, or update whichever is older"
                ),
            )
        };
        let (started, _dialling) = (platform.now(), dials.begin());
        let greet = async {
            let stream =
                platform.dial_notary_if(address, allowed).await.map_err(|error| unreachable(&error, true))?;
            let connected = platform.now();
            let private = "another notary named it, and it may be in a private network";
            let stream = stream.ok_or_else(|| failure(Kind::PrivateAddress, false, &private))?;
            let stream = connector.connect(tls::server_name(), Meter::wrap(meters, stream)).await.map_err(
                |error| match error.kind() {
                    io::ErrorKind::InvalidData => {
                        let cause =
                            format!("it isn't a notary of the fleet whose root key is configured ({error})");
                        failure(Kind::UntrustedNotary, false, &cause)
                    }
                    _ => unreachable(&error, true),
                },
            )?;
            let certificate = tls::peer(stream.get_ref().1);
            let certificate =
                certificate.ok_or_else(|| failure(Kind::UntrustedNotary, false, &"it has no certificate"))?;
            if certificate.chain().any(|key| revoked.contains(&key)) {
                let cause = format!("its certificate, as {}, has been revoked", certificate.name());
                return Err(failure(Kind::UntrustedNotary, false, &cause));
            }
            let (link, pump) = Connection::new(stream, Side::Borrower);
            platform.spawn(pump);
            match link.recv_message().await {
                Ok(Message::Greeting(greeting)) if greeting.protocol != VERSION => {
                    let cause = format!(
                        "it speaks version {} of the protocol, and this program {VERSION}",
                        greeting.protocol
                    );
                    Err(other_version(&cause))
                }
                Ok(Message::Greeting(mut greeting)) => {
                    let (first, second) = (connected - started, platform.now() - connected);
                    let standing = match link.recv_message().await {
                        Ok(Message::Standing(standing)) => standing,
                        Ok(_) => None,
                        Err(fault) => return Err(unreachable(&fault, true)),
                    };
                    let now = platform.wall_clock();
                    let stands = stands(standing, greeting.load, &trust.root(), &certificate, address, now)?;
                    if !stands {
                        greeting.load = Load::CLOSED;
                    }
                    let notary = Self {
                        address: address.to_owned(),
                        name: certificate.name().to_owned(),
                        dial_time: first + second,
                        // A proxy nearby takes the connection at once, and both round trips then follow.
                        round_trip: if first < NEARBY { second / 2 } else { first.min(second) },
                        link,
                        patience: 1,
                        stands,
                        pulse: Mutex::default(),
                        irreplaceable: false.into(),
                        dials: dials.clone(),
                        platform: platform.clone(),
                    };
                    Ok((notary, Reply::of(certificate.name(), greeting)))
                }
                Ok(_) => Err(failure(Kind::NotaryMisbehaved, false, &"it sent no greeting")),
                Err(Fault::Frame(error @ FrameError::Version { .. })) => Err(other_version(&error)),
                Err(fault) => Err(unreachable(&fault, true)),
            }
        };
        let late = || Err(unreachable(&format!("it gave no answer in {} s", DIAL.as_secs()), false));
        within(&**platform, DIAL, greet).await.unwrap_or_else(late)
    }

    /// The notary's next message.
    pub async fn receive(&self, phase: Phase) -> Result<Message, Error> {
        self.guard(
            phase,
            self.link.recv_message().map(|message| message.map_err(|fault| self.failed(phase, fault))),
        )
        .await
    }

    /// Runs a step of the two-party protocol.
    pub async fn step<T>(
        &self,
        phase: Phase,
        step: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Error> {
        let blame = |failure: Failure| match (failure.fault, self.link.fault()) {
            (borrower::Fault::Link, Some(fault)) => self.failed(phase, fault),
            (borrower::Fault::Notary, _) => self.misbehaved(phase, failure),
            _ => Error::new("internal", Party::Local, failure),
        };
        // Each layer of the guard would hold a copy of the step, which is large.
        self.guard(phase, Box::pin(step).map(|outcome| outcome.map_err(blame))).await
    }

    /// Waits for the server, and stops if the notary fails meanwhile.
    pub async fn beside<T>(
        &self,
        phase: Phase,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        // The notary comes first, so that the server is never dialled for a session that has ended.
        let phase = Phase { has_bulk: false, ..phase };
        self.guard(phase, race(self.link.watch().map(|fault| Err(self.failed(phase, fault))), Box::pin(work)))
            .await
    }

    /// Runs steps of the handshake, unless they keep a server that was `connected` at that time waiting too long.
    pub async fn while_server_waits<T>(
        &self,
        connected: Duration,
        steps: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let left = (connected + SERVERS_WAIT).saturating_sub(self.platform.now());
        within(&*self.platform, left, steps).await.unwrap_or_else(|| {
            let cause = format!("the server had been kept waiting for {} s", SERVERS_WAIT.as_secs());
            Err(self.late(Phase::HANDSHAKE, cause))
        })
    }

    /// Returns once the notary [is fit](Pulse::is_fit), and says whether that took a wait.
    pub async fn until_fit(&self, phase: Phase) -> Result<bool, Error> {
        let mut has_waited = false;
        // The link's bytes and the guard's glances wake the task.
        let fit = poll_fn(|_| {
            let is_fit = self.pulse(None).is_fit();
            has_waited |= !is_fit;
            if is_fit { Poll::Ready(Ok(has_waited)) } else { Poll::Pending }
        });
        self.beside(phase, fit).await
    }

    /// Returns once an idle session is of no more use.
    pub async fn lost(&self) {
        drop(self.beside(Phase::RESPONSE, std::future::pending::<Result<(), _>>()).await);
    }

    /// Answers heartbeats during `work`, which doesn't read the connection. A failure is left for the next step to find.
    pub async fn showing_life<T>(&self, work: impl Future<Output = T>) -> T {
        race(Box::pin(work), Box::pin(self.lost()).then(|()| std::future::pending())).await
    }

    /// No other session can follow this one, so leaving a silent notary early would gain nothing.
    pub fn becomes_irreplaceable(&self) {
        self.irreplaceable.store(true, Relaxed);
    }

    pub fn is_irreplaceable(&self) -> bool {
        self.irreplaceable.load(Relaxed)
    }

    /// How it is doing. Only the session reads, so that must be polled beside whoever asks.
    pub fn health(&self) -> Health {
        Health {
            pulse: self.pulse(None),
            is_broken: self.link.fault().is_some(),
            is_irreplaceable: self.is_irreplaceable(),
            relay_unheard: Duration::ZERO,
        }
    }

    /// Returns once a heartbeat is overdue, or the connection has failed.
    pub async fn falters(&self) {
        until(&*self.platform, || {
            let health = self.health();
            (health.is_broken || health.pulse.unheard >= DOUBT).then_some(())
        })
        .await
    }

    /// The pulse as of now, at which `phase` begins, if one does.
    fn pulse(&self, phase: Option<Phase>) -> Pulse {
        let mut pulse = self.pulse.lock();
        pulse.is_dialling = self.dials.0.load(Relaxed) > 0;
        pulse.observe(self.platform.now(), self.link.traffic(), self.dial_time / 2);
        pulse.expects_bulk = phase.map_or(pulse.expects_bulk, |phase| phase.has_bulk);
        *pulse
    }

    /// The server's certificate is judged at the session's time, which the notary chose. A false one
    /// could revive an expired certificate, or test which days the server's certificate covers.
    pub fn check_time(&self, session: SessionId) -> Result<(), Error> {
        let skew = Duration::from_millis(session.time_ms()).abs_diff(self.platform.wall_clock());
        let hours = skew.as_secs() / 3600;
        if hours < MAX_SKEW_HOURS {
            return Ok(());
        }
        let Self { name, address, .. } = self;
        let message = format!(
            "the time of the notary {name} ({address}) is {hours} hours from this machine's, \
             so a certificate can't be judged by it (is this machine's date right?)"
        );
        Err(Error::new(Kind::Clock, Party::Notary, message))
    }

    /// Frees the notary of a session that won't be finished.
    pub fn leave(&self) {
        self.link.abort(Abort::Cancelled);
    }

    pub fn misbehaved(&self, phase: Phase, how: impl std::fmt::Display) -> Error {
        let Self { name, address, .. } = self;
        Error::new(
            Kind::NotaryMisbehaved,
            Party::Notary,
            format!("the notary {name} ({address}) misbehaved during {}: {how}", phase.name),
        )
    }

    async fn guard<T>(&self, phase: Phase, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        self.pulse(Some(phase));
        let began = self.platform.now();
        let silence = until(&*self.platform, || {
            self.link.gather_acks(self.platform.now());
            let pulse = self.pulse(None);
            if pulse.is_gone(self.dial_time, self.patience, phase.is_admitted) {
                return Some(Err(self.error(Kind::NotarySilent, Party::Notary, phase, "it went silent")));
            }
            let is_overdue = pulse.lacks_log() && self.platform.now() - began >= phase.without_log;
            is_overdue.then(|| Err(self.lacking_log(phase)))
        });
        let work = race(work, silence);
        let late = || Err(self.late(phase, format!("it took over {} s", phase.deadline.as_secs())));
        within(&*self.platform, phase.deadline, work).await.unwrap_or_else(late)
    }

    /// For a deadline that has passed.
    fn late(&self, phase: Phase, cause: String) -> Error {
        match self.link.traffic().lacks_log {
            true => self.lacking_log(phase),
            false => self.error(Kind::Timeout, Party::Notary, phase, cause),
        }
    }

    fn lacking_log(&self, phase: Phase) -> Error {
        self.error(Reason::LogUnavailable.label(), Party::Log, phase, "it can't reach the issuance log")
    }

    fn failed(&self, phase: Phase, fault: Fault) -> Error {
        match fault {
            Fault::Aborted(abort @ Abort::LogUnavailable(_)) => {
                self.error(abort.label(), Party::Log, phase, fault)
            }
            Fault::Aborted(abort @ Abort::Deadline(wire::Phase::Setup | wire::Phase::Handshake)) => {
                let hint = "this link may be too slow for a request of this size";
                self.error(abort.label(), Party::Notary, phase, format_args!("{fault} ({hint})"))
            }
            // The borrower knows that it was honest, and TLS guards the link.
            Fault::Aborted(Abort::CheckFailed(_)) => self.misbehaved(phase, fault),
            Fault::Aborted(abort) => self.error(abort.label(), Party::Notary, phase, fault),
            Fault::Frame(error) => self.misbehaved(phase, error),
            Fault::Closed | Fault::Broken(_) => self.error(Kind::NotaryLost, Party::Notary, phase, fault),
        }
    }

    fn error(
        &self,
        kind: impl Into<Kind>,
        party: Party,
        phase: Phase,
        cause: impl std::fmt::Display,
    ) -> Error {
        let Self { name, address, .. } = self;
        Error::new(
            kind,
            party,
            format!("the notary {name} ({address}) failed during {}: {cause}", phase.name),
        )
        .transient()
    }
}

/// Whether the log has lately said that the notary with this `certificate` stands. That shuts out a thief of a revoked
/// key, however old the borrower's files are. `now` may be as wrong as a session's time allows.
///
/// An honest notary that lacks the log or the time has no word, or an old one, and its `load` says that it admits nobody.
/// This fails for a word that such a notary wouldn't show.
fn stands(
    standing: Option<Box<Standing>>,
    load: Load,
    root: &RootKey,
    certificate: &Certificate,
    address: &str,
    now: Duration,
) -> Result<bool, DialError> {
    let error = |kind: Kind, cause: &str| {
        Error::new(kind, Party::Notary, format!("the notary {} ({address}) {cause}", certificate.name()))
    };
    let Some(standing) = standing else { return Ok(false) };
    let distance = standing.distance(now.as_millis() as u64);
    let error = if standing.verify(root, certificate).is_err() {
        error(Kind::UntrustedNotary, "shows a false word of the log that it isn't revoked")
    } else if distance < Standing::LIFETIME + Duration::from_secs(MAX_SKEW_HOURS * 3600) {
        return Ok(true);
    } else if load == Load::CLOSED {
        return Ok(false);
    } else {
        let cause = format!(
            "was last vouched for by the log {} hours from this machine's time, so it may have been revoked (is this \
             machine's date right?)",
            distance.as_secs() / 3600
        );
        error(Kind::Clock, &cause)
    };
    Err(DialError { error, worth_retrying: false })
}

/// Asks for an `outcome` at each glance, until there is one.
async fn until<T>(platform: &impl Platform, mut outcome: impl FnMut() -> Option<T>) -> T {
    loop {
        if let Some(outcome) = outcome() {
            return outcome;
        }
        platform.sleep(GLANCE).await;
    }
}
