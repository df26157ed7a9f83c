//! Deciding what becomes of each value of a request in a draft.
//!
//! A wrong hole lets the borrower choose the answer, and a wrong constant publishes the author's secret. So a
//! value is left undecided unless something speaks for one of the two.

use blindnotary_proof::template::{has_secrets_name, is_login_cookie};

use super::{
    DraftOptions,
    slots::{Part, Slot, is_word},
};
use crate::error::Error;

/// Headers that never change the page, or that differ in each request. A `-` at the end stands for any rest.
const NEEDLESS_HEADERS: &[&str] = &[
    "baggage",
    "cache-control",
    "dnt",
    "if-",
    "newrelic",
    "pragma",
    "priority",
    "referer",
    "sentry-trace",
    "te",
    "traceparent",
    "tracestate",
    "upgrade-insecure-requests",
    "x-b3-",
    "x-correlation-id",
    "x-datadog-",
    "x-request-id",
];
/// Headers that describe the browser or the body, and not the customer.
const PLAIN_HEADERS: &[&str] = &[
    "accept",
    "accept-language",
    "content-type",
    "origin",
    "sec-ch-",
    "sec-fetch-",
    "sec-gpc",
    "user-agent",
];
/// The starts of the names of analytics and consent cookies.
const TRACKING_COOKIES: &[&str] = &[
    "__utm",
    "_cl",
    "_fb",
    "_ga",
    "_gcl",
    "_gid",
    "_hj",
    "_pin",
    "_tt",
    "_uet",
    "ajs_",
    "amcv",
    "amp",
    "consent",
    "mbox",
    "mp_",
    "optanon",
    "optimizely",
    "optly",
    "s_cc",
    "s_ecid",
    "s_sq",
    "s_vi",
    "utag",
];
/// A value of at most this length is too short to be a secret.
const TRIVIAL_LEN: usize = 3;
/// A shorter value is too short to be taken for a login.
const LOGIN_LEN: usize = 16;

/// What becomes of a value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decision {
    Constant,
    /// A constant, because another customer's request has it too.
    Shared,
    /// The hole with this name.
    Hole(String),
    LeftOut,
    Undecided,
}

/// A decision for each of `slots`. `others` are those of the same request from another customer's login.
pub fn decide(
    slots: &[Slot],
    others: Option<&[Slot]>,
    options: &DraftOptions,
) -> Result<Vec<Decision>, Error> {
    let mut named = options.constants.iter().chain(&options.holes).chain(&options.omitted);
    if let Some(name) = named.find(|name| !slots.iter().any(|slot| is_called(slot, name))) {
        return Err(Error::usage(format!("the request has no value called {name}")));
    }
    let mut decisions = Vec::from_iter(slots.iter().map(|slot| by_itself(slot, others, options)));
    let is_hole = |decision: &Decision| matches!(decision, Decision::Hole(_));
    if let Some(index) = login_by_elimination(slots, &decisions).filter(|_| !decisions.iter().any(is_hole)) {
        decisions[index] = Decision::Hole(slots[index].name.clone());
    }
    let holes = slots.iter().zip(decisions.clone()).filter(|(_, decision)| is_hole(decision));
    // One value gets one hole, wherever it stands. Two short ones may be equal by chance.
    let long_holes = Vec::from_iter(holes.filter(|(hole, _)| hole.text.len() >= LOGIN_LEN));
    for (hole, decision) in long_holes.into_iter().rev() {
        for (_, other) in slots.iter().zip(&mut decisions).filter(|(slot, _)| slot.text == hole.text) {
            if *other == Decision::Undecided || is_hole(other) {
                *other = decision.clone();
            }
        }
    }
    let is_new_login = |(slot, decision): (&Slot, &Decision)| {
        (is_hole(decision) || *decision == Decision::Undecided)
            && others
                .and_then(|others| counterpart(slot, others))
                .is_some_and(|other| other.text != slot.text)
    };
    let shares_login = |(slot, decision): (&Slot, &Decision)| {
        is_hole(decision) && is_login(slot) && !is_new_login((slot, decision))
    };
    let pairs = || slots.iter().zip(&decisions);
    if others.is_some() && (!pairs().any(is_new_login) || pairs().any(shares_login)) {
        return Err(Error::usage("the two requests must be from different customers' logins"));
    }
    Ok(decisions)
}

