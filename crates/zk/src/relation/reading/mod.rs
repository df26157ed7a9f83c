//! Proves that hidden pages have a shape, and that values found at hidden places in them pass checks.
//!
//! A [`Reader`] is an automaton that accepts a page and labels its values. A [`Reading`] gives each page a
//! reader, makes room for each [`Field`]'s values, and lists the [`Check`]s on them. [`Reading::interpret`]
//! says in the clear what a proof of it means, and `docs/spec/table-scan.md` specifies that proof.
//!
//! ```
//! use blindnotary_zk::relation::reading::{Check, Field, Label, Pick, Reader, Reading, Room};
//! use blindnotary_zk::relation::{HeadStart, Plain, Relation};
//!
//! // Each line is an amount. A line whose first byte is picked is a value, and the others go unread.
//! #[derive(Clone, PartialEq, Eq, Hash)]
//! enum Line { Start, Taken, Skipped }
//! let pay = Field(0);
//! let reader = Reader::explore(
//!     |byte| byte,
//!     Line::Start,
//!     |line, byte, picked| match (line, byte, picked) {
//!         (Line::Start, b'0'..=b'9', true) | (Line::Taken, b'0'..=b'9', false) => {
//!             Some((Line::Taken, Label::Copy(pay)))
//!         }
//!         (Line::Taken, b'\n', false) => Some((Line::Start, Label::End(pay))),
//!         (Line::Start | Line::Skipped, b'\n', false) => Some((Line::Start, Label::None)),
//!         (Line::Start | Line::Skipped, _, false) => Some((Line::Skipped, Label::None)),
//!         _ => None,
//!     },
//!     |line| (*line == Line::Start).then_some(Label::None),
//! )?;
//! let reading = Reading {
//!     readers: vec![reader],
//!     fields: vec![Room { width: 8, values: 1..=4 }],
//!     most_picks: 4,
//!     checks: vec![Check::Amounts { field: pay, decimals: 0, each: 1..=i128::MAX, total: 900..=i128::MAX }],
//! };
//! let page = b"700\n-35\n250\n";
//! let picks = [0, 8].map(|offset| Pick { page: 0, offset });
//! assert_eq!(reading.interpret(&[page], &picks)?, [[b"700", b"250"]]);
//!
//! // A real page's bytes come from `Relation::decrypt`.
//! let mut relation = Relation::new();
//! relation.read(reading, vec![page.map(Plain::known).to_vec()])?;
//! let proof = relation.prove_picking(&mut HeadStart::default(), &[], &picks, &[0; 32])?;
//! relation.verify(&[0; 32], &proof)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod check;
mod copying;
mod distinct;
mod error;
mod gaps;
mod kinds;
mod machine;
mod minimal;
mod plan;
mod prover;
mod reader;
mod rules;
mod scaled;
mod slot;
mod sparse;
mod stepping;
mod stored;
mod symbols;
#[cfg(test)]
mod tests;
mod trace;
mod unmasked;
mod verifier;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

pub use self::check::{Check, Date, DatePart};
pub use self::error::{Mismatch, ReadingError};
pub use self::kinds::{ByteSet, Kinds};
pub(super) use self::plan::Plan;
pub(super) use self::prover::prove;
pub use self::reader::{Label, Reader};
pub use self::scaled::{EXPONENT, TINY};
pub(super) use self::symbols::{SYMBOL_COLUMNS, SymbolClaim, picked};
pub(super) use self::trace::Trace;
pub use self::unmasked::is_unmasked;
pub(super) use self::verifier::verify;

/// The most states of a [`Reader`].
pub const MAX_STATES: usize = 1 << 16;

/// The most states of a [`Reading`]'s different readers together.
const MAX_ALL_STATES: usize = 2 * MAX_STATES;

/// The most bytes of a [`Reading`]'s pages together.
pub const MAX_TEXT: usize = 1 << 22;

/// The most pages of a [`Reading`], and likewise the most fields, checks and picks.
pub const MAX_COUNT: usize = 255;

/// The most values of one field.
pub const MAX_VALUES: usize = 1024;

/// The most bytes of one value.
pub const MAX_WIDTH: usize = 256;

/// The most bytes that a [`Reading`] has room for, in all its fields together.
pub const MAX_ROOM: usize = 1 << 15;

/// A list of values, by its index in [`Reading::fields`]. Several pages may add to one field.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Field(pub u8);

impl Field {
    fn index(self) -> usize {
        self.0.into()
    }
}

/// The room for a field's values. A proof pays for all of it, and hides how much is used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Room {
    /// The most bytes that a value may have.
    pub width: usize,
    /// How many values the pages must give together.
    pub values: RangeInclusive<usize>,
}

impl Room {
    fn slots(&self) -> usize {
        *self.values.end()
    }
}

/// A byte that the prover marks in secret, to tell the reader which row to take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pick {
    /// The page's index.
    pub page: usize,
    /// The byte's index in that page.
    pub offset: usize,
}

/// A public claim about hidden pages. [`Relation::read`](super::Relation::read) adds it to a proof.
#[derive(Clone, Debug)]
pub struct Reading {
    /// One for each page. Equal readers share their states.
    pub readers: Vec<Reader>,
    /// One for each field that a reader or a check names.
    pub fields: Vec<Room>,
    /// How many bytes the prover may pick, in all the pages together.
    pub most_picks: usize,
    /// What must hold of the values.
    pub checks: Vec<Check>,
}

