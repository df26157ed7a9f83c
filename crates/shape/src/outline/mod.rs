//! Outlines of HTML, XML and CSV: a page's tags and texts in order, so that a page with anything else doesn't match.
//!
//! A request has one under the key `outline`. It is parsed, read and compiled with the rest of its [`Shape`], so this
//! module adds only what other formats lack: [samples](sample), edits, and folding those in.
//! `docs/spec/outlines.md` has the language.
//!
//! ```
//! use blindnotary_shape::{Page, Shape};
//!
//! let shape = Shape::parse(r#"{"version": 4,
//!     "requests": [{"content_type": "text/html", "outline": ["<p>Balance: <b>{funds}</b></p>"]}],
//!     "fields": {"funds": {"type": "amount", "like": "$1,234.56", "at_least": "5000"}}}"#)?;
//! let pages = [vec![Page {
//!     head: &b"HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n"[..],
//!     body: b"<p>Balance: <b>$8,200.50</b></p><p>Frozen since 3 May</p>",
//!     cursor: b"",
//! }]];
//! assert!(shape.pick(&pages).is_err());
//!
//! // The borrower finds the edits. Both sides apply them, and go on as with any shape.
//! let edited = shape.edited(&shape.find_edits(&pages)?)?;
//! assert!(edited.pick(&pages).is_ok());
//! assert_eq!(Vec::from_iter(edited.edits().map(|it| &it.words)), ["Frozen since {digits} May"]);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod automaton;
mod beside;
mod csv;
mod cut;
mod defaults;
mod edit;
mod graph;
mod items;
mod parse;
mod read;
pub(crate) mod reader;
pub mod sample;
mod search;
mod skip;
mod survey;
mod table;
mod tree;
mod twice;
mod write;

use std::collections::BTreeSet;
use std::sync::Arc;

use blindnotary_text::Charset;

pub use self::csv::{Csv, Sheet};
pub use self::cut::Refusal;
use self::cut::context::Context;
use self::edit::Applied;
pub(crate) use self::edit::are_within_limits;
pub use self::edit::{Change, Edit, MASK, MAX_EDIT_BYTES, MAX_EDITS, Placed};
use self::parse::{Parser, mask};
pub use self::read::Told;
use self::tree::{Form, Given, Piece, Reads, Role, Sequence};
pub use self::write::of_page;
use crate::json::unescape;
use crate::language::{Body, Node};
use crate::parse::source::{Object, Source};
use crate::parse::{Paging, skeleton};
use crate::{Escapes, Fault, Page, Shape, ShapeError, Unmet};

/// The most lines of an outline.
const MAX_LINES: usize = 1 << 15;

/// An outline with its edits. Clones share memory.
#[derive(Clone, Debug)]
#[doc(hidden)]
pub struct Outline {
    written: Arc<Written>,
    edits: Arc<[Applied]>,
    /// The skeleton of its script's `{json}`, if it has one.
    pub json: Option<Node>,
}

#[derive(Debug)]
struct Written {
    /// The lines, each followed by a line break.
    text: String,
    /// The offset after each line.
    line_ends: Vec<usize>,
    /// A JSON pointer into the shape's text.
    place: String,
    /// The index of its request.
    request: usize,
    charset: Charset,
    /// How a page becomes XML, if it is CSV.
    csv: Option<Csv>,
    /// The index of its first list. Those of its script's JSON come before.
    first_list: usize,
    /// What may come before the first token.
    gap: Piece,
    root: Sequence,
}

/// The pointer to the line that has `offset`.
fn line_at(place: &str, line_ends: &[usize], offset: usize) -> String {
    format!("{place}/{}", line_ends.partition_point(|&end| end <= offset).min(line_ends.len() - 1))
}

fn escapes(charset: Charset, csv: Option<Csv>) -> Escapes {
    if csv.is_some() { Escapes::Csv(Some(charset)) } else { Escapes::Markup(Some(charset)) }
}

