//! `blindnotary template`

use std::path::{Path, PathBuf};

use blindnotary_client::{Drafted, draft_template};
use blindnotary_proof::{
    Template,
    template::{Mistakes, SCHEMA},
};
use blindnotary_trust::SecretKey;
use serde_json::json;

use crate::{
    curl::{RequestArgs, Sources},
    disclosure,
    failure::Failure,
    files,
    output::{Output, escape},
};

/// Draft, check or sign a template: what a lender needs, said once for the prover and the verifier
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Draft a template from a pasted curl command. Nothing is sent
    ///
    /// Cookies, tokens and identifiers become holes. Tracking cookies are left out.
    New(Box<New>),
    /// Name each mistake in a template, and where it is
    Check {
        /// The template
        file: PathBuf,
    },
    /// Sign a template, so that a marketplace's extension will run it
    Sign {
        /// The template
        file: PathBuf,
        /// An Ed25519 key in PEM, as from `openssl genpkey -algorithm ed25519`. Keep it offline
        #[arg(long, value_name = "KEY")]
        key: PathBuf,
        /// Where to write the signed template [default: FILE]
        #[arg(short = 'o', long = "output", value_name = "FILE")]
        signed: Option<PathBuf>,
    },
    /// Print the JSON Schema of templates
    Schema,
}

#[derive(clap::Args)]
struct New {
    /// Where to write the template
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    template: PathBuf,
    /// What the borrower's screens call it [default: the host]
    #[arg(long, value_name = "TEXT")]
    title: Option<String>,
    #[command(flatten)]
    disclosure: disclosure::Flags,
    #[command(flatten)]
    request: RequestArgs,
    /// So that the flags of a `prove` can be pasted.
    #[arg(long, alias = "resolve", hide = true)]
    cacert: Vec<String>,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    match args.command {
        Command::New(new) => draft(&new, output),
        Command::Check { file } => {
            let template = read_checked(&file).map_err(|failure| failure.with("valid", false))?;
            if let Err(error) = template.check_shows_no_login() {
                output.note(format_args!("warning: it can't be signed: {error}"));
            }
            describe(&template, &format!("{} has no mistakes.", file.display()), output)
        }
        Command::Sign { file, key, signed } => {
            let signed = signed.as_ref().unwrap_or(&file);
            files::check_outputs([&key], [signed])?;
            let key = files::parse(&key, "key", SecretKey::from_pem)?;
            let template = read_checked(&file)?;
            template
                .check_shows_no_login()
                .map_err(|error| Failure::local("template", format!("{}: {error}", file.display())))?;
            let template = template.signed(&key);
            files::write(signed, template.to_json().as_bytes())?;
            describe(&template, &format!("Wrote {}.", signed.display()), output)
        }
        Command::Schema => output.line(SCHEMA.trim_end()),
    }
}

fn draft(args: &New, output: &Output) -> Result<(), Failure> {
    let mut sources = Sources::default();
    let request = args.request.build(&mut sources)?;
    files::check_outputs(sources.paths(), [&args.template])?;
    let Drafted { template, left_out } =
        draft_template(&request, &args.disclosure.options(), args.title.as_deref())?;
    files::write(&args.template, template.to_json().as_bytes())?;
    if !left_out.is_empty() {
        output.note(format_args!("Left out: {}.", escape(&left_out.join(", "))));
    }
    let done = format!(
        "Wrote {}. Check that nothing of your own is left in it, and set `login` to the login page.",
        args.template.display()
    );
    describe(&template, &done, output)
}

/// Reads a template. A failure lists its mistakes, one a line.
pub fn read(path: &Path) -> Result<Template, Failure> {
    Template::parse(&files::read_text(path, files::SMALL)?).map_err(|mistakes| mistaken(path, &mistakes))
}

/// Reads a template for its author, who must also keep to the rules that are newer than some templates.
fn read_checked(path: &Path) -> Result<Template, Failure> {
    let template = read(path)?;
    template.check_rules().map_err(|mistakes| mistaken(path, &mistakes))?;
    Ok(template)
}

fn mistaken(path: &Path, mistakes: &Mistakes) -> Failure {
    Failure::local("template", format!("{}: {mistakes}", path.display())).with("mistakes", json!(mistakes))
}

fn describe(template: &Template, headline: &str, output: &Output) -> Result<(), Failure> {
    let given = template.missing(&Default::default());
    let fields: Vec<_> = template.fields().map(|field| &field.name).collect();
    let signer = template.signer().filter(|&key| template.check_signature(&[key]).is_ok());
    if template.signer().is_some() && signer.is_none() {
        output.note("warning: the template has changed since it was signed");
    }
    let mut lines = vec![headline.to_owned()];
    for request in template.requests() {
        lines.push(format!("{} {}", request.method(), request.url()));
        lines.extend(request.fields().iter().map(|field| format!("  {}: {}", field.name, field.selector)));
    }
    lines.extend((!given.is_empty()).then(|| format!("The borrower supplies: {}", given.join(", "))));
    lines.extend(
        template.chosen().iter().map(|(name, place)| format!("The borrower chooses {name}: {place}")),
    );
    lines.extend(signer.map(|key| format!("Signed by {key}")));
    let report = json!({
        "valid": true,
        "title": template.title(),
        "hash": hex::encode(template.hash()),
        "sessions": template.requests().len() * template.fetches(),
        "holes": given,
        "chosen": template.chosen(),
        "fields": fields,
        "key": signer.map(|key| key.to_string()),
    });
    output.result(&report, lines.iter().map(|line| escape(line)).collect::<Vec<_>>().join("\n"))
}
