//! The titles of columns, which say which value of a row a field reads.
//!
//! Where two columns change places, an outline sees only that their titles have changed. Those can stand anywhere, have
//! any markup and get any words. So beside an amount or rows, an amendment takes nothing away and replaces nothing.

use super::alike::constant_words;
use super::labels::is_text;
use super::standing::Judged;
use super::{Effect, tokens};
use crate::outline::tree::{Form, Node, Sequence};

impl Judged<'_> {
    /// Whether it may change a title of an amount or of a row's field.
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
        may_retitle && !is_in_head && self.has_titled_field(&nodes)
    }

    /// Whether the outline has an amount, or rows with fields. A rival value can stand where no outline sees it: in an
    /// attribute, a skipped part or a constant.
    fn has_titled_field(&self, nodes: &[&Node]) -> bool {
        nodes.iter().any(|it| self.has_amount(it) || matches!(it.form, Form::Rows { .. }) && it.holds.counts)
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

fn varies(node: &Node) -> bool {
    node.holds.counts || node.holds.has_slot
}
