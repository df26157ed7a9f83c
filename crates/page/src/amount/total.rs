//! The sum of amounts that stay hidden.
//!
//! The proof of a sum reads an amount simply: its digits make a whole number, and one byte of a given set makes
//! it negative. This file makes sure that the simple reading is the right one. Each amount must be spelled so that
//! it is, and what would mislead it is disclosed and left out: escapes, and a plain decimal's point.

use std::ops::Range;

use blindnotary_zk::relation::{ByteSet, Shape, Term, Total};

use super::{
    Bounds, Medium, References, Unmet,
    medium::DIRECTION_MARKS,
    spelling::{Decimals, Form},
};
use crate::{
    Markup,
    error::{Kind, Result},
    tape::{QUOTING, Set, Tape},
};

/// The most amounts in one sum.
pub const MAX_TERMS: usize = 10_000;
/// The most bytes of one amount of a sum, without its escapes.
const MAX_TERM_LEN: usize = 48;

/// The amounts of one sum so far.
pub(crate) struct Sum<'b> {
    bounds: &'b Bounds,
    /// What each amount must meet by itself.
    pub each: Bounds,
    /// Characters that only a negative amount has. Each negative form of `each` has one.
    signs: Vec<char>,
    /// Bytes that only a negative amount has. Each of `signs` has one, unless it is escaped.
    sign_bytes: Vec<u8>,
    terms: Vec<Term>,
    ranges: Vec<Range<usize>>,
}

impl<'b> Sum<'b> {
    /// The sum of no amounts, on a page with the encoding of `medium`.
    pub fn new(bounds: &'b Bounds, medium: Medium) -> Result<Self> {
        let unescaped = |symbol| Medium { markup: Markup::Plain, ..medium }.ways(symbol);
        let mut spelling = bounds.spelling.clone();
        let is_plain = spelling.digits.decimals == Decimals::Any;
        let affixes = |form: &Form| [&form.prefix[..], &form.suffix].concat();
        let mut positive = spelling.clone();
        positive.forms.truncate(1);
        let shared = positive.symbols().into_iter().chain(DIRECTION_MARKS).flat_map(unescaped).flatten();
        let shared: Vec<u8> = shared.chain(*b"\t\n\x0c\r").collect();

        let is_sign = |symbol: &char| {
            let tells = |way: &Vec<u8>| way.iter().any(|byte| !shared.contains(byte));
            !positive.symbols().contains(symbol)
                && !DIRECTION_MARKS.contains(symbol)
                && unescaped(*symbol).iter().all(tells)
        };
        let signs: Vec<char> = spelling.symbols().into_iter().filter(is_sign).collect();
        let mut sign_bytes: Vec<u8> = signs.iter().copied().flat_map(unescaped).flatten().collect();
        sign_bytes.retain(|byte| !shared.contains(byte));
        spelling.forms.retain(|form| {
            let has_point = is_plain && affixes(form).contains(&'.');
            !form.negative || (affixes(form).iter().any(|symbol| signs.contains(symbol)) && !has_point)
        });

        // In some encodings a character's later bytes look like ASCII.
        let misleads = |way: Vec<u8>| way.len() > 1 && way.iter().any(u8::is_ascii);
        let symbols = spelling.symbols().into_iter().chain(DIRECTION_MARKS);
        let problem = format_args!("amounts in the encoding {} can't be summed", medium.encoding.name());
        Kind::Selector.unless(!symbols.flat_map(unescaped).any(misleads), problem)?;

        // Or one credit in a list of debts would lower their total.
        let no_negatives = bounds.at_most.is_some() && !spelling.allows_negatives();
        let each = Bounds::parse(spelling, no_negatives.then_some("0"), None)?;
        Ok(Self { bounds, each, signs, sign_bytes, terms: Vec::new(), ranges: Vec::new() })
    }

