//! What a program knows of the log's epochs, and so which replicas it may follow.
//!
//! A replica opens each connection with a [`Greeting`], and a caller that knows more answers with its own [`Known`].
//! Both carry the root's signature, so anyone may pass them on, and nobody can make them up.

mod carried;
pub mod files;
mod known;
mod memory;
pub mod rosters;
mod seats;
#[cfg(test)]
mod tests;

pub use carried::Carried;
pub use files::{read_epoch, read_restore, write_epoch};
pub use known::{Ended, Greeting, Known};
pub use memory::EpochMemory;
pub use seats::Seats;
