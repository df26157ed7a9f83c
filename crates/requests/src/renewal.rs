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
    let mut value = match page.as_ref().zip(response) {
        Some((page, response)) => token_in(page, response)?,
        None => new_uuid().into(),
    };
    let mut places = request.holes().filter(|it| it.0 == hole);
    if places.all(|it| matches!(it.1, Place::Form(_) | Place::Query(_))) {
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

/// What follows the first `after` in the `response`, as far as a token's characters go.
fn token_in(page: &TokenPage, response: &Plaintext) -> Result<Zeroizing<String>, Error> {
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
    let rest = text.split_once(&page.after).map_or("", |it| it.1);
    let token = rest.split(|it: char| !it.is_ascii_alphanumeric() && !"+/=_-.%:~".contains(it)).next();
    token.filter(|it| it.len() >= SHORTEST_TOKEN).map(|it| it.to_owned().into()).ok_or_else(|| {
        let problem = format!(
            "{url} has no token of {SHORTEST_TOKEN} characters or more after {:?}, so no POST was sent",
            page.after
        );
        Error::new("response", Party::Server, problem)
    })
}
