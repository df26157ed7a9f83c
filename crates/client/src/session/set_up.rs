//! The set-up: the part of a session that needs no server and no request.

use std::{
    future::{pending, poll_fn},
    pin::pin,
    time::Duration,
};

use blindnotary_decisions::Error;
use blindnotary_session::{Plan, borrower};
use blindnotary_transport::{
    Platform,
    platform::{output, race},
};
use futures::future::maybe_done;

use super::{
    gauge::{Course, Gauge},
    ready::Ready,
};
use crate::{
    context::Context,
    fleet::{Admitted, notary::Phase},
    progress::Progress,
    session::Order,
};

/// How far a session has got when it is given its request.
pub enum Start<'a, P: Platform> {
    Cold(borrower::Proposal),
    Prepared(Box<borrower::Prepared>),
    Ready(Box<Ready<'a, P>>),
}

impl<P: Platform> Start<'_, P> {
    pub fn plan(&self) -> Plan {
        match self {
            Self::Cold(proposal) => proposal.plan(),
            Self::Prepared(prepared) => prepared.plan(),
            Self::Ready(ready) => ready.plan(),
        }
    }

    /// Whether it can send this request now. `replaceable` says whether another session could follow its failure.
    pub fn suits(&mut self, order: &Order<'_>, replaceable: bool) -> bool {
        let fits = order
            .least()
            .is_ok_and(|least| blindnotary_tls::request::room_for(least) <= self.plan().request_capacity());
        match self {
            Self::Ready(ready) => fits && ready.suits(order, replaceable),
            _ => fits,
        }
    }
}

/// A session whose notary has what it needs to start on the bulk.
pub struct Begun {
    preparing: borrower::Preparing,
    at: Duration,
}

/// When the server is dialled.
pub enum Dialling {
    AfterSetUp(Box<borrower::Prepared>),
    BesideSetUp(Box<Begun>),
}

impl Dialling {
    pub fn notary_point(&self) -> &borrower::NotaryPoint {
        match self {
            Self::AfterSetUp(prepared) => prepared.notary_point(),
            Self::BesideSetUp(begun) => begun.preparing.notary_point(),
        }
    }
}

impl<P: Platform> Admitted<P> {
    /// Runs as much of the set-up as a cold start would before its key exchange, and reports nothing.
    pub async fn set_up_enough(
        &self,
        context: &Context<P>,
        proposal: borrower::Proposal,
    ) -> Result<borrower::Prepared, Error> {
        let (prepared, gauge) =
            self.finish_set_up(context, self.begin_set_up(context, proposal).await?).await?;
        self.download_ahead(context, prepared, gauge).await
    }

    /// Tells the caller that this is the session from now on.
    pub fn report(&self, context: &Context<P>) {
        context.report_in(self.id, Progress::Preparing { notary: &self.notary.name });
    }

    async fn begin_set_up(&self, context: &Context<P>, proposal: borrower::Proposal) -> Result<Begun, Error> {
        let preparing =
            self.notary.step(Phase::SETUP, proposal.prepare(&mut self.notary.link.clone(), self.id)).await?;
        Ok(Begun { preparing, at: context.platform.now() })
    }

    /// Leaves most of the bulk to travel with the handshake. The gauge says whether the link is too slow for that.
    async fn finish_set_up(
        &self,
        context: &Context<P>,
        begun: Begun,
    ) -> Result<(borrower::Prepared, Gauge), Error> {
        let notary = &self.notary;
        let (mut gauge, mut link) = (Gauge::default(), notary.link.clone());
        // Bytes may have piled up since the notary could start to send.
        gauge.note(begun.at, 0);
        let mut prepared = self.gauged(context, &mut gauge, begun.preparing.finish(&mut link)).await?;
        // More is on its way. With it a window may leave slow start, or the rest fit the patience of a new connection.
        let is_enough = |gauge: &Gauge, plan| gauge.course(plan, notary.round_trip) == Course::CarryOn;
        self.read_until(context, (&mut prepared, &mut gauge), is_enough).await?;
        Ok((prepared, gauge))
    }

