//! A borrower that falsifies a round's parcel for the table S-boxes, which has 22 bits for each that was prepared.

use std::ops::Range;

use super::*;

const BITS: usize = 22;
/// One block is prepared and never encrypted.
const SHORT: Case = Case { capacity: 3, ..PLAIN };

/// For each round, how many of its parcel's bits are for S-boxes that the session computes, and how many it has in all.
fn used_and_sent(case: Case) -> Vec<[usize; 2]> {
    let script = case.run(None).script;
    let [sboxes, parcels] = [Kind::Announcement, Kind::Offer].map(|kind| script.values(Borrower, kind));
    sboxes.iter().zip(parcels).map(|(sboxes, parcel)| [BITS * sboxes.len(), 8 * parcel.len()]).collect()
}

fn flip(case: Case, round: usize, bits: Range<usize>) -> Outcome {
    let forger = move |role, kind, turn, parcel: &mut [u8]| {
        if (role, kind, turn) == (Borrower, Kind::Offer, round) {
            bits.clone().for_each(|bit| parcel[bit / 8] ^= 1 << (bit % 8));
        }
    };
    let overlooked = vec![(Borrower, None), (Notary, Some(LINEAR_TEST))];
    case.run_with(Script { forger: Some(Box::new(forger)), overlooked, ..Script::default() })
}

#[test]
fn the_bits_of_spare_sboxes_end_each_parcel_and_change_nothing() {
    for (round, [used, sent]) in used_and_sent(SHORT).into_iter().enumerate() {
        assert!(round < 2 || sent - used == 16 * BITS, "a block has that many S-boxes of its own");
        assert!(flip(SHORT, round, used..sent).is_right(SHORT));
    }
}

/// A flip leaves its S-box's output as it was once in 256 sessions, so eight in a row do with chance 2⁻⁶⁴.
#[test]
fn each_bit_of_an_sbox_in_use_is_caught_unless_the_outputs_are_right() {
    for case in [SHORT, FOLDED] {
        for (round, [used, _]) in used_and_sent(case).into_iter().enumerate() {
            for bit in [101 * round % used].into_iter().chain((used - BITS + round..used).step_by(10)) {
                let wrong = (0..8).map(|_| flip(case, round, bit..bit + 1)).find(|it| !it.is_right(case));
                assert!(
                    wrong.is_some_and(|outcome| outcome.caught(Borrower)),
                    "{case:?}, {round}, bit {bit}"
                );
            }
            assert!(flip(case, round, 0..used).caught(Borrower));
        }
    }
}
