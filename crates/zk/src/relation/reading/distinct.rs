//! That a field's values all differ: the differences of their hashes have inverses.

use super::{Check, Field, Plan};
use crate::relation::algebra::{Algebra, sum};
use crate::relation::transcript::Challenge;

/// How many differences share one committed inverse.
const GROUP: usize = 16;

/// Each with the index of its check.
fn fields(plan: &Plan) -> impl Iterator<Item = (usize, Field)> {
    plan.reading.checks.iter().enumerate().filter_map(|(index, check)| match *check {
        Check::Distinct(field) => Some((index, field)),
        _ => None,
    })
}

fn pairs(plan: &Plan) -> impl Iterator<Item = usize> {
    fields(plan).map(|(_, field)| (0..plan.reading.fields[field.index()].slots()).sum())
}

/// How many inverses are committed.
pub fn groups(plan: &Plan) -> usize {
    pairs(plan).map(|pairs| pairs.div_ceil(GROUP)).sum()
}

/// The degree of a product times its inverse.
pub fn degree(plan: &Plan) -> usize {
    1 + pairs(plan).max().unwrap_or(0).min(GROUP)
}

/// For each group, the product of its differences. Whatever the challenge, equal values make one zero.
pub fn products<V: Algebra>(plan: &Plan, bit: &impl Fn(usize) -> V, challenge: &mut Challenge) -> Vec<V> {
    let mut products = Vec::new();
    for (check, field) in fields(plan) {
        let room = &plan.reading.fields[field.index()];
        let weights = challenge.elements(8 * room.width);
        let hints = plan.hints_of(check);
        // Unused slots are all alike, so each gets a hash of its own.
        let hashes: Vec<V> = (plan.heads(field, bit).zip(1..))
            .map(|(slot, number)| {
                // Each slot's hints end with its value without gaps.
                let first = hints.start + number * (hints.len() / room.slots()) - weights.len();
                let hash = sum((first..).zip(&weights).map(|(at, &weight)| bit(at) * weight));
                hash ^ (slot.is_used().not() * challenge.element())
            })
            .collect();
        let pairs: Vec<[usize; 2]> =
            (0..hashes.len()).flat_map(|at| (0..at).map(move |to| [to, at])).collect();
        products.extend(pairs.chunks(GROUP).map(|pairs| {
            pairs
                .iter()
                .fold(V::bit(true), |product, &[left, right]| product * (hashes[left] ^ hashes[right]))
        }));
    }
    products
}
