//! The habits of servers in the field, each through the real binary and a real cluster.

mod handshakes;
mod hardened;
mod interop;
mod pages;
mod responses;
#[path = "../rig/mod.rs"]
mod rig;
