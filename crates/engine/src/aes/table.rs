//! The table S-box: shares of all 256 products of r's bits. The S-box of x is then a local inner product,
//! once x + r is public.
//!
//! Only the notary offers, so nearly all the bytes travel down, and in one flight. First each half of r
//! gets its 16 monomials: the notary starts with those of its own share, and each of the borrower's bits
//! shifts them. Then the halves are multiplied, with a transfer on each of the borrower's 30 shares.

use std::array::from_fn;
use std::sync::LazyLock;

use blindnotary_crypto::gf8::SBOX;
use blindnotary_crypto::{Gf128, widened};
use blindnotary_mpc::{Error, Link};

use super::masks::GROUP;
use super::monomials::{Monomials, WITHOUT, all, monomials, spread};
use crate::channel::Incoming;
use crate::packing::{pack, unpack, widen};
use crate::role::{Role, notary_only};
use crate::transfer::Transfer;
use crate::{Demand, Engine, Party, Secret};

/// Shares of a byte's monomials, as a row of the low nibble's monomials for each of the high nibble's.
type Vector = [u128; 2];

/// The monomials of degree two or more. A party's shares of the others are its share of the nibble.
const PRODUCTS: [usize; 11] = [3, 5, 6, 7, 9, 10, 11, 12, 13, 14, 15];
/// Random OTs for each S-box: one for each of those, in each nibble.
const CHOICES: usize = 2 * PRODUCTS.len();

/// Bytes for each group: the notary's shifts, its strings, and the borrower's differences.
const SHIFTS_LEN: usize = 7 * GROUP;
const STRINGS_LEN: usize = 15 * 2 * 15;
const DIFFERENCES_LEN: usize = 2 * PRODUCTS.len();

/// For each offset and output bit, that bit of S(r + offset) as a sum of r's monomials.
pub(super) static TABLES: LazyLock<Vec<[Vector; 8]>> = LazyLock::new(|| {
    let table = |offset: usize| {
        let mut terms: [u8; 256] = from_fn(|r| SBOX[r ^ offset]);
        for bit in 0..8 {
            (0..256).filter(|r| r >> bit & 1 == 1).for_each(|r| terms[r] ^= terms[r ^ 1 << bit]);
        }
        let half = |terms: &[u8], bit| {
            terms.iter().rev().fold(0, |row, term| row << 1 | u128::from(term >> bit & 1))
        };
        from_fn(|bit| [half(&terms[..128], bit), half(&terms[128..], bit)])
    };
    (0..256).map(table).collect()
});

pub(super) struct Table {
    vectors: Secret<Vector>,
    pending: Option<Pending>,
}

/// The other party's parcel.
struct Pending {
    incoming: Incoming,
    /// For each nibble: the notary's monomials, or the borrower's choice for each monomial.
    nibbles: Secret<[Monomials; 2]>,
}

impl Table {
    pub fn demand(count: usize) -> Demand {
        Demand::of(Role::Borrower, CHOICES * count)
            + Demand::bulk(count / GROUP * SHIFTS_LEN)
            + Demand::late(count / GROUP * STRINGS_LEN)
    }

