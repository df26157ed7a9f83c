//! `blindnotary probe`

use std::time::Instant;

use blindnotary_client::{Error, Request, Target};
use blindnotary_tls::{Details, HelloStyle, ServerName, Version};
use serde::Serialize;

use crate::{failure::Failure, output::Output, resolve::ServerArgs};

/// Say whether a site can be notarized, and if not why. Needs no notary, and sends no login
#[derive(clap::Args)]
pub struct Args {
    /// An https URL, or just a host name
    url: String,
    #[command(flatten)]
    server: ServerArgs,
}

#[derive(Serialize)]
struct Report {
    notarizable: bool,
    server: String,
    port: u16,
    #[serde(flatten)]
    details: Details,
    /// What could still stop a session, and shows only once a request has been sent.
    unchecked: &'static [&'static str],
    seconds: f64,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    let request = Request::new(&args.url).map_err(Error::from)?;
    let name: ServerName = request.host().parse().map_err(Error::from)?;
    let target = Target {
        name: &name,
        port: request.port(),
        roots: &args.server.roots()?,
        intermediates: &[],
        only_tls13: false,
        named_mode: None,
        hello: HelloStyle::Plain,
    };
    let now_ms = crate::now().as_millis() as u64;
    let started = Instant::now();
    let details = crate::block_on(async {
        let platform = args.server.platform();
        let probing = target.probe_any_hello(&platform, now_ms, Some(&request));
        probing.await.map_err(|error| Failure::from(error).with("notarizable", false))
    })?;
    let seconds = started.elapsed().as_secs_f64();
    let unchecked: &[_] = if details.version == Version::Tls12.name() { &["renegotiation"] } else { &[] };
    let report = Report {
        notarizable: true,
        server: name.to_string(),
        port: target.port,
        details,
        unchecked,
        seconds,
    };
    output.result(&report, describe(&report))
}

fn describe(Report { server, port, details, unchecked, .. }: &Report) -> String {
    let yes = |fact| if fact { "yes" } else { "no" };
    let rows = [
        ("Version", details.version),
        ("Cipher suite", details.suite),
        ("Key exchange", details.group),
        ("Signature", details.signature),
        ("Certificates sent", &details.certificates.to_string()),
        ("Extended master secret", yes(details.extended_master)),
        ("Agrees to HTTP/1.1", if details.alpn { "yes" } else { "no: a lender must allow that" }),
        ("Client certificate", if details.asks_for_certificate { "optional" } else { "not asked for" }),
    ];
    let rows = rows.map(|(label, value)| format!("\n  {label:<24}{value}")).concat();
    let rows = match details.hello {
        HelloStyle::Plain => rows,
        hello => format!(
            "{rows}\nIt refuses a plain TLS hello, so a proof needs a template with \"hello\": \"{}\".",
            hello.name()
        ),
    };
    if unchecked.is_empty() {
        return format!("{server} (port {port}) can be notarized.{rows}");
    }
    format!(
        "{server} (port {port}) can be notarized, unless it renegotiates after a request, which a probe can't see.{rows}\n\
         Some servers renegotiate for certain pages, to ask for a client certificate. `template try` sends the request, and finds out."
    )
}
