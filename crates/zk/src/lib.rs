//! Small-field VOLE, and zero-knowledge proofs about TLS records built on it.

pub mod parallel;
pub mod relation;
pub mod vole;
