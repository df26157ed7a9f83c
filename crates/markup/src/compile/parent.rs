//! A further reader of a page, which lets a row be picked only [directly](crate::parent) in its ancestor.
//!
//! As a part of the first, its count would copy the states of each letter of a title.

use blindnotary_zk::relation::reading::{Field, Label, ReadingError};

use super::Target;
use super::context::{Context, Follower, Outside};
use super::kinds::{Kinds, explore, split_letters};
use super::lexer::{Event, Lexer};
use super::names::Prefix;
use crate::Dialect;
use crate::language::Markup;
use crate::parent::{Passed, Within};
use blindnotary_shape::compile::layout::Rereading;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum State {
    Outside(Outside),
    Inside(Inside),
    /// No later row can be picked.
    Lost,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Inside {
    /// As it was after the ancestor's start tag.
    context: Context,
    within: Within,
    lexer: Lexer,
    /// How much of a tag's name has come.
    name: Prefix,
    is_end: bool,
    /// In a start tag of XML, what holds if it turns out to be empty.
    if_empty: Option<Within>,
}

struct Counter<'a> {
    markup: &'a Markup,
    follower: Follower<'a>,
    /// For each ancestor, the names that matter in it.
    names: Vec<Vec<&'a str>>,
}

/// Adds the reader. Each of `rows` is a field with a value where the first name of such a row ends.
pub fn add(target: &mut Target, markup: &Markup, rows: &[Field]) -> Result<(), ReadingError> {
    if rows.is_empty() {
        return Ok(());
    }
    let ancestors = markup.only_ancestors();
    let names =
        (0..markup.ancestors.len()).map(|it| markup.within(it).map_or(Vec::new(), |it| it.names(markup)));
    let counter =
        Counter { markup, follower: Follower::of(target.shape, &ancestors)?, names: names.collect() };
    let twin = target.layout.twin();
    let reader = explore(
        |state: &State, _, kinds| counter.split(state, kinds),
        counter.follower.start().map_or(State::Lost, State::Outside),
        |&state, byte, is_picked| {
            let is_direct = matches!(state, State::Inside(it) if it.within.is_direct(markup));
            let label = if is_picked { is_direct.then_some(Label::End(twin))? } else { Label::None };
            Some((counter.step(state, byte).unwrap_or(State::Lost), label))
        },
        |_| Some(Label::None),
    )?;
    let pairs = rows.iter().map(|&field| (field, twin)).collect();
    target.layout.copies.push(Rereading { request: target.request, reader, pairs });
    Ok(())
}

impl Counter<'_> {
    fn split(&self, state: &State, kinds: &mut Kinds) {
        match state {
            State::Outside(outside) => self.follower.split(outside, kinds),
            State::Inside(Inside { within, lexer, name, .. }) => {
                lexer.split(kinds);
                let name =
                    if matches!(lexer, Lexer::Open | Lexer::EndOpen) { Prefix::default() } else { *name };
                split_letters(kinds, name.next(&self.names[within.ancestor]));
            }
            State::Lost => {}
        }
    }

    fn step(&self, state: State, byte: u8) -> Option<State> {
        match state {
            State::Outside(outside) => {
                let (outside @ Outside { context, lexer, .. }, _) =
                    self.follower.step(outside, byte, |_, _| false)?;
                let within = self.follower.open(&context).next().and_then(|it| self.markup.within(it));
                let inside = |within| Inside {
                    context,
                    within,
                    lexer,
                    name: Prefix::UNKNOWN,
                    is_end: false,
                    if_empty: None,
                };
                Some(within.map(inside).map_or(State::Outside(outside), State::Inside))
            }
            State::Inside(inside) => self.count(inside, byte),
            State::Lost => None,
        }
    }

    fn count(&self, mut state: Inside, byte: u8) -> Option<State> {
        let names = &self.names[state.within.ancestor];
        let mut has_left = false;
        let lexer = state.lexer.step(self.markup.grammar(), byte, &mut |event| {
            match event {
                Event::Open { is_end } => (state.name, state.is_end) = (Prefix::default(), is_end),
                Event::Name(byte) => state.name = state.name.step(names, byte),
                Event::TagNamed => {
                    let name = std::mem::replace(&mut state.name, Prefix::UNKNOWN);
                    let name = name.whole(names).map_or("", |index| names[index]);
                    let is_end = std::mem::take(&mut state.is_end);
                    state.if_empty = (self.markup.dialect == Dialect::Xml && !is_end).then_some(state.within);
                    match state.within.pass(self.markup, name, is_end) {
                        Passed::Within(within) => state.within = within,
                        Passed::Left => {
                            self.follower.leave(&mut state.context, name)?;
                            has_left = true;
                        }
                        Passed::Lost => return None,
                    }
                }
                Event::Close { is_empty } => {
                    state.within = state.if_empty.take().filter(|_| is_empty).unwrap_or(state.within)
                }
                _ => {}
            }
            Some(())
        })?;
        let mut outside = Outside::new(state.context);
        outside.lexer = lexer;
        Some(if has_left { State::Outside(outside) } else { State::Inside(Inside { lexer, ..state }) })
    }
}
