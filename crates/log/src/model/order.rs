//! One session's way through commit, release and sign, against the product's own [`judge`].
//!
//! An append may be delayed, repeated or lost at any point, and a leader may lose what it has not committed. The
//! key may be retired at any time. The borrower may cheat, and may even get the session id a second time, which the
//! notary never allows: the log alone must then keep the promises.

use std::{convert::Infallible, fmt};

use blindnotary_log_client::Subject;
use blindnotary_trust::{Entry, LostEntry, PublicKey, RootKey, testing::Fleet};
use stateright::{Model, Property};

use super::checker::{breaks, holds};
use crate::judge::{History, Verdict, judge};

const RELEASE: &str = "a released share has its commitment in the log";
const SAVED: &str = "a returned attestation is in the log";
const ONCE: &str = "one digest a session is released";
const CHECKED: &str = "only a borrower who passed is attested";
const RETIRED: &str = "a retired key attests nothing";
const NOW_MS: u64 = 1 << 40;

/// The borrower can pass the notary's check for the honest digest only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Digest {
    Honest,
    Forged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum Item {
    Register,
    Retire,
    Commitment(Digest),
    Attestation(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Waiting,
    Committing(Digest),
    Released(Digest),
    Signed(Digest),
    Over,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    phase: Phase,
    reused: bool,
    /// Every append ever sent, sorted. Any of them may reach a leader at any later time.
    sent: Vec<Item>,
    /// On the leader's disk, but not yet on a quorum's.
    proposed: Option<Item>,
    log: Vec<Item>,
    released: [bool; 2],
    returned: Option<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    BorrowerCommits(Digest),
    Release,
    Sign,
    Return,
    NotaryCrashes,
    IdIsReused,
    RetireKey,
    Propose(Item),
    QuorumCommits,
    LeaderCrashes,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Guard {
    /// The share waits for the receipt, and not just for the leader's disk.
    ReceiptBeforeRelease,
    CheckBeforeSign,
    ReceiptBeforeReturn,
    /// The judge looks for an earlier commitment.
    OneDigest,
    /// The judge looks for the key's retirement.
    ActiveKey,
}

struct Order {
    root: RootKey,
    entries: Vec<(Item, Entry)>,
    without: Option<Guard>,
}

impl fmt::Debug for Order {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Order {{ without: {:?} }}", self.without)
    }
}

/// The log as the judge sees it when `judging` comes up.
struct View<'a> {
    model: &'a Order,
    log: &'a [Item],
    judging: Item,
}

impl History for View<'_> {
    type Error = Infallible;

    fn find(&self, subject: Subject) -> Result<Option<(u64, Entry)>, Infallible> {
        let overlooked = |item: Item| match (self.model.without, self.judging, item) {
            (Some(Guard::OneDigest), Item::Commitment(_), Item::Commitment(_)) => item != self.judging,
            (Some(Guard::ActiveKey), Item::Attestation(_), Item::Retire) => true,
            _ => false,
        };
        let seen = (0..).zip(self.log).filter(|(_, item)| !overlooked(**item));
        Ok(seen
            .map(|(index, item)| (index, self.model.entry(*item)))
            .find(|(_, entry)| Subject::of(entry) == subject))
    }

    fn strict_identity(&self, _: blindnotary_trust::NodeId) -> Result<Option<PublicKey>, Self::Error> {
        Ok(None)
    }

    fn is_revoked(&self, _: PublicKey) -> bool {
        false
    }

    fn voids(&self, _: &LostEntry) -> bool {
        false
    }

    fn floor_ms(&self) -> Result<u64, Infallible> {
        Ok(0)
    }
}

impl Order {
    fn new(without: Option<Guard>) -> Self {
        let fleet = Fleet::new();
        let session = fleet.session(NOW_MS);
        let key = &fleet.signing_key;
        let mut entries = vec![
            (Item::Register, Entry::KeyRegistered(Box::new(key.certificate().clone()))),
            (Item::Retire, Entry::KeyRetired { key_id: key.id() }),
        ];
        for name in [Digest::Honest, Digest::Forged] {
            let digest = [name as u8; 32];
            entries.push((Item::Commitment(name), Entry::Commitment { session, digest }));
            entries.push((Item::Attestation(name), key.attest(session, digest)));
        }
        Self { root: fleet.root.key(), entries, without }
    }

