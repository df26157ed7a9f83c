//! Making a proof, which can be done before its attestations exist.

use blindnotary_tls::Roots;
use blindnotary_trust::{Attestation, SecretKey, Trust};

use crate::{
    Contents, HandshakeRules, HeadStart, Verified,
    error::Result,
    evidence::Transcript,
    evidence::check_attestations,
    file::{Unsigned, context},
    policy::{FormatRules, check_sessions},
};

/// A proof that lacks only its attestations.
pub struct Draft {
    /// Without the server's records, which `unsigned` holds.
    transcripts: Vec<Transcript>,
    contents: Contents,
    unsigned: Unsigned,
    zero_knowledge: Vec<u8>,
    /// What its format adds to the checks of a template's sessions.
    #[doc(hidden)]
    pub rules: Option<Box<dyn FormatRules + Send + Sync>>,
}

impl Draft {
    /// A draft whose zero-knowledge part has been made.
    pub(crate) fn proved(
        transcripts: &[&Transcript],
        contents: Contents,
        unsigned: Unsigned,
        zero_knowledge: Vec<u8>,
    ) -> Self {
        let transcripts = transcripts.iter().map(|&it| Transcript { records: Vec::new(), ..it.clone() });
        Self { transcripts: transcripts.collect(), contents, unsigned, zero_knowledge, rules: None }
    }

    /// Its slow part, as [`HeadStart::finished`] for a thread that shares no memory with this one: the seed of its
    /// seal, its context, and the zero-knowledge part. Only a draft of the very same claim takes it.
    pub fn slow_part(self) -> Vec<u8> {
        let seed = self.unsigned.seal.as_ref().map(SecretKey::seed).unwrap_or_default();
        [&seed[..], &self.unsigned.context(), &self.zero_knowledge].concat()
    }

    /// Checks, as a lender will, that the proof is genuine, except for its attestations. Its
    /// zero-knowledge part was checked as it was made.
    pub fn check(mut self, roots: &Roots) -> Result<Checked> {
        self.contents.check_handshakes(&Vec::from_iter(&self.transcripts), roots)?;
        Ok(Checked(self))
    }

    #[doc(hidden)]
    pub fn complete(self, attestations: &[Attestation]) -> Result<(Vec<u8>, Contents)> {
        for (transcript, attestation) in self.transcripts.iter().zip(attestations) {
            transcript.check_subject(attestation)?;
        }
        Ok((self.unsigned.complete(&self.zero_knowledge, attestations), self.contents))
    }
}

/// The zero-knowledge part from [`Draft::slow_part`], if that is of this claim. `unsigned` then takes the seal that the
/// part covers.
pub(crate) fn adopt(head_start: &HeadStart, unsigned: &mut Unsigned) -> Option<Vec<u8>> {
    let (seed, rest) = head_start.finished.split_first_chunk()?;
    let seal = SecretKey::from_seed(seed);
    let zero_knowledge = rest.strip_prefix(&context(&unsigned.bytes, Some(seal.public())))?;
    unsigned.seal = Some(seal);
    Some(zero_knowledge.to_vec())
}

/// A [`Draft`] that a lender will accept once it has valid attestations.
pub struct Checked(Draft);

impl Checked {
    /// Checks each session's attestation, and completes the proof with them.
    pub fn attach(mut self, attestations: &[Attestation], trust: &[Trust]) -> Result<(Vec<u8>, Verified)> {
        let witnesses = check_attestations(&Vec::from_iter(&self.0.transcripts), attestations, trust)?;
        let rules = self.0.rules.take();
        let (proof, contents) = self.0.complete(attestations)?;
        let verified = Verified::new(contents, witnesses);
        if let Some(template) = verified.template() {
            check_sessions(template, &verified, HandshakeRules::default())?;
            rules.map_or(Ok(()), |rules| rules.check_sessions(template, &verified))?;
        }
        Ok((proof, verified))
    }
}
