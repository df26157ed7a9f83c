//! Notaries as real processes, with a real log, met by borrowers that can stop or stray at any step.

mod admission;
mod blindness;
mod borrower;
mod clocks;
mod clones;
mod keys;
mod operation;
mod relay;
mod release;
#[path = "../rig/mod.rs"]
mod rig;
#[allow(dead_code, reason = "only the way to start a server is used")]
#[path = "../servers/interop/stock.rs"]
mod stock;
mod trace;
mod web;
