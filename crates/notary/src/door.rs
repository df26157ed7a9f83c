//! A connection's first exchange: the greeting, and then a session, an attestation or a refusal.
//!
//! A refusal costs a TLS handshake and at most five signature checks, and waits for no other thread.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use blindnotary_log_client::ID_LIFETIME;
use blindnotary_net::control::{Call, read_call};
use blindnotary_net::{Lobby, Origin, Place, Subject};
use blindnotary_session::notary::Offer;
use blindnotary_trust::{self as trust, Certificate, SessionId, Ticket};
use blindnotary_wire::{
    Fault, FrameError, Greeting, HEARTBEAT, Hello, Lookup, Message, Reason, Refusal, Tag,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, sleep, timeout};
use tokio_util::task::TaskTracker;

use crate::admission::{Full, Owner, Request};
use crate::control::Controls;
use crate::lookups::Lookups;
use crate::others::Others;
use crate::places::Places;
use crate::readiness::Readiness;
use crate::session::{Admitted, Services, Session};
use crate::status::Seen;
use crate::transport::{Link, Transport, Visitor, farewell};

/// How long a connection may take to join the queue or be answered.
const LOBBY_TIME: Duration = Duration::from_secs(10);
/// How long the log may take over a lookup.
const LOOKUP_TIME: Duration = Duration::from_secs(4);
/// The retry hint, before jitter, where the queue doesn't give one.
const RETRY: Duration = Duration::from_secs(1);

/// What follows the lobby.
enum Next {
    Queue(Box<Applicant>),
    Command(Call),
}

/// A hello with a valid ticket and offer.
struct Applicant {
    link: Link,
    round_trip: Duration,
    hello: Hello,
    offer: Offer,
    owner: Owner,
    ticket: Arc<str>,
    /// When it came, in log time.
    came_ms: u64,
}

/// A refusal, before the other notaries are added.
struct Denial(Reason, Duration);

impl From<Reason> for Denial {
    fn from(reason: Reason) -> Self {
        Self(reason, RETRY.mul_f64(rand::random_range(0.5..1.5)))
    }
}

pub(crate) struct Door {
    pub certificate: Certificate,
    pub lobby: Lobby,
    pub transport: Transport,
    pub readiness: Readiness,
    pub others: Arc<Others>,
    pub seen: Arc<Seen>,
    pub lookups: Lookups,
    pub places: Places,
    pub services: Arc<Services>,
    /// The sessions that a drain waits for.
    pub running: TaskTracker,
    pub controls: Controls,
}

impl Door {
    /// Accepts connections. They end when this is dropped, unless they are operators'.
    pub async fn open(self, listener: TcpListener) {
        let door = Arc::new(self);
        let mut connections = JoinSet::new();
        loop {
            tokio::select! {
                Some(_) = connections.join_next() => {}
                (socket, from) = blindnotary_net::accept(&listener) => {
                    connections.spawn(door.clone().serve(socket, from.ip()));
                }
            }
        }
    }

    /// Serves one connection to its end.
    fn serve(self: Arc<Self>, socket: TcpStream, peer: IpAddr) -> impl Future<Output = ()> {
        let (mut place, lost) = self.lobby.enter(peer.into());
        async move {
            let next = tokio::select! {
                next = timeout(LOBBY_TIME, Box::pin(self.receive(socket, peer, &mut place))) => next.ok().flatten(),
                () = lost => None,
            };
            drop(place);
            match next {
                Some(Next::Queue(applicant)) => self.attend(*applicant).await,
                Some(Next::Command(call)) => self.controls.obey(call),
                None => {}
            }
        }
    }

