//! Reads one page of a table.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;

use super::{Part, Role, Table};
use crate::interpret::walk;
use crate::json::{Inside, Json, unescape};
use crate::{Fault, MAX_DEPTH, NewName, Shape, Unmet};

/// No amount reaches this many units, so that no sum of them overflows.
const TOO_LARGE: u128 = 1 << 96;

/// One transaction. Its amounts count in units of [the last decimal](Table::decimals).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableRow {
    /// The bank's own name for it.
    pub id: Option<String>,
    /// Its day.
    pub date: Date,
    /// What came in, or below zero what went out.
    pub amount: i128,
    /// Its descriptions, joined by spaces.
    pub memo: String,
    /// The balance after it.
    pub balance: Option<i128>,
    /// Each of its values but `null`, as the page spells it, under its keys joined by dots.
    pub cells: BTreeMap<String, String>,
}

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
    /// How it differs from its skeleton.
    pub new_names: BTreeSet<NewName>,
}

impl Table {
    /// Reads the `body` of a page. `shape` is the one that has this table.
    pub fn read(&self, shape: &Shape, body: &[u8]) -> Result<TablePage, Unmet> {
        let unmet = |fault| Unmet::at(&self.page.node.place, fault);
        let Some(csv) = &self.csv else { return self.read_json(shape, body) };
        let read = self.read_json(shape, csv.to_json(body).map_err(unmet)?.as_bytes());
        // Its offsets aren't the file's.
        read.map_err(|unmet| unmet.near(0))
    }

    fn read_json(&self, shape: &Shape, body: &[u8]) -> Result<TablePage, Unmet> {
        let shape = &*shape.for_text(body, false);
        let unmet = |fault| Unmet::at(&self.page.node.place, fault);
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        let matched = walk::json(shape, &self.page.node, text, body.len() - text.len())?;
        let json = Json::parse(text, MAX_DEPTH).map_err(|_| unmet(Fault::NotJson))?;
        if repeats_key(&json) {
            return Err(unmet(Fault::Repeated));
        }
        let Some(Inside::Items(rows)) = at(&json, &self.rows).map(|it| &it.inside) else {
            return Err(Unmet::at(&(self.page.node.place.clone() + &self.rows), Fault::Missing));
        };
        let values = Values { table: self, shape, body, part: &self.page, json: &json };
        let has_more = values.needed(Role::HasMore, |text| text.parse().ok())?;
        if has_more == Some(true) && matched.cursor.is_none() {
            return Err(unmet(Fault::Cursor));
        }
        let [opening, closing] =
            [Role::Opening, Role::Closing].map(|role| values.needed(role, |text| self.amount(text)));
        let mut page = TablePage {
            rows: Vec::new(),
            accounts: BTreeSet::from_iter(values.text(Role::Account)?),
            count: values.needed(Role::Count, |text| text.parse().ok())?,
            cursor: matched.cursor.filter(|_| has_more != Some(false)),
            balances: opening?.zip(closing?).map(Into::into),
            new_names: matched.new_names,
        };
        for json in rows {
            let values = Values { part: &self.row, json, ..values };
            let matched = walk::json(shape, &self.row.node, json.raw.as_bytes(), values.offset(json))?;
            page.new_names.extend(matched.new_names);
            page.accounts.extend(values.text(Role::Account)?);
            page.rows.push(values.row()?);
        }
        Ok(page)
    }

    fn amount(&self, text: &str) -> Option<i128> {
        self.amounts.read(text).filter(|units| units.unsigned_abs() < TOO_LARGE)
    }
}

/// The values of a page or a row.
struct Values<'a> {
    table: &'a Table,
    shape: &'a Shape,
    body: &'a [u8],
    part: &'a Part,
    json: &'a Json<'a>,
}