fn by_itself(slot: &Slot, others: Option<&[Slot]>, options: &DraftOptions) -> Decision {
    let is_among = |names: &[String]| names.iter().any(|name| is_called(slot, name));
    if is_among(&options.constants) || (slot.part == Part::Query && is_among(&options.fields.reveal_query)) {
        return Decision::Constant;
    }
    if is_among(&options.omitted) && matches!(slot.part, Part::Header | Part::Cookie) {
        return Decision::LeftOut;
    }
    if is_among(&options.holes) || is_login(slot) {
        return Decision::Hole(slot.name.clone());
    }
    if is_needless(slot) {
        return Decision::LeftOut;
    }
    match others.map(|others| counterpart(slot, others)) {
        _ if is_header_in(slot, PLAIN_HEADERS) => Decision::Constant,
        None if is_harmless(slot) => Decision::Constant,
        Some(Some(other)) if other.text == slot.text && is_harmless(slot) => Decision::Constant,
        Some(Some(other)) if other.text == slot.text => Decision::Shared,
        Some(None) if matches!(slot.part, Part::Header | Part::Cookie) => Decision::LeftOut,
        // A value that differs may be the login, but it may as well be a date or one of several accounts.
        _ => Decision::Undecided,
    }
}

fn is_called(slot: &Slot, name: &str) -> bool {
    slot.name == name
        || slot.key == name
        || (slot.part == Part::Header && slot.key.eq_ignore_ascii_case(name))
}

fn counterpart<'s>(slot: &Slot, others: &'s [Slot]) -> Option<&'s Slot> {
    let mut in_place = others.iter().filter(|other| other.part == slot.part && other.key == slot.key);
    in_place.clone().find(|other| other.text == slot.text).or(in_place.next())
}

/// Whether HTTP, or a common server, says that this is the login.
fn is_login(slot: &Slot) -> bool {
    match slot.part {
        Part::Header => slot.scheme.is_some() || (slot.key == "authorization" && !slot.text.is_empty()),
        // A short one may be a setting, as in `token=USDC`.
        Part::Cookie => is_login_cookie(&slot.key) && slot.text.len() >= LOGIN_LEN,
        _ => false,
    }
}

/// The page needs a login, so a cookie or a header is it if no other value could be.
fn login_by_elimination(slots: &[Slot], decisions: &[Decision]) -> Option<usize> {
    let open = Vec::from_iter((0..slots.len()).filter(|&index| decisions[index] == Decision::Undecided));
    let [only] = open[..] else { return None };
    let Slot { part, text, .. } = &slots[only];
    (matches!(part, Part::Header | Part::Cookie) && text.len() >= LOGIN_LEN).then_some(only)
}

fn is_header_in(slot: &Slot, list: &[&str]) -> bool {
    let is_listed =
        |entry: &&str| *entry == slot.key || (entry.ends_with('-') && slot.key.starts_with(entry));
    slot.part == Part::Header && list.iter().any(is_listed)
}

/// Leaving a value out can only make the request fail, which `template try` shows.
fn is_needless(slot: &Slot) -> bool {
    let is_tracking = |start: &&str| slot.key.to_ascii_lowercase().starts_with(start);
    is_header_in(slot, NEEDLESS_HEADERS)
        || (slot.part == Part::Cookie
            && !has_secrets_name(&slot.key)
            && TRACKING_COOKIES.iter().any(is_tracking))
}

fn is_flag(text: &str) -> bool {
    ["", "0", "1", "true", "false", "null"].contains(&text)
}

/// Whether the value can't be a secret of the author's.
fn is_harmless(slot: &Slot) -> bool {
    let is_graphql = match slot.key.as_str() {
        // A string or a long number inside the query could be anything.
        "query" => {
            (slot.text.contains('{') || slot.text.contains("%7B"))
                && !slot.text.contains('"')
                && !slot.text.contains("%22")
                && slot.text.split(|c: char| !c.is_ascii_digit()).all(|run| run.len() <= TRIVIAL_LEN)
        }
        key => ["operationName", "extensions.persistedQuery.sha256Hash"].contains(&key),
    };
    match slot.part {
        Part::Path => is_word(&slot.text),
        _ => {
            is_graphql
                || is_flag(&slot.text)
                || (slot.text.len() <= TRIVIAL_LEN && !has_secrets_name(&slot.key))
        }
    }
}
