//! Tables as they are sent, and as registers load them.

use std::ops::Range;

use blindnotary_crypto::{Gf128, Lanes, Vectorized, prefetch_lines, vectorized};
use bytemuck::{cast, pod_read_unaligned};
use zeroize::{Zeroize, ZeroizeOnDrop};

use super::formulas::Table;
use super::{MAX_BATCH, MAX_LEN, WIDEST};

/// The size of one gate's table: three rows of 65 bits, and two bits that mask the control bits.
pub const TABLE_BITS: usize = 3 * 64 + ODD_BITS;

/// Eight gates form a group, which starts with one byte for each of these bits.
pub(super) const ODD_BITS: usize = 5;

/// The bytes of the tables of `gates` gates.
pub const fn tables_len(gates: usize) -> usize {
    24 * gates + ODD_BITS * gates.div_ceil(8)
}

/// A batch, the rest of its first and last groups, and the lanes past its end.
const ROOM: usize = MAX_BATCH * MAX_LEN + 2 * 8 + WIDEST;

/// The tables of a few groups, with an array for each field of [`Table`]. A garbler's has secrets in the bits
/// that don't count and past its last gate.
#[derive(Zeroize, ZeroizeOnDrop)]
pub(super) struct Unpacked {
    /// The number of the first gate: a multiple of 8.
    first: usize,
    fields: [[Gf128; ROOM]; 4],
}

impl Unpacked {
    pub(super) fn new() -> Self {
        Self { first: 0, fields: [[Gf128::ZERO; ROOM]; 4] }
    }

    /// The bound changes nothing, but spares the bounds checks.
    #[inline(always)]
    fn place(&self, gate: usize) -> usize {
        (gate - self.first).min(ROOM - WIDEST)
    }

    #[inline(always)]
    pub(super) fn get<L: Lanes>(&self, gate: usize) -> Table<L> {
        let [words, tops, third, masks] = &self.fields;
        let at = self.place(gate);
        let words = L::load(&words[at..]);
        let tops = L::load(&tops[at..]);
        Table { words, tops, third: L::load(&third[at..]), masks: L::load(&masks[at..]) }
    }

    #[inline(always)]
    pub(super) fn set<L: Lanes>(&mut self, gate: usize, Table { words, tops, third, masks }: Table<L>) {
        let at = self.place(gate);
        for (field, lanes) in self.fields.iter_mut().zip([words, tops, third, masks]) {
            lanes.store(&mut field[at..]);
        }
    }

    /// Moves each whole group before gate `end` to `tables`.
    pub(super) fn pack(&mut self, end: usize, tables: &mut Vec<u8>) {
        let whole = (end - self.first) / 8 * 8;
        vectorized(Pack { fields: self.fields.each_ref().map(|field| field[..whole].as_chunks().0), tables });
        self.fields.iter_mut().for_each(|field| field.copy_within(whole..whole + 8, 0));
        self.first += whole;
    }

    /// Moves the last group too, which stops at gate `end`.
    pub(super) fn pack_last(&mut self, end: usize, tables: &mut Vec<u8>) {
        self.fields.iter_mut().for_each(|field| field[end - self.first..].fill(Gf128::ZERO));
        self.pack(end.next_multiple_of(8), tables);
        tables.truncate(tables_len(end));
    }

    /// Reads the groups that have `gates`.
    pub(super) fn unpack(&mut self, gates: Range<usize>, tables: &[u8]) {
        self.first = gates.start / 8 * 8;
        for start in (self.first..gates.end).step_by(8) {
            let sent = tables.get(tables_len(start)..).unwrap_or_default();
            prefetch_lines(sent.as_ptr().wrapping_add(16 * TABLE_BITS), TABLE_BITS.div_ceil(64));
            let mut padded = None;
            let group: &[u8; TABLE_BITS] = sent.first_chunk().unwrap_or_else(|| {
                padded.insert(std::array::from_fn(|at| sent.get(at).copied().unwrap_or(0)))
            });
            let at = start - self.first;
            let [words, tops, thirds, masks] = &mut self.fields;
            let [words, tops, thirds, masks]: [&mut [[u64; 2]]; 4] =
                [words, tops, thirds, masks].map(|field| bytemuck::cast_slice_mut(&mut field[at..at + 8]));
            let odd = |i: usize| u64::from(group[i]);
            for (place, row) in group[ODD_BITS..].as_chunks::<24>().0.iter().enumerate() {
                words[place] = pod_read_unaligned(&row[..16]);
                tops[place] = [odd(0) >> place, odd(1) >> place];
                thirds[place] = [pod_read_unaligned(&row[16..]), odd(2) >> place];
                masks[place] = [odd(3) >> place, odd(4) >> place];
            }
        }
    }
}

/// Appends whole groups to `tables`.
struct Pack<'a> {
    fields: [&'a [[Gf128; 8]]; 4],
    tables: &'a mut Vec<u8>,
}

/// For the tops, the third rows and the masks: where each half's lowest bit goes among a group's odd bits.
const ODD_PLACES: [[Gf128; 8]; 3] = {
    let mut places = [[Gf128::ZERO; 8]; 3];
    let mut gate = 0;
    while gate < 8 {
        places[0][gate] = Gf128((1 | 1 << (64 + 8)) << gate);
        places[1][gate] = Gf128(1 << (64 + 16) << gate);
        places[2][gate] = Gf128((1 << 24 | 1 << (64 + 32)) << gate);
        gate += 1;
    }
    places
};

impl Vectorized for Pack<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let [words, tops, thirds, masks] = self.fields;
        for (((words, tops), thirds), masks) in words.iter().zip(tops).zip(thirds).zip(masks) {
            let mut odd = L::splat(Gf128::ZERO);
            for (field, places) in [tops, thirds, masks].into_iter().zip(&ODD_PLACES) {
                for at in (0..8).step_by(L::WIDTH) {
                    odd = odd ^ L::load(&field[at..]).odd_halves() & L::load(&places[at..]);
                }
            }
            let [low, high]: [u64; 2] = cast(odd.total());
            let start = self.tables.len();
            self.tables.extend_from_slice(&[0; TABLE_BITS]);
            let (head, rows) = self.tables[start..][..TABLE_BITS].split_at_mut(ODD_BITS);
            head.copy_from_slice(&(low | high).to_le_bytes()[..ODD_BITS]);
            for ((row, words), third) in rows.as_chunks_mut::<24>().0.iter_mut().zip(words).zip(thirds) {
                row[..16].copy_from_slice(bytemuck::bytes_of(words));
                row[16..].copy_from_slice(&bytemuck::bytes_of(third)[..8]);
            }
        }
    }
}
