//! Whether an item of a list passes a filter. An item that fails shows as little as can be.

use std::ops::Range;

use super::{Json, Node, search::Search};
use crate::{
    Edition, amount,
    amount::MAX_BOUND_LEN,
    error::{Kind, Result},
    selector::{
        MAX_SELECTOR_LEN,
        path::{Constant, Test},
    },
    tape::{END_OF_STRING, Set, Tape},
    text::Text,
};

const EXPONENT: Set = Set::of(b"eE");

/// The most bytes of an item's constants that are compared without disclosing where its escapes are.
const MAX_ESCAPED: usize = 256;

/// What an item has where a test looks.
pub(super) struct Tested {
    value: Option<Node>,
    /// Whether that is a value of the constant's type, or `null`. If not, the page isn't as its
    /// selector's author knew it.
    is_expected: bool,
}

impl Tested {
    /// `in_the_way` is the value at which the test's steps ended early, if they did.
    pub fn new(json: &mut Json, test: &Test, value: Option<Node>, in_the_way: Option<Node>) -> Result<Self> {
        let Some(node) = value.or(in_the_way) else { return Ok(Self { value, is_expected: false }) };
        let len = node.spelled.range().len();
        let is_bare = node.string.is_none()
            && node.spelled.step(json.tape, node.spelled.start, Set::of(b"{["))?.found.is_none();
        let has_type = match test.constant {
            Constant::String(_) => node.string.is_some(),
            Constant::Number(_) => is_bare,
            Constant::Word("null") => true,
            Constant::Word(_) => is_bare && len >= "true".len(),
        };
        let is_expected = match json.edition {
            _ if value.is_some() && has_type => true,
            _ if !is_bare => false,
            Edition::V1 | Edition::V2 => len == "null".len(),
            Edition::V3 | Edition::V4 => node.spelled.equals(json.tape, "null", false)?,
        };
        if value.is_some() && (is_bare || node.string.is_some()) {
            json.tape.note_tested(node.string.unwrap_or(node.spelled).range());
        }
        Ok(Self { value, is_expected })
    }

    fn passes(&self, search: &mut Search, test: &Test) -> Result<bool> {
        let Some(node) = self.value else { return Ok(!test.equal) };
        let is_equal = equals(search.json, &node, &test.constant)?;
        // An earlier edition took it for equal, and asked its next questions accordingly.
        if let Constant::Number(plain) = &test.constant
            && is_equal
            && exact(&node.spelled.decode(search.json.tape)?) != exact(plain)
        {
            if search.json.edition >= Edition::V4 {
                return Ok(!test.equal);
            }
            let cause = format!("the number at {} equals the filter's only once it is rounded", test.place());
            search.found.notes.mistaken.get_or_insert(cause);
        }
        Ok(is_equal == test.equal)
    }
}

/// Whether the item that `search` is at passes all `tests`. One that doesn't is stepped over.
pub(super) fn passes(search: &mut Search, tests: &[Test]) -> Result<bool> {
    let start = search.json.at;
    let mut seen = Vec::new();
    let mut passes = true;
    for test in tests {
        search.json.at = start;
        let tested = search.tested(test)?;
        // Earlier editions put one test after another, which showed the values that an item passed with.
        passes = search.json.edition >= Edition::V3 || tested.passes(search, test)?;
        if !passes && tested.is_expected {
            return Ok(false);
        }
        seen.push((test, tested));
        if !passes {
            break;
        }
    }
    let (mut expected, unexpected): (Vec<_>, Vec<_>) = seen.into_iter().partition(|(_, it)| it.is_expected);
    if search.json.edition >= Edition::V3 {
        if differ_together(search.json, &expected)? {
            return Ok(false);
        }
        expected.sort_by_key(|(test, _)| !test.equal);
        for (test, tested) in expected {
            if !tested.passes(search, test)? {
                search.found.notes.shows_skipped |= !test.equal && !test.constant.is_nothing();
                return Ok(false);
            }
        }
        passes = unexpected.iter().all(|(test, _)| !test.equal);
    }
    if let Some((test, tested)) = unexpected.first() {
        let notes = &mut search.found.notes;
        let how = if tested.value.is_some() { "another type of value at" } else { "nothing at" };
        let note = if passes { &mut notes.mistaken } else { &mut notes.missed };
        note.get_or_insert_with(|| {
            format!("an item of the list has {how} {}, which the filter tests", test.place())
        });
    }
    if passes {
        search.json.at = start;
    }
    Ok(passes)
}

