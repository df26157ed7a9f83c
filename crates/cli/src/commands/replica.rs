//! `blindnotary replica`

use std::path::PathBuf;

use blindnotary_log::{Adopted, Replica, ReplicaConfig, ReplicaError, WallClock};
use serde_json::json;

use crate::{failure::Failure, output::Output, service, utc};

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
    /// Restore the log from the copy in the data folder: check it, say how far it goes, and exit. Run it on every
    /// seat, with the same copy. For a log that lost most of its disks
    #[arg(long, conflicts_with = "create")]
    adopt: bool,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let config = ReplicaConfig::load(&args.config).map_err(failure)?;
    let folder = config.data_dir.display().to_string();
    if args.create {
        blindnotary_log::create(&config).map_err(failure)?;
        output
            .result(&json!({ "data_dir": folder }), format_args!("{folder} is ready. Now start the replica."))
    } else if args.adopt {
        let Adopted { entries, time_ms, is_cut_short, is_noted } = crate::block_on(async {
            blindnotary_log::adopt(&config, Default::default()).await.map_err(failure)
        })?;
        let until = utc::spell(time_ms);
        let cut = if is_cut_short {
            " It has lost its own newest entries, so another copy may go further."
        } else {
            ""
        };
        let unnoted = if is_noted {
            ""
        } else {
            " The folder of the replica's key can't be written, so this host won't know an earlier data folder that returns."
        };
        output.result(
            &json!({ "data_dir": folder, "entries": entries, "until": until, "cut_short": is_cut_short, "noted": is_noted }),
            format_args!(
                "This copy holds {entries} entries, up to {until}. The restored log will lack all later ones.{cut}{unnoted}\n\
                 {folder} is ready. Adopt the same copy on the other seats, and start the replicas."
            ),
        )
    } else {
        // A replica holds a connection for each notary, and its key must not reach a core dump.
        service::harden()?;
        let _logs = service::init_logs()?;
        crate::block_on(async {
            let stop = service::terminated();
            Replica::open(&config, WallClock::default())
                .await
                .map_err(failure)?
                .run(stop)
                .await
                .map_err(failure)
        })
    }
}

fn failure(error: ReplicaError) -> Failure {
    let kind = match error {
        ReplicaError::Config(_) | ReplicaError::File(_) => "config",
        ReplicaError::Listen(..) => "listen",
        ReplicaError::Folder(..) | ReplicaError::Damaged(..) | ReplicaError::Storage(_) => "storage",
        ReplicaError::Revoked => "revoked",
        ReplicaError::Twin => "twin",
    };
    Failure::local(kind, error)
}
