//! The tower S-box, which inverts x as x¹⁶ times the inverse of the norm x¹⁷. The norm lies in GF(2⁴).
//!
//! It opens x + r, and then the norm plus a nibble s. That gives the borrower its share of the result. The notary
//! also needs the borrower's share of the norm's inverse plus a nibble t, which travels with the next round.
//!
//! So the set-up makes shares of r's norm, of s's monomials, of those times the borrower's r, and of t times the
//! notary's r. The borrower's r, s and t are its choices in 16 transfers, and the notary's 25 bytes for those are the
//! whole set-up. docs/spec/aes.md#the-tower-s-box has the argument.

mod subfield;
#[cfg(test)]
mod tests;

use std::array::from_fn;

use blindnotary_crypto::{Gf128, Prg, gf8, widened};
use blindnotary_mpc::{Error, Link};

use self::subfield::{TABLES, Tables, apply};
use super::monomials::{Monomials, WITHOUT, all, monomials, spread, squeeze};
use crate::channel::Incoming;
use crate::packing::{pack, total, unpack, widen};
use crate::role::{Role, notary_only};
use crate::{Demand, Engine, Party, Secret};

/// Bits of a string against r: 14 for the monomials of s of degree 1 to 3, and then 4 for the norm.
const AGAINST_R: usize = 18;
/// Bits of a shift. An inverse has degree 3, so the product of all four bits is left out.
const SHIFT: usize = 6;
/// The notary's bytes for one S-box: those against the bits of r, four against t's, and three against s's.
type Strings = [u8; AGAINST_R + 4 + 3];
/// One S-box's pads: a word for each transfer on r, and a byte for each on t and then s.
type Pads = ([u32; 8], u64);

/// The monomials that a string against r has.
const ROW: Monomials = 0x7ffe;
/// The hashes for the borrower's shares of r, and for its t and its shares of s.
const PURPOSES: [&str; 2] = ["tower bits", "tower nibbles"];

/// One party's shares for one S-box.
#[derive(Clone, Copy, Default)]
pub(super) struct Shares {
    r: u8,
    /// The borrower's t in the low half, and s in the high one.
    nibbles: u8,
    /// Of r's norm.
    norm: u8,
    /// Of t times the 16th power of the notary's r.
    product: u8,
    /// Of s's monomials.
    monomials: Monomials,
    /// Of those times each bit of the borrower's r.
    rows: [Monomials; 8],
    /// For the notary: the map from a nibble to its product with the 16th power of its own r.
    by_r: u32,
}

/// Of each transfer's pad, the part that is used.
struct KeptPads {
    on_r: Secret<u32>,
    on_nibbles: Secret<u8>,
}

pub(super) struct Tower {
    /// For each S-box. The borrower's are unfinished until it has [completed](Self::complete) them.
    pub shares: Secret<Shares>,
    /// For the borrower: the notary's parcel, and its own pads.
    pending: Option<(Incoming, KeptPads)>,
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
        notary_only();
        let count = own_bits.len();
        let mut nibbles = Secret::new(vec![0; count]);
        Prg::from_os().fill_bytes(&mut nibbles);
        deviate!(Role::Notary, NibbleMasks, &mut nibbles);
        let mut pads = [(); 2].map(|()| KeptPads::new(count));
        let [mut on_bits, mut on_nibbles] = PURPOSES.map(|purpose| party.transfer(purpose));
        on_bits.offer_runs(borrowers, *party.delta, |_, runs| {
            pads.iter_mut().zip(runs).for_each(|(pads, run)| pads.keep_on_r(run));
        });
        let lot = supply.theirs.shelf.take(count);
        supply.theirs.read(lot, |keys| {
            on_nibbles.offer_runs(keys, *party.delta, |_, runs| {
                pads.iter_mut().zip(runs).for_each(|(pads, run)| pads.keep_on_nibbles(run));
            });
        });

