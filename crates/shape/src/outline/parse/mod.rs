//! From an outline's written form to its tree. Edits are written and parsed alike, with fewer rights.

mod groups;
mod holes;
mod tokens;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use blindnotary_text::Charset;

use self::holes::Within;
pub use self::holes::{CODE_LENGTHS, is_in_token};
pub use self::tokens::opens_reference;
use super::cut::context::Context;
use super::cut::lexers::ESCAPE;
use super::cut::{self, ALSO, Cut, END, Element, Inside, OR, Refusal, Siblings, Tag};
use super::skip;
use super::table::Table;
use super::tree::{Around, Form, Given, Holds, Hole, Node, Part, Piece, Reads, Role, Sequence, Token};
use crate::language::Field;
use crate::parse::source::Object;
use crate::{Escapes, Shape};

/// The most states of all different holes together, which bounds the work of parsing.
const MAX_HOLE_STATES: usize = 1 << 16;

/// What is wrong with written markup.
pub struct Flaw {
    pub offset: usize,
    pub cause: String,
}

impl Flaw {
    pub fn new(offset: usize, cause: impl ToString) -> Self {
        Self { offset, cause: cause.to_string() }
    }
}

impl From<Refusal> for Flaw {
    fn from(refusal: Refusal) -> Self {
        Self::new(refusal.offset, refusal.cause)
    }
}

pub type Parsed<T> = Result<T, Flaw>;

pub fn require(holds: bool, offset: usize, cause: impl ToString) -> Parsed<()> {
    if holds { Ok(()) } else { Err(Flaw::new(offset, cause)) }
}

/// Who wrote some markup, which decides the holes that it may have.
#[derive(Clone, Copy)]
pub enum Writer<'a> {
    Author,
    Addition,
    /// It may keep any of these parts of the old tag, or some holes of the old text.
    Swap(&'a [Part]),
}

pub struct Parser<'a> {
    written: &'a str,
    masked: &'a [u8],
    charset: Charset,
    /// How the page spells a value.
    escapes: Escapes,
    writer: Writer<'a>,
    /// For an edit, where its place is in the outline.
    edited_offset: Option<usize>,
    shape: &'a mut Shape,
    /// Those that no `{rows}` has named yet.
    unnamed_lists: Object<'a>,
    /// The others' indices, by their names.
    lists: HashMap<String, usize>,
    /// What each row that counts gives, by its list's index.
    rows_give: HashMap<usize, BTreeSet<Given>>,
    /// The index and the list of each field that has stood somewhere.
    fields: HashMap<String, (usize, Option<usize>)>,
    holes: HashMap<(String, Within, Option<usize>), Arc<Hole>>,
    /// The content of elements that are read whole, by their names and whether they are tame.
    contents: HashMap<(String, bool, bool), Arc<Hole>>,
    /// The request's cursor, unless its JSON has that.
    cursor: Option<&'a Field>,
    hole_states: usize,
    places: u32,
}

/// The length of the hole with which `text` starts.
fn hole_len(text: &str) -> Option<usize> {
    let len = text.strip_prefix('{')?.find(['{', '}', '<', '>', '\n'])?;
    (text.as_bytes()[len + 1] == b'}').then_some(len + 2)
}

/// What the cutter gets in place of `written`, so that no quote or space in a hole ends anything.
pub fn mask(written: &str) -> Vec<u8> {
    let mut masked = written.as_bytes().to_vec();
    for (at, _) in written.match_indices('{') {
        let Some(len) = hole_len(&written[at..]) else { continue };
        let hole = &written[at..at + len];
        let is_marker =
            ["{maybe}", "{either}", "{rows}", OR, END, ALSO].contains(&hole) || hole.starts_with("{rows ");
        masked[at..at + len].fill(if is_marker { ESCAPE } else { b'0' });
    }
    masked
}

impl<'a> Parser<'a> {
    /// `masked` is the [`mask`] of `written`.
    pub fn new(written: &'a str, masked: &'a [u8], charset: Charset, shape: &'a mut Shape) -> Self {
        Self {
            written,
            masked,
            charset,
            escapes: Escapes::Markup(Some(charset)),
            writer: Writer::Author,
            edited_offset: None,
            shape,
            unnamed_lists: Object::default(),
            lists: HashMap::new(),
            rows_give: HashMap::new(),
            fields: HashMap::new(),
            holes: HashMap::new(),
            contents: HashMap::new(),
            cursor: None,
            hole_states: 0,
            places: 0,
        }
    }

    /// Parses a whole outline, and returns it with those of `lists` that it lacks.
    pub fn outline(
        mut self,
        (context, escapes): (Context, Escapes),
        lists: Object<'a>,
        cursor: Option<&'a Field>,
    ) -> Parsed<(Sequence, Object<'a>)> {
        (self.escapes, self.unnamed_lists, self.cursor) = (escapes, lists, cursor);
        let around = Around {
            context,
            ancestors: String::new(),
            depth: 0,
            list: None,
            is_in_row: false,
            is_in_group: false,
        };
        let root = self.sequence(&cut::written(self.written, self.masked, &[], context)?, around)?;
        require(!root.nodes.is_empty(), 0, "an outline needs a tag")?;
        let has_cursor = self.holes.values().any(|hole| hole.role == Role::Cursor);
        require(
            has_cursor == cursor.is_some(),
            0,
            "the outline needs the name of its request's `cursor` in braces",
        )?;
        Ok((root, self.unnamed_lists))
    }

