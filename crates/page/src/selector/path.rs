//! JSON Pointers (RFC 6901), and the part of JSONPath (RFC 9535) that can be proved.

use std::{fmt, str::FromStr};

use jsonpath_rust::parser::{errors::JsonPathError, model, parse_json_path};

use super::field::check_nesting;
use crate::{
    error::{Error, Kind, Result},
    neighbours::member_place,
};

/// Steps from a JSON value to some of those inside it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Path {
    pub steps: Vec<Step>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// An object's member.
    Name(String),
    /// An array's element. A negative index counts from the end.
    Index(i64),
    /// A pointer's number, which is a name in an object and an index in an array.
    NameOrIndex(String, i64),
    /// Each member or element that passes all of these. A wildcard has none.
    Each(Vec<Test>),
}

/// A filter's comparison of a value in an item with a constant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Test {
    /// Names and indices only.
    pub steps: Vec<Step>,
    pub constant: Constant,
    /// `==` and not `!=`.
    pub equal: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Constant {
    String(String),
    /// As a plain decimal, without needless zeros.
    Number(String),
    /// `true`, `false` or `null`.
    Word(&'static str),
}

impl Step {
    /// The index by which it takes an item of an array.
    pub(super) fn index(&self) -> Option<i64> {
        if let Self::Index(index) | Self::NameOrIndex(_, index) = self { Some(*index) } else { None }
    }

    /// Whether it finds one value at most.
    pub fn is_single(&self) -> bool {
        !matches!(self, Self::Each(_))
    }
}

/// The place to which `steps` lead from the place `start`.
pub(crate) fn place_of(start: &str, steps: &[Step]) -> String {
    steps.iter().fold(start.to_owned(), |place, step| match step {
        Step::Name(name) => member_place(&place, name),
        Step::Index(_) | Step::NameOrIndex(..) | Step::Each(_) => place + "/*",
    })
}

impl fmt::Display for Step {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) | Self::NameOrIndex(name, _) => write!(f, "{name:?}"),
            Self::Index(index) => write!(f, "[{index}]"),
            Self::Each(_) => f.write_str("list"),
        }
    }
}

impl Test {
    /// Where it looks in an item, for a message.
    pub fn place(&self) -> String {
        self.steps.iter().fold("@".to_owned(), |place, step| format!("{place}.{step}"))
    }
}

impl Constant {
    /// Whether it stands for having no value, so that an item which equals it shows nothing of its own.
    pub fn is_nothing(&self) -> bool {
        match self {
            Self::String(text) => text.is_empty(),
            Self::Number(plain) => plain == "0",
            Self::Word(word) => *word == "null",
        }
    }
}

impl Path {
    /// Whether it has a wildcard or a filter.
    pub fn searches_list(&self) -> bool {
        !self.steps.iter().all(Step::is_single)
    }

    pub fn pointer(spelling: &str) -> Result<Self> {
        let valid = spelling.split('~').skip(1).all(|after| after.starts_with(['0', '1']));
        Kind::Selector.unless(valid, "expected ~0 for ~ and ~1 for / in a JSON Pointer")?;
        let steps = spelling.split('/').skip(1).map(|token| {
            let name = token.replace("~1", "/").replace("~0", "~");
            match name.parse::<i64>() {
                Ok(index @ 0..) if index.to_string() == name => Step::NameOrIndex(name, index),
                _ => Step::Name(name),
            }
        });
        Ok(Self { steps: steps.collect() })
    }

    /// How many steps lie beyond the container: what the last wildcard or filter searches, or
    /// without one, what holds the value.
    pub fn steps_in_container(&self) -> usize {
        self.steps.iter().rev().position(|step| matches!(step, Step::Each(_))).unwrap_or(0) + 1
    }

    pub fn names_container(&self) -> bool {
        self.steps.len() > 1 || matches!(self.steps[..], [Step::Each(_) | Step::Index(_)])
    }
}

