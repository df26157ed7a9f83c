//! Amounts with an exponent, as JSON's writers spell large and tiny numbers.

use super::AmountLike;

/// The largest exponent.
pub const MAX_EXPONENT: u8 = 15;

impl AmountLike {
    /// The end of `text` from its `e` or `E` on, if it may have an exponent and has that letter.
    pub fn exponent_of<'t>(&self, text: &'t str) -> Option<&'t str> {
        text.find(['e', 'E']).filter(|_| self.has_exponents).map(|at| &text[at..])
    }

    /// The same number without its exponent. A negative exponent must leave less than a unit.
    pub(crate) fn without_exponent(&self, text: &str) -> Option<String> {
        let Some(exponent) = self.exponent_of(text) else { return Some(text.to_owned()) };
        let (sign, number) =
            text.strip_suffix(exponent)?.split_at_checked(text.find(|c: char| c.is_ascii_digit())?)?;
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let digits = format!("{whole}{fraction}");
        let places = exponent[1..].strip_prefix(['+', '-']).unwrap_or(&exponent[1..]);
        let is_spelled = whole.len() == 1
            && !number.ends_with('.')
            && places.len() <= 2
            && digits.bytes().chain(places.bytes()).all(|byte| byte.is_ascii_digit());
        let places: usize = places.parse().ok().filter(|_| is_spelled)?;
        if exponent.contains('-') {
            let is_zero = digits.bytes().all(|digit| digit == b'0');
            let tiny = || format!("{sign}0.{}{digits}", "0".repeat(places - 1));
            return if is_zero {
                Some(format!("{sign}0"))
            } else {
                (whole != "0" && places > self.decimals.into()).then(tiny)
            };
        }
        let digits = format!("{digits:0<width$}", width = 1 + places);
        let (whole, fraction) = digits.split_at(1 + places);
        let point = if fraction.is_empty() { "" } else { "." };
        (places <= MAX_EXPONENT.into()).then(|| format!("{sign}{whole}{point}{fraction}"))
    }

    /// The bytes that a slot needs for the digits of a `spelling` with this `exponent`.
    pub fn scaled_len(&self, spelling: &str, exponent: &str) -> usize {
        let number = &spelling[..spelling.len() - exponent.len()];
        let moved = number.split_once('.').map_or(0, |it| it.1.len().saturating_sub(self.decimals.into()));
        number.len() - moved + exponent[1..].parse().unwrap_or(0)
    }
}
