//! Cheaters on P-384, whose points, shares and first garbled circuit are longer than the other groups'.

use blindnotary_engine::Role::{self, Borrower, Notary};
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT};

use super::cheaters::{SHARE_TURN, failed_check, scheme};
use super::harness::{Case, TRUTH, run};
use super::modes::{P384, borrower_is_caught, case, notary_is_caught};
use crate::Error;

#[test]
fn a_borrower_that_cheats_in_any_step_gets_no_attestation() {
    borrower_is_caught(&case(P384[0]));
}

#[test]
fn a_notary_that_cheats_in_any_step_gets_no_request() {
    notary_is_caught(&case(P384[0]));
}

/// A circuit that read only 32 bytes of a share would miss one of these.
#[test]
fn a_notarys_lie_at_either_end_of_its_share_shows_at_the_release() {
    for mode in P384 {
        for bit in [0, 383] {
            let lie = Deviation {
                role: Notary,
                kind: Kind::Commitment,
                turn: SHARE_TURN,
                change: Change::Flip(bit),
            };
            let outcome = scheme(&case(mode), &[lie], None);
            assert!(!outcome.seen.server_accepts(), "{mode}");
            assert_eq!(failed_check(&outcome.borrower), Some("part of the key schedule"), "{mode}");
        }
    }
}

/// The notary's point starts its first frame.
#[test]
fn a_notarys_point_off_the_curve_is_refused_before_the_server_is_dialled() {
    SCRIPT.take();
    let tamper = |role, number, frame: &mut Vec<u8>| {
        if (role, number) == (Notary, 0) {
            frame[2 + 96] ^= 1;
        }
    };
    let outcome = run(&Case { tamper: &tamper, ..case(P384[0]) });
    assert!(matches!(outcome.borrower, Some(Err(Error::Malformed("key share")))));
    assert!(outcome.seen.exchange.is_none() && !outcome.guess_possible);
}

/// A point of a weaker curve would give away the notary's scalar, and so the keys.
#[test]
fn a_borrower_that_names_a_servers_point_off_the_curve_is_refused() {
    let tamper = |role: Role, _, frame: &mut Vec<u8>| {
        let start =
            TRUTH.with_borrow(|truth| memchr::memmem::find(frame, &truth.as_ref()?.1.server_point().bytes));
        if let (Borrower, Some(start)) = (role, start) {
            frame[start + 96] ^= 1;
        }
    };
    for mode in P384 {
        SCRIPT.take();
        let outcome = run(&Case { tamper: &tamper, ..case(mode) });
        assert!(matches!(outcome.notary, Some(Err(Error::Malformed("server point")))), "{mode}");
    }
}
