//! Builds a circuit from word arithmetic, folding constants, batching gates and assigning registers.

use super::schedule::schedule;
use super::{Circuit, Gate, LANES, Op, Register, Rotations, Shuffle, Word};

/// A word while a circuit is being built.
#[derive(Clone, Copy)]
pub enum Value {
    /// Known when the circuit is built.
    Constant(u32),
    /// The result of the operation at this position.
    Result(usize),
}

impl Value {
    /// Big-endian words of known bytes.
    pub fn constants(bytes: &[u8]) -> Vec<Self> {
        bytes.as_chunks().0.iter().map(|&word| Self::Constant(u32::from_be_bytes(word))).collect()
    }

    pub(super) fn constant(self) -> Option<u32> {
        if let Self::Constant(constant) = self { Some(constant) } else { None }
    }
}

/// A circuit under construction.
#[derive(Default)]
pub struct Builder {
    ops: Vec<Op<usize>>,
    shuffles: Vec<Shuffle>,
    inputs: usize,
}

impl Builder {
    pub(super) fn input(&mut self) -> Value {
        self.inputs += 1;
        self.push(Op::Input(self.inputs as u32 - 1))
    }

    /// The next `len` bytes of input, as big-endian words.
    pub fn big_endian_inputs(&mut self, len: usize) -> Vec<Value> {
        let words = (0..len / 4).map(|_| {
            let word = self.input();
            self.swap_bytes(word)
        });
        words.collect()
    }

    pub(super) fn xor(&mut self, a: Value, b: Value) -> Value {
        match (a, b) {
            (Value::Constant(a), Value::Constant(b)) => Value::Constant(a ^ b),
            (Value::Constant(0), other) | (other, Value::Constant(0)) => other,
            _ => {
                let op = Op::Xor(self.place(a), self.place(b));
                self.push(op)
            }
        }
    }

    pub(crate) fn and(&mut self, a: Value, b: Value) -> Value {
        match (a, b) {
            (Value::Constant(mask), other) | (other, Value::Constant(mask)) => {
                self.shuffle(other, |lane| (mask >> lane & 1 == 1).then_some(lane))
            }
            _ => self.gate(Gate::And(a, b)),
        }
    }

    /// In each lane, `yes` where `choice` is set and `no` elsewhere.
    pub(super) fn select(&mut self, choice: Value, yes: Value, no: Value) -> Value {
        let difference = self.xor(yes, no);
        let flip = self.and(choice, difference);
        self.xor(no, flip)
    }

    /// Gives each lane the value of the lane that `from` names, or zero.
    pub(super) fn shuffle(&mut self, a: Value, from: impl Fn(usize) -> Option<usize>) -> Value {
        let shuffle = Shuffle::new(from);
        match a {
            Value::Constant(a) => {
                let mut shuffled = 0;
                shuffled.set_shuffled(&a, &shuffle);
                Value::Constant(shuffled)
            }
            Value::Result(a) => {
                let index = self.shuffles.iter().position(|known| *known == shuffle).unwrap_or_else(|| {
                    self.shuffles.push(shuffle);
                    self.shuffles.len() - 1
                });
                self.push(Op::Shuffle(a, index.try_into().expect("a circuit has few kinds of shuffle")))
            }
        }
    }

    pub(super) fn rotations(&mut self, a: Value, rotations: Rotations) -> Value {
        let op = Op::Rotations(self.place(a), rotations);
        self.push(op)
    }

    pub(super) fn rotate_right(&mut self, a: Value, by: usize) -> Value {
        self.shuffle(a, |lane| Some((lane + by) % LANES))
    }

    pub(super) fn shift_right(&mut self, a: Value, by: usize) -> Value {
        self.shuffle(a, |lane| Some(lane + by))
    }

    /// Reverses a word's bytes.
    pub fn swap_bytes(&mut self, a: Value) -> Value {
        self.shuffle(a, |lane| Some(lane ^ 24))
    }

    /// The sum modulo 2³².
    pub(super) fn add(&mut self, a: Value, b: Value) -> Value {
        self.gate(Gate::Wrapping(a, b))
    }

