//! The values of a template's holes: taking them from a request, and checking them before anything is sent.

use blindnotary_proof::{
    Choices, Template, Values,
    template::{Observed, Place},
};

use super::sending::{check_sending, site_of};
use crate::{
    error::Error,
    request::{Request, address::Address},
};

impl Request {
    /// Takes values for a template's holes from this request, which is never sent: all that it has for the
    /// template's request with the same host, method and path, and cookies and headers for others to its host.
    pub fn give_values(&self, template: &Template, values: &mut Values) -> Result<(), Error> {
        let host = self.host();
        if template.requests().iter().all(|request| request.host() != host) {
            return Err(Error::usage(format!("the template has no request to {host}")));
        }
        for request in template.requests() {
            let address = Address::parse(&request.url(), false)?;
            // A cookie file knows which host each cookie is for.
            let is_own_host = request.host() == host;
            let headers = if is_own_host { self.headers_for(&address) } else { self.jar_for(&address) };
            let url = address.url();
            let login = Observed { method: "", url: &url, headers: &headers, body: &[] };
            template.take_login(&login, values);
            if site_of(request.host()) == site_of(&host) {
                values.saw(&login);
            }
        }
        let headers = self.headers_for(self.address());
        let url = self.address().url();
        let observed =
            Observed { method: self.method_name(), url: &url, headers: &headers, body: self.body_bytes() };
        for index in 0..template.requests().len() {
            template.take(index, &observed, values);
        }
        values.saw(&observed);
        Ok(())
    }

    /// Like [`give_values`](Self::give_values), but ignores the URL and the body, and offers this request's
    /// cookies and headers to every request of the template.
    pub fn give_login(&self, template: &Template, values: &mut Values) -> Result<(), Error> {
        for request in template.requests() {
            let address = Address::parse(&request.url(), false)?;
            let headers = self.headers_for(&address);
            template.take_login(
                &Observed { method: "GET", url: &address.url(), headers: &headers, body: &[] },
                values,
            );
        }
        Ok(())
    }
}

/// Fails unless the values will do, so that no request is spent in vain. Returns a hash of those that are the
/// login: in cookies and headers, or all of them if none is there.
pub fn check(template: &Template, values: &Values, choices: &Choices) -> Result<Option<[u8; 32]>, Error> {
    template.check_rules().map_err(|mistakes| Error::usage(format!("the template is unsafe: {mistakes}")))?;
    let places = || template.requests().iter().flat_map(|request| request.holes());
    let describe = |name: &str| match places().find(|(other, _)| *other == name) {
        Some((_, place)) => format!("{{{{{name}}}}} ({place})"),
        None => format!("{{{{{name}}}}}"),
    };
    let missing: Vec<_> = template.missing(values).into_iter().map(describe).collect();
    if !missing.is_empty() {
        return Err(Error::usage(format!(
            "there is no value for {}; give it with --var NAME=VALUE, or in a request that has it",
            missing.join(", ")
        )));
    }
    for hole in template.holes() {
        values.get(&hole.name).map_or(Ok(()), |value| hole.check(value.as_bytes())).map_err(Error::usage)?;
    }
    check_sending(template, values, choices)?;
    let hash_of = |is_login: fn(&Place) -> bool| {
        let login = places().filter(|(_, place)| is_login(place));
        let mut login: Vec<_> = login.filter_map(|(name, _)| values.get(name)).map(str::as_bytes).collect();
        login.sort_unstable();
        login.dedup();
        crate::fetch::budget::login_hash(login)
    };
    Ok(hash_of(|place| matches!(place, Place::Cookie(_) | Place::Header(_))).or_else(|| hash_of(|_| true)))
}
