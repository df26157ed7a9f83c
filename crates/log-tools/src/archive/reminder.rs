//! Shows the replicas how far the archive has seen the log go.
//!
//! If every disk goes back to a snapshot, or to before a restore, and the notaries restart too, only the archive
//! remembers. Each replica judges what it is shown for itself, so the archiver needs no key.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use blindnotary_log_client::{EpochMemory, Reader, Signed};
use blindnotary_trust::{Entry, Origin, Receipt};
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    ArchiveError, Archiver,
    layout::{Piece, PieceName, max_bytes},
};

/// A replica goes on judging without its caller, and a silent one mustn't keep the others from hearing again.
const PATIENCE: Duration = Duration::from_millis(500);

/// How far one history goes.
#[derive(Clone)]
pub(super) struct End {
    pub signed: Signed,
    /// An entry that shows when it got there.
    pub dated: Option<(Entry, Receipt)>,
}

impl End {
    async fn show(&self, replica: &Reader) {
        let dated = self.dated.as_ref().map(|(entry, receipt)| replica.show_dated(entry, receipt));
        futures::join!(replica.show(&self.signed), OptionFuture::from(dated));
    }
}

/// Stops a log that has gone back behind an archive. Its calls can run beside each other, and beside the archiver's steps.
pub struct Reminder<'a> {
    archiver: &'a Archiver,
    epochs: &'a EpochMemory,
    /// The last sound piece of each history, by the name of its folder.
    ends: Mutex<BTreeMap<String, (PieceName, End)>>,
}

impl<'a> Reminder<'a> {
    /// It adds the archive's epochs to `epochs`, which the replicas' readers must share.
    pub fn new(archiver: &'a Archiver, epochs: &'a EpochMemory) -> Self {
        Self { archiver, epochs, ends: Mutex::default() }
    }

    /// Reads where each history ends, but for the one that the archiver's last step has read.
    pub async fn read(&self) -> Result<(), ArchiveError> {
        let (archive, own) = (self.archiver.archive(), self.archiver.last_end().map(|(folder, _)| folder));
        for (folder, names) in archive.list_pieces(None).await? {
            let known = self.ends.lock().get(&folder).map(|(name, _)| *name);
            let is_new = |name: &PieceName| own.as_ref() != Some(&folder) && Some(*name) > known;
            for name in names.into_iter().rev().take_while(is_new) {
                let bytes = archive.store.get(&name.path(&folder), max_bytes(name.end - name.start)).await?;
                if let Ok(Piece { point, .. }) =
                    Piece::open(&bytes.unwrap_or_default(), &archive.root, &folder, &name)
                {
                    self.epochs.learn(point.record.as_slice()).await;
                    let dated = match point.signed.cosignatures.origin {
                        Origin::Resumed { epoch, .. } if epoch >= self.epochs.latest_number() => {
                            archive.anew(Arc::default()).history(&folder).await?.last_dated()
                        }
                        _ => None,
                    };
                    self.ends.lock().insert(folder.clone(), (name, End { signed: point.signed, dated }));
                    break;
                }
            }
        }
        Ok(())
    }

    /// Shows `replicas` the end of each history of the latest epoch. Any call also tells them of that epoch.
    pub async fn remind(&self, replicas: &[Reader]) {
        let ends = self.ends.lock().clone().into_iter().map(|(folder, (_, end))| (folder, end));
        let mut ends = BTreeMap::from_iter(ends);
        ends.extend(self.archiver.last_end());
        ends.retain(|_, end| end.signed.cosignatures.origin.epoch() >= self.epochs.latest_number());
        let calls = replicas.iter().flat_map(|replica| ends.values().map(|end| end.show(replica)));
        join_all(calls.map(|call| timeout(PATIENCE, call))).await;
    }
}
