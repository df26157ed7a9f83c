use std::collections::HashSet;

use blindnotary_crypto::{Aes, Prg, dot};

use super::*;

const BASE_HASH: [u8; 32] = [5; 32];

/// Base OTs, dealt from a seed.
#[derive(Clone)]
struct Base {
    delta: Gf128,
    bits: Vec<u8>,
    keys: Vec<Gf128>,
}

fn bit(bits: &[u8], i: usize) -> bool {
    bits[i / 8] >> (i % 8) & 1 == 1
}

/// The pairs of bits of a leaf's number, in the order of a tree's sums.
fn pairs() -> impl Iterator<Item = usize> {
    (1..10).flat_map(|j| (0..j).map(move |i| 1 << j | 1 << i))
}

/// The leaves that a keeper needs for a holder with this puncture in the first tree, and that tree's sums as the holder
/// computes them, moved by the same `delta`.
fn needed(base: &Base, trees: &[u8], puncture: usize) -> (Vec<Gf128>, Vec<Gf128>) {
    let mut base = base.clone();
    for (level, bits) in base.bits[MASK / 8..].iter_mut().step_by(GROUP / 8).take(DEPTH).enumerate() {
        *bits = *bits & !1 | (puncture >> level & 1) as u8;
    }
    let (mut room, mut sums) = (Aligned::new(WHOLE_ROOM), Vec::new());
    let holder = base.challenger(trees).unwrap().holder;
    holder.grove(0, &mut room, &holder.repairs[0]).survey(&mut sums);
    let leaves = (0..LEAVES).map(|leaf| room[GROUP * leaf] ^ base.delta.mask(leaf == puncture));
    let sums = sums.iter().zip(pairs()).map(|(row, pair)| row[0] ^ base.delta.mask(puncture & pair == pair));
    (leaves.collect(), sums.collect())
}

impl Base {
    fn new(seed: u128, batches: usize) -> Self {
        let mut prg = Prg::new(Gf128(seed));
        let mut bits = vec![0; base_count(batches) / 8];
        prg.fill_bytes(&mut bits);
        Self { delta: prg.block(), bits, keys: prg.blocks(base_count(batches)) }
    }

    fn keeper(&self) -> (Keeper, Responder, Vec<u8>) {
        Keeper::new(&BASE_HASH, self.delta, self.keys.clone().into())
    }

    fn challenger(&self, trees: &[u8]) -> Result<Challenger, Error> {
        let macs = self.keys.iter().enumerate().map(|(i, &key)| key ^ self.delta.mask(bit(&self.bits, i)));
        Challenger::new(&BASE_HASH, &self.bits, macs.collect::<Vec<_>>().into(), trees)
    }
}

/// Nine batches take two passes over the bits.
#[test]
fn every_ot_is_correlated_and_the_bits_are_balanced() {
    for batches in [1, 9] {
        let base = Base::new(1, batches);
        let (keeper, responder, trees) = base.keeper();
        assert_eq!(trees.len(), trees_len(batches));
        let challenger = base.challenger(&trees).unwrap();
        let response = keeper.respond(responder, &challenger.challenge());
        let mut kept = vec![Vec::new(); batches.div_ceil(2)];
        let (holder, expected) = challenger.expect(&mut kept);
        expected.check(&response).unwrap();

        let bits = bits(&base.bits);
        assert_eq!(8 * bits.len() / BATCH, batches);
        let mut seen = HashSet::new();
        for (batch, bits) in bits.chunks(BATCH / 8).enumerate() {
            let mut keys = Vec::new();
            let mut macs = Vec::new();
            keeper.keys(batch, 0..BATCH, &mut |_, run| keys.extend_from_slice(run));
            holder.macs(batch, 0..BATCH, &mut |_, run| macs.extend_from_slice(run));
            assert!((0..BATCH).all(|i| macs[i] == keys[i] ^ base.delta.mask(bit(bits, i))));
            assert!(kept.get(batch).is_none_or(|runs| runs.iter().flat_map(|run| run.iter()).eq(&macs)));
            assert!(macs.iter().all(|&mac| seen.insert(mac)));
            let ones: u32 = bits.iter().map(|byte| byte.count_ones()).sum();
            assert!(ones.abs_diff(BATCH as u32 / 2) < 1000, "{ones}");
        }
    }
}

