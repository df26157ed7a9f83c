//! A page's tags and texts, as the server wrote them. `html5gum` finds where each starts and ends.

use std::convert::Infallible;
use std::ops::Range;

use blindnotary_text::Charset;
use html5gum::{Emitter, Error, State, Tokenizer};

use super::{Dialect, ESCAPE, Grammar, references};
use blindnotary_shape::{Edition, Escapes};

/// A tag, and the text between it and the next one.
#[derive(Clone, Debug)]
pub struct Token {
    /// Where its `<` is in the page.
    pub offset: usize,
    /// The tag.
    pub tag: Tag,
    /// The text that follows the tag.
    pub text: Spelled,
    /// Where that text is in the page.
    pub span: Range<usize>,
}

/// A start tag or an end tag. Names are in lower case, and keep their namespace's prefix.
#[derive(Clone, Debug, Default)]
pub struct Tag {
    /// The element's name.
    pub name: String,
    /// Whether it starts with `</`.
    pub is_end: bool,
    /// Whether it is a start tag that ends with `/>`, and so a whole element.
    pub is_empty: bool,
    /// Names and values, in the page's order, with any that are repeated.
    pub attributes: Vec<(String, Spelled)>,
}

/// A text or an attribute's value without its comments and CDATA's brackets, as words that are each
/// followed by one space. Character references stay as they are spelled.
#[derive(Clone, Debug, Default)]
pub struct Spelled {
    pub(super) bytes: Vec<u8>,
    /// One for each byte.
    origins: Vec<Origin>,
    /// Whether one of its comments is a malformed end tag, such as `</>`.
    pub(super) has_broken_tag: bool,
    follows_comment: bool,
}

#[derive(Clone, Copy, Debug)]
struct Origin {
    offset: usize,
    follows_comment: bool,
    /// Whether only later bytes tell that it is text. A reader can't copy such a byte.
    is_late: bool,
}

impl Spelled {
    pub(super) fn of(page: &[u8], span: Range<usize>) -> Self {
        let mut text = Self::default();
        text.extend(page, span.clone(), b"");
        text.end(span.end)
    }

    /// The text with each character reference decoded that a shape can hold as a character.
    pub fn decoded(&self) -> String {
        references::decode(&self.written(), Escapes::Markup(Some(Charset::UTF_8)))
    }

    /// The text with its character references.
    pub fn written(&self) -> String {
        String::from_utf8_lossy(self.bytes.trim_ascii_end()).into_owned()
    }

    pub(super) fn words(&self) -> impl Iterator<Item = &[u8]> {
        self.bytes.split(|&byte| byte == b' ').filter(|word| !word.is_empty())
    }

    pub(super) fn append(&mut self, other: &Self) {
        self.bytes.extend(&other.bytes);
        self.origins.extend(&other.origins);
    }

    /// Where the page has the byte with this index.
    pub(super) fn offset(&self, index: usize) -> usize {
        self.origins[index].offset
    }

    /// Where the page has the bytes in `range`.
    pub(super) fn span(&self, range: Range<usize>) -> Range<usize> {
        if range.is_empty() { 0..0 } else { self.offset(range.start)..self.offset(range.end - 1) + 1 }
    }

    /// Where the page has `part`, which is a slice of its bytes.
    pub(super) fn span_of(&self, part: &[u8]) -> Range<usize> {
        let start = part.as_ptr().addr() - self.bytes.as_ptr().addr();
        self.span(start..start + part.len())
    }

    /// Whether a comment stands right before the byte with this index.
    pub(super) fn follows_comment(&self, index: usize) -> bool {
        self.origins[index].follows_comment
    }

    /// Whether a comment splits a word, a reference or a character within `range`.
    pub(super) fn is_split(&self, range: Range<usize>) -> bool {
        range.skip(1).any(|index| {
            let (before, byte) = (self.bytes[index - 1], self.bytes[index]);
            self.origins[index].follows_comment
                && (is_continuation(byte) || starts_word(before) && continues_word(byte))
        })
    }

