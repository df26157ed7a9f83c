//! What an outline of CSV needs beyond any other, and whether a file that is cut short can match it.

use crate::Shape;
use crate::outline::tree::{Form, Node, Piece, Reads, Sequence};

impl Sequence {
    /// Fails unless a reader can count each row that it must.
    pub(in crate::outline) fn check_counted_lines(&self, shape: &Shape) -> Result<(), &'static str> {
        for node in self.descendants() {
            let Form::Rows { list: Some(list), kinds, .. } = &node.form else { continue };
            if shape.lists[*list].most_tallied().is_none() {
                continue;
            }
            if self.nodes.len() > 1 && !matches!(self.nodes[0].form, Form::Element { .. }) {
                return Err(
                    "a list of all that other lines follow needs one before it too, such as the titles",
                );
            }
            let cells =
                |kind: &Sequence| kind.descendants().into_iter().filter(|it| is_named(it, "td")).count();
            if kinds.iter().any(|kind| cells(kind) <= kind.holds.gives.len()) {
                return Err(
                    "a proof counts these rows on a byte that no value needs, so some cell must have no field",
                );
            }
        }
        Ok(())
    }

    /// Whether every file ends with a line that has no field, and whose first word starts no other line.
    pub(in crate::outline) fn has_last_line(&self) -> bool {
        let Some(last) = self.nodes.last().filter(|it| is_named(it, "tr") && !it.holds.counts) else {
            return false;
        };
        let Some(Some(Piece::Bytes(word))) = first_piece(last) else { return false };
        let mut others =
            self.descendants().into_iter().filter(|it| is_named(it, "tr") && it.place != last.place);
        others.all(|line| first_piece(line).is_some_and(|piece| piece.is_none_or(|it| !may_start(it, word))))
    }
}

fn is_named(node: &Node, name: &str) -> bool {
    node.token().is_some_and(|token| token.name == name)
}

/// What the first cell of every such line starts with, unless that varies. It is `None` inside for an empty cell.
fn first_piece(line: &Node) -> Option<Option<&Piece>> {
    let Form::Element { content, .. } = &line.form else { return None };
    let Form::Element { content, .. } = &content.nodes.first()?.form else { return None };
    let Some(first) = content.nodes.first() else { return Some(None) };
    first.token().filter(|it| it.reads == Reads::Text).map(|text| text.pieces().next())
}

/// Whether a text that starts with `piece` may start with `word`.
fn may_start(piece: &Piece, word: &[u8]) -> bool {
    match piece {
        Piece::Bytes(bytes) => bytes.starts_with(word) || word.starts_with(bytes),
        Piece::Hole(hole) => {
            let table = hole.table(true);
            let states =
                word.iter().scan(0, |state, &byte| table.step(*state, byte).inspect(|to| *state = *to));
            let states = Vec::from_iter(states);
            table.accepts(0) || states.len() == word.len() || states.iter().any(|&it| table.accepts(it))
        }
    }
}
