//! The texts that a PDF or a PNG has packed inside it, so that they can be searched for the login.
//!
//! A lender gets every byte of the file, so its table of objects isn't followed: that leaves out earlier revisions. Each
//! stream is decoded where it stands, as is whatever else starts like zlib. Only a right checksum lets the search pass
//! over any byte, and a stream that can't be decoded refuses the file.

use flate2::{Decompress, FlushDecompress, Status};
use memchr::memmem;

use super::{
    objects::{Number, Objects, draws_text, number_after},
    printed::{Font, strings},
    search::squeezed,
};
use crate::error::{Error, Kind, Result};

/// With this name among the values that are no secrets, the borrower vouches for a document that can't be searched.
const DOCUMENT: &str = "document";
/// The most bytes that one file may unpack to, without its pictures.
const MOST_UNPACKED: usize = 64 << 20;
/// How often a text may have been packed: an attached file has streams of its own.
const LAYERS: u8 = 3;
/// How far before a stream its dictionary may start. A picture's palette alone can take 4,096 bytes, as four inks in octal.
const DICTIONARY: usize = 8192;
/// How often the streams that draw text may be read, for all pages and all fonts of one name.
const READINGS: usize = 10;
/// How many more bytes may be read, as where each page draws one letterhead.
const MOST_SHARED: usize = 8 << 20;
/// The filters that only a picture has.
const CODECS: [&[u8]; 4] = [b"DCTDecode", b"JPXDecode", b"CCITTFaxDecode", b"JBIG2Decode"];

/// Each text that `file` has packed, and the strings of each text and of the file, joined as a reader prints them.
pub(crate) fn unpacked(file: &[u8], no_secrets: &[String]) -> Result<Vec<Vec<u8>>> {
    let mut unpacker =
        Unpacker { room: MOST_UNPACKED, texts: Vec::new(), objects: Objects::default(), obstacle: None };
    unpacker.unpack(file, LAYERS)?;
    let mut printed = vec![strings(file).concat()];
    unpacker.print_pages(&mut printed);
    if let Some(obstacle) = unpacker.obstacle.filter(|_| !no_secrets.iter().any(|it| it == DOCUMENT)) {
        return Err(Kind::Credential.error(format!(
            "the document {obstacle}, so it can't be searched for your login. If you have read all of it, and it has \
             nothing with which someone might log in as you, add --show-credential {DOCUMENT}"
        )));
    }
    let mut fonts = Vec::from_iter(unpacker.texts.iter().filter_map(|(_, text)| Font::of(text)));
    fonts.sort();
    fonts.dedup();
    for (_, text) in std::mem::take(&mut unpacker.texts) {
        let strings = strings(&text);
        // A font's name may lead nowhere, as in an earlier revision, so each is also tried on all.
        for font in fonts.iter().filter(|_| draws_text(&text)) {
            unpacker.spend(strings.iter().map(|it| it.len() / 2).sum())?;
            printed.push(font.read(&strings));
        }
        printed.extend([strings.concat(), text]);
    }
    Ok(printed)
}

struct Unpacker {
    /// How many more bytes may be decoded. What is read in vain counts too, which bounds the time.
    room: usize,
    /// Each with the number of its object, if it is a stream.
    texts: Vec<(Option<Number>, Vec<u8>)>,
    objects: Objects,
    /// Why some part can't be searched.
    obstacle: Option<&'static str>,
}

/// What became of a zlib stream.
struct Inflated {
    plain: Vec<u8>,
    /// How many of its bytes were read.
    len: usize,
    has_ended: bool,
    /// Whether its checksum follows, so that it is no other bytes' chance.
    is_certain: bool,
}

impl Unpacker {
    fn print_pages(&mut self, printed: &mut Vec<Vec<u8>>) {
        let streams = Vec::from_iter(self.texts.iter().filter_map(|(own, text)| Some(((*own)?, &text[..]))));
        let drawn: usize = streams.iter().filter(|it| draws_text(it.1)).map(|it| it.1.len()).sum();
        let room = self.room.min(MOST_SHARED + READINGS * drawn);
        if self.objects.print(&streams, room, printed).is_none() {
            self.obstacle.get_or_insert("has pages that take too long to read");
        }
    }

