//! What a proof of a shape establishes, for reports and terminals.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use blindnotary_template::{
    Template,
    shape::{Declared, Fields, NewName, Shape, outline::Placed},
};
use serde::Serialize;

use super::{TableReport, changes::change};
use crate::{
    Finding, FindingKind, Report,
    error::{Change, Kind, Result},
    view::{Scope, in_quotes},
};

/// What a proof's pages have, besides the template's shape.
pub struct Established {
    /// The text of each value of each shown field.
    pub(super) fields: BTreeMap<String, Vec<String>>,
    pub ignored: BTreeSet<NewName>,
    /// Those of `ignored` that are edits of an outline.
    pub edits: BTreeMap<NewName, Placed>,
    /// A shown field that format 5 [may have misread](Shape::may_misread).
    pub misread: Option<String>,
    /// A date that [may lie after the session](Shape::maybe_future).
    pub maybe_future: Option<String>,
    /// A date that [may be of another calendar](Shape::maybe_other_calendar).
    pub maybe_other_calendar: Option<String>,
    /// A shown field whose bytes are no text, and why.
    pub undecoded: Option<String>,
    /// Whether only [laxer readers](Shape::sparing_link) have read its link.
    pub spares_link: bool,
    pub tables: Vec<TableReport>,
}

/// A key, word or edit that the pages may have, and that the template doesn't know. The borrower supplies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS))]
pub struct IgnoredName {
    /// A JSON pointer into the template.
    pub place: String,
    /// The name. It isn't escaped.
    pub name: String,
}

/// Each field's values as people read them.
pub(super) fn texts_of(shape: &Shape, fields: &Fields) -> BTreeMap<String, Vec<String>> {
    let texts = |name: &str| fields[name].iter().map(|found| shape.text_of(name, found)).collect();
    fields.keys().map(|name| (name.clone(), texts(name))).collect()
}

impl Established {
    pub fn new(shape: &Shape, shown: &Fields, ignored: BTreeSet<NewName>, time_ms: u64) -> Self {
        let misread =
            shown.keys().find(|name| shown[*name].iter().any(|found| shape.may_misread(name, found)));
        let undecoded = shown.iter().find_map(|(name, values)| {
            values.iter().find_map(|it| Some(format!("in `{name}`, {}", shape.in_browser(name, it).err()?)))
        });
        let maybe_future = shape.maybe_future(shown, time_ms);
        let edits = shape.edits().map(|it| (it.edit.name(), it.clone())).collect();
        Self {
            fields: texts_of(shape, shown),
            ignored,
            edits,
            misread: misread.cloned(),
            maybe_future,
            maybe_other_calendar: shape.maybe_other_calendar(shown).map(str::to_owned),
            undecoded,
            spares_link: shape.spares_link(),
            tables: Vec::new(),
        }
    }

    /// The text of each value of a shown field.
    pub fn texts(&self, name: &str) -> Option<&[String]> {
        self.fields.get(name).map(Vec::as_slice)
    }

    /// Fails if `template` shows whose the pages are, and these name nobody, as an empty list doesn't. Its holder is each
    /// shown name, or without one any shown text or id.
    pub fn check_holder(&self, template: &Template) -> Result<()> {
        let fields = Vec::from_iter(template.shape().into_iter().flat_map(Shape::fields));
        let shown = || fields.iter().filter(|it| it.show && matches!(it.kind, "name" | "text" | "id"));
        let is_absent = |field: &Declared| self.texts(&field.name).is_none_or(<[_]>::is_empty);
        let names_nobody = shown().all(is_absent);
        let lacking = shown().find(|field| is_absent(field) && (field.kind == "name" || names_nobody));
        let Some(Declared { name, .. }) = lacking else { return Ok(()) };
        let problem = format_args!(
            "no row gives {name}, so the pages could be anybody's. The template must take the holder from outside a list \
             that can be empty"
        );
        Err(Kind::Policy.error(problem).because("holder"))
    }

