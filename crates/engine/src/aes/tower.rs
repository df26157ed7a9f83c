//! The tower S-box, which inverts x as x¹⁶ times the inverse of the norm x¹⁷. The norm lies in GF(2⁴).
//!
//! It opens x + r, then the norm plus a nibble s, then the norm's inverse plus a nibble t. So it needs
//! shares of r's norm, of s's monomials, and of t·r¹⁶. The borrower's shares of r, s and t are its choices in
//! 16 transfers, and the notary's 15 bytes for those are the whole set-up. docs/spec/aes.md#the-tower-s-box has the argument.

mod subfield;
#[cfg(test)]
mod tests;

use std::array::from_fn;

use blindnotary_crypto::{Gf128, Prg, gf8};
use blindnotary_mpc::{Error, Link};

use self::subfield::{ONES, TABLES, Tables, apply, for_secret, total, widen};
use super::monomials::{Monomials, WITHOUT, all, monomials, spread, squeeze};
use crate::channel::Incoming;
use crate::role::Role;
use crate::{Demand, Engine, Party, Secret};

/// The notary's bytes for one S-box: eight against the bits of r, four against t's, and three against s's.
type Strings = [u8; 15];
/// One S-box's pads, a byte for each transfer: those on r, and those on t and then s.
type Pads = [u64; 2];

/// Bits of a shift. An inverse has degree 3, so the product of all four bits is left out.
const SHIFT: usize = 6;
/// The hashes for the borrower's shares of r, and for its shares of t and s.
const PURPOSES: [&str; 2] = ["tower bits", "tower nibbles"];

/// One party's shares for one S-box.
#[derive(Clone, Copy, Default)]
pub(super) struct Shares {
    r: u8,
    /// t in the low half, and s in the high one.
    nibbles: u8,
    /// Of r's norm.
    norm: u8,
    /// Of t·r¹⁶.
    product: u8,
    /// Of s's monomials.
    monomials: Monomials,
}

pub(super) struct Tower {
    /// For each S-box. The borrower's are unfinished until it has [completed](Self::complete) them.
    pub shares: Secret<Shares>,
    /// For the borrower: the notary's parcel, and the pads under each hash.
    pending: Option<(Incoming, [Secret<u8>; 2])>,
}

impl Tower {
    pub fn demand(count: usize) -> Demand {
        Demand::of(Role::Borrower, 8 * count) + Demand::late(size_of::<Strings>() * count)
    }

    /// The notary's side, from its shares of each r and the keys of the borrower's. Also returns its parcel.
    pub fn offer(
        Engine { party, supply, .. }: &mut Engine,
        own_bits: &[u8],
        borrowers: &[Gf128],
    ) -> (Self, Vec<u8>) {
        let count = own_bits.len();
        let mut nibbles = Secret::new(vec![0; count]);
        Prg::from_os().fill_bytes(&mut nibbles);
        deviate!(Role::Notary, NibbleMasks, &mut nibbles);
        let mut pads = [(); 2].map(|()| [(); 2].map(|()| Secret::new(Vec::with_capacity(8 * count))));
        let [mut on_bits, mut on_nibbles] = PURPOSES.map(|purpose| party.transfer(purpose));
        let mut keep = |hash: usize, runs: [&[Gf128]; 2]| {
            pads.iter_mut().zip(runs).for_each(|(pads, run)| keep_low_bytes(&mut pads[hash], run));
        };
        on_bits.offer_runs(borrowers, *party.delta, |_, runs| keep(0, runs));
        let lot = supply.theirs.shelf.take(count);
        supply.theirs.read(lot, |keys| on_nibbles.offer_runs(keys, *party.delta, |_, runs| keep(1, runs)));

        let tables = &*TABLES;
        let mut parcel = Vec::with_capacity(size_of::<Strings>() * count);
        let mut shares = Secret::new(Vec::with_capacity(count));
        for (sbox, (&r, &nibbles)) in own_bits.iter().zip(nibbles.iter()).enumerate() {
            let (own, strings) =
                Shares::offered(tables, r, nibbles, pads.each_ref().map(|pads| pads_of(pads, sbox)));
            shares.push(own);
            parcel.extend(strings);
        }
        deviate!(Role::Notary, Offer, &mut parcel);
        (Self { shares, pending: None }, parcel)
    }

    /// The borrower's side, from its committed shares of each r.
    pub fn choose(Engine { party, supply, .. }: &mut Engine, own_bits: &[u8], borrowers: &[Gf128]) -> Self {
        let count = own_bits.len();
        let mut pads = [(); 2].map(|()| Secret::new(Vec::with_capacity(8 * count)));
        let [mut on_bits, mut on_nibbles] = PURPOSES.map(|purpose| party.transfer(purpose));
        on_bits.choose_runs(borrowers, |_, run| keep_low_bytes(&mut pads[0], run));
        let lot = supply.own.shelf.take(count);
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut nibbles = supply.own.bits(&lot);
        deviate!(Role::Borrower, NibbleMasks, &mut nibbles);
        let hash = |macs: &[Gf128]| on_nibbles.choose_runs(macs, |_, run| keep_low_bytes(&mut pads[1], run));
        supply.own.read_ahead(lot, hash);

        let unfinished = |(&r, &nibbles)| Shares { r, nibbles, ..Shares::default() };
        let shares = Secret::new(own_bits.iter().zip(nibbles.iter()).map(unfinished).collect());
        let parcel = party.channel.expect(size_of::<Strings>() * count);
        Self { shares, pending: Some((parcel, pads)) }
    }

