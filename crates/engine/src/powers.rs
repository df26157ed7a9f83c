//! Shares of the powers of a random field element g, in which GCM's tags are linear.
//!
//! g is the product of a non-zero factor from each party, so every odd power is one product
//! of the factors' powers, and all go in one flight. Even powers are squares, which are linear.

mod chain;

use std::iter::successors;
use std::mem::take;

use blindnotary_crypto::{Gf128, Prg, dot};
use blindnotary_mpc::{Error, Link};
use subtle::ConstantTimeEq;
use zeroize::{DefaultIsZeroes, Zeroizing};

use self::chain::{PowerChain, Summed};
use super::party::to_element;
use super::quicksilver::lift_slice;
use super::wires::{Held, elements, shift_keys};
use super::{Demand, Engine, Party, Secret, Wires};
use crate::channel::{Incoming, Outgoing};
use crate::role::Role;

const BYTES: usize = 16;
const BITS: usize = 128;

/// A committed field element as one party sees it: a share, a MAC and a key, as in [`Wires`].
#[derive(Clone, Copy, Default)]
pub struct Element {
    share: Gf128,
    mac: Gf128,
    key: Gf128,
}

impl DefaultIsZeroes for Element {}

impl Element {
    /// The element whose coefficients are these 128 wires.
    pub fn new(wires: &Wires) -> Zeroizing<Self> {
        let share = elements(&wires.shares).next().expect("an element has 16 bytes");
        Self { share, mac: lift_slice(&wires.macs), key: lift_slice(&wires.keys) }.into()
    }

    fn add_scaled(self, other: &Self, by: Gf128) -> Self {
        Self {
            share: self.share ^ (other.share * by),
            mac: self.mac ^ (other.mac * by),
            key: self.key ^ (other.key * by),
        }
    }
}

/// Shares of g and its powers.
pub struct Powers {
    base: Wires,
    /// g, g², g³, ...
    powers: Secret<Element>,
}

impl Powers {
    /// What [`Engine::powers`] needs.
    pub fn demand(highest: usize) -> Demand {
        let count = highest.div_ceil(2);
        Demand::products(count) + Demand::each(BITS * (count + 3)) + Summed::demand()
    }

    /// The wires of g.
    pub fn base(&self) -> &Wires {
        &self.base
    }

    /// Opens mask + Σ cᵢ·gⁱ to the borrower, for coefficients from c₁ on. The notary gets zero.
    /// The mask is consumed: two sums under one mask would give away g.
    pub async fn open_sum(
        &self,
        party: &mut Party,
        link: &mut impl Link,
        mask: Zeroizing<Element>,
        coefficients: &[Gf128],
    ) -> Result<Gf128, Error> {
        let terms = self.powers[..coefficients.len()].iter().zip(coefficients);
        let sum = Zeroizing::new(terms.fold(*mask, |sum, (power, &by)| sum.add_scaled(power, by)));
        let mut hasher = zeroize::Zeroizing::new(party.hasher("tag"));
        let mut hash = |mac: Gf128| to_element(hasher.update(&mac.to_bytes()));
        if party.role == Role::Notary {
            party.channel.send([sum.share, hash(sum.mac)].map(Gf128::to_bytes).as_flattened());
            return Ok(Gf128::ZERO);
        }
        let value = sum.share ^ Gf128::from_bytes(party.channel.recv_array(link).await?);
        let claimed = Gf128::from_bytes(party.channel.recv_array(link).await?);
        party.require(hash(sum.key ^ (value * *party.delta)).ct_eq(&claimed).into(), "share of a tag")?;
        Ok(value)
    }
}

/// Powers whose last commitment, the notary's, is still on its way. Nothing can use them yet.
pub struct PendingPowers {
    highest: usize,
    /// The borrower's factor and its inverse.
    borrower: Wires,
    /// This party's shares of the powers.
    own: Held,
    /// The keys of the other party's.
    keys: Secret<Gf128>,
    last: Last,
    /// The borrower's random bits for the linear test.
    random: Wires,
}

/// The notary's commitment to its shares, and before that to its factor and the inverse, whose MACs or keys are here.
enum Last {
    Notary(Outgoing, blake3::Hash, Held),
    Borrower(Incoming, Secret<Gf128>),
}

