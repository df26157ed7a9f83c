//! How full a notary is.

use blindnotary_wire::Load;

/// The use at which a notary counts as full. Up to here, seats and memory go to whoever asks.
pub(super) const OPEN: f64 = 0.8;

/// The use of each kind of room, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    /// Processor time that sessions, and hellos that wait, have yet to be given.
    pub processor: f64,
    /// Time on the link that they have yet to be given.
    pub bandwidth: f64,
    /// Memory reserved.
    pub memory: f64,
    /// Sessions open, and hellos that wait.
    pub sessions: f64,
}

impl Usage {
    /// The fullest kind of room, as a percentage of full.
    pub fn percent(self) -> u32 {
        (100.0 * self.processor.max(self.bandwidth).max(self.memory).max(self.sessions) / OPEN) as u32
    }
}

/// The use that a wait of this many seconds amounts to.
pub(super) fn backlog_use(seconds: f64) -> f64 {
    (OPEN * 1e3 * seconds / f64::from(Load::FULL.0)).min(1.0)
}
