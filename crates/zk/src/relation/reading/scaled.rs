//! Amounts with an exponent, for [`Check::ScaledAmounts`](super::Check::ScaledAmounts).
//!
//! A reader meets the exponent after the digits that it moves. So it writes those as letters, like decimals that are cut
//! off, and the check turns as many into digits as the exponent says.

use super::check::CUT_DIGITS;
use crate::relation::algebra::{Octet, Ring};
use crate::relation::shape::{Checker, is_among};

/// The high four bits of the bytes of an exponent. The exclusive or of their low bits is the exponent.
pub const EXPONENT: u8 = 0x50;

/// The byte of an amount whose exponent makes it less than a unit.
pub const TINY: u8 = b'~';

const LETTERS: &[u8] = b"abcdefghij";

/// The digits that `value` has in a slot of this `width`, and whether others than zeros are cut off. There are none if
/// the slot lacks room for them.
pub(super) fn in_the_clear(value: &[u8], width: usize) -> Option<(Vec<u8>, bool)> {
    let is_exponent = |byte: u8| byte & 0xf0 == EXPONENT;
    let mut left = value.iter().filter(|&&byte| is_exponent(byte)).fold(0, |all, byte| all ^ byte & 15);
    let (mut digits, mut is_cut, mut is_spare) = (Vec::new(), false, false);
    for byte in value.iter().copied().chain(std::iter::repeat(0)).take(width) {
        is_spare |= is_exponent(byte);
        let is_letter = LETTERS.contains(&byte);
        if left > 0 && (is_spare || is_letter) {
            left -= 1;
            digits.push(if is_letter { byte - b'a' + b'0' } else { b'0' });
        } else {
            digits.extend(byte.is_ascii_digit().then_some(byte));
            is_cut |= CUT_DIGITS.contains(&byte);
        }
    }
    digits.retain(|_| !value.contains(&TINY));
    (left == 0).then_some((digits, is_cut))
}

/// [`in_the_clear`] for a slot's bytes. Each byte that gives no digit becomes some other byte.
pub(super) fn constrained<C: Checker>(
    bytes: &[Octet<C::Bit>],
    checker: &mut C,
) -> (Vec<Octet<C::Bit>>, C::Bit) {
    let zero = C::Bit::zero();
    let or = |one: C::Bit, other: C::Bit| one ^ (one.not() * other);
    let is_exponent = |byte: &Octet<C::Bit>| is_among(&byte[4..], &[EXPONENT >> 4]);
    let mut left = [0, 1, 2, 3].map(|place| {
        checker.commit(bytes.iter().fold(zero, |all, byte| all ^ (is_exponent(byte) * byte[place])))
    });
    let is_tiny = bytes.iter().fold(zero, |any, byte| checker.commit(or(any, is_among(byte, &[TINY]))));
    let (mut digits, mut is_cut, mut is_spare) = (Vec::new(), zero, zero);
    for byte in bytes {
        is_spare = checker.commit(or(is_spare, is_exponent(byte)));
        let is_letter = checker.commit(is_among(byte, LETTERS));
        let moves = checker.commit(is_among(&left, &[0]).not() * or(is_spare, is_letter));
        left = less(left, moves).map(|bit| checker.commit(bit));
        let low = [byte[0], byte[1], byte[2], byte[3]];
        // Only `a`, which is zero, has the low bits of one.
        is_cut = checker.commit(or(is_cut, moves.not() * is_letter * is_among(&low, &[1]).not()));
        let of_letter = less(low, Ring::bit(true));
        let [one, two, four, eight] = [0, 1, 2, 3]
            .map(|place| checker.commit((moves * is_letter * of_letter[place]) ^ (moves.not() * low[place])));
        let is_digit = checker.commit(or(moves, is_among(byte, b"0123456789")));
        digits.push([one, two, four, eight, is_digit * is_tiny.not(), Ring::bit(true), zero, zero]);
    }
    left.into_iter().for_each(|bit| checker.require_zero(bit));
    (digits, is_cut)
}

/// A number, lowest bit first, minus `borrow`.
fn less<R: Ring>(number: [R; 4], mut borrow: R) -> [R; 4] {
    number.map(|bit| {
        let difference = bit ^ borrow;
        borrow = borrow * bit.not();
        difference
    })
}
