//! The set-up: the part of a session that needs no server and no request.

use std::{
    future::{pending, poll_fn},
    pin::pin,
    task::Poll,
    time::Duration,
};

use blindnotary_decisions::Error;
use blindnotary_session::{Plan, borrower};
use blindnotary_transport::{
    Platform,
    platform::{along_with, on_heap, output, race, within},
    server::{Greeting, Said, Server},
};
use futures::future::maybe_done;

use super::{
    gauge::{Course, Gauge},
    patience::{self, LONGEST_TRIAL},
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

/// A server's answer to a session's hello, with the values that the hello was made from.
pub type Answered<'a, P> = Said<(Server<'a, P>, Greeting, borrower::ClientValues)>;

/// What is to be done about the server once the set-up has gone far enough.
pub enum Sequel<'a, P: Platform> {
    /// It has been greeted, and can wait for the rest.
    Greeted(Box<Answered<'a, P>>),
    /// It is dialled now, and the rest is brief enough for any server.
    Dial,
    /// It is dialled now, and has been seen to wait long enough in the middle of a handshake.
    DialPatient,
}

/// Keeps a trial of the server's `patience` going, and never ends.
fn looks_at(patience: &mut impl FnMut() -> Duration) -> impl Future<Output = ()> {
    poll_fn(|_| {
        patience();
        Poll::Pending
    })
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
        Ok(self.download_ahead(context, prepared, gauge, Duration::default).await?.1)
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
        let is_enough = |gauge: &Gauge, prepared: &mut _| self.course(prepared, gauge) == Course::CarryOn;
        self.read_until(context, (&mut prepared, &mut gauge), is_enough).await?;
        Ok((prepared, gauge))
    }

    /// Reads the bulk that is on its way until it ends, or the `gauge` says that there `is_enough`.
    async fn read_until(
        &self,
        context: &Context<P>,
        (prepared, gauge): (&mut borrower::Prepared, &mut Gauge),
        mut is_enough: impl FnMut(&Gauge, &mut borrower::Prepared) -> bool,
    ) -> Result<(), Error> {
        let mut link = self.notary.link.clone();
        let reading = async {
            while !is_enough(gauge, prepared) && prepared.read_on(&mut link).await? {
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

    /// Downloads as much as must come before the next dial, for a server that has shown this `patience`.
    async fn download_ahead<'a>(
        &self,
        context: &Context<P>,
        prepared: borrower::Prepared,
        mut gauge: Gauge,
        mut patience: impl FnMut() -> Duration,
    ) -> Result<(Sequel<'a, P>, borrower::Prepared), Error> {
        if self.course(&prepared, &gauge) != Course::Download {
            return Ok((Sequel::Dial, prepared));
        }
        let notary = &self.notary;
        // That can take megabytes, and so outlast the trial.
        let looks = looks_at(&mut patience);
        let mut prepared =
            along_with(self.gauged(context, &mut gauge, prepared.hasten(&mut notary.link.clone())), looks)
                .await?;
        let (mut is_patient, mut must_fold) = (false, false);
        let is_enough = |gauge: &Gauge, prepared: &mut borrower::Prepared| {
            let (plan, shown) = (prepared.plan(), patience());
            is_patient = gauge.fits(plan, notary.round_trip, shown);
            must_fold = gauge.must_fold(plan, notary.round_trip, prepared.bulk_left() as u64, shown);
            must_fold || gauge.may_dial(plan, notary.round_trip, shown)
        };
        self.read_until(context, (&mut prepared, &mut gauge), is_enough).await?;
        drop(patience);
        let sequel = if is_patient { Sequel::DialPatient } else { Sequel::Dial };
        Ok((sequel, if must_fold { self.complete(prepared).await? } else { prepared }))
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

    /// Finishes the set-up while the server is greeted. If the link proves slow, this hangs up on the server, and
    /// downloads what it must. If it `tries_patience`, it hangs up only afterwards.
    pub(super) async fn beside_set_up<'a>(
        &self,
        context: &Context<P>,
        begun: Begun,
        greeting: impl Future<Output = Result<Answered<'a, P>, Error>>,
        tries_patience: bool,
    ) -> Result<(Sequel<'a, P>, borrower::Prepared), Error> {
        let mut set_up = pin!(maybe_done(self.finish_set_up(context, begun)));
        let mut greeting = Box::pin(maybe_done(greeting));
        let fails = async {
            greeting.as_mut().await;
            if !matches!(greeting.as_mut().output_mut(), Some(Err(_))) {
                pending().await
            }
        };
        // A notary whose link is full may keep the set-up waiting for longer than a server should be.
        let is_late = within(&*context.platform, LONGEST_TRIAL, race(fails, set_up.as_mut())).await.is_none();
        let said = match set_up.as_mut().output_mut() {
            None if !is_late => Some(output(greeting.as_mut()).await?),
            Some(Ok((prepared, gauge))) if self.course(prepared, gauge) == Course::CarryOn => {
                Some(self.notary.beside(Phase::DIAL, output(greeting.as_mut())).await?)
            }
            _ => None,
        };
        if let Some(said) = said {
            return Ok((Sequel::Greeted(said.into()), output(set_up).await?.0));
        }
        let greeting = tries_patience.then_some(greeting);
        let mut patience =
            patience::try_out(async move { Some(output(greeting?.as_mut()).await.ok()?.ok()?.0) });
        let (prepared, gauge) = along_with(output(set_up), looks_at(&mut patience)).await?;
        on_heap(|| self.download_ahead(context, prepared, gauge, patience)).await
    }
}
