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

/// Flaws that no sample has are left to the known issues below.
#[test]
fn no_flaw_that_a_sample_has_gives_a_false_verdict_and_most_honest_borrowers_can_prove() {
    let share = |first: u64| Vec::from_iter((first..BANKS).step_by(THREADS).map(|seed| (seed, run(seed))));
    let outcomes = thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS as u64).map(|first| scope.spawn(move || share(first))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    for (seed, outcome) in &outcomes {
        assert!(outcome.false_verdicts.iter().all(|it| !it.was_sampled), "seed {seed}: {outcome:#?}");
        assert!(
            outcome.refusals.iter().all(|it| !it.contains("compiled readers")),
            "seed {seed}: {outcome:#?}"
        );
    }
    let honest: usize = outcomes.iter().map(|it| it.1.honest).sum();
    let proved: usize = outcomes.iter().map(|it| it.1.proved).sum();
    assert!(3 * proved > 2 * honest, "only {proved} of {honest} honest borrowers can prove");
}

#[test]
fn a_csv_file_that_lacks_its_first_section_proves_nothing_from_the_next() {
    [219, 966].into_iter().for_each(assert_true_verdicts);
}

/// A `div` titles the section of closed accounts.
#[test]
#[should_panic(expected = r#"{\"void\"}", was_sampled: false"#)]
fn known_issue_a_section_of_html_that_no_sample_has_counts() {
    assert_true_verdicts(16);
}

/// An element beside the list titles it.
#[test]
#[should_panic(expected = r#"{\"void\"}", was_sampled: false"#)]
fn known_issue_a_section_of_xml_that_no_sample_has_counts() {
    assert_true_verdicts(110);
}

#[test]
#[should_panic(expected = r#"{\"void\"}", was_sampled: false"#)]
fn known_issue_an_attribute_of_xml_that_no_sample_has_cannot_void_a_row() {
    assert_true_verdicts(216);
}

#[test]
#[should_panic(expected = r#"{\"void\"}", was_sampled: false"#)]
fn known_issue_an_attribute_of_html_that_no_sample_has_cannot_void_a_row() {
    assert_true_verdicts(456);
}

#[test]
#[should_panic(expected = r#"{\"void\"}", was_sampled: false"#)]
fn known_issue_a_badge_that_no_sample_has_cannot_void_a_row() {
    assert_true_verdicts(1052);
}

/// In the samples only their sign kept debts out, so the draft didn't ask about their section.
#[test]
#[should_panic(expected = r#"{\"of another kind\", \"reversed\"}", was_sampled: false"#)]
fn known_issue_a_card_in_credit_counts_as_funds_if_no_sample_has_one() {
    assert_true_verdicts(1494);
}

/// The bank's JSON leaves out the empty group of loans, and the drafted outer list needs a row that isn't skipped.
#[test]
#[should_panic(expected = "in all rows, which are 1 to 2")]
fn known_issue_a_borrower_without_debts_fails_a_cap_in_an_outer_list() {
    assert_eq!(run(15).refusals, [""; 0]);
}