    /// The spelling of a value, with NUL for each byte of the page that was left out of it.
    pub(super) fn spelling(&self, range: Range<usize>) -> Option<Vec<u8>> {
        let mut spelling = Vec::new();
        for index in range.clone() {
            if self.origins[index].is_late || self.bytes[index] == 0 {
                return None;
            }
            spelling.resize(self.offset(index) - self.offset(range.start), 0);
            spelling.push(self.bytes[index]);
        }
        Some(spelling).filter(|bytes| !bytes.is_empty() && bytes.trim_ascii() == bytes)
    }

    pub(super) fn push(&mut self, byte: u8, offset: usize, is_late: bool) {
        let byte = if byte.is_ascii_whitespace() { b' ' } else { byte };
        if byte != b' ' || self.bytes.last().is_some_and(|&last| last != b' ') {
            self.bytes.push(byte);
            self.origins.push(Origin { offset, follows_comment: self.follows_comment, is_late });
        }
        self.follows_comment = false;
    }

    fn extend(&mut self, page: &[u8], span: Range<usize>, late: &[u8]) {
        span.for_each(|offset| self.push(page[offset], offset, late.contains(&page[offset])));
    }

    /// Adds what stands between two tags or comments of XML, and returns the offset of any `<` outside CDATA.
    fn extend_xml(&mut self, page: &[u8], mut span: Range<usize>, grammar: Grammar) -> Option<usize> {
        let mut bare = None;
        let find = |span: Range<usize>, mark: &[u8]| {
            Some(span.start + page[span].windows(mark.len()).position(|bytes| bytes == mark)?)
        };
        while let Some(open) = find(span.clone(), CDATA)
            && let Some(close) = find(open + CDATA.len()..span.end, b"]]>")
        {
            bare = bare.or(find(span.start..open, b"<"));
            self.extend(page, span.start..open, b"<");
            self.follows_comment = true;
            self.extend(page, open + CDATA.len()..close, if grammar.is_strict() { b"];" } else { b"]" });
            self.follows_comment = true;
            span.start = close + b"]]>".len();
        }
        self.extend(page, span.clone(), b"<");
        bare.or(find(span, b"<"))
    }

    pub(super) fn end(mut self, offset: usize) -> Self {
        self.push(b' ', offset, false);
        self
    }
}

pub(super) const CDATA: &[u8] = b"<![CDATA[";

pub(super) fn starts_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'&' | b'#')
}

pub(super) fn continues_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b';' | b'#')
}

pub(super) fn is_continuation(byte: u8) -> bool {
    matches!(byte, 0x80..=0xbf)
}

/// The page's tokens, unless it ends inside a tag, a comment, CDATA or an element of raw text, or has markup that its
/// dialect lacks.
pub fn tokens(page: &[u8], dialect: Dialect) -> Option<Vec<Token>> {
    tokens_so_far(page, Grammar { dialect, edition: Edition::V7 }).whole()
}

pub(super) struct Tokenized {
    pub tokens: Vec<Token>,
    /// Whether the page leaves nothing open.
    pub is_closed: bool,
    /// Where it first has something that its grammar lacks.
    pub foreign: Option<usize>,
}

impl Tokenized {
    pub fn whole(self) -> Option<Vec<Token>> {
        (self.is_closed && self.foreign.is_none()).then_some(self.tokens)
    }
}

/// Whether a parser of `dialect` would also end a comment or the like where the tokenizer of HTML has ended this one.
fn is_whole_comment(text: &[u8], dialect: Dialect) -> bool {
    match text {
        _ if dialect == Dialect::Html => !text.starts_with(b"<![C"),
        [b'<', b'!', b'-', b'-', .., b'-', b'-', b'>'] | [b'<', b'?', .., b'?', b'>'] => true,
        [b'<', b'!', b'-', ..] => false,
        [b'<', b'!', rest @ ..] => !rest.contains(&b'<') && !rest.contains(&b'['),
        _ => false,
    }
}

