//! Several requests in one record, and their responses in one stream (RFC 9112, section 9.3.2).
//!
//! Nothing in a response names its request. It is the n-th request's only because n - 1 responses end before
//! it, so every response starts exactly where the framing of the one before ends. No status line is ever
//! searched for: a payment's memo can hold one.

use std::{ops::Range, sync::LazyLock};

use blindnotary_zk::relation::{Automaton, Shape};
use zeroize::Zeroizing;

use super::{
    LINE_BREAK, Request, Response, WHITE_SPACE,
    response::{Framing, is_response_at},
    value,
};
use crate::{
    error::{Error, Kind, Result},
    tape::{Set, Tape},
};

/// The one request that may follow the last real one. It carries no login and asks for no body. A server answers
/// in order, so the arrival of its answer tells a borrower, who can't read yet, that the page before it is whole.
pub fn marker(host: &str) -> String {
    format!("HEAD / HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n")
}

/// The record that sends `request` with keep-alive, and the [`marker`] behind it.
pub fn with_marker(request: &[u8]) -> Result<Zeroizing<Vec<u8>>> {
    let layout = Request::walk(&mut Tape::open(request))?;
    Kind::Usage.unless(!layout.has_marker, "the request has a marker already")?;
    let marker = marker(&layout.host);
    let connections = Vec::from_iter(layout.headers.iter().filter(|header| header.is("connection")));
    let (replaced, keep_alive): (_, &[u8]) = match connections[..] {
        [] => (0..0, b""),
        [header] => (header.value.clone(), b"keep-alive"),
        _ => return Err(Kind::Request.error("the request has more than one Connection")),
    };
    Ok([&request[..replaced.start], keep_alive, &request[replaced.end..], marker.as_bytes()].concat().into())
}

/// What one record asks of a server, as far as that decides how its responses are framed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pipeline {
    /// The method of each request, in order and without the marker.
    pub methods: Vec<String>,
    /// Whether the [`marker`] follows them.
    pub has_marker: bool,
}

/// All that a server answered to a [`Pipeline`].
pub struct Responses {
    /// One for each request.
    pub pages: Vec<Response>,
    /// The marker's answer.
    pub marker: Option<Response>,
}

impl Pipeline {
    /// One request with this method, and no marker.
    pub fn single(method: &str) -> Self {
        Self { methods: vec![method.to_owned()], has_marker: false }
    }

    /// Reads a record of which nothing is hidden.
    pub fn of(record: &[u8]) -> Result<Self> {
        let mut tape = Tape::open(record);
        let mut methods = Vec::new();
        let mut at = 0;
        loop {
            let request = Request::walk_from(&mut tape, at)?;
            at = request.body.end;
            methods.push(request.method);
            if request.has_marker || at == record.len() {
                return Ok(Self { methods, has_marker: request.has_marker });
            }
        }
    }

    /// Walks all of `tape`, which must hold one whole response for each request and no further one. `closed`
    /// says whether close_notify follows.
    ///
    /// An error's reason is `pipelining` if the same pages might be proved with a session for each.
    pub fn walk(&self, tape: &mut Tape, closed: bool) -> Result<Responses> {
        self.walk_with(true, tape, closed)
    }

    /// Whether `data`, of which nothing is hidden, holds every response and the marker's answer.
    pub fn is_marker_answered(&self, data: &[u8], closed: bool) -> bool {
        self.walk(&mut Tape::open(data), closed).is_ok_and(|responses| responses.marker.is_some())
    }

