//! Finds an outline's holes in a text whose constants have changed, as in "Good evening, {holder}".
//!
//! This is only an honest borrower's guess. The lender sees the new constants, and the verifier tests that no page fits
//! both texts with different values.

use std::cmp::Reverse;
use std::iter::once;
use std::ops::Range;

use super::spots::Spot;
use crate::outline::items::Items;
use crate::outline::tree::{Hole, Part, Piece, Role};
use crate::outline::write::Mark;

/// The most bytes of a text in which holes are sought, since each may start at any word.
const LONGEST: usize = 400;

/// Where the page's text in `span` has the holes of `old`, unless it lacks one that a swap must keep.
pub fn marks(items: &Items, spot: &Spot, old: &Part, span: Range<usize>) -> Option<Vec<Mark>> {
    let mut marks = Vec::new();
    let mut from = span.start;
    for (index, hole) in old.pieces.iter().enumerate().filter_map(|(index, it)| Some((index, it.hole()?))) {
        let Some(name) = &hole.kept_as else { continue };
        let before = Vec::from_iter(
            constant(old.pieces[..index].iter().rev()).flat_map(|it| it.iter().rev()).copied(),
        );
        let after = constant(old.pieces[index + 1..].iter()).flatten().copied().collect();
        match place(items, hole, [before, after], span.clone(), from) {
            Some(found) => {
                from = found.end;
                marks.push((found, name.clone()));
            }
            None if spot.must_keep(hole) => return None,
            None => {}
        }
    }
    Some(marks)
}

/// The constants with which `pieces` start, with one space for any white space.
fn constant<'a>(pieces: impl Iterator<Item = &'a Piece>) -> impl Iterator<Item = &'a [u8]> {
    pieces.map_while(|piece| match piece {
        Piece::Bytes(bytes) => Some(&bytes[..]),
        Piece::Hole(hole) if hole.role == Role::Blank => {
            Some(if hole.table.accepts(0) { &b""[..] } else { b" " })
        }
        Piece::Hole(_) => None,
    })
}

/// The likeliest value of `hole` in `text`, from the offset `from` on. `neighbours` are the old constants before and
/// after the hole, each from its nearest byte on.
fn place(
    items: &Items,
    hole: &Hole,
    neighbours: [Vec<u8>; 2],
    text: Range<usize>,
    from: usize,
) -> Option<Range<usize>> {
    let page = items.bytes;
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || !byte.is_ascii();
    let is_edge =
        |&at: &usize| at == text.start || at == text.end || !page[at - 1..=at].iter().all(is_in_word);
    let starts = (from..text.end).filter(|_| text.len() <= LONGEST).filter(is_edge);
    let values = starts.flat_map(|start| items.run(&hole.table, hole.is_blind, once(start), text.end));
    // No choice may depend on a secret's bytes.
    let plain = |at: usize| items.shape.veil.within(at..at + 1).is_none().then_some(page[at]);
    let rank = |value: &Range<usize>| {
        let same = |(at, old): &(usize, &u8)| plain(*at) == Some(**old);
        let before = (text.start..value.start).rev().zip(&neighbours[0]).take_while(same).count();
        let after = (value.end..text.end).zip(&neighbours[1]).take_while(same).count();
        // A name has no punctuation, and starts with a capital.
        let is_like_name = value.clone().filter_map(plain).all(|it| !b",:;!?<()".contains(&it))
            && plain(value.start).is_none_or(|it| it.is_ascii_uppercase() || !it.is_ascii());
        (!hole.takes_words || is_like_name, before + after, value.len(), Reverse(value.start))
    };
    let is_whole = |value: &Range<usize>| {
        !value.is_empty() && is_edge(&value.end) && items.shape.veil.check_whole(value.clone()).is_ok()
    };
    values.filter(is_whole).max_by_key(rank)
}
