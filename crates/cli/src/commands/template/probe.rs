//! `blindnotary template probe`

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_client::{Error, Target, Tokio};
use blindnotary_proof::{
    Amendment, Template,
    template::{Request, amendment::new_key},
};
use blindnotary_tls::{Details, HelloStyle, Roots, ServerName};
use futures::{StreamExt, stream};
use serde::Serialize;
use serde_json::json;

use crate::{
    amendments::{Folder, json_files},
    failure::{Failure, Party},
    output::{Output, escape},
    resolve::ServerArgs,
};

/// How long one server gets for a probe's handshakes.
const PATIENCE: Duration = Duration::from_secs(60);
const DAY_MS: u64 = 86_400_000;

#[derive(clap::Args)]
pub struct Args {
    /// A folder of templates, each NAME.json with its amendments in NAME/. Or one template
    folder: PathBuf,
    /// Report a certificate or a template that expires within so many days
    #[arg(long, value_name = "DAYS", default_value_t = 14)]
    warn_days: u16,
    /// How many templates to check at once, up to 256
    #[arg(long, value_name = "COUNT", default_value_t = 16, value_parser = clap::value_parser!(u16).range(1..=256))]
    jobs: u16,
    #[command(flatten)]
    server: ServerArgs,
}

/// The worst comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum State {
    Ok,
    /// Its host is the lender's to fill in, so there is nothing to dial.
    Unchecked,
    Expiring,
    Unreachable,
    Broken,
}

#[derive(Clone, PartialEq, Serialize)]
struct Finding {
    state: State,
    /// A stable name, for scripts.
    kind: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    server: Option<String>,
    message: String,
}

impl Finding {
    fn new(state: State, kind: &'static str, message: impl ToString) -> Self {
        Self { state, kind, server: None, message: message.to_string() }
    }
}

impl From<Failure> for Finding {
    fn from(failure: Failure) -> Self {
        let state = if failure.kind == "unreachable" { State::Unreachable } else { State::Broken };
        Self::new(state, failure.kind, failure.message)
    }
}

#[derive(Serialize)]
struct Report {
    file: String,
    state: State,
    findings: Vec<Finding>,
}

pub fn run(args: &Args, output: &Output) -> Result<(), Failure> {
    let mut files = if args.folder.is_file() { vec![args.folder.clone()] } else { json_files(&args.folder)? };
    if files.is_empty() {
        return Err(Failure::usage(format!("{} has no file named NAME.json", args.folder.display())));
    }
    files.sort();
    let prober = Prober::new(&args.server)?;
    let checks = stream::iter(&files).map(|file| prober.report(file, args.warn_days));
    let mut reports: Vec<_> =
        crate::block_on(async { Ok(checks.buffer_unordered(args.jobs.into()).collect().await) })?;
    reports.sort_by(|a, b| b.state.cmp(&a.state).then_with(|| a.file.cmp(&b.file)));
    conclude(&reports, output)
}

/// Prints the reports, which start with the worst. That one decides the exit code.
fn conclude(reports: &[Report], output: &Output) -> Result<(), Failure> {
    if !output.is_json() {
        reports.iter().try_for_each(|report| output.line(describe(report)))?;
    }
    let worst = reports[0].state;
    let count = reports.iter().filter(|report| report.state == worst).count();
    let summary = |words| format!("{words}: {count} of {}", reports.len());
    let failure = match worst {
        State::Ok | State::Unchecked => {
            return output.result(&json!({ "templates": reports }), "No check has failed.");
        }
        State::Expiring => Failure::local("expiring", summary("templates that will stop working")).exiting(3),
        State::Unreachable => {
            Failure::new("unreachable", Party::Server, summary("templates whose bank can't be reached"))
                .retry_after(PATIENCE)
        }
        State::Broken => Failure::local("broken", summary("templates that give no valid proof")),
    };
    Err(failure.with("templates", json!(reports)))
}

fn describe(Report { file, state, findings }: &Report) -> String {
    let line = |Finding { server, message, .. }: &Finding| match server {
        Some(server) => format!("\n  {server}: {}", escape(message)),
        None => format!("\n  {}", escape(message)),
    };
    let findings = String::from_iter(findings.iter().map(line));
    format!("{}: {}{findings}", escape(file), json!(state).as_str().unwrap_or_default())
}

/// Makes handshakes with the servers that templates name.
pub(super) struct Prober {
    roots: Roots,
    platform: Tokio,
    now_ms: u64,
}

impl Prober {
    pub fn new(server: &ServerArgs) -> Result<Self, Failure> {
        let now_ms = crate::now().as_millis() as u64;
        Ok(Self { roots: server.roots()?, platform: server.platform(), now_ms })
    }

    /// The handshake that a session for `request` would make, with the certificates judged as of so many `days` from now.
    pub async fn handshake(&self, request: &Request, days: u16) -> Result<Details, Failure> {
        let name: ServerName = request.host().parse().map_err(Error::from)?;
        let target = Target {
            name: &name,
            port: request.port(),
            roots: &self.roots,
            intermediates: request.certificate().intermediates(),
            only_tls13: request.requires_tls13(),
            named_mode: None,
            hello: request.hello(),
        };
        let probing = async {
            match request.hello() {
                HelloStyle::Plain => target.probe_any_hello(&self.platform, self.in_days(days), None).await,
                _ => target.probe(&self.platform, self.in_days(days)).await,
            }
        };
        let late = format!("the server completed no handshake within {} s", PATIENCE.as_secs());
        let probed = tokio::time::timeout(PATIENCE, probing).await;
        Ok(probed.map_err(|_| Failure::new("unreachable", Party::Server, late))??)
    }

