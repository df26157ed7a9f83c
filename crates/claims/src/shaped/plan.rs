//! The prover's side: from sessions to a claim, and to the proof of it.

use std::{borrow::Cow, collections::BTreeSet};

use blindnotary_template::{
    Template,
    shape::{Compiled, Fields, Pick, Shown},
};

use super::{
    Account, Pages,
    claim::{Claim, Session, ShownField, VersionedEvidence, fetches},
    consent,
    framing::Stream,
    open_heads::{self, OpenHead},
    reading::{Reading, compiled},
    sharing,
};
use crate::{
    Choices, ConsentItem, Contents, Draft, HeadStart, Recording, Redirected,
    consent::SentValues,
    error::{Kind, Result},
    unattested::adopt,
};

/// A claim, and what only its prover knows.
pub struct Plan {
    pub claim: Claim,
    /// Those of each fetch.
    pub picks: Vec<Vec<Pick>>,
    /// Every field of each fetch, shown or not.
    pub fields: Vec<Fields>,
    pub secrets: SentValues,
    /// The cookies that had to be uncovered, which needs consent.
    pub uncovered: Vec<ConsentItem>,
    /// What else needs it in pages that have outlines.
    pub of_outlines: Vec<ConsentItem>,
    /// The heads that disclosed keys open.
    pub open_heads: Vec<OpenHead>,
}

/// Makes all of a proof but its attestations. `preview` is given what it will show, before the slow part.
pub(crate) fn draft(
    head_start: HeadStart,
    template: &Template,
    (recordings, groups): (&[&Recording], &[Vec<usize>]),
    (earlier, choices): (&[Redirected], &Choices),
    preview: impl FnOnce(&Contents),
) -> Result<Draft> {
    choices.check_picks(template)?;
    let (plan, compiled, accounts) = Plan::with_readers(template, (recordings, groups), earlier, choices)?;
    let mut reading = plan.claim.read_with(template, Some(compiled))?;
    consent::check(&mut reading.contents, (template, &plan), choices.given())?;
    reading.contents.check_documents()?;
    reading.contents.accounts = accounts;
    preview(&reading.contents);
    let mut unsigned = plan.claim.unsigned(template);
    unsigned.check_room(reading.proof_len())?;
    let zero_knowledge = match adopt(&head_start, &mut unsigned) {
        Some(made) => made,
        None => reading.prove(head_start, recordings, &plan.picks, &unsigned.context())?,
    };
    Ok(Draft::proved(&plan.claim.transcripts(), reading.contents, unsigned, zero_knowledge))
}

impl Plan {
    pub fn new(
        template: &Template,
        (recordings, groups): (&[&Recording], &[Vec<usize>]),
        earlier: &[Redirected],
        no_secrets: &[String],
    ) -> Result<Self> {
        let choices = Choices { show_credentials: no_secrets.to_vec(), ..Choices::default() };
        Self::with_readers(template, (recordings, groups), earlier, &choices).map(|(plan, ..)| plan)
    }

    fn with_readers<'t>(
        template: &'t Template,
        (recordings, groups): (&[&Recording], &[Vec<usize>]),
        earlier: &[Redirected],
        choices: &Choices,
    ) -> Result<(Self, Cow<'t, Compiled>, Vec<Account>)> {
        let mut secrets = SentValues::default();
        let (sessions, fetches) = sessions(template, recordings, groups, &mut secrets)?;
        let fetches =
            fetches.into_iter().map(|it| it.showing(&choices.show_credentials).picking(&choices.picks));
        let mut fetches = Vec::from_iter(fetches);
        secrets.add_set_cookies(earlier);
        secrets.forget_pages_own(|value| fetches.iter().all(|pages| pages.volunteers(value)));
        fetches.iter_mut().for_each(|pages| pages.add_earlier(earlier));

        // Every fetch is read with one shape, which ignores what any of them needs.
        let mut ignored = BTreeSet::new();
        for pages in &fetches[1..] {
            ignored = pages.meet(ignored)?.ignored;
        }
        let (mut picks, mut fields, mut uncovered) = (Vec::new(), Vec::new(), Vec::new());
        let mut of_outlines = Vec::new();
        for pages in &fetches {
            let met = pages.meet(ignored)?;
            picks.push(met.picks);
            fields.push(met.fields);
            uncovered.extend(met.uncovered);
            of_outlines.extend(met.of_outlines);
            ignored = met.ignored;
        }

        let compiled = compiled(template, &ignored, Kind::Usage)?;
        let picks = fetches
            .iter()
            .zip(picks)
            .map(|(pages, picks)| compiled.picks(&pages.in_order(), &picks))
            .collect();
        let shown: Shown = compiled.shown(&fields[0]);
        let agree = fields.iter().all(|other| compiled.shown(other) == shown);
        Kind::Selector.unless(agree, "two fetches of the pages disagree on what is shown")?;
        let claim = Claim {
            template: template.to_json(),
            sessions,
            shown: shown.into_iter().map(|(name, values)| ShownField { name, values }).collect(),
            ignored: ignored.into_iter().collect(),
        };
        let accounts = fetches[0].accounts(&fields[0]);
        let open_heads = fetches.into_iter().flat_map(|pages| pages.open_heads).collect();
        Ok((Self { claim, picks, fields, secrets, uncovered, of_outlines, open_heads }, compiled, accounts))
    }
}

