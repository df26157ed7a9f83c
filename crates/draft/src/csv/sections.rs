//! The lines of a CSV file that say what its rows are: the preamble, the titles and the names of sections.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use super::Line;
use crate::{
    Beside, Result,
    interview::{Decision, Interview},
    wording::{ANY, holds_letter, is_figure, section_name, shared_title},
};

/// A customer's lines.
pub struct Outline<'f> {
    pub lines: &'f [Line],
    /// The index of the first titles.
    pub titles: usize,
    /// The indices of the lines that name a section.
    pub names: Vec<usize>,
}

/// Whether only a line's first cell is filled.
fn is_lone(line: &Line) -> bool {
    !line[0].is_empty() && line[1..].iter().all(String::is_empty)
}

pub fn has_digit(line: &Line) -> bool {
    line.iter().any(|cell| cell.contains(|c: char| c.is_ascii_digit()))
}

/// A section's name as a shape has it.
fn written(name: &Line) -> Line {
    name.iter().map(|cell| section_name(cell)).collect()
}

impl<'f> Outline<'f> {
    /// Most rows have `width` cells.
    pub fn new(lines: &'f [Line], width: usize) -> Self {
        let mut outline = Self { lines, titles: 0, names: Vec::new() };
        let is_name = |&index: &usize| {
            width > 1
                && is_lone(&lines[index])
                && lines.get(index + 1).is_some_and(|next| !is_lone(next) && !has_digit(next))
        };
        let titled = (0..lines.len()).find(|it| {
            is_name(it)
                && lines.get(it + 2).is_some_and(|row| row.len() == lines[it + 1].len() && row.len() > 2)
        });
        let usual = lines.iter().position(|line| line.len() == width && (width == 1 || !is_lone(line)));
        outline.titles = usual.into_iter().chain(titled.map(|it| it + 1)).min().unwrap_or(0);
        let later = (outline.titles + 1..lines.len()).filter(|&it| width > 1 && is_lone(&lines[it]));
        outline.names = outline.titles.checked_sub(1).filter(is_name).into_iter().chain(later).collect();
        outline
    }

    /// Whether some line after the first titles names a section that has more lines.
    pub fn has_sections(&self) -> bool {
        self.names
            .iter()
            .any(|&it| it > self.titles && self.lines.get(it + 1).is_some_and(|next| !is_lone(next)))
    }

    /// Whether titles follow some name after the first titles.
    pub fn repeats_titles(&self) -> bool {
        let is_value = |cell: &String| {
            is_figure(cell)
                || cell.contains(|c: char| c.is_ascii_digit()) && !cell.contains(char::is_alphabetic)
        };
        let is_titles = |line: &Line| !is_lone(line) && !line.iter().any(is_value);
        self.names.iter().any(|&it| it > self.titles && self.lines.get(it + 1).is_some_and(is_titles))
    }

    /// The index of the name of the section that has the line with this index.
    pub fn name_of(&self, index: usize) -> Option<usize> {
        self.names[..self.names.partition_point(|&it| it < index)].last().copied()
    }

    /// That name, as a shape has it.
    pub fn section(&self, index: usize) -> Option<Line> {
        self.name_of(index).map(|name| written(&self.lines[name]))
    }
}

/// The `section` of a shape whose first `field` is in this line of the first of the `files`, unless the author frees it.
pub fn section(
    interview: &mut Interview,
    field: &str,
    files: &[Outline],
    own: usize,
) -> Result<Option<Vec<Line>>> {
    let Some(own) = files[0].section(own) else { return Ok(None) };
    let names =
        |file: &Outline| Vec::from_iter(file.names.iter().map(|&it| written(&file.lines[it]).swap_remove(0)));
    let values = Vec::from_iter(files.iter().map(|file| names(file).into_iter().find(|it| *it == own[0])));
    let sharing = values.iter().flatten().count();
    let name = format!("{field}.section");
    let is_freed = interview.is_freed(&name);
    let beside = Beside {
        name: name.clone(),
        values,
        other_rows: files.iter().flat_map(names).collect(),
        held: Some(own[0].clone()),
    };
    let with = |text: &str| [text.to_owned()].into_iter().chain(own[1..].iter().cloned()).collect();
    Ok(match interview.decide_place(beside, false)? {
        Decision::Given(text) => Some(text.split('|').map(with).collect()),
        Decision::Free if is_freed => None,
        Decision::Free | Decision::Shared => {
            interview.must_write(&own[0], sharing)?;
            let (text, name) = (&own[0], interview.full_name(&name));
            interview.notes.push(format!(
                "{field} is read only under {text:?}. To add a section, use --hold '{name}={text}|OTHER'."
            ));
            Some(vec![own])
        }
    })
}

/// The names of the samples' sections that aren't `taken`.
pub fn others(
    interview: &mut Interview,
    files: &[Outline],
    taken: &[Line],
    preamble: usize,
) -> Result<Vec<Line>> {
    let mut others: BTreeMap<Line, BTreeSet<usize>> = BTreeMap::new();
    for (customer, file) in files.iter().enumerate() {
        let names = file.names.iter().filter(|&&it| it >= preamble).map(|&it| written(&file.lines[it]));
        names
            .filter(|name| !taken.contains(name))
            .for_each(|name| _ = others.entry(name).or_default().insert(customer));
    }
    others
        .into_iter()
        .map(|(name, customers)| interview.must_write(&name[0], customers.len()).map(|()| name))
        .collect()
}

/// The `preamble` of so many lines. One may name the section, so the words that all customers have there are held.
pub fn preamble(interview: &mut Interview, files: &[Outline], len: usize) -> Result<Value> {
    let mut lines = Vec::new();
    for (index, line) in files[0].lines[..len].iter().enumerate() {
        let mut cells = Vec::new();
        for column in 0..line.len() {
            let values = Vec::from_iter(files.iter().map(|file| file.lines.get(index)?.get(column).cloned()));
            let held =
                shared_title(values.iter().map(|it| it.clone().unwrap_or_default()).collect(), str::to_owned);
            let name = format!("line{}.cell{}", index + 1, column + 1);
            let is_usual = holds_letter(&held) && !interview.is_freed(&name) && !interview.is_held(&name);
            let beside = Beside {
                name: name.clone(),
                values,
                other_rows: Vec::new(),
                held: Some(held.clone()).filter(|it| it != ANY),
            };
            cells.push(match interview.decide_place(beside, false)? {
                Decision::Given(text) => text,
                Decision::Shared => held,
                Decision::Free if is_usual && interview.may_write(&held, files.len()) => {
                    let name = interview.full_name(&name);
                    interview
                        .notes
                        .push(format!("Every file must have {held:?}, unless you add --free {name}."));
                    held
                }
                Decision::Free => ANY.to_owned(),
            });
        }
        lines.push(cells);
    }
    Ok(if lines.iter().flatten().any(|cell| cell != ANY) { json!(lines) } else { json!(len) })
}
