//! Finding secrets in a text, however a server has escaped, encoded or spaced them.

use std::{
    array::from_fn,
    borrow::Cow,
    collections::BTreeSet,
    ops::Range,
    sync::{LazyLock, OnceLock},
};

use aho_corasick::{BuildError, Input, Match, automaton::Automaton, nfa::noncontiguous::NFA};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use blindnotary_template::shape::Veiled;
use md5::Md5;
use memchr::memmem;
use percent_encoding::percent_decode;
use sha1::Sha1;
use sha2::Digest;
use zeroize::Zeroizing;

use super::codes::CODE_LEN;

/// A secret with this many letters and digits counts wherever they stand, whatever marks come between them.
const LEAST_ANYWHERE: usize = 8;
/// The same for its hex or Base64, which no word resembles.
const LEAST_ENCODED: usize = 6;
/// A secret of this many bytes counts as a word of a text, and a shorter one only as all of it.
const LEAST_WORD: usize = 4;
/// How often a text may have been escaped, and still be searched.
const LAYERS: u8 = 2;
/// The longest secret that is looked for when it is encoded twice. The codes in a longer one are secrets of their own.
const MOST_TWICE: usize = 512;
/// The bytes of a hash's start, by which it is known if the rest is cut off.
const HASH_START: usize = 6;
/// The bytes of each needle that are looked for first.
const START: usize = size_of::<u128>();

type Secret = Zeroizing<Vec<u8>>;
type ByteFlags = [bool; 256];
type Decoder = fn(&[u8]) -> Cow<'_, [u8]>;

/// ASCII's letters and digits.
static ASCII_LETTERS: LazyLock<ByteFlags> =
    LazyLock::new(|| from_fn(|byte| (byte as u8).is_ascii_alphanumeric()));
/// Those, and every byte beyond ASCII.
static LETTERS: LazyLock<ByteFlags> = LazyLock::new(|| from_fn(|byte| byte >= 128 || ASCII_LETTERS[byte]));

/// The forms in which a value is looked for, besides those that escape or space it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Forms {
    Plain,
    /// Its hex and Base64.
    Encoded,
    /// Those, either of them once more, its Base32, and its usual hashes.
    Disguised,
}

/// A search for several secrets, each known by its position among them.
pub(crate) struct Search {
    /// For a text's letters and digits alone.
    anywhere: Needles,
    words: Needles,
    /// Those that are shorter than a word.
    wholes: Vec<(usize, Secret)>,
}

struct Needles {
    /// Each with its owner.
    needles: Vec<(usize, Secret)>,
    /// By [`bucket`], whether one may start so. That rules out most places faster than a searcher does.
    may_start: Vec<bool>,
    /// The [`start`] of each, in order. Most texts have none, and the searcher for the whole needles is slow to build.
    starts: Zeroizing<Vec<u128>>,
    /// The lengths that those have.
    start_lens: BTreeSet<usize>,
    wholes: OnceLock<Result<NFA, BuildError>>,
}

