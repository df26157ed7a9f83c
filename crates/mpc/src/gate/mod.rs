//! Garbled AND gates with free XOR, by three halves (Rosulek and Roy, 2021).
//!
//! A wire's two labels differ by the garbler's offset, and a label's *colour* is its lowest bit. The evaluator
//! hashes its labels A and B and their sum, and adds one row of the table to each hash whose input has colour
//! one. Two sums of those give the halves of the output label, up to a linear function of the halves of A and B.
//! Which function is told by two control bits, decrypted in the same way; they are random, since the function
//! would otherwise betray the inputs' values. docs/spec/primitives.md is the specification.

mod formulas;
mod tables;
#[cfg(test)]
mod tests;

use blindnotary_crypto::{Gf128, Lanes, Prg, Secret, Tccr, Vectorized, prefetch_lines, vectorized};
use bytemuck::{cast_mut, cast_ref};
use zeroize::{Zeroizing, optimization_barrier};

use self::tables::Unpacked;
pub use self::tables::{TABLE_BITS, tables_len};

/// The most chains that are garbled or evaluated side by side.
pub const MAX_BATCH: usize = 16;

/// The most gates in a chain.
pub const MAX_LEN: usize = 32;

/// The chains that vector registers take at a time. Fewer cost as much.
pub const WIDEST: usize = 4;

/// A label for each gate of a chain.
pub type Word = [Gf128; MAX_LEN];

/// Gates in a row, as in an adder. The result of gate i is `c ^ AND(a[i] ^ c, b[i] ^ c)`, where c is the carry.
#[derive(Clone, Copy)]
pub struct Chain<'a> {
    /// The labels a and b.
    pub inputs: [&'a Word; 2],
    /// The carry into the first gate. Each result is then the next carry. With `None`, all carries are zero.
    pub carry: Option<&'a Gf128>,
    /// The number of gates. Results past them are zero.
    pub len: usize,
}

impl Chain<'_> {
    /// No gates.
    pub const EMPTY: Self = Self { inputs: [&[Gf128::ZERO; MAX_LEN]; 2], carry: None, len: 0 };
}

/// One party's work on as many gates as a register has lanes, with `N` hashes for each.
trait Side<const N: usize> {
    fn hash(&self) -> &Tccr;

    /// What to hash.
    fn labels<L: Lanes>(&self, inputs: [L; 2]) -> [L; N];

    /// Returns the outputs of the gates from `first` on. Lanes past the last gate must do no harm.
    fn and<L: Lanes>(&mut self, first: usize, inputs: [L; 2], hashes: [L; N]) -> L;
}

/// Runs chains side by side, one to a lane. Gates are numbered from `first`: the first of each chain, then the
/// second of each, and so on.
struct Chains<'a, S, const N: usize> {
    side: &'a mut S,
    first: usize,
    chains: &'a [Chain<'a>],
    results: &'a mut [Word],
}

