//! Why a shape is invalid, and why pages don't meet one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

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
    #[doc(hidden)]
    pub fn new(place: &str, cause: impl ToString) -> Self {
        Self { place: place.to_owned(), cause: cause.to_string() }
    }
}

/// Why pages don't meet a shape. Only [`Unmet::NewNames`] has any of their text, and no message has.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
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
        /// Where, if that is one place. It is for the borrower or the author, and not for a report.
        spot: Option<Spot>,
    },
    /// The pages would meet the shape if it [ignored](crate::Shape::ignoring) these.
    #[error("the pages have keys, words or markup that the shape doesn't know")]
    NewNames(BTreeSet<NewName>),
}

/// A place in the pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Spot {
    /// Among the pages of all requests.
    pub page: usize,
    /// Whether it is in the head, and not the body.
    pub in_head: bool,
    /// The first byte of what is wrong.
    pub offset: usize,
}

impl Unmet {
    /// A stable name for the kind of failure, such as `missing`.
    pub fn kind(&self) -> &'static str {
        if let Self::At { fault, .. } = self { fault.into() } else { self.into() }
    }

    /// Whether the pages lack only what a further page could bring.
    pub fn more_pages_may_help(&self) -> bool {
        matches!(self, Self::At { fault: Fault::NoRow | Fault::Total | Fault::NoEnd, .. })
    }

    #[doc(hidden)]
    pub fn at(place: &str, fault: Fault) -> Self {
        Self::At { place: place.to_owned(), fault, spot: None }
    }

    /// Says at which byte of its page it is.
    #[doc(hidden)]
    pub fn near(self, offset: usize) -> Self {
        self.moved(|spot| spot.offset = offset)
    }

    pub(crate) fn moved(mut self, change: impl FnOnce(&mut Spot)) -> Self {
        if let Self::At { spot, .. } = &mut self {
            change(spot.get_or_insert_default());
        }
        self
    }
}

/// A key, a class or a word that the shape doesn't know, in a part of the page that it reads, or an outline's
/// [edit](NewName::edit).
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewName {
    /// A JSON pointer into the shape's text: to a key's object, to a class's unit, or to a word's field or header.
    pub place: String,
    /// The page's text, so only the borrower may decide to share it.
    pub name: String,
}

/// A way to depart from a shape. Each variant's message says what it means.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, strum::IntoStaticStr, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Fault {
    #[error("the response's head is malformed, or its headers for framing and age are too many or too long")]
    NotHttp,
    #[error("the response has another status")]
    Status,
    #[error("the page is not one JSON value with only white space around it")]
    NotJson,
    #[error("the page nests more than {MAX_DEPTH} deep")]
    TooDeep,
    #[error(
        "the page lacks its `last_tag` or `last_line`, or leaves a tag, a quote or a named ancestor open"
    )]
    Cut,
    #[error("elements nest deeper than `nesting` allows in a named ancestor, or tables do in a named table")]
    Nesting,
    #[error("the page has something else here")]
    Differs,
    #[error(
        "the container of a list of `all` has a tag or a text outside its rows: declare it in `skip`, or end \
         `inside` with the rows' parent"
    )]
    Stray,
    #[error("a list of `all` may have rows here, in an ancestor or a table that only another unit names")]
    Covered,
    #[error(
        "a row like those of a list of `all` stands outside its place: widen the place, or name the other in `except`"
    )]
    Elsewhere,
    #[error(
        "an amount outside the place of a list of `all` may be one of its rows in other markup. If not, add the tag before \
         it to `other_amounts`"
    )]
    OtherAmount,
    #[error(
        "the row stands in a further element than the last of `inside`, and may be of another kind. If not, give its \
         unit \"depth\": {depth}"
    )]
    Deeper { depth: u8 },
    #[error("the row is hidden or struck out. If a script shows it, name the hidden element in `inside`")]
    Hidden,
    #[error(
        "the row follows a line that is no row, and may be under other titles. If not, name that line in `skip`"
    )]
    Section,
    #[error(
        "a quoted cell doesn't end at its quote, or has a line break though the shape doesn't say `quotes`"
    )]
    Quotes,
    #[error("the page has an escape character, or markup that its `dialect` lacks, such as CDATA in HTML")]
    Grammar,
    #[error("too few rows pass, and the amount or date of this one can't be read")]
    Unread,
    #[error("the page lacks this")]
    Missing,
    #[error("the page has this twice")]
    Repeated,
    #[error("the value doesn't fit the field's type and `like` or `pattern`")]
    Type,
    #[error(
        "the text isn't valid in the page's charset, or has a character too rare to read. Without a declared `charset`, that is UTF-8"
    )]
    Charset,
    #[error("the value has more bytes than the field's `longest`")]
    TooWide,
    #[error("the value fails the field's test")]
    Test,
    #[error("the total fails the field's test")]
    Total,
    #[error("the value differs between pages")]
    Varies,
    #[error("the link is masked or a placeholder, so other customers may have it too")]
    Masked,
    #[error("too few rows fit and pass their tests")]
    NoRow,
    #[error("the list has more rows than can be taken or counted")]
    TooManyRows,
    #[error("two rows have one id")]
    SameRow,
    #[error("the list may go on beyond these pages")]
    NoEnd,
    #[error("a page wasn't requested with the cursor of the page before")]
    Cursor,
    #[error("the page's new keys, classes or words are too many or too long to name")]
    TooManyNames,
    #[error("the page departs from its outline in too many places, or by too much text")]
    TooManyEdits,
    #[error("the page has one of the borrower's secrets here")]
    Secret { secret: usize, is_shown: bool },
    #[error("the file's line of titles lacks this one. It may have other titles, or another separator")]
    Title,
    #[error("a line among the rows has fewer or more cells than the titles")]
    Cells,
    #[error("the rows repeat names that are many times as long as the page")]
    Bloated,
}
