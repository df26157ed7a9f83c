//! The two limits on time: how old a page may be, and how far apart a template's pages may be.
//!
//! A notary's clock says when a page was fetched. A cache may have held it for much longer, which the page's
//! own `Age` and `Date` tell. Some caches change neither, so a page also counts as being as old as it lets a cache keep it.

use std::time::{Duration, UNIX_EPOCH};

use blindnotary_template::MaxAge;
use jiff::fmt::{rfc2822::DateTimeParser, strtime};

use super::{caching::permitted_ms, expect, roughly, unmet};
use crate::{Contents, HeaderReport, Piece, View, error::Result};

/// The longest time between two pages of one template. Money takes longer to change accounts.
pub const WINDOW_MS: u64 = 60_000;
/// How wrong a server's clock may be before its `Date` counts against a limit.
const CLOCK_ERROR_MS: u64 = 5 * 60_000;
/// A clock that is further behind than a wrong time zone explains would make old proofs look new.
const MAX_AHEAD_MS: u64 = 24 * 3_600_000;

const BY_AGE: &str = "the page came from a cache, and by its Age header it is";
pub(crate) const BY_DATES: &str = "by their Date headers, the pages were made";
const BY_PERMISSION: &str = "the response lets a cache keep it, so the page may be";

/// The longest that a notary keeps a session before its request. The log vouches only for the time in the session's id.
const LONGEST_PREPARED_MS: u64 = 15 * 60_000;

impl View {
    /// The earliest time at which its request can have left. A session may have been prepared long before that.
    pub(super) fn sent_ms(&self) -> u64 {
        let admitted_ms = self.session().time_ms();
        self.times.as_ref().map_or(admitted_ms, |times| {
            (*times.start()).clamp(admitted_ms, admitted_ms.saturating_add(LONGEST_PREPARED_MS))
        })
    }
}

/// What a response's headers say of when it was made.
pub(crate) struct Stamps {
    /// `Age`: how long a cache has held it.
    cached_ms: u64,
    /// `Date`, in milliseconds since 1970 by the server's clock.
    pub date_ms: Option<u64>,
    /// How long it lets a cache keep it, unless the proof hides that.
    permitted_ms: Result<u64>,
    /// Whether it says that a cache held it, but not for how long.
    lacks_age: bool,
    /// Whether a `Date` can't be read, and so may say that the page is old.
    pub has_unreadable_date: bool,
}

impl Stamps {
    /// Fails if the proof hides `Age` or `Date`. Of several values, the oldest counts.
    pub fn of(view: &View) -> Result<Self> {
        Self::read(view.response_headers(), view.tells_of_cache(), Some(view.sent_ms()))
    }

    /// `fetched_ms` stands in for a missing `Date`, if it is known.
    pub fn read(headers: &[HeaderReport], tells_of_cache: bool, fetched_ms: Option<u64>) -> Result<Self> {
        let ages = Vec::from_iter(
            shown_values(headers, "Age")?.into_iter().filter(|it| !it.is_empty()).map(cached_ms),
        );
        let dates = Vec::from_iter(shown_values(headers, "Date")?.into_iter().map(date_ms));
        let cached_ms = ages.iter().flatten().copied().max().unwrap_or(0);
        let date_ms = dates.iter().flatten().copied().min();
        Ok(Self {
            cached_ms,
            date_ms,
            permitted_ms: permitted_ms(headers, date_ms.or(fetched_ms).unwrap_or(u64::MAX)),
            lacks_age: ages.contains(&None) || (cached_ms < 1000 && tells_of_cache),
            has_unreadable_date: dates.contains(&None),
        })
    }

    /// How long before `time_ms` its `Date` is, less the room for a wrong clock.
    fn dated_before(&self, time_ms: u64) -> u64 {
        self.date_ms.map_or(0, |date_ms| time_ms.saturating_sub(date_ms + CLOCK_ERROR_MS))
    }

    /// Whether its `Date` is further ahead of `time_ms` than a wrong time zone explains.
    pub fn is_dated_after(&self, time_ms: u64) -> bool {
        self.date_ms.is_some_and(|date_ms| date_ms.saturating_sub(time_ms) > MAX_AHEAD_MS)
    }

    /// Fails if the page may have been older than `limit` when it left a cache.
    pub fn check_cached(&self, limit: Duration) -> Result<()> {
        check_within(BY_AGE, self.cached_ms, limit)?;
        check_within(BY_PERMISSION, self.permitted_ms.clone()?, limit)
    }