impl<S: Side<N>, const N: usize> Vectorized for Chains<'_, S, N> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let Self { side, mut first, chains, results } = self;
        assert!(chains.len() == results.len() && chains.is_sorted_by(|a, b| a.len >= b.len));
        let mut inputs = [Chain::EMPTY.inputs; MAX_BATCH];
        let mut carries = Zeroizing::new([Gf128::ZERO; MAX_BATCH]);
        let mut ripples = [Gf128::ZERO; MAX_BATCH];
        for (i, chain) in chains.iter().enumerate() {
            (inputs[i], carries[i]) = (chain.inputs, chain.carry.copied().unwrap_or_default());
            ripples[i] = Gf128(if chain.carry.is_some() { u128::MAX } else { 0 });
            results[i][chain.len..].fill(Gf128::ZERO);
        }
        // Registers of one lane may be portable, and a call of their cipher is dear, so they share one.
        let together = if L::WIDTH == 1 { MAX_BATCH } else { WIDEST / L::WIDTH };
        let zero = L::splat(Gf128::ZERO);
        let mut pairs = [[zero; 2]; MAX_BATCH];
        let [mut hashes, mut tweaks] = [[[zero; N]; MAX_BATCH]; 2];
        let mut active = chains.len();
        for step in 0..MAX_LEN {
            while active > 0 && chains[active - 1].len <= step {
                active -= 1;
            }
            for group in 0..active.min(MAX_BATCH).div_ceil(together * L::WIDTH) {
                let start = group * together * L::WIDTH;
                let registers = if L::WIDTH == 1 { active } else { together };
                for i in 0..registers {
                    let at = start + i * L::WIDTH;
                    let [p, q, r, s] = [0, 1, 2, 3].map(|lane| inputs[(at + lane) % MAX_BATCH]);
                    let carry = L::load(&carries[at..]);
                    let a = L::gather([&p[0][step], &q[0][step], &r[0][step], &s[0][step]]);
                    let b = L::gather([&p[1][step], &q[1][step], &r[1][step], &s[1][step]]);
                    pairs[i] = [a ^ carry, b ^ carry];
                    (hashes[i], tweaks[i]) = (side.labels(pairs[i]), formulas::tweaks(first + at));
                }
                L::hash(side.hash(), &mut hashes[..registers], &tweaks[..registers]);
                for i in 0..registers {
                    let at = start + i * L::WIDTH;
                    let result = L::load(&carries[at..]) ^ side.and(first + at, pairs[i], hashes[i]);
                    (result & L::load(&ripples[at..])).store(&mut carries[at..]);
                    let mut lanes = [Gf128::ZERO; WIDEST];
                    result.store(&mut lanes);
                    for (chain, lane) in (at..).zip(&lanes[..L::WIDTH]) {
                        if let Some(results) = results[..active].get_mut(chain) {
                            // A copy of 128 bits would go through two integer registers.
                            *cast_mut::<_, [u8; 16]>(&mut results[step]) = *cast_ref(lane);
                        }
                    }
                }
            }
            first += active;
        }
        if L::WIDTH == 1 {
            // Only then do these live in memory.
            pairs.fill([zero; 2]);
            hashes.fill([zero; N]);
            optimization_barrier(&(&pairs, &hashes));
        }
    }
}

fn count(chains: &[Chain]) -> usize {
    chains.iter().map(|chain| chain.len).sum()
}

/// Garbles one circuit's AND gates, in order.
pub struct Garbler {
    hash: Tccr,
    offset: Zeroizing<Gf128>,
    prg: Prg,
    /// Random blocks, from that of the batch's first gate on. Each has the control bits of 64 gates: one in each half.
    drawn: Secret<Gf128>,
    /// Those of each gate of the batch in hand, as bits 0 and 64.
    controls: Zeroizing<[Gf128; MAX_BATCH * MAX_LEN + WIDEST]>,
    /// The gates before that batch.
    gates: usize,
    unpacked: Unpacked,
    tables: Vec<u8>,
}

impl Garbler {
    /// Starts a circuit, with room for `gates` gates. `hash` must have a key of its own. Panics unless
    /// `offset` has colour 1. `prg` gives the control bits, and must be secret and serve no other circuit.
    pub fn new(hash: Tccr, offset: Gf128, prg: Prg, gates: usize) -> Self {
        assert!(offset.bit(0));
        Self {
            hash,
            offset: Zeroizing::new(offset),
            prg,
            drawn: Vec::with_capacity(MAX_BATCH * MAX_LEN / 64 + 1).into(),
            controls: Zeroizing::new([Gf128::ZERO; _]),
            gates: 0,
            unpacked: Unpacked::new(),
            tables: Vec::with_capacity(tables_len(gates.next_multiple_of(8))),
        }
    }

