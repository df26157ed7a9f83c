//! The verifier's reading of a template's sessions, and the relations that tie them together.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use blindnotary_page::Edition;
use blindnotary_template::{Alphabet, Filling, Hole, Located, Template};
use blindnotary_zk::relation::{ByteSet, Shape};

use crate::{
    Contents, MAX_BODY, View,
    answers::{self, Answer, Walked},
    claim::{TemplateClaim, for_sessions},
    error::{Kind, Result},
    evidence::Redacted,
    evidence::{Evidence, Opened},
    findings::Findings,
    groups,
    http::{Header, Request, Response},
    link::LinkForm,
    selection::Reading,
    selection::{
        relation::{Relations, Sealed},
        tapes::Tapes,
    },
    selector::Part,
    stored::stored_template,
    tape::{Effort, Tape},
    view::Fetch,
};

/// The most bytes of all bodies together, once they are inflated.
const MAX_BODIES: usize = 4 * MAX_BODY;

impl TemplateClaim {
    /// Without `groups`, each fetch of each request has a session of its own.
    pub fn read(&self, groups: Option<&[Vec<usize>]>, effort: &Effort) -> Result<Reading> {
        let template = for_sessions(
            stored_template(&self.template)?,
            self.sessions.iter().map(|it| &it.transcript.statement),
        );
        let problem = "the proof is in a format that is older than its shared sessions";
        Kind::Format.unless(self.edition >= Edition::V3 || groups.is_none(), problem)?;
        let separate = template.separate_groups();
        let groups = groups.unwrap_or(&separate);
        let fetches = groups::fetches(&template, groups, self.sessions.len(), Kind::Format)?;
        let problem = format_args!("the template needs picks for {} pages", fetches.len());
        Kind::Format.unless(self.picks.len() == fetches.len(), problem)?;
        self.check_bindings(&template)?;
        let problem = "the proof is in a format that is older than its template";
        Kind::Format.unless(self.edition >= Edition::V3 || !template.has_new_keys(), problem)?;
        Kind::Format.unless(self.edition >= Edition::V4 || !template.is_strict(), problem)?;
        Kind::Format.unless(template.version() < 3, problem)?;
        let opened: Vec<_> = self.sessions.iter().map(Evidence::open).collect::<Result<_>>()?;
        let mut linker = Linker {
            template: &template,
            claim: self,
            groups,
            fetches: &fetches,
            opened: &opened,
            sessions: opened.iter().map(|_| None).collect(),
            relations: Relations::new(false),
            findings: Findings::new(template.clone()),
            texts: Vec::new(),
            bodies_len: 0,
            effort,
            paddings: HashMap::new(),
            references: HashMap::new(),
            compares_every_fetch: self.sessions.iter().any(|it| it.transcript.statement.version() >= 3),
        };
        let views = (0..fetches.len()).map(|number| linker.fetch(number)).collect::<Result<_>>()?;
        Ok(Reading { relations: linker.relations, contents: Contents::new(views, Some(linker.findings)) })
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

/// A hole's name and, if it is fresh, its fetch's number.
type HoleKey<'t> = (&'t str, Option<usize>);

/// A session's responses by position, each until its fetch is read.
type Pages = Vec<Option<(Response, Walked)>>;

/// A session of which some fetch has been read.
struct Session<'t> {
    /// The index of its record among [`Linker::texts`].
    sent: usize,
    has_marker: bool,
    /// By position, the layout and the values of each request that is still to be read.
    requests: Vec<Option<(Request, Vec<Filling<'t>>)>>,
    /// Once they are walked: the index of the responses among [`Linker::texts`], and each of them.
    received: Option<(usize, Pages)>,
}

/// Reads fetches one after another, and ties each to those before it.
struct Linker<'t, 'e> {
    template: &'t Template,
    claim: &'t TemplateClaim,
    groups: &'t [Vec<usize>],
    /// A fetch's number is its index here.
    fetches: &'t [Fetch],
    opened: &'e [Opened<'e>],
    sessions: Vec<Option<Session<'t>>>,
    relations: Relations,
    findings: Findings,
    /// Both directions of each session so far.
    texts: Vec<Sealed<'e>>,
    bodies_len: usize,
    effort: &'e Effort,
    /// How many `=` follow each hidden hole. They are disclosed, but a part of its value.
    paddings: HashMap<HoleKey<'t>, usize>,
    /// What each later place of a hidden hole must equal: where the hole first stood in each fetch of the first
    /// request that has it, with that fetch's number.
    ///
    /// A dishonest notary can give its session two keys, and so two texts. Only one fetch of each request need
    /// be an honest notary's, so a comparison through a single fetch would prove nothing.
    references: HashMap<HoleKey<'t>, Vec<(usize, Place)>>,
    /// False if all statements are older than version 3. Their proofs compare with the first fetch alone.
    compares_every_fetch: bool,
}

