//! The compression functions of SHA-256 and SHA-384 (FIPS 180-4) as circuits.
//!
//! States and blocks are lists of 32-bit values, the most significant first, so a word of SHA-384 is two.

use std::sync::LazyLock;

use crypto_bigint::U256;

use super::Rotations;
use super::builder::{Builder, Value};

/// A hash function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hash {
    /// With 32-bit words and 64 rounds.
    Sha256,
    /// SHA-512 from another initial state, cut to 48 bytes.
    Sha384,
}

/// One of the hash's words.
type Word = Vec<Value>;

/// The first 64 fractional bits of the `degree`th roots of the first `N` primes.
fn root_fractions<const N: usize>(degree: u32) -> [u64; N] {
    let mut primes = (2_u32..).filter(|&n| (2..n).all(|divisor| n % divisor != 0));
    let power = |base| (0..degree).fold(U256::ONE, |power, _| power.wrapping_mul(&U256::from_u128(base)));
    std::array::from_fn(|_| {
        let scaled = U256::from_u32(primes.next().expect("there is always another prime")) << (64 * degree);
        let root = (0..68).rev().fold(0_u128, |root, bit| {
            let larger = root | 1 << bit;
            if power(larger) <= scaled { larger } else { root }
        });
        root as u64
    })
}

/// SHA-256 takes the upper half of each.
static ROUND_CONSTANTS: LazyLock<[u64; 80]> = LazyLock::new(|| root_fractions(3));

impl Hash {
    /// Bytes in a state.
    pub fn state_len(self) -> usize {
        32 * self.limbs()
    }

    /// Bytes in a block.
    pub fn block_len(self) -> usize {
        64 * self.limbs()
    }

    /// Bytes in a digest, which is the start of the last state.
    pub fn digest_len(self) -> usize {
        match self {
            Self::Sha256 => 32,
            Self::Sha384 => 48,
        }
    }

    /// 32-bit values in a word.
    pub(super) fn limbs(self) -> usize {
        match self {
            Self::Sha256 => 1,
            Self::Sha384 => 2,
        }
    }

    pub(super) fn round_count(self) -> usize {
        match self {
            Self::Sha256 => 64,
            Self::Sha384 => 80,
        }
    }

    /// The amounts of σ0, σ1, Σ0 and Σ1. The last of each σ is a shift, and the others are rotations.
    fn amounts(self) -> [[usize; 3]; 4] {
        match self {
            Self::Sha256 => [[7, 18, 3], [17, 19, 10], [2, 13, 22], [6, 11, 25]],
            Self::Sha384 => [[1, 8, 7], [19, 61, 6], [28, 34, 39], [14, 18, 41]],
        }
    }

    /// As many of a number's leading bits as a word has.
    fn leading(self, number: u64) -> Word {
        [number >> 32, number][..self.limbs()].iter().map(|&limb| Value::Constant(limb as u32)).collect()
    }

    pub(super) fn initial_state(self) -> Vec<Value> {
        let roots: [u64; 16] = root_fractions(2);
        roots[8 * (self.limbs() - 1)..][..8].iter().flat_map(|&root| self.leading(root)).collect()
    }

    pub(super) fn compress(self, builder: &mut Builder, state: &[Value], block: &[Value]) -> Vec<Value> {
        let addends = self.addends(builder, block);
        self.run_rounds(builder, state, &addends)
    }

    /// For each round, the message's word and the round's constant.
    pub(super) fn addends(self, builder: &mut Builder, block: &[Value]) -> Vec<Vec<Word>> {
        let [low, high, ..] = self.amounts();
        let mut words: Vec<Word> = block.chunks(self.limbs()).map(Word::from).collect();
        for t in 16..self.round_count() {
            let low = sigma(builder, &words[t - 15], low, false);
            let high = sigma(builder, &words[t - 2], high, false);
            words.push(sum(builder, &[words[t - 16].clone(), low, words[t - 7].clone(), high]));
        }
        let constants = ROUND_CONSTANTS.iter().map(|&constant| self.leading(constant));
        words.into_iter().zip(constants).map(|(word, constant)| vec![word, constant]).collect()
    }

