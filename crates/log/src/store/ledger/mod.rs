//! The issuance log as one replica holds it: entries, the index from subject to entry, and the Merkle tree.
//!
//! Applying an entry changes memory only. A snapshot seals the full segments and saves the rest. After a crash the head
//! is the last snapshot's, and Raft applies the later entries again, to the same effect.

pub(crate) mod losses;
pub mod preview;
pub(crate) mod queries;
pub mod snapshot;
mod spare_keys;
mod staging;
mod strict;
mod tip;

use std::{collections::HashMap, fs, io, ops::Range, path::Path, sync::Arc};

use blindnotary_log_client::{ID_LIFETIME, Refusal, Subject, platform::sized};
use blindnotary_net::disk;
use blindnotary_trust::{
    Checkpoint, Digest, Entry, KeyCertificate, KeyId, LostEntry, NodeId, PublicKey, Revocation, RootKey,
    canonical,
};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use self::{
    snapshot::{Snapshot, SnapshotFiles},
    tip::{Found, Tip, within_segment},
};
use super::{
    active_keys::ActiveKeys,
    archive::{Archive, GROUP, Stretch},
    files::{damage, damaged, decode},
    jobs::Jobs,
    leaves::Leaves,
    segment::Segment,
    tree::{self, Node, audit_path},
};
use crate::judge::{Case, History, Verdict, judge, registered};

/// The greatest height of a segment, since its index names a position in two bytes.
const MAX_HEIGHT: u8 = 16;
/// With more full segments in memory, applying waits until they are sealed. Each takes about 15 MB.
const MAX_FULL: usize = 4;

/// The height of a new ledger's segments.
pub fn usual_height() -> u8 {
    sized(MAX_HEIGHT, GROUP + 1)
}

/// All of the state that is not an entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub checkpoint: Checkpoint,
    pub time_ms: u64,
    pub revocations: Arc<Vec<Revocation>>,
}

impl Default for Head {
    fn default() -> Self {
        let checkpoint = Checkpoint { size: 0, root: tlog_tiles::EMPTY_HASH.0 };
        Self { checkpoint, time_ms: 0, revocations: Arc::default() }
    }
}

/// Its locks are taken in the order of its fields. Nobody waits for the disk with `tip` locked.
pub struct Ledger {
    root: RootKey,
    height: u8,
    pub jobs: Arc<Jobs>,
    /// Another replica's entries after the archive's last, during a catch-up.
    staged: Mutex<Segment>,
    /// Locked by whoever writes.
    saved: Mutex<SnapshotFiles>,
    archive: Archive,
    tip: RwLock<Tip>,
    /// How many keys each notary registered in the archive, and in how many of its segments that was counted.
    counted: Mutex<HashMap<NodeId, (u64, u64)>>,
}

impl Ledger {
    /// Makes an empty ledger in a new folder, with segments of `2^height` entries and `note` in its snapshot.
    pub fn create(path: &Path, height: u8, note: &impl Serialize) -> io::Result<()> {
        assert!((GROUP..=MAX_HEIGHT).contains(&height));
        fs::create_dir(path)?;
        Archive::create(path)?;
        let snapshot = Snapshot { height, head: Head::default(), note: canonical::encode(note) };
        SnapshotFiles::empty(path).save(&snapshot, |_| Ok(Leaves::default()))?;
        disk::sync_folder(disk::parent(path))
    }

    /// Opens a ledger at its last snapshot, and gives the note that was saved with that.
    pub fn open<T: DeserializeOwned>(path: &Path, root: RootKey, jobs: Arc<Jobs>) -> io::Result<(Self, T)> {
        Self::open_with(path, root, jobs, |archive, segments| match archive.active_keys(segments) {
            // No other replica can be asked for that file yet.
            Err(error) if damage(&error).is_some() && archive.mend_from_itself(segments - 1)? => {
                tracing::error!(%error, "a sealed file was damaged, and has been made anew");
                archive.active_keys(segments)
            }
            Err(error) if damage(&error).is_some() => spare_keys::read(archive, segments).ok_or(error),
            outcome => outcome,
        })
    }

    /// Like [`open`](Self::open), only for reading. It needs no sealed file, and lists no earlier key as active.
    pub fn open_to_read<T: DeserializeOwned>(
        path: &Path,
        root: RootKey,
        jobs: Arc<Jobs>,
    ) -> io::Result<(Self, T)> {
        Self::open_with(path, root, jobs, |_, _| Ok(ActiveKeys::default()))
    }

