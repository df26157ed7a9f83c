//! Which history a data folder belongs to, and what a replica does about those of another. No I/O.
//!
//! A restore gives the log's later places to new entries, so Raft must never compare a folder from before it with one
//! from after. Replicas of different lineages therefore tell each other only which they have.

use std::collections::BTreeMap;

use blindnotary_trust::{EpochId, PledgedEpoch};
use serde::{Deserialize, Serialize};

/// The random bits of a token of release 0.4.0. Those above them are the time of its `--adopt`, in milliseconds.
const RANDOM_BITS: u32 = 20;
/// Two tokens of one seat are closer than this only if the second was dated just after the first, to outrank it.
const SUCCESSION_MS: u64 = 1000;

/// The history that a data folder belongs to. Earlier releases wrote only the first three, which are all in epoch 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Lineage {
    /// The one that `--create` began. An empty folder has it too, until it hears of another.
    #[default]
    Founded,
    /// None: release 0.4.0 adopted the folder, and that restore never began.
    Adopted { copy: u64, token: u64 },
    /// One that release 0.4.0 restored. Each seat drew a random token, and lists those of a majority.
    Restored { copy: u64, tokens: Vec<(u8, u64)> },
    /// None yet: the folder was adopted for an epoch that has not begun.
    Pending,
    /// The one that the root signed in this record.
    Epoch { number: u32, id: EpochId },
}

/// What a replica tells one of another lineage.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("its data folder belongs to another history of the log")]
pub struct Outsider {
    pub lineage: Lineage,
    /// Whether it leads or follows a leader.
    pub serves: bool,
    /// Whether its folder holds nothing.
    pub is_empty: bool,
    /// Whether its host has other contents, as `Standing::SetAside` says.
    pub has_set_aside: bool,
}

/// What a replica must do about its lineage.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Change {
    /// Its folder is empty, and takes this lineage.
    Join(Lineage),
    /// Another history is the log, and its own entries have no place in that.
    Leave,
}

impl Lineage {
    /// The lineage of a folder that holds the copy of `record`, or goes on from it.
    pub fn of(record: &PledgedEpoch) -> Self {
        match record.has_begun() {
            true => Self::Epoch { number: record.epoch.number, id: record.epoch.id() },
            false => Self::Pending,
        }
    }

    /// Whether replicas of the two may take part in one Raft.
    pub fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Founded, Self::Founded) => true,
            // Any two majorities share a seat.
            (Self::Restored { tokens: own, .. }, Self::Restored { tokens: theirs, .. }) => {
                let differ = |(seat, token): &(u8, u64)| theirs.iter().any(|(s, t)| s == seat && t != token);
                own.iter().any(|token| theirs.contains(token)) && !own.iter().any(differ)
            }
            (Self::Epoch { .. }, Self::Epoch { .. }) => self == other,
            _ => false,
        }
    }

    /// Whether it is a history at all. An adopted folder has none until its restore begins.
    pub fn has_begun(&self) -> bool {
        self.rank().is_some()
    }

    /// Whether it is known to have come after `other`. That is never known of two restores by release 0.4.0.
    pub fn outdates(&self, other: &Self) -> bool {
        self.rank().zip(other.rank()).is_some_and(|(own, other)| own > other)
    }

    /// Whether it is a history of epoch 0.
    pub fn is_unsigned(&self) -> bool {
        matches!(self, Self::Founded | Self::Restored { .. })
    }

    /// Whether both are in epoch 0, and release 0.4.0 took this one for the later. Clocks may have misled it, so this is
    /// a reason to keep a folder or to stop a replica, and never one to displace a folder.
    pub fn seems_later_than(&self, other: &Self) -> bool {
        let rank = |own: &Self, other: &Self| {
            let Self::Restored { tokens, .. } = own else { return None };
            let gap_ms = |&(seat, _): &(u8, u64)| own.adopted_ms(seat)?.checked_sub(other.adopted_ms(seat)?);
            let successions = tokens.iter().filter_map(gap_ms).filter(|ms| (1..SUCCESSION_MS).contains(ms));
            let mut times = Vec::from_iter(tokens.iter().map(|(_, token)| token >> RANDOM_BITS));
            times.sort_unstable();
            Some((successions.count(), times.get(times.len() / 2).copied()))
        };
        other.is_unsigned() && !self.is_same(other) && rank(self, other) > rank(other, self)
    }

    /// When `seat` adopted its copy under release 0.4.0. An adopted folder is taken to be that seat's.
    pub fn adopted_ms(&self, seat: u8) -> Option<u64> {
        let token = match self {
            Self::Adopted { token, .. } => token,
            Self::Restored { tokens, .. } => &tokens.iter().find(|(holder, _)| *holder == seat)?.1,
            _ => return None,
        };
        Some(token >> RANDOM_BITS)
    }

    /// Its epoch, and whether a restore began it.
    fn rank(&self) -> Option<(u32, bool)> {
        match *self {
            Self::Founded => Some((0, false)),
            Self::Restored { .. } => Some((0, true)),
            Self::Epoch { number, .. } => Some((number, true)),
            Self::Adopted { .. } | Self::Pending => None,
        }
    }
}

