//! The lexer of a `{skip}`: any content of an element, through that element's end tag.
//!
//! A reader has no stack, so this takes less than the [cutter](super::cut) does. It counts only elements of its own
//! name, and follows one *island* at a time: an element whose content must be tame.

use super::cut::context::{CODE, Context, special_names};
use super::cut::lexers::{Cdata, Comment, InTag, Lexer, Raw, Step, ends_name};
use super::table::Table;

/// Each island, with the elements of raw or plain text that it may hold. The first stands for no island.
const ISLANDS: [(&str, &[&str]); 5] = [
    ("", &["iframe", "script", "style", "textarea", "title"]),
    ("noscript", &["iframe", "style"]),
    ("select", &[]),
    ("svg", &["desc", "style", "title"]),
    ("template", &[]),
];

/// The table for the content of `name`, which stands in `context`, unless no reader could follow that. Unless it
/// `takes_digits`, no text in it has one.
pub fn table(name: &str, context: Context, takes_digits: bool) -> Option<Table> {
    name.is_ascii().then_some(())?;
    let mut names = vec![name];
    let mut island = 0;
    if !context.is_xml() {
        island = ISLANDS.iter().position(|it| it.0 == name).unwrap_or(0);
        if context.is_tame || island == 0 && special_names().any(|it| it == name) {
            return None;
        }
        special_names().chain(["desc", "foreignobject"]).for_each(|it| names.push(it));
    }
    let rules = Rules { names, context, takes_digits, deepest: if name == "div" { 8 } else { 3 } };
    let start = State { depth: 0, island: island as u8, at: At::Text };
    Some(Table::silent(start, |state, byte| rules.step(state, byte), |state| state.at == At::Done))
}

struct Rules<'a> {
    /// Those that must be told from others. The first is the skipped element's.
    names: Vec<&'a str>,
    context: Context,
    takes_digits: bool,
    /// How many elements of that name may be open inside it.
    deepest: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct State {
    depth: u8,
    /// An index into [`ISLANDS`].
    island: u8,
    at: At,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    Text,
    /// After this many bytes of `<![CDATA[`.
    Opening(u8),
    /// After `<!-`.
    Dash,
    Comment(Comment),
    Cdata(Cdata),
    /// After `len` bytes of the name with the index `name`.
    Name {
        is_end: bool,
        name: u8,
        len: u8,
    },
    Tag(InTag, Then),
    Raw(Raw),
    Done,
}

/// What the end of a tag does.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Then {
    Nothing,
    Deeper,
    Shallower,
    Island(u8),
    Raw(Raw),
}

impl Rules<'_> {
    fn step(&self, state: State, byte: u8) -> Option<State> {
        let is_xml = self.context.is_xml();
        let within = |step: Step<At>| if let Step::To(at) = step { at } else { At::Text };
        let at = match (state.at, byte) {
            (At::Text, b'<') => At::Opening(1),
            (At::Text | At::Cdata(_), b'0'..=b'9') if !self.takes_digits => return None,
            (At::Text, _) => At::Text,
            (At::Opening(1), b'!') => At::Opening(2),
            (At::Opening(1), b'/') => At::Name { is_end: true, name: 0, len: 0 },
            (At::Opening(1), _) if self.context.starts_name(byte) => self.name(state, false, b"", byte)?,
            (At::Opening(1), b' ') if !is_xml => At::Text,
            (At::Opening(2), b'-') => At::Dash,
            (At::Opening(8), b'[') => At::Cdata(Cdata(0)),
            (At::Opening(len), _) if is_xml && Cdata::OPEN[usize::from(len)] == byte => At::Opening(len + 1),
            (At::Dash, b'-') => At::Comment(Comment::new(is_xml, state.island > 0)),
            (At::Opening(_) | At::Dash | At::Done, _) => return None,
            (At::Comment(comment), _) => within(comment.step(byte)?.map(At::Comment)),
            (At::Cdata(cdata), _) => within(cdata.step(byte)?.map(At::Cdata)),
            (At::Raw(raw), _) => within(raw.step(byte)?.map(At::Raw)),
            (At::Name { len: 0, .. }, _) if !self.context.starts_name(byte) => return None,
            (At::Name { .. } | At::Tag(..), b'<') if is_xml || state.island > 0 => return None,
            (At::Name { is_end, name, len }, _) => {
                let seen = &self.names[usize::from(name)].as_bytes()[..len.into()];
                if ends_name(byte) {
                    return self.tag(state, InTag::Name, self.effect(state, is_end, seen)?, byte);
                }
                self.name(state, is_end, seen, byte)?
            }
            (At::Tag(at, then), _) => return self.tag(state, at, then, byte),
        };
        Some(State { at, ..state })
    }

    /// Takes a further byte of a tag's name.
    fn name(&self, state: State, is_end: bool, seen: &[u8], byte: u8) -> Option<At> {
        let byte = if self.context.is_xml() { byte } else { byte.to_ascii_lowercase() };
        let island = ISLANDS[usize::from(state.island)].0;
        let goes_on = |&(index, &name): &(usize, &&str)| {
            name.as_bytes().strip_prefix(seen).is_some_and(|rest| rest.first() == Some(&byte))
                && (!is_end || index == 0 || name == island)
        };
        Some(match self.names.iter().enumerate().find(goes_on) {
            Some((name, _)) => At::Name { is_end, name: name as u8, len: u8::try_from(seen.len() + 1).ok()? },
            None => At::Tag(InTag::Name, Then::Nothing),
        })
    }

    fn effect(&self, state: State, is_end: bool, name: &[u8]) -> Option<Then> {
        let is = |other: &str| other.as_bytes() == name;
        let (island, texts) = ISLANDS[usize::from(state.island)];
        let text = texts.iter().find(|it| is(it));
        let entered = ISLANDS.iter().position(|it| is(it.0)).filter(|_| state.island == 0);
        Some(match (text, entered) {
            _ if is(self.names[0]) && is_end && (state.island == 0 || is(island)) => Then::Shallower,
            _ if is(self.names[0]) => return (state.island == 0).then_some(Then::Deeper),
            _ if is_end && is(island) => Then::Island(0),
            _ if is_end || self.context.is_xml() => Then::Nothing,
            (Some(text), _) => Then::Raw(Raw::new(text, state.island > 0 || !CODE.contains(text))),
            (_, Some(entered)) => Then::Island(entered as u8),
            _ => return (!self.names.iter().any(|it| is(it))).then_some(Then::Nothing),
        })
    }

    fn tag(&self, state: State, at: InTag, then: Then, byte: u8) -> Option<State> {
        let after = State { at: At::Text, ..state };
        Some(match (at.step(byte)?, then) {
            (Step::To(at), _) => State { at: At::Tag(at, then), ..state },
            (_, Then::Nothing) => after,
            (_, Then::Deeper) if at == InTag::Slash && self.context.is_xml() => after,
            (_, Then::Deeper) if state.depth == self.deepest => return None,
            (_, Then::Deeper) => State { depth: state.depth + 1, ..after },
            (_, Then::Shallower) if state.depth == 0 => State { at: At::Done, ..state },
            (_, Then::Shallower) => State { depth: state.depth - 1, ..after },
            (_, Then::Island(island)) => State { island, ..after },
            (_, Then::Raw(raw)) => State { at: At::Raw(raw), ..state },
        })
    }
}
