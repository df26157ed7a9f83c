//! Ids that many customers share, for [`Check::Unmasked`](super::Check::Unmasked).

use crate::relation::algebra::{Octet, Ring};
use crate::relation::shape::{Checker, is_among};

/// This many of one digit with no other, or of one letter, are a placeholder.
const REPEATS: usize = 4;

const ALPHANUMERIC: &[u8] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

const DIGITS: &[u8] = b"0123456789";

/// Several of these in a row are a mask.
const CROSSES: &[u8] = b"#Xx";

/// How many [`CROSSES`] that takes. A random code of letters has three too often.
fn least_crosses(needs_digit: bool) -> usize {
    if needs_digit { 3 } else { 4 }
}

/// Whether an id is neither a mask, such as `4111XXXX1111` or `*1234`, nor one repeated letter or digit, such as
/// `9999-9999`. With `needs_digit` it must also have a digit other than 0, which `unknown` lacks. With `digits_vary` it
/// can't be `c-9999` either. Zero bytes don't count.
pub fn is_unmasked(id: &[u8], needs_digit: bool, digits_vary: bool) -> bool {
    let id = super::gaps::without(id);
    let repeats = |set: &[u8]| {
        let members = Vec::from_iter(id.iter().filter(|byte| set.contains(byte)));
        members.len() >= REPEATS && members.iter().all(|it| *it == members[0])
    };
    let is_mask = id.contains(&b'*')
        || id.windows(least_crosses(needs_digit)).any(|run| run.iter().all(|byte| CROSSES.contains(byte)));
    let lacks_digit = needs_digit && !id.iter().any(|byte| DIGITS[1..].contains(byte));
    !(repeats(ALPHANUMERIC) || digits_vary && repeats(DIGITS) || is_mask || lacks_digit)
}

/// Requires [`is_unmasked`] of a slot's bytes.
pub(super) fn require<C: Checker>(
    bytes: &[Octet<C::Bit>],
    needs_digit: bool,
    digits_vary: bool,
    checker: &mut C,
) {
    refuse_repeats(bytes, ALPHANUMERIC, checker);
    if digits_vary {
        refuse_repeats(bytes, DIGITS, checker);
    }
    let mut lacks_digit: C::Bit = Ring::bit(needs_digit);
    // Whether there have been more crosses in a row than each index.
    let mut crosses = [C::Bit::zero(); REPEATS];
    for byte in bytes {
        checker.require_zero(is_among(byte, b"*"));
        let [is_cross, is_gap] = [CROSSES, b"\0"].map(|set| checker.commit(is_among(byte, set)));
        crosses = std::array::from_fn(|at| {
            checker.commit((is_cross * has_counted(&crosses, at)) ^ (is_gap * crosses[at]))
        });
        checker.require_zero(crosses[least_crosses(needs_digit) - 1]);
        lacks_digit = checker.commit(lacks_digit * is_among(byte, &DIGITS[1..]).not());
    }
    checker.require_zero(lacks_digit);
}

/// Refuses bytes in which the members of `set` are [`REPEATS`] or more, and all the same.
fn refuse_repeats<C: Checker>(bytes: &[Octet<C::Bit>], set: &[u8], checker: &mut C) {
    let zero = C::Bit::zero();
    let mut first = [zero; 7];
    let mut differs = zero;
    // Whether there have been more members than each index.
    let mut members = [zero; REPEATS];
    for byte in bytes {
        let is_member = checker.commit(is_among(byte, set));
        first =
            std::array::from_fn(|at| checker.commit(first[at] ^ (is_member * members[0].not() * byte[at])));
        let is_first = (0..7).fold(Ring::bit(true), |same: C::Bit, at| same * (first[at] ^ byte[at]).not());
        differs = checker.commit(differs ^ (differs.not() * is_member * is_first.not()));
        members = std::array::from_fn(|at| {
            checker.commit((is_member * has_counted(&members, at)) ^ (is_member.not() * members[at]))
        });
    }
    checker.require_zero(members[REPEATS - 1] * differs.not());
}

/// Whether a `count` in unary has reached `number`.
fn has_counted<R: Ring>(count: &[R; REPEATS], number: usize) -> R {
    number.checked_sub(1).map_or(R::bit(true), |before| count[before])
}
