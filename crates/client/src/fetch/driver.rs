//! Runs a [`Machine`] on a platform. It keeps the connections and the jobs, and decides nothing.

use std::{
    collections::BTreeMap,
    future::{pending, poll_fn},
    pin::Pin,
    sync::Arc,
    task::{self, Poll, ready},
};

use blindnotary_decisions::{
    Error, distance,
    machine::{Action, Ending, Event, Link, Machine, Notice, Planning, Work},
};
use blindnotary_session::borrower::Proposal;
use blindnotary_transport::{Platform, platform::race};
use futures::{Stream, StreamExt};

use super::{
    goal::Goal,
    job::{Chosen, Done, Job, Surveyed},
    work::Held,
};
use crate::{
    context::Context,
    fleet::{Fleet, lookup::Wanted, notary::Notary},
    progress::Progress,
    session::{Early, Served, Start},
};

pub type Sessions<'a, P> = BTreeMap<Link, Arc<Held<'a, P>>>;

/// Names a running job. A new job drops the one whose name it takes. Jobs are polled in this order, so the dials
/// leave before the hello's arithmetic begins.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    /// The one question that the machine may have open, about no link.
    Question,
    Rehearsal,
    Link(Link),
    Submission(Link),
    EarlyDial,
    Proposal,
    Survey,
}

pub struct Driver<'a, 'b, P: Platform> {
    context: &'a Context<P>,
    fleet: &'b Fleet,
    goal: &'b Goal<'b>,
    greeted: BTreeMap<Link, Box<Notary<P>>>,
    chosen: BTreeMap<Link, Chosen<P>>,
    sessions: &'b mut Sessions<'a, P>,
    /// One that no notary has seen.
    proposal: Option<Box<Proposal>>,
    surveyed: Surveyed,
    /// The server's connection that was opened when the first notary was ready.
    early: Option<Arc<Early<P>>>,
    wanted: Option<Wanted>,
    /// The answer, and the round trips of its session.
    served: Option<(Served, u32)>,
}

/// The running jobs. Unlike in a `FuturesUnordered`, one that is cancelled is dropped at once, so its permit has
/// been charged by the time that the machine hears of it.
struct Jobs<Begin, F> {
    begin: Begin,
    running: BTreeMap<Key, Pin<Box<F>>>,
}

impl<Begin, F: Future> Jobs<Begin, F> {
    fn start<J>(&mut self, key: Key, job: J)
    where
        Begin: Fn(J) -> F,
    {
        self.running.insert(key, Box::pin((self.begin)(job)));
    }

    fn poll(&mut self, context: &mut task::Context<'_>) -> Poll<F::Output> {
        for (&key, job) in &mut self.running {
            if let Poll::Ready(done) = job.as_mut().poll(context) {
                self.running.remove(&key);
                return Poll::Ready(done);
            }
        }
        Poll::Pending
    }
}

impl<'a, 'b, P: Platform> Driver<'a, 'b, P> {
    pub fn new(
        context: &'a Context<P>,
        fleet: &'b Fleet,
        goal: &'b Goal<'b>,
        sessions: &'b mut Sessions<'a, P>,
    ) -> Self {
        let (greeted, chosen, proposal, surveyed, early, wanted, served) = Default::default();
        Self { context, fleet, goal, greeted, chosen, sessions, proposal, surveyed, early, wanted, served }
    }

