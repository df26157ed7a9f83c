//! Searching a page for a selector's elements, and judging whether they are all that a list has.

use std::collections::HashSet;

use super::{Document, NodeId};
use crate::{
    Edition, Quantity,
    error::{Kind, Result},
    found::{Ancestor, Ancestry, Found, Notes, several},
    selector::{
        Query,
        css::{Compound, Kinship},
    },
    tape::{Set, Tape},
};

/// The elements that exist to hold rows, and so aren't a part of every page's layout.
const LISTS: [&str; 8] = ["table", "thead", "tbody", "tfoot", "ul", "ol", "dl", "select"];
pub(super) const ROWS: [&str; 2] = ["tr", "li"];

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
        if elements.len() > 1 {
            notes.mistaken = Some(format!("its id must be there once, but {}", several(elements.len())));
        }
        if self.edition < Edition::V3 {
            elements.truncate(1);
        }
        let mut containers = Vec::new();
        // The elements of every part that names what holds the matches.
        let mut holders = Vec::new();
        for (index, css) in query.css.iter().enumerate() {
            let (found, own) = self.by_css(tape, (&elements, css), quantity, &mut notes)?;
            let scope = std::mem::replace(&mut elements, found);
            let scope = if query.is_particular(index) { scope } else { Vec::new() };
            containers = own.last().unwrap_or(&scope).clone();
            holders.extend(own.into_iter().chain([scope]).flatten());
        }
        if let Some(compound) = query.last_compound().filter(|_| !query.paths.is_empty()) {
            self.note_repeated_id((compound, &elements), quantity, &mut notes);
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
            if holders.iter().any(|&id| is_row(id) && !filled.contains(&id)) {
                notes.missed.get_or_insert("a row that the selector names has no match in it".to_owned());
            }
        }
        notes.containers = containers;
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

    /// Whether a table among `containers` has a row with a number but no match in the column that the selector's last
    /// `compound` names. Without any match, that may be any column but the first.
    pub fn has_row_without_cell(
        &self,
        tape: &mut Tape,
        (matches, containers): (&[NodeId], &[NodeId]),
        compound: &Compound,
    ) -> Result<bool> {
        let tree = self.tree();
        let children = |parent: NodeId| tree.node(parent).children().map(|it| it.id());
        let is = |id: NodeId, name| tree.node(id).value().is(name);
        let cells = |row: NodeId| Vec::from_iter(children(row).filter(|&id| is(id, "td")));
        let bodies = containers.iter().flat_map(|&id| children(id).chain([id])).filter(|&id| is(id, "tbody"));
        let mut holders = self.holders_of(matches);
        holders.extend(matches);
        let (filled, empty): (Vec<_>, Vec<_>) =
            bodies.flat_map(children).partition(|row| holders.contains(row));
        let column =
            |cells: Vec<NodeId>| Some((cells.iter().position(|it| holders.contains(it))?, cells.len()));
        let columns: HashSet<_> = filled.into_iter().map(cells).filter_map(column).collect();
        let names_cell = matches.is_empty() && compound.name.as_deref() == Some("td");
        for cells in empty.into_iter().map(cells).filter(|_| compound.relation != Kinship::NextSibling) {
            let is_meant =
                |&place: &usize| (names_cell && place > 0) || columns.contains(&(place, cells.len()));
            for text in (0..cells.len()).filter(is_meant).flat_map(|place| self.all_texts(cells[place])) {
                tape.spend(64 + text.range().len())?;
                if text.until(tape, text.start, const { Set::of(b"0123456789") })? < text.end {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn ancestry(&self, element: NodeId) -> Ancestry {
        self.lineage(element).into_iter().rev().map(Ancestor::Element).collect()
    }

    /// `element` and its ancestors, innermost first.
    pub(super) fn lineage(&self, element: NodeId) -> Vec<NodeId> {
        [element].into_iter().chain(self.tree().node(element).ancestors().map(|node| node.id())).collect()
    }

    /// Every ancestor of any of `elements`.
    pub(super) fn holders_of(&self, elements: &[NodeId]) -> HashSet<NodeId> {
        let tree = self.tree();
        let mut holders = HashSet::new();
        for &element in elements {
            tree.node(element).ancestors().find(|node| !holders.insert(node.id()));
        }
        holders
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
