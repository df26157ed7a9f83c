//! A sample page as a tree, with each part spelled as an outline would have it. Drafts compare such trees.

use std::ops::Range;

use blindnotary_text::Charset;

use super::cut::context::Context;
use super::cut::{self, Cut, Element, Inside, Refusal, Siblings};
use super::defaults::is_unshown;
pub use super::defaults::tells_nothing;
use super::write::Writer;
use crate::Veiled;
use crate::veil::Veil;

/// What a [`Node`] has in place of a secret.
pub const SECRET: &str = "{text}";

/// A text or an element of a page.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Node {
    /// Its bytes in the page.
    pub span: Range<usize>,
    /// An element's name. A text has none, and what is neither has `!`.
    pub name: String,
    /// The constants of its start tag, which stand around its `values`. A text has none.
    pub start: Vec<String>,
    /// Those of its attributes, or else the text itself.
    pub values: Vec<Value>,
    /// What stands inside it.
    pub children: Vec<Node>,
    /// What follows its children, unless it can have none.
    pub end: Option<String>,
    /// The bytes of a script or a style sheet.
    pub code: Option<Range<usize>>,
}

/// A text, or the value of an attribute.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    /// The attribute's, with a `'` for each earlier one of that name.
    pub name: String,
    /// As a constant of an outline, but with [`SECRET`] for each secret.
    pub written: String,
    /// Whether it may be `{any}` away from fields, and whether it may be in or around a row or a field.
    pub is_unshown: [bool; 2],
    /// Whether a reader takes it for a text, as XML's attributes are.
    pub is_text: bool,
}

/// The texts and elements of `page`, which has these `secrets`.
pub fn nodes(page: &[u8], is_html: bool, charset: Charset, secrets: &[Veiled]) -> Result<Vec<Node>, Refusal> {
    let veil = Veil::default();
    let writer = Writer { page, charset, marks: &[], veil: &veil, hides_digits: false };
    Sampler { writer, secrets }.siblings(&cut::page(page, is_html)?)
}

struct Sampler<'a> {
    writer: Writer<'a>,
    secrets: &'a [Veiled],
}

impl Sampler<'_> {
    fn siblings(&self, siblings: &Siblings) -> Result<Vec<Node>, Refusal> {
        siblings.cuts.iter().map(|cut| self.node(cut, siblings.context)).collect()
    }

    fn node(&self, cut: &Cut, context: Context) -> Result<Node, Refusal> {
        let span = cut.span();
        Ok(match cut {
            Cut::Element(element) => self.element(element, context)?,
            Cut::Text(_) => {
                let written = self.veiled(span.clone(), |span| self.writer.text(span, context))?;
                let values =
                    vec![Value { name: String::new(), written, is_unshown: [false; 2], is_text: true }];
                Node { span, values, ..Node::default() }
            }
            Cut::Stray(_) | Cut::Group(..) => Node {
                name: "!".to_owned(),
                start: vec![self.constant(span.clone())?],
                span,
                ..Node::default()
            },
        })
    }

    fn element(&self, element: &Element, context: Context) -> Result<Node, Refusal> {
        let tag = &element.start;
        let name = if tag.name.is_empty() { "!" } else { &tag.name }.to_owned();
        let mut node = Node { span: element.span(), name, ..Node::default() };
        let mut at = tag.span.start;
        for attribute in tag.attributes.iter().filter(|it| it.value.start > it.span.start) {
            node.start.push(self.constant(at..attribute.value.start)?);
            let earlier =
                node.values.iter().filter(|it| it.name.trim_end_matches('\'') == attribute.name).count();
            node.values.push(Value {
                name: attribute.name.clone() + &"'".repeat(earlier),
                is_text: context.is_xml(),
                written: self.constant(attribute.value.clone())?,
                is_unshown: [false, true].map(|is_near| {
                    !context.is_xml() && is_unshown(attribute, tag, self.writer.page, is_near)
                }),
            });
            at = attribute.value.end;
        }
        node.start.push(self.constant(at..tag.span.end)?);
        let end = element.end.clone().map(|end| self.constant(end)).transpose()?.unwrap_or_default();
        match &element.inside {
            Inside::Nothing => {}
            Inside::Code(_) => {
                node.end = Some(format!("{{any}}{end}"));
                node.code = element.end.as_ref().map(|end| tag.span.end..end.start);
            }
            Inside::Markup(content) => (node.children, node.end) = (self.siblings(content)?, Some(end)),
        }
        Ok(node)
    }

    fn constant(&self, span: Range<usize>) -> Result<String, Refusal> {
        self.veiled(span, |span| self.writer.constant(span, false))
    }

    /// Has `write` spell all of `span` but its secrets.
    fn veiled(
        &self,
        span: Range<usize>,
        write: impl Fn(Range<usize>) -> Result<String, Refusal>,
    ) -> Result<String, Refusal> {
        let (mut text, mut at) = (String::new(), span.start);
        for Veiled { range, .. } in
            self.secrets.iter().filter(|it| it.range.start < span.end && span.start < it.range.end)
        {
            text += &write(at..range.start.max(at))?;
            text += SECRET;
            at = range.end.min(span.end);
        }
        Ok(text + &write(at..span.end)?)
    }
}
