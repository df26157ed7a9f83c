//! The sumcheck that carries a claim about the blocks' outputs back through the AES rounds to their inputs.
//!
//! No state between input and output is committed. Only the sumcheck's messages are, and there are
//! logarithmically many. [`constraints`] is the sumcheck's verifier, run on those commitments.

mod claim;
mod grid;
mod layer;
mod products;
mod table;

use blindnotary_crypto::Gf128;

pub use self::claim::{Claim, PLACE_VARIABLES, equality_table, extension, scaled_equality_table};
use self::claim::{blend, on_conjugates};
pub use self::layer::prove;
use super::algebra::{Algebra, Octet, powers, sum, weigh};
use super::cipher::SBOX_CONSTANT;
use super::commitments::Commitments;
use super::layout::Layout;
use super::transcript::Challenge;
use super::{Block, Relation};

/// How many variables index `blocks` blocks.
pub fn block_variables(blocks: usize) -> usize {
    blocks.max(grid::GROUP).next_power_of_two().ilog2() as usize
}

/// The number of field elements in each message for one AES round. A challenge follows each.
pub fn message_lens(blocks: usize) -> impl Iterator<Item = usize> {
    std::iter::repeat_n(7, block_variables(blocks)).chain([8; PLACE_VARIABLES + 1])
}

/// The claim about the outputs that version 1 starts from, in place of a scan.
pub fn output_claim(blocks: usize, mut challenge: Challenge) -> Claim {
    let point = challenge.elements(block_variables(blocks));
    Claim::about_output(point, challenge.element())
}

/// Values that are all zero if the committed messages are an accepting sumcheck of the claim that the
/// outputs give `value`.
///
/// `round_keys` are each key's expanded bytes. `challenges` has one for each message.
#[inline(never)]
pub fn constraints<V: Algebra>(
    relation: &Relation,
    layout: &Layout,
    commitments: &Commitments<V>,
    round_keys: &[Vec<Octet<V>>],
    (mut claim, mut value): (Claim, V),
    challenges: &[Gf128],
) -> Vec<V> {
    let mut elements = commitments.elements(layout.round_messages);
    let mut message = |len: usize| -> Vec<V> { elements.by_ref().take(len).collect() };
    let mut constraints = Vec::new();

    for (later_rounds, challenges) in challenges.chunks(challenges.len() / relation.rounds()).enumerate() {
        value = value ^ added(relation, &claim, round_keys, later_rounds);
        let (for_blocks, rest) = challenges.split_at(claim.point.len());
        let for_places = &rest[..PLACE_VARIABLES];
        let mixer = rest[PLACE_VARIABLES];

        // The polynomial g has (1 + p)·g(0) + p·g(1) = value, which implies its constant term.
        for (&coordinate, &challenge) in claim.point.iter().zip(for_blocks) {
            let sent = message(7);
            let constant = value ^ (sum(sent.iter().copied()) * coordinate);
            value = constant ^ weigh(&sent, &powers::<8>(challenge)[1..]);
        }
        // Here g(0) + g(1) = value, which implies its linear term.
        for &challenge in for_places {
            let mut sent = message(8);
            sent.insert(1, value ^ sum(sent[1..].iter().copied()));
            value = weigh(&sent, &powers::<9>(challenge));
        }

        let conjugates = message(8);
        let places = equality_table(for_places, 16);
        let weights = on_conjugates(&claim.inverse_weights(later_rounds == 0))
            .map(|column| V::constant(weigh(&column, &places)));
        constraints.push(value ^ blend(&weights, &conjugates));
        value = weigh(&conjugates, &powers::<8>(mixer));
        claim = Claim::about_state(for_blocks.to_vec(), for_places, mixer);
    }

    constraints.push(value ^ added(relation, &claim, round_keys, relation.rounds()));
    constraints
}

/// The value of an [`output_claim`] on the stated bytes, and on the others, which are all committed.
#[inline(never)]
pub fn outputs<V: Algebra>(
    relation: &Relation,
    layout: &Layout,
    commitments: &Commitments<V>,
    claim: &Claim,
) -> V {
    let secret = weighted_blocks(relation, claim)
        .flat_map(|(block, weight)| block.secret_places().map(move |place| weight * claim.weights[place][0]))
        .zip(layout.bytes..)
        .map(|(weight, at)| commitments.byte(at) * weight);
    sum(secret) ^ V::constant(claim.evaluate(relation.blocks.iter().map(|block| &block.stated)))
}

/// The value of `claim` on all that a round adds to the blocks' states, besides what depends on the states
/// before it: its round key, and either the S-boxes' constant or, in a cipher's round 0, the input.
fn added<V: Algebra>(relation: &Relation, claim: &Claim, keys: &[Vec<Octet<V>>], later_rounds: usize) -> V {
    let rounds: Vec<_> =
        relation.ciphers.iter().map(|cipher| cipher.rounds().checked_sub(later_rounds)).collect();
    let mut shares = vec![Gf128::ZERO; keys.len()];
    for (block, weight) in weighted_blocks(relation, claim) {
        shares[block.key.index()] ^= weight;
    }
    let constant = claim.weigh(&[SBOX_CONSTANT; 16]);
    let from_keys = sum(keys.iter().zip(shares).zip(&rounds).filter_map(|((bytes, share), &round)| {
        let key = weigh(bytes[16 * round?..][..16].as_flattened(), claim.weights.as_flattened());
        Some((key ^ V::constant(constant.mask(round != Some(0)))) * share)
    }));
    if !rounds.contains(&Some(0)) {
        return from_keys;
    }
    let starts = |block: &Block| rounds[block.key.index()] == Some(0);
    let inputs = relation.blocks.iter().map(|block| if starts(block) { &block.input } else { &[0; 16] });
    from_keys ^ V::constant(claim.evaluate(inputs))
}

fn weighted_blocks<'a>(
    relation: &'a Relation,
    claim: &Claim,
) -> impl Iterator<Item = (&'a Block, Gf128)> + use<'a> {
    relation.blocks.iter().zip(equality_table(&claim.point, relation.blocks()))
}
