//! Caches' own reports, such as `X-Cache: HIT`. They stay hidden, and count as they do in format 4.

use std::{collections::BTreeSet, ops::Range, sync::LazyLock};

use blindnotary_template::{
    Request,
    shape::{self, Edition, NewName},
};
use blindnotary_zk::relation::{Automaton, Shape, reading::Reader};

use super::framing::{Head, Response};
use crate::{
    headers::is_order_to_cdn,
    http::{
        allows_storing, is_token, is_understood, may_be_kept_for_ever, only_understood, reader_of_misses,
    },
    policy::{lifetime_ms, states_an_age},
};

/// Lines of which none is an `Age`.
static WITHOUT_AGE: LazyLock<Shape> = LazyLock::new(|| {
    let step = |&matched: &Option<usize>, byte: u8| match (matched, byte) {
        (_, b'\n') => Some(Some(0)),
        (Some(3), b':') => None,
        (Some(3), b' ' | b'\t') => Some(matched),
        _ => Some(
            matched.filter(|&len| b"age".get(len) == Some(&byte.to_ascii_lowercase())).map(|len| len + 1),
        ),
    };
    Shape::Automaton(Automaton::explore(Some(0), step, |_| true).expect("it has few states"))
});

/// Builds now what a process's first proof of a template would build after its sessions.
pub fn build_readers_of_heads() {
    _ = ([false, true].map(reader_of_misses), only_understood(&[], 0));
}

/// What shows that no cache says it held a response.
pub(super) struct Misses<T> {
    pub reader: &'static Reader,
    /// The head and the trailers, which `reader` must accept.
    pub lines: Vec<T>,
    /// Runs of the stream, each with a shape that it must have.
    pub runs: Vec<(Shape, Range<usize>)>,
}

impl Head {
    fn values(&self, name: &str) -> impl Iterator<Item = &str> {
        self.stated().filter(move |header| header.0 == name).map(|header| header.1)
    }

    /// Whether it says how long a cache held the page. No report matters then.
    pub(super) fn has_age(&self) -> bool {
        self.values("age").any(states_an_age)
    }
}

impl Response {
    /// What is left to prove of caches' reports. Nothing is if the head admits one, or states an age, which then counts.
    pub(super) fn misses<T: Clone>(
        &self,
        stream: &[T],
        shape: &shape::Shape,
        request: &Request,
    ) -> Option<Misses<T>> {
        if self.stated.may_be_cached || self.stated.has_age() {
            return None;
        }
        let is_current = shape.edition() > Edition::V5;
        let orders_cdn = self.stated.stated().any(|(name, _)| is_order_to_cdn(name));
        let control = Vec::from_iter(self.stated.values("cache-control")).join(",");
        let is_storable =
            allows_storing(&control, orders_cdn) || is_current && lifetime_ms(&control, None) > 0;
        let mut runs = vec![(WITHOUT_AGE.clone(), self.trailers.clone())];
        if is_current && may_be_kept_for_ever(request.method(), self.stated.stated()) {
            let names =
                only_understood(shape.named_headers(request.origin()), self.head.len() + self.trailers.len());
            runs.extend([&self.head, &self.trailers].map(|run| (names.clone(), run.clone())));
        }
        runs.retain(|(_, run)| !run.is_empty());
        Some(Misses {
            reader: reader_of_misses(is_storable),
            lines: [&stream[self.head.clone()], &stream[self.trailers.clone()]].concat(),
            runs,
        })
    }

    /// Makes the head admit a cache's report, if the `stream` has one. Under a closed shape, headers that only may be one
    /// are changes instead, which this gives.
    pub(super) fn admit_reports(
        &mut self,
        stream: &[u8],
        shape: &shape::Shape,
        request: &Request,
    ) -> BTreeSet<NewName> {
        if !self.has_report(stream, shape, request) {
            return BTreeSet::new();
        }
        let unknown = self.unknown_headers(stream, shape, request.origin());
        let changed = shape.ignoring(&unknown).ok().filter(|_| shape.is_closed());
        self.stated.may_be_cached = changed.is_none_or(|shape| self.has_report(stream, &shape, request));
        if self.stated.may_be_cached { BTreeSet::new() } else { unknown }
    }

    fn has_report(&self, stream: &[u8], shape: &shape::Shape, request: &Request) -> bool {
        self.misses(stream, shape, request).is_some_and(|Misses { reader, lines, runs }| {
            reader.read(&lines, |_| false).is_err()
                || runs.into_iter().any(|(shape, run)| !shape.admits(&stream[run]))
        })
    }

    /// The headers and trailers that no standard defines, and that the shape's request with this index doesn't name.
    fn unknown_headers(&self, stream: &[u8], shape: &shape::Shape, request: usize) -> BTreeSet<NewName> {
        let runs = [&self.head, &self.trailers].map(|run| &stream[run.clone()]);
        let lines = runs.into_iter().flat_map(|run| run.split(|&byte| byte == b'\n'));
        let names = lines.filter_map(|line| Some(&line[..memchr::memchr(b':', line)?]));
        names
            .filter(|name| is_token(name))
            .map(|name| String::from_utf8_lossy(name).to_ascii_lowercase())
            .filter(|name| !is_understood(name) && !shape.named_headers(request).contains(name))
            .map(|name| NewName { place: format!("/requests/{request}/head"), name })
            .collect()
    }
}
