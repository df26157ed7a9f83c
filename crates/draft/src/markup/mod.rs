//! Drafting the units of HTML and XML.

mod around;
mod exceptions;
mod guards;
mod labels;
mod lead;
mod meant;
mod minus;
mod others;
mod place;
mod rows;
mod sections;
mod spoil;
mod titles;
mod total;
mod tree;
mod unit;

use std::ops::Range;

use blindnotary_shape::markup::Dialect;
use serde_json::{Value, json};

use self::{
    meant::{Drafted, Units},
    rows::{Part, Row, Spot},
    tree::Tree,
    unit::{Unit, escape},
};
use crate::{
    Error, Kind, Pointer, Result,
    draft::Body,
    interview::{Interview, shortened},
    json::{self, meant::Skeleton},
    lists::take_of,
    pointer::locate,
};

pub fn draft<'p>(
    interview: &mut Interview,
    pointers: &[&'p Pointer],
    pages: &[&[u8]],
    dialect: Dialect,
) -> Result<Option<Body<'p>>> {
    let trees = (1..).zip(pages).map(|(customer, page)| {
        Tree::parse(page, dialect).map_err(|cause| Error(format!("in customer {customer}'s page, {cause}")))
    });
    let trees = trees.collect::<Result<Vec<_>>>()?;
    let Some(located) = locate(interview, pointers, |it| rows::search(&trees[0], it))? else {
        return Ok(None);
    };
    let mut fields = Vec::from_iter(located.into_iter().map(|(pointer, it)| (pointer, it.at)));
    fields.sort_by_key(|(pointer, spot)| (pointer.kind != Kind::Amount, spot.token));
    let Some(spans) = spans(interview, &trees[0], &fields)? else { return Ok(None) };
    let unit = |span: &Range<usize>| {
        let fields = Vec::from_iter(fields.iter().filter(|(_, spot)| span.contains(&spot.token)).cloned());
        Unit::new(&trees, span, fields, &spans)
    };
    let units = Vec::from_iter(spans.iter().map(unit));
    let entries = units.iter().map(|unit| entry(interview, unit)).collect::<Result<Vec<_>>>()?;
    let (mut entries, skeletons): (Vec<_>, Vec<_>) = entries.into_iter().unzip();
    place::add(interview, &units, &mut entries)?;
    for (unit, entry) in units.iter().zip(&mut entries).filter(|it| it.1.get("json").is_none()) {
        guards::add_depth(interview, unit, entry, pages)?;
        guards::add_once(interview, (&trees, &units), unit, entry)?;
        guards::lift_defaults(unit, entry);
    }
    // A proof may have no room for them all. A depth has a reader of its own, and so takes none from the others.
    let amounts =
        Vec::from_iter(units.iter().filter(|it| it.has_amount()).map(|it| interview.full_name(&it.name(""))));
    interview.defaults.sort_by_key(|(name, _)| {
        (
            !name.ends_with(".depth"),
            name.ends_with(".subheadings"),
            !amounts.iter().any(|it| name.starts_with(it)),
        )
    });
    let written = units.into_iter().zip(&entries).zip(skeletons);
    let units =
        Vec::from_iter(written.map(|((unit, entry), skeleton)| drafted(unit, entry, skeleton, &trees)));

    let mut keys = json!({"markup": entries});
    let has_end = |tree: &Tree| tree.tokens.iter().any(|it| it.tag.is_end && it.tag.name == "html");
    if dialect == Dialect::Html && !trees.iter().all(has_end) {
        keys["last_tag"] = Value::Null;
    }
    if dialect == Dialect::Xml
        && let Some(root) = trees[0].root().filter(|_| units.iter().all(|unit| unit.span.start > 0))
        && trees.iter().all(|tree| tree.root() == Some(root))
        && interview.may_write(root, trees.len())
    {
        keys["last_tag"] = format!("</{root}>").into();
    }
    let placed = fields.iter().map(|it| it.0).collect();
    Ok(Some(Body { keys, placed, meant: Box::new(Units { trees, units }) }))
}

/// Gives each unit of a `request` the nesting that its samples need, and some to `spare`.
pub fn limit_nesting(request: &mut Value, nestings: &[usize], spare: usize) {
    let units = request.get_mut("markup").and_then(Value::as_array_mut).into_iter().flatten();
    for (unit, nesting) in units.zip(nestings) {
        let limit = |place: &mut Value| {
            if place.get("inside").is_some() {
                place["nesting"] = (nesting + spare).into();
            }
        };
        limit(unit);
        unit.get_mut("except").and_then(Value::as_array_mut).into_iter().flatten().for_each(limit);
    }
}

/// An attribute, with the space before it.
fn attribute(name: &str, value: &str) -> String {
    let quote = if value.contains('\'') { '"' } else { '\'' };
    format!(" {name}={quote}{value}{quote}")
}

