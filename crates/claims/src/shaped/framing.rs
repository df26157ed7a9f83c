//! HTTP/1.1 framing (RFC 9112): where each response's head and body lie in a session's stream.
//!
//! Prover and verifier make the same walk. The verifier has zeros for hidden bytes, and no zero is any part of the
//! framing, so a proof that hides too much doesn't walk. One that hides too little differs from [`Layout::hidden`].

use std::{ops::Range, sync::LazyLock};

use blindnotary_template::{
    Request,
    shape::{Cut, Document, Header, public_headers},
};
use blindnotary_zk::relation::{Automaton, Shape};
use serde::{Deserialize, Serialize};

use super::coding::{check_inflated, gzip_label, inflate};
use crate::{
    completeness::MAY_GO_ON,
    error::{Error, Kind, Result},
    file::bounds::Item,
    http::{NO_CODING, is_token, number, without_status_line},
    page::Page,
    stored,
};

/// How the answer to the marker starts. The rest of it stays hidden.
pub(super) const STATUS_LINE: &[u8] = b"HTTP/1.";
/// The name under which the version of HTTP is stated, as if it were a header.
const VERSION: &str = "http";
/// The most line breaks and blanks that may stray after a response.
const MAX_STRAY: usize = 16;
const UNPARTED: &str = "nothing shows where a page ends and the next begins";

/// One whole head with no second status line in it, and then nothing. If a memo passes for the start of the marker's
/// answer, then the rest of its page and the true answer follow.
static LONE_HEAD: LazyLock<Shape> = LazyLock::new(|| {
    #[derive(Clone, Copy, PartialEq, Eq, Hash)]
    enum At {
        Start,
        /// After this many bytes of [`STATUS_LINE`].
        Line(usize),
        LineStart,
        Name,
        End,
    }
    let step = |&at: &At, byte: u8| match (at, byte) {
        (At::Start, _) | (At::Name, b':') | (At::LineStart, b' ' | b'\t') => Some(At::Line(0)),
        (At::Line(_), b'\n') | (At::LineStart, b'\r') => Some(At::LineStart),
        (At::Line(len), _) if byte == STATUS_LINE[len] => {
            (len + 1 < STATUS_LINE.len()).then_some(At::Line(len + 1))
        }
        (At::Line(_), _) => Some(At::Line(usize::from(byte == STATUS_LINE[0]))),
        (At::LineStart | At::End, b'\r' | b'\n') => Some(At::End),
        (At::LineStart | At::Name, _) => is_token(&[byte]).then_some(At::Name),
        (At::End, _) => None,
    };
    Shape::Automaton(Automaton::explore(At::Start, step, |&at| at == At::End).expect("it has few states"))
});

/// What a proof states of a hidden head. The shape's reader proves it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Head {
    /// Its bytes, with those of any interim heads.
    pub len: u32,
    /// Its headers for framing and age.
    #[serde(deserialize_with = "stored::headers")]
    pub headers: Vec<Header>,
    /// Whether a cache's report leaves its age unknown. That needs no proof, since it can only count against the page.
    pub may_be_cached: bool,
}

impl Item for Head {}

/// A request, as far as it decides how its response is framed.
pub struct Asked<'t> {
    pub request: &'t Request,
    /// Whether its page's reader refuses a body that is cut short.
    pub shows_end: bool,
    /// Whether no memo can follow what that reader takes for the end.
    pub shows_very_end: bool,
    /// What it would do to drop the end of its body.
    pub cut: Cut,
    /// What its body is, if that is disclosed.
    pub document: Option<&'t Document>,
}

/// All that a server sent in one session.
pub struct Stream<'a> {
    pub data: &'a [u8],
    /// Whether close_notify follows.
    pub is_closed: bool,
    /// Whether the marker followed the requests.
    pub has_marker: bool,
}

