//! The log's word that a notary wasn't revoked at a recent time.
//!
//! The log takes no commitment from a revoked notary, and none that is dated ahead. So the receipt of one that a notary
//! logs for no session is such a word, whichever seats, epoch or release the log has. Anybody with the root key can check it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Certificate, Digest, Entry, Error, Receipt, RootKey, SessionId};

/// A notary's dated entry, with the log's receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// The entry's id, which has the notary and the date.
    pub session: SessionId,
    /// The receipt for its [entry](Self::entry).
    pub receipt: Receipt,
}

impl Standing {
    /// How far from log time its date may be before a notary gets another.
    pub const RENEWAL: Duration = Duration::from_secs(6 * 3600);
    /// How far from log time its date may be while a notary admits borrowers.
    pub const LIFETIME: Duration = Duration::from_secs(7 * 3600);
    /// The digest of such a commitment. No statement hashes to it, so none is ever attested.
    pub const DIGEST: Digest = *b"blindnotary: this notary stands.";

    /// What a notary logs.
    pub fn entry(session: SessionId) -> Entry {
        Entry::Commitment { session, digest: Self::DIGEST }
    }

    /// Checks that the log of the fleet under `root` took this from `notary`, whenever that was.
    pub fn verify(&self, root: &RootKey, notary: &Certificate) -> Result<(), Error> {
        if self.session.node() != notary.node_id() {
            return Err(Error::ForeignSession);
        }
        self.receipt.verify(root, &Self::entry(self.session))
    }

    /// How far its date is from `now_ms`, either way.
    pub fn distance(&self, now_ms: u64) -> Duration {
        Duration::from_millis(self.session.time_ms().abs_diff(now_ms))
    }
}
