//! Telling whether two rows of a page stand in the same kind of place.
//!
//! No element has a special meaning here. A heading, a legend, a caption, a banner row and a sibling in XML are all
//! just what stands between rows, at some level around them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use blindnotary_shape::markup::INLINE;

use super::tree::Tree;
use crate::wording::{is_figure, without_figures};

/// A page with some rows marked.
pub struct Sections<'t> {
    tree: &'t Tree,
    /// For each token, how many before it are in rows.
    covered: Vec<usize>,
    /// For each element that was asked about, the index in `texts` of what sets it apart.
    labels: BTreeMap<usize, usize>,
    /// For each of those elements, the last text before it among its siblings.
    last_texts: BTreeMap<usize, String>,
    texts: Vec<String>,
    indices: BTreeMap<String, usize>,
}

impl<'t> Sections<'t> {
    pub fn new(tree: &'t Tree, rows: impl IntoIterator<Item = Range<usize>>) -> Self {
        let in_rows = BTreeSet::from_iter(rows.into_iter().flatten());
        let mut covered = vec![0];
        for token in 0..tree.tokens.len() {
            covered.push(covered[token] + usize::from(in_rows.contains(&token)));
        }
        Self {
            tree,
            covered,
            labels: BTreeMap::new(),
            last_texts: BTreeMap::new(),
            texts: Vec::new(),
            indices: BTreeMap::new(),
        }
    }

    /// All that stands around the row at `start`, the nearest first. Equal texts have equal numbers.
    pub fn around(&mut self, start: usize) -> Vec<usize> {
        let tree = self.tree;
        let mut around = Vec::new();
        for element in tree.lineage(start) {
            if element != start {
                around.push(self.index(&tree.spelled(element)));
            }
            if !self.labels.contains_key(&element) {
                self.label_children(tree.lineage(element).nth(1));
            }
            around.extend(self.labels.get(&element));
        }
        around
    }

    /// The last text before the row at `start` at each level that has one, the nearest first.
    pub fn last_texts(&mut self, start: usize) -> Vec<String> {
        self.around(start);
        self.tree.lineage(start).filter_map(|it| self.last_texts.get(&it).cloned()).collect()
    }

    /// In words, what one result of [`Sections::around`] has and the `other` lacks.
    pub fn difference(&self, one: &[usize], other: &[usize]) -> String {
        let own = one.iter().filter(|it| !other.contains(it)).map(|&it| &*self.texts[it]);
        Vec::from_iter(own.filter(|text| !text.is_empty())).join(" in ")
    }

    fn index(&mut self, text: &str) -> usize {
        let index = *self.indices.entry(without_figures(text)).or_insert(self.texts.len());
        if index == self.texts.len() {
            self.texts.push(text.to_owned());
        }
        index
    }

    /// Gives each child that has rows the last text before it. An only one also gets the text after it.
    fn label_children(&mut self, parent: Option<usize>) {
        let tree = self.tree;
        let span = parent.map_or(0..tree.tokens.len(), |it| tree.texts_of(&tree.span(it)));
        let mut children: Vec<usize> = Vec::new();
        let mut gap: Vec<String> = Vec::new();
        let mut label = self.index("");
        let mut last: Option<String> = None;
        let mut token = span.start;
        while token < span.end {
            let inner = tree.span(token);
            if Some(token) != parent
                && !tree.tag(token).is_end
                && self.covered[inner.end] > self.covered[token]
            {
                if !gap.is_empty() {
                    last = gap.last().cloned();
                    label = self.index(&std::mem::take(&mut gap).join(" "));
                }
                self.labels.insert(token, label);
                self.last_texts.extend(last.clone().map(|text| (token, text)));
                children.push(token);
                // Without an end tag, the text after its last token is its own.
                token = inner.end - 1;
                if tree.texts_of(&inner).contains(&token) {
                    token += 1;
                    continue;
                }
            } else if Some(token) != parent && is_icon(tree, token) {
                gap.push(tree.spelled(token));
            }
            gap.extend(Some(tree.text(token)).filter(|text| !text.trim().is_empty()));
            token += 1;
        }
        if let [only] = children[..] {
            let both = format!("{} {}", self.texts[label], gap.join(" "));
            let both = self.index(both.trim());
            self.labels.insert(only, both);
        }
    }
}

/// Whether an element has no text, and may show something by its attributes.
fn is_icon(tree: &Tree, element: usize) -> bool {
    let tag = tree.tag(element);
    INLINE.contains(&&*tag.name) && !tag.attributes.is_empty() && tree.read(&tree.span(element)).is_empty()
}

/// Whether a row has a number such as an amount, and so isn't a mere label.
pub fn has_figure(tree: &Tree, row: &Range<usize>) -> bool {
    tree.read_all(row).split_whitespace().any(is_figure)
}
