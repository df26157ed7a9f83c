//! Texts with holes, as a shape gives them.

use crate::language::{Hole, Text, ends_itself};
use crate::read::text::fit;
use crate::{Spelled, references};
use blindnotary_shape::escapes::forms;
use blindnotary_shape::interpret::is_letter;
use blindnotary_shape::language::{Kind, Shape};
use blindnotary_shape::like::{DateLike, Piece};
use blindnotary_shape::parse::source::Source;
use blindnotary_shape::{Edition, Escapes, ShapeError};

/// The most holes in one text.
const MAX_HOLES: usize = 8;

/// How a shape's own text spells markup, in every edition.
pub const AS_WRITTEN: Escapes = Escapes::Markup(None);

/// Gives the index of the field with a name, or says why it can't stand here.
pub type Place<'a> = dyn FnMut(&str) -> Result<usize, &'static str> + 'a;

pub fn no_field(_: &str) -> Result<usize, &'static str> {
    Err("only {any} may stand here")
}

/// Parses a string that is one text.
pub fn of(source: &Source, escapes: Escapes, place: &mut Place) -> Result<Text, ShapeError> {
    let text = source.text()?;
    parse(&Spelled::of(text.as_bytes(), 0..text.len()), escapes, place).map_err(|cause| source.error(cause))
}

pub fn parse(written: &Spelled, escapes: Escapes, place: &mut Place) -> Result<Text, &'static str> {
    const BRACES: &str =
        "a brace must be part of {any} or of a field; markup can spell others &#123; and &#125;";
    let constant = |piece: &str| match escapes {
        _ if piece.contains('}') => Err(BRACES),
        Escapes::Markup(_) => Ok(references::decode(piece, escapes)),
        _ => Ok(piece.to_owned()),
    };
    let written = String::from_utf8_lossy(&written.bytes);
    let mut pieces = written.split('{');
    let mut text = Text { start: constant(pieces.next().unwrap_or_default())?, holes: Vec::new() };
    for piece in pieces {
        let (name, after) = piece.split_once('}').ok_or(BRACES)?;
        if after.is_empty() || text.holes.len() == MAX_HOLES {
            return Err("a text may have 8 holes, with some constant between each two");
        }
        let hole = match name {
            "any" => Hole::Any,
            "any digits" => Hole::Digits,
            "any word" => Hole::Word,
            _ => Hole::Field(place(name)?),
        };
        text.holes.push((hole, constant(after)?));
    }
    Ok(text)
}

/// Refuses a text in which a field could be read as other than the bank meant it.
pub fn check(shape: &Shape, text: &Text) -> Result<(), &'static str> {
    check_ends(shape, text)?;
    check_starts(shape, text)?;
    check_signs(shape, text)?;
    match shape.edition {
        Edition::V5 if text.holes.iter().any(|it| matches!(it.0, Hole::Digits | Hole::Word)) => {
            Err("this hole is newer than format 5")
        }
        Edition::V5 => Ok(()),
        _ => super::amounts::check(shape, text),
    }
}

pub fn kind_of<'s>(shape: &'s Shape, hole: &Hole) -> Option<&'s Kind> {
    match hole {
        Hole::Any | Hole::Digits | Hole::Word => None,
        Hole::Like(field) | Hole::Field(field) | Hole::Skip(field) => Some(&shape.fields[*field].kind),
    }
}

/// Whether the hole takes whatever a customer writes, such as a nickname.
pub fn is_free(shape: &Shape, hole: &Hole) -> bool {
    let (Hole::Field(field) | Hole::Skip(field)) = *hole else { return *hole == Hole::Any };
    match &shape.fields[field].kind {
        Kind::Name | Kind::Text => true,
        Kind::Id => shape.fields[field].pattern.is_none(),
        Kind::Word { take, skip } => take.is_empty() || take.iter().chain(skip).any(|word| word.is_open()),
        Kind::Date { .. } | Kind::Amount { .. } => false,
    }
}

/// Whether two values of the hole may differ in how often they have `c`.
fn varies_in(shape: &Shape, hole: &Hole, c: char) -> bool {
    let field = match *hole {
        Hole::Any => return true,
        Hole::Digits => return c.is_ascii_digit(),
        Hole::Word => return is_letter(c) || c.is_ascii_digit(),
        Hole::Like(field) | Hole::Field(field) | Hole::Skip(field) => field,
    };
    let has = |text: &str| forms(text).iter().any(|form| form.contains(c));
    match &shape.fields[field].kind {
        Kind::Id => shape.fields[field].pattern.as_ref().is_none_or(|pattern| pattern.allows(c)),
        Kind::Word { take, skip } if !is_free(shape, hole) => take.iter().chain(skip).any(|it| has(&it.text)),
        Kind::Date { like: DateLike::Epoch(_), .. } => c.is_ascii_digit(),
        kind @ Kind::Date { like: DateLike::Calendar(like), .. } if ends_itself(kind) => {
            let names =
                |piece: &Piece| matches!(piece, Piece::Named(names) if names.iter().any(|it| has(&it.1)));
            c.is_ascii_digit() || like.pieces.iter().any(names)
        }
        Kind::Amount { like, .. } => {
            c.is_ascii_digit()
                || [like.group, like.mark].contains(&Some(c))
                || like.signs.iter().any(|sign| has(&sign.outline()))
        }
        _ => true,
    }
}

