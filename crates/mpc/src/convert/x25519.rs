//! X25519. Its key shares have only u, so points are added in Edwards form, where they have a sign.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint};
use primefield::ff::Field;
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use self::prime::Element;
use super::curve::Curve;
use super::field;

/// The field, from the macros that also make P-256's.
#[allow(deprecated, dead_code, reason = "the macros' own code")]
mod prime {
    use primefield::ByteOrder;
    use primefield::bigint::U256;
    use primefield::ff::PrimeField;
    use subtle::{Choice, ConstantTimeEq, CtOption};

    primefield::monty_field_params!(
        name: Modulus,
        modulus: "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed",
        uint: U256,
        byte_order: ByteOrder::BigEndian,
        multiplicative_generator: 2,
        doc: "2²⁵⁵ − 19."
    );
    primefield::monty_field_element!(name: Element, params: Modulus, uint: U256, doc: "A residue.");
    primefield::monty_field_arithmetic!(name: Element, params: Modulus, uint: U256);
}

/// The group of RFC 7748.
pub enum X25519 {}

impl Curve for X25519 {
    type Element = Element;
    type Point = EdwardsPoint;

    const A: u64 = 486_662;
    const ENCODED_LEN: usize = 32;

    fn encode(point: EdwardsPoint) -> Vec<u8> {
        point.compress().0.to_vec()
    }

    fn decode(bytes: &[u8]) -> Option<EdwardsPoint> {
        CompressedEdwardsY::from_slice(bytes).ok()?.decompress()
    }

    fn key_share(point: EdwardsPoint) -> Vec<u8> {
        point.mul_by_cofactor().to_montgomery().0.to_vec()
    }

    /// A point of the twist has no Edwards form, and one of low order becomes the identity.
    fn lift(key_share: &[u8]) -> Option<EdwardsPoint> {
        Some(MontgomeryPoint(key_share.try_into().ok()?).to_edwards(0)?.mul_by_cofactor())
    }

    /// RFC 7748's map: u = (1 + y) / (1 − y), and x = √−486664 · u / v. So v is the root of the curve's
    /// equation that gives x its sign. Either root of −486664 will do, as both parties take the same.
    fn coordinates(point: &EdwardsPoint) -> [Element; 2] {
        const EXISTS: &str = "the point is on the curve, and has a large order";
        let mut bytes = Zeroizing::new(point.compress().0);
        bytes.reverse();
        let x_is_odd = Choice::from(bytes[0] >> 7);
        bytes[0] &= 0x7f;
        let y: Element = field::parse(&*bytes).expect("a coordinate is reduced");
        let a = Element::from_u64(Self::A);
        let u = (Element::ONE + y) * (Element::ONE - y).invert().expect(EXISTS);
        let v = (u * (u * (u + a) + Element::ONE)).sqrt().expect(EXISTS);
        let scale = (-a - Element::from_u64(2)).sqrt().expect("−486664 is a square");
        let x = scale * u * v.invert().expect(EXISTS);
        [u, Element::conditional_select(&v, &-v, x.is_odd() ^ x_is_odd)]
    }
}
