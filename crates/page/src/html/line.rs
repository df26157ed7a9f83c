//! What stands beside an element: the texts and pictures on its line, and a short cell next to its own.

use std::ops::{ControlFlow, Range};

use ego_tree::{NodeId, NodeRef};
use encoding_rs::UTF_8;

use super::{
    Document, Segment,
    shown::{Look, is_set_apart},
    tree::Content,
};
use crate::{Edition, amount::beside::Classified, error::Result, tape::Tape, text::SPACE};

/// How many elements and texts on each side of an amount are looked at.
const MAX_NEIGHBOURS: usize = 64;
/// The most bytes of a cell's text that can be a mark: once it is decoded, and before.
const MAX_MARK: usize = 10;
const MAX_ESCAPED_MARK: usize = 256;

/// One side of an element, up to the end of its line or its cell.
#[derive(Default)]
pub(super) struct Line {
    is_after: bool,
    /// Editions before the fourth end the line at the first picture or control.
    edition: Edition,
    nodes: usize,
    /// Nearest first.
    pub texts: Vec<Range<usize>>,
    /// Whether some are in a link or in an element with a look of its own, which may stand apart.
    pub may_stand_apart: bool,
    /// The name of a picture that is no sign, until one has had it.
    pub picture: Option<String>,
    /// The pictures and controls on it, nearest first.
    pub boxes: Vec<InlineBox>,
}

/// A picture or a control, and what its line has between it and the element.
pub(super) struct InlineBox {
    pub element: NodeId,
    /// How many texts.
    pub texts: usize,
    pub may_stand_apart: bool,
}

