//! Rules that keep a lender's template from turning a login against its owner. They apply before anything is
//! sent.
//!
//! A value is either typed by the borrower or taken from a real request that was [seen](Values::saw). A typed
//! value goes only to a host that the borrower has named, or one under it. A taken one goes only where it was seen going. A request
//! carries either only if the borrower made it too. The borrower can allow more, and the template's word counts for
//! nothing.

use blindnotary_decisions::{
    Error, Party,
    login::headers::{is_added, is_inert},
};
use blindnotary_proof::{
    Choices, Class, Template, Values, shell_word,
    template::{Observed, Place, Renewal, Request, Url},
};
pub(crate) use blindnotary_tls::site_of;
use percent_encoding::percent_decode_str;

use crate::renewal::is_uuid;

/// In [`Choices::allow`], lets a template's author draft or try it with every request whose form says that it only
/// reads. A proof still needs [approval by name](crate::approval). It lets no value go further.
pub const ALLOW_READS: &str = "reads";
/// In [`Choices::allow`], permits a POST that differs from one which was seen only by numbers and dates at its
/// [own keys](Request::own_keys). Show the borrower each such body first.
pub const ALLOW_BODIES: &str = "bodies";
/// In [`Choices::allow`], takes the template's word that a request such as a POST is harmless to send twice.
pub const ALLOW_REPEATS: &str = "repeats";
/// In [`Choices::allow`], permits a POST with a [new id or token](Request::renewals), which the bank can't know for a
/// replay. It may be a payment that the borrower has just made, so first show them its address and body, holes filled.
pub const ALLOW_RENEWALS: &str = "renewals";

const CHANGING_METHODS: [&str; 5] = ["delete", "merge", "patch", "post", "put"];
/// Headers that a tracing library adds too, but by which some banks know a payment that they have already made.
pub(super) const REQUEST_IDS: [&str; 3] = ["request-id", "x-correlation-id", "x-request-id"];

