//! Holding a field of HTML to the patterns that its template records.

use std::{collections::BTreeSet, ops::Range};

use super::{Match, Place, Reader};
use crate::{
    Edition, Patterns,
    error::{Kind, Result},
    html::pattern::{Matched, Subject},
    selector::{Query, Selector},
};

impl Match {
    /// Whether a pattern says what may stand around it.
    pub(super) fn is_recorded(&self) -> bool {
        self.in_recorded_list || !self.surroundings.is_empty()
    }

    /// The element of a match in HTML, and the attribute if it is one's value.
    pub(super) fn in_html(&self) -> Option<Matched> {
        match self.place {
            Place::Element(element, _) => Some((element, None)),
            Place::Attribute(element, value) => Some((element, Some(value))),
            Place::Json(_) => None,
        }
    }
}

fn in_html(matches: &[Match]) -> Vec<Matched> {
    matches.iter().filter_map(Match::in_html).collect()
}

impl Reader<'_, '_> {
    /// Objects unless a match has the surroundings that are recorded for it, if any are.
    pub fn check_surroundings(&mut self, found: &Match) -> Result<()> {
        let Some(place) = found.in_html().filter(|_| !found.surroundings.is_empty()) else { return Ok(()) };
        let (page, tape) = self.document()?;
        if let Some(digits) = page.has_surroundings(tape, place, (&found.surroundings, &found.rows))? {
            self.shown_digits.extend(digits);
            return Ok(());
        }
        self.object(
            "sign",
            "what stands around it isn't as the template's \"surroundings\" record it, and what differs may change its \
             sign, unit or meaning. Its author can move on with `template upgrade`",
        )
    }

    /// Notes that `selector`, which has just given `matches`, means all of its list. Until the next selector, patterns
    /// record each script that may hold further rows.
    pub fn record_scripts(&mut self, selector: &Selector, matches: &[Match]) -> Result<()> {
        let Some((page, query)) = self.document.as_mut().zip(selector.query()) else { return Ok(()) };
        if query.attribute.is_some() || !query.paths.is_empty() {
            return page.record_possible_rows(self.tape, query);
        }
        // If all were renamed, nothing would tell such a list from one of ordinary elements, beside a proxy's scripts.
        let name = query.last_compound().and_then(|it| it.name.as_ref());
        if name.is_some_and(|it| it.eq_ignore_ascii_case("script"))
            || (query.searches_list() && in_html(matches).iter().any(|found| page.is_script(found.0)))
        {
            let problem = "its rows are the texts of scripts, which patterns skip, so a renamed one would be missed. Select \
                           JSON or an attribute in them, or give the field \"partial\": true";
            return self.object("changed", problem);
        }
        Ok(())
    }

    /// Objects if a script may be a renamed row of the list in which `selector` has just found no match. That is so if
    /// neither it nor the patterns of the `rows` say what a row is.
    pub fn check_empty_list(&mut self, selector: &Selector, rows: &Patterns) -> Result<()> {
        let Some((page, query)) = self.document.as_ref().zip(selector.query()) else { return Ok(()) };
        let are_rows_known = query.attribute.is_some()
            || !query.paths.is_empty()
            || query.last_compound().is_some_and(|it| it.name.is_some())
            || rows.has_values_only_outside_scripts();
        if are_rows_known || !page.has_script_with_text(self.tape, &self.containers)? {
            return Ok(());
        }
        self.object(
            "changed",
            "it has no match, but a script in its container may be a renamed row. The template must say what a row is: \
             name its element in the selector, as in td.owed, or record \"rows\" from a page that has some",
        )
    }

    /// What the pattern of a list is about, if the last selector gave `matches`.
    fn subject(&self, matches: &[Match]) -> Subject {
        let start =
            |found: &Match| if let Place::Json(node) = found.place { Some(node.spelled.start) } else { None };
        let starts = BTreeSet::from_iter(matches.iter().filter_map(start));
        let has_match = |&(id, value): &Matched| {
            let text = value.or_else(|| self.document.as_ref()?.source(id).ok());
            text.is_some_and(|text| starts.range(text.range()).next().is_some())
        };
        let mut matches = in_html(matches);
        matches.extend(self.last_sources.iter().copied().filter(has_match));
        Subject { matches, sources: self.last_sources.clone(), containers: self.containers.clone() }
    }

    /// Objects unless the list of `matches`, which the last selector gave, fits one of `patterns`, and each row in it
    /// fits one of `rows`.
    pub fn check_list(&mut self, matches: &[Match], patterns: &Patterns, rows: &Patterns) -> Result<()> {
        let subject = self.subject(matches);
        let (page, tape) = self.document()?;
        if let Some(digits) = page.has_list(tape, &subject, (patterns, rows))? {
            self.shown_digits.extend(digits);
            return Ok(());
        }
        self.object(
            "changed",
            "the page isn't as the template's \"list\" and \"rows\" record it, so it may have a sign, a row that \
             the selector misses, a total, a further page or an error. Its author can move on with `template upgrade`",
        )
    }

    /// Fails if a pattern has disclosed a digit of an amount that is only bounded. This protects the borrower, so only
    /// a prover checks it.
    pub(super) fn check_amounts_stay_hidden(&self) -> Result<()> {
        let is_shown = |range: &Range<usize>| self.shown_digits.range(range.clone()).next().is_some();
        let problem = "a pattern would show digits of an amount that is to stay hidden";
        Kind::Disclosure.unless(!self.tape.is_planning() || !self.bounded.iter().any(is_shown), problem)
    }

    /// Objects if `selector`, which has just given `matches`, names a table's column and misses it in some row. This
    /// is for a list that has no pattern.
    pub fn check_column(&mut self, selector: &Selector, matches: &[Match]) -> Result<()> {
        let compound = selector.query().and_then(Query::last_compound);
        let Some((page, compound)) = self.document.as_ref().zip(compound) else { return Ok(()) };
        let is_asked = self.edition >= Edition::V4 && selector.ends_in_html();
        let elements = Vec::from_iter(in_html(matches).iter().map(|found| found.0));
        if !is_asked || !page.has_row_without_cell(self.tape, (&elements, &self.containers), compound)? {
            return Ok(());
        }
        self.object(
            "changed",
            "a row of the table has no match, as if its cell had been renamed. If the selector is meant to pass over \
             such rows, record them as \"rows\" in a template of version 2, or give the field \"partial\": true",
        )
    }
}
