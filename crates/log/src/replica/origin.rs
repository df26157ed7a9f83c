//! Under which origin a replica signs a tree.
//!
//! The tree can fork only where the log notes a loss, so the latest such entry in a tree names its origin.

use std::io;

use blindnotary_log_client::Subject;
use blindnotary_trust::{Epoch, LossCause, Origin};

use super::{core::Core, losses};
use crate::{judge::History, store::ledger::Ledger};

/// An origin, with what it follows from.
pub(super) struct Naming {
    causes: Vec<LossCause>,
    /// The index of the latest loss.
    loss: Option<u64>,
    pub origin: Origin,
}

/// The origin of the first `size` entries, which the replica has applied.
///
/// There is none if they lack the note of a loss that it knows of. What survived a loss may end in batches that the lost
/// history had overwritten, so the earlier origin must not sign it.
pub(super) async fn of_tree(core: &Core, size: u64) -> Option<Origin> {
    let causes = Vec::from_iter(losses::causes(core));
    let loss = core.ledger.known_last_loss(size);
    if let Some(last) = &*core.checkpoints.naming.lock()
        && (&last.causes, Some(last.loss)) == (&causes, loss)
    {
        return Some(last.origin);
    }
    let epoch = core.epoch.clone();
    let naming = core.read(move |ledger| name(ledger, epoch.as_ref(), causes, size)).await.ok()??;
    Some(core.checkpoints.naming.lock().insert(naming).origin)
}

fn name(
    ledger: &Ledger,
    epoch: Option<&Epoch>,
    causes: Vec<LossCause>,
    size: u64,
) -> io::Result<Option<Naming>> {
    for &cause in &causes {
        if ledger.find(Subject::Loss(cause))?.is_none_or(|(index, _)| index >= size) {
            return Ok(None);
        }
    }
    let loss = ledger.last_loss(size)?;
    let origin = match loss {
        Some(index) => Origin::after_loss(epoch, ledger.root_at(index + 1)?),
        None => Origin::Founded,
    };
    Ok(Some(Naming { causes, loss, origin }))
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::{Entry, Loss, testing::Fleet};

    use super::*;
    use crate::store::folder;

    #[test]
    fn a_tree_has_an_origin_only_once_it_notes_every_known_loss() {
        let (fleet, dir) = (Fleet::new(), tempfile::tempdir().unwrap());
        let path = dir.path().join("entries");
        Ledger::create(&path, 4, &()).unwrap();
        let open =
            || Ledger::open::<()>(&path, fleet.root.key(), folder::lock(dir.path()).unwrap()).unwrap().0;
        let causes = [3, 4].map(|seat| LossCause::SeatGone { seat, term: 9 });
        let commitment = || Entry::Commitment { session: fleet.session(1000), digest: [1; 32] };
        let losses = causes.map(|cause| Entry::Loss(Loss { cause, from_ms: 0, to_ms: 0 }));
        let ledger = open();
        ledger.advance(1000);
        assert_eq!(ledger.last_loss(0).unwrap(), None);
        for entry in [commitment()].into_iter().chain(losses).chain((0..60).map(|_| commitment())) {
            ledger.apply(&entry).unwrap().unwrap();
        }
        assert_eq!([1, 2, 63].map(|size| ledger.known_last_loss(size).unwrap()), [None, Some(1), Some(2)]);
        let origin = |ledger: &Ledger, known: &[LossCause], size| {
            Some(name(ledger, None, known.into(), size).unwrap()?.origin)
        };
        assert_eq!(origin(&ledger, &[], 1), Some(Origin::Founded));
        assert_eq!([1, 2].map(|size| origin(&ledger, &causes, size)), [None; 2]);
        let resumed = origin(&ledger, &causes, 3).unwrap();
        assert_ne!(resumed, Origin::Founded);

        // The losses now lie in a sealed segment, and the replica has forgotten their causes.
        ledger.save(&ledger.head(), &()).unwrap();
        drop(ledger);
        assert_eq!(origin(&open(), &[], 63), Some(resumed));
    }
}
