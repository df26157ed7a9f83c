//! The verifier's reading of a template's sessions, and the relations that tie them together.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use blindnotary_page::Edition;
use blindnotary_template::{Alphabet, Filling, Hole, Template};
use blindnotary_zk::relation::{ByteSet, Shape};

use super::Reading;
use crate::{
    Contents, MAX_BODY, View,
    answers::{self, Answer},
    claim::{TemplateClaim, check_count, for_sessions, stored_template},
    error::{Kind, Result},
    evidence::{Evidence, Opened},
    excerpt::Redacted,
    findings::Findings,
    http::{Request, Response},
    relation::{Relations, Sealed},
    tape::Tape,
};

/// The most bytes of all bodies together, once they are inflated.
const MAX_BODIES: usize = 4 * MAX_BODY;

impl TemplateClaim {
    pub fn read(&self) -> Result<Reading> {
        let template = for_sessions(
            stored_template(&self.template)?,
            self.sessions.iter().map(|it| &it.transcript.statement),
        );
        check_count(&template, self.sessions.len(), Kind::Format)?;
        check_count(&template, self.picks.len(), Kind::Format)?;
        self.check_bindings(&template)?;
        let problem = "the proof is in a format that is older than its template";
        Kind::Format.unless(self.edition == Edition::LATEST || !template.has_new_keys(), problem)?;
        let opened: Vec<_> = self.sessions.iter().map(Evidence::open).collect::<Result<_>>()?;
        let mut linker = Linker {
            template: &template,
            edition: self.edition,
            relations: Relations::new(false),
            findings: Findings::new(template.clone()),
            texts: Vec::new(),
            bodies_len: 0,
            references: HashMap::new(),
            compares_every_fetch: self.sessions.iter().any(|it| it.transcript.statement.version() >= 3),
        };
        let sessions = self.sessions.iter().zip(&opened).zip(&self.picks).enumerate();
        let views = sessions
            .map(|(number, ((evidence, opened), picks))| linker.session(number, evidence, opened, picks));
        let views = views.collect::<Result<_>>()?;
        Ok(Reading {
            relations: linker.relations,
            contents: Contents { views, findings: Some(linker.findings) },
        })
    }

    /// Checks that the sessions are distinct, and were all made for this template and one purpose.
    fn check_bindings(&self, template: &Template) -> Result<()> {
        let hash = template.hash();
        let purpose = &self.sessions[0].transcript.binding.text;
        let mut seen = HashSet::new();
        for transcript in self.sessions.iter().map(|evidence| &evidence.transcript) {
            let check = |holds, problem| Kind::Statement.unless(holds, problem);
            check(transcript.statement.is_bound(), "a template needs sessions of the new format")?;
            check(seen.insert(transcript.session()), "the proof has one session twice")?;
            check(transcript.binding.template == Some(hash), "a session wasn't made for this template")?;
            check(transcript.binding.text == *purpose, "the sessions are bound to different texts")?;
        }
        Ok(())
    }
}

/// Some bytes of a direction: its index among [`Linker::texts`], and their places in it.
type Place = (usize, Vec<Range<usize>>);

/// A hole's name and, if it is fresh, its session's number.
type HoleKey<'t> = (&'t str, Option<usize>);

/// Reads sessions one after another, and ties each to those before it.
struct Linker<'t, 'e> {
    template: &'t Template,
    edition: Edition,
    relations: Relations,
    findings: Findings,
    /// Both directions of each session so far.
    texts: Vec<Sealed<'e>>,
    bodies_len: usize,
    /// What each later place of a hidden hole must equal: where the hole first stood in each fetch of the first
    /// request that has it, with that session's number.
    ///
    /// A dishonest notary can give its session two keys, and so two texts. Only one fetch of each request need
    /// be an honest notary's, so a comparison through a single fetch would prove nothing.
    references: HashMap<HoleKey<'t>, Vec<(usize, Place)>>,
    /// False if all statements are older than version 3. Their proofs compare with the first fetch alone.
    compares_every_fetch: bool,
}

