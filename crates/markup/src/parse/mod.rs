//! From a request's `markup` to valid units.

mod amounts;
mod labels;
mod lead;
mod others;
mod rivals;
mod row;
pub(super) mod text;

use super::language::{
    Ancestor, MAX_ANCESTORS, MAX_CAPTIONS, MAX_COLUMNS, MAX_KINDS_OF_ROW, MAX_UNITS, Markup, Part, Position,
    Row, Text, Unit,
};
use super::{Dialect, INLINE, Tag, tokens};
use blindnotary_shape::language::{End, Kind, Node, Shape, Take};
use blindnotary_shape::parse::source::{Object, Source};
use blindnotary_shape::parse::{Paging, list, skeleton};
use blindnotary_shape::{Edition, ShapeError};

/// The most attributes and classes that name one ancestor, and all of a page's.
const MAX_MARKS: usize = 3;
const MAX_ALL_MARKS: usize = 32;

/// Parses the units of the next request of `shape`, and takes its `last_tag` from `request`.
pub fn parse(
    shape: &mut Shape,
    source: &Source,
    request: &mut Object,
    dialect: Dialect,
    paging: &mut Paging,
) -> Result<Markup, ShapeError> {
    let usual = (dialect == Dialect::Html).then(|| "html".to_owned());
    let last_tag = request.optional("last_tag", |source| match source.json.raw {
        "null" => Ok(None),
        _ => Ok(Some(one_tag(source, true, "expected an end tag, or null")?.name)),
    })?;
    let (units, ancestors, headings, tables, constants) = Default::default();
    let (place, last_tag) = (source.place.clone(), last_tag.unwrap_or(usual));
    let sources = source.items(MAX_UNITS)?;
    let edition = shape.edition;
    let has_captions = edition > Edition::V5
        && sources.iter().any(|it| it.object().is_ok_and(|it| it.members.contains_key("caption")));
    let markup = Markup {
        place,
        dialect,
        edition,
        most_pages: paging.most_pages,
        units,
        ancestors,
        headings,
        labels: Vec::new(),
        tables,
        has_captions,
        last_tag,
        constants,
    };
    let mut parser = Parser { shape, markup, paging, flags: Vec::new() };
    sources.iter().try_for_each(|unit| parser.add_unit(unit))?;

    let Parser { mut markup, flags, .. } = parser;
    for (place, pointer) in flags {
        let is_flag = |unit: &Unit| unit.place == markup.place.clone() + &pointer && unit.list.is_none();
        if !markup.units.iter().any(is_flag) {
            return Err(ShapeError::new(
                &place,
                "expected a pointer into `markup`, such as /1, to a unit of one row",
            ));
        }
        let constant = markup.units.iter().filter(|unit| is_flag(unit) && unit.row.is_constant());
        shape.end_flags.extend(constant.map(|unit| unit.place.clone()));
    }
    let rows = markup.units.iter().flat_map(Unit::rows).count();
    source.require(
        rows <= MAX_KINDS_OF_ROW,
        format!("with those to skip, there may be {MAX_KINDS_OF_ROW} rows"),
    )?;
    let captions = markup.headings.len().max(markup.tables.len());
    source.require(
        captions <= MAX_CAPTIONS,
        format!("there may be {MAX_CAPTIONS} headings, and as many tables"),
    )?;
    let marks: usize =
        markup.ancestors.iter().chain(markup.labels.iter().map(|it| &it.tag)).map(|it| it.marks.len()).sum();
    source.require(
        marks <= MAX_ALL_MARKS,
        format!("the ancestors and labels may have {MAX_ALL_MARKS} attributes and classes"),
    )?;
    for unit in &markup.units {
        unit.rows().try_for_each(|row| check_in_context(&markup, unit, row))?;
        check_captions(shape, &markup, unit)?;
        markup.check_direct(unit)?;
    }
    if !markup.labels.is_empty() {
        labels::find_in_rows(shape, &mut markup, &sources)?;
    }
    rank(&mut markup.units)?;
    for unit in &markup.units {
        unit.list.into_iter().for_each(|list| shape.lists[list].own_picks = unit.picks());
    }
    Ok(markup)
}

