//! Where a unit's row must stand: under which heading, in which table, and inside which element.

use std::{collections::BTreeMap, ops::Range};

use blindnotary_shape::markup::{Dialect, HEADINGS, MAX_ANCESTORS, Tag, Token, tokens};
use serde_json::{Value, json};

use super::{
    guards::has_attribute,
    rows::{Row, is_marked, sole_place},
    spoil::Aspect,
    titles::{self, decide},
    tree::Tree,
    unit::Unit,
};
use crate::{
    Beside, Error, Kind, Result,
    interview::{Decision, Interview},
};

/// How many elements around a row, and how many classes of each, are asked about though they tell no rows apart.
const MAX_CLASSES: usize = 2;

/// Adds `heading`, `labels`, `caption`, `columns` and `inside` to the `entries` of the `units`.
///
/// A name's or an id's meaning depends on them only if its row has others like it.
pub fn add(interview: &mut Interview, units: &[Unit], entries: &mut [Value]) -> Result<()> {
    let mut tables = BTreeMap::new();
    let mut captions = BTreeMap::new();
    let mut ancestors = BTreeMap::new();
    let mut attributes = BTreeMap::new();
    let mut labels = Vec::new();
    for (unit, entry) in units.iter().zip(&mut *entries) {
        let own = unit.alike.twins[0];
        let needs_place = unit.needs_place();
        let is_wanted =
            |interview: &Interview, part: &str| needs_place || interview.is_held(&unit.name(part));
        let [wants_heading, wants_caption, wants_columns] =
            ["heading", "caption", "columns"].map(|it| is_wanted(interview, it));
        let note = |interview: &Interview, part: &str, token: usize, aspect: Aspect| {
            unit.note(interview, &unit.name(part), token, aspect);
        };
        let table = own.tree.titles(own.start).map(|it| it.0);
        if wants_heading && has_own_heading(unit, units) {
            let heading = decide(interview, unit, ("heading", true), |row| Some(vec![row.heading()?]))?;
            own.tree
                .heading(own.start)
                .into_iter()
                .for_each(|it| note(interview, "heading", it, Aspect::Words));
            heading.into_iter().for_each(|texts| entry["heading"] = json!(texts.join("|")));
        }
        if let Some(table) = table.filter(|table| wants_columns && !tables.contains_key(table)) {
            let titles = |row: &Row| Some(row.tree.titles(row.start)?.1);
            tables.insert(table, decide(interview, unit, ("columns", true), titles)?);
            own.tree
                .title_row(own.start)
                .into_iter()
                .for_each(|it| note(interview, "columns", it.1, Aspect::Words));
        }
        if let Some((table, _)) =
            own.tree.caption(own.start).filter(|it| wants_caption && !captions.contains_key(&it.0))
        {
            let caption = |row: &Row| Some(vec![row.tree.caption(row.start)?.1]);
            captions.insert(table, decide(interview, unit, ("caption", true), caption)?);
            let element = (table..own.start).find(|&it| own.tree.starts(it, "caption"));
            element.into_iter().for_each(|it| note(interview, "caption", it, Aspect::Words));
        }
        labels.push(titles::labels(interview, (unit, units), entry, &mut ancestors)?);
        if let Some((element, tag)) = needed_ancestor(unit).filter(|_| entry.get("json").is_none()) {
            let has_it = |row: &&Row| {
                row.tree.lineage(row.start).any(|it| row.tree.start_tag(it).as_ref() == Some(&tag))
            };
            interview.must_write(&tag, unit.alike.twins.iter().filter(has_it).count())?;
            if !interview.is_held(&unit.name("inside")) {
                interview
                    .notes
                    .push(format!("Only {tag} tells where {} is, so it is held.", unit.fields[0].0.name));
            }
            ancestors.insert(element, tag);
        }
        if entry.get("json").is_none() {
            ancestors.extend(guarding_ancestor(interview, unit)?);
        }
        // React streams parts of a page inside hidden elements.
        for element in own.tree.lineage(own.start).skip(1).filter(|_| entry.get("json").is_none()) {
            let Some((key, value)) = own.tree.tag(element).attributes.iter().find(|it| it.0 == "hidden")
            else {
                continue;
            };
            let Some(tag) = own.tree.attribute(element, "id").and_then(|_| own.tree.start_tag(element))
            else {
                continue;
            };
            let has_it = |row: &&Row| row.tree.lineage(row.start).any(|it| fits(row.tree, it, &tag));
            interview.must_write(&tag, unit.alike.twins.iter().filter(has_it).count())?;
            interview
                .notes
                .push(format!("{} is read inside {tag}, though that is hidden.", unit.fields[0].0.name));
            ancestors.entry(element).or_insert(tag);
            attributes.insert((element, key), value.written());
        }
        for (level, element, key, held, role) in telling_marks(unit, unit.is_confined(interview)) {
            let part = format!("{}.{key}", numbered("around", level));
            let value = |row: &Row| {
                let marks = marks(row.tree, row.tree.lineage(row.start).nth(level + 1)?, key);
                Some(if held.iter().all(|mark| marks.contains(mark)) {
                    held.join(" ")
                } else {
                    marks.join(" ")
                })
            };
            note(interview, &part, element, Aspect::Text(Some(key.clone())));
            if let Some(value) = decide_whole(interview, unit, (&part, role), value)? {
                attributes.insert((element, key), value);
            }
        }
        for (level, element) in named_ancestors(&own).enumerate() {
            let part = numbered("inside", level);
            let role = match (level, own.tree.dialect) {
                (0, _) => Role::Near,
                (_, Dialect::Html) => Role::Frame,
                (_, Dialect::Xml) => Role::Outer,
            };
            let tag = |row: &Row| row.tree.start_tag(ancestor(unit, row, level)?);
            if is_wanted(interview, &part) {
                ancestors.extend(
                    decide_whole(interview, unit, (&part, role.of(element)), tag)?.map(|tag| (element, tag)),
                );
                note(interview, &part, element, Aspect::Ancestor);
            }
            let Tag { attributes: listed, .. } = own.tree.tag(element);
            for (key, _) in listed.iter().filter(|_| own.tree.dialect == Dialect::Xml) {
                let part = format!("{part}.{key}");
                let value = |row: &Row| {
                    let listed = &row.tree.tag(ancestor(unit, row, level)?).attributes;
                    listed.iter().find(|it| it.0 == *key).map(|it| it.1.written())
                };
                note(interview, &part, element, Aspect::Text(Some(key.clone())));
                if is_wanted(interview, &part)
                    && let Some(value) = decide_whole(interview, unit, (&part, role.of(element)), value)?
                {
                    attributes.insert((element, key), value);
                }
            }
        }
        // Only rows may stand in the container of a list of all, so that is their table or their parent.
        if entry["take"] == "all"
            && table.is_none_or(|table| !matches!(tables.get(&table), Some(Some(_))))
            && let Some(parent) = own.tree.lineage(own.start).nth(1)
        {
            let (tag, customers) = shared_parent(unit);
            interview.must_write(&tag, customers)?;
            ancestors.entry(parent).or_insert(tag);
        }
    }
    for ((element, key), value) in attributes {
        let tree = units[0].alike.twins[0].tree;
        interview.must_write(key, units.iter().map(|unit| unit.alike.twins.len()).min().unwrap_or(0))?;
        let tag = ancestors.entry(element).or_insert_with(|| format!("<{}>", tree.tag(element).name));
        *tag = with_mark(tag, key, &value);
    }
    // A unit that lies in what another names must name it too.
    for ((unit, entry), labels) in units.iter().zip(entries).zip(labels) {
        let own = unit.alike.twins[0];
        if !labels.is_empty() {
            let placed = |(element, label): &(usize, String)| {
                within(&inside(own.tree, (own.tree, *element), &ancestors), label)
            };
            entry["labels"] = labels.iter().map(placed).collect();
        }
        let inside = inside(own.tree, (own.tree, own.start), &ancestors);
        if inside.len() > MAX_ANCESTORS {
            return Err(Error(format!(
                "a template can hold {MAX_ANCESTORS} elements around {}, so free some of these: {}",
                unit.fields[0].0.name,
                String::from_iter(inside.into_iter().cloned())
            )));
        }
        if !inside.is_empty() {
            entry["inside"] = json!(inside);
        }
        if let Some(Some(texts)) = own.tree.caption(own.start).and_then(|it| captions.get(&it.0)) {
            entry["caption"] = json!(texts.join("|"));
        }
        if let Some(Some(titles)) = own.tree.titles(own.start).and_then(|it| tables.get(&it.0)) {
            entry["columns"] = json!(titles);
        }
        if entry["take"] == "all" {
            super::exceptions::add(interview, (unit, units), entry, &ancestors)?;
        }
    }
    Ok(())
}