pub(super) fn tokens_so_far(page: &[u8], grammar: Grammar) -> Tokenized {
    // The tokenizer would replace these bytes with more or fewer. A tag after the page is read as one only
    // if the page left nothing open.
    let mask = |&byte: &u8| match byte {
        b'&' | 0 => b'\x7f',
        b'\r' => b' ',
        _ => byte,
    };
    let mut masked: Vec<u8> = page.iter().map(mask).chain(*b"<i>").collect();
    // It starts a name only at an ASCII letter.
    for at in (0..page.len()).filter(|&at| page[at] == b'<') {
        let first = at + 1 + usize::from(masked[at + 1] == b'/');
        if grammar.starts_name(masked[first]) && !masked[first].is_ascii_alphabetic() {
            masked[first] = b'x';
        }
    }
    let mut tokens = Vec::new();
    let mut foreign = Vec::from_iter(page.iter().position(|&byte| byte == ESCAPE));
    let collector =
        Collector { page, grammar, tokens: &mut tokens, foreign: &mut foreign, at: Position::default() };
    let Ok(()) = Tokenizer::new_with_emitter(&masked[..], collector).finish();
    let last = tokens.pop_if(|last| last.span.start > page.len());
    let is_closed = last.is_some_and(|last| last.offset == page.len()) && !page.ends_with(b"<");
    Tokenized { tokens, is_closed, foreign: foreign.into_iter().min().filter(|_| grammar.is_strict()) }
}

struct Collector<'a> {
    page: &'a [u8],
    grammar: Grammar,
    tokens: &'a mut Vec<Token>,
    /// The offsets of what the grammar lacks.
    foreign: &'a mut Vec<usize>,
    at: Position,
}

#[derive(Default)]
struct Position {
    offset: usize,
    /// The offset of the last `<` that could open a tag or a comment.
    opened: usize,
    /// The offset after the last tag or comment.
    closed: usize,
    text: Spelled,
    name: Vec<u8>,
    is_end: bool,
    is_empty: bool,
    attributes: Vec<(Vec<u8>, Range<usize>)>,
}

impl Collector<'_> {
    /// Keeps the text before the tag or comment that has just ended.
    fn keep_text(&mut self) {
        let at = &mut self.at;
        let span = at.closed.min(self.page.len())..at.opened.min(self.page.len());
        match self.grammar.dialect {
            Dialect::Html => at.text.extend(self.page, span, b"<"),
            Dialect::Xml => self.foreign.extend(at.text.extend_xml(self.page, span, self.grammar)),
        }
        at.text.follows_comment = true;
        at.closed = at.offset;
    }

    /// Keeps the text before the comment or the like that has just ended.
    fn pass_comment(&mut self) {
        let [start, end] = [self.at.opened, self.at.offset].map(|it| it.min(self.page.len()));
        self.foreign
            .extend((!is_whole_comment(&self.page[start..end], self.grammar.dialect)).then_some(start));
        self.keep_text();
    }

    fn start_tag(&mut self, is_end: bool) {
        self.at.name.clear();
        self.at.attributes.clear();
        self.at.is_end = is_end;
        self.at.is_empty = false;
    }

    fn attribute(&mut self) -> &mut (Vec<u8>, Range<usize>) {
        self.at.attributes.last_mut().expect("the tokenizer starts an attribute before its parts")
    }
}

