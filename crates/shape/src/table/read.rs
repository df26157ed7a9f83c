//! Reads one page of a table.

use std::collections::{BTreeMap, BTreeSet};

use super::row::{Values, at, flatten, repeats_key};
use super::{Part, Role, RowKind, Table, TableRow};
use crate::interpret::walk;
use crate::json::{Inside, Json, pointer};
use crate::{Fault, MAX_DEPTH, MAX_NEW_NAMES, NewName, Shape, Unmet};

/// The names of a page's cells may have so many times its bytes together, and [`SPARE_BYTES`] more.
const NAMES_PER_BYTE: usize = 12;
const SPARE_BYTES: usize = 1 << 20;
/// How many values of one change a page keeps.
const MAX_SIGHTINGS: usize = 3;

/// What one page of a table has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TablePage {
    /// In the page's order.
    pub rows: Vec<TableRow>,
    /// The accounts that it or its rows name.
    pub accounts: BTreeSet<String>,
    /// How many rows all pages have, by its word.
    pub count: Option<usize>,
    /// What the next page is requested with, unless this is the last.
    pub cursor: Option<String>,
    /// The balances before and after the period.
    pub balances: Option<[i128; 2]>,
    /// Whether a file that was cut after a row could end as this one does. A caller who knows its length clears that.
    pub may_be_cut: bool,
    /// How it differs from its skeleton, each with the first few different values.
    pub changes: BTreeMap<NewName, Vec<Sighting>>,
}

/// Where a page has a change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sighting {
    /// The index of the row that has it, if one does.
    pub row: Option<usize>,
    /// The value as JSON, unless the change is that it is missing.
    pub value: Option<String>,
}

/// A page while its rows are being read.
struct Reading<'a> {
    table: &'a Table,
    shape: &'a Shape,
    page: TablePage,
    /// The bytes that further cells' names may have.
    left: usize,
}

impl Table {
    /// Reads the `body` of a page. `shape` is the one that has this table.
    pub fn read(&self, shape: &Shape, body: &[u8]) -> Result<TablePage, Unmet> {
        let left = SPARE_BYTES + NAMES_PER_BYTE * body.len();
        let mut reading = Reading { table: self, shape, page: TablePage::default(), left };
        match &self.csv {
            // Its offsets aren't the file's.
            Some(csv) => reading.csv(csv.cut(body)?).map_err(|unmet| unmet.near(0))?,
            None => reading.json(body)?,
        }
        Ok(reading.page)
    }
}

impl Reading<'_> {
    fn csv(&mut self, mut file: super::csv::File) -> Result<(), Unmet> {
        let Self { table, shape, .. } = *self;
        let unmet = |fault| Unmet::at(&table.row.node.place, fault);
        self.json(file.page.as_bytes())?;
        for cells in std::mem::take(&mut file.rows) {
            let text = file.row(cells).map_err(unmet)?;
            let json = Json::parse(text.as_bytes(), MAX_DEPTH).map_err(|_| unmet(Fault::NotJson))?;
            self.row(&shape.for_text(text.as_bytes(), false), text.as_bytes(), &json)?;
        }
        let may_be_row = |line: &Option<String>| {
            let Some(body) = line.as_deref().map(str::as_bytes) else { return false };
            let json = Json::parse(body, MAX_DEPTH);
            json.is_ok_and(|json| Values { table, shape, body, part: &table.row, json: &json }.may_be_row())
        };
        let is_counted_above =
            table.page.roles.iter().any(|it| it.1 == Role::Count && it.0.starts_with("/above"));
        self.page.may_be_cut = !is_counted_above && file.below.iter().all(may_be_row);
        Ok(())
    }

    fn json(&mut self, body: &[u8]) -> Result<(), Unmet> {
        let table = self.table;
        let shape = &*self.shape.for_text(body, false);
        let unmet = |fault| Unmet::at(&table.page.node.place, fault);
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        let matched = walk::json(shape, &table.page.node, text, body.len() - text.len())?;
        let json = Json::parse(text, MAX_DEPTH).map_err(|_| unmet(Fault::NotJson))?;
        if repeats_key(&json) {
            return Err(unmet(Fault::Repeated));
        }
        let Some(Inside::Items(rows)) = at(&json, &table.rows).map(|it| &it.inside) else {
            return Err(Unmet::at(&(table.page.node.place.clone() + &table.rows), Fault::Missing));
        };
        let values = Values { table, shape, body, part: &table.page, json: &json };
        let has_more = values.needed(Role::HasMore, |text| text.parse().ok())?;
        if has_more == Some(true) && matched.cursor.is_none() {
            return Err(unmet(Fault::Cursor));
        }
        let balances = values.balance(Role::Opening)?.zip(values.balance(Role::Closing)?);
        self.page.accounts.extend(values.text(Role::Account)?);
        self.page.count = values.needed(Role::Count, |text| text.parse().ok())?;
        self.page.cursor = matched.cursor.filter(|_| has_more != Some(false));
        self.page.balances = balances.map(|(opening, closing)| [opening.units, closing.units]);
        self.note(matched.new_names, (&table.page, &json), None)?;
        rows.iter().try_for_each(|row| self.row(shape, body, row))
    }

    /// Adds the row `json`, which stands in `body`.
    fn row(&mut self, shape: &Shape, body: &[u8], json: &Json) -> Result<(), Unmet> {
        let (table, part) = (self.table, &self.table.row);
        let values = Values { table, shape, body, part, json };
        let matched = walk::json(shape, &part.node, json.raw.as_bytes(), values.offset(json))?;
        self.note(matched.new_names, (part, json), Some(self.page.rows.len()))?;
        let mut row = values.row()?;
        if row.kind == RowKind::Payment {
            values.text(Role::Account)?;
        }
        self.page.accounts.extend(values.of(Role::Account).map(|it| it.1));
        let bloated = || Unmet::at(&part.node.place, Fault::Bloated);
        flatten(json, "", &mut row.cells, &mut self.left).ok_or_else(bloated)?;
        row.cells.sort();
        row.cells.shrink_to_fit();
        self.page.rows.push(row);
        Ok(())
    }

    /// Notes the changes of `json`, which has the skeleton `part`.
    fn note(
        &mut self,
        names: BTreeSet<NewName>,
        (part, json): (&Part, &Json),
        row: Option<usize>,
    ) -> Result<(), Unmet> {
        for new in names {
            let inside = new.place.strip_prefix(&part.node.place).unwrap_or_default();
            let (key, sort) = new.change().unwrap_or_default();
            let place = key.map_or_else(|| inside.to_owned(), |key| pointer(inside, key));
            // A place inside a choice or a repeated item is no pointer into the page.
            let around = place.rmatch_indices('/').map(|(end, _)| &place[..end]);
            let value = [&*place].into_iter().chain(around).find_map(|place| at(json, place));
            let value = value.filter(|_| sort != "{absent}").map(|it| it.raw);
            let seen = self.page.changes.entry(new.clone()).or_default();
            if seen.len() < MAX_SIGHTINGS && seen.iter().all(|it| it.value.as_deref() != value) {
                seen.push(Sighting { row, value: value.map(str::to_owned) });
            }
            if self.page.changes.len() > 8 * MAX_NEW_NAMES {
                return Err(Unmet::at(&part.node.place, Fault::TooManyNames));
            }
        }
        Ok(())
    }
}
