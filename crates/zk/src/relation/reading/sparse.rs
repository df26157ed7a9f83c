//! Columns that the prover holds as short lists, and the sumcheck of their inner product.

use blindnotary_crypto::Gf128;
use zeroize::Zeroizing;

use crate::parallel;
use crate::relation::algebra::{Ring, sum};
use crate::relation::scan::node;

/// A column's entries that aren't zero, by ascending index.
#[derive(Default)]
pub struct Sparse(Zeroizing<Vec<(u32, Gf128)>>);

impl Sparse {
    /// Adds up `entries`, which may come in any order.
    pub fn of(entries: impl Iterator<Item = (u32, Gf128)>) -> Self {
        let mut entries = Zeroizing::new(entries.collect::<Vec<_>>());
        entries.sort_unstable_by_key(|entry| entry.0);
        let mut column = Self::with_room(entries.len());
        entries.iter().for_each(|&(index, value)| column.add(index, value));
        column
    }

    fn with_room(len: usize) -> Self {
        Self(Zeroizing::new(Vec::with_capacity(len)))
    }

    /// Adds to the entry at `index`, which is not before any added so far.
    #[inline]
    pub fn add(&mut self, index: u32, value: Gf128) {
        let before = self.0.pop_if(|last| last.0 == index).map_or(Gf128::ZERO, |last| last.1);
        if before != value {
            self.0.push((index, before ^ value));
        }
    }

    pub fn entries(&self) -> &[(u32, Gf128)] {
        &self.0
    }

    /// Binds the lowest variable.
    pub fn bind(&mut self, at: Gf128) {
        let mut bound = Self::with_room(self.0.len());
        for &(index, value) in self.entries() {
            bound.add(index / 2, value * if index % 2 == 1 { at } else { at.not() });
        }
        *self = bound;
    }
}

/// A column that seldom changes, as each entry's difference from the one before.
#[derive(Default)]
pub struct Steps(Sparse);

impl Steps {
    /// Sets the entries from `first` up to `end`, which come after all that were set so far.
    pub fn set(&mut self, first: u32, end: u32, value: Gf128) {
        self.0.add(first, value);
        self.0.add(end, value);
    }

    fn bind(&mut self, at: Gf128) {
        let mut bound = Sparse::with_room(2 * self.0.entries().len());
        for &(index, step) in self.0.entries() {
            // A step between the two entries of a pair is shared between that pair and the next.
            let early = if index % 2 == 1 { step * at } else { step };
            bound.add(index / 2, early);
            if index % 2 == 1 {
                bound.add(index / 2 + 1, early ^ step);
            }
        }
        self.0 = bound;
    }
}

/// The line through two entries, at the nodes 0, 2 and 3.
#[inline]
pub fn line(low: Gf128, high: Gf128) -> [Gf128; 3] {
    let rise = (low ^ high).mul_x();
    [low, low ^ rise, high ^ rise]
}

/// Proves the sum of the pairs' inner products over their lowest `variables`, and returns the point.
/// `exchange` takes each round's polynomial at the nodes 0 and 2, and gives its challenge.
pub fn sumcheck(
    pairs: &mut [(Sparse, Steps)],
    variables: usize,
    mut exchange: impl FnMut(&[Gf128]) -> Gf128,
) -> Vec<Gf128> {
    let mut point: Vec<Gf128> = Vec::new();
    for _ in 0..variables {
        let entries: usize = pairs.iter().map(|(sparse, steps)| sparse.0.len() + steps.0.0.len()).sum();
        let parts = Zeroizing::new(parallel::chunks_mut(pairs, 1 + 2 * entries / pairs.len(), |_, pairs| {
            let mut sums = [Gf128::ZERO; 3];
            for (sparse, steps) in pairs {
                if let Some(&at) = point.last() {
                    sparse.bind(at);
                    steps.bind(at);
                }
                add_round(sparse, steps, &mut sums);
            }
            sums
        }));
        let [at_zero, even, odd] = [0, 1, 2].map(|at| sum(parts.iter().map(|part| part[at])));
        point.push(exchange(&[at_zero, (even * node(2).not()) ^ (odd * node(2))]));
    }
    point
}

/// Adds a pair's polynomial at node 0, and then the steps at node 2 times the even and the odd sparse entries.
fn add_round(sparse: &Sparse, steps: &Steps, sums: &mut [Gf128; 3]) {
    let mut steps = steps.0.entries().iter().peekable();
    let mut low = Gf128::ZERO;
    for &(index, value) in sparse.entries() {
        while let Some(step) = steps.next_if(|step| step.0 <= index & !1) {
            low ^= step.1;
        }
        let high = steps.peek().filter(|step| step.0 == index | 1).map_or(low, |step| low ^ step.1);
        if index % 2 == 0 {
            sums[0] ^= value * low;
        }
        sums[1 + index as usize % 2] ^= value * line(low, high)[1];
    }
}
