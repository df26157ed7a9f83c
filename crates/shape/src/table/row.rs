//! Reads the values of one row of a table, or those around the rows.

use std::collections::BTreeSet;

use jiff::civil::Date;

use super::spelling::{Units, wording};
use super::{Flaw, MONEY, Part, Role, Table};
use crate::json::{Inside, Json, unescape};
use crate::{Fault, Shape, Unmet};

/// Whether a row moved money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RowKind {
    /// It did, and so counts.
    #[default]
    Payment,
    /// Its status says that it didn't.
    Unmoved,
    /// It has the words of a line such as a balance, and no amount.
    Line,
    /// It has those words, and an amount that could be a payment's.
    Worded,
}

/// One row. Its amounts count in units of [the last decimal](Table::decimals). Only a payment has a day and amounts.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TableRow {
    /// Whether it counts.
    pub kind: RowKind,
    /// The bank's own name for it.
    pub id: Option<String>,
    /// Its day at the bank.
    pub date: Date,
    /// What came in, or below zero what went out.
    pub amount: i128,
    /// Its descriptions, joined by spaces.
    pub memo: String,
    /// The balance after it, which is below zero if it is owed.
    pub balance: Option<i128>,
    /// Each of its values but `null`, as the page spells it, after its keys joined by dots.
    pub cells: Vec<(String, String)>,
    /// How it contradicts the template.
    pub flaw: Option<Flaw>,
}

impl TableRow {
    /// Whether the template lists its words as those of no payment.
    pub fn is_line(&self) -> bool {
        matches!(self.kind, RowKind::Line | RowKind::Worded)
    }
}

/// The values of a page or a row.
pub(super) struct Values<'a> {
    pub table: &'a Table,
    pub shape: &'a Shape,
    pub body: &'a [u8],
    pub part: &'a Part,
    pub json: &'a Json<'a>,
}