    async fn receive(&self, socket: TcpStream, peer: IpAddr, place: &mut Place) -> Option<Next> {
        let greeting = || Greeting {
            protocol: self.others.pool.protocol,
            region: self.others.pool.region.clone(),
            name: self.certificate.name().to_owned(),
            load: self.readiness.load(),
            others: self.others.sample(),
        };
        let greeting = || (greeting(), self.readiness.standing.latest());
        let (link, round_trip) = match self.transport.accept(socket, peer, place, greeting).await.ok()? {
            Visitor::Borrower(link, round_trip) => (link, round_trip),
            Visitor::Node(stream) => {
                let log = &self.services.log;
                let is_revoked = |caller, deadline| async move { log.check_revoked(&caller, deadline).await };
                return Box::pin(read_call(*stream, is_revoked)).await.map(Next::Command);
            }
        };
        let first = link.recv_message().await;
        let tag = if let Ok(Message::Hello(hello)) = &first { Some(hello.tag) } else { None };
        let answer = match first {
            Ok(Message::Hello(hello)) => match self.check(&link, round_trip, hello, place.origin()) {
                Ok(applicant) => return Some(Next::Queue(Box::new(applicant))),
                // A notary that is out of service may be wrong about a ticket.
                Err(reason) => Err(self.readiness.check().err().unwrap_or(reason).into()),
            },
            Ok(Message::Lookup(lookup)) => self.look_up(&link, &lookup, place.origin()).await,
            Err(Fault::Frame(FrameError::Version { .. })) => Err(Reason::Version.into()),
            Ok(_) | Err(Fault::Frame(_)) => Err(Reason::Malformed.into()),
            // It came for the greeting, or chose another notary.
            Err(_) => return None,
        };
        let tag = tag.filter(|_| self.services.lines.allows(Subject::Stranger));
        link.send_message(answer.unwrap_or_else(|denial| self.refuse(denial, tag, None)));
        farewell(&link).await;
        None
    }

    fn check(
        &self,
        link: &Link,
        round_trip: Duration,
        hello: Hello,
        origin: Origin,
    ) -> Result<Applicant, Reason> {
        let came_ms = self.now_ms()?;
        let ticket = self.check_ticket(&hello.ticket, came_ms)?;
        if Offer::is_other_version(&hello.offer) {
            return Err(Reason::Version);
        }
        let offer = Offer::parse(&hello.offer).map_err(|_| Reason::Malformed)?;
        let id = id_of(&ticket, &hello.ticket);
        let owner = Owner { tenant: ticket.tenant.into(), origin };
        Ok(Applicant { link: link.clone(), round_trip, hello, offer, owner, ticket: id, came_ms })
    }

    /// Gives a hello its session when its turn comes, or refuses it with its place.
    async fn attend(&self, applicant: Applicant) {
        let Applicant { link, round_trip, hello, offer, owner, ticket, came_ms } = applicant;
        let is_revoked = |issuer: &Certificate| self.services.log.is_revoked(issuer);
        let standing = self.places.redeem(&hello, &owner.tenant, came_ms, is_revoked);
        let waited = Duration::from_millis(came_ms.saturating_sub(standing.since_ms));
        self.services.metrics.places.inc_by(standing.has_place().into());
        let request = Request {
            owner: owner.clone(),
            ticket: Some(ticket),
            cost: offer.plan().cost(),
            priority: hello.priority,
            waited,
            round_trip,
        };
        let denial = match self.admit(&link, request).await {
            Ok(admitted) => {
                let front = self.services.room.lock().front(&owner.tenant);
                let front_ms = admitted.id.time_ms().saturating_sub(front.as_millis() as u64);
                let place = self.places.admit(standing, &owner.tenant, front_ms);
                return Session::new(self.services.clone(), link, admitted)
                    .run(offer, hello.tag, place)
                    .await;
            }
            Err(Some(denial)) => denial,
            Err(None) => return,
        };
        let tag = self.services.lines.allows(Subject::Refusal).then_some(hello.tag);
        link.send_message(self.refuse(denial, tag, self.places.refuse(standing, &owner.tenant)));
        // It has no slot any more, so the lobby bounds such connections.
        let (_place, lost) = self.lobby.enter(owner.origin);
        tokio::select! {
            () = farewell(&link) => {}
            () = lost => {}
        }
    }

    /// Waits in line, with heartbeats. Fails with no denial if the borrower hangs up, or speaks out of turn.
    async fn admit(&self, link: &Link, request: Request) -> Result<Admitted, Option<Denial>> {
        let deny = |reason: Reason| Some(reason.into());
        // Taken first, so that a drain either waits for this session or is seen by it.
        let running = self.running.token();
        self.readiness.check().map_err(deny)?;
        let (tenant, waited, came) = (request.owner.tenant.clone(), request.waited, Instant::now());
        let mut booking = self.services.room.ask(request);
        let turn = loop {
            tokio::select! {
                biased;
                turn = booking.turn() => break turn,
                _ = link.recv_message() => return Err(None),
                () = sleep(HEARTBEAT) => link.heartbeat(),
            }
            self.readiness.check().map_err(deny)?;
        };
        turn.map_err(|Full { reason, retry_after }| Denial(reason, retry_after))?;
        let date_ms = self.readiness.clock.date_ms().await.ok_or(deny(Reason::LogUnavailable))?;
        let id = SessionId::mint(date_ms, self.certificate.node_id());
        if self.services.keys.has_lapsed(id.time_ms()) {
            return Err(deny(Reason::LogUnavailable));
        }
        self.services.metrics.held.observe((waited + came.elapsed()).as_secs_f64());
        Ok(Admitted { id, tenant, booking, _running: running })
    }

