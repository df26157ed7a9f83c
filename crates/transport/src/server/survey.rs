//! Finding out on which terms a server talks, before a session is set up for them.

use std::{collections::HashMap, sync::Arc, time::Duration};

use blindnotary_decisions::{Error, Kind, Party, watched::Watched};
use blindnotary_tls::{Inquiry, Mode, Suite, Survey, Terms, Version, v13::TicketLengths};
use futures::{future::join_all, lock};
use parking_lot::Mutex;

use crate::{
    Platform,
    platform::{on_heap, random, within},
    server::{
        GREETING, Server, Target,
        crowd::{Crowd, SPACING},
        habits::Remembered,
    },
};

/// The least time that an inquiry after the first gets. Some servers ignore a hello that they don't like.
const INQUIRY: Duration = Duration::from_secs(2);
/// The least time that it gets in a second survey. A server that is overloaded is as slow the second time as the first.
const LAST_INQUIRY: Duration = Duration::from_secs(8);
/// How many relays may fail under one survey, each giving way to another.
const MAX_RELAYS_LOST: usize = 3;
/// How many servers a client remembers.
const MAX_KNOWN: usize = 1024;

/// A server's name and port, whether only TLS 1.3 will do, and whether only a browser's hello will.
type Key = (String, u16, bool, bool);

fn key(target: Target<'_>) -> Key {
    (target.name.to_string(), target.port, target.only_tls13, target.wants_browser())
}

/// What a client has learned about servers.
#[derive(Default)]
pub struct Surveys {
    notes: Mutex<HashMap<Key, Arc<Notes>>>,
    /// By the server's name.
    crowds: Mutex<HashMap<String, Crowd>>,
}

/// What it has learned about one.
#[derive(Default)]
pub struct Notes {
    finding: Watched<Option<Finding>>,
    /// How long it took to answer a survey's first hello.
    pub round_trip: Mutex<Option<Duration>>,
    /// Set once it has answered a template's trial with another status than 403.
    pub has_let_in: std::sync::OnceLock<()>,
    /// Held during a survey, so that others wait for its result and start none of their own.
    surveying: lock::Mutex<()>,
    /// Held during a rehearsal, for the same reason.
    pub habits: lock::Mutex<Remembered>,
    /// When the last rehearsal's requests had all been answered, or it gave up.
    pub rehearsed: Mutex<Option<Duration>>,
    /// With the time until which they hold.
    pub tickets: Mutex<(TicketLengths, Duration)>,
    /// Held during the handshake that shows them. It has the time until which no other is needed.
    pub learning_tickets: lock::Mutex<Duration>,
}

#[derive(Clone, Copy)]
enum Finding {
    /// It has refused the cheapest terms, and its survey has yet to succeed.
    Hardened,
    /// The same, but its refusal points to these terms.
    Suggests(Terms),
    Takes(Terms),
}

impl Surveys {
    /// What is remembered of this server.
    pub fn notes(&self, target: Target<'_>) -> Arc<Notes> {
        let mut all = self.notes.lock();
        if all.len() > MAX_KNOWN {
            all.clear();
        }
        let notes = all.entry(key(target)).or_default().clone();
        if let Some(mode) =
            target.named_mode.filter(|it| !target.only_tls13 || it.suite.version() == Version::Tls13)
        {
            notes.finding.lock().get_or_insert(Finding::Takes(Terms::new(mode, target.hello)));
        }
        notes
    }

    /// The client's connections to this server.
    pub fn crowd(&self, target: Target<'_>) -> Crowd {
        let mut all = self.crowds.lock();
        if all.len() > MAX_KNOWN {
            all.clear();
        }
        all.entry(target.name.to_string()).or_default().clone()
    }

    fn finding(&self, target: Target<'_>) -> Option<Finding> {
        *self.notes(target).finding.lock()
    }

    fn note(&self, target: Target<'_>, finding: Finding) {
        let notes = self.notes(target);
        *notes.finding.lock() = Some(finding);
        notes.finding.wake();
    }

    /// Returns once a session of this mode would be a bad guess: the server has refused the cheapest, or takes another.
    pub async fn rules_out(&self, target: Target<'_>, mode: Mode) {
        let notes = self.notes(target);
        // In TLS 1.3 a server may take several groups, and the session's own hello finds out, if it offers only one.
        let fits = |terms: &Terms| match mode.suite.version() {
            Version::Tls13 if !target.wants_browser() => terms.mode.suite == mode.suite,
            _ => terms.mode == mode,
        };
        let is_against = |finding: &Finding| !matches!(finding, Finding::Takes(terms) | Finding::Suggests(terms) if fits(terms));
        notes.finding.until(|finding| finding.filter(is_against)).await;
    }