    /// `active` gives the keys that are active after that many segments.
    fn open_with<T: DeserializeOwned>(
        path: &Path,
        root: RootKey,
        jobs: Arc<Jobs>,
        active: impl FnOnce(&Archive, u64) -> io::Result<ActiveKeys>,
    ) -> io::Result<(Self, T)> {
        let (saved, Snapshot { height, head, note }, open) = SnapshotFiles::open(path)?;
        // A killed process may not have synced the snapshot's name, and Raft is about to purge what it covers.
        disk::sync_folder(path)?;
        let archive = Archive::open(path, height)?;
        let active = active(&archive, open.number)?;
        let tip = Tip::at(&head, &archive, open, active)?;
        Ok((Self::new(root, jobs, saved, archive, tip), decode(&note)?))
    }

    /// Opens the sealed segments of a ledger that doesn't [open](Self::open), only for reading. Its head has neither a time
    /// nor revocations, and covers `most` segments or fewer.
    pub fn open_remains(path: &Path, root: RootKey, jobs: Arc<Jobs>, most: u64) -> Self {
        let archive = Archive::open_remains(path);
        let tip_after = |segments: u64| {
            let head = Head { checkpoint: archive.checkpoint(segments)?, ..Head::default() };
            Tip::at(
                &head,
                &archive,
                Segment::new(segments, archive.height),
                archive.active_keys(segments).ok()?,
            )
            .ok()
        };
        let tip = (0..=archive.count().min(most))
            .rev()
            .find_map(tip_after)
            .expect("the empty ledger needs no file");
        Self::new(root, jobs, SnapshotFiles::empty(path), archive, tip)
    }

    fn new(root: RootKey, jobs: Arc<Jobs>, saved: SnapshotFiles, archive: Archive, tip: Tip) -> Self {
        Self {
            root,
            height: archive.height,
            jobs,
            staged: Mutex::new(Segment::new(0, archive.height)),
            saved: Mutex::new(saved),
            tip: RwLock::new(tip),
            archive,
            counted: Mutex::default(),
        }
    }

    /// Its sealed segments, which may go beyond the head.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Checks that no sealed file is missing.
    pub fn check_complete(&self) -> io::Result<()> {
        self.archive.check_complete()
    }

    /// Deletes the sealed segments that new entries are unlikely to need, once `head` is saved. Only an audit does so.
    pub fn prune(&self, head: &Head) -> io::Result<()> {
        let since_ms = head.time_ms.saturating_sub(ID_LIFETIME.as_millis() as u64);
        self.archive.prune(head.checkpoint.size >> self.height, since_ms)
    }

    /// Takes back a segment that was [pruned](Self::prune), if it has its old hash, and says whether it has.
    pub fn restore(&self, segment: &Segment) -> io::Result<bool> {
        self.archive.restore(segment)
    }