/// Where everything lies in a stream.
#[derive(Default)]
pub struct Layout {
    pub responses: Vec<Response>,
    /// The framing itself and any documents, in order.
    disclosed: Vec<Range<usize>>,
    /// Chunks' extensions and trailers. They are hidden, and must be proved to have no line break.
    pub free_lines: Vec<Range<usize>>,
    /// A run that must be proved to have this shape, or else the last page may not end where its length says.
    pub last_end: Option<(Shape, Range<usize>)>,
    pub stop: Stop,
    /// Whether the marker's answer follows the last page.
    pub has_marker_answer: bool,
}

/// What shows that nothing of a last, hidden page which matters lies beyond its framing.
#[derive(Clone, Default)]
pub enum Stop {
    /// Its own text, its last chunk, or a length that is known to count bytes.
    #[default]
    Proved,
    /// Its length, if the body in this run has this shape.
    If(Shape, Range<usize>),
}

impl Asked<'_> {
    fn page(&self) -> Page {
        Page::new(self.request.page_type().unwrap_or_default())
    }

    /// The [`Stop`] of a `body` that only a Content-Length ends.
    fn stop(&self, body: Range<usize>) -> Stop {
        let page = self.page();
        match self.cut {
            _ if self.request.length_counts_bytes() || self.document.is_some() => Stop::Proved,
            Cut::Shows => Stop::Proved,
            Cut::IsHarmlessAfter(boundary) => Stop::If(page.sure_of_length(Some(boundary)), body),
            Cut::Misleads => Stop::If(page.sure_of_length(None), body),
        }
    }
}

pub struct Response {
    pub stated: Head,
    pub head: Range<usize>,
    /// The body's pieces, without the chunks' framing.
    pub body: Vec<Range<usize>>,
    /// The body without framing or compression, if it is disclosed. It then has no pieces for a reader.
    pub document: Option<Vec<u8>>,
    /// What its compression says of that document.
    pub gzip_label: Option<String>,
    /// The lines after the last chunk, without the empty one.
    pub trailers: Range<usize>,
    /// Whether it is a document that may be longer than its Content-Length. What follows may then be its memo.
    pub may_go_on: bool,
}

/// What says where a body ends.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Framing {
    Length(u64),
    Chunked,
    Close,
}

impl Head {
    /// The head at the start of `text`, of which nothing is hidden.
    pub fn of(text: &[u8]) -> Result<Self> {
        let len = final_head(text).ok_or_else(|| Error::incomplete(None))?.end;
        let headers = public_headers(&text[..len]).ok_or_else(|| malformed("has a malformed head"))?;
        Ok(Self { len: len as u32, headers, may_be_cached: false })
    }

    /// The version of HTTP, such as `1.1`.
    pub fn version(&self) -> String {
        self.list(VERSION).concat()
    }

    /// The name and the value of each header.
    pub fn stated(&self) -> impl Iterator<Item = (&str, &str)> {
        let headers = self.headers.iter().filter(|header| header.name != VERSION);
        headers.map(|header| (header.name.as_str(), header.value.trim()))
    }

    /// The items of every header with this name, in lower case.
    fn list(&self, name: &str) -> Vec<String> {
        let values = self.headers.iter().filter(|header| header.name == name);
        values.flat_map(|it| it.value.split(',')).map(|item| item.trim().to_ascii_lowercase()).collect()
    }

    /// Whether a length or compression shows where its body ends. A proxy may end the chunks of a response that it gave up.
    pub(super) fn bounds_body(&self) -> bool {
        let has_length =
            self.codings("transfer-encoding").is_empty() && !self.list("content-length").is_empty();
        has_length || !self.codings("content-encoding").is_empty()
    }

    fn announces_close(&self) -> bool {
        let has = |option: &str| self.list("connection").iter().any(|item| item == option);
        has("close") || (self.version() == "1.0" && !has("keep-alive"))
    }

    /// The items of the header `name` that say how the body was changed.
    fn codings(&self, name: &str) -> Vec<String> {
        self.list(name).into_iter().filter(|it| !NO_CODING.contains(&&**it)).collect()
    }

