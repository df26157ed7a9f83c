//! Runs the real replicas and the log's real client under simulated time, network and disks. Linux only.
//!
//! | Part | Job |
//! |---|---|
//! | `scenario` | draws a fleet and its faults from the seed, and ends with the checks |
//! | `faults`, `fleet`, `notary`, `operator` | what happens to the replicas, and what is asked of them |
//! | `cases` | staged runs, each for one rule that random faults seldom reach |
//! | `rollbacks` | rolls back any disks, and checks the recovery rule itself |
//! | `rosters`, `reseats` | change the number of seats, and check that rule across a change |
//! | `regions`, `pause` | measure receipts across regions, and how long they stop when the leader is lost |
//! | `early_outage` | cuts the power of a log that is just being founded |
//! | `promises`, `last_copies`, `late_status` | what must hold, and a check of the observer that records it |
//! | `world`, `network`, `disk`, `system_calls` | the simulated machines |
//! | `batch` | runs many seeds, each in a process of its own |

mod batch;
mod cases;
mod clones;
#[cfg(test)]
mod conversion;
#[cfg(test)]
mod copies;
mod damage;
mod disk;
mod early_outage;
mod faults;
mod fleet;
mod last_copies;
mod late_status;
mod leftovers;
mod network;
mod notary;
mod operator;
mod pause;
mod promises;
mod regions;
mod reseats;
mod restores;
mod rollbacks;
mod rosters;
mod scenario;
mod system_calls;
mod world;

use std::{
    fmt,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    sync::OnceLock,
};

use anstream::println;
use anyhow::Result;
use cases::Case;
use clap::{Args, Parser};
use faults::Fault;
use promises::{Promise, broken};
use tracing::{Event, Level, Subscriber, field::Field};
use tracing_subscriber::{
    Layer,
    filter::Targets,
    layer::{Context, SubscriberExt},
};

/// Runs the real log under simulated time, network and disks. A seed repeats its run exactly, in the same build.
#[derive(Parser)]
enum Command {
    /// Run many seeds, and list those that break a promise
    Run {
        /// The first seed
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many seeds
        #[arg(long, default_value_t = 300)]
        seeds: u64,
        /// How many run at once [default: one for each core]
        #[arg(long)]
        jobs: Option<NonZeroUsize>,
        /// Stop at the first seed that breaks a promise
        #[arg(long)]
        fail_fast: bool,
        #[command(flatten)]
        choice: Choice,
    },
    /// Run one seed, and print the hash of its trace
    Replay {
        seed: u64,
        /// What to log on the way, such as `log_sim=info,blindnotary_log=info,openraft=warn`
        #[arg(long, value_name = "FILTER")]
        log: Option<Targets>,
        #[command(flatten)]
        choice: Choice,
    },
    /// Measure both appends of a session from each of three regions, 80, 150 and 200 ms apart
    Regions {
        /// The region of each replica
        #[arg(long, value_delimiter = ',', default_value = "0,0,1,1,2", value_parser = clap::value_parser!(u8).range(..3))]
        sites: Vec<u8>,
        /// Decides, among other things, which replica is elected first
        #[arg(long, default_value_t = 0)]
        seed: u64,
    },
    /// Show what the observer makes of a status that comes late, without a restart and with one
    LateStatus,
    /// Show which seats a new log waits for after an outage
    EarlyOutage {
        /// The ms from its first leader to the outage
        after: u64,
    },
    /// Measure how long receipts stop after a loss, with five replicas in those regions. Times are in ms from the loss
    Pause {
        loss: pause::Loss,
        /// How long a freeze or a cut lasts, in ms
        #[arg(long, default_value_t = 5000)]
        lasts: u64,
        /// The share of the regions' distances, in percent
        #[arg(long, default_value_t = 100)]
        distance: u64,
        /// The usual time of a sync on every replica, in ms
        #[arg(long, default_value_t = 2)]
        sync: u64,
        #[arg(long, default_value_t = 0)]
        seed: u64,
        /// What to log on the way
        #[arg(long, value_name = "FILTER")]
        log: Option<Targets>,
    },
}

/// What happens in a run, if the seed is not to decide that.
#[derive(Args, Clone, Copy)]
#[group(multiple = false)]
struct Choice {
    /// Inflict this fault once, and no other
    #[arg(long, value_name = "FAULT")]
    only: Option<Fault>,
    /// Play this staged case
    #[arg(long)]
    case: Option<Case>,
    /// Change the number of seats among the faults of every run
    #[arg(long)]
    reseats: bool,
    /// Do that, and damage a disk and restore the log meanwhile
    #[arg(long)]
    tangled: bool,
}

