//! Drafts templates for generated banks, and compares each verdict with the truth. `tools/layouts` runs more of them.

use std::{path::Path, thread};

use layouts::{Effort, Outcome};

const BANKS: u64 = 60;
const THREADS: usize = 6;

fn run(seed: u64, subtle: bool) -> Outcome {
    let folder = tempfile::tempdir().unwrap();
    let outcome = layouts::run(
        Path::new(env!("CARGO_BIN_EXE_blindnotary")),
        seed,
        folder.path(),
        Effort { samples: 10, honest: 4, insertions: 40, subtle },
    );
    outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
}

#[test]
fn no_verdict_is_false_and_most_honest_borrowers_can_prove() {
    judge_banks(false);
}

#[test]
fn subtle_pages_give_no_false_verdict_and_most_of_their_honest_borrowers_can_prove() {
    judge_banks(true);
}

/// This bank's cards have a list of labelled values, in which every customer has "DR" on some card.
#[test]
fn a_mark_that_all_customers_have_on_other_rows_is_asked_about() {
    let (folder, effort) =
        (tempfile::tempdir().unwrap(), Effort { samples: 10, honest: 10, insertions: 0, subtle: false });
    let outcome =
        layouts::run(Path::new(env!("CARGO_BIN_EXE_blindnotary")), 91_128, folder.path(), effort).unwrap();
    assert!(outcome.false_verdicts.is_empty() && outcome.proved == outcome.honest, "{outcome:#?}");
}

fn judge_banks(subtle: bool) {
    let share =
        |first: u64| Vec::from_iter((first..BANKS).step_by(THREADS).map(|seed| (seed, run(seed, subtle))));
    let outcomes = thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS as u64).map(|first| scope.spawn(move || share(first))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    for (seed, outcome) in &outcomes {
        assert!(outcome.false_verdicts.is_empty(), "seed {seed}: {outcome:#?}");
        let is_parted = |refusal: &String| refusal.contains("compiled readers");
        assert!(!outcome.refusals.iter().any(is_parted), "seed {seed}: {outcome:#?}");
    }
    let honest: usize = outcomes.iter().map(|it| it.1.honest).sum();
    let proved: usize = outcomes.iter().map(|it| it.1.proved).sum();
    assert!(10 * proved > 9 * honest, "only {proved} of {honest} honest borrowers can prove");
}
