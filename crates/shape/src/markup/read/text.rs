//! Fits a page's text to a shape's.

use std::ops::Range;

use crate::Fault;
use crate::escapes::Escapes;
use crate::interpret::Matched;
use crate::language::{Field, Kind, Shape};
use crate::markup::language::{Hole, Text, ends_itself};
use crate::markup::{Spelled, references};

/// Every index at which a spelling of `constant` that starts at `start` can end, in ascending order.
fn ends(bytes: &[u8], start: usize, constant: &str, escapes: Escapes) -> Vec<usize> {
    let mut ends = vec![start];
    for c in constant.chars() {
        ends =
            ends.iter().flat_map(|&at| lengths(&bytes[at..], c, escapes).map(move |len| at + len)).collect();
        if ends.is_empty() {
            break;
        }
    }
    ends.sort_unstable();
    ends
}

/// The lengths of the spellings of `c` that `bytes` start with. Only `&` can have two.
fn lengths(bytes: &[u8], c: char, escapes: Escapes) -> impl Iterator<Item = usize> + use<> {
    let plain = bytes.starts_with(c.encode_utf8(&mut [0; 4]).as_bytes()).then_some(c.len_utf8());
    let reference = references::first(bytes).filter(|it| escapes == Escapes::Markup && it.0 == c);
    plain.into_iter().chain(reference.map(|it| it.1))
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
    let bytes = &page.bytes[..];
    // Where the constant after this many holes stands, if it starts at `start`. The last one ends the text.
    let place = |holes: usize, constant: &str, start: usize| {
        let mut ends = ends(bytes, start, constant, escapes).into_iter();
        ends.find(|&end| holes < text.holes.len() || end == bytes.len()).map(|end| start..end)
    };
    let unsplit = |place: Range<usize>| (!page.is_split(place.clone())).then_some(place.end);
    let mut at = place(0, &text.start, 0).and_then(unsplit).ok_or(Fault::Differs)?;
    let mut matched = Matched::default();
    for (index, (hole, constant)) in text.holes.iter().enumerate() {
        let places = |from: usize| (from..bytes.len()).filter_map(|start| place(index + 1, constant, start));
        let end = match hole {
            Hole::Any => {
                let shared = text.shares_space(index).then(|| place(index + 1, &constant[1..], at));
                shared.flatten().or_else(|| places(at).next()).map(|place| place.end)
            }
            &Hole::Skip(field) => {
                let place = places(at).next().ok_or(Fault::Differs)?;
                let word = str::from_utf8(&bytes[at..place.start]).ok().filter(|word| !word.contains('\0'));
                matched.new_names.extend(shape.fields[field].skip(word.ok_or(Fault::Type)?, escapes)?);
                Some(place.end)
            }
            &Hole::Field(field) => {
                let declared = &shape.fields[field];
                let read = |place: Range<usize>| {
                    let spelling = unsplit(at..place.start).and_then(|end| page.spelling(at..end));
                    let spelling = spelling
                        .filter(|spelling| escapes != Escapes::Markup || is_readable(declared, spelling));
                    let found = declared.read(&spelling.ok_or(Fault::Type)?, escapes)?;
                    Ok((found, place))
                };
                // The constant may also occur inside an amount or a date.
                let mut places = places(at);
                let first = read(places.next().ok_or(Fault::Differs)?);
                let later =
                    places.take_while(|it| ends_itself(&declared.kind) && it.start - at <= declared.longest);
                let mut tries = [first].into_iter().chain(later.map(read));
                let (value, place) =
                    tries.find(|it| !matches!(it, Err(Fault::Type))).unwrap_or(Err(Fault::Type))?;
                matched.values.push((field, value));
                matched.picks.push(page.offset(place.start - 1));
                unsplit(place)
            }
        };
        at = end.ok_or(Fault::Differs)?;
    }
    Ok(matched)
}
