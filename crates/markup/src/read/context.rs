//! Where a tag stands: inside which named ancestors, under which heading and labels, and in which table.

use std::cell::Cell;

use super::labels::Labeller;
use super::text;
use crate::language::{Ancestor, MAX_COLUMNS, Markup, Row, Text, Unit};
use crate::titles::titles;
use crate::{Dialect, HEADINGS, Spelled, Tag, Token};
use blindnotary_shape::language::Shape;
use blindnotary_shape::{Edition, Fault};

#[derive(Clone)]
pub struct Context<'a> {
    shape: &'a Shape,
    markup: &'a Markup,
    /// The open named ancestors, the outermost first, each with the open elements of its name inside it.
    open: Vec<(usize, usize)>,
    /// The lists of all whose ancestor couldn't open, each after the position in `open` of the one in its way.
    covered: Vec<(usize, usize)>,
    /// The shape's headings that the last heading fits.
    headings: Vec<usize>,
    labels: Labeller,
    /// The [`titles`] among those for which the prover could have vouched, and hasn't.
    pub doubted: u8,
    /// The shape's tables whose titles the open table has.
    tables: Vec<usize>,
    /// Whether another table is open inside that one.
    is_nested: bool,
    caption: Caption,
    /// The fault of a heading or a title that would fit if a secret were spelled so. A reader might find a place there.
    guess: Cell<Option<Fault>>,
}

/// The text that is being gathered.
#[derive(Clone, Default)]
enum Caption {
    #[default]
    None,
    Heading(Spelled),
    Titles(Vec<Spelled>),
}

impl<'a> Context<'a> {
    pub fn new(shape: &'a Shape, markup: &'a Markup) -> Self {
        let (open, covered, headings, labels, tables, caption, guess) = Default::default();
        Self {
            shape,
            markup,
            open,
            covered,
            headings,
            labels,
            doubted: 0,
            tables,
            is_nested: false,
            caption,
            guess,
        }
    }

    /// The first of a unit's `inside`, `heading`, `labels` and `columns` that doesn't hold here, counted from 0.
    ///
    /// Only a list of all rows reaches into an ancestor or a table that another unit names and it doesn't.
    pub fn lacks(&self, unit: &Unit) -> Option<usize> {
        let found = self.titles() & if unit.takes_all { u8::MAX } else { !self.doubted };
        let holds = [
            unit.inside == self.inside()
                || unit.takes_all
                    && unit.inside.is_none_or(|index| self.open.iter().any(|open| open.0 == index)),
            unit.heading.is_none_or(|index| found >> index & 1 == 1),
            self.markup.has_titles(unit.position(), found),
            unit.table.map_or(unit.takes_all || self.tables.is_empty(), |index| {
                self.tables.contains(&index) && !self.is_nested
            }),
        ];
        holds.iter().position(|holds| !holds)
    }

    fn labels_here(&self) -> u8 {
        self.markup.labels_in(self.inside())
    }

    pub fn titles(&self) -> u8 {
        titles(self.headings.iter().map(|index| 1 << index).sum(), self.labels.holding)
    }

    /// Whether a list of all may have its place here, unseen because of another unit's ancestor or table.
    pub fn covers_list(&self) -> bool {
        self.markup.closes_containers()
            && self.markup.units.iter().enumerate().any(|(index, unit)| {
                unit.takes_all
                    && self.lacks(unit).is_some()
                    && self.markup.has_titles(unit.position(), self.titles())
                    && unit.table.is_none_or(|it| self.tables.contains(&it) || self.is_nested)
                    && (unit.inside.is_none_or(|it| self.open.iter().any(|open| open.0 == it))
                        || self.covered.iter().any(|covered| covered.1 == index))
            })
    }

    /// Whether this is the place of a list of all, or one that it excepts.
    pub fn expects_rows(&self) -> bool {
        self.list_of_all().is_some()
            || self.markup.exceptions().any(|place| {
                place.inside.is_none_or(|it| self.open.iter().any(|open| open.0 == it))
                    && self.markup.has_titles(place, self.titles() & !self.doubted)
                    && place.table.is_none_or(|it| self.tables.contains(&it) && !self.is_nested)
            })
    }

    /// Whether rows are expected among the attributes of the next `tag`, once its name has had its effect.
    pub fn expects_rows_within(&self, tag: &Tag) -> bool {
        let mut within = self.clone();
        within.follow_captions(tag).is_ok() && within.expects_rows()
    }

