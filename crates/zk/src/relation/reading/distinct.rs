//! That a field's values all differ: the differences of their hashes have inverses.

use super::{Check, Field, Plan};
use crate::relation::algebra::{Algebra, sum};
use crate::relation::transcript::Challenge;

/// How many differences share one committed inverse.
const GROUP: usize = 16;

fn fields(plan: &Plan) -> impl Iterator<Item = Field> {
    plan.reading.checks.iter().filter_map(|check| match *check {
        Check::Distinct(field) => Some(field),
        _ => None,
    })
}

fn pairs(plan: &Plan) -> impl Iterator<Item = usize> {
    fields(plan).map(|field| (0..plan.reading.fields[field.index()].slots()).sum())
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
    for field in fields(plan) {
        let width = plan.reading.fields[field.index()].width;
        let weights = challenge.elements(9 * width + 1);
        // Unused slots are all alike, so each gets a hash of its own.
        let hashes: Vec<V> = (plan.slots(field, bit))
            .map(|slot| {
                let hash = sum(slot.content(width).zip(&weights).map(|(bit, &weight)| bit * weight));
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
