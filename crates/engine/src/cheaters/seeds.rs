//! When the borrower's seeds are drawn, and how groups share one.

use std::cell::{Cell, RefCell};

use super::{Case, LINEAR_TEST, Outcome, PLAIN};
use crate::Role::{self, Borrower, Notary};
use crate::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use crate::testing::{both, ends};
use crate::{Cipher, Demand, Error, KeySize, Powers, Wires};

/// How a frame of messages starts.
const MESSAGES: [u8; 2] = [0, 0];
/// How a frame starts whose parcel nobody collects.
const UNREAD: [u8; 2] = [3, 0];

/// Encrypts with a notary whose messages stop after `limit` bytes. Returns how many it sent, and what happened.
fn encrypt_until(case: Case, limit: usize) -> (usize, Script) {
    let left = Cell::new(limit);
    let tamper = |role, _, frame: &mut Vec<u8>| {
        if role == Notary && frame[..2] == MESSAGES {
            match left.replace(left.get().saturating_sub(frame.len() - 2)) {
                0 => frame[..2].copy_from_slice(&UNREAD),
                len => frame.truncate(len.saturating_add(2)),
            }
        }
    };
    let streams = Case::streams(case.blocks);
    let demand = Cipher::demand(case.kind, case.size, &streams) + Demand::each(8 * 64);
    let mut ends = ends(&tamper);
    SCRIPT.take();
    both(&mut ends, demand, async |mut engine, link| {
        let mut cipher = Cipher::start(&mut engine, link, case.kind, case.size, &streams).await?;
        if case.fold {
            cipher.fold(&mut engine, link).await?;
        }
        let keys = engine.input(link, Borrower, &case.share(Borrower)).await?;
        cipher.encrypt(&mut engine, link, keys.wires(), &streams).await?;
        engine.challenge(link).await
    });
    (ends[1].messages().len(), SCRIPT.take())
}

/// For each seed, how many bytes of the notary's messages bind it to all that the seed tests. A stage needs the next
/// round's inputs and key. The last seed, which is a fold's only one, needs every byte.
fn bytes_due(case: Case) -> Vec<usize> {
    let (total, honest) = encrypt_until(case, usize::MAX);
    let mut due = vec![total];
    let mut end = total;
    let mut end_of_key = total;
    for (_, kind, value) in honest.seen.iter().rev().filter(|seen| seen.0 == Notary) {
        match kind {
            Kind::Commitment => end_of_key = end,
            Kind::Announcement => due.push(end_of_key),
            Kind::Nibbles | Kind::Offsets => {}
            _ => continue,
        }
        end -= value.len();
    }
    due.truncate(if case.fold { 1 } else { case.size.rounds() });
    due.reverse();
    assert_eq!(honest.values(Borrower, Kind::Seed).len(), due.len(), "{case:?}");
    due
}

#[test]
fn a_notary_that_keeps_back_the_end_of_a_round_gets_no_seed_for_the_round_before() {
    for case in Case::all() {
        let seeds = |limit| encrypt_until(case, limit).1.values(Borrower, Kind::Seed).len();
        for (earlier, due) in bytes_due(case).into_iter().enumerate() {
            assert_eq!([seeds(due - 1), seeds(due)], [earlier, earlier + 1], "{case:?}");
        }
    }
}

/// Runs with the seed of this turn `altered` on its way. The `late` party's first round arrives with its second,
/// after which the parties take turns to put off a stage.
fn run_with_seed(case: Case, late: Option<Role>, altered: Option<usize>) -> Outcome {
    let held = RefCell::new(Vec::new());
    let tamper = |role, _, frame: &mut Vec<u8>| {
        SCRIPT.with_borrow(|script| {
            if Some(role) == late && frame[..2] == MESSAGES {
                if script.values(role, Kind::Announcement).len() == 1 {
                    held.borrow_mut().extend_from_slice(&frame[2..]);
                    frame[..2].copy_from_slice(&UNREAD);
                } else {
                    frame.splice(2..2, held.take());
                }
            }
            let seed = altered.and_then(|turn| script.values(Borrower, Kind::Seed).get(turn).copied());
            if let Some(at) = seed.and_then(|seed| position(frame, seed)) {
                frame[at] ^= 1;
            }
        });
    };
    case.run_over(Script { overlooked: vec![(Notary, None)], ..Script::default() }, ends(&tamper))
}

fn position(frame: &[u8], seed: &[u8]) -> Option<usize> {
    frame.windows(seed.len()).position(|bytes| bytes == seed)
}

/// The session must pass with the true seeds, and fail with any one altered. Returns the one that passed.
fn assert_each_seed_is_used(case: Case, late: Option<Role>) -> Outcome {
    let honest = run_with_seed(case, late, None);
    assert!(honest.is_right(case), "{case:?} {late:?}");
    let seeds = honest.script.values(Borrower, Kind::Seed).len();
    assert!(seeds > 0);
    for turn in 0..seeds {
        assert!(run_with_seed(case, late, Some(turn)).stopped_the_notary(), "{case:?} {late:?}, seed {turn}");
    }
    honest
}

/// A notary that knew a stage's weights without its seed could choose errors that cancel.
#[test]
fn a_notary_that_weighs_by_another_seed_than_the_borrowers_fails_the_test() {
    for case in Case::all() {
        assert_each_seed_is_used(case, None);
    }
}

#[test]
fn a_stage_that_is_put_off_is_weighed_by_its_own_seed() {
    for size in [KeySize::Aes128, KeySize::Aes256] {
        for late in [Borrower, Notary] {
            let honest = assert_each_seed_is_used(Case { size, ..PLAIN }, Some(late));
            let seeds = honest.script.values(Borrower, Kind::Seed);
            let seeds_in = |frame: &[u8]| seeds.iter().filter_map(|seed| position(frame, seed)).count();
            let put_off = honest.sent[0].iter().filter(|frame| seeds_in(frame) == 2).count();
            assert_eq!(put_off, size.rounds() / 2 - 1, "two seeds share a frame when a stage is put off");
        }
    }
}

/// Two equal errors would cancel if each group started its coefficients anew.
#[test]
fn groups_that_share_a_seed_have_coefficients_of_their_own() {
    for (liar, check) in [(Notary, "part of the computation"), (Borrower, "final proof")] {
        let deviations =
            [0, 1].map(|turn| Deviation { role: liar, kind: Kind::Factor, turn, change: Change::Zero });
        let overlooked = vec![(liar, None), (Notary, Some(LINEAR_TEST))];
        SCRIPT.set(Script { deviations: deviations.into(), overlooked, ..Script::default() });
        let demand = Powers::demand(4) + Powers::demand(4);
        let [borrower, notary] = both(&mut ends(&|_, _, _| ()), demand, async |mut engine, link| {
            for _ in 0..2 {
                engine.powers(link, 4).await?.finish(&mut engine, link).await?;
            }
            engine.challenge(link).await?;
            let frozen = engine.check_notary(link, Wires::default(), &mut []).await?;
            match frozen.party.role() {
                Notary => frozen.seal(0).open(link).await?.check_borrower(link).await.map(drop),
                Borrower => frozen.receive(link).await?.1.prove(link).await,
            }
        });
        let verdict = if liar == Notary { borrower } else { notary };
        assert!(matches!(verdict, Some(Err(Error::CheckFailed(what))) if what == check), "{verdict:?}");
    }
}
