//! `blindnotary verify`

use std::{path::PathBuf, time::Duration};

use blindnotary_proof::{Error, MAX_FILE, Policy, Selector, Threshold, Trust, Verified, verify};
use blindnotary_tls::ServerName;

use crate::{
    failure::{Failure, Party},
    files,
    output::{Output, escape},
    resolve,
};

/// Check a proof, offline, and print what it shows
#[derive(clap::Args)]
pub struct Args {
    /// The proof, or - for standard input
    proof: PathBuf,
    /// The fleet's trust.json
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    /// The host that must have answered, without a port
    #[arg(long, value_name = "HOST")]
    server: ServerName,
    /// Trust only the certificate authorities in this PEM file [default: Mozilla's list]
    #[arg(long, value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// Require the proof to be bound to this text
    #[arg(long, value_name = "TEXT")]
    bind: Option<String>,
    /// Refuse a session older than this, such as 15m, 24h or 30d
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    max_age: Option<Duration>,
    /// Print this part, and fail unless the proof establishes it: /JSON/POINTER, #ID, header:NAME,
    /// request-header:NAME, bytes:FROM-TO or body
    #[arg(long, value_name = "SELECTOR")]
    get: Vec<Selector>,
    /// Fail unless the proof establishes that this JSON number is at least AMOUNT
    #[arg(long, value_name = "POINTER=AMOUNT")]
    at_least: Vec<Threshold>,
    /// Write the body here. All of it must be disclosed
    #[arg(long, value_name = "FILE")]
    body_out: Option<PathBuf>,
    /// Accept a request whose body is hidden, and so might have asked for anything
    #[arg(long)]
    allow_hidden_request_body: bool,
}

/// A bare number counts seconds.
fn duration(text: &str) -> Result<Duration, humantime::DurationError> {
    text.parse().map(Duration::from_secs).or_else(|_| humantime::parse_duration(text))
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    check(&args, output).map_err(|failure| failure.with("valid", false))
}

fn check(args: &Args, output: &Output) -> Result<(), Failure> {
    let invalid = |error: Error| Failure::new(error.kind(), Party::Borrower, error);
    if let Some(path) = &args.body_out {
        files::check_outputs([&args.proof, &args.trust].into_iter().chain(&args.cacert), [path])?;
    }
    let trust = files::parse(&args.trust, "file", Trust::from_json)?;
    let policy = Policy {
        trust: &trust,
        server: &args.server.to_string(),
        roots: &resolve::roots(args.cacert.as_deref())?,
        bind: args.bind.as_deref(),
        max_age: args.max_age,
        now_ms: crate::now().as_millis() as u64,
        allow_hidden_request_body: args.allow_hidden_request_body,
    };
    let verified = verify(&files::read(&args.proof, MAX_FILE)?, &policy).map_err(invalid)?;
    let report = verified.report_meeting(&args.get, &args.at_least).map_err(invalid)?;
    if let Some(path) = &args.body_out {
        let problem = "the proof hides part of the body, so there is no body to write; use --get";
        files::write(
            path,
            verified.body().ok_or_else(|| Failure::new("selector", Party::Borrower, problem))?,
        )?;
    }
    if output.is_json() {
        return output.json_line(&report);
    }
    if args.get.is_empty() && args.at_least.is_empty() && args.body_out.is_none() {
        output.line(&verified)?;
    } else {
        output.line(verified.summary(&args.get))?;
    }
    output.line(verdict(args, &verified))
}

fn verdict(args: &Args, verified: &Verified) -> String {
    let (notary, index) = (escape(verified.notary()), verified.log_index());
    let met = args.at_least.iter().map(|threshold| format!("Met       {}\n", escape(&threshold.to_string())));
    let subject = match verified.status() {
        200..300 => String::new(),
        status => format!(", but of a {status} answer and not of the page"),
    };
    format!(
        "{}\nThe proof is valid{subject}. Attested by {notary}, log entry {index}.",
        met.collect::<String>()
    )
}