    /// Returns if a refusal points to other terms, two round trips before the survey can confirm them.
    pub async fn suggested(&self, target: Target<'_>) -> Terms {
        let suggestion = |finding: &Option<Finding>| match finding {
            Some(Finding::Suggests(terms)) => Some(*terms),
            _ => None,
        };
        self.notes(target).finding.until(|finding| suggestion(finding)).await
    }

    /// The terms for a hello in this mode.
    pub fn for_mode(&self, target: Target<'_>, mode: Mode) -> Terms {
        match self.finding(target) {
            Some(Finding::Takes(terms) | Finding::Suggests(terms)) if terms.mode == mode => terms,
            _ => Terms::new(mode, target.hello),
        }
    }

    /// The server has completed a handshake on these terms.
    pub(super) fn note_terms(&self, target: Target<'_>, terms: Terms) {
        self.note(target, Finding::Takes(terms));
    }

    /// The server has answered a session's hello on the terms that a refusal had pointed to.
    pub fn note_answer(&self, target: Target<'_>, terms: Terms) {
        if matches!(self.finding(target), Some(Finding::Suggests(likely)) if likely == terms) {
            self.note_terms(target, terms);
        }
    }

    /// The terms that the server last took.
    pub fn known(&self, target: Target<'_>) -> Option<Terms> {
        match self.finding(target) {
            Some(Finding::Takes(terms)) => Some(terms),
            _ => None,
        }
    }

    /// Whether the server last took another suite than that of these terms.
    pub fn takes_another_suite(&self, target: Target<'_>, terms: Terms) -> bool {
        self.known(target).is_some_and(|known| known.mode.suite != terms.mode.suite)
    }

    /// Whether the server has refused the cheapest terms, and nothing points to others yet.
    pub(super) fn is_unsettled(&self, target: Target<'_>) -> bool {
        matches!(self.finding(target), Some(Finding::Hardened))
    }

    /// Whether the cheapest terms are worth trying: nothing rules them out, and the server has yet to answer.
    pub fn may_guess(&self, target: Target<'_>) -> bool {
        !target.only_tls13 && !target.wants_browser() && self.finding(target).is_none()
    }

    /// The known terms, or else those that a survey finds.
    pub async fn terms(&self, platform: &impl Platform, target: Target<'_>) -> Result<Terms, Error> {
        match self.known(target) {
            Some(terms) => Ok(terms),
            None => self.other_than(platform, target, None).await,
        }
    }

    /// The server's terms, now that it has refused a hello on these. A survey under way is waited for.
    pub async fn after_refusal(
        &self,
        platform: &impl Platform,
        target: Target<'_>,
        refused: Terms,
    ) -> Result<Terms, Error> {
        self.other_than(platform, target, Some(refused)).await
    }

    async fn other_than(
        &self,
        platform: &impl Platform,
        target: Target<'_>,
        refused: Option<Terms>,
    ) -> Result<Terms, Error> {
        let notes = self.notes(target);
        let _surveying = notes.surveying.lock().await;
        if let Some(terms) = self.known(target).filter(|&terms| Some(terms) != refused) {
            return Ok(terms);
        }
        for _ in 0..MAX_RELAYS_LOST {
            match self.renew(platform, target).await {
                Err(error) if error.cause() == Kind::RelayLost => {}
                outcome => return outcome,
            }
        }
        self.renew(platform, target).await
    }

    /// Asks the server afresh. If no terms will do, the error names what it lacks.
    async fn renew(&self, platform: &impl Platform, target: Target<'_>) -> Result<Terms, Error> {
        let new = if target.only_tls13 { Survey::of_tls13 } else { Survey::new };
        let new = || new(target.name).in_style(target.hello);
        let (mut first, stale) = (new(), self.known(target));
        let terms = match self.survey(platform, (target, stale), &mut first, false, None).await {
            // A link that stalls or a server that is overloaded drops a hello, but seldom the same one twice.
            Err(_) if first.is_in_doubt() => {
                self.survey(platform, (target, stale), &mut new(), true, None).await?.0
            }
            Ok((terms, was_crowded))
                if (was_crowded || first.may_have_missed(terms)) && self.news(target, stale).is_none() =>
            {
                let (second, found) = (&mut new(), Some(terms).filter(|&it| !first.may_have_missed(it)));
                self.survey(platform, (target, stale), second, true, found).await.map_or(terms, |it| it.0)
            }
            outcome => outcome?.0,
        };
        let terms = self.news(target, stale).unwrap_or(terms);
        self.note(target, Finding::Takes(terms));
        Ok(terms)
    }

    /// The terms that the server has taken from another connection since they were `stale`. They outrank a survey's.
    fn news(&self, target: Target<'_>, stale: Option<Terms>) -> Option<Terms> {
        self.known(target).filter(|&terms| Some(terms) != stale)
    }

