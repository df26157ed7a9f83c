//! The methods that an offer can name, and what the table of flights says of them.

use std::time::Duration;

use blindnotary_tls::Mode;

use super::harness::{Case, run};
use super::honest::assert_correct;
use super::modes::{AES256, TLS13};
use crate::borrower::Proposal;
use crate::message::Offer;
use crate::{Error, MAX_REQUEST, Path, Plan};

fn methods(plan: Plan) -> (u8, bool) {
    (plan.tower_rounds(), plan.is_chained())
}

#[test]
fn an_offer_names_only_methods_that_its_mode_has() {
    for (mode, most, can_chain) in [(Mode::default(), 8, false), (AES256, 12, false), (TLS13, 8, true)] {
        let mut offer = Proposal::new(Plan::new(mode, MAX_REQUEST).unwrap()).offer().to_vec();
        for (towers, chained) in (0..=u8::MAX).flat_map(|towers| [0, 1, 2].map(|chained| (towers, chained))) {
            offer[5..7].copy_from_slice(&[towers, chained]);
            let parsed = Offer::parse(&offer).ok();
            assert_eq!(parsed.is_some(), towers <= most && chained <= u8::from(can_chain));
            assert!(
                parsed.is_none_or(|it| methods(it.plan) == (towers, chained == 1) && it.to_bytes() == offer)
            );
        }
        offer[4..7].copy_from_slice(&[1, 0, 0]);
        assert!(matches!(Offer::parse(&offer), Err(Error::RequestTooLong { .. })));
    }
}

#[test]
fn a_far_fast_path_gets_the_fewest_trips_and_a_narrow_one_the_fewest_bytes() {
    let path = |mbit: u64, ms| Path { round_trip: Duration::from_millis(ms), download: mbit * 125_000 };
    let long = Plan::new(TLS13, 6144).unwrap();
    assert_eq!((methods(long.on(path(100, 240))), long.on(path(100, 240)).round_trips()), ((0, true), 18));
    assert_eq!(methods(long.on(path(10, 150))), (8, false));
    assert!(matches!(methods(long.on(path(130, 40))), (1..8, false)));
    assert_eq!(methods(Plan::new(AES256, 6144).unwrap().on(path(1000, 240))), (0, false));
    assert_eq!(methods(long.on(path(0, 0))), (8, false));
    let towers = |mode| [3072, 3073, 5120, 5121].map(|len| Plan::cold(mode, len).unwrap().tower_rounds());
    assert_eq!([TLS13, Mode::default(), AES256].map(towers), [[0, 4, 4, 8], [0, 0, 0, 8], [0, 0, 0, 12]]);
}

#[test]
fn a_borrower_can_have_the_bulk_sent_ahead_whatever_it_does_next() {
    for (mode, complete_first, is_chained) in
        [(Mode::default(), false, false), (TLS13, true, false), (TLS13, false, true)]
    {
        let case =
            Case { mode, capacity: 4096, tower_rounds: 4, is_chained, complete_first, ..Case::default() };
        let outcome = run(&Case { hastens: true, ..case });
        assert_correct(&outcome);
        let [ahead, paced] =
            [outcome, run(&case)].map(|it| it.ends[1].sent.iter().map(Vec::len).sum::<usize>());
        assert!(ahead.abs_diff(paced) < 1000, "{ahead} against {paced}");
    }
}

/// The link counts one-way trips from the admission to the borrower's last proof. The table also has the three round
/// trips up to the admission, the page's, and the attestation's way back.
#[test]
fn a_plan_tells_its_round_trips_and_its_traffic() {
    let methods = [(Mode::default(), 3, false), (AES256, 9, false), (TLS13, 0, true), (TLS13, 5, true)];
    let all = Mode::ALL.map(|mode| (mode, 0, false)).into_iter().chain(methods);
    for ((mode, tower_rounds, is_chained), capacity) in all.zip([2048, 8192].repeat(9)) {
        let case =
            Case { mode, tower_rounds, is_chained, capacity, request_len: capacity, ..Case::default() };
        let outcome = run(&case);
        assert_correct(&outcome);
        let plan = case.plan();
        assert_eq!(plan.round_trips() as usize, 3 + outcome.ends[1].trips / 2 + 1, "{plan:?}");
        let down: usize = outcome.ends[1].sent.iter().map(Vec::len).sum();
        let told = plan.cost().traffic;
        assert!(down.abs_diff(told) < told / 50, "{plan:?}: {down} against {told}");
    }
}
