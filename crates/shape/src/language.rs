//! A valid shape. Fields, lists and tests belong to no format of page, so that others can join JSON.

use std::ops::RangeInclusive;

use jiff::civil::Date;

use crate::like::{AmountLike, DateLike};

/// The pages' part of a template: a skeleton of each request's page, and its fields' types and tests.
#[derive(Clone, Debug)]
pub struct Shape {
    pub(crate) requests: Vec<Request>,
    /// In the order of their names.
    pub(crate) fields: Vec<Field>,
    pub(crate) lists: Vec<List>,
}

impl Shape {
    /// Whether these are numbers of pages that the requests may have.
    pub(crate) fn allows(&self, counts: &[usize]) -> bool {
        let allows = |(request, count): (&Request, &usize)| (1..=request.most_pages).contains(count);
        counts.len() == self.requests.len() && self.requests.iter().zip(counts).all(allows)
    }

    /// The fields that each taken row of a list gives, with their indices.
    pub(crate) fn fields_of(&self, list: usize) -> impl Iterator<Item = (usize, &Field)> {
        self.fields.iter().enumerate().filter(move |(_, field)| field.home == Home::List(list))
    }
}

#[derive(Clone, Debug)]
pub struct Request {
    pub most_pages: usize,
    pub body: Body,
}

/// The skeleton of a response's body, by its format.
#[derive(Clone, Debug)]
pub enum Body {
    Json(Node),
}

/// The skeleton of a JSON value.
#[derive(Clone, Debug)]
pub struct Node {
    /// Where the shape's text has it.
    pub place: String,
    pub form: Form,
}

#[derive(Clone, Debug)]
pub enum Form {
    Free,
    /// A constant string.
    Text(String),
    /// A constant number, `true`, `false` or `null`, as it is spelled.
    Bare(String),
    EmptyList,
    /// A value of the field with this index.
    Field(usize),
    /// One of the words for which a row is skipped.
    Skip(Vec<Word>),
    /// The number of rows of the list with this index.
    Count(usize),
    /// In the order of their keys.
    Object(Vec<(String, Node)>),
    /// The list with this index. `skipped` is the skeleton of the rows that `take: all` leaves out.
    Rows {
        list: usize,
        row: Box<Node>,
        skipped: Option<Box<Node>>,
    },
}

impl Node {
    pub fn is_free(&self) -> bool {
        matches!(self.form, Form::Free)
    }
}

#[derive(Clone, Debug)]
pub struct List {
    pub place: String,
    pub take: Take,
    /// The most rows that are taken, from all pages together.
    pub most: usize,
    /// The field that no two taken rows share.
    pub distinct: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Take {
    Some,
    All(End),
}

/// What shows that a list doesn't go on elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// A constant of the skeleton.
    Flag,
    /// A [`Form::Count`], which is at most [`MAX_COUNTED`].
    Count,
    FewerThan(usize),
}

/// The most rows, skipped ones included, of a list whose end is a count.
pub const MAX_COUNTED: usize = 63;

/// A proof counts to 64, so it counts a page that holds `size` rows in groups of this many. The groups must
/// fill the page exactly, and each row in a group multiplies the list's states.
pub fn rows_per_tally(size: usize) -> Option<usize> {
    (1..=20).find(|&rows| size.is_multiple_of(rows) && size / rows <= 65)
}

#[derive(Clone, Debug)]
pub struct Field {
    pub name: String,
    pub place: String,
    pub kind: Kind,
    pub home: Home,
    pub show: bool,
    /// The most bytes of a value, as the page spells it.
    pub longest: usize,
}

/// Where a field's values come from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Home {
    /// Every page of the requests with these indices has it once, with the same value.
    Requests(Vec<usize>),
    /// Every taken row of the list with this index has it once.
    List(usize),
}

/// A field's type, with its spelling and tests.
#[derive(Clone, Debug)]
pub enum Kind {
    Name,
    Text,
    Id,
    /// An empty `take` tests nothing.
    Word {
        take: Vec<Word>,
        skip: Vec<Word>,
    },
    Date {
        like: DateLike,
        within: RangeInclusive<Date>,
    },
    /// The bounds count in units of the last decimal of `like`.
    Amount {
        like: AmountLike,
        each: RangeInclusive<i128>,
        total: RangeInclusive<i128>,
    },
}

impl Kind {
    /// The least that the values must add up to.
    pub fn least_total(&self) -> Option<i128> {
        match self {
            Self::Amount { total, .. } => Some(*total.start()).filter(|&least| least != i128::MIN),
            _ => None,
        }
    }

    /// Whether the values' sum has an upper bound.
    pub fn caps_total(&self) -> bool {
        matches!(self, Self::Amount { total, .. } if *total.end() != i128::MAX)
    }

    /// The words for which a row is skipped.
    pub fn skip(&self) -> &[Word] {
        match self {
            Self::Word { skip, .. } => skip,
            _ => &[],
        }
    }
}

/// A text that a value must be, or start with.
#[derive(Clone, Debug)]
pub struct Word {
    pub text: String,
    pub is_prefix: bool,
}

impl Word {
    pub fn fits(&self, text: &str) -> bool {
        if self.is_prefix { text.starts_with(&self.text) } else { text == self.text }
    }
}