    fn entry(&self, item: Item) -> Entry {
        self.entries.iter().find(|(name, _)| *name == item).unwrap().1.clone()
    }
}

impl World {
    fn send(&mut self, item: Item) {
        if let Err(place) = self.sent.binary_search(&item) {
            self.sent.insert(place, item);
        }
    }
}

impl Model for Order {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        let phase = Phase::Waiting;
        let sent = vec![Item::Register];
        let log = vec![Item::Register];
        vec![World { phase, reused: false, sent, proposed: None, log, released: [false; 2], returned: None }]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([
            BorrowerCommits(Digest::Honest),
            BorrowerCommits(Digest::Forged),
            Release,
            Sign,
            Return,
        ]);
        steps.extend([NotaryCrashes, IdIsReused, RetireKey, QuorumCommits, LeaderCrashes]);
        steps.extend(world.sent.iter().copied().map(Propose));
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        let confirmed = |item, guard| {
            world.log.contains(&item) || self.without == Some(guard) && world.proposed == Some(item)
        };
        match (step, world.phase) {
            (Step::BorrowerCommits(digest), Phase::Waiting) => {
                next.send(Item::Commitment(digest));
                next.phase = Phase::Committing(digest);
            }
            (Step::Release, Phase::Committing(digest))
                if confirmed(Item::Commitment(digest), Guard::ReceiptBeforeRelease) =>
            {
                next.released[digest as usize] = true;
                next.phase = Phase::Released(digest);
            }
            (Step::Sign, Phase::Released(digest))
                if digest == Digest::Honest || self.without == Some(Guard::CheckBeforeSign) =>
            {
                next.send(Item::Attestation(digest));
                next.phase = Phase::Signed(digest);
            }
            (Step::Return, Phase::Signed(digest))
                if confirmed(Item::Attestation(digest), Guard::ReceiptBeforeReturn) =>
            {
                next.returned = Some(digest);
                next.phase = Phase::Over;
            }
            (Step::NotaryCrashes, _) => next.phase = Phase::Over,
            (Step::IdIsReused, Phase::Over) if !world.reused => {
                next.reused = true;
                next.phase = Phase::Waiting
            }
            (Step::RetireKey, _) => next.send(Item::Retire),
            (Step::Propose(item), _) => next.proposed = world.proposed.or(Some(item)),
            (Step::LeaderCrashes, _) => next.proposed = None,
            (Step::QuorumCommits, _) => {
                let item = next.proposed.take()?;
                let view = View { model: self, log: &world.log, judging: item };
                if judge(&self.root, &view, NOW_MS, &self.entry(item)) == Ok(Verdict::Append) {
                    next.log.push(item);
                }
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RELEASE, |_, world: &World| {
                let logged = |digest| {
                    !world.released[digest as usize] || world.log.contains(&Item::Commitment(digest))
                };
                logged(Digest::Honest) && logged(Digest::Forged)
            }),
            Property::always(SAVED, |_, world: &World| {
                world.returned.is_none_or(|digest| world.log.contains(&Item::Attestation(digest)))
            }),
            Property::always(ONCE, |_, world: &World| world.released != [true; 2]),
            Property::always(CHECKED, |_, world: &World| {
                !world.log.contains(&Item::Attestation(Digest::Forged))
            }),
            Property::always(RETIRED, |_, world: &World| {
                !world
                    .log
                    .iter()
                    .skip_while(|item| **item != Item::Retire)
                    .any(|item| matches!(item, Item::Attestation(_)))
            }),
            Property::sometimes("an attestation is returned", |_, world: &World| world.returned.is_some()),
        ]
    }
}

#[test]
fn the_order_keeps_the_promises() {
    holds(Order::new(None));
}

#[test]
fn each_guard_is_needed() {
    breaks(Order::new(Some(Guard::ReceiptBeforeRelease)), RELEASE);
    breaks(Order::new(Some(Guard::CheckBeforeSign)), CHECKED);
    breaks(Order::new(Some(Guard::ReceiptBeforeReturn)), SAVED);
    breaks(Order::new(Some(Guard::OneDigest)), ONCE);
    breaks(Order::new(Some(Guard::ActiveKey)), RETIRED);
}
