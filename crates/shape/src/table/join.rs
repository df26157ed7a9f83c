//! Whether a table's pages together are the whole list.
//!
//! Between two pages a borrower can change the account, its rows, or the settings of the login. Nothing here depends
//! on the order of pages or rows, but for which page is the first and which the last by cursor.

use std::collections::{BTreeMap, BTreeSet};

use jiff::tz::Offset;

use super::{Flaw, Gap, Role, RowKind, Table, TablePage, TableRow, wording};
use crate::future::{LAST_ZONE, day_in, latest_day};
use crate::whole::is_position;

/// How many days before the session a period must end, for its rows to stay the same from one page to the next.
pub const SETTLING_DAYS: i32 = 3;

/// What is known of a table's pages besides their text.
#[derive(Clone, Copy, Debug)]
pub struct Fetch {
    /// When the first was fetched, in milliseconds since 1970.
    pub time_ms: u64,
    /// Whether another page of the bank's gave the account that they ask for.
    pub is_account_given: bool,
    /// Whether their request has a value of the borrower's that could filter them.
    pub is_chosen: bool,
}

/// All pages of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Joined {
    /// The payments, in the pages' order. A row that a later page repeats is here once.
    pub rows: Vec<TableRow>,
    /// The rows that moved no money.
    pub uncounted: Vec<TableRow>,
    /// The one account that the pages name.
    pub account: Option<String>,
    /// Every reason why these may not be the true and whole list. Those that aren't [omissions](Gap::is_omission) come
    /// first.
    pub gaps: Vec<Gap>,
}

impl Table {
    /// Joins `pages`. The caller has checked that they answer the template's requests from the first on, each with the
    /// cursor of the page before.
    pub fn join(&self, mut pages: Vec<TablePage>, fetch: Fetch) -> Joined {
        let mut accounts = BTreeSet::from_iter(pages.iter().flat_map(|page| page.accounts.iter().cloned()));
        let mut gaps = Vec::from_iter(self.is_partial.then_some(Gap::Partial));
        gaps.extend((accounts.len() > 1).then_some(Gap::Accounts));
        gaps.extend(self.flaws(&pages));
        gaps.extend(drop_repeats(&mut pages));
        gaps.extend(self.gaps_of_end(&pages, fetch));
        gaps.extend(self.gaps_of_period(&pages, fetch.time_ms));
        let balances = Vec::from_iter(pages.iter().flat_map(|page| page.balances));
        let (rows, uncounted): (Vec<_>, Vec<_>) =
            pages.into_iter().flat_map(|page| page.rows).partition(|row| row.kind == RowKind::Payment);
        let total: i128 = rows.iter().map(|row| row.amount).sum();
        gaps.extend((!follow_each_other(&rows)).then_some(Gap::Chain));
        gaps.extend(
            balances.iter().any(|[opening, closing]| opening + total != *closing).then_some(Gap::Balances),
        );
        gaps.extend(self.gaps_of_template());
        gaps.sort_by_key(|gap| gap.is_omission());
        Joined { rows, uncounted, account: accounts.pop_first().filter(|_| accounts.is_empty()), gaps }
    }

    /// Why no pages at all could be proved whole, unless its author has said so.
    pub fn gaps_of_template(&self) -> impl Iterator<Item = Gap> {
        let is_bounded = self.has_count() || self.has_balances();
        holding([
            (!is_bounded, Gap::Unbounded),
            (self.has_other_list && !self.has_balances(), Gap::OtherList),
        ])
        .filter(|_| !self.is_partial)
    }

    /// The first row that contradicts the template, and whether a line that is no payment is missing.
    fn flaws(&self, pages: &[TablePage]) -> impl Iterator<Item = Gap> + use<> {
        let rows = || pages.iter().flat_map(|page| &page.rows);
        let mut lines: BTreeMap<String, usize> = BTreeMap::new();
        rows().filter(|row| row.is_line()).for_each(|row| *lines.entry(wording(&row.memo)).or_default() += 1);
        // The bank's balances confirm a refund among the debits, unless none stands before it, or none is the first.
        let balances = BTreeSet::from_iter(rows().filter_map(|row| row.balance));
        let follows = |row: &TableRow| {
            row.balance.is_some_and(|it| row.amount != 0 && balances.contains(&(it - row.amount)))
        };
        let has_first = rows().any(|row| row.balance.is_some() && row.amount != 0 && !follows(row));
        let is_confirmed =
            |row: &TableRow| self.has_balances() && !self.is_partial || has_first && follows(row);
        let flaw = |row: &TableRow| match row.flaw {
            // A payer chooses a memo.
            _ if row.kind == RowKind::Worded && lines[&wording(&row.memo)] > 1 => Some(Flaw::Line),
            Some(Flaw::Sign) if is_confirmed(row) => None,
            flaw => flaw,
        };
        let flawed = (1..).zip(rows()).find_map(|(number, row)| Some(Gap::Row(number, flaw(row)?)));
        let has_payment = rows().any(|row| row.kind == RowKind::Payment);
        flawed.into_iter().chain((has_payment && lines.len() < self.no_payments.len()).then_some(Gap::NoLine))
    }

