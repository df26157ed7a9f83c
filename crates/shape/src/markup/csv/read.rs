//! The plain interpreter of CSV. `csv-core` finds where each cell and line ends.

use csv_core::{ReadFieldResult, ReaderBuilder};

use super::section::Scan;
use super::{Csv, Quoted, Quotes};
use crate::interpret::{Matched, Row};
use crate::language::Shape;
use crate::markup::language::Text;
use crate::markup::read::text;
use crate::markup::{ESCAPE, Spelled};
use crate::{Edition, Escapes, Fault, Unmet};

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

/// Reads a page under `picks`. Without any, a single row is the first that fits.
pub fn read(shape: &Shape, csv: &Csv, page: &[u8], picks: Option<&[usize]>) -> Result<Matched, Unmet> {
    let fit = |key: &str, expected: &[Text], line: &Line| {
        if expected.len() != line.cells.len() {
            return Err(Unmet::at(&format!("{}/{key}", csv.place), Fault::Differs).near(line.offset()));
        }
        let mut matched = Matched::default();
        for (index, (expected, (offset, cell))) in expected.iter().zip(&line.cells).enumerate() {
            let unmet = |fault| Unmet::at(&format!("{}/{key}/{index}", csv.place), fault).near(*offset);
            matched.absorb(text::fit(shape, expected, cell, Escapes::Csv).map_err(unmet)?);
        }
        Ok(matched)
    };
    if let Some(offset) = page.iter().position(|&byte| byte == ESCAPE && shape.edition > Edition::V5) {
        return Err(Unmet::at(&csv.place, Fault::Grammar).near(offset));
    }
    let cut = || Unmet::at(&csv.place, Fault::Cut).near(page.len());
    let mut lines = lines(page, csv).ok_or_else(cut)?;
    let last = csv.last_line.as_ref().map(|expected| {
        let last = lines.pop().filter(|line| fit("last_line", expected, line).is_ok());
        last.map(|line| line.offset()).ok_or_else(cut)
    });
    let last = last.transpose()?;
    let missing = |key: &str| Unmet::at(&format!("{}/{key}", csv.place), Fault::Missing);
    let mut matched =
        fit("columns", &csv.titles, lines.get(csv.preamble).ok_or_else(|| missing("columns"))?)?;
    for (index, (expected, line)) in csv.held_preamble.iter().zip(&lines).enumerate() {
        fit(&format!("preamble/{index}"), expected, line)?;
    }
    matched.picks.extend(last);
    let fit = |key: &str, expected: &[Text], line: &Line| match line.quoted.may_hide_rows() {
        true => Err(Unmet::at(&csv.place, Fault::Quotes).near(line.offset())),
        false => fit(key, expected, line),
    };
    // Why no further row can be picked.
    let mut end: Option<Fault> = None;
    let rows = lines[csv.preamble + 1..].iter().map(|line| {
        let offset = line.offset() - 1;
        let taken = fit("row", &csv.row, line).and_then(|matched| match end {
            Some(fault) => {
                Err(Unmet::at(&format!("{}/row", csv.place), fault).near(line.cells[line.cells.len() - 1].0))
            }
            None => Ok(matched),
        });
        if let Some(section) = &csv.section
            && !picks.is_some_and(|picks| picks.contains(&offset))
        {
            let scan = line.cells.iter().fold(Scan::default(), |scan, (_, cell)| {
                section.end_cell(cell.bytes.iter().fold(scan, |scan, &byte| section.step(scan, byte)))
            });
            let goes_on =
                section.goes_on(scan) || csv.skips.iter().any(|cells| fit("skip", cells, line).is_ok());
            end = end
                .or(line.quoted.may_hide_rows().then_some(Fault::Quotes))
                .or((!goes_on).then_some(Fault::Section));
        }
        (offset, taken, line)
    });

    let Some(list) = csv.list else {
        let picked = rows.filter(|(offset, ..)| picks.is_none_or(|picks| picks.contains(offset)));
        let (offset, taken, _) =
            picked.min_by_key(|(_, taken, _)| taken.is_err()).ok_or_else(|| missing("row"))?;
        matched.absorb(taken?);
        matched.picks.push(offset);
        return Ok(matched);
    };
    for (offset, taken, line) in rows {
        let skipped = csv.takes_all.then(|| {
            let fitting = csv.skips.iter().filter_map(|cells| fit("skip", cells, line).ok());
            let best = fitting.min_by_key(|matched| matched.new_names.len());
            best.ok_or_else(|| taken.as_ref().err().cloned().unwrap_or(Unmet::Picks))
        });
        matched.rows.push(Row { list, offset, taken, skipped });
    }
    Ok(matched)
}
