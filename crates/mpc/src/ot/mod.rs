//! Correlated OT, secure against a cheater on either side: SoftSpokenOT over fresh base OTs.
//!
//! The *holder* gets random bits and their MACs, the *keeper* gets keys and a fixed `delta`, and
//! `mac = key ^ bit * delta`. Set-up takes three messages, and each batch one more from the holder.
//!
//! A cheating holder can test a guess about `delta` that is worth n bits, and passes with probability 2^-n. So a keeper must
//! never be used after one of its checks has failed. One that guesses the first tree's part can choose every
//! bit of a batch, so the bits are fixed only by the batch's message. docs/spec/primitives.md is the specification.

mod base;
mod reverse;
pub mod silent;
#[cfg(test)]
mod tests;

use blindnotary_crypto::{Gf128, Prg};
use blindnotary_zk::vole::{Forest, LeafCheck, Punctured, Shape};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

pub use self::reverse::{REVERSE_BATCH, REVERSE_LEN};
use crate::Error;

/// The trees of the extension that base OTs start. An OT sends one bit fewer than there are trees, and costs
/// each party an AES block for every 128 leaves.
const FORWARD_TREES: usize = 19;
/// The trees of the reversed extension, whose bytes take the faster side of the link.
const REVERSED_TREES: usize = 24;

/// Which of a session's two extensions this is.
#[derive(Clone, Copy)]
pub enum Direction {
    /// Started by base OTs.
    Forward,
    /// Started by [`Holder::reverse`].
    Reversed,
}

impl Direction {
    const fn shape(self) -> Shape {
        match self {
            Self::Forward => Shape::new(base::BITS, FORWARD_TREES).spaced(),
            Self::Reversed => Shape::new(base::BITS, REVERSED_TREES).spaced(),
        }
    }

    /// How many low bits of `delta` a cheating holder must guess to choose its bits.
    pub const fn first_tree_bits(self) -> usize {
        base::BITS.div_ceil(self.shape().trees())
    }

    /// How many bits of `delta` make the choice of one base OT.
    const fn width(self) -> usize {
        match self {
            Self::Forward => base::WIDTH,
            Self::Reversed => 1,
        }
    }

    /// The length of what the base OTs transfer: a block for each choice and each bit of `delta`.
    const fn transfers_len(self) -> usize {
        (size_of::<Gf128>() * base::BITS) << self.width()
    }

    /// The length of the holder's trees.
    pub const fn trees_len(self) -> usize {
        self.transfers_len() + 32 * (self.shape().trees() + 1)
    }

    /// The length of the message that makes `count` OTs.
    pub const fn message_len(self, count: usize) -> usize {
        self.shape().corrections_len(count.div_ceil(128)) + 64
    }
}

/// The length of the holder's first message.
pub const FIRST_LEN: usize = base::POINT_LEN;
/// The length of the keeper's reply.
pub const REPLY_LEN: usize = base::OTS * base::POINT_LEN;

/// A holder that awaits the keeper's reply.
pub struct HolderSetup(base::Sender);

impl HolderSetup {
    /// Starts, and returns the first message.
    pub fn new() -> (Self, Vec<u8>) {
        let sender = base::Sender::new(&mut Prg::from_os());
        let first = sender.first.to_vec();
        (Self(sender), first)
    }

    /// Takes the reply, and returns the trees for [`KeeperSetup::finish`].
    pub fn finish(self, context: &[u8; 32], reply: &[u8]) -> Result<(Holder, Vec<u8>), Error> {
        let transcript = base::transcript(context, &self.0.first, reply);
        let pads = self.0.finish(&transcript, reply)?;
        Ok(Holder::grow(Direction::Forward, transcript, &pads))
    }
}

/// A keeper that awaits the holder's trees.
pub struct KeeperSetup {
    direction: Direction,
    receiver: base::Receiver,
    delta: Zeroizing<Gf128>,
}

impl KeeperSetup {
    /// Draws `delta` and replies to the first message. `context` is unique to the session and the direction.
    pub fn new(context: &[u8; 32], first: &[u8]) -> Result<(Self, Vec<u8>), Error> {
        let mut prg = Prg::from_os();
        let delta = Zeroizing::new(prg.block());
        let (receiver, reply) = base::Receiver::new(context, first, *delta, &mut prg)?;
        Ok((Self { direction: Direction::Forward, receiver, delta }, reply))
    }

    /// The same as [`Keeper::delta`].
    pub fn delta(&self) -> Gf128 {
        *self.delta
    }

    /// Opens and checks the holder's trees.
    pub fn finish(self, trees: &[u8]) -> Result<Keeper, Error> {
        let (blocks, &commitment) = trees
            .split_last_chunk()
            .filter(|_| trees.len() == self.direction.trees_len())
            .ok_or(Error::Malformed("set of OT trees"))?;
        let (transfers, sums) = blocks.split_at(self.direction.transfers_len());
        let transfers: Vec<[Gf128; base::BITS]> = bytemuck::pod_collect_to_vec(transfers);
        let check = LeafCheck { sums: bytemuck::pod_collect_to_vec(sums), commitment };
        let transcript = self.receiver.transcript;
        let mut chosen = self.receiver.pads();
        for (choice, blocks) in (0..).zip(&transfers) {
            for (bit, (pad, block)) in chosen.iter_mut().zip(blocks).enumerate() {
                *pad ^=
                    block.mask(base::choice(*self.delta, self.direction.width(), bit).ct_eq(&choice).into());
            }
        }
        let forest =
            Punctured::from_transfers(self.direction.shape(), &transcript, *self.delta, &chosen, &check)
                .ok_or(Error::CheckFailed("OT trees"))?;
        Ok(Keeper { direction: self.direction, forest, challenges: Challenges::new(&transcript, trees) })
    }
}

