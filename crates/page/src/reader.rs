//! Finding what a selector names in a body, and showing it or telling where it lies.

use std::ops::Range;

use encoding_rs::UTF_8;

use crate::{
    amount::{Bounds, Medium},
    body::Page,
    charset,
    edition::Edition,
    error::{Error, Kind, Result},
    html::{self, Document, NodeId, Segment},
    json::{self, Ends, Found, Json, Node, Stop},
    raw::{Markup, Raw},
    selector::{Query, Selector, path::Path},
    tape::Tape,
    text::{SPACE, Text},
    threshold::Threshold,
};

/// How many matches a selector may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Quantity {
    /// Exactly one.
    One,
    /// One, or none in a container that is there.
    Optional,
    /// Any number, of which the one with this index is meant.
    Any(usize),
    /// Any number, or none in a container that is there.
    All,
}

/// Something that a selector matched. None of its text need be disclosed yet.
#[derive(Clone, Debug)]
pub struct Match(Place);

#[derive(Clone, Debug)]
enum Place {
    Json(Node),
    Attribute(Text),
    Element(Vec<Segment>),
}

/// A match that is disclosed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    /// A JSON string's or an attribute's decoded value, any other JSON value as it is spelled, or
    /// what an element shows a person.
    pub text: String,
    /// As it is spelled, if it is JSON.
    json: Option<String>,
}