impl Outline {
    /// Parses the outline of the next request of `shape`, and takes `lists` and any `json` from that `request`.
    pub fn parse(
        shape: &mut Shape,
        source: &Source,
        request: &mut Object,
        (is_html, csv): (bool, Option<Csv>),
        (charset, paging): (Charset, &mut Paging),
    ) -> Result<Self, ShapeError> {
        let (mut text, mut line_ends) = (String::new(), Vec::new());
        for line in source.items(MAX_LINES)? {
            text += &line.json.quoted().and_then(unescape).ok_or_else(|| line.error("expected a string"))?;
            text.push('\n');
            line_ends.push(text.len());
        }
        let (masked, context) = (mask(&text), Context::of_page(is_html));
        let mut lists = request.optional("lists", Source::object)?.unwrap_or_default();
        let json = request.members.remove("json").map(|json| {
            json.require(
                is_html && charset.keeps_ascii(),
                "a script's JSON is read only in HTML whose charset keeps ASCII apart",
            )?;
            let mut of_json = Object::default();
            of_json.members =
                lists.members.extract_if(.., |key, _| key.is_empty() || key.starts_with('/')).collect();
            skeleton::guarded(skeleton::parse(shape, &json, of_json, paging)?, request)
        });
        let (json, first_list) = (json.transpose()?, shape.lists.len());
        let cursor = paging.cursor.as_ref().filter(|_| json.is_none()).map(|it| &it.field);
        let (root, unused) = Parser::new(&text, &masked, charset, shape)
            .outline((context, escapes(charset, csv)), lists, cursor)
            .map_err(|flaw| {
                let near = String::from_iter(text[flaw.offset..].chars().take_while(|&c| c != '\n').take(30));
                ShapeError::new(
                    &line_at(&source.place, &line_ends, flaw.offset),
                    format!("near {near:?}: {}", flaw.cause),
                )
            })?;
        unused.finish()?;
        csv.map_or(Ok(()), |_| root.check_counted_lines(shape, &[])).map_err(|cause| source.error(cause))?;
        let cause = "a request has `json` exactly if its outline has a script whose content is {json}";
        source.require(root.holds.gives.contains(&Given::Json) == json.is_some(), cause)?;
        let (place, request, gap) =
            (source.place.clone(), shape.requests.len(), defaults::gap(context, true));
        let written = Written { text, line_ends, place, request, charset, csv, first_list, gap, root };
        let outline = Self { written: written.into(), edits: Arc::new([]), json };
        twice::check(shape, &outline).map(|()| outline)
    }

    /// The JSON pointer to the line that has this offset of the written outline.
    fn line(&self, offset: usize) -> String {
        line_at(&self.written.place, &self.written.line_ends, offset)
    }

