//! Reads a page in the clear: its rows, and the values in them.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;

use super::edit::Applied;
use super::graph::{Graph, Mode, Taking};
use super::items::Items;
use super::search::{self, Move};
use super::tree::{Hole, Part, Reads, Role, Token};
use super::write::is_styling;
use super::{Edit, Outline};
use crate::interpret::{self, Matched};
use crate::language::Take;
use crate::{Escapes, Fault, Found, NewName, Shape, Unmet};

/// One match of a page. Any other has the same fields in every row that can be taken.
#[derive(Default)]
pub struct Reading<'a> {
    /// Those of lists with a name, in the order of their starts.
    pub rows: Vec<Row>,
    pub values: Vec<Value<'a>>,
    /// Where the page has its script's JSON.
    pub json: Option<Range<usize>>,
    /// Where it last has its cursor.
    cursor: Option<Range<usize>>,
    /// The written tokens that a proof would confirm, and of which a borrower must be told, by their offsets.
    pub told: BTreeMap<usize, &'a Token>,
}

/// A text or a tag of an outline that a proof confirms.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Told {
    /// As the outline has it.
    pub written: String,
    /// Whether it has words or a figure that a person could recognise, and isn't only a tag or its styling.
    pub is_content: bool,
}

impl Told {
    pub(super) fn of(token: &Token) -> Self {
        let has_constant =
            |part: &Part| part.pieces.iter().any(|it| it.hole().is_none_or(|it| it.role == Role::Choice));
        let has_figure = |part: &Part| !is_styling(&part.name) && part.written.contains(char::is_numeric);
        let is_content =
            |part: &Part| if token.reads == Reads::Text { has_constant(part) } else { has_figure(part) };
        Self {
            written: token.told.clone().unwrap_or_default(),
            is_content: token.parts.iter().any(is_content),
        }
    }
}

pub struct Row {
    pub list: usize,
    /// The index of the row that it stands in.
    pub parent: Option<usize>,
    pub first_tag: Range<usize>,
    /// Whether it has fields.
    pub may_be_taken: bool,
    /// Whether it has neither a field nor a slot, as a title or "No items" has.
    is_notice: bool,
    /// The further edits with which it can be taken, since it has some that only other rows may have.
    needs: BTreeSet<NewName>,
}

/// What a field or a gate takes.
pub struct Value<'a> {
    pub hole: &'a Hole,
    pub token: &'a Token,
    pub field: Option<usize>,
    pub span: Range<usize>,
    /// The index of its row.
    pub row: Option<usize>,
}

impl Reading<'_> {
    /// The index of the row of `list` that is open.
    fn open_row(&self, list: Option<usize>) -> Option<usize> {
        let last = self.rows.len().checked_sub(1);
        std::iter::successors(last, |&row| self.rows[row].parent)
            .find(|&row| Some(self.rows[row].list) == list)
    }
}

impl Outline {
    /// `shape` veils the secrets of `page`.
    pub(crate) fn reading<'a>(&'a self, shape: &'a Shape, page: &[u8]) -> Result<Reading<'a>, Unmet> {
        let (root, graph) = (self.cut(page)?, Graph::of(shape, self, Taking::None));
        let items = Items::of(shape, page, &root);
        let mut reading = Reading::default();
        let path = search::cheapest(self, &graph, &items, |_| Vec::new(), |miss| miss.item)?;
        // The edits between rows that a later row would need, each with the position at which its list's rows start.
        let mut passed: Vec<(usize, &Applied)> = Vec::new();
        let wider = |edit: &Applied| Edit { in_taken_row: true, ..edit.placed.edit.clone() }.name();
        for (point, Move::<Infallible>::Way(way)) in path {
            // The last way from there leaves the list.
            if graph.positions[point.position].ways.last().is_some_and(|it| std::ptr::eq(it, way)) {
                passed.retain(|it| it.0 != point.position);
            }
            if let Some((token, (span, _))) =
                way.token.and_then(|it| Some((it, items.span_for(it, point.item)?)))
            {
                if let Some((list, may_be_taken)) = way.stance.list.zip(way.stance.starts_row) {
                    let parent = reading.open_row(shape.lists[list].parent);
                    reading.rows.push(Row {
                        list,
                        parent,
                        first_tag: span.clone(),
                        may_be_taken,
                        is_notice: !may_be_taken,
                        needs: passed
                            .iter()
                            .filter(|it| it.1.bars == Some(list))
                            .map(|it| wider(it.1))
                            .collect(),
                    });
                }
                reading.told.extend(token.told.as_ref().map(|_| (token.offset, token)));
                let row = reading.open_row(way.stance.list);
                for (hole, span) in
                    items.fill(token, span, way.stance.mode == Mode::Untaken).into_iter().flatten()
                {
                    row.into_iter().for_each(|row| reading.rows[row].is_notice &= !hole.role.is_slot());
                    match hole.role {
                        Role::Json => reading.json = Some(span),
                        Role::Cursor => reading.cursor = Some(span),
                        Role::Field(_) | Role::Gate => {
                            reading.values.push(Value { hole, token, field: hole.role.field(), span, row })
                        }
                        _ => {}
                    }
                }
            }
            match way.bars {
                Some(edit)
                    if edit.placed.is_between_rows && passed.iter().any(|it| std::ptr::eq(it.1, edit)) => {}
                Some(edit) if edit.placed.is_between_rows => passed.push((point.position, edit)),
                Some(edit) => reading
                    .open_row(edit.bars)
                    .into_iter()
                    .for_each(|row| _ = reading.rows[row].needs.insert(wider(edit))),
                None => {}
            }
        }
        Ok(reading)
    }