/// A `label` as a shape has it, if it stands `inside` these named ancestors.
pub fn within(inside: &[&String], label: &str) -> String {
    inside.last().map_or("", |tag| tag).to_owned() + label
}

/// A start `tag` that also has this attribute, or these classes.
fn with_mark(tag: &str, key: &str, value: &str) -> String {
    let Some(Token { tag, .. }) = tokens(tag.as_bytes(), Dialect::Xml).and_then(|mut it| it.pop()) else {
        return tag.to_owned();
    };
    let mut marks = Vec::from_iter(tag.attributes.iter().map(|(key, value)| (key.as_str(), value.written())));
    let earlier =
        String::from_iter(marks.extract_if(.., |it| it.0 == key).filter(|_| key == "class").map(|it| it.1));
    let others = earlier.split_whitespace().filter(|class| value.split_whitespace().all(|it| it != *class));
    marks.push((key, Vec::from_iter(others.chain([value])).join(" ")));
    format!(
        "<{}{}>",
        tag.name,
        String::from_iter(marks.iter().map(|(key, value)| super::attribute(key, value)))
    )
}

/// The start tags that a row must name, given those of the named `ancestors` in the author's `own` page. A reader
/// takes any element that fits a named one's tag for that one.
pub fn inside<'a>(
    own: &Tree,
    (tree, row): (&Tree, usize),
    ancestors: &'a BTreeMap<usize, String>,
) -> Vec<&'a String> {
    let mut inside = Vec::new();
    for element in Vec::from_iter(tree.lineage(row).skip(1)).into_iter().rev() {
        let is_twin = |&(&named, tag): &(&usize, &String)| {
            own.lineage(named).skip(1).filter_map(|it| ancestors.get(&it)).eq(inside.iter().rev().copied())
                && fits(tree, element, tag)
        };
        let tag = ancestors
            .get(&element)
            .filter(|_| std::ptr::eq(own, tree))
            .or_else(|| ancestors.iter().find(is_twin).map(|it| it.1));
        inside.extend(tag);
    }
    inside
}