impl Search {
    pub fn new<'s>(secrets: impl Iterator<Item = (&'s [u8], Forms)>) -> Self {
        let (mut anywhere, mut words, mut wholes) = (Vec::new(), Vec::new(), Vec::new());
        for (owner, (secret, forms)) in secrets.enumerate() {
            let mut plain = spellings(secret);
            if forms == Forms::Disguised {
                let disguised = plain.iter().flat_map(|it| hashes(it).chain(twice_encoded(it)));
                let letters = disguised.map(|it| squeezed(&it)).filter(|it| it.len() >= LEAST_ANYWHERE);
                anywhere.extend(letters.map(|it| (owner, it)));
            }
            if forms != Forms::Plain {
                plain.extend(decodings(secret).filter(|_| secret.len() >= CODE_LEN));
                let rare = plain.iter().filter(|_| forms == Forms::Disguised).flat_map(|it| in_base32(it));
                anywhere.extend(rare.filter(|it| it.len() >= LEAST_ANYWHERE).map(|it| (owner, it)));
                let encoded = plain.iter().flat_map(|it| encodings(it)).map(|it| squeezed(&it));
                anywhere.extend(encoded.filter(|it| it.len() >= LEAST_ENCODED).map(|it| (owner, it)));
                let whole = plain.iter().filter(|it| it.len() < LEAST_ANYWHERE);
                let whole = whole.map(|it| BASE64_URL_SAFE_NO_PAD.encode(it).into_bytes());
                words.extend(whole.filter(|it| it.len() >= LEAST_WORD).map(|it| (owner, it.into())));
            }
            for spelling in plain {
                match squeezed(&spelling) {
                    squeezed if squeezed.len() >= LEAST_ANYWHERE => anywhere.push((owner, squeezed)),
                    _ if spelling.len() >= LEAST_WORD => words.push((owner, spelling)),
                    _ => wholes.push((owner, spelling)),
                }
            }
        }
        Self { anywhere: Needles::new(anywhere), words: Needles::new(words), wholes }
    }

    /// Each secret that `text` has.
    pub fn find(&self, text: &[u8]) -> BTreeSet<usize> {
        let wholes = self.wholes.iter().filter(|(_, secret)| secret[..] == *text).map(|(owner, _)| *owner);
        wholes.chain(self.locate_under(text, LAYERS).into_iter().map(|part| part.secret)).collect()
    }

    /// Each place where a `page` has a secret, in any order. Of those shorter than a word, only a number counts.
    pub fn locate(&self, page: &[u8]) -> Vec<Veiled> {
        let mut found = self.locate_under(page, LAYERS);
        for (secret, digits) in self.wholes.iter().filter(|(_, it)| it.iter().all(u8::is_ascii_digit)) {
            let ranges = memmem::find_iter(page, &digits[..]).map(|at| at..at + digits.len());
            found
                .extend(ranges.filter(|it| is_word(page, it)).map(|range| Veiled { range, secret: *secret }));
        }
        found
    }

    /// Each place where `text` has a secret's letters and digits, whatever bytes that aren't `kept` come between them.
    fn locate_letters(&self, text: &[u8], kept: &ByteFlags) -> Vec<Veiled> {
        let mut found = self.anywhere.find(&keeping(text, kept));
        if !found.is_empty() {
            let source = unsqueezer(text, kept);
            found.iter_mut().for_each(|it| it.range = source(it.range.start)..source(it.range.end - 1) + 1);
        }
        found
    }

    /// Decoding the text, rather than escaping the needle, covers every choice that an encoder has.
    fn locate_under(&self, text: &[u8], layers: u8) -> Vec<Veiled> {
        const DECODERS: [(u8, Decoder); 4] = [
            (b'<', without_tags),
            (b'%', |text| percent_decode(text).into()),
            (b'\\', unescape_script),
            (b'&', |text| htmlize::unescape_bytes_in(text, htmlize::Context::General)),
        ];
        // A soft hyphen, or any other mark beyond ASCII, may part a secret's letters too.
        let mut found = self.locate_letters(text, &ASCII_LETTERS);
        if !text.is_ascii() && self.anywhere.needles.iter().any(|(_, needle)| !needle.is_ascii()) {
            found.extend(self.locate_letters(text, &LETTERS));
        }
        found.extend(self.words.find(text).into_iter().filter(|it| is_word(text, &it.range)));
        for (mark, decode) in DECODERS.into_iter().filter(|(mark, _)| layers > 0 && text.contains(mark)) {
            let decoded = Some(decode(text)).filter(|decoded| decoded.len() < text.len());
            let inner = decoded.map_or(Vec::new(), |decoded| self.locate_under(&decoded, layers - 1));
            let sources = if inner.is_empty() { Vec::new() } else { sources(text, mark, decode) };
            let source = |at: usize| sources.get(at).copied().unwrap_or(text.len());
            found.extend(
                inner
                    .into_iter()
                    .map(|it| Veiled { range: source(it.range.start)..source(it.range.end), ..it }),
            );
        }
        found
    }
}

/// Whether `range` splits no word of `text`.
fn is_word(text: &[u8], range: &Range<usize>) -> bool {
    let mut edges =
        [range.start, range.end].into_iter().filter_map(|at| text.get(at.wrapping_sub(1)..at + 1));
    !edges.any(|both| both.iter().all(u8::is_ascii_alphanumeric))
}

/// For each byte that `decode` makes of `text`, where its spelling starts. Every escape starts with `mark`.
fn sources(text: &[u8], mark: u8, decode: Decoder) -> Vec<usize> {
    let (mut sources, mut start) = (Vec::new(), 0);
    while start < text.len() {
        // Only a backslash can escape itself.
        let rest = start + if text[start..].starts_with(br"\\") { 2 } else { 1 };
        let end = text[rest..].iter().position(|&byte| byte == mark).map_or(text.len(), |len| rest + len);
        let decoded = decode(&text[start..end]);
        // The escape gives one character, and what follows it stands for itself.
        sources.extend((!decoded.is_empty()).then_some(start));
        sources.extend((1..decoded.len()).rev().map(|left| end.saturating_sub(left).max(start)));
        start = end;
    }
    sources
}

