//! Values of a fixed number of bits, end to end and least significant first.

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

/// Eight copies of each bit.
#[inline(always)]
pub(super) fn widen(bits: u8) -> u64 {
    const ONES: u64 = u64::MAX / 255;
    let apart = (u64::from(bits) * ONES) & 0x8040_2010_0804_0201;
    ((apart + 0x7f * ONES) >> 7 & ONES) * 255
}

/// The sum of eight bytes.
#[inline(always)]
pub(super) fn total(bytes: u64) -> u8 {
    [32, 16, 8].into_iter().fold(bytes, |sum, shift| sum ^ sum >> shift) as u8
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
