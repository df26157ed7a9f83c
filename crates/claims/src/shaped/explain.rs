//! Finding the error for pages that give no proof, so that it confirms no guess of the template's author.
//!
//! The pages are read with their secrets veiled. The error's report, if it has one, is found with no test applied.

use blindnotary_template::shape::{Fault, Unmet};

use super::{Pages, unmet};
use crate::error::Error;

impl Pages<'_> {
    /// The error for pages that together give `unmet`.
    pub(super) fn failure(&self, unmet: Unmet) -> Error {
        match self.shape.departure(&self.in_order()) {
            None if self.open_lists(&unmet).next().is_some() => {
                let mut open = self.open_lists(&unmet).flat_map(|origin| self.template.pages_of(origin));
                let is_too_long = open.any(|index| self.stopped.get(&index) == Some(&true));
                unmet::on_these_pages(self.template, &unmet, is_too_long)
            }
            departure => self.explained(departure, &self.cause(unmet)),
        }
    }

    /// The error for the page of request `index`, which gives `unmet` even by itself and with no test applied.
    pub(super) fn unreadable(&self, index: usize, unmet: &Unmet) -> Error {
        let departure = match self.get(index).filter(|_| *unmet != Unmet::TooLong) {
            Some(page) => self.shape.departure_of(self.template.request(index).origin(), &page),
            None => Some(unmet.clone()),
        };
        self.explained(departure, unmet)
    }

    fn explained(&self, departure: Option<Unmet>, cause: &Unmet) -> Error {
        match departure.as_ref().unwrap_or(cause) {
            &Unmet::At { fault: Fault::Secret { secret, is_shown }, .. } => {
                self.locator.refusal(secret, is_shown)
            }
            unmet if departure.is_some() => unmet::departed(self.template, unmet),
            unmet => unmet::shortfall(self.template, unmet),
        }
    }

    /// What is behind `unmet`.
    pub(super) fn cause(&self, unmet: Unmet) -> Unmet {
        self.shape.cause(&self.in_order(), unmet)
    }
}
