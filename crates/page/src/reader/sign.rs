//! Making sure that an amount in HTML has no sign but the one in its text.

use super::{Match, Place, Reader, Value, bound::EFFORT_OF_BYTE};
use crate::{
    Edition,
    amount::Bounds,
    error::Result,
    html::{
        Document, NodeId, Segment,
        affix::{Affixes, Company, Wanted},
    },
    tape::Tape,
};

/// The form of a shown text that has digits, and no letter between them.
struct Number {
    has_cents: bool,
    has_currency: bool,
    /// Whether anything stands around its digits, apart from a leading minus.
    has_affix: bool,
    has_few_letters: bool,
    is_date: bool,
}

impl Number {
    fn of(text: &str) -> Option<Self> {
        let number = text.trim_matches(|c: char| !c.is_ascii_digit()).as_bytes();
        (!number.is_empty() && !number.iter().any(u8::is_ascii_alphabetic)).then(|| Self {
            has_cents: matches!(number, [.., b'.' | b',', _, _]),
            has_currency: text.contains(['$', '€', '£', '¥']),
            has_affix: text
                .trim_matches(|c: char| c.is_whitespace() || "-−\u{200e}\u{200f}".contains(c))
                .len()
                > number.len(),
            has_few_letters: text.matches(char::is_alphabetic).count() <= 3,
            is_date: number.iter().any(|byte| b"-/:".contains(byte)),
        })
    }
}

impl Reader<'_, '_> {
    /// Objects if a match, which is an amount spelled as for `bounds`, may have a sign that isn't in its text, or
    /// digits that aren't its own. Gives the ends of the example that stand beside its element.
    pub(super) fn check_sign(&mut self, found: &Match, bounds: &Bounds) -> Result<Affixes> {
        self.check_surroundings(found)?;
        if self.breaks_off_before_sign(found) {
            self.object_to_cut("within this amount or before its sign")?;
        }
        self.check_digits(found, false)?;
        let spelling = bounds.spelling();
        let mut picture = spelling.picture();
        if self.ask(found, |page, tape, element| page.has_picture(tape, element, &mut picture))? {
            self.object_to_sign("the element holds a picture")?;
            return Ok(Affixes::default());
        }
        Ok(self.read_beside(found, Wanted::Example(spelling), picture)?.affixes)
    }

    fn breaks_off_before_sign(&self, found: &Match) -> bool {
        let place = found.in_html().zip(self.document.as_ref());
        place.is_some_and(|((element, _), page)| page.breaks_off_before_sign(element))
    }

    /// Discloses a match that must be an amount within `bounds`, with what their example has outside the element.
    pub fn amount_text(&mut self, found: &Match, bounds: &Bounds) -> Result<String> {
        let affixes = self.check_sign(found, bounds)?;
        let has_affix = affixes.iter().any(|it| !it.is_empty());
        let mut value =
            self.value(&Match { sign_inside: found.sign_inside || has_affix, ..found.clone() })?;
        self.tape.spend(value.text.len().saturating_mul(EFFORT_OF_BYTE))?;
        // Its sign has just been looked for.
        value.may_lack_sign = false;
        if value.check(bounds).is_err_and(|error| error.reason == Some("spelling")) {
            value = Value { text: joined(&affixes, value.text), ..value };
        }
        value.check(bounds).map(|()| value.text)
    }

    /// Checks a shown `text` that nobody has called an amount. If it reads as money, a short mark beside it joins it,
    /// and any other is refused. Also tells whether its sign may lie elsewhere, which is ruled out only if it
    /// `may_be_bounded`, and then by the checks that a hidden amount gets.
    pub(super) fn with_sign(
        &mut self,
        found: &Match,
        text: String,
        may_be_bounded: bool,
    ) -> Result<(String, bool)> {
        self.check_surroundings(found)?;
        self.check_number_is_recorded(found, &text)?;
        let is_new = self.edition >= Edition::V4;
        let is_element = matches!(found.place, Place::Element(..));
        // Only in a number's exponent does a letter stand between digits.
        let number = Number::of(&text)
            .or_else(|| Number::of(&text.replace(['e', 'E'], "")).filter(|_| is_new && may_be_bounded));
        let Some(Number { has_cents, has_currency, has_affix, has_few_letters, .. }) = number else {
            return Ok((text, true));
        };
        let starts_text = is_new && !text.trim_start().starts_with(char::is_alphabetic);
        let is_money = is_element && (has_few_letters || starts_text) && (has_cents || has_currency);
        let mut company = Company::default();
        if is_money {
            self.check_digits(found, true)?;
        }
        if is_money || (is_new && may_be_bounded) {
            let wanted = Wanted::Shown { is_money, has_currency: has_affix, may_be_bounded };
            company = self.read_beside(found, wanted, None)?;
        }
        let may_lack_sign = if is_new && !may_be_bounded {
            true
        } else {
            let is_doubted = self.ask(found, |page, tape, element| {
                Ok(page.has_picture(tape, element, &mut None)?
                    || (!is_new && is_unproved(page, tape, element, is_money)?))
            })?;
            is_doubted
                | self.splits_digits(found, false)?
                | self.breaks_off_before_sign(found)
                | company.may_have_sign
        };
        Ok((joined(&company.affixes, text), may_lack_sign))
    }