    /// For the borrower: collects the parcel, and finishes the shares. A second call does nothing.
    pub async fn complete(&mut self, party: &mut Party, link: &mut impl Link) -> Result<(), Error> {
        let Some((parcel, pads)) = self.pending.take() else { return Ok(()) };
        let parcel = party.channel.collect(link, parcel).await?;
        let tables = &*TABLES;
        for (sbox, (shares, strings)) in self.shares.iter_mut().zip(parcel.as_chunks().0).enumerate() {
            *shares = Shares::chosen(tables, shares.r, shares.nibbles, pads_of(&pads, sbox), strings);
        }
        Ok(())
    }
}

impl Shares {
    /// The notary's shares and strings, from its shares of the masks and the pads for 0 and for 1.
    #[inline(always)]
    fn offered(tables: &Tables, r: u8, nibbles: u8, [zeros, ones]: [Pads; 2]) -> (Self, Strings) {
        let against_r = for_secret(&tables.cross, r) | (u64::from(nibbles << 4) * ONES);
        let against_t = for_secret(&tables.by_byte, r);
        let mut own = monomials(nibbles >> 4);
        let mut shifts = 0;
        for bit in 0..4 {
            let zero = shift_pad(zeros[1], bit);
            shifts |= (squeeze(own ^ zero ^ shift_pad(ones[1], bit), bit) % (1 << SHIFT)) << (SHIFT * bit);
            own ^= zero << (1 << bit);
        }
        let mut strings: Strings = [0; _];
        strings[..8].copy_from_slice(&(against_r ^ zeros[0] ^ ones[0]).to_le_bytes());
        strings[8..12].copy_from_slice(&(against_t ^ zeros[1] ^ ones[1]).to_le_bytes()[..4]);
        strings[12..].copy_from_slice(&shifts.to_le_bytes()[..3]);
        (Self::new(tables, r, nibbles, zeros, own), strings)
    }

    /// The borrower's shares, from its shares of the masks, the pads that those choose, and any strings.
    #[inline(always)]
    fn chosen(tables: &Tables, r: u8, nibbles: u8, [on_r, on_nibbles]: Pads, strings: &Strings) -> Self {
        let sent = u128::from_le_bytes(from_fn(|i| strings.get(i).copied().unwrap_or(0)));
        let chosen = [on_r ^ sent as u64 & widen(r), on_nibbles ^ (sent >> 64) as u64 & widen(nibbles)];
        let own = (0..4).fold(0, |own, bit| {
            let shift = spread((sent >> (96 + SHIFT * bit)) as u64 % (1 << SHIFT), bit);
            // The constant monomial is public, and the notary leaves it out.
            let shifted = (own ^ shift ^ 1) & WITHOUT[bit] & all(nibbles.into(), 4 + bit);
            own ^ (shifted ^ shift_pad(on_nibbles, bit)) << (1 << bit)
        });
        Self::new(tables, r, nibbles, chosen, own)
    }

    /// From this party's shares of the masks, and of what the transfers on r and on t multiply.
    #[inline(always)]
    fn new(tables: &Tables, r: u8, nibbles: u8, [on_r, on_t]: Pads, monomials: Monomials) -> Self {
        let norm = (total(on_r) & 15) ^ apply(for_secret(&tables.half_cross, r), r);
        let by_bit = |sum, bit: usize| sum ^ tables.by_nibble[1 << bit] & ((on_r >> (4 + bit) & ONES) * 255);
        let crossed = (0..4).fold(u64::from(on_t as u32), by_bit);
        let product = total(crossed) ^ apply(for_secret(&tables.by_byte, r), nibbles & 15);
        Self { r, nibbles, norm, product, monomials }
    }

    /// This party's share of x's norm plus s, where `offset` is x + r.
    #[inline]
    pub fn masked_norm(&self, offset: u8, constants: u8) -> u8 {
        let offset = usize::from(offset);
        self.norm ^ apply(TABLES.cross[offset], self.r) ^ TABLES.norm[offset] & constants ^ self.nibbles >> 4
    }

    /// This party's share of the norm's inverse plus t, where `offset` is the norm plus s.
    #[inline]
    pub fn masked_inverse(&self, offset: u8) -> u8 {
        let rows: u64 = bytemuck::cast(TABLES.inverse[usize::from(offset)]);
        let terms = rows & bytemuck::cast::<_, u64>([self.monomials; 4]);
        let parities = [8, 4, 2, 1].into_iter().fold(terms, |sums, shift| sums ^ sums >> shift);
        // The multiplication moves the lowest bit of each row to the top nibble.
        let share = (parities & 0x0001_0001_0001_0001).wrapping_mul(0x1000_2000_4000_8000) >> 60;
        share as u8 ^ self.nibbles & 15
    }

    /// This party's share of S(x), where `offset` is x + r and `inverse` is the norm's inverse plus t.
    #[inline]
    pub fn output(&self, offset: u8, inverse: u8, constants: u8) -> u8 {
        let y = apply(TABLES.by_byte[usize::from(offset)], self.nibbles & 15 ^ inverse & constants)
            ^ apply(TABLES.by_nibble[usize::from(inverse)], self.r)
            ^ self.product;
        gf8::affine(y) ^ gf8::affine(0) & !constants
    }
}

#[inline(always)]
fn keep_low_bytes(kept: &mut Vec<u8>, pads: &[Gf128]) {
    kept.extend(pads.iter().map(|pad| pad.0 as u8));
}

#[inline(always)]
fn pads_of(pads: &[Secret<u8>; 2], sbox: usize) -> Pads {
    pads.each_ref().map(|pads| u64::from_le_bytes(pads.as_chunks().0[sbox]))
}

/// The pad that hides a shift by this bit of s.
#[inline(always)]
fn shift_pad(on_nibbles: u64, bit: usize) -> Monomials {
    spread((on_nibbles >> (32 + 8 * bit)) % (1 << SHIFT), bit)
}
