//! What a draft asks its author, and what the author has answered.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::{Error, Result};

/// Among [`Answers::free`], [`Answers::keep`] or [`Answers::omit`], stands for all that have no answer of their own.
pub const REST: &str = "rest";

/// The rows that a total may take: two jobs' weekly pay for a quarter.
const MOST_ROWS: usize = 32;
/// How many values from other rows a question shows.
const MAX_EXAMPLES: usize = 5;
/// The most characters of a value that a question shows.
const MAX_SHOWN: usize = 90;

/// What the author has said.
#[derive(Clone, Debug, Default)]
pub struct Answers {
    /// The values that every page must have, each with the author's own text if any. `|` parts alternatives.
    pub hold: BTreeMap<String, Option<String>>,
    /// The values that may be anything.
    pub free: BTreeSet<String>,
    /// Texts of only one customer that may enter the template.
    pub keep: BTreeSet<String>,
    /// Texts of only one customer that must stay out of it.
    pub omit: BTreeSet<String>,
    /// Fields' keys and the answers to choices, by names such as `funds.at_least`.
    pub set: BTreeMap<String, String>,
}

/// Something that only the author can know.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Question {
    /// To be answered under [`Answers::set`].
    Choice {
        /// Such as `funds.where`.
        name: String,
        /// The question.
        text: String,
        /// Likely answers, each with what it means.
        choices: Vec<(String, String)>,
    },
    /// Whether to hold or to free a value.
    Beside(Beside),
    /// Whether to keep or to omit a key, a class or the like that no second customer's page has.
    Unshared {
        /// As the template would have it.
        text: String,
    },
}

/// A value that stands beside a field, and may change what that means.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Beside {
    /// What an answer calls it.
    pub name: String,
    /// What each customer's row has.
    pub values: Vec<Option<String>>,
    /// Some of what other rows have.
    pub other_rows: Vec<String>,
    /// What it would be held to. There is nothing if the customers share nothing.
    pub held: Option<String>,
}

/// What becomes of a [`Beside`].
pub enum Decision {
    Free,
    /// It is held to what the customers share.
    Shared,
    /// It is held to the author's text.
    Given(String),
}

/// One pass over a request's pages. Where an answer is missing it notes a question, and its result is thrown away.
pub struct Interview<'a> {
    answers: &'a Answers,
    /// Tells the names of a later request's values from the first's.
    prefix: String,
    /// Whether no later request could have a field that this one lacks.
    pub is_last: bool,
    /// The ids that several rows share, and that so can't tell rows apart.
    pub repeated: BTreeSet<String>,
    /// The template's `fields`.
    pub fields: Map<String, Value>,
    pub questions: Vec<Question>,
    /// The names in the answers that have meant something.
    pub used: BTreeSet<String>,
    pub notes: Vec<String>,
}

impl<'a> Interview<'a> {
    pub fn new(answers: &'a Answers, request: usize, fields: Map<String, Value>) -> Self {
        let prefix = if request == 0 { String::new() } else { format!("{}:", request + 1) };
        Self {
            answers,
            prefix,
            is_last: false,
            repeated: BTreeSet::new(),
            fields,
            questions: Vec::new(),
            used: BTreeSet::new(),
            notes: Vec::new(),
        }
    }

    fn ask(&mut self, question: Question) {
        if !self.questions.contains(&question) {
            self.questions.push(question);
        }
    }

