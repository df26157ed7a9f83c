//! What a replica tells one who takes a backup.

use blindnotary_log_client::protocol::status::Signed;
use blindnotary_trust::PledgedEpoch;
use serde::{Deserialize, Serialize};

use crate::{consensus::lineage::Lineage, store::machine::Saved};

/// All that a restore needs of one moment of the log, but for the entries. Archives store it, so its layout is fixed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestorePoint {
    pub lineage: Lineage,
    /// The record of the log's epoch, unless that is epoch 0.
    pub record: Option<PledgedEpoch>,
    pub saved: Saved,
    /// A checkpoint whose tree begins with that of `saved`.
    pub signed: Signed,
}
