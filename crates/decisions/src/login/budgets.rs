//! The counts of lost sessions that a client keeps for callers who keep none.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;

use super::{budget::Budget, secrets::Key, stored::StoredCount};

/// Keeps counts beyond the program's end, for a day after each was last written. It does its best, and never fails.
pub trait CountStore: Send + Sync {
    /// The count with this name, or zero.
    fn read(&self, name: &str) -> u32;
    /// Replaces a count. One of zero needs no room.
    fn write(&self, name: &str, lost: u32);
}

/// The budgets of the calls that bring none of their own. Clones share them.
#[derive(Clone, Default)]
pub struct Budgets {
    by_key: Arc<Mutex<HashMap<Key, Budget>>>,
    only: Option<Budget>,
    store: Option<Arc<dyn CountStore>>,
}

impl Budgets {
    /// Counts every call in `budget`, for a program that has one login and has only recognised it by its values. Unlike
    /// a call's own budget, it still advises a new login after any loss.
    pub fn only(budget: Budget) -> Self {
        Self { only: Some(budget), ..Self::default() }
    }

    /// Also keeps in `store` the count of each login that has a token, and no value that could be guessed.
    pub fn storing(self, store: impl CountStore + 'static) -> Self {
        Self { store: Some(Arc::new(store)), ..self }
    }

    /// The budget of all calls with this key. Without a key there is no login to count for, beyond the call.
    pub fn of(&self, key: Option<Key>) -> Budget {
        let (None, Some(key)) = (&self.only, key) else { return self.only.clone().unwrap_or_default() };
        let mut budgets = self.by_key.lock();
        budgets.retain(|_, budget| budget.is_shared() || budget.has_own_loss());
        let budget = match self.store.clone().zip(key.stored_name()) {
            Some((store, name)) => {
                budgets.entry(key).or_insert_with(|| Budget::sharing(StoredCount::new(store, name)))
            }
            None => budgets.entry(key).or_default(),
        };
        budget.catch_up();
        budget.clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::login::{
        budget::{
            Stage,
            tests::{move_to, run_to},
        },
        secrets::{Hidden, Secrets, key_of},
    };

    const TOKEN: &str = "sid=Hq7Wd2Ls9Xb4Nc6Vm1Kp8TzRf3Gy5";

    impl CountStore for Arc<Mutex<HashMap<String, u32>>> {
        fn read(&self, name: &str) -> u32 {
            self.lock().get(name).copied().unwrap_or(0)
        }

        fn write(&self, name: &str, lost: u32) {
            self.lock().insert(name.into(), lost);
        }
    }

    fn key(cookies: &str) -> Option<Key> {
        key_of(&Vec::from_iter(Hidden::cookies(cookies.as_bytes())))
    }

    #[test]
    fn a_login_is_forgotten_only_if_it_lost_nothing() {
        let budgets = Budgets::default();
        drop(run_to(&budgets.of(key("pin=1234")), Stage::Sent));
        drop(run_to(&budgets.of(key("pin=5678")), Stage::Cleared));
        assert_eq!(budgets.of(key("pin=1234")).spent(), 1);
        assert_eq!(budgets.by_key.lock().len(), 1);
    }

    fn workers() -> [Budgets; 2] {
        let store = Arc::<Mutex<HashMap<String, u32>>>::default();
        [(); 2].map(|()| Budgets::default().storing(store.clone()))
    }

    #[test]
    fn workers_that_take_turns_share_one_limit_at_each_call_and_each_retry() {
        let is_refused = |budget: &Budget| budget.permit(Secrets::Random).now_or_never().unwrap().is_none();
        let by_call = workers();
        for turn in 0..3 {
            let budget = by_call[turn % 2].of(key(TOKEN));
            assert_eq!(budget.spent() as usize, turn);
            drop(run_to(&budget, Stage::Sent));
        }
        assert!(by_call.iter().all(|worker| is_refused(&worker.of(key(TOKEN)))));

        let calls = workers().map(|worker| worker.of(key(TOKEN)));
        (0..3).for_each(|turn| drop(run_to(&calls[turn % 2], Stage::Sent)));
        assert!(calls.iter().all(is_refused));
    }

    #[test]
    fn another_workers_session_counts_only_until_it_ends_well() {
        let [worker, other] = workers();
        drop(run_to(&worker.of(key(TOKEN)), Stage::Sent));
        let mut running = run_to(&other.of(key(TOKEN)), Stage::Sent);
        assert_eq!((worker.of(key(TOKEN)).spent(), other.of(key(TOKEN)).spent()), (2, 1));
        move_to(&mut running, Stage::Cleared);
        assert_eq!((worker.of(key(TOKEN)).spent(), other.of(key(TOKEN)).spent()), (1, 1));
    }

    #[test]
    fn a_count_that_a_login_takes_over_leaves_the_store() {
        let [worker, other] = workers();
        let unpaid = Some(Key::of_reference("loan 7"));
        [&worker, &other].iter().for_each(|it| drop(run_to(&it.of(unpaid), Stage::Exposed)));
        worker.of(key(TOKEN)).take_over(&worker.of(unpaid)).now_or_never().unwrap();
        assert_eq!((other.of(key(TOKEN)).spent(), worker.of(unpaid).spent()), (2, 0));
    }

    #[test]
    #[should_panic(expected = "the PIN gets another guess")]
    fn known_issue_a_pins_count_outlives_a_restart() {
        let store = Arc::<Mutex<HashMap<String, u32>>>::default();
        let restarted = || Budgets::default().storing(store.clone()).of(key(&format!("{TOKEN}; pin=1234")));
        drop(run_to(&restarted(), Stage::Sent));
        assert_eq!(restarted().spent(), 1, "the PIN gets another guess");
    }

    #[test]
    fn a_stored_count_outlives_a_kill_and_tells_nothing_of_a_pin() {
        let store = Arc::<Mutex<HashMap<String, u32>>>::default();
        let restarted = |cookies: &str| Budgets::default().storing(store.clone()).of(key(cookies));
        drop(run_to(&restarted(TOKEN), Stage::Cleared));
        assert_eq!(restarted(TOKEN).spent(), 0);
        std::mem::forget(run_to(&restarted(TOKEN), Stage::Exposed));
        assert_eq!(restarted(TOKEN).spent(), 1);
        assert_eq!(restarted(&format!("{TOKEN}7")).spent(), 0, "a fresh login");
        let running = Budgets::default().storing(store.clone());
        for cookies in ["pin=1234".to_owned(), format!("{TOKEN}8; pin=1234")] {
            drop(run_to(&running.of(key(&cookies)), Stage::Sent));
            assert_eq!((running.of(key(&cookies)).spent(), store.lock().len()), (1, 1));
        }
        assert_eq!(running.of(key(&format!("{TOKEN}8; pin=5678"))).spent(), 0, "another user of one token");
    }
}