/// How deep, in an element that a unit's `entry` names as an ancestor, others of that element's name nest.
pub fn nesting(tree: &Tree, entry: &Value) -> usize {
    let places = entry["except"].as_array().into_iter().flatten().chain([entry]);
    let tags = places.filter_map(|place| place["inside"].as_array()).flatten().filter_map(Value::as_str);
    let named = tags.flat_map(|tag| {
        let has_name = move |&it: &usize| tag.trim_start_matches('<').starts_with(&tree.tag(it).name);
        (0..tree.tokens.len()).filter(has_name).filter(move |&it| fits(tree, it, tag))
    });
    let depths = named.flat_map(|outer| {
        let is_namesake = move |&it: &usize| it > outer && tree.starts(it, &tree.tag(outer).name);
        tree.span(outer).filter(is_namesake).map(move |it| tree.lineage(it).filter(is_namesake).count())
    });
    depths.max().unwrap_or(0)
}

/// Whether an element has the name, classes and attributes of a start `tag`.
pub fn fits(tree: &Tree, element: usize, tag: &str) -> bool {
    tokens(tag.as_bytes(), tree.dialect).into_iter().flatten().all(|token| {
        let has_all = token.tag.attributes.iter().all(|(key, value)| {
            let has = |mark: &str| marks(tree, element, key).iter().any(|it| it == mark);
            if key == "class" { value.written().split_whitespace().all(has) } else { has(&value.written()) }
        });
        has_all && tree.starts(element, &token.tag.name)
    })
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

/// The element that is held around a name or an id whose row has no id, and its start tag. Elsewhere a memo
/// could spell the row's label, or a payer have the same class or element of XML, though no sample shows that.
fn guarding_ancestor(interview: &mut Interview, unit: &Unit) -> Result<Option<(usize, String)>> {
    let Row { tree, start, .. } = unit.alike.twins[0];
    let is_personal = unit.fields.iter().all(|(it, _)| matches!(it.kind, Kind::Name | Kind::Id));
    if !is_personal || has_attribute(unit, "id") || needed_ancestor(unit).is_some() {
        return Ok(None);
    }
    let tag_of = |tree: &Tree, element: usize| {
        let name = &tree.tag(element).name;
        let count = |tokens: Range<usize>| tokens.filter(|&it| tree.starts(it, name)).count();
        let is_nested =
            count(tree.span(element)) > 1 || tree.lineage(element).skip(1).any(|it| tree.starts(it, name));
        let is_landmark =
            || !["div", "table", "tbody"].contains(&&**name) && count(0..tree.tokens.len()) == 1;
        let tag = tree.start_tag(element).or_else(|| is_landmark().then(|| format!("<{name}>")));
        tag.filter(|_| !(["html", "body"].contains(&&**name) || tree.dialect == Dialect::Xml && is_nested))
    };
    let is_shared = |(_, tag): &(usize, String)| {
        let has_it =
            |row: &Row| row.tree.lineage(row.start).any(|it| tag_of(row.tree, it).as_ref() == Some(tag));
        unit.alike.twins.iter().all(has_it)
    };
    let mut around = tree.lineage(start).skip(1).filter_map(|it| Some((it, tag_of(tree, it)?)));
    let Some((element, tag)) = around.find(is_shared) else { return Ok(None) };
    if has_attribute(unit, "class") {
        let problem = format!("{} may come from another part of the page", unit.fields[0].0.name);
        let is_held = unit.alike.twins.len() > 1 && interview.guards(&unit.name("around"), true, &problem)?;
        return Ok((is_held && interview.may_write(&tag, unit.alike.twins.len())).then_some((element, tag)));
    }
    let name = unit.name("anywhere");
    match interview.setting(&name) {
        Some("true") => return Ok(None),
        Some(_) => return Err(Error(format!("{name} can only be `true`"))),
        None => interview.must_write(&tag, unit.alike.twins.len())?,
    }
    let field = &unit.fields[0].0.name;
    interview.notes.push(format!("{field} is read only inside {tag}, unless you add --set {name}=true."));
    Ok(Some((element, tag)))
}

/// An element's classes, or the value of its other attribute `key`.
fn marks(tree: &Tree, element: usize, key: &str) -> Vec<String> {
    match key {
        "class" => tree.classes(element),
        _ => tree.tag(element).attributes.iter().filter(|it| it.0 == key).map(|it| it.1.written()).collect(),
    }
}

/// The classes and attributes around an amount's row in HTML that every customer has. Those are near that some like row
/// lacks, and so are the nearest classes, since no sample may have a loan. Each comes after its element's level, that
/// element, and the attribute's name.
fn telling_marks<'t>(
    unit: &Unit<'t, '_>,
    is_confined: bool,
) -> Vec<(usize, usize, &'t String, Vec<String>, Role)> {
    let Row { tree, start, .. } = unit.alike.twins[0];
    let mut telling: Vec<(_, _, _, _, Role)> = Vec::new();
    let around = tree.lineage(start).skip(1).filter(|_| unit.has_amount() && tree.dialect == Dialect::Html);
    for (level, element) in around.enumerate() {
        for (key, _) in tree.tag(element).attributes.iter().filter(|it| it.0 != "id") {
            let all_have = |rows: &[Row], mark: &String| {
                let of = |row: &Row| Some(marks(row.tree, row.tree.lineage(row.start).nth(level + 1)?, key));
                rows.iter().all(|row| of(row).is_some_and(|marks| marks.contains(mark)))
            };
            let mut shared = marks(tree, element, key);
            shared.retain(|mark| all_have(&unit.alike.twins, mark));
            let is_near = key == "class"
                && telling.iter().filter(|it| it.4 == Role::Near).count() < MAX_CLASSES
                && tree.attribute(element, "id").is_none()
                && !["html", "body"].contains(&&*tree.tag(element).name);
            let last = shared[shared.len().saturating_sub(MAX_CLASSES)..].to_vec();
            let mark = shared.into_iter().find(|mark| !all_have(&unit.alike.peers, mark));
            let role = if mark.is_some() || is_near { Role::Near } else { Role::Far };
            let others =
                last.into_iter().filter(|it| mark.as_ref().is_none_or(|mark| is_confined && mark != it));
            let held = Vec::from_iter(others.chain(mark.clone()));
            telling.extend((!held.is_empty()).then_some((level, element, key, held, role)));
        }
    }
    telling
}

