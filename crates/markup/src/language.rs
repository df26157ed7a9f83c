//! A valid shape of a page of markup.

use std::sync::Arc;

use super::money::Money;
use super::parse::text::{is_free, kind_of};
use super::{Dialect, Grammar, HEADINGS};
use blindnotary_shape::language::{Kind, Node, Shape};
use blindnotary_shape::like::{DateLike, Piece};
use blindnotary_shape::{Edition, NewName};

/// The most units of a page.
pub const MAX_UNITS: usize = 8;

/// The most rows of a page's units, those to skip included.
pub const MAX_KINDS_OF_ROW: usize = 16;

/// The most different headings of a page's units, and likewise of their labels and lists of titles.
pub const MAX_CAPTIONS: usize = 4;

pub const MAX_COLUMNS: usize = 32;

/// How often a page may enter the places of its lists of all, and those that they except.
pub const MAX_STRETCHES: usize = 16;

/// How many elements with the name of the last tag may be open, in a page that [balances them](Markup::balances_documents).
pub const MAX_DOCUMENTS: u8 = 2;

/// The most ancestors that a unit names.
pub const MAX_ANCESTORS: usize = 4;

/// Up to this many needed classes of a tag may come in any order. More must keep the shape's, since each one
/// that a reader remembers doubles its states.
pub const MAX_REMEMBERED_CLASSES: usize = 3;

#[derive(Clone, Debug)]
pub struct Markup {
    pub place: String,
    pub dialect: Dialect,
    pub edition: Edition,
    /// That of its request.
    pub most_pages: usize,
    pub units: Vec<Unit>,
    /// One tree for all units. A parent comes before its children.
    pub ancestors: Vec<Ancestor>,
    pub headings: Vec<Text>,
    pub labels: Vec<Label>,
    /// Each table's column titles.
    pub tables: Vec<Vec<Text>>,
    /// Whether some unit holds a `caption`. Every table's first title is then its caption, and a missing one is empty.
    pub has_captions: bool,
    /// The name of the end tag which shows that the page wasn't cut. What follows it is free.
    pub last_tag: Option<String>,
    /// What the units hold, as the shape's text has it, by its place there.
    pub constants: Vec<(String, String)>,
}

impl Markup {
    pub fn grammar(&self) -> Grammar {
        Grammar { dialect: self.dialect, edition: self.edition }
    }

    /// Whether a heading or title with this element fits nothing, which saves the element's states at each space.
    /// A list of all can't afford that, since it would miss the rows there.
    pub fn spoils_caption(&self, name: &str) -> bool {
        self.dialect == Dialect::Html && matches!(name, "script" | "textarea") && !self.closes_containers()
    }

    /// Whether some list takes all rows, and refuses whatever else its container has.
    pub fn closes_containers(&self) -> bool {
        self.takes_all() && self.edition > Edition::V5
    }

    /// The name of the last tag, if each such element needs its end tag. Otherwise a list of all could be cut after a
    /// document that its page includes.
    pub fn balances_documents(&self) -> Option<&str> {
        let is_root = |name: &&str| *name == "html" || self.dialect == Dialect::Xml;
        self.last_tag.as_deref().filter(|name| self.closes_containers() && is_root(name))
    }

    /// Whether a row of XML has a `<` that was taken for text.
    pub fn holds_tag_as_text(&self) -> bool {
        let parts = self.units.iter().flat_map(Unit::rows).flat_map(|row| &row.parts);
        self.dialect == Dialect::Xml
            && parts.flat_map(Part::texts).flat_map(Text::constants).any(|it| it.contains('<'))
    }

    /// Whether an element with this name must be a row, where `unit` takes all.
    pub fn must_be_row(&self, unit: &Unit, name: &str) -> bool {
        if self.closes_containers() {
            !unit.is_group(self.dialect, name)
        } else {
            unit.rows().any(|row| row.name() == name)
        }
    }

