//! Finding what a selector names in a body, and showing it or telling where it lies.

mod bound;
mod neighbours;
mod patterns;
mod select;
mod sharing;
mod sign;
mod value;

use std::{collections::BTreeSet, fmt::Display, ops::Range};

use encoding_rs::UTF_8;
use value::Source;
pub use value::Value;

use crate::{
    Patterns,
    body::Page,
    charset,
    edition::Edition,
    error::{Error, Kind, Result},
    found::{Pick, Quantity},
    html::{self, Document, NodeId, Segment, pattern::Matched},
    json::{self, Ends, Json, Node, Stop, Trail},
    raw::{Markup, Raw},
    selector::Selector,
    tape::Tape,
    text::{SPACE, Text},
    threshold::Threshold,
};

const MAX_OBJECTIONS: usize = 16;
const SEVERAL_LINES: &str = "the element's text is on several lines or in several cells";

/// Something that a selector matched. None of its text need be disclosed yet.
#[derive(Clone, Debug)]
pub struct Match {
    place: Place,
    /// For [`Quantity::Any`], which of the matches it is.
    pub pick: Option<Pick>,
    /// The author's word that an amount's sign is in its own text, so that none is looked for elsewhere.
    pub sign_inside: bool,
    /// What the author recorded of its line or row. With any, one must fit, and no sign is looked for.
    pub surroundings: Patterns,
    /// What `{rows}` stands for in those.
    pub rows: Patterns,
    /// Whether the caller holds its row to a pattern with [`Reader::check_list`], so that no sign is looked for.
    pub in_recorded_list: bool,
}

#[derive(Clone, Debug)]
enum Place {
    Json(Node),
    Attribute(NodeId, Text),
    Element(NodeId, Vec<Segment>),
}

/// Reads fields out of one body. Prover and verifier must make the same calls in the same order.
pub struct Reader<'r, 'a> {
    page: &'r Page,
    tape: &'r mut Tape<'a>,
    edition: Edition,
    is_strict: bool,
    /// The body's JSON, once its type and its guard have been checked.
    json: Option<Text>,
    /// Where it ends, if it was walked to there.
    json_end: Option<usize>,
    /// Where each search of it ended.
    stops: Vec<Stop>,
    ends: Ends,
    /// The same, for glances at the bytes that this side has.
    ends_seen: Ends,
    /// The way of all selectors through JSON, once [`Reader::keep_trail`] has been called.
    trail: Option<Trail>,
    document: Option<Document>,
    /// Why the answers may mislead, if that is noted instead of refused.
    objections: Option<Vec<Error>>,
    /// Whether any selector has had a match.
    has_match: bool,
    /// The first selector that was absent from a container which other pages may have too, and what that is.
    weak_absence: Option<(Selector, &'static str)>,
    has_absence: bool,
    shows_skipped: bool,
    /// The elements or attributes whose JSON the last selector searched.
    last_sources: Vec<Matched>,
    /// The elements that would hold the last selector's matches.
    containers: Vec<NodeId>,
    /// Where patterns have disclosed a digit, and where the amounts with a bound lie.
    shown_digits: BTreeSet<usize>,
    bounded: Vec<Range<usize>>,
}

impl Page {
    /// Starts to read fields out of the body on `tape`.
    pub fn reader<'r, 'a>(&'r self, tape: &'r mut Tape<'a>, edition: Edition) -> Reader<'r, 'a> {
        Reader::new(self, tape, edition)
    }
}

impl<'r, 'a> Reader<'r, 'a> {
    pub(crate) fn new(page: &'r Page, tape: &'r mut Tape<'a>, edition: Edition) -> Self {
        // Where nothing is hidden, nothing is proved, and any question has its answer.
        let edition = if tape.is_open() { edition.max(Edition::V2) } else { edition };
        Self {
            page,
            tape,
            edition,
            is_strict: false,
            json: None,
            json_end: None,
            stops: Vec::new(),
            ends: Ends::new(),
            ends_seen: Ends::new(),
            trail: None,
            document: None,
            objections: (edition < Edition::LATEST).then(Vec::new),
            has_match: false,
            weak_absence: None,
            has_absence: false,
            shows_skipped: false,
            last_sources: Vec::new(),
            containers: Vec::new(),
            shown_digits: BTreeSet::new(),
            bounded: Vec::new(),
        }
    }

