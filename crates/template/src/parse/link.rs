//! Checking that the link ties every request of a template to one person.
//!
//! Without this, a borrower could send one person's token and another's cookie to both requests, and have each
//! answered for the one that suits.

use std::collections::HashSet;

use crate::{logins::may_cover_login, mistakes::Mistakes, request::Request, template::Template};

pub(super) fn check(template: &Template, mistakes: &mut Mistakes) {
    let Some(link) = template.link() else {
        let problem = "with several requests, name the hole that ties them to one person";
        return mistakes.unless(template.requests.len() < 2, "link", problem);
    };
    let Some(hole) = template.holes.iter().find(|hole| hole.name == link) else {
        return mistakes.add("link", format_args!("no request or field has the hole {{{{{link}}}}}"));
    };
    mistakes.unless(!hole.fresh, "link", "a fresh hole differs in each session, so it links nothing");
    if template.requests.len() < 2 {
        return;
    }
    let tied = tied_holes(template, link);
    for (index, request) in template.requests.iter().enumerate().filter(|(_, it)| !it.answers(link)) {
        let is_tied = has_only(request, &tied);
        mistakes.unless(
            is_tied,
            &format!("requests[{index}]"),
            format_args!(
                "the link doesn't tie this request to one person. Give it a required field with \
                 \"equals\": \"{hole}\", or make {hole} its only hole, besides values that the bank hands out \
                 in answer to a request with that one login"
            ),
        );
        for (entry, _) in
            request.optional_cookies.iter().filter(|(entry, _)| is_tied && may_cover_login(entry))
        {
            mistakes.add(
                &format!("requests[{index}].optional_cookies"),
                format_args!(
                    "{entry} could be another person's login. Leave it out, or give the request a required \
                     field with \"equals\": \"{hole}\""
                ),
            );
        }
    }
}

/// Whether `request` has holes, and all are among `names`.
fn has_only(request: &Request, names: &HashSet<&str>) -> bool {
    request.holes().next().is_some() && request.holes().all(|(name, _)| names.contains(name))
}

/// The link, and each hole whose value the bank handed to the link's person.
fn tied_holes<'t>(template: &'t Template, link: &'t str) -> HashSet<&'t str> {
    let mut tied = HashSet::from([link]);
    for _ in &template.requests {
        for request in &template.requests {
            let own: HashSet<&str> = request.holes().map(|(name, _)| name).collect();
            // With two logins, a response might name one's owner and hand out the other's token.
            let has_one_login = has_only(request, &tied) || (request.answers(link) && own.len() == 1);
            if !has_one_login || request.optional_cookies.iter().any(|(entry, _)| may_cover_login(entry)) {
                continue;
            }
            // A value that was sent may only be echoed, and one that the borrower picks may be a payee's.
            let given = request.fields.iter().filter(|field| !field.any).filter_map(|field| field.hole());
            tied.extend(given.filter(|name| !own.contains(name)));
        }
    }
    tied
}
