//! `blindnotary relay`

use std::{net::SocketAddr, path::PathBuf};

use blindnotary_relay::{Error, Limits, Relay, RelayConfig, Servers};
use blindnotary_trust::Role;
use serde_json::json;

use crate::{
    deploy::{AllowArgs, authority::load_trust},
    failure::{Failure, Party},
    joining::OwnArgs,
    output::Output,
    service,
};

/// Let browsers reach listed servers, by forwarding WebSocket to TCP
///
/// With --config it is a member of the fleet: SIGTERM or Ctrl-C lets its connections finish, and a second
/// one stops it at once. With --trust it stands alone.
#[derive(clap::Args)]
pub struct Args {
    /// The node's settings, as `enroll` wrote them
    #[arg(long, value_name = "FILE", required_unless_present = "trust")]
    #[arg(conflicts_with_all = ["listen", "trust", "allow", "resolve", "max_connections"])]
    config: Option<PathBuf>,
    #[command(flatten)]
    own: OwnArgs,
    /// The address to listen on. Port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7080")]
    listen: SocketAddr,
    /// The trust.json of the fleet whose tickets are taken
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "advertise"])]
    trust: Option<PathBuf>,
    #[command(flatten)]
    servers: AllowArgs,
    /// Connections at once. One tenant may hold half of them
    #[arg(long, value_name = "N", default_value_t = Limits::CONNECTIONS as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_connections: u32,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    // Each connection takes two sockets, and the usual limit is 1,024 open files.
    service::harden()?;
    let Some(trust) = &args.trust else { return run_enrolled(args.config.unwrap_or_default(), &args.own) };
    let servers =
        args.servers.pinned()?.into_iter().fold(Servers::default(), |servers, (server, addresses)| {
            servers.allow(&server.host, server.port, addresses)
        });
    let trust = load_trust(trust)?;
    let _logs = service::init_logs()?;
    let relay = Relay::new(trust, servers, Limits::for_connections(args.max_connections as usize));
    if args.servers.allow.is_empty() {
        output.note("The allow-list is empty, so every request will be refused. Add --allow HOST:PORT.");
    }
    crate::block_on(async {
        let stop = service::terminated();
        let (listener, address) = service::listen(args.listen)?;
        output.result(&json!({ "addr": address }), format_args!("Relaying on ws://{address}"))?;
        tokio::select! {
            () = relay.serve(listener) => {}
            () = stop => {}
        }
        Ok(())
    })
}

fn run_enrolled(config: PathBuf, own: &OwnArgs) -> Result<(), Failure> {
    let mut config = RelayConfig::load(&config).map_err(|error| Failure::local("config", error))?;
    own.place(&mut config.advertise, config.listen)?;
    config.check().map_err(Failure::usage)?;
    let _logs = service::init_logs()?;
    crate::block_on(service::drain_on_signal(async |mut stop| {
        let lessee = tokio::select! {
            lessee = own.join(&config.credentials, config.registrar.as_deref(), Role::Relay) => lessee?,
            () = &mut stop => return Ok(()),
        };
        let ended = match lessee {
            Some(lessee) => blindnotary_relay::run_leased(config, lessee, stop).await,
            None => blindnotary_relay::run(config, stop).await,
        };
        ended.map_err(|error| match error {
            Error::File(_) => Failure::local("config", error),
            Error::Listen(..) => Failure::local("listen", error),
            Error::Revoked => Failure::new("refused", Party::Log, error),
        })
    }))
}
