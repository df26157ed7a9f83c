//! The command line. Figures from different commits are compared, so options keep their names and defaults.

use std::path::PathBuf;
use std::time::Duration;

use clap::ValueEnum;
use humantime::parse_duration;
use testbed::Regions;

use crate::mix::{End, Method, Path, Weighted, positive};

/// Measure what a borrower waits for a proof, and what the fleet spends on it.
///
/// With no options: the reference case, five times in turn, on a cluster and a bank started for the run.
#[derive(clap::Parser)]
pub struct Args {
    /// Mixed traffic: several links, request sizes, methods and ways of ending, each reported apart.
    /// It changes only the defaults of those four options
    #[arg(long, help_heading = "Work")]
    pub mixed: bool,
    /// A borrower's link in Mbit/s, Mbit/s, ms and kB, or `none`. Repeat it for a mix, as you can the next three.
    /// Its traits are `jitter=MS`, `pause=MS/PERIOD_MS`, and `tcp` or `loss=PERCENT` for the kernel's own TCP with its
    /// slow start, which needs root on Linux
    #[arg(long = "link", value_name = "UP/DOWN/RTT[/BUFFER][,TRAIT...][@WEIGHT]", default_value = "20/100/40", help_heading = "Work",
        default_values_if("mixed", "true", ["20/100/40@6", "8/50/60@3", "5/20/80@1"]))]
    pub links: Vec<Weighted<Path>>,
    /// The request's size in bytes, most of it cookies
    #[arg(long = "request", value_name = "BYTES[@WEIGHT]", default_value = "2048", help_heading = "Work",
        default_values_if("mixed", "true", ["600@3", "2048@4", "4096@2", "8192@1"]))]
    pub requests: Vec<Weighted<usize>>,
    /// `get`, or `post`, which is never sent twice
    #[arg(long = "method", value_name = "METHOD[@WEIGHT]", default_value = "get", help_heading = "Work",
        default_values_if("mixed", "true", ["get@3", "post@1"]))]
    pub methods: Vec<Weighted<Method>>,
    /// What the bank does after the page: `notify` and close, just `fin`, or stay `open` after this page only. A bank
    /// that is to `ignore` `Connection: close` stays open after every page
    #[arg(long = "end", value_name = "END[@WEIGHT]", default_value = "notify", help_heading = "Work",
        default_values_if("mixed", "true", ["notify@6", "fin@2", "open@2"]))]
    pub ends: Vec<Weighted<End>>,
    /// Prove a template of this many GETs of the bank's API, each of --request bytes. Its pages are under 1 kB
    #[arg(long, value_name = "REQUESTS", value_parser = clap::value_parser!(u8).range(2..=16), help_heading = "Work",
        conflicts_with_all = ["mixed", "methods", "page", "format", "reveal"])]
    pub template: Option<u8>,
    /// The template's version. A --binary of release 0.5.0 needs 3
    #[arg(long, default_value_t = 4, requires = "template", help_heading = "Work")]
    pub template_version: u8,
    /// The template's other requests need a value from the first one's response
    #[arg(long, requires = "template", help_heading = "Work")]
    pub dependent: bool,
    /// The page's size in bytes
    #[arg(long, default_value_t = 32768, help_heading = "Work")]
    pub page: usize,
    /// The page's format
    #[arg(long, value_enum, default_value_t = Format::Json, help_heading = "Work")]
    pub format: Format,
    /// What the proof discloses
    #[arg(long, value_enum, default_value_t = Reveal::Body, help_heading = "Work")]
    pub reveal: Reveal,
    /// What the run's own bank is restricted to: `tls13`, `aes256` or `x25519`, or some of them with commas
    #[arg(long, value_enum, value_delimiter = ',', conflicts_with = "bank", help_heading = "Work")]
    pub only: Vec<harbor::Only>,
    /// How long the bank takes to answer. It is not counted in the wait
    #[arg(long, value_parser = parse_duration, default_value = "0s", help_heading = "Work")]
    pub bank_delay: Duration,
    /// The round trip to the bank, on top of each borrower's link
    #[arg(long, value_parser = parse_duration, default_value = "0s", help_heading = "Work")]
    pub bank_distance: Duration,
    /// How long the run's own bank allows a handshake
    #[arg(long, value_parser = parse_duration, default_value = "30s", conflicts_with = "bank", help_heading = "Work")]
    pub bank_patience: Duration,

    /// Stop after this many borrowers [default: 5, unless there is a --duration]
    #[arg(long, help_heading = "Load")]
    pub proofs: Option<usize>,
    /// Stop arrivals after this long
    #[arg(long, value_parser = parse_duration, help_heading = "Load")]
    pub duration: Option<Duration>,
    /// Open loop: Poisson arrivals a second, whether or not earlier borrowers have finished
    #[arg(long, value_parser = positive, conflicts_with = "concurrency", help_heading = "Load")]
    pub rate: Option<f64>,
    /// Closed loop: this many borrowers at once, each followed by another
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100_000), help_heading = "Load")]
    pub concurrency: u32,
    /// Spread the closed loop's first arrivals over this long
    #[arg(long, value_parser = parse_duration, default_value = "0s", help_heading = "Load")]
    pub ramp: Duration,
    /// Each tenant's share of the arrivals [default: equal shares]
    #[arg(long, value_name = "WEIGHT,...", value_delimiter = ',', value_parser = positive, help_heading = "Load")]
    pub tenants: Vec<f64>,
    /// Unmeasured proofs, over no link, before the run
    #[arg(long, default_value_t = 2, help_heading = "Load")]
    pub warmup: usize,
    /// Begin at this Unix time in seconds, together with generators on other machines
    #[arg(long, value_name = "TIME", help_heading = "Load")]
    pub start_at: Option<u64>,
    /// Fixes the arrival times and each borrower's tenant and work. Logins and keys are always fresh
    #[arg(long, default_value_t = 0, help_heading = "Load")]
    pub seed: u64,

    /// How each borrower runs
    #[arg(long, value_enum, default_value_t = Borrower::Process, help_heading = "Borrowers")]
    pub borrower: Borrower,
    /// Prepare each session ahead of time, and count only the wait after that. Implies `--borrower library`
    #[arg(long, conflicts_with = "borrower", help_heading = "Borrowers")]
    pub prepared: bool,
    /// How long each prepared session waits for its login
    #[arg(long, value_parser = parse_duration, default_value = "0s", requires = "prepared", help_heading = "Borrowers")]
    pub hold: Duration,
    /// After --hold, say that the login was submitted, and end it this much later. The session does its handshake
    /// meanwhile. Over 15 s, it lapses as after a mistyped login, and the traffic shows what that wastes
    #[arg(long, value_name = "LEAD", value_parser = parse_duration, requires = "prepared", help_heading = "Borrowers")]
    pub ready: Option<Duration>,
    /// When a borrower gives up, not counting the bank's delay or --hold
    #[arg(long, value_parser = parse_duration, default_value = "5m", help_heading = "Borrowers")]
    pub timeout: Duration,
    /// The blindnotary to run [default: the one beside this program]
    #[arg(long, value_name = "FILE", help_heading = "Borrowers")]
    pub binary: Option<PathBuf>,

    /// Notaries in the cluster that is started [default: 2, or 2 in each region]
    #[arg(long, conflicts_with = "configs", help_heading = "Fleet")]
    pub notaries: Option<usize>,
    /// Log replicas in the cluster that is started
    #[arg(long, default_value_t = 3, conflicts_with = "configs", help_heading = "Fleet")]
    pub replicas: usize,
    /// A line of TOML for the configuration of each notary that is started
    #[arg(
        long = "notary-setting",
        value_name = "KEY=VALUE",
        conflicts_with = "configs",
        help_heading = "Fleet"
    )]
    pub notary_settings: Vec<String>,
    /// On links with `tcp`: the packets that a notary may send at first, as `ip route` would set them
    #[arg(long, value_name = "PACKETS", help_heading = "Fleet")]
    pub initcwnd: Option<u16>,
    /// Use a running fleet instead. Repeat it for each tenant
    #[arg(long = "config", value_name = "client.toml", help_heading = "Fleet")]
    pub configs: Vec<PathBuf>,
    /// Use a running `harbor` instead of starting one
    #[arg(long, value_name = "HOST:PORT", requires = "cacert", help_heading = "Fleet")]
    pub bank: Option<String>,
    /// That bank's certificate authority
    #[arg(long, value_name = "FILE", requires = "bank", help_heading = "Fleet")]
    pub cacert: Option<PathBuf>,

    /// Round trips in ms between regions, such as a:b=80,b:c=150,a:c=200, on top of each borrower's link. The
    /// nodes of a cluster that is started are dealt to the regions in turn. Implies `--borrower library`
    #[arg(long, value_name = "A:B=MS,...", conflicts_with = "borrower", help_heading = "Regions")]
    pub distances: Option<Regions>,
    /// The region that borrowers are in. Repeat it for a mix. Without --distances it adds no delay, which suits a
    /// generator that really is there. Implies `--borrower library` [default: each region of --distances]
    #[arg(long, value_name = "REGION[@WEIGHT]", conflicts_with = "borrower", help_heading = "Regions")]
    pub from: Vec<Weighted<String>>,
    /// Freeze every node of this region for good, in the cluster that is started. Its borrowers keep coming
    #[arg(
        long,
        value_name = "REGION",
        requires = "distances",
        conflicts_with = "configs",
        help_heading = "Regions"
    )]
    pub lose: Option<String>,
    /// How long after the first arrival that happens
    #[arg(long, value_parser = parse_duration, default_value = "15s", requires = "lose", help_heading = "Regions")]
    pub lose_after: Duration,

    /// Print the report as one line of JSON before the summary
    #[arg(long, help_heading = "Output")]
    pub json: bool,
    /// Write one line of JSON for each borrower
    #[arg(long, value_name = "FILE", help_heading = "Output")]
    pub samples: Option<PathBuf>,
    /// Run nothing: report on these files from --samples, taken together
    #[arg(long, value_name = "FILE", num_args = 1.., help_heading = "Output")]
    pub merge: Vec<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Format {
    Json,
    Html,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Reveal {
    /// The whole body, with cookies hidden both ways
    Body,
    /// Only the name and the balance
    Fields,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Borrower {
    /// A `blindnotary prove` process, timed from its start until it has written the proof and exited
    Process,
    /// A fresh client of the library inside this program, for high load
    Library,
}
