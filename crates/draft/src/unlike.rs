//! Rows of a limited list that lack a value which the author holds, as a card in credit lacks `DR`.
//!
//! A limit needs every row, so such a row refuses its page, unless the author lets it count like the others.

use std::slice;

use crate::{Answers, Result, interview::Interview};

/// How many held values are tried, alone and in pairs.
const MAX_TRIED: usize = 8;

/// The answers without the holds that refuse a sample under the limit on `field`, if the author drops those when asked.
/// `fits` says whether some answers read every sample.
pub fn relaxed(
    interview: &mut Interview,
    field: &str,
    fits: impl Fn(&Answers) -> bool,
) -> Result<Option<Answers>> {
    let contested = Vec::from_iter(interview.contested.iter().take(MAX_TRIED).cloned());
    let without = |values: &[(String, Vec<String>)]| {
        let mut answers = interview.answers.clone();
        for (name, _) in values {
            answers.hold.remove(name);
            answers.free.insert(name.clone());
        }
        answers
    };
    let singles = contested.iter().map(|it| slice::from_ref(it).to_vec());
    let pairs = (0..contested.len()).flat_map(|one| (0..one).map(move |other| [other, one]));
    let mut sets = singles.chain(pairs.map(|pair| pair.map(|it| contested[it].clone()).to_vec()));
    let Some(values) = sets.find(|values| fits(&without(values))) else { return Ok(None) };
    let found =
        Vec::from_iter(values.iter().map(|(name, others)| format!("{others:?} for {name}"))).join(" and ");
    let text =
        format!("A limit on {field} needs every row, and some rows have {found}. What becomes of those?");
    let options = vec![
        "their page is refused, as it must be for another currency".to_owned(),
        "they count like the others, which for a card in credit only errs against the borrower".to_owned(),
    ];
    Ok((interview.choose(format!("{field}.unlike"), text, options)? == Some(1)).then(|| without(&values)))
}
