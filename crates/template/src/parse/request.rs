//! Reading one request of a template.

use std::collections::HashSet;

use blindnotary_http::{self as http, tape::Tape};
use blindnotary_page::neighbours::Neighbours;

use blindnotary_tls::{MAX_INTERMEDIATES, Mode, Version};

use super::{object::Object, places, renewal};
use crate::{
    alphabet::Alphabet,
    hole::{Pattern, Place},
    json::Json,
    logins::lists,
    mistakes::Mistakes,
    pins::Pins,
    request::{Body, Request, is_cookie_name},
    url::Url,
    values::Values,
    wire,
};

const KEYS: &[&str] = &[
    "method",
    "url",
    "headers",
    "body",
    "status",
    "content_type",
    "attachment",
    "no_uploads",
    "refuses_others",
    "allow_unreadable_date",
    "length_counts_bytes",
    "fragment",
    "optional_cookies",
    "repeatable",
    "ends_after_silence_ms",
    "certificate",
    "allow_no_alpn",
    "require_tls13",
];
/// The keys with which versions 1 and 2 say what the page holds.
const SELECTING_KEYS: &[&str] = &["fields", "neighbours"];
/// The keys that only version 3 has.
const KEYS_SINCE_3: &[&str] = &[
    "visit",
    "renew",
    "own_keys",
    "tls",
    "hello",
    "no_skipped_debts",
    "allow_moved_funds",
    "no_missing_rows",
];
/// Headers that the prover writes itself, or can't send.
const RESERVED: &[&str] = &["host", "content-length", "connection", "accept-encoding", "transfer-encoding"];

#[derive(Default)]
struct Headers {
    others: Vec<(String, Pattern)>,
    cookies: Pattern,
    cookie_names: Vec<String>,
    content_type: String,
}

/// Whether a request of version 3 has this key, and not its shape.
pub(super) fn is_own_key(key: &str) -> bool {
    KEYS.contains(&key) || KEYS_SINCE_3.contains(&key)
}

/// The readers of the keys that only versions 1 and 2 have.
pub(super) struct Readers {
    pub fields: fn(&Object, &mut Mistakes) -> Vec<crate::Field>,
    pub neighbours: fn(&Object, &mut Mistakes) -> Neighbours,
}