    /// Allows a new class or attribute in a unit's rows, or frees a new key in its script.
    pub fn ignore(&mut self, new: &NewName) -> bool {
        self.units.iter_mut().any(|unit| {
            let is_class = !new.name.is_empty() && !new.name.contains(|c: char| c.is_ascii_whitespace());
            if unit.place == new.place && is_class {
                unit.ignored.push(new.name.clone());
                return true;
            }
            let mut parts = unit.row.parts.iter_mut();
            parts.any(|part| {
                if let Content::Script(script) = &mut part.content { script.json.ignore(new) } else { false }
            })
        })
    }

    /// The picks that a page needs outside its lists.
    pub fn picks(&self) -> usize {
        self.units.iter().filter(|unit| unit.list.is_none()).map(Unit::picks).sum()
    }

    /// Every place that the units name.
    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.units.iter().map(Unit::position).chain(self.exceptions())
    }

    pub fn exceptions(&self) -> impl Iterator<Item = Position> {
        self.units.iter().flat_map(|unit| unit.exceptions.iter().copied())
    }

    /// A bit for each label that has the same start tag as the one with this index.
    pub fn labels_like(&self, index: usize) -> u8 {
        let alike = self.labels.iter().enumerate().filter(|it| it.1.tag == self.labels[index].tag);
        alike.map(|(index, _)| 1 << index).sum()
    }

    /// A bit for each label that stands in this ancestor, and ends with it.
    pub fn labels_in(&self, ancestor: Option<usize>) -> u8 {
        let inside = self.labels.iter().enumerate().filter(|it| it.1.tag.parent == ancestor && !it.1.is_sole);
        inside.map(|(index, _)| 1 << index).sum()
    }

    /// A bit for each label that the page may have only once.
    pub fn sole_labels(&self) -> u8 {
        self.labels.iter().enumerate().map(|(index, it)| u8::from(it.is_sole) << index).sum()
    }

    /// Whether, of each kind among the `wanted` labels, one is among those that were `found`. Each has a bit.
    pub fn has_labels(&self, wanted: u8, found: u8) -> bool {
        (0..self.labels.len()).all(|it| wanted >> it & 1 == 0 || self.labels_like(it) & wanted & found != 0)
    }

    /// The ancestor with this index, and then those around it.
    pub fn chain(&self, innermost: Option<usize>) -> impl Iterator<Item = usize> {
        std::iter::successors(innermost, |&index| self.ancestors[index].parent)
    }
}

/// A row, and where it must stand.
#[derive(Clone, Debug)]
pub struct Unit {
    pub place: String,
    /// An index into the page's ancestors.
    pub inside: Option<usize>,
    /// An index into the page's headings.
    pub heading: Option<usize>,
    /// A bit for each of the page's labels that it names.
    pub labels: u8,
    /// An index into the page's tables.
    pub table: Option<usize>,
    /// Without a list, each page gives one row.
    pub list: Option<usize>,
    pub takes_all: bool,
    pub row: Row,
    pub skips: Vec<Row>,
    /// If it takes all rows, what the page can't have outside its place and `exceptions`.
    pub likeness: Option<Row>,
    pub exceptions: Vec<Position>,
    pub other_amounts: Option<OtherAmounts>,
    pub lead: Option<super::lead::Lead>,
    /// See [`depths`](super::depths).
    pub depth: Option<u8>,
    /// Whether its row must stand [directly](super::parent) in its innermost ancestor.
    pub is_direct: bool,
    /// Tells it from the other units whose rows start with the same two letters.
    pub rank: usize,
    /// The classes that its tags may have besides their own, and the attributes, each with a final `=`.
    pub ignored: Vec<String>,
}

impl Unit {
    pub fn position(&self) -> Position {
        Position { inside: self.inside, heading: self.heading, labels: self.labels, table: self.table }
    }

    /// The offsets from a row's `<` that are picked to take it: 0, and one for each bit of the rank.
    pub fn opening_picks(&self) -> impl Iterator<Item = usize> {
        (0..4).filter(|offset| (2 * self.rank + 1) >> offset & 1 == 1)
    }

    /// The picks of a taken row. The last byte of each value has one too.
    pub fn picks(&self) -> usize {
        self.opening_picks().count() + self.row.fields().count()
    }

