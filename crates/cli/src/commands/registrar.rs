//! `blindnotary registrar`

use std::{io, path::PathBuf, time::Duration};

use blindnotary_log_client::LogClient;
use blindnotary_net::lease::{Registrar, RegistrarConfig, Revocations};
use blindnotary_net::{Credentials, http};
use blindnotary_trust::{Certificate, Role};
use tokio::time::Instant;

use crate::{failure::Failure, output::Output, service};

const PATIENCE: Duration = Duration::from_secs(3);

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
        let log =
            (!config.replicas.is_empty()).then(|| LogClient::anonymous(&config.replicas, credentials.root()));
        if log.is_none() {
            tracing::warn!("revoked credentials get leases until you add `replicas` to the settings");
        }
        let registrar = Registrar::new(credentials, config.term(), Log(log.clone()));
        if let Some(addr) = config.http {
            let routes = registrar.routes(move || log.as_ref().is_none_or(LogClient::is_reachable));
            tokio::spawn(http::serve(service::listen(addr)?.0, routes));
        }
        tokio::select! {
            () = registrar.serve(listener) => {}
            () = stop => {}
        }
        Ok(())
    })
}

/// The log, if the settings name its replicas.
struct Log(Option<LogClient>);

impl Revocations for Log {
    async fn bar(&self, member: &Certificate) -> io::Result<bool> {
        let Some(log) = &self.0 else { return Ok(false) };
        let answer = log.check_revoked(member, Instant::now() + PATIENCE).await;
        answer
            .inspect_err(|error| tracing::warn!(%error, "no lease without the log"))
            .map_err(io::Error::other)
    }
}