    /// The sum of two numbers, most significant word first, and a carry of 0 or 1. Also gives the
    /// carries out of the top word's lanes.
    pub(super) fn add_wide(&mut self, a: &[Value], b: &[Value], carry: u32) -> (Vec<Value>, Value) {
        let mut sum = a.to_vec();
        let mut carries = Value::Constant(carry << 31);
        for i in (0..a.len()).rev() {
            let carry = self.shift_right(carries, 31);
            carries = self.gate(Gate::Carries(a[i], b[i], carry));
            let carried = self.shuffle(carries, |lane| lane.checked_sub(1));
            sum[i] = [a[i], b[i], carry].into_iter().fold(carried, |sum, term| self.xor(sum, term));
        }
        (sum, carries)
    }

    /// The whole sum, less the modulus if it reaches that. Numbers have their most significant word first.
    pub fn add_modulo(&mut self, a: &[Value], b: &[Value], modulus: &[u32]) -> Vec<Value> {
        let (sum, overflowed) = self.add_wide(a, b, 0);
        let complement: Vec<Value> = modulus.iter().map(|word| Value::Constant(!word)).collect();
        let (reduced, reached) = self.add_wide(&sum, &complement, 1);
        let reduce = self.select(overflowed, overflowed, reached);
        let reduce = self.shuffle(reduce, |_| Some(LANES - 1));
        reduced.into_iter().zip(sum).map(|(reduced, sum)| self.select(reduce, reduced, sum)).collect()
    }

    /// Finishes the circuit, with outputs that leave as big-endian words.
    pub fn finish_big_endian(mut self, outputs: &[Value]) -> Circuit {
        let outputs: Vec<Value> = outputs.iter().map(|&word| self.swap_bytes(word)).collect();
        self.finish(&outputs)
    }

    /// Assigns registers from the last operation to the first: a result takes one at its last use
    /// and frees it where it is computed.
    pub(super) fn finish(mut self, outputs: &[Value]) -> Circuit {
        let outputs: Vec<usize> = outputs.iter().map(|&output| self.place(output)).collect();
        let mut registers = Registers { assigned: vec![None; self.ops.len()], free: Vec::new(), count: 0 };
        let outputs = outputs.into_iter().map(|result| registers.of(result)).collect();
        let mut ops = Vec::with_capacity(self.ops.len());
        let (order, batches) = schedule(&self.ops);
        for &result in order.iter().rev() {
            let to = registers.of(result);
            ops.push((to, self.ops[result].map(|operand| registers.of(operand))));
            registers.free.push(to);
        }
        ops.reverse();
        let gates = ops.iter().filter(|(_, op)| matches!(op, Op::Gate(_))).count();
        let wrapping = ops.iter().filter(|(_, op)| matches!(op, Op::Gate(Gate::Wrapping(..)))).count();
        Circuit {
            wrapping,
            ops,
            batches,
            shuffles: self.shuffles,
            registers: registers.count.into(),
            outputs,
            inputs: self.inputs,
            gates,
        }
    }

    fn gate(&mut self, gate: Gate<Value>) -> Value {
        let op = Op::Gate(gate.map(|operand| self.place(operand)));
        self.push(op)
    }

    /// The position of an operation that yields the value.
    fn place(&mut self, value: Value) -> usize {
        match value {
            Value::Result(position) => position,
            Value::Constant(constant) => {
                self.ops.push(Op::Constant(constant));
                self.ops.len() - 1
            }
        }
    }

    fn push(&mut self, op: Op<usize>) -> Value {
        self.ops.push(op);
        Value::Result(self.ops.len() - 1)
    }
}

struct Registers {
    assigned: Vec<Option<Register>>,
    free: Vec<Register>,
    count: Register,
}

impl Registers {
    fn of(&mut self, result: usize) -> Register {
        *self.assigned[result].get_or_insert_with(|| {
            self.free.pop().unwrap_or_else(|| {
                self.count = self.count.checked_add(1).expect("a circuit has few registers");
                self.count - 1
            })
        })
    }
}
