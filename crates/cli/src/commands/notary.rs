//! `blindnotary notary`

use std::path::PathBuf;

use blindnotary_notary::{Error, Notary, NotaryConfig};
use blindnotary_trust::Role;

use crate::failure::{Failure, Party};
use crate::joining::OwnArgs;
use crate::output::Output;
use crate::{heap, scheduling, service};

/// Run a notary node
///
/// SIGTERM or Ctrl-C lets its sessions finish, and a second one stops it at once.
#[derive(clap::Args)]
pub struct Args {
    /// The node's settings, as `enroll` wrote them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    own: OwnArgs,
}

pub fn run(args: Args, _: &Output) -> Result<(), Failure> {
    service::harden()?;
    let mut config = NotaryConfig::load(&args.config).map_err(|error| Failure::local("config", error))?;
    args.own.place(&mut config.advertise, config.listen)?;
    let _logs = service::init_logs()?;
    scheduling::take_turns();
    let threads = config.capacity().threads;
    // These threads only move bytes and check signatures. Sessions compute on others.
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(threads.div_ceil(4))
        .thread_name("sockets")
        .enable_all()
        .build()
        .map_err(|error| failure(Error::Threads(error)))?;
    let result = runtime.block_on(service::drain_on_signal(async |mut stop| {
        let lessee = tokio::select! {
            lessee = args.own.join(&config.credentials, config.registrar.as_deref(), Role::Notary) => lessee?,
            () = &mut stop => return Ok(()),
        };
        let notary = match lessee {
            Some(lessee) => Notary::bind_leased(config, lessee).map_err(failure)?,
            None => Notary::bind(config).map_err(failure)?,
        };
        heap::follow(threads, notary.admitted()).map_err(|error| failure(Error::Threads(error)))?;
        notary.run(stop).await.map_err(failure)
    }));
    runtime.shutdown_background();
    result
}

fn failure(error: Error) -> Failure {
    match error {
        Error::File(_) => Failure::local("config", error),
        Error::Listen(..) => Failure::local("listen", error),
        Error::Threads(_) => Failure::local("runtime", error),
        Error::Refused(_) => Failure::new("refused", Party::Log, error),
    }
}