    /// Works on the ledger as a job, off the async threads. Damage that it meets is reported.
    pub async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let ledger = self.clone();
        self.jobs.run(move || work(&ledger)).await.inspect_err(|error| _ = self.jobs.report(error))
    }

    pub fn head(&self) -> Head {
        self.tip.read().head()
    }

    pub fn size(&self) -> u64 {
        self.tip.read().open.end()
    }

    pub fn time_ms(&self) -> u64 {
        self.tip.read().time_ms
    }

    /// Moves log time forward to `time_ms`, if that is forward.
    pub fn advance(&self, time_ms: u64) {
        let mut tip = self.tip.write();
        tip.clock_ms = time_ms;
        tip.time_ms = tip.time_ms.max(time_ms);
    }

    /// Judges a committed entry, and returns its index if the log now holds it. Only one thread may apply or install.
    pub fn apply<'a>(&self, case: impl Into<Case<'a>>) -> io::Result<Result<u64, Refusal>> {
        let case @ Case { entry, .. } = case.into();
        match judge(&self.root, &Applying(self), self.time_ms(), case)? {
            Verdict::Repeat(index) => Ok(Ok(index)),
            Verdict::Refuse(refusal) => Ok(Err(refusal)),
            Verdict::Append => {
                if self.tip.read().full.len() > MAX_FULL {
                    self.seal(&mut self.saved.lock())?;
                }
                self.tip.write().push(entry).map(Ok)
            }
        }
    }

    /// Seals every full segment, and keeps only the last in memory. The argument shows that the caller may write.
    fn seal(&self, _: &mut SnapshotFiles) -> io::Result<()> {
        let full = self.tip.read().full.clone();
        full.iter().try_for_each(|segment| self.archive.seal(segment))?;
        // `full` is the last to hold them, so they aren't freed under the lock.
        self.tip.write().full.drain(..full.len().saturating_sub(1));
        Ok(())
    }

    /// Makes durable a head that the ledger has had since its last snapshot. A crash leaves this snapshot or the last.
    pub fn save(&self, head: &Head, note: &impl Serialize) -> io::Result<()> {
        let saved = &mut *self.saved.lock();
        self.seal(saved)?;
        spare_keys::keep(&self.archive, head.checkpoint.size >> self.height)?;
        let snapshot = Snapshot { height: self.height, head: head.clone(), note: canonical::encode(note) };
        saved.save(&snapshot, |range| self.leaves(range))
    }

    /// The leaves in `range`, which must be under the head.
    pub fn leaves(&self, range: Range<u64>) -> io::Result<Leaves> {
        let mut leaves = Leaves::default();
        while let index = range.start + leaves.count()
            && index < range.end
        {
            let number = index >> self.height;
            let start = number << self.height;
            let positions = index - start..(range.end - start).min(1 << self.height);
            let in_memory = self
                .tip
                .read()
                .segment(number)
                .map(|segment| leaves.extend(&segment.leaves, positions.clone()));
            in_memory.unwrap_or_else(|| self.archive.read_leaves(number, positions, &mut leaves))?;
        }
        Ok(leaves)
    }

    /// The leaves in `range`, up to any damage, which is reported. Fails if that leaves none.
    pub fn sound_leaves(&self, range: Range<u64>) -> io::Result<Leaves> {
        let error = match self.leaves(range.clone()) {
            Err(error) if self.jobs.report(&error) => error,
            outcome => return outcome,
        };
        let mut leaves = Leaves::default();
        while let from = range.start + leaves.count()
            && from < range.end
            && let Ok(group) = self.leaves(from..range.end.min((from + 1).next_multiple_of(1 << GROUP)))
        {
            leaves.extend(&group, 0..group.count())?;
        }
        if leaves.count() == 0 { Err(error) } else { Ok(leaves) }
    }

    pub fn entries(&self, range: Range<u64>) -> io::Result<Vec<Entry>> {
        let leaves = self.leaves(range)?;
        (0..leaves.count()).map(|position| leaves.entry(position)).collect()
    }

    /// The tree hash of the first `size` entries.
    pub fn root_at(&self, size: u64) -> io::Result<Digest> {
        tree::root(size, |node| self.node(node))
    }

    /// The tree hash of the first `size` entries, if it can be had without the disk.
    pub fn recent_root(&self, size: u64) -> Option<Digest> {
        self.tip.read().root(size)
    }

    /// The key registered under `id`, if it has lately been used.
    pub fn recent_key(&self, id: KeyId) -> Option<Box<KeyCertificate>> {
        registered(self.tip.read().key_answers.get(&Subject::Registration(id))?.clone()?.1)
    }

    /// The index of `entry`, if the log holds it and it is in memory.
    pub fn recent_index(&self, entry: &Entry) -> Option<u64> {
        let (index, logged) = self.tip.read().find(&Subject::of(entry).into()).ok()??;
        (logged == *entry).then_some(index)
    }

    /// The audit path of entry `index` in the tree of the first `size`.
    pub fn path(&self, index: u64, size: u64) -> io::Result<Vec<Digest>> {
        audit_path(index, size, |node| self.node(node))
    }

    /// The audit path of entry `index` in the tree of the first `size`, if it can be had without the disk.
    pub fn recent_path(&self, index: u64, size: u64) -> Option<Vec<Digest>> {
        let tip = self.tip.read();
        audit_path(index, size, |node| tip.node(node).ok_or(())).ok()
    }

    /// A node under the head.
    pub fn node(&self, node: Node) -> io::Result<Digest> {
        let (segment, within) = within_segment(node, self.height);
        let (recent, archived) = {
            let tip = self.tip.read();
            (tip.node(node), tip.archived())
        };
        match recent {
            Some(hash) => Ok(hash),
            None if node.level < self.height && segment < archived => self.archive.node(segment, within),
            None => Err(io::Error::other(format!("{node:?} is beyond the head"))),
        }
    }

    /// The size of the sealed files, and of the entries that aren't sealed yet.
    pub fn disk_bytes(&self) -> u64 {
        let sealed = self.archive.count();
        let tip = self.tip.read();
        let unsealed = tip.segments().filter(|segment| segment.number >= sealed);
        unsealed.map(|segment| segment.leaves.bytes().len() as u64).sum::<u64>() + self.archive.bytes()
    }

    /// How fast the sealed files have lately grown.
    pub fn bytes_per_day(&self) -> u64 {
        self.archive.bytes_per_day(self.time_ms())
    }

    /// Checks the few files that aren't sealed. Gives the number of entries in those, and the rest for the caller to check.
    pub fn begin_scrub(&self) -> io::Result<(u64, Vec<Stretch>)> {
        let saved = &mut *self.saved.lock();
        saved.verify(self.height, |range| self.leaves(range))?;
        self.archive.verify_catalog()?;
        let size = self.size();
        self.seal(saved)?;
        Ok((size % (1 << self.height), self.archive.stretches(size >> self.height)))
    }

    /// The stretches of the sealed file that a report of damage names, if it names one.
    pub fn stretches_named(&self, report: &str) -> Vec<Stretch> {
        let stretches = self.archive.stretches(self.size() >> self.height);
        stretches.into_iter().filter(|stretch| stretch.is_named_in(report)).collect()
    }
}

