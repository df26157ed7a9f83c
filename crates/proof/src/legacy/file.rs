//! The files of proofs of formats 1 to 4.

use blindnotary_page::Edition;
use blindnotary_trust::SecretKey;

use super::{claim::Claim, v1};
use crate::{
    error::{Kind, Result},
    format::{
        Format, Parsed, Unsigned, Versioned, is_shaped,
        proof::{Later, SHAPED, split_seal},
    },
};

/// The format for selectors.
const PROOF: Format = Format { version: 4, ..SHAPED };

impl Unsigned {
    pub fn new(claim: &Claim) -> Self {
        Self {
            bytes: PROOF.encode(claim),
            sessions: claim.sessions().len(),
            seal: Some(SecretKey::generate()),
        }
    }

    /// The same bytes under another version of the format.
    #[cfg(test)]
    pub fn in_version(mut self, version: u8) -> Self {
        self.bytes[PROOF.magic.len()] = version;
        Self { seal: self.seal.filter(|_| version >= crate::format::proof::SEALED), ..self }
    }

    /// Another claim under the same seal, as only this proof's maker can have it.
    #[cfg(test)]
    pub fn with_claim(self, claim: &Claim) -> Self {
        Self { seal: self.seal, ..Self::new(claim) }
    }
}

impl Parsed<Claim> {
    /// Reads a proof of formats 1 to 4.
    pub fn new(bytes: &[u8]) -> Result<Self> {
        Kind::Format.unless(!is_shaped(bytes), "this proof has no selectors")?;
        let (bytes, seal) = split_seal(bytes);
        match SHAPED.decode::<v1::Proof, Later<Claim>>(bytes)? {
            Versioned::V1(proof) => proof.into_parsed(bytes),
            Versioned::Later(version, (claim, zero_knowledge, attestations)) => {
                let claim = claim.of_edition(match version {
                    2 => Edition::V2,
                    3 => Edition::V3,
                    _ => Edition::V4,
                });
                Ok(Self::of(version, (claim, zero_knowledge, attestations), (bytes, seal)))
            }
        }
    }
}
