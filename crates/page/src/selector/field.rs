//! Selectors of fields: HTML elements, then perhaps an attribute, then JSON at any depth.

use std::str::FromStr;

use super::{
    css::{Compound, Css, Operator},
    path::{Path, Step},
};
use crate::error::{Error, Kind, Result};

const SEPARATOR: &str = " >> ";
/// The most parts that [`SEPARATOR`] may join.
const MAX_PARTS: usize = 6;

/// Where a field lies in a body. Each part searches what the one before it found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Query {
    pub(crate) id: Option<String>,
    pub(crate) css: Vec<Css>,
    pub(crate) attribute: Option<String>,
    pub(crate) paths: Vec<Path>,
}

impl Query {
    pub(crate) fn is_html(&self) -> bool {
        self.id.is_some() || !self.css.is_empty()
    }

    /// Whether its id and its first `count` CSS selectors name more than tags, which any page may have.
    pub(crate) fn is_particular(&self, count: usize) -> bool {
        self.id.is_some()
            || self.css[..count].iter().flat_map(|css| &css.compounds).any(Compound::is_particular)
    }

    /// Whether its CSS looks for a part of an attribute's value, and so can read one piece by piece.
    pub fn tests_part_of_value(&self) -> bool {
        let tests = self.css.iter().flat_map(|css| &css.compounds).flat_map(|it| &it.attributes);
        let mut operators = tests.filter_map(|test| test.comparison.as_ref().map(|(operator, _)| operator));
        operators.any(|it| !matches!(it, Operator::Equal | Operator::Includes))
    }

    /// The part of its CSS that names the elements which it ends at.
    pub(crate) fn last_compound(&self) -> Option<&Compound> {
        self.css.last()?.compounds.last()
    }

    pub(crate) fn names_container(&self) -> bool {
        match (self.css.split_last(), &self.paths[..]) {
            (_, [path]) if !self.is_html() => path.names_container(),
            (_, [_, ..]) => true,
            _ if self.attribute.is_some() => self.is_particular(self.css.len()),
            (Some((last, earlier)), []) => last.container().is_some() || self.is_particular(earlier.len()),
            (None, []) => false,
        }
    }

    pub(crate) fn searches_list(&self) -> bool {
        !self.css.is_empty() || self.paths.iter().any(Path::searches_list)
    }

    pub(crate) fn shares_list(&self, other: &Self) -> bool {
        // Nothing in two CSS selectors tells whether their elements lie in the same rows.
        let in_html = !self.css.is_empty() && !other.css.is_empty();
        let in_json = self.list().is_some_and(|list| Some(list) == other.list());
        self.id == other.id && (in_html || in_json)
    }

    /// The steps to what its first wildcard or filter searches.
    fn list(&self) -> Option<Vec<&Step>> {
        let steps = self.paths.iter().flat_map(|path| &path.steps);
        let count = steps.clone().position(|step| matches!(step, Step::Each(_)))?;
        Some(steps.take(count).collect())
    }

    /// What is left to search in the value of `outer`, if this query leads through it.
    pub(crate) fn beyond(&self, outer: &Self) -> Option<Vec<Path>> {
        let (last, earlier) = outer.paths.split_last()?;
        let (own, later) = self.paths.strip_prefix(earlier)?.split_first()?;
        let rest = Path { steps: own.steps.strip_prefix(&last.steps[..])?.to_vec() };
        let same_html = self.id == outer.id && self.css == outer.css && self.attribute == outer.attribute;
        same_html.then(|| [&[rest], later].concat())
    }

