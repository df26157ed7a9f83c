//! Raft's types, and how they are written down.

pub mod format;
pub mod plan;
pub mod types;
