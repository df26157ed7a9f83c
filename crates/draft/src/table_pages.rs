//! The samples of a table as trees, and the closed skeleton that all of them fit.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::{json::pointer, outline::Csv};
use blindnotary_text::Charset;
use serde_json::{Value, json};

use crate::{
    Beside, Error, Result, Sample, charset, csv,
    interview::{Decision, Interview},
    totals::is_figure,
};

/// What a question shows in place of a value that has a customer's login.
const VEILED: &str = "(your login)";

/// Some values, each after the index of its customer.
type Seen<'a> = Vec<(usize, &'a Value)>;

/// All pages of all customers.
pub struct Pages {
    trees: Vec<(usize, Value)>,
    /// A JSON pointer to a page's rows.
    rows: String,
    pub is_csv: bool,
    pub columns: Vec<Column>,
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
        let is_csv = !matches!(first.iter().find(|byte| byte.is_ascii_graphic()), Some(b'{' | b'['));
        let (mut keys, mut trees) = (json!({}), Vec::new());
        let layout = is_csv.then(|| csv_layout(interview, samples, content_type, &mut keys)).transpose()?;
        for (customer, sample) in samples.iter().enumerate() {
            for body in [sample.page.body].into_iter().chain(sample.later.iter().copied()) {
                let tree = match layout {
                    Some(layout) => from_csv(layout, body),
                    None => serde_json::from_slice(body.strip_prefix(b"\xef\xbb\xbf").unwrap_or(body)).ok(),
                };
                let problem =
                    || Error(format!("customer {}'s page is no PDF, picture, JSON or CSV", customer + 1));
                let mut tree = tree.ok_or_else(problem)?;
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
        let mut pages = Self { trees, rows, is_csv, columns: Vec::new() };
        let mut columns = BTreeMap::new();
        pages.trees.iter().for_each(|(_, tree)| pages.gather(tree, ("", "", false), &mut columns));
        pages.columns = columns.into_values().collect();
        Ok((pages, keys))
    }

    /// The column with this name, which may lack the keys that lead to the rows.
    pub fn column(&self, name: &str) -> Result<&Column> {
        let ending = format!(".{name}");
        let mut in_rows = self.columns.iter().filter(|it| it.is_of_row && it.name.ends_with(&ending));
        let lone = in_rows.next().filter(|_| in_rows.next().is_none());
        let found = self.columns.iter().find(|it| it.name == name).or(lone);
        found.ok_or_else(|| {
            Error(format!("no value is called {name}. Without your answers, the draft lists the names"))
        })
    }

    fn gather(
        &self,
        tree: &Value,
        (at, name, is_of_row): (&str, &str, bool),
        columns: &mut BTreeMap<String, Column>,
    ) {
        match tree {
            Value::Array(rows) if at == self.rows && !is_of_row => {
                rows.iter().for_each(|row| self.gather(row, (at, self.row_name(name), true), columns));
            }
            Value::Array(items) if self.is_csv => items.iter().enumerate().for_each(|(index, item)| {
                self.gather(item, ("-", &dotted(name, &(index + 1).to_string()), is_of_row), columns);
            }),
            Value::Array(_) => {}
            Value::Object(members) => members.iter().for_each(|(key, member)| {
                self.gather(member, (&pointer(at, key), &dotted(name, key), is_of_row), columns);
            }),
            scalar => {
                let new = || Column { name: name.to_owned(), is_of_row, ..Column::default() };
                let column = columns.entry(name.to_owned()).or_insert_with(new);
                column.has_number |= scalar.is_number();
                column.texts.extend(text_of(scalar).filter(|it| !it.is_empty()));
            }
        }
    }

    /// What the names of a row's values start with, if its list is called `name`.
    fn row_name<'n>(&self, name: &'n str) -> &'n str {
        if self.is_csv { "" } else { name }
    }
}

/// Writes the skeleton of some pages.
pub struct Skeleton<'a, 'i> {
    pub interview: &'a mut Interview<'i>,
    pub pages: &'a Pages,
    /// What stands for each column that has a role, by its name.
    pub marks: BTreeMap<String, String>,
}

impl Skeleton<'_, '_> {
    pub fn write(mut self) -> Result<Value> {
        let pages = self.pages;
        self.value(&Vec::from_iter(pages.trees.iter().map(|it| (it.0, &it.1))), ("", ""), false)
    }

    /// The skeleton of the values `seen` at one place, which is given by its pointer and its name.
    fn value(&mut self, seen: &Seen, (at, name): (&str, &str), may_lack: bool) -> Result<Value> {
        if let Some(mark) = self.marks.get(name) {
            return Ok(mark.as_str().into());
        }
        let of_sort = |is: fn(&Value) -> bool| Vec::from_iter(seen.iter().copied().filter(|it| is(it.1)));
        let (objects, lists) = (of_sort(Value::is_object), of_sort(Value::is_array));
        let scalars = of_sort(|it| !it.is_object() && !it.is_array());
        if objects.is_empty() && lists.is_empty() {
            return self.scalar(&scalars, name, may_lack);
        }
        let mut options = Vec::new();
        if !objects.is_empty() {
            options.push(self.object(&objects, (at, name))?);
        }
        if !lists.is_empty() {
            options.push(self.list(&lists, (at, name))?);
        }
        let is_null = scalars.iter().all(|it| it.1.is_null());
        options.extend(scalars.first().map(|_| if is_null { Value::Null } else { "{value}".into() }));
        options.extend(may_lack.then(|| "{absent}".into()));
        Ok(if options.len() == 1 { options.remove(0) } else { json!({"{or}": options}) })
    }

