//! One proof's dealings with the fleet: choosing a notary, being admitted, and looking up an attestation.

pub mod access;
mod admission;
pub mod claims;
pub mod dialling;
pub mod notary;
pub mod pulse;
mod reach;
pub mod turns;

use std::{sync::Arc, time::Duration};

use blindnotary_proof::Statement;
use blindnotary_session::{Plan, borrower::Proposal};
use blindnotary_trust::{Attestation, RootKey, SessionId};
use blindnotary_wire::{Hello, Lookup, Message, Reason, Refusal};
use futures::{join, lock};
use parking_lot::{Mutex, MutexGuard};

use self::{
    access::Access,
    claims::{Claim, Claims},
    dialling::{DialError, SharedChooser},
    notary::{Notary, Phase},
    turns::{Refused, Turn, Turns},
};
use crate::{
    Error, Kind, Party, Platform, Progress,
    choice::{Chooser, GiveUp, Purpose, Reply, Search},
    context::Context,
    error::SOON,
    fetch::retry::Setback,
    platform::meter::Meter,
};

/// The first pause between lookups.
const LOOKUP_PAUSE: Duration = Duration::from_millis(100);
/// How far a notary's clock and this machine's may move apart during one session.
const DRIFT: Duration = Duration::from_secs(10);

/// A session's lookup and the search for its spare may run at once, so both work through `&self`.
pub struct Fleet {
    pub access: Arc<Access>,
    pub meter: Arc<Meter>,
    pub chooser: SharedChooser,
    /// The notaries of the other fetches of the same request, if there are any.
    siblings: Option<Claims>,
    turns: Turns,
    /// Held from a hello to its answer.
    asking: lock::Mutex<()>,
    history: Mutex<History>,
}

/// What has gone wrong so far.
#[derive(Default)]
struct History {
    refusals: u32,
    /// How often a notary has seemed silent. Each time doubles the patience, since the cause may be this end's link.
    silences: u32,
    /// Why the last dial or hello came to nothing.
    last_failure: Option<Error>,
    /// The last refusal with a hint, whether of a session, a spare or a lookup.
    last_refusal: Option<Error>,
}

/// An admitted session, before its set-up.
pub struct Admitted<P: Platform> {
    pub notary: Notary<P>,
    pub id: SessionId,
    pub claim: Claim,
    /// The root of its notary's fleet.
    root: RootKey,
    /// This machine's time when it asked for the session.
    asked: Duration,
}

impl<P: Platform> Admitted<P> {
    /// Fails if its notary has been caught in another session since this one was admitted.
    pub fn check_standing(&self, context: &Context<P>) -> Result<(), Error> {
        check_standing(context, self.root, &self.notary)
    }

    /// Fails if its statement makes the session last longer than this machine saw it last. That could
    /// put a template's pages too far apart.
    pub fn check_times(&self, context: &Context<P>, statement: &Statement) -> Result<(), Error> {
        let began = Duration::from_millis(self.id.time_ms());
        let lasted = context.platform.wall_clock().saturating_sub(self.asked);
        let latest = began + lasted + DRIFT;
        if statement.times().is_none_or(|times| Duration::from_millis(*times.end()) <= latest) {
            return Ok(());
        }
        let Notary { name, address, .. } = &self.notary;
        let message = format!("the notary {name} ({address}) gave times that lie outside the session");
        Err(Error::new(Kind::Clock, Party::Notary, message).transient())
    }
}

fn check_standing<P: Platform>(context: &Context<P>, root: RootKey, notary: &Notary<P>) -> Result<(), Error> {
    let Notary { name, address, .. } = notary;
    if !context.memory.was_caught(root, name) {
        return Ok(());
    }
    let message =
        format!("the notary {name} ({address}) misbehaved in an earlier session, so it gets no other");
    Err(Error::new(Kind::NotaryMisbehaved, Party::Notary, message))
}

/// What became of a hello.
pub enum HelloOutcome<P: Platform> {
    Admitted(Box<(Admitted<P>, Proposal)>),
    Refused(Error),
    /// The notary failed, or has refused a lookup since it was chosen. That has been noted.
    None,
}

impl Fleet {
    pub fn new(access: Arc<Access>, chooser: Chooser, siblings: Option<Claims>, turns: Turns) -> Self {
        let chooser = SharedChooser::new(chooser);
        Self {
            access,
            chooser,
            siblings,
            turns,
            meter: Arc::default(),
            asking: lock::Mutex::default(),
            history: Mutex::default(),
        }
    }

    pub fn has_siblings(&self) -> bool {
        self.siblings.is_some()
    }

    /// Returns once no hello is under way. A search for room may then be dropped, and no hint is lost.
    pub async fn hellos_answered(&self) {
        self.asking.lock().await;
    }

    /// Begins the borrower's wait, with nothing held against any notary that a cold start wouldn't know.
    pub async fn end_login(&self, platform: &impl Platform) {
        let now = platform.now();
        self.hellos_answered().await;
        self.chooser.lock().end_login(now);
        let history = &mut *self.history();
        *history = History { refusals: history.refusals, ..History::default() };
    }

