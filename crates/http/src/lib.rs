//! HTTP/1.1 framing (RFC 9112): from a session's stream to each message's head and body.
//!
//! The stream may be partly hidden. Prover and verifier walk it alike, on a [`tape::Tape`]: the prover learns what it
//! must disclose, and the verifier what must be proved about the rest. The crate does no I/O.

mod caches;
pub mod charset;
pub mod completeness;
mod hidden_reports;
mod pipeline;
mod reports;
mod request;
mod response;
pub mod tape;
mod unlimited;

use std::ops::Range;

use blindnotary_error as error;
pub use caches::allows_storing;
pub use hidden_reports::reader_of_misses;
pub use pipeline::{Pipeline, Responses, marker, with_marker, without_status_line};
pub use request::Request;
pub use response::{Framing, Head, NO_CODING, Response};
pub use unlimited::{is_understood, may_be_kept_for_ever, only_understood};

use crate::{
    error::{Error, Kind, Result},
    tape::{Set, Tape},
};

/// The largest body, before and after it is inflated.
pub const MAX_BODY: usize = 16 << 20;

/// The most header and trailer lines of a request or of a response, interim ones included.
const MAX_HEADERS: usize = 2048;

const LINE_BREAK: Set = Set::of(b"\r\n");
const BLANK: Set = Set::of(b" \t");
const WHITE_SPACE: Set = LINE_BREAK.with(BLANK);
const NAME_END: Set = WHITE_SPACE.with(Set::of(b":;,="));

/// The headers that say where a body ends and how it is read.
const FRAMING: [&str; 3] = ["content-length", "transfer-encoding", "content-encoding"];

/// A header or trailer.
#[derive(Clone, Debug)]
pub struct Header {
    /// As it was spelled.
    pub name: String,
    /// Where the value lies, without the blanks before it. It may span folded lines.
    pub value: Range<usize>,
}

impl Header {
    /// Whether it is called `name`, in any case.
    pub fn is(&self, name: &str) -> bool {
        self.name.eq_ignore_ascii_case(name)
    }

    /// The value, which must be disclosed.
    pub fn text(&self, tape: &mut Tape) -> Result<String> {
        Ok(unfold(&String::from_utf8_lossy(tape.show(self.value.clone())?)))
    }
}

/// A header's value without the blanks around it, and with each fold as one space.
pub fn unfold(value: &str) -> String {
    let lines = value.lines().map(|line| line.trim_matches([' ', '\t'])).filter(|line| !line.is_empty());
    lines.collect::<Vec<_>>().join(" ")
}

/// The values of all headers called `name`, which must be disclosed, joined by commas.
pub fn value(headers: &[Header], name: &str, tape: &mut Tape) -> Result<Option<String>> {
    let named = headers.iter().filter(|header| header.is(name));
    let values = named.map(|header| header.text(tape)).collect::<Result<Vec<_>>>()?;
    Ok((!values.is_empty()).then(|| values.join(", ")))
}

/// Whether `bytes` can be an HTTP method or a header's name.
pub fn is_token(bytes: &[u8]) -> bool {
    !bytes.is_empty()
        && bytes.iter().all(|byte| byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(byte))
}

/// A number of digits alone: no sign and no blanks.
pub fn number(digits: &[u8], radix: u32) -> Option<u64> {
    let digits = str::from_utf8(digits).ok().filter(|digits| !digits.starts_with('+'))?;
    u64::from_str_radix(digits, radix).ok()
}

/// A position in a message.
struct Reader<'t, 'a> {
    tape: &'t mut Tape<'a>,
    at: usize,
    /// [`Kind::Request`] or [`Kind::Response`]. The borrower writes the request, so it gets none
    /// of the leniency that a server might read differently: no bare LF and no folded lines.
    kind: Kind,
    headers_left: usize,
    has_nameless_line: bool,
}

