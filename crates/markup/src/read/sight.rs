//! Keeps the interpreter to the rows and the titles that a browser shows.

use std::collections::HashMap;
use std::ops::Range;

use super::Walk;
use super::context::Context;
use crate::Token;
use crate::language::{Markup, Unit};
use crate::sight::{Watched, hidden_parts, shares_count};
use blindnotary_shape::Fault;
use blindnotary_shape::interpret::Matched;
use blindnotary_shape::language::Shape;

/// The offsets of the tags that open an [excused](Markup::excused) ancestor, in order.
pub fn excused_tokens(shape: &Shape, markup: &Markup, tokens: &[Token]) -> Vec<usize> {
    let excused = markup.excused(shape);
    let mut offsets = Vec::new();
    if excused.is_empty() {
        return offsets;
    }
    let ancestors = markup.only_ancestors();
    let mut context = Context::new(shape, &ancestors);
    for Token { tag, text, offset, .. } in tokens {
        let earlier = context.inside();
        if context.pass(tag, text).is_err() {
            break;
        }
        let opened = context.inside().filter(|&it| !tag.is_end && Some(it) != earlier);
        offsets.extend(opened.filter(|it| excused.contains(it)).map(|_| *offset));
    }
    offsets
}

/// The [`hidden_parts`], each up to its element's own end tag. A reader can't remember every name, so it may take a spare
/// end tag of another rare element for that. An honest prover doesn't.
pub fn hidden_elements(page: &[u8], tokens: &[Token], excused: &[usize]) -> Vec<Range<usize>> {
    let mut open: HashMap<&str, Vec<usize>> = HashMap::new();
    let mut ends = HashMap::new();
    for Token { tag, offset, .. } in tokens.iter().filter(|it| !it.tag.is_empty && shares_count(&it.tag.name))
    {
        let starts = open.entry(&tag.name).or_default();
        if tag.is_end {
            ends.extend(starts.pop().map(|start| (start, *offset)));
        } else {
            starts.push(offset + 1 + tag.name.len());
        }
    }
    let mut parts = hidden_parts(page, tokens, excused);
    let mut end = 0;
    for part in &mut parts {
        end = end.max(part.end).max(ends.get(&part.start).copied().unwrap_or(0));
        part.end = end;
    }
    parts
}

impl Walk<'_> {
    /// Whether a browser hides a byte by which a proof judges the row that starts with `first`.
    pub(super) fn is_hidden(&self, unit: &Unit, first: &Token, row: &Matched) -> bool {
        let mut offsets =
            self.markup.watched(self.shape, unit).into_iter().filter_map(|watched| match watched {
                Watched::Row => Some(first.offset + 1 + first.tag.name.len()),
                Watched::Field(field) => {
                    let ((_, found), last) =
                        row.values.iter().zip(&row.picks).find(|(value, _)| value.0 == field)?;
                    Some(
                        last + 1
                            - if self.shape.fields[field].is_copied() {
                                self.shape.in_markup().width(&found.spelling)
                            } else {
                                0
                            },
                    )
                }
            });
        offsets.any(|offset| self.hides(offset))
    }

    fn hides(&self, offset: usize) -> bool {
        let part = self.hidden.get(self.hidden.partition_point(|part| part.end <= offset));
        part.is_some_and(|part| part.start <= offset)
    }

    /// Judges the [titles](crate::titles) that a `token` has added to the `earlier` ones.
    pub(super) fn vouch(&mut self, token: &Token, earlier: u8) -> Result<(), Fault> {
        let ended = self.context.titles() & !earlier & self.judged.titles;
        let offset = token.offset + "</".len() + token.tag.name.len();
        if ended == 0 {
            return Ok(());
        }
        if !self.picks.map_or(!self.hides(offset), |picks| picks.contains(&offset)) {
            self.context.doubted |= ended;
            return if ended & self.judged.needed == 0 { Ok(()) } else { Err(Fault::Hidden) };
        }
        if self.hides(offset) {
            return Err(Fault::Hidden);
        }
        // Other titles get their pick only once a row under them is taken.
        if self.picks.is_none() && ended & self.judged.everywhere == 0 {
            let own = self.title_ends.iter_mut().enumerate().filter(|(bit, _)| ended >> bit & 1 == 1);
            own.for_each(|(_, end)| *end = Some(offset));
            return Ok(());
        }
        self.matched.picks.push(offset);
        self.vouched += 1;
        if self.vouched > self.judged.most { Err(Fault::TooManyRows) } else { Ok(()) }
    }

    /// The picks that would vouch for the titles of a unit's row that starts here.
    pub(super) fn title_picks(&self, unit: &Unit) -> impl Iterator<Item = usize> {
        let own = unit.position().titles() & self.context.titles() & !self.context.doubted;
        self.title_ends
            .into_iter()
            .enumerate()
            .filter(move |(bit, _)| own >> bit & 1 == 1)
            .filter_map(|it| it.1)
    }
}
