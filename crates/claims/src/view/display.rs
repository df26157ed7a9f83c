//! What a proof shows, laid out for a terminal.
//!
//! Other people's text can't pass for ours. It has no control characters and none of a gap's
//! brackets, and each of its lines follows a label or a margin.

use std::fmt::{self, Formatter, Write};

use super::{Finding, HeaderReport, Piece, Reported, ResponseReport, View};
use crate::{Selector, Threshold};

const MARGIN: &str = "  | ";

/// Makes other people's text safe for a terminal. Line breaks, control characters, characters
/// that are invisible or reorder text, and the brackets of a gap become escapes such as `\n`
/// and `\u{1b}`.
pub fn escape(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character {
            ' '..='~' => escaped.push(character),
            '⟦' | '⟧' | '〚' | '〛' => escaped.extend(character.escape_unicode()),
            _ if is_blank(character) => escaped.extend(character.escape_unicode()),
            // Accents and vowel signs print well after a letter, which is how `str` judges them.
            _ if escaped.ends_with(|last: char| !last.is_ascii() || last.is_ascii_alphabetic())
                && character.escape_debug().len() > 1 =>
            {
                escaped.extend(format!("a{character}").escape_debug().skip(1))
            }
            _ => escaped.extend(character.escape_debug()),
        }
    }
    escaped
}

/// Letters, marks and symbols that draw nothing: fillers, variation selectors and Braille's blank.
fn is_blank(character: char) -> bool {
    matches!(
        u32::from(character),
        0x34f | 0x115f | 0x1160 | 0x17b4 | 0x17b5 | 0x180b..=0x180f | 0x2800 | 0x3164 | 0xfe00..=0xfe0f | 0xffa0 | 0xe0100..=0xe01ef
    )
}

/// Like [`escape`], with runs of spaces marked. On a terminal they could push the rest to the start of a line, and lay
/// it out like one of ours.
pub fn marked(text: &str) -> String {
    let characters = Vec::from_iter(escape(text).chars());
    let runs = characters.chunk_by(|a, b| *a == ' ' && *b == ' ');
    runs.map(|run| if run.len() > 1 { format!("⟦{} spaces⟧", run.len()) } else { run[0].into() }).collect()
}

/// Escaped text and gaps, on one line.
pub(super) fn inline(pieces: &[Piece]) -> String {
    pieces.iter().map(|piece| render(piece, marked)).collect()
}

pub(super) fn render(piece: &Piece, text: impl Fn(&str) -> String) -> String {
    match piece {
        Piece::Text(shown) => text(shown),
        Piece::Hidden(len) => format!("⟦{len} hidden⟧"),
    }
}

/// Escaped text and gaps, behind the margin, with the text's own line breaks.
fn block(f: &mut Formatter, pieces: &[Piece]) -> fmt::Result {
    if pieces.is_empty() {
        return Ok(());
    }
    let lines = |text: &str| {
        // A line keeps its indentation.
        let line = |line: &str| {
            let rest = line.trim_start_matches(' ');
            format!("{}{}", &line[..line.len() - rest.len()], marked(rest))
        };
        let lines: Vec<_> = text.replace("\r\n", "\n").split('\n').map(line).collect();
        lines.join(&format!("\n{MARGIN}"))
    };
    write!(f, "{}\n{MARGIN}", MARGIN.trim_end())?;
    pieces.iter().try_for_each(|piece| f.write_str(&render(piece, lines)))?;
    f.write_char('\n')
}

fn headers(f: &mut Formatter, headers: &[HeaderReport]) -> fmt::Result {
    headers.iter().try_for_each(|header| writeln!(f, "{MARGIN}{}: {}", header.name, inline(&header.value)))
}

fn head(f: &mut Formatter, response: &ResponseReport) -> fmt::Result {
    writeln!(f, "{MARGIN}{}", response.status_line)?;
    headers(f, &response.headers)
}

/// A [`View`] laid out without its request and response.
pub struct Summary<'a> {
    view: &'a View,
    get: &'a [Selector],
    at_least: &'a [Threshold],
}

impl<'a> Summary<'a> {
    /// The same for a lender who asks for these bounds, without any in another spelling than theirs.
    pub fn under(self, at_least: &'a [Threshold]) -> Self {
        Self { at_least, ..self }
    }
}

impl View {
    /// Only the session, its status and these fields.
    pub fn summary<'a>(&'a self, get: &'a [Selector]) -> Summary<'a> {
        Summary { view: self, get, at_least: &[] }
    }

    /// Only the request and the response, with an empty line after them.
    pub fn messages(&self) -> impl fmt::Display {
        fmt::from_fn(|f| self.write_messages(f))
    }

    fn write_messages(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "Request\n{MARGIN}{} {} HTTP/1.1", self.request.method, self.request.target)?;
        headers(f, &self.request.headers)?;
        block(f, &self.request.body)?;
        writeln!(f, "Response")?;
        self.response.interim.iter().chain([&self.response]).try_for_each(|response| head(f, response))?;
        block(f, &self.body.text.pieces(0..self.body.text.bytes.len(), self.body_encoding))?;
        if !self.response.chunk_extensions.is_empty() {
            writeln!(f, "Chunk extensions")?;
        }
        for extension in &self.response.chunk_extensions {
            writeln!(f, "{MARGIN}{}", inline(extension))?;
        }
        if !self.response.trailers.is_empty() {
            writeln!(f, "Trailers")?;
        }
        headers(f, &self.response.trailers)?;
        f.write_char('\n')
    }
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let view = self.view;
        writeln!(f, "Server    {}", escape(&view.server()))?;
        writeln!(f, "Time      {}", view.time())?;
        writeln!(f, "Session   {}", view.session)?;
        if let Some(text) = view.bind() {
            writeln!(f, "Bound to  {}", marked(text))?;
        }
        writeln!(f, "Request   {} {}", view.request.method, view.request.target)?;
        write!(f, "Status    {}", view.status)?;
        f.write_str(match view.status {
            status if status == 206 || view.has_content_range() => {
                "  ONLY A PART OF THE PAGE: the response is a range"
            }
            200..300 => "",
            300..400 => "  NOT THE PAGE: the server answered with a redirect or without content",
            _ => "  NOT THE PAGE: the server answered with an error",
        })?;
        for selector in view.asked_or_chosen(self.get) {
            match view.get(selector) {
                Ok(text) => write!(f, "\n{}", Finding::shown(selector, &text))?,
                Err(error) => write!(f, "\nMissing   {}", marked(&error.to_string()))?,
            }
        }
        for threshold in view.bounds_for(self.at_least) {
            write!(f, "\n{}", Finding::at_least(threshold))?;
        }
        for shown in view.also_shown() {
            write!(f, "\nTested    {shown}, which the proof shows because it was compared with a constant")?;
        }
        Ok(())
    }
}

/// A selector, in quotes if a key such as `balance = 999999` could make it read as a value.
pub fn quoted(selector: &str) -> String {
    if !selector.is_empty() && selector.bytes().all(|byte| byte.is_ascii_graphic() && !b"=\"".contains(&byte))
    {
        return selector.to_owned();
    }
    format!("\"{}\"", marked(&selector.replace('\\', "\\\\").replace('"', "\\\"")))
}

impl fmt::Display for View {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        self.write_messages(f)?;
        // The facts come last, where a long page can't push them off the screen.
        self.summary(&[]).fmt(f)
    }
}
