//! The `fleet-sim` command.

use anstream::{print, println};
use clap::Parser;
use fleet_sim::Scenario;

fn main() -> anyhow::Result<()> {
    let scenario = Scenario::parse();
    print!("{}", fleet_sim::run(&scenario)?);
    println!("The fleet can make {:.1} proofs a second", scenario.fleet_capacity());
    Ok(())
}
