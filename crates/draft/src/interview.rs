//! What a draft asks its author, and what the author has answered.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::{
    Answer, Difference, Error, Pointer, Result, json::tree::Node, old::Old, outline::Refusals,
    totals::without_figures, unread::Unread,
};

/// Among [`Answers::free`], [`Answers::keep`] or [`Answers::omit`], stands for all that have no answer of their own.
pub const REST: &str = "rest";

/// How many values from other rows a question shows.
const MAX_EXAMPLES: usize = 5;
/// How many doubtful rows a question shows.
const MAX_DOUBTS: usize = 12;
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
    /// The values that the author has seen, and left free as if by [`REST`].
    pub passed: BTreeSet<String>,
    /// Whether to keep each of these texts. Unlike in `keep` and `omit`, none stands for others.
    pub texts: BTreeMap<String, bool>,
    /// What each [`Variant`](crate::Variant) of an outline is, by its name.
    pub variants: BTreeMap<String, Answer>,
    /// The elements of an outline whose content goes unread, such as `nav`, `#menu` or `div.offers`.
    pub skip: BTreeSet<String>,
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
    /// Whether the author accepts what the finished shape does with the samples. [`REST`] doesn't answer it. Freeing it
    /// by name accepts that, and holding it refuses the draft for as long as it is so.
    #[serde(rename = "beside")]
    Doubt {
        /// The rows in question.
        #[serde(flatten)]
        rows: Beside,
        /// What the shape does, and how to keep it from that.
        text: String,
    },
    /// To be answered under [`Answers::variants`].
    Difference(Difference),
    /// Whether to keep or to omit a key or the like that no second customer's page has.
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

impl Beside {
    /// A question about the `others`, which aren't plainly like the author's `own` row. Rare kinds come first.
    pub(crate) fn of_rows(name: String, own: String, others: Vec<String>) -> Self {
        let mut kinds: BTreeMap<String, (usize, String)> = BTreeMap::new();
        for row in others {
            let kind = without_figures(&row).replace(|c: char| c.is_ascii_digit(), "");
            kinds.entry(kind).or_insert((0, row)).0 += 1;
        }
        let kinds = BTreeSet::from_iter(kinds.into_values());
        let mut other_rows = Vec::from_iter(kinds.iter().take(MAX_DOUBTS).map(|(_, row)| shortened(row)));
        other_rows.extend((kinds.len() > MAX_DOUBTS).then(|| format!("({} more)", kinds.len() - MAX_DOUBTS)));
        let own = Some(shortened(&own));
        Self { name, values: vec![own.clone()], other_rows, held: own }
    }
}

/// The names under which a draft has looked for an answer, by the kind of answer.
#[derive(Clone, Default)]
pub struct Applied {
    /// For [`Answers::hold`] and [`Answers::free`].
    values: BTreeSet<String>,
    /// For [`Answers::keep`] and [`Answers::omit`].
    texts: BTreeSet<String>,
    settings: BTreeSet<String>,
    /// For [`Answers::variants`] and [`Answers::skip`].
    parts: BTreeSet<String>,
}

impl Applied {
    pub fn extend(&mut self, other: Self) {
        self.values.extend(other.values);
        self.texts.extend(other.texts);
        self.settings.extend(other.settings);
        self.parts.extend(other.parts);
    }

