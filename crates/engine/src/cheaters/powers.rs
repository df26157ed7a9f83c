//! The powers of g, whose chain is one constraint in the linear test.

use super::LINEAR_TEST;
use crate::Role::{Borrower, Notary};
use crate::testing::cheat::{Change, Deviation, Kind, SCRIPT, Script};
use crate::testing::{both, ends};
use crate::{Error, Powers, Wires};

const HIGHEST: usize = 11;
/// Those that each party commits its shares of: g², and the odd ones.
const COMMITTED: usize = 7;

/// The check that each party failed, and what happened.
pub(super) fn run(groups: usize, script: Script) -> ([Option<&'static str>; 2], Script) {
    SCRIPT.set(script);
    let demand = (0..groups).map(|_| Powers::demand(HIGHEST)).sum();
    let results = both(&mut ends(&|_, _, _| ()), demand, async |mut engine, link| {
        for _ in 0..groups {
            engine.powers(link, HIGHEST).await?.finish(&mut engine, link).await?;
        }
        engine.challenge(link).await?;
        let (_, frozen) = engine.check_notary(link, [(); 2].map(|()| Wires::default()), &mut []).await?;
        match frozen.party.role() {
            Notary => frozen.seal(0).open(link).await?.check_borrower(link).await.map(drop),
            Borrower => frozen.receive(link).await?.1.prove(link).await,
        }
    });
    let failed = results.map(|result| match result {
        Some(Ok(())) => None,
        Some(Err(Error::CheckFailed(what))) => Some(what),
        _ => Some("link"),
    });
    (failed, SCRIPT.take())
}

#[test]
fn a_false_share_of_any_power_is_caught() {
    assert_eq!(run(1, Script::default()).0, [None; 2]);
    for (liar, check) in [(Notary, "part of the computation"), (Borrower, "final proof")] {
        for bit in (0..COMMITTED).map(|power| 128 * power + 17 * power) {
            let deviations =
                vec![Deviation { role: liar, kind: Kind::Commitment, turn: 1, change: Change::Flip(bit) }];
            let overlooked = vec![(liar, None), (Notary, Some(LINEAR_TEST))];
            let (failed, _) = run(1, Script { deviations, overlooked, ..Script::default() });
            assert_eq!(failed[liar.other() as usize], Some(check), "{liar:?} {bit}");
        }
    }
}

/// Under equal coefficients, equal errors would cancel.
#[test]
fn a_notary_that_falsifies_several_powers_alike_is_caught() {
    for powers in [2..4, 3..5, 2..COMMITTED] {
        let forger = move |role, kind, turn, shares: &mut [u8]| {
            if (role, kind, turn) == (Notary, Kind::Commitment, 1) {
                powers.clone().for_each(|power| shares[16 * power] ^= 1);
            }
        };
        let script =
            Script { forger: Some(Box::new(forger)), overlooked: vec![(Notary, None)], ..Script::default() };
        assert_eq!(run(1, script).0[0], Some("part of the computation"));
    }
}

#[test]
fn a_borrower_that_falsifies_its_sum_fails_the_comparison() {
    for bit in [0, 77, 127] {
        let deviations =
            vec![Deviation { role: Borrower, kind: Kind::Summed, turn: 0, change: Change::Flip(bit) }];
        assert_eq!(run(1, Script { deviations, ..Script::default() }).0, [Some("link"), Some(LINEAR_TEST)]);
    }
}

/// The bare sum would give the notary an equation in the borrower's shares, and so g.
#[test]
fn the_borrowers_sum_is_masked() {
    let zero = Deviation { role: Borrower, kind: Kind::Commitment, turn: 1, change: Change::Zero };
    let (_, script) = run(1, Script { deviations: vec![zero], ..Script::default() });
    assert_ne!(script.values(Borrower, Kind::Summed)[0], [0; 16]);
}
