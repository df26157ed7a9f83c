//! What a trial asks its author, and how much of that may enter the draft.
//!
//! A template goes to every borrower, and no form tells the author's own text from the bank's. So a place or a pattern
//! is written only if two customers' pages have it, and never with its samples. The author copies the rest.

use blindnotary_page::{merge_patterns, numbered, open_questions, without_samples};
use blindnotary_template::{UNDECIDED, is_inside, with_forms, with_neighbours, with_pattern};
use serde_json::{Value, json};

use super::trial::TriedPage;
use crate::neighbours::{self, Proposal};

/// What a draft leaves open about some customers' pages for one of its requests.
pub struct Questions {
    request: usize,
    /// The neighbours, each with whether it may be written.
    pub places: Vec<(Proposal, bool)>,
    /// The patterns and the members.
    pub patterns: Vec<PatternQuestion>,
    /// The fields that lack a form, each with one that all its texts have.
    pub forms: Vec<(String, String)>,
}

/// A pattern or a member that a field lacks.
pub struct PatternQuestion {
    /// The field's name.
    pub field: String,
    /// `surroundings`, `list`, `rows` or `members`.
    pub key: &'static str,
    /// The pattern, with samples of the pages in its questions.
    pub sampled: String,
    /// Whether it may be written, since two customers' pages have all its text, or the draft has that already.
    pub is_shared: bool,
    /// The draft's undecided pattern that it grew from.
    replaces: Option<String>,
}

impl PatternQuestion {
    /// The pattern as a draft has it, with a number in each question, and the samples for each number.
    pub fn numbered(&self) -> (String, Vec<&str>) {
        let (pattern, samples) = numbered(&self.sampled);
        (format!("{UNDECIDED}{pattern}"), samples)
    }
}

impl Questions {
    /// Compares `pages`, which are different customers' answers to the `request` with this index of the `draft`.
    pub fn new(draft: &str, request: usize, pages: &[&TriedPage]) -> Self {
        let has = |page: &TriedPage, place: &str| {
            page.undecided.iter().any(|it| it.place == place || is_inside(&it.place, place))
        };
        let draft: Value = serde_json::from_str(draft.trim_start_matches('\u{feff}')).unwrap_or_default();
        let recorded = &draft["requests"][request];
        let places = neighbours::merged(pages.iter().flat_map(|page| page.undecided.clone())).into_iter();
        let places = places.map(|it| {
            let customers = pages.iter().filter(|page| has(page, &it.place)).count();
            let is_shared = customers > 1 || recorded["neighbours"].get(&it.place).is_some();
            (it, is_shared)
        });
        let mut patterns = Vec::new();
        pages.iter().for_each(|page| add_patterns(&mut patterns, &recorded["fields"], page));
        let forms = pages.iter().take(1).flat_map(|page| &page.forms);
        let forms = forms.filter(|form| pages.iter().all(|page| page.forms.contains(form)));
        Self { request, places: places.collect(), patterns, forms: forms.cloned().collect() }
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.places.is_empty() && self.patterns.is_empty() && self.forms.is_empty()
    }

    /// `draft` as a template of version 2, with all that may be written.
    pub fn record(&self, draft: &str) -> String {
        let places = self.places.iter().filter(|(_, is_shared)| *is_shared);
        let places = places.map(|(it, _)| (self.request, it.place.clone(), it.decision.clone()));
        let draft = with_forms(&with_neighbours(draft, &Vec::from_iter(places)), &self.forms);
        self.patterns.iter().filter(|it| it.is_shared).fold(draft, |draft, it| {
            with_pattern(&draft, (&it.field, it.key), it.replaces.as_deref(), &it.numbered().0)
        })
    }

    /// What the author must copy into the request, with its keys, if the rest `was_recorded`.
    pub fn to_copy(&self, was_recorded: bool) -> Value {
        let mut request = json!({});
        for (it, _) in self.places.iter().filter(|(_, is_shared)| !(was_recorded && *is_shared)) {
            request["neighbours"][&it.place] = it.decision.clone();
        }
        for (field, form) in self.forms.iter().filter(|_| !was_recorded) {
            request["fields"][field]["form"] = json!(form);
        }
        for it in self.patterns.iter().filter(|it| !(was_recorded && it.is_shared)) {
            let list = &mut request["fields"][&it.field][it.key];
            let earlier = list.as_array().into_iter().flatten().cloned();
            *list = earlier.chain([json!(it.numbered().0)]).collect();
        }
        request
    }
}

/// Merges each pattern of `page` with the most similar one of an earlier customer's, or of the draft's `fields`.
fn add_patterns(asked: &mut Vec<PatternQuestion>, fields: &Value, page: &TriedPage) {
    let mut own = Vec::new();
    for new in &page.patterns {
        let recorded = &fields[&new.field][new.key];
        let recorded = recorded.as_array().map_or(std::slice::from_ref(recorded), Vec::as_slice);
        let is_taken = |old: &&str| asked.iter().any(|it| it.replaces.as_deref() == Some(old));
        let in_draft = recorded.iter().filter_map(Value::as_str).filter(|old| !is_taken(old));
        let in_draft = in_draft
            .map(|old| (Source::Draft(old), without_samples(old.strip_prefix(UNDECIDED).unwrap_or(old))));
        let earlier = asked.iter().enumerate().filter(|(_, it)| (&it.field, it.key) == (&new.field, new.key));
        let earlier = earlier.map(|(at, it)| (Source::Asked(at), it.sampled.clone()));
        let merged = earlier.chain(in_draft).filter_map(|(source, old)| {
            let merged = merge_patterns(&old, &new.pattern)?;
            let freedom = merged.matches("{text").count() + merged.matches("{markup").count();
            Some(((without_samples(&merged) != without_samples(&old), freedom), source, merged))
        });
        let question = |sampled, is_shared, replaces| PatternQuestion {
            field: new.field.clone(),
            key: new.key,
            sampled,
            is_shared,
            replaces,
        };
        match merged.min_by_key(|(distance, ..)| *distance) {
            Some((_, Source::Asked(at), merged)) => (asked[at].sampled, asked[at].is_shared) = (merged, true),
            Some((_, Source::Draft(old), merged))
                if old.starts_with(UNDECIDED) || open_questions(old) > 0 =>
            {
                asked.push(question(merged, true, Some(old.to_owned())))
            }
            Some(((false, _), Source::Draft(_), _)) => {}
            Some((_, Source::Draft(_), merged)) => asked.push(question(merged, true, None)),
            // A customer's patterns aren't merged with each other, since they may agree on that customer's own text.
            None => own.push(question(new.pattern.clone(), false, None)),
        }
    }
    asked.extend(own);
}

/// Where an earlier pattern is from.
enum Source<'d> {
    Draft(&'d str),
    Asked(usize),
}
