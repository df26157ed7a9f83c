//! How much each tenant, or each address, holds.

use std::collections::HashMap;
use std::hash::Hash;

/// Amounts by key. A key that holds nothing takes no memory.
pub(super) struct Shares<K> {
    held: HashMap<K, u64>,
    total: u64,
}

impl<K> Default for Shares<K> {
    fn default() -> Self {
        Self { held: HashMap::new(), total: 0 }
    }
}

impl<K: Eq + Hash> Shares<K> {
    pub fn add(&mut self, key: K, amount: u64) {
        *self.held.entry(key).or_default() += amount;
        self.total += amount;
    }

    pub fn remove(&mut self, key: &K, amount: u64) {
        let Some(held) = self.held.get_mut(key) else { return };
        *held -= amount;
        self.total -= amount;
        if *held == 0 {
            self.held.remove(key);
        }
    }

    pub fn held(&self, key: &K) -> u64 {
        self.held.get(key).copied().unwrap_or(0)
    }

    /// How many keys hold anything.
    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// Whether another holds over twice as much as `key`.
    pub fn is_small(&self, key: &K) -> bool {
        let own = self.held(key);
        self.held.values().any(|&other| other > 2 * own)
    }

    /// Whether nobody but `key` holds anything.
    pub fn is_only(&self, key: &K) -> bool {
        self.held(key) == self.total
    }

    /// What `key` holds, as a part of what the largest holder does.
    pub fn of_largest(&self, key: &K) -> f64 {
        self.held(key) as f64 / self.held.values().copied().max().unwrap_or(1) as f64
    }

    /// What all hold who hold no more than `key`, as a part of everything held.
    pub fn of_no_larger(&self, key: &K) -> f64 {
        let own = self.held(key);
        self.held.values().filter(|&&other| other <= own).sum::<u64>() as f64 / self.total.max(1) as f64
    }

    /// What `key` holds, as a part of everything held.
    pub fn of_total(&self, key: &K) -> f64 {
        self.held(key) as f64 / self.total.max(1) as f64
    }
}
