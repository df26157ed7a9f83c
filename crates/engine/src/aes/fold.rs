//! A shorter linear test for S-boxes, for a session that has time to prepare it.
//!
//! Each S-box has the constraints x²·y = x and x²·y⁴ = y². Every byte has a mask that exists before the
//! keys do, and the masks of 128 S-boxes are the values of polynomials over GF(2⁸). In the set-up, the
//! parties multiply those at 128 more points, with no check. The constraints then give the products at
//! the first 128, and the linear test checks each group's product at one random point of GF(2⁶⁴).
//! docs/spec/aes.md#the-folded-test has the argument.

mod polynomial;
mod products;
#[cfg(test)]
mod tests;

use std::array::from_fn;
use std::mem::take;
use std::sync::Arc;

use blindnotary_crypto::{Gf128, Prg, dot, gf8, mul_slices, xor_into};
use blindnotary_mpc::{Error, Link};
use zeroize::Zeroizing;

use self::polynomial::{POINTS, Point, SUBFIELD, extend};
use super::constraints::{Lifted, Lifting, apply_form, forms, lift_tags, operands};
use super::lift::CHUNK;
use super::wiring::{Bytes, Wiring};
use crate::check::{Rest, Shortcut, Tested};
use crate::quicksilver::{Prover, Verifier, truncate};
use crate::role::Role;
use crate::seed::FreshSeed;
use crate::weights::{Packed, Sealer};
use crate::wires::{Secret, View, Wires, shift_keys, xor_bytes};
use crate::{Demand, Engine};

/// Bytes that the borrower chooses by in the test, for each group: two elements of GF(2⁶⁴).
const CHOICES: usize = 16;

/// What the set-up makes.
pub(super) struct Fold {
    role: Role,
    /// This party's masks of the round keys, then of the outputs. The S-boxes' inputs have their own.
    masks: Secret<u8>,
    /// This party's share of each S-box's mask of x and of y, filled with zeros to whole groups.
    operands: Secret<[u8; 2]>,
    /// For each further point, the notary's MACs or the borrower's keys of the two products.
    products: Secret<[Gf128; 2]>,
    /// The borrower's random bits for its choices, and their MACs or keys.
    choices: Secret<u8>,
    tags: Secret<Gf128>,
}

impl Fold {
    /// Takes three round trips. `inputs` are this party's masks of the S-boxes' inputs.
    pub async fn new(
        engine: &mut Engine,
        link: &mut impl Link,
        wiring: &Wiring,
        inputs: &[u8],
    ) -> Result<Self, Error> {
        let [_, round_keys, outputs] = wiring.sizes();
        let mut masks = Secret::new(vec![0; round_keys + outputs]);
        Prg::from_os().fill_bytes(&mut masks);
        let bytes = Bytes::from([inputs, &masks[..round_keys], &masks[round_keys..]]);
        let mut shares = Secret::new(Vec::with_capacity(4 * wiring.uses.len() + POINTS));
        operands(wiring, &wiring.uses, &bytes, false, |pair| shares.push(pair));
        let groups = shares.len().div_ceil(POINTS);
        shares.resize(groups * POINTS, [0; 2]);

        engine.answer(link).await?;
        let Engine { party, extension, .. } = engine;
        let demand = products::demand(shares.len()) + Demand::of(Role::Borrower, 8 * CHOICES * groups);
        let extension = extension.as_mut().expect("the engine hasn't rested");
        let mut supply = extension.supply(&mut party.channel, link, demand).await?;
        let factors = Secret::new(shares.iter().map(|&pair| factors(pair)).collect());
        let products = products::commit(party, link, &mut supply, &extend(&factors)).await?;
        let (choices, tags) = if party.role == Role::Borrower {
            let mut held = supply.own.draw(&mut party.channel, link, CHOICES * groups).await?;
            (take(&mut held.bits).into(), take(&mut held.macs).into())
        } else {
            (Secret::default(), supply.theirs.draw(CHOICES * groups))
        };
        Ok(Self { role: party.role, masks, operands: shares, products, choices, tags })
    }

