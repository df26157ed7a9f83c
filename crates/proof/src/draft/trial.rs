//! Reading a response by a template without making a proof, to show its author what each field is.

use blindnotary_page::{Edition, Match, Quantity, Reader};
use blindnotary_template::{Template, Values};
use serde::Serialize;
use serde_json::Value;

use super::template::{picks, read_openly};
use crate::{
    Choices,
    answers::{self, Answer},
    error::Result,
    findings::Findings,
    http::Response,
    tape::Tape,
};

/// The most neighbours of one match that are listed.
const MAX_NEIGHBOURS: usize = 40;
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
    /// Why no proof could be made of this response.
    pub problems: Vec<String>,
    /// Whether it has the expected status and kind, and every required field.
    #[serde(skip)]
    is_found: bool,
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
                let matches = answers::matches(field, Quantity::Candidates, reader).unwrap_or_default();
                let matches = matches.iter().filter_map(|found| describe(reader, found)).collect();
                page.fields.push(TriedField { name: field.name.clone(), matches });
            }
            Ok(())
        });
        let picks = picks(template, index, (&layout, response), &Choices::default(), values);
        page.is_found = picks.is_ok();
        let judged = picks.and_then(|picks| judge(template, index, response, closed, &picks));
        page.problems.extend(judged.err().map(|error| error.to_string()));
        page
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

/// Makes the checks of the fields that a prover and a verifier would.
fn judge(template: &Template, index: usize, response: &[u8], closed: bool, picks: &[u32]) -> Result<()> {
    let request = &template.requests()[index];
    let mut tape = Tape::planning(response);
    let response = Response::walk(&mut tape, request.method(), closed)?;
    let walked = answers::walk(template, request, (picks, Edition::LATEST), &response, &mut tape)?;
    let mut findings = Findings::new(template.clone());
    request.fields().iter().zip(walked.answers).try_for_each(|(field, answer)| match answer {
        Answer::Shown(texts) => findings.add_field(field, texts).map_err(|error| error.of_field(&field.name)),
        _ => Ok(()),
    })
}

fn describe(reader: &mut Reader, found: &Match) -> Option<TriedMatch> {
    let text = reader.text(found).ok()?;
    let ranges = reader.raw(found).map(|raw| raw.ranges).unwrap_or_default();
    let body = reader.tape().bytes();
    let mut neighbours = Vec::new();
    if let Some((first, last)) = ranges.first().zip(ranges.last()) {
        match row_around(body, first.start) {
            Some(row) => flatten("", &row, &mut neighbours),
            None => {
                let nearby = &body[first.start.saturating_sub(NEARBY)..body.len().min(last.end + NEARBY)];
                neighbours.push(Vec::from_iter(String::from_utf8_lossy(nearby).split_whitespace()).join(" "));
            }
        }
    }
    neighbours.truncate(MAX_NEIGHBOURS);
    Some(TriedMatch { text, neighbours })
}

/// In a body of JSON, the largest object that holds the byte `at` with no list between them.
fn row_around(body: &[u8], at: usize) -> Option<Value> {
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
    serde_json::Deserializer::from_slice(&body[*start..]).into_iter().next()?.ok()
}

/// Lists the values of an object and of those inside it, without the rows of any list.
fn flatten(keys: &str, json: &Value, lines: &mut Vec<String>) {
    match json {
        Value::Object(members) => {
            let dot = if keys.is_empty() { "" } else { "." };
            members.iter().for_each(|(key, value)| flatten(&format!("{keys}{dot}{key}"), value, lines));
        }
        Value::Array(items) if items.iter().any(Value::is_object) => {}
        value => lines.push(format!("{keys} = {value}")),
    }
}