/// Reads fields out of one body. Prover and verifier must make the same calls in the same order.
pub struct Reader<'r, 'a> {
    page: &'r Page,
    tape: &'r mut Tape<'a>,
    edition: Edition,
    /// The body's JSON, once its type and its guard have been checked.
    json: Option<Text>,
    /// Where each search of it ended.
    stops: Vec<Stop>,
    ends: Ends,
    /// The same, for glances at the bytes that this side has.
    ends_seen: Ends,
    document: Option<Document>,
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
        let edition = if tape.is_open() { Edition::LATEST } else { edition };
        Self {
            page,
            tape,
            edition,
            json: None,
            stops: Vec::new(),
            ends: Ends::new(),
            ends_seen: Ends::new(),
            document: None,
        }
    }

    /// The body.
    pub fn tape(&mut self) -> &mut Tape<'a> {
        self.tape
    }

    /// What `selector` matches, in the page's order.
    pub fn select(&mut self, selector: &Selector, quantity: Quantity) -> Result<Vec<Match>> {
        let query = selector.query().ok_or_else(|| Kind::Selector.error("it names no field of the body"))?;
        let problem = "a page is either JSON or HTML, so selectors of both can't be mixed";
        let is_mixed = if query.is_html() { self.json.is_some() } else { self.document.is_some() };
        Kind::Selector.unless(!is_mixed, problem)?;
        if !query.is_html() {
            let found = self.search_body(&query.paths[0])?;
            return self.in_strings(found, &query.paths[1..], quantity);
        }
        let (elements, has_container) = self.search_html(query)?;
        let document = self.document.as_ref().expect("it has just been searched");
        let tape = &mut *self.tape;
        let attribute = |tape: &Tape, element, name| document.attribute(tape, element, name);
        let sources: Vec<Text> = match (&query.attribute, &query.paths[..]) {
            (Some(name), _) => {
                elements.iter().filter_map(|&element| attribute(tape, element, name)).collect()
            }
            (None, [_, ..]) => {
                elements.iter().map(|&element| document.source(element)).collect::<Result<_>>()?
            }
            (None, []) => {
                let chosen = choose(elements, has_container, quantity)
                    .map_err(|error| explain(error, document, tape))?;
                let shown = |element| document.shown(tape, element).map(Place::Element).map(Match);
                return chosen.into_iter().map(shown).collect();
            }
        };
        let Some((path, later)) = query.paths.split_first().filter(|_| !sources.is_empty()) else {
            let has_element = !elements.is_empty() && query.is_particular(query.css.len());
            let has_container = query.paths.is_empty() && (has_container || has_element);
            let chosen =
                choose(sources, has_container, quantity).map_err(|error| explain(error, document, tape))?;
            return Ok(chosen.into_iter().map(Place::Attribute).map(Match).collect());
        };
        let found = search_nested(tape, sources, path)?;
        self.in_strings(found, later, quantity)
    }

    /// The one match of `selector`, disclosed.
    pub fn get(&mut self, selector: &Selector) -> Result<Value> {
        let matches = self.select(selector, Quantity::One)?;
        self.value(&matches[0])
    }

    /// Discloses a match, and gives its text.
    pub fn text(&mut self, found: &Match) -> Result<String> {
        Ok(self.value(found)?.text)
    }

    /// Discloses a match.
    pub fn value(&mut self, found: &Match) -> Result<Value> {
        let text = match &found.0 {
            Place::Json(node) => {
                if self.json.is_some() {
                    charset::check_one_reading(node.spelled.encoding, self.tape.show(node.spelled.range())?)?;
                }
                let spelled = node.spelled.decode(self.tape)?;
                return Ok(Value { text: json::text(&spelled)?, json: Some(spelled) });
            }
            Place::Attribute(value) => {
                let bytes = self.tape.show(value.range())?;
                let is_xml = self.document.as_ref().is_some_and(Document::is_xml);
                // Browsers replace these.
                let is_kept = |byte: &u8| *byte != 0 && !(is_xml && b"\t\r\n".contains(byte));
                Kind::Selector
                    .unless(bytes.iter().all(is_kept), "the attribute holds a control character")?;
                value.decode(self.tape)?
            }
            Place::Element(segments) => html::text_of(self.tape, segments)?,
        };
        Ok(Value { text, json: None })
    }

    /// Where the text of a match lies. It stays hidden.
    pub fn raw(&mut self, found: &Match) -> Result<Raw> {
        let (texts, markup) = match &found.0 {
            Place::Json(Node { spelled, string }) => {
                let text = string.unwrap_or(*spelled);
                let problem = "the value has escapes of what it is nested in, so it can't stay hidden";
                let outer = spelled.part(text.range());
                Kind::Selector.unless(!outer.has_escape(self.tape, text.range())?, problem)?;
                (vec![text], if string.is_some() { Markup::JsonString } else { Markup::Plain })
            }
            Place::Attribute(value) => (vec![*value], Markup::Html),
            Place::Element(segments) => {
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

    /// Requires a match to be an amount that meets `bounds`. It stays hidden.
    pub fn bound(&mut self, found: &Match, bounds: &Bounds) -> Result<()> {
        let Raw { ranges, markup, encoding } = self.raw(found)?;
        let medium = Medium { markup, encoding };
        if ranges.iter().all(|range| self.tape.known(range.clone()).is_some()) {
            return bounds
                .check(&self.tape.gather(&ranges), medium)
                .map_err(|unmet| Kind::Selector.error(&unmet).because(unmet.reason()));
        }
        self.tape.spend(bounds.effort())?;
        bounds.shapes(medium)?.into_iter().try_for_each(|shape| self.tape.require(ranges.clone(), shape))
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
    /// may come again in its object.
    pub fn finish(mut self) -> Result<()> {
        match self.json.filter(|_| self.edition != Edition::V1 && !self.tape.is_open()) {
            Some(body) => json::check_rest(
                Json::body(self.tape, body, self.edition).keeping(&mut self.ends),
                &self.stops,
            ),
            None => Ok(()),
        }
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

    fn search_body(&mut self, path: &Path) -> Result<Found> {
        let mut found = Found::default();
        let stop = json::search(self.json()?, path, &mut found)?;
        self.stops.push(stop);
        let seen = &mut Tape::open(self.tape.bytes());
        let body = self.json.expect("it has just been searched");
        json::glance(Json::body(seen, body, Edition::LATEST).keeping(&mut self.ends_seen), path)?;
        Ok(found)
    }

    /// The elements of `query`, and whether their container is there.
    fn search_html(&mut self, query: &Query) -> Result<(Vec<NodeId>, bool)> {
        let edition = self.edition;
        let (document, tape) = self.document()?;
        if !query.css.is_empty() {
            Kind::Selector
                .unless(edition != Edition::V1, "a proof in the first format has no CSS selectors")?;
            document.read_all(tape)?;
        }
        let mut has_container = false;
        let mut elements = match &query.id {
            Some(id) => document.by_id(tape, id)?.into_iter().collect(),
            None => vec![document.root()],
        };
        for (index, css) in query.css.iter().enumerate() {
            let has_scope = !elements.is_empty() && query.is_particular(index);
            let (found, has_own) = document.by_css(tape, &elements, css)?;
            has_container = has_own.unwrap_or(has_scope);
            elements = found;
        }
        Ok((elements, has_container))
    }

    fn in_strings(&mut self, found: Found, paths: &[Path], quantity: Quantity) -> Result<Vec<Match>> {
        let found = descend(self.tape, found, paths)?;
        Ok(choose(found.nodes, found.has_container, quantity)?.into_iter().map(Match::from).collect())
    }
}

impl From<Node> for Match {
    fn from(node: Node) -> Self {
        Self(Place::Json(node))
    }
}

impl Value {
    /// The text of `inner`, if that leads through `outer`, of which this is the value.
    pub fn text_of(&self, outer: &Selector, inner: &Selector) -> Option<Result<String>> {
        if outer.part == inner.part {
            return Some(Ok(self.text.clone()));
        }
        let paths = inner.query()?.beyond(outer.query()?)?;
        let spelled = self.json.as_ref()?;
        let tape = &mut Tape::open(spelled.as_bytes());
        let found = search_nested(tape, vec![Text::plain(0..spelled.len(), UTF_8)], &paths[0]);
        let found = found.and_then(|found| descend(tape, found, &paths[1..]));
        let chosen = found.and_then(|found| choose(found.nodes, false, Quantity::One));
        Some(chosen.and_then(|chosen| json::text(&chosen[0].spelled.decode(tape)?)))
    }
}

/// Follows each of `paths` through the JSON in the strings that the one before it found.
fn descend(tape: &mut Tape, mut found: Found, paths: &[Path]) -> Result<Found> {
    for path in paths {
        let strings = found.nodes.iter().map(|node| node.string).collect::<Option<_>>();
        let strings = strings.ok_or_else(|| Kind::Selector.error("the value before >> isn't a string"))?;
        found = search_nested(tape, strings, path)?;
    }
    Ok(found)
}

fn search_nested(tape: &mut Tape, sources: Vec<Text>, path: &Path) -> Result<Found> {
    let mut found = Found::default();
    for source in sources {
        charset::for_json(source.encoding)?;
        let mut json = Json::nested(tape, source);
        json.check_whole()?;
        json::search(json, path, &mut found)?;
    }
    Ok(found)
}

const NOTHING: &str = "it matches nothing in the page";

/// Those of `found` that `quantity` means.
fn choose<T>(mut found: Vec<T>, has_container: bool, quantity: Quantity) -> Result<Vec<T>> {
    let problem = match (quantity, found.len()) {
        (Quantity::Optional | Quantity::All, 0) if has_container => return Ok(found),
        (Quantity::Optional | Quantity::All, 0) => {
            format!("{NOTHING}, and that counts as absent only if what would hold it is named and is there")
        }
        (_, 0) => NOTHING.to_owned(),
        (Quantity::All, _) | (Quantity::One | Quantity::Optional, 1) => return Ok(found),
        (Quantity::Any(index), count) if index < count => return Ok(vec![found.swap_remove(index)]),
        (Quantity::Any(index), count) => format!("it has {count} matches, so none is number {}", index + 1),
        (_, count) => {
            let count = if count == 2 { "two".to_owned() } else { count.to_string() };
            let problem = format!("it has {count} matches in the page, and must have one");
            return Err(Kind::Selector.error(problem).because("several"));
        }
    };
    Err(Kind::Selector.error(problem))
}

/// Adds the likely cause of an absence.
fn explain(error: Error, document: &Document, tape: &Tape) -> Error {
    if error.to_string().starts_with(NOTHING) && document.asks_for_password(tape) {
        return error.about("this looks like a login page, in place of the data");
    }
    error
}

/// The texts of `segments` without the white space around them all. No break may come between them.
fn one_line(tape: &mut Tape, segments: &[Segment]) -> Result<Vec<Text>> {
    let mut texts: Vec<Text> = Vec::new();
    let mut blanks = Vec::new();
    let mut has_break = false;
    let mut has_seam = false;
    for segment in segments {
        match *segment {
            Segment::Break(_) => has_break = true,
            Segment::Seam => has_seam = true,
            Segment::Text(text) => {
                let start = text.outer().past(tape, text.start, SPACE)?;
                if start == text.end {
                    blanks.push(text);
                    continue;
                }
                if let Some(last) = texts.last() {
                    Kind::Selector
                        .unless(!has_break, "the element's text is on several lines or in several cells")?;
                    if has_seam && blanks.is_empty() {
                        check_seam(tape, last.end - 1, text.start)?;
                    }
                    texts.append(&mut blanks);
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

/// Fails if the bytes on both sides of a seam are digits. One that isn't is disclosed.
fn check_seam(tape: &mut Tape, before: usize, after: usize) -> Result<()> {
    let is_no_digit = |&at: &usize| tape.known(at..at + 1).is_some_and(|byte| !byte[0].is_ascii_digit());
    let at = [before, after].into_iter().find(is_no_digit);
    tape.byte(at.ok_or_else(|| Kind::Selector.error(html::SPLIT_NUMBER))?).map(drop)
}
