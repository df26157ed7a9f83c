//! The HTML standard's tokenizer, over a page whose text, comments and attribute values stay hidden.

use std::ops::Range;

use crate::{
    edition::{Edition, v1},
    error::{Kind, Result},
    tape::{Set, Tape},
    text::SPACE,
};

const TAG_END: Set = Set::of(b">");
const NAME_END: Set = SPACE.with(Set::of(b"/>"));

pub(super) enum Token {
    /// Text in which entities count.
    Text(Range<usize>),
    /// The text of a CDATA section, which stands for itself.
    Raw(Range<usize>),
    Start(Tag),
    End(Tag),
    /// What stands between `<!doctype` and `>`.
    Doctype(Range<usize>),
    /// A comment, or what browsers take for one.
    Comment,
    /// A stray `</>`.
    Nothing,
    Eof,
}

/// A tag. Its name and those of its attributes are disclosed.
#[derive(Default)]
pub(super) struct Tag {
    pub name: Range<usize>,
    pub self_closing: bool,
    pub attributes: Vec<Attribute>,
}

pub(super) struct Attribute {
    pub name: Range<usize>,
    pub value: Range<usize>,
}

pub(super) struct Tokens<'t, 'a> {
    pub tape: &'t mut Tape<'a>,
    pub at: usize,
    pub edition: Edition,
    /// Whether the page is XHTML.
    pub xml: bool,
}

impl Tokens<'_, '_> {
    /// The next token. `has_cdata` says whether the current element may have CDATA sections.
    pub fn next(&mut self, has_cdata: bool) -> Result<Token> {
        let start = self.at;
        let stops =
            if self.edition == Edition::V1 { const { Set::of(b"<") } } else { const { Set::of(b"<\0") } };
        self.at = self.tape.until(start, stops)?;
        if self.at > start {
            return Ok(Token::Text(start..self.at));
        }
        match self.tape.byte(start)? {
            None => return Ok(Token::Eof),
            Some(0) => return Err(super::other_encoding(start)),
            Some(_) => {}
        }
        match self.tape.byte(start + 1)? {
            Some(letter) if letter.is_ascii_alphabetic() => {
                Ok(self.tag(start + 1)?.map_or(Token::Eof, Token::Start))
            }
            Some(b'/') if start + 2 < self.tape.len() => match self.tape.byte(start + 2)? {
                Some(letter) if letter.is_ascii_alphabetic() => {
                    Ok(self.tag(start + 2)?.map_or(Token::Eof, Token::End))
                }
                _ if self.xml => Err(super::ill_formed(start)),
                Some(b'>') => self.bogus_comment(start + 2).map(|_| Token::Nothing),
                _ => self.bogus_comment(start + 2),
            },
            Some(b'!') if self.tape.has(start + 2, b"--")? => self.comment(start + 4),
            Some(b'!') if has_cdata && self.tape.has(start + 2, b"[CDATA[")? => self.cdata(start + 9),
            Some(b'!') if self.edition != Edition::V1 && self.has_letters(start + 2, "doctype")? => {
                let end = self.tape.until(start + 9, TAG_END)?;
                self.bogus_comment(end).map(|_| Token::Doctype(start + 9..end))
            }
            Some(b'?') if self.xml => self.through(start + 2, b"?>").map(|_| Token::Comment),
            _ if self.xml => Err(super::ill_formed(start)),
            Some(b'?') if self.edition != Edition::V1 && self.marks_place(start + 2)? => {
                let problem = format!(
                    "later markup may fill the place at byte {start}, so no field can be read past it"
                );
                Err(Kind::Selector.error(problem))
            }
            Some(b'!' | b'?') => self.bogus_comment(start + 2),
            _ => {
                self.at += 1;
                Ok(Token::Text(start..self.at))
            }
        }
    }

    /// The content of an element such as `style`, up to its end tag.
    pub fn raw_text(&mut self, name: &str) -> Result<Range<usize>> {
        #[derive(PartialEq)]
        enum State {
            Plain,
            /// After `<!--` in a script.
            Escaped,
            /// After `<!--` and `<script`, where `</script>` doesn't end the script.
            DoublyEscaped,
        }
        let start = self.at;
        let mut state = State::Plain;
        loop {
            let stops = if state == State::Plain { Set::of(b"<") } else { Set::of(b"<>") };
            let at = self.tape.until(self.at, stops)?;
            self.at = at;
            match self.tape.byte(at)? {
                None => break,
                Some(b'>') if self.follows(at, start, b"--")? => state = State::Plain,
                Some(b'>') => {}
                _ if self.tape.is(at + 1, b'/')? && self.is_tag_name(at + 2, name)? => match state {
                    State::DoublyEscaped => state = State::Escaped,
                    _ => break,
                },
                _ if state == State::Plain && name == "script" && self.tape.has(at + 1, b"!--")? => {
                    state = State::Escaped
                }
                _ if state == State::Escaped && self.is_tag_name(at + 1, name)? => {
                    state = State::DoublyEscaped
                }
                _ => {}
            }
            self.at += 1;
        }
        Ok(start..self.at)
    }

