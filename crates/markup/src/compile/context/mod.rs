//! Follows the page outside rows: the named ancestors, the last heading, the labels and the table's titles.

mod ancestors;
mod captions;
mod labels;

use blindnotary_zk::relation::reading::ReadingError;

use super::kinds::{Kinds, SPACES, split_each, split_letters};
use super::lexer::{Event, Lexer};
use super::names::Prefix;
use super::text::{Effect, TextMachine, TextState};
use crate::language::{Ancestor, MAX_ANCESTORS, MAX_CAPTIONS, Markup, Position, Text, Unit};
use crate::titles::titles;
use crate::{Dialect, HEADINGS};
use blindnotary_shape::language::Shape;

/// Where the page has got to, as far as units can tell.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Context {
    /// The innermost named ancestor.
    inside: Option<u8>,
    /// For each open named ancestor, the outermost first, the open elements with its name that it counts.
    depths: [u8; MAX_ANCESTORS],
    /// For each open named ancestor, a bit for each list of all whose own ancestor it has kept from opening.
    covered: [u8; MAX_ANCESTORS],
    /// A bit for each of the shape's headings that the last heading fits.
    headings: u8,
    /// A bit for each of the shape's labels that holds.
    labels: u8,
    /// The [`titles`] among those for which the prover could have vouched, and hasn't.
    pub doubted: u8,
    /// A bit for each of the shape's tables whose titles the open table has.
    tables: u8,
    /// Whether another table is open inside that one.
    is_nested: bool,
    /// A bit for each unit that takes all rows, once the page has had its place.
    pub seen: u8,
}

impl Context {
    pub fn forget_heading(&mut self) {
        self.headings = 0;
        self.doubted &= self.titles();
    }

