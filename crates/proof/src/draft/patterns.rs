//! Proposing patterns for a template's fields in HTML, from its author's own page.

use blindnotary_page::{Match, PatternKind, Patterns, Quantity, Reader, merge_numbers, with_all_marks};
use blindnotary_template::{Field, Request, Test};
use serde::Serialize;

use crate::answers;

/// The most matches of one field whose surroundings are proposed. Each is a pattern of the whole page.
const MAX_SURROUNDINGS: usize = 8;

/// Markup of the author's page that none of a field's patterns fits.
#[derive(PartialEq, Serialize)]
pub struct ProposedPattern {
    /// The field's name.
    pub field: String,
    /// `surroundings`, `list`, `rows` or `members`.
    pub key: &'static str,
    /// A pattern that fits it.
    pub pattern: String,
}

/// The patterns that a strict template needs for the page of `reader`, and that `request` lacks.
pub(super) fn propose(request: &Request, reader: &mut Reader) -> Vec<ProposedPattern> {
    reader.set_strict(true);
    let fields = || request.fields().iter().filter(|field| field.selector.is_html());
    let mut all = |field| {
        let mut matches = answers::matches(field, Quantity::Candidates, reader).unwrap_or_default();
        matches.iter_mut().for_each(|found| found.in_recorded_list = field.is_whole_list() || field.any);
        if field.is_whole_list() {
            reader.leave_rows_free();
        }
        matches
    };
    let selected =
        Vec::from_iter(fields().filter(|field| !matches!(field.test, Test::Equals(_))).flat_map(&mut all));
    // One pattern of the whole page is enough, so beside it a plain text gets only its line.
    let is_plain = |field: &Field| {
        let is_amount = matches!(field.test, Test::Within(_)) || field.shown_amount.is_some();
        !(is_amount || field.any || field.all || field.needs_list())
    };
    let holds_page =
        fields().filter(|field| !field.may_be_absent() || field.needs_list()).min_by_key(|it| is_plain(it));
    let mut proposed: Vec<ProposedPattern> = Vec::new();
    for field in fields() {
        let Ok(matches) = answers::matches(field, Quantity::Candidates, reader) else { continue };
        let mut add = |key, pattern: String| {
            let mut earlier = proposed.iter_mut().filter(|it| it.field == field.name && it.key == key);
            match earlier.find_map(|it| Some((merge_numbers(&it.pattern, &pattern)?, it))) {
                Some((merged, earlier)) => earlier.pattern = merged,
                None => proposed.push(ProposedPattern { field: field.name.clone(), key, pattern }),
            }
        };
        let has_own =
            field.selector.ends_in_html() && (!field.is_whole_list() || !field.surroundings.is_empty());
        let lacking = matches.iter().filter(|found| has_own && lacks_surroundings(field, found, reader));
        for found in Vec::from_iter(lacking.take(MAX_SURROUNDINGS)) {
            let is_held = is_plain(field) && holds_page.is_some_and(|other| other.name != field.name);
            let line = is_held.then(|| reader.describe_line(found, &selected)).flatten();
            let described = line.map(|line| (line, Vec::new()));
            let described = described.or_else(|| reader.describe_surroundings(found, &matches, &selected));
            let Some((around, rows)) = described else { continue };
            let mut among_seen = found.clone();
            among_seen.rows = seen(&rows);
            if lacks_surroundings(field, &among_seen, reader) {
                add("surroundings", around);
            }
            rows.into_iter().for_each(|row| add("rows", row));
        }
        let is_open = field.needs_list() && reader.check_list(&matches, &field.list, &field.rows).is_err();
        let described = is_open.then(|| reader.describe_list(&matches, &selected));
        let Some((list, rows)) = described.flatten() else { continue };
        if reader.check_list(&matches, &field.list, &seen(&rows)).is_err() {
            add("list", list);
        }
        rows.into_iter().for_each(|row| add("rows", row));
    }
    proposed
}

fn lacks_surroundings(field: &Field, found: &Match, reader: &mut Reader) -> bool {
    (field.needs_surroundings() && field.surroundings.is_empty())
        || reader.text(found).is_err_and(|error| error.reason == Some("sign"))
}

/// Patterns that fit the page's own `rows`.
fn seen(rows: &[String]) -> Patterns {
    let rows = Vec::from_iter(rows.iter().map(|row| with_all_marks(row)));
    Patterns::parse(PatternKind::Row, rows.iter().map(String::as_str)).unwrap_or_default()
}