/// What follows for a replica of a log with this `quorum`, from the answers of the seats that have another lineage.
///
/// `latest` is the highest epoch that is known to have begun. Only its replicas count then, and one of them that serves
/// is enough for a folder whose own history `has_ended`. Otherwise it takes a quorum, since one replica may have slept
/// through a restore, and an adopted folder may only be waiting for the others.
pub(crate) fn change(
    (own, has_ended): (&Outsider, bool),
    latest: Option<&Lineage>,
    quorum: usize,
    heard: &BTreeMap<u8, Outsider>,
) -> Option<Change> {
    if let Some(latest) = latest.filter(|latest| own.is_empty && !own.lineage.is_same(latest)) {
        return Some(Change::Join(latest.clone()));
    }
    let has_quorum = |of: &Lineage| {
        heard.values().filter(|other| !other.is_empty && other.lineage.is_same(of)).count() >= quorum
    };
    let is_the_log = |theirs: &Lineage| match latest {
        Some(latest) => theirs.is_same(latest) && (has_ended || has_quorum(theirs)),
        // An epoch counts only with its record.
        None if matches!(theirs, Lineage::Epoch { .. }) => false,
        // An empty folder has nothing to lose, and no membership from which to learn where the rest of a quorum has moved.
        None if own.is_empty => has_quorum(theirs) || theirs.outdates(&own.lineage),
        None => has_quorum(theirs) && !own.lineage.outdates(theirs) && !own.lineage.seems_later_than(theirs),
    };
    let serving = heard.values().find(|other| other.serves && is_the_log(&other.lineage))?;
    Some(if own.is_empty { Change::Join(serving.lineage.clone()) } else { Change::Leave })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn idle(lineage: Lineage) -> Outsider {
        Outsider { lineage, serves: false, is_empty: false, has_set_aside: false }
    }

    fn restored(tokens: &[(u8, u64)]) -> Lineage {
        Lineage::Restored { copy: 1, tokens: tokens.into() }
    }

    fn epoch(number: u32) -> Lineage {
        Lineage::Epoch { number, id: EpochId::from_bytes([0; 16]) }
    }

    fn serving(lineage: &Lineage, count: u8) -> BTreeMap<u8, Outsider> {
        (1..=count).map(|seat| (seat, Outsider { serves: true, ..idle(lineage.clone()) })).collect()
    }

    #[test]
    fn seats_of_an_unsigned_restore_that_heard_different_others_agree_and_a_second_restore_differs() {
        let first = restored(&[(0, 10), (1, 11), (2, 12), (3, 13)]);
        assert!(first.is_same(&restored(&[(1, 11), (2, 12), (3, 13), (4, 14)])));
        assert!(!first.is_same(&restored(&[(1, 21), (2, 22), (3, 13), (4, 24)])));
        assert!(!first.is_same(&Lineage::Founded));
    }

    #[test]
    fn in_epoch_0_a_replica_leaves_only_for_a_quorum_that_serves_and_for_no_earlier_history() {
        let later = restored(&[(1, 11), (2, 12), (3, 13)]);
        let follows = |own: &Lineage, heard| change((&idle(own.clone()), false), None, 3, &heard);
        assert_eq!(follows(&Lineage::Founded, serving(&later, 3)), Some(Change::Leave));
        assert_eq!(follows(&Lineage::Pending, serving(&Lineage::Founded, 3)), Some(Change::Leave));
        assert_eq!(follows(&Lineage::Founded, serving(&later, 2)), None);
        assert_eq!(
            follows(&Lineage::Founded, (1..=4).map(|seat| (seat, idle(later.clone()))).collect()),
            None
        );
        assert_eq!(follows(&later, serving(&Lineage::Founded, 4)), None);
        let at =
            |times_ms: [u64; 3]| restored(&Vec::from_iter((1..).zip(times_ms.map(|ms| ms << RANDOM_BITS))));
        // In the second pair, two hosts with slow clocks have dated their tokens just after those that they knew.
        for (first, second) in [([5000; 3], [9000; 3]), ([5000, 7000, 9000], [5001, 1, 9001])] {
            assert_eq!(follows(&at(first), serving(&at(second), 3)), Some(Change::Leave));
            assert_eq!(follows(&at(second), serving(&at(first), 4)), None);
        }
        assert_eq!(follows(&Lineage::Founded, serving(&epoch(1), 4)), None, "nobody has shown its record");
        let sleeper =
            |seat: u8| (seat, Outsider { serves: seat == 1, is_empty: seat > 1, ..idle(later.clone()) });
        assert_eq!(
            follows(&Lineage::Founded, (1..=3).map(sleeper).collect()),
            None,
            "empty disks are no quorum"
        );
    }

    #[test]
    fn once_an_epoch_has_begun_only_its_replicas_displace_a_folder() {
        let latest = epoch(2);
        let follows =
            |own: Lineage, has_ended, heard| change((&idle(own), has_ended), Some(&latest), 3, &heard);
        assert_eq!(follows(epoch(1), true, serving(&latest, 1)), Some(Change::Leave));
        assert_eq!(follows(Lineage::Founded, true, serving(&epoch(1), 4)), None);
        assert_eq!(follows(epoch(2), false, serving(&epoch(1), 4)), None);
        assert_eq!(follows(Lineage::Pending, false, serving(&latest, 2)), None);
        assert_eq!(follows(Lineage::Pending, false, serving(&latest, 3)), Some(Change::Leave));
        let empty = Outsider { is_empty: true, ..idle(Lineage::Founded) };
        let joins = change((&empty, true), Some(&latest), 3, &serving(&epoch(1), 4));
        assert_eq!(joins, Some(Change::Join(latest)));
    }
}
