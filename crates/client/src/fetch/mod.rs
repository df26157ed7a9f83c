//! One request, from the choice of a notary to its answer, through sessions that fail.

pub mod budget;
pub mod effects;
pub mod login;
mod order;
pub mod retry;
pub mod secrets;
mod spare;
mod standby;

use std::{
    future::{pending, ready},
    sync::Arc,
    time::Duration,
};

use blindnotary_session::{Plan, borrower};
use blindnotary_tls::Terms;
use futures::{FutureExt, future::maybe_done};

use self::{
    budget::{Budget, Permit, Stage},
    retry::{Attempts, Setback},
    spare::{Cover, SetUp, Spare},
};
pub use self::{
    order::{Drafting, Order},
    standby::Expected,
};
use crate::{
    context::Context,
    error::{Error, Kind, Party},
    fleet::{Admitted, Fleet},
    platform::{Platform, along_with, output, race},
    progress::{Progress, Stats},
    server::{relay::RelayWatch, response::Expectation},
    session::{Outcome, Served, Session, Start},
};

/// Sessions that one fetch may leave because they were set up for another mode than the server's.
const MAX_MISFITS: u32 = 3;

/// A session that needn't be asked for, since it was prepared or was a spare.
pub type Unused<'a, P> = (Admitted<P>, Start<'a, P>);

/// Its errors must pass through [`Attempts::conclude`] before a caller sees them.
pub struct Fetch<'a, P: Platform> {
    pub context: &'a Context<P>,
    pub fleet: &'a Fleet,
    pub attempts: Attempts,
    pub unused: Option<Unused<'a, P>>,
    expectation: Expectation,
    round_trips: u32,
    misfits: u32,
}

impl<'a, P: Platform> Fetch<'a, P> {
    /// For a request whose login isn't known until [`take_login`](Self::take_login).
    pub fn new(context: &'a Context<P>, fleet: &'a Fleet) -> Self {
        let attempts = Attempts::new(Budget::default(), false);
        Self {
            context,
            fleet,
            attempts,
            unused: None,
            expectation: Expectation::EAGER,
            round_trips: 0,
            misfits: 0,
        }
    }

    /// Goes on with the login's own attempts, which take in those made before it was known.
    pub fn take_login(&mut self, attempts: Attempts) {
        let so_far = std::mem::replace(&mut self.attempts, attempts);
        self.attempts.absorb(so_far);
    }

    /// Runs a whole set-up, and waits for room as long as `patience`. Once it is `stopped`, it does nothing that
    /// a cold start wouldn't: it looks for no notary, and leaves the bulk to travel with the handshake.
    pub async fn prepare(
        &mut self,
        plan: Plan,
        patience: Duration,
        stopped: impl Future<Output = ()> + Clone,
    ) -> Result<Option<(Admitted<P>, borrower::Prepared)>, Error> {
        let Self { context, fleet, .. } = *self;
        loop {
            let (admitted, start) = match self.unused.take() {
                Some(spare) => spare,
                None => {
                    let admitted = fleet.admit(context, patience, plan, ready(Ok(plan))).map(Some);
                    let Some(admitted) = race(stopped.clone().map(|()| None), admitted).await else {
                        return Ok(None);
                    };
                    admitted.map(|(admitted, proposal)| (admitted, Start::Cold(proposal)))?
                }
            };
            let prepare = async {
                let start = match start {
                    Start::Cold(proposal) => {
                        admitted.report(context);
                        admitted.stand_by(context, proposal).await?
                    }
                    start => start,
                };
                match (start, stopped.clone().now_or_never()) {
                    (Start::Prepared(prepared), Some(())) => Ok(*prepared),
                    (start, _) => admitted.set_up(context, start).await,
                }
            };
            let cover =
                Cover { context, fleet, notary: &admitted.notary, relay: &RelayWatch::default(), plan };
            let set_up = |spare, proposal, doubt| spare::set_up(context, fleet, spare, proposal, doubt);
            let (outcome, spare) = Box::pin(cover.run(prepare, set_up)).await;
            match outcome {
                Ok(prepared) => return Ok(Some((admitted, prepared))),
                Err(error) => self.failed(&admitted, Stage::SetUp, error, true)?,
            }
            self.adopt(admitted, spare).await?;
        }
    }

