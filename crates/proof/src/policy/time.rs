//! The two limits on time: how old a page may be, and how far apart a template's pages may be.
//!
//! A notary's clock says when a page was fetched. A cache may have held it for much longer, which the page's
//! own `Age` and `Date` tell.

use std::time::{Duration, UNIX_EPOCH};

use jiff::fmt::rfc2822::DateTimeParser;

use super::{expect, roughly, unmet};
use crate::{Piece, View, error::Result};

/// The longest time between two pages of one template. Money takes longer to change accounts.
const WINDOW_MS: u64 = 60_000;
/// How wrong a server's clock may be before its `Date` counts against a limit.
const CLOCK_ERROR_MS: u64 = 5 * 60_000;
/// A clock that is further behind than a wrong time zone explains would make old proofs look new.
const MAX_AHEAD_MS: u64 = 24 * 3_600_000;

/// What a response's headers say of when it was made. A value that breaks HTTP's grammar still counts
/// if it holds a time. One that holds none tells no more than a missing header.
pub(super) struct Stamps {
    /// `Age`: how long a cache has held it.
    cached_ms: u64,
    /// `Date`, in milliseconds since 1970 by the server's clock.
    date_ms: Option<u64>,
}

impl Stamps {
    /// Fails if the proof hides either header. Of several values, the oldest counts.
    pub fn of(view: &View) -> Result<Self> {
        let ages = shown_values(view, "Age")?;
        let ages = ages.iter().flat_map(|list| list.split([',', ';']));
        let ages =
            ages.flat_map(|age| age.trim_matches(|c: char| !c.is_ascii_digit() && c != '-').parse::<f64>());
        Ok(Self {
            cached_ms: ages.map(|seconds| (1000.0 * seconds) as u64).max().unwrap_or(0),
            date_ms: shown_values(view, "Date")?.into_iter().filter_map(date_ms).min(),
        })
    }

    /// How long before `time_ms` its `Date` is, less the room for a wrong clock.
    fn dated_before(&self, time_ms: u64) -> u64 {
        self.date_ms.map_or(0, |date_ms| time_ms.saturating_sub(date_ms + CLOCK_ERROR_MS))
    }
}

/// Reads a date as HTTP spells one, or as mail and ISO 8601 do, which some servers take for the same.
fn date_ms(text: &str) -> Option<u64> {
    if let Ok(date) = httpdate::parse_http_date(text) {
        return Some(date.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64);
    }
    let date = DateTimeParser::new().relaxed_weekday(true).parse_timestamp(text).or_else(|_| text.parse());
    date.ok()?.as_millisecond().try_into().ok()
}

fn shown_values<'a>(view: &'a View, name: &str) -> Result<Vec<&'a str>> {
    let headers = view.response_headers().iter().filter(|header| header.name.eq_ignore_ascii_case(name));
    let values = headers.map(|header| match &header.value[..] {
        [] => Ok(""),
        [Piece::Text(text)] => Ok(&text[..]),
        _ => Err(unmet(
            "age",
            format_args!("the proof hides the response's {name}, so the page's age is unknown"),
        )),
    });
    values.collect()
}

/// Fails unless the session, and the page that it got, are at most `limit` old.
pub(super) fn check_age(view: &View, limit: Duration, now_ms: u64) -> Result<()> {
    let began_ms = view.session().time_ms();
    let stamps = Stamps::of(view)?;
    let age_ms = now_ms.saturating_sub(began_ms);
    for (subject, stale_ms) in [
        ("the proof is", 0),
        ("the page came from a cache, and by its Age header it is", stamps.cached_ms),
        (
            "by its Date header, unless the server's clock is wrong, the page is",
            stamps.dated_before(began_ms),
        ),
    ] {
        let age = Duration::from_millis(age_ms.saturating_add(stale_ms));
        let problem = format_args!("{subject} {} old, more than {}", roughly(age), roughly(limit));
        expect("age", age <= limit, problem)?;
    }
    let ahead_ms = began_ms.saturating_sub(now_ms);
    let problem =
        format_args!("the proof is dated {} ahead, so its age is unknown. Check your clock", spell(ahead_ms));
    expect("clock", ahead_ms <= MAX_AHEAD_MS, problem)
}

/// Fails unless the pages of different requests were made within the window. Each request has `fetches` views.
///
/// Two pages of one session are compared like any others, so such a session itself lasts no longer than the window. A
/// borrower could otherwise stop reading the first page, move the money, and then let the second be served.
pub(super) fn check_window(views: &[View], fetches: usize) -> Result<()> {
    for (index, earlier) in views.iter().enumerate() {
        let mut others = views.iter().enumerate().filter(|(other, _)| other / fetches != index / fetches);
        others.try_for_each(|(_, later)| check_apart(earlier, later))?;
    }
    Ok(())
}

/// A page was served between its request's tag and its commitment, and the borrower chooses when. So this
/// measures from the earliest that one page can have been made to the latest that the other can.
fn check_apart(earlier: &View, later: &View) -> Result<()> {
    let sent_ms = earlier.times.as_ref().map_or(0, |times| *times.start());
    let committed_ms = later.times.as_ref().map_or(u64::MAX, |times| *times.end());
    let stamps = Stamps::of(earlier)?;
    // Against the other page's own Date, an error that both clocks share cancels out.
    let later_date_ms = Stamps::of(later)?.date_ms.unwrap_or(committed_ms);
    for (subject, apart_ms) in [
        ("the pages were fetched", committed_ms.saturating_sub(sent_ms)),
        (
            "a page came from a cache, and by its Age header the pages were made",
            committed_ms.saturating_add(stamps.cached_ms).saturating_sub(sent_ms),
        ),
        ("by their Date headers, the pages were made", stamps.dated_before(later_date_ms)),
    ] {
        let problem =
            format_args!("{subject} up to {} apart, and the limit is {}", spell(apart_ms), spell(WINDOW_MS));
        expect("window", apart_ms <= WINDOW_MS, problem)?;
    }
    Ok(())
}

fn spell(duration_ms: u64) -> String {
    roughly(Duration::from_millis(duration_ms))
}
