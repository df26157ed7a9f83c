//! How far each notary's memory has been seen to get, which shows when it is put back to a snapshot or cloned.
//!
//! A notary with sessions keeps sending the leader new marks, and makes the next only once the last is answered. So
//! the leader has a mark that the notary doesn't know only if another copy of that notary's memory has sent it.

use std::collections::HashMap;
use std::time::Duration;

use blindnotary_trust::NodeId;
use serde::{Deserialize, Serialize};

/// How long the leader keeps a mark.
const MEMORY: Duration = Duration::from_secs(24 * 3600);
/// How many lives it keeps under one key.
const LIVES: usize = 8;

/// A point in the life of a notary's memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Random, and the same from the process's start until it finds that it was copied.
    pub life: u64,
    /// The number of earlier marks in that life.
    pub count: u64,
    /// Random, so that two copies' marks differ even at the same count.
    pub nonce: u64,
}

impl Mark {
    /// Whether the leader's `latest` mark of this life is one that the maker of this one never made.
    pub fn is_overtaken_by(self, latest: Self) -> bool {
        latest.life == self.life && latest.count >= self.count && latest != self
    }
}

/// The latest marks that the leader has seen.
#[derive(Default)]
pub struct Marks {
    /// With the time at which each was last shown, newest last.
    lives: HashMap<NodeId, Vec<(Mark, Duration)>>,
    swept_at: Duration,
}

impl Marks {
    /// Notes a mark of `node`'s, and returns the latest of its life. Of two with one count, that is the first to come.
    pub fn note(&mut self, now: Duration, node: NodeId, mark: Mark) -> Mark {
        if now - self.swept_at > MEMORY / 24 {
            self.lives.retain(|_, lives| lives.last().is_some_and(|(_, at)| now - *at < MEMORY));
            self.swept_at = now;
        }
        let lives = self.lives.entry(node).or_default();
        let known = lives.extract_if(.., |(known, _)| known.life == mark.life).next();
        let latest = known.map(|(known, _)| known).filter(|known| known.count >= mark.count).unwrap_or(mark);
        lives.drain(..(lives.len() + 1).saturating_sub(LIVES));
        lives.push((latest, now));
        latest
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_trust::testing::Fleet;

    use super::*;

    #[test]
    fn only_a_mark_from_another_copy_of_the_same_life_overtakes() {
        let (node, mut marks) = (Fleet::new().notary.certificate().node_id(), Marks::default());
        let mut is_overtaken = |life, count, nonce| {
            let mark = Mark { life, count, nonce };
            mark.is_overtaken_by(marks.note(Duration::ZERO, node, mark))
        };
        // A mark may be sent again, and a new leader may have missed some.
        assert!(!is_overtaken(1, 0, 7) && !is_overtaken(1, 0, 7) && !is_overtaken(1, 5, 8));
        assert!(is_overtaken(1, 4, 3) && is_overtaken(1, 5, 9));
        assert!(!is_overtaken(2, 0, 7) && !is_overtaken(1, 5, 8));
    }

    #[test]
    fn old_lives_and_absent_nodes_are_forgotten() {
        let fleet = Fleet::new();
        let [node, other] = [&fleet.notary, &fleet.replicas[0]].map(|it| it.certificate().node_id());
        let mut marks = Marks::default();
        for life in 0..100 {
            marks.note(Duration::ZERO, node, Mark { life, count: 0, nonce: 0 });
        }
        assert_eq!(marks.lives[&node].len(), LIVES);
        marks.note(MEMORY, other, Mark { life: 0, count: 0, nonce: 0 });
        assert!(!marks.lives.contains_key(&node));
    }
}
