//! Templates of version 2 with patterns, against other customers' pages and changed ones.
//!
//! Each line of `recorded.jsonl` has a template's request, a page, and changes to that page.

use serde::Deserialize;

use super::*;

/// The first `old` text of the page, and the `new` one that replaces it.
type Change = (String, String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Case {
    about: String,
    request: Value,
    page: String,
    /// After each of these an honest prover succeeds.
    proved: Vec<Change>,
    /// After each of these neither an honest prover succeeds, nor one that skips its own checks.
    refused: Vec<Change>,
}

/// Judges every fourth case, starting at `first`.
fn judge(first: usize) {
    for line in include_str!("recorded.jsonl").lines().skip(first).step_by(4) {
        let case: Case = serde_json::from_str(line).unwrap();
        let loan = |(old, new): &Change| {
            assert!(case.page.contains(old), "{old}");
            let mut loan = Loan::new(json!({"version": 2, "requests": [case.request]}));
            loan.fetch((get("/", "", "").0, page("text/html", &case.page.replacen(old, new, 1))));
            loan
        };
        for change in &case.proved {
            assert!(loan(change).prove().is_ok(), "{}: {change:?}", case.about);
        }
        for change in &case.refused {
            assert!(
                loan(change).prove().is_err() && loan(change).lie().is_err(),
                "{}: {change:?}",
                case.about
            );
        }
    }
}

#[test]
fn a_pattern_accepts_other_customers_and_refuses_a_page_that_means_something_else() {
    std::thread::scope(|scope| (0..4).for_each(|first| drop(scope.spawn(move || judge(first)))));
}
