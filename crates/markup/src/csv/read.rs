//! The plain interpreter of CSV. `csv-core` finds where each cell and line ends.

use csv_core::{ReadFieldResult, ReaderBuilder};

use super::section::{Scan, Section};
use super::{Csv, Quoted, Quotes};
use crate::language::Text;
use crate::read::text;
use crate::{ESCAPE, Spelled};
use blindnotary_shape::interpret::{Matched, Row};
use blindnotary_shape::language::Shape;
use blindnotary_shape::{Edition, Fault, Unmet};

#[derive(Default)]
struct Line {
    /// Each with its offset.
    cells: Vec<(usize, Spelled)>,
    quoted: Quoted,
}

impl Line {
    fn offset(&self) -> usize {
        self.cells[0].0
    }
}

/// The lines that aren't empty, unless the file ends between quotes.
fn lines(page: &[u8], csv: &Csv) -> Option<Vec<Line>> {
    let has_quotes = csv.quotes != Quotes::Never;
    let mut parser = ReaderBuilder::new().delimiter(csv.separator).quoting(has_quotes).build();
    let text = [page, b"\n"].concat();
    let mut output = vec![0; text.len()];
    let mut lines = vec![Line::default()];
    let mut at = 0;
    loop {
        let (result, read, written) = parser.read_field(&text[at..], &mut output);
        let mut start = if at == 0 && page.starts_with("\u{feff}".as_bytes()) { 3 } else { at };
        at += read;
        let line = lines.last_mut()?;
        start +=
            text[start..at].iter().take_while(|byte| line.cells.is_empty() && b"\r\n".contains(byte)).count();
        let ReadFieldResult::Field { record_end } = result else {
            lines.pop();
            return (start == at).then_some(lines);
        };
        line.cells.push((start, cell(&text, start, &output[..written], has_quotes)));
        output[..written].iter().for_each(|&byte| line.quoted.step(csv, byte));
        lines.extend(record_end.then(Line::default));
    }
}

/// Finds the offsets of a cell's bytes. Of two quotes that stand for one, the second counts.
fn cell(text: &[u8], start: usize, bytes: &[u8], has_quotes: bool) -> Spelled {
    let mut is_quoted = has_quotes && text[start] == b'"';
    let mut offset = start + usize::from(is_quoted);
    let mut cell = Spelled::default();
    for &byte in bytes {
        if is_quoted && text[offset] == b'"' {
            is_quoted = byte == b'"';
            offset += 1;
        }
        cell.push(byte, offset, false);
        offset += 1;
    }
    cell.end(offset)
}

/// Where a line stands among the file's sections.
#[derive(Clone, Copy, PartialEq)]
enum Zone {
    /// It must be the titles of the rows' section.
    Titles,
    Rows,
    /// It can't be picked, for this reason.
    Outside(Fault),
    /// It is the titles of a section that is excepted, or a later line of that.
    OtherTitles,
    Other,
}

struct File<'a> {
    shape: &'a Shape,
    csv: &'a Csv,
    section: Option<&'a Section>,
}

impl File<'_> {
    fn unmet(&self, key: &str, fault: Fault) -> Unmet {
        Unmet::at(&format!("{}/{key}", self.csv.place), fault)
    }

    fn fit(&self, key: &str, expected: &[Text], line: &Line) -> Result<Matched, Unmet> {
        if expected.len() != line.cells.len() {
            return Err(self.unmet(key, Fault::Differs).near(line.offset()));
        }
        let mut matched = Matched::default();
        for (index, (expected, (offset, cell))) in expected.iter().zip(&line.cells).enumerate() {
            let unmet = |fault| self.unmet(&format!("{key}/{index}"), fault).near(*offset);
            matched.absorb(text::fit(self.shape, expected, cell, self.shape.in_csv()).map_err(unmet)?);
        }
        Ok(matched)
    }

    /// Like [`File::fit`], for a line that mustn't be several rows.
    fn fit_row(&self, key: &str, expected: &[Text], line: &Line) -> Result<Matched, Unmet> {
        match line.quoted.may_hide_rows() {
            true => Err(Unmet::at(&self.csv.place, Fault::Quotes).near(line.offset())),
            false => self.fit(key, expected, line),
        }
    }

    /// The zone that follows a line, if that names a section.
    fn named(&self, line: &Line) -> Option<Zone> {
        let names = &self.csv.names;
        let index = names.lines.iter().position(|cells| self.fit("section", cells, line).is_ok())?;
        Some(match (index < names.own, names.titles_repeat) {
            (true, true) => Zone::Titles,
            (true, false) => Zone::Rows,
            (false, true) => Zone::OtherTitles,
            (false, false) => Zone::Other,
        })
    }

    /// Whether a line is a row of some kind, so that its section goes on.
    fn is_row(&self, line: &Line) -> bool {
        let goes_on = self.section.is_none_or(|section| {
            section.goes_on(line.cells.iter().fold(Scan::default(), |scan, (_, cell)| {
                section.end_cell(cell.bytes.iter().fold(scan, |scan, &byte| section.step(scan, byte)))
            }))
        });
        goes_on || self.csv.skips.iter().any(|cells| self.fit_row("skip", cells, line).is_ok())
    }

    /// The zone after a line in `zone` that isn't picked.
    fn after(&self, zone: Zone, line: &Line) -> Result<Zone, Unmet> {
        let takes_all = self.csv.takes_all;
        let hides_rows = line.quoted.may_hide_rows();
        let refused = |fault| Err(self.unmet("except", fault).near(line.offset()));
        Ok(match (zone, self.named(line)) {
            (Zone::Titles, _) => self.fit("columns", &self.csv.titles, line).map(|_| Zone::Rows)?,
            (Zone::Rows, _) if hides_rows && takes_all => zone,
            (Zone::Rows, _) if hides_rows => Zone::Outside(Fault::Quotes),
            _ if hides_rows && takes_all => return refused(Fault::Quotes),
            (_, Some(named)) => named,
            (Zone::Rows, _) if takes_all || self.is_row(line) => zone,
            (Zone::Rows, _) => Zone::Outside(Fault::Section),
            (Zone::OtherTitles, _) => Zone::Other,
            (Zone::Other, _) if self.is_row(line) => zone,
            _ if takes_all => return refused(Fault::Differs),
            _ => zone,
        })
    }
}

