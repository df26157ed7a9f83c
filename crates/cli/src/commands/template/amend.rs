//! `blindnotary template amend`

use std::{
    collections::{BTreeMap, BTreeSet},
    path::PathBuf,
};

use blindnotary_draft::{check_amendment, without_bounds};
use blindnotary_proof::{
    Amendment, Pages, Template,
    template::shape::{NewName, Offer},
};
use blindnotary_trust::SecretKey;
use serde_json::json;

use crate::{
    failure::Failure,
    files,
    output::{Output, escape},
};

#[derive(clap::Args)]
pub struct Args {
    /// The signed template
    file: PathBuf,
    /// A new key, class or word, after its place, as `verify` and `template try` give them. Check on a real page that it changes no field's meaning
    #[arg(long, value_name = "PLACE=NAME", required = true, value_parser = super::name_and_value)]
    ignore: Vec<(String, String)>,
    /// Check the amendment against a customer's saved page. Give one for each request, and then any later pages
    #[arg(long, value_name = "FILE")]
    response: Vec<PathBuf>,
    /// Names that change nothing, though only some of that page's rows have them
    #[arg(long, value_name = "NAMES", value_delimiter = ',', requires = "response")]
    free: Vec<String>,
    /// The key that signed the template
    #[arg(long, value_name = "KEY")]
    key: PathBuf,
    /// Where to write the amendment
    #[arg(short = 'o', long = "output", value_name = "FILE")]
    amendment: PathBuf,
}

pub fn run(args: Args, output: &Output) -> Result<(), Failure> {
    files::check_outputs([&args.file, &args.key].into_iter().chain(&args.response), [&args.amendment])?;
    let key = files::parse(&args.key, "key", SecretKey::from_pem)?;
    let template = super::read_shaped(&args.file)?;
    let names = BTreeSet::from_iter(args.ignore.into_iter().map(|(place, name)| NewName { place, name }));
    let shape = template.shape().expect("the template has a shape");
    shape.ignoring(&names).map_err(|error| Failure::local("template", error))?;
    if !args.response.is_empty() {
        check_on_pages(&template, &names, &args.response, &args.free)?;
    }
    let amendment = Amendment::sign(&template, names.clone(), &key);
    amendment.check(&template).map_err(|error| Failure::local("template", error))?;
    files::write(&args.amendment, amendment.to_json().as_bytes())?;
    let lines =
        names.iter().map(|new| format!("\n  {}", escape(&format!("{:?} at {}", new.name, new.place))));
    let text = format!(
        "Wrote {}. With `verify --amendment`, a proof is valid though its page has:{}",
        args.amendment.display(),
        String::from_iter(lines)
    );
    output.result(&json!({ "wrote": args.amendment, "ignore": names }), text)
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
