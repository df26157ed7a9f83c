//! The reader of one row, from its `<` on. A page's reader has a copy of it for each context that it can
//! stand in, so it is built and minimised apart.

use blindnotary_zk::relation::reading::{Field, Label, ReadingError};

use super::Target;
use super::kinds::{ByteSet, Inner, Kinds, SPACES, explore, split_each, split_letters};
use super::lexer::{Event, Lexer};
use super::names::Prefix;
use super::script::{InScript, ScriptMachine};
use super::text::{Effect, TextMachine, TextState};
use crate::language::{Classes, Content, Held, MAX_REMEMBERED_CLASSES, Part, Row, Unit};
use crate::{Grammar, INLINE};

pub struct RowMachine<'a> {
    grammar: Grammar,
    row: &'a Row,
    parts: Vec<PartMachine<'a>>,
    /// Whether each of the row's first bytes must be picked.
    opening: Vec<bool>,
    /// Each gets an empty value for the row, on the first free bytes after its first name.
    marks: Vec<Field>,
}

struct PartMachine<'a> {
    part: &'a Part,
    /// The names of the held attributes, and then of the free ones unless all others are.
    names: Vec<&'a str>,
    values: Vec<ValueMachine<'a>>,
    /// A bit for each attribute that must be there.
    needed: u16,
    content: ContentMachine<'a>,
}

enum ValueMachine<'a> {
    Refused,
    Text(TextMachine),
    /// With all allowed classes, the needed ones first.
    Classes(&'a Classes, Vec<&'a str>),
}

