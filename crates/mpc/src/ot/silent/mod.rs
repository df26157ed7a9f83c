//! Silent OT: stretches a few correlated OTs into many under the same `delta`, for 2.4 bits each.
//!
//! The keeper sends trees, the holder a challenge and the keeper a response. The holder's bits depend
//! on its base bits alone. Its MACs depend on the keeper's trees, so it must send nothing that depends
//! on a MAC until the response has passed. docs/spec/silent-ot.md is the specification.

mod aligned;
mod check;
mod code;
mod shuffle;
#[cfg(test)]
mod tests;
mod tree;

use std::ops::Range;

use blindnotary_crypto::{Ccr, Gf128, Secret, lift, random, xor_into};
use blindnotary_zk::parallel::map_in_browser;
use bytemuck::{cast_slice, cast_slice_mut, pod_collect_to_vec};
use zeroize::Zeroizing;

use self::aligned::Aligned;
use self::check::{SUMS, add_sums, at_punctures, combine};
use self::code::{Block, Encoder};
use self::tree::{Corrections, Grove, Punctures, Row, TOP_ROOM, WHOLE_ROOM};
use crate::Error;

/// The OTs that are made together.
pub const BATCH: usize = 1 << 17;
/// The trees of a batch, and so the weight of its noise.
pub const TREES: usize = 272;
/// The leaves of a tree.
pub const LEAVES: usize = 1 << DEPTH;
/// The length of the holder's challenge.
pub const CHALLENGE_LEN: usize = 32;
/// The length of the keeper's response.
pub const RESPONSE_LEN: usize = 32;

const DEPTH: usize = 10;
/// Trees that share a hash.
const GROUP: usize = 16;
const GROUPS: usize = TREES / GROUP;
/// Base OTs that mask the challenge. They come first.
const MASK: usize = 128;
const SALT_LEN: usize = 16;

/// The base OTs that this many batches use up.
pub const fn base_count(batches: usize) -> usize {
    MASK + batches * TREES * DEPTH
}

/// The length of the keeper's trees.
pub const fn trees_len(batches: usize) -> usize {
    SALT_LEN + batches * GROUPS * size_of::<Corrections>()
}

/// Builds the code's tables now, which the first batch would otherwise do.
pub fn build_code() {
    std::sync::LazyLock::force(&shuffle::ROUTES);
}

/// What both parties derive from the base OTs' hash and the keeper's salt.
struct Public([u8; 32]);

impl Public {
    fn new(base_hash: &[u8; 32], salt: &[u8]) -> Self {
        Self(blake3::derive_key("blindnotary 1 silent ot", &[base_hash, salt].concat()))
    }

    fn hasher(&self, purpose: u8, number: usize) -> blake3::Hasher {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&[purpose]).update(&(number as u64).to_le_bytes());
        hasher
    }

    /// A group's hash, and the offsets that make its first nodes random whatever the base MACs are.
    fn planting(&self, group: usize) -> (Ccr, Row) {
        let mut blocks = [Gf128::ZERO; 1 + GROUP];
        self.hasher(0, group).finalize_xof().fill(cast_slice_mut(&mut blocks));
        let [key, offsets @ ..] = blocks;
        (Ccr::new(key), offsets)
    }

    fn response(&self, sum: Gf128) -> blake3::Hash {
        self.hasher(2, 0).update(&sum.to_bytes()).finalize()
    }
}

/// The numbers of a batch's groups.
fn groups(batch: usize) -> Range<usize> {
    batch * GROUPS..(batch + 1) * GROUPS
}

/// Passes on at least the first `count` outputs of a batch. `feed` gets each group's number, and so much `room`
/// for its grove.
fn encode(
    batch: usize,
    count: usize,
    room: usize,
    mut feed: impl FnMut(usize, &mut [Gf128], &mut Encoder<Block>),
    each: impl FnMut(&[Gf128]),
) {
    let mut encoder = Encoder::new();
    let mut room = Aligned::new(room);
    groups(batch).for_each(|group| feed(group, &mut room, &mut encoder));
    encoder.finish(count, each);
}

