//! Holding each part of a row's place in which all samples' rows agree.
//!
//! The samples can't show what another heading or label would mean, so a row under one mustn't count.

use blindnotary_shape::Shape;
use serde_json::{Map, Value};

use crate::{Answers, check::Checked, file, interview::Applied, json::tree::Node, markup};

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
    /// Each customer's page, if it is JSON.
    pub roots: Vec<Node>,
    pub checked: Checked,
    pub applied: Applied,
    pub notes: Vec<String>,
    /// What more could be held, the most telling first.
    pub defaults: Vec<(String, Option<String>)>,
}

impl Attempt {
    /// Whether some bound is an input, which only the whole template can fill in.
    fn has_inputs(&self) -> bool {
        self.shape["fields"].to_string().contains("{{")
    }

    /// Whether a proof has room for it, with the usual nesting, or if it `is_tight` with only that of the samples.
    fn fits_in_proof(&self, is_tight: bool) -> bool {
        let mut shape = self.shape.clone();
        if self.has_inputs() {
            file::remove_bounds(&mut shape);
        }
        if is_tight {
            markup::limit_nesting(&mut shape["requests"][0], &self.nestings, 0);
        }
        Shape::parse(&shape.to_string()).is_ok_and(|shape| shape.compile().is_ok())
    }
}

/// The author's answers, with all that is held by default.
pub struct Defaults {
    pub answers: Answers,
    /// Says what was added.
    pub note: Option<String>,
    /// Whether the readers were built, and fit in a proof as they are.
    pub is_compiled: bool,
}

/// Adds to the `answers` of the `first` attempt each default that leaves the samples all their picks, while a proof has
/// room. The last pass asks about whatever stays free.
pub fn apply(first: &Attempt, answers: &Answers, attempt: impl Fn(&Answers) -> Option<Attempt>) -> Defaults {
    let add_each = |has_room: &dyn Fn(&Attempt) -> bool| {
        let (mut answers, mut held, mut best) = (answers.clone(), Vec::new(), None);
        for (name, _) in &first.defaults {
            // One default may depend on those before it.
            let last: &Attempt = best.as_ref().unwrap_or(first);
            let Some((_, text)) = last.defaults.iter().find(|it| it.0 == *name) else { continue };
            answers.hold.insert(name.clone(), text.clone());
            match attempt(&answers).filter(|it| it.checked.picks == first.checked.picks) {
                Some(same) if same.keys == last.keys => {}
                Some(stricter) if has_room(&stricter) => {
                    held.push(name.as_str());
                    best = Some(stricter);
                }
                _ => _ = answers.hold.remove(name),
            }
        }
        (answers, held.join(", "), best)
    };
    // Building readers takes seconds, and most proofs have room for all.
    let (mut answers, mut held, best) = add_each(&|_| true);
    let has_room = best.as_ref().is_some_and(|it| it.fits_in_proof(false));
    if !has_room && best.is_some_and(|it| !it.fits_in_proof(true)) && first.fits_in_proof(true) {
        (answers, held, _) = add_each(&|it| it.fits_in_proof(true));
    }
    let note = (!held.is_empty()).then(|| {
        format!(
            "What no sample has can't count, so these are held as the samples have them: {held}. Free by name any \
             that the bank varies."
        )
    });
    Defaults { answers, note, is_compiled: has_room && !first.has_inputs() }
}