/// Reads a page under `picks`. Without any, a single row is the first that fits.
pub fn read(shape: &Shape, csv: &Csv, page: &[u8], picks: Option<&[usize]>) -> Result<Matched, Unmet> {
    // Such a shape has no readers either.
    let section = csv.section(shape).map_err(|_| Unmet::at(&csv.place, Fault::Differs))?;
    let file = File { shape, csv, section };
    if let Some(offset) = page.iter().position(|&byte| byte == ESCAPE && shape.edition > Edition::V5) {
        return Err(Unmet::at(&csv.place, Fault::Grammar).near(offset));
    }
    let cut = || Unmet::at(&csv.place, Fault::Cut).near(page.len());
    let mut lines = lines(page, csv).ok_or_else(cut)?;
    let last = csv.last_line.as_ref().map(|expected| {
        let last = lines.pop().filter(|line| file.fit("last_line", expected, line).is_ok());
        last.map(|line| line.offset()).ok_or_else(cut)
    });
    let mut matched = Matched::default();
    matched.picks.extend(last.transpose()?);
    let missing = |key: &str| file.unmet(key, Fault::Missing);
    let first_row = csv.preamble + usize::from(!csv.names.titles_repeat);
    let (head, lines) = lines.split_at_checked(first_row).ok_or_else(|| missing("columns"))?;
    if let Some(titles) = head.get(csv.preamble) {
        file.fit("columns", &csv.titles, titles)?;
    }
    for (index, (expected, line)) in csv.held_preamble.iter().zip(head).enumerate() {
        file.fit(&format!("preamble/{index}"), expected, line)?;
    }

    let mut zone = if csv.names.own > 0 { Zone::Outside(Fault::Section) } else { Zone::Rows };
    let mut rows = Vec::new();
    for line in lines {
        let offset = line.offset().saturating_sub(1);
        let taken = file.fit_row("row", &csv.row, line);
        match zone {
            Zone::Rows => rows.push((offset, taken, line)),
            Zone::Outside(fault) if !csv.takes_all => {
                let outside = file.unmet("row", fault).near(line.cells[line.cells.len() - 1].0);
                rows.push((offset, taken.and(Err(outside)), line));
            }
            _ => {}
        }
        if zone != Zone::Rows || !picks.is_some_and(|picks| picks.contains(&offset)) {
            zone = file.after(zone, line)?;
        }
    }
    if zone == Zone::Titles {
        return Err(missing("columns"));
    }

    let Some(list) = csv.list else {
        let picked = rows.into_iter().filter(|(offset, ..)| picks.is_none_or(|picks| picks.contains(offset)));
        let (offset, taken, _) =
            picked.min_by_key(|(_, taken, _)| taken.is_err()).ok_or_else(|| missing("row"))?;
        matched.absorb(taken?);
        matched.picks.push(offset);
        return Ok(matched);
    };
    for (offset, taken, line) in rows {
        let skipped = csv.takes_all.then(|| {
            // The name of the next section counts as a row of this one.
            let kinds = csv.names.lines.iter().chain(&csv.skips);
            let fitting = kinds.filter_map(|cells| file.fit_row("skip", cells, line).ok());
            let best = fitting.min_by_key(|matched| matched.new_names.len());
            best.ok_or_else(|| taken.as_ref().err().cloned().unwrap_or(Unmet::Picks))
        });
        matched.rows.push(Row { list, offset, taken, skipped });
    }
    Ok(matched)
}
