//! Committed bits, as either party holds them.

use blindnotary_crypto::{Gf128, dot, gf8, lift};
use zeroize::Zeroizing;

use super::algebra::{Algebra, Octet};
use super::layout::SEGMENT_BLOCKS;

/// Committed bit `i` is the line `bits[i] + tags[i]·X`.
///
/// The prover holds the bits' values and its VOLE tags. The verifier holds the values masked by the VOLE's
/// random bits, and its VOLE keys. At X = 1/Δ the two lines meet.
pub struct Commitments<'a, V: Algebra> {
    pub bits: &'a [u8],
    /// One vector for each segment of the VOLE.
    pub tags: &'a [Zeroizing<Vec<Gf128>>],
    pub x: V::X,
}

impl<V: Algebra> Commitments<'_, V> {
    /// The tags of `N` bits from bit `N·index`. `N` divides 128, so they lie in one segment.
    fn tags<const N: usize>(&self, index: usize) -> &[Gf128; N] {
        let per_segment = 128 * SEGMENT_BLOCKS / N;
        &self.tags[index / per_segment].as_chunks().0[index % per_segment]
    }

    pub fn bit(&self, index: usize) -> V {
        V::line_from_bit(self.bits[index / 8] >> (index % 8) & 1 == 1, self.tags::<1>(index)[0], self.x)
    }

    /// The bits of byte `at`.
    pub fn octet(&self, at: usize) -> Octet<V> {
        std::array::from_fn(|place| self.bit(8 * at + place))
    }

    /// Byte `at`, as an element of the AES field.
    pub fn byte(&self, at: usize) -> V {
        V::line(gf8::embed(self.bits[at]), dot(self.tags::<8>(at), &gf8::BASIS), self.x)
    }

    /// The field elements that follow one another from byte `at`, a multiple of 16.
    pub fn elements(&self, at: usize) -> impl Iterator<Item = V> {
        let values = self.bits.as_chunks().0.iter().enumerate().skip(at / 16);
        values.map(|(index, &value)| V::line(Gf128::from_bytes(value), lift(self.tags(index)), self.x))
    }
}
