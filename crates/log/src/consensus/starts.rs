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
//! seat if it returns. So does the term at which the log last resumed after an outage, and which ids a restore's copy had.
//!
//! A disk that such a recovery didn't hear may have batches of later terms all the same, if the clocks were wrong. Terms
//! then don't say which history is the log's, so it *contests* them, and every disk keeps its last batches.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_trust::MAX_REPLICAS;
use serde::{Deserialize, Serialize};

use crate::raft::types::{RaftId, Vote};

/// One process's claim to a Raft id. The greater one holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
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
pub struct Starts(pub BTreeMap<RaftId, Claim>);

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
    /// The tokens of the starts for which it has testified without a vote. They take no account of its log.
    unheeded: BTreeSet<u64>,
    /// For each start's token, the term of this disk's last batch when it first heard of that start.
    heard_at: BTreeMap<u64, u64>,
    /// The latest term at which the log resumed without a testimony of this disk.
    passed_over: Option<u64>,
    /// Whether the disk had no record of any outage at the start, as when that file is damaged.
    is_blank: bool,
    /// The last term of such a disk, which it contests only if it has to testify.
    doubted: Option<u64>,
    /// Whether it has heard a word that gave its seat up, and that its terms would override.
    defies_word: bool,
    /// Gives the term of this disk's last batch.
    last_term: Box<dyn Fn() -> u64 + Send>,
}

impl Register {
    pub fn new(id: RaftId, known: Starts, last_term: impl Fn() -> u64 + Send + 'static) -> Self {
        let witnessed = known.0.values().map(|claim| claim.token).collect();
        Self {
            id,
            is_blank: known.0.is_empty(),
            doubted: None,
            defies_word: false,
            known,
            own: None,
            term: None,
            witnessed,
            unheeded: BTreeSet::new(),
            heard_at: BTreeMap::new(),
            passed_over: None,
            last_term: Box::new(last_term),
        }
    }

    pub fn known(&self) -> &Starts {
        &self.known
    }

    /// Whether the log went on without this disk, which would yet pass for the longest. Clocks that were ahead have then
    /// given it later terms than the word's. It must count for nothing until its folder is set aside.
    pub fn defies_word(&self) -> bool {
        self.defies_word
    }

    pub fn learn(&mut self, starts: &Starts) {
        // A disk that has followed a leader since the word has that among its claims, unless it has lost them all. One
        // that knows a later word is of the history that came after.
        let word = starts.given_up_at(self.id.seat());
        let is_news = word > self.latest_word() && !self.is_blank;
        self.defies_word |= is_news && word < Some((self.last_term)());
        if self.defies_word {
            // Without the word it gets no vote, and a restart finds the same.
            return;
        }
        if let Some(resumed) = starts.0.get(&RaftId::RESUMED)
            && Some(resumed) > self.known.0.get(&RaftId::RESUMED)
            && !self.witnessed.contains(&resumed.token)
        {
            self.passed_over = Some(resumed.number);
            // The news of a resumption may come after the first batches of the leader that followed it.
            let term = self.heard_at.get(&resumed.token).copied().unwrap_or_else(&self.last_term);
            if term > resumed.number && !self.unheeded.contains(&resumed.token) {
                self.doubted = self.doubted.max(Some(term));
            }
            if !std::mem::take(&mut self.is_blank) {
                self.contest();
            }
        }
        for (&id, &claim) in &starts.0 {
            self.heard_at.entry(claim.token).or_insert_with(&self.last_term);
            let known = self.known.0.entry(id).or_insert(claim);
            *known = claim.max(*known);
        }
    }

    fn contest(&mut self) {
        if let Some(number) = self.doubted.take() {
            self.learn(&Starts([(RaftId::CONTESTED, Claim { number, token: 0 })].into()));
        }
    }

    /// Records that this disk has caught up with the log, so that its terms are the log's.
    pub fn note_caught_up(&mut self) {
        self.is_blank = false;
        self.doubted = None;
    }

    /// Records the ids of the members in the copy that this disk adopted, so that replicas which join later learn them.
    pub fn note_copy(&mut self, ids: &[RaftId]) {
        for id in ids.iter().filter_map(|id| id.in_copy()) {
            self.known.0.entry(id).or_insert(Claim { number: 0, token: 0 });
        }
    }

    pub fn give_up(&mut self, GivenUp { seat, term, word }: GivenUp) {
        self.learn(&Starts([(RaftId::given_up(seat), Claim { number: term, token: word })].into()));
    }

    /// The term of the latest word that gave `seat` up.
    pub fn given_up_at(&self, seat: u8) -> Option<u64> {
        self.known.given_up_at(seat)
    }

    /// Records that this disk testifies for the start with this token, and whether its own log `votes`.
    pub fn witness(&mut self, start: u64, votes: bool) {
        if votes { &mut self.witnessed } else { &mut self.unheeded }.insert(start);
        self.is_blank = false;
        self.contest();
    }

    /// Records that the log goes on from the testimonies for `start`, under leaders of later terms than `term`.
    pub fn resume(&mut self, start: u64, term: u64) {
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
        self.own != self.holding() || self.defies_word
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
    use std::sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    };

    use super::*;

    /// What a replica knows before it has resumed the log at `term`, and afterwards.
    fn outage(term: u64) -> [Starts; 2] {
        let mut asker = Register::new(RaftId::founder(1), Starts::default(), || 0);
        let start = asker.claim(Some(term)).token;
        let before = asker.shown();
        asker.resume(start, term);
        [before, asker.shown()]
    }

    #[test]
    fn a_disk_that_missed_an_outage_contests_no_term_of_the_leader_that_followed_it() {
        let [claimed, resumed] = outage(119);
        for (own_term, contested) in [(11, None), (120, Some(120))] {
            let term = Arc::new(AtomicU64::new(own_term));
            let (last_term, [_, known]) = (term.clone(), outage(7));
            let mut absent = Register::new(RaftId::founder(3), known, move || last_term.load(Relaxed));
            absent.learn(&claimed);
            term.store(120, Relaxed);
            absent.learn(&resumed);
            assert!(absent.passed_over_at() >= Some(119));
            assert_eq!(absent.known().contested_at(), contested);
        }
    }

    #[test]
    fn a_disk_that_has_lost_its_claims_contests_its_terms_only_if_it_has_to_testify() {
        for (has_caught_up, contested) in [(true, None), (false, Some(9))] {
            let mut blank = Register::new(RaftId::founder(0), Starts::default(), || 9);
            blank.learn(&outage(7)[1]);
            assert_eq!(blank.known().contested_at(), None);
            has_caught_up.then(|| blank.note_caught_up());
            blank.witness(1, true);
            assert_eq!(blank.known().contested_at(), contested);
        }
    }

    #[test]
    fn a_witness_without_a_vote_is_passed_over_and_so_keeps_its_last_batches() {
        let [_, resumed] = outage(119);
        for (votes, passed_over) in [(true, None), (false, Some(119))] {
            let mut witness = Register::new(RaftId::founder(0), outage(7)[1].clone(), || 9);
            witness.witness(resumed.resumption().unwrap().token, votes);
            witness.learn(&resumed);
            assert_eq!(witness.passed_over_at(), passed_over);
        }
    }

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
