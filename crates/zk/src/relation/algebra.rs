//! The three kinds of value that constraints are evaluated on.
//!
//! Each constraint is written once. On [`Bit`] it computes the witness. On [`Poly`] it gives the prover a
//! polynomial in X whose constant term is the constraint's value, because a committed bit is `bit + tag·X`.
//! On [`Gf128`] it gives the verifier that polynomial's value at X = 1/Δ.

use std::ops::{BitXor, Mul};

use blindnotary_crypto::Gf128;
use zeroize::{DefaultIsZeroes, Zeroize, Zeroizing};

use crate::parallel;

/// The highest degree of any constraint: a slot's content times the bits of its position. End symbols can
/// take the longest text past a power of two.
pub const MAX_DEGREE: usize = 1 + (super::reading::MAX_TEXT.ilog2() as usize + 1);

// A step of an automaton has the bits of a byte, and of a state's number.
const _: () = assert!(8 + super::MAX_STATES.ilog2() as usize <= MAX_DEGREE);

/// A commutative ring of characteristic 2, in which `^` adds.
pub trait Ring: Copy + BitXor<Output = Self> + Mul<Output = Self> {
    fn bit(value: bool) -> Self;

    fn zero() -> Self {
        Self::bit(false)
    }

    /// One plus this, which for a bit is its negation.
    fn not(self) -> Self {
        self ^ Self::bit(true)
    }
}

/// A ring that contains GF(2^128).
pub trait Algebra: Ring + Mul<Gf128, Output = Self> + Zeroize + Send + Sync {
    /// What X stands for.
    type X: Copy + Sync;

    fn constant(value: Gf128) -> Self;

    /// `constant + slope·X`.
    fn line(constant: Gf128, slope: Gf128, x: Self::X) -> Self;

    /// [`Self::line`], for a constant that is 0 or 1.
    fn line_from_bit(bit: bool, slope: Gf128, x: Self::X) -> Self {
        Self::line(Ring::bit(bit), slope, x)
    }

    /// The product with the field's generator x, which takes only shifts.
    fn shifted(self) -> Self;

    /// Large values gain from doing this in place.
    fn set_sum(&mut self, left: &Self, right: &Self) {
        *self = *left ^ *right;
    }

    fn set_product(&mut self, left: &Self, right: &Self) {
        *self = *left * *right;
    }
}

pub fn sum<R: Ring>(terms: impl IntoIterator<Item = R>) -> R {
    terms.into_iter().fold(R::zero(), BitXor::bitxor)
}

/// The [`sum`] of `term` for each of `items`, on all threads. A term costs about this many `products`.
pub fn shared_sum<T: Sync, V: Algebra>(items: &[T], products: usize, term: impl Fn(&T) -> V + Sync) -> V {
    let parts = Zeroizing::new(parallel::chunks(items, products, |_, items| sum(items.iter().map(&term))));
    sum(parts.iter().copied())
}

/// A byte's bits, least significant first.
pub type Octet<R> = [R; 8];

pub fn octet<R: Ring>(byte: u8) -> Octet<R> {
    std::array::from_fn(|place| R::bit(byte >> place & 1 == 1))
}

pub fn xor<R: Ring>(left: Octet<R>, right: Octet<R>) -> Octet<R> {
    std::array::from_fn(|place| left[place] ^ right[place])
}

/// The sum of `values[i]·weights[i]`.
pub fn weigh<V: Algebra>(values: &[V], weights: &[Gf128]) -> V {
    sum(values.iter().zip(weights).map(|(&value, &weight)| value * weight))
}

/// The element whose coefficients are `bits`, lowest first.
pub fn spelled<V: Algebra>(bits: impl DoubleEndedIterator<Item = V>) -> V {
    bits.rfold(V::zero(), |higher, bit| higher.shifted() ^ bit)
}

/// `1, base, base^2, ...`
pub fn powers<const N: usize>(base: Gf128) -> [Gf128; N] {
    let mut next = Gf128::ONE;
    std::array::from_fn(|_| {
        let power = next;
        next *= base;
        power
    })
}

/// An element of GF(2).
#[derive(Clone, Copy, Default)]
pub struct Bit(pub bool);

impl DefaultIsZeroes for Bit {}

impl Bit {
    /// The lowest `len` bits of `number`.
    pub fn spell(number: usize, len: usize) -> impl Iterator<Item = Self> {
        (0..len).map(move |place| Self(number >> place & 1 == 1))
    }

    /// The byte that has these bits, of which there are at most eight.
    pub fn pack(bits: &[Bit]) -> u8 {
        bits.iter().rev().fold(0, |byte, bit| byte << 1 | u8::from(bit.0))
    }
}

