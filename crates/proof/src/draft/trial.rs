//! Reading a response by a template without making a proof, to show its author what each field is.

use blindnotary_page::{
    Edition, Match, Quantity, Reader,
    neighbours::{HeaderPlace, Survey, Unrecorded},
};
use blindnotary_template::{Field, MaxAge, Request, Template, Test, TextForm, Values, is_inside};
use serde::{Serialize, de::IgnoredAny};
use serde_json::Value;

use super::{
    patterns::{self, ProposedPattern},
    template::{Page, picks, read_openly},
};
use crate::{
    Choices, HeaderReport, Piece,
    answers::{self, Answer},
    consent::{self, SentValues, members},
    error::Result,
    findings::Findings,
    http::{Header, Response},
    neighbours::{Proposal, headers, proposals},
    policy::Stamps,
    selector::Part,
    tape::Tape,
    view::warns_of_cache,
};

/// The most neighbours of one match that are listed.
const MAX_NEIGHBOURS: usize = 40;
/// The most rows of a field with `any` whose neighbours are put before the author.
const MAX_PICKS: usize = 32;
/// A header that any server may send, but that a valid proof needs a decision on.
const LANGUAGE: &str = "content-language";
/// How many bytes of a page's source count as beside a match, on each side.
const NEARBY: usize = 160;

/// What a template finds in one response. The texts are the server's, and aren't escaped.
#[derive(Default, Serialize)]
pub struct TriedPage {
    /// The status, unless the response is no HTTP.
    pub status: Option<u16>,
    /// The Content-Type.
    pub content_type: Option<String>,
    /// Each field of the JSON or HTML.
    pub fields: Vec<TriedField>,
    /// What stands beside those fields in JSON, and what a template of version 2 must therefore decide.
    pub undecided: Vec<Proposal>,
    /// The markup around those fields in HTML, as far as the template's patterns don't fit it, and the members
    /// that its shown fields don't list.
    pub patterns: Vec<ProposedPattern>,
    /// The shown fields that declare no form, each with the first that all its texts have.
    pub forms: Vec<(String, String)>,
    /// Why no proof could be made of this response.
    pub problems: Vec<String>,
    /// Whether it has the expected status and kind, and every required field.
    #[serde(skip)]
    is_found: bool,
    /// What a proof would show of it, and the secrets that go with it.
    #[serde(skip)]
    shown: Option<(Findings, SentValues)>,
}

/// One field of a template, in a response.
#[derive(Serialize)]
pub struct TriedField {
    /// Its name in the template.
    pub name: String,
    /// Everything that its selector matches.
    pub matches: Vec<TriedMatch>,
}

/// Something that a selector matched.
#[derive(Serialize)]
pub struct TriedMatch {
    /// Its text.
    pub text: String,
    /// What stands beside it and may change its meaning, such as a currency or a debit flag: the other values of
    /// its JSON object as `KEY = VALUE`, or else the page's source around it.
    pub neighbours: Vec<String>,
}

