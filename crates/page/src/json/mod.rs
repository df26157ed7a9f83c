//! JSON whose keys and values stay hidden: stepping over it, and searching it.

mod assignment;
mod filter;
mod grammar;
mod guard;
mod neighbours;
mod paging;
mod rest;
mod search;
mod trail;

pub(crate) use assignment::assigned;
pub(crate) use guard::unguarded;
pub(crate) use neighbours::survey;
pub(crate) use paging::links_to_next;
pub(crate) use rest::{check_rest, has_second_text};
pub(crate) use search::{Stop, glance, search};
pub(crate) use trail::Trail;

use std::collections::HashMap;

use crate::{
    edition::{Edition, v1},
    error::{Error, Kind, Result},
    tape::{QUOTING, Set, Tape},
    text::Text,
};

const MAX_DEPTH: usize = 512;
const SPACE: Set = Set::of(b" \t\r\n");
/// What ends a number or a literal. The last two keep comments and single quotes, which some
/// servers allow themselves, from passing for one.
const DELIMITER: Set = SPACE.with(Set::of(b"\"{}[],:'/"));

/// The length from which a container's end is worth keeping.
const LONG: usize = 1024;

/// Where the long containers end that were stepped over, by where they start. A second walk would
/// ask the same questions, so many fields in one page cost little more than one.
pub(crate) type Ends = HashMap<usize, usize>;

/// A position in one JSON text.
pub(crate) struct Json<'t, 'a> {
    tape: &'t mut Tape<'a>,
    source: Text,
    edition: Edition,
    /// Whether `source` is in nothing else, so that each character is a byte and has one rule.
    is_body: bool,
    ends: Option<&'t mut Ends>,
    at: usize,
    /// Where the character that [`Json::delimiter`] last looked at ends.
    next: usize,
    /// From here on, every open container is taken to end.
    limit: usize,
}

/// A value in a page.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Node {
    /// As it is spelled.
    pub spelled: Text,
    /// Its characters, if it is a string.
    pub string: Option<Text>,
}

/// A member's name.
#[derive(Clone, Copy)]
struct Key {
    text: Text,
    /// Whether it has escapes of its own.
    escaped: bool,
}

impl Key {
    /// The key as a string.
    fn node(self) -> Node {
        Node {
            spelled: self.text.outer().part(self.text.start - 1..self.text.end + 1),
            string: Some(self.text),
        }
    }
}

impl<'t, 'a> Json<'t, 'a> {
    /// At the start of the JSON that is the body.
    pub fn body(tape: &'t mut Tape<'a>, source: Text, edition: Edition) -> Self {
        Self {
            tape,
            source,
            edition,
            is_body: true,
            ends: None,
            at: source.start,
            next: source.start,
            limit: usize::MAX,
        }
    }

    /// The same, but it keeps `ends` and makes use of them.
    pub fn keeping(self, ends: &'t mut Ends) -> Self {
        Self { ends: Some(ends), ..self }
    }

    /// At the start of the JSON in a string, an attribute or an element.
    pub fn nested(tape: &'t mut Tape<'a>, source: Text, edition: Edition) -> Self {
        Self { is_body: false, ..Self::body(tape, source, edition.max(Edition::V2)) }
    }

    /// Walks all of the text, which must be one value, and goes back to its start.
    pub fn check_whole(&mut self) -> Result<()> {
        self.value()?;
        self.delimiter()?;
        if self.at != self.source.end {
            return Err(self.malformed());
        }
        self.at = self.source.start;
        Ok(())
    }

    /// Where the value here ends.
    pub fn end_of_value(&mut self) -> Result<usize> {
        self.value().map(|()| self.at)
    }

    /// Steps over one value, and tells where it lies.
    fn node(&mut self) -> Result<Node> {
        let is_string = self.delimiter()? == Some(b'"');
        let start = self.at;
        let string = if is_string { Some(self.string()?) } else { self.value().map(|()| None)? };
        Ok(Node { spelled: self.source.part(start..self.at), string })
    }

    /// Steps over one value, seeing only its delimiters.
    fn value(&mut self) -> Result<()> {
        let is_container = matches!(self.delimiter()?, Some(b'{' | b'['));
        let start = self.at;
        if is_container && let Some(&end) = self.ends.as_ref().and_then(|ends| ends.get(&start)) {
            self.at = end;
            return Ok(());
        }
        self.walk_value()?;
        if let Some(ends) =
            self.ends.as_mut().filter(|_| is_container && self.at - start >= LONG && self.at < self.limit)
        {
            ends.insert(start, self.at);
        }
        self.tape.spend(self.at - start)
    }

    /// Keeps the end of the container from `start` to here, however short, so that nothing walks it again.
    fn keep_end(&mut self, start: usize) {
        if let Some(ends) = &mut self.ends {
            ends.insert(start, self.at);
        }
    }

