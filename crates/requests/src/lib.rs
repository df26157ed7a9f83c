//! A template's requests, apart from any notary: whether they may be sent, drafting them, and trying them out.
//!
//! Programs use `blindnotary_client`, which proves them.

pub mod answers;
pub mod approval;
pub mod draft;
pub mod renewal;
pub mod secrets;
pub mod sending;
pub mod trial;
pub mod values;
pub mod vetting;
