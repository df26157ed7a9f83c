//! The seed trees of both parties, and the two ways to puncture them.

use std::collections::BTreeMap;

use blindnotary_crypto::{Gf128, Keystreams, Prg, Run, Secret};
use subtle::ConstantTimeEq;
use zeroize::{Zeroize, Zeroizing};

use super::expand::{Expansion, Seeds, Streams};
use super::tree::{self, Secrets};
use super::{MASK_BLOCKS, Rows};

/// How the low bits of `delta` are divided among trees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    bits: usize,
    trees: usize,
    pub(super) spaced: bool,
}

/// One tree's part of a [`Shape`]: it decides `depth` bits of `delta`, from `offset` up.
#[derive(Clone, Copy)]
struct Plot {
    offset: usize,
    depth: usize,
    salt: Gf128,
}

impl Plot {
    fn puncture(self, delta: Gf128) -> usize {
        (delta.0 >> self.offset) as usize & ((1 << self.depth) - 1)
    }

    fn streams(self, seeds: &[Gf128]) -> Streams {
        Streams {
            keystreams: Keystreams::new(seeds),
            salt: (self.salt.0 >> 64) as u64,
            ahead: BTreeMap::new(),
        }
    }
}

impl Shape {
    /// `bits` bits spread evenly over `trees` trees, the deeper ones first. Fewer trees send fewer bytes, and
    /// each level of depth doubles a tree's work.
    ///
    /// Panics unless `bits` is at most 128 and every depth is from 1 to 16.
    pub const fn new(bits: usize, trees: usize) -> Self {
        assert!(0 < trees && trees <= bits && bits <= 128 && bits <= 16 * trees);
        Self { bits, trees, spaced: false }
    }

    /// The same trees, with keystreams that use only the first 32 of every 256 counters. Processors with AES
    /// instructions compute those faster. Stored proofs use every counter.
    pub const fn spaced(self) -> Self {
        Self { spaced: true, ..self }
    }

    /// The bits of `delta` in use. The others count as zero.
    pub const fn bits(self) -> usize {
        self.bits
    }

    /// The number of trees.
    pub const fn trees(self) -> usize {
        self.trees
    }

    /// The bytes of [`Expansion::corrections`] for `blocks` blocks.
    pub const fn corrections_len(self, blocks: usize) -> usize {
        16 * (self.trees - 1) * (blocks + MASK_BLOCKS)
    }

    /// The bytes of [`Forest::sums`].
    pub const fn sums_len(self) -> usize {
        size_of::<Run>() * (self.bits + self.trees)
    }

    /// The bytes of [`Forest::open`].
    pub const fn opening_len(self) -> usize {
        16 * self.bits + 32 * self.trees
    }

    fn plots(self, salt: &[u8; 32]) -> impl Iterator<Item = Plot> {
        let mut salts =
            blake3::Hasher::new_derive_key("blindnotary 1 vole salts").update(salt).finalize_xof();
        let depth = self.bits / self.trees;
        let deeper = self.bits % self.trees;
        (0..self.trees).map(move |t| {
            let mut salt = [0; 16];
            salts.fill(&mut salt);
            let offset = t * depth + t.min(deeper);
            let depth = depth + usize::from(t < deeper);
            Plot { offset, depth, salt: Gf128::from_bytes(salt) }
        })
    }
}

fn leaf_hasher(salt: &[u8; 32]) -> blake3::Hasher {
    let mut hasher = blake3::Hasher::new_derive_key("blindnotary 1 vole leaves");
    hasher.update(salt);
    hasher
}

fn sum(commitments: &[[Gf128; 2]]) -> [Gf128; 2] {
    commitments.iter().fold([Gf128::ZERO; 2], |sum, next| [sum[0] ^ next[0], sum[1] ^ next[1]])
}