struct Parser<'a> {
    shape: &'a mut Shape,
    markup: Markup,
    paging: &'a mut Paging,
    /// The pointers of lists' flags, each after its own place.
    flags: Vec<(String, String)>,
}

impl Parser<'_> {
    fn add_unit(&mut self, source: &Source) -> Result<(), ShapeError> {
        let mut object = source.object()?;
        let held =
            ["inside", "heading", "labels", "lead", "once", "caption", "columns", "row", "skip", "except"]
                .iter()
                .filter_map(|&key| object.members.get(key));
        self.markup.constants.extend(held.map(|it| (it.place.clone(), it.json.raw.to_owned())));

        let is_current = self.shape.edition > Edition::V5;
        let (Position { inside, heading, labels, table }, titles) = self.position(&mut object)?;

        if is_current {
            object.optional("once", |source| labels::parse_sole(&mut self.markup, source))?;
        }
        let is_declared = object.members.contains_key("take");
        let list = self.list(source, &mut object)?;
        let takes_all = list.is_some_and(|list| matches!(self.shape.lists[list].take, Take::All(_)));
        source.require(
            !is_current || !takes_all || inside.is_some() || table.is_some(),
            "a list of `all` needs a container: name the rows' parent in `inside`, or their table by `columns`",
        )?;
        let row = self.row(&mut object, list)?;
        if let Some(titles) = titles.filter(|_| takes_all && is_current) {
            let cells = row.parts.chunk_by(|_, next| next.is_end || !matches!(&*next.name, "td" | "th"));
            let columns = (titles.iter().zip(cells.skip(1)))
                .flat_map(|(title, cell)| cell.iter().flat_map(Part::texts).map(move |text| (title, text)));
            text::check_titles(self.shape, source, columns)?;
        }
        let is_capped = |field: usize| matches!(&self.shape.fields[field].kind, Kind::Amount { each, .. } if *each.end() != i128::MAX);
        source.require(
            is_declared || !row.fields().any(is_capped),
            "`at_most` needs `take`: all, or one if the borrower may choose among the rows that fit",
        )?;
        // A row with a date, a word or an amount is one of several, of which its tests choose.
        let is_tested =
            |field: usize| !matches!(self.shape.fields[field].kind, Kind::Name | Kind::Text | Kind::Id);
        if list.is_none() && row.fields().any(is_tested) {
            row.fields().for_each(|field| self.shape.fields[field].is_picked = true);
        }
        let needs_label = self.markup.dialect == Dialect::Html && table.is_none();
        let skips = if takes_all { self.skips(&mut object, &row, needs_label)? } else { Vec::new() };
        if let Some(list) = list {
            self.shape.lists[list].skips = !skips.is_empty();
        }
        let (place, ignored) = (source.place.clone(), Vec::new());
        let likeness = (takes_all && is_current).then(|| row::likeness(self.shape, &row));
        let exceptions = if likeness.is_some() { self.exceptions(&mut object)? } else { Vec::new() };
        let other_amounts = match &likeness {
            Some(row) => others::parse(self.shape, &mut self.markup, row, &mut object)?,
            None => None,
        };
        let has_depth = is_current && !takes_all;
        let depth = if has_depth { object.members.remove("depth") } else { None };
        let is_direct = has_depth
            && depth.is_none()
            && inside.is_some_and(|it| !self.markup.holds_whole_page(it))
            && row.fields().any(|field| matches!(self.shape.fields[field].kind, Kind::Amount { .. }));
        let depth =
            depth.filter(|it| !it.is_any()).map(|it| it.number(0..=255)).transpose()?.map(|it| it as u8);
        let lead = if is_current { object.members.remove("lead") } else { None };
        source.require(!takes_all || lead.is_none(), "a list of `all` has no `lead`")?;
        let lead = lead.map(|it| lead::parse(&it, self.markup.dialect)).transpose()?;
        self.markup.units.push(Unit {
            place,
            inside,
            heading,
            labels,
            table,
            list,
            takes_all,
            row,
            skips,
            likeness,
            exceptions,
            other_amounts,
            depth,
            is_direct,
            lead,
            rank: 0,
            ignored,
        });
        object.finish()
    }

    /// Takes the keys that say where rows stand. Any titles of columns come with it.
    fn position(&mut self, object: &mut Object) -> Result<(Position, Option<Vec<Text>>), ShapeError> {
        let caption = |source: &Source| text::of(source, text::AS_WRITTEN, &mut text::no_field);
        let inside = self.ancestors(object)?;
        let heading = object.optional("heading", caption)?.map(|it| index_in(&mut self.markup.headings, it));
        let titles = object.optional("columns", |it| it.items(MAX_COLUMNS)?.iter().map(caption).collect())?;
        let is_current = self.shape.edition > Edition::V5;
        let own_caption = if is_current { object.optional("caption", caption)? } else { None };
        let table = self.table(own_caption, titles.clone());
        let labels = if is_current { object.members.remove("labels") } else { None };
        let labels = labels.map_or(Ok(0), |source| labels::parse(&mut self.markup, &source, inside))?;
        Ok((Position { inside, heading, labels, table }, titles))
    }

    /// The other places in which a list of all leaves rows like its own unread.
    fn exceptions(&mut self, object: &mut Object) -> Result<Vec<Position>, ShapeError> {
        let mut exceptions = Vec::new();
        for source in object.optional("except", |it| it.items(MAX_UNITS))?.unwrap_or_default() {
            let mut object = source.object()?;
            source.require(
                !object.members.is_empty(),
                "expected `inside`, `heading`, `labels`, `caption` or `columns`",
            )?;
            exceptions.push(self.position(&mut object)?.0);
            object.finish()?;
        }
        Ok(exceptions)
    }

    /// Adds the table that a unit names to the page's.
    fn table(&mut self, caption: Option<Text>, columns: Option<Vec<Text>>) -> Option<usize> {
        (caption.is_some() || columns.is_some()).then(|| {
            let caption = caption.or_else(|| self.markup.has_captions.then(Text::any));
            index_in(
                &mut self.markup.tables,
                caption.into_iter().chain(columns.unwrap_or_default()).collect(),
            )
        })
    }

    fn list(&mut self, source: &Source, object: &mut Object) -> Result<Option<usize>, ShapeError> {
        if !object.members.contains_key("take") {
            return Ok(None);
        }
        let (list, evidence) = list::take_from(object, &source.place, self.shape)?;
        match (list.take, evidence) {
            (Take::One, _) => return Ok(None),
            (Take::Some | Take::All(End::FewerThan(_)), _) => {}
            (Take::All(End::Flag), Some(flag)) => self.flags.push((flag.place.clone(), flag.text()?)),
            _ => return Err(source.error("in markup, `end` is a `flag` or `fewer_than`")),
        }
        self.shape.lists.push(list);
        Ok(Some(self.shape.lists.len() - 1))
    }

    fn row(&mut self, object: &mut Object, list: Option<usize>) -> Result<Row, ShapeError> {
        let mut json = None;
        let earlier_lists = self.shape.lists.len();
        if let Some(source) = object.members.remove("json") {
            source.require(list.is_none(), "a unit with `json` takes one row")?;
            let lists = object.optional("lists", Source::object)?.unwrap_or_default();
            json = Some(skeleton::parse(self.shape, &source, lists, self.paging)?);
        }
        self.markup.constants.extend(json.iter().flat_map(Node::constants));
        let source = object.needed("row")?;
        let mut place = |name: &str| self.shape.place_field(name, list, self.shape.in_markup());
        let row = row::parse(&source, self.markup.grammar(), &mut place, &mut json)?;
        let attributes =
            if self.shape.edition > Edition::V5 { object.members.remove("attributes") } else { None };
        let row = row::under(row, attributes)?;
        source.require(json.is_none(), "a unit with `json` needs a script with {json}")?;
        source.require(
            self.shape.edition == Edition::V5
                || row.names_its_script()
                || !self.shape.lists[earlier_lists..].iter().any(|list| matches!(list.take, Take::All(_))),
            "a script with a list of `all` needs a constant `id`, or the borrower could choose among scripts",
        )?;
        let checked = row.parts.iter().flat_map(Part::texts).try_for_each(|it| text::check(self.shape, it));
        checked.map_err(|cause| source.error(cause)).map(|()| row)
    }

    fn skips(&self, object: &mut Object, taken: &Row, needs_label: bool) -> Result<Vec<Row>, ShapeError> {
        let mut skips = Vec::new();
        for source in object.optional("skip", |it| it.items(MAX_KINDS_OF_ROW))?.unwrap_or_default() {
            let row = row::parse(&source, self.markup.grammar(), &mut text::no_field, &mut None)?;
            source.require(
                row::differ(self.shape, &row, taken),
                "it must differ from `row` in a tag, a class or a constant, or the borrower could skip any row",
            )?;
            skips.push(row::with_free_attributes(row));
        }
        if taken.fields().any(|field| !self.shape.fields[field].kind.skip().is_empty()) {
            skips.push(
                row::skipped(self.shape, taken, needs_label)
                    .map_err(|cause| ShapeError::new(&taken.place, cause))?,
            );
        }
        Ok(skips)
    }

    /// Adds a unit's ancestors to the page's tree, and returns the innermost.
    fn ancestors(&mut self, object: &mut Object) -> Result<Option<usize>, ShapeError> {
        let Some(sources) = object.optional("inside", |it| it.items(MAX_ANCESTORS))? else { return Ok(None) };
        let declared = object.optional("nesting", |it| it.number(0..=32))?;
        let Markup { ancestors, dialect, .. } = &mut self.markup;
        let mut parent = None;
        for source in &sources {
            let tag = one_tag(source, false, "expected one start tag, without holes")?;
            let Ancestor { name, marks, .. } = marked(source, tag, *dialect)?;
            let nesting = declared.unwrap_or(match (*dialect, name.as_str()) {
                (Dialect::Html, "div") => 8,
                (Dialect::Html, "html" | "body" | "main" | "form") | (Dialect::Xml, _) => 0,
                _ => 2,
            });
            let known =
                ancestors.iter().position(|it| (it.parent, &it.name, &it.marks) == (parent, &name, &marks));
            parent = Some(known.unwrap_or_else(|| {
                ancestors.push(Ancestor { parent, name, marks, nesting });
                ancestors.len() - 1
            }));
            known
                .into_iter()
                .for_each(|index| ancestors[index].nesting = ancestors[index].nesting.max(nesting));
        }
        Ok(parent)
    }
}