/// Derives each batch's challenge from the whole set-up and from the batch's corrections.
struct Challenges([u8; 32]);

impl Challenges {
    fn new(transcript: &[u8; 32], trees: &[u8]) -> Self {
        Self(
            blake3::Hasher::new_derive_key("blindnotary 1 ot setup")
                .update(transcript)
                .update(trees)
                .finalize()
                .into(),
        )
    }

    fn of(&self, batch: u64, corrections: &[u8]) -> [u8; 32] {
        // The corrections come first, where they line up with the hash's vectorised chunks.
        blake3::Hasher::new_keyed(&self.0).update(corrections).update(&batch.to_le_bytes()).finalize().into()
    }
}

/// A hash of a batch's whole message. Its challenge already covers the corrections.
fn batch_hash(challenge: &[u8; 32], response: &[u8]) -> [u8; 32] {
    blake3::Hasher::new_derive_key("blindnotary 1 ot batch")
        .update(challenge)
        .update(response)
        .finalize()
        .into()
}

/// The holder's side of a batch of OTs.
pub struct Batch {
    /// Bit i is in byte i / 8, at position i % 8.
    pub bits: Vec<u8>,
    /// The bits' MACs.
    pub macs: Vec<Gf128>,
    /// For [`Keeper::extend`].
    pub message: Vec<u8>,
    /// A hash of the set-up, the batch's number and its message, which together fix the bits.
    pub hash: [u8; 32],
}

/// The party that gets bits and MACs.
pub struct Holder {
    forest: Forest,
    challenges: Challenges,
}

impl Holder {
    /// Grows trees and encrypts them under base OTs: every bit's pad for choice 0, then for choice 1, and so on.
    fn grow(direction: Direction, transcript: [u8; 32], pads: &[Gf128]) -> (Self, Vec<u8>) {
        let mut forest = Forest::grow(direction.shape(), &transcript, &mut Prg::from_os());
        let mut trees = Vec::with_capacity(direction.trees_len());
        let transfers = forest.transfers();
        for (choice, pads) in pads.chunks(base::BITS).enumerate() {
            for (bit, (pair, &pad)) in transfers.iter().zip(pads).enumerate() {
                trees.extend((pair[choice >> (bit % direction.width()) & 1] ^ pad).to_bytes());
            }
        }
        let check = forest.leaf_check();
        trees.extend_from_slice(bytemuck::cast_slice(&check.sums));
        trees.extend(check.commitment);
        forest.prune();
        (Self { forest, challenges: Challenges::new(&transcript, &trees) }, trees)
    }

    /// A hash of the set-up's messages. With a batch's message, it fixes that batch's bits.
    pub fn setup_hash(&self) -> [u8; 32] {
        self.challenges.0
    }

    /// Makes `count` OTs, a multiple of 8.
    ///
    /// Batches may come in any order, but a repeated `batch` repeats the bits.
    pub fn extend(&self, batch: u64, count: usize) -> Batch {
        let expansion = self.forest.expand(batch, count.div_ceil(128));
        let challenge = self.challenges.of(batch, &expansion.corrections);
        let response = expansion.respond(&challenge);
        let bits = bytemuck::cast_slice(&expansion.bits)[..count.div_ceil(8)].to_vec();
        let mut macs = expansion.rows.into_columns();
        macs.truncate(count);
        let message = [&expansion.corrections[..], &response.bits, &response.digest].concat();
        Batch { bits, macs, hash: batch_hash(&challenge, &message[expansion.corrections.len()..]), message }
    }
}

/// The party that gets keys.
pub struct Keeper {
    direction: Direction,
    forest: Punctured,
    challenges: Challenges,
}

impl Keeper {
    /// The difference between a key and the MAC of a one. All 128 bits are random.
    pub fn delta(&self) -> Gf128 {
        self.forest.delta()
    }

    /// The length of the message that makes `count` OTs.
    pub fn message_len(&self, count: usize) -> usize {
        self.direction.message_len(count)
    }

    /// The same as [`Holder::setup_hash`].
    pub fn setup_hash(&self) -> [u8; 32] {
        self.challenges.0
    }

    /// Checks the message of [`Holder::extend`] and returns the `count` keys and [`Batch::hash`].
    pub fn extend(&self, batch: u64, count: usize, message: &[u8]) -> Result<(Vec<Gf128>, [u8; 32]), Error> {
        const MALFORMED: Error = Error::Malformed("batch of OTs");
        let (rest, digest) = message.split_last_chunk::<32>().ok_or(MALFORMED)?;
        let (corrections, bits) = rest.split_last_chunk().ok_or(MALFORMED)?;
        let rows = self.forest.expand(batch, count.div_ceil(128), corrections).ok_or(MALFORMED)?;
        let challenge = self.challenges.of(batch, corrections);
        let expected = rows.digest(&challenge, self.delta(), bits);
        if !bool::from(expected.ct_eq(digest)) {
            return Err(Error::CheckFailed("batch of OTs"));
        }
        let mut keys = rows.into_columns();
        keys.truncate(count);
        Ok((keys, batch_hash(&challenge, &message[corrections.len()..])))
    }
}
