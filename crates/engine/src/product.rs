//! Shares of products in GF(2¹²⁸) of an element of each party's, with no check.
//!
//! This is Gilboa's method on random choices, after Karatsuba's all the way down: a product is a sum of
//! 3⁷ products of one bit by one bit, each a sum of a factor's bits. A sum of the borrower's committed bits
//! is a choice like any other, so the notary sends 2,187 bits in place of 128 blocks.

use std::sync::LazyLock;

use blindnotary_crypto::{Gf128, xor_into};
use blindnotary_mpc::{Error, Link};

use crate::wires::{Secret, bit, elements};
use crate::{Demand, Engine, Role};

const BITS: usize = 128;
const TERMS: usize = 3_usize.pow(BITS.ilog2());
/// The notary's bytes for each product.
const OFFER_LEN: usize = TERMS.div_ceil(8);

/// For each term, the bits of either factor that it adds up, and its weight in the product.
static KARATSUBA: LazyLock<Vec<(u128, Gf128)>> = LazyLock::new(|| {
    let mut weights = vec![Gf128::ONE];
    for level in (0..BITS.ilog2()).rev() {
        let shift = Gf128(1 << (1 << level));
        let thirds =
            |&weight: &Gf128| [Gf128::ONE ^ shift, shift ^ shift.square(), shift].map(|by| weight * by);
        weights = weights.iter().flat_map(thirds).collect();
    }
    let units: Vec<Gf128> = (0..BITS).map(|i| Gf128(1 << i)).collect();
    sums(&units).iter().map(|sum| sum.0).zip(weights).collect()
});

/// Each term's sum of one factor's MACs or keys. At each level come the low half, the high half, and both.
fn sums(tags: &[Gf128]) -> Secret<Gf128> {
    (0..BITS.ilog2()).rev().fold(Secret::new(tags.to_vec()), |wholes, level| {
        let mut thirds = Secret::new(Vec::with_capacity(wholes.len() / 2 * 3));
        for whole in wholes.chunks(2 << level) {
            let (low, high) = whole.split_at(1 << level);
            thirds.extend_from_slice(whole);
            let start = thirds.len();
            thirds.extend_from_slice(low);
            xor_into(&mut thirds[start..], high);
        }
        thirds
    })
}

fn parity(factor: Gf128, bits: u128) -> bool {
    (factor.0 & bits).count_ones() & 1 == 1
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
        let terms = &KARATSUBA[..];
        if self.party.role == Role::Notary {
            let keys = self.supply.theirs.draw(len);
            for ((share, keys), &factor) in shares.iter_mut().zip(keys.chunks(BITS)).zip(factors) {
                let mut offer = [0; OFFER_LEN];
                transfer.offer(&sums(keys), *self.party.delta, |i, [zero, one]| {
                    let (bits, weight) = terms[i];
                    offer[i / 8] |= u8::from((zero ^ one).bit(0) ^ parity(factor, bits)) << (i % 8);
                    *share ^= weight.mask(zero.bit(0));
                });
                deviate!(Role::Notary, Terms, &mut offer);
                self.party.channel.send(&offer);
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
                transfer.choose(&sums(macs), |i, pad| {
                    let (bits, weight) = terms[i];
                    *share ^= weight.mask(pad.bit(0) ^ (bit(&offer, i) & parity(choice, bits)));
                });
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
