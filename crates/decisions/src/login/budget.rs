//! The bound on a notary's guesses about one login.
//!
//! From the borrower's first message of the key exchange on, a notary can test a guess about the session's secrets, at the
//! price of failing the session if the guess is wrong. It can make that look like anybody's fault. So every
//! session that gets that far and doesn't end well is counted, whatever the cause seemed to be.

use std::{mem::take, sync::Arc};

use blindnotary_session::borrower;
use parking_lot::{Mutex, MutexGuard};

use super::{secrets::Secrets, stored::StoredCount};
use crate::{login::passed::Passed, watched::Watched};

/// The count of the sessions that one login has lost, at all the servers that it reaches. Clones share it.
///
/// Keep one for as long as the login lasts, and give it to `Request::budget` or in a
/// `Login`. A request is refused once the count has reached the limit of its [`Secrets`].
///
/// A call that is given none advises a new login after any loss. Its `Client` still remembers the
/// count, but only for requests with the same hidden values.
#[derive(Clone, Default)]
pub struct Budget(Arc<Watched<Count>>);

type Observer = Box<dyn Fn(u32) + Send + Sync>;

#[derive(Default)]
struct Count {
    spent: u32,
    /// What other processes had counted when `stored` was last read. The observer doesn't hear of it.
    elsewhere: u32,
    stored: Option<Arc<StoredCount>>,
    /// Sessions under way. Each might fail, so with `spent` they never pass the limit. Nor do several together
    /// reach it, or one crash could leave nothing to try again with.
    running: u32,
    /// Those of them in which a guess is possible.
    exposed: u32,
    /// Locked while it is told, so that no thread's older count can follow a newer one.
    observer: Option<Arc<Mutex<Observer>>>,
    /// The budget that has taken its place, and is charged for the sessions that were under way then.
    heir: Option<Budget>,
}

impl Count {
    fn lost(&self) -> u32 {
        (self.spent + self.elsewhere).min(Budget::LIMIT)
    }

    fn spend(&mut self, sessions: u32) {
        self.spent = (self.spent + sessions).min(Budget::LIMIT);
    }
}

impl Budget {
    /// How many sessions of one login may fail after a guess was possible, if its secrets are random.
    pub const LIMIT: u32 = Secrets::Random.limit();

    /// Carries on from a stored [`spent`](Self::spent). A fresh login starts from `Budget::default()`.
    pub fn resume(spent: u32) -> Self {
        let budget = Self::default();
        budget.count().spend(spent);
        budget
    }

    /// Calls `observer` with what [`spent`](Self::spent) would be if the program ended now, whenever that may have
    /// changed. It hears of a session before a guess is possible in it. Store the number, and resume from it.
    pub fn on_change(self, observer: impl Fn(u32) + Send + Sync + 'static) -> Self {
        self.count().observer = Some(Arc::new(Mutex::new(Box::new(observer))));
        self
    }

    /// How many have failed. A session that was cancelled counts too.
    pub fn spent(&self) -> u32 {
        self.count().lost()
    }

    /// How many more may fail, for a request with these secrets.
    pub fn left(&self, secrets: Secrets) -> u32 {
        secrets.limit().saturating_sub(self.spent())
    }

    /// Waits until one more session may run. There is none once the budget is spent.
    pub(crate) async fn permit(&self, secrets: Secrets) -> Option<Permit> {
        if self.has_own_loss() {
            self.catch_up();
        }
        let is_granted = self.0.until(|count| {
            if count.lost() >= secrets.limit() {
                return Some(false);
            }
            if count.running > 0 && count.lost() + count.running + 1 >= secrets.limit() {
                return None;
            }
            count.running += 1;
            Some(true)
        });
        is_granted
            .await
            .then(|| Permit { budget: self.clone(), stage: StageView(Arc::new(Stage::SetUp.into())) })
    }

