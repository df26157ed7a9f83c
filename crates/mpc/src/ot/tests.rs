use std::collections::HashSet;

use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;

use super::*;

const CONTEXT: [u8; 32] = [3; 32];
const SHAPE: Shape = Direction::Forward.shape();
const TREES_LEN: usize = Direction::Forward.trees_len();

fn until_trees(holder_context: &[u8; 32]) -> (Holder, KeeperSetup, Vec<u8>) {
    let (holder, first) = HolderSetup::new();
    let (keeper, reply) = KeeperSetup::new(&CONTEXT, &first).unwrap();
    let (holder, trees) = holder.finish(holder_context, &reply).unwrap();
    assert_eq!([first.len(), reply.len(), trees.len()], [FIRST_LEN, REPLY_LEN, TREES_LEN]);
    (holder, keeper, trees)
}

fn pair() -> (Holder, Keeper) {
    let (holder, keeper, trees) = until_trees(&CONTEXT);
    (holder, keeper.finish(&trees).unwrap())
}

#[test]
fn batches_of_any_size_and_order_are_correlated_and_fresh() {
    let (holder, keeper) = pair();
    let mut seen = HashSet::new();
    for (batch, count) in [(9, 128), (0, 136), (u64::MAX, 3840), (2, 4096), (1, 200_000), (3, 0)] {
        let Batch { bits, macs, message, hash } = holder.extend(batch, count);
        let (keys, same) = keeper.extend(batch, count, &message).unwrap();
        assert!(hash == same && seen.insert(Gf128::from_bytes(hash.as_chunks().0[0])));
        assert_eq!([8 * bits.len(), macs.len(), keys.len()], [count; 3]);
        assert_eq!(message.len(), keeper.message_len(count));
        for i in 0..count {
            assert_eq!(macs[i], keys[i] ^ keeper.delta().mask((bits[i / 8] >> (i % 8)) & 1 == 1));
            assert!(seen.insert(macs[i]));
        }
    }
}

#[test]
fn a_batch_is_bound_to_its_bytes_and_its_number() {
    let (holder, keeper) = pair();
    let message = holder.extend(0, 256).message;
    for byte in (0..message.len()).step_by(13) {
        let mut altered = message.clone();
        altered[byte] ^= 1;
        assert!(matches!(keeper.extend(0, 256, &altered), Err(Error::CheckFailed(_))));
    }
    assert!(matches!(keeper.extend(1, 256, &message), Err(Error::CheckFailed(_))));
    for len in [0, 40, 64, message.len() - 1] {
        assert!(matches!(keeper.extend(0, 256, &message[..len]), Err(Error::Malformed(_))));
    }
}

/// Later challenges see nothing else of the batch, and its corrections can choose its bits.
#[test]
fn a_batchs_hash_covers_the_set_up_its_number_and_every_byte() {
    let (holder, _) = pair();
    let Batch { message, hash, .. } = holder.extend(5, 256);
    let (corrections, response) = message.split_at(message.len() - 64);
    let challenge = blake3::keyed_hash(&holder.setup_hash(), &[corrections, &5_u64.to_le_bytes()].concat());
    assert_eq!(
        hash,
        blake3::derive_key("blindnotary 1 ot batch", &[challenge.as_bytes(), response].concat())
    );
}

#[test]
fn a_holder_that_gives_trees_different_bits_is_caught() {
    let (holder, keeper) = pair();
    let mut expansion = holder.forest.expand(0, 1);
    // Flip the first bit in every tree but the first, then answer the resulting challenge properly.
    expansion
        .corrections
        .chunks_mut(SHAPE.corrections_len(1) / (SHAPE.trees() - 1))
        .for_each(|tree| tree[0] ^= 1);
    let response = expansion.respond(&holder.challenges.of(0, &expansion.corrections));
    let message = [&expansion.corrections[..], &response.bits, &response.digest].concat();
    assert!(matches!(keeper.extend(0, 128, &message), Err(Error::CheckFailed(_))));
}

#[test]
fn altered_trees_and_other_contexts_are_caught() {
    let sums = Direction::Forward.transfers_len();
    for altered in [0..sums, sums + 64..sums + 65, TREES_LEN - 1..TREES_LEN] {
        let (_, keeper, mut trees) = until_trees(&CONTEXT);
        trees[altered].iter_mut().for_each(|byte| *byte ^= 1);
        assert!(matches!(keeper.finish(&trees), Err(Error::CheckFailed(_))));
    }
    let (_, keeper, trees) = until_trees(&[4; 32]);
    assert!(matches!(keeper.finish(&trees), Err(Error::CheckFailed(_))));
    let (_, keeper, trees) = until_trees(&CONTEXT);
    assert!(matches!(keeper.finish(&trees[32..]), Err(Error::Malformed(_))));
}

