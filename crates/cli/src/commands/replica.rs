//! `blindnotary replica`

use std::path::PathBuf;

use blindnotary_log::{Replica, ReplicaConfig, ReplicaError};
use blindnotary_log_client::{WallClock, read_restore};
use blindnotary_log_tools::{Comparison, Description};

use serde_json::json;

use crate::{failure::Failure, files, operator::archive_failure, output::Output, service, utc};

/// Run a replica of the issuance log
///
/// With an empty data folder it joins the running log. SIGTERM stops it, after a leader has handed over.
#[derive(clap::Args)]
pub struct Args {
    /// The replica's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Found a new log in the empty data folder, and exit. Needed once, on each of a fleet's first replicas
    #[arg(long)]
    create: bool,
    /// Check these copies of the log, say which one to restore it from, and exit. Name every data folder and archive
    #[arg(long, value_name = "COPY", num_args = 1.., conflicts_with_all = ["create", "describe", "adopt"])]
    compare: Vec<PathBuf>,
    /// Fill the empty data folder from an archive, which is a folder or s3://BUCKET/PREFIX, and exit. The replica then
    /// copies only the rest from the running log. To restore the log from the archive, add --describe.
    /// ARCHIVE/tails/ORIGIN names one of its histories
    #[arg(long, value_name = "ARCHIVE", conflicts_with_all = ["create", "compare", "adopt"])]
    fetch: Option<PathBuf>,
    /// Check the copy of the log in the data folder, write how far it goes to FILE, and exit. `restore` signs that.
    /// The replica then won't start until `--adopt`
    #[arg(long, value_name = "FILE", conflicts_with = "create")]
    describe: Option<PathBuf>,
    /// Take the copy in the data folder for the start of an epoch, and exit. FILE is from `blindnotary restore`. Run
    /// it on every seat that was described
    #[arg(long, value_name = "FILE", conflicts_with_all = ["create", "describe"])]
    adopt: Option<Option<PathBuf>>,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let config = ReplicaConfig::load(&args.config).map_err(failure)?;
    let folder = config.data_dir.display().to_string();
    if args.create {
        blindnotary_log::create(&config).map_err(failure)?;
        output
            .result(&json!({ "data_dir": folder }), format_args!("{folder} is ready. Now start the replica."))
    } else if !args.compare.is_empty() {
        let compared =
            async { blindnotary_log_tools::compare(&config, &args.compare).await.map_err(failure) };
        report_choice(&crate::block_on(compared)?, output)
    } else if let Some(file) = args.describe {
        let copy = crate::block_on(async {
            if let Some(place) = &args.fetch {
                let fetched = blindnotary_log_tools::fetch_for_restore(&config, place).await;
                if let Some(harm) = fetched.map_err(|error| archive_failure(place.display(), error))? {
                    output.note(format_args!(
                        "The log went further than what can be restored from {}, so give that to `blindnotary log recover` afterwards: {harm}",
                        place.display()
                    ));
                }
            }
            blindnotary_log_tools::describe(&config).await.map_err(failure)
        })?;
        files::write(&file, format!("{:#}\n", json!(copy)).as_bytes())?;
        let next = format!(
            "To restore the log from it, describe it on every seat, and give `blindnotary restore` {} and the other files.",
            file.display()
        );
        report(&folder, &copy, &next, output)
    } else if let Some(place) = args.fetch {
        let entries = crate::block_on(async {
            let fetched = blindnotary_log_tools::fetch_to_join(&config, &place).await;
            fetched.map_err(|error| archive_failure(place.display(), error))
        })?;
        output.result(
            &json!({ "data_dir": folder, "entries": entries }),
            format_args!(
                "{folder} has the first {entries} entries. Now start the replica, which copies the rest."
            ),
        )
    } else if let Some(file) = args.adopt {
        let why = "--adopt needs the file of an epoch that the root has signed. Run `replica --describe FILE` on each \
                   seat's copy, and `blindnotary restore` with those files";
        let (epoch, carried) = read_restore(&file.ok_or_else(|| Failure::usage(why))?)?;
        let copy =
            crate::block_on(async { blindnotary_log_tools::adopt(&config, &epoch).await.map_err(failure) })?;
        blindnotary_log::keep_carried_revocations(&config, &carried)?;
        let next = format!(
            "{folder} is ready for epoch {}. Adopt it on the other seats, and start the replicas.",
            epoch.number
        );
        report(&folder, &Description { epoch: epoch.number, ..copy }, &next, output)
    } else {
        // A replica holds a connection for each notary, and its key must not reach a core dump.
        service::harden()?;
        let _logs = service::init_logs()?;
        crate::block_on(async {
            let stop = service::terminated();
            let replica = Replica::open(&config, WallClock::default()).await.map_err(failure)?;
            tokio::spawn(async move {
                if let Err(error) = blindnotary_log::log_carried_revocations(&config).await {
                    tracing::error!(%error, "the restored log may lack revocations; run `blindnotary revoke --publish`");
                }
            });
            replica.run(stop).await.map_err(failure)
        })
    }
}

fn report_choice(choice: &Comparison, output: &Output) -> Result<(), Failure> {
    let Comparison { best, description, with_more, since_ms, damaged } = choice;
    let (best, entries) = (best.display().to_string(), description.checkpoint.size);
    let mut text = format!("Restore the log from {best}, which holds {entries} entries.");
    if description.is_cut_short {
        text += " It has lost entries of its own, so look for more copies, and for lenders' proofs.";
    }
    for (path, why) in damaged {
        text += &format!("\n{} is damaged: {why}", path.display());
    }
    let rest = with_more.iter().chain(damaged.iter().map(|(path, _)| path));
    let rest = Vec::from_iter(rest.map(|path| path.display().to_string()));
    let since = since_ms.map(utc::spell);
    if !rest.is_empty() {
        let flag = since.as_ref().map(|time| format!(" --since {time}")).unwrap_or_default();
        text += &format!(
            "\nOther copies may hold entries that it lacks. Afterwards give `blindnotary log recover` {}{flag}",
            rest.join(" ")
        );
    }
    let cut_short = description.is_cut_short;
    output.result(
        &json!({ "best": best, "entries": entries, "cut_short": cut_short, "recover": rest, "since": since }),
        text,
    )
}

fn report(folder: &str, copy: &Description, next: &str, output: &Output) -> Result<(), Failure> {
    let (entries, until, epoch, term) =
        (copy.checkpoint.size, utc::spell(copy.ends_ms), copy.epoch, copy.term);
    let cut = if copy.is_cut_short {
        " It has lost its own newest entries, so another copy may go further: choose with --compare."
    } else {
        ""
    };
    output.result(
        &json!({ "data_dir": folder, "entries": entries, "until": until, "epoch": epoch, "term": term, "cut_short": copy.is_cut_short }),
        format_args!(
            "This copy holds {entries} entries, up to {until}, in epoch {epoch} and term {term}. The restored log will lack all later ones.{cut}\n{next}"
        ),
    )
}

fn failure(error: ReplicaError) -> Failure {
    let kind = match error {
        ReplicaError::Config(_) | ReplicaError::File(_) => "config",
        ReplicaError::Listen(..) => "listen",
        ReplicaError::Folder(..) | ReplicaError::Damaged(..) | ReplicaError::Storage(_) => "storage",
        ReplicaError::Epoch(_) => "epoch",
        ReplicaError::Revoked | ReplicaError::Unseated => "revoked",
        ReplicaError::Twin => "twin",
    };
    Failure::local(kind, error)
}
