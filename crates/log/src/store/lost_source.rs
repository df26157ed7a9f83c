//! Reads what a replica has set aside, for the entries that the log has lost.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use blindnotary_trust::{Entry, KeyCertificate, KeyId, LostEntry, LostSignature, Revocation, RootKey};

use super::{
    files::damage,
    folder::{self, Flaw, Folder},
    ledger::Ledger,
    lost::{self, read_lost},
    mark::Mark,
};
use crate::{
    client::reader::Reader,
    error::LogError,
    judge::{History, registered},
    protocol::message::MAX_READ,
};

/// Why a folder's entries can't be had.
#[derive(Debug, thiserror::Error)]
pub enum LostSourceError {
    /// The folder can't be read, or isn't this fleet's.
    #[error("{}", damage(.0).map_or_else(|| .0.to_string(), |why| format!("it is damaged: {why}")))]
    Folder(#[from] io::Error),
    /// The log that it is compared with doesn't answer.
    #[error(transparent)]
    Log(#[from] LogError),
}

/// Some of what a set-aside folder holds beyond the log.
#[derive(Debug, Default)]
pub struct LostPart {
    /// Commitments and attestations, in the order in which they were logged.
    pub entries: Vec<LostEntry>,
    /// Signing keys that were retired.
    pub retired: Vec<KeyId>,
    /// How many attestations name a key that the folder doesn't know.
    pub keyless: u64,
}

impl LostPart {
    /// Sorts out `entries`, each with its index if that is known. `key` finds the key that an attestation names.
    fn of(
        entries: impl IntoIterator<Item = (Option<u64>, Entry)>,
        key: impl Fn(KeyId) -> io::Result<Option<Box<KeyCertificate>>>,
    ) -> io::Result<Self> {
        let mut found = Self::default();
        for (former_index, entry) in entries {
            match entry {
                Entry::Commitment { session, digest } => {
                    found.entries.push(LostEntry { session, digest, signed: None });
                }
                Entry::Attestation { session, digest, key_id, signature } => {
                    let Some(key) = key(key_id)? else {
                        found.keyless += 1;
                        continue;
                    };
                    let signed = Some(LostSignature { key: *key, signature, former_index });
                    found.entries.push(LostEntry { session, digest, signed });
                }
                Entry::Recovered(recovered) => found.entries.push(recovered.lost),
                Entry::KeyRetired { key_id } => found.retired.push(key_id),
                Entry::KeyRegistered(_)
                | Entry::Revocation(_)
                | Entry::TimeReset { .. }
                | Entry::Loss(_)
                | Entry::Reseat(_) => {}
            }
        }
        Ok(found)
    }
}

/// A folder that may hold entries which the log has lost.
pub struct LostSource {
    /// A data folder's ledger, with the first index that hasn't been read and that the log doesn't share.
    ledger: Option<(Arc<Ledger>, u64)>,
    /// That folder's `unchecked/`, or else a replica's `lost/`, until it has been read.
    list: Vec<Entry>,
    /// Says that batches which its replica had acknowledged can't be read.
    unread: Option<io::Error>,
}

impl LostSource {
    /// `path`, and each folder in it into which entries were set aside.
    pub fn layers(path: &Path) -> Vec<PathBuf> {
        let others = [Flaw::Damaged.name(), folder::AGAIN]
            .map(|name| path.join(name))
            .into_iter()
            .filter(|it| it.is_dir());
        let inner = lost::kept(path).into_iter().map(|name| path.join(name)).chain(others);
        [path.to_owned()].into_iter().chain(inner.flat_map(|folder| Self::layers(&folder))).collect()
    }

    /// Opens a replica's `lost/`, or a data folder on which no replica runs. That is opened as at a replica's start, and
    /// compared with the `live` replica's log.
    ///
    /// Batches count even if the folder doesn't know them to be committed: their receipts may have come from others.
    pub async fn open(path: &Path, root: RootKey, live: &Reader) -> Result<Self, LostSourceError> {
        let mut source = Self::open_whole(path, root).await?;
        if let Some((ledger, shared)) = &mut source.ledger {
            let mut differing = ledger.size() + 1;
            while differing - *shared > 1 {
                let size = shared.midpoint(differing);
                if live.root(size).await? == Some(ledger.run(move |ledger| ledger.root_at(size)).await?) {
                    *shared = size;
                } else {
                    differing = size;
                }
            }
        }
        Ok(source)
    }

    /// Opens a source as if the log shared none of its entries.
    pub(super) async fn open_whole(path: &Path, root: RootKey) -> io::Result<Self> {
        let Some(mut folder) = Folder::open_kept(path, root)? else {
            let entries = Some(read_lost(path)?).filter(|entries| !entries.is_empty());
            let list = entries.ok_or_else(|| io::Error::other("it holds no log"))?;
            return Ok(Self { ledger: None, list, unread: None });
        };
        folder.apply_rest().await?;
        let unread = match Mark::open(&path.join(folder::MARK), false) {
            // The folder may have been set aside for that alone.
            Err(error) if damage(&error).is_some() => None,
            mark => folder.raft_log.keep(mark?).err(),
        };
        Ok(Self { ledger: Some((folder.ledger, 0)), list: lost::all_unchecked(path)?, unread })
    }

    /// Every revocation that it holds. Call this before [`next`](Self::next).
    pub fn revocations(&self) -> Vec<Revocation> {
        let revocation =
            |entry: &Entry| if let Entry::Revocation(it) = entry { Some(*it.clone()) } else { None };
        let logged = self.ledger.iter().flat_map(|(ledger, _)| ledger.head().revocations.to_vec());
        logged.chain(self.list.iter().filter_map(revocation)).collect()
    }

    /// The next few thousand entries, or `None` after the last. If damage hides later ones, it ends with an error instead.
    pub async fn next(&mut self) -> Result<Option<LostPart>, LostSourceError> {
        match &mut self.ledger {
            Some((ledger, next)) if *next < ledger.size() => {
                let range = *next..ledger.size().min(*next + MAX_READ);
                *next = range.end;
                let read = move |ledger: &Ledger| {
                    LostPart::of(range.clone().map(Some).zip(ledger.entries(range)?), |id| ledger.key(id))
                };
                Ok(Some(ledger.run(read).await?))
            }
            _ if self.list.is_empty() => self.unread.take().map_or(Ok(None), |error| Err(error.into())),
            ledger => {
                let keys = self.list.iter().cloned().filter_map(registered);
                let keys: HashMap<_, _> = keys.map(|key| (key.id(), key)).collect();
                let entries = std::mem::take(&mut self.list).into_iter().map(|entry| (None, entry));
                let read = move |ledger: Option<&Ledger>| {
                    LostPart::of(entries, |id| match (keys.get(&id), ledger) {
                        (None, Some(ledger)) => ledger.key(id),
                        (key, _) => Ok(key.cloned()),
                    })
                };
                Ok(Some(match ledger {
                    Some((ledger, _)) => ledger.run(move |ledger| read(Some(ledger))).await?,
                    None => read(None)?,
                }))
            }
        }
    }
}
