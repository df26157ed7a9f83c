//! Sessions whose S-boxes are towers. The engine's tests have a cheater for each of the tower's own rules.

use blindnotary_engine::Role::{Borrower, Notary};
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind};
use blindnotary_tls::Mode;
use blindnotary_tls::record::MAX_PLAINTEXT;

use super::cheaters::{borrower_is_caught_in, failed_check, kept_its_request, scheme};
use super::harness::{Case, run};
use super::honest::assert_correct;
use super::modes::{AES256, TLS13};
use crate::Plan;

fn case(mode: Mode) -> Case<'static> {
    Case { mode, tower_rounds: 8, ..Case::default() }
}

/// The longest folded request has the greatest upload beside its download, and so tries the notary's allowance.
#[test]
fn towers_serve_in_each_suite_with_a_pause_and_with_a_fold() {
    for mode in [Mode::default(), AES256, TLS13] {
        assert_correct(&run(&Case { pauses: mode == TLS13, ..case(mode) }));
    }
    let longest = Case { capacity: MAX_PLAINTEXT, request_len: MAX_PLAINTEXT, ..case(Mode::default()) };
    assert_correct(&run(&Case { complete_first: true, ..longest }));
}

#[test]
fn a_plan_with_towers_tells_its_smaller_traffic() {
    let outcome = run(&Case { capacity: 8192, request_len: 8192, ..case(TLS13) });
    assert_correct(&outcome);
    let down: usize = outcome.ends[1].sent.iter().map(Vec::len).sum();
    let [table, tower] = [Plan::new, Plan::cold].map(|plan| plan(TLS13, 8192).unwrap().cost().traffic);
    assert!(down.abs_diff(tower) < tower / 50, "{down} against {tower}");
    assert!(down + 2_400_000 < table);
}

#[test]
fn false_nibbles_get_a_notary_no_request_and_a_borrower_no_attestation() {
    let case = case(Mode::default());
    let lies = |role| [0, 7].map(|turn| Deviation { role, kind: Kind::Nibbles, turn, change: Change::Zero });
    for lie in lies(Notary) {
        let outcome = scheme(&case, &[lie], None);
        assert!(failed_check(&outcome.borrower).is_some() && kept_its_request(&outcome), "{lie:?}");
    }
    borrower_is_caught_in(&case, lies(Borrower).to_vec());
}
