//! The borrower commits only a garbled circuit's outputs, and its labels vouch for those.

use blindnotary_engine::Role::{Borrower, Notary};
use blindnotary_engine::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use blindnotary_tls::Mode;

use super::cheaters::{LINEAR_TEST, SHOWN, failed_check, kept_its_request, scheme};
use super::harness::{Case, run};
use super::honest::assert_correct;
use super::modes::{case, chained, honest};

const OUTPUTS: &str = "outputs of garbled circuits";

/// Every mode and the chained schedule. Every other one settles first and pauses, and `turn` says which.
fn cases(turn: usize) -> impl Iterator<Item = Case<'static>> {
    let all = Mode::ALL.map(case).into_iter().chain([chained()]).zip(turn..);
    all.map(|(case, i)| Case { pauses: i % 2 == 1, complete_first: i % 2 == 1, ..case })
}

/// The turn of the borrower's commitment to each circuit's outputs, which is its first after the offset's transfers.
fn output_turns(case: &Case) -> Vec<usize> {
    let seen = honest(case).seen;
    let is_commitment = |it: &&(_, _, _)| (it.0, it.1) == (Borrower, Kind::Commitment);
    let transfers = (0..seen.len()).filter(|&i| seen[i].1 == Kind::OffsetTransfer);
    let turn = |i: usize| {
        let next = seen[i..].iter().find(is_commitment).unwrap();
        assert_eq!(128 * next.2.len(), seen[i].2.len(), "a block for each bit");
        seen[..i].iter().filter(is_commitment).count()
    };
    transfers.map(turn).collect()
}

/// The notary's final check no longer has the gates, so nothing else would stop a borrower that chose its own keys.
/// This one is let through the linear test, as a borrower that knew its error would be.
#[test]
fn a_borrower_that_commits_another_output_gets_no_tag_and_no_release() {
    for (i, case) in cases(0).enumerate() {
        let turns = output_turns(&case);
        assert!(turns.len() >= 3);
        for (circuit, turn) in turns.into_iter().enumerate() {
            let change = Change::Flip(if (i + circuit) % 2 == 0 { 0 } else { usize::MAX });
            let lie = Deviation { role: Borrower, kind: Kind::Commitment, turn, change };
            let outcome = scheme(&case, &[lie], Some((Notary, LINEAR_TEST)));
            assert_eq!(failed_check(&outcome.notary), Some(OUTPUTS), "{}, circuit {circuit}", case.mode);
            let seen = &outcome.seen;
            assert!(seen.request_record.is_none() && seen.released.is_none() && !seen.was_ready);
        }
    }
}

/// A false transfer makes the borrower's hash depend on its bits. The notary was bound to its own hash by then.
#[test]
fn a_notary_that_transfers_another_offset_gets_no_request() {
    for (i, case) in cases(1).enumerate() {
        let lie = Deviation { role: Notary, kind: Kind::OffsetTransfer, turn: i % 3, change: Change::Zero };
        let outcome = scheme(&case, &[lie], None);
        assert_eq!(failed_check(&outcome.borrower), Some("part of the computation"), "{}", case.mode);
        assert!(kept_its_request(&outcome) && !outcome.seen.was_ready);
    }
}

/// The borrower sends the same lengths whatever the transfers hold, so only the comparison answers a guess.
#[test]
fn one_false_transfer_is_a_guess_at_one_bit_with_the_session_at_stake() {
    let lengths = |sent: &[Vec<u8>]| sent.iter().map(Vec::len).collect::<Vec<_>>();
    SCRIPT.take();
    let all = lengths(&run(&Case::default()).ends[0].sent);
    let mut outcomes = [false; 2];
    for output in 0..64 {
        let change = Change::Flip(128 * output);
        let lie = Deviation { role: Notary, kind: Kind::OffsetTransfer, turn: 0, change };
        let outcome = scheme(&Case::default(), &[lie], None);
        let passed = outcome.seen.request_record.is_some();
        if passed {
            assert_correct(&outcome);
        } else {
            assert!(kept_its_request(&outcome) && lengths(&outcome.ends[0].sent) == all[..all.len() - 2]);
        }
        outcomes[usize::from(passed)] = true;
        if outcomes == [true; 2] {
            return;
        }
    }
    panic!("the borrower's bit is random");
}

/// A shorter hash would still catch every cheater here.
#[test]
fn the_notary_compares_all_128_bits_of_the_hash() {
    SCRIPT.take();
    let frame = run(&Case::default()).ends[0].sent.len() - 3;
    for byte in 0..16 {
        let tamper = |role, number, sent: &mut Vec<u8>| {
            if (role, number) == (Borrower, frame) {
                sent[2 + SHOWN + 8 + byte] ^= 1 << (byte % 8);
            }
        };
        SCRIPT.set(Script::default());
        let outcome = run(&Case { tamper: &tamper, ..Case::default() });
        assert_eq!(failed_check(&outcome.notary), Some(OUTPUTS));
    }
}
