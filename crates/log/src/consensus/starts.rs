//! Which process stands for each Raft id. No I/O.
//!
//! Recovery assumes that a replica's last process is dead. If its disk was cloned, that process may only be cut off, and
//! the two could then give their one vote to both sides of a partition. So a process *claims* its id before it takes
//! part, with a number above the last claim's, and each message of Raft or of a recovery carries all known claims.
//!
//! Those who help a start have then heard its claim, and they meet every quorum. They vote for no candidate that
//! hadn't heard it when its term began. So every later leader shows the claim, and the earlier process, which is
//! *superseded* by the first message that does, answers none of them.
//!
//! The operator's word that a seat is gone travels in the same way, so every later leader knows of it, and shows it to that
//! seat if it returns. So does the term at which the log last resumed after an outage.
//!
//! A disk that such a recovery didn't hear may have batches of later terms all the same, if the clocks were wrong. Terms
//! then don't say which history is the log's, so it *contests* them, and every disk keeps its last batches.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_trust::MAX_REPLICAS;
use serde::{Deserialize, Serialize};

use crate::raft::types::{RaftId, Vote};

/// One process's claim to a Raft id. The greater one holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub number: u64,
    /// Random, since two clones would choose one number.
    pub token: u64,
}

/// That the log has gone on without a seat's disk, on the operator's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GivenUp {
    pub seat: u8,
    /// Every leader since has a later term, and every batch that may be lost has an earlier one.
    pub term: u64,
    /// The beginning of the word's hash.
    pub word: u64,
}

/// The latest claim to each Raft id.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Starts(pub BTreeMap<RaftId, Claim>);

impl Starts {
    pub fn highest_number(&self) -> u64 {
        self.0.values().map(|claim| claim.number).fold(0, u64::max)
    }

    /// The term of the latest word that gave `seat` up.
    pub fn given_up_at(&self, seat: u8) -> Option<u64> {
        self.0.get(&RaftId::given_up(seat)).map(|claim| claim.number)
    }

    /// The term at which the log last resumed after an outage.
    pub fn resumed_at(&self) -> Option<u64> {
        self.resumption().map(|claim| claim.number)
    }

    /// That term, with the token of the start that gathered the testimonies.
    pub fn resumption(&self) -> Option<Claim> {
        self.0.get(&RaftId::RESUMED).copied()
    }

    /// The latest term of a batch on a disk that contests an outage's term.
    pub fn contested_at(&self) -> Option<u64> {
        self.0.get(&RaftId::CONTESTED).map(|claim| claim.number)
    }

    /// Whether it has each claim of `other`, or a later one. No answer waits for the term of an outage to be known or saved,
    /// since that spreads during an election, which slow disks would then never finish.
    pub fn covers(&self, other: &Self) -> bool {
        other.0.iter().all(|(id, claim)| *id == RaftId::RESUMED || self.0.get(id) >= Some(claim))
    }
}

/// What one process knows of the claims.
pub(crate) struct Register {
    id: RaftId,
    known: Starts,
    own: Option<Claim>,
    /// What it showed when its latest candidacy began.
    term: Option<(Vote, Starts)>,
    /// The tokens of the starts for which this disk has testified, or may have before this process.
    witnessed: BTreeSet<u64>,
    /// The latest term at which the log resumed without a testimony of this disk.
    passed_over: Option<u64>,
    /// Gives the term of this disk's last batch.
    last_term: Box<dyn Fn() -> u64 + Send>,
}

impl Register {
    pub fn new(id: RaftId, known: Starts, last_term: impl Fn() -> u64 + Send + 'static) -> Self {
        let witnessed = known.0.values().map(|claim| claim.token).collect();
        Self {
            id,
            known,
            own: None,
            term: None,
            witnessed,
            passed_over: None,
            last_term: Box::new(last_term),
        }
    }

    pub fn known(&self) -> &Starts {
        &self.known
    }

    pub fn learn(&mut self, starts: &Starts) {
        if let Some(resumed) = starts.0.get(&RaftId::RESUMED)
            && Some(resumed) > self.known.0.get(&RaftId::RESUMED)
            && !self.witnessed.contains(&resumed.token)
        {
            self.passed_over = Some(resumed.number);
            let last_term = (self.last_term)();
            if last_term > resumed.number {
                self.learn(&Starts([(RaftId::CONTESTED, Claim { number: last_term, token: 0 })].into()));
            }
        }
        for (&id, &claim) in &starts.0 {
            let known = self.known.0.entry(id).or_insert(claim);
            *known = claim.max(*known);
        }
    }

