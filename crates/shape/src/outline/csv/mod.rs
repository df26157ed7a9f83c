//! CSV, which an outline reads as the table that it stands for: `<tr><td>a cell</td><td>the next</td></tr>`.
//!
//! One step function turns each byte of a file into markup. In the clear it gives a [`Sheet`], and in a proof it runs in
//! front of the outline's [reader].

mod checks;
pub(super) mod reader;

use super::cut::{BYTE_ORDER_MARK, Refusal};
use crate::interpret::Matched;
use crate::parse::source::{Object, Source};
use crate::{Shape, ShapeError, Unmet};

const ROW: &str = "<tr>";
const CELL: &str = "<td>";

/// What a cell has for `<`. Only a slot for any text takes it.
const SUBSTITUTE: u8 = 0x1a;

/// How a file is cut into lines and cells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Csv {
    /// The byte between two cells.
    pub separator: u8,
    /// Whether a quote at a cell's start quotes it. If that isn't known it does, but the cell can't have a line break:
    /// in a file that never quotes, two memos could otherwise make one line of several.
    pub quotes: Option<bool>,
    /// Whether a file may start with UTF-8's byte order mark.
    pub is_utf8: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum At {
    /// After this many bytes of a byte order mark.
    Mark(u8),
    BeforeLine,
    BeforeCell,
    Bare,
    Quoted,
    /// After a quote that closes a cell, unless another follows.
    Quote,
}

/// The markup for one byte of a file, in its order.
#[derive(Default)]
struct Turned {
    /// Whether [`ROW`] and [`CELL`] come first.
    starts_line: bool,
    text: Option<u8>,
    tags: &'static str,
}

fn is_break(byte: u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

impl Csv {
    /// Takes its keys from a `request`.
    pub(crate) fn parse(request: &mut Object, content_type: &str, is_utf8: bool) -> Result<Self, ShapeError> {
        let separator = request.optional("separator", |source| match source.text()?.as_bytes() {
            &[separator @ (b',' | b';' | b'\t' | b'|')] => Ok(separator),
            _ => Err(source.error("expected a comma, a semicolon, a tab or a bar")),
        })?;
        let separator = separator.or(Self::separator_of(content_type)).unwrap_or(b',');
        Ok(Self { separator, quotes: request.optional("quotes", Source::flag)?, is_utf8 })
    }

    /// The usual separator of a `Content-Type`, if that is one of CSV.
    pub fn separator_of(content_type: &str) -> Option<u8> {
        match content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase().as_str() {
            "text/csv" => Some(b','),
            "text/tab-separated-values" => Some(b'\t'),
            _ => None,
        }
    }

    fn start(self) -> At {
        if self.is_utf8 { At::Mark(0) } else { At::BeforeLine }
    }

    fn step(self, at: At, byte: u8) -> Result<(At, Turned), &'static str> {
        let text = |at, text| (at, Turned { text: Some(text), ..Turned::default() });
        let tags = |at, tags| (at, Turned { tags, ..Turned::default() });
        let own = if byte == b'<' { SUBSTITUTE } else { byte };
        Ok(match at {
            At::Mark(len) if BYTE_ORDER_MARK[usize::from(len)] == byte => tags(
                if usize::from(len) + 1 < BYTE_ORDER_MARK.len() { At::Mark(len + 1) } else { At::BeforeLine },
                "",
            ),
            At::Mark(1..) => return Err("a file can't start with this character"),
            At::Mark(0) | At::BeforeLine if is_break(byte) => tags(At::BeforeLine, ""),
            At::Mark(0) | At::BeforeLine => {
                let (next, turned) = self.step(At::BeforeCell, byte)?;
                (next, Turned { starts_line: true, ..turned })
            }
            At::BeforeCell if byte == b'"' && self.quotes != Some(false) => tags(At::Quoted, ""),
            // No byte can tell whether this quote ends the cell, and white space is free there.
            At::Quoted if byte == b'"' => text(At::Quote, b' '),
            At::Quoted if is_break(byte) && self.quotes.is_none() => {
                return Err("a cell has a line break, which needs \"quotes\": true");
            }
            At::Quoted => text(At::Quoted, own),
            At::Quote if byte == b'"' => text(At::Quoted, byte),
            _ if is_break(byte) => tags(At::BeforeLine, "</td></tr>"),
            _ if byte == self.separator => tags(At::BeforeCell, "</td><td>"),
            At::Quote => return Err("a cell goes on after its closing quote"),
            At::BeforeCell | At::Bare => text(At::Bare, own),
        })
    }

    /// The markup for a file's end.
    fn finish(self, at: At) -> Result<Turned, &'static str> {
        if at == At::Quoted { Err("the file ends between quotes") } else { Ok(self.step(at, b'\n')?.1) }
    }

    /// The cells of each line of `file` that isn't empty.
    pub fn lines(self, file: &str) -> Result<Vec<Vec<String>>, &'static str> {
        let (mut lines, mut line, mut cell) = (Vec::new(), Vec::new(), Vec::new());
        let mut at = At::BeforeLine;
        for byte in file.trim_start_matches('\u{feff}').bytes().chain(*b"\n") {
            let turned;
            (at, turned) = self.step(at, byte)?;
            cell.extend(turned.text.filter(|_| at != At::Quote).map(|_| byte));
            if !turned.tags.is_empty() {
                line.push(String::from_utf8_lossy(&std::mem::take(&mut cell)).into_owned());
                lines.extend((at == At::BeforeLine).then(|| std::mem::take(&mut line)));
            }
        }
        self.finish(at).map(|_| lines)
    }

    /// The table that `file` stands for.
    pub fn sheet(self, file: &[u8]) -> Result<Sheet, Refusal> {
        let mut sheet = Sheet { markup: Vec::new(), origins: Vec::new() };
        let mut at = self.start();
        for (offset, &byte) in file.iter().enumerate() {
            let turned;
            (at, turned) = self.step(at, byte).map_err(|cause| Refusal { offset, cause })?;
            sheet.add(&turned, offset);
        }
        let offset = file.len();
        sheet.add(&self.finish(at).map_err(|cause| Refusal { offset, cause })?, offset);
        sheet.origins.push(offset);
        Ok(sheet)
    }
}

