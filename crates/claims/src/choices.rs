//! The borrower's side of a template: learning from a response, and making one proof of them all.

use std::collections::BTreeMap;

use blindnotary_template::{Template, Values};
use blindnotary_tls::Plaintext;
use serde::Deserialize;

use crate::{
    Contents, Draft, HeadStart, Pages, Recording, Redirected,
    consent::Given,
    error::{Kind, Result},
    shaped::{self, accounts::is_choice},
};

/// The little that a template leaves to the borrower. In JSON the names are in camel case.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields, default)]
#[cfg_attr(feature = "typescript", derive(ts_rs::TS), ts(optional_fields))]
pub struct Choices {
    /// For a field of a list that takes one row, which of the rows that fit is meant, from 0. In a stored capture of
    /// version 1 or 2 it is a match of a field with `any`. The default is the first with which the page meets the template.
    pub picks: BTreeMap<String, usize>,
    /// The names of the holes and cookies that are no secrets, and so may be shown or tested.
    pub show_credentials: Vec<String>,
    /// The borrower's consent to what needs it. Each entry is the very text of one item, or the digest of all items
    /// that a refusal has given.
    pub agree: Vec<String>,
    /// The caller's promise to show the borrower every item of the report's `needs_consent`, and to pass the proof on
    /// only if they agree. It never lets a secret through.
    pub will_review: bool,
    /// What the borrower permits that is otherwise refused: a host that may get their values, a request by its
    /// name, as in `GET bank.example/me`, or a word such as `repeats`.
    pub allow: Vec<String>,
}

impl Choices {
    #[doc(hidden)]
    pub fn given(&self) -> Given<'_> {
        Given { no_secrets: &self.show_credentials, agree: &self.agree, will_review: self.will_review }
    }

    /// Fails unless each pick names a field of the template whose row the borrower picks.
    pub fn check_picks(&self, template: &Template) -> Result<()> {
        self.picks.keys().try_for_each(|name| {
            let is_open = template.fields().any(|field| field.any && field.name == *name)
                || template
                    .shape()
                    .is_some_and(|it| it.fields().any(|it| it.name == *name && is_choice(&it)));
            Kind::Usage.unless(is_open, format_args!("the template has no field {name} with any row to pick"))
        })
    }
}

/// Sets each hole that the response to the request `index` gives. It came over an ordinary connection.
///
/// No proof rests on that response: a lender compares the holes with the pages that a notary attested.
pub fn learn(
    template: &Template,
    index: usize,
    plaintext: &Plaintext,
    values: &mut Values,
    (earlier, choices): (&[Redirected], &Choices),
) -> Result<()> {
    let pages = Pages::new(template).ok_or_else(|| Kind::Usage.error("the template has no shape"))?;
    let mut pages = pages.showing(&choices.show_credentials).picking(&choices.picks).for_login(values);
    pages.add_earlier(earlier);
    pages.add_unattested(index, &template.fill(index, values)?, plaintext)?;
    pages.learn(&[index], values)
}

impl Draft {
    /// Makes the proof of a template of version 3, from sessions whose attestations don't exist yet.
    ///
    /// `preview` is given all that the proof will show, before the slow part of making it.
    pub fn of_template(
        head_start: HeadStart,
        template: &Template,
        sessions: (&[&Recording], &[Vec<usize>]),
        (earlier, choices): (&[Redirected], &Choices),
        preview: impl FnOnce(&Contents),
    ) -> Result<Self> {
        shaped::plan::draft(head_start, template, sessions, (earlier, choices), preview)
    }
}
