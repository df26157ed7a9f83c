//! The review. It is shown while the proof is still being made, and a press counts only for what was on the screen.

use std::collections::BTreeMap;

use super::{Finished, Machine, Order, Phase};
use crate::{
    Choice,
    ask::Accepted,
    screens::review::{Disclosure, OpenField},
};

#[derive(Default)]
pub(super) struct Review {
    /// The [digest](Disclosure::digest) of what the borrower was shown.
    digest: String,
    open: Vec<OpenField>,
    /// The proof of exactly that, once it is made.
    proof: Option<Vec<u8>>,
    /// A press that waits for the proof.
    pending: Option<Choice>,
    picks: BTreeMap<String, usize>,
    /// The position among the open fields of the one that is being picked, and its matches.
    picking: (usize, Vec<String>),
}

impl Machine {
    pub(super) fn preview(&mut self, disclosure: Disclosure) {
        self.review(disclosure, Review::default(), false);
    }

    fn review(&mut self, disclosure: Disclosure, rest: Review, is_repeated: bool) {
        self.show(self.names.review(&disclosure, is_repeated));
        self.phase =
            Phase::Reviewing(Review { digest: disclosure.digest, open: disclosure.open, ..rest }.into());
    }

    pub(super) fn proved(&mut self, accepted: &Accepted, Finished { proof, disclosure }: Finished) {
        match &mut self.phase {
            Phase::Reviewing(review) if review.digest == disclosure.digest => {
                review.proof = Some(proof);
                let pending = review.pending.take();
                self.amend(|screen| screen.details = disclosure.details());
                if let Some(choice) = pending {
                    self.decide(accepted, choice);
                }
            }
            // A session that took a failed one's place may show otherwise.
            phase => {
                let is_repeated = matches!(phase, Phase::Reviewing(_));
                self.review(disclosure, Review { proof: Some(proof), ..Review::default() }, is_repeated);
            }
        }
    }

    pub(super) fn decide(&mut self, accepted: &Accepted, choice: Choice) {
        if self.screen.as_ref().is_some_and(|screen| screen.waiting.is_none()) {
            self.amend(|screen| screen.waiting = Some("One moment".to_owned()));
        }
        let Phase::Reviewing(review) = &mut self.phase else { return };
        let Some(proof) = &mut review.proof else {
            review.pending = Some(choice);
            return;
        };
        // Another choice among several matches needs no new session.
        let order = match choice {
            Choice::Field(index) => {
                review.picking.0 = index;
                Order::Candidates(review.open[index].name.clone())
            }
            Choice::Match(index) => {
                review.picks.insert(review.open[review.picking.0].name.clone(), index);
                Order::Pick(review.picks.clone())
            }
            Choice::Share => {
                let proof = std::mem::take(proof);
                return self.share(accepted, &proof);
            }
            _ => return self.await_another(accepted),
        };
        self.order(order);
    }

    pub(super) fn offer(&mut self, candidates: Vec<String>) {
        let Phase::Reviewing(review) = &mut self.phase else { return };
        let screen = review.open[review.picking.0].pick(&candidates, false);
        review.picking.1 = candidates;
        self.show(screen);
    }

    pub(super) fn picked(&mut self, finished: Option<Finished>) {
        let Phase::Reviewing(review) = &mut self.phase else { return };
        let Some(Finished { proof, disclosure }) = finished else {
            let screen = review.open[review.picking.0].pick(&review.picking.1, true);
            return self.show(screen);
        };
        let picks = std::mem::take(&mut review.picks);
        self.review(disclosure, Review { proof: Some(proof), picks, ..Review::default() }, false);
    }
}