    fn in_days(&self, days: u16) -> u64 {
        self.now_ms + u64::from(days) * DAY_MS
    }

    async fn report(&self, file: &Path, warn_days: u16) -> Report {
        let findings = self.check(file, warn_days).await.unwrap_or_else(|failure| vec![failure.into()]);
        let state = findings.iter().map(|finding| finding.state).max().unwrap_or(State::Ok);
        Report { file: file.display().to_string(), state, findings }
    }

    async fn check(&self, file: &Path, warn_days: u16) -> Result<Vec<Finding>, Failure> {
        let template = super::read(file)?;
        let amendments = Folder::beside(file, &template).by_author()?;
        let mut findings = Vec::from_iter(self.check_file(&template, warn_days));
        let is_filled = template.inputs().iter().all(|input| input.value.is_some());
        // Two dozen requests to one server share its handshakes.
        let mut servers: Vec<(&Request, Result<Seen, Finding>)> = Vec::new();
        for (index, request) in template.requests().iter().enumerate() {
            let at = match servers.iter().position(|(earlier, _)| is_dialled_alike(earlier, request)) {
                Some(at) => at,
                None => {
                    servers.push((request, self.look(request, is_filled, warn_days).await));
                    servers.len() - 1
                }
            };
            let found = match &servers[at].1 {
                Ok(Seen { details, later }) => {
                    let broken = check_server(index, request, details, &amendments).err();
                    Vec::from_iter(broken.into_iter().chain(later.clone()))
                }
                Err(finding) => vec![finding.clone()],
            };
            for finding in found {
                let server = Some(format!("{}:{}", request.host(), request.port()));
                let finding = Finding { server, ..finding };
                if !findings.contains(&finding) {
                    findings.push(finding);
                }
            }
        }
        Ok(findings)
    }

    /// What needs no connection: the template's signature, and its last day.
    fn check_file(&self, template: &Template, warn_days: u16) -> Option<Finding> {
        if template.signer().is_some_and(|key| template.check_signature(&[key]).is_err()) {
            let message = "the template has changed since it was signed";
            return Some(Finding::new(State::Broken, "signature", message));
        }
        let expiry_in = |days| {
            let error = template.check_usable_at(self.in_days(days)).err();
            error.filter(|error| error.reason == Some("template_expired"))
        };
        if let Some(error) = expiry_in(0) {
            return Some(Finding::new(State::Broken, "template_expired", error));
        }
        let message = format!("the template expires within {warn_days} days");
        expiry_in(warn_days).map(|_| Finding::new(State::Expiring, "template_expires", message))
    }

    async fn look(&self, request: &Request, is_filled: bool, warn_days: u16) -> Result<Seen, Finding> {
        if request.has_lenders_host() && !is_filled {
            let message = "the lender supplies this host, so probe a copy that `template fill` has written";
            return Err(Finding::new(State::Unchecked, "lenders_host", message));
        }
        let details = self.handshake(request, 0).await?;
        // The date of one certificate wouldn't do, since an intermediate may lapse first, and another path may outlast it.
        let later = self.handshake(request, warn_days).await.err().map(|failure| match failure.kind {
            "certificate" => {
                let message = format!("its certificate, or one above it, expires within {warn_days} days");
                Finding::new(State::Expiring, "certificate_expires", message)
            }
            _ => failure.into(),
        });
        Ok(Seen { details, later })
    }
}

/// A server's handshake today, and why it would fail at the end of `--warn-days`.
struct Seen {
    details: Details,
    later: Option<Finding>,
}

fn is_dialled_alike(a: &Request, b: &Request) -> bool {
    (a.host(), a.port(), a.requires_tls13(), a.hello()) == (b.host(), b.port(), b.requires_tls13(), b.hello())
        && a.certificate().intermediates() == b.certificate().intermediates()
}

/// Fails if a borrower or `verify` would refuse this server for the request with this `index`.
fn check_server(
    index: usize,
    request: &Request,
    details: &Details,
    amendments: &[Amendment],
) -> Result<(), Finding> {
    let broken = |kind, message: String| Finding::new(State::Broken, kind, message);
    let pins = request.certificate();
    if request.hello() == HelloStyle::Plain && details.hello != HelloStyle::Plain {
        let hello = details.hello.name();
        return Err(broken("hello", format!("it refuses a plain hello, so add \"hello\": \"{hello}\"")));
    }
    if !details.alpn && !request.allows_no_alpn() {
        let message = "it doesn't agree to HTTP/1.1 by ALPN, and the request lacks \"allow_no_alpn\": true";
        return Err(broken("alpn", message.into()));
    }
    pins.check_names(&details.names).map_err(|error| broken("names", error.to_string()))?;
    request.check_key_pin(&details.names).map_err(|message| broken("wildcard", message))?;
    let key = new_key(index, &details.key_sha256);
    if !pins.allows_key(&details.key_sha256) && !amendments.iter().any(|it| it.covers(&key)) {
        let message = format!(
            "its key, {}, isn't a pinned one. If the bank has renewed its certificate, run `template amend --probe`",
            key.name
        );
        return Err(broken("key", message));
    }
    Ok(())
}
