//! `verify --serve`: the command's checks as an HTTP service. It opens no connection of its own.

mod amending;
mod authorities;
mod metrics;
mod policies;
mod routes;
mod watched;

use std::{
    net::{AddrParseError, Ipv4Addr, SocketAddr},
    num::NonZero,
    path::PathBuf,
    thread,
    time::Duration,
};

use blindnotary_net::http;
use blindnotary_proof::MAX_FILE;

use self::{policies::Policies, routes::Limits};
use crate::{expected::Expected, failure::Failure, output::Output, service};

const MAX_MIB: u16 = (MAX_FILE >> 20) as u16;
/// The room for proofs in memory, unless two of the largest need more.
const MEMORY: usize = 512 << 20;
/// As much as the command's own thread has.
const STACK: usize = 8 << 20;
/// Clients keep an idle connection for up to 90 s, and lose a request if the server closes it just as they send.
const CONNECTIONS: http::Limits = http::Limits {
    connections: 1024,
    head_time: Duration::from_secs(120),
    lifetime: Duration::from_secs(3600),
    grace: Duration::from_secs(120),
};

#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "The service")]
pub struct Args {
    /// Verify proofs that are posted over HTTP, until stopped. A port alone is on loopback. Without ADDR, on a free
    /// loopback port
    #[arg(long, value_name = "ADDR", num_args = 0..=1, default_missing_value = "0", value_parser = address)]
    #[arg(conflicts_with_all = ["proof", "bind", "arrived", "body_out"])]
    pub serve: Option<SocketAddr>,
    /// Hold each NAME.json in this folder as a template, for requests to name. Its amendments are NAME/*.json
    #[arg(long, value_name = "FOLDER", conflicts_with_all = ["proof", "template", "amendments", "url", "server"])]
    templates: Option<PathBuf>,
    /// Verify this many proofs at once [default: one for each core]
    #[arg(long, value_name = "N", conflicts_with = "proof")]
    jobs: Option<NonZero<u8>>,
    /// Turn requests away while this many are being read, waiting or being verified
    #[arg(long, value_name = "N", default_value = "256", conflicts_with = "proof")]
    max_requests: NonZero<u16>,
    /// Refuse a larger proof
    #[arg(long, value_name = "N", default_value_t = MAX_MIB, conflicts_with = "proof")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_MIB)))]
    max_proof_mib: u16,
}

fn address(text: &str) -> Result<SocketAddr, AddrParseError> {
    text.parse().map(|port: u16| (Ipv4Addr::LOCALHOST, port).into()).or_else(|_| text.parse())
}

/// Serves at `addr` until a signal comes, and then finishes the requests that have begun.
pub fn run(addr: SocketAddr, args: Args, expected: Expected, output: &Output) -> Result<(), Failure> {
    service::harden()?;
    let _logs = service::init_logs()?;
    let policies = Policies::open(expected, args.templates)?;
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let proof = usize::from(args.max_proof_mib) << 20;
    let limits = Limits {
        jobs: args.jobs.map_or(cores, |jobs| jobs.get().into()),
        requests: args.max_requests.get().into(),
        proof,
        memory: MEMORY.max(2 * proof),
    };
    let runtime = tokio::runtime::Builder::new_multi_thread().thread_stack_size(STACK).enable_all().build();
    runtime.map_err(|error| Failure::local("runtime", error))?.block_on(service::drain_on_signal(
        async |stop| {
            let (listener, addr) = service::listen(addr)?;
            let url = format!("http://{addr}/");
            output.result(&serde_json::json!({ "url": url }), &url)?;
            http::serve_until(listener, routes::routes(policies, limits), CONNECTIONS, stop).await;
            Ok(())
        },
    ))
}
