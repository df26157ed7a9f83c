//! Proving that no key which led to a field comes again in its object.

use std::{ops::Range, sync::LazyLock};

use blindnotary_zk::relation::{Container, MAX_BLOCKS, Shape};

use super::{
    Json, LONG, SPACE,
    grammar::{self, Start},
    search::{Stop, search_to_end},
};
use crate::{
    Edition,
    error::Result,
    tape::{Set, Tape},
};

/// The longest rest that one shape covers. It must fit in one relation, beside the blocks that are
/// there already and those that records and chunks cut short.
const MAX_SHAPED: usize = 16 * MAX_BLOCKS / 2;

/// What stands between a container's own brackets, and doesn't close it.
static INSIDE_BRACKETS: LazyLock<Shape> =
    LazyLock::new(|| Shape::json_rest(&[Container::Array]).expect("it has no keys, and so few states"));

/// Goes on from `stops`, which are all the searches of the body that `json` is at the start of. Gives where
/// the JSON ends, if it was walked to there.
pub(crate) fn check_rest(json: &mut Json, stops: &[Stop]) -> Result<Option<usize>> {
    let Some(last) = stops.iter().max_by_key(|stop| stop.at) else { return Ok(None) };
    let containers = containers(json, last, stops);
    // Earlier editions looked only for repeated keys, and not for the end of an array.
    let is_read = containers.iter().any(|it| *it != Container::Array || json.edition >= Edition::V3);
    let rest = if is_read { hidden_rest(json, last.at, &containers[0])? } else { None };
    let mut shape = rest.clone().filter(|rest| rest.len() <= MAX_SHAPED).and_then(|rest| {
        let admits = |shape: &Shape| json.tape.known(rest).is_none_or(|text| shape.admits(text));
        Shape::json_rest(&containers).ok().filter(admits)
    });
    // Earlier editions prove only that the brackets are in order.
    if let Some(rest) = rest.as_ref().filter(|_| shape.is_some() && json.edition >= Edition::V4)
        && !grammar::fits(json.tape, rest.start..rest.end + 1, Start::AfterValue)?
    {
        shape = None;
    }
    // Where the shape can't follow the rest, it is walked, which shows its punctuation.
    if !is_read || shape.is_some() {
        json.limit = last.at;
    }
    stops.iter().try_for_each(|stop| search_to_end(json, &stop.path))?;
    match (rest, shape) {
        (Some(rest), Some(shape)) => return json.tape.require(vec![rest], shape).map(|()| None),
        // A verifier tells a walked rest by a disclosed byte in it, even if the JSON ended at its first.
        (Some(rest), None) if json.at <= rest.start + 1 => drop(json.tape.byte(json.at)?),
        _ => {}
    }
    Ok(if is_read { Some(json.at) } else { containers.is_empty().then_some(last.at) })
}

/// Steps over the value here. A long container of the body that nothing has walked keeps its punctuation hidden.
pub(super) fn skip_hidden(json: &mut Json) -> Result<()> {
    let is_container = matches!(json.delimiter()?, Some(b'{' | b'['));
    let start = json.at;
    if !is_container || json.ends.as_ref().is_none_or(|ends| ends.contains_key(&start)) {
        return json.value();
    }
    // The prover discloses only the last bracket, and in a deep container an opening one, so a verifier finds it.
    let last = if json.tape.is_planning() {
        let known = &mut Tape::open(json.tape.bytes());
        Json::body(known, json.source.part(start..json.source.end), json.edition).end_of_value()? - 1
    } else {
        let mut shown = (start + 1..json.source.end).filter(|&at| json.tape.is_shown(at..at + 1));
        let first = shown.next().filter(|&at| !grammar::is_opener(json.tape, at));
        first.or_else(|| shown.next()).unwrap_or(start)
    };
    let inside = start + 1..last;
    if !(LONG..=MAX_SHAPED).contains(&inside.len()) || !grammar::is_unwalked(json.tape, inside.clone()) {
        return json.value();
    }
    let shape = INSIDE_BRACKETS.clone();
    let closer = if json.tape.bytes()[start] == b'{' { b'}' } else { b']' };
    if !json.tape.known(inside.clone()).is_none_or(|text| shape.admits(text))
        || !json.tape.is(last, closer)?
        || !grammar::fits(json.tape, start..last + 1, Start::AtContainer)?
    {
        return json.value();
    }
    json.at = last + 1;
    json.keep_end(start);
    json.tape.require(vec![inside], shape)
}

/// Whether an object or an array may follow the body's JSON, which ends at `end`.
pub(crate) fn has_second_text(json: &mut Json, end: usize) -> Result<bool> {
    /// Room for two line breaks, and too little for an object with a member.
    const HARMLESS: usize = 4;
    let after = end..json.source.end;
    if json.edition < Edition::V3 && !json.tape.is_shown(after.clone()) {
        return Ok(after.len() > HARMLESS);
    }
    Ok(json.tape.within(after, Set::of(b"{["))? < json.source.end)
}

/// The containers that are open at `last`, outermost first, with the keys of all `stops` in them.
fn containers(json: &Json, last: &Stop, stops: &[Stop]) -> Vec<Container> {
    let containers = last.open.iter().rev().enumerate().map(|(depth, open)| {
        let same = stops
            .iter()
            .filter_map(|stop| stop.open.iter().rev().nth(depth))
            .filter(|it| it.start == open.start);
        let names = same.filter_map(|open| open.name.as_deref());
        // Under another label, a browser may still read the page as UTF-8.
        let spellings = names.flat_map(|name| [name.into(), json.source.encoding.encode(name).0.into()]);
        if open.name.is_some() { Container::Object { keys: spellings.collect() } } else { Container::Array }
    });
    containers.collect()
}

/// What lies from `start` to the bracket that ends the body and closes `root`, if there is such a
/// bracket and nothing is disclosed between them.
fn hidden_rest(json: &mut Json, start: usize, root: &Container) -> Result<Option<Range<usize>>> {
    let closer = if *root == Container::Array { b']' } else { b'}' };
    let end = json.tape.trim_end(start..json.source.end, SPACE)?;
    let is_unwalked = |tape: &Tape| match json.edition {
        Edition::V4 => grammar::is_unwalked(tape, start + 1..end - 1),
        _ => tape.is_hidden(start + 1..end - 1),
    };
    let is_hidden = end > start && json.tape.is(end - 1, closer)? && is_unwalked(json.tape);
    Ok(is_hidden.then(|| start..end - 1))
}
