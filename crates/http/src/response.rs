//! Exactly one complete final response, after any interim ones.

use std::ops::Range;

use super::{BLANK, Header, LINE_BREAK, Reader, WHITE_SPACE, number, value};
use crate::{
    MAX_BODY,
    error::{Error, Kind, Result},
    tape::{Set, Tape},
};

const MAX_INTERIM: usize = 64;

/// What servers write where a coding belongs, and mean none by. Browsers ignore any name that they don't know,
/// but one that is unknown here might be a real compression, whose bytes would be read as text.
pub const NO_CODING: [&str; 9] =
    ["", "identity", "none", "binary", "7bit", "8bit", "utf-8", "utf8", "iso-8859-1"];

/// A status line and its headers.
pub struct Head {
    /// The status code.
    pub status: u16,
    /// Where the status line lies.
    pub line: Range<usize>,
    /// In order.
    pub headers: Vec<Header>,
}

/// What says where a response's body ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Framing {
    /// The request's method or the status: there is no body.
    Bodyless,
    /// An empty chunk.
    Chunked,
    /// Content-Length.
    Length,
    /// Only the close. Servers close in the same way when they give a response up, so the body may be cut.
    Close,
}

/// The layout of a response.
pub struct Response {
    /// Where all of it lies. That of a stream's last response takes in any stray bytes after it.
    pub extent: Range<usize>,
    /// The 1xx responses.
    pub interim: Vec<Head>,
    /// The final response.
    pub head: Head,
    /// The body's pieces, without the chunks' framing.
    pub body: Vec<Range<usize>>,
    /// Where chunks have extensions.
    pub extensions: Vec<Range<usize>>,
    /// The headers after the last chunk.
    pub trailers: Vec<Header>,
    /// Whether a line among the headers or trailers is folded, or has no name and colon. It stays hidden.
    pub has_nameless_line: bool,
    /// The compressions of the body, in lower case, first applied first.
    pub codings: Vec<String>,
    /// The value of each Content-Type.
    pub content_types: Vec<String>,
    /// What says where the body ends.
    pub framing: Framing,
    /// Whether more than white space or the marker's answer follows its Content-Length, so that the page may go on.
    pub has_surplus: bool,
    /// Whether another page follows it where only its Content-Length says that it ends. Whoever relies on that page
    /// must read this one to an end of its own.
    pub must_show_end: bool,
}

impl Response {
    /// Walks all of `tape`, which answers a request with `method`. `closed` says whether
    /// close_notify follows. Most header values, chunk extensions and the body may be hidden.
    pub fn walk(tape: &mut Tape, method: &str, closed: bool) -> Result<Self> {
        let mut response = Self::walk_from(tape, 0, method, closed)?;
        response.end_stream(tape)?;
        Ok(response)
    }