impl Needles {
    fn new(needles: Vec<(usize, Secret)>) -> Self {
        let mut may_start = vec![false; 1 << u16::BITS];
        needles.iter().for_each(|(_, needle)| may_start[bucket(needle)] = true);
        let mut starts = Zeroizing::new(Vec::from_iter(needles.iter().map(|(_, needle)| start(needle))));
        starts.sort_unstable();
        let start_lens = needles.iter().map(|(_, needle)| needle.len().min(START)).collect();
        Self { needles, may_start, starts, start_lens, wholes: OnceLock::new() }
    }

    /// Whether `text` starts as some needle does.
    fn has_start(&self, text: &[u8]) -> bool {
        let mut starts = self.start_lens.iter().filter_map(|&len| text.get(..len));
        starts.any(|it| self.starts.binary_search(&start(it)).is_ok())
    }

    /// Stretches of `text`, apart from each other, that hold every needle in it.
    fn stretches(&self, text: &[u8]) -> Vec<Range<usize>> {
        let Some(longest) = self.needles.iter().map(|(_, needle)| needle.len()).max() else {
            return Vec::new();
        };
        let mut stretches: Vec<Range<usize>> = Vec::new();
        for (at, _) in text.windows(LEAST_WORD).enumerate().filter(|(_, it)| self.may_start[bucket(it)]) {
            if self.has_start(&text[at..]) {
                let end = text.len().min(at + longest);
                match stretches.last_mut().filter(|last| at < last.end) {
                    Some(last) => last.end = end,
                    None => stretches.push(at..end),
                }
            }
        }
        stretches
    }

    fn find(&self, text: &[u8]) -> Vec<Veiled> {
        let stretches = self.stretches(text);
        if stretches.is_empty() {
            return Vec::new();
        }
        let part = |it: Match| Veiled { range: it.range(), secret: self.needles[it.pattern()].0 };
        match self.wholes.get_or_init(|| searcher(&self.needles)) {
            Ok(wholes) => {
                let matches = |stretch| {
                    let input = Input::new(text).range(stretch);
                    wholes.try_find_overlapping_iter(input).expect("it was built for every kind of search")
                };
                stretches.into_iter().flat_map(matches).map(part).collect()
            }
            // What can't be ruled out counts as found.
            Err(_) => {
                self.needles.iter().map(|&(secret, _)| Veiled { range: 0..text.len(), secret }).collect()
            }
        }
    }
}

/// A hash in 16 bits of the first four `bytes`, in either case.
fn bucket(bytes: &[u8]) -> usize {
    let first = u32::from_le_bytes(*bytes.first_chunk().expect("no needle is shorter than a word"));
    ((first | 0x2020_2020).wrapping_mul(0x9e37_79b1) >> u16::BITS) as usize
}

/// The first [`START`] of these `bytes`, in either case.
fn start(bytes: &[u8]) -> u128 {
    bytes.iter().take(START).fold(0, |start, byte| start << 8 | u128::from(byte | 0x20))
}

fn searcher(needles: &[(usize, Secret)]) -> Result<NFA, BuildError> {
    // A DFA for a few kilobytes of cookies takes longer to build than the whole proof.
    NFA::builder().ascii_case_insensitive(true).build(needles.iter().map(|(_, needle)| &needle[..]))
}

/// `text` without ASCII's marks and spaces. That also makes one of the two alphabets of Base64.
pub(super) fn squeezed(text: &[u8]) -> Secret {
    keeping(text, &LETTERS)
}

/// The bytes of `text` that are `kept`. It has no branch, since a compressed file would mislead each.
fn keeping(text: &[u8], kept: &ByteFlags) -> Secret {
    let (mut letters, mut len) = (Secret::new(vec![0; count(text, kept) + 1]), 0);
    let room = &mut letters[..];
    for &byte in text {
        room[len] = byte;
        len += usize::from(kept[usize::from(byte)]);
    }
    letters.truncate(len);
    letters
}

fn count(text: &[u8], kept: &ByteFlags) -> usize {
    text.iter().map(|&byte| usize::from(kept[usize::from(byte)])).sum()
}

