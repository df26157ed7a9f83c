//! The transfers of the linear test, in which the notary offers each wire's weight against the borrower's share.
//!
//! The notary sends a weight plus both pads. Each party then adds up the hashes of its own tags, and what was sent for
//! the wires where its own share is 1. The two totals differ by the weights of the wires whose value is 1.

use blindnotary_crypto::{Gf128, widened};

use crate::packing::{plane, total, widen};
use crate::transfer::Transfer;

/// Bits compared. At most two values of Δ give each result, so a cheater passes with chance 2⁻⁴¹.
pub(super) const WIDTH: usize = 42;

/// The weights of a byte's wires: their low 32 bits, their next 8, and a byte for each of the last two.
pub(super) type Packed = [u8; WIDTH];

/// The weights that are packed side by side, so that the compiler can vectorise that.
pub(super) const TOGETHER: usize = 32;

/// Adds the low bits of `weights` to as many bytes' [`Packed`] weights as there are.
#[inline(always)]
pub(super) fn add_packed(weights: &[u64; TOGETHER], packed: &mut [Packed]) {
    let (mut lows, mut middles, mut tops) = ([0_u32; TOGETHER], [0_u8; TOGETHER], [0_u8; TOGETHER]);
    for (i, &weight) in weights.iter().enumerate() {
        (lows[i], middles[i], tops[i]) = (weight as u32, (weight >> 32) as u8, (weight >> 40) as u8);
    }
    let lows: [[u8; 32]; TOGETHER / 8] = bytemuck::cast(lows);
    let [middles, tops]: [[[u8; 8]; TOGETHER / 8]; 2] = bytemuck::cast([middles, tops]);
    for (i, packed) in packed.iter_mut().enumerate().take(TOGETHER / 8) {
        for at in 0..32 {
            packed[at] ^= lows[i][at];
        }
        for at in 0..8 {
            packed[32 + at] ^= middles[i][at];
        }
        packed[40] ^= plane(tops[i], 0);
        packed[41] ^= plane(tops[i], 1);
    }
}

/// The sum of the packed weights whose bit in `shares` is set, in constant time.
pub(super) fn chosen(packed: &[Packed], shares: &[u8]) -> u64 {
    assert_eq!(packed.len(), shares.len(), "each weight has its share");
    widened(
        #[inline(always)]
        || {
            let (mut lows, mut middles, mut tops) = ([0_u32; 8], 0, [0_u8; 2]);
            for (packed, &share) in packed.iter().zip(shares) {
                let masks = widen(share);
                let low: [u32; 8] = bytemuck::pod_read_unaligned(&packed[..32]);
                for bit in 0..8 {
                    lows[bit] ^= low[bit] & masks.to_le_bytes()[bit] as i8 as u32;
                }
                middles ^= bytemuck::pod_read_unaligned::<u64>(&packed[32..40]) & masks;
                tops = [tops[0] ^ packed[40] & share, tops[1] ^ packed[41] & share];
            }
            let low = lows.into_iter().fold(0, |sum, low| sum ^ low);
            let [first, second] = tops.map(|bits| u64::from(bits.count_ones() & 1));
            u64::from(low) | u64::from(total(middles)) << 32 | first << 40 | second << 41
        },
    )
}

/// The notary's side of some transfers.
pub(super) struct Sealer {
    transfer: Transfer,
    /// What a wire's two tags differ by.
    offset: zeroize::Zeroizing<Gf128>,
    /// Of the hashes of the notary's own tags.
    pub sum: u64,
}

impl Sealer {
    pub fn new(transfer: Transfer, offset: Gf128) -> Self {
        Self { transfer, offset: offset.into(), sum: 0 }
    }

    /// Appends the next wires' weights plus both their pads. The weights that are missing are zero.
    pub fn seal(&mut self, tags: &[Gf128], weights: &[u64], packed: &mut Vec<Packed>) {
        self.transfer.offer_runs(tags, *self.offset, |first, [own, other]| {
            let start = packed.len();
            packed.resize(start + own.len() / 8, [0; WIDTH]);
            let (packed, weights) = (&mut packed[start..], weights.get(first..).unwrap_or_default());
            let [own, other] = [own, other].map(bytemuck::cast_slice::<_, [u64; 2]>);
            self.sum ^= widened(
                #[inline(always)]
                || {
                    for (at, packed) in (0..).step_by(TOGETHER).zip(packed.chunks_mut(TOGETHER / 8)) {
                        let mut sealed = [0; TOGETHER];
                        let weights = weights.get(at..).unwrap_or_default();
                        let pads = own[at..].iter().zip(&other[at..]);
                        if let (Some(own), Some(other)) =
                            (own[at..].first_chunk::<TOGETHER>(), other[at..].first_chunk::<TOGETHER>())
                        {
                            for i in 0..TOGETHER {
                                sealed[i] = own[i][0] ^ other[i][0];
                            }
                        } else {
                            sealed
                                .iter_mut()
                                .zip(pads)
                                .for_each(|(sum, (own, other))| *sum = own[0] ^ other[0]);
                        }
                        match weights.first_chunk::<TOGETHER>() {
                            Some(weights) => {
                                for i in 0..TOGETHER {
                                    sealed[i] ^= weights[i];
                                }
                            }
                            None => sealed.iter_mut().zip(weights).for_each(|(sum, weight)| *sum ^= weight),
                        }
                        add_packed(&sealed, packed);
                    }
                    sum_of_pads(own)
                },
            );
        });
    }
}

/// The truncated sum of pads, which are given as their halves.
#[inline(always)]
fn sum_of_pads(pads: &[[u64; 2]]) -> u64 {
    let mut sums = [0; 16];
    for byte in pads.as_flattened().as_chunks::<16>().0 {
        for half in 0..16 {
            sums[half] ^= byte[half];
        }
    }
    sums.into_iter().step_by(2).fold(0, |sum, low| sum ^ low)
}

/// The borrower's side: the sum of the hashes of the next wires' tags.
pub(super) fn hashed(transfer: &mut Transfer, tags: &[Gf128]) -> u64 {
    let mut sum = 0;
    transfer.choose_runs(tags, |_, pads| {
        sum ^= widened(
            #[inline(always)]
            || sum_of_pads(bytemuck::cast_slice(pads)),
        )
    });
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A bit that both parties lost would weaken the test, and fail no session.
    #[test]
    fn a_weight_keeps_each_of_its_low_bits_and_no_other() {
        for (place, bit) in (0..TOGETHER).flat_map(|place| (0..64).map(move |bit| (place, bit))) {
            let mut weights = [0; TOGETHER];
            weights[place] = 1 << bit;
            let mut packed = [[0; WIDTH]; TOGETHER / 8];
            add_packed(&weights, &mut packed);
            let ones: u32 = packed.as_flattened().iter().map(|byte| byte.count_ones()).sum();
            assert_eq!(ones, u32::from(bit < 42));
            for wire in 0..TOGETHER {
                let expected = if bit < 42 { weights[wire] } else { 0 };
                assert_eq!(chosen(&packed, &(1_u32 << wire).to_le_bytes()), expected);
            }
        }
    }
}
