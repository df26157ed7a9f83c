//! Making sure that an amount in HTML has no sign but the one in its text.

use super::{Match, Place, Reader};
use crate::{
    error::Result,
    html::{Document, NodeId},
    tape::Tape,
};

impl Reader<'_, '_> {
    /// Objects if a match, which is an amount, may have a sign that isn't in its text.
    pub fn check_sign(&mut self, found: &Match) -> Result<()> {
        if self.ask(found, |page, tape, element| page.has_picture(tape, element))? {
            return self.object_to_sign("the element holds a picture");
        }
        self.check_beside(found, true)
    }

    /// Checks a shown `text` that nobody has called an amount. If it reads as money, a mark beside it is
    /// refused. Tells whether it is a number whose sign is still in doubt.
    pub(super) fn check_shown_sign(&mut self, found: &Match, text: &str) -> Result<bool> {
        let number = text.trim_matches(|c: char| !c.is_ascii_digit()).as_bytes();
        if number.is_empty() || number.iter().any(u8::is_ascii_alphabetic) {
            return Ok(false);
        }
        let has_cents = matches!(number, [.., b'.' | b',', _, _]);
        let is_money = text.matches(char::is_alphabetic).count() <= 3
            && (has_cents || text.contains(['$', '€', '£', '¥']));
        if is_money {
            self.check_beside(found, false)?;
        }
        self.ask(found, |page, tape, element| {
            Ok(page.has_picture(tape, element)? || (!is_money && page.has_neighbours(tape, element)?))
        })
    }

    fn check_beside(&mut self, found: &Match, lone_word: bool) -> Result<()> {
        let cause = self.ask(found, |page, tape, element| page.sign_beside(tape, element, lone_word))?;
        cause.map_or(Ok(()), |cause| self.object_to_sign(cause))
    }

    /// Puts a question about the element of `found`, unless it has none or its author has vouched for it.
    fn ask<T: Default>(
        &mut self,
        found: &Match,
        ask: impl FnOnce(&Document, &mut Tape, NodeId) -> Result<T>,
    ) -> Result<T> {
        match (&found.place, &self.document) {
            (Place::Element(element, _), Some(page)) if !found.sign_inside => {
                self.tape.ask_new(self.edition, |tape| ask(page, tape, *element))
            }
            _ => Ok(T::default()),
        }
    }

    fn object_to_sign(&mut self, cause: &str) -> Result<()> {
        let problem = format_args!(
            "{cause}, which may be the amount's sign. Select an element that holds the sign as text, or if this \
             bank's sign is always in this element's text, give the template's field \"sign_inside\": true"
        );
        self.object("sign", problem)
    }
}