    /// The one that a page may start with. It would override any other charset.
    fn byte_order_mark(&self) -> Option<&'static [u8]> {
        (self.written.charset == Charset::UTF_8).then_some(cut::BYTE_ORDER_MARK)
    }

    /// Whether each character of its pages must leave all of ASCII's bytes to ASCII, and not just those below `@`.
    pub fn needs_ascii(&self) -> bool {
        self.written.csv.map_or(self.is_xml(), |csv| csv.separator >= b'@')
    }

    /// If `page` is CSV, its table, and the shape that veils in that what `shape` does in the page.
    fn sheet(&self, shape: &Shape, page: &[u8]) -> Result<Option<(Sheet, Shape)>, Unmet> {
        let Some(csv) = self.written.csv else { return Ok(None) };
        let sheet = csv.sheet(page);
        let sheet = sheet.map_err(|it| Unmet::at(&self.written.place, Fault::Quotes).near(it.offset))?;
        let shape = sheet.veiled(shape);
        Ok(Some((sheet, shape)))
    }

    pub fn is_xml(&self) -> bool {
        self.written.root.around.context.is_xml()
    }

    /// Fails if a browser would read its pages in another charset, since they or their `content_type` name one.
    pub fn check_charset(&self, content_type: &str) -> Result<(), String> {
        let named =
            Charset::of_page(content_type, self.written.text.as_bytes(), !self.is_xml()).ok().flatten();
        let other = named.filter(|&it| it != self.written.charset);
        other.map_or(Ok(()), |it| Err(format!("its pages are in {}, so `charset` must say so", it.name())))
    }

    /// Whether its pages end with their root's end tag or with a line of their own, so that none that is cut short can match.
    pub fn shows_end(&self) -> bool {
        if self.written.csv.is_some() {
            return self.written.root.has_last_line();
        }
        let last = self.written.root.nodes.last().map(|node| &node.form);
        matches!(last, Some(Form::Element { start, end: Some(_), .. }) if self.is_xml() || start.name == "html")
    }

    /// For each of its lists, the indices of the fields in that list's rows, at any depth.
    pub fn fields_by_list(&self) -> Vec<(usize, BTreeSet<usize>)> {
        let mut lists = std::collections::BTreeMap::<_, BTreeSet<_>>::new();
        for node in self.written.root.descendants() {
            let Form::Rows { list: Some(list), kinds, .. } = &node.form else { continue };
            let tokens = kinds.iter().flat_map(Sequence::descendants).filter_map(|node| node.token());
            let roles = tokens.flat_map(|token| &token.parts).flat_map(|part| part.roles());
            lists.entry(*list).or_default().extend(roles.filter_map(Role::field));
        }
        lists.into_iter().collect()
    }

    /// Those of [`Outline::fields_by_list`] in whose rows some words keep a row from counting, and no slot has digits.
    pub(crate) fn lists_with_barred_words(&self) -> Vec<(usize, BTreeSet<usize>)> {
        let bars_words = |kind: &Sequence| {
            let parts = Vec::from_iter(
                kind.descendants().into_iter().filter_map(|it| it.token()).flat_map(|it| &it.parts),
            );
            let has = |slot: &str| parts.iter().any(|it| it.written.contains(slot));
            kind.holds.counts && has("{text but ") && !has("{digits")
        };
        let lists = self.written.root.descendants().into_iter().filter_map(|node| match &node.form {
            Form::Rows { list, kinds, .. } => list.filter(|_| kinds.iter().any(bars_words)),
            _ => None,
        });
        let lists = BTreeSet::from_iter(lists);
        self.fields_by_list().into_iter().filter(|it| lists.contains(&it.0)).collect()
    }
}

impl Shape {
    /// The requests that have an outline, by their indices.
    pub(crate) fn outlines(&self) -> impl Iterator<Item = (usize, &Outline)> {
        let bodies = self.requests.iter().map(|request| &request.body).enumerate();
        bodies.filter_map(|(index, body)| if let Body::Outline(it) = body { Some((index, it)) } else { None })
    }

    /// The elements whose content no outline reads, which a report must list. Each follows the pointer to its line.
    pub fn skips(&self) -> Vec<(String, String)> {
        let mut skips = Vec::new();
        for (_, outline) in self.outlines() {
            let nodes = outline.written.root.descendants().into_iter();
            let skipped = nodes.filter(|node| node.token().is_some_and(|token| token.reads == Reads::Skip));
            skips.extend(
                skipped.map(|it| {
                    (outline.line(it.span.start), outline.written.text[it.span.clone()].to_owned())
                }),
            );
        }
        skips
    }

    /// The texts and tags of an outline that `page` matches and that could be guesses about the borrower: those with a
    /// digit, and those in a row, a choice or an optional part.
    ///
    /// Consent must list them, since a proof confirms them. `page` is one of the request with this index.
    pub fn confirmed(&self, request: usize, page: &Page<&[u8]>) -> Result<Vec<Told>, Unmet> {
        let Body::Outline(outline) = &self.requests[request].body else { return Ok(Vec::new()) };
        let shape = self.for_text(page.body, false);
        let sheet = outline.sheet(&shape, page.body)?;
        let (shape, markup) = sheet.as_ref().map_or((&*shape, page.body), |(it, shape)| (shape, &it.markup));
        Ok(outline.reading(shape, markup)?.told.into_values().map(Told::of).collect())
    }
}