    /// This party's shares of the round keys and the outputs, under their masks.
    pub fn masked(&self, round_keys: &[u8], outputs: &[u8]) -> Vec<u8> {
        let mut masked = [round_keys, outputs].concat();
        xor_bytes(&mut masked, &self.masks);
        masked
    }

    /// Takes every byte's public difference from its mask: the inputs', then the round keys' and the outputs'.
    pub fn with_offsets(self, wiring: Arc<Wiring>, offsets: &[u8], delta: Gf128) -> Folded {
        let [inputs, round_keys, _] = wiring.sizes();
        let bytes = Bytes::from([
            &offsets[..inputs],
            &offsets[inputs..][..round_keys],
            &offsets[inputs + round_keys..],
        ]);
        let mut offsets = Vec::with_capacity(self.operands.len());
        operands(&wiring, &wiring.uses, &bytes, true, |pair| offsets.push(pair));
        offsets.resize(self.operands.len(), [0; 2]);
        Folded { fold: self, wiring, offsets, delta: delta.into() }
    }
}

/// x², y and y⁴.
fn factors([x, y]: [u8; 2]) -> [u8; 3] {
    let square = |byte| gf8::mul(byte, byte);
    [square(x), y, square(square(y))]
}

/// A fold whose S-boxes have been computed.
pub(super) struct Folded {
    fold: Fold,
    wiring: Arc<Wiring>,
    /// The differences of each x and y from their masks.
    offsets: Vec<[u8; 2]>,
    delta: Zeroizing<Gf128>,
}

impl Folded {
    /// This party's shares of each group's masks of a and of b, at the point.
    fn shares(&self, point: &Point) -> [Secret<Gf128>; 2] {
        let forms = forms(point.lambda);
        from_fn(|side| {
            let at_point = |group: &[[u8; 2]; POINTS]| {
                dot(
                    &point.factors,
                    &*Zeroizing::new(group.map(|pair| apply_form(&forms[side][0], pair[side]))),
                )
            };
            Secret::new(self.fold.operands.as_chunks().0.iter().map(at_point).collect())
        })
    }

    /// The borrower's choices: the coordinates of its shares.
    fn choices(&self, point: &Point) -> Secret<u8> {
        let [a, b] = self.shares(point);
        let pairs = a.iter().zip(b.iter());
        Secret::new(
            pairs.flat_map(|(&a, &b)| [a, b].map(|share| SUBFIELD.coordinates(share))).flatten().collect(),
        )
    }

    /// The notary's MACs or the borrower's keys of each group's masks of a and b, and of their product.
    fn tags(&self, point: &Point, variables: &[&Wires]) -> [Secret<Gf128>; 3] {
        let is_borrower = self.fold.role == Role::Borrower;
        let one = if is_borrower { *self.delta } else { Gf128::ZERO };
        let tags =
            from_fn(|i| if is_borrower { &variables[i].keys } else { &variables[i].macs }.as_chunks().0)
                .into();
        let forms = forms(point.lambda);
        let lifting = Lifting::new(&forms, one);
        let values: [[Gf128; 256]; 2] =
            from_fn(|side| from_fn(|byte| apply_form(&forms[side][0], byte as u8)));

        let mut at_point = [(); 3].map(|()| Secret::new(Vec::with_capacity(self.offsets.len() / POINTS)));
        let mut groups =
            self.offsets.as_chunks::<POINTS>().0.iter().zip(self.fold.products.as_chunks::<POINTS>().0);
        let mut add_group = |[a, b, c]: [&[Gf128]; 3]| {
            let (offsets, products) = groups.next().expect("the fold was made for this wiring");
            let [e, f] = from_fn(|side| offsets.map(|pair| values[side][usize::from(pair[side])]));
            let [r, s] = [(0, a), (1, b)].map(|(side, tags)| {
                let mut mask = Zeroizing::new(offsets.map(|pair| lifting.constant(side, pair[side])[0]));
                xor_into(&mut *mask, tags);
                mask
            });
            // If a·b = c, the masks r = a + e and s = b + f have the product c + e·s + f·a.
            let mut product = dot(&point.products[..POINTS], c);
            let mut weights = [Gf128::ZERO; POINTS];
            for (offsets, tags) in [(&e, &s[..]), (&f, a)] {
                mul_slices(&point.products[..POINTS], offsets, &mut weights);
                product ^= dot(&weights, tags);
            }
            for (which, scale) in [Gf128::ONE, point.lambda].into_iter().enumerate() {
                product ^= scale
                    * dot(&point.products[POINTS..], &*Zeroizing::new(products.map(|pair| pair[which])));
            }
            let tags = [dot(&point.factors, &*r), dot(&point.factors, &*s), product];
            at_point.iter_mut().zip(tags).for_each(|(all, tag)| all.push(tag));
        };

        let mut lifted = Lifted::new();
        let mut waiting = [(); 3].map(|()| Secret::new(Vec::with_capacity(POINTS + 4 * CHUNK)));
        for uses in self.wiring.uses.chunks(CHUNK) {
            lift_tags(&self.wiring, uses, &tags, &lifting, &mut lifted);
            waiting
                .iter_mut()
                .zip(lifted.constraints())
                .for_each(|(waiting, tags)| waiting.extend_from_slice(tags));
            if waiting[0].len() >= POINTS {
                add_group(waiting.each_ref().map(|tags| &tags[..POINTS]));
                waiting.iter_mut().for_each(|tags| drop(tags.drain(..POINTS)));
            }
        }
        if !waiting[0].is_empty() {
            waiting.iter_mut().for_each(|tags| tags.resize(POINTS, Gf128::ZERO));
            add_group(waiting.each_ref().map(|tags| &tags[..]));
        }
        at_point
    }
}

