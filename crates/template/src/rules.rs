//! Rules that keep a readable template from misleading its lender.
//!
//! They stand apart from parsing because a proof holds its template, and an auditor must be able to open a
//! proof whose template breaks a rule that is newer than it.

use std::collections::BTreeSet;

use blindnotary_page::neighbours::{Decision, HeaderPlace};

use crate::{
    hole::Place,
    logins::{has_secrets_name, is_browsers_header},
    mistakes::Mistakes,
    pins::is_by_wildcard,
    request::Request,
    template::Template,
};

pub(crate) const ABSENT_FROM_ANY_PAGE: &str = "a login page or an error would prove this absent. Name its container \
    in the selector, or add a field that only the real page has";

impl Template {
    /// Fails if a proof of this template could mislead. Authors, provers and lenders all make this check.
    pub fn check_rules(&self) -> Result<(), Mistakes> {
        self.check_request_rules()?;
        self.shape().map_or(Ok(()), |_| self.compiled().map(drop))
    }

    /// [`Template::check_rules`] without compiling a shape, which takes a while.
    pub fn check_request_rules(&self) -> Result<(), Mistakes> {
        let mut mistakes = self.check_shape().err().unwrap_or_default();
        if self.shape().is_none() {
            self.check_link_by_login(&mut mistakes);
        }
        self.check_link_by_field(&mut mistakes);
        self.check_one_login(&mut mistakes);
        self.check_tables(&mut mistakes);
        for (index, request) in self.requests.iter().enumerate() {
            let at = format!("requests[{index}]");
            check_graphql_extensions(request, &at, &mut mistakes);
            self.check_uploads(request, &at, &mut mistakes);
            if self.shape().is_some() {
                self.pages_of(index).skip(1).take(1).for_each(|later| {
                    check_graphql_extensions(self.request(later), &format!("{at}.pages"), &mut mistakes);
                    self.check_uploads(self.request(later), &format!("{at}.pages"), &mut mistakes);
                });
                continue;
            }
            let in_body = || request.fields.iter().filter(|field| field.selector.is_in_body());
            let binds_body = |(place, decision): (&String, &Decision)| {
                *decision != Decision::Any && HeaderPlace::of(place).is_none()
            };
            mistakes.unless(
                in_body().next().is_some() || !request.neighbours().iter().any(binds_body),
                &format!("{at}.neighbours"),
                "no field selects a part of the body, so a decision about it would go unchecked. Make it a field with \
                 \"equals\"",
            );
            for field in in_body().filter(|_| in_body().all(|field| field.may_be_absent())) {
                let at = format!("{at}.fields.{}", field.name);
                mistakes.unless(field.selector.names_container(), &at, ABSENT_FROM_ANY_PAGE);
            }
            mistakes.unless(
                request.fields.iter().any(|field| field.selector.is_in_body() || !field.may_be_absent()),
                &at,
                "a login page or an error would prove these headers absent. Add a field that only the real page has",
            );
        }
        if mistakes.0.is_empty() { Ok(()) } else { Err(mistakes) }
    }

    /// Fails if it is strict and lacks a pattern for some HTML, or what tells a sum's items from a total. Only its author may still try such a template.
    pub fn check_patterns(&self) -> Result<(), Mistakes> {
        let mut mistakes = Mistakes::default();
        for (index, request) in self.requests.iter().enumerate().filter(|_| self.is_strict) {
            for field in &request.fields {
                let at = format!("requests[{index}].fields.{}", field.name);
                mistakes.unless(
                    !(field.needs_surroundings() && field.is_amount() && field.surroundings.is_empty()),
                    &at,
                    "a sign or a unit may stand beside an amount in HTML, so it needs \"surroundings\", or else \
                     `template upgrade`",
                );
                mistakes.unless(
                    !field.is_read_with_list() || !field.list.is_empty(),
                    &at,
                    "HTML may have a sign, rows that the selector misses, or a further page, so it needs \"list\", or \
                     else `template upgrade`. For one page of a list, say \"partial\": true",
                );
                mistakes.note(&at, field.check_items(request.neighbours()));
            }
        }
        if mistakes.0.is_empty() { Ok(()) } else { Err(mistakes) }
    }

