//! Drafting the units of HTML and XML.

mod place;
mod rows;
mod tree;
mod unit;

use std::ops::Range;

use blindnotary_shape::markup::{Dialect, Spelled, tokens};
use serde_json::{Value, json};

use self::{
    rows::{Alike, Part, Row, Spot, customers},
    tree::Tree,
    unit::{Unit, escape},
};
use crate::{
    Error, Kind, Pointer, Result,
    draft::Body,
    interview::{Interview, shortened},
    json,
    pointer::locate,
    wording::{ANY, is_word, pieces},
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
    let unit = |span: Range<usize>| Unit {
        fields: fields.iter().filter(|(_, spot)| span.contains(&spot.token)).cloned().collect(),
        alike: Alike::new(&trees, &span),
        span,
    };
    let units = Vec::from_iter(spans.into_iter().map(unit));
    let mut entries = units.iter().map(|unit| entry(interview, unit)).collect::<Result<Vec<_>>>()?;
    place::add(interview, &units, &mut entries)?;
    if interview.questions.is_empty() {
        units.iter().zip(&entries).try_for_each(|(unit, entry)| check_told_apart(unit, entry))?;
    }

    let mut keys = json!({"markup": entries});
    let has_end = |tree: &Tree| tree.tokens.iter().any(|it| it.tag.is_end && it.tag.name == "html");
    if dialect == Dialect::Html && !trees.iter().all(has_end) {
        keys["last_tag"] = Value::Null;
    }
    Ok(Some(Body { keys, placed: fields.iter().map(|it| it.0).collect() }))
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

/// A unit as the template has it, but for its place.
fn entry(interview: &mut Interview, unit: &Unit) -> Result<Value> {
    if matches!(unit.fields[0].1.part, Part::Json(_)) {
        return script(interview, unit);
    }
    let mut entry = interview.taking(&Vec::from_iter(unit.fields.iter().map(|it| it.0.name.as_str())))?;
    entry["row"] = unit.row(interview)?.into();
    if unit.has_amount() {
        interview.notes.extend(unit.alike.twins.iter().find_map(|twin| unlike(unit, twin)));
    }
    Ok(entry)
}

/// Fails if nothing is held that tells a row without an amount from another, which a borrower could pick instead.
fn check_told_apart(unit: &Unit, entry: &Value) -> Result<()> {
    let own = &unit.alike.twins[0];
    let written =
        tokens(entry["row"].as_str().unwrap_or_default().as_bytes(), own.tree.dialect).unwrap_or_default();
    let has_word = |text: &Spelled| text.written().split(['{', '}']).step_by(2).flat_map(pieces).any(is_word);
    let has_place =
        ["heading", "inside", "caption", "columns", "json"].iter().any(|key| entry.get(key).is_some());
    if unit.has_amount() || has_place {
        return Ok(());
    }
    // Each written tag, with its offset in the page's row. That may have more tags, in its free cells.
    let mut next = 0;
    let written = Vec::from_iter(written.iter().filter_map(|token| {
        let offset = (next..unit.span.len()).find(|offset| {
            let tag = own.tree.tag(own.start + offset);
            (&tag.name, tag.is_end) == (&token.tag.name, token.tag.is_end)
        })?;
        next = offset + 1;
        Some((offset, token))
    }));
    let has_attributes = |row: &Row| {
        written.iter().all(|(offset, token)| {
            token.tag.attributes.iter().all(|(name, held)| match held.written() {
                held if name == "class" => has_classes(&held, &row.classes(*offset)),
                held => {
                    held == ANY
                        || row.tree.attribute(row.start + offset, name)
                            == own.tree.attribute(own.start + offset, name)
                }
            })
        })
    };
    // A text that only some customers have there may be one that a customer writes, and so may spell any label.
    let may_spell = |row: &Row, offset: usize| {
        let text = |it: &Row| it.tree.text(it.start + offset);
        customers(unit.alike.all.iter().filter(|it| text(it) == text(row))) < unit.alike.twins.len()
    };
    let read = |row: &Row| row.tree.read(&(row.start..row.start + unit.span.len()));
    let is_rival = |row: &&Row| {
        unit.alike.twins.iter().any(|twin| twin.customer == row.customer && read(row) != read(twin))
            && has_attributes(row)
            && written.iter().all(|(offset, token)| !has_word(&token.text) || may_spell(row, *offset))
    };
    let Some(rival) = unit.alike.all.iter().find(is_rival) else { return Ok(()) };
    let name = &unit.fields[0].0.name;
    Err(Error(format!(
        "with these answers, {name} could be taken from {:?}. Hold a label beside it, or add --hold {name}.heading, \
         --hold {name}.inside or --set {name}.row=2",
        shortened(&read(rival))
    )))
}

/// Whether a tag with these `classes` fits what a row has `written` for them.
fn has_classes(written: &str, classes: &[String]) -> bool {
    let words = || written.split_whitespace();
    words().all(|word| word == ANY || word.ends_with('?') || classes.iter().any(|class| class == word))
        && classes.iter().all(|class| words().any(|word| word == ANY || word.trim_end_matches('?') == class))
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

fn script(interview: &mut Interview, unit: &Unit) -> Result<Value> {
    let scripts = unit.alike.all.iter().filter_map(|row| {
        let (_, script) = row.tree.scripts.iter().find(|it| it.0 == row.start)?;
        let id = row.tree.attribute(row.start, "id").map(|id| format!(" id='{}'", escape(&id)));
        let text = format!("<script{}>{}{{json}}{{any}}</script>", id.unwrap_or_default(), script.before);
        Some((row, text, &script.root))
    });
    let mut scripts = Vec::from_iter(scripts);
    scripts.retain(|(row, ..)| row.customer > 0 || row.start == unit.span.start);
    let own = scripts
        .first()
        .ok_or_else(|| Error("a script with a field can't lie in another field's row".to_owned()))?;
    let row = own.1.clone();
    scripts.retain(|(_, text, _)| *text == row);
    scripts.dedup_by_key(|(row, ..)| row.customer);
    interview.must_write(&row, scripts.len())?;
    let marks = unit.fields.iter().filter_map(|(pointer, spot)| match &spot.part {
        Part::Json(path) => Some((*pointer, &path[..])),
        Part::Text(..) => None,
    });
    let mut entry =
        json::skeleton(interview, &Vec::from_iter(scripts.iter().map(|it| it.2)), &Vec::from_iter(marks))?;
    entry["row"] = row.into();
    Ok(entry)
}
