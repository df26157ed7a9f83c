//! Loads a log of real replica processes, and prints one line of figures for each round.

mod archive;
mod history;
mod local;
mod traffic;

use std::{num::NonZeroUsize, path::PathBuf, sync::Arc, time::Duration};

use anstream::println;
use anyhow::{Context, Result};
use archive::Archive;
use blindnotary_net::{Credentials, FleetDir, disk};
use blindnotary_trust::{Entry, Role, Root, Scope};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use history::History;
use local::{Event, Local, Outcome};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use traffic::{Notary, Traffic, deadline};

/// Thousands of stand-ins share this process, and with glibc's allocator a fifth of its time went there.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Measures the issuance log alone. Every append waits for its receipt and verifies it.
///
/// Without --fleet, the log lives in a temporary folder (TMPDIR), which is removed afterwards.
#[derive(Parser)]
struct Args {
    /// Replica processes
    #[arg(long, default_value_t = 5)]
    replicas: usize,
    /// Load the running replicas of the fleet in this operator's folder, which must hold root.key.
    /// The entries stay in its log for good, so use a fleet founded for the purpose
    #[arg(long, value_name = "DIR", conflicts_with_all = ["replicas", "rounds"])]
    fleet: Option<PathBuf>,
    /// Simulated notaries, each with its own key and connections
    #[arg(long, default_value = "20")]
    notaries: NonZeroUsize,
    /// Attestations a second, in a Poisson stream. Each is two appends
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The longest time from a session's admission to its commitment. Each id is backdated by a random part of it
    #[arg(long, value_name = "MS", default_value_t = 2000)]
    session_ms: u64,
    /// The length of a round
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=3600))]
    seconds: u64,
    /// What happens a second into each round
    #[arg(long, value_delimiter = ',', default_value = "steady")]
    rounds: Vec<Event>,
    /// How many times to go through the rounds
    #[arg(long, default_value_t = 1)]
    repeat: usize,
    /// Begin with a log of about this many entries, of commitments and attestations
    #[arg(long, default_value_t = 0)]
    entries: u64,
    /// Begin with a log in which every notary has had a new key each hour, for this many days
    #[arg(long, default_value_t = 0)]
    days: u64,
    /// Put two to the power of this many of those entries in each file. At 4, 2,441,408 entries make as many files as
    /// ten billion do
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(4..=16))]
    height: u8,
    /// Begin by revoking this many former members
    #[arg(long, default_value_t = 0)]
    revocations: u64,
    /// Run `log archive` meanwhile, and say after each round how far behind it was
    #[arg(long, value_name = "STORE", conflicts_with = "fleet")]
    archive: Option<archive::Store>,
    /// With --fleet, write that beginning to this replica's empty data folder, and exit. Then restore the log from that folder
    #[arg(long, value_name = "FILE", requires = "fleet")]
    found: Option<PathBuf>,
}

/// The median, the 99th and 99.9th percentiles and the greatest, in milliseconds.
fn spread(times: impl IntoIterator<Item = Duration>) -> [f64; 4] {
    let mut times: Vec<_> = times.into_iter().collect();
    times.sort_unstable();
    let all = &times[..];
    let slowest_tenth = &times[times.len() * 9 / 10..];
    [(all, 50), (all, 99), (slowest_tenth, 99), (all, 100)].map(|(times, percent)| {
        testbed::percentile(times, percent).map_or(f64::NAN, |time| time.as_secs_f64() * 1e3)
    })
}