    /// Reads the bulk that is on its way until it ends, or the `gauge` says that there `is_enough`.
    async fn read_until(
        &self,
        context: &Context<P>,
        (prepared, gauge): (&mut borrower::Prepared, &mut Gauge),
        is_enough: impl Fn(&Gauge, Plan) -> bool,
    ) -> Result<(), Error> {
        let mut link = self.notary.link.clone();
        let reading = async {
            while !is_enough(gauge, prepared.plan()) && prepared.read_on(&mut link).await? {
                gauge.note(context.platform.now(), link.traffic().received);
            }
            Ok(())
        };
        self.notary.step(Phase::SETUP, reading).await
    }

    fn course(&self, prepared: &borrower::Prepared, gauge: &Gauge) -> Course {
        gauge.course(prepared.plan(), self.notary.round_trip)
    }

    /// Runs a `step` of the set-up, and tells the `gauge` how its bytes come.
    async fn gauged<T>(
        &self,
        context: &Context<P>,
        gauge: &mut Gauge,
        step: impl Future<Output = Result<T, borrower::Failure>>,
    ) -> Result<T, Error> {
        let mut step = pin!(self.notary.step(Phase::SETUP, step));
        poll_fn(|waker| {
            let outcome = step.as_mut().poll(waker);
            gauge.note(context.platform.now(), self.notary.link.traffic().received);
            outcome
        })
        .await
    }

    /// Downloads as much as must come before the next dial.
    async fn download_ahead(
        &self,
        context: &Context<P>,
        prepared: borrower::Prepared,
        mut gauge: Gauge,
    ) -> Result<borrower::Prepared, Error> {
        if self.course(&prepared, &gauge) != Course::Download {
            return Ok(prepared);
        }
        let notary = &self.notary;
        let mut prepared = notary.step(Phase::SETUP, prepared.hasten(&mut notary.link.clone())).await?;
        let is_enough = |gauge: &Gauge, plan| gauge.may_dial(plan, notary.round_trip);
        self.read_until(context, (&mut prepared, &mut gauge), is_enough).await?;
        // The linear test is still too long, and a complete set-up folds it.
        if self.course(&prepared, &gauge) == Course::Download {
            self.complete(prepared).await
        } else {
            Ok(prepared)
        }
    }

    /// Moves the rest of the bulk now.
    pub async fn complete(&self, prepared: borrower::Prepared) -> Result<borrower::Prepared, Error> {
        self.notary.step(Phase::SETUP, prepared.complete(&mut self.notary.link.clone())).await
    }

    /// Runs as much of the set-up as must come before the server is dialled. That is its first flight.
    pub(super) async fn before_dialling(
        &self,
        context: &Context<P>,
        start: Start<'_, P>,
    ) -> Result<Dialling, Error> {
        let proposal = match start {
            Start::Cold(proposal) => proposal,
            Start::Prepared(prepared) => return Ok(Dialling::AfterSetUp(prepared)),
            Start::Ready(_) => unreachable!("a ready session has dialled its server"),
        };
        self.report(context);
        Ok(Dialling::BesideSetUp(self.begin_set_up(context, proposal).await?.into()))
    }

    /// Finishes the set-up while the server is greeted. If the link proves slow, this hangs up on the
    /// server, downloads what it must, and there is no greeting.
    pub(super) async fn beside_set_up<T>(
        &self,
        context: &Context<P>,
        begun: Begun,
        greeting: impl Future<Output = Result<T, Error>>,
    ) -> Result<(Option<T>, borrower::Prepared), Error> {
        let mut set_up = pin!(maybe_done(self.finish_set_up(context, begun)));
        let mut greeting = Box::pin(maybe_done(greeting));
        let fails = async {
            greeting.as_mut().await;
            if !matches!(greeting.as_mut().output_mut(), Some(Err(_))) {
                pending().await
            }
        };
        race(fails, set_up.as_mut()).await;
        let said = match set_up.as_mut().output_mut() {
            None => Some(output(greeting.as_mut()).await?),
            Some(Ok((prepared, gauge))) if self.course(prepared, gauge) == Course::CarryOn => {
                Some(self.notary.beside(Phase::HANDSHAKE, output(greeting.as_mut())).await?)
            }
            _ => None,
        };
        drop(greeting);
        let (prepared, gauge) = output(set_up).await?;
        Ok((said, self.download_ahead(context, prepared, gauge).await?))
    }
}
