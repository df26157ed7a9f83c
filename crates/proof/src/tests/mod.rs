//! Tests that need the layers' insides: a prover that lies, and the parsers beside other people's.

mod cache_reports;
#[path = "../../tests/fixture/mod.rs"]
mod fixture;
mod forgeries;
mod guards;
mod handshakes;
mod liar;
mod lies;
mod linking;
mod markers;
mod modes;
mod reports;
mod requests;
mod selectors;
mod shaped;
mod stored;
mod templates;
mod verdicts;
