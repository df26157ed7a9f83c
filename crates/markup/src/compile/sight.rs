//! The second reader of an HTML page, which lets only [shown](crate::sight) bytes be picked.
//!
//! As a part of the first, its states would be copied for each ancestor's depth and each letter of a title.

use std::collections::btree_map::{BTreeMap, Entry};

use blindnotary_zk::relation::reading::{Field, Label, Reader, ReadingError};

use super::kinds::{Kinds, SPACES, explore, split_each, split_letters};
use super::lexer::{Event, Lexer};
use super::names::Prefix;
use crate::sight::{Pending, Said, Sight, Style};
use crate::{Dialect, Grammar};
use blindnotary_shape::Edition;
use blindnotary_shape::compile::layout::{Layout, Rereading};

const GRAMMAR: Grammar = Grammar { dialect: Dialect::Html, edition: Edition::V6 };

const ATTRIBUTES: [&str; 2] = ["hidden", "style"];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    lexer: Lexer,
    sight: Sight,
    pending: Pending,
    at: At,
    said: Said,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Elsewhere,
    TagName { prefix: Prefix, is_end: bool },
    AttributeName(Prefix),
    Style(Style),
}

const START: State = State {
    lexer: Lexer::Text,
    sight: Sight::Shown,
    pending: Pending::Nothing,
    at: At::Elsewhere,
    said: Said::Nothing,
};

const LOST: State = State { sight: Sight::Lost, ..START };

/// Has each request with a watched field read again.
pub fn add(layout: &mut Layout) -> Result<(), ReadingError> {
    if layout.watched.is_empty() {
        return Ok(());
    }
    let twin = layout.twin();
    let mut readers = BTreeMap::new();
    for watched in layout.watched.chunk_by(|one, other| one.0 == other.0) {
        let request = watched[0].0;
        let excuse = layout.excuses.iter().find(|it| it.0 == request).map(|it| it.1);
        let reader = match readers.entry(excuse) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(reader(twin, excuse.map(|it| it.1))?),
        };
        let pairs = watched.iter().map(|&(_, field)| (field, twin)).chain(excuse).collect();
        layout.copies.push(Rereading { request, reader: reader.clone(), pairs });
    }
    Ok(())
}

/// Accepts any page, and gives `twin` an empty value at each pick on a shown byte. One on a hidden `>` is for `excuse`,
/// and keeps that tag from hiding anything.
fn reader(twin: Field, excuse: Option<Field>) -> Result<Reader, ReadingError> {
    let names = Sight::names();
    explore(
        |state: &State, is_picked, kinds| {
            split_each(kinds, (is_picked && excuse.is_some()).then_some(b'>'));
            state.split(&names[state.sight.index()], kinds)
        },
        START,
        |state, byte, is_picked| {
            let next = state.step(&names[state.sight.index()], byte)?;
            if !is_picked {
                return Some((next, Label::None));
            }
            let excused =
                || Some((state.excused(&names[state.sight.index()], next, byte)?, Label::End(excuse?)));
            let ends_hidden_text = (state.sight != Sight::Shown || state.said == Said::Hidden)
                && matches!(state.at, At::TagName { is_end: true, .. });
            next.picked().filter(|_| !ends_hidden_text).map(|next| (next, Label::End(twin))).or_else(excused)
        },
        |_| Some(Label::None),
    )
}

impl State {
    fn split(&self, names: &[String], kinds: &mut Kinds) {
        self.lexer.split(kinds);
        let start = Prefix::default();
        match (self.at, self.lexer) {
            (_, Lexer::Text) => kinds.split(SPACES),
            (_, Lexer::Open) => split_letters(kinds, start.next(names)),
            (_, Lexer::EndOpen) => split_letters(kinds, start.step(names, b'/').next(names)),
            _ if self.lexer.is_after_attribute() => split_letters(kinds, start.next(&ATTRIBUTES)),
            (At::TagName { prefix, .. }, _) => split_letters(kinds, prefix.next(names)),
            (At::AttributeName(prefix), _) => split_letters(kinds, prefix.next(&ATTRIBUTES)),
            (At::Style(style), _) => {
                kinds.split(SPACES);
                split_letters(kinds, style.next());
            }
            (At::Elsewhere, _) => {}
        }
    }

