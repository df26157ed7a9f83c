//! The checks that make each page of a shared session the answer to its own request, and to no other.
//!
//! Nothing in a response names its request. A server may miscount a page's length, answer out of order, or keep one
//! request's login for the next, and a borrower who knows that of a bank could make use of it.

use blindnotary_page::{Edition, Reader};
use blindnotary_template::Request;

use crate::{
    error::{Error, Kind, Result},
    http::Response,
    page::Page,
};

/// Why `response` may not answer `request`, or the next page not the next request. `earlier` are the requests before it
/// in its session. `reader` has its body, if any field reads or shows that.
pub(crate) fn doubt(
    (request, earlier): (&Request, &[&Request]),
    (response, edition): (&Response, Edition),
    mut reader: Option<&mut Reader>,
) -> Result<Option<Error>> {
    let refusal = |cause: &str| {
        let problem =
            format!("{cause}, so its requests can't share a session. Give the request \"repeatable\": false");
        Ok(Some(Kind::Response.error(problem).because("pipelining")))
    };
    // Format 3 proves of a page with JSON's type that the next status line doesn't start in one of its strings.
    let must_show_end = response.must_show_end && (edition >= Edition::V4 || !Page::of(response).is_json());
    if must_show_end && !reader.as_mut().map_or(Ok(false), |reader| reader.shows_own_end())? {
        return refusal("no field reads this page to the end of its JSON or its </html>");
    }
    for other in earlier {
        if other.may_log_in(request) {
            return refusal("an earlier request's Authorization may log in the whole connection");
        }
        let is_told = edition < Edition::V4 || other.status() != request.status();
        if !is_told && !reader.as_mut().map_or(Ok(false), |reader| differs(reader, other))? {
            return refusal(
                "nothing tells this page from an earlier request's, and the server may have swapped them",
            );
        }
    }
    Ok(None)
}

/// Whether the page lacks something that every answer to `other` has. If that holds of each earlier request, the last
/// page can only be the last request's, and so on back to the first.
fn differs(reader: &mut Reader, other: &Request) -> Result<bool> {
    for landmark in other.landmarks() {
        if reader.lacks(&landmark)? {
            return Ok(true);
        }
    }
    Ok(false)
}
