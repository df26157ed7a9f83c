//! XHTML's tree, in which every element is closed by its own tag and none is implied.

use std::{cell::RefCell, collections::HashSet, ops::Range, rc::Rc};

use ego_tree::NodeId;
use encoding_rs::{Encoding, UTF_8};

use super::{
    check_depth, ill_formed,
    tokens::{Tag, Token},
    tree::{Content, Element, Tree},
    xml::{self, Part, Rules},
};
use crate::{
    charset,
    error::Result,
    tape::{Set, Tape},
    text::{Entities, SPACE},
};

pub(super) struct Xhtml {
    tree: Rc<RefCell<Tree>>,
    /// Outermost first.
    pub open: Vec<NodeId>,
    has_token: bool,
    has_doctype: bool,
    has_dtd: bool,
    /// The prefixes of attributes' names that have been declared so far.
    prefixes: HashSet<Vec<u8>>,
}

/// The encoding that the XML declaration at `start` names, or else UTF-8.
pub(super) fn declared_encoding(tape: &mut Tape, start: usize) -> Result<&'static Encoding> {
    if !tape.has(start, b"<?xml ")? {
        return Ok(UTF_8);
    }
    let declaration = String::from_utf8_lossy(tape.word(start, Set::of(b">"))?);
    match declaration.split_once("encoding").and_then(|(_, rest)| rest.split(['"', '\'']).nth(1)) {
        Some(label) => charset::for_html(charset::named(label)?),
        None => Ok(UTF_8),
    }
}

impl Xhtml {
    pub fn new(tree: Rc<RefCell<Tree>>) -> Self {
        let prefixes = [b"xml".to_vec(), b"xmlns".to_vec()].into();
        Self { tree, open: Vec::new(), has_token: false, has_doctype: false, has_dtd: false, prefixes }
    }

    /// Whether XML allows the next `token`, which lies in `range`, to be spelled as it is. It discloses no more of it.
    pub fn is_allowed(
        &mut self,
        tape: &mut Tape,
        token: &Token,
        range: Range<usize>,
        is_utf8: bool,
    ) -> Result<bool> {
        let is_first = !std::mem::replace(&mut self.has_token, true);
        let has_dtd = self.has_dtd;
        let fits = |tape: &mut Tape, part, range: Range<usize>| {
            let rules = Rules { part, is_utf8, has_dtd };
            let shape = tape.shapes(rules, xml::EFFORT, |rules| Ok(vec![rules.shape()]))?.remove(0);
            tape.has_shape(vec![range], shape)
        };
        match token {
            Token::Text(range) => fits(tape, Part::Text, range.clone()),
            Token::Raw(range) => fits(tape, Part::Raw, range.clone()),
            Token::Comment if tape.is(range.start + 1, b'!')? => {
                let inside = range.start + "<!--".len()..range.end - "-->".len();
                Ok(inside.start <= inside.end && fits(tape, Part::Comment, inside)?)
            }
            Token::Comment => {
                Ok((is_first || !tape.has(range.start, b"<?xml ")?) && fits(tape, Part::Raw, range)?)
            }
            Token::Doctype(range) => {
                self.has_dtd = tape.show(range.clone())?.iter().any(|byte| b"\"'".contains(byte));
                let has_root = self.tree.borrow().nodes.root().has_children();
                Ok(!std::mem::replace(&mut self.has_doctype, true) && !has_root)
            }
            Token::End(tag) => Ok(tape.show(tag.name.end..range.end)?.trim_ascii() == b">"),
            Token::Start(tag) => {
                for attribute in &tag.attributes {
                    if !fits(tape, Part::AttributeValue, attribute.value.clone())? {
                        return Ok(false);
                    }
                }
                Ok(self.has_allowed_names(tape.bytes(), tag, range.end))
            }
            Token::Nothing | Token::Eof => Ok(true),
        }
    }