    /// Moves to this budget all that `other` has spent, once none of its sessions is under way.
    pub(crate) async fn take_over(&self, other: &Self) {
        let empty =
            |count: &mut Count| (take(&mut count.spent), take(&mut count.elsewhere), count.stored.clone());
        let (own, elsewhere, stored) =
            other.0.until(|count| (count.running == 0).then(|| empty(count))).await;
        // In this order, a program that ends between its two observers counts the sessions twice, and never not at all.
        self.change(|count| count.spend(own + elsewhere));
        other.change(|_| {});
        stored.into_iter().for_each(|stored| stored.replace(elsewhere, 0));
    }

    fn lose(&self, sessions: u32, change: impl FnOnce(&mut Count)) {
        let mut heir = None;
        self.change(|count| {
            change(count);
            count.spend(sessions);
            heir = count.heir.clone();
        });
        while let Some(next) = heir.take() {
            next.change(|count| {
                count.spend(sessions);
                heir = count.heir.clone();
            });
        }
    }

    /// Has `heir` count what this budget has lost, and will.
    pub(crate) fn join(&self, heir: &Self) {
        let mut count = self.count();
        count.heir = Some(heir.clone());
        let spent = count.lost();
        drop(count);
        heir.lose(spent, |_| {});
    }

    /// Changes the count, and tells all who watch it.
    fn change(&self, change: impl FnOnce(&mut Count)) {
        let observer = self.count().observer.clone();
        let observer = observer.as_ref().map(|it| it.lock());
        let mut count = self.count();
        change(&mut count);
        let at_worst = (count.spent + count.exposed).min(Self::LIMIT);
        drop(count);
        observer.into_iter().for_each(|observer| observer(at_worst));
        self.0.wake();
    }

    /// One that shares the `stored` count with other processes, as of each [`catch_up`](Self::catch_up).
    pub(super) fn sharing(stored: StoredCount) -> Self {
        let (budget, stored) = (Self::default(), Arc::new(stored));
        budget.count().stored = Some(stored.clone());
        budget.on_change(move |lost| stored.set_own(lost))
    }

    /// Reads again what other processes count. That falls when a session of theirs ends well.
    pub(super) fn catch_up(&self) {
        let Some(stored) = self.count().stored.clone() else { return };
        let elsewhere = stored.others().min(Self::LIMIT);
        self.count().elsewhere = elsewhere;
        self.0.wake();
    }

    /// Whether a session was lost in this process.
    pub(super) fn has_own_loss(&self) -> bool {
        self.count().spent > 0
    }

    /// Whether it has clones.
    pub(super) fn is_shared(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    fn count(&self) -> MutexGuard<'_, Count> {
        self.0.lock()
    }
}

/// How far a session got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    /// No guess was possible yet.
    SetUp,
    /// The notary has had the key exchange's first message, and could have tested a guess with it.
    Exposed,
    /// The notary passed every check, and the request never left.
    Withheld,
    /// The server may have acted on the request.
    Sent,
    /// The notary passed every check, after the request had left.
    Cleared,
}

impl Stage {
    /// Whether a session that ends here is one of its login's few.
    pub fn is_costly(self) -> bool {
        matches!(self, Self::Exposed | Self::Sent)
    }

    /// Whether a notary could test a guess in a session that ends here, and any that it tested was right.
    pub fn is_excused(self) -> bool {
        matches!(self, Self::Withheld | Self::Cleared)
    }
}

/// Lets others see how far a session has got. Only the session's [`Permit`] moves it on.
#[derive(Clone)]
pub struct StageView(Arc<Mutex<Stage>>);

impl StageView {
    /// How far the session has got by now.
    pub fn get(&self) -> Stage {
        *self.0.lock()
    }
}

/// Leave to run one session. Dropping it costs the login nothing.
pub struct Permit {
    budget: Budget,
    stage: StageView,
}

/// A session in which the notary can test a guess. The key exchange can't begin without one. However it is
/// dropped, as by cancelling, it counts against the login, unless its notary has passed every check.
pub struct Exposure(Permit);

