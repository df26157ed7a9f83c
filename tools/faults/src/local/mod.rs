//! A whole run on this machine: a fleet, the load, and one fault after another.

mod disaster;
mod fault;
mod fleet;
mod grey;
mod reach;
mod restore;
mod saboteur;
mod storm;
mod upgrade;

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::{Context, Result, ensure};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use testbed::Regions;

use self::disaster::Archive;
pub use self::fault::{Cut, Disk, Fault, Grey, Plain, Reach, Victim};
use self::fleet::Testbed;
use self::saboteur::Saboteur;
use crate::load::{Load, Workload, start_banks};

/// The fleet, and what is done to it.
#[derive(Clone, Debug, clap::Args)]
pub struct Scenario {
    /// How many notaries
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(2..))]
    pub notaries: u8,
    /// How many log replicas
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(3..=9))]
    pub replicas: u8,
    /// Deal nodes and borrowers to regions with these round trips in ms, such as a:b=80,b:c=150,a:c=200
    #[arg(long, value_name = "A:B=MS,...")]
    pub distances: Option<Regions>,
    /// Do one fault of each sort, in place of all
    #[arg(long)]
    pub short: bool,
    /// Do just these faults, in this order
    #[arg(long, value_delimiter = ',', value_name = "FAULT,...", conflicts_with = "short")]
    pub only: Vec<Fault>,
    /// How many times to go through the faults
    #[arg(long, default_value_t = 1)]
    pub rounds: u16,
    /// Milliseconds of health between two faults
    #[arg(long, default_value_t = 3000, value_name = "MS")]
    pub calm: u64,
    /// The `blindnotary` of the previous release, which the faults `upgrade` and `upgrade-notaries` need
    #[arg(long, value_name = "FILE")]
    pub previous: Option<PathBuf>,
    /// Keep the archive for `lose-every-disk` in SeaweedFS, whose `weed` must be on the PATH [default: in a folder]
    #[arg(long)]
    pub s3: bool,
}

impl Scenario {
    fn deal(&self, workload: &Workload, rng: &mut ChaCha8Rng) -> Vec<Fault> {
        let round = |_| match (self.short, &self.only[..]) {
            (true, _) => Fault::sample(rng),
            (false, []) => {
                let mut all = Fault::all();
                all.retain(|fault| match fault {
                    Fault::Reach(Reach::LoseRegion) => self.distances.is_some(),
                    Fault::Reach(Reach::KillRelay | Reach::PauseRelay | Reach::SlowRelay) => workload.mixed,
                    _ => true,
                });
                all.shuffle(rng);
                all
            }
            (false, only) => only.to_vec(),
        };
        (0..self.rounds).flat_map(round).collect()
    }
}

/// Runs the scenario with `binary`, and leaves the record and the nodes' logs in `out`.
///
/// A fleet that doesn't recover ends the run early. That is a finding in the record, not an error.
pub fn run(binary: &Path, scenario: &Scenario, workload: &Workload, out: &Path) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(!workload.seed);
    let faults = scenario.deal(workload, &mut rng);
    if faults.iter().any(|fault| matches!(fault, Fault::Plain(Plain::Skew(_)) | Fault::Grey(Grey::ClockJump)))
    {
        fleet::check_faketime()?;
    }
    // Any one notary has room for four seconds of arrivals. A mixed load adds as many borrowers, who hold seats twice as long.
    let seats = 4 * usize::from(workload.rate).max(2) * if workload.mixed { 3 } else { 1 };
    let regions = scenario.distances.clone().unwrap_or_default();
    let banks = start_banks(None)?;
    let mut flags = regions.flags();
    if workload.mixed {
        flags.push("--relays=2".into());
        for bank in banks.values() {
            flags.push(format!("--allow={}:{}", bank.host(), bank.addr().port()));
            flags.push(format!("--resolve={}", bank.resolve()));
        }
    }
    let options = testbed::Options {
        notaries: scenario.notaries.into(),
        replicas: scenario.replicas.into(),
        notary_settings: vec![format!("max_sessions = {seats}"), "rotate_every_s = 20".into()],
        flags,
    };
    let begins_old = faults.first() == Some(&Fault::Upgrade);
    ensure!(
        faults.iter().skip(1).all(|fault| *fault != Fault::Upgrade),
        "`upgrade` can only be the first fault"
    );
    let mut fleet = Testbed::start(binary, scenario.previous.clone(), begins_old, regions, &options)?;
    let has_archive = faults.contains(&Fault::LoseEveryDisk);
    let mut archive = has_archive.then(|| Archive::start(&fleet, scenario.s3)).transpose()?;
    let load = Load::start(fleet.target(binary)?, banks, workload, out)?;
    if !begins_old {
        load.send_borrowers();
    }

    let capacity = seats * options.notaries;
    let start = Instant::now();
    for (number, fault) in (1..).zip(&faults) {
        sleep(Duration::from_millis(scenario.calm));
        let began = start.elapsed();
        // A generator for each fault, so that one's luck doesn't change the next.
        let rng = ChaCha8Rng::from_rng(&mut rng);
        let what = fault.to_string();
        let mut saboteur =
            Saboteur { fleet: &mut fleet, load: &load, rng, capacity, what, leader: String::new() };
        let outcome = inflict(&mut saboteur, archive.as_mut(), *fault);
        let [from, to] = [began, start.elapsed()].map(|time| time.as_secs_f64());
        eprintln!("{number:>3}/{} {from:>6.1} to {to:>6.1} s  {}", faults.len(), saboteur.what);
        if let Err(trouble) = outcome.with_context(|| saboteur.what.clone()) {
            load.complain(&trouble);
            break;
        }
    }
    load.finish()?;
    if has_archive {
        fs::copy(fleet.cluster.path("archiver.log"), out.join("archiver.log"))?;
    }
    for node in fleet.cluster.nodes() {
        fs::copy(&node.log, out.join(format!("{}.log", node.name)))?;
    }
    Ok(())
}

/// Does a fault to a healthy fleet, undoes it, and waits until the fleet is healthy again.
fn inflict(saboteur: &mut Saboteur<'_>, archive: Option<&mut Archive>, fault: Fault) -> Result<()> {
    saboteur.leader = saboteur.fleet.await_health()?;
    match fault {
        Fault::Plain(fault) => saboteur.inflict(fault)?,
        Fault::Grey(fault) => {
            grey::inflict(saboteur, fault)?;
            saboteur.fleet.spread()?;
        }
        Fault::Reach(fault) => reach::inflict(saboteur, fault)?,
        Fault::KillWithPin => saboteur.kill_with_pin()?,
        Fault::LoseEveryDisk => disaster::inflict(saboteur, archive.context("there is no archive")?)?,
        Fault::UpgradeNotaries => upgrade::notaries(saboteur)?,
        Fault::Upgrade => upgrade::whole_fleet(saboteur)?,
    }
    saboteur.fleet.await_health().map(drop)
}
