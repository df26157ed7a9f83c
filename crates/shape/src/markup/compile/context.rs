//! Follows the page outside rows: the named ancestors, the last heading and the table's titles.

use blindnotary_zk::relation::reading::ReadingError;

use super::kinds::{Kinds, SPACES, split_each, split_letters};
use super::lexer::{Event, Lexer};
use super::names::Prefix;
use super::text::{Effect, TextMachine, TextState};
use crate::Escapes;
use crate::language::Shape;
use crate::markup::language::{MAX_ANCESTORS, MAX_CAPTIONS, Markup, Text, Unit};
use crate::markup::{Dialect, HEADINGS};

/// Where the page has got to, as far as units can tell.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Context {
    /// The innermost named ancestor.
    inside: Option<u8>,
    /// For each open named ancestor, the outermost first, the open elements with its name that it counts.
    depths: [u8; MAX_ANCESTORS],
    /// A bit for each of the shape's headings that the last heading fits.
    headings: u8,
    /// A bit for each of the shape's tables whose titles the open table has.
    tables: u8,
    /// Whether another table is open inside that one.
    is_nested: bool,
    /// A bit for each unit that may give no value, once the page has had it.
    pub seen: u8,
}

impl Context {
    pub fn forget_heading(&mut self) {
        self.headings = 0;
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Outside {
    pub lexer: Lexer,
    tag: InTag,
    pub context: Context,
    caption: Option<Caption>,
}

impl Outside {
    pub fn new(context: Context) -> Self {
        Self { lexer: Lexer::Text, tag: InTag::No, context, caption: None }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum InTag {
    No,
    /// An end tag's name starts with `/`.
    Name(Prefix),
    /// In a tag of which nothing more matters.
    Passed,
    /// In a start tag that has the name of this ancestor, with a bit for each mark that it has had.
    Ancestor {
        like: u8,
        met: u32,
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
    Cell,
    RowEdge,
    Script,
}

pub struct Follower<'a> {
    markup: &'a Markup,
    headings: Vec<Vec<TextMachine>>,
    tables: Vec<Vec<TextMachine>>,
    /// The tags that matter. An end tag's name starts with `/`.
    tags: Vec<String>,
    /// All ancestors' marks: the ancestor's index, the attribute and its value.
    marks: Vec<(usize, &'a str, &'a [u8])>,
    attributes: Vec<&'a str>,
}

impl<'a> Follower<'a> {
    pub fn of(shape: &Shape, markup: &'a Markup) -> Result<Self, ReadingError> {
        let machines =
            |texts: &[Text]| texts.iter().map(|text| TextMachine::of(shape, text, Escapes::Markup)).collect();
        let headings: Vec<Vec<_>> = markup.headings.chunks(1).map(machines).collect::<Result<_, _>>()?;
        let tables: Vec<Vec<_>> = markup.tables.iter().map(|it| machines(it)).collect::<Result<_, _>>()?;

        let mut elements: Vec<&str> = markup.ancestors.iter().map(|it| it.name.as_str()).collect();
        let mut tags: Vec<String> = markup.last_tag.iter().map(|name| format!("/{name}")).collect();
        if !headings.is_empty() {
            elements.extend(HEADINGS);
        }
        if !tables.is_empty() {
            elements.extend(["table", "tr"]);
            tags.extend(["th", "td", "tbody", "/thead"].map(String::from));
        }
        if markup.dialect == Dialect::Html {
            tags.extend(["script", "style", "textarea"].map(String::from));
        }
        tags.extend(elements.iter().flat_map(|name| [name.to_string(), format!("/{name}")]));
        for unit in &markup.units {
            tags.extend(unit.rows().filter(|_| unit.takes_all).map(|row| row.name().to_owned()));
            tags.extend(unit.rows().flat_map(|row| row.closers).map(|name| name.to_string()));
        }
        tags.sort_unstable();
        tags.dedup();

        let ancestors = markup.ancestors.iter().enumerate();
        let marks: Vec<_> = ancestors
            .flat_map(|(index, it)| {
                it.marks.iter().map(move |(name, value)| (index, &name[..], value.as_bytes()))
            })
            .collect();
        let attributes: Vec<&str> = marks.iter().map(|mark| mark.1).collect();

        Ok(Self { markup, headings, tables, tags, marks, attributes })
    }

    pub fn split(&self, state: &Outside, kinds: &mut Kinds) {
        state.lexer.split(kinds);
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
            (InTag::Name(prefix), _) => split_letters(kinds, prefix.next(&self.tags)),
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
        unit.heading.is_none_or(|index| context.headings >> index & 1 == 1)
            && unit.table.is_none_or(|index| context.tables >> index & 1 == 1 && !context.is_nested)
            && unit.inside.is_none_or(|index| self.open(context).any(|it| it == index))
            && (unit.takes_all
                || unit.inside == self.open(context).next() && unit.table.is_some() == (context.tables != 0))
    }

    /// A bit for each of the shape's tables that some unit has under one of these headings, or under none.
    fn wanted(&self, headings: u8) -> u8 {
        let units =
            self.markup.units.iter().filter(|unit| unit.heading.is_none_or(|it| headings >> it & 1 == 1));
        units.filter_map(|unit| unit.table).fold(0, |tables, table| tables | 1 << table)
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
        state.lexer = state.lexer.step(self.markup.dialect, byte, &mut |event| match (state.tag, event) {
            (InTag::Name(prefix), Event::TagNamed) => {
                let name = prefix.whole(&self.tags).map_or("", |index| &self.tags[index]);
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
        Some((state, named))
    }

    fn open(&self, context: &Context) -> impl Iterator<Item = usize> {
        self.markup.chain(context.inside.map(usize::from))
    }

    fn role(&self, name: &str) -> Role {
        let (has_headings, has_tables) = (!self.headings.is_empty(), !self.tables.is_empty());
        match name.as_bytes() {
            [b'h', b'1'..=b'6'] if has_headings => Role::Heading,
            [b'/', b'h', b'1'..=b'6'] => Role::HeadingEnd,
            b"table" if has_tables => Role::Table,
            b"/table" if has_tables => Role::TableEnd,
            b"th" | b"td" => Role::Cell,
            b"tr" | b"/tr" | b"tbody" | b"/thead" => Role::RowEdge,
            b"script" | b"style" | b"textarea" if self.markup.dialect == Dialect::Html => Role::Script,
            _ => Role::None,
        }
    }

    fn on(&self, state: &mut Outside, event: Event) -> Option<()> {
        match (state.tag, event) {
            (InTag::No, Event::Open { is_end }) => {
                self.read_caption(state, |text, at| text.spaced(at));
                let prefix = Prefix::default();
                state.tag = InTag::Name(if is_end { prefix.step(&self.tags, b'/') } else { prefix });
            }
            (InTag::No, Event::RawEnd) => state.tag = InTag::Passed,
            (InTag::No, Event::Raw(_)) => {}
            (InTag::No, _) => {
                self.read_caption(state, |text, at| text.step(at, event, &mut { Effect::NONE }))
            }
            (InTag::Name(prefix), Event::Name(byte)) => {
                state.tag = InTag::Name(prefix.step(&self.tags, byte))
            }
            (InTag::Ancestor { like, met, .. }, Event::Close { is_empty }) => {
                state.tag = InTag::No;
                let name = &self.markup.ancestors[usize::from(like)].name;
                self.enter(&mut state.context, name, met)?;
                if is_empty && self.markup.dialect == Dialect::Xml {
                    self.leave(&mut state.context, name);
                }
            }
            (_, Event::Close { .. }) => state.tag = InTag::No,
            (InTag::Ancestor { like, met, at }, _) => {
                let (met, at) = self.read_marks(&state.context, like, met, at, event);
                state.tag = InTag::Ancestor { like, met, at };
            }
            _ => {}
        }
        Some(())
    }

    fn named(&self, state: &mut Outside, name: &str, role: Role) -> Option<()> {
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
            (Role::Script, caption) => *caption = None,
            _ => {}
        }

        if let Some(name) = name.strip_prefix('/') {
            self.leave(context, name);
        } else if let Some(like) = self.markup.ancestors.iter().position(|it| it.name == name) {
            if self.markup.dialect == Dialect::Html && self.children(context, name).next().is_none() {
                return self.enter(context, name, 0);
            }
            state.tag = InTag::Ancestor { like: like as u8, met: 0, at: InMark::Name(Prefix::default()) };
            return Some(());
        }
        self.settle(context)
    }

    /// Notes the list of all rows that stands here. Two can't, or a row could be left out of either.
    fn settle(&self, context: &mut Context) -> Option<()> {
        let units = self.markup.units.iter().enumerate();
        let here = units.filter(|(_, unit)| unit.takes_all && self.holds(context, unit));
        let here: u8 = here.map(|(index, _)| 1 << index).sum();
        context.seen |= here;
        (here.count_ones() <= 1).then_some(())
    }

    /// The ancestors with this name that may open here.
    fn children(&self, context: &Context, name: &str) -> impl Iterator<Item = usize> {
        let parent = context.inside.map(usize::from);
        let ancestors = self.markup.ancestors.iter().enumerate();
        ancestors.filter(move |(_, it)| it.parent == parent && it.name == name).map(|(index, _)| index)
    }

    /// The innermost open ancestor with this name, and how many are around it.
    fn innermost(&self, context: &Context, name: &str) -> Option<(usize, usize)> {
        let index = self.open(context).find(|&index| self.markup.ancestors[index].name == name)?;
        Some((index, self.markup.chain(Some(index)).count() - 1))
    }

    fn enter(&self, context: &mut Context, name: &str, met: u32) -> Option<()> {
        let child =
            self.children(context, name).find(|&child| self.marks_where(|mark| mark.0 == child) & !met == 0);
        if let Some(child) = child {
            context.inside = Some(child as u8);
        } else if let Some((index, level)) = self.innermost(context, name) {
            context.depths[level] += 1;
            (usize::from(context.depths[level]) <= self.markup.ancestors[index].nesting).then_some(())?;
        }
        self.settle(context)
    }

    fn leave(&self, context: &mut Context, name: &str) {
        let Some((index, level)) = self.innermost(context, name) else { return };
        if context.depths[level] > 0 {
            context.depths[level] -= 1;
        } else {
            context.inside = self.markup.ancestors[index].parent.map(|parent| parent as u8);
            context.depths[level..].fill(0);
        }
    }

    fn marks_where(&self, test: impl Fn(&(usize, &str, &[u8])) -> bool) -> u32 {
        self.marks.iter().enumerate().filter(|(_, mark)| test(mark)).map(|(index, _)| 1 << index).sum()
    }

    fn read_marks(&self, context: &Context, like: u8, met: u32, at: InMark, event: Event) -> (u32, InMark) {
        let start = |all| InMark::Value { marks: all, all, len: 0, is_spaced: false };
        match (at, event) {
            (InMark::Name(prefix), Event::Name(byte)) => {
                (met, InMark::Name(prefix.step(&self.attributes, byte)))
            }
            (InMark::Name(prefix), _) => {
                let attribute = prefix.whole(&self.attributes).map(|index| self.attributes[index]);
                let name = &self.markup.ancestors[usize::from(like)].name;
                let may_open = |index| self.children(context, name).any(|child| child == index);
                (met, start(self.marks_where(|mark| Some(mark.1) == attribute && may_open(mark.0)) & !met))
            }
            (InMark::Value { marks, all, len, is_spaced }, _) => {
                let whole = || met | marks & self.marks_where(|mark| mark.2.len() == usize::from(len));
                let is_class = all & self.marks_where(|mark| mark.1 == "class") != 0;
                match event {
                    Event::Text(byte) if !byte.is_ascii_whitespace() => {
                        let bytes = &[b' ', byte][usize::from(!is_spaced)..];
                        let goes_on =
                            |value: &[u8]| value.get(len.into()..).is_some_and(|it| it.starts_with(bytes));
                        let marks = marks & self.marks_where(|mark| goes_on(mark.2));
                        let len = if marks == 0 { 0 } else { len + bytes.len() as u8 };
                        (
                            met,
                            InMark::Value {
                                marks,
                                all: if is_class { all } else { 0 },
                                len,
                                is_spaced: false,
                            },
                        )
                    }
                    Event::Text(_) if is_class => (whole(), start(all & !whole())),
                    Event::Text(_) => (met, InMark::Value { marks, all, len, is_spaced: len > 0 }),
                    _ => (whole(), InMark::Name(Prefix::default())),
                }
            }
        }
    }

    /// Each of the shape's headings, or each of its tables' titles.
    fn captions(&self, is_heading: bool) -> &[Vec<TextMachine>] {
        if is_heading { &self.headings } else { &self.tables }
    }

    /// `wanted` has a bit for each of the shape's captions to look for.
    fn start_caption(&self, is_heading: bool, wanted: u8) -> Option<Caption> {
        let cells = |index: usize| self.captions(is_heading).get(index).filter(|_| wanted >> index & 1 == 1);
        let texts = std::array::from_fn(|index| Some(cells(index)?[0].start()));
        (wanted != 0).then_some(Caption { is_heading, cells: is_heading.into(), texts })
    }

    /// What stands before a table's first cell is free.
    fn read_caption(&self, state: &mut Outside, step: impl Fn(&TextMachine, TextState) -> Option<TextState>) {
        let Some(caption @ Caption { cells: 1.., .. }) = &mut state.caption else { return };
        for (at, cells) in caption.texts.iter_mut().zip(self.captions(caption.is_heading)) {
            *at = at.and_then(|at| step(&cells[usize::from(caption.cells) - 1], at));
        }
        state.caption.take_if(|caption| caption.texts.iter().all(Option::is_none));
    }

    fn next_cell(&self, mut caption: Caption) -> Option<Caption> {
        let started = usize::from(caption.cells);
        for (at, cells) in caption.texts.iter_mut().zip(&self.tables) {
            let fitted = at.filter(|&at| started == 0 || cells[started - 1].may_end(at));
            *at = fitted.and(cells.get(started)).map(TextMachine::start);
        }
        caption.cells += 1;
        caption.texts.iter().any(Option::is_some).then_some(caption)
    }

    /// A bit for each of the shape's captions that may end here.
    fn fitting(&self, caption: &Caption) -> u8 {
        let fits = |at: Option<TextState>, cells: &[TextMachine]| {
            cells.len() == usize::from(caption.cells)
                && at.is_some_and(|at| cells[cells.len() - 1].may_end(at))
        };
        let captions = self.captions(caption.is_heading).iter().enumerate();
        captions.map(|(index, cells)| u8::from(fits(caption.texts[index], cells)) << index).sum()
    }

    fn end_titles(&self, state: &mut Outside) -> Option<()> {
        let titles = state.caption.filter(|caption| !caption.is_heading);
        if let Some(tables @ 1..) = titles.map(|titles| self.fitting(&titles)) {
            state.context.tables = tables;
            state.caption = None;
        }
        self.settle(&mut state.context)
    }
}

/// A tag whose name a step has ended.
#[derive(Clone, Copy)]
pub struct Named<'a> {
    /// Empty if the tag doesn't matter.
    pub name: &'a str,
    pub is_stopped: bool,
}
