//! Raft at work: its timing, its network, and the gate that guards a restarted replica.

pub(crate) mod counters;
pub(crate) mod gate;
pub(crate) mod lineage;
pub(crate) mod network;
pub(crate) mod peers;
pub(crate) mod reach;
pub(crate) mod settings;
pub(crate) mod starts;
pub(crate) mod tempo;
