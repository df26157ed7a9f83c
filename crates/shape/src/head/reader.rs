//! The reader of a head. It copies every public header into one field, so none can be left out.

use blindnotary_zk::relation::reading::{Field, Label, Reader, ReadingError};

use super::*;
use crate::compile::machine::{Machine, Out, Pattern, kinds};
use crate::compile::{slot, spelling};

/// The values that a head with these public headers gives, if there is such a head. All but the version start
/// with their name's index, so a version also shows where the next head starts.
pub fn public_values(headers: &[Header]) -> Option<Vec<Vec<u8>>> {
    let value = |header: &Header| {
        let index = (1..PUBLIC.len()).find(|&index| PUBLIC[index] == header.name)?;
        let is_valid = header.value.len() <= MAX_PUBLIC_LEN && header.value.bytes().all(is_in_public_value);
        is_valid.then(|| [&[index as u8], header.value.as_bytes()].concat())
    };
    let (Header { name, value: version }, others) = headers.split_first()?;
    let is_valid = name == PUBLIC[0] && VERSIONS.contains(&version.as_str()) && headers.len() <= MAX_PUBLIC;
    [is_valid.then(|| version.clone().into_bytes())].into_iter().chain(others.iter().map(value)).collect()
}

/// What reads the rest of a line.
struct Rest {
    machine: Machine,
    field: Option<Field>,
    /// The label of the colon before it.
    colon: Label,
    /// Its bit in [`State::seen`], if the head needs it.
    bit: u8,
}

struct Lines {
    /// Accepts what precedes a colon, with its index in `rests`.
    names: Machine,
    rests: Vec<Rest>,
    /// Reads any interim responses, and the final one up to its status.
    start: Machine,
    public: Field,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    at: At,
    seen: u8,
    /// Whether the last byte was a CR, which ended its line.
    awaits_feed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Start(u16),
    /// Only a free line may be folded.
    LineStart {
        may_fold: bool,
    },
    Name(u16),
    /// In the blanks before a value that isn't public.
    Blanks(usize),
    Rest(usize, u16),
    Free,
    End,
}

impl Head {
    /// `public` is the field for the public headers.
    pub fn reader(&self, shape: &Shape, public: Field) -> Result<Reader, ReadingError> {
        let mut names = Vec::new();
        let mut rests = Vec::new();
        for (index, rule) in self.rules.iter().enumerate() {
            let (value, field) = match &rule.expects {
                Expects::Type(parts) => (type_with(parts).then(blanks()), None),
                Expects::OneOf(words) => (spelling::one_of(words, Escapes::None).then(blanks()), None),
                Expects::Field(field) => {
                    (spelling::value(&shape.fields[*field], Escapes::None), Some(slot(*field)))
                }
            };
            names.push(in_any_case(&rule.name));
            let bit = u8::from(rule.is_needed) << index;
            rests.push(Rest { machine: Machine::of(value)?, field, colon: Label::None, bit });
        }
        let copy = Machine::of(Pattern::such(is_in_public_value, Out::Copy).repeated())?;
        for (index, name) in (0..).zip(PUBLIC).skip(1) {
            let of_cdn = Pattern::such(is_in_name, Out::Nothing).repeated().then(in_any_case(CDN_SUFFIX));
            names.push(if name.ends_with(CDN_SUFFIX) { of_cdn } else { in_any_case(name) });
            let colon = Label::Write(public, index);
            rests.push(Rest { machine: copy.clone(), field: Some(public), colon, bit: 0 });
        }
        let names: Vec<Pattern> = names.into_iter().map(|name| name.then(blanks())).collect();
        let start = Machine::of(start(self.status))?;
        let lines = Lines { names: Machine::choosing(&names)?, rests, start, public };

        let machines = lines.rests.iter().map(|rest| &rest.machine).chain([&lines.names, &lines.start]);
        let kinds = kinds(machines, |byte| if b"\r\n \t:".contains(&byte) { byte } else { 0 });
        let needed: u8 = lines.rests.iter().map(|rest| rest.bit).sum();
        Reader::explore(
            |byte| kinds[usize::from(byte)],
            State { at: At::Start(0), seen: 0, awaits_feed: false },
            |&state, byte, picked| if picked { None } else { lines.step(state, byte) },
            |&state| {
                (state == State { at: At::End, seen: needed, awaits_feed: false }).then_some(Label::None)
            },
        )
    }
}

