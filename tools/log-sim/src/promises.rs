//! What must hold in every run, and the record of all that notaries and the observer were told.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use anstream::println;
use blindnotary_log_client::{ID_LIFETIME, Reader};
use blindnotary_trust::{Attestation, Checkpoint, Digest, Entry, Origin, Receipt, RootKey, SessionId, Trust};
use parking_lot::Mutex;
use tlog_tiles::{Hash, node_hash, record_hash};
use tokio::time::timeout;

use crate::{
    faults::change,
    fleet::{Fleet, Seat},
    last_copies,
    world::{event, stamp, wait_ms, world},
};

/// The exit code of a run that broke a promise.
pub const BROKEN: u8 = 1;
/// How far log time may run ahead of the true time. A right clock's reading is never early, but for rounding.
const AHEAD_MS: u64 = 1000;
/// A session id of this age is never to be logged, even just after an outage.
pub const EXPIRED: Duration = ID_LIFETIME.saturating_add(Duration::from_secs(120));

#[derive(Clone, Copy, Debug)]
pub enum Promise {
    /// A commitment with a receipt, for which a notary releases its key share, stays at its index.
    Committed,
    /// An attestation with a receipt stays at its index, and a lookup finds it.
    Saved,
    /// After an outage the log doesn't go on while a seat is missing, until the operator's word.
    Waits,
    /// A disk that the log went on without keeps the entries with receipts that the log lacks, and raises the alarm.
    /// No replica erases the last copy of such an entry.
    Kept,
    /// Whatever any replica showed as committed, at any time, is a prefix of the final log.
    OneOrder,
    /// No origin signs two trees of one size, even across a restore or the operator's word.
    OneTree,
    /// A session has one digest at most.
    OneDigest,
    /// An attestation verifies offline, across changes of signing key, and the final log passes its audit.
    Verifies,
    /// One wrong clock doesn't move log time ahead, and an expired session id is refused.
    Time,
    /// Once the faults end, receipts are given again and every replica serves.
    Resumes,
    /// No replica panics, exits or takes its own folder for damaged, and no request is refused without cause.
    Sound,
}

/// Ends the run, and its process.
pub fn broken(promise: Promise, how: impl Display) -> ! {
    println!("{promise:?} is broken: {how} (at {})", stamp().trim());
    crate::exit(BROKEN)
}

#[derive(Default)]
pub struct History {
    /// Every entry that got a receipt, by index.
    pub receipts: BTreeMap<u64, Entry>,
    digests: BTreeMap<SessionId, Digest>,
    /// Every tree that a replica or a receipt showed, by size.
    trees: BTreeMap<u64, Digest>,
    pub attestations: Vec<Attestation>,
    /// Every tree that a quorum signed, in this history or an earlier one, by its origin's prefix and its size.
    signed: BTreeMap<(String, u64), Digest>,
    /// The trees of the history that has just ended, by size.
    ended: BTreeMap<u64, Digest>,
}

/// The tree of each prefix of a log, from that of one entry on.
fn prefixes(log: &[Entry]) -> impl Iterator<Item = Checkpoint> {
    // The roots of the complete subtrees so far, largest first.
    let mut peaks: Vec<Hash> = Vec::new();
    (1u64..).zip(log).map(move |(size, entry)| {
        let join = |right, left: &Hash| node_hash(*left, right);
        let joined = peaks.split_off(peaks.len() - size.trailing_zeros() as usize);
        let last = joined.iter().rfold(record_hash(&entry.to_leaf()), join);
        let Hash(root) = peaks.iter().rfold(last, join);
        peaks.push(last);
        Checkpoint { size, root }
    })
}

fn promise_of(entry: &Entry) -> Promise {
    if matches!(entry, Entry::Commitment { .. }) { Promise::Committed } else { Promise::Saved }
}

impl History {
    /// Forgets all that a loss may take.
    pub fn begin_anew(&mut self) {
        let Self { signed, trees, .. } = std::mem::take(self);
        *self = Self { signed, ended: trees, ..Self::default() };
    }

