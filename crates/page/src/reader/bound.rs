//! Bounds on amounts that stay hidden: on each by itself, or on their sum.

use std::ops::Range;

use super::{Match, Place, Reader};
use crate::{
    Edition, Raw,
    amount::{self, Bounds, Medium, References, Sum, Variants},
    error::Result,
    html::affix::Affixes,
    json::Node,
};

/// What reading one byte of an amount in the clear costs, in a tape's effort.
pub(super) const EFFORT_OF_BYTE: usize = 1024;

pub(super) const TWO_READINGS: &str = "the value reads two ways, since a point before three digits can separate \
    thousands. Give the page's spelling of 1234.56 as the amount's example: 1.235 or 1234.560";

/// An amount in a page.
struct Located {
    ranges: Vec<Range<usize>>,
    medium: Medium,
    affixes: Affixes,
    references: References,
}

impl Reader<'_, '_> {
    /// Requires a match to be an amount that meets `bounds`. It stays hidden.
    pub fn bound(&mut self, found: &Match, bounds: &Bounds) -> Result<()> {
        let amount = self.amount(found, bounds, bounds.depends_on_locale())?;
        self.require(&amount, bounds)
    }

    /// Requires the matches to be amounts whose sum meets `bounds`. They stay hidden, and so does the sum.
    pub fn bound_sum(&mut self, matches: &[Match], bounds: &Bounds) -> Result<()> {
        bounds.check_length()?;
        let amounts =
            matches.iter().map(|found| self.amount(found, bounds, bounds.spelling().example().is_none()));
        let mut amounts: Vec<_> = amounts.collect::<Result<_>>()?;
        amounts.sort_by_key(|amount| amount.ranges.first().map(|range| range.start));
        let mut sum = Sum::new(bounds, amounts.first().map_or(Medium::TEXT, |amount| amount.medium))?;
        for amount in amounts {
            self.require(&amount, &sum.each).map_err(|error| match error.reason {
                Some("unmet") => amount::Unmet::Negative.error(),
                _ => error,
            })?;
            sum.add(self.tape, &amount.ranges, amount.medium, &amount.references)?;
        }
        sum.finish(self.tape)
    }

    /// Where an amount lies, once it is sure to have no other sign, and with `minds_locale` no other reading.
    fn amount(&mut self, found: &Match, bounds: &Bounds, minds_locale: bool) -> Result<Located> {
        let Raw { ranges, markup, encoding } = self.raw(found)?;
        let affixes = self.check_sign(found, bounds)?;
        let is_number = matches!(found.place, Place::Json(Node { string: None, .. }));
        let medium = Medium { markup, encoding };
        self.tape.spend(ranges.iter().map(Range::len).sum::<usize>().saturating_mul(EFFORT_OF_BYTE))?;
        let references = References::of(self.tape, &ranges, medium)?;
        let bounds = &bounds.clone().reading(&references);
        if !is_number && minds_locale && self.may_read_two_ways(&ranges, medium, bounds)? {
            self.object("spelling", TWO_READINGS)?;
        }
        self.bounded.extend(ranges.iter().cloned());
        ranges.iter().for_each(|range| self.tape.note_probed(range.clone()));
        Ok(Located { ranges, medium, affixes, references })
    }

    fn may_read_two_ways(
        &mut self,
        ranges: &[Range<usize>],
        medium: Medium,
        bounds: &Bounds,
    ) -> Result<bool> {
        if ranges.iter().all(|range| self.tape.known(range.clone()).is_some()) {
            return Ok(bounds.reads_two_ways(&self.tape.gather(ranges), medium));
        }
        match self.edition {
            Edition::V1 | Edition::V2 => Ok(false),
            Edition::V3 => {
                self.tape.require(ranges.to_vec(), amount::ONE_READING_V3.clone())?;
                Ok(ranges.iter().map(Range::len).sum::<usize>() >= "1&#46;000".len())
            }
            Edition::V4 => {
                let key = (
                    bounds.spelling().clone(),
                    medium,
                    Variants::of(self.tape, ranges, medium, bounds.spelling())?,
                );
                let make = |key: &(_, _, _)| Ok(vec![amount::one_reading(&key.0, key.1, key.2)?]);
                let shape = self.tape.shapes(key, amount::effort(0), make)?.remove(0);
                self.tape.require(ranges.to_vec(), shape).map(|()| false)
            }
        }
    }

    fn require(&mut self, amount: &Located, bounds: &Bounds) -> Result<()> {
        let (ranges, medium) = (&amount.ranges[..], amount.medium);
        let bounds = &bounds.within(&amount.affixes).reading(&amount.references);
        let variants = Variants::of(self.tape, ranges, medium, bounds.spelling())?;
        if ranges.iter().all(|range| self.tape.known(range.clone()).is_some()) {
            return bounds.check(&self.tape.gather(ranges), medium).map_err(|unmet| unmet.error());
        }
        let key = (bounds.clone(), medium, variants);
        let shapes = self.tape.shapes(key, bounds.effort(), |_| bounds.shapes_of(medium, variants))?;
        shapes.into_iter().try_for_each(|shape| self.tape.require(ranges.to_vec(), shape))
    }
}