    /// Adds the amount in `ranges`, which the caller requires to meet [`Sum::each`].
    pub fn add(
        &mut self,
        tape: &mut Tape,
        ranges: &[Range<usize>],
        medium: Medium,
        references: &References,
    ) -> Result<()> {
        let problem = format_args!("a sum has at most {MAX_TERMS} amounts");
        Kind::TooLarge.unless(self.terms.len() < MAX_TERMS, problem)?;
        let is_after =
            self.ranges.last().zip(ranges.first()).is_none_or(|(last, next)| last.end <= next.start);
        Kind::Selector
            .unless(is_after, "one match lies within or before another, so it might count twice")?;
        let (is_plain, decimals) = match self.each.spelling.digits.decimals {
            Decimals::Any => (true, 0),
            Decimals::After(_, count) | Decimals::Implied(count) => (false, count),
        };
        let stops = QUOTING.with(Set::of(if is_plain { b"&.eE" } else { b"&" }));
        let mut negative = false;
        let mut len = 0;
        let mut point = None;
        for range in ranges {
            let mut at = range.start;
            loop {
                let stop = tape.within(at..range.end, stops)?;
                self.ranges.extend((at < stop).then_some(at..stop));
                len += stop - at;
                if stop == range.end {
                    break;
                }
                let (symbol, end) = self.symbol(tape, stop..range.end, medium, references)?;
                negative |= self.signs.contains(&symbol);
                point = point.or((is_plain && symbol == '.').then_some(len));
                at = end;
            }
        }
        let problem = format_args!("an amount of a sum has at most {MAX_TERM_LEN} bytes");
        Kind::TooLarge.unless(len <= MAX_TERM_LEN, problem)?;
        tape.spend(32 * len * len)?;
        let decimals = match point {
            None => decimals,
            Some(point) => self.require_decimals(tape, len - point)?,
        };
        self.terms.push(Term { len: len as u8, decimals, negative });
        Ok(())
    }

    /// Requires the last `count` bytes, which follow a point, to be digits.
    fn require_decimals(&self, tape: &mut Tape, count: usize) -> Result<u8> {
        let places = self.ranges.iter().rev().flat_map(|range| range.clone().rev()).take(count);
        let digits = Shape::within(ByteSet::of(b"0123456789"));
        tape.require(places.map(|at| at..at + 1).collect(), digits).map_err(|error| {
            error.about("a sum needs the amount's example, unless each amount ends with its decimals")
        })?;
        Ok(count as u8)
    }

    /// Discloses the point or the escape at the start of `range`. Gives its character, and where it ends.
    fn symbol(
        &self,
        tape: &mut Tape,
        range: Range<usize>,
        medium: Medium,
        references: &References,
    ) -> Result<(char, usize)> {
        let symbols = self.each.spelling.symbols().into_iter().chain(DIRECTION_MARKS);
        let is_exponent =
            |symbol| self.each.spelling.digits.decimals == Decimals::Any && "eE".contains(symbol);
        let rest = &tape.bytes()[range.clone()];
        let found = symbols.filter(|&symbol| !is_exponent(symbol)).find_map(|symbol| {
            Some((
                symbol,
                references.ways(medium, symbol).into_iter().find(|way| rest.starts_with(way))?.len(),
            ))
        });
        let problem = "an amount with an exponent, or with an escape that stays hidden, can't be summed";
        let (symbol, len) = found.ok_or_else(|| Kind::Selector.error(problem).because("spelling"))?;
        tape.show(range.start..range.start + len)?;
        Ok((symbol, range.start + len))
    }

    /// Requires the sum to be within its bounds.
    pub fn finish(self, tape: &mut Tape) -> Result<()> {
        let Bounds { at_least, at_most, .. } = self.bounds.clone();
        let shape = |at_least, at_most| {
            Shape::Total(
                Total::new(self.terms.clone(), ByteSet::of(&self.sign_bytes), at_least, at_most).into(),
            )
        };
        if self.ranges.iter().any(|range| tape.known(range.clone()).is_none()) {
            return tape.require(self.ranges.clone(), shape(at_least, at_most));
        }
        let text = tape.gather(&self.ranges);
        let low = at_least.filter(|least| !shape(Some(least.clone()), None).admits(&text)).map(Unmet::TooLow);
        let high = at_most.filter(|most| !shape(None, Some(most.clone())).admits(&text)).map(Unmet::TooHigh);
        low.or(high).map_or(Ok(()), |unmet| Err(unmet.error().about("in total")))
    }
}
