//! Looking for an amount's sign where its text doesn't reach: beside its element, or in a picture.

use std::ops::{ControlFlow, Range};

use ego_tree::{NodeId, NodeRef};
use encoding_rs::UTF_8;

use super::{Document, Segment, shown::Look, tree::Content};
use crate::{amount::beside::Side, error::Result, tape::Tape};

/// How many elements and texts on each side of an amount are looked at.
const MAX_NEIGHBOURS: usize = 64;

/// The texts on one side of an element, nearest first.
struct Line {
    is_after: bool,
    texts: Vec<Range<usize>>,
    /// Whether some are in a link or in an element with a look of its own, which may stand apart.
    may_stand_apart: bool,
    nodes: usize,
}

impl Document {
    /// Why the amount in `element` may have a sign beside it. With `lone_word`, one word after
    /// it counts as a sign. What is beside it stays hidden.
    pub fn sign_beside(
        &self,
        tape: &mut Tape,
        element: NodeId,
        lone_word: bool,
    ) -> Result<Option<&'static str>> {
        for (is_after, cause) in [
            (false, "a dash or a bracket stands before the element"),
            (true, "a dash, a short mark or a lone word follows the element"),
        ] {
            let Line { mut texts, may_stand_apart, .. } = self.line(tape, element, is_after)?;
            if texts.is_empty() {
                continue;
            }
            let side = if is_after {
                Side::After { lone_word: lone_word && !may_stand_apart }
            } else {
                Side::Before
            };
            if !is_after {
                texts.reverse();
            }
            tape.spend(texts.iter().map(Range::len).sum())?;
            if !tape.has_shape(texts, side.without_sign(self.encoding.unwrap_or(UTF_8)))? {
                return Ok(Some(cause));
            }
        }
        Ok(None)
    }

    /// Whether any text is on the line of `element`.
    pub fn has_neighbours(&self, tape: &mut Tape, element: NodeId) -> Result<bool> {
        Ok(!self.line(tape, element, false)?.texts.is_empty()
            || !self.line(tape, element, true)?.texts.is_empty())
    }

    /// Whether `element` holds a picture that its markup doesn't call a decoration.
    pub fn has_picture(&self, tape: &mut Tape, element: NodeId) -> Result<bool> {
        let tree = self.tree();
        for node in tree.node(element).descendants() {
            let name = node.value().element().map_or("", |element| &element.name);
            if matches!(name, "img" | "svg" | "canvas" | "embed" | "object") {
                let has_no_meaning = self.attribute(tape, node.id(), "alt").map_or(
                    self.attribute(tape, node.id(), "aria-hidden")
                        .is_some_and(|it| it.range().len() == "true".len()),
                    |alt| alt.range().is_empty(),
                );
                if !has_no_meaning && !matches!(self.look(tape, node)?, Look::Unseen(_)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// What stands on one side of `element`, up to the end of its line or its cell.
    fn line(&self, tape: &mut Tape, element: NodeId, is_after: bool) -> Result<Line> {
        let tree = self.tree();
        let mut line = Line { is_after, texts: Vec::new(), may_stand_apart: false, nodes: 0 };
        let element = tree.node(element);
        for node in [element].into_iter().chain(element.ancestors()) {
            let is_block = matches!(self.look(tape, node)?, Look::Shown(Some(Segment::Break(_))));
            if is_block || self.extend(tape, &mut line, line_next(node, is_after))?.is_break() {
                break;
            }
        }
        Ok(line)
    }

    /// Adds `first` and its further siblings to `line`, until that ends.
    fn extend(
        &self,
        tape: &mut Tape,
        line: &mut Line,
        first: Option<NodeRef<Content>>,
    ) -> Result<ControlFlow<()>> {
        let is_after = line.is_after;
        for node in std::iter::successors(first, |&node| line_next(node, is_after)) {
            line.nodes += 1;
            tape.spend(16)?;
            if let Content::Text(range, _) = node.value() {
                line.texts.push(range.clone());
            }
            let edge = match self.look(tape, node)? {
                _ if line.nodes > MAX_NEIGHBOURS => return Ok(ControlFlow::Break(())),
                Look::Shown(Some(Segment::Break(_))) => return Ok(ControlFlow::Break(())),
                Look::Shown(edge) => edge,
                _ => continue,
            };
            line.may_stand_apart |= edge.is_some() || node.value().is("a");
            if self
                .extend(tape, line, if is_after { node.first_child() } else { node.last_child() })?
                .is_break()
            {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

fn line_next(node: NodeRef<Content>, is_after: bool) -> Option<NodeRef<Content>> {
    if is_after { node.next_sibling() } else { node.prev_sibling() }
}
