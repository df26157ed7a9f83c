//! The latest checkpoint that a quorum has signed, and the signatures that may make up the next.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use blindnotary_log_client::protocol::status::Signed;
use blindnotary_trust::{Checkpoint, Cosignature, Cosignatures, Origin, Revocation};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::origin::Naming;
use crate::judge::bars;

/// How many signatures of each seat wait for the others'. A far seat's come some rounds after a near one's.
const KEPT: usize = 64;

/// What a signature covers.
pub(super) type Tree = (Origin, Checkpoint);

#[derive(Default)]
pub(super) struct Checkpoints {
    /// The origin under which this replica last signed.
    pub naming: Mutex<Option<Naming>>,
    /// It always fits this replica's own tree.
    pub latest: watch::Sender<Option<Arc<Signed>>>,
    /// By seat, newest first.
    waiting: Mutex<BTreeMap<u8, VecDeque<(Tree, Cosignature)>>>,
    /// The largest size at which another replica's tree differed from this one's.
    disputed: AtomicU64,
}

fn covers(signed: &Signed, roster: u32, size: u64) -> bool {
    signed.cosignatures.roster().number >= roster && signed.checkpoint.size >= size
}

impl Checkpoints {
    pub fn latest(&self) -> Option<Signed> {
        self.latest.borrow().as_deref().cloned()
    }

    pub fn size(&self) -> Option<u64> {
        self.latest.borrow().as_ref().map(|signed| signed.checkpoint.size)
    }

    /// Whether this roster, or a later one, has signed at least `size` entries.
    pub fn cover(&self, roster: u32, size: u64) -> bool {
        self.latest.borrow().as_ref().is_some_and(|signed| covers(signed, roster, size))
    }

    /// Takes a checkpoint that a quorum has signed and that fits this replica's tree, if it is newer than the last.
    pub fn publish(&self, signed: Signed) {
        self.latest.send_if_modified(|last| {
            let includes =
                |one, other: &Signed| covers(one, other.cosignatures.roster().number, other.checkpoint.size);
            let newer = last.as_ref().is_none_or(|last| includes(&signed, last) && !includes(last, &signed));
            if newer {
                *last = Some(Arc::new(signed));
            }
            newer
        });
    }

    /// Notes a valid signature, and says whether it is new. The checkpoint is published once a quorum has signed it that
    /// includes seat `own`, whose signature shows that this replica has the entries.
    pub fn add(&self, tree: Tree, cosignature: Cosignature, own: u8, revocations: &[Revocation]) -> bool {
        let Some(seat) = cosignature.replica.seat() else { return false };
        let ((origin, checkpoint), roster) = (tree, cosignature.replica.roster());
        let mut waiting = self.waiting.lock();
        let of_seat = waiting.entry(seat).or_default();
        let is_same =
            |(signed, other): &(Tree, Cosignature)| *signed == tree && other.replica.roster() == roster;
        let is_new = of_seat.iter().position(is_same).and_then(|at| of_seat.remove(at)).is_none();
        of_seat.push_front((tree, cosignature));
        of_seat.truncate(KEPT);
        let signature = |seat: &u8| {
            waiting.get(seat)?.iter().find_map(|(signed, cosignature)| {
                (*signed == tree && cosignature.replica.roster() == roster).then_some(cosignature)
            })
        };
        let usable = |cosignature: &&Cosignature| {
            !bars(revocations, cosignature.replica.key(), checkpoint.size.saturating_sub(1))
        };
        let Some(quorum) = signature(&own).map(|own| own.replica.cluster().quorum()) else { return is_new };
        let signed: Vec<_> = waiting.keys().filter_map(signature).filter(usable).take(quorum).collect();
        if signed.len() == quorum {
            let cosignatures = Cosignatures::new(origin, signed.into_iter().cloned().collect());
            self.publish(Signed { checkpoint, cosignatures });
        }
        is_new
    }

    /// Notes that this replica or another has the wrong tree of `size` entries.
    pub fn dispute(&self, size: u64) {
        self.disputed.fetch_max(size, Relaxed);
    }

    /// Whether no quorum has taken this replica's side since the last dispute.
    pub fn is_disputed(&self) -> bool {
        self.disputed.load(Relaxed) > self.size().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{Role, Root, Scope, SecretKey};

    use super::*;

    #[test]
    fn a_checkpoint_needs_its_own_seat_and_a_quorum_of_unrevoked_seats_on_one_tree() {
        let root = Root::new(SecretKey::generate(), "test", 5).unwrap();
        let replicas = [0, 1, 2, 3, 4].map(|seat| root.enroll("replica", Role::Replica, Some(seat)).unwrap());
        let revocations = [root.revoke(replicas[4].certificate(), Scope::FromIndex(0))];
        let published = |signatures: &[(usize, u8)]| {
            let checkpoints = Checkpoints::default();
            for &(seat, tree) in signatures {
                let checkpoint = Checkpoint { size: 7, root: [tree; 32] };
                checkpoints.add(
                    (Origin::Founded, checkpoint),
                    checkpoint.sign(&replicas[seat], Origin::Founded),
                    0,
                    &revocations,
                );
            }
            let signed = checkpoints.latest();
            signed
                .inspect(|signed| signed.checkpoint.verify(&root.key(), &signed.cosignatures).unwrap())
                .is_some()
        };
        assert!(published(&[(3, 1), (0, 1), (1, 1)]) && published(&[(3, 1), (2, 1), (1, 1), (0, 1)]));
        assert!(!published(&[(3, 1), (2, 1), (1, 1)]));
        assert!(!published(&[(0, 1), (1, 1), (1, 1)]));
        assert!(!published(&[(0, 1), (1, 1), (2, 2)]));
        assert!(!published(&[(0, 1), (1, 1), (4, 1)]));
    }
}
