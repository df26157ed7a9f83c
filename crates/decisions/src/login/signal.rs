//! The seconds in which a login ends: when sessions may do their handshakes ahead of it, and who pays if one fails.
//!
//! A notary can test a guess from the key exchange on. If a failure before the login were free, it could guess
//! until it was right. So those failures are counted, and charged to whichever login then arrives.

use std::{
    future::pending,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use super::{
    budget::{Budget, Permit},
    secrets::Secrets,
};
use crate::watched::Watched;

/// Tells a proof that waits for a login that the login is about to end. Clones share it.
///
/// The proof's sessions then do their handshakes with the server, which leaves four round trips for after the
/// login. That needs about a second of notice. Use one signal for each login, and keep it across calls.
///
/// It cuts the wait after a login from about 1 s to 0.2 s. No proof has a signal unless its caller gives one, since
/// only the caller sees the login being submitted, and a session that is made ready in vain wastes its download.
/// Give one wherever a borrower logs in. See `journal/ready-sessions.md`.
#[derive(Clone, Default)]
pub struct LoginSignal {
    submissions: Arc<Watched<u32>>,
    /// Counts the sessions that fail while no login is known.
    unclaimed: Budget,
    bequest: Option<Arc<Bequest>>,
}

/// Passes on what a signal has counted, if its last clone is dropped before a login has paid.
struct Bequest {
    unclaimed: Budget,
    /// What such signals have left, which the next login under any of them pays.
    abandoned: Budget,
}

impl Drop for Bequest {
    fn drop(&mut self) {
        self.unclaimed.join(&self.abandoned);
    }
}

impl LoginSignal {
    /// A signal that counts in `unclaimed` the sessions which fail before a login arrives. That login is charged
    /// for them, and the count goes back to 0. If your program may end before the login does, store the count with
    /// [`Budget::on_change`], and resume from it.
    pub fn counting_in(unclaimed: Budget) -> Self {
        Self { unclaimed, ..Self::default() }
    }

    /// A signal whose login also pays what is `abandoned`, and which adds to that if no login comes.
    pub fn following(abandoned: Budget) -> Self {
        let unclaimed = Budget::default();
        let bequest = Some(Bequest { unclaimed: unclaimed.clone(), abandoned }.into());
        Self { unclaimed, bequest, ..Self::default() }
    }

    fn abandoned(&self) -> Option<&Budget> {
        self.bequest.as_ref().map(|bequest| &bequest.abandoned)
    }

    /// Call this when the borrower submits a password or a code, each time.
    ///
    /// If the login hasn't ended 15 s later, the sessions are thrown away and prepared again, which wastes their
    /// download. So one proof heeds at most three such calls, each for all of its sessions.
    pub fn submitted(&self) {
        self.set(|count| count.saturating_add(1));
    }

    fn set(&self, count: impl FnOnce(u32) -> u32) {
        let mut submissions = self.submissions.lock();
        *submissions = count(*submissions);
        drop(submissions);
        self.submissions.wake();
    }
}

/// The login that one proof waits for.
pub struct AwaitedLogin<'a> {
    signal: &'a LoginSignal,
    budget: OnceLock<Budget>,
    has_permitted: AtomicBool,
}

impl<'a> AwaitedLogin<'a> {
    /// For a login whose submissions `signal` tells of.
    pub fn new(signal: &'a LoginSignal) -> Self {
        Self { signal, budget: OnceLock::new(), has_permitted: false.into() }
    }

    /// Whether a handshake has begun for the login, or it has lost a session. The proof must then end through the
    /// login's own count. If a notary could end it sooner, a caller that starts again would make a wrong guess free.
    pub fn is_at_stake(&self) -> bool {
        self.has_permitted.load(Relaxed) || self.budget.get().is_some_and(|budget| budget.spent() > 0)
    }

    /// Waits until the login [arrives](Self::arrives).
    pub async fn arrival(&self) {
        self.submissions_once(|_| self.budget.get().is_some()).await;
    }

    /// Waits for a submission beyond the `heeded` ones.
    pub async fn submission(&self, heeded: &mut u32) {
        *heeded = self.submissions_once(|count| count > *heeded).await;
    }

