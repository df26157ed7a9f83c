//! The VOLE as 128 long rows, and its consistency check.
//!
//! Corrections could give each tree different bits. So both parties apply one F2-linear universal hash to
//! every row; it is linear, so the hashes form a short VOLE of their own, which the holder opens.

use blindnotary_crypto::{Gf128, Lanes, Prg, RUN, Secret, Vectorized, dot, transpose_rows, vectorized};

use super::{Expansion, MASK_BLOCKS};

/// Blocks of each row in a tile: what the widest AES kernel handles at once, and 64 KiB for all rows.
const TILE: usize = RUN;

type RowHash = [Gf128; MASK_BLOCKS];

/// Two inner products with random coefficients, each covered by a mask block. One would let a cheater through
/// with probability 2^-128 for each pair of trees and each hashed challenge that it tries.
struct Hash([Vec<Gf128>; MASK_BLOCKS]);

impl Hash {
    fn new(challenge: &[u8; 32], width: usize) -> Self {
        Self(std::array::from_fn(|i| {
            let mut coefficients = Prg::new(Gf128::from_bytes(challenge.as_chunks().0[i])).blocks(width);
            coefficients[width - MASK_BLOCKS..].fill(Gf128::ZERO);
            coefficients[width - MASK_BLOCKS + i] = Gf128::ONE;
            coefficients
        }))
    }

    fn absorb(&self, hash: &mut RowHash, start: usize, blocks: &[Gf128]) {
        for (hash, coefficients) in hash.iter_mut().zip(&self.0) {
            *hash ^= dot(blocks, &coefficients[start..start + blocks.len()]);
        }
    }
}

/// [`Hash::absorb`] for every row of some whole tiles, with one reduction for each hash.
struct AbsorbTiles<'a> {
    hash: &'a Hash,
    tiles: &'a [[[Gf128; TILE]; 128]],
    hashes: &'a mut [RowHash; 128],
}

impl Vectorized for AbsorbTiles<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let [first, second] = self.hash.0.each_ref().map(|coefficients| coefficients.as_chunks::<TILE>().0);
        for (j, hash) in self.hashes.iter_mut().enumerate() {
            let mut sums = [L::NOTHING; MASK_BLOCKS];
            for (tile, (first, second)) in self.tiles.iter().zip(first.iter().zip(second)) {
                sums = [sums[0] ^ L::dot(&tile[j], first), sums[1] ^ L::dot(&tile[j], second)];
            }
            for (hash, sum) in hash.iter_mut().zip(sums) {
                *hash ^= L::reduce(sum).total();
            }
        }
    }
}

/// The holder's answer to a consistency challenge.
pub struct Response {
    /// The hash of its bits.
    pub bits: [u8; 32],
    /// What [`Rows::digest`] must give.
    pub digest: [u8; 32],
}

impl Expansion {
    /// Answers a `challenge` chosen after the corrections. Answering a second one reveals sums of bits.
    pub fn respond(&self, challenge: &[u8; 32]) -> Response {
        let hash = Hash::new(challenge, self.bits.len());
        let mut bits = RowHash::default();
        hash.absorb(&mut bits, 0, &self.bits);
        Response {
            bits: bytemuck::cast(bits),
            digest: self.rows.digest_from(&hash, [RowHash::default(); 128]),
        }
    }
}

/// MACs or keys before transposition: row j holds bit j of each. Stored as tiles, and wiped on drop.
pub struct Rows(Secret<Gf128>);

impl Rows {
    pub(super) fn new(tiles: Vec<Gf128>) -> Self {
        Self(Secret::new(tiles))
    }

    /// For rows of keys: equals [`Response::digest`] if the corrections were consistent and `bits` is
    /// [`Response::bits`], or if the holder guessed the parts of `delta` in which it cheated.
    pub fn digest(&self, challenge: &[u8; 32], delta: Gf128, bits: &[u8; 32]) -> [u8; 32] {
        let bits: RowHash = bytemuck::cast(*bits);
        let offsets = std::array::from_fn(|j| bits.map(|half| half.mask(delta.bit(j))));
        self.digest_from(&Hash::new(challenge, self.0.len() / 128), offsets)
    }

    fn digest_from(&self, hash: &Hash, mut hashes: [RowHash; 128]) -> [u8; 32] {
        let whole = self.0.as_chunks::<TILE>().0.as_chunks::<128>().0;
        vectorized(AbsorbTiles { hash, tiles: whole, hashes: &mut hashes });
        let rest = &self.0[whole.len() * 128 * TILE..];
        for (row_hash, row) in hashes.iter_mut().zip(rest.chunks_exact((rest.len() / 128).max(1))) {
            hash.absorb(row_hash, whole.len() * TILE, row);
        }
        blake3::derive_key("blindnotary 1 vole rows", bytemuck::cast_slice(&hashes))
    }

    /// Transposes in place, into one MAC or key for each position, without the mask's.
    pub fn into_columns(mut self) -> Vec<Gf128> {
        let mut scratch = Secret::new(Vec::new());
        for tile in self.0.chunks_mut(128 * TILE) {
            scratch.clear();
            scratch.extend_from_slice(tile);
            transpose_rows(&scratch, tile);
        }
        let mut columns = std::mem::take(&mut *self.0);
        columns.truncate(columns.len() - 128 * MASK_BLOCKS);
        columns
    }
}
