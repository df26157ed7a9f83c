//! Chooses the rows that an honest borrower takes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use super::{Found, Matched, Row, Value};
use crate::language::{Shape, Take};
use crate::{Fault, Pages, Pick, Spot, Unmet};

/// The most owners of joint lists that are tried, since each costs a pass over all rows.
const MAX_OWNERS: usize = 256;

/// The most sets of rows that are tried for an outermost list, if its best rows don't do together.
const MAX_SETS: usize = 2000;

/// A page or a row, with all choices made but those in lists that take `some`.
#[derive(Default)]
struct Choice<'a> {
    picks: Vec<Pick>,
    values: Vec<&'a (usize, Found)>,
    /// The rows that fit those lists, each with its list's index.
    open: Vec<(usize, Choice<'a>)>,
    fails: bool,
}

impl<'a> Choice<'a> {
    fn absorb(&mut self, other: Self) {
        self.picks.extend(other.picks);
        self.values.extend(other.values);
        self.open.extend(other.open);
        self.fails |= other.fails;
    }

    fn value(&self, field: Option<usize>) -> Option<&'a Found> {
        self.values.iter().find(|(index, _)| Some(*index) == field).map(|(_, found)| found)
    }
}

/// Rows for some lists that take `some`.
#[derive(Default)]
struct Selection {
    picks: Vec<Pick>,
    /// How many of the lists' demands on numbers of rows and on sums it misses.
    misses: usize,
    /// What it adds to the sums.
    total: i128,
}

impl Shape {
    /// Finds picks with which [`Shape::read`] succeeds. A list that takes `some` gets as few as will do, or
    /// as many as fit if it shows a field. The error is [`Unmet::NewNames`] only if all else holds.
    pub fn pick(&self, pages: &Pages) -> Result<Vec<Pick>, Unmet> {
        self.pick_for(pages, &BTreeMap::new())
    }

    /// Like [`Shape::pick`], but it takes no row whose link or other id differs from the one that `ids` has by its name.
    pub fn pick_for(&self, pages: &Pages, ids: &BTreeMap<String, String>) -> Result<Vec<Pick>, Unmet> {
        let mut matched = self.match_pages(pages, None)?;
        self.drop_totals(pages, &mut matched);
        let is_read_by_picks = self.frozen().next().is_some();
        let attempt = |with_new_names: bool| {
            let picks = self.choose(&matched, with_new_names, ids);
            let read = if is_read_by_picks {
                self.read(pages, &picks)
            } else {
                self.read_matched(pages, &matched, &picks)
            };
            read.map(|_| picks)
        };
        attempt(false)
            .or_else(|unmet| if let Unmet::NewNames(_) = unmet { Err(unmet) } else { attempt(true) })
    }

    /// What is behind the error of [`Shape::pick`]. If no row of a list even reaches its tests, the bank has
    /// probably changed, and this is the fault of the row that got furthest.
    pub fn cause(&self, pages: &Pages, unmet: Unmet) -> Unmet {
        let (Unmet::At { place, fault: Fault::NoRow | Fault::Total, .. }, Ok(matched)) =
            (&unmet, self.match_pages(pages, None))
        else {
            return unmet;
        };
        self.furthest_fault(place, &matched)
            .or_else(|| self.unread_row(place, pages, &matched))
            .or_else(|| matched.iter().find_map(|page| page.unread.clone()))
            .unwrap_or(unmet)
    }

    /// A row that the list or the sum at `place` had to leave out, since a number in it is spelled unlike its field's.
    fn unread_row(&self, place: &str, pages: &Pages, matched: &[Matched]) -> Option<Unmet> {
        let is_needed = |list: usize| {
            self.lists[list].place == place || self.fields_of(list).any(|(_, it)| it.place == place)
        };
        let mut unread: Vec<(usize, &Matched)> = matched.iter().enumerate().collect();
        while let Some((page, matched)) = unread.pop() {
            let body = pages.iter().flatten().nth(page)?.body;
            for row in &matched.rows {
                match &row.taken {
                    Ok(inner) => unread.push((page, inner)),
                    Err(Unmet::At { place, fault: Fault::Type | Fault::TooWide, spot: Some(spot) })
                        if is_needed(row.list) && has_number(&body[spot.offset..]) =>
                    {
                        return Some(
                            Unmet::at(place, Fault::Unread).moved(|it| *it = Spot { page, ..*spot }),
                        );
                    }
                    Err(_) => {}
                }
            }
        }
        None
    }

