//! Naming the places of the rows that a list of all leaves out. The last step puts those rows to the author.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::markup::Dialect;
use serde_json::{Value, json};

use super::{
    attribute,
    place::{fits, inside},
    rows::Row,
    unit::{Unit, escape},
};
use crate::{Result, interview::Interview};

/// The `except` of a unit's `entry`, given the start tags of all units' named `ancestors`.
pub fn of(
    interview: &mut Interview,
    unit: &Unit,
    entry: &Value,
    ancestors: &BTreeMap<usize, String>,
) -> Result<Vec<Value>> {
    let offset = unit.fields[0].1.token - unit.span.start;
    let has_amount = |row: &&Row| row.tree.text(row.start + offset).contains(|c: char| c.is_ascii_digit());
    let mut places: BTreeMap<String, (Value, BTreeSet<usize>)> = BTreeMap::new();
    for row in unit.alike.all.iter().filter(has_amount) {
        let twin = unit.alike.twins.iter().find(|twin| twin.customer == row.customer);
        let by_text = twin.and_then(|twin| by_text(row, twin, entry));
        if let Some((text, place)) =
            by_text.or_else(|| by_ancestor(row, &unit.alike.twins[0], entry, ancestors))
        {
            places.entry(text).or_insert((place, BTreeSet::new())).1.insert(row.customer);
        }
    }
    let written = places
        .into_iter()
        .map(|(text, (place, customers))| interview.must_write(&text, customers.len()).map(|()| place));
    written.collect()
}

/// The heading, caption or titles of `row` and that place, if `entry` holds those and `twin` has others.
fn by_text(row: &Row, twin: &Row, entry: &Value) -> Option<(String, Value)> {
    ["heading", "caption", "columns"].into_iter().filter(|key| entry.get(key).is_some()).find_map(|key| {
        let of = |row: &Row| match key {
            "heading" => Some(vec![row.heading()?]),
            "caption" => Some(vec![row.tree.caption(row.start)?.1]),
            _ => Some(row.tree.titles(row.start)?.1),
        };
        let texts = of(row).filter(|_| of(row) != of(twin))?;
        let texts = Vec::from_iter(texts.iter().map(|text| escape(text)));
        Some((texts.join("|"), if key == "columns" { json!({key: texts}) } else { json!({key: texts[0]}) }))
    })
}

/// The start tag of an element around `row` that isn't around `own`, and that place, if `row` is outside `entry`'s.
fn by_ancestor(
    row: &Row,
    own: &Row,
    entry: &Value,
    ancestors: &BTreeMap<usize, String>,
) -> Option<(String, Value)> {
    let is_in = |row: &Row, tag: &str| row.tree.lineage(row.start).skip(1).any(|it| fits(row.tree, it, tag));
    entry["inside"].as_array()?.iter().filter_map(Value::as_str).find(|tag| !is_in(row, tag))?;
    let tree = row.tree;
    tree.lineage(row.start).skip(1).find_map(|element| {
        let name = &tree.tag(element).name;
        let classes = tree.classes(element).into_iter().filter(|_| tree.dialect == Dialect::Html);
        let by_class = classes.map(|class| format!("<{name}{}>", attribute("class", &class)));
        let tag = tree.start_tag(element).into_iter().chain(by_class).find(|tag| !is_in(own, tag))?;
        let mut tags = inside(own.tree, (tree, element), ancestors);
        tags.push(&tag);
        Some((tag.clone(), json!({"inside": tags})))
    })
}
