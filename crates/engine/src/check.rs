//! The borrower's check of the notary: QuickSilver on values that neither party knows.
//!
//! The notary proves every constraint under the borrower's Δ. It can compute A0, but A1 also has a
//! term for each of the *borrower's* shares, with a weight that the notary knows. One transfer a
//! share turns that into additive shares, and the parties compare the truncated result. Whatever
//! the notary sends is independent of Δ, while a violated constraint adds E·Δ.

use blindnotary_crypto::Gf128;
use blindnotary_mpc::equality::{Answered, Committed, Number};
use blindnotary_mpc::{Error, Link};

use super::gates::{Colours, Gates};
use super::packing::low_bits;
use super::party::to_element;
use super::quicksilver::{MASK, Prover, Verifier, truncate};
use super::release::{Frozen, Kept};
use super::seed::FreshSeed;
use super::transfer::Transfer;
use super::weights::{Packed, Sealer, WIDTH, chosen, hashed};
use super::wires::{Secret, View, Wires};
use super::{Demand, Engine, Party};
use crate::channel::{Incoming, Outgoing};
use crate::role::Role;

/// Names the hash of the test's transfers.
const PURPOSE: &str = "linear test";

/// Constraints a·b = c on shared wires. Their shape depends on public values only.
pub(super) trait Constraints: Send + Sync {
    /// The wires of which every a, b and c is an affine function.
    fn variables(&self) -> Vec<&Wires>;

    /// The wires that the release opens. If the constraints hold, these fix every variable that they use.
    fn sources(&self) -> View<'_>;

    /// The variables' values, from those of the sources.
    fn solve(&self, sources: &[u8]) -> Vec<Secret<u8>>;

    fn fold_keys(&self, verifier: &mut Verifier);

    /// Folds with these bits for the variables, constants included.
    fn fold_macs(&self, prover: &mut Prover, values: &[&[u8]]);
}

/// Constraints as the linear test sees them.
pub(super) trait Tested {
    /// The wires whose shares the borrower chooses by.
    fn choices(&self) -> Vec<View<'_>>;

    /// The garbled gates whose colours are its further choices.
    fn colours(&self) -> Option<&Colours> {
        None
    }

    fn fold_keys(&self, verifier: &mut Verifier);

    /// Folds the notary's MACs, but for the choices' terms in A1. Returns the sealed weight of each choice.
    fn weigh(&mut self, prover: &mut Prover, sealer: &mut Sealer) -> Vec<Packed>;
}

/// What is left of a group for the linear test. The notary's check has the whole group.
pub(super) trait Rest: Send + Sync {
    /// Takes the group's variables.
    fn tested<'a>(&'a mut self, variables: &[&'a Wires]) -> Box<dyn Tested + 'a>;
}

/// Stands in for a group in the linear test, with fewer transfers. It takes only a fresh seed, so it may draw short
/// coefficients from that.
pub(super) trait Shortcut: Send + Sync {
    /// The length of the borrower's message.
    fn message_len(&self) -> usize;

    /// What the borrower sends behind its seed.
    fn message(&self, seed: FreshSeed) -> Vec<u8>;

    /// What is left to test, given that seed and message.
    fn challenged(self: Box<Self>, seed: FreshSeed, message: Vec<u8>) -> Box<dyn Rest>;
}

pub(super) type Groups = Vec<Box<dyn Constraints>>;

/// The constraints so far, and the state of the check.
#[derive(Default)]
pub(super) struct List {
    unchallenged: Vec<Unchallenged>,
    unfolded: Option<Challenged>,
    /// Groups that the linear test has taken, and the notary's check has yet to.
    unkept: Groups,
    /// The state of each party's check, from the first challenge on.
    checks: Option<Box<(Side, Kept)>>,
}

enum Unchallenged {
    Gates(Box<Gates>),
    Shortened(Box<dyn Constraints>, Box<dyn Shortcut>),
}

enum Entry {
    Group(Box<dyn Constraints>, Box<dyn Rest>),
    /// These are in the linear test only.
    Gates(Box<Gates>),
}

/// The seed of some constraints' coefficients, and the hash of their transfers.
pub(super) struct Challenge {
    seed: Gf128,
    transfer: Transfer,
}

/// Groups that have their seed. Their arithmetic can wait until this party's next flight has left.
struct Challenged {
    seed: Gf128,
    entries: Vec<(Entry, Transfer)>,
}

/// Each party has the sum of its pads. With each parcel, the borrower has the bits that choose from it.
enum Side {
    Notary { prover: Prover, pads: u64, parcels: Vec<Outgoing> },
    Borrower { verifier: Verifier, pads: u64, parcels: Vec<(Secret<u8>, Incoming)> },
}

impl Demand {
    /// The linear test's transfers for this many wires.
    pub(super) fn tested(wires: usize) -> Self {
        Self::late(WIDTH * wires / 8)
    }
}

impl List {
    /// One mask for each party's proof.
    pub fn demand() -> Demand {
        Demand::each(8 * MASK)
    }

