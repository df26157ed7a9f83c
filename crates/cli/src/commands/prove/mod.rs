//! `blindnotary prove`

mod approval;
mod drive;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use blindnotary_client::{
    Advice, Client, Config, Effects, Error, Kept, Login, Options, Proved, Request, Secrets, TemplateOptions,
    Tokio,
};
use blindnotary_proof::ConsentKind;
use serde_json::json;

use super::template;
use crate::{
    curl::{RequestArgs, Sources},
    disclosure,
    failure::Failure,
    files,
    output::Output,
    resolve::{HostPort, ServerArgs},
    set_aside::{self, SetAside},
};

/// Fetch a page through a notary, and write a proof of it
#[derive(clap::Args)]
pub struct Args {
    /// The fleet's root key, addresses and ticket. Repeat it for a template that asks for several fleets
    #[arg(long, value_name = "FILE", default_value = "client.toml")]
    config: Vec<PathBuf>,
    /// Prove what this template asks for. The URL and curl's flags then only supply values for its holes
    #[arg(long, value_name = "FILE", requires = "bind", conflicts_with = "location")]
    template: Option<PathBuf>,
    /// The value of one of the template's holes, or NAME=@FILE to read it (@- is standard input)
    #[arg(long, value_name = "NAME=VALUE", requires = "template")]
    var: Vec<String>,
    /// Where to write the proof
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    proof: PathBuf,
    /// Also write a capture, from which `disclose` makes other proofs. It holds your login. Without this, one is
    /// left only if a request that can't be repeated gives no proof, and then for 7 days; /dev/null prevents that
    #[arg(long, value_name = "FILE")]
    keep: Option<PathBuf>,
    /// Tie the proof to this text, such as a loan application's number
    #[arg(long, value_name = "TEXT")]
    bind: Option<String>,
    /// Follow redirects on the same host, each with a new session
    #[arg(short = 'L', long)]
    location: bool,
    /// Sending this request twice is harmless, so it may be tried again as a GET is
    #[arg(long, conflicts_with = "template")]
    repeatable: bool,
    /// Count this login's lost sessions in FILE, across runs. Name a new file for each login
    /// [default: blindnotary/lost-sessions in $XDG_STATE_HOME, or else in ~/.local/state]
    #[arg(long, value_name = "FILE")]
    budget: Option<PathBuf>,
    /// You have logged in afresh, so forget the sessions that were lost with the values that stayed the same
    #[arg(long, conflicts_with = "budget")]
    new_login: bool,
    /// Declare the request's secrets: three sessions may fail if they are `random`, and one if `guessable`
    #[arg(long, value_name = "random|guessable")]
    secrets: Option<Secrets>,
    /// Write nothing, and fail, unless the page's status is 2xx
    #[arg(short = 'f', long)]
    fail: bool,
    /// Show neither progress nor what the lender will see
    #[arg(short = 's', long)]
    silent: bool,
    /// Dial only these notaries, in this order. They may be TCP proxies
    #[arg(long, value_name = "HOST:PORT")]
    notary: Vec<HostPort>,
    /// How long to wait for room while the notaries refuse
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    retry_max_time: Duration,
    /// Give up after this long in all. The answer to a request that can't be repeated is first seen through
    #[arg(short = 'm', long, value_name = "SECONDS", value_parser = seconds)]
    max_time: Option<Duration>,
    #[command(flatten)]
    server: ServerArgs,
    #[command(flatten)]
    disclosure: disclosure::Flags,
    #[command(flatten)]
    request: RequestArgs,
}

/// Where a run's words go, and what it can't fetch again.
type Outlets<'a> = (&'a Output, &'a Arc<SetAside>);

fn seconds(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds.ok_or("expected a number of seconds")
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    crate::expiry::sweep(output);
    let aside = Arc::new(SetAside::new(&args.proof, args.keep.as_deref()));
    let outcome = prove(&args, output, &aside);
    aside.tidy();
    outcome
}

