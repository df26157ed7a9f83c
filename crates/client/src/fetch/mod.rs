//! Getting one request answered: the [`Machine`] decides, and the driver carries that out on a platform.

mod driver;
mod goal;
mod job;
mod work;

use std::{sync::Arc, time::Duration};

use blindnotary_decisions::{
    Error,
    login::{retry::Attempts, signal::AwaitedLogin},
    machine::{Event, Link, Machine, Roster},
};
use blindnotary_session::{Plan, borrower};
use blindnotary_tls::record::MAX_PLAINTEXT;
use blindnotary_transport::{
    Platform,
    platform::{along_with, on_heap},
    request::MAX_REQUEST,
    server::habits::marker_room,
};
use futures::{FutureExt, StreamExt, channel::mpsc, stream, try_join};

pub use self::goal::Expected;
use self::{
    driver::{Driver, Sessions},
    goal::Goal,
    job::Done,
    work::Held,
};
use crate::session::Order;
use crate::{
    context::Context,
    fleet::{Admitted, Fleet},
    progress::Stats,
    session::{Served, Start},
};

/// Its errors must pass through [`Attempts::conclude`] before a caller sees them.
pub struct Fetch<'a, P: Platform> {
    pub context: &'a Context<P>,
    pub fleet: Fleet,
    machine: Machine,
    /// Between tasks, at most the session that the next one starts with.
    sessions: Sessions<'a, P>,
    round_trips: u32,
}

/// A session whose set-up is done, waiting for its request. Dropping it frees the notary.
pub struct Prepared<P: Platform> {
    fleet: Fleet,
    machine: Machine,
    /// There is none if the fleet had no room to spare.
    session: Option<(Link, Admitted<P>, Box<borrower::Prepared>)>,
}

impl<'a, P: Platform> Fetch<'a, P> {
    /// For a request whose login isn't known until [`take_login`](Self::take_login).
    pub fn new(context: &'a Context<P>, (fleet, roster): (Fleet, Roster)) -> Self {
        Self { context, fleet, machine: Machine::new(roster), sessions: Sessions::new(), round_trips: 0 }
    }

    /// Goes on from [`prepare`](Self::prepare), now that the login has ended.
    pub fn resume(context: &'a Context<P>, Prepared { fleet, mut machine, session }: Prepared<P>) -> Self {
        machine.end_login(context.platform.now());
        let session = session.map(|(link, admitted, state)| {
            (link, Held::new(admitted, Start::Prepared(state), Arc::default()))
        });
        Self { context, fleet, machine, sessions: Sessions::from_iter(session), round_trips: 0 }
    }

    pub fn attempts(&mut self) -> &mut Attempts {
        self.machine.attempts()
    }

    /// Goes on with the login's own attempts, which take in those made before it was known.
    pub fn take_login(&mut self, attempts: Attempts) {
        let so_far = std::mem::replace(self.attempts(), attempts);
        self.attempts().absorb(so_far);
    }

    /// Runs a whole set-up, if the fleet has room to spare within `patience`.
    pub async fn prepare(mut self, plan: Plan, patience: Duration) -> Result<Prepared<P>, Error> {
        self.machine.prepare(self.context.platform.now(), plan, patience);
        match self.drive(&Goal::Prepare, stream::empty()).await {
            Err(error) if !error.is_refusal() => return Err(self.attempts().conclude(error)),
            _ => {}
        }
        let session = self.sessions.pop_first().and_then(|(link, held)| {
            let Held { admitted, start, .. } = Arc::into_inner(held)?;
            let Start::Prepared(state) = start.into_inner()? else { return None };
            Some((link, admitted, state))
        });
        Ok(Prepared { fleet: self.fleet, machine: self.machine, session })
    }

