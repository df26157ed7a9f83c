//! Raft's types, and how they are written down.

pub(crate) mod format;
pub(crate) mod plan;
pub(crate) mod types;
