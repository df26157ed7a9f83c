//! Small-field VOLE from all-but-one seeds (Roy, "SoftSpokenOT", 2022).
//!
//! One party grows a [`Forest`] of seed trees. The other learns every leaf but one of each tree, as a
//! [`Punctured`] forest, and the missing leaves' indices spell its `delta`. Both then expand their leaves, and
//! for each position the first gets a random bit and a MAC, and the second a key: `mac = key ^ bit * delta`.
//!
//! OT extension punctures the forest by oblivious transfer, at a secret `delta`. VOLE-in-the-head opens it at
//! a hashed one. docs/spec/primitives.md is the specification.

mod expand;
mod forest;
mod rows;
#[cfg(test)]
mod tests;
mod tree;

pub use expand::Expansion;
pub use forest::{Forest, LeafCheck, Punctured, Shape};
pub use rows::{Response, Rows};

/// Blocks of 128 positions that each expansion adds, and spends on hiding its bits in the consistency check.
pub const MASK_BLOCKS: usize = 2;
