//! The borrower's check of the notary: QuickSilver on values that neither party knows.
//!
//! The notary proves every constraint under the borrower's Δ. It can compute A0, but A1 also has a
//! term for each of the *borrower's* shares, with a weight that the notary knows. One transfer a
//! share turns that into additive shares, and the parties compare the truncated result. Whatever
//! the notary sends is independent of Δ, while a violated constraint adds E·Δ.

use std::hint::select_unpredictable;

use blindnotary_crypto::{Gf128, Lanes, Vectorized, random, vectorized};
use blindnotary_mpc::equality::{Answered, Committed, Number};
use blindnotary_mpc::{Error, Link};

use super::gates::{Colours, Gates};
use super::packing::{WEIGHT_BITS, low_bits, pack_weights, unpack_weights};
use super::party::to_element;
use super::quicksilver::{MASK, Prover, Verifier, truncate};
use super::release::{Frozen, Kept};
use super::transfer::Transfer;
use super::wires::{Secret, View, Wires, xor_bytes};
use super::{Demand, Engine, Party};
use crate::channel::{Incoming, Outgoing};
use crate::role::Role;

/// Bits compared. At most two values of Δ give each result, so a cheater passes with chance 2⁻⁴¹.
pub(super) const WIDTH: usize = WEIGHT_BITS;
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

    /// Folds with these bits for the variables, constants included. If the prover weighs, returns the
    /// truncated weight that each variable's wire has in A1.
    fn fold_macs(&self, prover: &mut Prover, values: &[&[u8]]) -> Secret<u64>;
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

    /// Folds with the notary's shares as the values. Returns the truncated weight of each choice in A1.
    fn weigh(&mut self, prover: &mut Prover) -> Secret<u64>;
}

impl Tested for &dyn Constraints {
    fn choices(&self) -> Vec<View<'_>> {
        self.variables().into_iter().map(Wires::view).collect()
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        Constraints::fold_keys(*self, verifier);
    }

    fn weigh(&mut self, prover: &mut Prover) -> Secret<u64> {
        self.fold_macs(prover, &self.variables().iter().map(|wires| &wires.shares[..]).collect::<Vec<_>>())
    }
}

/// Stands in for a group in the linear test, with fewer transfers. The notary's check still has the group.
pub(super) trait Shortcut: Send + Sync {
    /// The length of the borrower's message.
    fn message_len(&self) -> usize {
        0
    }

    /// What the borrower sends behind its seed.
    fn message(&self, _seed: Gf128) -> Vec<u8> {
        Vec::new()
    }

    /// What is left to test of the group with these variables.
    fn tested<'a>(&'a mut self, variables: &[&'a Wires], seed: Gf128, message: &[u8])
    -> Box<dyn Tested + 'a>;
}

pub(super) type Groups = Vec<Box<dyn Constraints>>;

/// The constraints so far, and the state of the check.
#[derive(Default)]
pub(super) struct List {
    unchallenged: Vec<Entry>,
    unfolded: Option<Challenged>,
    /// Groups that the linear test has taken, and the notary's check has yet to.
    unkept: Groups,
    /// The state of each party's check, from the first challenge on.
    checks: Option<Box<(Side, Kept)>>,
}

enum Entry {
    Group(Box<dyn Constraints>),
    Shortened(Box<dyn Constraints>, Box<dyn Shortcut>),
    /// These are in the linear test only.
    Gates(Box<Gates>),
}

impl Entry {
    fn shortcut(&self) -> Option<&dyn Shortcut> {
        if let Self::Shortened(_, shortcut) = self { Some(&**shortcut) } else { None }
    }
}

/// The seed of some constraints' coefficients, and the hash of their transfers.
pub(super) struct Challenge {
    seed: Gf128,
    transfer: Transfer,
}

/// Groups that have their seed. Their arithmetic can wait until this party's next flight has left.
struct Challenged {
    seed: Gf128,
    messages: Vec<u8>,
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

    pub fn push(&mut self, group: impl Constraints + 'static) {
        self.unchallenged.push(Entry::Group(Box::new(group)));
    }

    pub fn push_gates(&mut self, gates: Gates) {
        self.unchallenged.push(Entry::Gates(gates.into()));
    }

    pub fn push_with(&mut self, group: impl Constraints + 'static, shortcut: impl Shortcut + 'static) {
        self.unchallenged.push(Entry::Shortened(Box::new(group), Box::new(shortcut)));
    }
}

impl Engine {
    /// Starts checking the constraints added since the last call, so that the notary's transfers travel while the
    /// session goes on. Their wires are committed, so their errors are fixed. The arithmetic is left for later.
    pub(super) async fn challenge(&mut self, link: &mut impl Link) -> Result<(), Error> {
        self.fold_challenged();
        let seed = if self.party.role == Role::Borrower {
            #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
            let mut seed = random();
            deviate!(Role::Borrower, Seed, &mut seed);
            self.party.channel.send(&seed);
            seed
        } else {
            self.party.channel.recv_array(link).await?
        };
        let seed = Gf128::from_bytes(seed);
        let channel = &mut self.party.channel;
        let shortcuts = self.list.unchallenged.iter().filter_map(Entry::shortcut);
        let messages = if self.party.role == Role::Borrower {
            let messages: Vec<u8> = shortcuts.flat_map(|shortcut| shortcut.message(seed)).collect();
            channel.send(&messages);
            channel.flush(link).await?;
            messages
        } else {
            let len = shortcuts.map(|shortcut| shortcut.message_len()).sum();
            channel.recv(link, len).await?
        };
        self.start_checks(link).await?;
        let entries = self.list.unchallenged.drain(..).map(|entry| (entry, self.party.transfer(PURPOSE)));
        self.list.unfolded = Some(Challenged { seed, messages, entries: entries.collect() });
        Ok(())
    }

