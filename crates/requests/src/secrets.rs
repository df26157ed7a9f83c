//! Applying the [rule for lost sessions](Secrets) to a template's holes, and naming those that make up a login.

use blindnotary_decisions::login::{
    headers::is_browsers_own,
    secrets::{Hidden, Key, Marks, Role, Secrets, key_of},
};
use blindnotary_proof::{
    Template, Values,
    template::{Place, Request},
};

/// One of the values that make up a login, for a program that must recognise the login in order to keep its
/// [`Budget`](blindnotary_decisions::login::budget::Budget).
pub struct LoginPart<'a> {
    /// The server and the place that it goes to, which are known before the login is.
    pub place: String,
    /// Its value, if that is known.
    pub value: Option<&'a str>,
    /// Whether it is a password, which logging in afresh doesn't change: a Basic credential, or a `guessable` hole.
    pub is_password: bool,
}

/// A template's login: its holes in cookies and in headers that aren't the browser's own, and those that it calls
/// `guessable`. With none in a cookie or such a header, any hidden hole may be the login. Unless one is a long cookie or
/// bearer token, so may any long hidden value, since a header such as a request's number changes while the login stays.
pub fn login_parts<'a>(template: &'a Template, values: &'a Values) -> Vec<LoginPart<'a>> {
    let holes =
        || template.requests().iter().flat_map(|request| request.holes().map(move |hole| (request, hole)));
    let is_carried = |place: &Place| match place {
        Place::Header(name) => !is_browsers_own(name, b""),
        _ => matches!(place, Place::Cookie(_)),
    };
    let has_carried = holes().any(|(_, (_, place))| is_carried(place));
    let hidden = || template.requests().iter().flat_map(|request| hidden_holes(request, values));
    let lacks_login = !hidden().any(|(_, it)| it.is_long_login());
    let may_be_login = |name: &str| lacks_login && hidden().any(|(other, it)| other == name && it.is_token());
    let parts = holes().filter(|(_, (name, place))| {
        !has_carried || is_carried(place) || template.hole(name).guessable || may_be_login(name)
    });
    let parts = parts.map(|(request, (name, place))| LoginPart {
        place: place_at(request, place),
        value: values.get(name),
        is_password: template.hole(name).guessable
            || hidden_holes(request, values).any(|(other, it)| other == name && it.role == Role::Typed),
    });
    let cookies = template.requests().iter().flat_map(|request| {
        let cookies = request.optional_cookies(values).filter(|(_, it)| lacks_login && cookie(it).is_token());
        cookies.map(|(name, value)| LoginPart {
            place: place_at(request, &Place::Cookie(name.to_owned())),
            value: Some(value),
            is_password: false,
        })
    });
    parts.chain(cookies).collect()
}

fn place_at(request: &Request, place: &Place) -> String {
    format!("{} {place}", request.host()).to_ascii_lowercase()
}

fn cookie(value: &str) -> Hidden<'_> {
    Hidden { role: Role::Cookie, bytes: value.as_bytes() }
}

/// The secrets of `request` when it is filled from `values`. `login` has the values that the borrower gave, and
/// `declared` is the borrower's word. A template can only lower the result.
pub fn of_request(
    (template, request): (&Template, &Request),
    (values, login): (&Values, &Values),
    declared: Option<Secrets>,
) -> Secrets {
    if request.holes().any(|(name, _)| template.hole(name).guessable) {
        return Secrets::Guessable;
    }
    // Only a value that was read from a response is the bank's. Even that may be an echo of a PIN which was sent.
    let is_read = |name: &str| login.get(name).is_none();
    let may_echo = template.requests().iter().any(|other| {
        let gives =
            other.cursor().is_some() || template.holes().iter().any(|hole| other.may_give(&hole.name));
        gives
            && judged_holes(other, (login, login))
                .any(|(name, it)| it.is_guessable() || template.hole(name).guessable)
    });
    let holes = judged_holes(request, (values, login)).map(|(name, hidden)| match hidden.is_guessable() {
        true if is_read(name) && !may_echo => Hidden { role: Role::HandedOut, ..hidden },
        _ => hidden,
    });
    declared.unwrap_or_else(|| Secrets::of(&Vec::from_iter(holes.chain(optional_cookies(request, values)))))
}

