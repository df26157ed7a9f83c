//! Drafting the shape of a CSV file.

use std::collections::BTreeMap;

use serde_json::json;

use crate::{
    Error, Pointer, Result,
    draft::Body,
    interview::{Interview, shortened},
    pointer::{Occurrence, locate},
    wording::{ANY, Texts, likeness},
};

type Line = Vec<String>;

fn lines(page: &[u8], separator: u8) -> Vec<Line> {
    let mut reader = ::csv::ReaderBuilder::new();
    let reader = reader.has_headers(false).flexible(true).delimiter(separator).from_reader(page);
    let cell =
        |bytes: &[u8]| Vec::from_iter(String::from_utf8_lossy(bytes).split_ascii_whitespace()).join(" ");
    reader.into_byte_records().flatten().map(|record| record.iter().map(cell).collect()).collect()
}

/// The number of cells in the lines that together have the most separators, after that number of separators.
fn usual_width(lines: &[Line]) -> (usize, usize) {
    let mut separators = BTreeMap::new();
    for line in lines {
        *separators.entry(line.len()).or_insert(0) += line.len() - 1;
    }
    separators.into_iter().map(|(width, count)| (count, width)).max().unwrap_or_default()
}

pub fn draft<'p>(
    interview: &mut Interview,
    pointers: &[&'p Pointer],
    pages: &[&[u8]],
) -> Result<Option<Body<'p>>> {
    let separator =
        b"|\t;,".iter().copied().max_by_key(|&it| usual_width(&lines(pages[0], it))).unwrap_or(b',');
    let files = Vec::from_iter(pages.iter().map(|page| lines(page, separator)));
    let (_, width) = usual_width(&files[0]);
    let preamble = files[0].iter().position(|line| line.len() == width).unwrap_or(0);
    let rows = files.iter().map(|file| file.iter().skip(preamble + 1).filter(|line| line.len() == width));
    let rows = Vec::from_iter(rows.map(Vec::from_iter));
    let search = |pointer: &Pointer| {
        let cells =
            rows[0].iter().enumerate().flat_map(|(row, _)| (0..width).map(move |column| (row, column)));
        let found = cells.flat_map(|(row, column)| {
            let line = rows[0][row];
            pointer.find_in(&line[column]).into_iter().map(move |at| Occurrence {
                path: vec![row, column],
                column: format!("column {}", column + 1),
                context: shortened(&line.join(" ")),
                at,
            })
        });
        found.collect()
    };
    let Some(located) = locate(interview, pointers, search)? else { return Ok(None) };
    let position = located[0].1.path[0];
    if located.iter().any(|(_, it)| it.path[0] != position) {
        return Err(Error("in a CSV file, point at values of one line".to_owned()));
    }
    let own = rows[0][position];
    let nearness =
        |line: &&&Line| own.iter().zip(line.iter()).map(|(one, other)| likeness(one, other)).sum::<usize>();
    let twins = rows[1..].iter().filter_map(|rows| rows.iter().max_by_key(nearness).copied());
    let twins = Vec::from_iter([own].into_iter().chain(twins));

    let mut columns = Vec::new();
    let mut cells = Vec::new();
    for (column, title) in files[0][preamble].iter().enumerate() {
        let sharing =
            files.iter().filter(|file| file.get(preamble).and_then(|it| it.get(column)) == Some(title));
        columns.push(if interview.may_write(title, sharing.count()) { title } else { ANY });
        let fields = located.iter().filter(|(_, it)| it.path[1] == column);
        let texts = Texts {
            name: format!("column{}", column + 1),
            customers: twins.iter().map(|line| line[column].clone()).collect(),
            other_rows: rows.iter().flatten().map(|line| line[column].clone()).collect(),
            fields: fields.map(|(pointer, it)| (it.at.clone(), *pointer)).collect(),
            escape: str::to_owned,
        };
        cells.push(texts.decide(interview)?);
    }
    let placed = Vec::from_iter(located.iter().map(|it| it.0));
    let mut csv = interview.taking(&Vec::from_iter(placed.iter().map(|it| it.name.as_str())))?;
    csv["separator"] = json!(char::from(separator));
    csv["preamble"] = json!(preamble);
    csv["columns"] = json!(columns);
    csv["row"] = json!(cells);
    Ok(Some(Body { keys: json!({"csv": csv}), placed }))
}