impl Lines {
    fn step(&self, state: State, byte: u8) -> Option<(State, Label)> {
        if state.awaits_feed {
            return (byte == b'\n').then_some((State { awaits_feed: false, ..state }, Label::None));
        }
        let to = |at: At, label: Label| Some((State { at, awaits_feed: byte == b'\r', ..state }, label));
        let from = |at: At| self.step(State { at, ..state }, byte);
        match (state.at, byte) {
            (At::Start(at), b' ' | b'\r' | b'\n') if self.start.accepts(at).is_some() => {
                Some((from(At::Free)?.0, Label::End(self.public)))
            }
            (At::Start(at), _) => {
                let (at, out) = self.start.step(at, byte)?;
                Some((State { at: At::Start(at), ..state }, out.label(self.public)))
            }
            (At::End, _) | (At::LineStart { may_fold: false }, b' ' | b'\t') => None,
            (At::LineStart { .. }, b'\r' | b'\n') => to(At::End, Label::None),
            (At::LineStart { .. }, _) => from(At::Name(0)),
            (At::Name(_) | At::Free, b'\r' | b'\n') => to(At::LineStart { may_fold: true }, Label::None),
            (At::Free, _) => to(At::Free, Label::None),
            (At::Name(at), b':') if self.names.accepts(at).is_some() => {
                let index = self.names.accepts(at)?;
                let rest = &self.rests[index];
                let at = if rest.colon == Label::None { At::Blanks(index) } else { At::Rest(index, 0) };
                // A field's header can't come twice, since the field has room for one value from each page.
                Some((State { at, seen: state.seen | rest.bit, ..state }, rest.colon))
            }
            (At::Name(at), _) => {
                to(self.names.step(at, byte).map_or(At::Free, |it| At::Name(it.0)), Label::None)
            }
            (At::Blanks(_), b' ' | b'\t') => to(state.at, Label::None),
            (At::Blanks(index), _) => from(At::Rest(index, 0)),
            (At::Rest(index, at), b'\r' | b'\n') => {
                let rest = &self.rests[index];
                rest.machine.accepts(at)?;
                to(At::LineStart { may_fold: false }, rest.field.map_or(Label::None, Label::End))
            }
            (At::Rest(index, at), _) => {
                let rest = &self.rests[index];
                let (at, out) = rest.machine.step(at, byte)?;
                to(At::Rest(index, at), rest.field.map_or(Label::None, |field| out.label(field)))
            }
        }
    }
}

/// Only its status shows that a response is the final one, so the three digits write the version.
fn start(status: usize) -> Pattern {
    let text = |text: &str| Pattern::bytes(text, Out::Nothing);
    let in_line = || Pattern::such(|byte| !b"\r\n".contains(&byte), Out::Nothing);
    let line_end = || text("\r").optional().then(text("\n"));
    let interim = Pattern::InTurn(vec![
        text("HTTP/1.0 ").or(text("HTTP/1.1 ")),
        Pattern::Either((100..200).filter(|&it| it != 101).map(|it: u8| text(&it.to_string())).collect()),
        text(" ").then(in_line().repeated()).optional().then(line_end()),
        in_line().then(in_line().repeated()).then(line_end()).repeated(),
        line_end(),
    ]);
    let last = VERSIONS.map(|version| {
        let digits = status.to_string().into_bytes().into_iter().zip(version.bytes());
        let digits = digits.map(|(digit, written)| Pattern::byte([digit], Out::Write(written)));
        text(&format!("HTTP/{version} ")).then(Pattern::InTurn(digits.collect()))
    });
    interim.repeated().then(Pattern::Either(last.into()))
}

/// The values whose [`media_type`] has these parts.
fn type_with(parts: &[String]) -> Pattern {
    let part = |part: &str| match part.split_once('=') {
        Some((name, value)) => in_any_case(part).or(in_any_case(&format!("{name}=\"{value}\""))),
        None => in_any_case(part),
    };
    let semicolon = || blanks().then(in_any_case(";")).then(blanks());
    let ignored = || semicolon().then(Pattern::Either(UTF8.map(part).into()).optional()).repeated();
    let parts = parts.iter().map(|it| part(it).then(ignored()));
    parts.reduce(|before, part| before.then(semicolon()).then(part)).expect("a type has a first part")
}

fn blanks() -> Pattern {
    Pattern::byte(*b" \t", Out::Nothing).repeated()
}

fn in_any_case(text: &str) -> Pattern {
    let byte = |byte: u8| Pattern::byte([byte, byte.to_ascii_uppercase()], Out::Nothing);
    Pattern::InTurn(text.bytes().map(byte).collect())
}