impl<'t, 'e> Linker<'t, 'e> {
    /// A stored proof verifies only if its relations keep this order: a record, its first holes, the responses.
    fn fetch(&mut self, number: usize) -> Result<View> {
        let template = self.template;
        let Fetch { request, session: index, position } = self.fetches[number];
        let (request, opened) = (&template.requests()[request], &self.opened[index]);
        let mut session = self.sessions[index].take().map_or_else(|| self.record(index), Ok)?;

        let (layout, fillings) = session.requests[position].take().expect("a position has one fetch");
        for Filling { hole, range, alphabet, padding, .. } in fillings {
            if let Some(hole) = hole {
                let first =
                    self.paddings.entry((&hole.name, hole.fresh.then_some(number))).or_insert(padding);
                let problem = format_args!("the requests have different values for {hole}");
                Kind::Request.unless(*first == padding, problem)?;
            }
            match hole {
                Some(hole) if hole.shown => self.findings.add_hole(
                    hole,
                    number,
                    &String::from_utf8_lossy(&opened.sent.bytes[range]),
                )?,
                _ => self.hidden(number, hole, (session.sent, vec![range]), alphabet)?,
            }
        }

        let received =
            session.received.take().map_or_else(|| self.responses(index, session.has_marker), Ok)?;
        let (text, pages) = session.received.insert(received);
        let (response, walked) = pages[position].take().expect("a position has one fetch");
        for (field, answer) in request.fields().iter().zip(&walked.answers) {
            if let (Answer::Tied(range, alphabet), Some(name)) = (answer, field.hole()) {
                let place = (*text, in_response(range, &response.body));
                // Proofs of earlier formats claim nothing of their link's form.
                if let Some(form) = LinkForm::of(template, name).filter(|_| self.claim.edition >= Edition::V4)
                {
                    self.relations.require((&self.texts[place.0], &place.1), form.shape())?;
                }
                self.hidden(number, Some(template.hole(name)), place, *alphabet)?;
            }
        }
        self.sessions[index] = Some(session);

        for field in request.fields() {
            let source = match &field.selector.part {
                Part::Body => &walked.body.text.bytes[..],
                Part::Bytes(range) => &walked.body.text.bytes[range.clone()],
                Part::Header(name) => {
                    let named = |headers: &'_ [Header]| {
                        let values = headers.iter().filter(|it| it.is(name));
                        Vec::from_iter(
                            values.flat_map(|it| &opened.received.bytes[it.value.clone()]).copied(),
                        )
                    };
                    &[named(&response.head.headers), named(&response.trailers)].concat()
                }
                _ => continue,
            };
            self.findings.add_source(field, source);
        }

        let mut view = View::new(
            &self.claim.sessions[index],
            &walked.outside,
            (&opened.sent, layout),
            (opened, response),
            walked.body,
        );
        view.fetch = self.fetches[number];
        view.origin = view.fetch.request;
        for ((field, answer), count) in request.fields().iter().zip(walked.answers).zip(walked.counts) {
            self.findings.add_count(field, count);
            let texts = match answer {
                Answer::Shown(texts) => texts,
                Answer::Outside { present: true } => {
                    if field.selector.part == Part::Body && view.has_binary_body() {
                        self.findings.add_binary(field);
                    }
                    vec![view.get(&field.selector)?]
                }
                Answer::Outside { present: false } => Vec::new(),
                Answer::Bounded | Answer::Tied(..) => continue,
            };
            self.findings.add_field(field, texts).map_err(|error| error.of_field(&field.name))?;
        }
        Ok(view)
    }

    /// Claims that a session's record is its group's requests.
    fn record(&mut self, index: usize) -> Result<Session<'t>> {
        let opened = &self.opened[index];
        let Redacted { bytes, hidden } = &opened.sent;
        let Located { fillings, has_marker } =
            self.template.locate(&self.groups[index], bytes, Some(hidden))?;
        self.texts.push(opened.relate_request(&mut self.relations, &Tape::hiding(bytes, hidden))?);
        // No value can leave its place, so the requests have the layout that they would have with any other.
        let mut sample = bytes.clone();
        hidden.iter().for_each(|run| sample[run.clone()].fill(b'x'));
        let mut requests = Vec::new();
        let mut at = 0;
        for fillings in fillings {
            let layout = Request::walk_from(&mut Tape::open(&sample), at)?;
            at = layout.body.end;
            requests.push(Some((layout, fillings)));
        }
        Ok(Session { sent: self.texts.len() - 1, has_marker, requests, received: None })
    }

    /// Walks to the fields of all of a session's responses, and claims what that takes.
    fn responses(&mut self, index: usize, has_marker: bool) -> Result<(usize, Pages)> {
        let opened = &self.opened[index];
        let mut tape = opened.response_tape().charging(self.effort);
        let pipeline = groups::pipeline(self.template, &self.groups[index], has_marker);
        let requests = groups::requests(self.template, &self.groups[index]);
        let mut pages = Vec::new();
        for (position, response) in
            opened.pages(&pipeline, self.claim.edition, &mut tape)?.into_iter().enumerate()
        {
            let mut all = self.fetches.iter().zip(&self.claim.picks);
            let (fetch, picks) = all
                .find(|(fetch, _)| (fetch.session, fetch.position) == (index, position))
                .expect("a position has one fetch");
            let request = (&self.template.requests()[fetch.request], &requests[..position]);
            let walked =
                answers::walk(self.template, request, (picks, self.claim.edition), &response, &mut tape)?;
            self.bodies_len += walked.body.text.bytes.len();
            let problem = format_args!("the pages together are larger than the limit of {MAX_BODIES} bytes");
            Kind::TooLarge.unless(self.bodies_len <= MAX_BODIES, problem)?;
            pages.push(Some((response, walked)));
        }
        self.texts.push(opened.relate_response(&mut self.relations, tape, &[])?);
        Ok((self.texts.len() - 1, pages))
    }

    /// Claims that the bytes at a place keep to `alphabet`, and are what `hole` is elsewhere.
    fn hidden(
        &mut self,
        number: usize,
        hole: Option<&'t Hole>,
        (text, ranges): Place,
        alphabet: Alphabet,
    ) -> Result<()> {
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
