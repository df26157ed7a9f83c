//! Closes a value's *gaps*: the zero bytes that a reader writes for bytes that mean nothing, such as the
//! backslash of an escape. Values are compared without them.

use super::slot::Slot;
use crate::relation::algebra::{Octet, Ring, octet};
use crate::relation::shape::{Checker, is_among};

/// The value without its gaps, in the clear.
pub fn without(value: &[u8]) -> Vec<u8> {
    value.iter().copied().filter(|&byte| byte != 0).collect()
}

/// The slot's bytes that aren't zero, and then zeros. They are the last bits that this commits.
///
/// A byte moves down by the number of gaps before it, one bit of that number in each stage, lowest first.
/// This is "compress" of Hacker's Delight, 7-4. No two bytes that aren't zero ever meet.
pub fn close<C: Checker>(slot: &Slot<C::Bit>, checker: &mut C) -> Vec<Octet<C::Bit>> {
    let mut bytes = slot.bytes.clone();
    // Marks every gap in the first stage, every second in the next, and so on.
    let mut marks: Vec<C::Bit> = bytes.iter().map(|byte| is_among(byte, &[0])).collect();
    let width = bytes.len();
    for distance in (0..).map(|stage| 1 << stage).take_while(|&distance| distance < width) {
        let mut moves = C::Bit::zero();
        for at in 0..width {
            if at >= distance {
                let byte = bytes[at];
                bytes[at] = byte.map(|bit| bit * moves.not());
                bytes[at - distance].iter_mut().zip(byte).for_each(|(to, bit)| *to = *to ^ (bit * moves));
            }
            let mark = checker.commit(marks[at]);
            marks[at] = mark * moves;
            moves = moves ^ mark;
        }
    }
    bytes.into_iter().map(|byte| byte.map(|bit| checker.commit(bit))).collect()
}

/// If `applies`, then two results of [`close`] are the same value.
pub fn alike<C: Checker>(applies: C::Bit, values: [&[Octet<C::Bit>]; 2], checker: &mut C) {
    for at in 0..values[0].len().max(values[1].len()) {
        let [left, right] = values.map(|value| value.get(at).copied().unwrap_or_else(|| octet(0)));
        left.into_iter().zip(right).for_each(|(left, right)| checker.require_zero(applies * (left ^ right)));
    }
}
