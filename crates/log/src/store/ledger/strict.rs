//! Which notaries sign their requests. That follows from the latest key that each has registered.

use std::io;

use blindnotary_trust::{Entry, KeyCertificate, NodeId, PublicKey};

use super::Ledger;
use crate::{
    judge::registered,
    store::{
        files::damaged,
        segment::{REGISTRATION, count_term},
    },
};

impl Ledger {
    /// See [`History::strict_identity`](crate::judge::History::strict_identity).
    pub(super) fn find_strict_identity(&self, node: NodeId) -> io::Result<Option<PublicKey>> {
        let (recent, archived) = {
            let tip = self.tip.read();
            if let Some(known) = tip.strict.get(&node) {
                return Ok(*known);
            }
            let segments = tip.segments().filter(|segment| segment.keys.contains_key(&count_term(node)));
            let mut entries = segments.flat_map(|segment| segment.key_entries.iter().rev());
            (entries.find(|(_, entry)| is_key_of(entry, node)).cloned(), tip.archived())
        };
        let latest = match recent {
            Some((_, entry)) => registered(entry),
            None => self.latest_archived_key(archived, node)?,
        };
        Ok(latest.and_then(|key| key.strict_identity()))
    }

    /// The last key that `node` registered in the first `archived` segments.
    fn latest_archived_key(&self, archived: u64, node: NodeId) -> io::Result<Option<Box<KeyCertificate>>> {
        let term = count_term(node);
        let count = |segments: u64| -> io::Result<u64> {
            self.archive.key_values(segments, &term).map(|row| Ok(row?.1)).sum()
        };
        let all = count(archived)?;
        if all == 0 {
            return Ok(None);
        }
        // The first `with` segments hold that key, and the first `without` don't. It is usually near the end.
        let (mut without, mut with, mut step) = (0, archived, 1);
        while with - without > 1 {
            let probe = with.saturating_sub(step).max(without.midpoint(with));
            if count(probe)? == all {
                with = probe;
            } else {
                without = probe;
            }
            step = step.saturating_mul(2);
        }
        let mut indexes = self.archive.key_values_in(without, &[REGISTRATION])?;
        indexes.sort_unstable();
        for index in indexes.into_iter().rev() {
            let entry = self.leaves(index..index + 1)?.entry(0)?;
            if is_key_of(&entry, node) {
                return Ok(registered(entry));
            }
        }
        Err(damaged(format_args!("segment {without} lacks a key that the index counts")))
    }
}

fn is_key_of(entry: &Entry, node: NodeId) -> bool {
    matches!(entry, Entry::KeyRegistered(key) if key.node().node_id() == node)
}
