//! Writes edits into an outline, so that the pages which had them need them no more.

use std::collections::BTreeMap;

use super::{Applied, Change, Edit, Effect};
use crate::ShapeError;
use crate::language::{Kind, Shape};
use crate::outline::cut::{ALSO, END, OR};
use crate::outline::tree::{Form, Node, Part, Reads, Role, Sequence, Token};
use crate::outline::write::is_styling;

/// What an author says of an edit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Its text is the bank's, and a page may have it or not.
    Harmless,
    /// Its text is a customer's, and so is any that it swaps. A text slot takes its place.
    Personal,
    /// A row that has it is of a further kind, which has no fields.
    Uncounted,
}

impl Shape {
    /// The lines of the outline of the request with this index, with these edits written in.
    ///
    /// They may break a rule of outlines, as a slot does that lets a page match twice. Parsing them tells the author.
    pub fn folded(
        &self,
        request: usize,
        answers: &BTreeMap<Edit, Answer>,
    ) -> Result<Vec<String>, ShapeError> {
        let shape = self.edited(&answers.keys().cloned().collect())?;
        let outline = shape.outlines().find(|it| it.0 == request);
        let (_, outline) =
            outline.ok_or_else(|| ShapeError::new("/requests", "this request has no outline"))?;
        let mut edits = Vec::from_iter(outline.edits.iter().map(|it| (it, answers[&it.placed.edit])));
        // What was accepted only for rows that don't count must not let them count.
        for (edit, answer) in edits.iter_mut().filter(|it| it.0.bars.is_some() && it.0.row.is_some()) {
            if std::mem::replace(answer, Answer::Uncounted) == Answer::Personal {
                return Err(ShapeError::new(
                    &edit.placed.line,
                    "a slot can't tell a row that doesn't count from one that does",
                ));
            }
        }
        if let Some((edit, _)) =
            edits.iter().find(|(it, answer)| *answer == Answer::Uncounted && it.row.is_none())
        {
            return Err(ShapeError::new(&edit.placed.line, "this edit is in no row that counts"));
        }
        let text = &outline.written.text;
        let mut folder =
            Folder { shape: &shape, text, edits: &edits, needed: None, at: 0, out: String::new() };
        folder.sequence(&outline.written.root);
        folder.copy_to(text.len());
        Ok(folder.out.lines().map(str::to_owned).collect())
    }
}

