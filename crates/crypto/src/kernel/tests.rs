//! Every level that this processor has, against the definitions, at lengths that reach each tail loop.

use super::Level;
use crate::{Aes, Ccr, Gf128, Keystreams, Lanes, Prg, RUN, RUN_STRIDE, Row, Run, Tccr, Vectorized};

const LENGTHS: [usize; 10] = [0, 1, 3, 4, 7, 8, 31, 32, 39, 135];

fn each_level_and_length(test: impl Fn(Level, usize, &mut Prg)) {
    for level in Level::all() {
        for len in LENGTHS {
            test(level, len, &mut Prg::new(Gf128(len as u128)));
        }
    }
}

fn reference_aes(key: Gf128, block: u128) -> Gf128 {
    Aes::at(Level::Portable { sliced: false }, key).encrypt_n([Gf128(block)])[0]
}

/// Under an emulator, this is what shows that the other tests reach the vector kernels.
#[test]
#[cfg(target_arch = "aarch64")]
fn arms_kernels_are_found_if_the_processor_has_aes() {
    let found = Level::all().any(|level| matches!(level, Level::Hardware(_)));
    assert_eq!(found, aes::hardware_accelerated());
}

#[test]
fn products() {
    each_level_and_length(|level, len, prg| {
        let mut a = prg.blocks(len);
        let mut b = prg.blocks(len);
        let scalar = prg.block();
        if len > 0 {
            // All ones give the portable multiplier its longest carries.
            (a[0], b[0]) = (Gf128(u128::MAX), Gf128(u128::MAX));
        }
        let products: Vec<_> = a.iter().zip(&b).map(|(a, &b)| a.mul_const(b)).collect();
        assert!((0..len).all(|i| level.mul(a[i], b[i]) == products[i]), "{level:?}");
        assert_eq!(level.dot(&a, &b), products.iter().fold(Gf128::ZERO, |sum, &p| sum ^ p), "{level:?}");
        let mut out = vec![Gf128::ZERO; len];
        level.mul_slices(&a, &b, &mut out);
        assert_eq!(out, products, "{level:?}");
        level.scale(&a, scalar, &mut out);
        assert!((0..len).all(|i| out[i] == a[i].mul_const(scalar)), "{level:?}");
    });
}

#[test]
fn lanes() {
    /// For each i: `a[i] * scalar + a[i]^2 + a[i]` if bit 5 of `bytes[i]` is set, and zero otherwise.
    struct Job<'a>(&'a [Gf128], Gf128, &'a [u8]);
    impl Vectorized for Job<'_> {
        type Output = Vec<Gf128>;
        fn run<L: Lanes>(self) -> Vec<Gf128> {
            let mut out = vec![Gf128::ZERO; self.0.len()];
            let squares = self.0.iter().fold(Gf128::ZERO, |sum, a| sum ^ a.mul_const(*a));
            assert_eq!(L::reduce(L::dot(self.0, self.0)).total(), squares);
            for at in (0..out.len()).step_by(L::WIDTH) {
                let a = L::load_some(&self.0[at..]);
                let sum = L::reduce(L::NOTHING ^ a.times(L::splat(self.1)) ^ a.times(a)) ^ a;
                (sum & L::bit_masks(&self.2[at..], 5)).store_some(&mut out[at..]);
            }
            out
        }
    }
    each_level_and_length(|level, len, prg| {
        let a = prg.blocks(len);
        let scalar = prg.block();
        let mut bytes = vec![0; len + 3];
        prg.fill_bytes(&mut bytes);
        let expected =
            a.iter().zip(&bytes).map(|(&a, byte)| (a.mul_const(scalar ^ a) ^ a).mask(byte & 32 != 0));
        assert!(expected.eq(level.run(Job(&a, scalar, &bytes))), "{level:?}");
    });
}

#[test]
fn lanes_by_halves_and_their_hashes() {
    struct Job<'a>(&'a [Gf128], &'a Tccr);
    impl Vectorized for Job<'_> {
        type Output = [[Gf128; 4]; 8];
        fn run<L: Lanes>(self) -> Self::Output {
            let mut out = Self::Output::default();
            for at in (0..4).step_by(L::WIDTH) {
                let a = L::load(&self.0[at..]);
                let b = L::gather([4, 5, 6, 7].map(|i| &self.0[at + i]));
                let mut hashes = [[a, b]; 13];
                L::hash(self.1, &mut hashes, &[[b, a]; 13]);
                let x = hashes[0][0];
                let y = hashes[12][1];
                for (out, lanes) in out.iter_mut().zip([
                    a.lows(b),
                    a.highs(b),
                    a.odd_halves(),
                    a.negative_halves(),
                    a.add_halves(b.shift_left(3) ^ b.shift_right(61)),
                    x,
                    y,
                    L::spread(self.0[8].0 as u8 >> at),
                ]) {
                    lanes.store(&mut out[at..]);
                }
            }
            out
        }
    }
    each_level_and_length(|level, _, prg| {
        let blocks = prg.blocks(12);
        let key = prg.block();
        let out = level.run(Job(&blocks, &Tccr(Aes::at(level, key))));
        for i in 0..4 {
            let [[a0, a1], [b0, b1]] = [blocks[i], blocks[4 + i]].map(bytemuck::cast::<_, [u64; 2]>);
            let hash = |block: Gf128, tweak: Gf128| {
                let mut hash = [block];
                Tccr::new(key).hash(&[block], Gf128::ZERO, tweak.0, &mut hash);
                bytemuck::cast(hash)
            };
            let expected = [
                [a0, b0],
                [a1, b1],
                [a0 % 2 * u64::MAX, a1 % 2 * u64::MAX],
                [(a0 >> 63) * u64::MAX, (a1 >> 63) * u64::MAX],
                [a0.wrapping_add(b0.rotate_left(3)), a1.wrapping_add(b1.rotate_left(3))],
                hash(blocks[i], blocks[4 + i]),
                hash(blocks[4 + i], blocks[i]),
                [u64::from(blocks[8].bit(i)) * u64::MAX; 2],
            ];
            assert_eq!(out.map(|lanes| lanes[i]), expected.map(bytemuck::cast), "{level:?}");
        }
    });
}

