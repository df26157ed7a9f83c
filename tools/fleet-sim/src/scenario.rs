//! What is simulated.

use std::time::Duration;

use anyhow::{Result, ensure};
use blindnotary_session::{Mode, Plan};
use blindnotary_tls::Suite;
use humantime::parse_duration;
use testbed::Regions;

/// The bytes of the request by which a notary's capacity is given.
pub(crate) const REFERENCE_REQUEST: usize = 2048;
const FIVE_REGIONS: &str = "a:b=80,a:c=200,a:d=70,a:e=140,b:c=150,b:d=140,b:e=200,c:d=130,c:e=250,d:e=180";

/// Simulate a fleet of one-core notaries and their borrowers.
#[derive(Clone, Debug, clap::Parser)]
pub struct Scenario {
    /// Decides arrivals, machines' speeds and every draw
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long borrowers keep coming
    #[arg(long, value_parser = parse_duration, default_value = "60s")]
    pub duration: Duration,

    /// Notaries, dealt to the regions in turn
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u16).range(1..), help_heading = "Fleet")]
    pub notaries: u16,
    /// Round trips in ms between regions. A borrower is a further 40 ms from every notary
    #[arg(long, value_name = "A:B=MS,...", default_value = FIVE_REGIONS, help_heading = "Fleet")]
    pub distances: Regions,
    /// The proofs of 2 KB a second that keep a notary's core busy. Several figures are dealt to the notaries in turn
    #[arg(long, value_name = "RATE,...", value_delimiter = ',', value_parser = positive, default_value = "7.2,8.6,6.5,6.2,5.8,7.9,8.2,7.2,7.2", help_heading = "Fleet")]
    pub capacity: Vec<f64>,
    /// What each notary's link can send, which its `bandwidth_mbit` says
    #[arg(long, default_value_t = 10_000.0, value_parser = positive, help_heading = "Fleet")]
    pub link_mbit: f64,
    /// Leave `bandwidth_mbit` out, so that notaries must find their links full
    #[arg(long, help_heading = "Fleet")]
    pub unstated: bool,
    /// The processor time of a TLS handshake and a greeting
    #[arg(long, value_parser = parse_duration, default_value = "1900us", help_heading = "Fleet")]
    pub greeting: Duration,
    /// How many times over the way to another region counts during the download, since TCP takes round trips to reach its
    /// speed. For `bench`'s ideal links it is 1
    #[arg(long, value_name = "FACTOR", default_value_t = 1.5, value_parser = positive, help_heading = "Fleet")]
    pub slow_start: f64,
    /// The time of a session's two appends to the log together
    #[arg(long, value_parser = parse_duration, default_value = "450ms", help_heading = "Fleet")]
    pub appends: Duration,

    /// Borrowers a second
    #[arg(long, default_value_t = 2000.0, value_parser = positive, help_heading = "Borrowers")]
    pub rate: f64,
    /// Each region's share of them, in the order of --distances [default: equal shares]
    #[arg(long, value_name = "WEIGHT,...", value_delimiter = ',', value_parser = positive, help_heading = "Borrowers")]
    pub shares: Vec<f64>,
    /// Each tenant's share of them
    #[arg(long, value_name = "WEIGHT,...", value_delimiter = ',', value_parser = positive, default_value = "70,20,9,1", help_heading = "Borrowers")]
    pub tenants: Vec<f64>,
    /// Their banks speak TLS 1.3, and not 1.2
    #[arg(long, help_heading = "Borrowers")]
    pub tls13: bool,
    /// Long requests get tower S-boxes, as the client's do from cold: fewer bytes, and ten more round trips
    #[arg(long, conflicts_with = "prepared", help_heading = "Borrowers")]
    pub towers: bool,
    /// A borrower's own arithmetic, and its round trips to the bank
    #[arg(long, value_parser = parse_duration, default_value = "220ms", help_heading = "Borrowers")]
    pub own_time: Duration,
    /// The bytes of a request. Each borrower draws one of these
    #[arg(
        long,
        value_name = "BYTES,...",
        value_delimiter = ',',
        default_value = "2048",
        help_heading = "Borrowers"
    )]
    pub requests: Vec<usize>,
    /// The percentage of them who receive 8 Mbit/s at a round trip of 120 ms. The others get 100 Mbit/s at 40 ms
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100), help_heading = "Borrowers")]
    pub slow: u32,
    /// How many addresses each region's borrowers come from, as when a few machines generate the load
    #[arg(long, default_value_t = 1 << 20, value_parser = clap::value_parser!(u32).range(1..=1 << 20), help_heading = "Borrowers")]
    pub addresses: u32,
    /// The percentage of them who prepare a session while they log in. Their waits count from the login's end
    #[arg(long, value_name = "PERCENT", default_value_t = 0, value_parser = clap::value_parser!(u32).range(0..=100), help_heading = "Borrowers")]
    pub prepared: u32,
    /// How long such a login takes
    #[arg(long, value_parser = parse_duration, default_value = "4s", help_heading = "Borrowers")]
    pub login: Duration,

    /// When the trouble begins
    #[arg(long, value_parser = parse_duration, default_value = "15s", help_heading = "Trouble")]
    pub at: Duration,
    /// A burst of this many more borrowers a second, all of the first tenant
    #[arg(long, value_name = "RATE", value_parser = positive, help_heading = "Trouble")]
    pub burst: Option<f64>,
    /// How long the burst lasts
    #[arg(long, value_parser = parse_duration, default_value = "15s", help_heading = "Trouble")]
    pub burst_for: Duration,
    /// This region's notaries fall silent, and the log loses its leader. Its borrowers keep coming
    #[arg(long, value_name = "REGION", help_heading = "Trouble")]
    pub lose: Option<String>,
    /// The notary with this number, from 0, falls silent
    #[arg(long, value_name = "NOTARY", conflicts_with = "lose", help_heading = "Trouble")]
    pub freeze: Option<u16>,
    /// How long they stay silent [default: for good]
    #[arg(long, value_parser = parse_duration, help_heading = "Trouble")]
    pub silent_for: Option<Duration>,
    /// The log confirms nothing for this long [default: 1.5s with --lose, for the election]
    #[arg(long, value_parser = parse_duration, help_heading = "Trouble")]
    pub log_pause: Option<Duration>,
}

