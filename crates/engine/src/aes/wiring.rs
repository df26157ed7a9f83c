//! Which S-boxes some counter blocks need, and how they connect. Only the streams' lengths shape
//! the wiring; their prefixes appear as constants.

use std::collections::HashMap;
use std::ops::Range;

use blindnotary_crypto::gf8;

pub(super) const KEYS: usize = 2;
/// Bytes of round key in one round, for both keys.
pub(super) const ROUND_KEYS: usize = 16 * KEYS;

/// The size of both keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeySize {
    /// 16 bytes.
    Aes128,
    /// 32 bytes.
    Aes256,
}

impl KeySize {
    /// How many round keys are the key itself. Each later one follows from the one that many before it.
    pub(crate) fn span(self) -> usize {
        match self {
            Self::Aes128 => 1,
            Self::Aes256 => 2,
        }
    }

    pub(crate) fn rounds(self) -> usize {
        6 + 4 * self.span()
    }

    /// Bytes of the key schedule that take an S-box's output: the first column of each later round key.
    pub(super) fn first_columns(self) -> usize {
        4 * KEYS * (self.rounds() + 1 - self.span())
    }
}

/// Counter blocks under one of the two keys.
#[derive(Clone)]
pub struct Stream {
    /// Which of the keys.
    pub key: usize,
    /// The bytes of each block before its counter.
    pub prefix: [u8; 12],
    /// The big-endian counters that end the blocks.
    pub counters: Range<u32>,
}

/// A committed byte.
#[derive(Clone, Copy)]
pub(super) enum Byte {
    /// What was announced for this S-box, plus both parties' random bytes.
    Input(usize),
    /// Counted by round, then key, then position.
    RoundKey(usize),
    Output(usize),
}

/// An S-box, whose input is a committed byte plus a constant.
///
/// In round 1 and in the key schedule that byte is a round key's, not the announced one, so a
/// false announcement there can only give a wrong output, which the constraints catch.
#[derive(Clone, Copy)]
pub(super) struct Sbox(pub Byte, pub u8);

/// One use of S-boxes' outputs. It implies their values, and so yields their constraints: an S-box
/// that several blocks share is constrained once for each use.
#[derive(Clone)]
pub(super) enum Use {
    /// The inputs of the four S-boxes from `next` on are MixColumns of the outputs of `sources`,
    /// plus the round key's bytes from `key` on.
    Column { sources: [usize; 4], key: usize, next: usize },
    /// `result` is the output of `source`, plus the round key's byte `key`, plus a constant.
    Single { source: usize, key: usize, constant: u8, result: Byte },
}

/// The S-boxes that one flight announces, and the uses of their outputs.
#[derive(Clone)]
pub(super) struct Round {
    pub sboxes: Range<usize>,
    /// These give the first column of each next round key.
    pub key_uses: Range<usize>,
    pub state_uses: Range<usize>,
}

#[derive(Clone, Default)]
pub(super) struct Wiring {
    pub sboxes: Vec<Sbox>,
    pub uses: Vec<Use>,
    pub rounds: Vec<Round>,
    pub blocks: usize,
    /// The bytes of round key that are the keys themselves.
    pub given: usize,
    /// For each stream, the first of the twelve S-boxes whose constants are its prefix.
    prefixes: Vec<usize>,
}

/// The S-box at each position of a block, with the block's key.
type State = (usize, [usize; 16]);

impl Wiring {
    pub fn new(size: KeySize, streams: &[Stream]) -> Self {
        let rounds = size.rounds();
        let mut wiring = Self { given: ROUND_KEYS * size.span(), ..Self::default() };
        let mut states = wiring.first_round(streams);
        wiring.blocks = states.len();
        wiring.sboxes.reserve(rounds * (16 * wiring.blocks + 4 * KEYS));
        wiring.uses.reserve(rounds * (4 * wiring.blocks + 4 * KEYS) + 12 * wiring.blocks);
        let mut first_sbox = 0;
        for round in 1..=rounds {
            let first_use = wiring.uses.len();
            if round >= size.span() {
                wiring.key_schedule(size.span(), round);
            }
            let sboxes = first_sbox..wiring.sboxes.len();
            let middle = wiring.uses.len();
            first_sbox = sboxes.end;
            if round < rounds {
                wiring.columns(round, &mut states);
            } else {
                wiring.last_round(round, &states);
            }
            wiring.rounds.push(Round {
                sboxes,
                key_uses: first_use..middle,
                state_uses: middle..wiring.uses.len(),
            });
        }
        wiring
    }

    /// Gives the last streams the prefixes of these, which changes only constants.
    pub fn set_last_prefixes(&mut self, streams: &[Stream]) {
        for (&first, stream) in self.prefixes.iter().rev().zip(streams.iter().rev()) {
            self.sboxes[first..].iter_mut().zip(stream.prefix).for_each(|(sbox, byte)| sbox.1 = byte);
        }
    }

