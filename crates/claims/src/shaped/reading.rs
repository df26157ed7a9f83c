//! The verifier's reading of a claim: every check that needs neither a trust root nor the zero-knowledge part, and the
//! relations that this part must then prove.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
};

use blindnotary_template::{
    Located, Template,
    shape::{Compiled, Edition, Escapes, Fields, Header, NewName, Page, Shape, Shown, table::TablePage},
};
use blindnotary_zk::relation::{self as zk, ByteSet, Plain, Relation};

use super::{
    Established, TableReport,
    claim::{Claim, fetches},
    coding::check_inflated,
    framing::{Stop, Stream},
    open_heads,
    pages::spell_cursor,
    requests::Holes,
    sharing, tables,
};
use crate::{
    Contents, View,
    error::{Error, Kind, Result},
    evidence::Opened,
    findings::Findings,
    http,
    tape::Tape,
    view::Fetch,
};

/// The most AES blocks of a proof: 4 MiB of records. With the shape's own limits, this bounds a verifier's work.
const MAX_BLOCKS: usize = 1 << 18;

/// The most bytes of all responses under disclosed keys, which take no blocks.
const MAX_OPENED: usize = 20 << 20;

/// Fails if no proof can hold records of this many blocks, and this many bytes that are `opened` by their keys.
pub(super) fn check_size(blocks: usize, opened: usize) -> Result<()> {
    let problem = format_args!(
        "the documents are larger than the limit of {} MiB, in which each fetch of one counts",
        MAX_OPENED >> 20
    );
    Kind::TooLarge.unless(opened <= MAX_OPENED, problem)?;
    let problem = format_args!(
        "the responses' records are larger than the limit of {} MiB, in which each fetch of a page counts",
        MAX_BLOCKS >> 16
    );
    Kind::TooLarge.unless(blocks <= MAX_BLOCKS, problem)
}

/// What a claim says, if its relations hold.
pub struct Reading {
    /// One for each fetch, with the indexes of its sessions.
    pub relations: Vec<(Relation, Vec<usize>)>,
    pub contents: Contents,
}

impl Reading {
    pub fn proof_len(&self) -> usize {
        self.relations.iter().map(|(relation, _)| relation.proof_len()).sum()
    }

    /// Checks the relations' proofs, which stand one after another.
    pub fn verify(&self, context: &[u8; 32], mut proofs: &[u8]) -> Result<()> {
        let subject = "the proof doesn't establish what it shows and hides";
        let problem = format_args!("{subject}: its zero-knowledge part has the wrong length");
        Kind::Disclosure.unless(proofs.len() == self.proof_len(), problem)?;
        self.relations.iter().try_for_each(|(relation, _)| {
            let proof;
            (proof, proofs) = proofs.split_at(relation.proof_len());
            relation.verify(context, proof).map_err(|error| Kind::Disclosure.error(error).about(subject))
        })
    }
}

fn malformed(error: impl Display) -> Error {
    Kind::Format.error(error)
}

/// The readers of a template's shape once it ignores these names. Any error is of this `kind`.
pub(super) fn compiled<'t>(
    template: &'t Template,
    ignored: &BTreeSet<NewName>,
    kind: Kind,
) -> Result<Cow<'t, Compiled>> {
    template.check_shape().map_err(|mistakes| kind.error(mistakes))?;
    match template.shape().filter(|_| !ignored.is_empty()) {
        Some(shape) => {
            shape.ignoring(ignored).and_then(|it| it.compile()).map(Cow::Owned).map_err(|it| kind.error(it))
        }
        None => template.compiled().map(Cow::Borrowed).map_err(|mistakes| kind.error(mistakes)),
    }
}

impl Claim {
    /// `template` is the claim's own, as parsed.
    pub fn read(&self, template: &Template) -> Result<Reading> {
        self.read_with(template, None)
    }

