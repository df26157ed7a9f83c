//! Runs many seeds. Each gets a process, so that it starts from the same state as its replay.

use std::{cell::Cell, ops::Range, time::Duration};

use anstream::{eprintln, println};
use anyhow::Result;
use clap::ValueEnum;
use futures::{StreamExt, stream};
use tokio::{
    process::Command,
    time::{Instant, timeout},
};

use crate::Choice;

/// A run takes under a second. One that takes this long spins without letting simulated time pass.
const LIMIT: Duration = Duration::from_secs(300);

/// Prints a line for each seed that fails, and returns whether all passed.
#[tokio::main(flavor = "current_thread")]
pub async fn run(seeds: Range<u64>, choice: Choice, jobs: usize, fail_fast: bool) -> Result<bool> {
    let begun = Instant::now();
    let mut passed = 0;
    let failed = Cell::new(0);
    // Runs that are under way still finish, and so remove their files.
    let seeds = seeds.take_while(|_| !fail_fast || failed.get() == 0);
    let mut runs =
        stream::iter(seeds).map(async |seed| (seed, failure(seed, choice).await)).buffer_unordered(jobs);
    while let Some((seed, failure)) = runs.next().await {
        match failure? {
            None => passed += 1,
            Some(how) => {
                println!("seed {seed}: {how}");
                failed.update(|failed| failed + 1);
            }
        }
    }
    eprintln!("that took {:.0?}", begun.elapsed());
    println!("{passed} passed, {} failed", failed.get());
    Ok(failed.get() == 0)
}

async fn failure(seed: u64, choice: Choice) -> Result<Option<String>> {
    let mut replay = Command::new(std::env::current_exe()?);
    replay.args(["replay", &seed.to_string()]).kill_on_drop(true);
    replay.args(option("only", choice.only)).args(option("case", choice.case));
    replay.args(choice.reseats.then_some("--reseats")).args(choice.tangled.then_some("--tangled"));
    let Ok(output) = timeout(LIMIT, replay.output()).await else { return Ok(Some("it hangs".into())) };
    let output = output?;
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim().to_owned();
    Ok((!output.status.success()).then(|| if text.is_empty() { output.status.to_string() } else { text }))
}

fn option(name: &str, value: Option<impl ValueEnum>) -> Option<String> {
    Some(format!("--{name}={}", value?.to_possible_value()?.get_name()))
}
