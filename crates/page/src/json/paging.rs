//! Finding a link to the next page of a list.

use blindnotary_zk::relation::{Automaton, Shape};

use super::{Ends, Json, search};
use crate::{
    Edition,
    error::Result,
    found::{Found, Notes},
    neighbours::Neighbours,
    selector::path::Path,
    tape::Tape,
    text::Text,
};

/// Where the relation `next` stands: bare, and in JSON:API, HAL, Open Banking and OData. A verifier of a version 1
/// template notices no other way to say that a list goes on.
const NEXT: [&str; 5] = ["/next", "/links/next", "/_links/next", "/Links/Next", "/@odata.nextLink"];

/// The form of a day, with 0 for any digit.
const DAY: &[u8] = b"0000-00-00";

fn day() -> Shape {
    let step = |&len: &usize, byte: u8| {
        (DAY.get(len) == Some(if byte.is_ascii_digit() { &b'0' } else { &byte })).then_some(len + 1)
    };
    Shape::Automaton(Automaton::explore(0, step, |&len| len == DAY.len()).expect("it has few states"))
}

/// Whether `body` has such a link that is neither `null`, `false` nor empty, at a place that the author
/// hasn't `decided` on. The link stays hidden.
pub(crate) fn links_to_next(
    tape: &mut Tape,
    body: Text,
    ends: &mut Ends,
    (decided, edition): (&Neighbours, Edition),
) -> Result<bool> {
    let mut found = Found::new(Notes::default());
    let mut bare = 0;
    for pointer in NEXT.into_iter().filter(|pointer| !decided.contains_key(*pointer)) {
        let json = Json::body(tape, body, Edition::LATEST).keeping(ends);
        search(json, &Path::pointer(pointer)?, Vec::new(), &mut found)?;
        if pointer == NEXT[0] && edition >= Edition::V4 {
            bare = found.matches.len();
        }
    }
    for (index, (link, _)) in found.matches.into_iter().enumerate() {
        // A bare `next` that is a day is a payment's far more often than a page's.
        let mut is_nothing = match link.string.filter(|text| index < bare && text.range().len() == DAY.len())
        {
            Some(text) => tape.has_shape(vec![text.range()], day())?,
            None => false,
        };
        for nothing in ["null", "false", "\"\"", "{}"] {
            is_nothing = is_nothing || link.spelled.equals(tape, nothing, false)?;
        }
        if !is_nothing {
            return Ok(true);
        }
    }
    Ok(false)
}
