//! The proof's parameters, and where each committed byte lies.

use super::rounds::message_lens;
use super::scan::{Pool, Pools};
use super::transcript::NONCE_LEN;
use super::{Relation, Version};
use crate::vole;

/// Every committed bit costs one bit of proof for each tree.
pub const FOREST: vole::Shape = vole::Shape::new(120, 15);

/// Twice the work for 13% fewer bytes. Version 2 uses it from [`LARGE`] blocks on, which is about 420 KB.
pub const FOREST_IF_LARGE: vole::Shape = vole::Shape::new(120, 13);
pub const LARGE: usize = 1750;

/// The degree that the constraints are always allowed.
const MIN_DEGREE: usize = 9;

/// The VOLE is expanded and checked in segments of this many blocks of 128 bits, which cores can share out.
pub const SEGMENT_BLOCKS: usize = 512;

/// Byte offsets into the committed string. It holds, in order: each key's witness, the committed output
/// bytes, the hint bits of the runs that aren't scanned and then of the pools, the reading's bits, zeros up
/// to a multiple of 16 bytes, the scan's messages, the AES sumcheck's, and the QuickSilver masks.
pub struct Layout {
    pub plan: Pools,
    /// The runs that are proved on committed bytes.
    pub direct_runs: Vec<usize>,
    /// The positions of the committed output bytes, ascending.
    pub committed: Vec<u32>,
    pub bytes: usize,
    pub hints: usize,
    /// Counted in bits.
    pool_hints: usize,
    /// Counted in bits.
    pub reading: usize,
    /// Counted in bits.
    pub padding: usize,
    pub messages: usize,
    pub round_messages: usize,
    pub masks: usize,
    /// The string's length in blocks of 16 bytes.
    pub vole_blocks: usize,
    /// The elements in each message of the scan, and of the AES sumcheck.
    pub scan_lens: Vec<usize>,
    pub round_lens: Vec<usize>,
    /// The highest degree of any constraint.
    pub degree: usize,
    pub forest: vole::Shape,
}

impl Layout {
    pub fn of(relation: &Relation) -> Self {
        let scans = relation.version == Version::Two;
        let plan = if scans { Pools::of(relation) } else { Pools::default() };
        let direct_runs = plan.other_runs(relation);
        let direct = || direct_runs.iter().map(|&run| &relation.runs[run]);
        let mut committed: Vec<u32> = if scans {
            direct().flat_map(|run| &run.bytes).filter_map(|plain| Some(plain.output()? as u32)).collect()
        } else {
            relation.secret_positions()
        };
        committed.sort_unstable();
        committed.dedup();

        let bytes: usize = relation.ciphers.iter().map(|cipher| cipher.witness_len()).sum();
        let hints = bytes + committed.len();
        let pool_hints = 8 * hints + direct().map(|run| run.shape.hints(run.bytes.len())).sum::<usize>();
        let reading = pool_hints + plan.stateful.iter().map(Pool::hints).sum::<usize>();
        let padding = reading + relation.reading.as_ref().map_or(0, |reading| reading.committed_bits());
        let messages = padding.next_multiple_of(128) / 8;
        let scan_lens = if scans { plan.message_lens(relation) } else { Vec::new() };
        let round_messages = messages + 16 * scan_lens.iter().sum::<usize>();
        let round_lens: Vec<usize> =
            (0..relation.rounds()).flat_map(|_| message_lens(relation.blocks())).collect();
        let masks = round_messages + 16 * round_lens.iter().sum::<usize>();

        // A layer's closing constraint lacks the weights' degree, so the state layer's has 9.
        let degrees =
            direct().map(|run| run.shape.degree()).chain(plan.class_layer().map(|layer| layer.degree - 1));
        let degree = degrees
            .chain(relation.reading.as_ref().map(|reading| reading.degree()))
            .fold(MIN_DEGREE, usize::max);
        let vole_blocks = masks / 16 + degree - 1;
        let forest = if scans && vole_blocks >= LARGE { FOREST_IF_LARGE } else { FOREST };
        Self {
            plan,
            direct_runs,
            committed,
            bytes,
            hints,
            pool_hints,
            reading,
            padding,
            messages,
            round_messages,
            masks,
            vole_blocks,
            scan_lens,
            round_lens,
            degree,
            forest,
        }
    }

    /// Where the output byte at `position` is committed, which it must be.
    pub fn byte_of(&self, position: usize) -> usize {
        self.bytes + self.committed.partition_point(|&other| (other as usize) < position)
    }

    /// Each pool that has states, and its first hint bit.
    pub fn pools_with_hints(&self) -> impl Iterator<Item = (&Pool, usize)> {
        self.plan
            .stateful
            .iter()
            .scan(self.pool_hints, |next, pool| Some((pool, std::mem::replace(next, *next + pool.hints()))))
    }

    /// Work bits for Δ: those that the forest leaves out, and enough to pay for the constraints' degree.
    pub fn delta_work(&self) -> u32 {
        (128 - self.forest.bits()) as u32 + self.degree.next_power_of_two().ilog2()
    }

    /// Each segment's number and its length in blocks.
    pub fn segments(&self) -> Vec<(u64, usize)> {
        let starts = (0..self.vole_blocks).step_by(SEGMENT_BLOCKS);
        (0..).zip(starts.map(|start| SEGMENT_BLOCKS.min(self.vole_blocks - start))).collect()
    }

    pub fn proof_len(&self) -> usize {
        // Version, salt and commitment to the leaves; then each segment's corrections and consistency answer.
        let segments =
            self.segments().into_iter().map(|(_, blocks)| self.forest.corrections_len(blocks) + 64);
        let vole = 1 + 32 + 32 + segments.sum::<usize>();
        let nonces = NONCE_LEN * (self.scan_lens.len() + self.round_lens.len() + 4);
        vole + self.masks + 16 * self.degree + nonces + self.forest.opening_len()
    }
}
