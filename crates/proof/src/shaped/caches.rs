//! Caches' own reports, such as `X-Cache: HIT`. They stay hidden, and count as they do in format 4.

use std::{ops::Range, sync::LazyLock};

use blindnotary_template::shape::Edition;
use blindnotary_zk::relation::{Automaton, Shape, reading::Reader};

use super::framing::{Head, Response};
use crate::{
    headers::is_order_to_cdn,
    http::{allows_storing, reader_of_misses},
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

/// What shows that no cache says it held a response.
pub(super) struct Misses<T> {
    pub reader: &'static Reader,
    /// The head and the trailers, which `reader` must accept.
    pub lines: Vec<T>,
    /// The trailers in the stream, if there are any, and the shape that they must have.
    pub trailers: Option<(Shape, Range<usize>)>,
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
    pub(super) fn misses<T: Clone>(&self, stream: &[T], edition: Edition) -> Option<Misses<T>> {
        if self.stated.may_be_cached || self.stated.has_age() {
            return None;
        }
        let orders_cdn = self.stated.stated().any(|(name, _)| is_order_to_cdn(name));
        let control = Vec::from_iter(self.stated.values("cache-control")).join(",");
        let is_storable =
            allows_storing(&control, orders_cdn) || edition > Edition::V5 && lifetime_ms(&control, None) > 0;
        Some(Misses {
            reader: reader_of_misses(is_storable),
            lines: [&stream[self.head.clone()], &stream[self.trailers.clone()]].concat(),
            trailers: (!self.trailers.is_empty()).then(|| (WITHOUT_AGE.clone(), self.trailers.clone())),
        })
    }

    /// Makes the head admit a cache's report, if the `stream` has one.
    pub(super) fn admit_reports(&mut self, stream: &[u8], edition: Edition) {
        self.stated.may_be_cached =
            self.misses(stream, edition).is_some_and(|Misses { reader, lines, trailers }| {
                reader.read(&lines, |_| false).is_err()
                    || trailers.is_some_and(|(shape, run)| !shape.admits(&stream[run]))
            });
    }
}