    /// The notary's side, from its shares of each r and the keys of the borrower's. Also returns its parcel.
    pub fn offer(
        Engine { party, supply, .. }: &mut Engine,
        own_bits: &[u8],
        borrowers: &[Gf128],
    ) -> (Self, Vec<u8>) {
        notary_only();
        let count = own_bits.len();
        let mut random = [(); 2].map(|()| Secret::new(Vec::with_capacity(CHOICES * count)));
        let [mut on_bits, mut on_random] = transfers(party);
        let lot = supply.theirs.shelf.take(CHOICES * count / 8);
        supply.theirs.read(lot, |keys| {
            on_random.offer_runs(keys, *party.delta, |_, runs| {
                random
                    .iter_mut()
                    .zip(runs)
                    .for_each(|(pads, run)| pads.extend(run.iter().map(|pad| pad.0 as u16)));
            });
        });

        let mut shifts = Vec::with_capacity(count / GROUP * SHIFTS_LEN);
        let mut strings = Vec::with_capacity(count / GROUP * STRINGS_LEN);
        let mut nibbles = Secret::new(Vec::with_capacity(count));
        let mut vectors = Secret::new(Vec::with_capacity(count));
        let mut unpacked = [[[0_u16; 15]; 2]; GROUP];
        on_bits.offer_runs(borrowers, *party.delta, |first, [zeros, ones]| {
            widened(
                #[inline(always)]
                || {
                    for (sbox, (zeros, ones)) in
                        (first / 8..).zip(zeros.as_chunks::<8>().0.iter().zip(ones.as_chunks::<8>().0))
                    {
                        let (own, sent) = shifted(own_bits[sbox], [zeros, ones]);
                        shifts.extend_from_slice(&sent.to_le_bytes()[..7]);

                        let zeros = string_pads(zeros, &random[0].as_chunks().0[sbox]);
                        let ones = string_pads(ones, &random[1].as_chunks().0[sbox]);
                        for (half, strings) in unpacked[sbox % GROUP].iter_mut().enumerate() {
                            for (monomial, string) in (1..).zip(strings) {
                                *string = (own[1 - half] ^ zeros[half][monomial] ^ ones[half][monomial]) >> 1;
                            }
                        }
                        if sbox % GROUP == GROUP - 1 {
                            pack_strings(bytemuck::cast(unpacked), &mut strings);
                        }
                        vectors.push(add(combine(zeros), product(own)));
                        nibbles.push(own);
                    }
                },
            )
        });
        deviate!(Role::Notary, Offer, &mut shifts);
        deviate!(Role::Notary, Offer, &mut strings);
        party.channel.send(&shifts);
        let incoming = party.channel.expect(count / GROUP * DIFFERENCES_LEN);
        (Self { vectors, pending: Some(Pending { incoming, nibbles }) }, strings)
    }

    /// The borrower's side, from its committed shares of each r. It waits for one flight, and also returns
    /// its parcel.
    pub async fn choose(
        Engine { party, supply, .. }: &mut Engine,
        link: &mut impl Link,
        own_bits: &[u8],
        borrowers: &[Gf128],
    ) -> Result<(Self, Vec<u8>), Error> {
        let count = own_bits.len();
        let mut random = Secret::new(Vec::with_capacity(CHOICES * count));
        let [mut on_bits, mut on_random] = transfers(party);
        let lot = supply.own.shelf.take(CHOICES * count / 8);
        let choices = supply.own.bits(&lot);
        let hash = |macs: &[Gf128]| {
            on_random.choose_runs(macs, |_, pads| random.extend(pads.iter().map(|pad| pad.0 as u16)))
        };
        supply.own.read_ahead(lot, hash);
        let choices = Secret::new(choices.as_chunks().0.iter().flat_map(unpack_products).collect::<Vec<_>>());

        let shifts = party.channel.recv(link, count / GROUP * SHIFTS_LEN).await?;
        let mut differences = Vec::with_capacity(2 * count);
        let mut nibbles = Secret::new(Vec::with_capacity(count));
        let mut vectors = Secret::new(Vec::with_capacity(count));
        on_bits.choose_runs(borrowers, |first, pads| {
            for (sbox, pads) in (first / 8..).zip(pads.as_chunks::<8>().0) {
                let sent = unpack::<7>(&shifts.as_chunks().0[sbox]);
                let own: [Monomials; 2] = from_fn(|half| {
                    (0..4).fold(0, |own, bit| {
                        // The constant monomial is public, and the notary leaves it out.
                        let shifted = (own ^ spread(sent[4 * half + bit], bit) ^ 1) & WITHOUT[bit];
                        let chosen = shifted & all(u16::from(own_bits[sbox]), 4 * half + bit);
                        own ^ (chosen ^ shift_pad(pads[4 * half + bit], bit)) << (1 << bit)
                    })
                });
                let chosen: [Monomials; 2] =
                    from_fn(|half| own[half] & !PRODUCT_BITS | choices[2 * sbox + half]);
                differences.extend([0, 1].map(|half| products_of(own[half] ^ chosen[half])));
                let pads = string_pads(pads, &random.as_chunks().0[sbox]);
                // With the constant monomials, this has the borrower's own term and those that need no transfer.
                let mut vector = add(combine(pads), product(own.map(|own| own | 1)));
                vector[0] ^= 1;
                vectors.push(vector);
                nibbles.push(chosen);
            }
        });
        let mut packed = Vec::with_capacity(count / GROUP * DIFFERENCES_LEN);
        differences.as_chunks().0.iter().for_each(|&values| pack::<11>(values, &mut packed));
        deviate!(Role::Borrower, Offer, &mut packed);
        let incoming = party.channel.expect(count / GROUP * STRINGS_LEN);
        Ok((Self { vectors, pending: Some(Pending { incoming, nibbles }) }, packed))
    }