    /// Like [`Claim::read`], for a prover who may have [`compiled`] the claim's readers already.
    pub(super) fn read_with<'t>(
        &self,
        template: &'t Template,
        known: Option<Cow<'t, Compiled>>,
    ) -> Result<Reading> {
        Kind::Format.unless(template.shape().is_some(), "the proof's template is older than its format")?;
        let groups = Vec::from_iter(self.sessions.iter().map(|session| &session.requests[..]));
        let fetches = fetches(template, &groups, Kind::Format)?;
        self.check_bindings(template)?;
        let opened: Vec<_> = self.sessions.iter().map(|it| it.evidence().open()).collect::<Result<_>>()?;
        let by_key = opened.iter().filter(|it| it.evidence.discloses_key()).map(|it| it.data().len());
        check_size(opened.iter().map(Opened::most_blocks).sum(), by_key.sum())?;

        let ignored = self.ignored()?;
        let compiled = known.map_or_else(|| compiled(template, &ignored, Kind::Format), Ok)?;
        let shape = compiled.shape();
        let mut reader = Reader {
            claim: self,
            template,
            shape,
            compiled: &compiled,
            shown: self.shown()?,
            opened: &opened,
            views: Vec::new(),
            findings: Findings::new(template.clone()),
            fields: Fields::new(),
            tables: Vec::new(),
        };
        let relations = fetches.into_iter().enumerate();
        let relations = relations.map(|(fetch, sessions)| Ok((reader.fetch(fetch, &sessions)?, sessions)));
        let relations = relations.collect::<Result<_>>()?;

        let Reader { mut views, findings, fields, tables, .. } = reader;
        views.sort_by_key(|view| (template.request(view.fetch.request).origin(), view.fetch.request));
        let established = Established { tables, ..Established::new(shape, &fields, ignored, self.time_ms()) };
        let contents = Contents::shaped(views, findings, established);
        Ok(Reading { relations, contents })
    }
}

struct Reader<'a> {
    claim: &'a Claim,
    template: &'a Template,
    /// The template's, with the ignored names.
    shape: &'a Shape,
    compiled: &'a Compiled,
    shown: Shown,
    opened: &'a [Opened<'a>],
    views: Vec<View>,
    findings: Findings,
    /// What the shown spellings mean.
    fields: Fields,
    tables: Vec<TableReport>,
}

/// One fetch's relation, while its sessions are added.
#[derive(Default)]
struct Fetched<'a> {
    relation: Relation,
    holes: Holes<'a>,
    /// Each page and its stated headers, by its request's index.
    pages: BTreeMap<usize, (Page<Vec<Plain>>, Vec<Header>)>,
    /// The lines in which no cache may report a hit, each with the reader that checks it.
    reports: Vec<(zk::reading::Reader, Vec<Plain>)>,
    /// Each page of a table, by its request's index.
    tables: BTreeMap<usize, TablePage>,
    /// The bytes of its documents so far.
    inflated: usize,
}

impl<'a> Reader<'a> {
    /// The relation which says that these sessions' pages meet the shape.
    fn fetch(&mut self, fetch: usize, sessions: &[usize]) -> Result<Relation> {
        let mut fetched = Fetched::default();
        sessions.iter().try_for_each(|&session| self.session(fetch, session, &mut fetched))?;
        self.documents(fetch, &mut fetched)?;
        let Fetched { mut relation, holes, mut pages, reports, .. } = fetched;

        let origins = 0..self.template.requests().len();
        let (pages, headers): (Vec<Vec<_>>, Vec<Vec<_>>) = origins
            .map(|origin| self.template.pages_of(origin).map_while(|it| pages.remove(&it)).unzip())
            .unzip();
        let mut claim =
            self.compiled.claim(&headers, &self.shown, self.claim.time_ms()).map_err(malformed)?;
        let mut texts = self.compiled.texts(pages);
        for field in self.shape.fields() {
            let Some(value) = holes.get(&field.name) else { continue };
            self.compiled.tie(&mut claim, &field.name, Escapes::None).map_err(malformed)?;
            texts.push(value.to_vec());
        }
        for (reader, lines) in reports {
            claim.reading.readers.push(reader);
            texts.push(lines);
        }
        relation.read(claim.reading, texts).map_err(|error| Kind::TooLarge.error(error))?;
        self.fields = claim.shown;
        Ok(relation)
    }

