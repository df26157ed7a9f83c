//! Where a unit's row must stand: under which heading, in which table, and inside which element.

use std::collections::BTreeMap;

use blindnotary_shape::markup::{Dialect, HEADINGS};
use serde_json::{Value, json};

use super::{
    rows::{Row, is_marked, sole_place},
    unit::{Unit, escape},
};
use crate::{
    Beside, Result,
    interview::{Decision, Interview},
    wording::{ANY, Texts},
};

/// Adds `heading`, `columns` and `inside` to the `entries` of the `units`.
///
/// Only an amount's meaning depends on them, or that of a row which has others like it.
pub fn add(interview: &mut Interview, units: &[Unit], entries: &mut [Value]) -> Result<()> {
    let mut tables = BTreeMap::new();
    let mut ancestors = BTreeMap::new();
    for (unit, entry) in units.iter().zip(&mut *entries) {
        let own = unit.alike.twins[0];
        let is_wanted = |interview: &Interview, part: &str| {
            entry.get("json").is_none() && unit.has_amount() || interview.is_held(&unit.name(part))
        };
        let [wants_heading, wants_columns, wants_ancestor] =
            ["heading", "columns", "inside"].map(|it| is_wanted(interview, it));
        let table = own.tree.titles(own.start).map(|it| it.0);
        if wants_heading && has_own_heading(unit, units) {
            let heading = decide(interview, unit, "heading", |row| Some(vec![row.heading()?]), escape)?;
            heading.into_iter().for_each(|texts| entry["heading"] = json!(texts.join("|")));
        }
        if let Some(table) = table.filter(|table| wants_columns && !tables.contains_key(table)) {
            let titles = |row: &Row| Some(row.tree.titles(row.start)?.1);
            tables.insert(table, decide(interview, unit, "columns", titles, escape)?);
        }
        if let Some((element, tag)) = needed_ancestor(unit).filter(|_| entry.get("json").is_none()) {
            let has_it = |row: &&Row| {
                row.tree.lineage(row.start).any(|it| row.tree.start_tag(it).as_ref() == Some(&tag))
            };
            interview.must_write(&tag, unit.alike.twins.iter().filter(has_it).count())?;
            if !wants_ancestor {
                interview
                    .notes
                    .push(format!("Only {tag} tells where {} is, so it is held.", unit.fields[0].0.name));
            }
            ancestors.insert(element, tag);
        }
        // A named `div` is costly, and a table's titles say more.
        let is_cheap = |element: &usize| own.tree.tag(*element).name != "div" || own.heading().is_none();
        if let Some(element) = ancestor(&own).filter(|it| wants_ancestor && table.is_none() && is_cheap(it)) {
            let tag = decide(
                interview,
                unit,
                "inside",
                |row| Some(vec![row.tree.start_tag(ancestor(row)?)?]),
                str::to_owned,
            )?;
            ancestors.extend(tag.map(|tag| (element, tag.concat())));
        }
    }
    // A unit that lies in what another names must name it too.
    for (unit, entry) in units.iter().zip(entries) {
        let own = unit.alike.twins[0];
        let mut inside =
            Vec::from_iter(own.tree.lineage(own.start).skip(1).filter_map(|it| ancestors.get(&it)));
        inside.reverse();
        if !inside.is_empty() {
            entry["inside"] = json!(inside);
        }
        if let Some(Some(titles)) = own.tree.titles(own.start).and_then(|it| tables.get(&it.0)) {
            entry["columns"] = json!(titles);
        }
    }
    Ok(())
}

/// Whether a heading stands before the unit's row. None counts that is in or around some row.
fn has_own_heading(unit: &Unit, units: &[Unit]) -> bool {
    let tree = unit.alike.twins[0].tree;
    let Some(heading) = tree.heading(unit.span.start).map(|it| tree.span(it)) else { return false };
    units.iter().all(|other| other.span.end <= heading.start || heading.end <= other.span.start)
        && !unit.span.clone().any(|token| HEADINGS.contains(&&*tree.tag(token).name))
}

/// The element that finds a row which has no mark of its own, and its start tag.
fn needed_ancestor(unit: &Unit) -> Option<(usize, String)> {
    let tree = unit.alike.twins[0].tree;
    let element = sole_place(tree, &unit.span).filter(|_| !is_marked(tree, &unit.span, unit.fields[0].0))?;
    Some((element, tree.start_tag(element)?))
}

/// The nearest element around a row that has a name of its own.
fn ancestor(row: &Row) -> Option<usize> {
    let is_named = |it: &usize| row.tree.dialect == Dialect::Xml || row.tree.attribute(*it, "id").is_some();
    row.tree.lineage(row.start).skip(1).find(is_named)
}

/// The texts of one `part` of a unit's place, unless the author frees it. `of` gives a row's.
fn decide(
    interview: &mut Interview,
    unit: &Unit,
    part: &str,
    of: impl Fn(&Row) -> Option<Vec<String>>,
    escape: fn(&str) -> String,
) -> Result<Option<Vec<String>>> {
    let found = Vec::from_iter(unit.alike.twins.iter().map(|row| of(row).unwrap_or_default()));
    let shared = |index: usize| {
        let customers = found.iter().map(|texts| texts.get(index).cloned().unwrap_or_default()).collect();
        Texts { name: String::new(), customers, other_rows: Vec::new(), fields: Vec::new(), escape }.shared()
    };
    let held = Vec::from_iter((0..found[0].len()).map(shared));
    let beside = Beside {
        name: unit.name(part),
        values: found.iter().map(|texts| Some(texts.join("|"))).collect(),
        other_rows: unit.alike.all.iter().filter_map(&of).map(|texts| texts.join("|")).collect(),
        held: held.iter().any(|text| text != ANY).then(|| held.join("|")),
    };
    Ok(match interview.decide(beside)? {
        Decision::Free => None,
        Decision::Shared => Some(held),
        Decision::Given(text) => Some(text.split('|').map(str::to_owned).collect()),
    })
}