    /// Whether an element with this name may start in the container of a list of all without being a row. A
    /// table inside a named one may not, since its rows would be out of the list's place.
    fn is_group(&self, dialect: Dialect, name: &str) -> bool {
        dialect.row_groups().contains(&name)
            && (name != "table" || self.table.is_none())
            && self.rows().all(|row| row.name() != name)
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row> {
        [&self.row].into_iter().chain(&self.skips)
    }
}

/// The amounts that a page may have where a list of all expects no row. Any other could be a row in other markup.
#[derive(Clone, Debug)]
pub struct OtherAmounts {
    pub money: Arc<Money>,
    /// If the list's amounts have neither a currency nor decimals, the further texts that count as one.
    pub texts: Vec<Text>,
    /// The tags in or after which an amount may stand, each as a row of one part. The text that must follow may be held.
    pub tags: Vec<(Row, Option<Text>)>,
}

/// A place in a page. Its members are like a [`Unit`]'s.
#[derive(Clone, Copy, Debug)]
pub struct Position {
    pub inside: Option<usize>,
    pub heading: Option<usize>,
    pub labels: u8,
    pub table: Option<usize>,
}

/// An element that says what the rows after it are, up to the next element with such a start tag.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Label {
    /// Its parent is the innermost named ancestor around it. It counts no nesting.
    pub tag: Ancestor,
    pub text: Text,
    /// Whether it is in `once`. It then holds from its start tag to the page's end, and refuses a second such tag.
    pub is_sole: bool,
}

/// An element that a unit is inside.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ancestor {
    pub parent: Option<usize>,
    pub name: String,
    /// Attributes' names and values. Each class is an entry of its own.
    pub marks: Vec<(String, String)>,
    /// How deep other elements with its name may nest inside it.
    pub nesting: usize,
}

#[derive(Clone, Debug)]
pub struct Row {
    pub place: String,
    /// The first is a start tag. An element that isn't void has an end tag, even if it was written `<a/>`.
    pub parts: Vec<Part>,
    /// If the row's own end tag is left out, the tags that may follow its last text.
    pub closers: &'static [&'static str],
    /// A bit for each label that it ends, and for each that its constants spell.
    pub labels: [u8; 2],
}

impl Row {
    pub fn name(&self) -> &str {
        &self.parts[0].name
    }

    pub fn has_heading(&self) -> bool {
        self.parts.iter().any(|part| HEADINGS.contains(&part.name.as_str()))
    }

    /// Whether it has a script with JSON and a constant `id`, which a well-formed page has only once.
    pub fn names_its_script(&self) -> bool {
        let scripts = self.parts.iter().filter(|part| matches!(part.content, Content::Script(_)));
        scripts.flat_map(|part| &part.attributes).any(|(name, held)| {
            name == "id" && matches!(held, Held::Value(id) if id.holes.is_empty() && !id.start.is_empty())
        })
    }

    /// Whether nothing but its tags tells it from a row of another kind, and some hole could take an amount.
    pub fn is_loose(&self, shape: &Shape) -> bool {
        let texts = || self.parts.iter().flat_map(Part::texts);
        let takes_amount =
            |hole: &Hole| is_free(shape, hole) || matches!(kind_of(shape, hole), Some(Kind::Amount { .. }));
        let is_told = self.parts.iter().flat_map(|part| &part.attributes).any(|(_, held)| held.is_needed())
            || texts().flat_map(Text::constants).any(|it| it.contains(char::is_alphabetic));
        !is_told
            && (self.parts.iter().any(Part::has_free_tags)
                || texts().flat_map(|text| &text.holes).any(|(hole, _)| takes_amount(hole)))
    }

    /// Whether it has no field, even in a script.
    pub fn is_constant(&self) -> bool {
        self.fields().next().is_none()
            && !self.parts.iter().any(|part| matches!(part.content, Content::Script(_)))
    }

    /// The fields of its texts and attributes.
    pub fn fields(&self) -> impl Iterator<Item = usize> {
        self.parts.iter().flat_map(Part::texts).flat_map(Text::fields)
    }
}

