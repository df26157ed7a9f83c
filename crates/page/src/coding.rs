//! Undoing a body's compression.

use std::io::Read;

use flate2::bufread::{DeflateDecoder, MultiGzDecoder, ZlibDecoder};

use crate::{
    MAX_BODY,
    error::{Kind, Result},
};

/// How many times one body may have been compressed.
const MAX_CODINGS: usize = 2;

/// Undoes the body's `codings`. The result, and each step's, is at most [`MAX_BODY`] bytes long.
pub fn inflate(body: Vec<u8>, codings: &[String]) -> Result<Vec<u8>> {
    let problem = format_args!("the body is compressed more than {MAX_CODINGS} times");
    Kind::Response.unless(codings.len() <= MAX_CODINGS, problem)?;
    codings
        .iter()
        .rev()
        .try_fold(body, |body, coding| if body.is_empty() { Ok(body) } else { undo(&body, coding) })
}

fn undo(mut body: &[u8], coding: &str) -> Result<Vec<u8>> {
    let decoder: Box<dyn Read> = match coding {
        "gzip" | "x-gzip" => Box::new(MultiGzDecoder::new(&mut body)),
        "deflate" if has_zlib_header(body) => Box::new(ZlibDecoder::new(&mut body)),
        // Some servers leave out zlib's wrapper, and curl and browsers put up with it.
        "deflate" => Box::new(DeflateDecoder::new(&mut body)),
        // 0x11 starts a stream with a window of up to a gigabyte, which RFC 7932 lacks.
        "br" if body[0] & 0x7f != 0x11 => Box::new(brotli_decompressor::Decompressor::new(&mut body, 4096)),
        _ => {
            let problem = format!("the server encoded the body with {coding}, although it was asked not to");
            return Err(Kind::Response.error(format!("{problem}; only gzip, deflate and brotli can be read")));
        }
    };
    let mut inflated = Vec::new();
    let read = decoder.take(MAX_BODY as u64 + 1).read_to_end(&mut inflated);
    read.map_err(|error| Kind::Response.error(format!("the compressed body is damaged: {error}")))?;
    let problem = format_args!("the body inflates to more than the limit of {MAX_BODY} bytes");
    Kind::TooLarge.unless(inflated.len() <= MAX_BODY, problem)?;
    Kind::Response.unless(body.is_empty(), "the compressed body is followed by other bytes")?;
    Ok(inflated)
}

/// RFC 1950: the method is 8, and the first two bytes are a multiple of 31.
fn has_zlib_header(body: &[u8]) -> bool {
    body.first_chunk().is_some_and(|&header| header[0] & 0x0f == 8 && u16::from_be_bytes(header) % 31 == 0)
}
