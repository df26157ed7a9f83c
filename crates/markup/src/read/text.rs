//! Fits a page's text to a shape's.

use std::ops::Range;

use crate::language::{Hole, Text, ends_itself};
use crate::{Spelled, references};
use blindnotary_shape::Fault;
use blindnotary_shape::escapes::Escapes;
use blindnotary_shape::interpret::{Matched, is_letter};
use blindnotary_shape::language::{Field, Kind, Shape};
use blindnotary_shape::veil::{Veil, Veiled};

/// No value that needs a later place has the constant after it more often than this.
const MAX_TRIES: usize = 256;

/// Every index at which a spelling of `constant` that starts at `start` can end, in ascending order. A secret's letter
/// or digit stands for any, so that where a constant is found doesn't depend on it.
fn ends(veil: &Veil, page: &Spelled, start: usize, constant: &str, escapes: Escapes) -> Vec<usize> {
    let is_unknown = |at: usize| {
        page.bytes.get(at).is_some_and(u8::is_ascii_alphanumeric)
            && veil.within(page.span(at..at + 1)).is_some()
    };
    let mut ends = vec![start];
    for c in constant.chars() {
        let spelling = c.to_string();
        let plain = escapes.bytes(&spelling);
        // Only `&` can have two spellings at one place.
        let after = |&at: &usize| {
            let fits = |(at, &byte): (usize, &u8)| {
                page.bytes.get(at) == Some(&byte) || byte.is_ascii_alphanumeric() && is_unknown(at)
            };
            let plain = plain.as_ref().filter(|bytes| (at..).zip(bytes.iter()).all(fits)).map(|it| it.len());
            let reference =
                references::first(&page.bytes[at..], escapes).filter(|it| escapes.is_markup() && it.0 == c);
            plain.into_iter().chain(reference.map(|it| it.1)).map(move |len| at + len)
        };
        ends = ends.iter().flat_map(after).collect();
        if ends.is_empty() {
            break;
        }
    }
    ends.sort_unstable();
    ends
}

/// Whether a reader can tell the type of a value in markup, given how little it knows of references.
fn is_readable(field: &Field, spelling: &str) -> bool {
    match &field.kind {
        Kind::Id => !references::has_bare_ampersand(spelling),
        Kind::Date { .. } | Kind::Amount { .. } => true,
        Kind::Word { take, .. } if !take.is_empty() => true,
        _ => field.read(&references::searchable(spelling), Escapes::None) != Err(Fault::Type),
    }
}

/// The text's values, with a pick on the last byte of each.
pub fn fit(shape: &Shape, text: &Text, page: &Spelled, escapes: Escapes) -> Result<Matched, Fault> {
    let mut guessed = None;
    let matched = fit_guessing(shape, text, page, escapes, &mut guessed);
    match guessed {
        Some(part) if matches!(matched, Ok(_) | Err(Fault::Secret { .. })) => Err(part.fault(false)),
        Some(_) => Err(Fault::Differs),
        None => matched,
    }
}

/// Like [`fit`], but a constant may lie on a secret that could be spelled so. That secret is noted in `guessed`.
pub fn fit_guessing<'s>(
    shape: &'s Shape,
    text: &Text,
    page: &Spelled,
    escapes: Escapes,
    guessed: &mut Option<&'s Veiled>,
) -> Result<Matched, Fault> {
    let (bytes, veil) = (&page.bytes[..], &shape.veil);
    // Where the constant after this many holes stands, if it starts at `start`. The last one ends the text.
    let place = |holes: usize, constant: &str, start: usize| {
        let mut ends = ends(veil, page, start, constant, escapes).into_iter();
        ends.find(|&end| holes < text.holes.len() || end == bytes.len()).map(|end| start..end)
    };
    let unsplit = |place: Range<usize>| (!page.is_split(place.clone())).then_some(place.end);
    let mut pass = |place: Range<usize>| {
        *guessed = guessed.or(veil.within(page.span(place.clone())));
        unsplit(place)
    };
    let mut at = place(0, &text.start, 0).and_then(&mut pass).ok_or(Fault::Differs)?;
    let mut matched = Matched::default();
    for (index, (hole, constant)) in text.holes.iter().enumerate() {
        let places = |from: usize| (from..bytes.len()).filter_map(|start| place(index + 1, constant, start));
        let end = match hole {
            Hole::Any => {
                let shared = text.shares_space(index).then(|| place(index + 1, &constant[1..], at));
                let place = shared.flatten().or_else(|| places(at).next());
                place.map(|place| pass(place.clone()).unwrap_or(place.end))
            }
            Hole::Digits | Hole::Word => {
                let is_inside = |c: char| c.is_ascii_digit() || *hole == Hole::Word && is_letter(c);
                let mut last = at;
                while let Some((_, len)) = escapes.first(&bytes[last..]).filter(|it| is_inside(it.0)) {
                    last += len;
                }
                let place = places(at + 1).next().filter(|place| place.start <= last);
                place.map(|place| pass(place.clone()).unwrap_or(place.end))
            }
            &Hole::Like(field) => {
                // A secret might be spelled so, and `pass` then notes the guess.
                let is_alike = |place: &Range<usize>| {
                    veil.within(page.span(at..place.start)).is_some()
                        && matches!(shape.fields[field].kind, Kind::Word { .. })
                        || escapes
                            .spelling(&bytes[at..place.start])
                            .is_ok_and(|it| shape.fields[field].is_spelled(&it, escapes))
                };
                let place = places(at).take(MAX_TRIES).find(is_alike);
                place.map(|place| pass(at..place.end).unwrap_or(place.end))
            }
            &Hole::Skip(field) => {
                let place = places(at).next().ok_or(Fault::Differs)?;
                pass(place.clone());
                let word = escapes.spelling(&bytes[at..place.start])?;
                let word = (Some(&*word).filter(|word| !word.contains('\0')).ok_or(Fault::Type)?, escapes);
                matched.new_names.extend(veil.skip(&shape.fields[field], word, |it| page.offset(at + it))?);
                Some(place.end)
            }
            &Hole::Field(field) => {
                let declared = &shape.fields[field];
                let read = |place: Range<usize>| {
                    let spelled =
                        unsplit(at..place.start).and_then(|end| page.spelling(at..end)).ok_or(Fault::Type)?;
                    let span = page.span(at..place.start);
                    let is_read = veil.within(span.clone()).is_none() || declared.may_cover_secret();
                    let spelling = Some(escapes.spelling(&spelled)?)
                        .filter(|it| !escapes.is_markup() || !is_read || is_readable(declared, it));
                    let found = veil.read(declared, span.start, &spelling.ok_or(Fault::Type)?, escapes)?;
                    Ok((found, place))
                };
                // The constant may also occur inside an amount or a date.
                let mut places = places(at);
                let first = read(places.next().ok_or(Fault::Differs)?);
                let unread = first.as_ref().err().copied().unwrap_or(Fault::Type);
                let later =
                    places.take_while(|it| ends_itself(&declared.kind) && it.start - at <= declared.longest);
                let mut tries = [first].into_iter().chain(later.map(read));
                let (value, place) = tries
                    .find(|it| !matches!(it, Err(Fault::Type | Fault::Charset)))
                    .unwrap_or(Err(unread))?;
                matched.values.push((field, value));
                matched.picks.push(page.offset(place.start - 1));
                pass(place)
            }
        };
        at = end.ok_or(Fault::Differs)?;
    }
    Ok(matched)
}
