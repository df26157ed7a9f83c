//! The plain interpreter, which defines what a shape means. It shares no parser with the compiled readers.

mod picks;
mod value;
mod walk;

use std::collections::{BTreeMap, BTreeSet};

pub use self::value::{Found, Value};
use self::walk::{Matched, Rows};
use crate::json::{Json, JsonError};
use crate::language::{Body, End, Field, Home, Kind, MAX_COUNTED, Node, Shape, Take};
use crate::{Fault, MAX_DEPTH, MAX_TEXT, Pages, Pick, Unmet};

/// Values by their fields' names. A list's field has one for each taken row, in the pages' order, and any
/// other field has one.
pub type Fields = BTreeMap<String, Vec<Found>>;

/// A page's skeleton, text and value.
type Parsed<'a> = (&'a Node, &'a [u8], Json<'a>);

/// A page that matches its skeleton, leaving aside its lists' rows.
struct Page<'a> {
    /// Among the pages of all requests.
    index: usize,
    text: &'a [u8],
    matched: Matched<'a>,
}

impl<'a> Page<'a> {
    /// Each row that it has of a list, with the pick that would take it.
    fn rows(&self, list: usize) -> impl Iterator<Item = (Pick, &Rows<'a>, &'a Json<'a>)> {
        let pick = |json: &Json| Pick { page: self.index, offset: json.offset(self.text) };
        let lists = self.matched.lists.iter().filter(move |rows| rows.list == list);
        lists.flat_map(move |rows| rows.items.iter().map(move |json| (pick(json), rows, json)))
    }
}

impl Shape {
    /// Reads the pages, taking the rows whose first bytes are picked, and returns every field, shown or not.
    ///
    /// A pick's page is counted over all requests. [`Shape::pick`] finds an honest borrower's picks.
    pub fn read(&self, pages: &Pages, picks: &[Pick]) -> Result<Fields, Unmet> {
        let parsed = self.parse_pages(pages)?;
        self.read_matched(&self.match_pages(&parsed)?, picks)
    }

    fn parse_pages<'a>(&'a self, pages: &Pages<'a>) -> Result<Vec<Parsed<'a>>, Unmet> {
        if !self.allows(&pages.iter().map(|texts| texts.len()).collect::<Vec<_>>()) {
            return Err(Unmet::Pages);
        }
        if pages.iter().copied().flatten().map(|text| text.len()).sum::<usize>() > MAX_TEXT {
            return Err(Unmet::TooLong);
        }
        let mut parsed = Vec::new();
        for (request, texts) in self.requests.iter().zip(pages) {
            let Body::Json(node) = &request.body;
            for &text in *texts {
                let json = Json::parse(text, MAX_DEPTH).map_err(|error| match error {
                    JsonError::Syntax(_) => Unmet::at(&node.place, Fault::NotJson),
                    JsonError::TooDeep => Unmet::at(&node.place, Fault::TooDeep),
                })?;
                parsed.push((node, text, json));
            }
        }
        Ok(parsed)
    }

    fn match_pages<'a>(&self, parsed: &'a [Parsed<'a>]) -> Result<Vec<Page<'a>>, Unmet> {
        let page = |(index, (node, text, json)): (usize, &'a Parsed<'a>)| {
            Ok(Page { index, text, matched: Matched::of(self, node, json)? })
        };
        parsed.iter().enumerate().map(page).collect()
    }

    fn read_matched(&self, pages: &[Page], picks: &[Pick]) -> Result<Fields, Unmet> {
        let mut unused: BTreeSet<Pick> = picks.iter().copied().collect();
        let mut rows: Vec<Matched> = Vec::new();
        for list in 0..self.lists.len() {
            rows.extend(self.read_list(pages, list, &mut unused)?);
        }
        if !unused.is_empty() {
            return Err(Unmet::Picks);
        }

        let matches = || pages.iter().map(|page| &page.matched).chain(&rows);
        let mut fields = Fields::new();
        for (index, field) in self.fields.iter().enumerate() {
            let values = matches().flat_map(|matched| &matched.values).filter(|(of, _)| *of == index);
            let values = together(field, values.map(|(_, found)| found.clone()).collect());
            fields.insert(field.name.clone(), values.map_err(|fault| Unmet::at(&field.place, fault))?);
        }
        let new_keys: BTreeSet<_> = matches().flat_map(|matched| matched.new_keys.iter().cloned()).collect();
        if new_keys.is_empty() { Ok(fields) } else { Err(Unmet::NewKeys(new_keys)) }
    }

    /// Matches the rows that are taken or skipped, and removes their picks from `unused`.
    fn read_list<'a>(
        &self,
        pages: &[Page<'a>],
        index: usize,
        unused: &mut BTreeSet<Pick>,
    ) -> Result<Vec<Matched<'a>>, Unmet> {
        let list = &self.lists[index];
        let mut read = Vec::new();
        for (pick, rows, json) in pages.iter().flat_map(|page| page.rows(index)) {
            let node = match (list.take, rows.skipped) {
                (Take::All(_), None) => Some(rows.row),
                _ if unused.remove(&pick) => Some(rows.row),
                _ => rows.skipped,
            };
            read.extend(node.map(|node| Matched::of(self, node, json)).transpose()?);
        }

        let taken = || read.iter().filter(|row| !row.values.is_empty());
        let repeats = |id: usize| {
            let mut ids: BTreeSet<&str> = BTreeSet::new();
            !taken().all(|row| ids.insert(&row.value(id).spelling))
        };
        let is_counted = || pages.iter().any(|page| page.matched.counts.contains(&(index, read.len())));
        let fault = match list.take {
            Take::Some if read.is_empty() => Fault::NoRow,
            Take::All(End::FewerThan(size)) if read.len() >= size => Fault::NoEnd,
            Take::All(End::Count) if !is_counted() => Fault::NoEnd,
            Take::All(End::Count) if read.len() > MAX_COUNTED => Fault::TooManyRows,
            _ if taken().count() > list.most => Fault::TooManyRows,
            _ if list.distinct.is_some_and(repeats) => Fault::SameRow,
            _ => return Ok(read),
        };
        Err(Unmet::at(&list.place, fault))
    }
}

/// Checks what concerns all of a field's values, and keeps one of those that every page repeats.
fn together(field: &Field, mut values: Vec<Found>) -> Result<Vec<Found>, Fault> {
    if let Home::Requests(_) = field.home {
        values.dedup_by(|later, first| later.value == first.value);
        if values.len() > 1 {
            return Err(Fault::Varies);
        }
    }
    match &field.kind {
        Kind::Amount { total, .. } if !total.contains(&values.iter().map(Found::units).sum()) => {
            Err(Fault::Total)
        }
        _ => Ok(values),
    }
}
