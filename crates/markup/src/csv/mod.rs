//! Shapes of CSV files. Each cell is a text with holes, as in markup.

pub mod compile;
mod names;
pub mod read;
mod section;

use std::sync::{Arc, OnceLock};

use blindnotary_zk::relation::reading::ReadingError;

use self::names::Names;
use self::section::Section;
use super::language::{MAX_COLUMNS, Text};
use super::parse::text::{self, Place};
use blindnotary_shape::json::Inside;
use blindnotary_shape::language::{End, Shape, Take};
use blindnotary_shape::parse::list;
use blindnotary_shape::parse::source::{Object, Source};
use blindnotary_shape::{Edition, Escapes, ShapeError};

/// The most kinds of line to skip, with the one that a field's `skip` gives.
const MAX_SKIPS: usize = 4;

const MAX_PREAMBLE: usize = 32;

/// It is built at its first use, since a verifier parses the shapes of strangers.
type LazySection = Arc<OnceLock<Result<Section, ReadingError>>>;

#[derive(Clone, Debug)]
pub struct Csv {
    pub place: String,
    pub separator: u8,
    quotes: Quotes,
    /// What tells whether a line that isn't picked is still under the titles.
    section: Option<LazySection>,
    names: Names,
    /// How many lines stand before the titles.
    preamble: usize,
    /// Their cells, unless they are free.
    held_preamble: Vec<Vec<Text>>,
    titles: Vec<Text>,
    row: Vec<Text>,
    skips: Vec<Vec<Text>>,
    /// The line which shows that the file wasn't cut. Its first byte is picked.
    pub last_line: Option<Vec<Text>>,
    /// Without a list, each page gives one row.
    pub list: Option<usize>,
    pub takes_all: bool,
    /// What it holds, as the shape's text has it, by its place there.
    pub constants: Vec<(String, String)>,
}

/// What a quote at a cell's start means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Quotes {
    /// It is text.
    Never,
    /// It quotes the cell, as in RFC 4180.
    Always,
    /// It does, but in a file that never quotes, two memos could then make one line of several.
    Unknown,
}

/// What a line has between quotes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Quoted {
    has_break: bool,
    has_separator: bool,
}

impl Quoted {
    fn step(&mut self, csv: &Csv, byte: u8) {
        if csv.quotes == Quotes::Unknown {
            self.has_break |= matches!(byte, b'\r' | b'\n');
            self.has_separator |= byte == csv.separator || csv.titles.len() == 1;
        }
    }

    /// Several lines have the cells of one only if quotes take a line break and a separator.
    fn may_hide_rows(self) -> bool {
        self.has_break && self.has_separator
    }
}

