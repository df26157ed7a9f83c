//! Why a reading can't be built, or doesn't hold.

use super::Field;

/// A fault of a reader or a reading itself, whatever the pages say.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadingError {
    /// A limit is exceeded.
    #[error("the proof would need more than {limit} {of}")]
    TooMany {
        /// What is counted.
        of: &'static str,
        /// How many are allowed.
        limit: usize,
    },
    /// No text at all is accepted.
    #[error("the reader accepts no page")]
    AcceptsNothing,
    /// What a byte adds to a value depends on later bytes.
    #[error("a value's spelling can't be read from left to right")]
    Ambiguous,
    /// A value's byte can be followed by something other than its next byte or its end.
    #[error("the reader can leave a value of field {} without ending it", .0.0)]
    UnendedValue(Field),
    /// A page's byte could be taken for a digit that the reader wrote with `DatePart::digit`.
    #[error("field {} is a date, so its reader may not copy bytes 0x90 to 0xbf; write a space instead", .0.0)]
    CopiedIntoDate(Field),
    /// A field is missing from the reading, or has room for no number of values.
    #[error("there is no room for the values of field {}", .0.0)]
    NoRoom(Field),
    /// There is no page, or the pages aren't as many as the readers.
    #[error("a reading needs at least one page, and one reader for each")]
    Pages,
}

impl ReadingError {
    pub(super) fn limit(of: &'static str, count: usize, limit: usize) -> Result<(), Self> {
        if count > limit { Err(Self::TooMany { of, limit }) } else { Ok(()) }
    }
}

/// The first way in which pages fail a reading. It describes hidden text, so it is for the prover alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// There are too many picks, or one lies outside the pages.
    #[error("the picked rows are too many, or aren't in the pages")]
    Picks,
    /// A reader refuses its page.
    #[error("page {page} departs from its shape at byte {offset}")]
    Shape {
        /// The page's index.
        page: usize,
        /// The first byte after which no ending could be accepted, or the page's length if it ends early.
        offset: usize,
    },
    /// A field has too few values, or too many.
    #[error("field {} has too few or too many values", field.0)]
    Count {
        /// That field.
        field: Field,
    },
    /// A value is longer than its field's width.
    #[error("a value of field {} is too long", field.0)]
    Width {
        /// That field.
        field: Field,
    },
    /// A check fails.
    #[error("check {check} on the pages' values fails")]
    Check {
        /// Its index.
        check: usize,
    },
}
