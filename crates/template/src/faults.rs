//! Faults that keep every proof of a readable template from being valid, and claims that version 2 can't check.
//!
//! Neither stops a proof from being made or opened, since stored proofs hold such templates.

use blindnotary_page::{
    neighbours::{Decision, Neighbours, covers},
    selector::Part,
};
use serde_json::Value;

use crate::{
    field::{Field, Test},
    mistakes::Mistakes,
    open::list_len,
    request::Request,
    template::Template,
};

impl Template {
    /// Fails if it is of version 2, and contradicts itself or leaves a field's form or markup open. One of version 3 fails
    /// if its link could pair two people, if no proof could show one of its lists to be whole, or if it leaves open
    /// what could contradict its claim.
    pub fn check_faults(&self) -> Result<(), Mistakes> {
        let mut mistakes = Mistakes::default();
        if self.shape().is_some() {
            mistakes.note("link", self.check_link_is_unique());
            let checks =
                [self.check_whole_lists(), self.check_ends(), self.check_skips(), self.check_fetches()];
            mistakes.0.extend(checks.into_iter().filter_map(Result::err).flat_map(|it| it.0));
        }
        for (index, request) in self.requests.iter().enumerate().filter(|_| self.is_strict) {
            check_decisions(request.neighbours(), &format!("requests[{index}].neighbours"), &mut mistakes);
            for field in &request.fields {
                let at = format!("requests[{index}].fields.{}", field.name);
                field.check_described(&at, &mut mistakes);
                field.check_filters(request.neighbours(), &at, &mut mistakes);
            }
        }
        if mistakes.0.is_empty() { Ok(()) } else { Err(mistakes) }
    }

    /// Fails if it is of version 2, and the names that a request pins show that it must pin a key too.
    pub fn check_pins(&self) -> Result<(), Mistakes> {
        let mut mistakes = Mistakes::default();
        for (index, request) in self.requests.iter().enumerate().filter(|_| self.is_strict) {
            let names = Vec::from_iter(request.certificate.names().cloned());
            mistakes.note(&format!("requests[{index}].certificate"), request.check_key_pin(&names));
        }
        if mistakes.0.is_empty() { Ok(()) } else { Err(mistakes) }
    }

    /// Each reason why a lender with default settings may find its proofs only genuine, as far as it tells by itself.
    pub fn obstacles(&self) -> Vec<String> {
        if !self.is_strict {
            return self.open_questions().into_iter().chain(self.unread()).collect();
        }
        let faults =
            [self.check_shape(), self.check_faults(), self.check_pins()].into_iter().filter_map(Result::err);
        faults.map(|it| it.to_string()).chain(self.withdrawn()).chain(self.unread()).collect()
    }

    /// For each field on which version 2 can't give a verdict of valid, the reason. A field that may be absent is
    /// among them, though a proof in which it is there can be valid.
    pub fn withdrawn(&self) -> Vec<String> {
        self.fields().filter(|_| self.is_strict).filter_map(|field| field.withdrawn(None)).collect()
    }
}

impl Request {
    /// Fails if a certificate with these `names` has the request's host only by a wildcard, and no key is pinned.
    pub fn check_key_pin(&self, names: &[String]) -> Result<(), String> {
        self.certificate.check_key_pin(self.host(), names)
    }
}

impl Field {
    /// Why version 2 can't check what it claims, if that is so. `shown` has the texts of a shown field in one proof.
    pub fn withdrawn(&self, shown: Option<&[String]>) -> Option<String> {
        let constant = if let Test::Equals(text) = &self.test { Some(text) } else { None };
        let texts = || shown.into_iter().flatten().chain(constant).filter(|_| self.selector.is_in_body());
        let has_list = |text: &String| {
            list_len(text).is_some() || serde_json::from_str(text).is_ok_and(|it| holds_list(&it))
        };
        let shows_list = self.selector.is_in_body()
            && (self.members.iter().any(|place| place.split('/').any(|step| step == "*"))
                || texts().any(has_list));
        let is_only_row = self.selector.names_no_row() && !self.any && !matches!(self.test, Test::Within(_));
        let is_about_all =
            (self.all && self.selector.searches_list()) || self.speaks_of_only_match() || is_only_row;
        let may_lack_match =
            self.may_be_absent() && !(self.all && self.partial && shown.is_some_and(|it| !it.is_empty()));
        let is_absent = (may_lack_match && shown.is_none_or(<[String]>::is_empty))
            || texts().any(|text| list_len(text) == Some(0));
        let (claim, risk) = match () {
            _ if self.sum => ("a sum", "a row may be listed twice or be left off the page"),
            _ if (is_about_all || shows_list) && !self.partial => {
                ("a whole list", "the page may have only a part of it")
            }
            _ if is_absent => ("an absence", "an error or a part of a list lacks it too"),
            _ if self.selector.has_index() || matches!(self.selector.part, Part::Bytes(_)) => {
                ("an index", "something else may stand at that position")
            }
            _ if self.selector.searches_script() => {
                ("JSON in a script", "the script may give it another meaning")
            }
            _ => return None,
        };
        Some(format!("{} rests on {claim}, and {risk}", self.name))
    }

