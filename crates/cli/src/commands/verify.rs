//! `blindnotary verify`

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use blindnotary_proof::{
    Error, Form, Kind, MAX_FILE, Policy, Standing, Verified, View, roughly, template::shape::NewName, verify,
};
use blindnotary_trust::SecretKey;

use crate::{
    amendments::{self, Folder},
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
    /// Write each of a template's tables into this folder as CSV, and each of its other documents as it came
    #[arg(long, value_name = "FOLDER", conflicts_with = "serve")]
    save_to: Option<PathBuf>,
    /// Ask about each change of the bank's page, and sign those that you accept with this online key. They go into the
    /// folder that --amendment names
    #[arg(long, value_name = "KEY", requires_all = ["template", "amendments"], conflicts_with_all = ["serve", "inspect"])]
    amend_with: Option<PathBuf>,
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
    let failure = if error.changes.is_empty() {
        failure
    } else {
        failure.with("changes", serde_json::json!(error.changes))
    };
    error.reason.into_iter().fold(failure, |failure, reason| failure.with("reason", reason))
}

/// Verifies a proof, and shows its changes if it is refused for them. If the officer accepts any, it is verified again.
fn judge_amending(proof: &Path, args: &Args, output: &Output) -> Result<(Policy, Verified), Failure> {
    let key =
        args.amend_with.as_ref().map(|path| files::parse(path, "key", SecretKey::from_pem)).transpose()?;
    let mut expected = args.expected.clone();
    let folder = expected.amendments.iter().find(|path| !path.is_file()).filter(|_| key.is_some()).cloned();
    if key.is_some() && (folder.is_none() || proof == Path::new("-")) {
        return Err(Failure::usage("--amend-with needs a folder as --amendment, and the proof in a file"));
    }
    expected.amend_keys.extend(key.iter().map(|key| key.public().to_string()));
    let load = || {
        let mut expected = expected.clone();
        expected.amendments.retain(|path| path.exists() || Some(path) != folder.as_ref());
        let _locks = amendments::hold_still(&expected.amendments);
        expected.amendments = amendments::files_in(&expected.amendments)?;
        Policy::from_options(&expected.load()?).map_err(Failure::usage)
    };
    let (policy, proof) = (load()?, files::read(proof, MAX_FILE)?);
    let error = match verify(&proof, &policy, crate::now().as_millis() as u64) {
        Ok(verified) => return Ok((policy, verified)),
        Err(error) => error,
    };
    if key.is_some() || !output.is_json() {
        error.changes.iter().for_each(|change| output.note(amendments::draw(change)));
    }
    let is_author = matches!((&key, &policy.form), (Some(key), Form::Template(template))
        if template.check_signature(&[key.public()]).is_ok());
    let is_open = |standing| standing == Standing::Open || is_author && standing == Standing::NeedsAuthor;
    let open = Vec::from_iter(error.changes.iter().filter(|it| is_open(it.standing)));
    let (Some(key), Some(path), Form::Template(template), false) =
        (&key, &folder, &policy.form, open.is_empty())
    else {
        return Err(refused(error));
    };
    let folder = Folder { path: path.clone(), template };
    for change in open {
        if amendments::ask(&format!("{} Accept that in every proof? [y/N]", change.sentence), output)? == "y"
        {
            folder.accept(&NewName { place: change.place.clone(), name: change.name.clone() }, key)?;
        }
    }
    let policy = load()?;
    judge(&proof, &policy).map(|verified| (policy, verified))
}

fn check(proof: &Path, args: &Args, output: &Output) -> Result<(), Failure> {
    if let Some(path) = &args.body_out {
        files::check_outputs(args.expected.paths().into_iter().chain([proof]), [path])?;
    }
    let (policy, verified) = judge_amending(proof, args, output)?;
    let mut page = &verified.views()[0];
    if let Some(path) = &args.body_out {
        page = verified.page_of_body().map_err(|error| Failure::usage(error.about("--body-out")))?;
        let problem = "the proof hides part of the body, so there is no body to write; use --get";
        files::write(path, page.body().ok_or_else(|| Failure::new("policy", Party::Borrower, problem))?)?;
    }
    if let Some(folder) = &args.save_to {
        std::fs::create_dir_all(folder).map_err(|error| files::failure("create", folder, error))?;
        for (name, bytes) in verified.files() {
            let path = folder.join(name);
            files::check_outputs(args.expected.paths().into_iter().chain([proof]), [&path])?;
            files::write(&path, &bytes)?;
        }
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
