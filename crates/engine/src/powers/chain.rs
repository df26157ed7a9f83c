//! The constraints on the powers of g.
//!
//! Each odd power is the one before times g². The linear test takes a random sum of those constraints, which is one
//! product with g², so the borrower chooses by the bits of one sum of its shares and not by every share.

use std::mem::take;

use blindnotary_crypto::{Gf128, Prg, dot};
use zeroize::Zeroizing;

use super::{BITS, BYTES};
use crate::check::{Constraints, Rest, Shortcut, Tested};
use crate::quicksilver::{Prover, Verifier, lift_slice, truncate};
use crate::seed::FreshSeed;
use crate::weights::{Packed, Sealer};
use crate::wires::{View, elements, shift_keys, xor_bytes};
use crate::{Demand, Party, Role, Secret, Wires};

/// The elements 1, n, 1/n, p, 1/p, g², g, g³, g⁵, ..., where n and p are the factors of g.
pub(super) struct PowerChain(pub Wires);

const SQUARE: usize = 5;
const BASE: usize = 6;
/// The elements up to g.
const HEAD: usize = BASE + 1;

/// The positions of a, b and c in each constraint on those. The inverses show that neither factor is zero, which would
/// fix g and so give away the hash key.
const OF_HEAD: [[usize; 3]; 4] = [[1, 2, 0], [3, 4, 0], [1, 3, BASE], [BASE, BASE, SQUARE]];

/// The same for every constraint on this many elements.
fn constraints(count: usize) -> Vec<[usize; 3]> {
    OF_HEAD.into_iter().chain((HEAD..count).map(|power| [power - 1, SQUARE, power])).collect()
}

fn columns(constraints: &[[usize; 3]], elements: &[Gf128]) -> [Secret<Gf128>; 3] {
    [0, 1, 2].map(|column| Secret::new(constraints.iter().map(|row| elements[row[column]]).collect()))
}

fn lifted(tags: &[Gf128]) -> Secret<Gf128> {
    Secret::new(tags.chunks(BITS).map(lift_slice).collect())
}

impl PowerChain {
    fn columns(&self, elements: &[Gf128]) -> [Secret<Gf128>; 3] {
        columns(&constraints(self.0.len() / BYTES), elements)
    }
}

impl Constraints for PowerChain {
    fn variables(&self) -> Vec<&Wires> {
        vec![&self.0]
    }

    fn sources(&self) -> View<'_> {
        self.0.view()
    }

    fn solve(&self, sources: &[u8]) -> Vec<Secret<u8>> {
        vec![sources.to_vec().into()]
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        let [a, b, c] = self.columns(&lifted(&self.0.keys));
        verifier.fold([&a, &b, &c]);
    }

    fn fold_macs(&self, prover: &mut Prover, values: &[&[u8]]) {
        let [a, b, c] = self.columns(&lifted(&self.0.macs));
        let values = self.columns(&Secret::new(elements(values[0]).collect()));
        prover.elements([&a, &b, &c], [&values[0], &values[1]]);
    }
}

/// From something of each element: the random sums of the a and of the c of the constraints past the head.
fn sums(seed: FreshSeed, elements: &[Gf128]) -> [Gf128; 2] {
    // Stream 0 of the seed is QuickSilver's, and stream 1 a fold's.
    let coefficients = Prg::stream(seed.get(), 2).blocks(elements.len() - HEAD);
    [BASE, HEAD].map(|first| dot(&coefficients, &elements[first..][..coefficients.len()]))
}

/// A [`PowerChain`] in the linear test, before its seed.
pub(super) struct Summed {
    role: Role,
    delta: Zeroizing<Gf128>,
    /// This party's share of each element.
    shares: Secret<Gf128>,
    /// An element of the borrower's alone, which hides its share of the sum.
    random: Wires,
}

impl Summed {
    pub fn demand() -> Demand {
        Demand::of(Role::Borrower, BITS) + Demand::tested(BITS * (HEAD + 1))
    }

    pub fn new(chain: &PowerChain, party: &Party, random: Wires) -> Self {
        let shares = Secret::new(elements(&chain.0.shares).collect());
        Self { role: party.role, delta: party.delta.clone(), shares, random }
    }
}

impl Shortcut for Summed {
    fn message_len(&self) -> usize {
        BYTES
    }

    fn message(&self, seed: FreshSeed) -> Vec<u8> {
        let mut difference = sums(seed, &self.shares)[0].to_bytes().to_vec();
        xor_bytes(&mut difference, &self.random.shares);
        deviate!(Role::Borrower, Summed, &mut difference);
        difference
    }