/// Each tree is encoded as soon as it has grown, while it is in the nearest cache. `each` is for [`Grove::fill_room`].
fn absorb(mut grove: Grove<'_>, encoder: &mut Encoder<Block>, each: impl FnMut(&[Row])) {
    grove.fill_room(each);
    for tree in 0..GROUP {
        encoder.absorb(
            #[inline(always)]
            |leaves, chores| {
                grove.grow(
                    tree,
                    leaves,
                    #[inline(always)]
                    || {
                        chores.step();
                        chores.step();
                    },
                )
            },
        );
    }
}

/// A group's base MACs or keys, a row for each level.
fn base_rows(tags: &[Gf128], group: usize) -> &[Row] {
    &tags[MASK..].as_chunks().0[DEPTH * group..][..DEPTH]
}

/// The MAC or key of the element that the mask's bits spell.
fn mask(tags: &[Gf128]) -> Gf128 {
    lift(tags.first_chunk().expect("the mask comes first"))
}

/// The party that gets keys. It can make any batch again from its trees' first keys.
pub struct Keeper {
    public: Public,
    delta: Zeroizing<Gf128>,
    /// Each group's base keys for its first level. The others only hide the corrections.
    roots: Secret<Row>,
    /// The batch with which `roots` start.
    first_batch: usize,
}

/// A keeper that owes its one response.
pub struct Responder {
    mask: Zeroizing<Gf128>,
    /// For each batch.
    sums: Vec<Secret<Row>>,
}

impl Keeper {
    /// Grows the trees of as many batches as `keys` are the base for, and returns them for
    /// [`Holder::new`]. `base_hash` must fix the base OTs.
    pub fn new(base_hash: &[u8; 32], delta: Gf128, keys: Secret<Gf128>) -> (Self, Responder, Vec<u8>) {
        let batches = (keys.len() - MASK) / (TREES * DEPTH);
        let mut trees = Vec::with_capacity(trees_len(batches));
        trees.extend(random::<SALT_LEN>());
        let roots = Secret::new((0..batches * GROUPS).map(|group| base_rows(&keys, group)[0]).collect());
        let keeper =
            Self { public: Public::new(base_hash, &trees), delta: delta.into(), roots, first_batch: 0 };
        let grown = map_in_browser((0..batches).collect(), |batch| {
            let mut room = Aligned::new(WHOLE_ROOM);
            let mut sums = Secret::new(Vec::with_capacity(GROUPS * SUMS));
            let corrections = groups(batch).map(|group| {
                let mut grove = keeper.grove(group, &mut room);
                grove.fill_room(|rights| add_sums(rights, &mut sums));
                let mut corrections = *grove.sums();
                xor_into(corrections.as_flattened_mut(), base_rows(&keys, group)[1..].as_flattened());
                corrections
            });
            (corrections.collect::<Vec<_>>(), sums)
        });
        let (corrections, sums): (Vec<_>, _) = grown.into_iter().unzip();
        corrections.iter().for_each(|of_batch| trees.extend_from_slice(cast_slice(of_batch)));
        (keeper, Responder { mask: mask(&keys).into(), sums }, trees)
    }

    /// A smaller copy, which can make only these batches.
    pub fn only(&self, batches: Range<usize>) -> Self {
        let [start, end] = [batches.start, batches.end].map(|batch| (batch - self.first_batch) * GROUPS);
        let roots = self.roots[start..end].to_vec().into();
        Self { public: Public(self.public.0), delta: self.delta.clone(), roots, first_batch: batches.start }
    }

    /// Passes on at least the first `count` keys of one batch, in runs of whole bytes.
    pub fn keys(&self, batch: usize, count: usize, each: impl FnMut(&[Gf128])) {
        encode(batch, count, TOP_ROOM, |group, room, to| absorb(self.grove(group, room), to, |_| ()), each);
    }

