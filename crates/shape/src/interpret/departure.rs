//! Tells a page that has another layout from one that only fails a test.

use super::Matched;
use crate::{Page, Pages, Shape, Unmet};

impl Shape {
    /// The shape that any amount, date and word passes, and that holds no value of JSON and no header's.
    pub fn without_tests(&self) -> Self {
        let mut shape = Self { has_tests: false, ..self.clone() };
        shape.fields.iter_mut().for_each(|field| field.has_tests = false);
        shape
    }

    /// Where the pages lack the shape's layout, if they do. No test and no number of rows has a bearing on it.
    pub fn departure(&self, pages: &Pages) -> Option<Unmet> {
        let shape = self.without_tests();
        shape.match_pages(pages, None).map_or_else(Some, |matched| shape.unfit_row(&matched))
    }

    /// [`Shape::departure`] for one page of the request with this index.
    pub fn departure_of(&self, request: usize, page: &Page<&[u8]>) -> Option<Unmet> {
        let shape = self.without_tests();
        shape.match_page(&shape.requests[request], page, None).map_or_else(Some, |it| shape.unfit_row(&[it]))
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
            let unfit = needed.find_map(|(page, row)| {
                Some(row.taken.as_ref().err()?.clone().moved(|spot| spot.page = *page))
            });
            let skips_by_word = self.fields_of(index).any(|(_, field)| !field.kind.skip().is_empty());
            unfit.or_else(|| self.furthest_fault(&list.place, matched).filter(|_| skips_by_word))
        })
    }
}
