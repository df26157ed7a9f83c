//! `blindnotary template`

mod amend;
mod customers;
mod differences;
mod draft;
mod new;
mod periods;
mod probe;
mod questions;
mod revise;
mod trial;
mod upgrade;

use std::path::{Path, PathBuf};

use blindnotary_client::{Request, Values};
use blindnotary_proof::{
    Template,
    template::{Mistakes, SCHEMA},
};
use blindnotary_trust::SecretKey;
use serde_json::json;

use crate::{
    curl::{RequestArgs, Sources},
    failure::Failure,
    files,
    output::{Output, escape},
};

/// Draft, try, check or sign a template: what a lender needs, said once for the prover and the verifier
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Start a draft from a pasted curl command. The request isn't sent
    ///
    /// It lists the request's values, and writes the file once you have made each a constant or a hole.
    New(Box<new::Args>),
    /// Finish a draft from two or more customers' pages
    ///
    /// Point at values on the first customer's page. It compares that page with the other customers'
    /// pages, and asks about what it can't know. At a terminal it waits for your answers, and elsewhere it takes them as flags.
    Draft(Box<draft::Args>),
    /// Run a template against your own login or a saved page, with no fleet
    ///
    /// It says what a lender would learn, or where a page differs. It sends a repeatable request again without each
    /// cookie and header, to find which of them the bank needs.
    Try(Box<trial::Args>),
    /// Say what a template proves, or name each of its mistakes
    Check {
        /// The template
        file: PathBuf,
    },
    /// Check every template of a folder against its bank's TLS, with no login and no fleet
    ///
    /// It checks the handshake, the pins and what will expire, and sends no request. The exit code is 1 if a template
    /// gives no valid proof, else 75 if a bank can't be reached, else 3 if something will expire.
    Probe(probe::Args),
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
    /// Give a template's inputs their values for one application. Its signature still holds
    Fill {
        /// The template
        file: PathBuf,
        /// An input's value, such as since=2027-01-31
        #[arg(long = "value", value_name = "NAME=VALUE", value_parser = name_and_value)]
        values: Vec<(String, String)>,
        /// Where to write the template that this application's borrower and lender both use
        #[arg(short = 'o', long = "output", value_name = "FILE")]
        filled: PathBuf,
    },
    /// List, add or withdraw the changes of a bank's pages that are accepted
    ///
    /// To accept those of one proof, use `verify --amend-with`.
    Amend(amend::Args),
    /// Write a template's amendments into a new template, so that its borrowers' proofs are no longer changed
    ///
    /// It asks about each change, since every borrower gets the new template's text.
    Revise(revise::Args),
    /// Turn a template of an earlier version into a draft of version 4
    Upgrade(upgrade::Args),
    /// Print the JSON Schema of templates
    Schema,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    match args.command {
        Command::New(args) => new::run(&args, output),
        Command::Draft(args) => draft::run(&args, output),
        Command::Amend(args) => amend::run(args, output),
        Command::Revise(args) => revise::run(args, output),
        Command::Upgrade(args) => upgrade::run(&args, output),
        Command::Try(args) => trial::run(&args, output),
        Command::Probe(args) => probe::run(&args, output),
        Command::Check { file } => {
            let template = read_checked(&file).map_err(|failure| failure.with("valid", false))?;
            if let Err(error) = template.check_shows_no_login() {
                output.note(format_args!("warning: it can't be signed: {error}"));
            }
            let headline = format!("{} has no mistakes.{}", file.display(), advice(&template, &file));
            let (mut report, mut lines) = description(&template, &headline, output);
            let freedoms = blindnotary_draft::freedoms(&template);
            lines.extend(freedoms.iter().map(|it| format!("A page may have: {it}")));
            report["freedoms"] = freedoms.into();
            print(&report, &lines, output)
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
            describe(&template, &format!("Wrote {}.{}", signed.display(), advice(&template, signed)), output)
        }
        Command::Fill { file, values, filled } => {
            files::check_outputs([&file], [&filled])?;
            let template = read_checked(&file)?.with_values(&values).map_err(|it| mistaken(&file, &it))?;
            let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
            template
                .check_usable_at(now.as_millis() as u64)
                .map_err(|error| Failure::local("template", error))?;
            files::write(&filled, template.to_json().as_bytes())?;
            describe(&template, &format!("Wrote {}.", filled.display()), output)
        }
        Command::Schema => output.line(SCHEMA.trim_end()),
    }
}

fn name_and_value(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.to_owned(), value.to_owned())).ok_or("expected NAME=VALUE")
}