    /// The answer called `name`, for which nobody is asked.
    pub fn setting(&mut self, name: &str) -> Option<&'a str> {
        self.used.insert(name.to_owned());
        self.answers.set.get(name).map(String::as_str)
    }

    /// The answer called `name`, which need not be one of `choices`.
    pub fn answer(&mut self, name: String, text: String, choices: Vec<(String, String)>) -> Option<&'a str> {
        let answer = self.setting(&name);
        if answer.is_none() {
            self.ask(Question::Choice { name, text, choices });
        }
        answer
    }

    /// The index of one of `options`. A single one needs no question.
    pub fn choose(&mut self, name: String, text: String, options: Vec<String>) -> Result<Option<usize>> {
        let count = options.len();
        if count == 1 && self.setting(&name).is_none() {
            return Ok(Some(0));
        }
        let choices = options.into_iter().enumerate().map(|(index, it)| ((index + 1).to_string(), it));
        let Some(answer) = self.answer(name.clone(), text, choices.collect()) else { return Ok(None) };
        match answer.parse::<usize>() {
            Ok(number) if (1..=count).contains(&number) => Ok(Some(number - 1)),
            _ => Err(Error(format!("{name} must be a number from 1 to {count}"))),
        }
    }

    /// What the author calls this request's value `name`.
    pub fn full_name(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }

    pub fn is_held(&self, name: &str) -> bool {
        self.answers.hold.contains_key(&self.full_name(name))
    }

    /// Whether the author has freed this value by its own name.
    pub fn is_freed(&self, name: &str) -> bool {
        self.answers.free.contains(&self.full_name(name))
    }

    /// Notes that the value `name` is held whatever the author says.
    pub fn overrule(&mut self, name: &str, cause: &str) {
        let name = self.full_name(name);
        self.notes.push(format!("The value {name:?} is held and can't be free, since {cause}."));
        self.used.insert(name);
    }

    pub fn decide(&mut self, beside: Beside) -> Result<Decision> {
        let name = self.full_name(&beside.name);
        self.used.insert(name.clone());
        let is_freed = self.answers.free.contains(&name);
        match self.answers.hold.get(&name) {
            Some(_) if is_freed => Err(Error(format!("{name} can't be both held and free"))),
            Some(Some(text)) => Ok(Decision::Given(text.clone())),
            Some(None) if beside.held.is_some() => Ok(Decision::Shared),
            Some(None) => Err(Error(format!(
                "the customers don't share {name}, so say what it must be: --hold '{name}=TEXT|OTHER TEXT'"
            ))),
            None if is_freed || self.answers.free.contains(REST) => Ok(Decision::Free),
            None => {
                let is_new = |text: &&String| !beside.values.iter().flatten().any(|it| it == *text);
                let others = BTreeSet::from_iter(beside.other_rows.iter().filter(is_new));
                let other_rows = others.into_iter().take(MAX_EXAMPLES).map(|it| shortened(it)).collect();
                let values = beside.values.iter().map(|it| it.as_deref().map(shortened)).collect();
                self.ask(Question::Beside(Beside { name, values, other_rows, held: beside.held }));
                Ok(Decision::Free)
            }
        }
    }

    /// The mark of a new field for the value `name`, if the author's `text` has alternatives or is a prefix.
    pub fn words(&mut self, name: &str, text: &str) -> Option<String> {
        if !text.contains('|') && !text.ends_with('*') {
            return None;
        }
        let stem = name.replace(|c: char| !c.is_ascii_alphanumeric(), "_");
        let stem = &stem[stem.len().saturating_sub(28)..];
        let mut names = [stem.to_owned()].into_iter().chain((2..).map(|number| format!("{stem}{number}")));
        let field = names.find(|name| !self.fields.contains_key(name))?;
        self.fields.insert(field.clone(), json!({"type": "word", "take": Vec::from_iter(text.split('|'))}));
        Some(format!("{{{field}}}"))
    }

    /// Whether a page's `text` may enter the template, given how many customers' pages have it.
    pub fn may_write(&mut self, text: &str, customers: usize) -> bool {
        let Answers { keep, omit, .. } = self.answers;
        self.used.insert(text.to_owned());
        if omit.contains(text) {
            return false;
        }
        if customers > 1 || keep.contains(text) {
            return true;
        }
        if !keep.contains(REST) && !omit.contains(REST) {
            self.ask(Question::Unshared { text: text.to_owned() });
        }
        !omit.contains(REST)
    }

    /// Like [`Interview::may_write`], for a text that the template can't do without.
    pub fn must_write(&mut self, text: &str, customers: usize) -> Result<()> {
        match self.may_write(text, customers) {
            true => Ok(()),
            false => Err(Error(format!(
                "the template can't do without {text:?}, so --keep it if it is the bank's"
            ))),
        }
    }

    /// What a list says about taking rows, if they have these `fields`.
    pub fn taking(&mut self, fields: &[&str]) -> Result<Value> {
        let with = |key: &str| fields.iter().copied().find(|&name| self.fields[name].get(key).is_some());
        let of_type = |kind: &str| {
            fields
                .iter()
                .copied()
                .find(|&name| self.fields[name]["type"] == kind && !self.repeated.contains(name))
        };
        let is_total = |field: &&Value| {
            ["sum_at_least", "sum_at_most", "at_most"].iter().any(|it| field.get(it).is_some())
        };
        let totals = self.fields.values().filter(is_total).count();
        let most = MOST_ROWS.min(blindnotary_shape::MAX_ROWS / totals.max(1));
        let mut list = json!({"take": "one"});
        if let Some(sum) = with("sum_at_least") {
            let distinct = of_type("id").or(of_type("date")).ok_or_else(|| {
                Error(format!("no row may count twice in {sum}, so point at an id or a date in the same row"))
            })?;
            list = json!({"take": "some", "most": most, "distinct": distinct});
        }
        if let Some(capped) = with("sum_at_most").or(with("at_most")) {
            list["take"] = "all".into();
            list["most"] = most.into();
            list["end"] = self.end(capped);
        }
        Ok(list)
    }

    fn end(&mut self, field: &str) -> Value {
        let choices = [
            ("fewer_than:50", "the bank puts 50 rows on a page, and this page has fewer"),
            ("flag:/has_more", "in JSON, a value that you hold"),
            ("count:/total", "in JSON, a free value that counts the rows"),
            ("cursor", "in JSON, the last page has no cursor"),
        ];
        let choices = choices.map(|(answer, meaning)| (answer.to_owned(), meaning.to_owned()));
        let text = format!("A limit on {field} needs every row. What shows that the list is whole?");
        let answer = self.answer(format!("{field}.end"), text, choices.into()).unwrap_or_default();
        let (key, value) = answer.split_once(':').unwrap_or((answer, "true"));
        json!({key: serde_json::from_str(value).unwrap_or_else(|_| Value::from(value))})
    }
}

/// The start of `text`, for the screen.
pub fn shortened(text: &str) -> String {
    match text.char_indices().nth(MAX_SHOWN) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}
