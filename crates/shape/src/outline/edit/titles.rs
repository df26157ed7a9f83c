//! The titles of columns, which say which value of a row a field reads.
//!
//! Where two columns change places, an outline sees only that their titles have changed. Those can stand anywhere and have
//! any markup, so an edit is judged by what it does to the outline's words.

use std::collections::BTreeSet;

use super::Effect;
use super::alike::constant_words;
use super::labels::{contains, is_text};
use super::phrases::Phrase;
use super::standing::Judged;
use crate::outline::tree::{Form, Node, Sequence};

impl Judged<'_> {
    /// Whether it may change a title of a row that has a field and another value.
    pub(super) fn may_move_titles(&self) -> bool {
        let nodes = self.root.descendants();
        nodes.iter().any(|row| {
            let is_row = |cells: &&Sequence| match row.form {
                Form::Rows { .. } => cells.holds.counts && values(cells).len() > 1,
                Form::Element { .. } => self.is_fixed_row(cells),
                _ => false,
            };
            row.sequences().filter(is_row).any(|cells| self.may_retitle(&nodes, row, cells))
        })
    }

    /// Whether these are cells with no label, of which one has an amount and another a further value.
    fn is_fixed_row(&self, cells: &Sequence) -> bool {
        !cells.holds.has_rows
            && cells.nodes.iter().filter(|it| varies(it)).count() > 1
            && values(cells).iter().any(|it| self.has_amount(it))
            && !cells.nodes.iter().any(has_constant)
    }

    fn may_retitle(&self, nodes: &[&Node], row: &Node, cells: &Sequence) -> bool {
        let start = self.spot.offset();
        let is_around = |node: &Node| node.span.start < start && start < node.span.end;
        let table = nodes.iter().rfind(|it| name_of(it) == "table" && contains(it, row));
        // A file of CSV has no table around its lines, and titles may stand in a table of their own.
        let is_line_of_titles = |line: &Node| {
            let fits = |own: &Sequence| columns(own).len() == columns(cells).len();
            name_of(line) == "tr" && !varies(line) && line.sequences().any(fits)
        };
        if table.is_some_and(|it| is_around(it))
            || nodes.iter().any(|it| is_around(it) && is_line_of_titles(it))
        {
            return true;
        }

        let is_changed = |node: &Node| (start..self.end).contains(&node.span.start);
        let outside = Vec::from_iter(nodes.iter().copied().filter(|it| !contains(row, it)));
        let changed = Vec::from_iter(outside.iter().copied().filter(|it| is_changed(it)));
        let old = phrases(changed.iter().copied());
        let (moves_words, may_rename) = match self.effect {
            Effect::Omit(_) => (false, old.iter().any(|it| it.loses_word(&[]))),
            Effect::Add(added) => {
                // With the omission of its original, a copy is a move.
                let held = phrases(self.spot.siblings.descendants());
                let is_copy = |new: &Phrase| held.iter().any(|it| new.is_copy_of(it));
                (phrases(added.descendants()).iter().any(is_copy), self.has_like_neighbour(added))
            }
            Effect::Swap(token) => {
                let held = phrases(outside.iter().copied().filter(|it| !is_changed(it)));
                let new = Phrase::all_of(token);
                let moves = |old: &Phrase| new.iter().any(|it| it.moves_words(old, &held));
                (old.iter().any(moves), old.iter().any(|it| it.loses_word(&new)))
            }
        };

        // Titles may also get new words as they move. Nothing tells that from any other rewording.
        let is_in_menu_or_head = |node: &Node| {
            let is_whole_edit =
                is_around(node) || is_changed(node) && changed.iter().all(|it| contains(node, it));
            ["head", "nav"].contains(&name_of(node)) && !contains(node, row) && is_whole_edit
        };
        moves_words
            || may_rename
                && self.needs_titles(cells)
                && !table.is_some_and(|table| nodes.iter().any(|it| contains(table, it) && titles(it, cells)))
                && !nodes.iter().any(|it| is_in_menu_or_head(it))
    }

    /// Whether it adds an element right beside one with words and the same tag, as a further title would be.
    fn has_like_neighbour(&self, added: &Sequence) -> bool {
        let siblings = &self.spot.siblings.nodes;
        let next = siblings.partition_point(|it| it.span.start < self.spot.offset());
        let mut beside = siblings[next.saturating_sub(1)..].iter().take(1 + next.min(1));
        beside.any(|it| !words_in(it).is_empty() && added.nodes.iter().any(|new| name_of(new) == name_of(it)))
    }

    /// Whether these cells have several amounts, which no labels of their own tell apart.
    fn needs_titles(&self, cells: &Sequence) -> bool {
        let mut texts = cells.descendants();
        texts.retain(|it| is_text(it));
        let is_number = |text: &Node| {
            let written = text.token().map_or("", |it| &it.parts[0].written);
            written.matches('{').count() == 1 && written.contains("{digits")
        };
        let amounts =
            Vec::from_iter((0..texts.len()).filter(|&at| self.is_figure(texts[at]) && !is_number(texts[at])));
        let has_labels_at = |step: isize| {
            let label = |&at: &usize| {
                let text = texts.get(at.checked_add_signed(step)?).filter(|it| step == 0 || !varies(it))?;
                let is_unique =
                    |words: &Vec<String>| texts.iter().filter(|it| words_in(it) == *words).count() == 1;
                Some(words_in(text)).filter(|it| !it.is_empty() && is_unique(it))
            };
            amounts.iter().all(|it| label(it).is_some())
        };
        amounts.len() > 1 && ![-1, 0, 1].into_iter().any(has_labels_at)
    }
}

/// Whether `line` has a different `th` for each of these `cells` that has a value.
fn titles(line: &Node, cells: &Sequence) -> bool {
    let own = line.sequences().flat_map(|it| &it.nodes).filter(|it| name_of(it) == "th");
    let own = BTreeSet::from_iter(own.map(words_in).filter(|it| !it.is_empty()));
    !varies(line) && own.len() >= columns(cells).into_iter().filter(|it| varies(it)).count().max(2)
}

fn columns(cells: &Sequence) -> Vec<&Node> {
    cells.descendants().into_iter().filter(|it| ["td", "th"].contains(&name_of(it))).collect()
}

/// What these nodes say. A start tag says something only if its element's text doesn't, as with a picture.
fn phrases<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Vec<Phrase<'a>> {
    let speaking = nodes.into_iter().filter(|it| is_text(it) || !varies(it) && words_in(it).is_empty());
    speaking.filter_map(Node::token).flat_map(Phrase::all_of).collect()
}

/// The constant words of its texts, at any depth.
fn words_in(node: &Node) -> Vec<String> {
    let inner = node.sequences().flat_map(|it| &it.nodes).flat_map(words_in);
    node.token().into_iter().flat_map(constant_words).chain(inner).collect()
}

/// The name of an element, and nothing for any other node.
fn name_of(node: &Node) -> &str {
    node.token().filter(|_| !is_text(node)).map_or("", |it| &it.name)
}

/// The texts with a field or a slot.
fn values(cells: &Sequence) -> Vec<&Node> {
    cells.descendants().into_iter().filter(|it| is_text(it) && varies(it)).collect()
}

fn has_constant(node: &Node) -> bool {
    is_text(node) && !varies(node) || node.sequences().flat_map(|it| &it.nodes).any(has_constant)
}

fn varies(node: &Node) -> bool {
    node.holds.counts || node.holds.has_slot
}