/// Reads a template. A failure lists its mistakes, one a line.
pub fn read(path: &Path) -> Result<Template, Failure> {
    parse(path, &files::read_text(path, files::SMALL)?)
}

fn parse(path: &Path, text: &str) -> Result<Template, Failure> {
    Template::parse(text).map_err(|mistakes| {
        let mut failure = mistaken(path, &mistakes);
        if blindnotary_draft::is_unfinished(text) {
            failure.message = format!(
                "{} is a draft, since a request has no shape. Finish it with `template draft`",
                path.display()
            );
        }
        failure
    })
}

/// Reads a template that must have a shape.
fn read_shaped(path: &Path) -> Result<Template, Failure> {
    let template = read(path)?;
    if template.shape().is_none() {
        let problem = format!(
            "{} is of version {}, so run `template upgrade` first",
            path.display(),
            template.version()
        );
        return Err(Failure::local("template", problem));
    }
    template.check_rules().map_err(|mistakes| mistaken(path, &mistakes))?;
    Ok(template)
}

/// Reads a template for its author, who must also keep to the rules that are newer than some templates.
fn read_checked(path: &Path) -> Result<Template, Failure> {
    let template = parse_checked(path, &files::read_text(path, files::SMALL)?)?;
    blindnotary_client::vet_template(&template)
        .map_err(|error| Failure::local("template", format!("{}: {error}", path.display())))?;
    let faults = template.check_patterns().and_then(|()| template.check_faults()).err();
    let mistakes = Vec::from_iter(faults.into_iter().chain(template.check_pins().err()).flat_map(|it| it.0));
    if mistakes.is_empty() { Ok(template) } else { Err(mistaken(path, &Mistakes(mistakes))) }
}

/// Why `verify` may refuse proofs of a template that has no mistakes.
fn advice(template: &Template, path: &Path) -> String {
    let unread = template.unread();
    let obstacles = Vec::from_iter(template.obstacles().into_iter().filter(|it| Some(it) != unread.as_ref()));
    let obstacles = obstacles.join("; ");
    let upgrade = format!(" To move to version 4, run `template upgrade {} -o DRAFT.json`.", path.display());
    let genuine = format!(" But `verify` finds its proofs only genuine, and not valid: {obstacles}.");
    let is_stricter = template.fits_format_5() && template.shape().is_some_and(|it| it.guards_places());
    let trial =
        " Run `template try`: pages that release 0.4.0 accepted may now need `depth` or `other_amounts`.";
    let stored = template.check_format_5().err();
    let stored = stored.map(|doubts| format!(" Any stored proofs of format 5 are only genuine: {doubts}."));
    let future = template.maybe_future_before_format_7(crate::now().as_millis() as u64).map(|name| {
        format!(
            " Proofs that release 0.5.0 or an earlier one makes are only genuine, since `{name}` may lie after the session. \
             Give it a `to` that is an input, and fill that with the day of each application."
        )
    });
    let parts = [
        (!obstacles.is_empty()).then_some(genuine),
        Some(advice_if_open(template)),
        stored,
        future,
        is_stricter.then(|| trial.to_owned()),
        (template.version() < 4).then_some(upgrade),
    ];
    parts.into_iter().flatten().collect()
}

/// What the author of a template that leaves part of a page unread must tell its lenders.
fn advice_if_open(template: &Template) -> String {
    let advice =
        |why| format!(" Its proofs are valid only for a lender who adds --allow-open-template: {why}.");
    template.unread().map(advice).unwrap_or_default()
}

fn parse_checked(path: &Path, text: &str) -> Result<Template, Failure> {
    let template = parse(path, text)?;
    template.check_rules().map_err(|mistakes| mistaken(path, &mistakes))?;
    Ok(template)
}

fn mistaken(path: &Path, mistakes: &Mistakes) -> Failure {
    Failure::local("template", format!("{}: {mistakes}", path.display())).with("mistakes", json!(mistakes))
}

fn describe(template: &Template, headline: &str, output: &Output) -> Result<(), Failure> {
    let (report, lines) = description(template, headline, output);
    print(&report, &lines, output)
}

fn print(report: &serde_json::Value, lines: &[String], output: &Output) -> Result<(), Failure> {
    output.result(report, lines.iter().map(|line| escape(line)).collect::<Vec<_>>().join("\n"))
}

