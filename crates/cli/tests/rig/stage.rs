//! A cluster of real processes, and a bank with one customer logged in.

use std::{fs, net::SocketAddr, sync::Arc, time::Duration};

use blindnotary_client::Config;
use blindnotary_trust::Trust;
use harbor::{Bank, Login};
use testbed::{Cluster, Network, clock};

use super::{BINARY, Ran};

/// Only a hang takes this long.
pub const PATIENCE: Duration = Duration::from_secs(120);
/// The first notary.
pub const NOTARY: &str = "notary-0";
/// The balance in the bank's JSON page.
pub const BALANCE: &str = "/accounts/0/balance";

/// The cluster's folder is also the borrower's and the lender's.
pub struct Stage {
    pub cluster: Cluster,
    pub bank: Arc<Bank>,
    pub login: Login,
    /// As it was when the cluster started.
    pub config: Config,
    /// As it was when the cluster started.
    pub trust: Trust,
    /// Whether a command's lost sessions count in the next. Otherwise one login can meet fault after fault.
    pub keeps_counts: bool,
}

impl Stage {
    /// Three replicas, and notaries with these lines of TOML among their settings.
    pub fn new(notaries: usize, settings: &[&str]) -> Self {
        Self::with_relays(notaries, settings, 0)
    }

    /// The same on the simulated [`clock`], for a test that counts sessions. The nodes, the commands and the bank's
    /// pauses all keep that time, so a busy machine costs no session.
    pub fn simulated(notaries: usize, settings: &[&str]) -> Self {
        clock::simulate();
        Self::new(notaries, settings)
    }

    /// A stage with relays that may reach the first bank.
    pub fn with_relays(notaries: usize, settings: &[&str], relays: usize) -> Self {
        Self::with_flags(notaries, settings, vec![format!("--relays={relays}")])
    }

    /// A stage whose `cluster up` gets these flags too.
    pub fn with_flags(notaries: usize, settings: &[&str], flags: Vec<String>) -> Self {
        Self::with_replicas(3, notaries, settings, flags)
    }

    /// A stage whose log has this many seats.
    pub fn with_replicas(
        replicas: usize,
        notaries: usize,
        settings: &[&str],
        mut flags: Vec<String>,
    ) -> Self {
        let bank = start_bank("--key p256");
        let server = format!("{}:{}", bank.host(), bank.addr().port());
        flags.extend([format!("--allow={server}"), format!("--resolve={server}:127.0.0.1")]);
        let notary_settings = ["threads = 2"].iter().chain(settings).map(|&line| line.to_owned()).collect();
        let options = testbed::Options { notaries, replicas, notary_settings, flags };
        let cluster = Cluster::start(BINARY, &options).unwrap();
        let read = |name| fs::read_to_string(cluster.path(name)).unwrap();
        let stage = Self {
            config: Config::from_toml(&read("client.toml")).unwrap(),
            trust: Trust::from_json(&read("trust.json")).unwrap(),
            login: bank.login(),
            keeps_counts: false,
            bank,
            cluster,
        };
        stage.write("ca.pem", stage.bank.ca_pem());
        stage
    }

    /// Replaces the bank with one that has these flags of the `harbor` command.
    pub fn change_bank(&mut self, flags: &str) {
        // A failed test shows this.
        eprintln!("the bank is now: harbor {flags}");
        self.bank = start_bank(flags);
        self.login = self.bank.login();
        self.write("ca.pem", self.bank.ca_pem());
    }

    /// Restarts the nodes on routes that can be parted, with no way round them. Drop those in `block_in_place`.
    pub fn insert_network(&mut self) -> Network {
        tokio::task::block_in_place(|| {
            let network = Network::insert(&mut self.cluster).unwrap();
            network.spread(&Default::default()).unwrap();
            self.cluster.restart_all().unwrap();
            network
        })
    }

    pub fn notary(&self, index: usize) -> SocketAddr {
        self.cluster.node(&format!("notary-{index}")).addr
    }

    /// Sets the notaries' addresses in `client.toml`.
    pub fn start_from(&self, notaries: Vec<String>) {
        let mut config = self.config.clone();
        config.notaries = notaries;
        self.write("client.toml", &config.to_toml());
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::write(self.cluster.path(name), text).unwrap();
    }

    /// Waits until the notary has ended a prepared session that the log would refuse. It takes a heartbeat to notice one.
    pub async fn until_a_session_ends_for_the_log(&self) {
        let has_ended = |line: &str| line.contains(r#""phase":"prepared","reason":"log_unavailable""#);
        let log = &self.cluster.node(NOTARY).log;
        until("it ends", async || fs::read_to_string(log).unwrap().lines().any(has_ended)).await;
    }

    /// Runs `blindnotary --json`.
    pub fn run(&self, args: &[&str]) -> Ran {
        self.run_with_input(args, "")
    }

    pub fn run_with_input(&self, args: &[&str], stdin: &str) -> Ran {
        let ran = Ran::new(self.cluster.dir(), &[args, &["--json"]].concat(), stdin);
        if !self.keeps_counts {
            let counts = fs::read_dir(self.cluster.path("blindnotary/lost-sessions"));
            counts.into_iter().flatten().flatten().for_each(|count| drop(fs::remove_file(count.path())));
        }
        ran
    }
}

fn start_bank(flags: &str) -> Arc<Bank> {
    let options = harbor::Options { clock: Some(clock::now), ..flags.parse().unwrap() };
    Arc::new(Bank::start(options).unwrap())
}

pub async fn until(what: &str, mut done: impl AsyncFnMut() -> bool) {
    let start = clock::now();
    while !done().await {
        assert!(clock::now() - start < PATIENCE, "gave up waiting for {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
