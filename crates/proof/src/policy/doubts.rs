//! What keeps a genuine proof of the expected pages from being valid.
//!
//! These checks only look at what the readers have established, so none changes a relation or stops a stored proof
//! from opening.

use blindnotary_template::{MaxAge, Pins, Request, Template};
use serde::de::IgnoredAny;

use super::{Form, Policy, placeholders};
use crate::{
    Piece, Verified, View,
    completeness::MAY_GO_ON,
    error::Result,
    findings::Findings,
    http::{is_understood, may_be_kept_for_ever},
    selector::Part,
};

/// The hidden bytes that may follow a page's JSON: room for a line break.
const MAX_TAIL: usize = 2;

/// One reason why a genuine proof isn't valid.
pub(crate) struct Doubt {
    /// Names it for programs.
    pub reason: &'static str,
    pub problem: String,
}

impl Doubt {
    pub(super) fn new(reason: &'static str, problem: impl Into<String>) -> Self {
        Self { reason, problem: problem.into() }
    }

    /// The sentence for a report of a proof that was accepted all the same.
    pub fn caution(&self) -> String {
        format!("Don't lend on this proof alone: {}.", crate::escape(&self.problem))
    }
}

impl Policy {
    /// Every doubt about a proof that meets this policy otherwise.
    pub(super) fn doubts(&self, proof: &Verified) -> Result<Vec<Doubt>> {
        match (&self.form, &proof.findings) {
            (Form::Template(template), _) if template.shape().is_some() => {
                self.doubts_of_shape(template, proof)
            }
            (Form::Template(template), Some(findings)) if template.is_strict() => {
                of_version_2(template, findings, proof.views(), self)
            }
            (Form::Template(_), Some(findings)) => of_version_1(findings, proof.views(), self),
            (Form::Url(_), _) if !self.at_least.is_empty() || proof.has_bounds() => {
                let problem = "a bound needs a template, since nothing else says which currency and which sign the page \
                               must have";
                Ok(vec![Doubt::new("bound", problem)])
            }
            (Form::Url(page), _) => {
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
            _ => Ok(Vec::new()),
        }
    }

    /// Whether the page may be longer than its Content-Length, for all that the lender and the template say.
    pub(super) fn may_go_on(&self, view: &View) -> bool {
        let is_stated =
            matches!(&self.form, Form::Template(it) if it.request(view.fetch.request).length_counts_bytes());
        view.may_go_on && !is_stated && !self.length_counts_bytes
    }

    /// Says which headers, besides the `allowed` ones, may be a cache's report that the page is too old.
    fn unknown_reports(&self, view: &View, allowed: &[String]) -> Option<String> {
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
        match &self.form {
            Form::Template(template) if template.is_strict() => {
                (doubt.reason == "v2_template").then_some(("--allow-v2-template", self.allow_v2_template))
            }
            _ => Some(("--allow-v1-template", self.allow_v1_template)),
        }
    }
}

fn names(view: &View) -> Result<&[String]> {
    Ok(&view.checked_peer()?.names)
}

/// The lender's own pin of a key does as well as the template's.
pub(super) fn check_key_pin(
    request: &Request,
    view: &View,
    lenders: &Pins,
) -> Result<std::result::Result<(), String>> {
    let names = names(view)?;
    Ok(request.check_key_pin(names).or_else(|_| lenders.check_key_pin(request.host(), names)))
}

/// Where nothing says what a page must look like, the lender must see all of it.
fn of_whole_page(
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
                       the whole body, or for a proof under a template of version 3";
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
fn shows_end(view: &View) -> bool {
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

fn of_version_1(findings: &Findings, views: &[View], policy: &Policy) -> Result<Vec<Doubt>> {
    let mut open = findings.open_questions();
    for view in views.iter().filter(|_| findings.open_questions().is_empty()) {
        let request = &findings.template.requests()[view.fetch.request];
        open.extend(
            of_whole_page(policy, view, check_key_pin(request, view, &policy.certificate)?)?
                .into_iter()
                .map(|it| it.problem),
        );
        open.extend(request.check_type(&content_type(view)).err());
    }
    open.dedup();
    let problem = format!(
        "the template is of version 1, which doesn't say what the page must look like: {}. `template upgrade FILE -o NEW` \
         begins one of version 3",
        open.join("; ")
    );
    Ok(Vec::from_iter((!open.is_empty()).then(|| Doubt::new("v1_template", problem))))
}

fn of_version_2(
    template: &Template,
    findings: &Findings,
    views: &[View],
    policy: &Policy,
) -> Result<Vec<Doubt>> {
    let faults = template.check_faults().err();
    let mut doubts =
        Vec::from_iter(faults.map(|it| Doubt::new("template", format!("the template is unsafe: {it}"))));
    let mut withdrawn =
        Vec::from_iter(template.fields().filter_map(|it| it.withdrawn(findings.texts(&it.name))));
    for view in views {
        let request = &template.requests()[view.fetch.request];
        let has_language = !view.header_starts("content-language").is_empty();
        let checks = [
            ("certificate", check_key_pin(request, view, &policy.certificate)?),
            ("content_type", request.check_head(&content_type(view), has_language)),
            ("end", check_end(policy, request, view)),
            ("form", placeholders::check(request, findings)),
        ];
        doubts
            .extend(checks.into_iter().filter_map(|(reason, check)| Some(Doubt::new(reason, check.err()?))));
        // Some proxies send the last chunk of a page that they gave up.
        if !view.body.page.has_exact_length() && rests_on_framing(request, view) {
            withdrawn.push("a fragment without a Content-Length may have been cut short".to_owned());
        }
        let is_whole_html = view.body.page.is_html() && !request.is_fragment();
        if view.body.walk.ends_in_inner_document || is_whole_html && rests_on_framing(request, view) {
            withdrawn.push("the page may have been cut after a document that it includes".to_owned());
        }
        let selected = request.fields().iter().filter_map(|field| match &field.selector.part {
            Part::Header(name) => Some(name.clone()),
            _ => None,
        });
        withdrawn.extend(policy.unknown_reports(view, &Vec::from_iter(selected)));
        if has_tail(view) {
            withdrawn.push("more than a line break follows the page's JSON, and may be an error".to_owned());
        }
    }
    withdrawn.dedup();
    let problem = format!("a template of version 2 can't check this: {}", withdrawn.join("; "));
    doubts.extend((!withdrawn.is_empty()).then(|| Doubt::new("v2_template", problem)));
    Ok(doubts)
}

fn content_type(view: &View) -> String {
    view.header_starts("content-type").pop().unwrap_or_default()
}

/// A server closes in the same way when it gives up.
fn check_end(policy: &Policy, request: &Request, view: &View) -> std::result::Result<(), String> {
    if view.body.page.may_be_cut() && rests_on_framing(request, view) {
        return Err(
            "only the close of the connection ends the body, so it may have been cut short".to_owned()
        );
    }
    if policy.may_go_on(view) && reads_up_to_framing(request) {
        return Err(MAY_GO_ON.to_owned());
    }
    Ok(())
}

/// Whether only HTTP says that the body is whole.
fn rests_on_framing(request: &Request, view: &View) -> bool {
    reads_up_to_framing(request) && !shows_end(view)
}

/// Whether fields lie in a body that isn't read to an end of its own, as JSON is, and HTML unless it is a fragment.
fn reads_up_to_framing(request: &Request) -> bool {
    let selectors = || request.fields().iter().map(|field| &field.selector);
    let is_read_to_end = selectors().any(|it| it.is_in_body() && !(it.is_html() && request.is_fragment()));
    let rests_on_body = selectors().any(|it| !matches!(it.part, Part::Header(_)));
    rests_on_body && !is_read_to_end
}

/// Whether anything follows the body's JSON but white space and a few hidden bytes.
fn has_tail(view: &View) -> bool {
    let (text, Some(end)) = (&view.body.text, view.body.walk.json_end) else { return false };
    let hidden: usize = text.hidden.iter().map(|run| run.end.saturating_sub(run.start.max(end))).sum();
    let is_hidden = |at: &usize| text.hidden.iter().rev().take(MAX_TAIL).any(|run| run.contains(at));
    hidden > MAX_TAIL
        || (end..text.bytes.len()).filter(|at| !is_hidden(at)).any(|at| !text.bytes[at].is_ascii_whitespace())
}
