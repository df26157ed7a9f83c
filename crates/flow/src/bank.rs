//! Which of the reported requests are the bank's own, and what is kept of them.
//!
//! Another site can send the bank a request, and in an app the bank's own page can forge a report. So a report is kept
//! only if it is about a server that the signed template names, and only within fixed limits.

use std::collections::VecDeque;

use blindnotary_template::Request;
use url::Url;
use zeroize::{Zeroize, Zeroizing};

use crate::{
    BankRequest, BodyFilter, CookieQuery, RequestKind, SeenRequest,
    ask::{Accepted, site_at, site_of},
};

/// A busy page makes many requests, and the latest carry the live login. As many windows are followed.
const KEPT: usize = 40;
/// No request that can be proved has a longer body.
const MAX_BODY: usize = blindnotary_client::MAX_REQUEST;
/// The most that is kept of one request's address, and of its headers. Servers take far less.
const MAX_REPORT: usize = 256 << 10;
/// How long ago the bank's page may have made a request that isn't a GET.
const JUST_MS: u64 = 60_000;

/// A request that the bank's own page made.
#[derive(Clone)]
pub(crate) struct Sighting {
    id: String,
    pub seen: Zeroizing<SeenRequest>,
    at_ms: u64,
    /// Whether a script made it, rather than a navigation.
    pub by_script: bool,
    /// Whether it has the method and the path of one of the template's requests.
    is_wanted: bool,
    /// None until the bank answers.
    pub status: Option<u16>,
}

impl Sighting {
    /// Without a method a request matches none of the template's, and gives only its headers.
    fn keep_only_headers(&mut self) {
        self.seen.method.clear();
        self.seen.body.zeroize();
        self.is_wanted = false;
    }
}

/// What is known of the bank's pages.
#[derive(Default)]
pub(crate) struct Bank {
    /// For each window, where its navigation began, or where the bank has redirected it since.
    destinations: VecDeque<(u32, Zeroizing<String>)>,
    /// Oldest first.
    sightings: Vec<Sighting>,
    pub is_open: bool,
    /// Whether the host has reported any request at all.
    has_reported: bool,
    /// Counts the answers after which a cookie that looks the same may have become a login.
    pub steps: u64,
    /// Counts the times that the bank's page has seemed to submit a login.
    pub submissions: u64,
    /// How many of those had been made when the bank last ended one, or served a page.
    pub answered_submissions: u64,
}

impl Bank {
    /// Forgets what was seen, since the login page is being opened anew.
    pub fn reopen(&mut self) {
        self.sightings.clear();
        self.is_open = true;
    }

    /// Whether a window has gone to the bank with no request reported, as when Firefox has quarantined the site.
    pub fn is_hidden(&self, accepted: &Accepted) -> bool {
        !self.has_reported && self.destinations.iter().any(|(_, url)| accepted.is_at_bank(url))
    }

    /// What the bank's pages have sent, oldest first. Those that the bank turned away are left out. The client sends a
    /// request that isn't a GET only if it is among these, so such a one counts only while it has just been answered.
    pub fn sightings(&self, now_ms: u64) -> Vec<Sighting> {
        let is_live =
            |it: &&Sighting| !it.seen.headers.is_empty() && it.status.is_none_or(|status| status < 400);
        let mut sightings = Vec::from_iter(self.sightings.iter().filter(is_live).cloned());
        for sighting in &mut sightings {
            let is_just_answered = sighting.status.is_some() && now_ms.abs_diff(sighting.at_ms) < JUST_MS;
            if sighting.seen.method != "GET" && !is_just_answered {
                sighting.keep_only_headers();
            }
        }
        sightings
    }

    /// Makes the requests that carried one of these values match none of the template's, and says whether any did.
    /// Their headers still count, since the page that renews a cookie is asked for with the old one.
    pub fn retire(&mut self, values: &[&String]) -> bool {
        let mut has_retired = false;
        for sighting in self.sightings.iter_mut().filter(|it| it.is_wanted) {
            if sighting.seen.headers.iter().any(|(_, text)| values.iter().any(|value| text.contains(*value)))
            {
                sighting.keep_only_headers();
                has_retired = true;
            }
        }
        has_retired
    }

