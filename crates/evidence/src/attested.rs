//! Checking who vouches for each session of a proof.

use blindnotary_trust::{Attestation, Attested, RootKey, Trust};

use crate::{
    Transcript,
    error::{Kind, Result},
};

/// A trusted notary's word on one session.
pub struct Vouched {
    /// What its attestation establishes.
    pub attested: Attested,
    /// Its fleet's root key.
    pub root: RootKey,
    /// When the newest `trust.json` of its fleet was issued, if it says.
    pub trust_issued_ms: Option<u64>,
}

/// Checks that each session has an attestation by a notary of a trusted fleet.
pub fn check_attestations(
    transcripts: &[&Transcript],
    attestations: &[Attestation],
    trust: &[Trust],
) -> Result<Vec<Vouched>> {
    let complete = !transcripts.is_empty() && transcripts.len() == attestations.len();
    Kind::Format.unless(complete, "the proof lacks an attestation for each session")?;
    let sessions = transcripts.iter().zip(attestations);
    sessions.map(|(transcript, attestation)| Vouched::new(transcript, attestation, trust)).collect()
}

impl Vouched {
    fn new(transcript: &Transcript, attestation: &Attestation, trust: &[Trust]) -> Result<Self> {
        transcript.check_subject(attestation)?;
        let fails = |error: blindnotary_trust::Error| {
            let refusal = Kind::Attestation.error(format!("the attestation fails: {error}"));
            if matches!(
                error,
                blindnotary_trust::Error::Revoked { .. }
                    | blindnotary_trust::Error::FormerReplicas
                    | blindnotary_trust::Error::FormerRoster
            ) {
                refusal.because("revoked")
            } else {
                refusal
            }
        };
        // Every file of the attestation's fleet has its say, so that an older one can't undo a revocation.
        let mut witness: Option<Self> = None;
        for fleet in trust.iter().filter(|fleet| attestation.key.verify(&fleet.root()).is_ok()) {
            let attested = attestation.verify(fleet).map_err(fails)?;
            let trust_issued_ms = fleet.issued_ms().max(witness.and_then(|other| other.trust_issued_ms));
            witness = Some(Self { attested, root: fleet.root(), trust_issued_ms });
        }
        witness.ok_or_else(|| {
            Kind::Attestation
                .error("the attestation fails: its notary isn't of a trusted fleet")
                .because("fleet")
        })
    }
}