    /// How often a notary has turned the borrower away.
    pub fn refusals(&self) -> u32 {
        self.history().refusals
    }

    /// Draws the lesson from a failed session.
    pub fn learn_from<P: Platform>(&self, context: &Context<P>, notary: &Notary<P>, setback: &Setback) {
        if setback.stage.is_costly() {
            self.chooser.lock().mark_used(&notary.name);
        }
        if matches!(setback.error.party(), Party::Notary | Party::Log) {
            self.blame(context, &notary.name, &setback.error);
            self.chooser.lock().doubt(&notary.address, context.platform.now());
        }
    }

    /// Finds a notary that admits a session, and obeys refusals on the way. The session's plan is `likely`,
    /// unless `certain` gives another once a notary is ready to be asked. It waits for room as long as `patience`.
    pub async fn admit<P: Platform>(
        &self,
        context: &Context<P>,
        patience: Duration,
        mut likely: Plan,
        certain: impl Future<Output = Result<Plan, Error>>,
    ) -> Result<(Admitted<P>, Proposal), Error> {
        let mut certain = Some(certain);
        let mut search = Search::new(Purpose::Session, patience);
        context.report(Progress::Connecting);
        loop {
            let (notary, mut proposal) = self.approach(context, &mut search, likely).await?;
            if let Some(certain) = certain.take() {
                likely = certain.await?;
            }
            if proposal.plan() != likely {
                proposal = Proposal::new(likely);
            }
            match self.hello(context, notary, proposal, search.is_low_priority()).await {
                HelloOutcome::Admitted(admitted) => return Ok(*admitted),
                HelloOutcome::Refused(error) => {
                    search.refused(&self.chooser.lock(), error.retry_after().ok_or(error)?)
                }
                HelloOutcome::None => {}
            }
        }
    }

    /// Chooses a notary, and works out a session's proposal while the dials are in flight.
    pub async fn approach<P: Platform>(
        &self,
        context: &Context<P>,
        search: &mut Search<'_>,
        plan: Plan,
    ) -> Result<(Notary<P>, Proposal), Error> {
        let (notary, proposal) = join!(self.choose(context, search), async { Proposal::new(plan) });
        Ok((notary?, proposal))
    }

    /// Asks one notary for a session. See it through, or a refusal's hint is lost.
    pub async fn hello<P: Platform>(
        &self,
        context: &Context<P>,
        notary: Notary<P>,
        proposal: Proposal,
        low_priority: bool,
    ) -> HelloOutcome<P> {
        let platform = &*context.platform;
        let root = self.access.trust.root();
        let mut turn = self.turns.take(&notary.name).await;
        if let Err(caught) = check_standing(context, root, &notary) {
            self.blame(context, &notary.name, &caught);
            self.note_failure(caught);
            return HelloOutcome::None;
        }
        if self.chooser.lock().is_resting(&notary.address, platform.now()) {
            return HelloOutcome::None;
        }
        // Another session of this proof was refused.
        if let Some(Refused { refusal, at, .. }) = turn.as_ref().filter(|it| it.until > platform.now()) {
            return HelloOutcome::Refused(self.note_refusal(&notary, refusal, *at));
        }
        let Some(claim) = self.siblings.clone().unwrap_or_default().claim(&notary.name) else {
            self.chooser.lock().failed(&notary.address, platform.now());
            let message = "the template asks for more different notaries than the fleet has in service";
            self.note_failure(Error::new(Kind::TooFewNotaries, Party::Notary, message).transient());
            return HelloOutcome::None;
        };
        let _asking = self.asking.lock().await;
        let priority = self.chooser.lock().priority(low_priority, platform.now());
        let hello = Hello { ticket: self.access.ticket.clone(), offer: proposal.offer().to_vec(), priority };
        let asked = platform.wall_clock();
        notary.link.send_message(Message::Hello(hello));
        let failure = match notary.receive(Phase::ADMISSION).await {
            Ok(Message::Admitted(id)) => {
                return HelloOutcome::Admitted(
                    (Admitted { notary, id, claim, root, asked }, proposal).into(),
                );
            }
            Ok(Message::Refused(refusal)) => {
                let reason = refusal.reason;
                let error = self.hear_refusal(&notary, refusal, platform.now(), &mut turn);
                match reason {
                    Reason::Version => Error::new(Kind::Version, Party::Notary, error),
                    Reason::TicketInvalid => {
                        return HelloOutcome::Refused(
                            self.access.explain_ticket(error, platform.wall_clock()),
                        );
                    }
                    _ => return HelloOutcome::Refused(error),
                }
            }
            Ok(_) => notary.misbehaved(Phase::ADMISSION, "it neither admitted nor refused the session"),
            Err(error) => error,
        };
        self.blame(context, &notary.name, &failure);
        self.note_failure(failure);
        let mut chooser = self.chooser.lock();
        chooser.failed_hello(&notary.name);
        chooser.failed(&notary.address, platform.now());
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
        let mut pause = LOOKUP_PAUSE;
        loop {
            if let Ok(notary) = self.choose(context, &mut Search::new(Purpose::Lookup, Duration::ZERO)).await
            {
                let mut turn = self.turns.take(&notary.name).await;
                let lookup = Lookup { ticket: self.access.ticket.clone(), session };
                notary.link.send_message(Message::Lookup(lookup));
                match notary.receive(Phase::LOOKUP).await {
                    Ok(Message::Attestation(attestation)) if check(&attestation) => {
                        return Some(*attestation);
                    }
                    Ok(Message::NotLogged) => {}
                    Ok(Message::Refused(refusal)) => {
                        drop(self.hear_refusal(&notary, refusal, platform.now(), &mut turn))
                    }
                    _ => self.chooser.lock().failed(&notary.address, platform.now()),
                }
            }
            if platform.now() >= until {
                return None;
            }
            platform.sleep(pause).await;
            pause = (pause * 2).min(SOON);
        }
    }