    /// Garbles up to [`MAX_BATCH`] chains, the longest first. Takes labels for 0, and sets the results'.
    pub fn run(&mut self, chains: &[Chain], results: &mut [Word]) {
        let first = self.gates;
        let count = count(chains);
        self.draw_controls(count);
        vectorized(Chains { side: self, first, chains, results });
        self.gates += count;
        self.unpacked.pack(self.gates, &mut self.tables);
    }

    fn draw_controls(&mut self, count: usize) {
        let skipped = self.gates % 64;
        let unfinished = self.drawn.last().copied().filter(|_| skipped > 0);
        self.drawn.clear();
        self.drawn.extend(unfinished);
        self.drawn.resize((skipped + count).div_ceil(64), Gf128::ZERO);
        self.prg.fill(&mut self.drawn[usize::from(skipped > 0)..]);
        let mut rest: &mut [[u64; 2]] = bytemuck::cast_slice_mut(&mut self.controls[..count]);
        for (i, &block) in self.drawn.iter().enumerate() {
            let first = if i == 0 { skipped } else { 0 };
            let mut halves = bytemuck::cast::<_, [u64; 2]>(block).map(|half| half >> first);
            for control in rest.split_off_mut(..rest.len().min(64 - first)).unwrap_or_default() {
                *control = halves;
                halves = [halves[0] >> 1, halves[1] >> 1];
            }
        }
    }

    /// The tables of all gates.
    pub fn finish(mut self) -> Vec<u8> {
        self.unpacked.pack_last(self.gates, &mut self.tables);
        self.tables
    }
}

impl Side<6> for Garbler {
    #[inline(always)]
    fn hash(&self) -> &Tccr {
        &self.hash
    }

    #[inline(always)]
    fn labels<L: Lanes>(&self, inputs: [L; 2]) -> [L; 6] {
        formulas::every_label(inputs, L::splat(*self.offset))
    }

    #[inline(always)]
    fn and<L: Lanes>(&mut self, first: usize, inputs: [L; 2], hashes: [L; 6]) -> L {
        let place = (first - self.gates).min(MAX_BATCH * MAX_LEN);
        let control = L::load(&self.controls[place..]);
        let (output, table) = formulas::garble(inputs, hashes, L::splat(*self.offset), control);
        self.unpacked.set(first, table);
        // The tables' memory is cold, and the cipher leaves time to fetch it.
        let ahead = self.tables.as_ptr_range().end.wrapping_add(TABLE_BITS.div_ceil(8) * place + 2048);
        prefetch_lines(ahead, L::WIDTH.div_ceil(2));
        output
    }
}

/// Evaluates one circuit's AND gates, in the garbler's order. It neither fails nor branches on a table's
/// content, so a cheating garbler learns nothing from how it behaves.
pub struct Evaluator<'a> {
    hash: Tccr,
    gates: usize,
    unpacked: Unpacked,
    tables: &'a [u8],
}

impl<'a> Evaluator<'a> {
    /// Starts a circuit. Bytes beyond the end of `tables` count as zeros.
    pub fn new(hash: Tccr, tables: &'a [u8]) -> Self {
        Self { hash, gates: 0, unpacked: Unpacked::new(), tables }
    }

    /// Evaluates up to [`MAX_BATCH`] chains, the longest first. Takes labels, and sets the results'.
    pub fn run(&mut self, chains: &[Chain], results: &mut [Word]) {
        let first = self.gates;
        self.gates += count(chains);
        self.unpacked.unpack(first..self.gates, self.tables);
        vectorized(Chains { side: self, first, chains, results });
    }
}

impl Side<3> for Evaluator<'_> {
    #[inline(always)]
    fn hash(&self) -> &Tccr {
        &self.hash
    }

    #[inline(always)]
    fn labels<L: Lanes>(&self, [a, b]: [L; 2]) -> [L; 3] {
        [a, b, a ^ b]
    }

    #[inline(always)]
    fn and<L: Lanes>(&mut self, first: usize, inputs: [L; 2], hashes: [L; 3]) -> L {
        formulas::evaluate(inputs, hashes, self.unpacked.get(first))
    }
}