    /// Fails if one of `answers` had no effect.
    pub fn check(&self, Answers { hold, free, keep, omit, set, variants, skip, .. }: &Answers) -> Result<()> {
        let is_named = |name: &&String| *name != REST;
        let values = hold.keys().chain(free.iter().filter(is_named)).filter(|it| !self.values.contains(*it));
        let texts = keep.iter().chain(omit).filter(is_named).filter(|it| !self.texts.contains(*it));
        let settings = set.keys().filter(|it| !self.settings.contains(*it));
        let parts = variants.keys().chain(skip).filter(|it| !self.parts.contains(*it));
        if let Some(name) = values.chain(texts).chain(settings).chain(parts).next() {
            return Err(Error(format!(
                "nothing is called {name}. Without your answers, the draft lists the names"
            )));
        }
        for (name, text) in hold {
            let later = text.iter().flat_map(|text| text.split(',').skip(1));
            let mut names = later.filter_map(|it| it.split('=').next()).map(str::trim);
            if let Some(other) = names.find(|it| self.values.contains(*it)) {
                return Err(Error(format!(
                    "all that follows `{name}=` is its text, so hold {other} by itself"
                )));
            }
        }
        match keep.intersection(omit).next() {
            Some(text) => Err(Error(format!("{text} can't be both kept and omitted"))),
            None => Ok(()),
        }
    }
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
    pub answers: &'a Answers,
    /// Tells the names of a later request's values from the first's.
    prefix: String,
    /// The request's index.
    pub request: usize,
    /// The fields that an earlier request has without the author's word, each with that request's index.
    pub earlier: Vec<(Pointer, usize)>,
    pub old: Old,
    /// Whether the request has later pages.
    pub has_pages: bool,
    /// The request, as the file has it.
    pub declared: Value,
    /// Whether the bank has been found to count bytes for its Content-Length.
    pub counts_bytes: bool,
    /// For each field of the type `word`, all that the samples' rows have there.
    pub words: BTreeMap<String, BTreeSet<String>>,
    /// Those of them that take the word which was pointed at, since the author has given no other.
    pub copies_word: BTreeSet<String>,
    pub today: Date,
    /// The id with which the request asks for its next page.
    pub cursor: Option<String>,
    /// Whether no later request could have a field that this one lacks.
    pub is_last: bool,
    /// The ids that several rows share, and that so can't tell rows apart.
    pub repeated: BTreeSet<String>,
    /// The ids for each of whose values a document is fetched, each with the most documents.
    pub series: BTreeMap<String, Value>,
    /// The amounts that the author points at below zero.
    pub below_zero: BTreeSet<String>,
    /// The template's `fields`.
    pub fields: Map<String, Value>,
    /// Each customer's page, if it is JSON.
    pub roots: Vec<Node>,
    pub questions: Vec<Question>,
    pub applied: Applied,
    /// The texts that were kept out of the template.
    pub omitted: Vec<String>,
    /// The free values that could be held, and in which some rows differ.
    telling: Vec<String>,
    /// Whether the author holds some value of JSON.
    pub has_held: bool,
    /// The freedoms of an outline that the author won't have.
    pub refused: Refusals,
    /// The texts of an outline that the author has let into the template.
    pub approved: Vec<String>,
    /// The figures that an outline passes over.
    pub unread: Vec<Unread>,
    pub notes: Vec<String>,
}

impl<'a> Interview<'a> {
    pub fn new(answers: &'a Answers, request: usize, fields: Map<String, Value>) -> Self {
        let prefix = if request == 0 { String::new() } else { format!("{}:", request + 1) };
        Self {
            answers,
            prefix,
            request,
            earlier: Vec::new(),
            old: Old::default(),

            has_pages: false,
            declared: Value::Null,
            counts_bytes: false,
            words: BTreeMap::new(),
            copies_word: BTreeSet::new(),
            today: Date::ZERO,
            cursor: None,
            is_last: false,
            repeated: BTreeSet::new(),
            series: BTreeMap::new(),
            below_zero: BTreeSet::new(),
            fields,
            roots: Vec::new(),
            questions: Vec::new(),
            applied: Applied::default(),
            omitted: Vec::new(),
            telling: Vec::new(),
            has_held: false,
            refused: Refusals::default(),
            approved: Vec::new(),
            unread: Vec::new(),
            notes: Vec::new(),
        }
    }

    pub fn ask(&mut self, question: Question) {
        if !self.questions.contains(&question) {
            self.questions.push(question);
        }
    }