/// Fails if running `template` with `values` could send a value of the borrower's to a stranger,
/// or act in the borrower's name. `Client::prove_template` makes this check.
pub fn check_sending(template: &Template, values: &Values, choices: &Choices) -> Result<(), Error> {
    let values = &lasting(template, values);
    let rules = Rules::new(template, values);
    let is_allowed = |what: &str| choices.allow.iter().any(|allowed| allowed.eq_ignore_ascii_case(what));
    let is_action_allowed =
        |request: &Request| choices.allow.iter().any(|allowed| names_request(allowed, request));
    let is_body_allowed = |index: usize| is_allowed(ALLOW_BODIES) && rules.varies_made(index);
    let is_named = |request: &Request| allowed_hosts(choices).any(|allowed| names_server(allowed, request));
    let refuse = |problem: String| Err(Error::new("credential", Party::Local, problem));
    let (vouchers, mut unspent) = (rules.vouchers(choices), Vec::from_iter(&choices.allow));
    for (index, request) in template.all_requests().enumerate() {
        let host = request.host();
        if let Some(value) = rules.stray_value(index, choices).filter(|_| !is_named(request)) {
            return refuse(format!(
                "the template would send {value} to {}, and nothing shows that it belongs there. If {host} \
                 is your bank's own, add --allow {host}",
                url_of(request).authority()
            ));
        }
        if let Some((name, place)) = request.holes().find(|(name, _)| values.is_ambiguous(name)) {
            return refuse(format!(
                "your request has {place} twice, with different values, and the template sends only one. They may \
                 be of two logins, so delete the other, or choose one with --var {name}=VALUE"
            ));
        }
        let action = action_of(request);
        if !request.renewals().is_empty() && rules.acts(request) {
            return refuse(format!("{action} names an action, so it can't have a new id or token"));
        }
        if template.fetches() > 1 && !may_repeat(request, choices) {
            return refuse(format!(
                "the template would send {action} in your name once for each of its {} fetches, and each may take \
                 effect. If that is harmless, add --allow {ALLOW_REPEATS}",
                template.fetches()
            ));
        }
        if vouchers[index] == Voucher::Needless {
            continue;
        }
        let flag = flag_for(request);
        if let Voucher::Seen(seen) = vouchers[index] {
            // The template's word that it only reads is no reason to pass the bank's guard against replays.
            let is_waived =
                may_repeat(request, choices) || is_action_allowed(request) || !request.renewals().is_empty();
            if let Some(id) = dropped_id(request, &rules.seen[seen]).filter(|_| !is_waived) {
                return refuse(format!(
                    "the template would send your own {action} without its {id} header, by which a bank may know \
                     that it has already acted on it. If that request only reads, add --allow {ALLOW_REPEATS}"
                ));
            }
        } else if let Some(at) = unspent.iter().position(|allowed| names_request(allowed, request)) {
            unspent.remove(at);
        } else if is_action_allowed(request) || rules.made(index).next().is_some() {
            return refuse(format!(
                "the template would send {action} more often than you have made or allowed it, and each may take \
                 effect. If that is harmless, add {flag} once for each further time"
            ));
        } else if is_body_allowed(index) {
            return refuse(format!(
                "the template would send {action} with more bodies than you have posted, and each may take effect. If \
                 that is harmless, add --allow {ALLOW_REPEATS}"
            ));
        } else if rules.varies_made(index) {
            let varied = template.all_requests().enumerate().filter(|&(index, _)| rules.varies_made(index));
            let bodies =
                varied.map(|(_, it)| format!("{} with a body of its own, {:?}", action_of(it), it.body()));
            return refuse(format!(
                "the template would send in your name {}. If that only reads, add --allow {ALLOW_BODIES}",
                Vec::from_iter(bodies).join(", and ")
            ));
        } else if let Some(key) =
            rules.varied(index).iter().find_map(|&at| request.reworded_key(template, rules.seen[at].body))
        {
            return refuse(format!(
                "the template would send {action} in your name with the body {:?}. That changes more than a number or \
                 a date at {key:?}, so it may be another operation. If it is harmless, add {flag}",
                request.body()
            ));
        } else {
            return refuse(format!(
                "the template would send {action} in your name, which may change something at the bank, and you \
                 haven't made that request yourself. If it is harmless, add {flag}"
            ));
        }
    }
    // A bank may act on a GET too, and only the borrower can vouch that it doesn't.
    let requests = template.all_requests().enumerate().filter(|&(index, request)| {
        rules.carries_value(request)
            && rules.made(index).next().is_none()
            && !is_action_allowed(request)
            && !(continues(template, request) && is_action_allowed(template.request(request.origin())))
            && !is_body_allowed(index)
    });
    // The first page's name covers those that continue it, and only that name does.
    let is_later = |index, request| rules.has_form_of_read(index) && continues(template, request);
    let requests = requests.map(|(index, request)| (request, is_later(index, request)));
    let tokens = token_requests(template).filter(|it| !is_action_allowed(it)).map(|it| (it, false));
    let (mut asks, mut flags) = (Vec::new(), Vec::new());
    for (request, is_later) in requests.chain(tokens) {
        asks.push(format!("{} {}", request.method(), request.url()));
        let flag = flag_for(if is_later { template.request(request.origin()) } else { request });
        if !(is_later && flags.contains(&flag)) {
            flags.push(flag);
        }
    }
    if !(asks.is_empty() || is_allowed(ALLOW_READS)) {
        return refuse(format!(
            "the template would send {} in your name, which you haven't done yourself. If that only reads, add {}",
            asks.join(" and "),
            flags.join(" ")
        ));
    }
    // That the borrower has made a request is no wish to have it take effect twice.
    for (index, request) in template.requests().iter().enumerate().filter(|it| !it.1.renewals().is_empty()) {
        let action = action_of(request);
        if let Err(lack) = template.fill(index, values) {
            return refuse(format!(
                "{action} gets a new id or token, so you must see all of it first, but {lack}"
            ));
        }
        if !is_allowed(ALLOW_RENEWALS) {
            return refuse(format!(
                "the template would send your own {action} once more, with a new id or token, and whatever it did \
                 would be done again. Look at that request. If it only reads, add --allow {ALLOW_RENEWALS}"
            ));
        }
    }
    Ok(())
}

