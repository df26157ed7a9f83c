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

/// Does what [`pack`] does to each eight of many values, which must be from 33 to 56 bits wide.
#[inline]
pub(super) fn pack_all<const WIDTH: usize>(values: &[u64], packed: &mut Vec<u8>) {
    const { assert!(WIDTH > 32 && WIDTH <= 56) };
    let start = packed.len();
    packed.resize(start + values.len() / 8 * WIDTH, 0);
    for (bytes, values) in
        packed[start..].as_chunks_mut::<WIDTH>().0.iter_mut().zip(values.as_chunks::<8>().0)
    {
        // Each word is written over the unused end of the one before, and starts with that one's last bits.
        let mut carried = 0;
        for (i, value) in values.iter().enumerate() {
            let (at, shift) = (i * WIDTH / 8, i * WIDTH % 8);
            let word = carried | (value & low_bits(WIDTH)) << shift;
            let len = (WIDTH - at).min(8);
            bytes[at..at + len].copy_from_slice(&word.to_le_bytes()[..len]);
            carried = word >> ((shift + WIDTH) / 8 * 8);
        }
    }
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