#[test]
fn bad_points_are_refused() {
    for point in [&[0; 32][..], &[0xff; 32], &[1; 31], &[]] {
        assert!(matches!(KeeperSetup::new(&CONTEXT, point), Err(Error::Malformed(_))));
        assert!(matches!(
            HolderSetup::new().0.finish(&CONTEXT, &point.repeat(base::OTS)),
            Err(Error::Malformed(_))
        ));
    }
}

#[test]
fn a_reply_that_repeats_a_special_point_still_gives_distinct_pads() {
    for multiple in 1..8_u8 {
        let sender = base::Sender::new(&mut Prg::new(Gf128(1)));
        let point = CompressedRistretto(sender.first).decompress().unwrap();
        // With B = 2jA, the point behind the pads of choice j is the identity, which has no inverse to share.
        let reply = (point * Scalar::from(2 * multiple)).compress().0.repeat(base::OTS);
        let pads = sender.finish(&CONTEXT, &reply).unwrap();
        assert_eq!(pads.iter().collect::<HashSet<_>>().len(), 8 * 128);
    }
}

#[test]
fn the_receiver_gets_the_pads_of_its_choices_and_no_others() {
    let mut prg = Prg::new(Gf128(2));
    let choices = prg.block();
    let sender = base::Sender::new(&mut prg);
    let (receiver, reply) = base::Receiver::new(&CONTEXT, &sender.first, choices, &mut prg).unwrap();
    let all = sender.finish(&receiver.transcript, &reply).unwrap();
    assert_eq!(all.iter().collect::<HashSet<_>>().len(), 8 * 128);
    let chosen = (0..128).map(|bit| all[128 * (choices.0 >> (bit / 3 * 3) & 7) as usize + bit]);
    assert!(chosen.eq(receiver.pads().iter().copied()));
}

/// A holder can give each choice a different block. The leaf check passes only if the chosen one is true, and
/// the keeper then has the right keys.
#[test]
fn a_false_transfer_is_caught_exactly_if_it_is_chosen() {
    let (setup, first) = HolderSetup::new();
    let mut prg = Prg::new(Gf128(3));
    let delta = prg.block();
    let (receiver, reply) = base::Receiver::new(&CONTEXT, &first, delta, &mut prg).unwrap();
    let transcript = receiver.transcript;
    let pads = receiver.pads();
    let (holder, trees) = setup.finish(&CONTEXT, &reply).unwrap();
    let Batch { bits, macs, message, .. } = holder.extend(0, 8);
    let corrections = &message[..message.len() - 64];
    for (choice, bit) in (0..8).flat_map(|choice| (0..128).map(move |bit| (choice, bit))) {
        let mut altered = trees.clone();
        altered[16 * (128 * choice + bit) + bit % 16] ^= 1;
        let receiver = base::Receiver { transcript, pads: base::Pads::Known(pads.clone()) };
        let keeper =
            KeeperSetup { direction: Direction::Forward, receiver, delta: delta.into() }.finish(&altered);
        if delta.0 >> (bit / 3 * 3) & 7 == choice as u128 {
            assert!(matches!(keeper, Err(Error::CheckFailed("OT trees"))), "bit {bit}");
        } else {
            let keys = keeper.unwrap().forest.expand(0, 1, corrections).unwrap().into_columns();
            assert!((0..8).all(|i| macs[i] == keys[i] ^ delta.mask(bits[0] >> i & 1 == 1)));
        }
    }
}

#[test]
fn a_reversed_extension_is_correlated_under_a_new_delta() {
    let (holder, keeper) = pair();
    let (setup, mut message) = holder.reverse();
    assert_eq!(message.len(), REVERSE_LEN);
    let (second_holder, trees) = keeper.reverse(&message).unwrap();
    let second_keeper = setup.finish(&trees).unwrap();
    assert_ne!(second_keeper.delta(), keeper.delta());
    let Batch { bits, macs, message: batch, .. } = second_holder.extend(0, 128);
    for (i, key) in second_keeper.extend(0, 128, &batch).unwrap().0.into_iter().enumerate() {
        assert_eq!(macs[i], key ^ second_keeper.delta().mask((bits[i / 8] >> (i % 8)) & 1 == 1));
    }
    assert_eq!([trees.len(), batch.len()], [Direction::Reversed.trees_len(), second_keeper.message_len(128)]);
    for byte in (0..batch.len()).step_by(13) {
        let mut altered = batch.clone();
        altered[byte] ^= 1;
        assert!(matches!(second_keeper.extend(0, 128, &altered), Err(Error::CheckFailed(_))));
    }
    message[0] ^= 1;
    assert!(matches!(keeper.reverse(&message), Err(Error::CheckFailed(_))));
}
