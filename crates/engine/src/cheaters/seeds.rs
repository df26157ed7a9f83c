//! When the linear test's seeds come to exist, what they cover, and how groups share one.

use std::cell::Cell;

use super::{Case, FOLDED, LINEAR_TEST, MIXED, PLAIN, TOWER};
use crate::Role::{self, Borrower, Notary};
use crate::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use crate::testing::{Tamper, both, ends};
use crate::{Cipher, Demand};

/// How a frame of messages starts.
const MESSAGES: [u8; 2] = [0, 0];
/// How a frame starts whose parcel nobody collects.
const UNREAD: [u8; 2] = [3, 0];

/// Only encrypts. Returns how many bytes of messages each party sent, and what happened.
fn encrypt(case: Case, tamper: Tamper) -> ([usize; 2], Script) {
    let streams = Case::streams(case.blocks);
    let demand = Cipher::demand(case.towers, case.size, &streams) + Demand::each(8 * 64);
    let mut ends = ends(tamper);
    SCRIPT.take();
    both(&mut ends, demand, async |mut engine, link| {
        let mut cipher = Cipher::start(&mut engine, link, case.towers, case.size, &streams).await?;
        if case.fold {
            cipher.fold(&mut engine, link).await?;
        }
        let keys = engine.input(link, Borrower, &case.share(Borrower)).await?;
        let mut streams = case.streams_of(engine.party.role);
        cipher.encrypt(&mut engine, link, keys.wires(), &mut streams, 1).await
    });
    (ends.map(|end| end.messages().len()), SCRIPT.take())
}

/// How many seeds the borrower has if the notary's messages stop after `limit` bytes.
fn seeds_until(case: Case, limit: usize) -> usize {
    let left = Cell::new(limit);
    let tamper = |role, _, frame: &mut Vec<u8>| {
        if role == Notary && frame[..2] == MESSAGES {
            match left.replace(left.get().saturating_sub(frame.len() - 2)) {
                0 => frame[..2].copy_from_slice(&UNREAD),
                len => frame.truncate(len.saturating_add(2)),
            }
        }
    };
    encrypt(case, &tamper).1.values(Borrower, if case.fold { Kind::Seed } else { Kind::HashedSeed }).len()
}

/// A party's messages in AES: each one's kind, where it ends, its length, and how many seeds precede it.
fn messages(case: Case, role: Role) -> Vec<(Kind, usize, usize, usize)> {
    let (totals, honest) = encrypt(case, &|_, _, _| ());
    let mut end = totals[role as usize];
    let mut seeds = case.size.rounds();
    let mut messages = Vec::new();
    for (_, kind, value) in honest.seen.iter().rev().filter(|seen| seen.0 == role) {
        match kind {
            Kind::HashedSeed => seeds -= 1,
            Kind::Commitment | Kind::Announcement | Kind::Nibbles | Kind::Offsets | Kind::Told => {
                messages.push((*kind, end, value.len(), seeds));
                end -= value.len();
            }
            Kind::Offer | Kind::NibbleMasks | Kind::Products => break,
            _ => {}
        }
    }
    messages.reverse();
    messages
}

/// A stage needs the next round's inputs and key. The last seed, which is a fold's only one, needs every byte. A
/// notary that knew the coefficients sooner could make its errors cancel.
#[test]
fn no_seed_exists_until_the_notary_is_bound_to_all_that_it_tests() {
    for case in Case::all() {
        let messages = messages(case, Notary);
        let rounds = messages.windows(2).filter(|pair| pair[0].0 == Kind::Announcement && !case.fold);
        let due: Vec<usize> =
            rounds.skip(1).map(|pair| pair[1].1).chain(messages.last().map(|it| it.1)).collect();
        assert_eq!(due.len(), if case.fold { 1 } else { case.size.rounds() });
        for (earlier, due) in due.into_iter().enumerate() {
            assert_eq!(
                [due - 1, due].map(|limit| seeds_until(case, limit)),
                [earlier, earlier + 1],
                "{case:?}"
            );
        }
    }
}

