//! Finding a link to the next page of a list.

use super::{Ends, Json, search};
use crate::{
    Edition,
    error::Result,
    found::{Found, Notes},
    selector::path::Path,
    tape::Tape,
    text::Text,
};

/// Where the relation `next` stands: bare, and in JSON:API, HAL, Open Banking and OData. A bank's own way to say
/// that a list goes on is for a template's author to test.
const NEXT: [&str; 5] = ["/next", "/links/next", "/_links/next", "/Links/Next", "/@odata.nextLink"];

/// Whether `body` has such a link that is neither `null`, `false` nor empty. The link stays hidden.
pub(crate) fn links_to_next(tape: &mut Tape, body: Text, ends: &mut Ends) -> Result<bool> {
    let mut found = Found::new(Notes::default());
    for pointer in NEXT {
        let json = Json::body(tape, body, Edition::LATEST).keeping(ends);
        search(json, &Path::pointer(pointer)?, Vec::new(), &mut found)?;
    }
    for (link, _) in found.matches {
        let mut is_nothing = false;
        for nothing in ["null", "false", "\"\"", "{}"] {
            is_nothing = is_nothing || link.spelled.equals(tape, nothing, false)?;
        }
        if !is_nothing {
            return Ok(true);
        }
    }
    Ok(false)
}