/// What tells where `text` has each byte that is `kept`.
fn unsqueezer(text: &[u8], kept: &ByteFlags) -> impl Fn(usize) -> usize {
    const BLOCK: usize = 64;
    let counts = text.chunks(BLOCK).map(|block| count(block, kept));
    let before = Vec::from_iter(counts.scan(0, |sum, count| Some(std::mem::replace(sum, *sum + count))));
    move |index| {
        let block = before.partition_point(|&count| count <= index) - 1;
        let mut places = (block * BLOCK..text.len()).filter(|&at| kept[usize::from(text[at])]);
        places.nth(index - before[block]).expect("the squeezed text has that byte")
    }
}

/// A value as it was sent, and as a server may have read it.
fn spellings(sent: &[u8]) -> Vec<Secret> {
    let spaced: Vec<u8> = sent.iter().map(|&byte| if byte == b'+' { b' ' } else { byte }).collect();
    let mut spellings = vec![
        String::from_utf8_lossy(sent).as_bytes().to_vec(),
        percent_decode(sent).collect(),
        percent_decode(&spaced).collect(),
        sent.to_vec(),
    ];
    spellings.sort();
    spellings.dedup();
    spellings.into_iter().map(Zeroizing::new).collect()
}

/// The bytes that `text` spells in hex, as a UUID does, or in either alphabet of Base64.
pub(super) fn decodings(text: &[u8]) -> impl Iterator<Item = Secret> + use<> {
    let text = Zeroizing::new(percent_decode(text).decode_utf8_lossy().into_owned());
    let base64 =
        BASE64_URL_SAFE_NO_PAD.decode(text.trim_end_matches('=').replace('+', "-").replace('/', "_"));
    let all = hex::decode(text.replace('-', "")).ok().into_iter().chain(base64.ok());
    all.filter(|bytes| bytes.len() >= LEAST_ANYWHERE).map(Zeroizing::new)
}

/// Its hex, and what Base64 has of it after each number of other bytes.
fn encodings(secret: &[u8]) -> impl Iterator<Item = Secret> {
    let in_base64 = (0..3).map(move |before: usize| {
        let all = Zeroizing::new(BASE64_URL_SAFE_NO_PAD.encode([&vec![0; before], secret].concat()));
        // A character has six bits, and those at the ends may have some of other bytes.
        let own = (8 * before).div_ceil(6)..8 * (before + secret.len()) / 6;
        all.as_bytes().get(own).unwrap_or_default().to_vec()
    });
    in_base64.chain([hex::encode(secret).into_bytes()]).map(Zeroizing::new)
}

/// What Base32 has of it after each number of other bytes, in both alphabets of RFC 4648 and in Crockford's.
fn in_base32(secret: &[u8]) -> impl Iterator<Item = Secret> {
    const ALPHABETS: [&[u8; 32]; 3] = [
        b"ABCDEFGHIJKLMNOPQRSTUVWXYZ234567",
        b"0123456789ABCDEFGHIJKLMNOPQRSTUV",
        b"0123456789ABCDEFGHJKMNPQRSTVWXYZ",
    ];
    let secret = &secret[..secret.len().min(MOST_TWICE)];
    // A character has five bits, and the first that is all the secret's starts at any of five.
    let digits = move |first: usize| {
        (first..(8 * secret.len()).saturating_sub(4)).step_by(5).map(move |bit| {
            let pair = u16::from_be_bytes([secret[bit / 8], secret.get(bit / 8 + 1).copied().unwrap_or(0)]);
            usize::from(pair >> (11 - bit % 8) & 31)
        })
    };
    (0..5).flat_map(move |first| {
        ALPHABETS.map(|letters| Secret::new(digits(first).map(|it| letters[it]).collect()))
    })
}

/// The [`encodings`] of each of its encodings, in both alphabets of Base64 and both cases of hex.
fn twice_encoded(secret: &[u8]) -> impl Iterator<Item = Secret> {
    let is_searched = (LEAST_ANYWHERE..=MOST_TWICE).contains(&secret.len());
    let mut inner = Vec::from_iter(is_searched.then(|| encodings(secret)).into_iter().flatten());
    let in_capitals = inner.last().map(|hex| Zeroizing::new(hex.to_ascii_uppercase()));
    let to_standard = |&byte: &u8| memchr::memchr(byte, b"-_").map_or(byte, |at| b"+/"[at]);
    let standard = inner.iter().filter(|it| it.contains(&b'-') || it.contains(&b'_'));
    let standard = Vec::from_iter(standard.map(|it| Zeroizing::new(it.iter().map(to_standard).collect())));
    inner.extend(standard.into_iter().chain(in_capitals));
    inner.into_iter().flat_map(|it| Vec::from_iter(encodings(&it)))
}