enum ContentMachine<'a> {
    Text(TextMachine),
    Raw,
    /// With the name of the next part, and then those of the free tags.
    Inline(Vec<&'a str>),
    Script(ScriptMachine<'a>),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    lexer: Lexer,
    /// How many of the opening bytes have been read.
    opened: u8,
    part: u8,
    at: At,
    /// The needed attributes that this tag has had.
    seen: u16,
    ending: Option<Field>,
    /// How many of the marks are due.
    owed: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Start,
    /// After this many bytes of the tag's name.
    Name(u8),
    /// Before or in an attribute's name.
    Attribute(Prefix),
    Free,
    Value(u8, TextState),
    /// With a bit for each needed class that was seen, or their number.
    Class(u8, Prefix, u8),
    /// In an end tag, after its name.
    Closing,
    Text(TextState),
    Raw,
    /// Among free tags, but not in a tag's name.
    Inline,
    /// In the name of a free tag or of the next part, which may be an end tag.
    InlineName {
        is_end: bool,
        name: Prefix,
    },
    Script(InScript),
    End,
}

impl<'a> RowMachine<'a> {
    pub fn of(
        target: &mut Target,
        grammar: Grammar,
        unit: &'a Unit,
        row: &'a Row,
        is_taken: bool,
        marks: Vec<Field>,
    ) -> Result<Self, ReadingError> {
        let mut parts = Vec::new();
        for (index, part) in row.parts.iter().enumerate() {
            parts.push(PartMachine::of(target, unit, part, row.parts.get(index + 1))?);
        }
        // After `<b>`, the fourth byte may be a value's last.
        let len = if row.name().len() == 1 { 3 } else { 4 };
        let opening =
            (0..len).map(|offset| is_taken && unit.opening_picks().any(|it| it == offset)).collect();
        Ok(Self { grammar, row, parts, opening, marks })
    }

    /// The reader accepts the row up to its last `>`. If the row's end tag is left out, it accepts it up to
    /// the `<` after its last text.
    pub fn reader(&self) -> Result<Inner, ReadingError> {
        let reader = explore(
            |state, is_picked, kinds| self.split(state, is_picked, kinds),
            State { lexer: Lexer::Text, opened: 0, part: 0, at: At::Start, seen: 0, ending: None, owed: 0 },
            |&state, byte, is_picked| self.step(state, byte, is_picked),
            |state| {
                let is_before_closer =
                    state.lexer == Lexer::Open && self.is_last(state) && self.text_may_end(state);
                (state.owed == 0 && (state.at == At::End || is_before_closer)).then_some(Label::None)
            },
        );
        Inner::new(reader?)
    }

    fn split(&self, state: &State, is_picked: bool, kinds: &mut Kinds) {
        let (machine, text) = (self.part(state), self.text(state));
        let may_be_picked = usize::from(state.opened) < self.opening.len()
            || matches!(state.at, At::Script(_))
            || text.is_some_and(|(_, at)| at.is_in_value()) && state.lexer.before_text().is_some();
        if is_picked && !may_be_picked {
            return kinds.keep(ByteSet::default());
        }
        state.lexer.split(kinds);
        if let Some(((text, at), late)) = text.zip(state.lexer.before_text()) {
            text.split(at, late, kinds);
        }
        if state.lexer.is_after_attribute() {
            split_letters(kinds, Prefix::default().next(&machine.names));
        }
        let letter = |part: u8, index: u8| {
            self.row.parts.get(usize::from(part))?.name.as_bytes().get(usize::from(index)).copied()
        };
        match state.at {
            At::Start => split_letters(kinds, letter(0, 0)),
            At::Text(_) if matches!(state.lexer, Lexer::Open | Lexer::EndOpen) => {
                split_letters(kinds, letter(state.part + 1, 0))
            }
            At::Inline if matches!(state.lexer, Lexer::Open | Lexer::EndOpen) => {
                split_letters(kinds, Prefix::default().next(machine.later_tags()))
            }
            At::InlineName { name, .. } => split_letters(kinds, name.next(machine.later_tags())),
            At::Name(len) => split_letters(kinds, letter(state.part, len)),
            At::Attribute(prefix) => split_letters(kinds, prefix.next(&machine.names)),
            At::Class(index, prefix, _) => {
                let ValueMachine::Classes(_, allowed) = &machine.values[usize::from(index)] else { return };
                kinds.split(SPACES);
                split_each(kinds, prefix.next(allowed));
            }
            At::Script(at) => {
                let ContentMachine::Script(script) = &machine.content else { return };
                script.split(at, kinds)
            }
            _ => {}
        }
    }

    fn part(&self, state: &State) -> &PartMachine<'a> {
        &self.parts[usize::from(state.part)]
    }

    fn is_last(&self, state: &State) -> bool {
        usize::from(state.part) + 1 == self.parts.len()
    }

    /// The text or the value that is being read.
    fn text(&self, state: &State) -> Option<(&TextMachine, TextState)> {
        let part = self.part(state);
        match (state.at, &part.content) {
            (At::Text(at), ContentMachine::Text(text)) => Some((text, at)),
            (At::Value(index, at), _) => {
                let ValueMachine::Text(text) = &part.values[usize::from(index)] else { return None };
                Some((text, at))
            }
            _ => None,
        }
    }

    fn text_may_end(&self, state: &State) -> bool {
        self.text(state).is_some_and(|(text, at)| text.may_end(at))
    }

    fn step(&self, mut state: State, byte: u8, mut is_picked: bool) -> Option<(State, Label)> {
        if let Some(&must_be_picked) = self.opening.get(usize::from(state.opened)) {
            state.opened += 1;
            (std::mem::take(&mut is_picked) == must_be_picked).then_some(())?;
        }
        let text = self.text(&state);
        if state.at == At::End {
            return None;
        }
        let filler = text.map_or(Label::None, |(text, at)| text.filler(at));
        let mut effect = Effect { is_picked, label: state.ending.map_or(filler, Label::End), ending: None };
        state.lexer =
            state.lexer.step(self.grammar, byte, &mut |event| self.on(&mut state, event, &mut effect))?;
        state.ending = effect.ending;
        if state.owed > 0 && effect.label == Label::None {
            state.owed -= 1;
            effect.label = Label::End(self.marks[usize::from(state.owed)]);
        }
        // The page's reader takes over at a closer, and a script's value ends before its end tag starts.
        let is_beyond = match state.at {
            At::Script(at) => !at.allows(state.lexer),
            At::Start => false,
            _ => state.lexer == Lexer::EndOpen && self.is_last(&state),
        };
        (!effect.is_picked && !is_beyond).then_some((state, effect.label))
    }

    fn on(&self, state: &mut State, event: Event, effect: &mut Effect) -> Option<()> {
        let machine = self.part(state);
        let name = machine.part.name.as_bytes();
        state.at = match (state.at, event) {
            (At::Start, Event::Open { is_end }) if is_end == machine.part.is_end => At::Name(0),
            (At::Text(_), Event::Open { is_end }) => {
                self.text_may_end(state).then_some(())?;
                state.part += 1;
                self.parts.get(usize::from(state.part)).filter(|next| next.part.is_end == is_end)?;
                At::Name(0)
            }
            (At::Text(at), _) => At::Text(self.text(state)?.0.step(at, event, effect)?),
            (At::Name(len), Event::Name(byte)) if name.get(usize::from(len)) == Some(&byte) => {
                At::Name(len + 1)
            }
            (At::Name(len), Event::TagNamed) if usize::from(len) == name.len() => {
                if state.part == 0 {
                    state.owed = self.marks.len() as u8;
                }
                if machine.part.is_end { At::Closing } else { At::Attribute(Prefix::default()) }
            }
            (At::Attribute(_) | At::Closing, Event::Close { is_empty }) => {
                return self.close(state, is_empty);
            }
            (At::Attribute(_) | At::Free | At::Value(..) | At::Class(..), _) => {
                machine.on(state, event, effect)?
            }
            (At::Inline, Event::Open { is_end }) => At::InlineName { is_end, name: Prefix::default() },
            (At::InlineName { is_end, name }, Event::Name(byte)) => {
                At::InlineName { is_end, name: name.step(machine.later_tags(), byte) }
            }
            (At::InlineName { is_end, name }, Event::TagNamed) => match name.whole(machine.later_tags())? {
                0 => {
                    state.part += 1;
                    (self.part(state).part.is_end == is_end).then_some(())?;
                    if is_end { At::Closing } else { At::Attribute(Prefix::default()) }
                }
                _ => At::Inline,
            },
            (At::Raw, Event::RawEnd) => self.end_raw(state),
            (At::Closing | At::Raw | At::Inline, _) => state.at,
            (At::Script(at), _) => {
                let ContentMachine::Script(script) = &machine.content else { return None };
                match event {
                    Event::Raw(byte) => At::Script(script.step(at, byte, effect)?),
                    _ => at.may_end().then(|| self.end_raw(state))?,
                }
            }
            _ => return None,
        };
        Some(())
    }

    fn end_raw(&self, state: &mut State) -> At {
        state.part += 1;
        At::Closing
    }

    fn close(&self, state: &mut State, is_empty: bool) -> Option<()> {
        let PartMachine { part, needed, content, .. } = self.part(state);
        (std::mem::take(&mut state.seen) == *needed).then_some(())?;
        state.at = match content {
            _ if self.is_last(state) && self.row.closers.is_empty() => At::End,
            ContentMachine::Text(text) => At::Text(text.start()),
            ContentMachine::Raw => At::Raw,
            ContentMachine::Inline(_) => At::Inline,
            ContentMachine::Script(script) => At::Script(script.start()),
        };
        let is_lone_tag = state.at == At::End && self.grammar.is_strict();
        if !is_empty || is_lone_tag || part.is_end || self.grammar.dialect.is_void(&part.name) {
            return Some(());
        }
        // `<a/>` is `<a></a>`.
        (state.at == At::Raw || self.text_may_end(state)).then_some(())?;
        state.part += 1;
        self.row.parts.get(usize::from(state.part)).filter(|next| next.is_end && next.name == part.name)?;
        self.close(state, false)
    }
}

