//! `blindnotary log monitor`

use std::{net::SocketAddr, path::PathBuf};

use blindnotary_log_client::EpochMemory;
use blindnotary_log_tools::{Monitor, Witnesses};
use blindnotary_net::http;

use super::{audit_failure, locate, open_archive};
use crate::{failure::Failure, service};

#[derive(clap::Args)]
pub struct Args {
    /// The fleet's client.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where it keeps its key, its findings and what it has checked. It needs 1 GB, and must outlast a restart
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// Where it serves metrics, health, readiness, its key and the latest witnessed checkpoint [default: nowhere]
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// Report it if this archive falls behind: a folder or s3://BUCKET/PREFIX. For S3, set the AWS_* variables
    #[arg(long, value_name = "ARCHIVE", env = "BLINDNOTARY_ARCHIVE")]
    archive: Option<String>,
    /// Submit each checkpoint that passes the audit to the C2SP witnesses in this file
    #[arg(long, value_name = "FILE")]
    witnesses: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<(), Failure> {
    service::harden()?;
    let witnesses = args.witnesses.as_deref().map(Witnesses::load).transpose()?.unwrap_or_default();
    let (users, replicas) = locate(&args.config, Vec::new())?;
    let _logs = service::init_logs()?;
    crate::block_on(async {
        let stop = service::terminated();
        let epochs = EpochMemory::open(users.root(), [args.state.clone()]);
        let archive = open_archive(args.archive.as_deref(), epochs.root())?;
        let monitor = Monitor::open(&args.state, replicas, epochs, witnesses).await.map_err(audit_failure)?;
        let (listener, http) = args.http.map(service::listen).transpose()?.unzip();
        tracing::info!(address = http.map(tracing::field::display), "starting");
        if let Some(listener) = listener {
            tokio::spawn(http::serve(listener, monitor.board().routes()));
        }
        tokio::select! {
            Err(error) = monitor.run(archive) => Err(audit_failure(error)),
            () = stop => Ok(()),
        }
    })
}
