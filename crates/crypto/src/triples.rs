//! Long sums of products under pseudorandom coefficients.

use zeroize::Zeroize;

use crate::{Gf128, Lanes, Planes, Prg, Vectorized, vectorized};

/// Triples that are summed at a time.
const LEN: usize = Planes::LEN;

/// Gives Σ χ·a·b and Σ χ·c over any number of triples, where each χ is the next block of a keystream.
///
/// Triples wait until there are 128, which is when products and AES are cheapest without their instructions.
pub struct TripleSums {
    coefficients: Prg,
    waiting: Box<Columns>,
    len: usize,
    sums: [Gf128; 2],
}

/// Each a, b and c, and then each χ.
#[repr(align(64))]
struct Columns([[Gf128; LEN]; 4]);

impl TripleSums {
    /// Empty sums, with the coefficients of this seed.
    pub fn new(seed: Gf128) -> Self {
        let waiting = Box::new(Columns([[Gf128::ZERO; LEN]; 4]));
        Self { coefficients: Prg::new(seed), waiting, len: 0, sums: [Gf128::ZERO; 2] }
    }

    /// Adds a triple for each position of a, b and c. Panics if their lengths differ.
    #[inline]
    pub fn add(&mut self, columns: [&[Gf128]; 3]) {
        let count = columns[0].len();
        assert!(columns[1].len() == count && columns[2].len() == count);
        let mut done = 0;
        while done < count {
            let taken = (LEN - self.len).min(count - done);
            for (waiting, column) in self.waiting.0.iter_mut().zip(columns) {
                waiting[self.len..][..taken].copy_from_slice(&column[done..][..taken]);
            }
            self.len += taken;
            done += taken;
            if self.len == LEN {
                self.sums();
            }
        }
    }

    /// Both sums so far.
    pub fn sums(&mut self) -> [Gf128; 2] {
        if self.len > 0 {
            let (used, unused) = self.waiting.0[3].split_at_mut(std::mem::take(&mut self.len));
            self.coefficients.fill(used);
            unused.fill(Gf128::ZERO);
            crate::xor_into(&mut self.sums, &vectorized(&*self.waiting));
        }
        self.sums
    }

    /// The keystream, just past the coefficient of the last triple. Later triples go on from where the caller leaves it.
    pub fn coefficients(&mut self) -> &mut Prg {
        self.sums();
        &mut self.coefficients
    }
}

impl Drop for TripleSums {
    fn drop(&mut self) {
        self.waiting.0.as_flattened_mut().zeroize();
        self.sums.zeroize();
    }
}

impl Vectorized for &Columns {
    type Output = [Gf128; 2];

    #[inline(always)]
    fn run<L: Lanes>(self) -> [Gf128; 2] {
        let [a, b, c, chi] = &self.0;
        if !L::CHEAP_PRODUCTS {
            let chi = Planes::new(*chi);
            return [(Planes::new(*a) * Planes::new(*b) * chi).total(), (Planes::new(*c) * chi).total()];
        }
        let [mut products, mut results] = [L::NOTHING; 2];
        for at in (0..LEN).step_by(L::WIDTH) {
            let chi = L::load(&chi[at..]);
            products = products ^ L::reduce(L::load(&a[at..]).times(L::load(&b[at..]))).times(chi);
            results = results ^ L::load(&c[at..]).times(chi);
        }
        [L::reduce(products).total(), L::reduce(results).total()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kernel::Level;

    fn plain([a, b, c, chi]: [&[Gf128]; 4]) -> [Gf128; 2] {
        (0..a.len()).fold([Gf128::ZERO; 2], |[products, results], i| {
            [products ^ (chi[i] * a[i] * b[i]), results ^ (chi[i] * c[i])]
        })
    }

    #[test]
    fn each_triple_has_the_next_coefficient_however_they_arrive() {
        let mut prg = Prg::new(Gf128(1));
        let mut coefficients = Prg::new(Gf128(2));
        let mut sums = TripleSums::new(Gf128(2));
        let mut expected = [Gf128::ZERO; 2];
        for len in [0, 32, 96, 300, 1, 127, 5] {
            let [a, b, c] = [(); 3].map(|()| prg.blocks(len));
            sums.add([&a, &b, &c]);
            crate::xor_into(&mut expected, &plain([&a, &b, &c, &coefficients.blocks(len)]));
            if len == 1 {
                assert_eq!(sums.coefficients().blocks(3), coefficients.blocks(3));
            }
        }
        assert_eq!(sums.sums(), expected);
    }

    #[test]
    fn every_level_gives_the_same_sums() {
        let mut columns = Columns([[Gf128::ZERO; LEN]; 4]);
        Prg::new(Gf128(3)).fill(columns.0.as_flattened_mut());
        for level in Level::all() {
            assert_eq!(
                level.run(&columns),
                plain(columns.0.each_ref().map(|column| &column[..])),
                "{level:?}"
            );
        }
    }
}
