//! Whether a table's pages together are the whole list.
//!
//! Between two pages a borrower can change the account, its rows, or the settings of the login. Nothing here depends
//! on the order of pages or rows, but for which page is the first and which the last by cursor.

use std::collections::{BTreeMap, BTreeSet};

use jiff::tz::Offset;

use super::{End, Table, TablePage, TableRow};
use crate::future::{day_in, latest_day};

/// How many days before the session a period must end, for its rows to stay the same from one page to the next.
pub const SETTLING_DAYS: i32 = 3;

/// Why a table isn't proved whole. Each variant's message says what it means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum Gap {
    #[error("its pages or rows are of different accounts")]
    Accounts,
    #[error("its template doesn't say what ends the list")]
    Partial,
    #[error(
        "its period ended less than {SETTLING_DAYS} days ago, so rows could have moved between its pages"
    )]
    Open,
    #[error("its period hasn't ended")]
    Ahead,
    #[error("a row is dated outside the period")]
    Outside,
    #[error("two rows have one id")]
    SameRow,
    #[error("its pages disagree on the number of rows")]
    Counts,
    #[error("the bank counts {stated} rows, and the pages have {found}")]
    Count { stated: usize, found: usize },
    #[error("the list goes on after its last page")]
    GoesOn,
    #[error("it has as many rows as the bank gives at once, so there may be more")]
    Full,
    #[error("its cursor is only a page's number, so it needs the bank's count")]
    Numbered,
    #[error("a page without rows doesn't say which account it is of")]
    Unnamed,
    #[error("its rows don't add up to the bank's balances")]
    Balances,
}

/// All pages of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Joined {
    /// In the pages' order. Of rows with one id, only the first is here.
    pub rows: Vec<TableRow>,
    /// The one account that the pages name.
    pub account: Option<String>,
    /// Why these may not be all rows.
    pub gap: Option<Gap>,
}

impl Table {
    /// Joins the `pages` that were fetched from `time_ms` since 1970 on. The caller has checked that they answer the
    /// template's requests from the first on, each with the cursor of the page before. `is_given` says whether
    /// another page of the bank's gave the account that they ask for.
    pub fn join(&self, pages: Vec<TablePage>, time_ms: u64, is_given: bool) -> Joined {
        let mut accounts = BTreeSet::from_iter(pages.iter().flat_map(|page| page.accounts.iter().cloned()));
        let gap = if accounts.len() > 1 { Some(Gap::Accounts) } else { self.gap(&pages, time_ms, is_given) };
        let mut ids = BTreeSet::new();
        let rows = pages.into_iter().flat_map(|page| page.rows);
        Joined {
            rows: rows.filter(|row| row.id.clone().is_none_or(|id| ids.insert(id))).collect(),
            account: accounts.pop_first().filter(|_| accounts.is_empty()),
            gap,
        }
    }

    fn gap(&self, pages: &[TablePage], time_ms: u64, is_given: bool) -> Option<Gap> {
        let (Some(first), Some(last)) = (pages.first(), pages.last()) else { return Some(Gap::GoesOn) };
        let rows = Vec::from_iter(pages.iter().flat_map(|page| &page.rows));
        let today = day_in(Offset::UTC, time_ms);
        let is_settled = self.period().is_some_and(|it| (today - *it.end()).get_days() >= SETTLING_DAYS);
        let mut ids = BTreeSet::new();
        let may_be_made_up = self.account_hole().is_some() && !is_given;
        let by_cursor = self.end == End::Cursor;
        Some(match first.count {
            _ if self.is_partial() => Gap::Partial,
            _ if self.period().is_some_and(|it| *it.end() > latest_day(time_ms)) => Gap::Ahead,
            _ if pages.len() > 1 && !is_settled => Gap::Open,
            _ if self.period().is_some_and(|it| rows.iter().any(|row| !it.contains(&row.date))) => {
                Gap::Outside
            }
            _ if !rows.iter().flat_map(|row| &row.id).all(|id| ids.insert(id)) => Gap::SameRow,
            _ if pages.iter().any(|page| page.count != first.count) => Gap::Counts,
            Some(stated) if stated != rows.len() => Gap::Count { stated, found: rows.len() },
            _ if by_cursor && last.cursor.is_some() => Gap::GoesOn,
            _ if by_cursor && matches!(first.cursor.as_deref(), Some("1" | "2")) => Gap::Numbered,
            _ if by_cursor && self.account.is_none() && is_unnamed(pages) => Gap::Unnamed,
            // A bank may answer so for an account that doesn't exist.
            _ if may_be_made_up && rows.is_empty() && first.accounts.is_empty() => Gap::Unnamed,
            _ if matches!(self.end, End::FewerThan(size) if rows.len() >= size) => Gap::Full,
            _ if !add_up(pages, &rows) => Gap::Balances,
            _ => return None,
        })
    }
}

/// Whether one of several pages could be another account's.
fn is_unnamed(pages: &[TablePage]) -> bool {
    pages.len() > 1 && pages.iter().any(|page| page.accounts.is_empty())
}

/// Whether the rows lead from the opening balance to the closing one, and each from another's balance to its own.
/// Banks list one day's rows in any order, so it is enough that only the first and the last balance have no partner.
fn add_up(pages: &[TablePage], rows: &[&TableRow]) -> bool {
    let total: i128 = rows.iter().map(|row| row.amount).sum();
    let mut partners: BTreeMap<i128, isize> = BTreeMap::new();
    for (row, after) in rows.iter().filter_map(|row| Some((row, row.balance?))) {
        *partners.entry(after).or_default() += 1;
        *partners.entry(after - row.amount).or_default() -= 1;
    }
    partners.values().map(|it| it.unsigned_abs()).sum::<usize>() <= 2
        && pages.iter().flat_map(|page| page.balances).all(|[opening, closing]| opening + total == closing)
}