    pub fn push_gates(&mut self, gates: Gates) {
        self.unchallenged.push(Unchallenged::Gates(gates.into()));
    }

    pub fn push_shortened(&mut self, group: impl Constraints + 'static, shortcut: impl Shortcut + 'static) {
        self.unchallenged.push(Unchallenged::Shortened(Box::new(group), Box::new(shortcut)));
    }
}

impl Engine {
    /// Starts checking the constraints added since the last call, so that the notary's transfers travel while the
    /// session goes on. Their wires are committed, so their errors are fixed. The arithmetic is left for later.
    pub(super) async fn challenge(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.fold_challenged();
        let seed = FreshSeed::exchange(&mut self.party, link).await?;
        let mut entries = Vec::new();
        for entry in std::mem::take(&mut self.list.unchallenged) {
            entries.push(match entry {
                Unchallenged::Gates(gates) => Entry::Gates(gates),
                Unchallenged::Shortened(group, shortcut) => {
                    let message = if self.party.role == Role::Borrower {
                        let message = shortcut.message(seed);
                        self.party.channel.send(&message);
                        message
                    } else {
                        self.party.channel.recv(link, shortcut.message_len()).await?
                    };
                    Entry::Group(group, shortcut.challenged(seed, message))
                }
            });
        }
        if self.party.role == Role::Borrower {
            self.party.channel.flush(link).await?;
        }
        self.start_checks(link).await?;
        let entries = entries.into_iter().map(|entry| (entry, self.party.transfer(PURPOSE)));
        self.list.unfolded = Some(Challenged { seed: seed.get(), entries: entries.collect() });
        Ok(())
    }

    /// A challenge that takes no message. It hashes all that has fixed either party's bits, and the constraints'
    /// public `constants`. The notary can try many, so it gives only coefficients of 128 bits, and no [`Shortcut`] can take it.
    pub(super) fn hashed_stage(&mut self, constants: &[u8]) -> Challenge {
        let mut hasher = self.party.hasher("stage");
        for history in self.history.iter() {
            hasher.update(history.finalize().as_bytes());
        }
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut seed = to_element(hasher.update(constants)).to_bytes();
        deviate!(self.party.role, HashedSeed, &mut seed);
        Challenge { seed: Gf128::from_bytes(seed), transfer: self.party.transfer(PURPOSE) }
    }

    /// Adds a group whose last part, the `rest`, has this challenge.
    pub(super) fn push_challenged(
        &mut self,
        Challenge { seed, transfer }: Challenge,
        group: impl Constraints + 'static,
        rest: impl Rest + 'static,
    ) {
        self.fold_challenged();
        let entry = Entry::Group(Box::new(group), Box::new(rest));
        self.list.unfolded = Some(Challenged { seed, entries: vec![(entry, transfer)] });
    }

    /// Sends the queued messages, and behind them does the linear test's arithmetic so far.
    pub async fn catch_up(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.party.channel.flush(link).await?;
        self.test_challenged();
        Ok(())
    }

    /// Does the arithmetic of the last challenge, unless that has been done.
    pub(super) fn fold_challenged(&mut self) {
        self.test_challenged();
        if let Some((_, kept)) = self.list.checks.as_deref_mut() {
            self.list.unkept.drain(..).for_each(|group| kept.add(group));
        }
    }

    /// The linear test's part of that arithmetic.
    fn test_challenged(&mut self) {
        let Some(Challenged { seed, entries }) = self.list.unfolded.take() else { return };
        let (side, _) = &mut **self.list.checks.as_mut().expect("the checks have started");
        side.reseed(seed);
        for (entry, transfer) in entries {
            match entry {
                Entry::Group(group, mut rest) => {
                    side.fold(&mut self.party, transfer, &mut *rest.tested(&group.variables()));
                    self.list.unkept.push(group);
                }
                Entry::Gates(mut gates) => side.fold(&mut self.party, transfer, &mut *gates),
            }
        }
    }

    /// Tests a part of a group before the whole is on the list.
    pub(super) fn test_part(&mut self, Challenge { seed, transfer }: Challenge, part: &mut impl Tested) {
        self.fold_challenged();
        let (side, _) = &mut **self.list.checks.as_mut().expect("the checks have started");
        side.reseed(seed);
        side.fold(&mut self.party, transfer, part);
    }

    /// Draws both proofs' masks, unless that has been done. No commitment may be under way.
    pub(super) async fn start_checks(&mut self, link: &mut impl Link) -> Result<(), Error> {
        if self.list.checks.is_some() {
            return Ok(());
        }
        // Every challenge replaces this seed before anything is folded.
        let side = if self.party.role == Role::Notary {
            let prover = Prover::new(self.draw_own(link, MASK).await?, Gf128::ZERO);
            Side::Notary { prover, pads: 0, parcels: Vec::new() }
        } else {
            let verifier = Verifier::new(&self.supply.theirs.draw(MASK), *self.party.delta, Gf128::ZERO);
            Side::Borrower { verifier, pads: 0, parcels: Vec::new() }
        };
        self.list.checks = Some(Box::new((side, Kept::new(self, link).await?)));
        Ok(())
    }

