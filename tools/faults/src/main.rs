//! The `faults` command.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anstream::{eprintln, print};
use anyhow::{Context, Result};
use clap::Parser;
use faults::load::{Load, Target, Workload, start_banks};
use faults::local::{self, Scenario};
use faults::{
    check,
    record::{Fault, Record},
};

/// Break a fleet under load, and check that it kept its promises
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Start a fleet on this machine, break it under load, and check the record
    Run {
        #[command(flatten)]
        scenario: Scenario,
        #[command(flatten)]
        workload: Workload,
        /// A new folder for the record [default: a temporary one, kept if a check fails]
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        #[command(flatten)]
        rules: Rules,
    },
    /// Put load on a test fleet anywhere and write the record, while you do the breaking
    Load {
        /// The operator's folder, with the notaries' credentials still in DIR/nodes
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        workload: Workload,
        /// How long borrowers keep coming. SIGINT ends that sooner
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        /// Begin with this many borrowers at once, which should be more than the fleet has room for
        #[arg(long, value_name = "N")]
        crowd: Option<usize>,
        /// Where the eight banks listen, from this port up. The fleet's relays must allow harbor.test on the first four
        #[arg(long, value_name = "IP:PORT")]
        banks: Option<SocketAddr>,
        /// The region that this machine is in. Borrowers whom another region serves are then reported apart
        #[arg(long, value_name = "REGION")]
        from: Option<String>,
        /// A new folder for the record
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Hold a record against the promises
    Check {
        /// The record's folder
        record: PathBuf,
        /// A JSON list of the faults that you made, as in history.json, by the load's clock. A halt that it
        /// doesn't explain then counts as a stall
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
        #[command(flatten)]
        rules: Rules,
    },
}

#[derive(clap::Args)]
struct Rules {
    /// Report the failover times without judging them, for a machine that is small or busy
    #[arg(long)]
    untimed: bool,
}

fn main() -> Result<ExitCode> {
    let kept = match Command::parse() {
        Command::Run { scenario, workload, out, rules } => {
            let scratch = tempfile::Builder::new().prefix("faults-").tempdir()?;
            let dir = out.as_deref().unwrap_or(scratch.path());
            local::run(&testbed::binary()?, &scenario, &workload, dir)?;
            let kept = judge(&Record::load(dir)?, &rules)?;
            if !kept && out.is_none() {
                eprintln!("The record is in {}", scratch.keep().display());
            }
            kept
        }
        Command::Load { dir, workload, seconds, crowd, banks, from, out } => {
            let target = Target {
                binary: testbed::binary()?,
                dir,
                detours: HashMap::new(),
                regions: Default::default(),
                home: from,
            };
            let load = Load::start(target, start_banks(banks)?, &workload, &out)?;
            load.send_borrowers();
            crowd.into_iter().for_each(|size| load.crowd(size));
            let wait =
                async { tokio::time::timeout(Duration::from_secs(seconds), tokio::signal::ctrl_c()).await };
            tokio::runtime::Runtime::new()?.block_on(wait).unwrap_or(Ok(()))?;
            load.finish()?;
            true
        }
        Command::Check { record, faults, rules } => {
            let mut record = Record::load(&record)?;
            if let Some(path) = faults {
                let read = || anyhow::Ok(serde_json::from_slice::<Vec<Fault>>(&std::fs::read(&path)?)?);
                record
                    .history
                    .faults
                    .extend(read().with_context(|| format!("can't read {}", path.display()))?);
                record.history.halts_declared = true;
            }
            judge(&record, &rules)?
        }
    };
    Ok(if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Prints every verdict, and says whether all that count hold.
fn judge(record: &Record, rules: &Rules) -> Result<bool> {
    let promises = check::promises(record)?;
    let mut timing = check::timing(record);
    if rules.untimed {
        timing.promise = "Failover times, not judged";
        timing.evidence.append(&mut timing.violations);
    }
    let verdicts = || promises.iter().chain([&timing]);
    verdicts().for_each(|verdict| print!("{verdict}"));
    Ok(verdicts().all(check::Verdict::holds))
}
