//! A word that stands outside an amount's element and is read with it, as in `<b>$6.00</b> CR`.
//!
//! Only disclosed characters are taken. Whatever a prover hides stays among the text that must be proved to have no
//! mark, so hiding a word never gets it past unread.

use std::ops::Range;

use super::Document;
use crate::{
    amount::{Spelling, usual_form},
    error::Result,
    tape::Tape,
    text::{Character, Entities},
};

/// Which words beside an element are read with its text.
#[derive(Clone, Copy)]
pub(crate) enum Wanted<'s> {
    /// For a number that is shown. If it `is_money`, a mark as short as `CR` or `RM`, whose meaning its reader must
    /// judge. If it `may_be_bounded`, a lender may later ask for a bound on it.
    Shown { is_money: bool, has_currency: bool, may_be_bounded: bool },
    /// For an amount, the outer end of what its example has around the number.
    Example(&'s Spelling),
}

impl Wanted<'_> {
    /// Whether the amount has more than its number.
    pub(super) fn has_currency(self) -> bool {
        match self {
            Self::Shown { has_currency, .. } => has_currency,
            Self::Example(spelling) => spelling.has_currency(),
        }
    }
}

/// What stands beside an element's text.
#[derive(Default)]
pub(crate) struct Company {
    pub affixes: Affixes,
    /// Whether something may stand there that only an amount with a bound is refused for.
    pub may_have_sign: bool,
}

/// What is read with an element's text, before it and after it.
pub(crate) type Affixes = [String; 2];

impl Document {
    /// Discloses the `wanted` word at the near end of `texts`, and takes it from them. They are in the page's order.
    pub(super) fn take_affix(
        &self,
        tape: &mut Tape,
        texts: &mut Vec<Range<usize>>,
        is_after: bool,
        wanted: Wanted,
    ) -> Result<String> {
        if matches!(wanted, Wanted::Example(spelling) if spelling.affix(is_after).is_empty())
            || matches!(wanted, Wanted::Shown { is_money: false, .. })
        {
            return Ok(String::new());
        }
        tape.spend(texts.iter().map(|text| 8 * text.len()).sum())?;
        let decode = |text: &Range<usize>| self.text(text.clone(), Some(Entities::Text)).characters(tape);
        let mut characters = Vec::from_iter(texts.iter().flat_map(decode));
        if !is_after {
            characters.reverse();
        }
        let found = match wanted {
            Wanted::Shown { has_currency, .. } => mark(&characters, is_after, has_currency),
            Wanted::Example(spelling) => end_of_affix(&characters, spelling.affix(is_after)),
        };
        let Some((outwards, len)) = found else { return Ok(String::new()) };
        for character in characters.iter().take(len + 1) {
            tape.show(character.place.clone())?;
        }
        let last = &characters[len - 1].place;
        for text in texts.iter_mut() {
            *text = if is_after {
                text.start.max(last.end)..text.end
            } else {
                text.start..text.end.min(last.start)
            };
        }
        texts.retain(|text| !text.is_empty());
        Ok(if is_after { outwards.into_iter().collect() } else { outwards.into_iter().rev().collect() })
    }
}

/// A word from the amount outwards, and how many of the page's characters it takes up.
type Word = (Vec<char>, usize);

/// The mark of one or two letters that `characters` start with, if a line with it would otherwise be refused.
fn mark(characters: &[Character], is_after: bool, has_currency: bool) -> Option<Word> {
    let start = characters.iter().take_while(|it| is_space(it)).count();
    let letters = characters[start..].iter().map_while(|it| it.known.filter(char::is_ascii_alphabetic));
    let letters = Vec::from_iter(letters.take(3));
    let end = start + letters.len();
    let ends_line = characters[end..].iter().all(is_space);
    let is_mark = match (&letters[..], is_after) {
        (['A'..='Z', 'A'..='Z'], _) | (['A'..='Z'], true) => true,
        (['a'..='z', 'A'..='Z'], false) => has_currency,
        (['A'..='Z', 'a'..='z'], true) => has_currency && ends_line,
        _ => false,
    };
    let word = [&[' '][..start.min(1)], &letters].concat();
    (is_mark && ends_word(characters.get(end)))
        .then_some((word, if ends_line { characters.len() } else { end }))
}

/// The longest outer end of `affix` that `characters` start with, however they are spaced. Both go outwards.
fn end_of_affix(characters: &[Character], affix: Vec<char>) -> Option<Word> {
    // A dash or a bracket outside the element is a sign, whatever the example says.
    let may_be_outside = |it: &char| !"-()[]{}".contains(*it);
    let mut ends = (0..affix.len()).map(|start| &affix[start..]).filter(|end| end.iter().all(may_be_outside));
    ends.find_map(|end| {
        let mut page = characters.iter().enumerate().filter(|(_, it)| !is_space(it));
        let len = end.iter().filter(|&&it| it != ' ').try_fold(0, |_, &wanted| {
            page.next().filter(|(_, it)| it.known.map(usual_form) == Some(wanted)).map(|(at, _)| at + 1)
        })?;
        (len > 0 && ends_word(characters.get(len))).then(|| (end.to_vec(), len))
    })
}

fn is_space(character: &Character) -> bool {
    character.is_blank() || character.known.map(usual_form) == Some(' ')
}

/// None of these bytes can start a reference, or be a later part of a character.
fn ends_word(next: Option<&Character>) -> bool {
    next.is_none_or(|it| is_space(it) || it.known.is_some_and(|it| ".,:()*+-".contains(it)))
}
