//! Reading a request's `visit` and `renew`. docs/spec/posts.md has the argument for each rule.

use super::object::Object;
use crate::{
    hole::Place,
    json::Json,
    mistakes::Mistakes,
    renewal::{Renewal, TokenPage, Visit},
    request::Request,
    template::Template,
    url::Url,
};

/// The most characters of a hint, or of the text before a token.
const MAX_TEXT: usize = 200;

/// The bank's own name for a place has one of these if the place is a CSRF token's. A page may have any value, such as
/// a payee's id or an operation's, so none goes anywhere else.
const TOKEN_NAMES: [&str; 5] = ["csrf", "xsrf", "forgery", "authenticity_token", "verificationtoken"];

/// `request`, with the two keys of its `object`.
pub(super) fn read(object: &Object, request: Request, mistakes: &mut Mistakes) -> Request {
    let visit = object.get("visit").and_then(|json| {
        let visit = Object::with_keys(json, object.at("visit"), &["url", "hint"], mistakes)?;
        let hint = short_text(&visit, "hint", mistakes);
        Some(Visit { url: address(&visit, mistakes)?.0.to_owned(), hint })
    });
    let listed = object.get("renew").and_then(|json| Object::open(json, object.at("renew"), mistakes));
    let members = listed.as_ref().map_or(&[][..], |it| it.members);
    let spent = Vec::from_iter(members.iter().map(|it| it.0.as_str()));
    let renewal = |(name, json): &(String, Json)| {
        let at = format!("{}.{name}", object.at("renew"));
        let places = Vec::from_iter(request.holes().filter(|it| it.0 == name).map(|it| it.1));
        mistakes.unless(request.method == "POST", &at, "only a POST renews a value");
        mistakes.unless(!places.is_empty(), &at, "this request has no such hole");
        if *json == Json::String("uuid".to_owned()) {
            let is_beside = |it: &&Place| !matches!(it, Place::Path | Place::Parameter(_) | Place::Cookie(_));
            mistakes.unless(
                places.iter().all(is_beside),
                &at,
                "a new id can't stand in the path or a cookie",
            );
            return Some(Renewal { hole: name.clone(), page: None });
        }
        mistakes.note(&at, matches!(json, Json::Object(_)).then_some(()).ok_or(EXPECTED))?;
        let page = Object::with_keys(json, at.clone(), &["url", "after"], mistakes)?;
        let problem = format_args!(
            "a value from a page could choose another operation, so it goes only where the bank's own name for the \
             place has one of {}",
            TOKEN_NAMES.join(", ")
        );
        mistakes.unless(places.iter().all(|it| is_for_token(&request, name, it)), &at, problem);
        page.require("after", mistakes);
        let (after, (_, url)) = (short_text(&page, "after", mistakes), address(&page, mistakes)?);
        let is_home = url.authority() == request.url.authority();
        mistakes.unless(is_home, &page.at("url"), "a token must come from the request's own server");
        let page = TokenPage { request: request.as_get(url, &spent), after: after? };
        Some(Renewal { hole: name.clone(), page: Some(page) })
    };
    let renewals = members.iter().filter_map(renewal).collect();
    Request { visit, renewals, ..request }
}

const EXPECTED: &str =
    "expected \"uuid\", or the `url` of a page and the text `after` which it has a CSRF token";

/// Checks what no single request shows.
pub(super) fn check(template: &Template, mistakes: &mut Mistakes) {
    let login = template.login().and_then(|it| it.parse::<Url>().ok());
    for (index, request) in template.requests.iter().enumerate() {
        let at = |key: &str| format!("requests[{index}].{key}");
        let is_plain = request.visit.is_none() && request.renewals.is_empty();
        let problem = "visit and renew need a template of version 4";
        mistakes.unless(template.version >= 4 || is_plain, "requests", problem);
        if let Some(url) = request.visit().and_then(|it| it.url.parse::<Url>().ok()) {
            let is_home = login.iter().chain([&request.url]).any(|it| it.authority() == url.authority());
            let problem =
                "opening a page sends the login, so it must be on the server of `login` or of this request";
            mistakes.unless(is_home, &at("visit.url"), problem);
        }
        for Renewal { hole, .. } in &request.renewals {
            let at = at(&format!("renew.{hole}"));
            let senders = template.all_requests().filter(|it| it.holes().any(|(name, _)| name == hole));
            mistakes.unless(
                senders.count() <= 1 && template.fetches() == 1,
                &at,
                "a new value serves one request, once. So that has no `pages` and one notary, and any other request \
                 needs a hole of another name",
            );
            let is_shown = template.holes.iter().any(|it| it.name == *hole && it.shown);
            let is_given = template.requests.iter().any(|it| it.may_give(hole));
            mistakes.unless(!is_shown && !is_given, &at, "a new value can't be shown, or be a field's");
        }
    }
}

/// The `url` of an object, as it is written and as it is sent.
fn address<'j>(object: &Object<'j>, mistakes: &mut Mistakes) -> Option<(&'j str, Url)> {
    object.require("url", mistakes);
    let text = object.text("url", mistakes)?;
    let is_plain = text.starts_with("https://") && !text.contains("{{") && !text.contains('\\');
    mistakes.unless(is_plain, &object.at("url"), "expected a URL that starts with https:// and has no holes");
    Some((text, object.parsed("url", mistakes)?))
}

fn short_text(object: &Object, key: &str, mistakes: &mut Mistakes) -> Option<String> {
    let text = object.text(key, mistakes)?;
    let fits = (1..=MAX_TEXT).contains(&text.chars().count()) && !text.contains(char::is_control);
    mistakes.unless(fits, &object.at(key), format_args!("expected one line of 1 to {MAX_TEXT} characters"));
    Some(text.to_owned())
}

/// Whether the bank calls this `place` of the hole `name` a CSRF token's.
fn is_for_token(request: &Request, name: &str, place: &Place) -> bool {
    let is_named = |key: &String| TOKEN_NAMES.iter().any(|it| key.to_ascii_lowercase().contains(it));
    match place {
        Place::Header(key) | Place::Cookie(key) | Place::Query(key) | Place::Form(key) => is_named(key),
        Place::JsonString => request.keys_above(name).iter().all(|keys| keys.last().is_some_and(is_named)),
        _ => false,
    }
}