    fn object(&mut self, seen: &Seen, (at, name): (&str, &str)) -> Result<Value> {
        let mut object = json!({});
        for key in BTreeSet::from_iter(seen.iter().flat_map(|it| it.1.as_object()).flat_map(|it| it.keys())) {
            let members = Vec::from_iter(seen.iter().filter_map(|it| Some((it.0, it.1.get(key)?))));
            if self.interview.may_write(key, customers(&members)) {
                let place = (&*pointer(at, key), &*dotted(name, key));
                object[key] = self.value(&members, place, members.len() < seen.len())?;
            }
        }
        Ok(object)
    }

    fn list(&mut self, seen: &Seen, (at, name): (&str, &str)) -> Result<Value> {
        let items = seen.iter().flat_map(|it| it.1.as_array().into_iter().flatten().map(|item| (it.0, item)));
        let items = Vec::from_iter(items);
        if at == self.pages.rows {
            return Ok(json!([self.value(&items, ("-", self.pages.row_name(name)), false)?]));
        }
        if self.pages.is_csv {
            let cell = |index: usize| {
                let cells = Vec::from_iter(seen.iter().filter_map(|it| Some((it.0, it.1.get(index)?))));
                self.value(&cells, ("-", &dotted(name, &(index + 1).to_string())), false)
            };
            return (0..seen[0].1.as_array().map_or(0, Vec::len)).map(cell).collect();
        }
        Ok(if items.is_empty() {
            json!([])
        } else {
            json!([self.value(&items, ("-", name), false)?, "{more}"])
        })
    }

    /// A literal that all samples share is held, as are the bank's words around the rows of CSV.
    fn scalar(&mut self, seen: &Seen, name: &str, may_lack: bool) -> Result<Value> {
        let first = seen.first().map_or(&Value::Null, |it| it.1);
        let is_shared =
            !may_lack && customers(seen) > 1 && seen.iter().all(|it| it.1 == first) && first != VEILED;
        let is_around = self.pages.is_csv && (name.starts_with("above.") || name.starts_with("below."));
        let is_caption =
            is_around && first.as_str().is_some_and(|it| !it.contains(|c: char| c.is_ascii_digit()));
        let is_answered = self.interview.is_freed(name) || self.interview.is_held(name);
        if is_shared && !is_answered && (first.is_null() || first.is_boolean() || is_caption) {
            return Ok(first.clone());
        }
        let of_customer = BTreeMap::from_iter(seen.iter().rev().map(|it| (it.0, text_of(it.1))));
        let beside = Beside {
            name: name.to_owned(),
            values: of_customer.into_values().collect(),
            other_rows: seen.iter().filter_map(|it| text_of(it.1)).collect(),
            held: text_of(first).filter(|_| is_shared),
        };
        Ok(match self.interview.decide(beside)? {
            Decision::Free => "{value}".into(),
            Decision::Shared => first.clone(),
            Decision::Given(text) if text.contains('|') || text.ends_with('*') => {
                return Err(Error(format!(
                    "a table holds {name} only to one text. Free it: the lender sees each row's"
                )));
            }
            Decision::Given(text) if first.is_string() => text.into(),
            Decision::Given(text) => serde_json::from_str(&text).unwrap_or(text.into()),
        })
    }
}

fn customers(seen: &Seen) -> usize {
    BTreeSet::from_iter(seen.iter().map(|it| it.0)).len()
}

fn dotted(name: &str, key: &str) -> String {
    if name.is_empty() { key.to_owned() } else { format!("{name}.{key}") }
}

fn text_of(scalar: &Value) -> Option<String> {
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
fn from_csv((csv, charset): (Csv, Charset), file: &[u8]) -> Option<Value> {
    let mut above = csv.lines(&charset.decode(file).ok()?).ok()?;
    // Some banks end each row with a separator that the titles lack.
    let least =
        above.iter().map(|line| line.len() - usize::from(line.last().is_some_and(String::is_empty))).max()?;
    let is_row = |line: &Vec<String>| line.len() >= least && least > 1;
    let below = above.split_off(above.iter().rposition(is_row)? + 1);
    let rows = above.split_off(above.iter().position(is_row)?);
    let titled = |row: &Vec<String>| {
        Value::from_iter(rows[0].iter().cloned().zip(row.iter().cloned()).filter(|it| !it.0.is_empty()))
    };
    let rows = match rows[0].iter().any(|cell| is_figure(cell)) {
        true => json!(rows),
        false => rows[1..].iter().map(titled).collect(),
    };
    let around = [("above", above), ("below", below)].into_iter().filter(|it| !it.1.is_empty());
    Some(around.map(|(key, lines)| (key, json!(lines))).chain([("rows", rows)]).collect())
}