/// Where this run's files are.
static FOLDER: OnceLock<PathBuf> = OnceLock::new();

/// Ends the process at once, from any point of a run.
fn exit(code: u8) -> ! {
    FOLDER.get().map(std::fs::remove_dir_all);
    std::process::exit(code.into())
}

fn main() -> Result<()> {
    blindnotary_net::raise_open_file_limit();
    match Command::parse() {
        Command::Run { from, seeds, jobs, fail_fast, choice } => {
            let jobs = jobs.map_or_else(std::thread::available_parallelism, Ok)?;
            let passed = batch::run(from..from.saturating_add(seeds), choice, jobs.get(), fail_fast)?;
            exit(if passed { 0 } else { promises::BROKEN })
        }
        Command::Replay { seed, log, choice } => {
            simulate(seed, [2, 5, 10][seed as usize % 3], log, async move |folder| match choice.case {
                Some(case) => case.play(folder).await,
                None => scenario::random(folder, choice).await,
            })
        }
        Command::Pause { loss, lasts, distance, sync, seed, log } => {
            simulate(seed, 2, log, move |folder| pause::measure(folder, loss, lasts, distance, sync))
        }
        Command::LateStatus => simulate(0, 2, None, late_status::observe),
        Command::EarlyOutage { after } => {
            simulate(0, 2, None, move |folder| early_outage::observe(folder, after))
        }
        Command::Regions { sites, seed } => simulate(seed, 1, None, |folder| {
            regions::measure(folder, sites.into_iter().map(usize::from).collect())
        }),
    }
}

fn simulate<F: Future<Output = String> + Send + 'static>(
    seed: u64,
    tick_ms: u64,
    log: Option<Targets>,
    scenario: impl FnOnce(PathBuf) -> F + Send + 'static,
) -> Result<()> {
    // In memory a real sync costs nothing.
    let parent = Some(Path::new("/dev/shm").to_owned()).filter(|path| path.is_dir());
    let folder = tempfile::tempdir_in(parent.unwrap_or_else(std::env::temp_dir))?.keep();
    FOLDER.get_or_init(|| folder.clone());
    let filter = log.unwrap_or_default();
    let errors = Targets::new().with_target("blindnotary_log", Level::ERROR);
    let elections = Targets::new().with_target(pause::ELECTIONS_TARGET, Level::INFO);
    let subscriber = tracing_subscriber::registry()
        .with(Lines(|line| println!("{} {line}", world::stamp())).with_filter(filter))
        .with(Lines(pause::note_election).with_filter(elections))
        .with(Lines(complain).with_filter(errors));
    tracing::subscriber::set_global_default(subscriber)?;
    std::panic::set_hook(Box::new(|panic| broken(Promise::Sound, panic.to_string().replace('\n', " "))));
    // A new thread has drawn no random bytes yet.
    let thread = std::thread::spawn(move || {
        system_calls::seed_thread(seed);
        let (summary, trace) = world::run(seed, tick_ms, scenario(folder));
        println!("{summary}, trace {trace:016x}");
        exit(0)
    });
    thread.join().map_err(|_| anyhow::anyhow!("the simulation panicked"))
}

/// A replica logs an error when it finds its folder damaged or its tree disputed, and only some cases give it cause.
fn complain(line: String) {
    // No recovery waits for a seat that has yet to vote. That seat then keeps its last batches, confirmed or not.
    let outage =
        line.split_once(" term=").filter(|(text, _)| text.starts_with("the log went on without this disk"));
    let outage = outage.and_then(|(_, fields)| fields.split(' ').next()?.parse::<u64>().ok());
    let is_sound = |machine: &world::Machine| {
        machine.is_running()
            && !machine.is_harmed
            && outage.is_none_or(|term| term >= machine.votes_from_term)
    };
    if world::world(|world| is_sound(&world.machines[world.current])) {
        broken(Promise::Sound, line);
    }
}

/// Turns each event into a line of text.
struct Lines(fn(String));

impl<S: Subscriber> Layer<S> for Lines {
    fn on_event(&self, event: &Event, _: Context<S>) {
        let mut parts = Vec::new();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
            "message" => parts.push(format!("{value:?}")),
            name => parts.push(format!("{name}={value:?}")),
        });
        self.0(parts.join(" "));
    }
}
