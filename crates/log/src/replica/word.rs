//! The seats that a recovery waits for, and the operator's word that they are gone.

use blindnotary_log_client::protocol::{
    counters,
    needs::{Needs, name_seats},
};
use blindnotary_trust::{GoneWord, StartNonce};

use super::{core::Core, testimonies};
use crate::raft::types::LeaderId;

/// One second's worth of terms. No log resumes, confirms an entry and is rolled back within that.
const TOGETHER: u64 = 10;

/// One start's wait.
pub(super) struct Waiting {
    nonce: StartNonce,
    /// The seats without whose answer the last round of questions failed.
    pub missing: Vec<u8>,
    /// Whether any seat answered no greetings when that round began.
    were_silent: bool,
    /// A leader that it won't follow, because that lacks entries which this replica knows to be confirmed.
    pub rival: Option<LeaderId>,
    /// The term that the clocks gave when it first asked for testimonies.
    term: Option<u64>,
    /// The highest such term among the starts for which it has testified.
    pub others_term: Option<u64>,
    /// The latest word that names `nonce`.
    word: Option<GoneWord>,
}

impl Waiting {
    pub fn new() -> Self {
        Self {
            nonce: StartNonce::from_bytes(rand::random()),
            missing: Vec::new(),
            were_silent: false,
            rival: None,
            term: None,
            others_term: None,
            word: None,
        }
    }

    /// The term at which it would resume the log. It is fixed once, and is that of a replica which has only just asked, if
    /// any. A second term would cost the election another round.
    pub fn term(&mut self, by_clock: u64) -> u64 {
        let shared = self.others_term.filter(|term| by_clock.saturating_sub(*term) <= TOGETHER);
        *self.term.get_or_insert(shared.unwrap_or(by_clock))
    }

    /// Notes which seats are silent as a round begins. With slow disks the round takes seconds, and meanwhile the operator
    /// must not be asked to give up seats that have come back.
    pub fn note_silence(&mut self, silent: &[u8]) {
        if std::mem::replace(&mut self.were_silent, !silent.is_empty()) && silent.is_empty() {
            self.missing.clear();
        }
    }

    /// The word, if it gives up all of `seats`.
    pub fn word_for(&self, seats: &[u8]) -> Option<GoneWord> {
        self.word.clone().filter(|word| seats.iter().all(|seat| word.gone.seats.contains(seat)))
    }
}

/// Takes the word for this start's recovery, or says why not.
pub(super) fn hear(core: &Core, word: GoneWord) -> Result<(), String> {
    let mut waiting = core.waiting.lock();
    let gone = &word.gone;
    if core.caught_up.get().is_some() {
        return Err("it doesn't wait".into());
    }
    if gone.epoch != core.epoch_number() || !gone.nonces.contains(&waiting.nonce) {
        return Err("the word was not given for this start of the replica".into());
    }
    word.verify(&core.credentials.root()).map_err(|error| error.to_string())?;
    counters::check(gone.term, core.clock.now_ms())
        .map_err(|_| "its clock is far behind that of the machine that asked for the word")?;
    if !testimonies::hears_quorum(core) {
        return Err(format!("without {} there is no quorum", name_seats(&gone.seats)));
    }
    tracing::info!(seats = ?gone.seats, "the operator has declared seats gone");
    core.timekeeper.lock().hear_operator(counters::time_of(gone.term));
    waiting.word = Some(word);
    Ok(())
}

/// What it needs, but for [`Needs::kept`], which takes a look at the disk.
pub(super) fn needs(core: &Core) -> Needs {
    let is_recovering = core.caught_up.get().is_none();
    let waiting = core.waiting.lock();
    Needs {
        seat: core.id.seat(),
        epoch: core.epoch_number(),
        term: core.inspect(|raft| raft.current_term).unwrap_or(core.found.vote.leader_id.term),
        holds_seat: core.peers.lineage.has_begun()
            && !core.peers.is_outdated()
            && (core.found.last.is_some_and(|last| last.index > 0) || !is_recovering)
            && core.peers.members().voter_ids().filter(|id| id.seat() == core.id.seat()).eq([core.id]),
        nonce: is_recovering.then_some(waiting.nonce),
        missing: if is_recovering { waiting.missing.clone() } else { Vec::new() },
        rival: waiting.rival.filter(|_| !core.is_fresh()).map(|leader| leader.node_id.seat()),
        hears_quorum: testimonies::hears_quorum(core),
        kept: Vec::new(),
        is_rolled_back: core.rollback.is_noticed(),
    }
}
