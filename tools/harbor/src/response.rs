//! How a response is spelled, framed, timed and ended.

use std::io::Write;
use std::num::NonZeroUsize;

use serde::Deserialize;

use crate::message::Page;

const MAX_SIZE: usize = 64 << 20;
const FULL_RECORD: NonZeroUsize = NonZeroUsize::new(16384).unwrap();

/// The query string of any page, such as `?size=4096&framing=chunked&end=reset`. Other names are ignored.
#[derive(Clone, Debug, Deserialize)]
#[serde(default)]
pub struct Style {
    /// An account page's exact length in bytes, up to 64 MiB. A page is never shorter than its fixed parts.
    pub size: Option<usize>,
    /// How the body's end is marked.
    pub framing: Framing,
    /// Bytes in a chunk.
    pub chunk: NonZeroUsize,
    /// Add empty and repeated headers, and to a chunked body extensions and a trailer.
    pub extras: bool,
    /// Put decoys before the real fields: in JSON a memo and a nested object, in HTML a comment and a script.
    pub decoys: bool,
    /// The text's encoding.
    pub charset: Charset,
    /// Compress the body, whatever the request accepts.
    pub gzip: bool,
    /// Answer with this status, in place of the page's own.
    pub status: Option<u16>,
    /// Send this 1xx status first.
    pub interim: Option<u16>,
    /// Send a stray line break before the status line.
    pub blank_line: bool,
    /// Bytes of plaintext in a record.
    pub record: NonZeroUsize,
    /// Milliseconds before the first byte.
    pub delay_ms: u64,
    /// Milliseconds of silence in the middle of the body.
    pub pause_ms: u64,
    /// Leave out this many bytes at the end.
    pub cut: usize,
    /// Spoil the last record's tag.
    pub bad_tag: bool,
    /// In TLS 1.3, this many tickets once the request has come, and again in the middle of a paused body.
    pub tickets: usize,
    /// The length of each of those.
    pub ticket_len: u8,
    /// In TLS 1.3, change the key before the response.
    pub key_update: bool,
    /// What follows the response. By default close_notify, unless the connection can be kept alive.
    pub end: Option<End>,
    /// Throw away any request that arrived together with this one.
    pub drop_next: bool,
    /// Where `/redirect` leads.
    pub to: Option<String>,
}

impl Default for Style {
    fn default() -> Self {
        Self {
            size: None,
            framing: Framing::Length,
            chunk: FULL_RECORD,
            extras: false,
            decoys: false,
            charset: Charset::Utf8,
            gzip: false,
            status: None,
            interim: None,
            blank_line: false,
            record: FULL_RECORD,
            delay_ms: 0,
            pause_ms: 0,
            cut: 0,
            bad_tag: false,
            tickets: 0,
            ticket_len: crate::reseal::TICKET_LEN,
            key_update: false,
            end: None,
            drop_next: false,
            to: None,
        }
    }
}

/// How a body's end is marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Framing {
    /// `Content-Length`.
    Length,
    /// `Transfer-Encoding: chunked`.
    Chunked,
    /// The connection's close.
    Close,
}

/// What the server does after a response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum End {
    /// Sends close_notify, and closes.
    Notify,
    /// Closes without a word.
    Fin,
    /// Sends a fatal alert, and closes.
    Alert,
    /// Resets the connection.
    Reset,
    /// Stays open, whatever the request said.
    Open,
}

/// How an account page spells its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Charset {
    /// UTF-8.
    Utf8,
    /// UTF-8 after a byte-order mark, with other scripts.
    Bom,
    /// ASCII, with other scripts as `\u` escapes or HTML entities.
    Escaped,
    /// ISO-8859-1.
    Latin1,
    /// Windows-1252, with characters that Latin-1 lacks.
    Windows1252,
}

