//! A valid shape. Fields, lists and tests belong to no format of page, so that others can join JSON.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::Arc;

use blindnotary_text::Charset;
use jiff::{civil::Date, tz::Offset};

use crate::Edition;
use crate::escapes::{Escapes, forms};
use crate::frozen::Frozen;
use crate::head::Head;
use crate::like::{AmountLike, DateLike, IdPattern, Piece};
use crate::outline::Outline;
use crate::veil::Veil;

/// The pages' part of a template: a skeleton of each request's page, and its fields' types and tests.
#[derive(Clone, Debug)]
pub struct Shape {
    #[doc(hidden)]
    pub edition: Edition,
    /// Whether it [describes all of its pages](crate::closed).
    pub(crate) is_closed: bool,
    #[doc(hidden)]
    pub requests: Vec<Request>,
    /// In the order of their names, and then a copy of the link for each further home that it has.
    #[doc(hidden)]
    pub fields: Vec<Field>,
    #[doc(hidden)]
    pub lists: Vec<List>,
    /// The places of the constants in JSON that say that a list is whole.
    #[doc(hidden)]
    pub end_flags: Vec<String>,
    /// The places in JSON that no change can loosen: those flags, and what its requests have under `held`.
    pub(crate) held: Vec<String>,
    /// What it was parsed from.
    #[doc(hidden)]
    pub text: Arc<serde_json::Value>,
    /// Whether all requests send the same secrets.
    pub(crate) has_one_login: bool,
    /// Whether a `unique` link may repeat one digit, as it could in the proofs of release 0.6.0.
    pub(crate) spares_link: bool,
    /// Whether the interpreter compares values of JSON and headers with their constants.
    #[doc(hidden)]
    pub has_tests: bool,
    /// What the interpreter must not read. Only a prover has any.
    #[doc(hidden)]
    pub veil: Veil,
    /// That of the request whose page is being parsed, read or compiled. Readers before format 7 know none.
    pub(crate) charset: Option<Charset>,
}

impl Shape {
    /// The shape with which to read or compile the body of `request`.
    pub(crate) fn for_body(&self, request: &Request) -> Cow<'_, Self> {
        match self.charset.map(|_| request.charset) {
            same if same == self.charset => Cow::Borrowed(self),
            charset => Cow::Owned(Self { charset, ..self.clone() }),
        }
    }

    /// Whether the constant at `place` is the flag that ends a list.
    pub fn is_end_flag(&self, place: &str) -> bool {
        self.end_flags.iter().any(|it| it == place)
    }

    /// Whether these are numbers of pages that the requests may have.
    pub(crate) fn allows(&self, counts: &[usize]) -> bool {
        let allows = |(request, count): (&Request, &usize)| (1..=request.most_pages).contains(count);
        counts.len() == self.requests.len() && self.requests.iter().zip(counts).all(allows)
    }

    /// The list whose rows own what stands in a row of `list`: the nearest that doesn't take just one.
    pub(crate) fn owner(&self, list: Option<usize>) -> Option<usize> {
        std::iter::successors(list, |&list| self.lists[list].parent)
            .find(|&it| self.lists[it].take != Take::One)
    }

    /// Whether the borrower can leave rows of `list` out, or a row that it stands in.
    pub(crate) fn may_omit(&self, list: &List) -> bool {
        let mut around = std::iter::successors(Some(list), |list| Some(&self.lists[list.parent?]));
        around.any(|list| !matches!(list.take, Take::All(_)))
    }

    /// The indices of the link and of its copies, which all have one value.
    pub(crate) fn links(&self) -> impl Iterator<Item = usize> {
        (0..self.fields.len()).filter(|&index| self.fields[index].is_link)
    }

    /// Whether it has a link, of which its author says that the bank gives no two customers one value.
    pub fn has_unique_link(&self) -> bool {
        self.links().any(|link| self.fields[link].is_unique)
    }

    /// Whether a placeholder in the link could pair two people. One request's pages have one login.
    pub(crate) fn link_may_be_shared(&self) -> bool {
        let is_spared = self.has_unique_link() && (self.spares_link || !self.is_closed);
        self.requests.len() > 1 && !self.has_one_login && !is_spared
    }

    /// The shape as release 0.6.0 read it, if that took more placeholders for a link.
    pub fn sparing_link(&self) -> Option<Self> {
        (self.has_unique_link() && self.link_may_be_shared())
            .then(|| Self { spares_link: true, ..self.clone() })
    }

    /// Whether it came from [`Shape::sparing_link`].
    pub fn spares_link(&self) -> bool {
        self.spares_link
    }

    /// Whether the link needs a digit other than 0, since a word such as `unknown` could fit its pattern.
    pub(crate) fn link_needs_digit(&self) -> bool {
        let may_be_word = |link: usize| !self.fields[link].pattern.as_ref().is_some_and(IdPattern::is_code);
        self.link_may_be_shared() && !self.has_unique_link() && self.links().any(may_be_word)
    }

    /// The fields that each taken row of a list gives, with their indices.
    pub(crate) fn fields_of(&self, list: usize) -> impl Iterator<Item = (usize, &Field)> {
        self.fields.iter().enumerate().filter(move |(_, field)| field.home == Home::List(list))
    }
}

