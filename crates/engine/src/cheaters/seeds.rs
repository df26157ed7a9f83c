//! When the borrower's seeds are drawn, and how groups share one.

use std::cell::Cell;

use super::{LINEAR_TEST, PLAIN};
use crate::Role::{Borrower, Notary};
use crate::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use crate::testing::{both, ends};
use crate::{Cipher, Demand, Error, Powers, Wires};

/// Encrypts with a notary whose messages stop after `limit` bytes. Returns how many it sent, and what happened.
fn encrypt_until(limit: usize) -> (usize, Script) {
    let left = Cell::new(limit);
    let tamper = |role, _, frame: &mut Vec<u8>| {
        if role == Notary && frame[..2] == [0, 0] {
            match left.replace(left.get().saturating_sub(frame.len() - 2)) {
                // A parcel that nobody collects.
                0 => frame[0] = 3,
                len => frame.truncate(len.saturating_add(2)),
            }
        }
    };
    let streams = super::Case::streams(PLAIN.blocks);
    let demand = Cipher::demand(PLAIN.kind, PLAIN.size, &streams) + Demand::each(256);
    let mut ends = ends(&tamper);
    SCRIPT.take();
    both(&mut ends, demand, async |mut engine, link| {
        let cipher = Cipher::start(&mut engine, link, PLAIN.kind, PLAIN.size, &streams).await?;
        let keys = engine.input(link, Borrower, &[7; 32]).await?;
        cipher.encrypt(&mut engine, link, keys.wires(), &streams).await.map(drop)
    });
    (ends[1].messages().len(), SCRIPT.take())
}

#[test]
fn a_notary_that_keeps_back_the_end_of_a_round_gets_no_seed_for_the_round_before() {
    let (mut end, honest) = encrypt_until(usize::MAX);
    let rounds = honest.values(Notary, Kind::Announcement).len();
    assert_eq!(honest.values(Borrower, Kind::Seed).len(), rounds - 1);
    let [announced, committed] =
        [Kind::Announcement, Kind::Commitment].map(|kind| honest.values(Notary, kind));
    end -= committed[rounds..].concat().len();
    for round in (0..rounds).rev() {
        let seeds = |limit| encrypt_until(limit).1.values(Borrower, Kind::Seed).len();
        assert_eq!([seeds(end - 1), seeds(end)], [round.saturating_sub(1), round]);
        end -= announced[round].len() + committed[round].len();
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
