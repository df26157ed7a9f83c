//! The machine's rules, on a simulated clock. `crates/cli/tests/prove/flow` has it with a real prover, and `web/test`
//! in real browsers.

mod asks;
mod counts;
mod logins;
mod phones;
mod posts;
mod reports;
mod requests;
mod reviews;
mod sim;
mod troubles;
mod walks;
