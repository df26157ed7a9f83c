//! Chooses the rows that an honest borrower takes.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::Page;
use super::walk::Matched;
use crate::language::{Shape, Take};
use crate::{Pages, Pick, Unmet};

impl Shape {
    /// Finds picks with which [`Shape::read`] succeeds, if there are any. A list that takes `some` gets as
    /// few as will do. The error is [`Unmet::NewKeys`] only if nothing else stands in the way.
    pub fn pick(&self, pages: &Pages) -> Result<Vec<Pick>, Unmet> {
        let parsed = self.parse_pages(pages)?;
        let pages = self.match_pages(&parsed)?;
        let attempt = |with_new_keys: bool| {
            let lists = 0..self.lists.len();
            let mut picks: Vec<Pick> =
                lists.flat_map(|list| self.choose(&pages, list, with_new_keys)).collect();
            picks.sort_unstable();
            self.read_matched(&pages, &picks).map(|_| picks)
        };
        attempt(false).or_else(|_| attempt(true))
    }

    fn choose(&self, pages: &[Page], index: usize, with_new_keys: bool) -> Vec<Pick> {
        let list = &self.lists[index];
        let rows = pages.iter().flat_map(|page| page.rows(index));
        if list.take != Take::Some {
            let is_taken = |skipped, json| Matched::of(self, skipped, json).is_err();
            let taken = rows.filter(|(_, rows, json)| rows.skipped.is_some_and(|it| is_taken(it, json)));
            return taken.map(|(pick, ..)| pick).collect();
        }

        let mut fitting: Vec<(Pick, Matched)> = rows
            .filter_map(|(pick, rows, json)| Some((pick, Matched::of(self, rows.row, json).ok()?)))
            .filter(|(_, row)| with_new_keys || row.new_keys.is_empty())
            .collect();
        let sum = self.fields_of(index).find_map(|(index, field)| Some((index, field.kind.least_total()?)));
        let (Some((amount, least)), Some(id)) = (sum, list.distinct) else {
            return fitting.first().map(|(pick, _)| *pick).into_iter().collect();
        };

        // The largest amounts reach the bound if any do.
        fitting.sort_by_key(|(_, row)| Reverse(row.value(amount).units()));
        let mut ids: BTreeSet<&str> = BTreeSet::new();
        let mut picks = Vec::new();
        let mut total = 0;
        for (pick, row) in
            fitting.iter().filter(|(_, row)| ids.insert(&row.value(id).spelling)).take(list.most)
        {
            picks.push(*pick);
            total += row.value(amount).units();
            if total >= least {
                break;
            }
        }
        picks
    }
}
