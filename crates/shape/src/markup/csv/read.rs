//! The plain interpreter of CSV. `csv-core` finds where each cell and line ends.

use csv_core::{ReadFieldResult, ReaderBuilder};

use super::Csv;
use crate::interpret::{Matched, Row};
use crate::language::Shape;
use crate::markup::Spelled;
use crate::markup::language::Text;
use crate::markup::read::text;
use crate::{Escapes, Fault, Unmet};

/// Each cell's offset and text.
type Line = Vec<(usize, Spelled)>;

/// The lines that aren't empty, unless the file ends between quotes.
fn lines(page: &[u8], separator: u8) -> Option<Vec<Line>> {
    let mut parser = ReaderBuilder::new().delimiter(separator).build();
    let text = [page, b"\n"].concat();
    let mut output = vec![0; text.len()];
    let mut lines = vec![Line::new()];
    let mut at = 0;
    loop {
        let (result, read, written) = parser.read_field(&text[at..], &mut output);
        let mut start = if at == 0 && page.starts_with("\u{feff}".as_bytes()) { 3 } else { at };
        at += read;
        let line = lines.last_mut()?;
        start += text[start..at].iter().take_while(|byte| line.is_empty() && b"\r\n".contains(byte)).count();
        let ReadFieldResult::Field { record_end } = result else {
            lines.pop();
            return (start == at).then_some(lines);
        };
        line.push((start, cell(&text, start, &output[..written])));
        lines.extend(record_end.then(Line::new));
    }
}

/// Finds the offsets of a cell's bytes. Of two quotes that stand for one, the second counts.
fn cell(text: &[u8], start: usize, bytes: &[u8]) -> Spelled {
    let mut is_quoted = text[start] == b'"';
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
        if expected.len() != line.len() {
            return Err(Unmet::at(&format!("{}/{key}", csv.place), Fault::Differs).near(line[0].0));
        }
        let mut matched = Matched::default();
        for (index, (expected, (offset, cell))) in expected.iter().zip(line).enumerate() {
            let unmet = |fault| Unmet::at(&format!("{}/{key}/{index}", csv.place), fault).near(*offset);
            matched.absorb(text::fit(shape, expected, cell, Escapes::Csv).map_err(unmet)?);
        }
        Ok(matched)
    };
    let cut = || Unmet::at(&csv.place, Fault::Cut).near(page.len());
    let mut lines = lines(page, csv.separator).ok_or_else(cut)?;
    let last = csv.last_line.as_ref().map(|expected| {
        let last = lines.pop().filter(|line| fit("last_line", expected, line).is_ok());
        last.map(|line| line[0].0).ok_or_else(cut)
    });
    let last = last.transpose()?;
    let missing = |key: &str| Unmet::at(&format!("{}/{key}", csv.place), Fault::Missing);
    let mut matched =
        fit("columns", &csv.titles, lines.get(csv.preamble).ok_or_else(|| missing("columns"))?)?;
    matched.picks.extend(last);
    let rows = lines[csv.preamble + 1..].iter().map(|line| (line[0].0 - 1, fit("row", &csv.row, line), line));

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
