//! Which history a data folder belongs to, and how the replicas of a restore agree on a new one. No I/O.
//!
//! A restore gives the log's later places to new entries, so Raft must never compare a folder from before it with one
//! from after. Replicas of different lineages therefore tell each other only which they have.
//!
//! Two restores from one backup must differ too, so a lineage can't follow from the copy alone. Each `--adopt` draws a
//! token, and a lineage is the tokens of a majority of seats. Any two majorities share a seat, so replicas of one
//! restore know each other even if they heard different seats, and need no election to agree.
//!
//! A token begins with the time of its `--adopt`. That order never lets a history displace another. It only makes the
//! earlier one wait, so wrong clocks can't lose what no order would keep. A token is also later than all that its host
//! knows of, so clocks order only those restores that knew nothing of each other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::gate::witnesses_needed;

/// The random bits of a token, and the bits of its time in milliseconds above them.
const RANDOM_BITS: u32 = 20;
const TIME_BITS: u32 = 43;
/// Two tokens of one seat that are closer than this owe that to [`Lineage::next_token`], and not to two clocks.
const SUCCESSION_MS: u64 = 1000;

/// The history that a data folder belongs to. Its numbers have 63 bits, to fit a TOML integer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Lineage {
    /// The one that `--create` began. An empty folder has it too, until it hears of another.
    #[default]
    Founded,
    /// None yet: the folder was adopted, and waits for others that hold the same `copy`.
    Adopted { copy: u64, token: u64 },
    /// The one that these seats began from `copy`, each with its token.
    Restored { copy: u64, tokens: Vec<(u8, u64)> },
}

/// What a replica tells one of another lineage.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("its data folder belongs to another history of the log")]
pub(crate) struct Outsider {
    pub lineage: Lineage,
    /// Whether it leads or follows a leader.
    pub serves: bool,
    /// Whether its folder holds nothing.
    pub is_empty: bool,
    /// Whether its host has other contents, as [`Standing::SetAside`](crate::protocol::peer::Standing) says.
    pub has_set_aside: bool,
}

impl Outsider {
    /// Whether it may hold entries that were confirmed in its own history.
    pub fn is_rival(&self) -> bool {
        !self.is_empty && !matches!(self.lineage, Lineage::Adopted { .. })
    }

    /// Whether it holds a restore that has given up `lineage`, which must then wait for the operator.
    pub fn outdates(&self, lineage: &Lineage) -> bool {
        self.is_rival() && self.lineage.outdates(lineage)
    }
}

/// What a replica must do about its lineage.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Change {
    /// It is one of those that begin this history, and keeps its vote.
    Begin(Lineage),
    /// This history has a quorum without it, and holds all that it holds. It asks for its seat as a newcomer.
    Join(Lineage),
    /// Another history has a quorum, and its own entries have no place in that.
    Leave,
}