/// True if an item fails one of several tests of `==`, without telling which. On false, they are put
/// one at a time.
fn differ_together(json: &mut Json, tests: &[(&Test, Tested)]) -> Result<bool> {
    let equalities = || tests.iter().filter(|(test, _)| test.equal);
    let strings = equalities().filter_map(|(test, _)| match &test.constant {
        Constant::String(wanted) => Some(wanted.as_str()),
        _ => None,
    });
    let hides_escapes = can_hide_escapes(json, &String::from_iter(strings));
    let tape = &mut *json.tape;
    if equalities().count() < 2 {
        return Ok(false);
    }
    let mut ranges: Vec<Range<usize>> = Vec::new();
    let mut constants = String::new();
    for (test, tested) in equalities() {
        let Some(node) = tested.value else { return Ok(true) };
        let text = node.string.unwrap_or(node.spelled);
        let mut other_ways = text.escapes();
        let wanted = match (&test.constant, node.string) {
            (Constant::String(wanted), Some(_)) if hides_escapes && text.range().len() < wanted.len() => {
                return Ok(true);
            }
            (Constant::String(wanted), Some(_)) if hides_escapes => {
                ranges.push(text.start..text.end + 1);
                constants.extend(wanted.chars().chain([END_OF_STRING]));
                continue;
            }
            (Constant::String(wanted), Some(_)) => wanted.clone(),
            (Constant::String(_), None) | (_, Some(_)) => return Ok(true),
            _ if text.step(tape, text.start, Set::of(b"{["))?.found.is_some() => return Ok(true),
            (Constant::Word(word), None) => (*word).to_owned(),
            (Constant::Number(plain), None) => {
                other_ways = other_ways.with(EXPONENT).with(Set::of(if plain == "0" { b"-" } else { b"" }));
                spelled_in(plain, text.range().len().min(MAX_SELECTOR_LEN))
            }
        };
        let has_same_bytes = wanted.is_ascii() || text.encoding == encoding_rs::UTF_8;
        if !has_same_bytes || tape.within(text.range(), other_ways)? < text.end {
            continue;
        }
        if text.range().len() != wanted.len() {
            return Ok(true);
        }
        ranges.push(text.range());
        constants += &wanted;
    }
    let are_equal = if hides_escapes && constants.contains(END_OF_STRING) {
        tape.spell_json(ranges, &constants)
    } else {
        tape.spell(ranges, constants.as_bytes(), false)
    };
    Ok(!are_equal?)
}

/// Whether one automaton can compare strings with `wanted`. In nested JSON, the walk has disclosed each escape anyway.
fn can_hide_escapes(json: &Json, wanted: &str) -> bool {
    json.edition >= Edition::V4
        && json.is_body
        && wanted.len() <= MAX_ESCAPED
        && !wanted.contains(END_OF_STRING)
        && (wanted.is_ascii() || json.source.encoding == encoding_rs::UTF_8)
}

fn equals(json: &mut Json, node: &Node, constant: &Constant) -> Result<bool> {
    if let (Constant::String(wanted), Some(string)) = (constant, node.string)
        && !wanted.is_empty()
        && can_hide_escapes(json, wanted)
    {
        // No escape is shorter than its character.
        return Ok(
            string.range().len() >= wanted.len() && json.tape.spell_json(vec![string.range()], wanted)?
        );
    }
    let tape = &mut *json.tape;
    match (constant, node.string) {
        (Constant::String(wanted), Some(string)) => string.passes(tape, (wanted, false), true, json.edition),
        (Constant::String(_), None) | (_, Some(_)) => Ok(false),
        _ if node.spelled.step(tape, node.spelled.start, Set::of(b"{["))?.found.is_some() => Ok(false),
        (Constant::Word(word), None) => node.spelled.equals(tape, word, false),
        (Constant::Number(plain), None) if json.edition >= Edition::V3 && plain.len() <= MAX_BOUND_LEN => {
            if tape.differs_from_number(
                node.spelled.range(),
                plain,
                (amount::other_than, amount::effort(plain.len())),
            )? {
                return Ok(false);
            }
            tape.show(node.spelled.range())?;
            is_number(tape, &node.spelled, plain)
        }
        (Constant::Number(plain), None) => is_number(tape, &node.spelled, plain),
    }
}

/// Whether `spelled`, a number or a literal, has the value of `plain`, as `5.0` and `5e0` have 5's. This
/// discloses a number that has an exponent, and rounds it.
fn is_number(tape: &mut Tape, spelled: &Text, plain: &str) -> Result<bool> {
    if tape.within(spelled.range(), spelled.escapes().with(EXPONENT))? < spelled.end {
        return Ok(spelled.decode(tape)?.parse::<f64>().ok() == plain.parse().ok());
    }
    let len = spelled.range().len();
    Kind::TooLarge.unless(len <= MAX_SELECTOR_LEN, "a number that a filter tests is too long")?;
    let signs: &[&str] = if plain == "0" { &["", "-"] } else { &[""] };
    for sign in signs {
        if spelled.equals(tape, &spelled_in(&format!("{sign}{plain}"), len), false)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A JSON number's sign, its digits without zeros at either end, and the power of ten of the last. Zero has none.
fn exact(number: &str) -> Option<(bool, String, Option<i64>)> {
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all = format!("{}{fraction}", whole.trim_start_matches('-'));
    let digits = all.trim_end_matches('0');
    let shift = (all.len() - digits.len()) as i64 - fraction.len() as i64;
    let power = exponent.parse::<i64>().ok().and_then(|exponent| exponent.checked_add(shift));
    (!digits.is_empty()).then(|| (whole.starts_with('-'), digits.trim_start_matches('0').to_owned(), power))
}

/// The one spelling of `plain` in `len` bytes, if it has one: zeros follow, after a point.
fn spelled_in(plain: &str, len: usize) -> String {
    let point = if plain.len() < len && !plain.contains('.') { ".0" } else { "" };
    format!("{plain}{point}{}", "0".repeat(len.saturating_sub(plain.len() + point.len())))
}
