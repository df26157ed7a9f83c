//! Putting the neighbours that a template doesn't mention before its author.

pub(crate) mod headers;
mod usual;

use blindnotary_page::neighbours::{HeaderPlace, Survey, Unrecorded, member_place};
use blindnotary_template::{UNDECIDED, is_inside};
use serde::Serialize;
use serde_json::{Value, json};

/// The most items of a list that may be about the response as a whole, as its links are.
const MAX_ITEMS: usize = 6;
/// The most bytes of a container beside a whole list whose members are put before an author one by one.
const MAX_OPENED: usize = 600;

/// A neighbour that a template doesn't mention yet.
#[derive(Clone, Serialize)]
pub struct Proposal {
    /// Its key under `neighbours`.
    pub place: String,
    /// Some of its values in the page, as JSON.
    pub values: Vec<String>,
    /// What the author should know before deciding.
    pub advice: Option<String>,
    /// A decision that allows only what the page has there, or else [`UNDECIDED`]. It holds no text of the page.
    pub decision: Value,
    /// Whether it may say at which index a field's value stands.
    #[serde(skip)]
    is_reference: bool,
}

/// What to put before the author of a template of version 2, whose selectors take items by these `indices`.
pub(crate) fn proposals(surveys: &[Survey], indices: &[i64]) -> Vec<Proposal> {
    let neighbours = surveys.iter().flat_map(|survey| survey.unrecorded.iter().map(move |it| (survey, it)));
    merged(neighbours.flat_map(|(survey, neighbour)| {
        let opening = Opening::of(neighbour, indices);
        opening.leaves().into_iter().map(move |(place, value)| opening.propose(place, value, survey))
    }))
}

/// One proposal for each place among `all`.
pub(crate) fn merged(all: impl IntoIterator<Item = Proposal>) -> Vec<Proposal> {
    let mut merged: Vec<Proposal> = Vec::new();
    for new in all {
        let Some(old) = merged.iter_mut().find(|old| old.place == new.place) else {
            merged.push(new);
            continue;
        };
        let more = Vec::from_iter(new.values.into_iter().filter(|value| !old.values.contains(value)));
        old.values.extend(more);
        if new.is_reference {
            (old.decision, old.advice, old.is_reference) = (new.decision, new.advice, true);
        } else if !old.is_reference && old.decision != new.decision {
            (old.decision, old.advice) = (UNDECIDED.into(), new.advice);
        } else {
            old.advice = old.advice.take().or(new.advice);
        }
    }
    // What is a scalar in one item and a container in another gets one decision.
    let places = Vec::from_iter(merged.iter().map(|it| it.place.clone()));
    merged.retain(|it| !places.iter().any(|outer| is_inside(&it.place, outer)));
    for outer in merged.iter_mut().filter(|it| places.iter().any(|inner| is_inside(inner, &it.place))) {
        (outer.decision, outer.advice) = (UNDECIDED.into(), None);
    }
    merged
}

/// How a neighbour is taken apart, so that no single `"any"` frees what needs a question of its own.
#[derive(Clone, Copy)]
struct Opening<'a> {
    neighbour: &'a Unrecorded,
    indices: &'a [i64],
    /// Whether it stands beside a whole list, and is short enough to ask about each flag in it.
    asks_all: bool,
    /// Whether it is an item of an array from which a selector takes another.
    is_item: bool,
}

impl<'a> Opening<'a> {
    fn of(neighbour: &'a Unrecorded, indices: &'a [i64]) -> Self {
        let last_step = neighbour.place.rsplit('/').next().unwrap_or_default();
        // These places stand for other rows, or for no value at all.
        let is_own = ["~others", "~empty", "~keys"].contains(&last_step);
        Self {
            neighbour,
            indices: if is_own { &[] } else { indices },
            asks_all: neighbour.is_beside_list && neighbour.values.iter().all(|it| it.len() <= MAX_OPENED),
            is_item: last_step.parse::<usize>().is_ok(),
        }
    }

    /// The places to ask about, each with a value as JSON spells it.
    fn leaves(self) -> Vec<(String, String)> {
        let Unrecorded { place, values, is_foreseen, .. } = self.neighbour;
        let mut leaves = Vec::new();
        for spelled in values {
            match serde_json::from_str(spelled) {
                Ok(value @ (Value::Array(_) | Value::Object(_)))
                    if self.asks_all || self.has_position(&value) =>
                {
                    self.open(place, &value, false, &mut leaves)
                }
                _ => leaves.push((place.clone(), spelled.clone())),
            }
        }
        leaves.extend(is_foreseen.then(|| (place.clone(), "(not in this page)".to_owned())));
        leaves
    }

