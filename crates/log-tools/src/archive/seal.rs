//! What lets one object be checked against a quorum's signatures when the objects around it are lost. No I/O.

use blindnotary_log::{
    consensus::lineage::Lineage,
    judge::{bars, registered},
    protocol::backup::RestorePoint,
    store::{files, leaves::Leaves},
};
use blindnotary_log_client::Signed;
use blindnotary_trust::{Digest, Entry, KeyCertificate, PledgedEpoch, Revocation, RootKey};
use serde::{Deserialize, Serialize};
use tlog_tiles::{Hash, node_hash, record_hash};

use super::{
    ArchiveError,
    layout::{SEGMENT, SegmentName, folder_of},
    prefix::Prefix,
};

/// The signed part of a restore point: a quorum's checkpoint, and the root's record of its epoch.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Warrant {
    pub lineage: Lineage,
    pub record: Option<PledgedEpoch>,
    pub signed: Signed,
}

impl From<&RestorePoint> for Warrant {
    fn from(RestorePoint { lineage, record, signed, .. }: &RestorePoint) -> Self {
        Self { lineage: lineage.clone(), record: record.clone(), signed: signed.clone() }
    }
}

impl Warrant {
    /// Checks the signatures, none of which may be by a replica that `revocations` bar.
    pub fn check(&self, root: &RootKey, revocations: &[Revocation]) -> Result<(), ArchiveError> {
        let Self { lineage, record, signed: Signed { checkpoint, cosignatures } } = self;
        let epoch = match record {
            None if lineage.is_unsigned() => 0,
            Some(record)
                if record.has_begun() && Lineage::of(record) == *lineage && record.verify(root).is_ok() =>
            {
                record.epoch.number
            }
            _ => return Err(ArchiveError::Unsigned("an epoch that isn't signed")),
        };
        let counts = cosignatures.origin.epoch() == epoch
            && !has_barred_signer(&self.signed, revocations)
            && checkpoint.verify(root, cosignatures).is_ok();
        counts.then_some(()).ok_or(ArchiveError::Unsigned(NO_QUORUM))
    }
}

pub(super) const NO_QUORUM: &str = "no quorum's signatures on its entries";

pub(super) fn has_barred_signer(
    Signed { checkpoint, cosignatures }: &Signed,
    revocations: &[Revocation],
) -> bool {
    cosignatures
        .iter()
        .any(|signer| bars(revocations, signer.replica.key(), checkpoint.size.saturating_sub(1)))
}

/// Shows that a segment, and the log up to its end, lie under a signed checkpoint.
#[derive(Serialize, Deserialize)]
pub(super) struct Seal {
    pub warrant: Warrant,
    /// The segment's audit path in that checkpoint's tree.
    pub path: Vec<Digest>,
    /// The signing keys that the segment registers. Later attestations can't be recovered without them.
    pub keys: Vec<KeyCertificate>,
}

impl Seal {
    /// The seal of a segment of `prefix`, which `point` signs.
    pub fn of(prefix: &Prefix, point: &RestorePoint, name: &SegmentName, leaves: &Leaves) -> Self {
        Self { warrant: point.into(), path: prefix.path_of(name.number), keys: keys_in(leaves) }
    }

    pub fn encode(&self) -> Vec<u8> {
        files::record(self)
    }

    /// The seal in `bytes`, if it is genuine, of the origin with this `folder`, and for this segment.
    pub fn open(bytes: &[u8], root: &RootKey, folder: &str, name: &SegmentName) -> Option<Self> {
        let (_, seal): (_, Self) = files::records(bytes).next()?;
        let is_genuine = seal.warrant.check(root, &[]).is_ok()
            && folder_of(seal.warrant.signed.cosignatures.origin) == folder
            && seal.root_at_end(name).is_some();
        is_genuine.then_some(seal)
    }

    /// The hash of the log up to the segment's end, if the checkpoint has that segment.
    pub fn root_at_end(&self, name: &SegmentName) -> Option<Digest> {
        let tree = self.warrant.signed.checkpoint;
        let count = Some(tree.size.div_ceil(SEGMENT)).filter(|_| name.end() <= tree.size)?;
        let (mut path, mut whole, mut so_far) = (self.path.iter(), Hash(name.hash), Hash(name.hash));
        for level in 0..count.next_power_of_two().ilog2() {
            let own = name.number >> level;
            if own % 2 == 1 {
                let left = Hash(*path.next()?);
                (whole, so_far) = (node_hash(left, whole), node_hash(left, so_far));
            } else if (own + 1) << level < count {
                whole = node_hash(whole, Hash(*path.next()?));
            }
        }
        (whole.0 == tree.root).then_some(so_far.0)
    }
}

/// Follows a piece in its object. Release 0.6.0 wrote none, and ignores it.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Footing {
    /// The roots of the complete subtrees that make up the log before the piece, the largest first.
    pub peaks: Vec<Digest>,
    /// The signing keys that the piece before it registers.
    pub keys: Vec<KeyCertificate>,
}

impl Footing {
    /// The hash of the log that has `start` entries under these peaks, and then `leaves`.
    pub fn root_after(&self, start: u64, leaves: &Leaves) -> Option<Digest> {
        (self.peaks.len() == start.count_ones() as usize).then_some(())?;
        let mut peaks = Vec::from_iter(self.peaks.iter().copied().map(Hash));
        for (index, leaf) in (start..).zip(leaves.iter()) {
            let joined = peaks.drain(peaks.len() - index.trailing_ones() as usize..);
            let peak = joined.rfold(record_hash(leaf), |right, left| node_hash(left, right));
            peaks.push(peak);
        }
        Some(peaks.into_iter().rev().reduce(|right, left| node_hash(left, right))?.0)
    }
}

/// The signing keys that `leaves` register.
pub(super) fn keys_in(leaves: &Leaves) -> Vec<KeyCertificate> {
    leaves.iter().filter_map(|leaf| registered(Entry::from_leaf(leaf).ok()?)).map(|key| *key).collect()
}
