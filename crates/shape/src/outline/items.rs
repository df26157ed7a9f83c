//! A page as a row of texts and tags, and which of them a token fits.

use std::ops::Range;

use super::Outline;
use super::cut::{self, Cut, Inside, Siblings};
use super::table::Table;
use super::tree::{Hole, Piece, Reads, Role, Token};
use crate::{Fault, Shape, Unmet};

/// A tag, a whole script or style sheet, or all between two of those.
pub struct Item<'a> {
    pub span: Range<usize>,
    /// What it starts. An end tag starts nothing, and nor do mere white space and comments.
    pub cut: Option<&'a Cut>,
    /// How many elements are open around it.
    pub depth: usize,
    /// The index of the item after all of `cut`.
    pub after: usize,
}

pub struct Items<'a> {
    pub shape: &'a Shape,
    pub bytes: &'a [u8],
    /// Those at even indices are texts, and the first and the last are.
    pub all: Vec<Item<'a>>,
}

/// A hole, and the bytes that it takes.
pub type Filled<'t> = (&'t Hole, Range<usize>);

impl Outline {
    pub(super) fn cut(&self, page: &[u8]) -> Result<Siblings, Unmet> {
        let unmet = |offset| Unmet::at(&self.written.place, Fault::Grammar).near(offset);
        if page.starts_with(cut::BYTE_ORDER_MARK) && self.byte_order_mark().is_none() {
            return Err(unmet(0));
        }
        cut::page(page, !self.is_xml()).map_err(|refusal| unmet(refusal.offset))
    }
}

impl<'a> Items<'a> {
    /// `root` was cut from `bytes`, whose secrets `shape` veils.
    pub fn of(shape: &'a Shape, bytes: &'a [u8], root: &'a Siblings) -> Self {
        let start = if bytes.starts_with(cut::BYTE_ORDER_MARK) { cut::BYTE_ORDER_MARK.len() } else { 0 };
        let mut items = Self { shape, bytes, all: Vec::new() };
        items.add_text(start);
        items.add(root, 0);
        items
    }

    /// Adds a text that runs to the page's end, until a tag is added.
    fn add_text(&mut self, start: usize) {
        self.all.push(Item { span: start..self.bytes.len(), cut: None, depth: 0, after: self.all.len() + 1 });
    }

    fn add_tag(&mut self, span: Range<usize>, cut: Option<&'a Cut>, depth: usize) {
        let index = self.all.len();
        self.all[index - 1].span.end = span.start;
        self.all.push(Item { span: span.clone(), cut, depth, after: index + 1 });
        self.add_text(span.end);
    }

    fn add(&mut self, siblings: &'a Siblings, depth: usize) {
        for cut in &siblings.cuts {
            let index = self.all.len();
            match cut {
                Cut::Element(cut::Element { start, inside: Inside::Markup(content), end, .. }) => {
                    self.add_tag(start.span.clone(), Some(cut), depth);
                    self.add(content, depth + 1);
                    end.iter().for_each(|end| self.add_tag(end.clone(), None, depth));
                    let last = self.all.len() - 1;
                    self.all[index].after = last + usize::from(self.all[last].cut.is_some());
                }
                Cut::Text(_) => (self.all[index - 1].cut, self.all[index - 1].depth) = (Some(cut), depth),
                _ => self.add_tag(cut.span(), Some(cut), depth),
            }
        }
    }

    /// The index of the first item from `index` on that isn't blank, or else their number.
    pub fn next(&self, index: usize) -> usize {
        index + usize::from(index.is_multiple_of(2) && self.all.get(index).is_some_and(|it| it.cut.is_none()))
    }

    /// The bytes that `token` would read from `index` on, and the index after them.
    pub fn span_for(&self, token: &Token, index: usize) -> Option<(Range<usize>, usize)> {
        let is_text = token.reads == Reads::Text;
        let index = if is_text { index } else { self.next(index) };
        let item = self.all.get(index).filter(|_| is_text == index.is_multiple_of(2))?;
        Some(match token.reads {
            Reads::Skip => (item.cut?.span(), item.after),
            _ => (item.span.clone(), index + 1),
        })
    }

