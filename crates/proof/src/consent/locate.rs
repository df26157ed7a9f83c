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
    search::{Search, squeezed},
    sent::{Sent, refusal, search_for},
};
use crate::error::Error;

/// A text that was searched, whether it is a head, and what it has.
type Searched = (Zeroizing<Vec<u8>>, bool, Vec<Veiled>);

#[derive(Default)]
pub(crate) struct Locator {
    secrets: Vec<Sent>,
    template: String,
    /// With the secrets that are only the template's own words. There is none for more than can be searched for.
    search: OnceLock<Option<(Search, BTreeSet<usize>)>>,
    /// A page is read many times.
    searched: Mutex<Vec<Searched>>,
}

impl Locator {
    /// For pages that are read by the `template` with this text.
    pub fn new(secrets: Vec<Sent>, template: String) -> Self {
        Self { secrets, template, search: OnceLock::new(), searched: Mutex::default() }
    }

    /// The error for a proof that would show, or else test, the secret with this number.
    pub fn refusal(&self, secret: usize, is_shown: bool) -> Error {
        refusal(&[(&self.secrets[secret], if is_shown { "show" } else { "test" })])
    }

    fn prepare(&self) -> Option<(Search, BTreeSet<usize>)> {
        let search = search_for(&Vec::from_iter(&self.secrets)).ok()?;
        // A cookie such as `tab=accounts-overview` mustn't keep a template from the key `accountsOverview`.
        let mut known = search.find(self.template.as_bytes());
        known.retain(|&secret| self.secrets[secret].may_be_words());
        Some((search, known))
    }

    fn search(&self, text: &[u8], is_head: bool) -> Vec<Veiled> {
        let Some((search, known)) = self.search.get_or_init(|| self.prepare()) else {
            return vec![Veiled { range: 0..text.len(), secret: 0 }];
        };
        let mut found = search.locate(text);
        found.retain(|Veiled { range, secret }| {
            !known.contains(secret)
                && (!is_head || self.secrets[*secret].counts_in_head())
                && (is_one_text(&text[range.clone()]) || self.secrets[*secret].has_own_marks())
        });
        let is_exact = |it: &Veiled| self.secrets[it.secret].is_all_of(&squeezed(&text[it.range.clone()]));
        let (exact, mut others): (Vec<_>, Vec<_>) = found.into_iter().partition(is_exact);
        let exact = merged(exact);
        others.retain(|other| {
            let around = exact.get(exact.partition_point(|it| it.range.end < other.range.end));
            around.is_none_or(|it| other.range.start < it.range.start)
        });
        let others = merged(others).into_iter().map(|it| Veiled { range: whole_word(text, it.range), ..it });
        merged(exact.into_iter().chain(others).collect())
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
}

/// Whether `bytes` lie in one string of JSON or one text of markup. A cookie that holds some JSON has the letters of
/// a page's keys and values, and doesn't make those secret.
fn is_one_text(bytes: &[u8]) -> bool {
    // A comment ends no text.
    let has_tag = bytes.windows(2).any(|pair| pair[0] == b'<' && pair[1] != b'!') && bytes.contains(&b'>');
    !has_tag && bytes.windows(2).all(|pair| pair[1] != b'"' || pair[0] == b'\\')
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
