//! A cheating borrower never gets an attestation, and a cheating notary never gets a request byte.

use blindnotary_crypto::{Gf128, Prg};

use super::harness::{Case, Outcome, run};
use super::honest::assert_correct;
use crate::Error;
use blindnotary_engine::Role::{self, Borrower, Notary};
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};

/// The notary's comparison in the borrower's check. A borrower that knows its own error can pass it.
pub const LINEAR_TEST: &str = "side of the linear test";

/// In TLS 1.2, the opening that comes with that comparison: H + g, both fingerprints, and a hash.
pub const SHOWN: usize = 16 + 32 + 32;

/// Runs a session in which one party falsifies a value and ignores every check of its own.
pub fn cheat(deviation: Deviation, also_overlooked: Option<(Role, &'static str)>) -> Outcome<'static> {
    scheme(&Case::default(), &[deviation], also_overlooked)
}

/// The same, with several deviations of one party.
pub fn scheme<'a>(
    case: &Case<'a>,
    deviations: &[Deviation],
    also_overlooked: Option<(Role, &'static str)>,
) -> Outcome<'a> {
    let others = also_overlooked.map(|(who, what)| (who, Some(what)));
    let overlooked = [(deviations[0].role, None)].into_iter().chain(others).collect();
    SCRIPT.set(Script { deviations: deviations.to_vec(), overlooked, ..Script::default() });
    run(case)
}

/// The length of each value of this kind that a party handles in an honest session.
pub fn turns(role: Role, kind: Kind) -> Vec<usize> {
    SCRIPT.take();
    assert_correct(&run(&Case::default()));
    SCRIPT.take().values(role, kind).into_iter().map(<[u8]>::len).collect()
}

/// For every turn, flips of the first bit, the last bit and seeded ones. The commitments that are a
/// party's own to choose have tests of their own.
pub fn deviations(role: Role, kind: Kind) -> Vec<Deviation> {
    let mut prg = Prg::new(Gf128(kind as u128));
    let turns = turns(role, kind).into_iter().enumerate();
    let turns: Vec<_> = turns.filter(|&(turn, len)| len > 0 && !is_chosen(role, kind, turn)).collect();
    assert!(turns.len() >= 5, "{role:?} has only {} chances to falsify a {kind:?}", turns.len());
    let seeded = 32_usize.div_ceil(turns.len()).max(4) - 2;
    let mut deviations = Vec::new();
    for (turn, len) in turns {
        let bits = [0, 8 * len - 1].into_iter().chain((0..seeded).map(|_| prg.block().0 as usize));
        deviations.extend(bits.map(|bit| Deviation { role, kind, turn, change: Change::Flip(bit) }));
    }
    deviations
}

/// Each party commits its factor of g and its shares of the powers, then its pre-master share.
pub const SHARE_TURN: usize = 2;
/// The borrower goes on with its colours, then the hidden hash under the pre-master secret.
pub const HIDDEN_TURN: usize = 4;

/// Whether this value is a party's own to choose.
pub fn is_chosen(role: Role, kind: Kind, turn: usize) -> bool {
    kind == Kind::Commitment && (turn == SHARE_TURN || (role, turn) == (Borrower, HIDDEN_TURN))
}

pub fn failed_check<T>(result: &Option<Result<T, Error>>) -> Option<&'static str> {
    if let Some(Err(Error::CheckFailed(what))) = result { Some(what) } else { None }
}

/// Whether any of the last session's ciphertext was on the link, or in what its notary decrypted.
fn was_read(outcome: &Outcome) -> bool {
    SCRIPT.with_borrow(|script| {
        let frames = outcome.ends[0].sent.iter().map(Vec::as_slice);
        let mut readable =
            frames.chain(script.values(Notary, Kind::Delivered)).flat_map(|bytes| bytes.windows(8));
        let texts = script.values(Borrower, Kind::Delivered);
        let pieces: Vec<&[u8]> = texts.into_iter().flat_map(|text| text.chunks_exact(8).take(4)).collect();
        readable.any(|window| pieces.contains(&window))
    })
}

/// Whether the last session's borrower made no record, and its notary, which tried, read none of the ciphertext.
pub fn kept_its_request(outcome: &Outcome) -> bool {
    outcome.seen.request_record.is_none() && !was_read(outcome)
}

#[test]
fn a_notary_that_passes_reads_the_ciphertext() {
    SCRIPT.take();
    assert!(was_read(&run(&Case::default())));
}

/// Each deviation of the borrower's fails a check of the notary's, even past the linear test.
pub fn borrower_is_caught_in(case: &Case, deviations: Vec<Deviation>) {
    for deviation in deviations {
        let outcome = scheme(case, &[deviation], Some((Notary, LINEAR_TEST)));
        assert!(failed_check(&outcome.notary).is_some(), "{deviation:?}");
    }
}

fn borrower_is_caught(kind: Kind) {
    borrower_is_caught_in(&Case::default(), deviations(Borrower, kind));
}

fn notary_is_caught(kind: Kind) {
    let deviations = deviations(Notary, kind);
    // The last opening is the release, which follows the request.
    let release = deviations.last().filter(|_| kind == Kind::Opening).map(|deviation| deviation.turn);
    for deviation in deviations {
        let outcome = cheat(deviation, None);
        assert!(failed_check(&outcome.borrower).is_some(), "{deviation:?}");
        assert!(outcome.seen.released.is_none(), "{deviation:?}");
        assert_eq!(outcome.guess_possible, outcome.seen.server_keys.is_some(), "{deviation:?}");
        if Some(deviation.turn) != release {
            assert!(kept_its_request(&outcome), "{deviation:?}");
        }
    }
}

