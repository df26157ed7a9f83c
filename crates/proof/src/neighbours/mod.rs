//! Putting the neighbours that a template doesn't mention before its author.

pub(crate) mod headers;
mod usual;

use std::collections::BTreeSet;

use blindnotary_page::neighbours::{HeaderPlace, Survey, Unrecorded, member_place};
use blindnotary_template::UNDECIDED;
use serde::Serialize;
use serde_json::{Value, json};

/// The most items of a list that may be about the response as a whole, as its links are.
const MAX_ITEMS: usize = 6;
/// The most bytes of a container whose members are put before an author one by one.
const MAX_OPENED: usize = 600;

/// A neighbour that a template doesn't mention yet.
#[derive(Serialize)]
pub struct Proposal {
    /// Its key under `neighbours`.
    pub place: String,
    /// Some of its values in the page, as JSON.
    pub values: Vec<String>,
    /// Whether a filter tests it, so that the author should list every value that it may have.
    pub tested: bool,
    /// A decision that refuses the page if the value changes, or else [`UNDECIDED`]. It holds nothing personal.
    pub decision: Value,
}

/// What to put before the author of a template of version 2, whose fields take these `columns` by their indices.
pub(crate) fn proposals(surveys: &[Survey], columns: &[i64]) -> Vec<Proposal> {
    let mut proposals: Vec<Proposal> = Vec::new();
    for (survey, neighbour) in
        surveys.iter().flat_map(|survey| survey.unrecorded.iter().map(move |it| (survey, it)))
    {
        let is_opened = neighbour.is_beside_list && neighbour.values.iter().all(|it| it.len() <= MAX_OPENED);
        let (leaves, named) = if is_opened { leaves(neighbour, columns) } else { Default::default() };
        let mut spelled = Vec::from_iter(leaves.into_iter().map(|(place, value)| (place, value.to_string())));
        if spelled.is_empty() {
            let values = neighbour
                .values
                .iter()
                .map(String::as_str)
                .chain(neighbour.is_foreseen.then_some("(not in this page)"));
            spelled.extend(values.map(|value| (neighbour.place.clone(), value.to_owned())));
        }
        for (place, value) in spelled {
            let decision = safe_decision((&place, &value), neighbour, survey);
            let decision = decision.filter(|_| !named.contains(&place)).unwrap_or(UNDECIDED.into());
            match proposals.iter_mut().find(|other| other.place == place) {
                Some(other) if other.values.contains(&value) => {}
                Some(other) => {
                    other.values.push(value);
                    other.decision = UNDECIDED.into();
                }
                None => proposals.push(Proposal {
                    place,
                    values: vec![value],
                    tested: neighbour.is_tested,
                    decision,
                }),
            }
        }
    }
    // What is a scalar in one item and a container in another gets one decision.
    let prefixes = Vec::from_iter(proposals.iter().map(|it| format!("{}/", it.place)));
    let is_inner = |it: &Proposal| prefixes.iter().any(|prefix| it.place.starts_with(prefix));
    let (inner, mut outer): (Vec<_>, Vec<_>) = proposals.into_iter().partition(is_inner);
    for proposal in &mut outer {
        if inner.iter().any(|it| it.place.starts_with(&format!("{}/", proposal.place))) {
            proposal.decision = UNDECIDED.into();
        }
    }
    outer
}

/// Holds a lowered flag, an empty value or a list's length to what it is, so that no author waves `has_more` through
/// with the rest.
fn safe_decision((place, spelled): (&str, &str), neighbour: &Unrecorded, survey: &Survey) -> Option<Value> {
    let value: Value = serde_json::from_str(spelled).ok().filter(|_| !neighbour.is_tested)?;
    let is_empty = [json!(null), json!(""), json!([]), json!({})].contains(&value);
    let is_header = HeaderPlace::of(&neighbour.place).is_some();
    if neighbour.place == headers::RELATIONS {
        return Some(value);
    } else if neighbour.place.ends_with("/~others") {
        return None;
    }
    let is_lowered = value == false || (is_header && spelled.eq_ignore_ascii_case("\"false\""));
    let is_success = value == true && place.rsplit('/').next().is_some_and(names_success);
    if is_lowered || ((is_empty || is_success) && neighbour.is_beside_list) {
        return Some(json!([value]));
    }
    // A page's number or an offset is often 0 or 1 as well, and a header's number may be a time or a quota.
    let shared = |list: &str| list.split('/').zip(place.split('/')).take_while(|(a, b)| a == b).count();
    let lists = survey.whole_lists.iter().filter(|_| !is_header);
    let nearest = lists.clone().map(|(list, _)| shared(list)).max()?;
    let counts = |(list, len): &&(String, usize)| {
        shared(list) == nearest && *len > 1 && spelled.trim_matches('"') == len.to_string()
    };
    // Where it may be the length of either of two lists, the author is asked.
    let counted = BTreeSet::from_iter(lists.filter(counts).map(|(list, _)| list));
    let list = counted
        .first()
        .filter(|list| counted.len() == 1 && neighbour.is_beside_list && !list.contains('*'))?;
    Some(json!({ "count": list }))
}

/// Whether `true` under this key usually says that the answer is in order. Under any other it may be `has_more`, so
/// the author is asked.
fn names_success(key: &str) -> bool {
    let key = key.to_ascii_lowercase().replace('_', "");
    ["success", "ok", "complete", "last", "lastpage", "authenticated"].contains(&key.trim_start_matches("is"))
}

/// The scalars and empty containers in a neighbour, with their places. A long list counts as one. A short one may
/// name the `columns`, and a `*` holds no order, so the names at those indices also have places of their own.
/// Those places are listed again, since only the author can say whether the list names columns.
fn leaves(neighbour: &Unrecorded, columns: &[i64]) -> (Vec<(String, Value)>, Vec<String>) {
    let parsed = neighbour.values.iter().filter_map(|value| serde_json::from_str(value).ok());
    let mut waiting = Vec::from_iter(parsed.map(|value: Value| (neighbour.place.clone(), value)));
    let (mut leaves, mut named) = (Vec::new(), Vec::new());
    while let Some((place, value)) = waiting.pop() {
        match value {
            Value::Object(members) if !members.is_empty() => {
                waiting.extend(members.into_iter().map(|(key, value)| (member_place(&place, &key), value)));
            }
            Value::Array(items) if (1..=MAX_ITEMS).contains(&items.len()) => {
                let is_column =
                    |at: i64| columns.contains(&at) || columns.contains(&(at - items.len() as i64));
                for index in (0..items.len()).filter(|&index| is_column(index as i64)) {
                    let mut others = Vec::from_iter(&items);
                    let names = names(format!("{place}/{index}"), others.remove(index), &others);
                    named.extend(names.iter().map(|(place, _)| place.clone()));
                    waiting.extend(names);
                }
                waiting.extend(items.into_iter().map(|item| (format!("{place}/*"), item)));
            }
            leaf => leaves.push((place, leaf)),
        }
    }
    leaves.reverse();
    (leaves, named)
}

/// The texts of the `item` at `place` that tell it from the `others` of its list, with their places.
fn names(place: String, item: &Value, others: &[&Value]) -> Vec<(String, Value)> {
    match item {
        Value::Object(members) => Vec::from_iter(members.iter().flat_map(|(key, member)| {
            names(member_place(&place, key), member, &Vec::from_iter(others.iter().map(|it| &it[key])))
        })),
        Value::String(text) if !text.is_empty() && !others.is_empty() && !others.contains(&item) => {
            vec![(place, item.clone())]
        }
        _ => Vec::new(),
    }
}