    /// Parses what an edit adds at `offset`.
    pub fn addition(mut self, around: &Around, offset: usize) -> Parsed<Sequence> {
        let siblings = self.cut_edit(Writer::Addition, around, offset)?;
        require(!siblings.cuts.is_empty() && siblings.is_tidy, 0, "an edit adds whole elements")?;
        self.sequence(&siblings, around.clone())
    }

    /// Parses what an edit puts in place of the text or the start tag of `node`.
    pub fn swap(mut self, node: &'a Node, old: &'a Token, around: &Around) -> Parsed<Token> {
        if old.reads == Reads::Text {
            return match &self.cut_edit(Writer::Swap(&old.parts), around, old.offset)?.cuts[..] {
                [Cut::Text(span)] => self.text(span.clone(), around),
                _ => Err(Flaw::new(0, "a text is swapped for one text")),
            };
        }
        (self.writer, self.edited_offset) = (Writer::Swap(&old.parts), Some(old.offset));
        let own =
            Tag { name: old.name.clone(), has_slash: matches!(node.form, Form::Leaf(_)), ..Tag::default() };
        let tag = Tag::at(self.masked, 0, 1, around.context).filter(|tag| {
            self.masked[0] == b'<' && tag.span.end == self.masked.len() && own.may_become(tag, around.context)
        });
        let tag = tag.ok_or_else(|| Flaw::new(0, "a start tag is swapped for one of its name"))?;
        self.other_tag(&tag, node, around)
    }

    /// A tag that may stand for the start tag of `node`.
    fn other_tag(&mut self, tag: &Tag, node: &Node, around: &Around) -> Parsed<Token> {
        let after = if let Form::Element { content, .. } = &node.form { &content.around } else { around };
        let token = self.tag(tag, after)?;
        self.check_unshown(tag, &token, around, around.list.is_some() || node.holds.counts)?;
        let own = node.token().filter(|it| it.reads == Reads::Tag);
        let own = own.ok_or_else(|| Flaw::new(tag.span.start, "a skipped element has one start tag"))?;
        let cause = "each start tag of an element needs the same fields";
        require(Holds::of(&token)?.gives == Holds::of(own)?.gives, tag.span.start, cause).map(|()| token)
    }

    fn cut_edit(&mut self, writer: Writer<'a>, around: &Around, offset: usize) -> Parsed<Siblings> {
        (self.writer, self.edited_offset) = (writer, Some(offset));
        require(!self.masked.contains(&ESCAPE), 0, "an edit has no groups")?;
        require(!self.written.replace("<!---->", "").contains("<!--"), 0, "an edit's comments are empty")?;
        Ok(cut::written(self.written, self.masked, &Vec::from_iter(around.ancestors()), around.context)?)
    }

    fn next_place(&mut self) -> u32 {
        self.places += 1;
        self.places - 1
    }

    fn count_states(&mut self, table: &Table, offset: usize) -> Parsed<()> {
        self.hole_states += table.states();
        require(
            self.hole_states <= MAX_HOLE_STATES,
            offset,
            "the outline has too many different holes and skips",
        )
    }

    fn sequence(&mut self, siblings: &Siblings, around: Around) -> Parsed<Sequence> {
        let mut nodes = Vec::new();
        let mut holds = Holds::default();
        for cut in &siblings.cuts {
            let place = self.next_place();
            let (form, own) = match cut {
                Cut::Text(span) => leaf(self.text(span.clone(), &around)?)?,
                Cut::Stray(tag) => leaf(self.end_tag(tag.span.clone(), &around)?)?,
                Cut::Element(element) => self.element(element, &around)?,
                Cut::Group(marker, branches) => self.group(marker.clone(), branches, &around)?,
            };
            let mut node = Node { place, span: cut.span(), holds: own, form, others: Vec::new() };
            for tag in if let Cut::Element(element) = cut { &element.others[..] } else { &[] } {
                let other = self.other_tag(tag, &node, &around)?;
                node.holds.include(&Holds::of(&other)?);
                node.others.push(other);
            }
            holds.append(&node.holds, node.span.start)?;
            nodes.push(node);
        }
        Ok(Sequence { nodes, around, holds, end_place: self.next_place(), end_offset: siblings.end })
    }

    fn end_tag(&mut self, span: std::ops::Range<usize>, around: &Around) -> Parsed<Token> {
        self.tag(&Tag { span, ..Tag::default() }, around)
    }

