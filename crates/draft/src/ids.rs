//! The form of the ids that tell rows apart, so that a word such as "Subtotal" can't pass for one.

use std::collections::BTreeSet;

use blindnotary_shape::IdPattern;

use crate::{Beside, Pointer, Result, interview::Interview};

/// The runs of digits, of letters and of other characters in an `id`.
fn runs(id: &str) -> Vec<&[u8]> {
    let sort = |byte: &u8| (byte.is_ascii_digit(), byte.is_ascii_alphabetic());
    id.as_bytes().chunk_by(|one, next| sort(one) == sort(next)).collect()
}

/// What a pattern has for a word in which the ids differ.
pub const LETTERS: &str = "[A-Za-z]+";

/// The runs that the `ids` have at this index.
fn column<'i>(ids: &[&'i String], at: usize) -> BTreeSet<&'i [u8]> {
    ids.iter().filter_map(|it| runs(it).get(at).copied()).collect()
}

fn fits(pattern: &str, ids: &[&String]) -> bool {
    !ids.is_empty() && IdPattern::parse(pattern).is_some_and(|it| ids.iter().all(|id| it.fits(id)))
}

/// The pattern of the `ids`, if all are made like the `own` one.
pub fn pattern(own: &str, ids: &[&String]) -> Option<String> {
    let part = |(at, run): (usize, &[u8])| match run[0] {
        b'0'..=b'9' => "[0-9]+".to_owned(),
        first if first.is_ascii_alphabetic() && column(ids, at).len() > 1 => LETTERS.to_owned(),
        _ => String::from_utf8_lossy(run).into_owned(),
    };
    Some(String::from_iter(runs(own).into_iter().enumerate().map(part))).filter(|it| fits(it, ids))
}

/// Gives the field of a `pointer` the pattern that all `values` with a digit share, unless it has one.
pub fn settle_pattern(
    interview: &mut Interview,
    Pointer { name, text, .. }: &Pointer,
    values: &[String],
) -> Result<()> {
    let has_digit = |id: &&String| id.contains(|c: char| c.is_ascii_digit());
    if interview.fields[name].get("pattern").is_some() || !has_digit(&text) {
        return Ok(());
    }
    let ids = Vec::from_iter(values.iter().filter(has_digit));
    let shared = pattern(text, &ids);
    let words = runs(text)
        .into_iter()
        .enumerate()
        .filter(|it| it.1[0].is_ascii_alphabetic())
        .map(|it| column(&ids, it.0));
    if let Some(words) = words.filter(|_| shared.is_some()).find(|it| (2..ids.len()).contains(&it.len())) {
        let words = words.into_iter().map(|it| String::from_utf8_lossy(it).into_owned());
        interview.doubt(
            Beside::of_rows(format!("{name}.letters"), text.clone(), words.collect()),
            &format!("{name} may have any letters, though the samples' recur as a kind of account would"),
            &format!("give it the pattern of the ids that count, with --set {name}.pattern"),
        )?;
    }
    let hexadecimal = ["[0-9a-f-]+", "[0-9A-F-]+"].into_iter().find(|it| fits(it, &ids)).map(str::to_owned);
    shared.or(hexadecimal).into_iter().for_each(|it| interview.fields[name]["pattern"] = it.into());
    Ok(())
}
