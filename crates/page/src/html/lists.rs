//! Searching a page for a selector's elements, and judging whether they are all that a list has.

use std::collections::HashSet;

use super::{Document, NodeId};
use crate::{
    Edition, Quantity,
    error::{Kind, Result},
    found::{Ancestor, Ancestry, Found, Notes, several},
    selector::Query,
    tape::Tape,
};

/// The elements that exist to hold rows, and so aren't a part of every page's layout.
const LISTS: [&str; 8] = ["table", "thead", "tbody", "tfoot", "ul", "ol", "dl", "select"];
const ROWS: [&str; 2] = ["tr", "li"];

impl Document {
    /// The elements of `query`.
    pub fn search(&mut self, tape: &mut Tape, query: &Query, quantity: Quantity) -> Result<Found<NodeId>> {
        if !query.css.is_empty() {
            let problem = "a proof in the first format has no CSS selectors";
            Kind::Selector.unless(self.edition != Edition::V1, problem)?;
            self.read_all(tape)?;
        }
        let mut notes = Notes::default();
        let mut elements = match &query.id {
            Some(id) => self.by_id(tape, id)?,
            None => vec![self.root()],
        };
        if self.edition < Edition::V3 && elements.len() > 1 {
            notes.mistaken = Some(several(elements.len()).to_string());
            elements.truncate(1);
        }
        let mut containers = Vec::new();
        for (index, css) in query.css.iter().enumerate() {
            let (found, own) = self.by_css(tape, &elements, css, &mut notes)?;
            let scope = std::mem::replace(&mut elements, found);
            containers = own.unwrap_or(if query.is_particular(index) { scope } else { Vec::new() });
        }
        notes.has_container = !containers.is_empty();
        let is_one_of =
            |id: NodeId, names: &[&str]| names.iter().any(|it| self.tree().node(id).value().is(it));
        if elements.is_empty() && !containers.iter().all(|&id| is_one_of(id, &LISTS)) {
            notes.weak_container =
                Some("an element that is no table or list, and may be in any page's layout");
        }
        if quantity == Quantity::All {
            let is_row = |id| is_one_of(id, &ROWS) || (!elements.is_empty() && !is_one_of(id, &LISTS));
            let filled = self.holders_of(&elements);
            if containers.iter().any(|&id| is_row(id) && !filled.contains(&id)) {
                notes.missed.get_or_insert("a row that the selector names has no match in it".to_owned());
            }
        }
        // Only picks are compared by their places.
        let is_picked = matches!(quantity, Quantity::Any(_));
        let mut found = Found::new(notes);
        for element in elements {
            let ancestry = if is_picked { self.ancestry(element) } else { Vec::new() };
            tape.spend(64 * ancestry.len())?;
            found.matches.push((element, ancestry));
        }
        Ok(found)
    }

    fn ancestry(&self, element: NodeId) -> Ancestry {
        let mut ancestry = vec![Ancestor::Element(element)];
        ancestry.extend(self.tree().node(element).ancestors().map(|node| Ancestor::Element(node.id())));
        ancestry.reverse();
        ancestry
    }

    /// Every ancestor of any of `elements`.
    fn holders_of(&self, elements: &[NodeId]) -> HashSet<NodeId> {
        let tree = self.tree();
        let mut holders = HashSet::new();
        for &element in elements {
            tree.node(element).ancestors().find(|node| !holders.insert(node.id()));
        }
        holders
    }

    /// Whether the page, read to its end, stops inside an element that one of its tags opened.
    pub fn breaks_off(&self) -> bool {
        let tree = self.tree();
        let is_implied = |&id: &NodeId| {
            !self.has_start_tag && ["html", "head", "body"].iter().any(|it| tree.node(id).value().is(it))
        };
        !self.left_open.iter().all(is_implied) || (self.may_be_cut && self.failure.is_some())
    }

    /// Whether the page stops inside `element`, or inside its parent, where a sign might have followed.
    pub fn breaks_off_at(&self, element: NodeId) -> bool {
        let tree = self.tree();
        let parent = tree.node(element).parent().filter(|parent| !parent.value().is("body"));
        self.left_open.iter().any(|&id| id == element || parent.is_some_and(|parent| parent.id() == id))
    }

    /// Whether the page has a field for a password.
    pub fn has_password(&self, tape: &mut Tape) -> Result<bool> {
        for start in &self.tree().tags {
            if self.is_name(&tape.bytes()[start.tag.name.clone()], "input")
                && let Some(kind) = self.attribute_of(tape, &start.tag, "type")
                && kind.equals(tape, "password", true)?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
