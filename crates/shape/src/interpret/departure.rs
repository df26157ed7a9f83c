//! Tells a page that has another layout from one that only fails a test.

use std::collections::BTreeSet;

use super::Matched;
use crate::language::{Kind, Take};
use crate::{Page, Pages, Shape, Unmet};

impl Shape {
    /// The shape that any amount, date and word passes, and that holds no value of JSON and no header's.
    pub fn without_tests(&self) -> Self {
        let mut shape = Self { has_tests: false, ..self.clone() };
        shape.fields.iter_mut().for_each(|field| field.has_tests = false);
        shape
    }

    /// The shape that any amount and date passes. It keeps its constants and words.
    pub fn without_bounds(&self) -> Self {
        let mut shape = self.clone();
        for field in &mut shape.fields {
            field.has_tests &= !matches!(field.kind, Kind::Amount { .. } | Kind::Date { .. });
        }
        shape
    }

    /// Where the pages lack the shape's layout, if they do. No test and no number of rows has a bearing on it.
    pub fn departure(&self, pages: &Pages) -> Option<Unmet> {
        let shape = self.without_tests();
        match shape.match_pages(pages, None) {
            // Such pages fail only by a test, which a report of any odd row would give away.
            Ok(matched) if shape.could_be_met(&matched) => None,
            Ok(matched) => shape.unfit_row(&matched),
            Err(unmet) => Some(unmet),
        }
    }

    /// [`Shape::departure`] for one page of the request with this index.
    pub fn departure_of(&self, request: usize, page: &Page<&[u8]>) -> Option<Unmet> {
        let shape = self.without_tests();
        shape.match_page(&shape.requests[request], page, None).map_or_else(Some, |it| shape.unfit_row(&[it]))
    }

    /// Whether every list that needs a row has one that fits.
    fn could_be_met(&self, pages: &[Matched]) -> bool {
        let served: Option<Vec<_>> = pages.iter().map(|page| self.served_lists(page)).collect();
        let mut needy = (0..self.lists.len()).filter(|&list| self.lists[list].take == Take::Some);
        served.is_some_and(|served| needy.all(|list| served.iter().any(|it| it.contains(&list))))
    }

    /// The lists to which a page or a row offers a row that fits, unless it can't be read itself.
    fn served_lists(&self, matched: &Matched) -> Option<BTreeSet<usize>> {
        let mut served = BTreeSet::new();
        for row in &matched.rows {
            if let Some(inner) = row.taken.as_ref().ok().and_then(|it| self.served_lists(it)) {
                served.extend(inner.into_iter().chain([row.list]));
            } else if let Take::All(_) = self.lists[row.list].take {
                row.skipped.as_ref()?.as_ref().ok()?;
            }
        }
        matched.ones.iter().all(|list| served.contains(list)).then_some(served)
    }

    /// The fault of a row that can't be left out, or of the nearest row of a list in which none fits.
    fn unfit_row(&self, matched: &[Matched]) -> Option<Unmet> {
        let mut rows = Vec::new();
        let mut unread: Vec<(usize, &Matched)> = matched.iter().enumerate().collect();
        while let Some((page, matched)) = unread.pop() {
            rows.extend(matched.rows.iter().map(|row| (page, row)));
            unread.extend(matched.rows.iter().flat_map(|row| &row.taken).map(|inner| (page, inner)));
        }
        self.lists.iter().enumerate().find_map(|(index, list)| {
            if self.may_omit(list) {
                return self.furthest_fault(&list.place, matched);
            }
            let mut needed =
                rows.iter().filter(|(_, row)| row.list == index && !matches!(row.skipped, Some(Ok(_))));
            needed.find_map(|(page, row)| {
                Some(row.taken.as_ref().err()?.clone().moved(|spot| spot.page = *page))
            })
        })
    }
}