    fn gaps_of_period(&self, pages: &[TablePage], time_ms: u64) -> Vec<Gap> {
        let Some(period) = self.period() else { return Vec::new() };
        let (last, mut rows) = (*period.end(), pages.iter().flat_map(|page| &page.rows));
        Vec::from_iter(holding([
            (last > latest_day(time_ms), Gap::Ahead),
            (rows.any(|row| row.kind == RowKind::Payment && !period.contains(&row.date)), Gap::Outside),
            (pages.len() > 1 && (day_in(Offset::UTC, time_ms) - last).get_days() < SETTLING_DAYS, Gap::Open),
            (last >= day_in(self.dates.zone.unwrap_or(LAST_ZONE), time_ms), Gap::Unfinished),
        ]))
    }

    fn gaps_of_end(&self, pages: &[TablePage], fetch: Fetch) -> Vec<Gap> {
        let (Some(first), Some(last)) = (pages.first(), pages.last()) else { return vec![Gap::GoesOn] };
        let found = pages.iter().map(|page| self.listed(page)).sum();
        // Rows may arrive between two pages, but never more than the bank counts.
        let stated = pages.iter().filter_map(|page| page.count).max().unwrap_or(found);
        let by_cursor = self.has_cursor && (!self.has_count() || self.is_partial);
        let is_numbered =
            by_cursor && first.cursor.as_ref().is_some_and(|it| is_position(it, first.rows.len()));
        let is_unnamed = |page: &TablePage| page.accounts.is_empty();
        let may_be_made_up = self.account_hole().is_some() && !fetch.is_account_given;
        Vec::from_iter(holding([
            (fetch.is_chosen, Gap::Chosen),
            (pages.iter().any(|page| page.count != first.count), Gap::Counts),
            (stated != found, Gap::Count { stated, found }),
            // A count may be that of one page. Without such a flag, even a last page may have a cursor.
            ((by_cursor || self.page.has(Role::HasMore)) && last.cursor.is_some(), Gap::GoesOn),
            (is_numbered, Gap::Numbered),
            (
                self.is_partial
                    && !self.row.has(Role::Id)
                    && (is_numbered && pages.len() > 1 || overlap(pages)),
                Gap::Shifting,
            ),
            (
                by_cursor && self.account.is_none() && pages.len() > 1 && pages.iter().any(is_unnamed),
                Gap::Unnamed,
            ),
            // A bank may answer so for an account that doesn't exist.
            (may_be_made_up && found == 0 && is_unnamed(first), Gap::Unnamed),
            (self.fewer_than.is_some_and(|size| found >= size), Gap::Full),
            (pages.iter().any(|page| page.may_be_cut), Gap::Cut),
        ]))
    }
}

/// The gaps whose conditions hold.
fn holding<const N: usize>(checks: [(bool, Gap); N]) -> impl Iterator<Item = Gap> {
    checks.into_iter().filter_map(|(holds, gap)| holds.then_some(gap))
}

/// Removes each row that an earlier page has too, with its id and all else. Some banks give a fee or a reversal the id
/// of its payment, so an id alone says nothing.
fn drop_repeats(pages: &mut [TablePage]) -> Vec<Gap> {
    let (mut has_repeat, mut has_twins) = (false, false);
    let (mut cells, mut payments, mut others) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let mut repeats = Vec::new();
    for (earlier, page) in pages.iter().zip(pages.iter().skip(1)) {
        for row in earlier.rows.iter().filter(|row| row.id.is_some()) {
            cells.insert(&row.cells);
            match row.kind {
                RowKind::Payment => payments.insert((&row.id, row.date, row.amount)),
                _ => others.insert(&row.id),
            };
        }
        for row in &page.rows {
            let is_repeat = row.id.is_some() && cells.contains(&row.cells);
            let is_payment = row.kind == RowKind::Payment;
            // Such a row adds nothing to a total, but could fill the place of a payment in the count.
            has_repeat |= is_repeat || !is_payment && others.contains(&row.id);
            has_twins |= !is_repeat && is_payment && payments.contains(&(&row.id, row.date, row.amount));
            repeats.push(is_repeat);
        }
    }
    let mut repeats = repeats.into_iter();
    pages.iter_mut().skip(1).for_each(|page| page.rows.retain(|_| repeats.next() == Some(false)));
    Vec::from_iter(holding([(has_twins, Gap::Twins), (has_repeat, Gap::SameRow)]))
}

/// Whether two pages have equal rows.
fn overlap(pages: &[TablePage]) -> bool {
    let mut seen = BTreeMap::new();
    let mut rows =
        pages.iter().enumerate().flat_map(|(index, page)| page.rows.iter().map(move |row| (index, row)));
    pages.len() > 1
        && rows.any(|(index, row)| {
            row.kind == RowKind::Payment && *seen.entry(&row.cells).or_insert(index) != index
        })
}

/// Whether each row leads from another's balance to its own. Banks list one day's rows in any order, so it is enough that
/// only the first and the last balance have no partner.
fn follow_each_other(rows: &[TableRow]) -> bool {
    let mut partners: BTreeMap<i128, isize> = BTreeMap::new();
    for (row, after) in rows.iter().filter_map(|row| Some((row, row.balance?))) {
        *partners.entry(after).or_default() += 1;
        *partners.entry(after - row.amount).or_default() -= 1;
    }
    partners.values().map(|it| it.unsigned_abs()).sum::<usize>() <= 2
}
