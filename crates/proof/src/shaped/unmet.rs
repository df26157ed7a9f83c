//! Telling a borrower why pages don't meet a template, and what of that a marketplace may be told.

use blindnotary_template::{
    Request, Template,
    shape::{Declared, Fault, Shape, Unmet},
};

use crate::error::{Error, Kind, Mismatch, Result};

/// The error for pages that fail `template`. A test that fails is about the borrower, so it has no report.
pub(super) fn refusal(template: &Template, unmet: &Unmet) -> Error {
    let error = Kind::Selector.error(format_args!("the page doesn't meet the template {unmet}"));
    let error = match unmet {
        Unmet::TooLong => Kind::TooLarge.error(unmet).reporting(report(template, "", unmet.kind())),
        Unmet::At { fault: fault @ (Fault::Test | Fault::Total | Fault::NoRow), .. } => {
            Kind::Selector.error(fault).because("unmet")
        }
        Unmet::At { fault: Fault::Varies, .. } => error.because("link"),
        Unmet::At { place, .. } => error.because("changed").reporting(report(template, place, unmet.kind())),
        _ => Kind::Selector.error(unmet).because("changed").reporting(report(template, "", unmet.kind())),
    };
    let field = template.shape().and_then(|shape| field_of(shape, unmet));
    field.into_iter().fold(error, |error, field| error.of_field(&field.name))
}

/// The error for pages that fail `template`, where pages that it doesn't read might have met it.
pub(super) fn on_these_pages(template: &Template, unmet: &Unmet) -> Error {
    let cause = refusal(template, unmet);
    let problem =
        format!("{cause} on these pages. The list may go on, and the template reads no further page");
    let mut error = Kind::Selector.error(problem).because("next_page");
    error.field = cause.field;
    error
}

/// Fails unless `status` is the one that `request` expects.
pub(super) fn check_status(request: &Request, status: u16) -> Result<()> {
    let problem = format_args!("the server answered with status {status}, not {}", request.status());
    Kind::Response.unless(status == request.status(), problem).map_err(|error| error.because("status"))
}

/// Adds a report to an `error` about the status or the framing of the response to `request`.
pub(super) fn of_response(template: &Template, request: &Request, error: Error) -> Error {
    let (step, kind) = match (error.kind, error.reason) {
        (Kind::Response, Some("status")) => ("/status", "status"),
        (Kind::Response, reason) => ("", reason.unwrap_or("not_http")),
        _ => return error,
    };
    error.reporting(report(template, &format!("/requests/{}{step}", request.origin()), kind))
}

/// The declared requests whose pages `unmet` is about.
pub(super) fn origins(shape: &Shape, unmet: &Unmet) -> Vec<usize> {
    let of_place = || step_under(unmet, "/requests/")?.parse().ok();
    field_of(shape, unmet).map_or_else(|| Vec::from_iter(of_place()), |field| field.requests)
}

fn field_of(shape: &Shape, unmet: &Unmet) -> Option<Declared> {
    let name = step_under(unmet, "/fields/")?;
    shape.fields().find(|field| field.name == name)
}

/// The step that follows `prefix` in the place of `unmet`.
fn step_under<'a>(unmet: &'a Unmet, prefix: &str) -> Option<&'a str> {
    let Unmet::At { place, .. } = unmet else { return None };
    place.strip_prefix(prefix)?.split('/').next()
}

fn report(template: &Template, place: &str, kind: &str) -> Mismatch {
    Mismatch { template: hex::encode(template.signed_hash()), place: place.to_owned(), kind: kind.to_owned() }
}
