//! What an outline of CSV needs beyond any other, and whether a file that is cut short can match it.

use super::is_break;
use crate::interpret::Matched;
use crate::outline::Outline;
use crate::outline::edit::{Applied, Effect};
use crate::outline::tree::{Form, Node, Piece, Reads, Sequence};
use crate::{Fault, Shape, Unmet};

impl Outline {
    /// Fails if `file` starts with a row that a reader must count, and could have started with another line. The reader
    /// tells those apart by a pick on the line break before the row.
    pub(in crate::outline) fn check_first_line(
        &self,
        shape: &Shape,
        file: &[u8],
        matched: &Matched,
    ) -> Result<(), Unmet> {
        let root = &self.written.root;
        let has_only_rows = matches!(&root.nodes[..], [Node { form: Form::Rows { .. }, place, .. }]
            if self.edits.iter().all(|edit| ![*place, root.end_place].contains(&edit.place)));
        let counted = matched.rows.first().filter(|row| shape.lists[row.list].most_tallied().is_some());
        match counted {
            Some(row) if !has_only_rows && !file[..row.offset].iter().copied().any(is_break) => {
                Err(Unmet::at(&self.written.place, Fault::Differs).near(row.offset))
            }
            _ => Ok(()),
        }
    }
}

impl Sequence {
    /// Fails unless a reader can count each row that it must, whichever of these `edits` it has.
    pub(in crate::outline) fn check_counted_lines(
        &self,
        shape: &Shape,
        edits: &[Applied],
    ) -> Result<(), &'static str> {
        let omitted = |cell: &Node| {
            let own = edits.iter().filter(|edit| edit.place == cell.place);
            own.filter_map(|edit| if let Effect::Omit(count) = edit.effect { Some(count) } else { None })
                .max()
        };
        let cells = |kind: &Sequence| {
            let all = Vec::from_iter(kind.descendants().into_iter().filter(|it| is_named(it, "td")));
            all.len().saturating_sub(all.into_iter().filter_map(omitted).sum())
        };
        for node in self.descendants() {
            let Form::Rows { list: Some(list), kinds, .. } = &node.form else { continue };
            if shape.lists[*list].most_tallied().is_none() {
                continue;
            }
            if self.nodes.len() > 1 && !self.starts_with_line() {
                return Err(
                    "a list of all that other lines follow needs one before it too, such as the titles",
                );
            }
            if kinds.iter().any(|kind| cells(kind) <= kind.holds.gives.len()) {
                return Err(
                    "a proof counts these rows on a byte that no value needs, so some cell must have no field",
                );
            }
        }
        Ok(())
    }

    /// Whether it starts with a line that is no counted row, or with sections that each do.
    fn starts_with_line(&self) -> bool {
        match self.nodes.first().map(|it| &it.form) {
            Some(Form::Rows { list: None, kinds, .. } | Form::Choice(kinds)) => {
                kinds.iter().all(Self::starts_with_line)
            }
            form => matches!(form, Some(Form::Element { .. })),
        }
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
