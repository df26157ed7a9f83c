//! The headings and labels of HTML that name rows only where a browser shows them.
//!
//! The first reader doesn't know what is hidden. So the prover *vouches* for such a title with a pick where the name of
//! its end tag ends, and the reader of [hidden parts](super::sight) must take a pick there too.

use super::Dialect;
use super::language::{MAX_CAPTIONS, MAX_STRETCHES, Markup, Position};
use blindnotary_shape::language::Shape;

/// The most titles for which a proof may vouch in one request's pages. Each takes two of its 255 picks.
const MAX_VOUCHED: usize = 100;

/// A bit for each of a page's headings, and then for each of its labels.
pub fn titles(headings: u8, labels: u8) -> u8 {
    headings | labels << MAX_CAPTIONS
}

/// Some [`titles`].
#[derive(Clone, Copy, Default)]
pub struct Judged {
    /// Those that name nothing unless the prover vouches for them.
    pub titles: u8,
    /// Those of them that concern a list of all, and so matter wherever they stand.
    pub everywhere: u8,
    /// Those of them that name such a list's own place. The page is refused if one is hidden.
    pub needed: u8,
    /// How often the prover may vouch.
    pub most: usize,
}

impl Position {
    pub fn titles(self) -> u8 {
        titles(self.heading.map_or(0, |index| 1 << index), self.labels)
    }
}

impl Markup {
    /// Whether a `place` has its heading and its labels among the `found` [`titles`].
    pub fn has_titles(&self, place: Position, found: u8) -> bool {
        place.heading.is_none_or(|index| found >> index & 1 == 1)
            && self.has_labels(place.labels, found >> MAX_CAPTIONS)
    }

    pub fn judged(&self, shape: &Shape) -> Judged {
        let mut judged = Judged::default();
        if self.dialect == Dialect::Xml {
            return judged;
        }
        for unit in self.units.iter().filter(|unit| !self.watched(shape, unit).is_empty()) {
            let own = unit.position().titles();
            judged.titles |= own;
            if unit.takes_all {
                judged.needed |= own;
            } else {
                let rows = unit.list.map_or(self.most_pages, |list| shape.lists[list].most);
                judged.most += rows * own.count_ones() as usize;
            }
        }
        let excepted =
            self.exceptions().filter(|it| !self.chain(it.inside).any(|it| self.ancestors[it].is_hiding()));
        judged.everywhere = excepted.fold(judged.needed, |all, place| all | place.titles());
        judged.titles |= judged.everywhere;
        judged.most += MAX_STRETCHES * self.most_pages * judged.everywhere.count_ones() as usize;
        Judged { most: judged.most.min(MAX_VOUCHED), ..judged }
    }
}