    fn unpack(&mut self, text: &[u8], layers: u8) -> Result<()> {
        if is_encrypted(text) {
            self.obstacle = Some("is encrypted");
        }
        self.objects.add_file(text);
        let mut at = 0;
        while at < text.len() {
            let (before, rest) = text.split_at(at);
            let dictionary = dictionary(before, rest);
            let (inner, len) = match dictionary {
                Some(dictionary) if is_picture(dictionary) => (Vec::new(), 1),
                Some(dictionary) => self.decode(dictionary, rest)?,
                None if starts_zlib(rest) && !before.ends_with(b"IDAT") => {
                    let Inflated { plain, len, is_certain, .. } = self.inflate(rest)?;
                    (plain, if is_certain { len } else { 1 })
                }
                None => (Vec::new(), 1),
            };
            at += len;
            if !inner.is_empty() {
                if layers > 1 {
                    self.unpack(&inner, layers - 1)?;
                }
                if dictionary.is_some_and(|it| is_archive(it, &inner)) {
                    self.obstacle.get_or_insert("has an attached file that is no text, such as an archive");
                }
                self.objects.add_stream(dictionary.unwrap_or_default(), &inner);
                let near = &before[before.len().saturating_sub(DICTIONARY)..];
                let own = dictionary.and_then(|_| number_after(&near[..memmem::rfind(near, b"obj")?]));
                self.texts.push((own, inner));
            }
        }
        Ok(())
    }

    /// The stream that `rest` starts with, and how many bytes can have nothing else.
    fn decode(&mut self, dictionary: &[u8], rest: &[u8]) -> Result<(Vec<u8>, usize)> {
        let data = &rest[..memmem::find(rest, b"endstream").unwrap_or(rest.len())];
        self.spend(data.len())?;
        let has = |name: &[u8]| memmem::find(dictionary, name).is_some();
        // A thumbnail's pixels and a table of objects have a predictor too, and no text.
        if has(b"/Predictor") && !has(b"/Width") && !has(b"/XRef") {
            self.obstacle.get_or_insert("has a stream with a predictor");
        }
        let (mut plain, mut skipped) = (data.to_vec(), 1);
        for (step, filter) in filters(dictionary, data).into_iter().enumerate() {
            plain = match filter {
                _ if plain.trim_ascii().is_empty() => break,
                b"FlateDecode" | b"Fl" => {
                    // A stored block may have the word that ends a stream.
                    let inflated = self.inflate(if step == 0 { rest } else { &plain })?;
                    if !inflated.has_ended && inflated.len < plain.trim_ascii_end().len() {
                        self.obstacle.get_or_insert("has a damaged stream");
                    }
                    skipped = if step == 0 && inflated.is_certain { inflated.len } else { skipped };
                    inflated.plain
                }
                b"ASCII85Decode" | b"A85" => from_ascii85(&plain),
                b"ASCIIHexDecode" | b"AHx" => strings(&[b"<", &plain[..], b">"].concat()).concat(),
                _ => {
                    self.obstacle.get_or_insert("has a stream in a rare encoding, such as LZW");
                    break;
                }
            };
        }
        Ok((plain, skipped))
    }

    /// The zlib stream that `text` starts with. Readers print a stream that is cut or has a wrong checksum, so those
    /// count too.
    fn inflate(&mut self, text: &[u8]) -> Result<Inflated> {
        const HEADER: usize = 2;
        let mut decoder = Decompress::new(false);
        let mut plain = Vec::new();
        loop {
            let mut chunk = [0; 4096];
            let rest = text.get(HEADER + decoder.total_in() as usize..).unwrap_or_default();
            let status = decoder.decompress(rest, &mut chunk, FlushDecompress::None);
            let (len, new) =
                (HEADER + decoder.total_in() as usize, decoder.total_out() as usize - plain.len());
            self.spend(new)?;
            plain.extend(&chunk[..new]);
            let has_ended = matches!(status, Ok(Status::StreamEnd));
            if has_ended || status.is_err() || new == 0 {
                self.spend(len.saturating_sub(plain.len()))?;
                let sum = || adler2::adler32_slice(&plain).to_be_bytes();
                let is_certain = has_ended && text[len..].starts_with(&sum());
                return Ok(Inflated { plain, len, has_ended, is_certain });
            }
        }
    }

    fn spend(&mut self, bytes: usize) -> Result<()> {
        self.room = self.room.checked_sub(bytes).ok_or_else(too_large)?;
        Ok(())
    }
}

fn too_large() -> Error {
    let limit = MOST_UNPACKED >> 20;
    Kind::TooLarge
        .error(format!("the document unpacks to over {limit} MiB, too much to search for your login"))
}

/// Whether `text` starts with a header of RFC 1950 that names no dictionary.
fn starts_zlib(text: &[u8]) -> bool {
    let header = text.first_chunk().map(|&bytes| u16::from_be_bytes(bytes));
    header.is_some_and(|header| header & 0x8f20 == 0x0800 && header % 31 == 0)
}