    fn element(&mut self, element: &Element, around: &Around) -> Parsed<(Form, Holds)> {
        let Element { start: tag, others, inside, end } = element;
        let from = others.last().unwrap_or(tag).span.end;
        let inner = end.as_ref().map(|end| self.written[from..end.start].trim_ascii());
        let (form, holds) = match inside {
            Inside::Nothing => leaf(self.tag(tag, around)?)?,
            Inside::Code(_)
                if inner == Some("{json}")
                    && tag.name == "script"
                    && matches!(self.writer, Writer::Author) =>
            {
                require(!around.is_in_row, tag.span.end, "a row can't have a script's {json}")?;
                let mut token = Token { reads: Reads::Code, ..self.tag(tag, around)? };
                token
                    .parts
                    .push(Part { pieces: vec![Piece::Hole(Arc::new(holes::json()))], ..Part::default() });
                token.parts.extend(self.end_tag(end.clone().expect("it has content"), around)?.parts);
                leaf(token)?
            }
            Inside::Code(raw) => {
                require(
                    inner == Some("{any}"),
                    tag.span.end,
                    "a script or a style sheet is written as {any}",
                )?;
                self.whole(tag, (Reads::Code, true), around, || Some(Table::of(*raw)))?
            }
            Inside::Markup(_)
                if matches!((inner, self.writer), (Some("{skip}" | "{skip but digits}"), Writer::Author)) =>
            {
                require(!around.is_in_row, tag.span.end, "a row can't have a {skip}")?;
                let takes_digits = inner == Some("{skip}");
                self.whole(tag, (Reads::Skip, takes_digits), around, || {
                    skip::table(&tag.name, around.context, takes_digits)
                })?
            }
            Inside::Markup(content) => {
                let ancestors = format!("{}{} ", around.ancestors, tag.name);
                let inside =
                    Around { context: content.context, ancestors, depth: around.depth + 1, ..around.clone() };
                let start = self.tag(tag, &inside)?;
                let content = self.sequence(content, inside)?;
                let end = end.clone().map(|end| self.end_tag(end, around)).transpose()?;
                let mut holds = Holds::of(&start)?;
                holds.append(&content.holds, tag.span.end)?;
                holds.may_end_with_text &= end.is_none();
                (Form::Element { start, content, end }, holds)
            }
        };
        if let Form::Leaf(token) | Form::Element { start: token, .. } = &form {
            self.check_unshown(tag, token, around, around.list.is_some() || holds.counts)?;
        }
        Ok((form, holds))
    }

    /// An element whose content and end tag one table reads.
    fn whole(
        &mut self,
        tag: &Tag,
        (reads, takes_digits): (Reads, bool),
        around: &Around,
        table: impl FnOnce() -> Option<Table>,
    ) -> Parsed<(Form, Holds)> {
        let key = (tag.name.clone(), around.context.is_tame, takes_digits);
        if !self.contents.contains_key(&key) {
            let cause = "no reader can find the end of this element here. Skip one around it";
            let table = table().ok_or_else(|| Flaw::new(tag.span.start, cause))?;
            self.count_states(&table, tag.span.start)?;
            self.contents.insert(key.clone(), Arc::new(Hole::blind(Role::Unshown, table)));
        }
        let mut token = Token { reads, ..self.tag(tag, around)? };
        token.parts.push(Part { pieces: vec![Piece::Hole(self.contents[&key].clone())], ..Part::default() });
        leaf(token)
    }
}

fn leaf(token: Token) -> Parsed<(Form, Holds)> {
    Holds::of(&token).map(|holds| (Form::Leaf(token), holds))
}

impl Holds {
    pub fn of(token: &Token) -> Parsed<Self> {
        let is_text = token.reads == Reads::Text;
        let mut holds = Self {
            may_start_with_text: is_text,
            may_end_with_text: is_text,
            needs_token: true,
            ..Self::default()
        };
        for role in token.parts.iter().flat_map(Part::roles) {
            holds.has_slot |= role.is_slot();
            if let Some(given) =
                role.field().map(Given::Field).or((role == Role::Json).then_some(Given::Json))
            {
                holds.counts = true;
                require(holds.gives.insert(given), token.offset, TWICE)?;
            }
        }
        Ok(holds)
    }

    /// Adds what `next` has, which follows at `offset`.
    fn append(&mut self, next: &Self, offset: usize) -> Parsed<()> {
        require(self.gives.is_disjoint(&next.gives), offset, TWICE)?;
        require(!(self.may_end_with_text && next.may_start_with_text), offset, TEXTS_MEET)?;
        self.include(next);
        self.gives.extend(&next.gives);
        self.may_start_with_text |= !self.needs_token && next.may_start_with_text;
        self.may_end_with_text = next.may_end_with_text || self.may_end_with_text && !next.needs_token;
        self.needs_token |= next.needs_token;
        Ok(())
    }

    fn include(&mut self, other: &Self) {
        self.counts |= other.counts;
        self.has_slot |= other.has_slot;
        self.has_rows |= other.has_rows;
    }
}

const TWICE: &str = "a page or a row has each field once, and one row of each list that takes one";

const TEXTS_MEET: &str =
    "two texts could meet here with no tag between them. Put all the text into each branch";
