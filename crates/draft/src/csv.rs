//! Drafting the shape of a CSV file.

use std::{collections::BTreeMap, ops::Range};

use serde_json::json;

use crate::{
    Error, Kind, Pointer, Result,
    check::{Change, Meant, Samples, Spoil, unread},
    draft::Body,
    interview::{Interview, shortened},
    lists::take_of,
    pointer::{Occurrence, locate},
    wording::{ANY, Texts, decodable, likeness, spoiled, without_figures},
};

type Line = Vec<String>;

fn records(page: &[u8], separator: u8) -> impl Iterator<Item = ::csv::ByteRecord> {
    let mut reader = ::csv::ReaderBuilder::new();
    reader
        .has_headers(false)
        .flexible(true)
        .delimiter(separator)
        .from_reader(page)
        .into_byte_records()
        .flatten()
}

fn lines(page: &[u8], separator: u8) -> Vec<Line> {
    let cell =
        |bytes: &[u8]| Vec::from_iter(String::from_utf8_lossy(bytes).split_ascii_whitespace()).join(" ");
    records(page, separator).map(|record| record.iter().map(cell).collect()).collect()
}

/// Where `page` has each of its [`lines`], with the line breaks after it.
fn spans(page: &[u8], separator: u8) -> Vec<Range<usize>> {
    let start = |record: ::csv::ByteRecord| {
        let at = record.position().map_or(0, |it| it.byte() as usize);
        at + page[at..].iter().take_while(|byte| b"\r\n".contains(byte)).count()
    };
    let starts = Vec::from_iter(records(page, separator).map(start).chain([page.len()]));
    starts.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

fn separator(page: &[u8]) -> u8 {
    b"|\t;,".iter().copied().max_by_key(|&it| usual_width(&lines(page, it))).unwrap_or(b',')
}

/// Whether a page is text in which several lines have the same number of cells.
pub fn is_likely(page: &[u8]) -> bool {
    let (separators, width) = usual_width(&lines(page, separator(page)));
    !page.contains(&0) && !page.starts_with(b"%PDF") && width > 1 && separators >= width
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
    let separator = separator(pages[0]);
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
    let mut held = Vec::new();
    for (column, title) in files[0][preamble].iter().enumerate() {
        let sharing =
            files.iter().filter(|file| file.get(preamble).and_then(|it| it.get(column)) == Some(title));
        columns.push(if interview.may_write(title, sharing.count()) {
            decodable(title)
        } else {
            ANY.to_owned()
        });
        let fields = located.iter().filter(|(_, it)| it.path[1] == column);
        let texts = Texts {
            name: format!("column{}", column + 1),
            customers: twins.iter().map(|line| line[column].clone()).collect(),
            other_rows: rows.iter().flatten().map(|line| line[column].clone()).collect(),
            fields: fields.map(|(pointer, it)| (it.at.clone(), *pointer)).collect(),
            escape: str::to_owned,
        };
        if interview.is_held(&texts.name) {
            let mut values = Vec::from_iter(texts.fields.iter().map(|it| it.0.clone()));
            values.sort_by_key(|range| range.start);
            let mut line = own.clone();
            line[column] = spoiled(&own[column], &values);
            held.push((interview.full_name(&texts.name), line));
        }
        cells.push(texts.decide(interview)?);
    }
    let placed = Vec::from_iter(located.iter().map(|it| it.0));
    let mut csv = interview.taking(&Vec::from_iter(placed.iter().map(|it| it.name.as_str())))?;
    let skipped = placed.iter().flat_map(|it| interview.rows_to_skip(&it.name, &csv));
    let skipped = Vec::from_iter(skipped.map(|line| Vec::from_iter(line.split(char::from(separator)))));
    if !skipped.is_empty() {
        csv["skip"] = json!(skipped);
    }
    csv["separator"] = json!(char::from(separator));
    // A line before the titles may name the section, so the words that all customers have there are held.
    let mut first_lines: Vec<Vec<String>> = Vec::new();
    for (index, line) in files[0][..preamble].iter().enumerate() {
        let cells = line.iter().enumerate().map(|(column, cell)| {
            let is_shared =
                files.iter().all(|file| file.get(index).and_then(|it| it.get(column)) == Some(cell));
            let is_name = cell.contains(char::is_alphabetic) && !cell.contains(char::is_numeric);
            if is_shared && is_name && interview.may_write(cell, files.len()) {
                decodable(cell)
            } else {
                "{any}".to_owned()
            }
        });
        first_lines.push(cells.collect());
    }
    let holds_preamble = first_lines.iter().flatten().any(|cell| cell != "{any}");
    csv["preamble"] = if holds_preamble { json!(first_lines) } else { json!(preamble) };
    csv["columns"] = json!(columns);
    csv["row"] = json!(cells);
    let meant = File {
        separator,
        titles: preamble,
        own: files[0].iter().position(|line| std::ptr::eq(line, own)).expect("it is one of them"),
        fields: placed.iter().copied().cloned().collect(),
        take: take_of(&csv),
        held,
    };
    Ok(Some(Body { keys: json!({"csv": csv}), placed, meant: Box::new(meant) }))
}

/// What was decided while a file's shape was drafted.
struct File {
    separator: u8,
    /// The index of the line with the titles.
    titles: usize,
    /// The index of the first customer's line that was pointed at.
    own: usize,
    fields: Vec<Pointer>,
    take: String,
    /// The name of each cell that is held, and that line with something else there.
    held: Vec<(String, Line)>,
}

impl Meant for File {
    /// Asks about the lines that could be picked, and that stand in another section or name someone else.
    fn review(&self, interview: &mut Interview, samples: &Samples) -> Result<()> {
        let field = self.fields.iter().find(|it| it.kind == Kind::Amount).unwrap_or(&self.fields[0]);
        let mut rivals = Vec::new();
        let mut own_label = Vec::new();
        for (customer, page) in samples.pages.iter().enumerate() {
            let (lines, spans) = (lines(page.body, self.separator), spans(page.body, self.separator));
            let offered = |field: &Pointer| {
                let offers = samples.offered(customer, &field.name);
                let line = |offset: usize| spans.partition_point(|span| span.start <= offset);
                BTreeMap::from_iter(offers.map(|offer| (line(offer.rows[0]), offer.found.value.clone())))
            };
            let rows = offered(field);
            if customer == 0 && !rows.contains_key(&self.own) {
                return Err(unread(&field.name));
            }
            let Some(&first) = rows.keys().next() else { continue };
            let twin = if customer == 0 { self.own } else { first };
            let is_label = |&index: &usize| {
                let has_digit = lines[index].iter().any(|cell| cell.contains(|c: char| c.is_ascii_digit()));
                !rows.contains_key(&index) && (lines[index].len() != lines[twin].len() || !has_digit)
            };
            let labels = Vec::from_iter((0..lines.len()).filter(is_label));
            let section = |row: usize| &labels[..labels.partition_point(|&label| label < row)];
            // A section's name may stand before its titles. The lines before a file's only titles are the customer's own.
            let has_several = (first..lines.len()).any(|it| !is_label(&it) && section(it) != section(first));
            let label = |row: usize| {
                let last = section(row).last().copied().unwrap_or(0);
                let named =
                    section(row).iter().filter(|&&it| it + 1 >= last && (has_several || it >= self.titles));
                Vec::from_iter(named.rev().map(|&it| lines[it].join(" ")))
            };
            if customer == 0 {
                own_label = label(twin);
            }
            for &row in rows.keys() {
                let mut label = label(row);
                let differs =
                    own_label.iter().zip(&label).any(|(own, it)| without_figures(own) != without_figures(it));
                let is_unknown = customer > 0 && has_several && label.len() > own_label.len();
                if differs || is_unknown || section(row) != section(twin) {
                    label.reverse();
                    rivals.push(format!("{:.60}: {}", label.join(" "), lines[row].join(" ")));
                }
            }
            for name in self.fields.iter().filter(|it| it.kind == Kind::Name && self.take == "one") {
                let names = offered(name);
                let others = names.iter().filter(|it| Some(it.1) != names.get(&twin));
                rivals.extend(others.map(|(&row, _)| lines[row].join(" ")));
            }
        }
        let own = lines(samples.pages[0].body, self.separator)[self.own].join(" ");
        interview.doubt_place(&field.name, own, rivals, "hold a cell that tells them apart")
    }

    fn spoils(&self, samples: &Samples) -> Vec<Spoil> {
        let page = samples.pages[0].body;
        let spans = spans(page, self.separator);
        let spoil = |change: Change, range: Range<usize>, text: Vec<u8>| Spoil {
            field: self
                .fields
                .iter()
                .find(|it| it.kind == Kind::Amount)
                .unwrap_or(&self.fields[0])
                .name
                .clone(),
            change,
            edits: vec![(range, text)],
        };
        let mut spoils = Vec::from_iter(self.held.iter().map(|(name, line)| {
            let mut writer = ::csv::WriterBuilder::new().delimiter(self.separator).from_writer(Vec::new());
            writer.write_record(line).expect("it writes to memory");
            spoil(
                Change::Held(name.clone()),
                spans[self.own].clone(),
                writer.into_inner().unwrap_or_default(),
            )
        }));
        if self.take == "all" {
            let titles = spans[self.titles].clone();
            spoils.push(spoil(Change::NoRows, titles.end..page.len(), Vec::new()));
            spoils.push(spoil(Change::RowForTitles, titles, page[spans[self.own].clone()].to_vec()));
        }
        spoils
    }
}