impl<'a> PartMachine<'a> {
    fn of(
        target: &mut Target,
        unit: &'a Unit,
        part: &'a Part,
        next: Option<&'a Part>,
    ) -> Result<Self, ReadingError> {
        let shape = target.shape;
        let text = |text: &_| TextMachine::of(shape, text, shape.in_markup());
        let blank = Default::default();
        let mut values = Vec::new();
        let mut needed = 0;
        for (index, (_, held)) in part.attributes.iter().enumerate() {
            needed |= u16::from(held.is_needed()) << index;
            values.push(match held {
                Held::Absent => ValueMachine::Refused,
                Held::Blank => ValueMachine::Text(text(&blank)?),
                Held::Value(value) => ValueMachine::Text(text(value)?),
                Held::Classes(classes) => {
                    let allowed = classes.needed.iter().chain(&classes.optional).chain(&unit.ignored);
                    let allowed: Vec<&str> = allowed.map(String::as_str).collect();

                    ValueMachine::Classes(classes, allowed)
                }
            });
        }
        let mut names: Vec<&str> = part.attributes.iter().map(|(name, _)| name.as_str()).collect();
        if let Some(free) = &part.free_attributes {
            names.extend(free.iter().map(String::as_str));
            names.extend(unit.ignored.iter().filter_map(|name| name.strip_suffix('=')));
        }

        let content = match &part.content {
            Content::Text(content) => ContentMachine::Text(text(content)?),
            Content::Raw => ContentMachine::Raw,
            Content::Inline => {
                ContentMachine::Inline(next.map(|it| &*it.name).into_iter().chain(INLINE).collect())
            }
            Content::Script(script) => ContentMachine::Script(ScriptMachine::of(target, script)?),
        };
        Ok(Self { part, names, values, needed, content })
    }

