//! Turns a table's CSV into the JSON that its skeleton describes.

use blindnotary_text::Charset;
use serde_json::{Map, Value};

use crate::json::Inside;
use crate::outline::Csv;
use crate::parse::source::{Object, Source};
use crate::{Fault, ShapeError};

/// The most lines above a file's rows, and likewise below them.
const MAX_LINES: usize = 32;

/// Which lines of a file are its rows.
#[derive(Clone, Debug)]
pub struct Layout {
    csv: Csv,
    charset: Charset,
    above: usize,
    pub below: usize,
    /// The titles of the columns that are read or held, if a line of titles comes before the rows.
    titles: Option<Vec<String>>,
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
        let titles = match row.json.inside {
            Inside::Members(_) => {
                let columns = row.object()?.members.into_iter();
                Some(columns.filter(|it| it.1.json.raw != "\"{value}\"").map(|it| it.0).collect())
            }
            _ => None,
        };
        let csv = Csv::parse(table, content_type, true)?;
        Ok(Self { csv, charset, above: above.len(), below: below.len(), titles })
    }

    /// An object with the lines of `file` under `above`, `rows` and `below`.
    pub fn to_json(&self, file: &[u8]) -> Result<String, Fault> {
        let text = self.charset.decode(file).map_err(|_| Fault::Charset)?;
        let mut lines = self.csv.lines(&text).map_err(|_| Fault::Quotes)?;
        let first_row = self.above + usize::from(self.titles.is_some());
        let end =
            lines.len().checked_sub(self.below).filter(|&end| end >= first_row).ok_or(Fault::Missing)?;
        let (below, rows) = (lines.split_off(end), lines.split_off(first_row));
        let rows = match &self.titles {
            Some(needed) => titled(&lines.pop().unwrap_or_default(), needed, rows)?,
            None => rows.into(),
        };
        let around = [("above", lines), ("below", below)].into_iter().filter(|it| !it.1.is_empty());
        let parts = around.map(|(key, lines)| (key, lines.into())).chain([("rows", rows)]);
        Ok(Value::from_iter(parts).to_string())
    }
}

/// Each row as an object. Some banks end every line with a separator, so blank cells need no title.
fn titled(titles: &[String], needed: &[String], rows: Vec<Vec<String>>) -> Result<Value, Fault> {
    if !needed.iter().all(|title| titles.contains(title)) {
        return Err(Fault::Missing);
    }
    let row = |cells: Vec<String>| {
        if titles.iter().skip(cells.len()).any(|title| !title.is_empty()) {
            return Err(Fault::Missing);
        }
        let mut members = Map::new();
        for (index, cell) in cells.into_iter().enumerate() {
            match titles.get(index).filter(|title| !title.is_empty()) {
                Some(title) if members.contains_key(title) => return Err(Fault::Repeated),
                Some(title) => _ = members.insert(title.clone(), cell.into()),
                None if cell.is_empty() => {}
                None => return Err(Fault::Differs),
            }
        }
        Ok(Value::Object(members))
    };
    rows.into_iter().map(row).collect()
}
