//! `blindnotary log backup`

use std::path::PathBuf;

use blindnotary_log::{Backup, BackupError, LogError};
use serde_json::json;

use crate::{
    failure::{Failure, Party},
    operator::log_failure,
    output::Output,
    utc,
};

#[derive(clap::Args)]
pub struct Args {
    /// A new folder, or an earlier backup to bring up to date
    #[arg(value_name = "DIR")]
    folder: PathBuf,
    /// The fleet's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The replica to read [default: one that a quorum shows to be up to date]
    #[arg(long, value_name = "HOST:PORT")]
    replica: Option<String>,
}

pub async fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let (epochs, _) = super::locate(&args.config, args.replica.iter().cloned().collect())?;
    let (reader, _) = super::open_reader(&args.config, args.replica, output).await?;
    let folder = args.folder.display().to_string();
    let backup = blindnotary_log::back_up(&args.folder, epochs.root(), &reader).await;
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