impl TriedPage {
    /// Reads the `response` to the template's request `index`, and sets each hole that a field of it equals.
    /// `closed` says whether the server vouched for its end.
    pub fn new(
        template: &Template,
        index: usize,
        response: &[u8],
        closed: bool,
        values: &mut Values,
    ) -> Self {
        let request = &template.requests()[index];
        let mut page = Self::default();
        let layout = match Response::walk(&mut Tape::open(response), request.method(), closed) {
            Ok(layout) => layout,
            Err(error) => return Self { problems: vec![error.to_string()], ..page },
        };
        (page.status, page.content_type) = (Some(layout.head.status), layout.content_types.last().cloned());
        // Whatever stops this listing also stops the prover's own reading below, which reports it.
        let _ = read_openly(request, (&layout, response), &mut |reader| {
            for field in request.fields().iter().filter(|field| field.selector.is_in_body()) {
                let matches = reader.select(&field.selector, Quantity::Candidates).unwrap_or_default();
                let matches = matches.into_iter().filter_map(|found| describe(reader, found)).collect();
                page.fields.push(TriedField { name: field.name.clone(), matches });
            }
            Ok(())
        });
        let picks = picks(template, index, (&layout, response), &Choices::default(), values);
        page.is_found = picks.is_ok();
        let mut credentials = SentValues::default();
        credentials.add_holes(template, values);
        credentials.add_response(&layout, response);
        let _ = read_openly(request, (&layout, response), &mut |reader| {
            page.patterns = patterns::propose(request, reader);
            page.undecided = undecided(request, (&layout, response), reader)?;
            Ok(())
        });
        for field in request.fields() {
            let tried = page.texts(field, &layout, response);
            let proposed = |pattern| ProposedPattern { field: field.name.clone(), key: "members", pattern };
            let unlisted = members::unlisted(field, &tried);
            let form = form_for(field, &tried).filter(|_| unlisted.is_empty());
            page.forms.extend(form.map(|form| (field.name.clone(), form.to_string())));
            page.patterns.extend(unlisted.into_iter().map(proposed));
        }
        page.set_aside_other_shapes(request);
        match picks.and_then(|picks| judge(template, index, response, closed, &picks)) {
            Ok(findings) => {
                page.shown = Some((findings, credentials));
            }
            Err(error) => page.problems.push(error.to_string()),
        }
        if page.is_found {
            page.undecided.extend(language(request, (&layout, response)));
        }
        if page.is_found && template.is_strict() {
            let has_language = layout.head.headers.iter().any(|header| header.is(LANGUAGE));
            let content_type = page.content_type.as_deref().unwrap_or_default();
            page.problems.extend(request.check_head(content_type, has_language).err());
        }
        page.problems
            .extend(check_age(template, request, (&layout, response)).err().map(|it| it.to_string()));
        page
    }

    /// A place with decisions inside it can't have one of its own, so only the author can choose between them.
    fn set_aside_other_shapes(&mut self, request: &Request) {
        let has_inner =
            |it: &mut Proposal| request.neighbours().keys().any(|other| is_inside(other, &it.place));
        for Proposal { place, .. } in self.undecided.extract_if(.., has_inner) {
            self.problems.push(format!(
                "{place} has another shape here than the decisions inside it expect. To accept both pages, replace \
                 those with one decision for {place}"
            ));
        }
    }

    /// The text of each match of `field`.
    fn texts(&self, field: &Field, layout: &Response, response: &[u8]) -> Vec<String> {
        match self.fields.iter().find(|tried| tried.name == field.name) {
            Some(tried) => tried.matches.iter().map(|found| found.text.clone()).collect(),
            None => Vec::from_iter(outside_text(field, layout, response)),
        }
    }

    /// Why a prover would keep this page's fields back from a lender, given a borrower's `choices`.
    pub fn objection(&self, choices: &Choices) -> Option<String> {
        let (findings, credentials) = self.shown.as_ref()?;
        let checked = consent::check_fields(credentials, findings, &choices.show_credentials);
        checked.err().map(|error| error.to_string())
    }

    /// Whether this is the page that the template is about, whether or not its values meet the template.
    pub fn is_found(&self) -> bool {
        self.is_found
    }

    /// Whether both are the template's page, with the same text in every field.
    pub fn has_fields_of(&self, other: &Self) -> bool {
        fn texts(page: &TriedPage) -> impl Iterator<Item = (&String, &String)> {
            page.fields.iter().flat_map(|field| field.matches.iter().map(|found| (&field.name, &found.text)))
        }
        self.is_found && other.is_found && texts(self).eq(texts(other))
    }
}

