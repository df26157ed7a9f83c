//! Finding the elements with an id. Editions before the third read only as far as the first of them.

use std::collections::HashSet;

use ego_tree::NodeId;

use super::Document;
use crate::{
    edition::{Edition, v1},
    error::{Kind, Result},
    tape::Tape,
};

impl Document {
    /// The elements with this id in the tree's order, as far as the page is read. Copies that a browser makes
    /// of one tag count once.
    pub fn by_id(&mut self, tape: &mut Tape, id: &str) -> Result<Vec<NodeId>> {
        if (self.edition >= Edition::V3 || tape.is_open())
            && let Err(error) = self.read_all(tape)
        {
            // Only the element must be whole in a page that may be cut short, or in an earlier edition's.
            let is_cut = self.may_be_cut && self.at >= tape.len() && error.kind == Kind::Selector;
            if !is_cut && self.edition >= Edition::V3 {
                return Err(error);
            }
        }
        // Tags, since the elements may be built anew.
        let mut matches = Vec::new();
        let mut asked = 0;
        loop {
            while asked < self.tree().tags.len() && (matches.is_empty() || self.edition != Edition::V1) {
                if self.has_id(tape, asked, id)? {
                    matches.push(asked);
                }
                asked += 1;
            }
            let first = matches.first().and_then(|&tag| self.tree().tags[tag].element);
            if first.is_some_and(|first| self.is_final(first)) || !self.advance(tape)? {
                break;
            }
        }
        tape.spend(16 * asked)?;
        let tree = self.tree();
        match matches[..] {
            [] => Ok(Vec::new()),
            [only] if !tree.tags[only].is_copied => Ok(Vec::from_iter(tree.tags[only].element)),
            _ => {
                tape.spend(16 * tree.size())?;
                let is_match = |tag: usize| matches.binary_search(&tag).is_ok();
                let merged: Vec<_> =
                    tree.merged.iter().filter(|&&(_, tag)| is_match(tag)).map(|it| it.0).collect();
                let mut seen = HashSet::new();
                let found = tree.nodes.root().descendants().filter(|node| {
                    let tag = node.value().element().and_then(|element| element.tag);
                    tag.is_some_and(|tag| is_match(tag) && seen.insert(tag)) || merged.contains(&node.id())
                });
                Ok(found.map(|node| node.id()).collect())
            }
        }
    }

    /// Whether the start tag with this number gives an element of the page this id.
    fn has_id(&self, tape: &mut Tape, tag: usize, id: &str) -> Result<bool> {
        let tree = self.tree();
        let start = &tree.tags[tag];
        let Some(value) = self.attribute_of(tape, &start.tag, "id") else { return Ok(false) };
        let in_page = |element| tree.node(element).ancestors().all(|node| node.id() != tree.limbo);
        let is_template = self.is_name(&tape.bytes()[start.tag.name.clone()], "template");
        let is_equal = match self.edition {
            // That edition proved nothing about a template's own id.
            Edition::V1 if is_template && !tape.is_shown(value.range()) => false,
            Edition::V1 => start.element.is_none_or(in_page) && v1::is_id(tape, &value, id)?,
            _ => value.equals(tape, id, false)?,
        };
        // A later `body` tag gives only the attributes that the first lacks.
        let gives_it =
            |element| self.attribute(tape, element, "id").is_some_and(|own| own.start == value.start);
        Ok(is_equal && start.element.is_some_and(|element| in_page(element) && gives_it(element)))
    }

    /// Whether no later markup can add to `element`, or put another before it.
    fn is_final(&self, element: NodeId) -> bool {
        let open = self.open_elements();
        let tree = self.tree();
        // What is misplaced in a table goes before it.
        // An earlier edition stopped before any later table, though a page that is all disclosed is read further.
        let is_read = |id: NodeId| self.edition >= Edition::V3 || self.failure.is_none() || id < element;
        let in_table = self.edition != Edition::V1
            && !self.is_xml()
            && open.iter().any(|&id| tree.node(id).value().is("table") && is_read(id));
        // `</form>` leaves open what is in the form.
        let holds = |&id: &NodeId| {
            id == element || tree.node(id).parent().is_some_and(|parent| parent.id() == element)
        };
        !in_table && !open.iter().any(holds)
    }
}
