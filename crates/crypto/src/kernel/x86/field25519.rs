//! Eight numbers modulo 2^255 - 19 at once, by AVX-512's 52-bit multiplications.

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable, cast};

const LIMB: u64 = (1 << 51) - 1;

/// Five limbs of 51 bits, lowest first. Every operation takes and gives limbs below 2^51 + 2^15, so that the
/// multiplier, which reads 52 bits, sees all of each.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Elements([__m512i; 5]);

/// Enables the instructions for each function, which makes it safe to call from another such function.
macro_rules! with_ifma {
    ($($function:item)*) => {$(
        #[target_feature(enable = "avx512f,avx512ifma")]
        #[inline]
        $function
    )*};
}
pub(super) use with_ifma;

with_ifma! {
    /// Splits each lane into the part above a limb, and the limb.
    fn split(wide: __m512i) -> (__m512i, __m512i) {
        (_mm512_srli_epi64::<51>(wide), _mm512_and_si512(wide, _mm512_set1_epi64(LIMB as i64)))
    }

    fn times_19(a: __m512i) -> __m512i {
        _mm512_add_epi64(_mm512_add_epi64(a, _mm512_slli_epi64::<1>(a)), _mm512_slli_epi64::<4>(a))
    }
}

impl Elements {
    pub(super) const ZERO: Self = Self::splat([0; 5]);
    pub(super) const ONE: Self = Self::splat([1, 0, 0, 0, 0]);

    pub(super) const fn splat([a, b, c, d, e]: [u64; 5]) -> Self {
        bytemuck::must_cast([[a; 8], [b; 8], [c; 8], [d; 8], [e; 8]])
    }

    /// The low 255 bits of a little-endian number, in every lane.
    pub(super) fn from_bytes(bytes: &[u8; 32]) -> Self {
        let [a, b, c, d]: [u64; 4] = cast(*bytes);
        Self::splat(
            [a, a >> 51 | b << 13, b >> 38 | c << 26, c >> 25 | d << 39, d >> 12].map(|limb| limb & LIMB),
        )
    }
}