/// What the last step needs to know of a `unit`, which is written as `entry`.
fn drafted(unit: Unit, entry: &Value, skeleton: Option<Skeleton>, trees: &[Tree]) -> Drafted {
    let mut alike = vec![Vec::new(); trees.len()];
    for row in unit.alike.twins.iter().chain(&unit.alike.all) {
        if alike[row.customer].first() != Some(&row.start) {
            alike[row.customer].push(row.start);
        }
    }
    Drafted {
        span: unit.span,
        fields: unit.fields.into_iter().map(|(pointer, spot)| (pointer.clone(), spot)).collect(),
        take: take_of(entry),
        skips_total: entry.get("skip").is_some(),
        alike,
        held: unit.held.into_inner(),
        named: unit.named.into_inner(),
        is_label: unit.is_label.get(),
        is_sole: entry.get("once").is_some(),
        other_amounts: Vec::new(),
        nesting: trees.iter().map(|tree| place::nesting(tree, entry)).max().unwrap_or(0),
        skeleton,
    }
}

/// The rows that together have all `fields`, unless the author must still choose one.
fn spans(
    interview: &mut Interview,
    tree: &Tree,
    fields: &[(&Pointer, Spot)],
) -> Result<Option<Vec<Range<usize>>>> {
    let mut spans: Vec<Range<usize>> = Vec::new();
    for (pointer, spot) in fields {
        let span = match spot.part {
            _ if spans.iter().any(|span| span.contains(&spot.token)) => continue,
            Part::Json(_) => Some(tree.span(spot.token)),
            Part::Text(..) => rows::around(interview, tree, pointer, spot)?,
        };
        let Some(span) = span else { return Ok(None) };
        let overlapping = spans.extract_if(.., |other| other.start < span.end && span.start < other.end);
        let joined = overlapping.fold(span.clone(), |all, it| all.start.min(it.start)..all.end.max(it.end));
        spans.push(joined);
    }
    spans.sort_by_key(|span| span.start);
    Ok(Some(spans))
}

/// A unit as the template has it, but for its place. A script comes with what was decided about its JSON.
fn entry(interview: &mut Interview, unit: &Unit) -> Result<(Value, Option<Skeleton>)> {
    if matches!(unit.fields[0].1.part, Part::Json(_)) {
        return script(interview, unit).map(|(entry, skeleton)| (entry, Some(skeleton)));
    }
    let row = unit.row(interview)?;
    let fields = Vec::from_iter(unit.fields.iter().map(|it| it.0.name.as_str()));
    let mut entry = interview.taking(&fields, &interview.old.list_of(fields[0]).clone())?;
    entry["row"] = row.into();
    if unit.lists_attributes(interview)? {
        entry["attributes"] = "listed".into();
    }
    let typed = interview.rows_to_skip(&unit.fields[0].0.name, &entry);
    let mut skipped = Vec::from_iter(typed.into_iter().map(str::to_owned));
    if entry["take"] == "all" {
        skipped.extend(total::skipped(interview, unit)?);
    }
    if !skipped.is_empty() {
        entry["skip"] = json!(skipped);
    } else if unit.has_amount() {
        interview.notes.extend(unit.alike.twins.iter().find_map(|twin| unlike(unit, twin)));
    }
    Ok((entry, None))
}

/// A note about a row of the same list as `twin` that has other tags.
fn unlike(unit: &Unit, twin: &Row) -> Option<String> {
    let tree = twin.tree;
    let parent = tree.lineage(twin.start).nth(1)?;
    let class = |start: usize| tree.attribute(start, "class");
    let is_unlike = |&start: &usize| {
        let tag = tree.tag(start);
        !tag.is_end
            && tag.name == tree.tag(twin.start).name
            && (tag.name == "tr" || class(start).is_some() && class(start) == class(twin.start))
            && tree.lineage(start).nth(1) == Some(parent)
            && unit
                .alike
                .all
                .binary_search_by_key(&(twin.customer, start), |it| (it.customer, it.start))
                .is_err()
    };
    let text = shortened(&tree.read(&tree.span(tree.span(parent).find(is_unlike)?)));
    Some(format!(
        "A row with other tags, unless they are in a free cell, can't count for {}, such as: {text}",
        unit.fields[0].0.name
    ))
}

fn script(interview: &mut Interview, unit: &Unit) -> Result<(Value, Skeleton)> {
    let scripts = unit.alike.all.iter().filter_map(|row| {
        let (_, script) = row.tree.scripts.iter().find(|it| it.0 == row.start)?;
        let id = row.tree.attribute(row.start, "id").map(|id| format!(" id='{}'", escape(&id)));
        let text = format!("<script{}>{}{{json}}{{any}}</script>", id.unwrap_or_default(), script.before);
        Some((row, text, script))
    });
    let mut scripts = Vec::from_iter(scripts);
    scripts.retain(|(row, ..)| row.customer > 0 || row.start == unit.span.start);
    let own = scripts
        .first()
        .ok_or_else(|| Error("a script with a field can't lie in another field's row".to_owned()))?;
    let row = own.1.clone();
    let start = own.0.tree.tokens[own.0.start].span.start;
    let span = start + own.2.span.start..start + own.2.span.end;
    scripts.retain(|(_, text, _)| *text == row);
    scripts.dedup_by_key(|(row, ..)| row.customer);
    interview.must_write(&row, scripts.len())?;
    let marks = unit.fields.iter().filter_map(|(pointer, spot)| match &spot.part {
        Part::Json(path) => Some((*pointer, &path[..])),
        Part::Text(..) => None,
    });
    let roots = Vec::from_iter(scripts.iter().map(|it| &it.2.root));
    let (mut entry, skeleton) = json::skeleton(interview, (&roots, span), &Vec::from_iter(marks))?;
    entry["row"] = row.into();
    Ok((entry, skeleton))
}
