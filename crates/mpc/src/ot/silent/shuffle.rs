//! The code's fixed, public permutations, and how to apply the long one without leaving the cache.
//!
//! A tree's elements overwrite those of the tree before. They are then dealt to *pieces*, by where the long
//! permutation takes them and in that order. So every scattered access is within one tree, or among the lines
//! that each tree last gave to one piece.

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
/// Elements that are dealt to a piece when fewer join it, as they mostly do. A fixed length needs no jumps.
pub(super) const STRIDE: usize = 36;
/// Room for a piece, and for what the last tree deals past its end.
pub(super) const PIECE_ROOM: usize = PIECE + STRIDE;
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
    pub fn of<T: Pod>(self, piece: &[T; PIECE_ROOM]) -> T {
        let turn = usize::from(self.0);
        if size_of::<T>() != Self::SCALE * size_of::<u16>() {
            return piece[turn / Self::SCALE];
        }
        // Left to the address, the scaling is free. The compiler would do it in a vector, and then take that apart.
        pod_read_unaligned(cast_slice(&cast_slice::<_, u16>(piece)[turn..turn + Self::SCALE]))
    }
}

/// What the [`Shuffles`] do with one tree.
#[derive(Clone)]
pub(super) struct Route {
    /// The place of each element, which is that of the last term of its running sum.
    pub places: [Place; LEAVES],
    /// Where the elements of each piece start in `dealt`, and then their end. The [`LEAD`] has none.
    starts: [u16; PIECES + 1],
    /// The places in the order that the long permutation gives their elements, and some spare ones.
    dealt: [Place; LEAVES + STRIDE],
}

impl Route {
    /// How many elements join a piece, and the places from the first of them on.
    #[inline(always)]
    pub fn share(&self, piece: usize) -> (usize, &[Place]) {
        let [start, end] = [self.starts[piece], self.starts[piece + 1]].map(usize::from);
        (end - start, &self.dealt[start..])
    }
}

/// The [`Shuffles`], as steps that each stay in the cache.
pub(super) struct Routes {
    pub trees: Vec<Route>,
    /// For each input of the Reed-Muller codes, where its piece has it.
    pub turns: Vec<Turn>,
}

impl Routes {
    fn new() -> Self {
        let Shuffles { orders, long } = Shuffles::new();
        let mut route = Route {
            places: std::array::from_fn(Place::new),
            starts: [0; PIECES + 1],
            dealt: [Place::default(); LEAVES + STRIDE],
        };
        let mut routes = Self { trees: vec![route.clone()], turns: vec![Turn::default(); LENGTH] };
        routes.trees.reserve_exact(TREES - 1);
        for order in &orders[1..] {
            let before = route.places;
            route.places.iter_mut().zip(order).for_each(|(place, &from)| *place = before[from as usize]);
            routes.trees.push(route.clone());
        }

        let mut sources = vec![0; LENGTH];
        (0..).zip(long).for_each(|(element, end): (u32, u32)| sources[end as usize] = element);
        let trees = &mut routes.trees[LEAD..];
        for (piece, (sources, turns)) in sources.chunks(PIECE).zip(routes.turns.chunks_mut(PIECE)).enumerate()
        {
            trees.iter_mut().for_each(|route| route.starts[piece + 1] = route.starts[piece]);
            for &source in sources {
                let route = &mut trees[source as usize / LEAVES];
                route.dealt[usize::from(route.starts[piece + 1])] = route.places[source as usize % LEAVES];
                route.starts[piece + 1] += 1;
            }
            let mut next = [0; TREES - LEAD];
            let mut len = 0;
            for (next, route) in next.iter_mut().zip(&*trees) {
                *next = len;
                len += route.share(piece).0;
            }
            for (&source, turn) in sources.iter().zip(turns) {
                *turn = Turn::new(next[source as usize / LEAVES]);
                next[source as usize / LEAVES] += 1;
            }
        }
        routes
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