    /// Whether the instruction whose name starts at `at` marks where Chromium puts a later `<template for>`.
    fn marks_place(&mut self, at: usize) -> Result<bool> {
        Ok(self.tape.has(at, b"start")? || self.tape.has(at, b"marker")?)
    }

    fn is_tag_name(&mut self, at: usize, name: &str) -> Result<bool> {
        Ok(self.has_letters(at, name)? && self.tape.peek(at + name.len(), NAME_END)?.is_some())
    }

    /// Whether `letters` stand at `at`, in either case.
    fn has_letters(&mut self, at: usize, letters: &str) -> Result<bool> {
        for (offset, letter) in letters.bytes().enumerate() {
            if self.tape.peek(at + offset, Set::letter(letter, true))?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether `text` stands just before `at`, and not before `start`.
    fn follows(&mut self, at: usize, start: usize, text: &[u8]) -> Result<bool> {
        Ok(at >= start + text.len() && self.tape.has(at - text.len(), text)?)
    }

    fn comment(&mut self, start: usize) -> Result<Token> {
        if self.xml {
            return self.through(start, b"-->").map(|_| Token::Comment);
        }
        let mut end = self.tape.until(start, TAG_END)?;
        // The opening dashes count, as in `<!-->`, but not before a `!`.
        while end < self.tape.len()
            && !self.follows(end, start - 2, b"--")?
            && !self.follows(end, start, b"--!")?
        {
            end = self.tape.until(end + 1, TAG_END)?;
        }
        self.bogus_comment(end)
    }

    fn bogus_comment(&mut self, start: usize) -> Result<Token> {
        self.at = (self.tape.until(start, TAG_END)? + 1).min(self.tape.len());
        Ok(Token::Comment)
    }

    fn cdata(&mut self, start: usize) -> Result<Token> {
        Ok(Token::Raw(start..self.through(start, b"]]>")?))
    }

    /// Goes past the first `closer` from `start` on, which ends in `>`, and tells where that starts.
    fn through(&mut self, start: usize, closer: &[u8]) -> Result<usize> {
        self.at = start;
        while self.at < self.tape.len() {
            self.bogus_comment(self.at)?;
            if self.follows(self.at, start, closer)? {
                return Ok(self.at - closer.len());
            }
        }
        Ok(self.at)
    }

    /// The tag whose name starts at `start`. `None` if the page ends inside it.
    fn tag(&mut self, start: usize) -> Result<Option<Tag>> {
        self.at = start + self.tape.word(start, NAME_END)?.len();
        let mut tag = Tag { name: start..self.at, ..Tag::default() };
        while let Some(byte) = self.tape.byte(self.at)? {
            self.at += 1;
            if byte == b'>' {
                return Ok(Some(tag));
            }
            tag.self_closing = byte == b'/';
            if !NAME_END.contains(byte) {
                tag.attributes.push(self.attribute()?);
            }
        }
        Ok(None)
    }

    /// The attribute whose first byte was just read.
    fn attribute(&mut self) -> Result<Attribute> {
        let name = self.at - 1..self.tape.until(self.at, const { NAME_END.with(Set::of(b"=")) })?;
        let is_id = self.tape.show(name.clone())?.eq_ignore_ascii_case(b"id");
        self.at = self.tape.past(name.end, SPACE)?;
        let value = if self.tape.is(self.at, b'=')? { self.value()? } else { name.end..name.end };
        if self.xml && !matches!(self.tape.bytes()[value.start - 1], b'"' | b'\'') {
            return Err(super::ill_formed(name.start));
        }
        if is_id && self.edition == Edition::V1 {
            v1::find_references(self.tape, value.clone())?;
        }
        Ok(Attribute { name, value })
    }

    /// The value after the `=` at the current position.
    fn value(&mut self) -> Result<Range<usize>> {
        let first = self.tape.past(self.at + 1, SPACE)?;
        let quote = self.tape.peek(first, const { Set::of(b"\"'") })?;
        let start = first + usize::from(quote.is_some());
        let end = self.tape.until(start, quote.map_or(SPACE.with(TAG_END), |quote| Set::of(&[quote])))?;
        self.at = (end + usize::from(quote.is_some())).min(self.tape.len());
        Ok(start..end)
    }
}
