//! A response's headers as neighbours. Their names are in every proof, so a verifier knows each that has no decision.

use std::collections::{BTreeMap, BTreeSet};

use blindnotary_page::neighbours::{Decision, HeaderPlace, Neighbours, member_place};
use blindnotary_template::Request;
use serde_json::{Value, json};

use super::usual::is_usual;
use crate::{
    error::{Error, Kind, Result},
    headers::RELATIONS,
    http::{Header, Response},
    selector::Part,
    tape::Tape,
};

/// What stands for a name in the place of a line that has none.
const NAMELESS: &str = "~nameless";
/// The relations that are about loading a page, and lead to no other part of it.
const USUAL_RELATIONS: [&str; 7] =
    ["preload", "modulepreload", "preconnect", "dns-prefetch", "stylesheet", "icon", "manifest"];

/// What parts the words of a header. Any other mark may change a word's meaning, as in `2+`.
const BETWEEN_WORDS: &str = "-/,;:=|&\"()[]{}";

/// The name and the length of each list that is claimed whole, by its place and by its field.
type Lists<'l> = &'l [(String, usize)];

/// Fails unless each header that has a decision meets it, which discloses the header. With `is_strict`, every header
/// that isn't usual needs a decision.
pub(crate) fn check(
    (request, is_strict): (&Request, bool),
    lists: Lists,
    response: &Response,
    tape: &mut Tape,
) -> Result<()> {
    let decisions = request.neighbours();
    let mut open = Vec::new();
    if is_strict {
        open.extend(undecided(request, response).map(place_of));
        open.extend(undecided_line(decisions, response));
        if !lists.is_empty() {
            check_relations(decisions, response, tape)?;
        }
    }
    let mut values: BTreeMap<String, Vec<Value>> = BTreeMap::new();
    for name in packed_headers(decisions) {
        let Some(text) = response.header(name, tape)? else { continue };
        for (place, value) in members(name, &text, decisions) {
            open.extend((!decisions.contains_key(&place)).then(|| place.clone()));
            values.entry(place).or_default().push(value);
        }
    }
    if let Some(place) = open.first() {
        return Err(refusal(format!(
            "the template doesn't say what may stand at {place}, which may change what its fields mean. If it \
             can't, its author must add {} to the request's \"neighbours\"",
            json!({ place: "any" })
        )));
    }
    for (place, decision) in decisions.iter().filter(|(place, _)| *place != RELATIONS) {
        let Some(header) = HeaderPlace::of(place) else { continue };
        let allowed = match decision {
            Decision::Any => continue,
            Decision::OneOf(values) => values.clone(),
            Decision::Count(list) => {
                let lengths = Vec::from_iter(lists.iter().filter(|it| it.0 == *list).map(|it| it.1));
                // Rows that each hold JSON have a list each at one place, and a header can't tell which it counts.
                let only = lengths.first().filter(|first| lengths.iter().all(|len| len == *first));
                only.map(|&len| len.into()).into_iter().collect()
            }
        };
        let found = match header.member {
            Some(_) => values.remove(place).unwrap_or(vec![Value::Null]),
            None => vec![response.header(header.name, tape)?.into()],
        };
        if !found.iter().all(|value| allowed.iter().any(|it| spelling(it) == spelling(value))) {
            let allowed = json!(allowed);
            return Err(refusal(format!(
                "{place} is none of {allowed}, which is all that \"neighbours\" allows there"
            )));
        }
    }
    Ok(())
}

/// Fails unless the author knows each relation of a `Link`, since any other may lead to more of the list.
fn check_relations(decisions: &Neighbours, response: &Response, tape: &mut Tape) -> Result<()> {
    let Some(relation) = unknown_relations(decisions, response, tape)?.pop_first() else { return Ok(()) };
    let problem = format!(
        "a Link header has the relation {relation:?}, so this may not be the whole list. If the bank sends it with a \
         list of a single page too, the template's author must decide on \"header:link\", or list it at \
         \"{RELATIONS}\", under \"neighbours\""
    );
    Err(Kind::Selector.error(problem).because("next_page"))
}

fn unknown_relations(
    decisions: &Neighbours,
    response: &Response,
    tape: &mut Tape,
) -> Result<BTreeSet<String>> {
    let listed = match (decisions.get("header:link"), decisions.get(RELATIONS)) {
        (Some(_), _) | (_, Some(Decision::Any)) => return Ok(BTreeSet::new()),
        (_, Some(Decision::OneOf(listed))) => &listed[..],
        _ => &[],
    };
    let is_known = |it: &String| USUAL_RELATIONS.contains(&it.as_str()) || listed.contains(&json!(it));
    Ok(response.relations(tape)?.into_iter().filter(|relation| !is_known(relation)).collect())
}

