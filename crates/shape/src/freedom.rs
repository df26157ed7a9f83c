//! The ways in which a closed shape lets its pages differ, and what some pages make of each.
//!
//! They are read from the shape itself, so they don't depend on how that was written.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::interpret::{Matched, walk};
use crate::json::{Inside, Json, unescape};
use crate::language::{Body, Form, Node};
use crate::{MAX_DEPTH, Shape};

/// A place at which pages may differ.
#[derive(Clone, Debug)]
pub struct Freedom {
    /// A JSON pointer into the shape's text. In an outline it leads to a line.
    pub place: String,
    /// The keys or the elements that lead to it. Kinds of row and branches have no step of their own.
    pub path: String,
    /// The attribute that it is, if any.
    pub attribute: Option<String>,
    /// How pages may differ there.
    pub leeway: Leeway,
    /// As the shape has it.
    pub written: String,
    /// Whether it stands in a kind of row that never counts.
    pub is_uncounted: bool,
    /// What the pages have there.
    pub uses: Vec<Use>,
}

/// What a [`Freedom`] allows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Leeway {
    /// A value of the field with this name.
    Field(String),
    /// Any figure of some form, which nothing reads.
    Figure,
    /// Any text, or any value of JSON, which nothing reads.
    Text,
    /// Any value of an attribute that isn't displayed.
    Unshown,
    /// One of this many constants, start tags or branches.
    Choice(usize),
    /// Any number of rows of one kind, in an outline's list without a name.
    Rows {
        /// Whether a row of this kind holds a list with fields.
        counts: bool,
    },
}

/// What one page has for a [`Freedom`].
#[derive(Clone, Debug, Default)]
pub struct Use {
    /// The page's index.
    pub page: usize,
    /// The page's text, tag or row. It is empty for a branch, and for a list that has no such row.
    pub span: Range<usize>,
    /// From the start of its first hole to the end of its last.
    pub holes: Range<usize>,
    /// What JSON has there, or what tells the options of a choice apart.
    pub value: String,
    /// Where each row around it starts, the outermost first.
    pub rows: Vec<usize>,
    /// Whether a prover can take all of those rows that have fields.
    pub counts: bool,
}

impl Shape {
    /// The freedoms of the request with this index, each with what the `bodies` have there. CSV is given as its
    /// [sheet](crate::outline::Sheet). A body that an outline doesn't match has no uses.
    pub fn freedoms(&self, request: usize, bodies: &[&[u8]]) -> Vec<Freedom> {
        let (body, shape) = (&self.requests[request].body, self.for_body(&self.requests[request]));
        let (mut freedoms, texts) = match body {
            Body::Outline(outline) => outline.freedoms(&shape, bodies),
            _ => (Vec::new(), bodies.iter().map(|it| Some(0..it.len())).collect()),
        };
        let Some(node) = body.json() else { return freedoms };
        let mut survey = Survey { shape: &shape, freedoms: Vec::new(), body: &[], taken: None };
        survey.add(node, "", None, &Use::default());
        for (page, (body, span)) in bodies.iter().zip(texts).enumerate() {
            let text = span.map_or(&[][..], |span| &body[span]);
            let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text).trim_ascii();
            let inside = match &node.form {
                Form::Guarded([before, after], _) => {
                    text.strip_prefix(before.as_bytes()).and_then(|it| it.strip_suffix(after.as_bytes()))
                }
                _ => Some(text),
            };
            let Some(json) = inside.and_then(|it| Json::parse(it, MAX_DEPTH).ok()) else { continue };
            let matched = walk::json(&shape, node, text, text.as_ptr().addr() - body.as_ptr().addr());
            (survey.body, survey.taken) = (body, matched.ok().map(|it| it.taken_rows()));
            survey.add(node, "", Some(&json), &Use { page, counts: true, ..Use::default() });
        }
        freedoms.extend(survey.freedoms);
        freedoms
    }
}

impl Matched {
    /// Where each row starts that a prover can take.
    pub(crate) fn taken_rows(&self) -> BTreeSet<usize> {
        let taken = self.rows.iter().filter_map(|row| Some((row.offset, row.taken.as_ref().ok()?)));
        taken.flat_map(|(offset, row)| row.taken_rows().into_iter().chain([offset])).collect()
    }
}

/// Walks a skeleton of JSON: first alone, and then beside each page.
struct Survey<'a> {
    shape: &'a Shape,
    freedoms: Vec<Freedom>,
    /// The page that it is walked beside.
    body: &'a [u8],
    /// Where the rows start that can be taken. If the page fails a test, all pass for such.
    taken: Option<BTreeSet<usize>>,
}

