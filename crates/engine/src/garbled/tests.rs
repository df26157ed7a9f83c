//! What both parties could get wrong together, so that no session would fail.

use std::collections::HashSet;

use super::*;
use crate::circuit::Hash;
use crate::packing::unpack;

fn keyed(keys: [u128; 2]) -> Keyed {
    Keyed { circuit: Hash::Sha256.digest_addends(), keys: keys.map(Gf128) }
}

fn seed(number: u128) -> Seed {
    Seed::new([Gf128(number), Gf128::ZERO])
}

/// A borrower that finds the offset can commit any output.
#[test]
fn every_bit_of_an_offset_but_its_colour_is_random() {
    let offsets = (0..64).map(|number| keyed([1, 2]).labels(&seed(number)).1.0);
    let seen = offsets.fold([0, 0], |[ones, zeros], offset| [ones | offset, zeros | !offset]);
    assert_eq!(seen, [u128::MAX, !1]);
}

/// From bare weights the borrower could solve for the notary's shares, and so have the keys before it commits.
#[test]
fn each_gates_weight_has_a_pad_of_its_own_under_another_key_than_the_tables() {
    let [(tables, first), (same_tables, second)] = [2, 3].map(|key| keyed([1, key]).garble(&seed(0)));
    assert!(tables == same_tables);
    let inputs = keyed([1, 2]).circuit.input_bits() / 8;
    let packed = [first, second].map(|run| run.colours.pads[inputs..].to_vec()).concat();
    let pads: HashSet<u64> = packed.iter().flat_map(unpack).collect();
    assert_eq!(pads.len(), 2 * keyed([1, 2]).circuit.results());
}
