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

use blindnotary_crypto::{Ccr, Gf128, Row, Secret, lift, random, xor_into};
use blindnotary_zk::parallel::map_in_browser;
use bytemuck::{cast_slice, cast_slice_mut, pod_collect_to_vec};
use zeroize::Zeroizing;

pub use self::aligned::Aligned;
use self::check::{SUMS, at_punctures, combine};
use self::code::Encoder;
pub use self::code::RUN;
use self::tree::{Grove, HALF_ROOM, Levels, Punctures, TOP_ROOM, WHOLE_ROOM};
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

/// The MACs or keys of a [`RUN`] of OTs.
pub type Tags = Aligned<Gf128>;

/// The base OTs that this many batches use up.
pub const fn base_count(batches: usize) -> usize {
    MASK + batches * TREES * DEPTH
}

/// The length of the keeper's trees.
pub const fn trees_len(batches: usize) -> usize {
    SALT_LEN + batches * GROUPS * size_of::<Levels>()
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

    /// A group's trees, from the base MACs or keys of their first level. Offsets make their first nodes random, whatever
    /// those are, and the two nodes differ by `gap`.
    fn plant<'a>(
        &self,
        group: usize,
        room: &'a mut [Gf128],
        (roots, gap): (&Row, Gf128),
        punctures: Option<&'a Punctures>,
        levels: &Levels,
    ) -> Grove<'a> {
        let mut blocks = [Gf128::ZERO; 1 + GROUP];
        self.hasher(0, group).finalize_xof().fill(cast_slice_mut(&mut blocks));
        let [key, offsets @ ..] = blocks;
        let mut first = Zeroizing::new([offsets; 2]);
        first.iter_mut().for_each(|nodes| xor_into(nodes, roots));
        xor_into(&mut first[0], &[gap; GROUP]);
        Grove::new(room, Ccr::new(key), &first, punctures, levels)
    }

    fn response(&self, sum: Gf128) -> blake3::Hash {
        self.hasher(2, 0).update(&sum.to_bytes()).finalize()
    }
}

/// The numbers of a batch's groups.
fn groups(batch: usize) -> Range<usize> {
    batch * GROUPS..(batch + 1) * GROUPS
}

/// Grows the trees of the group with this number in some room, and has the encoder absorb them.
type Feed<'a> = &'a mut dyn FnMut(usize, &mut [Gf128], &mut Encoder<Gf128>);

/// Passes on the runs that have the `wanted` outputs of a batch. `feed` gets so much `room`.
fn encode(
    batch: usize,
    wanted: Range<usize>,
    room: usize,
    feed: Feed<'_>,
    each: &mut dyn FnMut(usize, &mut Tags),
) {
    let mut encoder = Encoder::new(wanted);
    let mut room = Aligned::new(room);
    groups(batch).for_each(|group| feed(group, &mut room, &mut encoder));
    drop(room);
    encoder.finish(each);
}

/// Each tree is encoded as it grows, while it is in the nearest cache.
fn absorb(grove: &mut Grove<'_>, encoder: &mut Encoder<Gf128>) {
    (0..GROUP).for_each(|tree| encoder.absorb(|elements| grove.add_leaves(tree, elements)));
}

