//! Runs many generated banks, and prints each false verdict and a table of totals.

use std::{collections::BTreeMap, path::PathBuf, process::ExitCode};

use anstream::println;
use anyhow::{Context, Result};
use clap::Parser;
use layouts::{Effort, Outcome};
use rayon::prelude::*;

/// Drafts templates for generated banks, and compares each verdict with the truth. Exits with 1 if one is false
#[derive(Parser)]
struct Args {
    /// The blindnotary command to test
    program: PathBuf,
    /// The first bank's seed. Each further bank has the next
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many banks to generate
    #[arg(long, default_value_t = 100)]
    count: u64,
    #[command(flatten)]
    effort: Effort,
    /// Also print each layout, and why each draft or honest borrower was refused
    #[arg(long)]
    verbose: bool,
    /// Keep each bank's pages, template and commands in this folder, under its seed
    #[arg(long, value_name = "FOLDER")]
    keep: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    let program = args.program.canonicalize().context("can't find the program")?;
    let run = |seed: u64| {
        let scratch = tempfile::tempdir()?;
        let folder = args.keep.as_deref().unwrap_or(scratch.path()).join(seed.to_string());
        let outcome = layouts::run(&program, seed, &folder, args.effort);
        outcome.inspect(|it| report(seed, it, args.verbose)).with_context(|| format!("seed {seed}"))
    };
    let seeds = args.seed..args.seed.saturating_add(args.count);
    let outcomes: Vec<Outcome> = seeds.into_par_iter().map(run).collect::<Result<_>>()?;
    let mut families: BTreeMap<&str, Vec<&Outcome>> = BTreeMap::new();
    for outcome in &outcomes {
        families.entry(&outcome.family).or_default().push(outcome);
        families.entry("Total").or_default().push(outcome);
    }
    println!(
        "| Claim | Banks | Refused drafts | Answers | Verdicts | Insertions | False | Honest borrowers | Proofs | Changed | Beyond officers | Late amendments | Banks with over 3 |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|---|---|---|");
    for (family, outcomes) in families {
        let columns: [fn(&Outcome) -> usize; 12] = [
            |_| 1,
            |it| it.refused_draft.iter().count(),
            |it| it.answers,
            |it| it.judged,
            |it| it.insertions,
            |it| it.false_verdicts.len(),
            |it| it.honest,
            |it| it.proved,
            |it| it.changed,
            |it| it.beyond_officers,
            |it| it.late_amendments,
            |it| (it.late_amendments > 3).into(),
        ];
        let sums = columns.map(|count| outcomes.iter().copied().map(count).sum::<usize>().to_string());
        println!("| {family} | {} |", sums.join(" | "));
    }
    Ok(ExitCode::from(u8::from(outcomes.iter().any(|it| !it.false_verdicts.is_empty()))))
}

fn report(seed: u64, outcome: &Outcome, is_verbose: bool) {
    let family = &outcome.family;
    for verdict in &outcome.false_verdicts {
        let note = if verdict.was_sampled { "" } else { ", which no sample had" };
        println!("{seed}: {family}: FALSE: {}{note}", verdict.cause);
    }
    if is_verbose {
        println!("{seed}: {family}: {}", outcome.layout);
        outcome.refused_draft.iter().for_each(|reason| println!("{seed}: {family}: no draft: {reason}"));
        outcome.refusals.iter().for_each(|reason| println!("{seed}: {family}: {reason}"));
    }
}