    /// Like [`Pipeline::walk`], but asks nothing of the hidden bytes in the marker's answer unless `searches_marker`.
    pub fn walk_with(&self, searches_marker: bool, tape: &mut Tape, closed: bool) -> Result<Responses> {
        let count = self.methods.len() + usize::from(self.has_marker);
        let methods = self.methods.iter().map(String::as_str).chain(self.has_marker.then_some("HEAD"));
        let mut pages: Vec<Response> = Vec::new();
        let mut marker = None;
        let mut at = 0;
        for (index, method) in methods.enumerate() {
            let is_page = index < self.methods.len();
            if let Some(earlier) = pages.last_mut() {
                let Some(start) = next_start(earlier, tape)? else {
                    // A request that can't be repeated must not lose its page to a server that hangs up.
                    if self.methods.len() == 1 {
                        break;
                    }
                    return Err(not_pipelined("closed the connection before it had answered every request"));
                };
                if is_page {
                    check_boundary(earlier, start, tape)?;
                }
                at = start;
            }
            // Unless a server says that it closes, what it sends before it does may include the next response.
            let response = Response::walk_from(tape, at, method, closed)?;
            if count == 2 && self.has_marker && is_page && ends_without_marker(&response, tape, closed)? {
                pages.push(response);
                break;
            }
            if response.framing == Framing::Close && index + 1 < count && !announces_close(&response, tape)? {
                return Err(not_pipelined("sent a response that doesn't say where it ends"));
            }
            if is_page { pages.push(response) } else { marker = Some(response) }
        }
        let last = marker.as_mut().or(pages.last_mut());
        last.ok_or_else(|| Kind::Request.error("the session has no request"))?.end_stream(tape)?;
        if let (Some(page), Some(answer)) =
            (pages.last_mut().filter(|it| it.framing == Framing::Length), &marker)
        {
            page.has_surplus = match searches_marker {
                true => may_start_in_page(answer, tape)?,
                false => may_start_in_page(answer, &mut tape.as_known())?,
            };
        }
        Ok(Responses { pages, marker })
    }
}

/// Whether what passes for the marker's `answer` may be a memo in a page that is longer than it declares. The true
/// answer then lies further on: inside the false one's head, or behind it.
fn may_start_in_page(answer: &Response, tape: &mut Tape) -> Result<bool> {
    let rest = answer.extent.start + 1..answer.extent.end;
    Ok(answer.has_surplus
        || answer.has_nameless_line
        || !answer.interim.is_empty()
        || tape.holds(rest, b"HTTP/1.", false)?)
}

fn not_pipelined(problem: &str) -> Error {
    Kind::Response
        .error(format!("the server {problem}, so its requests can't share a session"))
        .because("pipelining")
}

/// Whether the stream ends with a lone `page` that doesn't announce it, as at a server that restarts, and that page
/// can't be a short one which some of the marker's answer has filled up.
fn ends_without_marker(page: &Response, tape: &mut Tape, closed: bool) -> Result<bool> {
    let end = tape.len();
    if tape.past(page.extent.end, LINE_BREAK)? < end || announces_close(page, tape)? {
        return Ok(false);
    }
    match page.framing {
        // No line of the marker's answer reads as a last chunk.
        Framing::Chunked => return Ok(true),
        Framing::Bodyless if !closed => return Ok(false),
        _ => {}
    }
    let rest = page.head.line.start + 1..end;
    tape.spend(rest.len())?;
    tape.has_shape(vec![rest], without_status_line(closed))
}

/// The texts that hold no status line. Unless the server has `closed` the stream, they don't end in a part of one.
pub fn without_status_line(closed: bool) -> Shape {
    NO_STATUS_LINE[usize::from(closed)].clone()
}

/// Texts that hold no status line: first for a stream that a borrower may have cut anywhere, and then for one that the
/// server closed. No reason phrase has a `"` or a `<`, so a memo that quotes a status line ends before that line does.
static NO_STATUS_LINE: LazyLock<[Shape; 2]> = LazyLock::new(|| {
    /// A `0` stands for any digit.
    const START: &[u8] = b"HTTP/1.0 000";
    let fits =
        |at: usize, byte: u8| if START[at] == b'0' { byte.is_ascii_digit() } else { START[at] == byte };
    let step = |&matched: &usize, byte| match byte {
        b'\r' | b'\n' if matched == START.len() => None,
        b'"' | b'<' => Some(0),
        _ if matched == START.len() => Some(matched),
        _ if fits(matched, byte) => Some(matched + 1),
        _ => Some(usize::from(fits(0, byte))),
    };
    [1, "HTTP/".len()].map(|too_many| {
        Shape::Automaton(
            Automaton::explore(0, step, |&matched| matched < too_many).expect("it has few states"),
        )
    })
});

