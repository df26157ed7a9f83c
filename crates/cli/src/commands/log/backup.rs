//! `blindnotary log backup`

use std::{path::PathBuf, time::Duration};

use blindnotary_log_client::{Located, Reader, Survey};
use blindnotary_log_tools::{ArchiveError, Archived, Archiver, Share, Source};
use serde_json::json;

use crate::{failure::Failure, operator::archive_failure, output::Output, utc};

/// How long each replica has to say why the log is stopped.
const PATIENCE: Duration = Duration::from_secs(3);
/// How many earlier segments a run reads again, of about 7 MB each.
const REREAD: Share = Share::Sample(16);

#[derive(clap::Args)]
pub struct Args {
    /// A folder or s3://BUCKET/PREFIX, which is new or holds an earlier copy. For S3, set the AWS_* variables
    #[arg(value_name = "ARCHIVE")]
    place: String,
    /// The fleet's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The only replica to ask [default: one that a quorum shows to be up to date, and agrees with]
    #[arg(long, value_name = "HOST:PORT")]
    replica: Option<String>,
    /// Read the whole copy again, and mend any damage from the log [default: only a million entries, at random]
    #[arg(long)]
    check: bool,
}

pub async fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let Args { place, config, replica, check } = args;
    let source = if replica.is_some() { Source::named } else { Source::from };
    let (epochs, Located { mut seats, revoked }) =
        super::locate_now(&config, Vec::from_iter(replica)).await?;
    seats.retain(|address| !revoked.contains(address));
    let sources = Vec::from_iter(seats.iter().map(|address| source(Reader::new(address, &epochs))));
    let back_up = async {
        let archiver = Archiver::new(&place, epochs.root())?;
        let first = archiver.step(&sources).await?;
        if let Err(error) = archiver.tidy().await {
            output.note(format_args!("{place} keeps pieces that it no longer needs: {error}."));
        }
        match archiver.check(if check { Share::All } else { REREAD }).await {
            Err(ArchiveError::Damaged(why)) => {
                output
                    .note(format_args!("{place} is damaged, and is being mended: {why}. Look at its store."));
                // Where a sample has damage, the rest may have more.
                if !check {
                    archiver.check(Share::All).await.ok();
                }
                let second = archiver.step(&sources).await?;
                archiver.check(Share::All).await?;
                Ok(Archived { copied: first.copied + second.copied, ..second })
            }
            outcome => outcome.map(|()| first),
        }
    };
    let Archived { checkpoint, ends_ms, epoch, copied, .. } = match back_up.await {
        Err(ArchiveError::Log(error)) => {
            let advice = Survey::take(&seats, &epochs, PATIENCE).await.waiting_advice();
            return Err(
                advice.map_or_else(|| archive_failure(&place, error.into()), Failure::log_unavailable)
            );
        }
        outcome => outcome.map_err(|error| archive_failure(&place, error))?,
    };
    let (entries, until) = (checkpoint.size, utc::spell(ends_ms));
    // Whoever meant a bucket must see that this is a folder.
    let whole = std::fs::canonicalize(&place).map_or(place.clone(), |path| path.display().to_string());
    output.result(
        &json!({
            "backup": place, "entries": entries, "copied": copied, "until": until, "epoch": epoch,
            "root": hex::encode(checkpoint.root),
        }),
        format_args!(
            "{whole} holds {entries} entries that a quorum has signed, up to {until}, in epoch {epoch}. This run copied {copied}."
        ),
    )
}
