//! The samples of a table, as trees and as columns.

use std::{collections::BTreeMap, fmt};

use blindnotary_shape::{json::pointer, outline::Csv, table::titles};
use blindnotary_text::Charset;
use serde_json::{Value, json};

use crate::{Error, Result, Sample, charset, csv, interview::Interview, totals::is_figure};

/// What a question shows in place of a value that has a customer's login.
pub const VEILED: &str = "(your login)";

/// One row of a sample.
pub struct Record {
    pub customer: usize,
    /// Its texts that aren't blank, by their columns' names.
    cells: BTreeMap<String, String>,
}

impl Record {
    pub fn text(&self, column: &str) -> &str {
        self.cells.get(column).map_or("", String::as_str)
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.cells.values().map(String::as_str)).join(" "))
    }
}

/// All pages of all customers.
pub struct Pages {
    pub trees: Vec<(usize, Value)>,
    /// A JSON pointer to a page's rows.
    pub rows: String,
    pub is_csv: bool,
    pub columns: Vec<Column>,
    pub records: Vec<Record>,
}

/// What the pages have had so far, up to one of this customer's.
#[derive(Default)]
struct Gathered {
    customer: usize,
    columns: BTreeMap<String, Column>,
    records: Vec<Record>,
}

/// A place of a page or of its rows that has texts or numbers.
#[derive(Default)]
pub struct Column {
    /// Its keys, joined by dots.
    pub name: String,
    pub is_of_row: bool,
    pub has_number: bool,
    /// Those of its values that aren't blank.
    pub texts: Vec<String>,
}

impl Pages {
    /// Also gives the table's keys that say how to read CSV.
    pub fn read(interview: &mut Interview, samples: &[Sample], content_type: &str) -> Result<(Self, Value)> {
        let first = samples[0].page.body;
        if first.starts_with(b"%PDF") {
            return Err(Error(format!(
                "the page is a PDF, but the bank sends it as {content_type}. A proof shows a file only under the type \
                 application/pdf, so look for a request that opens the statement, and doesn't save it"
            )));
        }
        let is_csv = !matches!(first.iter().find(|byte| byte.is_ascii_graphic()), Some(b'{' | b'['));
        let (mut keys, mut trees) = (json!({}), Vec::new());
        let layout = is_csv.then(|| csv_layout(interview, samples, content_type, &mut keys)).transpose()?;
        for (customer, sample) in samples.iter().enumerate() {
            for body in [sample.page.body].into_iter().chain(sample.later.iter().copied()) {
                let tree = match layout {
                    Some(layout) => from_csv(layout, body),
                    None => serde_json::from_slice(body.strip_prefix(b"\xef\xbb\xbf").unwrap_or(body))
                        .map_err(|error| format!("it is no JSON: {error}")),
                };
                let problem = |cause| {
                    Error(format!("customer {}'s page can't be read as a table, since {cause}", customer + 1))
                };
                let mut tree = tree.map_err(problem)?;
                veil(&mut tree, sample);
                trees.push((customer, tree));
            }
        }
        let named = interview.setting(&interview.full_name("table.rows"));
        let named = named.map(|name| {
            name.split('.').filter(|it| !it.is_empty()).fold(String::new(), |at, it| pointer(&at, it))
        });
        let longest = || trees.iter().filter_map(|it| longest_list(&it.1, "")).max().map(|it| it.1);
        let rows = is_csv.then(|| "/rows".to_owned()).or(named).or_else(longest);
        let rows = rows.ok_or_else(|| Error("no sample has a list with a row".to_owned()))?;
        let mut pages = Self { trees, rows, is_csv, columns: Vec::new(), records: Vec::new() };
        let mut gathered = Gathered::default();
        for (customer, tree) in &pages.trees {
            gathered.customer = *customer;
            pages.gather(tree, ("", "", false), &mut gathered);
        }
        (pages.columns, pages.records) = (gathered.columns.into_values().collect(), gathered.records);
        Ok((pages, keys))
    }

    /// The columns in an `answer`, which joins several by `+` unless that is a part of one's name.
    pub fn columns_in(&self, answer: &str) -> Result<Vec<&Column>> {
        if let Some(column) = self.column(answer) {
            return Ok(vec![column]);
        }
        let mut cuts = answer.match_indices('+').map(|(at, _)| (&answer[..at], &answer[at + 1..]));
        match cuts.find_map(|(first, rest)| Some((self.column(first)?, rest))) {
            Some((first, rest)) => Ok([vec![first], self.columns_in(rest)?].concat()),
            None => {
                let names = Vec::from_iter(self.columns.iter().map(|it| it.name.as_str())).join(", ");
                Err(Error(format!("no value is called {answer}. The names are {names}")))
            }
        }
    }

    /// The column with this name, which may lack the keys that lead to the rows, and any space around it.
    fn column(&self, name: &str) -> Option<&Column> {
        let ending = format!(".{name}");
        let mut in_rows = self.columns.iter().filter(|it| it.is_of_row && it.name.ends_with(&ending));
        let lone = in_rows.next().filter(|_| in_rows.next().is_none());
        self.columns.iter().find(|it| it.name.trim() == name.trim()).or(lone)
    }

