//! Shares of products in GF(2¹²⁸) of an element of each party's, with no check.
//!
//! This is Gilboa's method on random choices, after Karatsuba's all the way down: a product is a sum of
//! 3⁷ products of one bit by one bit, each a sum of a factor's bits. A sum of the borrower's committed bits
//! is a choice like any other, so the notary sends 2,187 bits in place of 128 blocks.

use std::ops::BitXor;
use std::sync::LazyLock;

use blindnotary_crypto::{Gf128, Lanes, Vectorized, vectorized, widened};
use blindnotary_mpc::{Error, Link};
use bytemuck::{cast_slice, cast_slice_mut};
use zeroize::Zeroizing;

use crate::packing::plane;
use crate::wires::{Secret, elements, lowest_bits, xor_bytes};
use crate::{Demand, Engine, Role};

const BITS: usize = 128;
const TERMS: usize = 3_usize.pow(BITS.ilog2());
/// The notary's bytes for each product.
const OFFER_LEN: usize = TERMS.div_ceil(8);

/// Each term's weight in the product.
static WEIGHTS: LazyLock<Vec<Gf128>> = LazyLock::new(|| {
    let mut weights = vec![Gf128::ONE];
    for level in (0..BITS.ilog2()).rev() {
        let shift = Gf128(1 << (1 << level));
        let thirds =
            |&weight: &Gf128| [Gf128::ONE ^ shift, shift ^ shift.square(), shift].map(|by| weight * by);
        weights = weights.iter().flat_map(thirds).collect();
    }
    weights
});

/// Room for each term's sum of something that a factor has for each bit.
struct Terms<T: Copy>([Secret<T>; 2]);

impl<T: Copy + Default> Terms<T> {
    fn new() -> Self {
        Self([(); 2].map(|()| vec![T::default(); TERMS].into()))
    }
}

impl Terms<Gf128> {
    /// Each term's sum of one factor's MACs or keys.
    fn of_tags(&mut self, tags: &[Gf128]) -> &[Gf128] {
        // The compiler vectorises 64-bit words, but not 128-bit ones.
        sums::<u64, 2>(cast_slice(tags), self.0.each_mut().map(|room| cast_slice_mut(room)));
        &self.0[0]
    }
}

impl Terms<[u8; 1]> {
    /// Each term's sum of one factor's bits.
    fn of_bits(&mut self, factor: Gf128) -> &[u8] {
        let bytes = factor.to_bytes();
        let bits: [[u8; 1]; BITS] = std::array::from_fn(|i| [bytes[i / 8] >> (i % 8) & 1]);
        sums(&bits, self.0.each_mut().map(|room| &mut room[..]));
        self.0[0].as_flattened()
    }
}

/// Sets `even` to each term's sum of `bits`, and uses up `odd`. The innermost level goes first, so that the levels with
/// the most sums have the longest runs.
fn sums<T: Copy + BitXor<Output = T>, const N: usize>(bits: &[[T; N]], [even, odd]: [&mut [[T; N]]; 2]) {
    let (even, odd) = (even.as_flattened_mut(), odd.as_flattened_mut());
    thirds(N, bits.as_flattened(), even);
    thirds(3 * N, &even[..3 * 64 * N], odd);
    widened(
        #[inline(always)]
        || {
            thirds(9 * N, &odd[..9 * 32 * N], even);
            thirds(27 * N, &even[..27 * 16 * N], odd);
            thirds(81 * N, &odd[..81 * 8 * N], even);
            thirds(243 * N, &even[..243 * 4 * N], odd);
            thirds(729 * N, &odd[..729 * 2 * N], even);
        },
    );
}

/// One level of Karatsuba's method: each whole gives its low `half`, its high one, and their sum.
#[inline(always)]
fn thirds<T: Copy + BitXor<Output = T>>(half: usize, wholes: &[T], thirds: &mut [T]) {
    for (whole, thirds) in wholes.chunks_exact(2 * half).zip(thirds.chunks_exact_mut(3 * half)) {
        let (halves, sums) = thirds.split_at_mut(2 * half);
        halves.copy_from_slice(whole);
        for (sum, (&low, &high)) in sums.iter_mut().zip(whole.iter().zip(&whole[half..])) {
            *sum = low ^ high;
        }
    }
}

/// The lowest bits of up to eight things, as a byte.
#[inline(always)]
fn low_bits<T>(things: &[T], low_byte: impl Fn(&T) -> u8) -> u8 {
    let bytes: [u8; 8] = match things.first_chunk::<8>() {
        Some(things) => std::array::from_fn(|i| low_byte(&things[i])),
        None => std::array::from_fn(|i| things.get(i).map_or(0, &low_byte)),
    };
    plane(bytes, 0)
}

