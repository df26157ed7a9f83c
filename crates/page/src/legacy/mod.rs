//! Selectors and their readers, for proofs of formats 1 to 4. **This module is frozen.**
//!
//! The questions that it asks of a tape are part of those formats, so a change here can stop a stored proof from opening.

pub mod amount;
pub(crate) mod coding;
pub(crate) mod found;
pub(crate) mod html;
pub(crate) mod json;
pub mod neighbours;
pub(crate) mod raw;
pub(crate) mod reader;
pub mod selector;
pub(crate) mod text;
pub(crate) mod threshold;
