//! The texts of a proof in which a sent value could reach the lender.

use std::ops::Range;

use super::{Private, packed};
use crate::{Contents, View, findings::Findings};

/// The text of each shown field and hole, and all of them joined, since each may be one piece of a login.
pub(super) fn of_fields(findings: &Findings) -> Vec<Vec<u8>> {
    let texts = findings.all_texts().chain(findings.all_holes().map(|(_, value)| value));
    let texts = Vec::from_iter(texts.map(String::as_str));
    texts.iter().copied().chain([&*texts.join(" ")]).map(Vec::from).collect()
}

/// The headers that a proof shows of its own accord.
pub(super) fn in_heads(contents: &Contents) -> Vec<Vec<u8>> {
    let of_view = |view: &View| [view.shown_of_request_headers(), view.shown_of_head()].concat();
    contents.views.iter().flat_map(of_view).map(String::into_bytes).collect()
}

/// All else that is disclosed. Of a template's requests, only the holes aren't the lender's own text.
pub(super) fn shown(contents: &Contents, private: &Private) -> Vec<Vec<u8>> {
    let mut texts = contents.findings.as_ref().map(of_fields).unwrap_or_default();
    for view in &contents.views {
        if contents.findings.is_none() {
            texts.extend(view.shown_of_request().into_iter().map(String::into_bytes));
            let values = packed::in_body(view.request_body().unwrap_or_default());
            texts.extend(values.into_iter().map(|(_, value)| value.to_vec()));
        }
        // Tags may split a field's text, and a body's encoding may be no superset of ASCII.
        texts.extend(view.chosen_texts().into_iter().map(String::into_bytes));
        if !view.is_like_ascii() {
            texts.extend(view.shown_of_body().into_iter().map(String::into_bytes));
        }
        let body = private.body(view);
        texts.extend(with_cut_words(body, view.body.text.shown()).into_iter().map(|run| body[run].to_vec()));
    }
    texts
}

/// Every value that a selector or a pattern compares with a constant, whatever the outcome.
pub(super) fn tested(contents: &Contents, private: &Private) -> Vec<Vec<u8>> {
    let of_view = |view: &View| {
        Vec::from_iter(view.body.walk.tested.iter().map(|range| private.body(view)[range.clone()].to_vec()))
    };
    contents.views.iter().flat_map(of_view).collect()
}

/// The `shown` ranges of `body`, each with the rest of any word that it cuts. One range may end inside a login, and the
/// next show more of it.
fn with_cut_words(body: &[u8], shown: impl Iterator<Item = Range<usize>>) -> Vec<Range<usize>> {
    let is_inside = |byte: &&u8| !byte.is_ascii_whitespace() && !b"\"'<>".contains(byte);
    let mut widened: Vec<Range<usize>> = Vec::new();
    for Range { mut start, mut end } in shown {
        let covered = widened.last().map_or(0, |last| last.end);
        if end <= covered {
            continue;
        }
        if start > covered && body[start].is_ascii_alphanumeric() {
            start -= body[covered..start].iter().rev().take_while(is_inside).count();
        }
        if body[end - 1].is_ascii_alphanumeric() {
            end += body[end..].iter().take_while(is_inside).count();
        }
        match widened.last_mut() {
            Some(last) if start <= last.end => last.end = end,
            _ => widened.push(start..end),
        }
    }
    widened
}
