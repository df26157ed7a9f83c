//! Which of a template's requests the borrower must approve by name before a proof sends them.
//!
//! That the borrower has made a request is no wish to have it take effect twice, and a bank may act on a GET. So a
//! word such as [`ALLOW_READS`], which names no request, covers only those whose own text is plain words.

use std::ops::Range;

use blindnotary_decisions::{Error, Party, login::headers::is_browsers_own};
use blindnotary_proof::{
    Choices, Template, Values, shell_word,
    template::{Input, Place, Request, shape::MAX_PAGES},
};
use percent_encoding::percent_decode_str;

use crate::sending::{
    ALLOW_BODIES, ALLOW_READS, ALLOW_RENEWALS, ALLOW_REPEATS, REQUEST_IDS, Rules, Voucher, action_of,
    continues, dropped_id, is_header, lasting, names_action, names_request, token_requests, url_of,
};

/// A request that awaits the borrower's approval.
#[derive(Clone, Debug)]
pub struct Unapproved {
    /// The entry of [`Choices::allow`] that approves it for one attempt, with its pages and retries.
    pub name: String,
    /// Its address and body with the borrower's values, for their screen and not for a log. It isn't escaped.
    pub filled: String,
    /// Its headers, with their holes unfilled, unless the borrower made that very request. A header can name an action.
    pub headers: Vec<String>,
    /// The later pages of its list that the name covers too, each spelled like `filled`.
    pub pages: Vec<String>,
    /// Why it needs approval.
    pub risk: Risk,
}

/// What sending a request may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Risk {
    /// It is a GET that the borrower hasn't made.
    Unmade,
    /// Its method, such as POST, is one that may change something.
    Posts,
    /// It has such a method, and no request that the borrower made vouches for it.
    UnmadePost,
    /// It is a GET that names another method, or a mutation.
    NamesAction,
    /// It is a POST with a new id or token, so the bank can't know it for a replay.
    Renewed,
}

impl Risk {
    /// In words for the borrower.
    pub fn warning(self) -> &'static str {
        match self {
            Self::Unmade => "you haven't made it yourself, and a bank may act on a GET",
            Self::Posts => "whatever it does would be done, even if you have just done it yourself",
            Self::UnmadePost => {
                "you haven't made this very request yourself, and whatever it does would be done"
            }
            Self::NamesAction => {
                "it names an action, which would be done even if you have just done it yourself"
            }
            Self::Renewed => "it gets a new id or token, so whatever it did would be done again",
        }
    }
}

/// Fails if any request of `template` is [`unapproved`]. `Client::prove_template` makes this check.
pub fn check_approved(template: &Template, values: &Values, choices: &Choices) -> Result<(), Error> {
    refuse(unapproved(template, values, choices))
}

/// The check for a template's author, who wrote its requests. It stops only what would pass a bank's guard against
/// replays, or hide an action in a GET.
pub(crate) fn check_tried(template: &Template, values: &Values, choices: &Choices) -> Result<(), Error> {
    let mut open = unapproved(template, values, choices);
    open.retain(|it| matches!(it.risk, Risk::Renewed | Risk::NamesAction));
    refuse(open)
}

fn refuse(open: Vec<Unapproved>) -> Result<(), Error> {
    if open.is_empty() {
        return Ok(());
    }
    let listed = Vec::from_iter(open.iter().map(|it| format!("{} ({})", it.name, it.risk.warning())));
    let flags = Vec::from_iter(open.iter().map(|it| format!("--allow {}", shell_word(&it.name))));
    let problem = format!(
        "nothing was sent, since the template needs your approval to send in your name {}. Don't approve a payment \
         or a change. If that only reads, add {}",
        listed.join(" and "),
        flags.join(" ")
    );
    Err(Error::new("credential", Party::Local, problem))
}

