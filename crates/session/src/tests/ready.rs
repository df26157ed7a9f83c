//! Sessions that check the notary first, and pause for their request.

use blindnotary_engine::Role::{Borrower, Notary};
use blindnotary_engine::testing::cheat::{Kind, SCRIPT};
use blindnotary_tls::Mode;

use super::cheaters::{borrower_is_caught_in, deviations, failed_check, scheme};
use super::harness::{Case, run};
use super::honest::assert_correct;
use crate::{Error, MAX_REQUEST};

fn pausing() -> Case<'static> {
    Case { pauses: true, ..Case::default() }
}

/// The borrower's frames are counted from the end: its proof, its commitment, and then its request.
fn request_frame() -> usize {
    run(&pausing()).ends[0].sent.len() - 3
}

#[test]
fn a_request_of_any_length_within_the_capacity_follows_the_pause() {
    let sizes = [(16, 1), (48, 32), (48, 33), (48, 48), (2048, 600), (4096, 17), (MAX_REQUEST, MAX_REQUEST)];
    for (seed, (capacity, request_len)) in (0..).zip(sizes) {
        for mode in Mode::ALL.into_iter().skip(seed as usize % 2).step_by(2) {
            let complete_first = seed != 2;
            assert_correct(&run(&Case { seed, mode, capacity, request_len, complete_first, ..pausing() }));
        }
    }
}

#[test]
fn nothing_before_the_pause_depends_on_the_request() {
    let [short, long] = [1, 48].map(|request_len| {
        let outcome = run(&Case { request_len, ..pausing() });
        outcome.ends.each_ref().map(|end| end.sent.iter().map(Vec::len).collect::<Vec<_>>())
    });
    let frame = request_frame();
    assert_eq!((&short[0][..frame], &short[1]), (&long[0][..frame], &long[1]));
    assert_eq!([short[0][frame], long[0][frame]], [2 + 2 + 1, 2 + 2 + 48]);
}

#[test]
fn a_cheating_notary_never_gets_a_session_ready() {
    for kind in [Kind::Commitment, Kind::Announcement] {
        for deviation in deviations(Notary, kind) {
            let outcome = scheme(&pausing(), &[deviation], None);
            assert!(failed_check(&outcome.borrower).is_some() && !outcome.seen.was_ready, "{deviation:?}");
        }
    }
}

#[test]
fn a_pause_gets_a_cheating_borrower_no_attestation() {
    for kind in [Kind::Commitment, Kind::Announcement] {
        borrower_is_caught_in(&pausing(), deviations(Borrower, kind));
    }
}

#[test]
fn the_notary_tags_nothing_longer_than_the_capacity() {
    let at = request_frame();
    for length in [49, u16::MAX] {
        let tamper = |role, number, frame: &mut Vec<u8>| {
            if (role, number) == (Borrower, at) {
                frame[2..4].copy_from_slice(&length.to_be_bytes());
            }
        };
        let outcome = run(&Case { tamper: &tamper, ..pausing() });
        assert!(matches!(outcome.notary, Some(Err(Error::RequestTooLong { .. } | Error::Malformed(_)))));
        assert!(outcome.seen.request_record.is_none());
    }
    let outcome = run(&Case { request_len: 49, ..pausing() });
    assert!(matches!(outcome.borrower, Some(Err(Error::RequestTooLong { length: 49, limit: 48 }))));
}

/// Two tags under one nonce would give the borrower the hash key. What follows the ciphertext is its commitment.
#[test]
fn a_second_request_after_the_pause_gets_no_second_tag() {
    SCRIPT.take();
    let honest = run(&pausing());
    let at = request_frame();
    let twice = |role, number, frame: &mut Vec<u8>| {
        if (role, number) == (Borrower, at) {
            frame.extend(frame[2..].to_vec());
        }
    };
    let outcome = run(&Case { tamper: &twice, ..pausing() });
    let sent = |outcome: &super::harness::Outcome| outcome.ends[1].sent.iter().map(Vec::len).sum::<usize>();
    assert_eq!(sent(&outcome), sent(&honest));
    assert!(failed_check(&outcome.notary).is_some());
}

#[test]
fn a_false_share_of_the_tag_keeps_the_request_from_the_server() {
    let at = run(&pausing()).ends[1].sent.len() - 2;
    let tamper = |role, number, frame: &mut Vec<u8>| frame[2] ^= u8::from((role, number) == (Notary, at));
    let outcome = run(&Case { tamper: &tamper, ..pausing() });
    assert_eq!(failed_check(&outcome.borrower), Some("share of a tag"));
    assert!(outcome.seen.was_ready && outcome.seen.request_record.is_none() && outcome.guess_possible);
}