impl Values<'_> {
    fn row(&self) -> Result<TableRow, Unmet> {
        let table = self.table;
        let amounts = |role| self.read(role, |text| table.amount(text));
        let (credits, debits) = (amounts(Role::Amount)?, amounts(Role::Debit)?);
        if credits.is_empty() && debits.is_empty() {
            let role = if self.part.has(Role::Amount) { Role::Amount } else { Role::Debit };
            return Err(self.unmet(role, self.json, Fault::Missing));
        }
        let amount = credits.iter().flatten().sum::<i128>() - debits.iter().flatten().sum::<i128>();
        let direction = |text: &str| table.directions.iter().find(|it| it.0 == text).map(|it| it.1);
        let is_out = self.needed(Role::Direction, direction)?;
        // A sign beside a word could repeat it or reverse it.
        if is_out.is_some() && amount < 0 {
            return Err(self.unmet(Role::Direction, self.json, Fault::Differs));
        }
        let mut cells = BTreeMap::new();
        flatten(self.json, "", &mut cells);
        Ok(TableRow {
            id: self.text(Role::Id)?,
            date: self.needed(Role::Date, |text| table.dates.read(text))?.unwrap_or_default(),
            amount: if is_out == Some(true) { -amount } else { amount },
            memo: Vec::from_iter(self.of(Role::Memo).map(|it| it.1)).join(" "),
            balance: self.needed(Role::Balance, |text| table.amount(text))?,
            cells,
        })
    }

    /// Each value with this role that isn't blank, and its text.
    fn of(&self, role: Role) -> impl Iterator<Item = (&Json<'_>, String)> {
        let places = self.part.roles.iter().filter(move |it| it.1 == role);
        let values = places.filter_map(|(place, _)| at(self.json, place));
        let texts = values.filter_map(|json| Some((json, text_of(json)?.trim().to_owned())));
        texts.filter(|it| !it.1.is_empty())
    }

    /// The text with this role, if the skeleton has it. Nothing tests it, so it may have a secret.
    fn text(&self, role: Role) -> Result<Option<String>, Unmet> {
        match self.of(role).next() {
            None if self.part.has(role) => Err(self.unmet(role, self.json, Fault::Missing)),
            found => Ok(found.map(|it| it.1)),
        }
    }

    /// What the value with this role means, if the skeleton has it.
    fn needed<T>(&self, role: Role, meaning: impl Fn(&str) -> Option<T>) -> Result<Option<T>, Unmet> {
        self.text(role)?;
        Ok(self.read(role, meaning)?.pop().flatten())
    }

    /// What each value with this role means. One that has a secret goes unread, and fails only where tests count.
    fn read<T>(&self, role: Role, meaning: impl Fn(&str) -> Option<T>) -> Result<Vec<Option<T>>, Unmet> {
        let read = |(json, text): (&Json, String)| {
            let start = self.offset(json);
            match self.shape.veil.within(start..start + json.raw.len()) {
                Some(secret) if self.shape.has_tests => Err(self.unmet(role, json, secret.fault(true))),
                Some(_) => Ok(None),
                None => meaning(&text).map(Some).ok_or_else(|| self.unmet(role, json, Fault::Type)),
            }
        };
        self.of(role).map(read).collect()
    }

    fn offset(&self, json: &Json) -> usize {
        json.raw.as_ptr().addr() - self.body.as_ptr().addr()
    }

    fn unmet(&self, role: Role, json: &Json, fault: Fault) -> Unmet {
        let place = self.part.roles.iter().find(|it| it.1 == role).map_or("", |it| &it.0);
        Unmet::at(&(self.part.node.place.clone() + place), fault).near(self.offset(json))
    }
}

/// The items of a list or the values of an object, each after its index or its key.
fn children<'j, 'a>(json: &'j Json<'a>) -> Vec<(String, &'j Json<'a>)> {
    match &json.inside {
        Inside::Nothing => Vec::new(),
        Inside::Items(items) => items.iter().enumerate().map(|(index, it)| (index.to_string(), it)).collect(),
        Inside::Members(members) => {
            members.iter().map(|(key, it)| (text_of(key).unwrap_or_default(), it)).collect()
        }
    }
}

fn at<'j, 'a>(json: &'j Json<'a>, pointer: &str) -> Option<&'j Json<'a>> {
    pointer.split('/').skip(1).try_fold(json, |json, step| {
        let step = step.replace("~1", "/").replace("~0", "~");
        children(json).into_iter().find(|it| it.0 == step).map(|it| it.1)
    })
}

/// A string's text, or the spelling of a number, `true` or `false`.
fn text_of(json: &Json) -> Option<String> {
    match json.quoted() {
        Some(spelling) if spelling.contains('\\') => unescape(spelling),
        Some(text) => Some(text.to_owned()),
        None => (matches!(json.inside, Inside::Nothing) && json.raw != "null").then(|| json.raw.to_owned()),
    }
}

/// Whether an object in `json` has a key twice, of which two programs could take different values.
fn repeats_key(json: &Json) -> bool {
    let mut seen = BTreeSet::new();
    children(json).into_iter().any(|(key, child)| !seen.insert(key) || repeats_key(child))
}

const MAX_CELL_NAME: usize = 200;

fn flatten(json: &Json, name: &str, cells: &mut BTreeMap<String, String>) {
    // Each cell below would repeat the name.
    if name.len() > MAX_CELL_NAME {
        return;
    }
    cells.extend(text_of(json).map(|text| (name.to_owned(), text)));
    for (key, child) in children(json) {
        flatten(child, &if name.is_empty() { key } else { format!("{name}.{key}") }, cells);
    }
}