    /// The sums of a public block's [addends](Self::addends), as 32-bit values.
    pub(super) fn plain_addends(self, block: &[u8]) -> Vec<u32> {
        let ([low, high, ..], width) = (self.amounts(), 32 * self.limbs());
        let number = |bytes: &[u8]| bytes.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        let mut words: Vec<u64> = block.chunks(width / 8).map(number).collect();
        for t in 16..self.round_count() {
            let low = plain_sigma(words[t - 15], width, low, false);
            let high = plain_sigma(words[t - 2], width, high, false);
            let sum = [low, words[t - 7], high].into_iter().fold(words[t - 16], u64::wrapping_add);
            words.push(sum & u64::MAX >> (64 - width));
        }
        let sums = words.iter().zip(*ROUND_CONSTANTS).map(|(word, k)| word.wrapping_add(k >> (64 - width)));
        sums.flat_map(|sum| (0..self.limbs()).rev().map(move |limb| (sum >> (32 * limb)) as u32)).collect()
    }

    /// The rounds, each adding its `addends`, and the final addition of the old state.
    pub(super) fn run_rounds(
        self,
        builder: &mut Builder,
        state: &[Value],
        addends: &[Vec<Word>],
    ) -> Vec<Value> {
        let [.., of_a, of_e] = self.amounts();
        let limbs = self.limbs();
        let state: [Word; 8] = std::array::from_fn(|i| state[i * limbs..][..limbs].to_vec());
        let mut working = state.clone();
        for addends in addends {
            let [a, b, c, d, e, f, g, h] = working;
            let sigma_e = sigma(builder, &e, of_e, true);
            let choice = (0..limbs).map(|i| builder.select(e[i], f[i], g[i])).collect();
            let common = sum(builder, &[&addends[..], &[h, sigma_e, choice]].concat());
            let sigma_a = sigma(builder, &a, of_a, true);
            let majority = (0..limbs).map(|i| {
                let differ = builder.xor(b[i], c[i]);
                builder.select(differ, a[i], b[i])
            });
            let terms = [sigma_a, majority.collect(), common.clone()];
            working = [sum(builder, &terms), a, b, c, sum(builder, &[d, common]), e, f, g];
        }
        state.into_iter().zip(working).flat_map(|(old, new)| sum(builder, &[old, new])).collect()
    }
}

/// The XOR of `x` moved right by three amounts. The first two rotate, and the last does if `rotates`.
fn sigma(builder: &mut Builder, x: &[Value], amounts: [usize; 3], rotates: bool) -> Word {
    let width = 32 * x.len();
    if let Some(known) = number(x) {
        return constant(plain_sigma(known, width, amounts, rotates), x.len());
    }
    if let [x] = *x {
        return vec![builder.rotations(x, Rotations::new(amounts, rotates))];
    }
    let mut result = vec![Value::Constant(0); x.len()];
    for (by, rotates) in amounts.into_iter().zip([true, true, rotates]) {
        for (to, limb) in result.iter_mut().rev().enumerate() {
            for (from, &source) in x.iter().rev().enumerate() {
                let lane = |lane: usize| {
                    let bit = 32 * to + lane + by;
                    ((rotates || bit < width) && bit % width / 32 == from).then_some(bit % 32)
                };
                if (0..32).any(|i| lane(i).is_some()) {
                    let part = builder.shuffle(source, lane);
                    *limb = builder.xor(*limb, part);
                }
            }
        }
    }
    result
}

/// [`sigma`] of a number of `width` bits. The result's higher bits mean nothing.
fn plain_sigma(x: u64, width: usize, [a, b, c]: [usize; 3], rotates: bool) -> u64 {
    let moved = |by: usize, rotates| x >> by | if rotates { x << (width - by) } else { 0 };
    moved(a, true) ^ moved(b, true) ^ moved(c, rotates)
}

/// A word's value, if that is known.
fn number(word: &[Value]) -> Option<u64> {
    word.iter().try_fold(0, |number, limb| Some(number << 32 | u64::from(limb.constant()?)))
}

/// The word with a number's lowest limbs.
fn constant(number: u64, limbs: usize) -> Word {
    (0..limbs).rev().map(|i| Value::Constant((number >> (32 * i)) as u32)).collect()
}

/// The wrapping sum. All the constants together cost one addition. Terms are added in order, so the
/// one that is ready last should come last.
pub(super) fn sum(builder: &mut Builder, terms: &[Word]) -> Word {
    let limbs = terms[0].len();
    let mut total = 0_u64;
    let mut rest = Vec::new();
    for term in terms {
        match number(term) {
            Some(number) => total = total.wrapping_add(number),
            None => rest.push(term.clone()),
        }
    }
    let constant = constant(total, limbs);
    if rest.is_empty() || constant.iter().any(|limb| limb.constant() != Some(0)) {
        rest.insert(0, constant);
    }
    let add = |a: Word, b: Word| match limbs {
        1 => vec![builder.add(a[0], b[0])],
        _ => builder.add_wide(&a, &b, 0).0,
    };
    rest.into_iter().reduce(add).expect("there is a term")
}