    /// Walks the response that begins at `start`, whatever follows it.
    pub(super) fn walk_from(tape: &mut Tape, start: usize, method: &str, closed: bool) -> Result<Self> {
        let mut reader = Reader::new(tape, start, Kind::Response);
        let mut interim = Vec::new();
        let head = loop {
            let head = head(&mut reader)?;
            match head.status {
                101 => return Err(reader.bad("switches to another protocol")),
                200.. => break head,
                _ if interim.len() == MAX_INTERIM => return Err(reader.bad("has too many interim parts")),
                _ => interim.push(head),
            }
        };
        let mut list = |name| -> Result<Vec<String>> {
            let joined = value(&head.headers, name, reader.tape)?.unwrap_or_default().to_ascii_lowercase();
            let mut codings: Vec<String> = Vec::new();
            for item in joined.split(',').map(str::trim).filter(|item| !NO_CODING.contains(item)) {
                if codings.len() == super::MAX_HEADERS {
                    return Err(reader.bad("lists too many codings"));
                }
                codings.push(item.to_owned());
            }
            Ok(codings)
        };
        let mut codings = list("content-encoding")?;
        let mut transfer = list("transfer-encoding")?;
        // A proxy may repeat the header without chunking again.
        transfer.dedup_by(|next, first| next == "chunked" && first == "chunked");
        let lengths = value(&head.headers, "content-length", reader.tape)?;
        let mut content_types = Vec::new();
        for header in head.headers.iter().filter(|header| header.is("content-type")) {
            content_types.push(header.text(reader.tape)?);
        }

        let mut body = Vec::new();
        let mut extensions = Vec::new();
        let mut trailers = Vec::new();
        let framing = if method == "HEAD" || matches!(head.status, 204 | 304) {
            // Such a response ends with its headers, whatever they say.
            Framing::Bodyless
        } else if !transfer.is_empty() && reader.tape.has(head.line.start, b"HTTP/1.0")? {
            return Err(reader.bad("is HTTP/1.0, but has a Transfer-Encoding"));
        } else if transfer.pop_if(|last| last == "chunked").is_some() {
            chunks(&mut reader, &mut body, &mut extensions)?;
            trailers = reader.headers()?;
            Framing::Chunked
        } else if let Some(lengths) = lengths.filter(|_| transfer.is_empty()) {
            let mut lengths = lengths.split(',').map(|length| number(length.trim().as_bytes(), 10));
            let length = lengths.next().flatten().filter(|&first| lengths.all(|other| other == Some(first)));
            let length = length.ok_or_else(|| reader.bad("has a malformed Content-Length"))?;
            check_length(length)?;
            body.push(reader.take(length)?);
            Framing::Length
        } else if closed {
            body.push(reader.take((reader.tape.len() - reader.at) as u64)?);
            Framing::Close
        } else {
            let cause = "only the close delimits the body, and no close_notify marks it";
            return Err(Kind::Incomplete.error(format!("{}: {cause}", Error::incomplete(None))));
        };
        check_length(body.iter().map(|piece| piece.len() as u64).sum())?;
        codings.append(&mut transfer);
        let extent = start..reader.at;
        Ok(Self {
            extent,
            interim,
            head,
            body,
            extensions,
            trailers,
            has_nameless_line: reader.has_nameless_line,
            codings,
            content_types,
            framing,
            has_surplus: false,
            must_show_end: false,
        })
    }

    /// Takes this for the last response. Stray bytes after it are no part of the page, and may stay hidden. A further
    /// response means that the server saw more requests than were sent, so these might not answer the whole of ours.
    pub(super) fn end_stream(&mut self, tape: &mut Tape) -> Result<()> {
        let rest = tape.past(self.extent.end, WHITE_SPACE)?;
        self.extent.end = tape.len();
        self.has_surplus = matches!(self.framing, Framing::Length | Framing::Bodyless) && rest < tape.len();
        Kind::Response
            .unless(!is_response_at(tape, rest)?, "the server's response is followed by another response")
    }

    /// The headers called `name`, or else the trailers, which must be disclosed.
    pub fn header(&self, name: &str, tape: &mut Tape) -> Result<Option<String>> {
        match value(&self.head.headers, name, tape)? {
            None => value(&self.trailers, name, tape),
            found => Ok(found),
        }
    }