    /// Gives answers that may mislead, and notes why, instead of refusing them. The reader of an earlier
    /// edition always does, so that an auditor can still open its proof.
    pub fn noting_objections(self) -> Self {
        Self { objections: Some(Vec::new()), ..self }
    }

    /// Says whether the fields that follow are those of a strict template, which is one of version 2.
    pub fn set_strict(&mut self, is_strict: bool) {
        self.is_strict = is_strict;
    }

    /// Whether to refuse what stands beside a field unless the template accounts for it.
    pub fn is_strict(&self) -> bool {
        self.is_strict
    }

    /// Refuses an answer that may mislead, or notes why it may. `reason` names the check for programs.
    pub fn object(&mut self, reason: &'static str, problem: impl Display) -> Result<()> {
        let error = Kind::Selector.error(problem).because(reason);
        let Some(objections) = &mut self.objections else { return Err(error) };
        if objections.len() < MAX_OBJECTIONS && !objections.contains(&error) {
            objections.push(error);
        }
        Ok(())
    }

    /// The `answer` to a question that proofs have answered `since` some edition. In an earlier one, the failure to
    /// read what it is about is only an objection.
    fn or_object<T: Default>(&mut self, since: Edition, answer: Result<T>) -> Result<T> {
        match answer {
            Err(error) if self.edition < since && error.kind == Kind::Selector => {
                self.object(error.reason.unwrap_or("changed"), error).map(|()| T::default())
            }
            answer => answer,
        }
    }

    /// What has been noted instead of refused.
    pub fn objections(&self) -> &[Error] {
        self.objections.as_deref().unwrap_or_default()
    }

    /// The body.
    pub fn tape(&mut self) -> &mut Tape<'a> {
        self.tape
    }

    /// The one match of `selector`, disclosed. A lender may later ask for a bound on it, so this also establishes
    /// whether it could meet one.
    pub fn get(&mut self, selector: &Selector) -> Result<Value> {
        let found = self.select(selector, Quantity::One)?.remove(0);
        // A fragment of known length may well leave out its last end tags.
        let is_exact = self.page.has_exact_length();
        if let (Place::Element(element, _), Some(page)) = (&found.place, &self.document)
            && page.stops_in(*element)
            && (page.has_start_tag() || !is_exact)
        {
            self.object_to_cut("within this field's element")?;
        }
        self.disclose(&found, true)
    }

    /// Discloses a match, and gives its text.
    pub fn text(&mut self, found: &Match) -> Result<String> {
        Ok(self.value(found)?.text)
    }

    /// Discloses a match on which no bound will be asked for.
    pub fn value(&mut self, found: &Match) -> Result<Value> {
        self.disclose(found, false)
    }

    fn disclose(&mut self, found: &Match, may_be_bounded: bool) -> Result<Value> {
        let (text, is_on_one_line) = match &found.place {
            Place::Json(node) => {
                if self.json.is_some() {
                    charset::check_one_reading(node.spelled.encoding, self.tape.show(node.spelled.range())?)?;
                }
                return Value::of_json(node.spelled.decode(self.tape)?);
            }
            Place::Attribute(_, value) => {
                let bytes = self.tape.show(value.range())?;
                let is_xml = self.document.as_ref().is_some_and(Document::is_xml);
                // Browsers replace these.
                let is_kept = |byte: &u8| *byte != 0 && !(is_xml && b"\t\r\n".contains(byte));
                Kind::Selector
                    .unless(bytes.iter().all(is_kept), "the attribute holds a control character")?;
                (value.decode(self.tape)?, true)
            }
            Place::Element(_, segments) => {
                (html::text_of(self.tape, segments)?, html::is_on_one_line(self.tape, segments))
            }
        };
        let (text, may_lack_sign) = self.with_sign(found, text, may_be_bounded)?;
        Ok(Value { text, may_lack_sign, source: Source::Html { is_on_one_line } })
    }