/// The neighbours of the request's fields that it doesn't mention, in every row that a borrower could pick.
fn undecided(request: &Request, (response, stream): Page, reader: &mut Reader) -> Result<Vec<Proposal>> {
    let fields = request.fields().iter().filter(|field| field.selector.is_in_body());
    let mut choices =
        |field| answers::matches(field, Quantity::Candidates, reader).map_or(1, |all| all.len());
    let fields =
        Vec::from_iter(fields.map(|field| (field, if field.any { choices(field).max(1) } else { 1 })));
    let picks = fields.iter().map(|(_, choices)| *choices).max().unwrap_or(1);
    let surveys = (0..picks.min(MAX_PICKS)).map(|pick| {
        reader.keep_trail();
        reader.set_strict(true);
        let mut lists = Vec::new();
        for (field, choices) in &fields {
            let is_whole = answers::may_claim_whole_list(field) || answers::is_whole(field, true);
            if let Some(matches) = answers::select(field, pick % choices, reader).ok().filter(|_| is_whole) {
                reader.claim_whole_list(field.may_be_shown_absent());
                lists.push((field.name.clone(), matches.len()));
            }
        }
        let mut survey = reader.survey(request.neighbours())?;
        lists.extend(survey.whole_lists.clone());
        survey.unrecorded.extend(headers::unrecorded(request, &lists, response, stream));
        Ok(survey)
    });
    let surveys = surveys.collect::<Result<Vec<_>>>()?;
    let indices = Vec::from_iter(request.fields().iter().flat_map(|field| field.selector.indices()));
    Ok(proposals(&surveys, &indices))
}

/// The question about the page's language, which may choose its currency, if `request` hasn't decided on that.
fn language(request: &Request, (layout, response): Page) -> Vec<Proposal> {
    let text = layout.header(LANGUAGE, &mut Tape::open(response)).ok().flatten();
    let is_open = request.check_head(request.page_type().unwrap_or_default(), true).is_err();
    let asked = text.filter(|_| is_open).map(|text| {
        Unrecorded::at(
            HeaderPlace { name: LANGUAGE, member: None }.to_string(),
            vec![Value::from(text).to_string()],
        )
    });
    let mut survey = Survey::default();
    survey.unrecorded.extend(asked);
    proposals(&[survey], &[])
}

/// The narrow form that `field` must declare to show these `texts`, if it declares nothing yet.
fn form_for(field: &Field, texts: &[String]) -> Option<TextForm> {
    let is_declared = field.form.is_some() || field.shown_amount.is_some() || !field.members.is_empty();
    let is_open = matches!(field.test, Test::Show) && !is_declared && !texts.is_empty();
    let fits = |form: &TextForm| texts.iter().all(|text| form.is_met_by(text, false));
    TextForm::NARROW.into_iter().find(fits).filter(|_| is_open)
}

/// Makes the checks of the fields that a prover and a verifier would.
fn judge(
    template: &Template,
    index: usize,
    response: &[u8],
    closed: bool,
    picks: &[u32],
) -> Result<Findings> {
    let request = &template.requests()[index];
    let mut tape = Tape::planning(response);
    let layout = Response::walk(&mut tape, request.method(), closed)?;
    let walked = answers::walk(template, (request, &[]), (picks, Edition::LATEST), &layout, &mut tape)?;
    let mut findings = Findings::new(template.clone());
    for (field, answer) in request.fields().iter().zip(walked.answers) {
        let texts = match answer {
            Answer::Shown(texts) => texts,
            Answer::Outside { .. } => Vec::from_iter(outside_text(field, &layout, response)),
            Answer::Bounded | Answer::Tied(..) => continue,
        };
        findings.add_field(field, texts).map_err(|error| error.of_field(&field.name))?;
    }
    Ok(findings)
}

/// Makes a verifier's checks of the page's age, but for the one by its `Date`, since it may have been saved long ago.
fn check_age(template: &Template, request: &Request, (layout, response): Page) -> Result<()> {
    let tape = &mut Tape::open(response);
    let mut reports = |headers: &[Header]| -> Result<Vec<_>> {
        let pieces = |text: String| Vec::from_iter((!text.is_empty()).then_some(Piece::Text(text)));
        headers
            .iter()
            .map(|it| Ok(HeaderReport { name: it.name.clone(), value: pieces(it.text(tape)?) }))
            .collect()
    };
    let (headers, trailers) = (reports(&layout.head.headers)?, reports(&layout.trailers)?);
    let tells_of_cache =
        layout.may_be_cached(tape)? || warns_of_cache((&headers, &trailers), Edition::LATEST);
    let stamps = Stamps::read(&headers, tells_of_cache, None)?;
    match template.max_age() {
        MaxAge::Limit(limit) => stamps.check_cached(limit)?,
        MaxAge::Any if template.requests().len() == 1 => return Ok(()),
        MaxAge::Any => {}
    }
    if template.requests().len() > 1 {
        stamps.check_among_pages()?;
    }
    stamps.check_readable(request.allows_unreadable_date())
}