/// A request is of version 1 or 2 if there are `readers`.
pub(super) fn read(
    json: &Json,
    at: String,
    readers: Option<&Readers>,
    mistakes: &mut Mistakes,
) -> Option<Request> {
    let selects = readers.is_some();
    let mistakes_before = mistakes.0.len();
    let keys = [KEYS, if selects { SELECTING_KEYS } else { KEYS_SINCE_3 }].concat();
    let object = Object::with_keys(json, at, &keys, mistakes)?;
    let method = object.text("method", mistakes).unwrap_or("GET");
    let is_method = !method.is_empty() && method.bytes().all(|byte| byte.is_ascii_uppercase());
    mistakes.unless(is_method, &object.at("method"), "expected a method in capitals, such as GET or POST");
    object.require("url", mistakes);
    let url: Option<Url> = object.parsed("url", mistakes);
    let target = url.as_ref().and_then(|url| mistakes.note(&object.at("url"), places::target(url)));
    let headers = headers(&object, mistakes);
    let body = object
        .text("body", mistakes)
        .and_then(|text| mistakes.note(&object.at("body"), places::body(text, &headers.content_type)));
    let optional_cookies = optional_cookies(&object, &headers.cookie_names, selects, mistakes);
    let own_keys = own_keys(&object, body.as_ref().filter(|_| method == "POST"), mistakes);
    let status = object.number("status", 200..=599, mistakes).unwrap_or(200) as u16;
    let repeatable = object.flag("repeatable", mistakes).unwrap_or(["GET", "HEAD"].contains(&method));
    let certificate = certificate(&object, mistakes).unwrap_or_default();
    let content_type = object.text("content_type", mistakes).map(str::to_owned);
    let attachment = object.flag("attachment", mistakes).unwrap_or(false);
    let [allow_no_alpn, require_tls13, no_uploads, allow_unreadable_date] =
        ["allow_no_alpn", "require_tls13", "no_uploads", "allow_unreadable_date"]
            .map(|key| object.flag(key, mistakes).unwrap_or(false));
    let tls: Option<Mode> = object.parsed("tls", mistakes);
    let is_allowed = !require_tls13 || tls.is_none_or(|mode| mode.suite.version() == Version::Tls13);
    mistakes.unless(is_allowed, &object.at("tls"), "require_tls13 rules this mode out");
    let fields = readers.map(|it| (it.fields)(&object, mistakes)).unwrap_or_default();
    let required = fields.iter().filter(|field| !field.optional);
    let given_holes = required.filter_map(|field| Some(field.hole()?.to_owned())).collect();
    let request = Request {
        method: method.to_owned(),
        url: url?,
        target: target?,
        headers: headers.others,
        cookies: headers.cookies,
        optional_cookies,
        body,
        own_keys,
        visit: None,
        renewals: Vec::new(),
        has_lenders_host: false,
        status,
        content_type,
        attachment,
        no_uploads,
        allow_unreadable_date,
        refuses_others: object.flag("refuses_others", mistakes).unwrap_or(false),
        no_skipped_debts: object.flag("no_skipped_debts", mistakes).unwrap_or(false),
        no_missing_rows: object.flag("no_missing_rows", mistakes).unwrap_or(false),
        allow_moved_funds: object.flag("allow_moved_funds", mistakes).unwrap_or(false),
        length_counts_bytes: object.flag("length_counts_bytes", mistakes).unwrap_or(false),
        is_fragment: object.flag("fragment", mistakes).unwrap_or(false),
        repeatable,
        ends_after_silence_ms: object.number("ends_after_silence_ms", 250..=10_000, mistakes),
        certificate,
        allow_no_alpn,
        require_tls13,
        tls,
        hello: object.parsed("hello", mistakes),
        fields,
        neighbours: readers.map(|it| (it.neighbours)(&object, mistakes)).unwrap_or_default(),
        origin: 0,
        page: 0,
        cursor: None,
        has_stable_cursor: false,
        each: None,
        given_holes,
    };
    if mistakes.0.len() == mistakes_before {
        // Whatever a verifier would refuse of any request, such as a header that names another host.
        let sample = wire::write(&[&request], &Values::default(), false);
        mistakes.note(&object.at, sample.and_then(|bytes| http::Request::walk(&mut Tape::open(&bytes))));
    }
    Some(renewal::read(&object, request, mistakes))
}

fn headers(request: &Object, mistakes: &mut Mistakes) -> Headers {
    let mut headers = Headers::default();
    let listed = request.get("headers").and_then(|json| Object::open(json, request.at("headers"), mistakes));
    let Some(object) = listed else { return headers };
    let mut seen = HashSet::new();
    for (name, _) in object.members {
        let at = object.at(name);
        let lower = name.to_ascii_lowercase();
        let Some(text) = object.text(name, mistakes).map(str::trim) else { continue };
        if !http::is_token(name.as_bytes()) {
            mistakes.add(&at, "a header's name has only letters, digits and !#$%&'*+-.^_`|~, and no hole");
        } else if RESERVED.contains(&lower.as_str()) {
            mistakes.add(&at, "the prover decides this header itself, so leave it out");
        } else if !seen.insert(lower.clone()) {
            mistakes.add(&at, "this header comes twice");
        } else if !Alphabet::PRINTABLE.spells(text.as_bytes()) {
            mistakes.add(&at, "a header's value has only printable ASCII, and no line break");
        } else if lower == "cookie" {
            (headers.cookies, headers.cookie_names) =
                mistakes.note(&at, places::cookies(text)).unwrap_or_default();
        } else {
            headers
                .others
                .extend(mistakes.note(&at, places::header(name, text)).map(|value| (name.clone(), value)));
        }
        if lower == "content-type" {
            headers.content_type = text.to_owned();
        }
    }
    headers
}