/// Adds the lowest bit of each pad to a string of bits.
fn add_pads(bits: &mut [u8], pads: &[Gf128]) {
    let (words, rest) = pads.as_chunks();
    let (whole, last) = bits.split_at_mut(4 * words.len());
    for (bytes, pads) in whole.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = (u32::from_le_bytes(*bytes) ^ lowest_bits(pads)).to_le_bytes();
    }
    last.iter_mut().zip(rest.chunks(8)).for_each(|(byte, pads)| *byte ^= low_bits(pads, |pad| pad.0 as u8));
}

/// The sum of the weights of the terms whose bit is set.
struct Weigh<'a>(&'a [u8; OFFER_LEN]);

impl Vectorized for Weigh<'_> {
    type Output = Gf128;

    #[inline(always)]
    fn run<L: Lanes>(self) -> Gf128 {
        let mut sum = L::splat(Gf128::ZERO);
        for (weights, byte) in WEIGHTS.chunks(8).zip(self.0) {
            for at in (0..weights.len()).step_by(L::WIDTH) {
                sum = sum ^ L::load_some(&weights[at..]) & L::spread(byte >> at);
            }
        }
        sum.total()
    }
}

impl Demand {
    pub(super) fn products(count: usize) -> Self {
        Self::of(Role::Borrower, BITS * count) + Self::bulk(OFFER_LEN * count)
    }
}

impl Engine {
    /// This party's shares of the products of the two parties' factors. Both send before they wait.
    pub(super) async fn products(
        &mut self,
        link: &mut impl Link,
        factors: &[Gf128],
    ) -> Result<Secret<Gf128>, Error> {
        let len = BITS / 8 * factors.len();
        let mut transfer = self.party.transfer("products");
        let mut shares = Secret::new(vec![Gf128::ZERO; factors.len()]);
        let mut tags = Terms::new();
        let mut bits = Terms::new();
        let mut terms_of = |factor| {
            let mut terms = bits.of_bits(factor).chunks(8).map(|bits| low_bits(bits, |&bit| bit));
            Zeroizing::new([(); OFFER_LEN].map(|()| terms.next().expect("each byte has a term")))
        };
        if self.party.role == Role::Notary {
            let keys = self.supply.theirs.draw(len);
            for ((share, keys), &factor) in shares.iter_mut().zip(keys.chunks(BITS)).zip(factors) {
                let mut offer = terms_of(factor);
                let mut own = Zeroizing::new([0; OFFER_LEN]);
                transfer.offer_runs(tags.of_tags(keys), *self.party.delta, |first, [zeros, ones]| {
                    add_pads(&mut own[first / 8..], zeros);
                    add_pads(&mut offer[first / 8..], ones);
                });
                xor_bytes(&mut *offer, &*own);
                *share = vectorized(Weigh(&own));
                deviate!(Role::Notary, Terms, &mut *offer);
                self.party.channel.send(&*offer);
            }
            self.answer(link).await?;
            let differences = self.party.channel.recv(link, len).await?;
            for ((share, difference), &factor) in shares.iter_mut().zip(elements(&differences)).zip(factors) {
                *share ^= difference * factor;
            }
        } else {
            let held = self.draw_own(link, len).await?;
            for (choice, &factor) in elements(&held.bits).zip(factors) {
                self.party.channel.send(&(choice ^ factor).to_bytes());
            }
            for ((share, macs), choice) in
                shares.iter_mut().zip(held.macs.chunks(BITS)).zip(elements(&held.bits))
            {
                let offer = self.party.channel.recv(link, OFFER_LEN).await?;
                let mut own = terms_of(choice);
                own.iter_mut().zip(offer).for_each(|(chosen, offered)| *chosen &= offered);
                transfer.choose_runs(tags.of_tags(macs), |first, pads| add_pads(&mut own[first / 8..], pads));
                *share = vectorized(Weigh(&own));
            }
        }
        Ok(shares)
    }
}

#[cfg(test)]
mod tests {
    use blindnotary_crypto::Prg;

    use super::*;
    use crate::testing::{both, ends};

    #[test]
    fn the_shares_add_up_to_the_products_and_the_offers_show_nothing() {
        let factors = |role| [Prg::new(Gf128(role as u128)).block(), Gf128::ZERO, Gf128(u128::MAX)];
        let mut ends = ends(&|_, _, _| ());
        let shares = both(&mut ends, Demand::products(3), async |mut engine, link| {
            let shares = engine.products(link, &factors(engine.party.role)).await?;
            engine.party.channel.flush(link).await.map(|()| shares)
        });
        let [borrowers, notarys] = shares.map(|shares| shares.unwrap().unwrap());
        for i in 0..3 {
            assert_eq!(borrowers[i] ^ notarys[i], factors(Role::Borrower)[i] * factors(Role::Notary)[i]);
        }
        // Without their pads, the terms of zero and of all ones would be nearly all zeros.
        let sent = ends[1].messages();
        for offer in sent.rchunks(OFFER_LEN).take(3) {
            let ones: u32 = offer.iter().map(|byte| byte.count_ones()).sum();
            assert!(ones.abs_diff(TERMS as u32 / 2) < 200, "{ones}");
        }
    }
}