/// The elements that a start tag names.
fn marked(
    source: &Source,
    Tag { name, attributes, .. }: Tag,
    dialect: Dialect,
) -> Result<Ancestor, ShapeError> {
    source.require(!dialect.is_void(&name) && !dialect.is_raw(&name), "this element has no tags inside")?;
    let mut marks: Vec<(String, String)> = Vec::new();
    for (name, value) in attributes {
        let value = value.written();
        let values =
            if name == "class" { value.split_ascii_whitespace().collect() } else { vec![&value[..]] };
        marks.extend(values.into_iter().map(|value| (name.clone(), value.to_owned())));
    }
    marks.sort_unstable();
    source
        .require(marks.len() <= MAX_MARKS, format!("name it by at most {MAX_MARKS} attributes or classes"))?;
    source.require(marks.iter().all(|it| !it.1.contains(['{', '}'])), "its start tag can have no holes")?;
    Ok(Ancestor { parent: None, name, marks, nesting: 0 })
}

fn one_tag(source: &Source, is_end: bool, expected: &str) -> Result<Tag, ShapeError> {
    tag_in(source, &source.text()?, is_end, expected)
}

fn tag_in(source: &Source, text: &str, is_end: bool, expected: &str) -> Result<Tag, ShapeError> {
    match tokens(text.as_bytes(), Dialect::Xml).as_deref() {
        Some([token]) if token.offset == 0 && token.span.is_empty() && token.tag.is_end == is_end => {
            source.require(!text.contains(['{', '}']) && token.tag.name.len() <= row::MAX_NAME, expected)?;
            Ok(token.tag.clone())
        }
        _ => Err(source.error(expected)),
    }
}

