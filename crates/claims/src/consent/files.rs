//! The texts that a PDF or a PNG has packed inside it, so that they can be searched for the login.
//!
//! No structure of the file is trusted or needed: whatever starts as a zlib stream does is inflated.

use flate2::{Decompress, FlushDecompress, Status};
use memchr::memmem;

use super::search::squeezed;
use crate::error::{Kind, Result};

/// The most bytes that one file may unpack to, without its pictures.
const MOST_UNPACKED: usize = 64 << 20;
/// How often a text may have been packed: an attached file's stream may be in ASCII85, and compressed.
const LAYERS: u8 = 3;
/// How far before a stream its dictionary may start. A picture's palette alone can take 4,096 bytes, as four inks in octal.
const DICTIONARY: usize = 8192;

/// Each text that `file` has packed, and the strings of each text and of the file, joined as a reader prints them.
pub(crate) fn unpacked(file: &[u8]) -> Result<Vec<Vec<u8>>> {
    let mut texts = Vec::new();
    let mut room = MOST_UNPACKED;
    unpack(file, LAYERS, &mut room, &mut texts)?;
    Ok(texts)
}

fn unpack(text: &[u8], layers: u8, room: &mut usize, texts: &mut Vec<Vec<u8>>) -> Result<()> {
    texts.push(strings(text));
    let mut at = 0;
    while layers > 0 && at < text.len() {
        let (before, rest) = text.split_at(at);
        let (inner, len) = if starts_zlib(rest) && !is_picture(before) {
            inflated(rest, *room + 1)
        } else if starts_stream(before) && !is_picture(before) {
            from_ascii85(rest)
        } else {
            (Vec::new(), 1)
        };
        at += len.max(1);
        if !inner.is_empty() {
            *room = room.checked_sub(inner.len()).ok_or_else(|| {
                let limit = MOST_UNPACKED >> 20;
                Kind::TooLarge.error(format!(
                    "the document unpacks to over {limit} MiB, too much to search for your login"
                ))
            })?;
            unpack(&inner, layers - 1, room, texts)?;
            texts.push(inner);
        }
    }
    Ok(())
}

/// Whether `text` starts with a header of RFC 1950 that names no dictionary.
fn starts_zlib(text: &[u8]) -> bool {
    let header = text.first_chunk().map(|&bytes| u16::from_be_bytes(bytes));
    header.is_some_and(|header| header & 0x8f20 == 0x0800 && header % 31 == 0)
}

fn starts_stream(before: &[u8]) -> bool {
    before.ends_with(b"stream\n") || before.ends_with(b"stream\r\n")
}

/// Whether pixels follow `before`, in a PNG or a PDF. They are large, and no search could read a text in them.
fn is_picture(before: &[u8]) -> bool {
    let near = &before[before.len().saturating_sub(DICTIONARY)..];
    let dictionary = memmem::rfind(near, b"obj").map(|start| squeezed(&near[start..]));
    before.ends_with(b"IDAT") || dictionary.is_some_and(|it| memmem::find(&it, b"SubtypeImage").is_some())
}

/// The zlib stream that `text` starts with, or at least `most` bytes of it, and its length if it is whole. Readers print
/// a stream that is cut or has a wrong checksum, so those count too.
fn inflated(text: &[u8], most: usize) -> (Vec<u8>, usize) {
    const HEADER: usize = 2;
    let mut decoder = Decompress::new(false);
    let mut plain = Vec::new();
    loop {
        let mut chunk = [0; 4096];
        let rest = &text[HEADER + decoder.total_in() as usize..];
        let status = decoder.decompress(rest, &mut chunk, FlushDecompress::None);
        let len = decoder.total_out() as usize - plain.len();
        plain.extend(&chunk[..len]);
        match status {
            Ok(Status::StreamEnd) => return (plain, HEADER + decoder.total_in() as usize),
            Ok(_) if len > 0 && plain.len() < most => {}
            _ => return (plain, 0),
        }
    }
}

/// What `text` starts with in ASCII85, if `~` ends that, and the length of its spelling.
fn from_ascii85(text: &[u8]) -> (Vec<u8>, usize) {
    let is_spelling = |byte: &&u8| matches!(byte, b'!'..=b'u' | b'z') || byte.is_ascii_whitespace();
    let len = text.iter().take_while(is_spelling).count();
    if text.get(len) != Some(&b'~') {
        // Its last byte may start a zlib stream.
        return (Vec::new(), len.saturating_sub(2));
    }
    let digits = text[..len].iter().flat_map(|byte| match byte {
        b'z' => &b"!!!!!"[..],
        _ => std::slice::from_ref(byte).trim_ascii(),
    });
    let digits = Vec::from_iter(digits.map(|byte| u32::from(byte - b'!')));
    let bytes = digits.chunks(5).flat_map(|group| {
        let padded = group.iter().copied().chain([84; 4]).take(5);
        let value = padded.fold(0, |value: u32, digit| value.wrapping_mul(85).wrapping_add(digit));
        value.to_be_bytes().into_iter().take(group.len() - 1)
    });
    (bytes.collect(), len)
}

/// The strings of a PDF's `text`, without what stands between them. A printed word is often cut into several, as in
/// `[(se)-20(ss)<696f6e>]`.
fn strings(text: &[u8]) -> Vec<u8> {
    let mut joined = Vec::new();
    for part in text.split_inclusive(|byte| b")>".contains(byte)) {
        let inside = |open: u8| memchr::memrchr(open, part).map(|at| &part[at + 1..part.len() - 1]);
        match part.last() {
            Some(b')') => joined.extend(without_octal(inside(b'(').unwrap_or_default())),
            Some(b'>') => {
                joined.extend(hex::decode(&*squeezed(inside(b'<').unwrap_or_default())).unwrap_or_default())
            }
            _ => {}
        }
    }
    joined
}

/// A PDF's string without escapes such as `\055`.
fn without_octal(mut string: &[u8]) -> Vec<u8> {
    let mut plain = Vec::new();
    loop {
        let (byte, rest) = match string {
            [b'\\', high @ b'0'..=b'3', middle @ b'0'..=b'7', low @ b'0'..=b'7', rest @ ..] => {
                ((high & 7) << 6 | (middle & 7) << 3 | low & 7, rest)
            }
            [byte, rest @ ..] => (*byte, rest),
            [] => return plain,
        };
        plain.push(byte);
        string = rest;
    }
}