impl Survey<'_> {
    fn add(&mut self, node: &Node, path: &str, json: Option<&Json>, around: &Use) {
        let step = |key: &str| if path.is_empty() { key.to_owned() } else { format!("{path}.{key}") };
        let (leeway, written) = match &node.form {
            Form::Free => (Leeway::Text, "{skip}".to_owned()),
            Form::Scalar | Form::TextOrNumber => (Leeway::Text, "{value}".to_owned()),
            Form::Field(field) => {
                let name = &self.shape.fields[*field].name;
                (Leeway::Field(name.clone()), format!("{{{name}}}"))
            }
            Form::Optional(inner) | Form::Guarded(_, inner) => return self.add(inner, path, json, around),
            Form::Either(options) => {
                let fits = |it: &&Node| json.is_none_or(|json| it.start().is_some_and(|it| it.fits(json)));
                return options.iter().filter(fits).for_each(|it| self.add(it, path, json, around));
            }
            Form::Quoted(inner) => {
                let text = json.and_then(Json::quoted).and_then(unescape).unwrap_or_default();
                let inside = Json::parse(text.as_bytes(), MAX_DEPTH).ok();
                return self.add(inner, path, inside.as_ref(), around);
            }
            Form::Object(members) => {
                for (key, member) in members {
                    let is_it = |it: &&(Json, Json)| it.0.quoted().and_then(unescape).as_ref() == Some(key);
                    let value = json.and_then(|it| it.members().iter().find(is_it)).map(|it| &it.1);
                    self.add(member, &step(key), value, around);
                }
                return;
            }
            Form::Items(nodes) => {
                for (index, item) in nodes.iter().enumerate() {
                    self.add(item, &step(&index.to_string()), items(json).get(index).map(|it| it.1), around);
                }
                return;
            }
            Form::Each { item, .. } => {
                self.add(item, path, None, around);
                return items(json).into_iter().for_each(|it| self.add(item, path, Some(it.1), around));
            }
            Form::Rows { key, row, .. } => {
                key.iter().for_each(|key| self.add(key, &step("keys"), None, around));
                self.add(row, path, None, around);
                for (name, item) in items(json) {
                    // A row in a string has no offset of its own here, and passes for one that can be taken.
                    let start = self.span(name.unwrap_or(item)).map(|it| it.start);
                    let counts =
                        around.counts && start.zip(self.taken.as_ref()).is_none_or(|it| it.1.contains(&it.0));
                    let rows = around.rows.iter().copied().chain(start).collect();
                    let inner = Use { rows, counts, ..around.clone() };
                    key.iter().for_each(|key| self.add(key, &step("keys"), name, &inner));
                    self.add(row, path, Some(item), &inner);
                }
                return;
            }
            _ => return,
        };
        let known = self.freedoms.iter().position(|it| it.place == node.place && it.path == path);
        let index = known.unwrap_or_else(|| {
            let (place, path, uses) = (node.place.clone(), path.to_owned(), Vec::new());
            let is_uncounted = false;
            self.freedoms.push(Freedom { place, path, attribute: None, leeway, written, is_uncounted, uses });
            self.freedoms.len() - 1
        });
        if let Some(json) = json {
            let span = self.span(json).unwrap_or_default();
            let value = json.quoted().and_then(unescape).unwrap_or_else(|| json.raw.to_owned());
            self.freedoms[index].uses.push(Use { holes: span.clone(), span, value, ..around.clone() });
        }
    }

    /// Where the page has a value, unless that stands in a string.
    fn span(&self, json: &Json) -> Option<Range<usize>> {
        let body = self.body;
        let start =
            json.raw.as_ptr().addr().checked_sub(body.as_ptr().addr()).filter(|&it| it < body.len())?;
        Some(start..start + json.raw.len())
    }
}

/// The values in a list or an object, each after its key if it has one.
fn items<'j, 'a>(json: Option<&'j Json<'a>>) -> Vec<(Option<&'j Json<'a>>, &'j Json<'a>)> {
    match json.map(|it| &it.inside) {
        Some(Inside::Items(items)) => items.iter().map(|it| (None, it)).collect(),
        Some(Inside::Members(members)) => members.iter().map(|it| (Some(&it.0), &it.1)).collect(),
        _ => Vec::new(),
    }
}