/// A run that is taken away gives its place to the memory of a piece, and one that is left is used again.
#[test]
fn a_part_of_a_batch_has_the_same_keys_as_the_whole() {
    let keeper = Base::new(10, 1).keeper().0;
    let mut whole = Vec::new();
    keeper.keys(0, 0..BATCH, &mut |_, run| whole.extend_from_slice(run));
    for wanted in [0..1, RUN - 1..RUN + 1, 3 * RUN..9 * RUN, BATCH - 2 * RUN..BATCH, BATCH - 1..BATCH] {
        let mut firsts = Vec::new();
        let mut taken = Vec::new();
        keeper.keys(0, wanted.clone(), &mut |first, run| {
            assert!(**run == whole[first..][..RUN]);
            firsts.push(first);
            taken.extend((!(first / RUN).is_multiple_of(3)).then(|| (first, std::mem::take(run))));
        });
        assert!(firsts.into_iter().eq((wanted.start / RUN * RUN..wanted.end).step_by(RUN)));
        assert!(taken.iter().all(|(first, run)| whole[*first..].starts_with(run)));
    }
}

/// The keeper falsifies one correction, and answers for its true leaves.
#[test]
fn a_false_correction_at_any_level_is_caught() {
    let base = Base::new(2, 1);
    for level in 0..DEPTH - 1 {
        // A holder in WebAssembly keeps its MACs from this pass.
        for kept in [&mut [][..], &mut [Vec::new()]] {
            let (keeper, responder, mut trees) = base.keeper();
            let group = (5 * level) % GROUPS;
            trees[SALT_LEN + group * size_of::<Levels>() + level * size_of::<Row>() + 17 * level] ^= 1;
            let challenger = base.challenger(&trees).unwrap();
            let response = keeper.respond(responder, &challenger.challenge());
            let verdict = challenger.expect(kept).1.check(&response);
            assert!(matches!(verdict, Err(Error::CheckFailed("silent OT"))), "level {level}");
        }
    }
}

/// The one thing that a cheater can do. Its last correction moves two leaves, and it guesses which.
#[test]
fn a_cheating_keeper_passes_only_by_guessing_the_puncture_and_then_knows_the_keys() {
    let base = Base::new(3, 1);
    for miss in [0, 1, 256] {
        let (keeper, mut responder, mut trees) = base.keeper();
        trees[SALT_LEN + (DEPTH - 2) * size_of::<Row>()] ^= 1;
        let holder = base.challenger(&trees).unwrap();
        let guess = usize::from(holder.holder.punctures[0][0] ^ miss) % (LEAVES / 2);
        for (sums, pair) in responder.sums[0].iter_mut().zip(pairs()) {
            for leaf in [guess, guess + LEAVES / 2] {
                sums[0] ^= Gf128::ONE.mask(leaf & pair == pair);
            }
        }
        let response = keeper.respond(responder, &holder.challenge());
        assert_eq!(holder.expect(&mut []).1.check(&response).is_ok(), miss == 0);
    }
}

/// The heart of the argument. The keeper falsifies sets of levels by the same block, so that errors have every chance to
/// cancel.
#[test]
fn punctures_that_need_different_leaves_have_different_sums() {
    let base = Base::new(9, 1);
    let honest = base.keeper().2;
    for levels in (0..DEPTH - 1).map(|level| 1 << level).chain([0, 0b11, 0b1_1000_0000, 0b1_0101_0101, 0x1ff])
    {
        let mut trees = honest.clone();
        for level in (0..DEPTH - 1).filter(|level| levels >> level & 1 == 1) {
            trees[SALT_LEN + level * size_of::<Row>()] ^= 1;
        }
        let near = (0..DEPTH).flat_map(|bit| [1 << bit, 0x2a7 ^ 1 << bit, (2 << bit) - 1]);
        let cases: HashSet<_> =
            near.chain([0, 0x2a7]).map(|puncture| needed(&base, &trees, puncture)).collect();
        assert_eq!(cases.iter().map(|(_, sums)| sums).collect::<HashSet<_>>().len(), cases.len());
        assert_eq!(cases.len() == 1, levels == 0, "levels {levels:b}");
    }
}

/// A keeper that knew them in advance could make its errors cancel.
#[test]
fn the_coefficients_are_fresh() {
    let base = Base::new(4, 1);
    let trees = base.keeper().2;
    let [first, second] = [(); 2].map(|()| base.challenger(&trees).unwrap());
    assert_ne!(first.challenge[..16], second.challenge[..16]);
}

