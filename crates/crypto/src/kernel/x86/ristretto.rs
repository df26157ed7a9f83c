//! Multiples of one point of the Ristretto group (RFC 9496), eight at a time.
//!
//! A table of eight multiples fills the lanes of one register for each limb, so looking up a secret digit is a
//! permutation of lanes and touches no memory.

use std::arch::x86_64::__m512i;

use bytemuck::{Pod, Zeroable, cast, cast_slice_mut};
use zeroize::Zeroize;

use super::field25519::{Elements, with_ifma};

/// The curve is -x² + y² = 1 + d·x²·y², with d = -121665/121666.
const D: Elements =
    Elements::splat([0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff]);
const TWICE_D: Elements =
    Elements::splat([0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff]);
const SQRT_MINUS_ONE: Elements =
    Elements::splat([0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d]);
/// 1 / sqrt(-1 - d).
const INVERSE_ROOT: Elements =
    Elements::splat([0xfdaa805d40ea, 0x2eb482e57d339, 0x7610274bc58, 0x6510b613dc8ff, 0x786c8905cfaff]);

/// Bits of a scalar that choose among eight multiples.
const DIGIT: usize = 3;

/// Eight points, in the extended coordinates of Hisil, Wong, Carter and Dawson (2008).
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Points {
    x: Elements,
    y: Elements,
    z: Elements,
    t: Elements,
}

/// Points ready to be added: y + x, y - x, 2z and 2d·t.
type Addends = [Elements; 4];

impl Points {
    const IDENTITY: Self = Self { x: Elements::ZERO, y: Elements::ONE, z: Elements::ONE, t: Elements::ZERO };

    with_ifma! {
        /// Takes a valid encoding.
        fn decode(bytes: &[u8; 32]) -> Self {
            let s = Elements::from_bytes(bytes);
            let (u1, u2) = (Elements::ONE.sub(s.mul(s)), Elements::ONE.add(s.mul(s)));
            let v = Elements::ZERO.sub(D.mul(u1).mul(u1)).sub(u2.mul(u2));
            let root = inverse_root(v.mul(u2).mul(u2));
            let (x, y) = (s.add(s).mul(root).mul(u2), u1.mul(root).mul(root).mul(u2).mul(v));
            let x = x.negate_where(x.odd());
            Self { x, y, z: Elements::ONE, t: x.mul(y) }
        }

        fn encode(&self) -> [[u8; 32]; 8] {
            let Self { x, y, z, t } = *self;
            let (u1, u2) = (z.add(y).mul(z.sub(y)), x.mul(y));
            let root = inverse_root(u1.mul(u2).mul(u2));
            let (first, second) = (root.mul(u1), root.mul(u2));
            let z_inverse = first.mul(second).mul(t);
            let rotate = t.mul(z_inverse).odd();
            let (x, y) = (x.blend(rotate, y.mul(SQRT_MINUS_ONE)), y.blend(rotate, x.mul(SQRT_MINUS_ONE)));
            let y = y.negate_where(x.mul(z_inverse).odd());
            let s = second.blend(rotate, first.mul(INVERSE_ROOT)).mul(z.sub(y));
            s.negate_where(s.odd()).to_bytes()
        }

        fn addends(&self) -> Addends {
            [self.y.add(self.x), self.y.sub(self.x), self.z.add(self.z), self.t.mul(TWICE_D)]
        }

        /// The formula is complete: it also doubles, and adds the identity.
        fn add(&self, [sum, difference, z, t]: &Addends) -> Self {
            let (a, b) = (self.y.sub(self.x).mul(*difference), self.y.add(self.x).mul(*sum));
            let (c, d) = (self.t.mul(*t), self.z.mul(*z));
            let (e, f, g, h) = (b.sub(a), d.sub(c), d.add(c), b.add(a));
            Self { x: e.mul(f), y: g.mul(h), z: f.mul(g), t: e.mul(h) }
        }

        fn double(&self) -> Self {
            self.add(&self.addends())
        }

        /// These points in the lanes of `mask`, and the identity in the rest.
        fn masked(&self, mask: u8) -> Self {
            let Self { x, y, z, t } = Self::IDENTITY;
            Self { x: x.blend(mask, self.x), y: y.blend(mask, self.y), z: z.blend(mask, self.z), t: t.blend(mask, self.t) }
        }
    }
}

with_ifma! {
    /// 1 / sqrt(v) of either sign for a square v, and zero for zero.
    fn inverse_root(v: Elements) -> Elements {
        // With r = v^((p - 5) / 8), v·r² is 1, which is odd, or -1, which is even.
        let power = v.power_of_ones(250);
        let square = power.mul(power);
        let root = square.mul(square).mul(v);
        root.blend(!v.mul(root).mul(root).odd(), root.mul(SQRT_MINUS_ONE))
    }

    /// The twin of [`crate::ristretto::doubled_multiples`], on encodings and on scalars below 2^255.
    pub(super) fn doubled_multiples(
        base: &[u8; 32],
        addend: &[u8; 32],
        scalars: &[[u8; 32]],
        choices: &[u8],
        out: &mut [[u8; 32]],
    ) {
        let (base, addend) = (Points::decode(base), Points::decode(addend));
        let mut sums: Vec<Points> = choices.iter().map(|&mask| addend.masked(mask)).collect();
        // Lane k holds k times the base, times 2^bit as the digits go up.
        let mut table = Points::IDENTITY;
        for lane in 1..8 {
            table = table.add(&base.masked(u8::MAX << lane).addends());
        }
        for bit in (0..255).step_by(DIGIT) {
            let [a, b, c, d] = table.addends();
            for (sum, scalars) in sums.iter_mut().zip(scalars.as_chunks::<8>().0) {
                let window = |scalar: &[u8; 32]| u16::from_le_bytes([scalar[bit / 8], scalar[31.min(bit / 8 + 1)]]);
                let digits: __m512i = cast(scalars.each_ref().map(|scalar| u64::from(window(scalar) >> (bit % 8))));
                *sum = sum.add(&[a.permute(digits), b.permute(digits), c.permute(digits), d.permute(digits)]);
            }
            table = table.double().double().double();
        }
        for (sum, out) in sums.iter().zip(out.as_chunks_mut().0) {
            *out = sum.double().encode();
        }
        cast_slice_mut::<_, u128>(&mut sums).zeroize();
    }
}
