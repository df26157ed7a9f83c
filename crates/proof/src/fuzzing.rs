//! Ways for a fuzzer to reach the parsers, which a real proof guards with hashes, signatures and a
//! zero-knowledge part. They establish nothing: [`Contents`] from here are only what a claim says.

use blindnotary_claims::{
    selection,
    shaped::{self, claim::VersionedEvidence},
    stored::stored_template,
};
use blindnotary_evidence::Transcript;
use blindnotary_old::claim::Claim;
use blindnotary_trust::canonical;

use crate::{Choices, Contents, Disclosure, Error, Recording, Template, received_hash, sent_hash};

/// The encoded claim that a proof with this disclosure would start with.
pub fn plan(recording: &Recording, disclosure: &Disclosure) -> Result<Vec<u8>, Error> {
    selection::plan::plan(recording, disclosure).map(|(claim, _)| canonical::encode(&claim))
}

/// The encoded claim of a template's sessions, which carry these groups of its requests.
pub fn plan_template(
    template: &Template,
    recordings: &[&Recording],
    groups: &[Vec<usize>],
) -> Result<Vec<u8>, Error> {
    let (claim, _) = blindnotary_old::plan(template, recordings, groups, &Choices::default())?;
    Ok(canonical::encode(&claim))
}

/// The verifier's reading of an encoded claim, whose hashes are first made to fit. `None` if it doesn't decode.
pub fn read(claim: &[u8]) -> Option<Result<Contents, Error>> {
    let mut claim: Claim = canonical::decode(claim).ok()?;
    claim.sessions_mut().iter_mut().for_each(|evidence| fit_hashes(&mut evidence.transcript));
    Some(claim.read().map(|reading| reading.contents))
}

/// Like [`plan_template`], for a shape.
pub fn plan_shaped(
    template: &Template,
    recordings: &[&Recording],
    groups: &[Vec<usize>],
) -> Result<Vec<u8>, Error> {
    Ok(canonical::encode(&shaped::plan::Plan::new(template, (recordings, groups), &[], &[])?.claim))
}

/// Like [`read`], for a shape. The sessions are also bound to the claim's template.
pub fn read_shaped(claim: &[u8]) -> Option<Result<Contents, Error>> {
    let mut claim: shaped::claim::Claim = canonical::decode(claim).ok()?;
    Some(stored_template(&claim.template).and_then(|template| {
        for session in &mut claim.sessions {
            let VersionedEvidence::V1(evidence) = &mut session.evidence;
            evidence.transcript.binding.template = Some(template.hash());
            fit_hashes(&mut evidence.transcript);
        }
        claim.read(&template).map(|reading| reading.contents)
    }))
}

fn fit_hashes(transcript: &mut Transcript) {
    transcript.statement.binding = transcript.binding.digest();
    transcript.statement.sent_hash = sent_hash(&transcript.finished, &transcript.request);
    transcript.statement.received_hash = received_hash(&transcript.received_salt, &transcript.records);
}
