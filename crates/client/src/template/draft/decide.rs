//! Deciding what becomes of each value of a request in a draft.
//!
//! A wrong hole lets the borrower choose the answer, and a wrong constant publishes the author's secret. So a
//! value is left undecided unless something speaks for one of the two.

use std::collections::BTreeSet;

use blindnotary_proof::{
    has_code, is_usual_accept,
    template::{LOGIN_LEN, has_secrets_name, is_login_cookie, names_secret},
};

use super::{
    DraftOptions,
    graphql::is_plain_query,
    slots::{Part, Slot},
    words::{is_known, names_count},
};
use crate::{
    error::Error,
    fetch::identity::is_tracking_cookie,
    template::sending::{REQUEST_IDS, claims_of},
};

/// Headers that never change the page, or that differ in each request. A `-` at the end stands for any rest.
const NEEDLESS_HEADERS: &[&str] = &[
    "alt-used",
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
    "accept-language",
    "content-type",
    "origin",
    "sec-ch-",
    "sec-fetch-",
    "sec-gpc",
    "user-agent",
    "x-requested-with",
];
/// The most digits of a number that may count rows or pages.
const TRIVIAL_LEN: usize = 3;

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
    for (slot, decision) in slots.iter().zip(&mut decisions) {
        let is_guess =
            *decision == Decision::Constant && others.is_none() && !is_named(slot, &options.constants);
        if is_guess && slot.part == Part::Path && slots.iter().any(|other| names_author(other, &slot.text)) {
            *decision = Decision::Undecided;
        }
    }
    let is_hole = |decision: &Decision| matches!(decision, Decision::Hole(_));
    if let Some(index) = login_by_elimination(slots, &decisions).filter(|_| !decisions.iter().any(is_hole)) {
        decisions[index] = Decision::Hole(slots[index].name.clone());
    }
    // Of several logins, a cookie may be a setting or a second person's.
    let logins = slots.iter().zip(&decisions).filter(|(slot, decision)| is_login(slot) && is_hole(decision));
    let has_several = BTreeSet::from_iter(logins.map(|(slot, _)| &slot.text)).len() > 1;
    for (slot, decision) in slots.iter().zip(&mut decisions) {
        let is_chosen = is_named(slot, &options.holes) || is_named(slot, &options.constants);
        if has_several && slot.part == Part::Cookie && is_login(slot) && is_hole(decision) && !is_chosen {
            *decision = Decision::Undecided;
        }
        // Whatever becomes of a value, the draft has its name.
        let is_shared = others.is_some_and(|others| counterpart(slot, others).is_some());
        let is_unseen = *decision == Decision::Constant && is_identifier(&slot.key);
        if (has_code(&slot.key) || is_unseen) && !is_chosen && !is_shared && *decision != Decision::LeftOut {
            if is_hole(decision) || !matches!(slot.part, Part::Header | Part::Cookie) {
                return Err(Error::usage(format!(
                    "the name of {} may be a secret of yours. If every customer has that name, add --constant {name} \
                     or --hole {name}",
                    slot.place(),
                    name = slot.name
                )));
            }
            *decision = Decision::LeftOut;
        }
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

/// Makes a hole of each request's id that was left out unasked. A request that may act is the borrower's own only with it.
pub fn keep_request_ids(slots: &[Slot], decisions: &mut [Decision], options: &DraftOptions) {
    for (slot, decision) in slots.iter().zip(decisions) {
        if *decision == Decision::LeftOut
            && is_header_in(slot, &REQUEST_IDS)
            && !is_named(slot, &options.omitted)
        {
            *decision = Decision::Hole(slot.name.clone());
        }
    }
}

fn by_itself(slot: &Slot, others: Option<&[Slot]>, options: &DraftOptions) -> Decision {
    let is_among = |names| is_named(slot, names);
    if is_among(&options.constants) || (slot.part == Part::Query && is_among(&options.fields.reveal_query)) {
        return Decision::Constant;
    }
    if is_among(&options.omitted) && matches!(slot.part, Part::Header | Part::Cookie) {
        return Decision::LeftOut;
    }
    if is_among(&options.holes) || (is_login(slot) && !is_packed(&slot.text)) {
        return Decision::Hole(slot.name.clone());
    }
    if is_needless(slot) {
        return Decision::LeftOut;
    }
    match others.map(|others| counterpart(slot, others)) {
        // An app may put its device's id into the User-Agent.
        _ if is_header_in(slot, PLAIN_HEADERS)
            && !has_code(&slot.text)
            && !has_secret_parameter(&slot.text) =>
        {
            Decision::Constant
        }
        None if is_harmless(slot) => Decision::Constant,
        Some(Some(other)) if other.text == slot.text && is_harmless(slot) => Decision::Constant,
        Some(Some(other)) if other.text == slot.text && !is_login(slot) => Decision::Shared,
        Some(None) if matches!(slot.part, Part::Header | Part::Cookie) => Decision::LeftOut,
        // A value that differs may be the login, but it may as well be a date or one of several accounts.
        _ => Decision::Undecided,
    }
}

/// Whether `slot` says who the author is with this `word`: as a cookie's value, or as a claim of a JSON Web Token.
fn names_author(slot: &Slot, word: &str) -> bool {
    let claims = claims_of(&slot.text).and_then(|claims| claims.as_object().cloned()).unwrap_or_default();
    let of_person = claims.iter().filter(|(key, _)| !["aud", "iss", "scope"].contains(&key.as_str()));
    let cookie = (slot.part == Part::Cookie).then_some(slot.text.as_str());
    let mut texts = of_person.filter_map(|(_, value)| value.as_str()).chain(cookie);
    !is_flag(word)
        && texts.any(|text| text.split(['@', '%']).next().is_some_and(|it| it.eq_ignore_ascii_case(word)))
}

/// Whether `text` goes on after its first value with a named one, as in `id=7&currency=USD` or in JSON. A hole would
/// let the borrower choose that too.
fn is_packed(text: &str) -> bool {
    let text = Vec::from_iter(percent_encoding::percent_decode_str(text));
    text.split(|byte| b"&;,|".contains(byte)).skip(1).any(|part| {
        let name = part
            .iter()
            .position(|&byte| byte == b'=')
            .filter(|&at| part.get(at + 1).is_some_and(u8::is_ascii_graphic));
        // Base64 may end in `=`, and a signature may follow that.
        name.is_some_and(|at| !b"=-".contains(&part[at + 1])) || part.windows(2).any(|pair| pair == b"\":")
    })
}

/// Whether a name holds an address or a long number, as the key of an account does.
fn is_identifier(name: &str) -> bool {
    const NUMBER_LEN: usize = 6;
    let name = percent_encoding::percent_decode_str(name).decode_utf8_lossy();
    name.split(|c: char| !c.is_ascii_digit()).any(|run| run.len() >= NUMBER_LEN)
        || name.split_once('@').is_some_and(|(user, _)| user.ends_with(char::is_alphanumeric))
}

fn has_secret_parameter(header: &str) -> bool {
    header.split(';').filter_map(|part| part.split_once('=')).any(|(name, _)| has_secrets_name(name))
}

fn is_named(slot: &Slot, names: &[String]) -> bool {
    names.iter().any(|name| is_called(slot, name))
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
        // Another header's token may be the application's, or may choose an account.
        Part::Header => slot.key == "authorization" && !slot.text.is_empty(),
        // A short one may be a setting, as in `token=USDC`.
        Part::Cookie => is_login_cookie(&slot.key) && slot.text.len() >= LOGIN_LEN,
        _ => false,
    }
}

