//! Why a shape is invalid, and why pages don't meet one.

use std::collections::BTreeSet;

use crate::{MAX_DEPTH, MAX_TEXT};

/// A fault of the shape itself, which its author must mend.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("at {place:?}: {cause}")]
pub struct ShapeError {
    /// A JSON pointer into the shape's text.
    pub place: String,
    /// What is wrong there.
    pub cause: String,
}

impl ShapeError {
    pub(crate) fn new(place: &str, cause: impl ToString) -> Self {
        Self { place: place.to_owned(), cause: cause.to_string() }
    }
}

/// Why pages don't meet a shape. Only [`Unmet::NewKeys`] has any of their text.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unmet {
    /// The pages aren't as many as the shape allows.
    #[error("each request needs at least one page, and no more than its `pages`")]
    Pages,
    /// The pages exceed [`MAX_TEXT`].
    #[error("the pages have more than {MAX_TEXT} bytes together")]
    TooLong,
    /// A pick isn't the first byte of a row that may be picked.
    #[error("a pick is not at the start of a row that may be picked")]
    Picks,
    /// The pages depart from the shape.
    #[error("at {place:?}: {fault}")]
    At {
        /// A JSON pointer into the shape's text.
        place: String,
        /// What is wrong with the pages there.
        fault: Fault,
    },
    /// The pages would meet the shape if these keys were free.
    #[error("the pages have keys that the shape doesn't know")]
    NewKeys(BTreeSet<NewKey>),
}

impl Unmet {
    pub(crate) fn at(place: &str, fault: Fault) -> Self {
        Self::At { place: place.to_owned(), fault }
    }
}

/// A key that the shape doesn't list, in an object that it reads.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NewKey {
    /// A JSON pointer to the object in the shape's text.
    pub place: String,
    /// The key. It is the page's text, so only the borrower may decide to share it.
    pub name: String,
}

/// A way to depart from a shape. Each variant's message says what it means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Fault {
    #[error("the page is not one JSON value with only white space around it")]
    NotJson,
    #[error("the page nests more than {MAX_DEPTH} deep")]
    TooDeep,
    #[error("the page has something else here")]
    Differs,
    #[error("the key is missing")]
    Missing,
    #[error("the key is there twice")]
    Repeated,
    #[error("the text is right, but is escaped in an unusual way")]
    Escapes,
    #[error("the value doesn't fit the field's type and `like`")]
    Type,
    #[error("the value has more bytes than the field's `longest`")]
    TooWide,
    #[error("the value fails the field's test")]
    Test,
    #[error("the total fails the field's test")]
    Total,
    #[error("the value differs between pages")]
    Varies,
    #[error("no row fits and passes its tests")]
    NoRow,
    #[error("the list has more rows than can be taken or counted")]
    TooManyRows,
    #[error("two rows have one id")]
    SameRow,
    #[error("the list may go on beyond this page")]
    NoEnd,
}