/// Its MD5, SHA-1 and SHA-2, whole and cut, in hex and in Base64. A page has the hash of a shorter word by chance.
fn hashes(secret: &[u8]) -> impl Iterator<Item = Secret> {
    let all = [
        Md5::digest(secret).to_vec(),
        Sha1::digest(secret).to_vec(),
        sha2::Sha256::digest(secret).to_vec(),
        sha2::Sha384::digest(secret).to_vec(),
        sha2::Sha512::digest(secret).to_vec(),
    ];
    let spelled =
        all.map(Zeroizing::new).into_iter().filter(|_| secret.len() >= LEAST_WORD).flat_map(|hash| {
            let base64 = |len: usize| BASE64_URL_SAFE_NO_PAD.encode(&hash[..len]);
            [
                hex::encode(&*hash),
                hex::encode(&hash[..HASH_START]),
                base64(hash.len()),
                base64(2 * HASH_START),
            ]
        });
    spelled.map(|it| it.into_bytes().into())
}

/// `text` with a space for each tag, since tags may cut a secret into pieces.
fn without_tags(text: &[u8]) -> Cow<'_, [u8]> {
    let mut parts = text.split(|&byte| byte == b'<');
    let mut plain = parts.next().unwrap_or_default().to_vec();
    for part in parts {
        let end = memchr::memchr(b'>', part);
        plain.push(if end.is_some() { b' ' } else { b'<' });
        plain.extend(&part[end.map_or(0, |end| end + 1)..]);
    }
    plain.into()
}

/// Undoes the escapes of JSON and JavaScript strings, in text that need be neither. A line break or a tab becomes a
/// space.
pub(crate) fn unescape_script(mut text: &[u8]) -> Cow<'_, [u8]> {
    let mut plain = Vec::with_capacity(text.len());
    while let Some(at) = text.iter().position(|&byte| byte == b'\\') {
        plain.extend_from_slice(&text[..at]);
        text = &text[at + 1..];
        let digits = match text.first() {
            Some(b'u') => text.get(1..5),
            Some(b'x') => text.get(1..3),
            _ => None,
        };
        let code = digits.and_then(|digits| u32::from_str_radix(str::from_utf8(digits).ok()?, 16).ok());
        let len = match (code.map(|it| char::from_u32(it).unwrap_or(char::REPLACEMENT_CHARACTER)), digits) {
            (Some(character), Some(digits)) => {
                plain.extend(character.encode_utf8(&mut [0; 4]).bytes());
                1 + digits.len()
            }
            _ => {
                plain.extend(text.first().map(|&byte| if b"nrt".contains(&byte) { b' ' } else { byte }));
                text.len().min(1)
            }
        };
        text = &text[len..];
    }
    plain.extend_from_slice(text);
    plain.into()
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// With so few letters, needles overlap, share their starts and end where the text does.
    #[test]
    fn the_shortcuts_find_what_a_search_at_every_offset_finds() {
        let mut random = StdRng::seed_from_u64(1);
        let mut draw = |alphabet: &[u8], lengths: Range<usize>| {
            let len = random.random_range(lengths);
            Vec::from_iter((0..len).map(|_| alphabet[random.random_range(0..alphabet.len())]))
        };
        let mut long_matches = 0;
        for _ in 0..500 {
            let needles = Vec::from_iter((0..4).map(|owner| (owner, Secret::new(draw(b"aaaaAAAA7", 4..24)))));
            let text = draw(b"aaaaAAAA7--", 0..300);
            let letters = squeezed(&text);
            let mut expected = BTreeSet::new();
            for (owner, needle) in &needles {
                let places = letters.windows(needle.len()).enumerate();
                let places = places.filter(|(_, it)| it.eq_ignore_ascii_case(needle));
                expected.extend(places.map(|(at, _)| (*owner, at, at + needle.len())));
            }
            let found = Needles::new(needles).find(&letters);
            long_matches += found.iter().filter(|it| it.range.len() > START).count();
            let found = found.iter().map(|it| (it.secret, it.range.start, it.range.end));
            assert_eq!(BTreeSet::from_iter(found), expected);

            let text = [text.clone(), draw(b"-", 0..200), text].concat();
            let kept = Vec::from_iter((0..text.len()).filter(|&at| text[at] != b'-'));
            assert_eq!(Vec::from_iter((0..kept.len()).map(unsqueezer(&text, &LETTERS))), kept);
        }
        assert!(long_matches > 100, "{long_matches}");
    }
}
