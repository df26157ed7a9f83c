//! The issuance log on disk: entries, the index from subject to entry, and the Merkle tree.
//!
//! Every row is a function of the committed entries, so writing one twice or early does no harm. The rows below
//! the head's size are the log; any beyond it are left from before a crash, or were staged by a catch-up. After a
//! crash the head is the last snapshot's, and Raft applies the later entries again, to the same effect.
//!
//! Applying an entry changes memory only, and its rows follow later. fjall stops readers and writers whenever it
//! flushes or compacts, and no receipt should wait for that.

pub(crate) mod queries;
mod verify;

use std::{
    fs::File,
    io,
    ops::Range,
    path::{Path, PathBuf},
};

use blindnotary_trust::{
    Checkpoint, Digest, Entry, KeyCertificate, KeyId, PublicKey, Revocation, RootKey, Scope, SessionId,
    canonical,
};
use fjall::{
    Database, Keyspace, PersistMode,
    config::{FilterPolicy, PartitioningPolicy, PinningPolicy},
};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tlog_tiles::{record_hash, stored_hash_index};

use super::{
    database::{self, MIB, damaged, decode, failed, get, keyspace_options},
    recent::{Answer, Recent},
    tree::{Node, Tree, audit_path, join},
};
use crate::judge::{Case, History, Refusal, Subject, Verdict, bars, judge, registered};

pub(super) const KEYSPACES: usize = 5;
/// Lower nodes are recomputed from at most 8 entries each. Storing them would cost 60 bytes an entry.
const LOWEST_STORED: u8 = 4;
/// The first byte of the rows that list each notary's keys in order of registration.
const BY_NODE: u8 = 3;
/// With this many entries unwritten, applying waits for the database.
const MAX_UNWRITTEN: u64 = 1 << 15;
const SNAPSHOT: &str = "snapshot";
const STAGED: &str = "staged";

/// All of the state that is not a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    pub checkpoint: Checkpoint,
    pub time_ms: u64,
    pub revocations: Vec<Revocation>,
}

impl Default for Head {
    fn default() -> Self {
        Self {
            checkpoint: Checkpoint { size: 0, root: Tree::default().root() },
            time_ms: 0,
            revocations: Vec::new(),
        }
    }
}

#[derive(Default)]
struct Tip {
    tree: Tree,
    time_ms: u64,
    /// The time in the batch that is being applied.
    clock_ms: u64,
    revocations: Vec<Revocation>,
    recent: Recent,
    /// How many entries have their rows in the database.
    written: u64,
    /// The entries that no writer has taken yet.
    queue: Vec<Rows>,
}

/// What one entry adds to the database.
struct Rows {
    index: u64,
    entry: Entry,
    leaf: Vec<u8>,
    nodes: Vec<(Node, Digest)>,
}

impl Rows {
    /// Adds `entry` to `tree`.
    fn push(tree: &mut Tree, entry: &Entry) -> Self {
        let index = tree.size();
        let leaf = entry.to_leaf();
        Self { index, entry: entry.clone(), nodes: tree.push(&leaf, LOWEST_STORED), leaf }
    }
}

pub(crate) struct Ledger {
    root: RootKey,
    path: PathBuf,
    database: Database,
    entries: Keyspace,
    nodes: Keyspace,
    /// Session ids start with their time, so this keyspace grows at its end and is hardly ever rewritten.
    sessions: Keyspace,
    keys: Keyspace,
    meta: Keyspace,
    tip: RwLock<Tip>,
    /// The rows being written. They stay here if that fails, so that no later write can skip them.
    writing: Mutex<Vec<Rows>>,
    staging: Mutex<()>,
}

impl Ledger {
    /// Opens the ledger as if it were empty. [`resume`](Self::resume) moves it to a head.
    pub fn open(path: &Path, root: RootKey) -> io::Result<Self> {
        let database = database::open(path, 32 * MIB)?;
        // Partitioned and unpinned filters and indexes live in the cache, so memory doesn't grow with the log.
        let paged = || {
            keyspace_options()
                .filter_block_partitioning_policy(PartitioningPolicy::all(true))
                .index_block_partitioning_policy(PartitioningPolicy::all(true))
                .filter_block_pinning_policy(PinningPolicy::all(false))
                .index_block_pinning_policy(PinningPolicy::all(false))
        };
        let dense = || paged().filter_policy(FilterPolicy::disabled());
        Ok(Self {
            root,
            path: path.into(),
            entries: database.keyspace("entries", dense).map_err(failed)?,
            nodes: database.keyspace("nodes", dense).map_err(failed)?,
            sessions: database.keyspace("sessions", paged).map_err(failed)?,
            keys: database.keyspace("keys", paged).map_err(failed)?,
            meta: database.keyspace("meta", keyspace_options).map_err(failed)?,
            database,
            tip: RwLock::default(),
            writing: Mutex::default(),
            staging: Mutex::default(),
        })
    }

