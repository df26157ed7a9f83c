//! One block of AES (FIPS 197) as a circuit, for a party that knows the key.
//!
//! It is bitsliced: each byte has a lane, and eight words hold the bytes' bits. So one pass through the S-box
//! serves the state's sixteen bytes and the key schedule's four.

use std::array::from_fn;

use blindnotary_crypto::gf8;

use super::builder::{Builder, Value};

/// Word j has bit j of each byte.
type Planes = [Value; 8];

const ZERO: Value = Value::Constant(0);
/// The lanes of a block. The key schedule's bytes follow them through the S-box.
const BLOCK: usize = 16;

impl Builder {
    /// Encrypts a block under a key of four or eight big-endian words. The block and the result are four each.
    pub fn aes(&mut self, key: &[Value], block: &[Value]) -> Vec<Value> {
        let mut keys = Vec::from_iter(key.chunks(4).map(|words| self.slice(words)));
        let (span, block) = (keys.len(), self.slice(block));
        let rounds = 6 + 4 * span;
        let mut state = self.plus(block, keys[0]);
        let mut round_constant = 1;
        for round in 1..=rounds {
            // AES-256 neither rotates nor adds a constant in odd rounds.
            let rotation = usize::from(round % span == 0);
            let column =
                self.moved(keys[round - 1], |lane| (lane / 4 == 4).then_some(12 + (lane + rotation) % 4));
            let inputs = self.plus(state, column);
            let outputs = self.substitute(inputs);
            if round >= span {
                keys.push(self.next_key(keys[round - span], outputs, round_constant * rotation as u8));
                round_constant = gf8::mul(round_constant, 1 << rotation);
            }
            state = self.moved(outputs, |lane| (lane < BLOCK).then_some((lane + 4 * (lane % 4)) % BLOCK));
            if round < rounds {
                state = self.mix_columns(state);
            }
            state = self.plus(state, keys[round]);
        }
        self.unslice(state)
    }

    /// Each column is the sum of the old ones up to it, the substituted bytes and the constant.
    fn next_key(&mut self, key: Planes, substituted: Planes, constant: u8) -> Planes {
        let substituted = self.moved(substituted, |lane| (lane < BLOCK).then_some(BLOCK + lane % 4));
        let start = self.plus(substituted, spread(constant, 0x1111));
        (0..4).fold(start, |sum, columns| {
            let earlier = self.moved(key, |lane| lane.checked_sub(4 * columns).filter(|_| lane < BLOCK));
            self.plus(sum, earlier)
        })
    }

    fn mix_columns(&mut self, state: Planes) -> Planes {
        [2, 3, 1, 1].into_iter().enumerate().fold([ZERO; 8], |sum, (rows, factor)| {
            let below = self.moved(state, |lane| Some(lane / 4 * 4 + (lane + rows) % 4));
            let term = self.affine(below, |byte| gf8::mul(byte, factor));
            self.plus(sum, term)
        })
    }

    /// The inverse is x²⁵⁴, which takes four products. Squaring is linear, and so free.
    fn substitute(&mut self, x: Planes) -> Planes {
        let x2 = self.squared(x, 1);
        let x3 = self.times(x2, x);
        let x12 = self.squared(x3, 2);
        let x15 = self.times(x12, x3);
        let x240 = self.squared(x15, 4);
        let x252 = self.times(x240, x12);
        let x254 = self.times(x252, x2);
        self.affine(x254, gf8::affine)
    }

    fn squared(&mut self, x: Planes, times: usize) -> Planes {
        self.affine(x, |byte| (0..times).fold(byte, |power, _| gf8::mul(power, power)))
    }

    fn times(&mut self, a: Planes, b: Planes) -> Planes {
        let powers = std::iter::successors(Some(1), |&power| Some(gf8::mul(power, 2)));
        let coefficients = self.karatsuba(&a, &b);
        self.combine(coefficients.into_iter().zip(powers))
    }