    /// Any array may name a table's columns, and a `*` holds no order. So the item at a selector's index gets places
    /// of its own, inside which everything `is_exact`.
    fn open(self, place: &str, value: &Value, is_exact: bool, leaves: &mut Vec<(String, String)>) {
        let is_opened = is_exact || self.has_position(value);
        match value {
            Value::Object(members) if !members.is_empty() && (is_opened || self.asks_all) => {
                members
                    .iter()
                    .for_each(|(key, it)| self.open(&member_place(place, key), it, is_exact, leaves));
            }
            Value::Array(items)
                if !items.is_empty() && (is_opened || (self.asks_all && items.len() <= MAX_ITEMS)) =>
            {
                for at in (0..items.len()).filter(|&at| is_exact || self.is_position(items, at)) {
                    self.open(&format!("{place}/{at}"), &items[at], true, leaves);
                }
                for item in items.iter().filter(|_| !is_exact) {
                    self.open(&format!("{place}/*"), item, false, leaves);
                }
            }
            leaf => leaves.push((place.to_owned(), leaf.to_string())),
        }
    }

    /// Whether anything in `value` stands at a selector's index, or is that index.
    fn has_position(self, value: &Value) -> bool {
        match value {
            Value::Object(members) => members.values().any(|it| self.has_position(it)),
            Value::Array(items) => {
                (0..items.len()).any(|at| self.is_position(items, at) || self.has_position(&items[at]))
            }
            scalar => self.is_reference(scalar),
        }
    }

    fn is_position(self, items: &[Value], at: usize) -> bool {
        let spellings = [at as i64, at as i64 - items.len() as i64];
        (items.len() > 1 && spellings.iter().any(|it| self.indices.contains(it)))
            || self.is_reference(&items[at])
    }

    /// Some pages keep all their values in one array, and name each by its index, as in `[{"balance": 1}, 8200]`.
    fn is_reference(self, value: &Value) -> bool {
        self.is_item && value.as_i64().is_some_and(|number| number >= 0 && self.indices.contains(&number))
    }

    fn propose(self, place: String, spelled: String, survey: &Survey) -> Proposal {
        let value = serde_json::from_str::<Value>(&spelled).ok().filter(|_| !self.neighbour.is_tested);
        let is_reference =
            place != self.neighbour.place && value.as_ref().is_some_and(|it| self.is_reference(it));
        // Another customer's list may be too short to have anything at an index.
        let held =
            value.filter(|value| is_reference || (self.is_lowered(value) && !self.is_at_index(&place)));
        let advice = match held {
            _ if is_reference => Some(
                "This may say where the field's value is. If it does, another number makes that something else, so \
                 keep it. If not, write \"any\""
                    .to_owned(),
            ),
            Some(_) => None,
            None => self.advice(&place, &spelled, survey),
        };
        let decision = held.map_or(UNDECIDED.into(), |value| json!([value]));
        Proposal { place, values: vec![spelled], advice, decision, is_reference }
    }

    /// Whether `value` is a lowered flag, or nothing beside a whole list. It is held to that, so that no author waves
    /// `has_more` through with the rest.
    fn is_lowered(self, value: &Value) -> bool {
        let place = &self.neighbour.place;
        let is_empty = [json!(null), json!(""), json!([]), json!({})].contains(value);
        let is_false = HeaderPlace::of(place).is_some()
            && value.as_str().is_some_and(|it| it.eq_ignore_ascii_case("false"));
        !place.ends_with("/~others")
            && (*value == false || is_false || (is_empty && self.neighbour.is_beside_list))
    }

    /// Whether `place` names one item of an array inside the neighbour.
    fn is_at_index(self, place: &str) -> bool {
        let inner = place.strip_prefix(&self.neighbour.place).unwrap_or_default();
        inner.split('/').any(|step| step.parse::<usize>().is_ok())
    }

    fn advice(self, place: &str, spelled: &str, survey: &Survey) -> Option<String> {
        let is_its_length = |(list, len): &&(String, usize)| {
            list.starts_with('/') && !list.contains('*') && spelled.trim_matches('"') == len.to_string()
        };
        let lists = survey.whole_lists.iter().filter(is_its_length);
        let counts = Vec::from_iter(lists.map(|(list, _)| json!({ "count": list }).to_string()));
        Some(match () {
            _ if place.ends_with("/~others") => {
                "These are the rows that no field means. Write \"any\" if each is a thing of its own, such as another \
                 account. If one may hold a unit or a flag, test it with a field, and write [null]. If one names the \
                 columns, also list the name of yours at its own place, as in /rows/0/1"
                    .to_owned()
            }
            _ if place.ends_with("/~empty") => "Write \"any\" if a real page may have nothing there".to_owned(),
            _ if place == headers::RELATIONS => "List these if none leads to more of the list".to_owned(),
            _ if self.neighbour.is_tested => "A filter tests it, so list every value that it may have".to_owned(),
            _ if self.is_at_index(place) => {
                "A field takes an item by its index. If this names that column, list this value. If not, delete this \
                 place"
                    .to_owned()
            }
            _ if !counts.is_empty() => format!(
                "If it is the number of rows, write {}. If it is a period or a page's size, list this value",
                counts.join(" or ")
            ),
            _ if spelled == "true" && self.neighbour.is_beside_list => {
                "If it says that the answer is whole or in order, write [true]".to_owned()
            }
            _ => return None,
        })
    }
}