/// Each session with all hidden that a verifier can do without, and the pages of each fetch. What was sent joins
/// `secrets`.
pub fn sessions<'t>(
    template: &'t Template,
    recordings: &[&Recording],
    groups: &[Vec<usize>],
    secrets: &mut SentValues,
) -> Result<(Vec<Session>, Vec<Pages<'t>>)> {
    let problem = format_args!("the template needs {} sessions, not {}", groups.len(), recordings.len());
    Kind::Usage.unless(groups.len() == recordings.len(), problem)?;
    let fetches = fetches(template, &Vec::from_iter(groups.iter().map(Vec::as_slice)), Kind::Usage)?;
    let mut empty = Pages::new(template).ok_or_else(|| Kind::Usage.error("the template has no shape"))?;
    recordings.iter().for_each(|it| empty.set_time(it.statement.session.time_ms()));
    let mut pages = vec![empty; fetches.len()];
    let mut sessions = Vec::new();
    for (index, (recording, group)) in recordings.iter().zip(groups).enumerate() {
        let fetch = fetches.iter().position(|it| it.contains(&index)).expect("each session is of one fetch");
        let texts = recording.decrypt()?;
        let (located, mut layout) = pages[fetch].add(group, &texts.request, (texts.data(), texts.closed))?;
        layout.check_stop(texts.data())?;
        for (response, &request) in layout.responses.iter_mut().zip(group) {
            let headers =
                response.admit_reports(texts.data(), &pages[fetch].shape, template.request(request));
            pages[fetch].new_headers.extend(headers);
        }
        let fillings = located.fillings.concat();
        secrets.add_session(template, (&located, &texts.request), layout.heads(texts.data()));
        let hidden = fillings.into_iter().filter(|filling| filling.hole.is_none_or(|hole| !hole.shown));
        let in_request = Vec::from_iter(hidden.map(|filling| filling.range));
        let stream = Stream { data: texts.data(), is_closed: texts.closed, has_marker: located.has_marker };
        let shape = &pages[fetch].shape;
        let heads = open_heads::of_session(shape, &sharing::asked(template, shape, group), &stream, &layout);
        let in_response = if heads.is_some() { Vec::new() } else { layout.hidden(texts.data_len) };
        pages[fetch].open_heads.extend(heads.into_iter().flatten());
        let evidence = recording.evidence(&texts, &in_request, &in_response)?;
        sessions.push(Session {
            evidence: VersionedEvidence::V1(evidence),
            requests: group.clone(),
            heads: layout.responses.into_iter().map(|response| response.stated).collect(),
        });
    }
    Ok((sessions, pages))
}

impl Reading {
    /// Proves each fetch's relation, with that fetch's `picks`.
    pub fn prove(
        &self,
        mut head_start: HeadStart,
        recordings: &[&Recording],
        picks: &[Vec<Pick>],
        context: &[u8; 32],
    ) -> Result<Vec<u8>> {
        let mut proofs = Vec::new();
        for ((relation, sessions), picks) in self.relations.iter().zip(picks) {
            let keys = Vec::from_iter(sessions.iter().flat_map(|&session| recordings[session].write_keys()));
            let proof = relation.prove_picking(&mut head_start, &keys, picks, context);
            proofs.extend(
                proof.map_err(|error| Kind::Disclosure.error(error).about("the proof can't be made"))?,
            );
        }
        Ok(proofs)
    }
}