impl Reading {
    /// Reads the pages in the clear, and returns each field's values in the pages' order.
    ///
    /// A proof of this reading exists exactly if this succeeds for some picks.
    ///
    /// # Panics
    ///
    /// If the pages aren't as many as the readers, and possibly if [`Reading::validate`] fails.
    pub fn interpret(&self, pages: &[&[u8]], picks: &[Pick]) -> Result<Vec<Vec<Vec<u8>>>, Mismatch> {
        assert_eq!(pages.len(), self.readers.len(), "each page has one reader");
        let picks: BTreeSet<Pick> = picks.iter().copied().collect();
        let exists = |pick: &Pick| pages.get(pick.page).is_some_and(|page| pick.offset < page.len());
        if picks.len() > self.most_picks || !picks.iter().all(exists) {
            return Err(Mismatch::Picks);
        }
        let mut values: Vec<Vec<Vec<u8>>> = vec![Vec::new(); self.fields.len()];
        let mut starts: Vec<Vec<Pick>> = vec![Vec::new(); self.fields.len()];
        for (page, (reader, text)) in self.readers.iter().zip(pages).enumerate() {
            let found = reader.locate(text, |offset| picks.contains(&Pick { page, offset }));
            for (field, offset, value) in found.map_err(|offset| Mismatch::Shape { page, offset })? {
                values[field.index()].push(value);
                starts[field.index()].push(Pick { page, offset });
            }
        }
        for (field, (room, values)) in (0..).map(Field).zip(self.fields.iter().zip(&values)) {
            if !room.values.contains(&values.len()) {
                return Err(Mismatch::Count { field });
            }
            if values.iter().any(|value| value.len() > room.width) {
                return Err(Mismatch::Width { field });
            }
        }
        match self.checks.iter().position(|check| !check.holds(&values, &starts)) {
            Some(check) => Err(Mismatch::Check { check }),
            None => Ok(values),
        }
    }

    /// Checks that every field that is named has room, that no date's digits can be copied from a page, and
    /// the limits that don't depend on the pages' sizes.
    pub fn validate(&self) -> Result<(), ReadingError> {
        if self.readers.is_empty() {
            return Err(ReadingError::Pages);
        }
        ReadingError::limit("pages", self.readers.len(), MAX_COUNT)?;
        ReadingError::limit("fields", self.fields.len(), MAX_COUNT)?;
        ReadingError::limit("picks", self.most_picks, MAX_COUNT)?;
        ReadingError::limit("checks", self.checks.len(), MAX_COUNT)?;
        let readers = self.different_readers();
        ReadingError::limit("states", readers.iter().map(|reader| reader.states()).sum(), MAX_ALL_STATES)?;
        let edges = readers.iter().map(|reader| reader.graph().edges().len()).sum();
        ReadingError::limit("transitions", edges, reader::MAX_EDGES)?;
        for (field, room) in (0..).map(Field).zip(&self.fields) {
            ReadingError::limit("values in a field", room.slots(), MAX_VALUES)?;
            ReadingError::limit("bytes in a value", room.width, MAX_WIDTH)?;
            if room.values.is_empty() {
                return Err(ReadingError::NoRoom(field));
            }
        }
        let room = self.fields.iter().map(|room| room.slots() * room.width).sum();
        ReadingError::limit("bytes of room for values", room, MAX_ROOM)?;
        let labelled = self.readers.iter().filter_map(Reader::last_field);
        let mut named = labelled.chain(self.checks.iter().flat_map(Check::fields));
        if let Some(field) = named.find(|field| field.index() >= self.fields.len()) {
            return Err(ReadingError::NoRoom(field));
        }
        let lacks_copy = |check: &Check| matches!(*check, Check::Twinned { pages: [first, copy], .. } if first >= copy || usize::from(copy) >= self.readers.len());
        if self.checks.iter().any(lacks_copy) {
            return Err(ReadingError::Pages);
        }
        self.checks.iter().try_for_each(|check| check.validate(&self.fields))?;
        self.validate_dates(&readers)
    }

    /// Checks that no byte of a page can pass for a digit that a reader wrote into a date.
    fn validate_dates(&self, readers: &[&Reader]) -> Result<(), ReadingError> {
        let dates: BTreeSet<Field> = (self.checks.iter())
            .filter(|check| matches!(check, Check::Dates { .. }))
            .flat_map(Check::fields)
            .collect();
        for (field, mut symbols) in readers.iter().flat_map(|reader| reader.copies()) {
            if dates.contains(&field) && symbols.any(|symbol| DatePart::is_digit(symbol as u8)) {
                return Err(ReadingError::CopiedIntoDate(field));
            }
        }
        Ok(())
    }

    /// Each reader once, in the order of their first pages.
    fn different_readers(&self) -> Vec<&Reader> {
        let is_new = |&(page, reader): &(usize, &Reader)| !self.readers[..page].contains(reader);
        self.readers.iter().enumerate().filter(is_new).map(|(_, reader)| reader).collect()
    }
}
