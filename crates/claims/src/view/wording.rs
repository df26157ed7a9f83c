//! The words of a verdict. Every surface prints these, so that none says more than was proved.

use std::{collections::BTreeMap, fmt};

use blindnotary_page::Edition;
use serde::Serialize;

use super::{
    View,
    display::{marked, render},
    escape, quoted,
};
use crate::{Selector, Threshold, error::Error, policy::Stamps};

/// One thing that a proof establishes about a field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct Finding {
    /// The field's name in the template, or its selector.
    pub name: String,
    /// What people call the field. It isn't escaped.
    pub label: String,
    /// What is established.
    pub kind: FindingKind,
    /// The whole finding in words, quoted and escaped: `debt is at most 10000 (each of 2)`.
    pub text: String,
    /// Which of several matches it is about: `each of 2`, or `1 of 3, picked by the borrower`.
    pub scope: Option<String>,
    /// How many matches the field has in the page. It is 0 for a list whose rows a proof of a shape hides.
    pub matches: usize,
    /// Whether the borrower picked one of them.
    pub picked: bool,
    /// Whether its one match is all that there is, so that `scope` takes nothing from it.
    pub is_whole: bool,
    /// For a test under a template of version 3, `text` without the label: `totals at least 9000.00, in 1 to 16 rows`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub claim: Option<String>,
    #[serde(skip)]
    value: String,
}

/// What a [`Finding`] establishes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub enum FindingKind {
    /// The field's text.
    Shown,
    /// The page has no match.
    Absent,
    /// A lower bound.
    AtLeast,
    /// An upper bound.
    AtMost,
    /// The field's text is the template's constant.
    Equals,
    /// The field's text is a hole's value.
    Linked,
}

/// A value that a selector or a pattern compared with a constant, and that the proof therefore discloses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct AlsoShown {
    /// What a lender can read of it, quoted and escaped.
    pub text: String,
    /// In how many places.
    pub count: usize,
}

/// Which of a field's matches a finding is about.
#[derive(Clone, Default)]
pub(crate) struct Scope {
    pub words: Option<String>,
    pub matches: usize,
    pub picked: bool,
    pub is_whole: bool,
}

impl FindingKind {
    /// Its heading and its sign on a terminal, and its verb in a sentence.
    fn words(self) -> [&'static str; 3] {
        match self {
            Self::Shown => ["Field", " = ", " is "],
            Self::Absent => ["Absent", "", " is absent"],
            Self::AtLeast => ["At least", " >= ", " is at least "],
            Self::AtMost => ["At most", " <= ", " is at most "],
            Self::Equals => ["Equals", " = ", " equals "],
            Self::Linked => ["Linked", " = ", " equals "],
        }
    }
}

impl Finding {
    /// `value` is a text of the page for the kinds `Shown` and `Equals`, and otherwise ours.
    pub(crate) fn new((name, label): (&str, &str), kind: FindingKind, value: &str, scope: Scope) -> Self {
        let is_text = matches!(kind, FindingKind::Shown | FindingKind::Equals);
        let mut value = if is_text { in_quotes(value) } else { value.to_owned() };
        value.extend(scope.words.iter().map(|words| format!(" ({words})")));
        Self {
            name: name.to_owned(),
            label: label.to_owned(),
            kind,
            text: format!("{}{}{value}", escape(label), kind.words()[2]),
            scope: scope.words,
            matches: scope.matches,
            picked: scope.picked,
            is_whole: scope.is_whole,
            value,
            claim: None,
        }
    }

    /// That a hidden field passes the tests which `sentence` states. It starts with the field's name.
    pub(crate) fn of_test(names: (&str, &str), kind: FindingKind, sentence: &str, scope: Scope) -> Self {
        let value = marked(sentence.strip_prefix(names.0).unwrap_or(sentence).trim_start());
        let text = format!("{} {value}", escape(names.1));
        Self { text, claim: Some(value.clone()), value, ..Self::new(names, kind, "", scope) }
    }

    pub(crate) fn shown(selector: &Selector, text: &str) -> Self {
        Self::of_selector(selector, FindingKind::Shown, text)
    }

    pub(crate) fn at_least(threshold: &Threshold) -> Self {
        let spelled =
            threshold.spelling().example().map(|it| format!(", if 1234.56 is spelled \"{}\"", escape(it)));
        let amount = threshold.amount() + &spelled.unwrap_or_default();
        Self::of_selector(&threshold.selector, FindingKind::AtLeast, &amount)
    }

    fn of_selector(selector: &Selector, kind: FindingKind, value: &str) -> Self {
        let name = selector.to_string();
        Self::new((&name, &name), kind, value, Scope { matches: 1, ..Scope::default() })
    }
}

/// As a line for a terminal.
impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [heading, sign, _] = if self.claim.is_some() { ["Tested", " ", ""] } else { self.kind.words() };
        write!(f, "{heading:<10}{}{sign}{}", quoted(&self.label), self.value)
    }
}

impl fmt::Display for AlsoShown {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{}{}",
            self.text,
            if self.count > 1 { format!(" in {} places", self.count) } else { String::new() }
        )
    }
}

/// Other people's text, in quotes.
pub(crate) fn in_quotes(text: &str) -> String {
    format!("\"{}\"", quotable(text))
}

fn quotable(text: &str) -> String {
    text.split('"').map(marked).collect::<Vec<_>>().join("\\\"")
}

impl View {
    /// What the proof discloses of the values that its selectors tested. It is read from the proof's own bytes.
    pub fn also_shown(&self) -> Vec<AlsoShown> {
        let mut counts = BTreeMap::new();
        for pieces in self.tested_values() {
            let text = String::from_iter(pieces.iter().map(|piece| render(piece, quotable)));
            *counts.entry(format!("\"{text}\"")).or_default() += 1;
        }
        counts.into_iter().map(|(text, count)| AlsoShown { text, count }).collect()
    }

    /// The checks that the page fails, though its proof is genuine. Most are newer than the proof's format.
    pub(crate) fn objections(&self) -> &[Error] {
        &self.body.walk.objections
    }

    /// A sentence for each way in which the page's fields are less sure than usual.
    pub(crate) fn page_cautions(&self) -> impl Iterator<Item = String> {
        let older = match self.fields.edition {
            _ if self.body().is_some() => None,
            Edition::V1 | Edition::V2 => Some(
                "The proof is in a format before release 0.3.0, which doesn't rule out a second element with a \
                 field's id, a sign beside an amount, or an amount that reads two ways.",
            ),
            Edition::V3 if self.body.page.is_html() => Some(
                "The proof is in the format of release 0.3.0, which misses some signs beside an amount in HTML.",
            ),
            _ => None,
        };
        let objections = self
            .objections()
            .iter()
            .map(|it| format!("Its page fails a check: {}.", escape(&it.to_string())));
        let is_unordered = self.fields.edition == Edition::V3 && self.fetch.position > 0;
        let unordered =
            "The proof is in the format of release 0.3.0, which relies on the server to answer in order.";
        let is_ahead = Stamps::of(self).is_ok_and(|stamps| stamps.is_dated_after(self.session.time_ms()));
        let ahead = "The page's Date is over a day ahead of its session, so it can't show that a cache held the page.";
        let others = [older, is_unordered.then_some(unordered), is_ahead.then_some(ahead)];
        objections.chain(others.into_iter().flatten().map(str::to_owned))
    }
}
