//! One proof's dealings with the fleet: choosing a notary, being admitted, and looking up an attestation.

pub mod access;
mod admission;
pub mod claims;
pub mod directory;
pub mod notary;
pub mod turns;

use std::{
    pin::pin,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use blindnotary_session::{Plan, borrower::Proposal};
use blindnotary_trust::{Attestation, SessionId};
use blindnotary_wire::{
    Greeting, Hello, Load, Lookup, Message,
    Reason::{Draining, LogUnavailable, TicketInvalid},
    Refusal,
};
use futures::{FutureExt, StreamExt, join, stream::FuturesUnordered};

use self::{
    access::Access,
    claims::{Claim, Claims},
    directory::{Directory, LONGEST_PAUSE, Purpose},
    notary::{DialError, Notary, Phase},
    turns::{Refused, Turn, Turns},
};
use crate::{
    Error, Kind, Party, Platform, Progress,
    context::Context,
    error::SOON,
    fetch::retry::Setback,
    platform::{meter::Meter, race, within},
};

/// How long an address may stay silent before the next is dialled beside it.
const NEXT_ADDRESS: Duration = Duration::from_millis(200);
/// The load up to which it isn't worth dialling one more notary.
const LIGHT: Load = Load(300);
/// Refusals in a row after which the whole fleet counts as busy, and the last hint applies to all of it.
const REFUSALS_IN_A_ROW: u32 = 3;
/// The shortest pause after a refusal, and the pause between lookups.
const PAUSE: Duration = Duration::from_millis(100);

/// A session's lookup and the search for its spare may run at once, so both work through `&self`.
pub struct Fleet {
    pub access: Arc<Access>,
    pub meter: Arc<Meter>,
    /// The notaries of the other fetches of the same request, if there are any.
    siblings: Option<Claims>,
    turns: Turns,
    known: Mutex<Known>,
}

/// What the proof has learned so far.
pub struct Known {
    pub directory: Directory,
    pub refusals: u32,
    /// Doubles whenever a notary seems silent, since the cause may be this end's own link.
    patience: u32,
    /// Why the last dial or hello came to nothing.
    last_failure: Error,
    /// The last refusal with a hint, whether of a session, a spare or a lookup.
    last_refusal: Option<Error>,
}

/// How a dial went, and its address.
type Dialled<P> = (Result<Notary<P>, DialError>, String);

/// An admitted session, before its set-up.
pub struct Admitted<P: Platform> {
    pub notary: Notary<P>,
    pub id: SessionId,
    pub claim: Claim,
}

/// What became of a hello.
pub enum HelloOutcome<P: Platform> {
    Admitted(Box<(Admitted<P>, Proposal)>),
    Refused(Error),
    /// The notary failed, or has refused a lookup since it was chosen. That has been noted.
    None,
}

impl Fleet {
    pub fn new(access: Arc<Access>, directory: Directory, siblings: Option<Claims>, turns: Turns) -> Self {
        let last_failure = Error::new(Kind::Unreachable, Party::Notary, "no other notary is known");
        let known = Known { directory, refusals: 0, patience: 1, last_failure, last_refusal: None };
        Self { access, siblings, turns, meter: Arc::default(), known: known.into() }
    }

    pub fn has_siblings(&self) -> bool {
        self.siblings.is_some()
    }

    pub fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Draws the lesson from a failed session, and tells the caller that another follows.
    pub fn learn_from<P: Platform>(&self, context: &Context<P>, notary: &Notary<P>, setback: &Setback) {
        let mut known = self.known();
        if setback.stage.is_costly() {
            known.directory.mark_used(&notary.name);
        }
        if matches!(setback.error.party(), Party::Notary | Party::Log) {
            known.blame(&notary.name, &setback.error);
            known.directory.doubt(&notary.address);
        }
        drop(known);
        context.report(Progress::Retrying { cause: &setback.error });
    }

    /// Gets a session, obeying refusals. Its plan is `likely`, unless `settled` gives another once a notary
    /// is ready to be asked.
    pub async fn admit<P: Platform>(
        &self,
        context: &Context<P>,
        mut likely: Plan,
        settled: impl Future<Output = Result<Plan, Error>>,
    ) -> Result<(Admitted<P>, Proposal), Error> {
        let platform = &*context.platform;
        let mut settled = Some(settled);
        context.report(Progress::Connecting);
        // The last refusal, and when the borrower stops waiting for room.
        let mut refused: Option<(Error, Duration)> = None;
        let mut not_before = Duration::ZERO;
        loop {
            let chance = self.known().next_chance()?;
            let now = platform.now();
            let chance = chance.max(not_before);
            if chance > now {
                match &refused {
                    Some((refusal, deadline)) if chance > *deadline => return Err(refusal.clone()),
                    Some((cause, _)) => context.report(Progress::Retrying { cause }),
                    // A hint from before this call has no deadline yet, and may be of any length.
                    None if chance - now > context.retry_for.max(LONGEST_PAUSE) => {
                        let known = self.known();
                        return Err(known.last_refusal.as_ref().unwrap_or(&known.last_failure).clone());
                    }
                    None => {}
                }
                platform.sleep(chance - now).await;
            }
            let Some((notary, mut proposal)) = self.approach(context, Purpose::Session, likely).await else {
                continue;
            };
            if let Some(settled) = settled.take() {
                likely = settled.await?;
            }
            if proposal.plan() != likely {
                proposal = Proposal::new(likely);
            }
            match self.hello(context, notary, proposal).await {
                HelloOutcome::Admitted(admitted) => return Ok(*admitted),
                HelloOutcome::Refused(error) => {
                    let wait = error.retry_after().ok_or_else(|| error.clone())?;
                    let deadline =
                        refused.map_or(now.saturating_add(context.retry_for), |(_, deadline)| deadline);
                    if self.known().refusals.is_multiple_of(REFUSALS_IN_A_ROW) {
                        not_before = platform.now() + wait;
                    }
                    refused = Some((error, deadline));
                }
                HelloOutcome::None => {}
            }
        }
    }

    /// Chooses a notary, if any answers, and works out a session's proposal while the dials are in flight.
    pub async fn approach<P: Platform>(
        &self,
        context: &Context<P>,
        purpose: Purpose<'_>,
        plan: Plan,
    ) -> Option<(Notary<P>, Proposal)> {
        let (notary, proposal) = join!(self.choose(context, purpose), async { Proposal::new(plan) });
        notary.map(|notary| (notary, proposal))
    }

    /// Asks one notary for a session. See it through, or a refusal's hint is lost.
    pub async fn hello<P: Platform>(
        &self,
        context: &Context<P>,
        notary: Notary<P>,
        proposal: Proposal,
    ) -> HelloOutcome<P> {
        let mut turn = self.turns.take(&notary.name).await;
        if self.known().directory.is_resting(&notary.address, context.platform.now()) {
            return HelloOutcome::None;
        }
        // Another session of this proof was refused.
        if let Some(Refused { refusal, at, .. }) =
            turn.as_ref().filter(|it| it.until > context.platform.now())
        {
            return HelloOutcome::Refused(self.known().note_refusal(&notary, refusal, *at));
        }
        let Some(claim) = self.siblings.clone().unwrap_or_default().claim(&notary.name) else {
            let mut known = self.known();
            known.directory.failed(&notary.address, context.platform.now());
            let message = "the template asks for more different notaries than the fleet has in service";
            known.last_failure = Error::new(Kind::TooFewNotaries, Party::Notary, message).transient();
            return HelloOutcome::None;
        };
        let hello = Hello {
            ticket: self.access.ticket.clone(),
            offer: proposal.offer().to_vec(),
            low_priority: false,
        };
        notary.link.send_message(Message::Hello(hello));
        let answer = notary.receive(Phase::ADMISSION).await;
        let mut known = self.known();
        let now = context.platform.now();
        let failure = match answer {
            Ok(Message::Admitted(id)) => {
                return HelloOutcome::Admitted((Admitted { notary, id, claim }, proposal).into());
            }
            Ok(Message::Refused(refusal)) => {
                let reason = refusal.reason;
                let error = known.hear_refusal(&notary, refusal, now, &mut turn);
                return HelloOutcome::Refused(match reason {
                    TicketInvalid => self.access.explain_ticket(error, context.platform.wall_clock()),
                    _ => error,
                });
            }
            Ok(_) => notary.misbehaved(Phase::ADMISSION, "it neither admitted nor refused the session"),
            Err(error) => error,
        };
        known.blame(&notary.name, &failure);
        known.directory.failed_hello(&notary.name);
        known.directory.failed(&notary.address, now);
        known.last_failure = failure;
        HelloOutcome::None
    }

    /// Asks for a logged attestation that passes `check`, at least once, and again until the time `until`.
    pub async fn look_up<P: Platform>(
        &self,
        context: &Context<P>,
        session: SessionId,
        until: Duration,
        check: impl Fn(&Attestation) -> bool,
    ) -> Option<Attestation> {
        let platform = &*context.platform;
        let mut pause = PAUSE;
        loop {
            if let Some(notary) = self.choose(context, Purpose::Lookup).await {
                let mut turn = self.turns.take(&notary.name).await;
                notary
                    .link
                    .send_message(Message::Lookup(Lookup { ticket: self.access.ticket.clone(), session }));
                match notary.receive(Phase::LOOKUP).await {
                    Ok(Message::Attestation(attestation)) if check(&attestation) => {
                        return Some(*attestation);
                    }
                    Ok(Message::NotLogged) => {}
                    Ok(Message::Refused(refusal)) => {
                        drop(self.known().hear_refusal(&notary, refusal, platform.now(), &mut turn))
                    }
                    _ => self.known().directory.failed(&notary.address, platform.now()),
                }
            }
            if platform.now() >= until {
                return None;
            }
            platform.sleep(pause).await;
            pause = (pause * 2).min(SOON);
        }
    }

    /// Dials the candidates, two at first and one more for each that fails or lags, and takes the lighter
    /// of the first to answer. If that one is loaded too, it also tries one from its sample.
    async fn choose<P: Platform>(&self, context: &Context<P>, purpose: Purpose<'_>) -> Option<Notary<P>> {
        let platform = &*context.platform;
        let meter = self.meter.clone();
        let dial = |address: String| {
            let meter = &meter;
            async move {
                (Notary::dial(&context.platform, &self.access.connector, meter, &address).await, address)
            }
        };
        let candidates = self.known().directory.candidates(purpose, platform.now());
        let mut waiting = candidates.iter().cloned();
        let fixed = self.known().directory.is_fixed();
        let width = if fixed { 1 } else { 2 };
        let mut dials: FuturesUnordered<_> = waiting.by_ref().take(width).map(dial).collect();
        let mut lagging = 0;
        let mut best = loop {
            match within(platform, NEXT_ADDRESS, dials.next()).await {
                Some(dialled) => {
                    let noted = self.known().note_dial(purpose, dialled?, platform.now());
                    if let Some(notary) = noted {
                        break notary;
                    }
                }
                None => lagging = candidates.len() - waiting.len(),
            }
            dials.extend(waiting.next().map(dial));
        };
        let earlier = candidates[..lagging].iter().take_while(|address| **address != best.address);
        earlier.for_each(|address| self.known().directory.doubt(address));

        if purpose != Purpose::Lookup {
            // A load of 1 is about a millisecond of queue. A late greeting may mean a longer way, which
            // each of the session's round trips would pay for, so only part of the queue is worth waiting.
            let grace = Duration::from_millis(best.greeting.load.min(LIGHT).0.into()) / 4;
            best = self.lightest(platform, purpose, best, &mut dials, Load(0), grace).await;
        }
        if purpose != Purpose::Lookup && best.greeting.load > LIGHT {
            let Greeting { load, others, .. } = &best.greeting;
            let rival = self.known().directory.rival(purpose, *load, others, platform.now());
            dials.extend(if fixed { waiting.next() } else { rival }.map(dial));
            let grace = (best.dial_time * 2).clamp(PAUSE, SOON);
            best = self.lightest(platform, purpose, best, &mut dials, LIGHT, grace).await;
        }
        best.patience = self.known().patience;
        Some(best)
    }

    /// The lightest of `best` and the dials that end within `grace`, or the first that is light `enough`.
    async fn lightest<P: Platform>(
        &self,
        platform: &P,
        purpose: Purpose<'_>,
        mut best: Notary<P>,
        dials: &mut FuturesUnordered<impl Future<Output = Dialled<P>>>,
        enough: Load,
        grace: Duration,
    ) -> Notary<P> {
        let mut grace = pin!(platform.sleep(grace).fuse());
        while best.greeting.load > enough
            && let Some(dialled) = race(dials.next(), grace.as_mut().map(|()| None)).await
        {
            match self.known().note_dial(purpose, dialled, platform.now()) {
                Some(notary) if notary.greeting.load < best.greeting.load => best = notary,
                _ => {}
            }
        }
        best
    }
}

impl Known {
    /// When a notary may next be asked for a session. Fails if none ever may.
    fn next_chance(&self) -> Result<Duration, Error> {
        self.directory.next_chance(Purpose::Session).ok_or_else(|| self.last_failure.clone())
    }

    /// Draws the lesson from a notary's failure.
    fn blame(&mut self, name: &str, failure: &Error) {
        self.ban_if_caught(name, failure);
        // Its next session would have the same time, and each attempt may cost the server a survey's hello.
        if failure.cause() == Kind::Clock {
            self.directory.ban(name);
            self.last_failure = failure.clone();
        }
        if failure.cause() == Kind::NotarySilent {
            self.patience = (self.patience * 2).min(8);
        }
    }

    pub fn ban_if_caught(&mut self, name: &str, failure: &Error) {
        if failure.cause() == Kind::NotaryMisbehaved {
            self.directory.ban(name);
        }
    }

    /// Notes a refusal, and leaves it for the proof's other sessions.
    fn hear_refusal<P: Platform>(
        &mut self,
        notary: &Notary<P>,
        refusal: Refusal,
        at: Duration,
        turn: &mut Turn,
    ) -> Error {
        let error = self.note_refusal(notary, &refusal, at);
        **turn = error.retry_after().map(|wait| Refused { refusal, at, until: at + wait });
        error
    }

    fn note_refusal<P: Platform>(&mut self, notary: &Notary<P>, refusal: &Refusal, now: Duration) -> Error {
        let Refusal { reason, retry_after_ms, others } = refusal;
        let party = if *reason == LogUnavailable { Party::Log } else { Party::Notary };
        let message =
            format!("the notary {} ({}) refused the session: {reason}", notary.name, notary.address);
        let error = Error::new(reason.label(), party, message);
        if !reason.is_temporary() {
            return error;
        }
        let wait = retry_after_ms.map_or(SOON, |wait| Duration::from_millis(wait.into())).max(PAUSE);
        let load = if matches!(reason, Draining | LogUnavailable) { Load::CLOSED } else { Load::FULL };
        self.refusals += 1;
        self.directory.learn(others);
        self.directory.refused(&notary.address, now + wait, load);
        self.last_refusal.insert(error.refused_for(wait)).clone()
    }

    /// Records how a dial went, and returns the notary if it may serve.
    fn note_dial<P: Platform>(
        &mut self,
        purpose: Purpose,
        (outcome, address): Dialled<P>,
        now: Duration,
    ) -> Option<Notary<P>> {
        match outcome {
            Ok(notary) => {
                self.directory.learn(&notary.greeting.others);
                self.directory
                    .greeted(purpose, &address, &notary.name, notary.greeting.load)
                    .then_some(notary)
            }
            Err(DialError { error, worth_retrying }) => {
                match worth_retrying {
                    true => self.directory.failed(&address, now),
                    false => self.directory.give_up(&address),
                }
                self.last_failure = error;
                None
            }
        }
    }
}