impl<'t, 'e> Linker<'t, 'e> {
    fn session(
        &mut self,
        number: usize,
        evidence: &Evidence,
        opened: &'e Opened,
        picks: &[u32],
    ) -> Result<View> {
        let template = self.template;
        let index = number / template.fetches();
        let request = &template.requests()[index];
        let layout = self.request(
            number,
            opened,
            template.locate(index, &opened.sent.bytes, Some(&opened.sent.hidden))?,
        )?;

        let mut tape = opened.response_tape();
        let response = Response::walk(&mut tape, request.method(), opened.closed())?;
        let walked = answers::walk(template, request, (picks, self.edition), &response, &mut tape)?;
        self.bodies_len += walked.body.text.bytes.len();
        let problem = format_args!("the pages together are larger than the limit of {MAX_BODIES} bytes");
        Kind::TooLarge.unless(self.bodies_len <= MAX_BODIES, problem)?;
        self.texts.push(opened.relate_response(&mut self.relations, tape, &[])?);
        for (field, answer) in request.fields().iter().zip(&walked.answers) {
            if let (Answer::Tied(range, alphabet), Some(name)) = (answer, field.hole()) {
                self.hidden(
                    number,
                    Some(template.hole(name)),
                    in_response(range, &response.body),
                    *alphabet,
                )?;
            }
        }
        let view = View::new(
            evidence,
            &walked.outside,
            (&opened.sent, layout),
            (&opened.received, response),
            walked.body,
        );
        for ((field, answer), count) in request.fields().iter().zip(walked.answers).zip(walked.counts) {
            self.findings.add_count(field, count);
            let texts = match answer {
                Answer::Shown(texts) => texts,
                Answer::Outside { present: true } => vec![view.get(&field.selector)?],
                Answer::Outside { present: false } => Vec::new(),
                Answer::Bounded | Answer::Tied(..) => continue,
            };
            self.findings.add_field(field, texts).map_err(|error| error.of_field(&field.name))?;
        }
        Ok(view)
    }

    fn request(&mut self, number: usize, opened: &'e Opened, fillings: Vec<Filling<'t>>) -> Result<Request> {
        let Redacted { bytes, hidden } = &opened.sent;
        self.texts.push(opened.relate_request(&mut self.relations, &Tape::hiding(bytes, hidden))?);
        // No value can leave its place, so the request has the layout that it would have with any other.
        let mut sample = bytes.clone();
        for Filling { hole, range, alphabet, .. } in fillings {
            match hole {
                Some(hole) if hole.shown => {
                    self.findings.add_hole(hole, number, &String::from_utf8_lossy(&bytes[range]))?
                }
                _ => {
                    sample[range.clone()].fill(b'x');
                    self.hidden(number, hole, vec![range], alphabet)?;
                }
            }
        }
        Request::walk(&mut Tape::open(&sample))
    }

    /// Claims that these bytes of the latest text keep to `alphabet`, and are what `hole` is elsewhere.
    fn hidden(
        &mut self,
        number: usize,
        hole: Option<&'t Hole>,
        ranges: Vec<Range<usize>>,
        alphabet: Alphabet,
    ) -> Result<()> {
        let text = self.texts.len() - 1;
        let here = (&self.texts[text], &ranges[..]);
        self.relations.require(here, Shape::within(ByteSet::of(&alphabet.bytes())))?;
        let Some(hole) = hole else { return Ok(()) };
        let references = self.references.entry((&hole.name, hole.fresh.then_some(number))).or_default();
        for (_, (reference, places)) in references.iter() {
            self.relations.equal((&self.texts[*reference], places), here)?;
        }
        let fetches = self.template.fetches();
        let is_another_fetch = |other: usize| other != number && other / fetches == number / fetches;
        if references.last().is_none_or(|&(last, _)| self.compares_every_fetch && is_another_fetch(last)) {
            references.push((number, (text, ranges)));
        }
        Ok(())
    }
}

/// Where a range of the body lies in the response, whose body is these `pieces`.
fn in_response(range: &Range<usize>, pieces: &[Range<usize>]) -> Vec<Range<usize>> {
    let mut offset = 0;
    let overlaps = pieces.iter().filter_map(|piece| {
        let start = range.start.max(offset) - offset;
        let end = range.end.saturating_sub(offset).min(piece.len());
        offset += piece.len();
        (start < end).then(|| piece.start + start..piece.start + end)
    });
    overlaps.collect()
}
