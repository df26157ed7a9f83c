//! The closed skeleton that all samples of a table fit.
//!
//! It accounts for every value without a role. `--free rest` frees only a text that differs in every row and is no figure,
//! since any other could be an amount, a currency or a status.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_shape::json::pointer;
use serde_json::{Value, json};

use crate::{
    Beside, Error, Result,
    interview::{Decision, Interview},
    table_pages::{Pages, VEILED, dotted, text_of},
};

const STATUS_REMEDY: &str = "give it as table.status if it says whether the money has moved, or as table.direction if it \
                             says which way. If it is a currency, hold it";
const FIGURE_REMEDY: &str = "give it its role, such as table.debit for a fee, or table.opening for a balance";

/// Some values, each after the index of its customer.
type Seen<'a> = Vec<(usize, &'a Value)>;

/// Writes the skeleton of some pages.
pub struct Skeleton<'a, 'i> {
    interview: &'a mut Interview<'i>,
    pages: &'a Pages,
    /// What stands for each column that has a role, by its name.
    marks: BTreeMap<String, String>,
    is_partial: bool,
    is_in_row: bool,
    /// Whether it is inside a part that the author has been asked about as a whole.
    is_accounted: bool,
    /// Whether the pages have another list than the rows.
    has_other_list: bool,
}

impl<'a, 'i> Skeleton<'a, 'i> {
    /// Gives the `table` its skeleton.
    pub fn write(
        interview: &'a mut Interview<'i>,
        pages: &'a Pages,
        marks: BTreeMap<String, String>,
        table: &mut Value,
    ) -> Result<()> {
        let is_partial = table.get("partial").is_some();
        let mut own = Self {
            interview,
            pages,
            marks,
            is_partial,
            is_in_row: false,
            is_accounted: false,
            has_other_list: false,
        };
        table[if pages.is_csv { "csv" } else { "json" }] =
            own.value(&Vec::from_iter(pages.trees.iter().map(|it| (it.0, &it.1))), ("", ""), false)?;
        if own.has_other_list && !is_partial {
            table["no_other_payments"] = true.into();
        }
        Ok(())
    }

    /// Has the author accept by its name that the value `name` goes unread. `why` that matters ends a sentence.
    fn doubt(&mut self, seen: &Seen, name: &str, (why, remedy): (&str, &str)) -> Result<()> {
        let texts = Vec::from_iter(seen.iter().map(|it| text_of(it.1).unwrap_or_else(|| it.1.to_string())));
        let rows = Beside::of_rows(name.to_owned(), name.to_owned(), texts);
        self.interview.doubt(rows, &format!("{name} goes unread, though {why}"), remedy)
    }

    /// The skeleton of the values `seen` at one place, which is given by its pointer and its name.
    fn value(&mut self, seen: &Seen, (at, name): (&str, &str), may_lack: bool) -> Result<Value> {
        if let Some(mark) = self.marks.get(name) {
            return Ok(mark.as_str().into());
        }
        let of_sort = |is: fn(&Value) -> bool| Vec::from_iter(seen.iter().copied().filter(|it| is(it.1)));
        let (objects, lists) = (of_sort(Value::is_object), of_sort(Value::is_array));
        let scalars = of_sort(|it| !it.is_object() && !it.is_array());
        if objects.is_empty() && lists.is_empty() {
            return self.scalar(&scalars, name, may_lack);
        }
        let mut options = Vec::new();
        let has_role = self.marks.keys().any(|it| it.starts_with(&format!("{name}.")));
        if self.is_in_row
            && !self.is_accounted
            && !has_role
            && lists.is_empty()
            && (may_lack || !scalars.is_empty())
        {
            self.doubt(seen, name, ("only some rows have it", STATUS_REMEDY))?;
        }
        if !objects.is_empty() {
            options.push(self.object(&objects, (at, name))?);
        }
        if !lists.is_empty() {
            options.push(self.list(&lists, (at, name))?);
        }
        let is_null = scalars.iter().all(|it| it.1.is_null());
        options.extend(scalars.first().map(|_| if is_null { Value::Null } else { "{value}".into() }));
        options.extend(may_lack.then(|| "{absent}".into()));
        Ok(if options.len() == 1 { options.remove(0) } else { json!({"{or}": options}) })
    }

    fn object(&mut self, seen: &Seen, (at, name): (&str, &str)) -> Result<Value> {
        let mut object = json!({});
        for key in BTreeSet::from_iter(seen.iter().flat_map(|it| it.1.as_object()).flat_map(|it| it.keys())) {
            let members = Vec::from_iter(seen.iter().filter_map(|it| Some((it.0, it.1.get(key)?))));
            if self.interview.may_write(key, customers(&members)) {
                let place = (&*pointer(at, key), &*dotted(name, key));
                object[key] = self.value(&members, place, members.len() < seen.len())?;
            }
        }
        Ok(object)
    }

