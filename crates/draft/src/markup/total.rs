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
    let rows = Vec::from_iter(unit.alike.twins.iter().map(last_row));
    let Some((written, read)) = rows[0].clone() else { return Ok(None) };
    if !rows.iter().all(|row| row.as_ref().is_some_and(|it| it.0 == written)) {
        return Ok(None);
    }
    interview.must_write(&written, rows.len())?;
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
