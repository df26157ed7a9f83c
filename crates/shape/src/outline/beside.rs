//! The words that stand beside a field's values, such as an amount's currency and its kind of account.

use super::edit::words;
use super::tree::{Form, Reads, Sequence, Token};
use crate::{Shape, language};

/// An element with more constant texts than this is no label.
const MOST_TEXTS: usize = 4;

impl Shape {
    /// The constant texts that stand beside every value of this field: in its object, or in the smallest element around
    /// it that has any. It knows nothing of edits.
    pub fn beside(&self, name: &str) -> Vec<String> {
        let Some(field) = self.fields.iter().position(|it| it.name == name) else { return Vec::new() };
        let mut places = Vec::new();
        for mut node in self.requests.iter().filter_map(|it| it.body.json().cloned()) {
            node.visit(&mut |node| {
                let language::Form::Object(members) = &node.form else { return };
                let constants = members.iter().filter_map(|(key, node)| match &node.form {
                    language::Form::Text(text) => Some(format!("{key}: {text}")),
                    _ => None,
                });
                let has_field =
                    members.iter().any(|it| matches!(it.1.form, language::Form::Field(it) if it == field));
                places.extend(has_field.then(|| constants.collect()));
            });
        }
        let hole = format!("{{{name}}}");
        places.extend(self.outlines().flat_map(|(_, outline)| around(&outline.written.root, &hole).0));
        let shared = |mut ours: Vec<String>, theirs: Vec<String>| {
            ours.retain(|text| theirs.contains(text));
            ours
        };
        places.into_iter().reduce(shared).unwrap_or_default()
    }
}

/// The texts around each place in `sequence` that has `hole`, and all the texts that it has outside its groups.
fn around(sequence: &Sequence, hole: &str) -> (Vec<Vec<String>>, Vec<String>) {
    let (mut places, mut texts) = (Vec::new(), Vec::new());
    let has_hole = |token: &Token| token.parts.iter().any(|part| part.written.contains(hole));
    let is_constant =
        |token: &&Token| token.reads == Reads::Text && token.pieces().any(|it| it.hole().is_none());
    for node in &sequence.nodes {
        places.extend(node.token().filter(|it| has_hole(it)).map(|_| Vec::new()));
        texts.extend(node.token().filter(is_constant).map(|token| words(&token.parts[0])));
        for (inner_places, inner_texts) in node.sequences().map(|it| around(it, hole)) {
            places.extend(inner_places);
            texts.extend(inner_texts.into_iter().filter(|_| matches!(node.form, Form::Element { .. })));
        }
    }
    if texts.len() <= MOST_TEXTS {
        places.iter_mut().filter(|it| it.is_empty()).for_each(|it| it.clone_from(&texts));
    }
    (places, texts)
}