    /// Collects the other party's parcel, and finishes the vectors. A second call does nothing.
    pub async fn complete(&mut self, party: &mut Party, link: &mut impl Link) -> Result<(), Error> {
        let Some(Pending { incoming, nibbles }) = self.pending.take() else { return Ok(()) };
        let parcel = party.channel.collect(link, incoming).await?;
        let sboxes = self.vectors.iter_mut().zip(nibbles.iter());
        if party.role == Role::Notary {
            let differences: Vec<Monomials> = parcel.as_chunks().0.iter().flat_map(unpack_products).collect();
            for ((vector, &[low, high]), &[for_low, for_high]) in sboxes.zip(differences.as_chunks().0) {
                *vector = add(*vector, add(product([low & !1, for_high]), product([for_low, high & !1])));
            }
        } else {
            let mut sboxes = sboxes;
            widened(
                #[inline(always)]
                || {
                    for group in parcel.as_chunks::<STRINGS_LEN>().0 {
                        let strings: [[[u16; 15]; 2]; GROUP] = bytemuck::cast(unpack_strings(group));
                        for (strings, (vector, chosen)) in strings.iter().zip(&mut sboxes) {
                            let mut terms = [[0; 16]; 2];
                            for half in 0..2 {
                                let masks: [u8; 16] = bytemuck::cast(chosen[half].to_le_bytes().map(widen));
                                terms[half][1..].copy_from_slice(&strings[half]);
                                for (term, mask) in terms[half].iter_mut().zip(masks) {
                                    *term = *term << 1 & mask as i8 as u16;
                                }
                            }
                            *vector = add(*vector, combine(terms));
                        }
                    }
                },
            );
        }
        Ok(())
    }

    /// Appends this party's share of S(x) for each S-box, where each of `offsets` is x + r.
    pub fn substitute(&self, offsets: &[u8], results: &mut Vec<u8>) {
        let tables = &*TABLES;
        widened(
            #[inline(always)]
            || {
                for (&[low, high], &offset) in self.vectors.iter().zip(offsets) {
                    let mut byte = 0;
                    for (bit, row) in tables[usize::from(offset)].iter().enumerate() {
                        let both = low & row[0] ^ high & row[1];
                        byte |= ((both as u64 ^ (both >> 64) as u64).count_ones() as u8 & 1) << bit;
                    }
                    results.push(byte);
                }
            },
        );
    }
}

/// The hashes for the borrower's shares of r, and for its random choices.
fn transfers(party: &mut Party) -> [Transfer; 2] {
    ["mask bits", "mask products"].map(|purpose| party.transfer(purpose))
}

/// The part of a pad that hides a shift by this bit: one bit for each monomial without it, but the constant.
#[inline(always)]
fn shift_pad(pad: Gf128, bit: usize) -> Monomials {
    (pad.0 >> 16) as u16 & WITHOUT[bit] & !1
}

