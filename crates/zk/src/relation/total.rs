//! Bounds on the sum of hidden numbers, as constraints on their bits.

use super::algebra::{Bit, Octet, Ring, octet};
use super::amount::Amount;
use super::shape::{ByteSet, Checker, is_among};

/// One number of a [`Total`]. Its digits, read as a whole number, are its magnitude; other bytes are skipped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Term {
    /// How many of the run's bytes are this number's.
    pub len: u8,
    /// How many of its digits are decimals.
    pub decimals: u8,
    /// Whether it is negative whatever its bytes are.
    pub negative: bool,
}

/// The texts that are some numbers, end to end, whose exact sum is within bounds.
///
/// Any bytes read as some number, so the caller must require their spelling besides.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Total {
    terms: Vec<Term>,
    signs: ByteSet,
    /// The lower bound and the upper one.
    bounds: [Option<Amount>; 2],
    hints: usize,
}

impl Total {
    /// A term that has a byte of `signs` is negative.
    pub fn new(terms: Vec<Term>, signs: ByteSet, at_least: Option<Amount>, at_most: Option<Amount>) -> Self {
        let total = Self { terms, signs, bounds: [at_least, at_most], hints: 0 };
        let mut counter = Counter::default();
        total.constrain(std::iter::repeat_n(octet(0), total.len()), &mut counter);
        Self { hints: counter.hints, ..total }
    }

    fn len(&self) -> usize {
        self.terms.iter().map(|term| usize::from(term.len)).sum()
    }

    /// How many bits [`Total::constrain`] commits for a run of `len` bytes.
    pub(super) fn hints(&self, len: usize) -> usize {
        if len == self.len() { self.hints } else { 0 }
    }

    pub(super) fn constrain<C: Checker>(
        &self,
        mut text: impl ExactSizeIterator<Item = Octet<C::Bit>>,
        checker: &mut C,
    ) {
        let [zero, one] = [false, true].map(C::Bit::bit);
        if text.len() != self.len() {
            return checker.require_zero(one);
        }
        let bounds = self.bounds.each_ref().map(|bound| bound.as_ref().map(as_term));
        let all = || self.terms.iter().chain(bounds.iter().flatten().map(|(term, _)| term));
        let scale = all().map(|term| usize::from(term.decimals)).max().unwrap_or(0);
        let padding = |term: &Term| scale - usize::from(term.decimals);
        // Room for as many of the longest number as there are numbers, and for a sign. So no sum wraps around.
        let longest = all().map(|term| usize::from(term.len) + padding(term)).max().unwrap_or(0);
        let width = bits_of(longest) + all().count().next_power_of_two().ilog2() as usize + 1;

        let signs: Vec<u8> = (0..=u8::MAX).filter(|&byte| self.signs.contains(byte)).collect();
        // Terms of the same number of decimals are added first, so that only their sum needs scaling.
        let mut sums = vec![vec![zero; width]; scale + 1];
        for term in &self.terms {
            let mut negative = C::Bit::bit(term.negative);
            let bytes = text.by_ref().take(term.len.into()).collect::<Vec<_>>();
            for byte in &bytes {
                negative = checker.commit(negative ^ (negative.not() * is_among(byte, &signs)));
            }
            let sum = &mut sums[usize::from(term.decimals)];
            *sum = add_signed(sum, &magnitude(&bytes, checker), negative, checker);
        }
        let mut total = vec![zero; width];
        for sum in sums {
            let shifted = |by| [&vec![zero; by][..], &total].concat().into_iter().take(width);
            let tenfold = add(shifted(3).zip(shifted(1)), zero, checker);
            total = add_signed(&tenfold, &sum, zero, checker);
        }

        for (bound, is_upper) in bounds.iter().zip([false, true]) {
            let Some((term, digits)) = bound else { continue };
            let digits = digits.bytes().chain(std::iter::repeat_n(b'0', padding(term)));
            let bound = magnitude(&digits.map(octet).collect::<Vec<_>>(), checker);
            let excess = add_signed(&total, &bound, C::Bit::bit(!term.negative), checker);
            let room = add_signed(&vec![zero; width], &excess, C::Bit::bit(is_upper), checker);
            checker.require_zero(room[width - 1]);
        }
    }

