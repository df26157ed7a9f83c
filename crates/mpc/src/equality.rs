//! A test of two numbers for equality, with a message that the notary can read only if they are equal.
//!
//! The notary commits to its number v as C = vH + sG, in the Ristretto group (Pedersen, 1991). The
//! borrower sends its own number w, and encrypts to the public key C - wH. If v = w, the secret key is
//! s, which the notary returns as its opening. Knowing the keys for two numbers would give the
//! logarithm of H.

use std::ops::Range;
use std::sync::LazyLock;

use blindnotary_crypto::random;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use crate::Error;

/// The length of the notary's commitment, and of its opening.
pub const LEN: usize = 32;
/// What the borrower's answer has before its encrypted message: its number, and a point.
pub const HEADER_LEN: usize = size_of::<Number>() + LEN;

/// A number, little-endian. It is far below the group's order, so two that differ are different scalars.
pub type Number = [u8; 24];

fn scalar(number: &Number) -> Scalar {
    Scalar::from_bytes_mod_order(std::array::from_fn(|i| number.get(i).copied().unwrap_or(0)))
}

static H: LazyLock<RistrettoPoint> = LazyLock::new(|| {
    let mut bytes = [0; 64];
    blake3::Hasher::new_derive_key("blindnotary 1 equality base").finalize_xof().fill(&mut bytes);
    RistrettoPoint::from_uniform_bytes(&bytes)
});

fn random_scalar() -> Zeroizing<Scalar> {
    Scalar::from_bytes_mod_order_wide(&Zeroizing::new(random())).into()
}

fn decode(bytes: [u8; LEN]) -> Result<RistrettoPoint, Error> {
    CompressedRistretto(bytes).decompress().ok_or(Error::Malformed("point in the linear test"))
}

/// Encrypts or decrypts. `hasher` is unique to the session and this test.
fn apply(hasher: blake3::Hasher, commitment: &[u8], header: &[u8], shared: RistrettoPoint, text: &mut [u8]) {
    let mut hasher = Zeroizing::new(hasher);
    let mut stream = Zeroizing::new(vec![0; text.len()]);
    hasher.update(commitment).update(header).update(shared.compress().as_bytes());
    Zeroizing::new(hasher.finalize_xof()).fill(&mut stream);
    text.iter_mut().zip(stream.iter()).for_each(|(byte, pad)| *byte ^= pad);
}

/// The notary, once it has committed.
pub struct Committed {
    number: Zeroizing<Number>,
    secret: Zeroizing<Scalar>,
    commitment: [u8; LEN],
}

impl Committed {
    /// Commits to a number, which the commitment hides perfectly.
    pub fn new(number: Number) -> (Self, [u8; LEN]) {
        let secret = random_scalar();
        let commitment = (*H * scalar(&number) + RistrettoPoint::mul_base(&secret)).compress().0;
        (Self { number: number.into(), secret, commitment }, commitment)
    }

    /// Whether these bytes of the borrower's number are this one's.
    pub fn matches(&self, header: &[u8; HEADER_LEN], part: Range<usize>) -> bool {
        header[part.clone()].ct_eq(&self.number[part]).into()
    }

    /// Decrypts the borrower's message, which comes out as noise unless the numbers match, and returns the opening.
    pub fn open(
        self,
        hasher: blake3::Hasher,
        header: &[u8; HEADER_LEN],
        text: &mut [u8],
    ) -> Result<[u8; LEN], Error> {
        let point = decode(*header.last_chunk().expect("the header ends with a point"))?;
        apply(hasher, &self.commitment, header, point * *self.secret, text);
        Ok(self.secret.to_bytes())
    }
}

/// The borrower, once it has answered: the public key whose secret the notary must show.
pub struct Answered(RistrettoPoint);

impl Answered {
    /// Encrypts `text`, and returns the header that goes before it.
    pub fn new(
        hasher: blake3::Hasher,
        commitment: [u8; LEN],
        number: Number,
        text: &mut [u8],
    ) -> Result<(Self, [u8; HEADER_LEN]), Error> {
        let key = decode(commitment)? - *H * scalar(&number);
        let secret = random_scalar();
        let mut header = [0; HEADER_LEN];
        header[..number.len()].copy_from_slice(&number);
        header[number.len()..].copy_from_slice(RistrettoPoint::mul_base(&secret).compress().as_bytes());
        apply(hasher, &commitment, &header, key * *secret, text);
        Ok((Self(key), header))
    }

    /// Whether the opening shows that the notary committed to the borrower's number.
    pub fn accepts(self, opening: [u8; LEN]) -> bool {
        let secret = Scalar::from_canonical_bytes(opening).into_option();
        secret.is_some_and(|secret| RistrettoPoint::mul_base(&secret) == self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: [u8; 40] = [7; 40];
    const THREE: Number = *b"\x03\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0";

    /// What the notary reads, whether it saw a match, and whether the borrower accepts.
    fn run(notarys: Number, borrowers: Number) -> ([u8; 40], bool, bool) {
        let (committed, commitment) = Committed::new(notarys);
        let mut text = TEXT;
        let (answered, header) =
            Answered::new(blake3::Hasher::new(), commitment, borrowers, &mut text).unwrap();
        assert!(text.windows(8).all(|window| window != &TEXT[..8]));
        let matches = committed.matches(&header, 0..notarys.len());
        let opening = committed.open(blake3::Hasher::new(), &header, &mut text).unwrap();
        (text, matches, answered.accepts(opening))
    }

    #[test]
    fn equal_numbers_pass_and_deliver_the_message() {
        for number in [[0; _], THREE, [0xff; _]] {
            assert_eq!(run(number, number), (TEXT, true, true));
        }
    }

    #[test]
    fn any_differing_bit_fails_and_hides_the_message() {
        for bit in 0..8 * THREE.len() {
            let mut other = THREE;
            other[bit / 8] ^= 1 << (bit % 8);
            let (text, matches, accepted) = run(THREE, other);
            assert!(!matches && !accepted && text.windows(8).all(|window| window != &TEXT[..8]));
        }
    }

    /// A notary that knew its logarithm could open to any number, and read for any.
    #[test]
    fn the_second_base_is_a_hashed_point() {
        let mut bytes = [0; 64];
        blake3::Hasher::new_derive_key("blindnotary 1 equality base").finalize_xof().fill(&mut bytes);
        let (committed, commitment) = Committed::new(THREE);
        let rest = decode(commitment).unwrap() - RistrettoPoint::mul_base(&committed.secret);
        assert_eq!(rest, RistrettoPoint::from_uniform_bytes(&bytes) * Scalar::from(3_u8));
    }

    #[test]
    fn commitments_and_answers_are_fresh() {
        let [first, second] = [(); 2].map(|()| Committed::new(THREE).1);
        assert_ne!(first, second);
        let [first, second] =
            [(); 2].map(|()| Answered::new(blake3::Hasher::new(), first, THREE, &mut []).unwrap().1);
        assert_ne!(first, second);
    }

    #[test]
    fn bytes_that_are_no_point_are_refused() {
        let answer = Answered::new(blake3::Hasher::new(), [0xff; LEN], THREE, &mut []);
        assert!(matches!(answer, Err(Error::Malformed(_))));
        let opening = Committed::new(THREE).0.open(blake3::Hasher::new(), &[0xff; HEADER_LEN], &mut []);
        assert!(matches!(opening, Err(Error::Malformed(_))));
    }
}
