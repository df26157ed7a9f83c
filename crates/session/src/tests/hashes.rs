//! Cheating in the key schedule's local hashes, most of which go unproved.

use super::cheat::{Change, Deviation, Kind, SCRIPT};
use super::cheaters::{HIDDEN_TURN, cheat, deviations, failed_check, turns};
use crate::role::Role::{self, Borrower, Notary};

/// How many hashes a party announced in the last session.
fn told(role: Role) -> usize {
    SCRIPT.with_borrow(|script| script.values(role, Kind::Told).len())
}

/// The notary would finish it, and the result is the master secret's first block or the write keys.
#[test]
fn a_borrower_that_announces_a_hidden_hash_is_stopped_before_the_notary_answers() {
    // The key block's is the input of the last circuit that takes a digest and nothing else.
    let key_block = turns(Borrower, Kind::Message).iter().rposition(|&len| len == 32).unwrap();
    let [master, keys] = [(Kind::Commitment, HIDDEN_TURN), (Kind::Message, key_block)];
    for (turn, (kind, earlier), answered) in [(1, master, 1), (2, master, 2), (5, keys, 5), (6, keys, 7)] {
        let change = Change::Repeat(kind, earlier);
        let outcome = cheat(Deviation { role: Borrower, kind: Kind::Told, turn, change }, None);
        assert_eq!((failed_check(&outcome.notary), told(Notary)), (Some("inner hashes"), answered));
    }
}

/// It has the notary's answer to that hash already, so it would know the circuit's secret.
#[test]
fn a_borrower_that_hides_an_announced_hash_is_stopped() {
    let change = Change::Repeat(Kind::Told, 0);
    let outcome =
        cheat(Deviation { role: Borrower, kind: Kind::Commitment, turn: HIDDEN_TURN, change }, None);
    assert_eq!((failed_check(&outcome.notary), told(Notary)), (Some("inner hashes"), 1));
}

/// With A(2) = A(1), the second block's inner hash is the first block's, which the notary can finish.
#[test]
fn a_notary_that_repeats_a_hash_does_not_get_the_hidden_one() {
    for (a1, a2, announced) in [(0, 1, 2), (3, 6, 6)] {
        let change = Change::Repeat(Kind::Told, a1);
        let outcome = cheat(Deviation { role: Notary, kind: Kind::Told, turn: a2, change }, None);
        assert_eq!((failed_check(&outcome.borrower), told(Borrower)), (Some("outer hashes"), announced));
    }
}

/// This covers the key block for other randoms, and Finished for another handshake.
#[test]
fn a_borrower_that_computes_on_other_inputs_than_it_proves_is_stopped() {
    for turn in 0..turns(Borrower, Kind::Message).len() {
        let deviation =
            Deviation { role: Borrower, kind: Kind::Message, turn, change: Change::Flip(29 * turn) };
        let outcome = cheat(deviation, None);
        assert_eq!(failed_check(&outcome.notary), Some("own hashing"), "{deviation:?}");
        assert!(outcome.seen.finished_record.is_none(), "{deviation:?}");
    }
}

#[test]
fn a_borrower_that_gives_a_false_hash_has_no_server_to_talk_to() {
    let hidden =
        Deviation { role: Borrower, kind: Kind::Commitment, turn: HIDDEN_TURN, change: Change::Flip(7) };
    for deviation in deviations(Borrower, Kind::Told).into_iter().chain([hidden]) {
        let outcome = cheat(deviation, None);
        assert!(outcome.seen.finished_record.is_some() && !outcome.seen.server_accepts(), "{deviation:?}");
    }
}

/// The session uses only the start of some hashes, so a change to the rest does nothing.
#[test]
fn a_notary_that_gives_a_false_hash_fails_the_handshake_or_the_release_or_changes_nothing() {
    let server_iv = Deviation { role: Notary, kind: Kind::Told, turn: 7, change: Change::Flip(40) };
    let outcome = cheat(server_iv, None);
    assert!(outcome.seen.server_accepts() && outcome.seen.released.is_none());
    assert_eq!(failed_check(&outcome.borrower), Some("outer hashes"));
    for deviation in deviations(Notary, Kind::Told) {
        let outcome = cheat(deviation, None);
        if outcome.seen.server_accepts() && failed_check(&outcome.borrower).is_none() {
            super::honest::assert_correct(&outcome);
        }
    }
}
