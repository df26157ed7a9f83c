//! The fingerprint that ties the slots to what the reader labels.
//!
//! Both are read as a polynomial for each field, with a label's code as the coefficient at its position. Its
//! degree is too high for one evaluation to be sound, so it is evaluated at two points.

use blindnotary_crypto::Gf128;

use super::Plan;
use super::slot::Slot;
use crate::relation::algebra::{Algebra, spelled, sum};
use crate::relation::transcript::Challenge;

/// The code of a value's byte, or of its end. No code is zero, or the sum of two codes.
pub fn label_code(byte: Option<u8>) -> Gf128 {
    Gf128(byte.map_or(0b10, |byte| 0b01 | u128::from(byte) << 2))
}

/// The code of what a slot has `at` bytes after its start, or zero.
fn slot_code<V: Algebra>(slot: &Slot<V>, at: usize) -> V {
    let bits = [slot.has_byte(at), slot.ends_at(at)].into_iter();
    spelled(bits.chain(slot.bytes.get(at).into_iter().flatten().copied()))
}

/// The sequence whose term `i` is the sum of `factors[k]·ratios[k]^i` for both `k`.
#[derive(Clone, Copy)]
pub struct Series {
    pub factors: [Gf128; 2],
    pub ratios: [Gf128; 2],
}

impl Series {
    /// Binds the lowest variable of its multilinear extension.
    pub fn bind(self, at: Gf128) -> Self {
        Self {
            factors: [0, 1].map(|k| self.factors[k] * (Gf128::ONE ^ (at * (Gf128::ONE ^ self.ratios[k])))),
            ratios: self.ratios.map(Gf128::square),
        }
    }

    pub fn first(self) -> Gf128 {
        sum(self.factors)
    }
}

/// The fingerprint's random weights.
pub struct Copying {
    /// A weight for each position.
    positions: Series,
    pub of_field: Vec<Gf128>,
}

impl Copying {
    pub fn draw(plan: &Plan, challenge: &mut Challenge) -> Self {
        let ratios = [challenge.element(), challenge.element()];
        let positions = Series { ratios, factors: [Gf128::ONE, challenge.element()] };
        Self { positions, of_field: challenge.elements(plan.reading.fields.len()) }
    }

    /// For each stretch, the weight of its position `place`, times `mix`.
    pub fn at_place(&self, plan: &Plan, place: usize, mix: Gf128) -> Series {
        let start = Series { factors: self.positions.factors.map(|factor| factor * mix), ..self.positions };
        (0..plan.stretch_len.ilog2()).fold(start, |series, bit| series.bind(Gf128(place as u128 >> bit & 1)))
    }

    /// The fingerprint of the slots.
    pub fn of_slots<V: Algebra>(&self, plan: &Plan, bit: &impl Fn(usize) -> V) -> V {
        let of_field = |field| sum(plan.slots(field, bit).map(|slot| self.of_slot(&slot)));
        sum(plan.fields().zip(&self.of_field).map(|(field, &weight)| of_field(field) * weight))
    }

    fn of_slot<V: Algebra>(&self, slot: &Slot<V>) -> V {
        let codes: Vec<V> = (0..slot.flags.len()).map(|at| slot_code(slot, at)).collect();
        let Series { factors, ratios } = self.positions;
        sum(factors.into_iter().zip(ratios).map(|(factor, ratio)| {
            let mut value =
                codes.iter().rev().fold(V::zero(), |value, &code| (value * ratio) ^ code) * factor;
            // Each bit of the position that is set moves the value along by its power of two.
            let mut power = ratio;
            for &bit in &slot.position {
                value = value * (bit * (power ^ Gf128::ONE)).not();
                power = power.square();
            }
            value
        }))
    }
}
