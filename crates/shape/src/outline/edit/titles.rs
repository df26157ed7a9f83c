//! The titles of columns, which say which value of a row a field reads.
//!
//! Where two columns change places, an outline sees only that their titles have changed. Those can stand anywhere, have
//! any markup and get any words. So beside several values, an amendment takes nothing away and replaces nothing.

use super::alike::constant_words;
use super::labels::is_text;
use super::standing::{Judged, outside_rows};
use super::{Effect, tokens};
use crate::language::Kind;
use crate::outline::tree::{Form, Node, Role, Sequence};

impl Judged<'_> {
    /// Whether it may change a title, while some field has another value beside it.
    pub(super) fn may_move_titles(&self) -> bool {
        // A browser shows nothing of a page's head.
        let around = &self.spot.sequence.around;
        let is_in_head = !around.context.is_xml() && around.ancestors().any(|it| it == "head");
        let nodes = self.root.descendants();
        let may_retitle = match self.effect {
            Effect::Add(added) => {
                self.is_in_table(&nodes) || self.has_like_neighbour(added) || self.has_original(added)
            }
            Effect::Omit(_) | Effect::Swap(_) => true,
        };
        may_retitle && !is_in_head && self.has_columns(&nodes)
    }

    /// Whether a row has a field and another value, or the rest of the page has an amount and another value that could
    /// be one. No markup says which of those are columns.
    fn has_columns(&self, nodes: &[&Node]) -> bool {
        let lists = nodes.iter().filter(|it| matches!(it.form, Form::Rows { .. }));
        let mut rows = lists.flat_map(|it| it.sequences()).filter(|it| it.holds.counts);
        let rest = outside_rows(self.root);
        let is_name =
            |role: &Role| role.field().is_some_and(|it| matches!(self.shape.fields[it].kind, Kind::Name));
        rows.any(|row| values(&row.descendants()).len() > 1)
            || rest.iter().any(|it| self.has_amount(it))
                && values(&rest).iter().filter(|it| !is_name(it)).count() > 1
    }

    fn is_in(&self, node: &Node) -> bool {
        node.span.start < self.spot.offset() && self.spot.offset() < node.span.end
    }

    /// Whether it stands in a table or in a line of CSV. Titles may have a table of their own.
    fn is_in_table(&self, nodes: &[&Node]) -> bool {
        nodes.iter().any(|it| ["table", "tr"].contains(&name_of(it)) && self.is_in(it))
    }

    /// Whether it adds a text that its parent element has already, as a title that moves would be.
    fn has_original(&self, added: &Sequence) -> bool {
        let texts = |it| Vec::from_iter(tokens(it).map(constant_words).filter(|words| !words.is_empty()));
        let held = texts(self.spot.siblings);
        texts(added).iter().any(|it| held.contains(it))
    }

    /// Whether it adds an element right beside a constant one with the same tag, as a further title would be.
    fn has_like_neighbour(&self, added: &Sequence) -> bool {
        let siblings = &self.spot.siblings.nodes;
        let next = siblings.partition_point(|it| it.span.start < self.spot.offset());
        let mut beside = siblings[next.saturating_sub(1)..].iter().take(1 + next.min(1));
        beside.any(|it| !varies(it) && added.nodes.iter().any(|new| name_of(new) == name_of(it)))
    }
}

/// The name of an element, and nothing for any other node.
fn name_of(node: &Node) -> &str {
    node.token().filter(|_| !is_text(node)).map_or("", |it| &it.name)
}

/// The fields and slots in the texts among these `nodes`.
fn values(nodes: &[&Node]) -> Vec<Role> {
    let texts = nodes.iter().filter(|it| is_text(it)).filter_map(|it| it.token());
    let roles = texts.flat_map(|it| it.parts[0].own_holes()).map(|it| it.role);
    roles.filter(|it| it.is_field() || it.is_slot()).collect()
}

fn varies(node: &Node) -> bool {
    node.holds.counts || node.holds.has_slot
}
