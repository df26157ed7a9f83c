//! Walking to each field of a proof. The prover does it to learn what to disclose, and the
//! verifier to learn what that establishes.

use std::ops::Range;

use blindnotary_page::{Edition, Reader, Value};
use serde::{Deserialize, Serialize};

use crate::{
    Selector, Threshold,
    error::{Error, Kind, Result},
    evidence::Redacted,
    headers::is_lone_login,
    http::{self, Request, Response},
    page::Page,
    selector::Part,
    stored,
    tape::Tape,
};

/// The parts of a page that a proof is about. The verifier walks to each of these.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fields {
    #[serde(deserialize_with = "stored::selectors")]
    pub reveal: Vec<Selector>,
    #[serde(deserialize_with = "stored::selectors")]
    pub at_least: Vec<Threshold>,
    /// The version of the proof's format.
    #[serde(skip)]
    pub edition: Edition,
}

/// A body, and the fields in it that were walked to.
pub struct Body {
    /// Without the chunks' framing, and inflated if it is all disclosed.
    pub text: Redacted,
    pub page: Page,
    pub walk: Walk,
    /// Whether a cache's report leaves open that it held the response, which has no `Age`.
    pub may_be_cached: bool,
}

/// What the walks through a body gave.
#[derive(Default)]
pub struct Walk {
    pub values: Vec<(Selector, Value)>,
    /// The checks that it fails, for which a lender refuses it and an auditor doesn't.
    pub objections: Vec<Error>,
    /// The values that selectors compared with constants, whether or not they are disclosed.
    pub tested: Vec<Range<usize>>,
    /// The values whose hidden bytes decide a selector's test or a bound.
    pub probed: Vec<Range<usize>>,
    /// Where its JSON ends, unless only white space is known to follow.
    pub json_end: Option<usize>,
    /// Whether the page's last `</html>` may be that of a document which it includes.
    pub ends_in_inner_document: bool,
}

/// A further reading of a body, such as a template's.
pub type More<'a> = Option<&'a mut dyn FnMut(&mut Reader) -> Result<()>>;

impl Fields {
    /// Tells whether the request is known to have one cookie, which is a login.
    pub fn walk_request(&self, request: &Request, tape: &mut Tape) -> Result<bool> {
        let all = self.reveal.iter().chain(self.at_least.iter().map(|threshold| &threshold.selector));
        let kinds: Vec<_> = all.filter(|selector| selector.is_in_body()).map(Selector::is_html).collect();
        let problem = "a page is either JSON or HTML, so selectors of both can't be mixed";
        Kind::Selector.unless(kinds.windows(2).all(|pair| pair[0] == pair[1]), problem)?;
        for selector in &self.reveal {
            if let Part::RequestHeader(name) = &selector.part {
                http::value(&request.headers, name, tape)?.ok_or_else(|| unmatched(selector))?;
            }
        }
        Ok(self.edition >= Edition::V4 && is_lone_login(&request.headers, tape)?)
    }

    /// `tape` is the stream in which the response lies.
    pub fn walk_response(&self, response: &Response, tape: &mut Tape) -> Result<Body> {
        self.walk_response_and(response, tape, None)
    }

    /// Like [`Fields::walk_response`], and `more` then reads further fields of the body.
    pub fn walk_response_and(&self, response: &Response, tape: &mut Tape, more: More) -> Result<Body> {
        for selector in &self.reveal {
            match &selector.part {
                Part::Header(name) => drop(response.header(name, tape)?.ok_or_else(|| unmatched(selector))?),
                Part::Body => {
                    response.body.iter().try_for_each(|piece| tape.show(piece.clone()).map(drop))?
                }
                Part::Response => drop(tape.show(response.extent.clone())?),
                _ => {}
            }
        }
        let may_be_cached = self.edition >= Edition::V4 && response.may_be_cached(tape)?;
        let page = Page::of(response);
        let bytes = tape.gather(&response.body);
        let status = |error: Error| match response.head.status {
            200..300 => error,
            status => error.about(format_args!("the server answered with status {status}")),
        };
        if response.body.iter().all(|piece| tape.is_shown(piece.clone())) {
            let sent_len = bytes.len();
            let bytes = blindnotary_page::inflate(bytes, &response.codings)?;
            tape.grow(bytes.len().saturating_sub(sent_len))?;
            let walk = self.walk_body(&page, &mut tape.open_other(&bytes), more).map_err(status)?;
            return Ok(Body { text: Redacted { bytes, hidden: Vec::new() }, page, walk, may_be_cached });
        }
        let (walk, hidden) = tape.joined(&response.body, &bytes, |body| {
            let within = |part: &Part| matches!(part, Part::Field(_) | Part::Bytes(_));
            let unseen = more.is_none()
                && self.at_least.is_empty()
                && !self.reveal.iter().any(|selector| within(&selector.part));
            Kind::Selector.unless(
                response.codings.is_empty() || (unseen && body.is_free(0..body.len())),
                format_args!(
                    "the server compressed the body ({}), and a part of a compressed body can't be proved \
                     without the rest. Reveal the whole body",
                    response.codings.join(", ")
                ),
            )?;
            Ok((self.walk_body(&page, body, more).map_err(status)?, body.hidden()))
        })?;
        Ok(Body { text: Redacted { bytes, hidden }, page, walk, may_be_cached })
    }

    fn walk_body(&self, page: &Page, body: &mut Tape, more: More) -> Result<Walk> {
        // Ranges come first, so that the walks meet the same disclosed bytes on both sides.
        let mut all_ascii = true;
        for selector in &self.reveal {
            if let Part::Bytes(range) = &selector.part {
                let problem = format_args!("{selector}: the body has only {} bytes", body.len());
                Kind::Selector.unless(range.end <= body.len(), problem)?;
                all_ascii &= body.show(range.clone())?.is_ascii();
            }
        }
        if !all_ascii {
            page.establish_encoding(body, self.edition)?;
        }
        let mut reader = page.reader(body, self.edition);
        let mut values = Vec::new();
        for selector in self.reveal.iter().filter(|selector| selector.is_in_body()) {
            values.push((selector.clone(), reader.get(selector).map_err(|error| error.about(selector))?));
        }
        for (index, threshold) in self.at_least.iter().enumerate() {
            reader.threshold(threshold, index).map_err(|error| error.about(&threshold.selector))?;
        }
        more.map_or(Ok(()), |read| read(&mut reader))?;
        reader.finish()?;
        let objections = reader.objections().to_vec();
        let json_end = reader.json_end();
        let ends_in_inner_document = reader.ends_in_inner_document();
        Ok(Walk {
            values,
            objections,
            json_end,
            ends_in_inner_document,
            tested: body.tested(),
            probed: body.probed(),
        })
    }
}

pub fn unmatched(selector: &Selector) -> Error {
    Kind::Selector.error(format!("{selector}: there is no such header"))
}
