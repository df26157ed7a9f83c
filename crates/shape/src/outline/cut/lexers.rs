//! Where a comment, a tag or raw text ends, byte by byte, as in the HTML standard's tokenizer.
//!
//! The same steps cut a page in the clear and become a reader's states, so the two can't disagree.

/// The byte with which ISO-2022 charsets switch. No page may have it.
pub const ESCAPE: u8 = 0x1b;

/// What a lexer does with a byte. `None` in its place refuses the page.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step<S> {
    To(S),
    /// The byte is the last.
    Done,
}

use Step::{Done, To};

impl<S> Step<S> {
    pub fn map<T>(self, change: impl FnOnce(S) -> T) -> Step<T> {
        if let To(state) = self { To(change(state)) } else { Done }
    }
}

pub trait Lexer: Copy {
    fn step(self, byte: u8) -> Option<Step<Self>>;

    /// The offset after its last byte, if it starts at `from`.
    fn end(mut self, bytes: &[u8], from: usize) -> Option<usize> {
        for (at, &byte) in bytes.iter().enumerate().skip(from) {
            match self.step(byte).filter(|_| byte != ESCAPE)? {
                To(next) => self = next,
                Done => return Some(at + 1),
            }
        }
        None
    }
}

/// What follows `<!--`.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Comment {
    /// How much of `--!` has just come.
    seen: u8,
    is_xml: bool,
    is_tame: bool,
}

impl Comment {
    pub fn new(is_xml: bool, is_tame: bool) -> Self {
        // In HTML, `<!-->` is a whole comment.
        Self { seen: if is_xml { 0 } else { 2 }, is_xml, is_tame }
    }
}

impl Lexer for Comment {
    fn step(self, byte: u8) -> Option<Step<Self>> {
        let seen = match (self.seen, byte) {
            (2, b'>') => return Some(Done),
            (2, _) if self.is_xml => return None,
            // `--!>` ends a comment, unless its dashes are the opening ones.
            (3, b'>') => return None,
            (_, b'<') if self.is_tame => return None,
            (2, b'!') => 3,
            (1 | 2, b'-') => 2,
            (_, b'-') => 1,
            _ => 0,
        };
        Some(To(Self { seen, ..self }))
    }
}

/// What follows XML's `<![CDATA[`. It holds how much of `]]` has just come.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Cdata(pub u8);

impl Cdata {
    pub const OPEN: &[u8] = b"<![CDATA[";
    pub const CLOSE: &[u8] = b"]]>";
}

impl Lexer for Cdata {
    fn step(self, byte: u8) -> Option<Step<Self>> {
        Some(match (self.0, byte) {
            (2, b'>') => Done,
            (seen, b']') => To(Self(2.min(seen + 1))),
            _ => To(Self(0)),
        })
    }
}

/// What follows the first letter of a tag's name.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum InTag {
    Name,
    Between,
    Slash,
    Key,
    AfterKey,
    BeforeValue,
    Quoted(u8),
    Bare,
}

impl Lexer for InTag {
    fn step(self, byte: u8) -> Option<Step<Self>> {
        let is_space = byte.is_ascii_whitespace();
        Some(To(match (self, byte) {
            (Self::Quoted(quote), _) if byte == quote => Self::Between,
            (Self::Quoted(_), _) => self,
            (_, b'>') => return Some(Done),
            (Self::BeforeValue, _) if is_space => self,
            (Self::BeforeValue, b'"' | b'\'') => Self::Quoted(byte),
            (Self::Key | Self::AfterKey, _) if is_space => Self::AfterKey,
            _ if is_space => Self::Between,
            (Self::BeforeValue | Self::Bare, _) => Self::Bare,
            (_, b'/') => Self::Slash,
            (Self::Name, _) => self,
            (Self::Key | Self::AfterKey, b'=') => Self::BeforeValue,
            _ => Self::Key,
        }))
    }
}

pub fn ends_name(byte: u8) -> bool {
    byte.is_ascii_whitespace() || matches!(byte, b'/' | b'>')
}