    /// How `token` fits the bytes in `span`, if it does.
    pub fn fill<'t>(
        &self,
        token: &'t Token,
        span: Range<usize>,
        is_untaken: bool,
    ) -> Option<Vec<Filled<'t>>> {
        // Most tokens that an aligner tries are other tags.
        if let (Some(Piece::Bytes(first)), false) = (token.pieces().next(), token.reads == Reads::Text) {
            self.bytes[span.clone()].starts_with(first).then_some(())?;
        }
        let gap = || Some(&token.gap).filter(|_| token.reads == Reads::Text);
        self.fill_pieces(gap().into_iter().chain(token.pieces()).chain(gap()), span, is_untaken)
    }

    pub fn fill_pieces<'t>(
        &self,
        pieces: impl Iterator<Item = &'t Piece>,
        span: Range<usize>,
        is_untaken: bool,
    ) -> Option<Vec<Filled<'t>>> {
        // For each piece, where it may end in order, each with one start.
        let nothing = span.start..span.start;
        let mut layers = vec![(None, vec![nothing])];
        for piece in pieces {
            let starts = layers[layers.len() - 1].1.iter().map(|it| it.end);
            let spans = match piece {
                Piece::Bytes(bytes) => {
                    let spans = starts.map(|start| start..start + bytes.len());
                    let is_plain = |it: &Range<usize>| {
                        it.end <= span.end && self.shape.veil.within(it.clone()).is_none()
                    };
                    spans.filter(|it| is_plain(it) && self.bytes[it.clone()] == bytes[..]).collect()
                }
                Piece::Hole(hole) => {
                    let is_untested =
                        matches!(hole.role, Role::Field(it) if !self.shape.fields[it].has_tests);
                    let is_loose = (is_untaken || is_untested) && hole.untaken.is_some();
                    self.run(hole.table(is_loose), hole.is_blind || is_loose, starts, span.end)
                }
            };
            (!spans.is_empty()).then_some(())?;
            layers.push((piece.hole(), spans));
        }
        let mut filled = Vec::new();
        let mut end = span.end;
        for (hole, spans) in layers.iter().rev() {
            let start = spans[spans.binary_search_by_key(&end, |it| it.end).ok()?].start;
            filled.extend(hole.map(|hole| (hole, start..end)));
            end = start;
        }
        filled.reverse();
        Some(filled)
    }

    /// Each end up to `limit` that `table` reaches from some of `starts`, which are in order.
    pub fn run(
        &self,
        table: &Table,
        is_blind: bool,
        starts: impl Iterator<Item = usize>,
        limit: usize,
    ) -> Vec<Range<usize>> {
        let mut starts = starts.peekable();
        let mut spans = Vec::new();
        // Each state, with a start from which it was reached.
        let mut active: Vec<(u32, usize)> = Vec::new();
        let mut at = 0;
        loop {
            if active.is_empty() {
                let Some(&start) = starts.peek() else { return spans };
                at = start;
            }
            active.extend(starts.next_if_eq(&at).map(|start| (0, start)));
            if let ([(state, _)], None, true) = (&mut active[..], starts.peek(), is_blind) {
                // One way through bytes that end nothing is most of a script or a skip.
                while !table.accepts(*state)
                    && let Some(next) = self.bytes[..limit].get(at).and_then(|&byte| table.step(*state, byte))
                {
                    (*state, at) = (next, at + 1);
                }
            }
            active.sort_unstable();
            active.dedup_by_key(|(state, _)| *state);
            spans.extend(active.iter().find(|(state, _)| table.accepts(*state)).map(|&(_, start)| start..at));
            if at == limit {
                return spans;
            }
            let may_read = is_blind || self.shape.veil.within(at..at + 1).is_none();
            active.retain_mut(|(state, _)| {
                may_read && table.step(*state, self.bytes[at]).map(|it| *state = it).is_some()
            });
            at += 1;
        }
    }
}
