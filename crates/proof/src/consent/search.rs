//! Finding secrets in a text, however a server has escaped, encoded or spaced them.

use std::{borrow::Cow, collections::BTreeSet, sync::OnceLock};

use aho_corasick::{AhoCorasick, AhoCorasickKind, Match};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use percent_encoding::percent_decode;
use zeroize::Zeroizing;

use super::codes::CODE_LEN;
use crate::error::{Kind, Result};

/// A secret with this many letters and digits counts wherever they stand, whatever marks come between them.
const LEAST_ANYWHERE: usize = 8;
/// The same for its hex or Base64, which no word resembles.
const LEAST_ENCODED: usize = 6;
/// A secret of this many bytes counts as a word of a text, and a shorter one only as all of it.
const LEAST_WORD: usize = 4;
/// How often a text may have been escaped, and still be searched.
const LAYERS: u8 = 2;
/// The bytes of each needle that are looked for first.
const START: usize = 16;

type Secret = Zeroizing<Vec<u8>>;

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
    /// For their first bytes. Most texts have none, and the searcher for the whole needles is slow to build.
    starts: AhoCorasick,
    wholes: OnceLock<Result<AhoCorasick>>,
}

impl Search {
    /// With each secret comes whether to look for its hex and Base64 too.
    pub fn new<'s>(secrets: impl Iterator<Item = (&'s [u8], bool)>) -> Result<Self> {
        let (mut anywhere, mut words, mut wholes) = (Vec::new(), Vec::new(), Vec::new());
        for (owner, (secret, may_be_encoded)) in secrets.enumerate() {
            let mut plain = spellings(secret);
            if may_be_encoded {
                plain.extend(decodings(secret).filter(|_| secret.len() >= CODE_LEN));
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
        Ok(Self { anywhere: Needles::new(anywhere)?, words: Needles::new(words)?, wholes })
    }

    /// Each secret that `text` has.
    pub fn find(&self, text: &[u8]) -> BTreeSet<usize> {
        let wholes = self.wholes.iter().filter(|(_, secret)| secret[..] == *text);
        let mut found = wholes.map(|(owner, _)| *owner).collect();
        self.find_under(text, LAYERS, &mut found);
        found
    }

    /// Decoding the text, rather than escaping the needle, covers every choice that an encoder has.
    fn find_under(&self, text: &[u8], layers: u8, found: &mut BTreeSet<usize>) {
        type Decoder = fn(&[u8]) -> Cow<'_, [u8]>;
        const DECODERS: [(u8, Decoder); 3] = [
            (b'%', |text| percent_decode(text).into()),
            (b'\\', unescape_script),
            (b'&', |text| htmlize::unescape_bytes_in(text, htmlize::Context::General)),
        ];
        self.anywhere.find(&squeezed(text), |_| true, found);
        let splits_word = |at: usize| {
            let edge = text.get(at.wrapping_sub(1)..at + 1);
            edge.is_some_and(|both| both.iter().all(u8::is_ascii_alphanumeric))
        };
        self.words.find(text, |it| !splits_word(it.start()) && !splits_word(it.end()), found);
        let decoders = DECODERS.iter().filter(|(mark, _)| layers > 0 && text.contains(mark));
        for decoded in decoders.map(|(_, decode)| decode(text)).filter(|decoded| decoded.len() < text.len()) {
            self.find_under(&decoded, layers - 1, found);
        }
    }
}

impl Needles {
    fn new(needles: Vec<(usize, Secret)>) -> Result<Self> {
        Ok(Self { starts: searcher(&needles, START)?, needles, wholes: OnceLock::new() })
    }

    fn find(&self, text: &[u8], counts: impl Fn(&Match) -> bool, found: &mut BTreeSet<usize>) {
        if self.needles.is_empty() || !self.starts.is_match(text) {
            return;
        }
        let owner = |it: Match| self.needles[it.pattern()].0;
        match self.wholes.get_or_init(|| searcher(&self.needles, usize::MAX)) {
            Ok(wholes) => found.extend(wholes.find_overlapping_iter(text).filter(counts).map(owner)),
            // What can't be ruled out counts as found.
            Err(_) => found.extend(self.needles.iter().map(|(owner, _)| owner)),
        }
    }
}

/// A searcher for at most the first `len` bytes of each needle.
fn searcher(needles: &[(usize, Secret)], len: usize) -> Result<AhoCorasick> {
    // A DFA for a few kilobytes of cookies takes longer to build than the whole proof.
    AhoCorasick::builder()
        .kind(Some(AhoCorasickKind::NoncontiguousNFA))
        .ascii_case_insensitive(true)
        .build(needles.iter().map(|(_, needle)| &needle[..len.min(needle.len())]))
        .map_err(|_| Kind::TooLarge.error("the session has too many credentials to look for"))
}

/// `text` without ASCII's marks and spaces. That also makes one of the two alphabets of Base64.
fn squeezed(text: &[u8]) -> Secret {
    Vec::from_iter(text.iter().copied().filter(|it| !it.is_ascii() || it.is_ascii_alphanumeric())).into()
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
fn decodings(text: &[u8]) -> impl Iterator<Item = Secret> + use<> {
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
