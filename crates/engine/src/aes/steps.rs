//! The steps of AES between its S-boxes, on a party's shares or on whole values.

use std::ops::Range;

use blindnotary_crypto::{Secret, gf8, widened};

use super::linear::{mix_word, rows};
use super::wiring::{Bytes, ROUND_KEYS, Sbox, Use, Wiring};

/// Each of a wiring's [`Bytes`].
pub(super) type State = [Secret<u8>; 3];

impl Wiring {
    /// The state that has only the given round keys.
    pub fn start(&self, given: &[u8]) -> State {
        let mut state = self.sizes().map(|len| Secret::new(vec![0; len]));
        state[1][..given.len()].copy_from_slice(given);
        state
    }

    /// Sets the inputs of a round's S-boxes, and returns them. `constants` masks what is public.
    pub fn inputs<'a>(&self, round: usize, constants: u8, state: &'a mut State) -> &'a mut [u8] {
        let sboxes = self.rounds[round].sboxes.clone();
        let bytes: Bytes<&mut [u8]> = state.each_mut().map(|bytes| &mut bytes[..]).into();
        for (sbox, &Sbox(input, constant)) in self.first.iter().enumerate().filter(|_| round == 0) {
            bytes.inputs[sbox] = bytes[input] ^ constant & constants;
        }
        for used in &self.uses[self.rounds[round].key_uses.clone()] {
            if let Use::Single { source, input, .. } = *used {
                bytes.inputs[source as usize] = bytes[input];
            }
        }
        &mut bytes.inputs[sboxes]
    }

    /// From the S-boxes' outputs up to this round, sets the next round key and state.
    pub fn advance(&self, round: usize, results: &[u8], constants: u8, state: &mut State) {
        let mut bytes = state.each_mut().map(|bytes| &mut bytes[..]).into();
        apply(&self.uses[self.rounds[round].key_uses.clone()], results, constants, &mut bytes);
        for byte in self.derived_bytes(round + 1).filter(|byte| byte % 16 >= 4) {
            bytes.round_keys[byte] = bytes.round_keys[byte - 4] ^ bytes.round_keys[byte - self.given];
        }
        apply(&self.uses[self.rounds[round].state_uses.clone()], results, constants, &mut bytes);
    }

    /// The bytes of a round's keys, unless they are the given keys themselves.
    pub fn derived_bytes(&self, round: usize) -> Range<usize> {
        self.given.max(ROUND_KEYS * round)..ROUND_KEYS * (round + 1)
    }

    /// Every byte's value under the given round keys, in constant time.
    pub fn compute(&self, given: &[u8]) -> State {
        let mut state = self.start(given);
        let mut results = Secret::new(Vec::with_capacity(self.sboxes));
        for round in 0..self.rounds.len() {
            results.resize(self.rounds[round].sboxes.start, 0);
            results.extend_from_slice(self.inputs(round, u8::MAX, &mut state));
            results[self.rounds[round].sboxes.clone()].chunks_mut(LANES).for_each(substitute);
            self.advance(round, &results, u8::MAX, &mut state);
        }
        state
    }
}

/// S-boxes that are computed side by side.
const LANES: usize = 256;

/// Applies the S-box to each of up to [`LANES`] bytes. The inverse is the 254th power.
fn substitute(bytes: &mut [u8]) {
    let mut powers = Secret::new(vec![[0; LANES]; 12]);
    powers[0][..bytes.len()].copy_from_slice(bytes);
    // The exponents are 1, 2, 3, 6, 12, 15, 30, 60, 120, 240, 252 and 254.
    let chain = [[0, 0], [1, 0], [2, 2], [3, 3], [4, 2], [5, 5], [6, 6], [7, 7], [8, 8], [9, 4], [10, 1]];
    for (next, [a, b]) in (1..).zip(chain) {
        let (known, rest) = powers.split_at_mut(next);
        widened(
            #[inline(always)]
            || {
                for ((product, &a), &b) in rest[0].iter_mut().zip(&known[a]).zip(&known[b]) {
                    *product = gf8::mul(a, b);
                }
            },
        );
    }
    bytes.iter_mut().zip(&powers[11]).for_each(|(byte, &inverse)| *byte = gf8::affine(inverse));
}

/// Computes the bytes that follow from S-boxes' outputs.
fn apply(uses: &[Use], results: &[u8], constants: u8, bytes: &mut Bytes<&mut [u8]>) {
    for used in uses {
        match *used {
            Use::Column { sources, key, next } => {
                let outputs = u32::from_le_bytes(rows(|row| results[sources[row] as usize]));
                let key = bytes.round_keys[key as usize..].first_chunk().expect("a column has four bytes");
                let column = mix_word(outputs) ^ u32::from_le_bytes(*key);
                bytes.inputs[next as usize..][..4].copy_from_slice(&column.to_le_bytes());
            }
            Use::Single { source, key, constant, result, .. } => {
                bytes[result] =
                    results[source as usize] ^ bytes.round_keys[key as usize] ^ constant & constants;
            }
        }
    }
}
