//! The products of a nibble's bits, of which both kinds of S-box make shares.

/// Shares of a nibble's monomials. Bit s is the product of the nibble's bits that s names.
pub(super) type Monomials = u16;

/// The monomials without each bit.
pub(super) const WITHOUT: [Monomials; 4] = [0x5555, 0x3333, 0x0f0f, 0x00ff];

/// Sixteen copies of one bit.
#[inline(always)]
pub(super) fn all(bits: u16, bit: usize) -> u16 {
    // A plain `&` lets the optimiser recover the condition and compile a jump.
    std::hint::select_unpredictable(bits >> bit & 1 == 1, u16::MAX, 0)
}

/// The monomials of the low four bits.
#[inline(always)]
pub(super) fn monomials(nibble: u8) -> Monomials {
    (0..4).fold(1, |so_far, bit| so_far | (so_far & all(nibble.into(), bit)) << (1 << bit))
}

/// The seven monomials without this bit, but for the constant, side by side.
#[inline(always)]
pub(super) fn squeeze(monomials: Monomials, bit: usize) -> u64 {
    let closed =
        (bit..3).fold(monomials & WITHOUT[bit], |runs, bit| (runs | runs >> (1 << bit)) & WITHOUT[bit + 1]);
    u64::from(closed >> 1)
}

/// The inverse of [`squeeze`].
#[inline(always)]
pub(super) fn spread(squeezed: u64, bit: usize) -> Monomials {
    (bit..3).rev().fold((squeezed as u16) << 1, |runs, bit| (runs | runs << (1 << bit)) & WITHOUT[bit])
}
