//! When a response that can't be read yet is taken to have ended.

pub mod expectation;
pub mod marker;
pub mod silence;
