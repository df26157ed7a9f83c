//! Two-party computation between a borrower and a notary, secure against a cheater on either side.
//!
//! Each step runs by the cheapest method that keeps shares private, and each party then checks the
//! whole. docs/spec/primitives.md is the specification.

pub mod convert;
pub mod equality;
mod error;
pub mod gate;
mod link;
pub mod ot;

pub use error::Error;
pub use link::{Link, LinkError, MAX_FRAME, Run};
