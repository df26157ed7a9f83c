//! What a template's sessions establish, by the names of its fields and holes.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fmt,
};

use blindnotary_page::{amount::Medium, neighbours::Decision};
use blindnotary_template::{Field, Hole, Template, Test, TextForm, list_len};
use serde_json::Value;

use crate::{
    AlsoShown, Finding, FindingKind, Report, TemplateReport,
    error::{Kind, Result},
    escape,
    view::{Scope, in_quotes, marked, quoted},
};

/// A template, and the texts that its sessions show.
pub struct Findings {
    pub template: Template,
    /// Of the template as these sessions read it, which a lender's own copy doesn't tell.
    may_hide_setting: bool,
    /// The matches of each field that is shown.
    fields: HashMap<String, Vec<String>>,
    /// How many matches each field has, in each fetch.
    counts: HashMap<String, BTreeSet<usize>>,
    /// The digests of what each fetch has for a field that is a header or bytes of the body. Different bytes that
    /// aren't text can decode alike.
    sources: HashMap<String, BTreeSet<[u8; 32]>>,
    /// The fields that are a body which isn't text.
    binary: BTreeSet<String>,
    /// The value of each hole that is shown. A fresh one is listed for each session apart.
    holes: BTreeMap<(String, Option<usize>), String>,
}

impl Findings {
    pub fn new(template: Template) -> Self {
        Self {
            may_hide_setting: template.may_hide_setting(),
            template,
            fields: HashMap::new(),
            counts: HashMap::new(),
            sources: HashMap::new(),
            binary: BTreeSet::new(),
            holes: BTreeMap::new(),
        }
    }

    /// Notes a shown hole's value in the session with this `number`, which must agree with earlier ones.
    pub fn add_hole(&mut self, hole: &Hole, number: usize, value: &str) -> Result<()> {
        let key = (hole.name.clone(), hole.fresh.then_some(number));
        let first = self.holes.entry(key).or_insert_with(|| value.to_owned());
        Kind::Selector.unless(first == value, format_args!("{hole} is both {first:?} and {value:?}"))
    }

    /// Notes a field's shown matches in one session, which must agree with those in another fetch.
    pub fn add_field(&mut self, field: &Field, texts: Vec<String>) -> Result<()> {
        match &field.test {
            Test::EqualsHole(name) => self.add_hole(&self.template.hole(name).clone(), 0, &texts[0]),
            Test::Equals(expected) => match texts.iter().find(|text| *text != expected) {
                Some(text) => {
                    Err(Kind::Selector.error(format!("it is {text:?}, not {expected:?}")).because("unmet"))
                }
                None => Ok(()),
            },
            Test::Show | Test::Within(_) => {
                // An amount in the body was checked as it was read.
                let mut checks =
                    field.shown_amount.iter().filter(|_| !field.selector.is_in_body()).flat_map(|amount| {
                        texts.iter().map(|text| amount.check(text.as_bytes(), Medium::TEXT))
                    });
                if let Some(unmet) = checks.find_map(|checked| checked.err()) {
                    return Err(unmet.error());
                }
                let is_met =
                    |form: &TextForm| texts.iter().all(|it| form.is_met_by(it, field.may_be_absent()));
                if let Some(form) = field.form.filter(|form| !is_met(form)) {
                    return Err(Kind::Selector.error(format!("its text is no {form}")).because("form"));
                }
                let first = self.fields.entry(field.name.clone()).or_insert_with(|| texts.clone());
                Kind::Selector.unless(*first == texts, "two fetches of the page disagree on it")
            }
        }
    }

    /// Notes how many matches a field has in one session.
    pub fn add_count(&mut self, field: &Field, count: usize) {
        self.counts.entry(field.name.clone()).or_default().insert(count);
    }

    /// A field that is about all its matches, and has more of them in one fetch than in another.
    pub fn uneven_list(&self) -> Option<&Field> {
        self.template.fields().find(|field| field.all && self.counts[&field.name].len() > 1)
    }

    /// Notes the bytes from which one fetch's text for `field` is decoded.
    pub fn add_source(&mut self, field: &Field, bytes: &[u8]) {
        let digest = blindnotary_statement::hash("blindnotary field source v1", &[bytes]);
        self.sources.entry(field.name.clone()).or_default().insert(digest);
    }

    /// A field that has other bytes in one fetch than in another.
    pub fn uneven_source(&self) -> Option<&Field> {
        self.template.fields().find(|field| self.sources.get(&field.name).is_some_and(|all| all.len() > 1))
    }

    /// Notes that `field` is a body which isn't text, so that no mangled text passes for it.
    pub fn add_binary(&mut self, field: &Field) {
        self.binary.insert(field.name.clone());
    }

