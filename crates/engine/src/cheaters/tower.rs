//! Cheaters in AES whose S-boxes are towers.

use super::*;

const BOTH: [Case; 2] = [TOWER, Case { fold: true, ..TOWER }];

/// Rounds have odd and even numbers of S-boxes, and masks may be left over.
#[test]
fn honest_parties_agree_with_the_standard_library() {
    for size in [KeySize::Aes128, KeySize::Aes256] {
        for (fold, capacity, blocks) in
            [(false, 1, 1), (false, 2, 2), (false, 40, 3), (true, 40, 9), (true, 40, 2), (false, 260, 260)]
        {
            let case = Case { size, fold, capacity, blocks, ..TOWER };
            assert!(case.run(None).is_right(case), "{case:?}");
        }
    }
}

/// A false nibble changes no output for some values of x and of the masks, and a false string none unless it is chosen.
#[test]
fn a_false_string_choice_or_nibble_is_caught_or_changes_nothing() {
    let lies = [
        (Notary, Kind::Offer, 3),
        (Borrower, Kind::NibbleMasks, 3),
        (Notary, Kind::Nibbles, 1),
        (Borrower, Kind::Nibbles, 1),
    ];
    for (liar, kind, each) in lies {
        for (i, deviation) in TOWER.deviations(liar, kind, each).into_iter().enumerate() {
            // The borrower's norms and inverses alternate, and each meets both tests.
            let case = BOTH[i / 2 % 2];
            let outcome = case.run(Some(deviation));
            assert!(outcome.caught(liar) || outcome.is_right(case), "{deviation:?}");
            if matches!(deviation.change, Change::Flip(0)) {
                let all = Deviation { change: Change::Zero, ..deviation };
                assert!(TOWER.run(Some(all)).caught(liar), "{all:?}");
            }
        }
    }
}

#[test]
fn a_false_announcement_or_commitment_in_any_round_is_caught() {
    for liar in [Borrower, Notary] {
        let mut deviations = TOWER.deviations(liar, Kind::Announcement, 1);
        // The first commitment is to its share of the keys, which it may choose.
        deviations.extend(TOWER.deviations(liar, Kind::Commitment, 1).split_off(1));
        for deviation in deviations {
            assert!(TOWER.run(Some(deviation)).caught(liar), "{deviation:?}");
        }
    }
}

/// A party that stopped or spoke at some nibble would answer a question about x, with no session at stake.
#[test]
fn nobody_reacts_to_false_strings_or_nibbles_before_the_checks() {
    let lengths = |outcome: &Outcome, role: Role| -> Vec<usize> {
        outcome.sent[usize::from(role == Notary)].iter().map(Vec::len).collect()
    };
    let honest = TOWER.run(None);
    for (liar, byte) in [(Borrower, 0), (Borrower, 0xff), (Notary, 0), (Notary, 0xff)] {
        let forger = move |role, kind, _, bytes: &mut [u8]| {
            if role == liar && matches!(kind, Kind::Offer | Kind::Nibbles) {
                bytes.fill(byte);
            }
        };
        let overlooked = vec![(liar, None), (Notary, Some(LINEAR_TEST))];
        let outcome =
            TOWER.run_with(Script { forger: Some(Box::new(forger)), overlooked, ..Script::default() });
        assert!(outcome.caught(liar));
        let mut expected = lengths(&honest, liar.other());
        if liar == Notary {
            expected.pop().expect("the final proof follows the check");
        }
        assert_eq!(lengths(&outcome, liar.other()), expected);
    }
}

/// A cheater may take zeros for its own shares of s and t, so the honest party's must hide each nibble alone.
#[test]
fn each_partys_nibble_masks_are_fresh_and_mask_nothing_else() {
    for role in [Borrower, Notary] {
        let mut seen = std::collections::HashSet::new();
        for outcome in [(); 2].map(|()| TOWER.run(None)) {
            let masks = &outcome.script.values(role, Kind::NibbleMasks).concat();
            for half in [0, 4] {
                let nibbles: Vec<u8> = masks.iter().map(|byte| byte >> half & 15).collect();
                assert!(nibbles.windows(24).all(|window| seen.insert(window.to_vec())));
            }
            // If they were the party's shares of r too, its first announcement would be this.
            let mut announced = outcome.script.values(role, Kind::Announcement)[0][..16].to_vec();
            crate::xor_bytes(&mut announced, masks);
            let sent = outcome.sent[usize::from(role == Notary)].concat();
            assert!(sent.windows(16).all(|window| window != announced && window != &masks[..16]));
        }
    }
}

#[test]
fn no_share_of_an_input_or_an_output_crosses_the_link_bare() {
    let Outcome { script, mut sent, .. } = TOWER.run(None);
    sent[1].pop().expect("the release has the notary's shares");
    for (role, sent) in [Borrower, Notary].into_iter().zip(sent.map(|frames| frames.concat())) {
        let windows: std::collections::HashSet<&[u8]> = sent.windows(8).collect();
        let shares = [Kind::Announcement, Kind::Commitment].map(|kind| script.values(role, kind)).concat();
        assert!(shares.len() > 20);
        assert!(shares.iter().flat_map(|shares| shares.windows(8)).all(|share| !windows.contains(share)));
    }
}
