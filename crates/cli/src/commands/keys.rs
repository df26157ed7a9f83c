//! `blindnotary keys`

use std::collections::BTreeMap;
use std::time::Duration;

use blindnotary_log_client::{LogClient, LogError};
use blindnotary_net::control::ControlError;
use blindnotary_notary::status::LiveNotary;
use blindnotary_trust::{Entry, KeyId, Role};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};

use crate::failure::Failure;
use crate::operator::{Desk, FleetArgs, command_failed, log_failure};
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
    /// Give every live notary a new signing key, and retire every earlier key
    ///
    /// Sessions carry on, and lenders need no new trust.json.
    Rotate(FleetArgs),
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let Command::Rotate(fleet) = args.command;
    crate::block_on(async {
        let desk = fleet.open()?;
        // If the log is stopped, this says why.
        desk.survey().await?;
        let (_, size) =
            desk.log.unretired_keys(u64::MAX, Instant::now() + PATIENCE).await.map_err(log_failure)?;
        let (rotated, silent) = rotate_all(&desk).await?;
        let retired = retire_rest(&desk.log, size).await.map_err(log_failure)?;
        if !retired.is_empty() {
            output.note(format_args!("Keys retired for notaries that didn't answer: {}.", retired.len()));
        }
        for addr in &silent {
            output.note(format_args!(
                "The notary at {} is not live, and gets a new key when it returns.",
                escape(addr)
            ));
        }
        let lines: String = rotated.iter().map(|(name, key)| format!("{name} signs with {key}\n")).collect();
        let text = format_args!("{lines}Notaries with a new key: {}.", rotated.len());
        output.result(&serde_json::json!({ "rotated": rotated, "silent": silent, "retired": retired }), text)
    })
}

/// Retires each key in the log's first `size` entries that its own notary hasn't. That may be dead, or only frozen or
/// cut off, and then registers another when the log refuses this one.
async fn retire_rest(log: &LogClient, size: u64) -> Result<Vec<KeyId>, LogError> {
    let retire = async |&key_id: &KeyId| {
        log.append(&Entry::KeyRetired { key_id }, Instant::now() + PATIENCE).await.map(drop)
    };
    let mut retired = Vec::new();
    loop {
        let (keys, _) = log.unretired_keys(size, Instant::now() + PATIENCE).await?;
        if keys.is_empty() {
            return Ok(retired);
        }
        stream::iter(keys.iter().map(retire)).buffer_unordered(AT_ONCE).try_collect::<()>().await?;
        retired.extend(keys);
    }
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
