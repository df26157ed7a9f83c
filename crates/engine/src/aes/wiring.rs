//! Which S-boxes some counter blocks need, and how they connect. Only the streams' lengths shape
//! the wiring; their prefixes appear as constants.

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

/// The position of an S-box or a byte. Each pass reads every [`Use`] from cold memory, so they are small.
pub(super) type Index = u32;

/// A committed byte.
#[derive(Clone, Copy)]
pub(super) enum Byte {
    /// What was announced for this S-box, plus both parties' random bytes.
    Input(Index),
    /// Counted by round, then key, then position.
    RoundKey(Index),
    Output(Index),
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
    Column { sources: [Index; 4], key: Index, next: Index },
    /// `result` is the output of `source`, whose input is `input`, plus the round key's byte `key`, plus a constant.
    Single { source: Index, input: Byte, key: Index, constant: u8, result: Byte },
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
    /// The number of positions for S-boxes, of which each round may leave some unused.
    pub sboxes: usize,
    /// Those of the blocks' first round, which come first.
    pub first: Vec<Sbox>,
    pub uses: Vec<Use>,
    pub rounds: Vec<Round>,
    pub blocks: usize,
    /// The bytes of round key that are the keys themselves.
    pub given: usize,
    /// For each stream, the first of the twelve S-boxes whose constants are its prefix.
    prefixes: Vec<usize>,
}

/// The S-box at each position of a block, with the block's key.
type State = (Index, [Index; 16]);

impl Wiring {
    /// Each round's S-boxes follow those of the round before.
    #[cfg(test)]
    pub fn new(size: KeySize, streams: &[Stream]) -> Self {
        Self::within(size, streams, Self::counts(size, streams))
    }

