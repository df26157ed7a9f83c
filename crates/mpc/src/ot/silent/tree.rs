//! Correlated GGM trees ("half trees"), a group at a time.
//!
//! A node's right child is its hash, and its left child is the rest, so every level has the same sum:
//! Δ for the keeper, and zero for the holder. Their nodes differ, by Δ, only on the path to the puncture.
//! There the holder adds a *repair* to both children.

use std::hint::black_box;

use blindnotary_crypto::{Ccr, Gf128, Lanes, Row, Vectorized, vectorized, wipe_slice, xor_into};

use super::check::LevelSums;
use super::{DEPTH, GROUP, LEAVES};

/// The levels that a group's trees grow side by side on their way to the encoder. Then one tree alone has enough nodes
/// to keep the cipher busy, and grows on by itself within the nearest cache.
const TOP: usize = if cfg!(target_family = "wasm") { 7 } else { 5 };
/// The blocks of working memory for those levels and one tree, for all levels but the last, and for whole trees.
pub(super) const TOP_ROOM: usize = (GROUP << TOP) + LEAVES / 2;
pub(super) const HALF_ROOM: usize = GROUP * LEAVES / 2;
pub(super) const WHOLE_ROOM: usize = GROUP * LEAVES;
/// Rows that are repaired, and then hashed while they are in the nearest cache.
const ROWS_AT_ONCE: usize = 32;

/// A block for each tree of a group, and each level but the first: the keeper's corrections, or the holder's repairs.
pub(super) type Levels = [Row; DEPTH - 1];

/// Each tree's puncture. Bit i is the holder's base bit for level i.
pub(super) type Punctures = [u16; GROUP];

/// Runs `$body` for the place of each register of a row.
macro_rules! along_row {
    (|$at:ident| $body:expr) => {
        for $at in (0..GROUP).step_by(L::WIDTH) {
            $body;
        }
    };
}
pub(super) use along_row;

/// Adds `term` to the first blocks.
#[inline(always)]
pub(super) fn add<L: Lanes>(blocks: &mut [Gf128], term: L) {
    (L::load(blocks) ^ term).store(blocks);
}

/// A group of trees. No address depends on a puncture.
pub(super) struct Grove<'a> {
    hash: Ccr,
    /// The room that they were given, with a tree to each column.
    nodes: &'a mut [Row],
    /// The levels that have grown side by side.
    depth: usize,
    /// Only the holder has these.
    punctures: Option<&'a Punctures>,
    /// [`Self::survey`] adds the sum of each level's right children. That turns the keeper's base keys into its
    /// corrections, and those plus the holder's base MACs into its repairs.
    pub levels: Levels,
}

impl<'a> Grove<'a> {
    /// The trees whose first level has these two nodes.
    pub fn new(
        room: &'a mut [Gf128],
        hash: Ccr,
        first: &[Row; 2],
        punctures: Option<&'a Punctures>,
        levels: &Levels,
    ) -> Self {
        let nodes = room.as_chunks_mut().0;
        nodes[..2].copy_from_slice(first);
        Self { hash, nodes, depth: 1, punctures, levels: *levels }
    }

    /// Grows every level side by side, completes [`Self::levels`], and appends the sums that are checked. Only a
    /// [`WHOLE_ROOM`] keeps the leaves.
    pub fn survey(&mut self, sums: &mut Vec<Row>) {
        for level in 1..DEPTH {
            let mut of_level = self.branch();
            xor_into(&mut self.levels[level - 1], &of_level.total);
            let repairs = self.punctures.map(|punctures| (punctures, &self.levels[level - 1]));
            of_level.append(level, repairs, sums);
        }
        if self.nodes.len() == LEAVES {
            self.repair();
        }
    }

    /// Grows the [`TOP`] levels side by side. A holder's [`Self::levels`] must be its repairs.
    pub fn sprout(&mut self) -> &mut Self {
        (1..TOP).for_each(|_| _ = self.branch());
        self.repair();
        self
    }

    /// Grows a level. Its repairs are left for later, when the next one reads it.
    fn branch(&mut self) -> LevelSums {
        let mut sums = LevelSums::default();
        let repair = self.due_repair();
        let (lefts, rights) = self.nodes.split_at_mut(1 << self.depth);
        vectorized(Branch { hash: &self.hash, lefts, rights, repair: repair.as_ref(), sums: &mut sums });
        self.depth += 1;
        sums
    }

    /// Repairs the last level that has grown.
    fn repair(&mut self) {
        if let Some(repair) = self.due_repair() {
            vectorized(RepairRows(&repair, &mut self.nodes[..1 << self.depth]));
        }
    }

    fn due_repair(&self) -> Option<Repair> {
        let blocks = *self.levels.get(self.depth.checked_sub(2)?)?;
        let parents = 1 << (self.depth - 1);
        let paths = self.punctures?.map(|puncture| in_both_halves(usize::from(puncture) % parents));
        // The optimiser must not see that the arithmetic on these is a comparison, or it may branch.
        Some(Repair { blocks, paths: black_box(paths), parents })
    }

    /// Adds one tree's leaves to `elements`, once the group has [sprouted](Self::sprout) or has been surveyed in a
    /// [`WHOLE_ROOM`].
    pub fn add_leaves(&mut self, tree: usize, elements: &mut [Gf128]) {
        let (grown, spare) = self.nodes.split_at_mut(1 << self.depth);
        if self.depth == DEPTH {
            return elements.iter_mut().zip(grown).for_each(|(element, row)| *element ^= row[tree]);
        }
        spare.as_flattened_mut().iter_mut().zip(grown).for_each(|(node, row)| *node = row[tree]);
        vectorized(OneTree {
            hash: &self.hash,
            nodes: spare,
            repairs: self.punctures.map(|punctures| (punctures[tree], &self.levels, tree)),
            elements: elements.as_chunks_mut().0,
        });
    }
}