    /// Where the text of a match lies. It stays hidden.
    pub fn raw(&mut self, found: &Match) -> Result<Raw> {
        let (texts, markup) = match &found.place {
            Place::Json(Node { spelled, string }) => {
                let text = string.unwrap_or(*spelled);
                let problem = "the value has escapes of what it is nested in, so it can't stay hidden";
                let outer = spelled.part(text.range());
                Kind::Selector.unless(!outer.has_escape(self.tape, text.range())?, problem)?;
                (vec![text], if string.is_some() { Markup::JsonString } else { Markup::Plain })
            }
            Place::Attribute(_, value) => (vec![*value], Markup::Html),
            Place::Element(_, segments) => {
                let texts = one_line(self.tape, segments)?;
                let has_entities = texts.iter().all(|text| text.entities.is_some());
                (texts, if has_entities { Markup::Html } else { Markup::Plain })
            }
        };
        let encoding = texts.first().map_or(UTF_8, |text| text.encoding);
        Ok(Raw { ranges: texts.iter().map(Text::range).collect(), markup, encoding })
    }

    /// Like [`Reader::raw`], for a text that must be in one piece.
    pub fn run(&mut self, found: &Match) -> Result<Range<usize>> {
        match &self.raw(found)?.ranges[..] {
            [only] => Ok(only.clone()),
            [] => Err(Kind::Selector.error("the element is empty")),
            _ => Err(Kind::Selector.error("tags split the element's text; select the innermost element")),
        }
    }

    /// Requires what `threshold` says, which is the one with this `index`.
    pub fn threshold(&mut self, threshold: &Threshold, index: usize) -> Result<()> {
        let matches = self.select(&threshold.selector, Quantity::One)?;
        if self.edition == Edition::V1 {
            let number = self.run(&matches[0])?;
            if !self.tape.is_shown(number.clone()) {
                return self.tape.threshold(number, index);
            }
        }
        self.bound(&matches[0], &threshold.bounds())
    }

    /// Ends the reading, after the last selector and the last disclosure: no key that led to a field
    /// may come again in its object, and no second JSON text may follow the first.
    pub fn finish(&mut self) -> Result<()> {
        self.check_amounts_stay_hidden()?;
        let Some(body) = self.json.filter(|_| self.edition != Edition::V1 && !self.tape.is_open()) else {
            return Ok(());
        };
        let json = &mut Json::body(self.tape, body, self.edition).keeping(&mut self.ends);
        let end = json::check_rest(json, &self.stops)?;
        self.check_one_text(body, end)
    }

    /// Objects if more JSON follows `end`, at which the first text of `body` ends.
    fn check_one_text(&mut self, body: Text, end: Option<usize>) -> Result<()> {
        self.json_end = end;
        let json = &mut Json::body(self.tape, body, self.edition);
        if end.map_or(Ok(false), |end| json::has_second_text(json, end))? {
            self.object(
                "several",
                "more follows the page's JSON, and may be a later text that overrides it",
            )?;
        }
        Ok(())
    }

    /// After [`Reader::finish`], where the body's JSON ends, unless only white space is known to follow it.
    pub fn json_end(&self) -> Option<usize> {
        self.json_end
    }

