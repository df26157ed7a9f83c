//! Comparing a number with a bound, digit by digit and in bounded memory.
//!
//! A number other than zero is 0.d₁d₂… times ten to its *scale*, with d₁ not 0. Scales are compared first.

use std::cmp::Ordering;

use super::Amount;

pub(super) struct Bound {
    negative: bool,
    /// Without zeros at either end, and so empty for zero.
    digits: Vec<u8>,
    scale: i16,
}

/// All that matters about the digits read so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Magnitude {
    /// Whether a digit other than 0 has come.
    started: bool,
    /// Saturates at [`Bound::limit`].
    scale: i16,
    /// How many of the bound's digits have been matched, or how the first that differed compared.
    matched: Result<u8, Ordering>,
}

impl Magnitude {
    pub const ZERO: Self = Self { started: false, scale: 0, matched: Ok(0) };

    /// Whether an exponent may follow: after zero, `1.25` or `0.125`. No such scale has saturated.
    pub fn is_normal(self) -> bool {
        !self.started || matches!(self.scale, 0 | 1)
    }
}

impl Bound {
    pub const ZERO: Self = Self { negative: false, digits: Vec::new(), scale: 0 };

    /// `amount` times ten to the power `shift`.
    pub fn new(amount: &Amount, shift: u8) -> Self {
        let text = amount.to_string();
        let magnitude = text.trim_start_matches('-');
        let all = magnitude.replace('.', "");
        let significant = all.trim_start_matches('0');
        if significant.is_empty() {
            return Self::ZERO;
        }
        let whole = magnitude.find('.').unwrap_or(magnitude.len());
        Self {
            negative: text.starts_with('-'),
            digits: significant.trim_end_matches('0').bytes().map(|digit| digit - b'0').collect(),
            scale: (whole + significant.len()) as i16 - all.len() as i16 + i16::from(shift),
        }
    }

    /// A scale or an exponent that is this far from 0 decides the comparison, as any further one does.
    pub fn limit(&self) -> i16 {
        self.scale.abs() + 2
    }

    /// After one more digit, which is `whole` if it stands before the point.
    pub fn read(&self, so_far: Magnitude, digit: u8, whole: bool) -> Magnitude {
        let started = so_far.started || digit != 0;
        let shift = i16::from(whole && started) - i16::from(!whole && !started);
        let matched = so_far.matched.and_then(|count| {
            let theirs = self.digits.get(usize::from(count));
            match digit.cmp(theirs.unwrap_or(&0)) {
                _ if !started => Ok(count),
                Ordering::Equal => Ok(count + u8::from(theirs.is_some())),
                different => Err(different),
            }
        });
        Magnitude { started, scale: (so_far.scale + shift).clamp(-self.limit(), self.limit()), matched }
    }

    /// How the finished number compares with this bound.
    pub fn order(&self, negative: bool, number: Magnitude, exponent: i16) -> Ordering {
        let sign = |nonzero: bool, negative: bool| i8::from(nonzero) * if negative { -1 } else { 1 };
        let ours = sign(number.started, negative);
        let digits =
            number.matched.map_or_else(|order| order, |count| usize::from(count).cmp(&self.digits.len()));
        let magnitudes = (number.scale + exponent).cmp(&self.scale).then(digits);
        ours.cmp(&sign(!self.digits.is_empty(), self.negative)).then(match ours {
            0 => Ordering::Equal,
            1 => magnitudes,
            _ => magnitudes.reverse(),
        })
    }
}
