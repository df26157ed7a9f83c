//! The plain interpreter, which defines what a shape means. It shares no parser with the compiled readers.

mod departure;
mod offers;
mod picks;
mod rows;
mod totals;
mod value;
pub mod walk;

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_zk::relation::reading::is_unmasked;

pub use self::offers::Offer;
use self::rows::Taken;
pub use self::value::{Found, Value, is_letter};
use crate::changed::{check_limits, fewest};
use crate::language::{Body, Request, Shape};
use crate::{Document, Edition, Escapes, Fault, MAX_TEXT, NewName, Page, Pages, Pick, Unmet};

/// Values by their fields' names. A list's field has one for each taken row, in the pages' order, and any
/// other field has one.
pub type Fields = BTreeMap<String, Vec<Found>>;

/// What a page or a row has, whatever its format, if it matches its skeleton.
#[derive(Default)]
pub struct Matched {
    /// Each with its field's index.
    pub values: Vec<(usize, Found)>,
    /// The rows of its lists, in order.
    pub rows: Vec<Row>,
    /// How many of those rows are only titles or notices.
    pub notices: usize,
    /// Its lists that take one row, which may have none to offer.
    pub ones: Vec<usize>,
    /// Each list's index, and the number of rows that the page says it has.
    pub counts: Vec<(usize, usize)>,
    /// Each list's index, and its flag, if that differs on the last page.
    pub flags: Vec<(usize, bool)>,
    pub cursor: Option<String>,
    pub new_names: BTreeSet<NewName>,
    /// While it is being matched, the first test that failed. Any other fault says more, and so comes first.
    pub failed_test: Option<Unmet>,
    /// Likewise the first field that can't be read. A constant that differs, such as the currency, would explain it.
    pub unread: Option<Unmet>,
    /// The offsets that must be picked to read it, besides a row's own.
    pub picks: Vec<usize>,
    /// Those of an offered row that other rows may need too.
    pub shared_picks: Vec<usize>,
    /// If it is a document: its rows, of which a file has one, and how many all pages have by its word.
    pub tally: Option<(usize, Option<usize>)>,
}

impl Matched {
    pub fn absorb(&mut self, other: Self) {
        let Self {
            values,
            rows,
            notices,
            ones,
            counts,
            flags,
            cursor,
            new_names,
            picks,
            shared_picks,
            failed_test: _,
            unread: _,
            tally: _,
        } = other;
        self.values.extend(values);
        self.rows.extend(rows);
        self.notices += notices;
        self.ones.extend(ones);
        self.counts.extend(counts);
        self.flags.extend(flags);
        self.cursor = self.cursor.take().or(cursor);
        self.new_names.extend(new_names);
        self.picks.extend(picks);
        self.shared_picks.extend(shared_picks);
    }
}

/// A row of a list, read in each way that the prover may choose.
pub struct Row {
    pub list: usize,
    /// Of the byte that is picked to take it.
    pub offset: usize,
    pub taken: Result<Matched, Unmet>,
    /// If its list skips rows.
    pub skipped: Option<Result<Matched, Unmet>>,
}

/// What one page says by itself, which later requests may need.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peek {
    /// The fields outside lists, and those of the rows that would be taken if this were the only page.
    pub fields: Fields,
    /// How many rows its outermost lists have, whether or not they fit. Titles and notices are none.
    pub rows: usize,
    /// How many rows all pages have, if a table's page says so.
    pub count: Option<usize>,
    /// The cursor of the next page, without its escapes, unless the page says that it is the last.
    pub cursor: Option<String>,
    /// The new names outside its lists.
    pub new_names: BTreeSet<NewName>,
}

impl Shape {
    /// Reads the pages, taking the rows whose first bytes are picked, and returns every field, shown or not.
    ///
    /// A pick's page is counted over all requests. [`Shape::pick`] finds an honest borrower's picks.
    pub fn read(&self, pages: &Pages, picks: &[Pick]) -> Result<Fields, Unmet> {
        self.read_matched(pages, &self.match_pages(pages, Some(picks))?, picks)
    }

    /// Reads one page of the request with this index, and judges nothing that depends on other pages.
    pub fn peek(&self, request: usize, page: &Page<&[u8]>) -> Result<Peek, Unmet> {
        let matched = [self.match_page(&self.requests[request], page, None)?];
        let taking = |with_new_names| {
            Taken::of(self, &matched, &self.choose(&matched, with_new_names, &BTreeMap::new()))
        };
        let mut taken = taking(true)?;
        if !taken.new_names.is_empty() {
            let gives_as_much =
                |plain: &Taken| plain.values.iter().map(Vec::len).eq(taken.values.iter().map(Vec::len));
            taken = taking(false).ok().filter(gives_as_much).unwrap_or(taken);
        }
        let fields = self.fields.iter().map(|field| field.name.clone()).zip(taken.values);
        let [matched] = matched;
        let is_last = matched.flags.iter().any(|&(list, flag)| self.lists[list].is_last(flag));
        let rows = matched.rows.iter().filter(|row| row.offset < page.body.len()).count() - matched.notices;
        let (rows, count) = matched.tally.unwrap_or((rows, None));
        Ok(Peek {
            fields: fields.filter(|(_, values)| !values.is_empty()).collect(),
            rows,
            count,
            cursor: matched.cursor.filter(|_| !is_last),
            new_names: matched.new_names,
        })
    }

