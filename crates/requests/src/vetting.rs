//! What no template may ask, whatever the borrower's values and choices are.

use blindnotary_decisions::{Error, Party};
use blindnotary_proof::{
    CODE_LEN, Template,
    template::{Hole, Request},
};

use crate::sending::{is_header, names_action, site_of};

/// Fails if the lender could choose the site of `template`, or if an alphabet of it could test a guess at a secret.
/// Every prover makes this check, and so should whoever signs a template.
pub fn vet_template(template: &Template) -> Result<(), Error> {
    let refuse = |problem: String| Err(Error::new("template", Party::Local, problem));
    if let Some(host) = template.lenders_hosts().find(|host| site_of(host) == *host) {
        let suffix = host.split_once('.').map_or(host, |(_, suffix)| suffix);
        return refuse(format!(
            "anybody can have a site under {suffix}, so a subdomain there lets the lender choose the site. Write a \
             template for each site"
        ));
    }
    for request in template.requests() {
        let for_tokens = request.renewals().iter().filter_map(|it| Some(it.page.as_ref()?.request.url()));
        let mut pages = for_tokens.chain(request.visit().map(|it| it.url.clone()));
        if let Some(url) = pages.find(|url| names_action(url, |_| None)) {
            return refuse(format!("{url} names an action, so it can't be opened with the borrower's login"));
        }
    }
    let may_be_secret = |hole: &&Hole| {
        let mut places = template.all_requests().flat_map(Request::holes);
        hole.is_declared_secret()
            || *hole.length.end() >= CODE_LEN
            || places.any(|(name, place)| name == hole.name && is_header(place))
    };
    let holes = template.holes().iter().filter(may_be_secret).map(|hole| (hole.name.as_str(), hole.alphabet));
    let mut alphabets = holes.chain(template.requests().iter().flat_map(Request::cookie_alphabets));
    match alphabets.find(|(_, alphabet)| alphabet.tells_letters_apart()) {
        Some((name, _)) => refuse(format!(
            "{name} may be a secret, and its alphabet would tell which letters or digits that has. Use all or none \
             of each of 0-9, a-f or a-z, and A-F or A-Z"
        )),
        None => Ok(()),
    }
}