    /// Makes `head` the head. Its rows must all be here.
    pub fn resume(&self, head: &Head) -> io::Result<()> {
        self.settle()?;
        let tree = self.stored_tree(head.checkpoint)?;
        // If log time was ever reset, some sessions are dated later than it allows now.
        let latest = self.sessions.last_key_value().map(|row| row.key().map_err(failed)).transpose()?;
        let latest_ms = latest.map(|key| decode::<SessionId>(&key)).transpose()?.map_or(0, |id| id.time_ms());
        *self.tip.write() = Tip {
            tree,
            time_ms: head.time_ms,
            clock_ms: head.time_ms,
            revocations: head.revocations.clone(),
            recent: Recent::after(latest_ms),
            written: head.checkpoint.size,
            queue: Vec::new(),
        };
        Ok(())
    }

    /// The tree at `checkpoint`, from the rows alone; an error if they give another root.
    pub fn stored_tree(&self, checkpoint: Checkpoint) -> io::Result<Tree> {
        let tree = Tree::resume(checkpoint.size, |node| self.stored_node(node))?;
        if tree.root() != checkpoint.root {
            return Err(damaged(format_args!(
                "the first {} entries have the wrong tree hash",
                checkpoint.size
            )));
        }
        Ok(tree)
    }

    pub fn head(&self) -> Head {
        let tip = self.tip.read();
        let checkpoint = Checkpoint { size: tip.tree.size(), root: tip.tree.root() };
        Head { checkpoint, time_ms: tip.time_ms, revocations: tip.revocations.clone() }
    }

    pub fn size(&self) -> u64 {
        self.tip.read().tree.size()
    }

    /// Moves log time forward to `time_ms`, if that is forward.
    pub fn advance(&self, time_ms: u64) {
        let mut tip = self.tip.write();
        tip.clock_ms = time_ms;
        tip.time_ms = tip.time_ms.max(time_ms);
    }

