//! Exactly one request, in a form that every server reads the same way.

use std::ops::Range;

use blindnotary_zk::relation::{ByteSet, Shape};

use super::{Header, LINE_BREAK, Pipeline, Reader, is_token, marker, number, value};
use crate::{
    error::{Kind, Result},
    tape::{Set, Tape},
};

/// Headers with which some servers replace the host or the target. They would make the two things
/// that every lender checks a lie.
const REDIRECTING: &[&str] = &[
    "forwarded",
    "x-forwarded-host",
    "x-forwarded-server",
    "x-host",
    "x-original-host",
    "x-original-uri",
    "x-original-url",
    "x-rewrite-url",
];

/// Headers that are never hidden. With them a server may drop other headers, read the body another
/// way, send only a part of the page, or take the request for another method.
const STEERING: &[&str] = &[
    "connection",
    "content-encoding",
    "content-type",
    "range",
    "x-http-method",
    "x-http-method-override",
    "x-method-override",
];

/// What ends a value in a query, for one server or another.
const VALUE_END: Set = LINE_BREAK.with(Set::of(b" \t\x0b\x0c\0&;#"));

/// The layout of a request.
pub struct Request {
    /// As it was spelled.
    pub method: String,
    /// The path and the query.
    pub target: Range<usize>,
    /// The name and the place of each value in the query. A part without `=` is a value with no name.
    pub query: Vec<(String, Range<usize>)>,
    /// The value of Host.
    pub host: String,
    /// In order.
    pub headers: Vec<Header>,
    /// Where the body lies.
    pub body: Range<usize>,
    /// Whether the [`marker`] follows it, and ends the record.
    pub has_marker: bool,
}

impl Request {
    /// Walks all of `tape`: one request, and perhaps the [`marker`]. Values in the query, most header values and the body may be hidden.
    pub fn walk(tape: &mut Tape) -> Result<Self> {
        let request = Self::walk_v1(tape)?;
        for (_, value) in &request.query {
            tape.require(vec![value.clone()], Shape::within(ByteSet::of(&Vec::from_iter(0..128))))?;
        }
        Ok(request)
    }

    /// The walk of a proof in the first format, which doesn't prove that hidden values in the query are ASCII.
    pub fn walk_v1(tape: &mut Tape) -> Result<Self> {
        let request = Self::walk_from(tape, 0)?;
        let extra = tape.len() - request.body.end;
        let problem = format_args!("the request is followed by {extra} more bytes");
        Kind::Request.unless(extra == 0 || request.has_marker, problem)?;
        Ok(request)
    }

    /// Walks the request that starts `at`, whatever follows it. Hidden values in its query aren't proved to be ASCII.
    pub fn walk_from(tape: &mut Tape, at: usize) -> Result<Self> {
        let mut reader = Reader::new(tape, at, Kind::Request);
        let method = reader.word(VALUE_END)?;
        if !is_token(method) || method.eq_ignore_ascii_case(b"CONNECT") || reader.next()? != b' ' {
            return Err(reader.bad("has no method that can be proved"));
        }
        let start = reader.at;
        let query = target(&mut reader)?;
        let target = start..reader.at;
        if !reader.tape.bytes()[target.clone()].is_ascii() {
            return Err(reader.bad("has a target that isn't percent-encoded"));
        }
        if reader.word(LINE_BREAK)? != b" HTTP/1.1" {
            return Err(reader.bad("isn't HTTP/1.1, or has a malformed target"));
        }
        reader.line_end()?;

        let headers = reader.headers()?;
        for header in &headers {
            // CGI and its heirs don't tell `_` from `-`.
            let name = header.name.to_ascii_lowercase().replace('_', "-");
            if name == "transfer-encoding" {
                return Err(reader.bad("has a Transfer-Encoding, but only a Content-Length can be proved"));
            }
            if REDIRECTING.contains(&name.as_str()) {
                return Err(reader.bad(&format!("has {}, which could lead to another page", header.name)));
            }
            if STEERING.contains(&name.as_str()) {
                header.text(reader.tape)?;
            }
        }
        if headers.iter().filter(|header| header.is("host")).count() != 1 {
            return Err(reader.bad("must have exactly one Host"));
        }
        let host = value(&headers, "host", reader.tape)?.unwrap_or_default();
        let length = value(&headers, "content-length", reader.tape)?
            .map_or(Some(0), |length| number(length.as_bytes(), 10))
            .ok_or_else(|| reader.bad("has a malformed or repeated Content-Length"))?;
        let body = reader.take(length)?;
        let marker = marker(&host);
        let has_marker = tape.len() - body.end == marker.len() && tape.has(body.end, marker.as_bytes())?;
        let method = String::from_utf8_lossy(method).into_owned();
        Ok(Self { method, target, query, host, headers, body, has_marker })
    }

    /// What a record that has only this request, and any marker, asks of its server.
    pub fn pipeline(&self) -> Pipeline {
        Pipeline { has_marker: self.has_marker, ..Pipeline::single(&self.method) }
    }

    /// The name in Host, without a port.
    pub fn server(&self) -> String {
        match self.host.rsplit_once(':') {
            Some((name, port)) if number(port.as_bytes(), 10).is_some() => bare(name),
            _ => bare(&self.host),
        }
    }
}

/// A host in lower case, without a final dot or an IPv6 address's brackets.
fn bare(host: &str) -> String {
    let address = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
    address.or(host.strip_suffix('.')).unwrap_or(host).to_ascii_lowercase()
}

/// Walks a path and its query. A target that names a host of its own would override Host.
fn target(reader: &mut Reader) -> Result<Vec<(String, Range<usize>)>> {
    let printable = |word: &[u8]| word.iter().all(u8::is_ascii_graphic);
    let path = reader.word(const { Set::of(b" ?") })?;
    if !path.starts_with(b"/") || !printable(path) {
        return Err(reader.bad("has a target that isn't a plain path"));
    }
    let mut query = Vec::new();
    while reader.tape.peek(reader.at, const { Set::of(b"?&;") })?.is_some() {
        reader.at += 1;
        let start = reader.at;
        reader.at = reader.tape.until(start, const { VALUE_END.with(Set::of(b"=")) })?;
        if !reader.tape.is(reader.at, b'=')? {
            query.push((String::new(), start..reader.at));
            continue;
        }
        let name = reader.tape.show(start..reader.at)?;
        if !printable(name) {
            return Err(reader.bad("has a malformed query"));
        }
        let start = reader.at + 1;
        reader.at = reader.tape.until(start, VALUE_END)?;
        query.push((String::from_utf8_lossy(name).into_owned(), start..reader.at));
    }
    Ok(query)
}