    /// The number of submissions, as soon as `is_due` accepts it.
    async fn submissions_once(&self, is_due: impl Fn(u32) -> bool) -> u32 {
        self.signal.submissions.until(|count| is_due(*count).then_some(*count)).await
    }

    /// Waits until a session should do its handshake: after a submission beyond the `heeded` ones, or once the
    /// login has arrived. After any failure that is never, since one more could spend the login.
    pub async fn permit(&self, heeded: &mut u32) -> Permit {
        *heeded = self.submissions_once(|count| count > *heeded || self.budget.get().is_some()).await;
        let early = match self.budget.get() {
            None if self.signal.abandoned().is_some_and(|abandoned| abandoned.spent() > 0) => None,
            None => unblemished(&self.signal.unclaimed).await,
            Some(_) => None,
        };
        // The login may have arrived meanwhile, and would not be charged for an early permit.
        let permit = match self.budget.get() {
            None => early,
            Some(budget) => unblemished(budget).await,
        };
        let Some(permit) = permit else { return pending().await };
        self.has_permitted.store(true, Relaxed);
        permit
    }

    /// Takes in the login, once the handshakes under way have ended, and charges it for all that failed.
    /// Only then may a request be given to a session.
    pub async fn arrives(&self, budget: &Budget) {
        for unpaid in [&self.signal.unclaimed].into_iter().chain(self.signal.abandoned()) {
            budget.take_over(unpaid).await;
        }
        self.budget.get_or_init(|| budget.clone());
        self.signal.set(|_| 0);
    }
}

/// A handshake carries no request, so any limit that allows one more session will do.
async fn unblemished(budget: &Budget) -> Option<Permit> {
    budget.permit(Secrets::Random).await.filter(|_| budget.spent() == 0)
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;
    use parking_lot::Mutex;

    use super::*;

    #[test]
    fn a_handshake_that_fails_before_the_login_is_charged_to_it_even_in_a_later_call() {
        let signal = LoginSignal::default();
        let first = AwaitedLogin::new(&signal);
        assert!(first.permit(&mut 0).now_or_never().is_none());
        signal.submitted();
        drop(first.permit(&mut 0).now_or_never().unwrap().expose());
        signal.submitted();
        assert!(first.permit(&mut 1).now_or_never().is_none());

        let [login, next] = [(); 2].map(|()| Budget::default());
        AwaitedLogin::new(&signal).arrives(&login).now_or_never().unwrap();
        AwaitedLogin::new(&signal).arrives(&next).now_or_never().unwrap();
        assert_eq!((login.spent(), next.spent()), (1, 0));
    }

    #[test]
    fn a_stored_loss_is_cleared_only_after_the_login_has_stored_it() {
        let heard = Arc::new(Mutex::new(Vec::new()));
        let stored = |name: &'static str, spent| {
            let log = heard.clone();
            Budget::resume(spent).on_change(move |count| log.lock().push((name, count)))
        };
        let signal = LoginSignal::counting_in(stored("unclaimed", 1));
        let awaited = AwaitedLogin::new(&signal);
        awaited.arrives(&stored("login", 1)).now_or_never().unwrap();
        assert_eq!(*heard.lock(), [("login", 2), ("unclaimed", 0)]);
    }

    #[test]
    fn a_login_waits_for_the_handshakes_under_way() {
        let signal = LoginSignal::default();
        let awaited = AwaitedLogin::new(&signal);
        signal.submitted();
        let exposures = [(); 2].map(|()| awaited.permit(&mut 0).now_or_never().unwrap().expose());
        let login = Budget::resume(1);
        let mut arrival = pin!(awaited.arrives(&login));
        assert!(arrival.as_mut().now_or_never().is_none());
        drop(exposures);
        arrival.now_or_never().unwrap();
        assert_eq!(login.left(Secrets::Random), 0);
    }

    #[test]
    fn a_handshake_after_the_login_is_the_logins_own() {
        let signal = LoginSignal::default();
        let awaited = AwaitedLogin::new(&signal);
        let login = Budget::default();
        awaited.arrives(&login).now_or_never().unwrap();
        drop(awaited.permit(&mut 0).now_or_never().unwrap().expose());
        assert_eq!((login.spent(), signal.unclaimed.spent()), (1, 0));
    }
}