    /// Also returns whether the terms may be dear only because the client's other connections crowded the first inquiry out.
    /// In the survey that `is_last`, an inquiry that may have been is made again. Terms that were `found` before stand
    /// if the first inquiry still gets no answer.
    async fn survey(
        &self,
        platform: &impl Platform,
        (target, stale): (Target<'_>, Option<Terms>),
        survey: &mut Survey,
        is_last: bool,
        found: Option<Terms>,
    ) -> Result<(Terms, bool), Error> {
        let (crowd, mut inquiries) = (&self.crowd(target), survey.inquiries(random));
        let asking = Asking { platform, target, crowd, limit: None, insists: is_last, is_wary: true };
        let Asked { round_trip, took, mut is_answered, was_crowded } =
            on_heap(|| asking.ask(&mut inquiries[0])).await?;
        if let Some(terms) = found.filter(|_| !is_answered) {
            return Ok((terms, false));
        }
        *self.notes(target).round_trip.lock() = round_trip;
        // Any longer went on waiting for a relay.
        let took = took.min(GREETING);
        let (patience, spacing) = (if is_last { LAST_INQUIRY } else { INQUIRY }, SPACING + took.min(INQUIRY));
        let mut mishap = None;
        loop {
            if let Some(terms) = self.news(target, stale).map(Ok).or_else(|| survey.conclude(&inquiries)) {
                let terms = terms.map_err(|lack| mishap.unwrap_or(lack.into()))?;
                return Ok((terms, was_crowded && terms.mode.suite != Suite::Tls12Aes128));
            }
            self.note(target, survey.likely().map_or(Finding::Hardened, Finding::Suggests));
            inquiries = survey.inquiries(random);
            // A server that has refused in words doesn't refuse by hanging up.
            let asking = &Asking { limit: Some(patience.max(4 * took)), is_wary: is_answered, ..asking };
            // Each connection is dropped at its answer, so a server that takes one at a time gets to all.
            let asked = inquiries.iter_mut().zip(0..).map(|(inquiry, number)| async move {
                if number > 0 && is_last {
                    platform.sleep(spacing * number).await;
                }
                on_heap(|| asking.ask(inquiry)).await
            });
            let outcomes = join_all(asked).await;
            is_answered |= outcomes.iter().flatten().any(|it| it.is_answered);
            mishap = mishap.or(outcomes.into_iter().find_map(Result::err));
        }
    }
}

/// How a round's inquiries are made.
struct Asking<'a, P> {
    platform: &'a P,
    target: Target<'a>,
    crowd: &'a Crowd,
    /// After this long, silence counts as a refusal. A survey's first inquiry has none, and fails if the server is silent.
    limit: Option<Duration>,
    /// Whether to ask again after a hang-up that the client's other connections may explain.
    insists: bool,
    /// Whether that holds even for a hang-up that met none of them.
    is_wary: bool,
}

/// How an inquiry went.
struct Asked {
    /// How long the answer, or the hang-up, took to begin.
    round_trip: Option<Duration>,
    /// With the dial.
    took: Duration,
    is_answered: bool,
    /// Whether it got no answer, beside other connections.
    was_crowded: bool,
}

impl<P: Platform> Asking<'_, P> {
    async fn ask(&self, inquiry: &mut Inquiry) -> Result<Asked, Error> {
        let Self { platform, target, crowd, limit, insists, mut is_wary } = *self;
        let (mut place, mut tries) = crowd.enter(platform).await;
        loop {
            let (began, mut is_answered) = (platform.now(), false);
            let asking = async {
                let mut server = Server::new(platform, target.connect(platform, place).await?);
                let conversing = server.converse(inquiry.hello().to_vec(), |bytes, _| {
                    is_answered |= !bytes.is_empty();
                    Ok(bytes.is_empty() || inquiry.read(bytes))
                });
                _ = if limit.is_some() {
                    conversing.await?
                } else {
                    target.in_time(platform, conversing).await?
                };
                Ok::<_, Error>(server.round_trip)
            };
            let outcome = match limit {
                Some(limit) => within(platform, limit, asking).await.transpose(),
                None => asking.await.map(Some),
            };
            let (took, was_crowded) = (platform.now() - began, !is_answered && tries.company().0 > 0);
            is_wary |= was_crowded;
            let asks_again = !is_answered
                && match &outcome {
                    Ok(_) => insists && is_wary,
                    Err(error) => error.party() == Party::Server && (insists || limit.is_none()),
                };
            let next = if asks_again { tries.again().await } else { None };
            let Some(next) = next else {
                return outcome.map(|round_trip| Asked { round_trip, took, is_answered, was_crowded });
            };
            place = next;
        }
    }
}