    /// Appends a prefix-free encoding.
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        out.extend((self.terms.len() as u64).to_le_bytes());
        out.extend(self.terms.iter().flat_map(|term| [term.len, term.decimals, term.negative.into()]));
        out.extend((0..=u8::MAX).map(|byte| u8::from(self.signs.contains(byte))));
        for bound in &self.bounds {
            let text = bound.as_ref().map(Amount::to_string).unwrap_or_default();
            out.push(text.len() as u8);
            out.extend(text.bytes());
        }
    }
}

/// A bound as a term, and its digits.
fn as_term(bound: &Amount) -> (Term, String) {
    let text = bound.to_string();
    let digits = text.replace(['-', '.'], "");
    let decimals = text.split_once('.').map_or(0, |(_, decimals)| decimals.len() as u8);
    (Term { len: digits.len() as u8, decimals, negative: text.starts_with('-') }, digits)
}

/// How many bits hold any number of so many digits. Three digits fit in ten bits.
pub fn bits_of(digits: usize) -> usize {
    (10 * digits).div_ceil(3)
}

/// The whole number that the digits among `text` spell, lowest bit first.
pub fn magnitude<C: Checker>(text: &[Octet<C::Bit>], checker: &mut C) -> Vec<C::Bit> {
    let mut value: Vec<C::Bit> = Vec::new();
    for (index, byte) in text.iter().enumerate() {
        let is_digit = checker.commit(is_among(byte, b"0123456789"));
        let bit = |place: usize| value.get(place).copied().unwrap_or(C::Bit::zero());
        // Ten times the value plus the digit is 8v + 2v + d. The three free bits under 8v take a digit up to 7.
        // For 8 and 9 they take 7, the free bit under 2v takes 1, and the carry takes the rest.
        let [odd, two, four, eight, ..] = *byte;
        let low = [odd ^ eight ^ (odd * eight), two ^ eight, four ^ eight];
        let pairs = (0..bits_of(index + 1)).map(|place| {
            let eightfold = low.get(place).copied().unwrap_or_else(|| bit(place - 3));
            let twofold = place.checked_sub(1).map_or(eight, bit);
            ((is_digit * eightfold) ^ (is_digit.not() * bit(place)), is_digit * twofold)
        });
        let next = add(pairs, is_digit * eight * odd, checker);
        value = next.into_iter().map(|bit| checker.commit(bit)).collect();
    }
    value
}

/// `left` plus `right`, or minus it if `subtract` is one, in two's complement of the width of `left`.
pub fn add_signed<C: Checker>(
    left: &[C::Bit],
    right: &[C::Bit],
    subtract: C::Bit,
    checker: &mut C,
) -> Vec<C::Bit> {
    let right = right.iter().copied().chain(std::iter::repeat(C::Bit::zero()));
    add(left.iter().copied().zip(right.map(|bit| bit ^ subtract)), subtract, checker)
}

/// Adds two numbers bit by bit, lowest first. Only the carries are committed, so the degree doesn't grow.
fn add<C: Checker>(
    pairs: impl Iterator<Item = (C::Bit, C::Bit)>,
    mut carry: C::Bit,
    checker: &mut C,
) -> Vec<C::Bit> {
    let bits = pairs.map(|(left, right)| {
        let sum = left ^ right ^ carry;
        carry = checker.commit((left * right) ^ (carry * (left ^ right)));
        sum
    });
    bits.collect()
}

/// Counts the bits that are committed, and the constraints, of which each of those is one.
#[derive(Clone, Copy, Default)]
pub struct Counter {
    pub hints: usize,
    pub constraints: usize,
}

impl Checker for Counter {
    type Bit = Bit;

    fn commit(&mut self, value: Bit) -> Bit {
        self.hints += 1;
        self.constraints += 1;
        value
    }

    fn require_zero(&mut self, _: Bit) {
        self.constraints += 1;
    }
}
