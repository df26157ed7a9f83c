//! The rule that what all samples share around an amount is held, or else put to the author.
//!
//! It doesn't rely on what the draft meant to hold. Each shared thing is spoiled in turn, and the row must then be refused.

use std::collections::BTreeSet;

use crate::{
    Answers, Beside, Result,
    check::{Edits, SPOILED, Samples},
    interview::{Interview, MAX_DOUBTS, shortened},
    spelling::is_symbol,
    wording::{self, pieces},
};

/// What stands around the row of one amount, in the first customer's page.
pub struct Surroundings {
    pub field: String,
    /// That row, in words.
    pub row: String,
    /// The nearest first.
    pub things: Vec<Thing>,
}

/// A text, a name or an attribute that every sample has there.
pub struct Thing {
    /// What an answer calls it, if a template could hold it.
    pub name: Option<String>,
    pub shown: String,
    /// Each puts something else in its place.
    pub spoils: Vec<Edits>,
}

/// Those words of `own`, and of its `codes`, that each of the `others` has. Each has a customer's texts.
pub fn shared<'o, 't>(
    own: &'o str,
    codes: &[&'o str],
    others: impl IntoIterator<Item = impl IntoIterator<Item = &'t str>>,
) -> BTreeSet<&'o str> {
    fn words(text: &str) -> impl Iterator<Item = &str> {
        text.split(|c: char| !c.is_alphabetic() && !is_symbol(c)).filter(|word| !word.is_empty())
    }
    let mut shared = BTreeSet::from_iter(words(own).chain(codes.iter().copied()));
    for texts in others {
        let of_text = |text: &'t str| words(text).chain(pieces(text)).chain(wording::codes(text));
        let theirs = BTreeSet::from_iter(texts.into_iter().flat_map(of_text));
        shared.retain(|word| theirs.contains(*word));
    }
    shared
}

/// What is put in place of a `text` of which the `others` share some part: another text, and other digits in its codes.
pub fn spoiled<'t>(
    text: &str,
    others: impl IntoIterator<Item = impl IntoIterator<Item = &'t str>>,
) -> Vec<String> {
    let (words, codes) = (wording::without_dates(text), wording::codes(text));
    let shared = shared(&words, &codes, others);
    let other = |c: char| c.to_digit(10).and_then(|digit| char::from_digit(digit % 9 + 1, 10)).unwrap_or(c);
    let codes = codes.iter().filter(|code| shared.contains(*code));
    let recoded = codes.map(|code| text.replace(code, &String::from_iter(code.chars().map(other))));
    recoded.chain((!shared.is_empty()).then(|| SPOILED.to_owned())).collect()
}

/// Asks about each thing that may change, unless the author's own `answers` have freed it or say what it must be.
pub fn review(
    interview: &mut Interview,
    answers: &Answers,
    samples: &Samples,
    Surroundings { field, row, things }: Surroundings,
) -> Result<()> {
    let is_decided =
        |name: &String| answers.free.contains(name) || answers.hold.get(name).is_some_and(Option::is_some);
    let free = things.into_iter().filter(|thing| {
        !thing.name.as_ref().is_some_and(is_decided)
            && thing.spoils.iter().any(|edits| samples.keeps_rows(&field, edits))
    });
    let describe = |Thing { name, shown, .. }: Thing| {
        shortened(&shown) + &name.map(|name| format!(" ({name})")).unwrap_or_default()
    };
    let mut other_rows = Vec::from_iter(free.take(MAX_DOUBTS + 1).map(describe));
    other_rows.iter_mut().skip(MAX_DOUBTS).for_each(|last| *last = "(and more, further out)".to_owned());
    let name = format!("{field}.unheld");
    if other_rows.is_empty() {
        interview.settle(&name);
        return Ok(());
    }
    interview.doubt(
        Beside { other_rows, ..Beside::of_rows(name, row, Vec::new()) },
        &format!("{field} counts whatever the page says in place of what all samples have around it"),
        "hold by name each that tells the kind of account, or choose a row that has it",
    )
}