    /// The names that the next tag may have, if the content has free tags.
    fn later_tags(&self) -> &[&'a str] {
        if let ContentMachine::Inline(names) = &self.content { names } else { &[] }
    }

    /// Reads the tag's attributes.
    fn on(&self, state: &mut State, event: Event, effect: &mut Effect) -> Option<At> {
        let between = At::Attribute(Prefix::default());
        let unheld = if matches!(event, Event::AttributeEnd) { between } else { At::Free };
        let value = |index: u8| &self.values[usize::from(index)];
        Some(match (state.at, event) {
            (At::Attribute(prefix), Event::Name(byte)) => At::Attribute(prefix.step(&self.names, byte)),
            (At::Attribute(prefix), _) => {
                let listed = prefix.whole(&self.names);
                let Some(index) = listed.filter(|&index| index < self.values.len()) else {
                    return (listed.is_some() || self.part.free_attributes.is_none()).then_some(At::Free);
                };
                (state.seen >> index & 1 == 0).then_some(())?;
                state.seen |= 1 << index & self.needed;
                match &self.values[index] {
                    ValueMachine::Refused => return None,
                    ValueMachine::Text(text) => At::Value(index as u8, text.start()),
                    ValueMachine::Classes(..) => At::Class(index as u8, Prefix::default(), 0),
                }
            }
            (At::Value(index, at), _) => {
                let ValueMachine::Text(text) = value(index) else { return Some(unheld) };
                match event {
                    Event::AttributeEnd => text.may_end(at).then_some(between)?,
                    _ => At::Value(index, text.step(at, event, effect)?),
                }
            }
            (At::Class(index, prefix, seen), _) => {
                let ValueMachine::Classes(classes, allowed) = value(index) else { return Some(unheld) };
                let after_class = || after_class(classes, allowed, prefix, seen);
                match event {
                    Event::Text(byte) if byte.is_ascii_whitespace() => {
                        At::Class(index, Prefix::default(), after_class()?.0)
                    }
                    Event::Text(byte) => At::Class(index, prefix.step(allowed, byte), seen),
                    _ => after_class()?.1.then_some(between)?,
                }
            }
            _ => unheld,
        })
    }
}

/// What has been seen once a class ends, and whether that is all that is needed.
fn after_class(classes: &Classes, allowed: &[&str], class: Prefix, seen: u8) -> Option<(u8, bool)> {
    let needed = classes.needed.len();
    let is_ordered = needed > MAX_REMEMBERED_CLASSES;
    let all = if is_ordered { needed as u8 } else { (1 << needed) - 1 };
    let seen = match class.whole(allowed) {
        Some(index) if index < needed && is_ordered => seen + u8::from(index == usize::from(seen)),
        Some(index) if index < needed => seen | 1 << index,
        None if class != Prefix::default() && !classes.is_open => return None,
        _ => seen,
    };
    Some((seen, seen == all))
}
