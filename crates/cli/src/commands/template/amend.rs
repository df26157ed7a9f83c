//! `blindnotary template amend`

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use blindnotary_draft::{check_amendment, without_bounds};
use blindnotary_proof::{
    Amendment, Pages, Template, amend,
    template::{
        amendment::new_key,
        shape::{NewName, Offer},
    },
};
use blindnotary_trust::SecretKey;
use serde_json::json;

use crate::{
    amendments::{Folder, describe_all, draw},
    failure::Failure,
    files,
    output::Output,
    resolve::ServerArgs,
};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("changes").multiple(true))]
pub struct Args {
    /// The template. Its amendments are in the folder of the same name, without .json
    file: PathBuf,
    /// Accept this change, as `verify --json` gives it. In an edit, {text} and {digits} stand for what differs between customers
    #[arg(long, value_name = "PLACE=NAME", requires = "key", group = "changes", value_parser = super::name_and_value)]
    ignore: Vec<(String, String)>,
    /// Connect to the bank, and accept the key of its renewed certificate. That takes the key which signed the template
    #[arg(long, requires = "key", group = "changes")]
    probe: bool,
    /// Withdraw the change with this id
    #[arg(long, value_name = "ID", requires = "key", conflicts_with = "amendment")]
    withdraw: Vec<String>,
    /// Check the amendment against a customer's saved page. Give one for each request, and then any later pages
    #[arg(long, value_name = "FILE", requires = "ignore")]
    response: Vec<PathBuf>,
    /// Names that change nothing, though only some of that page's rows have them
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "response")]
    free: Vec<String>,
    /// Your online key for amendments, or the key that signed the template
    #[arg(long, value_name = "KEY")]
    key: Option<PathBuf>,
    /// Write one amendment here, and nothing to the folder
    #[arg(short = 'o', long = "output", value_name = "FILE", requires = "changes")]
    amendment: Option<PathBuf>,
    #[command(flatten)]
    server: ServerArgs,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.file].into_iter().chain(&args.key).chain(&args.response), &args.amendment)?;
    let template = super::read_shaped(&args.file)?;
    let folder = Folder::beside(&args.file, &template);
    let mut written = None;
    if let Some(path) = &args.key {
        let key = files::parse(path, "key", SecretKey::from_pem)?;
        let amendment = sign(&args, &template, &key)?;
        if template.check_signature(&[key.public()]).is_err() {
            output.note(format_args!(
                "This key didn't sign the template, so `verify` needs --amend-key {}",
                key.public()
            ));
        }
        args.withdraw.iter().try_for_each(|id| folder.withdraw(id))?;
        match &args.amendment {
            Some(path) => files::write(path, written.insert(amendment).to_json().as_bytes())?,
            None => {
                let add =
                    |name: &NewName| folder.add(name, &Amendment::sign(&template, [name.clone()], &key));
                amendment.names().into_iter().try_for_each(add)?;
            }
        }
    }
    let changes =
        written.as_ref().map_or_else(|| folder.accepted(), |it| describe_all(&template, [it].into_iter()))?;
    let path = args.amendment.as_ref().unwrap_or(&folder.path);
    let drawn = String::from_iter(changes.iter().map(|it| draw(it) + "\n"));
    let text =
        format!("{drawn}Changes that `verify --amendment {}` accepts: {}.", path.display(), changes.len());
    let names = Vec::from_iter(changes.iter().map(|it| json!({ "place": it.place, "name": it.name })));
    output.result(&json!({ "wrote": path, "ignore": names, "changes": changes }), text)
}

/// One amendment of all that the flags accept.
fn sign(args: &Args, template: &Template, key: &SecretKey) -> Result<Amendment, Failure> {
    let refused = |error| Failure::local("template", error);
    let names = Vec::from_iter(args.ignore.iter().cloned().map(|(place, name)| NewName { place, name }));
    amend(template, &names, key).map_err(refused)?;
    let mut names = BTreeSet::from_iter(names);
    if !args.response.is_empty() {
        check_on_pages(template, &names, &args.response, &args.free)?;
    }
    if args.probe {
        names.extend(renewed_keys(template, &args.server)?);
    }
    let amendment = Amendment::sign(template, names, key);
    amendment.check(template, &[key.public()]).map_err(refused)?;
    Ok(amendment)
}

/// The keys that the bank's servers have now, and that the template lacks. A proof's word won't do: it may be a sandbox's.
fn renewed_keys(template: &Template, server: &ServerArgs) -> Result<Vec<NewName>, Failure> {
    let prober = super::probe::Prober::new(server)?;
    let mut names = Vec::new();
    for (index, request) in template.requests().iter().enumerate() {
        let (pins, details) = (request.certificate(), crate::block_on(prober.handshake(request, 0))?);
        pins.check_names(&details.names).map_err(|error| Failure::local("template", error))?;
        names.extend((!pins.allows_key(&details.key_sha256)).then(|| new_key(index, &details.key_sha256)));
    }
    match names.is_empty() {
        true => Err(Failure::local("template", "the bank's servers have no key that the template lacks")),
        false => Ok(names),
    }
}

/// Fails unless the saved pages have each of `names`, need no other, and set no rows apart by one that isn't `accepted`.
fn check_on_pages(
    template: &Template,
    names: &BTreeSet<NewName>,
    paths: &[PathBuf],
    accepted: &[String],
) -> Result<(), Failure> {
    let template = without_bounds(&template.to_json())?;
    let shape = template.shape().expect("the template has a shape");
    let mut pages = Pages::new(&template).expect("the template has a shape");
    let mut offers: BTreeMap<usize, Vec<Offer>> = BTreeMap::new();
    for (index, (_, response)) in super::customers::read_saved(paths, &template)?.iter().enumerate() {
        pages.add_saved(index, response).map_err(|error| Failure::local("template", error))?;
        let (request, page) = (template.request(index).origin(), pages.get(index).expect("it was added"));
        offers.entry(request).or_default().extend(shape.offers(request, &page));
    }
    offers.values().try_for_each(|offers| check_amendment(offers, names, accepted))?;
    let mut seen = BTreeSet::from_iter(offers.into_values().flatten().flat_map(|offer| offer.new_names));
    let trial = pages.trial(None);
    seen.extend(trial.new_names.iter().cloned());
    let unseen = names.difference(&seen).map(|new| format!("the pages lack {:?} at {}", new.name, new.place));
    let missed = trial
        .new_names
        .difference(names)
        .map(|new| format!("the pages also have {:?} at {}", new.name, new.place));
    let problem = trial.problems.iter().cloned().chain(unseen).chain(missed).next();
    problem.map_or(Ok(()), |problem| Err(Failure::local("template", problem)))
}