#[test]
fn transposition() {
    each_level_and_length(|level, width, prg| {
        let rows = prg.blocks(128 * width);
        let mut columns = prg.blocks(128 * width);
        level.transpose(&rows, &mut columns);
        for (j, column) in columns.iter().enumerate() {
            assert!((0..128).all(|i| column.bit(i) == rows[i * width + j / 128].bit(j % 128)), "{level:?}");
        }
    });
}

#[test]
fn the_example_of_fips_197() {
    let block = |n: u128| Gf128::from_bytes(n.to_be_bytes());
    for level in Level::all() {
        let cipher = Aes::at(level, block(0x000102030405060708090a0b0c0d0e0f));
        let encrypted = cipher.encrypt_n([block(0x00112233445566778899aabbccddeeff); 3]);
        assert_eq!(encrypted, [block(0x69c4e0d86a7b0430d8cdb78070b4c55a); 3], "{level:?}");
    }
}

#[test]
fn keystreams_and_hashes_count_across_carries() {
    each_level_and_length(|level, len, prg| {
        for first in [5, (7 << 64) - 34, u128::MAX - 2] {
            let key = prg.block();
            let offset = prg.block();
            let inputs = prg.blocks(len);
            let cipher = Aes::at(level, key);
            let mut stream = inputs.clone();
            let mut hashes = inputs.clone();
            cipher.keystream(first, &mut stream);
            cipher.tweaked_hash(&inputs, offset, first, &mut hashes);
            for i in 0..len {
                let counter = first.wrapping_add(i as u128);
                let inner = reference_aes(key, inputs[i].0 ^ offset.0);
                assert_eq!(stream[i], reference_aes(key, counter), "{level:?}");
                assert_eq!(hashes[i], reference_aes(key, inner.0 ^ counter) ^ inner, "{level:?}");
            }
        }
    });
}

/// Moves each row's hashes to its place in the second slice, and clears the row.
struct HashRows<'a>(Ccr, &'a mut [Row], &'a mut [Row]);

impl Vectorized for HashRows<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        L::hash_rows(&self.0, self.1, |number, row, hashes| {
            (*row, self.2[number]) = (Row::default(), *hashes)
        });
    }
}

#[test]
fn hashes_without_a_tweak() {
    each_level_and_length(|level, len, prg| {
        let key = prg.block();
        let inputs = prg.blocks(16 * len);
        let mut rows = inputs.clone();
        let mut hashes = inputs.clone();
        level.run(HashRows(Ccr::at(level, key), rows.as_chunks_mut().0, hashes.as_chunks_mut().0));
        assert!(rows.iter().all(|&block| block == Gf128::ZERO), "{level:?}");
        for (input, hash) in inputs.into_iter().zip(hashes) {
            let [low, high]: [u64; 2] = bytemuck::cast(input);
            let mixed: Gf128 = bytemuck::cast([high, low ^ high]);
            let permuted = reference_aes(key, mixed.0 ^ key.0) ^ Ccr::new(key).outer_keys()[1];
            assert_eq!(hash, permuted ^ mixed, "{level:?}");
        }
    });
}

/// FIPS 197, appendix A.1.
#[test]
fn the_last_round_key_is_the_standards() {
    let [key, last] = [0x2b7e151628aed2a6abf7158809cf4f3c_u128, 0xd014f9a8c9ee2589e13f0cc8b6630ca6];
    let keys = [key, last].map(|key| Gf128(key.swap_bytes()));
    Level::all().for_each(|level| assert_eq!(Ccr::at(level, keys[0]).outer_keys(), keys, "{level:?}"));
}

#[test]
fn sums_of_keystreams() {
    each_level_and_length(|level, width, prg| {
        for bits in [0, 1, 4, 5, 8] {
            // The runs' numbers carry through three bytes.
            let seeds = prg.blocks(1 << bits);
            let first = (3 << 64) + 0xffff_fee0;
            let mut rows = vec![Run([prg.block(); RUN]); (bits + 1) * width.div_ceil(RUN)];
            Keystreams::at(level, &seeds).sums(first, width, &mut rows);
            for (i, j) in (0..width).flat_map(|i| (0..=bits).map(move |j| (i, j))) {
                let sum = rows[i / RUN * (bits + 1) + j].0[i % RUN];
                let counter = first + (i / RUN * RUN_STRIDE + i % RUN) as u128;
                let chosen = (0..seeds.len()).filter(|x| j == bits || (x >> j) & 1 == 1);
                let expected = chosen.fold(Gf128::ZERO, |sum, x| sum ^ reference_aes(seeds[x], counter));
                assert_eq!(sum, expected, "{level:?}");
            }
        }
    });
}