/// A group's base MACs or keys: a row for its first level, and one for each of the others.
fn base_rows(tags: &[Gf128], group: usize) -> (&Row, &Levels) {
    let [roots, levels @ ..] = &tags[MASK..].as_chunks().0.as_chunks::<DEPTH>().0[group];
    (roots, levels)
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
    /// [`Challenger::new`]. `base_hash` must fix the base OTs.
    pub fn new(base_hash: &[u8; 32], delta: Gf128, keys: Secret<Gf128>) -> (Self, Responder, Vec<u8>) {
        let batches = (keys.len() - MASK) / (TREES * DEPTH);
        let mut trees = Vec::with_capacity(trees_len(batches));
        trees.extend(random::<SALT_LEN>());
        let roots = Secret::new((0..batches * GROUPS).map(|group| *base_rows(&keys, group).0).collect());
        let keeper =
            Self { public: Public::new(base_hash, &trees), delta: delta.into(), roots, first_batch: 0 };
        let grown = map_in_browser((0..batches).collect(), |batch| {
            let mut room = Aligned::new(HALF_ROOM);
            let mut sums = Secret::new(Vec::with_capacity(GROUPS * SUMS));
            let corrections = groups(batch).map(|group| {
                let mut grove = keeper.grove(group, &mut room, base_rows(&keys, group).1);
                grove.survey(&mut sums);
                grove.levels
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

    /// Passes on each run that has any of the `wanted` keys of one batch, with the number of its first. `each` may take it.
    pub fn keys(&self, batch: usize, wanted: Range<usize>, each: &mut dyn FnMut(usize, &mut Tags)) {
        let mut feed = |group, room: &mut [Gf128], encoder: &mut _| {
            absorb(self.grove(group, room, &Levels::default()).sprout(), encoder);
        };
        encode(batch, wanted, TOP_ROOM, &mut feed, each);
    }

    /// Answers [`Challenger::challenge`].
    pub fn respond(&self, responder: Responder, challenge: &[u8; CHALLENGE_LEN]) -> [u8; RESPONSE_LEN] {
        let [seed, punctures]: [Gf128; 2] = bytemuck::pod_read_unaligned(challenge);
        let batches = responder.sums.iter().enumerate().collect();
        let parts = Secret::new(map_in_browser(batches, |(batch, sums)| combine(seed, batch * GROUPS, sums)));
        let sum = parts.iter().fold(*responder.mask, |sum, &part| sum ^ part);
        self.public.response(sum ^ (punctures * *self.delta)).into()
    }

    fn grove<'a>(&self, group: usize, room: &'a mut [Gf128], levels: &Levels) -> Grove<'a> {
        let roots = &self.roots[group - self.first_batch * GROUPS];
        self.public.plant(group, room, (roots, *self.delta), None, levels)
    }
}

/// The party that gets bits and MACs. It can make any batch again from its trees' first MACs and their repairs.
pub struct Holder {
    public: Public,
    punctures: Secret<Punctures>,
    /// Each group's base MACs for its first level.
    roots: Secret<Row>,
    repairs: Secret<Levels>,
}

/// A holder that has yet to grow the keeper's trees.
pub struct Challenger {
    /// Its repairs lack the sums of the right children.
    holder: Holder,
    mask: Zeroizing<Gf128>,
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

impl Challenger {
    /// Takes the base OTs, with `bits` packed, and the keeper's trees.
    pub fn new(base_hash: &[u8; 32], bits: &[u8], macs: Secret<Gf128>, trees: &[u8]) -> Result<Self, Error> {
        let batches = (macs.len() - MASK) / (TREES * DEPTH);
        if trees.len() != trees_len(batches) {
            return Err(Error::Malformed("set of silent OT trees"));
        }
        let (salt, corrections) = trees.split_at(SALT_LEN);
        let mut repairs: Secret<Levels> = pod_collect_to_vec(corrections).into();
        for (group, repairs) in repairs.iter_mut().enumerate() {
            xor_into(repairs.as_flattened_mut(), base_rows(&macs, group).1.as_flattened());
        }
        let roots = Secret::new((0..batches * GROUPS).map(|group| *base_rows(&macs, group).0).collect());
        let holder =
            Holder { public: Public::new(base_hash, salt), punctures: punctures(bits), roots, repairs };

        let seed = Gf128::from_bytes(random());
        let masked = Gf128::from_bytes(*bits.first_chunk().expect("the mask comes first"))
            ^ at_punctures(seed, &holder.punctures);
        Ok(Self { holder, mask: mask(&macs).into(), challenge: bytemuck::cast([seed, masked]) })
    }

    /// The message for [`Keeper::respond`].
    pub fn challenge(&self) -> [u8; CHALLENGE_LEN] {
        self.challenge
    }

    /// Grows every tree, to see what the keeper must answer. The same pass fills `kept` with
    /// the MACs of the first batches.
    pub fn expect(self, kept: &mut [Vec<Tags>]) -> (Holder, Expected) {
        let Self { mut holder, mask, challenge } = self;
        let seed = Gf128::from_bytes(challenge.as_chunks().0[0]);
        let mut repairs = std::mem::take(&mut holder.repairs);
        let mut kept = kept.iter_mut();
        let batches =
            repairs.chunks_mut(GROUPS).enumerate().map(|(batch, repairs)| (batch, repairs, kept.next()));
        let parts = Secret::new(map_in_browser(batches.collect(), |(batch, repairs, kept)| {
            combine(seed, batch * GROUPS, &holder.survey(batch, repairs, kept))
        }));
        holder.repairs = repairs;
        let response = holder.public.response(parts.iter().fold(*mask, |sum, &part| sum ^ part));
        (holder, Expected(response))
    }
}

impl Holder {
    /// Completes one batch's `repairs`, and gives its sums. The same pass fills `kept` with its MACs.
    fn survey(&self, batch: usize, repairs: &mut [Levels], kept: Option<&mut Vec<Tags>>) -> Secret<Row> {
        let mut sums = Secret::new(Vec::with_capacity(GROUPS * SUMS));
        let mut survey = |group: usize, room: &mut [Gf128], encoder: Option<&mut _>| {
            let mut grove = self.grove(group, room, &repairs[group % GROUPS]);
            grove.survey(&mut sums);
            repairs[group % GROUPS] = grove.levels;
            if let Some(encoder) = encoder {
                absorb(&mut grove, encoder);
            }
        };
        if let Some(kept) = kept {
            let mut feed = |group, room: &mut [Gf128], encoder: &mut _| survey(group, room, Some(encoder));
            encode(batch, 0..BATCH, WHOLE_ROOM, &mut feed, &mut |_, run| kept.push(std::mem::take(run)));
        } else {
            let mut room = Aligned::new(HALF_ROOM);
            groups(batch).for_each(|group| survey(group, &mut room, None));
        }
        sums
    }

    /// Passes on each run that has any of the `wanted` MACs of one batch, with the number of its first. `each` may take it.
    pub fn macs(&self, batch: usize, wanted: Range<usize>, each: &mut dyn FnMut(usize, &mut Tags)) {
        let mut feed = |group, room: &mut [Gf128], encoder: &mut _| {
            absorb(self.grove(group, room, &self.repairs[group]).sprout(), encoder);
        };
        encode(batch, wanted, TOP_ROOM, &mut feed, each);
    }

    fn grove<'a>(&'a self, group: usize, room: &'a mut [Gf128], levels: &Levels) -> Grove<'a> {
        self.public.plant(
            group,
            room,
            (&self.roots[group], Gf128::ZERO),
            Some(&self.punctures[group]),
            levels,
        )
    }
}

/// The holder's bits of every batch, from its base bits. Both are packed.
pub fn bits(base_bits: &[u8]) -> Secret<u8> {
    let punctures = punctures(base_bits);
    let mut bits = Secret::new(vec![0; punctures.len() / GROUPS * BATCH / 8]);
    // Each of eight batches has one bit of every byte.
    for (punctures, bits) in punctures.chunks(8 * GROUPS).zip(bits.chunks_mut(BATCH)) {
        let mut encoder = Encoder::<u8>::new(0..BATCH);
        for tree in 0..TREES {
            let planes = punctures[tree / GROUP..].iter().step_by(GROUPS);
            encoder.absorb(|noise| mark(noise, planes.map(|punctures| punctures[tree % GROUP])));
        }
        encoder.finish(|first, planes| {
            for (plane, bits) in bits.chunks_mut(BATCH / 8).enumerate() {
                bits[first / 8..]
                    .iter_mut()
                    .zip(planes.as_chunks().0)
                    .for_each(|(byte, &bytes)| *byte = gather(bytes, plane));
            }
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

/// Flips bit i of the leaf that is puncture i.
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
    for (leaves, by_high) in noise.as_chunks_mut::<32>().0.iter_mut().zip(by_high) {
        leaves.iter_mut().zip(by_low).for_each(|(leaf, by_low)| *leaf ^= by_low & by_high);
    }
}

/// One bit of each of eight bytes.
fn gather(bytes: [u8; 8], plane: usize) -> u8 {
    let ones = u64::from_le_bytes(bytes) >> plane & 0x0101_0101_0101_0101;
    (ones.wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}