    /// Joins each table's pages, and claims that each document was requested with the cursor or the id that it must be.
    fn documents(&mut self, fetch: usize, fetched: &mut Fetched) -> Result<()> {
        let documents_of = |copy: usize| {
            let indexes = self.views.iter().filter(|view| view.copy == copy).map(|view| view.fetch.request);
            BTreeSet::from_iter(
                indexes.filter(|&it| self.shape.document(self.template.request(it).origin()).is_some()),
            )
        };
        Kind::Selector.unless(documents_of(fetch) == documents_of(0), "two fetches have different pages")?;
        for (origin, request) in self.template.requests().iter().enumerate() {
            if let Some(name) = request.each() {
                let ids = self.shown.get(name).map_or(&[][..], Vec::as_slice);
                let files =
                    Vec::from_iter(self.template.pages_of(origin).map_while(|it| fetched.pages.get(&it)));
                Kind::Selector
                    .unless(files.len() == ids.len(), format_args!("each {name} needs its document"))?;
                for ((page, _), id) in files.into_iter().zip(ids) {
                    fetched.relation.equal(&page.cursor, id.bytes().map(Plain::known));
                }
            }
            let mut pages: Vec<TablePage> = Vec::new();
            for index in self.template.pages_of(origin) {
                let Some(page) = fetched.tables.remove(&index) else { break };
                if let Some((name, before)) = request.cursor().zip(pages.last()) {
                    let given =
                        before.cursor.as_ref().ok_or_else(|| malformed("a page follows a table's last"))?;
                    let given = spell_cursor(self.template, name, given);
                    fetched.relation.equal(&fetched.pages[&index].0.cursor, given.bytes().map(Plain::known));
                }
                pages.push(page);
            }
            if fetch == 0 {
                self.tables.extend(TableReport::new(self.template, origin, pages, self.claim.time_ms()));
            }
        }
        Ok(())
    }