/// Shows, without knowing where a forest was punctured, that its other leaves are the committed ones.
pub struct LeafCheck {
    /// For each tree, the sum of its leaves' commitments.
    pub sums: Vec<[Gf128; 2]>,
    /// [`Forest::commitment`].
    pub commitment: [u8; 32],
}

struct Tree {
    plot: Plot,
    nodes: Secrets,
    commitments: Vec<[Gf128; 2]>,
}

/// Whole seed trees: the secret of the party that gets bits and MACs.
pub struct Forest {
    trees: Vec<Tree>,
    seeds: Seeds,
    commitment: [u8; 32],
}

impl Forest {
    /// Grows trees from roots drawn from `prg`. The `salt` is public, and must not be used for another forest.
    pub fn grow(shape: Shape, salt: &[u8; 32], prg: &mut Prg) -> Self {
        let mut hasher = leaf_hasher(salt);
        let (trees, streams) = (shape.plots(salt))
            .map(|plot| {
                let nodes = tree::grow(prg.block(), plot.depth, plot.salt);
                let (seeds, commitments) = tree::split(&nodes[1 << plot.depth..], plot.salt, 0);
                hasher.update(bytemuck::cast_slice(&commitments));
                (Tree { plot, nodes, commitments }, plot.streams(&seeds))
            })
            .unzip();
        Self { trees, seeds: Seeds { shape, streams }, commitment: hasher.finalize().into() }
    }

    /// A hash that binds the salt and every leaf.
    pub fn commitment(&self) -> [u8; 32] {
        self.commitment
    }

    /// Punctures at a public `delta`, for [`Punctured::from_opening`]. Opening twice reveals every leaf.
    pub fn open(&self, delta: Gf128) -> Vec<u8> {
        let mut opening = Vec::new();
        for Tree { plot, nodes, commitments } in &self.trees {
            let puncture = plot.puncture(delta);
            opening.extend((0..plot.depth).map(|j| nodes[(((1 << plot.depth) + puncture) >> j) ^ 1]));
            opening.extend(commitments[puncture]);
        }
        bytemuck::cast_slice(&opening).to_vec()
    }

    /// For each bit of `delta`, the two messages of an oblivious transfer with that bit as the choice. With
    /// [`Self::leaf_check`] they puncture at a secret `delta`, for [`Punctured::from_transfers`].
    pub fn transfers(&self) -> Zeroizing<Vec<[Gf128; 2]>> {
        let mut transfers = Zeroizing::new(Vec::with_capacity(self.seeds.shape.bits));
        for Tree { plot, nodes, .. } in &self.trees {
            transfers.extend((1..=plot.depth).rev().map(|level| {
                let level = &nodes[1 << level..2 << level];
                [tree::alternate_sum(&level[1..]), tree::alternate_sum(level)]
            }));
        }
        transfers
    }

    /// What the receiver of [`Self::transfers`] checks them against.
    pub fn leaf_check(&self) -> LeafCheck {
        LeafCheck {
            sums: self.trees.iter().map(|tree| sum(&tree.commitments)).collect(),
            commitment: self.commitment,
        }
    }

    /// Wipes the trees and keeps only what [`Self::expand`] needs. The forest can't be punctured afterwards.
    pub fn prune(&mut self) {
        self.trees = Vec::new();
    }

    /// The AES that [`Self::expand`] needs for the 32 blocks of `stream` from `start`, which is a multiple of 32.
    /// Panics if the shape is spaced.
    pub fn sums(&self, stream: u64, start: usize) -> Secret<u8> {
        self.seeds.sums(stream, start)
    }

    /// Spares [`Self::expand`] that work, given the [`Self::sums`] of an equal forest.
    pub fn keep_sums(&mut self, stream: u64, start: usize, sums: &[u8]) {
        self.seeds.keep_sums(stream, start, sums);
    }

    /// Random bits and their MACs for `128 * blocks` positions. Different streams are independent.
    pub fn expand(&self, stream: u64, blocks: usize) -> Expansion {
        self.seeds.macs(stream, blocks)
    }
}