fn prove(args: &Args, output: &Output, aside: &Arc<SetAside>) -> Result<(), Failure> {
    let proved = match &args.template {
        Some(path) => args.prove_template(path, (output, aside)),
        None => args.prove_page((output, aside)),
    };
    // Whatever the library hasn't advised on came before it was called.
    let proved = proved.map_err(|failure| match failure.advice {
        Some(_) => failure,
        None => failure.after(&Effects::default()),
    })?;
    deliver(args, &proved, output, aside).map_err(|failure| failure.after(&proved.stats.effects))
}

/// Writes the files and the report.
fn deliver(args: &Args, proved: &Proved<Kept>, output: &Output, aside: &SetAside) -> Result<(), Failure> {
    let Proved { proof, verified, capture, stats } = proved;
    let rescuing = |failure: Failure, is_saved: bool| if is_saved { failure } else { aside.rescue(failure) };
    let keep = || args.keep.as_ref().map_or(Ok(()), |_| args.keep(&capture.to_bytes(), output));
    if !args.silent {
        args.disclosure.preview(output, verified, proof.len());
    }
    if let Err(refusal) = args.disclosure.get_consent(output, verified, &args.var) {
        let mut failure = Failure::from(Error::from(refusal));
        // Another run would send such a request again, or might find other codes.
        let is_unrepeatable = stats.effects.delivered.is_some()
            || verified.needs_consent().iter().any(|item| item.kind == ConsentKind::Code);
        let (remark, is_saved) = match (&args.keep, keep()) {
            (_, Err(unkept)) => (format!("; {}", unkept.message), false),
            (Some(path), _) => {
                let remark = format!(
                    " to `blindnotary disclose {}`, which fetches nothing. It needs -o and your flags for what the \
                     lender sees too",
                    path.display()
                );
                (remark, true)
            }
            (None, _) => match is_unrepeatable.then(|| set_aside::proof(&args.proof, proof)).flatten() {
                // The borrower may want to show less than that proof does.
                Some(remark) => (remark, false),
                None => (
                    ". If that changes with each fetch, add --keep FILE and give `disclose` the flag".into(),
                    false,
                ),
            },
        };
        failure.message += &remark;
        return Err(rescuing(failure, is_saved));
    }
    // Either file can stand in for the other, so each is tried.
    let (written, kept) = (files::write(&args.proof, proof), keep());
    written.map_err(|failure| rescuing(failure, args.keep.is_some() && kept.is_ok()))?;
    kept.map_err(|mut failure| {
        failure.message += &format!("; the proof was written to {}", args.proof.display());
        failure
    })?;
    if stats.advice().is_some() {
        output.note("A session failed on the way, so log in afresh before you make another proof.");
    }

    let session = verified.session();
    let log_index = verified.log_index();
    let seconds = stats.elapsed.as_secs_f64();
    let sessions: Vec<_> = verified.attested().map(|attested| attested.session).collect();
    let setbacks = stats.setbacks.iter().cloned().map(Failure::from).collect::<Vec<_>>();
    let report = json!({
        "session": session,
        "sessions": sessions,
        "log_index": log_index,
        "status": verified.status(),
        "proof_bytes": proof.len(),
        "needs_consent": verified.needs_consent(),
        "attempts": stats.attempts,
        "setbacks": setbacks,
        "sessions_lost": stats.sessions_lost,
        "advice": stats.advice().map(Advice::name),
        "refusals": stats.refusals,
        "redirects": stats.redirects,
        "round_trips": stats.round_trips,
        "bytes_up": stats.bytes_up,
        "bytes_down": stats.bytes_down,
        "seconds": seconds,
    });
    let path = args.proof.display();
    let more = if sessions.len() > 1 { format!(", the first of {}", sessions.len()) } else { String::new() };
    let detail = args.disclosure.verbose.then(|| format!(": session {session}, log entry {log_index}{more}"));
    output.result(&report, format_args!("Wrote {path} in {seconds:.2} s{}.", detail.unwrap_or_default()))
}

