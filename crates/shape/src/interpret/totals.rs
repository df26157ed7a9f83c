//! Keeps an honest prover from picking a total whose words the template's author didn't foresee.
//!
//! The readers of a proof pass over the rows that aren't picked, so they can't check this.

use std::collections::BTreeSet;

use super::Matched;
use crate::language::{Kind, Shape};
use crate::{Fault, Pages, Unmet};

impl Shape {
    /// Fails each row of `matched` that adds up its neighbours, in a list whose rows only words tell from totals.
    pub(super) fn drop_totals(&self, pages: &Pages, matched: &mut [Matched]) {
        let lists = self.outlines().flat_map(|(_, outline)| outline.lists_with_barred_words());
        let is_amount = |field: &usize| matches!(self.fields[*field].kind, Kind::Amount { .. });
        let lists =
            lists.filter(|(list, fields)| self.lists[*list].has_picks() && fields.iter().all(is_amount));
        let lists = BTreeSet::from_iter(lists.map(|it| it.0));
        if lists.is_empty() {
            return;
        }
        let unbounded = self.without_bounds().match_pages(pages, None).unwrap_or_default();
        for (page, unbounded) in matched.iter_mut().zip(&unbounded) {
            self.fail_rows(page, &totals_in(unbounded, &lists));
        }
    }

    fn fail_rows(&self, matched: &mut Matched, offsets: &BTreeSet<usize>) {
        for row in &mut matched.rows {
            match &mut row.taken {
                Ok(_) if offsets.contains(&row.offset) => {
                    row.taken = Err(Unmet::at(&self.lists[row.list].place, Fault::Test).near(row.offset));
                }
                Ok(inner) => self.fail_rows(inner, offsets),
                Err(_) => {}
            }
        }
    }
}

/// The offsets of the rows of these `lists`, at any depth, whose amount is the sum of several just before or after it.
fn totals_in(matched: &Matched, lists: &BTreeSet<usize>) -> BTreeSet<usize> {
    let read = || matched.rows.iter().filter_map(|row| Some((row, row.taken.as_ref().ok()?)));
    let mut totals = BTreeSet::from_iter(read().flat_map(|(_, inner)| totals_in(inner, lists)));
    for &list in lists {
        let rows = read().filter(|it| it.0.list == list);
        let amounts = rows.filter_map(|(row, inner)| Some((row.offset, inner.values.first()?.1.units())));
        let amounts = Vec::from_iter(amounts.filter(|it| it.1 != 0));
        totals.extend(sums(amounts.iter()).into_iter().chain(sums(amounts.iter().rev())));
    }
    totals
}

/// The offsets of those `rows` whose amount is the sum of two or more just before them.
fn sums<'a>(rows: impl Iterator<Item = &'a (usize, i128)>) -> Vec<usize> {
    // The running sums before the last row but one, before the last, and after it.
    let (mut earlier, mut last, mut so_far) = (BTreeSet::new(), None, 0);
    let is_sum = |&&(_, amount): &&(usize, i128)| {
        let is_sum = earlier.contains(&(so_far - amount));
        earlier.extend(last.replace(so_far));
        so_far += amount;
        is_sum
    };
    rows.filter(is_sum).map(|it| it.0).collect()
}
