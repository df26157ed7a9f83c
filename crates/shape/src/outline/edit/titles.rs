//! The titles of columns, which say which value of a row a field reads.
//!
//! Where two columns change places, an outline sees only that their titles have changed. Those can stand anywhere and have
//! any markup, so an edit counts as one of theirs unless it is known to be something else.

use super::labels::{contains, is_text};
use super::standing::Judged;
use super::{Effect, tokens};
use crate::outline::tree::{Form, Node, Reads, Sequence};

/// The elements that HTML keeps for what surrounds a page's content.
const FRAME: [&str; 5] = ["head", "nav", "aside", "footer", "h1"];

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
            row.sequences().filter(is_row).any(|cells| !self.is_clear_of(&nodes, row, &values(cells)))
        })
    }

    /// Whether these are cells with no label, of which one has an amount and another a further value.
    fn is_fixed_row(&self, cells: &Sequence) -> bool {
        !cells.holds.has_rows
            && cells.nodes.iter().filter(|it| varies(it)).count() > 1
            && values(cells).iter().any(|it| self.has_amount(it))
            && !cells.nodes.iter().any(has_constant)
    }

    /// Whether it is known to leave alone the titles of a `row` with these `values`.
    fn is_clear_of(&self, nodes: &[&Node], row: &Node, values: &[&Node]) -> bool {
        let start = self.spot.offset();
        let is_around = |node: &Node| node.span.start < start && start < node.span.end;
        let around_row = |name: &str| nodes.iter().rfind(|it| name_of(it) == name && contains(it, row));
        if let Some(table) = around_row("table") {
            let has_titles = |line: &Node| {
                let cells = line.sequences().flat_map(|it| &it.nodes);
                !varies(line)
                    && cells.filter(|it| name_of(it) == "th" && has_constant(it)).count() >= values.len()
            };
            if is_around(table) || nodes.iter().any(|it| contains(table, it) && has_titles(it)) {
                return !is_around(table);
            }
        }

        // The elements that it is in or that it changes, outermost first, but for those that hold the row too.
        let is_changed = |node: &Node| (start..self.end).contains(&node.span.start);
        let mut own = nodes.to_vec();
        own.retain(|it| it.token().is_some() && !contains(it, row) && (is_around(it) || is_changed(it)));
        let is_whole_edit = |node: &Node| node.span.start <= start && self.end <= node.span.end;
        let is_in_frame = own.iter().any(|it| is_whole_edit(it) && FRAME.contains(&name_of(it)))
            || around_row("main").is_some_and(|it| !is_around(it));

        // Titles are mostly alike, and stand side by side.
        let has_fellow = |siblings: &Sequence, name: &str, place: Option<u32>| {
            let is_on_side = |it: &Node| match start <= row.span.start {
                true => it.span.end <= row.span.start,
                false => row.span.end <= it.span.start,
            };
            let is_fellow = |it: &&Node| name_of(it) == name && Some(it.place) != place && is_on_side(it);
            !name.is_empty() && siblings.nodes.iter().filter(is_fellow).any(has_constant)
        };
        let mut sequences = nodes.iter().flat_map(|it| it.sequences()).chain([self.root]);
        let is_in_run = sequences.any(|siblings| {
            let is_own = |node: &&Node| own.iter().any(|it| it.place == node.place);
            siblings.nodes.iter().filter(is_own).any(|it| has_fellow(siblings, name_of(it), Some(it.place)))
        });
        let is_alone =
            !is_in_run && (is_in_frame || values.iter().filter(|it| self.is_figure(it)).count() < 2);
        match self.effect {
            // Its text still says what an element is.
            Effect::Swap(new) if new.reads != Reads::Text => {
                own.last().is_none_or(|it| has_constant(it) || varies(it))
            }
            Effect::Add(added) => {
                (own.is_empty() || is_alone)
                    && !tokens(added).any(|it| has_fellow(self.spot.siblings, &it.name, None))
            }
            Effect::Swap(_) | Effect::Omit(_) => is_alone,
        }
    }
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
