//! Key shares, and the key exchange of a party that has its whole secret.

use curve25519_dalek::MontgomeryPoint;
use p256::elliptic_curve::ops::ReduceNonZero;
use p256::elliptic_curve::sec1::ToSec1Point;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha384};
use zeroize::Zeroizing;

use crate::error::Error;
use crate::mode::Group;

const VALID: &str = "the point was checked";

/// A key share as TLS sends it, less any part that is ML-KEM's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// Its group.
    pub group: Group,
    /// An uncompressed point of P-256 or P-384, or X25519's u.
    pub bytes: Vec<u8>,
}

impl Point {
    /// Takes a point that is on the curve and not of low order.
    pub fn parse(group: Group, bytes: &[u8]) -> Result<Self, Error> {
        let is_valid = match group {
            _ if bytes.len() != group.point_len() => false,
            Group::P256 => p256::PublicKey::from_sec1_bytes(bytes).is_ok(),
            Group::P384 => p384::PublicKey::from_sec1_bytes(bytes).is_ok(),
            Group::X25519 | Group::X25519MlKem768 => (bytes.try_into().ok())
                .and_then(|u| MontgomeryPoint(u).to_edwards(0))
                .is_some_and(|point| !point.is_small_order()),
        };
        if !is_valid {
            return Err(Error::Violation("a key share is not a whole point of its curve, of large order"));
        }
        Ok(Self { group, bytes: bytes.to_vec() })
    }
}

/// An ephemeral secret that one party has whole.
pub struct Scalar {
    group: Group,
    bytes: Zeroizing<[u8; 32]>,
}

impl Scalar {
    /// `random` must be fresh and unpredictable.
    pub fn new(group: Group, random: [u8; 32]) -> Self {
        Self { group, bytes: random.into() }
    }

    /// Its key share.
    pub fn point(&self) -> Point {
        let bytes = match self.group {
            Group::P256 | Group::P384 => self.times(None).to_vec(),
            Group::X25519 | Group::X25519MlKem768 => {
                MontgomeryPoint::mul_base_clamped(*self.bytes).0.to_vec()
            }
        };
        Point { group: self.group, bytes }
    }

    /// The secret that it shares with the owner of `other`.
    ///
    /// # Panics
    /// Unless [`Point::parse`] would take `other` in this scalar's group.
    pub fn shared_secret(&self, other: &Point) -> Zeroizing<Vec<u8>> {
        Zeroizing::new(match self.group {
            Group::P256 | Group::P384 => self.times(Some(&other.bytes))[1..=self.group.secret_len()].to_vec(),
            Group::X25519 | Group::X25519MlKem768 => {
                MontgomeryPoint(other.bytes[..].try_into().expect(VALID)).mul_clamped(*self.bytes).0.to_vec()
            }
        })
    }

    /// On P-256 or P-384: this scalar times an uncompressed point, or with none, times the generator.
    fn times(&self, point: Option<&[u8]>) -> Zeroizing<Vec<u8>> {
        macro_rules! times {
            ($curve:ident, $number:expr) => {{
                let parse = |bytes| *$curve::PublicKey::from_sec1_bytes(bytes).expect(VALID).as_affine();
                let point = point.map_or($curve::AffinePoint::GENERATOR, parse);
                let scalar = <$curve::Scalar as ReduceNonZero<$curve::FieldBytes>>::reduce_nonzero($number);
                (point * *Zeroizing::new(scalar)).to_affine().to_sec1_point(false).as_bytes().to_vec().into()
            }};
        }
        match self.group {
            Group::P384 => times!(p384, &Sha384::digest(*self.bytes)),
            _ => times!(p256, (&*self.bytes).into()),
        }
    }
}