    /// The fault of the row that got furthest, if no row of the list at `place` reaches its tests.
    pub(super) fn furthest_fault(&self, place: &str, matched: &[Matched]) -> Option<Unmet> {
        let mut unread: Vec<(usize, &Matched)> = matched.iter().enumerate().collect();
        let mut faults = Vec::new();
        while let Some((page, matched)) = unread.pop() {
            for row in &matched.rows {
                match &row.taken {
                    taken if self.lists[row.list].place != *place => {
                        unread.extend(taken.iter().map(|it| (page, it)))
                    }
                    Err(cause @ Unmet::At { fault, spot: Some(spot), .. }) if *fault != Fault::Test => {
                        faults.push((Reverse(spot.offset.saturating_sub(row.offset)), page, cause));
                    }
                    _ => return None,
                }
            }
        }
        let furthest = faults.into_iter().min_by_key(|(distance, page, _)| (*distance, *page));
        furthest.map(|(_, page, cause)| cause.clone().moved(|spot| spot.page = page))
    }

    pub(super) fn choose(
        &self,
        pages: &[Matched],
        with_new_names: bool,
        ids: &BTreeMap<String, String>,
    ) -> Vec<Pick> {
        let owner = self.links().find_map(|link| ids.get(&self.fields[link].name)).map(String::as_str);
        let mut all = Choice::default();
        for (page, matched) in pages.iter().enumerate() {
            all.absorb(Chooser { shape: self, page, with_new_names, ids }.settle(matched));
        }
        // A joint list has rows of several owners, and all lists must take the same one's.
        let mut owners = match self.owner_of(&all).or(owner) {
            Some(owner) => vec![owner],
            None => self.owners_in(&all),
        };
        // They stay in the pages' order, since sorting would compare an id that is a secret with others.
        let mut seen = BTreeSet::new();
        owners.retain(|&owner| seen.insert(owner));
        let selections = owners.into_iter().take(MAX_OWNERS).map(|owner| self.select(None, &[&all], owner));
        let best = selections.min_by_key(|it| it.misses);
        let mut picks = best.unwrap_or_else(|| self.select(None, &[&all], "")).picks;
        picks.extend(all.picks);
        picks.sort_unstable();
        picks.dedup();
        picks
    }

    /// The link of a page or a row, if it has one outside its open rows.
    fn owner_of<'a>(&self, choice: &Choice<'a>) -> Option<&'a str> {
        self.links().find_map(|link| match &choice.value(Some(link))?.value {
            Value::Text(id) => Some(id.as_str()),
            _ => None,
        })
    }

    /// The links of the open rows of `choice`, at any depth.
    fn owners_in<'a>(&self, choice: &Choice<'a>) -> Vec<&'a str> {
        let of_row =
            |(_, row): &(usize, Choice<'a>)| self.owners_in(row).into_iter().chain(self.owner_of(row));
        choice.open.iter().flat_map(of_row).collect()
    }

    /// The nearest list around `list` that takes `some`.
    fn outer_of(&self, list: usize) -> Option<usize> {
        std::iter::successors(self.lists[list].parent, |&it| self.lists[it].parent)
            .find(|&it| self.lists[it].take == Take::Some)
    }

    /// Selects among the open rows of `around`, which are taken rows of the list `outer`, or else pages. It leaves out
    /// those with another link than `owner`.
    fn select(&self, outer: Option<usize>, around: &[&Choice], owner: &str) -> Selection {
        let takes_some = |list: &usize| self.lists[*list].take == Take::Some;

        let mut all = Selection::default();
        for list in (0..self.lists.len()).filter(takes_some).filter(|&list| self.outer_of(list) == outer) {
            let rows = around.iter().flat_map(|choice| &choice.open).filter(|(of, _)| *of == list);
            let (own, others): (Vec<_>, Vec<_>) =
                rows.map(|(_, row)| row).partition(|row| self.owner_of(row).is_none_or(|it| it == owner));
            // With only a stranger's rows, the error should be about the link.
            let is_strangers = own.is_empty() && !others.is_empty();
            let one = self.select_rows(list, if is_strangers { others[..1].to_vec() } else { own }, owner);
            all.misses += usize::from(is_strangers);
            all.picks.extend(one.picks);
            all.misses += one.misses;
            all.total += one.total;
        }
        all
    }

    /// The largest amounts reach a bound if any do.
    fn select_rows(&self, index: usize, mut rows: Vec<&Choice>, owner: &str) -> Selection {
        let list = &self.lists[index];
        let sum = self.fields_of(index).find_map(|(index, field)| Some((index, field.kind.least_total()?)));
        let (amount, goal) = sum.unzip();
        let (least_total, sign) = goal.unwrap_or((0, 0));
        let taking = |rows: &[&Choice]| {
            let total: i128 =
                rows.iter().filter_map(|row| row.value(amount)).map(|it| sign * it.units()).sum();
            let mut selection = self.select(Some(index), rows, owner);
            selection.picks.extend(rows.iter().flat_map(|row| &row.picks));
            selection.misses += usize::from(rows.len() < list.least) + usize::from(total < least_total);
            selection.total += total;
            selection
        };
        rows.sort_by_cached_key(|row| {
            let alone = taking(&[row]);
            (alone.misses, Reverse(alone.total))
        });

        let wants_all = sum.is_none() && self.fields_of(index).any(|(_, field)| field.show);
        let mut taken: Vec<&Choice> = Vec::new();
        let id = |row: &Choice| row.value(list.distinct).map(|found| found.value.clone());
        let is_new = |taken: &[&Choice], row: &Choice| {
            list.distinct.is_none() || taken.iter().all(|earlier| id(earlier) != id(row))
        };
        for &row in &rows {
            if is_new(&taken, row) {
                taken.push(row);
            }
            if taken.len() == list.most || !wants_all && taking(&taken).misses == 0 {
                break;
            }
        }
        let best = taking(&taken);
        let has_lists = self.outer_of(index).is_none() && rows.iter().any(|row| !row.open.is_empty());
        if best.misses == 0 || !has_lists || taking(&rows).misses > 0 {
            return best;
        }
        // The best rows' own lists may repeat each other, or all lack the same.
        let sets = sets(rows.len(), taken.len()).take(MAX_SETS);
        let sets = sets.map(|set| Vec::from_iter(set.into_iter().map(|at| rows[at])));
        let distinct = sets.filter(|set| (0..set.len()).all(|at| is_new(&set[..at], set[at])));
        distinct.map(|set| taking(&set)).find(|selection| selection.misses == 0).unwrap_or(best)
    }
}

