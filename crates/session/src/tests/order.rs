//! Challenges that travel beside other work, against a party that keeps back what they test.

use blindnotary_engine::Role::{self, Borrower, Notary};
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT};
use blindnotary_tls::{Mode, Version};

use super::cheaters::{failed_check, scheme};
use super::harness::{Case, run};
use super::honest::assert_correct;
use super::modes::{TLS13, chained};
use super::rules::UNUSED_LANE;

/// How many values of these kinds a party handled in the last session.
fn counts<const N: usize>(role: Role, kinds: [Kind; N]) -> [usize; N] {
    SCRIPT.with_borrow(|script| kinds.map(|kind| script.values(role, kind).len()))
}

fn is_bulk(frame: &[u8]) -> bool {
    frame[..2] != [0, 0]
}

/// Each party's frames, in a session where one frame may never arrive.
fn frames(mode: Mode, kept_back: Option<(Role, usize)>) -> [Vec<Vec<u8>>; 2] {
    let tamper = |role, number, frame: &mut Vec<u8>| {
        if kept_back == Some((role, number)) {
            frame[..2].copy_from_slice(&UNUSED_LANE.to_be_bytes());
        }
    };
    SCRIPT.take();
    let outcome = run(&Case { mode, tamper: &tamper, ..Case::default() });
    if kept_back.is_none() {
        assert_correct(&outcome);
    }
    outcome.ends.map(|end| end.sent)
}

/// With the challenge, it could choose its last trees so that their errors cancel.
#[test]
fn a_borrower_that_keeps_back_its_last_trees_gets_a_response_but_no_challenge() {
    // The response and the challenge are the only parcels of 32 bytes.
    let short =
        |sent: &[Vec<u8>]| sent.iter().filter(|frame| is_bulk(frame) && frame.len() == 2 + 32).count();
    for mode in [Mode::default(), TLS13] {
        let [up, down] = frames(mode, None);
        assert_eq!(short(&down), 2);
        let last = up.iter().rposition(|frame| frame[..2] == [0, 1]).unwrap();
        let [_, down] = frames(mode, Some((Borrower, last)));
        assert_eq!(short(&down), 1);
        assert_eq!(counts(Notary, [Kind::Commitment, Kind::Opening]), [0; 2]);
    }
}

/// The check ends after the key exchange has begun.
#[test]
fn a_borrowers_false_trees_are_caught_before_the_notary_uses_a_mac() {
    for mode in [Mode::default(), TLS13] {
        frames(mode, None);
        let bits = SCRIPT.with_borrow(|script| 8 * script.values(Borrower, Kind::Trees)[0].len());
        for (bit, complete_first) in [(128, false), (bits / 2, true), (bits - 1, false)] {
            let lie = Deviation { role: Borrower, kind: Kind::Trees, turn: 0, change: Change::Flip(bit) };
            let outcome = scheme(&Case { mode, complete_first, ..Case::default() }, &[lie], None);
            assert_eq!(failed_check(&outcome.notary), Some("silent OT"));
            assert_eq!(counts(Notary, [Kind::Commitment, Kind::Opening, Kind::Told]), [0; 3]);
        }
    }
}

/// The question uses no MAC, so it may precede the check of the notary's trees. Nothing else does, and from the question
/// on a failure counts against the login.
#[test]
fn a_notarys_false_trees_get_the_question_and_nothing_more() {
    for mode in Mode::ALL {
        let case = Case { mode, capacity: 2048, ..Case::default() };
        let lie = Deviation { role: Notary, kind: Kind::Trees, turn: 0, change: Change::Flip(128) };
        let [hastened, settled, asked] =
            [Case { hastens: true, ..case }, Case { complete_first: true, ..case }, case].map(|case| {
                let outcome = scheme(&case, &[lie], None);
                assert_eq!(failed_check(&outcome.borrower), Some("silent OT"), "{mode}");
                assert_eq!(outcome.guess_possible, !case.hastens && !case.complete_first);
                let [up, _] = outcome.ends;
                // Its trees are its first parcel. The tables' differences would be another.
                assert!(up.sent.iter().all(|frame| frame[..2] <= [0, 1][..]));
                up.messages().len()
            });
        // A salt and the server's point, then the handshake's values, and two field elements.
        let hello = if mode.suite.version() == Version::Tls13 { 0 } else { 35 } + mode.suite.hash_len();
        let question = 1 + 32 + mode.group.point_len() + hello + 2 * mode.group.secret_len();
        assert_eq!([settled, asked], [hastened, hastened - 1 + question], "{mode}");
    }
}

/// Two answers under the notary's factors would give the borrower the server's key. It takes a second question for
/// whatever is due next.
#[test]
fn a_borrower_that_asks_twice_gets_one_answer() {
    for mode in [Mode::default(), TLS13] {
        let [up, down] = frames(mode, None);
        // Its trees are its first parcel, and its challenge follows them.
        let asks = up.iter().rposition(|frame| frame[..2] == [0, 1]).unwrap() + 2;
        assert_eq!(up[asks][..3], [0, 0, 1], "this frame starts the handshake");
        let tamper = |role, number, frame: &mut Vec<u8>| {
            if (role, number) == (Borrower, asks) {
                frame.extend(frame[2..].to_vec());
            }
        };
        let outcome = run(&Case { mode, tamper: &tamper, ..Case::default() });
        assert!(!matches!(outcome.notary, Some(Ok(_))) && outcome.seen.request_record.is_none());
        let lengths =
            |sent: &[Vec<u8>]| sent.iter().filter(|it| !is_bulk(it)).map(Vec::len).collect::<Vec<_>>();
        assert!(lengths(&down).starts_with(&lengths(&outcome.ends[1].sent)));
    }
}