/// `values` without each hole that a list's pages overwrite with a text from the bank. Its value now vouches for nothing.
pub(super) fn lasting(template: &Template, values: &Values) -> Values {
    let mut lasting = values.clone();
    template.all_requests().filter_map(|it| it.cursor().or(it.each())).for_each(|name| lasting.remove(name));
    lasting
}

/// The GET of each page that gives a new token.
pub(super) fn token_requests(template: &Template) -> impl Iterator<Item = &Request> {
    template.requests().iter().flat_map(Request::renewals).filter_map(|it| Some(&it.page.as_ref()?.request))
}

/// Whether `request` is for a later page of a list, and its address and its body each differ from the first
/// page's in one number or the cursor at most.
pub(super) fn continues(template: &Template, request: &Request) -> bool {
    let [own, first] = [request, template.request(request.origin())].map(url_of);
    let words = |url: &Url| url.path_and_query().0.replace(|it: char| it.is_ascii_digit(), "");
    let [new, old] = [&own, &first].map(|url| Vec::from_iter(url.target().split(['/', '?', '&', ';'])));
    let added = Vec::from_iter(new.iter().filter(|it| !old.contains(it)));
    let dropped = Vec::from_iter(old.iter().filter(|it| !new.contains(it)));
    let cursor = request.cursor().map(|name| format!("{{{{{name}}}}}"));
    let turns_page = |piece: &str| match piece.split_once('=') {
        Some((key, value)) => {
            (value.bytes().all(|it| it.is_ascii_digit()) || cursor.as_deref() == Some(value))
                && dropped.iter().all(|it| it.split('=').next() == Some(key))
        }
        None => own.path_and_query().0.contains(piece),
    };
    request.page() > 0
        && (own.authority(), words(&own)) == (first.authority(), words(&first))
        && added.len() <= 1
        && dropped.len() <= added.len()
        && added.iter().all(|it| turns_page(it))
        && only_turns_page(template.request(request.origin()), request)
}

/// Whether the body of `later` is that of `first`, but for one number or the cursor.
fn only_turns_page(first: &Request, later: &Request) -> bool {
    let (old, mut new) = (first.body(), later.body().to_owned());
    if old == new {
        return true;
    }
    if let Some(cursor) = later.cursor() {
        new = new.replace(&format!("{{{{{cursor}}}}}"), "0");
    }
    let [old, new] = [old, &new].map(|body| Vec::from_iter(body.split_inclusive(['&', '=', ',', ':', '}'])));
    let is_figure = |piece: &str| {
        let value = piece.trim_end_matches(['&', ',', '}']).trim().trim_matches('"');
        value == "null" || value.bytes().all(|it| it.is_ascii_digit())
    };
    let at = |pieces: &[&str], index: usize| pieces.get(index).copied().unwrap_or_default().to_owned();
    let pairs = (0..old.len().max(new.len())).map(|index| (at(&old, index), at(&new, index)));
    let changes = Vec::from_iter(pairs.filter(|(old, new)| old != new));
    changes.len() <= 1 && changes.iter().all(|(old, new)| is_figure(old) && is_figure(new))
}

