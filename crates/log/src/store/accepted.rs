//! Judges the batches of a journal that may have gaps.
//!
//! A batch also holds the entries that the log refused, such as a cheating notary's second commitment for a session.
//! If a gap hides the first, the second looks like a first, and that notary can sign either. So behind such a gap, a
//! session's entry counts only if its batch is known to be [unrefused](super::unrefused). A proof can bring back any other.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    io,
};

use blindnotary_log_client::{ID_LEAD, Subject};
use blindnotary_trust::{Entry, NodeId, SessionId};
use openraft::EntryPayload;

use super::{files::unless_damaged, ledger::preview::Preview, raft_log::Salvaged};
use crate::{
    judge::{Case, in_window},
    raft::types::{Batch, RaftEntry},
};

/// What the log would have accepted of the journal's batches, after the entries that `preview` knows.
///
/// Those are all entries before the batch with the index `next`, or only some if that is `None`. Each entry comes with
/// the index of its batch.
pub fn accepted(
    mut preview: Preview,
    mut next: Option<u64>,
    journal: &Salvaged,
    harms: &mut BTreeSet<String>,
) -> io::Result<Vec<(u64, Entry)>> {
    let batches = Vec::from_iter(journal.batches.values().filter_map(batch_of));
    let rivalled = rivalled(&batches, &journal.scraps);
    let legible = legible(&batches, &journal.unsound);
    let unsound = || journal.unsound.iter().filter_map(batch_of).flat_map(Batch::entries);
    let (mut accepted, mut has_gap, mut hidden_until_ms) = (Vec::new(), false, None);
    for (&index, record) in &journal.batches {
        has_gap |= next.replace(index + 1).is_none_or(|next| (next..index).any(|it| !legible.contains(&it)));
        let Some(batch) = batch_of(record) else { continue };
        preview.apply(batch.time_ms, None::<Case>)?;
        if std::mem::take(&mut has_gap) {
            hidden_until_ms =
                hidden_until_ms.max(Some(preview.time_ms().saturating_add(ID_LEAD.as_millis() as u64)));
        }
        let is_unrefused = journal.unrefused.is_some_and(|run| run.contains(record.log_id));
        for case @ Case { entry, .. } in batch.cases() {
            let verdict = match *entry {
                Entry::Commitment { session, digest } | Entry::Attestation { session, digest, .. }
                    if !is_unrefused
                        && (Some(session.time_ms()) <= hidden_until_ms
                            || rivalled.contains(&(session, digest))
                            || unsound().any(|other| may_be_rivals(entry, other))) =>
                {
                    continue;
                }
                Entry::Attestation { session, digest, .. }
                    if is_unrefused || unsound().any(|it| *it == Entry::Commitment { session, digest }) =>
                {
                    preview.apply_with(&Entry::Commitment { session, digest }, entry)
                }
                _ => preview.apply(batch.time_ms, [case]),
            };
            accepted
                .extend(unless_damaged(verdict, harms)?.into_iter().flatten().map(|entry| (index, entry)));
        }
    }
    Ok(accepted)
}

fn batch_of(record: &RaftEntry) -> Option<&Batch> {
    if let EntryPayload::Normal(batch) = &record.payload { Some(batch) } else { None }
}

/// Whether two attestations differ, and may be of one session though either has a bad spot.
fn may_be_rivals(one: &Entry, other: &Entry) -> bool {
    match (one, other) {
        (
            Entry::Attestation { session, digest, .. },
            Entry::Attestation { session: id, digest: hash, .. },
        ) => one != other && (session == id || digest == hash),
        _ => false,
    }
}

fn sessions(batch: &Batch) -> impl Iterator<Item = SessionId> {
    batch.entries().iter().filter_map(|entry| Some(Subject::of(entry).session_key()?.0))
}

/// The indexes of the `unsound` batches whose sessions can all still be made out, so that [`rivalled`] finds them.
/// Each such session has a date that fits its batch, or a notary that the `sound` batches know.
fn legible(sound: &[&Batch], unsound: &[RaftEntry]) -> HashSet<u64> {
    let nodes: HashSet<NodeId> = sound.iter().flat_map(|batch| sessions(batch)).map(|it| it.node()).collect();
    let is_legible = |batch: &Batch| {
        let is_timely =
            |it: SessionId| in_window(&it, batch.time_ms) && it.node() != NodeId::from_bytes([0; 8]);
        sessions(batch).all(|session| nodes.contains(&session.node()) || is_timely(session))
    };
    unsound.iter().filter(|it| batch_of(it).is_none_or(is_legible)).map(|it| it.log_id.index).collect()
}

/// The entries in `batches` whose session `scraps` name with another digest. The log may have accepted that instead.
///
/// A session is known by either half of its id's random part, so that one bad spot doesn't hide it.
fn rivalled(batches: &[&Batch], scraps: &[u8]) -> HashSet<(SessionId, [u8; 32])> {
    const HALF: usize = 8;
    let mut sought = HashMap::<Vec<u8>, Vec<_>>::new();
    for entry in batches.iter().flat_map(|batch| batch.entries()).take_while(|_| !scraps.is_empty()) {
        if let Entry::Commitment { session, digest } | Entry::Attestation { session, digest, .. } = *entry {
            for (to_digest, half) in [HALF, 2 * HALF].into_iter().zip(session.to_bytes().rchunks(HALF)) {
                sought.entry(half.to_vec()).or_default().push((session, digest, to_digest));
            }
        }
    }
    let mut rivalled = HashSet::new();
    for (at, window) in scraps.windows(HALF).enumerate() {
        for &(session, digest, to_digest) in sought.get(window).into_iter().flatten() {
            if !scraps.get(at + to_digest..).is_some_and(|rest| rest.starts_with(&digest)) {
                rivalled.insert((session, digest));
            }
        }
    }
    rivalled
}