/// Refuses a text in which a field could start in two places.
///
/// Free text can spell the constant after it. So the constant before the next field needs a character whose number
/// in the rest of the text is fixed. Counting that character back from the end then finds only one start.
fn check_starts(shape: &Shape, text: &Text) -> Result<(), &'static str> {
    for (index, [(before, constant), (hole, _)]) in
        text.holes.windows(2).filter_map(<[_]>::as_array).enumerate()
    {
        let is_fixed = |c| text.holes[index + 1..].iter().all(|(later, _)| !varies_in(shape, later, c));
        if is_free(shape, before) && *hole != Hole::Any && !constant.chars().any(is_fixed) {
            return Err(
                "a nickname could spell the start of a field that follows free text. Hold that text, or \
                        hold a character before the field that nothing after it can have, as an id's `pattern` \
                        can ensure",
            );
        }
    }
    Ok(())
}

/// Spaces, symbols and a currency's capitals may stand between a sign and its digits, so they part nothing.
fn check_signs(shape: &Shape, text: &Text) -> Result<(), &'static str> {
    let could_sign =
        |one, other| is_free(shape, one) && matches!(kind_of(shape, other), Some(Kind::Amount { .. }));
    for [(left, between), (right, _)] in text.holes.windows(2).filter_map(<[_]>::as_array) {
        let is_parted =
            between.contains(|c: char| matches!(c, ':' | '：') || c.is_alphabetic() && !c.is_uppercase());
        if !is_parted && (could_sign(left, right) || could_sign(right, left)) {
            return Err("free text beside an amount could hide its sign; hold that text, or a colon or a \
                        word between them");
        }
    }
    Ok(())
}

/// Refuses a text in which a number could end in two places.
fn check_ends(shape: &Shape, text: &Text) -> Result<(), &'static str> {
    let starts_with_digit = |text: &str| text.starts_with(|c: char| c.is_ascii_digit());
    for (index, (hole, after)) in text.holes.iter().enumerate() {
        let Hole::Field(field) = hole else { continue };
        let is_last = index + 1 == text.holes.len();
        let may_go_on = match &shape.fields[*field].kind {
            Kind::Date { .. } => starts_with_digit(after),
            Kind::Amount { like, .. } => {
                let mut rests =
                    like.group.iter().chain(&like.mark).filter_map(|&mark| after.strip_prefix(mark));
                let mut signs = like.signs.iter().flat_map(|short| {
                    like.signs
                        .iter()
                        .filter_map(|long| long.suffix.strip_prefix(&short.suffix))
                        .filter(|it| !it.is_empty())
                });
                starts_with_digit(after)
                    || signs.any(|sign| after.starts_with(sign) || sign.starts_with(after) && !is_last)
                    || rests.any(|rest| starts_with_digit(rest) || rest.is_empty() && !is_last)
            }
            _ => false,
        };
        if may_go_on {
            return Err("the text after an amount or a date could be part of it");
        }
    }
    Ok(())
}

/// What a row has in place of `text` if it is skipped for a word. Only the way to that word is held.
pub fn skipped(shape: &Shape, text: &Text, keeps_constant: bool) -> Result<Text, &'static str> {
    let Some(word) = text.fields().find(|&field| !shape.fields[field].kind.skip().is_empty()) else {
        return Ok(if text.holes.is_empty() && keeps_constant { text.clone() } else { Text::any() });
    };
    if text.holes.last().is_some_and(|last| last.0 != Hole::Field(word)) || text.fields().count() > 1 {
        return Err("a field with `skip` must be its text's only field, and its last hole");
    }
    let mut text = text.clone();
    text.holes.iter_mut().rev().take(1).for_each(|last| last.0 = Hole::Skip(word));
    Ok(text)
}

/// Whether it is plain that nothing fits both.
pub fn differ(shape: &Shape, one: &Text, other: &Text, escapes: Escapes) -> bool {
    let misses = |constant: &Text, text: &Text| {
        let page = Spelled::of(constant.start.as_bytes(), 0..constant.start.len());
        constant.holes.is_empty() && fit(shape, text, &page, escapes).is_err()
    };
    let end = |text: &Text| text.holes.last().map_or(&text.start, |last| &last.1).clone();
    // An amount starts with a digit or with one of its prefixes.
    let is_no_amount = |constant: &Text, text: &Text| {
        let first = text.holes.first().filter(|_| text.start.is_empty() && shape.edition > Edition::V5);
        let Some(Kind::Amount { like, .. }) = first.and_then(|(hole, _)| kind_of(shape, hole)) else {
            return false;
        };
        constant
            .start
            .starts_with(|c: char| c.is_alphabetic() && like.signs.iter().all(|it| !it.prefix.starts_with(c)))
    };
    misses(one, other)
        || misses(other, one)
        || is_no_amount(one, other)
        || is_no_amount(other, one)
        || one.start.chars().zip(other.start.chars()).any(|(left, right)| left != right)
        || end(one).chars().rev().zip(end(other).chars().rev()).any(|(left, right)| left != right)
}

/// Refuses a list of all whose first row could be read as its titles. `columns` has each title with a text under it.
pub fn check_titles<'a>(
    shape: &Shape,
    source: &Source,
    mut columns: impl Iterator<Item = (&'a Text, &'a Text)>,
) -> Result<(), ShapeError> {
    let is_telling = |(title, cell): (&Text, &Text)| {
        let likes =
            cell.fields().filter_map(|it| shape.text["fields"][&shape.fields[it].name]["like"].as_str());
        let of_cell = String::from_iter(cell.constants().chain(likes));
        let has_own_word =
            title.constants().flat_map(str::split_whitespace).any(|word| !of_cell.contains(word));
        cell.fields().count() > 0 && (title.holes.is_empty() || has_own_word)
    };
    source.require(
        columns.any(is_telling),
        "a first row could pass for the titles, so `columns` must hold the title of some field's column",
    )
}