    fn framing(&self, &Asked { request, document, .. }: &Asked) -> Result<Framing> {
        if request.method() == "HEAD" || matches!(request.status(), 204 | 304) {
            return Ok(Framing::Length(0));
        }
        let transfer = self.codings("transfer-encoding");
        if transfer.iter().any(|coding| coding != "chunked") {
            return Err(malformed("has a Transfer-Encoding other than chunked").because("compressed"));
        }
        if document.is_none() && !self.codings("content-encoding").is_empty() {
            let problem = "is compressed, though it was asked not to be. No part of a compressed page can be hidden, so \
                           a template can only show it whole, as a `document`";
            return Err(malformed(problem).because("compressed"));
        }
        if !transfer.is_empty() {
            let is_old = self.version() == "1.0";
            return if is_old { Err(malformed("is HTTP/1.0, but has chunks")) } else { Ok(Framing::Chunked) };
        }
        let mut lengths =
            Vec::from_iter(self.list("content-length").iter().map(|it| number(it.as_bytes(), 10)));
        lengths.dedup();
        match lengths[..] {
            [] => Ok(Framing::Close),
            [Some(length)] => Ok(Framing::Length(length)),
            _ => Err(malformed("has a malformed Content-Length")),
        }
    }
}

/// Where the first head of `text` lies whose status isn't 1xx.
fn final_head(text: &[u8]) -> Option<Range<usize>> {
    let mut head = 0..0;
    for line in text.split_inclusive(|&byte| byte == b'\n') {
        head.end += line.len();
        if matches!(line, b"\r\n" | b"\n") {
            if text.get(head.start + "HTTP/1.1 ".len()) != Some(&b'1') {
                return Some(head);
            }
            head.start = head.end;
        }
    }
    None
}

/// The final status of the response at the start of `text`.
pub(crate) fn status_of(text: &[u8]) -> Option<u16> {
    let digits = text[final_head(text)?].get("HTTP/1.1 ".len()..)?.get(..3)?;
    number(digits, 10).map(|status| status as u16)
}

fn malformed(problem: &str) -> Error {
    Kind::Response.error(format!("the server's response {problem}"))
}

/// The refusal of pages that might be proved with a session for each.
pub(crate) fn unshared(cause: &str) -> Error {
    Kind::Response.error(format!("{cause}, so these requests can't share a session")).because("pipelining")
}