    fn add(&mut self, part: &str) -> Result<()> {
        let in_html = self.attribute.is_none() && self.paths.is_empty();
        let is_first = in_html && !self.is_html();
        let is_name = |name: &str| {
            !name.is_empty() && !name.contains(|c: char| c.is_ascii_whitespace() || c.is_control())
        };
        if (part.is_empty() && is_first) || part.starts_with('/') {
            self.paths.push(Path::pointer(part)?);
        } else if part.starts_with('$') {
            self.paths.push(part.trim_end().parse()?);
        } else if let Some(css) = part.strip_prefix("css:") {
            Kind::Selector.unless(in_html, "HTML can't be searched inside JSON or an attribute")?;
            self.css.push(css.parse()?);
        } else if let Some(id) = part.strip_prefix('#') {
            Kind::Selector.unless(is_first, "#ID can only come first; after >>, write css:#ID")?;
            let problem = "expected an id without white space after #; a CSS selector starts with css:";
            Kind::Selector.unless(is_name(id), problem)?;
            self.id = Some(id.to_owned());
        } else if let Some(name) = part.strip_prefix('@') {
            let problem = "expected an attribute's name after an element, as in #owner >> @value";
            Kind::Selector.unless(in_html && !is_first && is_name(name), problem)?;
            self.attribute = Some(name.to_owned());
        } else {
            return Err(Kind::Selector.error(if is_first {
                "expected /JSON/POINTER, $.JSON.PATH, #ID, css:SELECTOR, header:NAME, request-header:NAME, \
                 bytes:FROM-TO, body or response"
            } else {
                "expected /JSON/POINTER, $.JSON.PATH, css:SELECTOR or @ATTRIBUTE after >>"
            }));
        }
        Ok(())
    }
}

impl FromStr for Query {
    type Err = Error;

    fn from_str(mut spelling: &str) -> Result<Self> {
        let mut query = Self::default();
        for _ in 0..MAX_PARTS {
            let Some(end) = part_end(spelling) else { return query.add(spelling).map(|()| query) };
            query.add(&spelling[..end])?;
            spelling = spelling[end + SEPARATOR.len()..].trim_start();
        }
        Err(Kind::Selector.error(format!("a selector may have {MAX_PARTS} parts at most")))
    }
}

/// The parts of a selector of HTML that come before its JSON.
pub(super) fn html_part(spelling: &str) -> &str {
    let mut rest = spelling;
    while let Some(end) = part_end(rest) {
        let next = rest[end + SEPARATOR.len()..].trim_start();
        if next.starts_with(['/', '$']) {
            return &spelling[..spelling.len() - rest.len() + end];
        }
        rest = next;
    }
    spelling
}

/// Refuses a JSONPath with a blank between two words. The parser would join them into one name.
pub(super) fn check_blanks(mut spelling: &str) -> Result<()> {
    let is_in_name = |c: char| c.is_ascii_alphanumeric() || c == '_' || !c.is_ascii();
    loop {
        let end = part_end(spelling);
        let part = &spelling[..end.unwrap_or(spelling.len())];
        let splits_name = |(at, c): (usize, char)| {
            c.is_ascii_whitespace()
                && part[..at].ends_with(is_in_name)
                && part[at..].trim_ascii_start().starts_with(is_in_name)
        };
        let problem = "a name with a blank needs brackets and quotes in a JSONPath, as in @['days late']";
        Kind::Selector.unless(!(part.starts_with('$') && unquoted(part).any(splits_name)), problem)?;
        let Some(end) = end else { return Ok(()) };
        spelling = spelling[end + SEPARATOR.len()..].trim_start();
    }
}

/// Where the first separator stands that isn't in a constant.
fn part_end(spelling: &str) -> Option<usize> {
    if !spelling.starts_with('$') && !spelling.starts_with("css:") {
        return spelling.find(SEPARATOR);
    }
    unquoted(spelling).map(|(at, _)| at).find(|&at| spelling[at..].starts_with(SEPARATOR))
}

/// The characters of a JSONPath or a CSS selector that are neither quoted nor escaped.
pub(super) fn unquoted(spelling: &str) -> impl Iterator<Item = (usize, char)> {
    let mut quote = None;
    let mut escaped = false;
    spelling.char_indices().filter(move |&(_, c)| {
        match c {
            _ if escaped => escaped = false,
            '\\' => escaped = true,
            _ if quote == Some(c) => quote = None,
            '"' | '\'' if quote.is_none() => quote = Some(c),
            _ => return quote.is_none(),
        }
        false
    })
}

/// Refuses brackets nested more deeply than any selector of ours needs. The parsers recurse on them.
pub(super) fn check_nesting(spelling: &str) -> Result<()> {
    const MAX_NESTING: usize = 4;
    let mut depth = 0usize;
    for (_, c) in unquoted(spelling) {
        match c {
            '(' | '[' | '{' => depth += 1,
            ')' | ']' | '}' => depth = depth.saturating_sub(1),
            _ => {}
        }
        let problem = format_args!("a selector's brackets may be nested {MAX_NESTING} deep at most");
        Kind::Selector.unless(depth <= MAX_NESTING, problem)?;
    }
    Ok(())
}
