//! Finding the error for pages that give no proof, so that it confirms no guess of the template's author.
//!
//! It is the error that the pages give once their secrets are blanked out. Its report, if it has one, is found
//! with no test applied.

use std::collections::BTreeSet;

use blindnotary_template::shape::Unmet;

use super::{Pages, pages::borrowed, unmet};
use crate::error::{Error, Kind};

impl Pages<'_> {
    /// The pages, with a filler in place of each secret that was sent or set.
    pub(super) fn blanked(&self) -> Self {
        let mut blanked = self.clone();
        for page in blanked.pages.values_mut() {
            self.secrets.blank(&mut page.head, true);
            self.secrets.blank(&mut page.body, false);
            self.secrets.blank(&mut page.cursor, false);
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

    /// The error for the page of request `index`, which even by itself and with no test applied gives `unmet`.
    pub(super) fn unreadable(&self, index: usize, unmet: Unmet) -> Error {
        let (origin, pages) = (self.template.request(index).origin(), self.blanked());
        let (shape, page) = (self.shape.without_tests(), borrowed(&pages.pages[&index]));
        match shape.peek(origin, &page) {
            _ if unmet == Unmet::TooLong => unmet::departed(self.template, &unmet),
            Ok(_) => tests_a_secret(),
            Err(unmet) => match shape.departure_of(origin, &page) {
                Some(departure) => unmet::departed(self.template, &departure),
                None => unmet::shortfall(self.template, &unmet),
            },
        }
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
