//! `blindnotary registrar`

use std::path::PathBuf;

use blindnotary_net::lease::{Registrar, RegistrarConfig};
use blindnotary_net::{Credentials, http};
use blindnotary_trust::Role;

use crate::{failure::Failure, output::Output, service};

/// Give short-lived certificates to notaries and relays, so that they start without the root key
#[derive(clap::Args)]
pub struct Args {
    /// The registrar's settings, as `enroll` wrote them
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run(args: Args, _: &Output) -> Result<(), Failure> {
    service::harden()?;
    let unusable = |error| Failure::local("config", error);
    let config = RegistrarConfig::load(&args.config).map_err(unusable)?;
    let credentials = Credentials::load(&config.credentials, Role::Registrar).map_err(unusable)?;
    let _logs = service::init_logs()?;
    crate::block_on(async {
        let stop = service::terminated();
        let (listener, listen) = service::listen(config.listen)?;
        tracing::info!(name = credentials.certificate().name(), %listen, "starting");
        let registrar = Registrar::new(credentials, config.term());
        if let Some(addr) = config.http {
            tokio::spawn(http::serve(service::listen(addr)?.0, registrar.routes()));
        }
        tokio::select! {
            () = registrar.serve(listener) => {}
            () = stop => {}
        }
        Ok(())
    })
}