/// The headers and trailers that are neither usual, nor a field, nor decided.
fn undecided<'r>(request: &'r Request, response: &'r Response) -> impl Iterator<Item = &'r Header> {
    let is_field = |header: &Header| {
        request.fields().iter().any(|field| match &field.selector.part {
            Part::Header(name) => header.is(name),
            part => *part == Part::Response,
        })
    };
    let places = || request.neighbours().keys().filter_map(|place| HeaderPlace::of(place));
    let headers = response.head.headers.iter().chain(&response.trailers);
    headers.filter(move |it| !is_usual(it) && !is_field(it) && !places().any(|place| place.covers(&it.name)))
}

/// The place of a line that is no header, unless the author lets it say anything.
fn undecided_line(decisions: &Neighbours, response: &Response) -> Option<String> {
    let allows = |(place, decision): (&String, &Decision)| {
        *decision == Decision::Any && HeaderPlace::of(place).is_some_and(|place| place.covers(NAMELESS))
    };
    let is_open = response.has_nameless_line && !decisions.iter().any(allows);
    is_open.then(|| HeaderPlace { name: NAMELESS, member: None }.to_string())
}

/// The names of the headers with a decision about a member. Each is disclosed whole, with its other members.
pub(crate) fn packed_headers(decisions: &Neighbours) -> BTreeSet<&str> {
    let places =
        decisions.keys().filter(|place| *place != RELATIONS).filter_map(|place| HeaderPlace::of(place));
    places.filter(|place| place.member.is_some()).map(|place| place.name).collect()
}

/// The values that a header's `text` packs, by their places: those of a JSON object, those of pairs such as
/// `total=25; page=1`, or else its words by their positions, as in `items 0-9/25`.
fn members(name: &str, text: &str, decisions: &Neighbours) -> Vec<(String, Value)> {
    let outer = HeaderPlace { name, member: Some("") }.to_string();
    let colons = |text: &str| text.matches(':').count();
    // Parsing drops a repeated key, and with it a colon.
    let object = serde_json::from_str(text).ok().filter(|it: &Value| colons(&it.to_string()) >= colons(text));
    let mut members = Vec::new();
    if let Some(object @ Value::Object(_)) = object {
        add_leaves(outer, object, decisions, &mut members);
        return members;
    }
    let parts = text.split([';', ',', '&']).map(str::trim).filter(|part| !part.is_empty());
    let pair = |part: &str| {
        let (key, value) =
            part.split_once('=').filter(|(_, value)| !value.trim_end_matches('=').contains('='))?;
        Some((member_place(&outer, key.trim()), value.trim().trim_matches('"').into()))
    };
    parts.map(pair).collect::<Option<_>>().unwrap_or_else(|| {
        let words = text
            .split(|c: char| c.is_whitespace() || BETWEEN_WORDS.contains(c))
            .filter(|word| !word.is_empty());
        words.enumerate().map(|(index, word)| (format!("{outer}/{index}"), word.into())).collect()
    })
}

fn add_leaves(place: String, value: Value, decisions: &Neighbours, leaves: &mut Vec<(String, Value)>) {
    let inner = match &value {
        _ if decisions.contains_key(&place) => Vec::new(),
        Value::Object(members) => members.iter().map(|(key, it)| (member_place(&place, key), it)).collect(),
        Value::Array(items) => {
            items.iter().enumerate().map(|(at, it)| (format!("{place}/{at}"), it)).collect()
        }
        _ => Vec::new(),
    };
    if inner.is_empty() {
        return leaves.push((place, value));
    }
    inner.into_iter().for_each(|(place, value)| add_leaves(place, value.clone(), decisions, leaves));
}

fn place_of(header: &Header) -> String {
    HeaderPlace { name: &header.name.to_ascii_lowercase(), member: None }.to_string()
}

/// A header has only text, so `2` and `"2"` are the same.
fn spelling(value: &Value) -> Option<String> {
    (!value.is_null()).then(|| value.as_str().map_or(value.to_string(), str::to_owned))
}

fn refusal(problem: String) -> Error {
    Kind::Selector.error(problem).because("neighbours")
}
