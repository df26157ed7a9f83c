//! What it does to a proof if the end of a body is dropped.

use crate::language::{Body, Shape};

/// What dropping the end of one request's body would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    /// The body would be refused, unless it lost nothing that matters.
    Shows,
    /// Rows are only picked, so a cut after this byte, with which a row ends, would only leave fewer to pick from.
    IsHarmlessAfter(u8),
    /// The rest might pass for all that there is.
    Misleads,
}

impl Shape {
    /// What dropping the end of the body would do, for the request with this index.
    pub fn cut(&self, request: usize) -> Cut {
        match &self.requests[request].body {
            _ if self.shows_very_end(request) => Cut::Shows,
            Body::Frozen(body) => body.facts().cut,
            _ => Cut::Misleads,
        }
    }
}
