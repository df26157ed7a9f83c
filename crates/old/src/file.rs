//! The files of proofs of formats 1 to 6.

use blindnotary_claims::shaped;
use blindnotary_evidence::file::{Later, PROOF, Parsed, Unsigned, Versioned, split_seal, version_of};
use blindnotary_page::Edition;
use blindnotary_template::shape;

use crate::{
    claim::Claim,
    error::{Kind, Result},
    selection::FORMAT,
    v1,
};

/// The edition of a proof's readers, if its bytes call themselves a proof of a shape.
pub(crate) fn edition_of(bytes: &[u8]) -> Option<shape::Edition> {
    match version_of(bytes)? {
        5 => Some(shape::Edition::V5),
        6 => Some(shape::Edition::V6),
        7 => Some(shape::Edition::V7),
        _ => None,
    }
}

/// Reads a proof of formats 5 to 7.
pub fn parse_shaped(bytes: &[u8]) -> Result<Parsed<shaped::claim::Claim>> {
    let (bytes, seal) = split_seal(bytes);
    match PROOF.decode::<(), _>(bytes)? {
        Versioned::Later(version @ 5.., value) => Ok(Parsed::of(version, value, (bytes, seal))),
        _ => Err(Kind::Format.error("this proof has no shape")),
    }
}

impl Claim {
    /// The proof of format 4 that starts with this claim.
    pub fn unsigned(&self) -> Unsigned {
        Unsigned::new(FORMAT, self, self.sessions().len())
    }

    /// Reads a proof of formats 1 to 4.
    pub fn parse(bytes: &[u8]) -> Result<Parsed<Self>> {
        Kind::Format.unless(edition_of(bytes).is_none(), "this proof has no selectors")?;
        let (bytes, seal) = split_seal(bytes);
        match PROOF.decode::<v1::Proof, Later<Self>>(bytes)? {
            Versioned::V1(proof) => proof.into_parsed(bytes),
            Versioned::Later(version, (claim, zero_knowledge, attestations)) => {
                let claim = claim.of_edition(match version {
                    2 => Edition::V2,
                    3 => Edition::V3,
                    _ => Edition::V4,
                });
                Ok(Parsed::of(version, (claim, zero_knowledge, attestations), (bytes, seal)))
            }
        }
    }
}
