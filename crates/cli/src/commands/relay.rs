//! `blindnotary relay`

use std::{net::SocketAddr, path::PathBuf};

use blindnotary_relay::{Limits, Relay};
use blindnotary_trust::Trust;
use serde_json::json;

use crate::{
    failure::Failure,
    files,
    output::Output,
    resolve::{HostPort, Resolve},
    service,
};

/// Let browsers reach listed servers, by forwarding WebSocket to TCP
#[derive(clap::Args)]
pub struct Args {
    /// The address to listen on. Port 0 picks a free one
    #[arg(long, value_name = "ADDR", default_value = "127.0.0.1:7080")]
    listen: SocketAddr,
    /// The trust.json of the fleet whose tickets are taken
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    /// A server that browsers may reach. Without any, nothing is forwarded
    #[arg(long, value_name = "HOST:PORT")]
    allow: Vec<HostPort>,
    /// Dial an allowed server at this address
    #[arg(long, value_name = "HOST:PORT:ADDR")]
    resolve: Vec<Resolve>,
    /// Connections at once. One tenant may hold half of them
    #[arg(long, value_name = "N", default_value_t = Limits::default().connections as u32)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    max_connections: u32,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    if let Some(Resolve { server, .. }) = args.resolve.iter().find(|pin| !args.allow.contains(&pin.server)) {
        return Err(Failure::usage(format!("--resolve names {server}, but no --allow does")));
    }
    let trust = files::parse(&args.trust, "file", Trust::from_json)?;
    let connections = args.max_connections as usize;
    let limits = Limits { connections, per_tenant: connections.div_ceil(2), ..Limits::default() };
    let relay = args.allow.iter().fold(Relay::new(trust, limits), |relay, server| {
        let pinned = args.resolve.iter().rfind(|pin| pin.server == *server);
        relay.allow(&server.host, server.port, pinned.map(|pin| pin.addresses.clone()).unwrap_or_default())
    });
    if args.allow.is_empty() {
        output.note("The allow-list is empty, so every request will be refused. Add --allow HOST:PORT.");
    }
    // Each connection takes two sockets, and the usual limit is 1,024 open files.
    service::harden()?;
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
