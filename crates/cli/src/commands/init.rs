//! `blindnotary init`

use serde_json::json;

use crate::deploy::authority::{Authority, Location, TRUST_FILE, address};
use crate::deploy::root_key::command_file;
use crate::{failure::Failure, output::Output};

/// Found a fleet: make its root key, trust.json, and credentials for an operator and a ticket issuer
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    location: Location,
    /// The fleet's name, which appears in its certificates and its log's checkpoints
    #[arg(long, default_value = "fleet")]
    name: String,
    /// Where a log replica will be, once for each seat from 0 on. Use five; `log seats` changes the number later
    #[arg(long = "replica", value_name = "HOST:PORT", required = true, value_parser = address)]
    replicas: Vec<String>,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let fleet = Authority::found(&args.location, &args.name, args.replicas)?.fleet;
    let root_key = args.location.root_key();
    let kept = if command_file(&args.location).is_some() { "and what lies beside it" } else { "offline" };
    let trust = fleet.path().join(TRUST_FILE);
    output.result(
        &json!({ "root": fleet.root, "root_key": root_key.to_string_lossy(), "trust": trust.to_string_lossy() }),
        format_args!(
            "Founded {} with root {}.\nKeep {} {kept}, and give {} to lenders.\nNext, enroll a replica for each seat from 0 to {}, and the notaries.",
            fleet.name,
            fleet.root,
            root_key.display(),
            trust.display(),
            fleet.replicas.len() - 1,
        ),
    )
}
