//! Sessions that check the notary first, and pause for their request.

use blindnotary_engine::Role::{self, Borrower, Notary};
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT};
use blindnotary_tls::Mode;
use blindnotary_tls::record::MAX_PLAINTEXT;

use super::cheaters::{borrower_is_caught_in, deviations, failed_check, scheme};
use super::harness::{Case, Outcome, run};
use super::honest::assert_correct;
use super::modes::{AES256, P384, TLS13};
use super::rules::UNUSED_LANE;
use crate::Error;

fn pausing() -> Case<'static> {
    Case { pauses: true, ..Case::default() }
}

/// The borrower's frames are counted from the end: its proof, its commitment, and then its request.
fn request_frame() -> usize {
    run(&pausing()).ends[0].sent.len() - 3
}

#[test]
fn a_request_of_any_length_within_the_capacity_follows_the_pause() {
    let sizes =
        [(16, 1), (48, 32), (48, 33), (48, 48), (2048, 600), (4096, 17), (MAX_PLAINTEXT, MAX_PLAINTEXT)];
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
    let sent = |outcome: &Outcome| outcome.ends[1].sent.iter().map(Vec::len).sum::<usize>();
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

/// Between them, these have each suite, each group, each S-box and a fold.
fn variants() -> [Case<'static>; 3] {
    [
        Case { capacity: 3088, complete_first: true, ..pausing() },
        Case { mode: AES256, tower_rounds: 12, ..pausing() },
        Case { mode: P384[2], complete_first: true, ..pausing() },
    ]
}

/// Runs a session in which a party keeps back the last byte of this frame, and every later frame.
fn keep_back(case: &Case, party: Role, last: usize, check: impl FnOnce(&Outcome)) {
    let tamper = |role, number, frame: &mut Vec<u8>| {
        if (role, number) == (party, last) {
            frame.pop();
        } else if role == party && number > last {
            frame[..2].copy_from_slice(&UNUSED_LANE.to_be_bytes());
        }
    };
    SCRIPT.take();
    check(&run(&Case { tamper: &tamper, ..*case }));
}

/// The lengths of each party's frames in an honest session.
fn honest_frames(case: &Case) -> [Vec<usize>; 2] {
    SCRIPT.take();
    let outcome = run(case);
    assert_correct(&outcome);
    outcome.ends.map(|end| end.sent.iter().map(Vec::len).collect())
}

#[test]
fn a_lie_in_the_first_or_last_round_is_caught_in_each_kind_of_session_that_pauses() {
    for case in variants() {
        honest_frames(&case);
        let rounds = SCRIPT.take().values(Notary, Kind::Announcement).len();
        let lies = |role| {
            [0, rounds - 1].map(|turn| Deviation {
                role,
                kind: Kind::Announcement,
                turn,
                change: Change::Flip(0),
            })
        };
        for lie in lies(Notary) {
            let outcome = scheme(&case, &[lie], None);
            assert_eq!(failed_check(&outcome.borrower), Some("part of the computation"), "{lie:?}");
            assert!(!outcome.seen.was_ready);
        }
        borrower_is_caught_in(&case, lies(Borrower).to_vec());
    }
}

/// The notary's last frames are its side of the check, its share of the tag, and the release.
#[test]
fn a_notary_that_keeps_back_the_end_of_its_check_gets_no_ciphertext() {
    for case in variants() {
        let [up, down] = honest_frames(&case);
        keep_back(&case, Notary, down.len() - 3, |outcome| {
            assert!(!outcome.seen.was_ready, "{}", case.mode);
            assert_eq!(outcome.ends[0].sent.len(), commitment_frame(&up) - 1);
        });
    }
}

/// The borrower's commitment is two hashes, and follows its request.
fn commitment_frame(lengths: &[usize]) -> usize {
    let mut pairs = lengths.windows(2);
    let is_request = |len: usize| (0..=1).any(|trailer| len == 2 + 2 + pausing().request_len + trailer);
    1 + pairs.rposition(|pair| is_request(pair[0]) && pair[1] == 2 + 64).unwrap()
}

#[test]
fn after_the_pause_a_tag_needs_the_whole_ciphertext_and_the_release_the_whole_commitment() {
    for mode in [Mode::default(), TLS13] {
        let case = Case { mode, ..pausing() };
        let [up, down] = honest_frames(&case);
        let commitment = commitment_frame(&up);
        for (frame, unsent) in [(commitment - 1, 2), (commitment, 1)] {
            keep_back(&case, Borrower, frame, |outcome| {
                assert_eq!(outcome.ends[1].sent.len(), down.len() - unsent, "{mode}");
                assert!(outcome.seen.was_ready && outcome.notary.is_none());
            });
        }
    }
}
