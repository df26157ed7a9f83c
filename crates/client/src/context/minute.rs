//! Keeping a template's pages within their minute on a weak link, and knowing when its proof can no longer be made.
//!
//! Only two sessions of a login run at once, so the others would download their set-ups after the first pages were
//! fetched. If the link is too weak for that, the first pages wait, and the other sessions are set up ahead of their turn.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use blindnotary_decisions::watched::Watched;
use blindnotary_proof::WINDOW_MS;
use blindnotary_session::Plan;
use blindnotary_transport::{Platform, platform::meter::Meter};
use futures::{Stream, StreamExt, future::ready, stream};
use parking_lot::Mutex;

use super::Context;

/// The most of the minute that set-ups may take. The rest is for handshakes and for the server.
const FOR_SET_UPS: Duration = Duration::from_secs(20);
/// How long the link may be idle before the sessions that aren't set up are taken to be waiting for something else.
const STALLED: Duration = Duration::from_secs(10);
/// How often the link is looked at.
const LOOK: Duration = Duration::from_millis(250);
/// The bytes in one look that show a link to be in use: half of what the slowest link that a notary serves brings.
const IN_USE: u64 = 4 << 10;
/// The most idle time that one look counts. Any more was a pause of this process, in which nothing was read.
const LATE_LOOK: Duration = Duration::from_secs(1);

/// What one fetch has downloaded.
#[derive(Default)]
pub struct Download {
    pub meter: Arc<Meter>,
    /// How far its latest session has got.
    progress: Mutex<Progress>,
}

#[derive(Clone, Copy)]
enum Progress {
    /// It was admitted when the meter showed this.
    Since(u64),
    Complete,
}

impl Default for Progress {
    fn default() -> Self {
        Self::Since(0)
    }
}

impl Download {
    /// The fetch has a new session, or has lost its last and needs a whole one again.
    pub fn begins(&self) {
        *self.progress.lock() = Progress::Since(self.meter.totals().1);
    }

    /// That session's set-up is complete.
    pub fn ends(&self) {
        *self.progress.lock() = Progress::Complete;
    }

    /// The bytes that are left, of a session that needs so many in `all`.
    fn left(&self, all: u64) -> u64 {
        match *self.progress.lock() {
            Progress::Since(before) => all.saturating_sub(self.meter.totals().1 - before),
            Progress::Complete => 0,
        }
    }
}

/// What one proof's sessions have yet to download, and how fast the link has been.
#[derive(Default)]
pub struct Minute(Watched<State>);

#[derive(Default)]
struct State {
    downloads: Vec<Weak<Download>>,
    /// When the link was last looked at, and the bytes that had come by then.
    looked: Option<(Duration, u64)>,
    /// The time in which the link was in use, and the bytes that came in it.
    busy: (Duration, u64),
    /// For how long it hasn't been.
    idle: Duration,
    /// Whether a session has waited for the others' set-ups.
    is_hastened: bool,
    /// Whether a page has been let through. From then on every wait is at the minute's cost.
    has_begun: bool,
    /// When each request left that can't be sent again, with its index in the template.
    spent: Vec<(Duration, usize)>,
    /// Whether a fetch has failed for good, and left nothing of its page.
    lacks_page: bool,
}

impl Minute {
    /// Counts a fetch among the proof's, for as long as it lasts.
    pub fn include(&self, download: &Arc<Download>) {
        self.0.lock().downloads.push(Arc::downgrade(download));
    }

    /// Measures the link until the first page is let through. Any number of the proof's fetches may do so at once.
    pub async fn measure<P: Platform>(&self, context: &Context<P>) {
        while self.0.lock().look(context) {
            self.0.wake();
            context.platform.sleep(LOOK).await;
        }
    }

    /// Whether the fetch with this `download` may get its page now. If not, the others are hastened.
    pub fn admits<P: Platform>(&self, context: &Context<P>, download: &Arc<Download>, plan: Plan) -> bool {
        let mut state = self.0.lock();
        // A whole set-up can come between two turns of a timer, and a link that was never looked at seems fast.
        state.look(context);
        if !state.is_hastened {
            state.idle = Duration::ZERO;
        }
        let is_admitted = state.admits(download, plan);
        state.is_hastened |= !is_admitted;
        drop(state);
        self.0.wake();
        is_admitted
    }

