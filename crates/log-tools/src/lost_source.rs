//! Reads what a replica has set aside, for the entries that the log has lost.

use std::{
    collections::BTreeSet,
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use blindnotary_log::store::{
    archive::GROUP,
    files::{self, damage, damaged, unless_damaged},
    folder::{self, ENTRIES, Flaw, Folder},
    label::LABEL,
    ledger::Ledger,
    lost::LOST,
    overwritten::OVERWRITTEN,
    signers::Signers,
};
use blindnotary_log_client::{LogError, Reader};
use blindnotary_trust::{
    Certificate, Checkpoint, Entry, KeyCertificate, KeyId, LostEntry, LostSignature, Revocation, RootKey,
    Standing,
};

use crate::{
    archive::{Archive, ArchiveError, Shelf, Strays, read_range},
    mending,
    remains::Remains,
    shadow::Shadow,
    stray_keys,
};

/// How many entries are given at once. Far from the log, each part costs two round trips.
const PART: u64 = 1 << 14;
/// How many of a folder's harms its error names.
const NAMED: usize = 3;

/// Why a folder's entries can't be had.
#[derive(Debug, thiserror::Error)]
pub enum LostSourceError {
    /// The folder can't be read, or isn't this fleet's.
    #[error("{}", damage(.0).map_or_else(|| .0.to_string(), |why| format!("it is damaged, so keep it, and recover what it hides from proofs or another copy: {why}")))]
    Folder(#[from] io::Error),
    /// The log that it is compared with doesn't answer.
    #[error(transparent)]
    Log(#[from] LogError),
}

impl From<ArchiveError> for LostSourceError {
    fn from(error: ArchiveError) -> Self {
        match error {
            ArchiveError::Log(error) => error.into(),
            error => io::Error::from(error).into(),
        }
    }
}

/// Some of what a set-aside folder holds beyond the log.
#[derive(Debug, Default)]
pub struct LostPart {
    /// Commitments and attestations, in the order in which they were logged.
    pub entries: Vec<LostEntry>,
    /// The notaries that registered a key.
    pub notaries: Vec<Certificate>,
    /// Signing keys that were retired.
    pub retired: Vec<KeyId>,
    /// How many attestations name a key that the folder doesn't know.
    pub keyless: u64,
    /// Whether the folder knows that its log confirmed these entries.
    pub is_confirmed: bool,
    /// Whether replicas other than the folder's [signers](LostSource::signers) may have signed their receipts.
    pub has_unknown_signers: bool,
}

impl LostPart {
    /// Sorts out `entries`, each with its index if that is known. `key` finds the key that an attestation names.
    fn of(
        entries: impl IntoIterator<Item = (Option<u64>, Entry)>,
        key: impl Fn(KeyId) -> Option<Box<KeyCertificate>>,
    ) -> Self {
        let mut found = Self::default();
        for (former_index, entry) in entries {
            match entry {
                // It is of no session, and its receipt holds without it.
                Entry::Commitment { digest: Standing::DIGEST, .. } => {}
                Entry::Commitment { session, digest } => {
                    found.entries.push(LostEntry { session, digest, signed: None });
                }
                Entry::Attestation { session, digest, key_id, signature } => {
                    let Some(key) = key(key_id) else {
                        found.keyless += 1;
                        continue;
                    };
                    let signed = Some(LostSignature { key: *key, signature, former_index });
                    found.entries.push(LostEntry { session, digest, signed });
                }
                Entry::Recovered(recovered) => found.entries.push(recovered.lost),
                Entry::KeyRetired { key_id } => found.retired.push(key_id),
                Entry::KeyRegistered(key) => found.notaries.push(key.node().clone()),
                Entry::Revocation(_) | Entry::TimeReset { .. } | Entry::Loss(_) | Entry::Reseat(_) => {}
            }
        }
        found
    }

    /// Gives each attestation its commitment, which the log had accepted before it, and which damage may have taken.
    fn add_implied_commitments(&mut self) {
        let mut committed = BTreeSet::new();
        for entry in std::mem::take(&mut self.entries) {
            if committed.insert(entry.session) && entry.signed.is_some() {
                self.entries.push(LostEntry { signed: None, ..entry });
            }
            self.entries.push(entry);
        }
    }
}

/// A folder that may hold entries which the log has lost.
pub struct LostSource {
    remains: Remains,
    /// The entries of its ledger that haven't been read, and that the log doesn't share.
    unread: Range<u64>,
    revocations: Vec<Revocation>,
    /// Whether an attestation names a key that can't be found.
    lacks_keys: bool,
    /// What is read in place of a data folder.
    shadow: Option<Shadow>,
    /// The objects of an archive that are read one by one.
    strays: Option<Strays>,
}

impl LostSource {
    /// `path`, and each folder in it into which entries were set aside.
    pub fn layers(path: &Path) -> Vec<PathBuf> {
        // One that can't be listed fails to open, and so does the recovery.
        let is_listed = files::names(path).is_ok();
        let inner = [Flaw::Forked.name(), LOST, Flaw::Damaged.name(), folder::AGAIN, OVERWRITTEN];
        let inner =
            inner.map(|name| path.join(name)).into_iter().filter(|it| is_listed && files::may_hold_any(it));
        [path.to_owned()].into_iter().chain(inner.flat_map(|folder| Self::layers(&folder))).collect()
    }

    /// Whether `path` is a replica's `overwritten/`, most of whose entries were never confirmed.
    pub fn is_overwritten(path: &Path) -> bool {
        path.is_dir() && path.ends_with(OVERWRITTEN)
    }

    /// Opens a replica's `lost/` or `overwritten/`, or a data folder on which no replica runs, and compares it with the `live` replica's log.
    ///
    /// It gives batches even if the folder doesn't know them to be committed: their receipts may have come from others.
    pub async fn open(path: &Path, root: RootKey, live: &Reader) -> Result<Self, LostSourceError> {
        Self::open_beside(
            path,
            root,
            async |tree| shares(live, tree).await,
            async |range| fetch(live, range).await,
        )
        .await
    }

    /// Like [`open`](Self::open), but `path` may also name an archive. That gives a source for each of its histories that
    /// the log lacks, one for all its other objects, and an error for any damage.
    pub async fn open_all(path: &Path, root: RootKey, live: &Reader) -> Vec<Result<Self, LostSourceError>> {
        let mut sources = Vec::new();
        // Release 0.5.0 may have written its backup into an archive's folder.
        if !Archive::is_at(path) || path.join(LABEL).exists() {
            sources.push(Self::open(path, root, live).await);
        }
        if Archive::is_at(path) {
            let rest = Self::open_archive(path, root, live, &mut sources).await;
            sources.extend(rest.transpose());
        }
        sources
    }

    /// Adds the archive's histories to `sources`, and gives its other objects, if it has any that the log lacks.
    async fn open_archive(
        path: &Path,
        root: RootKey,
        live: &Reader,
        sources: &mut Vec<Result<Self, LostSourceError>>,
    ) -> Result<Option<Self>, LostSourceError> {
        let (shares, fetch) = (async |tree| shares(live, tree).await, async |range| fetch(live, range).await);
        let shelf = Shelf::open(path, root).await?;
        let (mut harm, mut taken) = (shelf.harm.clone(), Vec::new());
        for (place, tree) in shelf.trees().into_iter().enumerate() {
            if shares(tree).await? {
                taken.push(tree.size);
                continue;
            }
            let open = async {
                let (shadow, unpacked) =
                    Shadow::of_history(path, async |to| shelf.unpack(place, to).await).await?;
                Ok((Self::open_shadow(path, shadow, root, &shares, &fetch).await?, unpacked))
            };
            let opened = open.await;
            taken.push(opened.as_ref().map_or(0, |(_, unpacked)| unpacked.size));
            sources.push(opened.map(|(source, unpacked)| {
                harm = harm.take().or(unpacked.shortfall);
                source
            }));
        }
        sources.extend(harm.map(|why| Err(damaged(why).into())));
        let strays = Strays::find(shelf, &taken, live).await?;
        if strays.left.is_empty() {
            return Ok(None);
        }
        let (keys, revocations) = stray_keys::gather(&strays, &root, live).await?;
        let source = Self::new(Remains::of_keys(root, &keys), &shares).await?;
        Ok(Some(Self { revocations, strays: Some(strays), ..source }))
    }

    /// Whether it may give attestations for which only their own signatures vouch. Other sources should come first.
    pub fn has_strays(&self) -> bool {
        self.strays.is_some()
    }

    /// Opens a source as if the log shared none of its entries.
    #[cfg(feature = "testing")]
    pub async fn open_whole(path: &Path, root: RootKey) -> Result<Self, LostSourceError> {
        Self::open_beside(path, root, async |_| Ok(false), async |_| Ok(Vec::new())).await
    }

    /// `shares` says whether the log begins with a tree, and `fetch` gives those of its entries in a range that it has.
    pub async fn open_beside(
        path: &Path,
        root: RootKey,
        shares: impl AsyncFn(Checkpoint) -> Result<bool, LostSourceError>,
        fetch: impl AsyncFn(Range<u64>) -> Result<Vec<Entry>, LostSourceError>,
    ) -> Result<Self, LostSourceError> {
        files::names(path)?;
        Self::open_shadow(path, Shadow::of(path)?, root, shares, fetch).await
    }

    async fn open_shadow(
        path: &Path,
        shadow: Shadow,
        root: RootKey,
        shares: impl AsyncFn(Checkpoint) -> Result<bool, LostSourceError>,
        fetch: impl AsyncFn(Range<u64>) -> Result<Vec<Entry>, LostSourceError>,
    ) -> Result<Self, LostSourceError> {
        let explained = |error: io::Error| io::Error::new(error.kind(), shadow.explain(&error.to_string()));
        let Some(jobs) = Folder::lock_kept(shadow.path(), root).map_err(explained)? else {
            let remains = Remains::of_lost(path, root)?;
            if remains.unconfirmed.is_empty() && remains.harms.is_empty() && Self::layers(path).len() == 1 {
                return Err(io::Error::other("it holds no log").into());
            }
            return Self::new(remains, &shares).await;
        };
        let read = async |unmended| {
            Self::new(
                Remains::of_folder(shadow.path(), root, jobs.clone(), unmended, &shares).await?,
                &shares,
            )
            .await
        };
        let mut source = read(None).await?;
        // Mending reads every sealed file, which a sound folder is spared.
        if source.lacks_keys || !source.remains.harms.is_empty() {
            source = read(mending::mend(&shadow.path().join(ENTRIES), &fetch).await?).await?;
        }
        source.remains.harms.extend(shadow.harms.iter().cloned());
        Ok(Self { shadow: Some(shadow), ..source })
    }

    async fn new(
        remains: Remains,
        shares: &impl AsyncFn(Checkpoint) -> Result<bool, LostSourceError>,
    ) -> Result<Self, LostSourceError> {
        let mut source = Self {
            remains,
            unread: 0..0,
            revocations: Vec::new(),
            lacks_keys: false,
            shadow: None,
            strays: None,
        };
        if let Some(ledger) = source.remains.ledger.clone() {
            source.unread = shared_size(&ledger, shares).await?..ledger.size();
            source.survey(&ledger)?;
        }
        source.revocations.extend(revocations(&source.remains.entries));
        source.revocations.extend(revocations(&source.remains.unconfirmed));
        Ok(source)
    }

    /// Reads the ledger once for its revocations, and for what signatures vouch for in its damaged segments.
    fn survey(&mut self, ledger: &Ledger) -> io::Result<()> {
        let listed = ledger.head().revocations;
        self.revocations.extend(listed.iter().cloned());
        let (mut harmed, mut keys) = (BTreeSet::new(), BTreeSet::new());
        let mut unread = self.unread.clone();
        while !unread.is_empty() {
            let first = unread.start;
            let entries = read_next(ledger, &mut unread, &mut self.remains.harms)?;
            self.revocations.extend(revocations(&entries).filter(|it| !listed.contains(it)));
            keys.extend(signing_keys(&entries));
            if entries.len() as u64 != unread.start - first {
                let height = ledger.archive().height;
                harmed
                    .extend(first >> height..unread.start.div_ceil(1 << height).min(ledger.size() >> height));
            }
        }
        harmed.into_iter().for_each(|number| self.remains.add_unreadable(ledger, number));
        keys.extend(signing_keys(&self.remains.entries).chain(signing_keys(&self.remains.unconfirmed)));
        self.lacks_keys = keys.into_iter().any(|id| self.remains.key(id).is_none());
        Ok(())
    }

    /// Who may have signed its entries' receipts, unless it is an earlier release's list or has lost its snapshot.
    pub fn signers(&self) -> Option<Signers> {
        let own = self.remains.roster.map(|roster| Signers::new(roster, &self.revocations));
        Signers::of_any([own, self.remains.listed_signers.clone()])
    }

    /// Every revocation that it holds.
    pub fn revocations(&self) -> Vec<Revocation> {
        self.revocations.clone()
    }

    /// The next few thousand entries, or `None` after the last. If damage may hide any, it ends with an error instead.
    pub async fn next(&mut self) -> Result<Option<LostPart>, LostSourceError> {
        while self.remains.entries.is_empty()
            && let Some(strays) = &mut self.strays
            && let Some(stray) = strays.left.pop_front()
        {
            self.remains.add_object(strays.read(&stray).await);
        }
        let is_confirmed = !self.unread.is_empty() || !self.remains.entries.is_empty();
        let has_unknown_signers = self.signers().is_none() || !is_confirmed && self.remains.lacks_signers;
        let remains = &mut self.remains;
        let entries = match &remains.ledger {
            Some(ledger) if !self.unread.is_empty() => {
                read_next(ledger, &mut self.unread, &mut remains.harms)?
            }
            _ if !remains.entries.is_empty() => std::mem::take(&mut remains.entries),
            _ if !remains.unconfirmed.is_empty() => std::mem::take(&mut remains.unconfirmed),
            _ if remains.harms.is_empty() => return Ok(None),
            _ => {
                let harms = Vec::from_iter(std::mem::take(&mut remains.harms).into_iter().take(NAMED));
                let why = harms.join("; ");
                return Err(damaged(self.shadow.as_ref().map(|it| it.explain(&why)).unwrap_or(why)).into());
            }
        };
        let mut part =
            LostPart { is_confirmed, has_unknown_signers, ..LostPart::of(entries, |id| remains.key(id)) };
        if !remains.harms.is_empty() || self.strays.is_some() {
            part.add_implied_commitments();
        }
        Ok(Some(part))
    }
}

async fn shares(live: &Reader, tree: Checkpoint) -> Result<bool, LostSourceError> {
    Ok(live.root(tree.size).await? == Some(tree.root))
}

async fn fetch(live: &Reader, range: Range<u64>) -> Result<Vec<Entry>, LostSourceError> {
    Ok(read_range(live, range).await?)
}

fn revocations(entries: &[(Option<u64>, Entry)]) -> impl Iterator<Item = Revocation> {
    entries
        .iter()
        .filter_map(|(_, entry)| if let Entry::Revocation(it) = entry { Some(*it.clone()) } else { None })
}

fn signing_keys(entries: &[(Option<u64>, Entry)]) -> impl Iterator<Item = KeyId> {
    entries.iter().filter_map(|(_, entry)| {
        if let Entry::Attestation { key_id, .. } = entry { Some(*key_id) } else { None }
    })
}

/// How many of the ledger's first entries the log is known to share. Whole segments come first, since their hashes need
/// no file that may be damaged.
async fn shared_size(
    ledger: &Ledger,
    shares: &impl AsyncFn(Checkpoint) -> Result<bool, LostSourceError>,
) -> Result<u64, LostSourceError> {
    let (mut shared, mut differing) = (0, ledger.size() + 1);
    for step in [1 << ledger.archive().height, 1] {
        while differing - shared > step {
            let size = shared + (differing - shared).div_ceil(step) / 2 * step;
            let root = unless_damaged(ledger.root_at(size), &mut BTreeSet::new())?;
            match root {
                Some(root) if shares(Checkpoint { size, root }).await? => shared = size,
                _ => differing = size,
            }
        }
    }
    Ok(shared)
}

/// Takes the next few thousand entries off `unread`, and gives those that can be read, with their indexes.
fn read_next(
    ledger: &Ledger,
    unread: &mut Range<u64>,
    harms: &mut BTreeSet<String>,
) -> io::Result<Vec<(Option<u64>, Entry)>> {
    let end = unread.end.min(unread.start + PART);
    let mut entries = Vec::new();
    while unread.start < end {
        let group = unread.start..end.min((unread.start + 1).next_multiple_of(1 << GROUP));
        unread.start = group.end;
        let read = unless_damaged(ledger.entries(group.clone()), harms)?;
        entries.extend(group.map(Some).zip(read.unwrap_or_default()));
    }
    Ok(entries)
}
