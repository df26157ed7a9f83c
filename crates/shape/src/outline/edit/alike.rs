//! The parts of an outline that an added or omitted part could be mistaken for.
//!
//! If a row of cells gains one, nothing in the page says which is new. Under another alignment a field or a text slot
//! would read its neighbour, so the edit chooses what they read.

use std::collections::BTreeSet;

use super::may_have_figure;
use super::spots::Spot;
use crate::outline::tree::{Form, Hole, Node, Part, Reads, Role, Token};

/// What an edit does with some whole nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Moved {
    Added,
    Omitted,
}

/// The siblings of `spot` with a field or a text slot that could trade places with the `changed` nodes.
pub fn lookalikes<'a>(spot: &Spot<'a>, changed: &[Node], moved: Moved) -> Vec<&'a Node> {
    let own = Vec::from_iter(changed.iter().flat_map(tokens));
    let has_figure = own.iter().any(|it| may_have_figure(it));
    let words = BTreeSet::from_iter(own.iter().flat_map(|it| constant_words(it)));
    let starts = Vec::from_iter(ungrouped(changed).into_iter().filter_map(|it| it.0.token()));

    let start = spot.offset();
    let end = changed.last().filter(|_| moved == Moved::Omitted).map_or(start, |it| it.span.end);
    let siblings = ungrouped(&spot.siblings.nodes);
    let before = Vec::from_iter(siblings.iter().rev().filter(|it| it.0.span.end <= start));
    let after = Vec::from_iter(siblings.iter().filter(|it| it.0.span.start >= end));
    let mut found = Vec::new();
    for side in [before, after] {
        for &(node, is_required) in side {
            let first = node.token().expect("it is no group");
            let needed = required_tokens(node);
            let holes = Vec::from_iter(tokens(node).flat_map(|it| &it.parts).flat_map(Part::own_holes));
            let takes_words = holes.iter().any(|it| it.takes_words);
            let is_figure = |hole: &&Hole| !hole.takes_words && hole.role != Role::Choice;
            let has_own_word = needed.iter().flat_map(|it| constant_words(it)).any(|it| !words.contains(&it));
            // Nothing shifts past a label, nor past a figure's place if no figure has come or gone.
            if has_own_word || !has_figure && !takes_words && holes.iter().any(is_figure) {
                if is_required {
                    break;
                }
                continue;
            }
            let has_its_start = starts.iter().any(|it| may_be_one(it, first));
            let has_its_tags = needed.iter().all(|tag| own.iter().any(|it| it.name == tag.name));
            // A balance may get another class, as below zero, while its new neighbour has the usual one.
            let has_its_name = first.reads == Reads::Text || starts.iter().any(|it| it.name == first.name);
            let rivals_figure = has_figure
                && holes.iter().copied().filter(is_figure).any(|it| it.role.is_field())
                && (has_its_start || moved == Moved::Added && has_its_name);
            if rivals_figure || takes_words && has_its_start && has_its_tags {
                found.push(node);
            }
        }
    }
    found
}

/// The elements and texts that `nodes` stand for, each with whether every page has it.
fn ungrouped(nodes: &[Node]) -> Vec<(&Node, bool)> {
    let mut all = Vec::new();
    for node in nodes {
        match node.token() {
            Some(_) => all.push((node, true)),
            None => all.extend(node.sequences().flat_map(|it| ungrouped(&it.nodes)).map(|it| (it.0, false))),
        }
    }
    all
}

/// Its texts and start tags, at any depth.
fn tokens(node: &Node) -> impl Iterator<Item = &Token> {
    node.token().into_iter().chain(node.sequences().flat_map(super::tokens))
}

/// Its texts and start tags that stand in no group.
fn required_tokens(node: &Node) -> Vec<&Token> {
    match &node.form {
        Form::Leaf(token) => vec![token],
        Form::Element { start, content, .. } => {
            [start].into_iter().chain(content.nodes.iter().flat_map(required_tokens)).collect()
        }
        Form::Choice(_) | Form::Rows { .. } => Vec::new(),
    }
}

/// The runs of letters in a text's constants.
pub fn constant_words(token: &Token) -> Vec<String> {
    let written = if token.reads == Reads::Text { &token.parts[0].written[..] } else { "" };
    constants(written)
        .split(|c: char| !c.is_alphabetic())
        .filter(|it| !it.is_empty())
        .map(str::to_owned)
        .collect()
}

/// What a page shows for this part of an outline, with a space for each hole.
pub fn constants(written: &str) -> String {
    let constants = written.split('{').map(|it| it.split_once('}').map_or(it, |(_, after)| after));
    blindnotary_text::unescape(Vec::from_iter(constants).join(" ")).into_owned()
}

/// Whether both are texts, or tags with the same attributes. A value with a hole may be any.
fn may_be_one(one: &Token, other: &Token) -> bool {
    let [ours, theirs] =
        [one, other].map(|it| Vec::from_iter(it.parts.iter().filter(|it| !it.name.is_empty())));
    let may_agree = |(ours, theirs): (&&Part, &&Part)| {
        ours.name == theirs.name
            && (ours.written == theirs.written || [ours, theirs].iter().any(|it| it.written.contains('{')))
    };
    one.name == other.name && ours.len() == theirs.len() && ours.iter().zip(&theirs).all(may_agree)
}