    fn walk_value(&mut self) -> Result<()> {
        let mut open = Vec::new();
        loop {
            let mut more = false;
            match self.delimiter()? {
                Some(b'"') => drop(self.string()?),
                Some(opener @ (b'{' | b'[')) => {
                    let closer = if opener == b'{' { b'}' } else { b']' };
                    more = self.enter(closer)?;
                    open.extend(more.then_some(closer));
                    let problem = format_args!("the JSON is nested more than {MAX_DEPTH} deep");
                    Kind::TooLarge.unless(open.len() <= MAX_DEPTH, problem)?;
                }
                None if self.at < self.source.end => {
                    self.at = self.source.until(self.tape, self.at, DELIMITER)?
                }
                _ => return Err(self.malformed()),
            }
            while !more {
                let Some(&closer) = open.last() else { return Ok(()) };
                more = self.comma_or(closer)?;
                open.pop_if(|_| !more);
            }
            if open.last() == Some(&b'}') {
                self.key()?;
            }
        }
    }

    /// Steps into an object or an array, or over it if it is empty. Tells whether it has items.
    fn enter(&mut self, closer: u8) -> Result<bool> {
        self.at = self.next;
        let empty = self.delimiter()? == Some(closer);
        if empty {
            self.at = self.next;
        }
        Ok(!empty)
    }

    /// Steps over what follows an item. Tells whether another item comes.
    fn comma_or(&mut self, closer: u8) -> Result<bool> {
        let found = if self.at < self.limit { self.delimiter()? } else { None };
        if self.at >= self.limit {
            return Ok(false);
        }
        let found = found.filter(|&byte| byte == b',' || byte == closer);
        let found = found.ok_or_else(|| self.malformed())?;
        self.at = self.next;
        Ok(found == b',')
    }

    /// Steps over a key and its colon.
    fn key(&mut self) -> Result<Key> {
        if self.delimiter()? != Some(b'"') {
            return Err(self.malformed());
        }
        let key = self.string_with_backslashes()?;
        if self.delimiter()? != Some(b':') {
            return Err(self.malformed());
        }
        self.at = self.next;
        Ok(key)
    }

    fn is_named(&mut self, key: Key, name: &str) -> Result<bool> {
        let tape = &mut *self.tape;
        match (self.edition, key.escaped) {
            (Edition::V1, _) => v1::equals(tape, &key.text, key.escaped, name),
            (_, true) => key.text.equals(tape, name, false),
            (_, false) => key.text.outer().equals(tape, name, false),
        }
    }

    /// Steps over the string whose quote is here.
    fn string(&mut self) -> Result<Text> {
        if !self.is_body {
            return Ok(self.string_with_backslashes()?.text);
        }
        let start = self.next;
        self.at = self.tape.string_end(start)? + 1;
        if self.at <= self.source.end {
            Ok(self.source.string(start..self.at - 1))
        } else {
            Err(self.malformed())
        }
    }

    /// Like [`Json::string`], but discloses where the escapes are.
    fn string_with_backslashes(&mut self) -> Result<Key> {
        let start = self.next;
        let mut escaped = false;
        self.at = start;
        loop {
            self.at = self.source.until(self.tape, self.at, QUOTING)?;
            let step = self.source.step(self.tape, self.at, QUOTING)?;
            match step.found {
                Some(b'"') => {
                    let text = self.source.string(start..self.at);
                    self.at = step.next;
                    return Ok(Key { text, escaped });
                }
                // Whatever follows a backslash stays in the string.
                Some(_) if self.is_body => self.at = step.next + 1,
                Some(_) => self.at = self.source.step(self.tape, step.next, QUOTING)?.next,
                None => return Err(self.malformed()),
            }
            escaped = true;
        }
    }

    /// Skips white space, and gives the delimiter that stands there, if one does.
    #[inline]
    fn delimiter(&mut self) -> Result<Option<u8>> {
        loop {
            let step = self.source.step(self.tape, self.at, DELIMITER)?;
            self.next = step.next;
            if !step.found.is_some_and(|byte| SPACE.contains(byte)) {
                return Ok(step.found);
            }
            self.at = step.next;
        }
    }

    fn malformed(&self) -> Error {
        let subject = if self.is_body { "the page" } else { "what stands before >>" };
        Kind::Selector.error(format!("{subject} isn't JSON at byte {}", self.at))
    }
}

/// A field's text: a string's decoded value, or any other value as it is spelled.
pub(crate) fn text(value: &str) -> Result<String> {
    let parsed = if value.starts_with('"') {
        serde_json::from_str(value)
    } else {
        serde_json::from_str::<serde::de::IgnoredAny>(value).map(|_| value.to_owned())
    };
    parsed.map_err(|error| Kind::Selector.error(format!("the value isn't JSON: {error}")))
}