    /// The bytes of a page of the request with this index that count towards [`MAX_TEXT`].
    pub fn scanned_len(&self, request: usize, page: &Page<&[u8]>) -> usize {
        let body = if self.document(request).is_some() { 0 } else { page.body.len() };
        page.head.len() + body + page.cursor.len()
    }

    /// How markup is read depends on the picks. Without any, it offers all its rows.
    pub(crate) fn match_pages(&self, pages: &Pages, picks: Option<&[Pick]>) -> Result<Vec<Matched>, Unmet> {
        if !self.allows(&Vec::from_iter(pages.iter().map(Vec::len))) {
            return Err(Unmet::Pages);
        }
        let all = pages.iter().enumerate().flat_map(|(request, all)| all.iter().map(move |it| (request, it)));
        if all.map(|(request, page)| self.scanned_len(request, page)).sum::<usize>() > MAX_TEXT {
            return Err(Unmet::TooLong);
        }
        let pages = self
            .requests
            .iter()
            .zip(pages)
            .flat_map(|(request, pages)| pages.iter().map(move |it| (request, it)));
        let read = |(index, (request, page))| {
            let of_page =
                |picks: &[Pick]| picks.iter().filter(|it| it.page == index).map(|it| it.offset).collect();
            let picks: Option<Vec<usize>> = picks.map(of_page);
            self.match_page(request, page, picks.as_deref())
                .map_err(|unmet| unmet.moved(|spot| spot.page = index))
        };
        pages.enumerate().map(read).collect()
    }

    pub(crate) fn match_page(
        &self,
        request: &Request,
        page: &Page<&[u8]>,
        picks: Option<&[usize]>,
    ) -> Result<Matched, Unmet> {
        let head = request.head.read(&self.for_text(page.head, true), page.head);
        let head = head.map_err(|unmet| unmet.moved(|spot| spot.in_head = true))?;
        let in_charset = self.for_body(request);
        let shape = || in_charset.for_text(page.body, false);
        let mut matched = match &request.body {
            Body::Frozen(body) => body.read(&shape(), page.body, picks)?,
            Body::Outline(outline) => outline.read(&shape(), page.body)?,
            Body::Document(Document { table: Some(table), .. }) => {
                let page = table.read(self, page.body)?;
                let tally = Some((table.listed(&page), page.count));
                let new_names = page.changes.into_keys().collect();
                Matched { tally, cursor: page.cursor, new_names, ..Matched::default() }
            }
            Body::Document(_) => Matched { tally: Some((1, None)), ..Matched::default() },
            Body::Json(node) => {
                let text = page.body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(page.body);
                walk::json(&shape(), node, text, page.body.len() - text.len())?
            }
        };
        matched.absorb(head);
        Ok(matched)
    }

    fn read_matched(&self, pages: &Pages, matched: &[Matched], picks: &[Pick]) -> Result<Fields, Unmet> {
        let taken = Taken::of(self, matched, picks)?;
        let mut later = matched;
        for (index, (request, pages)) in self.requests.iter().zip(pages).enumerate() {
            let matched = later.split_off(..pages.len()).expect("each page was matched");
            request.check_cursors(pages, matched)?;
            let mut lists = (0..self.lists.len()).filter(|&list| self.lists[list].request == index);
            lists.try_for_each(|list| taken.check_list(self, list, matched))?;
        }
        let owners = Vec::from_iter(self.links().flat_map(|link| &taken.values[link]));
        if let Some(link) =
            self.links().next().filter(|_| owners.iter().any(|it| it.value != owners[0].value))
        {
            return Err(Unmet::at(&self.fields[link].place, Fault::Varies));
        }
        let (needs_digit, digits_vary) = (self.link_needs_digit(), self.link_may_be_shared());
        let is_shared = |owner: &&Found| matches!(&owner.value, Value::Text(id) if !is_unmasked(id.as_bytes(), needs_digit, digits_vary));
        if let Some(link) =
            self.links().next().filter(|_| self.edition > Edition::V5 && owners.iter().any(is_shared))
        {
            return Err(Unmet::at(&self.fields[link].place, Fault::Masked));
        }
        let mut fields = Fields::new();
        for (field, values) in self.fields.iter().zip(taken.values) {
            let values = field.together(values).map_err(|fault| Unmet::at(&field.place, fault))?;
            fields.insert(field.name.clone(), values);
        }
        let names = fewest(&taken.new_names);
        check_limits(&names).map_err(|fault| Unmet::at("/requests", fault))?;
        if names.is_empty() { Ok(fields) } else { Err(Unmet::NewNames(names)) }
    }
}

impl Request {
    fn check_cursors(&self, pages: &[Page<&[u8]>], matched: &[Matched]) -> Result<(), Unmet> {
        let Some(cursor) = self.cursor.as_ref().filter(|cursor| cursor.is_proved) else { return Ok(()) };
        let sent =
            |text: &[u8], escapes: Escapes| cursor.field.read(str::from_utf8(text).ok()?, escapes).ok();
        for (index, given) in matched.iter().map(|page| page.cursor.clone().map(Value::Text)).enumerate() {
            let fault = match pages.get(index + 1).map(|next| sent(next.cursor, cursor.escapes)) {
                Some(Some(sent)) if given.as_ref() == Some(&sent.value) => continue,
                Some(_) => Fault::Cursor,
                None if cursor.ends && given.is_some() => Fault::NoEnd,
                None => continue,
            };
            return Err(Unmet::at(&cursor.field.place, fault));
        }
        Ok(())
    }
}