/// The notary's shares of both nibbles' monomials, from its share of r and both pads of the borrower's bits. Also gives
/// its eight shifts, packed. It works on both nibbles at once, each in one half of a word.
#[inline(always)]
fn shifted(r: u8, [zeros, ones]: [&[Gf128; 8]; 2]) -> ([Monomials; 2], u64) {
    let both = |low: u16, high: u16| u64::from(low) | u64::from(high) << 28;
    let mut own = both(monomials(r), monomials(r >> 4));
    let mut sent = 0;
    for bit in 0..4 {
        let pads = |pads: &[Gf128; 8]| both(shift_pad(pads[bit], bit), shift_pad(pads[4 + bit], bit));
        let mask = |bit: usize| both(WITHOUT[bit], WITHOUT[bit]);
        let mut runs = (own ^ pads(zeros) ^ pads(ones)) & mask(bit);
        for bit in bit..3 {
            runs = (runs | runs >> (1 << bit)) & mask(bit + 1);
        }
        sent |= (runs >> 1 & both(0x7f, 0x7f)) << (7 * bit);
        own ^= pads(zeros) << (1 << bit);
    }
    ([own as u16, (own >> 28) as u16], sent)
}

/// Does to a group's strings what [`pack`] would, four to a word.
#[inline(always)]
fn pack_strings(mut words: [u64; 60], packed: &mut Vec<u8>) {
    for word in &mut words {
        let pairs = *word & 0x0000_7fff_0000_7fff | (*word & 0x7fff_0000_7fff_0000) >> 1;
        *word = pairs & 0x3fff_ffff | pairs >> 32 << 30;
    }
    let mut bytes = [0; STRINGS_LEN + 1];
    for (i, &[low, high]) in words.as_chunks().0.iter().enumerate() {
        bytes[15 * i..][..16].copy_from_slice(&(u128::from(low) | u128::from(high) << 60).to_le_bytes());
    }
    packed.extend_from_slice(&bytes[..STRINGS_LEN]);
}

/// The inverse of [`pack_strings`].
#[inline(always)]
fn unpack_strings(packed: &[u8; STRINGS_LEN]) -> [u64; 60] {
    let mut words = [0; 60];
    for (words, bytes) in words.as_chunks_mut().0.iter_mut().zip(packed.as_chunks::<15>().0) {
        let [low, high] = [0, 7].map(|at| bytemuck::pod_read_unaligned::<u64>(&bytes[at..at + 8]));
        *words = [low, high >> 4];
    }
    for word in &mut words {
        let pairs = *word & 0x3fff_ffff | (*word >> 30 & 0x3fff_ffff) << 32;
        *word = pairs & 0x0000_7fff_0000_7fff | pairs << 1 & 0x7fff_0000_7fff_0000;
    }
    words
}

/// The bits that [`PRODUCTS`] names.
const PRODUCT_BITS: Monomials = 0xfee8;

/// Those bits, side by side.
#[inline(always)]
fn products_of(monomials: Monomials) -> u64 {
    u64::from(monomials >> 3 & 1 | monomials >> 4 & 0xe | monomials >> 9 << 4)
}

/// The inverse of [`products_of`], for eight nibbles.
#[inline(always)]
fn unpack_products(packed: &[u8; PRODUCTS.len()]) -> [Monomials; 8] {
    unpack(packed).map(|products| ((products & 1) << 3 | (products & 0xe) << 4 | products >> 4 << 9) as u16)
}

/// For each nibble and monomial, the pad of the transfer on the borrower's share of it. Constants have none.
#[inline(always)]
fn string_pads(on_bits: &[Gf128; 8], on_products: &[u16; CHOICES]) -> [[u16; 16]; 2] {
    let mut pads = [[0; 16]; 2];
    for (half, pads) in pads.iter_mut().enumerate() {
        for bit in 0..4 {
            pads[1 << bit] = on_bits[4 * half + bit].0 as u16 & !1;
        }
        for (i, monomial) in PRODUCTS.into_iter().enumerate() {
            pads[monomial] = on_products[PRODUCTS.len() * half + i] & !1;
        }
    }
    pads
}

