//! Verifying a proof, offline: first that it is genuine, then that it is what the lender expects.

use blindnotary_trust::{Attestation, Trust};

use crate::{
    Policy, Verified,
    error::Result,
    format::Parsed,
    policy::check_link_across_relations,
    reading::Reading,
    verified::{Verdict, check_attestations},
};

/// Checks a proof against `policy`, at `now_ms` milliseconds since 1970.
///
/// An error of [`Kind::Policy`](crate::Kind::Policy) means that the proof is genuine, but isn't what the lender expects.
/// No bytes make this panic, and its work is bounded by [`crate::MAX_FILE`].
pub fn verify(proof: &[u8], policy: &Policy, now_ms: u64) -> Result<Verified> {
    let Parsed { claim, context, zero_knowledge, attestations } = Parsed::new(proof)?;
    let transcripts = claim.transcripts();
    // The attestations come first, so that no parser of pages sees what no notary saw.
    let witnesses = check_attestations(&transcripts, &attestations, &policy.trust)?;
    let Reading { relations, mut contents } = claim.read()?;
    let roots = if policy.is_inspection() { &policy.roots.ignoring_key_usage() } else { &policy.roots };
    contents.check_handshakes(&transcripts, roots)?;
    relations.verify(&context, &zero_knowledge)?;
    let mut verified = Verified::new(contents, witnesses);
    policy.check(&verified, now_ms)?;
    let valid = !policy.is_inspection();
    if valid && relations.are_several() {
        check_link_across_relations(&verified)?;
    }
    verified.verdict =
        Some(Verdict { valid, now_ms, get: policy.get.clone(), at_least: policy.at_least.clone() });
    Ok(verified)
}

/// The host that a proof's first request names. Only [`verify`] establishes that this host answered, and
/// only the lender can tell whether it is a bank.
pub fn named_server(proof: &[u8], trust: &[Trust]) -> Result<String> {
    let Parsed { claim, attestations, .. } = Parsed::new(proof)?;
    check_attestations(&claim.transcripts(), &attestations, trust)?;
    Ok(claim.read()?.contents.server())
}

/// The attestation of each of a proof's sessions, checked against `trust`. Nothing else in the proof is checked.
pub fn attestations(proof: &[u8], trust: &[Trust]) -> Result<Vec<Attestation>> {
    let Parsed { claim, attestations, .. } = Parsed::new(proof)?;
    check_attestations(&claim.transcripts(), &attestations, trust)?;
    Ok(attestations)
}
