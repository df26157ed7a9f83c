//! Whether a body may go on beyond its Content-Length.
//!
//! Some applications count characters there. With accents in a memo, a customer then chooses how many bytes go
//! uncounted, and a proxy or the borrower drops them. Nothing in the stream shows that: a proxy ends it properly. But if
//! each character so far has one byte, both counts agree, and the body is whole.

use blindnotary_zk::relation::{Automaton, Shape};
use encoding_rs::UTF_8;
use quick_xml::{Reader, events::Event};

use crate::body::{Page, is_whole_pdf};

/// The least that a further record of JSON Lines takes.
const SHORTEST_RECORD: usize = r#"{"a":1}"#.len();
/// The least with which a PDF ends.
const SHORTEST_TRAILER: usize = "startxref 0 %%EOF".len();

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Seen {
    /// Only characters of one byte. In UTF-8, the last byte may start a longer one.
    Narrow {
        may_lead: bool,
    },
    Wide {
        is_at_boundary: bool,
    },
}

impl Page {
    /// The bodies that have one byte for each character. With a `boundary`, also any that end with it and white space.
    pub fn sure_of_length(&self, boundary: Option<u8>) -> Shape {
        let has_wide_charset = self.has_wide_charset();
        let step = |&seen: &Seen, byte: u8| {
            Some(match (seen, byte) {
                (Seen::Narrow { .. }, 0x80..) if has_wide_charset => Seen::Wide { is_at_boundary: false },
                // A server may send UTF-8 under another label.
                (Seen::Narrow { may_lead: true }, 0x80..=0xbf) => Seen::Wide { is_at_boundary: false },
                (Seen::Narrow { .. }, _) => Seen::Narrow { may_lead: matches!(byte, 0xc2..=0xf4) },
                (Seen::Wide { is_at_boundary }, _) => Seen::Wide {
                    is_at_boundary: boundary == Some(byte) || (is_at_boundary && byte.is_ascii_whitespace()),
                },
            })
        };
        let accepts = |&seen: &Seen| seen != Seen::Wide { is_at_boundary: false };
        let automaton = Automaton::explore(Seen::Narrow { may_lead: false }, step, accepts);
        Shape::Automaton(automaton.expect("it has few states"))
    }

    /// Whether all of a `body` may be the start of a longer text, whose length was counted in characters.
    pub fn may_go_on(&self, body: &[u8]) -> bool {
        // Without a template, only the type says that JSON has one value, and some banks call their JSON Lines so too.
        let may_lack_record = self.promises_one_value() && self.has_room_for_record(body);
        self.may_have_wide_characters(body)
            && (!self.shows_own_end(body) || self.may_lack_trailer(body) || may_lack_record)
    }

    /// [`Page::may_go_on`] for a document, which is never HTML. It links no parser of that.
    pub fn file_may_go_on(&self, body: &[u8]) -> bool {
        self.may_have_wide_characters(body)
            && (self.is_html() || !self.file_shows_own_end(body) || self.may_lack_trailer(body))
    }

    /// Whether a `body` that ends as a PDF does may end with a memo's text, while the file's own end went uncounted.
    fn may_lack_trailer(&self, body: &[u8]) -> bool {
        is_whole_pdf(body) && self.uncounted(body) >= SHORTEST_TRAILER
    }

    /// The most characters that can follow `body`, if its length was counted in characters.
    fn uncounted(&self, body: &[u8]) -> usize {
        let has_wide_charset = self.has_wide_charset();
        body.iter().filter(|it| matches!(it, 0x80..=0xbf) || (has_wide_charset && !it.is_ascii())).count()
    }

    fn may_have_wide_characters(&self, body: &[u8]) -> bool {
        let is_binary = str::from_utf8(body).is_err_and(|error| error.error_len().is_some());
        (self.has_wide_charset() || !is_binary) && !body.is_ascii()
    }

    /// Whether a `body` of one JSON value may be the first of several lines, of which the others were cut off.
    pub(crate) fn may_lack_lines(&self, body: &[u8]) -> bool {
        // A type that names a sequence may also have records of several lines.
        let is_sequence = self.media_type.contains("json");
        !self.promises_one_value() && (is_sequence || self.has_room_for_record(body))
    }

    /// Whether `body` is one line, after which a miscounted length could have hidden another record.
    fn has_room_for_record(&self, body: &[u8]) -> bool {
        let line = body.trim_ascii();
        let shortest = if line.ends_with(b"}") { SHORTEST_RECORD } else { "[1]".len() };
        (!self.has_exact_length() || self.uncounted(body) >= shortest) && !line.contains(&b'\n')
    }

    /// Whether its charset is Shift_JIS or another, besides UTF-8, whose characters may have several bytes.
    fn has_wide_charset(&self) -> bool {
        matches!(self.charset, Ok(Some(encoding)) if encoding != UTF_8 && !encoding.is_single_byte())
    }
}

/// Whether `body` is one element of XML, with no text around it.
pub(crate) fn is_whole_xml(body: &[u8]) -> bool {
    let mut reader = Reader::from_reader(body);
    let mut depth: usize = 0;
    let mut roots: usize = 0;
    loop {
        match reader.read_event() {
            Ok(Event::Start(_)) => {
                roots += usize::from(depth == 0);
                depth += 1;
            }
            Ok(Event::End(_)) => depth = depth.saturating_sub(1),
            Ok(Event::Empty(_)) => roots += usize::from(depth == 0),
            Ok(Event::Text(text)) if depth == 0 && !text.trim_ascii().is_empty() => return false,
            Ok(Event::Eof) => return depth == 0 && roots == 1,
            Ok(_) => {}
            Err(_) => return false,
        }
    }
}
