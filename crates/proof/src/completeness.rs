//! Telling a borrower whether the response that it committed to is whole.

use blindnotary_tls::Plaintext;

use crate::{
    error::{Kind, Result},
    http::{self, Pipeline, Response},
    tape::Tape,
};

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
    },
    /// It is the beginning of one.
    Incomplete {
        /// How many bytes are still to come, if a Content-Length tells.
        missing: Option<u64>,
    },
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
        Ok(Completeness::Complete {
            status: head.status,
            content_type: content_types.pop(),
            location: http::value(&head.headers, "location", &mut tape)?,
            set_cookies: cookies.map(|header| plaintext.data[header.value.clone()].to_vec()).collect(),
        })
    };
    responses.pages.into_iter().map(complete).collect()
}