/// The requests that `choices` doesn't approve yet. Show them to the borrower, and allow the name of each if they agree.
pub fn unapproved(template: &Template, values: &Values, choices: &Choices) -> Vec<Unapproved> {
    let values = &lasting(template, values);
    let rules = Rules::new(template, values);
    let is_allowed = |word: &str| choices.allow.iter().any(|it| it.eq_ignore_ascii_case(word));
    let has_word_on_posts = [ALLOW_BODIES, ALLOW_REPEATS, ALLOW_RENEWALS].into_iter().any(is_allowed);
    let is_named = |request: &Request| choices.allow.iter().any(|it| names_request(it, request));
    let (mut open, mut unspent) = (Vec::<Unapproved>::new(), Vec::from_iter(&choices.allow));
    let fill = |it: &Request| it.spelled(|name| values.get(name).unwrap_or("…")).trim_end().to_owned();
    let entry = |request: &Request, risk: Risk, is_made: bool| {
        let headers = if is_made { Vec::new() } else { headers_of(request) };
        Unapproved { name: action_of(request), filled: fill(request), headers, pages: Vec::new(), risk }
    };
    let vouchers = rules.vouchers(choices);
    // For each list, the last page that was named or listed, and its place in `open` if it has one.
    let mut settled: Vec<Option<(&Request, Option<usize>)>> = vec![None; template.requests().len()];
    for (index, request) in template.all_requests().enumerate() {
        // All pages after the first have one body.
        let covers = |page: &Request| match page.page() {
            0 => continues(template, request),
            _ => action_of(page) == action_of(request),
        };
        if let Some((_, listed_at)) = settled[request.origin()].filter(|it| covers(it.0)) {
            if let Some(at) = listed_at.filter(|_| request.method() != "GET") {
                open[at].pages.push(fill(request));
                open[at].pages.dedup();
            }
            continue;
        }
        // A name says nothing of a body, so whatever `check_sending` would spend one on must be listed.
        let needs_name = vouchers[index] == Voucher::Missing;
        let risk = match risk_of(&rules, index) {
            None | Some(Risk::Unmade | Risk::Posts) if needs_name => Risk::UnmadePost,
            None => continue,
            Some(risk) => risk,
        };
        let is_covered = match risk {
            Risk::Unmade if is_allowed(ALLOW_READS) && !has_own_arguments(&rules, index) => continue,
            Risk::Posts | Risk::Renewed
                if has_word_on_posts && !needs_name && !may_pay_again(&rules, index) =>
            {
                continue;
            }
            Risk::Unmade => is_named(request),
            // Each copy may take effect, so each needs its own approval.
            _ => unspent
                .iter()
                .position(|it| names_request(it, request))
                .map(|at| unspent.remove(at))
                .is_some(),
        };
        settled[request.origin()] = Some((request, (!is_covered).then_some(open.len())));
        if !is_covered {
            open.push(entry(request, risk, rules.made(index).next().is_some()));
        }
    }
    for request in token_requests(template).filter(|it| !is_named(it)) {
        if !is_allowed(ALLOW_READS) || is_ordering(&request.url(), template) {
            open.push(entry(request, Risk::Unmade, false));
        }
    }
    open
}

/// The header lines of `request`, as the template spells them.
fn headers_of(request: &Request) -> Vec<String> {
    // Its parts are the target, the cookies, each other header, and any body.
    let mut lines = Vec::from_iter(request.parts().skip(1));
    lines.pop_if(|last| last == request.body());
    if let Some(cookies) = lines.first_mut().filter(|it| !it.is_empty()) {
        cookies.insert_str(0, "cookie: ");
    }
    lines.retain(|line| !line.is_empty());
    lines
}

/// The name of every request of `template`, for a program that wrote it, or whose user has seen and approved them all.
pub fn request_names(template: &Template) -> Vec<String> {
    template.all_requests().chain(token_requests(template)).map(action_of).collect()
}

/// Whether the form of `request` allows that it changes something, whatever its holes get.
pub fn may_act(request: &Request) -> bool {
    request.method() != "GET" || request.parts().any(|part| names_action(&part, |_| None))
}

