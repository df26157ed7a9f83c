//! `blindnotary log backup`

use std::{path::PathBuf, time::Duration};

use blindnotary_log_client::{EpochMemory, Located, LogError, Reader, Survey};
use blindnotary_log_tools::{Backup, BackupError};

use serde_json::json;

use crate::{
    failure::{Failure, Party},
    operator::log_failure,
    output::Output,
    utc,
};

/// How long each replica has to say why the log is stopped.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// A new folder, or an earlier backup to bring up to date
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The fleet's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The only replica to ask [default: one that a quorum shows to be up to date, and agrees with]
    #[arg(long, value_name = "HOST:PORT")]
    replica: Option<String>,
}

pub async fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let (epochs, Located { mut seats, revoked }) =
        super::locate_now(&args.config, Vec::from_iter(args.replica.clone())).await?;
    seats.retain(|address| !revoked.contains(address));
    match back_up(args, &epochs, &seats, output).await {
        Err(failure) if failure.kind == "log_unavailable" => {
            let advice = Survey::take(&seats, &epochs, PATIENCE).await.waiting_advice();
            Err(advice.map_or(failure, Failure::log_unavailable))
        }
        outcome => outcome,
    }
}

async fn back_up(args: Args, epochs: &EpochMemory, seats: &[String], output: &Output) -> Result<(), Failure> {
    let (reader, _) = super::open_reader(&args.config, args.replica, output).await?;
    let others = seats.iter().filter(|address| *address != reader.address());
    let others = Vec::from_iter(others.map(|address| Reader::new(address, epochs)));
    let folder = args.folder.display().to_string();
    let backup = blindnotary_log_tools::back_up(&args.folder, epochs.root(), &reader, &others).await;
    let Backup { checkpoint, ends_ms, epoch, copied } = backup.map_err(|error| match error {
        BackupError::Log(error) => log_failure(error),
        BackupError::Unsigned(_) => {
            Failure::new("log_invalid", Party::Log, format!("{}: {error}", reader.address()))
        }
        BackupError::Behind { .. } => {
            log_failure(LogError::Unavailable(format!("{}: {error}", reader.address())))
        }
        BackupError::Folder(_) | BackupError::OtherHistory => {
            Failure::local("storage", format!("{folder}: {error}"))
        }
    })?;
    let (entries, until) = (checkpoint.size, utc::spell(ends_ms));
    output.result(
        &json!({
            "backup": folder, "entries": entries, "copied": copied, "until": until, "epoch": epoch,
            "root": hex::encode(checkpoint.root),
        }),
        format_args!(
            "{folder} holds {entries} entries that a quorum has signed, up to {until}, in epoch {epoch}. This run copied {copied}."
        ),
    )
}
