//! AES's linear steps on any representation of a byte.

use blindnotary_crypto::gf8;

/// What the linear steps need of a byte.
pub(super) trait Linear: Copy {
    fn xor(self, other: Self) -> Self;
    /// Multiplies by x in the AES field.
    fn double(self) -> Self;
}

/// A value or a share.
impl Linear for u8 {
    #[inline(always)]
    fn xor(self, other: Self) -> Self {
        self ^ other
    }

    #[inline(always)]
    fn double(self) -> Self {
        gf8::mul(self, 2)
    }
}

/// A column from its rows. Unlike `array::from_fn`, this is always unrolled.
#[inline(always)]
pub(super) fn rows<B>(row: impl Fn(usize) -> B) -> [B; 4] {
    [row(0), row(1), row(2), row(3)]
}

#[inline(always)]
pub(super) fn mix_column<B: Linear>(column: [B; 4]) -> [B; 4] {
    let total = column[0].xor(column[1]).xor(column[2]).xor(column[3]);
    rows(
        #[inline(always)]
        |row| column[row].xor(total).xor(column[row].xor(column[(row + 1) % 4]).double()),
    )
}

/// [`mix_column`] of a word's bytes, all at once.
#[inline(always)]
pub(super) fn mix_word(column: u32) -> u32 {
    let pairs = column ^ column.rotate_right(8);
    let doubled = (pairs & 0x7f7f_7f7f) << 1 ^ (pairs >> 7 & 0x0101_0101).wrapping_mul(0x1b);
    column ^ pairs ^ pairs.rotate_right(16) ^ doubled
}

/// The inverse of [`mix_column`], which is also its cube.
#[inline(always)]
pub(super) fn unmix_column<B: Linear>(column: [B; 4]) -> [B; 4] {
    let opposite = [column[0].xor(column[2]).double().double(), column[1].xor(column[3]).double().double()];
    mix_column(rows(
        #[inline(always)]
        |row| column[row].xor(opposite[row % 2]),
    ))
}

/// The constant of the inverse of the S-box's affine map.
pub(super) const UNAFFINE_CONSTANT: u8 = 5;

/// The linear part of the inverse of the S-box's affine map.
#[inline(always)]
pub(super) fn unaffine(byte: u8) -> u8 {
    byte.rotate_left(1) ^ byte.rotate_left(3) ^ byte.rotate_left(6)
}