/// The start tag of the row's parent, and how many customers have it. It keeps a mark only if all do.
fn shared_parent(unit: &Unit) -> (String, usize) {
    let [marked, bare] = [true, false].map(|is_marked| {
        let tags = Vec::from_iter(unit.alike.twins.iter().filter_map(|row| {
            let parent = row.tree.lineage(row.start).nth(1)?;
            if is_marked {
                row.tree.start_tag(parent)
            } else {
                Some(format!("<{}>", row.tree.tag(parent).name))
            }
        }));
        let first = tags.first().cloned().unwrap_or_default();
        let customers = tags.iter().filter(|&tag| *tag == first).count();
        (first, customers)
    });
    if marked.1 == unit.alike.twins.len() { marked } else { bare }
}

/// The elements around a row that have names of their own, the nearest first.
fn named_ancestors(row: &Row) -> impl Iterator<Item = usize> {
    let is_named = |it: &usize| row.tree.dialect == Dialect::Xml || row.tree.attribute(*it, "id").is_some();
    row.tree.lineage(row.start).skip(1).filter(is_named)
}

/// The named element at this level around a row. Another customer's twin may have the same one at another level.
fn ancestor(unit: &Unit, row: &Row, level: usize) -> Option<usize> {
    let at_level = named_ancestors(row).nth(level);
    if unit.alike.twins.iter().all(|twin| (twin.customer, twin.start) != (row.customer, row.start)) {
        return at_level;
    }
    let own = &unit.alike.twins[0];
    let tag = own.tree.start_tag(named_ancestors(own).nth(level)?);
    at_level.into_iter().chain(named_ancestors(row)).find(|&it| row.tree.start_tag(it) == tag).or(at_level)
}

