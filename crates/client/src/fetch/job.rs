//! The actions that take time, as futures.

use std::sync::Arc;

use blindnotary_decisions::{
    Error,
    choice::Reply,
    login::retry::PermitRequest,
    machine::{Ending, Event, Link, Work},
};
use blindnotary_session::{Plan, borrower::Proposal};
use blindnotary_tls::Terms;
use blindnotary_transport::{Platform, platform::dialling::DialError};
use blindnotary_trust::Attestation;
use blindnotary_wire::Priority;
use tokio::sync::SetOnce;

use super::{
    goal::Goal,
    work::{Held, Worked},
};
use crate::{
    context::Context,
    fleet::{
        Admitted, Fleet, Rebuff,
        lookup::{Sought, Wanted},
        notary::Notary,
        turns::Turn,
    },
    session::{Early, Outcome, Served},
};

/// Where a survey of the server leaves its result.
pub type Surveyed = Arc<SetOnce<Result<Terms, Error>>>;

/// A notary that has been chosen, and the turn to ask it.
pub type Chosen<P> = (Box<Notary<P>>, Turn);

/// An action, with the connection and the secrets that it works on.
pub enum Job<'a, P: Platform> {
    /// Has its answer already.
    Tell(Event),
    Permit(PermitRequest),
    Submission,
    Rehearse,
    Survey(Surveyed),
    DialEarly(Arc<Early<P>>),
    Confirm(Plan, Surveyed),
    PlanForCertain,
    Propose(Plan),
    Dial {
        link: Link,
        address: String,
        is_listed: bool,
    },
    AwaitTurn(Link, Box<Notary<P>>),
    Hello(Link, Chosen<P>, Box<Proposal>, Priority),
    LookUp(Link, Chosen<P>, Sought),
    Work(Link, Arc<Held<'a, P>>, Work),
}

/// What came of a job. All but the first have something that the driver keeps, and the machine never sees.
pub enum Done<P: Platform> {
    Event(Event),
    Proposed(Box<Proposal>),
    Greeted(Link, Box<Notary<P>>, Reply),
    Turn(Link, Chosen<P>),
    Admitted(Link, Box<Admitted<P>>, Box<Proposal>),
    Wanted(Wanted),
    Found(Box<Attestation>),
    Served(Link, Served),
}

impl<'a, P: Platform> Job<'a, P> {
    pub async fn run(self, context: &'a Context<P>, fleet: &Fleet, goal: &Goal<'_>) -> Done<P> {
        let survey = || context.surveys.terms(&*context.platform, goal.target(context));
        Done::Event(match self {
            Self::Tell(event) => event,
            Self::Permit(request) => {
                Event::Permit(request.granted().await.and_then(|permit| goal.check_wanted().map(|()| permit)))
            }
            Self::Submission => Event::Permit(Ok(goal.submission().await)),
            Self::Rehearse => {
                match goal {
                    Goal::Fetch { order, .. } => order.habits(context).await,
                    _ => context.lone_habits(goal.target(context)).await,
                };
                Event::Tick
            }
            Self::Survey(surveyed) => {
                _ = surveyed.set(survey().await);
                Event::Tick
            }
            Self::DialEarly(early) => {
                let target = goal.target(context);
                early.offer(&*context.platform, target, &context.surveys.crowd(target)).await;
                Event::Tick
            }
            Self::Confirm(guess, surveyed) => {
                Event::Planned(goal.confirm(context, guess, async { surveyed.wait().await.clone() }).await)
            }
            Self::PlanForCertain => Event::Planned(
                goal.terms(context, survey()).await.and_then(|terms| goal.plan(context, terms)),
            ),
            Self::Propose(plan) => {
                // That builds the plan's circuits, which would otherwise keep an admitted session waiting.
                if !P::WORKS_AHEAD {
                    context.platform.compute(move || plan.cost()).await;
                }
                return Done::Proposed(Proposal::new(plan).into());
            }
            Self::Dial { link, address, is_listed } => match fleet.dial(context, &address, is_listed).await {
                Ok((notary, reply)) => return Done::Greeted(link, notary.into(), reply),
                Err(DialError { error, worth_retrying }) => Event::DialFailed { link, error, worth_retrying },
            },
            Self::AwaitTurn(link, notary) => {
                let turn = fleet.turns.take(&notary.name).await;
                return Done::Turn(link, (notary, turn));
            }
            Self::Hello(link, (notary, turn), proposal, priority) => {
                match fleet.hello(context, (*notary, turn), proposal.offer().to_vec(), priority).await {
                    Ok(admitted) => return Done::Admitted(link, admitted.into(), proposal),
                    Err(rebuff) => rebuffed(link, rebuff),
                }
            }
            Self::LookUp(link, (notary, turn), sought) => {
                match fleet.look_up(context, (&notary, turn), sought).await {
                    Ok(Some(attestation)) => return Done::Found(attestation),
                    Ok(None) => Event::NotLogged(link),
                    Err(rebuff) => rebuffed(link, rebuff),
                }
            }
            Self::Work(link, held, work) => match held.work(context, fleet, goal, work).await {
                Ok(Worked::Done) => Event::Done(link),
                Ok(Worked::Lapsed) => Event::Lapsed(link),
                Ok(Worked::Ran(Outcome::Served(served))) => return Done::Served(link, served),
                Ok(Worked::Ran(Outcome::TooEarly(next))) => Event::Ended(link, Ending::TooEarly(next)),
                Ok(Worked::Ran(Outcome::Unshared(why))) => Event::Ended(link, Ending::Unshared(why)),
                Ok(Worked::Ran(Outcome::OtherMode)) => Event::Ended(link, Ending::OtherMode),
                Err(error) => Event::Failed(link, error),
            },
        })
    }
}

fn rebuffed(link: Link, rebuff: Rebuff) -> Event {
    match rebuff {
        Rebuff::Refused(refusal) => Event::Refused(link, refusal),
        Rebuff::Failed(error) => Event::Failed(link, error),
    }
}
