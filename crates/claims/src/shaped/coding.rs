//! Undoing the compression of a document.

use std::io::Read;

use ruzstd::decoding::{FrameDecoder, StreamingDecoder};

use crate::{
    error::{Kind, Result},
    http::MAX_BODY,
};

/// The widest window that a `Content-Encoding` of zstd may have (RFC 9659).
const ZSTD_WINDOW: u64 = 8 << 20;

/// Fails if documents of `len` bytes together are more than one set of pages may have.
pub(super) fn check_inflated(len: usize) -> Result<()> {
    let problem = format_args!("the documents together inflate to over the limit of {} MiB", MAX_BODY >> 20);
    Kind::TooLarge.unless(len <= MAX_BODY, problem)
}

/// The document that a `body` with these `codings` spells.
pub(super) fn inflate(body: Vec<u8>, codings: &[String]) -> Result<Vec<u8>> {
    let inflated = match codings {
        [] => return Ok(body),
        [coding] if coding == "zstd" => from_zstd(&body),
        [coding] if ["gzip", "x-gzip", "deflate", "br"].contains(&coding.as_str()) => {
            blindnotary_page::inflate(body, codings)
        }
        _ => {
            Err(Kind::Response.error("a document may be compressed once, with gzip, deflate, brotli or zstd"))
        }
    };
    inflated.map_err(|error| error.because("compressed"))
}

/// The names and comments of all members of a `body` in gzip. A proof discloses them, but they inflate to nothing.
pub(super) fn gzip_label(mut body: &[u8]) -> Option<String> {
    let (mut parts, mut room) = (Vec::new(), MAX_BODY as u64 + 1);
    while room > 0 {
        let member = flate2::bufread::GzDecoder::new(&mut body);
        let Some(header) = member.header() else { break };
        let texts = [header.filename(), header.comment(), header.extra()].into_iter().flatten();
        parts.extend(texts.map(|it| String::from_utf8_lossy(it).into_owned()));
        // Only inflating a member shows where the next one starts.
        let Ok(len) = std::io::copy(&mut member.take(room), &mut std::io::sink()) else { break };
        room -= len;
    }
    (!parts.is_empty()).then(|| parts.join(" | "))
}

fn from_zstd(mut body: &[u8]) -> Result<Vec<u8>> {
    let damaged = |error: &dyn std::fmt::Display| {
        Kind::Response.error(format_args!("the compressed body is damaged: {error}"))
    };
    let mut inflated = Vec::new();
    let mut frames = FrameDecoder::new();
    frames.set_max_window_size(ZSTD_WINDOW);
    while !body.is_empty() {
        let frame = StreamingDecoder::new_with_decoder(&mut body, &mut frames).map_err(|it| damaged(&it))?;
        let room = MAX_BODY + 1 - inflated.len();
        frame.take(room as u64).read_to_end(&mut inflated).map_err(|it| damaged(&it))?;
        check_inflated(inflated.len())?;
    }
    Ok(inflated)
}
