//! The counts of lost sessions that a client keeps for callers who keep none.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

use super::{budget::Budget, secrets::Key};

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
    /// Each with the count that it took from the store.
    by_key: Arc<Mutex<HashMap<Key, (Budget, u32)>>>,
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
        budgets.retain(|_, (budget, inherited)| budget.is_shared() || budget.spent() > *inherited);
        let entry = match self.store.clone().zip(key.stored_name()) {
            Some((store, name)) => budgets.entry(key).or_insert_with(|| stored(store, name)),
            None => budgets.entry(key).or_default(),
        };
        entry.0.clone()
    }
}

/// A budget that carries on from the `store`. It writes only its changes, since other processes may count there too.
fn stored(store: Arc<dyn CountStore>, name: String) -> (Budget, u32) {
    let inherited = store.read(&name).min(Budget::LIMIT);
    let last = AtomicU32::new(inherited);
    let budget = Budget::resume(inherited).on_change(move |lost| {
        let before = last.swap(lost, Relaxed);
        if lost != before {
            store.write(&name, store.read(&name).saturating_add(lost).saturating_sub(before));
        }
    });
    (budget, inherited)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::login::{
        budget::{Stage, tests::run_to},
        secrets::{Hidden, key_of},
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
