//! Judging a server and its answers, in the same way for a proof and for a trial.

use blindnotary_proof::{Pages, template::Request};
use blindnotary_tls::Details;
use blindnotary_transport::answer::ResponseSummary;

/// Why a lender would refuse a session with this server for this request.
pub fn objections(request: &Request, server: &Details) -> Vec<String> {
    let pins = request.certificate().check(&server.names, &server.key_sha256);
    let lacks_alpn = !server.alpn && !request.allows_no_alpn();
    let alpn =
        lacks_alpn.then_some("the server doesn't agree to HTTP/1.1 by ALPN, so it needs allow_no_alpn");
    pins.err().map(|error| error.to_string()).into_iter().chain(alpn.map(str::to_owned)).collect()
}

/// Takes in that the `answer` to request `index` is no page that can be used, and says whether its list ends there.
/// Banks answer a number beyond the last page in many ways, even with 500, and only some statuses are sure to mean that.
pub fn ends_before(
    pages: &mut Pages<'_>,
    (index, request): (usize, &Request),
    answer: &ResponseSummary,
    is_too_long: bool,
) -> bool {
    let is_transient = answer.asks_to_wait() || answer.status > 500;
    // Any other answer to a cursor may only mean that it has gone stale.
    let may_be_stale = request.cursor().is_some() && !is_too_long && answer.status != 204;
    if request.page() == 0 || may_be_stale || is_transient {
        return false;
    }
    match answer.status {
        204 | 400 | 404 | 410 | 416 | 422 if answer.status != request.status() => pages.end(index),
        // A failure or an expired login would pass for the end of the statements.
        status if status != request.status() && pages.is_due(index) => return false,
        _ => pages.stop(index, is_too_long),
    }
    true
}
