//! When pages may share a session.
//!
//! Nothing in a response names its request, and a server may answer out of order, or keep one request's login for the
//! next. So two requests share a session only if swapping their answers would be noticed, or would change nothing.

use blindnotary_template::{Template, shape::Shape};

use super::framing::{Asked, unshared};
use crate::error::Result;

/// The requests of a `group`, for walking their responses.
pub(super) fn asked<'t>(template: &'t Template, shape: &'t Shape, group: &[usize]) -> Vec<Asked<'t>> {
    let requests = group.iter().map(|&index| template.request(index));
    requests
        .map(|request| Asked {
            request,
            shows_end: shape.shows_end(request.origin()),
            shows_very_end: shape.shows_very_end(request.origin()),
            cut: shape.cut(request.origin()),
            document: shape.document(request.origin()),
        })
        .collect()
}

/// Fails unless the requests of `group` may share a session. `shape` is the template's, with any ignored names.
pub(super) fn check(template: &Template, shape: &Shape, group: &[usize]) -> Result<()> {
    for (position, &later) in group.iter().enumerate() {
        let may_precede =
            |&earlier: &usize| template.request(earlier).may_precede_in(shape, template.request(later));
        if !group[..position].iter().all(may_precede) {
            return Err(unshared(
                "the server may have swapped two answers, or kept one request's login for the next",
            ));
        }
    }
    Ok(())
}
