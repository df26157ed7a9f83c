//! A second reader of a page with a list of all, which refuses what looks like its row where none is expected.
//!
//! The first reader marks each *edge* at which rows start or cease to be expected, and the prover must pick just those
//! here. As a part of the first, this one's states would be copied for each ancestor's depth and each letter of a title.

use std::collections::BTreeSet;

use blindnotary_zk::relation::reading::{Field, Label, ReadingError};

use super::Target;
use super::kinds::{Inner, Kinds, explore, split_letters};
use super::lexer::{Event, Lexer, ends_name};
use super::names::Prefix;
use super::others::{Finder, Search};
use super::row::RowMachine;
use crate::language::{MAX_DOCUMENTS, MAX_STRETCHES, Markup};
use crate::{Dialect, Grammar};
use blindnotary_shape::compile::layout::Rereading;

struct Lookout {
    grammar: Grammar,
    sought: Vec<Sought>,
    finders: Vec<Finder>,
    /// The names of the start tag and the end tag that must balance, if any.
    document: Vec<String>,
}

/// A unit's [likeness](crate::language::Unit::likeness).
struct Sought {
    reader: Inner,
    closers: &'static [&'static str],
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    lexer: Lexer,
    expects_rows: bool,
    /// The open elements that must balance.
    documents: u8,
    /// How much has come of one of their tags' names.
    tag: Prefix,
    /// The rows that may have started, each after the index of what is sought.
    attempts: BTreeSet<(usize, Attempt)>,
    /// Whether this is the start tag of a document.
    opens_document: bool,
    /// For each finder.
    searches: Vec<Search>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Attempt {
    Row(u16),
    /// In the name of the tag after a row that has no end tag.
    Closer(Prefix),
}

/// Adds the lookout of a page with a list of all, and returns the field that needs an empty value at each edge.
pub fn add(target: &mut Target, markup: &Markup) -> Result<Option<Field>, ReadingError> {
    let grammar = markup.grammar();
    let mut sought = Vec::new();
    let mut finders = Vec::new();
    for unit in &markup.units {
        let Some(row) = &unit.likeness else { continue };
        let reader = RowMachine::of(target, grammar, unit, row, false, Vec::new())?.reader()?;
        sought.push(Sought { reader, closers: row.closers });
        finders
            .extend(unit.other_amounts.as_ref().map(|it| Finder::of(target, grammar, unit, it)).transpose()?);
    }
    if sought.is_empty() {
        return Ok(None);
    }
    let (edge, twin) = target.layout.exact_twins(2 * MAX_STRETCHES);
    let document =
        markup.balances_documents().into_iter().flat_map(|name| [name.to_owned(), format!("/{name}")]);
    let lookout = Lookout { grammar, sought, finders, document: document.collect() };
    let reader = explore(
        |state: &State, _, kinds| state.split(&lookout, kinds),
        State {
            lexer: Lexer::Text,
            expects_rows: false,
            documents: 0,
            tag: Prefix::UNKNOWN,
            attempts: BTreeSet::new(),
            opens_document: false,
            searches: vec![Search::default(); lookout.finders.len()],
        },
        |state, byte, is_picked| {
            let next = state.step(&lookout, byte, is_picked)?;
            Some((next, if is_picked { Label::End(twin) } else { Label::None }))
        },
        |state| state.may_end(&lookout).then_some(Label::None),
    )?;
    target.layout.copies.push(Rereading { request: target.request, reader, pairs: vec![(edge, twin)] });
    Ok(Some(edge))
}

impl State {
    fn may_end(&self, lookout: &Lookout) -> bool {
        self.lexer == Lexer::Text
            && self.documents == 0
            && !lookout.finders.iter().zip(&self.searches).any(|(finder, search)| finder.finds(search))
    }

    fn split(&self, Lookout { sought, finders, document, .. }: &Lookout, kinds: &mut Kinds) {
        self.lexer.split(kinds);
        if matches!(self.lexer, Lexer::Open | Lexer::EndOpen | Lexer::Name(_)) {
            split_letters(kinds, document.iter().take(1).flat_map(|name| name.bytes()));
        }
        finders
            .iter()
            .zip(&self.searches)
            .for_each(|(finder, search)| finder.split(search, self.lexer, kinds));
        for &(index, attempt) in &self.attempts {
            match attempt {
                Attempt::Row(state) => sought[index].reader.split(state, false, kinds),
                Attempt::Closer(prefix) => split_letters(kinds, prefix.next(sought[index].closers)),
            }
        }
    }

    fn step(&self, lookout: &Lookout, byte: u8, is_picked: bool) -> Option<Self> {
        let Lookout { grammar, sought, finders, document } = lookout;
        let expects_rows = self.expects_rows != is_picked;
        let Self { mut documents, mut tag, mut opens_document, .. } = *self;
        let lexer = self.lexer.step(*grammar, byte, &mut |event| {
            match event {
                Event::Open { is_end: false } => tag = Prefix::default(),
                Event::Open { is_end: true } => tag = Prefix::default().step(document, b'/'),
                Event::Name(byte) => tag = tag.step(document, byte),
                Event::TagNamed => match std::mem::replace(&mut tag, Prefix::UNKNOWN).whole(document) {
                    Some(0) => opens_document = true,
                    Some(_) => documents = documents.saturating_sub(1),
                    None => {}
                },
                Event::Close { is_empty } => {
                    let stays_open = !is_empty || grammar.dialect == Dialect::Html;
                    documents += u8::from(std::mem::take(&mut opens_document) && stays_open);
                }
                _ => {}
            }
            (documents <= MAX_DOCUMENTS).then_some(())
        })?;
        let searches = finders.iter().zip(&self.searches);
        let searches = searches.map(|(finder, search)| finder.step(search, self.lexer, byte, expects_rows));
        let searches = searches.collect::<Option<_>>()?;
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
        Some(Self { lexer, expects_rows, documents, tag, attempts, opens_document, searches })
    }
}
