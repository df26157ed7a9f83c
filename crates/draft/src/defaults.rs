//! Holding each part of a row's place in which all samples' rows agree.
//!
//! The samples can't show what another heading or label would mean, so a row under one mustn't count.

use blindnotary_shape::Shape;
use serde_json::{Map, Value};

use crate::{Answers, check::Checked, file, interview::Applied, markup};

/// The levels of nesting that a shape must afford, beyond those of the samples.
const SPARE_NESTING: usize = 1;

/// A request's shape under some answers, with no question left.
pub struct Attempt {
    /// The request's keys for its response.
    pub keys: Value,
    /// A shape of only this request.
    pub shape: Value,
    /// The fields that it has.
    pub placed: Vec<String>,
    /// The least `nesting` of each unit of markup.
    pub nestings: Vec<usize>,
    /// All of the template's fields.
    pub fields: Map<String, Value>,
    pub checked: Checked,
    pub applied: Applied,
    pub notes: Vec<String>,
    /// What more could be held, the most telling first.
    pub defaults: Vec<(String, Option<String>)>,
    /// Whether its readers were built, and fit in a proof as they are.
    pub is_compiled: bool,
}

impl Attempt {
    /// Whether some bound is an input, which only the whole template can fill in.
    fn has_inputs(&self) -> bool {
        self.shape["fields"].to_string().contains("{{")
    }

    /// Whether a proof has room for it, with the usual nesting or with only some to `spare`.
    fn fits_in_proof(&self, spare: Option<usize>) -> bool {
        let mut shape = self.shape.clone();
        if self.has_inputs() {
            file::remove_bounds(&mut shape);
        }
        spare
            .into_iter()
            .for_each(|spare| markup::limit_nesting(&mut shape["requests"][0], &self.nestings, spare));
        Shape::parse(&shape.to_string()).is_ok_and(|shape| shape.compile().is_ok())
    }
}

/// Adds to the `first` attempt, which has the author's `answers`, each default that leaves the samples all their picks.
pub fn apply(first: Attempt, answers: &Answers, attempt: impl Fn(&Answers) -> Option<Attempt>) -> Attempt {
    let mut answers = answers.clone();
    let mut attempts: Vec<(&str, Attempt)> = Vec::new();
    let defaults = first.defaults.clone();
    for (name, text) in &defaults {
        answers.hold.insert(name.clone(), text.clone());
        let last = attempts.last().map_or(&first, |it| &it.1);
        match attempt(&answers).filter(|it| it.checked.picks == first.checked.picks && it.keys != last.keys) {
            Some(stricter) => attempts.push((name, stricter)),
            None => _ = answers.hold.remove(name),
        }
    }
    let names = Vec::from_iter(attempts.iter().map(|it| it.0));
    let has_room = attempts.last().is_some_and(|it| it.1.fits_in_proof(None));
    while !has_room && attempts.pop_if(|it| !it.1.fits_in_proof(Some(SPARE_NESTING))).is_some() {}
    let (held, dropped) = names.split_at(attempts.len());
    let mut best = attempts.pop().map_or(first, |it| it.1);
    best.is_compiled = has_room && !best.has_inputs();
    if !held.is_empty() {
        best.notes.push(format!(
            "What no sample has can't count, so these are held as the samples have them: {}. Free by name any that \
             the bank varies.",
            held.join(", ")
        ));
    }
    if !dropped.is_empty() {
        best.notes.push(format!(
            "warning: a proof has no room to hold {} too, so what no sample has there goes unnoticed.",
            dropped.join(", ")
        ));
    }
    best
}
