//! Takes html5ever's steps of tree construction.

use std::{
    borrow::Cow,
    cell::{Cell, RefCell},
    rc::Rc,
};

use ego_tree::NodeId;
use html5ever::{
    Attribute, LocalName, QualName, local_name, ns,
    tendril::StrTendril,
    tree_builder::{ElementFlags, NodeOrText, QuirksMode, TreeSink},
};

use crate::html::tree::{Content, Element, Tree};

/// The attribute in which a tag carries its number through the builder.
pub(super) const NUMBER: LocalName = local_name!("index");

pub(super) struct Sink {
    pub tree: Rc<RefCell<Tree>>,
    /// The texts that the builder was given a stand-in for, and hasn't placed yet.
    pub texts: RefCell<Vec<NodeId>>,
    /// The last element whose name the builder asked for.
    pub last_named: Cell<Option<NodeId>>,
}

#[derive(Clone)]
pub(super) struct Handle {
    /// None for a comment.
    pub id: Option<NodeId>,
    pub name: QualName,
    /// Whether it is MathML's `annotation-xml`, and says that it holds HTML.
    holds_html: bool,
}

impl Handle {
    fn unnamed(id: Option<NodeId>) -> Self {
        Self { id, name: QualName::new(None, ns!(), local_name!("")), holds_html: false }
    }
}

impl Sink {
    /// Moves what `child` stands for by `place`.
    fn insert(&self, target: &Handle, child: NodeOrText<Handle>, place: impl Fn(&mut Tree, NodeId, NodeId)) {
        let tree = &mut *self.tree.borrow_mut();
        let Some(target) = target.id else { return };
        match child {
            NodeOrText::AppendNode(child) => {
                child.id.into_iter().for_each(|child| place(tree, target, child))
            }
            NodeOrText::AppendText(_) => {
                self.texts.borrow_mut().drain(..).for_each(|text| place(tree, target, text))
            }
        }
    }
}

fn number(attributes: &[Attribute]) -> Option<usize> {
    attributes.first().and_then(|attribute| attribute.value.parse().ok())
}

impl TreeSink for Sink {
    type Handle = Handle;
    type Output = ();
    type ElemName<'a> = &'a QualName;

    fn finish(self) {}

    fn parse_error(&self, _: Cow<'static, str>) {}

    fn get_document(&self) -> Handle {
        Handle::unnamed(Some(self.tree.borrow().nodes.root().id()))
    }

    fn elem_name<'a>(&'a self, target: &'a Handle) -> &'a QualName {
        self.last_named.set(target.id);
        &target.name
    }

    fn create_element(&self, name: QualName, attributes: Vec<Attribute>, flags: ElementFlags) -> Handle {
        let element =
            Element { name: name.local.clone(), is_html: name.ns == ns!(html), tag: number(&attributes) };
        let id = Some(self.tree.borrow_mut().create(element));
        Handle { id, name, holds_html: flags.mathml_annotation_xml_integration_point }
    }

    fn create_comment(&self, _: StrTendril) -> Handle {
        Handle::unnamed(None)
    }

    fn create_pi(&self, _: StrTendril, _: StrTendril) -> Handle {
        Handle::unnamed(None)
    }

    fn append(&self, parent: &Handle, child: NodeOrText<Handle>) {
        self.insert(parent, child, |tree, parent, child| {
            tree.node_mut(parent).append_id(child);
        });
    }

    fn append_before_sibling(&self, sibling: &Handle, child: NodeOrText<Handle>) {
        self.insert(sibling, child, |tree, sibling, child| {
            tree.node_mut(sibling).insert_id_before(child);
        });
    }

    /// Only a script can take a table from its parent.
    fn append_based_on_parent_node(&self, table: &Handle, _: &Handle, child: NodeOrText<Handle>) {
        self.append_before_sibling(table, child);
    }

    fn append_doctype_to_document(&self, _: StrTendril, _: StrTendril, _: StrTendril) {}

    fn get_template_contents(&self, _: &Handle) -> Handle {
        Handle::unnamed(Some(self.tree.borrow().limbo))
    }

    fn same_node(&self, one: &Handle, other: &Handle) -> bool {
        one.id == other.id
    }

    fn set_quirks_mode(&self, mode: QuirksMode) {
        self.tree.borrow_mut().quirks = mode == QuirksMode::Quirks;
    }

    fn add_attrs_if_missing(&self, target: &Handle, attributes: Vec<Attribute>) {
        let tree = &mut *self.tree.borrow_mut();
        if let Some((element, tag)) = target.id.zip(number(&attributes)) {
            tree.merged.push((element, tag));
            tree.tags[tag].element = Some(element);
        }
    }

    fn remove_from_parent(&self, target: &Handle) {
        if let Some(id) = target.id {
            self.tree.borrow_mut().node_mut(id).detach();
        }
    }

    fn reparent_children(&self, old: &Handle, new: &Handle) {
        let tree = &mut *self.tree.borrow_mut();
        let Some((old, new)) = old.id.zip(new.id) else { return };
        while let Some(child) = tree.node(old).first_child().map(|child| child.id()) {
            tree.node_mut(new).append_id(child);
        }
    }

    fn is_mathml_annotation_xml_integration_point(&self, handle: &Handle) -> bool {
        handle.holds_html
    }
}

impl Sink {
    pub fn new(tree: Rc<RefCell<Tree>>) -> Self {
        Self { tree, texts: RefCell::default(), last_named: Cell::default() }
    }

    /// Makes a text, which goes where the builder puts the next.
    pub fn queue(&self, text: Content) -> NodeId {
        let id = self.tree.borrow_mut().nodes.orphan(text).id();
        self.texts.borrow_mut().push(id);
        id
    }
}