#[test]
fn a_borrower_may_ask_for_the_bulk_only_once_and_not_after_it_has_settled() {
    const HASTEN: u8 = 2;
    let [up, _] = frames(Mode::default(), None);
    let start_len = up[up.iter().rposition(|frame| frame[..2] == [0, 1]).unwrap() + 2].len();
    let tamper = |role, _, frame: &mut Vec<u8>| {
        if role == Borrower && frame.len() == start_len && frame[..3] == [0, 0, 1] {
            frame.insert(2, HASTEN);
        }
    };
    for (hastens, complete_first) in [(true, false), (false, true), (true, true)] {
        let outcome = run(&Case { hastens, complete_first, tamper: &tamper, ..Case::default() });
        assert!(matches!(outcome.notary, Some(Err(crate::Error::Malformed("start of the handshake")))));
    }
}

/// The first seed tests the powers too.
#[test]
fn a_notary_that_keeps_back_its_commitment_to_the_powers_gets_no_seed() {
    for mode in [Mode::default(), TLS13] {
        let [_, down] = frames(mode, None);
        assert_ne!(counts(Borrower, [Kind::Seed]), [0]);
        let len = SCRIPT.with_borrow(|script| script.values(Notary, Kind::Commitment)[..2].concat().len());
        let parcel = down.iter().position(|frame| is_bulk(frame) && frame.len() == 2 + len).unwrap();
        frames(mode, Some((Notary, parcel)));
        assert_eq!(counts(Borrower, [Kind::Seed, Kind::Opening]), [0; 2]);
    }
}

/// Messages may overtake parcels, so the borrower must wait for each where it matters. The notary's parcels are its
/// tables, its response and its challenge, each round's strings, its commitment to the powers, and the tests.
#[test]
fn a_notary_that_keeps_back_any_parcel_gets_nothing_that_rests_on_it() {
    for (case, circuits) in
        [(Case::default(), 3), (Case { mode: TLS13, ..Case::default() }, 5), (chained(), 3)]
    {
        SCRIPT.take();
        let lane = |frame: &[u8]| u16::from_be_bytes([frame[0], frame[1]]);
        let last = run(&case).ends[1].sent.iter().map(|frame| lane(frame)).max().unwrap();
        let first_round = circuits + 3;
        let powers = first_round + 10;
        assert_eq!(last, powers + 1 + circuits + 10);
        for kept_back in 1..=last {
            let tamper = |role, _, frame: &mut Vec<u8>| {
                if (role, lane(frame)) == (Notary, kept_back) {
                    frame[..2].copy_from_slice(&UNUSED_LANE.to_be_bytes());
                }
            };
            SCRIPT.take();
            let outcome = run(&Case { tamper: &tamper, ..case });
            let [seeds, rounds, comparisons] =
                counts(Borrower, [Kind::Seed, Kind::Announcement, Kind::Delivered]);
            assert!(outcome.borrower.is_none() && comparisons == 0, "parcel {kept_back}");
            assert!(kept_back != powers || seeds == 0);
            assert!(
                !(first_round..powers).contains(&kept_back) || rounds == usize::from(kept_back - first_round)
            );
        }
    }
}

/// By then the key exchange has begun, so the caller counts the session against the login.
#[test]
fn a_notary_that_keeps_back_its_challenge_gets_no_commitment() {
    let [_, down] = frames(Mode::default(), None);
    let challenge = down.iter().rposition(|frame| is_bulk(frame) && frame.len() == 2 + 32).unwrap();
    frames(Mode::default(), Some((Notary, challenge)));
    assert_eq!(counts(Borrower, [Kind::Commitment]), [0]);
    let tamper = |role, number, frame: &mut Vec<u8>| {
        if (role, number) == (Notary, challenge) {
            frame.push(0);
        }
    };
    assert!(run(&Case { tamper: &tamper, ..Case::default() }).guess_possible);
}

#[test]
#[should_panic(expected = "it counts against the login")]
fn known_issue_from_cold_a_notary_that_fails_at_its_challenge_costs_the_login_a_session() {
    let [_, down] = frames(Mode::default(), None);
    let challenge = down.iter().rposition(|frame| is_bulk(frame) && frame.len() == 2 + 32).unwrap();
    let is_counted = |lost: usize| {
        let tamper = |role, number, frame: &mut Vec<u8>| {
            if role == Notary && number >= lost {
                frame.truncate(2);
            }
        };
        run(&Case { tamper: &tamper, ..Case::default() }).guess_possible
    };
    assert!(!is_counted(0));
    assert!(!is_counted(challenge), "it counts against the login");
}
