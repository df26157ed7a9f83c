//! Shares of products in GF(2¹²⁸) of an element of each party's, with no check.
//!
//! This is Gilboa's method on random choices, after Karatsuba's down to bytes: a product is a sum of 3⁴ products of one
//! byte by one byte, each a sum of a factor's bytes. A sum of the borrower's committed bits is a choice like any other,
//! so the notary sends 648 bytes in place of 128 blocks.

use std::marker::PhantomData;
use std::ops::BitXor;
use std::sync::LazyLock;

use blindnotary_crypto::{Gf128, dot, widened};
use blindnotary_mpc::{Error, Link};
use bytemuck::{Pod, cast_slice, cast_slice_mut};

use crate::packing::widen;
use crate::wires::{Secret, elements};
use crate::{Demand, Engine, Role};

const BITS: usize = 128;
const LEVELS: u32 = (BITS / 8).ilog2();
const TERMS: usize = 3_usize.pow(LEVELS);
/// The notary's bytes for each product: one for each bit of each of the borrower's terms.
const OFFER_LEN: usize = 8 * TERMS;

/// Each term's weight in the product.
static WEIGHTS: LazyLock<Vec<Gf128>> = LazyLock::new(|| {
    let mut weights = vec![Gf128::ONE];
    for level in (0..LEVELS).rev() {
        let shift = Gf128(1 << (8 << level));
        let thirds =
            |&weight: &Gf128| [Gf128::ONE ^ shift, shift ^ shift.square(), shift].map(|by| weight * by);
        weights = weights.iter().flat_map(thirds).collect();
    }
    weights
});

/// Room for each term's sum of what a factor has for each byte: `N` items.
/// The room is made of blocks, so that it is aligned for callers who read the sums as blocks.
struct Terms<T, const N: usize>([Secret<Gf128>; 2], PhantomData<T>);

impl<T: Pod + BitXor<Output = T>, const N: usize> Terms<T, N> {
    fn new() -> Self {
        let blocks = (TERMS * N * size_of::<T>()).div_ceil(size_of::<Gf128>());
        Self([(); 2].map(|()| vec![Gf128::ZERO; blocks].into()), PhantomData)
    }

    /// The innermost level goes first, so that the levels with the most sums have the longest runs.
    fn of(&mut self, bytes: &[T]) -> &[T] {
        let [even, odd] = self.0.each_mut().map(|room| &mut cast_slice_mut(room)[..TERMS * N]);
        widened(
            #[inline(always)]
            || {
                thirds(N, bytes, odd);
                thirds(3 * N, &odd[..3 * 8 * N], even);
                thirds(9 * N, &even[..9 * 4 * N], odd);
                thirds(27 * N, &odd[..27 * 2 * N], even);
            },
        );
        even
    }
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

/// A byte for each of a term's transfers.
type Bytes = u64;

/// Adds the low byte of each pad to its term's [`Bytes`].
fn add_pads(terms: &mut [Bytes], pads: &[Gf128]) {
    let bytes: &mut [u8] = cast_slice_mut(terms);
    bytes.iter_mut().zip(pads).for_each(|(byte, pad)| *byte ^= pad.0 as u8);
}

/// A share of the product, from shares of what each transfer multiplies.
fn share_of(terms: &[Bytes]) -> Gf128 {
    let of_term = |bytes: &Bytes| (0..8).fold(0, |sum, bit| sum ^ (bytes >> (8 * bit) & 255) << bit);
    dot(&WEIGHTS, &Secret::new(terms.iter().map(|bytes| Gf128(of_term(bytes).into())).collect()))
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
        // The compiler vectorises 64-bit words, but not 128-bit ones.
        let mut tags = Terms::<u64, 16>::new();
        let mut bytes = Terms::<u8, 1>::new();
        let [mut own, mut offer] = [(); 2].map(|()| Secret::new(vec![0; TERMS]));
        if self.party.role == Role::Notary {
            let keys = self.supply.theirs.draw(len);
            for ((share, keys), &factor) in shares.iter_mut().zip(keys.chunks(BITS)).zip(factors) {
                for (offer, &term) in offer.iter_mut().zip(bytes.of(&factor.to_bytes())) {
                    *offer = Bytes::from_le_bytes([term; 8]);
                }
                own.fill(0);
                transfer.offer_runs(
                    cast_slice(tags.of(cast_slice(keys))),
                    *self.party.delta,
                    |first, [zeros, ones]| {
                        add_pads(&mut own[first / 8..], zeros);
                        add_pads(&mut offer[first / 8..], ones);
                    },
                );
                offer.iter_mut().zip(own.iter()).for_each(|(offer, own)| *offer ^= own);
                *share = share_of(&own);
                deviate!(Role::Notary, Terms, cast_slice_mut(&mut offer));
                self.party.channel.send(cast_slice(&offer));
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
                cast_slice_mut(&mut offer).copy_from_slice(&self.party.channel.recv(link, OFFER_LEN).await?);
                for ((own, offered), &term) in
                    own.iter_mut().zip(offer.iter()).zip(bytes.of(&choice.to_bytes()))
                {
                    *own = offered & widen(term);
                }
                let macs = cast_slice(tags.of(cast_slice(macs)));
                transfer.choose_runs(macs, |first, pads| add_pads(&mut own[first / 8..], pads));
                *share = share_of(&own);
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
            assert!(ones.abs_diff(4 * OFFER_LEN as u32) < 300, "{ones}");
        }
    }
}
