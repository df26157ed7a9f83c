//! The texts that say what a row is: its heading, caption, columns and labels.

use std::collections::BTreeMap;

use blindnotary_shape::markup::HEADINGS;
use serde_json::Value;

use super::{
    labels::{Label, is_legend},
    place::{fits, numbered},
    rows::{Part, Row},
    sections::has_figure,
    spoil::Aspect,
    unit::{Unit, escape},
};
use crate::{
    Beside, Kind, Result,
    interview::{Decision, Interview},
    wording::{ANY, holds_letter, loosened, pieces, shared, shared_title},
};

/// The texts of one `part` of a unit's place, unless it is free. `of` gives a row's.
pub fn decide(
    interview: &mut Interview,
    unit: &Unit,
    (part, is_asked): (&str, bool),
    of: impl Fn(&Row) -> Option<Vec<String>>,
) -> Result<Option<Vec<String>>> {
    let found = Vec::from_iter(unit.alike.twins.iter().map(|row| of(row).unwrap_or_default()));
    let customers =
        |index: usize| found.iter().map(|texts| texts.get(index).cloned().unwrap_or_default()).collect();
    let [held, usual] = [shared, shared_title]
        .map(|share| Vec::from_iter((0..found[0].len()).map(|index| share(customers(index), escape))));
    let name = unit.name(part);
    if unit.is_confined(interview) && holds_letter(&usual.concat()) {
        interview.hold_by_default(&name, Some(usual.join("|")).filter(|_| usual != held));
    }
    if interview.is_held(&name) {
        interview.notes.push(format!(
            "In your own page, {} is {:?}.",
            interview.full_name(&name),
            found[0].join("|")
        ));
    }
    let beside = Beside {
        name,
        values: found.iter().map(|texts| Some(texts.join("|"))).collect(),
        other_rows: unit.alike.all.iter().filter_map(&of).map(|texts| texts.join("|")).collect(),
        held: held.iter().any(|text| text != ANY).then(|| held.join("|")),
    };
    Ok(match interview.decide_place(beside, is_asked)? {
        Decision::Free => None,
        Decision::Shared => Some(held),
        Decision::Given(text) => Some(text.split('|').map(str::to_owned).collect()),
    })
}

/// The labels that a unit holds, each after its element. It adds their sections to the named `ancestors`.
pub fn labels(
    interview: &mut Interview,
    (unit, units): (&Unit, &[Unit]),
    entry: &Value,
    ancestors: &mut BTreeMap<usize, String>,
) -> Result<Vec<(usize, String)>> {
    let tree = unit.alike.twins[0].tree;
    let mut written = Vec::new();
    let mut hold = |label: &Label, texts: Vec<String>| {
        written.extend(texts.iter().map(|text| (label.element, label.written(tree, text))));
        if let Some((element, tag)) = section(unit, label) {
            ancestors.entry(element).or_insert(tag);
        }
    };
    for (index, label) in unit.labels.iter().enumerate() {
        let word = |label: &Label| match (label.is_title, is_legend(tree, label.element)) {
            (true, _) => "subheadings",
            (_, true) => "legend",
            _ => "label",
        };
        let part =
            numbered(word(label), unit.labels[..index].iter().filter(|it| word(it) == word(label)).count());
        if !unit.needs_place() && !interview.is_held(&unit.name(&part)) {
            continue;
        }
        let is_asked = is_legend(tree, label.element) || !label.is_title && tells_rows_apart(unit, label);
        unit.note(interview, &unit.name(&part), label.element, Aspect::Words);
        let defaults = interview.defaults.len();
        let texts = decide(interview, unit, (&part, is_asked), |row| Some(vec![label.text(tree, row)?]))?;
        texts.into_iter().for_each(|texts| hold(label, texts));
        if is_doubtful_heading(unit, label) {
            interview.defaults.truncate(defaults);
        }
    }
    for other in units.iter().filter(|_| unit.has_amount() && entry["take"] != "all") {
        if let Some((label, words)) = word_before(interview, unit, other) {
            other.is_label.set(true);
            hold(&label, words);
        }
    }
    Ok(written)
}

/// Whether a label is an outer heading that may be a greeting, a date or another box's. The last step asks about it.
fn is_doubtful_heading(unit: &Unit, label: &Label) -> bool {
    let own @ Row { tree, .. } = &unit.alike.twins[0];
    let text = |row: &Row| label.text(tree, row).map(|text| loosened(&text)).unwrap_or_default();
    HEADINGS.contains(&&*tree.tag(label.element).name)
        && (tree.lineage(label.element).nth(1) != label.section
            || unit.alike.twins.iter().any(|twin| text(twin) != text(own))
            || pieces(&text(own)).any(|word| jiff::fmt::strtime::parse("%B", word).is_ok()))
}

/// Whether the customers share a label, and some like row of theirs has another.
fn tells_rows_apart(unit: &Unit, label: &Label) -> bool {
    let own = &unit.alike.twins[0];
    let text = |row: &Row| label.text(own.tree, row).map(|text| loosened(&text));
    let differs =
        |row: &Row| text(row) != text(own) && has_figure(row.tree, &(row.start..row.start + unit.span.len()));
    unit.has_amount() && !unit.alike.twins.iter().any(differs) && unit.alike.all.iter().any(differs)
}

/// The element with whose end a label stops holding, and a start tag of it that all customers have.
fn section(unit: &Unit, label: &Label) -> Option<(usize, String)> {
    let tree = unit.alike.twins[0].tree;
    let element = label.section.filter(|&it| it > 0 && !matches!(&*tree.tag(it).name, "html" | "body"))?;
    let name = &tree.tag(element).name;
    let by_class =
        tree.classes(element).into_iter().map(|it| format!("<{name}{}>", super::attribute("class", &it)));
    // A reader would take an outer element for a bare one.
    let is_outermost = !tree.lineage(element).skip(1).any(|it| tree.starts(it, name));
    let is_shared = |tag: &String| {
        let has_it = |row: &Row| row.tree.lineage(row.start).any(|it| fits(row.tree, it, tag));
        unit.alike.twins.len() > 1 && unit.alike.twins.iter().all(has_it)
    };
    let bare = is_outermost.then(|| format!("<{name}>"));
    let mut tags = bare.clone().filter(|_| name != "div").into_iter().chain(by_class).chain(bare);
    Some((element, tags.find(is_shared)?))
}

/// The `other` unit as a label of an amount's `unit`, with the texts that it takes, if it is just a word before that.
fn word_before(interview: &Interview, unit: &Unit, other: &Unit) -> Option<(Label, Vec<String>)> {
    let tree = unit.alike.twins[0].tree;
    let [(word, spot)] = &other.fields[..] else { return None };
    let is_whole = matches!(spot.part, Part::Text(None, _)) && tree.read(&tree.span(spot.token)) == word.text;
    let field = &interview.fields[&word.name];
    let words = field["take"].as_array()?.iter().filter_map(Value::as_str);
    let text = |word: &str| word.strip_suffix('*').map_or_else(|| escape(word), |start| escape(start) + ANY);
    let texts = Vec::from_iter(words.map(text));
    // Of several words, the one that is shown could still be another row's.
    let is_certain = field["show"] != true || texts == [escape(&word.text)];
    let is_before = word.kind == Kind::Word && other.span.end <= unit.span.start;
    if !is_whole || !is_certain || !is_before || interview.is_freed(&other.name("apart")) {
        return None;
    }
    let label = Label::new(
        std::slice::from_ref(tree),
        spot.token,
        unit.span.start,
        std::slice::from_ref(&unit.span),
    )?;
    Some((label, texts))
}