/// The vector with a column for each monomial of the low nibble, plus a row for each of the high one.
#[inline(always)]
fn combine([columns, rows]: [[u16; 16]; 2]) -> Vector {
    let mut words: [u64; 4] = bytemuck::cast(columns);
    // Swaps the off-diagonal quarters of squares of side 2, 4, 8 and 16. A word has four rows.
    for (distance, mask) in [(15, 0x0000_aaaa_0000_aaaa), (30, 0x0000_0000_cccc_cccc)] {
        for word in &mut words {
            let difference = (*word >> distance ^ *word) & mask;
            *word ^= difference ^ difference << distance;
        }
    }
    for (upper, lower, side) in [(0, 1, 4), (2, 3, 4), (0, 2, 8), (1, 3, 8)] {
        let difference = (words[upper] >> side ^ words[lower]) & (u64::MAX / ((1 << side) + 1));
        words[upper] ^= difference << side;
        words[lower] ^= difference;
    }
    add(bytemuck::cast(words), bytemuck::cast(rows))
}

/// Every product of a bit of `low` and a bit of `high`.
#[inline(always)]
fn product([low, high]: [Monomials; 2]) -> Vector {
    // The first multiplication moves four bits to the starts of four rows, and the second fills those rows.
    let rows =
        |four: u16| ((u64::from(four & 15) * 0x0000_2000_4000_8001) & 0x0001_0001_0001_0001) * u64::from(low);
    bytemuck::cast([rows(high), rows(high >> 4), rows(high >> 8), rows(high >> 12)])
}

#[inline(always)]
fn add(a: Vector, b: Vector) -> Vector {
    [a[0] ^ b[0], a[1] ^ b[1]]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A false difference adds the notary's 15 shares of the other nibble's monomials to one row or column of its
    /// vector. Those are uniform, and the output's error is linear in them, so it is zero once in 2^rank.
    #[test]
    fn a_false_difference_leaves_the_output_alone_once_in_256() {
        for offset in 0..=u8::MAX {
            for (half, monomial) in (0..2).flat_map(|half| PRODUCTS.map(|monomial| (half, monomial))) {
                let added =
                    (1..16).map(|share| product(from_fn(|i| 1 << if i == half { monomial } else { share })));
                let table = Table { vectors: Secret::new(added.collect()), pending: None };
                let mut errors = Vec::new();
                table.substitute(&[offset; 15], &mut errors);
                let mut basis: Vec<u8> = Vec::new();
                for error in errors {
                    let reduced = basis.iter().fold(error, |error, known| error.min(error ^ known));
                    basis.extend((reduced != 0).then_some(reduced));
                }
                assert_eq!(basis.len(), 8);
            }
        }
    }

    /// Both parties would agree on a pad that hid two strings.
    #[test]
    fn no_bit_of_a_pad_serves_twice() {
        for (bit, without) in WITHOUT.into_iter().enumerate() {
            let mut used = [0; 2];
            for place in 0..128 {
                let pad = Gf128(1 << place);
                let uses = [shift_pad(pad, bit), string_pads(&[pad; 8], &[0; CHOICES])[0][1 << bit]];
                assert!(uses[0].count_ones() + uses[1].count_ones() <= 1);
                used = [used[0] | uses[0], used[1] | uses[1]];
            }
            assert_eq!(used, [without & !1, !1]);
        }
        let on_bits = from_fn(|i| Gf128(2 + 2 * i as u128));
        let mut pads = string_pads(&on_bits, &from_fn(|i| 18 + 2 * i as u16)).as_flattened().to_vec();
        pads.sort_unstable();
        assert!(pads[1..].iter().copied().eq((0..=60).step_by(2)));
    }
}
