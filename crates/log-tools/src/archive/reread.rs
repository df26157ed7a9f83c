//! Reads an archive again, since a store may lose or change an object long after it was first read.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, stream};
use rand::seq::IndexedRandom;

use super::{Archive, ArchiveError, layout::SegmentName};

/// The time between two turns.
pub const TURN: Duration = Duration::from_secs(300);
/// Every segment is read within this many turns, which is under 22 hours.
const MAX_TURNS: u64 = 256;

/// Which segments a check reads. It always reads every piece, and finds every segment that is missing.
#[derive(Clone, Copy, Debug)]
pub enum Share {
    /// This many, chosen at random.
    Sample(usize),
    /// Those whose turn has this number.
    Turn(u64),
    /// Every one.
    All,
}

impl Share {
    /// The number of each turn from now on. It goes by the clock, so a restart doesn't begin with the same segments.
    pub fn turns() -> impl Iterator<Item = Self> {
        (SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / TURN.as_secs()..).map(Self::Turn)
    }

    pub(super) fn of(self, all: &[SegmentName]) -> Vec<SegmentName> {
        match self {
            Self::Sample(count) => all.sample(&mut rand::rng(), count).copied().collect(),
            Self::Turn(turn) => {
                let turns = (all.len() as u64 / 2).next_power_of_two().min(MAX_TURNS);
                all.iter().filter(|name| name.number % turns == turn % turns).copied().collect()
            }
            Self::All => all.into(),
        }
    }
}

impl Archive {
    /// Reads every history anew, with this `share` of its segments and any that was damaged before. Until the next call,
    /// [`check_whole`](Self::check_whole) fails if this has found damage.
    pub async fn reread(&self, share: Share) -> Result<(), ArchiveError> {
        let fresh = self.anew(Default::default());
        let histories = fresh.histories().await?;
        let mut chosen = self.unreadable.lock().clone();
        // The operator may have moved a damaged history away.
        chosen.retain(|name| histories.iter().any(|history| history.prefix.has(name)));
        chosen.extend(histories.iter().flat_map(|history| share.of(history.prefix.stored())));
        let harm = fresh.read_each(chosen, async |_, _| Ok(())).await?;
        self.unreadable.lock().clone_from(&fresh.unreadable.lock());
        *self.rot.lock() = harm.or(histories.into_iter().find_map(|history| history.harm));
        self.read_last_seals().await
    }

    /// Reads these segments, and hands the sound ones to `then`. Gives the damage of any other.
    pub(super) async fn read_each(
        &self,
        names: BTreeSet<SegmentName>,
        then: impl AsyncFn(SegmentName, &blindnotary_log::store::leaves::Leaves) -> Result<(), ArchiveError>,
    ) -> Result<Option<String>, ArchiveError> {
        let read = |name| async move { (name, self.segment(name).await) };
        let (mut reads, mut harm) = (stream::iter(names).map(read).buffer_unordered(4), None);
        while let Some((name, read)) = reads.next().await {
            match read {
                Err(ArchiveError::Damaged(why)) => harm = Some(why),
                read => then(name, &read?).await?,
            }
        }
        Ok(harm)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_segment_has_its_turn_within_a_day_while_the_log_grows() {
        let name = |number| SegmentName { number, before: 0, after: 0, hash: [0; 32] };
        for (count, first) in [(1, 0), (3, 7), (250, 1001), (511, 77), (4000, 255)] {
            let all = Vec::from_iter((0..count + MAX_TURNS).map(name));
            let turn = |step: u64| Share::Turn(first + step).of(&all[..(count + step / 16) as usize]);
            let read = BTreeSet::from_iter((0..MAX_TURNS + MAX_TURNS / 8).flat_map(turn));
            assert!(all[..count as usize].iter().all(|name| read.contains(name)), "{count} segments");
            assert!(turn(0).len() as u64 <= count.div_ceil(MAX_TURNS).max(3));
        }
    }
}
