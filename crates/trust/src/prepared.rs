//! Checks many signatures of one key, each with the verdict of [`PublicKey::verify`], in under half the time.
//!
//! That verdict is whether `[s]B - [k]A` is of no small order and is encoded as `R`. Here the same point is summed from
//! tables of `B` and `A`. Checking a random sum of many signatures would be quicker still, but can pass one whose `R`
//! is off by a point of small order, which lenders refuse.

use std::sync::{LazyLock, OnceLock};

use curve25519_dalek::{
    EdwardsPoint, Scalar, constants::ED25519_BASEPOINT_POINT, edwards::CompressedEdwardsY, traits::Identity,
};
use sha2::{Digest as _, Sha512};

use crate::{Digest, Endorsement, KeyCertificate, PublicKey, SessionId, Signature};

/// How many bits of a scalar choose a point of a table.
const TEETH: usize = 7;
/// The distance between those bits. Together they span the 253 bits of a reduced scalar.
const SPACING: usize = 253usize.div_ceil(TEETH);

static BASE: LazyLock<Comb> = LazyLock::new(|| Comb::of(ED25519_BASEPOINT_POINT));

/// Every sum of the points `[2^(SPACING * tooth)]P`, by the set of its teeth (Lim and Lee's comb). It takes 20 KiB.
#[derive(Debug)]
struct Comb(Vec<EdwardsPoint>);

impl Comb {
    fn of(point: EdwardsPoint) -> Self {
        let teeth =
            std::iter::successors(Some(point), |last| Some((0..SPACING).fold(*last, |sum, _| sum + sum)));
        let mut sums = Vec::with_capacity(1 << TEETH);
        sums.push(EdwardsPoint::identity());
        for tooth in teeth.take(TEETH) {
            for without in 0..sums.len() {
                sums.push(sums[without] + tooth);
            }
        }
        Self(sums)
    }

    /// The point for the bits `column`, `column + SPACING` and so on of `scalar`.
    fn pick(&self, scalar: &Scalar, column: usize) -> &EdwardsPoint {
        let bit =
            |at: usize| scalar.as_bytes().get(at / 8).map_or(0, |byte| usize::from(byte >> (at % 8) & 1));
        &self.0[(0..TEETH).map(|tooth| bit(column + SPACING * tooth) << tooth).sum::<usize>()]
    }
}

/// A public key with the table of its negative, which is made at the first use. A key that verifies nothing has none.
#[derive(Debug)]
struct Verifier(PublicKey, OnceLock<Option<Comb>>);

impl Verifier {
    fn accepts(&self, message: &[u8], signature: &Signature) -> bool {
        let (key, signature) = (self.0.to_bytes(), signature.to_bytes());
        let point = || CompressedEdwardsY(key).decompress().filter(|point| !point.is_small_order());
        let Some(negative) = self.1.get_or_init(|| point().map(|point| Comb::of(-point))) else {
            return false;
        };
        let [r, s]: [[u8; 32]; 2] = [0, 32].map(|start| std::array::from_fn(|at| signature[start + at]));
        let Some(s) = Scalar::from_canonical_bytes(s).into_option() else { return false };
        let hash = Sha512::new().chain_update(r).chain_update(key).chain_update(message).finalize();
        let k = Scalar::from_bytes_mod_order_wide(&hash.into());
        let add_column =
            |sum: EdwardsPoint, column| sum + sum + BASE.pick(&s, column) + negative.pick(&k, column);
        let expected = (0..SPACING).rev().fold(EdwardsPoint::identity(), add_column);
        !expected.is_small_order() && expected.compress().0 == r
    }
}

/// A signing key of which many attestations are to be checked.
#[derive(Debug)]
pub struct PreparedKey(Box<KeyCertificate>, Verifier);

impl From<Box<KeyCertificate>> for PreparedKey {
    fn from(certificate: Box<KeyCertificate>) -> Self {
        let verifier = Verifier(certificate.key, OnceLock::new());
        Self(certificate, verifier)
    }
}

impl PreparedKey {
    /// Whether [`KeyCertificate::verify_attestation`] would succeed.
    pub fn has_attested(&self, session: &SessionId, digest: &Digest, endorsement: &Endorsement) -> bool {
        let message = self.0.attestation_to_sign(session, digest, endorsement.key_digest);
        message.is_ok_and(|message| self.1.accepts(&message, &endorsement.signature))
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;

    /// Both verdicts, which must be the same.
    fn verdict(key: [u8; 32], message: &[u8], signature: [u8; 64]) -> bool {
        let (key, signature) = (PublicKey::from_bytes(key), Signature::from_bytes(signature));
        let accepts = Verifier(key, OnceLock::new()).accepts(message, &signature);
        assert_eq!(accepts, key.verify("test", message, &signature).is_ok(), "{key} {signature}");
        accepts
    }

    /// Signs with `secret` and `nonce`, whose points are each off by one of the eight of small order.
    fn sign(secret: Scalar, nonce: Scalar, offsets: [usize; 2], message: &[u8]) -> ([u8; 32], [u8; 64]) {
        let point =
            |scalar, offset: usize| (EdwardsPoint::mul_base(scalar) + EIGHT_TORSION[offset]).compress().0;
        let (key, r) = (point(&secret, offsets[0]), point(&nonce, offsets[1]));
        let k = Scalar::from_bytes_mod_order_wide(&Sha512::digest([&r[..], &key, message].concat()).into());
        (key, [r, (nonce + k * secret).to_bytes()].concat().try_into().unwrap())
    }

    fn scalar(seed: usize) -> Scalar {
        Scalar::from_bytes_mod_order_wide(&Sha512::digest(seed.to_le_bytes()).into())
    }

    #[test]
    fn points_of_small_order_get_the_strict_verdict() {
        let mut accepted = 0;
        for case in 0..256usize {
            let (offsets, message) = ([case % 8, case / 8 % 8], &case.to_le_bytes());
            let passes = |secret, nonce| {
                let (key, signature) = sign(secret, nonce, offsets, message);
                verdict(key, message, signature)
            };
            let is_accepted = passes(scalar(case), scalar(!case));
            assert!(offsets[0] != 0 || is_accepted == (offsets[1] == 0));
            accepted += usize::from(is_accepted && offsets[0] != 0);
            assert!(!passes(Scalar::ZERO, scalar(case)) && !passes(scalar(case), Scalar::ZERO));
        }
        assert!(accepted > 0, "some offsets of a key cancel those of the nonce");
    }

    #[test]
    fn no_changed_bit_and_no_unreduced_scalar_passes() {
        let (key, signature) = sign(scalar(1), scalar(2), [0, 0], b"message");
        assert!(verdict(key, b"message", signature) && !verdict(key, b"massage", signature));
        for bit in 0..768 {
            let mut bytes = [&key[..], &signature].concat();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(!verdict(bytes[..32].try_into().unwrap(), b"message", bytes[32..].try_into().unwrap()));
        }
        // The group's order is one more than the scalar -1.
        let (mut unreduced, mut carry) = (signature, 1);
        for (byte, addend) in unreduced[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
            let sum = u16::from(*byte) + u16::from(addend) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        assert!(!verdict(key, b"message", unreduced));
    }
}
