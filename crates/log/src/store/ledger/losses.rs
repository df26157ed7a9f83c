//! The losses that the log has noted. They are read from the index of keys, so a snapshot needn't hold them.

use std::{collections::BTreeSet, io};

use blindnotary_log_client::{ID_LEAD, ID_LIFETIME, Subject, protocol::lost::LostInterval};
use blindnotary_trust::{Entry, LossCause};

use super::Ledger;
use crate::{
    judge::History,
    store::{
        archive::GROUP,
        files::{decode, unless_damaged},
        segment::{KeyTerm, LOSS, LOSS_TIMES, TIME_RESET, numbers_of},
    },
};

/// How many entries before a loss are read for their last session. Anyone may ask for that.
const MAX_SEARCHED: u64 = 1 << 12;

impl Ledger {
    /// Every loss, oldest first.
    pub fn lost_intervals(&self) -> io::Result<Vec<LostInterval>> {
        let mut losses = self.rows(LOSS_TIMES)?;
        losses.sort_unstable();
        let revocations = self.head().revocations;
        let interval = |([index, to_ms], from_ms): ([u64; 2], u64)| {
            let mut failure = None;
            let earlier = revocations.partition_point(|it| {
                let found = self.find(Subject::Revocation(it.key, it.scope));
                found
                    .map_err(|error| failure = Some(error))
                    .is_ok_and(|it| it.is_some_and(|(at, _)| at < index))
            });
            let since_ms = self.last_alive_ms(index, from_ms)?.saturating_sub(ID_LIFETIME.as_millis() as u64);
            failure.map_or(Ok(LostInterval { since_ms, until_ms: to_ms, revocations: earlier as u64 }), Err)
        };
        losses.into_iter().map(interval).collect()
    }

    /// The cause of every loss, in no order.
    pub fn loss_causes(&self) -> io::Result<Vec<LossCause>> {
        self.terms(LOSS)?.iter().map(|(term, _)| decode(&term[1..])).collect()
    }

    /// A time that had truly come by the end of what survived the loss at `index`. Log time was `from_ms` then, but it
    /// may have been ahead, and the lost history may have reset it. Notaries admit no session at such a time.
    fn last_alive_ms(&self, index: u64, from_ms: u64) -> io::Result<u64> {
        let later = self.rows(TIME_RESET)?.into_iter().filter(|(_, at)| *at > index);
        let most_ms = later.map(|([_, to_ms], _)| to_ms).fold(from_ms, u64::min);
        let mut end = index;
        while end > index.saturating_sub(MAX_SEARCHED) {
            let start = end.saturating_sub(1 << GROUP);
            // Damage to an old file must hold up no recovery.
            let Some(entries) = unless_damaged(self.entries(start..end), &mut BTreeSet::new())? else {
                break;
            };
            let sessions = entries.iter().filter_map(|entry| match entry {
                Entry::Commitment { session, .. } | Entry::Attestation { session, .. } => {
                    Some(session.time_ms())
                }
                _ => None,
            });
            // A session may be dated a little ahead of log time.
            let last_ms =
                sessions.filter(|ms| *ms <= most_ms.saturating_add(ID_LEAD.as_millis() as u64)).max();
            if let Some(last_ms) = last_ms {
                return Ok(last_ms.min(most_ms));
            }
            end = start;
        }
        Ok(most_ms)
    }

    /// The index of the last loss among the first `size` entries.
    pub fn last_loss(&self, size: u64) -> io::Result<Option<u64>> {
        let earlier = self.tip.read().earlier_losses.clone();
        let indexes = Vec::from_iter(self.rows(LOSS_TIMES)?.into_iter().map(|([index, _], _)| index));
        let last = last_below(&indexes, size);
        earlier.set(indexes).ok();
        Ok(last)
    }

    /// What [`last_loss`](Self::last_loss) gives, if that can be had without the disk.
    pub fn known_last_loss(&self, size: u64) -> Option<Option<u64>> {
        let tip = self.tip.read();
        Some(last_below(tip.earlier_losses.get()?, size).max(last_below(&tip.later_losses, size)))
    }

    /// When the log last went on after a loss, or the time that log time was reset to since, if that is earlier.
    pub(super) fn find_floor_ms(&self) -> io::Result<u64> {
        let Some([loss, floor_ms]) = self.rows(LOSS_TIMES)?.into_iter().map(|(numbers, _)| numbers).max()
        else {
            return Ok(0);
        };
        let later = self.rows(TIME_RESET)?.into_iter().filter(|(_, index)| *index > loss);
        Ok(later.map(|([_, to_ms], _)| to_ms).fold(floor_ms, u64::min))
    }

    /// The two numbers of each term of one kind, with its value.
    fn rows(&self, kind: u8) -> io::Result<Vec<([u64; 2], u64)>> {
        Ok(self.terms(kind)?.iter().map(|(term, value)| (numbers_of(term), *value)).collect())
    }

    fn terms(&self, kind: u8) -> io::Result<Vec<(KeyTerm, u64)>> {
        let (archived, recent) = {
            let tip = self.tip.read();
            let rows = tip.segments().flat_map(|segment| &segment.keys).filter(|(term, _)| term[0] == kind);
            (tip.archived(), Vec::from_iter(rows.map(|(term, value)| Ok((*term, *value)))))
        };
        let prefix = [kind];
        self.archive.key_values(archived, &prefix).chain(recent).collect()
    }
}

fn last_below(indexes: &[u64], size: u64) -> Option<u64> {
    indexes.iter().copied().filter(|&index| index < size).max()
}
