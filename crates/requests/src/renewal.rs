//! Giving a POST new values for those that the bank's page has used up: a random id, or the next CSRF token.
//!
//! Both defeat the bank's guard against replays, so call this only once [`check_sending`] has passed.
//!
//! [`check_sending`]: crate::sending::check_sending

use blindnotary_decisions::{Error, Party};
use blindnotary_http::{Response, tape::Tape};
use blindnotary_proof::{
    Template, Values,
    template::{Place, Renewal, Request, TokenPage},
};
use blindnotary_tls::Plaintext;
use blindnotary_transport::answer::ResponseSummary;
use percent_encoding::percent_decode_str;
use zeroize::Zeroizing;

/// The fewest bytes of a token. The lender sees its length, which for a shorter text could tell of an amount.
const SHORTEST_TOKEN: usize = 16;
/// The form of a UUID of version 4. `y` is one of `89ab`.
const UUID: &str = "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx";

/// Gives a hole of `request` its new value. If the `renewal` has a page, the caller has fetched that `response`.
pub fn renew(
    (template, request): (&Template, &Request),
    (Renewal { hole, page }, response): (&Renewal, Option<&Plaintext>),
    values: &mut Values,
) -> Result<(), Error> {
    let places = || request.holes().filter(|it| it.0 == hole).map(|it| it.1);
    let is_in_url = |place: &Place| matches!(place, Place::Form(_) | Place::Query(_));
    let takes_percents = places().any(|place| is_in_url(place) || matches!(place, Place::Cookie(_)));
    let mut value = match page.as_ref().zip(response) {
        Some((page, response)) => token_in(page, response, takes_percents)?,
        None => new_uuid().into(),
    };
    if places().all(is_in_url) {
        value = value.replace('+', "%2B").replace('/', "%2F").replace('=', "%3D").into();
    }
    template.hole(hole).check(value.as_bytes()).map_err(Error::usage)?;
    values.set(hole, &value);
    Ok(())
}

/// Whether `value` has the form of a UUID, of any version.
pub fn is_uuid(value: &str) -> bool {
    let fits = |(own, form): (u8, u8)| if form == b'-' { own == form } else { own.is_ascii_hexdigit() };
    value.len() == UUID.len() && value.bytes().zip(UUID.bytes()).all(fits)
}

fn new_uuid() -> String {
    let digit = |(form, random): (char, u8)| match form {
        'x' => format!("{:x}", random & 15),
        'y' => format!("{:x}", random & 3 | 8),
        _ => form.to_string(),
    };
    UUID.chars().zip(blindnotary_crypto::random::<{ UUID.len() }>()).map(digit).collect()
}

/// What follows the first `after` in the `response`, as the bank's own script would read it. A token from a cookie or an
/// address is percent-decoded, unless it goes to a place that `takes_percents`.
fn token_in(
    page: &TokenPage,
    response: &Plaintext,
    takes_percents: bool,
) -> Result<Zeroizing<String>, Error> {
    let url = page.request.url();
    if let Some(refusal) = ResponseSummary::of(response, "GET").and_then(ResponseSummary::refusal) {
        return Err(
            refusal.noting(format_args!("that was its answer for the token in {url}, so no POST was sent"))
        );
    }
    let body = Response::walk(&mut Tape::open(&response.data), "GET", true)?.body;
    let head = 0..body.first().map_or(response.data.len(), |it| it.start);
    let pieces = Vec::from_iter([head].into_iter().chain(body).map(|it| &response.data[it]));
    let bytes = Zeroizing::new(pieces.concat());
    let text = Zeroizing::new(String::from_utf8_lossy(&bytes).into_owned());
    let (before, rest) = text.split_once(&page.after).unwrap_or_default();
    let lacks = |what: String| {
        Error::new("response", Party::Server, format!("{url} has {what}, so no POST was sent"))
    };
    let unreadable = || lacks(format!("a token with an unknown escape after {:?}", page.after));
    let is_in_head = !before.contains("\r\n\r\n") && !page.after.contains("\r\n\r\n");
    let mut token = if is_in_head {
        Zeroizing::new(plain_start(rest).to_owned())
    } else {
        unescaped_start(rest).ok_or_else(unreadable)?
    };
    if page.after.ends_with('=') && !takes_percents {
        token = percent_decode_str(&token).decode_utf8().map_err(|_| unreadable())?.into_owned().into();
    }
    if token.len() < SHORTEST_TOKEN {
        return Err(lacks(format!("no token of {SHORTEST_TOKEN} characters or more after {:?}", page.after)));
    }
    Ok(token)
}

fn is_of_token(character: char) -> bool {
    character.is_ascii_alphanumeric() || "+/=_-.%:~".contains(character)
}

/// The start of `text`, as far as a token's characters go.
fn plain_start(text: &str) -> &str {
    text.split(|it| !is_of_token(it)).next().unwrap_or_default()
}

/// Like [`plain_start`], but reads on through the escapes of HTML, JSON and JavaScript. There is no result if it ends at
/// an escape that can't be read.
fn unescaped_start(mut text: &str) -> Option<Zeroizing<String>> {
    let mut token = Zeroizing::new(String::new());
    loop {
        let plain = plain_start(text);
        token.push_str(plain);
        text = &text[plain.len()..];
        let by_code =
            |end: usize| Some((char::from_u32(u32::from_str_radix(text.get(2..end)?, 16).ok()?)?, end));
        let (character, len) = match text.as_bytes() {
            [b'\\', b'u', ..] => by_code(6)?,
            [b'\\', b'x', ..] => by_code(4)?,
            [b'\\', b'n' | b'r' | b't', ..] => return Some(token),
            [b'\\', other @ (b'/' | b'-' | b'"' | b'\''), ..] => (char::from(*other), 2),
            [b'\\', ..] => return None,
            [b'&', name @ ..] => {
                let len = name.iter().take_while(|it| it.is_ascii_alphanumeric() || **it == b'#').count();
                // Otherwise it parts the values of an address.
                if name.get(len) != Some(&b';') {
                    return Some(token);
                }
                let reference = &text[..len + 2];
                (
                    Some(blindnotary_text::unescape(reference))
                        .filter(|it| it != reference)?
                        .chars()
                        .next()?,
                    len + 2,
                )
            }
            _ => return Some(token),
        };
        if !is_of_token(character) {
            return Some(token);
        }
        token.push(character);
        text = &text[len..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_is_read_through_its_escapes_and_ends_where_its_string_does() {
        for (spelled, token) in [
            (r#"ab+c/d=" x"#, Some("ab+c/d=")),
            (r#"ab\u002Bc\/d\x3d","#, Some("ab+c/d=")),
            (r#"ab&#43;c&#x2F;d&equals;">"#, Some("ab+c/d=")),
            (r#"abcd\"}"#, Some("abcd")),
            ("abcd&quot;}", Some("abcd")),
            ("abcd&amp;next=1", Some("abcd")),
            ("abcd&next=1", Some("abcd")),
            (r#"ab\\\/cd"#, None),
            (r#"ab\u00"#, None),
            ("ab&nonsense;cd", None),
        ] {
            assert_eq!(unescaped_start(spelled).as_deref().map(String::as_str), token, "{spelled}");
        }
    }
}
