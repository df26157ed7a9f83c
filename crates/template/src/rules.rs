//! Rules that keep a readable template from misleading its lender.
//!
//! They stand apart from parsing because a proof holds its template, and an auditor must be able to open a
//! proof whose template breaks a rule that is newer than it.

use crate::{
    hole::Place, logins::has_secrets_name, mistakes::Mistakes, request::Request, template::Template,
};

impl Template {
    /// Fails if a proof of this template could mislead. Authors, provers and lenders all make this check.
    pub fn check_rules(&self) -> Result<(), Mistakes> {
        let mut mistakes = Mistakes::default();
        self.check_link_by_login(&mut mistakes);
        for (index, request) in self.requests.iter().enumerate() {
            let at = format!("requests[{index}]");
            check_graphql_extensions(request, &at, &mut mistakes);
            mistakes.unless(
                request.fields.iter().any(|field| field.selector.is_in_body() || !field.may_be_absent()),
                &at,
                "a login page or an error would prove these headers absent. Add a field that only the real page has",
            );
        }
        if mistakes.0.is_empty() { Ok(()) } else { Err(mistakes) }
    }

    /// Whether it sets a key that release 0.2.0 didn't know, so that no proof of it is in that release's format.
    pub fn has_new_keys(&self) -> bool {
        let is_new = |it: &Request| it.content_type.is_some() || it.attachment || it.allow_no_alpn;
        self.link_by_login
            || self.expires.is_some()
            || !self.inputs.is_empty()
            || self.requests.iter().any(is_new)
            || self
                .fields()
                .any(|field| field.sum || field.partial || field.sign_inside || field.shows_skipped)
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
