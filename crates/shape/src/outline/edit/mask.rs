//! Keeps a customer's own words out of an addition.
//!
//! An addition that has a [lookalike](super::alike) may be the old element, with the text that the outline hides.

use std::collections::BTreeSet;

use super::alike::{Moved, constant_words, lookalikes};
use super::spots::Spot;
use super::{Change, Edit, Effect, MASK};
use crate::language::Shape;
use crate::outline::Outline;
use crate::outline::tree::{Node, Part, Reads};

impl Outline {
    /// `edit`, with a mask for each text and attribute of an addition that a lookalike would have hidden.
    pub(super) fn masked(&self, shape: &mut Shape, spot: &Spot, edit: Edit) -> Edit {
        let (Change::Add(markup), Ok(Effect::Add(added))) =
            (&edit.change, self.apply(shape, spot, &edit).map(|it| it.effect))
        else {
            return edit;
        };
        let alike = lookalikes(spot, &added.nodes, Moved::Added);
        let hidden = alike.into_iter().flat_map(|node| parts(node, ""));
        let hidden = hidden.filter(|it| it.part.own_holes().any(|hole| hole.takes_words));
        let hidden = BTreeSet::from_iter(hidden.map(|it| (it.path, &it.part.name)));
        let mut masked = markup.clone();
        for Located { path, node, part } in added.nodes.iter().flat_map(|it| parts(it, "")).rev() {
            let is_figure =
                part.name.is_empty() && node.token().is_some_and(|it| constant_words(it).is_empty());
            // A text may have gained an element around it.
            if is_figure || !hidden.iter().any(|(outer, name)| **name == part.name && path.starts_with(outer))
            {
                continue;
            }
            let start = node.span.start + markup[node.span.clone()].find(&part.written).unwrap_or_default();
            let mask = match part.written.split_once('=').filter(|_| !part.name.is_empty()) {
                Some((name, value)) => {
                    let quote = value.trim_ascii_start().matches(['"', '\'']).next().unwrap_or_default();
                    format!("{name}={quote}{MASK}{quote}")
                }
                None => MASK.to_owned(),
            };
            masked.replace_range(start..start + part.written.len(), &mask);
        }
        Edit { change: Change::Add(masked), ..edit }
    }
}

/// A text or an attribute.
struct Located<'a> {
    /// The names of the elements around it, each followed by a space.
    path: String,
    node: &'a Node,
    part: &'a Part,
}

/// The texts and attributes of `node` and of all inside it, in order. It stands in the elements of `outer`.
fn parts<'a>(node: &'a Node, outer: &str) -> Vec<Located<'a>> {
    let name = node.token().filter(|it| it.reads != Reads::Text).map(|it| format!("{} ", it.name));
    let path = format!("{outer}{}", name.unwrap_or_default());
    let own = node.token().into_iter().flat_map(|token| {
        token.parts.iter().filter(|part| token.reads == Reads::Text || part.written.contains('='))
    });
    let inner = node.sequences().flat_map(|it| &it.nodes).flat_map(|it| parts(it, &path));
    own.map(|part| Located { path: path.clone(), node, part }).chain(inner).collect()
}
