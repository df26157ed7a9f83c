//! The scripts that patterns record. They skip most, since proxies and analytics add them. But a script may be a row,
//! and where a list is JSON for a script to draw, any other script may bring further rows.

use ego_tree::NodeId;

use crate::{error::Result, html::Document, selector::Query, tape::Tape};

impl Document {
    /// Makes patterns record the scripts among `sources` of JSON, and skip all others.
    pub fn record_only(&mut self, sources: impl Iterator<Item = NodeId>) {
        let scripts = Vec::from_iter(sources.filter(|&id| self.is_script(id)));
        self.recorded = self.holders_of(&scripts);
        self.recorded.extend(scripts);
    }

    /// Makes patterns record each script that may hold a row of `query`: by its attribute, or for JSON by any text.
    pub fn record_possible_rows(&mut self, tape: &mut Tape, query: &Query) -> Result<()> {
        tape.spend(16 * self.tree().size())?;
        let may_hold_row = |&id: &NodeId| {
            (!query.paths.is_empty() && self.tree().node(id).has_children())
                || query.attribute.as_ref().is_some_and(|name| self.attribute(tape, id, name).is_some())
        };
        let scripts = Vec::from_iter(self.scripts().into_iter().filter(may_hold_row));
        self.record_only(scripts.into_iter());
        Ok(())
    }

    /// Whether one of `containers` holds a script that has any text.
    pub fn has_script_with_text(&self, tape: &mut Tape, containers: &[NodeId]) -> Result<bool> {
        tape.spend(16 * self.tree().size())?;
        let mut scripts = self.scripts();
        scripts.retain(|&id| self.tree().node(id).has_children());
        let holders = self.holders_of(&scripts);
        Ok(containers.iter().any(|id| holders.contains(id)))
    }

    /// The innermost element that is or holds every recorded script, if there are any.
    pub(super) fn around_recorded(&self) -> Option<NodeId> {
        let mut scripts = if self.recorded.is_empty() { Vec::new() } else { self.scripts() };
        scripts.retain(|id| self.recorded.contains(id));
        self.common_lineage(&scripts).first().copied()
    }

    /// Whether `id` is a script, of HTML or of a drawing.
    pub fn is_script(&self, id: NodeId) -> bool {
        self.tree().node(id).value().element().is_some_and(|element| &*element.name == "script")
    }

    fn scripts(&self) -> Vec<NodeId> {
        let tree = self.tree();
        tree.nodes.root().descendants().map(|node| node.id()).filter(|&id| self.is_script(id)).collect()
    }
}
