//! What keeps a genuine proof under a template of version 1 or 2 from being valid.

use blindnotary_claims::policy::doubts::{Doubt, check_key_pin, of_whole_page, shows_end};
use blindnotary_template::{Request, Template, TextForm};

use super::placeholders;
use crate::{Policy, View, completeness::MAY_GO_ON, error::Result, findings::Findings, selector::Part};

/// The hidden bytes that may follow a page's JSON: room for a line break.
const MAX_TAIL: usize = 2;

pub(super) fn of_version_1(findings: &Findings, views: &[View], policy: &Policy) -> Result<Vec<Doubt>> {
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
         begins one of version 4",
        open.join("; ")
    );
    Ok(Vec::from_iter((!open.is_empty()).then(|| Doubt::new("v1_template", problem))))
}

pub(super) fn of_version_2(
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
    withdrawn.extend(template.check_link_is_unique().err());
    let names = template.fields().filter(|field| field.form == Some(TextForm::Name));
    let absent = names.filter(|field| findings.texts(&field.name).is_none_or(<[_]>::is_empty));
    doubts.extend(
        absent.map(|it| Doubt::new("holder", format!("the page lacks {}, and could be anybody's", it.name))),
    );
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