impl FromStr for Path {
    type Err = Error;

    fn from_str(spelling: &str) -> Result<Self> {
        check_nesting(spelling)?;
        let query = parse_json_path(spelling).map_err(|error| {
            Kind::Selector.error(match error {
                JsonPathError::PestError(error) => {
                    // The library's message draws the place over several lines.
                    let drawn = error.to_string();
                    let place = drawn.lines().next().and_then(|line| line.rsplit(':').next());
                    format!("the JSONPath is malformed at character {}", place.unwrap_or("1"))
                }
                error => format!("the JSONPath is malformed: {error}"),
            })
        })?;
        Ok(Self { steps: query.segments.into_iter().map(step).collect::<Result<_>>()? })
    }
}

fn step(segment: model::Segment) -> Result<Step> {
    let selector = match segment {
        model::Segment::Selector(selector) => selector,
        model::Segment::Descendant(_) => return Err(unsupported("..")),
        model::Segment::Selectors(_) => return Err(unsupported("a list in brackets")),
    };
    let mut tests = Vec::new();
    match selector {
        model::Selector::Name(name) => return Ok(Step::Name(name)),
        model::Selector::Index(index) => return Ok(Step::Index(index)),
        model::Selector::Slice(..) => return Err(unsupported("a slice")),
        model::Selector::Filter(filter) => add_tests(filter, &mut tests)?,
        model::Selector::Wildcard => {}
    }
    Ok(Step::Each(tests))
}

fn add_tests(filter: model::Filter, tests: &mut Vec<Test>) -> Result<()> {
    use model::{Comparison, Filter, FilterAtom};
    match filter {
        Filter::And(all) => return all.into_iter().try_for_each(|filter| add_tests(filter, tests)),
        Filter::Or(_) => return Err(unsupported("||")),
        Filter::Atom(FilterAtom::Filter { expr, not: false }) => return add_tests(*expr, tests),
        Filter::Atom(FilterAtom::Filter { .. }) => return Err(unsupported("!")),
        Filter::Atom(FilterAtom::Test { .. }) => return Err(unsupported("a test without == or !=")),
        Filter::Atom(FilterAtom::Comparison(comparison)) => tests.push(match *comparison {
            Comparison::Eq(left, right) => test(left, right, true)?,
            Comparison::Ne(left, right) => test(left, right, false)?,
            _ => return Err(unsupported("< or >")),
        }),
    }
    Ok(())
}

fn test(left: model::Comparable, right: model::Comparable, equal: bool) -> Result<Test> {
    use model::{Comparable, Literal, SingularQuery, SingularQuerySegment};
    let ((Comparable::SingularQuery(SingularQuery::Current(segments)), Comparable::Literal(literal))
    | (Comparable::Literal(literal), Comparable::SingularQuery(SingularQuery::Current(segments)))) =
        (left, right)
    else {
        return Err(unsupported("a comparison other than of @ or a value in it with a constant"));
    };
    let steps = segments.into_iter().map(|segment| match segment {
        SingularQuerySegment::Name(name) => Step::Name(name),
        SingularQuerySegment::Index(index) => Step::Index(index),
    });
    let constant = match literal {
        Literal::String(text) => Constant::String(text),
        Literal::Int(number) => Constant::Number(number.to_string()),
        // Adding zero drops the sign of -0.
        Literal::Float(number) if number.is_finite() => Constant::Number((number + 0.0).to_string()),
        Literal::Float(_) => return Err(unsupported("so large a number")),
        Literal::Bool(true) => Constant::Word("true"),
        Literal::Bool(false) => Constant::Word("false"),
        Literal::Null => Constant::Word("null"),
    };
    Ok(Test { steps: steps.collect(), constant, equal })
}

fn unsupported(what: &str) -> Error {
    Kind::Selector.error(format!(
        "{what} isn't supported: a JSONPath may have names, indices, * and filters of ==, != and &&"
    ))
}