/// A party could choose a byte that the hash left out after it had seen the seed. Each flip here is on the link, so
/// the parties' seeds differ exactly if they cover it.
#[test]
fn each_commitment_announcement_and_told_byte_changes_every_later_seed() {
    for (case, role) in [(PLAIN, Notary), (MIXED, Notary), (PLAIN, Borrower)] {
        let messages = messages(case, role);
        assert_eq!(messages.iter().any(|message| message.0 == Kind::Told), role == Notary);
        for (kind, end, len, earlier) in messages.into_iter().filter(|it| it.0 != Kind::Nibbles && it.2 > 0) {
            for position in [end - len, end - 1] {
                let passed = Cell::new(0);
                let tamper = |sender, _, frame: &mut Vec<u8>| {
                    if sender == role && frame[..2] == MESSAGES {
                        let start = passed.replace(passed.get() + frame.len() - 2);
                        if (start..passed.get()).contains(&position) {
                            frame[2 + position - start] ^= 1;
                        }
                    }
                };
                let (_, script) = encrypt(case, &tamper);
                let [own, theirs] = [role, role.other()].map(|role| script.values(role, Kind::HashedSeed));
                let same = own.iter().zip(theirs).map(|(own, theirs)| *own == theirs);
                assert!(same.eq((0..10).map(|stage| stage < earlier)), "{role:?} {kind:?} at {position}");
            }
        }
    }
}

/// A notary that knew a stage's weights without its seed could choose errors that cancel.
#[test]
fn a_notary_that_weighs_by_another_seed_than_the_borrowers_fails_the_test() {
    for case in [PLAIN, TOWER, MIXED] {
        for deviation in case.deviations(Notary, Kind::HashedSeed, 1) {
            assert!(case.run(Some(deviation)).stopped_the_notary(), "{case:?} {deviation:?}");
        }
    }
    let tamper = |_, _, frame: &mut Vec<u8>| {
        SCRIPT.with_borrow(|script| {
            let seed = script.values(Borrower, Kind::Seed).pop();
            if let Some(at) = frame.windows(16).position(|bytes| Some(bytes) == seed) {
                frame[at] ^= 1;
            }
        });
    };
    let script = Script { overlooked: vec![(Notary, None)], ..Script::default() };
    assert!(FOLDED.run_over(script, ends(&tamper)).stopped_the_notary());
}

/// A notary could search a smaller set of seeds for one whose coefficients cancel its errors.
#[test]
fn a_hashed_seed_has_128_bits() {
    let scripts = [(); 8].map(|()| encrypt(PLAIN, &|_, _, _| ()).1);
    let seeds = scripts.iter().flat_map(|script| script.values(Borrower, Kind::HashedSeed));
    let seeds = seeds.map(|seed| u128::from_le_bytes(seed.try_into().unwrap()));
    assert_eq!(seeds.fold([0, 0], |[ones, zeros], seed| [ones | seed, zeros | !seed]), [u128::MAX; 2]);
}

/// A fold takes only 64 bits from its seed, so a notary could grind a hashed one.
#[test]
fn a_fold_has_a_fresh_seed_and_no_hashed_one() {
    let [first, second] = [(); 2].map(|()| FOLDED.run(None).script);
    assert_ne!(first.values(Borrower, Kind::Seed), second.values(Borrower, Kind::Seed));
    assert!([Borrower, Notary].iter().all(|&role| first.values(role, Kind::HashedSeed).is_empty()));
}

/// A notary that computes with the true prefix and tells another would have the borrower check other blocks.
#[test]
fn the_borrower_checks_the_blocks_of_the_prefix_that_it_was_told() {
    let tamper = |role, _, frame: &mut Vec<u8>| {
        if let Some(at) = frame.windows(12).position(|bytes| role == Notary && bytes == b"twelve bytes") {
            frame[at + 11] ^= 1;
        }
    };
    for case in [PLAIN, TOWER, FOLDED] {
        let script = Script { overlooked: vec![(Notary, None)], ..Script::default() };
        assert!(case.run_over(script, ends(&tamper)).stopped_the_notary(), "{case:?}");
    }
}

/// Two equal errors would cancel if each group started its coefficients anew.
#[test]
fn groups_that_share_a_seed_have_coefficients_of_their_own() {
    for (liar, check) in [(Notary, "part of the computation"), (Borrower, "final proof")] {
        let deviations =
            [0, 1].map(|turn| Deviation { role: liar, kind: Kind::Factor, turn, change: Change::Zero });
        let overlooked = vec![(liar, None), (Notary, Some(LINEAR_TEST))];
        let script = Script { deviations: deviations.into(), overlooked, ..Script::default() };
        assert_eq!(super::powers::run(2, script).0[liar.other() as usize], Some(check));
    }
}