impl<'t, 'a> Reader<'t, 'a> {
    fn new(tape: &'t mut Tape<'a>, at: usize, kind: Kind) -> Self {
        Self { tape, at, kind, headers_left: MAX_HEADERS, has_nameless_line: false }
    }

    fn bad(&self, problem: &str) -> Error {
        let subject = if self.kind == Kind::Request { "the request" } else { "the server's response" };
        self.kind.error(format!("{subject} {problem}"))
    }

    fn cut_short(&self, missing: Option<u64>) -> Error {
        if self.kind == Kind::Request { self.bad("is cut short") } else { Error::incomplete(missing) }
    }

    fn next(&mut self) -> Result<u8> {
        self.at += 1;
        self.tape.byte(self.at - 1)?.ok_or_else(|| self.cut_short(None))
    }

    /// The disclosed bytes before the next one in `set`.
    fn word(&mut self, set: Set) -> Result<&'a [u8]> {
        let word = self.tape.word(self.at, set)?;
        self.at += word.len();
        if self.at < self.tape.len() { Ok(word) } else { Err(self.cut_short(None)) }
    }

    fn crlf(&mut self) -> Result<()> {
        let found = self.next()? == b'\r' && self.next()? == b'\n';
        if found { Ok(()) } else { Err(self.bad("has a line that doesn't end in CR LF")) }
    }

    fn line_end(&mut self) -> Result<()> {
        if self.kind == Kind::Response && self.tape.byte(self.at)? == Some(b'\n') {
            return self.next().map(drop);
        }
        self.crlf()
    }

    /// A header's name and colon. A line of a response that has neither is junk, which browsers skip. It
    /// may be the rest of a cookie, so it stays hidden.
    fn name(&mut self) -> Result<Option<String>> {
        let start = self.at;
        let end = self.tape.until(start, NAME_END)?;
        self.at = self.tape.past(end, BLANK)?;
        let has_blanks = self.at > end;
        let has_colon = self.tape.is(self.at, b':')?;
        let is_response = self.kind == Kind::Response;
        if self.at == self.tape.len() {
            return Err(self.cut_short(None));
        } else if is_response && !has_colon && end > start {
            self.has_nameless_line = true;
            return Ok(None);
        }
        let name = String::from_utf8_lossy(self.tape.show(start..end)?).into_owned();
        // After a blank, browsers obey these and curl doesn't.
        let frames = FRAMING.iter().any(|framing| name.eq_ignore_ascii_case(framing));
        if !is_token(name.as_bytes()) || !has_colon || (has_blanks && (frames || !is_response)) {
            return Err(self.bad("has a malformed header name"));
        }
        self.at += 1;
        Ok(Some(name))
    }

    /// Header lines, through the empty one. Values may be hidden.
    fn headers(&mut self) -> Result<Vec<Header>> {
        let mut headers = Vec::new();
        while self.tape.peek(self.at, LINE_BREAK)?.is_none() {
            let name = self.name()?;
            self.headers_left = self.headers_left.checked_sub(1).ok_or_else(|| {
                Kind::TooLarge.error(self.bad(&format!("has more than {MAX_HEADERS} headers")))
            })?;
            let start = self.tape.past(self.at, BLANK)?;
            self.at = start;
            let end = loop {
                let end = self.tape.until(self.at, LINE_BREAK)?;
                self.at = end;
                self.line_end()?;
                if self.kind == Kind::Request || self.tape.peek(self.at, BLANK)?.is_none() {
                    break end;
                }
                // Some clients take a folded line for a header of its own.
                self.has_nameless_line = true;
            };
            headers.extend(name.map(|name| Header { name, value: start..end }));
        }
        self.line_end()?;
        Ok(headers)
    }

    /// The next `len` bytes, unseen.
    fn take(&mut self, len: u64) -> Result<Range<usize>> {
        let left = (self.tape.len() - self.at) as u64;
        if len > left {
            return Err(self.cut_short(Some(len - left)));
        }
        let start = self.at;
        self.at += len as usize;
        Ok(start..self.at)
    }
}
