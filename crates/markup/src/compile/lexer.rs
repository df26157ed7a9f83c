//! The HTML standard's tokenizer as a finite automaton. It keeps no names, and reports what each byte is.

use std::sync::LazyLock;

use super::kinds::{ByteSet, Kinds, LETTERS, SPACES, split_each, split_letters};
use super::names::Prefix;
use crate::tokens::CDATA;
use crate::{Dialect, ESCAPE, Grammar, RAW};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// This byte is part of a text, or of an attribute's value.
    Text(u8),
    /// Text that no value can have, such as an earlier `<` or `]` that was text after all.
    Late(u8),
    /// A comment starts, or CDATA starts or ends.
    Comment,
    /// A tag starts.
    Open {
        is_end: bool,
    },
    /// A byte of a tag's or an attribute's name, in lower case.
    Name(u8),
    TagNamed,
    AttributeNamed,
    /// An attribute is whole, with or without a value.
    AttributeEnd,
    /// A tag's `>`.
    Close {
        is_empty: bool,
    },
    /// A byte of raw text, or of the name of the tag that ends it.
    Raw(u8),
    /// That name is whole.
    RawEnd,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lexer {
    Text,
    /// After `<`.
    Open,
    /// After `</`.
    EndOpen,
    /// In a tag's name, which may be one of [`RAW`].
    Name(Prefix),
    /// After a tag's name. If raw text follows, this has the index of its element.
    Tag(InTag, Option<u8>),
    /// After this many bytes of [`CDATA`], which are at least `<!`.
    Declaration(u8),
    Comment(InComment),
    /// In a processing instruction of XML, perhaps after a `?`.
    Instruction(bool),
    /// In CDATA, after this many `]`.
    Cdata(u8),
    Raw {
        element: u8,
        escaping: Escaping,
        at: InRaw,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum InTag {
    Between,
    Slash,
    Name,
    AfterName,
    BeforeValue,
    Quoted(u8),
    Unquoted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum InComment {
    /// A doctype, a processing instruction or the like, which ends at the first `>`.
    Bogus,
    /// After `<!-`.
    Opening,
    Start,
    StartDash,
    Body,
    EndDash,
    End,
    EndBang,
}

/// A script is escaped after `<!--`, and doubly so after a `<script>` there, whose end tag doesn't end it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Escaping {
    No,
    Once,
    Twice,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum InRaw {
    Plain,
    Dash,
    Dashes,
    Less,
    Bang,
    BangDash,
    /// After `<` and this many bytes of the element's name.
    Start(u8),
    /// After `</` and this many bytes of the element's name.
    End(u8),
}

static BEYOND_ASCII: LazyLock<ByteSet> = LazyLock::new(|| ByteSet::such(|byte| !byte.is_ascii()));

/// Takes each event, and may refuse the page.
pub trait Sink: FnMut(Event) -> Option<()> {}

impl<T: FnMut(Event) -> Option<()>> Sink for T {}

pub fn ends_name(byte: u8) -> bool {
    byte.is_ascii_whitespace() || matches!(byte, b'/' | b'>')
}

impl Lexer {
    /// Parts the bytes that the lexer itself tells apart.
    pub fn split(self, kinds: &mut Kinds) {
        const ONLY_XML: ByteSet = ByteSet::of(b"_:");
        kinds.split(ByteSet::of(&[ESCAPE]));
        let punctuation: &[u8] = match self {
            Self::Instruction(_) => b"?>",
            Self::Comment(InComment::Bogus) => b"<[>",
            Self::Text => b"<",
            Self::Open | Self::EndOpen => {
                kinds.split(LETTERS);
                kinds.split(ONLY_XML);
                kinds.split(*BEYOND_ASCII);
                split_letters(kinds, Prefix::default().next(&RAW));
                if self == Self::Open { b"</!?" } else { b">" }
            }
            Self::Name(raw) => {
                kinds.split(SPACES);
                split_letters(kinds, raw.next(&RAW));
                b"/>"
            }
            Self::Tag(InTag::Quoted(quote), _) => &[quote],
            Self::Tag(at, _) => {
                kinds.split(SPACES);
                if at == InTag::BeforeValue { b">'\"" } else { b"/>=" }
            }
            Self::Declaration(len) => &[b'-', b'<', b'>', CDATA[usize::from(len)]],
            Self::Comment(at) => {
                if at == InComment::End {
                    b"->!"
                } else {
                    b"->"
                }
            }
            Self::Cdata(_) => b"]>;",
            Self::Raw { element, at: InRaw::Start(len) | InRaw::End(len), .. } => {
                kinds.split(ByteSet::of(b" \t\n\x0c\r/>"));
                split_letters(kinds, RAW[usize::from(element)].as_bytes().get(usize::from(len)).copied());
                b"<-/>"
            }
            Self::Raw { at: InRaw::Less, .. } => b"<-/!sS",
            Self::Raw { .. } => b"<->",
        };
        split_each(kinds, punctuation.iter().copied());
    }

    /// If the next byte can be text, the earlier ones that would then be [`Event::Late`].
    pub fn before_text(self) -> Option<&'static [u8]> {
        match self {
            Self::Text | Self::Tag(InTag::BeforeValue | InTag::Quoted(_) | InTag::Unquoted, _) => Some(b""),
            Self::Open => Some(b"<"),
            Self::Cdata(brackets) => Some(&b"]]"[..brackets.into()]),
            _ => None,
        }
    }

    /// Whether `byte` shows that there is more than white space between two tags.
    pub fn finds_text(self, grammar: Grammar, byte: u8) -> bool {
        let mut blank = |event| match event {
            Event::Text(byte) | Event::Late(byte) if !byte.is_ascii_whitespace() => None,
            _ => Some(()),
        };
        !matches!(self, Self::Tag(..)) && self.step(grammar, byte, &mut blank).is_none()
    }

    /// Whether the next byte can end an attribute that has no value, and start another.
    pub fn is_after_attribute(self) -> bool {
        matches!(self, Self::Tag(InTag::AfterName, _))
    }

    /// Whether `byte` shows that the page is of another grammar, in which a memo could spell tags.
    fn is_foreign(self, grammar: Grammar, byte: u8) -> bool {
        match (self, byte) {
            _ if !grammar.is_strict() => false,
            (_, ESCAPE) => true,
            (Self::Declaration(3), b'C') if grammar.dialect == Dialect::Html => true,
            _ if grammar.dialect == Dialect::Html => false,
            (Self::Open, b'/' | b'!' | b'?') => false,
            (Self::Open | Self::EndOpen, _) => !grammar.starts_name(byte),
            (Self::Declaration(2), _) => byte == b'<',
            (Self::Declaration(len), _) => CDATA[usize::from(len)] != byte,
            (Self::Instruction(false), b'>') | (Self::Comment(InComment::Bogus), b'<' | b'[') => true,
            (Self::Comment(InComment::Opening), _) => byte != b'-',
            (Self::Comment(InComment::Start | InComment::StartDash | InComment::EndBang), b'>') => true,
            _ => false,
        }
    }

    pub fn step(self, grammar: Grammar, byte: u8, sink: &mut impl Sink) -> Option<Self> {
        let mut after = |event: Event, next: Self| sink(event).map(|()| next);
        match (self, byte) {
            _ if self.is_foreign(grammar, byte) => None,
            (Self::Text, b'<') => Some(Self::Open),
            (Self::Text, _) => after(Event::Text(byte), self),
            (Self::Open | Self::EndOpen, _) if grammar.starts_name(byte) => {
                let is_end = self == Self::EndOpen;
                let raw = if is_end || grammar.dialect == Dialect::Xml {
                    Prefix::UNKNOWN
                } else {
                    Prefix::default()
                };
                after(Event::Open { is_end }, Self::Name(raw))?.step(grammar, byte, sink)
            }
            (Self::Open, b'/') => Some(Self::EndOpen),
            (Self::Open, b'!') => after(Event::Comment, Self::Declaration(2)),
            (Self::Open, b'?') if grammar.is_strict_xml() => after(Event::Comment, Self::Instruction(false)),
            (Self::Instruction(_), b'>') => Some(Self::Text),
            (Self::Instruction(_), _) => Some(Self::Instruction(byte == b'?')),
            (Self::Open, b'?') | (Self::EndOpen, _) => after(Event::Comment, InComment::Bogus.step(byte)),
            (Self::Open, _) => after(Event::Late(b'<'), Self::Text)?.step(grammar, byte, sink),
            (Self::Name(raw), _) if ends_name(byte) => {
                sink(Event::TagNamed)?;
                InTag::Between.step(grammar, raw.whole(&RAW).map(|index| index as u8), byte, sink)
            }
            (Self::Name(raw), _) => {
                let byte = byte.to_ascii_lowercase();
                after(Event::Name(byte), Self::Name(raw.step(&RAW, byte)))
            }
            (Self::Tag(at, raw), _) => at.step(grammar, raw, byte, sink),
            (Self::Declaration(2), b'-') => Some(Self::Comment(InComment::Opening)),
            (Self::Declaration(len), _)
                if (grammar.dialect == Dialect::Xml || grammar.is_strict())
                    && CDATA[usize::from(len)] == byte =>
            {
                Some(if usize::from(len + 1) == CDATA.len() {
                    Self::Cdata(0)
                } else {
                    Self::Declaration(len + 1)
                })
            }
            (Self::Declaration(_), _) => Some(InComment::Bogus.step(byte)),
            (Self::Comment(at), _) => Some(at.step(byte)),
            (Self::Cdata(2), b'>') => after(Event::Comment, Self::Text),
            (Self::Cdata(brackets @ 0..2), b']') => Some(Self::Cdata(brackets + 1)),
            // CDATA has no references, but a value's slot would seem to.
            (Self::Cdata(0), b';') if grammar.is_strict() => after(Event::Late(byte), self),
            (Self::Cdata(0), _) => after(Event::Text(byte), self),
            (Self::Cdata(brackets), _) => {
                after(Event::Late(b']'), Self::Cdata(brackets - 1))?.step(grammar, byte, sink)
            }
            (Self::Raw { element, escaping, at }, _) => {
                match at.step(RAW[usize::from(element)], escaping, byte) {
                    Some((escaping, at)) => after(Event::Raw(byte), Self::Raw { element, escaping, at }),
                    None => after(Event::RawEnd, Self::Tag(InTag::Between, None))?.step(grammar, byte, sink),
                }
            }
        }
    }
}

impl InTag {
    fn step(self, grammar: Grammar, raw: Option<u8>, byte: u8, sink: &mut impl Sink) -> Option<Lexer> {
        let is_space = byte.is_ascii_whitespace();
        let mut after = |event: Event, next: Self| sink(event).map(|()| next);
        let next = match (self, byte) {
            (Self::Between | Self::Slash, b'>') => {
                let is_empty =
                    self == Self::Slash && !raw.is_some_and(|it| grammar.ignores_slash(RAW[usize::from(it)]));
                sink(Event::Close { is_empty })?;
                let enter = |element| Lexer::Raw { element, escaping: Escaping::No, at: InRaw::Plain };
                return Some(raw.filter(|_| !is_empty).map_or(Lexer::Text, enter));
            }
            (Self::Between | Self::Slash, b'/') => Self::Slash,
            (Self::Between | Self::Slash, _) if is_space => Self::Between,
            (Self::Name, _) if ends_name(byte) || byte == b'=' => {
                return after(Event::AttributeNamed, Self::AfterName)?.step(grammar, raw, byte, sink);
            }
            (Self::Between | Self::Slash | Self::Name, _) => {
                after(Event::Name(byte.to_ascii_lowercase()), Self::Name)?
            }
            (Self::AfterName | Self::BeforeValue, _) if is_space => self,
            (Self::AfterName, b'=') => Self::BeforeValue,
            (Self::BeforeValue, b'"' | b'\'') => Self::Quoted(byte),
            (Self::Quoted(quote), _) if byte == quote => after(Event::AttributeEnd, Self::Between)?,
            (Self::Quoted(_), _) => after(Event::Text(byte), self)?,
            (Self::BeforeValue | Self::Unquoted, _) if !is_space && byte != b'>' => {
                after(Event::Text(byte), Self::Unquoted)?
            }
            (Self::AfterName | Self::BeforeValue | Self::Unquoted, _) => {
                return after(Event::AttributeEnd, Self::Between)?.step(grammar, raw, byte, sink);
            }
        };
        Some(Lexer::Tag(next, raw))
    }
}

impl InComment {
    fn step(self, byte: u8) -> Lexer {
        Lexer::Comment(match (self, byte) {
            (Self::Body | Self::EndDash, b'>') => Self::Body,
            (_, b'>') => return Lexer::Text,
            (Self::Opening, b'-') => Self::Start,
            (Self::Bogus | Self::Opening, _) => Self::Bogus,
            (Self::Start, b'-') => Self::StartDash,
            (Self::Body | Self::EndBang, b'-') => Self::EndDash,
            (_, b'-') => Self::End,
            (Self::End, b'!') => Self::EndBang,
            _ => Self::Body,
        })
    }
}

impl InRaw {
    /// `None` if the byte follows the name in the element's end tag.
    fn step(self, name: &str, escaping: Escaping, byte: u8) -> Option<(Escaping, Self)> {
        let goes_on = |len: u8| name.as_bytes().get(usize::from(len)) == Some(&byte.to_ascii_lowercase());
        let is_whole = |len: u8| usize::from(len) == name.len() && ends_name(byte);
        let next = match (self, byte) {
            (Self::End(len), _) if is_whole(len) => {
                return (escaping == Escaping::Twice).then_some((Escaping::Once, Self::Plain));
            }
            (Self::Start(len), _) if is_whole(len) => return Some((Escaping::Twice, Self::Plain)),
            (Self::BangDash, b'-') => return Some((Escaping::Once, Self::Dashes)),
            (Self::Dashes, b'>') => return Some((Escaping::No, Self::Plain)),
            (Self::End(len), _) if goes_on(len) => Self::End(len + 1),
            (Self::Start(len), _) if goes_on(len) => Self::Start(len + 1),
            (Self::Less, _) if escaping == Escaping::Once && goes_on(0) => Self::Start(1),
            (Self::Less, b'/') => Self::End(0),
            (Self::Less, b'!') if escaping == Escaping::No && name == "script" => Self::Bang,
            (Self::Bang, b'-') => Self::BangDash,
            (Self::Dash | Self::Dashes, b'-') => Self::Dashes,
            (_, b'-') if escaping != Escaping::No => Self::Dash,
            (_, b'<') => Self::Less,
            _ => Self::Plain,
        };
        Some((escaping, next))
    }
}