/// The page needs a login, so a cookie or a header is it if no other value could be.
fn login_by_elimination(slots: &[Slot], decisions: &[Decision]) -> Option<usize> {
    let open = Vec::from_iter((0..slots.len()).filter(|&index| decisions[index] == Decision::Undecided));
    let [only] = open[..] else { return None };
    let Slot { part, text, scheme, .. } = &slots[only];
    (matches!(part, Part::Header | Part::Cookie)
        && (text.len() >= LOGIN_LEN || scheme.is_some())
        && !is_packed(text))
    .then_some(only)
}

fn is_header_in(slot: &Slot, list: &[&str]) -> bool {
    let is_listed =
        |entry: &&str| *entry == slot.key || (entry.ends_with('-') && slot.key.starts_with(entry));
    slot.part == Part::Header && list.iter().any(is_listed)
}

/// Leaving a value out can only make the request fail, which `template try` shows.
fn is_needless(slot: &Slot) -> bool {
    is_header_in(slot, NEEDLESS_HEADERS) || (slot.part == Part::Cookie && is_tracking_cookie(&slot.key))
}

fn is_flag(text: &str) -> bool {
    ["", "0", "1", "true", "false", "null"].contains(&text)
}

/// Whether the value can't be a secret of the author's.
fn is_harmless(slot: &Slot) -> bool {
    let is_graphql = match slot.key.as_str() {
        _ if !matches!(slot.part, Part::Query | Part::Body) => false,
        "query" => is_plain_query(&slot.text, TRIVIAL_LEN),
        "operationName" => !has_code(&slot.text),
        key => key == "extensions.persistedQuery.sha256Hash",
    };
    let is_count =
        slot.text.len() <= TRIVIAL_LEN && slot.text.parse::<u16>().is_ok() && names_count(&slot.key);
    // A bank may ask for a PIN digit by digit, as `pin2` or in a list.
    let is_pin = slot
        .key
        .split(|c: char| !c.is_alphabetic())
        .any(|word| names_secret(word) && !has_secrets_name(word));
    match slot.part {
        Part::Path => is_known(&slot.text),
        Part::Header if slot.key == "accept" => is_usual_accept(&slot.text),
        _ if is_pin && slot.text.starts_with(|c: char| c.is_ascii_digit()) => false,
        _ => {
            is_graphql
                || is_flag(&slot.text)
                || is_count
                || (is_known(&slot.text) && !names_secret(&slot.key))
        }
    }
}
