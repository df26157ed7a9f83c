//! Naming the places of the rows that a list of all leaves out. The last step puts those rows to the author.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::markup::Dialect;
use serde_json::{Value, json};

use super::{
    attribute,
    labels::Label,
    place::{fits, inside, within},
    rows::{Part, Row},
    total::written,
    unit::{Unit, escape},
};
use crate::{Result, interview::Interview, wording::section_name};

/// By a page's text that it has, a value of the shape and the customers who share that.
type Written = BTreeMap<String, (Value, BTreeSet<usize>)>;

/// Adds `except` to a unit's `entry`, given the start tags of all units' named `ancestors`.
pub fn add(
    interview: &mut Interview,
    (unit, units): (&Unit, &[Unit]),
    entry: &mut Value,
    ancestors: &BTreeMap<usize, String>,
) -> Result<()> {
    let spot = &unit.fields[0].1;
    let has_amount = |row: &&Row| {
        let token = row.start + spot.token - unit.span.start;
        let text = match &spot.part {
            Part::Text(Some(name), _) => row.tree.attribute(token, name).unwrap_or_default(),
            _ => row.tree.text(token),
        };
        text.contains(|c: char| c.is_ascii_digit())
    };
    let mut places = Written::new();
    let caption = |row: &Row| row.tree.caption(row.start).map(|it| it.1);
    let limits = units
        .iter()
        .filter(|it| interview.is_capped(&it.fields[0].0.name) && interview.is_held(&it.name("caption")));
    // Rows are expected under those captions anyway, and a page may name only a few tables.
    let taken = Vec::from_iter(limits.filter_map(|it| caption(&it.alike.twins[0])));
    for row in unit.alike.all.iter().filter(has_amount) {
        let twin = unit.alike.twins.iter().find(|twin| twin.customer == row.customer);
        let by_text = twin.and_then(|twin| by_text(row, twin, entry));
        if by_text.as_ref().is_some_and(|(_, place)| place.get("caption").is_some())
            && caption(row).is_some_and(|it| taken.contains(&it))
        {
            continue;
        }
        if let Some((text, place)) = by_text
            .or_else(|| by_label(unit, row, entry, ancestors))
            .or_else(|| by_ancestor(row, &unit.alike.twins[0], entry, ancestors))
        {
            places.entry(text).or_insert((place, BTreeSet::new())).1.insert(row.customer);
        }
    }
    for (key, values) in [("except", places), ("skip", subheadings(unit, entry))] {
        for (text, (value, customers)) in values {
            interview.must_write(&text, customers.len())?;
            let earlier = entry.get(key).and_then(Value::as_array).into_iter().flatten().cloned();
            entry[key] = earlier.chain([value]).collect();
        }
    }
    Ok(())
}

/// The unit's labels that `entry` holds.
fn held_labels<'u>(unit: &'u Unit, entry: &Value) -> impl Iterator<Item = &'u Label> {
    let held = || entry["labels"].as_array().into_iter().flatten().filter_map(Value::as_str);
    unit.labels.iter().filter(move |label| held().any(|it| it.contains(&label.kind)))
}

/// The siblings of the unit's rows that have a label, as rows to skip.
fn subheadings(unit: &Unit, entry: &Value) -> Written {
    let mut rows = Written::new();
    for label in held_labels(unit, entry) {
        for &Row { customer, tree, start } in &unit.alike.twins {
            let is_sibling = |&it: &usize| tree.list(it) == tree.list(start);
            for sibling in label.alike(customer).iter().filter_map(|&it| tree.lineage(it).find(is_sibling)) {
                let marks = |token: usize| {
                    let names = ["class", "style", "colspan", "scope"].into_iter();
                    names.filter_map(|name| Some(attribute(name, &tree.attribute(token, name)?))).collect()
                };
                let row = written(tree, sibling, marks, |text| section_name(&escape(text)));
                rows.entry(row.clone()).or_insert((row.into(), BTreeSet::new())).1.insert(customer);
            }
        }
    }
    rows
}

/// The label of `row` and that place, if `entry` holds others of its kind.
fn by_label(
    unit: &Unit,
    row: &Row,
    entry: &Value,
    ancestors: &BTreeMap<usize, String>,
) -> Option<(String, Value)> {
    let own = &unit.alike.twins[0];
    held_labels(unit, entry).find_map(|label| {
        let text = |row: &Row| label.text(own.tree, row).map(|text| section_name(&escape(&text)));
        let written = label.written(own.tree, &text(row).filter(|_| text(row) != text(own))?);
        let inside = inside(own.tree, (row.tree, label.before(row)?), ancestors);
        let mut place = json!({"labels": [within(&inside, &written)]});
        if !inside.is_empty() {
            place["inside"] = json!(inside);
        }
        (!entry["labels"].as_array()?.contains(&place["labels"][0])).then_some((written, place))
    })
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
        let names = |texts: &[String]| Vec::from_iter(texts.iter().map(|text| section_name(&escape(text))));
        // If only numbers tell this section from the debts', another number may be debts too.
        let texts = match names(&texts) == names(&of(twin).unwrap_or_default()) {
            true => Vec::from_iter(texts.iter().map(|text| escape(text))),
            false => names(&texts),
        };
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
        let attributes = tree.tag(element).attributes.iter().filter(|_| tree.dialect == Dialect::Xml);
        let by_attribute =
            attributes.map(|(key, value)| format!("<{name}{}>", attribute(key, &value.written())));
        let tag = tree
            .start_tag(element)
            .into_iter()
            .chain(by_class)
            .chain(by_attribute)
            .find(|tag| !is_in(own, tag))?;
        let mut tags = inside(own.tree, (tree, element), ancestors);
        tags.push(&tag);
        Some((tag.clone(), json!({"inside": tags})))
    })
}
