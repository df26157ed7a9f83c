//! An exhaustive check of a bounded model of one session. It is also run with each guard taken out, and must then fail.
//!
//! `cargo test -p blindnotary-log --lib model -- --nocapture` prints the state counts and the counterexamples.

mod checker;
mod order;