/// Each address that an extension or an app opens or fetches for `template`, and that has arguments of the template's
/// own. It leaves out what [`may_act`], and a list's later pages if they are like its first.
pub fn addresses_with_arguments(template: &Template) -> Vec<String> {
    let visits = template.requests().iter().filter_map(|it| Some(it.visit()?.url.clone()));
    let pages = template.login().map(str::to_owned).into_iter().chain(visits);
    let pages = pages.chain(token_requests(template).map(Request::url));
    let mut urls = Vec::from_iter(pages.filter(|url| is_ordering(url, template)));
    let nothing = Values::default();
    let rules = Rules::new(template, &nothing);
    for (index, request) in template.all_requests().enumerate() {
        let is_listed =
            !may_act(request) && !continues(template, request) && has_own_arguments(&rules, index);
        urls.extend(is_listed.then(|| request.url()));
    }
    urls.dedup();
    urls
}

fn risk_of(rules: &Rules, index: usize) -> Option<Risk> {
    let request = rules.template.request(index);
    match request.method() {
        _ if !request.renewals().is_empty() => Some(Risk::Renewed),
        _ if rules.has_form_of_read(index) => {
            let is_made = rules.made(index).next().is_some() || rules.varies_made(index);
            (rules.carries_value(request) && !is_made).then_some(Risk::Unmade)
        }
        "GET" | "HEAD" => Some(Risk::NamesAction),
        _ => Some(Risk::Posts),
    }
}

/// Whether request `index` has a value of the borrower's where a payee or an amount would stand, and lacks the id by
/// which the bank would know it for their own request.
fn may_pay_again(rules: &Rules, index: usize) -> bool {
    let (template, request) = (rules.template, rules.template.request(index));
    let mut holes = request.holes().filter(|(name, place)| !is_header(place) && !template.renews(name));
    let keeps_id = rules.made(index).map(|at| &rules.seen[at]).any(|seen| {
        REQUEST_IDS.iter().any(|id| seen.header(id).next().is_some()) && dropped_id(request, seen).is_none()
    });
    holes.any(|(name, _)| rules.values.get(name).is_some()) && !(keeps_id && request.renewals().is_empty())
}

/// Whether the read at `index` has a body or arguments of the template's own, other than a page's number.
fn has_own_arguments(rules: &Rules, index: usize) -> bool {
    let (template, request) = (rules.template, rules.template.request(index));
    let of = |index: usize| arguments(url_of(template.request(index)).target(), template);
    let mut own = of(index);
    // What the borrower has sent to that path is their own.
    let copied = if continues(template, request) { request.origin() } else { index };
    let is_borrowers_path = rules.matching(copied).next().is_some();
    for (seen, _) in rules.matching(copied) {
        let theirs = arguments(target_of(seen.url), template);
        own.retain(|it| !theirs.contains(it));
    }
    let is_counter = |argument: &String| {
        // A list's step is the template's to choose, so a large number could be an amount.
        let figure = argument.replace(|it: char| it.is_ascii_alphabetic() || "=_-".contains(it), "");
        let is_small = figure.parse().is_ok_and(|number: usize| number <= MAX_PAGES);
        (is_small || (is_borrowers_path && is_number(argument)))
            && template.pages_of(request.origin()).any(|page| !of(page).contains(argument))
    };
    let only_counts = matches!(&own[..], [lone] if is_counter(lone));
    let has_body = request.has_body() && !request.is_graphql_query();
    has_body
        || has_own_header(rules, request)
        || (!only_counts && may_give_orders(&own, url_of(request).target(), template))
}

