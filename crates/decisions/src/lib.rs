//! What the borrower decides, with no sockets and no clock, and the errors that it reports.
//!
//! [`machine`] takes one request through a fleet. It asks [`choice`] whom to dial, and keeps within what [`login`] allows.
//! Programs use `blindnotary_client`, which carries these decisions out.

pub mod choice;
pub mod claims;
pub mod distance;
pub mod ending;
pub mod error;
pub mod login;
pub mod machine;
pub mod pulse;
pub mod watched;

pub use error::{Advice, Error, Kind, Party};