    /// Objects if a strict template shows a `text` that may be an amount, and has no pattern for it.
    fn check_number_is_recorded(&mut self, found: &Match, text: &str) -> Result<()> {
        let may_be_amount =
            |it: Number| !it.is_date && (it.has_few_letters || it.has_cents || it.has_currency);
        let in_ascii = || text.replace(char::is_numeric, "0");
        if !self.is_strict || found.is_recorded() || !Number::of(&in_ascii()).is_some_and(may_be_amount) {
            return Ok(());
        }
        let problem = "its text is a number, whose sign or unit may stand beside it, so the field needs \
                       \"surroundings\", or else version 3";
        self.object("sign", problem)
    }

    /// Whether markup parts the digits of `found`. An earlier edition tells only if all of its text is disclosed.
    fn splits_digits(&mut self, found: &Match, may_touch: bool) -> Result<bool> {
        let (Place::Element(element, segments), Some(page)) = (&found.place, &self.document) else {
            return Ok(false);
        };
        let is_known = |it: &Segment| !matches!(it, Segment::Text(text) if !self.tape.is_shown(text.range()));
        let is_asked = !found.is_recorded() && (self.edition >= Edition::V4 || segments.iter().all(is_known));
        Ok(is_asked && page.splits_digits(self.tape, (*element, segments), may_touch)?)
    }

    fn check_digits(&mut self, found: &Match, may_touch: bool) -> Result<()> {
        if !self.splits_digits(found, may_touch)? {
            return Ok(());
        }
        self.object(
            "sign",
            "an element starts or ends between two of the amount's digits, so some may be a footnote's. Select an \
             element that has only the amount, or record the field's \"surroundings\" in a template",
        )
    }

    fn read_beside(&mut self, found: &Match, wanted: Wanted, picture: Option<&str>) -> Result<Company> {
        let has_affix = matches!(wanted, Wanted::Example(spelling) if spelling.has_currency() || spelling.allows_negatives());
        let read = match (found.in_html(), &self.document) {
            // A pattern says what may stand there, and the example how it is read.
            (Some((element, _)), Some(page)) if found.is_recorded() && has_affix => {
                Some(page.read_beside(self.tape, (element, picture), wanted, false)?)
            }
            _ if self.edition < Edition::V4 => self.sign_in_earlier_edition(found, wanted)?.map(Err),
            _ => self.ask(found, |page, tape, element| {
                page.read_beside(tape, (element, picture), wanted, true).map(Some)
            })?,
        };
        match read {
            Some(Err(cause)) => self.object_to_sign(cause).map(|()| Company::default()),
            read => Ok(read.and_then(|it| it.ok()).unwrap_or_default()),
        }
    }

    /// Why `found` may have a sign, as far as a proof of an earlier edition tells. Where nothing is hidden, an amount
    /// also gets today's checks.
    fn sign_in_earlier_edition(&mut self, found: &Match, wanted: Wanted) -> Result<Option<&'static str>> {
        let is_amount = matches!(wanted, Wanted::Example(_));
        let cause =
            self.ask(found, |page, tape, element| page.sign_in_third_edition(tape, element, is_amount))?;
        let (Place::Element(element, _), Some(page)) = (&found.place, &self.document) else {
            return Ok(cause);
        };
        let newer = if cause.is_some() || !is_amount || found.sign_inside {
            return Ok(cause);
        } else if self.tape.is_open() {
            page.read_beside(self.tape, (*element, None), wanted, true).map(|read| read.err())
        } else {
            let cause = "hidden text stands past a picture on the element's line";
            page.hides_text_past_picture(self.tape, *element).map(|hides| hides.then_some(cause))
        };
        self.or_object(Edition::V4, newer)
    }

    /// Puts a question about the element of `found`, unless it has none or its author has vouched for it.
    fn ask<T: Default>(
        &mut self,
        found: &Match,
        ask: impl FnOnce(&Document, &mut Tape, NodeId) -> Result<T>,
    ) -> Result<T> {
        let is_vouched_for = found.sign_inside || found.is_recorded();
        match (found.in_html(), &self.document) {
            (Some((_, Some(_))), _) if self.edition < Edition::V4 => Ok(T::default()),
            (Some((element, _)), Some(page)) if !is_vouched_for => {
                let answer = self.edition.ask_new(self.tape, |tape| ask(page, tape, element));
                self.or_object(Edition::V3, answer)
            }
            _ => Ok(T::default()),
        }
    }

    fn object_to_sign(&mut self, cause: &str) -> Result<()> {
        let problem = format_args!(
            "{cause}, which may be the amount's sign. If it is a word or a picture that doesn't change the amount's \
             meaning, the lender can put it in the amount's example (--amount, or a template's \"amount\"), as in \
             '$1,234.56 available', 'RM 1,234.56' or '{{wallet.png}}$1,234.56'. Otherwise select an element that holds \
             the sign as text, or give a template's field \"surroundings\" or \"sign_inside\""
        );
        self.object("sign", problem)
    }
}

/// Whether a shown number has text on its line of which an earlier edition proves less than of a hidden amount's.
fn is_unproved(page: &Document, tape: &mut Tape, element: NodeId, is_money: bool) -> Result<bool> {
    Ok((!is_money && page.has_neighbours(tape, element, false)?)
        || page.has_neighbours(tape, element, true)?
        || page.hides_text_past_picture(tape, element).unwrap_or(true))
}

fn joined(affixes: &Affixes, text: String) -> String {
    match affixes {
        [before, after] if before.is_empty() && after.is_empty() => text,
        [before, after] => format!("{before}{}{after}", text.trim()),
    }
}
