//! The review. It is shown while the proof is still being made, and a press counts only for what was on the screen.

use std::time::Duration;

use blindnotary_proof::Account;
use blindnotary_template::MaxAge;

use super::{Finished, Machine, Phase, accounts::Picking};
use crate::{AccountIndex, Choice, Trouble, ask::Accepted, screens::review::Disclosure};

pub(super) struct Review {
    /// The [digest](Disclosure::digest) of what the borrower was shown.
    digest: String,
    /// When that was first shown, which is as soon as the last page has arrived.
    shown_ms: u64,
    /// The proof of exactly that, once it is made, and its [age](Finished::age).
    proof: Option<(Vec<u8>, Duration)>,
    /// A press that waits for the proof.
    pending: Option<Choice>,
    /// Those on the screen.
    accounts: Vec<Account>,
}

impl Machine {
    pub(super) fn preview(&mut self, disclosure: Disclosure) {
        if self.attempts.picking.moved(&disclosure.accounts).is_none() {
            self.review(disclosure, None, false);
        }
    }

    fn review(&mut self, disclosure: Disclosure, proof: Option<(Vec<u8>, Duration)>, is_repeated: bool) {
        let is_other_account = self.attempts.picking.misses(&disclosure.accounts);
        self.show(self.names.review(&disclosure, is_repeated, is_other_account));
        let Disclosure { digest, accounts, .. } = disclosure;
        self.phase =
            Phase::Reviewing(Review { digest, shown_ms: self.now_ms, proof, pending: None, accounts }.into());
    }

    pub(super) fn proved(&mut self, accepted: &Accepted, Finished { proof, disclosure, age }: Finished) {
        if let Some(moved) = self.attempts.picking.moved(&disclosure.accounts) {
            self.attempts.picking = moved;
            return self.retry(accepted);
        }
        match &mut self.phase {
            Phase::Reviewing(review) if review.digest == disclosure.digest => {
                review.proof = Some((proof, age));
                let pending = review.pending.take();
                self.amend(|screen| screen.details = disclosure.details());
                if let Some(choice) = pending {
                    self.decide(accepted, choice);
                }
            }
            // A session that took a failed one's place may show otherwise.
            phase => {
                let is_repeated = matches!(phase, Phase::Reviewing(_));
                self.review(disclosure, Some((proof, age)), is_repeated);
            }
        }
    }

    pub(super) fn decide(&mut self, accepted: &Accepted, choice: Choice) {
        if self.screen.as_ref().is_some_and(|screen| screen.waiting.is_none()) {
            self.amend(|screen| screen.waiting = Some("One moment".to_owned()));
        }
        let Phase::Reviewing(review) = &mut self.phase else { return };
        let Some((proof, age)) = &mut review.proof else {
            review.pending = Some(choice);
            return;
        };
        if let Choice::Account(AccountIndex(index)) = choice {
            self.attempts.picking = review.accounts.get(index).map(Picking::of).unwrap_or_default();
            return self.retry(accepted);
        }
        if choice != Choice::Share {
            return self.await_another(accepted);
        }
        let proof = std::mem::take(proof);
        let made_ms = review.shown_ms.min(self.now_ms).saturating_sub(age.as_millis() as u64);
        let age = Duration::from_millis(self.now_ms - made_ms);
        if matches!(accepted.template.max_age(), MaxAge::Limit(limit) if age >= limit) {
            return self.explain(accepted, Trouble::TooOld.because(""));
        }
        self.share(accepted, &proof, made_ms);
    }
}
