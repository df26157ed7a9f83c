//! The bound on a notary's guesses about one login.
//!
//! From the borrower's first message of the key exchange on, a notary can test a guess about the session's secrets, at the
//! price of failing the session if the guess is wrong. It can make that look like anybody's fault. So every
//! session that gets that far and doesn't end well is counted, whatever the cause seemed to be.

use std::{
    collections::HashMap,
    future::poll_fn,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::Poll,
};

use blindnotary_session::borrower;

use crate::{platform::Waiting, session::Passed};

/// The sessions that one login may still lose. Clones share the count.
///
/// A [`Client`](crate::Client) keeps one for each login that it has seen. Keep your own, and give it to
/// [`Request::budget`](crate::Request::budget), where a login outlives a client or its cookies change.
#[derive(Clone, Default)]
pub struct Budget(Arc<Mutex<Count>>);

#[derive(Default)]
struct Count {
    spent: u32,
    /// Sessions under way. Each might fail, so with `spent` they never pass the limit.
    running: u32,
    waiting: Waiting,
}

impl Count {
    fn spend(&mut self, sessions: u32) {
        self.spent = (self.spent + sessions).min(Budget::LIMIT);
    }
}

impl Budget {
    /// How many sessions of one login may fail after a guess was possible.
    pub const LIMIT: u32 = 3;

    /// Carries on from a stored [`spent`](Self::spent). A fresh login starts from `Budget::default()`.
    pub fn resume(spent: u32) -> Self {
        Self(Arc::new(Count { spent: spent.min(Self::LIMIT), ..Count::default() }.into()))
    }

    /// How many have failed. A session that was cancelled counts too.
    pub fn spent(&self) -> u32 {
        self.count().spent
    }

    /// How many more may fail.
    pub fn left(&self) -> u32 {
        Self::LIMIT - self.spent()
    }

    /// Waits until one more session may run. There is none once the budget is spent.
    pub(crate) async fn permit(&self) -> Option<Permit> {
        poll_fn(|context| {
            let mut count = self.count();
            if count.spent == Self::LIMIT {
                return Poll::Ready(None);
            }
            if count.spent + count.running >= Self::LIMIT {
                count.waiting.add(context.waker());
                return Poll::Pending;
            }
            count.running += 1;
            Poll::Ready(Some(Permit {
                budget: self.clone(),
                stage: StageView(Arc::new(Stage::SetUp.into())),
            }))
        })
        .await
    }

    /// Moves to this budget all that `other` has spent, once none of its sessions is under way.
    pub(crate) async fn take_over(&self, other: &Self) {
        let lost = poll_fn(|context| {
            let mut count = other.count();
            if count.running == 0 {
                return Poll::Ready(std::mem::take(&mut count.spent));
            }
            count.waiting.add(context.waker());
            Poll::Pending
        });
        let lost = lost.await;
        self.count().spend(lost);
    }

    fn count(&self) -> MutexGuard<'_, Count> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// How far a session got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    SetUp,
    /// The notary has had the key exchange's first message, and could have tested a guess with it.
    Exposed,
    /// The server may have acted on the request.
    Sent,
    /// The notary passed every check.
    Cleared,
}

impl Stage {
    /// Whether a session that ends here is one of its login's few.
    pub fn is_costly(self) -> bool {
        matches!(self, Self::Exposed | Self::Sent)
    }
}

/// Lets others see how far a session has got. Only the session's [`Permit`] moves it on.
#[derive(Clone)]
pub struct StageView(Arc<Mutex<Stage>>);

impl StageView {
    pub fn get(&self) -> Stage {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Leave to run one session. Dropping it costs the login nothing.
pub struct Permit {
    budget: Budget,
    stage: StageView,
}

/// A session in which the notary can test a guess. The key exchange can't begin without one. However it is
/// dropped, as by cancelling, it counts against the login, unless it was [cleared](Self::clear).
pub struct Exposure(Permit);

impl Permit {
    pub fn view(&self) -> StageView {
        self.stage.clone()
    }

    pub fn expose(mut self) -> Exposure {
        self.reach(Stage::Exposed);
        Exposure(self)
    }

    fn reach(&mut self, stage: Stage) {
        *self.stage.0.lock().unwrap_or_else(PoisonError::into_inner) = stage;
    }
}

impl Exposure {
    /// Call it before the request's first byte leaves.
    pub fn request_leaves(&mut self) {
        self.0.reach(Stage::Sent);
    }

    /// Stops counting a session whose notary has passed its check. Its request will need a new permit.
    pub fn pause(mut self, _: &borrower::Ready) {
        self.0.reach(Stage::SetUp);
    }

    /// Ends the session at no cost to the login.
    pub fn clear(mut self, _: Passed) {
        self.0.reach(Stage::Cleared);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut count = self.budget.count();
        count.running -= 1;
        count.spend(self.stage.get().is_costly().into());
        let waiting = std::mem::take(&mut count.waiting);
        drop(count);
        waiting.wake();
    }
}

/// What [`Budgets`] know a login by, if there is one.
pub fn login_hash<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> Option<[u8; 32]> {
    let mut hasher = blake3::Hasher::new();
    for part in parts {
        hasher.update(part).update(b"\n");
    }
    (hasher.count() > 0).then(|| hasher.finalize().into())
}

/// A budget for each login, which is known by a hash of its credentials. Clones share them.
#[derive(Clone, Default)]
pub struct Budgets(Arc<Mutex<HashMap<[u8; 32], Budget>>>);

impl Budgets {
    pub(crate) fn of(&self, login: [u8; 32]) -> Budget {
        let mut budgets = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        budgets.retain(|_, budget| Arc::strong_count(&budget.0) > 1 || budget.spent() > 0);
        budgets.entry(login).or_default().clone()
    }
}

#[cfg(test)]
pub mod tests {
    use futures::FutureExt;

    use super::*;

    pub fn run_to(budget: &Budget, stage: Stage) -> Permit {
        let mut permit = budget.permit().now_or_never().unwrap().unwrap();
        permit.reach(stage);
        permit
    }

    #[test]
    fn sessions_side_by_side_cannot_overdraw_it() {
        let budget = Budget::default();
        let [first, second, third] =
            [Stage::Sent, Stage::Cleared, Stage::Exposed].map(|at| run_to(&budget, at));
        assert!(budget.permit().now_or_never().is_none());
        drop(first);
        assert!(budget.permit().now_or_never().is_none());
        drop(second);
        drop(run_to(&budget, Stage::SetUp));
        drop((third, run_to(&budget, Stage::Exposed)));
        assert_eq!(budget.left(), 0);
        assert!(budget.permit().now_or_never().unwrap().is_none());
    }

    #[test]
    fn a_login_is_forgotten_only_if_it_lost_nothing() {
        let budgets = Budgets::default();
        drop(run_to(&budgets.of([1; 32]), Stage::Sent));
        drop(run_to(&budgets.of([2; 32]), Stage::Cleared));
        assert_eq!(budgets.of([1; 32]).spent(), 1);
        assert_eq!(budgets.0.lock().unwrap().len(), 1);
    }
}
