//! The part of the ledger that is in memory. A fresh session is judged and proved from this alone.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    io,
    sync::{Arc, OnceLock},
};

use blindnotary_log_client::Subject;
use blindnotary_trust::{Checkpoint, Digest, Entry, LostEntry, NodeId, PublicKey, Revocation};

use super::Head;
use crate::{
    judge::bars,
    store::{
        active_keys::ActiveKeys,
        archive::Archive,
        files::damaged,
        segment::{Segment, Term},
        tree::{self, Node, Tree},
    },
};

/// How many answers about keys are kept. An active key takes two.
const KEY_ANSWERS: usize = 1 << 14;

/// The entry about a subject with its index, or that the log has none.
pub(super) type Found = Option<(u64, Entry)>;

pub(super) struct Tip {
    /// The tree above the full segments.
    upper: Tree,
    /// The newest full segments: every one that is not sealed yet, and the last that is.
    pub full: VecDeque<Arc<Segment>>,
    /// The segment that takes the next entry.
    pub open: Segment,
    pub time_ms: u64,
    /// The time in the batch that is being applied.
    pub clock_ms: u64,
    revocations: Arc<Vec<Revocation>>,
    /// The same revocations, by the node whose key they withdraw.
    revoked: BTreeMap<NodeId, Vec<Revocation>>,
    pub active: ActiveKeys,
    pub key_answers: HashMap<Subject, Found>,
    /// Each notary's [strict identity](crate::judge::History::strict_identity), once it has been looked up.
    pub strict: HashMap<NodeId, Option<PublicKey>>,
    /// The log's [floor](crate::judge::History::floor_ms), once it has been looked up.
    pub floor_ms: Option<u64>,
    /// The indexes of the losses from before this tip was made, once they have been looked up.
    pub earlier_losses: Arc<OnceLock<Vec<u64>>>,
    /// The indexes of the losses since.
    pub later_losses: Vec<u64>,
}

impl Tip {
    /// The tip at `head`, whose last entries are in `open` and the rest in `archive`. Fails unless they give its hash.
    /// `active` are the keys that were active before `open`.
    pub fn at(head: &Head, archive: &Archive, open: Segment, active: ActiveKeys) -> io::Result<Self> {
        let size = head.checkpoint.size;
        let upper = archive.tree(open.number).filter(|_| open.end() == size);
        let mut tip = Self {
            upper: upper
                .ok_or_else(|| damaged(format_args!("some of the first {size} entries are missing")))?,
            full: VecDeque::new(),
            active,
            open,
            time_ms: head.time_ms,
            clock_ms: head.time_ms,
            revocations: head.revocations.clone(),
            revoked: BTreeMap::new(),
            key_answers: HashMap::new(),
            strict: HashMap::new(),
            floor_ms: None,
            earlier_losses: Arc::default(),
            later_losses: Vec::new(),
        };
        tip.open.key_entries.iter().for_each(|(index, entry)| tip.active.apply(*index, entry));
        for revocation in head.revocations.iter() {
            tip.revoked.entry(revocation.key.node_id()).or_default().push(revocation.clone());
        }
        if tip.root(size) != Some(head.checkpoint.root) {
            return Err(damaged(format_args!("the first {size} entries have the wrong tree hash")));
        }
        Ok(tip)
    }

    pub fn head(&self) -> Head {
        let size = self.open.end();
        let root = self.root(size).expect("the tree's peaks are above the full segments or in the open one");
        Head {
            checkpoint: Checkpoint { size, root },
            time_ms: self.time_ms,
            revocations: self.revocations.clone(),
        }
    }

