//! Doing the [`Work`] that the machine asks of an admitted session.

use std::{
    future::pending,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use blindnotary_decisions::{
    Error, Party,
    login::budget::{Permit, Stage},
    machine::{Health, Stakes, Work},
};
use blindnotary_transport::{
    Platform,
    platform::{on_heap, race},
    server::relay::RelayWatch,
};
use futures::{FutureExt, lock};

use super::goal::Goal;
use crate::{
    context::Context,
    fleet::{Admitted, Fleet},
    session::{Early, Handshake, Order, Outcome, Session, Start},
};

/// An admitted session, as far as it has got.
pub struct Held<'a, P: Platform> {
    pub admitted: Admitted<P>,
    /// Work that can't be resumed takes this out, so a session that was cancelled never goes on.
    pub start: lock::Mutex<Option<Start<'a, P>>>,
    pub relay: Arc<RelayWatch>,
    early: Arc<Early<P>>,
}

/// What came of some work, if no party failed.
pub enum Worked {
    Done,
    Lapsed,
    Ran(Outcome),
}

impl<'a, P: Platform> Held<'a, P> {
    pub fn new(admitted: Admitted<P>, start: Start<'a, P>, early: Arc<Early<P>>) -> Arc<Self> {
        Arc::new(Self { admitted, start: Some(start).into(), relay: Arc::default(), early })
    }

    /// Answers the notary's heartbeats, if no work does. That is so for a spare that is set up.
    pub fn show_life(&self) {
        if self.start.try_lock().is_some() {
            self.admitted.notary.link.watch().now_or_never();
        }
    }

    pub fn health(&self) -> Health {
        Health { relay_unheard: self.relay.unheard(), ..self.admitted.notary.health() }
    }

    pub async fn work(
        &self,
        context: &'a Context<P>,
        fleet: &Fleet,
        goal: &Goal<'_>,
        work: Work,
    ) -> Result<Worked, Error> {
        const IS_LIVE: &str = "a session that has failed gets no more work";
        let admitted = &self.admitted;
        let mut slot = self.start.lock().await;
        let next = match work {
            Work::Hold { is_replaceable } => {
                match slot.as_mut().expect(IS_LIVE) {
                    Start::Ready(ready) => {
                        let crowd = context.surveys.crowd(goal.target(context));
                        race(admitted.notary.lost(), race(ready.lapses(is_replaceable), crowd.is_blocked()))
                            .await
                    }
                    _ => admitted.notary.lost().await,
                }
                None
            }
            work => match (work, slot.take().expect(IS_LIVE)) {
                (Work::SetUp, Start::Cold(proposal)) => {
                    Some(Start::Prepared(on_heap(|| admitted.set_up_enough(context, proposal)).await?.into()))
                }
                (Work::Complete, Start::Prepared(prepared)) => {
                    let prepared = on_heap(|| admitted.complete(*prepared)).await?;
                    fleet.download.ends();
                    Some(Start::Prepared(prepared.into()))
                }
                (Work::Complete, ready @ Start::Ready(_)) => Some(ready),
                (Work::Handshake(permit), Start::Prepared(prepared)) => {
                    let handshake = Handshake {
                        context,
                        admitted,
                        target: goal.target(context),
                        early: None,
                        extent: blindnotary_session::Extent::Later,
                        tries_patience: false,
                    };
                    let ready = on_heap(|| handshake.make_ready(*prepared, permit)).await?;
                    ready.map(|ready| Start::Ready(ready.into()))
                }
                (Work::Inspect { is_replaceable }, mut start) => {
                    self.suits(context, goal.order(), &mut start, is_replaceable).await.then_some(start)
                }
                (Work::Run(permit, stakes), start) => {
                    return self.run((context, fleet, goal), start, permit, stakes).await.map(Worked::Ran);
                }
                _ => unreachable!("a session's work comes in order"),
            },
        };
        *slot = next;
        Ok(if slot.is_some() { Worked::Done } else { Worked::Lapsed })
    }

    /// Whether the session can send this order. With no word on the server's mode, its own hello will tell as soon
    /// as a survey would.
    async fn suits(
        &self,
        context: &Context<P>,
        order: &Order<'_>,
        start: &mut Start<'a, P>,
        is_replaceable: bool,
    ) -> bool {
        if self.admitted.check_standing(context).is_err() || !start.suits(order, is_replaceable) {
            return false;
        }
        let (plan, target) = (start.plan(), order.target(context));
        // Another set-up takes far less than the silence that the marker saves.
        let lacks_room = order.plan(plan.mode(), true).is_ok_and(|wanted| {
            plan.request_capacity() < wanted.request_capacity()
                || (wanted.can_hold_back() && !plan.can_hold_back())
        });
        if lacks_room
            && order.marked().is_some()
            && self.admitted.notary.showing_life(order.habits(context)).await.marker_answer().is_some()
        {
            return false;
        }
        context.surveys.known(target).is_none_or(|terms| terms.mode == plan.mode())
    }

    async fn run(
        &self,
        (context, fleet, goal): (&'a Context<P>, &Fleet, &Goal<'_>),
        start: Start<'a, P>,
        permit: Permit,
        Stakes { expectation, is_last, may_be_excused }: Stakes,
    ) -> Result<Outcome, Error> {
        let Goal::Fetch { order, lookups, was_late } = goal else {
            unreachable!("only a fetch runs a session")
        };
        let Self { admitted, relay, .. } = self;
        let session = Session {
            context,
            fleet,
            lookups,
            early: &self.early,
            admitted,
            relay,
            order,
            expectation,
            is_last,
            may_be_excused,
        };
        let stage = permit.view();
        let guess = matches!(start, Start::Cold(_)).then(|| start.plan().mode());
        // A wrong guess is left at the server's first refusal, so that its download doesn't hold up the survey.
        let misfit = async {
            if let Some(mode) = guess {
                context.surveys.rules_out(order.target(context), mode).await;
                if stage.get() == Stage::SetUp {
                    return Ok(Outcome::OtherMode);
                }
            }
            pending().await
        };
        // Boxed, or every future around this one would be as large, and be copied across the stack.
        let outcome = race(on_heap(|| session.run(start, permit)), misfit).await;
        let is_late = |it: &Error| it.party() == Party::Notary && matches!(it.kind(), "deadline" | "timeout");
        was_late.fetch_or(stage.get() == Stage::Exposed && outcome.as_ref().is_err_and(is_late), Relaxed);
        outcome
    }
}
