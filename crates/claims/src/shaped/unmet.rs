//! Telling a borrower why pages don't meet a template, and what of that a marketplace may be told.

use blindnotary_template::{
    Request, Template,
    shape::{Declared, Fault, MAX_TEXT, Shape, Unmet},
};

use super::consent;
use crate::error::{Error, Kind, Mismatch, Result};

/// The error for pages that lack the layout of `template`, with a report for its author.
pub(super) fn departed(template: &Template, unmet: &Unmet) -> Error {
    let (error, place) = match unmet {
        Unmet::TooLong => (Kind::TooLarge.error(unmet), ""),
        Unmet::At { place, .. } => (mismatch(unmet).because("changed"), place.as_str()),
        _ => (Kind::Selector.error(unmet).because("changed"), ""),
    };
    reporting(error, template, place, unmet.kind())
}

/// The error for pages that have the layout of `template`, and still fail it. That is about the borrower, so it has
/// no report.
pub(super) fn shortfall(template: &Template, unmet: &Unmet) -> Error {
    let (Some(shape), Unmet::At { place, fault, .. }) = (template.shape(), unmet) else {
        return Kind::Selector.error(unmet).because("changed");
    };
    if *fault == Fault::NoEnd || shape.is_end_flag(place) {
        return Kind::Selector.error("your page doesn't show that its list ends").because("next_page");
    }
    match fault {
        Fault::Varies | Fault::Masked => {
            let error = mismatch(unmet).because("link");
            field_of(shape, unmet).into_iter().fold(error, |error, field| error.of_field(&field.name))
        }
        Fault::Unread
        | Fault::Section
        | Fault::Quotes
        | Fault::Hidden
        | Fault::Deeper { .. }
        | Fault::Elsewhere
        | Fault::OtherAmount
        | Fault::TooManyRows
        | Fault::SameRow
        | Fault::Cursor
        | Fault::TooManyEdits
        | Fault::TooManyNames => mismatch(unmet).because("changed"),
        // A row that a word could have left out needs no layout until that word is tested.
        Fault::Missing | Fault::Type | Fault::TooWide
            if shape.fields().any(|it| it.tests.contains_key("skip")) =>
        {
            mismatch(unmet).because("changed")
        }
        _ => failed_condition(template, shape, place).because("unmet"),
    }
}

fn mismatch(unmet: &Unmet) -> Error {
    Kind::Selector.error(format_args!("the page doesn't meet the template {unmet}"))
}

/// Names the condition at `place`, as the borrower is asked to agree to it.
fn failed_condition(template: &Template, shape: &Shape, place: &str) -> Error {
    let error = |text: String| Kind::Selector.error(format_args!("your page doesn't show that {text}"));
    let mut names = shape.tested_around(place);
    // A page with no test of its own fails none of another page's.
    let origin = place.strip_prefix("/requests/").and_then(|it| it.split('/').next()?.parse::<usize>().ok());
    names.retain(|name| {
        shape.fields().any(|it| it.name == *name && origin.is_none_or(|own| it.requests.contains(&own)))
    });
    let has_field = |text: &str| names.iter().any(|name| text.contains(&format!("{{{name}}}")));
    if let Some((_, value)) = shape.constants().iter().find(|(at, value)| at == place && !has_field(value)) {
        return error(format!("{} is {value}", place.rsplit('/').next().unwrap_or_default()));
    }
    let fields = shape.fields().filter(|field| names.contains(&field.name));
    let sentences = fields.map(|it| it.sentence.replacen(&it.name, template.label(&it.name), 1));
    match &names[..] {
        [] => error("its list has a row that fits".to_owned()),
        [name] => error(sentences.collect()).of_field(name),
        _ => error(Vec::from_iter(sentences).join(", and that ")),
    }
}

/// The error for pages that fail `template`, where pages that it doesn't read might have met it.
pub(super) fn on_these_pages(template: &Template, unmet: &Unmet, is_next_too_long: bool) -> Error {
    let cause = shortfall(template, unmet);
    let obstacle = match is_next_too_long {
        true => format!("with its next page a proof would pass its limit of {} MiB", MAX_TEXT >> 20),
        false => "the template reads no further page".to_owned(),
    };
    let problem = format!("{cause} on these pages. The list may go on, and {obstacle}");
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
    reporting(error, template, &format!("/requests/{}{step}", request.origin()), kind)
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

/// Adds a report to `error`, unless a test picks the row that fills a hole. Which page is fetched then depends on
/// that test, and so could any report.
fn reporting(error: Error, template: &Template, place: &str, kind: &str) -> Error {
    let mut fields = template.shape().into_iter().flat_map(Shape::fields);
    if fields
        .any(|field| field.is_picked_by_test && template.holes().iter().any(|hole| hole.name == field.name))
    {
        return error;
    }
    let layout = Vec::from_iter(consent::layout(template).map(|item| item.text)).join(". Also, ");
    error.reporting(Mismatch {
        template: hex::encode(template.signed_hash()),
        place: place.to_owned(),
        kind: kind.to_owned(),
        tells: format!("A report tells which part of this is untrue, and may confirm the others: {layout}"),
    })
}