    /// Whether a `Link` header (RFC 8288) may have the `relation`, such as `next`. The links' addresses stay hidden.
    /// Without `searches_hidden`, any header that has a hidden byte may have it.
    pub fn links_to(&self, relation: &str, tape: &mut Tape, searches_hidden: bool) -> Result<bool> {
        for header in self.head.headers.iter().chain(&self.trailers).filter(|header| header.is("link")) {
            let Range { start: mut at, end } = header.value;
            if !searches_hidden && !tape.is_shown(at..end) {
                return Ok(true);
            }
            while at < end {
                let parameters = tape.within(at..end, Set::of(b">"))?;
                at = tape.within(parameters..end, Set::of(b"<"))?;
                if tape.holds(parameters..at, relation.as_bytes(), true)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The relations of its `Link` headers, in lower case, which this discloses. A link that has none gives an empty one.
    pub fn relations(&self, tape: &mut Tape) -> Result<Vec<String>> {
        let mut relations = Vec::new();
        for header in self.head.headers.iter().chain(&self.trailers).filter(|header| header.is("link")) {
            let Range { start: mut at, end } = header.value;
            while at < end {
                let next = tape.within(at + 1..end, Set::of(b"<"))?;
                let own = relations_of_link(tape, at..next)?;
                relations.extend(if own.is_empty() { vec![String::new()] } else { own });
                at = next;
            }
        }
        Ok(relations)
    }

    /// Whether the body is a range out of a page, whose first byte need not be the page's.
    pub fn is_partial(&self) -> bool {
        self.head.status == 206 || self.head.headers.iter().any(|header| header.is("content-range"))
    }
}

fn relations_of_link(tape: &mut Tape, Range { start: mut at, end }: Range<usize>) -> Result<Vec<String>> {
    let mut relations = Vec::new();
    // An address may have a semicolon too.
    at = tape.within(at..end, Set::of(b">"))?;
    loop {
        at = tape.within(at..end, Set::of(b";"))? + 1;
        if at >= end {
            return Ok(relations);
        }
        let name = tape.past(at, WHITE_SPACE)?;
        if name + "rel=".len() > end || !tape.spells(name, b"rel", true)? {
            continue;
        }
        let equals = tape.past(name + "rel".len(), BLANK)?;
        if tape.is(equals, b'=')? {
            at = tape.within(equals + 1..end, Set::of(b";"))?;
            let words = String::from_utf8_lossy(tape.show(equals + 1..at)?).to_ascii_lowercase();
            let words = words.split(|c: char| c.is_whitespace() || "\"',".contains(c));
            relations.extend(words.filter(|word| !word.is_empty()).map(str::to_owned));
        }
    }
}

pub(super) fn is_response_at(tape: &mut Tape, at: usize) -> Result<bool> {
    tape.has(at, b"HTTP/")
}

fn check_length(length: u64) -> Result<()> {
    let problem = format_args!("the response's body is larger than the limit of {MAX_BODY} bytes");
    Kind::TooLarge.unless(length <= MAX_BODY as u64, problem)
}

fn head(reader: &mut Reader) -> Result<Head> {
    let start = reader.at;
    for &expected in b"HTTP/1." {
        if reader.next()? != expected {
            return Err(reader.bad("isn't HTTP/1"));
        }
    }
    let status = match reader.word(LINE_BREAK)? {
        [b'0'..=b'9', b' ', rest @ ..] => rest.split(|&byte| byte == b' ').next(),
        _ => None,
    };
    let status = status.filter(|digits| digits.len() == 3).and_then(|digits| number(digits, 10));
    let status =
        status.filter(|&status| status >= 100).ok_or_else(|| reader.bad("has a malformed status"))?;
    let line = start..reader.at;
    reader.line_end()?;
    Ok(Head { status: status as u16, line, headers: reader.headers()? })
}

/// Walks chunks through the last, empty one.
fn chunks(
    reader: &mut Reader,
    body: &mut Vec<Range<usize>>,
    extensions: &mut Vec<Range<usize>>,
) -> Result<()> {
    loop {
        let size = reader.word(const { WHITE_SPACE.with(Set::of(b";")) })?;
        let size = number(size, 16).ok_or_else(|| reader.bad("has a malformed chunk size"))?;
        reader.at = reader.tape.past(reader.at, BLANK)?;
        if reader.tape.is(reader.at, b';')? {
            let start = reader.at + 1;
            reader.at = reader.tape.until(start, LINE_BREAK)?;
            extensions.push(start..reader.at);
        }
        reader.crlf()?;
        if size == 0 {
            return Ok(());
        }
        check_length(size)?;
        // More chunks may follow, so what this one lacks isn't what the response lacks.
        body.push(reader.take(size).map_err(|_| Error::incomplete(None))?);
        reader.crlf()?;
    }
}
