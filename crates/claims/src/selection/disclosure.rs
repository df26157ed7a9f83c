//! The borrower's choice of what a proof shows, and the defaults for all that it leaves unsaid.

use std::{ops::Range, str::FromStr};

use percent_encoding::percent_decode;
use serde::Deserialize;

use crate::{
    MAX_SELECTORS, Redirected, Selector, Threshold,
    consent::{Given, SentValues},
    error::{Error, Kind, Result},
    headers::{show_harmless_in_request, show_harmless_in_response, show_without_code},
    http::{Pipeline, Request, Response},
    selection::Fields,
    tape::Tape,
};

/// What a proof shows. The borrower must choose at least one part or threshold.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Disclosure {
    /// The parts to show.
    pub reveal: Vec<Selector>,
    /// Numbers to prove large enough without showing them.
    pub at_least: Vec<Threshold>,
    /// The names of values to show in the query. A part without `=` goes by its own text.
    pub reveal_query: Vec<String>,
    /// Whether to show the request's body.
    pub reveal_request_body: bool,
    /// The names of the cookies, headers and other values of the request that are no secrets, and so may be shown.
    pub show_credentials: Vec<String>,
    /// See [`Choices::agree`](crate::Choices::agree).
    pub agree: Vec<String>,
    /// See [`Choices::will_review`](crate::Choices::will_review).
    pub will_review: bool,
    /// The requests that redirected to this one, in order. See [`Disclosure::after_redirect`].
    pub earlier: Vec<Redirected>,
}

/// A [`Disclosure`] as the command's flags and other languages spell it. In JSON the names are in camel case.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields, default)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
pub struct DiscloseOptions {
    /// Selectors.
    pub reveal: Vec<String>,
    /// Each is `SELECTOR=AMOUNT`.
    pub at_least: Vec<String>,
    /// How the page spells 1234.56, for `at_least`.
    pub amount: Option<String>,
    /// See [`Disclosure::reveal_query`].
    pub reveal_query: Vec<String>,
    /// Names that must not be in `reveal_query`. Every other value is hidden anyway.
    pub hide_query: Vec<String>,
    /// See [`Disclosure::reveal_request_body`].
    pub reveal_request_body: bool,
    /// See [`Disclosure::show_credentials`].
    pub show_credentials: Vec<String>,
    /// See [`Disclosure::agree`].
    pub agree: Vec<String>,
    /// See [`Disclosure::will_review`].
    pub will_review: bool,
}

impl DiscloseOptions {
    /// The disclosure that these options spell. Every error is of [`Kind::Usage`].
    pub fn disclosure(&self) -> Result<Disclosure> {
        if let Some(name) = self.hide_query.iter().find(|name| self.reveal_query.contains(name)) {
            return Err(Kind::Usage.error(format!("{name} in the query can't be both hidden and shown")));
        }
        let disclosure = Disclosure {
            reveal: parse_each(&self.reveal)?,
            at_least: thresholds(&self.at_least, self.amount.as_deref())?,
            reveal_query: self.reveal_query.clone(),
            reveal_request_body: self.reveal_request_body,
            show_credentials: self.show_credentials.clone(),
            agree: self.agree.clone(),
            will_review: self.will_review,
            earlier: Vec::new(),
        };
        disclosure.fields().map_err(|error| Kind::Usage.error(error))?;
        Ok(disclosure)
    }
}

/// The thresholds that `--at-least` and `--amount` spell.
pub(crate) fn thresholds(texts: &[String], example: Option<&str>) -> Result<Vec<Threshold>> {
    Kind::Usage.unless(example.is_none() || !texts.is_empty(), "--amount goes with --at-least")?;
    let spelled = |threshold: Threshold| {
        threshold.bounds().check_typed()?;
        threshold.spelled_like(example)
    };
    let thresholds: Result<_> = parse_each(texts)?.into_iter().map(spelled).collect();
    thresholds.map_err(|error| Kind::Usage.error(error))
}

pub(crate) fn parse_each<T: FromStr<Err = Error>>(texts: &[String]) -> Result<Vec<T>> {
    texts.iter().map(|text| text.parse().map_err(|error| Kind::Usage.error(error).about(text))).collect()
}

impl Disclosure {
    /// Shows the whole body, and no more of the rest than a lender needs.
    pub fn body() -> Self {
        Self { reveal: Vec::from_iter("body".parse()), ..Self::default() }
    }

    /// Fails if no proof could be made about this request, whatever the response.
    pub fn check_request(&self, request: &[u8]) -> Result<()> {
        self.hidden_in(request).map(drop)
    }

    /// Fails if the body of this request is to be shown and has a secret. That is known before anything is sent.
    pub fn check_shown_body(&self, request: &[u8]) -> Result<()> {
        let mut secrets = SentValues::default();
        self.plan_request(request, self.reveal_request_body.then_some(&mut secrets))?;
        let body = &request[Request::walk(&mut Tape::open(request))?.body];
        let texts = Vec::from_iter(self.reveal_request_body.then(|| body.to_vec()));
        secrets.check_texts(texts, &self.show_credentials)
    }

