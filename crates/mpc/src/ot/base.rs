//! 43 random OTs of eight choices, from Diffie-Hellman in the Ristretto group (Chou and Orlandi, 2015).
//!
//! The sender's point is A = aG. For choice c the receiver sends B = 2(bG + cA), which hides c perfectly. The
//! pads of choice j are hashes of 2a(B - 2jA); the receiver knows the chosen point as 4bA, and knowing two would
//! give it a multiple of aA. The doublings let all points be encoded with one shared inversion.
//!
//! A choice is three bits of the receiver's 128, and has a pad for each of them.

use std::iter::successors;

use blindnotary_crypto::{Gf128, Prg};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::{Identity, IsIdentity};
use curve25519_dalek::{RistrettoPoint, Scalar};
use subtle::{ConditionallySelectable, ConstantTimeEq};
use zeroize::Zeroizing;

use crate::Error;

/// The bits by which the receiver chooses.
pub(super) const BITS: usize = 128;
/// The bits of one choice. Each one more doubles the sender's message, and saves less time than the one before.
pub(super) const WIDTH: usize = 3;
pub(super) const OTS: usize = BITS.div_ceil(WIDTH);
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

/// The choice of `width` bits to which this bit belongs.
pub(super) fn choice(bits: Gf128, width: usize, bit: usize) -> u8 {
    (bits.0 >> (bit - bit % width)) as u8 % (1 << width)
}

/// Hashes each secret with its bit's number, so that a repeated secret gives unrelated pads.
pub(super) fn pads(
    transcript: &[u8; 32],
    secrets: impl Iterator<Item = impl AsRef<[u8]>>,
) -> Zeroizing<Vec<Gf128>> {
    let pads = secrets.enumerate().map(|(i, secret)| {
        let hash = blake3::Hasher::new_keyed(transcript)
            .update(&[(i % BITS) as u8])
            .update(secret.as_ref())
            .finalize();
        Gf128::from_bytes(hash.as_bytes().as_chunks().0[0])
    });
    Zeroizing::new(pads.collect())
}

/// A pad for each bit, from a point for each OT. That repeats for as many choices as there are points for.
fn pads_of_doubles(transcript: &[u8; 32], points: &[RistrettoPoint]) -> Zeroizing<Vec<Gf128>> {
    let encoded = Zeroizing::new(RistrettoPoint::double_and_compress_batch(points));
    // Nested iterators would branch on fields that they never wrote, where the stack may still have a secret.
    let of_bit = |i: usize| encoded[i / BITS * OTS + i % BITS / WIDTH].as_bytes();
    pads(transcript, (0..points.len() / OTS * BITS).map(of_bit))
}

/// The party that gets every pad.
pub(super) struct Sender {
    secret: Zeroizing<Scalar>,
    pub(super) first: [u8; POINT_LEN],
}

impl Sender {
    pub(super) fn new(prg: &mut Prg) -> Self {
        let secret = random_scalar(prg);
        Self { first: RistrettoPoint::mul_base(&secret).compress().0, secret }
    }

    /// Every bit's pad for choice 0, then those for choice 1, and so on.
    pub(super) fn finish(self, transcript: &[u8; 32], reply: &[u8]) -> Result<Zeroizing<Vec<Gf128>>, Error> {
        if reply.len() != OTS * POINT_LEN {
            return Err(Error::Malformed("base OT reply"));
        }
        let secret = &*self.secret;
        let step = Zeroizing::new(RistrettoPoint::mul_base(&((secret + secret) * secret)));
        let mut points = Zeroizing::new(vec![RistrettoPoint::default(); OTS << WIDTH]);
        for (i, point) in reply.chunks(POINT_LEN).enumerate() {
            points[i] = decode(point)? * secret;
        }
        for i in OTS..points.len() {
            points[i] = points[i - OTS] - *step;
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
        let multiples = successors(Some(RistrettoPoint::identity()), |multiple| Some(multiple + point));
        let multiples: Vec<_> = multiples.take(1 << WIDTH).collect();
        for i in 0..OTS {
            let secret = random_scalar(prg);
            let mut chosen = Zeroizing::new(RistrettoPoint::identity());
            for (number, multiple) in (0..).zip(&multiples) {
                chosen.conditional_assign(multiple, choice(choices, WIDTH, WIDTH * i).ct_eq(&number));
            }
            halves.push(RistrettoPoint::mul_base(&secret) + *chosen);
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
                let doubled = *point + *point;
                let shared = Zeroizing::new(Vec::from_iter(secrets.iter().map(|secret| doubled * secret)));
                pads_of_doubles(&self.transcript, &shared)
            }
        }
    }
}
