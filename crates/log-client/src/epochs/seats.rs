//! Which seats a log has.

use blindnotary_trust::Certificate;
use serde::{Deserialize, Serialize};

/// A roster's number and size. The founding roster is the default, whose size only its voters show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seats {
    pub roster: u32,
    pub count: u8,
}

impl Seats {
    /// The seats of the roster that `replica` is certified for.
    pub fn of(replica: &Certificate) -> Self {
        Self::new(replica.roster().number, replica.cluster().replicas)
    }

    pub fn new(roster: u32, count: u8) -> Self {
        if roster == 0 { Self::default() } else { Self { roster, count } }
    }
}