    /// A challenge that takes no message. It hashes all that has fixed either party's bits, and the constraints'
    /// public `constants`. The notary can try many, so only constraints whose coefficients have 128 bits may take it.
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
        rest: impl Shortcut + 'static,
    ) {
        self.fold_challenged();
        let entry = Entry::Shortened(Box::new(group), Box::new(rest));
        self.list.unfolded =
            Some(Challenged { seed, messages: Vec::new(), entries: vec![(entry, transfer)] });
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
        let Some(Challenged { seed, messages, entries }) = self.list.unfolded.take() else { return };
        let (side, _) = &mut **self.list.checks.as_mut().expect("the checks have started");
        side.reseed(seed);
        let mut messages = &messages[..];
        for (entry, transfer) in entries {
            match entry {
                Entry::Group(group) => {
                    side.fold(&mut self.party, transfer, &mut &*group);
                    self.list.unkept.push(group);
                }
                Entry::Shortened(group, mut shortcut) => {
                    let message = messages.split_off(..shortcut.message_len()).expect("each has its message");
                    side.fold(
                        &mut self.party,
                        transfer,
                        &mut *shortcut.tested(&group.variables(), seed, message),
                    );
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
            let prover = Prover::weighing(self.draw_own(link, MASK).await?, Gf128::ZERO);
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
                    let packed = party.channel.collect(link, parcel).await?;
                    for (packed, choices) in packed.as_chunks::<WIDTH>().0.iter().zip(choices.iter()) {
                        for (bit, sent) in unpack_weights(packed).into_iter().enumerate() {
                            pads ^= select_unpredictable(choices >> bit & 1 == 1, sent, 0);
                        }
                    }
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
        match self {
            Self::Notary { prover, pads, parcels } => {
                let mut weights = group.weigh(prover);
                let mut rest = &mut weights[..];
                for wires in group.choices() {
                    let weights = rest.split_off_mut(..wires.keys.len()).expect("every wire has a weight");
                    *pads ^= seal(&mut transfer, wires.keys, *party.delta, wires.shares, weights);
                }
                let mut packed = Vec::with_capacity(WIDTH * weights.len() / 8);
                pack_weights(&weights, &mut packed);
                if let Some(colours) = group.colours() {
                    let first = packed.len() - WIDTH * colours.bits.len();
                    assert_eq!(colours.pads.len(), packed.len() - first, "each weight has its pads");
                    xor_bytes(&mut packed[first..], &colours.pads);
                    *pads ^= colours.sum;
                }
                parcels.push(party.channel.post(packed));
            }
            Self::Borrower { verifier, pads, parcels } => {
                group.fold_keys(verifier);
                let choices = group.choices();
                let mut shares: Vec<&[u8]> = choices.iter().map(|wires| wires.shares).collect();
                for wires in &choices {
                    transfer.choose(wires.macs, |_, pad| *pads ^= truncate(pad));
                }
                if let Some(colours) = group.colours() {
                    shares.push(&colours.bits);
                    *pads ^= colours.sum;
                }
                let shares = Secret::new(shares.concat());
                let parcel = party.channel.expect(WIDTH * shares.len());
                parcels.push((shares, parcel));
            }
        }
    }
}

/// Adds both pads of each wire to its weight, and gives the sum of the pads for 0. Each key is that of the wire's value,
/// under this `offset`.
pub(super) fn seal(
    transfer: &mut Transfer,
    keys: &[Gf128],
    offset: Gf128,
    shares: &[u8],
    weights: &mut [u64],
) -> u64 {
    let mut zeros = 0;
    transfer.offer_runs(keys, offset, |first, hashes| {
        zeros ^= vectorized(Seal { hashes, shares: &shares[first / 8..], weights: &mut weights[first..] });
    });
    zeros
}

struct Seal<'a> {
    /// Of each wire's key, and of that plus Δ. Where this party's share is 1, the second is the pad for 0.
    hashes: [&'a [Gf128]; 2],
    shares: &'a [u8],
    weights: &'a mut [u64],
}

impl Vectorized for Seal<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<L: Lanes>(self) -> u64 {
        let [firsts, seconds] = self.hashes.map(|hashes| hashes.as_chunks::<8>().0);
        let mut zeros = L::splat(Gf128::ZERO);
        let own = self.shares.iter().zip(self.weights.as_chunks_mut::<8>().0);
        for ((first, second), (share, weights)) in firsts.iter().zip(seconds).zip(own) {
            let mut both = [Gf128::ZERO; 8];
            for at in (0..8).step_by(L::WIDTH) {
                let first = L::load(&first[at..]);
                let second = L::load(&second[at..]);
                zeros = zeros ^ first ^ (first ^ second) & L::spread(share >> at);
                (first ^ second).store(&mut both[at..]);
            }
            weights.iter_mut().zip(both).for_each(|(weight, both)| *weight ^= truncate(both));
        }
        truncate(zeros.total())
    }
}