    pub fn give_up(&mut self, GivenUp { seat, term, word }: GivenUp) {
        self.learn(&Starts([(RaftId::given_up(seat), Claim { number: term, token: word })].into()));
    }

    /// The term of the latest word that gave `seat` up.
    pub fn given_up_at(&self, seat: u8) -> Option<u64> {
        self.known.given_up_at(seat)
    }

    /// Records that this disk testifies for the start with this token.
    pub fn witness(&mut self, start: u64) {
        self.witnessed.insert(start);
    }

    /// Records that the log goes on from the testimonies for `start`, under leaders of later terms than `term`.
    pub fn resume(&mut self, start: u64, term: u64) {
        self.witness(start);
        self.learn(&Starts([(RaftId::RESUMED, Claim { number: term, token: start })].into()));
    }

    /// The latest term in which this disk may hold confirmed batches that later leaders lack.
    pub fn passed_over_at(&self) -> Option<u64> {
        self.passed_over.max(self.given_up_at(self.id.seat())).max(self.known.contested_at())
    }

    /// The latest term whose batches an outage may have taken from the log.
    pub fn resumed_at(&self) -> Option<u64> {
        self.known.resumed_at()
    }

    /// The term of the latest word that has been used.
    pub fn latest_word(&self) -> Option<u64> {
        (0..MAX_REPLICAS).filter_map(|seat| self.given_up_at(seat)).max()
    }

    /// This process's claim, unless it has made none or is superseded.
    pub fn holding(&self) -> Option<Claim> {
        self.own.filter(|own| self.known.0.get(&self.id) == Some(own))
    }

    pub fn is_superseded(&self) -> bool {
        self.own != self.holding()
    }

    /// Claims the id, unless it holds it. Only a process that has yet to take part may, since a recovery must follow.
    ///
    /// A disk may return with claims that all the others have forgotten. So the number is no lower than the term at which
    /// the log last resumed, or than the `term` at which this start is about to resume it.
    pub fn claim(&mut self, term: Option<u64>) -> Claim {
        let least = term.max(self.resumed_at()).unwrap_or(0);
        let next = self.known.0.get(&self.id).map_or(0, |last| last.number.saturating_add(1));
        let held = self.holding().filter(|own| Some(own.number) >= term.max(self.latest_word()));
        let own = held.unwrap_or_else(|| Claim { number: next.max(least), token: rand::random() });
        self.known.0.insert(self.id, own);
        *self.own.insert(own)
    }

    /// Goes back to having made no claim, if its own is superseded.
    pub fn withdraw(&mut self) {
        self.own = self.holding();
    }

    /// What a request carries. It never passes its successor's claim off as its own.
    pub fn shown(&self) -> Starts {
        let mut shown = self.known.clone();
        shown.0.extend(self.own.map(|own| (self.id, own)));
        shown
    }

    /// What a request for a vote carries. The first call for a vote fixes that, so that every voter sees the same.
    pub fn shown_for(&mut self, vote: &Vote) -> Starts {
        if self.term.as_ref().is_none_or(|(begun, _)| begun.leader_id < vote.leader_id) {
            self.term = Some((*vote, self.shown()));
        }
        let term = self.term.clone().filter(|(begun, _)| begun.leader_id == vote.leader_id);
        term.map(|(_, shown)| shown).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_candidacy_that_began_before_a_claim_never_shows_it_and_nor_does_the_superseded() {
        let [mut original, mut clone, mut candidate] =
            [0, 0, 1].map(|seat| Register::new(RaftId::founder(seat), Starts::default(), || 0));
        let vote = |term| Vote::new(term, RaftId::founder(1));
        original.claim(None);
        clone.learn(&original.shown());
        clone.claim(None);
        candidate.shown_for(&vote(1));
        candidate.learn(&clone.shown());
        assert!(!candidate.shown_for(&vote(1)).covers(clone.known()));
        assert!(candidate.shown_for(&vote(2)).covers(clone.known()));

        original.learn(&candidate.shown());
        assert!(original.is_superseded() && !original.shown().covers(candidate.known()));
        clone.learn(&original.shown());
        assert!(!clone.is_superseded());
    }
}