#[derive(Clone, Debug)]
pub struct Request {
    pub most_pages: usize,
    pub head: Head,
    pub body: Body,
    /// That of its markup or CSV. JSON is always UTF-8.
    pub charset: Charset,
    pub cursor: Option<Cursor>,
}

/// The text in a page with which the next one is requested.
#[derive(Clone, Debug)]
pub struct Cursor {
    /// An id that isn't among the shape's fields.
    pub field: Field,
    /// If the page gives the next one's whole address, the key in its query whose value this is.
    pub parameter: Option<String>,
    /// How a request spells it.
    pub escapes: Escapes,
    /// Whether each page must be requested with it. Only a list that takes all rows needs that.
    pub is_proved: bool,
    /// Whether the last page must have none.
    pub ends: bool,
    /// Whether every page must have its key.
    pub is_needed: bool,
}

/// The skeleton of a response's body, by its format.
#[derive(Clone, Debug)]
pub enum Body {
    Json(Node),
    /// The `markup` or `csv` of version 3.
    Frozen(Arc<dyn Frozen>),
    Outline(Outline),
    /// A file that is shown whole, and so isn't read.
    Document(crate::Document),
}

impl Body {
    /// The skeleton of its JSON, or of its script's.
    pub fn json(&self) -> Option<&Node> {
        match self {
            Self::Json(node) | Self::Outline(Outline { json: Some(node), .. }) => Some(node),
            _ => None,
        }
    }

    /// The picks that a page needs outside its lists.
    pub fn picks(&self) -> usize {
        self.frozen().map_or(0, |it| it.facts().picks)
    }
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
    /// Any string, number, `true`, `false` or `null`.
    Scalar,
    /// Any string or number. Only a change gives this, which must not allow a literal unseen.
    TextOrNumber,
    /// One of these, which the first byte tells apart. None has a field.
    Either(Vec<Node>),
    /// The value of a key that may be missing.
    Optional(Box<Node>),
    /// A list of any number of items that have no field, or an object with such values under any keys.
    Each {
        has_keys: bool,
        item: Box<Node>,
    },
    /// A constant string.
    Text(String),
    /// A constant number, `true`, `false` or `null`, as it is spelled.
    Bare(String),
    /// A value of the field with this index.
    Field(usize),
    /// A word for which a row is skipped, of the field with this index.
    Skip(usize),
    /// The number of rows of the list with this index.
    Count(usize),
    /// The flag of the list with this index, which has several pages.
    Flag(usize),
    /// A cursor, or `null`, `false`, `""` or no key at all.
    Cursor(Box<Cursor>),
    /// In the order of their keys.
    Object(Vec<(String, Node)>),
    /// A list with exactly these items.
    Items(Vec<Node>),
    /// A page's value between two texts that keep it from running as a script.
    Guarded([String; 2], Box<Node>),
    /// A string whose text is JSON.
    Quoted(Box<Node>),
    /// The list with this index. If it has a `key`, it is an object, whose members are the rows.
    Rows {
        list: usize,
        key: Option<Box<Node>>,
        row: Box<Node>,
    },
}

impl Node {
    pub fn is_free(&self) -> bool {
        matches!(self.form, Form::Free)
    }

    /// Whether an object must have it exactly once.
    pub fn is_needed(&self) -> bool {
        match &self.form {
            Form::Cursor(cursor) => cursor.is_needed,
            form => !matches!(form, Form::Free | Form::Scalar | Form::Optional(_)),
        }
    }