impl Elements {
    with_ifma! {
        /// Takes limbs below 2^61, and moves what each has above 51 bits to the next. 2^255 is 19.
        fn carried(wide: [__m512i; 5]) -> Self {
            let [a, b, c, d, e] = [split(wide[0]), split(wide[1]), split(wide[2]), split(wide[3]), split(wide[4])];
            Self([
                _mm512_madd52lo_epu64(a.1, e.0, _mm512_set1_epi64(19)),
                _mm512_add_epi64(b.1, a.0),
                _mm512_add_epi64(c.1, b.0),
                _mm512_add_epi64(d.1, c.0),
                _mm512_add_epi64(e.1, d.0),
            ])
        }

        pub(super) fn add(mut self, other: Self) -> Self {
            for i in 0..5 {
                self.0[i] = _mm512_add_epi64(self.0[i], other.0[i]);
            }
            Self::carried(self.0)
        }

        pub(super) fn sub(self, other: Self) -> Self {
            let mut twice_the_prime = Self::splat([2 * (LIMB - 18), 2 * LIMB, 2 * LIMB, 2 * LIMB, 2 * LIMB]);
            for i in 0..5 {
                twice_the_prime.0[i] = _mm512_sub_epi64(twice_the_prime.0[i], other.0[i]);
            }
            self.add(twice_the_prime)
        }

        pub(super) fn mul(self, other: Self) -> Self {
            // A product's low 52 bits stay in their column. The rest counts twice in the next.
            let [mut lows, mut highs] = [[_mm512_setzero_si512(); 10]; 2];
            for i in 0..5 {
                for j in 0..5 {
                    lows[i + j] = _mm512_madd52lo_epu64(lows[i + j], self.0[i], other.0[j]);
                    highs[i + j + 1] = _mm512_madd52hi_epu64(highs[i + j + 1], self.0[i], other.0[j]);
                }
            }
            // Each column is below 15 * 2^52, so each folded one is below 2^61.
            let mut folded = self.0;
            for i in 0..5 {
                let low = _mm512_add_epi64(lows[i], _mm512_slli_epi64::<1>(highs[i]));
                let high = _mm512_add_epi64(lows[i + 5], _mm512_slli_epi64::<1>(highs[i + 5]));
                folded[i] = _mm512_add_epi64(low, times_19(high));
            }
            Self::carried(folded)
        }

        /// The power 2^n - 1, for n above 0.
        pub(super) fn power_of_ones(self, n: u32) -> Self {
            let mut power = self;
            for bit in (0..n.ilog2()).rev() {
                let lower = power;
                for _ in 0..n >> (bit + 1) {
                    power = power.mul(power);
                }
                power = power.mul(lower);
                if n >> bit & 1 == 1 {
                    power = power.mul(power).mul(self);
                }
            }
            power
        }

        /// `other` in the lanes of `mask`, and `self` in the rest.
        pub(super) fn blend(mut self, mask: __mmask8, other: Self) -> Self {
            for i in 0..5 {
                self.0[i] = _mm512_mask_blend_epi64(mask, self.0[i], other.0[i]);
            }
            self
        }

        /// Each lane copies the lane that the low three bits of its index name.
        pub(super) fn permute(mut self, indices: __m512i) -> Self {
            for limb in &mut self.0 {
                *limb = _mm512_permutexvar_epi64(indices, *limb);
            }
            self
        }

        /// The limbs of the remainder. A value is below twice the prime, and reaches the prime just when adding 19
        /// carries out of bit 255.
        fn canonical(mut self) -> [__m512i; 5] {
            let mut carry = _mm512_set1_epi64(19);
            for limb in self.0 {
                (carry, _) = split(_mm512_add_epi64(limb, carry));
            }
            carry = times_19(carry);
            for limb in &mut self.0 {
                (carry, *limb) = split(_mm512_add_epi64(*limb, carry));
            }
            self.0
        }

        /// The lanes whose remainder is odd.
        pub(super) fn odd(self) -> __mmask8 {
            _mm512_test_epi64_mask(self.canonical()[0], _mm512_set1_epi64(1))
        }

        pub(super) fn negate_where(self, mask: __mmask8) -> Self {
            self.blend(mask, Self::ZERO.sub(self))
        }

        /// Each lane's remainder, little-endian.
        pub(super) fn to_bytes(self) -> [[u8; 32]; 8] {
            let limbs: [[u64; 8]; 5] = cast(self.canonical());
            std::array::from_fn(|lane| {
                let [a, b, c, d, e] = limbs.map(|limb| limb[lane]);
                cast([a | b << 51, b >> 13 | c << 38, c >> 26 | d << 25, d >> 39 | e << 12])
            })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[target_feature(enable = "avx512f,avx512ifma")]
    fn check_extremes() {
        let number = |n: u64| [cast::<_, [u8; 32]>([n, 0, 0, 0]); 8];
        for (low, remainder) in [(LIMB - 18, 0), (LIMB - 17, 1), (LIMB, 18)] {
            assert_eq!(Elements::splat([low, LIMB, LIMB, LIMB, LIMB]).to_bytes(), number(remainder));
        }
        let minus_one = Elements::ZERO.sub(Elements::ONE);
        assert_eq!((minus_one.odd(), minus_one.mul(minus_one).to_bytes()), (0, number(1)));
        // The largest limbs give the same results as the remainder's.
        let largest = Elements::splat([LIMB + (1 << 15); 5]);
        let reduced = Elements::from_bytes(&largest.to_bytes()[0]);
        for (wide, narrow) in [
            (largest.mul(largest), reduced.mul(reduced)),
            (largest.add(largest), reduced.add(reduced)),
            (largest.sub(Elements::ZERO), reduced),
            (Elements::ZERO.sub(largest), Elements::ZERO.sub(reduced)),
        ] {
            assert_eq!(wide.to_bytes(), narrow.to_bytes());
            assert!(cast::<_, [u64; 40]>(wide).iter().all(|&limb| limb <= LIMB + (1 << 15)));
        }
    }

    #[test]
    fn extreme_limbs_reduce_properly() {
        if is_x86_feature_detected!("avx512ifma") {
            // SAFETY: the feature was just detected, and implies the other.
            unsafe { check_extremes() }
        }
    }
}
