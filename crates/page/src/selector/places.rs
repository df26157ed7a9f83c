//! The places that a selector tests, spelled as a template's `neighbours` spell them.

use serde_json::Value;

use super::{
    Selector,
    path::{Constant, Step},
};
use crate::neighbours::member_place;

/// A filter's comparison of a value in each row with a constant.
#[derive(Debug, PartialEq, Eq)]
pub struct Comparison {
    /// Where the value is, as in `/rows/*/kind`.
    pub place: String,
    /// What it is compared with.
    pub constant: Value,
    /// `==` and not `!=`.
    pub equal: bool,
    /// Whether the constant is `null`, `0` or `''`.
    pub is_nothing: bool,
}

impl Selector {
    /// Each comparison of its filters.
    pub fn comparisons(&self) -> Vec<Comparison> {
        let mut comparisons = Vec::new();
        self.follow(|place, step| {
            let Step::Each(tests) = step else { return };
            comparisons.extend(tests.iter().map(|test| Comparison {
                place: test.steps.iter().fold(place.to_owned(), |place, step| inner(&place, step)),
                constant: match &test.constant {
                    Constant::String(text) => text.as_str().into(),
                    Constant::Number(plain) => plain.parse().unwrap_or_default(),
                    Constant::Word(word) => word.parse().unwrap_or_default(),
                },
                equal: test.equal,
                is_nothing: test.constant.is_nothing(),
            }));
        });
        comparisons
    }

    /// Whether it, or one of its filters, may take an item of an array by its position.
    pub fn has_index(&self) -> bool {
        self.steps().any(|step| match step {
            Step::Each(tests) => tests.iter().flat_map(|test| &test.steps).any(|it| it.index().is_some()),
            step => step.index().is_some(),
        })
    }

    /// Whether it takes rows without saying which it means: by a wildcard, or by a filter that has only `!=`.
    pub fn names_no_row(&self) -> bool {
        self.steps().any(|step| matches!(step, Step::Each(tests) if tests.iter().all(|test| !test.equal)))
    }

    /// Whether it searches JSON that is the text of an element, as a script's is.
    pub fn searches_script(&self) -> bool {
        self.is_html() && !self.ends_in_html() && self.query().is_some_and(|it| it.attribute.is_none())
    }

    /// Gives `visit` each step with the place that it leads to.
    fn follow(&self, mut visit: impl FnMut(&str, &Step)) {
        let mut place = if self.is_html() { self.html_part().to_owned() } else { String::new() };
        for (index, path) in self.query().into_iter().flat_map(|query| &query.paths).enumerate() {
            if index > 0 || self.is_html() {
                place += " >> ";
            }
            for step in &path.steps {
                place = inner(&place, step);
                visit(&place, step);
            }
        }
    }
}

fn inner(place: &str, step: &Step) -> String {
    match step {
        Step::Name(name) | Step::NameOrIndex(name, _) => member_place(place, name),
        Step::Index(index) => format!("{place}/{index}"),
        Step::Each(_) => format!("{place}/*"),
    }
}
