//! Steps a table of weights back through the readers' edges. All of it is public.
//!
//! Most states share their sets of symbols and their labels with others, and many their targets too. So a step computes
//! each different product once, and then only adds.

use std::hash::Hash;

use blindnotary_crypto::{Gf128, Lanes, Vectorized, scale, vectorized};
use bytemuck::{cast, cast_slice};
use foldhash::HashMap;

use super::Label;
use super::copying::label_code;
use super::machine::{END, Edge, Graph};
use crate::parallel;
use crate::relation::algebra::sum;
use crate::relation::rounds::equality_table;

/// The most products of one task.
const TASK_TERMS: usize = 4096;

/// What each state is worth, if the symbol that it reads is a point of the field.
pub struct Stepped<'a> {
    /// The weights of the states that it leads to.
    pub targets: Vec<Gf128>,
    /// For each different list of labelled edges: the codes of its labels, each times its field's weight.
    labels: Vec<Gf128>,
    list_of: &'a [u32],
}

impl Stepped<'_> {
    pub fn label(&self, state: u32) -> Gf128 {
        self.labels[self.list_of[state as usize] as usize]
    }

    /// The one table that takes the place of the targets and the labels.
    pub fn mixed(mut self, mix: Gf128) -> Vec<Gf128> {
        let mut mixed = vec![Gf128::ZERO; self.labels.len()];
        scale(&self.labels, mix, &mut mixed);
        self.targets.iter_mut().zip(self.list_of).for_each(|(target, &list)| *target ^= mixed[list as usize]);
        self.targets
    }
}

/// A graph, arranged for stepping back. A *term* is a set of symbols, and a state that it leads to from some state.
pub struct Stepper {
    /// Each set's ranges of symbols, and the targets of its terms. Terms are numbered in this order.
    sets: Vec<(Vec<[u16; 2]>, Vec<u32>)>,
    /// Each state's terms lie between two neighbouring `bounds`.
    terms: Vec<u32>,
    bounds: Vec<usize>,
    /// The different labelled edges, the different lists of them, and each state's list.
    labelled: Vec<([u16; 2], Label)>,
    lists: Vec<Vec<u32>>,
    list_of: Vec<u32>,
}

impl Stepper {
    pub fn of(graph: &Graph) -> Self {
        let (mut sets, mut labelled, mut lists) =
            (Numbers::default(), Numbers::default(), Numbers::default());
        let (mut uses, mut bounds, mut list_of) = (Vec::new(), vec![0], Vec::new());
        let (mut edges, mut ranges, mut list) = (Vec::<Edge>::new(), Vec::new(), Vec::new());
        for state in 0..graph.states() as u32 {
            graph.from(state).clone_into(&mut edges);
            list.clear();
            let with_label = edges.iter().filter(|edge| edge.label != Label::None);
            list.extend(with_label.map(|edge| labelled.of(&([edge.first, edge.end], edge.label))));
            list_of.push(lists.of(&list));

            edges.sort_unstable_by_key(|edge| (edge.target, edge.first));
            for same in edges.chunk_by(|left, right| left.target == right.target) {
                ranges.clear();
                // Whole words are hashed in one step.
                ranges.extend(same.iter().map(|edge| cast::<_, u32>([edge.first, edge.end])));
                uses.push((sets.of(&ranges), same[0].target, uses.len()));
            }
            bounds.push(uses.len());
        }

        let mut sets =
            Vec::from_iter(sets.items.into_iter().map(|ranges| (cast_slice(&ranges).to_vec(), Vec::new())));
        let mut terms = vec![0; uses.len()];
        uses.sort_unstable_by_key(|&(set, target, _)| u64::from(set) << 32 | u64::from(target));
        for (term, same) in (0..).zip(uses.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1))) {
            let (set, target, _) = same[0];
            sets[set as usize].1.push(target);
            same.iter().for_each(|&(.., place)| terms[place] = term);
        }
        Self { sets, terms, bounds, labelled: labelled.items, lists: lists.items, list_of }
    }

    /// For each state, the multilinear extensions in the symbol, at `point`, of `table`'s entry for the
    /// step's target and of the step's weighted label. Both are zero for a symbol that is refused.
    pub fn step_back(&self, table: &[Gf128], of_field: &[Gf128], point: &[Gf128]) -> Stepped<'_> {
        let of_symbol = equality_table(point, usize::from(END) + 1);
        let plain = RangeSums::of(of_symbol.iter().copied());
        let copied = RangeSums::of((0..).zip(&of_symbol).map(|(at, &of)| of * label_code(Some(at as u8))));
        let of_edge = Vec::from_iter(self.labelled.iter().map(|&(range, label)| {
            let codes = match label {
                Label::Copy(_) => copied.over(range),
                _ => plain.over(range) * label_code(label.byte(range[0])),
            };
            label.field().map_or(Gf128::ZERO, |field| codes * of_field[field.index()])
        }));

        let mut products = vec![Gf128::ZERO; self.sets.iter().map(|(_, targets)| targets.len()).sum()];
        let mut unfilled = &mut products[..];
        let mut tasks = Vec::new();
        for (ranges, targets) in &self.sets {
            let weight = sum(ranges.iter().map(|&range| plain.over(range)));
            for targets in targets.chunks(TASK_TERMS) {
                let products = unfilled.split_off_mut(..targets.len()).expect("each term has room");
                tasks.push(Products { table, targets, weight, products });
            }
        }
        parallel::map(tasks, vectorized);

        let add = |values: &[Gf128], list: &[u32]| sum(list.iter().map(|&index| values[index as usize]));
        Stepped {
            targets: self.bounds.windows(2).map(|at| add(&products, &self.terms[at[0]..at[1]])).collect(),
            labels: self.lists.iter().map(|list| add(&of_edge, list)).collect(),
            list_of: &self.list_of,
        }
    }
}

