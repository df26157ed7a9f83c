//! The part of a proof that depends on nothing, done while the prover waits for something else.

use blindnotary_crypto::{Gf128, Prg, RUN, Secret};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::layout::{FOREST, FOREST_IF_LARGE, LARGE, SEGMENT_BLOCKS};
use crate::vole::{Forest, Shape};

/// How many blocks of each forest are expanded ahead, in this order. A relation's size decides which one it
/// takes. The first is the cheaper and the more usual; the second's share covers a page of 32 KB.
const SHARES: [(Shape, usize); 2] = [(FOREST, LARGE), (FOREST_IF_LARGE, 23 * SEGMENT_BLOCKS / 4)];

/// A forest, and the salt that it was grown with. It may be opened only once.
pub(super) struct Salted {
    pub salt: [u8; 32],
    pub forest: Forest,
}

impl Salted {
    pub fn grow(shape: Shape, prg: &mut Prg) -> Self {
        let mut salt = [0; 32];
        prg.fill_bytes(&mut salt);
        Self { forest: Forest::grow(shape, &salt, prg), salt }
    }
}

/// A generator's key, and a block whose low half is its stream. A proof's salt shows that generator's output,
/// so with a fixed stream one search for keys would serve against all proofs.
type Seed = [Gf128; 2];

/// One of a seed's independent generators.
fn generator([key, stream]: &Seed, number: u64) -> Prg {
    Prg::stream(*key, stream.0 as u64 ^ number)
}

/// One of [`SHARES`], as far as it has come.
struct Share {
    shape: Shape,
    blocks: usize,
    seed: Zeroizing<Seed>,
    grown: Option<Salted>,
    done: usize,
}

impl Share {
    fn new((shape, blocks): (Shape, usize), seed: Seed) -> Self {
        Self { shape, blocks, seed: seed.into(), grown: None, done: 0 }
    }

    fn is_left(&self) -> bool {
        self.done < self.blocks
    }

    fn forest(&mut self) -> &mut Forest {
        let grow = || Salted::grow(self.shape, &mut generator(&self.seed, 0));
        &mut self.grown.get_or_insert_with(grow).forest
    }

    /// What marks the next piece as this seed's, and as no other piece of it.
    fn label(&self) -> [u8; 16] {
        generator(&self.seed, 1 + self.done as u64).block().to_bytes()
    }

    /// Moves past the next piece, and returns its stream and its first block in that.
    fn advance(&mut self) -> (u64, usize) {
        let place = ((self.done / SEGMENT_BLOCKS) as u64, self.done % SEGMENT_BLOCKS);
        self.done += RUN;
        place
    }

    fn next_piece(&mut self) -> Secret<u8> {
        let label = self.label();
        let (stream, start) = self.advance();
        [&label[..], &self.forest().sums(stream, start)].concat().into()
    }

    fn accept(&mut self, piece: &[u8]) -> bool {
        let Some((label, sums)) = piece.split_first_chunk::<16>() else { return false };
        let fits = bool::from(label.ct_eq(&self.label())) && sums.len() == self.shape.sums_len();
        if fits {
            let (stream, start) = self.advance();
            self.forest().keep_sums(stream, start, sums);
        }
        fits
    }
}

/// Fresh randomness for [`Relation::prove_from`](super::Relation::prove_from), expanded as far as there was time.
///
/// It takes up to 14 MB, and is wiped on drop. Without AES instructions it is half of a proof's work.
#[derive(Default)]
pub struct HeadStart {
    shares: [Option<Share>; SHARES.len()],
    /// What another thread has made of this very proof, if it did all the work. Only the caller can read it.
    pub finished: Zeroizing<Vec<u8>>,
}

impl HeadStart {
    /// The length of [`Self::seeds`].
    pub const SEEDS_LEN: usize = SHARES.len() * size_of::<Seed>();

    /// Does a few milliseconds of the work, unless none is left, and says whether it did.
    pub fn step(&mut self) -> bool {
        self.step_with(&mut Prg::from_os())
    }

    pub(super) fn step_with(&mut self, prg: &mut Prg) -> bool {
        let Some(share) = self.shares(prg).find(|share| share.is_left()) else { return false };
        if share.grown.is_none() {
            share.forest();
        } else {
            let (stream, start) = share.advance();
            let sums = share.forest().sums(stream, start);
            share.forest().keep_sums(stream, start, &sums);
        }
        true
    }

    /// The seeds from which a thread that shares no memory with this one can compute [`Self::pieces`]. They and
    /// the pieces are as secret as the keys that the proof will hide.
    pub fn seeds(&mut self) -> Zeroizing<[u8; Self::SEEDS_LEN]> {
        self.seeds_with(&mut Prg::from_os())
    }

    pub(super) fn seeds_with(&mut self, prg: &mut Prg) -> Zeroizing<[u8; Self::SEEDS_LEN]> {
        let mut seeds = Zeroizing::new([0; Self::SEEDS_LEN]);
        for (bytes, share) in seeds.chunks_mut(size_of::<Seed>()).zip(self.shares(prg)) {
            bytes.copy_from_slice(bytemuck::bytes_of(&*share.seed));
        }
        seeds
    }

    /// All the work of the head start that has these [seeds](Self::seeds), for its [`Self::accept`].
    pub fn pieces(seeds: &[u8; Self::SEEDS_LEN]) -> impl Iterator<Item = Secret<u8>> {
        SHARES.into_iter().zip(seeds.chunks(size_of::<Seed>())).flat_map(|(share, seed)| {
            let mut share = Share::new(share, bytemuck::pod_read_unaligned(seed));
            std::iter::from_fn(move || share.is_left().then(|| share.next_piece()))
        })
    }

    /// Takes `piece` if it is the next of this head start's, and says whether it did. Its sums are trusted.
    pub fn accept(&mut self, piece: &[u8]) -> bool {
        self.shares
            .iter_mut()
            .flatten()
            .find(|share| share.is_left())
            .is_some_and(|share| share.accept(piece))
    }

    /// Every share, with a seed from `prg` for any that has none.
    fn shares(&mut self, prg: &mut Prg) -> impl Iterator<Item = &mut Share> {
        let slots = self.shares.iter_mut().zip(SHARES);
        slots.map(|(slot, share)| slot.get_or_insert_with(|| Share::new(share, [prg.block(), prg.block()])))
    }

    /// Gives up the forest of this shape along with its seed, or grows one.
    pub(super) fn take(&mut self, shape: Shape, prg: &mut Prg) -> Salted {
        let share = self.shares.iter_mut().find_map(|slot| slot.take_if(|share| share.shape == shape));
        share.and_then(|share| share.grown).unwrap_or_else(|| Salted::grow(shape, prg))
    }
}
