//! A cheater for each rule that docs/spec/tls13.md gives the key schedule.

use blindnotary_engine::Role::{self, Borrower, Notary};
use blindnotary_engine::circuit::Hash;
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use blindnotary_tls::v13::Info;

use super::cheaters::{LINEAR_TEST, failed_check, kept_its_request, scheme};
use super::harness::{Case, Outcome, run};
use super::modes::{AES256, TLS13, case, chained, honest};
use super::rules::overtaken;
use crate::Error;

/// The borrower's proofs, by their turns: the inner hashes of both application secrets, and the server's key.
const CLIENT_HASH: usize = 2;
const SERVER_HASH: usize = 4;
const SERVER_KEY: usize = 8;

fn lie(role: Role, kind: Kind, turn: usize, change: Change) -> Outcome<'static> {
    let overlooked = (role == Borrower).then_some((Notary, LINEAR_TEST));
    scheme(&case(TLS13), &[Deviation { role, kind, turn, change }], overlooked)
}

/// Unproved, these would let the notary choose which secret keys the handshake, and which the request.
#[test]
fn a_notary_that_hashes_another_label_or_state_is_stopped_before_the_handshakes_secrets() {
    let swaps = [(2, 0), (3, 2)].map(|(turn, other)| (turn, Change::Repeat(Kind::Message, other)));
    for (turn, change) in (0..4).map(|turn| (turn, Change::Flip(9))).chain(swaps) {
        let outcome = lie(Notary, Kind::Message, turn, change);
        assert_eq!(failed_check(&outcome.borrower), Some("own hashing"), "{turn}");
        assert!(outcome.seen.handshake_secrets.is_none() && kept_its_request(&outcome));
    }
}

/// Either way the borrower would hold keystream and a tag under the key that is attested as the server's.
#[test]
fn a_borrower_cannot_give_both_directions_one_key() {
    for (target, label) in [(CLIENT_HASH, 1), (SERVER_HASH, 0)] {
        let proved = honest(&case(TLS13))
            .values(Borrower, Kind::Message)
            .iter()
            .map(|it| it.to_vec())
            .collect::<Vec<_>>();
        let addends = proved[[CLIENT_HASH, SERVER_HASH][label]][32..].to_vec();
        let outcome = with_addends(target, addends);
        assert_eq!(failed_check(&outcome.notary), Some("own hashing"));
        assert!(outcome.seen.request_record.is_none());
    }
}

/// A server that reuses its point has the same master secret on a second connection.
#[test]
fn a_borrower_cannot_have_the_server_key_of_another_handshake_attested() {
    let [_, other] = Info(TLS13.suite).application_traffic(&[9; 32]);
    let outcome = with_addends(SERVER_HASH, Hash::Sha256.public_addends(&other).concat());
    assert_eq!(failed_check(&outcome.notary), Some("own hashing"));
    assert!(outcome.seen.request_record.is_none());
}

/// A session whose borrower computes one inner hash on another message.
fn with_addends(target: usize, addends: Vec<u8>) -> Outcome<'static> {
    let forger = move |role, kind, turn, inputs: &mut [u8]| {
        if (role, kind, turn) == (Borrower, Kind::Message, target) {
            inputs[32..].copy_from_slice(&addends);
        }
    };
    SCRIPT.set(Script {
        forger: Some(Box::new(forger)),
        overlooked: vec![(Borrower, None)],
        ..Script::default()
    });
    run(&case(TLS13))
}

/// With a state or an inner hash of its own, the borrower could commit to records under a key that it knew already.
/// With another block it could give any fingerprint.
#[test]
fn after_the_release_a_borrower_can_prove_no_other_key_than_the_committed_wires_give() {
    for byte in [0, 32, 64] {
        let outcome = lie(Borrower, Kind::Message, SERVER_KEY, Change::Flip(8 * byte));
        assert!(outcome.seen.released.is_some());
        assert_eq!(failed_check(&outcome.notary), Some("own hashing"), "byte {byte}");
    }
}

/// With the IV's last bit flipped, the server's second record would pass for its first.
#[test]
fn a_borrower_cannot_open_another_fingerprint_or_iv_than_it_proved() {
    let last = honest(&case(TLS13)).values(Borrower, Kind::Opening).len() - 1;
    for byte in [0, 16 + 11] {
        let outcome = lie(Borrower, Kind::Opening, last, Change::Flip(8 * byte));
        assert!(outcome.seen.released.is_some());
        assert_eq!(failed_check(&outcome.notary), Some("opened shares"), "byte {byte}");
    }
}