    /// Fails if it is strict, and `request` pins no certificate though the server's has its host only among a
    /// wildcard's. A sandbox's certificate is often such a one.
    pub fn check_wildcard(&self, request: &Request, names: &[String]) -> Result<(), &'static str> {
        let is_by_wildcard = is_by_wildcard(request.host(), names);
        let problem = "the server's certificate names the host only by a wildcard, so it may be a sandbox's. If the bank's \
                       own is such a one, the template must pin its key under \"certificate\"";
        (!self.is_strict || !is_by_wildcard || request.certificate.pins_leaf()).then_some(()).ok_or(problem)
    }

    /// Whether it sets a key that release 0.2.0 didn't know, so that no proof of it is in that release's format.
    pub fn has_new_keys(&self) -> bool {
        let is_new = |it: &Request| {
            it.content_type.is_some() || it.attachment || it.allow_no_alpn || it.allow_unreadable_date
        };
        self.is_strict
            || self.link_by_login
            || self.expires.is_some()
            || !self.inputs.is_empty()
            || self.requests.iter().any(is_new)
            || self
                .fields()
                .any(|field| field.sum || field.partial || field.sign_inside || field.shows_skipped)
    }

    fn check_uploads(&self, request: &Request, at: &str, mistakes: &mut Mistakes) {
        if let Some(name) = self.hole_for_upload(request).filter(|_| self.is_strict) {
            let problem = format_args!(
                "with {{{{{name}}}}} the borrower has a say in what is fetched, and a file that they uploaded would \
                 pass for the page. Check that this address serves no such file, and add \"no_uploads\": true"
            );
            mistakes.add(at, problem);
        }
    }

    /// Whether the hole `name` of `request` is a cursor that a proof ties to the page before.
    pub(crate) fn is_banks_cursor(&self, request: &Request, name: &str) -> bool {
        request.cursor() == Some(name)
            && self.shape().is_some_and(|shape| shape.follows_cursor(request.origin))
    }

    /// A hole of `request` that may name a file which a customer uploaded. Such a file can have the page's own type,
    /// and nothing in the response tells them apart. A value that the bank gives for the link isn't the borrower's to
    /// choose.
    pub(crate) fn hole_for_upload<'r>(&self, request: &'r Request) -> Option<&'r str> {
        let is_customer = |name: &str| self.link() == Some(name) && self.is_handed_out(name);
        let is_banks_cursor = |name: &str| self.is_banks_cursor(request, name);
        // A bank's own header, such as `X-Document`, may name a file as well as a path does.
        let in_headers = request.holes().filter(|(_, place)| {
            matches!(place, Place::Header(header) if !has_secrets_name(header) && !is_browsers_header(header))
        });
        let mut chosen = request.steering_holes().chain(in_headers.map(|(name, _)| name));
        chosen.find(|name| !request.no_uploads && !is_customer(name) && !is_banks_cursor(name))
    }

    /// Whether a response gives the hole `name` a value that the borrower neither sent there nor picked. Two requests
    /// that each need the other's value can't be sent until the borrower has chosen one.
    fn is_handed_out(&self, name: &str) -> bool {
        let given = |request| {
            let names = Request::fields(request).iter().filter(|it| !it.any).filter_map(|it| it.hole());
            // Of a shape's fields, only the link is sure to be in no row that the borrower picks.
            let link = request.given_holes().filter(|&name| self.version >= 3 && self.link() == Some(name));
            names.chain(link).filter(move |name| request.holes().all(|(sent, _)| sent != *name))
        };
        let mut waiting = BTreeSet::from_iter(self.requests.iter().flat_map(given));
        let is_given = waiting.contains(name);
        for request in self.requests.iter().flat_map(|_| &self.requests) {
            if request.holes().all(|(sent, _)| !waiting.contains(sent)) {
                given(request).for_each(|name| _ = waiting.remove(name));
            }
        }
        is_given && !waiting.contains(name)
    }

    /// A mask or a placeholder is the same for many customers, and a value that the server copies from the request is
    /// the borrower's to choose. Either would tie any two people.
    fn check_link_by_field(&self, mistakes: &mut Mistakes) {
        let Some(link) = self.link().filter(|_| self.is_strict && self.all_requests().count() > 1) else {
            return;
        };
        mistakes.unless(
            self.version >= 3 || self.hole(link).has_own_form || !self.requests.iter().any(|request| request.answers(link)),
            &format!("holes.{link}"),
            "a mask or a placeholder would link any two customers, so give the \"alphabet\" and the \"length\" that \
             every customer's value has, as narrowly as you can",
        );
        for (index, request) in self.requests.iter().enumerate().filter(|(_, it)| it.answers(link)) {
            let is_only_login = self.link_by_login && request.holes().all(|(name, _)| name == link);
            mistakes.unless(
                request.refuses_others || is_only_login || request.holes().all(|(name, _)| name != link),
                &format!("requests[{index}]"),
                format_args!(
                    "it sends {{{{{link}}}}}, so the server may only copy that into another person's page. Check that \
                     the bank refuses this request with another customer's login, and add \"refuses_others\": true"
                ),
            );
        }
    }

    /// Whether the link holds only if one login is always one person. It isn't so where every response names
    /// its owner.
    fn links_by_login(&self) -> bool {
        let Some(link) = self.link().filter(|_| self.requests.len() > 1) else { return false };
        let is_login = |place: &Place| match place {
            Place::Cookie(name) | Place::Header(name) => has_secrets_name(name),
            _ => false,
        };
        self.requests.iter().any(|request| {
            !request.answers(link) || request.holes().any(|(name, place)| name == link && is_login(place))
        })
    }

    fn check_link_by_login(&self, mistakes: &mut Mistakes) {
        if !self.links_by_login() {
            return;
        }
        let first = self.requests[0].url.authority();
        match self.requests.iter().map(|request| request.url.authority()).find(|other| *other != first) {
            Some(other) => mistakes.add(
                "link",
                format_args!(
                    "a login can't link {first} and {other}, since each may know it as another person. Link \
                     by a field that names the customer in every response"
                ),
            ),
            None => mistakes.unless(
                self.link_by_login,
                "link",
                "a login links pages only if the bank gives a new session at each login; otherwise two people \
                 can take turns in one. Link by a field that names the customer in every response, or check \
                 that the bank does so and add \"link_by_login\": true",
            ),
        }
    }
}

/// GraphQL's `extensions` name a stored query, and any client may store one of its own.
fn check_graphql_extensions(request: &Request, at: &str, mistakes: &mut Mistakes) {
    for (name, _) in request.holes() {
        mistakes.unless(
            !request.keys_above(name).iter().any(|keys| keys[..] == ["extensions"]),
            at,
            format_args!("{{{{{name}}}}} in extensions would let the borrower choose the GraphQL query"),
        );
    }
}
