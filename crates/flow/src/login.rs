//! Which values a login gives a template, and whether the bank accepts it, without spending a session to find out.

use base64::{Engine, prelude::BASE64_STANDARD};
use blindnotary_client::{
    ALLOW_BODIES, ALLOW_READS, ALLOW_RENEWALS, ALLOW_REPEATS, Choices, check_sending, login_parts, may_act,
    request_names,
};
use blindnotary_template::{
    Observed, Template, Values,
    shape::{self, Fault, Peek, Unmet},
};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::{
    BankResponse,
    ask::Accepted,
    bank::{Sighting, cookie_queries},
};

/// A request that the bank's own page made, or that a host is to make.
#[derive(Zeroize, Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct SeenRequest {
    /// Its method. With an empty one, it gives only its headers.
    pub method: String,
    /// Its whole address.
    pub url: String,
    /// The name and the value of each header.
    pub headers: Vec<(String, String)>,
    /// Its body.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "typescript", ts(optional))]
    pub body: Option<String>,
}

/// What these requests give a template's holes, and for each of the template's requests the positions of those that
/// are it. A later value takes the place of an earlier one.
pub fn take_values<'a>(
    template: &Template,
    requests: impl IntoIterator<Item = &'a SeenRequest>,
) -> (Values, Vec<Vec<usize>>) {
    let mut values = Values::default();
    let mut matches = vec![Vec::new(); template.requests().len()];
    for (at, SeenRequest { method, url, headers, body }) in requests.into_iter().enumerate() {
        let body = body.as_deref().unwrap_or_default().as_bytes();
        let observed = Observed { method, url, headers, body };
        template.take_login(&observed, &mut values);
        values.saw(&observed);
        for (index, matches) in matches.iter_mut().enumerate() {
            matches.extend(template.take(index, &observed, &mut values).then_some(at));
        }
    }
    (values, matches)
}

/// The template's request at `index` as it would be sent, if it has all its values.
pub fn as_fetch(template: &Template, index: usize, values: &Values) -> Option<SeenRequest> {
    let bytes = template.fill(index, values).ok()?;
    let mut headers = [httparse::EMPTY_HEADER; 128];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(head_len) = head.parse(&bytes).ok()? else { return None };
    let pairs = head.headers.iter().map(|header| (header.name, String::from_utf8_lossy(header.value)));
    let host = pairs.clone().find(|(name, _)| name.eq_ignore_ascii_case("host"))?.1;
    Some(SeenRequest {
        method: head.method?.to_owned(),
        url: format!("https://{host}{}", head.path?),
        headers: pairs.map(|(name, value)| (name.to_owned(), value.into())).collect(),
        body: (head_len < bytes.len()).then(|| String::from_utf8_lossy(&bytes[head_len..]).into()),
    })
}

/// Whether a response has every field that the template's request at `index` requires of it. A login page hasn't. The
/// fields needn't pass their tests. `body` is without framing or compression, whatever the headers say.
pub fn has_fields(template: &Template, index: usize, headers: &[(String, String)], body: &[u8]) -> bool {
    let request = template.request(index);
    let Some(shape) = template.shape() else { return false };
    let head = head_of(request.status(), headers, body.len());
    // Edits can make a login form fit an outline, but can't give it a row.
    let has_all = |peek: &Peek| {
        shape.fields().all(|it| !it.requests.contains(&index) || peek.fields.contains_key(&it.name))
    };
    let is_html = request.page_type().is_some_and(|it| it.to_ascii_lowercase().contains("html"));
    match shape.without_tests().peek(index, &shape::Page { head: head.as_bytes(), body, cursor: b"" }) {
        Ok(peek) => peek.new_names.iter().all(|it| it.edit().is_none()) || has_all(&peek),
        Err(Unmet::At { fault: Fault::NoRow, .. }) => !is_html,
        Err(unmet) => {
            matches!(unmet, Unmet::NewNames(_) | Unmet::At { fault: Fault::Test | Fault::Total, .. })
        }
    }
}

/// The head with which a session would have got a plain body of this length.
fn head_of(status: u16, headers: &[(String, String)], length: usize) -> Zeroizing<String> {
    let framing = ["content-encoding", "content-length", "transfer-encoding"];
    let others = headers.iter().filter(|(name, _)| !framing.iter().any(|it| name.eq_ignore_ascii_case(it)));
    let lines = String::from_iter(others.map(|(name, value)| format!("{name}: {value}\r\n")));
    format!("HTTP/1.1 {status} OK\r\n{lines}Content-Length: {length}\r\n\r\n").into()
}

/// What the prover may do. It gets only a login without a [hindrance](Login::hindrance), and only once the borrower has
/// agreed to each address and body on the first screen, and to each request that may act on the second.
pub(crate) fn approved_choices(template: &Template) -> Choices {
    let mut choices = choices();
    choices.allow.extend(request_names(template));
    choices
}

