//! The transfers of the linear test, in which the notary offers each wire's weight against the borrower's share.
//!
//! The notary sends a weight plus both pads. Each party then adds up the hashes of its own tags, and what was sent for
//! the wires where its own share is 1. The two totals differ by the weights of the wires whose value is 1.

use std::hint::black_box;

use blindnotary_crypto::{Gf128, Lanes, Vectorized, prefetch_lines, vectorized};
use bytemuck::{cast, pod_read_unaligned};

use crate::packing::low_bits;
use crate::transfer::Transfer;

/// Bits compared. At most two values of Δ give each result, so a cheater passes with chance 2⁻⁴¹.
pub(super) const WIDTH: usize = 42;

/// The weights of a byte's wires. Take them as four pairs. Then the parts are the low 32 bits of pairs 0 and 1 in turn,
/// those of pairs 2 and 3, and for each side of the pairs, its four weights' other 10 bits.
pub(super) type Packed = [u8; WIDTH];

/// The truncated weights of a byte's wires, in pairs.
pub(super) type Pairs = [Gf128; 4];

const LOW: u64 = u32::MAX as u64;
const UPPER: usize = WIDTH - 32;
const UPPERS: usize = 4 * UPPER / 8;

#[inline(always)]
fn in_halves<L: Lanes>(bits: u64) -> L {
    L::splat(cast([bits; 2]))
}

/// Adds the low bits of a byte's weights, in each lane, to as many bytes' [`Packed`] weights as there are.
#[inline(always)]
fn add_lanes<L: Lanes>(pairs: [L; 4], packed: &mut [Packed]) {
    let mut parts = [[Gf128::ZERO; 4]; 3];
    let mut uppers = in_halves::<L>(0);
    for (i, pair) in pairs.into_iter().enumerate() {
        uppers = uppers ^ pair.shift_right(32 - UPPER * i) & in_halves(low_bits(UPPER) << (UPPER * i));
    }
    (pairs[0] & in_halves(LOW) ^ pairs[1].shift_left(32)).store(&mut parts[0]);
    (pairs[2] & in_halves(LOW) ^ pairs[3].shift_left(32)).store(&mut parts[1]);
    uppers.store(&mut parts[2]);
    for (lane, packed) in packed.iter_mut().enumerate().take(L::WIDTH) {
        let lows: [u8; 32] = cast([parts[0][lane], parts[1][lane]]);
        for at in 0..32 {
            packed[at] ^= lows[at];
        }
        let [first, second]: [u64; 2] = cast(parts[2][lane]);
        let head = pod_read_unaligned::<u64>(&packed[32..40]) ^ first ^ second << (8 * UPPERS);
        let tail = pod_read_unaligned::<u16>(&packed[40..]) ^ (second >> (64 - 8 * UPPERS)) as u16;
        packed[32..40].copy_from_slice(&head.to_le_bytes());
        packed[40..].copy_from_slice(&tail.to_le_bytes());
    }
}

/// Block `at` of each lane's byte. Lanes past the last byte repeat it.
#[inline(always)]
fn across<L: Lanes, const N: usize>(bytes: &[[Gf128; N]], at: usize) -> L {
    let last = bytes.len() - 1;
    L::gather([&bytes[0][at], &bytes[last.min(1)][at], &bytes[last.min(2)][at], &bytes[last.min(3)][at]])
}

/// Adds the low bits of each byte's weights to its [`Packed`] ones.
#[inline(always)]
pub(super) fn add_packed<L: Lanes>(weights: &[Pairs], packed: &mut [Packed]) {
    for (weights, packed) in weights.chunks(L::WIDTH).zip(packed.chunks_mut(L::WIDTH)) {
        add_lanes::<L>(
            [across(weights, 0), across(weights, 1), across(weights, 2), across(weights, 3)],
            packed,
        );
    }
}

/// The sum of the packed weights whose bit in `shares` is set, in constant time.
pub(super) fn chosen(packed: &[Packed], shares: &[u8]) -> u64 {
    assert_eq!(packed.len(), shares.len(), "each weight has its share");
    vectorized(Chosen(packed, shares))
}

struct Chosen<'a>(&'a [Packed], &'a [u8]);