    /// Judges a committed entry, and returns its index if the log now holds it. Only one thread may apply or resume.
    pub fn apply<'a>(&self, case: impl Into<Case<'a>>) -> io::Result<Result<u64, Refusal>> {
        let case @ Case { entry, .. } = case.into();
        let time_ms = self.tip.read().time_ms;
        match judge(&self.root, &Applying(self), time_ms, case)? {
            Verdict::Repeat(index) => Ok(Ok(index)),
            Verdict::Refuse(refusal) => Ok(Err(refusal)),
            Verdict::Append => {
                let mut tip = self.tip.write();
                let rows @ Rows { index, .. } = Rows::push(&mut tip.tree, entry);
                tip.queue.push(rows);
                tip.recent.add(index, entry);
                match entry {
                    Entry::Revocation(revocation) => tip.revocations.push(Revocation::clone(revocation)),
                    Entry::TimeReset { to_ms, .. } => tip.time_ms = time_ms.min(tip.clock_ms.max(*to_ms)),
                    _ => {}
                }
                drop(tip);
                self.settle_first(index.saturating_sub(MAX_UNWRITTEN))?;
                Ok(Ok(index))
            }
        }
    }

    /// How many entries have their rows in the database.
    pub fn written(&self) -> u64 {
        self.tip.read().written
    }

    /// Whether some applied entry is not yet in the database.
    pub fn is_behind(&self) -> bool {
        let tip = self.tip.read();
        tip.written < tip.tree.size()
    }

    /// Writes the rows of every entry applied so far, without a sync.
    pub fn settle(&self) -> io::Result<()> {
        self.settle_first(u64::MAX)
    }

    /// The same, unless the first `count` are written already.
    fn settle_first(&self, count: u64) -> io::Result<()> {
        let wanted = count.min(self.size());
        let done = || self.tip.read().written >= wanted;
        if done() {
            return Ok(());
        }
        let mut writing = self.writing.lock();
        if done() {
            return Ok(());
        }
        let queued = std::mem::take(&mut self.tip.write().queue);
        writing.extend(queued);
        writing.iter().try_for_each(|rows| self.write(rows))?;
        let count = std::mem::take(&mut *writing).len() as u64;
        let tip = &mut *self.tip.write();
        tip.written += count;
        tip.recent.trim(tip.written);
        Ok(())
    }

    /// Stores another replica's committed entries ahead of the head, and returns how many entries are here now.
    /// They are ignored unless they continue those.
    pub fn stage(&self, from: u64, entries: &[Entry]) -> io::Result<u64> {
        let _one_at_a_time = self.staging.lock();
        let have = get(&self.meta, STAGED)?.unwrap_or(0).max(self.size());
        if from != have || entries.is_empty() {
            return Ok(have);
        }
        self.settle()?;
        let mut tree = Tree::resume(from, |node| self.node(node))?;
        entries.iter().try_for_each(|entry| self.write(&Rows::push(&mut tree, entry)))?;
        // The journal keeps the order of writes: after a crash this count is never ahead of the rows.
        self.meta.insert(STAGED, canonical::encode(&tree.size())).map_err(failed)?;
        Ok(tree.size())
    }

    /// Makes the snapshot and every row written before it durable. A crash leaves this snapshot or the last.
    pub fn save_snapshot(&self, snapshot: &impl Serialize) -> io::Result<()> {
        self.settle()?;
        self.write_back()?;
        self.meta.insert(SNAPSHOT, canonical::encode(snapshot)).map_err(failed)?;
        self.database.persist(PersistMode::SyncData).map_err(failed)
    }

    /// Syncs the journal's bulk through handles of its own. fjall's sync stops all writers, and now has little to do.
    fn write_back(&self) -> io::Result<()> {
        for entry in std::fs::read_dir(&self.path)? {
            let path = entry?.path();
            // fjall may have removed a journal in the meantime.
            if path.extension().is_some_and(|extension| extension == "jnl")
                && let Ok(journal) = File::options().write(true).open(path)
            {
                journal.sync_data()?;
            }
        }
        Ok(())
    }

    pub fn snapshot<T: DeserializeOwned>(&self) -> io::Result<Option<T>> {
        get(&self.meta, SNAPSHOT)
    }

    /// The leaves in `range`, which must all be here.
    pub fn leaves(&self, range: Range<u64>) -> io::Result<Vec<fjall::Slice>> {
        if range.is_empty() {
            return Ok(Vec::new());
        }
        self.settle_first(range.end)?;
        let rows = self.entries.range(range.start.to_be_bytes()..range.end.to_be_bytes());
        let leaves: Vec<_> = rows.map(|row| row.value().map_err(failed)).collect::<Result<_, _>>()?;
        if leaves.len() as u64 != range.end - range.start {
            return Err(damaged(format_args!("entries are missing in {range:?}")));
        }
        Ok(leaves)
    }

    pub fn entries(&self, range: Range<u64>) -> io::Result<Vec<Entry>> {
        self.leaves(range)?.iter().map(|leaf| Entry::from_leaf(leaf).map_err(damaged)).collect()
    }

    /// The tree hash of the first `size` entries.
    pub fn root_at(&self, size: u64) -> io::Result<Digest> {
        Ok(Tree::resume(size, |node| self.node(node))?.root())
    }

    /// The same, if it can be had without the disk.
    pub fn recent_root(&self, size: u64) -> Option<Digest> {
        let tip = self.tip.read();
        Some(Tree::resume(size, |node| tip.tree.get(node).ok_or(())).ok()?.root())
    }

    /// The key registered under `id`, if it is in memory.
    pub fn recent_key(&self, id: KeyId) -> Option<Box<KeyCertificate>> {
        registered(self.tip.read().recent.find(Subject::Registration(id))??.1)
    }

    /// The index of `entry`, if the log holds it and it is in memory.
    pub fn recent_index(&self, entry: &Entry) -> Option<u64> {
        let (index, logged) = self.tip.read().recent.find(Subject::of(entry))??;
        (logged == *entry).then_some(index)
    }

    /// The audit path of entry `index` in the tree of the first `size`.
    pub fn path(&self, index: u64, size: u64) -> io::Result<Vec<Digest>> {
        audit_path(index, size, |node| self.node(node))
    }

    /// The same, if it can be had without the disk.
    pub fn recent_path(&self, index: u64, size: u64) -> Option<Vec<Digest>> {
        let tip = self.tip.read();
        audit_path(index, size, |node| tip.tree.get(node).ok_or(())).ok()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.database.disk_space().unwrap_or(0)
    }

    pub fn node(&self, node: Node) -> io::Result<Digest> {
        let recent = self.tip.read().tree.get(node);
        recent.map_or_else(|| self.stored_node(node), Ok)
    }

    fn stored_node(&self, node: Node) -> io::Result<Digest> {
        if node.level >= LOWEST_STORED {
            self.settle_first((node.number + 1) << node.level)?;
            return get(&self.nodes, node_key(node))?
                .ok_or_else(|| damaged(format_args!("{node:?} is missing")));
        }
        let leaves = self.leaves(node.number << node.level..(node.number + 1) << node.level)?;
        let mut hashes: Vec<Digest> = leaves.iter().map(|leaf| record_hash(leaf).0).collect();
        while hashes.len() > 1 {
            hashes = hashes.chunks(2).map(|pair| join(pair[0], pair[1])).collect();
        }
        Ok(hashes[0])
    }

    fn write(&self, rows: &Rows) -> io::Result<()> {
        self.entries.insert(rows.index.to_be_bytes(), &rows.leaf[..]).map_err(failed)?;
        self.derived(rows).try_for_each(|(keyspace, key, value)| keyspace.insert(key, value).map_err(failed))
    }

    /// The rows that follow from an entry, each with its keyspace, key and value.
    fn derived(&self, rows: &Rows) -> impl Iterator<Item = (&Keyspace, Vec<u8>, Vec<u8>)> {
        let by_node = if let Entry::KeyRegistered(key) = &rows.entry {
            let row = canonical::encode(&(BY_NODE, key.node().node_id(), rows.index.to_be_bytes()));
            Some((&self.keys, row, canonical::encode(&key.id())))
        } else {
            None
        };
        let (keyspace, key) = self.index_row(Subject::of(&rows.entry));
        let nodes = rows.nodes.iter().map(|(node, hash)| (&self.nodes, node_key(*node).into(), hash.into()));
        by_node.into_iter().chain([(keyspace, key, canonical::encode(&rows.index))]).chain(nodes)
    }

    fn index_row(&self, subject: Subject) -> (&Keyspace, Vec<u8>) {
        match subject {
            Subject::Commitment(session) => (&self.sessions, canonical::encode(&(session, 0u8))),
            Subject::Attestation(session) => (&self.sessions, canonical::encode(&(session, 1u8))),
            Subject::Registration(key) => (&self.keys, canonical::encode(&(0u8, key))),
            Subject::Retirement(key) => (&self.keys, canonical::encode(&(1u8, key))),
            Subject::TimeReset(from, to) => (&self.keys, canonical::encode(&(4u8, from, to))),
            Subject::Revocation(node, Scope::FromIndex(from)) => {
                (&self.keys, canonical::encode(&(2u8, node, from)))
            }
            Subject::Revocation(node, scope) => (&self.keys, canonical::encode(&(16u8, node, scope))),
        }
    }
}

