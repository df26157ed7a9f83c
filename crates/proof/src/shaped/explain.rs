//! Finding the error for pages that give no proof, so that it confirms no guess of the template's author.
//!
//! It is the error that the pages give once their secrets are blanked out. Its report, if it has one, is found
//! with no test applied.

use std::collections::BTreeSet;

use blindnotary_template::shape::{MAX_TEXT, Unmet};

use super::{Pages, pages::borrowed, unmet};
use crate::error::{Error, Kind};

impl Pages<'_> {
    /// The pages, with a filler in place of each secret that was sent or set.
    pub(super) fn blanked(&self) -> Self {
        let mut blanked = self.clone();
        let [of_head, of_body] = [true, false].map(|is_head| self.secrets.blanker(is_head));
        for page in blanked.pages.values_mut() {
            of_head.blank(&mut page.head);
            of_body.blank(&mut page.body);
            of_body.blank(&mut page.cursor);
        }
        blanked
    }

    /// Why the pages give no proof, if that is so whatever their secrets are.
    pub(super) fn failure(&self) -> Option<Error> {
        let pages = self.blanked();
        let unmet = pages.solve(BTreeSet::new()).err()?;
        Some(match pages.shape.departure(&pages.in_order()) {
            Some(departure) => unmet::departed(self.template, &departure),
            None if pages.open_lists(&unmet).next().is_some() => unmet::on_these_pages(self.template, &unmet),
            None => unmet::shortfall(self.template, &pages.cause(unmet)),
        })
    }

    /// The error for pages of which one gives `unmet`, even by itself and with no test applied.
    pub(super) fn unreadable(&self, unmet: &Unmet) -> Error {
        match self.first_unreadable() {
            Some(error) => error,
            None if *unmet == Unmet::TooLong => unmet::departed(self.template, unmet),
            None => tests_a_secret(),
        }
    }

    /// The error for the first page that can't be read without its secrets. It comes before any later page's, which
    /// would tell that a guess at them was right.
    pub(super) fn first_unreadable(&self) -> Option<Error> {
        let mut pages = self.clone();
        pages.pages.retain(|&index, _| self.len_up_to(index) <= MAX_TEXT);
        let pages = pages.blanked();
        pages.pages.iter().find_map(|(&index, page)| {
            let unmet = pages.glance(index).err()?;
            Some(match self.shape.departure_of(self.template.request(index).origin(), &borrowed(page)) {
                Some(departure) => unmet::departed(self.template, &departure),
                None => unmet::shortfall(self.template, &unmet),
            })
        })
    }

    /// What is behind `unmet`.
    pub(super) fn cause(&self, unmet: Unmet) -> Unmet {
        self.shape.cause(&self.in_order(), unmet)
    }
}

/// The error for pages that fail only by what their secrets are.
pub(super) fn tests_a_secret() -> Error {
    Kind::Credential.error("the template tests a part of the page that has your login")
}