impl Lineage {
    /// Whether replicas of the two may take part in one Raft.
    pub fn is_same(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Founded, Self::Founded) => true,
            (Self::Restored { tokens: own, .. }, Self::Restored { tokens: theirs, .. }) => {
                let differ = |(seat, token): &(u8, u64)| theirs.iter().any(|(s, t)| s == seat && t != token);
                own.iter().any(|token| theirs.contains(token)) && !own.iter().any(differ)
            }
            _ => false,
        }
    }

    /// When it began, by the median of its founders' clocks. The first history has no time, and is the earliest.
    fn begun_ms(&self) -> Option<u64> {
        let mut tokens = match self {
            Self::Founded => return None,
            Self::Adopted { token, .. } => vec![*token],
            Self::Restored { tokens, .. } => tokens.iter().map(|(_, token)| *token).collect(),
        };
        tokens.sort_unstable();
        tokens.get(tokens.len() / 2).map(|token| token >> RANDOM_BITS)
    }

    /// The time in the token of `seat`, whose own folder an adopted one is taken to be.
    pub fn adopted_ms(&self, seat: u8) -> Option<u64> {
        let token = match self {
            Self::Founded => return None,
            Self::Adopted { token, .. } => token,
            Self::Restored { tokens, .. } => &tokens.iter().find(|(holder, _)| *holder == seat)?.1,
        };
        Some(token >> RANDOM_BITS)
    }

    /// Whether it is another history than `other`, and has given that up. An adopted folder has none yet.
    pub fn outdates(&self, other: &Self) -> bool {
        let have_begun = [self, other].iter().all(|lineage| !matches!(lineage, Self::Adopted { .. }));
        have_begun && !self.is_same(other) && self.is_later_than(other)
    }

    /// Seats that adopted one knowing of the other decide the order, and else the clocks do.
    fn is_later_than(&self, other: &Self) -> bool {
        let successions = |later: &Self, earlier: &Self| {
            let (Self::Restored { tokens, .. }, Self::Restored { .. }) = (later, earlier) else { return 0 };
            let gap_ms =
                |&(seat, _): &(u8, u64)| later.adopted_ms(seat)?.checked_sub(earlier.adopted_ms(seat)?);
            tokens.iter().filter_map(gap_ms).filter(|ms| (1..SUCCESSION_MS).contains(ms)).count()
        };
        (successions(self, other), self.begun_ms()) > (successions(other, self), other.begun_ms())
    }

    /// The token of an `--adopt` in `seat` at `now_ms`, which is later than this lineage whatever the clock says.
    pub fn next_token(&self, seat: u8, now_ms: u64, random: u64) -> u64 {
        let known_ms = self.begun_ms().max(self.adopted_ms(seat));
        let time_ms = now_ms.max(known_ms.map_or(0, |ms| ms + 1)).min((1 << TIME_BITS) - 1);
        (time_ms << RANDOM_BITS) | (random % (1 << RANDOM_BITS))
    }

    /// Whether a clock can have given it its date. A stolen key could name one that leaves no later token.
    pub fn has_plausible_date(&self, seat: u8) -> bool {
        self.begun_ms().max(self.adopted_ms(seat)) < Some(1 << (TIME_BITS - 1))
    }

    /// Names the copy that it was restored from.
    pub fn copy(&self) -> Option<u64> {
        match *self {
            Self::Founded => None,
            Self::Adopted { copy, .. } | Self::Restored { copy, .. } => Some(copy),
        }
    }
}