/// One of [`REQUEST_IDS`] that `seen` has and `request` lacks.
pub(super) fn dropped_id(request: &Request, seen: &Observed<'_>) -> Option<&'static str> {
    let has = |id: &str| request.parts().any(|it| it.to_ascii_lowercase().starts_with(&format!("{id}: ")));
    REQUEST_IDS.into_iter().find(|id| seen.header(id).next().is_some() && !has(id))
}

/// Whether the form of `request`, or the borrower, says that sending it twice is harmless. Nobody's word counts for
/// one with a new id or token, which the bank can't know for a replay.
pub fn may_repeat(request: &Request, choices: &Choices) -> bool {
    if !request.renewals().is_empty() {
        return false;
    }
    let is_read = ["GET", "HEAD"].contains(&request.method()) || request.is_graphql_query();
    // Sessions are planned before any hole's value is known.
    let only_reads = is_read && !request.parts().any(|part| names_action(&part, |_| None));
    only_reads || choices.allow.iter().any(|allowed| allowed.eq_ignore_ascii_case(ALLOW_REPEATS))
}

/// Takes away each value that was seen in use and that a response of the template gives anew, since it may be a
/// token that is good for one request. Call it once [`check_sending`] has passed.
pub fn drop_spent_tokens(template: &Template, values: &mut Values) {
    let rules = Rules::new(template, values);
    let names = template.holes().iter().filter(|hole| !hole.shown).map(|hole| hole.name.as_str());
    for name in Vec::from_iter(names.filter(|name| rules.may_be_renewed(name))) {
        let mut without = values.clone();
        without.remove(name);
        // The request that gives the new value may itself need the old one.
        if template.missing(&without).is_empty() {
            *values = without;
        }
    }
}

/// What the borrower has allowed, without the requests and [`ALLOW_READS`].
fn allowed_hosts(choices: &Choices) -> impl Iterator<Item = &str> {
    let allowed = choices.allow.iter().map(String::as_str);
    let words = [ALLOW_READS, ALLOW_BODIES, ALLOW_REPEATS, ALLOW_RENEWALS];
    allowed.filter(move |allowed| {
        !allowed.contains(' ') && !words.iter().any(|it| allowed.eq_ignore_ascii_case(it))
    })
}

pub(super) fn url_of(request: &Request) -> Url {
    request.url().parse().expect("a template's URL has been parsed once")
}

/// Whether `name` is `host`, or above it within its registered domain. Many providers give each tenant a host under one
/// domain, and the list of public suffixes knows few of them, so a name never covers its parent's other children.
fn covers(name: &str, host: &str) -> bool {
    name == host || (host.ends_with(&format!(".{name}")) && site_of(name) == site_of(host))
}

/// A request as the borrower names it to allow it. The query is part of that, since it can change what a request does.
pub(super) fn action_of(request: &Request) -> String {
    format!("{} {}{}", request.method(), request.host(), url_of(request).target())
}

/// Whether `allowed` is the [name](action_of) of `request`. Case matters only in the path and the query.
pub(super) fn names_request(allowed: &str, request: &Request) -> bool {
    let server = allowed.strip_suffix(url_of(request).target());
    let words = server.and_then(|it| it.split_once(' '));
    words.is_some_and(|(method, server)| {
        method.eq_ignore_ascii_case(request.method()) && names_server(server, request)
    })
}

/// Whether `allowed` is the host of `request`, alone or with its port.
fn names_server(allowed: &str, request: &Request) -> bool {
    let host = request.host();
    [host, &format!("{host}:{}", request.port())].iter().any(|it| it.eq_ignore_ascii_case(allowed))
}

fn flag_for(request: &Request) -> String {
    format!("--allow {}", shell_word(&action_of(request)))
}

pub(super) fn is_header(place: &Place) -> bool {
    matches!(place, Place::Cookie(_) | Place::Header(_))
}

/// Whether a part of a request names another method or has a GraphQL mutation, as a header, a form or JSON at any
/// depth. `value_of` gives a hole's value, if that is certain.
pub(super) fn names_action<'v>(part: &str, value_of: impl Fn(&str) -> Option<&'v str>) -> bool {
    let decode = |text: &str| percent_decode_str(text).decode_utf8_lossy().into_owned();
    let spelled = [r"\n", r"\r", r"\t"].iter().fold(decode(part), |text, space| text.replace(space, " "));
    let text = spelled.to_ascii_lowercase();
    let is_in_name = |it: char| it.is_ascii_alphanumeric() || "_-[]".contains(it);
    let is_gap = |it: char| !it.is_alphanumeric() && !"&,;/?{".contains(it);
    let changes = |value: &str, is_override: bool| {
        let value = value.trim_start_matches(is_gap).split('&').next().unwrap_or_default();
        let mut words = value.split(|it: char| !it.is_alphanumeric() && it != '_');
        let is_changing = |word: &str| CHANGING_METHODS.iter().any(|it| it.eq_ignore_ascii_case(word));
        match words.next().unwrap_or_default() {
            // A server may skip the empty items of a list.
            "" => is_override && words.any(is_changing),
            first => is_override || is_changing(first),
        }
    };
    let names_method = text.match_indices("method").any(|(at, _)| {
        let start = text[..at].trim_end_matches(is_in_name).len();
        let end = text.len() - text[at..].trim_start_matches(is_in_name).len();
        // `_method` and `X-HTTP-Method-Override` mean nothing else, unlike `method` and `X-Auth-Method`.
        let is_override = text[..at].strip_suffix('_').is_some_and(|it| !it.ends_with(char::is_alphanumeric))
            || ["http", "override"].iter().any(|word| text[start..end].contains(word));
        let value = spelled[end..].trim_start_matches(is_gap);
        match value.strip_prefix("{{").and_then(|hole| hole.split("}}").next()) {
            Some(hole) => value_of(hole).is_none_or(|value| changes(&decode(value), is_override)),
            None => changes(value, is_override),
        }
    });
    let has_mutation = text.match_indices("mutation").any(|(at, word)| {
        let rest = &text[at + word.len()..];
        let is_keyword = !rest.starts_with(|it| is_in_name(it) || "&\"=".contains(it));
        is_keyword && rest.split("{{").any(|part| part.contains('{'))
    });
    // No encoder escapes a plain letter, which would hide either word.
    let escapes = |mark| text.split(mark).skip(1).any(|rest| rest.starts_with(['4', '5', '6', '7']));
    names_method || has_mutation || escapes("\\u00") || escapes("%u00")
}

