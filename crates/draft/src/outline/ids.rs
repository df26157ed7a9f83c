//! The form of the ids that tell rows apart, so that a word such as "Subtotal" can't pass for one.

use std::collections::BTreeSet;

use blindnotary_shape::IdPattern;

use crate::{Beside, Pointer, Result, interview::Interview};

/// The runs of digits, of letters and of other characters in an `id`.
fn runs(id: &str) -> Vec<&[u8]> {
    let sort = |byte: &u8| (byte.is_ascii_digit(), byte.is_ascii_alphabetic());
    id.as_bytes().chunk_by(|one, next| sort(one) == sort(next)).collect()
}

/// Gives the field of a `pointer` the pattern that all `values` with a digit share, unless it has one.
pub fn settle_pattern(
    interview: &mut Interview,
    Pointer { name, text, .. }: &Pointer,
    values: &[String],
) -> Result<()> {
    if interview.fields[name].get("pattern").is_some() {
        return Ok(());
    }
    let ids = Vec::from_iter(values.iter().filter(|it| it.contains(|c: char| c.is_ascii_digit())));
    let (own, all) = (runs(text), Vec::from_iter(ids.iter().map(|it| runs(it))));
    let column = |at: usize| BTreeSet::from_iter(all.iter().filter_map(|it| it.get(at).copied()));
    let is_word = |at: &usize| own[*at][0].is_ascii_alphabetic() && column(*at).len() > 1;
    let part = |at: usize| match own[at] {
        run if run[0].is_ascii_digit() => "[0-9]+".into(),
        _ if is_word(&at) => "[A-Za-z]+".into(),
        run => String::from_utf8_lossy(run),
    };
    let fits = |pattern: &String| {
        !ids.is_empty()
            && IdPattern::parse(pattern).is_some_and(|it| it.fits(text) && ids.iter().all(|id| it.fits(id)))
    };
    let shared = String::from_iter((0..own.len()).map(part));
    if let Some(at) = (0..own.len()).find(is_word).filter(|&at| fits(&shared) && column(at).len() < ids.len())
    {
        let words = column(at).into_iter().map(|it| String::from_utf8_lossy(it).into_owned());
        interview.doubt(
            Beside::of_rows(format!("{name}.letters"), text.clone(), words.collect()),
            &format!("{name} may have any letters, though the samples' recur as a kind of account would"),
            &format!("give it the pattern of the ids that count, with --set {name}.pattern"),
        )?;
    }
    let patterns = [shared, "[0-9a-f-]+".to_owned(), "[0-9A-F-]+".to_owned()];
    patterns.into_iter().find(fits).into_iter().for_each(|it| interview.fields[name]["pattern"] = it.into());
    Ok(())
}