    pub fn is_binary(&self, name: &str) -> bool {
        self.binary.contains(name)
    }

    /// What is established about `field`, and about which of its matches.
    fn about(&self, field: &Field) -> Vec<Finding> {
        let matches = self.counts[&field.name].last().copied().unwrap_or(0);
        let picked = field.any && matches > 0;
        let is_by_position =
            field.has_upper_bound() && !field.all && !field.any && field.selector.indices().next().is_some();
        let finding = |kind, value: &str, item: Option<usize>| {
            let which = match item {
                _ if matches > 0 && field.speaks_of_only_match() => Some("the only match".to_owned()),
                _ if is_by_position => Some("one item, by its position".to_owned()),
                _ if picked => Some(format!("1 of {matches}, picked by the borrower")),
                _ if field.sum => Some(format!("the total of {matches}")),
                _ if matches == 0 && kind == FindingKind::AtMost => Some("the list is empty".to_owned()),
                _ if !field.all || matches == 0 => None,
                Some(index) => Some(format!("item {} of {matches}", index + 1)),
                None => Some(format!("each of {matches}")),
            };
            let may_go_on = field.partial || (picked && field.has_upper_bound());
            let parts =
                Vec::from_iter(which.into_iter().chain(may_go_on.then(|| "in a list that may go on".into())));
            let mut words = Vec::from_iter((!parts.is_empty()).then(|| parts.join(", ")));
            // Version 1 doesn't rule out a bank's own way of saying that there are further pages.
            // Nor does version 2 for an element's only match, whose surroundings may be just its row.
            let is_whole = may_claim_whole_list(field) && (field.all || matches == 0);
            let is_only = matches > 0 && field.speaks_of_only_match() && !field.partial;
            let is_unchecked = (is_whole && !self.template.is_strict())
                || (is_only && (!self.template.is_strict() || field.selector.ends_in_html()));
            words.extend(is_unchecked.then(|| "on this page".to_owned()));
            let words = (!words.is_empty()).then(|| words.join(" "));
            let has_caveat = may_go_on || is_unchecked || is_by_position || field.speaks_of_only_match();
            let scope = Scope { words, matches, picked, is_whole: matches == 1 && !has_caveat };
            Finding::new((&field.name, &field.label), kind, value, scope)
        };
        match (&field.test, self.texts(&field.name).unwrap_or_default()) {
            (Test::Show, _) if self.is_binary(&field.name) => Vec::new(),
            (Test::Show, []) => vec![finding(FindingKind::Absent, "", None)],
            (Test::Show, texts) => texts
                .iter()
                .enumerate()
                .map(|(index, text)| finding(FindingKind::Shown, text, Some(index)))
                .collect(),
            (Test::Within(bounds), _) => {
                [(FindingKind::AtLeast, bounds.at_least()), (FindingKind::AtMost, bounds.at_most())]
                    .into_iter()
                    .filter_map(|(kind, amount)| Some(finding(kind, &amount?.to_string(), None)))
                    .collect()
            }
            (Test::Equals(text), _) => vec![finding(FindingKind::Equals, text, None)],
            (Test::EqualsHole(hole), _) => {
                vec![finding(FindingKind::Linked, &self.template.hole(hole).to_string(), None)]
            }
        }
    }

    /// The template's open questions, and one for each field of version 1 that has turned out to show a whole list.
    pub fn open_questions(&self) -> Vec<String> {
        let shows_list = |field: &&Field| {
            let mut texts = self.texts(&field.name).into_iter().flatten();
            !self.template.is_strict()
                && field.selector.is_in_body()
                && texts.any(|it| list_len(it).is_some())
        };
        let lists = self.template.fields().filter(shows_list).map(|field| {
            format!("the list {} needs \"neighbours\", to rule out a further page or an error", field.name)
        });
        let setting = "a hidden cookie in a session of release 0.2.0 may hold a setting that chose the page";
        let setting = self.may_hide_setting.then(|| setting.to_owned());
        self.template.open_questions().into_iter().chain(lists).chain(setting).collect()
    }

    /// What a lender must not read into an amount, a list or a link that a template of version 1 proves.
    pub fn caution(&self) -> Option<String> {
        let caution = "The template is of version 1, which doesn't record what stands beside its fields. The page may \
                       have a unit, a sign, an error, further rows or a masked link that the template doesn't test, or be \
                       one that a hole chose.";
        (!self.open_questions().is_empty()).then(|| caution.to_owned())
    }

    /// The matches of the shown field with this name.
    pub fn texts(&self, name: &str) -> Option<&[String]> {
        self.fields.get(name).map(Vec::as_slice)
    }

