//! Ids that many customers share, for [`Check::Unmasked`](super::Check::Unmasked).

use crate::relation::algebra::{Octet, Ring};
use crate::relation::shape::{Checker, is_among};

/// This many of one letter or digit, with no other, are a placeholder. In a row, as many of `x` are a mask.
const REPEATS: usize = 4;

const ALPHANUMERIC: &[u8] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";

/// Whether an id is neither a mask, such as `4111XXXX1111` or `*1234`, nor one repeated letter or digit, such as
/// `9999-9999`. Zero bytes don't count.
pub fn is_unmasked(id: &[u8]) -> bool {
    let id = super::gaps::without(id);
    let letters = Vec::from_iter(id.iter().filter(|byte| byte.is_ascii_alphanumeric()));
    let is_placeholder = letters.len() >= REPEATS && letters.iter().all(|it| *it == letters[0]);
    let is_mask =
        id.contains(&b'*') || id.windows(REPEATS).any(|run| run.eq_ignore_ascii_case(&[b'x'; REPEATS]));
    !is_placeholder && !is_mask
}

/// Requires [`is_unmasked`] of a slot's bytes.
pub(super) fn require<C: Checker>(bytes: &[Octet<C::Bit>], checker: &mut C) {
    let zero = C::Bit::zero();
    let one = Ring::bit(true);
    let mut first = [zero; 7];
    let mut differs = zero;
    // Whether there have been more letters and digits than each index, and likewise more of `x` in a row.
    let mut letters = [zero; REPEATS];
    let mut crosses = [zero; REPEATS];
    let counted =
        |count: &[C::Bit; REPEATS], at: usize| at.checked_sub(1).map_or(one, |before| count[before]);
    for byte in bytes {
        checker.require_zero(is_among(byte, b"*"));
        let [is_letter, is_cross, is_gap] =
            [ALPHANUMERIC, b"Xx", b"\0"].map(|set| checker.commit(is_among(byte, set)));
        first =
            std::array::from_fn(|at| checker.commit(first[at] ^ (is_letter * letters[0].not() * byte[at])));
        let is_first = (0..7).fold(one, |same: C::Bit, at| same * (first[at] ^ byte[at]).not());
        differs = checker.commit(differs ^ (differs.not() * is_letter * is_first.not()));
        letters = std::array::from_fn(|at| {
            checker.commit((is_letter * counted(&letters, at)) ^ (is_letter.not() * letters[at]))
        });
        crosses = std::array::from_fn(|at| {
            checker.commit((is_cross * counted(&crosses, at)) ^ (is_gap * crosses[at]))
        });
        checker.require_zero(crosses[REPEATS - 1]);
    }
    checker.require_zero(letters[REPEATS - 1] * differs.not());
}