    fn check_described(&self, at: &str, mistakes: &mut Mistakes) {
        let is_one_text = matches!(self.test, Test::Show)
            && (self.selector.is_in_body() || matches!(self.selector.part, Part::Header(_)))
            && self.members.is_empty()
            && self.shown_amount.is_none();
        mistakes.unless(
            !is_one_text || self.form.is_some(),
            at,
            "a placeholder such as false or a dash would pass for its value, so it needs \"form\": name, date, number \
             or text",
        );
        for (lacks, key) in [
            (self.needs_surroundings() && self.surroundings.is_empty(), "surroundings"),
            (self.needs_list() && self.list.is_empty(), "list"),
        ] {
            let problem = format_args!(
                "the markup around it may change its meaning, as \"no longer\" does before \"employed\", so it needs a \
                 pattern under \"{key}\""
            );
            mistakes.unless(!lacks, at, problem);
        }
    }

    /// A filter that no row can pass proves of everybody that they have no such row.
    fn check_filters(&self, decisions: &Neighbours, at: &str, mistakes: &mut Mistakes) {
        let comparisons = self.selector.comparisons();
        for (index, test) in comparisons.iter().enumerate().filter(|(_, it)| it.equal || !it.is_nothing) {
            let (place, constant) = (&test.place, &test.constant);
            for (decided, decision) in decisions.iter().filter(|(decided, _)| covers(decided, place)) {
                mistakes.unless(
                    !matches!(decision, Decision::OneOf(values) if !values.contains(constant)),
                    at,
                    format_args!(
                        "its filter compares with {constant}, which is none of the values that \"neighbours\" lists at \
                         {decided}. Spell it alike in both, accents and capitals too"
                    ),
                );
            }
            let others = comparisons[..index].iter().chain(&comparisons[index + 1..]);
            let is_ruled_out = (others.filter(|other| other.place == *place))
                .any(|other| other.equal != (other.constant == *constant));
            let problem = format_args!("its filter has tests of {place} that no row can pass together");
            mistakes.unless(!(test.equal && is_ruled_out), at, problem);
        }
    }
}

/// Whether `value` is an array, or an object with one at any depth.
fn holds_list(value: &Value) -> bool {
    value.is_array() || value.as_object().is_some_and(|members| members.values().any(holds_list))
}

/// A reader holds an item that has a decision of its own to that alone, so it must be no wider than those under `*`.
fn check_decisions(decisions: &Neighbours, at: &str, mistakes: &mut Mistakes) {
    for (own, decision) in decisions {
        let Some((outer, step)) = own.rsplit_once('/') else { continue };
        if ["*", "~keys", "~others", "~empty"].contains(&step) {
            continue;
        }
        let each = format!("{outer}/*");
        let is_lifted =
            |(other, general): &(&String, &Decision)| match (other.strip_prefix(&each), general, decision) {
                (_, Decision::Any, _) | (None, ..) => false,
                (Some(""), Decision::OneOf(all), Decision::OneOf(values)) => {
                    values.iter().any(|it| !all.contains(it))
                }
                (Some(""), ..) => *general != decision,
                (Some(rest), ..) => rest.starts_with('/'),
            };
        if let Some((other, _)) = decisions.iter().find(is_lifted) {
            mistakes.add(
                &format!("{at}.{own}"),
                format_args!(
                    "this would lift the decision at {other} for one item. Delete it, or allow no more here"
                ),
            );
        }
    }
}
