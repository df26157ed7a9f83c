//! Naming the parts of a session that a proof shows.

pub(crate) mod css;
mod field;
pub(crate) mod path;
mod places;

use std::{fmt, ops::Range, str::FromStr};

pub use field::Query;
pub use places::Comparison;
use serde::{Deserialize, Serialize};

use self::path::{Constant, Step, place_of};
use crate::{
    error::{Error, Kind, Result},
    http,
};

/// The most bytes in a selector.
pub const MAX_SELECTOR_LEN: usize = 1024;

/// A part of a session.
///
/// | Spelling | Part |
/// |---|---|
/// | `/accounts/0/balance` | the JSON value at this pointer (RFC 6901) |
/// | `$.accounts[?@.type=='CHECKING'].balance` | the JSON values of this JSONPath (RFC 9535) |
/// | `#balance` | the HTML element with this id |
/// | `css:tr.checking > td:nth-child(2)` | the HTML elements of this CSS selector |
/// | `A >> @name`, `A >> B` | an attribute of A; what B names inside A |
/// | `header:NAME` | the response's headers with this name, or else its trailers |
/// | `request-header:NAME` | the request's headers with this name |
/// | `bytes:FROM-TO` | this half-open range of the decoded body |
/// | `body` | the whole body |
/// | `response` | the whole response, with every header |
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Selector {
    spelling: String,
    /// What it names.
    pub part: Part,
}

/// What a selector names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Part {
    /// Values in the body's JSON or HTML.
    Field(Query),
    /// Response headers.
    Header(String),
    /// Request headers.
    RequestHeader(String),
    /// A range of the body.
    Bytes(Range<usize>),
    /// The whole body.
    Body,
    /// The whole response.
    Response,
}

/// A part of a page's own layout, which it has whatever its customer's data are.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Landmark(pub(crate) Place);

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// The element with this id.
    Id(String),
    /// The value that these keys lead to, from the top object.
    Keys(Vec<String>),
}

impl Selector {
    /// What every page with a match has: the id that it starts with, or its keys before any index or filter.
    pub fn landmark(&self) -> Option<Landmark> {
        let query = self.query()?;
        if query.is_html() {
            let in_css = || query.css.first()?.compounds.first()?.id().map(str::to_owned);
            return query.id.clone().or_else(in_css).map(|id| Landmark(Place::Id(id)));
        }
        let name = |step: &Step| if let Step::Name(name) = step { Some(name.clone()) } else { None };
        let keys = Vec::from_iter(query.paths.first()?.steps.iter().map_while(name));
        (!keys.is_empty()).then_some(Landmark(Place::Keys(keys)))
    }

    /// What it asks of the body's JSON or HTML, if it names a field.
    pub fn query(&self) -> Option<&Query> {
        if let Part::Field(query) = &self.part { Some(query) } else { None }
    }

    /// Whether it names a field of the body's JSON or HTML.
    pub fn is_in_body(&self) -> bool {
        self.query().is_some()
    }

    /// Whether it reads the body as HTML.
    pub fn is_html(&self) -> bool {
        self.query().is_some_and(Query::is_html)
    }

    /// Whether its matches are elements or attributes, and not JSON inside them.
    pub fn ends_in_html(&self) -> bool {
        self.query().is_some_and(|query| query.is_html() && query.paths.is_empty())
    }

    /// Its parts before the first that searches JSON.
    pub(crate) fn html_part(&self) -> &str {
        field::html_part(&self.spelling)
    }

    /// Whether it searches a list, with a wildcard, a filter or CSS.
    pub fn searches_list(&self) -> bool {
        self.query().is_some_and(Query::searches_list)
    }

    /// Whether it has a wildcard in JSON, and so takes every row of some list.
    pub fn has_wildcard(&self) -> bool {
        self.steps().any(|step| matches!(step, Step::Each(tests) if tests.is_empty()))
    }