    /// What the interpreter needs of `page`. A row's pick is its `<`, and the edits that the page needs are new names.
    pub(crate) fn read(&self, shape: &Shape, page: &[u8]) -> Result<Matched, Unmet> {
        match self.sheet(shape, page)? {
            Some((sheet, shape)) => {
                let matched = sheet.in_file(self.read_markup(&shape, &sheet.markup))?;
                self.check_first_line(&shape, page, &matched).map(|()| matched)
            }
            None => self.read_markup(shape, page),
        }
    }

    fn read_markup(&self, shape: &Shape, page: &[u8]) -> Result<Matched, Unmet> {
        if let Ok(reading) = self.reading(shape, page) {
            return self.matched(shape, page, &reading);
        }
        let edits = Self { edits: [].into(), ..self.clone() }.align(shape, page)?;
        let edited =
            self.with(&mut shape.clone(), &edits).map_err(|it| Unmet::at(&it.place, Fault::Differs))?;
        let mut matched = edited.matched(shape, page, &edited.reading(shape, page)?)?;
        matched.new_names.extend(edits.iter().map(Edit::name));
        let mut placed = edited.edits.iter().map(|it| &it.placed);
        let lost = placed.find(|it| it.is_between_rows && it.words.contains("{digits}"));
        matched.unread = lost.map(|it| Unmet::at(&it.line, Fault::Unread));
        Ok(matched)
    }

    pub(super) fn matched(&self, shape: &Shape, page: &[u8], reading: &Reading) -> Result<Matched, Unmet> {
        let empty = |parent: Option<usize>| {
            let lists = shape.lists.iter().enumerate().skip(self.written.first_list);
            let ones = lists.filter(|(_, it)| {
                (it.request, it.parent, it.take) == (self.written.request, parent, Take::One)
            });
            Matched { ones: ones.map(|(index, _)| index).collect(), ..Matched::default() }
        };
        let unmet =
            |row: &Row| Unmet::at(&shape.lists[row.list].place, Fault::Test).near(row.first_tag.start);
        // The page comes first, and then its rows.
        let rows = reading.rows.iter().map(|row| match row.may_be_taken {
            true => Ok(Matched { new_names: row.needs.clone(), ..empty(Some(row.list)) }),
            false => Err(unmet(row)),
        });
        let mut all = Vec::from_iter([Ok(empty(None))].into_iter().chain(rows));
        let index = |row: Option<usize>| row.map_or(0, |row| row + 1);
        for value in &reading.values {
            let Ok(matched) = &mut all[index(value.row)] else { continue };
            match self.found(shape, page, value) {
                Ok(found) => matched.values.extend(value.field.zip(found)),
                Err(unmet) => all[index(value.row)] = Err(unmet),
            }
        }
        for row in reading.rows.iter().rev() {
            let mut taken = all.pop().expect("each row has an entry");
            taken.iter_mut().for_each(|matched| matched.rows.reverse());
            let skipped = if row.may_be_taken { Err(unmet(row)) } else { Ok(Matched::default()) };
            let skipped = shape.lists[row.list].skips.then_some(skipped);
            if let Ok(parent) = &mut all[index(row.parent)] {
                parent.notices += usize::from(row.is_notice);
                parent.rows.push(interpret::Row {
                    list: row.list,
                    offset: row.first_tag.start,
                    taken,
                    skipped,
                });
            }
        }
        let mut matched = all.pop().expect("the page has an entry")?;
        matched.rows.reverse();
        if let Some((node, span)) = self.json.as_ref().zip(reading.json.clone()) {
            matched.absorb(interpret::walk::json(shape, node, &page[span.clone()], span.start)?);
        }
        if let Some(span) = reading.cursor.clone() {
            shape.veil.check_whole(span.clone()).map_err(|fault| Unmet::at(&self.written.place, fault))?;
            matched.cursor = Escapes::Url.decode(&String::from_utf8_lossy(&page[span]));
        }
        Ok(matched)
    }

    /// The value of a field, or nothing for a gate that lets its row be taken.
    fn found(&self, shape: &Shape, page: &[u8], value: &Value) -> Result<Option<Found>, Unmet> {
        let bytes = &page[value.span.clone()];
        let Some(field) = value.field.map(|index| &shape.fields[index]) else {
            let secret = shape.veil.within(value.span.clone()).map(|secret| secret.fault(false));
            let fault = secret.or_else(|| (!value.hole.table.fits(bytes)).then_some(Fault::Test));
            let unmet = |fault| Err(Unmet::at(&self.line(value.token.offset), fault).near(value.span.start));
            return fault.filter(|_| shape.has_tests).map_or(Ok(None), unmet);
        };
        let escapes = super::escapes(self.written.charset, self.written.csv);
        let read = || {
            let spelled = spelled(bytes);
            let found = shape.veil.read(field, value.span.start, &escapes.spelling(&spelled)?, escapes)?;
            if !field.has_tests || value.hole.table.fits(bytes) { Ok(Some(found)) } else { Err(Fault::Type) }
        };
        read().map_err(|fault| Unmet::at(&field.place, fault).near(value.span.start))
    }
}

/// A value's bytes with a space for the first of each run of white space, and NUL for the others.
fn spelled(bytes: &[u8]) -> Vec<u8> {
    let spell = |(at, byte): (usize, &u8)| match byte.is_ascii_whitespace() {
        true if bytes[..at].last().is_some_and(u8::is_ascii_whitespace) => 0,
        true => b' ',
        false => *byte,
    };
    bytes.iter().enumerate().map(spell).collect()
}