/// The content of an element of raw text, and its end tag.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Raw {
    name: &'static str,
    /// Whether some parser may read it as markup. Its only `<` are then the end tag's, and those of whole CDATA.
    is_tame: bool,
    /// 1 in a script after `<!--`, and 2 after a `<script` that follows. `</script>` then ends nothing.
    escapes: u8,
    at: InRaw,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InRaw {
    /// After this many dashes.
    Text(u8),
    /// After this many bytes of `<!--`, or of `<![CDATA[` if it is tame.
    Opening(u8),
    Cdata(Cdata),
    /// After `<` or `</`, and this many letters of its own name.
    Name {
        is_end: bool,
        len: u8,
    },
    Closing,
}

impl Raw {
    pub fn new(name: &'static str, is_tame: bool) -> Self {
        Self { name, is_tame, escapes: 0, at: InRaw::Text(0) }
    }

    fn to(self, at: InRaw) -> Option<Step<Self>> {
        Some(To(Self { at, ..self }))
    }

    fn escaped(self, escapes: u8) -> Self {
        Self { escapes, ..self }
    }

    /// Takes a byte of plain text, after some dashes.
    fn text(self, dashes: u8, byte: u8) -> Option<Step<Self>> {
        match byte {
            b'<' => self.to(InRaw::Opening(1)),
            b'-' if self.escapes > 0 => self.to(InRaw::Text(2.min(dashes + 1))),
            b'>' if dashes == 2 => self.escaped(0).to(InRaw::Text(0)),
            _ => self.to(InRaw::Text(0)),
        }
    }

    /// Takes a byte which shows that the last `<` is only text.
    fn astray(self, byte: u8) -> Option<Step<Self>> {
        self.text(0, byte).filter(|_| !self.is_tame)
    }

    fn opening(self, len: u8, byte: u8) -> Option<Step<Self>> {
        let opener: &[u8] = match (self.name, self.is_tame) {
            ("script" | "style", true) => Cdata::OPEN,
            ("script", false) if self.escapes == 0 => b"<!--",
            _ => b"<",
        };
        match opener.get(usize::from(len)..) {
            _ if len == 1 && byte == b'/' => self.to(InRaw::Name { is_end: true, len: 0 }),
            _ if self.escapes == 1 => self.name(false, 0, byte),
            Some(&[last]) if byte == last && self.is_tame => self.to(InRaw::Cdata(Cdata(0))),
            Some(&[last]) if byte == last => self.escaped(1).to(InRaw::Text(2)),
            Some(&[next, ..]) if byte == next => self.to(InRaw::Opening(len + 1)),
            _ => self.astray(byte),
        }
    }

    fn name(self, is_end: bool, len: u8, byte: u8) -> Option<Step<Self>> {
        match self.name.as_bytes().get(usize::from(len)) {
            Some(&letter) if letter == byte.to_ascii_lowercase() => {
                self.to(InRaw::Name { is_end, len: len + 1 })
            }
            None if ends_name(byte) && is_end && self.escapes < 2 => {
                Self { at: InRaw::Closing, ..self }.step(byte)
            }
            None if ends_name(byte) => self.escaped(if is_end { 1 } else { 2 }).to(InRaw::Text(0)),
            _ => self.astray(byte),
        }
    }
}

impl Lexer for Raw {
    fn step(self, byte: u8) -> Option<Step<Self>> {
        match self.at {
            InRaw::Text(dashes) => self.text(dashes, byte),
            InRaw::Opening(len) => self.opening(len, byte),
            // In Shift_JIS and its kin, a character can end in `]`.
            InRaw::Cdata(_) if byte == b'<' || !byte.is_ascii() => None,
            InRaw::Cdata(cdata) => match cdata.step(byte)? {
                To(cdata) => self.to(InRaw::Cdata(cdata)),
                Done => self.to(InRaw::Text(0)),
            },
            InRaw::Name { is_end, len } => self.name(is_end, len, byte),
            InRaw::Closing if byte == b'>' => Some(Done),
            InRaw::Closing => self.to(InRaw::Closing).filter(|_| byte.is_ascii_whitespace()),
        }
    }
}
