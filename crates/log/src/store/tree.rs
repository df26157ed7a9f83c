//! RFC 6962 trees: their nodes, roots and audit paths.

use blindnotary_trust::Digest;
use tlog_tiles::{Hash, node_hash};

/// The root of a complete subtree: the `number`th one, from the left, that has `2^level` leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    pub level: u8,
    pub number: u64,
}

/// Every node above a row of hashes, level by level.
#[derive(Clone, Default)]
pub struct Tree(Vec<Vec<Digest>>);

impl Tree {
    pub fn push(&mut self, mut hash: Digest) {
        for level in 0.. {
            if self.0.len() == level {
                self.0.push(Vec::new());
            }
            let nodes = &mut self.0[level];
            nodes.push(hash);
            match nodes[..] {
                [.., left, right] if nodes.len().is_multiple_of(2) => hash = join(left, right),
                _ => break,
            }
        }
    }

    pub fn level(&self, level: u8) -> &[Digest] {
        self.0.get(usize::from(level)).map_or(&[], Vec::as_slice)
    }

    /// The tree hash of the whole row.
    pub fn root(&self) -> Digest {
        let peaks = root(self.level(0).len() as u64, |node| self.get(node).ok_or(()));
        peaks.expect("a tree has its own peaks")
    }

    /// A node, if it is complete.
    pub fn get(&self, node: Node) -> Option<Digest> {
        self.level(node.level).get(usize::try_from(node.number).ok()?).copied()
    }
}

impl FromIterator<Digest> for Tree {
    fn from_iter<I: IntoIterator<Item = Digest>>(hashes: I) -> Self {
        let mut tree = Self::default();
        hashes.into_iter().for_each(|hash| tree.push(hash));
        tree
    }
}

/// The tree hash of the first `size` leaves.
pub fn root<E>(size: u64, read: impl Fn(Node) -> Result<Digest, E>) -> Result<Digest, E> {
    Ok(edge(size, u64::BITS as u8, &read)?.unwrap_or(tlog_tiles::EMPTY_HASH.0))
}

/// The ragged right edge of a tree of `size` leaves: its peaks under the level `below`, joined from the right.
fn edge<E>(size: u64, below: u8, read: &impl Fn(Node) -> Result<Digest, E>) -> Result<Option<Digest>, E> {
    (0..below).filter(|level| (size >> level) % 2 == 1).try_fold(None, |right, level| {
        let left = read(Node { level, number: (size >> level) - 1 })?;
        Ok(Some(right.map_or(left, |right| join(left, right))))
    })
}

fn join(left: Digest, right: Digest) -> Digest {
    node_hash(Hash(left), Hash(right)).0
}

/// The audit path of leaf `index` among the first `size`, from its sibling upwards.
pub fn audit_path<E>(
    index: u64,
    size: u64,
    read: impl Fn(Node) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    let mut path = Vec::new();
    for level in 0..size.next_power_of_two().ilog2() as u8 {
        let number = (index >> level) ^ 1;
        if number < size >> level {
            path.push(read(Node { level, number })?);
        } else if number << level < size {
            path.extend(edge(size, level, &read)?);
        }
    }
    Ok(path)
}
