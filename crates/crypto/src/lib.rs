//! Binary fields, batched AES and the vector kernels behind them.
//!
//! Each operation picks the widest instructions that the processor has, at run time, and otherwise runs
//! portable code. No path branches on secret data or indexes memory by it, unless its documentation says so.

#[cfg(target_endian = "big")]
compile_error!("blocks are reinterpreted as little-endian bytes");

mod ccr;
mod cipher;
mod dispatch;
mod gf128;
pub mod gf8;
mod kernel;
mod keystreams;
mod lanes;
mod planes;
mod prg;
mod products;
mod run;
mod secret;
mod tccr;
mod transpose;
mod triples;

pub use ccr::{Ccr, Row};
pub use cipher::Aes;
pub use dispatch::{portably, vectorized, widened};
pub use gf128::{Gf128, lift, xor_into};
pub use kernel::{prefetch, prefetch_after, prefetch_far, prefetch_lines};
pub use keystreams::Keystreams;
pub use lanes::{HashKey, Lanes, Vectorized};
pub use planes::Planes;
pub use prg::{Prg, random};
pub use products::{dot, mul_slices, scale};
pub use run::{MAX_RUNS, RUN, RUN_STRIDE, Run};
pub use secret::{Secret, wipe, wipe_slice};
pub use tccr::Tccr;
pub use transpose::transpose_rows;
pub use triples::TripleSums;