impl Stream<'_> {
    /// Finds exactly one whole response for each request. `head_at` is given a response's position among them and its
    /// first byte's in the stream.
    pub fn walk(&self, asked: &[Asked], head_at: impl Fn(usize, usize) -> Result<Head>) -> Result<Layout> {
        let mut walker = Walker { data: self.data, at: 0, layout: Layout::default() };
        let mut inflated = 0;
        for (position, own @ Asked { shows_end, shows_very_end, .. }) in asked.iter().enumerate() {
            let stated = head_at(position, walker.at)?;
            let head = walker.take(stated.len.into())?;
            let framing = stated.framing(own)?;
            let codings = stated.codings("content-encoding");
            // An application can miscount a length, but chunks are counted by libraries, and compression shows its end.
            let is_end_sure = *shows_very_end
                || matches!(framing, Framing::Chunked | Framing::Length(0))
                || !codings.is_empty();
            let is_last = position + 1 == asked.len();
            let may_be_followed = is_end_sure || own.document.is_some_and(Document::may_be_followed);
            if !is_last && (!may_be_followed || framing == Framing::Close || stated.announces_close()) {
                return Err(unshared(UNPARTED));
            }
            // A document's own text is judged once it has been read.
            let may_show_end = *shows_end || own.document.is_some();
            let first_piece = walker.layout.disclosed.len();
            let (mut body, trailers) = match framing {
                Framing::Length(length) => (vec![walker.take(length)?], 0..0),
                Framing::Chunked if may_show_end => walker.chunks()?,
                // A server may send the last chunk for an application that has crashed.
                Framing::Chunked => {
                    let problem = "neither a Content-Length nor the page's own text shows that it is whole. The \
                                   template must describe an end that nothing else in the page can spell: the \
                                   closing tag of one element around all of it, or a last line of CSV";
                    return Err(Kind::Response.error(problem).because("end"));
                }
                // A server that gives a response up closes in the same way.
                Framing::Close if self.is_closed && may_show_end => {
                    (vec![walker.take(walker.rest().len() as u64)?], 0..0)
                }
                Framing::Close => {
                    let problem =
                        "only the close of the connection ends the body, so it may have been cut short";
                    return Err(Kind::Response.error(problem).because("end"));
                }
            };
            let (mut document, mut label) = (None, None);
            if let Some(kind) = own.document {
                let packed = Vec::from_iter(body.iter().flat_map(|it| &self.data[it.clone()]).copied());
                label = gzip_label(&packed);
                let bytes = inflate(packed, &codings)?;
                inflated += bytes.len();
                check_inflated(inflated)?;
                if !matches!(framing, Framing::Length(_)) && !kind.shows_end(&bytes) {
                    let problem =
                        "neither a Content-Length nor the document's own text shows that it is whole";
                    return Err(Kind::Response.error(problem).because("end"));
                }
                if !is_last && !is_end_sure && !kind.shows_end(&bytes) {
                    return Err(unshared(UNPARTED));
                }
                walker.layout.disclosed.extend(body.iter().filter(|run| !run.is_empty()).cloned());
                walker.layout.disclosed[first_piece..].sort_by_key(|run| run.start);
                document = Some(bytes);
            }
            let rests_on_length = !is_end_sure && framing != Framing::Close;
            let may_go_on = rests_on_length
                && !own.request.length_counts_bytes()
                && document.as_ref().is_some_and(|bytes| own.page().file_may_go_on(bytes));
            walker.stray();
            if is_last {
                // The marker's answer may fill up a page that was cut short, and a memo may pass for that answer.
                walker.layout.last_end = (self.has_marker && !is_end_sure).then(|| match walker.rest() {
                    [] => (without_status_line(self.is_closed), head.end..self.data.len()),
                    _ => (LONE_HEAD.clone(), walker.at..self.data.len()),
                });
                if rests_on_length {
                    walker.layout.stop = own.stop(body[0].clone());
                }
                let may_lack_answer = is_end_sure || *shows_end || self.is_closed || stated.announces_close();
                walker.end(self.has_marker, may_lack_answer)?;
            }
            body.retain(|_| document.is_none());
            walker.layout.responses.push(Response {
                stated,
                head,
                body,
                document,
                gzip_label: label,
                trailers,
                may_go_on,
            });
        }
        Ok(walker.layout)
    }
}

impl Layout {
    /// The head of each response in `data`.
    pub fn heads<'d>(&self, data: &'d [u8]) -> impl Iterator<Item = &'d [u8]> {
        self.responses.iter().map(|response| &data[response.head.clone()])
    }

    /// Checks [`Layout::last_end`] in a stream of which nothing is hidden.
    pub fn check_last_end(&self, stream: &[u8]) -> Result<()> {
        let holds = self.last_end.iter().all(|(shape, run)| shape.admits(&stream[run.clone()]));
        if holds {
            Ok(())
        } else {
            Err(malformed("may not end where its Content-Length says").because("end"))
        }
    }

    /// Checks [`Layout::stop`] and each document's end, in a stream of which nothing is hidden.
    pub fn check_stop(&self, stream: &[u8]) -> Result<()> {
        let stops = match &self.stop {
            Stop::Proved => true,
            Stop::If(shape, body) => shape.admits(&stream[body.clone()]),
        };
        match stops && self.responses.iter().all(|it| !it.may_go_on) {
            true => Ok(()),
            false => Err(Kind::Response.error(MAY_GO_ON).because("end")),
        }
    }

    /// The runs that a proof hides of a stream of `len` bytes: all but the framing.
    pub fn hidden(&self, len: usize) -> Vec<Range<usize>> {
        let starts = [0].into_iter().chain(self.disclosed.iter().map(|run| run.end));
        let ends = self.disclosed.iter().map(|run| run.start).chain([len]);
        starts.zip(ends).map(|(start, end)| start..end).filter(|run| !run.is_empty()).collect()
    }
}