/// What lets a request be sent, short of its name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Voucher {
    /// It only reads, or the borrower has said that it is harmless however often it is sent.
    Needless,
    /// The borrower made it. This is its place among those seen.
    Seen(usize),
    /// Nothing does, so it uses up one name.
    Missing,
}

pub(super) struct Rules<'a> {
    pub template: &'a Template,
    pub values: &'a Values,
    pub seen: Vec<Observed<'a>>,
}

impl<'a> Rules<'a> {
    pub fn new(template: &'a Template, values: &'a Values) -> Self {
        Self { template, values, seen: values.seen().collect() }
    }

    /// The voucher of each of the template's requests. One that the borrower made vouches for only one of them.
    pub fn vouchers(&self, choices: &Choices) -> Vec<Voucher> {
        let allows_bodies = choices.allow.iter().any(|it| it.eq_ignore_ascii_case(ALLOW_BODIES));
        let mut vouchers = Vec::new();
        for (index, request) in self.template.all_requests().enumerate() {
            // A list's later pages have one body, and its second page has had to be allowed.
            let is_allowed = (allows_bodies && self.varies_made(index))
                || (request.page() > 1 && choices.allow.iter().any(|it| names_request(it, request)));
            let voucher = if self.only_reads(index) || (is_allowed && may_repeat(request, choices)) {
                Voucher::Needless
            } else {
                let seen = self.made(index).chain(self.made_but_for_figures(index).filter(|_| allows_bodies));
                seen.map(Voucher::Seen).find(|it| !vouchers.contains(it)).unwrap_or(Voucher::Missing)
            };
            vouchers.push(voucher);
        }
        vouchers
    }

