//! Any response to a template of version 4, from its head to its document. The verifier must read what the prover plans.
#![no_main]

use std::sync::LazyLock;

use blindnotary_fuzz::{
    FIXTURE,
    cases::{self, Case},
    choose, inspect,
};
use blindnotary_proof::{Pages, fuzzing};

static CASES: LazyLock<Vec<Case>> = LazyLock::new(cases::all);

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((Case { template, .. }, response)) = choose(&CASES, input) else { return };
    let recording = FIXTURE.answering(template, response);
    let mut pages = Pages::new(template).unwrap();
    let stopped = pages.add_session(&[0], &recording).err();
    let trial = pages.trial(stopped);
    // Compiling the changes to a template is slow, so most inputs go without.
    if !trial.new_names.is_empty() && !response.len().is_multiple_of(16) {
        return;
    }
    let Ok(claim) = fuzzing::plan_shaped(template, &[&recording], &[vec![0]]) else { return };
    match fuzzing::read_shaped(&claim).expect("a planned claim decodes") {
        Ok(view) => inspect(&view),
        Err(error) => {
            assert!(!trial.problems.is_empty(), "the verifier refuses what a trial accepts: {error}")
        }
    }
});
