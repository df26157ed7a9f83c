//! Where pages repeat the borrower's secrets, for [a shape that must not read those](Shape::veiling).

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    ops::Range,
    sync::{Mutex, OnceLock},
};

#[cfg(doc)]
use blindnotary_template::shape::Shape;
use blindnotary_template::shape::{Secrets, Veiled};
use zeroize::Zeroizing;

use super::{
    search::{Forms, Search, squeezed},
    sent::{Cover, Sent, refusal, search_for},
};
use crate::error::Error;

/// A text that was searched, whether it is a head, and what it has.
type Searched = (Zeroizing<Vec<u8>>, bool, Vec<Veiled>);

#[derive(Default)]
pub struct Locator {
    secrets: Vec<Sent>,
    /// The words of the template, in small letters. A word has at most one digit, so that no PIN is one.
    words: BTreeSet<Vec<u8>>,
    search: OnceLock<Search>,
    /// A page is read many times.
    searched: Mutex<Vec<Searched>>,
}

impl Locator {
    /// For pages that are read by the `template` with this text.
    pub fn new(secrets: Vec<Sent>, template: &str) -> Self {
        let words = words(template.as_bytes(), 0..template.len()).map(|word| &template.as_bytes()[word]);
        let words = words.filter(|word| word.iter().filter(|it| it.is_ascii_digit()).count() <= 1);
        Self { secrets, words: words.map(<[u8]>::to_ascii_lowercase).collect(), ..Self::default() }
    }

    /// The error for a proof that would show, or else test, the secret with this number.
    pub fn refusal(&self, secret: usize, is_shown: bool) -> Error {
        refusal(&[(&self.secrets[secret], if is_shown { "show" } else { "test" })])
    }

    fn search(&self, text: &[u8], is_head: bool) -> Vec<Veiled> {
        let search = self.search.get_or_init(|| search_for(&Vec::from_iter(&self.secrets)));
        let mut found = search.locate(text);
        found.retain(|it| !is_head || self.secrets[it.secret].counts_in_head());
        found.retain(|it| is_one_text(&text[it.range.clone()]) || self.secrets[it.secret].may_be_cut());
        let (found, in_words): (Vec<_>, Vec<_>) =
            found.into_iter().partition(|it| self.secrets[it.secret].cover == Cover::All);
        let in_words = in_words.into_iter().flat_map(|it| self.unspelled_words(text, it));
        let is_exact = |it: &Veiled| self.secrets[it.secret].is_all_of(&squeezed(&text[it.range.clone()]));
        let (exact, mut others): (Vec<_>, Vec<_>) = found.into_iter().partition(is_exact);
        let exact = merged(exact);
        others.retain(|other| {
            let around = exact.get(exact.partition_point(|it| it.range.end < other.range.end));
            around.is_none_or(|it| other.range.start < it.range.start)
        });
        let others = merged(others).into_iter().map(|it| Veiled { range: whole_word(text, it.range), ..it });
        merged(exact.into_iter().chain(others).chain(in_words).collect())
    }

    /// The words of a `part` that the template doesn't have. So a cookie such as `page=/accounts/12345678` doesn't keep
    /// a template from the link `/accounts/{id}`, and still no letter of it can be guessed by itself.
    fn unspelled_words(&self, text: &[u8], Veiled { range, secret }: Veiled) -> Vec<Veiled> {
        let range = whole_word(text, range);
        // An escape makes a word of a single letter.
        let is_escape = |pair: &[u8]| matches!(pair, [b'%', _] | b"&#" | br"\u" | br"\x");
        if text[range.clone()].windows(2).any(is_escape) {
            return vec![Veiled { range, secret }];
        }
        let unspelled =
            words(text, range).filter(|it| !self.words.contains(&text[it.clone()].to_ascii_lowercase()));
        unspelled.map(|range| Veiled { range, secret }).collect()
    }
}

impl Secrets for Locator {
    fn locate(&self, text: &[u8], is_head: bool) -> Vec<Veiled> {
        let mut searched = self.searched.lock().expect("no search panics");
        if let Some((.., parts)) = searched.iter().find(|it| (&it.0[..], it.1) == (text, is_head)) {
            return parts.clone();
        }
        let parts = self.search(text, is_head);
        searched.push((text.to_vec().into(), is_head, parts.clone()));
        parts
    }

    fn codes(&self, text: &str) -> Vec<Range<usize>> {
        super::codes::in_text(text)
    }
}

/// Whether `text` has all of `value`, in any spelling that would be veiled.
pub(crate) fn may_spell(text: &[u8], value: &[u8]) -> bool {
    !Search::new([(value, Forms::Disguised)].into_iter()).find(text).is_empty()
}

/// Whether `bytes` lie in one string of JSON or one text of markup.
fn is_one_text(bytes: &[u8]) -> bool {
    // A comment ends no text.
    let has_tag = bytes.windows(2).any(|pair| pair[0] == b'<' && pair[1] != b'!') && bytes.contains(&b'>');
    !has_tag && bytes.windows(2).all(|pair| pair[1] != b'"' || pair[0] == b'\\')
}

/// Each run of letters and digits in that `range` of `text`.
fn words(text: &[u8], range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let runs = text[range.clone()].split(|byte| byte.is_ascii() && !byte.is_ascii_alphanumeric());
    let runs = runs.scan(range.start, |next, run| {
        let start = std::mem::replace(next, *next + run.len() + 1);
        Some(start..start + run.len())
    });
    runs.filter(|run| !run.is_empty())
}

/// `range` with the letters and digits that touch it. Those beside a piece, or beside Base64, may be the secret's too.
fn whole_word(text: &[u8], range: Range<usize>) -> Range<usize> {
    let before = text[..range.start].iter().rev().take_while(|it| it.is_ascii_alphanumeric()).count();
    let after = text[range.end..].iter().take_while(|it| it.is_ascii_alphanumeric()).count();
    range.start - before..range.end + after
}

/// The parts in order, with one for any that overlap.
fn merged(mut parts: Vec<Veiled>) -> Vec<Veiled> {
    parts.sort_by_key(|part| (part.range.start, Reverse(part.range.end), part.secret));
    parts.dedup_by(|later, earlier| {
        let overlaps = later.range.start < earlier.range.end;
        if overlaps {
            earlier.range.end = earlier.range.end.max(later.range.end);
        }
        overlaps
    });
    parts
}
