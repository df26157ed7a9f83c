//! Putting to the author each way in which the samples differ.

use serde::Serialize;

use crate::{Error, Question, Result, interview::Interview};

/// How many variants of one place a question shows.
pub const MAX_VARIANTS: usize = 8;
/// The most letters of a variant that its name has.
const MAX_STEM: usize = 16;

/// What an author says of one [`Variant`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "lowercase")]
pub enum Answer {
    /// Its words are the bank's, and change no field's meaning.
    Harmless,
    /// Its words are a customer's, so the place may have any.
    Personal,
    /// Its words are the bank's, and keep whatever has them from counting.
    Uncounted,
    /// Likewise, and no later row of its list counts either.
    Later,
}

/// What doesn't count if a variant is [`Answer::Uncounted`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Scope {
    /// The variant stays out of the template, so a page with it is `changed`.
    Page,
    /// The rows under that heading.
    Section,
    /// The row that has it.
    Row,
    /// Each variant is a freedom of the outline. The draft does without it, and asks about what it took.
    Freedom,
}

/// A place in which the samples differ, or which only one of them has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Difference {
    /// The elements that lead to it.
    pub place: String,
    /// How far a variant's effect reaches.
    pub scope: Scope,
    /// What the samples have there.
    pub variants: Vec<Variant>,
    /// How many further variants they have.
    pub more: usize,
}

/// One of the things that the samples have at a place.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Variant {
    /// What an answer calls it. It stays the same if samples are added.
    pub name: String,
    /// An example of it, which is empty if the place is.
    pub text: String,
    /// How many customers have it.
    pub customers: usize,
    /// A row that has it.
    pub row: Option<String>,
    /// Whether it lacks a field, or has one that can't be read, and so can't count.
    pub lacks_field: bool,
    /// Whether it needs an answer.
    pub is_open: bool,
}

/// The name of the variant at `place` that has this `wording`.
pub fn name(place: &str, wording: &str) -> String {
    // FNV-1a, since a script's answers must name the same variants in the next release.
    let bytes = place.bytes().chain([0]).chain(wording.bytes());
    let hash = bytes.fold(0x811c_9dc5_u32, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193));
    let words = wording.split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty());
    let stem = String::from_iter(Vec::from_iter(words).join("-").to_lowercase().chars().take(MAX_STEM));
    let stem = if wording.is_empty() { "nothing" } else { stem.trim_end_matches('-') };
    format!(
        "{}-{:04x}",
        if stem.is_empty() && wording.contains('#') {
            "figure"
        } else if stem.is_empty() {
            "sign"
        } else {
            stem
        },
        (hash >> 16) ^ (hash & 0xffff)
    )
}

impl Interview<'_> {
    /// The author's answer about a `variant`.
    pub(super) fn answer_for(&mut self, variant: &Variant) -> Result<Option<Answer>> {
        let answer = self.difference(&variant.name);
        // The tags around a customer's words are still the bank's.
        let tags =
            || variant.text.split('<').skip(1).filter_map(|it| it.split_inclusive('>').next()).collect();
        self.approved
            .extend(answer.map(|it| if it == Answer::Personal { tags() } else { variant.text.clone() }));
        match answer {
            Some(Answer::Harmless | Answer::Personal) if variant.lacks_field => Err(Error(format!(
                "{} lacks a field, or has one that can't be read, so it can only be uncounted. If it is an amount below \
                 zero, give that spelling, as in --set 'FIELD.negative=(1,234.56)'",
                variant.name
            ))),
            answer => Ok(answer),
        }
    }

    /// Asks about those of the `variants` that are open, if any is.
    pub(super) fn ask_about(&mut self, place: &str, scope: Scope, mut variants: Vec<Variant>) {
        if variants.iter().any(|it| it.is_open) {
            variants[1..].sort_by_key(|it| (!it.is_open, std::cmp::Reverse(it.customers)));
            let more = variants.len().saturating_sub(MAX_VARIANTS);
            variants.truncate(MAX_VARIANTS);
            let steps = Vec::from_iter(place.split(" > "));
            let place = steps[steps.len().saturating_sub(4)..].join(" > ");
            self.ask(Question::Difference(Difference { place, scope, variants, more }));
        }
    }
}