    fn about(&self, template: &Template, field: &Declared) -> Vec<Finding> {
        let names = (field.name.as_str(), template.label(&field.name));
        let picked = field.is_picked;
        let texts = self.texts(&field.name);
        let matches = texts.map_or(usize::from(!field.in_list), <[_]>::len);
        let shown = texts.into_iter().flatten().enumerate().map(|(index, text)| {
            let by = if picked { " that the borrower picked" } else { "" };
            let row = field.in_list.then(|| format!("row {} of {matches}", index + 1));
            let row = row.or(picked.then(|| "in one row".to_owned()));
            let words = row.map(|row| format!("{row}{by}{}", field.ties));
            Finding::new(names, FindingKind::Shown, text, Scope { words, matches, picked, is_whole: false })
        });
        let scope = || Scope {
            words: picked.then(|| "picked by the borrower".to_owned()),
            matches,
            picked,
            is_whole: false,
        };
        let absent = texts.filter(|texts| texts.is_empty());
        let absent = absent.map(|_| {
            if !picked {
                return Finding::new(names, FindingKind::Absent, "", Scope::default());
            }
            let sentence = format!("{} is absent, in the picked rows", field.name);
            Finding::of_test(names, FindingKind::Absent, &sentence, scope())
        });
        let has = |tests: [&str; 3]| tests.iter().any(|test| field.tests.contains_key(test));
        let kind = match () {
            _ if has(["at_least", "sum_at_least", "from"]) => FindingKind::AtLeast,
            _ if has(["at_most", "sum_at_most", "to"]) => FindingKind::AtMost,
            _ if field.is_id => FindingKind::Linked,
            _ => FindingKind::Equals,
        };
        let tested = (field.is_tested() || !field.show)
            .then(|| Finding::of_test(names, kind, &field.sentence, scope()));
        shown.chain(absent).chain(tested).collect()
    }

    /// Adds the fields to the report of a proof of `template`.
    pub fn fill(&self, template: &Template, report: &mut Report) {
        let Some(shape) = template.shape() else { return };
        for field in shape.fields() {
            let name = || field.name.clone();
            report.findings.extend(self.about(template, &field));
            report.labels.insert(name(), template.label(&field.name).to_owned());
            // An edit may have swapped one of them.
            let beside = (field.kind == "amount" && self.edits.is_empty()).then(|| shape.beside(&field.name));
            report.beside.extend(beside.filter(|texts| !texts.is_empty()).map(|texts| (name(), texts)));
            if let Some(texts) = self.texts(&field.name) {
                report
                    .fields
                    .insert(name(), if field.in_list { texts.into() } else { texts.concat().into() });
            }
            let bound =
                |tests: [&str; 2]| Some((name(), tests.iter().find_map(|it| field.tests.get(it))?.concat()));
            let is_reached = !field.may_have_none || field.tests.contains_key("sum_at_least");
            report.at_least.extend(bound(["sum_at_least", "at_least"]).filter(|_| is_reached));
            report.at_most.extend(bound(["sum_at_most", "at_most"]));
        }
        report.tables = self.tables.clone();
        let ignored = self.ignored.iter().cloned();
        report.ignored = ignored.map(|NewName { place, name }| IgnoredName { place, name }).collect();
        report.changes = self.ignored.iter().map(|new| change(template, new, self.edits.get(new))).collect();
    }

    /// Writes a line for each finding, each after a line break.
    pub fn write(&self, template: &Template, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for field in template.shape().iter().flat_map(|shape| shape.fields()) {
            self.about(template, &field).iter().try_for_each(|finding| write!(f, "\n{finding}"))?;
        }
        self.tables.iter().try_for_each(|table| write!(f, "\n{table}"))?;
        for new in &self.ignored {
            let Change { sentence, markup, .. } = change(template, new, self.edits.get(new));
            write!(f, "\nChanged   {sentence}")?;
            if !markup.is_empty() {
                write!(f, "\n            {}", in_quotes(&markup))?;
            }
        }
        Ok(())
    }
}
