//! `link_by_login` in version 4: pages with no id in common are one customer's if one login fetched them all.
//!
//! A server heeds the login that it knows and ignores any other. So if the borrower could choose a second value, one
//! page could be fetched as one person and the next as another.

use std::collections::BTreeSet;

use crate::{
    hole::Place, logins::is_browsers_header, mistakes::Mistakes, request::Request, template::Template,
};

impl Template {
    /// Whether only the login ties its pages to one customer, and its author's word on how the bank keeps sessions.
    pub fn is_linked_by_login(&self) -> bool {
        self.version >= 4 && self.link_by_login
    }

    /// Whether a value that its requests send is what makes its pages one customer's. A session with a client's
    /// certificate would then have had two logins.
    pub fn is_tied_by_credential(&self) -> bool {
        let answers_link = |request: &Request| self.link().is_some_and(|link| request.answers(link));
        match self.version {
            ..3 => self.requests.len() > 1 && !self.requests.iter().all(answers_link),
            _ => self.is_linked_by_login() && self.all_requests().nth(1).is_some(),
        }
    }

    pub(crate) fn check_one_login(&self, mistakes: &mut Mistakes) {
        let Some(first) = self.requests.first().filter(|_| self.is_linked_by_login()) else { return };
        let is_login = |&(name, _): &(&str, &Place)| {
            let hole = self.hole(name);
            first.may_log_in_with(name) && !hole.shown && !hole.fresh && !self.is_answered(name)
        };
        let Some(login) = self.values_of(first).find(is_login) else {
            let problem = "the first request needs the login, as a hidden hole in a cookie or a header";
            return mistakes.add("link_by_login", problem);
        };
        let tied = self.tied_to(login.0);
        for request in self.all_requests().filter(|it| it.page() < 2) {
            let at = format!("requests[{}]", request.origin());
            let problem =
                "a login links only the pages of one server, since another may know it as another person";
            mistakes.unless(request.url.authority() == first.url.authority(), &at, problem);
            let problem = format_args!("it must send the login {{{{{}}}}} in {}", login.0, login.1);
            mistakes.unless(request.holes().any(|it| it == login), &at, problem);
            let problem = "an optional cookie could be another person's login. Take it away, or link the pages by a field";
            mistakes.unless(
                request.optional_cookies.is_empty() || !self.is_tied_by_credential(),
                &at,
                problem,
            );
            if let Some(name) = self.untied(request, &tied) {
                let problem = format_args!(
                    "{{{{{name}}}}} could be another person's login, or name their account. Make it a constant, or an \
                     id that an earlier page gives. If it is in the URL or the body, and the bank refuses another \
                     customer's, add \"refuses_others\": true"
                );
                mistakes.add(&at, problem);
            }
        }
    }

    /// The holes of `request` whose values are the borrower's own, or may be.
    pub(crate) fn values_of<'r>(&self, request: &'r Request) -> impl Iterator<Item = (&'r str, &'r Place)> {
        request.holes().filter(move |(name, place)| {
            !self.is_banks_cursor(request, name)
                && !matches!(place, Place::Header(header) if is_browsers_header(header))
        })
    }

    fn is_answered(&self, name: &str) -> bool {
        self.requests.iter().any(|request| request.answers(name))
    }

    /// A hole of `request` that may choose another customer than the `tied` ones do.
    fn untied<'r>(&self, request: &'r Request, tied: &BTreeSet<&str>) -> Option<&'r str> {
        let is_refused = |name: &str, place: &Place| {
            request.refuses_others
                && !matches!(place, Place::Cookie(_) | Place::Header(_))
                && !self.hole(name).is_declared_secret()
        };
        let mut values = self.values_of(request);
        values.find(|(name, place)| !tied.contains(name) && !is_refused(name, place)).map(|it| it.0)
    }

    /// The `login`, and each hole whose value the bank gave to it. A value that was sent may only have been echoed.
    fn tied_to<'t>(&'t self, login: &'t str) -> BTreeSet<&'t str> {
        let mut tied = BTreeSet::from([login]);
        for request in self.requests.iter().flat_map(|_| &self.requests) {
            if self.untied(request, &tied).is_none() {
                tied.extend(request.given_holes().filter(|name| request.holes().all(|it| it.0 != *name)));
            }
        }
        tied
    }
}