    pub fn titles(&self) -> u8 {
        titles(self.headings, self.labels)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Outside {
    pub lexer: Lexer,
    tag: InTag,
    pub context: Context,
    caption: Option<Caption>,
    /// The open element's text, for each label that it may yet be.
    label: [Option<TextState>; MAX_CAPTIONS],
}

impl Outside {
    pub fn new(context: Context) -> Self {
        Self { lexer: Lexer::Text, tag: InTag::No, context, caption: None, label: [None; MAX_CAPTIONS] }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InTag {
    No,
    /// An end tag's name starts with `/`.
    Name {
        prefix: Prefix,
        is_end: bool,
    },
    /// In a tag of which nothing more matters.
    Passed,
    /// In a start tag that has the name of this one of the elements, with a bit for each mark that it has had.
    Ancestor {
        like: u8,
        met: u32,
        /// A bit for each mark that an attribute has missed. A browser ignores a second of its name.
        missed: u32,
        at: InMark,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InMark {
    Name(Prefix),
    /// A bit for each mark that starts with the `len` bytes that were read, and whether white space follows.
    Value {
        marks: u32,
        all: u32,
        len: u8,
        is_spaced: bool,
    },
}

/// A heading or a table's titles, as long as some of the shape's may yet fit.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Caption {
    is_heading: bool,
    /// How many cells have started. A heading is one cell.
    cells: u8,
    texts: [Option<TextState>; MAX_CAPTIONS],
}

/// What a tag means besides opening or closing an ancestor.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    None,
    Heading,
    HeadingEnd,
    Table,
    TableEnd,
    Caption,
    Cell,
    RowEdge,
    /// See [`Markup::spoils_caption`].
    Script,
}

pub struct Follower<'a> {
    markup: &'a Markup,
    headings: Vec<Vec<TextMachine>>,
    tables: Vec<Vec<TextMachine>>,
    labels: Vec<TextMachine>,
    /// The ancestors, and then the labels' tags.
    elements: Vec<&'a Ancestor>,
    /// The tags that matter. An end tag's name starts with `/`.
    tags: Vec<String>,
    /// All their marks: the element's index, the attribute and its value.
    marks: Vec<(usize, &'a str, &'a [u8])>,
    attributes: Vec<&'a str>,
}

impl<'a> Follower<'a> {
    pub fn of(shape: &Shape, markup: &'a Markup) -> Result<Self, ReadingError> {
        let machines = |texts: &[Text]| {
            texts.iter().map(|text| TextMachine::of(shape, text, shape.in_markup())).collect()
        };
        let headings: Vec<Vec<_>> = markup.headings.chunks(1).map(machines).collect::<Result<_, _>>()?;
        let tables: Vec<Vec<_>> = markup.tables.iter().map(|it| machines(it)).collect::<Result<_, _>>()?;

        let labels = markup.labels.iter().map(|it| TextMachine::of(shape, &it.text, shape.in_markup()));
        let labels = labels.collect::<Result<_, _>>()?;
        let marked = Vec::from_iter(markup.ancestors.iter().chain(markup.labels.iter().map(|it| &it.tag)));

        let mut elements: Vec<&str> = marked.iter().map(|it| it.name.as_str()).collect();
        let mut tags: Vec<String> = markup.last_tag.iter().map(|name| format!("/{name}")).collect();
        if !headings.is_empty() {
            elements.extend(HEADINGS);
        }
        if !tables.is_empty() {
            elements.extend(["table", "tr"]);
            tags.extend(["th", "td", "tbody", "/thead"].map(String::from));
        }
        if markup.has_captions {
            tags.push("caption".to_owned());
        }
        if markup.dialect == Dialect::Html {
            tags.extend(["script", "textarea"].map(String::from));
        }
        tags.extend(elements.iter().flat_map(|name| [name.to_string(), format!("/{name}")]));
        if markup.closes_containers() {
            tags.extend(markup.dialect.row_groups().iter().map(|name| name.to_string()));
        }
        for unit in &markup.units {
            tags.extend(unit.rows().filter(|_| unit.takes_all).map(|row| row.name().to_owned()));
            tags.extend(unit.rows().flat_map(|row| row.closers).map(|name| name.to_string()));
        }
        tags.sort_unstable();
        tags.dedup();

        let marks: Vec<_> = (marked.iter().copied().enumerate())
            .flat_map(|(index, it)| {
                it.marks.iter().map(move |(name, value)| (index, &name[..], value.as_bytes()))
            })
            .collect();
        let attributes: Vec<&str> = marks.iter().map(|mark| mark.1).collect();

        Ok(Self { markup, headings, tables, labels, elements: marked, tags, marks, attributes })
    }

    pub fn split(&self, state: &Outside, kinds: &mut Kinds) {
        state.lexer.split(kinds);
        self.split_label(state, kinds);
        if self.list_of_all(&state.context).is_some() {
            kinds.split(SPACES);
        }
        if let (Some(caption @ Caption { cells: 1.., .. }), Some(late)) =
            (state.caption, state.lexer.before_text())
        {
            for (at, cells) in caption.texts.iter().zip(self.captions(caption.is_heading)) {
                at.iter().for_each(|&at| cells[usize::from(caption.cells) - 1].split(at, late, kinds));
            }
        }
        let start = Prefix::default();
        match (state.tag, state.lexer) {
            (_, Lexer::Open) => split_letters(kinds, start.next(&self.tags)),
            (_, Lexer::EndOpen) => split_letters(kinds, start.step(&self.tags, b'/').next(&self.tags)),
            (InTag::Name { prefix, .. }, _) => split_letters(kinds, prefix.next(&self.tags)),
            (InTag::Ancestor { at, .. }, _) => match at {
                InMark::Name(prefix) => split_letters(kinds, prefix.next(&self.attributes)),
                _ if state.lexer.is_after_attribute() => split_letters(kinds, start.next(&self.attributes)),
                InMark::Value { len, .. } => {
                    kinds.split(SPACES);
                    split_each(
                        kinds,
                        self.marks.iter().flat_map(|mark| mark.2.iter().copied().skip(len.into()).take(2)),
                    );
                }
            },
            _ => {}
        }
    }

    pub fn start(&self) -> Option<Outside> {
        let mut context = Context::default();
        self.settle(&mut context).map(|()| Outside::new(context))
    }

    /// Whether a unit's rows may stand here.
    pub fn holds(&self, context: &Context, unit: &Unit) -> bool {
        self.is_in(context, unit.position(), if unit.takes_all { 0 } else { context.doubted })
            && (unit.takes_all
                || unit.inside == self.open(context).next() && unit.table.is_some() == (context.tables != 0))
    }

    fn is_in(&self, context: &Context, place: Position, doubted: u8) -> bool {
        self.markup.has_titles(place, context.titles() & !doubted)
            && place.table.is_none_or(|index| context.tables >> index & 1 == 1 && !context.is_nested)
            && place.inside.is_none_or(|index| self.open(context).any(|it| it == index))
    }

    /// Whether this is the place of a list of all, or one that it excepts.
    pub fn expects_rows(&self, context: &Context) -> bool {
        self.list_of_all(context).is_some()
            || self.markup.exceptions().any(|place| self.is_in(context, place, context.doubted))
    }

    /// The unit that takes all rows here.
    pub fn list_of_all(&self, context: &Context) -> Option<&'a Unit> {
        self.markup.units.iter().find(|unit| unit.takes_all && self.holds(context, unit))
    }

    /// A bit for each of the shape's tables that some unit has under one of these headings, or under none.
    fn wanted(&self, headings: u8) -> u8 {
        let places =
            self.markup.positions().filter(|place| place.heading.is_none_or(|it| headings >> it & 1 == 1));
        places.filter_map(|place| place.table).fold(0, |tables, table| tables | 1 << table)
    }

    /// Whether no named ancestor or table is open.
    pub fn is_closed(&self, context: &Context) -> bool {
        context.inside.is_none() && context.tables == 0
    }

    /// The context of an element with this name that starts here. A row of a table ends its titles.
    pub fn before(&self, mut state: Outside, name: &str) -> Option<Context> {
        if state.caption.is_some() && self.role(name) == Role::RowEdge {
            self.end_titles(&mut state)?;
        }
        Some(state.context)
    }

    /// Reads a byte. Once a tag's name is whole, `stops` gets it and the context, and may end the step there.
    /// The result says whether it did.
    pub fn step(
        &self,
        mut state: Outside,
        byte: u8,
        stops: impl Fn(&str, &Context) -> bool,
    ) -> Option<(Outside, Option<Named<'_>>)> {
        let mut named: Option<Named> = None;
        state.lexer =
            state.lexer.step(self.markup.grammar(), byte, &mut |event| match (state.tag, event) {
                (InTag::Name { prefix, is_end }, Event::TagNamed) => {
                    let unknown = if is_end { "/" } else { "" };
                    let name = prefix.whole(&self.tags).map_or(unknown, |index| &self.tags[index]);
                    state.tag = InTag::Passed;
                    let role = self.role(name);
                    if role == Role::RowEdge {
                        self.end_titles(&mut state)?;
                    }
                    let is_stopped = stops(name, &state.context);
                    named = Some(Named { name, is_stopped });
                    if is_stopped { Some(()) } else { self.named(&mut state, name, role) }
                }
                _ => self.on(&mut state, event),
            })?;
        state.context.doubted &= state.context.titles();
        Some((state, named))
    }

    /// The open ancestors, the innermost first.
    pub fn open(&self, context: &Context) -> impl Iterator<Item = usize> {
        self.markup.chain(context.inside.map(usize::from))
    }

    fn role(&self, name: &str) -> Role {
        let (has_headings, has_tables) = (!self.headings.is_empty(), !self.tables.is_empty());
        match name.as_bytes() {
            [b'h', b'1'..=b'6'] if has_headings => Role::Heading,
            [b'/', b'h', b'1'..=b'6'] => Role::HeadingEnd,
            b"table" if has_tables => Role::Table,
            b"/table" if has_tables => Role::TableEnd,
            b"caption" if self.markup.has_captions => Role::Caption,
            b"th" | b"td" => Role::Cell,
            b"tr" | b"/tr" | b"tbody" | b"/thead" => Role::RowEdge,
            _ if self.markup.spoils_caption(name) => Role::Script,
            _ => Role::None,
        }
    }

    fn on(&self, state: &mut Outside, event: Event) -> Option<()> {
        match (state.tag, event) {
            (InTag::No, Event::Open { is_end }) => {
                self.read_caption(state, |text, at| text.spaced(at));
                let start = Prefix::default();
                let prefix = if is_end { start.step(&self.tags, b'/') } else { start };
                state.tag = InTag::Name { prefix, is_end };
            }
            (InTag::No, Event::RawEnd) => state.tag = InTag::Passed,
            (InTag::No, Event::Raw(_)) => {}
            (InTag::No, _) => {
                self.read_caption(state, |text, at| text.step(at, event, &mut { Effect::NONE }))
            }
            (InTag::Name { prefix, is_end }, Event::Name(byte)) => {
                state.tag = InTag::Name { prefix: prefix.step(&self.tags, byte), is_end }
            }
            (InTag::Ancestor { like, met, .. }, Event::Close { is_empty }) => {
                state.tag = InTag::No;
                let name = &self.elements[usize::from(like)].name;
                self.start_label(state, name, met, is_empty)?;
                self.enter(&mut state.context, name, met)?;
                if is_empty && self.markup.dialect == Dialect::Xml {
                    self.leave(&mut state.context, name)?;
                }
            }
            (_, Event::Close { .. }) => state.tag = InTag::No,
            (InTag::Ancestor { like, met, mut missed, at: before }, _) => {
                let (met, at) = self.read_marks(&state.context, like, [met, missed], before, event);
                if let (InMark::Name(_), InMark::Value { all, .. }) = (before, at)
                    && self.markup.grammar().is_strict()
                {
                    missed |= all;
                }
                state.tag = InTag::Ancestor { like, met, missed: missed & !met, at };
            }
            _ => {}
        }
        Some(())
    }

    fn named(&self, state: &mut Outside, name: &str, role: Role) -> Option<()> {
        if self.markup.has_captions && matches!(role, Role::Caption | Role::Cell) {
            self.start_titles(state);
        }
        if let Some(name) = name.strip_prefix('/') {
            self.end_label(state, name);
        } else if role == Role::Script {
            state.label.fill(None);
        }
        let context = &mut state.context;
        match (role, &mut state.caption) {
            (Role::Heading, caption) => {
                context.headings = 0;
                *caption = (context.tables == 0).then(|| self.start_caption(true, u8::MAX)).flatten();
                context.tables &= self.wanted(0);
                context.is_nested &= context.tables != 0;
            }
            (Role::HeadingEnd, Some(caption)) if caption.is_heading => {
                context.headings = self.fitting(caption);
                state.caption = None;
            }
            (Role::Table, caption) if context.tables == 0 => {
                *caption = self.start_caption(false, self.wanted(context.headings))
            }
            (Role::Table, _) if context.is_nested => return None,
            (Role::Table, caption) => {
                context.is_nested = true;
                *caption = None;
            }
            (Role::TableEnd, caption) => {
                if !std::mem::take(&mut context.is_nested) {
                    context.tables = 0;
                }
                *caption = None;
            }
            (Role::Cell, Some(caption)) if !caption.is_heading => state.caption = self.next_cell(*caption),
            (Role::Script, caption @ Some(Caption { cells: 1.., .. })) => *caption = None,
            _ => {}
        }

        if let Some(name) = name.strip_prefix('/') {
            self.leave(context, name)?;
        } else if let Some(like) = self.elements.iter().position(|it| it.name == name) {
            let matters = self.watched(context, name).chain(self.labels_named(name)).next().is_some();
            if self.markup.dialect == Dialect::Html && !matters {
                return self.enter(context, name, 0);
            }
            state.tag =
                InTag::Ancestor { like: like as u8, met: 0, missed: 0, at: InMark::Name(Prefix::default()) };
            return Some(());
        }
        self.settle(context)
    }

    /// Notes the list of all rows that stands here. Two can't, or a row could be left out of either.
    /// Nor may one stand where another unit's ancestor or table keeps it from being seen.
    fn settle(&self, context: &mut Context) -> Option<()> {
        let units = self.markup.units.iter().enumerate();
        let is_covered = |(index, unit): (usize, &Unit)| {
            unit.takes_all
                && !self.holds(context, unit)
                && unit.heading.is_none_or(|it| context.headings >> it & 1 == 1)
                && self.markup.has_labels(unit.labels, context.labels)
                && unit.table.is_none_or(|it| context.tables >> it & 1 == 1 || context.is_nested)
                && (unit.inside.is_none_or(|it| self.open(context).any(|open| open == it))
                    || context.covered.iter().any(|lists| lists >> index & 1 == 1))
        };
        if self.markup.closes_containers() && units.clone().any(is_covered) {
            return None;
        }
        let here = units.filter(|(_, unit)| unit.takes_all && self.holds(context, unit));
        let here: u8 = here.map(|(index, _)| 1 << index).sum();
        context.seen |= here;
        (here.count_ones() <= 1).then_some(())
    }
}

/// A tag whose name a step has ended.
#[derive(Clone, Copy)]
pub struct Named<'a> {
    /// Empty, but for an end tag's `/`, if the shape doesn't know it.
    pub name: &'a str,
    pub is_stopped: bool,
}