    /// Sees the machine's task through. `news` is what happens unasked, and comes ahead of any job's result.
    pub async fn run(
        mut self,
        machine: &mut Machine,
        mut news: impl Stream<Item = Done<P>> + Unpin,
    ) -> Result<Option<(Served, u32)>, Error> {
        let Self { context, fleet, goal, .. } = self;
        let platform = &*context.platform;
        let mut jobs =
            Jobs { begin: |job: Job<'a, P>| job.run(context, fleet, goal), running: BTreeMap::new() };
        loop {
            while let Some(action) = machine.next_action() {
                if let Some(outcome) = self.carry_out(action, &mut jobs) {
                    let explain = |error| fleet.access.explain_ticket(error, platform.wall_clock());
                    return outcome.map(|()| self.served).map_err(explain);
                }
            }
            let done = poll_fn(|context| {
                if let Poll::Ready(Some(done)) = news.poll_next_unpin(context) {
                    return Poll::Ready(done);
                }
                match jobs.poll(context) {
                    // A job may just have sent news, which must not wait behind the tick.
                    Poll::Pending => ready!(news.poll_next_unpin(context)).map_or(Poll::Pending, Poll::Ready),
                    done => done,
                }
            });
            let deadline = machine.deadline();
            let tick = async {
                let Some(deadline) = deadline else { return pending().await };
                platform.sleep(deadline.saturating_sub(platform.now())).await;
                Done::Event(Event::Tick)
            };
            let event = self.keep(race(done, tick).await);
            for (&link, held) in self.sessions.iter() {
                held.show_life();
                machine.observe(link, held.health());
            }
            machine.handle(platform.now(), event);
            if self.wanted.take_if(|wanted| wanted.reply.is_canceled()).is_some() {
                machine.handle(platform.now(), Event::LookupOver);
            }
        }
    }

    /// Returns how the task ended, if this action says that.
    fn carry_out<F: Future>(
        &mut self,
        action: Action,
        jobs: &mut Jobs<impl Fn(Job<'a, P>) -> F, F>,
    ) -> Option<Result<(), Error>> {
        const IS_CHOSEN: &str = "a notary is asked in its turn";
        let Self { context, goal, .. } = *self;
        let begins_session = matches!(
            action,
            Action::Plan(Planning::Guess | Planning::Certain) | Action::Work(_, Work::Inspect { .. })
        );
        if begins_session && goal.may_need_marker() && !jobs.running.contains_key(&Key::Rehearsal) {
            jobs.start(Key::Rehearsal, Job::Rehearse);
        }
        match action {
            Action::AwaitPermit(request) => jobs.start(Key::Question, Job::Permit(request)),
            Action::AwaitSubmission(link) => jobs.start(Key::Submission(link), Job::Submission),
            Action::CheckLogin => {
                jobs.start(Key::Question, Job::Tell(Event::LoginAtStake(goal.is_login_at_stake())))
            }
            Action::Plan(Planning::Guess) => {
                if !jobs.running.contains_key(&Key::Survey) {
                    self.surveyed = Surveyed::default();
                    jobs.start(Key::Survey, Job::Survey(self.surveyed.clone()));
                }
                let terms = context.surveys.known(goal.target(context)).unwrap_or_default();
                jobs.start(Key::Question, Job::Tell(Event::Planned(goal.plan(context, terms))));
            }
            Action::Plan(Planning::Confirm(guess)) => {
                // Only once, so that a fleet's refusals don't reach the server.
                if self.early.is_none() {
                    jobs.start(Key::EarlyDial, Job::DialEarly(self.early.insert(Arc::default()).clone()));
                }
                jobs.start(Key::Question, Job::Confirm(guess, self.surveyed.clone()));
            }
            Action::Plan(Planning::Certain) => jobs.start(Key::Question, Job::PlanForCertain),
            Action::Propose(plan) if self.proposal.as_ref().is_some_and(|it| it.plan() == plan) => {}
            Action::Propose(plan) => jobs.start(Key::Proposal, Job::Propose(plan)),
            Action::Dial { link, address, is_listed } => {
                jobs.start(Key::Link(link), Job::Dial { link, address, is_listed });
            }
            Action::AwaitTurn { link, patience } => {
                let mut notary = self.greeted.remove(&link).expect("a notary is chosen once it has greeted");
                notary.patience = patience;
                jobs.start(Key::Link(link), Job::AwaitTurn(link, notary));
            }
            Action::Hello { link, plan, priority } => {
                let chosen = self.chosen.remove(&link).expect(IS_CHOSEN);
                let plan = distance::fit(plan, chosen.0.round_trip, goal.server_round_trip(context));
                let proposal = self.proposal.take().filter(|it| it.plan() == plan);
                let proposal = proposal.unwrap_or_else(|| Proposal::new(plan).into());
                jobs.start(Key::Link(link), Job::Hello(link, chosen, proposal, priority));
            }
            Action::LookUp(link) => {
                let chosen = self.chosen.remove(&link).expect(IS_CHOSEN);
                if let Some(wanted) = &self.wanted {
                    jobs.start(Key::Link(link), Job::LookUp(link, chosen, wanted.sought));
                }
            }
            Action::EndLookup => self.wanted = None,
            Action::Work(link, work) => {
                jobs.start(Key::Link(link), Job::Work(link, self.sessions[&link].clone(), work))
            }
            Action::OfferSpare(link) => self.sessions[&link].relay.offer_spare(),
            Action::GiveUp(link, error) => jobs.start(Key::Link(link), Job::Tell(Event::Failed(link, error))),
            Action::Leave(link) => self.sessions[&link].admitted.notary.leave(),
            Action::Close(link) => {
                jobs.running.remove(&Key::Link(link));
                jobs.running.remove(&Key::Submission(link));
                self.greeted.remove(&link);
                self.chosen.remove(&link);
                self.sessions.remove(&link);
                if self.sessions.is_empty() {
                    self.fleet.download.begins();
                }
            }
            Action::Report(notice) => self.report(notice),
            Action::Finish(outcome) => return Some(outcome),
        }
        None
    }

    /// Keeps what a job has brought, and returns what the machine is to hear of it.
    fn keep(&mut self, done: Done<P>) -> Event {
        match done {
            Done::Event(event) => event,
            Done::Proposed(proposal) => {
                self.proposal = Some(proposal);
                Event::Tick
            }
            Done::Greeted(link, notary, reply) => {
                self.greeted.insert(link, notary);
                Event::Greeted(link, reply)
            }
            Done::Turn(link, (notary, turn)) => {
                let refused = turn.clone();
                self.chosen.insert(link, (notary, turn));
                Event::Turn(link, refused)
            }
            Done::Admitted(link, admitted, proposal) => {
                self.sessions.insert(
                    link,
                    Held::new(*admitted, Start::Cold(*proposal), self.early.clone().unwrap_or_default()),
                );
                Event::Admitted(link)
            }
            Done::Wanted(wanted) => Event::AttestationLate(self.wanted.insert(wanted).until),
            Done::Found(attestation) => {
                if let Some(wanted) = self.wanted.take() {
                    _ = wanted.reply.send(*attestation);
                }
                Event::LookupOver
            }
            Done::Served(link, mut served) => {
                let caught = match &mut served {
                    Served::Pages(fetched) => fetched.caught.take(),
                    _ => None,
                };
                self.served = Some((served, self.sessions[&link].admitted.notary.link.traffic().round_trips));
                Event::Ended(link, Ending::Served { caught })
            }
        }
    }

    fn report(&self, notice: Notice) {
        let context = self.context;
        match &notice {
            Notice::Connecting => context.report(Progress::Connecting),
            Notice::Resting(cause) | Notice::Retrying(cause) => context.report(Progress::Retrying { cause }),
            Notice::Preparing(link) => self.sessions[link].admitted.report(context),
            Notice::Prepared => context.report(Progress::Prepared),
            Notice::Ready => context.report(Progress::Ready),
        }
    }
}
