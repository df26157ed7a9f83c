//! Which rows a list must take for its fields' bounds to mean what they say.

use serde_json::{Value, json};

use crate::{Error, Pointer, Result, interview::Interview};

/// The rows that a total may take: two jobs' weekly pay for a quarter.
const MOST_ROWS: usize = 32;
/// The rows that a list may have around a list of all.
const MOST_OUTER_ROWS: usize = 8;

/// A list's `take`. One of which a single row is picked counts as `one`.
pub fn take_of(list: &Value) -> String {
    let take = list["take"].as_str().filter(|&take| take == "all" || list["most"] != 1);
    take.unwrap_or("one").to_owned()
}

impl<'a> Interview<'a> {
    /// What a list says about taking rows, if they have these `fields`. It keeps what its `earlier` draft said.
    pub fn taking(&mut self, fields: &[&str], earlier: &Value) -> Result<Value> {
        let of_type = |kind: &str| {
            fields
                .iter()
                .copied()
                .find(|&name| self.fields[name]["type"] == kind && !self.repeated.contains(name))
        };
        let (id, date) = (of_type("id"), of_type("date"));
        let most = MOST_ROWS.min(self.rows_for_total());
        // `one` would need a row with the same amount on every page.
        let mut list = match self.has_pages && of_type("amount").is_some() {
            true => json!({"take": "some", "most": 1}),
            false => json!({"take": "one"}),
        };
        if let Some(id) = fields.iter().find(|&&name| self.series.contains_key(name)) {
            list = json!({"take": "some", "most": self.series[*id], "distinct": id});
            // Only a list of all can end a series early.
            if self.setting(&format!("{id}.end")).is_some() {
                (list["take"], list["end"]) = ("all".into(), self.end(format!("{id}.end"), id, "the list"));
            }
        }
        if let Some(sum) = fields.iter().find(|name| self.is_summed(name)) {
            let distinct = id.or(date).ok_or_else(|| {
                Error(format!("no row may count twice in {sum}, so point at an id or a date in the same row"))
            })?;
            list = json!({"take": "some", "most": most, "distinct": distinct});
        }
        if let Some(capped) = fields.iter().find(|name| self.is_capped(name)) {
            list["take"] = "all".into();
            list["most"] = most.into();
            list["end"] = self.end(format!("{capped}.end"), capped, "the list");
            if let Some(id) = id.filter(|_| self.bound(capped, "sum_at_least").is_some()) {
                list["distinct"] = id.into();
            }
            if fields.iter().any(|field| self.needs_row(field)) {
                list["least"] = 1.into();
            }
            fields.iter().for_each(|field| self.ask_for_skipped(field, capped));
        }
        if earlier["take"] == "all" || earlier["take"] == "some" && list["take"] != "all" {
            for key in ["take", "least", "most", "distinct", "end"] {
                if let Some(value) = earlier.get(key).filter(|_| key != "end" || list.get(key).is_none()) {
                    list[key] = value.clone();
                }
            }
        }
        if list["take"] != "one" {
            fields.iter().for_each(|field| self.set_counts(&mut list, field, ""));
        }
        Ok(list)
    }

    /// Whether `field` has a total that grows towards its bound with each further row.
    pub fn is_summed(&self, field: &str) -> bool {
        self.bound(field, "sum_at_least").is_some() && !self.is_limit(field, "sum_at_least")
    }

    /// How many rows all the lists of one total may take together.
    pub fn rows_for_total(&self) -> usize {
        let totals = self.fields.keys().filter(|name| self.is_summed(name) || self.is_capped(name));
        blindnotary_shape::MAX_ROWS / totals.count().max(1)
    }

    /// Like [`Interview::taking`], for a list that stands so many `levels` around one with a limit on `capped`.
    pub fn taking_around(&mut self, fields: &[&str], capped: &str, levels: usize) -> Value {
        fields.iter().for_each(|field| self.ask_for_skipped(field, capped));
        let end = self.end(format!("{capped}.end{}", levels + 1), capped, "the list around its list");
        let mut list = json!({"take": "all", "most": MOST_OUTER_ROWS, "end": end});
        self.set_counts(&mut list, capped, &(levels + 1).to_string());
        if list.get("least").is_none() {
            let note = "A page whose outer list is empty is refused. If that means no debts, add";
            self.notes.push(format!("{note} --set {capped}.least{}=0.", levels + 1));
        }
        list
    }

    /// Gives a `list` the `least` and `most` that the author has set for `field`, at this `level` around it.
    fn set_counts(&mut self, list: &mut Value, field: &str, level: &str) {
        for key in ["least", "most"] {
            if let Some(text) = self.setting(&format!("{field}.{key}{level}")) {
                list[key] = text.parse().unwrap_or_else(|_| Value::from(text));
            }
        }
    }

