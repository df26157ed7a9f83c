//! `blindnotary revoke`

use std::time::Duration;

use blindnotary_log::LogError;
use blindnotary_net::FleetDir;
use blindnotary_trust::{Entry, Revocation, Scope};
use clap::ArgGroup;
use serde_json::json;
use tokio::time::Instant;

use crate::deploy::authority::{Authority, Location, TRUST_FILE, read_trust, write_trust};
use crate::failure::{Failure, Party};
use crate::{deploy, output::Output};

const PATIENCE: Duration = Duration::from_secs(10);

/// Withdraw a member's authority for good: add a revocation to trust.json and to the log
#[derive(clap::Args)]
#[command(group(ArgGroup::new("why").required(true)))]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// The member to revoke
    #[arg(long, required_unless_present = "publish")]
    name: Option<String>,
    /// Its key was never in doubt, so every proof that it signed stays valid
    #[arg(long, group = "why")]
    retired: bool,
    /// Its key may be stolen: void its proofs from this UTC date or time on, or `always` if you can't tell
    #[arg(long, group = "why", value_name = "TIME", value_parser = theft_time)]
    compromised_since: Option<u64>,
    /// Its key may be stolen: void its proofs from this log index on
    #[arg(long, group = "why", value_name = "INDEX")]
    from_index: Option<u64>,
    /// Only sign and update trust.json, on a machine that can't reach the log
    #[arg(long)]
    offline: bool,
    /// Only give the log and trust.json each other's revocations, and date trust.json anew. Needs no root key
    #[arg(long, group = "why", conflicts_with_all = ["name", "offline", "root_key"])]
    publish: bool,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let fleet = FleetDir::load(&args.location.dir)?;
    if let Some(index) = args.from_index.filter(|_| !args.offline) {
        crate::block_on(check_index(&fleet, index))?;
    }
    if let Some(name) = &args.name {
        let theft = args.compromised_since.map(Scope::CompromisedSince);
        let scope = theft.or(args.from_index.map(Scope::FromIndex)).unwrap_or(Scope::Retired);
        Authority::open(&args.location)?.revoke(name, scope)?;
    }
    let next = if args.offline {
        "Next, run revoke --publish where the log is reachable."
    } else {
        let _lock = args.location.lock()?;
        crate::block_on(publish(&fleet))?;
        "The log holds every revocation."
    };
    let trust = read_trust(&fleet)?;
    let lines: String =
        trust.revocations().iter().map(|it| format!("{} is {}.\n", it.name, it.scope)).collect();
    output.result(
        &json!({ "revocations": trust.revocations(), "published": !args.offline }),
        format_args!("{lines}{next} Unless the member was only retired, give lenders the new {TRUST_FILE}. Take its address out of fleet.toml, if it is there."),
    )
}

/// An index beyond the log's end would spare a thief until the log got there. A log that can't be reached
/// mustn't hold up the revocation, and [`publish`] checks again.
async fn check_index(fleet: &FleetDir, index: u64) -> Result<(), Failure> {
    let status = deploy::operator_log(fleet)?.status(Instant::now() + PATIENCE).await;
    let Some(size) = status.ok().map(|status| status.size).filter(|&size| index > size) else {
        return Ok(());
    };
    Err(Failure::usage(format!("--from-index {index} is beyond the log's end, which is {size}")))
}

/// Either side may be from a backup, so each gets what only the other has.
async fn publish(fleet: &FleetDir) -> Result<(), Failure> {
    let unreachable = |error| {
        let message =
            format!("{TRUST_FILE} has the revocations, but the log may not ({error}); run revoke --publish");
        Failure::log_unavailable(message).retry_after(PATIENCE)
    };
    let mut trust = read_trust(fleet)?;
    let log = deploy::operator_log(fleet)?;
    let mut refused = Ok(());
    for revocation in trust.revocations() {
        let entry = Entry::Revocation(Box::new(revocation.clone()));
        match log.append(&entry, Instant::now() + PATIENCE).await {
            Ok(_) => {}
            // One that must wait for an upgrade mustn't keep a later one, of a stolen key, out of the log.
            Err(error @ LogError::Refused(_)) => refused = refused.and(Err(error)),
            Err(error) => return Err(unreachable(error)),
        }
    }
    let status = log.status(Instant::now() + PATIENCE).await.map_err(unreachable)?;
    for revocation in status.revocations {
        trust.add_revocation(revocation).map_err(|error| Failure::new("log_invalid", Party::Log, error))?;
    }
    let barred = check_barred(trust.revocations(), status.size);
    write_trust(fleet, trust)?;
    refused.map_err(unreachable).and(barred)
}

/// Fails if a log of `size` entries still serves a revoked member. Its index was then signed unchecked, or
/// the log was restored from a shorter copy.
fn check_barred(revocations: &[Revocation], size: u64) -> Result<(), Failure> {
    let is_spared = |member: &&Revocation| !revocations.iter().any(|any| any.bars(member.key, size));
    let Some(Revocation { name, scope, .. }) = revocations.iter().find(is_spared) else { return Ok(()) };
    let message = format!(
        "{name} can still sign: it is {scope}, and the log has only {size} entries. \
         Revoke it again, with --compromised-since or --retired"
    );
    Err(Failure::local("revocation_ahead", message))
}

/// A time in the future would leave the thief's proofs valid.
fn theft_time(text: &str) -> Result<u64, String> {
    if text == "always" {
        return Ok(0);
    }
    match crate::utc::parse(text).map_err(|expected| format!("{expected}, or `always`"))? {
        time_ms if u128::from(time_ms) <= crate::now().as_millis() => Ok(time_ms),
        _ => Err("that time is in the future".into()),
    }
}