        let tables = &*TABLES;
        let mut parcel = Vec::with_capacity(size_of::<Strings>() * count);
        let mut shares = Secret::new(Vec::with_capacity(count));
        widened(
            #[inline(always)]
            || {
                for (sbox, (&r, &nibbles)) in own_bits.iter().zip(nibbles.iter()).enumerate() {
                    let pads = [pads[0].of(sbox), pads[1].of(sbox)];
                    shares.push(Shares::offered(tables, r, nibbles >> 4, pads, &mut parcel));
                }
            },
        );
        deviate!(Role::Notary, Offer, &mut parcel);
        (Self { shares, pending: None }, parcel)
    }

    /// The borrower's side, from its committed shares of each r.
    pub fn choose(Engine { party, supply, .. }: &mut Engine, own_bits: &[u8], borrowers: &[Gf128]) -> Self {
        let count = own_bits.len();
        let mut pads = KeptPads::new(count);
        let [mut on_bits, mut on_nibbles] = PURPOSES.map(|purpose| party.transfer(purpose));
        on_bits.choose_runs(borrowers, |_, run| pads.keep_on_r(run));
        let lot = supply.own.shelf.take(count);
        #[cfg_attr(not(feature = "testing"), expect(unused_mut, reason = "only a test changes it"))]
        let mut nibbles = supply.own.bits(&lot);
        deviate!(Role::Borrower, NibbleMasks, &mut nibbles);
        let hash = |macs: &[Gf128]| on_nibbles.choose_runs(macs, |_, run| pads.keep_on_nibbles(run));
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
            *shares = Shares::chosen(tables, shares.r, shares.nibbles, pads.of(sbox), strings);
        }
        Ok(())
    }
}

impl Shares {
    /// The notary's shares, from its shares of the masks and the pads for 0 and for 1. It appends its [`Strings`].
    #[inline(always)]
    fn offered(tables: &Tables, r: u8, s: u8, [zeros, ones]: [Pads; 2], parcel: &mut Vec<u8>) -> Self {
        let mut own = monomials(s);
        let mut shifts = 0;
        for bit in 0..4 {
            shifts |=
                ((squeeze(own, bit) ^ (zeros.1 ^ ones.1) >> (32 + 8 * bit)) % (1 << SHIFT)) << (SHIFT * bit);
            own ^= shift_pad(zeros.1, bit) << (1 << bit);
        }
        let [cross, half_cross, by_byte] = tables.for_secret(r);
        let crosses = cross.to_le_bytes();
        let against_r = |bit: usize| u32::from(own & ROW) >> 1 | u32::from(crosses[bit]) << 14;
        pack::<AGAINST_R>(from_fn(|bit| (against_r(bit) ^ zeros.0[bit] ^ ones.0[bit]).into()), parcel);
        let against_t = (by_byte ^ zeros.1 ^ ones.1) as u32;
        parcel.extend_from_slice(&(u64::from(against_t) | shifts << 32).to_le_bytes()[..7]);
        Self { by_r: by_byte as u32, ..Self::new(half_cross, r, s << 4, zeros, own) }
    }

    /// The borrower's shares, from its shares of the masks, the pads that those choose, and any strings.
    #[inline(always)]
    fn chosen(tables: &Tables, r: u8, nibbles: u8, (on_r, on_nibbles): Pads, strings: &Strings) -> Self {
        let (against_r, rest) = strings.split_first_chunk().expect("those come first");
        let rest = u64::from_le_bytes(from_fn(|i| rest.get(i).copied().unwrap_or(0)));
        let own = (0..4).fold(0, |own, bit| {
            let shift = spread((rest >> (32 + SHIFT * bit)) % (1 << SHIFT), bit);
            // The constant monomial is public, and the notary leaves it out.
            let shifted = (own ^ shift ^ 1) & WITHOUT[bit] & all(nibbles.into(), 4 + bit);
            own ^ (shifted ^ shift_pad(on_nibbles, bit)) << (1 << bit)
        });
        let (against_r, masks) = (unpack::<AGAINST_R>(against_r), widen(r).to_le_bytes());
        let on_r = from_fn(|bit| on_r[bit] ^ against_r[bit] as u32 & masks[bit] as i8 as u32);
        let mut shares =
            Self::new(tables.for_secret(r)[1], r, nibbles, (on_r, on_nibbles ^ rest & widen(nibbles)), own);
        shares.rows.iter_mut().zip(masks).for_each(|(row, mask)| *row ^= (own | 1) & mask as i8 as u16);
        shares
    }