/// Only templates that the marketplace has signed are run, and it vouches for `repeatable`. No request is allowed by
/// name, so one that may act must be the bank's page's own. The review lists all that needs consent, and nothing is
/// shared until the borrower presses Share.
fn choices() -> Choices {
    Choices {
        allow: [ALLOW_READS, ALLOW_BODIES, ALLOW_REPEATS, ALLOW_RENEWALS].map(str::to_owned).into(),
        will_review: true,
        ..Choices::default()
    }
}

/// The values by which one login is told from another.
pub(crate) type Identity = Zeroizing<Vec<String>>;

/// All that the host knows of the login at one moment.
#[derive(Clone)]
pub(crate) struct Login {
    pub values: Values,
    pub identity: Identity,
    /// Why nothing may be sent yet.
    pub hindrance: Option<String>,
    /// Whether the bank has given its own script or form what the template asks for. A link's 200 may be a login page.
    pub is_served: bool,
    /// Whether the bank has yet to answer its own script's request for that.
    pub is_under_way: bool,
    /// The indexes of the template's requests that the bank's page hasn't made.
    pub unmade: Vec<usize>,
}

impl Login {
    /// `cookies` has the Cookie header that the host holds now for each of the template's requests.
    pub fn new(accepted: &Accepted, sightings: &[Sighting], cookies: &[String]) -> Self {
        let template = &accepted.template;
        let jars = cookie_queries(accepted).into_iter().zip(cookies).map(|(query, header)| SeenRequest {
            method: String::new(),
            url: query.url,
            headers: vec![("Cookie".to_owned(), header.clone())],
            body: None,
        });
        let jars = Zeroizing::new(Vec::from_iter(jars));
        let (mut values, matches) =
            take_values(template, sightings.iter().map(|it| &*it.seen).chain(jars.iter()));
        // A borrower can't choose between two cookies of one name, but sees whose page the first gives before sharing it.
        if accepted.only_gets() {
            values.choose_first_cookies();
        }
        let hindrance = match &template.missing(&values)[..] {
            [] => check_sending(template, &values, &choices()).err().map(|error| error.to_string()),
            missing => Some(format!("the bank's page has given no value for {}", missing.join(", "))),
        };
        let has_script_got = |index: usize, status| {
            let mut own = matches[index].iter().filter_map(|&at| sightings.get(at));
            own.any(|it| (it.by_script || it.seen.method != "GET") && it.status == status)
        };
        let requests = || template.requests().iter().enumerate();
        let identity =
            login_parts(template, &values).into_iter().filter_map(|it| it.value.map(str::to_owned));
        Self {
            identity: Vec::from_iter(identity).into(),
            hindrance,
            is_served: requests().any(|(index, request)| has_script_got(index, Some(request.status()))),
            is_under_way: requests().any(|(index, _)| has_script_got(index, None)),
            unmade: (0..matches.len()).filter(|&index| matches[index].is_empty()).collect(),
            values,
        }
    }

    /// Whether each request has all its values, so that the sessions needn't wait for each other.
    pub fn fills_all(&self, template: &Template) -> bool {
        (0..template.requests().len()).all(|index| template.fill(index, &self.values).is_ok())
    }

    /// The value of each hole.
    pub fn holes(&self, template: &Template) -> Zeroizing<Vec<Option<String>>> {
        Vec::from_iter(template.holes().iter().map(|hole| self.values.get(&hole.name).map(str::to_owned)))
            .into()
    }

    /// The first of the template's requests that the host can safely make in the ordinary way, and its index. Only
    /// the author vouches that a POST is harmless, so none is sent but for the proof itself.
    pub fn rehearsal(&self, template: &Template) -> Option<(usize, SeenRequest)> {
        let requests = template.requests().iter().enumerate();
        let mut safe = requests
            .filter(|(_, request)| !may_act(request) && request.repeatable() && self.hindrance.is_none());
        safe.find_map(|(index, _)| Some((index, as_fetch(template, index, &self.values)?)))
    }
}

/// How the bank answers the borrower's own device.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rehearsed {
    Accepted,
    Refused,
    Unavailable,
    /// With the expected status and without the fields, as a login form or a notice of maintenance does.
    OtherPage,
}

impl Rehearsed {
    pub fn of(template: &Template, index: usize, response: Option<BankResponse>) -> Self {
        let Some(BankResponse { status, headers, body }) = response else { return Self::Unavailable };
        let body = Zeroizing::new(BASE64_STANDARD.decode(Zeroizing::new(body)).unwrap_or_default());
        match status {
            429 | 500.. => Self::Unavailable,
            _ if status != template.request(index).status() => Self::Refused,
            _ if has_fields(template, index, &headers, &body) => Self::Accepted,
            _ => Self::OtherPage,
        }
    }
}