struct Folder<'a> {
    shape: &'a Shape,
    text: &'a str,
    edits: &'a [(&'a Applied, Answer)],
    /// In the copy of a kind of row, the edit that tells it from the original.
    needed: Option<&'a Applied>,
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

    fn is_needed(&self, edit: &Applied) -> bool {
        self.needed.is_some_and(|it| std::ptr::eq(it, edit))
    }

    /// The edits at `place` that what is being written may have.
    fn edits_at(&self, place: u32) -> Vec<(&'a Applied, Answer)> {
        let row = self.needed.and_then(|it| it.row);
        let belongs = |(edit, answer): &(&Applied, Answer)| *answer != Answer::Uncounted || edit.row == row;
        self.edits.iter().copied().filter(|it| it.0.place == place).filter(belongs).collect()
    }

    /// The markup of each addition at `place`, with whether it is needed.
    fn additions(&self, place: u32) -> Vec<(String, bool)> {
        let markup = |(edit, answer): (&Applied, Answer)| match (&edit.effect, &edit.placed.edit.change) {
            (Effect::Add(added), Change::Add(markup)) if answer == Answer::Personal => {
                Some((impersonal(added, markup), false))
            }
            (_, Change::Add(markup)) => Some((markup.clone(), self.is_needed(edit))),
            _ => None,
        };
        let mut all = Vec::from_iter(self.edits_at(place).into_iter().filter_map(markup));
        all.dedup();
        all
    }

    fn add_at(&mut self, place: u32, offset: usize) {
        let additions = self.additions(place);
        if let Some((markup, _)) = additions.iter().find(|it| it.1) {
            self.copy_to(offset);
            self.insert(markup);
        } else if !additions.is_empty() {
            self.copy_to(offset);
            self.insert(&format!(
                "{{maybe}}{}{END}",
                Vec::from_iter(additions.into_iter().map(|it| it.0)).join(OR)
            ));
        }
    }

    fn sequence(&mut self, sequence: &Sequence) {
        // For each open `{maybe}`, the index after its last node.
        let mut open: Vec<usize> = Vec::new();
        let mut dropped = 0;
        for (index, node) in sequence.nodes.iter().enumerate() {
            self.add_at(node.place, node.span.start);
            self.copy_to(node.span.start);
            for (edit, _) in self.edits_at(node.place) {
                match edit.effect {
                    Effect::Omit(count) if self.is_needed(edit) => dropped = index + count,
                    Effect::Omit(count) => {
                        self.out += "{maybe}";
                        open.push(index + count);
                    }
                    _ => {}
                }
            }
            if index < dropped {
                self.at = node.span.end;
            } else {
                self.node(node);
                self.copy_to(node.span.end);
            }
            self.out += &END.repeat(open.extract_if(.., |end| *end == index + 1).count());
        }
        self.add_at(sequence.end_place, sequence.end_offset);
    }

    fn node(&mut self, node: &Node) {
        node.token().into_iter().for_each(|token| self.swap(node, token));
        let Form::Rows { kinds, between, .. } = &node.form else {
            return node.sequences().for_each(|it| self.sequence(it));
        };
        let barring = Vec::from_iter(self.edits.iter().copied().filter(|it| {
            it.0.place == between.end_place && it.0.bars.is_some() && it.0.placed.is_between_rows
        }));
        let headings = Vec::from_iter(
            Folder { edits: &barring, out: String::new(), ..*self }
                .additions(between.end_place)
                .into_iter()
                .map(|it| it.0),
        );
        let mut more = Vec::from_iter(self.additions(between.end_place).into_iter().map(|it| it.0));
        more.retain(|it| !headings.contains(it));
        for kind in kinds {
            self.sequence(kind);
            let is_own = |(edit, answer): &&(&Applied, Answer)| {
                *answer == Answer::Uncounted && edit.row == Some(kind.end_place)
            };
            more.extend(self.edits.iter().filter(is_own).map(|(edit, _)| self.uncounted(kind, edit)));
        }
        for kind in &more {
            self.copy_to(between.end_offset);
            self.insert(OR);
            self.insert(&format!(" {}", kind.trim_ascii()));
        }
        // No row counts after such an addition, so those rows are a list of their own.
        if let Some((edit, _)) = barring.first() {
            let later =
                kinds.iter().map(|kind| self.uncounted(kind, edit)).chain(more).chain(headings.clone());
            let later = Vec::from_iter(later).join(OR);
            self.copy_to(node.span.end);
            self.out += &format!("{{maybe}}{{either}}{}{END}{{rows}}{later}{END}{END}", headings.join(OR));
        }
    }

    /// A copy of `kind` that has `edit`, and slots for its fields.
    fn uncounted(&self, kind: &Sequence, edit: &'a Applied) -> String {
        let mut copy = Self { needed: Some(edit), at: kind.nodes[0].span.start, out: String::new(), ..*self };
        copy.sequence(kind);
        let mut text = copy.out;
        for field in &self.shape.fields {
            let is_text = matches!(field.kind, Kind::Name | Kind::Text | Kind::Word { .. });
            let slot = if is_text { "{text}".to_owned() } else { format!("{{like {}}}", field.name) };
            text = text.replace(&format!("{{{}}}", field.name), &slot);
        }
        // Only a named list's rows can have words that keep them from being taken.
        if edit.placed.is_between_rows {
            text = without_argument(&text, "{text but ", "{text}");
        }
        without_argument(&text, "{rows ", "{rows}")
    }

    /// Writes the text or the start tags of `node`, if an edit swaps them.
    fn swap(&mut self, node: &Node, own: &Token) {
        let mut all = Vec::from_iter(
            [own].into_iter().chain(&node.others).map(|it| self.text[it.offset..][..it.len].to_owned()),
        );
        let end = node.others.last().map_or(own.offset + own.len, |last| last.offset + last.len);
        for (edit, answer) in self.edits_at(node.place) {
            let (Effect::Swap(new), Change::Swap(markup)) = (&edit.effect, &edit.placed.edit.change) else {
                continue;
            };
            self.at = end;
            // A slot can't take the place of a field.
            let answer =
                if own.reads == Reads::Text && node.holds.counts { Answer::Harmless } else { answer };
            if self.is_needed(edit) || answer == Answer::Personal && own.reads == Reads::Text {
                all = vec![if answer == Answer::Personal { "{text}".to_owned() } else { markup.clone() }];
                break;
            } else if answer == Answer::Personal {
                all[0] = freed(&all[0], own, |part| new.parts.iter().all(|it| it.written != part.written));
                all.push(freed(markup, new, |part| own.parts.iter().all(|it| it.written != part.written)));
            } else {
                all.push(markup.clone());
            }
            all = (0..all.len())
                .filter(|&at| !all[..at].contains(&all[at]))
                .map(|at| all[at].clone())
                .collect();
        }
        if self.at == end {
            let is_choice = own.reads == Reads::Text && all.len() > 1;
            self.out += &if is_choice { format!("{{either}}{}{END}", all.join(OR)) } else { all.join(ALSO) };
        }
    }
}

/// `text` with `plain` for each hole that starts with `start`.
fn without_argument(text: &str, start: &str, plain: &str) -> String {
    let mut pieces = text.split(start);
    let first = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(first, |text, piece| text + plain + piece.split_once('}').map_or("", |it| it.1))
}

/// The `markup` of `added`, with a slot for each text and for each attribute that may be a customer's.
fn impersonal(added: &Sequence, markup: &str) -> String {
    let mut text = markup.to_owned();
    for node in added.descendants().into_iter().rev() {
        let Some(token) = node.token() else { continue };
        let span = node.span.start..node.span.start + token.len;
        let is_open = |part: &Part| !is_styling(&part.name) && part.name != "type";
        let new = if token.reads == Reads::Text {
            "{text}".to_owned()
        } else {
            freed(&markup[span.clone()], token, is_open)
        };
        text.replace_range(span, &new);
    }
    text
}

/// `written`, which is `tag`, with a text slot for the value of each attribute that `is_personal`.
fn freed(written: &str, tag: &Token, is_personal: impl Fn(&Part) -> bool) -> String {
    let is_shown = |part: &&Part| part.roles().all(|role| role != Role::Unshown && !role.is_field());
    let free = |text: String, part: &Part| {
        let Some((name, value)) = part.written.split_once('=') else { return text };
        let quote = value.trim_ascii_start().matches(['"', '\'']).next().unwrap_or_default();
        text.replace(&part.written, &format!("{name}={quote}{{text}}{quote}"))
    };
    tag.parts.iter().filter(is_shown).filter(|part| is_personal(part)).fold(written.to_owned(), free)
}