impl Charset {
    /// What `/branch` and `#branch` say once decoded.
    pub fn branch(self) -> &'static str {
        match self {
            Self::Utf8 | Self::Latin1 => "Quai de Genève",
            Self::Bom | Self::Escaped => "Genève & 東京 🏦",
            Self::Windows1252 => "Genève – € desk",
        }
    }

    pub(crate) fn encode(self, text: &str) -> Vec<u8> {
        let byte = |c| match c {
            '€' => 0x80,
            '–' => 0x96,
            latin1 => latin1 as u8,
        };
        match self {
            Self::Utf8 | Self::Escaped => text.into(),
            Self::Bom => format!("\u{feff}{text}").into(),
            Self::Latin1 | Self::Windows1252 => text.chars().map(byte).collect(),
        }
    }

    fn label(self) -> &'static str {
        match self {
            Self::Utf8 | Self::Bom | Self::Escaped => "utf-8",
            Self::Latin1 => "ISO-8859-1",
            Self::Windows1252 => "windows-1252",
        }
    }
}

impl Style {
    pub(crate) fn parse(query: &str) -> Option<Self> {
        serde_urlencoded::from_str(query).ok().filter(|style: &Self| {
            style.size.is_none_or(|size| size <= MAX_SIZE)
                && style.record <= FULL_RECORD
                && style.interim.is_none_or(|status| (100..200).contains(&status))
                && style.to.as_ref().is_none_or(|to| to.bytes().all(|byte| byte.is_ascii_graphic()))
        })
    }

    pub(crate) fn end(&self, client_wants_close: bool) -> End {
        let must_close = client_wants_close || self.framing == Framing::Close || self.cut > 0;
        self.end.unwrap_or(if must_close { End::Notify } else { End::Open })
    }

    /// The response's bytes, in two parts if there is to be a pause between them.
    pub(crate) fn encode(&self, page: &Page, head_only: bool) -> Vec<Vec<u8>> {
        let compressed = self.gzip.then(|| gzip(&page.body));
        let body = compressed.as_ref().unwrap_or(&page.body);
        let mut wire = self.head(page, body.len()).into_bytes();
        let head_len = wire.len();
        match self.framing {
            _ if head_only => {}
            Framing::Chunked => self.append_chunks(body, &mut wire),
            Framing::Length | Framing::Close => wire.extend(body),
        }
        wire.truncate(wire.len().saturating_sub(self.cut));
        if self.pause_ms == 0 {
            return vec![wire];
        }
        let second = wire.split_off(head_len.midpoint(wire.len()).min(wire.len()));
        vec![wire, second]
    }

    fn head(&self, page: &Page, body_len: usize) -> String {
        let interim = self.interim.map(|status| match status {
            100 => "HTTP/1.1 100 Continue\r\n".into(),
            _ => format!("HTTP/1.1 {status} Early Hints\r\nLink: </logo.svg>; rel=preload\r\n"),
        });
        let lines = [
            self.blank_line.then(String::new),
            interim,
            Some(format!("HTTP/1.1 {} {}", page.status, page.reason)),
            Some("Server: harbor\r\nCache-Control: no-store".into()),
            Some(format!("Content-Type: {}; charset={}", page.media_type, self.charset.label())),
            page.location.as_ref().map(|to| format!("Location: {to}")),
            (page.cookie.as_ref())
                .map(|(name, value)| format!("Set-Cookie: {name}={value}; Path=/; Secure; HttpOnly")),
            Some(page.headers.join("\r\n")).filter(|lines| !lines.is_empty()),
            self.extras.then(|| "X-Empty:\r\nX-Region: north\r\nX-Region: east\r\nSet-Cookie: theme=".into()),
            self.gzip.then(|| "Content-Encoding: gzip".into()),
            Some(match self.framing {
                Framing::Length => format!("Content-Length: {body_len}"),
                Framing::Chunked => "Transfer-Encoding: chunked".into(),
                Framing::Close => "Connection: close".into(),
            }),
        ];
        lines.into_iter().flatten().map(|line| line + "\r\n").collect::<String>() + "\r\n"
    }

    fn append_chunks(&self, body: &[u8], wire: &mut Vec<u8>) {
        let (extension, trailer) =
            if self.extras { (";trace=\"chunk-secret\"", "X-Audit: trailer-secret\r\n") } else { ("", "") };
        for chunk in body.chunks(self.chunk.get()) {
            wire.extend(format!("{:x}{extension}\r\n", chunk.len()).bytes());
            wire.extend(chunk);
            wire.extend(b"\r\n");
        }
        wire.extend(format!("0\r\n{trailer}\r\n").bytes());
    }
}

fn gzip(body: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(body).and_then(|()| encoder.finish()).expect("writing to memory cannot fail")
}