impl Args {
    fn prove_page(&self, (output, aside): Outlets<'_>) -> Result<Proved<Kept>, Failure> {
        let mut sources = Sources::default();
        let mut request = self.request.build(&mut sources)?;
        if self.repeatable {
            request = request.repeatable();
        }
        request = self.secrets.into_iter().fold(request, Request::secrets);
        request.to_bytes()?;
        if self.config.len() > 1 {
            return Err(Failure::usage("several --config go with a template that asks for several fleets"));
        }
        let disclosure = self.disclosure.disclosure()?;
        let options = Options { bind: self.bind.clone(), disclosure, follow_redirects: self.location };
        let (marks, repeatable) = (request.marks(), request.is_repeatable());
        let proved = self.drive(&sources, (output, aside), &marks, repeatable, async |client, budget| {
            let proved =
                client.prove(&budget.into_iter().fold(request.clone(), Request::budget), &options).await?;
            if self.fail {
                proved.check_status()?;
            }
            Ok(proved)
        })?;
        proved.warning().inspect(|warning| output.note(format_args!("warning: {warning}")));
        Ok(proved.map_capture(|capture| Kept::Page(capture.into())))
    }

    fn prove_template(&self, path: &Path, outlets: Outlets<'_>) -> Result<Proved<Kept>, Failure> {
        let template = template::read(path)?;
        template.check_current().map_err(Failure::usage)?;
        let mut sources = Sources::default();
        let pasted = self.request.url().map(|_| self.request.build(&mut sources)).transpose()?;
        let values = template::values(&template, pasted, &self.request, &self.var, &mut sources)?;
        let options = TemplateOptions {
            bind: self.bind.clone().unwrap_or_default(),
            choices: approval::ask(outlets.0, &template, &values, self.disclosure.choices()?),
            secrets: self.secrets,
            ..TemplateOptions::default()
        };
        let as_run = options.limit_repeats(&template);
        let repeatable = as_run.requests().iter().all(|request| request.repeatable());
        let marks = blindnotary_client::login_marks(&template, &values);
        let proved = self.drive(&sources, outlets, &marks, repeatable, async |client, budget| {
            client.prove_template(&template, std::future::ready(Ok(Login { values, budget })), &options).await
        })?;
        Ok(proved.map_capture(|capture| Kept::Template(capture.into())))
    }

    fn client(&self) -> Result<Client<Tokio>, Failure> {
        let mut client = client_of(&self.config, self.server.platform())?;
        if !self.notary.is_empty() {
            client = client.only_notaries(self.notary.iter().map(ToString::to_string).collect());
        }
        if self.request.only_tls13 {
            client = client.only_tls13();
        }
        Ok(client.roots(self.server.roots()?).retry_for(self.retry_max_time))
    }

    fn keep(&self, capture: &[u8], output: &Output) -> Result<(), Failure> {
        let Some(path) = &self.keep else { return Ok(()) };
        files::write_secret(path, capture)?;
        if !self.silent {
            output.note(format_args!(
                "Kept {} for `disclose`. It holds your login: don't share it.",
                path.display()
            ));
        }
        Ok(())
    }
}

/// A client of the fleets whose configurations are at these `paths`, of which there must be one.
pub fn client_of(paths: &[PathBuf], platform: Tokio) -> Result<Client<Tokio>, Failure> {
    let read = |path: &PathBuf| match path.try_exists() {
        Ok(false) if path != Path::new("-") => {
            let hint = "the fleet's operator gives it out, and --config names it";
            Err(Failure::local("file", format!("there is no {}; {hint}", path.display())))
        }
        _ => files::parse(path, "config", Config::from_toml),
    };
    let mut client = Client::on(platform, &read(&paths[0])?)?;
    for path in &paths[1..] {
        client = client.add_fleet(&read(path)?)?;
    }
    Ok(client)
}