    /// Calls `visit` on it, and on all that is inside it.
    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Self)) {
        visit(self);
        match &mut self.form {
            Form::Object(members) => members.iter_mut().for_each(|(_, node)| node.visit(visit)),
            Form::Items(items) | Form::Either(items) => items.iter_mut().for_each(|node| node.visit(visit)),
            Form::Guarded(_, node)
            | Form::Quoted(node)
            | Form::Optional(node)
            | Form::Each { item: node, .. }
            | Form::Rows { row: node, .. } => node.visit(visit),
            _ => {}
        }
    }

    /// What a skipped row has in its place. Only the way to the word that says to skip it is held.
    pub fn skipped(&self, shape: &Shape) -> Self {
        let (form, is_free) = match &self.form {
            Form::Field(field) => (Form::Skip(*field), shape.fields[*field].kind.skip().is_empty()),
            Form::Object(members) => {
                let members =
                    Vec::from_iter(members.iter().map(|(key, it)| (key.clone(), it.skipped(shape))));
                let is_free = members.iter().all(|(_, node)| node.is_free());
                (Form::Object(members), is_free)
            }
            Form::Items(items) => {
                let items = Vec::from_iter(items.iter().map(|item| item.skipped(shape)));
                let is_free = items.iter().all(Self::is_free);
                (Form::Items(items), is_free)
            }
            _ => (Form::Free, true),
        };
        Self { place: self.place.clone(), form: if is_free { Form::Free } else { form } }
    }
}

#[derive(Clone, Debug)]
pub struct List {
    pub place: String,
    pub take: Take,
    /// The index of the request whose pages have it.
    pub request: usize,
    /// The list in whose rows it stands.
    pub parent: Option<usize>,
    /// The fewest rows that are taken, from all pages together.
    pub least: usize,
    /// Whether the author gave `least`.
    pub states_least: bool,
    /// Whether it needs a row, though a word may skip that.
    pub needs_any_row: bool,
    /// The most rows that are taken, from all pages together. [`Take::One`] has none of its own.
    pub most: usize,
    /// The field that no two taken rows share.
    pub distinct: Option<usize>,
    /// Whether [`Take::All`] may leave rows out. The rows that it takes are then picked.
    pub skips: bool,
    /// Whether JSON may have `null` for it, which then has no rows.
    pub or_null: bool,
    /// Whether it needs a taken row wherever it stands, and so in each taken row of the list around it.
    pub in_each: bool,
    /// The picks of each taken row, if its format always needs some.
    pub own_picks: usize,
}

impl List {
    /// Whether the prover picks the rows that are taken.
    pub fn has_picks(&self) -> bool {
        self.skips || self.own_picks > 0 || !matches!(self.take, Take::All(_))
    }

