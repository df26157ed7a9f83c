//! The code's fixed, public permutations, and how to apply the long one without leaving the cache.
//!
//! Its far end is cut into pieces. Each tree's elements are made where they lie sorted by their pieces, and join those
//! in runs, so only accesses within one tree or one piece are scattered.

use std::ops::Range;
use std::sync::LazyLock;

use blindnotary_crypto::{Gf128, Prg};
use bytemuck::{Pod, bytes_of, cast_slice, cast_slice_mut, pod_read_unaligned};

use super::{BATCH, LEAVES, TREES};

/// The elements that the long permutation moves.
pub(super) const LENGTH: usize = 2 * BATCH;
/// The first trees, whose elements only enter those of later trees.
pub(super) const LEAD: usize = TREES - LENGTH / LEAVES;
/// Two pieces, one in use and one on its way, fit the second-level cache with room to spare.
pub(super) const PIECE: usize = 8192;
pub(super) const PIECES: usize = LENGTH / PIECE;
/// How many of a tree's elements join each piece, on average.
pub(super) const SHARE: usize = LEAVES / PIECES;
/// Elements that are copied to a piece when fewer join it, as nearly always. A fixed length needs no jumps.
pub(super) const STRIDE: usize = SHARE * 3 / 2;
/// Room for a tree, and for every other [`Place`] that 16 bits can spell, so that none needs a test.
pub(super) const WINDOW: usize = (1 << u16::BITS) / size_of::<Gf128>() + 16;

pub(super) static ROUTES: LazyLock<Routes> = LazyLock::new(Routes::new);

/// Independent and uniform permutations.
pub(super) struct Shuffles {
    /// For each tree, the order in which it sums up the elements of the tree before it.
    pub orders: Vec<Vec<u32>>,
    /// Which input of the Reed-Muller codes each element becomes, after the [`LEAD`].
    pub long: Vec<u32>,
}

impl Shuffles {
    pub fn new() -> Self {
        let seed = blake3::derive_key("blindnotary 1 silent code", &[]);
        let mut prg = Prg::new(Gf128::from_bytes(seed.as_chunks().0[0]));
        let blocks = std::iter::repeat_with(|| bytemuck::pod_collect_to_vec::<_, u32>(&prg.blocks(256)));
        let mut words = blocks.flatten();
        let orders = (0..TREES).map(|_| shuffle(LEAVES, &mut words)).collect();
        Self { orders, long: shuffle(LENGTH, &mut words) }
    }

    /// The piece that an element of a tree joins, unless the tree is in the [`LEAD`].
    fn piece(&self, tree: usize, element: usize) -> Option<usize> {
        tree.checked_sub(LEAD).map(|tree| self.long[tree * LEAVES + element] as usize / PIECE)
    }

    /// The element that has each leaf of a tree. The leaves are all alike, so they go to the elements in the order of
    /// their pieces.
    pub fn elements(&self, tree: usize) -> Vec<usize> {
        let mut by_piece = [const { Vec::new() }; PIECES];
        (0..LEAVES).for_each(|element| by_piece[self.piece(tree, element).unwrap_or(0)].push(element));
        by_piece.concat()
    }
}

/// Fisher and Yates's method.
fn shuffle(len: usize, words: &mut impl Iterator<Item = u32>) -> Vec<u32> {
    let mut places: Vec<u32> = (0..len as u32).collect();
    for count in (2..=len as u32).rev() {
        // Without the rejected products, every choice has the same number of words.
        let rejected = count.wrapping_neg() % count;
        let mut products = words.by_ref().map(|word| u64::from(word) * u64::from(count));
        let product = products.find(|&product| product as u32 >= rejected).expect("the stream has no end");
        places.swap(count as usize - 1, (product >> 32) as usize);
    }
    places
}

/// A place in a tree, kept as a block's offset in bytes, which spares each access a shift.
#[derive(Clone, Copy, Default)]
pub(super) struct Place(u16);

impl Place {
    fn new(place: usize) -> Self {
        Self((place * size_of::<Gf128>()) as u16)
    }

    #[inline(always)]
    fn bytes<T>(self) -> Range<usize> {
        let offset = usize::from(self.0) * size_of::<T>() / size_of::<Gf128>();
        offset..offset + size_of::<T>()
    }

