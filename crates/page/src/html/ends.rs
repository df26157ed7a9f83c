//! What shows that a page was cut short. Servers frame some cut pages as whole ones, so only the markup can tell.

use super::{Document, NodeId, shown::is_set_apart};
use crate::tape::Tape;

impl Document {
    /// Whether the page, read to its end, stops inside an element that more could have followed in.
    pub fn breaks_off(&self) -> bool {
        self.left_open.iter().any(|&id| self.stops_in(id))
            || (self.may_be_cut && self.failure.is_some())
            || (self.has_surplus && !self.has_end_tag)
    }

    /// Whether the page, read to its end, ends with `</html>`.
    pub fn is_complete(&self) -> bool {
        self.ended && self.ends_with_html
    }

    /// Whether the page [is complete](Self::is_complete), and doesn't just stop after a document that it includes.
    pub fn is_balanced(&self) -> bool {
        self.is_complete() && self.open_documents == 0
    }

    /// Whether the page's last `</html>` leaves another `<html>` open.
    pub fn ends_in_inner_document(&self) -> bool {
        self.is_complete() && self.open_documents > 0
    }

    /// Whether nothing but disclosed white space follows the page's `</html>`.
    pub fn ends_at_html(&self, tape: &Tape) -> bool {
        self.html_end
            .and_then(|end| tape.known(end..tape.len()))
            .is_some_and(|rest| rest.trim_ascii().is_empty())
    }

    /// Whether `<html>` or `<body>` has come. A page without them is a fragment.
    pub fn has_start_tag(&self) -> bool {
        self.has_start_tag
    }

    /// Whether the page stops inside `element`. Every fragment stops inside the `body` that is implied around it, so
    /// that counts only if the framing leaves the end in doubt.
    pub fn stops_in(&self, element: NodeId) -> bool {
        let is_implied = !self.has_start_tag && matches!(&*self.name_of(element), "html" | "head" | "body");
        self.left_open.contains(&element) && (!is_implied || self.may_be_cut || self.has_surplus)
    }

    /// Whether the page stops inside `element`, or inside a parent of it other than `body`.
    pub fn breaks_off_at(&self, element: NodeId) -> bool {
        let is_near =
            |&(level, id): &(usize, NodeId)| level == 0 || (level == 1 && self.name_of(id) != "body");
        self.lineage(element).into_iter().enumerate().take_while(is_near).any(|(_, id)| self.stops_in(id))
    }

    /// Whether the page stops where the amount in `element` could still get a sign: on its line, or in the next cell.
    pub fn breaks_off_before_sign(&self, element: NodeId) -> bool {
        let around = self.lineage(element);
        let cell = around.iter().find(|&&id| matches!(&*self.name_of(id), "td" | "th") && self.is_small(id));
        let block = around.iter().find(|&&id| is_set_apart(&self.name_of(id)));
        cell.or(block).is_some_and(|&id| self.breaks_off_at(id))
    }
}