    /// Whether the names in the start `tag` that ends at `end` are XML's, distinct, and parted by white space alone.
    fn has_allowed_names(&mut self, page: &[u8], tag: &Tag, end: usize) -> bool {
        let is_name = |name: &[u8]| {
            let may_start = |byte: &u8| byte.is_ascii_alphabetic() || *byte == b'_' || !byte.is_ascii();
            name.first().is_some_and(may_start)
                && name.iter().all(|byte| may_start(byte) || byte.is_ascii_digit() || b"-.:".contains(byte))
        };
        let names = HashSet::<_>::from_iter(tag.attributes.iter().map(|it| &page[it.name.clone()]));
        self.prefixes.extend(names.iter().filter_map(|name| Some(name.strip_prefix(b"xmlns:")?.to_vec())));
        let is_declared = |name: &[u8]| {
            name.iter().position(|&byte| byte == b':').is_none_or(|len| self.prefixes.contains(&name[..len]))
        };
        let mut at = tag.name.end;
        let are_parted = tag.attributes.iter().all(|attribute| {
            let gap = page.get(std::mem::replace(&mut at, attribute.value.end + 1)..attribute.name.start);
            gap.is_some_and(|gap| !gap.is_empty() && gap.trim_ascii().is_empty())
        });
        are_parted
            && matches!(page.get(at..end).map(<[u8]>::trim_ascii), Some(b">" | b"/>"))
            && is_name(&page[tag.name.clone()])
            && names.len() == tag.attributes.len()
            && names.iter().all(|name| is_name(name) && is_declared(name))
    }

    /// Takes the token that ends at `at`.
    pub fn take(&mut self, tape: &mut Tape, token: Token, at: usize) -> Result<()> {
        let is_well_formed = match (token, self.open.last()) {
            (Token::Start(tag), _) => self.start(tape, tag)?,
            (Token::End(tag), Some(&current)) => {
                self.open.pop();
                let tree = self.tree.borrow();
                let name = tree.node(current).value().element().map(|element| element.name.as_bytes());
                name == Some(&tape.bytes()[tag.name])
            }
            (Token::Text(range), Some(_)) => self.append(Content::Text(range, Some(Entities::Text))),
            (Token::Raw(range), Some(_)) => self.append(Content::Text(range, None)),
            (Token::Text(range), None) => tape.past(range.start, SPACE)? == range.end,
            // An internal subset can define entities that hold tags.
            (Token::Doctype(range), None) => !tape.show(range)?.contains(&b'['),
            (Token::Comment, _) | (Token::Eof, None) => true,
            _ => false,
        };
        if is_well_formed { check_depth(self.open.len()) } else { Err(ill_formed(at)) }
    }

    fn append(&self, text: Content) -> bool {
        let tree = &mut *self.tree.borrow_mut();
        let parent = self.parent(tree);
        tree.node_mut(parent).append(text);
        true
    }

    /// Where the next node goes.
    fn parent(&self, tree: &Tree) -> NodeId {
        match self.open.last() {
            Some(&current) if tree.node(current).value().is("template") => tree.limbo,
            Some(&current) => current,
            None => tree.nodes.root().id(),
        }
    }

    fn start(&mut self, tape: &Tape, tag: Tag) -> Result<bool> {
        let tree = &mut *self.tree.borrow_mut();
        let name = String::from_utf8_lossy(&tape.bytes()[tag.name.clone()]);
        let parent = self.parent(tree);
        let holds_html = |parent: &Element| parent.is_html || &*parent.name == "foreignObject";
        let in_html = tree.node(parent).value().element().is_none_or(holds_html);
        let is_html = in_html && !matches!(&*name, "svg" | "math");
        // With a prefix, or without the root's namespace, an element need not be what its name says.
        let has_namespace = tag.attributes.iter().any(|it| &tape.bytes()[it.name.clone()] == b"xmlns");
        let is_plain = match self.open.last() {
            None => name == "html" && has_namespace && !tree.nodes.root().has_children(),
            Some(_) => !name.contains(':'),
        };
        let self_closing = tag.self_closing;
        let tag = (!tag.attributes.is_empty()).then(|| tree.add_tag(tag));
        let element = tree.create(Element { name: name.into(), is_html, tag });
        tree.node_mut(parent).append_id(element);
        self.open.extend((!self_closing).then_some(element));
        Ok(is_plain)
    }
}