#[tokio::main]
async fn main() -> Result<()> {
    let args = Args::parse();
    let mut local = args.fleet.is_none().then(|| Local::start(args.replicas)).transpose()?;
    let dir = args.fleet.as_deref().or(local.as_ref().map(Local::dir)).context("no fleet")?;
    let fleet = FleetDir::load(dir)?;
    let root =
        Root::new(disk::read_key(&dir.join("root.key"))?, &fleet.name, fleet.replicas.len().try_into()?)?;
    let enroll = |number| root.enroll(&format!("load-{number}"), Role::Notary, None).map(Credentials::from);
    let notaries: Vec<_> = (0..args.notaries.get()).map(enroll).collect::<Result<_, _>>()?;
    let history = History::new(notaries.clone(), args.entries, args.days, args.height);
    if let Some(config) = &args.found {
        return history.found(&blindnotary_log::ReplicaConfig::load(config)?).await;
    }
    if args.entries + args.days > 0 {
        local.as_mut().context("with --fleet, --entries and --days need --found")?.fill(&history).await?;
    }
    let joins = stream::iter(notaries).map(|notary| Notary::join(notary, &fleet.replicas, args.session_ms));
    let traffic = Arc::new(Traffic::new(joins.buffered(16).try_collect().await?, args.rate));
    traffic.remember(history.sample());
    for number in 0..args.revocations {
        let former = root.enroll(&format!("former-{number}"), Role::Notary, None)?;
        let revocation = Entry::Revocation(Box::new(root.revoke(former.certificate(), Scope::Retired)));
        traffic.log().append(&revocation, deadline()).await?;
    }
    let archive =
        local.as_ref().zip(args.archive).map(|(local, store)| Archive::start(&local.cluster, store));
    let archive = archive.transpose()?;
    local.as_mut().map(Local::usage);

    println!(
        "{:27}{:^28}{:^14}{:^19}{:^25}",
        "", "receipt, ms", "lookup, ms", "largest replica", "the event"
    );
    println!(
        "round      entries attest/s    p50    p99  p99.9    max    p50    p99  cores  MiB  B/ent      s  peak MiB entries/s"
    );
    for event in args.rounds.repeat(args.repeat) {
        let begun = Instant::now();
        let length = Duration::from_secs(args.seconds);
        let (busy, is_busy) = watch::channel(event != Event::Idle);
        let loaded = if event == Event::Idle { Duration::ZERO } else { length };
        let load = tokio::spawn(traffic.clone().issue(loaded, is_busy));
        let watched = archive.clone().map(|archive| tokio::spawn(archive.watch(length)));
        let fault = async {
            sleep(if event == Event::Idle { length } else { Duration::from_secs(1) }).await;
            let outcome =
                if let Some(local) = &mut local { local.suffer(event, &traffic).await } else { Ok(None) };
            busy.send_replace(false);
            outcome
        };
        let (mut waits, lookups, outcome) =
            tokio::try_join!(async { load.await? }, traffic.look_up(loaded), fault)?;
        let seconds = begun.elapsed().as_secs_f64();

        let entries = traffic.log().status(deadline()).await?.size;
        let rate = waits.len() as f64 / seconds;
        // These take their own time, and the rest of the round would dilute their effect.
        if let (Event::Wipe | Event::Audit | Event::Scrub, Some(outcome)) = (event, &outcome) {
            waits.retain(|(begun, _)| outcome.during.contains(begun));
        }
        let [p50, p99, p999, max] = spread(waits.iter().flat_map(|(_, waits)| *waits));
        let [found_p50, found_p99, ..] = spread(lookups);
        let usage = local.as_mut().map(Local::usage).map_or(String::new(), |usage| {
            let cores = usage.cpu_seconds / seconds;
            let bytes = usage.disk_bytes / entries as f64;
            format!("{cores:>7.3}{:>5.0}{bytes:>7.0}", usage.memory_mib)
        });
        let outcome = outcome.map_or(String::new(), |Outcome { during, peak_mib, rate }| {
            let rate = rate.map_or(String::new(), |rate| format!("{rate:>10.0}"));
            format!("{:>7.2}{peak_mib:>10.0}{rate}", (during.end - during.start).as_secs_f64())
        });
        let name = format!("{event:?}").to_lowercase();
        println!(
            "{name:<8}{entries:>10}{rate:>9.0}{p50:>7.2}{p99:>7.2}{p999:>7.1}{max:>7.1}\
             {found_p50:>7.2}{found_p99:>7.2}{usage}{outcome}"
        );
        if let Some(watched) = watched {
            println!("{}", watched.await??);
        }
    }
    Ok(())
}