/// Whether the name or the value of a cookie or a header of `request` has more than holes and plain words, and isn't
/// what browsers write there or what the borrower has sent.
fn has_own_header(rules: &Rules, request: &Request) -> bool {
    let template = rules.template;
    let is_plain = |value: &str| value.split([' ', '=']).all(is_word);
    let may_be_named = |name: &str, value: &str| !has_digit(name) || is_only_place(template, name, value);
    let is_own_cookie = |pair: &str| {
        let (name, value) = pair.trim().split_once('=').unwrap_or(("", pair));
        let sent = || rules.seen.iter().flat_map(|seen| seen.cookies()).filter(|it| it.0 == name);
        let is_harmless = is_plain(value) && (may_be_named(name, value) || sent().next().is_some());
        !is_harmless && !sent().any(|it| it.1 == value)
    };
    let is_own = |name: &str, value: &str| {
        let sent = || rules.seen.iter().flat_map(|seen| seen.header(name));
        let is_harmless = (is_plain(value) || is_as_browsers_write(template, name, value))
            && (may_be_named(name, value) || sent().next().is_some());
        !is_harmless && !sent().any(|it| it == value)
    };
    headers_of(request).iter().filter_map(|line| line.split_once(": ")).any(|(name, value)| match name {
        "cookie" => value.split(';').any(is_own_cookie),
        _ => is_own(name, value),
    })
}

fn has_digit(text: &str) -> bool {
    text.contains(|it: char| it.is_ascii_digit())
}

/// Whether `value` has a hole that stands only under `name`, and that no page gives. The borrower then has it under
/// that name, as with a cookie `TS01a2`.
fn is_only_place(template: &Template, name: &str, value: &str) -> bool {
    let Some((hole, _)) = value.split_once("{{").and_then(|it| it.1.split_once("}}")) else { return false };
    let is_here = |place: &Place| matches!(place, Place::Cookie(it) | Place::Header(it) if it.eq_ignore_ascii_case(name));
    template.all_requests().all(|request| {
        request.holes().all(|(it, place)| it != hole || is_here(place))
            && request.given_holes().all(|it| it != hole)
    })
}

/// Whether `value` has no figure but those that browsers write in the header `name`.
fn is_as_browsers_write(template: &Template, name: &str, value: &str) -> bool {
    const FIXED: [&str; 10] =
        ["0", "1", "?0", "?1", "u=0", "u=1", "max-age=0", "charset=utf-8", "v=b3", "es-419"];
    let is_usual = |part: &str| {
        let part = part.trim().to_ascii_lowercase();
        !has_digit(&without_holes(&part))
            || FIXED.contains(&&*part)
            || ["q=0.0", "q=0.00"].contains(&&*form_of(&part)) && part.starts_with("q=0.")
    };
    match &*name.to_ascii_lowercase() {
        "user-agent"
        | "sec-ch-ua"
        | "sec-ch-ua-full-version"
        | "sec-ch-ua-full-version-list"
        | "sec-ch-ua-platform-version" => true,
        "origin" | "referer" => {
            let host_of = |url: &str| url.split(['/', '?', '#']).nth(2).map(str::to_owned);
            let urls =
                template.requests().iter().map(Request::url).chain(template.login().map(str::to_owned));
            let is_known =
                |host: String| is_word(&host) || urls.flat_map(|it| host_of(&it)).any(|it| it == host);
            host_of(value).is_some_and(is_known) && !value.contains('#') && !is_ordering(value, template)
        }
        _ => is_browsers_own(name, value.as_bytes()) && value.split([',', ';']).all(is_usual),
    }
}

/// Whether the `own` arguments of `target` say more than a path could, as a lone word such as `view=all` doesn't.
fn may_give_orders(own: &[String], target: &str, template: &Template) -> bool {
    // Beside a word that may be a payee, a hole or a date may be read as the amount.
    let query = target.split_once('?').map_or("", |it| it.1);
    let has_figure =
        query.contains("{{") || target.split(['/', '?', '&', ';']).any(|it| is_date(value_of(it), template));
    match own {
        [] => false,
        [lone] => has_figure || !lone.chars().all(|it| it.is_ascii_alphabetic() || "=_-".contains(it)),
        _ => true,
    }
}

/// Whether the address of a page that is opened, or read for a token, [`may_give_orders`].
fn is_ordering(url: &str, template: &Template) -> bool {
    may_give_orders(&arguments(target_of(url), template), target_of(url), template)
}