/// Some terms of one set: the table's entry for each target, times the set's weight.
struct Products<'a> {
    table: &'a [Gf128],
    targets: &'a [u32],
    weight: Gf128,
    products: &'a mut [Gf128],
}

impl Vectorized for Products<'_> {
    type Output = ();

    fn run<L: Lanes>(self) {
        let entries = Vec::from_iter(self.targets.iter().map(|&target| self.table[target as usize]));
        if L::CHEAP_PRODUCTS || entries.len() < 256 {
            return scale(&entries, self.weight, self.products);
        }
        // Sixteen look-ups take a quarter of the time of a product without its instruction.
        let mut multiples = vec![[Gf128::ZERO; 256]; 16];
        let mut shifted = self.weight;
        for of_byte in &mut multiples {
            for known in (0..8).map(|bit| 1 << bit) {
                (0..known).for_each(|at| of_byte[known + at] = of_byte[at] ^ shifted);
                shifted = shifted.mul_x();
            }
        }
        for (product, entry) in self.products.iter_mut().zip(entries) {
            *product = sum(multiples.iter().zip(entry.to_bytes()).map(|(of, byte)| of[usize::from(byte)]));
        }
    }
}

/// Numbers different items in the order in which they come.
struct Numbers<T> {
    items: Vec<T>,
    numbers: HashMap<T, u32>,
}

impl<T> Default for Numbers<T> {
    fn default() -> Self {
        Self { items: Vec::new(), numbers: HashMap::default() }
    }
}

impl<T: Clone + Eq + Hash> Numbers<T> {
    fn of(&mut self, item: &T) -> u32 {
        self.numbers.get(item).copied().unwrap_or_else(|| {
            self.numbers.insert(item.clone(), self.items.len() as u32);
            self.items.push(item.clone());
            self.items.len() as u32 - 1
        })
    }
}

/// A weight for each symbol, held as the sums of those before it.
struct RangeSums(Vec<Gf128>);

impl RangeSums {
    fn of(weights: impl Iterator<Item = Gf128>) -> Self {
        let mut sums = vec![Gf128::ZERO];
        weights.for_each(|weight| sums.push(sums[sums.len() - 1] ^ weight));
        Self(sums)
    }

    fn over(&self, [first, end]: [u16; 2]) -> Gf128 {
        self.0[usize::from(first)] ^ self.0[usize::from(end)]
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_crypto::{Prg, portably};

    use super::*;

    #[test]
    fn look_ups_give_what_products_give() {
        let table = Prg::new(Gf128::ONE).blocks(300);
        let targets = Vec::from_iter((1..300).rev());
        let mut products = vec![Gf128::ZERO; targets.len()];
        portably(Products { table: &table, targets: &targets, weight: table[0], products: &mut products });
        assert_eq!(products, Vec::from_iter(table[1..].iter().rev().map(|&entry| entry * table[0])));
    }
}
