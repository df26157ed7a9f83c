//! Whole sessions between the two parties in one thread, honest and not.

pub(crate) mod cheat;
mod cheaters;
pub(crate) mod harness;
mod hashes;
mod honest;
mod rules;