    /// The most rows, skipped ones included, if its end depends on their number.
    pub fn most_tallied(&self) -> Option<usize> {
        match self.take {
            Take::All(End::Count) => Some(if self.skips { MAX_COUNTED } else { self.most }),
            // Without skipped rows, `most` is limit enough.
            Take::All(End::FewerThan(size)) if self.skips => Some(size - 1),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Take {
    /// Exactly one row wherever the list is, whose fields count as those of the row or page around it.
    One,
    Some,
    All(End),
}

/// What shows that a list doesn't go on elsewhere.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    /// A constant of the skeleton.
    Flag,
    /// A [`Form::Flag`] that has this value on the last page, and the other before.
    LastFlag(bool),
    /// The first page's [`Form::Count`].
    Count,
    FewerThan(usize),
    /// The last page has no cursor.
    Cursor,
}

/// The most rows, skipped ones included, of a list whose end is a count.
pub const MAX_COUNTED: usize = 500;

#[derive(Clone, Debug)]
pub struct Field {
    pub name: String,
    pub place: String,
    pub kind: Kind,
    pub home: Home,
    pub show: bool,
    /// The most bytes of a value, as the page spells it.
    pub longest: usize,
    /// What `longest` becomes if markup or a string's JSON has the field. By default it has room for their escapes.
    pub longest_escaped: usize,
    /// What it becomes in an outline, where each byte of room costs every row of a proof.
    pub longest_in_outline: usize,
    /// Whether a string's JSON has it. Its slots then get a filler for each escape's backslash, since the one before a
    /// closing quote is no part of the value.
    pub is_in_string: bool,
    /// The form that an id must have.
    pub pattern: Option<IdPattern>,
    /// Whether it names the customer, and so has one value even in rows.
    pub is_link: bool,
    /// The author's word that the bank gives no two customers one value, even if that has no digit.
    pub is_unique: bool,
    /// Whether it is a date that may not lie after the session.
    pub is_past: bool,
    /// The zone in which its days begin, if that is known.
    pub zone: Option<Offset>,
    /// Whether the borrower chooses the rows that give it.
    pub is_picked: bool,
    /// Whether the interpreter applies its bounds or words to each value.
    pub has_tests: bool,
    /// How the first place that has it spells it.
    pub escapes: Escapes,
    /// How each later place does.
    pub later_escapes: Vec<Escapes>,
}

impl Field {
    /// Whether equal values have equal slots, so that it can tell rows apart.
    pub fn can_be_distinct(&self) -> bool {
        match &self.kind {
            Kind::Date { like: DateLike::Calendar(it), .. } => {
                !(self.show && it.pieces.contains(&Piece::Any))
            }
            kind => matches!(kind, Kind::Id),
        }
    }

    /// Whether a proof holds its values' bytes. A row's hidden word needs none, since the reader tests it.
    pub fn is_copied(&self) -> bool {
        self.show || !matches!((&self.kind, &self.home), (Kind::Word { .. }, Home::List(_)))
    }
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
    /// What the values must at least add up to, once each is multiplied by the sign that comes with it. The
    /// sign is negative for a bank that writes income below zero.
    pub fn least_total(&self) -> Option<(i128, i128)> {
        match self {
            Self::Amount { total, .. } if *total.start() != i128::MIN => Some((*total.start(), 1)),
            Self::Amount { each, total, .. } if *each.end() <= 0 && *total.end() < 0 => {
                Some((-total.end(), -1))
            }
            _ => None,
        }
    }

    /// Whether the values' sum has a bound that leaving rows out helps to meet.
    pub fn caps_total(&self) -> bool {
        let Self::Amount { total, .. } = self else { return false };
        match self.least_total() {
            Some((_, -1)) => false,
            Some((..0, _)) => true,
            _ => *total.end() != i128::MAX,
        }
    }

    /// The words for which a row is skipped.
    pub fn skip(&self) -> &[Word] {
        match self {
            Self::Word { skip, .. } => skip,
            _ => &[],
        }
    }
}

/// A text that a value must be, or have.
#[derive(Clone, Debug)]
pub struct Word {
    pub text: String,
    pub stands: Stands,
}

/// Where a value must have a word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stands {
    Alone,
    First,
    Anywhere,
}

impl Word {
    /// The word that only this text fits.
    pub fn exactly(text: &str) -> Self {
        Self { text: text.to_owned(), stands: Stands::Alone }
    }

    /// Whether a text that fits may go on after it.
    pub fn is_open(&self) -> bool {
        self.stands != Stands::Alone
    }

    pub fn fits(&self, text: &str) -> bool {
        forms(&self.text).iter().any(|form| match self.stands {
            Stands::Alone => text == form,
            Stands::First => text.starts_with(form),
            Stands::Anywhere => text.contains(form),
        })
    }

    /// Whether some text fits both.
    pub fn overlaps(&self, other: &Self) -> bool {
        [(self, other), (other, self)].iter().any(|(one, other)| {
            one.is_open() && other.stands == Stands::Anywhere
                || forms(&one.text).iter().any(|it| other.fits(it))
        })
    }

    /// Whether JSON also has it without quotes, as it has `2` or `true`.
    pub fn may_be_bare(&self) -> bool {
        let json = crate::json::Json::parse(self.text.as_bytes(), 0);
        !self.is_open() && json.is_ok_and(|json| json.raw == self.text && json.quoted().is_none())
    }

    /// As the shape's text has it.
    pub fn declared(&self) -> String {
        let star = |has: bool| if has { "*" } else { "" };
        format!("{}{}{}", star(self.stands == Stands::Anywhere), self.text, star(self.is_open()))
    }

    /// The words in English, such as `"A" or "B*"`.
    pub fn listed(words: &[Self]) -> String {
        Vec::from_iter(words.iter().map(|word| format!("{:?}", word.declared()))).join(" or ")
    }
}
