//! Requests in two records.

use blindnotary_engine::Role::{Borrower, Notary};
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT};
use blindnotary_tls::Mode;
use blindnotary_tls::record::MAX_PLAINTEXT;

use super::cheaters::{failed_check, scheme};
use super::harness::{Case, run};
use super::honest::assert_correct;
use super::modes::{SHA384, TLS13, borrower_is_caught, case, notary_is_caught};
use crate::{Error, MAX_REQUEST};

fn holding_back(mode: Mode) -> Case<'static> {
    Case { holds_back: [true; 2], ..case(mode) }
}

fn cut(case: &Case) -> Option<usize> {
    let outcome = run(case);
    assert_correct(&outcome);
    outcome.seen.released.unwrap().statement.request_cut()
}

#[test]
fn a_request_has_a_second_record_only_if_it_needs_one() {
    for (mode, pauses) in [(Mode::default(), false), (TLS13, true)] {
        for (request_len, first) in [(MAX_PLAINTEXT, None), (MAX_PLAINTEXT + 1, Some(MAX_PLAINTEXT))] {
            let case = Case {
                capacity: MAX_PLAINTEXT + 32,
                request_len,
                pauses,
                complete_first: pauses,
                ..case(mode)
            };
            assert_eq!(cut(&case), first);
        }
    }
}

#[test]
fn a_borrower_can_cut_early_within_both_capacities() {
    for pauses in [false, true] {
        let case =
            Case { capacity: MAX_PLAINTEXT + 32, request_len: 53, cut: Some(21), pauses, ..case(TLS13) };
        assert_eq!(cut(&case), Some(21));
        let outcome = run(&Case { cut: Some(20), ..case });
        assert!(matches!(outcome.borrower, Some(Err(Error::RequestTooLong { length: 33, limit: 32 }))));
    }
}

#[test]
fn the_longest_request_fits_the_dearest_mode() {
    for tower_rounds in [0, 12] {
        let case = Case { capacity: MAX_REQUEST, request_len: MAX_REQUEST, tower_rounds, ..case(SHA384) };
        assert!(case.plan().cost().memory < 512 << 20, "docs/spec/notary.md says so");
        assert_eq!(cut(&Case { complete_first: tower_rounds == 0, ..case }), Some(MAX_PLAINTEXT));
    }
}

#[test]
fn a_plan_that_can_hold_back_leaves_the_choice_until_the_request() {
    for (mode, pauses) in [Mode::default(), TLS13].into_iter().flat_map(|mode| [(mode, false), (mode, true)])
    {
        let case = Case { pauses, ..holding_back(mode) };
        assert_eq!(cut(&case), Some(case.request_len - 2));
        assert_eq!(cut(&Case { holds_back: [true, false], ..case }), None);
        assert!(matches!(
            run(&Case { holds_back: [false, true], ..case }).borrower,
            Some(Err(Error::Malformed(_)))
        ));
    }
}

#[test]
fn a_borrower_that_cheats_in_any_step_of_two_records_gets_no_attestation() {
    borrower_is_caught(&holding_back(TLS13));
}

#[test]
fn a_notary_that_cheats_in_any_step_of_two_records_gets_no_request() {
    notary_is_caught(&holding_back(TLS13));
}

/// Were the second nonce told apart, a notary could repeat the first, and read the sum of two plaintexts.
#[test]
fn the_notary_tells_one_iv_for_both_records() {
    let lie = Deviation { role: Notary, kind: Kind::Told, turn: 0, change: Change::Flip(88) };
    let outcome = scheme(&holding_back(TLS13), &[lie], None);
    assert_eq!(failed_check(&outcome.borrower), Some("part of the key schedule"));
    assert_eq!(SCRIPT.take().values(Notary, Kind::Told).concat().len(), 12);
    // The records are those of the false IV, whose first two nonces are the true ones' the other way round.
    let (seen, header) = (outcome.seen, 5);
    let cipher = seen.server_keys.unwrap().client_cipher();
    let swapped = cipher.seal_request(&[0; 38], Some(0));
    let keystream = &swapped[swapped.len() - 16 - 39..][..38];
    let read =
        seen.request_record.unwrap()[header..].iter().zip(keystream).map(|(a, b)| a ^ b).collect::<Vec<_>>();
    assert_eq!(read, seen.request[..38]);
}

/// A longer record would be tagged with keystream, a mask or powers that were made for something else.
#[test]
fn a_notary_tags_no_record_beyond_its_capacity() {
    let case = Case { pauses: true, ..holding_back(TLS13) };
    SCRIPT.take();
    let [up, _] = run(&case).ends;
    let lengths = up.sent.iter().position(|frame| frame[2..].starts_with(&[0, 38, 0, 2])).unwrap();
    for (byte, length, limit) in [(3, 49, 48), (5, 3, 2)] {
        let tamper = |role, number, frame: &mut Vec<u8>| {
            if (role, number) == (Borrower, lengths) {
                frame[byte] = length;
            }
        };
        let outcome = run(&Case { tamper: &tamper, ..case });
        assert!(outcome.seen.request_record.is_none());
        assert!(
            matches!(outcome.notary, Some(Err(Error::RequestTooLong { limit: told, .. })) if told == limit)
        );
    }
}
