//! One request, from the choice of a notary to its answer, through sessions that fail.

use std::{
    task::{Poll, ready},
    time::Duration,
};

use super::{
    actions::{Action, Planning, Stakes, Work},
    admission::Admission,
    attempt::Attempt,
    events::{Ending, Event, Link},
    preparing::Preparing,
    spare::Spare,
    state::State,
};
use crate::{
    Error, Kind, Party,
    ending::expectation::Expectation,
    login::{
        budget::{Permit, Stage, StageView},
        secrets::Secrets,
    },
};

/// Sessions that one fetch may leave because they were set up for another mode than the server's.
const MAX_MISFITS: u32 = 3;

/// All that the machine needs to know of a session's requests.
#[derive(Clone, Debug)]
pub struct Demand {
    /// What they hide, which limits the sessions that may fail.
    pub secrets: Secrets,
    /// The method of a request that mustn't be sent twice, if there is one.
    pub only_once: Option<String>,
    /// How much silence ends the response, until a session learns better.
    pub expectation: Expectation,
    /// How long to wait for room in a fleet that refuses.
    pub patience: Duration,
}

pub struct Fetching {
    demand: Demand,
    /// A session that needn't be asked for, since it was prepared or was a spare.
    unused: Option<Link>,
    /// The next session's, from its grant until that session runs.
    permit: Option<Permit>,
    /// Whether no other session could follow that one, as of the grant.
    is_last: bool,
    misfits: u32,
    /// Whether the next session is to be set up before its permit comes.
    is_hastened: bool,
    phase: Phase,
}

enum Phase {
    Starting,
    AwaitingPermit,
    PlanningAhead,
    PreparingAhead(Preparing),
    Inspecting(Link),
    Planning,
    Admitting(Admission),
    Running(Box<Attempt<Ending>>, StageView),
    Adopting(Spare),
}

impl Fetching {
    pub fn new(demand: Demand, unused: Option<Link>) -> Self {
        Self {
            demand,
            unused,
            permit: None,
            is_last: false,
            misfits: 0,
            is_hastened: false,
            phase: Phase::Starting,
        }
    }

    /// Succeeds once a session is served, or has shown that its requests must go apart.
    pub fn step(&mut self, state: &mut State, mut event: Event) -> Poll<Result<(), Error>> {
        self.is_hastened |= matches!(event, Event::Hasten);
        loop {
            self.phase = match (&mut self.phase, std::mem::take(&mut event)) {
                (Phase::Starting, _) => self.await_permit(state),
                (Phase::AwaitingPermit, Event::Permit(permit)) => self.permitted(state, permit?),
                (Phase::AwaitingPermit | Phase::PlanningAhead, Event::Lapsed(link)) => {
                    self.unused = None;
                    state.close(link);
                    continue;
                }
                (Phase::AwaitingPermit, _) if self.is_hastened => {
                    self.is_hastened = false;
                    state.act(Action::Plan(Planning::Certain));
                    Phase::PlanningAhead
                }
                (Phase::PlanningAhead, Event::Planned(plan)) => {
                    let preparing = Preparing::new(plan?, self.demand.patience);
                    Phase::PreparingAhead(match self.unused.take() {
                        Some(link) => preparing.completing(state, link),
                        None => preparing,
                    })
                }
                (Phase::PreparingAhead(preparing), event) => {
                    self.unused = ready!(preparing.step(state, &event))?;
                    state.close_all_but(self.unused);
                    Phase::Starting
                }
                (&mut Phase::Inspecting(link), Event::Done(_)) => self.run(state, link),
                (&mut Phase::Inspecting(link), Event::Lapsed(_)) => {
                    state.close(link);
                    plan(state)
                }
                (Phase::Planning, Event::Planned(plan)) => {
                    Phase::Admitting(Admission::guessing(state, plan?, self.demand.patience))
                }
                (Phase::Admitting(admission), event) => {
                    let link = ready!(admission.step(state, &event))?;
                    self.run(state, link)
                }
                (Phase::Running(attempt, stage), event) => {
                    let ending = match &event {
                        Event::Ended(link, ending) if *link == attempt.link => Some(ending.clone()),
                        _ => None,
                    };
                    let outcome = ready!(attempt.step(state, &event, ending));
                    let ended = Ended { attempt, stage: stage.get(), outcome };
                    match ended.sequel(state, &mut self.demand, &mut self.misfits)? {
                        Some(phase) => phase,
                        None => return Poll::Ready(Ok(())),
                    }
                }
                (Phase::Adopting(spare), event) => {
                    self.unused = ready!(spare.take_over(state, &event))?;
                    Phase::Starting
                }
                (
                    Phase::AwaitingPermit | Phase::PlanningAhead | Phase::Inspecting(_) | Phase::Planning,
                    _,
                ) => return Poll::Pending,
            };
        }
    }

