//! 128 random OTs from Diffie-Hellman in the Ristretto group (Chou and Orlandi, 2015).
//!
//! The sender's point is A = aG. For choice c the receiver sends B = 2(bG + cA), which hides c perfectly. The
//! pads are hashes of 2aB and of 2a(B - 2A); the receiver knows the chosen one as 4bA, and knowing both would
//! give it a multiple of aA. The doublings let all points be encoded with one shared inversion.

use blindnotary_crypto::{Gf128, Prg};
use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoBasepointTable};
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use crate::Error;

pub(super) const OTS: usize = 128;
pub(super) const POINT_LEN: usize = 32;

fn random_scalar(prg: &mut Prg) -> Zeroizing<Scalar> {
    let mut bytes = Zeroizing::new([0; 64]);
    prg.fill_bytes(&mut *bytes);
    Zeroizing::new(Scalar::from_bytes_mod_order_wide(&bytes))
}

fn decode(bytes: &[u8]) -> Result<RistrettoPoint, Error> {
    (CompressedRistretto::from_slice(bytes).ok())
        .and_then(|point| point.decompress())
        .filter(|point| !point.is_identity())
        .ok_or(Error::Malformed("base OT point"))
}

/// A hash of the session's context and both messages.
pub(super) fn transcript(context: &[u8; 32], first: &[u8], reply: &[u8]) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_derive_key("blindnotary 1 base ot");
    hasher.update(context).update(first).update(reply).finalize().into()
}

/// Hashes each secret with its OT's number, so that a repeated secret gives unrelated pads.
pub(super) fn pads(
    transcript: &[u8; 32],
    secrets: impl Iterator<Item = impl AsRef<[u8]>>,
) -> Zeroizing<Vec<Gf128>> {
    let pads = secrets.enumerate().map(|(i, secret)| {
        let hash = blake3::Hasher::new_keyed(transcript)
            .update(&[(i % OTS) as u8])
            .update(secret.as_ref())
            .finalize();
        Gf128::from_bytes(hash.as_bytes().as_chunks().0[0])
    });
    Zeroizing::new(pads.collect())
}

fn pads_of_doubles(transcript: &[u8; 32], points: &[RistrettoPoint]) -> Zeroizing<Vec<Gf128>> {
    let encoded = Zeroizing::new(RistrettoPoint::double_and_compress_batch(points));
    pads(transcript, encoded.iter().map(CompressedRistretto::as_bytes))
}

/// The party that gets both pads.
pub(super) struct Sender {
    secret: Zeroizing<Scalar>,
    pub(super) first: [u8; POINT_LEN],
}

impl Sender {
    pub(super) fn new(prg: &mut Prg) -> Self {
        let secret = random_scalar(prg);
        Self { first: RistrettoPoint::mul_base(&secret).compress().0, secret }
    }

    /// The pads for choice 0 of every OT, then those for choice 1.
    pub(super) fn finish(self, transcript: &[u8; 32], reply: &[u8]) -> Result<Zeroizing<Vec<Gf128>>, Error> {
        if reply.len() != OTS * POINT_LEN {
            return Err(Error::Malformed("base OT reply"));
        }
        let secret = &*self.secret;
        let step = Zeroizing::new(RistrettoPoint::mul_base(&((secret + secret) * secret)));
        let mut points = Zeroizing::new(vec![RistrettoPoint::default(); 2 * OTS]);
        for (i, point) in reply.chunks(POINT_LEN).enumerate() {
            points[i] = decode(point)? * secret;
            points[OTS + i] = points[i] - *step;
        }
        Ok(pads_of_doubles(transcript, &points))
    }
}

/// The party that chooses, once it has answered.
pub(super) struct Receiver {
    pub(super) transcript: [u8; 32],
    pub(super) pads: Pads,
}

/// The chosen pads. They are most of the receiver's work, and its reply doesn't wait for them.
pub(super) enum Pads {
    Known(Zeroizing<Vec<Gf128>>),
    Due { point: Box<RistrettoPoint>, secrets: Zeroizing<Vec<Scalar>> },
}

impl Receiver {
    /// Chooses by the bits of `choices`, and returns the reply too.
    pub(super) fn new(
        context: &[u8; 32],
        first: &[u8],
        choices: Gf128,
        prg: &mut Prg,
    ) -> Result<(Self, Vec<u8>), Error> {
        let point = decode(first)?;
        let mut halves = Vec::with_capacity(OTS);
        let mut secrets = Zeroizing::new(Vec::with_capacity(OTS));
        for i in 0..OTS {
            let secret = random_scalar(prg);
            let blind = RistrettoPoint::mul_base(&secret);
            let choice = Choice::from(u8::from(choices.bit(i)));
            halves.push(RistrettoPoint::conditional_select(&blind, &(blind + point), choice));
            secrets.push(*secret);
        }
        let reply: Vec<u8> =
            RistrettoPoint::double_and_compress_batch(&halves).iter().flat_map(|b| b.0).collect();
        let transcript = transcript(context, first, &reply);
        Ok((Self { pads: Pads::Due { point: point.into(), secrets }, transcript }, reply))
    }

    pub(super) fn pads(self) -> Zeroizing<Vec<Gf128>> {
        match self.pads {
            Pads::Known(pads) => pads,
            Pads::Due { point, secrets } => {
                let doubled = RistrettoBasepointTable::create(&(*point + *point));
                let shared = Zeroizing::new(Vec::from_iter(secrets.iter().map(|secret| &doubled * secret)));
                pads_of_doubles(&self.transcript, &shared)
            }
        }
    }
}
