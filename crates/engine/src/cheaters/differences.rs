//! A borrower that falsifies its parcel for the table S-boxes, which has 22 bits for each that was prepared.

use std::ops::Range;

use super::*;

const BITS: usize = 22;
/// One block is prepared and never encrypted.
const SHORT: Case = Case { capacity: 3, ..PLAIN };

/// How many of the parcel's bits are for S-boxes that the session computes, and how many it has in all.
fn used_and_sent(case: Case) -> [usize; 2] {
    let script = case.run(None).script;
    let [sboxes, parcel] =
        [Kind::Announcement, Kind::Offer].map(|kind| script.values(Borrower, kind).concat());
    [BITS * sboxes.len(), 8 * parcel.len()]
}

fn flip(case: Case, bits: Range<usize>) -> Outcome {
    let forger = move |role, kind, _, parcel: &mut [u8]| {
        if (role, kind) == (Borrower, Kind::Offer) {
            bits.clone().for_each(|bit| parcel[bit / 8] ^= 1 << (bit % 8));
        }
    };
    let overlooked = vec![(Borrower, None), (Notary, Some(LINEAR_TEST))];
    case.run_with(Script { forger: Some(Box::new(forger)), overlooked, ..Script::default() })
}

#[test]
fn the_bits_of_spare_sboxes_end_the_parcel_and_change_nothing() {
    let [used, sent] = used_and_sent(SHORT);
    assert!(sent - used >= 128 * BITS, "a block has that many S-boxes of its own");
    assert!(flip(SHORT, used..sent).is_right(SHORT));
}

/// A flip leaves its S-box's output as it was once in 256 sessions, so eight in a row do with chance 2⁻⁶⁴.
#[test]
fn each_bit_of_an_sbox_in_use_is_caught_unless_the_outputs_are_right() {
    for case in [SHORT, FOLDED] {
        let [used, _] = used_and_sent(case);
        for bit in (0..used).step_by(1009).chain(used - BITS..used) {
            let wrong = (0..8).map(|_| flip(case, bit..bit + 1)).find(|outcome| !outcome.is_right(case));
            assert!(wrong.is_some_and(|outcome| outcome.caught(Borrower)), "{case:?}, bit {bit}");
        }
        assert!(flip(case, 0..used).caught(Borrower));
    }
}