    /// Takes a pick on the last byte, unless that is hidden.
    fn picked(self) -> Option<Self> {
        match self.pending {
            _ if self.sight != Sight::Shown => None,
            Pending::Hides(_) => None,
            Pending::Starts(_) => Some(Self { pending: Pending::Picked, ..self }),
            _ => Some(self),
        }
    }

    /// Takes a pick on a tag's `>`, which leads to `next` without one.
    fn excused(mut self, names: &[String], next: Self, byte: u8) -> Option<Self> {
        (byte == b'>').then_some(())?;
        if let At::TagName { .. } = self.at {
            self.on(names, Event::TagNamed)?;
        }
        Some(if self.sight == Sight::Shown { Self { sight: Sight::Shown, ..next } } else { next })
    }

    /// There is no next state if a tag with a pick turns out to be hidden.
    fn step(mut self, names: &[String], byte: u8) -> Option<Self> {
        let mut hides_pick = false;
        let lexer = self.lexer.step(GRAMMAR, byte, &mut |event| {
            if let Event::Text(byte) | Event::Late(byte) = event
                && !byte.is_ascii_whitespace()
                && !matches!(self.lexer, Lexer::Tag(..))
            {
                self.said = self.said.after_text(self.sight);
            }
            hides_pick |= self.on(names, event).is_none();
            Some(())
        });
        let next = lexer.filter(|_| self.sight != Sight::Lost).map_or(LOST, |lexer| Self { lexer, ..self });
        (!hides_pick).then_some(next)
    }

    fn on(&mut self, names: &[String], event: Event) -> Option<()> {
        let start = Prefix::default();
        // There is no next place once an attribute hides the element.
        let at = match (self.at, event) {
            (_, Event::Open { is_end }) => {
                Some(At::TagName { prefix: if is_end { start.step(names, b'/') } else { start }, is_end })
            }
            (At::TagName { prefix, is_end }, Event::Name(byte)) => {
                Some(At::TagName { prefix: prefix.step(names, byte), is_end })
            }
            (At::TagName { prefix, is_end }, _) => {
                let unknown = if is_end { "/" } else { "" };
                (self.sight, self.pending) =
                    self.sight.named(prefix.whole(names).map_or(unknown, |it| &names[it]));
                if !is_end {
                    self.said = self.said.after_name(self.pending);
                }
                Some(self.between_attributes())
            }
            (_, Event::Close { is_empty }) => {
                let pending = std::mem::replace(&mut self.pending, Pending::Nothing);
                self.sight = self.sight.closed(pending, is_empty);
                self.said = self.said.after_tag(pending, self.sight);
                Some(At::Elsewhere)
            }
            (_, Event::AttributeEnd) => Some(self.between_attributes()),
            (At::AttributeName(prefix), Event::Name(byte)) => {
                Some(At::AttributeName(prefix.step(&ATTRIBUTES, byte)))
            }
            (At::AttributeName(prefix), _) => {
                match prefix.whole(&ATTRIBUTES).map(|index| ATTRIBUTES[index]) {
                    Some("hidden") => None,
                    Some(_) => Some(At::Style(Style::default())),
                    None => Some(At::Elsewhere),
                }
            }
            (At::Style(style), Event::Text(byte)) => style.step(byte).map(At::Style),
            (at, _) => Some(at),
        };
        match (at, self.pending) {
            (None, Pending::Starts(family)) => self.pending = Pending::Hides(family),
            (None, Pending::Picked) => return None,
            _ => {}
        }
        self.at = at.unwrap_or(At::Elsewhere);
        Some(())
    }

    fn between_attributes(&self) -> At {
        if let Pending::Starts(_) | Pending::Picked = self.pending {
            At::AttributeName(Prefix::default())
        } else {
            At::Elsewhere
        }
    }
}