    /// Fails if caching alone leaves no time to fetch another page within the window.
    pub fn check_among_pages(&self) -> Result<()> {
        let problem =
            "this page needs a template of its own, since one template's pages must be made close together";
        self.check_cached(Duration::from_millis(WINDOW_MS - 1)).map_err(|error| error.about(problem))
    }

    /// Fails if a limit on time would rest on a header that can't be read. Only a cache writes an `Age`, so nothing
    /// excuses that one.
    pub fn check_readable(&self, allows_unreadable_date: bool) -> Result<()> {
        let problem = "a header says that a cache may have held the response, and its Age is missing, is zero or can't \
                       be read, so the page may be an old one. If the response sets no limit on caching, so may any header \
                       that no standard defines, unless the template names it in `head`";
        expect("age", !self.lacks_age, problem)?;
        let problem = "the response's Date can't be read, so the page may be an old one from a cache. If the bank always \
                       answers so and caches no page, the lender can accept that with \"allow_unreadable_date\": true in \
                       the template's request, or with --allow-unreadable-date";
        expect("age", allows_unreadable_date || !self.has_unreadable_date, problem)
    }
}

fn check_within(subject: &str, age_ms: u64, limit: Duration) -> Result<()> {
    let age = Duration::from_millis(age_ms);
    expect("age", age <= limit, format_args!("{subject} {} old, more than {}", roughly(age), roughly(limit)))
}

/// Whether an `Age` is a second or more. Some caches write 0 whatever the age is.
pub(crate) fn states_an_age(value: &str) -> bool {
    cached_ms(value) >= Some(1000)
}

/// Reads the greatest of a list of seconds. Each may have quotes, parameters or an `s`.
fn cached_ms(list: &str) -> Option<u64> {
    let has_thousands =
        list.split(',').skip(1).any(|rest| rest.bytes().take_while(u8::is_ascii_digit).count() == 3);
    let ages = list.split(',').map(|age| {
        let age = age.split(';').next()?.trim().trim_matches('"').trim_end_matches('s');
        let (whole, fraction) =
            age.trim_start_matches('-').split_once('.').unwrap_or((age.trim_start_matches('-'), ""));
        let is_number =
            whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit()) && fraction.len() != 3;
        let ms = age.parse::<f64>().ok().filter(|_| is_number).map(|seconds| 1000.0 * seconds);
        // A cache whose clock is behind the server's may count below zero, but only by that much.
        ms.filter(|&ms| ms >= -(CLOCK_ERROR_MS as f64)).map(|ms| ms as u64)
    });
    ages.collect::<Option<Vec<_>>>()?.into_iter().max().filter(|_| !has_thousands)
}

/// Reads the oldest of a list of dates, into which a proxy joins two headers.
pub(super) fn date_ms(list: &str) -> Option<u64> {
    let dates = list.split_inclusive("GMT,").map(|date| one_date_ms(date.trim_matches([',', ' '])));
    dates.collect::<Option<Vec<_>>>()?.into_iter().min()
}

/// Reads a date as HTTP spells one, or in another spelling that reads only one way. Without a zone it is in UTC.
fn one_date_ms(text: &str) -> Option<u64> {
    const SPELLINGS: [&str; 5] =
        ["%a, %d-%b-%Y %T", "%a, %d %b %Y %T", "%a, %d %B %Y %T", "%a %b %d %T UTC %Y", "%Y-%m-%d %T"];
    if let Ok(date) = httpdate::parse_http_date(text) {
        return Some(date.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64);
    }
    let bare = [" GMT", " UTC", " GMT+00:00"].iter().find_map(|zone| text.strip_suffix(zone)).unwrap_or(text);
    let by_spelling = |spelling| {
        let mut parts = strtime::parse(spelling, bare).ok()?;
        parts.set_weekday(None);
        let date = parts.to_datetime().ok()?;
        // A year of two digits could as well be a day.
        jiff::tz::Offset::UTC.to_timestamp(date).ok().filter(|_| date.year() >= 1000)
    };
    let date = DateTimeParser::new().relaxed_weekday(true).parse_timestamp(text).or_else(|_| text.parse());
    let date = date.ok().or_else(|| SPELLINGS.iter().find_map(by_spelling))?;
    Some(date.as_millisecond().try_into().unwrap_or(0))
}

