//! Telling a borrower whether the response that it committed to is whole.

use std::time::Duration;

use blindnotary_tls::Plaintext;

use crate::{
    Framing, Pipeline, Response,
    error::{Kind, Result},
    tape::Tape,
    value,
};

/// Why a page that has all the bytes of its Content-Length isn't known to be whole.
pub const MAY_GO_ON: &str = "the page may go on beyond its Content-Length: its text doesn't show its end, and \
    some servers count an accent of two bytes as one. If this bank counts bytes, the template's request needs \
    \"length_counts_bytes\": true";

/// Whether decrypted data is a whole response.
#[derive(Clone, PartialEq, Eq)]
pub enum Completeness {
    /// It is, by the framing that a verifier will walk.
    Complete {
        /// The final status.
        status: u16,
        /// The Location header.
        location: Option<String>,
        /// The Content-Type header.
        content_type: Option<String>,
        /// The value of each Set-Cookie header.
        set_cookies: Vec<Vec<u8>>,
        /// The wait that the Retry-After header asks for.
        retry_after: Option<Duration>,
    },
    /// It is the beginning of one.
    Incomplete {
        /// How many bytes are still to come, if a Content-Length tells.
        missing: Option<u64>,
    },
}

/// The wait that a response asks for, up to a day. `header` gives its headers by their names in lower case. A date counts
/// from the response's own, since this machine's clock may differ.
pub fn retry_after<'a>(header: impl Fn(&str) -> Option<&'a str>) -> Option<Duration> {
    const LONGEST: Duration = Duration::from_secs(24 * 3600);
    let date = |name| httpdate::parse_http_date(header(name)?.trim()).ok();
    let seconds = header("retry-after")?.trim().parse().ok().map(Duration::from_secs);
    let wait =
        seconds.or_else(|| Some(date("retry-after")?.duration_since(date("date")?).unwrap_or_default()));
    wait.map(|wait| wait.min(LONGEST))
}

/// Judges the answer to one request with `method`, and no marker. An error means that no more bytes could help.
pub fn completeness(plaintext: &Plaintext, method: &str) -> Result<Completeness> {
    Ok(completeness_of_each(plaintext, &Pipeline::single(method))?.remove(0))
}

/// Judges the answers to a record of requests. If all are whole, and so is any marker's, this has an entry for each
/// request. Otherwise its only entry is [`Completeness::Incomplete`].
///
/// An error means that no more bytes could help. If its reason is `pipelining`, a session for each request might.
pub fn completeness_of_each(plaintext: &Plaintext, pipeline: &Pipeline) -> Result<Vec<Completeness>> {
    let mut tape = Tape::open(&plaintext.data);
    let responses = match pipeline.walk(&mut tape, plaintext.close_notify()) {
        Err(error) if error.kind == Kind::Incomplete => {
            let is_alone = pipeline.methods.len() == 1 && !pipeline.has_marker;
            return Ok(vec![Completeness::Incomplete { missing: error.missing.filter(|_| is_alone) }]);
        }
        responses => responses?,
    };
    let complete = |Response { head, mut content_types, .. }| {
        let cookies = head.headers.iter().filter(|header| header.is("set-cookie"));
        let text = |name: &str| {
            let header = head.headers.iter().find(|header| header.is(name))?;
            str::from_utf8(&plaintext.data[header.value.clone()]).ok()
        };
        Ok(Completeness::Complete {
            retry_after: retry_after(text),
            status: head.status,
            content_type: content_types.pop(),
            location: value(&head.headers, "location", &mut tape)?,
            set_cookies: cookies.map(|header| plaintext.data[header.value.clone()].to_vec()).collect(),
        })
    };
    responses.pages.into_iter().map(complete).collect()
}

/// Whether only a Content-Length ends the body, which an application may have counted in characters.
pub fn may_be_miscounted(response: &Response) -> bool {
    let has_body = response.body.iter().any(|piece| !piece.is_empty());
    response.framing == Framing::Length && response.codings.is_empty() && has_body
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_wait_is_in_seconds_or_counts_from_the_responses_date() {
        let date = "Fri, 08 Jan 2027 10:00:00 GMT";
        for (text, seconds) in [
            (" 60", Some(60)),
            ("Fri, 08 Jan 2027 10:02:00 GMT", Some(120)),
            ("Fri, 08 Jan 2027 09:00:00 GMT", Some(0)),
            ("99999999999", Some(86_400)),
            ("-1", None),
            ("soon", None),
        ] {
            let wait = super::retry_after(|name| Some(if name == "date" { date } else { text }));
            assert_eq!(wait.map(|it| it.as_secs()), seconds, "{text}");
        }
    }
}