    /// Makes each request that isn't a GET match none of the template's from now on. It has been sent again.
    pub fn spend_posts(&mut self) {
        self.sightings.iter_mut().filter(|it| it.seen.method != "GET").for_each(Sighting::keep_only_headers);
    }

    /// Whether the bank has yet to answer a request that may be one of the template's.
    pub fn is_answering(&self) -> bool {
        self.sightings.iter().any(|it| it.is_wanted && it.status.is_none())
    }

    pub fn navigating(&mut self, window: u32, url: String) {
        self.destinations.retain(|(other, _)| *other != window);
        self.destinations.truncate(KEPT - 1);
        if url.len() <= MAX_REPORT {
            self.destinations.push_front((window, url.into()));
        }
    }

    pub fn redirected(&mut self, accepted: &Accepted, request: &BankRequest, to: String) {
        if let Some(window) = request.window
            && request.kind == RequestKind::Page
            && self.is_banks(accepted, request)
        {
            self.navigating(window, to);
        }
    }

    /// Notes a request, and says whether it seems to submit a login.
    pub fn begun(
        &mut self,
        accepted: &Accepted,
        request: BankRequest,
        body: Option<String>,
        now_ms: u64,
    ) -> bool {
        let mut body = Zeroizing::new(body);
        self.has_reported = true;
        self.sightings.retain(|it| it.id != request.id);
        let is_bounded = request.id.len() + request.method.len() + request.url.len() <= MAX_REPORT;
        if !is_bounded || !self.is_banks(accepted, &request) {
            return false;
        }
        let Ok(address) = Url::parse(&request.url) else { return false };
        let by_script = request.kind == RequestKind::Script;
        // Taking every script's POST for a login would spend a proof's few early handshakes on analytics.
        let submits =
            request.method == "POST" && (!by_script || accepted.template.is_login_post(&request.url));
        self.submissions += u64::from(submits);

        let server = (address.host_str(), address.port_or_known_default());
        let requests = accepted.template.requests().iter();
        let here = Vec::from_iter(requests.filter(|it| server == (Some(it.host()), Some(it.port()))));
        let BankRequest { id, method, url, .. } = request;
        if here.is_empty() || method == "OPTIONS" {
            return submits;
        }
        let is_wanted = here.iter().any(|it| it.method() == method && fits(&path_pieces(it), address.path()));
        // Any other body is dropped at once: one of them holds the password.
        let body = body.take_if(|text| is_wanted && text.len() <= MAX_BODY);
        let seen = SeenRequest { method, url, headers: Vec::new(), body }.into();
        self.sightings.push(Sighting { id, seen, at_ms: now_ms, by_script, is_wanted, status: None });
        if self.sightings.len() > KEPT {
            self.sightings.remove(self.sightings.iter().position(|it| !it.is_wanted).unwrap_or(0));
        }
        submits
    }

    pub fn sent(&mut self, request: &BankRequest, headers: Vec<(String, String)>) {
        let mut headers = Zeroizing::new(headers);
        let size =
            headers.iter().map(|(name, value)| name.len() + value.len() + ": \r\n".len()).sum::<usize>();
        if size > MAX_REPORT || is_by_stranger(request, &headers) {
            self.sightings.retain(|it| it.id != request.id);
        }
        if let Some(sighting) = self.sighting_of(request) {
            std::mem::swap(&mut sighting.seen.headers, &mut headers);
        }
    }

    /// Notes an answer, and says whether the login may have changed with it.
    pub fn answered(&mut self, accepted: &Accepted, request: &BankRequest, status: u16) -> bool {
        if let Some(sighting) = self.sighting_of(request) {
            sighting.status = Some(status);
        }
        // A login at another site ends with that site sending the window back.
        let is_arrival = request.kind == RequestKind::Page && request.window.is_some();
        let is_news = (is_arrival && accepted.is_at_bank(&request.url)) || self.is_banks(accepted, request);
        if !is_news || request.method == "OPTIONS" {
            return false;
        }
        let ends_login =
            is_arrival || (request.method == "POST" && accepted.template.is_login_post(&request.url));
        if ends_login && !(300..400).contains(&status) {
            self.answered_submissions = self.submissions;
        }
        self.steps += u64::from(request.kind != RequestKind::Script || request.method != "GET");
        true
    }

