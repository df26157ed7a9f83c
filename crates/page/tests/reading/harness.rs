//! An honest prover and a lying one.

use std::fmt::Debug;

use blindnotary_error::Result;
use blindnotary_http::tape::{SHOWN, Tape};
use proptest::{
    collection::vec,
    prelude::*,
    sample::Index,
    test_runner::{Config, RngSeed},
};

pub use crate::verifier::{concluded, reading, reading_as};

pub const JSON: &str = "application/json";
pub const HTML: &str = "text/html";
pub const XHTML: &str = "application/xhtml+xml";

/// PROPTEST_CASES sets another number of cases.
pub fn config(cases: u32) -> Config {
    let cases = std::env::var("PROPTEST_CASES").map_or(cases, |cases| cases.parse().unwrap());
    Config { cases, rng_seed: RngSeed::Fixed(5), failure_persistence: None, ..Config::default() }
}

/// Runs to show or to hide, against what an honest prover would.
pub type Lies = Vec<Vec<(Index, usize, bool)>>;

pub fn lies() -> impl Strategy<Value = Lies> {
    vec(vec((any::<Index>(), prop_oneof![1..3usize, 1..40usize], any::<bool>()), 1..4), 8)
}

/// Checks that an honest prover convinces the verifier of what the open page says, and that no
/// other choice of hidden bytes convinces it of anything else. Gives the open page's answer.
pub fn read_every_way<T: PartialEq + Debug>(
    text: impl AsRef<[u8]>,
    lies: &Lies,
    read: impl Fn(&mut Tape) -> Result<T>,
) -> Option<T> {
    let text = text.as_ref();
    let truth = read(&mut Tape::open(text)).ok();
    let mut plan = Tape::planning(text);
    assert_eq!(read(&mut plan).ok(), truth);
    if truth.is_some() {
        assert_eq!(concluded(text, &plan.hidden(), &read), truth);
    }
    for lie in lies.iter().filter(|_| !text.is_empty()) {
        let mut is_hidden: Vec<_> =
            (0..text.len()).map(|at| truth.is_some() && plan.mark(at) != SHOWN).collect();
        for (start, len, hide) in lie {
            is_hidden.iter_mut().skip(start.index(text.len())).take(*len).for_each(|byte| *byte = *hide);
        }
        let hidden: Vec<_> = (0..text.len()).filter(|&at| is_hidden[at]).map(|at| at..at + 1).collect();
        let conclusion = concluded(text, &hidden, &read);
        assert!(conclusion.is_none() || conclusion == truth, "{conclusion:?} with {hidden:?} hidden");
    }
    truth
}

/// The pattern that `recorded.jsonl` has for a page that an author `saw`, and those of its rows.
pub fn recorded(saw: &str) -> (String, Vec<String>) {
    let lines = include_str!("recorded.jsonl").lines();
    let mut all = lines.map(|line| serde_json::from_str::<(String, String, Vec<String>)>(line).unwrap());
    all.find(|it| it.0 == saw).map(|(_, pattern, rows)| (pattern, rows)).expect(saw)
}
