//! The labels of amounts outside rows, which say which figure of a page a field reads.
//!
//! A new figure between an amount and its label looks harmless, and leaves the field on the wrong one.

use std::collections::BTreeSet;

use super::alike::constant_words;
use super::standing::{Judged, outside_rows};
use super::{Effect, may_have_figure, tokens};
use crate::outline::tree::{Node, Reads};

impl Judged<'_> {
    /// Whether it brings a figure to an amount outside rows. The amount's label could then be that figure's.
    pub(super) fn may_move_label(&self) -> bool {
        let new = match self.effect {
            Effect::Add(added) => Vec::from_iter(tokens(added)),
            Effect::Swap(token) => vec![token],
            Effect::Omit(_) => Vec::new(),
        };
        let own =
            BTreeSet::from_iter(new.iter().flat_map(|it| constant_words(it)).map(|it| it.to_lowercase()));
        let is_label = |node: &Node| {
            node.token().into_iter().flat_map(constant_words).any(|it| !own.contains(&it.to_lowercase()))
        };
        let (start, end) = (self.spot.offset(), self.end);
        let parts = outside_rows(self.root);
        let texts = Vec::from_iter(parts.iter().copied().filter(|it| is_text(it)));
        let labels = Vec::from_iter(texts.iter().copied().filter(|it| is_label(it)));
        let brings_figure = new.iter().any(|it| may_have_figure(it));
        texts.iter().filter(|it| self.has_amount(it)).any(|amount| {
            let has_label = |node: &&&Node| labels.iter().any(|it| contains(node, it));
            let tile = parts.iter().rev().filter(|it| contains(it, amount)).find(has_label);
            let is_in_tile = tile.is_none_or(|it| start < it.span.end && it.span.start < end);
            let between =
                if start < amount.span.end { end..amount.span.start } else { amount.span.end..start };
            brings_figure && is_in_tile && !labels.iter().any(|it| between.contains(&it.span.start))
        })
    }
}

pub(super) fn is_text(node: &Node) -> bool {
    node.token().is_some_and(|it| it.reads == Reads::Text)
}

fn contains(outer: &Node, inner: &Node) -> bool {
    outer.span.start <= inner.span.start && inner.span.end <= outer.span.end
}
