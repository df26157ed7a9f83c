//! Proofs without a template, in which the borrower selects what to show: a whole page, or parts of one.
//!
//! They have format 4. Selectors walk the partly hidden page, and what they ask of it is part of that format, so a
//! correction may lower a verdict but must never stop a stored proof from opening.

pub mod consent;
pub mod disclosure;
pub mod fields;
pub mod plan;
mod reading;
pub mod relation;
pub mod tapes;

pub use fields::Fields;
pub use reading::Reading;

/// The version of the format that is written.
pub const FORMAT: u8 = 4;