impl Values<'_> {
    /// The row, without its cells.
    pub fn row(&self) -> Result<TableRow, Unmet> {
        let table = self.table;
        let memo = Vec::from_iter(self.of(Role::Memo).map(|it| it.1)).join(" ");
        let row = TableRow { id: self.of(Role::Id).next().map(|it| it.1), memo, ..TableRow::default() };
        let counts = self.word(Role::Status, &table.statuses, |it| Some(it.copied()))?.flatten();
        if !table.no_payments.is_empty() {
            // A total's label may stand in the place of a day.
            let label = self.of(Role::Date).next().filter(|_| row.memo.is_empty());
            let memo = label.map_or_else(|| row.memo.clone(), |it| it.1);
            if table.no_payments.contains(&wording(&memo)) {
                return Ok(TableRow { kind: self.kind_of_line(), memo, ..row });
            }
        }
        if self.part.has(Role::Status) && counts != Some(true) {
            return Ok(TableRow {
                kind: RowKind::Unmoved,
                flaw: counts.is_none().then_some(Flaw::Status),
                ..row
            });
        }
        let (amount, flaw) = self.amount()?;
        let balance = self.balance(Role::Balance)?;
        Ok(TableRow {
            id: self.text(Role::Id)?,
            date: self.needed(Role::Date, |text| table.dates.read(text))?.unwrap_or_default(),
            amount,
            balance: balance.map(|it| it.units),
            flaw: balance.filter(|it| it.is_cut).map(|_| Flaw::Decimals).or(flaw),
            ..row
        })
    }

    /// Whether a payer could have made a row like this one, by choosing its memo.
    pub fn may_be_row(&self) -> bool {
        let date = self.of(Role::Date).next();
        // A row that isn't counted needs no day.
        date.map_or(self.part.has(Role::Status), |(_, text)| self.table.dates.read(&text).is_some())
    }

    fn kind_of_line(&self) -> RowKind {
        let mut amounts = MONEY.into_iter().flat_map(|role| self.of(role));
        match amounts.all(|(_, text)| self.table.amounts.read(&text).is_some_and(|it| it.units == 0)) {
            true => RowKind::Line,
            false => RowKind::Worded,
        }
    }

    fn amount(&self) -> Result<(i128, Option<Flaw>), Unmet> {
        let (mut amount, mut charges, mut flaw, mut is_blank) = (0, 0, None, true);
        for role in MONEY {
            for read in self.read(role, |text| self.table.amounts.read(text))? {
                is_blank = false;
                let Some(Units { units, is_cut }) = read else { continue };
                let units = if role == Role::Debit { -units } else { units };
                *if role == Role::Amount { &mut amount } else { &mut charges } += units;
                // Only a row's lone amount can say by its sign which way the money went.
                let is_turned = units > 0
                    && (role == Role::SignedDebit || role == Role::Debit && self.part.amounts() > 1);
                flaw = is_cut.then_some(Flaw::Decimals).or(flaw).or(is_turned.then_some(Flaw::Sign));
            }
        }
        let mut places = self.part.roles.iter().filter(|it| MONEY.contains(&it.1));
        if let Some((_, role)) = places.clone().next().filter(|_| is_blank) {
            return Err(self.unmet(*role, self.json, Fault::Missing));
        }
        let is_unread = |(place, _): &(String, Role)| {
            at(self.json, place)
                .map_or(amount == 0 && charges == 0, |json| !matches!(json.inside, Inside::Nothing))
        };
        flaw = places.any(is_unread).then_some(Flaw::Unread).or(flaw);
        let is_out = self.word(Role::Direction, &self.table.directions, |it| it.copied())?;
        // A sign beside a word could repeat it or reverse it.
        if is_out.is_some() && (amount < 0 || charges < 0 && !self.part.has(Role::Amount)) {
            return Err(self.unmet(Role::Direction, self.json, Fault::Differs));
        }
        // A fee goes out whichever way its payment went.
        Ok((if is_out == Some(true) { -amount } else { amount } + charges, flaw))
    }

    /// The balance with this role, which is below zero if it is owed.
    pub fn balance(&self, role: Role) -> Result<Option<Units>, Unmet> {
        let read = self.needed(role, |text| self.table.amounts.read(text))?;
        Ok(read.map(|it| Units { units: if self.table.is_owed { -it.units } else { it.units }, ..it }))
    }

    /// The `meaning` of what `words` have for the value with this role. A blank is the empty word.
    fn word<T>(
        &self,
        role: Role,
        words: &[(String, bool)],
        meaning: impl Fn(Option<&bool>) -> Option<T>,
    ) -> Result<Option<T>, Unmet> {
        let meaning = |text: &str| meaning(words.iter().find(|it| it.0 == text).map(|it| &it.1));
        match self.read(role, meaning)?.pop() {
            None if self.part.has(role) => {
                meaning("").map(Some).ok_or_else(|| self.unmet(role, self.json, Fault::Missing))
            }
            read => Ok(read.flatten()),
        }
    }

    /// Each value with this role that isn't blank, and its text.
    pub fn of(&self, role: Role) -> impl Iterator<Item = (&Json<'_>, String)> {
        let places = self.part.roles.iter().filter(move |it| it.1 == role);
        let values = places.filter_map(|(place, _)| at(self.json, place));
        let texts = values.filter_map(|json| Some((json, text_of(json)?.trim().to_owned())));
        let blanks = if MONEY.contains(&role) { &self.table.amounts.blanks[..] } else { &[] };
        texts.filter(|it| !it.1.is_empty() && !blanks.contains(&it.1))
    }

    /// The text with this role, if the skeleton has it. Nothing tests it, so it may have a secret.
    pub fn text(&self, role: Role) -> Result<Option<String>, Unmet> {
        match self.of(role).next() {
            None if self.part.has(role) => Err(self.unmet(role, self.json, Fault::Missing)),
            found => Ok(found.map(|it| it.1)),
        }
    }

    /// What the value with this role means, if the skeleton has it.
    pub fn needed<T>(&self, role: Role, meaning: impl Fn(&str) -> Option<T>) -> Result<Option<T>, Unmet> {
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

    pub fn offset(&self, json: &Json) -> usize {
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

pub(super) fn at<'j, 'a>(json: &'j Json<'a>, pointer: &str) -> Option<&'j Json<'a>> {
    pointer.split('/').skip(1).try_fold(json, |json, step| {
        let step = step.replace("~1", "/").replace("~0", "~");
        match &json.inside {
            Inside::Items(items) => items.get(step.parse::<usize>().ok()?),
            _ => {
                json.members().iter().find(|it| text_of(&it.0).is_some_and(|key| key == step)).map(|it| &it.1)
            }
        }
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
pub(super) fn repeats_key(json: &Json) -> bool {
    let mut seen = BTreeSet::new();
    children(json).into_iter().any(|(key, child)| !seen.insert(key) || repeats_key(child))
}

const MAX_CELL_NAME: usize = 200;

/// Adds the cells of `json`, which is called `name`, and takes their names' bytes from what is `left`.
pub(super) fn flatten(
    json: &Json,
    name: &str,
    cells: &mut Vec<(String, String)>,
    left: &mut usize,
) -> Option<()> {
    // Each cell below would repeat the name.
    if name.len() > MAX_CELL_NAME {
        return Some(());
    }
    *left = left.checked_sub(name.len())?;
    cells.extend(text_of(json).map(|text| (name.to_owned(), text)));
    children(json).into_iter().try_for_each(|(key, child)| {
        flatten(child, &if name.is_empty() { key } else { format!("{name}.{key}") }, cells, left)
    })
}
