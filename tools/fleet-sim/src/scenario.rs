//! What is simulated.

use std::time::Duration;

use anyhow::{Result, ensure};
use humantime::parse_duration;
use testbed::Regions;

const FIVE_REGIONS: &str = "a:b=80,a:c=200,a:d=70,a:e=140,b:c=150,b:d=140,b:e=200,c:d=130,c:e=250,d:e=180";

/// Simulate a fleet of one-core notaries, whose borrowers all prove the reference case.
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
    /// The proofs a second that keep the average notary's core busy. Machines differ by a fifth either way
    #[arg(long, default_value_t = 7.2, value_parser = positive, help_heading = "Fleet")]
    pub capacity: f64,
    /// What each notary's link can send. The notaries aren't told
    #[arg(long, default_value_t = 10_000.0, value_parser = positive, help_heading = "Fleet")]
    pub link_mbit: f64,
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

    /// When the burst or the loss begins
    #[arg(long, value_parser = parse_duration, default_value = "15s", help_heading = "Trouble")]
    pub at: Duration,
    /// A burst of this many more borrowers a second, all of the first tenant
    #[arg(long, value_name = "RATE", value_parser = positive, help_heading = "Trouble")]
    pub burst: Option<f64>,
    /// How long the burst lasts
    #[arg(long, value_parser = parse_duration, default_value = "15s", help_heading = "Trouble")]
    pub burst_for: Duration,
    /// This region's notaries fall silent for good, and the log loses its leader. Its borrowers keep coming
    #[arg(long, value_name = "REGION", help_heading = "Trouble")]
    pub lose: Option<String>,
}

impl Scenario {
    pub(crate) fn check(&self) -> Result<()> {
        let regions = self.distances.names();
        ensure!([0, regions.len()].contains(&self.shares.len()), "--shares needs a weight for each region");
        ensure!(self.lose.iter().all(|lost| regions.contains(lost)), "--lose names no region of --distances");
        Ok(())
    }
}

fn positive(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.01..=1e6).contains(number));
    number.ok_or_else(|| "expected a number from 0.01 to 1000000".into())
}
