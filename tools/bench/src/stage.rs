//! The fleet and the bank that a run uses, started here or given.

use std::collections::HashMap;
use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use blindnotary_client::Config;
use blindnotary_net::Listed;
use blindnotary_tls::Roots;
use blindnotary_trust::Trust;
use tempfile::TempDir;
use testbed::{Cluster, Network, Regions, link::Internet};
use tokio::runtime::Handle;

use crate::args::{Args, Borrower};
use crate::mix::{End, Weighted};

pub struct Stage {
    pub args: Args,
    /// Where links run.
    pub links: Handle,
    /// What links with the kernel's TCP lead to.
    pub internet: Option<Internet>,
    pub cluster: Option<Cluster>,
    pub regions: Regions,
    /// The region of each listed notary that has one, by its address.
    pub notary_regions: HashMap<String, String>,
    pub tenants: Vec<Tenant>,
    pub trust: Trust,
    bank: SocketAddr,
    pub roots: Roots,
    pub cacert: PathBuf,
    pub scratch: TempDir,
    _own_bank: Option<harbor::Bank>,
    /// The same bank, but ignoring `Connection: close`.
    open_bank: Option<harbor::Bank>,
    _network: Option<Network>,
}

pub struct Tenant {
    pub weight: f64,
    pub path: PathBuf,
    pub config: Config,
}

impl Stage {
    pub fn set(mut args: Args, links: Handle, mut internet: Option<Internet>) -> Result<Self> {
        let regions = args.distances.clone().unwrap_or_default();
        if args.from.is_empty() {
            args.from =
                regions.names().iter().map(|name| Weighted { value: name.clone(), weight: 1.0 }).collect();
        }
        if args.prepared || !args.from.is_empty() {
            args.borrower = Borrower::Library;
        }
        if args.binary.is_none() && (args.configs.is_empty() || args.borrower == Borrower::Process) {
            args.binary = Some(testbed::binary()?);
        }
        let scratch = tempfile::tempdir()?;
        let mut _network = None;
        let (cluster, paths) = match &args.binary {
            Some(binary) if args.configs.is_empty() => {
                let notaries = args.notaries.unwrap_or(2 * regions.names().len().max(1));
                let replicas = args.replicas;
                let notary_settings = args.notary_settings.clone();
                let options =
                    testbed::Options { notaries, replicas, notary_settings, flags: regions.flags() };
                let mut cluster =
                    Cluster::start(binary.canonicalize().context("can't find --binary")?, &options)?;
                if args.distances.is_some() {
                    _network.insert(Network::insert(&mut cluster)?).spread(&regions)?;
                    cluster.restart_all()?;
                }
                let paths = (0..args.tenants.len().max(1))
                    .map(|i| enroll_tenant(&cluster, i))
                    .collect::<Result<_>>()?;
                (Some(cluster), paths)
            }
            _ => (None, args.configs.clone()),
        };
        ensure!(
            args.tenants.is_empty() || args.tenants.len() == paths.len(),
            "each tenant needs its own --config"
        );
        let mut tenants = Vec::new();
        for (index, path) in paths.into_iter().enumerate() {
            let config = Config::from_toml(
                &fs::read_to_string(&path).with_context(|| format!("can't read {path:?}"))?,
            )?;
            tenants.push(Tenant { weight: args.tenants.get(index).copied().unwrap_or(1.0), path, config });
        }

        let listed =
            tenants.iter().flat_map(|tenant| &tenant.config.notaries).map(|entry| Listed::split(entry));
        let notary_regions: HashMap<_, _> =
            listed.filter_map(|entry| Some((entry.address.to_owned(), entry.region?.to_owned()))).collect();
        for Weighted { value: from, .. } in &args.from {
            let is_known = match args.distances {
                Some(_) => regions.names().contains(from),
                None => notary_regions.values().any(|region| region == from),
            };
            ensure!(is_known, "neither --distances nor the list of notaries has the region {from:?}");
        }

        let start_bank = |ignore_close| {
            let (dir, only) = (Some(scratch.path().to_owned()), args.only.clone());
            harbor::Bank::start(harbor::Options {
                forget: true,
                dir,
                only,
                ignore_close,
                handshake_timeout_ms: args.bank_patience.as_millis() as u64,
                ..Default::default()
            })
        };
        let (_own_bank, bank, cacert) = match (&args.bank, &args.cacert) {
            (Some(addr), Some(cacert)) => (None, resolve(addr)?, cacert.clone()),
            _ => {
                let bank = start_bank(false)?;
                let addr = bank.addr();
                (Some(bank), addr, scratch.path().join("ca.pem"))
            }
        };
        let ignores = args.ends.iter().any(|end| end.value == End::Ignore);
        ensure!(
            !ignores || args.bank.is_none(),
            "with --bank, start it with --ignore-close instead of --end ignore"
        );
        let open_bank = ignores.then(|| start_bank(true)).transpose()?;
        if let (Some(internet), Some(cluster), Some(packets)) = (&mut internet, &cluster, args.initcwnd) {
            let notaries = cluster.nodes().filter(|node| node.role == "notary");
            internet.widen_first_window(notaries.map(|node| node.addr.port()), packets)?;
        }
        let roots = Roots::from_pem(&fs::read(&cacert).context("can't read --cacert")?)?;
        let trust = Trust::new(tenants[0].config.root.parse()?);
        Ok(Self {
            args,
            links,
            internet,
            cluster,
            regions,
            notary_regions,
            tenants,
            trust,
            bank,
            roots,
            cacert,
            scratch,
            _own_bank,
            open_bank,
            _network,
        })
    }

    /// The round trip from a borrower's `region` to the notary at `address`, beyond the borrower's link.
    pub fn distance(&self, region: Option<&str>, address: &str) -> Duration {
        let regions = region.zip(self.notary_regions.get(address));
        regions.map_or(Duration::ZERO, |(own, its)| self.regions.round_trip(own, its))
    }

    /// The bank that ends its pages so.
    pub fn bank(&self, end: End) -> SocketAddr {
        self.open_bank.as_ref().filter(|_| end == End::Ignore).map_or(self.bank, harbor::Bank::addr)
    }
}

/// The first address of `HOST:PORT`.
pub fn resolve(addr: &str) -> Result<SocketAddr> {
    addr.to_socket_addrs()
        .ok()
        .and_then(|mut all| all.next())
        .with_context(|| format!("can't resolve {addr}"))
}

fn enroll_tenant(cluster: &Cluster, index: usize) -> Result<PathBuf> {
    let name = format!("tenant-{index}");
    let path = cluster.path(&format!("{name}.toml"));
    let mut command = cluster.command();
    // The log may not have heard from every notary yet, and one that isn't listed would have no region.
    let output = command
        .args(["ticket", "--offline", "--dir", ".", "--valid-for", "1day", "--tenant", &name, "-o"])
        .arg(&path)
        .output()?;
    ensure!(output.status.success(), "ticket: {}", String::from_utf8_lossy(&output.stderr));
    Ok(path)
}