impl Scenario {
    /// The proofs a second that the whole fleet can make of these requests, by its cores and its links.
    pub fn fleet_capacity(&self) -> f64 {
        let traffic = |request: usize| self.plan(request).cost().traffic as f64;
        let mean = self.requests.iter().copied().map(traffic).sum::<f64>() / self.requests.len() as f64;
        let cores = self.capacity.iter().cycle().take(self.notaries.into());
        cores.map(|rate| (rate * traffic(REFERENCE_REQUEST)).min(self.link_mbit * 125e3) / mean).sum()
    }

    /// Whether each tenant asks for at most four fifths of what a fair division of the fleet's capacity would allow it.
    /// Any tenant's waits grow as it nears all of that, as a fleet's do.
    pub(crate) fn within_share(&self) -> Vec<bool> {
        let total: f64 = self.tenants.iter().sum();
        let rates = Vec::from_iter(self.tenants.iter().map(|weight| self.rate * weight / total));
        let capacity = self.fleet_capacity();
        let fits = |level: f64| rates.iter().map(|rate| rate.min(level)).sum::<f64>() <= capacity;
        rates.iter().map(|rate| fits(rate / 0.8)).collect()
    }

    pub(crate) fn plan(&self, request: usize) -> Plan {
        let suite = if self.tls13 { Suite::Tls13Aes128 } else { Suite::Tls12Aes128 };
        let plan = if self.towers { Plan::cold } else { Plan::new };
        plan(Mode { suite, ..Mode::default() }, request).expect("the scenario has been checked")
    }

    pub(crate) fn check(&self) -> Result<()> {
        let regions = self.distances.names();
        ensure!([0, regions.len()].contains(&self.shares.len()), "--shares needs a weight for each region");
        ensure!(self.lose.iter().all(|lost| regions.contains(lost)), "--lose names no region of --distances");
        ensure!(self.freeze.is_none_or(|id| id < self.notaries), "--freeze names no notary");
        for &request in &self.requests {
            Plan::new(Mode::default(), request)?;
        }
        Ok(())
    }
}

fn positive(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.01..=1e6).contains(number));
    number.ok_or_else(|| "expected a number from 0.01 to 1000000".into())
}
