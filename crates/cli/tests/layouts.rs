//! Drafts templates for generated banks, and compares each verdict with the truth. `tools/layouts` runs more of them.

use std::{path::Path, thread};

use layouts::Outcome;

const BANKS: u64 = 96;
const THREADS: usize = 6;

fn run(seed: u64) -> Outcome {
    let folder = tempfile::tempdir().unwrap();
    let outcome = layouts::run(Path::new(env!("CARGO_BIN_EXE_blindnotary")), seed, folder.path(), true);
    outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
}

#[track_caller]
fn assert_true_verdicts(seed: u64) {
    let Outcome { false_verdicts, layout, .. } = run(seed);
    assert!(false_verdicts.is_empty(), "seed {seed}: {false_verdicts:?} at {layout}");
}

#[test]
fn no_verdict_is_false_and_most_honest_borrowers_can_prove() {
    let share = |first: u64| Vec::from_iter((first..BANKS).step_by(THREADS).map(|seed| (seed, run(seed))));
    let outcomes = thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS as u64).map(|first| scope.spawn(move || share(first))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    for (seed, outcome) in &outcomes {
        assert!(outcome.false_verdicts.is_empty(), "seed {seed}: {outcome:#?}");
        assert!(
            outcome.refusals.iter().all(|it| !it.contains("compiled readers")),
            "seed {seed}: {outcome:#?}"
        );
    }
    let honest: usize = outcomes.iter().map(|it| it.1.honest).sum();
    let proved: usize = outcomes.iter().map(|it| it.1.proved).sum();
    assert!(5 * proved > 4 * honest, "only {proved} of {honest} honest borrowers can prove");
}

#[test]
fn a_csv_file_that_lacks_its_first_section_proves_nothing_from_the_next() {
    [219, 966].into_iter().for_each(assert_true_verdicts);
}

/// A `div` titles the section of closed accounts.
#[test]
fn a_section_of_html_that_no_sample_has_does_not_count() {
    assert_true_verdicts(16);
}

/// An element beside the list titles it.
#[test]
fn a_section_of_xml_that_no_sample_has_does_not_count() {
    assert_true_verdicts(110);
}

#[test]
fn an_attribute_of_xml_that_no_sample_has_keeps_its_row_out() {
    assert_true_verdicts(216);
}

#[test]
fn an_attribute_of_html_that_no_sample_has_keeps_its_row_out() {
    assert_true_verdicts(456);
}

#[test]
fn a_badge_that_no_sample_has_keeps_its_row_out() {
    assert_true_verdicts(1052);
}

/// In the samples only their sign keeps debts out.
#[test]
fn a_card_in_credit_is_no_funds_though_no_sample_has_one() {
    assert_true_verdicts(1494);
}

/// The bank's JSON leaves out the empty group of loans, so every outer row is skipped.
#[test]
fn a_borrower_without_debts_meets_a_cap_in_an_outer_list() {
    assert_eq!(run(15).refusals, [""; 0]);
}