/// A file of CSV as XML with no root.
pub struct Sheet {
    /// A `tr` for each line that isn't empty, with a `td` for each cell.
    pub markup: Vec<u8>,
    /// For each byte of that and for its end, an offset in the file.
    origins: Vec<usize>,
}

impl Sheet {
    fn add(&mut self, turned: &Turned, origin: usize) {
        if turned.starts_line {
            self.markup.extend(ROW.bytes().chain(CELL.bytes()));
        }
        self.markup.extend(turned.text.into_iter().chain(turned.tags.bytes()));
        self.origins.resize(self.markup.len(), origin);
    }

    /// The offset in the file of what gave this byte of the markup.
    pub fn origin(&self, offset: usize) -> usize {
        self.origins[offset.min(self.markup.len())]
    }

    /// The `shape` that veils the file's secrets, for reading the markup.
    pub(super) fn veiled(&self, shape: &Shape) -> Shape {
        let first_from = |origin: usize| self.origins.partition_point(|&it| it < origin);
        // A line's first byte gives two tags before itself.
        let start = |origin: usize| first_from(origin + 1).saturating_sub(1).max(first_from(origin));
        Shape { veil: shape.veil.moved(|range| start(range.start)..first_from(range.end)), ..shape.clone() }
    }

    pub(super) fn unmet_in_file(&self, unmet: Unmet) -> Unmet {
        match unmet {
            Unmet::At { spot: Some(_), .. } => unmet.moved(|spot| spot.offset = self.origin(spot.offset)),
            _ => unmet,
        }
    }

    /// What was `read` from the markup, with the file's offsets.
    pub(super) fn in_file(&self, read: Result<Matched, Unmet>) -> Result<Matched, Unmet> {
        let mut matched = read.map_err(|unmet| self.unmet_in_file(unmet))?;
        for row in &mut matched.rows {
            row.offset = self.origin(row.offset);
            row.taken = self.in_file(std::mem::replace(&mut row.taken, Err(Unmet::Picks)));
            row.skipped = row.skipped.take().map(|it| self.in_file(it));
        }
        Ok(matched)
    }
}
