//! Proving and verifying, for Python and Kotlin. UniFFI writes both languages' sides from this interface.
//!
//! The forms and the defaults are the libraries' own, and so the command's. Every call blocks.

mod budget;
mod failure;
mod forks;
mod pending;
mod prove;
mod stack;
mod verify;

pub use budget::Budget;
pub use failure::Failure;
pub use pending::PendingProof;
pub use prove::{Disclosure, PageRequest, Proof, Prover, ProverSettings, Resolve};
pub use verify::{Expected, Verdict, verify};

uniffi::setup_scaffolding!("blindnotary");