impl History for Ledger {
    type Error = io::Error;

    fn find(&self, subject: Subject) -> io::Result<Option<(u64, Entry)>> {
        if let Some(answer) = self.tip.read().recent.find(subject) {
            return Ok(answer);
        }
        // Memory holds every unwritten entry of a session, but not always a key's.
        if subject.session_key().is_none() {
            self.settle()?;
        }
        let (keyspace, key) = self.index_row(subject);
        let written = self.tip.read().written;
        let Some(index) = get::<u64>(keyspace, key)?.filter(|&index| index < written) else {
            return Ok(None);
        };
        let leaf = self.entries.get(index.to_be_bytes()).map_err(failed)?;
        let leaf = leaf.ok_or_else(|| damaged(format_args!("entry {index} is missing")))?;
        let entry = Entry::from_leaf(&leaf).map_err(damaged)?;
        // A log restored from a backup may have given the index of a lost entry to another.
        Ok((Subject::of(&entry) == subject).then_some((index, entry)))
    }

    fn is_revoked(&self, node: PublicKey) -> bool {
        let tip = self.tip.read();
        bars(&tip.revocations, node, tip.tree.size())
    }
}

/// The ledger as the applying thread reads it. Nobody else adds entries, so what it learns about keys can be kept.
struct Applying<'a>(&'a Ledger);

impl History for Applying<'_> {
    type Error = io::Error;

    fn find(&self, subject: Subject) -> io::Result<Answer> {
        if let Some(answer) = self.0.tip.read().recent.find(subject) {
            return Ok(answer);
        }
        let answer = self.0.find(subject)?;
        if subject.session_key().is_none() {
            self.0.tip.write().recent.remember(subject, answer.clone());
        }
        Ok(answer)
    }

    fn is_revoked(&self, node: PublicKey) -> bool {
        self.0.is_revoked(node)
    }
}

/// Nodes sort in the order in which they are completed.
fn node_key(node: Node) -> [u8; 8] {
    stored_hash_index(node.level, node.number).to_be_bytes()
}