impl Drop for Grove<'_> {
    fn drop(&mut self) {
        wipe_slice(&mut self.levels);
    }
}

#[inline(always)]
fn in_both_halves(number: usize) -> Gf128 {
    bytemuck::cast([number as u64; 2])
}

/// All ones in each lane where two small numbers, each [`in_both_halves`], are the same.
#[inline(always)]
fn equal<L: Lanes>(a: L, b: L) -> L {
    (a ^ b).add_halves(L::splat(Gf128(u128::MAX))).negative_halves()
}

/// What a holder adds to both children of each column's node on the path.
struct Repair {
    blocks: Row,
    /// The row of each column's node on the path.
    paths: Row,
    /// The rows of that node's level.
    parents: usize,
}

impl Repair {
    /// Repairs the children's rows from number `first` on.
    #[inline(always)]
    fn apply<L: Lanes>(&self, first: usize, rows: &mut [Row]) {
        let (blocks, paths) = (self.blocks, self.paths);
        for (number, row) in (first..).zip(rows) {
            let parent = L::splat(in_both_halves(number & (self.parents - 1)));
            along_row!(|at| add(
                &mut row[at..],
                L::load(&blocks[at..]) & equal(L::load(&paths[at..]), parent)
            ));
        }
    }
}

impl Drop for Repair {
    fn drop(&mut self) {
        wipe_slice(&mut self.blocks);
        wipe_slice(&mut self.paths);
    }
}

struct RepairRows<'a>(&'a Repair, &'a mut [Row]);

impl Vectorized for RepairRows<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        self.0.apply::<L>(0, self.1);
    }
}

/// Repairs a level of a group, and grows the next. Without room for the right children, it only sums them.
struct Branch<'a> {
    hash: &'a Ccr,
    lefts: &'a mut [Row],
    rights: &'a mut [Row],
    repair: Option<&'a Repair>,
    sums: &'a mut LevelSums,
}

impl Vectorized for Branch<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        let mut total = Row::default();
        for (first, lefts) in (0..).step_by(ROWS_AT_ONCE).zip(self.lefts.chunks_mut(ROWS_AT_ONCE)) {
            if let Some(repair) = self.repair {
                repair.apply::<L>(first, lefts);
            }
            L::hash_rows(
                self.hash,
                lefts,
                #[inline(always)]
                |number, left, hashes| {
                    along_row!(|at| add(&mut total[at..], L::load(&hashes[at..])));
                    self.sums.note::<L>(first + number, &total);
                    if let Some(right) = self.rights.get_mut(first + number) {
                        along_row!(|at| {
                            L::load(&hashes[at..]).store(&mut right[at..]);
                            add(&mut left[at..], L::load(&hashes[at..]));
                        });
                    }
                },
            );
        }
        self.sums.total = total;
    }
}

/// Grows one tree from its [`TOP`] levels on, in rows that have its nodes in order. The leaves go straight to
/// the elements.
struct OneTree<'a> {
    hash: &'a Ccr,
    nodes: &'a mut [Row],
    /// A holder's puncture, and the column of its repairs.
    repairs: Option<(u16, &'a Levels, usize)>,
    elements: &'a mut [Row],
}

impl Vectorized for OneTree<'_> {
    type Output = ();

    #[inline(always)]
    fn run<L: Lanes>(self) {
        const COLUMNS: [[u64; 2]; GROUP] = {
            let mut columns = [[0; 2]; GROUP];
            let mut column = 0;
            while column < GROUP {
                columns[column] = [column as u64; 2];
                column += 1;
            }
            columns
        };
        let columns: Row = bytemuck::cast(COLUMNS);
        let (low, high) = self.elements.split_at_mut(LEAVES / GROUP / 2);
        for level in TOP..DEPTH {
            // The repair in its column, and the number of its row.
            let mut repair = None;
            if let Some((puncture, levels, tree)) = self.repairs {
                let path = usize::from(puncture) % (1 << level);
                // The optimiser must not see that the arithmetic on these is a comparison, or it may branch.
                let [row, column] = black_box([in_both_halves(path / GROUP), in_both_halves(path % GROUP)]);
                let (block, mut blocks) = (L::splat(levels[level - 1][tree]), Row::default());
                along_row!(
                    |at| (block & equal(L::load(&columns[at..]), L::splat(column))).store(&mut blocks[at..])
                );
                repair = Some((blocks, L::splat(row)));
            }
            let (lefts, rights) = self.nodes.split_at_mut((1 << level) / GROUP);
            L::hash_rows(
                self.hash,
                lefts,
                #[inline(always)]
                |number, left, hashes| {
                    let mut hashes = *hashes;
                    if let Some((blocks, row)) = &repair {
                        let is_here = equal(*row, L::splat(in_both_halves(number)));
                        along_row!(|at| add(&mut hashes[at..], L::load(&blocks[at..]) & is_here));
                    }
                    if level < DEPTH - 1 {
                        along_row!(|at| {
                            L::load(&hashes[at..]).store(&mut rights[number][at..]);
                            add(&mut left[at..], L::load(&hashes[at..]));
                        });
                    } else {
                        along_row!(|at| {
                            add(&mut low[number][at..], L::load(&left[at..]) ^ L::load(&hashes[at..]));
                            add(&mut high[number][at..], L::load(&hashes[at..]));
                        });
                    }
                },
            );
        }
    }
}
