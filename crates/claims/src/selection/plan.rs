//! Planning the proof of one page, without a template.

use serde::Serialize;

use super::{
    FORMAT, Fields, Reading,
    consent::{self, Private},
    disclosure::show_harmless,
};
use crate::{
    Disclosure, Draft, HeadStart, Recording,
    error::Result,
    evidence::{Evidence, Transcript},
    file::Unsigned,
    http::Responses,
    selector::Part,
    tape::{Effort, Tape},
    unattested::adopt,
};

/// What a proof of one page claims, as its file has it.
#[derive(Serialize)]
pub enum Claim {
    Page { evidence: Evidence, fields: Fields },
}

/// The claim that shows what `disclosure` asks for, and no more than a verifier needs besides.
pub fn plan(recording: &Recording, disclosure: &Disclosure) -> Result<(Claim, Private)> {
    let texts = recording.decrypt()?;
    let mut fields = disclosure.fields()?;
    let mut private = Private { secrets: disclosure.earlier_secrets()?, ..Private::default() };
    let (pipeline, in_request) = disclosure.plan_request(&texts.request, Some(&mut private.secrets))?;
    let mut tape = Tape::planning(texts.data());
    let Responses { pages, marker } = pipeline.walk(&mut tape, texts.closed)?;
    let start = pages[0].body.iter().flat_map(|piece| &texts.data()[piece.clone()]).take(2);
    // Only this mark says that a range's bytes are UTF-16.
    if matches!(Vec::from_iter(start.copied())[..], [0xfe, 0xff] | [0xff, 0xfe])
        && fields.reveal.iter().any(|it| matches!(it.part, Part::Bytes(_)))
    {
        let mut reveal = vec!["bytes:0-2".parse()?];
        reveal.extend(Vec::from_iter(fields.reveal.into_iter().filter(|it| *it != reveal[0])));
        fields = Disclosure { reveal, at_least: fields.at_least, ..Disclosure::default() }.fields()?;
    }
    fields.walk_response(&pages[0], &mut tape)?;
    pages.iter().chain(&marker).try_for_each(|response| show_harmless(response, &mut tape))?;
    private.add_response((0, 0), &pages[0], texts.data());
    let evidence = recording.evidence(&texts, &in_request, &tape.hidden())?;
    Ok((Claim::Page { evidence, fields }, private))
}

impl Draft {
    /// Makes all of a page's proof but its attestation, which need not exist yet.
    pub fn of_page(head_start: HeadStart, recording: &Recording, disclosure: &Disclosure) -> Result<Self> {
        let (claim, private) = plan(recording, disclosure)?;
        let Claim::Page { evidence, fields } = &claim;
        let mut reading = Reading::of_page(evidence, fields, &Effort::default())?;
        consent::check(&mut reading.contents, &private, disclosure.given())?;
        let unsigned = Unsigned::new(FORMAT, &claim, 1);
        let Claim::Page { evidence, .. } = claim;
        reading.prove(head_start, (unsigned, vec![evidence]), &[recording])
    }
}

impl Reading {
    /// Proves what this reading of the claim in `unsigned` asks for. `sessions` are that claim's.
    pub fn prove(
        self,
        head_start: HeadStart,
        (mut unsigned, sessions): (Unsigned, Vec<Evidence>),
        recordings: &[&Recording],
    ) -> Result<Draft> {
        let transcripts = sessions.into_iter().map(|it| Transcript { records: Vec::new(), ..it.transcript });
        let transcripts = Vec::from_iter(transcripts);
        unsigned.check_room(self.relations.proof_len())?;
        let zero_knowledge = match adopt(&head_start, &mut unsigned) {
            Some(made) => made,
            None => self.relations.prove(head_start, recordings, &unsigned.context())?,
        };
        Ok(Draft::proved(&Vec::from_iter(&transcripts), self.contents, unsigned, zero_knowledge))
    }
}
