//! What the tests of the binary share: a cluster with a bank, and the ways to run a command.

#![allow(dead_code, unused_imports, reason = "each test program uses only a part")]

mod borrowing;
mod clocked;
mod observing;
mod ran;
mod restoring;
mod stage;

pub use borrowing::whole_body;
pub use clocked::Clocked;
pub use ran::{BINARY, Ran, blindnotary};
pub use restoring::{adopt_everywhere, on_replica};
pub use stage::{BALANCE, NOTARY, PATIENCE, Stage, until};
