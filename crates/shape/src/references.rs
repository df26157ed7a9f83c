//! Character references, such as `&amp;` and `&#233;`.
//!
//! Each spelling costs a reader states, so characters that no server escapes have none. A reference that
//! isn't known here stands for itself.

use std::ops::RangeInclusive;

use blindnotary_text::unescape;

use crate::Escapes;

/// A spelling, as the bytes that each of its places may have.
type Spelling = Vec<Vec<u8>>;

/// The most bytes of a reference.
const LONGEST: usize = 10;

/// How each kind of number starts, its base, and the width to which zeros may pad it.
const NUMBERS: [(&str, u32, usize); 2] = [("&#x", 16, 4), ("&#", 10, 3)];

/// The letters that a reader recognises in references by number.
pub const LETTERS: [RangeInclusive<char>; 2] = ['\u{c0}'..='\u{1fff}', '\u{3040}'..='\u{d7ff}'];

fn has_number(c: char) -> bool {
    c >= '\u{a0}' || c.is_ascii_punctuation() && !",.-_;#".contains(c)
}

fn has_name(c: char) -> bool {
    c >= '\u{a0}' || "&<>\"'".contains(c)
}

/// The numbers that stand for characters of windows-1252, and not for themselves.
const WINDOWS_NUMBERS: RangeInclusive<char> = '\u{80}'..='\u{9f}';

/// The character whose reference `bytes` start with, and the length of that, if a reader follows it.
pub fn first(bytes: &[u8], escapes: Escapes) -> Option<(char, usize)> {
    let len = bytes.strip_prefix(b"&")?.iter().take(LONGEST - 1).position(|&byte| byte == b';')? + 2;
    let reference = str::from_utf8(&bytes[..len]).ok()?;
    let c = match NUMBERS.iter().find(|(start, ..)| reference.starts_with(start)) {
        Some(&(start, base, width)) => {
            let digits = &reference[start.len()..len - 1];
            let is_usual = !digits.starts_with('+') && (!digits.starts_with('0') || digits.len() == width);
            match char::from_u32(u32::from_str_radix(digits, base).ok()?).filter(|_| is_usual)? {
                number if escapes.has_windows_numbers() && WINDOWS_NUMBERS.contains(&number) => {
                    unescape(reference).parse().ok().filter(|&c| c != number)
                }
                number => Some(number).filter(|&c| has_number(c)),
            }
        }
        None => {
            str::from_utf8(htmlize::ENTITIES.get(&bytes[..len])?).ok()?.parse().ok().filter(|&c| has_name(c))
        }
    };
    Some((c?, len))
}

/// Takes a byte of a text, unless it is a digit outside a reference. Returns whether a reference is then open.
pub fn pass_no_digit(is_within: bool, byte: u8) -> Option<bool> {
    let goes_on = is_within && (byte.is_ascii_alphanumeric() || byte == b'#');
    (is_within || !byte.is_ascii_digit()).then_some(goes_on || byte == b'&')
}

pub fn has_bare_ampersand(spelling: &str) -> bool {
    spelling.match_indices('&').any(|(at, _)| first(&spelling.as_bytes()[at..], Escapes::None).is_none())
}

/// The part of a name or a text in which a reader can find a letter. It knows no reference by name, so that
/// `&nbsp;` isn't a name, and it gives up at an `&` that no `;` or space closes.
pub fn searchable(spelling: &str) -> String {
    let spelling = spelling.replace('\0', "");
    let mut pieces = spelling.split('&');
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let after_name = piece.trim_start_matches(|c: char| c.is_ascii_alphanumeric() || c == '#');
        let Some(rest) = after_name.strip_prefix([';', ' ']) else { break };
        let c = first(format!("&{piece}").as_bytes(), Escapes::None).map(|(c, _)| c);
        text.extend(c.filter(|c| piece.starts_with('#') && LETTERS.iter().any(|block| block.contains(c))));
        text += rest;
    }
    text
}

/// The text for which a reader takes `spelling`.
pub fn decode(mut spelling: &str, escapes: Escapes) -> String {
    let mut text = String::new();
    while let Some(plain) = spelling.chars().next() {
        let (c, len) = first(spelling.as_bytes(), escapes).unwrap_or((plain, plain.len_utf8()));
        text.push(c);
        spelling = &spelling[len..];
    }
    text
}

/// The references for `c`.
pub fn spellings(c: char, escapes: Escapes) -> Vec<Spelling> {
    let mut all = if has_number(c) { numbered(c..=c) } else { Vec::new() };
    if escapes.has_windows_numbers() && c > '\u{ff}' {
        let stands_for_it = |number: &char| unescape(format!("&#{};", u32::from(*number))).starts_with(c);
        all.extend(WINDOWS_NUMBERS.filter(stands_for_it).flat_map(|number| numbered(number..=number)));
    }
    if has_name(c) {
        let text = c.to_string();
        let names = htmlize::ENTITIES
            .entries()
            .filter(|(name, it)| **it == text.as_bytes() && name.len() <= LONGEST && name.ends_with(b";"));
        all.extend(names.map(|(name, _)| exactly(name).collect()));
    }
    all
}

/// The references by number for some characters.
pub fn numbered(chars: RangeInclusive<char>) -> Vec<Spelling> {
    let mut all = Vec::new();
    for (start, base, width) in NUMBERS {
        let cases = |digit: u8| vec![digit, digit.to_ascii_uppercase()];
        let any_digit: Vec<u8> = (0..=u8::MAX).filter(|&byte| char::from(byte).is_digit(base)).collect();
        let (mut low, end) = (u32::from(*chars.start()), u32::from(*chars.end()) + 1);
        while low < end {
            // The largest block from `low` on whose numbers differ only in their last `free` digits.
            let fits = |&free: &u32| low.is_multiple_of(base.pow(free)) && low + base.pow(free) <= end;
            let free = (1..).take_while(fits).last().unwrap_or(0);
            let fixed = low / base.pow(free);
            let fixed = if base == 16 { format!("{fixed:x}") } else { fixed.to_string() };
            for zeros in [0, width.saturating_sub(fixed.len() + free as usize)] {
                let digits = std::iter::repeat_n(b'0', zeros).chain(fixed.bytes()).map(cases);
                let digits = digits.chain(std::iter::repeat_n(any_digit.clone(), free as usize));
                all.push(exactly(start.as_bytes()).chain(digits).chain(exactly(b";")).collect());
            }
            low += base.pow(free);
        }
    }
    all.dedup();
    all
}

fn exactly(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    bytes.iter().map(|&byte| vec![byte])
}
