//! A tag's name and attributes.

use std::ops::Range;

use super::context::{Content, Context};
use super::lexers::{ESCAPE, InTag, Lexer, Step};

#[derive(Clone, Debug, Default)]
pub struct Tag {
    /// From its `<` through its `>`.
    pub span: Range<usize>,
    /// In lower case in HTML. Empty for a doctype or the like.
    pub name: String,
    pub attributes: Vec<Attribute>,
    /// Whether it ends with `/>`.
    pub has_slash: bool,
}

#[derive(Clone, Debug)]
pub struct Attribute {
    /// From its name through its value's last quote.
    pub span: Range<usize>,
    /// In lower case in HTML.
    pub name: String,
    /// Without quotes.
    pub value: Range<usize>,
    pub quote: Option<u8>,
}

impl Tag {
    /// The tag whose `<` is at `start`, and whose name is at `from`.
    pub fn at(bytes: &[u8], start: usize, from: usize, context: Context) -> Option<Self> {
        let push = |name: &mut String, byte: u8| {
            name.push(if context.is_xml() { byte } else { byte.to_ascii_lowercase() }.into());
        };
        let mut tag = Self::default();
        let mut state = InTag::Name;
        for (at, &byte) in bytes.iter().enumerate().skip(from) {
            if byte == ESCAPE || byte == b'<' && (context.is_tame || context.is_xml()) {
                return None;
            }
            let Step::To(next) = state.step(byte)? else {
                return Some(Self { span: start..at + 1, has_slash: state == InTag::Slash, ..tag });
            };
            if next == InTag::Key && state != InTag::Key {
                tag.attributes.push(Attribute {
                    span: at..at,
                    name: String::new(),
                    value: at..at,
                    quote: None,
                });
            }
            if next == InTag::Name {
                push(&mut tag.name, byte);
            }
            if let Some(attribute) = tag.attributes.last_mut() {
                match (state, next) {
                    (_, InTag::Key) => push(&mut attribute.name, byte),
                    (_, InTag::Bare) if context.is_xml() => return None,
                    (InTag::BeforeValue, InTag::Bare) => attribute.value = at..at + 1,
                    (InTag::BeforeValue, InTag::Quoted(quote)) => {
                        attribute.value = at + 1..at + 1;
                        attribute.quote = Some(quote);
                    }
                    (_, InTag::Bare | InTag::Quoted(_)) => attribute.value.end = at + 1,
                    _ => {}
                }
                let is_own = matches!(next, InTag::Key | InTag::Bare | InTag::Quoted(_));
                if is_own || matches!(state, InTag::Quoted(_)) {
                    attribute.span.end = at + 1;
                }
            }
            state = next;
        }
        None
    }

    /// A doctype, a processing instruction or the like, whose `<` is at `start`.
    pub fn declaration(bytes: &[u8], start: usize, context: Context) -> Option<Self> {
        let len = bytes[start..].iter().position(|&byte| byte == b'>')?;
        let inside = &bytes[start + 1..start + len];
        let is_even = |quote: u8| inside.iter().filter(|&&byte| byte == quote).count() % 2 == 0;
        let ends_here = match inside {
            _ if inside.contains(&b'<') || inside.contains(&ESCAPE) => false,
            _ if !context.is_xml() => !inside.starts_with(b"![CDATA["),
            [b'?', .., b'?'] => true,
            _ => inside[0] == b'!' && !inside.contains(&b'[') && is_even(b'"') && is_even(b'\''),
        };
        ends_here.then(|| Self { span: start..start + len + 1, ..Self::default() })
    }

    /// Whether `other` starts the same element in `context`, but for its attributes.
    pub fn may_become(&self, other: &Self, context: Context) -> bool {
        let is_empty =
            |tag: &Self| matches!(context.content(&tag.name, tag.has_slash), Some(Content::Nothing));
        self.name == other.name && is_empty(self) == is_empty(other)
    }

    /// The value of the first attribute with this name, as the page spells it.
    pub fn value<'a>(&self, bytes: &'a [u8], name: &str) -> Option<&'a [u8]> {
        self.attributes.iter().find(|it| it.name == name).map(|it| &bytes[it.value.clone()])
    }
}
