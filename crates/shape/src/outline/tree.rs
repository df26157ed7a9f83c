//! A valid outline, as a tree of tokens and groups.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use super::cut::context::Context;
use super::table::Table;

/// The nodes that stand side by side in a page, an element or a branch.
#[derive(Debug)]
pub struct Sequence {
    pub nodes: Vec<Node>,
    pub around: Around,
    pub holds: Holds,
    /// The number of the place after its last node.
    pub end_place: u32,
    /// Where the written outline has that place.
    pub end_offset: usize,
}

#[derive(Debug)]
pub struct Node {
    /// The number by which edits name it, and the place before it.
    pub place: u32,
    /// In the written outline.
    pub span: Range<usize>,
    pub holds: Holds,
    pub form: Form,
    /// The start tags that may stand for an element's own.
    pub others: Vec<Token>,
}

#[derive(Debug)]
pub enum Form {
    /// A token with nothing inside it that an edit could name.
    Leaf(Token),
    Element {
        start: Token,
        content: Sequence,
        end: Option<Token>,
    },
    /// Exactly one of the branches. `{maybe}` has an empty one too.
    Choice(Vec<Sequence>),
    /// Any number of rows, of the list with this index if it has a name. `between` is empty.
    Rows {
        list: Option<usize>,
        kinds: Vec<Sequence>,
        between: Sequence,
    },
}

impl Node {
    /// Its text or its start tag.
    pub fn token(&self) -> Option<&Token> {
        match &self.form {
            Form::Leaf(token) | Form::Element { start: token, .. } => Some(token),
            Form::Choice(_) | Form::Rows { .. } => None,
        }
    }

    pub fn sequences(&self) -> impl Iterator<Item = &Sequence> {
        let (branches, other) = match &self.form {
            Form::Leaf(_) => (&[][..], None),
            Form::Element { content, .. } => (&[][..], Some(content)),
            Form::Choice(branches) => (&branches[..], None),
            Form::Rows { kinds, between, .. } => (&kinds[..], Some(between)),
        };
        branches.iter().chain(other)
    }
}

impl Sequence {
    /// Its nodes at every depth, in order.
    pub fn descendants(&self) -> Vec<&Node> {
        let mut all = Vec::new();
        let mut unvisited = Vec::from_iter(self.nodes.iter().rev());
        while let Some(node) = unvisited.pop() {
            all.push(node);
            let inner = Vec::from_iter(node.sequences().flat_map(|it| &it.nodes));
            unvisited.extend(inner.into_iter().rev());
        }
        all
    }
}

/// What a sequence stands in.
#[derive(Clone, Debug)]
pub struct Around {
    pub context: Context,
    /// The names of the open elements, each followed by a space.
    pub ancestors: String,
    /// Their number.
    pub depth: usize,
    /// The index of the innermost list that has a name.
    pub list: Option<usize>,
    pub is_in_row: bool,
    /// Whether a page may lack it.
    pub is_in_group: bool,
}

impl Around {
    pub fn ancestors(&self) -> impl Iterator<Item = &str> {
        self.ancestors.split_terminator(' ')
    }
}

/// What a node or a sequence has, at any depth.
#[derive(Clone, Debug, Default)]
pub struct Holds {
    /// What every way through it has exactly once.
    pub gives: BTreeSet<Given>,
    /// Whether it has a field or a named list, and so makes a row count.
    pub counts: bool,
    /// Whether it has a slot that isn't one by default.
    pub has_slot: bool,
    pub has_rows: bool,
    pub may_start_with_text: bool,
    pub may_end_with_text: bool,
    pub needs_token: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Given {
    /// A value of the field with this index.
    Field(usize),
    /// The row of the list with this index, which takes one.
    Row(usize),
    /// The script that has the request's JSON.
    Json,
}

#[derive(Debug)]
pub struct Token {
    pub reads: Reads,
    /// A tag's.
    pub name: String,
    /// A text has one. A tag's last is its `>`.
    pub parts: Vec<Part>,
    /// The white space and comments that may follow it.
    pub gap: Piece,
    /// In the written outline. All tokens of an edit have its place there.
    pub offset: usize,
    /// Of its written form.
    pub len: usize,
    /// Its written form, if a borrower must be told that a proof confirms it.
    pub told: Option<String>,
}

/// What of a page a token stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reads {
    /// All between two tags.
    Text,
    Tag,
    /// A whole script or style sheet.
    Code,
    /// A whole element whose content is skipped.
    Skip,
}

impl Token {
    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.parts.iter().flat_map(|part| &part.pieces)
    }
}

/// A text, an attribute, or what stands between attributes.
#[derive(Clone, Debug, Default)]
pub struct Part {
    /// Empty unless it is an attribute.
    pub name: String,
    pub written: String,
    pub pieces: Vec<Piece>,
}

impl Part {
    pub fn roles(&self) -> impl Iterator<Item = Role> {
        self.pieces.iter().filter_map(|piece| Some(piece.hole()?.role))
    }
}

#[derive(Clone, Debug)]
pub enum Piece {
    /// In the page's charset. There is at least one.
    Bytes(Vec<u8>),
    Hole(Arc<Hole>),
}

impl Piece {
    pub fn hole(&self) -> Option<&Hole> {
        if let Self::Hole(hole) = self { Some(hole) } else { None }
    }
}

/// Bytes that vary. Its tables take no byte that would end its token.
#[derive(Debug)]
pub struct Hole {
    pub role: Role,
    pub table: Table,
    /// What it takes in a row that isn't taken, if that is more.
    pub untaken: Option<Table>,
    pub takes_words: bool,
    /// Whether its table tells no letters or digits apart, so that it may cover a secret.
    pub is_blind: bool,
    /// What the outline has in its braces, if an edit that swaps its text may keep it. No such hole can hide a word.
    pub kept_as: Option<String>,
}

impl Hole {
    pub fn table(&self, is_untaken: bool) -> &Table {
        self.untaken.as_ref().filter(|_| is_untaken).unwrap_or(&self.table)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// White space or comments.
    Blank,
    /// `{any}`, or the content of a skipped element.
    Unshown,
    /// One of some constants.
    Choice,
    Slot,
    /// A text slot with words that keep its row from being taken.
    Gate,
    /// The field with this index.
    Field(usize),
    /// A slot whose value the request for the next page sends.
    Cursor,
    /// The content of the script that the request's skeleton of JSON describes.
    Json,
}

impl Role {
    pub fn field(self) -> Option<usize> {
        if let Self::Field(index) = self { Some(index) } else { None }
    }

    pub fn is_field(self) -> bool {
        self.field().is_some()
    }

    pub fn is_slot(self) -> bool {
        matches!(self, Self::Slot | Self::Gate | Self::Cursor)
    }
}