    /// Appends an entry that the judge has accepted.
    pub fn push(&mut self, entry: &Entry) -> io::Result<u64> {
        let index = self.open.end();
        self.open.push(&entry.to_leaf(), entry)?;
        if let Some(root) = self.open.root() {
            self.upper.push(root);
            let next = Segment::new(self.open.number + 1, self.open.height);
            self.full.push_back(Arc::new(std::mem::replace(&mut self.open, next)));
        }
        self.active.apply(index, entry);
        self.remember(Subject::of(entry), || Some((index, entry.clone())));
        match entry {
            Entry::KeyRegistered(key) => _ = self.strict.remove(&key.node().node_id()),
            Entry::Revocation(revocation) => {
                Arc::make_mut(&mut self.revocations).push(Revocation::clone(revocation));
                self.revoked.entry(revocation.key.node_id()).or_default().push(Revocation::clone(revocation));
            }
            Entry::TimeReset { to_ms, .. } => {
                self.time_ms = self.time_ms.min(self.clock_ms.max(*to_ms));
                self.floor_ms = self.floor_ms.map(|floor_ms| floor_ms.min(*to_ms));
            }
            Entry::Loss(loss) => {
                self.floor_ms = Some(loss.to_ms);
                self.later_losses.push(index);
            }
            _ => {}
        }
        Ok(index)
    }

    /// Keeps an answer, which must still be true, unless it is about a session.
    pub fn remember(&mut self, subject: Subject, answer: impl FnOnce() -> Found) {
        if subject.session_key().is_none() {
            if self.key_answers.len() == KEY_ANSWERS {
                self.key_answers.clear();
            }
            self.key_answers.insert(subject, answer());
        }
    }

    /// Keeps a notary's strict identity, which must still be true.
    pub fn remember_strict(&mut self, node: NodeId, identity: Option<PublicKey>) {
        if self.strict.len() == KEY_ANSWERS {
            self.strict.clear();
        }
        self.strict.insert(node, identity);
    }

    /// The segments in memory, newest first.
    pub fn segments(&self) -> impl Iterator<Item = &Segment> {
        [&self.open].into_iter().chain(self.full.iter().rev().map(Arc::as_ref))
    }

    /// How many segments come before those in memory.
    pub fn archived(&self) -> u64 {
        self.open.number - self.full.len() as u64
    }

    pub fn segment(&self, number: u64) -> Option<&Segment> {
        self.segments().find(|segment| segment.number == number)
    }

    /// The entry under `term`, if it is in memory.
    pub fn find(&self, term: &Term) -> io::Result<Found> {
        let found = self.segments().find_map(|segment| Some((segment, segment.find(term)?)));
        found.map(|(segment, index)| Ok((index, segment.leaves.entry(index - segment.start())?))).transpose()
    }

    /// A node, if it is in memory.
    pub fn node(&self, node: Node) -> Option<Digest> {
        match node.level.checked_sub(self.open.height) {
            Some(level) => self.upper.get(Node { level, ..node }),
            None => {
                let (segment, node) = within_segment(node, self.open.height);
                self.segment(segment)?.tree.get(node)
            }
        }
    }

    pub fn root(&self, size: u64) -> Option<Digest> {
        tree::root(size, |node| self.node(node).ok_or(())).ok()
    }

    /// Whether the next entry is beyond what `node` may sign.
    pub fn is_revoked(&self, node: PublicKey) -> bool {
        self.revoked.get(&node.node_id()).is_some_and(|revocations| bars(revocations, node, self.open.end()))
    }

    /// Whether a revocation voids `lost`.
    pub fn voids(&self, lost: &LostEntry) -> bool {
        let chain = lost.signed.iter().flat_map(|signed| signed.key.node().chain());
        let nodes = chain.map(|key| key.node_id()).chain([lost.session.node()]);
        nodes.filter_map(|node| self.revoked.get(&node)).flatten().any(|it| lost.is_voided_by(it))
    }
}

/// The segment that holds a node no higher than `height`, and which node of that segment's own tree it is.
pub(super) fn within_segment(Node { level, number }: Node, height: u8) -> (u64, Node) {
    let shift = height.saturating_sub(level);
    (number >> shift, Node { level, number: number % (1 << shift) })
}