impl Shortcut for Folded {
    fn message_len(&self) -> usize {
        self.fold.tags.len() / 8
    }

    fn message(&self, seed: FreshSeed) -> Vec<u8> {
        let mut differences = self.fold.choices.to_vec();
        xor_bytes(&mut differences, &self.choices(&Point::new(seed)));
        differences
    }

    fn challenged(self: Box<Self>, seed: FreshSeed, message: Vec<u8>) -> Box<dyn Rest> {
        Box::new(Challenged { folded: *self, seed, message })
    }
}

/// A fold that has its seed, and the borrower's message.
struct Challenged {
    folded: Folded,
    seed: FreshSeed,
    message: Vec<u8>,
}

impl Rest for Challenged {
    fn tested<'a>(&'a mut self, variables: &[&'a Wires]) -> Box<dyn Tested + 'a> {
        let Self { folded, seed, message } = self;
        let point = Point::new(*seed);
        let tags = folded.tags(&point, variables);
        let mut choices = Wires::default();
        let mut shares = Default::default();
        if folded.fold.role == Role::Borrower {
            choices.shares = take(&mut folded.fold.choices);
            xor_bytes(&mut choices.shares, message);
            choices.macs = take(&mut folded.fold.tags);
        } else {
            shares = folded.shares(&point);
            choices.shares = vec![0; message.len()];
            choices.keys = take(&mut folded.fold.tags);
            shift_keys(&mut choices.keys, message, *folded.delta);
        }
        Box::new(AtPoint { choices, tags, shares })
    }
}

/// One constraint for each group. Each party has only its own half.
struct AtPoint {
    choices: Wires,
    tags: [Secret<Gf128>; 3],
    /// The notary's shares of the factors.
    shares: [Secret<Gf128>; 2],
}

impl Tested for AtPoint {
    fn choices(&self) -> Vec<View<'_>> {
        vec![self.choices.view()]
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        verifier.fold(self.tags.each_ref().map(|tags| &tags[..]));
    }

    fn weigh(&mut self, prover: &mut Prover, sealer: &mut Sealer) -> Vec<Packed> {
        let shares = self.shares.each_ref().map(|shares| &shares[..]);
        let [on_a, on_b] = prover.elements(self.tags.each_ref().map(|tags| &tags[..]), shares);
        let weights = on_a.iter().zip(on_b).flat_map(|(&a, &b)| [a, b]);
        let weights = weights.flat_map(|weight| SUBFIELD.basis.map(|element| truncate(weight * element)));
        let mut packed = Vec::with_capacity(self.choices.len());
        sealer.seal(&self.choices.keys, Some(&Secret::new(weights.collect())), &mut packed);
        packed
    }
}
