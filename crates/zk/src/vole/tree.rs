//! One GGM tree: each node is an AES key that encrypts its children.
//!
//! Nodes are numbered as in a heap: the root is 1, and n has the children 2n and 2n + 1.

use blindnotary_crypto::{Aes, Gf128};
use zeroize::Zeroizing;

pub(super) type Secrets = Zeroizing<Vec<Gf128>>;

/// What node `number` derives. The salt and number keep one guess from being tried on many nodes at once.
fn derive<const N: usize>(node: Gf128, number: usize, salt: Gf128) -> [Gf128; N] {
    Aes::new(node).encrypt_n(std::array::from_fn(|i| salt ^ Gf128((4 * number + i) as u128)))
}

fn swap_if(condition: bool, a: &mut Gf128, b: &mut Gf128) {
    let difference = (*a ^ *b).mask(condition);
    *a ^= difference;
    *b ^= difference;
}

/// Every node of a tree, indexed by number.
pub(super) fn grow(root: Gf128, depth: usize, salt: Gf128) -> Secrets {
    let mut nodes = Zeroizing::new(vec![Gf128::ZERO; 2 << depth]);
    nodes[1] = root;
    for n in 1..1 << depth {
        [nodes[2 * n], nodes[2 * n + 1]] = derive(nodes[n], n, salt);
    }
    nodes
}

/// The sum of every second node, from the first.
pub(super) fn alternate_sum(nodes: &[Gf128]) -> Gf128 {
    nodes.iter().step_by(2).fold(Gf128::ZERO, |sum, &node| sum ^ node)
}

/// Every leaf but `puncture`, with leaf x at position `x ^ puncture`. In that order the unknown node of each level
/// comes first and its sibling second, so no memory access depends on `puncture`.
///
/// `sibling(j, others)` gives the sibling at the level that decides bit j of a leaf's index. The other nodes on
/// its side are every second one of `others`.
pub(super) fn regrow(
    depth: usize,
    salt: Gf128,
    puncture: usize,
    sibling: impl Fn(usize, &[Gf128]) -> Gf128,
) -> Secrets {
    let mut nodes = Zeroizing::new(vec![Gf128::ZERO; 1 << depth]);
    for j in (0..depth).rev() {
        let parents = 1 << (depth - 1 - j);
        for p in (1..parents).rev() {
            let [mut left, mut right] = derive(nodes[p], parents + (p ^ (puncture >> (j + 1))), salt);
            swap_if((puncture >> j) & 1 == 1, &mut left, &mut right);
            (nodes[2 * p], nodes[2 * p + 1]) = (left, right);
        }
        nodes[1] = sibling(j, nodes.get(3..2 * parents).unwrap_or_default());
    }
    nodes
}

/// Turns each leaf, ordered as by [`regrow`], into a keystream seed and a 256-bit commitment.
pub(super) fn split(leaves: &[Gf128], salt: Gf128, puncture: usize) -> (Secrets, Vec<[Gf128; 2]>) {
    let (seeds, commitments) = (leaves.iter().enumerate())
        .map(|(p, &leaf)| {
            let [seed, low, high] = derive(leaf, leaves.len() + (p ^ puncture), salt);
            (seed, [low, high])
        })
        .unzip();
    (Zeroizing::new(seeds), commitments)
}

/// Moves the commitment at position p to `p ^ puncture`, in constant time.
pub(super) fn restore_order(commitments: &mut [[Gf128; 2]], puncture: usize) {
    for j in 0..commitments.len().ilog2() {
        for pair in commitments.chunks_exact_mut(2 << j) {
            let (left, right) = pair.as_flattened_mut().split_at_mut(2 << j);
            for (left, right) in left.iter_mut().zip(right) {
                swap_if((puncture >> j) & 1 == 1, left, right);
            }
        }
    }
}
