//! The pieces of HMAC for parties who split its work. Every input and output is a string of bytes,
//! and a state is spelled as a digest would be.
//!
//! A block's *addends* are what each round takes from it, so whoever knows the block can work them
//! out without the other party.

use std::sync::OnceLock;

use sha2::block_api::{compress256, compress512};
use zeroize::Zeroizing;

use super::builder::{Builder, Value};
use super::sha2::{Hash, sum};
use super::{Circuit, bytes};

/// One circuit for each hash, built at its first use.
type Circuits = [OnceLock<Circuit>; 2];

/// Whole circuits.
impl Hash {
    /// From a state and a block's addends: the next state.
    pub fn rounds(self) -> &'static Circuit {
        static CIRCUITS: Circuits = [const { OnceLock::new() }; 2];
        CIRCUITS[self as usize].get_or_init(|| {
            let mut builder = Builder::default();
            let state = builder.big_endian_inputs(self.state_len());
            let next = self.take_addends(&mut builder, &state);
            builder.finish_big_endian(&next)
        })
    }

    /// From an inner hash: the addends of the block that the outer hash takes.
    pub fn digest_addends(self) -> &'static Circuit {
        static CIRCUITS: Circuits = [const { OnceLock::new() }; 2];
        CIRCUITS[self as usize].get_or_init(|| {
            let mut builder = Builder::default();
            let digest = builder.big_endian_inputs(self.digest_len());
            let addends = self.summed_addends(&mut builder, &self.padded(&digest));
            builder.finish(&addends)
        })
    }

    /// From two digests: a word of ones if they are equal, and of zeros if not.
    pub fn equal(self) -> &'static Circuit {
        static CIRCUITS: Circuits = [const { OnceLock::new() }; 2];
        CIRCUITS[self as usize].get_or_init(|| {
            let mut builder = Builder::default();
            let [a, b] = [(); 2].map(|()| builder.big_endian_inputs(self.digest_len()));
            let ones = Value::Constant(u32::MAX);
            let lanes = a.into_iter().zip(b).fold(ones, |lanes, (a, b)| {
                let same = [b, ones].into_iter().fold(a, |sum, term| builder.xor(sum, term));
                builder.and(lanes, same)
            });
            let equal = [16, 8, 4, 2, 1].into_iter().fold(lanes, |lanes, by| {
                let rotated = builder.rotate_right(lanes, by);
                builder.and(lanes, rotated)
            });
            builder.finish(&[equal])
        })
    }
}

/// Parts of larger circuits.
impl Hash {
    /// The inner and the outer state under a key.
    pub fn keyed_states(self, builder: &mut Builder, key: &[Value]) -> [Vec<Value>; 2] {
        [0x3636_3636, 0x5c5c_5c5c].map(|pad| {
            let words = (0..self.block_len() / 4).map(|i| key.get(i).copied().unwrap_or(Value::Constant(0)));
            let block: Vec<Value> = words.map(|word| builder.xor(word, Value::Constant(pad))).collect();
            self.compress(builder, &self.initial_state(), &block)
        })
    }

    /// The HMAC of a message.
    pub fn mac(self, builder: &mut Builder, key: &[Value], message: &[Value]) -> Vec<Value> {
        let [inner, outer] = self.keyed_states(builder, key);
        let digest = self.digest(builder, &inner, message);
        self.digest(builder, &outer, &digest)
    }

    /// The HMAC of a known message that fits one block, from its key's two states.
    pub fn mac_of_known(
        self,
        builder: &mut Builder,
        [inner, outer]: &[Vec<Value>; 2],
        message: &[u8],
    ) -> Vec<Value> {
        let block = Value::constants(&[message, &self.padding(message.len())].concat());
        let digest = self.compress(builder, inner, &block);
        self.digest(builder, outer, &digest[..self.digest_len() / 4])
    }

    /// The digest of a message, from the state after the block of key.
    pub fn digest(self, builder: &mut Builder, state: &[Value], message: &[Value]) -> Vec<Value> {
        let blocks = self.padded(message);
        let compress = |state: Vec<Value>, block| self.compress(builder, &state, block);
        blocks.chunks(self.block_len() / 4).fold(state.to_vec(), compress)[..self.digest_len() / 4].to_vec()
    }

    /// Takes an inner hash's [addends](Self::digest_addends) as the next inputs, and gives the HMAC.
    pub fn finish_mac(self, builder: &mut Builder, outer: &[Value]) -> Vec<Value> {
        self.take_addends(builder, outer)[..self.digest_len() / 4].to_vec()
    }

    fn take_addends(self, builder: &mut Builder, state: &[Value]) -> Vec<Value> {
        let mut word = || (0..self.limbs()).map(|_| builder.input()).collect();
        let addends: Vec<_> = (0..self.round_count()).map(|_| vec![word()]).collect();
        self.run_rounds(builder, state, &addends)
    }

    fn summed_addends(self, builder: &mut Builder, block: &[Value]) -> Vec<Value> {
        self.addends(builder, block).iter().flat_map(|terms| sum(builder, terms)).collect()
    }

    fn padded(self, message: &[Value]) -> Vec<Value> {
        [message, &Value::constants(&self.padding(4 * message.len()))].concat()
    }
}

/// The same in the clear. Each message follows HMAC's block of key.
impl Hash {
    /// A message's digest, from the state after the block of key.
    pub fn resume(self, state: &[u8], message: &[u8]) -> Zeroizing<Vec<u8>> {
        let blocks = Zeroizing::new([message, &self.padding(message.len())].concat());
        let mut digest = Zeroizing::new(Vec::with_capacity(self.state_len()));
        match self {
            Self::Sha256 => {
                let words = std::array::from_fn(|i| u32::from_be_bytes(state.as_chunks().0[i]));
                let mut words = Zeroizing::new(words);
                compress256(&mut words, blocks.as_chunks().0);
                digest.extend(words.iter().flat_map(|word| word.to_be_bytes()));
            }
            Self::Sha384 => {
                let words = std::array::from_fn(|i| u64::from_be_bytes(state.as_chunks().0[i]));
                let mut words = Zeroizing::new(words);
                compress512(&mut words, blocks.as_chunks().0);
                digest.extend(words.iter().flat_map(|word| word.to_be_bytes()));
            }
        }
        digest.truncate(self.digest_len());
        digest
    }

    /// The addends of each block of a public message.
    pub fn public_addends(self, message: &[u8]) -> Vec<Vec<u8>> {
        let blocks = [message, &self.padding(message.len())].concat();
        blocks.chunks(self.block_len()).map(|block| bytes(&self.plain_addends(block))).collect()
    }

    /// How many blocks a message of this length takes.
    pub fn blocks(self, len: usize) -> usize {
        (len + 1 + self.block_len() / 8).div_ceil(self.block_len())
    }

    fn padding(self, len: usize) -> Vec<u8> {
        let mut padding = vec![0; self.blocks(len) * self.block_len() - len - 8];
        padding[0] = 0x80;
        padding.extend((8 * (self.block_len() + len) as u64).to_be_bytes());
        padding
    }
}

#[cfg(test)]
mod tests;
