//! The fault tester. Its three parts meet only in the [`record`]:
//!
//! | Part | Job |
//! |---|---|
//! | [`load`] | plays borrowers against a fleet anywhere, and writes down what they sent and got |
//! | [`local`] | starts a fleet on this machine, and breaks it while that load runs |
//! | [`check`] | holds a record against each promise |
//!
//! docs/spec/promises.md lists the promises, the faults and the checks.

pub mod check;
pub mod load;
pub mod local;
pub mod record;
