//! Making a proof, which can be done before its attestations exist.

pub(crate) mod template;

use blindnotary_tls::Roots;
use blindnotary_trust::{Attestation, Trust};

use crate::{
    Contents, Disclosure, HandshakeRules, HeadStart, Recording, Verified,
    claim::Claim,
    consent::{self, Private},
    disclosure::show_harmless,
    error::Result,
    evidence::Transcript,
    format::Unsigned,
    http::Responses,
    policy::check_sessions,
    reading::Reading,
    tape::Tape,
    verified::check_attestations,
};

impl Recording {
    /// Makes all of a proof but its attestation, which need not exist yet.
    pub fn disclose(&self, disclosure: &Disclosure) -> Result<Draft> {
        self.disclose_from(HeadStart::default(), disclosure)
    }

    /// [`Recording::disclose`], with some of its work already done.
    pub fn disclose_from(&self, head_start: HeadStart, disclosure: &Disclosure) -> Result<Draft> {
        let (claim, private) = self.plan(disclosure)?;
        let mut reading = claim.read()?;
        consent::check(&mut reading.contents, &private, disclosure.given())?;
        Draft::new(head_start, claim, reading, &[self])
    }

    /// The claim that shows what `disclosure` asks for, and no more than a verifier needs besides.
    pub(crate) fn plan(&self, disclosure: &Disclosure) -> Result<(Claim, Private)> {
        let texts = self.decrypt()?;
        let fields = disclosure.fields()?;
        let mut private = Private { secrets: disclosure.earlier_secrets()?, ..Private::default() };
        let (pipeline, in_request) = disclosure.plan_request(&texts.request, &mut private.secrets)?;
        let mut tape = Tape::planning(texts.data());
        let Responses { pages, marker } = pipeline.walk(&mut tape, texts.closed)?;
        fields.walk_response(&pages[0], &mut tape)?;
        pages.iter().chain(&marker).try_for_each(|response| show_harmless(response, &mut tape))?;
        private.add_response((0, 0), &pages[0], texts.data());
        let evidence = Box::new(self.evidence(&texts, &in_request, &tape.hidden())?);
        Ok((Claim::Page { evidence, fields }, private))
    }
}

/// A proof that lacks only its attestations.
pub struct Draft {
    /// Without the server's records, which `unsigned` holds.
    transcripts: Vec<Transcript>,
    contents: Contents,
    unsigned: Unsigned,
    zero_knowledge: Vec<u8>,
}

impl Draft {
    /// Proves whatever the verifier's own `reading` of `claim` asks for.
    pub(crate) fn new(
        head_start: HeadStart,
        mut claim: Claim,
        reading: Reading,
        recordings: &[&Recording],
    ) -> Result<Self> {
        let unsigned = Unsigned::new(&claim);
        let transcripts = claim.sessions_mut().iter_mut().map(|evidence| {
            evidence.transcript.records = Vec::new();
            evidence.transcript.clone()
        });
        let transcripts = transcripts.collect();
        drop(claim);
        unsigned.check_room(reading.relations.proof_len())?;
        let zero_knowledge = reading.relations.prove(head_start, recordings, &unsigned.context())?;
        Ok(Self { transcripts, contents: reading.contents, unsigned, zero_knowledge })
    }

    /// A draft whose zero-knowledge part has been made.
    pub(crate) fn proved(
        transcripts: &[&Transcript],
        contents: Contents,
        unsigned: Unsigned,
        zero_knowledge: Vec<u8>,
    ) -> Self {
        let transcripts = transcripts.iter().map(|&it| Transcript { records: Vec::new(), ..it.clone() });
        Self { transcripts: transcripts.collect(), contents, unsigned, zero_knowledge }
    }

    /// Checks, as a lender will, that the proof is genuine, except for its attestations. Its
    /// zero-knowledge part was checked as it was made.
    pub fn check(mut self, roots: &Roots) -> Result<Checked> {
        self.contents.check_handshakes(&Vec::from_iter(&self.transcripts), roots)?;
        Ok(Checked(self))
    }

    pub(crate) fn complete(self, attestations: &[Attestation]) -> Result<(Vec<u8>, Contents)> {
        for (transcript, attestation) in self.transcripts.iter().zip(attestations) {
            transcript.check_subject(attestation)?;
        }
        Ok((self.unsigned.complete(&self.zero_knowledge, attestations), self.contents))
    }
}

/// A [`Draft`] that a lender will accept once it has valid attestations.
pub struct Checked(Draft);

impl Checked {
    /// Checks each session's attestation, and completes the proof with them.
    pub fn attach(self, attestations: &[Attestation], trust: &[Trust]) -> Result<(Vec<u8>, Verified)> {
        let witnesses = check_attestations(&Vec::from_iter(&self.0.transcripts), attestations, trust)?;
        let (proof, contents) = self.0.complete(attestations)?;
        let verified = Verified::new(contents, witnesses);
        verified
            .template()
            .map_or(Ok(()), |template| check_sessions(template, &verified, HandshakeRules::default()))?;
        Ok((proof, verified))
    }
}
