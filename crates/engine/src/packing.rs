//! Values of a fixed number of bits, end to end and least significant first.

use blindnotary_crypto::widened;

/// Appends the low `WIDTH` bits of eight values, which fill `WIDTH` bytes.
#[inline(always)]
pub(super) fn pack<const WIDTH: usize>(values: [u64; 8], packed: &mut Vec<u8>) {
    let mut words = [0_u64; 8];
    for (i, value) in values.into_iter().enumerate() {
        let moved = u128::from(value & low_bits(WIDTH)) << (i * WIDTH % 64);
        words[i * WIDTH / 64] |= moved as u64;
        words[i * WIDTH / 64 + 1] |= (moved >> 64) as u64;
    }
    packed.extend_from_slice(&bytemuck::bytes_of(&words)[..WIDTH]);
}

/// The bytes of eight weights of the linear test: their low 32 bits, their next 8, and a byte for each of the last two.
pub(super) type Weights = [u8; WEIGHT_BITS];
pub(super) const WEIGHT_BITS: usize = 42;

/// Appends each eight of `weights` as [`Weights`], whose parts a few vector instructions can make.
pub(super) fn pack_weights(weights: &[u64], packed: &mut Vec<u8>) {
    widened(
        #[inline(always)]
        || {
            for weights in weights.as_chunks::<8>().0 {
                let (mut lows, mut middles, mut tops) = ([0_u32; 8], [0_u8; 8], [0_u8; 8]);
                for (i, &weight) in weights.iter().enumerate() {
                    (lows[i], middles[i], tops[i]) =
                        (weight as u32, (weight >> 32) as u8, (weight >> 40) as u8);
                }
                let mut bytes: Weights = [0; _];
                bytes[..32].copy_from_slice(bytemuck::bytes_of(&lows));
                bytes[32..40].copy_from_slice(&middles);
                (bytes[40], bytes[41]) = (plane(tops, 0), plane(tops, 1));
                packed.extend_from_slice(&bytes);
            }
        },
    );
}

/// The inverse of [`pack_weights`], for eight.
#[inline(always)]
pub(super) fn unpack_weights(packed: &Weights) -> [u64; 8] {
    let lows: [u32; 8] = bytemuck::pod_read_unaligned(&packed[..32]);
    std::array::from_fn(|i| {
        let top = packed[40] >> i & 1 | (packed[41] >> i & 1) << 1;
        u64::from(lows[i]) | u64::from(packed[32 + i]) << 32 | u64::from(top) << 40
    })
}

/// One bit of each of eight bytes.
#[inline(always)]
pub(super) fn plane(bytes: [u8; 8], bit: usize) -> u8 {
    ((u64::from_le_bytes(bytes) >> bit & 0x0101_0101_0101_0101).wrapping_mul(0x0102_0408_1020_4080) >> 56)
        as u8
}

/// The inverse of [`pack`].
#[inline(always)]
pub(super) fn unpack<const WIDTH: usize>(packed: &[u8; WIDTH]) -> [u64; 8] {
    let mut words = [0_u64; 8];
    bytemuck::bytes_of_mut(&mut words)[..WIDTH].copy_from_slice(packed);
    let mut values = [0; 8];
    for (i, value) in values.iter_mut().enumerate() {
        let both = u128::from(words[i * WIDTH / 64]) | u128::from(words[i * WIDTH / 64 + 1]) << 64;
        *value = (both >> (i * WIDTH % 64)) as u64 & low_bits(WIDTH);
    }
    values
}

pub(super) const fn low_bits(width: usize) -> u64 {
    (1 << width) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A bit that both parties lost would weaken the test, and fail no session.
    #[test]
    fn a_weight_keeps_each_of_its_low_bits_and_no_other() {
        for (place, bit) in (0..8).flat_map(|place| (0..64).map(move |bit| (place, bit))) {
            let mut weights = [0; 8];
            weights[place] = 1 << bit;
            let mut packed = Vec::new();
            pack_weights(&weights, &mut packed);
            assert_eq!(packed.iter().map(|byte| byte.count_ones()).sum::<u32>(), u32::from(bit < 42));
            assert_eq!(
                unpack_weights(&packed.try_into().unwrap()),
                weights.map(|weight| weight & low_bits(42))
            );
        }
    }
}
