//! Ways for a fuzzer to reach the parsers, which a real proof guards with hashes, signatures and a
//! zero-knowledge part. They establish nothing: [`Contents`] from here are only what a claim says.

use blindnotary_trust::canonical;

use crate::{
    Choices, Contents, Disclosure, Error, Recording, Template, claim::Claim, received_hash, sent_hash,
};

/// The encoded claim that a proof with this disclosure would start with.
pub fn plan(recording: &Recording, disclosure: &Disclosure) -> Result<Vec<u8>, Error> {
    recording.plan(disclosure).map(|(claim, _)| canonical::encode(&claim))
}

/// The encoded claim of a template's sessions, which carry these groups of its requests.
pub fn plan_template(
    template: &Template,
    recordings: &[&Recording],
    groups: &[Vec<usize>],
) -> Result<Vec<u8>, Error> {
    let (claim, _) = crate::draft::template::plan(template, recordings, groups, &Choices::default())?;
    Ok(canonical::encode(&claim))
}

/// The verifier's reading of an encoded claim, whose hashes are first made to fit. `None` if it doesn't decode.
pub fn read(claim: &[u8]) -> Option<Result<Contents, Error>> {
    let mut claim: Claim = canonical::decode(claim).ok()?;
    for evidence in claim.sessions_mut() {
        let transcript = &mut evidence.transcript;
        transcript.statement.binding = transcript.binding.digest();
        transcript.statement.sent_hash = sent_hash(&transcript.finished, &transcript.request);
        transcript.statement.received_hash = received_hash(&transcript.received_salt, &transcript.records);
    }
    Some(claim.read().map(|reading| reading.contents))
}
