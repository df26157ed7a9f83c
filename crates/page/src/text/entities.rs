//! HTML's character references, of which only those that may matter are disclosed.

use std::sync::LazyLock;

use super::{Entities, Step, Text};
use crate::{
    error::{Kind, Result},
    tape::{Set, Tape},
};

pub(super) const AMPERSAND: Set = Set::of(b"&");
/// The bytes of a reference between its `&` and its `;`.
pub(crate) const NAME: Set = Set::of(b"#0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ");
/// More than the longest name. Only zeros make a number this long.
const MAX_LEN: usize = 40;

/// For each ASCII character, the first letters of the names that start with it once decoded.
static INITIALS: LazyLock<[Set; 128]> = LazyLock::new(|| {
    let mut initials = [Set::default(); 128];
    for (name, value) in htmlize::ENTITIES.entries().filter(|(_, value)| value[0].is_ascii()) {
        let initials = &mut initials[usize::from(value[0])];
        *initials = initials.with(Set::of(&name[1..2]));
    }
    initials
});

impl Entities {
    pub(crate) fn decode(self, text: &str) -> String {
        match self {
            Self::Text => htmlize::unescape(text).into(),
            Self::Attribute => htmlize::unescape_attribute(text).into(),
        }
    }
}

/// Steps over what starts with the `&` at `at`.
pub(super) fn step(text: &Text, tape: &mut Tape, at: usize, set: Set) -> Result<Step> {
    if !set.contains(b'&') && !may_be(&text.outer(), tape, at + 1, set)? {
        return Ok(Step { found: None, next: at + 1 });
    }
    let (character, next) = read(text, tape, at)?;
    Ok(Step { found: u8::try_from(character).ok(), next })
}

/// Whether the reference whose name starts at `at` may stand for a character of `set`.
fn may_be(bytes: &Text, tape: &mut Tape, at: usize, set: Set) -> Result<bool> {
    let initials = set.members().fold(Set::of(b"#"), |all, byte| all.with(INITIALS[usize::from(byte)]));
    match bytes.step(tape, at, initials)?.found {
        Some(b'#') => {}
        initial => return Ok(initial.is_some()),
    }
    let is_hex = bytes.step(tape, at + 1, Set::of(b"xX"))?.found.is_some();
    let radix: u32 = if is_hex { 16 } else { 10 };
    let mut at = bytes.past(tape, at + 1 + usize::from(is_hex), Set::of(b"0"))?;
    let mut number = 0;
    loop {
        // The digits that lead on to a member. After a whole member, any digit leads away from it.
        let complete = u8::try_from(number).is_ok_and(|byte| set.contains(byte));
        let prefixes =
            set.members().flat_map(|byte| [1, radix, radix * radix].map(|by| u32::from(byte) / by));
        let wanted =
            prefixes.filter(|&prefix| prefix > 0 && prefix / radix == number).map(|prefix| prefix % radix);
        let digits = wanted.chain(0..if complete { radix } else { 0 });
        let digits = digits.map(|digit| Set::letter(b"0123456789abcdef"[digit as usize], true));
        let found = bytes.step(tape, at, digits.fold(Set::default(), Set::with))?.found;
        let Some(digit) = found.and_then(|digit| char::from(digit).to_digit(radix)) else {
            return Ok(complete);
        };
        number = number * radix + digit;
        at += 1;
    }
}

/// The character that starts with the `&` at `at`, and where the next starts. It is disclosed.
pub(super) fn read(text: &Text, tape: &mut Tape, at: usize) -> Result<(char, usize)> {
    let bytes = text.outer().part(at..text.end.min(at + MAX_LEN));
    let name_end = bytes.past(tape, at + 1, NAME)?;
    let end = name_end + usize::from(bytes.step(tape, name_end, Set::of(b";="))?.found.is_some());
    let spelled = String::from_utf8_lossy(tape.show(at..end)?);
    let decoded = text.entities.unwrap_or(Entities::Text).decode(&spelled);
    let mut characters = decoded.chars();
    let character = characters.next().unwrap_or('&');
    // What follows the reference is its own text, unless the reference stands for two characters.
    let is_plain =
        spelled.ends_with(characters.as_str()) && !(spelled.starts_with("&#") && end == at + MAX_LEN);
    Kind::Selector.unless(is_plain, format_args!("{spelled} can't be compared while the rest is hidden"))?;
    Ok((character, end - characters.as_str().len()))
}
