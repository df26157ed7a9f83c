//! What a PDF's strings print: their bytes, and the letters that a font's own codes stand for.

use memchr::memmem;

/// The strings of a PDF's `text`, without what stands between them. A printed word is often cut into several, as in
/// `[(se)-20(ss)<696f6e>]`. Brackets needn't match, since binary data may stand among them.
pub(super) fn strings(mut text: &[u8]) -> Vec<Vec<u8>> {
    let (mut strings, mut open) = (Vec::new(), None::<Vec<u8>>);
    while let Some((&byte, rest)) = text.split_first() {
        text = rest;
        if byte == b'<' {
            strings.extend(hex_string(rest).map(|it| it.0));
        }
        match (byte, &mut open) {
            (b'(', None) => open = Some(Vec::new()),
            (b')', Some(_)) => strings.extend(open.take()),
            (b'\\', Some(string)) => {
                let (meant, len) = escaped(rest);
                string.extend(meant);
                text = &rest[len..];
            }
            (_, Some(string)) => string.push(byte),
            (_, None) => {}
        }
    }
    strings
}

/// The byte that `text` stands for after a backslash, and how much of `text` spells it.
fn escaped(text: &[u8]) -> (Option<u8>, usize) {
    let octal = text.iter().take(3).take_while(|it| (b'0'..=b'7').contains(it));
    match text {
        [b'0'..=b'7', ..] => (Some(octal.clone().fold(0, |sum, digit| sum << 3 | digit & 7)), octal.count()),
        [b'\r', b'\n', ..] => (None, 2),
        [b'\r' | b'\n', ..] => (None, 1),
        [byte, ..] => (Some(memchr::memchr(*byte, b"nrtbf").map_or(*byte, |at| b"\n\r\t\x08\x0c"[at])), 1),
        [] => (None, 0),
    }
}

/// The bytes of the hex digits that `text` starts with, if `>` ends them, and what follows that.
fn hex_string(text: &[u8]) -> Option<(Vec<u8>, &[u8])> {
    let len = text.iter().take_while(|it| it.is_ascii_hexdigit() || it.is_ascii_whitespace()).count();
    let rest = text[len..].strip_prefix(b">")?;
    let mut digits = Vec::from_iter(text[..len].iter().copied().filter(u8::is_ascii_hexdigit));
    digits.resize(digits.len().next_multiple_of(2), b'0');
    Some((hex::decode(digits).ok()?, rest))
}

/// A font's table from its codes to Unicode, as far as that has ASCII.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Font {
    /// The bytes of a code.
    width: usize,
    /// Each code with its letters, in order.
    letters: Vec<(u32, Vec<u8>)>,
}

impl Font {
    /// The table in the stream with this `text`, if it is a `ToUnicode` one.
    pub fn of(text: &[u8]) -> Option<Self> {
        const MOST_CODES: usize = 1 << 16;
        let mut font = Self { width: 1, letters: Vec::new() };
        for (word, has_ranges) in [(&b"beginbfchar"[..], false), (b"beginbfrange", true)] {
            for at in memmem::find_iter(text, word) {
                let mut rest = &text[at + word.len()..];
                while font.letters.len() < MOST_CODES && font.add_entry(&mut rest, has_ranges).is_some() {}
            }
        }
        font.letters.sort();
        (!font.letters.is_empty()).then_some(font)
    }

    /// Takes one entry from the start of `text`: a code or a range of them, and one meaning or a list.
    fn add_entry(&mut self, text: &mut &[u8], is_range: bool) -> Option<()> {
        let first = take_hex(text)?;
        self.width = first.len().clamp(1, size_of::<u32>());
        let last = if is_range { number(&take_hex(text)?) } else { number(&first) };
        let mut codes = number(&first)..=last;
        let is_ascii = |unit: &&[u8]| number(unit) < 128;
        let ascii =
            |units: Vec<u8>| Vec::from_iter(units.chunks(2).filter(is_ascii).map(|it| number(it) as u8));
        if let Some(list) = text.trim_ascii_start().strip_prefix(b"[") {
            *text = list;
            while let Some(units) = take_hex(text) {
                self.letters.extend(codes.next().map(|code| (code, ascii(units))));
            }
            *text = text.trim_ascii_start().strip_prefix(b"]")?;
            return Some(());
        }
        let mut letters = ascii(take_hex(text)?);
        // Each further code of a range stands for the next letter.
        for (code, last) in codes.zip(letters.pop().unwrap_or(128)..128) {
            self.letters.push((code, [&letters[..], &[last]].concat()));
        }
        Some(())
    }

    /// What this font prints for the `strings`.
    pub fn read(&self, strings: &[Vec<u8>]) -> Vec<u8> {
        let codes = strings.iter().flat_map(|string| string.chunks_exact(self.width)).map(number);
        let places = codes.filter_map(|code| self.letters.binary_search_by_key(&code, |it| it.0).ok());
        places.flat_map(|at| self.letters[at].1.iter().copied().take(MOST_LETTERS)).collect()
    }
}

/// The most letters of one code that are read. A ligature has three.
const MOST_LETTERS: usize = 4;

fn take_hex(text: &mut &[u8]) -> Option<Vec<u8>> {
    let (bytes, rest) = hex_string(text.trim_ascii_start().strip_prefix(b"<")?)?;
    *text = rest;
    Some(bytes)
}

fn number(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0, |number, &byte| number << 8 | u32::from(byte))
}
