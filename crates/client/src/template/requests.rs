//! Where one of a template's requests goes, and what its answer means.

use blindnotary_decisions::Error;
use blindnotary_proof::template::Request;
use blindnotary_tls::ServerName;
use blindnotary_transport::{answer::ResponseSummary, server::Target};

use crate::context::Context;

/// The server that a request goes to.
pub fn target_of<'a, P>(context: &'a Context<P>, name: &'a ServerName, request: &'a Request) -> Target<'a> {
    Target {
        intermediates: request.certificate().intermediates(),
        named_mode: request.tls_mode(),
        hello: request.hello(),
        ..context.target(name, request.port(), request.requires_tls13())
    }
}

/// Says why the `answer` to a request isn't the page that the template expects.
pub fn explain(request: &Request, answer: ResponseSummary, error: blindnotary_proof::Error) -> Error {
    answer.explain(error, request.page_type().is_some_and(|it| it.contains("html")))
}