    fn await_permit(&self, state: &mut State) -> Phase {
        state.act(Action::AwaitPermit(state.attempts.request_permit()));
        // The wait may be long. The notary wants signs of life, and a ready session keeps its server waiting.
        if let Some(link) = self.unused {
            state.act(Action::Work(link, Work::Hold { is_replaceable: true }));
        }
        Phase::AwaitingPermit
    }

    fn permitted(&mut self, state: &mut State, permit: Permit) -> Phase {
        self.permit = Some(permit);
        self.is_last = state.attempts.is_last_chance();
        let Some(link) = self.unused.take() else { return plan(state) };
        let is_replaceable = self.demand.only_once.is_none() && !self.is_last;
        state.act(Action::Work(link, Work::Inspect { is_replaceable }));
        Phase::Inspecting(link)
    }

    fn run(&mut self, state: &mut State, link: Link) -> Phase {
        let permit = self.permit.take().expect("no session is sought without a permit");
        let may_be_excused = state.attempts.may_repeat_for_free();
        let expectation = match self.demand.only_once.is_some() || may_be_excused {
            true => self.demand.expectation,
            false => self.demand.expectation.last_resort(),
        };
        let stage = permit.view();
        let stakes = Stakes { expectation, is_last: self.is_last, may_be_excused };
        Phase::Running(Attempt::new(state, link, Work::Run(permit, stakes)), stage)
    }
}

fn plan(state: &mut State) -> Phase {
    state.act(Action::Plan(Planning::Guess));
    Phase::Planning
}

/// A session that was given the request, how far it got, and how it ended.
struct Ended<'a> {
    attempt: &'a mut Attempt<Ending>,
    stage: Stage,
    outcome: Result<Ending, Error>,
}

impl Ended<'_> {
    /// What follows it. Nothing does if the fetch has succeeded.
    fn sequel(
        self,
        state: &mut State,
        demand: &mut Demand,
        misfits: &mut u32,
    ) -> Result<Option<Phase>, Error> {
        let Self { attempt, stage, outcome } = self;
        if let Some(method) = demand.only_once.as_ref().filter(|_| stage >= Stage::Sent) {
            state.attempts.delivered(method);
        }
        let error = match outcome {
            Ok(Ending::Served { caught }) => {
                let (roster, peer) = state.roster_and(attempt.link);
                peer.keep_claim();
                if let Some(error) = caught {
                    roster.ban_if_caught(peer, &error);
                    state.attempts.caught(error);
                }
                return Ok(None);
            }
            Ok(Ending::OtherMode) if *misfits < MAX_MISFITS => {
                *misfits += 1;
                state.act(Action::Leave(attempt.link));
                state.close_all_but(None);
                return Ok(Some(Phase::Starting));
            }
            Ok(Ending::OtherMode) => blindnotary_tls::Error::OtherGroup.into(),
            Ok(Ending::TooEarly(expectation)) => {
                demand.expectation = expectation;
                Error::new(Kind::Paused, Party::Server, "the server paused in the middle of the page")
            }
            Ok(Ending::Unshared(why)) => {
                state.failed(attempt.link, stage, Error::new(Kind::Unshared, Party::Server, why), true)?;
                return Ok(None);
            }
            Err(error) => error,
        };
        let spare = attempt.fail(state, stage, error, demand.only_once.is_none())?;
        Ok(Some(spare.map_or(Phase::Starting, Phase::Adopting)))
    }
}