impl Document {
    /// What stands on one side of `element`, by the rules of `edition`. A `picture` of this name is left out.
    pub(super) fn line(
        &self,
        tape: &mut Tape,
        (element, picture): (NodeId, Option<&str>),
        is_after: bool,
        edition: Edition,
    ) -> Result<Line> {
        let tree = self.tree();
        let mut line = Line { is_after, edition, picture: picture.map(str::to_owned), ..Line::default() };
        let element = tree.node(element);
        for node in [element].into_iter().chain(element.ancestors()) {
            let is_inline =
                if edition >= Edition::V4 { is_inline_box(node) } else { node.value().is("input") };
            let is_block =
                matches!(self.look(tape, node)?, Look::Shown(Some(Segment::Break(_)))) && !is_inline;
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
                _ if self.is_picture(tape, node.id())
                    && self.is_named(tape, node.id(), line.picture.as_deref())? =>
                {
                    line.picture = None;
                    continue;
                }
                Look::Shown(Some(Segment::Break(_)))
                    if line.edition >= Edition::V4 && is_inline_box(node) =>
                {
                    let (texts, may_stand_apart) = (line.texts.len(), line.may_stand_apart);
                    line.boxes.push(InlineBox { element: node.id(), texts, may_stand_apart });
                    continue;
                }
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

    /// The text of the cell or block beside that of `element`, if it is short enough to be a mark.
    pub(super) fn short_neighbour(
        &self,
        tape: &mut Tape,
        element: NodeId,
        is_after: bool,
    ) -> Result<Vec<Range<usize>>> {
        let tree = self.tree();
        let is_cell = |node: &NodeRef<Content>| node.value().is("td") || node.value().is("th");
        let is_block =
            |node: &NodeRef<Content>| node.value().element().is_some_and(|it| is_set_apart(&it.name));
        let around = || self.lineage(element).into_iter().map(|id| tree.node(id));
        let cell = around().find(is_cell).filter(|cell| self.is_small(cell.id()));
        let first = cell.or_else(|| around().find(is_block)).and_then(|own| line_next(own, is_after));
        let mut siblings =
            std::iter::successors(first, |&node| line_next(node, is_after)).take(MAX_NEIGHBOURS);
        let is_plain = |node: &NodeRef<Content>| {
            (is_cell(node) || is_block(node))
                && !node.value().is("dt")
                && self.is_small(node.id())
                && !node.descendants().any(is_control)
        };
        let neighbour = siblings.find(|node| node.value().element().is_some()).filter(is_plain);
        let mut ranges = Vec::new();
        for text in neighbour.map_or(Vec::new(), |node| self.all_texts(node.id())) {
            let start = text.outer().past(tape, text.start, SPACE)?;
            let range = start..tape.trim_end(start..text.end, SPACE)?;
            tape.spend(16 + text.range().len() - range.len())?;
            ranges.extend((!range.is_empty()).then_some(range));
            if ranges.iter().map(Range::len).sum::<usize>() > MAX_ESCAPED_MARK {
                return Ok(Vec::new());
            }
        }
        Ok(if self.is_short(tape, &ranges)? { ranges } else { Vec::new() })
    }

    /// Whether the text in `ranges` is as short as a mark once its references are decoded.
    fn is_short(&self, tape: &mut Tape, ranges: &[Range<usize>]) -> Result<bool> {
        if ranges.iter().map(Range::len).sum::<usize>() <= MAX_MARK {
            return Ok(true);
        }
        for at in ranges.iter().cloned().flatten().take(MAX_MARK + 1) {
            if tape.is(at, b'&')? {
                return Ok(
                    Classified::read(tape, ranges, self.encoding.unwrap_or(UTF_8))?.decoded_len <= MAX_MARK
                );
            }
        }
        Ok(false)
    }

    /// Whether `element`, on an amount's line, is a picture that is set like a sign and not like an icon: it
    /// touches the line, has a text as short as a sign's, or stands between a label and the amount.
    pub(super) fn may_be_sign(&self, tape: &mut Tape, element: NodeId, is_after: bool) -> Result<bool> {
        let tree = self.tree();
        let picture = tree.node(element);
        if !self.is_picture(tape, element) || picture.parent().is_some_and(is_control) {
            return Ok(false);
        }
        let text = |node: Option<NodeRef<Content>>| match node.map(|it| it.value()) {
            Some(Content::Text(range, entities)) => self.text(range.clone(), *entities),
            _ => self.text(0..0, None),
        };
        let (inner, outer) = (text(line_next(picture, !is_after)), text(line_next(picture, is_after)));
        tape.spend(8 * inner.range().len())?;
        let characters = inner.characters(tape);
        let blank = if is_after { characters.last() } else { characters.first() }.filter(|it| it.is_blank());
        let is_apart = blank.map(|it| tape.show(it.place.clone())).transpose()?.is_some()
            || (inner.start < inner.end && inner.past(tape, inner.start, SPACE)? == inner.end);
        let is_short = self.attribute(tape, element, "alt").is_some_and(|alt| alt.range().len() <= "−".len());
        Ok(!is_apart || is_short || (!is_after && outer.past(tape, outer.start, SPACE)? < outer.end))
    }

    /// Whether `element` is a picture that its markup doesn't call a decoration.
    fn is_picture(&self, tape: &Tape, element: NodeId) -> bool {
        let has_no_meaning = self.attribute(tape, element, "alt").map_or(
            self.attribute(tape, element, "aria-hidden").is_some_and(|it| it.range().len() == "true".len()),
            |alt| alt.range().is_empty(),
        );
        matches!(&*self.name_of(element), "img" | "svg" | "canvas" | "embed" | "object") && !has_no_meaning
    }

    /// Whether `name` is the `alt` or the `src` of a `picture`, or its tag's name if it has neither.
    fn is_named(&self, tape: &mut Tape, picture: NodeId, name: Option<&str>) -> Result<bool> {
        let Some(name) = name else { return Ok(false) };
        let values =
            Vec::from_iter(["alt", "src"].into_iter().filter_map(|it| self.attribute(tape, picture, it)));
        for value in &values {
            if value.equals(tape, name, false)? {
                tape.note_tested(value.range());
                return Ok(true);
            }
        }
        Ok(values.is_empty() && self.name_of(picture) == name)
    }

    /// Whether `element` holds a picture that its markup doesn't call a decoration, besides one with this `name`, which
    /// that takes.
    pub fn has_picture(&self, tape: &mut Tape, element: NodeId, name: &mut Option<&str>) -> Result<bool> {
        let tree = self.tree();
        for node in tree.node(element).descendants() {
            if self.is_picture(tape, node.id())
                && !matches!(self.look(tape, node)?, Look::Unseen(_))
                && !self.is_named(tape, node.id(), name.take())?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether a browser draws `node` as a box on the line of the text around it.
fn is_inline_box(node: NodeRef<Content>) -> bool {
    node.value().element().is_some_and(|it| {
        !it.is_html || matches!(&*it.name, "img" | "embed" | "input" | "button" | "textarea" | "marquee")
    })
}

fn line_next(node: NodeRef<Content>, is_after: bool) -> Option<NodeRef<Content>> {
    if is_after { node.next_sibling() } else { node.prev_sibling() }
}

fn is_control(node: NodeRef<Content>) -> bool {
    node.value().is("a") || node.value().is("button")
}
