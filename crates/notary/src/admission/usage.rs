//! How full a notary is.

use blindnotary_wire::Load;

/// The use up to which room goes to whoever asks.
pub(super) const OPEN: f64 = 0.8;
/// The seconds of admitted work, for the processors or the network, that make a use of [`OPEN`].
pub(super) const OPEN_BACKLOG: f64 = 1.0;
/// The further seconds that make a use of 1. A backlog swings by several sessions from one moment to
/// the next, and a reserve no deeper than those swings protects nobody.
const RESERVE_BACKLOG: f64 = 2.5;

/// The use of each kind of room, from 0 to 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Usage {
    /// Processor time promised and not yet spent.
    pub processor: f64,
    /// Bytes promised that wait for the link.
    pub bandwidth: f64,
    /// Memory reserved.
    pub memory: f64,
    /// Sessions open.
    pub sessions: f64,
}

impl Usage {
    /// The kinds of room that only time frees.
    pub(super) fn flowing(self) -> f64 {
        self.processor.max(self.bandwidth)
    }

    pub(super) fn highest(self) -> f64 {
        self.flowing().max(self.memory).max(self.sessions)
    }

    /// In thousandths: full where the reserve begins.
    pub fn load(self) -> Load {
        Load((self.highest() / OPEN * f64::from(Load::FULL.0)).min(f64::from(Load::CLOSED.0 - 1)) as u16)
    }
}

/// The use that this many seconds of admitted work amount to.
pub(super) fn backlog_use(seconds: f64) -> f64 {
    let open = seconds.min(OPEN_BACKLOG);
    OPEN * open / OPEN_BACKLOG + (1.0 - OPEN) * (seconds - open) / RESERVE_BACKLOG
}