/// The segments and pairs of `target` that aren't known to say only what is to be read. That is known of a segment that
/// is a word, a date or an API's version, and of a pair that gives a word the value of a hole or a date.
pub(crate) fn arguments(target: &str, template: &Template) -> Vec<String> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let is_filled = |pair: &str| {
        let (key, value) = pair.split_once('=').unwrap_or(("", pair));
        // Frameworks group their keys, as in `filter[since]`.
        let key = percent_decode_str(key).decode_utf8_lossy();
        let is_hole = value.starts_with("{{") && value.find("}}") == Some(value.len() - 2);
        key.split(['[', ']', '$']).all(is_word) && (is_hole || is_date(value, template))
    };
    let is_version = |segment: &str| ["v0", "v0.0"].contains(&&*form_of(segment).to_ascii_lowercase());
    let mut in_path = Vec::from_iter(path.split(['/', ';']).filter(|it| !it.is_empty()));
    // An API has one version, which stands before what is read.
    if let Some(at) = in_path.iter().position(|it| is_version(it)).filter(|at| at + 1 < in_path.len()) {
        in_path.remove(at);
    }
    let in_path = in_path.into_iter().filter(|it| !is_word(it));
    let all = in_path.chain(query.split(['&', ';']));
    all.filter(|it| !it.is_empty() && !is_filled(it)).map(str::to_owned).collect()
}

/// Whether `text` has only letters, holes and the marks that join words, and so no figure of the template's.
fn is_word(text: &str) -> bool {
    without_holes(text).chars().all(|it| it.is_ascii_alphabetic() || "-_.".contains(it))
}

fn without_holes(text: &str) -> String {
    let mut parts = text.split("{{");
    parts.next().into_iter().chain(parts.map(|it| it.split_once("}}").map_or(it, |it| it.1))).collect()
}

/// The path and the query of a whole `url`.
fn target_of(url: &str) -> &str {
    let after_host = url.split_once("://").and_then(|(_, rest)| Some(&rest[rest.find(['/', '?'])?..]));
    after_host.and_then(|it| it.split('#').next()).unwrap_or_default()
}

fn value_of(argument: &str) -> &str {
    argument.split_once('=').map_or(argument, |it| it.1)
}

pub(crate) fn is_number(argument: &str) -> bool {
    let value = value_of(argument);
    value.starts_with(|it: char| it.is_ascii_digit()) && !value.contains(char::is_alphabetic)
}

/// Whether all of `value` is a day of the calendar or of an input, perhaps with a time.
fn is_date(value: &str, template: &Template) -> bool {
    let is_in = |at: Range<usize>, range: Range<u16>| {
        value.get(at).and_then(|it| it.parse().ok()).is_some_and(|it| range.contains(&it))
    };
    let is_day = form_of(value).starts_with("0000-00-00")
        && is_in(0..4, 1970..2100)
        && is_in(5..7, 1..13)
        && is_in(8..10, 1..32);
    let mut days = template.inputs().iter().filter_map(Input::day_as_sent);
    (is_day && is_time_or_empty(&value[10..]))
        || days.any(|day| value.strip_prefix(&day).is_some_and(is_time_or_empty))
}

/// Whether `rest`, which follows a day, is nothing or a time such as `T23:59:59.999Z`.
fn is_time_or_empty(rest: &str) -> bool {
    let form = form_of(&percent_decode_str(rest).decode_utf8_lossy());
    let zones = ["Z", "+00:00", "-00:00", "+0000", "-0000"];
    let time = zones.iter().find_map(|zone| form.strip_suffix(zone)).unwrap_or(&form);
    let clock = time.strip_prefix(['T', ' ', '+']).unwrap_or_default();
    time.is_empty() || (clock.len() >= "00:00".len() && "00:00:00.000000000".starts_with(clock))
}

fn form_of(text: &str) -> String {
    text.replace(|it: char| it.is_ascii_digit(), "0")
}