    /// The product of two polynomials over GF(2), whose length is one power of two.
    fn karatsuba(&mut self, a: &[Value], b: &[Value]) -> Vec<Value> {
        let half = a.len() / 2;
        if half == 0 {
            return vec![self.and(a[0], b[0])];
        }
        let [folded_a, folded_b] =
            [a, b].map(|x| Vec::from_iter((0..half).map(|i| self.xor(x[i], x[half + i]))));
        let low = self.karatsuba(&a[..half], &b[..half]);
        let high = self.karatsuba(&a[half..], &b[half..]);
        let middle = self.karatsuba(&folded_a, &folded_b);
        let mut product = vec![ZERO; 4 * half - 1];
        for (terms, shift) in [(&low, 0), (&low, half), (&middle, half), (&high, half), (&high, 2 * half)] {
            for (sum, &term) in product[shift..].iter_mut().zip(terms) {
                *sum = self.xor(*sum, term);
            }
        }
        product
    }

    /// Applies to each byte a map that is affine over GF(2).
    fn affine(&mut self, x: Planes, map: impl Fn(u8) -> u8) -> Planes {
        let linear = self.combine((0..8).map(|bit| (x[bit], map(1 << bit) ^ map(0))));
        self.plus(linear, spread(map(0), u32::MAX))
    }

    /// In each lane, the sum of the bytes whose word has that lane set.
    fn combine(&mut self, terms: impl Iterator<Item = (Value, u8)>) -> Planes {
        terms.fold([ZERO; 8], |sum, (word, byte)| {
            self.plus(sum, from_fn(|bit| if byte >> bit & 1 == 1 { word } else { ZERO }))
        })
    }

    fn plus(&mut self, a: Planes, b: Planes) -> Planes {
        from_fn(|bit| self.xor(a[bit], b[bit]))
    }

    fn moved(&mut self, x: Planes, from: impl Fn(usize) -> Option<usize>) -> Planes {
        x.map(|plane| self.shuffle(plane, &from))
    }

    fn slice(&mut self, words: &[Value]) -> Planes {
        from_fn(|bit| {
            (0..4).fold(ZERO, |plane, word| {
                let part =
                    self.shuffle(words[word], |lane| (lane / 4 == word).then_some(8 * (3 - lane % 4) + bit));
                self.xor(plane, part)
            })
        })
    }

    fn unslice(&mut self, planes: Planes) -> Vec<Value> {
        let word = |word: usize| {
            (0..8).fold(ZERO, |sum, bit| {
                let part =
                    self.shuffle(planes[bit], |lane| (lane % 8 == bit).then_some(4 * word + 3 - lane / 8));
                self.xor(sum, part)
            })
        };
        (0..4).map(word).collect()
    }
}

/// A known byte in each of these lanes.
fn spread(byte: u8, lanes: u32) -> Planes {
    from_fn(|bit| Value::Constant(if byte >> bit & 1 == 1 { lanes } else { 0 }))
}

#[cfg(test)]
mod tests {
    use ::aes::cipher::{BlockCipherEncrypt, KeyInit};
    use ::aes::{Aes128, Aes256};
    use blindnotary_crypto::{Gf128, Prg};

    use super::*;

    fn assert_agrees<C: BlockCipherEncrypt + KeyInit>(key_len: usize) {
        let mut builder = Builder::default();
        let [key, block] = [key_len, BLOCK].map(|len| builder.big_endian_inputs(len));
        let encrypted = builder.aes(&key, &block);
        let circuit = builder.finish_big_endian(&encrypted);
        let mut prg = Prg::new(Gf128(1));
        for _ in 0..32 {
            let mut inputs = vec![0; key_len + BLOCK];
            prg.fill_bytes(&mut inputs);
            let mut expected = inputs[key_len..].try_into().unwrap();
            C::new_from_slice(&inputs[..key_len]).unwrap().encrypt_block(&mut expected);
            assert_eq!(circuit.compute(&inputs), expected[..]);
        }
    }

    #[test]
    fn the_circuit_agrees_with_the_standard_library() {
        assert_agrees::<Aes128>(16);
        assert_agrees::<Aes256>(32);
    }
}