    /// Lets an origin sign other trees in place of those that the last history had, and none of these `logs` has.
    pub fn forget_lost_trees<'a>(&mut self, logs: impl Iterator<Item = &'a [Entry]>) {
        let held: BTreeSet<_> = logs.flat_map(prefixes).map(|tree| tree.root).collect();
        self.signed.retain(|(_, size), root| held.contains(root) || self.ended.get(size) != Some(root));
    }

    fn signed_tree(&mut self, origin: Origin, tree @ Checkpoint { size, root }: Checkpoint) {
        self.tree(tree);
        if *self.signed.entry((origin.prefix(), size)).or_insert(root) != root {
            broken(Promise::OneTree, format_args!("{origin:?} has signed two trees of {size} entries"));
        }
    }

    pub fn receipt(&mut self, entry: &Entry, receipt: &Receipt) {
        world(|world| world.record((receipt.index, receipt.checkpoint.root)));
        if !self.receipts.contains_key(&receipt.index) {
            last_copies::note_receipt(receipt.index, entry);
        }
        let earlier = self.receipts.entry(receipt.index).or_insert_with(|| entry.clone());
        if earlier != entry {
            broken(promise_of(earlier), format_args!("two entries got receipts for index {}", receipt.index));
        }
        if let Entry::Commitment { session, digest } = entry
            && self.digests.entry(*session).or_insert(*digest) != digest
        {
            broken(Promise::OneDigest, "two digests of one session got receipts");
        }
        self.signed_tree(receipt.cosignatures.origin, receipt.checkpoint);
    }

    pub fn attestation(&mut self, attestation: Attestation, root: RootKey) {
        // The client has checked the receipt of each. The whole chain is costly, so it is checked for some.
        if self.attestations.len().is_multiple_of(8)
            && let Err(error) = attestation.verify(&Trust::new(root))
        {
            broken(Promise::Verifies, error);
        }
        self.attestations.push(attestation);
    }

    /// Adds a receipt from before a loss, which must have outlasted that.
    pub fn expect(&mut self, index: u64, entry: Entry) {
        if *self.receipts.entry(index).or_insert_with(|| entry.clone()) != entry {
            broken(
                promise_of(&entry),
                format_args!("entry {index} was on a disk that answered, and is lost"),
            );
        }
    }

    fn tree(&mut self, Checkpoint { size, root }: Checkpoint) {
        if *self.trees.entry(size).or_insert(root) != root {
            broken(Promise::OneOrder, format_args!("two trees of {size} entries were shown"));
        }
    }

    /// The size that the log must have reached.
    pub fn size(&self) -> u64 {
        self.trees.last_key_value().map_or(0, |(size, _)| *size)
    }

    /// Compares all that was seen with one replica's whole log.
    pub fn compare(&self, log: &[Entry]) {
        for (&index, entry) in &self.receipts {
            if log.get(index as usize) != Some(entry) {
                broken(promise_of(entry), format_args!("entry {index} had a receipt, and is lost or moved"));
            }
        }
        let mut committed = BTreeSet::new();
        for (Checkpoint { size, root }, entry) in prefixes(log).zip(log) {
            if matches!(entry, Entry::Commitment { session, .. } if !committed.insert(*session)) {
                broken(Promise::OneDigest, "the log holds two commitments of one session");
            }
            if self.trees.get(&size).is_some_and(|shown| *shown != root) {
                broken(
                    Promise::OneOrder,
                    format_args!("a tree of {size} entries was shown that the log lacks"),
                );
            }
        }
        if self.size() > log.len() as u64 {
            broken(
                Promise::OneOrder,
                format_args!("the log had {} entries, and has {}", self.size(), log.len()),
            );
        }
    }
}

/// Keeps asking one seat what it does and which trees it holds, past all cuts.
pub async fn observe(fleet: Arc<Fleet>, seat: usize, history: Arc<Mutex<History>>) {
    let seat = &fleet.seats.all[seat];
    let mut reader = fleet.reader(seat);
    loop {
        wait_ms(150).await;
        if reader.address() != seat.address() {
            reader = fleet.reader(seat);
        }
        timeout(Duration::from_secs(1), look(seat, &reader, &history)).await.ok();
    }
}

/// Asks the seat once.
pub async fn look(seat: &Seat, reader: &Reader, history: &Mutex<History>) -> Option<()> {
    let process = || world(|world| world.machines[seat.machine].process_number());
    let asked = process()?;
    let status = reader.status().await.ok()?;
    // The answer of a process that has stopped since says nothing of the next.
    (process()? == asked).then_some(())?;
    if seat.state.lock().replace(status.state) != Some(status.state) {
        event(format_args!("replica {} is {:?} in term {}", seat.number, status.state, status.term));
    }
    if status.state.serves() && status.size > 0 {
        seat.has_own_folder.lock().get_or_insert(true);
        change(seat, |machine| machine.votes_from_term = status.term.min(machine.votes_from_term));
    }
    let true_ms = world(|world| world.true_time_ms());
    if status.time_ms > true_ms + AHEAD_MS {
        let ahead_ms = status.time_ms - true_ms;
        broken(Promise::Time, format_args!("log time on replica {} is {ahead_ms} ms ahead", seat.number));
    }
    let (head, signed) = reader.heads().await.ok()?;
    (!seat.is_left_behind.load(Relaxed)).then_some(())?;
    let mut history = history.lock();
    history.tree(head);
    let signed = signed?;
    history.signed_tree(signed.cosignatures.origin, signed.checkpoint);
    Some(())
}
