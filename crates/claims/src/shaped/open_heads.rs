//! When a proof discloses a session's server key, and so needn't prove its documents byte by byte.
//!
//! That key opens all that the server sent on the connection, also to a relay that kept it. So there must be nothing
//! else to hide. Only the headers' names decide: a choice by their values would silently confirm an echoed guess.

use blindnotary_template::{
    Request,
    shape::{Edition, Shape, public_headers},
};

use super::framing::{Asked, Layout, STATUS_LINE, Stream};
use crate::headers::HARMLESS_IN_RESPONSE;

/// What may be opened besides the harmless headers. These describe the file.
const OF_FILE: [&str; 2] = ["content-disposition", "etag"];

/// A head that may be opened.
#[derive(Clone)]
pub struct OpenHead {
    pub status_line: String,
    /// The lines of its type, its framing and its age.
    pub usual: Vec<String>,
    /// The name and value of each other header, which a proof with a hidden key wouldn't tell.
    pub further: Vec<(String, String)>,
}

impl OpenHead {
    /// There is nothing for an interim response, a folded line, an unlisted header, or any byte after the blank line.
    fn parse(head: &[u8]) -> Option<Self> {
        let public = public_headers(head)?;
        let mut lines = str::from_utf8(head).ok()?.strip_suffix("\r\n\r\n")?.split("\r\n");
        if lines.clone().any(|line| line.contains(['\r', '\n'])) {
            return None;
        }
        let mut head = Self { status_line: lines.next()?.to_owned(), usual: Vec::new(), further: Vec::new() };
        for line in lines {
            let (name, value) = line.split_once(':')?;
            let lower = &*name.to_ascii_lowercase();
            // The first public header stands for HTTP's version.
            if lower == "content-type" || public[1..].iter().any(|header| header.name == lower) {
                head.usual.push(line.to_owned());
            } else if HARMLESS_IN_RESPONSE.contains(&lower) || OF_FILE.contains(&lower) {
                head.further.push((name.to_owned(), value.trim().to_owned()));
            } else {
                return None;
            }
        }
        Some(head)
    }

    /// The `head` of the response to `request`, if that is a document and the template hides no field in it.
    pub(super) fn of_document(shape: &Shape, request: &Request, head: &[u8]) -> Option<Self> {
        let origin = request.origin();
        let is_shown = shape.document(origin).is_some() && !shape.has_field_in_head(origin);
        Self::parse(head).filter(|_| is_shown && shape.edition() > Edition::V6)
    }
}

/// If the key of this `stream` may be disclosed: each response's head, and then the marker's answer if there is one.
pub(super) fn of_session(
    shape: &Shape,
    asked: &[Asked],
    stream: &Stream,
    layout: &Layout,
) -> Option<Vec<OpenHead>> {
    let data = stream.data;
    let mut hidden = layout.hidden(data.len()).into_iter();
    let mut heads = Vec::new();
    for (response, asked) in layout.responses.iter().zip(asked) {
        let head = hidden.next().filter(|run| *run == response.head)?;
        heads.push(OpenHead::of_document(shape, asked.request, &data[head])?);
    }
    match hidden.next() {
        Some(rest)
            if stream.has_marker && rest.end == data.len() && data[..rest.start].ends_with(STATUS_LINE) =>
        {
            heads.push(OpenHead::parse(&data[rest.start - STATUS_LINE.len()..])?);
        }
        Some(_) => return None,
        // The key would also open an answer that the borrower didn't wait for.
        None if stream.has_marker && !stream.is_closed => return None,
        None => {}
    }
    Some(heads)
}