    /// Waits for `cue`, and meanwhile keeps a session for [`run`](Self::run) to start with. An error from `cue`
    /// calls the request off. This itself fails only where waiting can't help, and never once the login is
    /// [at stake](AwaitedLogin::is_at_stake).
    pub async fn stand_by<T, E>(
        &mut self,
        mut expected: Expected<'_>,
        login: &AwaitedLogin<'_>,
        cue: impl Future<Output = Result<T, E>>,
    ) -> Result<Result<T, E>, Error> {
        let context = self.context;
        let is_ahead = login.arrival().now_or_never().is_none();
        self.machine.stand_by(context.platform.now(), is_ahead, expected.repeatable);

        let (sender, news) = mpsc::unbounded();
        let tell = |event| drop(sender.unbounded_send(event));
        let waiting = async {
            let cued = along_with(cue, login.arrival().map(|()| tell(Event::LoginEnded))).await;
            tell(Event::LoginEnded);
            tell(if cued.is_ok() { Event::Cued } else { Event::CalledOff });
            Ok(cued)
        };
        // A request that gets one session may need the marker, and one in two records does.
        if !expected.repeatable || expected.capacity > MAX_PLAINTEXT {
            expected.capacity += marker_room(&expected.target.authority());
        }
        expected.capacity = expected.capacity.min(MAX_REQUEST);
        let goal = Goal::StandBy { expected, login, heeded: 0.into() };
        let keeping = self.drive(&goal, news.map(Done::Event));
        try_join!(waiting, keeping).map(|(cued, _)| cued)
    }

    /// Runs sessions until one is served, or no other may follow.
    pub async fn run(&mut self, order: &Order<'_>) -> Result<Served, Error> {
        let served = on_heap(|| self.run_with(order, self.context.retry_for)).await;
        // Once another of the proof's requests is spent, room is worth waiting for as long as it could be of use.
        let left = order.minute.and_then(|(minute, _)| minute.left(self.context.platform.now()));
        match left.filter(|_| served.as_ref().is_err_and(Error::is_refusal)) {
            Some(left) => on_heap(|| self.run_with(order, left)).await,
            None => served,
        }
    }

    /// Waits for room as long as `patience`.
    async fn run_with(&mut self, order: &Order<'_>, patience: Duration) -> Result<Served, Error> {
        self.machine.fetch(self.context.platform.now(), order.demand(patience));
        let (lookups, wanted) = mpsc::unbounded();
        let goal = Goal::Fetch { order, lookups, was_late: false.into() };
        let hastening =
            stream::iter(order.minute.map(|(minute, _)| minute.hastening(self.context))).flatten();
        let hastening = hastening.map(|()| Done::Event(Event::Hasten));
        let mut served =
            self.drive(&goal, stream::select(wanted.map(Done::Wanted), Box::pin(hastening))).await?;
        if let Some(Served::Pages(fetched)) = &mut served {
            let Context { platform, surveys, .. } = self.context;
            for answer in &mut fetched.answers {
                order.target(self.context).diagnose(&**platform, surveys, &order.record, answer).await;
            }
        }
        Ok(served.unwrap_or(Served::Apart))
    }

    async fn drive(
        &mut self,
        goal: &Goal<'_>,
        news: impl stream::Stream<Item = Done<P>> + Unpin,
    ) -> Result<Option<Served>, Error> {
        let driver = Driver::new(self.context, &self.fleet, goal, &mut self.sessions);
        let Some((served, round_trips)) = driver.run(&mut self.machine, news).await? else { return Ok(None) };
        self.round_trips = round_trips;
        Ok(Some(served))
    }

    /// What its sessions have cost.
    pub fn stats(&mut self) -> Stats {
        let (bytes_up, bytes_down) = self.fleet.download.meter.totals();
        let setbacks: Vec<_> = self.attempts().errors().cloned().collect();
        Stats {
            attempts: 1 + setbacks.len() as u32,
            setbacks,
            sessions_lost: self.attempts().sessions_lost(),
            refusals: self.machine.refusals(),
            round_trips: self.round_trips,
            bytes_up,
            bytes_down,
            effects: self.attempts().effects(),
            ..Stats::default()
        }
    }
}
