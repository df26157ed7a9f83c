//! `blindnotary keys`

use std::collections::BTreeMap;
use std::time::Duration;

use blindnotary_net::control::ControlError;
use blindnotary_notary::status::LiveNotary;
use blindnotary_trust::{KeyId, Role};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::failure::Failure;
use crate::operator::{Desk, FleetArgs, command_failed};
use crate::output::{Output, escape};

/// How many notaries are asked at once.
const AT_ONCE: usize = 64;
/// How long one notary may take. It waits for the appends that use its old key.
const ROTATION_TIME: Duration = Duration::from_secs(15);
/// How long a notary that keeps reporting, and keeps failing, is tried.
const PATIENCE: Duration = Duration::from_secs(30);

/// Manage the notaries' signing keys
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Give every live notary a new signing key, and retire the old ones
    ///
    /// Sessions carry on, and lenders need no new trust.json.
    Rotate(FleetArgs),
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let Command::Rotate(fleet) = args.command;
    crate::block_on(async {
        let (rotated, silent) = rotate_all(&fleet.open()?).await?;
        for addr in &silent {
            output.note(format_args!("The notary at {} is not live, and was left out.", escape(addr)));
        }
        let lines: String = rotated.iter().map(|(name, key)| format!("{name} signs with {key}\n")).collect();
        let text = format_args!("{lines}Notaries with a new key: {}.", rotated.len());
        output.result(&serde_json::json!({ "rotated": rotated, "silent": silent }), text)
    })
}

/// The new keys by notary, and the enrolled addresses that are silent.
///
/// It surveys again after each round, so a notary that died meanwhile isn't waited for, and one that
/// came back isn't missed.
async fn rotate_all(desk: &Desk) -> Result<(BTreeMap<String, KeyId>, Vec<String>), Failure> {
    let deadline = Instant::now() + PATIENCE;
    // Leased notaries choose their own names, so two may have the same.
    let id = |notary: &LiveNotary| (notary.name.clone(), notary.addr.clone());
    let mut rotated = BTreeMap::new();
    let mut errors = BTreeMap::<(String, String), ControlError>::new();
    loop {
        let mut fleet = desk.survey().await?;
        fleet.notaries.retain(|notary| !rotated.contains_key(&id(notary)));
        if fleet.notaries.is_empty() {
            return Ok((labelled(rotated), fleet.silent));
        }
        if let Some(((name, _), error)) =
            fleet.notaries.iter().find_map(|notary| errors.get_key_value(&id(notary)))
        {
            if Instant::now() > deadline || matches!(error, ControlError::Denied) {
                let rotated = serde_json::json!(labelled(rotated));
                return Err(command_failed(Role::Notary, name, error).with("rotated", rotated));
            }
            sleep(Duration::from_millis(500)).await;
        }
        let round = fleet.notaries.into_iter().map(async |notary| (rotate(desk, &notary).await, id(&notary)));
        let mut round = stream::iter(round).buffer_unordered(AT_ONCE);
        while let Some((outcome, id)) = round.next().await {
            match outcome {
                Ok(key) => drop(rotated.insert(id, key)),
                Err(error) => drop(errors.insert(id, error)),
            }
        }
    }
}

/// Each key under its notary's name, with the address too if another has that name.
fn labelled(rotated: BTreeMap<(String, String), KeyId>) -> BTreeMap<String, KeyId> {
    let mut labelled = BTreeMap::new();
    for ((name, addr), key) in rotated {
        let label = if labelled.contains_key(&name) { format!("{name} at {}", escape(&addr)) } else { name };
        labelled.insert(label, key);
    }
    labelled
}

async fn rotate(desk: &Desk, notary: &LiveNotary) -> Result<KeyId, ControlError> {
    let console = desk.operator.dial(&notary.addr, Role::Notary).await?;
    if console.name() != notary.name {
        return Err(ControlError::Failed(format!("{} answers at its address", console.name())));
    }
    timeout(ROTATION_TIME, console.rotate()).await.map_err(std::io::Error::from)?
}
