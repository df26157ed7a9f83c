//! `blindnotary ticket`

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use blindnotary_log_client::LogClient;
use blindnotary_net::{Credentials, Endpoint, FleetDir, check_region};
use blindnotary_notary::Report;
use blindnotary_trust::{Role, Trust};
use serde_json::json;
use tokio::time::Instant;

use crate::deploy::authority::{TRUST_FILE, read_trust};
use crate::{deploy, failure::Failure, files, operator::log_failure, output::Output};

/// How long the log may take to say who is in service. It outlasts an election and a round of reports.
const PATIENCE: Duration = Duration::from_secs(5);

/// Sign a ticket that admits a tenant's borrowers, and print it or write a client.toml that holds it
#[derive(clap::Args)]
pub struct Args {
    /// The operator's folder
    #[arg(long)]
    dir: PathBuf,
    /// Whose share of the fleet the sessions use
    #[arg(long)]
    tenant: String,
    /// How long the ticket works, for any number of sessions
    #[arg(long, value_name = "DURATION", default_value = "15m", value_parser = humantime::parse_duration)]
    valid_for: Duration,
    /// The ticket issuer's credentials [default: DIR/issuer]
    #[arg(long, value_name = "FOLDER")]
    issuer: Option<PathBuf>,
    /// Write a borrower's client.toml here instead of printing the ticket
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// List every enrolled notary and relay, without asking the log which are in service
    #[arg(long, requires = "output")]
    offline: bool,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let mut fleet = FleetDir::load(&args.dir)?;
    let issuer =
        args.issuer.map_or_else(|| fleet.issuer(), |dir| Credentials::load(&dir, Role::TicketIssuer))?;
    if issuer.root() != fleet.root {
        return Err(Failure::usage("that issuer belongs to another fleet"));
    }
    // A marketplace's back end may hold only fleet.toml and its own key.
    let mut trust =
        if args.dir.join(TRUST_FILE).exists() { read_trust(&fleet)? } else { Trust::new(fleet.root) };
    trust.check_standing(issuer.certificate()).map_err(|error| {
        Failure::local("revoked", format!("{error}; enroll a new ticket issuer, and name it with --issuer"))
    })?;
    let ticket = deploy::mint_ticket(&issuer, &args.tenant, args.valid_for)?;
    let Some(path) = args.output else {
        return output.result(&json!({ "ticket": ticket }), &ticket);
    };
    if !args.offline
        && let Err(failure) = crate::block_on(list_those_in_service(&mut fleet, &mut trust))
    {
        if fleet.notaries.is_empty() && !fleet.registrars.is_empty() {
            return Err(failure);
        }
        output.note(format_args!("Listing every enrolled node, in service or not: {}.", failure.message));
    }
    if fleet.notaries.is_empty() {
        return Err(Failure::usage(
            "a client.toml needs a notary to start from; enroll one first, or start one",
        ));
    }
    files::write_secret(&path, deploy::client_config(&fleet, trust.revocations(), ticket).as_bytes())?;
    let [notaries, relays] = [&fleet.notaries, &fleet.relays].map(|addresses| fleet.listed(addresses));
    let result = json!({ "config": path.to_string_lossy(), "notaries": notaries, "relays": relays });
    output.result(&result, format_args!("Wrote {}.", path.display()))
}

/// Puts the nodes that take borrowers now in place of the enrolled ones. If a role has none, its enrolled ones stay.
/// Adds the log's revocations to `trust`.
async fn list_those_in_service(fleet: &mut FleetDir, trust: &mut Trust) -> Result<(), Failure> {
    let log = LogClient::anonymous(&fleet.replicas, crate::memory::fleets_epochs(fleet));
    let mut live = log.notaries(Instant::now() + PATIENCE).await.map_err(log_failure)?;
    let status = log.status(Instant::now() + PATIENCE).await.map_err(log_failure)?;
    trust.add_revocations(status.revocations).map_err(|error| Failure::local("trust", error))?;
    live.retain(|node| node.load.accepting && Endpoint::parse(&node.load.address).is_ok());
    for (role, listed) in [(Role::Notary, &mut fleet.notaries), (Role::Relay, &mut fleet.relays)] {
        let of_role = live.iter().filter(|node| node.role == role);
        let addresses: BTreeSet<_> = of_role.map(|node| node.load.address.clone()).collect();
        if !addresses.is_empty() {
            *listed = addresses.into_iter().collect();
        }
    }
    for node in live {
        let region = Report::parse(&node.load.detail).and_then(|report| report.region);
        fleet.regions.extend(region.filter(|it| check_region(it).is_ok()).map(|it| (node.load.address, it)));
    }
    Ok(())
}