    /// A notary that is caught gets no other session of this client.
    pub fn ban_if_caught<P>(&self, context: &Context<P>, name: &str, failure: &Error) {
        if failure.cause() == Kind::NotaryMisbehaved {
            context.memory.note_caught(self.access.trust.root(), name);
            self.chooser.lock().ban(name);
        }
    }

    /// Dials the notaries that `search` asks for, until it takes one.
    async fn choose<P: Platform>(
        &self,
        context: &Context<P>,
        search: &mut Search<'_>,
    ) -> Result<Notary<P>, Error> {
        let resting = || {
            let refusal = self.history().last_refusal.clone();
            refusal.iter().for_each(|cause| context.report(Progress::Retrying { cause }));
        };
        let dial = |address| self.dial(context, address);
        let found = self
            .chooser
            .find(&*context.platform, search, dial, |error| self.note_failure(error), resting)
            .await;
        let history = self.history();
        match found {
            Ok(mut notary) => {
                notary.patience = 1 << history.silences.min(3);
                Ok(notary)
            }
            Err(why) => {
                let refusal = history.last_refusal.as_ref().filter(|_| why == GiveUp::NoRoom);
                let none = || Error::new(Kind::Unreachable, Party::Notary, "no other notary is known");
                Err(refusal.or(history.last_failure.as_ref()).cloned().unwrap_or_else(none))
            }
        }
    }

    /// Dials an address. One that only a notary has named must be within the borrower's [`Reach`](reach::Reach).
    async fn dial<P: Platform>(
        &self,
        context: &Context<P>,
        address: String,
    ) -> Result<(Notary<P>, Reply), DialError> {
        let Access { connector, reach, .. } = &*self.access;
        let is_listed = self.chooser.lock().is_listed(&address);
        let resolved = Mutex::new(Vec::new());
        let allowed = |ip| {
            resolved.lock().extend(ip);
            is_listed || reach.allows(&address, ip)
        };
        let dialled = Notary::dial(&context.platform, connector, &self.meter, &address, allowed).await?;
        if is_listed {
            reach.note(resolved.into_inner());
        }
        Ok(dialled)
    }

    fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Keeps a failure to report if no notary is found. An address that could never have served, being of another
    /// version or out of reach, doesn't hide why the others didn't.
    fn note_failure(&self, failure: Error) {
        let last = &mut self.history().last_failure;
        if last.is_none() || !matches!(failure.cause(), Kind::Version | Kind::PrivateAddress) {
            *last = Some(failure);
        }
    }

    /// Draws the lesson from a notary's failure.
    fn blame<P>(&self, context: &Context<P>, name: &str, failure: &Error) {
        self.ban_if_caught(context, name, failure);
        match failure.cause() {
            // Its next session would fail the same way, and each attempt may cost the server a survey's hello.
            Kind::Clock | Kind::Version => {
                self.chooser.lock().ban(name);
                self.note_failure(failure.clone());
            }
            Kind::NotarySilent => self.history().silences += 1,
            _ => {}
        }
    }

    /// Notes a refusal, and leaves it for the proof's other sessions.
    fn hear_refusal<P: Platform>(
        &self,
        notary: &Notary<P>,
        refusal: Refusal,
        at: Duration,
        turn: &mut Turn,
    ) -> Error {
        let error = self.note_refusal(notary, &refusal, at);
        **turn = error.retry_after().map(|wait| Refused { refusal, at, until: at + wait });
        error
    }

    fn note_refusal<P: Platform>(&self, notary: &Notary<P>, refusal: &Refusal, now: Duration) -> Error {
        let reason = refusal.reason;
        let party = if reason == Reason::LogUnavailable { Party::Log } else { Party::Notary };
        let message =
            format!("the notary {} ({}) refused the session: {reason}", notary.name, notary.address);
        let error = Error::new(reason.label(), party, message);
        if !reason.is_temporary() {
            return error;
        }
        let wait = self.chooser.lock().refused(&notary.address, refusal, now);
        let mut history = self.history();
        history.refusals += 1;
        let error = error.refused_for(wait);
        // Notaries fill up once the log is down, so that stays the cause.
        if party == Party::Log || history.last_refusal.as_ref().is_none_or(|last| last.party() != Party::Log)
        {
            history.last_refusal = Some(error.clone());
        }
        error
    }
}