    /// What `field` shows of the page: its matches, or the shown hole that it equals.
    pub fn shown_by(&self, field: &Field) -> impl Iterator<Item = &String> {
        let hole = field.hole().and_then(|name| self.holes.get(&(name.to_owned(), None)));
        self.texts(&field.name).into_iter().flatten().chain(hole)
    }

    /// How many matches `field` has, in each fetch.
    pub fn counts(&self, field: &Field) -> impl Iterator<Item = usize> {
        self.counts.get(&field.name).into_iter().flatten().copied()
    }

    /// The name and each value of every shown hole, fresh ones included.
    pub fn all_holes(&self) -> impl Iterator<Item = (&String, &String)> {
        self.holes.iter().map(|((name, _), value)| (name, value))
    }

    /// The matches of all shown fields, in the template's order.
    pub fn all_texts(&self) -> impl Iterator<Item = &String> {
        self.template.fields().filter_map(|field| self.texts(&field.name)).flatten()
    }

    fn shown_holes(&self) -> impl Iterator<Item = (&String, &String)> {
        self.holes
            .iter()
            .filter(|((_, session), _)| session.is_none())
            .map(|((name, _), value)| (name, value))
    }

    /// The neighbours that are proved to have one of several values, though the proof hides which.
    fn narrowed(&self) -> impl Iterator<Item = AlsoShown> {
        let decisions = self.template.requests().iter().flat_map(|request| request.neighbours());
        decisions.filter_map(|(place, decision)| match decision {
            Decision::OneOf(values) if values.len() > 1 => {
                let text = escape(&format!("that {place} is one of {}", Value::from(&values[..])));
                Some(AlsoShown { text, count: 1 })
            }
            _ => None,
        })
    }

    /// Puts the template's fields in place of the first session's.
    pub fn fill(&self, report: &mut Report) {
        report.fields.clear();
        report.also_shown.extend(self.narrowed());
        report.findings = self.template.fields().flat_map(|field| self.about(field)).collect();
        let summary = TemplateReport {
            title: self.template.title().map(str::to_owned),
            hash: hex::encode(self.template.hash()),
            json: self.template.to_json(),
        };
        for field in self.template.fields() {
            let name = || field.name.clone();
            report.labels.insert(name(), field.label.clone());
            match &field.test {
                Test::Show if self.is_binary(&field.name) => {}
                Test::Show => {
                    let texts = self.texts(&field.name).unwrap_or_default();
                    report.fields.insert(
                        name(),
                        if field.all { texts.into() } else { Value::from(texts.first().cloned()) },
                    );
                }
                Test::Within(bounds) => {
                    report.at_least.extend(bounds.at_least().map(|amount| (name(), amount.to_string())));
                    report.at_most.extend(bounds.at_most().map(|amount| (name(), amount.to_string())));
                }
                Test::Equals(text) => drop(report.equals.insert(name(), text.clone())),
                Test::EqualsHole(hole) => {
                    drop(report.equals.insert(name(), self.template.hole(hole).to_string()))
                }
            }
        }
        report.holes = self.shown_holes().map(|(name, value)| (name.clone(), value.clone())).collect();
        report.chosen = self.template.chosen();
        report.template = Some(summary);
    }
}

/// With `{:#}` it leaves out the holes that the borrower filled, which are the same in each of the template's proofs.
impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Template  {}", marked(self.template.title().unwrap_or("(no title)")))?;
        let chosen = if f.alternate() { Default::default() } else { self.template.chosen() };
        for (name, place) in chosen {
            write!(f, "\nChosen    {}, by the borrower: {}", escape(&name), escape(&place))?;
        }
        for input in self.template.inputs() {
            let value = input.value.as_deref().unwrap_or("(none)");
            write!(f, "\nInput     {} = {value}, from the lender", escape(&input.label))?;
        }
        for (name, value) in self.shown_holes() {
            write!(f, "\nValue     {name} = {}", in_quotes(value))?;
        }
        self.narrowed().try_for_each(|shown| write!(f, "\nTested    {shown}"))?;
        for field in self.template.fields() {
            self.about(field).iter().try_for_each(|finding| write!(f, "\n{finding}"))?;
            if self.is_binary(&field.name) {
                write!(f, "\nFile      {}, which isn't text", quoted(&field.label))?;
            }
            // The label is the author's word, and an auditor can't take the author for a lender.
            write!(f, "\n            from {}", marked(&field.selector.to_string()))?;
            if let Test::Within(bounds) = &field.test
                && let Some(example) = bounds.spelling().example()
            {
                write!(f, ", where 1234.56 is spelled {}", escape(example))?;
            }
        }
        Ok(())
    }
}

/// Whether `field` says of some page that a list has no other matches.
pub fn may_claim_whole_list(field: &Field) -> bool {
    (field.all || field.may_be_absent()) && !field.partial && field.selector.searches_list()
}
