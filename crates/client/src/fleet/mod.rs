//! One proof's messages to the fleet: dialling a notary, asking for a session, and looking up an attestation.

pub mod access;
pub mod lookup;
pub mod notary;
mod reach;
pub mod turns;

use std::{sync::Arc, time::Duration};

use blindnotary_decisions::{Error, Kind, Party, choice::Reply, machine::Refused};
use blindnotary_proof::Statement;
use blindnotary_transport::{Platform, platform::dialling::DialError};
use blindnotary_trust::{Attestation, Place, RootKey, SessionId};
use blindnotary_wire::{Hello, Lookup, Message, Priority, Reason, Refusal};
use parking_lot::Mutex;

use self::{
    access::Access,
    lookup::Sought,
    notary::{Dials, Notary, Phase},
    turns::{Turn, Turns},
};
use crate::context::{Context, minute::Download};

/// How far a notary's clock and this machine's may move apart during one session.
const DRIFT: Duration = Duration::from_secs(10);
/// How long a notary without the log's word is left alone, which is what it would ask for.
const NO_WORD_MS: u32 = 1000;

/// One fetch's way to a fleet.
pub struct Fleet {
    pub access: Arc<Access>,
    pub download: Arc<Download>,
    pub turns: Turns,
    dials: Dials,
}

/// Why a notary didn't give what it was asked for.
pub enum Rebuff {
    Refused(Refusal),
    Failed(Error),
}

/// An admitted session, before its set-up.
pub struct Admitted<P: Platform> {
    pub notary: Notary<P>,
    pub id: SessionId,
    /// The root of its notary's fleet.
    root: RootKey,
    /// This machine's time when it asked for the session.
    asked: Duration,
    /// That moment by the monotonic clock.
    began: Duration,
}

impl<P: Platform> Admitted<P> {
    /// Fails if its notary has been caught in another session since this one was admitted.
    pub fn check_standing(&self, context: &Context<P>) -> Result<(), Error> {
        context.memory.check_standing(self.root, &self.notary.name, &self.notary.address)
    }

    /// The time since 1970 that its notary has now, at the latest.
    pub fn time_now(&self, context: &Context<P>) -> Duration {
        // The date can be set back, and the monotonic clock stops while the machine sleeps.
        let by_date = context.platform.wall_clock().saturating_sub(self.asked);
        let lasted = by_date.max(context.platform.now().saturating_sub(self.began));
        Duration::from_millis(self.id.time_ms()) + lasted
    }

    /// Fails if its statement makes the session last longer than this machine saw it last. That could
    /// put a template's pages too far apart.
    pub fn check_times(&self, context: &Context<P>, statement: &Statement) -> Result<(), Error> {
        let latest = self.time_now(context) + DRIFT;
        if statement.times().is_none_or(|times| Duration::from_millis(*times.end()) <= latest) {
            return Ok(());
        }
        let Notary { name, address, .. } = &self.notary;
        let message = format!("the notary {name} ({address}) gave times that lie outside the session");
        Err(Error::new(Kind::Clock, Party::Notary, message).transient())
    }
}

impl Fleet {
    pub fn new(access: Arc<Access>, turns: Turns) -> Self {
        Self { access, download: Arc::default(), turns, dials: Dials::default() }
    }

    /// Dials an address. One that only a notary has named must be within the borrower's [`Reach`](reach::Reach).
    pub async fn dial<P: Platform>(
        &self,
        context: &Context<P>,
        address: &str,
        is_listed: bool,
    ) -> Result<(Notary<P>, Reply), DialError> {
        let reach = &self.access.reach;
        let resolved = Mutex::new(Vec::new());
        let allowed = |ip| {
            resolved.lock().extend(ip);
            is_listed || reach.allows(address, ip)
        };
        let dialled = Notary::dial(
            &context.platform,
            &self.access,
            ([&self.download.meter, &context.meter], &self.dials),
            address,
            allowed,
        )
        .await?;
        if is_listed {
            reach.note(resolved.into_inner());
        }
        Ok(dialled)
    }

    /// Asks a notary for a session, with the `offer` of its proposal.
    pub async fn hello<P: Platform>(
        &self,
        context: &Context<P>,
        (notary, turn): (Notary<P>, Turn),
        offer: Vec<u8>,
        priority: Priority,
    ) -> Result<Admitted<P>, Rebuff> {
        let claim = self.turns.claim(&notary.name, &offer);
        let (ticket, tag) = (self.access.ticket.clone(), self.turns.attempt.tag());
        let hello = Message::Hello(Hello { ticket, offer, priority, tag, claim: Some(Box::new(claim)) });
        let asked = context.platform.wall_clock();
        let began = context.platform.now();
        let answer = ask(context, (&notary, turn), hello, Phase::ADMISSION).await;
        if let Ok(Message::Admitted(_, Some(place)))
        | Err(Rebuff::Refused(Refusal { place: Some(place), .. })) = &answer
        {
            self.turns.keep(Place::clone(place), priority.is_low);
        }
        match answer? {
            Message::Admitted(id, _) => {
                self.download.begins();
                *context.date_lag.lock() = Some(Duration::from_millis(id.time_ms()).saturating_sub(asked));
                context.date_lag.wake();
                Ok(Admitted { notary, id, root: self.access.trust.root(), asked, began })
            }
            _ => Err(Rebuff::Failed(
                notary.misbehaved(Phase::ADMISSION, "it neither admitted nor refused the session"),
            )),
        }
    }

    /// Asks a notary for an attestation. There is none if the log doesn't have it.
    pub async fn look_up<P: Platform>(
        &self,
        context: &Context<P>,
        (notary, turn): (&Notary<P>, Turn),
        sought: Sought,
    ) -> Result<Option<Box<Attestation>>, Rebuff> {
        let lookup = Message::Lookup(Lookup { ticket: self.access.ticket.clone(), session: sought.session });
        match ask(context, (notary, turn), lookup, Phase::LOOKUP).await? {
            Message::Attestation(found) if sought.is(&found, &self.access.trust) => Ok(Some(found)),
            Message::NotLogged => Ok(None),
            _ => Err(Rebuff::Failed(
                notary.misbehaved(Phase::LOOKUP, "it sent no valid attestation of the session"),
            )),
        }
    }
}

/// Sends a message and reads its answer. A refusal is left in the turn, for the proof's other sessions.
///
/// A notary without the log's word gets no message, since each has the ticket. It counts as having refused for lack of the log.
async fn ask<P: Platform>(
    context: &Context<P>,
    (notary, mut turn): (&Notary<P>, Turn),
    message: Message,
    phase: Phase,
) -> Result<Message, Rebuff> {
    if !notary.stands {
        let (reason, retry_after_ms) = (Reason::LogUnavailable, Some(NO_WORD_MS));
        return Err(Rebuff::Refused(Refusal { reason, retry_after_ms, others: Vec::new(), place: None }));
    }
    let is_hello = matches!(message, Message::Hello(_));
    notary.link.send_message(message);
    if is_hello {
        notary.link.pad();
    }
    match notary.receive(phase).await.map_err(Rebuff::Failed)? {
        Message::Refused(refusal) => {
            *turn = Some(Refused { refusal: refusal.clone(), at: context.platform.now() });
            Err(Rebuff::Refused(refusal))
        }
        answer => Ok(answer),
    }
}
