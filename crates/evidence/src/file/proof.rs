//! A proof's file: its claim, the zero-knowledge part, an attestation for each session, and a seal.
//!
//! The zero-knowledge part is made before the attestations exist, so it can't cover them. It covers a key that the
//! prover draws for this proof alone, and that key signs the finished file.

use blindnotary_statement::hash;
use blindnotary_trust::{Attestation, PublicKey, SecretKey, Signature, canonical};
use serde::Serialize;
use serde_bytes::{ByteBuf, Bytes};

use super::{
    Format, MAX_FILE,
    bounds::{Few, MAX_ATTESTATION},
};
use crate::error::{Kind, Result};

/// A proof's file, in its latest version.
pub const PROOF: Format = Format { name: "proof", magic: b"BNPROOF", version: 7 };

/// The first version with a seal.
pub const SEALED: u8 = 4;
/// The bytes of a seal: a key and its signature.
const SEAL_LEN: usize = 32 + 64;

/// A proof without its attestations.
pub struct Unsigned {
    /// The proof's bytes through its claim.
    pub bytes: Vec<u8>,
    /// How many attestations it needs.
    pub sessions: usize,
    /// The key that will sign the finished file.
    pub seal: Option<SecretKey>,
}

impl Unsigned {
    /// A proof of format `version` with this claim about so many sessions, under a fresh seal.
    pub fn new(version: u8, claim: &impl Serialize, sessions: usize) -> Self {
        Self { bytes: Format { version, ..PROOF }.encode(claim), sessions, seal: Some(SecretKey::generate()) }
    }

    /// What the zero-knowledge part is tied to.
    pub fn context(&self) -> [u8; 32] {
        context(&self.bytes, self.seal.as_ref().map(SecretKey::public))
    }

    /// Fails if a zero-knowledge part of this length would make the proof too large to verify.
    pub fn check_room(&self, zero_knowledge_len: usize) -> Result<()> {
        let len = self.bytes.len() + zero_knowledge_len + self.sessions * MAX_ATTESTATION;
        Kind::TooLarge.unless(
            len <= MAX_FILE,
            format_args!(
                "the proof would take {} MiB, and the limit is {}. It grows with the hidden text that is \
                 read, so choose a smaller page, or reveal the whole body",
                len >> 20,
                MAX_FILE >> 20
            ),
        )
    }

    /// The whole proof.
    pub fn complete(mut self, zero_knowledge: &[u8], attestations: &[Attestation]) -> Vec<u8> {
        self.bytes.extend(canonical::encode(&(Bytes::new(zero_knowledge), attestations)));
        if let Some(key) = self.seal {
            self.bytes.extend(canonical::encode(&(key.public(), key.seal_proof(&digest(&self.bytes)))));
        }
        self.bytes
    }
}

/// A proof in its one encoding, of which nothing else has been checked.
pub struct Parsed<C> {
    /// All that the proof states.
    pub claim: C,
    /// What the zero-knowledge part must be tied to.
    pub context: [u8; 32],
    /// The proof of the claim's relations.
    pub zero_knowledge: Vec<u8>,
    /// One for each session.
    pub attestations: Vec<Attestation>,
    /// Whether it has a seal that doesn't fit the rest.
    pub is_altered: bool,
}

/// What a proof's file holds before its seal, from version 2 on.
pub type Later<C> = (C, ByteBuf, Few<Attestation>);

/// The key that signed a proof's file, and its signature.
pub type Seal = Option<(PublicKey, Signature)>;

/// The format that a proof's bytes call their own.
pub fn version_of(bytes: &[u8]) -> Option<u8> {
    bytes.get(PROOF.magic.len()).copied()
}

/// A proof's bytes before its seal, and that seal.
pub fn split_seal(bytes: &[u8]) -> (&[u8], Seal) {
    let is_sealed =
        bytes.get(PROOF.magic.len()) >= Some(&SEALED) && bytes.len() > PROOF.magic.len() + SEAL_LEN;
    let (bytes, seal) = bytes.split_at(bytes.len() - if is_sealed { SEAL_LEN } else { 0 });
    (bytes, canonical::decode(seal).ok())
}

impl<C> Parsed<C> {
    /// `bytes` are the file's before its seal.
    pub fn of(
        version: u8,
        (claim, zero_knowledge, Few(attestations)): Later<C>,
        (bytes, seal): (&[u8], Seal),
    ) -> Self {
        Self {
            claim,
            context: context(before(bytes, &(&zero_knowledge, &attestations)), seal.map(|(key, _)| key)),
            is_altered: version >= SEALED
                && seal.is_none_or(|(key, it)| key.verify_seal(&digest(bytes), &it).is_err()),
            zero_knowledge: zero_knowledge.into_vec(),
            attestations,
        }
    }
}

/// What the zero-knowledge part's first challenge hashes: every byte that comes before it, and the seal's key.
pub fn context(earlier: &[u8], seal: Option<PublicKey>) -> [u8; 32] {
    match seal {
        Some(key) => hash("blindnotary proof context v2", &[&canonical::encode(&key), earlier]),
        None => hash("blindnotary proof context v1", &[earlier]),
    }
}

/// The bytes of a `proof` before its `tail`.
pub fn before<'p>(proof: &'p [u8], tail: &impl Serialize) -> &'p [u8] {
    &proof[..proof.len() - canonical::encoded_len(tail)]
}

/// What a seal signs.
fn digest(sealed: &[u8]) -> [u8; 32] {
    hash("blindnotary proof file v1", &[sealed])
}
