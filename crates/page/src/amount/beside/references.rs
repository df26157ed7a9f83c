//! Character references beside an amount. HTML has too many ways to write one for an automaton to know them all, so
//! each is decoded in the clear, as far as it takes to tell its class.

use std::{cmp::Reverse, ops::Range};

use blindnotary_zk::relation::{ByteSet, Shape};
use encoding_rs::Encoding;

use super::classes::{Alphabet, CODE_LEN, Class};
use crate::{
    error::Result,
    tape::{Set, Tape},
    text::{Entities, NAME, Text},
};

/// The most bytes of a reference whose last digits may stay hidden, as in `&#x4E2D;`.
const MAX_LETTER: usize = 8;
const MAX_HIDDEN_DIGITS: usize = 3;

/// A text of HTML whose references have been told apart from its other bytes.
pub(crate) struct Classified {
    /// How many bytes it has at least, once its references are decoded and those of blanks are left out.
    pub decoded_len: usize,
    /// What an automaton reads: the other bytes, and for each reference the code of its class.
    pub(super) coded: Vec<Range<usize>>,
    pub(super) alphabet: Alphabet,
    /// The references that are disclosed, each with its character.
    pub(super) disclosed: Vec<(char, Range<usize>)>,
    /// A byte that nothing here needs disclosed, if there is one.
    pub(super) spare: Option<usize>,
}

impl Classified {
    /// Discloses each reference in `ranges`, but for the last digits of a letter's number.
    pub fn read(tape: &mut Tape, ranges: &[Range<usize>], encoding: &'static Encoding) -> Result<Self> {
        let (mut coded, mut plain, mut disclosed) = (Vec::new(), Vec::new(), Vec::new());
        let mut decoded_len = 0;
        for range in ranges {
            tape.spend(8 * range.len())?;
            let text = Text { entities: Some(Entities::Text), ..Text::plain(range.clone(), encoding) };
            let (mut at, mut unseen) = (range.start, range.start);
            while at < range.end {
                let start = tape.within(at..range.end, const { Set::of(b"&") })?;
                plain.extend(Some(at.max(unseen)..start).filter(|it| !it.is_empty()));
                coded.extend((at < start).then_some(at..start));
                decoded_len += start - at;
                if start == range.end {
                    break;
                }
                tape.spend(1024)?;
                let class;
                (class, at) = match hidden_letter(tape, start..range.end)? {
                    Some(end) => (Class::Foreign, end),
                    None => {
                        let (character, end) = text.reference(tape, start)?;
                        disclosed.push((character, start..end));
                        // Finding the end of one with no semicolon discloses what could have gone on its name.
                        if tape.bytes()[end - 1] != b';' {
                            unseen = text.outer().past(tape, end, const { NAME.with(Set::of(b";=")) })?;
                        }
                        (Class::of(character), end)
                    }
                };
                decoded_len += usize::from(class != Class::Space);
                coded.extend(code(class, start));
            }
        }
        let (alphabet, witness) = Alphabet::of(tape, &plain, plain != coded, encoding)?;
        // Blanks that stand alone are disclosed for other reasons.
        let longest = ranges.iter().max_by_key(|range| range.len()).cloned().unwrap_or_default();
        plain.sort_by_key(|range| Reverse((longest.contains(&range.start), range.len())));
        let spare = plain.into_iter().flatten().find(|&at| Some(at) != witness);
        Ok(Self { decoded_len, coded, alphabet, disclosed, spare })
    }
}

/// The bytes that tell an automaton the `class` of the reference at `start`. An automaton can read only the page's
/// bytes, so they are its `&`, and then for each bit of the class's number the `&` for 1 or the byte after it for 0.
fn code(class: Class, start: usize) -> impl Iterator<Item = Range<usize>> {
    let bits = (0..CODE_LEN).rev().map(move |bit| usize::from(class.number() >> bit & 1 == 0));
    [0].into_iter().chain(bits).map(move |offset| start + offset..start + offset + 1)
}

/// Where the reference that starts `rest` ends, if its first digits leave nothing but letters beyond ASCII. Its last
/// ones then stay hidden, since some servers write every letter of a name in this way.
fn hidden_letter(tape: &mut Tape, rest: Range<usize>) -> Result<Option<usize>> {
    let is_end = |&at: &usize| tape.known(at..at + 1) == Some(b";");
    let Some(end) = rest.clone().take(MAX_LETTER).find(is_end) else { return Ok(None) };
    for hidden in (1..=MAX_HIDDEN_DIGITS).rev().filter(|&hidden| rest.start + hidden < end) {
        let (head, tail) = (rest.start..end - hidden, end - hidden..end);
        let (first, radix, digits): (_, u32, &[u8]) = match tape.known(head.clone()) {
            Some([b'&', b'#', b'x' | b'X', first @ ..]) => (first, 16, b"0123456789abcdefABCDEF"),
            Some([b'&', b'#', first @ ..]) => (first, 10, b"0123456789"),
            _ => continue,
        };
        let first =
            first.iter().try_fold(0, |so_far, &it| Some(so_far * radix + char::from(it).to_digit(radix)?));
        let (Some(first), count) = (first, radix.pow(hidden as u32)) else { continue };
        let digits = Shape::within(ByteSet::of(digits));
        let is_letter = |number| char::from_u32(number).is_some_and(|it| Class::of(it) == Class::Foreign);
        tape.spend(count as usize)?;
        if (first * count..(first + 1) * count).all(is_letter) && tape.has_shape(vec![tail], digits)? {
            tape.show(head)?;
            return tape.show(end..end + 1).map(|_| Some(end + 1));
        }
    }
    Ok(None)
}