    /// Runs sessions until one is served, or no other may follow.
    pub async fn run(&mut self, order: &Order<'_>) -> Result<Served, Error> {
        let Self { context, fleet, .. } = *self;
        self.expectation = if order.is_shared() { Expectation::SHARED } else { Expectation::EAGER };
        self.attempts.hides(order.secrets);
        let (platform, target) = (&*context.platform, order.target(context));
        let mut unfinished_survey = None;
        loop {
            let permit = self.permit().await?;
            let stage = permit.view();
            let is_last = self.attempts.is_last_chance();
            self.unused.take_if(|(admitted, start)| {
                admitted.check_standing(context).is_err() || !start.suits(order, order.repeatable && !is_last)
            });
            let new_survey = || Box::pin(context.surveys.terms(platform, target)).shared();
            let survey = unfinished_survey.take().unwrap_or_else(new_survey);
            let rehearsal = async {
                if order.marked().is_some() {
                    context.habits(target).await;
                }
            };
            let mut rehearsal = Box::pin(maybe_done(rehearsal));
            let next = Box::pin(self.next_session(order, survey.clone()));
            let (admitted, start) = along_with(next, rehearsal.as_mut()).await?;
            let may_be_excused = self.attempts.may_repeat_for_free();
            let expectation = match (order.repeatable, may_be_excused) {
                (false, _) => order.only_chance(),
                (true, false) => self.expectation.last_resort(),
                (true, true) => self.expectation,
            };
            let relay = &Arc::default();
            let session = Session {
                context,
                fleet,
                admitted: &admitted,
                relay,
                order,
                expectation,
                is_last,
                may_be_excused,
            };
            let cover = Cover { context, fleet, notary: &admitted.notary, relay, plan: start.plan() };
            let set_up = |spare, proposal, doubt| spare::set_up(context, fleet, spare, proposal, doubt);
            let guess = matches!(start, Start::Cold(_)).then(|| start.plan().mode());
            // A wrong guess is left at the server's first refusal, so that its download doesn't hold up the survey.
            let misfit = async {
                if let Some(mode) = guess {
                    along_with(context.surveys.rules_out(target, mode), survey.clone()).await;
                    if stage.get() == Stage::SetUp {
                        return Ok(Outcome::OtherMode);
                    }
                }
                pending().await
            };
            // Boxed, or every future around this one would be as large, and be copied across the stack.
            let run = race(Box::pin(session.run(start, permit)), misfit);
            let run = along_with(Box::pin(cover.run(run, set_up)), rehearsal);
            let (outcome, spare) = run.await;
            if stage.get() >= Stage::Sent && !order.repeatable {
                self.attempts.delivered(&order.methods[0]);
            }

            let error = match outcome {
                Ok(Outcome::Served(mut served)) => {
                    if let Served::Pages(fetched) = &mut served
                        && let Some(error) = fetched.caught.take()
                    {
                        fleet.ban_if_caught(context, &admitted.notary.name, &error);
                        self.attempts.caught(error);
                    }
                    self.round_trips = admitted.notary.link.traffic().round_trips;
                    admitted.claim.keep();
                    return Ok(served);
                }
                Ok(Outcome::OtherMode) if self.misfits < MAX_MISFITS => {
                    self.misfits += 1;
                    unfinished_survey = Some(survey.clone()).filter(|survey| survey.peek().is_none());
                    admitted.notary.leave();
                    continue;
                }
                Ok(Outcome::OtherMode) => Error::from(blindnotary_tls::Error::OtherGroup),
                Ok(Outcome::TooEarly(expectation)) => {
                    self.expectation = expectation;
                    Error::new(Kind::Paused, Party::Server, "the server paused in the middle of the page")
                }
                Ok(Outcome::Unshared(why)) => {
                    self.failed(
                        &admitted,
                        stage.get(),
                        Error::new(Kind::Unshared, Party::Server, why),
                        true,
                    )?;
                    return Ok(Served::Apart);
                }
                Err(error) => error,
            };
            self.failed(&admitted, stage.get(), error, order.repeatable)?;
            self.adopt(admitted, spare).await?;
        }
    }

