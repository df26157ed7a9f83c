//! What may share a text with an amount. A lender never sees what a hidden hole takes, so none may be able to take a
//! sign, or words such as "overdrawn by".

use super::text::{is_free, kind_of};
use crate::language::{Hole, Text};
use blindnotary_shape::language::{Kind, Shape};
use blindnotary_shape::like::{DateLike, Piece, Run};

/// Refuses a text in which a hidden hole could change what an amount means.
pub fn check(shape: &Shape, text: &Text) -> Result<(), &'static str> {
    let is_amount = |hole: &Hole| matches!(kind_of(shape, hole), Some(Kind::Amount { .. }));
    let is_hidden = |hole: &Hole| !matches!(*hole, Hole::Field(field) if shape.fields[field].show);
    let holes = || text.holes.iter().map(|(hole, _)| hole);
    if holes().any(is_amount) && holes().any(|hole| is_hidden(hole) && takes_words(shape, hole)) {
        return Err(
            "free text in an amount's own text could hide its sign, or a word that changes its meaning. Hold \
                    that text, show it, or give its form with {any digits} and {any word}",
        );
    }
    for [(left, between), (right, _)] in text.holes.windows(2).filter_map(<[_]>::as_array) {
        let is_before = is_amount(right) && is_hidden(left) && may_be_sign(shape, left, <[Run]>::last);
        let is_after = is_amount(left) && is_hidden(right) && may_be_sign(shape, right, <[Run]>::first);
        if (is_before || is_after) && !between.contains([':', '：']) {
            return Err(
                "a word or an id beside an amount could hide its sign; hold it, or a colon between them",
            );
        }
    }
    Ok(())
}

fn runs<'s>(shape: &'s Shape, hole: &Hole) -> &'s [Run] {
    let Hole::Field(field) = *hole else { return &[] };
    shape.fields[field].pattern.as_ref().map_or(&[], |pattern| &pattern.runs)
}

/// Whether the hole can take any number of words.
fn takes_words(shape: &Shape, hole: &Hole) -> bool {
    let is_prose = |run: &Run| run.chars.contains(&' ') && run.chars.iter().any(char::is_ascii_alphabetic);
    is_free(shape, hole)
        || runs(shape, hole).iter().any(is_prose)
        || matches!(kind_of(shape, hole), Some(Kind::Date { like: DateLike::Calendar(it), .. }) if it.pieces.contains(&Piece::Any))
}

/// Whether the hole can have a sign, such as `-` or `DR`, at the `edge` that faces an amount.
fn may_be_sign(shape: &Shape, hole: &Hole, edge: fn(&[Run]) -> Option<&Run>) -> bool {
    *hole == Hole::Word
        || edge(runs(shape, hole)).is_some_and(|run| !run.chars.iter().all(char::is_ascii_digit))
}
