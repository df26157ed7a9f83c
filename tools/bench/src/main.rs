//! The benchmark: borrowers arrive, prove a page over their own links, and have their proofs checked.

mod args;
mod borrower;
mod job;
mod line;
mod load;
mod mix;
mod report;
mod stage;
mod template;
mod timeline;
mod usage;

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::process::ExitCode;
use std::sync::Arc;

use anstream::{print, println};
use anyhow::{Context, Result};
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::args::Args;
use crate::report::{Report, Sample};
use crate::stage::Stage;
use crate::usage::{Costs, Meter};

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let json = args.json;
    let report = if args.merge.is_empty() { run(args)? } else { Report::new(&read_samples(&args)?, None) };
    if json {
        println!("{}", serde_json::to_string(&report)?);
    }
    print!("{report}");
    Ok(if report.is_sound() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn run(args: Args) -> Result<Report> {
    // Every connection across a link takes a socket and four timers.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let create = |path| File::create(path).with_context(|| format!("can't write {path:?}"));
    let file = args.samples.as_ref().map(create).transpose()?;

    // Only threads that start after this share the new network.
    let internet = line::open_internet(&args)?;

    // Links get threads of their own, so that a borrower's arithmetic never holds up a packet.
    let links = tokio::runtime::Runtime::new()?;
    let borrowers = tokio::runtime::Runtime::new()?;
    let stage = Arc::new(Stage::set(args, links.handle().clone(), internet)?);
    let mut meter = Meter::new(stage.cluster.as_ref());
    borrowers.block_on(load::warm_up(&stage))?;
    meter.start();
    let samples = borrowers.block_on(load::run(&stage))?;
    let costs: Costs = meter.stop(&samples);

    if let Some(mut file) = file.map(BufWriter::new) {
        for sample in &samples {
            writeln!(file, "{}", serde_json::to_string(sample)?)?;
        }
        file.flush()?;
    }
    Ok(Report::new(&samples, Some(costs)))
}

fn read_samples(args: &Args) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    for path in &args.merge {
        let text = fs::read_to_string(path).with_context(|| format!("can't read {path:?}"))?;
        for line in text.lines() {
            let sample: Sample =
                serde_json::from_str(line).with_context(|| format!("{path:?} is not from --samples"))?;
            anyhow::ensure!(sample.version == report::VERSION, "{path:?} has version {}", sample.version);
            samples.push(sample);
        }
    }
    Ok(samples)
}