    /// Waits until the login may risk another session. A ready one that lapses meanwhile is dropped.
    async fn permit(&mut self) -> Result<Permit, Error> {
        let Self { attempts, unused, .. } = self;
        let lapses = async {
            if let Some((_, Start::Ready(ready))) = unused {
                ready.lapses(true).await;
                *unused = None;
            }
        };
        along_with(attempts.permit(), lapses).await
    }

    /// The unused session if it suits the server, or else a new one.
    async fn next_session(
        &mut self,
        order: &Order<'_>,
        survey: impl Future<Output = Result<Terms, Error>> + Clone,
    ) -> Result<Unused<'a, P>, Error> {
        let Self { context, fleet, .. } = *self;
        let target = order.target(context);
        let fits = |start: &Start<'_, P>| {
            context.surveys.known(target).is_none_or(|terms| terms.mode == start.plan().mode())
        };
        let marked = order.marked().map_or(0, <[_]>::len);
        // Another set-up takes far less than the silence that the marker saves.
        if self.unused.as_ref().is_some_and(|(_, start)| start.plan().request_capacity() < marked)
            && context.habits(target).await.marker_answer().is_some()
        {
            self.unused = None;
        }
        if let Some((admitted, start)) = self.unused.take().filter(|(_, start)| fits(start)) {
            // Its own hello will tell as soon as a survey would.
            return Ok((admitted, start));
        }
        let may_mark = context.known_habits(target).is_none_or(|habits| habits.marker_answer().is_some());
        let capacity = order.record.len().max(if may_mark { marked } else { 0 });
        let (admitted, proposal) = fleet.admit_for(context, target, capacity, survey).await?;
        Ok((admitted, Start::Cold(proposal)))
    }

    /// Leaves a failed session, and makes its spare the next one, if it has one whose set-up succeeds.
    async fn adopt(
        &mut self,
        failed: Admitted<P>,
        spare: Option<Spare<impl Future<Output = SetUp<'a, P>>>>,
    ) -> Result<(), Error> {
        let Some(mut spare) = spare else { return Ok(()) };
        failed.notary.leave();
        // At once, so that its download leaves the link to the spare.
        drop(failed);
        let (spare, start) = output(spare.as_mut()).await;
        spare.report(self.context);
        match start {
            Ok(start) => self.unused = Some((spare, start)),
            Err(error) => self.failed(&spare, Stage::SetUp, error, true)?,
        }
        Ok(())
    }

    fn failed(
        &mut self,
        session: &Admitted<P>,
        stage: Stage,
        error: Error,
        repeatable: bool,
    ) -> Result<(), Error> {
        let setback = Setback { stage, error };
        self.fleet.learn_from(self.context, &session.notary, &setback);
        let setback = self.attempts.failed(setback, repeatable)?;
        self.context.idle_work.restart();
        self.context.report(Progress::Retrying { cause: &setback.error });
        Ok(())
    }

    /// What its sessions have cost.
    pub fn stats(&self) -> Stats {
        let (bytes_up, bytes_down) = self.fleet.meter.totals();
        let setbacks: Vec<_> = self.attempts.errors().cloned().collect();
        Stats {
            attempts: 1 + setbacks.len() as u32,
            setbacks,
            sessions_lost: self.attempts.sessions_lost(),
            refusals: self.fleet.refusals(),
            round_trips: self.round_trips,
            bytes_up,
            bytes_down,
            effects: self.attempts.effects(),
            ..Stats::default()
        }
    }
}
