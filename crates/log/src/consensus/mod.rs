//! Raft at work: its timing, its network, and the gate that guards a restarted replica.

pub(crate) mod gate;
pub mod lineage;
pub(crate) mod network;
pub(crate) mod peers;
pub(crate) mod reach;
pub(crate) mod settings;
pub mod starts;
pub(crate) mod tempo;