fn index_in<T: PartialEq>(known: &mut Vec<T>, item: T) -> usize {
    known.iter().position(|it| *it == item).unwrap_or_else(|| {
        known.push(item);
        known.len() - 1
    })
}

/// Refuses a list of all whose table another unit could name by its caption alone, since its titles would go unread.
fn check_captions(shape: &Shape, markup: &Markup, unit: &Unit) -> Result<(), ShapeError> {
    let Some(table) = unit.table.filter(|_| unit.takes_all && markup.has_captions) else { return Ok(()) };
    let own = &markup.tables[table];
    let mut alone = markup.tables.iter().filter(|other| other.len() == 1);
    if own.len() > 1 && alone.any(|other| !text::differ(shape, &other[0], &own[0], text::AS_WRITTEN)) {
        let cause = "another unit's `caption` could be this table's, so give both a `caption` and `columns`";
        return Err(ShapeError::new(&unit.place, cause));
    }
    Ok(())
}

/// Refuses a row that would change the context of what follows it unseen.
fn check_in_context(markup: &Markup, unit: &Unit, row: &Row) -> Result<(), ShapeError> {
    if let Some(it) = markup.ancestors.iter().find(|it| row::left_open(&row.parts, &it.name) != Some(0)) {
        return Err(ShapeError::new(
            &row.place,
            format!("<{}> names an ancestor, so it needs its end tag", it.name),
        ));
    }
    let of_all = markup.units.iter().filter(|it| it.takes_all).flat_map(Unit::rows).map(Row::name);
    let mut watched = markup.ancestors.iter().map(|it| &*it.name).chain(of_all);
    if let Some(name) = watched.find(|it| INLINE.contains(it) && row.parts.iter().any(Part::has_free_tags)) {
        let cause = format!("{{any tags}} could hide a <{name}> that names an ancestor or starts a row");
        return Err(ShapeError::new(&row.place, cause));
    }
    let may_stand_among = |all: &Unit| {
        markup.closes_containers()
            && all.takes_all
            && all.inside.is_none_or(|index| markup.chain(unit.inside).any(|it| it == index))
            && (all.table.is_none() || unit.table.is_some())
    };
    let own = unit.list.map(|_| unit);
    let mut lists = markup.units.iter().filter(|it| may_stand_among(it)).chain(own);
    if row.has_heading() && lists.any(|list| list.heading.is_some()) {
        let cause = "a row's own heading would be the next row's last, so name the list by `inside` alone";
        return Err(ShapeError::new(&row.place, cause));
    }
    Ok(())
}

/// Numbers the units whose rows start alike. Lists come first, since a higher rank takes more picks.
fn rank(units: &mut [Unit]) -> Result<(), ShapeError> {
    let mut order: Vec<&mut Unit> = units.iter_mut().collect();
    order.sort_by_key(|unit| unit.list.is_none());
    let mut starts: Vec<Vec<u8>> = Vec::new();
    for unit in order {
        let start: Vec<u8> = unit.row.name().bytes().take(2).collect();
        unit.rank = starts.iter().filter(|earlier| **earlier == start).count();
        if start.len() == 1 && unit.rank >= 4 {
            return Err(ShapeError::new(&unit.row.place, "only 4 rows may start with this tag"));
        }
        starts.push(start);
    }
    Ok(())
}
