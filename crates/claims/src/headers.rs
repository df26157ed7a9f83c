//! What is known of headers by their names.

use std::sync::LazyLock;

use blindnotary_template::{Alphabet, is_login_cookie};
use blindnotary_zk::relation::{Automaton, Shape};

use crate::{
    consent::has_code_in_source,
    error::Result,
    evidence::Redacted,
    http::{Header, Request},
    tape::Tape,
};

/// The place of the relations of all `Link` headers.
pub const RELATIONS: &str = "header:link >> /rel";

/// Request headers that browsers send of their own accord, besides those that start with `Sec-`.
const ORDINARY: &[&str] = &[
    "accept",
    "accept-encoding",
    "accept-language",
    "authorization",
    "cache-control",
    "connection",
    "content-length",
    "content-type",
    "cookie",
    "dnt",
    "host",
    "origin",
    "pragma",
    "priority",
    "referer",
    "upgrade-insecure-requests",
    "user-agent",
];

/// Request headers whose values are shown unasked, besides those that every verifier must see.
const HARMLESS_IN_REQUEST: &[&str] = &["accept", "accept-encoding", "cache-control", "pragma"];

/// Response headers whose values are shown unasked. They tell of the server, not of its customer,
/// and hiding even one would rule out the much cheaper proof that discloses the server's key. Stored proofs of
/// documents rely on each name, so none can be taken out.
pub const HARMLESS_IN_RESPONSE: &[&str] = &[
    "accept-ranges",
    "age",
    "alt-svc",
    "cache-control",
    "connection",
    "content-language",
    "cross-origin-embedder-policy",
    "cross-origin-opener-policy",
    "cross-origin-resource-policy",
    "date",
    "expires",
    "keep-alive",
    "last-modified",
    "permissions-policy",
    "pragma",
    "referrer-policy",
    "server",
    "strict-transport-security",
    "trailer",
    "upgrade",
    "vary",
    "warning",
    "x-content-type-options",
    "x-frame-options",
    "x-powered-by",
    "x-xss-protection",
];

/// Those of them that tell a page's age, so that a lender refuses a page which hides them.
const ABOUT_AGE: &[&str] = &["age", "cache-control", "date", "expires", "warning"];

/// Whether a response header with this name tells a CDN how long to keep the page, in place of `Cache-Control`.
pub(crate) fn is_order_to_cdn(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    name.ends_with("-cache-control") || name == "surrogate-control" || name == "edge-control"
}

/// Whether browsers send a header with this name of their own accord.
pub(crate) fn is_ordinary(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    name.starts_with("sec-") || ORDINARY.contains(&name.as_str())
}

/// The media types that browsers and their scripts ask for, besides those of pictures.
const USUAL_TYPES: &[&str] = &[
    "*/*",
    "application/json",
    "application/signed-exchange",
    "application/xhtml+xml",
    "application/xml",
    "text/html",
    "text/javascript",
    "text/plain",
];
const PICTURES: &[&str] = &["*", "apng", "avif", "jxl", "png", "svg+xml", "webp"];

/// Whether an Accept header asks only for what browsers do. Any other type or parameter may choose another version of
/// the page, or be a secret.
pub fn is_usual_accept(value: &str) -> bool {
    let is_weight =
        |part: &str| part.strip_prefix("q=").is_some_and(|it| it.len() <= 5 && it.parse::<f32>().is_ok());
    value.to_ascii_lowercase().split(',').all(|range| {
        let mut parts = range.split(';').map(str::trim);
        let media_type = parts.next().unwrap_or_default();
        let is_picture = media_type.strip_prefix("image/").is_some_and(|it| PICTURES.contains(&it));
        (is_picture || USUAL_TYPES.contains(&media_type))
            && parts.all(|part| is_weight(part) || ["charset=utf-8", "v=b3"].contains(&part))
    })
}

/// Whether a lender accepts a request header unasked, since it chooses nothing but whose page is sent. There is no
/// `value` if any of it is hidden. A cookie is for [`is_lone_login`] to judge.
pub(crate) fn chooses_no_page(name: &str, value: Option<&str>) -> bool {
    let asks_afresh = |order: &str| ["no-cache", "no-store", "max-age=0"].contains(&order.trim());
    match &*name.to_ascii_lowercase() {
        "accept" => value.is_some_and(is_usual_accept),
        "cache-control" | "pragma" => {
            value.is_some_and(|it| it.to_ascii_lowercase().split(',').all(asks_afresh))
        }
        "user-agent" => value.is_some_and(|it| is_own_agent(it.as_bytes())),
        "accept-language" | "cookie" | "origin" | "referer" => false,
        name => name.starts_with("sec-fetch-") || name == "sec-gpc" || ORDINARY.contains(&name),
    }
}