/// What a template proves, for a script and in lines for a person.
fn description(template: &Template, headline: &str, output: &Output) -> (serde_json::Value, Vec<String>) {
    let given = template.missing(&Default::default());
    let declared = Vec::from_iter(template.shape().into_iter().flat_map(|shape| shape.fields()));
    let held = template.shape().map(|shape| shape.constants()).unwrap_or_default();
    let documents = (0..template.requests().len()).filter_map(|index| template.shape()?.document(index));
    let documents = Vec::from_iter(documents.map(|document| &document.label));
    let fields =
        Vec::from_iter(template.fields().map(|it| &it.name).chain(declared.iter().map(|it| &it.name)));
    let signer = template.signer().filter(|&key| template.check_signature(&[key]).is_ok());
    if template.signer().is_some() && signer.is_none() {
        output.note("warning: the template has changed since it was signed");
    }
    let mut lines = vec![headline.to_owned()];
    for (index, request) in template.requests().iter().enumerate() {
        lines.push(format!("{} {}", request.method(), request.url()));
        let pages = template.pages_of(index).count();
        lines.extend((pages > 1).then(|| format!("  and later pages, up to {pages} in all")));
        lines.extend(request.fields().iter().map(|field| format!("  {}: {}", field.name, field.selector)));
    }
    lines.extend(declared.iter().filter(|it| it.show).map(|it| format!("A proof shows: {}", it.name)));
    lines.extend(documents.iter().map(|label| format!("A proof shows: all of {label}")));
    let tables = (0..template.requests().len()).filter_map(|index| template.shape()?.table(index));
    lines.extend(tables.map(|table| match table.is_partial() {
        true => "A proof says: the list may be partial".to_owned(),
        false => {
            "A proof says: the list is whole, unless a setting that the bank keeps filters both its rows and their count".to_owned()
        }
    }));
    lines.extend(
        template.is_linked_by_login().then(|| "Only one login ties the pages to one customer".to_owned()),
    );
    let tested = declared.iter().filter(|it| it.is_tested() || !it.show);
    lines.extend(tested.map(|it| format!("A proof says: {}", it.sentence)));
    lines.extend(held.iter().map(|(place, value)| format!("Every page must have: {value} at {place}")));
    lines.extend((!given.is_empty()).then(|| format!("The borrower supplies: {}", given.join(", "))));
    lines.extend(
        template.chosen().iter().map(|(name, place)| format!("The borrower chooses {name}: {place}")),
    );
    lines.extend(template.inputs().iter().map(|input| {
        let value = input.value.as_deref().unwrap_or("no value yet; the lines above have a stand-in");
        format!("The lender supplies {}: {value}", input.name)
    }));
    lines.extend(signer.map(|key| format!("Signed by {key}")));
    let report = json!({
        "valid": true,
        "version": template.version(),
        "says": Vec::from_iter(declared.iter().map(|it| &it.sentence)),
        "title": template.title(),
        "hash": hex::encode(template.hash()),
        "sessions": template.requests().len() * template.fetches(),
        "holes": given,
        "chosen": template.chosen(),
        "fields": fields,
        "documents": documents,
        "held": held,
        "only_genuine": template.obstacles(),
        "key": signer.map(|key| key.to_string()),
    });
    (report, lines)
}

/// The holes' values: from the `pasted` request, or without one from curl's `flags`, and then from `--var`.
pub fn values(
    template: &Template,
    pasted: Option<Request>,
    flags: &RequestArgs,
    variables: &[String],
    sources: &mut Sources,
) -> Result<Values, Failure> {
    let mut values = Values::default();
    match pasted {
        Some(request) => request.give_values(template, &mut values)?,
        None => flags.build_for(&template.requests()[0].url(), sources)?.give_login(template, &mut values)?,
    }
    for variable in variables {
        let names: Vec<_> = template.holes().iter().map(|hole| hole.name.as_str()).collect();
        // What was typed isn't quoted, since it may be the secret itself.
        let Some((name, value)) = variable.split_once('=').filter(|(name, _)| names.contains(name)) else {
            let names = names.join(", ");
            return Err(Failure::usage(format!("--var takes NAME=VALUE, where NAME is one of: {names}")));
        };
        match value.strip_prefix('@') {
            Some(path) => {
                if path != "-" && !Path::new(path).exists() {
                    let problem = format!(
                        "--var {name}=@FILE names no file that exists. If the value itself starts with @, put it in a file"
                    );
                    return Err(Failure::local("file", problem));
                }
                values.set(name, String::from_utf8_lossy(&sources.read_lines(path.as_bytes())?).trim())
            }
            None => values.set(name, value),
        }
    }
    Ok(values)
}