    /// Each round has `room` for so many S-boxes, and takes the first of those positions.
    pub fn within(size: KeySize, streams: &[Stream], mut room: impl Iterator<Item = usize>) -> Self {
        let rounds = size.rounds();
        let mut wiring = Self { given: ROUND_KEYS * size.span(), ..Self::default() };
        let mut states = wiring.first_round(streams);
        wiring.blocks = states.len();
        wiring.sboxes = wiring.first.len();
        wiring.uses.reserve(rounds * (4 * wiring.blocks + 4 * KEYS) + 12 * wiring.blocks);
        let mut first_sbox = 0;
        for round in 1..=rounds {
            let first_use = wiring.uses.len();
            if round >= size.span() {
                wiring.key_schedule(size.span(), round);
            }
            let sboxes = first_sbox..wiring.sboxes;
            let middle = wiring.uses.len();
            first_sbox += room.next().filter(|&room| sboxes.len() <= room).expect("the round has room");
            wiring.sboxes = first_sbox;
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

    /// The number of S-boxes in each round, for far less than the wiring costs.
    pub fn counts(size: KeySize, streams: &[Stream]) -> impl Iterator<Item = usize> + use<> {
        let blocks: usize = streams.iter().map(|stream| stream.counters.len()).sum();
        let used = || streams.iter().map(|stream| &stream.counters).filter(|counters| !counters.is_empty());
        let values = |counters: &Range<u32>, low: u32| {
            (((counters.end - 1) >> low) - (counters.start >> low)).min(255) + 1
        };
        let in_counters =
            used().flat_map(|it| [0, 8, 16, 24].map(|low| values(it, low) as usize)).sum::<usize>();
        let shared = [12 * used().count() + in_counters, 4 * in_counters];
        (0..size.rounds()).map(move |round| {
            shared.get(round).unwrap_or(&(16 * blocks)) + if round + 1 < size.span() { 0 } else { 4 * KEYS }
        })
    }

    /// One of the S-boxes that a column uses.
    #[inline(always)]
    pub fn sbox(&self, source: Index) -> Sbox {
        self.first.get(source as usize).copied().unwrap_or(Sbox(Byte::Input(source), 0))
    }

    /// Gives the last streams the prefixes of these, which changes only constants.
    pub fn set_last_prefixes(&mut self, streams: &[Stream]) {
        for (&first, stream) in self.prefixes.iter().rev().zip(streams.iter().rev()) {
            self.first[first..].iter_mut().zip(stream.prefix).for_each(|(sbox, byte)| sbox.1 = byte);
        }
    }

    /// Every byte of the blocks, as the first round adds it.
    pub fn constants(&self) -> Vec<u8> {
        self.rounds[0].sboxes.clone().map(|sbox| self.sbox(sbox as Index).1).collect()
    }

    /// The lengths of its [`Bytes`].
    pub fn sizes(&self) -> [usize; 3] {
        [self.sboxes, ROUND_KEYS * (self.rounds.len() + 1), 16 * self.blocks]
    }

    /// Blocks of one stream share the S-box at each position where their bytes are equal.
    fn first_round(&mut self, streams: &[Stream]) -> Vec<State> {
        let mut states = Vec::with_capacity(streams.iter().map(|stream| stream.counters.len()).sum());
        for stream in streams.iter().filter(|stream| !stream.counters.is_empty()) {
            self.prefixes.push(self.first.len());
            let mut add = |position: usize, byte| {
                self.first.push(Sbox(Byte::RoundKey((16 * stream.key + position) as Index), byte));
                self.first.len() as Index - 1
            };
            let mut sboxes = [0; 16];
            (0..12).for_each(|i| sboxes[i] = add(i, stream.prefix[i]));
            let mut known = [[None; 256]; 4];
            for counter in stream.counters.clone() {
                for (i, byte) in counter.to_be_bytes().into_iter().enumerate() {
                    sboxes[12 + i] = *known[i][usize::from(byte)].get_or_insert_with(|| add(12 + i, byte));
                }
                states.push((stream.key as Index, sboxes));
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
                let source = self.add(1);
                self.uses.push(Use::Single {
                    source,
                    input: Byte::RoundKey((new - ROUND_KEYS + 12 + (i + rotation) % 4) as Index),
                    key: (new - span * ROUND_KEYS + i) as Index,
                    constant: if i == 0 { round_constant } else { 0 },
                    result: Byte::RoundKey((new + i) as Index),
                });
            }
        }
    }

    /// Moves every state on by a round. After round 1, blocks that differ in one byte still share
    /// three columns. Each column has one byte of the counter, whose S-box tells it from the others.
    fn columns(&mut self, round: usize, states: &mut [State]) {
        let mut known = vec![None; if round == 1 { self.first.len() } else { 0 }];
        for (key, state) in states {
            let shifted = shift_rows(state);
            for (column, &sources) in shifted.as_chunks::<4>().0.iter().enumerate() {
                let mut add = || {
                    let key = (ROUND_KEYS * round + 4 * column) as Index + 16 * *key;
                    let next = self.add(4);
                    self.uses.push(Use::Column { sources, key, next });
                    next
                };
                let next = match known.get_mut(sources[3 - column] as usize) {
                    Some(known) => *known.get_or_insert_with(add),
                    None => add(),
                };
                (0..4).for_each(|row| state[4 * column + row] = next + row as Index);
            }
        }
    }

    fn last_round(&mut self, round: usize, states: &[State]) {
        for (block, (key, state)) in (0..).zip(states) {
            self.uses.extend((0..16).zip(shift_rows(state)).map(|(i, source)| Use::Single {
                source,
                input: Byte::Input(source),
                key: (ROUND_KEYS * round) as Index + 16 * key + i,
                constant: 0,
                result: Byte::Output(16 * block + i),
            }));
        }
    }

    /// The first of `count` new S-boxes.
    fn add(&mut self, count: usize) -> Index {
        self.sboxes += count;
        (self.sboxes - count) as Index
    }
}

fn shift_rows(state: &[Index; 16]) -> [Index; 16] {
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

    #[inline(always)]
    fn index(&self, byte: Byte) -> &T {
        match byte {
            Byte::Input(i) => &self.inputs[i as usize],
            Byte::RoundKey(i) => &self.round_keys[i as usize],
            Byte::Output(i) => &self.outputs[i as usize],
        }
    }
}

impl<T> std::ops::IndexMut<Byte> for Bytes<&mut [T]> {
    #[inline(always)]
    fn index_mut(&mut self, byte: Byte) -> &mut T {
        match byte {
            Byte::Input(i) => &mut self.inputs[i as usize],
            Byte::RoundKey(i) => &mut self.round_keys[i as usize],
            Byte::Output(i) => &mut self.outputs[i as usize],
        }
    }
}
