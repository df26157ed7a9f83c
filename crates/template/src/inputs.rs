//! What may change from one application to the next under one signature: the lender's values, and the date.

use std::{
    ops::RangeInclusive,
    time::{Duration, UNIX_EPOCH},
};

use blindnotary_error::{Kind, Result};

use crate::{json::Json, mistakes::Mistakes, template::Template};

const DAY_MS: u64 = 86_400_000;

/// A value that the lender supplies for each application, within limits that the template's author signs.
#[derive(Clone, Debug)]
pub struct Input {
    /// What stands between its braces.
    pub name: String,
    /// What people read.
    pub label: String,
    /// The lender's value. A template that lacks one can be checked and signed, but not run.
    pub value: Option<String>,
    pub(crate) limits: Limits,
    /// How a request spells the last day of 2026, if it is a date that the bank takes in another way than its value's.
    pub(crate) like: Option<String>,
}

impl Input {
    /// Its value as a request spells it, if it is a date.
    pub fn day_as_sent(&self) -> Option<String> {
        let day = self.value.as_ref().filter(|_| matches!(self.limits, Limits::DaysAgo(_)))?;
        Some(self.like.as_ref().map_or_else(|| day.clone(), |like| crate::spell_day(day, like)))
    }
}

/// The type of an input, and its range. No value of any type can leave its place in a request.
#[derive(Clone, Debug)]
pub(crate) enum Limits {
    Integer(RangeInclusive<usize>),
    /// A date that is so many days before the session's.
    DaysAgo(RangeInclusive<usize>),
    /// A part of a host's first label, such as an employer's name at a payroll provider.
    Subdomain,
    /// A part of a word that a field takes, such as an employer's name in a memo.
    Text,
}

/// A date in UTC, spelled `2027-01-31`.
#[derive(Clone, Debug)]
pub(crate) struct Date {
    text: String,
    /// Counted from 1970.
    day: u64,
}

impl std::str::FromStr for Date {
    type Err = &'static str;

    fn from_str(text: &str) -> std::result::Result<Self, Self::Err> {
        let midnight = format!("{text}T00:00:00Z");
        let time = humantime::parse_rfc3339(&midnight).ok();
        let time = time.filter(|&time| humantime::format_rfc3339(time).to_string() == midnight);
        let since = time.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let day = |since: Duration| Self { text: text.to_owned(), day: since.as_millis() as u64 / DAY_MS };
        since.map(day).ok_or("expected a date such as 2027-01-31")
    }
}

impl Template {
    /// The values that the lender supplies for each application.
    pub fn inputs(&self) -> &[Input] {
        &self.inputs
    }

    /// The hosts of which the lender supplies a part: those of requests, and of the login's addresses.
    pub fn lenders_hosts(&self) -> impl Iterator<Item = &str> {
        let requests = self.requests.iter().filter(|request| request.has_lenders_host).map(|it| &it.url);
        requests.chain(&self.lenders_logins).map(|url| url.host())
    }

    /// Whether it has a last day.
    pub fn expires(&self) -> bool {
        self.expires.is_some()
    }

    /// This template for one application, with these names and values for its inputs. Its signature still holds,
    /// and its hash is another.
    pub fn with_values(&self, values: &[(String, String)]) -> std::result::Result<Self, Mistakes> {
        let values = values.iter().map(|(name, value)| (name.clone(), Json::String(value.clone())));
        let mut members = self.signed_members();
        members.push(("values".to_owned(), Json::Object(values.collect())));
        crate::parse::parse(&Self { members, ..self.clone() }.to_json(), self.frozen)
    }

    /// Fails unless a session may run the template at `time_ms`, in milliseconds since 1970: it hasn't expired,
    /// and each input has a value that is within its range on that day.
    pub fn check_usable_at(&self, time_ms: u64) -> Result<()> {
        let today = time_ms / DAY_MS;
        let refuse = |reason, problem: String| Err(Kind::Policy.error(problem).because(reason));
        if let Some(last) = self.expires.as_ref().filter(|last| last.day < today) {
            return refuse("template_expired", format!("the template expired at the end of {}", last.text));
        }
        for Input { name, value, limits, .. } in &self.inputs {
            let Some(value) = value else {
                return refuse(
                    "template",
                    format!(
                        "the lender must give {{{{{name}}}}} a value first, as with `blindnotary template fill`"
                    ),
                );
            };
            let Limits::DaysAgo(range) = limits else { continue };
            let days_ago = value.parse().ok().and_then(|date: Date| today.checked_sub(date.day));
            if !days_ago.is_some_and(|days| range.contains(&(days as usize))) {
                let (least, most) = (range.start(), range.end());
                let problem = format!(
                    "{{{{{name}}}}} is {value}, which isn't {least} to {most} days before the session"
                );
                return refuse("template", problem);
            }
        }
        Ok(())
    }
}