impl BitXor for Bit {
    type Output = Self;
    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

#[expect(clippy::suspicious_arithmetic_impl, reason = "multiplication in GF(2) is and")]
impl Mul for Bit {
    type Output = Self;
    fn mul(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Ring for Bit {
    fn bit(value: bool) -> Self {
        Self(value)
    }
}

impl Ring for Gf128 {
    fn bit(value: bool) -> Self {
        Gf128(u128::from(value))
    }
}

impl Algebra for Gf128 {
    type X = Gf128;

    fn constant(value: Gf128) -> Self {
        value
    }

    fn line(constant: Gf128, slope: Gf128, x: Gf128) -> Self {
        constant ^ (slope * x)
    }

    fn shifted(self) -> Self {
        self.mul_x()
    }
}

/// A polynomial over GF(2^128). Its degree is formal: it follows the operations, never the coefficients.
#[derive(Clone, Copy, Default)]
pub struct Poly {
    coefficients: [Gf128; MAX_DEGREE + 1],
    degree: usize,
    /// Whether the constant term can only be 0 or 1, which then takes no products. This is formal too.
    starts_with_bit: bool,
}

impl DefaultIsZeroes for Poly {}

impl Poly {
    /// Lowest degree first.
    pub fn coefficients(&self) -> &[Gf128; MAX_DEGREE + 1] {
        &self.coefficients
    }

    /// The coefficient of this degree, times `factor`.
    #[inline]
    fn times(&self, degree: usize, factor: Gf128) -> Gf128 {
        let coefficient = self.coefficients[degree];
        if degree == 0 && self.starts_with_bit {
            factor.mask(coefficient.bit(0))
        } else {
            coefficient * factor
        }
    }
}

// A copy of these in each rule would only enlarge a browser's module.

impl BitXor for Poly {
    type Output = Self;
    #[inline(never)]
    fn bitxor(mut self, other: Self) -> Self {
        for (sum, &term) in self.coefficients.iter_mut().zip(&other.coefficients[..=other.degree]) {
            *sum ^= term;
        }
        self.degree = self.degree.max(other.degree);
        self.starts_with_bit &= other.starts_with_bit;
        self
    }
}

impl Mul for Poly {
    type Output = Self;
    #[inline(never)]
    fn mul(self, other: Self) -> Self {
        let mut product = Self::default();
        product.set_product(&self, &other);
        product
    }
}

impl Mul<Gf128> for Poly {
    type Output = Self;
    #[inline(never)]
    fn mul(mut self, factor: Gf128) -> Self {
        for degree in 0..=self.degree {
            self.coefficients[degree] = self.times(degree, factor);
        }
        self.starts_with_bit = false;
        self
    }
}

impl Ring for Poly {
    fn bit(value: bool) -> Self {
        Self { starts_with_bit: true, ..Self::constant(Ring::bit(value)) }
    }
}

impl Algebra for Poly {
    type X = ();

    fn constant(value: Gf128) -> Self {
        Self { degree: 0, ..Self::line(value, Gf128::ZERO, ()) }
    }

    fn line(constant: Gf128, slope: Gf128, (): ()) -> Self {
        let mut coefficients = [Gf128::ZERO; MAX_DEGREE + 1];
        coefficients[0] = constant;
        coefficients[1] = slope;
        Self { coefficients, degree: 1, starts_with_bit: false }
    }

    fn line_from_bit(bit: bool, slope: Gf128, (): ()) -> Self {
        Self { starts_with_bit: true, ..Self::line(Ring::bit(bit), slope, ()) }
    }

    #[inline]
    fn shifted(mut self) -> Self {
        self.coefficients[..=self.degree]
            .iter_mut()
            .for_each(|coefficient| *coefficient = coefficient.mul_x());
        self.starts_with_bit = false;
        self
    }

    // Coefficients beyond the degree are zero, so those of the old value are overwritten too.

    #[inline]
    fn set_sum(&mut self, left: &Self, right: &Self) {
        let degree = left.degree.max(right.degree);
        for i in 0..=degree.max(self.degree) {
            self.coefficients[i] = left.coefficients[i] ^ right.coefficients[i];
        }
        self.degree = degree;
        self.starts_with_bit = left.starts_with_bit && right.starts_with_bit;
    }

    #[inline]
    fn set_product(&mut self, left: &Self, right: &Self) {
        self.coefficients[..=self.degree].fill(Gf128::ZERO);
        self.degree = left.degree + right.degree;
        self.starts_with_bit = left.starts_with_bit && right.starts_with_bit;
        if let ([start, slope], false) = (&right.coefficients[..=right.degree], right.starts_with_bit) {
            let (start, slope) = (*start, *slope);
            // Karatsuba's method, on two coefficients at a time.
            for (pair, out) in left.coefficients[..=left.degree].chunks(2).zip((0..).step_by(2)) {
                let low = pair[0] * start;
                self.coefficients[out] ^= low;
                if let [first, second] = *pair {
                    let high = second * slope;
                    self.coefficients[out + 1] = ((first ^ second) * (start ^ slope)) ^ low ^ high;
                    self.coefficients[out + 2] = high;
                } else {
                    self.coefficients[out + 1] = pair[0] * slope;
                }
            }
            return;
        }
        for i in 0..=left.degree {
            self.coefficients[i] ^= match right.starts_with_bit {
                true => right.times(0, left.coefficients[i]),
                false => left.times(i, right.coefficients[0]),
            };
            for j in 1..=right.degree {
                self.coefficients[i + j] ^= left.times(i, right.coefficients[j]);
            }
        }
    }
}
