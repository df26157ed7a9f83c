//! Tables: lists of transactions in JSON or CSV, which a proof shows whole and a verifier reads in the clear.
//!
//! No reader of the zero-knowledge proof sees a table, so its rows have no limit. [`Table::read`] reads one page by a
//! closed skeleton, and [`Table::join`] says whether the pages together are the whole list. `docs/spec/tables.md` is
//! the specification.

mod csv;
mod join;
mod parse;
mod read;

use std::ops::RangeInclusive;

use jiff::civil::Date;

pub use self::join::{Gap, Joined, SETTLING_DAYS};
pub use self::read::{TablePage, TableRow};
use crate::language::Node;
use crate::like::{AmountLike, DateLike};
use crate::standing::is_within;
use crate::{NewName, Shape};

/// What a value of a table means. A skeleton has its name in braces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Role {
    /// What tells a row from all others.
    Id,
    /// The day by which the bank sorts a row into a period.
    Date,
    /// Money that came in, or below zero money that went out.
    Amount,
    /// Money that went out, or below zero money that came in.
    Debit,
    /// A word that says which way the amount went.
    Direction,
    /// A row's description.
    Memo,
    /// The balance after a row.
    Balance,
    /// What names the account, on the page or in each row.
    Account,
    /// The number of rows on all pages together.
    Count,
    /// Whether a page by cursor has a next one.
    HasMore,
    /// The balance before the period.
    Opening,
    /// The balance after it.
    Closing,
}

/// What shows that a table has no further rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum End {
    Count,
    Cursor,
    /// The only page has fewer rows than this.
    FewerThan(usize),
    /// Nothing does, as its author has said.
    Unknown,
}

/// The skeleton of a page or of a row.
#[derive(Clone, Debug)]
struct Part {
    /// It has `{value}` for each role, and a page's skips the rows.
    node: Node,
    /// Each after a JSON pointer to its value.
    roles: Vec<(String, Role)>,
}

impl Part {
    fn count(&self, role: Role) -> usize {
        self.roles.iter().filter(|it| it.1 == role).count()
    }

    fn has(&self, role: Role) -> bool {
        self.count(role) > 0
    }
}

/// How to read a document that lists transactions.
#[derive(Clone, Debug)]
pub struct Table {
    page: Part,
    row: Part,
    /// A JSON pointer to a page's list of rows.
    rows: String,
    csv: Option<csv::Layout>,
    dates: DateLike,
    amounts: AmountLike,
    /// Each word for a [`Role::Direction`], with whether the money went out.
    directions: Vec<(String, bool)>,
    period: Option<RangeInclusive<Date>>,
    end: End,
    has_cursor: bool,
    /// The author's word on what chooses the account: `login`, or a hole in its braces.
    account: Option<String>,
}

impl Table {
    /// The first and the last day that its request asks for.
    pub fn period(&self) -> Option<&RangeInclusive<Date>> {
        self.period.as_ref()
    }

    /// The decimals in whose last its amounts count.
    pub fn decimals(&self) -> u8 {
        self.amounts.decimals
    }

    /// Whether its author has said that nothing shows the list to be whole.
    pub fn is_partial(&self) -> bool {
        self.end == End::Unknown
    }

    /// Whether each later page is requested with a cursor of the page before.
    pub fn has_cursor(&self) -> bool {
        self.has_cursor
    }

    /// Whether the bank's opening and closing balances bound its rows.
    pub fn has_balances(&self) -> bool {
        self.page.has(Role::Opening)
    }

    /// The hole whose value chooses the account.
    pub fn account_hole(&self) -> Option<&str> {
        self.account.as_deref()?.strip_prefix("{{")?.strip_suffix("}}")
    }

    /// Whether its pages or its rows say whose they are.
    pub(crate) fn names_account(&self) -> bool {
        self.page.has(Role::Account) || self.row.has(Role::Account)
    }

    /// Whether a page that was cut after a line would be refused, or would claim nothing false.
    pub(crate) fn bears_cut(&self) -> bool {
        self.csv.as_ref().is_none_or(|csv| csv.below > 0) || matches!(self.end, End::Count | End::Unknown)
    }

    /// The values that its pages and rows must have, each after its place.
    pub(crate) fn constants(&self) -> Vec<(String, String)> {
        [self.page.node.constants(), self.row.node.constants()].concat()
    }

    /// Whether a value at `place` could tell of rows that a whole list lacks, since it stands on its page and in no row.
    pub(crate) fn could_end_at(&self, place: &str) -> bool {
        !self.is_partial()
            && is_within(place, &self.page.node.place)
            && !is_within(place, &self.row.node.place)
    }

    /// Whether the value at `place` is or holds one that it reads. Another sort of value would be read as blank.
    pub(crate) fn reads(&self, place: &str) -> bool {
        [&self.page, &self.row].iter().any(|part| {
            let mut roles = part.roles.iter().filter(|it| it.1 != Role::Memo);
            roles.any(|(own, _)| is_within(&format!("{}{own}", part.node.place), place))
        })
    }

    /// Allows the change `new`, if its place is in here.
    pub(crate) fn allow_change(&mut self, new: &NewName) -> bool {
        [&mut self.row, &mut self.page].into_iter().any(|part| part.node.allow_change(new, &[]))
    }
}

impl Shape {
    /// The table that the request with this index fetches, if it does.
    pub fn table(&self, request: usize) -> Option<&Table> {
        self.document(request)?.table.as_deref()
    }
}