impl Vectorized for Chosen<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<L: Lanes>(self) -> u64 {
        // The wire of each 32 bits, and the first bits of the four upper parts on one side.
        const WIRES: [u32; 8] = [1, 4, 2, 8, 16, 64, 32, 128];
        const STARTS: u64 = 1 | 1 << UPPER | 1 << (2 * UPPER) | 1 << (3 * UPPER);
        const APART: u64 = 1 | 1 << (UPPER - 2) | 1 << (2 * UPPER - 4) | 1 << (3 * UPPER - 6);
        let (mut lows, mut uppers) = ([0_u32; 8], [0; 2]);
        for (packed, &share) in self.0.iter().zip(self.1) {
            let low: [u32; 8] = pod_read_unaligned(&packed[..32]);
            // An optimiser that can see a mask's one bit may compile a jump.
            let shares = black_box([u32::from(share); 8]);
            for i in 0..8 {
                lows[i] ^= low[i] & ((shares[i] & WIRES[i]).wrapping_neg() as i32 >> 31) as u32;
            }
            for (side, end) in [40, WIDTH].into_iter().enumerate() {
                let upper = pod_read_unaligned::<u64>(&packed[end - 8..end]) >> (side * (64 - 8 * UPPERS));
                let starts = (u64::from(share >> side & 0x55) * APART) & STARTS;
                uppers[side] ^= upper & ((starts << UPPER) - starts);
            }
        }
        let upper = (0..4).fold(0, |sum, i| sum ^ (uppers[0] ^ uppers[1]) >> (UPPER * i));
        u64::from(lows.into_iter().fold(0, |sum, low| sum ^ low)) | (upper & low_bits(UPPER)) << 32
    }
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

    /// Appends the next wires' weights plus both their pads. With `None`, the weights are zero.
    pub fn seal(&mut self, tags: &[Gf128], weights: Option<&[u64]>, packed: &mut Vec<Packed>) {
        assert!(weights.is_none_or(|weights| weights.len() == tags.len()), "each wire has a weight");
        self.transfer.offer_runs(tags, *self.offset, |first, [own, other]| {
            let start = packed.len();
            packed.resize(start + own.len() / 8, [0; WIDTH]);
            prefetch_lines(packed.as_ptr_range().end, WIDTH * own.len() / 8 / 64 + 1);
            let weights = weights.map_or(&[][..], |weights| &weights[first..][..own.len()]);
            self.sum ^= vectorized(Seal { pads: [own, other], weights, packed: &mut packed[start..] });
        });
    }
}

/// Adds weights and their pads to `packed`, and gives the sum of the first pads.
struct Seal<'a> {
    pads: [&'a [Gf128]; 2],
    weights: &'a [u64],
    packed: &'a mut [Packed],
}

impl Vectorized for Seal<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<L: Lanes>(self) -> u64 {
        let [own, other] = [self.pads[0].as_chunks::<8>().0, self.pads[1].as_chunks::<8>().0];
        let mut sealed = [[Gf128::ZERO; 4]; 4];
        for (first, packed) in (0..).step_by(4).zip(self.packed.chunks_mut(4)) {
            for (byte, sealed) in (first..).zip(&mut sealed[..packed.len()]) {
                let weights: Pairs = match self.weights.as_chunks::<8>().0.get(byte) {
                    Some(&weights) => cast(weights),
                    None => [Gf128::ZERO; 4],
                };
                for at in (0..4).step_by(L::WIDTH) {
                    let pads = L::lows_of(&own[byte][2 * at..]) ^ L::lows_of(&other[byte][2 * at..]);
                    (pads ^ L::load(&weights[at..])).store(&mut sealed[at..]);
                }
            }
            add_packed::<L>(&sealed, packed);
        }
        Total(self.pads[0]).run::<L>()
    }
}

/// The truncated sum of the pads of whole bytes.
struct Total<'a>(&'a [Gf128]);

impl Vectorized for Total<'_> {
    type Output = u64;

    #[inline(always)]
    fn run<L: Lanes>(self) -> u64 {
        let mut sum = L::splat(Gf128::ZERO);
        for pads in self.0.as_chunks::<8>().0 {
            for at in (0..8).step_by(L::WIDTH) {
                sum = sum ^ L::load(&pads[at..]);
            }
        }
        sum.total().0 as u64
    }
}

/// The borrower's side: the sum of the hashes of the next wires' tags.
pub(super) fn hashed(transfer: &mut Transfer, tags: &[Gf128]) -> u64 {
    let mut sum = 0;
    transfer.choose_runs(tags, |_, pads| sum ^= vectorized(Total(pads)));
    sum
}

#[cfg(test)]
mod tests {
    use blindnotary_crypto::portably;

    use super::*;

    /// A bit that both parties lost would weaken the test, and fail no session.
    #[test]
    fn a_weight_or_a_pad_keeps_each_of_its_low_bits_and_no_other() {
        const WIRES: usize = 40;
        for (place, bit) in (0..WIRES).flat_map(|place| (0..64).map(move |bit| (place, bit))) {
            let (mut weights, mut pads, none) = ([0; WIRES], [Gf128::ZERO; WIRES], [Gf128::ZERO; WIRES]);
            (weights[place], pads[place]) = (1 << bit, Gf128(1 << bit));
            let [mut packed, mut of_own, mut of_other] = [[[0; WIDTH]; WIRES / 8]; 3];
            let sums = [
                vectorized(Seal { pads: [&none; 2], weights: &weights, packed: &mut packed }),
                vectorized(Seal { pads: [&pads, &none], weights: &[], packed: &mut of_own }),
                portably(Seal { pads: [&none, &pads], weights: &[], packed: &mut of_other }),
            ];
            assert!(sums == [0, 1 << bit, 0] && of_own == packed && of_other == packed);
            let ones: u32 = packed.as_flattened().iter().map(|byte| byte.count_ones()).sum();
            assert_eq!(ones, u32::from(bit < 42));
            for (wire, weight) in weights.into_iter().enumerate() {
                let shares = (1_u64 << wire).to_le_bytes();
                assert_eq!(chosen(&packed, &shares[..WIRES / 8]), weight & low_bits(42));
            }
            assert_eq!(chosen(&packed, &[u8::MAX; WIRES / 8]), 1 << bit & low_bits(42));
        }
    }
}
