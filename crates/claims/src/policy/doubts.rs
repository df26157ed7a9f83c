//! What keeps a genuine proof of the expected pages from being valid.
//!
//! These checks only look at what the readers have established, so none changes a relation or stops a stored proof
//! from opening.

use blindnotary_template::{MaxAge, Pins, Request, Template};
use serde::de::IgnoredAny;

use super::{Form, Policy};
use crate::{
    Piece, Verified, View,
    completeness::MAY_GO_ON,
    error::{Change, Result},
    http::{is_understood, may_be_kept_for_ever},
};

/// One reason why a genuine proof isn't valid.
pub struct Doubt {
    /// Names it for programs.
    pub reason: &'static str,
    pub problem: String,
    /// With the reason `changed`, each of the proof's changes.
    pub changes: Vec<Change>,
}

impl Doubt {
    pub fn new(reason: &'static str, problem: impl Into<String>) -> Self {
        Self { reason, problem: problem.into(), changes: Vec::new() }
    }

    /// The doubt about every proof of a template that leaves part of a page unread.
    pub(super) fn if_open(template: &Template) -> Option<Self> {
        template.unread().map(|problem| Self::new("open_template", problem))
    }

    /// The doubt about a request whose first record lacks a header that may choose the page.
    pub(super) fn if_cut(view: &View) -> Option<Self> {
        let problem = format!(
            "the request is so long that its {} came in a second record, and a server may have answered the first alone. \
             Shorten it, or put its longest header last",
            view.cut_off.as_ref()?
        );
        Some(Self::new("request", problem))
    }

    /// The sentence for a report of a proof that was accepted all the same.
    pub fn caution(&self) -> String {
        format!("Don't lend on this proof alone: {}.", crate::escape(&self.problem))
    }
}

impl Policy {
    /// Every doubt about a proof that meets this policy otherwise.
    pub(super) fn doubts(&self, proof: &Verified) -> Result<Vec<Doubt>> {
        match &self.form {
            Form::Template(template) if template.shape().is_some() => self.doubts_of_shape(template, proof),
            Form::Template(template) => Ok(Vec::from_iter(Doubt::if_open(template))),
            Form::Url(_) if !self.at_least.is_empty() || proof.has_bounds() => {
                let problem = "a bound needs a template, since nothing else says which currency and which sign the page \
                               must have";
                Ok(vec![Doubt::new("bound", problem)])
            }
            Form::Url(page) => {
                let key_pin = self.certificate.check_key_pin(&proof.server(), names(proof)?);
                let mut doubts = of_whole_page(self, proof, key_pin)?;
                doubts.extend(self.unknown_reports(proof, &page.allow_headers).map(|problem| {
                    Doubt::new(
                        "age",
                        format!("{problem}. Name each header that is no cache's with --allow-header"),
                    )
                }));
                Ok(doubts)
            }
            Form::Inspect { .. } => Ok(Vec::new()),
        }
    }

    /// Whether the page may be longer than its Content-Length, for all that the lender and the template say.
    #[doc(hidden)]
    pub fn may_go_on(&self, view: &View) -> bool {
        let is_stated =
            matches!(&self.form, Form::Template(it) if it.request(view.fetch.request).length_counts_bytes());
        view.may_go_on && !is_stated && !self.length_counts_bytes
    }

    /// Says which headers, besides the `allowed` ones, may be a cache's report that the page is too old.
    #[doc(hidden)]
    pub fn unknown_reports(&self, view: &View, allowed: &[String]) -> Option<String> {
        let headers = view.response_headers().iter().map(|header| match &header.value[..] {
            [Piece::Text(value)] => (header.name.as_str(), value.as_str()),
            _ => (header.name.as_str(), ""),
        });
        let is_known =
            |name: &str| is_understood(name) || allowed.iter().any(|it| it.eq_ignore_ascii_case(name));
        let unknown = Vec::from_iter(headers.clone().map(|(name, _)| name).filter(|name| !is_known(name)));
        let matters = matches!(self.max_age, MaxAge::Limit(_)) && !unknown.is_empty();
        (matters && may_be_kept_for_ever(view.method(), headers)).then(|| {
            format!(
                "the response sets no limit on caching, and {} may say that a cache held it",
                unknown.join(" or ")
            )
        })
    }

    /// The flag that accepts a proof in spite of `doubt`, if there is one, and whether it is set.
    pub(super) fn excuse(&self, doubt: &Doubt) -> Option<(&'static str, bool)> {
        let is_strict = matches!(&self.form, Form::Template(template) if template.is_strict());
        // Whoever accepts version 1 has accepted a template that says nothing of the rest of the page.
        let allows_open = self.allow_open_template || (self.allow_v1_template && !is_strict);
        match doubt.reason {
            "open_template" => Some(("--allow-open-template", allows_open)),
            "v2_template" => Some(("--allow-v2-template", self.allow_v2_template)),
            "v1_template" | "part" | "bound" => Some(("--allow-v1-template", self.allow_v1_template)),
            _ => None,
        }
    }
}

fn names(view: &View) -> Result<&[String]> {
    Ok(&view.checked_peer()?.names)
}

/// The lender's own pin of a key does as well as the template's.
pub fn check_key_pin(
    request: &Request,
    view: &View,
    lenders: &Pins,
) -> Result<std::result::Result<(), String>> {
    let names = names(view)?;
    Ok(request.check_key_pin(names).or_else(|_| lenders.check_key_pin(request.host(), names)))
}

/// Where nothing says what a page must look like, the lender must see all of it.
pub fn of_whole_page(
    policy: &Policy,
    view: &View,
    key_pin: std::result::Result<(), String>,
) -> Result<Vec<Doubt>> {
    let mut doubts = Vec::new();
    let mut languages =
        view.response_headers().iter().filter(|it| it.name.eq_ignore_ascii_case("content-language"));
    let hides_language = languages.any(|it| it.value.iter().any(|piece| matches!(piece, Piece::Hidden(_))));
    if view.body().is_none() || view.has_content_range() || hides_language {
        let problem = "it shows only a part of the page, and the rest may hold a sign, a currency or an error. Ask for \
                       the whole body, or for a proof under a template";
        doubts.push(Doubt::new("part", problem));
    } else if !shows_end(view) {
        let problem = "nothing shows that the body is whole: it is no complete JSON, no HTML that ends with </html>, and \
                       no other file with a Content-Length";
        doubts.push(Doubt::new("end", problem));
    } else if policy.may_go_on(view) {
        doubts.push(Doubt::new("end", format!("{MAY_GO_ON}. Without a template, add --length-counts-bytes")));
    } else if shows_text_after_json(view) {
        doubts.push(Doubt::new("end", "other text follows the page's JSON, and may be an error"));
    }
    doubts.extend(key_pin.err().map(|problem| Doubt::new("certificate", problem)));
    Ok(doubts)
}

/// Whether the body is disclosed, and its own text or its length shows that it is whole.
pub fn shows_end(view: &View) -> bool {
    let page = &view.body.page;
    view.body().is_some_and(|body| {
        page.shows_own_end(body) || (page.has_exact_length() && (body.is_empty() || !page.is_html()))
    })
}

/// Whether a disclosed body that calls itself JSON has more than white space after its first value.
fn shows_text_after_json(view: &View) -> bool {
    let body = view.body().filter(|_| view.body.page.is_json()).unwrap_or_default();
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let mut values = serde_json::Deserializer::from_slice(body).into_iter::<IgnoredAny>();
    values.next().is_some_and(|first| first.is_ok()) && values.next().is_some()
}