    fn now_ms(&self) -> Result<u64, Reason> {
        self.readiness.clock.now_ms().ok_or(Reason::LogUnavailable)
    }

    /// Judges a ticket as of this time of the log's.
    fn check_ticket(&self, token: &str, time_ms: u64) -> Result<Ticket, Reason> {
        let log = &self.services.log;
        match Ticket::verify(token, &self.certificate.cluster().root, time_ms) {
            Ok(ticket) if !log.is_revoked(&ticket.issuer) => {
                self.seen.note_issuer(&ticket.issuer);
                Ok(ticket)
            }
            Err(trust::Error::TicketExpired) => Err(Reason::TicketExpired),
            _ => Err(Reason::TicketInvalid),
        }
    }

    async fn look_up(&self, link: &Link, lookup: &Lookup, origin: Origin) -> Result<Message, Denial> {
        let now_ms = self.now_ms()?;
        let admitted_ms = lookup.session.time_ms();
        let ticket = match self.check_ticket(&lookup.ticket, now_ms) {
            // A session may outlive the ticket that admitted it.
            Err(Reason::TicketExpired)
                if now_ms.saturating_sub(admitted_ms) <= ID_LIFETIME.as_millis() as u64 =>
            {
                self.check_ticket(&lookup.ticket, admitted_ms)?
            }
            checked => checked?,
        };
        let _turn = self.lookups.take(Owner { tenant: ticket.tenant.into(), origin }).ok_or(Reason::Busy)?;
        self.services.metrics.lookups.inc();
        let beat = async {
            let mut ticks = interval(HEARTBEAT);
            loop {
                ticks.tick().await;
                link.heartbeat();
            }
        };
        let found = tokio::select! {
            found = self.services.log.attestation(lookup.session, Instant::now() + LOOKUP_TIME) => found,
            never = beat => never,
        };
        let found = found.map_err(|_| Reason::LogUnavailable)?;
        Ok(found.map_or(Message::NotLogged, |attestation| Message::Attestation(Box::new(attestation))))
    }

    fn refuse(
        &self,
        Denial(reason, retry_after): Denial,
        tag: Option<Tag>,
        place: Option<Box<trust::Place>>,
    ) -> Message {
        self.services.metrics.refused(reason);
        match tag {
            Some(tag) => tracing::info!(%tag, reason = reason.label(), "refused"),
            None => tracing::debug!(reason = reason.label(), "refused"),
        }
        let retry_after_ms = reason.is_temporary().then_some(retry_after.as_millis() as u32);
        // The others speak the same version, so they would refuse that borrower too.
        let others = if reason == Reason::Version { Vec::new() } else { self.others.sample() };
        Message::Refused(Refusal { reason, retry_after_ms, others, place })
    }
}

/// What tells a verified ticket from others: its `jti`, or else its signature, of which its holder can make no second.
fn id_of(ticket: &Ticket, token: &str) -> Arc<str> {
    ticket.id.as_deref().or(token.rsplit('.').next()).unwrap_or(token).into()
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::testing::Fleet;

    use super::*;

    #[test]
    fn a_ticket_without_a_jti_is_told_from_others_and_has_one_spelling() {
        let fleet = Fleet::new();
        let id = |token: &str| {
            let mut ticket = Ticket::verify(token, &fleet.root.key(), 0).ok()?;
            ticket.id = None;
            Some(id_of(&ticket, token))
        };
        let [first, second] = [(); 2].map(|()| Ticket::mint(&fleet.issuer, "acme", 900).unwrap());
        assert!(id(&first).is_some() && id(&first) == id(&first) && id(&first) != id(&second));
        // The last character has four bits to spare.
        let (rest, last) = first.split_at(first.len() - 1);
        let next = char::from(last.as_bytes()[0] + 1);
        for respelled in [format!("{first}=="), format!("{first} "), format!("{rest}{next}")] {
            assert_eq!(id(&respelled), None);
        }
    }
}