    /// The answer called `name`, for which nobody is asked.
    pub fn setting(&mut self, name: &str) -> Option<&'a str> {
        self.applied.settings.insert(name.to_owned());
        self.answers.set.get(name).map(String::as_str)
    }

    /// What the author says of the variant `name`.
    pub fn difference(&mut self, name: &str) -> Option<Answer> {
        let answer = self.answers.variants.get(name).copied();
        self.applied.parts.extend(answer.map(|_| name.to_owned()));
        answer
    }

    /// Whether the author skips the elements that this `selector` names.
    pub fn skips(&mut self, selector: &str) -> bool {
        self.applied.parts.extend(self.answers.skip.get(selector).cloned());
        self.answers.skip.contains(selector)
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

    /// Notes that the value `name` is held without a question. It fails if the author has said otherwise.
    pub fn must_hold(&mut self, name: &str, cause: &str) -> Result<()> {
        let name = self.full_name(name);
        if self.answers.free.contains(&name) || matches!(self.answers.hold.get(&name), Some(Some(_))) {
            return Err(Error(format!("the value {name:?} must be held as it is, since {cause}")));
        }
        self.notes.push(format!("The value {name:?} is held and can't be free, since {cause}."));
        self.applied.values.insert(name);
        Ok(())
    }

    /// Puts a `problem` of the finished shape to the author, who must accept it by name.
    pub fn doubt(&mut self, rows: Beside, problem: &str, remedy: &str) -> Result<()> {
        let name = self.full_name(&rows.name);
        self.applied.values.insert(name.clone());
        let example = rows.other_rows.first().map(|row| format!(", such as {row:?}")).unwrap_or_default();
        if self.answers.hold.contains_key(&name) {
            return Err(Error(format!("with these answers, {problem}{example}. To prevent that, {remedy}")));
        }
        if self.answers.free.contains(&name) {
            let note = format!("You have accepted that {problem}{example}.");
            self.notes.extend(Some(note).filter(|it| !self.notes.contains(it)));
        } else {
            let text = format!("With these answers, {problem}. To prevent that, {remedy}.");
            self.ask(Question::Doubt { rows: Beside { name, ..rows }, text });
        }
        Ok(())
    }

    /// Asks whether `field` may be taken from the `rivals` of the author's `own` row, if there are any.
    pub fn doubt_place(&mut self, field: &str, own: String, rivals: Vec<String>, remedy: &str) -> Result<()> {
        let name = format!("{field}.place");
        if rivals.is_empty() {
            // An author who insists on the place has got it.
            self.applied.values.extend(self.is_held(&name).then(|| self.full_name(&name)));
            return Ok(());
        }
        let remedy = match self.telling.is_empty() {
            true => remedy.to_owned(),
            false => format!("{remedy}. Rows differ in {}", self.telling.join(", ")),
        };
        self.doubt(
            Beside::of_rows(name, own, rivals),
            &format!("{field} could be taken from other places"),
            &remedy,
        )
    }

    /// Whether leaving out a row could help some field to meet its bounds.
    pub fn has_limit(&self) -> bool {
        self.fields.keys().any(|name| self.is_capped(name))
    }

    /// Asks whether `field` may come from another row than `amount`.
    pub fn doubt_tie(&mut self, field: &Pointer, amount: &Pointer) -> Result<()> {
        let rows = Beside::of_rows(format!("{}.apart", field.name), field.text.clone(), Vec::new());
        let problem = format!(
            "{} shares no row with {}, so it, and whatever its row holds, may be another account's or payment's",
            field.name, amount.name
        );
        self.doubt(Beside { held: None, ..rows }, &problem, "choose a row that has both")
    }

    /// What becomes of a value. What it is held to passes [`Interview::may_write`], unless the author has typed it.
    pub fn decide(&mut self, beside: Beside) -> Result<Decision> {
        let text = beside.held.clone().filter(|_| beside.values[0].is_some());
        let customers = beside.values.iter().flatten().count();
        let decision = self.answer_about(beside)?;
        if let (Decision::Shared, Some(text)) = (&decision, text) {
            self.must_write(&text, customers)?;
        }
        Ok(decision)
    }

    /// Notes that the value `name` needs no answer, though it may have one.
    pub fn settle(&mut self, name: &str) {
        self.applied.values.insert(self.full_name(name));
    }

    /// Whether the author holds something that is no text, such as an object's keys.
    pub fn holds(&mut self, beside: Beside) -> Result<bool> {
        let (name, held) = (self.full_name(&beside.name), beside.held.clone().unwrap_or_default());
        match self.answer_about(beside)? {
            Decision::Given(text) if text != held => {
                Err(Error(format!("{name} can only be held as your own row has it: {held}")))
            }
            decision => Ok(!matches!(decision, Decision::Free)),
        }
    }

    fn answer_about(&mut self, beside: Beside) -> Result<Decision> {
        let name = self.full_name(&beside.name);
        self.applied.values.insert(name.clone());
        let is_new = |text: &&String| !beside.values.iter().flatten().any(|it| it == *text);
        let others = BTreeSet::from_iter(beside.other_rows.iter().filter(is_new));
        if beside.held.is_some() && !others.is_empty() && !self.answers.hold.contains_key(&name) {
            self.telling.push(name.clone());
        }
        let is_freed = self.answers.free.contains(&name);
        match self.answers.hold.get(&name) {
            Some(_) if is_freed => Err(Error(format!("{name} can't be both held and free"))),
            Some(Some(text)) => Ok(Decision::Given(text.clone())),
            Some(None) if beside.held.is_some() => Ok(Decision::Shared),
            Some(None) => Err(Error(format!(
                "the customers don't share {name}, so say what it must be: --hold '{name}=TEXT|OTHER TEXT'"
            ))),
            None if is_freed || self.answers.free.contains(REST) || self.answers.passed.contains(&name) => {
                Ok(Decision::Free)
            }
            None => {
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
        Some(self.new_field(name, json!({"type": "word", "take": Vec::from_iter(text.split('|'))})))
    }

    /// Adds a `field` that is called after the value `name`, and gives its mark.
    pub fn new_field(&mut self, name: &str, field: Value) -> String {
        let stem = name.replace(|c: char| !c.is_ascii_alphanumeric(), "_");
        let stem = &stem[stem.len().saturating_sub(28)..];
        let mut names = [stem.to_owned()].into_iter().chain((2..).map(|number| format!("{stem}{number}")));
        let name = names.find(|name| !self.fields.contains_key(name)).expect("the numbers never end");
        self.fields.insert(name.clone(), field);
        format!("{{{name}}}")
    }

    /// Whether a page's `text` may enter the template, given how many customers' pages have it. Every text passes here.
    pub fn may_write(&mut self, text: &str, customers: usize) -> bool {
        let Answers { keep, omit, texts, .. } = self.answers;
        self.applied.texts.insert(text.to_owned());
        let is_chosen =
            customers > 1 || keep.contains(text) || texts.contains_key(text) || self.is_only_holes(text);
        let is_omitted =
            omit.contains(text) || texts.get(text) == Some(&false) || !is_chosen && omit.contains(REST);
        if is_omitted {
            self.omitted.push(text.to_owned());
        } else if !is_chosen && !keep.contains(REST) {
            self.ask(Question::Unshared { text: text.to_owned() });
        }
        !is_omitted
    }

    /// Whether a shape's `text` has nothing of a page.
    fn is_only_holes(&self, text: &str) -> bool {
        let names = self.fields.keys().map(String::as_str).chain(["any"]);
        names.fold(text.to_owned(), |text, name| text.replace(&format!("{{{name}}}"), "")).trim().is_empty()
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
}

/// The start of `text`, for the screen.
pub fn shortened(text: &str) -> String {
    match text.char_indices().nth(MAX_SHOWN) {
        Some((end, _)) => format!("{}…", &text[..end]),
        None => text.to_owned(),
    }
}