    /// Returns once it [`admits`](Self::admits) the fetch.
    pub async fn admission(&self, download: &Arc<Download>, plan: Plan) {
        self.0.until(|state| state.admits(download, plan).then_some(())).await;
    }

    /// The request with this index, which can't be sent again, leaves `now`.
    pub fn spend(&self, request: usize, now: Duration) {
        self.0.lock().spent.push((now, request));
    }

    /// The proof will lack a page, whatever its other sessions do.
    pub fn lose_page(&self) {
        self.0.lock().lacks_page = true;
    }

    /// The proof begins again, with none of its pages.
    pub fn begin_again(&self) {
        self.0.lock().lacks_page = false;
    }

    /// Whether the proof will lack a page, so that no other is worth a session.
    pub fn lacks_page(&self) -> bool {
        self.0.lock().lacks_page
    }

    /// What is left of the minute `now`, if a request that can't be sent again has begun it and the proof can still be made.
    pub fn left(&self, now: Duration) -> Option<Duration> {
        let state = self.0.lock();
        let (began, _) = state.spent.first().filter(|_| !state.lacks_page)?;
        (*began + Duration::from_millis(WINDOW_MS)).checked_sub(now)
    }

    /// Why there could be no proof, even with an answer to this `request` if it left `now`.
    pub fn hindrance(&self, request: usize, now: Duration) -> Option<&'static str> {
        let state = self.0.lock();
        let is_too_early = |&(left, other): &(Duration, usize)| {
            other != request && now - left > Duration::from_millis(WINDOW_MS)
        };
        match (state.lacks_page, state.spent.iter().any(is_too_early)) {
            (true, _) => Some("another of the template's pages had failed"),
            (_, true) => Some("the template's pages must lie within a minute, and that was over"),
            _ => None,
        }
    }

    /// Measures the link, and has an item if a session that waits for its turn should be set up meanwhile.
    pub fn hastening<P: Platform>(&self, context: &Context<P>) -> impl Stream<Item = ()> {
        let hastened = self.0.until(|state| (state.is_hastened && !state.has_begun).then_some(()));
        stream::select(stream::once(hastened), stream::once(self.measure(context)).filter(|()| ready(false)))
    }
}

impl State {
    /// Takes in the bytes that have come by now. Returns whether that still matters.
    fn look<P: Platform>(&mut self, context: &Context<P>) -> bool {
        // In this order, a pause between the two makes the link seem slower, and never faster.
        let bytes = context.meter.totals().1;
        self.note(context.platform.now(), bytes);
        !self.has_begun
    }

    fn note(&mut self, now: Duration, bytes: u64) {
        let (then, before) = *self.looked.get_or_insert((now, bytes));
        if now - then >= LOOK {
            self.looked = Some((now, bytes));
            if bytes - before < IN_USE {
                self.idle += LATE_LOOK.min(now - then);
            } else {
                (self.busy, self.idle) =
                    ((self.busy.0 + (now - then), self.busy.1 + (bytes - before)), Duration::ZERO);
            }
        }
    }

    /// The other sessions are taken to be as large as this one.
    fn admits(&mut self, own: &Arc<Download>, plan: Plan) -> bool {
        let others = self.downloads.iter().filter_map(Weak::upgrade).filter(|it| !Arc::ptr_eq(it, own));
        let left: u64 = others.map(|it| it.left(plan.cost().traffic as u64)).sum();
        let forecast = self.busy.0.mul_f64(left as f64 / self.busy.1.max(1) as f64);
        self.has_begun |= forecast <= FOR_SET_UPS || self.idle >= STALLED;
        self.has_begun
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_link_is_not_taken_for_an_idle_one_nor_a_pause_for_a_stall() {
        let (own, other) = (Arc::<Download>::default(), Arc::<Download>::default());
        let mut state = State { downloads: vec![Arc::downgrade(&other)], ..State::default() };
        let plan = Plan::cold(Default::default(), 512).unwrap();
        for look in 0..=80 {
            state.note(LOOK * look, u64::from(look) * (8 << 10));
        }
        assert!(!state.admits(&own, plan));
        for (looks, is_stalled) in [(200..201, false), (201..240, true)] {
            looks.for_each(|look| state.note(LOOK * look, 80 * (8 << 10)));
            assert_eq!(state.admits(&own, plan), is_stalled);
        }
    }
}