    fn list(&mut self, seen: &Seen, (at, name): (&str, &str)) -> Result<Value> {
        let items = seen.iter().flat_map(|it| it.1.as_array().into_iter().flatten().map(|item| (it.0, item)));
        let items = Vec::from_iter(items);
        if at == self.pages.rows {
            self.is_in_row = true;
            let row = self.value(&items, ("-", self.pages.row_name(name)), false)?;
            self.is_in_row = false;
            return Ok(json!([row]));
        }
        if self.pages.is_csv {
            let cell = |index: usize| {
                let cells = Vec::from_iter(seen.iter().filter_map(|it| Some((it.0, it.1.get(index)?))));
                self.value(&cells, ("-", &dotted(name, &(index + 1).to_string())), false)
            };
            return (0..seen[0].1.as_array().map_or(0, Vec::len)).map(cell).collect();
        }
        if items.is_empty() {
            return Ok(json!([]));
        }
        let was_accounted = std::mem::replace(&mut self.is_accounted, true);
        self.has_other_list |= !self.is_in_row;
        if !was_accounted && self.is_in_row {
            self.doubt(
                &items,
                name,
                ("it is a list in each row, and may have a fee or a status", "use another request"),
            )?;
        } else if !was_accounted && !self.is_partial && items.iter().any(|it| has_figure(it.1)) {
            let why = "it is a second list with figures. The table counts as whole without it, which is true only if it \
                       has no payment that moved money";
            self.doubt(&items, name, (why, "set table.partial=true, or use a request with one list"))?;
        }
        let item = self.value(&items, ("-", name), false)?;
        self.is_accounted = was_accounted;
        Ok(json!([item, "{more}"]))
    }

    /// A literal that all samples share is held, as are the bank's words around the rows of CSV.
    fn scalar(&mut self, seen: &Seen, name: &str, may_lack: bool) -> Result<Value> {
        let first = seen.first().map_or(&Value::Null, |it| it.1);
        let is_shared =
            !may_lack && customers(seen) > 1 && seen.iter().all(|it| it.1 == first) && first != VEILED;
        let is_around = self.pages.is_csv && (name.starts_with("above.") || name.starts_with("below."));
        let is_caption =
            is_around && first.as_str().is_some_and(|it| !it.contains(|c: char| c.is_ascii_digit()));
        let is_answered = self.interview.is_freed(name) || self.interview.is_held(name);
        if is_shared && !is_answered && (first.is_null() || first.is_boolean() || is_caption) {
            return Ok(first.clone());
        }
        let texts = Vec::from_iter(seen.iter().filter_map(|it| text_of(it.1)));
        if self.is_in_row && !self.is_accounted && is_zero(&texts) {
            let cause = "it is zero in every sample, and may be a fee that no total would have";
            if may_lack || seen.iter().any(|it| it.1 != first) {
                return Err(Error(format!(
                    "{name} can't go unread, since {cause}. Add a customer who has another amount there"
                )));
            }
            return self.interview.must_hold(name, cause).map(|()| first.clone());
        }
        let of_customer = BTreeMap::from_iter(seen.iter().rev().map(|it| (it.0, text_of(it.1))));
        if self.is_accounted && !self.interview.is_held(name) {
            self.interview.settle(name);
            return Ok("{value}".into());
        }
        // A page repeats its customer's values on each later one.
        let texts: Vec<_> = match self.is_in_row {
            true => seen.iter().map(|it| text_of(it.1)).collect(),
            false => of_customer.values().cloned().collect(),
        };
        let different = BTreeSet::from_iter(texts.iter().flatten().filter(|it| !it.is_empty()));
        let hold = format!("add --hold '{}'", self.interview.full_name(name));
        let doubt = match () {
            _ if first == VEILED || self.interview.is_held(name) => None,
            _ if is_shared => Some((
                "all samples share it, as they would a currency, a status, a direction or a filter",
                &*hold,
            )),
            _ if different.iter().any(|it| is_figure(it)) => Some(("it has figures", FIGURE_REMEDY)),
            _ if may_lack || different.len() < texts.len() => {
                Some(("it may tell kinds of row apart", STATUS_REMEDY))
            }
            _ => None,
        };
        if let Some(doubt) = doubt {
            return self.doubt(seen, name, doubt).map(|()| "{value}".into());
        }
        let beside = Beside {
            name: name.to_owned(),
            values: of_customer.into_values().collect(),
            other_rows: seen.iter().filter_map(|it| text_of(it.1)).collect(),
            held: text_of(first).filter(|_| is_shared),
        };
        Ok(match self.interview.decide(beside)? {
            Decision::Free => "{value}".into(),
            Decision::Shared => first.clone(),
            Decision::Given(text) if text.contains('|') || text.ends_with('*') => {
                return Err(Error(format!(
                    "a table holds {name} only to one text. If it says whether the money has moved, give it as table.status"
                )));
            }
            Decision::Given(text) if first.is_string() => text.into(),
            Decision::Given(text) => serde_json::from_str(&text).unwrap_or(text.into()),
        })
    }
}

fn customers(seen: &Seen) -> usize {
    BTreeSet::from_iter(seen.iter().map(|it| it.0)).len()
}

/// Whether a text is a number, perhaps with a sign or a currency around it.
fn is_figure(text: &str) -> bool {
    let number = text.trim_matches(|c: char| !c.is_ascii_digit());
    let is_in_number = |c: char| c.is_ascii_digit() || c.is_whitespace() || ",.'’".contains(c);
    !number.is_empty() && number.chars().all(is_in_number) && text.matches(char::is_alphabetic).count() <= 5
}

/// Whether a column's `texts` have a zero and no other number. The rest may be blanks, or words such as "n/a".
pub fn is_zero(texts: &[String]) -> bool {
    texts.iter().any(|it| is_figure(it)) && !texts.iter().any(|it| it.contains(|c| ('1'..='9').contains(&c)))
}

fn has_figure(value: &Value) -> bool {
    match value {
        Value::Array(items) => items.iter().any(has_figure),
        Value::Object(members) => members.values().any(has_figure),
        scalar => text_of(scalar).is_some_and(|it| is_figure(&it)),
    }
}