#[test]
fn a_borrower_that_stops_anywhere_in_its_proof_of_the_servers_key_gets_no_attestation() {
    SCRIPT.take();
    let [sent, _] = run(&case(TLS13)).ends.map(|end| end.sent);
    let last = sent.len() - 1;
    assert_eq!([sent[last - 1].len(), sent[last].len()], [2 + 92, 2 + 32]);
    // Inside the commitment to the results, after it, and a byte short. Then without the final proof, or its last byte.
    let results = sent[last - 2].len();
    for (cut, len) in [(last - 2, 3), (last - 2, results), (last - 1, 93), (last - 1, 94), (last, 33)] {
        let tamper = |role, number, frame: &mut Vec<u8>| {
            if role == Borrower && number >= cut {
                frame.truncate(if number == cut { len } else { 0 });
            }
        };
        let outcome = run(&Case { tamper: &tamper, ..case(TLS13) });
        assert!(outcome.seen.released.is_some());
        // The notary waits for more, and so meets an emptied frame or the link's end.
        match outcome.notary {
            Some(Err(Error::Malformed("frame"))) => assert!(cut < last),
            Some(Err(Error::Link(_))) => assert_eq!(cut, last),
            _ => panic!("it took {len} bytes of frame {cut}"),
        }
    }
}

/// The proof of the server's key comes first, and says nothing of the wires that it starts from.
#[test]
fn a_borrower_that_proves_the_servers_key_still_needs_its_final_proof() {
    SCRIPT.take();
    let last = run(&case(TLS13)).ends[0].sent.len() - 1;
    let tamper = |role, number, frame: &mut Vec<u8>| frame[2] ^= u8::from((role, number) == (Borrower, last));
    let outcome = run(&Case { tamper: &tamper, ..case(TLS13) });
    assert!(outcome.seen.released.is_some());
    assert_eq!(failed_check(&outcome.notary), Some("final proof"));
}

/// Otherwise a borrower could choose its colours after seeing the notary's inner hashes, and a notary its own
/// shares after seeing the inner state.
#[test]
fn only_a_garbled_output_is_opened_before_the_other_party_is_bound() {
    let seen = honest(&case(TLS13)).seen;
    assert!(overtaken(&seen, Borrower).iter().all(|&late| late == 0));
    assert_eq!(overtaken(&seen, Notary), [1, 0, 0, 1, 1, 1, 1, 0, 0, 0]);
    let seen = honest(&chained()).seen;
    assert!(overtaken(&seen, Borrower).iter().all(|&late| late == 0));
    assert_eq!(overtaken(&seen, Notary), [1, 0, 0, 1, 1, 0, 0, 0]);
}

/// In a chained schedule the notary proves only the two inner hashes of the handshake's secrets.
#[test]
fn a_chained_notary_that_hashes_another_label_or_state_is_stopped_too() {
    for (turn, change) in [(0, Change::Flip(9)), (1, Change::Flip(9)), (1, Change::Repeat(Kind::Message, 0))]
    {
        let outcome =
            scheme(&chained(), &[Deviation { role: Notary, kind: Kind::Message, turn, change }], None);
        assert_eq!(failed_check(&outcome.borrower), Some("own hashing"), "{turn}");
        assert!(outcome.seen.handshake_secrets.is_none() && kept_its_request(&outcome));
    }
}

/// The server refuses such a record, and the borrower sends no proof.
#[test]
fn a_false_iv_shows_at_the_release() {
    for case in [case(TLS13), chained()] {
        let lie = Deviation { role: Notary, kind: Kind::Told, turn: 0, change: Change::Flip(95) };
        let outcome = scheme(&case, &[lie], None);
        assert_eq!(failed_check(&outcome.borrower), Some("part of the key schedule"));
    }
}

/// With a false H + g, the notary's share of the tag would be another sum of the powers, and so give away g.
#[test]
fn a_borrower_that_opens_a_false_offset_or_fingerprint_gets_no_tag() {
    let pausing = |case| Case { pauses: true, ..case };
    for case in [Case::default(), case(AES256), case(TLS13), chained(), pausing(chained())] {
        let openings = honest(&case).values(Borrower, Kind::Opening).len();
        let is_tls13 = case.mode == TLS13;
        let lie = |turn, byte: usize| {
            let lie = Deviation { role: Borrower, kind: Kind::Opening, turn, change: Change::Flip(8 * byte) };
            let outcome = scheme(&case, &[lie], None);
            assert_eq!(failed_check(&outcome.notary), Some("opened shares"));
            assert!(outcome.seen.request_record.is_none() && !outcome.seen.was_ready);
            outcome
        };
        for byte in [0, 15, 16, 31] {
            lie(openings - 1 - usize::from(is_tls13), byte);
        }
        // TLS 1.2 opens H + g earlier too, for Finished's tag.
        assert!(is_tls13 || lie(openings - 2, 0).seen.finished_record.is_none());
    }
}

#[test]
fn the_reference_request_stays_within_its_bytes_and_trips() {
    SCRIPT.take();
    let outcome = run(&Case { capacity: 2048, request_len: 2048, ..case(TLS13) });
    let [up, down] = outcome.ends.each_ref().map(|end| end.sent.iter().map(Vec::len).sum::<usize>());
    let proof: usize = outcome.ends[0].sent.iter().rev().take(3).map(Vec::len).sum();
    let release = outcome.ends[1].sent.last().unwrap().len();
    let trips = outcome.ends[1].trips;
    println!("{up} bytes up, {down} down, {trips} one-way trips, a release of {release}, a proof of {proof}");
    assert!(up + down < 11_900_000 && trips <= 32 && proof < 24_000);
}