fn own_keys(request: &Object, posted: Option<&Body>, mistakes: &mut Mistakes) -> Vec<String> {
    let keys = request.texts("own_keys", mistakes);
    let has_keys = posted.is_some_and(|body| body.is_form || body.json.is_some());
    let problem = "only a POST of JSON or of a form can have keys of its own";
    mistakes.unless(keys.is_empty() || has_keys, &request.at("own_keys"), problem);
    for (at, key) in &keys {
        let chooses = places::chooses_operation(posted.and_then(|body| body.json.as_ref()), key);
        mistakes.unless(
            !chooses,
            at,
            "this chooses the operation, which must be the one that the bank's page posts",
        );
    }
    keys.into_iter().map(|(_, key)| key.to_owned()).collect()
}

fn optional_cookies(
    request: &Object,
    own: &[String],
    selects: bool,
    mistakes: &mut Mistakes,
) -> Vec<(String, Alphabet)> {
    // To some servers, names that differ only so are one name.
    let loosely = |name: &str| name.to_ascii_lowercase().replace('.', "_");
    let ascii = Alphabet::COOKIE.without(b"=");
    let usual = if selects { ascii } else { ascii.union(Alphabet::BEYOND_ASCII) };
    let mut entries = Vec::new();
    if request.get("optional_cookies") == Some(&Json::Array(Vec::new())) {
        return entries;
    }
    for (at, json) in request.list("optional_cookies", mistakes) {
        let (entry, alphabet) = match json {
            Json::String(entry) => (Some(entry.as_str()), None),
            Json::Object(_) if !selects => {
                let Some(object) = Object::with_keys(json, at.clone(), &["name", "alphabet"], mistakes)
                else {
                    continue;
                };
                (object.text("name", mistakes), object.parsed("alphabet", mistakes))
            }
            _ => (None, None),
        };
        let (entry, alphabet) = (entry.unwrap_or_default(), alphabet.unwrap_or(usual));
        let problem =
            "expected a cookie's name, or the start of one followed by *, in letters, digits and ._-";
        mistakes.unless(is_cookie_name(entry.strip_suffix('*').unwrap_or(entry)), &at, problem);
        for name in own.iter().filter(|name| lists(&loosely(entry), &loosely(name))) {
            mistakes.add(&at, format_args!("this would let the borrower send a second {name}"));
        }
        let beyond = alphabet.beyond(Place::Cookie(entry.to_owned()).widest_alphabet());
        let problem = format_args!("with [{beyond}], the value could leave its cookie");
        mistakes.unless(beyond.bytes().is_empty(), &at, problem);
        entries.push((entry.to_owned(), alphabet));
    }
    entries
}

fn certificate(request: &Object, mistakes: &mut Mistakes) -> Option<Pins> {
    let object = Object::with_keys(
        request.get("certificate")?,
        request.at("certificate"),
        &["names", "keys", "intermediates"],
        mistakes,
    )?;
    mistakes.unless(!object.members.is_empty(), &object.at, "expected names, keys or intermediates");
    let mut pins = Pins::default();
    for (at, name) in object.texts("names", mistakes) {
        mistakes.note(&at, pins.add_name(name));
    }
    for (at, key) in object.texts("keys", mistakes) {
        mistakes.note(&at, pins.add_key(key));
    }
    for (at, pem) in object.texts("intermediates", mistakes) {
        pins.intermediates.extend(mistakes.note(&at, pem.parse()));
    }
    let problem = format_args!("the limit is {MAX_INTERMEDIATES}");
    mistakes.unless(pins.intermediates.len() <= MAX_INTERMEDIATES, &object.at("intermediates"), problem);
    Some(pins)
}
