//! The prover's table for one term of a layer.

use blindnotary_crypto::Gf128;
use zeroize::Zeroizing;

use crate::relation::algebra::sum;

/// The rows whose bits share a byte. Until that many are folded into one, columns stay bits, to save memory.
pub const PACKED: usize = 8;

/// A table of bits, by column.
pub struct Bits {
    bytes: Zeroizing<Vec<u8>>,
    pub columns: usize,
    /// Bytes in a column.
    pub stride: usize,
}

impl Bits {
    pub fn zeroed(columns: usize, rows: usize) -> Self {
        let stride = rows.div_ceil(PACKED);
        Self { bytes: Zeroizing::new(vec![0; columns * stride]), columns, stride }
    }

    /// Each bit is set at most once.
    pub fn set(&mut self, column: usize, row: usize, bit: bool) {
        self.bytes[column * self.stride + row / PACKED] |= u8::from(bit) << (row % PACKED);
    }

    /// A column's `len` bits from row `first`, which lie in one byte.
    #[inline(always)]
    pub fn stretch(&self, column: usize, first: usize, len: usize) -> u8 {
        let byte = self.bytes[column * self.stride..][..self.stride].get(first / PACKED).unwrap_or(&0);
        byte >> (first % PACKED) & u8::MAX >> (PACKED - len)
    }

    /// The sum of the bits of `row`'s share of a column, with `shares` as their weights.
    #[inline(always)]
    pub fn fold(&self, column: usize, row: usize, shares: &[Gf128]) -> Gf128 {
        weigh(self.stretch(column, row * shares.len(), shares.len()), shares)
    }
}

/// The sum of the `weights` of the lowest `bits` that are set.
#[inline(always)]
pub fn weigh(bits: u8, weights: &[Gf128]) -> Gf128 {
    sum(weights.iter().enumerate().map(|(place, weight)| weight.mask(bits >> place & 1 == 1)))
}

/// A table with its lowest variables bound. Rows past the end are zero, as are their weights.
pub enum Columns {
    /// The challenges so far, and their equality table.
    Packed(Bits, Vec<Gf128>, Vec<Gf128>),
    /// One column with no variable bound. An entry is the sum of the weights of its byte's bits.
    Bytes(Zeroizing<Vec<u8>>, Box<[Gf128; 8]>),
    Dense(Vec<Zeroizing<Vec<Gf128>>>),
}

impl Columns {
    pub fn of_bits(bits: Bits) -> Self {
        Self::Packed(bits, Vec::new(), vec![Gf128::ONE])
    }

    pub fn count(&self) -> usize {
        match self {
            Self::Packed(bits, ..) => bits.columns,
            Self::Bytes(..) => 1,
            Self::Dense(columns) => columns.len(),
        }
    }

    /// Whether a column is still bits, none of which is set in the pair of rows from `first_row`.
    #[inline(always)]
    pub fn is_zero(&self, column: usize, first_row: usize) -> bool {
        let Self::Packed(bits, _, shares) = self else { return false };
        bits.stretch(column, first_row * shares.len(), 2 * shares.len()) == 0
    }

    #[inline(always)]
    pub fn get(&self, column: usize, row: usize) -> Gf128 {
        match self {
            Self::Packed(bits, _, shares) => bits.fold(column, row, shares),
            Self::Bytes(bytes, weights) => {
                bytes.get(row).map_or(Gf128::ZERO, |&byte| weigh(byte, &weights[..]))
            }
            Self::Dense(columns) => entry(&columns[column], row),
        }
    }
}

#[inline(always)]
pub fn entry(column: &[Gf128], row: usize) -> Gf128 {
    column.get(row).copied().unwrap_or(Gf128::ZERO)
}
