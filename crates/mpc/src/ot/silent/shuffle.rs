//! The code's fixed, public permutations, and how to apply the long one without leaving the cache.
//!
//! Its far end is cut into pieces. Each tree's elements join their pieces in order, so only accesses within
//! one tree or one piece are scattered.

use std::sync::LazyLock;

use blindnotary_crypto::{Gf128, Prg};
use bytemuck::{Pod, cast_slice, pod_read_unaligned};

use super::{BATCH, LEAVES, TREES};

/// The elements that the long permutation moves.
pub(super) const LENGTH: usize = 2 * BATCH;
/// The first trees, whose elements only enter those of later trees.
pub(super) const LEAD: usize = TREES - LENGTH / LEAVES;
/// Two pieces, one in use and one on its way, fit the second-level cache with room to spare.
pub(super) const PIECE: usize = 8192;
pub(super) const PIECES: usize = LENGTH / PIECE;
/// Elements that join a piece with no test between them.
pub(super) const STRIDE: usize = 8;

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
    pub fn of<T: Copy>(self, tree: &[T; LEAVES]) -> T {
        tree[usize::from(self.0) / size_of::<Gf128>() % LEAVES]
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
        let offset = usize::from(self.0) * size_of::<T>() / Self::SCALE;
        pod_read_unaligned(&cast_slice(piece)[offset..offset + size_of::<T>()])
    }
}

/// The [`Shuffles`], as steps that each stay in the cache.
pub(super) struct Routes {
    /// Each tree's order, and a spare one.
    orders: Vec<Place>,
    /// Each tree's places, sorted by their piece, and a spare tree's.
    places: Vec<Place>,
    /// Where each piece starts among those, tree by tree, and then their end.
    starts: Vec<u32>,
    /// For each input of the Reed-Muller codes, how many elements joined its piece before it.
    turns: Vec<Turn>,
}

impl Routes {
    fn new() -> Self {
        let Shuffles { orders, long } = Shuffles::new();
        let spare = [Place::default(); LEAVES];
        let mut routes = Self {
            orders: orders.iter().flatten().map(|&place| Place::new(place as usize)).chain(spare).collect(),
            places: Vec::with_capacity(LENGTH + LEAVES),
            starts: vec![0],
            turns: vec![Turn::default(); LENGTH],
        };
        let mut passed = [0; PIECES];
        let mut segments = [const { Vec::new() }; PIECES];
        for ends in long.chunks(LEAVES) {
            for (place, &end) in ends.iter().enumerate() {
                let piece = end as usize / PIECE;
                segments[piece].push(Place::new(place));
                routes.turns[end as usize] = Turn::new(passed[piece]);
                passed[piece] += 1;
            }
            for segment in &mut segments {
                routes.places.append(segment);
                routes.starts.push(routes.places.len() as u32);
            }
        }
        routes.places.extend(spare);
        routes
    }

    pub fn order(&self, tree: usize) -> &[Place; LEAVES] {
        &self.orders.as_chunks().0[tree]
    }

    /// The places of all a tree's [segments](Self::segments), or of the first tree to have any.
    pub fn places(&self, tree: usize) -> &[Place; LEAVES] {
        &self.places.as_chunks().0[tree.saturating_sub(LEAD)]
    }

    /// For each piece: how many of a tree's elements join it, and their places, with more to fill the last stride.
    /// The [`LEAD`] has none.
    pub fn segments(&self, tree: usize) -> impl Iterator<Item = (usize, &[[Place; STRIDE]])> {
        let starts = tree.checked_sub(LEAD).map_or(&[][..], |tree| &self.starts[tree * PIECES..][..=PIECES]);
        starts.windows(2).map(|ends| {
            let len = (ends[1] - ends[0]) as usize;
            (len, &self.places[ends[0] as usize..].as_chunks().0[..len.div_ceil(STRIDE)])
        })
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