    /// Every byte of the blocks, as the first round adds it.
    pub fn constants(&self) -> Vec<u8> {
        self.sboxes[self.rounds[0].sboxes.clone()].iter().map(|sbox| sbox.1).collect()
    }

    /// The lengths of its [`Bytes`].
    pub fn sizes(&self) -> [usize; 3] {
        [self.sboxes.len(), ROUND_KEYS * (self.rounds.len() + 1), 16 * self.blocks]
    }

    /// Blocks of one stream share the S-box at each position where their bytes are equal.
    fn first_round(&mut self, streams: &[Stream]) -> Vec<State> {
        let mut states = Vec::new();
        for stream in streams {
            self.prefixes.push(self.sboxes.len());
            let mut known = vec![[None; 256]; 16];
            let mut block = [0; 16];
            block[..12].copy_from_slice(&stream.prefix);
            for counter in stream.counters.clone() {
                block[12..].copy_from_slice(&counter.to_be_bytes());
                let sboxes = std::array::from_fn(|i| {
                    let sbox = Sbox(Byte::RoundKey(16 * stream.key + i), block[i]);
                    *known[i][usize::from(block[i])].get_or_insert_with(|| self.add(sbox))
                });
                states.push((stream.key, sboxes));
            }
        }
        states
    }

    /// The first column of this round's keys. AES-256 neither rotates nor adds a constant in odd rounds.
    fn key_schedule(&mut self, span: usize, round: usize) {
        let (rotation, round_constant) = match round % span {
            0 => (1, (1..round / span).fold(1, |constant, _| gf8::mul(constant, 2))),
            _ => (0, 0),
        };
        for new in (0..KEYS).map(|key| ROUND_KEYS * round + 16 * key) {
            for i in 0..4 {
                let source = self.add(Sbox(Byte::RoundKey(new - ROUND_KEYS + 12 + (i + rotation) % 4), 0));
                self.uses.push(Use::Single {
                    source,
                    key: new - span * ROUND_KEYS + i,
                    constant: if i == 0 { round_constant } else { 0 },
                    result: Byte::RoundKey(new + i),
                });
            }
        }
    }

    /// Moves every state on by a round. After round 1, blocks that differ in one byte still share
    /// three columns.
    fn columns(&mut self, round: usize, states: &mut [State]) {
        let mut known = HashMap::new();
        for (key, state) in states {
            let shifted = shift_rows(state);
            for (column, &sources) in shifted.as_chunks().0.iter().enumerate() {
                let mut add = || {
                    let key = ROUND_KEYS * round + 16 * *key + 4 * column;
                    let next = self.sboxes.len();
                    self.sboxes.extend((next..next + 4).map(|sbox| Sbox(Byte::Input(sbox), 0)));
                    self.uses.push(Use::Column { sources, key, next });
                    next
                };
                let next = if round == 1 { *known.entry(sources).or_insert_with(add) } else { add() };
                (0..4).for_each(|row| state[4 * column + row] = next + row);
            }
        }
    }

    fn last_round(&mut self, round: usize, states: &[State]) {
        for (block, (key, state)) in states.iter().enumerate() {
            self.uses.extend(shift_rows(state).into_iter().enumerate().map(|(i, source)| Use::Single {
                source,
                key: ROUND_KEYS * round + 16 * key + i,
                constant: 0,
                result: Byte::Output(16 * block + i),
            }));
        }
    }

    fn add(&mut self, sbox: Sbox) -> usize {
        self.sboxes.push(sbox);
        self.sboxes.len() - 1
    }
}

fn shift_rows(state: &[usize; 16]) -> [usize; 16] {
    std::array::from_fn(|i| state[(i + 4 * (i % 4)) % 16])
}

/// Something for each committed byte.
pub(super) struct Bytes<S> {
    pub inputs: S,
    pub round_keys: S,
    pub outputs: S,
}

impl<S> From<[S; 3]> for Bytes<S> {
    fn from([inputs, round_keys, outputs]: [S; 3]) -> Self {
        Self { inputs, round_keys, outputs }
    }
}

impl<T, S: std::ops::Deref<Target = [T]>> std::ops::Index<Byte> for Bytes<S> {
    type Output = T;

    fn index(&self, byte: Byte) -> &T {
        match byte {
            Byte::Input(i) => &self.inputs[i],
            Byte::RoundKey(i) => &self.round_keys[i],
            Byte::Output(i) => &self.outputs[i],
        }
    }
}

impl<T> std::ops::IndexMut<Byte> for Bytes<&mut [T]> {
    fn index_mut(&mut self, byte: Byte) -> &mut T {
        match byte {
            Byte::Input(i) => &mut self.inputs[i],
            Byte::RoundKey(i) => &mut self.round_keys[i],
            Byte::Output(i) => &mut self.outputs[i],
        }
    }
}