    /// From this party's shares of the masks, and of what the transfers on r and on t multiply.
    #[inline(always)]
    fn new(half_cross: u64, r: u8, nibbles: u8, (on_r, on_t): Pads, monomials: Monomials) -> Self {
        let crossed = (on_r.into_iter().fold(0, |sum, word| sum ^ word) >> 14) as u8 & 15;
        let norm = crossed ^ apply(half_cross, r);
        let rows = on_r.map(|word| (word << 1) as u16 & ROW);
        Self { r, nibbles, norm, product: total(u64::from(on_t as u32)), monomials, rows, by_r: 0 }
    }

    /// This party's share of x's norm plus s, where `offset` is x + r.
    #[inline]
    pub fn masked_norm(&self, offset: u8, constants: u8) -> u8 {
        let offset = usize::from(offset);
        self.norm ^ apply(TABLES.cross[offset], self.r) ^ TABLES.norm[offset] & constants ^ self.nibbles >> 4
    }

    /// This party's share of the norm's inverse, where `norm` is the norm plus s.
    #[inline(always)]
    fn inverse(&self, norm: u8) -> u8 {
        let rows: u64 = bytemuck::cast(TABLES.inverse[usize::from(norm)]);
        let terms = rows & bytemuck::cast::<_, u64>([self.monomials; 4]);
        let parities = [8, 4, 2, 1].into_iter().fold(terms, |sums, shift| sums ^ sums >> shift);
        // The multiplication moves the lowest bit of each row to the top nibble.
        ((parities & 0x0001_0001_0001_0001).wrapping_mul(0x1000_2000_4000_8000) >> 60) as u8
    }

    /// For the borrower: that share plus t.
    #[inline]
    pub fn masked_inverse(&self, norm: u8) -> u8 {
        self.inverse(norm) ^ self.nibbles & 15
    }

    /// This party's share of S(x), where `offset` is x + r, and `norm` is the norm plus s. Only the notary has
    /// `theirs`, the borrower's [masked inverse](Self::masked_inverse).
    #[inline(always)]
    pub fn output(&self, offset: u8, norm: u8, theirs: Option<u8>) -> u8 {
        let tables = &*TABLES;
        let inverse = self.inverse(norm);
        let [low, high]: [u64; 2] = bytemuck::cast(self.rows);
        let by_rows = tables.by_rows[usize::from(norm)]
            .iter()
            .rev()
            .fold(0, |byte, terms| byte << 1 | (low & terms[0] ^ high & terms[1]).count_ones() as u8 & 1);
        let y = apply(tables.by_byte[usize::from(offset)], inverse) ^ by_rows ^ self.product;
        match theirs {
            Some(theirs) => gf8::affine(y ^ apply(self.by_r.into(), inverse ^ theirs)),
            None => gf8::affine(y) ^ gf8::affine(0),
        }
    }
}

impl KeptPads {
    fn new(count: usize) -> Self {
        Self { on_r: Vec::with_capacity(8 * count).into(), on_nibbles: Vec::with_capacity(8 * count).into() }
    }

    #[inline(always)]
    fn keep_on_r(&mut self, pads: &[Gf128]) {
        self.on_r.extend(pads.iter().map(|pad| pad.0 as u32));
    }

    #[inline(always)]
    fn keep_on_nibbles(&mut self, pads: &[Gf128]) {
        self.on_nibbles.extend(pads.iter().map(|pad| pad.0 as u8));
    }

    #[inline(always)]
    fn of(&self, sbox: usize) -> Pads {
        (self.on_r.as_chunks().0[sbox], u64::from_le_bytes(self.on_nibbles.as_chunks().0[sbox]))
    }
}

/// The pad that hides a shift by this bit of s.
#[inline(always)]
fn shift_pad(on_nibbles: u64, bit: usize) -> Monomials {
    spread((on_nibbles >> (32 + 8 * bit)) % (1 << SHIFT), bit)
}
