//! What the link must look like where a page gives it. A masked number or a placeholder is the same for many
//! customers, and so would tie any two of them.

use blindnotary_template::Template;
use blindnotary_zk::relation::{Automaton, Shape};

use crate::error::{Kind, Result};

/// A mask leaves four digits, and a placeholder has none.
const LEAST_DIGITS: u8 = 5;

/// An abbreviation such as `N/A` has no more bytes.
const ABBREVIATION: u8 = 3;

/// JSON's word for a missing value, which some servers put in quotes.
const NULL: &[u8] = b"null";

/// The form that a template requires of its link.
#[derive(Clone, Copy)]
pub(crate) enum LinkForm {
    /// Any that is no mask, on the author's word that no two customers have one.
    Unmasked,
    /// One with more digits than a mask leaves, and not only zeros.
    Number,
}

/// What matters of a link's bytes so far.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Seen {
    /// How many there are, counted to just past the length of [`NULL`].
    len: u8,
    /// The last byte that was no `x`.
    last: Last,
    /// How many `x` have followed it.
    crosses: u8,
    digits: u8,
    /// Whether there is a digit but 0.
    counts: bool,
    /// Whether there is a letter or a digit that is no filler.
    tells: bool,
    is_abbreviation: bool,
    /// How many bytes stand before the first letter or digit.
    leading_marks: u8,
    /// Whether they are no start of [`NULL`].
    is_not_null: bool,
    /// How many digits must still come, since the word `xx` stands right before them.
    digits_owed: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Last {
    /// Any other byte, or none.
    #[default]
    Gap,
    Digit,
    Letter,
    /// One of which masks are made.
    Mark(u8),
}

impl Seen {
    /// Whether the last word is `xx`, if it ends here.
    fn ends_in_mask(&self) -> bool {
        self.crosses == 2 && matches!(self.last, Last::Gap | Last::Mark(_))
    }
}

impl LinkForm {
    /// The form of the hole `name`, if that ties several requests together.
    pub fn of(template: &Template, name: &str) -> Option<Self> {
        let is_link = template.link() == Some(name) && template.requests().len() > 1;
        let needs_digits = template.is_strict() && !template.hole(name).unique;
        is_link.then_some(if needs_digits { Self::Number } else { Self::Unmasked })
    }

    /// Fails unless `text` has this form. The message doesn't quote it.
    pub fn check(self, text: &str) -> Result<()> {
        let has =
            |form: Self| text.bytes().try_fold(Seen::default(), step).is_some_and(|seen| form.accepts(&seen));
        let problem = match self {
            _ if has(self) => return Ok(()),
            Self::Number if has(Self::Unmasked) => {
                "the link has fewer than five digits or only zeros, so it may be masked or a placeholder. If the bank always gives a \
                 value that no other customer has, add \"unique\": true to its hole"
            }
            _ => {
                "the link is masked or a placeholder, so other customers have it too. Link by a field that has a \
                 customer's whole number"
            }
        };
        Err(Kind::Selector.error(problem).because("link"))
    }

    /// The form, to be proved of hidden bytes.
    pub fn shape(self) -> Shape {
        let automaton = Automaton::explore_kinds(
            kind,
            Seen::default(),
            |&seen, byte| step(seen, byte),
            |it| self.accepts(it),
        );
        Shape::Automaton(automaton.expect("it has a few hundred states"))
    }

    fn accepts(self, seen: &Seen) -> bool {
        let is_placeholder = seen.is_abbreviation
            || (seen.leading_marks > 0 && seen.len < ABBREVIATION)
            || (!seen.is_not_null && usize::from(seen.len) == NULL.len());
        let is_mask = seen.ends_in_mask() || seen.digits_owed > 0;
        let is_enough = match self {
            Self::Unmasked => true,
            Self::Number => seen.counts && seen.digits >= LEAST_DIGITS,
        };
        seen.tells && is_enough && !is_placeholder && !is_mask
    }
}

/// One byte for all those that [`step`] doesn't tell apart. Its thousands of states are explored for each.
fn kind(byte: u8) -> u8 {
    match byte.to_ascii_lowercase() {
        byte if NULL.contains(&byte) || b"x0.#*/".contains(&byte) => byte,
        b'a'..=b'z' => b'a',
        b'1'..=b'9' => b'1',
        _ => b'-',
    }
}

/// Gives nothing at a mask: `*`, `..` or `##`, any three marks at the start, or a run of `x` that is no part
/// of a name or of a random identifier. That is three after anything but a letter, four anywhere, or two as a word
/// of their own, unless they are the prefix of a whole number.
fn step(seen: Seen, byte: u8) -> Option<Seen> {
    let byte = byte.to_ascii_lowercase();
    let (last, crosses) = match byte {
        b'x' => (seen.last, seen.crosses + 1),
        b'a'..=b'z' => (Last::Letter, 0),
        b'0'..=b'9' => (Last::Digit, 0),
        b'.' | b'#' => (Last::Mark(byte), 0),
        _ => (Last::Gap, 0),
    };
    let is_prefix = seen.ends_in_mask() && seen.len == 2 && byte.is_ascii_digit();
    let leading_marks =
        seen.leading_marks + u8::from(seen.leading_marks == seen.len && !byte.is_ascii_alphanumeric());
    let is_mask = crosses > 2 + u8::from(last == Last::Letter)
        || (seen.ends_in_mask() && last != Last::Letter && !is_prefix)
        || (seen.digits_owed > 0 && !byte.is_ascii_digit())
        || leading_marks == ABBREVIATION
        || (seen.last == Last::Mark(byte) && seen.crosses == 0)
        || byte == b'*';
    let digits = LEAST_DIGITS.min(seen.digits + u8::from(byte.is_ascii_digit()));
    (!is_mask).then_some(Seen {
        len: (seen.len + 1).min(NULL.len() as u8 + 1),
        last,
        crosses,
        digits,
        counts: seen.counts || matches!(byte, b'1'..=b'9'),
        tells: seen.tells || (byte.is_ascii_alphanumeric() && !b"0x".contains(&byte)),
        is_abbreviation: (seen.is_abbreviation || byte == b'/') && digits == 0 && seen.len < ABBREVIATION,
        leading_marks,
        is_not_null: seen.is_not_null || NULL.get(usize::from(seen.len)) != Some(&byte),
        digits_owed: if is_prefix { LEAST_DIGITS - 1 } else { seen.digits_owed.saturating_sub(1) },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A byte that only `step` told apart would be proved by another rule than it is checked by.
    #[test]
    fn bytes_of_one_kind_take_the_same_steps() {
        for form in [LinkForm::Unmasked, LinkForm::Number] {
            let whole =
                Automaton::explore(Seen::default(), |&seen, byte| step(seen, byte), |it| form.accepts(it));
            assert!(matches!(form.shape(), Shape::Automaton(by_kinds) if Ok(&by_kinds) == whole.as_ref()));
        }
    }
}