/// What follows for the replica in `seat`, one of `seats`, from the answers of the seats that have another lineage.
/// Until `grace_over`, a restore waits to hear from every seat.
pub(crate) fn change(
    own: &Outsider,
    seat: u8,
    seats: usize,
    heard: &BTreeMap<u8, Outsider>,
    grace_over: bool,
) -> Option<Change> {
    let quorum = seats / 2 + 1;
    // One replica's word is not enough: it may have slept through the restore.
    let has_quorum = |of: &Lineage| {
        heard.values().filter(|other| !other.is_empty && other.lineage.is_same(of)).count() >= quorum
    };
    // An empty folder has nothing to lose, and no roster from which to learn where the rest of a quorum has moved.
    let suffices =
        |other: &Outsider| has_quorum(&other.lineage) || own.is_empty && other.outdates(&own.lineage);
    let serving = heard.values().find(|other| other.serves && suffices(other));
    let Lineage::Adopted { copy, token } = own.lineage else {
        let serving = serving?.lineage.clone();
        // An earlier history may have resumed without hearing of this one. It stops once it does.
        return match own.is_empty {
            true => Some(Change::Join(serving)),
            false => (!own.outdates(&serving)).then_some(Change::Leave),
        };
    };
    if let Some(Outsider { lineage, .. }) = heard.values().find(
        |other| matches!(&other.lineage, Lineage::Restored { tokens, .. } if tokens.contains(&(seat, token))),
    ) {
        return Some(Change::Begin(lineage.clone()));
    }
    if let Some(Outsider { lineage, .. }) = serving {
        return Some(if lineage.copy() == Some(copy) {
            Change::Join(lineage.clone())
        } else {
            Change::Leave
        });
    }
    let waiting = heard.iter().filter_map(|(seat, other)| match other.lineage {
        Lineage::Adopted { copy: theirs, token } if theirs == copy => Some((*seat, token)),
        _ => None,
    });
    let tokens: Vec<_> = waiting.chain([(seat, token)]).collect();
    // As many as a recovery needs, so that those who are left out are not missed.
    let enough = match heard.len() + 1 == seats {
        true => tokens.len() >= quorum,
        false => grace_over && tokens.len() > witnesses_needed(seats),
    };
    enough.then_some(Change::Begin(Lineage::Restored { copy, tokens }))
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

    #[test]
    fn seats_that_heard_different_others_agree_and_a_second_restore_differs() {
        let first = restored(&[(0, 10), (1, 11), (2, 12), (3, 13)]);
        assert!(first.is_same(&restored(&[(1, 11), (2, 12), (3, 13), (4, 14)])));
        assert!(!first.is_same(&restored(&[(1, 21), (2, 22), (3, 13), (4, 24)])));
        assert!(!first.is_same(&Lineage::Founded));
    }

    #[test]
    fn a_restore_is_later_than_its_copy_and_one_wrong_clock_changes_no_order() {
        let after = |copy: &Lineage, clocks: [u64; 3]| {
            let token = |(seat, ms)| (seat, copy.next_token(seat, ms, u64::MAX));
            restored(&Vec::from_iter((0..).zip(clocks).map(token)))
        };
        let first = after(&Lineage::Founded, [1000, u64::MAX, 1001]);
        assert!(first.is_later_than(&Lineage::Founded));
        assert!(after(&Lineage::Founded, [0, 2000, 2001]).is_later_than(&first));
        assert!(after(&first, [0; 3]).is_later_than(&first));
    }

    #[test]
    fn hosts_that_adopt_again_outrank_their_earlier_restore_though_its_median_is_later() {
        let first =
            restored(&[0, 1, 2, 3].map(|seat| (seat, (9000 + 5000 * u64::from(seat)) << RANDOM_BITS)));
        let again = |seat: u8| {
            let note =
                first.adopted_ms(seat).map(|ms| Lineage::Adopted { copy: 1, token: ms << RANDOM_BITS });
            (seat, note.unwrap_or_default().next_token(seat, 1, 0))
        };
        let second = restored(&[0, 1, 4].map(again));
        assert!(second.begun_ms() < first.begun_ms());
        assert!(second.is_later_than(&first) && !first.is_later_than(&second));
    }

    #[test]
    fn only_adoptions_of_one_copy_begin_a_history() {
        let adopted = |copy: u64, seat: u8| (seat, idle(Lineage::Adopted { copy, token: seat.into() }));
        let begins = |heard: &[(u8, Outsider)], grace_over: bool| {
            change(&adopted(1, 0).1, 0, 5, &heard.iter().cloned().collect(), grace_over).is_some()
        };
        let three = [adopted(1, 1), adopted(1, 2), adopted(1, 3)];
        assert!(begins(&three, true) && !begins(&three, false) && !begins(&three[..2], true));
        assert!(!begins(&[adopted(1, 1), adopted(1, 2), adopted(2, 3)], true));
        assert!(begins(&[adopted(1, 1), adopted(1, 2), adopted(2, 3), (4, idle(Lineage::Founded))], false));
    }

    #[test]
    fn a_replica_leaves_only_for_a_quorum_that_serves_and_for_no_earlier_history() {
        let later = restored(&[(1, 11), (2, 12), (3, 13)]);
        let own = idle(Lineage::Founded);
        let leaves = |own: &Outsider, theirs: &Lineage, count: u8, serves: bool| {
            let heard = (1..=count).map(|seat| (seat, Outsider { serves, ..idle(theirs.clone()) }));
            change(own, 0, 5, &heard.collect(), true) == Some(Change::Leave)
        };
        assert!(leaves(&own, &later, 3, true));
        assert!(!leaves(&own, &later, 2, true) && !leaves(&own, &later, 4, false));
        assert!(!leaves(&idle(later.clone()), &Lineage::Founded, 4, true));
        let sleeper =
            |seat: u8| (seat, Outsider { serves: seat == 1, is_empty: seat > 1, ..idle(later.clone()) });
        assert_eq!(
            change(&own, 0, 5, &(1..=3).map(sleeper).collect(), true),
            None,
            "empty disks are no quorum"
        );
    }
}
