//! The row with a table's total, which a list of all must skip.

use super::{
    attribute,
    rows::Row,
    tree::Tree,
    unit::{Unit, escape},
};
use crate::{Beside, Result, interview::Interview, wording::ANY};

/// The row that ends every customer's table with the same label, and plainly isn't one of the `unit`'s. The author must
/// accept that it is left out.
pub fn skipped(interview: &mut Interview, unit: &Unit) -> Result<Option<String>> {
    let Some((written, read)) = shared_row(unit) else { return Ok(None) };
    interview.must_write(&written, unit.alike.twins.len())?;
    let own = unit.alike.twins[0].tree.read(&unit.span);
    let problem =
        format!("the limit on {} takes the last row for a total, and leaves it out", unit.fields[0].0.name);
    let rows = Beside::of_rows(unit.name("total"), own, vec![read]);
    interview.doubt(
        Beside { held: None, ..rows },
        &problem,
        "use a page in which all debts have rows of one kind",
    )?;
    Ok(Some(written))
}

/// Whether there is such a total, and its first cell is of the same kind as that of the `unit`'s row.
pub fn starts_like_row(unit: &Unit) -> bool {
    let Row { tree, start, .. } = unit.alike.twins[0];
    let is_alike = |cell: &str| cell.starts_with(&tree.tag(start + 1).name);
    shared_row(unit).is_some_and(|(written, _)| written.split('<').nth(2).is_some_and(is_alike))
}

/// The [`last_row`] of every customer's table, if a shape writes them all alike.
fn shared_row(unit: &Unit) -> Option<(String, String)> {
    let mut rows = unit.alike.twins.iter().map(last_row);
    let own = rows.next()??;
    rows.all(|row| row.is_some_and(|it| it.0 == own.0)).then_some(own)
}

/// The last row of the table around `row`, as a shape has it and as a person reads it, if it has a label and other cells.
fn last_row(&Row { tree, start, .. }: &Row) -> Option<(String, String)> {
    let table = tree.list(start).filter(|&it| tree.starts(it, "table"))?;
    let last = tree.span(table).rfind(|&it| tree.starts(it, "tr"))?;
    let cells = |row: usize| tree.span(row).filter(|&it| tree.starts(it, "td")).count();
    let span = tree.span(last);
    let is_label = |text: &str| text.contains(char::is_alphabetic) && !has_digit(text);
    let has_label = tree.texts_of(&span).any(|token| is_label(&tree.text(token)));
    let free = |token: usize| {
        let names = ["class", "style"].into_iter().filter(|name| tree.attribute(token, name).is_some());
        names.map(|name| attribute(name, ANY)).collect()
    };
    let written =
        written(tree, last, free, |text| if has_digit(text) { ANY.to_owned() } else { escape(text) });
    (has_label && cells(last) != cells(start)).then(|| (written, tree.read(&span)))
}

fn has_digit(text: &str) -> bool {
    text.contains(|c: char| c.is_ascii_digit())
}

/// An element as a row to skip, given how to write each tag's `attributes` and each `text`.
pub fn written(
    tree: &Tree,
    element: usize,
    attributes: impl Fn(usize) -> String,
    text: impl Fn(&str) -> String,
) -> String {
    let span = tree.span(element);
    let part = |token: usize| {
        let tag = tree.tag(token);
        let text =
            if tree.texts_of(&span).contains(&token) { text(&tree.text(token)) } else { String::new() };
        format!("<{}{}{}>{text}", if tag.is_end { "/" } else { "" }, tag.name, attributes(token))
    };
    span.clone().map(part).collect()
}
