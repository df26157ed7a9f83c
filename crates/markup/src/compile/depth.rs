//! A further reader of a page, which tells the [depth](crate::depth) of each picked row.
//!
//! As a part of the first, its count would copy the states of each ancestor and each letter of a title.

use blindnotary_zk::relation::reading::{Field, Label, ReadingError};

use super::Target;
use super::kinds::{Kinds, explore, split_letters};
use super::lexer::{Event, Lexer};
use super::names::Prefix;
use crate::depth::{DEPTHS, GROUPS};
use crate::{Dialect, Grammar};
use blindnotary_shape::compile::layout::Rereading;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    lexer: Lexer,
    depth: u8,
    /// How much of a tag's name has come.
    name: Prefix,
    is_end: bool,
}

/// Adds the reader. Each of `rows` is a depth, and a field with a value where the first name of such a row ends.
pub fn add(target: &mut Target, grammar: Grammar, rows: &[(u8, Field)]) -> Result<(), ReadingError> {
    if rows.is_empty() {
        return Ok(());
    }
    let mut twins = [None; DEPTHS as usize];
    let mut pairs = Vec::new();
    for &(depth, field) in rows {
        let twin = twins[usize::from(depth % DEPTHS)].get_or_insert_with(|| target.layout.twin());
        pairs.push((field, *twin));
    }
    // There is no state after what the grammar lacks, which may follow a page's last tag.
    let reader = explore(
        |state: &Option<State>, _, kinds| state.iter().for_each(|state| state.split(kinds)),
        Some(State { lexer: Lexer::Text, depth: 0, name: Prefix::UNKNOWN, is_end: false }),
        |&state, byte, is_picked| {
            let label = if is_picked { Label::End(twins[usize::from(state?.depth)]?) } else { Label::None };
            Some((state.and_then(|state| state.step(grammar, byte)), label))
        },
        |_| Some(Label::None),
    )?;
    target.layout.copies.push(Rereading { request: target.request, reader, pairs });
    Ok(())
}

impl State {
    fn split(&self, kinds: &mut Kinds) {
        self.lexer.split(kinds);
        let name =
            if matches!(self.lexer, Lexer::Open | Lexer::EndOpen) { Prefix::default() } else { self.name };
        split_letters(kinds, name.next(&GROUPS));
    }

    fn step(mut self, grammar: Grammar, byte: u8) -> Option<Self> {
        let is_xml = grammar.dialect == Dialect::Xml;
        let lexer = self.lexer.step(grammar, byte, &mut |event| {
            self.on(event, is_xml);
            Some(())
        })?;
        Some(Self { lexer, ..self })
    }

    fn on(&mut self, event: Event, is_xml: bool) {
        let [deeper, higher] = [1, DEPTHS - 1].map(|step| (self.depth + step) % DEPTHS);
        match event {
            Event::Open { is_end } => {
                self.is_end = is_end;
                self.name = if is_xml { Prefix::UNKNOWN } else { Prefix::default() };
            }
            Event::Name(byte) => self.name = self.name.step(&GROUPS, byte),
            Event::TagNamed => {
                let name = std::mem::replace(&mut self.name, Prefix::UNKNOWN);
                if is_xml || name.whole(&GROUPS).is_some() {
                    self.depth = if self.is_end { higher } else { deeper };
                }
            }
            Event::Close { is_empty } => {
                let is_end = std::mem::take(&mut self.is_end);
                if is_xml && is_empty && !is_end {
                    self.depth = higher;
                }
            }
            _ => {}
        }
    }
}