impl Engine {
    /// Starts making shares of the powers of a new g, up to the `highest`. Each party waits for one
    /// flight of the other's.
    pub async fn powers(&mut self, link: &mut impl Link, highest: usize) -> Result<PendingPowers, Error> {
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut factor = Zeroizing::new(Prg::from_os().block());
        deviate!(self.party.role, Factor, bytemuck::bytes_of_mut(&mut *factor));
        let square = factor.square();
        let factors = successors(Some(*factor), |&power| Some(power * square)).take(highest.div_ceil(2));
        let factors = Secret::new(factors.collect());
        let inverses = Secret::new([*factor, factor.invert()].map(Gf128::to_bytes).concat());
        let products = self.products(link, &factors).await?;
        let shares = [products[0].square()].into_iter().chain(products.iter().copied());
        let shares = Secret::new(shares.flat_map(Gf128::to_bytes).collect());
        let borrower = self.input(link, Role::Borrower, &inverses).await?.wires;
        let (own, keys, last) = if self.party.role == Role::Notary {
            let keys = self.hear(link, shares.len()).await?;
            let (factor, first) = self.mask(link, &inverses).await?;
            let (own, second) = self.mask(link, &shares).await?;
            let masked = [first, second].concat();
            let hash = blake3::hash(&masked);
            (own, keys, Last::Notary(self.party.channel.post_first(masked), hash, factor))
        } else {
            let own = self.announce(link, &shares).await?;
            let parcel = self.party.channel.expect(inverses.len() + shares.len());
            let [factor, keys] = [inverses.len(), shares.len()].map(|len| self.supply.theirs.draw(len));
            (own, keys, Last::Borrower(parcel, factor))
        };
        let random = if self.party.role == Role::Notary {
            Self::unknown(take(&mut self.supply.theirs.draw(BYTES)))
        } else {
            let mut held = self.draw_own(link, BYTES).await?;
            self.alone(&held.bits, take(&mut held.macs))
        };
        Ok(PendingPowers { highest, borrower, own, keys, last, random })
    }
}

impl PendingPowers {
    /// Takes the notary's commitment, and adds the constraints to the list.
    pub async fn finish(self, engine: &mut Engine, link: &mut impl Link) -> Result<Powers, Error> {
        let Self { highest, borrower, own, mut keys, last, random } = self;
        let (hash, notary) = match last {
            Last::Notary(parcel, hash, mut factor) => {
                engine.party.channel.deliver(link, parcel).await?;
                (hash, engine.alone(&factor.bits, take(&mut factor.macs)))
            }
            Last::Borrower(parcel, mut factor) => {
                let masked = engine.party.channel.collect(link, parcel).await?;
                shift_keys(&mut factor, &masked[..2 * BYTES], *engine.party.delta);
                shift_keys(&mut keys, &masked[2 * BYTES..], *engine.party.delta);
                (blake3::hash(&masked), Engine::unknown(take(&mut factor)))
            }
        };
        engine.history[Role::Notary as usize].update(hash.as_bytes());
        let shared = engine.join(own, keys);

        let mut powers = Secret::new(vec![Element::default(); highest]);
        let mut basis: Vec<Gf128> = (0..BITS).map(|i| Gf128(1 << i)).collect();
        for squarings in 0..=highest.ilog2() {
            for exponent in (1..=highest >> squarings).step_by(2) {
                let index = 1 + exponent / 2;
                let share =
                    elements(&shared.shares[BYTES * index..]).next().expect("every share is committed");
                let wires = BITS * index..BITS * (index + 1);
                powers[(exponent << squarings) - 1] = Element {
                    share: (0..squarings).fold(share, |share, _| share.square()),
                    mac: dot(&shared.macs[wires.clone()], &basis),
                    key: dot(&shared.keys[wires], &basis),
                };
            }
            basis.iter_mut().for_each(|element| *element = element.square());
        }
        let base = shared.slice(BYTES..2 * BYTES);
        let one = engine.public(&Gf128::ONE.to_bytes());
        let chain = PowerChain(Wires::concat(&[&one, &notary, &borrower, &shared]));
        let summed = Summed::new(&chain, &engine.party, random);
        engine.list.push_shortened(chain, summed);
        Ok(Powers { base, powers })
    }
}