impl Emitter for Collector<'_> {
    type Token = Infallible;

    fn move_position(&mut self, by: isize) {
        self.at.offset = self.at.offset.saturating_add_signed(by);
    }

    fn start_open_tag(&mut self) {
        self.at.opened = self.at.offset - 1;
    }

    fn init_start_tag(&mut self) {
        self.start_tag(false);
    }

    fn init_end_tag(&mut self) {
        self.start_tag(true);
    }

    fn push_tag_name(&mut self, name: &[u8]) {
        self.at.name.extend(name);
    }

    fn set_self_closing(&mut self) {
        self.at.is_empty = !self.at.is_end;
    }

    fn init_attribute(&mut self) {
        self.at.attributes.push((Vec::new(), 0..0));
    }

    fn push_attribute_name(&mut self, name: &[u8]) {
        self.attribute().0.extend(name);
    }

    fn init_attribute_value(&mut self) {
        self.attribute().1 = self.at.offset..self.at.offset;
    }

    fn push_attribute_value(&mut self, value: &[u8]) {
        self.attribute().1.end += value.len();
    }

    fn emit_current_tag(&mut self) -> Option<State> {
        self.keep_text();
        let (page, at) = (self.page, &mut self.at);
        let text = std::mem::take(&mut at.text).end(at.opened);
        if let Some(last) = self.tokens.last_mut() {
            last.text = text;
            last.span.end = at.opened;
        }
        let name = |name: &[u8]| String::from_utf8_lossy(name).into_owned();
        let value = |span: &Range<usize>| Spelled::of(page, span.start..span.end.min(page.len()));
        let attributes = at.attributes.iter().map(|(key, span)| (name(key), value(span))).collect();
        if let Some(first) = page.get(at.opened + 1 + usize::from(at.is_end))
            && self.grammar.is_strict_xml()
        {
            at.name[0] = first.to_ascii_lowercase();
        }
        let name = name(&at.name);
        let is_empty = at.is_empty && !self.grammar.ignores_slash(&name);
        let tag = Tag { name, is_end: at.is_end, is_empty, attributes };
        let is_raw = !tag.is_end && !tag.is_empty && self.grammar.dialect.is_raw(&tag.name);
        let raw = if tag.name == "script" { State::ScriptData } else { State::RawText };
        self.tokens.push(Token {
            offset: at.opened,
            tag,
            text: Spelled::default(),
            span: at.offset..at.offset,
        });
        is_raw.then_some(raw)
    }

    fn current_is_appropriate_end_tag_token(&mut self) -> bool {
        self.tokens.last().is_some_and(|last| last.tag.name.as_bytes() == self.at.name)
    }

    fn adjusted_current_node_present_but_not_in_html_namespace(&mut self) -> bool {
        self.grammar.dialect == Dialect::Xml
    }

    fn emit_current_comment(&mut self) {
        self.at.text.has_broken_tag |= self.page[self.at.opened..].starts_with(b"</");
        self.pass_comment();
    }

    fn emit_current_doctype(&mut self) {
        self.pass_comment();
    }

    fn emit_current_processing_instruction(&mut self) {
        self.pass_comment();
    }

    fn emit_error(&mut self, error: Error) {
        // `</>` gives no token.
        if error == Error::MissingEndTagName {
            self.at.text.has_broken_tag = true;
            self.pass_comment();
        }
    }

    fn pop_token(&mut self) -> Option<Infallible> {
        None
    }

    fn set_last_start_tag(&mut self, _: Option<&[u8]>) {}
    fn emit_eof(&mut self) {}
    fn emit_string(&mut self, _: &[u8]) {}
    fn init_comment(&mut self) {}
    fn push_comment(&mut self, _: &[u8]) {}
    fn init_doctype(&mut self) {}
    fn set_force_quirks(&mut self) {}
    fn push_doctype_name(&mut self, _: &[u8]) {}
    fn set_doctype_public_identifier(&mut self, _: &[u8]) {}
    fn set_doctype_system_identifier(&mut self, _: &[u8]) {}
    fn push_doctype_public_identifier(&mut self, _: &[u8]) {}
    fn push_doctype_system_identifier(&mut self, _: &[u8]) {}
    fn init_processing_instruction(&mut self) {}
    fn push_processing_instruction_target(&mut self, _: &[u8]) {}
    fn push_processing_instruction_data(&mut self, _: &[u8]) {}
}
