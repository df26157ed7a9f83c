//! What a template asks of a response.

use blindnotary_page::{amount::Bounds, selector::Selector};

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
    /// The author's word that one page of a longer list will do for `all` or an absence.
    pub partial: bool,
    /// The author's word that the amount's sign is always in its own text, and never beside it or a picture.
    pub sign_inside: bool,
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