#[test]
fn a_borrower_that_commits_a_false_bit_gets_no_attestation() {
    borrower_is_caught(Kind::Commitment);
}

#[test]
fn a_borrower_that_announces_a_false_sbox_input_gets_no_attestation() {
    borrower_is_caught(Kind::Announcement);
}

#[test]
fn a_borrower_that_opens_a_false_share_gets_no_attestation() {
    borrower_is_caught(Kind::Opening);
}

#[test]
fn a_notary_that_commits_a_false_bit_gets_no_request() {
    notary_is_caught(Kind::Commitment);
}

#[test]
fn a_notary_that_announces_a_false_sbox_input_gets_no_request() {
    notary_is_caught(Kind::Announcement);
}

#[test]
fn a_notary_that_opens_a_false_share_gets_no_request() {
    notary_is_caught(Kind::Opening);
}

/// A much narrower test would still catch every cheater here. A bit stays zero with chance 2⁻⁶⁴.
#[test]
fn the_linear_test_compares_42_bits() {
    SCRIPT.take();
    let all = (1 << 42) - 1;
    let mut seen = 0;
    let covered = (0..64).any(|_| {
        let [borrower, _] = run(&Case::default()).ends;
        // The borrower's side of the test follows an opening, in the frame before its commitment and its proof.
        let frame = &borrower.sent[borrower.sent.len() - 3];
        seen |= u64::from_le_bytes(*frame[2 + SHOWN..].first_chunk().unwrap());
        seen == all
    });
    assert!(covered, "{seen:#x}");
}

#[test]
fn a_zero_factor_which_would_expose_the_hash_key_is_caught() {
    let zero = |role| Deviation { role, kind: Kind::Factor, turn: 0, change: Change::Zero };
    let outcome = cheat(zero(Borrower), Some((Notary, LINEAR_TEST)));
    assert_eq!(failed_check(&outcome.notary), Some("final proof"));
    let outcome = cheat(zero(Notary), None);
    assert_eq!(failed_check(&outcome.borrower), Some("part of the computation"));
    assert!(outcome.seen.request_record.is_none());
}

#[test]
fn another_pre_master_share_gives_keys_that_the_server_does_not_have() {
    for role in [Borrower, Notary] {
        let outcome = cheat(
            Deviation { role, kind: Kind::Commitment, turn: SHARE_TURN, change: Change::Flip(9) },
            None,
        );
        if role == Notary {
            assert_eq!(failed_check(&outcome.borrower), Some("part of the key schedule"));
            continue;
        }
        let statement = &outcome.seen.released.as_ref().unwrap().statement;
        let servers = outcome.seen.server_keys.as_ref().unwrap();
        assert_ne!(statement.client_fingerprint, statement.fingerprint(&servers.client_key));
        assert_ne!(statement.server_fingerprint, statement.fingerprint(&servers.server_key));
    }
}

/// Round 1 has 16 S-boxes for each of three single blocks, 17 for Finished, then the request's. The
/// 16th of those is the counter of the request's tag mask. A borrower that learned the mask could
/// work out H from the tag.
#[test]
fn a_borrower_that_swaps_a_counter_block_for_the_tag_mask_gets_no_attestation() {
    let counter = 3 * 16 + 17 + 15;
    // Counter 1 becomes counter 3, whose block is keystream that the borrower is given.
    let deviation = Deviation {
        role: Borrower,
        kind: Kind::Announcement,
        turn: 0,
        change: Change::Flip(8 * counter + 1),
    };
    let outcome = cheat(deviation, Some((Notary, LINEAR_TEST)));
    let keys = outcome.seen.server_keys.as_ref().unwrap();
    let honest = keys.client_cipher().seal(
        blindnotary_tls::record::ContentType::ApplicationData,
        1,
        &outcome.seen.request,
    );
    let record = outcome.seen.request_record.as_ref().unwrap();
    let split = honest.len() - 16;
    assert!(
        record[..split] == honest[..split] && record[split..] != honest[split..],
        "only the mask changed"
    );
    assert_eq!(failed_check(&outcome.notary), Some("final proof"));
}

/// Damages one frame of every kind in flight: OTs, tables, labels, one-hot strings, the linear
/// test. A party that doesn't use the damaged bits goes on, but then the result must be right.
fn damage_each_frame(cheater: Role) {
    SCRIPT.take();
    let frames = run(&Case::default()).ends[cheater as usize].sent.len();
    let mut stopped = 0;
    for target in 0..frames {
        let position = Prg::new(Gf128(target as u128)).block().0 as usize;
        let tamper = |role, number, frame: &mut Vec<u8>| {
            if (role, number) == (cheater, target) {
                let byte = position / 8 % frame.len();
                frame[byte] ^= 1 << (position % 8);
            }
        };
        let outcome = run(&Case { tamper: &tamper, ..Case::default() });
        let agreed = outcome
            .seen
            .released
            .as_ref()
            .zip(outcome.notary.as_ref().and_then(|passed| passed.as_ref().ok()));
        let agreed = agreed.filter(|(released, passed)| {
            released.statement.digest(&released.statement_salt) == passed.digest()
        });
        if agreed.is_some() && outcome.seen.server_accepts() {
            assert_correct(&outcome);
        } else {
            stopped += 1;
        }
    }
    assert!(stopped > frames / 3, "{stopped} of {frames}");
}

#[test]
fn damage_to_any_frame_from_the_borrower_stops_the_session_or_changes_nothing() {
    damage_each_frame(Borrower);
}

#[test]
fn damage_to_any_frame_from_the_notary_stops_the_session_or_changes_nothing() {
    damage_each_frame(Notary);
}