/// The first part of a request's head that may choose the page, and that doesn't lie wholly before the `cut` between
/// two records. A lax server can answer the first record alone. A hidden value is the borrower's choice in any case.
pub(crate) fn cut_off(sent: &Redacted, request: &Request, cut: usize) -> Option<String> {
    let may_choose = |header: &&Header| {
        let value = &sent.bytes[header.value.clone()];
        // Hidden bytes stand as zeros, and the padding that follows them is disclosed.
        let mut later = value[cut.saturating_sub(header.value.start)..].split(|&byte| byte == b';');
        let has_constant = later.any(|it| !it.contains(&0) && it.iter().any(|&byte| byte != b'='));
        let value = str::from_utf8(value).ok().filter(|it| !it.contains('\0'));
        header.is("host") || has_constant && !chooses_no_page(&header.name, value)
    };
    let header = request.headers.iter().filter(|it| it.value.end > cut).find(may_choose);
    header.map(|it| it.name.clone())
}

/// Whether a User-Agent is the one that a prover sends by default.
fn is_own_agent(value: &[u8]) -> bool {
    let is_version = |text: &[u8]| text.iter().all(|byte| byte.is_ascii_digit() || *byte == b'.');
    value.strip_prefix(b"blindnotary/").is_some_and(is_version)
}

/// A cookie's value with `=` only at its end. A proxy that searches the whole header for `mode=` would find it inside.
static ONE_VALUE: LazyLock<Shape> = LazyLock::new(|| {
    let step = |&is_padded: &bool, byte| {
        (Alphabet::COOKIE.contains(byte) && (byte == b'=' || !is_padded)).then_some(byte == b'=')
    };
    Shape::Automaton(Automaton::explore(false, step, |_| true).expect("it has two states"))
});

/// Whether a request's only cookie has the name that a common server gives its login. If so, that name is disclosed,
/// and the value is proved to hold no further cookie. Any other name may tell of the customer, and stays hidden.
pub(crate) fn is_lone_login(headers: &[Header], tape: &mut Tape) -> Result<bool> {
    let [header] = Vec::from_iter(headers.iter().filter(|it| it.is("cookie")))[..] else { return Ok(false) };
    let text = &tape.bytes()[header.value.clone()];
    let name = text.iter().position(|&byte| byte == b'=').and_then(|len| str::from_utf8(&text[..len]).ok());
    let Some(name) = name.filter(|name| is_login_cookie(name)) else { return Ok(false) };
    let value = header.value.start + name.len() + 1..header.value.end;
    let start = header.value.start..value.start;
    let is_alone = tape.has_shape(vec![value], ONE_VALUE.clone())?;
    if is_alone { tape.show(start).map(|_| true) } else { Ok(false) }
}

/// Discloses those headers of a request that tell nothing of the customer.
pub(crate) fn show_harmless_in_request(headers: &[Header], tape: &mut Tape) -> Result<()> {
    for header in headers.iter().filter(|header| header.is("user-agent")) {
        if is_own_agent(&tape.bytes()[header.value.clone()]) {
            tape.show(header.value.clone())?;
        }
    }
    show_listed(headers, HARMLESS_IN_REQUEST, tape)
}

/// Discloses those headers of a response that tell nothing of the customer. A code in one may, and stays hidden if it can.
pub(crate) fn show_harmless_in_response(headers: &[Header], tape: &mut Tape) -> Result<()> {
    show_without_code(headers, HARMLESS_IN_RESPONSE, tape)?;
    for header in headers.iter().filter(|header| is_order_to_cdn(&header.name)) {
        tape.show(header.value.clone())?;
    }
    show_listed(headers, ABOUT_AGE, tape)
}

/// Like [`show_listed`], but for a value that has a code.
pub(crate) fn show_without_code(headers: &[Header], names: &[&str], tape: &mut Tape) -> Result<()> {
    for header in headers.iter().filter(|header| names.iter().any(|name| header.is(name))) {
        if !has_code_in_source(&tape.bytes()[header.value.clone()]) {
            tape.show(header.value.clone())?;
        }
    }
    Ok(())
}

/// Discloses the value of each header that has one of these `names`.
fn show_listed(headers: &[Header], names: &[&str], tape: &mut Tape) -> Result<()> {
    for header in headers.iter().filter(|header| names.iter().any(|name| header.is(name))) {
        tape.show(header.value.clone())?;
    }
    Ok(())
}