/// Seed trees with one leaf missing from each: the state of the party that gets keys.
pub struct Punctured {
    seeds: Seeds,
    delta: Gf128,
}

impl Punctured {
    /// Reads [`Forest::open`], and returns the commitment that it implies, which the caller must check.
    /// Gives `None` if the length is wrong.
    pub fn from_opening(
        shape: Shape,
        salt: &[u8; 32],
        delta: Gf128,
        opening: &[u8],
    ) -> Option<(Self, [u8; 32])> {
        (opening.len() == shape.opening_len()).then(|| {
            let opening: Vec<Gf128> = bytemuck::pod_collect_to_vec(opening);
            let part = |t: usize, plot: Plot| &opening[plot.offset + 2 * t..];
            Self::regrow(
                shape,
                salt,
                delta,
                |t, plot, j, _| part(t, plot)[j],
                |t, plot, _| [part(t, plot)[plot.depth], part(t, plot)[plot.depth + 1]],
            )
        })
    }

    /// Reads the chosen message of each of [`Forest::transfers`]. Gives `None` if they fail the check, or
    /// their number is wrong.
    ///
    /// A cheater passes only by guessing bits of `delta`, so a failure must end the use of that `delta`.
    pub fn from_transfers(
        shape: Shape,
        salt: &[u8; 32],
        delta: Gf128,
        chosen: &[Gf128],
        check: &LeafCheck,
    ) -> Option<Self> {
        if chosen.len() != shape.bits || check.sums.len() != shape.trees {
            return None;
        }
        let (forest, commitment) = Self::regrow(
            shape,
            salt,
            delta,
            |_, plot, j, others| chosen[plot.offset + j] ^ tree::alternate_sum(others),
            |t, _, others| sum(&[check.sums[t], sum(others)]),
        );
        bool::from(commitment.ct_eq(&check.commitment)).then_some(forest)
    }

    /// Rebuilds each tree t from the siblings of its missing path and the commitment of its missing leaf.
    fn regrow(
        shape: Shape,
        salt: &[u8; 32],
        delta: Gf128,
        sibling: impl Fn(usize, Plot, usize, &[Gf128]) -> Gf128,
        missing: impl Fn(usize, Plot, &[[Gf128; 2]]) -> [Gf128; 2],
    ) -> (Self, [u8; 32]) {
        let mut hasher = leaf_hasher(salt);
        let streams = (shape.plots(salt).enumerate())
            .map(|(t, plot)| {
                let puncture = plot.puncture(delta);
                let leaves =
                    tree::regrow(plot.depth, plot.salt, puncture, |j, others| sibling(t, plot, j, others));
                let (seeds, mut commitments) = tree::split(&leaves, plot.salt, puncture);
                commitments[0] = missing(t, plot, &commitments[1..]);
                tree::restore_order(&mut commitments, puncture);
                hasher.update(bytemuck::cast_slice(&commitments));
                plot.streams(&seeds)
            })
            .collect();
        let delta = Gf128(delta.0 & (u128::MAX >> (128 - shape.bits)));
        (Self { seeds: Seeds { shape, streams }, delta }, hasher.finalize().into())
    }

    /// Where the forest is punctured, without the bits that the shape leaves unused.
    pub fn delta(&self) -> Gf128 {
        self.delta
    }

    /// The keys that match [`Forest::expand`], to be trusted only once [`Rows::digest`] matches.
    /// Gives `None` if `corrections` has the wrong length.
    pub fn expand(&self, stream: u64, blocks: usize, corrections: &[u8]) -> Option<Rows> {
        (corrections.len() == self.seeds.shape.corrections_len(blocks))
            .then(|| self.seeds.keys(stream, blocks, self.delta, corrections))
    }
}

impl Drop for Punctured {
    fn drop(&mut self) {
        self.delta.zeroize();
    }
}