    /// The requests that were seen going to the host and port of `request`. A cookie for a whole domain is saved for each
    /// of its tenants, so it doesn't count at a host that the lender chose unless the borrower has been there.
    fn seen_to(&self, request: &Request) -> impl Iterator<Item = &Observed<'_>> {
        let authority = url_of(request).authority();
        let to_host = (self.seen.iter())
            .filter(move |seen| seen.url.parse::<Url>().is_ok_and(|url| url.authority() == authority));
        let counts = !request.has_lenders_host() || to_host.clone().any(|seen| !seen.method.is_empty());
        to_host.filter(move |_| counts)
    }

    /// The seen requests that have the method, path and body of request `index`, with the values in each.
    pub fn matching(&self, index: usize) -> impl Iterator<Item = (&Observed<'_>, Values)> {
        self.seen.iter().filter_map(move |seen| {
            let mut found = Values::default();
            self.template.take(index, seen, &mut found).then_some((seen, found))
        })
    }

    /// Whether `request` goes to the bank: to the server of one of the `evidence`, or, if all requests go to one site,
    /// to a host that an allowed name [`covers`], unless that is one of many tenants'.
    fn is_at_bank(
        &self,
        request: &Request,
        choices: &Choices,
        evidence: impl Fn(&&Observed<'_>) -> bool,
    ) -> bool {
        let site = site_of(request.host());
        let is_named = allowed_hosts(choices).any(|allowed| {
            allowed.parse::<Url>().is_ok_and(|url| {
                let is_any_port = allowed.eq_ignore_ascii_case(url.host());
                !request.has_lenders_host()
                    && covers(url.host(), request.host())
                    && (is_any_port || url.port() == request.port())
            })
        });
        (is_named && self.template.all_requests().all(|request| site_of(request.host()) == site))
            || self.seen_to(request).any(|seen| evidence(&seen))
    }

    /// The borrower's cookies that a request takes along without naming them in a hole.
    fn optional_cookies<'s>(&'s self, request: &'s Request) -> impl Iterator<Item = (&'s str, &'s str)> {
        self.values.cookies_for(request.host()).filter(|(name, _)| request.allows_cookie(name))
    }

    /// Whether a request holds anything but the template's own text.
    pub fn carries_value(&self, request: &Request) -> bool {
        request.holes().next().is_some() || self.optional_cookies(request).next().is_some()
    }

    /// In words, a value that request `index` would carry to where it isn't known to belong.
    fn stray_value(&self, index: usize, choices: &Choices) -> Option<String> {
        let request = self.template.request(index);
        // Saved cookies are seen with no method. A browser has some for any site, so they name no bank. They only let
        // what a server's own response gives go back there.
        let is_named = self.is_at_bank(request, choices, |seen| !seen.method.is_empty());
        let is_known = self.is_at_bank(request, choices, |_| true);
        for (name, place) in request.holes() {
            let value = self.values.get(name);
            let is_taken = !self.seen.is_empty() && value.is_none_or(|value| self.values.was_seen(value));
            let is_own = |other: &Request| url_of(other).authority() == url_of(request).authority();
            let gives = |other: &&Request| other.may_give(name);
            let goes_back = value.is_none() && self.template.all_requests().filter(gives).all(is_own);
            let is_banks = if goes_back { is_known } else { is_named };
            let may_move = is_banks && !(is_taken && self.must_stay(name));
            if !may_move && !value.is_some_and(|value| self.was_seen_at(index, name, place, value)) {
                return Some(format!("{{{{{name}}}}}, as {place},"));
            }
        }
        let is_stray = |&(name, value): &(&str, &str)| {
            !is_named
                && !self.was_seen_at(index, name, &Place::Cookie(name.to_owned()), value.trim_matches('"'))
        };
        self.optional_cookies(request).find(is_stray).map(|(name, _)| format!("the cookie {name}"))
    }

    fn was_seen_at(&self, index: usize, name: &str, place: &Place, value: &str) -> bool {
        let mut to_host = self.seen_to(self.template.request(index));
        match place {
            Place::Header(header) => {
                to_host.any(|seen| seen.header(header).any(|text| text.ends_with(value)))
            }
            Place::Cookie(cookie) => to_host.any(|seen| {
                seen.cookies()
                    .any(|(other, text)| other == cookie && text.trim_matches('"') == value.trim_matches('"'))
            }),
            _ => self.matching(index).any(|(_, found)| found.get(name) == Some(value)),
        }
    }

    /// Any value may be a credential, one from a response too. So only one that stays out of headers may move:
    /// on one host, or within one site if it is the link in paths and bodies, such as a customer's number.
    fn must_stay(&self, name: &str) -> bool {
        let mut uses = Vec::new();
        for request in self.template.all_requests() {
            let places = request.holes().filter(|(other, _)| *other == name).map(|(_, place)| place);
            uses.extend(
                places.chain(request.may_give(name).then_some(&Place::Field)).map(|place| (request, place)),
            );
        }
        let is_plain_link = self.template.link() == Some(name)
            && !uses.iter().any(|(_, place)| matches!(place, Place::Query(_)));
        let scope = |request: &Request| match is_plain_link {
            true => site_of(request.host()).to_owned(),
            false => url_of(request).authority(),
        };
        uses.iter().any(|(request, place)| is_header(place) || scope(request) != scope(uses[0].0))
    }

    /// Whether a response's value may take the place of the seen value of `name`. The new value has passed no check,
    /// so it must stay on its own server, and in requests that only read.
    fn may_be_renewed(&self, name: &str) -> bool {
        let requests = self.template.requests();
        let gives = |request: &&Request| request.may_give(name);
        let Some(giver) = requests.iter().find(gives) else { return false };
        let server = url_of(giver).authority();
        let stays_home = self.template.all_requests().enumerate().all(|(index, request)| {
            let is_at_home = url_of(request).authority() == server;
            let takes = request.holes().any(|(other, _)| other == name);
            (is_at_home || !(takes || gives(&request))) && (!takes || self.only_reads(index))
        });
        // A customer's number doesn't wear out, and with it the sessions needn't wait for each other. But only a response
        // can show that a short one is no PIN.
        let is_customer = self.template.link() == Some(name)
            && self.values.get(name).is_some_and(|value| Class::of(value) == Class::Token)
            && requests
                .iter()
                .flat_map(Request::holes)
                .all(|(other, place)| other != name || *place == Place::Path);
        stays_home && !is_customer && self.values.get(name).is_some_and(|value| self.values.was_seen(value))
    }

    /// Whether request `index` may be taken to change nothing. Where real requests can be seen, a POST has to be one.
    fn only_reads(&self, index: usize) -> bool {
        self.has_form_of_read(index)
            && (self.template.request(index).method() != "POST" || self.seen.is_empty())
    }

    /// Whether the form of request `index` says that it changes nothing.
    pub fn has_form_of_read(&self, index: usize) -> bool {
        let request = self.template.request(index);
        let url = url_of(request);
        let (path, query) = url.path_and_query();
        let is_get = ["GET", "HEAD"].contains(&request.method());
        let is_graphql = request.method() == "POST"
            && path.ends_with("/graphql")
            && !path.contains([';', '%'])
            && !path.contains("..");
        let is_query = is_graphql && query.is_none() && request.is_graphql_query();
        !self.acts(request) && (is_get || is_query) && request.renewals().is_empty()
    }

    /// Whether `request` [names an action](names_action).
    fn acts(&self, request: &Request) -> bool {
        // A response may yet give a hole another value.
        let is_given = |name: &str| self.template.all_requests().any(|request| request.may_give(name));
        let value_of = |name: &str| self.values.get(name).filter(|_| !is_given(name));
        request.parts().any(|part| names_action(&part, value_of))
    }

    /// The places, among those seen, of that very request. A query, a header or a cookie can change what one does, too.
    pub fn made(&self, index: usize) -> impl Iterator<Item = usize> {
        let is_copy = self.template.request(index).own_keys().is_empty();
        (0..self.seen.len()).filter(move |&at| is_copy && self.is_same(index, &self.seen[at], self.values))
    }

    /// Whether request `index` is one that was seen, but for figures at its own keys.
    pub fn varies_made(&self, index: usize) -> bool {
        self.made_but_for_figures(index).next().is_some()
    }

    /// The places of such requests among those seen.
    fn made_but_for_figures(&self, index: usize) -> impl Iterator<Item = usize> {
        let request = self.template.request(index);
        self.varied(index)
            .into_iter()
            .filter(move |&at| request.reworded_key(self.template, self.seen[at].body).is_none())
    }

    /// The places of those from which request `index` differs only at its own keys, if it has any and names no action.
    fn varied(&self, index: usize) -> Vec<usize> {
        let request = self.template.request(index);
        if request.own_keys().is_empty() || self.acts(request) {
            return Vec::new();
        }
        // A value that a response will give, such as a cursor, has a stand-in. It passes only under an own key.
        let mut values = self.values.clone();
        for (name, _) in
            request.holes().filter(|(name, place)| !is_header(place) && self.values.get(name).is_none())
        {
            let hole = self.template.hole(name);
            let first = hole.alphabet.bytes().into_iter().take(1).map(char::from);
            values.set(name, &String::from_iter(first).repeat(*hole.length.start()));
        }
        (0..self.seen.len()).filter(|&at| self.is_same(index, &self.seen[at], &values)).collect()
    }

    fn is_same(&self, index: usize, seen: &Observed<'_>, filling: &Values) -> bool {
        let (request, mut found) = (self.template.request(index), Values::default());
        if !self.template.take(index, seen, &mut found) {
            return false;
        }
        // The page's later requests have other one-time values. Only an id may become a random one, and no setting.
        let mut filling = filling.clone();
        for Renewal { hole, page } in request.renewals() {
            let Some(spent) = found.get(hole).filter(|it| page.is_some() || is_uuid(it)) else {
                return false;
            };
            filling.set(hole, spent);
        }
        let Ok(filled) = self.template.fill(index, &filling) else { return false };
        let text = String::from_utf8_lossy(&filled);
        let mut lines = text.split("\r\n").take_while(|line| !line.is_empty());
        let target = lines.next().and_then(|line| line.split(' ').nth(1)).unwrap_or_default();
        let pairs = lines.filter_map(|line| line.split_once(": "));
        let headers =
            Vec::from_iter(pairs.map(|(name, value)| (name.to_ascii_lowercase(), value.to_owned())));
        let own = Observed { method: "", url: target, headers: &headers, body: &[] };
        let mut chosen = headers.iter().filter(|(name, _)| !is_inert(name));
        // Without a header such as `X-Dry-Run`, it would be another request. One that only reads may do without.
        let only_reads = self.only_reads(index);
        let is_kept = |name: &str| {
            only_reads
                || is_inert(name)
                || is_added(name)
                || (REQUEST_IDS.contains(&name) && request.repeatable())
                || own.header(name).next().is_some()
        };
        // A browser keeps some cookies from another site's requests. Within a site, new ones may have come.
        let is_within_site = seen.header("sec-fetch-site").any(|from| from.starts_with("same-"));
        // A cookie of the template's own may have the name of one of the borrower's, and a server reads only one.
        let is_borrowers = |name: &str| {
            let holes = request.holes().filter(|(_, place)| matches!(place, Place::Cookie(it) if it == name));
            request.allows_cookie(name) || holes.count() == cookies_named(&own, name).len()
        };
        let was_sent = |(name, _)| match is_borrowers(name) {
            true => is_within_site || seen.cookies().any(|(it, _)| it == name),
            false => cookies_named(seen, name).starts_with(&cookies_named(&own, name)),
        };
        let mut holes = request.holes().filter(|(_, place)| !is_header(place));
        holes.all(|(name, _)| found.get(name) == self.values.get(name))
            && self.template.has_values(index, seen, &filling)
            && sorted_query(seen.url) == sorted_query(target)
            && (seen.body.is_empty() || request.has_body())
            && chosen.all(|(name, value)| seen.header(name).any(|other| other == value))
            && seen.headers.iter().all(|(name, _)| is_kept(&name.to_ascii_lowercase()))
            && own.cookies().all(was_sent)
    }
}

fn cookies_named<'a>(request: &'a Observed<'_>, name: &str) -> Vec<&'a str> {
    request.cookies().filter(|(other, _)| *other == name).map(|(_, value)| value).collect()
}

fn sorted_query(url: &str) -> Vec<&str> {
    let query = url.split('#').next().and_then(|url| url.split_once('?')).map_or("", |(_, query)| query);
    let mut parts = Vec::from_iter(query.split('&'));
    parts.sort_by_key(|part| part.split('=').next());
    parts
}