    #[inline(always)]
    pub fn of<T: Pod>(self, tree: &[T; WINDOW]) -> T {
        pod_read_unaligned(&cast_slice(tree)[self.bytes::<T>()])
    }

    #[inline(always)]
    pub fn set<T: Pod>(self, tree: &mut [T; WINDOW], element: T) {
        cast_slice_mut(tree)[self.bytes::<T>()].copy_from_slice(bytes_of(&element));
    }
}

/// A place in a piece, scaled to fill its 16 bits, so that none is out of bounds.
#[derive(Clone, Copy, Default)]
pub(super) struct Turn(u16);

impl Turn {
    const SCALE: usize = (1 << u16::BITS) / PIECE;

    fn new(turn: usize) -> Self {
        Self((turn * Self::SCALE) as u16)
    }

    #[inline(always)]
    pub fn of<T: Pod>(self, piece: &[T; PIECE + STRIDE]) -> T {
        let turn = usize::from(self.0);
        if size_of::<T>() != Self::SCALE * size_of::<u16>() {
            return piece[turn / Self::SCALE];
        }
        // Left to the address, the scaling is free. The compiler would do it in a vector, and then take that apart.
        pod_read_unaligned(cast_slice(&cast_slice::<_, u16>(piece)[turn..turn + Self::SCALE]))
    }
}

/// The [`Shuffles`], as steps that each stay in the cache.
pub(super) struct Routes {
    /// For each tree and a spare one: where each term of the running sum is in the tree before, and the leaf that
    /// takes the sum so far.
    steps: Vec<[Place; 2]>,
    /// For each tree, where the elements of each piece start, and then their end.
    starts: Vec<[u16; PIECES + 1]>,
    /// For each input of the Reed-Muller codes, how many elements joined its piece before it.
    turns: Vec<Turn>,
}

impl Routes {
    fn new() -> Self {
        let shuffles = Shuffles::new();
        let mut routes = Self {
            steps: Vec::with_capacity((TREES + 1) * LEAVES),
            starts: vec![[0; PIECES + 1]; TREES],
            turns: vec![Turn::default(); LENGTH],
        };
        let mut passed = [0; PIECES];
        let mut places = [Place::default(); LEAVES];
        for (tree, (order, starts)) in shuffles.orders.iter().zip(&mut routes.starts).enumerate() {
            let before = places;
            for (leaf, element) in shuffles.elements(tree).into_iter().enumerate() {
                places[element] = Place::new(leaf);
                if let Some(piece) = shuffles.piece(tree, element) {
                    let end = shuffles.long[(tree - LEAD) * LEAVES + element];
                    routes.turns[end as usize] = Turn::new(passed[piece]);
                    passed[piece] += 1;
                    starts[piece + 1] += 1;
                }
            }
            (0..PIECES).for_each(|piece| starts[piece + 1] += starts[piece]);
            routes.steps.extend(order.iter().zip(places).map(|(&from, to)| [before[from as usize], to]));
        }
        routes.steps.extend([[Place::default(); 2]; LEAVES]);
        routes
    }

    /// A tree's steps, in as many parts as there are pieces.
    #[inline(always)]
    pub fn steps(&self, tree: usize) -> &[[[Place; 2]; SHARE]; PIECES] {
        &self.steps.as_chunks().0.as_chunks().0[tree]
    }

    /// The elements of a tree that join a piece. The [`LEAD`] has none.
    #[inline(always)]
    pub fn segment(&self, tree: usize, piece: usize) -> Range<usize> {
        self.starts[tree][piece].into()..self.starts[tree][piece + 1].into()
    }

    /// The turn of each place of one piece.
    pub fn turns(&self, piece: usize) -> &[Turn; PIECE] {
        &self.turns.as_chunks().0[piece]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shuffles_are_fixed_and_distinct_permutations() {
        let Shuffles { mut orders, long } = Shuffles::new();
        orders.push(long);
        for mut sorted in orders.clone() {
            sorted.sort_unstable();
            assert!((0..).zip(sorted).all(|(place, end)| place == end));
        }
        assert_eq!(orders.iter().collect::<std::collections::HashSet<_>>().len(), TREES + 1);
        assert_eq!(&blake3::hash(bytemuck::cast_slice(&orders.concat())).to_hex()[..16], "b7a5a42110b898ea");
    }
}