    /// Claims that a session's record is its requests, and finds their pages.
    fn session(&mut self, fetch: usize, index: usize, fetched: &mut Fetched<'a>) -> Result<()> {
        let (session, opened) = (&self.claim.sessions[index], &self.opened[index]);
        let group = &session.requests;
        sharing::check(self.template, self.shape, group)?;
        let Located { fillings, has_marker } =
            self.template.locate(group, &opened.sent.bytes, Some(&opened.sent.hidden))?;

        Kind::Format
            .unless(session.heads.len() == group.len(), "the proof lacks a head for each response")?;
        let says_too_much = session.heads.iter().any(|head| head.may_be_cached && head.has_age());
        Kind::Format.unless(!says_too_much, "the proof admits a cache's report beside an Age")?;
        let stream = Stream { data: opened.data(), is_closed: opened.is_closed(), has_marker };
        let asked = sharing::asked(self.template, self.shape, group);
        let layout = stream.walk(&asked, |position, _| Ok(session.heads[position].clone()))?;
        opened.check_delivery(has_marker, layout.has_marker_answer)?;
        let has_key = opened.evidence.discloses_key();
        let open_heads =
            has_key.then(|| open_heads::of_session(self.shape, &asked, &stream, &layout)).flatten();
        let hides_enough = open_heads.is_some() || opened.received.hidden == layout.hidden(stream.data.len());
        Kind::Format.unless(hides_enough, "the proof discloses more of a response than its framing")?;

        let texts = opened.plaintexts(&mut fetched.relation);
        if !layout.free_lines.is_empty() {
            let lines = layout.free_lines.iter().flat_map(|line| &texts.received[line.clone()]);
            fetched.relation.require(zk::Shape::Without(ByteSet::of(b"\r\n")), lines);
        }
        let mut shaped_runs = Vec::from_iter(layout.last_end.clone());
        // Format 5 is valid only for picked rows of markup, which no cut can change.
        if let Stop::If(shape, body) = layout.stop.clone()
            && self.shape.edition() > Edition::V5
        {
            shaped_runs.push((shape, body));
        }
        for (response, asked) in layout.responses.iter().zip(&asked) {
            let Some(misses) = response.misses(&texts.received, self.shape, asked.request) else { continue };
            fetched.reports.push((misses.reader.clone(), misses.lines));
            shaped_runs.extend(misses.runs);
        }
        for (shape, run) in shaped_runs {
            if has_key {
                let problem = "the proof doesn't establish that a document is whole and fresh";
                Kind::Disclosure.unless(shape.admits(&stream.data[run]), problem)?;
            } else {
                fetched.relation.require(shape, &texts.received[run]);
            }
        }

        let sent = request_layouts(opened, group.len())?;
        for (position, ((response, fillings), sent)) in
            layout.responses.iter().zip(fillings).zip(sent).enumerate()
        {
            let request = asked[position].request;
            let mut cursor = Vec::new();
            for filling in &fillings {
                let value = fetched.holes.add(&mut fetched.relation, (group[position], filling), &texts.sent);
                let Some(hole) = filling.hole else { continue };
                if hole.shown {
                    let text = String::from_utf8_lossy(&opened.sent.bytes[filling.range.clone()]);
                    self.findings.add_hole(hole, self.views.len(), &text)?;
                }
                if request.cursor().or(request.each()) == Some(&hole.name) {
                    cursor = value;
                }
            }
            let head = texts.received[response.head.clone()].to_vec();
            let page = Page { head, body: response.gather(&texts.received), cursor };
            let mut view = View::of_hidden_page(
                session.evidence(),
                (&opened.sent, sent),
                request,
                &response.stated,
                page.body.len(),
            );
            if let Some(document) = response.document.as_deref() {
                fetched.inflated += document.len();
                check_inflated(fetched.inflated)?;
                if let Some(table) = self.shape.table(request.origin()) {
                    fetched.tables.insert(
                        group[position],
                        tables::read_page(self.shape, table, (&response.stated, document))?,
                    );
                }
                let mut copies = self.views.iter().filter(|it| it.fetch.request == group[position]);
                let agree = copies.all(|copy| copy.body() == Some(document));
                Kind::Selector.unless(agree, "two fetches of the document differ")?;
                view.show_document(document);
                view.gzip_label.clone_from(&response.gzip_label);
            }
            open_heads.iter().for_each(|heads| view.show_head(&heads[position]));
            view.fetch = Fetch { request: group[position], session: index, position };
            view.copy = fetch;
            view.cursor_len = page.cursor.len();
            view.origin = request.origin();
            view.is_document = self.shape.document(request.origin()).is_some();
            view.may_go_on = response.may_go_on;
            self.views.push(view);
            fetched.pages.insert(group[position], (page, response.stated.headers.clone()));
        }
        Ok(())
    }
}

/// The layout of each of the `count` requests in a session's record, for the report.
fn request_layouts(opened: &Opened, count: usize) -> Result<Vec<http::Request>> {
    // No value can leave its place, so the requests have the layout that they would have with any other.
    let mut sample = opened.sent.bytes.clone();
    opened.sent.hidden.iter().for_each(|run| sample[run.clone()].fill(b'x'));
    let mut at = 0;
    let mut next = || http::Request::walk_from(&mut Tape::open(&sample), at).inspect(|it| at = it.body.end);
    (0..count).map(|_| next()).collect()
}
