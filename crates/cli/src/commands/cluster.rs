//! `blindnotary cluster up`

use std::path::PathBuf;
use std::pin::pin;
use std::time::Duration;

use blindnotary_trust::MAX_REPLICAS;

use crate::deploy::AllowArgs;
use crate::deploy::local::{ClusterShape, LocalCluster};
use crate::{failure::Failure, output::Output, service};

/// Run a whole fleet on this machine
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start each node as a child process on a loopback port, and stay in the foreground until interrupted
    Up {
        /// Where the cluster's keys, data and logs go. What is already there is reused
        #[arg(long)]
        dir: PathBuf,
        /// How many notaries to start [default: as many as DIR has, or 2]
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..=4096))]
        notaries: Option<u16>,
        /// How many log replicas [default: as many as DIR has, or 3]
        #[arg(long, value_parser = clap::value_parser!(u8).range(1..=i64::from(MAX_REPLICAS)))]
        replicas: Option<u8>,
        /// How many relays for browsers [default: as many as DIR has, or 1 with --allow]
        #[arg(long, value_parser = clap::value_parser!(u8).range(..=64))]
        relays: Option<u8>,
        /// A region. Repeat it, and new notaries and relays are enrolled in each in turn. It adds no delay
        #[arg(long = "region", value_name = "NAME", value_parser = crate::deploy::authority::region)]
        regions: Vec<String>,
        #[command(flatten)]
        servers: AllowArgs,
        /// A line of TOML to set in every notary's configuration, such as 'max_sessions = 2'
        #[arg(long = "notary-setting", value_name = "KEY=VALUE")]
        notary_settings: Vec<toml::Table>,
    },
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let Command::Up { dir, notaries, replicas, relays, regions, servers, notary_settings } = args.command;
    let plan = ClusterShape {
        notaries: notaries.map(usize::from),
        replicas: replicas.map(usize::from),
        relays: relays.map(usize::from),
        regions,
        servers,
        notary_settings: notary_settings.into_iter().flatten().collect(),
    };
    crate::block_on(async {
        let mut stop = pin!(service::terminated());
        let mut cluster = tokio::select! {
            biased;
            () = &mut stop => return Ok(()),
            started = LocalCluster::start(&dir, &plan) => started?,
        };
        output.result(
            &cluster.nodes(),
            format_args!(
                "{} nodes are serving. client.toml, trust.json and nodes.json are in {}. Ctrl-C stops them.",
                cluster.nodes().len(),
                dir.display(),
            ),
        )?;
        while tokio::time::timeout(Duration::from_millis(50), &mut stop).await.is_err() {
            while let Some((node, status)) = cluster.reap() {
                output.note(format_args!("{} ended ({status}); see {}", node.name, node.log.display()));
            }
        }
        Ok(())
    })
}