/// The values of `request` as the rule judges them. One is let off as a tiny cookie or a browser's header only if the
/// borrower gave it as that. A template could otherwise raise the limit by putting a PIN there.
fn judged_holes<'a>(
    request: &'a Request,
    (values, login): (&'a Values, &'a Values),
) -> impl Iterator<Item = (&'a str, Hidden<'a>)> {
    let placed = request.holes().filter_map(|(name, place)| {
        let value = values.get(name).filter(|value| !login.was_taken_from(place, value))?;
        Some((name, Hidden { role: Role::Other, bytes: value.as_bytes() }))
    });
    hidden_holes(request, values).chain(placed)
}

/// What a client knows the login with these values by.
pub fn login_key(template: &Template, values: &Values) -> Option<Key> {
    let of_request =
        |request| hidden_holes(request, values).map(|(_, it)| it).chain(optional_cookies(request, values));
    key_of(&Vec::from_iter(template.requests().iter().flat_map(of_request)))
}

/// The marks of the login that gives `template` these `values`.
pub fn login_marks(template: &Template, values: &Values) -> Marks {
    let of_request = |request| {
        let holes = hidden_holes(request, values).map(|(name, hidden)| {
            if template.hole(name).guessable { Hidden { role: Role::Typed, ..hidden } } else { hidden }
        });
        holes.chain(optional_cookies(request, values))
    };
    let hidden = Vec::from_iter(template.requests().iter().flat_map(of_request));
    Marks::of(template.requests().iter().map(Request::host), &hidden)
}

fn optional_cookies<'a>(request: &'a Request, values: &'a Values) -> impl Iterator<Item = Hidden<'a>> {
    request.optional_cookies(values).map(|(_, it)| cookie(it))
}

/// The name and the value of each hole of `request` that has a value. One that the template calls `shown` counts too:
/// it is hidden from the notary, and the borrower may yet refuse to show it.
fn hidden_holes<'a>(request: &'a Request, values: &'a Values) -> impl Iterator<Item = (&'a str, Hidden<'a>)> {
    request.holes().filter_map(|(name, place)| {
        let bytes = values.get(name)?.as_bytes();
        let hidden = match place {
            Place::Cookie(_) => Hidden { role: Role::Cookie, bytes },
            Place::Header(header) => Hidden::in_header(header, request.scheme_of(header).as_bytes(), bytes)?,
            Place::Query(_) => Hidden { role: Role::InQuery, bytes },
            _ => Hidden { role: Role::Other, bytes },
        };
        Some((name, hidden))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_value_from_a_response_is_the_banks_only_if_it_cannot_be_an_echo() {
        let of_second_request = |sent: &str| {
            let template = Template::parse(
                r#"{"version": 3, "link": "owner", "requests": [
                {"url": "https://bank.test/me?code={{code}}", "headers": {"Authorization": "Bearer {{token}}"},
                 "content_type": "application/json", "json": {"of": "{owner}", "account": "{number}"}},
                {"url": "https://bank.test/a/{{number}}", "headers": {"Authorization": "Bearer {{token}}"},
                 "content_type": "application/json", "json": {"of": "{owner}"}}],
                "fields": {"owner": {"type": "id", "pattern": "[0-9]+"}, "number": {"type": "id"}}}"#,
            )
            .unwrap();
            let mut login = Values::default();
            login.set("token", "Zk3xQ9vB7mT2pL8wR5nC4dF6");
            login.set("code", sent);
            let mut values = login.clone();
            values.set("number", "4821");
            of_request((&template, template.request(1)), (&values, &login), None)
        };
        assert_eq!(of_second_request("Hq7Wd2Ls9Xb4Nc6Vm1Kp8Tz3"), Secrets::Random);
        assert_eq!(of_second_request("4821"), Secrets::Guessable);
        assert_eq!(of_second_request("48-21"), Secrets::Guessable, "an echo may be respelled");
    }
}
