//! Turns a table's CSV into the JSON that its skeleton describes.

use std::collections::BTreeMap;

use blindnotary_text::Charset;
use serde_json::{Map, Value};

use crate::json::{Inside, pointer};
use crate::outline::Csv;
use crate::parse::source::{Object, Source};
use crate::{Fault, ShapeError, Unmet};

/// The most lines above a file's rows, and likewise below them.
const MAX_LINES: usize = 32;
/// The most titles of a file, and the most bytes of one.
const MAX_TITLES: usize = 256;

/// Which lines of a file are its rows.
#[derive(Clone, Debug)]
pub(super) struct Layout {
    place: String,
    csv: Csv,
    charset: Charset,
    above: usize,
    pub below: usize,
    /// The titles of the columns that are read or held, if a line of titles comes before the rows.
    titles: Option<Vec<String>>,
    /// How many cells a row has, if the file has no titles.
    width: usize,
}

/// A file, cut into its parts.
pub(super) struct File {
    /// An object with the lines under `above` and `below`, and no `rows`.
    pub page: String,
    titles: Option<Vec<String>>,
    pub rows: Vec<Vec<String>>,
    /// Each line below the rows that has a row's cells, as a row.
    pub below: Vec<Option<String>>,
}

impl Layout {
    /// Takes the keys for CSV from a `table` that has this `skeleton`.
    pub fn parse(skeleton: &Source, table: &mut Object, content_type: &str) -> Result<Self, ShapeError> {
        let named = |source: &Source| Charset::named(&source.text()?).map_err(|error| source.error(error));
        let labelled = Charset::of_content_type(content_type).map_err(|error| skeleton.error(error))?;
        let charset = table.optional("charset", named)?.or(labelled).unwrap_or(Charset::UTF_8);
        let mut parts = skeleton.object()?;
        let [above, below] = ["above", "below"].map(|key| parts.optional(key, |it| it.items(MAX_LINES)));
        let (above, below) = (above?.unwrap_or_default(), below?.unwrap_or_default());
        for line in &below {
            let is_constant = |cell: &Source| cell.text().is_ok_and(|it| !it.is_empty() && !it.contains('{'));
            let has_constant = line.items(usize::MAX)?.iter().any(is_constant);
            line.require(has_constant, "a line below the rows needs a constant text, to tell it from a row")?;
        }
        let row = parts.needed("rows")?.items(1)?.remove(0);
        parts.finish()?;
        let (titles, width) = match &row.json.inside {
            Inside::Members(_) => {
                let columns = row.object()?.members.into_iter();
                (Some(columns.filter(|it| it.1.json.raw != "\"{value}\"").map(|it| it.0).collect()), 0)
            }
            Inside::Items(cells) => (None, cells.len()),
            Inside::Nothing => (None, 0),
        };
        let (place, csv) = (skeleton.place.clone(), Csv::parse(table, content_type, true)?);
        Ok(Self { place, csv, charset, above: above.len(), below: below.len(), titles, width })
    }

    pub fn cut(&self, file: &[u8]) -> Result<File, Unmet> {
        let unmet = |fault| Unmet::at(&self.place, fault);
        let text = self.charset.decode(file).map_err(|_| unmet(Fault::Charset))?;
        let mut lines = self.csv.lines(&text).map_err(|_| unmet(Fault::Quotes))?;
        let first_row = self.above + usize::from(self.titles.is_some());
        let end = lines.len().checked_sub(self.below).filter(|&end| end >= first_row);
        let below = lines.split_off(end.ok_or_else(|| unmet(Fault::Missing))?);
        let mut above = Vec::from_iter(lines.drain(..first_row));
        let titles = self.titles.as_ref().map(|it| self.check(it, titles(above.pop().unwrap_or_default())));
        let mut file =
            File { page: String::new(), titles: titles.transpose()?, rows: lines, below: Vec::new() };
        let fits = |line: &Vec<String>| self.titles.is_some() || line.len() == self.width;
        file.below = below.iter().map(|line| file.row(line.clone()).ok().filter(|_| fits(line))).collect();
        let around = [("above", above), ("below", below)].into_iter().filter(|it| !it.1.is_empty());
        let parts =
            around.map(|(key, lines)| (key, lines.into())).chain([("rows", Value::Array(Vec::new()))]);
        Ok(File { page: Value::from_iter(parts).to_string(), ..file })
    }

    /// The `found` titles, if they have the `needed` ones.
    fn check(&self, needed: &[String], found: Vec<String>) -> Result<Vec<String>, Unmet> {
        let row = format!("{}/rows/0", self.place);
        if found.len() > MAX_TITLES || found.iter().any(|title| title.len() > MAX_TITLES) {
            return Err(Unmet::at(&row, Fault::TooManyNames));
        }
        match needed.iter().find(|title| !found.contains(title)) {
            Some(title) => Err(Unmet::at(&pointer(&row, title), Fault::Title)),
            None => Ok(found),
        }
    }
}

/// The names of the columns under a `line` of titles. A title that stands twice is `Currency (2)` the second time.
pub fn titles(mut line: Vec<String>) -> Vec<String> {
    line.truncate(line.iter().rposition(|title| !title.is_empty()).map_or(0, |last| last + 1));
    let mut seen: BTreeMap<String, usize> = BTreeMap::new();
    for title in line.iter_mut().filter(|title| !title.is_empty()) {
        let count = seen.entry(title.clone()).and_modify(|count| *count += 1).or_insert(1);
        if *count > 1 {
            *title += &format!(" ({count})");
        }
    }
    line
}

impl File {
    /// A row as JSON. Some banks end every line with a separator, so blank cells need no title.
    pub fn row(&self, cells: Vec<String>) -> Result<String, Fault> {
        let Some(titles) = &self.titles else { return Ok(Value::from(cells).to_string()) };
        if cells.len() < titles.len() {
            return Err(Fault::Cells);
        }
        let mut members = Map::new();
        for (index, cell) in cells.into_iter().enumerate() {
            match titles.get(index).filter(|title| !title.is_empty()) {
                Some(title) if members.contains_key(title) => return Err(Fault::Repeated),
                Some(title) => _ = members.insert(title.clone(), cell.into()),
                None if cell.is_empty() => {}
                None => return Err(Fault::Cells),
            }
        }
        Ok(Value::Object(members).to_string())
    }
}
