//! `blindnotary verify`

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_proof::{Error, Kind, MAX_FILE, Policy, Verified, View, roughly, verify};

use crate::{
    expected::Expected,
    failure::{Failure, Party},
    files,
    output::{Output, escape},
    verifier,
};

/// Check a proof, offline, and print what it shows
#[derive(clap::Args)]
#[command(override_usage = "\
blindnotary verify PROOF --trust FILE --template FILE --bind TEXT
       blindnotary verify PROOF --trust FILE --url URL [OPTIONS]
       blindnotary verify PROOF --trust FILE --server HOST --inspect [OPTIONS]
       blindnotary verify --serve [ADDR] --trust FILE --templates FOLDER [OPTIONS]")]
pub struct Args {
    /// The proof, or - for standard input
    #[arg(required_unless_present = "serve")]
    proof: Option<PathBuf>,
    #[command(flatten)]
    expected: Expected,
    /// Write the response's body here. All of it must be disclosed
    #[arg(long, value_name = "FILE")]
    body_out: Option<PathBuf>,
    /// Also print each request and response, and who attested them
    #[arg(short = 'v', long)]
    verbose: bool,
    #[command(flatten)]
    service: verifier::Args,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    if let Some(addr) = args.service.serve {
        return verifier::run(addr, args.service, args.expected, output);
    }
    let proof = args.proof.as_deref().expect("it is required without --serve");
    check(proof, &args, output).map_err(|failure| failure.with("valid", false))
}

/// Verifies a proof as of now.
pub fn judge(proof: &[u8], policy: &Policy) -> Result<Verified, Failure> {
    verify(proof, policy, crate::now().as_millis() as u64).map_err(refused)
}

/// The refusal of a proof, as the command and the service report it.
pub fn refused(error: Error) -> Failure {
    if error.reason == Some("crl") {
        return Failure::local("file", error);
    }
    let failure = Failure::new(error.kind(), Party::Borrower, &error);
    let failure = if error.kind == Kind::Policy { failure.with("genuine", true) } else { failure };
    error.reason.into_iter().fold(failure, |failure, reason| failure.with("reason", reason))
}

fn check(proof: &Path, args: &Args, output: &Output) -> Result<(), Failure> {
    if let Some(path) = &args.body_out {
        files::check_outputs(args.expected.paths().into_iter().chain([proof]), [path])?;
    }
    let policy = Policy::from_options(&args.expected.load()?).map_err(Failure::usage)?;
    let verified = judge(&files::read(proof, MAX_FILE)?, &policy)?;
    let mut page = &verified.views()[0];
    if let Some(path) = &args.body_out {
        page = verified.page_of_body().map_err(|error| Failure::usage(error.about("--body-out")))?;
        let problem = "the proof hides part of the body, so there is no body to write; use --get";
        files::write(path, page.body().ok_or_else(|| Failure::new("policy", Party::Borrower, problem))?)?;
    }
    if output.is_json() {
        return output.json_line(&verified.report().map_err(refused)?);
    }
    output.line(if verified.is_valid() {
        "The proof is valid.\n"
    } else {
        "The proof is genuine. Whether it is of the right page is for you to judge.\n"
    })?;
    if !policy.get.is_empty() || !policy.at_least.is_empty() || args.body_out.is_some() {
        output.line(page.summary(&policy.get).under(&policy.at_least))?;
        verified.template_findings().map_or(Ok(()), |findings| output.line(findings))?;
    } else if args.verbose || !verified.is_valid() || verified.template().is_none() {
        // Unless a template has judged the page, the lender must read it.
        output.line(&verified)?;
    } else {
        output.line(verified.brief())?;
    }
    for threshold in &policy.at_least {
        output.line(format_args!("Met       {}", escape(&threshold.to_string())))?;
    }
    if args.verbose {
        output.line(witnesses(&verified))?;
    }
    output.line(cautions(&verified))
}

/// Who vouches for the proof, each line after a line break.
fn witnesses(verified: &Verified) -> String {
    let mut text = String::new();
    for attested in verified.attested() {
        text += &format!("\nAttested by {}, log entry {}.", escape(&attested.notary), attested.log_index);
        let view = verified.views().iter().find(|view| view.session() == attested.session);
        if let Some(tls) = view.and_then(View::tls) {
            text += &format!(" The session used {}.", tls.version);
        }
    }
    for certificate in verified.certificates() {
        let names = escape(&certificate.names.join(", "));
        text += &format!("\nThe certificate is for {names}; its key's SHA-256 is {}.", certificate.key);
    }
    text
}

/// Comes last, where a long page can't push it off the screen.
fn cautions(verified: &Verified) -> String {
    let text = String::from_iter(verified.cautions().iter().map(|caution| format!("\n{caution}")));
    text + &match verified.trust() {
        Some(trust) => format!("\ntrust.json is {} old.", roughly(Duration::from_millis(trust.age_ms))),
        None => "\ntrust.json doesn't say how old it is.".to_owned(),
    }
}
