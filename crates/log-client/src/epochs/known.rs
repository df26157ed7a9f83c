//! The rule for following an epoch. No I/O.

use blindnotary_trust::{Epoch, PledgedEpoch, RootKey};
use serde::{Deserialize, Serialize};

/// The records that decide which history is the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Known {
    /// The highest epoch that has begun.
    pub latest: Option<PledgedEpoch>,
    /// Another record with that number. Nobody can tell which one the operator meant, so both are void.
    pub rival: Option<Epoch>,
}

/// What a replica says first on a connection. One that knows only epoch 0 says nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The epoch of its data folder. Until that has begun, it has only the replica's own pledge.
    pub own: Option<PledgedEpoch>,
    pub known: Known,
}

/// Why a history must not be followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ended {
    #[error("it is in epoch {own} of the log, and a restore has since begun epoch {latest}")]
    Earlier { own: u32, latest: u32 },
    #[error(
        "the root has signed two different epochs {0}; stop every replica, and restore the log once more"
    )]
    Disputed(u32),
}

impl Known {
    /// The number of the latest epoch.
    pub fn number(&self) -> u32 {
        self.latest.as_ref().map_or(0, |latest| latest.epoch.number)
    }

    /// Takes `record` if it changes what may be followed and `root` signed it, and says whether it did.
    pub fn learn(&mut self, record: &PledgedEpoch, root: &RootKey) -> bool {
        let Some(next) = self.with(record).filter(|_| record.verify(root).is_ok()) else { return false };
        *self = next;
        true
    }

    /// What it would be if `record` were genuine, unless that changes nothing.
    fn with(&self, record: &PledgedEpoch) -> Option<Self> {
        if record.has_begun() && record.epoch.number > self.number() {
            return Some(Self { latest: Some(record.clone()), rival: None });
        }
        let latest = self.latest.as_ref().filter(|_| self.rival.is_none())?;
        let is_rival = record.epoch.number == latest.epoch.number && record.epoch.id() != latest.epoch.id();
        is_rival.then(|| Self { latest: Some(latest.clone()), rival: Some(record.epoch.clone()) })
    }

    /// Its records, in the order in which to learn them.
    pub fn records(&self) -> impl Iterator<Item = PledgedEpoch> + use<> {
        let rival = self.rival.clone().map(|rival| PledgedEpoch::new(rival, Vec::new()));
        self.latest.clone().into_iter().chain(rival)
    }

    /// Whether one who knows `other` would learn something from this.
    pub fn is_news_to(&self, other: &Self) -> bool {
        self.records().any(|record| other.with(&record).is_some())
    }

    /// Checks that the history of `epoch` may go on. `None` is epoch 0.
    pub fn check(&self, epoch: Option<&Epoch>) -> Result<(), Ended> {
        let Some(latest) = self.latest.as_ref().map(|latest| &latest.epoch) else { return Ok(()) };
        let own = epoch.map_or(0, |epoch| epoch.number);
        if own > latest.number {
            Ok(())
        } else if self.rival.is_some() || own == latest.number && epoch != Some(latest) {
            Err(Ended::Disputed(latest.number))
        } else if own < latest.number {
            Err(Ended::Earlier { own, latest: latest.number })
        } else {
            Ok(())
        }
    }
}

impl Greeting {
    /// Every record in it.
    pub fn records(&self) -> Vec<PledgedEpoch> {
        self.known.records().chain(self.own.clone()).collect()
    }

    /// The epoch in which the replica may serve.
    pub fn epoch(&self) -> Option<&Epoch> {
        self.own.as_ref().filter(|own| own.has_begun()).map(|own| &own.epoch)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use blindnotary_trust::{Checkpoint, Restore, testing::Fleet};

    use super::*;

    /// Epoch `number`, from the copy named `copy`, with the pledges of these seats of three.
    pub fn record(fleet: &Fleet, number: u32, copy: u64, seats: &[usize]) -> PledgedEpoch {
        let checkpoint = Checkpoint { size: 0, root: [0; 32] };
        let restore = Restore { checkpoint, copy, copy_ends_ms: 0, signed_ms: 0 };
        let epoch = fleet.root.sign_restore(number, restore, Vec::new()).unwrap();
        let pledges = seats.iter().map(|&seat| epoch.pledge(&fleet.replicas[seat])).collect();
        PledgedEpoch { epoch, pledges }
    }

    #[test]
    fn only_the_root_and_a_majority_of_seats_end_an_epoch() {
        let (fleet, other) = (Fleet::new(), Fleet::new());
        let mut known = Known::default();
        let genuine = record(&fleet, 2, 0, &[0, 2]);
        let with_pledges = |from: PledgedEpoch| PledgedEpoch { pledges: from.pledges, ..genuine.clone() };
        let renumbered =
            PledgedEpoch { epoch: Epoch { number: 9, ..genuine.epoch.clone() }, ..genuine.clone() };
        let by_notary = vec![genuine.epoch.pledge(&fleet.notary), genuine.pledges[0].clone()];
        for useless in [
            record(&fleet, 2, 0, &[]),
            record(&fleet, 2, 0, &[1]),
            record(&fleet, 2, 0, &[1, 1]),
            record(&other, 2, 0, &[0, 1]),
            with_pledges(record(&fleet, 1, 0, &[0, 1])),
            PledgedEpoch { pledges: by_notary, ..genuine.clone() },
            renumbered,
        ] {
            assert!(!known.learn(&useless, &fleet.root.key()), "{useless:?}");
        }
        assert_eq!(known.check(None), Ok(()));
        assert!(known.learn(&genuine, &fleet.root.key()));
        assert_eq!(known.check(None), Err(Ended::Earlier { own: 0, latest: 2 }));
        assert!(!known.learn(&record(&fleet, 1, 0, &[0, 1]), &fleet.root.key()));
        assert_eq!(known.check(Some(&genuine.epoch)), Ok(()));
    }

    #[test]
    fn two_records_with_one_number_void_both_until_a_higher_one_begins() {
        let fleet = Fleet::new();
        let mut known = Known::default();
        let [first, second, third] =
            [(1, 5), (1, 6), (2, 5)].map(|(number, copy)| record(&fleet, number, copy, &[0, 1]));
        assert!(known.learn(&first, &fleet.root.key()));
        assert!(
            !known.learn(&record(&fleet, 1, 5, &[1, 2]), &fleet.root.key()),
            "other pledges are no rival"
        );
        let before = known.clone();
        assert!(known.learn(&second, &fleet.root.key()));
        assert!(known.is_news_to(&before) && !before.is_news_to(&known));
        for record in [&first, &second] {
            assert_eq!(known.check(Some(&record.epoch)), Err(Ended::Disputed(1)));
        }
        assert!(known.learn(&third, &fleet.root.key()));
        assert_eq!(known.check(Some(&third.epoch)), Ok(()));
    }
}
