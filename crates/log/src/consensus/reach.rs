//! Keeps a log from before a change of seats out of Raft, once that change is known.

use std::sync::{
    OnceLock,
    atomic::{AtomicU32, Ordering::SeqCst},
};

use blindnotary_log_client::EpochMemory;
use openraft::{RaftMetrics, alias::WatchReceiverOf, async_runtime::WatchReceiver};
use serde::{Deserialize, Serialize};

use crate::raft::{plan::Plan, types::Types};

/// Where a replica stands among the rosters, as its requests say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The latest roster that it knows to have begun.
    pub known: u32,
    /// The latest that its log has, or whose seats have all testified for its start.
    pub covered: u32,
}

impl Reach {
    /// Whether the seats that its log names may be too few to know all that was confirmed. It then mustn't lead.
    pub fn falls_short(self) -> bool {
        self.covered < self.known
    }
}

/// Gives this replica's [`Reach`].
pub(crate) struct OwnReach {
    pub(super) epochs: EpochMemory,
    testified: AtomicU32,
    pub raft: OnceLock<WatchReceiverOf<Types, RaftMetrics<Types>>>,
}

impl OwnReach {
    pub fn new(epochs: EpochMemory) -> Self {
        Self { epochs, testified: AtomicU32::new(0), raft: OnceLock::new() }
    }

    /// Notes that its floor comes from every seat of `roster` that isn't declared gone.
    pub fn note_testimonies(&self, roster: u32) {
        self.testified.fetch_max(roster, SeqCst);
    }

    pub fn now(&self) -> Reach {
        let known = self.epochs.seats().roster;
        let logged = self.raft.get().map(|raft| Plan::of(&raft.borrow_watched().membership_config));
        Reach { known, covered: logged.unwrap_or_default().seats.roster.max(self.testified.load(SeqCst)) }
    }
}