    /// The runs of `request` that a proof would hide.
    pub fn hidden_in(&self, request: &[u8]) -> Result<Vec<Range<usize>>> {
        Ok(self.plan_request(request, None)?.1)
    }

    /// Fails if `reveal_query` names a value that this request's query lacks. Where a redirect may
    /// lead to another query, that is no mistake.
    pub fn check_query_names(&self, request: &[u8]) -> Result<()> {
        let query = Request::walk(&mut Tape::open(request))?.query;
        self.reveal_query.iter().try_for_each(|name| {
            let found = query.iter().any(|part| is_called(part, request, name));
            Kind::Selector.unless(found, format_args!("the query has no value called {name}"))
        })
    }

    /// The disclosure for the request that a redirect leads to. It also keeps back the credentials of
    /// the `request` that was redirected, and the cookies that the redirect set.
    pub fn after_redirect(&self, request: &[u8], set_cookies: &[Vec<u8>]) -> Result<Self> {
        let mut next = self.clone();
        self.check_request(request)?;
        next.earlier.push(Redirected { request: request.to_vec(), set_cookies: set_cookies.to_vec() });
        Ok(next)
    }

    pub(crate) fn given(&self) -> Given<'_> {
        Given { no_secrets: &self.show_credentials, agree: &self.agree, will_review: self.will_review }
    }

    /// The values of the requests that redirected to this one, and the cookies that those redirects set.
    pub(crate) fn earlier_secrets(&self) -> Result<SentValues> {
        let mut secrets = SentValues::default();
        // A part that is to be shown of the last request may be missing in an earlier one.
        let hiding = Self {
            reveal_query: self.reveal_query.clone(),
            reveal_request_body: self.reveal_request_body,
            ..Self::body()
        };
        for earlier in &self.earlier {
            if !earlier.request.is_empty() {
                hiding.plan_request(&earlier.request, Some(&mut secrets))?;
            }
            earlier.set_cookies.iter().for_each(|value| secrets.add_cookie(value));
        }
        Ok(secrets)
    }

    #[doc(hidden)]
    pub fn fields(&self) -> Result<Fields> {
        let problem = format_args!("a proof has at most {MAX_SELECTORS} selectors and as many thresholds");
        Kind::TooLarge.unless(self.reveal.len().max(self.at_least.len()) <= MAX_SELECTORS, problem)?;
        Kind::Usage.unless(
            !(self.reveal.is_empty() && self.at_least.is_empty()),
            "choose what the lender sees: --reveal SELECTOR for a field, --at-least SELECTOR=AMOUNT for a \
             bound, or --reveal body for the whole page",
        )?;
        Ok(Fields { reveal: self.reveal.clone(), at_least: self.at_least.clone(), ..Fields::default() })
    }

    /// What the request asks of the server, and what stays hidden of it. Its values join any `secrets`.
    pub(crate) fn plan_request(
        &self,
        text: &[u8],
        secrets: Option<&mut SentValues>,
    ) -> Result<(Pipeline, Vec<Range<usize>>)> {
        let mut tape = Tape::planning(text);
        let request = Request::walk(&mut tape)?;
        self.fields()?.walk_request(&request, &mut tape)?;
        show_harmless_in_request(&request.headers, &mut tape)?;
        if self.reveal_request_body {
            tape.show(request.body.clone())?;
        }
        for part in &request.query {
            if self.reveal_query.iter().any(|name| is_called(part, text, name)) {
                tape.show(part.1.clone())?;
            }
        }
        if let Some(secrets) = secrets {
            secrets.add_request(&request, &tape);
        }
        Ok((request.pipeline(), tape.hidden()))
    }
}

/// Whether a part of the query in `request` goes by `name`, as it is spelled or decoded.
fn is_called((spelled, value): &(String, Range<usize>), request: &[u8], name: &str) -> bool {
    let spelled = if spelled.is_empty() { &request[value.clone()] } else { spelled.as_bytes() };
    let spaced: Vec<u8> = spelled.iter().map(|&byte| if byte == b'+' { b' ' } else { byte }).collect();
    spelled == name.as_bytes() || percent_decode(&spaced).eq(name.bytes())
}

/// Discloses those headers of a walked response that tell nothing of the customer.
pub fn show_harmless(response: &Response, tape: &mut Tape) -> Result<()> {
    for head in response.interim.iter().chain([&response.head]) {
        show_harmless_in_response(&head.headers, tape)?;
    }
    // An ETag may be a hash of the body, against which a lender could test guesses.
    if response.body.iter().all(|piece| tape.is_shown(piece.clone())) {
        show_without_code(&response.head.headers, &["etag"], tape)?;
    }
    Ok(())
}