    /// A field's bound under `key`. An input is never below zero, and counts as 1.
    fn bound(&self, field: &str, key: &str) -> Option<f64> {
        let bound = self.fields[field].get(key)?.to_string().replace('"', "");
        Some(bound.parse().unwrap_or(if bound.starts_with('-') { -1.0 } else { 1.0 }))
    }

    /// Whether the lower bound under `key` limits debts that the bank writes below zero.
    fn is_limit(&self, field: &str, key: &str) -> bool {
        self.bound(field, key).is_some_and(|it| it < 0.0 || it == 0.0 && self.below_zero.contains(field))
    }

    /// Whether leaving out a row could help `field` to meet its bounds.
    pub fn is_capped(&self, field: &str) -> bool {
        self.upper_bound(field).is_some()
            || ["at_least", "sum_at_least"].iter().any(|key| self.is_limit(field, key))
    }

    /// Whether `field` has a limit, and no floor that a further row could help it to meet.
    pub fn is_only_capped(&self, field: &str) -> bool {
        self.is_capped(field) && !self.needs_row(field)
    }

    /// Refuses a limit on a field that would cover only the one account or card whose `id` the borrower picks.
    pub fn check_picked(&self, Pointer { name, .. }: &Pointer, id: &str) -> Result<()> {
        if !self.is_capped(name) {
            return Ok(());
        }
        Err(Error(format!(
            "the limit on {name} would cover only the one {id} that the borrower picks. Use a page that lists all debts, \
             or take {id} from JSON that has exactly one"
        )))
    }

    /// Whether a row of the other sign could help the total of `field` to stay within a limit.
    pub fn limits_total(&self, field: &str) -> bool {
        self.bound(field, "sum_at_most").is_some() || self.is_limit(field, "sum_at_least")
    }

    pub fn upper_bound(&self, field: &str) -> Option<f64> {
        self.bound(field, "sum_at_most").or(self.bound(field, "at_most"))
    }

    /// Whether `field` has a bound that an amount far below zero fails.
    pub fn has_lower_bound(&self, field: &str) -> bool {
        self.bound(field, "sum_at_least").or(self.bound(field, "at_least")).is_some()
    }

    /// Whether `field` has a lower bound that a page without rows must not meet.
    pub fn needs_row(&self, field: &str) -> bool {
        ["at_least", "sum_at_least"].iter().any(|key| self.bound(field, key) > Some(0.0))
    }

    /// Whether the author says that the value at this JSON pointer shows a list's end.
    pub fn is_end_flag(&self, pointer: &str) -> bool {
        self.answers
            .set
            .iter()
            .any(|(name, it)| name.contains(".end") && it.strip_prefix("flag:") == Some(pointer))
    }

    /// Asks which rows a limit on `capped` leaves out, if the samples have other words for `field` than it takes.
    fn ask_for_skipped(&mut self, field: &str, capped: &str) {
        let taken = Vec::from_iter(
            self.fields[field]["take"].as_array().into_iter().flatten().filter_map(Value::as_str),
        );
        let is_taken = |word: &str| {
            taken.iter().any(|it| it.strip_suffix('*').map_or(word == *it, |start| word.starts_with(start)))
        };
        let others =
            Vec::from_iter(self.words.get(field).into_iter().flatten().filter(|it| !is_taken(it)).cloned());
        if !others.is_empty() && self.fields[field].get("skip").is_none() {
            let text = format!(
                "A limit on {capped} needs every row. For which values of {field} does a row not count?"
            );
            self.answer(
                format!("{field}.skip"),
                text,
                vec![(others.join("|"), "all others in the samples".to_owned())],
            );
        }
    }

    fn end(&mut self, name: String, field: &str, list: &str) -> Value {
        let choices = [
            (
                "fewer_than:50",
                "the bank puts 50 rows on a page, and this page has fewer. Some sample needs a long list",
            ),
            ("flag:/has_more", "in JSON, a value that you hold to what the last page has"),
            ("count:/total", "in JSON, a free value that counts the rows of all pages"),
            ("cursor", "in JSON, the last page has no cursor"),
        ];
        let choices = choices.map(|(answer, meaning)| (answer.to_owned(), meaning.to_owned()));
        let text = format!("A limit on {field} needs every row. What shows that {list} is whole?");
        let answer = self.answer(name, text, choices.into()).unwrap_or_default();
        let (key, value) = answer.split_once(':').unwrap_or((answer, "true"));
        json!({key: serde_json::from_str(value).unwrap_or_else(|_| Value::from(value))})
    }
}
