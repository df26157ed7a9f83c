//! A second session, set up while the first one's notary is silent or slow.
//!
//! Leaving a notary can cost one of a login's few sessions, so it takes about a second of evidence. Setting up a
//! spare costs only work, so that starts sooner. A spare meets no server and begins no key exchange until the first
//! session has ended, and is dropped if the first notary recovers.
//!
//! The spare is also the test of the borrower's own link. If that is the slow part, the spare's dial or its
//! download is slow too, and the spare is dropped before it has taken much from the first session.

use std::{
    future::pending,
    pin::{Pin, pin},
    time::Duration,
};

use blindnotary_session::{Plan, borrower::Proposal};
use futures::{
    FutureExt,
    future::{MaybeDone, maybe_done},
};

use crate::{
    Error, Platform,
    choice::{Purpose, Search},
    context::Context,
    fleet::{
        Admitted, Fleet, HelloOutcome,
        notary::{Doubt, Notary},
        pulse::GLANCE,
    },
    platform::{meanwhile, output, race},
    session::Start,
};

/// For each spare that one session may get, how many times the usual evidence it takes.
const PATIENCE: [u32; 3] = [1, 2, 4];
/// The round trips from a set-up's end to a session's.
const ROUND_TRIPS_LEFT: u32 = 22;
/// How many times faster a spare must download. Two sessions that share one slow link differ by less.
const CLEARLY_FASTER: f64 = 3.0;

/// A spare, and how its set-up went.
pub type SetUp<'a, P> = (Admitted<P>, Result<Start<'a, P>, Error>);

/// A spare's set-up, as far as that has got.
pub type Spare<F> = Pin<Box<MaybeDone<F>>>;

/// What became of a doubt.
enum Verdict {
    /// The first session has ended by itself.
    Ended,
    /// The spare would finish sooner.
    Switch,
    DropSpare,
}

/// A session's notary, and where its spare would come from.
pub struct Cover<'a, 'b, P: Platform> {
    pub context: &'a Context<P>,
    pub fleet: &'a Fleet,
    pub notary: &'b Notary<P>,
    pub plan: Plan,
}

impl<'a, P: Platform> Cover<'a, '_, P> {
    /// Runs `session`, or gives it up for a faster spare. If it fails while a spare is under way, this also returns
    /// that. `set_up` must be [`set_up`].
    pub async fn run<T, F: Future<Output = SetUp<'a, P>>>(
        &self,
        session: impl Future<Output = Result<T, Error>>,
        set_up: impl Fn(Admitted<P>, Proposal, Doubt) -> F,
    ) -> (Result<T, Error>, Option<Spare<F>>) {
        let Self { context, fleet, notary, .. } = *self;
        let mut session = pin!(maybe_done(session));
        let minds_speed = || !context.memory.own_link_is_slow(context.platform.now());
        // A spare could take the notary that another fetch of the same request needs.
        for &patience in if fleet.has_siblings() { &[][..] } else { &PATIENCE } {
            let doubted = notary.falters(patience, minds_speed).map(Some);
            let doubt = race(session.as_mut().map(|()| None), doubted).await;
            let Some(doubt) = doubt.filter(|_| !notary.is_irreplaceable()) else { break };

            let mut recovers = pin!(notary.recovers(minds_speed));
            let needless = race(session.as_mut(), recovers.as_mut()).map(|()| None);
            let Some((other, proposal)) = race(needless, self.approach(doubt)).await else { continue };
            // A slow notary may only be busy, and then so may the fleet be.
            let hello = fleet.hello(context, other, proposal, doubt == Doubt::Slow);
            let HelloOutcome::Admitted(admitted) = race(meanwhile(session.as_mut()), hello).await else {
                continue;
            };

            let mut spare = Box::pin(maybe_done(set_up(admitted.0, admitted.1, doubt)));
            let first =
                race(session.as_mut().map(|()| Verdict::Ended), recovers.map(|()| Verdict::DropSpare));
            match race(first, self.compare(spare.as_mut(), doubt)).await {
                Verdict::Ended => return (output(session).await, Some(spare)),
                Verdict::Switch => return (Err(notary.outrun()), Some(spare)),
                Verdict::DropSpare => {}
            }
        }
        (output(session).await, None)
    }

    /// Dials another notary. A queue on the borrower's own link holds up that dial, and one on the first notary's doesn't.
    async fn approach(&self, doubt: Doubt) -> Option<(Notary<P>, Proposal)> {
        let Self { context, fleet, notary, plan } = *self;
        let mut search = Search::new(Purpose::Spare(&notary.name), Duration::ZERO);
        let (other, proposal) = fleet.approach(context, &mut search, plan).await.ok()?;
        let has_queued = other.region == notary.region && other.dial_time > notary.dial_time * 2 + GLANCE * 2;
        if doubt == Doubt::Slow && has_queued {
            context.memory.blame_own_link(context.platform.now());
            return None;
        }
        Some((other, proposal))
    }

    /// Runs the spare's set-up, and then waits until the spare promises to finish first.
    async fn compare(
        &self,
        mut spare: Pin<&mut MaybeDone<impl Future<Output = SetUp<'a, P>>>>,
        doubt: Doubt,
    ) -> Verdict {
        let platform = &*self.context.platform;
        let (began, before) = (platform.now(), self.notary.link.traffic().received);
        // The bytes a second since the spare was admitted, and how many seconds the rest would take at that rate.
        let forecast = |notary: &Notary<P>, before: u64| {
            let received = notary.link.traffic().received;
            let rate = (received - before).max(1) as f64 / (platform.now() - began).max(GLANCE).as_secs_f64();
            (rate, (self.plan.cost().traffic as u64).saturating_sub(received) as f64 / rate)
        };
        spare.as_mut().await;
        let other = match spare.output_mut() {
            Some((other, Ok(_))) => &other.notary,
            _ if doubt == Doubt::Slow => return Verdict::DropSpare,
            _ => return pending().await,
        };
        let (spares_rate, spares_download) = forecast(other, 0);
        let spare_needs = spares_download.max((other.dial_time / 2 * ROUND_TRIPS_LEFT).as_secs_f64());
        loop {
            let (rate, needs) = forecast(self.notary, before);
            if self.notary.is_far_behind() && spares_rate > rate * CLEARLY_FASTER && needs > spare_needs {
                break;
            }
            platform.sleep(GLANCE).await;
        }
        Verdict::Switch
    }
}

/// Runs a spare's set-up. One that is to replace a slow session gives up if it is slow itself.
pub async fn set_up<'a, P: Platform>(
    context: &'a Context<P>,
    fleet: &Fleet,
    spare: Admitted<P>,
    proposal: Proposal,
    doubt: Doubt,
) -> SetUp<'a, P> {
    let no_faster = async {
        if doubt != Doubt::Slow || spare.notary.falters(1, || true).await != Doubt::Slow {
            pending().await
        }
        context.memory.blame_own_link(context.platform.now());
        Err(spare.notary.outrun())
    };
    let start = race(spare.stand_by(context, proposal), no_faster).await;
    // At once, since the spare may be dropped and its error never seen.
    if let Err(error) = &start {
        fleet.ban_if_caught(&spare.notary.name, error);
        spare.notary.leave();
    }
    (spare, start)
}
