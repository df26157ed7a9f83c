//! Drafting `visit` and `renew`, for a bank that reads by POST.

use blindnotary_decisions::Error;
use blindnotary_proof::template::Url;
use blindnotary_transport::request::Request;
use serde_json::{Map, Value, json};

use super::{DraftOptions, decide::Decision, slots::slots};
use crate::renewal::is_uuid;

/// A value that is a one-time CSRF token, and where the next one stands.
pub struct TokenOptions {
    /// The value's name.
    pub name: String,
    /// The page that has the next.
    pub url: String,
    /// The text just before it there.
    pub after: String,
}

impl DraftOptions {
    /// The names of the values that each request needs anew.
    pub(super) fn renewed(&self) -> impl Iterator<Item = &String> {
        self.new_ids.iter().chain(self.token.as_ref().map(|it| &it.name))
    }
}

/// A first guess at the login page: the home page of the server that shows the bank's pages.
pub(super) fn login(request: &Request, options: &DraftOptions) -> String {
    let visited = options.visit.as_ref().and_then(|it| it.parse::<Url>().ok());
    format!("https://{}/", visited.map_or_else(|| request.address().authority(), |it| it.authority()))
}

/// Those of the two keys that the request needs.
pub(super) fn keys(
    request: &Request,
    decisions: &[Decision],
    options: &DraftOptions,
) -> Result<Map<String, Value>, Error> {
    let (own, mut keys) = (slots(request)?, json!({}));
    for name in options.renewed() {
        let meant = own.iter().zip(decisions).find(|(slot, _)| slot.is_called(name, &own));
        let Some((slot, Decision::Hole(hole))) = meant else {
            return Err(Error::usage(format!("the request has no hole called {name}")));
        };
        keys["renew"][hole] = match options.token.as_ref().filter(|it| it.name == *name) {
            Some(token) => json!({"url": token.url, "after": token.after}),
            None if is_uuid(&slot.text) => "uuid".into(),
            None => {
                return Err(Error::usage(format!("{} is no UUID, so it can't get a new one", slot.place())));
            }
        };
    }
    let home = format!("https://{}/", request.address().authority());
    let referer = |request: &Request| slots(request).ok()?.into_iter().find(|it| it.key == "referer");
    let shared = referer(request).zip(options.other_login.as_ref().and_then(referer));
    let shared = shared.filter(|(own, other)| own.text == other.text && own.text.starts_with(&home));
    let usual = shared.map(|it| it.0.text).filter(|_| request.method_name() == "POST");
    if let Some(url) = options.visit.clone().or(usual) {
        keys["visit"]["url"] = url.into();
        options.hint.iter().for_each(|hint| keys["visit"]["hint"] = hint.as_str().into());
    } else if options.hint.is_some() {
        return Err(Error::usage(
            "--hint needs --visit, since no Referer that both logins have names the page",
        ));
    }
    Ok(keys.as_object().cloned().unwrap_or_default())
}
