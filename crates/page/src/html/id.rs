//! Finding the first element with an id, and reading no further than it takes to be sure of that.

use ego_tree::NodeId;

use super::Document;
use crate::{
    Edition,
    error::Result,
    tape::{Set, Tape},
    text::Text,
};

impl Document {
    /// The element that a browser's `getElementById` gives.
    pub fn by_id(&mut self, tape: &mut Tape, id: &str) -> Result<Option<NodeId>> {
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
            if first.is_some_and(|first| self.is_settled(first)) || !self.advance(tape)? {
                break;
            }
        }
        tape.spend(16 * asked)?;
        let tree = self.tree();
        match matches[..] {
            [] => Ok(None),
            [only] if !tree.tags[only].is_copied => Ok(tree.tags[only].element),
            _ => {
                tape.spend(16 * tree.size())?;
                let is_match = |tag: usize| matches.binary_search(&tag).is_ok();
                let merged: Vec<_> =
                    tree.merged.iter().filter(|&&(_, tag)| is_match(tag)).map(|it| it.0).collect();
                let first = tree.nodes.root().descendants().find(|node| {
                    let tag = node.value().element().and_then(|element| element.tag);
                    tag.is_some_and(is_match) || merged.contains(&node.id())
                });
                Ok(first.map(|node| node.id()))
            }
        }
    }

    /// The id of the next tag from the `asked`th on that has one. It is disclosed.
    pub fn next_id(&mut self, tape: &mut Tape, asked: &mut usize) -> Result<Option<String>> {
        loop {
            let tag = self.tree().tags.get(*asked).map(|start| self.attribute_of(tape, &start.tag, "id"));
            *asked += usize::from(tag.is_some());
            match tag {
                Some(Some(id))
                    if let Ok(id) = id.decode(tape)
                        && self.has_id(tape, *asked - 1, &id)? =>
                {
                    return Ok(Some(id));
                }
                None if !self.advance(tape)? => return Ok(None),
                _ => {}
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
            Edition::V1 => start.element.is_none_or(in_page) && equals_in_first_edition(tape, &value, id)?,
            _ => value.equals(tape, id, false)?,
        };
        // A later `body` tag gives only the attributes that the first lacks.
        let gives_it =
            |element| self.attribute(tape, element, "id").is_some_and(|own| own.start == value.start);
        Ok(is_equal && start.element.is_some_and(|element| in_page(element) && gives_it(element)))
    }

    /// Whether no later markup can add to `element`, or put another before it.
    fn is_settled(&self, element: NodeId) -> bool {
        let open = self.open_elements();
        let tree = self.tree();
        // What is misplaced in a table goes before it.
        let in_table = self.edition != Edition::V1
            && !self.is_xml()
            && open.iter().any(|&id| tree.node(id).value().is("table"));
        // `</form>` leaves open what is in the form.
        let holds = |&id: &NodeId| {
            id == element || tree.node(id).parent().is_some_and(|parent| parent.id() == element)
        };
        !in_table && !open.iter().any(holds)
    }
}

fn equals_in_first_edition(tape: &mut Tape, value: &Text, id: &str) -> Result<bool> {
    if tape.within(value.range(), Set::of(b"&"))? == value.end {
        return value.has_bytes_of(tape, id);
    }
    tape.show(value.range())?;
    Ok(value.decode(tape).is_ok_and(|value| value == id))
}