pub(super) fn shown_values<'a>(headers: &'a [HeaderReport], name: &str) -> Result<Vec<&'a str>> {
    let headers = headers.iter().filter(|header| header.name.eq_ignore_ascii_case(name));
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

/// Fails unless the request, and the page that it got, are at most `limit` old.
pub(super) fn check_age(view: &View, limit: Duration, now_ms: u64) -> Result<()> {
    check_stamps(Stamps::of(view)?, limit, (view.sent_ms(), now_ms))
}

impl Contents {
    /// How much of their template's `max_age` the pages had used up when the last one arrived. It fails if a lender
    /// would already have refused them for their age.
    pub fn age_when_fetched(&self) -> Result<Duration> {
        let Some((template, MaxAge::Limit(limit))) = self.template().map(|it| (it, it.max_age())) else {
            return Ok(Duration::ZERO);
        };
        let ended_ms = |view: &View| view.times.as_ref().map_or(view.session().time_ms(), |it| *it.end());
        let now_ms = self.views().iter().map(ended_ms).max().unwrap_or(0);
        let mut oldest_ms = 0;
        for view in self.views() {
            let stamps = Stamps::of(view)?;
            stamps.check_readable(template.request(view.fetch.request).allows_unreadable_date())?;
            check_age(view, limit, now_ms)?;
            let began_ms = view.sent_ms();
            let stale_ms = stamps.dated_before(began_ms).max(stamps.cached_ms).max(stamps.permitted_ms?);
            oldest_ms = oldest_ms.max(now_ms.saturating_sub(began_ms).saturating_add(stale_ms));
        }
        Ok(Duration::from_millis(oldest_ms))
    }
}

/// [`check_age`] for a page with these `stamps`, whose request left at `began_ms` or later.
pub(crate) fn check_stamps(stamps: Stamps, limit: Duration, (began_ms, now_ms): (u64, u64)) -> Result<()> {
    let age_ms = now_ms.saturating_sub(began_ms);
    for (subject, stale_ms) in [
        ("the proof is", 0),
        (BY_AGE, stamps.cached_ms),
        (
            "by its Date header, unless the server's clock is wrong, the page is",
            stamps.dated_before(began_ms),
        ),
    ] {
        check_within(subject, age_ms.saturating_add(stale_ms), limit)?;
    }
    check_within(BY_PERMISSION, age_ms.saturating_add(stamps.permitted_ms?), limit)?;
    let ahead_ms = began_ms.saturating_sub(now_ms);
    let problem =
        format_args!("the proof is dated {} ahead, so its age is unknown. Check your clock", spell(ahead_ms));
    expect("clock", ahead_ms <= MAX_AHEAD_MS, problem)
}

/// Fails unless the pages of different requests were made within the window.
///
/// Two pages of one session are compared like any others, so such a session itself lasts no longer than the window. A
/// borrower could otherwise stop reading the first page, move the money, and then let the second be served.
pub(super) fn check_window(views: &[View]) -> Result<()> {
    for earlier in views {
        let mut others = views.iter().filter(|other| other.fetch.request != earlier.fetch.request);
        others.try_for_each(|later| check_apart(earlier, later))?;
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
    let by_dates_ms = stamps.date_ms.map_or(0, |date_ms| later_date_ms.saturating_sub(date_ms));
    for (subject, apart_ms) in [
        ("the pages were fetched", committed_ms.saturating_sub(sent_ms)),
        (
            "a page came from a cache, and by its Age header the pages were made",
            committed_ms.saturating_add(stamps.cached_ms).saturating_sub(sent_ms),
        ),
        (BY_DATES, by_dates_ms),
        (
            "a response lets a cache keep it, so the pages may have been made",
            committed_ms.saturating_add(stamps.permitted_ms?).saturating_sub(sent_ms),
        ),
    ] {
        check_apart_by(subject, apart_ms)?;
    }
    Ok(())
}

/// Fails if two pages that are `apart_ms` apart, as `subject` tells, can't be in one proof.
pub(crate) fn check_apart_by(subject: &str, apart_ms: u64) -> Result<()> {
    let problem =
        format_args!("{subject} up to {} apart, and the limit is {}", spell(apart_ms), spell(WINDOW_MS));
    expect("window", apart_ms <= WINDOW_MS, problem)
}

fn spell(duration_ms: u64) -> String {
    roughly(Duration::from_millis(duration_ms))
}
