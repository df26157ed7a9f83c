//! Boolean circuits on 32-bit words, compiled once and run on any representation of a wire: plain
//! bits, labels, MACs or keys.

mod aes;
mod backward;
mod builder;
mod forward;
mod hmac;
mod schedule;
mod sha2;
mod shuffle;
mod word;

use blindnotary_crypto::Secret;

pub use self::backward::Source;
pub use self::builder::{Builder, Value};
pub use self::forward::{Batch, Run};
pub use self::sha2::Hash;
pub use self::shuffle::{Rotations, Shuffle};
pub use self::word::{Blocks, Word};

/// Wires in a word. Lane 0 is the least significant bit.
pub const LANES: usize = 32;

/// Words that start on a line of the cache, so that no register's load or store straddles two.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(crate) struct OnLine<T>(pub T);

/// An operation that costs one AND in each lane. Its result is committed.
#[derive(Clone, Copy)]
pub enum Gate<W> {
    /// The AND of each lane.
    And(W, W),
    /// The carry out of each lane when two words are added. The third word has the carry into lane
    /// 0 there, and zero in every other lane.
    Carries(W, W, W),
    /// The same for a sum modulo 2³², with no carry in. The top lane is zero and needs no AND. The
    /// carries are what is committed, but the circuit goes on with the sum.
    Wrapping(W, W),
}

impl<W: Copy> Gate<W> {
    #[inline(always)]
    fn map<V>(self, mut f: impl FnMut(W) -> V) -> Gate<V> {
        match self {
            Self::And(a, b) => Gate::And(f(a), f(b)),
            Self::Carries(a, b, carry) => Gate::Carries(f(a), f(b), f(carry)),
            Self::Wrapping(a, b) => Gate::Wrapping(f(a), f(b)),
        }
    }
}

impl<W: Word> Gate<&W> {
    /// Sets words with a·b = c in every lane exactly when `result` is this gate's result.
    #[inline(always)]
    pub fn constraint(self, result: &W, [a, b, c]: [&mut W; 3]) {
        let (x, y, into) = match self {
            Self::And(x, y) => {
                a.set(x);
                b.set(y);
                return c.set(result);
            }
            Self::Carries(x, y, into) => (x, y, Some(into)),
            Self::Wrapping(x, y) => (x, y, None),
        };
        a.set_carried([x], result, into);
        b.set_carried([y], result, into);
        c.set_carried([result], result, into);
        if into.is_none() {
            a.set_top(None);
            b.set_top(None);
            c.set_top(Some(result));
        }
    }

    /// Sets the gate's output: the AND, the carries, or for a wrapping sum, the sum.
    #[inline(always)]
    fn output(self, result: &W, output: &mut W) {
        match self {
            Self::Wrapping(a, b) => output.set_carried([a, b], result, None),
            Self::And(..) | Self::Carries(..) => output.set(result),
        }
    }
}

impl Gate<&u32> {
    /// The gate's result on plain bits.
    pub fn value(self) -> u32 {
        match self {
            Self::And(a, b) => a & b,
            Self::Carries(&a, &b, &carry) => {
                let sum = u64::from(a) + u64::from(b) + u64::from(carry);
                ((sum ^ u64::from(a ^ b)) >> 1) as u32
            }
            Self::Wrapping(&a, &b) => (a.wrapping_add(b) ^ a ^ b) >> 1,
        }
    }
}

/// An operation on registers, or on earlier operations, of type `R`.
#[derive(Clone, Copy)]
enum Op<R> {
    Input(u32),
    Constant(u32),
    Xor(R, R),
    /// With an index into [`Circuit::shuffles`].
    Shuffle(R, u16),
    Rotations(R, Rotations),
    Gate(Gate<R>),
}

impl<R: Copy> Op<R> {
    /// The same operation on other registers.
    fn map<S>(self, mut f: impl FnMut(R) -> S) -> Op<S> {
        match self {
            Self::Input(index) => Op::Input(index),
            Self::Constant(value) => Op::Constant(value),
            Self::Xor(a, b) => Op::Xor(f(a), f(b)),
            Self::Shuffle(a, shuffle) => Op::Shuffle(f(a), shuffle),
            Self::Rotations(a, rotations) => Op::Rotations(f(a), rotations),
            Self::Gate(gate) => Op::Gate(gate.map(f)),
        }
    }
}

/// A register's number. Every pass reads all the operations from cold memory, so they are small.
type Register = u16;

/// A compiled circuit.
pub struct Circuit {
    /// Each operation with the register that it writes, which is none of its operands. Registers are reused, so a
    /// run stays in cache.
    ops: Vec<(Register, Op<Register>)>,
    /// The length of each run of gates in `ops` that forms a [`Batch`].
    batches: Vec<usize>,
    shuffles: Vec<Shuffle>,
    registers: usize,
    outputs: Vec<Register>,
    inputs: usize,
    gates: usize,
    wrapping: usize,
}

impl Circuit {
    /// Runs the circuit on plain bytes.
    pub fn compute(&self, inputs: &[u8]) -> Vec<u8> {
        let inputs = Secret::new(words(inputs));
        bytes(&Secret::new(self.run(&inputs, |value| value, |_, gate, result| *result = gate.value())))
    }

    /// The number of input wires.
    pub fn input_bits(&self) -> usize {
        self.inputs * LANES
    }

    /// The number of output wires.
    pub fn output_bits(&self) -> usize {
        self.outputs.len() * LANES
    }

    /// The number of wires that gates yield.
    pub fn results(&self) -> usize {
        self.gates * LANES
    }

    /// The number of ANDs.
    pub fn ands(&self) -> usize {
        self.results() - self.wrapping
    }
}

/// Bytes as words. Wire 8i + j is bit j of byte i, so words are little-endian.
pub fn words(bytes: &[u8]) -> Vec<u32> {
    bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word)).collect()
}

/// The inverse of [`words`].
pub fn bytes(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}
