//! What it does to a proof if the end of a body is dropped.

use crate::language::{Body, Shape, Take};
use crate::markup::Dialect;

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
        let takes_all = |list: usize| matches!(self.lists[list].take, Take::All(_));
        match &self.requests[request].body {
            _ if self.shows_very_end(request) => Cut::Shows,
            // More rows may follow any inner tag, and would refuse the page.
            Body::Markup(markup) if markup.dialect == Dialect::Html && markup.takes_all() => Cut::Misleads,
            _ if self.shows_end(request) => Cut::Shows,
            Body::Markup(markup) if !markup.takes_all() => Cut::IsHarmlessAfter(b'>'),
            Body::Csv(csv) if !csv.list.is_some_and(takes_all) => Cut::IsHarmlessAfter(b'\n'),
            _ => Cut::Misleads,
        }
    }
}