    /// Answers [`Holder::challenge`].
    pub fn respond(&self, responder: Responder, challenge: &[u8; CHALLENGE_LEN]) -> [u8; RESPONSE_LEN] {
        let [seed, punctures]: [Gf128; 2] = bytemuck::pod_read_unaligned(challenge);
        let batches = responder.sums.iter().enumerate().collect();
        let parts = Secret::new(map_in_browser(batches, |(batch, sums)| combine(seed, batch * GROUPS, sums)));
        let sum = parts.iter().fold(*responder.mask, |sum, &part| sum ^ part);
        self.public.response(sum ^ (punctures * *self.delta)).into()
    }

    fn grove<'a>(&self, group: usize, room: &'a mut [Gf128]) -> Grove<'a> {
        let (hash, offsets) = self.public.planting(group);
        Grove::of_keeper(room, hash, offsets, &self.roots[group - self.first_batch * GROUPS], *self.delta)
    }
}

/// The party that gets bits and MACs. It can make any batch again from its base MACs and the trees.
pub struct Holder {
    public: Public,
    macs: Secret<Gf128>,
    punctures: Secret<Punctures>,
    corrections: Vec<Corrections>,
    challenge: [u8; CHALLENGE_LEN],
}

/// The only response that passes.
pub struct Expected(blake3::Hash);

impl Expected {
    /// A failure must end the session, since a cheating keeper passes by guessing punctures.
    pub fn check(self, response: &[u8]) -> Result<(), Error> {
        if self.0 == *response { Ok(()) } else { Err(Error::CheckFailed("silent OT")) }
    }
}

impl Holder {
    /// Takes the base OTs, with `bits` packed, and the keeper's trees.
    pub fn new(base_hash: &[u8; 32], bits: &[u8], macs: Secret<Gf128>, trees: &[u8]) -> Result<Self, Error> {
        if trees.len() != trees_len((macs.len() - MASK) / (TREES * DEPTH)) {
            return Err(Error::Malformed("set of silent OT trees"));
        }
        let (salt, corrections) = trees.split_at(SALT_LEN);
        let public = Public::new(base_hash, salt);
        let corrections: Vec<Corrections> = pod_collect_to_vec(corrections);
        let mask = bits.first_chunk().expect("the mask comes first");
        let punctures = punctures(bits);

        let seed = Gf128::from_bytes(random());
        let masked = Gf128::from_bytes(*mask) ^ at_punctures(seed, &punctures);
        Ok(Self { public, macs, punctures, corrections, challenge: bytemuck::cast([seed, masked]) })
    }

    /// The message for [`Keeper::respond`].
    pub fn challenge(&self) -> [u8; CHALLENGE_LEN] {
        self.challenge
    }

    /// Grows every tree, to see what the keeper must answer. The same pass fills `kept` with
    /// the MACs of the first batches.
    pub fn expect(&self, kept: &mut [Secret<Gf128>]) -> Expected {
        let mut kept = kept.iter_mut();
        let batches = (0..self.corrections.len() / GROUPS).map(|batch| (batch, kept.next()));
        let parts = Secret::new(map_in_browser(batches.collect(), |(batch, kept)| self.check(batch, kept)));
        Expected(self.public.response(parts.iter().fold(mask(&self.macs), |sum, &part| sum ^ part)))
    }

    /// One batch's part of the sum that is checked. The same pass fills `kept` with the batch's MACs.
    fn check(&self, batch: usize, kept: Option<&mut Secret<Gf128>>) -> Gf128 {
        let mut sums = Secret::new(Vec::with_capacity(GROUPS * SUMS));
        let mut add = |rights: &[Row]| add_sums(rights, &mut sums);
        if let Some(macs) = kept {
            *macs = Secret::new(Vec::with_capacity(BATCH));
            let keep = |run: &[Gf128]| macs.extend_from_slice(run);
            encode(
                batch,
                BATCH,
                WHOLE_ROOM,
                |group, room, to| absorb(self.grove(group, room), to, &mut add),
                keep,
            );
        } else {
            let mut room = Aligned::new(WHOLE_ROOM);
            groups(batch).for_each(|group| self.grove(group, &mut room).fill_room(&mut add));
        }
        combine(Gf128::from_bytes(self.challenge.as_chunks().0[0]), batch * GROUPS, &sums)
    }