/// A tag of a row, and what follows it.
#[derive(Clone, Debug)]
pub struct Part {
    pub name: String,
    pub is_end: bool,
    pub attributes: Vec<(String, Held)>,
    /// The other attributes that it may have, unless all are free.
    pub free_attributes: Option<Vec<String>>,
    pub content: Content,
}

impl Part {
    pub fn has_free_tags(&self) -> bool {
        matches!(self.content, Content::Inline)
    }

    pub fn texts(&self) -> impl Iterator<Item = &Text> {
        let values =
            self.attributes.iter().map(|(_, held)| if let Held::Value(it) = held { Some(it) } else { None });
        values.chain([if let Content::Text(text) = &self.content { Some(text) } else { None }]).flatten()
    }
}

/// What is held of an attribute.
#[derive(Clone, Debug)]
pub enum Held {
    Absent,
    /// It is missing or empty.
    Blank,
    Value(Text),
    Classes(Classes),
}

impl Held {
    /// Whether the attribute must be there, and just once.
    pub fn is_needed(&self) -> bool {
        match self {
            Self::Absent | Self::Blank => false,
            Self::Value(_) => true,
            Self::Classes(classes) => !classes.needed.is_empty(),
        }
    }
}

/// A tag's classes, as the page spells them.
#[derive(Clone, Debug, Default)]
pub struct Classes {
    pub needed: Vec<String>,
    pub optional: Vec<String>,
    /// Whether any others may join them.
    pub is_open: bool,
}

impl Classes {
    pub fn allows(&self, class: &str) -> bool {
        self.is_open || self.needed.iter().chain(&self.optional).any(|it| it == class)
    }
}

#[derive(Clone, Debug)]
pub enum Content {
    Text(Text),
    /// Free raw text.
    Raw,
    /// Free texts and inline tags. The next part is not inline, and so ends them.
    Inline,
    Script(Box<Script>),
}

/// A script with a JSON value in it.
#[derive(Clone, Debug)]
pub struct Script {
    /// The script up to the value, without its white space.
    pub before: String,
    pub json: Node,
    /// The script after the value, without its white space.
    pub after: String,
    /// Whether anything may follow that.
    pub is_open: bool,
}

/// Constants with holes between them. Like a page's text, it has one space after each word.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Text {
    pub start: String,
    /// Each with the constant after it, which is never empty.
    pub holes: Vec<(Hole, String)>,
}

impl Text {
    pub fn any() -> Self {
        Self { start: String::new(), holes: vec![(Hole::Any, " ".to_owned())] }
    }

    pub fn fields(&self) -> impl Iterator<Item = usize> {
        self.holes
            .iter()
            .filter_map(|(hole, _)| if let Hole::Field(field) = hole { Some(*field) } else { None })
    }

    pub fn constants(&self) -> impl Iterator<Item = &str> {
        [&*self.start].into_iter().chain(self.holes.iter().map(|(_, after)| &**after))
    }

    /// Whether one space can stand both before and after the `{any}` with this index, if that is empty.
    pub fn shares_space(&self, index: usize) -> bool {
        let before = index.checked_sub(1).map_or(&self.start, |before| &self.holes[before].1);
        let after = &self.holes[index].1;
        (before.is_empty() || before.ends_with(' '))
            && after.starts_with(' ')
            && (after != " " || index + 1 == self.holes.len())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Hole {
    Any,
    /// One or more digits.
    Digits,
    /// One or more letters or digits.
    Word,
    /// A value of the field with this index, which is neither tested nor kept.
    Like(usize),
    Field(usize),
    /// A word for which a row is skipped, of the field with this index. It is its text's last hole.
    Skip(usize),
}

/// Whether a value of this type ends where its spelling does. Any other ends at the constant after it.
pub fn ends_itself(kind: &Kind) -> bool {
    match kind {
        Kind::Amount { .. } => true,
        Kind::Date { like: DateLike::Calendar(calendar), .. } => !calendar.pieces.contains(&Piece::Any),
        _ => false,
    }
}
