//! Which of a template's requests the borrower must approve by name before a proof sends them.
//!
//! That the borrower has made a request is no wish to have it take effect twice, and a bank may act on a GET. No spelling
//! tells a GET that acts from one that reads, so each that the borrower hasn't made needs its name.

use blindnotary_decisions::{Error, Party};
use blindnotary_proof::{Choices, Template, Values, shell_word, template::Request};

use crate::sending::{
    ALLOW_BODIES, ALLOW_RENEWALS, ALLOW_REPEATS, REQUEST_IDS, Rules, Voucher, action_of, continues,
    dropped_id, is_header, lasting, names_action, names_request, token_requests,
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
    refuse(template, unapproved(template, values, choices))
}

/// The check for a template's author, who wrote its requests. It stops only what would pass a bank's guard against
/// replays, or hide an action in a GET.
pub(crate) fn check_tried(template: &Template, values: &Values, choices: &Choices) -> Result<(), Error> {
    let mut open = unapproved(template, values, choices);
    open.retain(|it| matches!(it.risk, Risk::Renewed | Risk::NamesAction));
    refuse(template, open)
}

fn refuse(template: &Template, open: Vec<Unapproved>) -> Result<(), Error> {
    if open.is_empty() {
        return Ok(());
    }
    let describe = |it: &Unapproved| {
        let headers = String::from_iter(it.headers.iter().map(|line| format!(", with {line:?}")));
        let is_own = |page: &&Request| action_of(template.request(page.origin())) == it.name;
        let later =
            template.all_requests().filter(|it| continues(template, it) && bounds_pages(template, it));
        let mut later = Vec::from_iter(later.filter(is_own).map(action_of).filter(|name| *name != it.name));
        later.dedup();
        let lead = if later.is_empty() { "" } else { ", and for its later pages " };
        format!("{}{headers}{lead}{} ({})", it.name, later.join(" up to "), it.risk.warning())
    };
    let listed = Vec::from_iter(open.iter().map(describe));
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
            if let Some(at) = listed_at {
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
        // One name covers a list's GETs, even if the borrower has made the first of them.
        let is_later = risk == Risk::Unmade && continues(template, request);
        let named = if is_later { template.request(request.origin()) } else { request };
        let is_covered = match risk {
            Risk::Posts | Risk::Renewed
                if has_word_on_posts && !needs_name && !may_pay_again(&rules, index) =>
            {
                continue;
            }
            Risk::Unmade => is_named(named),
            // Each copy may take effect, so each needs its own approval.
            _ => unspent
                .iter()
                .position(|it| names_request(it, request))
                .map(|at| unspent.remove(at))
                .is_some(),
        };
        settled[request.origin()] = Some((named, (!is_covered).then_some(open.len())));
        if !is_covered {
            let is_made = rules.made(index).next().is_some();
            open.push(Unapproved { name: action_of(named), ..entry(request, risk, is_made) });
        }
    }
    open.extend(token_requests(template).filter(|it| !is_named(it)).map(|it| entry(it, Risk::Unmade, false)));
    open
}

/// Whether `request` is for the second or the last page of a list. Those two show the form of all between them.
fn bounds_pages(template: &Template, request: &Request) -> bool {
    request.page() == 1
        || !template.all_requests().any(|it| it.origin() == request.origin() && it.page() > request.page())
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

/// Each GET that an extension or an app sends for `template` before its second screen, with `hidden` for each hole. It
/// leaves out what [`may_act`], and the pages between a list's second and last if they only continue its first.
pub fn gets(template: &Template, hidden: &str) -> Vec<String> {
    let spell = |request: &Request| {
        let headers = headers_of(request).into_iter().filter_map(|line| own_text(&line, hidden));
        let address = request.spelled(|_| hidden).trim_end().to_owned();
        Vec::from_iter([address].into_iter().chain(headers)).join("\n")
    };
    let own = template
        .all_requests()
        .filter(|it| !may_act(it) && (!continues(template, it) || bounds_pages(template, it)));
    let visits = template.requests().iter().filter_map(|it| Some(it.visit()?.url.as_str()));
    let opened = template.login().into_iter().chain(visits).map(|url| format!("GET {url}"));
    let mut gets = Vec::from_iter(opened.chain(own.chain(token_requests(template)).map(spell)));
    gets.dedup();
    gets
}

/// What the template itself writes in a header's `line`. A lone hole only puts the browser's value back in its place.
fn own_text(line: &str, hidden: &str) -> Option<String> {
    let is_hole = |value: &str| value.starts_with("{{") && value.find("}}") == Some(value.len() - 2);
    let (name, value) = line.split_once(": ")?;
    let own = match name {
        "cookie" => {
            let is_own = |pair: &&str| !pair.split_once('=').is_some_and(|it| is_hole(it.1));
            Some(Vec::from_iter(value.split(';').filter(is_own)).join(";")).filter(|it| !it.is_empty())?
        }
        _ => (!is_hole(value)).then(|| value.to_owned())?,
    };
    let mut pieces = own.trim().split("{{");
    let first = pieces.next().unwrap_or_default();
    let rest =
        String::from_iter(pieces.flat_map(|it| it.split_once("}}").map_or(["{{", it], |it| [hidden, it.1])));
    Some(format!("{name}: {first}{rest}"))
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