/// The text of a field that is a header, a range or the whole body.
fn outside_text(field: &Field, layout: &Response, response: &[u8]) -> Option<String> {
    let mut tape = Tape::open(response);
    if let Part::Header(name) = &field.selector.part {
        return layout.header(name, &mut tape).ok()?;
    }
    let body = blindnotary_page::inflate(tape.gather(&layout.body), &layout.codings).ok()?;
    let text = match &field.selector.part {
        Part::Body => &body,
        Part::Bytes(range) => body.get(range.clone())?,
        _ => return None,
    };
    Some(String::from_utf8_lossy(text).into_owned())
}

fn describe(reader: &mut Reader, mut found: Match) -> Option<TriedMatch> {
    // The author needs to see a match most of all where its sign is in doubt.
    found.sign_inside = true;
    let found = &found;
    let text = reader.text(found).ok()?;
    let ranges = reader.raw(found).map(|raw| raw.ranges).unwrap_or_default();
    let body = reader.tape().bytes();
    let mut neighbours = Vec::new();
    if let Some((first, last)) = ranges.first().zip(ranges.last()) {
        match row_around(body, first.start) {
            Some(start) => {
                // A mark takes the field's own place, since a neighbour may have the same value.
                let quote: &[u8] = if body[first.start - 1] == b'"' { b"" } else { b"\"" };
                let marked =
                    [&body[start..first.start], quote, br"\u0000", quote, &body[last.end..]].concat();
                let parse = |text| serde_json::Deserializer::from_slice(text).into_iter().next()?.ok();
                let row: Option<Value> = parse(&marked).or_else(|| parse(&body[start..]));
                row.iter().for_each(|row| flatten("", row, &mut neighbours));
            }
            None => {
                let nearby = &body[first.start.saturating_sub(NEARBY)..body.len().min(last.end + NEARBY)];
                neighbours.push(Vec::from_iter(String::from_utf8_lossy(nearby).split_whitespace()).join(" "));
            }
        }
    }
    neighbours.truncate(MAX_NEIGHBOURS);
    Some(TriedMatch { text, neighbours })
}

/// In a body of JSON, where the largest object starts that holds the byte `at` with no list between them.
fn row_around(body: &[u8], at: usize) -> Option<usize> {
    let mut open = Vec::new();
    let mut in_string = false;
    let mut bytes = body[..at].iter().enumerate();
    while let Some((position, byte)) = bytes.next() {
        match byte {
            b'"' => in_string = !in_string,
            b'\\' => drop(bytes.next()),
            b'{' | b'[' if !in_string => open.push(position),
            b'}' | b']' if !in_string => drop(open.pop()),
            _ => {}
        }
    }
    let is_object = |position: &&usize| body[**position] == b'{';
    let start = open.iter().rev().skip_while(|position| !is_object(position)).take_while(is_object).last()?;
    let json = serde_json::Deserializer::from_slice(&body[*start..]).into_iter::<IgnoredAny>().next()?;
    json.is_ok().then_some(*start)
}

/// Lists the values of an object and of those inside it, without the rows of any list.
fn flatten(keys: &str, json: &Value, lines: &mut Vec<String>) {
    match json {
        Value::Object(members) => {
            let dot = if keys.is_empty() { "" } else { "." };
            members.iter().for_each(|(key, value)| flatten(&format!("{keys}{dot}{key}"), value, lines));
        }
        Value::Array(items) if items.iter().any(Value::is_object) => {}
        Value::String(own) if own == "\0" => {}
        value => lines.push(format!("{keys} = {value}")),
    }
}
