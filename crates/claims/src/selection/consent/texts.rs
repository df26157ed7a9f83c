//! The texts of a proof in which a sent value could reach the lender.

use std::ops::Range;

use blindnotary_page::neighbours::{Decision, HeaderPlace};

use super::{Private, packed};
use crate::{
    Contents, View,
    findings::Findings,
    headers::{HARMLESS_IN_RESPONSE, RELATIONS},
    view::with_gaps,
};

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
        let headers = contents.findings.iter().flat_map(|it| open_headers(it, view));
        texts.extend(headers.map(|(_, value)| value.into_bytes()));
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

/// The name and the value of each header that `neighbours` has disclosed without fixing its text.
pub(super) fn open_headers<'v>(findings: &Findings, view: &'v View) -> Vec<(&'v str, String)> {
    let is_open = |name: &str| {
        findings.template.requests()[view.fetch.request].neighbours().iter().any(|(place, decision)| {
            let header = HeaderPlace::of(place).filter(|it| it.name.eq_ignore_ascii_case(name));
            header.is_some_and(|header| match decision {
                Decision::Any => header.member.is_some(),
                Decision::OneOf(values) => values.iter().filter(|it| !it.is_null()).count() > 1,
                Decision::Count(_) => false,
            }) && place != RELATIONS
        })
    };
    let is_harmless = |name: &str| HARMLESS_IN_RESPONSE.iter().any(|it| it.eq_ignore_ascii_case(name));
    let open = view.headers_and_trailers().filter(|it| is_open(&it.name) && !is_harmless(&it.name));
    open.map(|header| (&*header.name, with_gaps(&header.value))).collect()
}

/// Every value that a selector compares with a constant or that a bound is put on, whatever the outcome.
pub(super) fn tested(contents: &Contents, private: &Private) -> Vec<Vec<u8>> {
    let of_view = |view: &View| {
        Vec::from_iter(view.body.walk.probed.iter().map(|range| private.body(view)[range.clone()].to_vec()))
    };
    contents.views.iter().flat_map(of_view).collect()
}

/// Each tested value, with its hidden runs. What is found in the value but in no run is partly disclosed.
pub(super) fn with_hidden_runs<'a>(
    contents: &'a Contents,
    private: &'a Private,
) -> impl Iterator<Item = (&'a [u8], impl Iterator<Item = &'a [u8]>)> {
    contents.views.iter().flat_map(|view| {
        let (body, hidden) = (private.body(view), &view.body.text.hidden);
        view.body.walk.tested.iter().map(move |value| {
            let runs = hidden[hidden.partition_point(|run| run.end <= value.start)..].iter();
            let runs = runs.take_while(|run| run.start < value.end);
            (&body[value.clone()], runs.map(|run| &body[run.start.max(value.start)..run.end.min(value.end)]))
        })
    })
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
