//! One request, from the choice of a notary to its answer, through sessions that fail.

pub mod budget;
pub mod login;
mod order;
pub mod retry;
mod spare;
mod standby;

use std::future::{Pending, pending, ready};

use blindnotary_session::{Plan, borrower};
use blindnotary_tls::Terms;
use futures::{
    FutureExt,
    future::{Either, maybe_done},
};

use self::{
    budget::{Budget, Stage},
    retry::{Attempts, Setback},
    spare::{Cover, SetUp, Spare},
};
pub use self::{
    order::{Drafting, Order, has_short_secret},
    standby::Expected,
};
use crate::{
    context::Context,
    error::{Error, Kind, Party},
    fleet::{Admitted, Fleet},
    platform::{Platform, along_with, output},
    progress::Stats,
    server::response::Expectation,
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

    /// Runs a whole set-up.
    pub async fn prepare(&mut self, plan: Plan) -> Result<(Admitted<P>, borrower::Prepared), Error> {
        let Self { context, fleet, .. } = *self;
        loop {
            let (admitted, start) = match self.unused.take() {
                Some(spare) => spare,
                None => {
                    let (admitted, proposal) = fleet.admit(context, plan, ready(Ok(plan))).await?;
                    (admitted, Start::Cold(proposal))
                }
            };
            let cover = Cover { context, fleet, notary: &admitted.notary, plan };
            let set_up = |spare, proposal, doubt| spare::set_up(context, fleet, spare, proposal, doubt);
            let (outcome, spare) = Box::pin(cover.run(admitted.set_up(context, start), set_up)).await;
            match outcome {
                Ok(prepared) => return Ok((admitted, prepared)),
                Err(error) => self.failed(&admitted, Stage::SetUp, error, true)?,
            }
            self.adopt(admitted, spare).await?;
        }
    }

    /// Runs sessions until one is served, or no other may follow.
    pub async fn run(&mut self, order: &Order<'_>) -> Result<Served, Error> {
        let Self { context, fleet, .. } = *self;
        self.expectation = if order.is_shared() { Expectation::SHARED } else { Expectation::EAGER };
        if order.has_short_secret {
            self.attempts.budget().guard_short_secret();
        }
        loop {
            let permit = self.attempts.permit().await?;
            let stage = permit.view();
            let is_last = self.attempts.is_last_chance();
            self.unused.take_if(|(_, start)| !start.suits(order, order.repeatable && !is_last));
            let survey = context.surveys.terms(&*context.platform, order.target(context));
            let mut rehearsal = Box::pin(maybe_done(async {
                if order.marked().is_some() {
                    context.habits(order.target(context)).await;
                }
            }));
            let next = self.next_session(order, Box::pin(survey).shared());
            let (admitted, start, survey) = along_with(next, rehearsal.as_mut()).await?;
            let may_repeat = order.repeatable && self.attempts.may_repeat_for_free();
            let expectation = if may_repeat { self.expectation } else { self.expectation.last_resort() };
            let session =
                Session { context, fleet, admitted: &admitted, order, expectation, is_last, may_repeat };
            let cover = Cover { context, fleet, notary: &admitted.notary, plan: start.plan() };
            let set_up = |spare, proposal, doubt| spare::set_up(context, fleet, spare, proposal, doubt);
            // Boxed, or every future around this one would be as large, and be copied across the stack.
            let run = Box::pin(session.run(start, survey.clone(), permit));
            // Both go on beside the session, so that one whose mode is refused needs no second survey.
            let run = along_with(along_with(Box::pin(cover.run(run, set_up)), survey), rehearsal);
            let (outcome, spare) = run.await;
            if stage.get() >= Stage::Sent && !order.repeatable {
                self.attempts.delivered(&order.methods[0]);
            }

            let error = match outcome {
                Ok(Outcome::Served(served)) => {
                    self.round_trips = admitted.notary.link.traffic().round_trips;
                    admitted.claim.keep();
                    return Ok(served);
                }
                Ok(Outcome::OtherMode) if self.misfits < MAX_MISFITS => {
                    self.misfits += 1;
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

    /// The unused session if it suits the server, or else a new one. With it comes what is left of the `survey`.
    async fn next_session<S: Future<Output = Result<Terms, Error>> + Clone>(
        &mut self,
        order: &Order<'_>,
        survey: S,
    ) -> Result<(Admitted<P>, Start<'a, P>, Either<Pending<S::Output>, S>), Error> {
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
            return Ok((admitted, start, Either::Left(pending())));
        }
        let may_mark = context.known_habits(target).is_none_or(|habits| habits.marker_answer().is_some());
        let capacity = order.record.len().max(if may_mark { marked } else { 0 });
        let (admitted, proposal) = fleet.admit_for(context, target, capacity, survey.clone()).await?;
        Ok((admitted, Start::Cold(proposal), Either::Right(survey)))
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
        let setback = self.attempts.failed(setback, repeatable)?;
        self.fleet.learn_from(self.context, &session.notary, setback);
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
            ..Stats::default()
        }
    }
}