    /// Passes on at least the first `count` MACs of one batch, in runs of whole bytes.
    pub fn macs(&self, batch: usize, count: usize, each: impl FnMut(&[Gf128])) {
        encode(batch, count, TOP_ROOM, |group, room, to| absorb(self.grove(group, room), to, |_| ()), each);
    }

    fn grove<'a>(&'a self, group: usize, room: &'a mut [Gf128]) -> Grove<'a> {
        let (hash, offsets) = self.public.planting(group);
        let macs = base_rows(&self.macs, group);
        Grove::of_holder(room, hash, offsets, macs, &self.punctures[group], &self.corrections[group])
    }
}

/// The holder's bits of every batch, from its base bits. Both are packed.
pub fn bits(base_bits: &[u8]) -> Secret<u8> {
    let punctures = punctures(base_bits);
    let mut bits = Secret::new(vec![0; punctures.len() / GROUPS * BATCH / 8]);
    // Each of eight batches has one bit of every byte.
    for (punctures, bits) in punctures.chunks(8 * GROUPS).zip(bits.chunks_mut(BATCH)) {
        let mut encoder = Encoder::<u8>::new();
        for tree in 0..TREES {
            let planes = punctures[tree / GROUP..].iter().step_by(GROUPS);
            encoder.absorb(|noise, _| {
                mark(cast_slice_mut(noise), planes.map(|punctures| punctures[tree % GROUP]))
            });
        }
        let mut done = 0;
        encoder.finish(BATCH, |planes| {
            let planes: &[u8] = cast_slice(planes);
            for (plane, bits) in bits.chunks_mut(BATCH / 8).enumerate() {
                bits[done..]
                    .iter_mut()
                    .zip(planes.as_chunks().0)
                    .for_each(|(byte, &bytes)| *byte = gather(bytes, plane));
            }
            done += planes.len() / 8;
        });
    }
    bits
}

/// Each group's punctures. Its base bits come a level at a time, with one for each tree.
fn punctures(base_bits: &[u8]) -> Secret<Punctures> {
    let of_group = |bits: &[u8; DEPTH * GROUP / 8]| {
        let levels = bits.as_chunks().0.iter().map(|&level| u16::from_le_bytes(level));
        std::array::from_fn(|tree| {
            levels.clone().rev().fold(0, |puncture, level| puncture << 1 | level >> tree & 1)
        })
    };
    Secret::new(base_bits[MASK / 8..].as_chunks().0.iter().map(of_group).collect())
}

/// Overwrites a tree's leaves, so that bit i of a leaf is set only if it is puncture i.
fn mark(noise: &mut [u8], punctures: impl Iterator<Item = u16>) {
    // The optimiser must not see that the arithmetic below makes a choice, or it may branch.
    let one = std::hint::black_box(1);
    // For the low five bits of a leaf's number, and for the high five, the punctures that have each value.
    let mut flags = Zeroizing::new([[0_u8; 32]; 2]);
    for (plane, puncture) in punctures.enumerate() {
        for (flags, five) in flags.iter_mut().zip([puncture % 32, puncture / 32]) {
            for (value, flags) in (0..).zip(flags) {
                *flags |= (((five as u8 ^ value) + 31 * one) >> 5 ^ one) << plane;
            }
        }
    }
    let [by_low, by_high] = &*flags;
    for (leaves, by_high) in noise.as_chunks_mut().0.iter_mut().zip(by_high) {
        *leaves = by_low.map(|by_low| by_low & by_high);
    }
}

/// One bit of each of eight bytes.
fn gather(bytes: [u8; 8], plane: usize) -> u8 {
    let ones = u64::from_le_bytes(bytes) >> plane & 0x0101_0101_0101_0101;
    (ones.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}