    fn gather(&self, tree: &Value, (at, name, is_of_row): (&str, &str, bool), out: &mut Gathered) {
        match tree {
            Value::Array(rows) if at == self.rows && !is_of_row => {
                for row in rows {
                    out.records.push(Record { customer: out.customer, cells: BTreeMap::new() });
                    self.gather(row, (at, self.row_name(name), true), out);
                }
            }
            Value::Array(items) if self.is_csv => items.iter().enumerate().for_each(|(index, item)| {
                self.gather(item, ("-", &dotted(name, &(index + 1).to_string()), is_of_row), out);
            }),
            Value::Array(_) => {}
            Value::Object(members) => members.iter().for_each(|(key, member)| {
                self.gather(member, (&pointer(at, key), &dotted(name, key), is_of_row), out);
            }),
            scalar => {
                let new = || Column { name: name.to_owned(), is_of_row, ..Column::default() };
                let column = out.columns.entry(name.to_owned()).or_insert_with(new);
                let text = text_of(scalar).filter(|it| !it.is_empty());
                column.has_number |= scalar.is_number();
                column.texts.extend(text.clone());
                if let Some((record, text)) = out.records.last_mut().filter(|_| is_of_row).zip(text) {
                    record.cells.insert(name.to_owned(), text);
                }
            }
        }
    }

    /// What the names of a row's values start with, if its list is called `name`.
    pub fn row_name<'n>(&self, name: &'n str) -> &'n str {
        if self.is_csv { "" } else { name }
    }
}

pub fn dotted(name: &str, key: &str) -> String {
    if name.is_empty() { key.to_owned() } else { format!("{name}.{key}") }
}

pub fn text_of(scalar: &Value) -> Option<String> {
    scalar.as_str().map(|it| it.trim().to_owned()).or_else(|| (!scalar.is_null()).then(|| scalar.to_string()))
}

fn veil(tree: &mut Value, sample: &Sample) {
    let has_secret =
        |text: &str| sample.secrets.iter().any(|it| !it.locate(text.as_bytes(), false).is_empty());
    match tree {
        Value::String(text) if has_secret(text) => *text = VEILED.to_owned(),
        Value::Array(items) => items.iter_mut().for_each(|item| veil(item, sample)),
        Value::Object(members) => {
            members.retain(|key, _| !has_secret(key));
            members.values_mut().for_each(|member| veil(member, sample));
        }
        _ => {}
    }
}

/// The length and the pointer of the longest list of objects that stands in no other list.
fn longest_list(tree: &Value, at: &str) -> Option<(usize, String)> {
    match tree {
        Value::Array(items) => {
            items.first().filter(|it| it.is_object()).map(|_| (items.len(), at.to_owned()))
        }
        Value::Object(members) => {
            members.iter().filter_map(|(key, it)| longest_list(it, &pointer(at, key))).max()
        }
        _ => None,
    }
}

/// How the samples' files are cut. What a template must say of that joins `keys`.
fn csv_layout(
    interview: &mut Interview,
    samples: &[Sample],
    content_type: &str,
    keys: &mut Value,
) -> Result<(Csv, Charset)> {
    let pages = Vec::from_iter(samples.iter().map(|it| it.page));
    let charset = charset::of(interview, &pages, (content_type, false))?;
    if charset != Charset::of_content_type(content_type).ok().flatten().unwrap_or(Charset::UTF_8) {
        keys[charset::KEY] = charset.name().to_ascii_lowercase().into();
    }
    let quotes = interview.setting("quotes").map(|it| it == "true");
    let csv = Csv { quotes, ..csv::detect(pages[0].body) };
    keys["separator"] = char::from(csv.separator).to_string().into();
    quotes.into_iter().for_each(|quotes| keys["quotes"] = quotes.into());
    Ok((csv, charset))
}

/// A file as a table's skeleton describes it. Its rows are the widest lines, of which the first may have their titles.
fn from_csv((csv, charset): (Csv, Charset), file: &[u8]) -> Result<Value, String> {
    let text = charset.decode(file).map_err(|_| format!("it isn't in {}", charset.name()))?;
    let mut above = csv.lines(&text).map_err(|cause| {
        format!("{cause}. Say whether the bank quotes cells, with --set quotes=true or --set quotes=false")
    })?;
    // Some banks end each row with a separator that the titles lack.
    let least = above
        .iter()
        .map(|line| line.len() - usize::from(line.last().is_some_and(String::is_empty)))
        .max()
        .unwrap_or(0);
    let is_row = |line: &Vec<String>| line.len() >= least && least > 1;
    let ends = above.iter().position(is_row).zip(above.iter().rposition(is_row));
    let (first, last) =
        ends.ok_or("it is no JSON, and no line has cells between commas, semicolons, tabs or bars")?;
    let below = above.split_off(last + 1);
    let rows = above.split_off(first);
    let titles = titles(rows[0].clone());
    let titled = |row: &Vec<String>| {
        Value::from_iter(titles.iter().cloned().zip(row.iter().cloned()).filter(|it| !it.0.is_empty()))
    };
    let rows = match rows[0].iter().any(|cell| is_figure(cell)) {
        true => json!(rows),
        false => rows[1..].iter().map(titled).collect(),
    };
    let around = [("above", above), ("below", below)].into_iter().filter(|it| !it.1.is_empty());
    Ok(around.map(|(key, lines)| (key, json!(lines))).chain([("rows", rows)]).collect())
}