impl Response {
    /// The body, out of the whole `stream`.
    pub fn gather<T: Clone>(&self, stream: &[T]) -> Vec<T> {
        self.body.iter().flat_map(|piece| &stream[piece.clone()]).cloned().collect()
    }
}

struct Walker<'a> {
    data: &'a [u8],
    at: usize,
    layout: Layout,
}

impl<'a> Walker<'a> {
    fn rest(&self) -> &'a [u8] {
        &self.data[self.at..]
    }

    /// Passes over `len` hidden bytes.
    fn take(&mut self, len: u64) -> Result<Range<usize>> {
        let left = self.rest().len() as u64;
        if len > left {
            return Err(Error::incomplete(None));
        }
        let start = self.at;
        self.at += len as usize;
        Ok(start..self.at)
    }

    /// Passes over the next `len` bytes, which are there and are disclosed.
    fn disclose(&mut self, len: usize) -> &'a [u8] {
        let run = self.at..self.at + len;
        self.at = run.end;
        self.layout.disclosed.extend((len > 0).then(|| run.clone()));
        &self.data[run]
    }

    fn stray(&mut self) {
        self.disclose(
            self.rest().iter().take(MAX_STRAY).take_while(|byte| b"\r\n \t".contains(byte)).count(),
        );
    }

    /// Passes over the hidden rest of a line and its disclosed end, and says whether there was any rest.
    fn line(&mut self) -> Result<bool> {
        let len = memchr::memchr2(b'\r', b'\n', self.rest()).ok_or_else(|| Error::incomplete(None))?;
        let hidden = self.take(len as u64)?;
        self.layout.free_lines.extend((len > 0).then_some(hidden));
        self.line_end().map(|()| len > 0)
    }

    fn line_end(&mut self) -> Result<()> {
        if !self.rest().starts_with(b"\r\n") {
            return Err(malformed("has a chunk whose line doesn't end in CR LF"));
        }
        self.disclose(2);
        Ok(())
    }

    /// Passes over all chunks and the trailers, and returns the chunks' data and the trailers.
    fn chunks(&mut self) -> Result<(Vec<Range<usize>>, Range<usize>)> {
        let mut pieces = Vec::new();
        loop {
            let is_in_size = |byte: &&u8| byte.is_ascii_hexdigit() || b" \t".contains(byte);
            let digits = self.disclose(self.rest().iter().take_while(is_in_size).count());
            let size =
                number(digits.trim_ascii_end(), 16).ok_or_else(|| malformed("has a malformed chunk size"))?;
            if self.rest().starts_with(b";") {
                self.disclose(1);
                self.line()?;
            } else {
                self.line_end()?;
            }
            if size == 0 {
                let start = self.at;
                while self.line()? {}
                return Ok((pieces, start..self.at - "\r\n".len()));
            }
            pieces.push(self.take(size)?);
            self.line_end()?;
        }
    }

    /// Checks that nothing follows the last response but the marker's answer.
    fn end(&mut self, has_marker: bool, may_lack_answer: bool) -> Result<()> {
        match self.rest() {
            [] if has_marker && !may_lack_answer => Err(Error::incomplete(None)),
            [] => Ok(()),
            rest if has_marker && rest.starts_with(STATUS_LINE) => {
                self.disclose(STATUS_LINE.len());
                self.layout.has_marker_answer = true;
                Ok(())
            }
            _ => {
                Err(malformed("is followed by more than its framing says, which may be an error")
                    .because("end"))
            }
        }
    }
}
