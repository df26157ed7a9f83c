//! What a template asks of a response.

use blindnotary_page::{Patterns, amount::Bounds, selector::Selector};

use crate::form::TextForm;

/// Among a field's members, the author's word that whatever it shows may be shown.
pub const ANY_MEMBERS: &str = "any";

/// A part of a response, and what is to be established about it.
#[derive(Clone, Debug)]
pub struct Field {
    /// Its key in the template and in a report.
    pub name: String,
    /// What people read.
    pub label: String,
    /// Where it is.
    pub selector: Selector,
    /// Whether it may be absent. See [`Field::may_be_absent`].
    pub optional: bool,
    /// Whether the borrower picks one of several matches.
    pub any: bool,
    /// Whether every match counts.
    pub all: bool,
    /// Whether the bounds are on the total of all matches, and not on each. It implies `all`.
    pub sum: bool,
    /// For a sum in JSON, the pointer to the member of a row that tells an item from a total.
    pub item: Option<String>,
    /// The author's word that one page of a longer list will do for `all` or an absence.
    pub partial: bool,
    /// The author's word that the amount's sign is always in its own text, and never beside it or a picture.
    pub sign_inside: bool,
    /// What may stand in the line or row of each match in HTML.
    pub surroundings: Patterns,
    /// What may stand around its list in HTML, where it says that there is no other match.
    pub list: Patterns,
    /// Every kind of row that `{rows}` stands for in those.
    pub rows: Patterns,
    /// The place of each value that a shown object or list may have, or [`ANY_MEMBERS`].
    pub members: Vec<String>,
    /// What its shown text must be, if the template says.
    pub form: Option<TextForm>,
    /// Whether the proof may show the values for which a `!=` in the selector skips rows.
    pub shows_skipped: bool,
    /// What is established about it.
    pub test: Test,
    /// For an amount that is shown, how it must be spelled. It has no bounds.
    pub shown_amount: Option<Bounds>,
}

/// What is established about a field.
#[derive(Clone, Debug)]
pub enum Test {
    /// Its text is shown.
    Show,
    /// It is an amount within these bounds, and stays hidden.
    Within(Bounds),
    /// Its text is this.
    Equals(String),
    /// Its text is the value of the hole with this name, and is as hidden as that.
    EqualsHole(String),
}

impl Field {
    /// The name of the hole that it equals.
    pub fn hole(&self) -> Option<&str> {
        if let Test::EqualsHole(name) = &self.test { Some(name) } else { None }
    }

    /// Whether it is an element or an attribute that no list's pattern covers, so that a strict template must record
    /// its surroundings.
    pub fn needs_surroundings(&self) -> bool {
        self.selector.ends_in_html() && !self.is_whole_list()
    }

    /// Whether it is JSON in HTML, or may say that HTML has no other match, so that a strict template must record the
    /// page around it.
    pub fn needs_list(&self) -> bool {
        self.is_read_with_list() || (self.selector.is_html() && !self.selector.ends_in_html())
    }

    pub(crate) fn is_amount(&self) -> bool {
        self.shown_amount.is_some() || matches!(self.test, Test::Within(_))
    }

    /// Whether it is about every match in HTML, so that its list is held to a pattern on every page.
    pub fn is_whole_list(&self) -> bool {
        self.all && self.is_read_with_list()
    }

    /// Whether it may say that HTML, or JSON in it, has no other match, or is an amount in such JSON, so that no page
    /// can be read without its `list`.
    pub(crate) fn is_read_with_list(&self) -> bool {
        // The markup around JSON may hold the sign of an amount in it.
        self.selector.is_html()
            && (self.says_no_other() || (self.is_amount() && !self.selector.ends_in_html()))
    }

    /// Whether it may say that the page has no other match.
    pub fn says_no_other(&self) -> bool {
        // An element's only match has the page in its surroundings.
        let is_only = self.speaks_of_only_match() && !self.selector.ends_in_html();
        (self.all || self.may_be_absent() || is_only) && !self.partial
    }

    /// Whether a lender would take its one match in a list for all that there is. Further rows can't undo a lower
    /// bound, and a filter that is shown names the row that it means.
    pub fn speaks_of_only_match(&self) -> bool {
        let has_bound = matches!(self.test, Test::Within(_));
        let is_about_all = self.has_upper_bound() || (!has_bound && self.selector.has_wildcard());
        is_about_all && !self.all && !self.any && self.selector.searches_list()
    }

    /// Whether it says that an amount is at most so much.
    pub fn has_upper_bound(&self) -> bool {
        matches!(&self.test, Test::Within(bounds) if bounds.at_most().is_some())
    }

    /// Whether its verdict may be only that it is absent.
    pub fn may_be_shown_absent(&self) -> bool {
        matches!(self.test, Test::Show) && self.may_be_absent()
    }

    /// Whether a page in which nothing matches can satisfy it.
    pub fn may_be_absent(&self) -> bool {
        match &self.test {
            Test::Show => self.optional || self.all,
            Test::Within(bounds) if self.sum => bounds.admits_zero(),
            // "Each is at least 5,000" would be true of no accounts, and tell the lender nothing.
            Test::Within(bounds) => {
                self.all && self.optional && bounds.at_least().is_none() && self.selector.names_container()
            }
            Test::Equals(_) | Test::EqualsHole(_) => false,
        }
    }
}
