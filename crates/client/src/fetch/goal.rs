//! What the machine's task is about, in the terms that its driver needs: the server, the request and the login.

use std::{
    future::pending,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use blindnotary_decisions::{
    Error, Kind, Party,
    login::{budget::Permit, signal::AwaitedLogin},
};
use blindnotary_session::Plan;
use blindnotary_tls::Terms;
use blindnotary_transport::{
    Platform,
    platform::{race, within},
    server::Target,
};
use futures::{FutureExt, channel::mpsc, lock};

use crate::{context::Context, fleet::lookup::Wanted, session::Order};

/// How long a notary that is ready waits for a server's first answer. That covers a far server, and a packet that is
/// lost. After it the cheapest mode is assumed, since a notary doesn't wait long for a hello.
const GRACE: Duration = Duration::from_secs(2);

/// What is known of a request before its login.
#[derive(Clone, Copy)]
pub struct Expected<'a> {
    pub target: Target<'a>,
    /// The most bytes that it may have.
    pub capacity: usize,
    pub repeatable: bool,
}

pub enum Goal<'a> {
    Prepare,
    StandBy {
        expected: Expected<'a>,
        login: &'a AwaitedLogin<'a>,
        /// How many of the login's submissions have been acted on.
        heeded: lock::Mutex<u32>,
    },
    Fetch {
        order: &'a Order<'a>,
        /// Where a session asks for an attestation that is late.
        lookups: mpsc::UnboundedSender<Wanted>,
        /// Whether a session's handshake has run out of time.
        was_late: AtomicBool,
    },
}

impl<'a> Goal<'a> {
    pub fn order(&self) -> &'a Order<'a> {
        match self {
            Self::Fetch { order, .. } => order,
            _ => unreachable!("only a fetch has a request"),
        }
    }

    pub fn target<P>(&self, context: &'a Context<P>) -> Target<'a> {
        match self {
            Self::StandBy { expected, .. } => expected.target,
            _ => self.order().target(context),
        }
    }

    /// The round trip to the server, if a survey has shown it.
    pub fn server_round_trip<P>(&self, context: &'a Context<P>) -> Option<Duration> {
        match self {
            Self::Prepare => None,
            _ => *context.surveys.notes(self.target(context)).round_trip.lock(),
        }
    }

    /// The plan of a session for a server that takes these terms.
    pub fn plan<P: Platform>(&self, context: &'a Context<P>, terms: Terms) -> Result<Plan, Error> {
        if let Self::StandBy { expected, .. } = self {
            let plan = Plan::new(terms.mode, expected.capacity).map_err(Error::usage)?;
            return Ok(if expected.repeatable { plan } else { plan.holding_back() });
        }
        let habits = context.known_habits(self.target(context));
        let plan =
            self.order().plan(terms.mode, habits.is_none_or(|habits| habits.marker_answer().is_some()))?;
        let was_late = matches!(self, Self::Fetch { was_late, .. } if was_late.load(Relaxed));
        Ok(if was_late { plan.with_briefest_handshake() } else { plan })
    }

    /// The `survey`'s terms. A fetch doesn't wait for it to confirm likely ones, since its own hello will.
    pub async fn terms<P: Platform>(
        &self,
        context: &'a Context<P>,
        survey: impl Future<Output = Result<Terms, Error>>,
    ) -> Result<Terms, Error> {
        match self {
            Self::Fetch { .. } => race(survey, context.surveys.suggested(self.target(context)).map(Ok)).await,
            _ => survey.await,
        }
    }

    /// The `guess`, unless the `survey` ends in time or is known to matter.
    pub async fn confirm<P: Platform>(
        &self,
        context: &'a Context<P>,
        guess: Plan,
        survey: impl Future<Output = Result<Terms, Error>>,
    ) -> Result<Plan, Error> {
        let target = self.target(context);
        let mut survey = std::pin::pin!(self.terms(context, survey));
        let terms = match within(&*context.platform, GRACE, survey.as_mut()).await {
            Some(terms) => terms?,
            None if context.surveys.may_guess(target) => return Ok(guess),
            None => survey.await?,
        };
        self.plan(context, terms)
    }

    /// Fails if another of the proof's pages has failed for good, so that a further session would be in vain.
    pub fn check_wanted(&self) -> Result<(), Error> {
        if matches!(self, Self::Fetch { order, .. } if order.minute.is_some_and(|(it, _)| it.lacks_page())) {
            let message = "a page wasn't fetched, since another of the template's pages had failed";
            return Err(Error::new(Kind::Timeout, Party::Local, message).transient());
        }
        Ok(())
    }

    /// Waits until a prepared session should do its handshake.
    pub async fn submission(&self) -> Permit {
        let Self::StandBy { login, heeded, .. } = self else { return pending().await };
        login.permit(&mut *heeded.lock().await).await
    }

    /// Whether the server's habits matter, so that a rehearsal should find them out.
    pub fn may_need_marker(&self) -> bool {
        match self {
            Self::Prepare => false,
            Self::StandBy { expected, .. } => !expected.repeatable,
            Self::Fetch { order, .. } => order.marked().is_some(),
        }
    }

    pub fn is_login_at_stake(&self) -> bool {
        matches!(self, Self::StandBy { login, .. } if login.is_at_stake())
    }
}