    /// The body's JSON.
    pub(crate) fn json(&mut self) -> Result<Json<'_, 'a>> {
        if self.json.is_none() {
            let (start, encoding) = self.page.start(self.tape)?;
            let mut body = Text::plain(start..self.tape.len(), encoding.unwrap_or(UTF_8));
            let problem = "the page is HTML and not JSON: perhaps a login page, in place of the data";
            let seen = self.tape.bytes()[start..].trim_ascii_start();
            Kind::Selector.unless(!seen.starts_with(b"<"), problem)?;
            charset::for_json(body.encoding)?;
            if self.edition != Edition::V1 {
                body = json::unguarded(self.tape, body)?;
            }
            // A page that doesn't claim to be JSON might only begin like it, with a memo.
            if !self.page.is_json() {
                Json::body(self.tape, body, self.edition).check_whole()?;
            } else if self.tape.is_open() {
                match Json::body(self.tape, body, self.edition).keeping(&mut self.ends).end_of_value() {
                    Ok(end) => self.check_one_text(body, Some(end))?,
                    Err(error) => self.object("changed", error)?,
                }
            }
            self.json = Some(body);
        }
        let body = self.json.expect("it has just been set");
        Ok(Json::body(self.tape, body, self.edition).keeping(&mut self.ends))
    }

    /// The body's HTML.
    pub(crate) fn document(&mut self) -> Result<(&mut Document, &mut Tape<'a>)> {
        let document = match self.document.take() {
            Some(document) => document,
            None => Document::new(self.page, self.tape, self.edition)?,
        };
        Ok((self.document.insert(document), self.tape))
    }
}

/// The texts of `segments` without the white space around them all. No break may come between them.
fn one_line(tape: &mut Tape, segments: &[Segment]) -> Result<Vec<Text>> {
    let mut texts: Vec<Text> = Vec::new();
    let mut blanks = Vec::new();
    let mut has_break = false;
    let mut has_seam = false;
    let mut is_raised = false;
    for segment in segments {
        match *segment {
            Segment::Break(_) => has_break = true,
            Segment::Seam => has_seam = true,
            Segment::Raised => is_raised = true,
            Segment::Text(text) => {
                let is_raised = std::mem::take(&mut is_raised);
                let start = text.outer().past(tape, text.start, SPACE)?;
                if start == text.end {
                    blanks.push(text);
                    continue;
                }
                let before = texts.last().filter(|_| blanks.is_empty()).map(|last| last.end - 1);
                if let Some(last) = texts.last() {
                    Kind::Selector.unless(!has_break, SEVERAL_LINES)?;
                    if has_seam && blanks.is_empty() {
                        check_seam(tape, last.end - 1, text.start)?;
                    }
                    texts.append(&mut blanks);
                }
                if is_raised {
                    check_raised(tape, before, text)?;
                }
                texts.push(if texts.is_empty() { text.part(start..text.end) } else { text });
                blanks.clear();
                has_break = false;
                has_seam = false;
            }
        }
    }
    if let Some(last) = texts.last_mut() {
        last.end = tape.trim_end(last.range(), SPACE)?;
    }
    Ok(texts)
}

/// Fails unless raised text starts at a decimal mark, or has no digit. The mark is disclosed, or else the text.
fn check_raised(tape: &mut Tape, before: Option<usize>, text: Text) -> Result<()> {
    let is_mark = |&at: &usize| {
        tape.known(at..at + 1).is_some_and(|byte| html::DECIMAL_MARKS.contains(&byte[0].into()))
    };
    match before.into_iter().chain([text.start]).find(is_mark) {
        Some(at) => tape.byte(at).map(drop),
        None => Kind::Selector.unless(!text.decode(tape)?.contains(char::is_numeric), html::RAISED_DIGITS),
    }
}

/// Fails if the bytes on both sides of a seam are digits. One that isn't is disclosed.
fn check_seam(tape: &mut Tape, before: usize, after: usize) -> Result<()> {
    let is_no_digit = |&at: &usize| tape.known(at..at + 1).is_some_and(|byte| !byte[0].is_ascii_digit());
    let at = [before, after].into_iter().find(is_no_digit);
    tape.byte(at.ok_or_else(|| Kind::Selector.error(html::SPLIT_NUMBER))?).map(drop)
}