/// Each set of `size` numbers below `count`, those of low numbers first.
fn sets(count: usize, size: usize) -> impl Iterator<Item = Vec<usize>> {
    std::iter::successors(Some(Vec::from_iter(0..size)), move |set| {
        let raised = (0..size).find(|&at| set[at] + 1 < set.get(at + 1).copied().unwrap_or(count))?;
        Some((0..raised).chain([set[raised] + 1]).chain(set[raised + 1..].iter().copied()).collect())
    })
}

/// Whether the value that `text` starts with has a digit. Without one it is a blank, such as `null` or a dash.
fn has_number(text: &[u8]) -> bool {
    let value = text.strip_prefix(b"\"").unwrap_or(text);
    value.iter().take_while(|byte| !b"\"<,|}]".contains(byte)).take(64).any(u8::is_ascii_digit)
}

struct Chooser<'a> {
    shape: &'a Shape,
    page: usize,
    with_new_names: bool,
    ids: &'a BTreeMap<String, String>,
}

impl<'a> Chooser<'a> {
    fn settle(&self, matched: &'a Matched) -> Choice<'a> {
        let is_other_id = |(field, found): &(usize, Found)| {
            self.ids.get(&self.shape.fields[*field].name).is_some_and(|id| *id != found.spelling)
                && self.shape.links().all(|link| link != *field)
        };
        let fails =
            !self.with_new_names && !matched.new_names.is_empty() || matched.values.iter().any(is_other_id);
        let mut choice = Choice { values: matched.values.iter().collect(), fails, ..Choice::default() };
        choice.picks.extend(
            matched.picks.iter().chain(&matched.shared_picks).map(|&offset| Pick { page: self.page, offset }),
        );
        for row in &matched.rows {
            match (self.shape.lists[row.list].take, &row.skipped) {
                (Take::All(_), Some(Ok(skipped))) if self.must_skip(row) => {
                    choice.absorb(self.settle(skipped))
                }
                (Take::All(_), _) => choice.absorb(self.take(row)),
                _ => choice.open.extend(Some((row.list, self.take(row))).filter(|(_, row)| !row.fails)),
            }
        }
        for list in &matched.ones {
            let rows = choice.open.extract_if(.., |(of, _)| of == list).map(|(_, row)| row);
            let best = rows.min_by_key(|row| {
                let owner = self.shape.owners_in(row).first().copied().unwrap_or_default();
                let inner = self.shape.select(self.shape.outer_of(*list), &[row], owner);
                Reverse((self.worth(row), Reverse(inner.misses), inner.total, row.open.len()))
            });
            choice.absorb(best.unwrap_or(Choice { fails: true, ..Choice::default() }));
        }
        choice
    }

    /// Without tests no word says which rows are skipped, so any is that has an unfit list inside it.
    fn must_skip(&self, row: &'a Row) -> bool {
        row.taken.is_err() || !self.shape.has_tests && self.take(row).fails
    }

    fn take(&self, row: &'a Row) -> Choice<'a> {
        let failed = |_| Choice { fails: true, ..Choice::default() };
        let mut choice = row.taken.as_ref().map_or_else(failed, |matched| self.settle(matched));
        if self.shape.lists[row.list].has_picks() {
            choice.picks.push(Pick { page: self.page, offset: row.offset });
        }
        choice
    }

    /// How much a row helps the sums that have bounds.
    fn worth(&self, row: &Choice) -> i128 {
        let worth = |(field, found): &&(usize, Found)| {
            let kind = &self.shape.fields[*field].kind;
            found.units() * kind.least_total().map_or(-i128::from(kind.caps_total()), |(_, sign)| sign)
        };
        row.values.iter().map(worth).sum()
    }
}