impl History for Ledger {
    type Error = io::Error;

    fn find(&self, subject: Subject) -> io::Result<Found> {
        let term = subject.into();
        let archived = {
            let tip = self.tip.read();
            if let Some(answer) = tip.key_answers.get(&subject) {
                return Ok(answer.clone());
            }
            if let Some(found) = tip.find(&term)? {
                return Ok(Some(found));
            }
            tip.archived()
        };
        let Some(index) = self.archive.find(archived, &term)? else { return Ok(None) };
        let entry = self.leaves(index..index + 1)?.entry(0)?;
        if Subject::of(&entry) != subject {
            return Err(damaged(format_args!("entry {index} is not what the index says")));
        }
        Ok(Some((index, entry)))
    }

    fn strict_identity(&self, node: NodeId) -> io::Result<Option<PublicKey>> {
        self.find_strict_identity(node)
    }

    fn is_revoked(&self, node: PublicKey) -> bool {
        self.tip.read().is_revoked(node)
    }

    fn voids(&self, lost: &LostEntry) -> bool {
        self.tip.read().voids(lost)
    }

    fn floor_ms(&self) -> io::Result<u64> {
        let known = self.tip.read().floor_ms;
        known.map_or_else(|| self.find_floor_ms(), Ok)
    }
}

/// The ledger as the applying thread reads it. Nobody else adds entries, so what it learns about keys can be kept.
struct Applying<'a>(&'a Ledger);

impl History for Applying<'_> {
    type Error = io::Error;

    fn find(&self, subject: Subject) -> io::Result<Found> {
        let answer = self.0.find(subject)?;
        if subject.session_key().is_none() && !self.0.tip.read().key_answers.contains_key(&subject) {
            self.0.tip.write().remember(subject, || answer.clone());
        }
        Ok(answer)
    }

    fn strict_identity(&self, node: NodeId) -> io::Result<Option<PublicKey>> {
        let answer = self.0.strict_identity(node)?;
        if !self.0.tip.read().strict.contains_key(&node) {
            self.0.tip.write().remember_strict(node, answer);
        }
        Ok(answer)
    }

    fn is_revoked(&self, node: PublicKey) -> bool {
        self.0.is_revoked(node)
    }

    fn voids(&self, lost: &LostEntry) -> bool {
        self.0.voids(lost)
    }

    fn floor_ms(&self) -> io::Result<u64> {
        if let Some(known) = self.0.tip.read().floor_ms {
            return Ok(known);
        }
        let floor_ms = self.0.floor_ms()?;
        self.0.tip.write().floor_ms = Some(floor_ms);
        Ok(floor_ms)
    }
}