impl Csv {
    /// Parses the `csv` of the next request of `shape`.
    pub fn parse(shape: &mut Shape, source: &Source, content_type: &str) -> Result<Self, ShapeError> {
        let mut object = source.object()?;
        let held =
            ["section", "columns", "row", "skip", "except"].iter().filter_map(|&key| object.members.get(key));
        let mut constants: Vec<_> = held.map(|it| (it.place.clone(), it.json.raw.to_owned())).collect();
        let separator = object.optional("separator", |source| match source.text()?.as_bytes() {
            &[separator @ (b',' | b';' | b'\t' | b'|')] => Ok(separator),
            _ => Err(source.error("expected a comma, a semicolon, a tab or a bar")),
        })?;
        let is_current = shape.edition > Edition::V5;
        let quotes = match if is_current { object.optional("quotes", Source::flag)? } else { Some(true) } {
            Some(true) => Quotes::Always,
            None if !content_type.to_ascii_lowercase().contains("text/tab-separated-values") => {
                Quotes::Unknown
            }
            _ => Quotes::Never,
        };
        let (preamble, held_preamble) = match object.members.remove("preamble") {
            Some(source) if is_current && matches!(source.json.inside, Inside::Items(_)) => {
                constants.push((source.place.clone(), source.json.raw.to_owned()));
                let lines = source.items(MAX_PREAMBLE)?;
                (lines.len(), lines.iter().map(|it| line(it, &mut text::no_field)).collect::<Result<_, _>>()?)
            }
            Some(source) => (source.number(0..=MAX_PREAMBLE)?, Vec::new()),
            None => (0, Vec::new()),
        };
        let titles = line(&object.needed("columns")?, &mut text::no_field)?;

        let last_line = object.optional("last_line", |it| line(it, &mut text::no_field))?;

        let (declared, _) = list::take_from(&mut object, &source.place, shape)?;
        let takes_all = matches!(declared.take, Take::All(End::FewerThan(_)));
        source
            .require(takes_all || !matches!(declared.take, Take::All(_)), "in CSV, `end` is `fewer_than`")?;
        let list = (declared.take != Take::One).then_some(shape.lists.len());
        shape.lists.extend(list.map(|_| declared));

        let cells = object.needed("row")?;
        let row = line(&cells, &mut |name| shape.place_field(name, list, shape.in_csv()))?;
        cells.require(row.len() == titles.len(), "expected a cell for each of `columns`")?;
        row.iter().try_for_each(|cell| text::check(shape, cell)).map_err(|cause| cells.error(cause))?;
        let skips = if takes_all || is_current {
            skips(shape, &mut object, &cells, &row, takes_all)?
        } else {
            Vec::new()
        };
        if takes_all && is_current {
            text::check_titles(shape, source, titles.iter().zip(&row))?;
            source.require(
                last_line.iter().all(|last| skips.iter().chain([&row]).all(|line| differ(shape, last, line))),
                "`last_line` must differ from `row` and `skip` in its length or a constant, or the borrower could \
                 cut the file after a row",
            )?;
        }
        let (place, separator) = (source.place.clone(), separator.unwrap_or(b','));
        let names =
            if is_current { Names::parse(shape, &mut object, &row, takes_all)? } else { Names::default() };
        let section = (is_current && (!takes_all || names.own > 0)).then(LazySection::default);
        let csv = Self {
            place,
            separator,
            quotes,
            section,
            names,
            preamble,
            held_preamble,
            titles,
            row,
            skips,
            last_line,
            list,
            takes_all,
            constants,
        };
        if let Some(list) = list {
            shape.lists[list].skips = takes_all && (!csv.skips.is_empty() || csv.names.own > 0);
            shape.lists[list].own_picks = csv.row_picks();
        }
        let is_counted = list.is_none_or(|list| shape.lists[list].most_tallied().is_some());
        cells.require(
            !is_counted
                || csv.row.iter().any(|cell| cell.fields().all(|field| !shape.fields[field].is_copied())),
            "a proof counts these rows on a byte that no value needs, so some cell must have no field",
        )?;
        object.finish().map(|()| csv)
    }

    fn section(&self, shape: &Shape) -> Result<Option<&Section>, ReadingError> {
        let built = self.section.as_ref().map(|lazy| lazy.get_or_init(|| Section::of(shape, &self.row)));
        built.map(|section| section.as_ref().map_err(ReadingError::clone)).transpose()
    }

    /// The picks that a page needs outside its list.
    pub fn picks(&self) -> usize {
        usize::from(self.last_line.is_some()) + if self.list.is_none() { self.row_picks() } else { 0 }
    }

    /// How many kinds of line a list of all counts, and doesn't take.
    pub fn kinds_of_skipped(&self) -> usize {
        self.skips.len() + self.names.lines.len()
    }

    /// The fields of its row.
    pub fn fields(&self) -> impl Iterator<Item = usize> {
        self.row.iter().flat_map(Text::fields)
    }

    /// The picks of a taken row: the line break before it, and the last byte of each value.
    fn row_picks(&self) -> usize {
        1 + self.fields().count()
    }
}

fn line(source: &Source, place: &mut Place) -> Result<Vec<Text>, ShapeError> {
    source.items(MAX_COLUMNS)?.iter().map(|cell| text::of(cell, Escapes::Csv(None), place)).collect()
}

/// Whether it is plain that no line fits both.
fn differ(shape: &Shape, one: &[Text], other: &[Text]) -> bool {
    one.len() != other.len()
        || one.iter().zip(other).any(|(one, other)| text::differ(shape, one, other, Escapes::Csv(None)))
}

fn skips(
    shape: &Shape,
    object: &mut Object,
    source: &Source,
    row: &[Text],
    takes_all: bool,
) -> Result<Vec<Vec<Text>>, ShapeError> {
    let mut skips = Vec::new();
    for source in object.optional("skip", |it| it.items(MAX_SKIPS - 1))?.unwrap_or_default() {
        let cells = line(&source, &mut text::no_field)?;
        source.require(
            !takes_all || differ(shape, &cells, row),
            "it must differ from `row` in its length or a constant, or the borrower could skip any row",
        )?;
        skips.push(cells);
    }
    if row.iter().flat_map(Text::fields).any(|field| !shape.fields[field].kind.skip().is_empty()) {
        let cells: Result<_, _> =
            row.iter().map(|cell| text::skipped(shape, cell, shape.edition == Edition::V5)).collect();
        skips.push(cells.map_err(|cause| source.error(cause))?);
    }
    Ok(skips)
}
