//! Matches a text or an attribute's value, and labels its fields.

use std::sync::LazyLock;

use blindnotary_zk::relation::reading::{Field, Label, ReadingError};

use super::kinds::{ByteSet, Inner, Kinds, SPACES};
use super::lexer::Event;
use crate::language::{Hole, Text, ends_itself};
use crate::tokens::{continues_word, is_continuation, starts_word};
use blindnotary_shape::compile::machine::{Out, Pattern};
use blindnotary_shape::compile::{slot, spelling};
use blindnotary_shape::escapes::Escapes;
use blindnotary_shape::language::Shape;

pub struct TextMachine {
    segments: Vec<Segment>,
}

/// A hole, and the constant after it.
struct Segment {
    value: Option<Value>,
    /// Reads the constant, and the hole too unless that is a field.
    rest: Inner,
    /// The state in which `rest` starts.
    start: u16,
    /// Whether `rest` reads a hole, in which a comment may split a word.
    is_free: bool,
}

struct Value {
    field: Field,
    machine: Inner,
    /// Finds the constant's first occurrence, so that the prover can't end the value at a later one.
    search: Option<Inner>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TextState {
    segment: u8,
    phase: Phase,
    last: Last,
    /// The state of the value's machine, or of `rest`.
    state: u16,
    search: u16,
}

impl TextState {
    pub fn is_in_value(self) -> bool {
        self.phase != Phase::Rest
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    BeforeValue,
    Value { is_copied: bool },
    Rest,
}

/// What the last byte of text was, and whether a comment has followed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Last {
    Space,
    Word,
    WordAndComment,
    Other,
    OtherAndComment,
}

/// What one byte of the page does to the values.
pub struct Effect {
    /// Whether the byte is picked, and nothing has given that a meaning yet.
    pub is_picked: bool,
    pub label: Label,
    /// The field whose value the next byte ends.
    pub ending: Option<Field>,
}

impl Effect {
    pub const NONE: Self = Self { is_picked: false, label: Label::None, ending: None };
}

fn anything() -> Pattern {
    Pattern::byte(0..=u8::MAX, Out::Nothing).repeated()
}

/// Any spelling of a constant.
pub fn constant(text: &str, escapes: Escapes) -> Pattern {
    let plain = |c: char| escapes.plain(&c.to_string(), Out::Nothing);
    Pattern::InTurn(
        text.chars().map(|c| plain(c).or(escapes.escaped(c, Out::Nothing, Out::Nothing))).collect(),
    )
}

impl TextMachine {
    pub fn of(shape: &Shape, text: &Text, escapes: Escapes) -> Result<Self, ReadingError> {
        let constant = |text: &str| constant(text, escapes);
        let exact = |value, text| {
            Ok(Segment { value, rest: Inner::of(constant(text), None)?, start: 0, is_free: false })
        };
        let mut segments = vec![exact(None, &text.start)?];
        for (index, (hole, after)) in text.holes.iter().enumerate() {
            let search = || Inner::of(anything().then(constant(after)), None);
            let passed = |pattern: Pattern| {
                let rest = Inner::of(pattern.silent().then(constant(after)), None);
                rest.map(|rest| Segment { value: None, rest, start: 0, is_free: true })
            };
            segments.push(match hole {
                Hole::Any => {
                    let rest = search()?;
                    let start = rest
                        .step(0, b' ', false)
                        .filter(|_| text.shares_space(index))
                        .map_or(0, |step| step.0);
                    Segment { value: None, rest, start, is_free: true }
                }
                Hole::Digits => passed(spelling::digits())?,
                Hole::Word => {
                    let one =
                        shape.in_csv().any_letter(Out::Nothing).or(Pattern::byte(b'0'..=b'9', Out::Nothing));
                    passed(one.clone().then(one.repeated()))?
                }
                Hole::Like(field) => passed(spelling::value(&shape.fields[*field], escapes))?,
                Hole::Skip(field) => passed(spelling::one_of(shape.fields[*field].kind.skip(), escapes))?,
                Hole::Field(index) => {
                    let field = &shape.fields[*index];
                    let machine = Inner::of(spelling::value(field, escapes), Some(slot(*index)))?;
                    let search = (!ends_itself(&field.kind)).then(search).transpose()?;
                    exact(Some(Value { field: slot(*index), machine, search }), after)?
                }
            });
        }
        // The last constant has only one place: the text's end.
        if let Some(Segment { value: Some(value), .. }) = segments.last_mut() {
            value.search = None;
        }
        Ok(Self { segments })
    }