    fn sighting_of(&mut self, request: &BankRequest) -> Option<&mut Sighting> {
        self.sightings.iter_mut().find(|it| it.id == request.id && it.seen.url == request.url)
    }

    /// Another site's page can send the bank a request too, with values of its own choosing.
    fn is_banks(&self, accepted: &Accepted, request: &BankRequest) -> bool {
        if !accepted.is_at_bank(&request.url) {
            return false;
        }
        if let Some(initiator) = &request.initiator {
            return accepted.is_at_bank(initiator);
        }
        // The borrower typed the address, or the host opened it. That is still so after another site's redirect,
        // which may be unseen.
        let Some(window) = request.window else { return false };
        let own = self.destinations.iter().filter(|(other, _)| *other == window).map(|(_, url)| url.as_str());
        let visits = accepted.template.requests().iter().filter_map(|it| Some(it.visit()?.url.as_str()));
        let mut expected = own.chain([accepted.login.as_str()]).chain(visits);
        let is_expected = expected.any(|url| url.split('#').next() == request.url.split('#').next());
        request.kind == RequestKind::Page && request.method == "GET" && is_expected
    }
}

/// The initiator stays the same when another site redirects a request, and Firefox names none for a sandboxed
/// document. Only Sec-Fetch-Site then tells, by saying `cross-site` where the initiator doesn't explain that.
fn is_by_stranger(request: &BankRequest, headers: &[(String, String)]) -> bool {
    let maker = request.initiator.as_deref().and_then(site_at);
    let is_explained = request.by_host || (maker.is_some() && maker != site_at(&request.url));
    let says_so = |(name, value): &(String, String)| {
        name.eq_ignore_ascii_case("sec-fetch-site") && value == "cross-site"
    };
    !is_explained && headers.iter().any(says_so)
}

/// The texts between the holes of a request's path.
fn path_pieces(request: &Request) -> Vec<String> {
    let url = request.url();
    let before_query = url.split('?').next().unwrap_or_default();
    let path = format!("/{}", before_query.splitn(4, '/').nth(3).unwrap_or_default());
    path.split("{{")
        .map(|piece| piece.split_once("}}").map_or(piece, |(_, after)| after).to_owned())
        .collect()
}

/// Whether `path` is these pieces, with anything but a slash between them.
fn fits(pieces: &[String], path: &str) -> bool {
    let [first, others @ ..] = pieces else { return false };
    let Some(rest) = path.strip_prefix(first.as_str()) else { return false };
    let [middle @ .., last] = others else { return rest.is_empty() };
    let inner = rest.strip_suffix(last.as_str());
    let last_hole = middle.iter().fold(inner, |rest, piece| {
        rest.and_then(|it| it.split_once(piece.as_str()))
            .filter(|(hole, _)| !hole.contains('/'))
            .map(|it| it.1)
    });
    last_hole.is_some_and(|hole| !hole.contains('/'))
}

/// A filter for each of the template's requests that may have a body.
pub(crate) fn body_filters(accepted: &Accepted) -> Vec<BodyFilter> {
    let escape = |piece: &String| {
        let is_special = |it: char| r"\^$.|?*+()[]{}".contains(it);
        String::from_iter(piece.chars().flat_map(|it| is_special(it).then_some('\\').into_iter().chain([it])))
    };
    let filter = |request: &Request| {
        let path = Vec::from_iter(path_pieces(request).iter().map(escape)).join("[^/?]*");
        let host = escape(&request.host().to_owned());
        BodyFilter {
            method: request.method().to_owned(),
            pattern: format!(r"^https://{host}(:\d+)?{path}([?#]|$)"),
        }
    };
    accepted.template.requests().iter().filter(|it| it.method() != "GET").map(filter).collect()
}

/// A query for the cookies of each of the template's requests.
pub(crate) fn cookie_queries(accepted: &Accepted) -> Vec<CookieQuery> {
    let top_site = &accepted.sites[0];
    let query = |request: &Request| CookieQuery {
        url: request.url().split("{{").next().unwrap_or_default().to_owned(),
        top_site: top_site.clone(),
        is_cross_site: site_of(request.host()) != top_site,
    };
    accepted.template.requests().iter().map(query).collect()
}
