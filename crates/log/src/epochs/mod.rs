//! What a program knows of the log's epochs, and so which replicas it may follow.
//!
//! A replica opens each connection with a [`Greeting`], and a caller that knows more answers with its own [`Known`].
//! Both carry the root's signature, so anyone may pass them on, and nobody can make them up.

mod carried;
pub(crate) mod files;
mod known;
mod memory;
pub(crate) mod rosters;
#[cfg(test)]
mod tests;

pub use carried::{Carried, log_carried_revocations};
pub use files::{read_epoch, read_restore, write_epoch};
pub(crate) use known::{Ended, Greeting, Known};
pub use memory::EpochMemory;
