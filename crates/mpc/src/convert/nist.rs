//! P-256 and P-384, whose key shares are whole points.

use p256::elliptic_curve::hazmat::FieldArithmetic;
use p256::elliptic_curve::point::AffineCoordinates;
use p256::elliptic_curve::sec1::ToSec1Point;
use zeroize::Zeroizing;

use super::curve::Curve;
use super::field;

macro_rules! nist_curve {
    ($(#[$doc:meta])* $name:ident, $library:ident::$curve:ident) => {
        $(#[$doc])*
        pub enum $name {}

        impl Curve for $name {
            type Element = <$library::$curve as FieldArithmetic>::FieldElement;
            type Point = $library::ProjectivePoint;

            const A: u64 = 0;
            const ENCODED_LEN: usize = 1 + 2 * field::len::<Self::Element>();

            fn encode(point: Self::Point) -> Vec<u8> {
                point.to_affine().to_sec1_point(false).as_bytes().to_vec()
            }

            fn decode(bytes: &[u8]) -> Option<Self::Point> {
                let point = $library::PublicKey::from_sec1_bytes(bytes).ok();
                Some(point.filter(|_| bytes.len() == Self::ENCODED_LEN)?.to_projective())
            }

            fn key_share(point: Self::Point) -> Vec<u8> {
                Self::encode(point)
            }

            fn lift(key_share: &[u8]) -> Option<Self::Point> {
                Self::decode(key_share)
            }

            fn coordinates(point: &Self::Point) -> [Self::Element; 2] {
                let point = Zeroizing::new(point.to_affine());
                [point.x(), point.y()].map(|number| field::parse(&number).expect("a coordinate is reduced"))
            }
        }
    };
}

nist_curve!(
    /// The group that TLS calls secp256r1.
    P256,
    p256::NistP256
);
nist_curve!(
    /// The group that TLS calls secp384r1.
    P384,
    p384::NistP384
);
