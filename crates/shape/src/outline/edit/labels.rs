//! The texts that say which figure of a page a field reads: the titles of columns, and the labels of amounts.
//!
//! Where two figures change places, an outline sees only that their labels have changed. Each such edit looks harmless,
//! and together they leave the field on the other figure.

use std::collections::BTreeSet;
use std::ops::Range;

use super::alike::constant_words;
use super::standing::{Judged, outside_rows};
use super::{Effect, may_have_figure, tokens};
use crate::outline::tree::{Form, Node, Reads, Sequence};

impl Judged<'_> {
    /// Whether it stands in the table, or among the titles, of a row that has a field and another value.
    pub(super) fn is_among_titles(&self) -> bool {
        let nodes = self.root.descendants();
        let is_row = |node: &Node| match &node.form {
            Form::Rows { kinds, .. } => kinds.iter().any(|it| it.holds.counts && count_values(it) > 1),
            Form::Element { content, .. } => self.is_fixed_row(content),
            _ => false,
        };
        let start = self.spot.offset();
        nodes.iter().filter(|it| is_row(it)).any(|row| {
            let is_table = |node: &&&Node| node.token().is_some_and(|it| it.name == "table");
            let table = nodes.iter().rev().filter(is_table).find(|it| contains(it, row));
            table.is_some_and(|it| it.span.start < start && start < it.span.end)
                || titles(self.root, &nodes, row).iter().any(|it| it.start <= self.end && start <= it.end)
        })
    }

    /// Whether these are cells with no label, of which one has an amount and another a further value.
    fn is_fixed_row(&self, cells: &Sequence) -> bool {
        let texts = texts(cells);
        let has_value = |cell: &&Node| cell.holds.counts || cell.holds.has_slot;
        !cells.holds.has_rows
            && cells.nodes.iter().filter(has_value).count() > 1
            && texts.iter().any(|it| self.has_amount(it))
            && texts.iter().all(|it| varies(it))
    }

    /// Whether it brings a figure to an amount outside rows, or takes a word from that amount's label while the page has
    /// another figure. The label could then be that figure's.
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
        let drops_word = labels.iter().any(|it| start <= it.span.start && it.span.end <= end);
        let brings_figure = new.iter().any(|it| may_have_figure(it));
        texts.iter().filter(|it| self.has_amount(it)).any(|amount| {
            let is_other_figure = |it: &&Node| it.place != amount.place && self.is_figure(it);
            let has_label = |node: &&&Node| labels.iter().any(|it| contains(node, it));
            let tile = parts.iter().rev().filter(|it| contains(it, amount)).find(has_label);
            let is_in_tile = tile.is_none_or(|it| start < it.span.end && it.span.start < end);
            let between =
                if start < amount.span.end { end..amount.span.start } else { amount.span.end..start };
            (brings_figure || drops_word && texts.iter().any(is_other_figure))
                && is_in_tile
                && !labels.iter().any(|it| between.contains(&it.span.start))
        })
    }

    /// Whether a text has an amount, or a slot that takes no words.
    fn is_figure(&self, text: &Node) -> bool {
        let mut holes = text.token().into_iter().flat_map(|it| it.parts[0].own_holes());
        self.has_amount(text) || holes.any(|it| it.role.is_slot() && !it.takes_words)
    }
}

/// Where the titles of `row` may stand: each run of like elements that has the last text before it.
fn titles(root: &Sequence, nodes: &[&Node], row: &Node) -> Vec<Range<usize>> {
    let is_before = |node: &Node| node.span.end <= row.span.start;
    let Some(last) = nodes.iter().rfind(|it| is_before(it) && is_text(it) && !varies(it)) else {
        return Vec::new();
    };
    let around = nodes.iter().filter(|it| contains(it, last)).flat_map(|it| it.sequences());
    let run_in = |siblings: &Sequence| {
        let name = &siblings.nodes.iter().find(|it| is_before(it) && contains(it, last))?.token()?.name;
        let is_alike = |node: &&Node| is_before(node) && node.token().is_some_and(|it| it.name == *name);
        let run = Vec::from_iter(siblings.nodes.iter().filter(is_alike));
        (run.len() > 1).then(|| run[0].span.start..run[run.len() - 1].span.end)
    };
    around.chain([root]).filter_map(run_in).collect()
}

fn texts(sequence: &Sequence) -> Vec<&Node> {
    sequence.descendants().into_iter().filter(|it| is_text(it)).collect()
}

fn count_values(row: &Sequence) -> usize {
    texts(row).into_iter().filter(|it| varies(it)).count()
}

fn is_text(node: &Node) -> bool {
    node.token().is_some_and(|it| it.reads == Reads::Text)
}

fn varies(text: &Node) -> bool {
    text.holds.counts || text.holds.has_slot
}

fn contains(outer: &Node, inner: &Node) -> bool {
    outer.span.start <= inner.span.start && inner.span.end <= outer.span.end
}