    /// Freezes the list and runs the test, once. Passing tells the borrower that every constraint
    /// holds. It tells the notary only that the borrower committed the true outputs of garbled circuits. The release will also open `outputs`.
    ///
    /// The borrower's `message` travels with its side of the test, under a key that the notary has
    /// only if it passes. The notary's `message` is overwritten with it. The borrower opens `shown` in the same
    /// flight, and the notary gets their value. The notary's last words stay queued, for the caller to flush with its own.
    pub async fn check_notary(
        mut self,
        link: &mut impl Link,
        [shown, outputs]: [Wires; 2],
        message: &mut [u8],
    ) -> Result<(Secret<u8>, Frozen), Error> {
        assert!(self.list.unchallenged.is_empty(), "every constraint must be challenged");
        self.test_challenged();
        let hasher = self.party.hasher("equality");
        let (side, mut kept) = *self.list.checks.expect("the list has been challenged");
        let mut party = self.party;
        drop(self.supply);
        let mut opening = party.opening();
        let mut value = Secret::default();
        // The number that the parties compare is their side of the test, and then their hash of the outputs' blocks.
        let blocks = to_element(&self.output_blocks).to_bytes();
        let number = |side: u64| -> Number {
            let side = (side & low_bits(WIDTH)).to_le_bytes();
            std::array::from_fn(|i| if i < 8 { side[i] } else { blocks[i - 8] })
        };
        match side {
            Side::Notary { prover, pads, parcels } => {
                let [a0, a1] = prover.answer();
                let (committed, commitment) = Committed::new(number(truncate(a1) ^ pads));
                party.channel.send(&a0.to_bytes());
                party.channel.send(&commitment);
                for parcel in parcels {
                    party.channel.deliver(link, parcel).await?;
                }
                party.channel.flush(link).await?;
                self.list.unkept.into_iter().for_each(|group| kept.add(group));
                value = party.recv_opening(link, opening, &[shown.view()]).await?;
                let header = party.channel.recv_array(link).await?;
                party.require(committed.matches(&header, 0..8), "side of the linear test")?;
                party.require(
                    committed.matches(&header, 8..size_of::<Number>()),
                    "outputs of garbled circuits",
                )?;
                message.copy_from_slice(&party.channel.recv(link, message.len()).await?);
                party.channel.send(&committed.open(hasher, &header, message)?);
                deviate!(Role::Notary, Delivered, message);
            }
            Side::Borrower { verifier, mut pads, parcels } => {
                self.list.unkept.into_iter().for_each(|group| kept.add(group));
                for (choices, parcel) in parcels {
                    pads ^= chosen(party.channel.collect(link, parcel).await?.as_chunks().0, &choices);
                }
                let a0 = Gf128::from_bytes(party.channel.recv_array(link).await?);
                let commitment = party.channel.recv_array(link).await?;
                let own = number(truncate(verifier.finish().linear_term(a0)) ^ pads);
                deviate!(Role::Borrower, Delivered, message);
                let mut sealed = message.to_vec();
                let (answered, header) = Answered::new(hasher, commitment, own, &mut sealed)?;
                opening.add(shown.view());
                party.send_opening(opening);
                party.channel.send(&header);
                party.channel.send(&sealed);
                let opening = party.channel.recv_array(link).await?;
                party.require(answered.accepts(opening), "part of the computation")?;
            }
        }
        Ok((value, Frozen::new(party, kept, outputs, self.deferred)))
    }
}

impl Side {
    fn reseed(&mut self, seed: Gf128) {
        match self {
            Self::Notary { prover, .. } => prover.reseed(seed),
            Self::Borrower { verifier, .. } => verifier.reseed(seed),
        }
    }

    fn fold(&mut self, party: &mut Party, mut transfer: Transfer, group: &mut dyn Tested) {
        let colours = group.colours();
        let shares = group.choices().into_iter().map(|wires| wires.shares);
        let shares = Secret::new(Vec::from_iter(shares.chain(colours.map(|it| &it.bits[..]))).concat());
        let hashed_labels = colours.map_or(0, |colours| colours.sum);
        match self {
            Self::Notary { prover, pads, parcels } => {
                let mut sealer = Sealer::new(transfer, *party.delta);
                let packed = group.weigh(prover, &mut sealer);
                *pads ^= hashed_labels ^ sealer.sum ^ chosen(&packed, &shares);
                parcels.push(party.channel.post(packed.into_flattened()));
            }
            Self::Borrower { verifier, pads, parcels } => {
                group.fold_keys(verifier);
                *pads ^= hashed_labels;
                group.choices().iter().for_each(|wires| *pads ^= hashed(&mut transfer, wires.macs));
                let parcel = party.channel.expect(WIDTH * shares.len());
                parcels.push((shares, parcel));
            }
        }
    }
}
