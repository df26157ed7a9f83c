//! A page's tree, whose texts and attribute values are places on the tape.

use std::{collections::HashSet, ops::Range};

use ego_tree::{NodeId, NodeMut, NodeRef};
use html5ever::LocalName;

use super::tokens::Tag;
use crate::text::Entities;

pub(super) struct Tree {
    pub nodes: ego_tree::Tree<Content>,
    /// Holds the content of every `template`, which isn't part of the page.
    pub limbo: NodeId,
    /// Every start tag, in the page's order.
    pub tags: Vec<StartTag>,
    /// Later `html` and `body` tags, whose attributes go to the first.
    pub merged: Vec<(NodeId, usize)>,
    /// The elements whose content a `template` in them replaces.
    pub shadow_hosts: HashSet<NodeId>,
    /// The name of each kind of element.
    pub names: HashSet<LocalName>,
    /// Whether the page lacks a modern doctype.
    pub quirks: bool,
}

pub(super) enum Content {
    Root,
    Element(Element),
    Text(Range<usize>, Option<Entities>),
}

pub(super) struct Element {
    pub name: LocalName,
    /// Not SVG or MathML.
    pub is_html: bool,
    /// None if it is implied, or if its tag has no attributes.
    pub tag: Option<usize>,
}

pub(super) struct StartTag {
    pub tag: Tag,
    /// The first element that has its attributes. Browsers drop some tags.
    pub element: Option<NodeId>,
    /// Whether browsers reopened that element as a copy.
    pub is_copied: bool,
}

impl Content {
    pub fn element(&self) -> Option<&Element> {
        if let Self::Element(element) = self { Some(element) } else { None }
    }

    pub fn is(&self, name: &str) -> bool {
        self.element().is_some_and(|element| element.is_html && &*element.name == name)
    }
}

impl Tree {
    pub fn new() -> Self {
        let mut nodes = ego_tree::Tree::new(Content::Root);
        let limbo = nodes.orphan(Content::Root).id();
        Self {
            nodes,
            limbo,
            tags: Vec::new(),
            merged: Vec::new(),
            shadow_hosts: HashSet::new(),
            names: HashSet::new(),
            quirks: false,
        }
    }

    pub fn size(&self) -> usize {
        self.nodes.values().len() + self.tags.len()
    }

    pub fn node(&self, id: NodeId) -> NodeRef<'_, Content> {
        self.nodes.get(id).expect("nodes are never removed")
    }

    pub fn node_mut(&mut self, id: NodeId) -> NodeMut<'_, Content> {
        self.nodes.get_mut(id).expect("nodes are never removed")
    }

    /// Keeps `tag`, and gives its number.
    pub fn add_tag(&mut self, tag: Tag) -> usize {
        self.tags.push(StartTag { tag, element: None, is_copied: false });
        self.tags.len() - 1
    }

    /// Makes an element that has no parent yet.
    pub fn create(&mut self, element: Element) -> NodeId {
        let tag = element.tag;
        self.names.insert(element.name.clone());
        let id = self.nodes.orphan(Content::Element(element)).id();
        if let Some(tag) = tag.map(|tag| &mut self.tags[tag]) {
            tag.is_copied = *tag.element.get_or_insert(id) != id;
        }
        id
    }

    /// The tags that give an element its attributes. Of several with one name, the first counts.
    pub fn tags_of(&self, id: NodeId) -> impl Iterator<Item = &Tag> {
        let content = self.node(id).value();
        let merged = if content.is("html") || content.is("body") { &self.merged[..] } else { &[] };
        let merged = merged.iter().filter(move |(element, _)| *element == id).map(|&(_, tag)| tag);
        content
            .element()
            .and_then(|element| element.tag)
            .into_iter()
            .chain(merged)
            .map(|tag| &self.tags[tag].tag)
    }
}