#[test]
fn the_challenge_hides_the_punctures_under_the_mask() {
    let base = Base::new(5, 1);
    let holder = base.challenger(&base.keeper().2).unwrap();
    let [seed, masked]: [Gf128; 2] = bytemuck::pod_read_unaligned(&holder.challenge());
    let includes = holder.holder.punctures.iter().flat_map(|punctures| {
        pairs().flat_map(|pair| punctures.map(|leaf| Gf128::ONE.mask(usize::from(leaf) & pair == pair)))
    });
    let sum = dot(&includes.collect::<Vec<_>>(), &Prg::new(seed).blocks(45 * TREES));
    assert_eq!((masked ^ sum).to_bytes(), base.bits[..16]);
}

/// Two trees with one node on their paths, and punctures on either side of it, would give away `delta`.
#[test]
fn a_holder_that_chooses_equal_macs_still_gets_unrelated_trees() {
    let mut base = Base::new(6, 2);
    base.keys = (0..base.keys.len()).map(|i| base.delta.mask(bit(&base.bits, i))).collect();
    let mut seen = HashSet::new();
    for _ in 0..2 {
        let corrections: Vec<Gf128> = pod_collect_to_vec(&base.keeper().2[SALT_LEN..]);
        assert!(corrections.into_iter().all(|block| seen.insert(block) && seen.insert(block ^ base.delta)));
    }
}

#[test]
fn trees_and_responses_of_another_length_are_refused() {
    let base = Base::new(7, 1);
    let (keeper, responder, trees) = base.keeper();
    for len in [0, SALT_LEN, trees.len() - 1] {
        assert!(matches!(base.challenger(&trees[..len]), Err(Error::Malformed(_))));
    }
    let holder = base.challenger(&trees).unwrap();
    let response = keeper.respond(responder, &holder.challenge());
    assert!(holder.expect(&mut []).1.check(&response[1..]).is_err());
}

/// Both parties would agree on a weaker hash, or on none. So this follows the specification, with no
/// help from the code under test: a response in the clear would give `delta` to a holder that lied.
#[test]
fn a_tree_and_the_response_are_as_specified() {
    let base = Base::new(8, 2);
    let (keeper, responder, trees) = base.keeper();
    let key = blake3::derive_key("blindnotary 1 silent ot", &[&BASE_HASH[..], &trees[..16]].concat());
    let stream = |purpose: u8, group: u64, data: &[u8]| {
        let mut blocks = [Gf128::ZERO; 17];
        let mut hasher = blake3::Hasher::new_keyed(&key);
        hasher.update(&[purpose]).update(&group.to_le_bytes()).update(data);
        hasher.finalize_xof().fill(bytemuck::cast_slice_mut(&mut blocks));
        blocks
    };
    let sent: Vec<Gf128> = pod_collect_to_vec(&trees[16..]);
    let sums: Vec<Gf128> = responder.sums.iter().flat_map(|sums| sums.concat()).collect();
    for (group, tree) in [(0, 0), (3, 5), (33, 15)] {
        let planting = stream(0, group as u64, &[]);
        let [_, last_key] = Ccr::new(planting[0]).outer_keys();
        let base_key = |level: usize| base.keys[128 + 160 * group + 16 * level + tree];
        let first = base_key(0) ^ planting[1 + tree];
        let mut nodes = vec![first ^ base.delta, first];
        for level in 1..10 {
            let hash = |node: &Gf128| {
                let mixed = Gf128(node.0.rotate_left(64) ^ (node.0 >> 64 << 64));
                Aes::new(planting[0]).encrypt_n([mixed ^ planting[0]])[0] ^ last_key ^ mixed
            };
            let rights: Vec<Gf128> = nodes.iter().map(hash).collect();
            let sum = rights.iter().fold(base_key(level), |sum, &right| sum ^ right);
            assert_eq!(sum, sent[144 * group + 16 * (level - 1) + tree]);
            blindnotary_crypto::xor_into(&mut nodes, &rights);
            nodes.extend(rights);
        }
        for (number, pair) in pairs().enumerate() {
            let sum =
                (0..1024).filter(|leaf| leaf & pair == pair).fold(Gf128::ZERO, |sum, leaf| sum ^ nodes[leaf]);
            assert_eq!(sums[720 * group + 16 * number + tree], sum);
        }
    }

    let seed = Gf128(1);
    let x = Gf128(2);
    let sum = dot(&sums, &Prg::new(seed).blocks(2 * 272 * 45))
        ^ lift(base.keys.first_chunk().unwrap())
        ^ (x * base.delta);
    let response = keeper.respond(responder, &bytemuck::cast([seed, x]));
    assert_eq!(response, cast_slice::<_, u8>(&stream(2, 0, &sum.to_bytes())[..2]));
}