    /// The indices by which it takes items of JSON's arrays. A negative one counts from the end.
    pub fn indices(&self) -> impl Iterator<Item = i64> {
        self.steps().filter_map(Step::index)
    }

    /// The place of the rows of its last wildcard or filter, as in `/accounts/*`, within the JSON text that has them.
    pub fn rows_place(&self) -> Option<String> {
        let steps = &self.query()?.paths.iter().rfind(|path| path.searches_list())?.steps;
        Some(place_of("", &steps[..=steps.iter().rposition(|step| !step.is_single())?]))
    }

    /// Whether its last filter passes only rows that have, at `pointer`, a given value or a text that isn't empty.
    pub fn requires_in_row(&self, pointer: &str) -> bool {
        let Some(Step::Each(tests)) = self.steps().filter(|step| !step.is_single()).last() else {
            return false;
        };
        let tests = || tests.iter().filter(|test| place_of("", &test.steps) == pointer);
        let skips = |constant: Constant| tests().any(|test| !test.equal && test.constant == constant);
        tests().any(|test| test.equal && !test.constant.is_nothing())
            || (skips(Constant::Word("null")) && skips(Constant::String(String::new())))
    }

    fn steps(&self) -> impl Iterator<Item = &Step> {
        self.query().into_iter().flat_map(|query| &query.paths).flat_map(|path| &path.steps)
    }

    /// Whether the matches of both may be the rows of one list.
    pub fn shares_list(&self, other: &Self) -> bool {
        self.query().zip(other.query()).is_some_and(|(own, other)| own.shares_list(other))
    }

    /// Whether its container is more than the page's top object, which an error's JSON has too.
    pub fn names_container(&self) -> bool {
        self.query().is_some_and(Query::names_container)
    }
}

impl FromStr for Selector {
    type Err = Error;

    fn from_str(spelling: &str) -> Result<Self> {
        let selector = Self::stored(spelling)?;
        field::check_blanks(spelling).map(|()| selector)
    }
}

impl Selector {
    /// Reads a selector of a stored proof or template, whose JSONPath may have a blank in a name.
    pub fn stored(spelling: &str) -> Result<Self> {
        let problem = format_args!("a selector may have {MAX_SELECTOR_LEN} bytes at most");
        Kind::Selector.unless(spelling.len() <= MAX_SELECTOR_LEN, problem)?;
        let header = |name: &str| http::is_token(name.as_bytes()).then(|| name.to_ascii_lowercase());
        let (part, expected) = match (spelling, spelling.split_once(':')) {
            ("body", _) => (Some(Part::Body), ""),
            ("response", _) => (Some(Part::Response), ""),
            (_, Some(("header", name))) => (header(name).map(Part::Header), "a header's name after header:"),
            (_, Some(("request-header", name))) => {
                (header(name).map(Part::RequestHeader), "a header's name after request-header:")
            }
            (_, Some(("bytes", range))) => {
                (bytes(range).map(Part::Bytes), "bytes:FROM-TO, with FROM below TO")
            }
            _ => (Some(Part::Field(spelling.parse()?)), ""),
        };
        let part = part.ok_or_else(|| Kind::Selector.error(format!("expected {expected}")))?;
        Ok(Self { spelling: spelling.to_owned(), part })
    }
}

fn bytes(range: &str) -> Option<Range<usize>> {
    let offset = |digits: &str| usize::try_from(http::number(digits.as_bytes(), 10)?).ok();
    let (from, to) = range.split_once('-')?;
    Some(offset(from)?..offset(to)?).filter(|range| !range.is_empty())
}

impl fmt::Display for Selector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.spelling)
    }
}

impl TryFrom<String> for Selector {
    type Error = Error;

    fn try_from(spelling: String) -> Result<Self> {
        Self::stored(&spelling)
    }
}

impl From<Selector> for String {
    fn from(selector: Selector) -> Self {
        selector.spelling
    }
}
