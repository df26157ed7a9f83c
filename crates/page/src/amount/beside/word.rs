//! Proving that hidden text lacks a phrase which an author has named as a sign.

use std::{collections::BTreeSet, ops::Range};

use blindnotary_zk::relation::{Automaton, Shape};
use encoding_rs::Encoding;

use super::{Classified, classes::Class};
use crate::{
    error::{Kind, Result},
    tape::Tape,
};

/// A shorter phrase may be a part of any word, so it counts only if it stands alone.
const LEAST_STEM: usize = 4;
/// How many characters of a phrase are looked for.
const MAX_PHRASE: usize = 20;
/// What making a shape costs in a tape's effort, for each byte of its spellings.
const EFFORT_OF_BYTE: usize = 1 << 16;
/// What parts two words, and what may stand unseen in one.
const GAPS: &str = "'-./: \t\n\u{c}\r\u{a0}\u{2002}\u{2003}\u{2009}\u{202f}\u{3000}";
const UNSEEN: &str = "\u{ad}\u{200b}";

/// The ways to write one place of a phrase, in lower case.
type Spellings = Vec<Vec<u8>>;
/// The beginnings of a phrase with which a text ends: how many places each has, and the bytes that the last still lacks.
type Begun<'p> = BTreeSet<(usize, &'p [u8])>;

/// Whether the text in `ranges` lacks `phrase`, in any case and with any spacing.
pub(crate) fn lacks(
    tape: &mut Tape,
    ranges: &[Range<usize>],
    phrase: &str,
    encoding: &'static Encoding,
) -> Result<bool> {
    let Classified { alphabet, disclosed, .. } = Classified::read(tape, ranges, encoding)?;
    let disclosed = BTreeSet::from_iter(
        disclosed.into_iter().map(|(it, at)| (it, tape.bytes()[at].to_ascii_lowercase())),
    );
    let spell = |characters: &str| {
        let references = disclosed.iter().filter(|(it, _)| characters.contains(*it)).map(|it| it.1.clone());
        Vec::from_iter(
            spellings(characters, encoding, |byte| alphabet.has(byte)).into_iter().chain(references),
        )
    };
    let gap = spell(GAPS);
    let places = Vec::from_iter(phrase.chars().take(MAX_PHRASE).map(|it| match it {
        ' ' => (gap.clone(), gap.clone()),
        _ => (spell(&String::from_iter(it.to_lowercase().chain(it.to_uppercase().take(1)))), spell(UNSEEN)),
    }));
    let price =
        EFFORT_OF_BYTE * places.iter().flat_map(|it| it.0.iter().chain(&it.1)).map(Vec::len).sum::<usize>();
    let stands_alone = phrase.len() < LEAST_STEM && phrase.is_ascii();
    tape.spend(price / 1024)?;
    let mut shapes = tape.shapes((places, stands_alone, alphabet), price, |(places, ..)| {
        let shape = without(places, stands_alone, |byte| alphabet.has(byte));
        Ok(vec![shape.ok_or_else(|| Kind::TooLarge.error("an example has too many words"))?])
    })?;
    tape.has_shape(ranges.to_vec(), shapes.remove(0))
}

/// Each of `characters` as itself, and as a reference that stays partly hidden, as far as a text that `may_have` some
/// bytes can write it.
fn spellings(characters: &str, encoding: &'static Encoding, may_have: impl Fn(u8) -> bool) -> Spellings {
    let mut all = BTreeSet::new();
    for character in characters.chars() {
        let code = u32::from(character);
        all.insert(encoding.encode(&character.to_string()).0.to_ascii_lowercase());
        let numbers =
            (3..=5).flat_map(|len| [format!("&#{code:0len$};"), format!("&#x{code:0len$x};", len = len - 1)]);
        all.extend(numbers.filter(|_| Class::of(character) == Class::Foreign).map(Vec::from));
    }
    all.into_iter().filter(|it| it.iter().all(|&byte| may_have(byte))).collect()
}

/// The texts that don't have `places` in a row. Each has its own spellings, and those of what may repeat after it.
fn without<'p>(
    places: &'p [(Spellings, Spellings)],
    stands_alone: bool,
    may_have: impl Fn(u8) -> bool,
) -> Option<Shape> {
    let is_found = |begun: &Begun<'p>| begun.contains(&(places.len(), &[]));
    let step = |begun: &Begun<'p>, byte: u8| {
        let is_edge = !stands_alone || !byte.is_ascii_alphabetic();
        let mut next = Begun::from_iter(is_edge.then_some((0, &[][..])));
        let mut follow = |len, missing| {
            next.extend(<[u8]>::strip_prefix(missing, &[byte.to_ascii_lowercase()]).map(|rest| (len, rest)));
        };
        for &(len, missing) in begun {
            follow(len, missing);
            if let Some((own, _)) = places.get(len).filter(|_| missing.is_empty()) {
                own.iter().for_each(|it| follow(len + 1, it));
                places[..len].last().iter().flat_map(|it| &it.1).for_each(|it| follow(len, it));
            }
        }
        (may_have(byte) && !(is_edge && is_found(begun))).then_some(next)
    };
    Automaton::explore(Begun::from([(0, &[][..])]), step, |begun| !is_found(begun)).ok().map(Shape::Automaton)
}
