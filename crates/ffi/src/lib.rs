//! Proving and verifying, for Python, Kotlin and Swift. UniFFI writes each language's side from this interface.
//!
//! The forms and the defaults are the libraries' own, and so the command's. Every call blocks, except a flow's.

mod budget;
mod failure;
mod flow;
mod forks;
mod pending;
mod prove;
mod stack;
mod tables;
mod verify;

pub use budget::Budget;
pub use failure::Failure;
pub use flow::{BorrowerFlow, FlowHost, FlowSettings, HostError};
pub use pending::PendingProof;
pub use prove::{
    CaptureStore, Disclosed, Disclosure, PageRequest, Proof, Prover, ProverSettings, Resolve, disclose,
};
pub use verify::{Expected, Verdict, verify};

uniffi::setup_scaffolding!("blindnotary");
