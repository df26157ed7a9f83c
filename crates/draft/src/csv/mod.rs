//! Drafting the shape of a CSV file.

mod around;
mod sections;

use std::{collections::BTreeMap, ops::Range};

use serde_json::json;

use self::sections::{Outline, has_digit};
use crate::{
    Error, Kind, Pointer, Result,
    check::{Change, Meant, Samples, Spoil, unread},
    draft::Body,
    interview::{Interview, shortened},
    lists::take_of,
    pointer::{Occurrence, locate},
    totals,
    unheld::Surroundings,
    wording::{ANY, Texts, likeness, loosened, spoiled},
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

/// The lines of a decoded page.
fn lines(page: &[u8], separator: u8) -> Vec<Line> {
    let cell = |text: &str| Vec::from_iter(text.split_ascii_whitespace()).join(" ");
    let records = records(page, separator).flat_map(::csv::StringRecord::from_byte_record);
    records.map(|record| record.iter().map(cell).collect()).collect()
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

/// A `line` as a file has it.
fn written(line: &Line, separator: u8) -> Vec<u8> {
    let mut writer = ::csv::WriterBuilder::new().delimiter(separator).from_writer(Vec::new());
    writer.write_record(line).expect("it writes to memory");
    writer.into_inner().unwrap_or_default()
}

fn widths(page: &[u8], separator: u8) -> impl Iterator<Item = usize> {
    records(page, separator).map(|record| record.len())
}

fn separator(page: &[u8]) -> u8 {
    b"|\t;,".iter().copied().max_by_key(|&it| usual_width(widths(page, it))).unwrap_or(b',')
}

/// Whether a page is text in which several lines have the same number of cells.
pub fn is_likely(page: &[u8]) -> bool {
    let (separators, width) = usual_width(widths(page, separator(page)));
    !page.contains(&0) && !page.starts_with(b"%PDF") && width > 1 && separators >= width
}

/// The number of cells in the lines that together have the most separators, after that number of separators.
fn usual_width(widths: impl Iterator<Item = usize>) -> (usize, usize) {
    let mut separators = BTreeMap::new();
    for width in widths {
        *separators.entry(width).or_insert(0) += width - 1;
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
    let (_, width) = usual_width(files[0].iter().map(Vec::len));
    let outlines = Vec::from_iter(files.iter().map(|file| Outline::new(file, width)));
    let has_sections = outlines.iter().any(Outline::has_sections);
    let titles_repeat = outlines.iter().any(Outline::repeats_titles);
    let is_row = |file: &Outline, index: usize| index > file.titles && !file.names.contains(&index);
    let search = |pointer: &Pointer| {
        let rows = (0..files[0].len())
            .filter(|&it| is_row(&outlines[0], it) && (titles_repeat || files[0][it].len() == width));
        let cells = rows.flat_map(|row| (0..files[0][row].len()).map(move |column| (row, column)));
        let found = cells.flat_map(|(row, column)| {
            let line = &files[0][row];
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
    let own = &files[0][position];
    let placed = Vec::from_iter(located.iter().map(|it| it.0));
    let field = &placed.iter().find(|it| it.kind == Kind::Amount).unwrap_or(&placed[0]).name;
    let name = outlines[0]
        .name_of(position)
        .filter(|&it| has_sections && (titles_repeat || it > outlines[0].titles));
    let section =
        name.map(|_| sections::section(interview, field, &outlines, position)).transpose()?.flatten();
    let titles_repeat = titles_repeat && section.is_some();
    let titles = name.filter(|_| titles_repeat).map_or(outlines[0].titles, |name| name + 1);
    let preamble = outlines[0].titles.saturating_sub(titles_repeat.into());
    let rows = outlines.iter().map(|file| {
        let is_meant = |index: usize| {
            section.as_ref().is_none_or(|names| {
                file.section(index)
                    .is_some_and(|it| names.contains(&it) || Some(it) == outlines[0].section(position))
            })
        };
        let rows =
            (0..file.lines.len()).filter(|&it| is_row(file, it) && is_meant(it)).map(|it| &file.lines[it]);
        Vec::from_iter(rows.filter(|line| line.len() == own.len()))
    });
    let rows = Vec::from_iter(rows);
    if files[0][titles].len() != own.len() {
        return Err(Error(format!("the line with {field} has another number of cells than its titles")));
    }
    let nearness =
        |line: &&&Line| own.iter().zip(line.iter()).map(|(one, other)| likeness(one, other)).sum::<usize>();
    let twins = rows[1..].iter().filter_map(|rows| rows.iter().max_by_key(nearness).copied());
    let twins = Vec::from_iter([own].into_iter().chain(twins));

    let mut columns = Vec::new();
    let mut cells = Vec::new();
    let mut held = Vec::new();
    for (column, title) in files[0][titles].iter().enumerate() {
        let sharing = outlines.iter().filter(|file| {
            let mut lines = file.names.iter().map(|it| it + 1).filter(|_| titles_repeat).chain([file.titles]);
            lines.any(|it| file.lines.get(it).and_then(|line| line.get(column)) == Some(title))
        });
        columns.push(if interview.may_write(title, sharing.count()) {
            title.clone()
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
    let mut csv = interview.taking(
        &Vec::from_iter(placed.iter().map(|it| it.name.as_str())),
        &interview.old.list_of(field).clone(),
    )?;
    let skipped = placed.iter().flat_map(|it| interview.rows_to_skip(&it.name, &csv));
    let skipped = Vec::from_iter(skipped.map(|line| Vec::from_iter(line.split(char::from(separator)))));
    if !skipped.is_empty() {
        csv["skip"] = json!(skipped);
    }
    csv["separator"] = json!(char::from(separator));
    csv["preamble"] = sections::preamble(interview, &outlines, preamble)?;
    if let Some(section) = &section {
        csv["section"] = json!(section);
        csv["titles_repeat"] = titles_repeat.into();
        let others = if csv["take"] == "all" {
            sections::others(interview, &outlines, section, preamble)?
        } else {
            Vec::new()
        };
        if !others.is_empty() {
            csv["except"] = json!(others);
        }
    }
    csv["columns"] = json!(columns);
    csv["row"] = json!(cells);
    let meant = File {
        separator,
        preamble,
        titles,
        own: position,
        names_section: section.is_some(),
        excepted: serde_json::from_value(csv["except"].clone()).unwrap_or_default(),
        fields: placed.iter().copied().cloned().collect(),
        take: take_of(&csv),
        held,
    };
    Ok(Some(Body { keys: json!({"csv": csv}), placed, meant: Box::new(meant) }))
}

/// What was decided while a file's shape was drafted.
struct File {
    separator: u8,
    /// How many lines come before the first titles, or before their section's name.
    preamble: usize,
    /// The index of the line with the titles.
    titles: usize,
    /// The index of the first customer's line that was pointed at.
    own: usize,
    /// Whether the shape names the sections whose rows it takes.
    names_section: bool,
    /// The names of those that a list of all passes over.
    excepted: Vec<Line>,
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
        let mut left_out = Vec::new();
        let mut lists = Vec::new();
        for (customer, page) in samples.pages.iter().enumerate() {
            let (lines, spans) = (lines(page.body, self.separator), spans(page.body, self.separator));
            let offered = |field: &Pointer| {
                let offers = samples.offered(customer, &field.name);
                let line = |offset: usize| spans.partition_point(|span| span.start <= offset);
                BTreeMap::from_iter(offers.map(|offer| (line(offer.rows[0]), offer.clone())))
            };
            let rows = offered(field);
            if customer == 0 && !rows.contains_key(&self.own) {
                return Err(unread(&field.name));
            }
            let outline = Outline::new(&lines, usual_width(lines.iter().map(Vec::len)).1);
            let is_left_out = |&index: &usize| {
                let is_excepted = outline.section(index).is_some_and(|it| self.excepted.contains(&it));
                is_excepted
                    && has_digit(&lines[index])
                    && !outline.names.contains(&index)
                    && !rows.contains_key(&index)
            };
            left_out.extend((0..lines.len()).filter(is_left_out).map(|index| lines[index].join(" ")));
            lists.push(rows.iter().map(|(&row, it)| (lines[row].join(" "), totals::amount(it))).collect());
            let Some(&first) = rows.keys().next() else { continue };
            let twin = if customer == 0 { self.own } else { first };
            let is_label = |&index: &usize| {
                !rows.contains_key(&index)
                    && (lines[index].len() != lines[twin].len() || !has_digit(&lines[index]))
            };
            let labels = Vec::from_iter((0..lines.len()).filter(is_label));
            let section = |row: usize| &labels[..labels.partition_point(|&label| label < row)];
            // A section's name may stand before its titles, alone in its line.
            let label = |row: usize| {
                let last = section(row).last().copied().unwrap_or(0);
                let named = section(row)
                    .iter()
                    .filter(|&&it| it + 1 >= last && (outline.names.contains(&it) || it >= self.titles));
                Vec::from_iter(named.rev().map(|&it| lines[it].join(" ")))
            };
            if customer == 0 {
                own_label = label(twin);
            }
            // Names that differ only in their numbers fit one line of a shape.
            let name = |row: usize| outline.name_of(row).map(|it| lines[it].join(" "));
            let merged = rows
                .keys()
                .filter(|&&it| name(it) != name(twin) && outline.section(it) == outline.section(twin));
            rivals.extend(
                merged.map(|&it| format!("{:.60}: {}", name(it).unwrap_or_default(), lines[it].join(" "))),
            );
            for &row in rows.keys().filter(|_| !self.names_section) {
                let mut label = label(row);
                let differs = own_label.iter().zip(&label).any(|(own, it)| loosened(own) != loosened(it));
                let is_unknown = customer > 0 && label.len() > own_label.len();
                if differs || is_unknown || section(row) != section(twin) {
                    label.reverse();
                    rivals.push(format!("{:.60}: {}", label.join(" "), lines[row].join(" ")));
                }
            }
            for name in self.fields.iter().filter(|it| it.kind == Kind::Name && self.take == "one") {
                let names = offered(name);
                let own = names.get(&twin).map(|it| &it.found.value);
                let others = names.iter().filter(|it| Some(&it.1.found.value) != own);
                rivals.extend(others.map(|(&row, _)| lines[row].join(" ")));
            }
        }
        rivals.extend(totals::find(&lists));
        let own = lines(samples.pages[0].body, self.separator)[self.own].join(" ");
        interview.doubt_unread(
            &field.name,
            own.clone(),
            left_out,
            &format!("add their section to --hold '{}.section=NAME|OTHER'", field.name),
        )?;
        interview.doubt_place(&field.name, own, rivals, "hold a cell that tells them apart")
    }

    fn surroundings(&self, interview: &Interview, samples: &Samples) -> Vec<Surroundings> {
        let amount =
            self.fields.iter().find(|it| it.kind == Kind::Amount && !interview.only_limits(&it.name));
        Vec::from_iter(amount.map(|it| around::of(interview, self, &it.name, samples)))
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
            spoil(Change::Held(name.clone()), spans[self.own].clone(), written(line, self.separator))
        }));
        if self.take == "all" {
            let titles = spans[self.titles].clone();
            spoils.push(spoil(Change::NoRows, titles.end..page.len(), Vec::new()));
            spoils.push(spoil(Change::RowForTitles, titles, page[spans[self.own].clone()].to_vec()));
        }
        spoils
    }
}