    fn challenged(mut self: Box<Self>, seed: FreshSeed, mut message: Vec<u8>) -> Box<dyn Rest> {
        let mut sum = take(&mut self.random);
        sum.shares.copy_from_slice(&sums(seed, &self.shares)[0].to_bytes());
        if self.role == Role::Notary {
            xor_bytes(&mut message, &sum.shares);
            shift_keys(&mut sum.keys, &Secret::new(message), *self.delta);
        }
        Box::new(Challenged { seed, sum })
    }
}

struct Challenged {
    seed: FreshSeed,
    /// The sum of each a. Its wires serve only as choices, so they have only the borrower's MACs and the notary's keys.
    sum: Wires,
}

impl Rest for Challenged {
    fn tested<'a>(&'a mut self, variables: &[&'a Wires]) -> Box<dyn Tested + 'a> {
        Box::new(Short { chain: variables[0], challenged: self })
    }
}

/// The constraints on the head, and the sum of the others.
struct Short<'a> {
    chain: &'a Wires,
    challenged: &'a Challenged,
}

impl Short<'_> {
    /// The two sums follow the head.
    fn constraints() -> Vec<[usize; 3]> {
        OF_HEAD.into_iter().chain([[HEAD, SQUARE, HEAD + 1]]).collect()
    }

    fn columns(&self, tags: &[Gf128]) -> [Secret<Gf128>; 3] {
        let all = lifted(tags);
        let elements = Secret::new([&all[..HEAD], &sums(self.challenged.seed, &all)].concat());
        columns(&Self::constraints(), &elements)
    }
}

impl Tested for Short<'_> {
    fn choices(&self) -> Vec<View<'_>> {
        vec![self.chain.view_of(0..BYTES * HEAD), self.challenged.sum.view()]
    }

    fn fold_keys(&self, verifier: &mut Verifier) {
        let [a, b, c] = self.columns(&self.chain.keys);
        verifier.fold([&a, &b, &c]);
    }

    fn weigh(&mut self, prover: &mut Prover, sealer: &mut Sealer) -> Vec<Packed> {
        let [a, b, c] = self.columns(&self.chain.macs);
        let [on_a, on_b] = prover.weigh([&a, &b, &c]);
        let mut totals = Zeroizing::new([Gf128::ZERO; HEAD + 1]);
        for (row, [a, b, _]) in Self::constraints().into_iter().enumerate() {
            totals[a] ^= on_a[row];
            totals[b] ^= on_b[row];
        }
        let mut packed = Vec::with_capacity(BYTES * totals.len());
        let mut by_bit = Zeroizing::new([0; BITS]);
        let keys = self.choices().into_iter().flat_map(|wires| wires.keys.chunks(BITS));
        for (weight, keys) in totals.iter_mut().zip(keys) {
            by_bit.fill_with(|| truncate(std::mem::replace(weight, weight.mul_x())));
            sealer.seal(keys, Some(&*by_bit), &mut packed);
        }
        packed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A constraint that both parties drop fails no honest session. Random elements violate them all, and with MACs of
    /// zero the verifier's sum is E·Δ².
    #[test]
    fn the_linear_test_has_every_constraint_under_a_coefficient_of_its_own() {
        for count in [HEAD, HEAD + 1, HEAD + 40] {
            let mut prg = Prg::new(Gf128(count as u128));
            let ([delta, seed], values) = ([prg.block(), prg.block()], prg.blocks(count));
            let shares: Vec<u8> = values.iter().flat_map(|value| value.to_bytes()).collect();
            let mut keys = vec![Gf128::ZERO; BITS * count];
            shift_keys(&mut keys, &shares, delta);

            let outer = Prg::new(seed).blocks(OF_HEAD.len() + 1);
            let inner = Prg::stream(seed, 2).blocks(count - HEAD);
            let chi = outer[..4].iter().copied().chain(inner.into_iter().map(|inner| inner * outer[4]));
            let errors = constraints(count).into_iter().map(|[a, b, c]| (values[a] * values[b]) ^ values[c]);
            let error = dot(&Vec::from_iter(chi), &Vec::from_iter(errors));

            let mut verifier = Verifier::new(&[Gf128::ZERO; BITS], delta, seed);
            let mut challenged = Challenged { seed: FreshSeed::pretend(seed), sum: Wires::default() };
            challenged.tested(&[&Wires { shares, macs: Vec::new(), keys }]).fold_keys(&mut verifier);
            assert_eq!(verifier.finish().linear_term(Gf128::ZERO), error * delta);
        }
    }
}
