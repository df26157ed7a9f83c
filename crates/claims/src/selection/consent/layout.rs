//! What a proof discloses on the way to its fields.
//!
//! A verifier walks the page, and so sees names of tags, attributes, keys and headers, some styles, the values that
//! selectors test, and the length of every hidden value. Most of that is the same for every customer.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, BTreeSet, HashSet},
};

use super::{ConsentItem, ConsentKind, codes::unescaped};
use crate::{Piece, View, view::with_gaps};

/// The most digits in a name that is the bank's own, such as `line2` or `X-Content-SHA256`.
const MOST_DIGITS: usize = 3;
/// How many bytes before a hidden flag are searched for its name.
const FLAG_CONTEXT: usize = 60;

/// The text of the item for a page's plain layout. It is the same for every page, so that a script can agree to it.
const LAYOUT: &str = "layout";

/// A text that the lender gets anyway.
pub(super) struct Known {
    text: String,
    words: OnceCell<HashSet<String>>,
}

impl Known {
    pub fn new(text: String) -> Self {
        Self { words: OnceCell::new(), text }
    }

    /// Tags may have split a word, and a selector joins its own with dots.
    fn has(&self, word: &str) -> bool {
        let all = self.words.get_or_init(|| words(&self.text).map(|(_, word)| word.to_owned()).collect());
        all.contains(word) || self.text.contains(word)
    }

    /// Whether it has each disclosed piece beside a pattern's mark, as `Account {digits}` has the start of a number.
    fn has_pattern_for(&self, pieces: &[Piece]) -> bool {
        pieces.iter().enumerate().all(|(index, piece)| {
            let Piece::Text(text) = piece else { return true };
            let text = Vec::from_iter(unescaped(text).split_whitespace().map(str::to_owned)).join(" ");
            self.text.match_indices(&text).any(|(at, _)| {
                (index == 0 || self.text[..at].trim_end().ends_with('}'))
                    && (index + 1 == pieces.len()
                        || self.text[at + text.len()..].trim_start().starts_with('{'))
            })
        })
    }
}

/// The one item for the plain layout of a page, unless all of it is shown.
pub(super) fn plain(view: &View) -> Option<ConsentItem> {
    let about =
        "the names of the page's keys and tags, its number of rows, and the length of each hidden value";
    view.body().is_none().then(|| ConsentItem::new(ConsentKind::Layout, about, LAYOUT))
}

/// What `view` tells besides what was chosen. `body` is all of its body, and `texts` are those of its fields.
pub(super) fn extras(view: &View, body: &[u8], constants: &Known, texts: &Known) -> Vec<ConsentItem> {
    let extra = |about: &str, text: String| ConsentItem::new(ConsentKind::Extra, about, text);
    let is_new = |word: &str| !constants.has(word) && !texts.has(word);
    let (mut items, mut in_tests) = (Vec::new(), HashSet::new());
    for (text, pieces) in BTreeMap::from_iter(view.tested_values().map(|it| (with_gaps(&it), it))) {
        in_tests.extend(words(&unescaped(&text)).map(|(_, word)| word.to_owned()));
        let is_asked = match &pieces[..] {
            [Piece::Text(text)] => !words(&unescaped(text)).any(|(_, word)| is_new(word)),
            _ => constants.has_pattern_for(&pieces),
        };
        if !is_asked {
            items.push(extra("a value that was looked at on the way", text));
        }
    }
    items
        .extend(flags(view, body).map(|text| extra("a hidden yes or no, which its length gives away", text)));

    let mut unasked = BTreeSet::new();
    if !view.reveals_body() {
        for text in view.shown_of_body().iter().map(|text| unescaped(text)) {
            let odd = if view.body.page.is_html() { in_markup(&text) } else { in_keys(&text) };
            let is_encoding = |word: &str| encoding_rs::Encoding::for_label(word.as_bytes()).is_some();
            let odd = odd.into_iter().filter(|word| !in_tests.contains(*word) && !is_encoding(word));
            unasked.extend(odd.map(str::to_owned));
        }
    }
    for header in view.response_headers() {
        unasked.extend(in_keys(&header.name).into_iter().map(str::to_owned));
        if header.name.eq_ignore_ascii_case("content-type") {
            let value = with_gaps(&header.value);
            let parameters = value.split(';').skip(1).map(str::trim);
            let is_charset = |it: &&str| it.to_ascii_lowercase().starts_with("charset=");
            unasked.extend(parameters.filter(|it| !is_charset(it)).map(str::to_owned));
        }
    }
    let unasked = Vec::from_iter(unasked.into_iter().filter(|word| is_new(word)));
    items.extend((!unasked.is_empty()).then(|| extra("words of the page's layout", unasked.join(" "))));
    items
}

/// Each hidden `true` or `false` that has no other hidden byte beside it, after the word that names it.
fn flags<'a>(view: &'a View, body: &'a [u8]) -> impl Iterator<Item = String> {
    let flags =
        view.body.text.hidden.iter().filter(|run| matches!(&body[(*run).clone()], b"true" | b"false"));
    flags.map(|run| {
        let text = String::from_utf8_lossy(&body[run.start.saturating_sub(FLAG_CONTEXT)..run.end]);
        let words = Vec::from_iter(words(&text).map(|(_, word)| word));
        words[words.len().saturating_sub(2)..].join(": ")
    })
}

/// The words of disclosed HTML, but for a doctype, plain names of tags, and plain names of attributes with a value.
/// An attribute without one says something by being there.
fn in_markup(text: &str) -> Vec<&str> {
    let doctype = text
        .to_ascii_lowercase()
        .find("<!doctype")
        .map(|start| start..text[start..].find('>').map_or(text.len(), |len| start + len));
    let is_layout = |&(at, word): &(usize, &str)| {
        let is_name =
            text[..at].trim_end_matches('/').ends_with('<') || text[at + word.len()..].starts_with('=');
        // The parser must know which inputs are hidden, to build a table as a browser does.
        let is_type = word == "hidden" && text[..at].trim_end_matches(['"', '\'']).ends_with("type=");
        is_type || (is_name && is_plain(word, "")) || doctype.as_ref().is_some_and(|it| it.contains(&at))
    };
    words(text).filter(|word| !is_layout(word)).map(|(_, word)| word).collect()
}

/// The words of disclosed keys that a programmer didn't choose, such as an account's number or an address.
fn in_keys(text: &str) -> Vec<&str> {
    words(text).map(|(_, word)| word).filter(|word| !is_plain(word, "-_.")).collect()
}

/// Whether `word` has only letters, these `marks` and a few digits.
fn is_plain(word: &str, marks: &str) -> bool {
    word.chars().filter(|it| it.is_numeric()).count() <= MOST_DIGITS
        && word.trim_start_matches('@').chars().all(|it| it.is_alphanumeric() || marks.contains(it))
}

/// Each word of `text`, with its position.
fn words(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let all = text.split(|it: char| !it.is_alphanumeric() && !"-_.@".contains(it));
    let all = all.filter(|word| word.contains(char::is_alphanumeric));
    all.map(|word| (word.as_ptr().addr() - text.as_ptr().addr(), word))
}