/// Whether a trailer in `text` has the key `Encrypt`, with a reference or a dictionary.
fn is_encrypted(text: &[u8]) -> bool {
    const KEY: &[u8] = b"/Encrypt";
    memmem::find_iter(text, KEY).any(|at| {
        let value = text[at + KEY.len()..].trim_ascii_start();
        value.starts_with(b"<<") || value.first().is_some_and(u8::is_ascii_digit)
    })
}

/// The dictionary at the end of `before`, if its stream's data starts with `rest`.
fn dictionary<'t>(before: &'t [u8], rest: &[u8]) -> Option<&'t [u8]> {
    let has_line_ended = before.ends_with(b"\n") || (before.ends_with(b"\r") && !rest.starts_with(b"\n"));
    let near = has_line_ended.then(|| &before[before.len().saturating_sub(DICTIONARY)..])?;
    let line = near.strip_suffix(b"\r\n").unwrap_or(&near[..near.len() - 1]);
    let line = &line[..line.len() - line.iter().rev().take_while(|&&it| it == b' ').count()];
    let near = line.strip_suffix(b"stream").filter(|it| !it.ends_with(b"end"))?;
    let near = &near[memmem::rfind(near, b"obj").unwrap_or(0)..];
    memmem::find(near, b">>").map(|_| near)
}

/// The names of a stream's filters, in order. If its `dictionary` names none itself, its `data` may tell.
fn filters<'d>(dictionary: &'d [u8], data: &[u8]) -> Vec<&'d [u8]> {
    const KEY: &[u8] = b"/Filter";
    let value = memmem::rfind(dictionary, KEY).map(|at| dictionary[at + KEY.len()..].trim_ascii_start());
    let (names, most) = match value.and_then(<[u8]>::split_first) {
        Some((b'/', _)) => (value.unwrap_or_default(), 1),
        Some((b'[', list)) => (&list[..memchr::memchr(b']', list).unwrap_or(list.len())], usize::MAX),
        _ if starts_zlib(data) => return vec![b"FlateDecode"],
        _ if data.trim_ascii_end().ends_with(b"~>") => return vec![b"ASCII85Decode"],
        // Another object has the name.
        Some((b'0'..=b'9', _)) => return vec![b""],
        _ => return Vec::new(),
    };
    let name = |text: &'d [u8]| &text[..text.iter().take_while(|it| it.is_ascii_alphanumeric()).count()];
    names.split(|&it| it == b'/').skip(1).take(most).map(name).collect()
}

/// Whether pixels follow this `dictionary`. They are large, and no search could read a text in them.
fn is_picture(dictionary: &[u8]) -> bool {
    let letters = squeezed(dictionary);
    let has = |word: &[u8]| memmem::find(&letters, word).is_some();
    has(b"SubtypeImage") || CODECS.into_iter().any(has)
}

/// Whether the stream with this `dictionary` is an attached file whose `text` no search can read. An attachment needn't
/// say that it is one, so ZIP and gzip are known by their first bytes too.
fn is_archive(dictionary: &[u8], text: &[u8]) -> bool {
    let is_binary = text.iter().take(1024).any(|it| it.is_ascii_control() && !it.is_ascii_whitespace());
    (memmem::find(dictionary, b"/EmbeddedFile").is_some() && is_binary && !text.starts_with(b"%PDF"))
        || text.starts_with(b"PK\x03\x04")
        || text.starts_with(b"\x1f\x8b\x08")
}

/// What `text` spells in ASCII85, as far as its `~`.
fn from_ascii85(text: &[u8]) -> Vec<u8> {
    let text = text.trim_ascii_start();
    let spelling = text.strip_prefix(b"<~").unwrap_or(text).iter().take_while(|&&byte| byte != b'~');
    let digits = spelling.flat_map(|byte| match byte {
        b'z' => &b"!!!!!"[..],
        b'!'..=b'u' => std::slice::from_ref(byte),
        _ => &[],
    });
    let digits = Vec::from_iter(digits.map(|byte| u32::from(byte - b'!')));
    let bytes = digits.chunks(5).flat_map(|group| {
        let padded = group.iter().copied().chain([84; 4]).take(5);
        let value = padded.fold(0, |value: u32, digit| value.wrapping_mul(85).wrapping_add(digit));
        value.to_be_bytes().into_iter().take(group.len() - 1)
    });
    bytes.collect()
}
