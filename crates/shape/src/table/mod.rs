//! Tables: lists of transactions in JSON or CSV, which a proof shows whole and a verifier reads in the clear.
//!
//! No reader of the zero-knowledge proof sees a table, so its rows have no limit. [`Table::read`] reads one page by a
//! closed skeleton, and [`Table::join`] says whether the pages together are the whole list. `docs/spec/tables.md` is
//! the specification.

mod csv;
mod gap;
mod join;
mod parse;
mod read;
mod row;
mod spelling;

use std::ops::RangeInclusive;

use jiff::civil::Date;

pub use self::csv::titles;
pub use self::gap::{Flaw, Gap};
pub use self::join::{Fetch, Joined, SETTLING_DAYS};
pub use self::read::{Sighting, TablePage};
pub use self::row::{RowKind, TableRow};
use self::spelling::{Amounts, Dates};
pub use self::spelling::{Zone, clock, rounds_up, wording};
use crate::language::Node;
use crate::standing::{holds_flag, is_within};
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
    /// Money that went out. If a row has no other amount, it is below zero for money that came in.
    Debit,
    /// Money that went out, which the bank writes below zero.
    SignedDebit,
    /// A word that says whether the money has moved.
    Status,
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

/// The roles whose values make a row's amount.
const MONEY: [Role; 3] = [Role::Amount, Role::Debit, Role::SignedDebit];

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

    /// How many of its values are a part of a row's amount.
    fn amounts(&self) -> usize {
        self.roles.iter().filter(|it| MONEY.contains(&it.1)).count()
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
    dates: Dates,
    amounts: Amounts,
    /// Whether its balances are debts, which rise as money goes out.
    is_owed: bool,
    /// Each word for a [`Role::Direction`], with whether the money went out.
    directions: Vec<(String, bool)>,
    /// Each word for a [`Role::Status`], with whether such a row counts.
    statuses: Vec<(String, bool)>,
    /// The [`wording`] of each line among its rows that is no payment, such as a total.
    no_payments: Vec<String>,
    /// Whether the bank's count has those lines too.
    counts_lines: bool,
    period: Option<RangeInclusive<Date>>,
    is_partial: bool,
    /// A list is whole only if it has fewer rows.
    fewer_than: Option<usize>,
    /// Whether its pages may have another list, of which its author hasn't said that it has no payments.
    has_other_list: bool,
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
        self.amounts.like.decimals + self.amounts.implied_decimals
    }

    /// Whether its author has said that nothing shows the list to be whole.
    pub fn is_partial(&self) -> bool {
        self.is_partial
    }

    /// Whether each later page is requested with a cursor of the page before.
    pub fn has_cursor(&self) -> bool {
        self.has_cursor
    }

    /// Whether the bank's opening and closing balances bound its rows.
    pub fn has_balances(&self) -> bool {
        self.page.has(Role::Opening)
    }

    /// Whether it has those, or a running balance. A row that is missing between two others then shows.
    pub fn has_any_balance(&self) -> bool {
        self.has_balances() || self.row.has(Role::Balance)
    }

    fn has_count(&self) -> bool {
        self.page.has(Role::Count)
    }

    /// How many rows `page` adds to the bank's count.
    pub fn listed(&self, page: &TablePage) -> usize {
        page.rows.iter().filter(|row| self.counts_lines || !row.is_line()).count()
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
        self.csv.as_ref().is_none_or(|csv| csv.below > 0) || self.has_count() || self.is_partial
    }

    /// The values that its pages and rows must have, each after its place.
    pub(crate) fn constants(&self) -> Vec<(String, String)> {
        [self.page.node.constants(), self.row.node.constants()].concat()
    }

    /// Whether a value at `place` could tell of rows that a whole list lacks, since it stands on its page and in no row.
    pub(crate) fn could_end_at(&self, place: &str) -> bool {
        !self.is_partial() && is_within(place, &self.page.node.place) && !self.is_in_row(place)
    }

    pub(crate) fn is_in_row(&self, place: &str) -> bool {
        is_within(place, &self.row.node.place)
    }

    /// Whether the value at `place` is or holds one that it reads. Another sort of value would be read as blank.
    pub(crate) fn reads(&self, place: &str) -> bool {
        [&self.page, &self.row].iter().any(|part| {
            let mut roles = part.roles.iter().filter(|it| it.1 != Role::Memo);
            roles.any(|(own, _)| is_within(&format!("{}{own}", part.node.place), place))
        })
    }

    /// Whether it holds a row's value at `place` to `true` or `false`, which may be what says that the row counts.
    pub(crate) fn holds_flag(&self, place: &str) -> bool {
        let mut is_held = false;
        self.row.node.clone().visit(&mut |node| is_held |= node.place == place && holds_flag(node));
        is_held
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
