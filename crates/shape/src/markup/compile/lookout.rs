//! A second reader of a page with a list of all, which refuses what looks like its row where none is expected.
//!
//! The first reader marks each *edge* at which rows start or cease to be expected, and the prover must pick just those
//! here. As a part of the first, this one's states would be copied for each ancestor's depth and each letter of a title.

use std::collections::BTreeSet;

use blindnotary_zk::relation::reading::{Check, Field, Label, ReadingError};

use super::Target;
use super::kinds::{Inner, Kinds, explore, split_letters};
use super::lexer::{Event, Lexer, ends_name};
use super::names::Prefix;
use super::row::RowMachine;
use crate::compile::layout::Rereading;
use crate::markup::Grammar;
use crate::markup::language::{MAX_DOCUMENTS, MAX_STRETCHES, Markup};

const DOCUMENT: [&str; 2] = ["html", "/html"];

/// A unit's [likeness](crate::markup::language::Unit::likeness).
struct Sought {
    reader: Inner,
    closers: &'static [&'static str],
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    lexer: Lexer,
    expects_rows: bool,
    /// The open `html` elements, if they are counted.
    documents: Option<u8>,
    /// How much has come of one of [`DOCUMENT`].
    tag: Prefix,
    /// The rows that may have started, each after the index of what is sought.
    attempts: BTreeSet<(usize, Attempt)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Attempt {
    Row(u16),
    /// In the name of the tag after a row that has no end tag.
    Closer(Prefix),
}

/// Adds the lookout of a page with a list of all, and returns the field that needs an empty value at each edge.
pub fn add(target: &mut Target, markup: &Markup) -> Result<Option<Field>, ReadingError> {
    let mut sought = Vec::new();
    for unit in &markup.units {
        let Some(row) = &unit.likeness else { continue };
        let reader = RowMachine::of(target, markup.grammar(), unit, row, false, None)?.reader()?;
        sought.push(Sought { reader, closers: row.closers });
    }
    if sought.is_empty() {
        return Ok(None);
    }
    let [edge, twin] = [(); 2].map(|()| target.layout.marks(2 * MAX_STRETCHES));
    // Each edge has its twin, and this leaves no room for another.
    target.layout.checks.push(Check::Starts(twin, edge));
    let reader = explore(
        |state: &State, _, kinds| state.split(&sought, kinds),
        State {
            lexer: Lexer::Text,
            expects_rows: false,
            documents: markup.balances_documents().then_some(0),
            tag: Prefix::UNKNOWN,
            attempts: BTreeSet::new(),
        },
        |state, byte, is_picked| {
            let next = state.step(&sought, markup.grammar(), byte, is_picked)?;
            Some((next, if is_picked { Label::End(twin) } else { Label::None }))
        },
        |state| (state.lexer == Lexer::Text && state.documents.unwrap_or(0) == 0).then_some(Label::None),
    )?;
    target.layout.copies.push(Rereading { request: target.request, reader, fields: vec![edge], twin });
    Ok(Some(edge))
}

impl State {
    fn split(&self, sought: &[Sought], kinds: &mut Kinds) {
        self.lexer.split(kinds);
        if matches!(self.lexer, Lexer::Open | Lexer::EndOpen | Lexer::Name(_)) {
            split_letters(kinds, DOCUMENT[0].bytes());
        }
        for &(index, attempt) in &self.attempts {
            match attempt {
                Attempt::Row(state) => sought[index].reader.split(state, false, kinds),
                Attempt::Closer(prefix) => split_letters(kinds, prefix.next(sought[index].closers)),
            }
        }
    }

    fn step(&self, sought: &[Sought], grammar: Grammar, byte: u8, is_picked: bool) -> Option<Self> {
        let expects_rows = self.expects_rows != is_picked;
        let (mut documents, mut tag) = (self.documents, self.tag);
        let lexer = self.lexer.step(grammar, byte, &mut |event| {
            let Some(open) = &mut documents else { return Some(()) };
            match event {
                Event::Open { is_end: false } => tag = Prefix::default(),
                Event::Open { is_end: true } => tag = Prefix::default().step(&DOCUMENT, b'/'),
                Event::Name(byte) => tag = tag.step(&DOCUMENT, byte),
                Event::TagNamed => match std::mem::replace(&mut tag, Prefix::UNKNOWN).whole(&DOCUMENT) {
                    Some(0) => *open += 1,
                    Some(_) => *open = open.saturating_sub(1),
                    None => {}
                },
                _ => {}
            }
            (*open <= MAX_DOCUMENTS).then_some(())
        })?;
        let new = (0..sought.len()).filter(|_| lexer == Lexer::Open).map(|index| (index, Attempt::Row(0)));
        let mut attempts = BTreeSet::new();

        for (index, attempt) in self.attempts.iter().copied().chain(new) {
            let Sought { reader, closers } = &sought[index];
            match attempt {
                Attempt::Row(state) => match reader.step(state, byte, false) {
                    Some((next, _)) if reader.accepts(next) && closers.is_empty() => {
                        expects_rows.then_some(())?
                    }
                    Some((next, _)) => {
                        attempts.insert((index, Attempt::Row(next)));
                        attempts.extend(
                            reader.accepts(next).then_some((index, Attempt::Closer(Prefix::default()))),
                        );
                    }
                    None => {}
                },
                Attempt::Closer(prefix) if ends_name(byte) && prefix.whole(closers).is_some() => {
                    self.expects_rows.then_some(())?
                }
                Attempt::Closer(prefix) => {
                    let next = prefix.step(closers, byte.to_ascii_lowercase());
                    attempts.extend((next != Prefix::UNKNOWN).then_some((index, Attempt::Closer(next))));
                }
            }
        }
        Some(Self { lexer, expects_rows, documents, tag, attempts })
    }
}