    /// The innermost open ancestor.
    pub fn inside(&self) -> Option<usize> {
        self.open.last().map(|open| open.0)
    }

    /// The unit that takes all rows here.
    pub fn list_of_all(&self) -> Option<&'a Unit> {
        self.markup.units.iter().find(|unit| unit.takes_all && self.lacks(unit).is_none())
    }

    /// Whether some unit has this table under the last heading, or under none.
    fn wants(&self, table: usize) -> bool {
        let mut places = self.markup.positions().filter(|place| place.table == Some(table));
        places.any(|place| place.heading.is_none_or(|index| self.headings.contains(&index)))
    }

    pub fn is_closed(&self) -> bool {
        self.open.is_empty() && self.tables.is_empty()
    }

    fn fits(&self, expected: &Text, found: &Spelled) -> bool {
        let mut guessed = None;
        let fits =
            text::fit_guessing(self.shape, expected, found, self.shape.in_markup(), &mut guessed).is_ok();
        self.guess.set(self.guess.get().or(guessed.filter(|_| fits).map(|part| part.fault(false))));
        fits
    }

    /// A table's titles end at the edge of a row.
    pub fn before(&mut self, tag: &Tag) {
        let is_edge =
            matches!((tag.name.as_str(), tag.is_end), ("tr", _) | ("tbody", false) | ("thead", true));
        let (Caption::Titles(cells), true) = (&self.caption, is_edge) else { return };
        let fits = |titles: &[Text]| {
            titles.len() == cells.len()
                && titles.iter().zip(cells).all(|(title, cell)| self.fits(title, cell))
        };
        self.tables = (0..self.markup.tables.len())
            .filter(|&index| self.wants(index) && fits(&self.markup.tables[index]))
            .collect();
        if !self.tables.is_empty() || cells.len() > MAX_COLUMNS {
            self.caption = Caption::None;
        }
    }

    /// Passes a row. No heading or title counts that is in it or around it.
    pub fn pass_row(&mut self, row: &Row) {
        self.caption = Caption::None;
        self.labels.pass_row(row.labels, self.labels_here());
        if row.has_heading() {
            self.headings.clear();
        }
        self.doubted &= self.titles() & !titles(0, row.labels[0]);
    }

    /// Whether `unit`, by taking these `tokens` as its row, may keep a row out of a list of all.
    pub fn would_hide_row(&self, unit: &Unit, tokens: &[Token]) -> bool {
        let mut context = self.clone();
        tokens.iter().any(|Token { tag, text, .. }| {
            context.before(tag);
            let is_hidden = |all: &Unit| {
                all.takes_all
                    && all.rows().any(|row| !tag.is_end && row.name() == tag.name)
                    && context.lacks(all).is_none()
                    && unit.may_hide_row_of(self.shape, all)
            };
            self.markup.units.iter().any(is_hidden)
                || context.pass(tag, text).and_then(|()| context.after(tag)).is_err()
        })
    }

    /// Passes a tag outside rows, and the text after it.
    pub fn pass(&mut self, tag: &Tag, text: &Spelled) -> Result<(), Fault> {
        let earlier_titles = self.titles();
        self.follow_captions(tag)?;
        let mut labels = std::mem::take(&mut self.labels);
        let earlier = labels.holding;
        let met = labels.pass((self.shape, self.markup), (tag, text), self.labels_here(), |it, found| {
            self.fits(it, found)
        });
        let sole = met & self.markup.sole_labels();
        labels.holding |= sole;
        self.labels = labels;
        self.doubted &= earlier_titles & self.titles();
        if sole & earlier != 0 {
            return Err(Fault::Repeated);
        }
        self.guess.get().map_or(Ok(()), Err)?;
        match &mut self.caption {
            _ if !tag.is_end && !tag.is_empty && self.markup.dialect.is_raw(&tag.name) => {}
            Caption::Heading(heading) => heading.append(text),
            Caption::Titles(cells) => cells.last_mut().into_iter().for_each(|cell| cell.append(text)),
            Caption::None => {}
        }
        if !tag.is_end {
            return self.enter(tag);
        }
        self.leave(&tag.name)
    }

    /// In XML, an empty element ends with its start tag.
    pub fn after(&mut self, tag: &Tag) -> Result<(), Fault> {
        if tag.is_empty && self.markup.dialect == Dialect::Xml { self.leave(&tag.name) } else { Ok(()) }
    }

    fn follow_captions(&mut self, tag: &Tag) -> Result<(), Fault> {
        let markup = self.markup;
        let name = tag.name.as_str();
        let is_heading = HEADINGS.contains(&name) && !markup.headings.is_empty();
        let is_table = name == "table" && !markup.tables.is_empty();
        self.caption = match (std::mem::take(&mut self.caption), tag.is_end) {
            (_, false) if is_heading => {
                self.headings.clear();
                // A heading inside a named table ends the last one, and fits none.
                let tables = std::mem::take(&mut self.tables);
                self.tables = tables.iter().copied().filter(|&table| self.wants(table)).collect();
                self.is_nested &= !self.tables.is_empty();
                if tables.is_empty() { Caption::Heading(Spelled::default()) } else { Caption::None }
            }
            (Caption::Heading(text), true) if is_heading => {
                let indices = 0..markup.headings.len();
                self.headings = indices.filter(|&index| self.fits(&markup.headings[index], &text)).collect();
                Caption::None
            }
            (_, false) if is_table && self.tables.is_empty() => Caption::Titles(Vec::new()),
            (_, false) if is_table && self.is_nested => return Err(Fault::Nesting),
            (_, is_end) if is_table => {
                if is_end && !self.is_nested {
                    self.tables.clear();
                }
                self.is_nested = !is_end;
                Caption::None
            }
            (Caption::Titles(cells), false)
                if name == "caption" && markup.has_captions && cells.is_empty() =>
            {
                Caption::Titles(vec![Spelled::default()])
            }
            (Caption::Titles(mut cells), false) if matches!(name, "th" | "td") => {
                if markup.has_captions && cells.is_empty() {
                    cells.push(Spelled::default());
                }
                cells.push(Spelled::default());
                Caption::Titles(cells)
            }
            (Caption::Titles(cells), _) if cells.is_empty() => Caption::Titles(cells),
            (_, false) if markup.spoils_caption(name) => Caption::None,
            (caption, _) => caption,
        };
        Ok(())
    }

    /// The position in `open` of the innermost ancestor with this name.
    fn innermost(&self, name: &str) -> Option<usize> {
        self.open.iter().rposition(|&(index, _)| self.markup.ancestors[index].name == name)
    }

    fn enter(&mut self, tag: &Tag) -> Result<(), Fault> {
        let parent = self.inside();
        let ancestors = &self.markup.ancestors;
        let fits = |ancestor| is_named(ancestor, tag, self.shape);
        let child = ancestors.iter().position(|it| it.parent == parent && fits(it));
        if let Some(index) = child {
            self.open.push((index, 0));
        } else if let Some(level) = self.innermost(&tag.name) {
            let (index, depth) = &mut self.open[level];
            *depth += 1;
            if *depth > ancestors[*index].nesting {
                return Err(Fault::Nesting);
            }
        }
        let missed = self.markup.awaited(parent).filter(|&(_, it)| fits(&ancestors[it]) && Some(it) != child);
        self.covered.extend(missed.map(|(list, _)| (self.open.len() - 1, list)));
        Ok(())
    }

    fn leave(&mut self, name: &str) -> Result<(), Fault> {
        match self.innermost(name) {
            Some(level) if self.open[level].1 > 0 => self.open[level].1 -= 1,
            Some(level) if level + 1 < self.open.len() => return Err(Fault::Cut),
            Some(level) => {
                self.labels.holding &= !self.labels_here();
                self.open.truncate(level);
            }
            None => {}
        }
        self.covered.retain(|&(level, _)| level < self.open.len());
        Ok(())
    }
}

pub fn is_named(ancestor: &Ancestor, tag: &Tag, Shape { veil, edition, .. }: &Shape) -> bool {
    // A browser ignores an attribute that is repeated.
    let counted = if *edition == Edition::V5 { usize::MAX } else { 1 };
    let has = |(attribute, expected): &(String, String)| {
        let mut values = tag.attributes.iter().filter(|(name, _)| name == attribute).take(counted);
        values.any(|(_, value)| {
            let is_expected =
                |text: &[u8]| text == expected.as_bytes() && veil.within(value.span_of(text)).is_none();
            if attribute == "class" {
                value.words().any(is_expected)
            } else {
                is_expected(value.bytes.trim_ascii_end())
            }
        })
    };
    ancestor.name == tag.name && ancestor.marks.iter().all(has)
}