/// Where the response after `earlier` starts, or `None` if the server has said that there is none.
fn next_start(earlier: &Response, tape: &mut Tape) -> Result<Option<usize>> {
    // Some servers add a line break that their Content-Length doesn't count.
    let start = tape.past(earlier.extent.end, LINE_BREAK)?;
    if is_response_at(tape, start)? {
        Ok(Some(start))
    } else if announces_close(earlier, tape)? {
        Ok(None)
    } else if tape.len() - start < b"HTTP/".len() {
        Err(Kind::Incomplete.error("the server's response is cut short: not every request has its answer"))
    } else {
        Err(not_pipelined("sent something other than a response after the end of one"))
    }
}

/// Whether the server says that it reads no request after the one that it answers (RFC 9112, section 9.3).
fn announces_close(response: &Response, tape: &mut Tape) -> Result<bool> {
    let options = value(&response.head.headers, "connection", tape)?.unwrap_or_default();
    let has = |name: &str| options.split(',').any(|option| option.trim().eq_ignore_ascii_case(name));
    Ok(has("close") || (tape.has(response.head.line.start, b"HTTP/1.0")? && !has("keep-alive")))
}

/// Fails if the page at `start` is likely to be the rest of the `earlier` one, and notes if it might be.
///
/// An application that counts characters for its Content-Length sends more bytes than it declares. With accents in
/// one memo a customer chooses how many more, and so can make the declared end fall on another memo, which
/// spells a response. Chunks and compression are counted by libraries, in bytes.
fn check_boundary(earlier: &mut Response, start: usize, tape: &mut Tape) -> Result<()> {
    if announces_close(earlier, tape)? {
        return Err(not_pipelined("sent more after a response that it called its last"));
    }
    if earlier.framing == Framing::Length
        && earlier.codings.is_empty()
        && let [body] = &earlier.body[..]
        && !body.is_empty()
    {
        earlier.must_show_end = true;
        // Some banks call their JSON text.
        let may_be_json =
            has_json_type(earlier) || tape.peek(body.start, const { Set::of(b"{[") })?.is_some();
        // Only a template's document is read as such a file.
        let is_pdf = tape.is_open() && tape.bytes()[body.clone()].trim_ascii_end().ends_with(b"%%EOF");
        if !(may_be_json || is_pdf || ends_html(body, tape)?) {
            return Err(not_pipelined(
                "sent a page with a Content-Length that is no JSON and doesn't end in </html>",
            ));
        }
    }
    // A memo in JSON has no line break, so a status line in it runs on past the quote that ends the memo.
    let has_quote = tape.word(start, LINE_BREAK)?.contains(&b'"');
    if has_quote {
        Err(not_pipelined("sent a status line that may be a part of the page before it"))
    } else {
        Ok(())
    }
}

fn has_json_type(response: &Response) -> bool {
    let media_type = response.content_types.last().and_then(|value| value.split(';').next());
    media_type.is_some_and(|name| name.trim().to_ascii_lowercase().ends_with("json"))
}

/// Whether a body's last bytes are `</html>`. Only its markup tells whether they are a tag.
fn ends_html(body: &Range<usize>, tape: &mut Tape) -> Result<bool> {
    const END: &[u8] = b"</html>";
    let end = tape.trim_end(body.clone(), WHITE_SPACE)?;
    if end - body.start < END.len() {
        return Ok(false);
    }
    for (at, &byte) in (end - END.len()..).zip(END) {
        if tape.peek(at, Set::letter(byte, true))?.is_none() {
            return Ok(false);
        }
    }
    Ok(true)
}
