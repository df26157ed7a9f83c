//! What a response's headers and first bytes say about its body: its type and its encoding.

use encoding_rs::Encoding;
use serde::de::IgnoredAny;

use crate::{
    Edition, charset,
    error::{Kind, Result},
    html::Document,
    http::{Framing, Response},
    lengths::is_whole_xml,
    tape::Tape,
};

pub(crate) const NO_END: &str = "the page doesn't end with </html>, so it may have been cut short. If this bank's \
    pages have no such end, give the request \"fragment\": true";
pub(crate) const SURPLUS: &str =
    "the server sent more than its Content-Length says, so the page was cut short";

/// What a response's headers say about its body.
pub struct Page {
    /// The Content-Type without its parameters, in lower case.
    pub(crate) media_type: String,
    pub(crate) charset: Result<Option<&'static Encoding>>,
    partial: bool,
    /// Whether only the close delimits the body.
    pub(crate) may_be_cut: bool,
    /// Whether the server said how long the body is before it sent it.
    pub(crate) has_length: bool,
    pub(crate) has_surplus: bool,
}

impl Page {
    /// Of the final response.
    pub fn of(response: &Response) -> Self {
        // Of several types browsers go by the last, but may keep an earlier one's charset.
        let last = Self::new(response.content_types.last().map_or("", String::as_str));
        let charset = charset::of_content_type(&response.content_types.join(","));
        Self {
            charset,
            partial: response.is_partial(),
            may_be_cut: response.framing == Framing::Close,
            has_length: matches!(response.framing, Framing::Length | Framing::Bodyless),
            has_surplus: response.has_surplus && response.framing == Framing::Length,
            ..last
        }
    }

    /// Of a whole body with this Content-Type.
    pub fn new(content_type: &str) -> Self {
        let media_type = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
        Self {
            media_type,
            charset: charset::of_content_type(content_type),
            partial: false,
            may_be_cut: false,
            has_length: true,
            has_surplus: false,
        }
    }

    /// Fails unless all of a `body` shows its end, or else is as long as the server said beforehand, or is a fragment.
    pub fn check_end(&self, body: &mut Tape, is_fragment: bool) -> Result<()> {
        let shows_end = match self.is_html() {
            true => self.read_html(body, Document::is_complete),
            false => is_json_container(body.bytes()),
        };
        let problem = match () {
            _ if shows_end => return Ok(()),
            _ if self.has_surplus => SURPLUS,
            _ if is_fragment || (self.has_length && !self.is_html()) => return Ok(()),
            _ if self.is_html() => NO_END,
            _ => {
                "the server didn't say how long the body is, and nothing in it shows its end, so it may have been cut \
                  short. If a part of it will do, give the request \"fragment\": true"
            }
        };
        Err(Kind::Selector.error(problem).because("changed"))
    }

    /// Whether all of a `body` shows by its own text that it is whole.
    pub fn shows_own_end(&self, body: &[u8]) -> bool {
        match self.is_html() {
            true => self.read_html(&mut Tape::open(body), Document::is_balanced),
            false => self.file_shows_own_end(body),
        }
    }

    /// [`Page::shows_own_end`] for all but HTML.
    pub(crate) fn file_shows_own_end(&self, body: &[u8]) -> bool {
        let text = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
        (is_json_container(text) && !self.may_lack_lines(body))
            // A memo can spell that end too, which `may_lack_trailer` allows for.
            || (self.has_exact_length() && is_whole_pdf(body))
            || (!self.has_surplus && self.may_be_xml(body) && is_whole_xml(body))
    }

    /// Fails if all of a `body` shows that it was cut short: by bytes beyond its length, by HTML that breaks off where no
    /// length says that it ends, or by JSON that doesn't close.
    pub fn check_unbroken(&self, body: &mut Tape) -> Result<()> {
        let bytes = body.bytes();
        let is_cut = match () {
            _ if self.partial || bytes.is_empty() || is_json_container(bytes) => false,
            _ if self.is_html() && (self.has_surplus || !self.has_length) => {
                self.read_html(body, |page| page.breaks_off() && (page.has_start_tag() || self.has_surplus))
            }
            _ if self.is_html() => false,
            _ if self.is_json()
                && serde_json::from_slice::<IgnoredAny>(bytes).is_err_and(|it| it.is_eof()) =>
            {
                true
            }
            _ => self.has_surplus,
        };
        let problem = "the body breaks off before its end, so the page was cut short";
        if is_cut { Err(Kind::Selector.error(problem).because("end")) } else { Ok(()) }
    }

    /// Whether `holds` is true of the HTML in `body`, as far as that can be read.
    fn read_html(&self, body: &mut Tape, holds: impl FnOnce(&Document) -> bool) -> bool {
        Document::new(self, body, Edition::LATEST).is_ok_and(|mut page| {
            // A page that can't be read to its end isn't complete.
            _ = page.read_all(body);
            holds(&page)
        })
    }

    /// Whether only the close of the connection delimits the body.
    pub fn may_be_cut(&self) -> bool {
        self.may_be_cut
    }

    /// Whether the server said how long the body is, and sent no more.
    pub fn has_exact_length(&self) -> bool {
        self.has_length && !self.has_surplus
    }

    /// Whether its type is one of HTML's.
    pub fn is_html(&self) -> bool {
        self.media_type == "text/html" || self.is_xhtml()
    }

    fn may_be_xml(&self, body: &[u8]) -> bool {
        self.media_type.ends_with("xml") || body.starts_with(b"<?xml")
    }

    /// Whether its type says that the body is one JSON value, and no sequence such as `x-ndjson` or `stream+json`.
    pub(crate) fn promises_one_value(&self) -> bool {
        let name = self.media_type.trim_end_matches(|it: char| !it.is_ascii_alphabetic());
        (name.ends_with("/x-json") || name.ends_with("/x-amz-json") || self.is_json())
            && !name.ends_with("/stream+json")
    }

    pub(crate) fn is_xhtml(&self) -> bool {
        self.media_type == "application/xhtml+xml"
    }

    /// Whether its type is one of JSON's.
    pub fn is_json(&self) -> bool {
        self.media_type.ends_with("/json") || self.media_type.ends_with("+json")
    }

    /// Where the text starts, after any byte-order mark, and its encoding if that is known yet.
    pub(crate) fn start(&self, tape: &mut Tape) -> Result<(usize, Option<&'static Encoding>)> {
        let problem = "the body is only a range out of the page, so no field's place in it is certain";
        Kind::Selector.unless(!self.partial, problem)?;
        // The label is checked even under a mark: in UTF-16, a nickname can spell UTF-8's mark.
        let labelled = self.charset.clone()?.map(charset::for_html).transpose()?;
        let marked = tape.byte(0)?.is_some_and(|first| first >= 0xef);
        match if marked { Encoding::for_bom(tape.show(0..tape.len().min(3))?) } else { None } {
            Some((encoding, len)) => Ok((len, Some(charset::for_html(encoding)?))),
            None => Ok((0, labelled)),
        }
    }
}

/// Whether `body` is one JSON object or array.
pub(crate) fn is_json_container(body: &[u8]) -> bool {
    matches!(body.trim_ascii_start(), [b'{' | b'[', ..]) && serde_json::from_slice::<IgnoredAny>(body).is_ok()
}

pub(crate) fn is_whole_pdf(body: &[u8]) -> bool {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii();
    body.starts_with(b"%PDF-") && body.ends_with(b"%%EOF")
}