impl Permit {
    /// A view of its session's stage that outlasts it.
    pub fn view(&self) -> StageView {
        self.stage.clone()
    }

    /// Call it before the first message of the key exchange leaves.
    pub fn expose(mut self) -> Exposure {
        self.reach(Stage::Exposed);
        Exposure(self)
    }

    fn reach(&mut self, stage: Stage) {
        let before = std::mem::replace(&mut *self.stage.0.lock(), stage);
        if before.is_costly() != stage.is_costly() {
            self.budget
                .change(|count| if stage.is_costly() { count.exposed += 1 } else { count.exposed -= 1 });
        }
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
        let has_left = self.0.stage.get() == Stage::Sent;
        self.0.reach(if has_left { Stage::Cleared } else { Stage::Withheld });
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let lost = self.stage.get().is_costly().into();
        self.budget.lose(lost, |count| {
            count.running -= 1;
            count.exposed -= lost;
        });
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use futures::FutureExt;

    use super::*;

    pub fn run_to(budget: &Budget, stage: Stage) -> Permit {
        let mut permit = budget.permit(Secrets::Random).now_or_never().unwrap().unwrap();
        permit.reach(stage);
        permit
    }

    pub fn move_to(permit: &mut Permit, stage: Stage) {
        permit.reach(stage);
    }

    #[test]
    fn sessions_side_by_side_cannot_overdraw_it() {
        let budget = Budget::default();
        let [first, second] = [Stage::Sent, Stage::Cleared].map(|at| run_to(&budget, at));
        assert!(budget.permit(Secrets::Random).now_or_never().is_none());
        drop(first);
        assert!(budget.permit(Secrets::Random).now_or_never().is_none());
        drop(second);
        drop(run_to(&budget, Stage::SetUp));
        for _ in 0..2 {
            let _alone = run_to(&budget, Stage::Exposed);
            assert!(budget.permit(Secrets::Random).now_or_never().is_none());
        }
        assert_eq!(budget.left(Secrets::Random), 0);
        assert!(budget.permit(Secrets::Random).now_or_never().unwrap().is_none());
    }

    #[test]
    fn an_observer_hears_of_a_session_before_it_can_be_lost() {
        let heard = Arc::new(Mutex::new(Vec::new()));
        let log = heard.clone();
        let budget = Budget::resume(1).on_change(move |count| log.lock().push(count));
        let mut served = run_to(&budget, Stage::Exposed);
        assert_eq!((heard.lock().clone(), budget.spent()), (vec![2], 1));
        served.reach(Stage::Cleared);
        drop(served);
        drop(run_to(&budget, Stage::Sent));
        assert_eq!(*heard.lock(), [2, 1, 1, 2, 2]);
    }

    #[test]
    fn a_slow_observer_never_hears_an_older_count_last() {
        let heard = Arc::new(Mutex::new(Vec::new()));
        let (log, (lowering, is_lowering)) = (heard.clone(), std::sync::mpsc::channel());
        let budget = Budget::default().on_change(move |count| {
            if count == 0 && lowering.send(()).is_ok() {
                std::thread::sleep(std::time::Duration::from_millis(100));
            }
            log.lock().push(count);
        });
        let mut first = run_to(&budget, Stage::Sent);
        std::thread::scope(|scope| {
            scope.spawn(|| first.reach(Stage::Cleared));
            is_lowering.recv().unwrap();
            std::mem::forget(run_to(&budget, Stage::Exposed));
        });
        assert_eq!(*heard.lock(), [1, 0, 1]);
    }

    #[test]
    fn a_guessable_request_runs_alone_and_only_before_any_loss() {
        let budget = Budget::default();
        let other = run_to(&budget, Stage::Sent);
        assert!(budget.permit(Secrets::Guessable).now_or_never().is_none());
        drop(other);
        assert!(budget.permit(Secrets::Guessable).now_or_never().unwrap().is_none());
        assert!(budget.permit(Secrets::Random).now_or_never().unwrap().is_some());
    }
}
