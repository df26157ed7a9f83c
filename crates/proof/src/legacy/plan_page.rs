//! Planning the proof of one page, without a template.

use crate::{
    Disclosure, Draft, HeadStart, Recording,
    error::Result,
    format::Unsigned,
    http::Responses,
    legacy::{
        claim::Claim,
        consent::{self, Private},
        disclosure::show_harmless,
        reading::Reading,
    },
    tape::Tape,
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
        let transcripts = Vec::from_iter(transcripts);
        drop(claim);
        unsigned.check_room(reading.relations.proof_len())?;
        let zero_knowledge = reading.relations.prove(head_start, recordings, &unsigned.context())?;
        Ok(Self::proved(&Vec::from_iter(&transcripts), reading.contents, unsigned, zero_knowledge))
    }
}
