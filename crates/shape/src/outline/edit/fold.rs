//! Writes edits into an outline, so that the pages which had them need them no more.

use std::collections::BTreeSet;

use super::{Applied, Edit, Effect};
use crate::ShapeError;
use crate::language::Shape;
use crate::outline::cut::{ALSO, END, OR};
use crate::outline::tree::{Form, Node, Reads, Sequence, Token};

impl Shape {
    /// The lines of the outline of the request with this index, in which a page may have each of these edits. It fails on
    /// one that no amendment may cover.
    ///
    /// The lines may break a rule of outlines. Parsing them tells the author.
    pub fn folded(&self, request: usize, edits: &BTreeSet<Edit>) -> Result<Vec<String>, ShapeError> {
        let shape = self.edited(edits)?;
        if let Some(edit) = shape.edits().find(|it| !it.is_amendable) {
            return Err(ShapeError::new(
                &edit.line,
                "this edit could choose what counts, so it needs a new draft",
            ));
        }
        let outline = shape.outlines().find(|it| it.0 == request);
        let (_, outline) =
            outline.ok_or_else(|| ShapeError::new("/requests", "this request has no outline"))?;
        let text = &outline.written.text;
        let mut folder = Folder { text, edits: &outline.edits, at: 0, out: String::new() };
        folder.sequence(&outline.written.root);
        folder.copy_to(text.len());
        Ok(folder.out.lines().map(str::to_owned).collect())
    }
}

struct Folder<'a> {
    text: &'a str,
    edits: &'a [Applied],
    /// How much of `text` is dealt with.
    at: usize,
    out: String,
}

impl<'a> Folder<'a> {
    fn copy_to(&mut self, offset: usize) {
        self.out += &self.text[self.at.min(offset)..offset];
        self.at = self.at.max(offset);
    }

    /// Adds `markup`, on a line of its own if what follows starts one.
    fn insert(&mut self, markup: &str) {
        let indent = self.out.rsplit('\n').next().filter(|line| line.trim_ascii().is_empty());
        self.out += &indent.map_or(markup.to_owned(), |indent| format!("{markup}\n{indent}"));
    }

    /// The markup of each edit at `place` whose effect `is_wanted`.
    fn markups(&self, place: u32, is_wanted: fn(&Effect) -> bool) -> Vec<&'a str> {
        let edits = self.edits.iter().filter(|it| it.place == place && is_wanted(&it.effect));
        edits.map(|it| it.placed.edit.change.markup()).collect()
    }

    fn additions(&self, place: u32) -> Vec<&'a str> {
        self.markups(place, |it| matches!(it, Effect::Add(_)))
    }

    fn add_at(&mut self, place: u32, offset: usize) {
        let additions = self.additions(place);
        if !additions.is_empty() {
            self.copy_to(offset);
            self.insert(&format!("{{maybe}}{}{END}", additions.join(OR)));
        }
    }

    fn sequence(&mut self, sequence: &Sequence) {
        // For each open `{maybe}`, the index after its last node.
        let mut open: Vec<usize> = Vec::new();
        for (index, node) in sequence.nodes.iter().enumerate() {
            self.add_at(node.place, node.span.start);
            self.copy_to(node.span.start);
            for edit in self.edits.iter().filter(|it| it.place == node.place) {
                if let Effect::Omit(count) = edit.effect {
                    self.out += "{maybe}";
                    open.push(index + count);
                }
            }
            self.node(node);
            self.copy_to(node.span.end);
            self.out += &END.repeat(open.extract_if(.., |end| *end == index + 1).count());
        }
        self.add_at(sequence.end_place, sequence.end_offset);
    }

    fn node(&mut self, node: &Node) {
        node.token().into_iter().for_each(|token| self.swap(node, token));
        let Form::Rows { kinds, between, .. } = &node.form else {
            return node.sequences().for_each(|it| self.sequence(it));
        };
        kinds.iter().for_each(|kind| self.sequence(kind));
        for kind in self.additions(between.end_place) {
            self.copy_to(between.end_offset);
            self.insert(OR);
            self.insert(&format!(" {}", kind.trim_ascii()));
        }
    }

    /// Writes the text or the start tags of `node`, if an edit swaps them.
    fn swap(&mut self, node: &Node, own: &Token) {
        let mut new = self.markups(node.place, |it| matches!(it, Effect::Swap(_)));
        let old =
            Vec::from_iter([own].into_iter().chain(&node.others).map(|it| &self.text[it.offset..][..it.len]));
        new.retain(|it| !old.contains(it));
        if new.is_empty() {
            return;
        }
        let last = node.others.last().unwrap_or(own);
        self.at = last.offset + last.len;
        let all = [old, new].concat();
        self.out += &if own.reads == Reads::Text {
            format!("{{either}}{}{END}", all.join(OR))
        } else {
            all.join(ALSO)
        };
    }
}
