//! What a table's amounts and dates mean.

use jiff::civil::{Date, Time};
use jiff::tz::Offset;

use crate::like::{AmountLike, DateLike};

/// No amount reaches this many units, so that no sum of them overflows.
const TOO_LARGE: u128 = 1 << 96;
/// The most decimals that a currency has.
const MOST_DECIMALS: usize = 6;
/// The fewest digits with which a program prints the error of a floating-point number.
const NOISY_DIGITS: usize = 12;

/// How a table spells amounts.
#[derive(Clone, Debug)]
pub(super) struct Amounts {
    pub like: AmountLike,
    /// How many of a whole number's last digits are decimals, as two are in a number of cents.
    pub implied_decimals: u8,
    /// What stands for no amount, besides nothing.
    pub blanks: Vec<String>,
}

/// An amount in units of its table's last decimal.
#[derive(Clone, Copy)]
pub(super) struct Units {
    pub units: i128,
    /// Whether the page has further decimals, which are lost.
    pub is_cut: bool,
}

impl Amounts {
    pub fn read(&self, text: &str) -> Option<Units> {
        let [cut, raised] = self.like.readings(text).filter(|it| it[0].unsigned_abs() < TOO_LARGE)?;
        if cut == raised {
            return Some(Units { units: cut, is_cut: false });
        }
        let plain = self.like.without_exponent(text)?;
        Some(match rounds_up(&plain, self.like.mark?, self.like.decimals.into()) {
            Some(is_up) => Units { units: if is_up { raised } else { cut }, is_cut: false },
            None => Units { units: cut, is_cut: true },
        })
    }
}

/// Whether the nearest number with so many `decimals` is further from zero than `number`. There is no answer unless the
/// two differ only by the error of floating point.
pub fn rounds_up(number: &str, mark: char, decimals: usize) -> Option<bool> {
    let digits = |text: &str| String::from_iter(text.chars().filter(char::is_ascii_digit));
    let fraction = digits(number.rsplit_once(mark)?.1);
    let is_noise = digits(number).trim_matches('0').len() >= NOISY_DIGITS
        && fraction.trim_end_matches('0').len() > MOST_DECIMALS;
    match fraction.get(decimals..decimals + 2).filter(|_| is_noise)? {
        "00" | "01" => Some(false),
        "98" | "99" => Some(true),
        _ => None,
    }
}

/// How a table spells dates.
#[derive(Clone, Debug)]
pub(super) struct Dates {
    pub like: DateLike,
    /// The zone in which the bank's days begin.
    pub zone: Option<Offset>,
    /// Whether a time that names no zone is UTC's.
    pub times_in_utc: bool,
}

impl Dates {
    /// The bank's own day.
    pub fn read(&self, text: &str) -> Option<Date> {
        let Some(zone) = self.zone else { return self.like.read(text) };
        let in_utc = match (&self.like, clock(text)) {
            (DateLike::Epoch(epoch), _) => return Some(zone.to_datetime(epoch.instant(text)?).date()),
            (_, Some((time, Zone::Utc))) => time,
            (_, Some((time, Zone::Unnamed))) if self.times_in_utc => time,
            _ => return self.like.read(text),
        };
        let instant = Offset::UTC.to_timestamp(self.like.read(text)?.to_datetime(in_utc)).ok()?;
        Some(zone.to_datetime(instant).date())
    }
}

/// What a time says of its zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Zone {
    /// Nothing.
    Unnamed,
    /// It is UTC, which may have another day than the bank.
    Utc,
    /// It is another, and so the bank's own.
    Local,
}

/// The hour and the minute in the `text` of a date, if it has them.
pub fn clock(text: &str) -> Option<(Time, Zone)> {
    let (hour, after) = compact_hour(text).or_else(|| {
        let (before, after) = text.split_once(':')?;
        let digits = before.bytes().rev().take(2).take_while(u8::is_ascii_digit).count();
        Some((&before[before.len() - digits..], after))
    })?;
    let hour: i8 = hour.parse().ok()?;
    let (minute, rest) = after.split_at_checked(2)?;
    let rest = rest.trim_start_matches(|c: char| c.is_ascii_digit() || ":.,".contains(c));
    let rest = rest.trim_start().to_ascii_uppercase();
    let (hour, zone) = match (rest.strip_prefix("AM"), rest.strip_prefix("PM")) {
        (Some(zone), _) => (hour % 12, zone),
        (_, Some(zone)) => (hour % 12 + 12, zone),
        _ => (hour, &*rest),
    };
    let name = zone.trim_matches(|c: char| c.is_whitespace() || "+-0:()[]".contains(c));
    let zone = match name.trim_start_matches("Z[") {
        _ if zone.trim().is_empty() => Zone::Unnamed,
        "" | "Z" | "UTC" | "GMT" => Zone::Utc,
        _ => Zone::Local,
    };
    Some((Time::new(hour, minute.parse().ok()?, 0, 0).ok()?, zone))
}

/// The hour in a `text` such as `20261231T2240` or OFX's `20261231224000`, and what follows it.
fn compact_hour(text: &str) -> Option<(&str, &str)> {
    let is_number = |part: Option<&str>| part.is_some_and(|it| it.bytes().all(|byte| byte.is_ascii_digit()));
    let time = text.get(8..).filter(|_| is_number(text.get(..8)))?;
    let time = time.strip_prefix(['T', ' ']).unwrap_or(time);
    is_number(time.get(..4)).then(|| time.split_at(2))
}

/// A memo without its digits, which may be a day's or an amount's in a line such as `Balance at 31.12.2026`.
pub fn wording(memo: &str) -> String {
    Vec::from_iter(memo.replace(|c: char| c.is_ascii_digit(), "").split_whitespace()).join(" ")
}