/// What an answer calls the `part` at this level around a row: `inside`, `inside2` and so on outwards.
pub fn numbered(part: &str, level: usize) -> String {
    if level == 0 { part.to_owned() } else { format!("{part}{}", level + 1) }
}

/// What becomes of an ancestor that the author doesn't name.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// It is asked about, and held by default.
    Near,
    /// It is held by default, and asked about only if that can't be or if rows differ in it.
    Outer,
    /// It is only asked about, since it is around most of a page.
    Frame,
    /// Only the last step asks about it, as about XML's root.
    Far,
}

impl Role {
    fn of(self, element: usize) -> Self {
        match (self, element) {
            (Self::Outer, 0) => Self::Far,
            _ => self,
        }
    }
}

/// An ancestor's tag or attribute, unless the author frees it. It can have no hole, so customers must share all of it.
fn decide_whole(
    interview: &mut Interview,
    unit: &Unit,
    (part, role): (&str, Role),
    of: impl Fn(&Row) -> Option<String>,
) -> Result<Option<String>> {
    let values = Vec::from_iter(unit.alike.twins.iter().map(&of));
    let held = values[0].clone().filter(|_| values.iter().all(|it| *it == values[0]));
    let other_rows = Vec::from_iter(unit.alike.all.iter().filter_map(&of));
    let name = unit.name(part);
    // A name with a digit may count something, or change with each of the bank's releases.
    let is_steady = held.as_ref().is_some_and(|it| !it.contains(|c: char| c.is_ascii_digit()));
    if is_steady && unit.is_confined(interview) && matches!(role, Role::Near | Role::Outer) {
        interview.hold_by_default(&name, None);
    }
    let is_asked = matches!(role, Role::Near | Role::Frame)
        || held.is_some() && other_rows.iter().any(|it| Some(it) != held.as_ref());
    Ok(
        match interview
            .decide_place(Beside { name: name.clone(), values, other_rows, held: held.clone() }, is_asked)?
        {
            Decision::Given(text) if text.contains('|') && Some(&text) != held.as_ref() => {
                return Err(Error(format!(
                    "{name} is part of an element around the row, and so takes no alternatives. Hold it to one text, or hold a \
                 label or a cell instead"
                )));
            }
            Decision::Free => None,
            Decision::Shared => held,
            Decision::Given(text) => Some(text),
        },
    )
}
