//! Which account a proof takes, where the template takes one and several fit.

use blindnotary_proof::Account;
use blindnotary_template::Template;

use super::Machine;
use crate::{AccountIndex, Choice, Trouble, ask::Accepted, trouble::Diagnosis};

/// What the borrower has said about the account.
#[derive(Default)]
pub(super) struct Picking {
    /// The row that the next proof takes, as the prover names it. That is only its place among the rows that fit.
    pub pick: Option<(String, usize)>,
    /// The [id](Account::id) of the account that the borrower chose in a review.
    chosen: Option<String>,
    /// Whether that account has been followed to another place.
    has_moved: bool,
    /// The trouble for which the borrower is going through their accounts in turn.
    trouble: Option<Diagnosis>,
}

impl Picking {
    pub fn of(account: &Account) -> Self {
        Self { pick: Some(account.pick.clone()), chosen: Some(account.id.clone()), ..Self::default() }
    }

    /// Whether a proof that offers these `accounts` takes another than the borrower chose.
    pub fn misses(&self, accounts: &[Account]) -> bool {
        self.chosen.as_ref().is_some_and(|id| !accounts.iter().any(|it| it.is_taken && it.id == *id))
    }

    /// Where the chosen account is now, if a proof missed it because another has come or gone.
    pub fn moved(&self, accounts: &[Account]) -> Option<Self> {
        let account = accounts.iter().find(|it| !it.is_taken && self.chosen.as_ref() == Some(&it.id))?;
        (self.pick.is_some() && !self.has_moved).then(|| Self { has_moved: true, ..Self::of(account) })
    }
}

/// The field whose row chooses which documents the template fetches.
fn account_field(template: &Template) -> Option<String> {
    let shape = template.shape()?;
    let has_documents = (0..template.requests().len()).any(|it| shape.document(it).is_some());
    let mut fields = shape.fields().filter(|it| it.is_picked && !it.in_list && !it.is_link && has_documents);
    fields.find(|field| template.holes().iter().any(|hole| hole.name == field.name)).map(|field| field.name)
}

impl Machine {
    /// Proves with the account at this place, after a trouble.
    pub(super) fn try_account(&mut self, accepted: &Accepted, index: usize) {
        self.attempts.picking.pick = account_field(&accepted.template).map(|name| (name, index));
        self.attempts.picking.chosen = None;
        self.retry(accepted);
    }

    /// Forgets the pick, which may be what failed. It gives the trouble to show and any button for the next account, or
    /// nothing if it has gone on to that account by itself.
    pub(super) fn after_account(
        &mut self,
        accepted: &Accepted,
        diagnosis: Diagnosis,
    ) -> Option<(Diagnosis, Option<Choice>)> {
        let picking = &mut self.attempts.picking;
        let (pick, first) = (picking.pick.take(), picking.trouble.take());
        let next = match (pick, first) {
            (Some(_), Some(first)) if diagnosis.lacks_row => return Some((first, None)),
            (Some((_, index)), Some(_)) => index + 1,
            _ => 0,
        };
        let may_be_accounts =
            matches!(diagnosis.trouble, Trouble::Unreadable | Trouble::Unmet | Trouble::ListGoesOn);
        if !may_be_accounts || account_field(&accepted.template).is_none() {
            return Some((diagnosis, None));
        }
        picking.trouble = Some(diagnosis.clone());
        // The first place may have the very account that was taken with no pick.
        if next == 1 {
            self.try_account(accepted, next);
            return None;
        }
        Some((diagnosis, Some(Choice::Account(AccountIndex(next)))))
    }
}