    /// Parts the bytes that the text tells apart, once the `late` ones have come.
    pub fn split(&self, at: TextState, late: &[u8], kinds: &mut Kinds) {
        static WORDS: LazyLock<[ByteSet; 3]> =
            LazyLock::new(|| [starts_word, continues_word, is_continuation].map(ByteSet::such));
        let step = |at, &byte| self.step(at, Event::Late(byte), &mut { Effect::NONE });
        let Some(at) = late.iter().try_fold(at, step) else { return };
        let segment = &self.segments[usize::from(at.segment)];
        let words = match at.last {
            Last::WordAndComment | Last::OtherAndComment => &WORDS[..],
            _ => &WORDS[..usize::from(!segment.is_free)],
        };
        words.iter().chain([&SPACES]).for_each(|&set| kinds.split(set));
        match &segment.value {
            Some(value) if at.is_in_value() => value.machine.split(at.state, false, kinds),
            _ => segment.rest.split(at.state, false, kinds),
        }
        if let Some(Value { search: Some(search), .. }) = &segment.value {
            search.split(at.search, false, kinds);
        }
    }

    pub fn start(&self) -> TextState {
        self.enter(0, Last::Space)
    }

    fn enter(&self, index: u8, last: Last) -> TextState {
        let segment = &self.segments[usize::from(index)];
        let phase = if segment.value.is_some() { Phase::BeforeValue } else { Phase::Rest };
        let last = if last == Last::Space { last } else { Last::Other };
        self.advance(TextState { segment: index, phase, last, state: segment.start, search: 0 })
    }

    fn is_whole(&self, at: TextState) -> bool {
        at.phase == Phase::Rest && self.segments[usize::from(at.segment)].rest.accepts(at.state)
    }

    /// Goes on to the next segment as soon as this one is whole.
    fn advance(&self, at: TextState) -> TextState {
        let next = at.segment + 1;
        if usize::from(next) < self.segments.len() && self.is_whole(at) {
            self.enter(next, at.last)
        } else {
            at
        }
    }

    /// The label of a byte that isn't text, such as a comment's.
    pub fn filler(&self, at: TextState) -> Label {
        match (&self.segments[usize::from(at.segment)].value, at.phase) {
            (Some(value), Phase::Value { is_copied: true }) => Out::FILLER.label(value.field),
            _ => Label::None,
        }
    }

    /// Whether the text may end here.
    pub fn may_end(&self, at: TextState) -> bool {
        self.spaced(at).is_some_and(|at| self.is_whole(at))
    }

    /// The state after a space that the page doesn't have.
    pub fn spaced(&self, at: TextState) -> Option<TextState> {
        self.step(at, Event::Late(b' '), &mut { Effect::NONE })
    }

    pub fn step(&self, at: TextState, event: Event, effect: &mut Effect) -> Option<TextState> {
        let segment = &self.segments[usize::from(at.segment)];
        let byte = match event {
            Event::Text(byte) | Event::Late(byte) if byte.is_ascii_whitespace() => b' ',
            Event::Text(byte) | Event::Late(byte) => byte,
            _ if segment.is_free || at.last == Last::Space => return Some(at),
            _ if matches!(at.last, Last::Word | Last::WordAndComment) => {
                return Some(TextState { last: Last::WordAndComment, ..at });
            }
            _ => return Some(TextState { last: Last::OtherAndComment, ..at }),
        };
        let last = match (at.last, byte) {
            (Last::Space, b' ') => return Some(at),
            (Last::WordAndComment, _) if continues_word(byte) => return None,
            (Last::WordAndComment | Last::OtherAndComment, _) if is_continuation(byte) => return None,
            (_, b' ') => Last::Space,
            _ if starts_word(byte) && !segment.is_free => Last::Word,
            _ => Last::Other,
        };
        let mut next = TextState { last, ..at };
        match &segment.value {
            Some(value) if at.phase != Phase::Rest => {
                let is_at_edge = at.phase == Phase::BeforeValue || effect.is_picked;
                if matches!(event, Event::Late(_)) || byte == b' ' && is_at_edge {
                    return None;
                }
                next = value.step(next, byte, effect)?;
            }
            _ => next.state = segment.rest.step(at.state, byte, false)?.0,
        }
        if let Some(Value { search: Some(search), .. }) = &segment.value {
            next.search = search.step(at.search, byte, false)?.0;
            if search.accepts(next.search) && !self.is_whole(next) {
                return None;
            }
        }
        Some(self.advance(next))
    }
}

impl Value {
    /// A pick marks the value's last byte.
    fn step(&self, at: TextState, byte: u8, effect: &mut Effect) -> Option<TextState> {
        let (state, label) = self.machine.step(at.state, byte, false)?;
        effect.label =
            if let (Label::Copy(field), b' ') = (label, byte) { Label::Write(field, b' ') } else { label };
        if !std::mem::take(&mut effect.is_picked) {
            return Some(TextState {
                phase: Phase::Value { is_copied: effect.label != Label::None },
                state,
                ..at
            });
        }
        self.machine.accepts(state).then_some(())?;
        effect.ending = Some(self.field);
        Some(TextState { phase: Phase::Rest, last: Last::Other, state: 0, ..at })
    }
}
